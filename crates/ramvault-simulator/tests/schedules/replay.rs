//! A recorded message has no effect outside the request, segment and content that it was sent for.

use std::time::Duration;

use ramvault_protocol::Role;
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Envelope, FIRST_RELEASE, MessageKind, NodeId};

use crate::script::*;

/// Returns everything durable that a member has.
fn capture_state(script: &mut Script, node: NodeId) -> impl PartialEq + std::fmt::Debug + use<> {
    let cells = Vec::from_iter((0..SECTOR_COUNT).map(|sector| script.copy_cell(node, sector)));
    let status = script.get_status(node);
    (status.role, status.is_sealed, status.commit, status.last, status.provisional_count, cells)
}

/// Sends every command to every current member, and asserts that it changes nothing there.
fn replay_commands(script: &mut Script, commands: &[Envelope]) {
    for member in script.get_members(0) {
        let (record, state) = (script.get_status(member).record, capture_state(script, member));
        commands.iter().for_each(|command| script.deliver(Envelope { to: member, ..command.clone() }));
        script.request_min_release(member, FIRST_RELEASE - 1);
        script.request_min_release(member, FIRST_RELEASE + 1);
        assert_eq!((script.get_status(member).record, capture_state(script, member)), (record, state));
    }
}

/// Signal's SVR2 reported an error for a repeated create command, and replaced its state anyway.
#[test]
fn replayed_attach_and_join_commands_change_nothing_in_any_state() {
    let mut script = Script::start();
    let recording = script
        .copy_messages(|envelope| matches!(envelope.get_kind(), MessageKind::Attach | MessageKind::Join));
    for _ in 0..2 {
        script.attach(0);
        script.cycle_member(1);
    }
    let commands = script.remove_rule(recording);
    assert!(
        commands.iter().any(match_kind(MessageKind::Attach))
            && commands.iter().any(match_kind(MessageKind::Join))
    );
    script.wait_until_at_rest();
    let record = script.get_record(0).clone();
    replay_commands(&mut script, &commands);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_record(0), &record);

    // Now one member is refilling, one is blank and the others are sealed.
    let (refilling, _) = script.pause_refill(2, SECTOR_COUNT / 2);
    let accepts = script.hold_messages(match_kind(MessageKind::Accept));
    let blank = script.restart_member(0, 3);
    script.wait_until_held("the seal reaches its last phase", match_kind(MessageKind::Accept));
    assert_eq!([refilling, blank].map(|node| script.get_status(node).role), [Role::Refilling, Role::Blank]);
    assert!(script.get_status(script.initial_members[12]).is_sealed);
    replay_commands(&mut script, &commands);
    script.release(accepts);
    script.run_for(SETTLING_TIME);
    let later = script.get_record(0);
    assert_eq!(
        (later.owner, later.slots[1], later.min_release),
        (record.owner, record.slots[1], FIRST_RELEASE)
    );
    script.resume_service(Written(V1));
}

/// CCF: a rejection advanced the commit index, a stale one truncated committed entries, and an
/// acknowledgment covered too much.
#[test]
fn replies_of_an_earlier_epoch_do_not_count_for_other_data_with_the_same_version() {
    let mut script = Script::start();
    let (writer, initial_members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    let recording = script.copy_messages(|_| true);
    script.restrict_writer(writer, &initial_members[..4]);
    script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(1));
    // Lost promises make several proposers compete, and their old requests are then rejected.
    let promises = script.drop_messages(match_kind(MessageKind::Promise));
    let successor = script.begin_attach(0);
    script.run_for(Duration::from_secs(2));
    script.begin_confirm(writer);
    let prepares =
        Vec::from_iter(script.iter_held().filter(|held| held.get_kind() == MessageKind::Prepare).cloned());
    prepares.into_iter().for_each(|prepare| script.deliver(prepare));
    script.run_for(Duration::from_millis(1));
    script.remove_rule(promises);
    script.wait_until("the successor attaches", |cluster| cluster.is_attached(successor));
    let history = script.remove_rule(recording);
    assert_eq!(script.get_next_version(), version);
    assert!(history.iter().any(|envelope| is_acknowledgment(envelope, version)));
    for kind in [MessageKind::Sealed, MessageKind::Rejected, MessageKind::Promise, MessageKind::Accepted] {
        assert!(history.iter().any(match_kind(kind)), "the history has no {kind:?}");
    }

    // Sessions would not let the host readdress a message, so this is more than it can do.
    let replay_history = |script: &mut Script| {
        for envelope in &history {
            let to = if envelope.to == writer { successor } else { envelope.to };
            script.deliver(Envelope { to, ..envelope.clone() });
        }
        script.run_for(Duration::from_millis(50));
    };
    // Four new and four old acknowledgments would be a quorum.
    let restriction = script.restrict_writer(successor, &initial_members[9..]);
    let token = script.begin_write(successor, SECTOR, V3);
    script.run_for(Duration::from_millis(1));
    replay_history(&mut script);
    assert_eq!(script.count_holders(version), 4);
    assert!(!script.is_committed(successor, token));

    script.remove_rule(restriction);
    script.wait_until("the write commits", |cluster| cluster.is_committed(successor, token));
    let segment = script.get_record(0).segment;
    replay_history(&mut script);
    assert_eq!((script.get_record(0).segment, script.read(successor, SECTOR)), (segment, Written(V3)));
    script.resume_service(Written(V3));
}

/// etcd 20418: a retry reused its request id, so an old reply satisfied it.
#[test]
fn old_read_replies_satisfy_no_later_read() {
    let mut script = Script::start();
    let writer = script.writer;
    // The host also stops the clock, in case request ids depend on it.
    script.set_clock_frozen(writer, true);
    let recording = script.copy_messages(match_kind(MessageKind::FetchReply));
    assert_eq!(script.read(writer, SECTOR), Written(V1));
    let old_replies = script.remove_rule(recording);
    assert!(old_replies.len() >= 10);
    script.write(writer, SECTOR, V2);

    for is_successor in [false, true] {
        let reader = if is_successor { script.attach(0) } else { writer };
        let new_replies = script.hold_messages(match_kind(MessageKind::FetchReply));
        let token = script.begin_read(reader, SECTOR);
        // Once for the first request, and again after its retries.
        for _ in 0..2 {
            script.run_for(Duration::from_millis(1));
            old_replies.iter().for_each(|reply| script.deliver(Envelope { to: reader, ..reply.clone() }));
            assert_eq!(script.get_read_value(reader, token), None);
            script.set_clock_frozen(reader, false);
            script.run_for(Duration::from_secs(1));
        }
        script.release(new_replies);
        script.wait_until("the read ends", |cluster| cluster.get_read_value(reader, token).is_some());
        assert_eq!(script.get_read_value(reader, token), Some(Written(V2)));
    }
    script.resume_service(Written(V2));
}

#[test]
fn a_replayed_entry_without_spares_removes_no_spare() {
    let mut script = Script::start_with(|config| config.writer.late_member_margin = 0);
    let (writer, members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    // The writer sends the spares only once slot 12 is late.
    script.isolate(&members[12..]);
    let recording = script.copy_messages(move |envelope| carries_entry(envelope, version));
    let token = script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(1));
    let first_entries = script.remove_rule(recording);
    script.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
    let count_spares = |script: &Script| {
        let shards = members.iter().flat_map(|&member| list_shards(script, member));
        shards
            .filter(|held| held.shard_index >= SLOT_COUNT && held.bytes.is_some() && held.version == version)
            .count()
    };
    let spare_count = count_spares(&script);
    assert!(spare_count > 0);
    first_entries.into_iter().filter(|sent| sent.to != members[12]).for_each(|sent| script.deliver(sent));
    assert_eq!(count_spares(&script), spare_count);
    script.resume_service(Written(V2));
}

/// Blockscape's double signature: its record of past signatures was too short.
#[test]
fn a_write_replayed_after_every_log_was_trimmed_is_rejected() {
    let mut script = Script::start();
    let (writer, initial_members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    let recording = script.copy_messages(move |envelope| carries_entry(envelope, version));
    script.write(writer, SECTOR, V2);
    let old_writes = script.remove_rule(recording);
    let last_value = V2 + script.get_config().writer.tail_limit as u64 + 1;
    (V3..=last_value).for_each(|value| script.write(writer, SECTOR, value));
    script.wait_until_at_rest();

    let duplicate_count = script.sum_counter(|counters| counters.duplicate_entries);
    replay_to_current_members(&mut script, &old_writes);
    assert_eq!(
        script.sum_counter(|counters| counters.duplicate_entries),
        duplicate_count + SLOT_COUNT as u64
    );
    // A replacement never saw the write at all.
    assert_ne!(script.cycle_member(0), initial_members[0]);
    script.wait_until_at_rest();
    replay_to_current_members(&mut script, &old_writes);
    assert_eq!(script.read(writer, SECTOR), Written(last_value));
    script.resume_service(Written(last_value));
}

/// Sends each message to the current member of its slot, and asserts that it changes nothing there.
fn replay_to_current_members(script: &mut Script, envelopes: &[Envelope]) {
    for envelope in envelopes {
        let member = script.get_members(0)[script.get_slot(envelope.to).unwrap().index()];
        let state = capture_state(script, member);
        script.deliver(Envelope { to: member, ..envelope.clone() });
        assert_eq!(capture_state(script, member), state);
    }
}
