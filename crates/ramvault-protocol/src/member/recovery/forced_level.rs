//! Lets a seal finish although a write that it must keep is undecodable.
//!
//! A forced level can commit a version without shards over a good value. That takes damage beyond the fault
//! limit, but a slow member can make less damage look the same.

use crate::log_position::LogPosition;
use crate::member::Member;
use crate::member::evidence::DamageProof;
use crate::{SectorIndex, ShardBatch, Version};

impl Member {
    /// Returns true if the write may be stored without shards. An uncommitted one is stored so only for a forced
    /// level, so the writer never counts it toward a commit. Once the write is applied, its hold keeps the peers'
    /// spares, so a slow holder can still supply it.
    pub(super) fn admit_undecodable_write(&mut self, sector: SectorIndex, proof: &DamageProof) -> bool {
        let version = proof.version();
        if version > self.sequence.commit() {
            let request = self.seal.level_request();
            if !request.is_some_and(|request| request.is_forced && version <= request.start) {
                return false;
            }
            self.recovery.catch_up.position_before_force = Some(self.get_unforced_position());
        } else {
            self.mark_damaged(sector);
        }
        self.recovery.repair.undecoded_writes.insert((sector, version));
        true
    }

    /// Returns the uncommitted versions that this member has stored without shards, while an unforced level waits.
    /// The holders that were missing may have returned.
    pub(super) fn iter_forced_versions(&self) -> impl Iterator<Item = Version> {
        let is_awaited = self.seal.level_request().is_some_and(|request| !request.is_forced);
        let writes = self.recovery.repair.undecoded_writes.iter().take_while(move |_| is_awaited);
        writes.map(|&(_, version)| version).filter(|&version| version > self.sequence.commit())
    }

    /// `entry` has the shards of every write of `version`.
    pub(super) fn replace_forced_entry(&mut self, version: Version, entry: &ShardBatch) {
        self.store_logged_entry(version, entry);
        self.recovery.repair.undecoded_writes.retain(|&(_, other)| other != version);
        if self.iter_forced_versions().next().is_none() {
            self.recovery.catch_up.position_before_force = None;
        }
    }

    /// Returns what an unforced level may count. A slow holder of an undecoded write may have missed its commit, and
    /// would erase the last shards after two records. `stable` proves that it has not
    /// (journal/bugs/level-counted-an-undecoded-write.md).
    pub(in crate::member) fn get_leveled_version(&self) -> Version {
        let protected = self.get_unforced_position().protected;
        let undecoded = self.recovery.repair.find_oldest_undecoded_version(self.sequence.stable());
        undecoded.map_or(protected, |version| protected.min(version.previous()))
    }

    /// Returns what a promise may count. The proof of a forced level holds for its own
    /// record only, so a later ballot must not take its writes without shards for held ones.
    pub(in crate::member) fn get_unforced_position(&self) -> LogPosition {
        let (last, protected) = (self.sequence.last(), self.sequence.protected());
        let limit = self.recovery.catch_up.position_before_force.unwrap_or(LogPosition { last, protected });
        let commit = self.sequence.commit();
        // Only an uncommitted forced write limits the position, and only from its own version on.
        let undecoded_versions = self.recovery.repair.undecoded_writes.iter().map(|&(_, version)| version);
        let oldest_forced = undecoded_versions.filter(|&version| version > commit).min();
        let unforced_through = oldest_forced.map_or(last.max(protected), Version::previous);
        LogPosition {
            last: last.min(limit.last.max(unforced_through)),
            protected: protected.min(limit.protected.max(unforced_through)),
        }
    }
}
