//! One scripted schedule for each of the signer's rules around lost bodies and missing headers.

use std::time::Duration;

use ramvault_protocol::ArrayEvent;
use ramvault_protocol::volume::{Operation, SectorWrite, VolumeConfig, VolumeError, WriteRouting};

use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation, create_simulation};

fn set_available(simulation: &mut Simulation, signer: usize, array: usize, is_available: bool) {
    simulation.deliver_event(
        signer,
        array,
        ArrayEvent::Availability(is_available.then_some(()).ok_or(*UNAVAILABILITY)),
    );
}

fn crash_signer_and_lose_lines(simulation: &mut Simulation, signer: usize) {
    simulation.signers[signer].has_crashed = true;
    simulation.lose_all_bodies(signer, CACHE);
}

/// Returns a sector of home 1 whose line has lost its body, and whose home has a copy.
fn create_lost_line_with_home_copy() -> (Simulation, u64) {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(1)[0]);
    simulation.commit_writes(signer, [sector]);
    set_available(&mut simulation, signer, CACHE, false);
    simulation.run_arrays(signer, &[1]);
    crash_signer_and_lose_lines(&mut simulation, signer);
    (simulation, sector)
}

#[test]
fn a_live_signer_restores_its_lines_without_the_homes() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..8);
    let open_batch = simulation.write_batch(signer, &[7, 8]);
    simulation.lose_all_bodies(signer, CACHE);
    assert!(matches!(simulation.get_result(open_batch), Some(Err(VolumeError::OutcomeUnknown(_)))));
    assert!(!simulation.signers[signer].state.is_idle());
    let later_write = simulation.write(signer, 0);
    simulation.run_arrays(signer, &[CACHE]);
    simulation.get_written_version(later_write);
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn committed_lines_reach_their_homes_before_the_cache_array_serves_again() {
    for is_sealed in [false, true] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let signer = simulation.attach_signer();
        // The second outage must not rely on the copies of the first.
        for _ in 0..2 {
            set_available(&mut simulation, signer, CACHE, true);
            simulation.commit_writes(signer, 0..8);
            match is_sealed {
                true => simulation.lose_all_bodies(signer, CACHE),
                false => set_available(&mut simulation, signer, CACHE, false),
            }
            simulation.run_arrays(signer, &[0, 1]);
        }
        crash_signer_and_lose_lines(&mut simulation, signer);
        assert_eq!(simulation.verify_successor().1, []);
        assert!((0..8).all(|sector| simulation.arrays[CACHE].has_body(simulation.find_cell(sector).1)));
    }
}

#[test]
fn an_older_home_copy_does_not_replace_a_lost_batch() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..4);
    simulation.write_batch(signer, &[1, 2]);
    set_available(&mut simulation, signer, CACHE, false);
    simulation.run_arrays(signer, &[0, 1]);
    crash_signer_and_lose_lines(&mut simulation, signer);
    let (successor, lost_sectors) = simulation.verify_successor();
    assert_eq!(lost_sectors, [1, 2]);
    simulation.commit_writes(successor, [1]);
    assert_eq!(simulation.verify_successor().1, [2]);
}

#[test]
fn no_home_gets_a_sector_of_an_uncommitted_batch() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [1]);
    simulation.write_batch(signer, &[1, 2]);
    set_available(&mut simulation, signer, CACHE, false);
    simulation.run_arrays(signer, &[0, 1]);
    assert_eq!(
        &simulation.checker.read_home_copy(&simulation.arrays, 1),
        simulation.checker.get_current_value(1)
    );
}

#[test]
fn a_write_during_a_version_proof_is_not_replaced_by_the_copy() {
    let (mut simulation, sector) = create_lost_line_with_home_copy();
    let successor = simulation.start_signer();
    simulation.run_arrays(successor, &[CACHE]);
    simulation.run_arrays(successor, &[0, 1]);
    simulation.run_arrays(successor, &[CACHE]);
    assert_eq!(
        simulation.signers[successor].connections[1].unordered_commands.len(),
        1,
        "the copy is being read"
    );
    let write = simulation.write(successor, sector);
    simulation.run_all_arrays(successor);
    assert_eq!(simulation.read_all_sectors(successor), []);
    assert_eq!(simulation.checker.get_current_value(sector).version, simulation.get_written_version(write));
}

#[test]
fn a_line_is_not_reported_lost_before_its_home_has_answered() {
    let (mut simulation, sector) = create_lost_line_with_home_copy();
    let successor = simulation.start_signer();
    simulation.run_arrays(successor, &[0, CACHE]);
    let expired_read = simulation.read(successor, sector);
    simulation.run_arrays(successor, &[0, CACHE]);
    simulation.advance_time(successor, 6 * SECOND);
    assert!(matches!(simulation.get_result(expired_read), Some(Err(VolumeError::Unavailable(_)))));
    let read = simulation.read(successor, sector);
    simulation.run_arrays(successor, &[0, CACHE]);
    simulation.run_all_arrays(successor);
    assert!(matches!(simulation.get_result(read), Some(Ok(_))));
}

#[test]
fn a_write_back_that_is_open_at_the_seal_of_its_home_frees_no_line() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    simulation.write_batch(signer, &sectors);
    simulation.write(signer, sectors[0]);
    simulation.run_arrays(signer, &[CACHE]);
    simulation.lose_all_bodies(signer, 0);
    // The signer hears of the commit, and crashes before any later command reaches the home.
    for event in std::mem::take(&mut simulation.signers[signer].connections[0].events) {
        simulation.deliver_event(signer, 0, event);
    }
    simulation.run_arrays(signer, &[CACHE]);
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn a_direct_write_that_is_open_at_the_seal_is_restored_without_a_read_cache() {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 0,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let signer = simulation.attach_signer();
    simulation.write(signer, simulation.find_sectors(0)[0]);
    simulation.run_confirmations(signer);
    simulation.lose_all_bodies(signer, 0);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn a_recovered_home_loses_only_the_data_that_no_line_and_no_memory_has() {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 4,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let (predecessor, sectors) = (simulation.attach_signer(), simulation.find_sectors(0));
    let [lost, cached, with_line, discarded, open] = [0, 1, 2, 3, 4].map(|index| sectors[index]);
    simulation.commit_writes(predecessor, [lost, cached, with_line, discarded, open]);
    simulation.write_batch(predecessor, &[with_line, simulation.find_sectors(1)[0]]);
    simulation.submit(
        predecessor,
        Operation::Write(SectorWrite { sector: discarded, body: None, expected_version: None }),
    );
    simulation.run_all_arrays(predecessor);

    let signer = simulation.attach_signer();
    simulation.read(signer, cached);
    simulation.run_all_arrays(signer);
    simulation.write(signer, open);
    simulation.run_confirmations(signer);
    set_available(&mut simulation, signer, 0, false);
    // These reads cycle through the whole read cache.
    for sector in simulation.find_sectors(1).into_iter().flat_map(|sector| [sector; 2]) {
        simulation.read(signer, sector);
        simulation.run_arrays(signer, &[1, CACHE]);
    }
    simulation.lose_all_bodies(signer, 0);
    set_available(&mut simulation, signer, 0, true);
    simulation.run_all_arrays(signer);
    assert!(simulation.signers[signer].state.get_resident_count() <= 4 + simulation.get_used_line_count());
    assert_eq!(Vec::from_iter(simulation.arrays[0].lost_bodies.range(..5)), [&0]);
    assert_eq!(simulation.verify_successor().1, [lost]);
}

#[test]
fn a_signer_with_the_volume_in_memory_restores_every_sector_even_without_headers() {
    let mut simulation =
        Simulation::new(512, 2, 16, VolumeConfig { keep_volume_in_memory: true, ..VolumeConfig::default() });
    let predecessor = simulation.attach_signer();
    simulation.commit_writes(predecessor, 0..500);
    let signer = simulation.attach_signer();
    simulation.arrays[1].headerless_cells.extend(0..256);
    (0..=CACHE).for_each(|array| simulation.lose_all_bodies(signer, array));
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.verify_successor().1, []);
}

/// Returns a signer that has just heard that none of 1,000 written sectors has a header.
fn start_backfill() -> (Simulation, usize) {
    let mut simulation = Simulation::new(1_024, 2, 16, VolumeConfig::default());
    let predecessor = simulation.attach_signer();
    simulation.commit_writes(predecessor, 0..1_000);
    let signer = simulation.attach_signer();
    assert_eq!(simulation.get_counters(signer).rewrite_count, 0);
    for array in (0..=CACHE).rev() {
        simulation.arrays[array].headerless_cells.extend(0..512);
        simulation.report_headerless_sectors(signer, array);
    }
    (simulation, signer)
}

#[test]
fn each_headerless_sector_gets_its_header_once() {
    let (mut simulation, signer) = start_backfill();
    let cell_count = simulation.arrays.iter().flat_map(|array| array.iter_plaintexts()).count();
    for _ in 0..2 {
        simulation.run_all_arrays(signer);
        assert_eq!(simulation.get_counters(signer).rewrite_count, cell_count as u64);
        assert_eq!(simulation.signers[signer].state.get_backfill_count(), 3);
        (0..=CACHE).for_each(|array| simulation.report_header_quorum(signer, array));
        assert_eq!(simulation.signers[signer].state.get_backfill_count(), 0);
        (0..=CACHE).for_each(|array| simulation.report_headerless_sectors(signer, array));
    }
    assert_eq!(simulation.signers[signer].state.get_resident_count(), simulation.get_used_line_count());
}

#[test]
fn an_array_counts_toward_the_backfill_until_a_quorum_reports_every_header() {
    let mut simulation = Simulation::new(1_024, 2, 16, VolumeConfig::default());
    let signer = simulation.attach_signer();
    for (array, expected) in [(CACHE, 1_024), (0, 512), (1, 0)] {
        simulation.report_header_quorum(signer, array);
        assert_eq!(simulation.signers[signer].state.get_backfill_count(), expected);
    }
}

#[test]
fn an_open_cold_read_does_not_starve_a_backfill() {
    let mut simulation = Simulation::new(1_024, 1, 16, VolumeConfig::default());
    let predecessor = simulation.attach_signer();
    simulation.commit_writes(predecessor, 0..1_000);
    let signer = simulation.attach_signer();
    simulation.report_header_quorum(signer, 1);
    simulation.arrays[0].headerless_cells.extend(0..1_024);
    simulation.submit(signer, Operation::Read { sector: 500 });
    simulation.advance_time(signer, Duration::from_millis(100));
    simulation.report_headerless_sectors(signer, 0);
    simulation.submit(signer, Operation::Read { sector: 501 });
    assert_eq!(simulation.signers[signer].state.get_backfill_count(), 896);
}

#[test]
fn a_backfill_starts_one_batch_per_interval_while_a_caller_has_an_open_operation() {
    let (mut simulation, signer) = start_backfill();
    simulation.begin_update(signer, 0);
    for expected in [1_024, 896, 768] {
        simulation.run_all_arrays(signer);
        simulation.report_header_quorum(signer, CACHE);
        assert_eq!(simulation.signers[signer].state.get_backfill_count(), expected);
        simulation.advance_time(signer, Duration::from_millis(20));
        simulation.read(signer, 0);
    }
}

/// An exception to the promise of atomic batches (`docs/promises.md`).
#[test]
#[should_panic(expected = "only a part of the batch is readable")]
fn a_fourth_loss_keeps_all_sectors_of_a_batch_or_none() {
    let mut simulation = Simulation::new(64, 2, 16, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.write_batch(signer, &[0, 1]);
    simulation.run_all_arrays(signer);
    simulation.signers[signer].has_crashed = true;
    let (array, index) = simulation.find_cell(0);
    simulation.seal_array(signer, array, 0, [index]);
    assert_ne!(simulation.verify_successor().1, [0], "only a part of the batch is readable");
}

/// An exception to the same promise: the input of an update can be an open write.
#[test]
#[should_panic(expected = "the function saw a value that never committed")]
fn the_function_of_an_update_sees_only_values_that_commit() {
    let mut simulation = Simulation::new(64, 2, 16, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [0]);
    simulation.write(signer, 0);
    let update = simulation.begin_update(signer, 0);
    let input_version = simulation.get_update_input(update).map(|value| value.version);
    simulation.signers[signer].has_crashed = true;
    simulation.verify_successor();
    let version = simulation.checker.get_current_value(0).version;
    assert!(
        input_version.is_none_or(|input| input == version),
        "the function saw a value that never committed"
    );
}

/// The schedule of seed 27021997621 on 5397e833.
#[test]
fn a_write_goes_to_its_home_if_lost_sectors_have_every_line() {
    for write_routing in [WriteRouting::Automatic, WriteRouting::AlwaysCache] {
        let mut simulation =
            Simulation::new(8, 1, 2, VolumeConfig { write_routing, ..VolumeConfig::default() });
        let signer = simulation.attach_signer();
        simulation.write_batch(signer, &[0, 1]);
        simulation.signers[signer].has_crashed = true;
        simulation.lose_all_bodies(signer, simulation.layout.cache_array());
        let successor = simulation.attach_signer();
        for sectors in [&[2][..], &[3, 4]] {
            let write = simulation.write_batch(successor, sectors);
            simulation.run_all_arrays(successor);
            let result = simulation.get_result(write);
            assert!(
                matches!(result, Some(Ok(_))),
                "{write_routing:?}: the write of {sectors:?} gave {result:?}"
            );
        }
        assert_eq!(simulation.verify_successor().1, [0, 1]);
    }
}

/// Open bug: journal/bugs/lost-sectors-kept-every-line.md.
#[test]
#[should_panic(expected = "the batch gets no line")]
fn a_batch_across_homes_commits_although_lost_sectors_have_every_line() {
    let mut simulation = Simulation::new(16, 2, 2, VolumeConfig::default());
    let (signer, sectors) = (simulation.attach_signer(), [0, 1].map(|home| simulation.find_sectors(home)));
    simulation.write_batch(signer, &[sectors[0][0], sectors[1][0]]);
    crash_signer_and_lose_lines(&mut simulation, signer);
    let (successor, lost_sectors) = simulation.verify_successor();
    assert_eq!(lost_sectors.len(), 2);
    let batch = simulation.write_batch(successor, &[sectors[0][1], sectors[1][1]]);
    simulation.run_all_arrays(successor);
    assert!(matches!(simulation.get_result(batch), Some(Ok(_))), "the batch gets no line");
}
