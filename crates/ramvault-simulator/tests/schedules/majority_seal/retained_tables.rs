//! A majority seal lists a dead member's candidate as a joiner, which keeps its table.

use ramvault_protocol::{CellLayout, RefillMode, ShardLocation};
use ramvault_simulator::Corruption;

use super::*;

/// Kills slot 0, whose `successor` takes its address, and restarts the slots from 1 to `loss_count - 1`.
fn lose_members(script: &mut Script, successor: NodeId, loss_count: usize) {
    let incumbent = script.initial_members[0];
    script.kill(incumbent);
    script.set_route(0, 0, successor);
    restart_members(script, 1..loss_count);
}

fn recover_home(script: &mut Script) {
    let dead_members = script.initial_members[..4].to_vec();
    script.run_for(SETTLING_TIME);
    script.order_recovery(0, &dead_members);
    script.wait_until("the seal ends", has_majority_sealed);
}

/// Returns a successor of slot 0 that has `V1` of every sector, although `SECTOR` has `V2` on the members.
fn start_lagging_successor(script: &mut Script) -> NodeId {
    let successor = start_ready_successor(script, 0);
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    script.drop_messages(move |envelope| {
        envelope.to == successor
            && (envelope.from == incumbent || envelope.get_kind() == MessageKind::CatchUpReply)
    });
    script.write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(50));
    successor
}

/// The 9 voters and the successor have a read quorum of shards.
#[test]
fn a_recovery_keeps_the_table_of_a_ready_successor() {
    let mut script = Script::start();
    let successor = start_ready_successor(&mut script, 0);
    lose_members(&mut script, successor, 4);
    recover_home(&mut script);
    check_recovery(script, Written(V1));
}

#[test]
fn no_joiner_proves_a_loss_while_the_successor_refills() {
    let mut script = Script::start();
    let successor = start_ready_successor(&mut script, 0);
    lose_members(&mut script, successor, 4);
    script.drop_messages(move |envelope| {
        envelope.to == successor && envelope.get_kind() == MessageKind::RefillReply
    });
    recover_home(&mut script);
    script.wait_until("the other joiners vote", |cluster| count_voters(cluster) == 12);
    let writer = script.attach(0);
    assert_eq!(script.read(writer, SECTOR), Written(V1));
    assert_eq!(script.sum_counter(|counters| counters.undecodable_writes), 0);
}

#[test]
fn a_recovery_prefers_the_successor_to_a_blank_enclave() {
    let mut script = Script::start();
    let successor = start_ready_successor(&mut script, 0);
    lose_members(&mut script, successor, 4);
    let rival = script.start_clone(0, 0, FIRST_RELEASE);
    recover_home(&mut script);
    script.kill(rival);
    check_recovery(script, Written(V1));
}

#[test]
fn a_lagging_successor_waits_for_the_operator_and_brings_no_old_value_back() {
    let mut script = Script::start();
    let successor = start_lagging_successor(&mut script);
    lose_members(&mut script, successor, 4);
    script.run_for(Duration::from_secs(30));
    recover_home(&mut script);
    check_recovery(script, Written(V2));
}

#[test]
fn a_retained_cell_of_an_unknown_version_is_erased() {
    let mut script = Script::start();
    let successor = start_lagging_successor(&mut script);
    lose_members(&mut script, successor, 4);
    script.declare_sector_lost(0, SECTOR);
    let refills = script.hold_messages(match_kind(MessageKind::Refill));
    recover_home(&mut script);
    for member in script.initial_members.clone()[4..9].iter() {
        script.corrupt(*member, SECTOR, Corruption::FlipBit(SHARD_BIT));
    }
    script.release(refills);
    check_recovery(script, Corrupt);
}

#[test]
fn erasure_waits_for_the_refill_of_a_retained_table() {
    let mut script = start_cache_array();
    let successor = start_lagging_successor(&mut script);
    let version = script.get_commit(0);
    script.drop_messages(move |envelope| {
        envelope.to == successor && envelope.get_kind() == MessageKind::RefillReply
    });
    lose_members(&mut script, successor, 4);
    recover_home(&mut script);
    script.wait_until("the other joiners vote", |cluster| count_voters(cluster) == 12);
    script.run_for(SETTLING_TIME);
    assert!(script.get_status(script.initial_members[12]).stable < version);
    check_recovery(script, Written(V2));
}

/// The schedule of seed 4101901061 on d18e6e69.
#[test]
fn erasure_waits_for_the_retained_spare_of_a_damaged_cell() {
    let mut script = Script::start_with_all_spares();
    let (writer, incumbent, late_member) =
        (script.writer, script.initial_members[0], script.initial_members[1]);
    // `stable` stays below `old_version`, so the successor copies and keeps that spare.
    let old_version = script.get_next_version();
    script.isolate(&[late_member]);
    script.write(writer, SECTOR, V3);
    script.run_for(Duration::from_millis(50));
    let successor = start_ready_successor(&mut script, 0);
    let has_old_spare = move |cluster: &Cluster| {
        let shards = list_shards(cluster, successor);
        shards.iter().any(|held| held.location == ShardLocation::Spare && held.version == old_version)
    };
    script.drop_messages(move |envelope| {
        envelope.to == successor
            && (envelope.from == incumbent
                || matches!(envelope.get_kind(), MessageKind::CatchUpReply | MessageKind::RefillReply))
    });
    script.write(writer, SECTOR, V2);
    script.run_for(Duration::from_millis(50));
    lose_members(&mut script, successor, 4);
    let refills = script.hold_messages(match_kind(MessageKind::Refill));
    recover_home(&mut script);
    script.wait_until("the successor joins", |cluster| cluster.get_status(successor).role == Role::Refilling);
    script.corrupt(successor, SECTOR, Corruption::FlipBit(8 * CellLayout::VERSION.start + 40));
    script.run_for(SETTLING_TIME);
    assert!(has_old_spare(&script));

    script.release(refills);
    script.wait_until("the other joiners vote", |cluster| count_voters(cluster) == 12);
    let writer = script.attach(0);
    let erasure = script.begin_wait_stable(writer);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_stable(writer, erasure));
    script.heal();
    script.wait_until("the erasure completes", |cluster| cluster.is_stable(writer, erasure));
    assert!(!has_old_spare(&script));
    check_recovery(script, Written(V2));
}

/// The schedule of seeds 70072630 and 70113841 on 78f17b12. A joiner has no version of its own to compare with.
#[test]
fn a_gather_buffers_no_stale_retained_shard() {
    let mut script = Script::start_with(|config| config.member.refill_mode = RefillMode::Joiner);
    let successor = start_lagging_successor(&mut script);
    let version = script.get_commit(0);
    lose_members(&mut script, successor, 4);
    script.hold_messages(match_kind(MessageKind::FetchReply));
    recover_home(&mut script);
    let joiner = script.get_members(0)[1];
    let list_buffered_versions = |cluster: &Cluster| -> Vec<_> {
        let shards = list_shards(cluster, joiner).into_iter();
        let buffered =
            shards.filter(|held| held.location == ShardLocation::Buffer && held.sector.0 == SECTOR);
        buffered.map(|held| held.version).collect()
    };
    script.run_for(Duration::from_millis(200));
    assert_eq!(list_buffered_versions(&script), []);

    // One voter's answer stays held, so the gather stays open.
    let slow_voter = script.initial_members[12];
    script.deliver_held(|envelope| envelope.to == joiner && envelope.from != slow_voter);
    script.run_for(Duration::from_millis(5));
    let versions = list_buffered_versions(&script);
    assert!(!versions.is_empty() && versions.iter().all(|&held| held == version), "{versions:?}");
    check_recovery(script, Written(V2));
}

/// No answer of the first majority has a version, so nothing shows that the successor's shard is stale.
#[test]
fn a_gather_buffers_no_retained_shard_beside_only_damaged_cells() {
    let mut script = Script::start_with(|config| config.member.refill_mode = RefillMode::Joiner);
    let successor = start_lagging_successor(&mut script);
    lose_members(&mut script, successor, 4);
    script.hold_messages(match_kind(MessageKind::FetchReply));
    let damaged_members = script.initial_members[4..11].to_vec();
    script.declare_sector_lost(0, SECTOR);
    for &member in &damaged_members {
        script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
        script.corrupt(member, SECTOR, Corruption::FlipLogBit(SHARD_BIT));
    }
    recover_home(&mut script);
    let joiner = script.get_members(0)[1];
    script.run_for(Duration::from_millis(200));
    script.deliver_held(|envelope| envelope.to == joiner && damaged_members.contains(&envelope.from));
    script.run_for(Duration::from_millis(5));
    let mut buffered = list_shards(&script, joiner);
    buffered.retain(|held| held.location == ShardLocation::Buffer);
    assert!(!buffered.is_empty() && buffered.iter().all(|held| held.sector.0 != SECTOR), "{buffered:?}");
}

/// The decoder's quorum is 8 answers and 5 declines. One of the joiners then votes and answers too, so the decoder asks
/// the successors again, because no answer has a version of `SECTOR`. The other sectors need both retained tables.
#[test]
fn a_decoder_that_asks_for_retained_shards_again_waits_for_them() {
    let mut script = Script::start_with(|config| config.member.limits.min_range_count = 1);
    let successors = [0, 1].map(|slot| start_ready_successor(&mut script, slot));
    let initial_members = script.initial_members.clone();
    let (dead_members, voters) = initial_members.split_at(5);
    for (slot, successor) in successors.into_iter().enumerate() {
        script.kill(dead_members[slot]);
        script.set_route(0, slot, successor);
    }
    let (joiner, decoder, slow_voter) = (restart_members(&mut script, 2..5)[0], voters[1], voters[7]);
    script.declare_sector_lost(0, SECTOR);
    voters.iter().for_each(|&voter| script.corrupt(voter, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    let is_range = match_kind(MessageKind::RefillReply);
    script.drop_messages(move |envelope| {
        is_range(envelope) && envelope.from != decoder && envelope.to != joiner
    });
    let joiner_range = script.hold_messages(move |envelope| is_range(envelope) && envelope.to == joiner);
    script.hold_messages(move |envelope| {
        matches!(&envelope.message.body, Body::FetchReply { shards, .. } if shards.len() > 1)
            && envelope.to == decoder
            && [joiner, slow_voter].contains(&envelope.from)
    });
    script.run_for(SETTLING_TIME);
    script.order_recovery(0, dead_members);
    script.wait_until_held("the decoder gathers", |held| (held.from, held.to) == (slow_voter, decoder));
    script.run_for(Duration::from_millis(5));
    script.release(joiner_range);
    script.wait_until_held("the joiner answers as a voter", |held| held.from == joiner);
    // After this time the decoder waits for no further answer.
    script.run_for(Duration::from_secs(1));

    let is_decline = match_kind(MessageKind::FetchDeclined);
    script.hold_messages(move |envelope| is_decline(envelope) && envelope.to == decoder);
    script.deliver_held(|held| held.from == slow_voter);
    script.run_for(Duration::from_millis(5));
    assert!(script.deliver_held(is_decline) >= successors.len());
    script.deliver_held(|held| held.from == joiner);
    script.run_for(Duration::from_millis(5));
    check_recovery(script, Corrupt);
}

/// The successor ran on another host, so the host of slot 0 can name only the incumbent's exit.
#[test]
fn a_dead_successor_does_not_stall_the_cache_array() {
    let mut script = start_cache_array();
    let successor = start_ready_successor(&mut script, 0);
    let dead_members = script.initial_members[..4].to_vec();
    dead_members.iter().for_each(|&node| script.kill(node));
    script.run_for(SETTLING_TIME);
    script.kill(successor);
    claim_exits(&mut script, &dead_members);
    script.wait_until("the seal ends", has_majority_sealed);
    assert_eq!(
        script.get_record(0).find_slot(successor.get_key()),
        None,
        "the seal lists the dead successor"
    );
    check_recovery(script, Written(V1));
}

/// The successor is alive when the first seal lists it.
#[test]
fn a_second_order_recovers_a_home_whose_successor_dies_during_the_seal() {
    let mut script = Script::start();
    let successor = start_ready_successor(&mut script, 0);
    let dead_members = script.initial_members[..4].to_vec();
    lose_members(&mut script, successor, 4);
    script.run_for(SETTLING_TIME);
    script.order_recovery(0, &dead_members);
    let voter = script.initial_members[4];
    script.wait_until("the seal begins", |cluster| cluster.get_status(voter).is_sealed);
    script.restart_member(0, 0);
    script.wait_until("the seal ends", has_majority_sealed);
    assert!(script.get_record(0).find_slot(successor.get_key()).is_some());
    script.run_for(SETTLING_TIME);
    script.order_recovery(0, &[successor]);
    check_recovery_with(script, |_| Corrupt);
}

#[test]
fn two_retained_tables_complete_eight_voters_across_a_second_seal() {
    let mut script = Script::start();
    let successors = [0, 1].map(|slot| start_ready_successor(&mut script, slot));
    let dead_members = script.initial_members[..5].to_vec();
    for (slot, successor) in successors.into_iter().enumerate() {
        script.kill(dead_members[slot]);
        script.set_route(0, slot, successor);
    }
    let joiners = restart_members(&mut script, 2..5);
    script.drop_messages(match_kind(MessageKind::RefillReply));
    script.run_for(SETTLING_TIME);
    script.order_recovery(0, &dead_members);
    script.wait_until("the seal ends", has_majority_sealed);
    let segment = script.get_record(0).segment;
    script.restart_member(0, 2);
    script.run_for(SETTLING_TIME);
    script.order_recovery(0, &joiners[..1]);
    script.wait_until("the second seal ends", |cluster| cluster.get_record(0).majority_segment > segment);
    check_recovery(script, Written(V1));
}

/// The voters have dropped the successor's hold, so `stable` has passed a write that it lacks.
#[test]
fn a_successor_that_missed_a_stable_write_is_not_listed_with_its_old_shard() {
    let mut script = Script::start();
    let successor = start_ready_successor(&mut script, 0);
    let writer = script.writer;
    script.drop_messages(move |envelope| envelope.to == successor || envelope.from == successor);
    script.write(writer, SECTOR, V2);
    script.wait_until_stable(writer);
    lose_members(&mut script, successor, 4);
    script.heal();
    script.drop_messages(move |envelope| envelope.to == successor);
    recover_home(&mut script);
    assert_eq!(script.get_record(0).find_slot(successor.get_key()), None);
}

#[test]
fn one_order_recovers_a_home_whose_successor_has_just_died() {
    let mut script = Script::start();
    let successor = start_ready_successor(&mut script, 0);
    let dead_members = script.initial_members[..4].to_vec();
    lose_members(&mut script, successor, 4);
    script.run_for(SETTLING_TIME);
    script.restart_member(0, 0);
    script.order_recovery(0, &dead_members);
    script.wait_until("the seal ends", has_majority_sealed);
    // `recover` repeats its order, for the members that the operator has confirmed.
    for _ in 0..4 {
        script.run_for(SETTLING_TIME);
        script.order_recovery(0, &dead_members);
    }
    assert_eq!(count_voters(&script), SLOT_COUNT, "the home needs a second order");
}

/// The schedule of seed 27021731005 on 5397e833. The voters get the successor's requests before `stable` passes it.
#[test]
fn a_listed_successor_that_stable_has_passed_blocks_every_later_erasure() {
    let mut script = start_cache_array();
    let successor = start_ready_successor(&mut script, 0);
    let (writer, incumbent) = (script.writer, script.initial_members[0]);
    let partition = script.drop_messages(move |envelope| envelope.to == successor);
    script.wait_until("the successor asks the voters", |cluster| {
        cluster.get_prefill_status(successor).is_some_and(|status| !status.is_copying)
    });
    script.run_for(Duration::from_millis(1));
    script.drop_messages(match_kind(MessageKind::Prefill));
    script.write(writer, SECTOR, V2);
    // Only the incumbent has a hold, which this ends.
    script.advance_clock(incumbent, SETTLING_TIME);
    script.wait_until_stable(writer);
    let stable = script.get_commit(0);

    let dead_members = script.initial_members[..4].to_vec();
    lose_members(&mut script, successor, 4);
    script.order_recovery(0, &dead_members);
    script.wait_until("the seal ends", has_majority_sealed);
    assert!(script.get_record(0).find_slot(successor.get_key()).is_some());
    assert!(script.get_status(successor).commit < stable);

    let refill = script.drop_messages(move |envelope| {
        envelope.to == successor && envelope.get_kind() == MessageKind::RefillReply
    });
    script.remove_rule(partition);
    script.wait_until_role(successor, Role::Refilling);
    script.write(writer, SECTOR + 1, V1);
    let erasure = script.begin_wait_stable(writer);
    assert!(!script.run_until(SETTLING_TIME, |cluster| cluster.is_stable(writer, erasure)));
    script.remove_rule(refill);
    script.wait_until("the erasure completes", |cluster| cluster.is_stable(writer, erasure));
    check_recovery(script, Written(V2));
}

/// The schedule of seed 27021491342 on 5397e833.
#[test]
fn a_retained_cell_that_the_refill_will_replace_needs_no_spare() {
    let mut script = Script::start_with(|config| {
        (config.writer.late_member_margin, config.writer.min_spare_delay) = (0, Duration::from_secs(3600));
        config.member.spare_timeout = Duration::from_secs(1);
    });
    let (writer, incumbent, old_version) =
        (script.writer, script.initial_members[0], script.get_next_version());
    script.write(writer, SECTOR, V3);
    // `stable` stays below `old_version`, which the successor copies without a spare.
    let late_member = script.initial_members[1];
    script.isolate(&[late_member]);
    script.begin_confirm(writer);
    script.wait_until("the incumbent applies the write", |cluster| {
        cluster.get_status(incumbent).commit >= old_version
    });
    script
        .drop_messages(move |envelope| envelope.to == incumbent && envelope.get_kind() == MessageKind::Write);
    let successor = start_ready_successor(&mut script, 0);
    let partition = script.drop_messages(move |envelope| {
        envelope.to == successor
            && (envelope.from == incumbent || envelope.get_kind() == MessageKind::CatchUpReply)
    });
    script.write(writer, SECTOR, V2);
    script.wait_until("the successor asks the voters", |cluster| {
        cluster.get_prefill_status(successor).is_some_and(|status| !status.is_copying)
    });
    script.drop_messages(move |envelope| {
        envelope.to == successor && envelope.get_kind() == MessageKind::RefillReply
    });
    // `stable` needs the report of every member, so a joiner that gets no record keeps it where it is.
    script.drop_messages(move |envelope| envelope.to > successor);
    let dead_members = script.initial_members[..4].to_vec();
    lose_members(&mut script, successor, 4);
    script.order_recovery(0, &dead_members);
    script.wait_until_role(successor, Role::Refilling);
    script.remove_rule(partition);
    script.wait_until("catch-up skips the spare", |cluster| {
        cluster.get_member(successor).progress().protected > old_version
    });
    assert!(script.get_status(successor).stable < old_version);
    let cells = list_shards(&script, successor).into_iter().filter(|held| held.version == old_version);
    assert_eq!(Vec::from_iter(cells.map(|held| held.location)), [ShardLocation::Table]);
    check_recovery(script, Written(V2));
}
