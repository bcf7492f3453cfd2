//! An unforced level counts a member only for the shards that it really holds, and waits for no old backoff.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{PrefillKind, PrefillStage};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{ClusterConfig, Corruption, FIRST_RELEASE, MessageKind, NodeId, RuleId};

use crate::script::*;

/// Every member gets all its shards, so a write quorum of holders commits.
fn start_with_geometry(data_count: usize, parity_count: usize) -> Script {
    Script::start_with(|config| {
        config.geometry = ramvault_codec::Geometry::new(data_count, parity_count, 64).unwrap();
        config.writer.late_member_margin = SLOT_COUNT;
    })
}

fn omit_spares(config: &mut ClusterConfig) {
    config.writer.late_member_margin = 0;
}

fn corrupt_all_shards(script: &mut Script, members: &[NodeId]) {
    for &member in members {
        script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
        script.corrupt(member, SECTOR, Corruption::FlipLogBit(SHARD_BIT));
    }
}

fn drop_kind_to(script: &mut Script, kind: MessageKind, receivers: &[NodeId]) -> RuleId {
    let receivers = receivers.to_vec();
    script.drop_messages(move |envelope| envelope.get_kind() == kind && receivers.contains(&envelope.to))
}

/// Requests a second seal while `holder`, which has `V2` only as a provisional entry, is isolated.
fn seal_without_holder(mut script: Script, holder: NodeId) {
    assert_eq!(script.get_status(holder).provisional_count, 1);
    let writer = script.begin_attach(0);
    script.run_for(SETTLING_TIME);
    script.kill(writer);
    script.heal();
    script.run_for(SETTLING_TIME);
    assert!(!script.has_exceeded_limit(0));
    script.resume_service(Written(V2));
}

/// A seal commits `V2` on a write quorum. The other members then store it without shards, at the record's `start`.
fn run_undecoded_write_schedule(data_count: usize, parity_count: usize) {
    let mut script = start_with_geometry(data_count, parity_count);
    let (writer, initial_members, geometry) =
        (script.writer, script.initial_members.clone(), script.get_config().geometry);
    let (holders, laggards) = initial_members.split_at(geometry.write_quorum());
    let slow_holder = *holders.last().unwrap();
    script.orphan_write(writer, V2, holders);
    let replies = drop_kind_to(&mut script, MessageKind::CatchUpReply, laggards);
    drop_kind_to(&mut script, MessageKind::Record, &[slow_holder]);
    script.attach(0);
    script.isolate(&[slow_holder]);
    script.run_for(Duration::from_millis(10));
    corrupt_all_shards(&mut script, &holders[..geometry.loss_tolerance()]);
    script.remove_rule(replies);
    script.wait_until("the laggards store the write without shards", |cluster| {
        laggards.iter().all(|&laggard| cluster.get_status(laggard).counters.undecodable_writes > 0)
    });
    seal_without_holder(script, slow_holder);
}

#[test]
fn no_level_of_a_home_counts_an_undecoded_write_of_an_earlier_segment() {
    run_undecoded_write_schedule(10, 3);
}

#[test]
fn no_level_of_a_cache_array_counts_an_undecoded_write_of_an_earlier_segment() {
    run_undecoded_write_schedule(7, 6);
}

/// The schedule of seed 400477095 on 81c7417.
#[test]
fn no_level_of_5_slots_counts_an_undecoded_write_of_an_earlier_segment() {
    run_undecoded_write_schedule(3, 2);
}

/// The schedule of seed 400923683 on 81c7417.
#[test]
fn no_level_of_9_slots_counts_an_undecoded_write_of_an_earlier_segment() {
    run_undecoded_write_schedule(3, 6);
}

/// The schedule of seed 400645898 on 81c7417. The candidate became ready before the write, and lacks it.
#[test]
fn no_swap_removes_the_holder_of_a_write_that_others_could_not_decode() {
    let mut script = start_with_geometry(4, 1);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let (holders, laggards) = initial_members.split_at(3);
    let promise_requests = script.drop_messages(|envelope| {
        matches!(envelope.message.body, Body::PrefillReply { needs_promise: true, .. })
    });
    let partition = script.isolate(&holders[2..]);
    let candidate = script.start_candidate(0, 2, FIRST_RELEASE, PrefillKind::Successor);
    script.wait_until("the candidate is ready", |cluster| {
        cluster.get_prefill_status(candidate).unwrap().stage == PrefillStage::Ready
    });
    drop_kind_to(&mut script, MessageKind::CatchUpReply, &[candidate]);
    let replies = drop_kind_to(&mut script, MessageKind::CatchUpReply, laggards);
    script.remove_rule(partition);
    script.orphan_write(writer, V2, holders);
    script.attach(0);
    script.run_for(Duration::from_millis(10));

    script.isolate(&holders[2..]);
    corrupt_all_shards(&mut script, &holders[..1]);
    script.remove_rule(replies);
    script.remove_rule(promise_requests);
    script
        .wait_until("a member proposes the swap", |cluster| cluster.get_status(initial_members[1]).is_sealed);
    script.run_for(SETTLING_TIME);
    assert!(!script.has_exceeded_limit(0));
    script.resume_service(Written(V2));
}

/// Slot 8 has an intact primary shard, so it has no hold, and it cannot decode its spare.
#[test]
fn no_level_counts_an_undecoded_spare_of_an_earlier_segment() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let holder = initial_members[7];
    script.restrict_writer(writer, &initial_members[..9]);
    script.write(writer, SECTOR, V2);
    script.kill(writer);
    let replies = drop_kind_to(&mut script, MessageKind::CatchUpReply, &initial_members[8..]);
    drop_kind_to(&mut script, MessageKind::Record, &[holder]);
    script.attach(0);
    script.isolate(&[holder]);
    script.run_for(Duration::from_millis(10));
    corrupt_all_shards(&mut script, &initial_members[..3]);
    script.remove_rule(replies);
    seal_without_holder(script, holder);
}

/// Commits `V2` by a forced level that has the promise of slot 12, but not its shard. Returns that member.
fn force_level_without_spares(script: &mut Script) -> NodeId {
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let holder = initial_members[12];
    script.orphan_write(writer, V2, &initial_members);
    for &member in &initial_members[..3] {
        script.corrupt(member, SECTOR, Corruption::FlipLogBit(SHARD_BIT));
    }
    script.drop_messages(move |envelope| match envelope.get_kind() {
        MessageKind::CatchUpReply | MessageKind::Probe => envelope.from == holder,
        MessageKind::Record => envelope.to == holder,
        _ => false,
    });
    script.attach(0);
    script.isolate(&[holder]);
    holder
}

#[test]
fn no_level_counts_a_spare_that_a_forced_level_skipped() {
    let mut script = Script::start_with(omit_spares);
    let holder = force_level_without_spares(&mut script);
    seal_without_holder(script, holder);
}

/// Margins and `status` count a member by its `damaged_count`.
#[test]
fn a_member_is_damaged_until_it_has_the_spare_that_a_forced_level_skipped() {
    let mut script = Script::start_with(omit_spares);
    let version = script.get_next_version();
    force_level_without_spares(&mut script);
    script.run_for(SETTLING_TIME);
    for &member in &script.initial_members[3..12] {
        assert_eq!(script.get_member(member).progress().protected, version);
        assert_eq!(script.get_status(member).damaged_count, 1, "{member:?}");
    }
    script.resume_service(Written(V2));
}

/// The orphan's seal needs the spares, so its catch-up finds the bad tag before the write commits.
#[test]
fn a_detected_corrupt_provisional_cell_counts_as_damage_until_it_is_rebuilt() {
    for delayed_kind in [MessageKind::Accept, MessageKind::FetchReply] {
        let mut script = Script::start_with(omit_spares);
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.orphan_write(writer, V2, &initial_members);
        script.corrupt(initial_members[0], SECTOR, Corruption::FlipLogBit(SHARD_BIT));
        let delay = script.hold_messages(match_kind(delayed_kind));
        script.run_for(SETTLING_TIME);
        let status = script.get_status(initial_members[0]);
        assert!(status.counters.bad_tags > 0 && status.damaged_count == 1, "{delayed_kind:?}");

        script.release(delay);
        script.run_for(SETTLING_TIME);
        assert!(script.get_down_slots(0).is_empty() && !script.get_member(initial_members[0]).is_damaged());
        initial_members[1..4].iter().for_each(|&member| script.kill(member));
        script.resume_service(Written(V2));
    }
}

/// Open bug: journal/bugs/undecodable-write-blocks-seals.md.
#[test]
#[should_panic(expected = "10 voters answer, but the signer has not attached")]
fn an_undecodable_write_and_three_silent_holders_do_not_block_an_attach() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.orphan_write(writer, V2, &initial_members[..8]);
    script.isolate(&initial_members[..3]);
    corrupt_all_shards(&mut script, &initial_members[3..4]);
    let successor = script.begin_attach(0);
    script.run_for(Duration::from_secs(60));
    assert!(script.is_attached(successor), "10 voters answer, but the signer has not attached");
    assert_eq!(script.read(successor, 1), Written(V1));
}

/// The 10 voters hold the same in both histories, so neither a rollback nor a forced level is safe in the test above.
#[test]
fn a_seal_that_waits_for_three_silent_members_keeps_the_value_that_only_they_can_tell() {
    for is_acknowledged in [false, true] {
        let mut script = Script::start_with_all_spares();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let version = script.get_next_version();
        let holders = initial_members[if is_acknowledged { 0..8 } else { 3..8 }].to_vec();
        script.drop_messages(move |envelope| {
            carries_entry(envelope, version) && !holders.contains(&envelope.to)
        });
        script.drop_messages(
            move |envelope| matches!(&envelope.message.body, Body::Write(write) if write.commit >= version),
        );
        let token = script.begin_write(writer, SECTOR, V2);
        script.run_for(Duration::from_millis(1));
        assert_eq!(script.is_committed(writer, token), is_acknowledged);
        script.kill(writer);
        script.isolate(&initial_members[..3]);
        script.corrupt(initial_members[3], SECTOR, Corruption::FlipLogBit(SHARD_BIT));
        script.begin_attach(0);
        script.run_for(Duration::from_secs(60));
        script.heal();
        script.run_for(SETTLING_TIME);
        script.resume_service(Written(if is_acknowledged { V2 } else { V1 }));
    }
}

/// Returns just after `member` has repeated its request for catch-up with the longest backoff.
fn wait_until_backoff_starts(script: &mut Script, member: NodeId) {
    script.run_for(SETTLING_TIME);
    let requests = script.copy_messages(move |envelope| {
        envelope.from == member && envelope.get_kind() == MessageKind::CatchUp
    });
    script.wait_until_held("the member repeats its request", match_kind(MessageKind::CatchUp));
    script.remove_rule(requests);
    script.run_for(Duration::from_millis(10));
}

/// Kills the writer and 3 members, and requires an attach in half of the longest backoff.
fn attach_with_read_quorum(script: &mut Script) {
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.kill(writer);
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    let successor = script.begin_attach(0);
    script.run_for(Duration::from_millis(500));
    assert!(script.is_attached(successor), "the level waits for the backoff of a catch-up");
    assert_eq!(script.read(successor, SECTOR), Written(V2));
}

/// No message between members is lost. 8 members ask for the spares of an entry that the others get only later.
#[test]
fn a_level_shortens_the_backoff_that_an_undecodable_entry_has_left() {
    let mut script = Script::start_with(omit_spares);
    let (writer, version, initial_members) =
        (script.writer, script.get_next_version(), script.initial_members.clone());
    let entry = script.hold_messages(move |envelope| carries_entry(envelope, version));
    script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(1));
    let (early_primaries, late_primaries): (Vec<_>, Vec<_>) = script
        .remove_rule(entry)
        .into_iter()
        .partition(|envelope| initial_members[5..].contains(&envelope.to));
    early_primaries.into_iter().for_each(|envelope| script.deliver(envelope));
    script.restrict_writer(writer, &initial_members[5..]);
    script.drop_messages(move |envelope| carries_entry(envelope, version));
    wait_until_backoff_starts(&mut script, initial_members[12]);
    assert_eq!(script.count_holders(version), 8);
    late_primaries.into_iter().for_each(|envelope| script.deliver(envelope));
    assert_eq!(script.count_holders(version), SLOT_COUNT);
    attach_with_read_quorum(&mut script);
}

/// The level needs the spares of two entries, until a delayed notice makes the first one stable.
#[test]
fn a_level_asks_again_at_once_when_stable_shortens_its_range() {
    use ramvault_protocol::message::Body;

    let mut script = Script::start();
    let (writer, member) = (script.writer, script.initial_members[12]);
    script.hold_messages(move |envelope| {
        envelope.to == member
            && (envelope.get_kind() == MessageKind::Status
                || envelope.get_kind() == MessageKind::CatchUpReply)
    });
    script.hold_messages(|envelope| match &envelope.message.body {
        Body::Write(write) => write.entries.is_empty(),
        body => matches!(body, Body::CatchUp { .. }),
    });
    script.write(writer, SECTOR, V2);
    let first_version = script.get_commit(0);
    script.write(writer, 1, V2);
    script.run_for(std::time::Duration::from_millis(30));
    script.begin_attach(0);
    let has_request = |cluster: &ramvault_simulator::Cluster, expected| {
        let mut requests = cluster.iter_held().filter(|held| held.from == member);
        requests.any(|held| matches!(held.message.body, Body::CatchUp { after, .. } if after == expected))
    };
    script.wait_until("the member asks for both spares", |cluster| {
        has_request(cluster, first_version.previous())
    });
    script.deliver_held(|held| held.to == member && held.from == writer);
    assert_eq!(script.get_status(member).stable, first_version);
    script.run_for(std::time::Duration::from_millis(1));
    assert!(has_request(&script, first_version), "the member waits for the writer, although it is sealed");
}
