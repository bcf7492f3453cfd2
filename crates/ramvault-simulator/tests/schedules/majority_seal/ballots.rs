//! Crashes and competing requests during a majority seal.

use ramvault_protocol::SlotSet;

use super::*;

#[test]
fn a_second_majority_seal_follows_an_adopted_record() {
    let mut script = start_cache_array();
    let accepts = script.hold_messages(match_kind(MessageKind::Accepted));
    let writer = script.begin_attach(0);
    script.wait_until_held("a member accepts", |_| true);
    script.kill(writer);
    restart_members(&mut script, 0..6);
    let segment = script.get_record(0).segment;
    script.remove_rule(accepts);
    wait_until_recovered(&mut script);
    assert!(script.get_record(0).is_owner(writer.get_key()));
    assert_eq!(script.get_record(0).majority_segment, segment.next().next());
    check_recovery(script, Written(V1));
}

#[test]
fn the_proposer_and_a_joiner_may_exit_in_any_phase() {
    use MessageKind::*;
    for kind in [Promise, Leveled, Accepted, Record] {
        let mut script = start_cache_array();
        let (writer, initial_members, segment) =
            (script.writer, script.initial_members.clone(), script.get_record(0).segment);
        script.orphan_write(writer, V2, &initial_members[..12]);
        let phase = script.hold_messages(move |envelope| match &envelope.message.body {
            Body::Record(record) => kind == Record && record.segment > segment,
            _ => envelope.get_kind() == kind,
        });
        restart_members(&mut script, 0..4);
        script.wait_until_held("the phase begins", |_| true);
        let first = script.remove_rule(phase).remove(0);
        let proposer = if kind == Record { first.from } else { first.to };
        script.isolate(&[proposer]);
        let slot = script.get_slot(proposer).unwrap().index();
        script.restart_member(0, slot);
        script.restart_member(0, 0);
        wait_until_recovered(&mut script);
        check_recovery(script, Written(V2));
    }
}

#[test]
fn a_minority_of_answers_ends_no_phase() {
    for kind in [MessageKind::Promise, MessageKind::Leveled, MessageKind::Accepted] {
        let mut script = start_cache_array();
        let mute_member = script.initial_members[12];
        script.set_clock_frozen(mute_member, true);
        script.hold_messages(move |envelope| envelope.from == mute_member && envelope.get_kind() == kind);
        restart_members(&mut script, 0..6);
        script.wait_until_held("the phase begins", |_| true);
        script.run_for(SETTLING_TIME);
        assert!(!has_majority_sealed(&script), "{kind:?}");
        script.set_clock_frozen(mute_member, false);
        check_recovery(script, Written(V1));
    }
}

#[test]
fn a_majority_seal_grants_no_attach_and_no_leave() {
    let mut script = start_cache_array();
    let (owner, survivors) = (script.get_record(0).owner, script.initial_members[4..].to_vec());
    let probes = script.hold_messages(match_kind(MessageKind::Probe));
    let successor = script.begin_attach(0);
    script.wait_until_held("a member has the attach request", |_| true);
    restart_members(&mut script, 0..4);
    script.remove_rule(probes);
    for _ in 0..3_000 {
        if !has_majority_sealed(&script) {
            survivors.iter().for_each(|&member| script.request_leave(member, 3, SlotSet::default()));
            _ = script.run_until(Duration::from_millis(10), has_majority_sealed);
        }
    }
    let record = script.get_record(0);
    assert!(record.is_from_majority_seal());
    assert_eq!((record.owner, record.iter_members().count()), (owner, SLOT_COUNT));
    script.wait_until("the successor attaches", |cluster| cluster.is_attached(successor));
    assert_eq!(script.read(successor, SECTOR), Written(V1));
}

#[test]
fn a_successor_of_a_survivor_takes_its_slot_after_the_recovery() {
    let mut script = start_cache_array();
    let incumbent = script.initial_members[12];
    let successor = start_ready_successor(&mut script, 12);
    restart_members(&mut script, 0..6);
    wait_until_recovered(&mut script);
    script.request_handover(incumbent, 2);
    script.wait_until_role(successor, Role::Voter);
    script.set_route(0, 12, successor);
    check_recovery(script, Written(V1));
}

/// A candidate with shards sends no `Join`, and its swap needs a read quorum.
#[test]
fn exits_that_only_candidates_know_permit_the_seal() {
    for candidate_count in [1, 4] {
        let mut script = start_cache_array();
        let initial_members = script.initial_members.clone();
        let successors =
            Vec::from_iter((0..candidate_count).map(|slot| start_ready_successor(&mut script, slot)));
        restart_members(&mut script, candidate_count..4);
        for (&successor, &incumbent) in successors.iter().zip(&initial_members) {
            script.kill(incumbent);
            script.set_exited_members(successor, &[incumbent]);
            script.set_dead_members(successor, &[incumbent], PrefillKind::Successor);
        }
        script.wait_until("the seal ends", has_majority_sealed);
        restart_members(&mut script, 0..candidate_count);
        check_recovery(script, Written(V1));
    }
}

/// If the incumbent had exited, the old segment would have 6 voters, and no live member would know the next.
#[test]
fn a_swap_survives_the_exit_of_six_members_that_know_its_record() {
    let mut script = start_cache_array();
    let (initial_members, segment) = (script.initial_members.clone(), script.get_record(0).segment);
    let (incumbent, informed) = (initial_members[12], initial_members[..6].to_vec());
    let outage = script.isolate(&[incumbent]);
    initial_members[6..].iter().for_each(|&member| {
        script.drop_messages(move |envelope| {
            envelope.from == member && envelope.get_kind() == MessageKind::Probe
        });
    });
    let receivers = [&informed[..], &[incumbent]].concat();
    script.drop_messages(move |envelope| {
        matches!(&envelope.message.body, Body::Record(record) if record.segment > segment)
            && !receivers.contains(&envelope.to)
    });
    let standby = script.start_candidate(0, 12, FIRST_RELEASE, PrefillKind::Standby);
    script.wait_until("the swap is decided", |cluster| cluster.get_record(0).segment > segment);
    script.run_for(Duration::from_millis(5));
    script.remove_rule(outage);
    let record = script.get_record(0).clone();
    for &from in &informed {
        let message =
            ramvault_protocol::Message { segment: record.segment, body: Body::Record(record.clone()) };
        script.deliver(Envelope { from, to: incumbent, message });
    }
    assert_eq!(script.get_status(incumbent).role, Role::Voter);
    restart_members(&mut script, 0..6);
    script.set_route(0, 12, standby);
    check_recovery(script, Written(V1));
}

/// The named member returns with the seventh shard, and no record removes the three dead ones.
#[test]
fn a_write_that_an_abandoned_ballot_has_forced_is_decoded_for_the_next_level() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let version = script.orphan_write(writer, V2, &initial_members[..10]);
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    let outage = script.isolate(&initial_members[3..4]);
    let levels = script.drop_messages(match_kind(MessageKind::Leveled));
    script.order_recovery(0, &initial_members[..4]);
    script.wait_until("the level is forced", |cluster| {
        initial_members[10..].iter().all(|&member| cluster.get_status(member).last == version)
    });
    script.remove_rule(outage);
    script.run_for(Duration::from_secs(1));
    script.remove_rule(levels);
    let writer = script.attach(0);
    assert!(!has_majority_sealed(&script));
    assert_eq!(script.read(writer, SECTOR), Written(V2));
    script.resume_service(Written(V2));
}
