//! Scans of the real processes' memory for shards that must be gone.

use std::collections::HashSet;

use ramvault_codec::{ErasureCode, Geometry, StripeId};
use ramvault_harness::proxy::{Action, Parties};
use ramvault_protocol::{CellLayout, SectorIndex};

use crate::fixture::*;

const GEOMETRY: Geometry = Geometry::STANDARD;
const SECTOR: u64 = 5;
/// Searching for every piece of this size also finds a copy that was partly overwritten.
const FRAGMENT_BYTES: usize = 16;

fn get_version(cell: &[u8]) -> u64 {
    u64::from_le_bytes(cell[CellLayout::VERSION].try_into().unwrap())
}

/// Returns the slots whose memory has any fragment of `shards`.
fn find_holders(fixture: &Fixture, array: usize, shards: &[Vec<u8>]) -> Vec<u8> {
    let fragments: HashSet<&[u8]> =
        shards.iter().flat_map(|shard| shard.chunks_exact(FRAGMENT_BYTES)).collect();
    let searcher = aho_corasick::AhoCorasick::new(fragments).unwrap();
    let has_fragment = |&slot: &u8| {
        let mappings = fixture.open_memory(array, slot).unwrap().dump_writable_memory().unwrap();
        mappings.iter().any(|bytes| searcher.is_match(bytes))
    };
    fixture.list_slots(array).into_iter().filter(has_fragment).collect()
}

/// Returns all 26 shards of the only stripe in `array`. Decoding needs no key.
fn compute_shards(fixture: &Fixture, array: usize) -> Vec<Vec<u8>> {
    let memories: Vec<_> = (0..10).map(|slot| fixture.open_memory(array, slot).unwrap()).collect();
    let has_shard =
        |&index: &SectorIndex| memories[0].read_cell(index).unwrap()[CellLayout::HEADER_BYTES..] != [0; 416];
    let index = (0..fixture.get_genesis(array).sector_count).map(SectorIndex).find(has_shard).unwrap();
    let cells: Vec<_> = memories.iter().map(|memory| memory.read_cell(index).unwrap()).collect();
    let shards: Vec<_> = cells.iter().map(|cell| &cell[CellLayout::HEADER_BYTES..]).enumerate().collect();
    let mut code = ErasureCode::new(GEOMETRY);
    let stripe = code.decode(StripeId { sector: index.0, version: get_version(&cells[0]) }, &shards).unwrap();
    let encode_shard = |shard_index| {
        let mut shard = vec![0; GEOMETRY.shard_bytes()];
        code.encode_shard(&stripe, shard_index, &mut shard);
        shard
    };
    (0..26).map(encode_shard).collect()
}

#[test]
fn wait_erased_leaves_no_shard_in_any_member() {
    for (has_cache, is_discard) in [(false, false), (false, true), (true, false), (true, true)] {
        let Some(fixture) = Fixture::start_with_memory_access(&create_options(has_cache, 256)) else {
            return;
        };
        let volume = fixture.attach();
        // The home attaches after `attach` returns, and must do so before its frames are held.
        volume.read(SECTOR).wait().unwrap();
        // Slot 12 misses the write, so it also passes through the buffers of catch-up or a resend.
        let rule = fixture.drop_frames(HOME, Parties::CLIENTS, Parties::from_slots([12]));
        let mut shards_by_array = Vec::new();
        let home_rules = has_cache.then(|| fixture.proxy().isolate(HOME, Parties::CLIENTS, Action::Hold));
        write_sectors(&volume, SECTOR..SECTOR + 1, 1);
        if let Some(home_rules) = home_rules {
            fixture.wait_until_stable(CACHE);
            shards_by_array.push((CACHE, compute_shards(&fixture, CACHE)));
            assert_eq!(find_holders(&fixture, CACHE, &shards_by_array[0].1), fixture.list_slots(CACHE));
            fixture.proxy().remove_rules(&home_rules);
        }
        fixture.wait_for_members(HOME, &[0], |member| member.commit.0 > 0);
        fixture.proxy().remove_rules(&[rule]);
        fixture.wait_until_stable(HOME);
        // A refill and a read move the shards through every other buffer.
        fixture.kill_members(HOME, &[3]).unwrap();
        fixture.wait_until_stable(HOME);
        assert_sectors(&volume, SECTOR..SECTOR + 1, 1);
        let home_shards = compute_shards(&fixture, HOME);
        assert_eq!(find_holders(&fixture, HOME, &home_shards), fixture.list_slots(HOME));
        shards_by_array.push((HOME, home_shards));

        let write =
            if is_discard { volume.discard(SECTOR) } else { volume.write(SECTOR, &create_value(SECTOR, 2)) };
        volume.wait_erased(SECTOR, write.wait().unwrap()).wait().unwrap();
        for (array, shards) in shards_by_array {
            let holders = find_holders(&fixture, array, &shards);
            assert!(
                holders.is_empty(),
                "array {array}, is_discard {is_discard}: slots {holders:?} hold a fragment"
            );
        }
    }
}

/// Returns the shards of the cells at `version` outside the table, recognized by their header.
fn find_provisional_shards(fixture: &Fixture, slot: u8, table_cell: &[u8], version: u64) -> Vec<Vec<u8>> {
    let mappings = fixture.open_memory(HOME, slot).unwrap().dump_writable_memory().unwrap();
    // The rest of the header is a small counter and the cell's kind, so its last bytes are those of any cell.
    let suffix = CellLayout::HEADER_BYTES - 6..CellLayout::HEADER_BYTES;
    let is_cell = |cell: &&[u8]| {
        get_version(cell) == version
            && cell[suffix.clone()] == table_cell[suffix.clone()]
            && cell[CellLayout::HEADER_BYTES..].iter().filter(|&&byte| byte == 0).count() < 20
    };
    let windows = mappings.iter().flat_map(|bytes| bytes.windows(table_cell.len()).step_by(8));
    windows.filter(is_cell).map(|cell| cell[CellLayout::HEADER_BYTES..].to_vec()).collect()
}

#[test]
fn rollback_leaves_no_shard_in_any_member() {
    let Some(fixture) = Fixture::start_with_memory_access(&create_options(false, 256)) else { return };
    let volume = fixture.try_attach(&fixture.cluster().get_addresses(), REFUSAL_TIMEOUT).unwrap();
    write_sectors(&volume, SECTOR..SECTOR + 1, 1);
    fixture.wait_until_stable(HOME);
    let table_cell = fixture.open_memory(HOME, 0).unwrap().read_cell(SectorIndex(SECTOR as u32)).unwrap();

    // Without peer links, no seal can end the write before the scan has found it.
    let holders = [0, 1, 2, 3];
    let rules = [
        fixture.drop_frames(HOME, Parties::CLIENTS, Parties::from_slots(4..13)),
        fixture.drop_frames(HOME, Parties::MEMBERS, Parties::MEMBERS),
    ];
    let _write = volume.write(SECTOR, &create_value(SECTOR, 2));
    let version =
        fixture.wait_for_members(HOME, &holders, |member| member.provisional_count == 1)[0].member.last.0;
    fixture.crash_signer(volume);
    let shards = holders.map(|slot| find_provisional_shards(&fixture, slot, &table_cell, version)).concat();
    assert_eq!(shards.len(), 2 * holders.len());
    assert_eq!(find_holders(&fixture, HOME, &shards), holders);

    fixture.proxy().remove_rules(&rules);
    fixture.wait_for_members(HOME, &holders, |member| member.counters.rollbacks == 1);
    assert_eq!(find_holders(&fixture, HOME, &shards), [0u8; 0]);
    assert_sectors(&fixture.attach(), SECTOR..SECTOR + 1, 1);
}
