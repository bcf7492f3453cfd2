//! A deleted or rolled-back value leaves no shard behind.

use std::collections::BTreeMap;
use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{CellLayout, PrefillKind, PrefillStage, Role};
use ramvault_simulator::ReadValue::{Discarded, Written};
use ramvault_simulator::{Cluster, Corruption, FIRST_RELEASE, MessageKind, NodeId};

use crate::script::*;

/// Returns the current members that have any of `shards` in a cell, valid or not, or in a buffer.
fn find_holders(script: &mut Script, shards: &BTreeMap<usize, Vec<u8>>) -> Vec<NodeId> {
    let mut members = script.get_members(0);
    members.retain(|&node| {
        let cell = script.copy_cell(node, SECTOR);
        let held = list_shards(script, node).into_iter().filter_map(|held| held.bytes);
        held.chain([&cell[CellLayout::HEADER_BYTES..]])
            .any(|bytes| shards.values().any(|shard| shard == bytes))
    });
    members
}

/// Signal's SVR2 left old keys behind when rows moved.
#[test]
fn a_deleted_marker_does_not_return_by_replay_or_refill() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let recording = script.copy_messages(|_| true);
    script.write(writer, SECTOR, V2);
    let committed_version = script.get_commit(0);
    // This puts refill traffic with the marker on record.
    script.cycle_member(12);
    let orphan_version = script.orphan_write(writer, V2, &initial_members[..4]);
    let history = script.remove_rule(recording);
    let committed = extract_shards(&script, &history, SECTOR, committed_version);
    let orphaned = extract_shards(&script, &history, SECTOR, orphan_version);
    assert_eq!(find_holders(&mut script, &committed).len(), SLOT_COUNT);
    assert_eq!(find_holders(&mut script, &orphaned), initial_members[..4]);

    // This joiner's held refill replies have the marker too.
    let (_, refill) = script.pause_refill(11, 0);
    script.run_for(std::time::Duration::from_millis(10));
    let successor = script.attach(0);
    script.begin_batch(successor, &[(SECTOR, None)]);
    script.wait_until_stable(successor);
    let assert_erased = |script: &mut Script| {
        assert_eq!(find_holders(script, &committed), []);
        assert_eq!(find_holders(script, &orphaned), []);
    };
    assert_erased(&mut script);
    for envelope in script.remove_rule(refill).into_iter().chain(history) {
        script.deliver(envelope);
    }
    assert_erased(&mut script);
    script.cycle_member(0);
    script.wait_until_at_rest();
    assert_erased(&mut script);
    script.resume_service(Discarded);
}

/// MinIO 3768 and RustFS 5692: a node that was absent during a delete kept the object.
#[test]
fn erasure_waits_for_a_member_that_missed_the_discard() {
    let mut script = Script::start_with(|config| config.writer.tail_limit = 0);
    let (writer, absent, version) = (script.writer, script.initial_members[0], script.get_next_version());
    let recording = script.copy_messages(move |envelope| carries_entry(envelope, version));
    script.write(writer, SECTOR, V2);
    script.wait_until_at_rest();
    let writes = script.remove_rule(recording);
    let key_shards = extract_shards(&script, &writes, SECTOR, version);

    let partition = script.isolate(&[absent]);
    script.begin_batch(writer, &[(SECTOR, None)]);
    let erasure = script.begin_wait_stable(writer);
    script.run_for(SETTLING_TIME);
    assert_eq!(find_holders(&mut script, &key_shards), [absent]);
    assert!(!script.is_stable(writer, erasure));

    script.remove_rule(partition);
    assert_eq!(script.read(writer, SECTOR), Discarded);
    script.wait_until("the erasure completes", |cluster| cluster.is_stable(writer, erasure));
    assert_eq!(find_holders(&mut script, &key_shards), []);
    script.resume_service(Discarded);
}

/// Discards `SECTOR`, and stops `member` from learning `stable` once it has applied the discard.
fn discard_and_isolate(script: &mut Script, member: NodeId) {
    let (writer, version) = (script.writer, script.get_next_version());
    script.begin_batch(writer, &[(SECTOR, None)]);
    script.heal();
    script.wait_until_stable(writer);
    script.isolate(&[member]);
    assert!(script.get_status(member).stable < version);
}

fn count_sector_shards(script: &Script, member: NodeId) -> usize {
    list_shards(script, member).iter().filter(|held| held.sector.0 == SECTOR && held.bytes.is_some()).count()
}

#[test]
fn a_discard_erases_the_spare_of_a_cell_whose_version_was_changed() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.isolate(&initial_members[12..]);
    script.write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    assert_eq!(count_sector_shards(&script, initial_members[0]), 2);
    script.corrupt(initial_members[0], SECTOR, Corruption::FlipBit(8 * CellLayout::VERSION.start + 40));
    discard_and_isolate(&mut script, initial_members[0]);
    assert_eq!(count_sector_shards(&script, initial_members[0]), 0);
}

#[test]
fn a_late_write_erases_a_damaged_cell_that_it_cannot_replace() {
    let mut script = Script::start();
    let (writer, member) = (script.writer, script.initial_members[0]);
    let old_shard = script.copy_cell(member, SECTOR).split_off(CellLayout::HEADER_BYTES + 1);
    script.deliver_late_write_over_damage(member);
    script.wait_until_stable(writer);
    assert_eq!(script.get_status(member).damaged_count, 1);
    assert!(!script.copy_cell(member, SECTOR).ends_with(&old_shard), "the table has the old shard");
}

/// The member decodes a range for a joiner, so the discard does not cancel its gather.
#[test]
fn a_member_with_a_damaged_cell_buffers_no_old_shard_of_a_delayed_answer() {
    let mut script = Script::start();
    let (writer, geometry) = (script.writer, script.get_config().geometry);
    script.hold_messages(move |envelope| {
        matches!(&envelope.message.body, Body::FetchReply { shards, .. } if shards.iter(geometry).any(|write| write.sector.0 == SECTOR))
    });
    script.restart_member(0, 12);
    script.wait_until_held("a source answers the decoder", |_| true);
    let decoder = script.iter_held().next().unwrap().to;
    script.begin_batch(writer, &[(SECTOR, None)]);
    script.wait_until_stable(writer);
    script.corrupt(decoder, SECTOR, Corruption::FlipBit(SHARD_BIT));
    let answer = script.take_held(|held| held.to == decoder).swap_remove(0);
    script.deliver(answer);
    assert_eq!(count_sector_shards(&script, decoder), 0);
}

/// Open bug: journal/bugs/shards-outlive-erasure-outside-the-members.md.
#[test]
#[should_panic(expected = "the replaced member still has a shard")]
fn erasure_covers_a_replaced_member_that_is_cut_off() {
    let mut script = Script::start();
    let (writer, replaced) = (script.writer, script.initial_members[0]);
    script.isolate(&[replaced]);
    let joiner = script.start_member(0, 0);
    script.wait_until_role(joiner, ramvault_protocol::Role::Voter);
    script.begin_batch(writer, &[(SECTOR, None)]);
    script.wait_until_stable(writer);
    assert_eq!(count_sector_shards(&script, replaced), 0, "the replaced member still has a shard");
}

/// Cuts the last initial member from 6 of its 12 peers, and returns a standby for its slot.
fn start_standby_beside_partial_partition() -> (Script, NodeId) {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    script.drop_messages(move |envelope| {
        envelope.involves_any(&initial_members[12..]) && envelope.involves_any(&initial_members[..6])
    });
    let standby = script.start_candidate(0, 12, FIRST_RELEASE, PrefillKind::Standby);
    script.run_for(SETTLING_TIME);
    (script, standby)
}

#[test]
fn a_standby_that_too_few_voters_accept_does_not_block_erasure() {
    let (mut script, standby) = start_standby_beside_partial_partition();
    let status = script.get_prefill_status(standby).unwrap();
    assert_eq!((status.stage, status.refusing_voters.len()), (PrefillStage::Waiting, 6));
    let (writer, incumbent) = (script.writer, script.initial_members[12]);
    script.write(writer, SECTOR, V2);
    script.wait_until_stable(writer);
    script.kill(incumbent);
    script.wait_until_role(standby, Role::Voter);
}

/// See journal/bugs/partly-connected-member-is-not-healed.md.
#[test]
#[should_panic(expected = "the standby has not replaced the member")]
fn a_member_that_reaches_half_of_its_peers_is_replaced() {
    let (mut script, standby) = start_standby_beside_partial_partition();
    let writer = script.writer;
    script.write(writer, SECTOR, V2);
    script.run_for(std::time::Duration::from_secs(120));
    assert_eq!(script.get_members(0)[12], standby, "the standby has not replaced the member");
}

#[test]
fn a_write_erases_the_old_shard_in_a_partly_decoded_range() {
    let mut script = Script::start_with(|config| {
        (config.member.limits.min_range_count, config.member.limits.decode_step_sectors) = (1, 1)
    });
    let (writer, decoder) = (script.writer, script.initial_members[1]);
    let has_joiner_shard = |cluster: &Cluster| {
        let shards = list_shards(cluster, decoder);
        shards.iter().any(|held| (held.sector.0, held.shard_index) == (SECTOR, 0) && held.bytes.is_some())
    };
    let replies = script.hold_messages(move |envelope| {
        envelope.to == decoder && envelope.get_kind() == MessageKind::FetchReply
    });
    script.restart_member(0, 0);
    script.wait_until("the sources answer", |cluster| cluster.iter_held().count() >= 9);
    script.hold_messages(move |envelope| envelope.from == writer && envelope.to == decoder);
    script.write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(30));
    script.release(replies);
    script.wait_until("the decoder has the joiner's shard", has_joiner_shard);
    script.deliver_held(|_| true);
    assert_eq!(script.get_status(decoder).commit, script.get_commit(0));
    assert!(!has_joiner_shard(&script));
    script.resume_service(Written(V2));
}

#[test]
fn erasure_waits_until_a_queued_reply_is_sent_or_wiped() {
    for is_sent in [true, false] {
        let mut script = Script::start();
        let (writer, member, reply_version) =
            (script.writer, script.initial_members[5], Some(script.get_commit(0)));
        assert!(!script.set_queued_version(member, reply_version));
        let token = script.begin_batch(writer, &[(SECTOR, None)]);
        for _ in 0..3 {
            script.run_for(Duration::from_secs(1));
            assert!(!script.set_queued_version(member, reply_version));
        }
        assert!(script.is_committed(writer, token));
        assert_eq!(Some(script.get_status(script.initial_members[0]).stable), reply_version);
        script.run_for(Duration::from_secs(1));
        assert_eq!(script.set_queued_version(member, reply_version.filter(|_| !is_sent)), !is_sent);
        script.wait_until_stable(writer);
    }
}
