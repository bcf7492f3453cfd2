//! Refusals, quotas, placement, write-back pacing and the read cache.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::ArrayEvent;
use ramvault_protocol::volume::{
    ArrayName, InvalidArgument, LayoutError, Operation, Overload, SectorWrite, UnavailableCause,
    VolumeConfig, VolumeError, VolumeLayout, VolumeStatus, WriteRouting, compute_home_sector_count,
};

use crate::model::UNAVAILABILITY;
use crate::scenarios::{CACHE, SECOND, create_world};
use crate::world::World;

fn create_unavailable_error(array: ArrayName) -> VolumeError {
    VolumeError::Unavailable(UnavailableCause::Array { array, cause: UNAVAILABILITY })
}

#[test]
fn placement_is_a_permutation() {
    for (capacity, home_count) in [(1, 1), (1, 64), (1_000, 7), (4_096, 64)] {
        let layout = VolumeLayout::new(capacity, home_count, None, 8, [3; 16]).unwrap();
        let sector_count = compute_home_sector_count(capacity, home_count).unwrap();
        let locations: HashSet<_> =
            (0..capacity).map(|sector| layout.locate_sector(sector).unwrap()).collect();
        assert_eq!(locations.len() as u64, capacity);
        assert!(
            locations.iter().all(|location| location.home < home_count && location.index.0 < sector_count)
        );
        assert_eq!(layout.locate_sector(capacity), None);
        assert_eq!(layout.locate_sector(1 << 32), None);
    }
    assert_eq!(compute_home_sector_count(0, 1), Err(LayoutError::Capacity(0)));
    assert_eq!(compute_home_sector_count(1 << 32, 1), Err(LayoutError::Capacity(1 << 32)));
    assert_eq!(compute_home_sector_count(1, 0), Err(LayoutError::HomeCount(0)));
}

#[test]
fn placement_spreads_every_stride() {
    let layout = VolumeLayout::new(u32::MAX.into(), 64, None, 8, [3; 16]).unwrap();
    for stride in [1, 2, 63, 64, 65, 4_096, 65_536] {
        let mut sector_counts = [0; 64];
        for index in 0..64_000 {
            sector_counts[layout.locate_sector(index * stride).unwrap().home] += 1;
        }
        assert!(
            sector_counts.iter().all(|count| (850..1_150).contains(count)),
            "stride {stride}: {sector_counts:?}"
        );
    }
}

/// A change here would make every existing volume unreadable.
#[test]
fn placement_is_stable_across_releases() {
    let layout = VolumeLayout::new(3_000_000, 64, None, 8, [3; 16]).unwrap();
    let locations = [0, 1, 64, 2_999_999].map(|sector| layout.locate_sector(sector).unwrap());
    assert_eq!(
        locations.map(|location| (location.home, location.index.0)),
        [(48, 0), (49, 0), (4, 1), (6, 46_874)]
    );
}

#[test]
fn invalid_arguments_are_refused_and_send_nothing() {
    let mut world = World::new(128, 2, None, VolumeConfig::default());
    let signer = world.attach_signer();
    let short =
        SectorWrite { sector: 0, body: Some(Arc::new(SecretBytes::zeroed(7))), expected_version: None };
    let cases = [
        (world.read(signer, 128), InvalidArgument::SectorOutOfRange { sector: 128, capacity: 128 }),
        (
            world.submit(signer, Operation::Write(short)),
            InvalidArgument::BodyLength { expected: 8, actual: 7 },
        ),
        (world.write_batch(signer, &[]), InvalidArgument::BatchLength { actual: 0, limit: 64 }),
        (world.write_batch(signer, &[1; 65]), InvalidArgument::BatchLength { actual: 65, limit: 64 }),
        (world.write_batch(signer, &[3, 3]), InvalidArgument::DuplicateSector { sector: 3 }),
        (world.write_batch(signer, &[0, 1]), InvalidArgument::BatchAcrossHomes),
    ];
    for (record, cause) in cases {
        assert_eq!(world.get_result(record), Some(&Err(cause.into())));
    }
    assert!(!world.run_round_trip(signer, 0) && !world.run_round_trip(signer, 1));
}

#[test]
fn timed_out_writes_count_against_the_write_limit() {
    let config = VolumeConfig { max_open_operations: 2, max_open_writes: 2, ..VolumeConfig::default() };
    let mut world = World::new(64, 1, None, config);
    let signer = world.attach_signer();
    let [_, _, third] = [0, 1, 2].map(|sector| world.write(signer, sector));
    assert_eq!(
        world.get_result(third),
        Some(&Err(VolumeError::Overloaded(Overload::OpenOperations { limit: 2 })))
    );

    world.advance_time(signer, 6 * SECOND);
    let refused = world.write(signer, 3);
    let overload = Overload::OpenWrites { array: ArrayName::Home(0), limit: 2 };
    assert_eq!(world.get_result(refused), Some(&Err(VolumeError::Overloaded(overload))));

    world.run_all_arrays(signer);
    let accepted = world.write(signer, 3);
    world.run_all_arrays(signer);
    assert_eq!(world.get_written_version(accepted).counter, 3);
}

#[test]
fn a_silent_home_cannot_fill_the_cache_array() {
    let mut world = create_world(WriteRouting::AlwaysCache);
    let signer = world.attach_signer();
    let blocked = world.find_sectors(1).into_iter().map(|sector| world.write(signer, sector)).max().unwrap();
    let healthy: Vec<_> =
        world.find_sectors(0).into_iter().map(|sector| world.write(signer, sector)).collect();
    world.run_arrays(signer, &[0, CACHE]);
    assert!(healthy.iter().all(|&write| matches!(world.get_result(write), Some(Ok(_)))));

    world.advance_time(signer, 6 * SECOND);
    world.run_arrays(signer, &[0, CACHE]);
    assert_eq!(world.signers[signer].state.get_dirty_count(), 8);
    assert!(matches!(
        world.get_result(blocked),
        Some(Err(VolumeError::Overloaded(Overload::CacheLines { .. })))
    ));
}

#[test]
fn an_unavailable_home_refuses_only_its_own_sectors_with_the_cause() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.deliver_event(signer, 1, ArrayEvent::Availability(Err(UNAVAILABILITY)));
    let writes = [0, 1].map(|home| world.write(signer, world.find_sectors(home)[0]));
    assert_eq!(world.get_result(writes[1]), Some(&Err(create_unavailable_error(ArrayName::Home(1)))));

    world.deliver_event(signer, 1, ArrayEvent::Availability(Ok(())));
    let retry = world.write(signer, world.find_sectors(1)[0]);
    world.run_all_arrays(signer);
    assert!(world.get_written_version(writes[0]) < world.get_written_version(retry));
}

#[test]
fn an_array_that_never_attaches_is_reported_with_the_cause() {
    let mut world = create_world(WriteRouting::Automatic);
    let (signer, sector) = (world.start_signer(), world.find_sectors(1)[0]);
    world.run_arrays(signer, &[0, CACHE]);
    world.deliver_event(signer, 1, ArrayEvent::Availability(Err(UNAVAILABILITY)));
    let waiting = world.write(signer, sector);
    assert_eq!(world.get_result(waiting), None);
    world.advance_time(signer, 9 * SECOND);
    for record in [waiting, world.read(signer, sector)] {
        assert_eq!(world.get_result(record), Some(&Err(create_unavailable_error(ArrayName::Home(1)))));
    }

    let successor = world.start_signer();
    world.deliver_event(successor, CACHE, ArrayEvent::Availability(Err(UNAVAILABILITY)));
    world.advance_time(successor, 9 * SECOND);
    let expected = VolumeStatus::Failed(create_unavailable_error(ArrayName::Cache));
    assert_eq!(world.signers[successor].state.get_status(), &expected);
}

#[test]
fn write_back_is_one_batch_per_home_spread_within_the_delay() {
    let mut world = World::new(128, 8, Some(1_024), VolumeConfig::default());
    let signer = world.attach_signer();
    for sector in 0..128 {
        world.write(signer, sector);
    }
    world.run_all_arrays(signer);
    let mut batch_counts = vec![0];
    for _ in 0..1_000 {
        world.advance_time(signer, Duration::from_millis(1));
        let connections = &world.signers[signer].connections;
        batch_counts.push(connections.iter().map(|connection| connection.ordered_commands.len()).sum());
    }
    batch_counts.dedup();
    assert_eq!(batch_counts, [0, 1, 2, 3, 4, 5, 6, 7, 8]);
    world.run_all_arrays(signer);
    assert!(world.signers[signer].state.is_idle());
}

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
fn a_persistent_backlog_keeps_writes_direct_for_a_while() {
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

#[test]
fn a_scan_does_not_evict_the_hot_set() {
    let mut world =
        World::new(5_000, 2, None, VolumeConfig { read_cache_sectors: 100, ..VolumeConfig::default() });
    let signer = world.attach_signer();
    for sector in (0..60).chain(0..5_000).chain(0..60) {
        world.read(signer, sector);
        world.run_all_arrays(signer);
    }
    let state = &world.signers[signer].state;
    assert_eq!((state.get_counters().home_read_count, state.get_resident_count()), (5_000, 100));
}
