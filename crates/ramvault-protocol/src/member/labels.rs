//! Serves labels, and restores those of sectors that do not decode.

use ramvault_codec::{ErasureCode, Geometry, SecretBytes};

use super::Member;
use super::cell::CellValue;
use crate::gather::{Gather, Resolution};
use crate::message::{Body, Fetch, MAX_FETCH_SECTORS};
use crate::{Destination, NodeKey, SectorIndex, ShardBatch, Version};

impl Member {
    /// Returns the committed shards of `sectors` in `reply_geometry`. A damaged cell gets its label from the copy.
    pub(super) fn read_shards(&mut self, sectors: &[SectorIndex], reply_geometry: Geometry) -> ShardBatch {
        let (mut shards, damaged) = self.storage.read_table(sectors, reply_geometry.shard_bytes());
        self.report_bad_tags(&damaged);
        for (index, &sector) in sectors.iter().enumerate() {
            if shards.is_intact(index) {
                continue;
            }
            match self.storage.labels.get(sector) {
                Some((version, label)) if reply_geometry.is_label() => {
                    shards.replace_with_label(index, version, label)
                }
                Some((version, label)) => shards.attach_label(index, version, label),
                None => {}
            }
            // The proof does not cover the label.
            if !reply_geometry.is_label() && self.repair.is_lost(sector) {
                shards.mark_lost(index);
            }
        }
        shards
    }

    /// Takes this slot's shard of the label from a repair's `gather`, whose sector at `index` has not decoded.
    /// Returns the version of a discard, which is the whole sector.
    pub(super) fn restore_label(&mut self, gather: &Gather, index: usize) -> Option<Version> {
        let geometry = self.geometry.get_label_geometry()?;
        let (mut code, mut shard) = (ErasureCode::new(geometry), SecretBytes::zeroed(geometry.shard_bytes()));
        let (version, value) = match gather.extract_label(geometry, index).resolve(&mut code, 0) {
            Resolution::Unknown | Resolution::Undecodable(_) => return None,
            Resolution::Empty(version) => (version, CellValue::Empty),
            Resolution::Decoded(version, stripe) => {
                code.encode_shard(&stripe, self.slot.index(), &mut shard);
                (version, CellValue::Shard(&shard))
            }
        };
        // A write that the member applies ends the repair's gather.
        self.storage.labels.record_write(gather.request.sectors[index], version, value, true);
        (value == CellValue::Empty).then_some(version)
    }

    /// Answers a signer that is not the owner. It gets no byte of a body, and its `position` has no effect.
    pub(super) fn handle_label_check(&mut self, key: NodeKey, Fetch { request_id, sectors, .. }: Fetch) {
        let is_valid =
            sectors.len() <= MAX_FETCH_SECTORS && sectors.iter().all(|&sector| self.ranges.contains(sector));
        if !is_valid || !self.is_voter() {
            self.counters.refused_messages += 1;
            return;
        }
        let shards = match self.geometry.get_label_geometry() {
            Some(geometry) => self.read_shards(&sectors, geometry),
            None => {
                let (shards, damaged) = self.storage.read_table(&sectors, 0);
                self.report_bad_tags(&damaged);
                shards
            }
        };
        self.send(
            Destination::Node(key),
            Body::FetchReply { request_id, progress: self.get_progress(), shards },
        );
    }
}
