//! Decodes consecutive sectors on which all answers agree, which is nearly all of a refill (`journal/refill.md`).

use std::ops::Range;

use ramvault_codec::{ErasureCode, SecretBytes, StripeId, VerifiedRun};
use smallvec::SmallVec;

use super::Gather;
use crate::{ShardBatch, Slot, Version};

/// The shards of this many sectors stay in the CPU's first cache.
const MAX_RUN_SECTORS: usize = 8;

/// The stripes of the sectors at `indexes` of a gather.
pub(crate) struct DecodedRun<'a> {
    /// Any answer, for the versions and headers.
    answer: &'a ShardBatch,
    pub indexes: Range<usize>,
    stripes: VerifiedRun<'a>,
}

impl Gather {
    /// Decodes the first sectors of `indexes` for which every answer has the same header, the same version of at most
    /// `max_version`, and only a primary. [`Self::resolve`] gives each of them the same stripe.
    pub fn decode_run<'a>(
        &'a self,
        code: &mut ErasureCode,
        indexes: Range<usize>,
        max_version: Version,
        buffer: &'a mut SecretBytes,
    ) -> Option<DecodedRun<'a>> {
        let (start, (_, answer)) = (indexes.start, self.replies.first()?);
        let create_id = |index| {
            let version = answer.get_version(index).filter(|&version| version <= max_version)?;
            Some(StripeId { sector: self.request.sectors[index].0, version: version.0 })
        };
        let mut ids: SmallVec<[_; MAX_RUN_SECTORS]> =
            indexes.take(MAX_RUN_SECTORS).map_while(create_id).collect();
        for (_, shards) in &self.replies {
            ids.truncate(shards.count_matching_primaries(self.geometry, answer, start..start + ids.len()));
        }
        // All sectors of the run have the same intact answers, so the first has their quorum.
        ids.first().and(self.find_newest_version(start))?;
        let shards: SmallVec<[_; 16]> = (self.replies.iter())
            .map(|(slot, shards)| {
                (slot.index(), shards.get_primaries(self.geometry, start..start + ids.len()))
            })
            .collect();
        let stripes = code.decode_run(&ids, &shards, buffer)?;
        Some(DecodedRun { answer, indexes: start..start + stripes.stripe_count(), stripes })
    }
}

impl DecodedRun<'_> {
    /// Appends the primaries of `slot` to `output`.
    pub fn encode_primaries(&self, gather: &Gather, code: &ErasureCode, slot: Slot, output: &mut ShardBatch) {
        let shards = output.reserve_primaries(gather.geometry, self.answer, self.indexes.clone());
        code.encode_run(&self.stripes, slot.index(), shards);
    }
}

#[cfg(test)]
mod tests {
    use ramvault_codec::{DataKey, Geometry, SectorCipher, VerifiedStripe};
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::gather::encode_resolution;
    use crate::{Content, SectorIndex, SectorShards};

    const SECTOR_COUNT: usize = 20;
    const MAX_VERSION: Version = Version(30);

    fn create_stripe(geometry: Geometry, sector: usize, version: Version) -> VerifiedStripe {
        let cipher = SectorCipher::new(&DataKey::from_bytes([1; 32]), [2; 32], geometry);
        let id = StripeId { sector: sector as u32, version: version.0 };
        cipher.encrypt(id, [3; 24], &[4; 16], &vec![5; geometry.body_bytes()])
    }

    /// Each item is faulty with a probability of `fault_rate`.
    fn create_answer(
        geometry: Geometry,
        slot: usize,
        fault_rate: f64,
        random: &mut ChaCha8Rng,
    ) -> ShardBatch {
        let (code, mut answer) = (ErasureCode::new(geometry), ShardBatch::default());
        for index in 0..SECTOR_COUNT {
            let fault = random.random_bool(fault_rate).then(|| random.random_range(0..8));
            let version = Version(index as u64 + 1 + u64::from(fault == Some(0)));
            let mut shard = vec![0; geometry.shard_bytes()];
            code.encode_shard(&create_stripe(geometry, index, version), slot, &mut shard);
            shard[0] ^= u8::from(fault == Some(1));
            let content = match fault {
                Some(2) => Content::Unknown,
                Some(3) => Content::Empty,
                Some(4) => Content::MISSING,
                _ => Content::Data { primary: Some(&shard), spare: (fault == Some(5)).then_some(&shard) },
            };
            let header = [index as u8 + 1 + u8::from(fault == Some(6)); _];
            let header = Some(&header).filter(|_| fault != Some(7));
            answer.push(SectorShards { sector: SectorIndex(index as u32), version, content, header });
        }
        answer
    }

    fn create_gather(
        geometry: Geometry,
        answer_count: usize,
        fault_rate: f64,
        random: &mut ChaCha8Rng,
    ) -> Gather {
        let sectors = (0..SECTOR_COUNT as u32).map(SectorIndex).collect();
        let (mut gather, mut slots) = (Gather::new(geometry, 1, MAX_VERSION, sectors), Vec::from_iter(0..13));
        slots.shuffle(random);
        for &slot in &slots[..answer_count] {
            gather.add_reply(Slot(slot as u8), create_answer(geometry, slot, fault_rate, random));
        }
        gather
    }

    #[test]
    fn a_run_gives_the_same_reply_as_each_sector_by_itself() {
        let (mut random, mut run_sector_count) = (ChaCha8Rng::seed_from_u64(0), 0);
        for geometry in [Geometry::STANDARD, Geometry::CACHE].repeat(100) {
            let gather = create_gather(geometry, random.random_range(6..=13), 0.02, &mut random);
            let (mut code, mut buffer) = (ErasureCode::new(geometry), SecretBytes::default());
            for start in 0..SECTOR_COUNT {
                let run = gather.decode_run(&mut code, start..SECTOR_COUNT, MAX_VERSION, &mut buffer);
                let (Some(run), slot) = (run, Slot(random.random_range(0..13))) else { continue };
                let (mut actual, mut expected) = (ShardBatch::default(), ShardBatch::default());
                run.encode_primaries(&gather, &code, slot, &mut actual);
                for index in run.indexes.clone() {
                    let resolution = gather.resolve(&mut code, index);
                    let (sector, header) =
                        (SectorIndex(index as u32), gather.find_header(index, &resolution));
                    encode_resolution(
                        geometry,
                        &code,
                        (slot, MAX_VERSION),
                        (sector, &resolution),
                        header,
                        &mut expected,
                    );
                }
                assert_eq!(actual, expected);
                run_sector_count += run.indexes.len();
            }
        }
        assert!(run_sector_count > 2000, "runs had only {run_sector_count} sectors");
    }

    #[test]
    fn a_run_ends_at_max_version() {
        let gather = create_gather(Geometry::STANDARD, 10, 0.0, &mut ChaCha8Rng::seed_from_u64(0));
        let (mut code, mut buffer) = (ErasureCode::new(Geometry::STANDARD), SecretBytes::default());
        assert_eq!(gather.decode_run(&mut code, 2..20, Version(5), &mut buffer).unwrap().indexes, 2..5);
        assert!(gather.decode_run(&mut code, 5..20, Version(5), &mut buffer).is_none());
    }
}
