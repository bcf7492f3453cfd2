//! A partition costs no redundancy, because no slot is vacated to free spares.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayCommand, ArrayEvent, PrefillKind, Role};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{ClusterConfig, FIRST_RELEASE, MessageKind};
use rand::{RngExt, SeedableRng};

use crate::script::*;

/// The default spare limit has a floor far above 16 sectors. Without it, these arrays behave like large ones.
fn remove_spare_limit_floor(config: &mut ClusterConfig) {
    config.member.limits.min_spare_limit = 1;
}

fn set_full_spare_limit(config: &mut ClusterConfig) {
    config.member.spare_limit = Some(SECTOR_COUNT.into());
}

fn assert_all_initial_members_vote(script: &Script) {
    assert_eq!(script.get_record(0).iter_members().count(), SLOT_COUNT);
    assert!(script.initial_members.iter().all(|&node| script.get_status(node).role == Role::Voter));
}

/// Three members are partitioned while every other sector is written. Then one other member crashes.
#[test]
fn a_healed_partition_and_one_crash_keep_an_unchanged_sector() {
    for configure in [|_: &mut ClusterConfig| {}, remove_spare_limit_floor, set_full_spare_limit] {
        let mut script = Script::start_with(configure);
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let partition = script.isolate(&initial_members[10..]);
        (1..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
        script.run_for(Duration::from_secs(60));
        assert_eq!(script.get_status(initial_members[0]).spare_count, u64::from(SECTOR_COUNT) - 1);
        assert_all_initial_members_vote(&script);

        script.restart_member(0, 0);
        script.remove_rule(partition);
        script.run_for(SETTLING_TIME);
        assert_eq!(script.read(writer, SECTOR), Written(V1));
        script.resume_service_with(|sector| Written(if sector == SECTOR { V1 } else { V2 }));
    }
}

/// A record that vacated the partitioned slots could be accepted by one member, and adopted after they return.
#[test]
fn a_member_that_answers_is_never_removed() {
    for configure in [|_: &mut ClusterConfig| {}, remove_spare_limit_floor, set_full_spare_limit] {
        let mut script = Script::start_with(configure);
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let partition = script.isolate(&initial_members[10..]);
        let accepts = script.hold_messages(match_kind(MessageKind::Accept));
        for sector in 0..SECTOR_COUNT {
            script.begin_write(writer, sector, V2);
        }
        script.run_for(Duration::from_secs(60));
        assert_eq!(script.get_status(initial_members[0]).spare_count, u64::from(SECTOR_COUNT));
        assert_eq!(script.iter_held().count(), 0, "a member proposed a record");
        script.remove_rule(partition);
        script.run_for(SETTLING_TIME);
        assert_all_initial_members_vote(&script);

        script.restart_member(0, 9);
        script.release(accepts);
        script.run_for(SETTLING_TIME);
        assert!(initial_members[10..].iter().all(|&node| script.get_status(node).role == Role::Voter));
        script.resume_service_with(|_| Written(V2));
    }
}

fn restart_exited_members(script: &mut Script) {
    for (slot, member) in script.get_members(0).into_iter().enumerate() {
        if !script.is_alive(member) {
            script.start_member(0, slot);
        }
    }
}

/// Partitions, delays and clones, without any kill.
fn run_partitions_and_clones(seed: u64, spare_limit: Option<u64>) {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let mut script = Script::start_with(|config| {
        remove_spare_limit_floor(config);
        (config.seed, config.member.spare_limit) = (seed, spare_limit);
        config.writer.late_member_margin = [0, 5][seed as usize % 2];
    });
    let writer = script.writer;
    let mut values = vec![V1; SECTOR_COUNT as usize];
    let (mut rules, mut last_token) = (Vec::new(), 0);
    for step in 0..120 {
        let members = script.get_members(0);
        let subset = Vec::from_iter(
            (0..random.random_range(1..6)).map(|_| members[random.random_range(0..SLOT_COUNT)]),
        );
        match random.random_range(0..8) {
            0 => rules.push(script.isolate(&subset)),
            1 => rules.push(script.hold_messages(move |envelope| envelope.involves_any(&subset))),
            2 => {
                let kind = MessageKind::ALL[random.random_range(0..MessageKind::ALL.len())];
                rules.push(script.hold_messages(match_kind(kind)));
            }
            3 if seed % 4 < 2 => _ = script.start_member(0, random.random_range(0..SLOT_COUNT)),
            _ if !rules.is_empty() => script.release(rules.swap_remove(random.random_range(0..rules.len()))),
            _ => {}
        }
        for _ in 0..3 {
            let sector = random.random_range(0..SECTOR_COUNT);
            values[sector as usize] = 10 + step;
            last_token = script.begin_write(writer, sector, 10 + step);
        }
        script.run_for(Duration::from_micros(1 << random.random_range(6..22)));
        restart_exited_members(&mut script);
    }
    script.heal();
    for _ in 0..30 {
        script.run_for(Duration::from_secs(1));
        restart_exited_members(&mut script);
    }
    assert!(script.is_committed(writer, last_token), "seed {seed}: the last write has not committed");
    for sector in 0..SECTOR_COUNT {
        assert_eq!(script.read(writer, sector), Written(values[sector as usize]), "seed {seed}");
    }
}

#[test]
fn partitions_and_clones_alone_lose_nothing() {
    for spare_limit in [Some(4), None] {
        (0..20).for_each(|seed| run_partitions_and_clones(seed, spare_limit));
    }
}

#[test]
fn standbys_end_a_pause_at_the_spare_limit() {
    let mut script = Script::start_with(set_full_spare_limit);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.isolate(&initial_members[10..]);
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    let token = script.begin_write(writer, SECTOR, V3);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_committed(writer, token));
    assert_eq!(script.read(writer, 1), Written(V2));

    for slot in 10..SLOT_COUNT {
        script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Standby);
    }
    script.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
}

#[test]
fn the_writer_names_the_spare_limit_only_while_writes_pause() {
    let mut script = Script::start_with(set_full_spare_limit);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let names_spare_limit = |script: &Script| {
        let reports = script.iter_events(writer).filter_map(|event| match event {
            ArrayEvent::Members(members) => Some(members.to_string()),
            _ => None,
        });
        Vec::from_iter(reports).pop().unwrap().contains("spare limit")
    };
    script.isolate(&initial_members[10..]);
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    script.begin_write(writer, SECTOR, V3);
    script.run_for(SETTLING_TIME);
    assert!(names_spare_limit(&script));
    script.heal();
    script.run_for(SETTLING_TIME);
    assert!(!names_spare_limit(&script));
}

/// The volume sends writes until the report of the pause reaches it.
#[test]
fn only_the_writes_that_the_volume_has_exempted_commit_during_a_pause() {
    let mut script = Script::start_with(set_full_spare_limit);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.isolate(&initial_members[10..]);
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    let exempt_token = script.begin_write(writer, SECTOR, V3);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_committed(writer, exempt_token));
    script.submit(writer, ArrayCommand::FinishQueuedWrites);
    script.wait_until("the exempt write commits", |cluster| cluster.is_committed(writer, exempt_token));
    let later_token = script.begin_write(writer, SECTOR, V2);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_committed(writer, later_token));
}

/// A proposer of an earlier release vacates a slot that a read quorum lists.
#[test]
fn no_probe_reply_lists_a_silent_slot() {
    let mut script = Script::start_with(set_full_spare_limit);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.isolate(&initial_members[10..]);
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
    script.run_for(SETTLING_TIME);
    let recording = script.copy_messages(match_kind(MessageKind::ProbeReply));
    script.attach(0);
    let replies = script.remove_rule(recording);
    assert!(!replies.is_empty());
    for reply in replies {
        assert!(
            matches!(reply.message.body, Body::ProbeReply { silent_slots, .. } if silent_slots.is_empty())
        );
    }
}

/// Each standby first reaches half of the voters, which then have no room for the other.
#[test]
fn standbys_that_split_the_voters_at_the_candidate_cap_both_vote() {
    let mut script = Script::start_with(|config| config.member.limits.candidates = 1);
    let initial_members = script.initial_members.clone();
    let standbys = [(11, 0..5), (12, 5..11)].map(|(slot, hidden_slots)| {
        script.kill(initial_members[slot]);
        let standby = script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Standby);
        script.set_route(0, slot, standby);
        let hidden = initial_members[hidden_slots].to_vec();
        script.drop_messages(move |envelope| envelope.from == standby && hidden.contains(&envelope.to));
        standby
    });
    script.run_for(SETTLING_TIME);
    script.heal();
    standbys.into_iter().for_each(|standby| script.wait_until_role(standby, Role::Voter));
    script.resume_service(Written(V1));
}

#[test]
fn a_new_signer_or_record_does_not_end_a_pause_at_the_spare_limit() {
    let mut script = Script::start_with(|config| {
        (config.member.spare_limit, config.member.limits.min_spare_limit) = (Some(2), 1)
    });
    let (mut writer, initial_members) = (script.writer, script.initial_members.clone());
    script.isolate(&initial_members[12..]);
    (0..2).for_each(|sector| script.write(writer, sector, V1));
    script.run_for(SETTLING_TIME);
    for sector in 2..6 {
        if sector % 2 == 0 {
            script.kill(writer);
            writer = script.attach(0);
        }
        script.begin_write(writer, sector, V1);
        if sector % 2 == 1 {
            script.cycle_member(0);
        }
        script.run_for(SETTLING_TIME);
        assert_eq!(script.get_status(initial_members[1]).spare_count, 2, "sector {sector}");
    }
    script.resume_service(Written(V1));
}

/// The volume would send its paused writes, and exempt a window of them when the pause resumes.
#[test]
fn an_outage_of_the_writer_does_not_end_a_pause_at_the_spare_limit() {
    let mut script = Script::start_with(set_full_spare_limit);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let list_pause_states = |script: &Script| {
        let mut states = Vec::from_iter(script.iter_events(writer).filter_map(|event| match event {
            ArrayEvent::Members(members) => Some(members.is_spare_memory_full),
            _ => None,
        }));
        states.dedup();
        states
    };
    script.isolate(&initial_members[12..]);
    (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V1));
    script.run_for(SETTLING_TIME);
    let expected = list_pause_states(&script);
    assert_eq!(expected.last(), Some(&true));

    let outage = script.isolate(&[writer]);
    script.run_for(SETTLING_TIME);
    script.remove_rule(outage);
    script.run_for(SETTLING_TIME);
    assert_eq!(list_pause_states(&script), expected, "the outage has ended the pause");

    // The pause ends during a second outage.
    script.heal();
    script.isolate(&[writer]);
    script.run_for(2 * SETTLING_TIME);
    script.heal();
    script.write(writer, SECTOR, V2);
    assert_eq!(list_pause_states(&script).last(), Some(&false));
}

#[test]
fn a_member_that_only_the_writer_cannot_reach_causes_no_long_pause() {
    let mut script = Script::start_with(|config| {
        (config.member.spare_limit, config.member.limits.min_spare_limit) = (Some(4), 1)
    });
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let member = initial_members[12];
    script
        .drop_messages(move |envelope| envelope.involves_any(&[writer]) && envelope.involves_any(&[member]));
    script.run_for(SETTLING_TIME);
    for index in 0..10 * SECTOR_COUNT {
        let token = script.begin_write(writer, index % SECTOR_COUNT, V1);
        let is_committed =
            script.run_until(Duration::from_millis(250), |cluster| cluster.is_committed(writer, token));
        assert!(is_committed, "write {index} waits for status_timeout");
    }
    script.resume_service(Written(V1));
}
