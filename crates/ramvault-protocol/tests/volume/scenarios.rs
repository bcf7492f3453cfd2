//! One scripted schedule for each rule of `docs/volume.md`.

use ramvault_protocol::volume::{
    ArrayName, Corruption, Operation, Outcome, SectorContent, SectorValue, SectorWrite, UnknownCause,
    UpdateDecision, VolumeError, VolumeStatus, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{ReadError, StoredValue};

use crate::simulation::{CACHE, SECOND, Simulation, create_simulation};

#[test]
fn reads_tell_unwritten_from_discarded() {
    for write_routing in [WriteRouting::AlwaysDirect, WriteRouting::Automatic] {
        let mut simulation = create_simulation(write_routing);
        let signer = simulation.attach_signer();
        simulation.write(signer, 1);
        let discard = simulation
            .submit(signer, Operation::Write(SectorWrite { sector: 1, body: None, expected_version: None }));
        simulation.run_all_arrays(signer);

        let successor = simulation.attach_signer();
        let reads = [simulation.read(successor, 0), simulation.read(successor, 1)];
        simulation.run_all_arrays(successor);
        let tombstone = SectorValue {
            version: simulation.get_written_version(discard),
            content: SectorContent::Discarded,
        };
        assert_eq!(simulation.get_result(reads[0]), Some(&Ok(Outcome::Read(SectorValue::UNWRITTEN))));
        assert_eq!(simulation.get_result(reads[1]), Some(&Ok(Outcome::Read(tombstone))));
    }
}

#[test]
fn updates_of_one_sector_pipeline_in_one_round_trip() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.write(signer, 5);
    let updates: Vec<_> = (0..500).map(|_| simulation.begin_update(signer, 5)).collect();
    for (index, &update) in (1..).zip(&updates) {
        assert_eq!(simulation.get_update_input(update).unwrap().version.counter, index);
        let body = simulation.create_body();
        simulation.finish_update(update, UpdateDecision::Write(body));
        assert_eq!(simulation.get_result(update), None);
    }
    simulation.run_round_trip(signer, CACHE);
    assert_eq!(simulation.get_written_version(updates[499]).counter, 501);
    assert_eq!(simulation.signers[signer].state.get_counters().confirmation_count, 0);
}

#[test]
fn a_cancelled_or_expired_update_unlocks_its_sector() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let [first, second, third] = [(); 3].map(|()| simulation.begin_update(signer, 5));
    simulation.run_all_arrays(signer);
    simulation.cancel_update(second);
    assert_eq!(simulation.get_update_input(third), None);
    simulation.cancel_update(first);
    assert_eq!(simulation.get_update_input(third), Some(&SectorValue::UNWRITTEN));

    simulation.advance_time(signer, 4 * SECOND);
    let write = simulation.write(signer, 5);
    simulation.advance_time(signer, 2 * SECOND);
    simulation.finish_update(third, UpdateDecision::Discard);
    simulation.run_all_arrays(signer);
    assert!(matches!(simulation.get_result(third), Some(Err(VolumeError::Unavailable(_)))));
    assert_eq!(simulation.get_written_version(write).counter, 1);
}

#[test]
fn nothing_reveals_a_timed_out_write_until_it_commits() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    let write = simulation.write(signer, 5);
    simulation.run_confirmations(signer);
    simulation.advance_time(signer, 6 * SECOND);
    assert!(matches!(
        simulation.get_result(write),
        Some(Err(VolumeError::OutcomeUnknown(UnknownCause::Timeout(_))))
    ));

    let read = simulation.read(signer, 5);
    let conditional = simulation.create_write(5, Some(VolumeVersion::UNWRITTEN));
    let conflict = simulation.submit(signer, Operation::Write(conditional));
    let update = simulation.begin_update(signer, 5);
    simulation.finish_update(update, UpdateDecision::Keep);
    simulation.run_arrays(signer, &[CACHE]);
    assert!([read, conflict, update].iter().all(|&record| simulation.get_result(record).is_none()));

    simulation.run_all_arrays(signer);
    assert!(
        matches!(simulation.get_result(read), Some(Ok(Outcome::Read(value))) if value.version.counter == 1)
    );
    assert_eq!(simulation.get_result(update), simulation.get_result(read));
    assert!(matches!(simulation.get_result(conflict), Some(Err(VolumeError::Conflict { .. }))));
}

#[test]
fn a_batch_waits_for_an_uncommitted_direct_write_of_its_sector() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    simulation.write(signer, 5);
    let batch = simulation.write_batch(signer, &[5, 6]);
    simulation.run_arrays(signer, &[CACHE]);
    assert_eq!(simulation.arrays[CACHE].iter_plaintexts().count(), 0);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.get_written_version(batch).counter, 2);
}

#[test]
fn a_signer_that_keeps_a_home_gets_no_result_from_it() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let stale = simulation.attach_signer();
    let sectors = simulation.find_sectors(1);
    let write = simulation.write(stale, sectors[1]);
    simulation.run_confirmations(stale);
    let successor = simulation.start_signer();
    simulation.run_arrays(successor, &[CACHE]);

    let read = simulation.read(stale, sectors[0]);
    simulation.run_arrays(stale, &[1]);
    simulation.run_all_arrays(stale);
    let fenced = Some(&Err(VolumeError::Fenced { epoch: 2 }));
    assert_eq!(simulation.get_result(read), fenced);
    assert_eq!(
        simulation.get_result(write),
        Some(&Err(VolumeError::OutcomeUnknown(UnknownCause::Fenced { epoch: 2 })))
    );
    let later = simulation.write(stale, 0);
    assert_eq!(simulation.get_result(later), fenced);
    assert_eq!(simulation.signers[stale].state.get_resident_count(), 0);
}

#[test]
fn a_stale_signer_cannot_attach_a_home_after_its_successor() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let stale = simulation.start_signer();
    simulation.run_arrays(stale, &[CACHE]);
    simulation.attach_signer();
    simulation.run_arrays(stale, &[0]);
    assert_eq!(
        simulation.signers[stale].state.get_status(),
        &VolumeStatus::Failed(VolumeError::Fenced { epoch: 2 })
    );
}

#[test]
fn homes_attach_independently() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.start_signer();
    let writes = [0, 1].map(|home| simulation.write(signer, simulation.find_sectors(home)[0]));
    simulation.run_arrays(signer, &[0, CACHE]);
    assert_eq!(writes.map(|write| simulation.get_result(write).is_some()), [true, false]);
    simulation.run_all_arrays(signer);
    assert!(writes.iter().all(|&write| matches!(simulation.get_result(write), Some(Ok(_)))));
}

#[test]
fn an_unreadable_or_duplicate_line_fails_the_attach() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.write(signer, 5);
    simulation.run_all_arrays(signer);
    let assert_attach_fails = |simulation: &mut Simulation, corruption| {
        let successor = simulation.attach_signer();
        let cause = UnknownCause::FailedAttach(VolumeError::Corrupt(corruption).into());
        assert_eq!(
            simulation.signers[successor].state.get_status(),
            &VolumeStatus::Failed(VolumeError::OutcomeUnknown(cause))
        );
    };
    simulation.arrays[CACHE].read_fault = Some((3, ReadError::Corrupt));
    assert_attach_fails(&mut simulation, Corruption::Undecodable { array: ArrayName::Cache, index: 3 });

    simulation.arrays[CACHE].read_fault = None;
    let line = simulation.arrays[CACHE].iter_plaintexts().next().unwrap().clone();
    simulation.arrays[CACHE].cells.fill(StoredValue::Written(line));
    assert_attach_fails(&mut simulation, Corruption::DuplicateLine { sector: 5 });
}

#[test]
fn a_home_copy_with_a_wrong_header_is_corrupt() {
    let corruptions: [fn(&mut [u8; 16]); 3] =
        [|header| header[0] ^= 1, |header| header[4] = 9, |header| header[8] = 0];
    for corrupt_header in corruptions {
        let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
        let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
        simulation.write(signer, sector);
        simulation.run_all_arrays(signer);
        let StoredValue::Written(plaintext) = &mut simulation.arrays[0].cells[0] else {
            panic!("index 0 is empty")
        };
        corrupt_header(&mut plaintext.header);

        let successor = simulation.attach_signer();
        let read = simulation.read(successor, sector);
        simulation.run_all_arrays(successor);
        let expected = Corruption::InvalidHeader { array: ArrayName::Home(0), index: 0 };
        assert_eq!(simulation.get_result(read), Some(&Err(VolumeError::Corrupt(expected))));
    }
}

#[test]
fn a_write_during_a_release_goes_to_the_cache_array() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    simulation.write_batch(signer, &[5, 6]);
    simulation.write(signer, 5);
    simulation.write(signer, 6);
    simulation.run_arrays(signer, &[CACHE]);
    simulation.run_arrays(signer, &[0, 1]);
    assert_eq!(simulation.signers[signer].state.get_dirty_count(), 0);

    simulation.write(signer, 5);
    simulation.run_confirmations(signer);
    assert_eq!(simulation.signers[signer].state.get_counters().direct_write_count, 0);
    simulation.run_all_arrays(signer);
    simulation.write(signer, 6);
    simulation.run_confirmations(signer);
    assert_eq!(simulation.signers[signer].state.get_counters().direct_write_count, 1);
}

#[test]
fn a_discard_is_acknowledged_only_after_its_home_commits() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.write(signer, 5);
    let discard = simulation
        .submit(signer, Operation::Write(SectorWrite { sector: 5, body: None, expected_version: None }));
    simulation.run_arrays(signer, &[CACHE]);
    assert_eq!(simulation.get_result(discard), None);
    simulation.run_all_arrays(signer);
    assert_eq!(
        simulation.checker.read_home_copy(&simulation.arrays, 5).version,
        simulation.get_written_version(discard)
    );
}

#[test]
fn wait_erased_leaves_no_old_body_in_the_writer() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let mut state = simulation.signers.remove(signer).state;
    let old_write = simulation.create_write(5, None);
    let old_body = std::sync::Arc::downgrade(old_write.body.as_ref().unwrap());
    state.submit(simulation.now, Operation::Write(old_write), 0);
    state.submit(simulation.now, Operation::Write(simulation.create_write(5, None)), 1);
    while state.poll_command().is_some() {}
    state.handle_event(simulation.now, CACHE, ramvault_protocol::ArrayEvent::Acknowledged { token: 2 });
    assert!(old_body.upgrade().is_some(), "the body waits for take_released_bodies");

    state.submit(
        simulation.now,
        Operation::WaitErased { sector: 5, version: VolumeVersion { epoch: 1, counter: 2 } },
        2,
    );
    assert!(old_body.upgrade().is_none());
}
