//! One scripted schedule for each of the signer's rules around lost bodies and missing headers.

use std::time::Duration;

use ramvault_protocol::ArrayEvent;
use ramvault_protocol::volume::{Operation, SectorWrite, VolumeConfig, VolumeError, WriteRouting};

use crate::model::UNAVAILABILITY;
use crate::world::{CACHE, SECOND, World, create_world};

fn set_available(world: &mut World, signer: usize, array: usize, is_available: bool) {
    world.deliver_event(
        signer,
        array,
        ArrayEvent::Availability(is_available.then_some(()).ok_or(*UNAVAILABILITY)),
    );
}

fn crash_signer_and_lose_lines(world: &mut World, signer: usize) {
    world.signers[signer].has_crashed = true;
    world.lose_all_bodies(signer, CACHE);
}

/// Returns a sector of home 1 whose line has lost its body, and whose home has a copy.
fn create_lost_line_with_home_copy() -> (World, u64) {
    let mut world = create_world(WriteRouting::Automatic);
    let (signer, sector) = (world.attach_signer(), world.find_sectors(1)[0]);
    world.commit_writes(signer, [sector]);
    set_available(&mut world, signer, CACHE, false);
    world.run_arrays(signer, &[1]);
    crash_signer_and_lose_lines(&mut world, signer);
    (world, sector)
}

#[test]
fn a_live_signer_restores_its_lines_without_the_homes() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.commit_writes(signer, 0..8);
    let open_batch = world.write_batch(signer, &[7, 8]);
    world.lose_all_bodies(signer, CACHE);
    assert!(matches!(world.get_result(open_batch), Some(Err(VolumeError::OutcomeUnknown(_)))));
    assert!(!world.signers[signer].state.is_idle());
    let later_write = world.write(signer, 0);
    world.run_arrays(signer, &[CACHE]);
    world.get_written_version(later_write);
    assert_eq!(world.verify_successor().1, []);
}

#[test]
fn committed_lines_reach_their_homes_before_the_cache_array_serves_again() {
    for is_sealed in [false, true] {
        let mut world = create_world(WriteRouting::Automatic);
        let signer = world.attach_signer();
        // The second outage must not rely on the copies of the first.
        for _ in 0..2 {
            set_available(&mut world, signer, CACHE, true);
            world.commit_writes(signer, 0..8);
            match is_sealed {
                true => world.lose_all_bodies(signer, CACHE),
                false => set_available(&mut world, signer, CACHE, false),
            }
            world.run_arrays(signer, &[0, 1]);
        }
        crash_signer_and_lose_lines(&mut world, signer);
        assert_eq!(world.verify_successor().1, []);
        assert!((0..8).all(|sector| world.arrays[CACHE].has_body(world.find_cell(sector).1)));
    }
}

#[test]
fn an_older_home_copy_does_not_replace_a_lost_batch() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.commit_writes(signer, 0..4);
    world.write_batch(signer, &[1, 2]);
    set_available(&mut world, signer, CACHE, false);
    world.run_arrays(signer, &[0, 1]);
    crash_signer_and_lose_lines(&mut world, signer);
    let (successor, lost_sectors) = world.verify_successor();
    assert_eq!(lost_sectors, [1, 2]);
    world.commit_writes(successor, [1]);
    assert_eq!(world.verify_successor().1, [2]);
}

#[test]
fn no_home_gets_a_sector_of_an_uncommitted_batch() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.commit_writes(signer, [1]);
    world.write_batch(signer, &[1, 2]);
    set_available(&mut world, signer, CACHE, false);
    world.run_arrays(signer, &[0, 1]);
    assert_eq!(&world.checker.read_home_copy(&world.arrays, 1), world.checker.get_current_value(1));
}

#[test]
fn a_write_during_a_version_proof_is_not_replaced_by_the_copy() {
    let (mut world, sector) = create_lost_line_with_home_copy();
    let successor = world.start_signer();
    world.run_arrays(successor, &[CACHE]);
    world.run_arrays(successor, &[0, 1]);
    world.run_arrays(successor, &[CACHE]);
    assert_eq!(world.signers[successor].connections[1].unordered_commands.len(), 1, "the copy is being read");
    let write = world.write(successor, sector);
    world.run_all_arrays(successor);
    assert_eq!(world.read_all_sectors(successor), []);
    assert_eq!(world.checker.get_current_value(sector).version, world.get_written_version(write));
}

#[test]
fn a_line_is_not_reported_lost_before_its_home_has_answered() {
    let (mut world, sector) = create_lost_line_with_home_copy();
    let successor = world.start_signer();
    world.run_arrays(successor, &[0, CACHE]);
    let expired_read = world.read(successor, sector);
    world.run_arrays(successor, &[0, CACHE]);
    world.advance_time(successor, 6 * SECOND);
    assert!(matches!(world.get_result(expired_read), Some(Err(VolumeError::Unavailable(_)))));
    let read = world.read(successor, sector);
    world.run_arrays(successor, &[0, CACHE]);
    world.run_all_arrays(successor);
    assert!(matches!(world.get_result(read), Some(Ok(_))));
}

#[test]
fn a_write_back_that_is_open_at_the_seal_of_its_home_frees_no_line() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let signer = world.attach_signer();
    let sectors = [0, 1].map(|home| world.find_sectors(home)[0]);
    world.write_batch(signer, &sectors);
    world.write(signer, sectors[0]);
    world.run_arrays(signer, &[CACHE]);
    world.lose_all_bodies(signer, 0);
    // The signer hears of the commit, and crashes before any later command reaches the home.
    for event in std::mem::take(&mut world.signers[signer].connections[0].events) {
        world.deliver_event(signer, 0, event);
    }
    world.run_arrays(signer, &[CACHE]);
    assert_eq!(world.verify_successor().1, []);
}

#[test]
fn a_direct_write_that_is_open_at_the_seal_is_restored_without_a_read_cache() {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 0,
        ..VolumeConfig::default()
    };
    let mut world = World::new(64, 2, 16, config);
    let signer = world.attach_signer();
    world.write(signer, world.find_sectors(0)[0]);
    world.run_confirmations(signer);
    world.lose_all_bodies(signer, 0);
    world.run_all_arrays(signer);
    assert_eq!(world.verify_successor().1, []);
}

#[test]
fn a_recovered_home_loses_only_the_data_that_no_line_and_no_memory_has() {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 4,
        ..VolumeConfig::default()
    };
    let mut world = World::new(64, 2, 16, config);
    let (predecessor, sectors) = (world.attach_signer(), world.find_sectors(0));
    let [lost, cached, with_line, discarded, open] = [0, 1, 2, 3, 4].map(|index| sectors[index]);
    world.commit_writes(predecessor, [lost, cached, with_line, discarded, open]);
    world.write_batch(predecessor, &[with_line, world.find_sectors(1)[0]]);
    world.submit(
        predecessor,
        Operation::Write(SectorWrite { sector: discarded, body: None, expected_version: None }),
    );
    world.run_all_arrays(predecessor);

    let signer = world.attach_signer();
    world.read(signer, cached);
    world.run_all_arrays(signer);
    world.write(signer, open);
    world.run_confirmations(signer);
    set_available(&mut world, signer, 0, false);
    // These reads cycle through the whole read cache.
    for sector in world.find_sectors(1).into_iter().flat_map(|sector| [sector; 2]) {
        world.read(signer, sector);
        world.run_arrays(signer, &[1, CACHE]);
    }
    world.lose_all_bodies(signer, 0);
    set_available(&mut world, signer, 0, true);
    world.run_all_arrays(signer);
    assert!(world.signers[signer].state.get_resident_count() <= 4 + world.get_used_line_count());
    assert_eq!(Vec::from_iter(world.arrays[0].lost_bodies.range(..5)), [&0]);
    assert_eq!(world.verify_successor().1, [lost]);
}

#[test]
fn a_signer_with_the_volume_in_memory_restores_every_sector_even_without_headers() {
    let mut world =
        World::new(512, 2, 16, VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() });
    let predecessor = world.attach_signer();
    world.commit_writes(predecessor, 0..500);
    let signer = world.attach_signer();
    world.arrays[1].headerless_cells.extend(0..256);
    (0..=CACHE).for_each(|array| world.lose_all_bodies(signer, array));
    world.run_all_arrays(signer);
    assert_eq!(world.verify_successor().1, []);
}

/// Returns a signer that has just heard that none of 1,000 written sectors has a header.
fn start_backfill() -> (World, usize) {
    let mut world = World::new(1_024, 2, 16, VolumeConfig::default());
    let predecessor = world.attach_signer();
    world.commit_writes(predecessor, 0..1_000);
    let signer = world.attach_signer();
    assert_eq!(world.get_counters(signer).rewrite_count, 0);
    for array in (0..=CACHE).rev() {
        world.arrays[array].headerless_cells.extend(0..512);
        world.report_headerless_sectors(signer, array);
    }
    (world, signer)
}

#[test]
fn each_headerless_sector_gets_its_header_once() {
    let (mut world, signer) = start_backfill();
    let cell_count = world.arrays.iter().flat_map(|array| array.iter_plaintexts()).count();
    for _ in 0..2 {
        world.run_all_arrays(signer);
        assert_eq!(world.get_counters(signer).rewrite_count, cell_count as u64);
        assert_eq!(world.signers[signer].state.get_backfill_count(), 0);
        (0..=CACHE).for_each(|array| world.report_headerless_sectors(signer, array));
    }
    assert_eq!(world.signers[signer].state.get_resident_count(), world.get_used_line_count());
}

#[test]
fn a_backfill_starts_one_batch_per_interval_while_a_caller_has_an_open_operation() {
    let (mut world, signer) = start_backfill();
    world.begin_update(signer, 0);
    for expected in [1_024, 896, 768] {
        world.run_all_arrays(signer);
        assert_eq!(world.signers[signer].state.get_backfill_count(), expected);
        world.advance_time(signer, Duration::from_millis(20));
        world.read(signer, 0);
    }
}
