//! When `automatic` routing bypasses the cache array.

use ramvault_protocol::ReadError;
use ramvault_protocol::volume::{VolumeConfig, VolumeError};

use crate::world::{CACHE, SECOND, World};

fn create_world() -> World {
    World::new(64, 2, 1_024, VolumeConfig { direct_write_backlog: 10, ..VolumeConfig::default() })
}

fn get_write_counts(world: &World, signer: usize) -> (u64, u64) {
    let counters = world.get_counters(signer);
    (counters.cache_write_count, counters.direct_write_count)
}

#[test]
fn a_backlog_switches_to_direct_writes_until_it_ends() {
    let mut world = create_world();
    let signer = world.attach_signer();
    for sector in 0..30 {
        world.write(signer, sector);
    }
    // They exceed `max_open_confirmations`.
    (0..2).for_each(|_| world.run_confirmations(signer));
    assert_eq!(get_write_counts(&world, signer), (10, 20));
    world.run_arrays(signer, &[CACHE]);
    world.write(signer, 60);
    world.run_confirmations(signer);
    assert_eq!(get_write_counts(&world, signer), (10, 21));
    world.run_all_arrays(signer);
    world.write(signer, 61);
    world.run_confirmations(signer);
    assert_eq!(get_write_counts(&world, signer), (11, 21));
}

#[test]
fn updates_that_wait_for_their_reads_are_a_backlog_and_reads_are_not() {
    let mut world = create_world();
    let signer = world.attach_signer();
    (0..10).for_each(|sector| _ = world.read(signer, sector));
    world.write(signer, 60);
    world.run_confirmations(signer);
    assert_eq!(get_write_counts(&world, signer), (1, 0));
    (10..19).for_each(|sector| _ = world.begin_update(signer, sector));
    world.write(signer, 61);
    world.run_confirmations(signer);
    assert_eq!(get_write_counts(&world, signer), (1, 1));
}

#[test]
fn the_timed_out_writes_of_a_silent_home_are_no_backlog() {
    let mut world = create_world();
    let signer = world.attach_signer();
    for sector in world.find_sectors(1) {
        world.write(signer, sector);
    }
    world.run_arrays(signer, &[CACHE]);
    world.advance_time(signer, 6 * SECOND);
    world.write(signer, world.find_sectors(0)[0]);
    assert_eq!(get_write_counts(&world, signer), (11, 22));
}

#[test]
fn a_backlog_sends_only_the_sectors_without_a_line_directly() {
    let mut world = create_world();
    let signer = world.attach_signer();
    world.commit_writes(signer, [40]);
    for expected_counts in [(12, 1), (23, 2)] {
        for sector in (0..10).chain([40, 41]) {
            world.write(signer, sector);
        }
        world.run_all_arrays(signer);
        assert_eq!((get_write_counts(&world, signer), world.get_used_line_count()), (expected_counts, 11));
    }
}

#[test]
fn the_overwrite_of_a_corrupt_sector_reaches_its_home_without_an_eviction() {
    let mut world = World::new(1, 1, 64, VolumeConfig::default());
    let signer = world.attach_signer();
    world.arrays[0].read_fault = Some((0, ReadError::Corrupt));
    let read = world.read(signer, 0);
    world.run_all_arrays(signer);
    assert!(matches!(world.get_result(read), Some(Err(VolumeError::Corrupt(_)))));
    let write = world.write(signer, 0);
    world.run_arrays(signer, &[1]);
    assert_eq!(world.get_result(write), None, "the write was acknowledged without its home");
    world.run_all_arrays(signer);
    assert!(matches!(world.get_result(write), Some(Ok(_))));
    assert_eq!(world.arrays[0].iter_plaintexts().count(), 1);
}
