//! Makes a successor repair each shard that it may have copied while that was wrong under a valid tag.
//!
//! Only the incumbent gets the `RepairHint`. It repeats the hint until the successor's repair asks for the sector,
//! which shows that the successor counts it as damaged. The peers learn the sector from the incumbent's repair, and
//! do the same, because the successor may replace the incumbent without hearing from it again.

use std::collections::BTreeMap;

use crate::member::Member;
use crate::message::Body;
use crate::sector_set::SectorSet;
use crate::{Destination, NodeKey, Record, SectorIndex, Slot};

#[derive(Default)]
pub(super) struct SuspectShards {
    /// Every sector that a hint has ever named.
    hinted: SectorSet,
    /// For each other slot, the sectors that its present member has repaired after a hint.
    peer_hinted: BTreeMap<Slot, SectorSet>,
    /// For each candidate for another slot, the sectors of `peer_hinted` that it has not begun to repair.
    peer_unconfirmed: BTreeMap<(Slot, NodeKey), SectorSet>,
    /// For each successor, the sectors of `hinted` that it has not begun to repair.
    unconfirmed: BTreeMap<NodeKey, SectorSet>,
}

impl SuspectShards {
    pub fn add_sector(&mut self, sector: SectorIndex) {
        for sectors in self.unconfirmed.values_mut().chain([&mut self.hinted]) {
            sectors.insert(sector);
        }
    }

    pub fn install(&mut self, old: &Record, new: &Record) {
        self.peer_hinted.retain(|slot, _| old.slots[slot.index()] == new.slots[slot.index()]);
    }

    pub fn has_unconfirmed_sector(&self, successor: NodeKey) -> bool {
        self.unconfirmed.get(&successor).is_some_and(|sectors| !sectors.is_empty())
    }
}

impl Member {
    /// A candidate's own repair concerns no successor.
    pub(super) fn has_hinted_sector(&self, sectors: &[SectorIndex]) -> bool {
        self.is_listed() && sectors.iter().any(|&sector| self.recovery.suspect_shards.hinted.contains(sector))
    }

    pub(in crate::member) fn record_peer_repair(&mut self, slot: Slot, sectors: &[SectorIndex]) {
        let SuspectShards { peer_hinted, peer_unconfirmed, .. } = &mut self.recovery.suspect_shards;
        let candidates = peer_unconfirmed.iter_mut().filter(|((other, _), _)| *other == slot);
        for set in candidates.map(|(_, set)| set).chain([peer_hinted.entry(slot).or_default()]) {
            sectors
                .iter()
                .filter(|&&sector| self.ranges.contains(sector))
                .for_each(|&sector| _ = set.insert(sector));
        }
    }

    /// Call it when this member has accepted the candidate `key` for the other `slot`. The hint precedes any request
    /// for its promise. No swap waits for it, because a candidate of an earlier release would never heal the slot.
    pub(in crate::member) fn forward_peer_repair_hints(
        &mut self,
        key: NodeKey,
        slot: Slot,
        has_shards: bool,
    ) {
        let SuspectShards { peer_hinted, peer_unconfirmed, .. } = &mut self.recovery.suspect_shards;
        peer_unconfirmed.retain(|&(_, other), _| {
            self.membership.candidates().iter().any(|held| held.identity.key == other)
        });
        let sectors = peer_unconfirmed
            .entry((slot, key))
            .or_insert_with(|| peer_hinted.get(&slot).filter(|_| has_shards).cloned().unwrap_or_default());
        if has_shards && !sectors.is_empty() {
            let sectors = sectors.iter_from(SectorIndex(0)).take(self.config.limits.fetch_sectors).collect();
            self.send(Destination::Node(key), Body::RepairHint { sectors });
        }
    }

    /// Call it before each message of the candidate `key` is handled.
    pub(in crate::member) fn forward_repair_hints(&mut self, key: NodeKey, body: &Body) {
        let SuspectShards { hinted, unconfirmed, peer_unconfirmed, .. } = &mut self.recovery.suspect_shards;
        match body {
            Body::Prefill(request) if request.slot == self.slot => {
                unconfirmed.retain(|&other, _| {
                    self.membership.candidates().iter().any(|held| held.identity.key == other)
                });
                // A successor that has a position is back after its hold expired, and may have missed any hint.
                let has_shards = request.position.is_some();
                let sectors = unconfirmed.entry(key).or_insert_with(|| {
                    let mut sectors = SectorSet::default();
                    for sector in hinted.iter_from(SectorIndex(0)) {
                        if has_shards || self.recovery.repair.contains(sector) {
                            sectors.insert(sector);
                        }
                    }
                    sectors
                });
                if has_shards && !sectors.is_empty() {
                    let sectors =
                        sectors.iter_from(SectorIndex(0)).take(self.config.limits.fetch_sectors).collect();
                    self.send(Destination::Node(key), Body::RepairHint { sectors });
                }
            }
            Body::Fetch(fetch) => {
                let of_peers = peer_unconfirmed.iter_mut().filter(|((_, other), _)| *other == key);
                for sectors in of_peers.map(|(_, sectors)| sectors).chain(unconfirmed.get_mut(&key)) {
                    fetch.sectors.iter().for_each(|&sector| sectors.remove(sector));
                }
            }
            _ => {}
        }
    }
}
