//! A systematic Cauchy Reed-Solomon code with two shards per slot.
//!
//! Slot `i` has shard `i` and shard `slot_count + i`. Any `data_count` distinct shards decode a stripe.

mod run;

use std::collections::BTreeMap;

use rusty_erasure::Matrix;
use rusty_erasure::kernel::Kernels;
use smallvec::SmallVec;

pub use self::run::VerifiedRun;
use crate::{Geometry, SecretBytes, StripeId, VerifiedStripe, wipe};

const MAX_SHARDS: usize = 2 * Geometry::MAX_SLOTS;
/// Holds all 286 ways to choose 10 of 13 slots. The cache is cleared when it is full.
const MAX_CACHED_PLANS: usize = 512;

/// Bit `i` is set if shard `i` is in the set.
type ShardMask = u32;
type Sources<'a> = SmallVec<[&'a [u8]; Geometry::MAX_SLOTS]>;
type Outputs<'a> = SmallVec<[&'a mut [u8]; MAX_SHARDS]>;

/// Why [`ErasureCode::decode`] returned no stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("decoding requires {required} distinct shards, but {available} are available")]
    TooFewShards { available: usize, required: usize },
    #[error("no subset of the shards decodes to a stripe with a valid checksum")]
    ChecksumMismatch,
}

/// Encodes and decodes the stripes of one [`Geometry`].
#[derive(Clone, Debug)]
pub struct ErasureCode {
    geometry: Geometry,
    kernels: Kernels,
    matrix: Matrix,
    /// The rows of `matrix` below the identity, in the kernels' table format.
    parity_tables: Vec<u8>,
    /// For a set of `data_count` source shards, the tables that compute the missing data shards.
    decode_plans: BTreeMap<ShardMask, Vec<u8>>,
    /// Zeroed memory for the next decode, or empty.
    free_buffer: SecretBytes,
}

impl ErasureCode {
    pub fn new(geometry: Geometry) -> Self {
        let kernels = rusty_erasure::best_kernels();
        let parity_rows = 2 * geometry.slot_count() - geometry.data_count();
        let matrix = Matrix::cauchy(geometry.data_count(), parity_rows)
            .expect("a valid geometry has at most 32 rows, and GF(256) allows 255");
        let parity_tables = (kernels.init)(matrix.parity_bytes());
        Self {
            geometry,
            kernels,
            matrix,
            parity_tables,
            decode_plans: BTreeMap::new(),
            free_buffer: SecretBytes::default(),
        }
    }

    /// Writes shard `i`, to `slot_outputs[i]`, then shard `slot_count + i` if the outputs have room for two.
    ///
    /// # Panics
    /// If the stripe or the outputs do not have the lengths that the geometry defines.
    pub fn encode(&self, stripe: &VerifiedStripe, slot_outputs: &mut [&mut [u8]]) {
        let shard_bytes = self.geometry.shard_bytes();
        assert_eq!(slot_outputs.len(), self.geometry.slot_count(), "slot_outputs must have slot_count items");
        let sources = self.split_stripe(stripe);
        let mut parity_outputs = Outputs::new();
        let mut spare_outputs = Outputs::new();
        let has_spares = slot_outputs[0].len() > shard_bytes;
        for (slot, output) in slot_outputs.iter_mut().enumerate() {
            let expected_bytes = shard_bytes * (1 + usize::from(has_spares));
            assert_eq!(output.len(), expected_bytes, "slot_outputs[{slot}] has the wrong length");
            let (primary, spare) = output.split_at_mut(shard_bytes);
            match sources.get(slot) {
                Some(source) => primary.copy_from_slice(source),
                None => parity_outputs.push(primary),
            }
            spare_outputs.extend(has_spares.then_some(spare));
        }
        parity_outputs.extend(spare_outputs);
        let table_bytes = parity_outputs.len() * sources.len() * self.kernels.table_bytes;
        (self.kernels.encode)(&self.parity_tables[..table_bytes], &sources, &mut parity_outputs);
    }

    /// Writes one shard to `output`.
    ///
    /// # Panics
    /// If `shard_index` is not below `2 * slot_count`, or a length does not match the geometry.
    pub fn encode_shard(&self, stripe: &VerifiedStripe, shard_index: usize, output: &mut [u8]) {
        self.combine_data_shards(&self.split_stripe(stripe), shard_index, output);
    }

    fn combine_data_shards(&self, data_shards: &[&[u8]], shard_index: usize, output: &mut [u8]) {
        assert_eq!(output.len(), data_shards[0].len(), "output must have the length of a data shard");
        match shard_index.checked_sub(self.geometry.data_count()) {
            None => output.copy_from_slice(data_shards[shard_index]),
            Some(parity_row) => {
                let row_bytes = data_shards.len() * self.kernels.table_bytes;
                let tables = &self.parity_tables[parity_row * row_bytes..][..row_bytes];
                (self.kernels.encode)(tables, data_shards, &mut [output]);
            }
        }
    }

    /// Decodes `(shard index, bytes)` pairs and verifies the checksum. On a mismatch, retries without
    /// each set of up to `loss_tolerance` slots.
    ///
    /// Ignores a shard whose index is out of range or repeated, or whose length is wrong.
    pub fn decode(&mut self, id: StripeId, shards: &[(usize, &[u8])]) -> Result<VerifiedStripe, DecodeError> {
        let (shards_by_index, available) = self.index_shards(shards, self.geometry.shard_bytes());
        let sources = self.select_sources(available).ok_or(DecodeError::TooFewShards {
            available: available.count_ones() as usize,
            required: self.geometry.data_count(),
        })?;
        if let Some(stripe) = self.decode_sources(id, &shards_by_index, sources) {
            return Ok(stripe);
        }
        self.list_alternative_sources(available, sources)
            .into_iter()
            .find_map(|sources| self.decode_sources(id, &shards_by_index, sources))
            .ok_or(DecodeError::ChecksumMismatch)
    }

    /// Returns the usable `shards`, which have `byte_count` bytes, by their index, and the set of those indices.
    fn index_shards<'a>(
        &self,
        shards: &[(usize, &'a [u8])],
        byte_count: usize,
    ) -> ([&'a [u8]; MAX_SHARDS], ShardMask) {
        let mut shards_by_index: [&[u8]; MAX_SHARDS] = [&[]; MAX_SHARDS];
        let mut available: ShardMask = 0;
        for &(index, bytes) in shards {
            let is_valid = index < 2 * self.geometry.slot_count() && bytes.len() == byte_count;
            if is_valid && available & (1 << index) == 0 {
                available |= 1 << index;
                shards_by_index[index] = bytes;
            }
        }
        (shards_by_index, available)
    }

    /// Wipes `stripe` and keeps its memory, which saves the next decode an allocation.
    pub fn recycle_stripe(&mut self, stripe: VerifiedStripe) {
        self.recycle_buffer(stripe.into_bytes());
    }

    /// The same for the body of a decrypted stripe, which has the stripe's memory.
    pub fn recycle_buffer(&mut self, mut bytes: SecretBytes) {
        wipe(&mut bytes);
        bytes.append_zeroed(self.geometry.stripe_bytes().saturating_sub(bytes.len()));
        self.free_buffer = bytes;
    }

    fn split_stripe<'a>(&self, stripe: &'a VerifiedStripe) -> Sources<'a> {
        let bytes = stripe.as_bytes();
        assert_eq!(bytes.len(), self.geometry.stripe_bytes(), "the stripe must be stripe_bytes long");
        bytes.chunks_exact(self.geometry.shard_bytes()).collect()
    }

    /// Selects the `data_count` lowest indices, because a data shard needs no arithmetic.
    fn select_sources(&self, available: ShardMask) -> Option<ShardMask> {
        let highest_index = iterate_bits(available).nth(self.geometry.data_count() - 1)?;
        Some(available & (ShardMask::MAX >> (MAX_SHARDS - 1 - highest_index)))
    }

    /// Lists the distinct source sets other than `rejected`, with the fewest excluded slots first.
    #[cold]
    fn list_alternative_sources(&self, available: ShardMask, rejected: ShardMask) -> Vec<ShardMask> {
        let slot_count = self.geometry.slot_count();
        let mut candidates = vec![(available, rejected)];
        let mut level_start = 0;
        // Breadth-first search: a corrupt slot is always among the sources of a failed attempt.
        for _ in 0..self.geometry.loss_tolerance() {
            let level_end = candidates.len();
            for candidate_index in level_start..level_end {
                let (remaining, failed_sources) = candidates[candidate_index];
                for slot in iterate_bits(failed_sources).map(|index| index % slot_count) {
                    let remaining = remaining & !(1 << slot | 1 << (slot_count + slot));
                    if let Some(sources) = self.select_sources(remaining)
                        && !candidates[level_end..].contains(&(remaining, sources))
                    {
                        candidates.push((remaining, sources));
                    }
                }
            }
            level_start = level_end;
        }
        candidates.into_iter().skip(1).map(|(_, sources)| sources).collect()
    }

    fn decode_sources(
        &mut self,
        id: StripeId,
        shards_by_index: &[&[u8]; MAX_SHARDS],
        sources: ShardMask,
    ) -> Option<VerifiedStripe> {
        let mut bytes = std::mem::take(&mut self.free_buffer);
        if bytes.len() != self.geometry.stripe_bytes() {
            bytes = SecretBytes::zeroed(self.geometry.stripe_bytes());
        }
        let mut missing_outputs = Outputs::new();
        for (index, output) in bytes.chunks_exact_mut(self.geometry.shard_bytes()).enumerate() {
            if sources & (1 << index) == 0 {
                missing_outputs.push(output);
            } else {
                output.copy_from_slice(shards_by_index[index]);
            }
        }
        self.compute_missing_shards(shards_by_index, sources, &mut missing_outputs);
        drop(missing_outputs);
        VerifiedStripe::verify_checksum(id, bytes)
    }

    /// Writes the data shards that `sources` lacks to `outputs`, in ascending order.
    fn compute_missing_shards(
        &mut self,
        shards_by_index: &[&[u8]; MAX_SHARDS],
        sources: ShardMask,
        outputs: &mut [&mut [u8]],
    ) {
        if !outputs.is_empty() {
            let mut inputs = Sources::new();
            iterate_bits(sources).for_each(|index| inputs.push(shards_by_index[index]));
            let encode = self.kernels.encode;
            encode(self.get_decode_plan(sources), &inputs, outputs);
        }
    }

    fn get_decode_plan(&mut self, sources: ShardMask) -> &[u8] {
        if self.decode_plans.len() >= MAX_CACHED_PLANS {
            self.decode_plans.clear();
        }
        self.decode_plans.entry(sources).or_insert_with(|| {
            let source_rows: Vec<usize> = iterate_bits(sources).collect();
            let missing_rows: Vec<usize> =
                iterate_bits(!sources).take_while(|&row| row < source_rows.len()).collect();
            let coefficients = self
                .matrix
                .select_rows(&source_rows)
                .and_then(|rows| rows.invert())
                .and_then(|inverse| inverse.select_rows(&missing_rows))
                .expect("any data_count rows of a systematic Cauchy matrix are invertible");
            (self.kernels.init)(coefficients.as_bytes())
        })
    }
}

/// Yields the indices of the set bits in ascending order.
fn iterate_bits(mut mask: ShardMask) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(index)
    })
}
