//! What must survive more than `loss_tolerance` losses: each version that the remaining voters could decode.
//!
//! Only a loss, a corruption or a commit can mark a version as undecodable. So shards that the protocol erases later excuse nothing.

use std::collections::{BTreeMap, BTreeSet};

use ramvault_protocol::{NodeKey, Plaintext, SectorIndex, SlotSet, Version};

use super::ArrayOracle;
use super::members::MemberView;

#[derive(Default)]
pub(super) struct Survival {
    /// The live voters of the newest record, and `missing_slots`, at the last check.
    voter_keys: Vec<NodeKey>,
    missing_slots: SlotSet,
    /// Each sector's newest version at its last check.
    checked_versions: BTreeMap<SectorIndex, Version>,
    undecodable_writes: BTreeSet<(SectorIndex, Version)>,
    /// The sectors of which the host has ever changed a cell. Only the limit of `loss_tolerance` covers them.
    pub corrupted_sectors: BTreeSet<SectorIndex>,
    /// Those of them that it has changed since the last check.
    pub newly_corrupted_sectors: BTreeSet<SectorIndex>,
}

impl ArrayOracle {
    /// Returns whether a version of `sector` from `oldest_version` on may have too few shards.
    pub fn may_have_lost(&self, sector: SectorIndex, oldest_version: Version) -> bool {
        if self.is_corrupted(sector) {
            return self.is_exempt(sector);
        }
        let newer_write = self.survival.undecodable_writes.range((sector, oldest_version)..).next();
        newer_write.is_some_and(|&(other, _)| other == sector)
    }

    /// Returns whether the newest version of `sector` may have too few shards.
    pub fn may_have_lost_newest(&self, sector: SectorIndex) -> bool {
        self.may_have_lost(sector, self.log.find_newest_version(sector, self.get_commit()))
    }

    pub fn may_have_lost_any(&self) -> bool {
        (0..self.sector_count).any(|sector| self.may_have_lost_newest(SectorIndex(sector)))
    }

    /// Returns whether `sector` is declared lost, or the host has changed one of its cells.
    pub fn is_corrupted(&self, sector: SectorIndex) -> bool {
        self.lost_sectors.contains(&sector) || self.survival.corrupted_sectors.contains(&sector)
    }

    pub(super) fn is_undecodable(&self, sector: SectorIndex, version: Version) -> bool {
        self.survival.undecodable_writes.contains(&(sector, version))
    }

    /// Returns the values that losses have made undecodable.
    pub fn iter_undecodable_plaintexts(&self) -> impl Iterator<Item = &Plaintext> {
        let writes = self.survival.undecodable_writes.iter();
        writes.filter_map(|&(sector, version)| self.log.get_write(sector, version)?.plaintext.as_ref())
    }

    /// Covers the versions that `check_durability` exempts.
    pub(super) fn check_survival(&mut self) {
        let newly_corrupted_sectors = std::mem::take(&mut self.survival.newly_corrupted_sectors);
        if self.exempt_versions.is_empty() {
            return;
        }
        let voter_keys = Vec::from_iter(self.iter_voters().map(|view| view.key));
        let has_new_loss = self.survival.voter_keys.iter().any(|key| !voter_keys.contains(key))
            || !self.missing_slots.difference(self.survival.missing_slots).is_empty();
        (self.survival.voter_keys, self.survival.missing_slots) = (voter_keys, self.missing_slots);
        for (&sector, &exempt_version) in &self.exempt_versions {
            let Some(&version) = self.log.get_versions(sector).last() else { continue };
            if version > exempt_version
                || self.is_undecodable(sector, version)
                || self.log.get_write(sector, version).is_some_and(|write| write.is_discard())
            {
                continue;
            }
            let is_new_version = self.survival.checked_versions.insert(sector, version) != Some(version);
            let data_count = self.geometry.data_count();
            if (has_new_loss || is_new_version || newly_corrupted_sectors.contains(&sector))
                && self.count_surviving_shards(sector, version) < data_count
            {
                self.survival.undecodable_writes.insert((sector, version));
                continue;
            }
            let shard_count: usize = self
                .iter_listed_views()
                .map(|view| self.count_retained_shards(view, sector, version, true))
                .sum();
            assert!(
                shard_count >= data_count,
                "survival: version {version} of sector {sector} was decodable after the last loss, and has {shard_count} shards now"
            );
        }
    }

    /// Counts the shards of the voters that the host is not replacing.
    fn count_surviving_shards(&self, sector: SectorIndex, version: Version) -> usize {
        // Unless a dead member holds `stable` back, messages that are in flight can rightly erase the spares.
        let mut views = self.listed_views.iter().flatten().map(|&index| &self.views[index]);
        // A member with an older record can still complete `stable` from the delayed reports of that record's members.
        let live_views = self.views.iter().filter(|view| view.is_alive && view.is_voter());
        let oldest_segment = live_views.map(|view| view.status.record.segment).min().unwrap_or_default();
        let blocks_stable = |view: &MemberView| {
            let join_segment = self.get_record().slots[view.slot.index()].join_segment;
            !view.is_alive && view.get_applied() < version && join_segment <= oldest_segment
        };
        // A joiner ends that block, and an unnoticed corrupt cell keeps no spare.
        let keeps_spares = self.find_faulty_slots(sector).len() <= self.geometry.loss_tolerance()
            || (version > self.stable && !self.is_corrupted(sector) && views.any(blocks_stable));
        let count_shards = |view: &MemberView| {
            // A member that has missed two records cannot tell which of its provisional entries committed.
            if view.status.record.segment.next() < self.get_record().segment && view.status.commit < version {
                return 0;
            }
            self.count_retained_shards(view, sector, version, keeps_spares)
        };
        self.iter_voters().filter(|view| !self.missing_slots.contains(view.slot)).map(count_shards).sum()
    }
}
