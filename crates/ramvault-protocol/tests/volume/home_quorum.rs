//! Fencing without a cache array, while homes are lost or seem so.

use ramvault_protocol::volume::{
    ArrayName, Operation, Outcome, UnavailableCause, VolumeConfig, VolumeError, VolumeVersion,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent};

use crate::attach::create_loss_event;
use crate::model::UNAVAILABILITY;
use crate::world::{SECOND, World};

/// Returns a volume of `home_count` homes and its signer.
fn start_volume(home_count: usize) -> (World, usize) {
    let mut world = World::new(60, home_count, None, VolumeConfig::default());
    let signer = world.attach_signer();
    (world, signer)
}

/// Attaches a signer to `homes`. It is told that all others are lost.
fn attach_to_homes(world: &mut World, homes: &[usize]) -> usize {
    let signer = world.start_signer();
    for home in (0..world.arrays.len()).filter(|home| !homes.contains(home)) {
        world.deliver_event(signer, home, create_loss_event());
    }
    world.run_arrays(signer, homes);
    signer
}

/// Returns whether a write of the first of `homes` commits while only those answer.
fn try_write(world: &mut World, signer: usize, homes: &[usize]) -> bool {
    let write = world.write(signer, world.find_sectors(homes[0])[0]);
    world.run_arrays(signer, homes);
    matches!(world.get_result(write), Some(Ok(_)))
}

#[test]
fn exactly_one_signer_commits_however_the_host_divides_the_homes() {
    for (home_count, is_loss_reported) in (2..=5).flat_map(|count| [(count, false), (count, true)]) {
        for mask in 1..(1 << home_count) - 1 {
            let (new_homes, old_homes): (Vec<_>, Vec<_>) =
                (0..home_count).partition(|home| mask >> home & 1 == 1);
            let (mut world, predecessor) = start_volume(home_count);
            let successor = attach_to_homes(&mut world, &new_homes);
            for &home in new_homes.iter().filter(|_| is_loss_reported) {
                world.deliver_event(predecessor, home, create_loss_event());
            }
            let sector = world.find_sectors(old_homes[0])[0];
            let read = world.read(predecessor, sector);
            let erasure = world
                .submit(predecessor, Operation::WaitErased { sector, version: VolumeVersion::UNWRITTEN });
            let has_old_commit = try_write(&mut world, predecessor, &old_homes);
            let has_new_commit = try_write(&mut world, successor, &new_homes);
            assert_ne!(has_old_commit, has_new_commit, "old_homes {old_homes:?}, new_homes {new_homes:?}");
            if has_new_commit {
                assert_eq!(world.checker.get_current_value(sector).version, VolumeVersion::UNWRITTEN);
                for result in [read, erasure].map(|record| world.get_result(record)) {
                    assert!(!matches!(result, Some(Ok(_))), "old_homes {old_homes:?} gave {result:?}");
                }
            }
        }
    }
}

#[test]
fn a_round_that_began_before_a_call_does_not_confirm_it() {
    let (mut world, predecessor) = start_volume(3);
    let sectors = world.find_sectors(2);
    let early_read = world.read(predecessor, sectors[0]);
    world.run_arrays(predecessor, &[0]);
    attach_to_homes(&mut world, &[0, 1]);
    let late_read = world.read(predecessor, sectors[1]);
    world.run_arrays(predecessor, &[2]);
    assert!(matches!(world.get_result(early_read), Some(Ok(_))));
    assert_eq!(world.get_result(late_read), None);
}

#[test]
fn a_quorum_does_not_replace_the_confirmation_of_the_sectors_home() {
    let (mut world, predecessor) = start_volume(3);
    assert!(try_write(&mut world, predecessor, &[2, 1]));
    attach_to_homes(&mut world, &[2]);
    let read = world.read(predecessor, world.find_sectors(2)[0]);
    world.run_arrays(predecessor, &[0, 1]);
    assert_eq!(world.get_result(read), None);
}

#[test]
fn the_last_home_stays_readable_after_the_loss_of_the_quorum() {
    let (mut world, signer) = start_volume(3);
    let (sector, array) = (world.find_sectors(2)[0], ArrayName::Home(0));
    world.deliver_event(signer, 0, create_loss_event());
    assert!(try_write(&mut world, signer, &[2, 1]));
    let expected = Ok(Outcome::Read(world.checker.get_current_value(sector).clone()));
    let open_write = world.write(signer, sector);
    world.deliver_event(signer, 1, create_loss_event());
    for record in [open_write, world.read(signer, sector)] {
        let error = VolumeError::Unavailable(UnavailableCause::HomeQuorumLost { array });
        assert_eq!(world.get_result(record), Some(&Err(error)));
    }

    let reader = attach_to_homes(&mut world, &[2]);
    let (write, read) = (world.write(reader, sector), world.read(reader, sector));
    world.run_arrays(reader, &[2]);
    assert_eq!(
        world.get_result(write),
        Some(&Err(VolumeError::Unavailable(UnavailableCause::ReadOnly { array })))
    );
    assert_eq!(world.get_result(read), Some(&expected));
}

#[test]
fn a_read_only_signer_commits_once_it_has_attached_a_quorum() {
    let (mut world, predecessor) = start_volume(3);
    let successor = attach_to_homes(&mut world, &[2]);
    assert!(!try_write(&mut world, successor, &[2]));
    world.deliver_event(successor, 1, ArrayEvent::Availability(Ok(())));
    world.run_arrays(successor, &[1]);
    assert!(try_write(&mut world, successor, &[2, 1]));
    assert!(!try_write(&mut world, predecessor, &[0]));
}

#[test]
fn a_timeout_without_a_quorum_names_the_silent_home_and_not_the_lost_one() {
    let (mut world, signer) = start_volume(3);
    world.deliver_event(signer, 0, create_loss_event());
    world.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let write = world.write(signer, world.find_sectors(2)[0]);
    world.run_arrays(signer, &[2]);
    world.advance_time(signer, 9 * SECOND);
    let cause = UnavailableCause::Array { array: ArrayName::Home(1), cause: *UNAVAILABILITY };
    assert_eq!(world.get_result(write), Some(&Err(VolumeError::Unavailable(cause))));
}

#[test]
fn a_silent_home_gets_one_confirmation_and_rejoins_the_rounds() {
    let (mut world, signer) = start_volume(3);
    assert!((0..5).all(|_| try_write(&mut world, signer, &[2, 1])));
    let commands = &world.signers[signer].connections[0].unordered_commands;
    assert_eq!(commands.iter().filter(|command| matches!(command, ArrayCommand::Confirm { .. })).count(), 1);
    assert!(try_write(&mut world, signer, &[2, 0]));
}

/// Open: `journal/bugs/predecessor-serves-an-unreached-home.md`.
#[test]
#[should_panic(expected = "the predecessor got a commit")]
fn a_read_only_attach_fences_a_predecessor_that_keeps_a_quorum_of_homes() {
    let (mut world, predecessor) = start_volume(3);
    attach_to_homes(&mut world, &[2]);
    assert!(!try_write(&mut world, predecessor, &[0, 1]), "the predecessor got a commit");
}

/// Open: `journal/bugs/predecessor-serves-an-unreached-home.md`.
#[test]
#[should_panic(expected = "home 1 is read-only")]
fn the_second_of_two_homes_stays_writable_after_the_loss_of_home_0() {
    let (mut world, _) = start_volume(2);
    let successor = attach_to_homes(&mut world, &[1]);
    assert!(try_write(&mut world, successor, &[1]), "home 1 is read-only");
}

/// Open: `journal/bugs/dead-host-hid-a-lost-home.md`.
#[test]
#[should_panic(expected = "the intact homes serve no signer")]
fn an_attach_succeeds_beside_a_lost_home_that_no_longer_shows_its_loss() {
    let (mut world, _) = start_volume(3);
    let predecessor = attach_to_homes(&mut world, &[0, 1]);
    assert!(try_write(&mut world, predecessor, &[0, 1]));
    let successor = world.start_signer();
    world.deliver_event(successor, 2, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    world.run_arrays(successor, &[0, 1]);
    assert!(try_write(&mut world, successor, &[0, 1]), "the intact homes serve no signer");
}
