//! A signer drops no value of an array that has not just shown a quorum.

use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::volume::{
    OfferMode, Operation, SectorWrite, VolumeConfig, VolumeError, VolumeState, VolumeStatus, WriteRouting,
};
use ramvault_protocol::{ArrayEvent, ArrayProbe, Slot, Unavailability};

use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation};
use crate::takeover::query_owner;

/// Returns a signer that has all 64 sectors in memory, 32 of each home, and no line.
fn start_filled_signer(keep_volume_in_memory: bool) -> (Simulation, usize) {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        keep_volume_in_memory,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..64);
    (simulation, signer)
}

/// Asks for the permission until `arrays` are idle. The others stay silent.
fn may_drop_values(simulation: &mut Simulation, signer: usize, arrays: &[usize]) -> bool {
    (0..3).any(|_| {
        let is_permitted = simulation.signers[signer].state.poll_permission_to_drop_values(simulation.now);
        simulation.drain_outputs(signer);
        simulation.run_arrays(signer, arrays);
        is_permitted
    })
}

fn get_only_copy_count(simulation: &Simulation, signer: usize) -> u64 {
    simulation.signers[signer].state.get_only_copy_count()
}

#[test]
fn a_close_waits_for_a_home_that_nobody_has_asked_until_that_is_restored() {
    for keep_volume_in_memory in [false, true] {
        let (mut simulation, signer) = start_filled_signer(keep_volume_in_memory);
        assert!(may_drop_values(&mut simulation, signer, &[0, 1]));
        assert!(!may_drop_values(&mut simulation, signer, &[1, CACHE]));
        assert_eq!(get_only_copy_count(&simulation, signer), 32);
        simulation.lose_all_bodies(signer, 0);
        simulation.run_round_trip(signer, 0);
        assert!(!may_drop_values(&mut simulation, signer, &[1, CACHE]), "the restore has not ended");
        assert!(may_drop_values(&mut simulation, signer, &[0, 1, CACHE]));
        simulation.signers[signer].has_crashed = true;
        assert_eq!(simulation.verify_successor().1, []);
    }
}

#[test]
fn a_close_asks_every_array_again_after_an_outage() {
    let (mut simulation, signer) = start_filled_signer(false);
    assert!(!may_drop_values(&mut simulation, signer, &[1]));
    simulation.advance_time(signer, 60 * SECOND);
    assert!(!may_drop_values(&mut simulation, signer, &[0]));
    assert!(may_drop_values(&mut simulation, signer, &[0, 1]));
}

#[test]
fn a_close_waits_for_the_cache_array_but_not_for_a_home_whose_sectors_all_have_lines() {
    let mut simulation = Simulation::new(64, 2, 16, VolumeConfig::default());
    let signer = simulation.attach_signer();
    assert!(may_drop_values(&mut simulation, signer, &[]), "the signer has no value");
    simulation.commit_writes(signer, 0..4);
    assert!(!may_drop_values(&mut simulation, signer, &[0, 1]));
    assert!(may_drop_values(&mut simulation, signer, &[CACHE]));
}

#[test]
fn a_close_does_not_wait_for_a_lost_array() {
    let lost = Unavailability { lost_slots: (0..7).map(Slot).collect(), ..*UNAVAILABILITY };
    for array in [0, CACHE] {
        let (mut simulation, signer) = start_filled_signer(false);
        assert!(!may_drop_values(&mut simulation, signer, &[1]));
        simulation.deliver_event(signer, array, ArrayEvent::Availability(Err(lost)));
        assert!(may_drop_values(&mut simulation, signer, &[1]));
    }
}

#[test]
fn a_memory_shortage_frees_a_silent_home_only_after_its_restore() {
    let (mut simulation, signer) = start_filled_signer(true);
    simulation.signers[signer].state.stop_keeping_volume();
    simulation.drain_outputs(signer);
    simulation.run_arrays(signer, &[1, CACHE]);
    assert_eq!(simulation.signers[signer].state.get_resident_count(), 64);
    simulation.lose_all_bodies(signer, 0);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.signers[signer].state.get_resident_count(), 0);
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn the_read_cache_evicts_no_value_of_a_home_whose_loss_is_not_reported_yet() {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 8,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, simulation.find_sectors(0).into_iter().take(8));
    for sector in simulation.find_sectors(1).into_iter().flat_map(|sector| [sector; 2]) {
        simulation.write(signer, sector);
        simulation.run_arrays(signer, &[1, CACHE]);
    }
    assert_eq!(simulation.signers[signer].state.get_resident_count(), 16);
    simulation.lose_all_bodies(signer, 0);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.signers[signer].state.get_resident_count(), 8);
    assert_eq!(simulation.verify_successor().1, []);
}

/// The cache array's report after a majority seal, whose joiners have no session with the owner yet.
fn report_partly_connected_owner(simulation: &mut Simulation, signer: usize) {
    let probe = ArrayProbe { epoch: 1, is_reachable: true, ..ArrayProbe::default() };
    simulation.signers[signer].connections[CACHE] = Default::default();
    simulation.deliver_event(signer, CACHE, ArrayEvent::Probed(probe));
    simulation.run_all_arrays(signer);
}

#[test]
fn an_unforced_attach_spares_an_owner_that_has_not_reached_the_joiners() {
    let (mut simulation, _) = start_filled_signer(false);
    let config = VolumeConfig { may_fence_signer: false, ..simulation.config.clone() };
    let signer = simulation.add_signer(VolumeState::new(simulation.layout.clone(), config, simulation.now));
    report_partly_connected_owner(&mut simulation, signer);
    assert_eq!(simulation.arrays[CACHE].owner_epoch, 1);
}

#[test]
fn a_forced_attach_spares_a_restoring_owner_that_has_not_reached_the_joiners() {
    let (mut simulation, owner) = start_filled_signer(false);
    simulation.lose_all_bodies(owner, 0);
    simulation.deliver_event(owner, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let unavailable_arrays = query_owner(&mut simulation, owner).unwrap();
    let signer = simulation.start_signer();
    simulation.deliver_event(signer, CACHE, ArrayEvent::OwnerReport { unavailable_arrays });
    report_partly_connected_owner(&mut simulation, signer);
    assert_eq!(simulation.arrays[CACHE].owner_epoch, 1);
}

#[test]
fn a_forced_attach_waits_only_for_a_home_that_it_cannot_use_either() {
    for (is_reachable, expected_epoch) in [(false, 1), (true, 2)] {
        let (mut simulation, owner) = start_filled_signer(false);
        simulation.arrays[CACHE].is_owner_connected = true;
        let unavailable_arrays = query_owner(&mut simulation, owner).unwrap();
        let signer = simulation.start_signer();
        simulation.deliver_event(signer, CACHE, ArrayEvent::OwnerReport { unavailable_arrays });
        let probe = ArrayProbe { is_partitioned: true, ..ArrayProbe::default() };
        simulation.deliver_event(signer, 0, ArrayEvent::Probed(probe));
        simulation.run_arrays(signer, if is_reachable { &[0, 1, CACHE] } else { &[1, CACHE] });
        assert_eq!(simulation.arrays[CACHE].owner_epoch, expected_epoch);
    }
}

/// Returns a successor that has attached every array but home 0.
fn fence_beside_silent_home(simulation: &mut Simulation, owner: usize) -> usize {
    let successor = simulation.start_signer();
    simulation.run_arrays(successor, &[1, CACHE]);
    simulation.read(owner, 0);
    simulation.run_arrays(owner, &[1, CACHE]);
    let expected = VolumeStatus::Failed(VolumeError::Fenced { epoch: 2 });
    assert_eq!(simulation.signers[owner].state.get_status(), &expected);
    successor
}

#[test]
fn a_fenced_signer_restores_a_home_that_it_still_owns() {
    for keep_volume_in_memory in [false, true] {
        let (mut simulation, owner) = start_filled_signer(keep_volume_in_memory);
        fence_beside_silent_home(&mut simulation, owner);
        assert!(!may_drop_values(&mut simulation, owner, &[1, CACHE]));
        assert_eq!(get_only_copy_count(&simulation, owner), 32);
        simulation.lose_all_bodies(owner, 0);
        assert!(may_drop_values(&mut simulation, owner, &[0]));
        simulation.advance_time(owner, Duration::ZERO);
        assert!(simulation.signers[owner].state.is_wiped());
        assert_eq!(simulation.verify_successor().1, []);
    }
}

#[test]
fn a_fenced_signer_wipes_the_other_homes_while_it_keeps_a_silent_one() {
    for keep_volume_in_memory in [false, true] {
        let (mut simulation, owner) = start_filled_signer(keep_volume_in_memory);
        let bodies = [0, 1].map(|home| {
            let (sector, body) = (simulation.find_sectors(home)[0], simulation.create_body());
            let write = SectorWrite { sector, body: Some(body.clone()), expected_version: None };
            simulation.submit(owner, Operation::Write(write));
            body
        });
        simulation.run_all_arrays(owner);
        fence_beside_silent_home(&mut simulation, owner);
        let [silent_count, other_count] = bodies.each_ref().map(Arc::strong_count);
        simulation.advance_time(owner, Duration::ZERO);
        assert_eq!(bodies.each_ref().map(Arc::strong_count), [silent_count, other_count - 1]);
    }
}

#[test]
fn the_copies_of_a_signer_that_is_fenced_during_a_restore_pass_the_version_proof() {
    let mut simulation = Simulation::new(64, 2, 16, VolumeConfig::default());
    let owner = simulation.attach_signer();
    simulation.commit_writes(owner, 0..64);
    (0..=CACHE).for_each(|array| simulation.lose_all_bodies(owner, array));
    let (successor, lost_sectors) = simulation.verify_successor();
    assert_eq!(lost_sectors.len(), 64);
    simulation.commit_writes(successor, [0]);
    simulation.run_all_arrays(owner);
    let copies = simulation.signers[owner].state.take_unrestored_copies();
    assert_eq!((copies.len(), get_only_copy_count(&simulation, owner)), (64, 0));
    simulation.submit(successor, Operation::OfferCopies { copies, mode: OfferMode::Restore });
    simulation.run_all_arrays(successor);
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn a_committed_value_in_memory_stays_readable_after_its_home_is_lost() {
    let (mut simulation, signer) = start_filled_signer(true);
    let sectors = simulation.find_sectors(0);
    simulation.write(signer, sectors[0]);
    simulation.run_confirmations(signer);
    let lost = Unavailability { lost_slots: (0..7).map(Slot).collect(), ..*UNAVAILABILITY };
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Err(lost)));
    let [uncommitted, committed] = [0, 1].map(|index| simulation.read(signer, sectors[index]));
    simulation.run_arrays(signer, &[CACHE]);
    assert!(matches!(simulation.get_result(uncommitted), Some(Err(VolumeError::Unavailable(_)))));
    assert!(matches!(simulation.get_result(committed), Some(Ok(_))));
}

#[test]
fn a_signer_that_starts_to_keep_the_volume_loads_it_and_restores_every_sector() {
    let (mut simulation, _) = start_filled_signer(false);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, 0..8);
    simulation.write(signer, 8);
    simulation.signers[signer].state.start_keeping_volume();
    simulation.drain_outputs(signer);
    simulation.run_all_arrays(signer);
    (0..CACHE).for_each(|home| simulation.lose_all_bodies(signer, home));
    assert_eq!(get_only_copy_count(&simulation, signer), 64);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn repeated_evictions_of_the_same_sectors_do_not_exhaust_the_retention() {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 8,
        max_open_operations: 8,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(0));
    simulation.commit_writes(signer, sectors[..8].iter().copied());
    let other_sectors = simulation.find_sectors(1);
    for round in 0..64 {
        for sector in [sectors[round % 7], other_sectors[round % 32], other_sectors[(round + 16) % 32]] {
            simulation.read(signer, sector);
            simulation.run_arrays(signer, &[1, CACHE]);
        }
    }
    for sector in other_sectors.into_iter().flat_map(|sector| [sector; 2]) {
        simulation.read(signer, sector);
        simulation.run_arrays(signer, &[1, CACHE]);
    }
    simulation.lose_all_bodies(signer, 0);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn a_fenced_signer_restores_a_sector_whose_new_line_has_not_committed() {
    let (mut simulation, owner) = start_filled_signer(true);
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    simulation.write_batch(owner, &sectors);
    fence_beside_silent_home(&mut simulation, owner);
    simulation.lose_all_bodies(owner, 0);
    assert!(may_drop_values(&mut simulation, owner, &[0]));
    assert_eq!(simulation.verify_successor().1, []);
}

#[test]
fn the_offer_has_every_value_beneath_open_writes() {
    for write_routing in [WriteRouting::AlwaysDirect, WriteRouting::Automatic] {
        for stored_count in 0..=2 {
            let mut simulation =
                Simulation::new(64, 2, 16, VolumeConfig { write_routing, ..VolumeConfig::default() });
            let (owner, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
            let array = if write_routing == WriteRouting::AlwaysDirect { 0 } else { CACHE };
            simulation.commit_writes(owner, [sector]);
            for _ in 0..2 {
                simulation.write(owner, sector);
                simulation.run_confirmations(owner);
            }
            assert_eq!(simulation.signers[owner].connections[array].ordered_commands.len(), 2);
            // The seal keeps only the first writes, and the owner's rewrite comes too late.
            let cell_count = simulation.arrays[array].cells.len() as u32;
            simulation.seal_array(owner, array, stored_count, 0..cell_count);
            let (successor, lost_sectors) = simulation.verify_successor();
            assert_eq!(lost_sectors, [sector]);
            simulation.read(owner, sector);
            simulation.run_all_arrays(owner);
            let copies = simulation.signers[owner].state.take_unrestored_copies();
            simulation.submit(successor, Operation::OfferCopies { copies, mode: OfferMode::Restore });
            simulation.run_all_arrays(successor);
            assert_eq!(
                simulation.verify_successor().1,
                [],
                "{write_routing:?}, {stored_count} stored writes"
            );
        }
    }
}

/// Returns a signer whose only body lies beneath an open discard, with the discard's sector and array.
fn open_discard_of_only_body(write_routing: WriteRouting) -> (Simulation, usize, u64, usize) {
    let mut simulation =
        Simulation::new(64, 2, 16, VolumeConfig { write_routing, ..VolumeConfig::default() });
    let (owner, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
    let array = if write_routing == WriteRouting::AlwaysDirect { 0 } else { CACHE };
    simulation.commit_writes(owner, [sector]);
    simulation.submit(owner, Operation::Write(SectorWrite { sector, body: None, expected_version: None }));
    simulation.run_confirmations(owner);
    assert_eq!(simulation.signers[owner].connections[array].ordered_commands.len(), 1);
    (simulation, owner, sector, array)
}

#[test]
fn the_offer_has_the_value_beneath_an_open_discard() {
    for write_routing in [WriteRouting::AlwaysDirect, WriteRouting::Automatic] {
        let (mut simulation, owner, sector, array) = open_discard_of_only_body(write_routing);
        let cell_count = simulation.arrays[array].cells.len() as u32;
        simulation.seal_array(owner, array, 0, 0..cell_count);
        let (successor, lost_sectors) = simulation.verify_successor();
        assert_eq!(lost_sectors, [sector]);
        simulation.read(owner, sector);
        simulation.run_all_arrays(owner);
        let copies = simulation.signers[owner].state.take_unrestored_copies();
        simulation.submit(successor, Operation::OfferCopies { copies, mode: OfferMode::Restore });
        simulation.run_all_arrays(successor);
        assert_eq!(simulation.verify_successor().1, [], "{write_routing:?}");
    }
}

#[test]
fn a_close_waits_for_the_array_of_an_open_discard() {
    for write_routing in [WriteRouting::AlwaysDirect, WriteRouting::Automatic] {
        let (mut simulation, owner, ..) = open_discard_of_only_body(write_routing);
        assert!(!may_drop_values(&mut simulation, owner, &[1]), "{write_routing:?}");
        assert_eq!(get_only_copy_count(&simulation, owner), 1);
        assert!(may_drop_values(&mut simulation, owner, &[0, 1, CACHE]));
    }
}

#[test]
fn a_fenced_signer_finishes_an_open_discard_in_a_home_that_it_still_owns() {
    let (mut simulation, owner, ..) = open_discard_of_only_body(WriteRouting::AlwaysDirect);
    fence_beside_silent_home(&mut simulation, owner);
    let cell_count = simulation.arrays[0].cells.len() as u32;
    simulation.seal_array(owner, 0, 0, 0..cell_count);
    assert_eq!(get_only_copy_count(&simulation, owner), 1);
    assert!(may_drop_values(&mut simulation, owner, &[0]));
    assert_eq!(simulation.verify_successor().1, []);
}
