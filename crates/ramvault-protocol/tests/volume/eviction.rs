//! Which lines are written back, and when.

use ramvault_protocol::ArrayCommand;
use ramvault_protocol::volume::{Operation, SectorWrite, VolumeConfig};

use crate::simulation::{CACHE, SECOND, Simulation};

/// 2,048 sectors on homes 0 and 1, with 256 lines.
fn create_simulation() -> Simulation {
    Simulation::new(2_048, 2, 256, VolumeConfig::default())
}

fn list_home_batch_lengths(simulation: &Simulation, signer: usize) -> Vec<usize> {
    let homes = &simulation.signers[signer].connections[..simulation.layout.home_count()];
    let commands = homes.iter().flat_map(|connection| &connection.ordered_commands);
    commands
        .filter_map(|command| match command {
            ArrayCommand::Write { writes, .. } => Some(writes.len()),
            _ => None,
        })
        .collect()
}

#[test]
fn hot_sectors_are_never_written_back_and_no_write_waits_for_a_line() {
    let mut simulation = create_simulation();
    let signer = simulation.attach_signer();
    for cold_sector in 100..1_000 {
        for sector in [cold_sector % 50, cold_sector] {
            let write = simulation.write(signer, sector);
            simulation.run_round_trip(signer, CACHE);
            simulation.get_written_version(write);
            assert!(list_home_batch_lengths(&simulation, signer).iter().all(|&length| length == 16));
            simulation.run_all_arrays(signer);
        }
        simulation.advance_time(signer, SECOND);
    }
    assert!(
        (0..50)
            .all(|sector| simulation.checker.read_home_copy(&simulation.arrays, sector).version.counter == 0)
    );
    let counters = simulation.get_counters(signer);
    assert_eq!(counters.direct_write_count, 0);
    assert!((694..=900).contains(&counters.write_back_count), "{counters:?}");
    assert_eq!(simulation.get_used_line_count(), simulation.signers[signer].state.get_dirty_count());
}

#[test]
fn a_cold_write_goes_to_its_home_and_gives_up_its_line() {
    let mut simulation = create_simulation();
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [1]);
    let writes = [1, 2].map(|sector| {
        let write = simulation.create_write(sector, None);
        (sector, simulation.submit(signer, Operation::WriteCold(write)))
    });
    simulation.run_all_arrays(signer);
    for (sector, write) in writes {
        let version = simulation.get_written_version(write);
        assert_eq!(simulation.checker.read_home_copy(&simulation.arrays, sector).version, version);
    }
    assert_eq!(
        (simulation.get_counters(signer).direct_write_count, simulation.get_used_line_count()),
        (1, 0)
    );
}

#[test]
fn a_sector_whose_line_is_being_reused_is_not_written_directly() {
    let mut simulation = Simulation::new(64, 1, 1, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [1]);
    simulation.write(signer, 2);
    simulation.run_confirmations(signer);
    simulation.run_arrays(signer, &[0]);
    assert_eq!(simulation.signers[signer].state.get_dirty_count(), 0);
    simulation.write(signer, 3);
    let write = simulation.write(signer, 1);
    simulation.run_confirmations(signer);
    assert_eq!(simulation.get_counters(signer).direct_write_count, 1);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.checker.get_current_value(1).version, simulation.get_written_version(write));
}

#[test]
fn a_successor_finds_the_evicted_lines_free() {
    let mut simulation = Simulation::new(4_096, 1, 1_024, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..1_100);
    let dirty_count = simulation.signers[signer].state.get_dirty_count();
    let successor = simulation.attach_signer();
    assert_eq!((simulation.signers[successor].state.get_dirty_count(), dirty_count), (892, 892));
    simulation.commit_writes(successor, 2_000..2_040);
    let counters = simulation.get_counters(successor);
    assert_eq!((counters.write_back_count, counters.direct_write_count), (32, 0));
}

#[test]
fn a_successor_with_full_lines_writes_back_in_proportion_to_its_writes() {
    let mut simulation = Simulation::new(4_096, 1, 1_024, VolumeConfig::default());
    let signer = simulation.attach_signer();
    for sector in 0..1_024 {
        simulation.write(signer, sector);
        simulation.run_arrays(signer, &[1]);
    }
    let successor = simulation.attach_signer();
    assert_eq!(simulation.signers[successor].state.get_dirty_count(), 1_024);
    simulation.commit_writes(successor, 2_000..2_040);
    let counters = simulation.get_counters(successor);
    assert_eq!((counters.write_back_count, counters.direct_write_count), (80, 8));
}

#[test]
fn a_silent_home_does_not_stop_the_eviction_of_the_others() {
    let mut simulation = Simulation::new(8_192, 8, 2_048, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, simulation.find_sectors(0).into_iter().take(400));
    let silent_sectors = simulation.find_sectors(0);
    for sector in (0..4_000).filter(|sector| !silent_sectors.contains(sector)) {
        simulation.write(signer, sector);
        simulation.run_arrays(signer, &[1, 2, 3, 4, 5, 6, 7, 8]);
    }
    assert_eq!(list_home_batch_lengths(&simulation, signer).iter().sum::<usize>(), 64);
    assert_eq!(simulation.get_counters(signer).direct_write_count, 0);
}

#[test]
fn a_successor_sends_a_tombstone_in_a_line_to_the_home_at_once() {
    let mut simulation = create_simulation();
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [5]);
    simulation
        .submit(signer, Operation::Write(SectorWrite { sector: 5, body: None, expected_version: None }));
    simulation.run_arrays(signer, &[CACHE]);
    simulation.attach_signer();
    assert_eq!(simulation.checker.read_home_copy(&simulation.arrays, 5).version.counter, 2);
    assert_eq!(simulation.get_used_line_count(), 0);
}
