//! When a standby may take over.

use std::time::Duration;

use ramvault_protocol::message::OwnerQuery;
use ramvault_protocol::volume::{Operation, VolumeError, VolumeState, VolumeStatus, WriteRouting};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayId, ArrayProbe, Lifecycle, NodeKey, Slot, VolumeId};

use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation, create_simulation};

/// Returns the arrays that `owner` reports to a standby, if it answers.
pub fn query_owner(simulation: &mut Simulation, owner: usize) -> Option<Vec<u32>> {
    let (state, query) =
        (&mut simulation.signers[owner].state, OwnerQuery { standby: NodeKey([1; 32]), stamp: 1 });
    state.handle_event(simulation.now, CACHE, ArrayEvent::OwnerQuery { slot: Slot(0), query });
    std::iter::from_fn(|| state.poll_command()).find_map(|(_, command)| match command {
        ArrayCommand::ReportToStandby { unavailable_arrays, .. } => Some(unavailable_arrays),
        _ => None,
    })
}

#[test]
fn a_standby_waits_while_the_owner_restores_an_array() {
    for (array, is_silent) in [(CACHE, false), (1, false), (1, true)] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let owner = simulation.attach_signer();
        simulation.commit_writes(owner, 0..64);
        simulation.arrays[CACHE].is_owner_connected = true;
        simulation.lose_all_bodies(owner, array);
        if is_silent {
            simulation.deliver_event(owner, array, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
        }
        let standby = simulation.start_signer();
        for expected_epoch in 1..3 {
            let unavailable_arrays = query_owner(&mut simulation, owner).unwrap();
            simulation.deliver_event(standby, CACHE, ArrayEvent::OwnerReport { unavailable_arrays });
            simulation.run_all_arrays(standby);
            assert_eq!(simulation.arrays[CACHE].owner_epoch, expected_epoch);
            simulation.deliver_event(owner, array, ArrayEvent::Availability(Ok(())));
            simulation.run_all_arrays(owner);
        }
        assert_eq!(simulation.read_all_sectors(standby), []);
    }
}

#[test]
fn a_standby_does_not_wait_for_the_restore_of_a_silent_array_of_which_the_owner_has_no_body() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let writer = simulation.attach_signer();
    simulation.commit_writes(writer, 0..64);
    let owner = simulation.attach_signer();
    simulation.arrays[CACHE].is_owner_connected = true;
    simulation.lose_all_bodies(owner, 1);
    simulation.deliver_event(owner, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let unavailable_arrays = query_owner(&mut simulation, owner).unwrap();
    let standby = simulation.start_signer();
    simulation.deliver_event(standby, CACHE, ArrayEvent::OwnerReport { unavailable_arrays });
    simulation.run_all_arrays(standby);
    assert_eq!(simulation.arrays[CACHE].owner_epoch, 3);
}

#[test]
fn a_signer_reports_no_silent_home_while_it_changes_the_lifecycle() {
    for (is_activating, expected) in [(false, Some(vec![1])), (true, None)] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let owner = simulation.attach_signer();
        simulation.deliver_event(owner, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
        if is_activating {
            simulation.signers[owner].state.submit(
                simulation.now,
                Operation::ChangeLifecycle(Lifecycle::Active),
                0,
            );
        }
        assert_eq!(query_owner(&mut simulation, owner), expected);
    }
}

#[test]
fn an_importing_home_holds_a_standby_back_although_it_is_partitioned() {
    let importing = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    for (lifecycle, expected_epoch) in [(Lifecycle::Active, 2), (importing, 1)] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        simulation.attach_signer();
        simulation.arrays[CACHE].is_owner_connected = true;
        let standby = simulation.start_signer();
        let probe = ArrayProbe { is_partitioned: true, lifecycle, ..ArrayProbe::default() };
        simulation.deliver_event(standby, 1, ArrayEvent::Probed(probe));
        simulation.run_arrays(standby, &[0, CACHE]);
        assert_eq!(simulation.arrays[CACHE].owner_epoch, expected_epoch, "the home is {lifecycle}");
    }
}

#[test]
fn a_standby_takes_over_beside_an_importing_home_that_the_owner_misses() {
    let lifecycle = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    let mut simulation = create_simulation(WriteRouting::Automatic);
    simulation.attach_signer();
    simulation.arrays[CACHE].is_owner_connected = true;
    let standby = simulation.start_signer();
    simulation.deliver_event(
        standby,
        1,
        ArrayEvent::Probed(ArrayProbe { lifecycle, ..ArrayProbe::default() }),
    );
    simulation.deliver_event(standby, CACHE, ArrayEvent::OwnerReport { unavailable_arrays: vec![1] });
    simulation.run_arrays(standby, &[0, CACHE]);
    assert_eq!(simulation.arrays[CACHE].owner_epoch, 2);
}

fn start_standby(simulation: &mut Simulation) -> usize {
    simulation.add_signer(VolumeState::new_standby(
        simulation.layout.clone(),
        simulation.config.clone(),
        simulation.now,
    ))
}

/// Returns the cache array's epoch after `duration` of one report.
fn report_owner(
    simulation: &mut Simulation,
    standby: usize,
    (is_owner_connected, is_owner_absent): (bool, bool),
    duration: Duration,
) -> u32 {
    let epoch = simulation.arrays[CACHE].owner_epoch;
    let probe = ArrayProbe {
        epoch,
        is_reachable: true,
        is_owner_connected,
        is_owner_absent,
        ..ArrayProbe::default()
    };
    simulation.deliver_event(standby, CACHE, ArrayEvent::Probed(probe));
    simulation.advance_time(standby, duration);
    simulation.run_all_arrays(standby);
    simulation.arrays[CACHE].owner_epoch
}

const CONNECTED: (bool, bool) = (true, false);
const PARTLY_CONNECTED: (bool, bool) = (false, false);
const ABSENT: (bool, bool) = (false, true);

#[test]
fn a_standby_waits_for_any_time_until_a_read_quorum_has_lost_the_owner() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let owner = simulation.attach_signer();
    simulation.commit_writes(owner, 0..64);
    simulation.arrays[CACHE].is_owner_connected = true;
    let standby = start_standby(&mut simulation);
    simulation.run_all_arrays(standby);
    let brief_duration = Duration::from_millis(15);
    for (report, duration) in [
        (CONNECTED, 60 * SECOND),
        (PARTLY_CONNECTED, 60 * SECOND),
        (ABSENT, brief_duration),
        (CONNECTED, SECOND),
        (ABSENT, brief_duration),
    ] {
        assert_eq!(
            report_owner(&mut simulation, standby, report, duration),
            1,
            "after {report:?} for {duration:?}"
        );
    }
    assert_eq!(report_owner(&mut simulation, standby, ABSENT, brief_duration), 2);
    assert_eq!(simulation.read_all_sectors(standby), []);
}

#[test]
fn a_standby_that_loses_the_race_waits_for_the_winner() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let standbys = [(); 2].map(|()| start_standby(&mut simulation));
    standbys.into_iter().for_each(|standby| simulation.run_all_arrays(standby));
    standbys.into_iter().for_each(|standby| simulation.advance_time(standby, Duration::from_millis(50)));
    simulation.arrays[CACHE].is_owner_connected = true;
    standbys.into_iter().for_each(|standby| simulation.run_all_arrays(standby));
    assert_eq!(simulation.signers[standbys[0]].state.get_status(), &VolumeStatus::Serving { epoch: 1 });
    assert_eq!(report_owner(&mut simulation, standbys[1], CONNECTED, 60 * SECOND), 1);
    assert_eq!(report_owner(&mut simulation, standbys[1], ABSENT, SECOND), 2);
}

#[test]
fn a_standby_that_never_reaches_the_cache_array_fails() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let standby = start_standby(&mut simulation);
    simulation.advance_time(standby, 9 * SECOND);
    let status = simulation.signers[standby].state.get_status();
    assert!(matches!(status, VolumeStatus::Failed(VolumeError::Unavailable(_))), "{status:?}");
}

#[test]
fn a_standby_asks_for_the_refusal_of_an_importing_volume_only_once_the_importer_is_gone() {
    let lifecycle = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    for is_owner_absent in [false, true] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let standby = start_standby(&mut simulation);
        let probe =
            ArrayProbe { epoch: 1, is_reachable: true, is_owner_absent, lifecycle, ..ArrayProbe::default() };
        simulation.deliver_event(standby, CACHE, ArrayEvent::Probed(probe));
        simulation.advance_time(standby, 10 * SECOND);
        let connection = &simulation.signers[standby].connections[CACHE];
        let mut commands = connection.ordered_commands.iter().chain(&connection.unordered_commands);
        assert_eq!(commands.any(|command| matches!(command, ArrayCommand::CheckLifecycle)), is_owner_absent);
        assert_eq!(simulation.signers[standby].state.get_status(), &VolumeStatus::Attaching);
    }
}
