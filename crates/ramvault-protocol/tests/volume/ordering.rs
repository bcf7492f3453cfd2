//! Writes and updates of a sector take effect in the order of their calls.

use std::time::Duration;

use ramvault_protocol::volume::{
    ArrayName, Operation, Outcome, SectorContent, SectorWrite, UnavailableCause, UpdateDecision,
    VolumeConfig, VolumeError, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{ArrayEvent, MemberStates};

use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, Simulation, create_simulation};

fn submit_discard(simulation: &mut Simulation, signer: usize, sector: u64) -> usize {
    simulation.submit(signer, Operation::Write(SectorWrite { sector, body: None, expected_version: None }))
}

#[test]
fn a_discard_does_not_overtake_a_batch_that_waits_for_a_home_to_attach() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.start_signer();
    simulation.run_arrays(signer, &[0, CACHE]);
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    let batch = simulation.write_batch(signer, &sectors);
    let discard = submit_discard(&mut simulation, signer, sectors[0]);
    simulation.run_arrays(signer, &[0, CACHE]);
    simulation.run_all_arrays(signer);
    assert!(simulation.get_written_version(batch) < simulation.get_written_version(discard));
    assert_eq!(simulation.checker.get_current_value(sectors[0]).content, SectorContent::Discarded);
}

#[test]
fn a_discard_does_not_overtake_an_update_that_loads_another_sector() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    let update = simulation.begin_update_many(signer, &sectors);
    let discard = submit_discard(&mut simulation, signer, sectors[0]);
    simulation.run_all_arrays(signer);
    let decisions = sectors.map(|_| UpdateDecision::Write(simulation.create_body()));
    simulation.finish_update_many(update, decisions.into());
    simulation.run_all_arrays(signer);
    assert!(simulation.get_written_version(update) < simulation.get_written_version(discard));
    assert_eq!(simulation.checker.get_current_value(sectors[0]).content, SectorContent::Discarded);
}

#[test]
fn an_update_on_an_unavailable_home_releases_its_sectors_of_other_homes() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    let update = simulation.begin_update_many(signer, &sectors);
    let write = simulation.write(signer, sectors[0]);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(matches!(simulation.get_result(update), Some(Err(VolumeError::Unavailable(_)))));
    simulation.get_written_version(write);
}

#[test]
fn a_conflict_names_the_first_sector_that_differs_also_if_it_must_be_loaded() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [1]);
    let writes =
        [0, 1].map(|sector| simulation.create_write(sector, Some(VolumeVersion { epoch: 1, counter: 9 })));
    let batch = simulation.submit(signer, Operation::WriteBatch(writes.into()));
    simulation.run_all_arrays(signer);
    assert!(matches!(simulation.get_result(batch), Some(Err(VolumeError::Conflict { sector: 0, .. }))));
}

#[test]
fn an_unavailable_home_locks_no_sector_of_another_home() {
    for attached_arrays in [&[0, CACHE][..], &[0, 1, CACHE]] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let signer = simulation.start_signer();
        simulation.run_arrays(signer, attached_arrays);
        let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
        for is_reported in [false, true] {
            let calls =
                [simulation.begin_update_many(signer, &sectors), simulation.write_batch(signer, &sectors)];
            let write = simulation.write(signer, sectors[0]);
            if !is_reported {
                simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
            }
            simulation.run_round_trip(signer, CACHE);
            simulation.get_written_version(write);
            for call in calls {
                assert!(matches!(simulation.get_result(call), Some(Err(VolumeError::Unavailable(_)))));
            }
        }
        simulation.deliver_event(signer, 1, ArrayEvent::Availability(Ok(())));
        let batch = simulation.write_batch(signer, &sectors);
        simulation.run_all_arrays(signer);
        simulation.get_written_version(batch);
    }
}

#[test]
fn a_home_that_misses_attach_timeout_locks_no_sector_of_another_home() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.start_signer();
    simulation.run_arrays(signer, &[0, CACHE]);
    let remaining_time = Duration::from_millis(1);
    simulation.advance_time(signer, VolumeConfig::default().attach_timeout - remaining_time);
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    let batch = simulation.write_batch(signer, &sectors);
    let write = simulation.write(signer, sectors[0]);
    simulation.advance_time(signer, remaining_time);
    simulation.run_round_trip(signer, CACHE);
    simulation.get_written_version(write);
    assert!(matches!(simulation.get_result(batch), Some(Err(VolumeError::Unavailable(_)))));
}

#[test]
fn a_silent_home_locks_no_sector_of_another_home_before_it_is_reported() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    simulation.begin_update_many(signer, &sectors);
    let write = simulation.write(signer, sectors[0]);
    simulation.advance_time(signer, Duration::from_secs(1));
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(matches!(simulation.get_result(write), Some(Ok(_))), "the write waits for another home");
}

/// The driver passes a new time with each decision, and reads no answer between them.
#[test]
fn slow_decisions_do_not_make_a_home_look_silent() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let (healthy, slow) = (simulation.find_sectors(0), simulation.find_sectors(1));
    let decided_update = simulation.begin_update_many(signer, &healthy[1..3]);
    let waiting_update = simulation.begin_update_many(signer, &[healthy[0], slow[0]]);
    simulation.write(signer, healthy[0]);
    simulation.run_arrays(signer, &[0, CACHE]);
    simulation.now += Duration::from_secs(2);
    simulation.finish_update_many(decided_update, vec![UpdateDecision::Keep; 2]);
    assert_eq!(simulation.get_result(waiting_update), None);
    simulation.advance_time(signer, Duration::from_millis(1));
    assert!(matches!(simulation.get_result(waiting_update), Some(Err(VolumeError::Unavailable(_)))));
}

#[test]
fn the_interval_of_lock_scans_grows_with_the_locked_sectors() {
    let config = VolumeConfig { max_open_operations: 1 << 20, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 2, 1024, config);
    let signer = simulation.attach_signer();
    let sectors = Vec::from_iter(0..64);
    (0..4_000).for_each(|_| _ = simulation.begin_update_many(signer, &sectors));
    simulation.advance_time(signer, Duration::from_secs(1));
    let interval = simulation.signers[signer].state.poll_timeout().unwrap() - simulation.now;
    assert!(interval >= Duration::from_millis(500), "{interval:?}");
}

#[test]
fn an_update_outlasts_a_silent_home_unless_it_delays_a_call_that_does_not_need_that_home() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    let updates = [(); 2].map(|()| simulation.begin_update_many(signer, &sectors));
    simulation.run_arrays(signer, &[0, CACHE]);
    simulation.advance_time(signer, Duration::from_secs(3));
    assert!(updates.iter().all(|&update| simulation.get_result(update).is_none()));
    let write = simulation.write(signer, sectors[0]);
    simulation.advance_time(signer, Duration::from_millis(250));
    simulation.run_arrays(signer, &[CACHE]);
    simulation.get_written_version(write);
    assert!(
        updates
            .iter()
            .all(|&update| matches!(simulation.get_result(update), Some(Err(VolumeError::Unavailable(_)))))
    );
}

#[test]
fn a_write_that_pauses_at_the_spare_limit_has_no_effect_and_delays_no_read() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [5]);
    let expected = Outcome::Read(simulation.checker.get_current_value(5).clone());
    let members = MemberStates { is_spare_memory_full: true, ..MemberStates::default() };
    simulation.deliver_event(signer, CACHE, ArrayEvent::Members(members));
    let expired_write = simulation.write(signer, 5);
    simulation.advance_time(signer, Duration::from_secs(6));
    assert!(matches!(simulation.get_result(expired_write), Some(Err(VolumeError::Unavailable(_)))));
    let (write, read) = (simulation.write(signer, 5), simulation.read(signer, 5));
    simulation.run_all_arrays(signer);
    assert_eq!((simulation.get_result(write), simulation.get_result(read)), (None, Some(&Ok(expected))));
    simulation.deliver_event(signer, CACHE, ArrayEvent::Members(MemberStates::default()));
    simulation.run_all_arrays(signer);
    simulation.get_written_version(write);
    simulation.checker.check_failed_write(&simulation.records[expired_write]);
}

#[test]
fn the_loads_of_expired_calls_to_a_silent_home_refuse_no_call_to_another() {
    let config = VolumeConfig { max_open_operations: 8, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let signer = simulation.attach_signer();
    for sector in simulation.find_sectors(1) {
        simulation.next_deadline = Some(simulation.now + Duration::from_millis(1));
        simulation.read(signer, sector);
        simulation.advance_time(signer, Duration::from_millis(1));
    }
    assert_eq!(simulation.get_counters(signer).home_read_count, 8);
    let read = simulation.read(signer, simulation.find_sectors(0)[0]);
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(matches!(simulation.get_result(read), Some(Ok(_))), "{:?}", simulation.get_result(read));
}

#[test]
fn an_update_that_keeps_a_sector_of_an_unavailable_home_unlocks_its_other_sectors() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    let sectors = [0, 1].map(|home| simulation.find_sectors(home)[0]);
    simulation.write(signer, sectors[1]);
    let update = simulation.begin_update_many(signer, &sectors);
    simulation.run_arrays(signer, &[0, CACHE]);
    let body = simulation.create_body();
    simulation.finish_update_many(update, vec![UpdateDecision::Write(body), UpdateDecision::Keep]);
    let write = simulation.write(signer, sectors[0]);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(matches!(simulation.get_result(update), Some(Err(VolumeError::Unavailable(_)))));
    simulation.get_written_version(write);
}

#[test]
fn an_update_that_fails_while_its_function_runs_names_its_own_array() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let update = simulation.begin_update(signer, simulation.find_sectors(1)[0]);
    simulation.run_all_arrays(signer);
    simulation.deliver_event(signer, 1, ArrayEvent::Members(UNAVAILABILITY.members));
    simulation.advance_time(signer, Duration::from_secs(6));
    simulation.finish_update(update, UpdateDecision::Keep);
    let Some(Err(VolumeError::Unavailable(UnavailableCause::Timeout { array, .. }))) =
        simulation.get_result(update)
    else {
        panic!("{:?}", simulation.get_result(update))
    };
    assert_eq!(*array, ArrayName::Home(1));

    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    let update = simulation.begin_update_many(signer, &[0, 1].map(|home| simulation.find_sectors(home)[0]));
    simulation.run_all_arrays(signer);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.finish_update_many(update, vec![UpdateDecision::Keep; 2]);
    let cause = UnavailableCause::Array { array: ArrayName::Home(1), cause: *UNAVAILABILITY };
    assert_eq!(simulation.get_result(update), Some(&Err(VolumeError::Unavailable(cause))));
}

#[test]
fn a_discard_waits_for_no_later_write_to_its_home() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(0));
    let create_discard =
        |sector| Operation::Write(SectorWrite { sector, body: None, expected_version: None });
    simulation.commit_writes(signer, [sectors[0]]);
    let discard = simulation.submit(signer, create_discard(sectors[0]));
    simulation.run_arrays(signer, &[CACHE]);
    let later_discard = simulation.submit(signer, create_discard(sectors[1]));
    simulation.run_confirmations(signer);
    assert_eq!(simulation.get_result(discard), None);
    // The home answers only the tombstone's write-back.
    assert!(simulation.signers[signer].connections[0].ordered_commands.pop_back().is_some());
    simulation.run_arrays(signer, &[0, CACHE]);
    simulation.get_written_version(discard);
    assert_eq!(simulation.get_result(later_discard), None);
}

#[test]
fn a_write_that_begins_after_the_successor_has_attached_reaches_no_home() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let (stale, successor) = (simulation.attach_signer(), simulation.start_signer());
    simulation.run_arrays(successor, &[CACHE]);
    let write = simulation.write(stale, simulation.find_sectors(1)[0]);
    simulation.run_arrays(stale, &[1]);
    simulation.run_all_arrays(stale);
    assert_eq!(simulation.arrays[1].iter_plaintexts().count(), 0, "the fenced signer got a commit");
    assert_eq!(simulation.get_result(write), Some(&Err(VolumeError::Fenced { epoch: 2 })));
}

#[test]
fn queued_direct_writes_of_one_sector_share_their_confirmation() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let signer = simulation.attach_signer();
    (0..100).for_each(|_| _ = simulation.write(signer, 5));
    (0..2).for_each(|_| _ = simulation.run_round_trip(signer, CACHE));
    assert_eq!(simulation.get_counters(signer).direct_write_count, 100);
}

#[test]
fn a_call_that_is_queued_behind_a_recovery_fails_only_its_own_predecessors() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let (healthy, silent) = (simulation.find_sectors(0), simulation.find_sectors(1));
    let batches = [0, 0, 1].map(|index| simulation.write_batch(signer, &[healthy[index], silent[index]]));
    let update = simulation.begin_update(signer, healthy[0]);
    simulation.advance_time(signer, Duration::ZERO);
    simulation.run_arrays(signer, &[0]);
    assert!(simulation.get_update_input(update).is_some());
    assert_eq!(batches.map(|batch| simulation.get_result(batch).is_some()), [true, true, false]);
}

fn create_direct_config(max_open_operations: usize) -> VolumeConfig {
    VolumeConfig { max_open_operations, write_routing: WriteRouting::AlwaysDirect, ..VolumeConfig::default() }
}

fn set_array_paused(simulation: &mut Simulation, signer: usize, array: usize, is_spare_memory_full: bool) {
    let members = MemberStates { is_spare_memory_full, ..MemberStates::default() };
    simulation.deliver_event(signer, array, ArrayEvent::Members(members));
}

#[test]
fn a_paused_home_locks_no_sector_of_another_home() {
    // The batches wait for lines, or behind direct writes.
    for (write_routing, first_index) in [(WriteRouting::Automatic, 8), (WriteRouting::AlwaysDirect, 0)] {
        let mut simulation =
            Simulation::new(64, 2, 16, VolumeConfig { write_routing, ..VolumeConfig::default() });
        let signer = simulation.attach_signer();
        let (healthy_sector, paused_sectors) = (simulation.find_sectors(0)[0], simulation.find_sectors(1));
        set_array_paused(&mut simulation, signer, 1, true);
        paused_sectors[..8].iter().for_each(|&sector| _ = simulation.write(signer, sector));
        let batches = [0, 1, 2].map(|index| {
            simulation.write_batch(signer, &[healthy_sector, paused_sectors[first_index + index]])
        });
        let write = simulation.write(signer, healthy_sector);
        simulation.advance_time(signer, Duration::from_millis(500));
        simulation.run_arrays(signer, &[0, CACHE]);
        assert!(
            batches.iter().all(|&batch| simulation.get_result(batch).is_none()),
            "a short pause fails a batch"
        );
        simulation.advance_time(signer, Duration::from_millis(500));
        simulation.run_arrays(signer, &[0, CACHE]);
        assert!(matches!(simulation.get_result(write), Some(Ok(_))), "the write waits for another home");
        for batch in batches {
            assert!(matches!(simulation.get_result(batch), Some(Err(VolumeError::Unavailable(_)))));
        }
    }
}

#[test]
fn the_writes_of_a_paused_array_keep_at_most_half_of_the_open_operations() {
    let (direct, automatic) = (WriteRouting::AlwaysDirect, WriteRouting::Automatic);
    for (write_routing, array, sector_count) in [(direct, 1, 8), (direct, 1, 1), (automatic, CACHE, 8)] {
        let config = VolumeConfig { max_open_operations: 8, write_routing, ..VolumeConfig::default() };
        let mut simulation = Simulation::new(64, 2, 16, config);
        let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(1));
        set_array_paused(&mut simulation, signer, array, true);
        let writes =
            Vec::from_iter((0..8).map(|index| simulation.write(signer, sectors[index % sector_count])));
        simulation.advance_time(signer, Duration::from_millis(500));
        assert!(
            writes.iter().all(|&write| simulation.get_result(write).is_none()),
            "a short pause fails a write"
        );
        simulation.advance_time(signer, Duration::from_millis(500));
        let read = simulation.read(signer, simulation.find_sectors(0)[0]);
        simulation.run_all_arrays(signer);
        assert!(matches!(simulation.get_result(read), Some(Ok(_))), "{:?}", simulation.get_result(read));

        set_array_paused(&mut simulation, signer, array, false);
        simulation.run_all_arrays(signer);
        writes[..4].iter().for_each(|&write| _ = simulation.get_written_version(write));
        for &write in &writes[4..] {
            assert!(matches!(simulation.get_result(write), Some(Err(VolumeError::Unavailable(_)))));
            simulation.checker.check_failed_write(&simulation.records[write]);
        }
    }
}

#[test]
fn a_paused_cache_array_fails_no_update_that_waits_for_its_home() {
    let config = VolumeConfig { max_open_operations: 8, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let signer = simulation.attach_signer();
    set_array_paused(&mut simulation, signer, CACHE, true);
    (0..4).for_each(|sector| _ = simulation.write(signer, sector));
    let update = simulation.begin_update(signer, 5);
    simulation.advance_time(signer, Duration::from_secs(1));
    assert_eq!(simulation.get_result(update), None);
    simulation.run_all_arrays(signer);
    assert!(simulation.get_update_input(update).is_some());
}

#[test]
fn a_burst_of_writes_to_a_paused_home_refuses_no_call_to_another() {
    for (max_open_operations, sector_count) in [(4, 1), (64, 1), (64, 16)] {
        let mut simulation = Simulation::new(64, 2, 16, create_direct_config(max_open_operations));
        let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(1));
        set_array_paused(&mut simulation, signer, 1, true);
        simulation.advance_time(signer, Duration::from_secs(1));
        // No time passes, so no periodic scan is due.
        for index in 0..4 * max_open_operations {
            simulation.write(signer, sectors[index % sector_count]);
            let read = simulation.read(signer, simulation.find_sectors(0)[0]);
            simulation.run_all_arrays(signer);
            assert!(matches!(simulation.get_result(read), Some(Ok(_))), "{:?}", simulation.get_result(read));
        }
    }
}

#[test]
fn the_first_second_of_a_pause_refuses_no_call_to_another_home() {
    let mut simulation = Simulation::new(64, 2, 16, create_direct_config(64));
    let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(1));
    set_array_paused(&mut simulation, signer, 1, true);
    for index in 0..256 {
        simulation.write(signer, sectors[index % 16]);
        let write = simulation.write(signer, simulation.find_sectors(0)[0]);
        simulation.run_all_arrays(signer);
        simulation.get_written_version(write);
    }
}

#[test]
fn a_batch_that_waits_for_a_line_of_a_silent_home_locks_no_sector_of_another_home() {
    let mut simulation = create_simulation(WriteRouting::AlwaysCache);
    let signer = simulation.attach_signer();
    let (healthy_sector, silent_sectors) = (simulation.find_sectors(0)[0], simulation.find_sectors(1));
    silent_sectors[..8].iter().for_each(|&sector| _ = simulation.write(signer, sector));
    simulation.run_arrays(signer, &[0, CACHE]);
    let batches =
        [16, 17, 18].map(|index| simulation.write_batch(signer, &[healthy_sector, silent_sectors[index]]));
    simulation.advance_time(signer, Duration::from_secs(2));
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(
        batches.iter().all(|&batch| simulation.get_result(batch).is_none()),
        "a batch that delays no call has ended"
    );
    let write = simulation.write(signer, healthy_sector);
    simulation.advance_time(signer, Duration::from_millis(250));
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(matches!(simulation.get_result(write), Some(Ok(_))), "the write waits for another home");
    for batch in batches {
        assert!(matches!(simulation.get_result(batch), Some(Err(VolumeError::Unavailable(_)))));
    }
}

#[test]
fn a_burst_of_writes_to_a_silent_home_refuses_no_call_to_another() {
    for write_routing in [WriteRouting::Automatic, WriteRouting::AlwaysDirect, WriteRouting::AlwaysCache] {
        let config = VolumeConfig { max_open_operations: 64, write_routing, ..VolumeConfig::default() };
        let mut simulation = Simulation::new(64, 2, 16, config);
        let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(1));
        sectors[..16].iter().for_each(|&sector| _ = simulation.write(signer, sector));
        simulation.read(signer, sectors[16]);
        simulation.run_arrays(signer, &[0, CACHE]);
        simulation.advance_time(signer, Duration::from_secs(1));
        for index in 0..256 {
            simulation.write(signer, sectors[index % 16]);
            let read = simulation.read(signer, simulation.find_sectors(0)[0]);
            simulation.run_arrays(signer, &[0, CACHE]);
            let result = simulation.get_result(read);
            assert!(matches!(result, Some(Ok(_))), "{write_routing:?}: {result:?}");
        }
    }
}

#[test]
fn a_burst_of_writes_to_two_silent_homes_refuses_no_call_to_another() {
    let mut simulation = Simulation::new(64, 5, 16, create_direct_config(64));
    let (signer, sectors) = (simulation.attach_signer(), [3, 4].map(|home| simulation.find_sectors(home)[0]));
    sectors.iter().for_each(|&sector| _ = simulation.write(signer, sector));
    simulation.run_arrays(signer, &[0, 1, 2, 5]);
    simulation.advance_time(signer, Duration::from_secs(1));
    for index in 0..256 {
        simulation.write(signer, sectors[index % 2]);
        let read = simulation.read(signer, simulation.find_sectors(0)[0]);
        simulation.run_arrays(signer, &[0, 1, 2, 5]);
        let result = simulation.get_result(read);
        assert!(matches!(result, Some(Ok(_))), "the read of home 0 ended as {result:?}");
    }
}

/// Home 4 stops answering. `submit_call` gets its sectors once, and 256 more times after `silence_duration`.
fn assert_burst_spares_home_0(
    write_routing: WriteRouting,
    silence_duration: Duration,
    submit_call: impl Fn(&mut Simulation, usize, &[u64]) -> usize,
) {
    let config = VolumeConfig { max_open_operations: 64, write_routing, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(256, 5, 16, config);
    let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(4));
    let healthy_arrays = [0, 1, 2, 3, 5];
    simulation.commit_writes(signer, [sectors[0]]);
    submit_call(&mut simulation, signer, &sectors);
    simulation.run_arrays(signer, &healthy_arrays);
    simulation.advance_time(signer, silence_duration);
    for _ in 0..256 {
        submit_call(&mut simulation, signer, &sectors);
        let read = simulation.read(signer, simulation.find_sectors(0)[0]);
        simulation.run_arrays(signer, &healthy_arrays);
        let result = simulation.get_result(read);
        assert!(matches!(result, Some(Ok(_))), "the read of home 0 ended as {result:?}");
    }
    if write_routing != WriteRouting::AlwaysDirect {
        let read = simulation.read(signer, sectors[0]);
        simulation.run_arrays(signer, &healthy_arrays);
        assert!(matches!(simulation.get_result(read), Some(Ok(_))), "a sector with a line needs no home");
    }
    simulation.run_all_arrays(signer);
    let writes = [(); 64].map(|()| simulation.write(signer, sectors[2]));
    simulation.run_all_arrays(signer);
    writes.into_iter().for_each(|write| _ = simulation.get_written_version(write));
}

#[test]
fn a_burst_of_reads_or_discards_to_a_silent_home_refuses_no_call_to_another() {
    let silence_duration = Duration::from_secs(1);
    // Only the sector at index 0 is in memory.
    let (direct, automatic) = (WriteRouting::AlwaysDirect, WriteRouting::Automatic);
    for (write_routing, index) in [(direct, 0), (direct, 1), (automatic, 0), (automatic, 1)] {
        assert_burst_spares_home_0(write_routing, silence_duration, |simulation, signer, sectors| {
            simulation.read(signer, sectors[index])
        });
        assert_burst_spares_home_0(write_routing, silence_duration, |simulation, signer, sectors| {
            submit_discard(simulation, signer, sectors[index])
        });
    }
}

#[test]
fn a_burst_in_the_first_second_of_a_homes_silence_refuses_no_call_to_another() {
    assert_burst_spares_home_0(WriteRouting::AlwaysDirect, Duration::ZERO, |simulation, signer, sectors| {
        simulation.write(signer, sectors[1])
    });
}

#[test]
fn a_stalled_home_at_its_limit_refuses_only_the_calls_that_would_wait_for_it() {
    for is_paused in [false, true] {
        let config = VolumeConfig { max_open_operations: 8, ..VolumeConfig::default() };
        let mut simulation = Simulation::new(64, 2, 16, config);
        let (signer, sectors) = (simulation.attach_signer(), simulation.find_sectors(1));
        let responsive_arrays: &[usize] = if is_paused { &[0, 1, CACHE] } else { &[0, CACHE] };
        simulation.read(signer, sectors[1]);
        simulation.commit_writes(signer, [sectors[0]]);
        set_array_paused(&mut simulation, signer, 1, is_paused);
        simulation.read(signer, sectors[9]);
        let waiting_calls = [2, 3, 4, 5].map(|index| submit_discard(&mut simulation, signer, sectors[index]));
        simulation.run_arrays(signer, responsive_arrays);
        simulation.advance_time(signer, Duration::from_secs(1));
        let refused_calls =
            [simulation.write(signer, sectors[6]), simulation.begin_update(signer, sectors[7])];
        let served_calls = [simulation.write(signer, sectors[0]), simulation.read(signer, sectors[1])];
        let uncached_read = simulation.read(signer, sectors[8]);
        simulation.run_arrays(signer, responsive_arrays);
        let is_refused = |call| matches!(simulation.get_result(call), Some(Err(VolumeError::Unavailable(_))));
        let is_served = |call| matches!(simulation.get_result(call), Some(Ok(_)));
        assert!(waiting_calls.into_iter().all(|call| simulation.get_result(call).is_none()));
        assert!(refused_calls.into_iter().all(is_refused));
        assert!(served_calls.into_iter().all(is_served));
        assert!(if is_paused { is_served(uncached_read) } else { is_refused(uncached_read) });
    }
}

#[test]
fn a_burst_to_a_home_that_is_reported_before_its_attach_refuses_no_call_to_another() {
    let config = VolumeConfig { max_open_operations: 8, ..VolumeConfig::default() };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let signer = simulation.start_signer();
    simulation.run_arrays(signer, &[0, CACHE]);
    simulation.deliver_event(signer, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.find_sectors(1).into_iter().for_each(|sector| _ = simulation.read(signer, sector));
    let read = simulation.read(signer, simulation.find_sectors(0)[0]);
    simulation.run_arrays(signer, &[0, CACHE]);
    assert!(matches!(simulation.get_result(read), Some(Ok(_))), "{:?}", simulation.get_result(read));
}
