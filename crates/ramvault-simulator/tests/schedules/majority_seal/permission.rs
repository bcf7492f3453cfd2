//! Only observed exits in the cache array, or a current order, permit a majority seal.

use ramvault_protocol::{ArrayId, RecoverError, RecoverOrder, SlotSet};

use super::*;

#[test]
fn a_cache_array_recovers_by_itself_while_a_majority_remains() {
    for (data_count, parity_count, exit_counts) in [(7, 6, 4..=6), (6, 8, 5..=6), (5, 10, 6..=7)] {
        for exit_count in exit_counts {
            let mut script = start_array(data_count, parity_count);
            restart_members(&mut script, 0..exit_count);
            check_recovery(script, Written(V1));
        }
    }
}

#[test]
fn an_array_without_a_majority_is_lost_despite_an_order() {
    for (data_count, parity_count, exit_count) in [(7, 6, 7), (6, 8, 7), (5, 10, 8), (10, 3, 7), (10, 5, 8)] {
        let mut script = start_array(data_count, parity_count);
        let initial_members = script.initial_members.clone();
        restart_members(&mut script, 0..exit_count);
        script.order_recovery(0, &initial_members[..exit_count]);
        assert_no_member_seals(&mut script);
        let cause = probe_array(&mut script);
        assert!(cause.is_lost() && !cause.is_recoverable(), "{cause:?}");
    }
}

#[test]
fn a_home_is_recoverable_until_an_order_makes_it_writable() {
    for (parity_count, exit_count) in [(3, 4), (3, 5), (3, 6), (5, 6), (5, 7)] {
        let mut script = start_array(10, parity_count);
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.begin_batch(writer, &[(SECTOR, None)]);
        script.wait_until_stable(writer);
        script.wait_until_at_rest();
        restart_members(&mut script, 0..exit_count);
        assert_no_member_seals(&mut script);
        let cause = probe_array(&mut script);
        assert!(cause.is_recoverable() && !cause.is_lost(), "{cause:?}");
        script.order_recovery(0, &initial_members[..exit_count]);
        check_recovery_with(script, |sector| if sector == SECTOR { Discarded } else { Corrupt });
    }
}

#[test]
fn a_refusal_promises_a_recovery_only_while_a_majority_answers() {
    let mut script = start_array(10, 3);
    restart_members(&mut script, 0..6);
    assert_no_member_seals(&mut script);
    assert!(probe_array(&mut script).to_string().contains("a majority remains"));
    let last_member = script.initial_members[12];
    script.kill(last_member);
    let cause = probe_array(&mut script);
    assert!(cause.is_recoverable() && cause.to_string().contains("needs a majority"), "{cause}");
}

#[test]
fn one_declared_death_among_exits_needs_an_order() {
    let mut script = start_cache_array();
    let rebooted = script.initial_members[4];
    restart_members(&mut script, 0..4);
    script.kill(rebooted);
    let joiner = script.start_member(0, 4);
    script.set_dead_members(joiner, &[rebooted], PrefillKind::Successor);
    for member in script.get_members(0).into_iter().skip(5) {
        script.set_disconnected_slots(member, (0..5).map(ramvault_protocol::Slot).collect());
    }
    assert_no_member_seals(&mut script);
    script.order_recovery(0, &[rebooted]);
    check_recovery(script, Written(V1));
}

#[test]
fn the_exit_of_an_earlier_member_does_not_remove_its_successor() {
    let mut script = start_cache_array();
    let initial_member = script.initial_members[3];
    let successor = script.cycle_member(3);
    script.isolate(&[successor]);
    restart_members(&mut script, 0..3);
    claim_exits(&mut script, &[initial_member]);
    assert_no_member_seals(&mut script);
}

/// Only the silent member's promise shows that the write never committed, and its 5 shards do not decode.
#[test]
fn a_silent_member_delays_the_seal_of_an_undecodable_write_and_stays() {
    let mut script = start_cache_array();
    let (writer, members) = (script.writer, script.initial_members.clone());
    script.orphan_write(writer, V2, &members[4..9]);
    script.isolate(&members[12..]);
    restart_members(&mut script, 0..4);
    assert!(!script.run_until(SETTLING_TIME, has_majority_sealed), "the seal has kept the write");
    script.heal();
    wait_until_recovered(&mut script);
    assert!(script.get_record(0).find_slot(members[12].get_key()).is_some());
    check_recovery(script, Written(V1));
}

/// The array is within its fault limit, so a level must reach a write quorum.
#[test]
fn a_silent_member_beside_three_crashes_causes_no_majority_seal() {
    let mut script = start_cache_array();
    let silent_member = script.initial_members[12];
    script.isolate(&[silent_member]);
    restart_members(&mut script, 0..3);
    assert_no_member_seals(&mut script);
}

#[test]
fn candidates_after_reboots_cause_no_seal_and_join_after_an_order() {
    for kind in [PrefillKind::Successor, PrefillKind::Standby] {
        let mut script = start_cache_array();
        let rebooted = script.initial_members[..6].to_vec();
        for (slot, &member) in rebooted.iter().enumerate() {
            script.kill(member);
            let candidate = script.start_member(0, slot);
            script.set_dead_members(candidate, &[], kind);
        }
        assert_no_member_seals(&mut script);
        assert_eq!(probe_array(&mut script).lost_slots, SlotSet::default());
        script.order_recovery(0, &rebooted);
        check_recovery(script, Written(V1));
    }
}

#[test]
fn an_order_removes_no_member_that_answers() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    script.order_recovery(0, &initial_members[..6]);
    assert_no_member_seals(&mut script);
    restart_members(&mut script, 0..4);
    script.order_recovery(0, &initial_members[..6]);
    script.wait_until("the seal ends", has_majority_sealed);
    assert!(
        initial_members[4..].iter().all(|member| script.get_record(0).find_slot(member.get_key()).is_some())
    );
    wait_until_recovered(&mut script);
}

#[test]
fn a_named_member_that_answers_only_the_prepare_stays() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let (slow_member, last_promiser) = (initial_members[3], initial_members[12]);
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    script.drop_messages(move |envelope| {
        envelope.to == slow_member && envelope.get_kind() == MessageKind::Probe
    });
    script.set_clock_frozen(slow_member, true);
    let promises = script.hold_messages(move |envelope| {
        envelope.from == last_promiser && envelope.get_kind() == MessageKind::Promise
    });
    script.order_recovery(0, &initial_members[..4]);
    script.wait_until_held("the seal lacks one promise", |_| true);
    script.run_for(Duration::from_millis(5));
    script.release(promises);
    script.wait_until("the seal ends", has_majority_sealed);
    assert!(script.get_record(0).find_slot(slow_member.get_key()).is_some());
    script.set_clock_frozen(slow_member, false);
    script.resume_service(Written(V1));
}

#[test]
fn a_wrong_or_replayed_order_is_refused() {
    let mut script = Script::start();
    let (initial_members, receiver) = (script.initial_members.clone(), script.initial_members[12]);
    let earlier_order = script.create_recover_order(0, &initial_members[..4]);
    let writer = script.attach(0);
    script.wait_until_at_rest();
    let expired_order = script.create_recover_order(0, &initial_members[..4]);
    script.run_for(RecoverOrder::LIFETIME);
    script.isolate(&initial_members[..4]);
    let order = script.create_recover_order(0, &initial_members[..4]);
    let (other_array, stranger) = (ArrayId([0; 32]), writer.get_key());
    let with_challenge =
        |node: NodeId, time| RecoverOrder { challenges: vec![(node.get_key(), time)], ..order.clone() };
    let cases = [
        (
            RecoverError::WrongSegment { expected: order.segment, actual: earlier_order.segment },
            earlier_order,
        ),
        (RecoverError::Expired { age: RecoverOrder::LIFETIME }, expired_order),
        (
            RecoverError::WrongArray { expected: order.array_id, actual: other_array },
            RecoverOrder { array_id: other_array, ..order.clone() },
        ),
        (
            RecoverError::UnknownMember { key: stranger },
            RecoverOrder { dead_keys: vec![stranger], ..order.clone() },
        ),
        (RecoverError::NoChallenge, with_challenge(initial_members[11], script.get_time())),
        (RecoverError::NoChallenge, with_challenge(receiver, Duration::MAX)),
    ];
    for (expected, order) in cases {
        assert_eq!(script.request_recovery(receiver, &order), Err(expected));
    }
    assert_no_member_seals(&mut script);
    script.resume_service(Written(V1));
}

#[test]
fn an_order_expires_while_a_further_member_is_silent() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    script.isolate(&initial_members[..4]);
    let outage = script.isolate(&initial_members[12..]);
    script.order_recovery(0, &initial_members[..4]);
    script.run_for(RecoverOrder::LIFETIME);
    script.remove_rule(outage);
    assert_no_member_seals(&mut script);
    script.resume_service(Written(V1));
}

#[test]
fn an_order_ends_when_a_read_quorum_answers() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    script.order_recovery(0, &initial_members[..4]);
    script.run_for(Duration::from_secs(1));
    script.isolate(&initial_members[..4]);
    let joiner = script.start_clone(0, 0, FIRST_RELEASE);
    assert_no_member_seals(&mut script);
    script.kill(joiner);
    script.resume_service(Written(V1));
}

/// The order names keys, and their slots have other members in the next segment.
#[test]
fn an_order_ends_with_its_segment() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    restart_members(&mut script, 0..4);
    script.order_recovery(0, &initial_members[..4]);
    wait_until_recovered(&mut script);
    restart_members(&mut script, 0..4);
    assert_no_member_seals(&mut script);
}

/// Its shards complete a read quorum, so its removal would lose every sector at rest.
#[test]
fn a_named_member_that_answers_during_the_level_stays() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    let outage = script.isolate(&initial_members[3..4]);
    let slow_members = initial_members[9..].to_vec();
    let levels = script
        .hold_messages(move |envelope| slow_members.contains(&envelope.to) && is_majority_level(envelope));
    script.order_recovery(0, &initial_members[..4]);
    script.wait_until_held("the level begins", |_| true);
    script.remove_rule(outage);
    script.run_for(Duration::from_millis(30));
    script.release(levels);
    script.run_for(SETTLING_TIME);
    assert!(script.get_record(0).find_slot(initial_members[3].get_key()).is_some());
    script.resume_service(Written(V1));
}

#[test]
fn a_candidate_whose_incumbent_was_only_declared_dead_permits_no_seal() {
    let mut script = start_cache_array();
    let incumbent = script.initial_members[0];
    let successor = start_ready_successor(&mut script, 0);
    restart_members(&mut script, 1..4);
    script.kill(incumbent);
    script.set_dead_members(successor, &[incumbent], PrefillKind::Successor);
    assert_no_member_seals(&mut script);
}

#[test]
fn one_slow_member_does_not_delay_the_recovery_from_four_crashes() {
    let mut script = start_cache_array();
    let slow_member = script.initial_members[12];
    let delay = script.hold_messages(move |envelope| envelope.involves_any(&[slow_member]));
    restart_members(&mut script, 0..4);
    assert!(script.run_until(SETTLING_TIME, has_majority_sealed), "the seal waits for the slow member");
    let writer = script.writer;
    script.write(writer, SECTOR, V2);
    assert!(script.get_record(0).find_slot(slow_member.get_key()).is_some());
    script.release(delay);
    check_recovery(script, Written(V2));
}
