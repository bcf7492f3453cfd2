//! Rebuilds this member's damaged cells from its peers.

use std::collections::{BTreeMap, BTreeSet};

use super::Member;
use super::fetch::Purpose;
use super::storage::{Origin, Outcome};
use crate::backoff::{compute_backoff, is_due};
use crate::gather::{Gather, Resolution, encode_resolution};
use crate::message::MAX_FETCH_SECTORS;
use crate::{SectorIndex, ShardBatch, Timestamp, Version};

/// The most sectors that wait for repair. The scrub finds any others again.
const MAX_DAMAGED_SECTORS: usize = 4096;

#[derive(Default)]
pub(super) struct Repair {
    damaged: BTreeSet<SectorIndex>,
    /// Versions stored without shards. The member reports `applied` below them, so peers keep their spares.
    holds: BTreeMap<SectorIndex, Version>,
    /// Rotates through `damaged`, so that undecodable sectors do not starve the others.
    next_sector: SectorIndex,
    pub deadline: Option<Timestamp>,
    attempt_count: u32,
}

impl Repair {
    pub fn damaged_count(&self) -> usize {
        self.damaged.len()
    }

    pub fn find_oldest_hold(&self) -> Option<Version> {
        self.holds.values().copied().min()
    }

    pub fn restart(&mut self, now: Timestamp) {
        self.deadline = (!self.damaged.is_empty()).then_some(now);
        self.attempt_count = 0;
    }

    fn clear(&mut self, sector: SectorIndex) {
        self.damaged.remove(&sector);
        self.holds.remove(&sector);
    }
}

impl Member {
    /// Returns true while any sector lacks intact shards or waits for repair. Such a member counts as down.
    pub fn is_damaged(&self) -> bool {
        self.repair.damaged_count() > 0
    }

    /// Returns true if `sector` is now queued and was not before.
    pub(super) fn mark_damaged(&mut self, sector: SectorIndex) -> bool {
        let is_new = self.repair.damaged.len() < MAX_DAMAGED_SECTORS && self.repair.damaged.insert(sector);
        if is_new {
            self.repair.restart(self.now);
        }
        is_new
    }

    pub(super) fn report_bad_tags(&mut self, sectors: &[SectorIndex]) {
        for &sector in sectors {
            self.counters.bad_tags += u64::from(self.mark_damaged(sector));
        }
    }

    pub(super) fn handle_repair_hint(&mut self, sectors: &[SectorIndex]) {
        for &sector in sectors.iter().take(MAX_FETCH_SECTORS) {
            self.counters.repair_hints +=
                u64::from(self.ranges.contains(sector) && self.mark_damaged(sector));
        }
    }

    /// Updates the repair queue after a committed write was offered to the table.
    pub(super) fn track_damage(
        &mut self,
        sector: SectorIndex,
        version: Version,
        outcome: Outcome,
        origin: Origin,
    ) {
        // A repair that began before this write could put an older version over a cell that is damaged again.
        if outcome != Outcome::Superseded {
            self.gathers
                .retain(|task| task.purpose != Purpose::Repair || task.gather.find_index(sector).is_none());
        }
        match outcome {
            Outcome::Stored => self.repair.clear(sector),
            Outcome::Superseded => {}
            Outcome::StoredWithoutShards => {
                self.counters.undecodable_writes += 1;
                self.mark_damaged(sector);
                if origin == Origin::Log
                    && version > self.sequence.stable()
                    && self.repair.damaged.contains(&sector)
                {
                    self.repair.holds.insert(sector, version);
                }
            }
            Outcome::BlockedByDamage => self.report_bad_tags(&[sector]),
        }
    }

    pub(super) fn handle_repair_timeout(&mut self) {
        if !is_due(self.repair.deadline, self.now) {
            return;
        }
        let backoff = compute_backoff(self.config.retry_timeout, self.repair.attempt_count);
        self.repair.deadline = (!self.repair.damaged.is_empty()).then_some(self.now + backoff);
        if self.repair.damaged.is_empty() || self.has_gather(Purpose::Repair) {
            return;
        }
        self.repair.attempt_count = self.repair.attempt_count.saturating_add(1);
        let (damaged, first) = (&self.repair.damaged, self.repair.next_sector);
        let mut sectors: Vec<_> =
            damaged.range(first..).chain(damaged.range(..first)).take(MAX_FETCH_SECTORS).copied().collect();
        self.repair.next_sector = sectors.last().map_or(first, |sector| sector.next());
        sectors.sort_unstable();
        // Whatever the damaged cell held was at or below `commit`, so the result is at least as new.
        self.start_gather(
            Purpose::Repair,
            self.sequence.commit(),
            sectors.into(),
            self.record.get_occupied_slots(),
        );
    }

    /// `is_exhausted` tells that every voter has answered.
    pub(super) fn finish_repair(&mut self, gather: &Gather, resolutions: &[Resolution], is_exhausted: bool) {
        let mut shards = ShardBatch::default();
        for (&sector, resolution) in gather.request.sectors.iter().zip(resolutions) {
            let is_usable = match *resolution {
                Resolution::Unknown => false,
                Resolution::Undecodable(version) => version <= gather.request.position,
                Resolution::Empty(_) | Resolution::Decoded(..) => true,
            };
            if is_usable {
                encode_resolution(
                    self.geometry,
                    &self.code,
                    (self.slot, self.sequence.stable()),
                    (sector, resolution),
                    &mut shards,
                );
            }
            // No spare that could help exists anywhere, so holding `stable` back would only block erasure.
            let is_final = is_usable || matches!(resolution, Resolution::Unknown);
            if is_exhausted && is_final && self.repair.holds.remove(&sector).is_some() {
                self.writer.is_ack_pending = true;
            }
        }
        for write in shards.iter(self.geometry) {
            match self.store_committed(write, Origin::Repair) {
                Outcome::Stored => {
                    self.counters.repairs += 1;
                    self.writer.is_ack_pending = true;
                    self.repair.restart(self.now);
                }
                Outcome::Superseded if self.storage.is_intact(write.sector) => {
                    self.repair.clear(write.sector)
                }
                _ => {}
            }
        }
    }
}
