//! An acknowledged write survives three losses, and an orphaned one is resolved once.

use std::collections::BTreeSet;
use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{MAX_WINDOW, Role, Version};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Envelope, MessageKind};

use crate::script::*;

/// Michael et al., "Recovering Shared Objects Without Stable Storage": an unstable quorum.
#[test]
fn acks_of_members_that_restarted_in_turn_form_no_quorum() {
    let mut script = Script::start();
    let (writer, version) = (script.writer, script.get_next_version());
    let entries = script.hold_messages(move |envelope| carries_entry(envelope, version));
    let acks = script.hold_messages(move |envelope| is_acknowledgment(envelope, version));
    let token = script.begin_write(writer, SECTOR, V2);
    for (slot, member) in script.initial_members.clone().into_iter().enumerate() {
        let segment = script.get_record(0).segment;
        let is_its_entry = move |held: &Envelope| held.to == member && held.message.segment == segment;
        script.wait_until_held("the writer sends the entry", is_its_entry);
        script.deliver_held(is_its_entry);
        script.wait_until_held("the member acknowledges", |held| held.from == member);
        script.cycle_member(slot);
    }
    let acks = script.remove_rule(acks);
    assert_eq!(BTreeSet::from_iter(acks.iter().map(|ack| ack.from)).len(), SLOT_COUNT);
    assert_eq!(script.count_holders(version), 0);

    acks.into_iter().for_each(|ack| script.deliver(ack));
    script.run_for(SETTLING_TIME);
    assert!(!script.is_committed(writer, token));
    assert!(!script.has_exceeded_limit(0));
    script.kill(writer);
    // The rule must also catch the resends that were in flight at the kill.
    script.run_for(SETTLING_TIME);
    script.remove_rule(entries);
    script.resume_service(Written(V1));
}

/// BookKeeper 2612 and TigerBeetle 2767: a wiped node denies a write that it acknowledged.
#[test]
fn blank_members_that_answer_first_cannot_deny_a_write() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    script.restrict_writer(writer, &initial_members[..8]);
    script.write(writer, SECTOR, V2);
    script.kill(writer);
    assert_eq!(script.count_holders(version), 8);
    assert!(initial_members.iter().all(|&node| script.get_status(node).commit < version));

    let blanks = [0, 1, 2].map(|slot| script.restart_member(0, slot));
    let survivors = script.hold_messages(move |envelope| envelope.involves_any(&initial_members));
    script.copy_messages(match_kind(MessageKind::Blank));
    let successor = script.begin_attach(0);
    let read = script.begin_read(successor, SECTOR);
    for blank in blanks {
        script.wait_until_held("a blank member answers", |held| (held.from, held.to) == (blank, successor));
    }
    script.run_for(Duration::from_millis(100));
    assert_eq!(script.get_read_value(successor, read), None);

    script.release(survivors);
    script.wait_until("the read ends", |cluster| cluster.get_read_value(successor, read).is_some());
    assert_eq!(script.get_read_value(successor, read), Some(Written(V2)));
    assert!(script.sum_counter(|counters| counters.roll_forwards) >= 5);
    script.resume_service(Written(V2));
}

/// Kafka KIP-966: the in-sync set shrinks, then loses members. Five laggards leave exactly 10 shards.
#[test]
fn a_write_that_laggards_missed_survives_the_loss_of_three_holders() {
    for (laggard_count, first_killed) in [(3, 3), (3, 10), (5, 5), (5, 10)] {
        let mut script = Script::start();
        let (writer, initial_members, version) =
            (script.writer, script.initial_members.clone(), script.get_next_version());
        let laggards = initial_members[..laggard_count].to_vec();
        let delay = script.hold_messages(move |envelope| laggards.contains(&envelope.to));
        script.write(writer, SECTOR, V2);
        script.run_for(Duration::from_millis(500));
        assert_eq!(script.count_holders(version), SLOT_COUNT - laggard_count);
        assert_eq!(script.get_status(initial_members[12]).spare_count, 1);

        script.kill(writer);
        script.remove_rule(delay);
        initial_members[first_killed..][..3].iter().for_each(|&holder| script.kill(holder));
        let successor = script.attach(0);
        assert_eq!(script.read(successor, SECTOR), Written(V2));
        assert_eq!(script.sum_counter(|counters| counters.catch_up_writes), laggard_count as u64);
        script.resume_service(Written(V2));
    }
}

/// MinIO 5825: a node rejoins without a write that it missed, and other nodes stop.
#[test]
fn members_that_reconnect_as_three_others_die_still_get_the_missed_writes() {
    let mut script = Script::start_with(|config| config.writer.tail_limit = 1);
    let (writer, initial_members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    let partition = script.isolate(&initial_members[..3]);
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    assert_eq!(script.count_holders(version), 10);

    script.remove_rule(partition);
    initial_members[3..6].iter().for_each(|&holder| script.kill(holder));
    assert_eq!(script.read(writer, SECTOR), Written(V2));
    assert!(script.sum_counter(|counters| counters.catch_up_writes) > 0);
    script.resume_service_with(|_| Written(V2));
}

/// CCF committed an entry of an earlier term that a later leader could still overwrite.
#[test]
fn competing_orphans_of_one_version_are_resolved_once() {
    for (holder_count, expected) in [(3, V1), (8, V3)] {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let (first_holders, second_holders) =
            (&initial_members[..3], &initial_members[SLOT_COUNT - holder_count..]);
        let version = script.orphan_write(writer, V2, first_holders);
        let partition = script.isolate(first_holders);
        let second = script.attach(0);
        assert_eq!(script.orphan_write(second, V3, second_holders), version);
        assert_eq!(script.count_holders(version), 3 + holder_count);

        // The third writer meets the holders of `V2`, and the fourth the holders of `V3` that it missed.
        script.remove_rule(partition);
        for absent in [&initial_members[10..], first_holders] {
            let partition = script.isolate(absent);
            let successor = script.attach(0);
            assert_eq!(script.read(successor, SECTOR), Written(expected));
            script.kill(successor);
            script.remove_rule(partition);
        }
        assert!(script.sum_counter(|counters| counters.rollbacks) >= 3);
        script.resume_service(Written(expected));
    }
}

/// SeaweedFS 6445: shards of a failed attempt were mixed with those of its retry.
#[test]
fn shards_of_a_failed_attempt_never_mix_with_a_retry_of_the_same_version() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let version = script.orphan_write(writer, V2, &initial_members[..3]);
    let partition = script.isolate(&initial_members[..3]);
    let successor = script.attach(0);
    script.write(successor, SECTOR, V3);
    assert_eq!(script.get_commit(0), version);
    script.kill(successor);
    // In the next record, `start` covers the number that the failed attempt still has on three members.
    let reader = script.attach(0);
    assert_eq!(
        (script.get_record(0).start, script.get_status(initial_members[0]).provisional_count),
        (version, 1)
    );

    script.remove_rule(partition);
    initial_members[3..6].iter().for_each(|&holder| script.kill(holder));
    assert_eq!(script.read(reader, SECTOR), Written(V3));
    let counters = script.get_status(initial_members[0]).counters;
    assert_eq!((counters.distant_installs, counters.rollbacks, counters.catch_up_writes), (1, 1, 1));
    script.resume_service(Written(V3));
}

/// Ceph 22974: a shard rolled forward too far, and lost what a later rollback needed.
#[test]
fn a_crash_during_a_refill_keeps_exactly_the_committed_prefix() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (joiner, _) = script.pause_refill(0, 0);
    script.write(writer, SECTOR, V2);
    for (value, voter_count) in [(V3, 8), (4, 4), (5, 0)] {
        script.restrict_writer(writer, &[&initial_members[1..][..voter_count], &[joiner]].concat());
        let token = script.begin_write(writer, SECTOR, value);
        script.run_for(Duration::from_millis(2));
        assert_eq!(script.is_committed(writer, token), value == V3);
    }
    script.kill(writer);
    let status = script.get_status(joiner);
    assert_eq!((status.role, status.provisional_count), (Role::Refilling, 2));

    let successor = script.attach(0);
    assert_eq!(script.read(successor, SECTOR), Written(V3));
    assert_eq!(script.get_status(joiner).counters.rollbacks, 2);
    script.resume_service(Written(V3));
}

/// BookKeeper 1067: one hung node blocked recovery.
#[test]
fn five_thousand_orphans_are_resolved_while_three_members_hang() {
    const WIDE_SECTOR_COUNT: u32 = 64;
    let mut script = Script::start_with(|config| config.sector_counts = vec![WIDE_SECTOR_COUNT]);
    let (writer, initial_members, start) =
        (script.writer, script.initial_members.clone(), script.get_commit(0));
    let (hung, live) = (initial_members[..3].to_vec(), &initial_members[3..]);
    script.hold_messages(move |envelope| envelope.to == writer || hung.contains(&envelope.from));
    // The live members hold prefixes of different lengths.
    for (index, &member) in (1..).zip(live) {
        let last_held = Version(start.0 + 3 * index);
        script.hold_messages(move |envelope| {
            envelope.to == member
                && matches!(&envelope.message.body, Body::Write(write) if write.sent_through > last_held)
        });
    }
    for index in 0..5000 {
        script.begin_write(writer, index % WIDE_SECTOR_COUNT, V2 + u64::from(index / WIDE_SECTOR_COUNT));
        if (index + 1) % WIDE_SECTOR_COUNT == 0 {
            script.run_for(Duration::from_micros(10));
        }
    }
    script.run_for(Duration::from_millis(1));
    script.kill(writer);
    assert_eq!(script.get_commit(0), start);
    assert_eq!(script.get_status(initial_members[0]).provisional_count, MAX_WINDOW as u64);

    let is_drained = script.run_until(Duration::from_secs(3), |cluster| {
        live.iter().all(|&node| cluster.get_status(node).provisional_count == 0)
    });
    assert!(is_drained, "provisional entries remain after 3 s");
    assert!(script.sum_counter(|counters| counters.rollbacks.min(counters.roll_forwards)) > 0);
    // Each entry wrote the next value to every sector.
    let expected = Written(V1 + script.get_commit(0).0 - start.0);
    script.resume_service_with(|_| expected);
}
