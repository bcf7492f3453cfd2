//! A majority seal rolls forward every write that may have committed, and loses only an undecodable body.

use ramvault_simulator::Corruption;

use super::*;

#[test]
fn an_orphan_is_rolled_back_lost_or_kept_by_its_holder_count() {
    for (exit_count, holder_count) in
        (4..=6).flat_map(|exits| (1..=13 - exits).map(move |holders| (exits, holders)))
    {
        let mut script = start_cache_array();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.orphan_write(writer, V2, &initial_members[..exit_count + holder_count]);
        script.run_for(Duration::from_millis(5));
        restart_members(&mut script, 0..exit_count);
        let expected = match holder_count {
            7.. => Written(V2),
            _ if exit_count + holder_count >= 10 => Corrupt,
            _ => Written(V1),
        };
        println!("exit_count {exit_count}, holder_count {holder_count}");
        check_recovery(script, expected);
    }
}

/// Commits `batches` on slots 0 to 9 alone, and kills the writer.
fn commit_without_three_members(script: &mut Script, batches: &[Vec<(u32, Option<u64>)>]) {
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let outage = script.isolate(&initial_members[10..]);
    for batch in batches {
        let token = script.begin_batch(writer, batch);
        script.wait_until("the batch commits", |cluster| cluster.is_committed(writer, token));
    }
    script.kill(writer);
    script.run_for(Duration::from_millis(5));
    script.remove_rule(outage);
}

#[test]
fn no_sector_of_an_undecodable_batch_returns_to_its_old_value() {
    let mut script = start_cache_array();
    commit_without_three_members(&mut script, &[vec![(0, Some(V2)), (1, None), (2, Some(V2))]]);
    restart_members(&mut script, 0..6);
    check_recovery_with(script, |sector| {
        *[Corrupt, Discarded, Corrupt].get(sector as usize).unwrap_or(&Written(V1))
    });
}

#[test]
fn an_undecodable_gap_of_many_messages_is_leveled() {
    let mut script = Script::start_with(|config| {
        config.geometry = Geometry::new(7, 6, 32).unwrap();
        (config.sector_counts, config.member.limits.message_bytes) = (vec![100], 100);
    });
    commit_without_three_members(
        &mut script,
        &Vec::from_iter((0..90).map(|sector| vec![(sector, Some(V2))])),
    );
    restart_members(&mut script, 0..6);
    check_recovery_with(script, |sector| if sector < 90 { Corrupt } else { Written(V1) });
}

#[test]
fn the_level_waits_for_the_slowest_holder() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.orphan_write(writer, V2, &initial_members[..11]);
    script.drop_messages(match_kind(MessageKind::Leveled));
    script.hold_messages(move |envelope| {
        envelope.from == initial_members[10] && envelope.get_kind() == MessageKind::CatchUpReply
    });
    restart_members(&mut script, 0..4);
    script.wait_until_held("the level begins", |_| true);
    script.run_for(SETTLING_TIME);
    script.heal();
    wait_until_recovered(&mut script);
    assert_eq!(script.sum_counter(|counters| counters.undecodable_writes), 0);
    check_recovery(script, Written(V2));
}

/// A reply with spares reaches the size limit after half as many entries.
#[test]
fn a_reply_that_ends_at_the_size_limit_proves_no_loss() {
    for message_bytes in [200, 300, 400, 500] {
        let mut script = Script::start_with(|config| {
            (config.writer.late_member_margin, config.member.limits.message_bytes) = (2, message_bytes)
        });
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let outage = script.isolate(&initial_members[12..]);
        (0..SECTOR_COUNT).for_each(|sector| script.write(writer, sector, V2));
        script.kill(writer);
        script.run_for(Duration::from_millis(5));
        restart_members(&mut script, 5..11);
        script.remove_rule(outage);
        script.order_recovery(0, &initial_members[5..11]);
        // Slot 11 has no spares, and its longer reply must precede the last one.
        script.hold_messages(move |envelope| {
            envelope.from == initial_members[0] && envelope.get_kind() == MessageKind::CatchUpReply
        });
        for _ in 0..500 {
            script.run_for(Duration::from_millis(2));
            script.deliver_held(|_| true);
        }
        script.heal();
        wait_until_recovered(&mut script);
        assert_eq!(script.sum_counter(|counters| counters.undecodable_writes), 0);
        check_recovery_with(script, |_| Written(V2));
    }
}

#[test]
fn a_voter_that_missed_the_level_passes_an_undecodable_write() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let version = script.orphan_write(writer, V2, &initial_members[..10]);
    let late_member = initial_members[12];
    script.drop_messages(move |envelope| envelope.to == late_member && is_majority_level(envelope));
    restart_members(&mut script, 0..4);
    script.wait_until("the seal ends", has_majority_sealed);
    assert!(script.get_status(late_member).last < version);
    check_recovery(script, Corrupt);
}

#[test]
fn a_live_writer_learns_of_the_seal_before_its_open_write_commits() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.restrict_writer(writer, &initial_members[4..10]);
    let token = script.begin_write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(5));
    restart_members(&mut script, 0..4);
    script.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
    let mut earlier_events =
        script.iter_events(writer).take_while(|&event| *event != ArrayEvent::Committed { token });
    assert!(earlier_events.any(|event| *event == ArrayEvent::MajoritySealed { last_kept_token: token }));
    drop(earlier_events);
    script.heal();
    wait_until_recovered(&mut script);
    assert_eq!(script.read(writer, SECTOR), Corrupt);
    script.write(writer, SECTOR, V2);
    check_recovery(script, Written(V2));
}

#[test]
fn nothing_commits_until_a_read_quorum_votes() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let outage = script.restrict_writer(writer, &[]);
    let (version, token) = (script.get_next_version(), script.begin_write(writer, SECTOR, V2));
    initial_members[..6].iter().for_each(|&member| script.kill(member));
    script.order_recovery(0, &initial_members[..6]);
    script.wait_until("the seal ends", has_majority_sealed);
    script.remove_rule(outage);
    script.run_for(SETTLING_TIME);
    assert_eq!((script.get_record(0).iter_members().count(), script.count_holders(version)), (7, 7));
    assert!(!script.is_committed(writer, token));
    restart_members(&mut script, 0..3);
    script.wait_until("the write commits", |cluster| cluster.is_committed(writer, token));
    restart_members(&mut script, 3..6);
    check_recovery(script, Written(V2));
}

/// Without that promise, its slot counts as a holder, and the write as possibly committed.
#[test]
fn a_slow_promise_still_rolls_an_undecodable_orphan_back() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.orphan_write(writer, V2, &initial_members[..9]);
    let slow_member = initial_members[12];
    script.set_clock_frozen(slow_member, true);
    script.hold_messages(move |envelope| {
        envelope.from == slow_member && envelope.get_kind() == MessageKind::Promise
    });
    restart_members(&mut script, 0..4);
    script.wait_until_held("the seal lacks one promise", |_| true);
    script.run_for(SETTLING_TIME);
    script.set_clock_frozen(slow_member, false);
    check_recovery(script, Written(V1));
}

/// The probe counts 7 voters, and the joiners vote before the promises, so the writer sends another entry.
#[test]
fn a_seal_that_only_fills_a_vacancy_rolls_an_undecodable_orphan_back() {
    for (joiner_count, holder_count) in [(3, 4), (3, 6), (5, 5)] {
        let mut script = start_cache_array();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        let refills = script.hold_messages(match_kind(MessageKind::RefillReply));
        initial_members[..6].iter().for_each(|&member| script.kill(member));
        let joiners = restart_members(&mut script, 0..joiner_count);
        script.order_recovery(0, &initial_members[..6]);
        script.wait_until_held("the refill begins", |_| true);
        let probes = script.hold_messages(match_kind(MessageKind::ProbeReply));
        let proposer = initial_members[12];
        script.drop_messages(move |envelope| {
            envelope.from != proposer && envelope.get_kind() == MessageKind::Probe
        });
        script.restart_member(0, 5);
        script.wait_until_held("the probe is answered", |held| held.to == proposer);
        script.set_clock_frozen(proposer, true);
        script.run_for(Duration::from_millis(5));
        script.release(refills);
        joiners.iter().for_each(|&joiner| script.wait_until_role(joiner, Role::Voter));
        script.run_for(Duration::from_millis(5));
        script.orphan_write(writer, V2, &initial_members[6..][..holder_count]);
        script.run_for(Duration::from_millis(5));
        let segment = script.get_record(0).segment;
        let promises = script.hold_messages(move |envelope| {
            joiners.contains(&envelope.from) && envelope.get_kind() == MessageKind::Promise
        });
        script.release(probes);
        script.set_clock_frozen(proposer, false);
        script.wait_until_held("a joiner promises", |_| true);
        script.run_for(Duration::from_millis(5));
        script.release(promises);
        script.wait_until("a second majority seal ends", |cluster| {
            cluster.get_record(0).majority_segment > segment
        });
        restart_members(&mut script, joiner_count..5);
        check_recovery(script, Written(V1));
    }
}

/// Six holders, one dead member and three vacant slots are no write quorum.
#[test]
fn a_vacant_slot_counts_as_no_holder_of_an_orphan() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    initial_members[..4].iter().for_each(|&member| script.kill(member));
    let joiner = script.restart_member(0, 3);
    script.order_recovery(0, &initial_members[..4]);
    script.wait_until_role(joiner, Role::Voter);
    script.run_for(Duration::from_millis(5));
    script.orphan_write(writer, V2, &initial_members[7..]);
    script.run_for(Duration::from_millis(5));
    restart_members(&mut script, 0..4);
    check_recovery(script, Written(V1));
}

/// Twelve primaries are not durable by the shard count, and commit because every member has one.
#[test]
fn a_write_that_all_members_hold_beside_a_vacant_slot_is_not_rolled_back() {
    let mut script = Script::start_with(|config| config.writer.late_member_margin = 0);
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.request_leave(initial_members[0], 0, Default::default());
    script.wait_until_role(initial_members[0], Role::Retired);
    script.run_for(SETTLING_TIME);
    script.write(writer, SECTOR, V2);
    script.isolate(&[writer]);
    script.kill(writer);
    let commit = script.get_commit(0);
    assert!(
        initial_members[1..].iter().all(|&member| script.get_member(member).progress().protected < commit)
    );
    restart_members(&mut script, 0..4);
    script.order_recovery(0, &initial_members[1..4]);
    check_recovery_with(script, |_| Corrupt);
}

/// Four voters and four removed members are no write quorum, and no commit counts the joiners.
#[test]
fn a_refilling_joiner_counts_as_no_holder_of_an_orphan() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let joiners = Vec::from_iter((0..2).map(|slot| script.pause_refill(slot, 0).0));
    script.write(writer, 1, V1);
    script.orphan_write(writer, V2, &[&joiners[..], &initial_members[2..10]].concat());
    restart_members(&mut script, 2..6);
    script.wait_until("the seal ends", has_majority_sealed);
    check_recovery(script, Written(V1));
}

/// A discard has no header, and a seal gives up no line without one.
#[test]
fn a_discard_whose_provisional_cells_are_all_corrupt_is_leveled() {
    let mut script = start_cache_array();
    let (writer, initial_members, version) =
        (script.writer, script.initial_members.clone(), script.get_next_version());
    script.restrict_writer(writer, &initial_members[..12]);
    script.drop_messages(move |envelope| envelope.to == writer);
    script.begin_batch(writer, &[(SECTOR, None)]);
    script
        .wait_until("12 members store it", |cluster| cluster.get_status(initial_members[11]).last == version);
    script.kill(writer);
    script.declare_sector_lost(0, SECTOR);
    initial_members[6..12]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipLogBit(SHARD_BIT)));
    restart_members(&mut script, 0..6);
    script.wait_until("the seal ends", has_majority_sealed);
    check_recovery(script, Discarded);
}
