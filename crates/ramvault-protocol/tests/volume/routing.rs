//! When `automatic` routing bypasses the cache array.

use ramvault_protocol::ReadError;
use ramvault_protocol::volume::{VolumeConfig, VolumeError};

use crate::simulation::{CACHE, SECOND, Simulation};

fn create_simulation() -> Simulation {
    Simulation::new(64, 2, 1_024, VolumeConfig { direct_write_backlog: 10, ..VolumeConfig::default() })
}

fn get_write_counts(simulation: &Simulation, signer: usize) -> (u64, u64) {
    let counters = simulation.get_counters(signer);
    (counters.cache_write_count, counters.direct_write_count)
}

#[test]
fn a_backlog_switches_to_direct_writes_until_it_ends() {
    let mut simulation = create_simulation();
    let signer = simulation.attach_signer();
    for sector in 0..30 {
        simulation.write(signer, sector);
    }
    // They exceed `max_open_confirmations`.
    (0..2).for_each(|_| simulation.run_confirmations(signer));
    assert_eq!(get_write_counts(&simulation, signer), (10, 20));
    simulation.run_arrays(signer, &[CACHE]);
    simulation.write(signer, 60);
    simulation.run_confirmations(signer);
    assert_eq!(get_write_counts(&simulation, signer), (10, 21));
    simulation.run_all_arrays(signer);
    simulation.write(signer, 61);
    simulation.run_confirmations(signer);
    assert_eq!(get_write_counts(&simulation, signer), (11, 21));
}

#[test]
fn updates_that_wait_for_their_reads_are_a_backlog_and_reads_are_not() {
    let mut simulation = create_simulation();
    let signer = simulation.attach_signer();
    (0..10).for_each(|sector| _ = simulation.read(signer, sector));
    simulation.write(signer, 60);
    simulation.run_confirmations(signer);
    assert_eq!(get_write_counts(&simulation, signer), (1, 0));
    (10..19).for_each(|sector| _ = simulation.begin_update(signer, sector));
    simulation.write(signer, 61);
    simulation.run_confirmations(signer);
    assert_eq!(get_write_counts(&simulation, signer), (1, 1));
}

#[test]
fn the_timed_out_writes_of_a_silent_home_are_no_backlog() {
    let mut simulation = create_simulation();
    let signer = simulation.attach_signer();
    for sector in simulation.find_sectors(1) {
        simulation.write(signer, sector);
    }
    simulation.run_arrays(signer, &[CACHE]);
    simulation.advance_time(signer, 6 * SECOND);
    simulation.write(signer, simulation.find_sectors(0)[0]);
    assert_eq!(get_write_counts(&simulation, signer), (11, 22));
}

#[test]
fn a_backlog_sends_only_the_sectors_without_a_line_directly() {
    let mut simulation = create_simulation();
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [40]);
    for expected_counts in [(12, 1), (23, 2)] {
        for sector in (0..10).chain([40, 41]) {
            simulation.write(signer, sector);
        }
        simulation.run_all_arrays(signer);
        assert_eq!(
            (get_write_counts(&simulation, signer), simulation.get_used_line_count()),
            (expected_counts, 11)
        );
    }
}

#[test]
fn the_overwrite_of_a_corrupt_sector_reaches_its_home_without_an_eviction() {
    let mut simulation = Simulation::new(1, 1, 64, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.arrays[0].read_fault = Some((0, ReadError::Corrupt));
    let read = simulation.read(signer, 0);
    simulation.run_all_arrays(signer);
    assert!(matches!(simulation.get_result(read), Some(Err(VolumeError::Corrupt(_)))));
    let write = simulation.write(signer, 0);
    simulation.run_arrays(signer, &[1]);
    assert_eq!(simulation.get_result(write), None, "the write was acknowledged without its home");
    simulation.run_all_arrays(signer);
    assert!(matches!(simulation.get_result(write), Some(Ok(_))));
    assert_eq!(simulation.arrays[0].iter_plaintexts().count(), 1);
}
