//! Encodes the metrics in Prometheus's text formats.

use std::fmt;
use std::sync::Weak;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use super::{BUCKET_BOUNDS_US, LatencyHistogram, Metrics};
use crate::driver::Driver;

impl LatencyHistogram {
    fn encode(&self, encoder: &mut DescriptorEncoder, name: &str, help: &str) -> fmt::Result {
        let bounds = BUCKET_BOUNDS_US.iter().map(|&bound| bound as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(self.bucket_counts).collect();
        let count = self.bucket_counts.iter().sum();
        let mut encoder = encoder.encode_descriptor(name, help, None, MetricType::Histogram)?;
        encoder.encode_histogram::<NoLabelSet>(self.sum.as_secs_f64(), count, &buckets, None)
    }
}

impl Metrics {
    fn encode(&self, encoder: &mut DescriptorEncoder, format: TextFormat) -> fmt::Result {
        let Self(counters, latencies) = self;
        let help = "Time from the submission of a write to its commit acknowledgment.";
        latencies.commit.encode(encoder, "ramvault_commit_latency_seconds", help)?;
        let help = "Time from the submission of a read to its confirmed answer.";
        latencies.read.encode(encoder, "ramvault_read_latency_seconds", help)?;

        let errors = [
            ("conflict", counters.conflict_count),
            ("fenced", counters.fenced_count),
            ("unavailable", counters.unavailable_count),
            ("lost", counters.lost_count),
            ("overloaded", counters.overloaded_count),
            ("outcome_unknown", counters.outcome_unknown_count),
            ("corrupt", counters.corrupt_count),
            ("unverified", counters.unverified_count),
            ("invalid_argument", counters.invalid_argument_count),
        ];
        format.encode_counters(encoder, "ramvault_client_errors", "Failed operations.", "kind", &errors)?;
        let writes = [
            ("cache", counters.cache_write_count),
            ("direct", counters.direct_write_count),
            ("write_back", counters.write_back_count),
            ("rewrite", counters.rewrite_count),
        ];
        format.encode_counters(
            encoder,
            "ramvault_client_writes",
            "Writes sent to an array.",
            "route",
            &writes,
        )?;
        let reads = [("home", counters.home_read_count), ("memory", counters.memory_read_count)];
        format.encode_counters(
            encoder,
            "ramvault_client_reads",
            "Sector values loaded.",
            "source",
            &reads,
        )?;

        let gauges = [
            ("ramvault_client_open_operations", "Unfinished operations.", counters.open_operation_count),
            ("ramvault_client_dirty_lines", "Cache lines in use.", counters.dirty_line_count),
            (
                "ramvault_client_unloaded_sectors",
                "Sectors that the background load has yet to read.",
                counters.unloaded_sector_count,
            ),
            (
                "ramvault_client_unrestored_sectors",
                "Sectors left to check and restore after a lost quorum.",
                counters.unrestored_sector_count,
            ),
            (
                "ramvault_client_only_copy_sectors",
                "Sectors of which this signer may have the only copy.",
                counters.only_copy_sector_count,
            ),
            (
                "ramvault_client_backfill_sectors",
                "Sectors left to check for a missing header.",
                counters.backfill_sector_count,
            ),
            ("ramvault_client_connected_members", "Members with a session.", counters.connected_member_count),
            ("ramvault_client_fenced", "1 once a successor has attached.", counters.is_fenced.into()),
        ];
        gauges.into_iter().try_for_each(|(name, help, value)| {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&(value as i64))
        })
    }
}

/// The formats differ in one point: only in the classic one does a counter's family name end in `_total`.
#[derive(Clone, Copy, Debug)]
pub(crate) enum TextFormat {
    Classic,
    OpenMetrics,
}

impl TextFormat {
    fn encode_counters(
        self,
        encoder: &mut DescriptorEncoder,
        name: &str,
        help: &str,
        label_name: &str,
        counts: &[(&str, u64)],
    ) -> fmt::Result {
        let family_name = match self {
            Self::Classic => format!("{name}_total"),
            Self::OpenMetrics => name.to_owned(),
        };
        let mut family = encoder.encode_descriptor(&family_name, help, None, MetricType::Counter)?;
        counts.iter().try_for_each(|&(label, count)| {
            let labels = [(label_name, label)];
            let mut sample = family.encode_family(&labels)?;
            match self {
                // `encode_counter` would append `_total` again.
                Self::Classic => sample.encode_gauge(&(count as i64)),
                Self::OpenMetrics => sample.encode_counter::<NoLabelSet, _, u64>(&count, None),
            }
        })
    }
}

/// Reads the metrics at each scrape, and reports none once the volume is gone.
#[derive(Debug)]
pub(crate) struct VolumeCollector(pub Weak<Driver>, pub TextFormat);

impl Collector for VolumeCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.0.upgrade().map_or(Ok(()), |driver| driver.get_metrics().encode(&mut encoder, self.1))
    }
}
