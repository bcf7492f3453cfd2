//! How long commits wait for a lagging member that the quorum needs, and what it buffers meanwhile.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::message::Body;
use ramvault_protocol::{CatchUpBudget, ShardLocation, Version};
use ramvault_simulator::{Envelope, MessageKind, NodeId, ReadValue, RuleId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::script::*;

const ROUND_TRIP: Duration = Duration::from_millis(20);
const ENTRY_COUNT: u32 = 128;

/// Returns the rule that isolates the last three members, which have missed one entry for each sector.
fn create_gap(message_bytes: usize) -> (Script, RuleId) {
    let mut script = Script::start_with(|config| {
        (config.geometry, config.sector_counts) = (Geometry::new(7, 6, 32).unwrap(), vec![ENTRY_COUNT]);
        // The writer can resend no entry.
        (config.writer.tail_limit, config.writer.window) = (0, 1);
        config.member.limits.message_bytes = message_bytes;
    });
    let (writer, members) = (script.writer, script.initial_members.clone());
    let isolation = script.isolate(&members[10..]);
    (0..ENTRY_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(Duration::from_secs(4));
    assert_eq!(script.count_holders(script.get_commit(0)), 10);
    script.set_round_trip(ROUND_TRIP);
    (script, isolation)
}

fn verify_sectors(script: Script) {
    script.resume_service_with(|sector| ReadValue::Written(if sector == SECTOR { V3 } else { V2 }));
}

/// Kills a member that has every entry, so that the next commit needs a lagging one.
fn assert_commit_within(mut script: Script, isolation: RuleId, max_round_trip_count: u32) {
    script.remove_rule(isolation);
    let (writer, victim) = (script.writer, script.initial_members[0]);
    script.kill(victim);
    let start_time = script.get_time();
    script.write(writer, SECTOR, V3);
    let round_trip_count = (script.get_time() - start_time).div_duration_f64(ROUND_TRIP) as u32;
    verify_sectors(script);
    assert!(
        round_trip_count <= max_round_trip_count,
        "a commit waited {round_trip_count} round trips for the catch-up"
    );
}

fn get_request_start(envelope: &Envelope) -> Option<Version> {
    let Body::CatchUp { after, .. } = envelope.message.body else { return None };
    Some(after)
}

/// Counts the entries of which `member` has buffered a peer's shard.
fn count_buffered_entries(script: &Script, member: NodeId) -> usize {
    let shards = list_shards(script, member);
    let buffered = shards.iter().filter(|shard| shard.location == ShardLocation::Buffer);
    BTreeSet::from_iter(buffered.map(|shard| shard.sector)).len()
}

/// Lets the lagging members start their catch-up, and drops each request for the entry in the middle of the gap.
fn stall_catch_up(script: &mut Script, isolation: RuleId) -> RuleId {
    let (writer, start) = (script.writer, Version(script.get_commit(0).0 - u64::from(ENTRY_COUNT) / 2));
    let rule = script.drop_messages(move |envelope| get_request_start(envelope) == Some(start));
    script.remove_rule(isolation);
    script.write(writer, SECTOR, V3);
    script.run_for(Duration::from_secs(4));
    rule
}

#[test]
fn a_lagging_member_requests_several_parts_of_its_gap_at_once() {
    // Each reply has one entry.
    let (script, isolation) = create_gap(1);
    assert_commit_within(script, isolation, ENTRY_COUNT / 4);
}

/// A part needs seven of the nine live holders. Three of them lose their first `loss_count` replies to every eighth part.
fn assert_losses_cause_no_stall(loss_count: u32, max_round_trip_count: u32) {
    let (mut script, isolation) = create_gap(1);
    let (senders, reply_counts) = (script.initial_members[7..10].to_vec(), RefCell::new(BTreeMap::new()));
    script.drop_messages(move |envelope| {
        let Body::CatchUpReply { request_id, through, .. } = envelope.message.body else { return false };
        let mut reply_counts = reply_counts.borrow_mut();
        let reply_count = reply_counts.entry((envelope.from, envelope.to, request_id)).or_insert(0);
        *reply_count += 1;
        *reply_count <= loss_count && through.0 % 8 == 7 && senders.contains(&envelope.from)
    });
    assert_commit_within(script, isolation, max_round_trip_count);
}

#[test]
fn lost_replies_do_not_stall_a_catch_up() {
    assert_losses_cause_no_stall(1, ENTRY_COUNT / 8);
}

#[test]
fn replies_that_are_lost_again_do_not_stall_a_catch_up() {
    assert_losses_cause_no_stall(3, ENTRY_COUNT / 4);
}

#[test]
fn a_catch_up_replaces_two_silent_sources_after_one_timeout() {
    let (mut script, isolation) = create_gap(1);
    let (laggard, writer) = (script.initial_members[12], script.writer);
    let requests = script
        .copy_messages(move |envelope| envelope.from == laggard && get_request_start(envelope).is_some());
    script.remove_rule(isolation);
    script.write(writer, SECTOR, V3);
    script.wait_until("the window is open", |cluster| {
        cluster.get_status(laggard).counters.catch_up_writes >= 32
    });
    let sources =
        Vec::from_iter(script.remove_rule(requests).iter().rev().take(2).map(|envelope| envelope.to));
    script.drop_messages(move |envelope| {
        envelope.get_kind() == MessageKind::CatchUpReply && sources.contains(&envelope.from)
    });
    let (start_time, commit) = (script.get_time(), script.get_commit(0));
    script.wait_until("the member has caught up", |cluster| cluster.get_status(laggard).last >= commit);
    let round_trip_count = (script.get_time() - start_time).div_duration_f64(ROUND_TRIP) as u32;
    assert!(round_trip_count <= ENTRY_COUNT / 4, "the catch-up took {round_trip_count} round trips");
    verify_sectors(script);
}

#[test]
fn a_stalled_catch_up_buffers_at_most_31_later_parts_and_then_erases_them() {
    let (mut script, isolation) = create_gap(1);
    let (stall, laggard) = (stall_catch_up(&mut script, isolation), script.initial_members[12]);
    assert_eq!(count_buffered_entries(&script, laggard), 31);
    script.remove_rule(stall);
    script.wait_until_at_rest();
    assert_eq!(count_buffered_entries(&script, laggard), 0);
    verify_sectors(script);
}

#[test]
fn members_that_share_a_budget_buffer_at_most_48_later_parts_together() {
    let (mut script, isolation) = create_gap(1);
    let (budget, laggards) = (CatchUpBudget::default(), script.initial_members[10..].to_vec());
    laggards.iter().for_each(|&member| script.get_member_memory(member).set_catch_up_budget(budget.clone()));
    let stall = stall_catch_up(&mut script, isolation);
    assert_eq!(laggards.iter().map(|&member| count_buffered_entries(&script, member)).sum::<usize>(), 48);
    script.remove_rule(stall);
    verify_sectors(script);
}

#[test]
fn a_new_record_drops_the_buffered_parts_of_a_catch_up() {
    let (mut script, isolation) = create_gap(1);
    let (stall, laggard) = (stall_catch_up(&mut script, isolation), script.initial_members[12]);
    assert!(count_buffered_entries(&script, laggard) > 0);
    let outage = script.drop_messages(match_kind(MessageKind::CatchUpReply));
    script.writer = script.attach(0);
    script.wait_until("the member has the record", |cluster| {
        cluster.get_member(laggard).record() == cluster.get_record(0)
    });
    assert_eq!(count_buffered_entries(&script, laggard), 0);
    script.remove_rule(stall);
    script.remove_rule(outage);
    verify_sectors(script);
}

#[test]
fn a_catch_up_requests_the_rest_of_a_truncated_part() {
    let (mut script, isolation) = create_gap(300);
    // The log then has 32 writes, 192 superseded ones, and 96 more. Parts grow until their replies are truncated.
    let writer = script.writer;
    for _ in 0..2 {
        (32..ENTRY_COUNT).for_each(|sector| script.write(writer, sector, V2));
    }
    assert_commit_within(script, isolation, ENTRY_COUNT / 4);
}

/// Beside three dead members, each part needs all seven holders. So most parts need a repeated request.
#[test]
fn random_losses_do_not_shrink_the_window_of_a_catch_up() {
    const SEED_COUNT: u32 = 24;
    let measure_commit = |seed: u32| {
        let (mut script, isolation) = create_gap(1);
        script.set_round_trip(Duration::from_millis(2));
        let random = RefCell::new(ChaCha8Rng::seed_from_u64(seed.into()));
        script.drop_messages(move |envelope| {
            matches!(envelope.get_kind(), MessageKind::CatchUp | MessageKind::CatchUpReply)
                && random.borrow_mut().random_bool(0.15)
        });
        script.remove_rule(isolation);
        let (writer, members, start_time) =
            (script.writer, script.initial_members.clone(), script.get_time());
        members[..3].iter().for_each(|&member| script.kill(member));
        script.write(writer, SECTOR, V3);
        script.get_time() - start_time
    };
    let mean_time = (0..SEED_COUNT).map(measure_commit).sum::<Duration>() / SEED_COUNT;
    assert!(
        mean_time < Duration::from_millis(800),
        "a commit waited {mean_time:?} of virtual time on average"
    );
}

/// Open bug: journal/catch-up-pipeline.md.
#[test]
#[should_panic(expected = "shards for a gap of")]
fn a_commit_after_a_pause_and_a_crash_waits_for_little_more_than_the_missed_shards() {
    let (mut script, isolation) = create_gap(1);
    let (writer, victim, laggard) = (script.writer, script.initial_members[0], script.initial_members[12]);
    let replies = script.copy_messages(move |envelope| envelope.to == laggard);
    script.remove_rule(isolation);
    script.kill(victim);
    script.write(writer, SECTOR, V3);
    let count_shards = |envelope: &Envelope| match &envelope.message.body {
        Body::CatchUpReply { shards, .. } => shards.len(),
        _ => 0,
    };
    let shard_count: usize = script.remove_rule(replies).iter().map(count_shards).sum();
    assert!(
        shard_count <= 2 * ENTRY_COUNT as usize,
        "a member fetched {shard_count} shards for a gap of {ENTRY_COUNT}"
    );
}
