//! Updates of several sectors, and deadlines of single calls.

use std::time::Duration;

use ramvault_protocol::volume::{
    InvalidArgument, Outcome, UnavailableCause, UnknownCause, UpdateDecision, VolumeConfig, VolumeError,
    WriteRouting,
};

use crate::simulation::{CACHE, SECOND, Simulation, create_simulation};

#[test]
fn transfers_into_one_sector_commit_in_one_round_trip() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    (0..9).for_each(|sector| _ = simulation.read(signer, sector));
    simulation.run_all_arrays(signer);

    let transfers: Vec<_> = (1..9).map(|payer| simulation.begin_update_many(signer, &[payer, 0])).collect();
    for &transfer in &transfers {
        let decisions = [(); 2].map(|()| UpdateDecision::Write(simulation.create_body()));
        simulation.finish_update_many(transfer, decisions.into());
    }
    assert!(transfers.iter().all(|&transfer| simulation.get_result(transfer).is_none()));
    simulation.run_round_trip(signer, CACHE);
    assert!(transfers.iter().map(|&transfer| simulation.get_written_version(transfer)).is_sorted());
}

#[test]
fn a_load_delays_only_the_later_writes_of_its_own_sectors() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let earlier_write = simulation.write(signer, 0);
    let cold_transfer = simulation.begin_update_many(signer, &[1, 0]);
    let [later_write, other_write] = [0, 2].map(|sector| simulation.write(signer, sector));
    simulation.run_round_trip(signer, CACHE);
    let version = simulation.get_written_version(earlier_write);
    simulation.get_written_version(other_write);
    assert_eq!(simulation.get_update_input(cold_transfer), None);

    simulation.run_all_arrays(signer);
    assert_eq!(simulation.updates[0].many_inputs[1].version, version);
    assert!(simulation.get_result(later_write).is_none());
}

#[test]
fn queued_updates_load_their_sectors_in_one_round_trip() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let transfers: Vec<_> = (1..9).map(|payer| simulation.begin_update_many(signer, &[payer, 0])).collect();
    assert!(transfers.iter().all(|&transfer| simulation.get_update_input(transfer).is_none()));
    (0..CACHE).for_each(|home| _ = simulation.run_round_trip(signer, home));
    let mut input_versions = Vec::new();
    for &transfer in &transfers {
        input_versions.push(simulation.updates[0].many_inputs[1].version);
        let decisions = [(); 2].map(|()| UpdateDecision::Write(simulation.create_body()));
        simulation.finish_update_many(transfer, decisions.into());
    }
    simulation.run_round_trip(signer, CACHE);
    let versions = Vec::from_iter(transfers.iter().map(|&transfer| simulation.get_written_version(transfer)));
    assert!(versions.is_sorted_by(|earlier, later| earlier < later));
    assert_eq!(input_versions[1..], versions[..7]);
}

#[test]
fn a_write_waits_for_the_commit_of_a_kept_sector() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    let [kept, written] = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    simulation.write(signer, kept);
    simulation.run_confirmations(signer);
    let update = simulation.begin_update_many(signer, &[kept, written]);
    simulation.run_arrays(signer, &[1]);
    let body = simulation.create_body();
    simulation.finish_update_many(update, vec![UpdateDecision::Keep, UpdateDecision::Write(body)]);
    let later_update = simulation.begin_update(signer, kept);

    simulation.run_arrays(signer, &[1, CACHE]);
    assert_eq!(simulation.checker.get_current_value(written).version.counter, 0);
    assert_eq!(simulation.get_update_input(later_update), None, "the kept sector must stay locked");
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.checker.get_current_value(written).version, simulation.get_written_version(update));
    assert!(simulation.get_update_input(later_update).is_some());
}

#[test]
fn an_update_that_keeps_every_sector_needs_their_commits_and_a_confirmation() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    sectors.iter().for_each(|&sector| _ = simulation.write(signer, sector));
    simulation.run_confirmations(signer);
    let update = simulation.begin_update_many(signer, &sectors);
    simulation.finish_update_many(update, vec![UpdateDecision::Keep; 2]);
    simulation.run_arrays(signer, &[0, CACHE]);
    assert_eq!(simulation.get_result(update), None);
    simulation.run_arrays(signer, &[1]);
    assert_eq!(simulation.get_result(update), Some(&Ok(Outcome::Unchanged)));

    simulation.attach_signer();
    let stale_update = simulation.begin_update_many(signer, &sectors);
    simulation.finish_update_many(stale_update, vec![UpdateDecision::Keep; 2]);
    simulation.run_all_arrays(signer);
    assert!(matches!(simulation.get_result(stale_update), Some(Err(VolumeError::Fenced { .. }))));
}

#[test]
fn invalid_sector_lists_are_refused() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let cases = [
        (vec![], InvalidArgument::BatchLength { actual: 0, limit: 16 }),
        ((0..17).collect(), InvalidArgument::BatchLength { actual: 17, limit: 16 }),
        (vec![3, 4, 3], InvalidArgument::DuplicateSector { sector: 3 }),
        (vec![3, 64], InvalidArgument::SectorOutOfRange { sector: 64, capacity: 64 }),
    ];
    for (sectors, expected) in cases {
        let update = simulation.begin_update_many(signer, &sectors);
        assert_eq!(simulation.get_result(update), Some(&Err(expected.into())));
    }
}

#[test]
fn an_operation_fails_exactly_at_its_deadline() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let timeout = Duration::from_millis(3);
    simulation.next_deadline = Some(timeout);
    let write = simulation.write(signer, 0);
    simulation.next_deadline = Some(timeout);
    let update = simulation.begin_update_many(signer, &[1, 2]);
    simulation.advance_time(signer, timeout - Duration::from_nanos(1));
    assert_eq!([write, update].map(|record| simulation.get_result(record)), [None, None]);

    simulation.advance_time(signer, Duration::from_nanos(1));
    assert!(matches!(
        simulation.get_result(write),
        Some(Err(VolumeError::OutcomeUnknown(UnknownCause::Timeout(_))))
    ));
    assert!(matches!(
        simulation.get_result(update),
        Some(Err(VolumeError::Unavailable(UnavailableCause::Timeout { timeout: actual, .. }))) if *actual == timeout
    ));
}

#[test]
fn the_default_timeout_is_exact_and_includes_the_wait_for_the_volume_thread() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let mut reads = Vec::new();
    for (sector, delay_ms) in [(0, 0), (1, 3_600), (2, 0), (3, 0)] {
        let delay = Duration::from_millis(delay_ms);
        simulation.signers[signer].state.record_input_delay(delay);
        reads.push((simulation.now + 5 * SECOND - delay, simulation.read(signer, sector)));
        simulation.advance_time(signer, SECOND / 10);
    }
    reads.sort();
    for (deadline, read) in reads {
        simulation.advance_time(signer, deadline - simulation.now - Duration::from_nanos(1));
        assert_eq!(simulation.get_result(read), None);
        simulation.advance_time(signer, Duration::from_nanos(1));
        assert!(simulation.get_result(read).is_some(), "a read is open at its deadline {deadline:?}");
    }
}

#[test]
fn a_distant_deadline_delays_no_other_timeout() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.next_deadline = Some(60 * SECOND);
    let distant_read = simulation.read(signer, 0);
    simulation.advance_time(signer, 10 * SECOND);
    let read = simulation.read(signer, 1);
    simulation.advance_time(signer, 6 * SECOND);
    assert!(matches!(simulation.get_result(read), Some(Err(VolumeError::Unavailable(_)))));
    assert_eq!(simulation.get_result(distant_read), None);
}

/// The successor has changed the kept sector, and has not attached the home of the discarded one yet.
#[test]
fn a_fenced_signer_commits_no_decision_that_rests_on_an_old_kept_sector() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let stale = simulation.attach_signer();
    let [kept, discarded] = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    simulation.read(stale, kept);
    simulation.read(stale, discarded);
    simulation.run_all_arrays(stale);

    // A direct write could be sent after this confirmation.
    let update = simulation.begin_update_many(stale, &[kept, discarded]);
    simulation.read(stale, kept);
    simulation.run_confirmations(stale);

    let successor = simulation.start_signer();
    simulation.run_arrays(successor, &[0, CACHE]);
    let write = simulation.write(successor, kept);
    simulation.run_arrays(successor, &[0, CACHE]);
    let version = simulation.get_written_version(write);

    assert!(simulation.updates[0].many_inputs[0].version < version);
    simulation.finish_update_many(update, vec![UpdateDecision::Keep, UpdateDecision::Discard]);
    simulation.run_arrays(stale, &[1]);
    assert_eq!(simulation.checker.get_current_value(discarded).version.counter, 0, "the discard took effect");
}

#[test]
fn a_queue_of_large_updates_lets_the_timers_run_between_its_functions() {
    let mut simulation = Simulation::new(64, 2, 1024, VolumeConfig::default());
    let (signer, sectors) = (simulation.attach_signer(), Vec::from_iter(0..64));
    let updates = Vec::from_iter((0..100).map(|_| simulation.begin_update_many(signer, &sectors)));
    simulation.run_all_arrays(signer);
    let mut turn_count = 1;
    for update in updates {
        if simulation.get_update_input(update).is_none() {
            turn_count += 1;
            simulation.advance_time(signer, Duration::ZERO);
        }
        simulation.finish_update_many(update, vec![UpdateDecision::Keep; 64]);
        simulation.run_all_arrays(signer);
        assert_eq!(simulation.get_result(update), Some(&Ok(Outcome::Unchanged)));
    }
    assert_eq!(turn_count, 7);
}

#[test]
fn an_update_above_the_write_limit_is_refused_before_its_function_runs() {
    let config = VolumeConfig {
        max_open_writes: 16,
        write_routing: WriteRouting::AlwaysCache,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(64, 2, 64, config);
    let signer = simulation.attach_signer();
    let sectors = Vec::from_iter(0..64);
    let updates = Vec::from_iter(sectors.chunks(8).map(|batch| simulation.begin_update_many(signer, batch)));
    let mut started_updates = Vec::new();
    for _ in &updates {
        simulation.run_all_arrays(signer);
        let ready = simulation.updates.iter().filter(|update| !update.many_inputs.is_empty());
        for update in Vec::from_iter(ready.map(|update| update.record)) {
            let decisions = (0..8).map(|_| UpdateDecision::Write(simulation.create_body())).collect();
            simulation.finish_update_many(update, decisions);
            started_updates.push(update);
        }
    }
    simulation.run_all_arrays(signer);
    let is_refused = |update| matches!(simulation.get_result(update), Some(Err(VolumeError::Overloaded(_))));
    let committed = updates.iter().filter(|&&update| !is_refused(update));
    assert!(committed.map(|&update| simulation.get_written_version(update)).collect::<Vec<_>>().len() >= 2);
    let wasted_count = started_updates.into_iter().filter(|&update| is_refused(update)).count();
    assert!(wasted_count == 0, "{wasted_count} of 8 updates were refused after their function had run");
}
