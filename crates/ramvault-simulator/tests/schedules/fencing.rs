//! A writer that was replaced gets no commit and no read.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use ramvault_protocol::Role;
use ramvault_simulator::ReadValue::{Unavailable, Written};
use ramvault_simulator::{Envelope, MessageKind};

use crate::script::*;

/// Viewstamped Replication, Paxos Made Live and JPaxos: a restarted node forgets its promise.
#[test]
fn promises_of_members_that_restarted_in_turn_fence_nobody() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let proposer = initial_members[12];
    script
        .drop_messages(move |envelope| envelope.get_kind() == MessageKind::Attach && envelope.to != proposer);
    script.hold_messages(move |envelope| {
        envelope.get_kind() == MessageKind::Prepare && envelope.from == proposer
    });
    script.hold_messages(move |envelope| {
        envelope.get_kind() == MessageKind::Promise && envelope.to == proposer
    });
    let successor = script.begin_attach(0);
    for (slot, &member) in initial_members[..10].iter().enumerate() {
        let segment = script.get_record(0).segment;
        let is_its_prepare = move |held: &Envelope| held.to == member && held.message.segment == segment;
        script.wait_until_held("the proposer prepares", is_its_prepare);
        script.deliver_held(is_its_prepare);
        script.wait_until_held("the member promises", |held| held.from == member);
        script.cycle_member(slot);
    }
    script.wait_until("the proposer prepares again", |cluster| cluster.get_status(proposer).is_sealed);
    let promises = script.take_held(match_kind(MessageKind::Promise));
    assert_eq!(BTreeSet::from_iter(promises.iter().map(|promise| promise.from)).len(), 10);

    promises.into_iter().for_each(|promise| script.deliver(promise));
    script.write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_attached(successor));
    script.heal();
    script.wait_until("the successor attaches", |cluster| cluster.is_attached(successor));
    assert_eq!(script.read(successor, SECTOR), Written(V2));
    script.resume_service(Written(V2));
}

/// Narrator's attack on ROTE: the replaced members form a parallel group.
#[test]
fn thirteen_replaced_members_that_are_kept_alive_serve_nothing() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let old_group = Rc::new(RefCell::new(vec![writer]));
    let group = old_group.clone();
    script.drop_messages(move |envelope| {
        group.borrow().contains(&envelope.from) != group.borrow().contains(&envelope.to)
    });
    let (group, uninformed) = (old_group.clone(), [&initial_members[..], &[writer]].concat());
    // The old writer and members never learn of a later record.
    script.drop_messages(move |envelope| {
        envelope.get_kind() == MessageKind::Record
            && uninformed.contains(&envelope.to)
            && group.borrow().contains(&envelope.to)
    });
    for (slot, &initial_member) in initial_members.iter().enumerate() {
        old_group.borrow_mut().push(initial_member);
        let replacement = script.start_member(0, slot);
        script.wait_until_role(replacement, Role::Voter);
    }
    let successor = script.attach(0);
    script.write(successor, SECTOR, V2);

    let new_signer = script.begin_attach(0);
    old_group.borrow_mut().push(new_signer);
    for (slot, &initial_member) in initial_members.iter().enumerate() {
        script.set_sender_route(writer, slot, initial_member);
        script.set_sender_route(new_signer, slot, initial_member);
    }
    script.copy_messages(match_kind(MessageKind::FetchReply));
    let (write, confirmation) = (script.begin_write(writer, SECTOR, V3), script.begin_confirm(writer));
    assert_eq!(script.read(writer, SECTOR), Unavailable);
    assert_eq!(script.read(new_signer, SECTOR), Unavailable);
    assert!(!script.is_committed(writer, write) && !script.is_confirmed(writer, confirmation));
    assert!(!script.is_attached(new_signer));
    assert!(
        initial_members.iter().all(|&initial_member| script.get_status(initial_member).role == Role::Voter)
    );
    assert!(script.iter_held().any(|held| (held.from, held.to) == (initial_members[0], writer)));

    script.kill(new_signer);
    script.heal();
    script.wait_until("the old writer is fenced", |cluster| cluster.is_fenced(writer));
    script.resume_service(Written(V2));
}

/// BookKeeper 2614: a member told recovery that it lacked a write, and then acknowledged it.
#[test]
fn a_write_that_is_one_ack_short_is_never_both_acknowledged_and_rolled_back() {
    for is_last_member_asked in [true, false] {
        let mut script = Script::start_with_all_spares();
        let (writer, initial_members, version) =
            (script.writer, script.initial_members.clone(), script.get_next_version());
        let last_member = initial_members[12];
        script.hold_messages(move |envelope| envelope.to == last_member && carries_entry(envelope, version));
        script.restrict_writer(writer, &initial_members[..7]);
        script.drop_messages(move |envelope| {
            envelope.get_kind() == MessageKind::Record && [writer, last_member].contains(&envelope.to)
        });
        let token = script.begin_write(writer, SECTOR, V2);
        script.wait_until("seven members store the write", |cluster| {
            cluster.get_status(initial_members[6]).last == version
        });

        // The ten promises include four holders if the last member is asked, and five if it is not.
        let absent = if is_last_member_asked {
            initial_members[..3].to_vec()
        } else {
            vec![initial_members[0], initial_members[1], last_member]
        };
        let partition =
            script.drop_messages(move |envelope| envelope.from != writer && absent.contains(&envelope.to));
        let successor = script.attach(0);
        assert_eq!(script.get_status(last_member).is_sealed, is_last_member_asked);
        assert_eq!(script.get_record(0).start < version, is_last_member_asked);
        assert!(!script.is_committed(writer, token));

        assert!(script.deliver_held(|held| held.to == last_member) > 0);
        script.run_for(SETTLING_TIME);
        assert_eq!(script.is_committed(writer, token), !is_last_member_asked);
        let expected = Written(if is_last_member_asked { V1 } else { V2 });
        script.remove_rule(partition);
        assert_eq!(script.read(successor, SECTOR), expected);
        script.resume_service(expected);
    }
}

/// Only the proposer learns the successor's record, so the other members are sealed and still in the old segment.
#[test]
fn sealed_members_answer_no_read_after_the_successors_record_is_decided() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let proposer = initial_members[12];
    let old_segment = script.get_record(0).segment;
    let uninformed = [&initial_members[..12], &[writer]].concat();
    script.drop_messages(move |envelope| match envelope.get_kind() {
        MessageKind::Attach => envelope.to != proposer,
        MessageKind::Record | MessageKind::Accepted => uninformed.contains(&envelope.to),
        MessageKind::Prepare => envelope.from != proposer,
        _ => false,
    });
    let successor = script.begin_attach(0);
    script.wait_until("the successor's record is decided", |cluster| {
        cluster.get_record(0).segment > old_segment
    });
    assert!(initial_members[..12].iter().all(|&member| script.get_status(member).is_sealed));
    assert_eq!(script.read(writer, SECTOR), Unavailable);
    script.heal();
    script.wait_until("the successor attaches", |cluster| cluster.is_attached(successor));
    script.resume_service(Written(V1));
}

#[test]
fn a_confirmation_needs_a_read_quorum() {
    let mut script = Script::start();
    let (writer, members) = (script.writer, script.initial_members.clone());
    let restriction = script.restrict_writer(writer, &members[..9]);
    let token = script.begin_confirm(writer);
    let is_confirmed = script.run_until(SETTLING_TIME, |cluster| cluster.is_confirmed(writer, token));
    assert!(!is_confirmed, "9 voters have confirmed the writer");
    script.remove_rule(restriction);
    script.restrict_writer(writer, &members[..10]);
    script.wait_until("10 voters confirm the writer", |cluster| cluster.is_confirmed(writer, token));
}
