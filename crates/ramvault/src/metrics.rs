//! Counters and latency histograms of one attachment. They contain no sector index and no data.

mod prometheus;

use std::time::Duration;

use ramvault_protocol::volume::{Outcome, VolumeCounters};
use serde::Serialize;

pub(crate) use self::prometheus::{TextFormat, VolumeCollector};
use crate::Error;

/// The upper bounds of the latency buckets. One more bucket has no bound.
const BUCKET_BOUNDS_US: [u64; 17] = [
    100, 200, 300, 500, 800, 1_200, 2_000, 3_000, 5_000, 10_000, 20_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 5_000_000,
];

/// A volume's counters since attach, and its current queue lengths.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[non_exhaustive]
pub struct MetricsSnapshot {
    /// Acknowledged writes, batches, discards and updates that wrote.
    pub commit_count: u64,
    /// Successful reads, and updates that declined to write.
    pub read_count: u64,
    /// Operations that failed with [`Error::Conflict`].
    pub conflict_count: u64,
    /// Operations that failed with [`Error::Fenced`].
    pub fenced_count: u64,
    /// Operations that failed with [`Error::Unavailable`].
    pub unavailable_count: u64,
    /// Operations that failed with [`Error::Lost`].
    pub lost_count: u64,
    /// Operations that failed with [`Error::Overloaded`].
    pub overloaded_count: u64,
    /// Operations that failed with [`Error::OutcomeUnknown`].
    pub outcome_unknown_count: u64,
    /// Operations that failed with [`Error::Corrupt`].
    pub corrupt_count: u64,
    /// Operations that failed with [`Error::Unverified`].
    pub unverified_count: u64,
    /// Operations that failed with [`Error::InvalidArgument`].
    pub invalid_argument_count: u64,
    /// Writes sent to the cache array.
    pub cache_write_count: u64,
    /// Writes sent directly to a home array.
    pub direct_write_count: u64,
    /// Sectors copied from the cache array to a home array.
    pub write_back_count: u64,
    /// Sectors stored again under their version, to protect or restore them or to add their header.
    pub rewrite_count: u64,
    /// Reads answered by a home array.
    pub home_read_count: u64,
    /// Reads answered from the signer's memory.
    pub memory_read_count: u64,
    /// Operations that have not finished.
    pub open_operation_count: u64,
    /// Cache lines in use.
    pub dirty_line_count: u64,
    /// Sectors that the background load has yet to read.
    pub unloaded_sector_count: u64,
    /// Sectors that have yet to be checked, and restored if possible, after an array has lost its quorum.
    pub unrestored_sector_count: u64,
    /// Sectors of which this signer may have the only copy, because their array lacks a quorum or is not restored yet.
    pub only_copy_sector_count: u64,
    /// Sectors that have yet to be checked for a missing header.
    pub backfill_sector_count: u64,
    /// Members that have a session with this signer.
    pub connected_member_count: u64,
    /// Whether a successor has attached.
    pub is_fenced: bool,
}

impl MetricsSnapshot {
    pub(crate) fn set_volume_counters(&mut self, counters: VolumeCounters) {
        self.cache_write_count = counters.cache_write_count;
        self.direct_write_count = counters.direct_write_count;
        self.write_back_count = counters.write_back_count;
        self.rewrite_count = counters.rewrite_count;
        self.home_read_count = counters.home_read_count;
        self.memory_read_count = counters.memory_read_count;
    }
}

/// Plain integers, updated by the volume thread. `prometheus_client`'s histogram would add a
/// lock to each operation.
#[derive(Clone, Default)]
pub(crate) struct LatencyHistogram {
    bucket_counts: [u64; BUCKET_BOUNDS_US.len() + 1],
    sum: Duration,
}

impl LatencyHistogram {
    fn record_latency(&mut self, latency: Duration) {
        let index = BUCKET_BOUNDS_US.partition_point(|&bound| Duration::from_micros(bound) < latency);
        self.bucket_counts[index] += 1;
        self.sum += latency;
    }
}

#[derive(Clone, Default)]
pub(crate) struct Latencies {
    commit: LatencyHistogram,
    read: LatencyHistogram,
}

#[derive(Clone, Default)]
pub(crate) struct Metrics(pub MetricsSnapshot, pub Latencies);

impl Metrics {
    pub(crate) fn record_success(&mut self, outcome: &Outcome, latency: Duration) {
        let Self(counters, latencies) = self;
        let (count, histogram) = match outcome {
            Outcome::Written(_) => (&mut counters.commit_count, &mut latencies.commit),
            Outcome::Read(_) | Outcome::Unchanged => (&mut counters.read_count, &mut latencies.read),
            Outcome::Erased
            | Outcome::DamagedSectors(_)
            | Outcome::UpdateReady(_)
            | Outcome::UpdateManyReady(_)
            | Outcome::Export(_)
            | Outcome::Snapshot(_)
            | Outcome::ScanBatch(_)
            | Outcome::Offered(_)
            | Outcome::LifecycleChanged => return,
        };
        *count += 1;
        histogram.record_latency(latency);
    }

    pub(crate) fn record_error(&mut self, error: &Error) {
        let counters = &mut self.0;
        *match error {
            Error::Conflict { .. } => &mut counters.conflict_count,
            Error::Fenced { .. } => &mut counters.fenced_count,
            Error::Unavailable { .. } => &mut counters.unavailable_count,
            Error::Lost { .. } => &mut counters.lost_count,
            Error::Overloaded { .. } => &mut counters.overloaded_count,
            Error::OutcomeUnknown { .. } => &mut counters.outcome_unknown_count,
            Error::Corrupt { .. } => &mut counters.corrupt_count,
            Error::InvalidArgument(_) => &mut counters.invalid_argument_count,
            Error::Unverified { .. } => &mut counters.unverified_count,
            Error::InvalidConfiguration(_) | Error::Closed | Error::System(_) => return,
        } += 1;
    }
}
