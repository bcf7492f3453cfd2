//! A refill does not request again what is only queued, and still repeats what was lost.

use std::collections::VecDeque;
use std::time::Duration;

use ramvault_protocol::Role;
use ramvault_protocol::message::Body;
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Envelope, MessageKind, NodeId};

use crate::script::*;

/// Each range has one sector.
const RANGE_COUNT: usize = SECTOR_COUNT as usize;

fn has_shards(envelope: &Envelope) -> bool {
    matches!(&envelope.message.body, Body::FetchReply { shards, .. } | Body::RefillReply { shards, .. } if !shards.is_empty())
}

/// Refills a slot while each message that `is_queued` selects, by the joiner, waits for `delay`. Returns how many of
/// them had shards.
fn count_delayed_replies(is_queued: fn(&Envelope, NodeId) -> bool, delay: Duration) -> usize {
    let mut script = Script::start();
    let joiner = script.restart_member(0, 0);
    let rule = script.hold_messages(move |envelope| is_queued(envelope, joiner));
    let (mut queue, mut reply_count, step) = (VecDeque::new(), 0, Duration::from_millis(50));
    for time in (0..2000).map(|index| step * index) {
        if script.get_status(joiner).role == Role::Voter {
            script.release(rule);
            script.resume_service(Written(V1));
            return reply_count;
        }
        script.run_for(step);
        for envelope in script.take_held(|_| true) {
            reply_count += usize::from(has_shards(&envelope));
            queue.push_back((time + delay, envelope));
        }
        while let Some((_, envelope)) = queue.pop_front_if(|(arrival_time, _)| *arrival_time <= time) {
            script.deliver(envelope);
        }
    }
    panic!("progress: the refill is incomplete after {reply_count} replies");
}

#[test]
fn a_decoder_waits_for_queued_shards() {
    let reply_count = count_delayed_replies(
        |envelope, _| envelope.get_kind() == MessageKind::FetchReply,
        Duration::from_secs(2),
    );
    assert!(reply_count <= RANGE_COUNT * SLOT_COUNT, "{reply_count} replies");
}

#[test]
fn a_joiner_waits_for_queued_ranges() {
    let reply_count = count_delayed_replies(|envelope, joiner| envelope.to == joiner, Duration::from_secs(4));
    assert!(reply_count <= 2 * RANGE_COUNT, "{reply_count} replies");
}

#[test]
fn a_decoder_repeats_a_lost_request_before_the_joiner_does() {
    for kind in [MessageKind::Fetch, MessageKind::FetchReply] {
        let mut script = Script::start();
        let rule = script.hold_messages(match_kind(kind));
        let joiner = script.restart_member(0, 0);
        script.wait_until_held("a gather starts", match_kind(kind));
        script.run_for(Duration::from_millis(150));
        script.remove_rule(rule);
        script.run_for(Duration::from_millis(200));
        assert_eq!(script.get_status(joiner).role, Role::Voter, "{kind:?}");
    }
}

#[test]
fn a_join_on_a_slow_link_costs_each_voter_at_most_two_probes_per_peer() {
    let mut script = Script::start();
    script.hold_messages(|_| true);
    let joiner = script.restart_member(0, 0);
    let mut probe_count = 0;
    for _ in 0..200 {
        script.run_for(Duration::from_millis(300));
        for envelope in script.take_held(|_| true) {
            probe_count += usize::from(envelope.get_kind() == MessageKind::Probe);
            script.deliver(envelope);
        }
        if script.get_status(joiner).role != Role::Blank {
            break;
        }
    }
    assert_ne!(script.get_status(joiner).role, Role::Blank);
    assert!(probe_count <= 2 * SLOT_COUNT * SLOT_COUNT, "the voters' probes fill the link: {probe_count}");
}
