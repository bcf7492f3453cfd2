//! When `automatic` routing bypasses the cache array.

use std::time::Duration;

use ramvault_protocol::volume::VolumeConfig;

use crate::world::World;

#[test]
fn a_backlog_or_a_high_rate_switches_to_direct_writes_until_it_ends() {
    let backlog_config = VolumeConfig { direct_write_backlog: 10, ..VolumeConfig::default() };
    let rate_config = VolumeConfig { direct_write_rate: 999, ..VolumeConfig::default() };
    for config in [backlog_config, rate_config] {
        let mut world = World::new(64, 2, Some(1_024), config);
        let signer = world.attach_signer();
        for sector in 0..30 {
            world.write(signer, 2 * sector);
        }
        world.run_all_arrays(signer);
        world.advance_time(signer, Duration::from_millis(20));
        world.write(signer, 60);
        let counters = world.signers[signer].state.get_counters();
        assert_eq!((counters.cache_write_count, counters.direct_write_count), (11, 20));
    }
}

#[test]
fn a_persistent_backlog_keeps_writes_direct_for_the_hold_time() {
    let config = VolumeConfig { direct_write_backlog: 10, ..VolumeConfig::default() };
    let mut world = World::new(64, 2, Some(1_024), config);
    let signer = world.attach_signer();
    for sector in 0..30 {
        world.write(signer, 2 * sector);
        world.advance_time(signer, Duration::from_millis(30));
    }
    world.run_all_arrays(signer);
    for (sector, expected_counts) in [(60, (10, 21)), (62, (11, 21))] {
        world.write(signer, sector);
        let counters = world.signers[signer].state.get_counters();
        assert_eq!((counters.cache_write_count, counters.direct_write_count), expected_counts);
        world.advance_time(signer, Duration::from_secs(1));
    }
}

#[test]
fn a_load_that_outlasts_the_hold_doubles_it() {
    let config = VolumeConfig { direct_write_rate: 100, ..VolumeConfig::default() };
    // The holds are from 0.1 to 0.6 s, and then from 0.7 to 1.7 s.
    for (load_ms, idle_ms, is_direct) in
        [(300, 200, true), (300, 400, false), (800, 800, true), (800, 1_000, false)]
    {
        let mut world = World::new(1_024, 2, Some(1_024), config.clone());
        let signer = world.attach_signer();
        for index in 0..load_ms / 5 {
            world.write(signer, 2 * index);
            world.run_all_arrays(signer);
            world.advance_time(signer, Duration::from_millis(5));
        }
        world.advance_time(signer, Duration::from_millis(idle_ms));
        let direct_count = world.signers[signer].state.get_counters().direct_write_count;
        world.write(signer, 1_000);
        let added_count = world.signers[signer].state.get_counters().direct_write_count - direct_count;
        assert_eq!(added_count, u64::from(is_direct), "after {load_ms} ms of load and {idle_ms} ms idle");
    }
}

#[test]
fn only_a_deep_queue_of_sequential_writes_bypasses_the_cache_array() {
    for (stride, expected_counts) in [(1, (9, 6)), (2, (15, 0))] {
        let config = VolumeConfig { direct_write_backlog: 20, ..VolumeConfig::default() };
        let mut world = World::new(64, 2, Some(1_024), config);
        let signer = world.attach_signer();
        for index in 0..15 {
            world.write(signer, stride * index);
        }
        let counters = world.signers[signer].state.get_counters();
        assert_eq!((counters.cache_write_count, counters.direct_write_count), expected_counts);
    }
}
