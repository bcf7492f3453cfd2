//! A voter gives up its shards only if the array keeps the requested margin.

mod cancellation;
mod damage;
mod distance;
mod stale_check;

use std::time::Duration;

use ramvault_protocol::{LeaveRefusal, Role, Slot, SlotSet};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Corruption, MessageKind, NodeId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::script::*;

/// Repeats the requests as hosts do, and returns how many of `members` have left.
fn request_leaves(script: &mut Script, members: &[NodeId], margin: u8, co_leaving_slots: SlotSet) -> usize {
    for _ in 0..8 {
        members.iter().for_each(|&member| script.request_leave(member, margin, co_leaving_slots));
        script.run_for(Duration::from_secs(1));
    }
    members.iter().filter(|&&member| !script.is_alive(member)).count()
}

fn create_slots(indexes: std::ops::Range<u8>) -> SlotSet {
    indexes.map(Slot).collect()
}

#[test]
fn members_that_all_ask_at_once_leave_only_down_to_the_margin() {
    for margin in 0..=3 {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        assert_eq!(
            request_leaves(&mut script, &initial_members, margin, SlotSet::default()),
            3 - usize::from(margin)
        );
        for &member in &initial_members {
            let required_count = 10 + usize::from(margin);
            let expected = LeaveRefusal { voter_count: required_count - 1, required_count };
            match script.get_status(member) {
                status if script.is_alive(member) => assert_eq!(status.leave_refusal, Some(expected)),
                _ => assert!(list_shards(&script, member).is_empty()),
            }
        }
        script.write(writer, SECTOR, V2);
        script.run_for(SETTLING_TIME);
        script.resume_service(Written(V2));
    }
}

#[test]
fn a_voter_without_the_owners_session_counts_as_down() {
    // The owner loses nothing if it lacks the leaving member, or most members.
    for (ownerless_slots, margin, expected_count) in
        [(1..4, 0, 0), (1..3, 0, 1), (1..2, 2, 0), (0..4, 2, 1), (1..8, 2, 1)]
    {
        let mut script = Script::start();
        let members = script.initial_members.clone();
        members[ownerless_slots.clone()].iter().for_each(|&member| script.set_owner_connected(member, false));
        let leave_count = request_leaves(&mut script, &members[..1], margin, SlotSet::default());
        assert_eq!(leave_count, expected_count, "ownerless_slots {ownerless_slots:?}, margin {margin}");
        members[1..].iter().for_each(|&member| script.set_owner_connected(member, true));
        assert_eq!(request_leaves(&mut script, &members[..1], margin, SlotSet::default()), 1);
    }
}

#[test]
fn dead_refilling_and_damaged_members_count_as_down() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.kill(initial_members[1]);
    script.pause_refill(2, 0);
    let damaged = initial_members[3];
    script.drop_messages(move |envelope| {
        envelope.to == damaged && envelope.get_kind() == MessageKind::FetchReply
    });
    script.corrupt(damaged, SECTOR, Corruption::FlipBit(8 * 40));
    assert_eq!(script.read(writer, SECTOR), Written(V1));
    assert_eq!(script.get_status(damaged).damaged_count, 1);

    let segment = script.get_record(0).segment;
    assert_eq!(request_leaves(&mut script, &initial_members[..1], 0, SlotSet::default()), 0);
    let expected = LeaveRefusal { voter_count: 9, required_count: 10 };
    assert_eq!(script.get_status(initial_members[0]).leave_refusal, Some(expected));
    assert_eq!(script.get_record(0).segment, segment, "a refusal must not seal the array");
    script.heal();
    assert_eq!(request_leaves(&mut script, &initial_members[..1], 0, SlotSet::default()), 1);
    script.resume_service(Written(V1));
}

#[test]
fn a_member_that_dies_after_the_probe_counts_as_down() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let prepares = script.hold_messages(match_kind(MessageKind::Prepare));
    script.request_leave(initial_members[0], 2, SlotSet::default());
    script.wait_until_held("the probe has found the margin", |_| true);
    script.kill(initial_members[12]);
    script.release(prepares);
    assert_eq!(request_leaves(&mut script, &initial_members[..1], 2, SlotSet::default()), 0);
    script.resume_service(Written(V1));
}

#[test]
fn of_two_hosts_that_drain_at_once_only_one_gives_up_members() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    for _ in 0..8 {
        (0..3).for_each(|slot| script.request_leave(initial_members[slot], 0, create_slots(0..3)));
        (3..6).for_each(|slot| script.request_leave(initial_members[slot], 0, create_slots(3..6)));
        script.run_for(Duration::from_secs(1));
    }
    assert!([create_slots(0..3), create_slots(3..6)].contains(&script.get_down_slots(0)));
    script.run_for(SETTLING_TIME);
    script.resume_service(Written(V1));
}

#[test]
fn no_member_of_a_host_leaves_unless_all_of_them_can() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    script.kill(initial_members[12]);
    assert_eq!(request_leaves(&mut script, &initial_members[..3], 0, create_slots(0..3)), 0);
    script.cycle_member(12);
    assert_eq!(request_leaves(&mut script, &initial_members[..3], 0, create_slots(0..3)), 3);
    script.resume_service(Written(V1));
}

#[test]
fn a_request_that_the_host_no_longer_repeats_expires() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let partition = script.isolate(&initial_members[12..]);
    assert_eq!(request_leaves(&mut script, &initial_members[..1], 2, SlotSet::default()), 0);
    script.run_for(SETTLING_TIME);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    let status = script.get_status(initial_members[0]);
    assert_eq!((status.role, status.leave_refusal), (Role::Voter, None));
}

#[test]
fn a_member_that_does_not_vote_leaves_at_once() {
    let mut script = Script::start();
    let (joiner, rule) = script.pause_refill(0, 0);
    script.request_leave(joiner, 3, SlotSet::default());
    assert!(!script.is_alive(joiner) && list_shards(&script, joiner).is_empty());
    script.remove_rule(rule);
    script.resume_service(Written(V1));
}

#[test]
fn a_member_that_answers_probes_but_does_not_promise_adds_no_margin() {
    let mut script = Script::start();
    let (leaver, member) = (script.initial_members[0], script.initial_members[12]);
    let prepares = script
        .drop_messages(move |envelope| envelope.to == member && envelope.get_kind() == MessageKind::Prepare);
    assert_eq!(request_leaves(&mut script, &[leaver], 2, SlotSet::default()), 0);
    script.remove_rule(prepares);
    assert_eq!(request_leaves(&mut script, &[leaver], 2, SlotSet::default()), 1);
}

#[test]
fn no_partition_lets_leaves_pass_the_margin() {
    let mut leave_count = 0;
    for seed in 0..100 {
        let (mut script, mut random) = (Script::start(), ChaCha8Rng::seed_from_u64(seed));
        let (initial_members, margin) = (script.initial_members.clone(), random.random_range(0..3));
        for _ in 0..30 {
            let mut draw_members = |probability| {
                Vec::from_iter(initial_members.iter().copied().filter(|_| random.random_bool(probability)))
            };
            let (leavers, senders, receivers) = (draw_members(0.3), draw_members(0.2), draw_members(0.7));
            let kind =
                [MessageKind::Promise, MessageKind::Accept, MessageKind::Accepted, MessageKind::Record]
                    [random.random_range(0..4)];
            let rule = script.hold_messages(move |envelope| {
                envelope.get_kind() == kind
                    && senders.contains(&envelope.from)
                    && receivers.contains(&envelope.to)
            });
            leavers.into_iter().for_each(|member| script.request_leave(member, margin, SlotSet::default()));
            script.run_for(Duration::from_micros(1 << random.random_range(6..18)));
            script.release(rule);
        }
        script.run_for(SETTLING_TIME);
        let down_count = script.get_down_slots(0).len();
        assert!(down_count + usize::from(margin) <= 3, "seed {seed}: {down_count} left with margin {margin}");
        leave_count += down_count;
        script.resume_service(Written(V1));
    }
    assert!(leave_count >= 100, "only {leave_count} members left");
}

/// A `move` starts the successor at once. The array refuses the leave, because two other members are dead.
#[test]
fn a_successor_does_not_replace_a_voter_whose_leave_is_refused() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let incumbent = initial_members[0];
    script.kill(initial_members[11]);
    script.kill(initial_members[12]);
    let successor = script.start_successor(0, 0, 2);
    assert_eq!(request_leaves(&mut script, &[incumbent], 2, SlotSet::default()), 0);

    let delay = script.hold_messages(move |envelope| envelope.from == incumbent);
    script.run_for(Duration::from_millis(1200));
    script.release(delay);
    script.run_for(SETTLING_TIME);
    assert!(
        script.is_alive(incumbent),
        "a delay of 1.2 s removed a voter at margin 0, although the margin is 2"
    );
    assert_eq!(script.read(writer, SECTOR), Written(V1));

    // A dead incumbent cannot ask to leave. Its successor joins once the array has the margin.
    script.kill(incumbent);
    script.set_route(0, 0, successor);
    script.cycle_member(11);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(successor).role, Role::Blank);
    script.cycle_member(12);
    script.wait_until_role(successor, Role::Voter);
    script.resume_service(Written(V1));
}
