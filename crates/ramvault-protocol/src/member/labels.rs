//! Labels for a signer that has not attached yet, and the labels of damaged cells.

use std::collections::BTreeMap;

use super::Member;
use crate::message::{Body, Fetch, MAX_FETCH_SECTORS};
use crate::{CellLayout, Destination, NodeKey, SectorIndex, ShardBatch};

/// Beyond this many lost sectors, a member keeps no more labels.
const MAX_LOST_LABELS: usize = 4_096;

/// The label's bytes of each cell that was given up as lost. They hold no byte of the body.
#[derive(Default)]
pub(super) struct LostLabels(BTreeMap<SectorIndex, Box<[u8]>>);

impl LostLabels {
    pub fn remove(&mut self, sector: SectorIndex) {
        self.0.remove(&sector);
    }

    pub fn insert(&mut self, sector: SectorIndex, bytes: Option<Box<[u8]>>) {
        self.0.extend(bytes.filter(|_| self.0.len() < MAX_LOST_LABELS).map(|bytes| (sector, bytes)));
    }
}

impl Member {
    /// Returns `None` in a geometry without labels. It does not check the cell's tag.
    pub(super) fn get_unverified_label(&self, sector: SectorIndex) -> Option<&[u8]> {
        let label_bytes = self.geometry.get_label_geometry()?.shard_bytes();
        let stored = &self.storage.get_cells().get(sector)[CellLayout::HEADER_BYTES..][..label_bytes];
        Some(self.repair.lost_labels.0.get(&sector).map_or(stored, |bytes| bytes))
    }

    /// Most damage misses a cell's label, and the signer can verify that without the cell's tag.
    pub(super) fn add_unverified_labels(&self, sectors: &[SectorIndex], shards: &mut ShardBatch) {
        for (index, &sector) in sectors.iter().enumerate() {
            if !shards.is_intact(index)
                && let Some(bytes) = self.get_unverified_label(sector)
            {
                shards.add_unverified_label(index, bytes);
            }
        }
    }

    /// Answers a signer that is not the owner. It gets no byte of a body, and its `position` has no effect.
    pub(super) fn handle_label_check(&mut self, key: NodeKey, Fetch { request_id, sectors, .. }: Fetch) {
        let is_valid =
            sectors.len() <= MAX_FETCH_SECTORS && sectors.iter().all(|&sector| self.ranges.contains(sector));
        if !is_valid || !self.is_voter() {
            self.counters.refused_messages += 1;
            return;
        }
        let label_bytes = self.geometry.get_label_geometry().map_or(0, |geometry| geometry.shard_bytes());
        let (mut shards, damaged) = self.storage.read_table(&sectors, label_bytes);
        self.report_bad_tags(&damaged);
        self.add_unverified_labels(&sectors, &mut shards);
        self.send(
            Destination::Node(key),
            Body::FetchReply { request_id, progress: self.get_progress(), shards },
        );
    }
}
