//! A joiner counts in no quorum until it holds everything, and what it then holds is right.

use std::collections::VecDeque;
use std::time::Duration;

use ramvault_protocol::message::{Ack, Body};
use ramvault_protocol::{RefillMode, Role, ShardLocation};
use ramvault_simulator::ReadValue::{Unavailable, Written};
use ramvault_simulator::{Envelope, MessageKind};

use crate::script::*;

/// TAPIR 15 and etcd 10254: a blank node takes part in a quorum, or crashes on what it is sent.
#[test]
fn a_half_refilled_member_neither_votes_nor_answers_reads() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let predecessor = initial_members[0];
    let recording = script.copy_messages(move |envelope| envelope.to == predecessor);
    let writer = script.attach(0);
    script.write(writer, SECTOR, V2);
    assert_eq!(script.read(writer, SECTOR), Written(V2));
    script.cycle_member(1);
    let old_traffic = script.remove_rule(recording);

    let (joiner, _) = script.pause_refill(0, SECTOR_COUNT / 2);
    let recording = script.copy_messages(move |envelope| envelope.involves_any(&[joiner]));
    for envelope in old_traffic {
        script.deliver(Envelope { to: joiner, ..envelope });
    }
    let successor = script.attach(0);
    // Nine voters remain, so the joiner's answer would complete a read or a seal.
    let partition = script.isolate(&initial_members[10..]);
    assert_eq!(script.read(successor, SECTOR_COUNT - 1), Unavailable);
    let next_successor = script.begin_attach(0);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_attached(next_successor));
    assert_eq!(script.get_status(joiner).role, Role::Refilling);

    let traffic = script.remove_rule(recording);
    let has_message = |kind, is_from_joiner| {
        traffic
            .iter()
            .any(|envelope| envelope.get_kind() == kind && (envelope.from == joiner) == is_from_joiner)
    };
    for (request, answer) in [
        (MessageKind::Prepare, MessageKind::Promise),
        (MessageKind::Level, MessageKind::Leveled),
        (MessageKind::Accept, MessageKind::Accepted),
        (MessageKind::Fetch, MessageKind::FetchReply),
    ] {
        assert!(has_message(request, false), "the joiner got no {request:?}");
        assert!(!has_message(answer, true), "the joiner sent {answer:?}");
    }
    script.remove_rule(partition);
    script.wait_until("the last writer attaches", |cluster| cluster.is_attached(next_successor));
    script.resume_service(Written(V2));
}

/// Kafka KIP-903: a late "caught up" notice vouches for a replica that has since been wiped.
#[test]
fn a_late_promotion_notice_does_not_promote_the_next_member_of_the_slot() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let predecessor = script.restart_member(0, 0);
    let notices = script.hold_messages(move |envelope| match envelope.message.body {
        Body::Status { progress, .. } | Body::Ack(Ack { progress, .. }) => {
            envelope.from == predecessor && progress.is_voter
        }
        _ => false,
    });
    script.wait_until_held("the writer's notice is held", |held| held.to == writer);
    script.run_for(Duration::from_millis(1));
    let (joiner, _) = script.pause_refill(0, 0);
    let notices = script.remove_rule(notices);
    assert!(notices.len() >= SLOT_COUNT);
    notices.into_iter().for_each(|notice| script.deliver(notice));
    initial_members[1..3].iter().for_each(|&member| script.kill(member));
    assert_eq!(script.read(writer, SECTOR), Written(V1));

    // Seven voters and the joiner acknowledge.
    let version = script.get_next_version();
    let partition = script.isolate(&initial_members[10..]);
    let token = script.begin_write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    assert_eq!((script.count_holders(version), script.get_status(joiner).last), (8, version));
    assert!(!script.is_committed(writer, token));

    script.remove_rule(partition);
    script.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
    script.resume_service(Written(V2));
}

/// etcd 13766: data and its index were not saved together, so an update was applied twice or not at all.
#[test]
fn repeated_and_reordered_writes_to_a_sector_under_refill_apply_once() {
    const LAST_VALUE: u64 = 40;
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (joiner, refill) = script.pause_refill(0, 0);
    script.wait_until_held("a refill reply with the first value is held", |held| held.to == joiner);
    let writes = script.hold_messages(move |envelope| (envelope.from, envelope.to) == (writer, joiner));
    (V2..=LAST_VALUE).for_each(|value| script.write(writer, SECTOR, value));
    let writes = script.remove_rule(writes);
    for write in writes.iter().rev().chain(&writes) {
        script.deliver(write.clone());
    }
    assert!(script.get_status(joiner).counters.duplicate_entries >= LAST_VALUE - V1);

    script.release(refill);
    script.wait_until_role(joiner, Role::Voter);
    script.wait_until_stable(writer);
    script.wait_until_at_rest();
    initial_members[1..4].iter().for_each(|&member| script.kill(member));
    assert_eq!(script.read(writer, SECTOR), Written(LAST_VALUE));
    script.resume_service(Written(LAST_VALUE));
}

/// HDFS-15240: a read that had timed out wrote into a buffer that the next batch was using.
#[test]
fn a_refill_input_that_timed_out_is_ignored_by_later_ranges() {
    for refill_mode in [RefillMode::Declustered, RefillMode::Joiner] {
        let mut script = Script::start_with(|config| {
            (config.member.refill_mode, config.member.refill_window) = (refill_mode, 1);
        });
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let slow_source = initial_members[1];
        let inputs = script.hold_messages(move |envelope| {
            envelope.from == slow_source && envelope.get_kind() == MessageKind::FetchReply
        });
        let joiner = script.restart_member(0, 12);
        script.wait_until("the first range is done", |cluster| {
            cluster.get_status(joiner).refilled_range_count == 1
        });
        let late_input = script.remove_rule(inputs).remove(0);
        let decoder = late_input.to;

        // The late input arrives again after each step in which its decoder has another range open.
        let mut delivery_count = 0;
        let deadline = script.get_time() + SETTLING_TIME;
        while script.get_status(joiner).role != Role::Voter {
            assert!(script.run_step(deadline), "the refill did not finish");
            if list_shards(&script, decoder).iter().any(|held| held.location == ShardLocation::Buffer) {
                script.deliver(late_input.clone());
                delivery_count += 1;
            }
        }
        assert!(delivery_count > 0);
        script.wait_until_at_rest();
        initial_members[..3].iter().for_each(|&member| script.kill(member));
        (0..SECTOR_COUNT).for_each(|sector| assert_eq!(script.read(writer, sector), Written(V1)));
        script.resume_service(Written(V1));
    }
}

/// All replies of the slow kinds share one link, on which each takes longer than a first timeout.
#[test]
fn a_refill_repeats_no_request_whose_reply_is_arriving_on_a_slow_link() {
    use MessageKind::{FetchReply, RefillReply};
    for (kinds, interval_ms, max_replies_per_range) in
        [(&[FetchReply, RefillReply][..], 600, SLOT_COUNT as u32), (&[RefillReply], 3_000, 1)]
    {
        let mut script = Script::start();
        let joiner = script.restart_member(0, 0);
        let nodes = [&script.initial_members[1..], &[joiner]].concat();
        script.hold_messages(move |envelope| kinds.contains(&envelope.get_kind()));
        let mut queue = VecDeque::new();
        // The scrub uses the link too.
        let max_reply_count = script.get_status(joiner).range_count * max_replies_per_range * 3 / 2;
        let mut reply_count = 0;
        for time_ms in (20..=max_reply_count * interval_ms).step_by(20) {
            script.run_for(Duration::from_millis(20));
            queue.extend(script.take_held(|_| true).into_iter().inspect(|_| reply_count += 1));
            assert!(reply_count <= max_reply_count, "{kinds:?}: {reply_count} replies");
            if let Some(envelope) = queue.pop_front_if(|_| time_ms % interval_ms == 0) {
                script.deliver(envelope);
            }
            for &node in &nodes {
                let senders = queue.iter().filter(|queued| queued.to == node).map(|queued| queued.from);
                script.set_sending_peers(node, &Vec::from_iter(senders));
            }
        }
        assert_eq!(script.get_status(joiner).role, Role::Voter, "{kinds:?}");
    }
}
