//! A counter is spent once, whether signers or threads compete for it.

mod labels;
mod lost_bodies;
mod only_copy;
mod outages;
mod takeover;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::{
    Operation, Outcome, SectorWrite, VolumeConfig, VolumeError, VolumeStatus, WriteRouting,
};
use ramvault_simulator::{Cluster, MessageKind};

use crate::script::{SECTOR, SETTLING_TIME, SLOT_COUNT, match_kind};
use crate::scripted_signer::{CACHE_ARRAY, Signer, start_volume_cluster};

/// Ends the faults, and requires a new signer to find `expected` and advance it.
fn resume_service(mut cluster: Cluster, expected: u8) {
    cluster.heal();
    let mut signer = Signer::attach(&mut cluster);
    assert_eq!(signer.read_counter(&mut cluster).1, expected);
    let version = signer.update_counter(&mut cluster, expected + 1);
    assert_eq!(signer.read_counter(&mut cluster), (version, expected + 1));
}

/// "The Forking Way": two copies of an application spend the same state.
#[test]
fn of_two_signers_that_read_the_same_counter_at_most_one_advances_it() {
    let mut outcomes = BTreeSet::new();
    // The first signer's write reaches this many members before the second one attaches.
    for early_count in 0..=SLOT_COUNT {
        let mut cluster = start_volume_cluster();
        let mut first = Signer::attach(&mut cluster);
        let version = first.update_counter(&mut cluster, 7);
        assert_eq!(first.read_counter(&mut cluster), (version, 7));
        let (writers, early) =
            (first.get_writers(), cluster.get_members(CACHE_ARRAY)[..early_count].to_vec());
        cluster
            .hold_messages(move |envelope| envelope.involves_any(&writers) && !early.contains(&envelope.to));
        let first_write = first.submit_write(version, 8);
        assert_eq!(first.wait_for_result(&mut cluster, first_write, Duration::from_millis(1)), None);

        let mut second = Signer::attach(&mut cluster);
        let (_, counter) = second.read_counter(&mut cluster);
        let second_write = second.submit_write(version, 8);
        cluster.heal();
        let first_result = first.wait_for_result(&mut cluster, first_write, SETTLING_TIME).unwrap();
        let second_result = second.wait_for_result(&mut cluster, second_write, SETTLING_TIME).unwrap();
        match (counter, &first_result, &second_result) {
            (7, Err(VolumeError::OutcomeUnknown(_)), Ok(_)) => {}
            (8, Ok(_) | Err(VolumeError::OutcomeUnknown(_)), Err(VolumeError::Conflict { .. })) => {}
            other => panic!("with {early_count} early members: {other:?}"),
        }
        outcomes.insert((first_result.is_ok(), second_result.is_ok()));
        resume_service(cluster, 8);
    }
    assert_eq!(outcomes, BTreeSet::from([(false, false), (false, true), (true, false)]));
}

/// CCF lets a deposed leader serve stale reads.
#[test]
fn a_paused_signer_with_a_frozen_clock_does_not_serve_its_cached_value() {
    let mut cluster = start_volume_cluster();
    let mut paused = Signer::attach(&mut cluster);
    let recording = cluster.copy_messages(match_kind(MessageKind::Ack));
    paused.update_counter(&mut cluster, 1);
    assert_eq!(paused.read_counter(&mut cluster).1, 1);
    let writers = paused.get_writers();
    writers.iter().for_each(|&writer| cluster.set_clock_frozen(writer, true));
    let old_acks = cluster.remove_rule(recording);
    let records = cluster.hold_messages(move |envelope| {
        writers.contains(&envelope.to) && envelope.get_kind() == MessageKind::Record
    });
    // These three never learn of the successor, and confirm the paused signer whenever it asks.
    let unaware = cluster.get_members(CACHE_ARRAY)[..3].to_vec();
    cluster
        .drop_messages(move |envelope| envelope.involves_any(&unaware) && !envelope.involves_any(&writers));
    Signer::attach(&mut cluster).update_counter(&mut cluster, 2);

    let memory_read_count = paused.volume.get_counters().memory_read_count;
    let read = paused.submit(Operation::Read { sector: SECTOR.into() });
    assert_eq!(paused.volume.get_counters().memory_read_count, memory_read_count + 1);
    assert_eq!(paused.wait_for_result(&mut cluster, read, Duration::from_millis(1)), None);
    old_acks.into_iter().for_each(|ack| cluster.deliver(ack));
    assert_eq!(paused.wait_for_result(&mut cluster, read, SETTLING_TIME), None);

    cluster.release(records);
    let result = paused.wait_for_result(&mut cluster, read, SETTLING_TIME);
    assert_eq!(result, Some(Err(VolumeError::Fenced { epoch: 2 })));
    resume_service(cluster, 2);
}

/// Horcrux's double signature on Osmosis: a race between the check and the update.
#[test]
fn of_two_conditional_writes_of_one_version_exactly_one_wins() {
    for is_in_memory in [true, false] {
        let mut cluster = start_volume_cluster();
        let write_routing = if is_in_memory { WriteRouting::Automatic } else { WriteRouting::AlwaysDirect };
        let mut signer = Signer::attach_with_config(
            &mut cluster,
            VolumeConfig { write_routing, ..VolumeConfig::default() },
        );
        let version = signer.update_counter(&mut cluster, 7);
        if !is_in_memory {
            // Both writes then wait for the same read of the home array.
            signer = Signer::attach(&mut cluster);
        }
        assert_eq!(signer.volume.get_resident_count(), usize::from(is_in_memory));
        let writes = [8, 9].map(|counter| signer.submit_write(version, counter));
        assert_eq!(signer.volume.get_open_operation_count(), 2);
        match writes.map(|write| signer.wait_for_result(&mut cluster, write, SETTLING_TIME).unwrap()) {
            [Ok(Outcome::Written(winner)), Err(VolumeError::Conflict { actual, .. })] => {
                assert_eq!(actual, winner)
            }
            results => panic!("the writes gave {results:?}"),
        }
        resume_service(cluster, 8);
    }
}

#[test]
fn no_write_is_acknowledged_by_an_array_after_its_fourth_loss() {
    use WriteRouting::{AlwaysCache, AlwaysDirect};
    let mut acknowledged_cases = Vec::new();
    for (array, write_routing) in [(CACHE_ARRAY, AlwaysDirect), (CACHE_ARRAY, AlwaysCache), (0, AlwaysDirect)]
    {
        let mut cluster = start_volume_cluster();
        let config = VolumeConfig { write_routing, ..VolumeConfig::default() };
        let mut signer = Signer::attach_with_config(&mut cluster, config);
        signer.update_counter(&mut cluster, 1);
        let members = cluster.get_members(array);
        members[..3].iter().for_each(|&member| cluster.kill(member));
        let version = signer.update_counter(&mut cluster, 2);
        cluster.kill(members[3]);
        let write = signer.submit_write(version, 3);
        if let Some(Ok(_)) = signer.wait_for_result(&mut cluster, write, SETTLING_TIME) {
            acknowledged_cases.push((array, write_routing));
        }
    }
    assert_eq!(acknowledged_cases, []);
}

/// The standby's process keeps running, and its caller has not yet taken the error.
#[test]
fn an_attach_that_has_timed_out_does_not_fence_the_owner() {
    let mut cluster = start_volume_cluster();
    let mut owner = Signer::attach(&mut cluster);
    let requests = cluster.drop_messages(match_kind(MessageKind::Attach));
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    standby.run_until(&mut cluster, SETTLING_TIME, |_| false);
    standby.volume.handle_timeout(VolumeConfig::default().attach_timeout);
    assert!(matches!(standby.volume.get_status(), VolumeStatus::Failed(VolumeError::OutcomeUnknown(_))));
    standby.run_until(&mut cluster, SETTLING_TIME, |_| false);
    cluster.remove_rule(requests);
    cluster.run_for(SETTLING_TIME);
    owner.update_counter(&mut cluster, 1);
}

#[test]
fn a_fenced_signer_keeps_discarded_plaintext_only_while_a_seal_could_drop_the_discard() {
    for is_acknowledged in [true, false] {
        let mut cluster = start_volume_cluster();
        let config = VolumeConfig { write_routing: WriteRouting::AlwaysDirect, ..VolumeConfig::default() };
        let mut signer = Signer::attach_with_config(&mut cluster, config);
        signer.update_counter(&mut cluster, 1);
        let home_writer = signer.get_writers()[0];
        let outage = (!is_acknowledged).then(|| cluster.isolate(&[home_writer]));
        let body = Arc::new(SecretBytes::zeroed(signer.volume.get_layout().body_bytes()).into());
        for body in [Some(Arc::clone(&body)), None] {
            let write = SectorWrite { sector: SECTOR.into(), body, expected_version: None };
            let write = signer.submit(Operation::Write(write));
            let result = signer.wait_for_result(&mut cluster, write, Duration::from_millis(100));
            assert_eq!(result.is_some(), is_acknowledged);
        }
        let outage = outage.unwrap_or_else(|| cluster.isolate(&[home_writer]));

        Signer::attach(&mut cluster);
        signer.submit(Operation::Read { sector: SECTOR.into() });
        signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
        assert_eq!(signer.volume.get_status(), &VolumeStatus::Failed(VolumeError::Fenced { epoch: 2 }));
        assert_eq!(signer.volume.get_only_copy_count(), u64::from(!is_acknowledged));
        if !is_acknowledged {
            cluster.remove_rule(outage);
            signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
        }
        // The cluster's oracle and this test each hold one reference.
        assert_eq!(Arc::strong_count(&body), 2, "is_acknowledged {is_acknowledged}");
    }
}

#[test]
fn a_fenced_signer_keeps_no_plaintext_once_its_silent_home_has_answered() {
    let mut cluster = start_volume_cluster();
    let config = VolumeConfig { write_routing: WriteRouting::AlwaysDirect, ..VolumeConfig::default() };
    let mut signer = Signer::attach_with_config(&mut cluster, config);
    signer.update_counter(&mut cluster, 1);
    let outage = cluster.isolate(&signer.get_writers()[..1]);
    let body = Arc::new(SecretBytes::zeroed(signer.volume.get_layout().body_bytes()).into());
    let write = SectorWrite { sector: SECTOR.into(), body: Some(Arc::clone(&body)), expected_version: None };
    let write = signer.submit(Operation::Write(write));
    assert_eq!(signer.wait_for_result(&mut cluster, write, Duration::from_millis(100)), None);

    Signer::attach(&mut cluster);
    signer.submit(Operation::Read { sector: SECTOR.into() });
    signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
    assert_eq!(signer.volume.get_status(), &VolumeStatus::Failed(VolumeError::Fenced { epoch: 2 }));
    assert_eq!(signer.volume.get_only_copy_count(), 1);
    cluster.remove_rule(outage);
    signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
    // The cluster's oracle and this test each hold one reference.
    assert_eq!(Arc::strong_count(&body), 2);
}

/// Open: the signer cannot know whether it has the only copy (`journal/only-copy.md`).
#[test]
#[should_panic(expected = "the fenced signer keeps the erased plaintext")]
fn a_fenced_signer_that_is_cut_off_from_a_home_keeps_no_key_that_its_successor_has_erased() {
    let mut cluster = start_volume_cluster();
    let config = VolumeConfig { write_routing: WriteRouting::AlwaysDirect, ..VolumeConfig::default() };
    let (mut signer, sector) = (Signer::attach_with_config(&mut cluster, config), SECTOR.into());
    let body = Arc::new(SecretBytes::zeroed(signer.volume.get_layout().body_bytes()).into());
    let write = SectorWrite { sector, body: Some(Arc::clone(&body)), expected_version: None };
    let write = signer.submit(Operation::Write(write));
    signer.wait_for_result(&mut cluster, write, SETTLING_TIME).unwrap().unwrap();
    signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
    let outage = cluster.isolate(&signer.get_writers()[..1]);

    let mut successor = Signer::attach(&mut cluster);
    let discard =
        successor.submit(Operation::Write(SectorWrite { sector, body: None, expected_version: None }));
    let Some(Ok(Outcome::Written(version))) = successor.wait_for_result(&mut cluster, discard, SETTLING_TIME)
    else {
        panic!("the discard has failed")
    };
    let erasure = successor.submit(Operation::WaitErased { sector, version });
    successor.wait_for_result(&mut cluster, erasure, SETTLING_TIME).unwrap().unwrap();
    signer.submit(Operation::Read { sector });
    signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
    assert_eq!(signer.volume.get_status(), &VolumeStatus::Failed(VolumeError::Fenced { epoch: 2 }));
    let reference_count = Arc::strong_count(&body);

    cluster.remove_rule(outage);
    signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
    // The cluster's oracle and this test each hold one reference.
    assert_eq!(Arc::strong_count(&body), 2);
    assert_eq!(reference_count, 2, "the fenced signer keeps the erased plaintext");
}

#[test]
fn a_standby_that_misses_a_home_does_not_fence_a_signer_that_attached_after_its_check() {
    let mut cluster = start_volume_cluster();
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let [home_writer, cache_writer] = standby.get_writers();
    let partition = cluster.isolate(&[home_writer]);
    let requests = cluster.drop_messages(move |envelope| {
        envelope.from == cache_writer && envelope.get_kind() == MessageKind::Attach
    });
    standby.run_until(&mut cluster, Duration::from_millis(100), |_| false);
    let mut owner = Signer::attach(&mut cluster);
    cluster.remove_rule(requests);
    standby.run_until(&mut cluster, SETTLING_TIME, |_| false);
    owner.update_counter(&mut cluster, 1);

    cluster.remove_rule(partition);
    assert_eq!(standby.read_counter(&mut cluster).1, 1);
}

#[test]
fn a_read_succeeds_as_soon_as_a_partition_has_healed() {
    let mut cluster = start_volume_cluster();
    let mut signer = Signer::attach(&mut cluster);
    signer.update_counter(&mut cluster, 1);
    let partition = cluster.isolate(&signer.get_writers());
    signer.submit(Operation::Read { sector: SECTOR.into() });
    signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
    cluster.remove_rule(partition);
    let read = signer.submit(Operation::Read { sector: SECTOR.into() });
    // The volume would refuse the read after this time.
    let result = signer.wait_for_result(&mut cluster, read, Duration::from_millis(100));
    assert!(matches!(result, Some(Ok(_))), "the read failed without a fault: {result:?}");
}

#[test]
fn a_read_succeeds_as_soon_as_a_home_that_missed_attach_timeout_answers() {
    // The members have either decided the attach, or got none of its requests.
    for kind in [MessageKind::Record, MessageKind::Attach] {
        let mut cluster = start_volume_cluster();
        let mut signer = Signer::begin_attach(&mut cluster, VolumeConfig::default());
        let home_writer = signer.get_writers()[0];
        cluster.drop_messages(move |envelope| {
            envelope.involves_any(&[home_writer]) && envelope.get_kind() == kind
        });
        signer.run_until(&mut cluster, SETTLING_TIME, |_| false);
        signer.volume.handle_timeout(VolumeConfig::default().attach_timeout);
        cluster.heal();
        let read = signer.submit(Operation::Read { sector: SECTOR.into() });
        let result = signer.wait_for_result(&mut cluster, read, Duration::from_millis(100));
        assert!(matches!(result, Some(Ok(_))), "{kind:?}: the read gave {result:?}");
    }
}
