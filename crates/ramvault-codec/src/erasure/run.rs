//! Decodes a run of stripes whose shards lie back to back, with one kernel call for all of them.

use super::{ErasureCode, MAX_SHARDS, Outputs, ShardMask, Sources, iterate_bits};
use crate::stripe::has_valid_checksum;
use crate::{SecretBytes, StripeId};

/// Stripes with valid checksums, as [`VerifiedStripe`](crate::VerifiedStripe) is for one.
pub struct VerifiedRun<'a> {
    /// Item `i` has data shard `i` of each stripe.
    data_shards: Sources<'a>,
    stripe_count: usize,
}

impl VerifiedRun<'_> {
    pub fn stripe_count(&self) -> usize {
        self.stripe_count
    }
}

impl ErasureCode {
    /// Decodes the stripes `ids` up to the first wrong checksum, and returns `None` if that leaves none. Each of
    /// `shards` is a shard index and that shard of every stripe. It ignores what [`Self::decode`] ignores, and tries
    /// only the first sources that that would. `buffer` keeps parts of the stripes until it is dropped.
    pub fn decode_run<'a>(
        &mut self,
        ids: &[StripeId],
        shards: &[(usize, &'a [u8])],
        buffer: &'a mut SecretBytes,
    ) -> Option<VerifiedRun<'a>> {
        let (shard_bytes, stripe_bytes) = (self.geometry.shard_bytes(), self.geometry.stripe_bytes());
        let run_bytes = ids.len() * shard_bytes;
        let (shards_by_index, available) = self.index_shards(shards, run_bytes);
        let sources = self.select_sources(available).filter(|_| !ids.is_empty())?;
        let missing_bytes = (sources >> self.geometry.data_count()).count_ones() as usize * run_bytes;
        buffer.append_zeroed((stripe_bytes + missing_bytes).saturating_sub(buffer.len()));
        let (stripe, missing_shards) = buffer[..stripe_bytes + missing_bytes].split_at_mut(stripe_bytes);
        self.compute_missing_shards(
            &shards_by_index,
            sources,
            &mut Outputs::from_iter(missing_shards.chunks_exact_mut(run_bytes)),
        );
        let mut data_shards =
            self.merge_data_shards(&shards_by_index, sources, missing_shards.chunks(run_bytes));
        let is_valid = |&(index, &id): &(usize, &StripeId)| {
            for (output, run) in stripe.chunks_exact_mut(shard_bytes).zip(&data_shards) {
                output.copy_from_slice(&run[index * shard_bytes..][..shard_bytes]);
            }
            has_valid_checksum(id, stripe)
        };
        let stripe_count = ids.iter().enumerate().take_while(is_valid).count();
        data_shards.iter_mut().for_each(|run| *run = &run[..stripe_count * shard_bytes]);
        (stripe_count > 0).then_some(VerifiedRun { data_shards, stripe_count })
    }

    fn merge_data_shards<'a>(
        &self,
        shards_by_index: &[&'a [u8]; MAX_SHARDS],
        sources: ShardMask,
        missing_shards: impl Iterator<Item = &'a [u8]>,
    ) -> Sources<'a> {
        let mut data_shards =
            Sources::from_iter(shards_by_index[..self.geometry.data_count()].iter().copied());
        iterate_bits(!sources).zip(missing_shards).for_each(|(index, run)| data_shards[index] = run);
        data_shards
    }

    /// Writes one shard of each stripe of `run` to `output`.
    ///
    /// # Panics
    /// If `shard_index` is not below `2 * slot_count`, or `output` has another length.
    pub fn encode_run(&self, run: &VerifiedRun<'_>, shard_index: usize, output: &mut [u8]) {
        self.combine_data_shards(&run.data_shards, shard_index, output);
    }
}
