//! Attaching with labels alone, and the background load.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::volume::{
    Corruption, LostSector, Operation, Outcome, SectorWrite, VolumeConfig, VolumeError, VolumeStatus,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ReadError, StoredValue};

use crate::checker::parse_plaintext;
use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation};

/// Returns a successor that has just begun to serve.
fn start_successor(simulation: &mut Simulation) -> usize {
    let successor = simulation.start_signer();
    while simulation.signers[successor].state.get_status() == &VolumeStatus::Attaching {
        (0..=CACHE).for_each(|array| _ = simulation.run_round_trip(successor, array));
    }
    successor
}

fn get_line_sector(simulation: &Simulation, line: u32) -> u64 {
    let StoredValue::Written(plaintext) = &simulation.arrays[CACHE].cells[line as usize] else {
        panic!("line {line} is free")
    };
    parse_plaintext(plaintext).0
}

fn list_requested_sectors(simulation: &Simulation, signer: usize) -> Vec<u64> {
    let commands = simulation.signers[signer].connections[CACHE].unordered_commands.iter();
    let lines = commands.flat_map(|command| match command {
        ArrayCommand::ReadBulk { sectors, .. } => &sectors[..],
        _ => &[],
    });
    lines.map(|line| get_line_sector(simulation, line.0)).collect()
}

fn count_bulk_sectors<'a>(commands: impl Iterator<Item = &'a ArrayCommand>) -> usize {
    let count_sectors = |command: &ArrayCommand| match command {
        ArrayCommand::ReadBulk { sectors, .. } => sectors.len(),
        _ => 0,
    };
    commands.map(count_sectors).sum()
}

#[test]
fn a_successor_loads_bodies_on_demand_and_then_newest_first() {
    let mut simulation = Simulation::new(1_024, 2, 1_024, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..400);
    let successor = start_successor(&mut simulation);
    assert_eq!(simulation.signers[successor].state.get_unloaded_count(), 400);
    assert_eq!(list_requested_sectors(&simulation, successor), Vec::from_iter((368..400).rev()));

    let read = simulation.read(successor, 3);
    simulation.run_round_trip(successor, CACHE);
    assert!(
        matches!(simulation.get_result(read), Some(Ok(Outcome::Read(value))) if value.version.counter == 4)
    );
    assert_eq!(list_requested_sectors(&simulation, successor), Vec::from_iter((304..368).rev()));

    simulation.run_all_arrays(successor);
    for sector in 0..400 {
        let update = simulation.begin_update(successor, sector);
        assert!(simulation.get_update_input(update).is_some());
    }
    assert_eq!(simulation.get_counters(successor).home_read_count, 0);
}

#[test]
fn unavailable_lines_do_not_keep_the_others_from_loading() {
    let mut simulation = Simulation::new(1_024, 2, 1_024, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..400);
    let successor = start_successor(&mut simulation);
    for command in std::mem::take(&mut simulation.signers[successor].connections[CACHE].unordered_commands) {
        let ArrayCommand::ReadBulk { token, sectors } = command else { panic!("{command:?}") };
        let results =
            sectors.iter().map(|&line| (line, Err(ReadError::Unavailable(*UNAVAILABILITY)))).collect();
        simulation.deliver_event(successor, CACHE, ArrayEvent::BulkRead { token, results });
    }
    assert_eq!(list_requested_sectors(&simulation, successor), Vec::from_iter((312..368).rev()));
    simulation.run_all_arrays(successor);
    assert_eq!(simulation.signers[successor].state.get_unloaded_count(), 0);
}

#[test]
fn no_body_is_loaded_in_the_background_while_a_caller_waits_for_a_commit() {
    let mut simulation = Simulation::new(1_024, 2, 1_024, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..400);
    let successor = start_successor(&mut simulation);
    simulation.run_arrays(successor, &[0, 1]);
    let discard = SectorWrite { sector: 800, body: None, expected_version: None };
    simulation.submit(successor, Operation::Write(discard));
    simulation.run_arrays(successor, &[CACHE]);
    assert_eq!(simulation.signers[successor].state.get_unloaded_count(), 368);
    simulation.run_all_arrays(successor);
    assert_eq!(simulation.signers[successor].state.get_unloaded_count(), 0);
}

fn start_successor_that_keeps_400_lines() -> (Simulation, usize) {
    let config = VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(1_024, 2, 1_024, config);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..400);
    let successor = start_successor(&mut simulation);
    (simulation, successor)
}

#[test]
fn beside_a_caller_the_lines_load_one_batch_at_a_time_and_before_the_homes() {
    let (mut simulation, successor) = start_successor_that_keeps_400_lines();
    simulation.run_arrays(successor, &[0, 1]);
    // Its function does not return, so the update stays open.
    simulation.begin_update(successor, 3);
    simulation.run_round_trip(successor, CACHE);
    assert_eq!(list_requested_sectors(&simulation, successor), Vec::from_iter((352..368).rev()));
    assert_eq!(simulation.get_counters(successor).home_read_count, 0);
    simulation.run_all_arrays(successor);
    assert_eq!(simulation.signers[successor].state.get_unloaded_count(), 0);
}

/// Runs a successor with 4,000 lines beside an open update and a read of a line in each round trip of 10 ms, with an event
/// in each millisecond. Returns the round trips until all is loaded, and the most batches that started at once.
fn load_beside_callers_across_a_network() -> (u64, usize) {
    const ROUND_TRIP_MS: usize = 10;
    let config = VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(32_768, 2, 8_192, config);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..4_000);
    let successor = start_successor(&mut simulation);
    simulation.begin_update(successor, 0);
    let mut commands_in_flight = VecDeque::from(vec![Vec::new(); ROUND_TRIP_MS - 1]);
    let (mut elapsed_ms, mut max_burst_count) = (0, 0);
    while simulation.signers[successor].state.get_unloaded_count() > 0 && elapsed_ms < 4_000 {
        simulation.read(successor, elapsed_ms);
        let mut commands = Vec::new();
        for (array, connection) in simulation.signers[successor].connections.iter_mut().enumerate() {
            commands.extend(connection.unordered_commands.drain(..).map(|command| (array, command)));
        }
        let bulk_commands =
            commands.iter().filter(|(_, command)| matches!(command, ArrayCommand::ReadBulk { .. }));
        max_burst_count = max_burst_count.max(bulk_commands.count());
        commands_in_flight.push_back(commands);
        simulation.advance_time(successor, Duration::from_millis(1));
        elapsed_ms += 1;
        for (array, command) in commands_in_flight.pop_front().unwrap() {
            simulation.execute_command(successor, array, command);
            for event in std::mem::take(&mut simulation.signers[successor].connections[array].events) {
                simulation.deliver_event(successor, array, event);
            }
        }
    }
    (elapsed_ms / ROUND_TRIP_MS as u64, max_burst_count)
}

#[test]
fn across_a_network_the_load_does_not_wait_for_the_callers_reads_and_is_paced() {
    let (round_trip_count, max_burst_count) = load_beside_callers_across_a_network();
    assert!(
        round_trip_count <= 60 && max_burst_count <= 6,
        "{round_trip_count} round trips, {max_burst_count} batches"
    );
}

#[test]
fn a_line_that_stays_unavailable_does_not_keep_the_homes_from_loading() {
    let (mut simulation, successor) = start_successor_that_keeps_400_lines();
    simulation.arrays[CACHE].body_fault = Some((1_023, ReadError::Unavailable(*UNAVAILABILITY)));
    for _ in 0..100 {
        (0..=CACHE).for_each(|array| _ = simulation.run_round_trip(successor, array));
    }
    assert_eq!(simulation.signers[successor].state.get_unloaded_count(), 1);
}

#[test]
fn attach_times_out_only_while_no_line_arrives() {
    for (delay, is_serving) in [(7 * SECOND, true), (9 * SECOND, false)] {
        let config = VolumeConfig { max_open_line_reads: 1, ..VolumeConfig::default() };
        let mut simulation = Simulation::new(256, 2, 16, config);
        simulation.arrays[CACHE].can_scan_labels = false;
        let signer = simulation.start_signer();
        for round in 0..20 {
            (0..=CACHE).for_each(|array| _ = simulation.run_round_trip(signer, array));
            simulation.advance_time(signer, if round < 4 { Duration::ZERO } else { delay });
        }
        match simulation.signers[signer].state.get_status() {
            VolumeStatus::Serving { .. } => assert!(is_serving),
            status => assert!(!is_serving && matches!(status, VolumeStatus::Failed(_)), "{status:?}"),
        }
    }
}

#[test]
fn an_unreadable_body_fails_only_its_sector_until_that_is_written() {
    let mut simulation = Simulation::new(256, 2, 32, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..2);
    let (line, sector) = (31, get_line_sector(&simulation, 31));
    simulation.arrays[CACHE].body_fault = Some((line, ReadError::Corrupt));

    let successor = simulation.attach_signer();
    // These writes evict every other line several times.
    simulation.commit_writes(successor, 2..256);
    let reads = [simulation.read(successor, sector), simulation.read(successor, 1 - sector)];
    simulation.run_all_arrays(successor);
    let version = Some(simulation.checker.get_current_value(sector).version);
    let expected = VolumeError::Corrupt(Corruption::LostSector(LostSector { sector, version }));
    assert_eq!(simulation.get_result(reads[0]), Some(&Err(expected)));
    assert!(matches!(simulation.get_result(reads[1]), Some(Ok(_))));

    simulation.commit_writes(successor, [sector]);
    let read = simulation.read(successor, sector);
    simulation.run_all_arrays(successor);
    assert!(matches!(simulation.get_result(read), Some(Ok(_))));
}

#[test]
fn the_background_load_grows_from_32_sectors_to_1024_for_all_homes_together() {
    let config = VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(131_072, 16, 16, config);
    let signer = simulation.start_signer();
    let mut open_counts = Vec::new();
    while simulation.signers[signer].state.get_unloaded_count() > 0 {
        for array in 0..simulation.arrays.len() {
            simulation.run_round_trip(signer, array);
            let homes = &simulation.signers[signer].connections[..16];
            let commands = homes.iter().flat_map(|connection| &connection.unordered_commands);
            open_counts.push(count_bulk_sectors(commands));
        }
    }
    open_counts.retain(|&count| count > 0);
    assert_eq!((open_counts[0], open_counts.iter().max()), (32, Some(&1_024)));
}

#[test]
fn the_whole_volume_is_loaded_in_small_batches_and_after_an_outage() {
    let config =
        VolumeConfig { keep_volume_in_memory: true, read_cache_sectors: 0, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(999, 2, 16, config);
    let signer = start_successor(&mut simulation);
    assert_eq!(simulation.signers[signer].state.get_unloaded_count(), 1_000);
    simulation.arrays[1].read_fault = Some((7, ReadError::Unavailable(*UNAVAILABILITY)));
    simulation.run_round_trip(signer, 0);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let requested_count =
        count_bulk_sectors(simulation.signers[signer].connections[1].unordered_commands.iter());
    while simulation.run_round_trip(signer, 0) | simulation.run_round_trip(signer, 1) {
        let connections = simulation.signers[signer].connections.iter();
        let mut commands = connections.flat_map(|connection| &connection.unordered_commands);
        assert!(commands.all(|command| count_bulk_sectors([command].into_iter()) <= 128));
    }
    assert_eq!(simulation.signers[signer].state.get_unloaded_count() as usize, 500 - requested_count + 1);

    simulation.arrays[1].clear_faults();
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Ok(())));
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.signers[signer].state.get_unloaded_count(), 0);
    for sector in 0..999 {
        let update = simulation.begin_update(signer, sector);
        assert!(simulation.get_update_input(update).is_some());
    }
    assert_eq!(simulation.get_counters(signer).home_read_count, 1_000);
}

#[test]
fn an_expired_array_read_is_repeated_until_the_timeout_of_its_attach_or_operation() {
    let mut simulation = Simulation::new(256, 2, 16, VolumeConfig::default());
    let fault = Some((0, ReadError::Unavailable(*UNAVAILABILITY)));
    simulation.arrays.iter_mut().for_each(|array| array.read_fault = fault);
    let signer = simulation.start_signer();
    (0..5).for_each(|_| _ = simulation.run_round_trip(signer, CACHE));
    assert_eq!(simulation.signers[signer].state.get_status(), &VolumeStatus::Attaching);
    simulation.arrays[CACHE].clear_faults();
    simulation.run_all_arrays(signer);

    let reads = [0, 1].map(|home| simulation.read(signer, simulation.find_sectors(home)[0]));
    (0..CACHE).for_each(|home| _ = simulation.run_round_trip(signer, home));
    simulation.arrays[0].clear_faults();
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(matches!(simulation.get_result(reads[0]), Some(Ok(_))));
    simulation.advance_time(signer, 6 * SECOND);
    assert!(matches!(simulation.get_result(reads[1]), Some(Err(VolumeError::Unavailable(_)))));
    simulation.run_round_trip(signer, 1);
    assert!(!simulation.run_round_trip(signer, 1), "the load was repeated without an operation");
}

#[test]
fn the_background_load_does_not_count_toward_max_open_operations() {
    let config =
        VolumeConfig { keep_volume_in_memory: true, max_open_operations: 8, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(999, 2, 16, config);
    let signer = start_successor(&mut simulation);
    simulation.commit_writes(signer, [998]);
}

#[test]
fn eviction_stops_at_an_unreadable_line_until_a_read_of_it_succeeds() {
    let mut simulation = Simulation::new(64, 2, 4, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [0]);
    simulation.arrays[CACHE].body_fault = Some((3, ReadError::Corrupt));
    let successor = simulation.attach_signer();
    // It needs every line.
    let batch = simulation.write_batch(successor, &[2, 3, 4, 5]);
    let round_trip_count = (0..100).take_while(|_| simulation.run_round_trip(successor, CACHE)).count();
    assert!(round_trip_count < 100, "the unreadable line is read without end");

    simulation.arrays[CACHE].clear_faults();
    simulation.read(successor, 0);
    simulation.run_all_arrays(successor);
    simulation.get_written_version(batch);
}

fn check_delayed_background_reads(should_free_memory: bool) {
    let config = VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 2, 4, config);
    let signer = start_successor(&mut simulation);
    simulation.run_arrays(signer, &[CACHE]);
    while simulation.signers[signer].connections[0].unordered_commands.is_empty() {
        simulation.run_round_trip(signer, 0);
    }
    for command in std::mem::take(&mut simulation.signers[signer].connections[0].unordered_commands) {
        simulation.execute_command(signer, 0, command);
    }
    let delayed_events = std::mem::take(&mut simulation.signers[signer].connections[0].events);
    simulation.commit_writes(signer, 0..64);
    if should_free_memory {
        simulation.signers[signer].state.stop_keeping_volume();
        simulation.drain_outputs(signer);
        simulation.run_all_arrays(signer);
        assert!(simulation.signers[signer].state.get_resident_count() <= 4);
        // These reads are in flight when the delayed ones return.
        (0..64).for_each(|sector| _ = simulation.read(signer, sector));
    }
    delayed_events.into_iter().for_each(|event| simulation.deliver_event(signer, 0, event));
    assert_eq!(simulation.read_all_sectors(signer), []);
    assert_eq!(simulation.signers[signer].state.get_unloaded_count(), 0);
}

#[test]
fn the_background_load_replaces_no_value_that_was_written_after_its_read() {
    check_delayed_background_reads(false);
}

#[test]
fn a_signer_that_frees_the_volume_ignores_its_background_reads() {
    check_delayed_background_reads(true);
}

#[test]
fn a_signer_keeps_the_volume_while_a_home_is_unavailable() {
    let mut simulation =
        Simulation::new(64, 2, 4, VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() });
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..64);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.signers[signer].state.stop_keeping_volume();
    simulation.drain_outputs(signer);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.signers[signer].state.get_resident_count(), 64);
}

#[test]
fn a_fenced_signer_wipes_the_volume_in_steps() {
    let config = VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(8_192, 2, 4, config);
    let signer = simulation.attach_signer();
    let body = simulation.create_body();
    let write = SectorWrite {
        sector: simulation.find_sectors(0)[0],
        body: Some(body.clone()),
        expected_version: None,
    };
    simulation.submit(signer, Operation::Write(write));
    simulation.commit_writes(signer, 100..120);
    let reference_count = Arc::strong_count(&body);
    simulation.deliver_event(signer, CACHE, ArrayEvent::Fenced { epoch: 2 });
    simulation.run_all_arrays(signer);
    assert_eq!(Arc::strong_count(&body), reference_count);
    simulation.advance_time(signer, Duration::ZERO);
    assert_eq!(Arc::strong_count(&body), reference_count - 1);
}

#[test]
fn erasure_covers_a_value_that_a_freed_volume_has_yet_to_wipe() {
    let config = VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(8_192, 2, 4, config);
    let signer = simulation.attach_signer();
    let (sector, body) = (simulation.find_sectors(0)[0], simulation.create_body());
    let write = SectorWrite { sector, body: Some(body.clone()), expected_version: None };
    simulation.submit(signer, Operation::Write(write));
    simulation.commit_writes(signer, 100..120);
    simulation.signers[signer].state.stop_keeping_volume();
    simulation.drain_outputs(signer);
    simulation.run_all_arrays(signer);

    let overwrite = simulation.write(signer, sector);
    simulation.run_all_arrays(signer);
    let version = simulation.get_written_version(overwrite);
    let erasure = simulation.submit(signer, Operation::WaitErased { sector, version });
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.get_result(erasure), Some(&Ok(Outcome::Erased)));
    // The model keeps references too.
    let reference_count = Arc::strong_count(&body);
    simulation.advance_time(signer, Duration::ZERO);
    assert_eq!(Arc::strong_count(&body), reference_count, "the signer kept the old body after the erasure");
}
