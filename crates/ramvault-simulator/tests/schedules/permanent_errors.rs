//! `Corrupt`, `Lost` and `recoverable` invite the destruction of data, so answers from different times never add up to them.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayCommand, ArrayEvent, Message, Role, Slot};
use ramvault_simulator::ReadValue::{Corrupt, Written};
use ramvault_simulator::{Cluster, Corruption, Envelope, MessageKind, NodeId};

use crate::script::*;

fn has_reported_loss(cluster: &Cluster, writer: NodeId) -> bool {
    let is_loss = |event: &_| matches!(event, ArrayEvent::Availability(Err(cause)) if cause.is_lost() || cause.is_recoverable());
    cluster.iter_events(writer).any(is_loss)
}

fn start_probe(cluster: &mut Cluster) -> NodeId {
    let writer = cluster.start_writer(0);
    cluster.submit(writer, ArrayCommand::Probe);
    writer
}

#[test]
fn cells_that_were_damaged_at_different_times_do_not_make_a_sector_corrupt() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let slow_members = [initial_members[2], initial_members[3]];
    let requests =
        script.hold_messages(move |envelope| envelope.from == writer && slow_members.contains(&envelope.to));
    initial_members[..2]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    let read = script.begin_read(writer, SECTOR);
    script.wait_until("the first two cells are repaired", |cluster| {
        initial_members[..2].iter().all(|&member| cluster.get_status(member).counters.repairs == 1)
    });
    slow_members.iter().for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    script.release(requests);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_read_value(writer, read), Some(Written(V1)));
    script.resume_service(Written(V1));
}

#[test]
fn reads_of_lost_sectors_do_not_block_an_intact_one_while_a_member_is_silent() {
    // With 3 damaged cells, the silent member could still complete each sector.
    for damaged_count in [3, 4] {
        const LOST_COUNT: u32 = 20;
        let mut script = Script::start_with(|config| config.sector_counts = vec![LOST_COUNT + 1]);
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.isolate(&initial_members[12..]);
        let mut reads = Vec::new();
        for sector in 0..LOST_COUNT {
            for &member in &initial_members[..damaged_count] {
                script.corrupt(member, sector, Corruption::FlipBit(SHARD_BIT));
            }
            reads.push(script.begin_read(writer, sector));
            script.run_for(Duration::from_millis(1));
        }
        let intact_read = script.begin_read(writer, LOST_COUNT);
        script.run_for(Duration::from_secs(1));
        assert_eq!(script.get_read_value(writer, intact_read), Some(Written(V1)), "{damaged_count} cells");
        script.run_for(SETTLING_TIME);
        for read in reads {
            assert_eq!(script.get_read_value(writer, read).unwrap() == Corrupt, damaged_count == 4);
        }
    }
}

#[test]
fn delayed_blank_answers_do_not_make_an_array_lost() {
    let mut script = Script::start();
    let joins = script.drop_messages(match_kind(MessageKind::Join));
    let joiners = [0, 1, 2].map(|slot| script.restart_member(0, slot));
    let standby = start_probe(&mut script);
    script.run_for(Duration::from_secs(1));
    script.hold_messages(move |envelope| envelope.to == standby);
    script.run_for(SETTLING_TIME);
    script.remove_rule(joins);
    joiners.iter().for_each(|&joiner| script.wait_until_role(joiner, Role::Voter));

    let fourth_joiner = script.restart_member(0, 3);
    script.isolate(&[fourth_joiner, standby]);
    // The fourth enclave learns the standby's old record, and answers in that segment.
    for step in 0..100 {
        script.deliver_held(|held| {
            held.from == fourth_joiner || (step == 50 && held.get_kind() == MessageKind::Blank)
        });
        script.run_for(Duration::from_millis(100));
    }
    assert!(script.iter_events(standby).any(|event| {
        matches!(event, ArrayEvent::Availability(Err(cause)) if cause.members.blank.len() == 4)
    }));
    assert!(!has_reported_loss(&script, standby));
    script.resume_service(Written(V1));
}

/// Other machines have taken over four slots, and the first ones return on the standby's side of a partition.
#[test]
fn blank_enclaves_beside_a_silent_majority_do_not_make_an_array_lost() {
    let mut script = Script::start();
    let successors = [0, 1, 2, 3].map(|slot| script.cycle_member(slot));
    let blanks = [0, 1, 2, 3].map(|slot| script.start_member(0, slot));
    let standby = start_probe(&mut script);
    script.isolate(&[&blanks[..], &[standby]].concat());
    script.run_for(SETTLING_TIME);
    assert!(script.iter_events(standby).any(|event| {
        matches!(event, ArrayEvent::Availability(Err(cause)) if cause.members.blank.len() == 4)
    }));
    assert!(!has_reported_loss(&script, standby));
    for (slot, (blank, successor)) in blanks.into_iter().zip(successors).enumerate() {
        script.kill(blank);
        script.set_route(0, slot, successor);
    }
    script.resume_service(Written(V1));
}

/// Open: the probe gets the same answers as after seven real crashes (`journal/bugs/blank-answers-added-up-to-a-loss.md`).
#[test]
#[should_panic(expected = "an intact array is reported as lost")]
fn blank_enclaves_that_a_hostile_host_starts_do_not_make_an_array_lost() {
    let mut script = Script::start();
    let (members, prober) = (script.initial_members.clone(), start_probe(&mut script));
    script.drop_messages(match_kind(MessageKind::Join));
    let hidden_members = members[..7].to_vec();
    script.drop_messages(move |envelope| envelope.to == prober && hidden_members.contains(&envelope.from));
    let blanks = Vec::from_iter((0..7).map(|slot| script.start_member(0, slot)));
    script.run_for(SETTLING_TIME);
    let is_loss_reported = has_reported_loss(&script, prober);
    for (slot, blank) in blanks.into_iter().enumerate() {
        script.kill(blank);
        script.set_route(0, slot, members[slot]);
    }
    script.resume_service(Written(V1));
    assert!(!is_loss_reported, "an intact array is reported as lost");
}

/// Restarts slots 10 to 12, and ends their sessions with all but `connected_member`. Returns whether a probe reports a loss.
fn probe_after_three_restarts(script: &mut Script, connected_member: Option<NodeId>) -> bool {
    script.run_for(Duration::from_millis(50));
    (10..SLOT_COUNT).for_each(|slot| _ = script.restart_member(0, slot));
    let members = script.get_members(0)[..10].to_vec();
    for member in members.into_iter().filter(|&member| Some(member) != connected_member) {
        script.set_disconnected_slots(member, (10..SLOT_COUNT as u8).map(Slot).collect());
    }
    let standby = start_probe(script);
    script.run_for(2 * SETTLING_TIME);
    has_reported_loss(script, standby)
}

/// The decoders also send a joiner the ranges that only a second joiner has requested.
#[test]
fn an_array_that_delayed_refill_replies_restore_is_not_reported_as_lost() {
    for has_second_joiner in [false, true] {
        let mut script = Script::start_with(|config| config.sector_counts = vec![2_048]);
        let range_count = script.get_status(script.initial_members[0]).range_count;
        let (joiner, replies) = script.pause_refill(0, if has_second_joiner { 0 } else { range_count - 1 });
        // A session delivers in order.
        let later_replies = script.hold_messages(move |envelope| {
            envelope.to == joiner && matches!(envelope.message.body, Body::RefillCheckReply { .. })
        });
        if has_second_joiner {
            script.cycle_member(1);
        }
        assert!(!probe_after_three_restarts(&mut script, None), "has_second_joiner: {has_second_joiner}");
        script.release(replies);
        script.release(later_replies);
        script.resume_service(Written(V1));
    }
}

#[test]
fn a_loss_at_the_first_or_last_range_of_a_refill_is_reported() {
    for is_last_range in [false, true] {
        let mut script = Script::start_with(|config| config.sector_counts = vec![2_048]);
        let range_count = script.get_status(script.initial_members[0]).range_count;
        script.pause_refill(0, if is_last_range { range_count - 1 } else { 0 });
        assert!(probe_after_three_restarts(&mut script, None), "is_last_range: {is_last_range}");
    }
}

#[test]
fn a_joiner_is_not_lost_while_a_decoder_has_a_session_with_a_dead_member() {
    let mut script = Script::start();
    script.pause_refill(0, 0);
    let decoder = script.initial_members[1];
    assert!(!probe_after_three_restarts(&mut script, Some(decoder)));
}

/// Slot 12 has restarted. Slots 10 and 11 have no sessions either, but no blank enclave asks for them.
#[test]
fn a_refill_is_not_blocked_by_members_that_are_only_partitioned() {
    let mut script = Script::start();
    let (joiner, replies) = script.pause_refill(0, 0);
    script.run_for(Duration::from_millis(50));
    let members = script.get_members(0);
    script.isolate(&members[10..12]);
    script.restart_member(0, 12);
    let close_sessions = |script: &mut Script, first_slot: u8| {
        for &member in &members[..10] {
            script.set_disconnected_slots(member, (first_slot..SLOT_COUNT as u8).map(Slot).collect());
        }
    };
    close_sessions(&mut script, 10);
    let is_blocked = script.run_until(SETTLING_TIME, |cluster| cluster.get_status(joiner).is_refill_blocked);
    assert!(!is_blocked, "the joiner counts as lost during a partition");
    close_sessions(&mut script, 12);
    script.remove_rule(replies);
    script.resume_service(Written(V1));
}

/// The ranges that a silent member has decoded can still restore the array, so no check may omit its answer.
#[test]
fn an_array_that_the_replies_of_a_silent_decoder_restore_is_not_reported_as_lost() {
    let mut script = Script::start_with(|config| config.sector_counts = vec![2_048]);
    let decoder = script.initial_members[1];
    script
        .drop_messages(move |envelope| envelope.get_kind() == MessageKind::Refill && envelope.to != decoder);
    let (joiner, replies) = script.pause_refill(0, 0);
    script.cycle_member(2);
    assert!(script.iter_held().all(|held| (held.from, held.to) == (decoder, joiner)));
    let partition = script.isolate(&[decoder]);
    assert!(!probe_after_three_restarts(&mut script, None));
    script.remove_rule(partition);
    script.release(replies);
    script.resume_service(Written(V1));
}

/// Only the restarted members have seen the requests of the silent decoder, which completes the refill when it returns.
#[test]
fn an_array_that_the_open_gathers_of_a_silent_decoder_restore_is_not_reported_as_lost() {
    let mut script = Script::start_with(|config| config.sector_counts = vec![2_048]);
    let (initial_members, range_count) =
        (script.initial_members.clone(), script.get_status(script.initial_members[0]).range_count);
    let (decoder, first_range) = (initial_members[9], range_count - range_count / 4);
    let joiner = script.restart_member(0, 0);
    script.drop_messages(move |envelope| {
        matches!(envelope.message.body, Body::Refill { range, .. } if range >= first_range)
            && (envelope.to != decoder || envelope.from != joiner)
    });
    let requests = script.hold_messages(move |envelope| {
        matches!(&envelope.message.body, Body::Fetch(fetch) if fetch.sectors.first().is_some_and(|sector| sector.0 >= 128 * first_range))
            && !initial_members[10..].contains(&envelope.to)
    });
    script.wait_until("only those ranges are missing", |cluster| {
        cluster.get_status(joiner).refilled_range_count == first_range
    });
    for range in first_range..range_count {
        let body = Body::Refill { range, first_needed_range: first_range };
        let message = Message { segment: script.get_record(0).segment, body };
        script.deliver(Envelope { from: joiner, to: decoder, message });
    }
    script.run_for(Duration::from_millis(10));
    script.set_clock_frozen(decoder, true);
    let partition = script.isolate(&[decoder]);
    assert!(!probe_after_three_restarts(&mut script, None));
    script.remove_rule(partition);
    script.release(requests);
    script.set_clock_frozen(decoder, false);
    script.resume_service(Written(V1));
}

/// Leaves the last range to a silent decoder, which has the restarted members' shards of it if
/// `has_shards`. Returns the messages that all other nodes get, and whether a loss is reported once it has returned.
fn run_with_silent_decoder(has_shards: bool) -> (Vec<(NodeId, NodeId, Message)>, bool) {
    let mut script = Script::start_with(|config| config.sector_counts = vec![2_048]);
    let initial_members = script.initial_members.clone();
    let (decoder, range_count) = (initial_members[9], script.get_status(initial_members[0]).range_count);
    let last_range = range_count - 1;
    let joiner = script.restart_member(0, 0);
    script.drop_messages(
        move |envelope| matches!(envelope.message.body, Body::Refill { range, .. } if range >= last_range),
    );
    let restarted = initial_members[10..].to_vec();
    let requests = script.hold_messages(move |envelope| {
        matches!(&envelope.message.body, Body::Fetch(fetch) if fetch.sectors.first().is_some_and(|sector| sector.0 >= 128 * last_range))
            && !initial_members[10..].contains(&envelope.to)
    });
    script.wait_until("only that range is missing", |cluster| {
        cluster.get_status(joiner).refilled_range_count == last_range
    });
    script.drop_messages(move |envelope| {
        !has_shards && envelope.to == decoder && restarted.contains(&envelope.from)
    });
    let body = Body::Refill { range: last_range, first_needed_range: last_range };
    let message = Message { segment: script.get_record(0).segment, body };
    script.deliver(Envelope { from: joiner, to: decoder, message });
    script.run_for(Duration::from_millis(10));
    script.set_clock_frozen(decoder, true);
    let partition = script.isolate(&[decoder]);
    let copies = script.copy_messages(move |envelope| envelope.to != decoder);
    assert!(!probe_after_three_restarts(&mut script, None), "has_shards {has_shards}");
    let received = script.remove_rule(copies).into_iter().map(|copy| (copy.from, copy.to, copy.message));
    let received = received.collect();

    script.remove_rule(partition);
    script.release(requests);
    script.set_clock_frozen(decoder, false);
    let standby = start_probe(&mut script);
    script.run_for(2 * SETTLING_TIME);
    let is_lost = has_reported_loss(&script, standby);
    if has_shards {
        script.resume_service(Written(V1));
    }
    (received, is_lost)
}

/// No node that answers can tell the lost array from the one that recovers, so neither is reported earlier.
#[test]
fn a_loss_at_the_last_range_of_a_refill_is_reported_once_the_silent_member_answers() {
    let [recovered, lost] = [true, false].map(run_with_silent_decoder);
    assert!(!lost.0.is_empty() && recovered.0 == lost.0, "the two histories differ for a node that answers");
    assert_eq!((recovered.1, lost.1), (false, true));
}

/// A blocked joiner does not repeat its check when a further member dies.
#[test]
fn a_loss_is_reported_if_two_joiners_check_before_and_after_a_further_restart() {
    let mut script = Script::start();
    let joiners = [0, 1, 2].map(|slot| script.pause_refill(slot, 0).0);
    // The second joiner learns only that its own refill needs a gather.
    let proofs = script.drop_messages(move |envelope| {
        envelope.to == joiners[1]
            && matches!(envelope.message.body, Body::RefillCheckReply { needs_gather: true, .. })
    });
    let restart_slots = |script: &mut Script, slots: &[u8]| {
        script.restart_member(0, slots[0].into());
        for member in script.get_members(0) {
            script.set_disconnected_slots(member, slots.iter().copied().map(Slot).collect());
        }
    };
    restart_slots(&mut script, &[12]);
    script.run_for(SETTLING_TIME);
    assert_eq!(joiners.map(|joiner| script.get_status(joiner).is_refill_blocked), [true, false, true]);
    restart_slots(&mut script, &[2, 12]);
    script.run_for(SETTLING_TIME);
    script.remove_rule(proofs);
    let standby = start_probe(&mut script);
    script.run_for(2 * SETTLING_TIME);
    assert!(has_reported_loss(&script, standby), "the loss is not reported");
}
