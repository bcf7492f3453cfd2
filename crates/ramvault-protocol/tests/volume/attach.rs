//! The check before fencing, and attaching while homes are lost.

use ramvault_protocol::volume::{
    ArrayName, Outcome, UnavailableCause, VolumeConfig, VolumeError, VolumeState, VolumeStatus, WriteRouting,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayProbe, Lifecycle, Slot, Unavailability, VolumeId};

use crate::model::UNAVAILABILITY;
use crate::world::{CACHE, SECOND, World, create_world};

pub fn create_loss_event() -> ArrayEvent {
    ArrayEvent::Availability(Err(Unavailability {
        lost_slots: (0..7).map(Slot).collect(),
        ..*UNAVAILABILITY
    }))
}

/// Returns the owner, which its members report as connected, and a standby that has sent only its probes.
fn start_owner_and_standby(world: &mut World) -> (usize, usize) {
    let owner = world.attach_signer();
    world.arrays.iter_mut().for_each(|array| array.is_owner_connected = true);
    (owner, world.start_signer())
}

#[track_caller]
fn assert_write_commits(world: &mut World, signer: usize, home: usize, arrays: &[usize]) {
    let write = world.write(signer, world.find_sectors(home)[0]);
    world.run_arrays(signer, arrays);
    world.get_written_version(write);
}

#[test]
fn a_standby_that_misses_a_home_does_not_fence_a_connected_signer() {
    let mut world = create_world(WriteRouting::Automatic);
    let (owner, standby) = start_owner_and_standby(&mut world);
    let all_arrays = Vec::from_iter(0..world.arrays.len());
    let reached = Vec::from_iter(all_arrays.iter().copied().filter(|&array| array != 1));
    world.deliver_event(standby, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    world.run_arrays(standby, &reached);
    world.advance_time(standby, 9 * SECOND);
    world.run_arrays(standby, &reached);

    let cause = UnavailableCause::Array { array: ArrayName::Home(1), cause: *UNAVAILABILITY };
    let expected = VolumeStatus::Failed(VolumeError::Unavailable(cause));
    assert_eq!(world.signers[standby].state.get_status(), &expected);
    assert!(world.arrays.iter().all(|array| array.owner_epoch == 1));
    assert_write_commits(&mut world, owner, 1, &all_arrays);
}

#[test]
fn a_home_that_no_signer_can_attach_does_not_hold_a_standby_back() {
    let partition = ArrayEvent::Probed(ArrayProbe { is_partitioned: true, ..ArrayProbe::default() });
    for event in [create_loss_event(), partition] {
        let mut world = create_world(WriteRouting::Automatic);
        let (_, standby) = start_owner_and_standby(&mut world);
        world.run_arrays(standby, &[0, CACHE]);
        assert_eq!(world.arrays[CACHE].owner_epoch, 1);
        world.deliver_event(standby, 1, event);
        assert_write_commits(&mut world, standby, 0, &[0, CACHE]);
    }
}

#[test]
fn a_silent_home_does_not_delay_the_successor_of_a_dead_signer() {
    let mut world = create_world(WriteRouting::Automatic);
    world.attach_signer();
    let successor = world.start_signer();
    assert_write_commits(&mut world, successor, 0, &[0, CACHE]);
}

#[test]
fn a_probe_reports_the_owner_and_sends_nothing_else() {
    let layout = create_world(WriteRouting::Automatic).layout;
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
    let (mut world, cache) = (World::new(1024, 4, 256, config), 4);
    let signer = world.attach_signer();
    // Homes 0 to 2 fail silently, and their lines are never written back.
    for sector in (0..3).flat_map(|home| world.find_sectors(home)).collect::<Vec<_>>() {
        world.write(signer, sector);
        world.run_arrays(signer, &[cache]);
    }
    assert_eq!(world.signers[signer].state.get_dirty_count(), 256 - 32);
    for sectors in world.find_sectors(3).chunks(32) {
        let batch = world.write_batch(signer, sectors);
        world.run_arrays(signer, &[3, cache]);
        world.get_written_version(batch);
    }
}

#[test]
fn an_operation_that_waits_for_its_home_fails_as_soon_as_the_home_is_lost() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.start_signer();
    world.run_arrays(signer, &[0, CACHE]);
    let read = world.read(signer, world.find_sectors(1)[0]);
    assert_eq!(world.get_result(read), None);
    world.deliver_event(signer, 1, create_loss_event());
    assert!(matches!(world.get_result(read), Some(Err(VolumeError::Unavailable(cause))) if cause.is_lost()));
}

#[test]
fn a_write_that_the_cache_array_acknowledged_is_readable_although_its_home_is_lost() {
    let mut world = create_world(WriteRouting::Automatic);
    let mut signer = world.attach_signer();
    let sectors = world.find_sectors(1);
    assert_write_commits(&mut world, signer, 1, &[CACHE]);
    let expected = world.checker.get_current_value(sectors[0]).clone();
    for _ in 0..2 {
        world.deliver_event(signer, 1, create_loss_event());
        let [with_line, without_line] = [0, 1].map(|index| world.read(signer, sectors[index]));
        let write = world.write(signer, sectors[0]);
        world.run_arrays(signer, &[CACHE]);
        assert_eq!(world.get_result(with_line), Some(&Ok(Outcome::Read(expected.clone()))));
        for record in [without_line, write] {
            assert!(
                matches!(world.get_result(record), Some(Err(VolumeError::Unavailable(cause))) if cause.is_lost())
            );
        }
        signer = world.start_signer();
        world.run_arrays(signer, &[0, CACHE]);
    }
}

#[test]
fn a_lost_home_cannot_pin_every_line_of_64() {
    let mut world = World::new(1024, 2, 64, VolumeConfig::default());
    let signer = world.attach_signer();
    world.write_batch(signer, &world.find_sectors(0)[..64]);
    world.deliver_event(signer, 0, create_loss_event());
    let batch = world.write_batch(signer, &world.find_sectors(1)[..2]);
    world.run_arrays(signer, &[1, CACHE]);
    assert!(matches!(world.get_result(batch), Some(Ok(_))), "a lost home has every line");
}

#[test]
fn an_attach_that_times_out_after_fencing_is_not_unavailable() {
    let mut world = create_world(WriteRouting::Automatic);
    let standby = start_label_reads(&mut world);
    world.advance_time(standby, 9 * SECOND);
    let status = world.signers[standby].state.get_status();
    assert!(
        !matches!(status, VolumeStatus::Failed(VolumeError::Unavailable(_))),
        "the attach has fenced the owner, but reports no effect"
    );
}

const IMPORTING: Lifecycle = Lifecycle::Importing { source: VolumeId(ramvault_protocol::ArrayId([1; 32])) };

#[test]
fn a_standby_does_not_fence_a_signer_that_is_still_activating_a_home() {
    let mut world = create_world(WriteRouting::Automatic);
    let (_, standby) = start_owner_and_standby(&mut world);
    let probe = ArrayProbe {
        is_reachable: true,
        has_peer_quorum: Some(true),
        lifecycle: IMPORTING,
        ..Default::default()
    };
    world.deliver_event(standby, 1, ArrayEvent::Probed(probe));
    world.run_arrays(standby, &[0, CACHE]);
    assert_eq!(world.arrays[CACHE].owner_epoch, 1, "the signer was fenced");
    assert_write_commits(&mut world, standby, 1, &[0, 1, CACHE]);
}

#[test]
fn an_attach_that_meets_an_importing_home_after_fencing_succeeds_without_it() {
    let mut world = create_world(WriteRouting::Automatic);
    let standby = start_label_reads(&mut world);
    world.deliver_event(standby, 1, ArrayEvent::WrongLifecycle(IMPORTING));
    assert_write_commits(&mut world, standby, 0, &[0, CACHE]);
}

#[test]
fn an_attach_ends_at_its_timeout_although_labels_arrive() {
    let mut world = create_world(WriteRouting::Automatic);
    let standby = start_label_reads(&mut world);
    world.advance_time(standby, 7 * SECOND);
    world.signers[standby].connections[CACHE].unordered_commands.truncate(1);
    world.run_round_trip(standby, CACHE);
    world.advance_time(standby, 7 * SECOND);
    let status = world.signers[standby].state.get_status();
    assert_ne!(status, &VolumeStatus::Attaching, "the attach has outlasted attach_timeout");
}

/// Returns a standby that has fenced the owner, and has read no label yet.
fn start_label_reads(world: &mut World) -> usize {
    let (_, standby) = start_owner_and_standby(world);
    for array in [0, 1, CACHE].repeat(10) {
        world.run_round_trip(standby, array);
        if world.arrays[CACHE].owner_epoch == 2 {
            return standby;
        }
    }
    panic!("the standby did not fence the owner");
}

#[test]
fn calls_wait_for_the_labels_that_an_attach_has_left_unread() {
    let config = VolumeConfig { max_open_line_reads: 1, ..VolumeConfig::default() };
    let mut world = World::new(64, 2, 16, config);
    world.arrays[CACHE].can_scan_labels = false;
    let owner = world.attach_signer();
    world.commit_writes(owner, [5]);
    let signer = world.start_signer();
    for _ in 0..9 {
        (0..=CACHE).for_each(|array| _ = world.run_round_trip(signer, array));
        world.advance_time(signer, SECOND);
    }
    assert_eq!(world.signers[signer].state.get_status(), &VolumeStatus::Serving { epoch: 2 });
    let read = world.read(signer, 5);
    world.run_arrays(signer, &[0, 1]);
    world.run_round_trip(signer, CACHE);
    assert_eq!(world.get_result(read), None);
    world.run_all_arrays(signer);
    assert_eq!(world.get_result(read), Some(&Ok(Outcome::Read(world.checker.get_current_value(5).clone()))));
}

/// Home 0 gets 63 of the 64 lines and is lost. Then a batch writes one sector for each of `homes`.
fn assert_batch_commits_beside_a_lost_home(homes: [usize; 2]) {
    let mut world = World::new(1024, 3, 64, VolumeConfig::default());
    let signer = world.attach_signer();
    world.write_batch(signer, &[&world.find_sectors(0)[..63], &world.find_sectors(1)[..1]].concat());
    world.deliver_event(signer, 0, create_loss_event());
    let batch = world.write_batch(signer, &[0, 1].map(|index| world.find_sectors(homes[index])[index + 1]));
    world.run_arrays(signer, &[1, 2, 3]);
    assert!(matches!(world.get_result(batch), Some(Ok(_))), "a lost home has the lines");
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
    let mut world = World::new(1024, 3, 64, VolumeConfig::default());
    let signer = world.attach_signer();
    world.write_batch(signer, &[&world.find_sectors(0)[..63], &world.find_sectors(1)[..1]].concat());
    world.run_all_arrays(signer);
    world.deliver_event(signer, 0, create_loss_event());
    let batch = world.write_batch(signer, &[1, 2].map(|home| world.find_sectors(home)[1]));
    world.run_arrays(signer, &[1, 2, 3]);
    world.get_written_version(batch);
}
