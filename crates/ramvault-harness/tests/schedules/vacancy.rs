//! A partition costs no redundancy, because by default no slot is vacated while its spares fit in memory.

use std::time::Duration;

use ramvault_harness::simulator::ReadValue::Written;
use ramvault_harness::simulator::{ClusterConfig, MessageKind};
use ramvault_protocol::Role;
use rand::{RngExt, SeedableRng};

use crate::script::*;

/// The default spare limit has a floor far above 16 sectors. Without it, these arrays behave like large ones.
fn remove_spare_limit_floor(config: &mut ClusterConfig) {
    config.member.limits.min_spare_limit = 1;
}

fn assert_all_founders_vote(script: &Script) {
    assert_eq!(script.get_record(0).iter_members().count(), SLOT_COUNT);
    assert!(script.founders.iter().all(|&node| script.get_status(node).role == Role::Voter));
}

/// Three members are partitioned while every other sector is written. Then one other member crashes.
#[test]
fn a_healed_partition_and_one_crash_keep_an_unchanged_sector() {
    for configure in [|_: &mut ClusterConfig| {}, remove_spare_limit_floor] {
        let mut script = Script::start_with(configure);
        let (writer, founders) = (script.writer, script.founders.clone());
        let partition = script.isolate(&founders[10..]);
        (1..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
        script.run_for(Duration::from_secs(60));
        assert_eq!(script.get_status(founders[0]).spare_count, u64::from(SECTOR_COUNT) - 1);
        assert_all_founders_vote(&script);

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
    for configure in [|_: &mut ClusterConfig| {}, remove_spare_limit_floor] {
        let mut script = Script::start_with(configure);
        let (writer, founders) = (script.writer, script.founders.clone());
        let partition = script.isolate(&founders[10..]);
        let accepts = script.hold_messages(match_kind(MessageKind::Accept));
        for sector in 0..SECTOR_COUNT {
            script.begin_write(writer, sector, V2);
        }
        script.run_for(Duration::from_secs(60));
        assert_eq!(script.get_status(founders[0]).spare_count, u64::from(SECTOR_COUNT));
        assert_eq!(script.iter_held().count(), 0, "a member proposed a record");
        script.remove_rule(partition);
        script.run_for(SETTLING_TIME);
        assert_all_founders_vote(&script);

        script.restart_member(0, 9);
        script.release(accepts);
        script.run_for(SETTLING_TIME);
        assert!(founders[10..].iter().all(|&node| script.get_status(node).role == Role::Voter));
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

/// Partitions, delays and clones, without any kill. Returns the number of proposed vacancies.
fn run_partitions_and_clones(seed: u64, spare_limit: Option<u64>) -> u64 {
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
    script.sum_counter(|counters| counters.vacancies)
}

#[test]
fn partitions_and_clones_alone_lose_nothing() {
    let count_vacancies =
        |spare_limit| (0..20).map(|seed| run_partitions_and_clones(seed, spare_limit)).sum::<u64>();
    assert!(count_vacancies(Some(4)) > 0);
    assert_eq!(count_vacancies(None), 0);
}
