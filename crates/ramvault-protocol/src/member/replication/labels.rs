//! Serves shards, labels and headers, and restores the labels of sectors that do not decode.

use ramvault_codec::{ErasureCode, SecretBytes};

use crate::gather::{Gather, Resolution};
use crate::member::Member;
use crate::member::storage::CellValue;
use crate::message::{Body, Fetch, MAX_FETCH_SECTORS};
use crate::{Content, Destination, NodeKey, SectorIndex, ShardBatch, Version};

/// What a `FetchReply` has of each sector, besides its version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::member) enum ReplyKind {
    /// For the owner, which finds the header in the stripe. Only an item without a shard has it.
    Shards,
    ShardsAndHeader,
    LabelAndHeader,
    Header,
}

impl Member {
    /// Returns the committed writes of `sectors`. A damaged cell gets its version and label from the copy.
    pub(super) fn read_shards(&mut self, sectors: &[SectorIndex], kind: ReplyKind) -> ShardBatch {
        let has_shards = matches!(kind, ReplyKind::Shards | ReplyKind::ShardsAndHeader);
        let prefix_bytes = match kind {
            ReplyKind::Shards | ReplyKind::ShardsAndHeader => self.geometry.shard_bytes(),
            ReplyKind::LabelAndHeader => self.storage.labels().label_bytes(),
            ReplyKind::Header => 0,
        };
        let (mut shards, damaged) = self.storage.read_table(sectors, prefix_bytes, kind != ReplyKind::Shards);
        self.report_bad_tags(&damaged);
        for (index, &sector) in sectors.iter().enumerate() {
            if shards.is_intact(index) {
                continue;
            }
            if let Some((version, label)) = self.storage.labels().get(sector) {
                match (kind, label) {
                    (ReplyKind::Header, Content::Data { .. }) => {
                        shards.replace_item(index, version, Content::MISSING)
                    }
                    (_, Content::Empty) if has_shards => shards.attach_label(index, version, None),
                    (_, Content::Data { primary: Some(bytes), .. }) if has_shards => {
                        shards.attach_label(index, version, Some(bytes))
                    }
                    _ => shards.replace_item(index, version, label),
                }
            }
            // A tombstone needs no body, so its read need not wait for a silent member.
            if kind == ReplyKind::Shards {
                shards.set_header(index, self.storage.get_header(sector));
            }
            // The proof does not cover the label.
            if has_shards && self.recovery.is_lost(sector) {
                shards.mark_lost(index);
            }
        }
        shards
    }

    /// Takes this slot's shard of the label from a repair's `gather`, whose sector at `index` has not decoded.
    /// Returns the version of a discard, which is the whole sector.
    pub(in crate::member) fn restore_label(&mut self, gather: &Gather, index: usize) -> Option<Version> {
        let geometry = self.geometry.get_label_geometry()?;
        let (mut code, mut shard) = (ErasureCode::new(geometry), SecretBytes::zeroed(geometry.shard_bytes()));
        let label = gather.extract_label(geometry, index);
        let (sector, resolution) = (label.request.sectors[0], label.resolve(&mut code, 0));
        let header = label.find_header(0, &resolution);
        let (version, value) = match resolution {
            Resolution::Undecodable(version) if header.is_some() => (version, CellValue::Missing),
            Resolution::Unknown | Resolution::Undecodable(_) => return None,
            Resolution::Empty(version) => (version, CellValue::Empty),
            Resolution::Decoded(version, stripe) => {
                code.encode_shard(&stripe, self.slot.index(), &mut shard);
                (version, CellValue::Shard(&shard))
            }
        };
        // A write that the member applies ends the repair's gather.
        self.storage.restore_label(sector, version, value, header);
        (value == CellValue::Empty).then_some(version)
    }

    /// Answers a signer that is not the owner. It gets no byte of a body, and its `position` has no effect.
    pub(in crate::member) fn handle_label_check(
        &mut self,
        key: NodeKey,
        Fetch { request_id, sectors, .. }: Fetch,
    ) {
        let is_valid =
            sectors.len() <= MAX_FETCH_SECTORS && sectors.iter().all(|&sector| self.ranges.contains(sector));
        if !is_valid || !self.is_voter() {
            self.counters.refused_messages += 1;
            return;
        }
        let shards = self.read_shards(&sectors, ReplyKind::LabelAndHeader);
        self.send(
            Destination::Node(key),
            Body::FetchReply { request_id, progress: self.get_progress(), shards },
        );
    }
}
