//! Refill and repair from fewer than a read quorum.

use ramvault_simulator::Corruption;

use super::*;

#[test]
fn three_exits_during_three_refills_lose_nothing() {
    let mut script = start_cache_array();
    (0..3).for_each(|slot| _ = script.pause_refill(slot, 0));
    restart_members(&mut script, 3..6);
    script.wait_until("the seal ends", has_majority_sealed);
    check_recovery(script, Written(V1));
}

#[test]
fn six_joiners_may_exit_during_their_refill() {
    let mut script = start_cache_array();
    script.hold_messages(match_kind(MessageKind::RefillReply));
    restart_members(&mut script, 0..6);
    script.wait_until_held("the refill begins", |_| true);
    restart_members(&mut script, 0..6);
    check_recovery(script, Written(V1));
}

#[test]
fn an_array_survives_the_exit_of_every_initial_member_in_turn() {
    let mut script = start_cache_array();
    for slots in [0..6, 6..12, 7..13] {
        restart_members(&mut script, slots);
        wait_until_recovered(&mut script);
    }
    check_recovery(script, Written(V1));
}

#[test]
fn refilling_members_pass_an_undecodable_write() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    (0..2).for_each(|slot| _ = script.pause_refill(slot, 0));
    script.write(writer, 1, V1);
    script.orphan_write(writer, V2, &initial_members[2..12]);
    restart_members(&mut script, 2..6);
    script.wait_until("the seal ends", has_majority_sealed);
    check_recovery(script, Corrupt);
}

#[test]
fn a_corrupt_cell_costs_its_sector_only_if_too_few_shards_remain() {
    for (exit_count, expected) in [(5, Written(V1)), (6, Corrupt)] {
        let mut script = start_cache_array();
        let damaged_member = script.initial_members[12];
        restart_members(&mut script, 0..exit_count);
        script.corrupt(damaged_member, SECTOR, Corruption::FlipBit(SHARD_BIT));
        check_recovery(script, expected);
    }
}

#[test]
fn old_cells_on_the_survivors_do_not_bring_an_old_value_back() {
    for replaced_count in [1, 4, 7] {
        let mut script = start_cache_array();
        let (writer, members) = (script.writer, script.initial_members[6..][..replaced_count].to_vec());
        let cells = Vec::from_iter(members.iter().map(|&member| script.copy_cell(member, SECTOR)));
        script.write(writer, SECTOR, V2);
        script.wait_until_at_rest();
        restart_members(&mut script, 0..6);
        for (member, cell) in members.into_iter().zip(cells) {
            script.corrupt(member, SECTOR, Corruption::Replace(cell));
        }
        check_recovery(script, Corrupt);
    }
}

#[test]
fn a_refill_from_a_majority_waits_for_every_member() {
    let mut script = start_cache_array();
    let (damaged_member, slow_member) = (script.initial_members[11], script.initial_members[12]);
    script.hold_messages(move |envelope| {
        envelope.from == slow_member
            && matches!(envelope.get_kind(), MessageKind::FetchReply | MessageKind::RefillReply)
    });
    restart_members(&mut script, 0..5);
    script.corrupt(damaged_member, SECTOR, Corruption::FlipBit(SHARD_BIT));
    script.run_for(SETTLING_TIME);
    assert!(has_majority_sealed(&script));
    assert_eq!((count_voters(&script), script.sum_counter(|counters| counters.undecodable_writes)), (8, 0));
    check_recovery(script, Written(V1));
}

/// Three dead members block `stable`, so every write since then has its spares.
#[test]
fn a_home_keeps_the_writes_that_its_spares_decode() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    script.write(writer, SECTOR, V2);
    restart_members(&mut script, 0..6);
    script.drop_messages(match_kind(MessageKind::Refill));
    script.order_recovery(0, &initial_members[..6]);
    script.run_for(SETTLING_TIME);
    assert!(has_majority_sealed(&script));
    check_recovery_with(script, |sector| if sector == SECTOR { Written(V2) } else { Corrupt });
}

#[test]
fn a_home_keeps_the_ranges_that_an_earlier_joiner_has_copied() {
    let mut script = Script::start_with(|config| config.sector_counts = vec![140]);
    let initial_members = script.initial_members.clone();
    let (joiner, _) = script.pause_refill(0, 1);
    let copied_count = list_shards(&script, joiner).len() as u32;
    assert!((1..140).contains(&copied_count));
    restart_members(&mut script, 1..4);
    script.order_recovery(0, &initial_members[1..4]);
    script.wait_until("the seal ends", has_majority_sealed);
    script.run_for(SETTLING_TIME);
    check_recovery_with(script, |sector| if sector < copied_count { Written(V1) } else { Corrupt });
}

/// Every member has reported the write as applied, so a dead joiner of a later record keeps no spare of it.
#[test]
fn a_home_loses_a_write_that_was_stable_on_one_member_before_the_seal() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let informed_member = initial_members[12];
    script.kill(initial_members[0]);
    script.write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(100));
    script.kill(writer);
    script.order_recovery(0, &initial_members[..4]);
    let reports = script.drop_messages(move |envelope| {
        let has_progress = matches!(envelope.get_kind(), MessageKind::Status | MessageKind::ProbeReply);
        (has_progress && envelope.to != informed_member) || envelope.get_kind() == MessageKind::Refill
    });
    script.restart_member(0, 0);
    script.run_for(SETTLING_TIME);
    let is_stable = |member: &&NodeId| script.get_status(**member).stable == script.get_commit(0);
    assert_eq!(Vec::from_iter(initial_members[1..].iter().filter(is_stable)), [&informed_member]);

    script.isolate(&initial_members[1..4]);
    let joiner = script.start_member(0, 1);
    script.run_for(Duration::from_millis(10));
    script.kill(joiner);
    script.order_recovery(0, &initial_members[1..4]);
    script.wait_until("the seal ends", has_majority_sealed);
    assert!(script.get_record(0).find_slot(joiner.get_key()).is_some());
    script.remove_rule(reports);
    script.run_for(SETTLING_TIME);
    restart_members(&mut script, 1..4);
    script.order_recovery(0, &[joiner]);
    check_recovery_with(script, |_| Corrupt);
}

/// The three members that had proven the loss are dead, and the joiners store the write before they learn `stable`.
#[test]
fn a_stable_write_without_shards_blocks_no_level() {
    let mut script = start_cache_array();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let version = script.orphan_write(writer, V2, &initial_members[..10]);
    let refills = script.hold_messages(match_kind(MessageKind::RefillReply));
    let joiners = restart_members(&mut script, 0..4);
    let receivers = joiners.clone();
    let reports = script.drop_messages(move |envelope| {
        receivers.contains(&envelope.to)
            && matches!(envelope.get_kind(), MessageKind::Status | MessageKind::FetchReply)
    });
    script.wait_until("the write is stable", |cluster| {
        cluster.get_status(initial_members[4]).stable == version
    });
    script.release(refills);
    joiners.iter().for_each(|&joiner| script.wait_until_role(joiner, Role::Voter));
    initial_members[10..].iter().for_each(|&member| script.kill(member));
    script.remove_rule(reports);
    let writer = script.attach(0);
    assert_eq!(script.read(writer, 1), Written(V1));
}

/// The reports are from the previous record, whose members had all applied the write.
#[test]
fn a_home_loses_a_write_that_delayed_reports_make_stable_after_four_losses() {
    let mut script = Script::start_with_all_spares();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    let laggard = initial_members[11];
    script.write(writer, SECTOR, V2);
    script.drop_messages(move |envelope| envelope.to == writer);
    script.hold_messages(move |envelope| envelope.to == laggard && envelope.from != writer);
    script.drop_messages(match_kind(MessageKind::Status));
    script.run_for(Duration::from_secs(1));
    script.kill(writer);
    let (segment, joiner) = (script.get_record(0).segment, script.restart_member(0, 12));
    script.run_for(Duration::from_millis(10));
    script.kill(joiner);
    script.wait_until("the joiner is listed", |cluster| cluster.get_record(0).segment > segment);
    initial_members[..3].iter().for_each(|&member| script.kill(member));
    script.deliver_held(|held| held.get_kind() == MessageKind::Status && held.message.segment == segment);
    assert_eq!(script.get_status(laggard).stable, script.get_commit(0));
    script.heal();
    script.run_for(SETTLING_TIME);
    for slot in [0, 1, 2, 12] {
        script.restart_member(0, slot);
    }
    script.order_recovery(0, &[&initial_members[..3], &[joiner]].concat());
    check_recovery_with(script, |_| Corrupt);
}
