//! An array has one membership history, and a blank enclave cannot pose as a member.

use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayEvent, Message, PrefillKind, Record, Role, Segment};
use ramvault_simulator::ReadValue::{Unavailable, Written};
use ramvault_simulator::{Envelope, FIRST_RELEASE, MessageKind, NodeId};

use crate::script::*;

/// "No Forking Way" (ACSAC 2023): the host starts two copies of one enclave.
#[test]
fn two_clones_shown_to_different_halves_get_the_slot_once() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let clones = [script.restart_member(0, 5), script.start_clone(0, 5, FIRST_RELEASE)];
    let partitions = [(clones[0], initial_members[7..].to_vec()), (clones[1], initial_members[..7].to_vec())]
        .map(|(clone, hidden)| {
            script.drop_messages(move |envelope| {
                envelope.involves_any(&[clone]) && envelope.involves_any(&hidden)
            })
        });
    let joins = script.copy_messages(match_kind(MessageKind::Join));
    script.run_for(SETTLING_TIME);
    let joins = script.remove_rule(joins);
    assert!(clones.iter().all(|&clone| joins.iter().any(|join| join.from == clone)));

    partitions.into_iter().for_each(|partition| script.release(partition));
    script.run_for(SETTLING_TIME);
    let winner = NodeId::from_key(script.get_record(0).slots[5].member.unwrap().key);
    let loser = clones[usize::from(winner == clones[0])];
    assert_eq!(script.get_status(winner).role, Role::Voter);
    assert!(matches!(script.get_status(loser).role, Role::Blank | Role::Retired));
    assert!(list_shards(&script, loser).is_empty());

    script.set_route(0, 5, winner);

    // Six other members and both clones are seven slots, however often they acknowledge.
    let version = script.get_next_version();
    let entries = script.hold_messages(move |envelope| carries_entry(envelope, version));
    let acks = script.copy_messages(match_kind(MessageKind::Ack));
    let token = script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(1));
    script.deliver_held(|held| initial_members[7..].contains(&held.to));
    for entry in script.take_held(|held| held.to == winner) {
        script.deliver(Envelope { to: loser, ..entry.clone() });
        script.deliver(entry);
    }
    script.run_for(Duration::from_millis(1));
    script.release(acks);
    script.run_for(Duration::from_millis(100));
    assert_eq!(script.count_holders(version), 7);
    assert_eq!(script.get_status(winner).last, version);
    assert!(!script.is_committed(writer, token));

    script.release(entries);
    script.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
    script.kill(loser);
    script.resume_service(Written(V2));
}

/// ROTE returns to its initial state when every platform is reset.
#[test]
fn thirteen_blank_enclaves_refuse_instead_of_serving_empty_sectors() {
    for is_real_array_alive in [false, true] {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.kill(writer);
        script.isolate(&initial_members);
        if !is_real_array_alive {
            initial_members.iter().for_each(|&initial_member| script.kill(initial_member));
        }
        let blanks = Vec::from_iter((0..SLOT_COUNT).map(|slot| script.start_member(0, slot)));
        let successor = script.begin_attach(0);
        assert_eq!(script.read(successor, SECTOR), Unavailable);
        assert!(!script.is_attached(successor));
        assert!(blanks.iter().all(|&blank| script.get_status(blank).role == Role::Blank));
        assert!(script.iter_events(successor).any(|event| {
            matches!(event, ArrayEvent::Availability(Err(cause)) if cause.is_lost() && (cause.members.voters.len(), cause.members.blank.len()) == (0, 13))
        }));

        // A second creation gives a working array, but with another id, to which its sessions are bound.
        let twin = script.create_array(SECTOR_COUNT);
        let twin_writer = script.attach(twin);
        script.write(twin_writer, SECTOR, V2);
        for (slot, member) in script.get_members(twin).into_iter().enumerate() {
            script.set_sender_route(successor, slot, member);
        }
        assert_eq!(script.read(successor, SECTOR), Unavailable);

        if is_real_array_alive {
            blanks.into_iter().chain([successor]).for_each(|node| script.kill(node));
            initial_members
                .iter()
                .enumerate()
                .for_each(|(slot, &initial_member)| script.set_route(0, slot, initial_member));
            script.resume_service(Written(V1));
        }
    }
}

fn find_proposed_record(script: &Script, proposer: NodeId) -> Option<Arc<Record>> {
    script.iter_held().find_map(|held| match &held.message.body {
        Body::Accept { record, .. } if held.from == proposer => Some(record.clone()),
        _ => None,
    })
}

/// CCF tallied votes over the union of two configurations.
#[test]
fn overlapping_replacements_leave_one_membership_history() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let old_record = script.get_record(0).clone();
    let proposers = [initial_members[2], initial_members[12]];
    script.drop_messages(move |envelope| {
        let is_other_proposer =
            envelope.get_kind() == MessageKind::Probe && !proposers.contains(&envelope.from);
        is_other_proposer || proposers.iter().all(|&proposer| envelope.involves_any(&[proposer]))
    });
    script.hold_messages(match_kind(MessageKind::Accept));
    let mut joiners = Vec::new();
    let mut proposals = Vec::new();
    for (slot, proposer) in proposers.into_iter().enumerate() {
        // Each proposer knows of one joiner, and still hears the member that the other one replaces.
        let joiner = script.start_member(0, slot);
        let replaced = initial_members[slot];
        script.drop_messages(move |envelope| {
            (envelope.from == joiner && envelope.to != proposer)
                || (envelope.from, envelope.to) == (replaced, proposer)
        });
        if let Some(&earlier_proposer) = proposers[..slot].first() {
            script.set_clock_frozen(earlier_proposer, true);
        }
        // The first proposal seals everyone, so the second proposer waits for its own reason.
        let early = script.drop_messages(move |envelope| envelope.from == proposers[1] && slot == 0);
        script.wait_until_held("the proposer sends its record", |held| held.from == proposer);
        script.remove_rule(early);
        proposals.push(find_proposed_record(&script, proposer).unwrap());
        joiners.push(joiner);
    }
    for (index, proposal) in proposals.iter().enumerate() {
        let is_listed = |joiner: &NodeId| proposal.find_slot(joiner.get_key()).is_some();
        assert_eq!(Vec::from_iter(joiners.iter().map(is_listed)), [index == 0, index == 1]);
    }

    // With its joiner, the first side has 8 members of its own proposal's list.
    let first_side = [&initial_members[1..8], &joiners[..1]].concat();
    script.isolate(&first_side);
    script.set_clock_frozen(proposers[0], false);
    script.deliver_held(|held| first_side.contains(&held.from) == first_side.contains(&held.to));
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_record(0), &old_record);

    initial_members[..2].iter().for_each(|&replaced| script.kill(replaced));
    script.heal();
    script.wait_until("a record is decided", |cluster| cluster.get_record(0) != &old_record);
    assert!(proposals.contains(script.get_record(0)));
    joiners.into_iter().for_each(|joiner| script.wait_until_role(joiner, Role::Voter));
    script.resume_service(Written(V1));
}

/// CCF retired a node before the others knew that its retirement had committed.
#[test]
fn service_resumes_after_a_handover_that_half_the_array_missed() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.write(writer, SECTOR, V2);
    let uninformed = initial_members[7..].to_vec();
    script.drop_messages(move |envelope| {
        envelope.get_kind() == MessageKind::Record && uninformed.contains(&envelope.to)
    });
    let old_member = initial_members[0];
    script.drop_messages(move |envelope| envelope.from == old_member);
    let replacement = script.start_member(0, 0);
    script.wait_until_role(replacement, Role::Refilling);
    assert_eq!(script.get_status(old_member).role, Role::Retired);

    // The first of the two is the proposer.
    [writer, initial_members[1], initial_members[2]].into_iter().for_each(|node| script.kill(node));
    script.run_for(SETTLING_TIME);
    assert!(
        initial_members[7..].iter().all(|&node| script
            .get_status(node)
            .record
            .find_slot(old_member.get_key())
            .is_some())
    );
    assert_eq!(script.get_status(replacement).role, Role::Refilling);

    script.heal();
    let successor = script.attach(0);
    assert_eq!(script.read(successor, SECTOR), Written(V2));
    script.wait_until_role(replacement, Role::Voter);
    script.resume_service(Written(V2));
}

/// A blank enclave knows only the genesis's `min_release`, and would pass the record on to the voters.
#[test]
fn a_blank_enclave_and_a_new_signer_ignore_a_record_that_retires_its_sender() {
    let mut script = Script::start();
    let (from, blank) =
        (script.start_clone(0, 0, FIRST_RELEASE), script.start_clone(0, 1, FIRST_RELEASE + 1));
    let (writer, segment) = (script.begin_attach(0), Segment(9));
    let record = Record { segment, min_release: FIRST_RELEASE + 1, ..Record::clone(script.get_record(0)) };
    for to in [blank, writer] {
        let message = Message { segment, body: Body::Record(record.clone().into()) };
        script.deliver(Envelope { from, to, message });
    }
    assert_eq!(script.get_status(blank).record.segment, Segment(0));
    script.wait_until("the signer attaches", |cluster| cluster.is_attached(writer));
}

#[test]
fn a_successor_at_the_candidate_cap_does_not_exclude_a_standby() {
    let mut script = Script::start_with(|config| config.member.limits.candidates = 1);
    script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
    script.run_for(SETTLING_TIME);
    script.initial_members.clone()[10..].iter().for_each(|&member| script.kill(member));
    let standby = script.start_candidate(0, 12, FIRST_RELEASE, PrefillKind::Standby);
    script.wait_until_role(standby, Role::Voter);
}

#[test]
fn a_voter_that_has_accepted_a_ballot_without_its_prepare_accepts_no_lower_one() {
    let mut script = Script::start();
    let voter = script.initial_members[12];
    let accepts = script.hold_messages(match_kind(MessageKind::Accept));
    script.drop_messages(move |sent| match sent.get_kind() {
        MessageKind::Prepare | MessageKind::Level => sent.to == voter,
        kind => kind == MessageKind::Probe && sent.from == voter,
    });
    script.begin_attach(0);
    script.run_for(SETTLING_TIME);
    let get_ballot = |sent: &Envelope| match sent.message.body {
        Body::Accept { ballot, .. } | Body::Accepted { ballot } => Some(ballot),
        _ => None,
    };
    let mut requests = script.remove_rule(accepts);
    requests.retain(|sent| sent.to == voter);
    requests.sort_by_key(get_ballot);
    let (higher, lower) = (requests.pop().unwrap(), requests.remove(0));
    assert!(get_ballot(&lower) < get_ballot(&higher));

    let answers =
        script.hold_messages(move |sent| sent.from == voter && sent.get_kind() == MessageKind::Accepted);
    let expected = [get_ballot(&higher)];
    script.deliver(higher);
    script.deliver(lower);
    script.run_for(Duration::from_millis(1));
    assert_eq!(Vec::from_iter(script.remove_rule(answers).iter().map(get_ballot)), expected);
}
