//! The check of the fuzz target, on seeded inputs, so that it needs no fuzzer.
//!
//! `RAMVAULT_FUZZ_SEEDS=1000000` runs a longer sweep.

#[path = "../../../../fuzz/src/backup.rs"]
mod check;

use std::collections::BTreeSet;

use ramvault_backup::{Content, Fallback, Position};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

#[test]
fn no_modified_manifest_or_part_panics_a_parser() {
    let records =
        [create_record(1, 1, Content::Lost), create_record(2, 2, Content::Discarded), create_write(3, 3)];
    let mut manifest = Store::new().write_backup(Position::NewChain, 10, &records).manifest;
    // Most changes should hit a length or a tag.
    manifest.recipients = vec!["age1".into()];
    manifest.parts[0] = ramvault_backup::PartSummary { bytes: 5_000, digest: [7; 32] };
    manifest.unix_time_ms = 1;
    let mut coverage = manifest.coverage.take().unwrap();
    let sectors = coverage.absent_sectors.clone();
    coverage.fallbacks.push(Fallback { name: manifest.get_name(), digest: None, sectors });
    let format_1_body = postcard::to_vec(&manifest).unwrap();
    let body = postcard::to_vec(&(manifest, coverage, vec![[7_u8; 32]])).unwrap();
    let originals = [format_1_body, body, records.map(encode_record).concat()];
    let seed_count = std::env::var("RAMVAULT_FUZZ_SEEDS").map_or(5_000, |text| text.parse().unwrap());
    let mut outcomes = BTreeSet::new();
    for seed in 0..seed_count {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut bytes = originals.choose(&mut random).unwrap().clone();
        for _ in 0..random.random_range(1..4) {
            let start = random.random_range(0..bytes.len().min(200));
            let integer =
                *[0, 1, 5, 127, 128, 255, u64::from(u32::MAX), u64::MAX].choose(&mut random).unwrap();
            bytes.splice(start..start + random.random_range(0..2), postcard::to_vec(&integer).unwrap());
        }
        let outcome = std::panic::catch_unwind(|| check::check_backup_parsers(&bytes));
        outcomes.insert(outcome.unwrap_or_else(|_| panic!("seed {seed} failed")));
    }
    assert!(
        outcomes.is_superset(&[(None, false), (Some(1), false), (Some(2), false), (None, true)].into()),
        "{outcomes:?}"
    );
}
