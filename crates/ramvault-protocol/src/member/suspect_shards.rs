//! Makes a successor repair each shard that it may have copied while that was wrong under a valid tag.
//!
//! Only the incumbent gets the `RepairHint`. It repeats the hint until the successor's repair asks for the sector,
//! which shows that the successor counts it as damaged.

use std::collections::BTreeMap;

use super::Member;
use crate::message::Body;
use crate::sector_set::SectorSet;
use crate::{Destination, NodeKey, SectorIndex};

#[derive(Default)]
pub(super) struct SuspectShards {
    /// Every sector that a hint has ever named.
    hinted: SectorSet,
    /// For each successor, those that it has not begun to repair.
    unconfirmed: BTreeMap<NodeKey, SectorSet>,
}

impl SuspectShards {
    pub fn add_sector(&mut self, sector: SectorIndex) {
        for sectors in self.unconfirmed.values_mut().chain([&mut self.hinted]) {
            sectors.insert(sector);
        }
    }

    pub fn has_unconfirmed_sector(&self, successor: NodeKey) -> bool {
        self.unconfirmed.get(&successor).is_some_and(|sectors| !sectors.is_empty())
    }
}

impl Member {
    /// Call it before each message of the candidate `key` is handled.
    pub(super) fn forward_repair_hints(&mut self, key: NodeKey, body: &Body) {
        let SuspectShards { hinted, unconfirmed } = &mut self.suspect_shards;
        match body {
            Body::Prefill(request) if request.slot == self.slot => {
                unconfirmed.retain(|&other, _| self.candidates.iter().any(|held| held.identity.key == other));
                // A successor that has a position is back after its hold expired, and may have missed any hint.
                let has_shards = request.position.is_some();
                let sectors = unconfirmed.entry(key).or_insert_with(|| {
                    let mut sectors = SectorSet::default();
                    for sector in hinted.iter_from(SectorIndex(0)) {
                        if has_shards || self.repair.contains(sector) {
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
                if let Some(sectors) = unconfirmed.get_mut(&key) {
                    fetch.sectors.iter().for_each(|&sector| sectors.remove(sector));
                }
            }
            _ => {}
        }
    }
}
