//! What a reboot costs. The host has not seen its members exit, so their replacements are candidates, not joiners.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::message::Body;
use ramvault_protocol::{PrefillKind, PrefillStage, Role};
use ramvault_simulator::{Cluster, Corruption, FIRST_RELEASE, MessageKind, NodeId, ReadValue};

use crate::script::*;

fn reboot_member(script: &mut Script, slot: usize) -> NodeId {
    let member = script.get_members(0)[slot];
    script.kill(member);
    let candidate = script.start_member(0, slot);
    script.set_dead_members(candidate, &[], PrefillKind::Successor);
    candidate
}

fn restart_member(script: &mut Script, slot: usize) -> NodeId {
    script.restart_member(0, slot)
}

type ReplaceMember = fn(&mut Script, usize) -> NodeId;

/// Returns the number of seals until five slots of a cache array have voters again.
fn count_seals_of_zone(replace_member: ReplaceMember) -> u64 {
    let mut script = Script::start_with(|config| config.geometry = Geometry::new(10, 5, 32).unwrap());
    let segment = script.get_record(0).segment;
    for node in [0, 3, 6, 9, 12].map(|slot| replace_member(&mut script, slot)) {
        script.wait_until_role(node, Role::Voter);
    }
    let seal_count = script.get_record(0).segment.0 - segment.0;
    script.resume_service(ReadValue::Written(V1));
    seal_count
}

/// Each seal stalls the writer.
#[test]
fn the_candidates_of_a_rebooted_zone_share_their_seals() {
    assert_eq!(count_seals_of_zone(restart_member), 1, "joiners share one seal");
    assert_eq!(count_seals_of_zone(reboot_member), 1, "candidates share one seal");
}

/// Returns the number of seals, and the time until slot 0 votes, if the fill of slot 1 takes `delay` longer.
fn measure_staggered_reboots(delay: Duration) -> (u64, Duration) {
    let mut script = Script::start();
    let segment = script.get_record(0).segment;
    let [first, second] = [0, 1].map(|slot| reboot_member(&mut script, slot));
    let rule = script.hold_messages(move |envelope| {
        envelope.to == second && envelope.get_kind() == MessageKind::RefillReply
    });
    script.wait_until("the first candidate is ready", |cluster| {
        cluster.get_prefill_status(first).is_some_and(|status| status.stage >= PrefillStage::Ready)
    });
    let ready_time = script.get_time();
    _ = script.run_until(delay, |cluster| cluster.get_status(first).role == Role::Voter);
    script.release(rule);
    script.wait_until_role(first, Role::Voter);
    let swap_delay = script.get_time() - ready_time;
    script.wait_until_role(second, Role::Voter);
    (script.get_record(0).segment.0 - segment.0, swap_delay)
}

#[test]
fn a_ready_candidate_waits_briefly_for_one_that_is_still_filling() {
    assert_eq!(measure_staggered_reboots(Duration::from_millis(400)).0, 1);
    let (seal_count, swap_delay) = measure_staggered_reboots(SETTLING_TIME);
    assert!(seal_count == 2 && swap_delay < Duration::from_secs(1), "{seal_count} seals, {swap_delay:?}");
}

/// If the incumbents exited, the old segment would have 7 voters, and no live member would know the next.
#[test]
fn each_incumbent_stays_until_a_record_with_three_swaps_would_survive_three_crashes() {
    let mut script = Script::start();
    let (members, segment) = (script.initial_members.clone(), script.get_record(0).segment);
    let (incumbents, informed) = (members[..3].to_vec(), members[3..6].to_vec());
    let outage = script.isolate(&incumbents);
    let receivers = members[..6].to_vec();
    let lost_records = script.drop_messages(move |envelope| {
        matches!(&envelope.message.body, Body::Record(record) if record.segment > segment)
            && !receivers.contains(&envelope.to)
    });
    let standbys = [0, 1, 2].map(|slot| script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Standby));
    script.wait_until("the swaps are decided", |cluster| cluster.get_record(0).segment > segment);
    assert!(standbys.iter().all(|standby| script.get_record(0).find_slot(standby.get_key()).is_some()));
    script.remove_rule(outage);
    script.wait_until("the incumbents have the record", |cluster| {
        incumbents.iter().all(|&node| cluster.get_member(node).get_newest_record().segment > segment)
    });
    informed.into_iter().for_each(|member| script.kill(member));
    assert!(incumbents.iter().all(|&incumbent| script.is_alive(incumbent)));
    script.remove_rule(lost_records);
    for (slot, standby) in standbys.into_iter().enumerate() {
        script.wait_until_role(standby, Role::Voter);
        script.set_route(0, slot, standby);
    }
    script.resume_service(ReadValue::Written(V1));
}

/// A member of release 0.4.0 waits with its exit only if `swapped_slot` names it.
#[test]
fn each_incumbent_of_another_release_is_swapped_by_its_own_record() {
    let mut script = Script::start();
    let incumbents = [0, 1].map(|slot| {
        let initial_member = script.initial_members[slot];
        script.kill(initial_member);
        let member = script.start_clone(0, slot, FIRST_RELEASE + 1);
        script.set_route(0, slot, member);
        script.wait_until_role(member, Role::Voter);
        member
    });
    let segment = script.get_record(0).segment;
    script.isolate(&incumbents);
    for standby in [0, 1].map(|slot| script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Standby)) {
        script.wait_until_role(standby, Role::Voter);
    }
    assert_eq!(script.get_record(0).segment.0 - segment.0, 2);
}

/// Writes each sector once while the fill of slot 0 makes no progress. Returns how many writes commit.
fn count_commits_during_fill(replace_member: ReplaceMember) -> u32 {
    let mut script = Script::start_with(|config| config.member.spare_limit = Some(4));
    let writer = script.writer;
    script.drop_messages(match_kind(MessageKind::RefillReply));
    let node = replace_member(&mut script, 0);
    script.run_for(Duration::from_secs(1));
    let commit_count = (0..SECTOR_COUNT).take_while(|&sector| {
        let token = script.begin_write(writer, sector, V2);
        script.run_until(SETTLING_TIME, |cluster| cluster.is_committed(writer, token))
    });
    let commit_count = commit_count.count() as u32;
    assert_ne!(script.get_status(node).role, Role::Voter);
    commit_count
}

/// Open bug without a safe fix: journal/bugs/reboot-paused-writes.md.
#[test]
#[should_panic(expected = "writes pause until the fill ends")]
fn the_fill_after_a_reboot_pauses_no_write_at_a_reduced_spare_limit() {
    assert_eq!(count_commits_during_fill(restart_member), SECTOR_COUNT, "a joiner frees the spares");
    assert_eq!(count_commits_during_fill(reboot_member), SECTOR_COUNT, "writes pause until the fill ends");
}

/// Open bug without a safe fix: journal/bugs/slow-successor-blocked-erasure.md.
#[test]
#[should_panic(expected = "erasure waits for the fill")]
fn erasure_does_not_wait_for_the_fill_after_a_reboot() {
    let mut script = Script::start();
    let writer = script.writer;
    script.drop_messages(match_kind(MessageKind::RefillReply));
    reboot_member(&mut script, 0);
    script.write(writer, SECTOR, V2);
    let token = script.begin_wait_stable(writer);
    assert!(
        script.run_until(SETTLING_TIME, |cluster| cluster.is_stable(writer, token)),
        "erasure waits for the fill"
    );
}

/// Starts a candidate for the live member of `slot`, as a copy of its machine does. It equals that of a reboot.
fn start_machine_copy(script: &mut Script, slot: usize) -> NodeId {
    let candidate = script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Successor);
    script.set_dead_members(candidate, &[], PrefillKind::Successor);
    candidate
}

#[test]
fn a_copy_of_a_machine_removes_no_member_that_answers() {
    let mut script = Script::start_with(|config| config.member.spare_limit = Some(4));
    let record = script.get_record(0).clone();
    start_machine_copy(&mut script, 0);
    script.run_for(SETTLING_TIME);
    assert_eq!(*script.get_record(0), record);
}

#[test]
fn a_copy_of_a_machine_removes_no_silent_member_at_a_reduced_spare_limit() {
    let mut script = Script::start_with(|config| config.member.spare_limit = Some(4));
    let (members, record) = (script.initial_members.clone(), script.get_record(0).clone());
    script.isolate(&members[..3]);
    script.drop_messages(match_kind(MessageKind::RefillReply));
    (0..3).for_each(|slot| _ = start_machine_copy(&mut script, slot));
    script.run_for(SETTLING_TIME);
    assert!(script.get_record(0).slots == record.slots, "an empty copy has replaced a live member");
}

#[test]
fn reboots_without_a_read_quorum_report_no_blank_member() {
    let mut script = Script::start_with(|config| config.member.spare_limit = Some(4));
    let (writer, record) = (script.writer, script.get_record(0).clone());
    let blank_reports = script.copy_messages(match_kind(MessageKind::Blank));
    (0..4).for_each(|slot| _ = reboot_member(&mut script, slot));
    script.begin_write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    assert_eq!(*script.get_record(0), record);
    assert_eq!(script.remove_rule(blank_reports).len(), 0);
}

/// Returns the time until a rebooted slot of a recovered home votes.
fn measure_reboot_of_recovered_home(has_lost_sectors: bool) -> Duration {
    const HOME_SECTOR_COUNT: u32 = 64;
    let mut script = Script::start_with(|config| {
        config.sector_counts = vec![HOME_SECTOR_COUNT];
        config.member.limits.fetch_sectors = 4;
    });
    let (writer, dead_members) = (script.writer, script.initial_members[..4].to_vec());
    let joiners = [0, 1, 2, 3].map(|slot| script.restart_member(0, slot));
    script.order_recovery(0, &dead_members);
    joiners.into_iter().for_each(|joiner| script.wait_until_role(joiner, Role::Voter));
    assert_eq!(script.read(writer, SECTOR), ReadValue::Corrupt);
    if !has_lost_sectors {
        (0..HOME_SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    }
    script.run_for(SETTLING_TIME);
    let (start_time, candidate) = (script.get_time(), reboot_member(&mut script, 12));
    assert!(
        script.run_until(20 * SETTLING_TIME, |cluster| cluster.get_status(candidate).role == Role::Voter)
    );
    script.get_time() - start_time
}

/// A candidate proves every loss again, and no gather may wait for the dead member.
#[test]
fn lost_sectors_do_not_slow_the_healing_of_a_reboot() {
    let [intact_time, lost_time] = [false, true].map(measure_reboot_of_recovered_home);
    assert!(
        lost_time <= intact_time + Duration::from_secs(2),
        "lost sectors delay the swap from {intact_time:?} to {lost_time:?}"
    );
}

/// The schedule of seed 27021201479 on 5397e833. Only a slot's own host learns that its member was declared dead.
#[test]
fn a_declared_death_ends_a_stalled_seal_although_another_hosts_successor_has_promised() {
    let mut script = Script::start_with(|config| {
        config.geometry = Geometry::new(4, 1, 32).unwrap();
        (config.writer.late_member_margin, config.writer.min_spare_delay) = (0, Duration::from_secs(3600));
    });
    let (writer, members) = (script.writer, script.initial_members.clone());
    let get_stage = |cluster: &Cluster, node| cluster.get_prefill_status(node).map(|status| status.stage);
    let successor = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
    script.wait_until("the successor is ready", |cluster| {
        get_stage(cluster, successor) == Some(PrefillStage::Ready)
    });
    // The survivors have one shard each of an open write, and one of those is corrupt.
    script.restrict_writer(writer, &members[1..]);
    script.drop_messages(move |envelope| envelope.to == writer);
    script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(1));
    script.kill(writer);
    script.kill(members[0]);
    script.declare_sector_lost(0, SECTOR);
    script.corrupt(members[1], SECTOR, Corruption::FlipLogBit(SHARD_BIT));
    script.wait_until("the successor promises", |cluster| {
        get_stage(cluster, successor) == Some(PrefillStage::Promised)
    });

    let standby = script.start_member(0, 0);
    script.set_dead_members(standby, &[], PrefillKind::Standby);
    script.wait_until("the standby is ready", |cluster| {
        get_stage(cluster, standby) >= Some(PrefillStage::Ready)
    });
    script.run_for(SETTLING_TIME);
    assert!(script.get_status(members[1]).is_sealed);
    script.set_dead_members(standby, &members[..1], PrefillKind::Standby);
    let has_joined =
        script.run_until(2 * SETTLING_TIME, |cluster| cluster.get_status(standby).role == Role::Voter);
    assert!(has_joined, "the seal stays stalled");
    let writer = script.attach(0);
    assert_eq!(script.read(writer, SECTOR + 1), ReadValue::Written(V1));
}
