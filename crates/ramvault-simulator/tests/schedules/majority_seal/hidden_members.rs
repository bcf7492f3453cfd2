//! The host only claims the exits, and keeps those members for another signer.

use ramvault_protocol::{ArrayId, Lifecycle, VolumeId};

use super::*;

/// Cuts off six members together with `signer`, and has a majority seal replace them.
fn hide_six_members(script: &mut Script, signer: NodeId) {
    let hidden = script.initial_members[..6].to_vec();
    script.isolate(&[&hidden[..], &[signer]].concat());
    hidden.iter().enumerate().for_each(|(slot, &member)| script.set_sender_route(signer, slot, member));
    claim_exits(script, &hidden);
    script.order_recovery(0, &hidden);
    wait_until_recovered(script);
    assert!(hidden.iter().all(|&member| !script.get_status(member).is_sealed && script.is_alive(member)));
}

#[test]
fn six_hidden_members_do_not_serve_the_old_writer_and_exit_when_they_return() {
    for mut script in [start_cache_array(), Script::start_with_all_spares()] {
        let (old_writer, initial_members) = (script.writer, script.initial_members.clone());
        hide_six_members(&mut script, old_writer);
        let writer = script.attach(0);
        script.write(writer, SECTOR, V2);
        let (confirmation, read) = (script.begin_confirm(old_writer), script.begin_read(old_writer, SECTOR));
        let write = script.begin_write(old_writer, SECTOR, V3);
        script.run_for(SETTLING_TIME);
        script.heal();
        script.wait_until("the old writer is fenced and the hidden members exit", |cluster| {
            cluster.is_fenced(old_writer)
                && initial_members[..6].iter().all(|&member| !cluster.is_alive(member))
        });
        assert!(!script.is_confirmed(old_writer, confirmation) && !script.is_committed(old_writer, write));
        assert_ne!(script.get_read_value(old_writer, read), Some(Written(V1)));
        assert_eq!(script.read(writer, SECTOR), Written(V2));
    }
}

#[test]
fn six_hidden_members_do_not_prove_their_lifecycle() {
    let mut script = start_cache_array();
    let (owner, signer) = (script.writer, script.start_writer(0));
    hide_six_members(&mut script, signer);
    let lifecycle = Lifecycle::Retired { successor: Some(VolumeId(ArrayId([1; 32]))) };
    script.submit(owner, ArrayCommand::ChangeLifecycle(lifecycle));
    script.wait_until("the array retires", |cluster| cluster.get_record(0).lifecycle == lifecycle);
    // The signer asks to attach only once it has a read quorum, so the hidden members get its request directly.
    script.submit(signer, ArrayCommand::AttachInLifecycle { epoch: 2, lifecycle });
    script.run_for(Duration::from_secs(1));
    for &from in &script.initial_members.clone()[..6] {
        let message = ramvault_protocol::Message {
            segment: script.get_status(from).record.segment,
            body: Body::WrongLifecycle,
        };
        script.deliver(Envelope { from, to: signer, message });
    }
    let is_refusal = |event: &ArrayEvent| matches!(event, ArrayEvent::WrongLifecycle(_));
    assert!(!script.iter_events(signer).any(is_refusal), "six members have proven an old lifecycle");
    script.heal();
    script.wait_until("the signer attaches", |cluster| cluster.is_attached(signer));
}

#[test]
fn members_that_return_before_the_accept_restore_a_forced_write() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.restrict_writer(writer, &initial_members[..10]);
    let catch_up = script.drop_messages(match_kind(MessageKind::CatchUp));
    script.write(writer, SECTOR, V2);
    script.kill(writer);
    let partition = script.isolate(&initial_members[..6]);
    script.remove_rule(catch_up);
    let level = script.drop_messages(match_kind(MessageKind::Leveled));
    script.order_recovery(0, &initial_members[..6]);
    let version = script.get_commit(0);
    script.wait_until("the level is forced", |cluster| {
        initial_members[10..].iter().all(|&member| cluster.get_status(member).last == version)
    });
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    script.remove_rule(level);
    script.wait_until_at_rest();
    assert!(!has_majority_sealed(&script));
    script.resume_service(Written(V2));
}

#[test]
fn a_read_quorum_with_returned_members_adopts_an_accepted_majority_record() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.orphan_write(writer, V2, &initial_members[6..10]);
    let partition = script.isolate(&initial_members[..6]);
    let accepts = script.hold_messages(match_kind(MessageKind::Accepted));
    claim_exits(&mut script, &initial_members[..6]);
    script.wait_until("all survivors accept", |cluster| cluster.iter_held().count() >= 6);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    assert!(script.sum_counter(|counters| counters.adopted_records) > 0);
    script.remove_rule(accepts);
    check_recovery(script, Corrupt);
}

#[test]
fn a_forced_write_that_has_committed_hides_no_later_entry() {
    let mut script = Script::start_with(|config| config.writer.late_member_margin = 0);
    let (writer, members) = (script.writer, script.initial_members.clone());
    let (forced_version, returning_member) = (script.get_next_version(), members[9]);
    // The first write has no spares, and the second has enough for nine members to decode it.
    script.drop_messages(match_kind(MessageKind::CatchUp));
    let late_members = members[10..].to_vec();
    let acknowledgments =
        script.hold_messages(move |sent| sent.to == writer && late_members.contains(&sent.from));
    let token = script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(1));
    script.drop_messages(move |envelope| carries_entry(envelope, forced_version));
    script.run_for(Duration::from_millis(300));
    script.drop_messages(move |envelope| envelope.to == writer);
    script.begin_write(writer, SECTOR + 1, V3);
    script.run_for(Duration::from_millis(1));
    // Only the returning member learns that the first write has committed.
    script.restrict_writer(writer, &[returning_member]);
    let held = script.remove_rule(acknowledgments).into_iter();
    held.filter(|sent| !is_acknowledgment(sent, forced_version.next())).for_each(|sent| script.deliver(sent));
    assert!(script.is_committed(writer, token));
    script.wait_until("the notice arrives", |cluster| {
        cluster.get_status(returning_member).commit == forced_version
    });
    script.kill(writer);
    members[10..].iter().for_each(|&member| script.kill(member));
    script.heal();

    let partition = script.isolate(&[returning_member]);
    let level = script.drop_messages(match_kind(MessageKind::Leveled));
    script.order_recovery(0, &members[9..]);
    script.wait_until("nine members force the first write", |cluster| {
        members[..9].iter().all(|&member| cluster.get_status(member).counters.late_spares > 0)
    });
    script.run_for(SETTLING_TIME);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    script.remove_rule(level);
    let successor = script.begin_attach(0);
    let is_attached = script.run_until(Duration::from_secs(60), |cluster| cluster.is_attached(successor));
    assert!(is_attached, "10 voters answer, but the signer has not attached");
    assert_eq!([SECTOR, SECTOR + 1].map(|sector| script.read(successor, sector)), [Written(V2), Written(V3)]);
}

#[test]
fn a_forced_write_above_the_next_start_does_not_block_the_level() {
    let mut script = Script::start_with(|config| config.writer.late_member_margin = 0);
    script.wait_until_at_rest();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (kept_version, returning_member) = (script.get_next_version(), initial_members[9]);
    let rolled_back_version = kept_version.next();
    script.restrict_writer(writer, &initial_members[..10]);
    script.drop_messages(move |envelope| {
        envelope.to == writer
            || (envelope.to == returning_member && carries_entry(envelope, rolled_back_version))
    });
    for value in [V2, V3] {
        script.begin_write(writer, SECTOR, value);
        script.run_for(Duration::from_millis(1));
    }
    assert_eq!([kept_version, rolled_back_version].map(|version| script.count_holders(version)), [10, 9]);
    script.kill(writer);
    initial_members[10..].iter().for_each(|&member| script.kill(member));
    let partition = script.isolate(&[returning_member]);
    let level = script.drop_messages(match_kind(MessageKind::Leveled));
    script.order_recovery(0, &initial_members[9..]);
    script.wait_until("nine members force both writes", |cluster| {
        let count_forced = |&member: &NodeId| cluster.get_status(member).counters.late_spares;
        initial_members[..9].iter().all(|member| count_forced(member) == 2)
    });
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    script.remove_rule(level);
    let successor = script.begin_attach(0);
    script.run_for(Duration::from_secs(60));
    assert!(script.is_attached(successor), "10 voters answer, but the signer has not attached");
    assert!(!has_majority_sealed(&script));
    assert_eq!(script.read(successor, SECTOR), Written(V2));
}
