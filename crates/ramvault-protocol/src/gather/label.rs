//! Decodes the label of a sector that has too few intact cells on members of protocol version 3.

use ramvault_codec::{ErasureCode, StripeId, VerifiedStripe};

use super::Gather;
use crate::{Content, Version};

/// A rolled-back write can have the version of a committed one, and the host can copy its label into cells.
/// This many verified shards tie the decoded label to the committed write.
const MIN_VERIFIED_SHARDS: usize = 3;
/// Bounds the subsets that one label's decode tries to 252.
const MAX_UNVERIFIED_SHARDS: usize = 10;

impl Gather {
    /// Completes the verified shards of the newest `version` with the label's bytes from damaged cells.
    pub(super) fn decode_damaged_label(
        &self,
        code: &mut ErasureCode,
        index: usize,
        version: Version,
    ) -> Option<VerifiedStripe> {
        let geometry = Some(self.geometry).filter(|geometry| geometry.is_label())?;
        let verified =
            Vec::from_iter(self.iter_answers(index).filter_map(|(slot, answer)| match answer.content {
                Content::Data { primary, .. } if answer.version == version => Some((slot.index(), primary?)),
                _ => None,
            }));
        if !(MIN_VERIFIED_SHARDS..geometry.data_count()).contains(&verified.len()) {
            return None;
        }
        let unverified = self
            .iter_replies()
            .filter_map(|(slot, shards)| Some((slot.index(), shards.get_unverified_label(geometry, index)?)));
        let unverified = Vec::from_iter(unverified.take(MAX_UNVERIFIED_SHARDS));
        let id = StripeId { sector: self.request.sectors[index].0, version: version.0 };
        // With exactly `data_count` shards, a decode cannot leave a verified one out.
        (0_u32..1 << unverified.len())
            .filter(|subset| verified.len() + subset.count_ones() as usize == geometry.data_count())
            .find_map(|subset| {
                let chosen =
                    (0..unverified.len()).filter(|bit| subset >> bit & 1 == 1).map(|bit| unverified[bit]);
                code.decode(id, &Vec::from_iter(verified.iter().copied().chain(chosen))).ok()
            })
    }
}

#[cfg(test)]
mod tests {
    use ramvault_codec::{DataKey, Geometry, SectorCipher};

    use super::*;
    use crate::gather::Resolution;
    use crate::{SectorIndex, SectorShards, ShardBatch, Slot};

    #[test]
    fn unverified_labels_of_version_3_complete_at_least_3_verified_shards() {
        let (geometry, sector, version) = (Geometry::CACHE, SectorIndex(0), Version(1));
        let label_geometry = geometry.get_label_geometry().unwrap();
        let id = StripeId { sector: sector.0, version: version.0 };
        let cipher = SectorCipher::new(&DataKey::from_bytes([1; 32]), [2; 32], geometry);
        let stripe = cipher.encrypt(id, [3; _], &[4; _], &vec![5; geometry.body_bytes()]);
        for (verified_count, expected) in [(2, None), (3, Some([4; _])), (6, Some([4; _]))] {
            let mut gather = Gather::new(label_geometry, 1, version, [sector].into());
            for slot in 0..geometry.slot_count() {
                let (mut shard, mut shards) = (vec![0; geometry.shard_bytes()], ShardBatch::default());
                ErasureCode::new(geometry).encode_shard(&stripe, slot, &mut shard);
                let label = &shard[..label_geometry.shard_bytes()];
                if slot < verified_count {
                    let content = Content::Data { primary: Some(label), spare: None };
                    shards.push(SectorShards { sector, version, content });
                } else {
                    shards.push_unverified_label(sector, version, label);
                }
                gather.add_reply(Slot(slot as u8), shards);
            }
            let header = match gather.resolve(&mut ErasureCode::new(label_geometry), 0) {
                Resolution::Decoded(_, label) => Some(cipher.decrypt_label(id, label).unwrap()),
                _ => None,
            };
            assert_eq!(header, expected, "verified_count {verified_count}");
        }
    }
}
