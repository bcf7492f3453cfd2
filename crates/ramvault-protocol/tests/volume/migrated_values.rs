//! The target of an online migration takes over the values that its source had in memory.

use std::sync::Arc;

use ramvault_protocol::volume::{
    ExportCommand, MigratedValues, Operation, Outcome, SectorValue, VolumeConfig, VolumeError, WriteRouting,
};
use ramvault_protocol::{ArrayEvent, Slot, Unavailability};

use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation};

/// The adoption of a kept volume takes three steps.
const CAPACITY: u64 = 3000;
const LAST_SECTOR: u64 = CAPACITY - 1;

fn start_source(keep_volume_in_memory: bool) -> (Simulation, usize) {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        keep_volume_in_memory,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(CAPACITY, 2, 16, config);
    let source = simulation.attach_signer();
    simulation.commit_writes(source, 0..CAPACITY);
    (simulation, source)
}

fn run_export_command(simulation: &mut Simulation, signer: usize, command: ExportCommand) {
    simulation.signers[signer].state.submit(simulation.now, Operation::Export(command), usize::MAX);
    simulation.signers[signer].state.poll_completion().unwrap();
}

/// The model has no retirement, which fails the volume as a fencing does. A repeat has no effect.
fn end_frozen_source(simulation: &mut Simulation, source: usize) {
    for command in [ExportCommand::Start, ExportCommand::Pause { timeout: SECOND }, ExportCommand::Freeze] {
        run_export_command(simulation, source, command);
    }
    simulation.deliver_event(source, CACHE, ArrayEvent::Fenced { epoch: 2 });
}

fn report_lost_home(simulation: &mut Simulation, signer: usize) {
    let lost = Unavailability { lost_slots: (0..7).map(Slot).collect(), ..*UNAVAILABILITY };
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Err(lost)));
}

/// Returns a second signer of the same arrays, which stand in for a verified copy. It has loaded nothing.
fn start_target(simulation: &mut Simulation, source: usize) -> (usize, Box<MigratedValues>) {
    end_frozen_source(simulation, source);
    let values = simulation.signers[source].state.take_migrated_values().unwrap();
    simulation.signers[source].has_crashed = true;
    simulation.config.keep_volume_in_memory = false;
    (simulation.attach_signer(), values)
}

fn read_value(simulation: &mut Simulation, signer: usize, sector: u64) -> SectorValue {
    let read = simulation.read(signer, sector);
    simulation.run_arrays(signer, &[CACHE]);
    match simulation.get_result(read) {
        Some(Ok(Outcome::Read(value))) => value.clone(),
        result => panic!("sector {sector} is not in memory: {result:?}"),
    }
}

#[test]
fn a_majority_seal_just_after_a_cutover_loses_no_sector() {
    for keep_volume_in_memory in [false, true] {
        let (mut simulation, source) = start_source(keep_volume_in_memory);
        let (target, values) = start_target(&mut simulation, source);
        simulation.signers[target].state.adopt_migrated_values(values);
        simulation.lose_all_bodies(target, 0);
        simulation.run_all_arrays(target);
        simulation.signers[target].has_crashed = true;
        assert_eq!(simulation.verify_successor().1, []);
    }
}

#[test]
fn a_close_or_a_successor_just_after_a_cutover_counts_every_adopted_value() {
    for is_fenced in [false, true] {
        let (mut simulation, source) = start_source(true);
        let (target, values) = start_target(&mut simulation, source);
        let state = &mut simulation.signers[target].state;
        state.adopt_migrated_values(values);
        if is_fenced {
            state.handle_event(simulation.now, CACHE, ArrayEvent::Fenced { epoch: 9 });
        }
        assert!(!state.poll_permission_to_drop_values(simulation.now));
        assert_eq!(state.get_only_copy_count(), CAPACITY);
    }
}

#[test]
fn a_later_step_of_an_adoption_replaces_no_write() {
    let (mut simulation, source) = start_source(true);
    let (target, values) = start_target(&mut simulation, source);
    simulation.signers[target].state.adopt_migrated_values(values);
    let write = simulation.write(target, LAST_SECTOR);
    let home = simulation.layout.locate_sector(LAST_SECTOR).unwrap().home;
    simulation.run_arrays(target, &[home, CACHE]);
    simulation.advance_time(target, SECOND);
    assert_eq!(simulation.signers[target].state.get_resident_count() as u64, CAPACITY);
    assert_eq!(
        read_value(&mut simulation, target, LAST_SECTOR).version,
        simulation.get_written_version(write)
    );
}

#[test]
fn wait_erased_wipes_a_value_that_is_yet_to_be_adopted() {
    let (mut simulation, source) = start_source(true);
    let value = read_value(&mut simulation, source, LAST_SECTOR);
    let body = value.content.get_body().unwrap();
    let (target, values) = start_target(&mut simulation, source);
    simulation.signers[target].state.adopt_migrated_values(values);
    let write = simulation.write(target, LAST_SECTOR);
    simulation.run_all_arrays(target);
    let version = simulation.get_written_version(write);
    let erasure = simulation.submit(target, Operation::WaitErased { sector: LAST_SECTOR, version });
    simulation.run_all_arrays(target);
    assert_eq!(simulation.get_result(erasure), Some(&Ok::<_, VolumeError>(Outcome::Erased)));
    // The model has references too. The remaining steps would drop the signer's.
    let reference_count = Arc::strong_count(body);
    simulation.advance_time(target, SECOND);
    assert_eq!(Arc::strong_count(body), reference_count, "the signer has kept the erased body");
}

#[test]
fn the_committed_values_of_a_lost_home_reach_the_target() {
    for (keep_volume_in_memory, is_lost_in_cutover) in [(false, false), (true, false), (true, true)] {
        let (mut simulation, source) = start_source(keep_volume_in_memory);
        let uncommitted_sector = simulation.find_sectors(0)[0];
        simulation.write(source, uncommitted_sector);
        simulation.run_arrays(source, &[CACHE]);
        simulation.advance_time(source, 60 * SECOND);
        if is_lost_in_cutover {
            end_frozen_source(&mut simulation, source);
        }
        report_lost_home(&mut simulation, source);
        end_frozen_source(&mut simulation, source);
        simulation.advance_time(source, SECOND);
        let (target, values) = start_target(&mut simulation, source);
        simulation.signers[target].state.adopt_migrated_values(values);
        simulation.advance_time(target, SECOND);
        assert_eq!(simulation.signers[target].state.get_resident_count() as u64, CAPACITY - 1);
    }
}

#[test]
fn a_failed_cutover_wipes_the_values_of_a_lost_home() {
    let (mut simulation, source) = start_source(true);
    report_lost_home(&mut simulation, source);
    end_frozen_source(&mut simulation, source);
    assert_eq!(simulation.signers[source].state.get_only_copy_count(), CAPACITY / 2);
    run_export_command(&mut simulation, source, ExportCommand::End);
    simulation.drain_outputs(source);
    simulation.run_arrays(source, &[1]);
    simulation.advance_time(source, SECOND);
    assert!(simulation.signers[source].state.is_wiped());
}
