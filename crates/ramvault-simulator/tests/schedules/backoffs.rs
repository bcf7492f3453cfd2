//! A timer that an outage has raised must not delay a read once a read quorum is connected again.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{FIRST_RELEASE, MessageKind, NodeId, RuleId};

use ramvault_protocol::{Slot, SlotSet};

use crate::script::*;

/// Returns once slot 12 lacks `V2` in every sector, and the first replies to its catch-up are held.
fn start_held_catch_up(script: &mut Script) -> (NodeId, RuleId) {
    let (writer, laggard, version) = (script.writer, script.initial_members[12], script.get_next_version());
    script.drop_messages(move |envelope| envelope.to == laggard && carries_entry(envelope, version));
    let replies = script.hold_messages(move |envelope| {
        envelope.to == laggard && envelope.get_kind() == MessageKind::CatchUpReply
    });
    script.begin_batch(writer, &Vec::from_iter((0..SECTOR_COUNT).map(|sector| (sector, Some(V2)))));
    script.wait_until_held("the peers reply", |_| true);
    script.run_for(Duration::from_millis(1));
    (laggard, replies)
}

/// Kills slots 0 to 2, and requires a read of `expected` within `timeout`.
#[track_caller]
fn read_with_read_quorum(script: &mut Script, expected: u64, timeout: Duration) {
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    let read = script.begin_read(writer, SECTOR);
    script.run_for(timeout);
    assert_eq!(script.get_read_value(writer, read), Some(Written(expected)));
}

#[test]
fn a_pause_of_a_member_does_not_count_as_the_latency_of_its_catch_up() {
    let mut script = Script::start_with(|config| config.writer.tail_limit = 0);
    let (laggard, rule) = start_held_catch_up(&mut script);
    script.advance_clock(laggard, Duration::from_secs(1));
    let reply = script.take_held(|_| true).remove(0);
    script.deliver(reply);
    script.run_for(Duration::from_millis(1));
    script.remove_rule(rule);
    read_with_read_quorum(&mut script, V2, Duration::from_millis(500));
}

#[test]
fn a_large_reply_after_an_outage_does_not_postpone_the_retry_of_lost_ones() {
    let mut script = Script::start_with(|config| {
        config.geometry = Geometry::new(10, 3, 4096).unwrap();
        config.writer.tail_limit = 0;
    });
    let (_, rule) = start_held_catch_up(&mut script);
    script.run_for(Duration::from_secs(3));
    let reply = script.remove_rule(rule).pop().unwrap();
    script.deliver(reply);
    read_with_read_quorum(&mut script, V2, Duration::from_millis(500));
}

/// The schedule of seed 27010415471 on 9a66ad0d.
#[test]
fn a_large_reply_after_an_outage_does_not_postpone_the_replacement_of_dead_sources() {
    // With a delay, the request is not overdue at its first timeout, so only the read ends the hold.
    [0, 15].map(Duration::from_millis).into_iter().for_each(read_beside_dead_sources);
}

/// Open: `journal/bugs/retry-hold-outlasted-dead-sources.md`.
#[test]
#[should_panic(expected = "the read waits for the hold")]
fn dead_sources_are_replaced_although_the_first_replies_of_the_others_are_late() {
    read_beside_dead_sources(Duration::from_millis(100));
}

fn read_beside_dead_sources(reply_delay: Duration) {
    let mut script = Script::start_with(|config| {
        config.geometry = Geometry::new(10, 3, 4096).unwrap();
        config.writer.tail_limit = 0;
        config.writer.late_member_margin = SLOT_COUNT;
    });
    let (laggard, rule) = start_held_catch_up(&mut script);
    script.run_for(Duration::from_secs(3));
    script.release(rule);
    script.run_for(Duration::from_millis(10));
    assert_eq!(script.get_status(laggard).last, script.get_commit(0));

    let (_, rule) = start_held_catch_up(&mut script);
    let (writer, replies) = (script.writer, script.remove_rule(rule));
    replies[..3].iter().for_each(|reply| script.kill(reply.from));
    script.run_for(reply_delay);
    replies.into_iter().skip(3).for_each(|reply| script.deliver(reply));
    let read = script.begin_read(writer, SECTOR);
    script.run_for(Duration::from_millis(500));
    assert_eq!(script.get_read_value(writer, read), Some(Written(V2)), "the read waits for the hold");
}

#[test]
fn failed_probes_do_not_prolong_the_seal_of_an_abandoned_ballot() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let proposer = initial_members[1];
    // The join gives every voter a reason to probe, and only `proposer` gets a quorum of replies.
    let outage = script.hold_messages(move |envelope| match envelope.get_kind() {
        MessageKind::ProbeReply => envelope.to != proposer,
        kind => kind == MessageKind::Prepare,
    });
    let joiner = script.restart_member(0, 0);
    script.run_for(Duration::from_secs(20));
    [joiner, proposer].into_iter().for_each(|member| script.kill(member));
    let held = script.remove_rule(outage);
    let prepares = held.into_iter().filter(|envelope| envelope.get_kind() == MessageKind::Prepare);
    prepares.for_each(|envelope| script.deliver(envelope));
    assert!(initial_members[2..].iter().all(|&member| script.get_status(member).is_sealed));
    read_with_read_quorum(&mut script, V1, Duration::from_millis(750));
}

/// Raises the writer's estimate of the round trip above 500 ms.
fn raise_round_trip(script: &mut Script) {
    let writer = script.writer;
    for _ in 0..10 {
        let replies = script.hold_messages(move |envelope| envelope.to == writer);
        let confirmation = script.begin_confirm(writer);
        script.run_for(Duration::from_millis(1));
        script.advance_clock(writer, Duration::from_secs(1));
        script.deliver_held(|_| true);
        script.release(replies);
        script.wait_until("the confirmation ends", |cluster| cluster.is_confirmed(writer, confirmation));
    }
}

#[test]
fn a_full_batch_asks_the_remaining_voters_before_its_deadline() {
    let mut script = Script::start_with(|config| {
        config.writer.read_timeout = Duration::from_millis(500);
        config.writer.limits.fetch_sectors = 1;
    });
    raise_round_trip(&mut script);
    read_with_read_quorum(&mut script, V1, Duration::from_millis(500));
}

/// The schedule of seed 27011226222 on 5bf34ebc.
#[test]
fn a_lost_request_is_repeated_before_the_deadline_of_its_read() {
    let mut script = Script::start_with(|config| config.writer.read_timeout = Duration::from_millis(500));
    raise_round_trip(&mut script);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    let loss = script.isolate(&initial_members[3..4]);
    let read = script.begin_read(writer, SECTOR);
    script.run_for(Duration::from_millis(1));
    script.remove_rule(loss);
    script.run_for(Duration::from_millis(500));
    assert_eq!(script.get_read_value(writer, read), Some(Written(V1)));
}

/// Gives only `proposer` the next attach, and no promise.
fn drop_promises(script: &mut Script, proposer: NodeId) -> RuleId {
    script.drop_messages(move |envelope| match envelope.get_kind() {
        MessageKind::Attach => envelope.to != proposer,
        kind => kind == MessageKind::Promise && envelope.to == proposer,
    })
}

fn preempt_proposer(script: &mut Script, proposer: NodeId, segment_count: usize) {
    for _ in 0..segment_count {
        let (rule, segment) = (drop_promises(script, proposer), script.get_record(0).segment);
        let writer = script.begin_attach(0);
        script.wait_until("another proposer decides", |cluster| cluster.get_record(0).segment > segment);
        script.kill(writer);
        script.remove_rule(rule);
        script.run_for(Duration::from_millis(1));
    }
}

#[test]
fn a_proposer_that_was_often_preempted_does_not_yield_to_its_own_abandoned_ballot() {
    let mut script = Script::start();
    let proposer = script.initial_members[3];
    preempt_proposer(&mut script, proposer, 3);
    let (rule, segment) = (drop_promises(&mut script, proposer), script.get_record(0).segment);
    script.begin_attach(0);
    script.wait_until("the proposer seals", |cluster| cluster.get_status(proposer).is_sealed);
    // The phase is abandoned after 300 ms.
    script.run_for(Duration::from_millis(310));
    assert_eq!(script.get_record(0).segment, segment, "the other voters have not yielded");
    script.remove_rule(rule);
    // Another voter would otherwise end the segment for it.
    script.drop_messages(move |sent| sent.get_kind() == MessageKind::Probe && sent.from != proposer);
    let is_decided =
        script.run_until(Duration::from_millis(200), |cluster| cluster.get_record(0).segment > segment);
    assert!(is_decided, "the proposer has yielded to its own ballot");
}

/// Returns whether the array has a new record 600 ms after the death of a proposer that was often preempted.
fn has_resumed_after_proposer_death(mut script: Script) -> bool {
    let proposer = script.initial_members[3];
    preempt_proposer(&mut script, proposer, 5);
    drop_promises(&mut script, proposer);
    let segment = script.get_record(0).segment;
    script.begin_attach(0);
    script.wait_until("the proposer seals", |cluster| cluster.get_status(proposer).is_sealed);
    script.kill(proposer);
    script.run_until(Duration::from_millis(600), |cluster| cluster.get_record(0).segment > segment)
}

#[test]
fn the_death_of_a_proposer_that_was_often_preempted_pauses_the_array_for_under_a_second() {
    assert!(has_resumed_after_proposer_death(Script::start()));
}

/// Members of release 0.3.0 announce no round trip, so the voters yield for longer (`journal/seal-pauses.md`).
#[test]
#[should_panic(expected = "the array is still sealed")]
fn the_death_of_a_proposer_pauses_an_array_with_a_member_of_version_5_for_under_a_second() {
    let script = Script::start_with(|config| {
        (config.version_5_slots, config.initial_release) = (SlotSet::from_iter([Slot(12)]), FIRST_RELEASE + 1)
    });
    assert!(has_resumed_after_proposer_death(script), "the array is still sealed");
}

#[test]
fn a_read_does_not_wait_for_its_backoff_once_the_members_reconnect() {
    for sector_count in [1, SECTOR_COUNT] {
        let mut script = Script::start();
        let writer = script.writer;
        let outage = script.isolate(&[writer]);
        let reads = Vec::from_iter((0..sector_count).map(|sector| script.begin_read(writer, sector)));
        script.run_for(Duration::from_millis(2_500));
        script.remove_rule(outage);
        (0..SLOT_COUNT as u8).for_each(|slot| script.report_connection(writer, Slot(slot), true));
        script.run_for(Duration::from_millis(10));
        for read in reads {
            assert_eq!(script.get_read_value(writer, read), Some(Written(V1)), "a batch of {sector_count}");
        }
    }
}
