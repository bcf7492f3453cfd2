//! Scans of the real processes' memory for shards that must be gone.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use anyhow::Context;
use ramvault::{Error, Volume};
use ramvault_codec::{DataKey, SectorCipher, StripeId, VerifiedStripe};
use ramvault_harness::chaos::retry_until_ok;
use ramvault_harness::proxy::{Action, Parties};
use ramvault_protocol::{CellLayout, SectorIndex};

use super::fixture::*;
use super::search::*;

const SECTOR: u64 = 5;

/// Returns the slots whose memory has any fragment of `shards`.
fn find_holders(fixture: &Fixture, array: usize, shards: &[Vec<u8>]) -> Vec<u8> {
    let dumps = fixture.dump_members(array);
    let searcher = create_searcher(shards);
    (0..).zip(dumps).filter(|(_, mappings)| has_match(&searcher, mappings)).map(|(slot, _)| slot).collect()
}

fn iter_stripes(fixture: &Fixture, array: usize) -> impl Iterator<Item = (StripeId, VerifiedStripe)> {
    let memories: Vec<_> = (0..10).map(|slot| fixture.open_memory(array, slot).unwrap()).collect();
    let ramvault::Genesis { geometry, sector_count, .. } = fixture.get_genesis(array);
    (0..sector_count).filter_map(move |index| read_stripe(geometry, &memories, SectorIndex(index)))
}

/// Returns all shards of the only stripe in `array`.
fn compute_shards(fixture: &Fixture, array: usize) -> Vec<Vec<u8>> {
    encode_shards(fixture.get_genesis(array).geometry, &iter_stripes(fixture, array).next().unwrap().1)
}

#[test]
fn wait_erased_leaves_no_shard_in_any_member() {
    for (first_array, is_discard) in [(HOME, false), (HOME, true), (CACHE, false), (CACHE, true)] {
        let Some(fixture) = Fixture::start_with_memory_access(&create_options(256)) else {
            return;
        };
        let fixture = fixture.route_writes_to(first_array);
        let volume = fixture.attach();
        // The home attaches after `attach` returns, and must do so before its frames are held.
        volume.read(SECTOR).wait().unwrap();
        // Slot 12 misses the write, so it also passes through the buffers of catch-up or a resend.
        let rule = fixture.drop_frames(HOME, Parties::CLIENTS, Parties::from_slots([12]));
        let mut shards_by_array = Vec::new();
        let home_rules =
            (first_array == CACHE).then(|| fixture.proxy().isolate(HOME, Parties::CLIENTS, Action::Hold));
        write_sectors(&volume, SECTOR..SECTOR + 1, 1);
        if let Some(home_rules) = home_rules {
            fixture.wait_until_stable(CACHE);
            shards_by_array.push((CACHE, compute_shards(&fixture, CACHE)));
            assert_eq!(find_holders(&fixture, CACHE, &shards_by_array[0].1), fixture.list_slots(CACHE));
            fixture.proxy().remove_rules(&home_rules);
        }
        // It writes the line back, and then waits for slot 12.
        let write_back = volume.wait_erased(SECTOR, volume.read(SECTOR).wait().unwrap().version());
        fixture.wait_for_members(HOME, &[0], |member| member.commit.0 > 0);
        fixture.proxy().remove_rules(&[rule]);
        write_back.wait().unwrap();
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

/// Returns all shards of the stripe in `array` that decrypts to `value`.
fn find_value_shards(fixture: &Fixture, array: usize, value: &[u8]) -> Option<Vec<Vec<u8>>> {
    let [data_key, _] = get_credential_keys(&fixture.cluster().load_credential().unwrap());
    let genesis = fixture.get_genesis(array);
    let cipher = SectorCipher::new(&DataKey::from_bytes(data_key), genesis.compute_id().0, genesis.geometry);
    iter_stripes(fixture, array).find_map(|(id, stripe)| {
        let shards = encode_shards(genesis.geometry, &stripe);
        cipher.decrypt(id, stripe).is_ok_and(|(_, body)| body[..] == *value).then_some(shards)
    })
}

/// A slow scan pauses an array for so long that the signer refuses calls until its members answer again.
fn retry_refusals<T>(mut call: impl FnMut() -> Result<T, Error>) -> T {
    let call_once = || match call() {
        Err(error) if error.is_retryable() => Err(error.into()),
        result => Ok(result.unwrap()),
    };
    retry_until_ok(TIMEOUT, call_once).unwrap()
}

/// Writes and reads the 64 sectors after `SECTOR` in a closed loop, so that their shards share its buffers.
fn run_load(volume: &Volume, round_count: &AtomicU64, is_finished: &AtomicBool) {
    while !is_finished.load(Ordering::Relaxed) {
        let generation = round_count.fetch_add(1, Ordering::Relaxed) as u8;
        retry_refusals(|| {
            let writes: Vec<_> = (SECTOR + 1..=SECTOR + 64)
                .map(|sector| volume.write(sector, &create_value(sector, generation)))
                .collect();
            volume.read(SECTOR).wait()?;
            writes.into_iter().try_for_each(|write| write.wait().map(drop))
        });
    }
}

fn check_erasure_round(fixture: &Fixture, volume: &Volume, array: usize, round: u8) {
    let secret = create_secret(u64::from(round) * 2 + array as u64);
    // An eviction can reuse the line before it is found, and a repeated write gets another.
    let store_secret = || {
        let version = retry_refusals(|| volume.write(SECTOR, &secret).wait());
        if array == HOME {
            retry_refusals(|| volume.wait_erased(SECTOR, version).wait());
        } else {
            let last = fixture.get_status(array, 0)?.member.last;
            fixture.wait_for_members(array, &fixture.list_slots(array), |member| member.stable >= last);
        }
        find_value_shards(fixture, array, &secret).context("no stripe holds the secret")
    };
    let shards = retry_until_ok(TIMEOUT, store_secret).unwrap();
    if array == HOME {
        fixture.kill_members(array, &[round]).unwrap();
        fixture.wait_until_healthy(array).unwrap();
        assert_eq!(find_holders(fixture, array, &shards), fixture.list_slots(array));
    }

    let is_discard = round % 2 == 1;
    let write =
        || if is_discard { volume.discard(SECTOR) } else { volume.write(SECTOR, &create_value(SECTOR, 2)) };
    let version = retry_refusals(|| write().wait());
    retry_refusals(|| volume.wait_erased(SECTOR, version).wait());
    let holders = find_holders(fixture, array, &shards);
    assert!(holders.is_empty(), "array {array}, round {round}: slots {holders:?} hold a fragment");
}

#[test]
fn wait_erased_leaves_no_shard_in_any_member_under_load() {
    let Some(fixture) = Fixture::start_with_memory_access(&create_options(256)) else { return };
    let volume = fixture.attach();
    let (load_round_count, is_finished) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        scope.spawn(|| run_load(&volume, &load_round_count, &is_finished));
        let checker = scope.spawn(|| {
            for (array, round) in (0..6).flat_map(|round| [(CACHE, round), (HOME, round)]) {
                check_erasure_round(&fixture, &volume, array, round);
            }
        });
        let result = checker.join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    assert!(load_round_count.into_inner() > 1, "the load did not run");
}

/// False for text, and for bytes that include the size field of a heap chunk.
fn is_random(bytes: &[u8]) -> bool {
    BTreeSet::from_iter(bytes).len() > 150 && !bytes.windows(5).any(|window| window == [0; 5])
}

/// Returns the shards of the cells at `version` outside the table, recognized by that version and a tag of zeros.
fn find_provisional_shards(mappings: &[Vec<u8>], table_cell: &[u8], version: u64) -> Vec<Vec<u8>> {
    let is_cell = |cell: &&[u8]| {
        get_version(cell) == version
            && cell[CellLayout::TAG].iter().all(|&byte| byte == 0)
            && is_random(&cell[CellLayout::HEADER_BYTES..])
    };
    let windows = mappings.iter().flat_map(|bytes| bytes.windows(table_cell.len()).step_by(8));
    windows.filter(is_cell).map(|cell| cell[CellLayout::HEADER_BYTES..].to_vec()).collect()
}

#[test]
fn rollback_leaves_no_shard_in_any_member() {
    check_rollback(2, 2);
    check_rollback(0, 1);
}

fn check_rollback(late_member_margin: usize, shards_per_holder: usize) {
    let Some(fixture) = Fixture::start_with_memory_access(&create_options(256)) else { return };
    let fixture = fixture.route_writes_to(HOME);
    let mut options = create_signer_options(REFUSAL_TIMEOUT);
    options.tuning.late_member_margin = Some(late_member_margin);
    // The holders are fewer than a quorum, so only a long silence of the others would add spares.
    options.tuning.home_spare_delay = Some(TIMEOUT);
    let volume = fixture.try_attach_with_options(&fixture.cluster().get_addresses(), options).unwrap();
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
    let dumps = fixture.dump_members(HOME);
    let shards =
        holders.map(|slot| find_provisional_shards(&dumps[usize::from(slot)], &table_cell, version)).concat();
    assert_eq!(shards.len(), shards_per_holder * holders.len());
    assert_eq!(find_holders(&fixture, HOME, &shards), holders);

    fixture.proxy().remove_rules(&rules);
    fixture.wait_for_members(HOME, &holders, |member| member.counters.rollbacks == 1);
    assert_eq!(find_holders(&fixture, HOME, &shards), [0u8; 0]);
    assert_sectors(&fixture.attach(), SECTOR..SECTOR + 1, 1);
}
