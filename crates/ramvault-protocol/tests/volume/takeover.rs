//! When a standby may take over.

use std::time::Duration;

use ramvault_protocol::message::OwnerQuery;
use ramvault_protocol::volume::{Operation, VolumeError, VolumeState, VolumeStatus, WriteRouting};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayId, ArrayProbe, Lifecycle, NodeKey, Slot, VolumeId};

use crate::model::UNAVAILABILITY;
use crate::world::{CACHE, SECOND, World, create_world};

/// Returns the arrays that `owner` reports to a standby, if it answers.
fn query_owner(world: &mut World, owner: usize) -> Option<Vec<u32>> {
    let (state, query) =
        (&mut world.signers[owner].state, OwnerQuery { standby: NodeKey([1; 32]), stamp: 1 });
    state.handle_event(world.now, CACHE, ArrayEvent::OwnerQuery { slot: Slot(0), query });
    std::iter::from_fn(|| state.poll_command()).find_map(|(_, command)| match command {
        ArrayCommand::ReportToStandby { unavailable_arrays, .. } => Some(unavailable_arrays),
        _ => None,
    })
}

#[test]
fn a_standby_waits_while_the_owner_restores_an_array_that_answers() {
    for (array, is_silent) in [(CACHE, false), (1, false), (1, true)] {
        let mut world = create_world(WriteRouting::Automatic);
        let owner = world.attach_signer();
        world.commit_writes(owner, 0..64);
        world.arrays[CACHE].is_owner_connected = true;
        world.lose_all_bodies(owner, array);
        if is_silent {
            world.deliver_event(owner, array, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
        }
        let standby = world.start_signer();
        for expected_epoch in if is_silent { 2..3 } else { 1..3 } {
            let unavailable_arrays = query_owner(&mut world, owner).unwrap();
            world.deliver_event(standby, CACHE, ArrayEvent::OwnerReport { unavailable_arrays });
            world.run_all_arrays(standby);
            assert_eq!(world.arrays[CACHE].owner_epoch, expected_epoch);
            world.run_all_arrays(owner);
        }
        assert_eq!(world.read_all_sectors(standby).is_empty(), !is_silent);
    }
}

#[test]
fn a_signer_reports_no_silent_home_while_it_changes_the_lifecycle() {
    for (is_activating, expected) in [(false, Some(vec![1])), (true, None)] {
        let mut world = create_world(WriteRouting::Automatic);
        let owner = world.attach_signer();
        world.deliver_event(owner, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
        if is_activating {
            world.signers[owner].state.submit(world.now, Operation::ChangeLifecycle(Lifecycle::Active), 0);
        }
        assert_eq!(query_owner(&mut world, owner), expected);
    }
}

#[test]
fn an_importing_home_holds_a_standby_back_although_it_is_partitioned() {
    let importing = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    for (lifecycle, expected_epoch) in [(Lifecycle::Active, 2), (importing, 1)] {
        let mut world = create_world(WriteRouting::Automatic);
        world.attach_signer();
        world.arrays[CACHE].is_owner_connected = true;
        let standby = world.start_signer();
        let probe = ArrayProbe { is_partitioned: true, lifecycle, ..ArrayProbe::default() };
        world.deliver_event(standby, 1, ArrayEvent::Probed(probe));
        world.run_arrays(standby, &[0, CACHE]);
        assert_eq!(world.arrays[CACHE].owner_epoch, expected_epoch, "the home is {lifecycle}");
    }
}

#[test]
fn a_standby_takes_over_beside_an_importing_home_that_the_owner_misses() {
    let lifecycle = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    let mut world = create_world(WriteRouting::Automatic);
    world.attach_signer();
    world.arrays[CACHE].is_owner_connected = true;
    let standby = world.start_signer();
    world.deliver_event(standby, 1, ArrayEvent::Probed(ArrayProbe { lifecycle, ..ArrayProbe::default() }));
    world.deliver_event(standby, CACHE, ArrayEvent::OwnerReport { unavailable_arrays: vec![1] });
    world.run_arrays(standby, &[0, CACHE]);
    assert_eq!(world.arrays[CACHE].owner_epoch, 2);
}

fn start_standby(world: &mut World) -> usize {
    world.add_signer(VolumeState::new_standby(world.layout.clone(), world.config.clone(), world.now))
}

/// Returns the cache array's epoch after `duration` of one report.
fn report_owner(
    world: &mut World,
    standby: usize,
    (is_owner_connected, is_owner_absent): (bool, bool),
    duration: Duration,
) -> u32 {
    let epoch = world.arrays[CACHE].owner_epoch;
    let probe = ArrayProbe {
        epoch,
        is_reachable: true,
        is_owner_connected,
        is_owner_absent,
        ..ArrayProbe::default()
    };
    world.deliver_event(standby, CACHE, ArrayEvent::Probed(probe));
    world.advance_time(standby, duration);
    world.run_all_arrays(standby);
    world.arrays[CACHE].owner_epoch
}

const CONNECTED: (bool, bool) = (true, false);
const PARTLY_CONNECTED: (bool, bool) = (false, false);
const ABSENT: (bool, bool) = (false, true);

#[test]
fn a_standby_waits_for_any_time_until_a_read_quorum_has_lost_the_owner() {
    let mut world = create_world(WriteRouting::Automatic);
    let owner = world.attach_signer();
    world.commit_writes(owner, 0..64);
    world.arrays[CACHE].is_owner_connected = true;
    let standby = start_standby(&mut world);
    world.run_all_arrays(standby);
    let brief_duration = Duration::from_millis(15);
    for (report, duration) in [
        (CONNECTED, 60 * SECOND),
        (PARTLY_CONNECTED, 60 * SECOND),
        (ABSENT, brief_duration),
        (CONNECTED, SECOND),
        (ABSENT, brief_duration),
    ] {
        assert_eq!(
            report_owner(&mut world, standby, report, duration),
            1,
            "after {report:?} for {duration:?}"
        );
    }
    assert_eq!(report_owner(&mut world, standby, ABSENT, brief_duration), 2);
    assert_eq!(world.read_all_sectors(standby), []);
}

#[test]
fn a_standby_that_loses_the_race_waits_for_the_winner() {
    let mut world = create_world(WriteRouting::Automatic);
    let standbys = [(); 2].map(|()| start_standby(&mut world));
    standbys.into_iter().for_each(|standby| world.run_all_arrays(standby));
    standbys.into_iter().for_each(|standby| world.advance_time(standby, Duration::from_millis(50)));
    world.arrays[CACHE].is_owner_connected = true;
    standbys.into_iter().for_each(|standby| world.run_all_arrays(standby));
    assert_eq!(world.signers[standbys[0]].state.get_status(), &VolumeStatus::Serving { epoch: 1 });
    assert_eq!(report_owner(&mut world, standbys[1], CONNECTED, 60 * SECOND), 1);
    assert_eq!(report_owner(&mut world, standbys[1], ABSENT, SECOND), 2);
}

#[test]
fn a_standby_that_never_reaches_the_cache_array_fails() {
    let mut world = create_world(WriteRouting::Automatic);
    let standby = start_standby(&mut world);
    world.advance_time(standby, 9 * SECOND);
    let status = world.signers[standby].state.get_status();
    assert!(matches!(status, VolumeStatus::Failed(VolumeError::Unavailable(_))), "{status:?}");
}
