//! Searches the memory of real processes for copies of secrets.

use std::collections::HashSet;

use aho_corasick::AhoCorasick;
use ramvault::Credential;
use ramvault_codec::{ErasureCode, Geometry, StripeId, VerifiedStripe};
use ramvault_harness::memory::EnclaveMemory;
use ramvault_protocol::{CellLayout, SectorIndex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Searching for every fragment of this size also finds a copy that was partly overwritten.
const FRAGMENT_BYTES: usize = 16;

/// Returns a searcher that matches any fragment of `secrets`.
pub fn create_searcher(secrets: &[Vec<u8>]) -> AhoCorasick {
    let fragments: HashSet<_> =
        secrets.iter().flat_map(|secret| secret.chunks_exact(FRAGMENT_BYTES)).collect();
    AhoCorasick::new(fragments).unwrap()
}

pub fn has_match(searcher: &AhoCorasick, mappings: &[Vec<u8>]) -> bool {
    mappings.iter().any(|bytes| searcher.is_match(bytes))
}

/// Returns a sector's value whose fragments occur nowhere by chance.
pub fn create_secret(seed: u64) -> Vec<u8> {
    ChaCha8Rng::seed_from_u64(seed).random_iter().take(ramvault::SECTOR_BYTES).collect()
}

/// Returns the data key and the signing key, which precede the file's checksum.
pub fn get_credential_keys(credential: &Credential) -> [[u8; 32]; 2] {
    let bytes = credential.to_bytes();
    let [.., data_key, signing_key, _checksum] = *bytes.as_rchunks().1 else {
        panic!("the keys are missing")
    };
    [data_key, signing_key]
}

pub fn get_version(cell: &[u8]) -> u64 {
    u64::from_le_bytes(cell[CellLayout::VERSION].try_into().unwrap())
}

/// Decodes cell `index` of `memories`, which are slots 0 to 9. Decoding needs no key.
/// Returns `None` if the cell is empty or a write is changing it.
pub fn read_stripe(
    geometry: Geometry,
    memories: &[EnclaveMemory],
    index: SectorIndex,
) -> Option<(StripeId, VerifiedStripe)> {
    let cells: Vec<_> = memories.iter().map(|memory| memory.read_cell(index).unwrap()).collect();
    let shards: Vec<_> = cells.iter().map(|cell| &cell[CellLayout::HEADER_BYTES..]).enumerate().collect();
    let id = StripeId { sector: index.0, version: get_version(&cells[0]) };
    Some((id, ErasureCode::new(geometry).decode(id, &shards).ok()?))
}

/// Returns the shards of every slot.
pub fn encode_shards(geometry: Geometry, stripe: &VerifiedStripe) -> Vec<Vec<u8>> {
    let code = ErasureCode::new(geometry);
    let encode_shard = |shard_index| {
        let mut shard = vec![0; geometry.shard_bytes()];
        code.encode_shard(stripe, shard_index, &mut shard);
        shard
    };
    (0..geometry.shards_per_slot() * geometry.slot_count()).map(encode_shard).collect()
}
