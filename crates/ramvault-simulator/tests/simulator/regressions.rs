//! Bugs that a sweep found, each reduced to its schedule. `journal/bugs/` explains them.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{CellLayout, PrefillKind, PrefillStage, Role, ShardLocation, Slot, Version};
use ramvault_simulator::MessageKind::{Ack, CatchUpReply, FetchReply, Prepare, Record, Refill, Write};
use ramvault_simulator::{Cluster, ClusterConfig, Corruption, FIRST_RELEASE, NodeId, ReadValue};

const FIRST_SHARD_BIT: usize = 8 * CellLayout::HEADER_BYTES;

/// Returns the versions of the intact cells or shards of sector 0 at `location`.
fn list_versions(cluster: &Cluster, member: NodeId, location: ShardLocation) -> Vec<Version> {
    let mut versions = Vec::new();
    cluster.get_member(member).visit_shards(|held| {
        versions.extend(
            (held.location == location && held.sector.0 == 0 && held.is_valid).then_some(held.version),
        );
    });
    versions
}

/// Returns a stable (4, 1) array whose members must decode their own spares, with its writer and the members.
fn start_without_spares() -> (Cluster, NodeId, Vec<NodeId>) {
    let mut config = ClusterConfig::new(4, 1);
    config.writer.late_member_margin = 0;
    config.writer.min_spare_delay = Duration::from_secs(3600);
    config.member.spare_timeout = Duration::from_millis(50);
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.wait_until_stable(writer);
    (cluster, writer, members)
}

#[test]
fn the_scrub_alone_finds_an_old_cell_on_another_member() {
    let mut config = ClusterConfig::new(10, 3);
    config.member.scrub_period = Duration::from_secs(1);
    let mut cluster = Cluster::new(config);
    let (writer, member) = (cluster.attach(0), cluster.get_members(0)[5]);
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    let old_cell = cluster.copy_cell(member, 0);
    cluster.write(writer, 0, 2);
    cluster.wait_until_stable(writer);
    let versions = list_versions(&cluster, member, ShardLocation::Table);

    cluster.corrupt(member, 0, Corruption::Replace(old_cell));
    assert_ne!(list_versions(&cluster, member, ShardLocation::Table), versions);
    cluster.wait_until_healthy(0);
    assert_eq!(list_versions(&cluster, member, ShardLocation::Table), versions);
}

#[test]
fn a_sector_of_unknown_version_does_not_hold_stable_back() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    let isolation = cluster.isolate(&members[5..]);
    cluster.begin_write(writer, 0, 1);
    // Enough later writes that the writer no longer has the first one to resend.
    for value in 0..=cluster.get_config().writer.tail_limit as u64 {
        cluster.write(writer, 1, value);
    }
    cluster.declare_sector_lost(0, 0);
    for &member in &members[..4] {
        cluster.corrupt(member, 0, Corruption::FlipBit(FIRST_SHARD_BIT));
        cluster.corrupt(member, 0, Corruption::FlipLogBit(FIRST_SHARD_BIT));
    }

    cluster.remove_rule(isolation);
    cluster.wait_until_stable(writer);
    assert!(cluster.get_status(members[5]).counters.undecodable_writes > 0);
    assert_eq!(cluster.read(writer, 0), ReadValue::Corrupt);
    cluster.write(writer, 0, 2);
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(2));
}

#[test]
fn a_delayed_repair_does_not_put_an_old_version_back() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let (writer, member) = (cluster.attach(0), cluster.get_members(0)[0]);
    cluster.begin_batch(writer, &[(0, None)]);
    cluster.wait_until_stable(writer);
    cluster.corrupt(member, 0, Corruption::FlipBit(0));
    let replies = cluster.hold_messages(move |sent| sent.to == member && sent.get_kind() == FetchReply);
    assert_eq!(cluster.read(writer, 0), ReadValue::Discarded);
    cluster.wait_until("the repair has its replies", |cluster| cluster.iter_held().count() == 5);

    cluster.write(writer, 0, 1);
    let version = cluster.get_commit(0);
    cluster.wait_until_stable(writer);
    cluster.corrupt(member, 0, Corruption::FlipBit(0));
    cluster.release(replies);
    cluster.run_for(Duration::from_millis(1));
    assert!(list_versions(&cluster, member, ShardLocation::Table).iter().all(|&held| held == version));

    assert_eq!(cluster.read(writer, 0), ReadValue::Written(1));
    cluster.wait_until_healthy(0);
}

#[test]
fn a_request_for_spares_keeps_no_overwritten_shard() {
    let (mut cluster, writer, members) = start_without_spares();
    let (member, laggard) = (members[0], members[4]);
    let lag = cluster.hold_messages(move |sent| sent.to == laggard && sent.get_kind() == Write);
    cluster.hold_messages(move |sent| sent.to == member && sent.get_kind() == CatchUpReply);
    let old_version = cluster.get_commit(0).next();
    cluster.begin_write(writer, 0, 1);
    cluster.run_for(Duration::from_millis(1));
    cluster.begin_write(writer, 0, 2);
    cluster.wait_until("the member buffers the first value", |cluster| {
        list_versions(cluster, member, ShardLocation::Buffer).contains(&old_version)
    });

    // Both entries commit at once, so that `stable` is still below the first and the request stays open.
    cluster.drop_messages(
        move |sent| matches!(&sent.message.body, Body::Ack(ack) if ack.progress.last == old_version),
    );
    cluster.release(lag);
    cluster.wait_until("the member applies the second value", |cluster| {
        cluster.get_status(member).commit > old_version
    });
    assert!(!list_versions(&cluster, member, ShardLocation::Buffer).contains(&old_version));
    assert_eq!(cluster.deliver_held(|sent| sent.from == members[2]), 1);
    assert!(!list_versions(&cluster, member, ShardLocation::Buffer).contains(&old_version));
    cluster.wait_until_stable(writer);
}

#[test]
fn a_replaced_member_exits_although_all_its_peers_were_replaced_too() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 1));
    let (writer, initial_members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.kill(writer);
    let isolation = cluster.isolate(&initial_members[..1]);
    for (slot, &initial_member) in initial_members.iter().enumerate() {
        if slot > 0 {
            cluster.kill(initial_member);
        }
        cluster.start_member(0, slot);
        cluster.wait_until("the initial member is replaced", |cluster| {
            cluster.get_members(0)[slot] != initial_member
        });
        cluster.wait_until_healthy(0);
    }
    cluster.remove_rule(isolation);
    cluster.wait_until("the replaced member exits", |cluster| !cluster.is_alive(initial_members[0]));
}

#[test]
fn a_replaced_member_exits_although_its_successor_died_and_no_signer_runs() {
    let mut config = ClusterConfig::new(4, 1);
    config.member.scrub_period = Duration::from_secs(1);
    // Only slot 0 has a range to scrub, so the replaced member has no reason to send.
    config.sector_counts = vec![1];
    let mut cluster = Cluster::new(config);
    let (writer, replaced) = (cluster.attach(0), cluster.get_members(0)[3]);
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    cluster.run_for(Duration::from_secs(1));
    cluster.kill(writer);

    let isolation = cluster.isolate(&[replaced]);
    let successor = cluster.start_member(0, 3);
    cluster.wait_until_healthy(0);
    cluster.run_for(Duration::from_secs(1));
    cluster.kill(successor);
    cluster.set_route(0, 3, replaced);
    cluster.remove_rule(isolation);
    cluster.wait_until("the replaced member exits", |cluster| !cluster.is_alive(replaced));
}

#[test]
fn a_member_does_not_report_a_spare_that_it_could_not_decode() {
    let (mut cluster, writer, members) = start_without_spares();
    let (member, laggard) = (members[0], members[4]);
    let lag = cluster.hold_messages(move |sent| sent.to == laggard && sent.get_kind() == Write);
    let replies = cluster.hold_messages(move |sent| sent.to == member && sent.get_kind() == CatchUpReply);
    let token = cluster.begin_write(writer, 0, 1);
    cluster.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
    let version = cluster.get_commit(0);
    cluster.isolate(&[laggard]);

    // One holder's answer is missing: a read quorum has answered, with three primaries.
    cluster.deliver_held(|sent| sent.to == member && sent.from != members[3]);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.get_member(member).progress().protected < version);

    cluster.release(replies);
    cluster.wait_until("the member has its spare", |cluster| {
        cluster.get_member(member).progress().protected == version
    });
    cluster.release(lag);
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(1));
}

#[test]
fn a_read_waits_for_a_member_that_has_just_become_a_voter() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 1));
    let writer = cluster.attach(0);
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    let joiner = cluster.restart_member(0, 4);
    cluster.drop_messages(move |sent| sent.from == joiner && sent.get_kind() == Ack);
    cluster.wait_until("the joiner votes", |cluster| cluster.get_status(joiner).role == Role::Voter);

    let member = cluster.get_members(0)[0];
    cluster.corrupt(member, 0, Corruption::FlipBit(FIRST_SHARD_BIT));
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(1));
}

/// Leaves sector 0 with the value 1, and an orphan on slots 0 to 4 that one corrupt cell makes undecodable.
fn create_undecodable_orphan() -> Cluster {
    let mut cluster = Cluster::new(ClusterConfig::new(10, 3));
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    let holders = members[..5].to_vec();
    cluster.drop_messages(move |sent| sent.from == writer && !holders.contains(&sent.to));
    cluster.begin_write(writer, 0, 2);
    cluster.run_for(Duration::from_millis(1));
    cluster.kill(writer);
    cluster.corrupt(members[0], 0, Corruption::FlipLogBit(FIRST_SHARD_BIT));
    cluster
}

#[test]
fn an_undecodable_orphan_delays_a_seal_by_seconds_at_most() {
    let mut cluster = create_undecodable_orphan();
    // These three may have had the write, so the seal must keep it.
    cluster.declare_sector_lost(0, 0);
    for slot in 10..13 {
        cluster.restart_member(0, slot);
    }
    let writer = cluster.begin_attach(0);
    assert!(cluster.run_until(Duration::from_secs(5), |cluster| cluster.is_attached(writer)));
    assert_eq!(cluster.read(writer, 1), ReadValue::Unwritten);
    assert_eq!(cluster.read(writer, 0), ReadValue::Corrupt);
}

#[test]
fn a_seal_waits_for_a_slow_member_before_it_commits_an_undecodable_orphan() {
    let mut cluster = create_undecodable_orphan();
    let isolation = cluster.isolate(&cluster.get_members(0)[10..11]);
    for slot in 11..13 {
        cluster.restart_member(0, slot);
    }
    let writer = cluster.begin_attach(0);
    assert!(!cluster.run_until(Duration::from_secs(20), |cluster| cluster.is_attached(writer)));

    cluster.remove_rule(isolation);
    cluster.wait_until("the writer attaches", |cluster| cluster.is_attached(writer));
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(1));
    assert!(!cluster.has_exceeded_limit(0));
}

/// A seed's run changes with the code, so `a_joiner_finds_members_that_all_joined_as_clones` keeps its schedule.
#[test]
fn seed_900037602_keeps_every_invariant() {
    // A violation panics.
    ramvault_simulator::run_seed(900_037_602, Default::default());
}

#[test]
fn frequent_seals_do_not_keep_a_laggard_behind_an_undecodable_write() {
    let mut config = ClusterConfig::new(10, 3);
    config.writer.tail_limit = 0;
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    let isolation = cluster.isolate(&members[12..]);
    cluster.write(writer, 0, 1);
    let version = cluster.get_commit(0);
    cluster.run_for(Duration::from_millis(50));
    cluster.kill(writer);
    cluster.declare_sector_lost(0, 0);
    members[..8].iter().for_each(|&member| cluster.corrupt(member, 0, Corruption::FlipBit(FIRST_SHARD_BIT)));
    members[..8]
        .iter()
        .for_each(|&member| cluster.corrupt(member, 0, Corruption::FlipLogBit(FIRST_SHARD_BIT)));

    cluster.remove_rule(isolation);
    for _ in 0..20 {
        cluster.attach(0);
        cluster.run_for(Duration::from_millis(10));
    }
    let status = cluster.get_status(members[12]);
    assert!(status.last >= version && status.counters.undecodable_writes > 0, "{status:?}");
}

#[test]
fn a_sector_is_not_reported_as_corrupt_while_a_silent_member_can_complete_it() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    cluster.wait_until("the spares are erased", |cluster| {
        members.iter().all(|&member| cluster.get_status(member).spare_count == 0)
    });
    let isolation = cluster.isolate(&members[4..]);
    cluster.corrupt(members[0], 0, Corruption::FlipBit(FIRST_SHARD_BIT));
    assert_eq!(cluster.read(writer, 0), ReadValue::Unavailable);
    cluster.remove_rule(isolation);
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(1));
}

#[test]
fn an_old_answer_that_arrives_at_a_damaged_cell_is_not_buffered() {
    let mut config = ClusterConfig::new(4, 2);
    config.member.scrub_period = Duration::from_secs(1);
    let mut cluster = Cluster::new(config);
    let (writer, member) = (cluster.attach(0), cluster.get_members(0)[0]);
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    let (old_version, geometry) =
        (list_versions(&cluster, member, ShardLocation::Table)[0], cluster.get_config().geometry);
    cluster.hold_messages(move |sent| {
        sent.to == member
            && matches!(&sent.message.body, Body::FetchReply { shards, .. } if shards.get(geometry, 0).sector.0 == 0)
    });
    cluster.wait_until("the scrub has an answer", |cluster| cluster.iter_held().count() == 1);
    cluster.write(writer, 0, 2);
    cluster.wait_until_stable(writer);

    let cell = cluster.copy_cell(member, 0);
    cluster.corrupt(member, 0, Corruption::FlipBit(FIRST_SHARD_BIT));
    let answer = cluster.take_held(|_| true).remove(0);
    cluster.deliver(answer);
    cluster.corrupt(member, 0, Corruption::Replace(cell));
    assert!(!list_versions(&cluster, member, ShardLocation::Buffer).contains(&old_version));
}

/// The schedule of seed 2000346054 on 6e316a7. Returns a writer with an open write, which has missed the record
/// of `end_segment`. Its last message from each live member is an unrequested `Sealed`.
fn create_writer_with_lost_record(end_segment: fn(&mut Cluster)) -> (Cluster, NodeId) {
    let mut config = ClusterConfig::new(4, 2);
    config.writer.late_member_margin = 0;
    config.writer.min_spare_delay = Duration::from_secs(10);
    config.writer.notice_delay = Duration::from_millis(1);
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.wait_until_stable(writer);
    cluster.write(writer, 0, 1);
    // The entry has no spares, and stays above `stable`.
    cluster.kill(members[5]);
    cluster.run_for(Duration::from_millis(5));

    // The seal makes each member decode its spare, which it reports as `Sealed`.
    let record_rule = cluster.drop_messages(move |sent| sent.to == writer && sent.get_kind() == Record);
    end_segment(&mut cluster);
    cluster.run_for(Duration::from_millis(5));
    cluster.remove_rule(record_rule);
    cluster.begin_write(writer, 0, 2);
    (cluster, writer)
}

#[test]
fn a_write_fences_a_writer_that_missed_the_record_after_a_seal() {
    let (mut cluster, writer) = create_writer_with_lost_record(|cluster| _ = cluster.attach(0));
    let is_fenced = cluster.run_until(Duration::from_secs(30), |cluster| cluster.is_fenced(writer));
    assert!(is_fenced, "the writer has an open write and is not fenced after 30 s");
}

#[test]
fn a_write_commits_although_the_owner_missed_the_record_after_a_seal() {
    let (mut cluster, _) = create_writer_with_lost_record(|cluster| {
        let leaver = cluster.get_members(0)[4];
        cluster.request_leave(leaver, 0, Default::default());
        cluster.wait_until("the member has left", |cluster| !cluster.is_alive(leaver));
    });
    let commit = cluster.get_commit(0);
    let has_committed = cluster.run_until(Duration::from_secs(30), |cluster| cluster.get_commit(0) > commit);
    assert!(has_committed, "the owner's write has not committed after 30 s");
}

#[test]
fn a_read_a_confirmation_or_a_new_session_fences_a_writer_that_missed_the_record() {
    let triggers: [fn(&mut Cluster, NodeId); 3] = [
        |cluster, writer| _ = cluster.begin_read(writer, 1),
        |cluster, writer| _ = cluster.begin_confirm(writer),
        |cluster, writer| cluster.report_connection(writer, Slot(0), true),
    ];
    for (index, trigger) in triggers.into_iter().enumerate() {
        let (mut cluster, writer) = create_writer_with_lost_record(|cluster| _ = cluster.attach(0));
        cluster.run_for(Duration::from_secs(1));
        trigger(&mut cluster, writer);
        let is_fenced = cluster.run_until(Duration::from_secs(1), |cluster| cluster.is_fenced(writer));
        assert!(is_fenced, "trigger {index} has not fenced the writer");
    }
}

/// The schedule of seed 2010001799 on 6e316a7, with the default `read_timeout`.
#[test]
fn a_read_outlasts_the_backoff_of_members_that_were_sealed_in_a_partition() {
    let mut max_latency = Duration::ZERO;
    for partition_ms in (100..6000).step_by(100) {
        let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
        let (writer, members) = (cluster.attach(0), cluster.get_members(0));
        cluster.write(writer, 0, 1);
        cluster.wait_until_stable(writer);
        let (minority, majority) = ([members[0], members[1]], members[2..].to_vec());
        let write_rule =
            cluster.drop_messages(move |sent| sent.from == writer && !minority.contains(&sent.to));
        cluster.begin_write(writer, 1, 2);
        cluster.run_for(Duration::from_millis(1));
        let writer_rule = cluster.isolate(&[writer]);
        let prepare_rule =
            cluster.drop_messages(move |sent| sent.get_kind() == Prepare && !minority.contains(&sent.to));
        cluster.wait_until("the orphan's holders are sealed", |cluster| {
            minority.iter().all(|&member| cluster.get_status(member).is_sealed)
        });
        let partition_rule =
            cluster.drop_messages(move |sent| minority.contains(&sent.from) != minority.contains(&sent.to));
        cluster.run_for(Duration::from_millis(partition_ms));
        majority[2..].iter().for_each(|&member| cluster.kill(member));
        for rule in [write_rule, writer_rule, prepare_rule, partition_rule] {
            cluster.remove_rule(rule);
        }

        let start_time = cluster.get_time();
        assert_eq!(cluster.read(writer, 0), ReadValue::Written(1), "partition_ms {partition_ms}");
        max_latency = max_latency.max(cluster.get_time() - start_time);
    }
    assert!(max_latency > Duration::from_millis(500), "max_latency {max_latency:?} includes no backoff");
}

#[test]
fn a_commit_after_the_last_answer_ends_the_read_of_an_undecodable_sector() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.run_for(Duration::from_secs(1));
    cluster.isolate(&members[4..]);
    cluster.corrupt(members[0], 0, Corruption::FlipBit(FIRST_SHARD_BIT));
    let read = cluster.begin_read(writer, 0);
    cluster.run_for(Duration::from_millis(5));
    assert_eq!(cluster.get_read_value(writer, read), None);
    cluster.write(writer, 0, 2);
    cluster.wait_until("the read ends", |cluster| cluster.get_read_value(writer, read).is_some());
    assert_eq!(cluster.get_read_value(writer, read), Some(ReadValue::Written(2)));
}

#[test]
fn a_standby_that_is_below_one_voters_hold_catches_up_between_seals() {
    let mut config = ClusterConfig::new(4, 2);
    config.member.probe_timeout = Duration::from_millis(4);
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.kill(members[5]);
    let (standby, late_voter) =
        (cluster.start_candidate(0, 5, FIRST_RELEASE, PrefillKind::Standby), members[0]);
    cluster.drop_messages(move |sent| {
        matches!(&sent.message.body, Body::Prefill(request) if sent.to == late_voter || request.stage == PrefillStage::Ready)
    });
    cluster.wait_until("the standby is ready", |cluster| {
        cluster.get_prefill_status(standby).is_some_and(|status| status.stage == PrefillStage::Ready)
    });
    cluster.write(writer, 0, 2);
    cluster.run_for(Duration::from_millis(30));
    let segment = cluster.get_record(0).segment;
    cluster.heal();
    let is_behind = |cluster: &Cluster| cluster.get_status(standby).last < cluster.get_commit(0);
    cluster.wait_until("the standby promises", |cluster| {
        cluster.get_prefill_status(standby).is_some_and(|status| status.stage == PrefillStage::Promised)
    });
    assert!(is_behind(&cluster));
    let has_caught_up = cluster.run_until(Duration::from_millis(3), |cluster| !is_behind(cluster));
    assert!(has_caught_up, "the standby has delayed its catch-up");
    let is_voter =
        cluster.run_until(Duration::from_secs(2), |cluster| cluster.get_status(standby).role == Role::Voter);
    assert!(is_voter, "the standby does not vote in segment {}", cluster.get_record(0).segment);
    assert!(cluster.get_record(0).segment <= segment.next().next(), "{:?}", cluster.get_record(0));
}

#[test]
fn an_empty_entry_commits_after_the_majority_seal_of_an_idle_array() {
    let mut cluster = Cluster::new(ClusterConfig::new(7, 6));
    let writer = cluster.attach(0);
    cluster.write(writer, 0, 1);
    cluster.run_for(Duration::from_secs(1));
    let rule = cluster.drop_messages(|sent| matches!(sent.message.body, Body::Status { .. }));
    (0..6).for_each(|slot| _ = cluster.restart_member(0, slot));
    cluster.wait_until_healthy(0);
    cluster.run_for(Duration::from_secs(1));
    cluster.remove_rule(rule);
    let token = cluster.begin_wait_stable(writer);
    assert!(cluster.run_until(Duration::from_secs(3), |cluster| cluster.is_stable(writer, token)));
}

/// Members of protocol version 5 supply intact shards without a header.
#[test]
fn catch_up_copies_no_corrupt_header_of_a_write_that_decodes_without_it() {
    let version_5_slots = (2..6).map(Slot).collect();
    let mut cluster = Cluster::new(ClusterConfig { version_5_slots, ..ClusterConfig::new(4, 2) });
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    let (late_member, holder) = (members[0], members[1]);
    let isolation = cluster.isolate(&[late_member]);
    cluster.write(writer, 0, 1);
    cluster.run_for(Duration::from_millis(50));
    cluster.kill(writer);
    cluster.corrupt(holder, 0, Corruption::FlipUncheckedHeaderBit(0));
    // The holder cannot repair its cell, and no decode happens without its answer.
    let silent_members = [members[4], members[5]];
    cluster.drop_messages(move |envelope| match envelope.get_kind() {
        FetchReply => envelope.to == holder,
        CatchUpReply => silent_members.contains(&envelope.from),
        _ => false,
    });
    cluster.remove_rule(isolation);
    cluster.wait_until("the member has caught up", |cluster| {
        list_versions(cluster, late_member, ShardLocation::Table) == [Version(1)]
    });
}

#[test]
fn a_successor_does_not_copy_a_corrupt_header_from_the_log() {
    let mut cluster = Cluster::new(ClusterConfig { requires_headers: true, ..ClusterConfig::new(4, 2) });
    let (writer, incumbent) = (cluster.attach(0), cluster.get_members(0)[0]);
    let successor = cluster.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
    cluster.run_for(Duration::from_millis(100));
    let isolation = cluster.isolate(&[successor]);
    cluster.write(writer, 0, 1);
    cluster.run_for(Duration::from_millis(50));
    cluster.corrupt(incumbent, 0, Corruption::FlipUncheckedHeaderBit(0));
    cluster.remove_rule(isolation);
    cluster.request_handover(incumbent, 0);
    cluster.wait_until("the successor votes", |cluster| cluster.get_status(successor).role == Role::Voter);
}

/// The signer rewrites an undecodable sector that was never written, and a scan then reports it as unwritten.
#[test]
fn the_scan_oracle_expects_a_rewritten_unwritten_sector_to_stay_unwritten() {
    ramvault_simulator::run_seed(4_101_911_014, Default::default());
}

/// The first three failed with a signer of protocol version 5 in record format 6, and `majority_seal::old_signers` has
/// those schedules. `an_upgrade_and_a_majority_seal_keep_the_writes_of_a_version_5_signer` has those of the others.
#[test]
fn seeds_with_a_version_5_signer_keep_every_invariant() {
    for seed in [4_102_013_862, 4_102_704_458, 27_010_160_030, 4_102_005_884, 4_103_006_051] {
        // A violation panics.
        ramvault_simulator::run_seed(seed, Default::default());
    }
}

/// The schedule of seed 4102701638 on 5bf34ebc.
#[test]
fn a_suspect_read_in_a_full_window_waits_for_a_lagging_member() {
    let mut config = ClusterConfig::new(4, 1);
    config.writer.limits.read_batches = 1;
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.write(writer, 0, 1);
    cluster.wait_until_stable(writer);
    cluster.wait_until("the spares are erased", |cluster| {
        members.iter().all(|&member| cluster.get_status(member).spare_count == 0)
    });
    let lag = cluster.isolate(&members[..1]);
    cluster.corrupt(members[2], 0, Corruption::FlipBit(FIRST_SHARD_BIT));
    let read = cluster.begin_read(writer, 0);
    cluster.run_for(Duration::from_millis(1));
    cluster.begin_read(writer, 1);
    cluster.run_for(cluster.get_config().writer.read_timeout / 2);
    assert_eq!(cluster.get_read_value(writer, read), None, "the read is refused before its timeout");
    cluster.remove_rule(lag);
    cluster.wait_until("the read ends", |cluster| cluster.get_read_value(writer, read).is_some());
    assert_eq!(cluster.get_read_value(writer, read), Some(ReadValue::Written(1)));
}

/// `a_forced_write_above_the_next_start_does_not_block_the_level` keeps this seed's schedule.
#[test]
fn seed_4102707472_keeps_every_invariant() {
    // A violation panics.
    ramvault_simulator::run_seed(4_102_707_472, Default::default());
}

/// The forced writes of an abandoned majority seal commit, and the next ballot has a higher `start`.
#[test]
fn a_committed_forced_write_does_not_block_a_later_level() {
    ramvault_simulator::run_seed(4_106_318_303, Default::default());
}

/// `a_pending_join_ends_when_the_record_loses_its_domains` keeps this seed's schedule.
#[test]
fn a_record_without_domains_overfills_no_domain() {
    ramvault_simulator::run_seed(4_117_005_780, Default::default());
}

/// In both seeds, the oracle inspects a proposer whose `MajorityLevel` is still in its outbox.
#[test]
fn the_oracle_sees_a_majority_level_before_it_is_sent() {
    for seed in [4_120_207_589, 27_010_181_809] {
        // A violation panics.
        ramvault_simulator::run_seed(seed, Default::default());
    }
}

/// The schedule of seed 27011272664 on 5bf34ebc.
#[test]
fn an_array_beyond_its_fault_limit_seals_or_is_reported_as_lost() {
    let mut config = ClusterConfig::new(6, 2);
    config.writer.tail_limit = 0;
    let mut cluster = Cluster::new(config);
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.wait_until_stable(writer);
    let refill = cluster.hold_messages(|sent| sent.get_kind() == Refill);
    let joiner = cluster.restart_member(0, 0);
    cluster.wait_until("the joiner requests its ranges", |cluster| cluster.iter_held().count() > 0);
    let lag = cluster
        .drop_messages(move |sent| sent.to == joiner && [Write, CatchUpReply].contains(&sent.get_kind()));
    cluster.write(writer, 0, 1);
    cluster.wait_until("the voters apply the write", |cluster| {
        members[1..].iter().all(|&member| cluster.get_status(member).commit == cluster.get_commit(0))
    });
    cluster.kill(writer);
    cluster.release(refill);
    cluster.wait_until("the joiner has every range", |cluster| {
        let status = cluster.get_status(joiner);
        status.refilled_range_count == status.range_count
    });
    assert_eq!(cluster.get_status(joiner).role, Role::Refilling);

    // Four voters remain, one too few for a majority seal, and the write that the joiner lacks does not decode.
    cluster.declare_sector_lost(0, 0);
    [1, 3, 7].into_iter().for_each(|slot| _ = cluster.restart_member(0, slot));
    for slot in [2, 5, 6] {
        cluster.corrupt(members[slot], 0, Corruption::FlipBit(FIRST_SHARD_BIT));
        cluster.corrupt(members[slot], 0, Corruption::FlipLogBit(FIRST_SHARD_BIT));
    }
    cluster.remove_rule(lag);
    for member in [joiner, members[2], members[4], members[5], members[6]] {
        cluster.set_disconnected_slots(member, [1, 3, 7].map(Slot).into_iter().collect());
    }
    let is_decided = cluster.run_until(Duration::from_secs(30), |cluster| {
        let status = cluster.get_status(joiner);
        status.role == Role::Voter || status.is_refill_blocked
    });
    assert!(is_decided, "the joiner neither votes nor reports that it is blocked");
}

/// Decides the swap of a new standby into slot 0, and drops its record. Returns the standby and the proposer's slot.
fn decide_undelivered_swap(cluster: &mut Cluster) -> (NodeId, usize) {
    let (members, segment) = (cluster.get_members(0), cluster.get_record(0).segment);
    cluster.drop_messages(
        move |sent| matches!(&sent.message.body, Body::Record(record) if record.segment > segment),
    );
    cluster.isolate(&[members[0]]);
    let standby = cluster.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Standby);
    cluster.wait_until("the swap is decided", |cluster| cluster.get_record(0).segment > segment);
    let proposer_slot = members.iter().position(|&node| cluster.get_status(node).record.segment > segment);
    (standby, proposer_slot.unwrap())
}

/// The schedule of seed 27050602507 on ddefd440. The newest record has 4 voters of 8, and the previous one has 5.
#[test]
fn a_majority_seal_decides_a_swap_again_whose_record_died_with_its_proposer() {
    let mut cluster = Cluster::new(ClusterConfig::new(6, 2));
    let (writer, members) = (cluster.attach(0), cluster.get_members(0));
    cluster.wait_until_stable(writer);
    cluster.kill(writer);
    let (standby, proposer_slot) = decide_undelivered_swap(&mut cluster);
    let other_slots = (1..8).filter(|&slot| slot != proposer_slot).take(2);
    let dead_slots = Vec::from_iter(other_slots.chain([proposer_slot]));
    dead_slots.iter().for_each(|&slot| _ = cluster.restart_member(0, slot));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(cluster.get_status(standby).role, Role::Prefilling);
    assert!(!cluster.is_lost(0), "the oracle counts a recoverable array as lost");

    cluster.heal();
    let dead_members = Vec::from_iter(dead_slots.iter().map(|&slot| members[slot]));
    cluster.order_recovery(0, &dead_members);
    cluster.wait_until("the standby votes", |cluster| cluster.get_status(standby).role == Role::Voter);
    cluster.set_route(0, 0, standby);
    cluster.run_for(Duration::from_secs(1));
    cluster.order_recovery(0, &dead_members);
    cluster.wait_until("every slot votes", |cluster| {
        cluster.get_members(0).iter().all(|&node| cluster.get_status(node).role == Role::Voter)
    });
    let writer = cluster.attach(0);
    cluster.write(writer, 0, 1);
    assert_eq!(cluster.read(writer, 0), ReadValue::Written(1));
}

/// The schedule of seed 27050913582 on ddefd440, whose adversary took two more slots of a 4+2 array at this point.
#[test]
fn a_refilling_slot_stays_down_until_its_standby_has_the_record_of_the_swap() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    let joiner = cluster.restart_member(0, 0);
    cluster.limit_refill(joiner, 0);
    cluster.wait_until("the joiner is listed", |cluster| cluster.get_status(joiner).role == Role::Refilling);
    let (standby, _) = decide_undelivered_swap(&mut cluster);
    assert!(cluster.get_down_slots(0).contains(Slot(0)), "the oracle counts a slot without a voter as up");
    cluster.heal();
    cluster.wait_until("the standby votes", |cluster| cluster.get_status(standby).role == Role::Voter);
    assert!(cluster.get_down_slots(0).is_empty());
}

/// The schedule of seed 27090085399 on b377cf08. The adversary injects nothing at the second swap.
#[test]
fn the_swap_of_a_standby_that_lacks_its_own_record_takes_no_slot_down() {
    let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
    cluster.isolate(&cluster.get_members(0)[..1]);
    for _ in 0..2 {
        let segment = cluster.get_record(0).segment;
        let standby = cluster.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Standby);
        cluster.drop_messages(move |sent| {
            sent.to == standby
                && matches!(&sent.message.body, Body::Record(record) if record.segment > segment)
        });
        cluster.wait_until("the swap is decided", |cluster| cluster.get_record(0).segment > segment);
        assert_eq!(cluster.get_record(0).find_slot(standby.get_key()), Some(Slot(0)));
        assert!(cluster.get_down_slots(0).is_empty(), "the oracle counts a swap as a fault");
        cluster.isolate(&[standby]);
    }
}

/// Open: `journal/bugs/read-refused-although-all-members-vote.md`.
#[test]
#[should_panic(expected = "progress: without faults, Read")]
fn a_read_succeeds_after_the_faults_have_ended() {
    ramvault_simulator::run_seed(27_060_431_787, Default::default());
}

/// Open: `journal/bugs/catch-up-counted-lagging-peers-as-asked.md`.
#[test]
#[should_panic(expected = "progress: without faults, sector 0 read as Err(Unavailable")]
fn a_read_succeeds_although_a_catch_up_has_asked_lagging_peers() {
    ramvault_simulator::run_seed(27_070_497_585, Default::default());
}
