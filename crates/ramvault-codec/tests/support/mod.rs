//! Fixtures that the codec's tests share.

#![allow(dead_code)] // Each test binary uses a subset.

use proptest::test_runner::{Config, RngSeed};
use ramvault_codec::{DataKey, ErasureCode, Geometry, SectorCipher, StripeId, VerifiedStripe};

pub const ID: StripeId = StripeId { sector: 7, version: 42 };

pub fn create_proptest_config() -> Config {
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::with_cases(512) }
}

pub fn create_cipher(geometry: Geometry) -> SectorCipher {
    SectorCipher::new(&DataKey::from_bytes([1; 32]), [2; 32], geometry)
}

/// Each `seed` gives a different stripe for [`ID`].
pub fn create_stripe(geometry: Geometry, seed: u8) -> VerifiedStripe {
    create_cipher(geometry).encrypt(ID, [seed; 24], &[3; 16], &vec![4; geometry.body_bytes()])
}

/// Returns all `2 * slot_count` shards in index order.
pub fn encode_shards(geometry: Geometry, stripe: &VerifiedStripe) -> Vec<Vec<u8>> {
    // Not zeros, to detect an encoder that accumulates into its output.
    let mut slots = vec![vec![0xee; 2 * geometry.shard_bytes()]; geometry.slot_count()];
    let mut slot_outputs: Vec<&mut [u8]> = slots.iter_mut().map(Vec::as_mut_slice).collect();
    ErasureCode::new(geometry).encode(stripe, &mut slot_outputs);
    let (primaries, spares): (Vec<_>, Vec<_>) =
        slots.iter().map(|slot| slot.split_at(geometry.shard_bytes())).unzip();
    primaries.into_iter().chain(spares).map(<[u8]>::to_vec).collect()
}

pub fn select_shards(shards: &[Vec<u8>], indices: impl IntoIterator<Item = usize>) -> Vec<(usize, &[u8])> {
    indices.into_iter().map(|index| (index, shards[index].as_slice())).collect()
}
