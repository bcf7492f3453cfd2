//! Stores the owner's entries, acknowledges them, and applies them once they commit.

use crate::member::Member;
use crate::member::storage::{Origin, Outcome};
use crate::message::{Ack, Body, Entry, Write};
use crate::{
    Cap, Content, Destination, Message, SectorIndex, SectorShards, ShardBatch, Timestamp, Transmit, Version,
};

/// What the owner has sent in this segment.
pub(super) struct WriterLink {
    pub last_message_time: Timestamp,
    pub stamp: u64,
    pub sent_through: Version,
    is_version_5: bool,
    pub last_headerless_version: Version,
    /// One acknowledgment covers a whole batch of inputs.
    pub is_ack_pending: bool,
}

impl WriterLink {
    pub fn new(now: Timestamp) -> Self {
        Self {
            last_message_time: now,
            stamp: 0,
            sent_through: Version(0),
            is_version_5: false,
            last_headerless_version: Version(0),
            is_ack_pending: false,
        }
    }
}

impl Member {
    /// A hint that a part of a message from the owner arrived at `time`. On a slow link, one message can outlast
    /// `orphan_timeout`, and a seal would only make the owner send it again.
    pub fn record_partial_message(&mut self, time: Timestamp) {
        self.replication.writer.last_message_time = self.replication.writer.last_message_time.max(time);
    }

    pub(in crate::member) fn handle_write(&mut self, write: Write) {
        self.replication.writer.last_message_time = self.now;
        self.replication.writer.is_ack_pending = true;
        self.replication.writer.stamp = self.replication.writer.stamp.max(write.stamp);
        self.replication.writer.sent_through = self.replication.writer.sent_through.max(write.sent_through);
        self.replication.writer.is_version_5 = write.is_version_5;
        self.raise_commit(write.commit);
        // The entries reuse the memory of the removed spares while it is in the CPU's cache.
        self.raise_stable(write.stable);
        if !self.refuses_writes() {
            for entry in &write.entries {
                self.store_entry(entry);
            }
        }
        self.raise_stable(write.stable);
    }

    /// A signer of version 5 writes no headers, and does not notice what a majority seal has lost.
    fn refuses_writes(&self) -> bool {
        self.is_sealed() || (self.replication.writer.is_version_5 && self.supports_majority_seal())
    }

    fn store_entry(&mut self, Entry { version, shards }: &Entry) {
        let is_valid = shards
            .iter(self.geometry)
            .all(|write| write.version == *version && self.ranges.contains(write.sector));
        if is_valid && !shards.lacks_spares(self.geometry) && self.sequence.mark_entry_protected(*version) {
            self.counters.supplied_spares += shards.len() as u64;
            return shards.iter(self.geometry).for_each(|write| self.storage.add_spare(write));
        }
        // A repeated entry must not bring back a shard that a later write has erased.
        if self.sequence.contains(*version) {
            self.counters.duplicate_entries += 1;
            return;
        }
        let limits = &self.config.limits;
        let provisional_count = self.storage.provisional_count() + shards.len();
        // A writer's window has the same cap, so it can fill this one and never exceeds it.
        Cap::ProvisionalWrites.mark_if(provisional_count == limits.provisional_writes);
        let is_in_window =
            *version <= self.sequence.commit() || provisional_count <= limits.provisional_writes;
        let is_complete = is_valid && !shards.lacks_primaries();
        if !(is_complete && is_in_window && self.sequence.insert(*version, limits.entry_runs)) {
            self.counters.refused_messages += 1;
            return;
        }
        if shards.lacks_spares(self.geometry) {
            self.sequence.mark_unprotected(*version);
        }
        self.store_logged_entry(*version, shards);
    }

    /// Stores an entry from the writer or from catch-up, and applies it if it has committed.
    pub(in crate::member) fn store_logged_entry(&mut self, version: Version, shards: &ShardBatch) {
        let lacks_header =
            |write: SectorShards<'_>| write.header.is_none() && write.content != Content::Empty;
        if self.admits_headerless_lines() && shards.iter(self.geometry).any(lacks_header) {
            let last_version = &mut self.replication.writer.last_headerless_version;
            *last_version = version.max(*last_version);
        }
        self.storage.store_provisional(version, shards);
        self.raise_commit(self.sequence.commit());
    }

    pub(in crate::member) fn store_committed(&mut self, write: SectorShards<'_>, origin: Origin) -> Outcome {
        let outcome = self.storage.store_committed(write, self.sequence.stable(), origin);
        self.finish_store(write.sector, write.version, outcome, origin);
        outcome
    }

    fn finish_store(&mut self, sector: SectorIndex, version: Version, outcome: Outcome, origin: Origin) {
        self.supersede_gathered_shards(sector, version);
        self.supersede_catch_up_shards(sector, version);
        self.track_damage(sector, version, outcome, origin);
    }

    /// Applies the provisional entries through `commit`, and returns their number.
    pub(in crate::member) fn raise_commit(&mut self, commit: Version) -> u64 {
        self.sequence.raise_commit(commit);
        self.storage.prefetch_committed_writes(commit);
        let mut entry_count = 0;
        while let Some((version, entry)) = self.storage.take_committed_entry(commit) {
            for (sector, outcome) in self.storage.apply_entry(version, entry, self.sequence.stable()) {
                self.finish_store(sector, version, outcome, Origin::Log);
            }
            entry_count += 1;
        }
        entry_count
    }

    pub(in crate::member) fn raise_stable(&mut self, stable: Version) {
        self.sequence.raise_stable(stable);
        self.storage.remove_spares_through(self.sequence.stable());
    }

    /// Builds the acknowledgment at the last moment, so that it never claims "unsealed" after a promise.
    pub(in crate::member) fn take_ack(&mut self) -> Option<Transmit> {
        if !std::mem::take(&mut self.replication.writer.is_ack_pending) || !self.is_listed() {
            return None;
        }
        let body = if self.refuses_writes() {
            Body::Sealed
        } else {
            let gap_start = self.sequence.frontier().next();
            let gap_end = self.sequence.find_gap_end().unwrap_or(self.replication.writer.sent_through);
            let mut progress = self.get_progress();
            if self.awaits_read_quorum() {
                // All members together may be too few to decode a new entry, so no signer may count it.
                progress.last = progress.last.min(self.record.start);
            }
            Body::Ack(Ack {
                stamp: self.replication.writer.stamp,
                progress,
                gap: (gap_start <= gap_end).then_some((gap_start, gap_end)),
                is_spare_memory_full: Cap::SpareLimit.mark_if(self.storage.spare_count() >= self.spare_limit),
                counts_shards: true,
                header_coverage: self.storage.headers().get_coverage(),
                expects_seal: self.expects_planned_seal(),
            })
        };
        let destination = Destination::Node(self.record.owner?.key);
        Some(Transmit { destination, message: Message { segment: self.record.segment, body } })
    }
}
