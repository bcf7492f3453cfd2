//! One scripted schedule for each rule of `docs/volume.md`.

use ramvault_protocol::volume::{
    ArrayName, Corruption, Operation, Outcome, SectorContent, SectorValue, SectorWrite, UnknownCause,
    UpdateDecision, VolumeError, VolumeStatus, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{ReadError, StoredValue};

use crate::world::{CACHE, SECOND, World, create_world};

#[test]
fn reads_tell_unwritten_from_discarded() {
    for write_routing in [WriteRouting::AlwaysDirect, WriteRouting::Automatic] {
        let mut world = create_world(write_routing);
        let signer = world.attach_signer();
        world.write(signer, 1);
        let discard = world
            .submit(signer, Operation::Write(SectorWrite { sector: 1, body: None, expected_version: None }));
        world.run_all_arrays(signer);

        let successor = world.attach_signer();
        let reads = [world.read(successor, 0), world.read(successor, 1)];
        world.run_all_arrays(successor);
        let tombstone =
            SectorValue { version: world.get_written_version(discard), content: SectorContent::Discarded };
        assert_eq!(world.get_result(reads[0]), Some(&Ok(Outcome::Read(SectorValue::UNWRITTEN))));
        assert_eq!(world.get_result(reads[1]), Some(&Ok(Outcome::Read(tombstone))));
    }
}

#[test]
fn updates_of_one_sector_pipeline_in_one_round_trip() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.write(signer, 5);
    let updates: Vec<_> = (0..500).map(|_| world.begin_update(signer, 5)).collect();
    for (index, &update) in (1..).zip(&updates) {
        assert_eq!(world.get_update_input(update).unwrap().version.counter, index);
        let body = world.create_body();
        world.finish_update(update, UpdateDecision::Write(body));
        assert_eq!(world.get_result(update), None);
    }
    world.run_round_trip(signer, CACHE);
    assert_eq!(world.get_written_version(updates[499]).counter, 501);
    assert_eq!(world.signers[signer].state.get_counters().confirmation_count, 0);
}

#[test]
fn a_cancelled_or_expired_update_unlocks_its_sector() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    let [first, second, third] = [(); 3].map(|()| world.begin_update(signer, 5));
    world.run_all_arrays(signer);
    world.cancel_update(second);
    assert_eq!(world.get_update_input(third), None);
    world.cancel_update(first);
    assert_eq!(world.get_update_input(third), Some(&SectorValue::UNWRITTEN));

    world.advance_time(signer, 4 * SECOND);
    let write = world.write(signer, 5);
    world.advance_time(signer, 2 * SECOND);
    world.finish_update(third, UpdateDecision::Discard);
    world.run_all_arrays(signer);
    assert!(matches!(world.get_result(third), Some(Err(VolumeError::Unavailable(_)))));
    assert_eq!(world.get_written_version(write).counter, 1);
}

#[test]
fn nothing_reveals_a_timed_out_write_until_it_commits() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let signer = world.attach_signer();
    let write = world.write(signer, 5);
    world.run_confirmations(signer);
    world.advance_time(signer, 6 * SECOND);
    assert!(matches!(
        world.get_result(write),
        Some(Err(VolumeError::OutcomeUnknown(UnknownCause::Timeout(_))))
    ));

    let read = world.read(signer, 5);
    let conditional = world.create_write(5, Some(VolumeVersion::UNWRITTEN));
    let conflict = world.submit(signer, Operation::Write(conditional));
    let update = world.begin_update(signer, 5);
    world.finish_update(update, UpdateDecision::Keep);
    world.run_arrays(signer, &[CACHE]);
    assert!([read, conflict, update].iter().all(|&record| world.get_result(record).is_none()));

    world.run_all_arrays(signer);
    assert!(matches!(world.get_result(read), Some(Ok(Outcome::Read(value))) if value.version.counter == 1));
    assert_eq!(world.get_result(update), world.get_result(read));
    assert!(matches!(world.get_result(conflict), Some(Err(VolumeError::Conflict { .. }))));
}

#[test]
fn a_batch_waits_for_an_uncommitted_direct_write_of_its_sector() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let signer = world.attach_signer();
    world.write(signer, 5);
    let batch = world.write_batch(signer, &[5, 6]);
    world.run_arrays(signer, &[CACHE]);
    assert_eq!(world.arrays[CACHE].iter_plaintexts().count(), 0);
    world.run_all_arrays(signer);
    assert_eq!(world.get_written_version(batch).counter, 2);
}

#[test]
fn a_signer_that_keeps_a_home_gets_no_result_from_it() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let stale = world.attach_signer();
    let sectors = world.find_sectors(1);
    let write = world.write(stale, sectors[1]);
    world.run_confirmations(stale);
    let successor = world.start_signer();
    world.run_arrays(successor, &[CACHE]);

    let read = world.read(stale, sectors[0]);
    world.run_arrays(stale, &[1]);
    world.run_all_arrays(stale);
    let fenced = Some(&Err(VolumeError::Fenced { epoch: 2 }));
    assert_eq!(world.get_result(read), fenced);
    assert_eq!(
        world.get_result(write),
        Some(&Err(VolumeError::OutcomeUnknown(UnknownCause::Fenced { epoch: 2 })))
    );
    let later = world.write(stale, 0);
    assert_eq!(world.get_result(later), fenced);
    assert_eq!(world.signers[stale].state.get_resident_count(), 0);
}

#[test]
fn a_stale_signer_cannot_attach_a_home_after_its_successor() {
    let mut world = create_world(WriteRouting::Automatic);
    let stale = world.start_signer();
    world.run_arrays(stale, &[CACHE]);
    world.attach_signer();
    world.run_arrays(stale, &[0]);
    assert_eq!(
        world.signers[stale].state.get_status(),
        &VolumeStatus::Failed(VolumeError::Fenced { epoch: 2 })
    );
}

#[test]
fn homes_attach_independently() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.start_signer();
    let writes = [0, 1].map(|home| world.write(signer, world.find_sectors(home)[0]));
    world.run_arrays(signer, &[0, CACHE]);
    assert_eq!(writes.map(|write| world.get_result(write).is_some()), [true, false]);
    world.run_all_arrays(signer);
    assert!(writes.iter().all(|&write| matches!(world.get_result(write), Some(Ok(_)))));
}

#[test]
fn an_unreadable_or_duplicate_line_fails_the_attach() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.write(signer, 5);
    world.run_all_arrays(signer);
    let assert_attach_fails = |world: &mut World, corruption| {
        let successor = world.attach_signer();
        let cause = UnknownCause::FailedAttach(VolumeError::Corrupt(corruption).into());
        assert_eq!(
            world.signers[successor].state.get_status(),
            &VolumeStatus::Failed(VolumeError::OutcomeUnknown(cause))
        );
    };
    world.arrays[CACHE].read_fault = Some((3, ReadError::Corrupt));
    assert_attach_fails(&mut world, Corruption::Undecodable { array: ArrayName::Cache, index: 3 });

    world.arrays[CACHE].read_fault = None;
    let line = world.arrays[CACHE].iter_plaintexts().next().unwrap().clone();
    world.arrays[CACHE].cells.fill(StoredValue::Written(line));
    assert_attach_fails(&mut world, Corruption::DuplicateLine { sector: 5 });
}

#[test]
fn a_home_copy_with_a_wrong_header_is_corrupt() {
    let corruptions: [fn(&mut [u8; 16]); 3] =
        [|header| header[0] ^= 1, |header| header[4] = 9, |header| header[8] = 0];
    for corrupt_header in corruptions {
        let mut world = create_world(WriteRouting::AlwaysDirect);
        let (signer, sector) = (world.attach_signer(), world.find_sectors(0)[0]);
        world.write(signer, sector);
        world.run_all_arrays(signer);
        let StoredValue::Written(plaintext) = &mut world.arrays[0].cells[0] else {
            panic!("index 0 is empty")
        };
        corrupt_header(&mut plaintext.header);

        let successor = world.attach_signer();
        let read = world.read(successor, sector);
        world.run_all_arrays(successor);
        let expected = Corruption::InvalidHeader { array: ArrayName::Home(0), index: 0 };
        assert_eq!(world.get_result(read), Some(&Err(VolumeError::Corrupt(expected))));
    }
}

#[test]
fn a_write_during_a_release_goes_to_the_cache_array() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let signer = world.attach_signer();
    world.write_batch(signer, &[5, 6]);
    world.write(signer, 5);
    world.write(signer, 6);
    world.run_arrays(signer, &[CACHE]);
    world.run_arrays(signer, &[0, 1]);
    assert_eq!(world.signers[signer].state.get_dirty_count(), 0);

    world.write(signer, 5);
    world.run_confirmations(signer);
    assert_eq!(world.signers[signer].state.get_counters().direct_write_count, 0);
    world.run_all_arrays(signer);
    world.write(signer, 6);
    world.run_confirmations(signer);
    assert_eq!(world.signers[signer].state.get_counters().direct_write_count, 1);
}

#[test]
fn a_discard_is_acknowledged_only_after_its_home_commits() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.write(signer, 5);
    let discard =
        world.submit(signer, Operation::Write(SectorWrite { sector: 5, body: None, expected_version: None }));
    world.run_arrays(signer, &[CACHE]);
    assert_eq!(world.get_result(discard), None);
    world.run_all_arrays(signer);
    assert_eq!(world.checker.read_home_copy(&world.arrays, 5).version, world.get_written_version(discard));
}

#[test]
fn wait_erased_leaves_no_old_body_in_the_writer() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    let mut state = world.signers.remove(signer).state;
    let old_write = world.create_write(5, None);
    let old_body = std::sync::Arc::downgrade(old_write.body.as_ref().unwrap());
    state.submit(world.now, Operation::Write(old_write), 0);
    state.submit(world.now, Operation::Write(world.create_write(5, None)), 1);
    while state.poll_command().is_some() {}
    state.handle_event(world.now, CACHE, ramvault_protocol::ArrayEvent::Acknowledged { token: 2 });
    assert!(old_body.upgrade().is_some(), "the body waits for take_released_bodies");

    state.submit(
        world.now,
        Operation::WaitErased { sector: 5, version: VolumeVersion { epoch: 1, counter: 2 } },
        2,
    );
    assert!(old_body.upgrade().is_none());
}
