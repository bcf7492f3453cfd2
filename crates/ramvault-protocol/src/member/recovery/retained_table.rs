//! A candidate that a record lists without a swap refills as a joiner, over the table that it has.
//!
//! That table may be stale, so it names no version. Its shards still complete the decodes of a majority seal's
//! joiners (journal/bugs/recovery-discarded-a-successor.md).

use crate::member::{Member, Role};
use crate::message::Fetch;
use crate::{ShardBatch, Version};

impl Member {
    /// The provisional entries must have been resolved.
    pub(in crate::member) fn join_with_table(&mut self, join_start: Version) {
        self.counters.retained_tables += 1;
        self.recovery.retained_version = Some(self.get_progress().applied);
        self.end_prefill(Role::Refilling);
        self.sequence.raise_commit(join_start);
        self.sequence.advance(join_start, Version(0));
        self.start_refill(join_start);
    }

    /// Returns the highest `applied` that the member may report, until the refill has replaced every older shard.
    pub(in crate::member) fn get_retained_version(&self) -> Option<Version> {
        self.recovery
            .retained_version
            .filter(|_| self.role == Role::Refilling && !self.has_copied_all_ranges())
    }

    /// Returns what a refilling member adds to its `FetchDeclined`.
    pub(super) fn read_retained_shards(&mut self, fetch: &Fetch) -> ShardBatch {
        if self.recovery.retained_version.is_none() || !self.is_valid_fetch(fetch) {
            return ShardBatch::default();
        }
        let (shards, damaged) = self.storage.read_table(&fetch.sectors, self.geometry.shard_bytes(), false);
        self.report_bad_tags(&damaged);
        shards
    }
}
