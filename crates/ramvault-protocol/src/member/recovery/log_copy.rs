//! A successor's copy of its incumbent's log. Erasure waits for it, so it must keep up with the writer.
//!
//! The incumbent adds one message of its log to each `PrefillReply`. If that falls short, the successor requests the
//! following parts at once.

use crate::member::Member;
use crate::member::membership::COPY_REQUEST_ID;
use crate::message::{Body, Progress};
use crate::{Lease, ShardBatch, Version};

/// Marks a request id whose other bits are the `after` of a part, which the reply does not repeat.
const PART_REQUEST_FLAG: u64 = 1 << 63;

/// Limits the open parts of a successor to about 1.5 MB.
const MAX_PART_COUNT: u64 = 16;

/// The open parts.
#[derive(Default)]
pub(super) struct LogParts {
    last_request_id: u64,
    /// Each reply renews it, and the last one ends it.
    lease: Lease,
}

pub(super) fn is_copy_request(request_id: u64) -> bool {
    request_id == COPY_REQUEST_ID || request_id & PART_REQUEST_FLAG != 0
}

impl Member {
    /// Stores the incumbent's committed writes, if it has listed them from this candidate's `frontier` or earlier.
    pub(super) fn store_copied_log(
        &mut self,
        request_id: u64,
        progress: Progress,
        through: Version,
        shards: &ShardBatch,
    ) {
        let renewed_lease = Lease::new(self.now, self.config.status_timeout);
        let Some(prefill) = &mut self.recovery.prefill else { return };
        if request_id == prefill.log_parts.last_request_id && request_id != COPY_REQUEST_ID {
            prefill.log_parts.lease = Lease::default();
        } else if request_id != COPY_REQUEST_ID && prefill.log_parts.lease.is_valid(self.now) {
            prefill.log_parts.lease = renewed_lease;
        }
        // A part may end with provisional entries. The `after` of `COPY_REQUEST_ID` was an earlier `frontier`.
        let (after, applied) = (Version(request_id & !PART_REQUEST_FLAG), progress.commit.min(progress.last));
        let through = through.min(applied);
        if !(after..through).contains(&self.sequence.frontier())
            || !shards.iter_sectors().all(|sector| self.ranges.contains(sector))
        {
            return;
        }
        for write in shards.iter(self.geometry).filter(|write| write.version <= through) {
            if !self.sequence.contains(write.version) {
                self.counters.copied_log_writes += 1;
                self.store_copied_write(write);
            }
        }
        self.sequence.advance(through, progress.commit);
        if request_id == COPY_REQUEST_ID && through < applied {
            let first = shards.iter(self.geometry).next().map_or(through, |write| write.version.min(through));
            self.request_log_parts((through.0 - first.0).saturating_add(1), applied);
        }
    }

    /// Requests the log through `applied`, and as much again for the writes meanwhile. A message held `entry_count`.
    fn request_log_parts(&mut self, entry_count: u64, applied: Version) {
        let (now, frontier) = (self.now, self.sequence.frontier());
        let Some(prefill) = self.recovery.prefill.as_mut() else { return };
        if prefill.log_parts.lease.is_valid(now) {
            return;
        }
        // The parts overlap, because the ones after a gap are useless.
        let stride = (entry_count - entry_count / 4).max(1);
        let part_count = applied.0.saturating_sub(frontier.0).div_ceil(stride).saturating_mul(2);
        let starts = (0..part_count.clamp(1, MAX_PART_COUNT))
            .map(|index| frontier.0.saturating_add(stride.saturating_mul(index)));
        let requests = Vec::from_iter(starts.map(|after| (PART_REQUEST_FLAG | after, Version(after))));
        prefill.log_parts = LogParts {
            last_request_id: requests.last().map_or(COPY_REQUEST_ID, |&(request_id, _)| request_id),
            lease: Lease::new(now, self.config.status_timeout),
        };
        for (request_id, after) in requests {
            self.send_to_slot(self.slot, Body::CatchUp { request_id, after, until: applied });
        }
    }
}
