//! Decodes the label of a sector that has too few intact cells.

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
