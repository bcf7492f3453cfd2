//! Rebuilds this member's damaged cells from its peers.

use std::collections::{BTreeMap, BTreeSet};

use ramvault_codec::EncryptedHeader;

use super::fetch::Purpose;
use crate::backoff::{compute_backoff, is_due};
use crate::gather::{Gather, Resolution, encode_resolution};
use crate::member::Member;
use crate::member::evidence::{LossProof, Shortage};
use crate::member::storage::{Origin, Outcome};
use crate::sector_set::SectorSet;
use crate::{Cap, Content, SectorIndex, SectorShards, ShardBatch, Timestamp, Version};

/// Versions above `stable` that were stored without shards. The member reports `applied` below them, so
/// peers keep their spares. Each has an item in the log, so the spare limit bounds their number.
#[derive(Default)]
struct Holds {
    by_sector: BTreeMap<SectorIndex, Version>,
    /// Every progress report needs the oldest.
    by_version: BTreeSet<(Version, SectorIndex)>,
}

impl Holds {
    fn insert(&mut self, sector: SectorIndex, version: Version) {
        self.remove(sector);
        self.by_sector.insert(sector, version);
        self.by_version.insert((version, sector));
    }

    fn remove(&mut self, sector: SectorIndex) {
        if let Some(version) = self.by_sector.remove(&sector) {
            self.by_version.remove(&(version, sector));
        }
    }
}

/// A sector leaves `pending`, and loses its hold, only with intact shards or with a [`LossProof`].
#[derive(Default)]
pub(super) struct Repair {
    /// Damaged sectors that a source may still supply.
    pending: SectorSet,
    /// The damaged sectors that have a [`LossProof`]. They are retried while `pending` is empty.
    lost: SectorSet,
    holds: Holds,
    /// The writes that catch-up stored without a primary or without a spare. A new record keeps the committed ones,
    /// and their sectors are damaged until a repair or a newer write.
    pub undecoded_writes: BTreeSet<(SectorIndex, Version)>,
    /// The damaged sectors whose version the refill or a catch-up could not tell. The log may omit their writes
    /// through `unknown_through`.
    unknown_sectors: SectorSet,
    unknown_through: Version,
    /// The sectors that were damaged, and are no longer.
    recovered: SectorSet,
    /// Rises whenever a shard that a peer may have seen lacking, and that this member then had, is lacking again.
    pub recurrence_count: u64,
    /// The shortages that the last gather found, for the next gather to confirm.
    shortages: Vec<Shortage>,
    /// Rotates through the sectors, so that undecodable ones do not starve the others.
    next_sector: SectorIndex,
    pub deadline: Option<Timestamp>,
    attempt_count: u32,
}

impl Repair {
    pub fn damaged_count(&self) -> usize {
        self.pending.len() + self.lost.len()
    }

    pub fn contains(&self, sector: SectorIndex) -> bool {
        self.pending.contains(sector) || self.lost.contains(sector)
    }

    pub fn is_lost(&self, sector: SectorIndex) -> bool {
        self.lost.contains(sector)
    }

    pub fn has_pending_sector(&self) -> bool {
        !self.pending.is_empty()
    }

    /// A hold at or below `stable` keeps nothing. A joiner can get one, because it had reported that version already.
    pub fn find_oldest_hold(&self, stable: Version) -> Option<Version> {
        self.holds.by_version.range((stable.next(), SectorIndex(0))..).next().map(|&(version, _)| version)
    }

    /// Returns the oldest version above `stable` of which the member lacks a shard that a peer may still supply.
    pub fn find_oldest_undecoded_version(&self, stable: Version) -> Option<Version> {
        let writes = self.undecoded_writes.iter();
        let writes = writes.filter(|&&(sector, version)| version > stable && !self.lost.contains(sector));
        writes.map(|&(_, version)| version).chain(self.find_oldest_hold(stable)).min()
    }

    pub fn add_unknown_sector(&mut self, sector: SectorIndex, through: Version) {
        self.unknown_sectors.insert(sector);
        self.unknown_through = self.unknown_through.max(through);
    }

    pub fn unknown_through(&self) -> Version {
        self.unknown_through
    }

    pub fn list_unknown_sectors(&self, first_sector: SectorIndex, max_count: usize) -> Vec<SectorIndex> {
        let sectors = self.unknown_sectors.iter_from(first_sector);
        sectors.take_while(|&sector| sector >= first_sector).take(max_count).collect()
    }

    /// Returns true if the log after `after` may omit a write that no other supersedes.
    pub fn has_unknown_version_after(&self, after: Version) -> bool {
        after < self.unknown_through && !self.unknown_sectors.is_empty()
    }

    fn remove_undecoded_writes(&mut self, sector: SectorIndex, through: Version) {
        self.undecoded_writes.extract_if((sector, Version(0))..=(sector, through), |_| true).for_each(drop);
    }

    pub fn restart(&mut self, now: Timestamp) {
        self.deadline = (self.damaged_count() > 0).then_some(now);
        self.attempt_count = 0;
    }

    /// Returns true if `sector` was not pending.
    fn add_pending(&mut self, sector: SectorIndex, now: Timestamp) -> bool {
        self.lost.remove(sector);
        let is_new = self.pending.insert(sector);
        if is_new {
            self.recurrence_count += u64::from(self.recovered.contains(sector));
            self.recovered.remove(sector);
            self.restart(now);
        }
        is_new
    }

    fn clear(&mut self, sector: SectorIndex) {
        if self.contains(sector) {
            self.recovered.insert(sector);
        }
        self.pending.remove(sector);
        self.lost.remove(sector);
        self.holds.remove(sector);
    }

    /// No spare that could help exists anywhere, so holding `stable` back would only block erasure.
    fn mark_lost(&mut self, proof: &LossProof) {
        self.pending.remove(proof.sector());
        self.holds.remove(proof.sector());
        self.lost.insert(proof.sector());
    }

    /// Returns the sectors of the next gather, in ascending order.
    fn choose_sectors(&mut self, max_count: usize) -> Vec<SectorIndex> {
        self.shortages.retain(|shortage| self.pending.contains(shortage.sector()));
        if !self.shortages.is_empty() {
            return self.shortages.iter().map(Shortage::sector).collect();
        }
        let candidates = if self.pending.is_empty() { &self.lost } else { &self.pending };
        let mut sectors: Vec<_> = candidates
            .iter_from(self.next_sector)
            .take(Cap::RepairSectors.truncate(candidates.len(), max_count))
            .collect();
        self.next_sector = sectors.last().map_or(self.next_sector, |sector| sector.next());
        sectors.sort_unstable();
        sectors
    }
}

impl Member {
    /// Returns true while any sector lacks intact shards or waits for repair.
    pub fn is_damaged(&self) -> bool {
        self.recovery.repair.damaged_count() > 0
    }

    /// Returns true if the member counts as down in a margin. A sector that is proven lost needs no margin, but its
    /// label does.
    pub(in crate::member) fn reduces_margin(&self) -> bool {
        self.recovery.repair.has_pending_sector()
            || !self.storage.labels().is_complete()
            || self.recovery.repair.has_unknown_version_after(self.sequence.stable())
    }

    /// Returns true if `sector` was not known to be damaged.
    pub(super) fn mark_damaged(&mut self, sector: SectorIndex) -> bool {
        !self.recovery.repair.lost.contains(sector) && self.recovery.repair.add_pending(sector, self.now)
    }

    /// Gives up the cell of `sector`, which may lack a write through `through`, unless it has a newer one.
    pub(super) fn mark_version_unknown(&mut self, sector: SectorIndex, through: Version) {
        if self.recovery.repair.unknown_sectors.contains(sector) {
            self.recovery.repair.add_unknown_sector(sector, through);
        } else if self.storage.invalidate_through(sector, through) {
            // A gather can have this member's own answer, with the shard that was just erased.
            self.recovery.gathers.retain(|task| task.gather.find_index(sector).is_none());
            self.recovery.repair.add_unknown_sector(sector, through);
            self.recovery.repair.add_pending(sector, self.now);
        }
    }

    /// Call it after `sector` got a shard. It stays damaged while its spare is undecoded, or any of its cells has a
    /// bad tag: a repair does not reach provisional cells, and a commit applies them unchecked.
    fn clear_damage(&mut self, sector: SectorIndex) {
        let committed_writes = (sector, Version(0))..=(sector, self.sequence.commit());
        let is_undecoded = self.recovery.repair.undecoded_writes.range(committed_writes).next().is_some();
        if is_undecoded || (self.recovery.repair.contains(sector) && self.storage.has_bad_tag(sector)) {
            self.recovery.repair.holds.remove(sector);
            self.recovery.repair.add_pending(sector, self.now);
        } else {
            self.recovery.repair.clear(sector);
        }
    }

    pub(in crate::member) fn report_bad_tags(&mut self, sectors: &[SectorIndex]) {
        for &sector in sectors {
            if self.mark_damaged(sector) {
                self.counters.bad_tags += 1;
                // With a valid primary, the bad cell is a spare, which can be lacking without damage before it arrives.
                let has_primary = self.storage.find_newer_version(sector, Version(0)).is_some();
                self.recovery.repair.recurrence_count += u64::from(has_primary);
            }
        }
    }

    pub(in crate::member) fn handle_repair_hint(&mut self, sectors: &[SectorIndex]) {
        for &sector in sectors {
            if self.ranges.contains(sector) {
                self.recovery.suspect_shards.add_sector(sector);
                self.counters.repair_hints += u64::from(self.mark_damaged(sector));
            }
        }
    }

    /// Updates the repair queue after a committed write was offered to the table.
    pub(in crate::member) fn track_damage(
        &mut self,
        sector: SectorIndex,
        version: Version,
        outcome: Outcome,
        origin: Origin,
    ) {
        // A repair that began before this write could put an older version over a cell that is damaged again.
        if outcome != Outcome::Superseded {
            self.recovery
                .gathers
                .retain(|task| task.purpose != Purpose::Repair || task.gather.find_index(sector).is_none());
            // This write is logged, and is at least as new as any that the refill missed.
            self.recovery.repair.unknown_sectors.remove(sector);
            // Applying an entry that lacks only its spare also gives `Outcome::Stored`.
            let is_repaired = (outcome, origin) == (Outcome::Stored, Origin::Repair);
            self.recovery
                .repair
                .remove_undecoded_writes(sector, if is_repaired { version } else { version.previous() });
        }
        // A proof of loss is about an earlier version, so the sector is pending again.
        match outcome {
            Outcome::Stored => self.clear_damage(sector),
            Outcome::Superseded => {}
            Outcome::StoredWithoutShards => {
                self.counters.undecodable_writes += 1;
                self.recovery.repair.add_pending(sector, self.now);
                if origin == Origin::Log && version > self.sequence.stable() {
                    self.recovery.repair.holds.insert(sector, version);
                }
            }
            Outcome::BlockedByDamage => {
                self.counters.bad_tags += u64::from(self.recovery.repair.add_pending(sector, self.now))
            }
        }
    }

    pub(super) fn handle_repair_timeout(&mut self) {
        if !is_due(self.recovery.repair.deadline, self.now) {
            return;
        }
        let backoff = compute_backoff(self.config.retry_timeout, self.recovery.repair.attempt_count);
        self.recovery.repair.deadline = self.is_damaged().then_some(self.now + backoff);
        if !self.is_damaged() || self.has_gather(Purpose::Repair) {
            return;
        }
        self.recovery.repair.attempt_count = self.recovery.repair.attempt_count.saturating_add(1);
        let (sectors, sources) = (
            self.recovery.repair.choose_sectors(self.config.limits.fetch_sectors),
            self.record.get_occupied_slots(),
        );
        // Whatever the damaged cell held was at or below `commit`, so the result is at least as new.
        self.start_gather(Purpose::Repair, self.sequence.commit(), sectors.into(), sources.into());
    }

    pub(super) fn finish_repair(&mut self, gather: &Gather, resolutions: &[Resolution]) {
        let earlier_shortages = std::mem::take(&mut self.recovery.repair.shortages);
        for (index, (&sector, resolution)) in gather.request.sectors.iter().zip(resolutions).enumerate() {
            let header = gather.find_header(index, resolution);
            if resolution.is_complete() {
                self.store_repaired_sector(sector, resolution, header);
                continue;
            }
            if let Some((version, header)) = resolution.get_version().zip(header) {
                self.storage.restore_header(sector, version, header);
            }
            if let Some(version) = self.restore_label(gather, index) {
                self.store_repaired_sector(sector, &Resolution::Empty(version), None);
                continue;
            }
            if self.recovery.repair.pending.contains(sector)
                && let Some(shortage) = Shortage::find(gather, index, &self.record, self.sequence.stable())
            {
                if earlier_shortages.is_empty() {
                    self.recovery.repair.shortages.push(shortage);
                    self.recovery.repair.deadline = Some(self.now);
                } else if let Some(first) = earlier_shortages.iter().find(|first| first.sector() == sector)
                    && let Some(proof) = first.confirm(&shortage)
                {
                    self.give_up_sector(&proof, header);
                }
            }
        }
    }

    fn store_repaired_sector(
        &mut self,
        sector: SectorIndex,
        resolution: &Resolution,
        header: Option<&EncryptedHeader>,
    ) {
        let mut shards = ShardBatch::default();
        let receiver = (self.slot, self.sequence.stable());
        encode_resolution(
            self.geometry,
            &self.recovery.code,
            receiver,
            (sector, resolution),
            header,
            &mut shards,
        );
        match self.store_committed(shards.get(self.geometry, 0), Origin::Repair) {
            Outcome::Stored => self.counters.repairs += 1,
            Outcome::Superseded if self.storage.is_intact(sector) => self.clear_damage(sector),
            _ => return,
        }
        self.replication.request_ack();
        // A sector with a bad provisional cell keeps its backoff until that entry is resolved.
        if !self.recovery.repair.contains(sector) {
            self.recovery.repair.restart(self.now);
        }
    }

    /// The version replaces a cell with a bad tag, so that a quorum can still name it.
    fn give_up_sector(&mut self, proof: &LossProof, header: Option<&EncryptedHeader>) {
        let sector = proof.sector();
        let outcome = proof.version().map(|version| {
            self.recovery.repair.remove_undecoded_writes(sector, version);
            self.store_committed(
                SectorShards { sector, version, content: Content::MISSING, header },
                Origin::Repair,
            )
        });
        if outcome == Some(Outcome::Superseded) && self.storage.is_intact(sector) {
            self.clear_damage(sector);
        } else if proof
            .version()
            .and_then(|version| self.storage.find_newer_version(sector, version))
            .is_none()
        {
            // A range can have supplied a newer version, which the proof does not cover.
            self.recovery.repair.mark_lost(proof);
        }
        self.replication.request_ack();
        self.recovery.repair.restart(self.now);
    }
}
