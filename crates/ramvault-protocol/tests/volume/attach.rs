//! The check before fencing, and attaching while homes are lost.

use ramvault_protocol::volume::{
    ArrayName, Outcome, UnavailableCause, VolumeConfig, VolumeError, VolumeState, VolumeStatus, WriteRouting,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayProbe, Lifecycle, Slot, Unavailability, VolumeId};

use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation, create_simulation};

pub fn create_loss_event() -> ArrayEvent {
    ArrayEvent::Availability(Err(Unavailability {
        lost_slots: (0..7).map(Slot).collect(),
        ..*UNAVAILABILITY
    }))
}

/// Returns the owner, which its members report as connected, and a standby that has sent only its probes.
fn start_owner_and_standby(simulation: &mut Simulation) -> (usize, usize) {
    let owner = simulation.attach_signer();
    simulation.arrays.iter_mut().for_each(|array| array.is_owner_connected = true);
    (owner, simulation.start_signer())
}

#[track_caller]
fn assert_write_commits(simulation: &mut Simulation, signer: usize, home: usize, arrays: &[usize]) {
    let write = simulation.write(signer, simulation.find_sectors(home)[0]);
    simulation.run_arrays(signer, arrays);
    simulation.get_written_version(write);
}

#[test]
fn a_standby_that_misses_a_home_does_not_fence_a_connected_signer() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let (owner, standby) = start_owner_and_standby(&mut simulation);
    let all_arrays = Vec::from_iter(0..simulation.arrays.len());
    let reached = Vec::from_iter(all_arrays.iter().copied().filter(|&array| array != 1));
    simulation.deliver_event(standby, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.run_arrays(standby, &reached);
    simulation.advance_time(standby, 9 * SECOND);
    simulation.run_arrays(standby, &reached);

    let cause = UnavailableCause::Array { array: ArrayName::Home(1), cause: *UNAVAILABILITY };
    let expected = VolumeStatus::Failed(VolumeError::Unavailable(cause));
    assert_eq!(simulation.signers[standby].state.get_status(), &expected);
    assert!(simulation.arrays.iter().all(|array| array.owner_epoch == 1));
    assert_write_commits(&mut simulation, owner, 1, &all_arrays);
}

#[test]
fn a_home_that_no_signer_can_attach_does_not_hold_a_standby_back() {
    let partition = ArrayEvent::Probed(ArrayProbe { is_partitioned: true, ..ArrayProbe::default() });
    for event in [create_loss_event(), partition] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let (_, standby) = start_owner_and_standby(&mut simulation);
        simulation.run_arrays(standby, &[0, CACHE]);
        assert_eq!(simulation.arrays[CACHE].owner_epoch, 1);
        simulation.deliver_event(standby, 1, event);
        assert_write_commits(&mut simulation, standby, 0, &[0, CACHE]);
    }
}

#[test]
fn a_silent_home_does_not_delay_the_successor_of_a_dead_signer() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    simulation.attach_signer();
    let successor = simulation.start_signer();
    assert_write_commits(&mut simulation, successor, 0, &[0, CACHE]);
}

#[test]
fn a_probe_reports_the_owner_and_sends_nothing_else() {
    let layout = create_simulation(WriteRouting::Automatic).layout;
    let mut state = VolumeState::<()>::new_probe(layout, VolumeConfig::default(), SECOND);
    let probe = ArrayProbe {
        epoch: 7,
        is_reachable: true,
        is_owner_connected: true,
        has_peer_quorum: Some(true),
        ..ArrayProbe::default()
    };
    state.handle_event(SECOND, CACHE, ArrayEvent::Probed(probe));
    state.handle_event(SECOND, 0, ArrayEvent::Probed(probe));
    assert_eq!(state.get_status(), &VolumeStatus::Attaching);
    state.handle_event(SECOND, 1, create_loss_event());
    let VolumeStatus::Probed(report) = state.get_status().clone() else { panic!("{:?}", state.get_status()) };
    assert_eq!((report.epoch, report.is_signer_connected), (7, true));
    assert_eq!(report.unavailable_arrays, [ArrayName::Home(1)]);
    assert!(std::iter::from_fn(|| state.poll_command()).all(|(_, command)| matches!(
        command,
        ArrayCommand::Probe | ArrayCommand::CheckPeers | ArrayCommand::QueryOwner
    )));
}

#[test]
fn lost_homes_cannot_pin_every_line() {
    let config = VolumeConfig { write_routing: WriteRouting::AlwaysCache, ..VolumeConfig::default() };
    let (mut simulation, cache) = (Simulation::new(1024, 4, 256, config), 4);
    let signer = simulation.attach_signer();
    // Homes 0 to 2 fail silently, and their lines are never written back.
    for sector in (0..3).flat_map(|home| simulation.find_sectors(home)).collect::<Vec<_>>() {
        simulation.write(signer, sector);
        simulation.run_arrays(signer, &[cache]);
    }
    assert_eq!(simulation.signers[signer].state.get_dirty_count(), 256 - 32);
    for sectors in simulation.find_sectors(3).chunks(32) {
        let batch = simulation.write_batch(signer, sectors);
        simulation.run_arrays(signer, &[3, cache]);
        simulation.get_written_version(batch);
    }
}

#[test]
fn an_operation_that_waits_for_its_home_fails_as_soon_as_the_home_is_lost() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.start_signer();
    simulation.run_arrays(signer, &[0, CACHE]);
    let read = simulation.read(signer, simulation.find_sectors(1)[0]);
    assert_eq!(simulation.get_result(read), None);
    simulation.deliver_event(signer, 1, create_loss_event());
    assert!(
        matches!(simulation.get_result(read), Some(Err(VolumeError::Unavailable(cause))) if cause.is_lost())
    );
}

#[test]
fn a_write_that_the_cache_array_acknowledged_is_readable_although_its_home_is_lost() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let mut signer = simulation.attach_signer();
    let sectors = simulation.find_sectors(1);
    assert_write_commits(&mut simulation, signer, 1, &[CACHE]);
    let expected = simulation.checker.get_current_value(sectors[0]).clone();
    for _ in 0..2 {
        simulation.deliver_event(signer, 1, create_loss_event());
        let [with_line, without_line] = [0, 1].map(|index| simulation.read(signer, sectors[index]));
        let write = simulation.write(signer, sectors[0]);
        simulation.run_arrays(signer, &[CACHE]);
        assert_eq!(simulation.get_result(with_line), Some(&Ok(Outcome::Read(expected.clone()))));
        for record in [without_line, write] {
            assert!(
                matches!(simulation.get_result(record), Some(Err(VolumeError::Unavailable(cause))) if cause.is_lost())
            );
        }
        signer = simulation.start_signer();
        simulation.run_arrays(signer, &[0, CACHE]);
    }
}

#[test]
fn the_timeout_of_a_read_that_needs_no_home_is_no_loss() {
    for write_routing in [WriteRouting::AlwaysCache, WriteRouting::AlwaysDirect] {
        let mut simulation = create_simulation(write_routing);
        let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(1)[0]);
        let write = simulation.write(signer, sector);
        let arrays: &[usize] =
            if write_routing == WriteRouting::AlwaysCache { &[CACHE] } else { &[1, CACHE] };
        simulation.run_arrays(signer, arrays);
        simulation.get_written_version(write);
        simulation.deliver_event(signer, 1, create_loss_event());
        let read = simulation.read(signer, sector);
        simulation.advance_time(signer, 2 * VolumeConfig::default().operation_timeout);
        let result = simulation.get_result(read);
        assert!(
            matches!(result, Some(Err(VolumeError::Unavailable(cause))) if !cause.is_lost()),
            "{write_routing:?}: {result:?}"
        );
        let read = simulation.read(signer, sector);
        simulation.run_arrays(signer, &[CACHE]);
        assert!(matches!(simulation.get_result(read), Some(Ok(Outcome::Read(_)))));
    }
}

#[test]
fn a_lost_home_cannot_pin_every_line_of_64() {
    let mut simulation = Simulation::new(1024, 2, 64, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation.write_batch(signer, &simulation.find_sectors(0)[..64]);
    simulation.deliver_event(signer, 0, create_loss_event());
    let batch = simulation.write_batch(signer, &simulation.find_sectors(1)[..2]);
    simulation.run_arrays(signer, &[1, CACHE]);
    assert!(matches!(simulation.get_result(batch), Some(Ok(_))), "a lost home has every line");
}

#[test]
fn an_attach_that_times_out_after_fencing_is_not_unavailable() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let standby = start_label_reads(&mut simulation);
    simulation.advance_time(standby, 9 * SECOND);
    let status = simulation.signers[standby].state.get_status();
    assert!(
        !matches!(status, VolumeStatus::Failed(VolumeError::Unavailable(_))),
        "the attach has fenced the owner, but reports no effect"
    );
}

const IMPORTING: Lifecycle = Lifecycle::Importing { source: VolumeId(ramvault_protocol::ArrayId([1; 32])) };

#[test]
fn a_standby_does_not_fence_a_signer_that_is_still_activating_a_home() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let (_, standby) = start_owner_and_standby(&mut simulation);
    let probe = ArrayProbe {
        is_reachable: true,
        has_peer_quorum: Some(true),
        lifecycle: IMPORTING,
        ..Default::default()
    };
    simulation.deliver_event(standby, 1, ArrayEvent::Probed(probe));
    simulation.run_arrays(standby, &[0, CACHE]);
    assert_eq!(simulation.arrays[CACHE].owner_epoch, 1, "the signer was fenced");
    assert_write_commits(&mut simulation, standby, 1, &[0, 1, CACHE]);
}

#[test]
fn an_attach_that_meets_an_importing_home_after_fencing_succeeds_without_it() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let standby = start_label_reads(&mut simulation);
    simulation.deliver_event(standby, 1, ArrayEvent::WrongLifecycle(IMPORTING));
    assert_write_commits(&mut simulation, standby, 0, &[0, CACHE]);
}

#[test]
fn an_attach_ends_at_its_timeout_although_labels_arrive() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let standby = start_label_reads(&mut simulation);
    simulation.advance_time(standby, 7 * SECOND);
    simulation.signers[standby].connections[CACHE].unordered_commands.truncate(1);
    simulation.run_round_trip(standby, CACHE);
    simulation.advance_time(standby, 7 * SECOND);
    let status = simulation.signers[standby].state.get_status();
    assert_ne!(status, &VolumeStatus::Attaching, "the attach has outlasted attach_timeout");
}

/// Returns a standby that has fenced the owner, and has read no label yet.
fn start_label_reads(simulation: &mut Simulation) -> usize {
    let (_, standby) = start_owner_and_standby(simulation);
    for array in [0, 1, CACHE].repeat(10) {
        simulation.run_round_trip(standby, array);
        if simulation.arrays[CACHE].owner_epoch == 2 {
            return standby;
        }
    }
    panic!("the standby did not fence the owner");
}

#[test]
fn calls_wait_for_the_labels_that_an_attach_has_left_unread() {
    let config = VolumeConfig { max_open_line_reads: 1, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 2, 16, config);
    simulation.arrays[CACHE].can_scan_labels = false;
    let owner = simulation.attach_signer();
    simulation.commit_writes(owner, [5]);
    let signer = simulation.start_signer();
    for _ in 0..9 {
        (0..=CACHE).for_each(|array| _ = simulation.run_round_trip(signer, array));
        simulation.advance_time(signer, SECOND);
    }
    assert_eq!(simulation.signers[signer].state.get_status(), &VolumeStatus::Serving { epoch: 2 });
    let read = simulation.read(signer, 5);
    simulation.run_arrays(signer, &[0, 1]);
    simulation.run_round_trip(signer, CACHE);
    assert_eq!(simulation.get_result(read), None);
    simulation.run_all_arrays(signer);
    assert_eq!(
        simulation.get_result(read),
        Some(&Ok(Outcome::Read(simulation.checker.get_current_value(5).clone())))
    );
}

/// Home 0 gets 63 of the 64 lines and is lost. Then a batch writes one sector for each of `homes`.
fn assert_batch_commits_beside_a_lost_home(homes: [usize; 2]) {
    let mut simulation = Simulation::new(1024, 3, 64, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation
        .write_batch(signer, &[&simulation.find_sectors(0)[..63], &simulation.find_sectors(1)[..1]].concat());
    simulation.deliver_event(signer, 0, create_loss_event());
    let batch =
        simulation.write_batch(signer, &[0, 1].map(|index| simulation.find_sectors(homes[index])[index + 1]));
    simulation.run_arrays(signer, &[1, 2, 3]);
    assert!(matches!(simulation.get_result(batch), Some(Ok(_))), "a lost home has the lines");
}

#[test]
fn a_batch_within_one_home_needs_no_line() {
    assert_batch_commits_beside_a_lost_home([1, 1]);
}

/// Open: `journal/bugs/small-cache-reserves-no-lines.md`.
#[test]
#[should_panic(expected = "a lost home has the lines")]
fn a_batch_across_homes_commits_although_a_lost_home_has_63_of_64_lines() {
    assert_batch_commits_beside_a_lost_home([1, 2]);
}

#[test]
fn a_home_gives_up_the_lines_of_a_batch_that_has_exceeded_its_quota() {
    let mut simulation = Simulation::new(1024, 3, 64, VolumeConfig::default());
    let signer = simulation.attach_signer();
    simulation
        .write_batch(signer, &[&simulation.find_sectors(0)[..63], &simulation.find_sectors(1)[..1]].concat());
    simulation.run_all_arrays(signer);
    simulation.deliver_event(signer, 0, create_loss_event());
    let batch = simulation.write_batch(signer, &[1, 2].map(|home| simulation.find_sectors(home)[1]));
    simulation.run_arrays(signer, &[1, 2, 3]);
    simulation.get_written_version(batch);
}
