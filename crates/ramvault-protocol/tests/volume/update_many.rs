//! Updates of several sectors, and deadlines of single calls.

use std::time::Duration;

use ramvault_protocol::volume::{
    InvalidArgument, Outcome, UnavailableCause, UnknownCause, UpdateDecision, VolumeError, WriteRouting,
};

use crate::world::{CACHE, SECOND, create_world};

#[test]
fn transfers_into_one_sector_commit_in_one_round_trip() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    (0..9).for_each(|sector| _ = world.read(signer, sector));
    world.run_all_arrays(signer);

    let transfers: Vec<_> = (1..9).map(|payer| world.begin_update_many(signer, &[payer, 0])).collect();
    for &transfer in &transfers {
        let decisions = [(); 2].map(|()| UpdateDecision::Write(world.create_body()));
        world.finish_update_many(transfer, decisions.into());
    }
    assert!(transfers.iter().all(|&transfer| world.get_result(transfer).is_none()));
    world.run_round_trip(signer, CACHE);
    assert!(transfers.iter().map(|&transfer| world.get_written_version(transfer)).is_sorted());
}

#[test]
fn a_load_delays_only_the_later_writes_of_its_own_sectors() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    let earlier_write = world.write(signer, 0);
    let cold_transfer = world.begin_update_many(signer, &[1, 0]);
    let [later_write, other_write] = [0, 2].map(|sector| world.write(signer, sector));
    world.run_round_trip(signer, CACHE);
    let version = world.get_written_version(earlier_write);
    world.get_written_version(other_write);
    assert_eq!(world.get_update_input(cold_transfer), None);

    world.run_all_arrays(signer);
    assert_eq!(world.updates[0].many_inputs[1].version, version);
    assert!(world.get_result(later_write).is_none());
}

#[test]
fn queued_updates_load_their_sectors_in_one_round_trip() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    let transfers: Vec<_> = (1..9).map(|payer| world.begin_update_many(signer, &[payer, 0])).collect();
    assert!(transfers.iter().all(|&transfer| world.get_update_input(transfer).is_none()));
    (0..CACHE).for_each(|home| _ = world.run_round_trip(signer, home));
    let mut input_versions = Vec::new();
    for &transfer in &transfers {
        input_versions.push(world.updates[0].many_inputs[1].version);
        let decisions = [(); 2].map(|()| UpdateDecision::Write(world.create_body()));
        world.finish_update_many(transfer, decisions.into());
    }
    world.run_round_trip(signer, CACHE);
    let versions = Vec::from_iter(transfers.iter().map(|&transfer| world.get_written_version(transfer)));
    assert!(versions.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!(input_versions[1..], versions[..7]);
}

#[test]
fn a_write_waits_for_the_commit_of_a_kept_sector() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let signer = world.attach_signer();
    let [kept, written] = [0, 1].map(|home| world.find_sectors(home)[0]);
    world.write(signer, kept);
    world.run_confirmations(signer);
    let update = world.begin_update_many(signer, &[kept, written]);
    world.run_arrays(signer, &[1]);
    let body = world.create_body();
    world.finish_update_many(update, vec![UpdateDecision::Keep, UpdateDecision::Write(body)]);
    let later_update = world.begin_update(signer, kept);

    world.run_arrays(signer, &[1, CACHE]);
    assert_eq!(world.checker.get_current_value(written).version.counter, 0);
    assert_eq!(world.get_update_input(later_update), None, "the kept sector must stay locked");
    world.run_all_arrays(signer);
    assert_eq!(world.checker.get_current_value(written).version, world.get_written_version(update));
    assert!(world.get_update_input(later_update).is_some());
}

#[test]
fn an_update_that_keeps_every_sector_needs_their_commits_and_a_confirmation() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let signer = world.attach_signer();
    let sectors = [0, 1].map(|home| world.find_sectors(home)[0]);
    sectors.iter().for_each(|&sector| _ = world.write(signer, sector));
    world.run_confirmations(signer);
    let update = world.begin_update_many(signer, &sectors);
    world.finish_update_many(update, vec![UpdateDecision::Keep; 2]);
    world.run_arrays(signer, &[0, CACHE]);
    assert_eq!(world.get_result(update), None);
    world.run_arrays(signer, &[1]);
    assert_eq!(world.get_result(update), Some(&Ok(Outcome::Unchanged)));

    world.attach_signer();
    let stale_update = world.begin_update_many(signer, &sectors);
    world.finish_update_many(stale_update, vec![UpdateDecision::Keep; 2]);
    world.run_all_arrays(signer);
    assert!(matches!(world.get_result(stale_update), Some(Err(VolumeError::Fenced { .. }))));
}

#[test]
fn invalid_sector_lists_are_refused() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    let cases = [
        (vec![], InvalidArgument::BatchLength { actual: 0, limit: 16 }),
        ((0..17).collect(), InvalidArgument::BatchLength { actual: 17, limit: 16 }),
        (vec![3, 4, 3], InvalidArgument::DuplicateSector { sector: 3 }),
        (vec![3, 64], InvalidArgument::SectorOutOfRange { sector: 64, capacity: 64 }),
    ];
    for (sectors, expected) in cases {
        let update = world.begin_update_many(signer, &sectors);
        assert_eq!(world.get_result(update), Some(&Err(expected.into())));
    }
}

#[test]
fn an_operation_fails_exactly_at_its_deadline() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    let timeout = Duration::from_millis(3);
    world.next_deadline = Some(timeout);
    let write = world.write(signer, 0);
    world.next_deadline = Some(timeout);
    let update = world.begin_update_many(signer, &[1, 2]);
    world.advance_time(signer, timeout - Duration::from_nanos(1));
    assert_eq!([write, update].map(|record| world.get_result(record)), [None, None]);

    world.advance_time(signer, Duration::from_nanos(1));
    assert!(matches!(
        world.get_result(write),
        Some(Err(VolumeError::OutcomeUnknown(UnknownCause::Timeout(_))))
    ));
    assert!(matches!(
        world.get_result(update),
        Some(Err(VolumeError::Unavailable(UnavailableCause::Timeout { timeout: actual, .. }))) if *actual == timeout
    ));
}

#[test]
fn a_distant_deadline_delays_no_other_timeout() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.next_deadline = Some(60 * SECOND);
    let distant_read = world.read(signer, 0);
    world.advance_time(signer, 10 * SECOND);
    let read = world.read(signer, 1);
    world.advance_time(signer, 6 * SECOND);
    assert!(matches!(world.get_result(read), Some(Err(VolumeError::Unavailable(_)))));
    assert_eq!(world.get_result(distant_read), None);
}

/// The successor has changed the kept sector, and has not attached the home of the discarded one yet.
#[test]
fn a_fenced_signer_commits_no_decision_that_rests_on_an_old_kept_sector() {
    let mut world = create_world(WriteRouting::Automatic);
    let stale = world.attach_signer();
    let [kept, discarded] = [0, 1].map(|home| world.find_sectors(home)[0]);
    world.read(stale, kept);
    world.read(stale, discarded);
    world.run_all_arrays(stale);

    // A direct write could be sent after this confirmation.
    let update = world.begin_update_many(stale, &[kept, discarded]);
    world.read(stale, kept);
    world.run_confirmations(stale);

    let successor = world.start_signer();
    world.run_arrays(successor, &[0, CACHE]);
    let write = world.write(successor, kept);
    world.run_arrays(successor, &[0, CACHE]);
    let version = world.get_written_version(write);

    assert!(world.updates[0].many_inputs[0].version < version);
    world.finish_update_many(update, vec![UpdateDecision::Keep, UpdateDecision::Discard]);
    world.run_arrays(stale, &[1]);
    assert_eq!(world.checker.get_current_value(discarded).version.counter, 0, "the discard took effect");
}
