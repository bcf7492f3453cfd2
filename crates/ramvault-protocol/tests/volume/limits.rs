//! Limits on arguments, open work, lines and the read cache, and the refusals that they cause.

use std::sync::Arc;

use ramvault_codec::SecretBytes;
use ramvault_protocol::ArrayEvent;
use ramvault_protocol::volume::{
    ArrayName, Backlog, InvalidArgument, Operation, Outcome, Overload, SectorWrite, UnavailableCause,
    VolumeConfig, VolumeError, VolumeStatus, WriteRouting,
};

use crate::checker::parse_plaintext;
use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation, create_simulation};

fn create_unavailable_error(array: ArrayName) -> VolumeError {
    VolumeError::Unavailable(UnavailableCause::Array { array, cause: *UNAVAILABILITY })
}

#[test]
fn invalid_arguments_are_refused_and_send_nothing() {
    let mut simulation = Simulation::new(128, 2, 64, VolumeConfig::default());
    let signer = simulation.attach_signer();
    let short = SectorWrite {
        sector: 0,
        body: Some(Arc::new(SecretBytes::zeroed(7).into())),
        expected_version: None,
    };
    let cases = [
        (simulation.read(signer, 128), InvalidArgument::SectorOutOfRange { sector: 128, capacity: 128 }),
        (
            simulation.submit(signer, Operation::Write(short)),
            InvalidArgument::BodyLength { expected: 8, actual: 7 },
        ),
        (simulation.write_batch(signer, &[]), InvalidArgument::BatchLength { actual: 0, limit: 64 }),
        (simulation.write_batch(signer, &[1; 65]), InvalidArgument::BatchLength { actual: 65, limit: 64 }),
        (simulation.write_batch(signer, &[3, 3]), InvalidArgument::DuplicateSector { sector: 3 }),
    ];
    for (record, cause) in cases {
        assert_eq!(simulation.get_result(record), Some(&Err(cause.into())));
    }
    assert!((0..=CACHE).all(|array| !simulation.run_round_trip(signer, array)));
}

#[test]
fn timed_out_writes_count_against_the_write_limit() {
    let config = VolumeConfig { max_open_operations: 2, max_open_writes: 2, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 1, 16, config);
    let signer = simulation.attach_signer();
    let [_, _, third] = [0, 1, 2].map(|sector| simulation.write(signer, sector));
    assert_eq!(
        simulation.get_result(third),
        Some(&Err(VolumeError::Overloaded(Overload::OpenOperations { limit: 2 })))
    );

    simulation.advance_time(signer, 6 * SECOND);
    let refused = simulation.write(signer, 3);
    let overload = Overload::OpenWrites { array: ArrayName::Cache, limit: 2 };
    assert_eq!(simulation.get_result(refused), Some(&Err(VolumeError::Overloaded(overload))));

    simulation.run_all_arrays(signer);
    let accepted = simulation.write(signer, 3);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.get_written_version(accepted).counter, 3);
}

#[test]
fn a_batch_counts_toward_max_open_operations_by_its_sectors() {
    for (max_open_operations, expected_count) in
        [(65_536, 1_024), (16_384, 1_024), (1_100, 1_100), (100, 100)]
    {
        let config = VolumeConfig { max_open_operations, ..VolumeConfig::default() };
        let mut simulation = Simulation::new(64, 2, 1024, config);
        let (signer, sectors) = (simulation.attach_signer(), Vec::from_iter(0..64));
        let updates = Vec::from_iter((0..1_100).map(|_| simulation.begin_update_many(signer, &sectors)));
        let open_count = updates.iter().filter(|&&update| simulation.get_result(update).is_none()).count();
        assert_eq!(open_count, expected_count, "max_open_operations is {max_open_operations}");
    }
}

#[test]
fn callers_at_the_write_limit_of_a_home_refuse_no_discard_or_erasure() {
    let mut simulation =
        Simulation::new(64, 1, 16, VolumeConfig { max_open_writes: 4, ..VolumeConfig::default() });
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [0, 1]);
    for sector in 8..16 {
        let write = simulation.create_write(sector, None);
        simulation.submit(signer, Operation::WriteCold(write));
    }
    simulation.run_confirmations(signer);
    let discard = simulation
        .submit(signer, Operation::Write(SectorWrite { sector: 0, body: None, expected_version: None }));
    let version = simulation.checker.get_current_value(1).version;
    let erasure = simulation.submit(signer, Operation::WaitErased { sector: 1, version });
    simulation.run_all_arrays(signer);
    simulation.get_written_version(discard);
    assert_eq!(simulation.get_result(erasure), Some(&Ok(Outcome::Erased)));
}

#[test]
fn the_batches_of_a_silent_home_leave_sectors_for_the_other_homes() {
    let mut simulation = Simulation::new(1024, 4, 1024, VolumeConfig::default());
    let signer = simulation.attach_signer();
    let [silent_sectors, other_sectors] = [0, 1].map(|home| simulation.find_sectors(home)[..64].to_vec());
    simulation.begin_update_many(signer, &silent_sectors);
    simulation.advance_time(signer, 2 * SECOND);
    (0..1_100).for_each(|_| _ = simulation.begin_update_many(signer, &silent_sectors));
    let batch = simulation.write_batch(signer, &other_sectors);
    simulation.run_arrays(signer, &[1, 4]);
    simulation.get_written_version(batch);
}

#[test]
fn a_batch_gets_its_reserved_lines_behind_many_waiters_of_a_silent_home() {
    let mut simulation = Simulation::new(8_192, 3, 256, VolumeConfig::default());
    let signer = simulation.attach_signer();
    let [silent, first, second] = [0, 1, 2].map(|home| simulation.find_sectors(home));
    for index in 0..1_000 {
        simulation.write_batch(signer, &[silent[index], first[index]]);
    }
    let batches = Vec::from_iter(
        (0..300).map(|index| simulation.write_batch(signer, &[first[1_000 + index], second[index]])),
    );
    for _ in 0..100 {
        simulation.run_arrays(signer, &[1, 2, 3]);
        simulation.advance_time(signer, SECOND / 200);
    }
    batches.into_iter().for_each(|batch| _ = simulation.get_written_version(batch));
}

#[test]
fn a_silent_home_cannot_fill_the_cache_array() {
    let mut simulation = create_simulation(WriteRouting::AlwaysCache);
    let signer = simulation.attach_signer();
    let blocked =
        simulation.find_sectors(1).into_iter().map(|sector| simulation.write(signer, sector)).max().unwrap();
    let healthy: Vec<_> =
        simulation.find_sectors(0).into_iter().map(|sector| simulation.write(signer, sector)).collect();
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(healthy.iter().all(|&write| matches!(simulation.get_result(write), Some(Ok(_)))));

    simulation.advance_time(signer, 6 * SECOND);
    simulation.run_arrays(signer, &[0, CACHE]);
    let lines = simulation.arrays[CACHE].iter_plaintexts().map(|line| parse_plaintext(line).0);
    assert_eq!(lines.filter(|sector| simulation.find_sectors(1).contains(sector)).count(), 8);
    assert!(matches!(
        simulation.get_result(blocked),
        Some(Err(VolumeError::Overloaded(Overload::CacheLines { .. })))
    ));
}

#[test]
fn an_unavailable_home_refuses_only_its_own_sectors_with_the_cause() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let writes = [0, 1].map(|home| simulation.write(signer, simulation.find_sectors(home)[0]));
    simulation.advance_time(signer, std::time::Duration::from_millis(100));
    assert_eq!(simulation.get_result(writes[1]), Some(&Err(create_unavailable_error(ArrayName::Home(1)))));

    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Ok(())));
    let retry = simulation.write(signer, simulation.find_sectors(1)[0]);
    simulation.run_all_arrays(signer);
    assert!(simulation.get_written_version(writes[0]) < simulation.get_written_version(retry));
}

#[test]
fn a_sixteenth_of_the_calls_wait_for_an_unavailable_home_and_keep_their_order() {
    let config = VolumeConfig { max_open_operations: 32, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(1)[0]);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let writes = [(); 3].map(|()| simulation.write(signer, sector));
    assert_eq!(simulation.get_result(writes[2]), Some(&Err(create_unavailable_error(ArrayName::Home(1)))));
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Ok(())));
    simulation.run_all_arrays(signer);
    assert!(simulation.get_written_version(writes[0]) < simulation.get_written_version(writes[1]));
}

#[test]
fn one_call_waits_for_an_unavailable_home_under_a_limit_below_16() {
    let mut simulation =
        Simulation::new(64, 2, 16, VolumeConfig { max_open_operations: 2, ..VolumeConfig::default() });
    let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(1)[0]);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let write = simulation.write(signer, sector);
    assert_eq!(simulation.get_result(write), None);
}

#[test]
fn an_array_that_never_attaches_is_reported_with_the_cause() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let (signer, sector) = (simulation.start_signer(), simulation.find_sectors(1)[0]);
    simulation.run_arrays(signer, &[0, CACHE]);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let waiting = simulation.write(signer, sector);
    assert_eq!(simulation.get_result(waiting), None);
    simulation.advance_time(signer, 9 * SECOND);
    let read = simulation.read(signer, sector);
    simulation.advance_time(signer, SECOND / 10);
    for record in [waiting, read] {
        assert_eq!(simulation.get_result(record), Some(&Err(create_unavailable_error(ArrayName::Home(1)))));
    }

    let successor = simulation.start_signer();
    simulation.deliver_event(successor, CACHE, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.advance_time(successor, 9 * SECOND);
    let expected = VolumeStatus::Failed(create_unavailable_error(ArrayName::Cache));
    assert_eq!(simulation.signers[successor].state.get_status(), &expected);
}

#[test]
fn a_scan_does_not_evict_the_hot_set() {
    let mut simulation =
        Simulation::new(5_000, 2, 16, VolumeConfig { read_cache_sectors: 100, ..VolumeConfig::default() });
    let signer = simulation.attach_signer();
    for sector in (0..60).chain(0..5_000).chain(0..60) {
        simulation.read(signer, sector);
        simulation.run_all_arrays(signer);
    }
    let state = &simulation.signers[signer].state;
    assert_eq!((state.get_counters().home_read_count, state.get_resident_count()), (5_000, 100));
}

#[cfg(feature = "inspection")]
#[test]
fn the_events_of_one_iteration_retry_each_waiting_batch_once() {
    use std::cell::Cell;

    use ramvault_protocol::Cap;

    const HOME_COUNT: usize = 8;
    const BATCH_COUNT: u64 = 1_000;
    thread_local!(static RETRY_COUNT: Cell<u64> = const { Cell::new(0) });
    Cap::set_observer(|cap| RETRY_COUNT.set(RETRY_COUNT.get() + u64::from(cap == Cap::CacheLines)));

    let mut simulation = Simulation::new(2 * BATCH_COUNT, HOME_COUNT, 256, VolumeConfig::default());
    let signer = simulation.attach_signer();
    let batches = Vec::from_iter(
        (0..BATCH_COUNT).map(|index| simulation.write_batch(signer, &[2 * index, 2 * index + 1])),
    );
    RETRY_COUNT.set(0);
    for array in [HOME_COUNT].into_iter().chain(0..HOME_COUNT) {
        while let Some(command) = simulation.signers[signer].connections[array].ordered_commands.pop_front() {
            simulation.execute_command(signer, array, command);
        }
        for event in std::mem::take(&mut simulation.signers[signer].connections[array].events) {
            simulation.signers[signer].state.handle_event(simulation.now, array, event);
        }
        simulation.drain_outputs(signer);
        let retry_count = RETRY_COUNT.take();
        assert!(retry_count <= BATCH_COUNT, "array {array} caused {retry_count} retries");
    }
    simulation.run_all_arrays(signer);
    batches.into_iter().for_each(|batch| _ = simulation.get_written_version(batch));
}

#[test]
fn only_the_loads_of_ended_operations_count_toward_max_open_operations() {
    let mut simulation =
        Simulation::new(64, 2, 16, VolumeConfig { max_open_operations: 4, ..VolumeConfig::default() });
    let signer = simulation.attach_signer();
    let updates =
        [0, 8, 16, 24].map(|first| simulation.begin_update_many(signer, &Vec::from_iter(first..first + 8)));
    assert_eq!(updates.map(|update| simulation.get_result(update)), [None; 4]);
    updates.into_iter().for_each(|update| simulation.cancel_update(update));
    let read = simulation.read(signer, 63);
    assert!(matches!(simulation.get_result(read), Some(Err(VolumeError::Overloaded(_)))));
}

#[test]
fn writes_that_wait_for_a_line_delay_no_write_back() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.write_batch(signer, &Vec::from_iter(0..16));
    simulation.read(signer, 20);
    assert_eq!(simulation.signers[signer].state.get_backlog(), Backlog { operation_count: 2, home_count: 1 });
    simulation.write_batch(signer, &[16, 17]);
    assert_eq!(simulation.signers[signer].state.get_backlog(), Backlog::default());
}

#[test]
fn only_operations_that_wait_for_a_home_are_its_backlog() {
    for (routing, expected_count) in [(WriteRouting::Automatic, 1), (WriteRouting::AlwaysDirect, 4)] {
        let mut simulation = create_simulation(routing);
        let signer = simulation.attach_signer();
        (0..3).for_each(|sector| _ = simulation.write(signer, sector));
        simulation.read(signer, 20);
        simulation.run_confirmations(signer);
        assert_eq!(simulation.signers[signer].state.get_backlog().home_count, expected_count);
        simulation.run_all_arrays(signer);
        assert_eq!(simulation.signers[signer].state.get_backlog().home_count, 0);
    }
}
