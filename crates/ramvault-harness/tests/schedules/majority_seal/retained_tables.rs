//! A majority seal lists a dead member's candidate as a joiner, which keeps its table.

use ramvault_harness::simulator::Corruption;

use super::*;

/// Kills slot 0, whose `successor` takes its address, and restarts the slots from 1 to `loss_count - 1`.
fn lose_members(script: &mut Script, successor: NodeId, loss_count: usize) {
    let incumbent = script.founders[0];
    script.kill(incumbent);
    script.set_route(0, 0, successor);
    restart_members(script, 1..loss_count);
}

fn recover_home(script: &mut Script) {
    let dead_members = script.founders[..4].to_vec();
    script.run_for(SETTLING_TIME);
    script.order_recovery(0, &dead_members);
    script.wait_until("the seal ends", has_majority_sealed);
}

/// Returns a successor of slot 0 that has `V1` of every sector, although `SECTOR` has `V2` on the members.
fn start_lagging_successor(script: &mut Script) -> NodeId {
    let successor = start_ready_successor(script, 0);
    let (writer, incumbent) = (script.writer, script.founders[0]);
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
    for member in script.founders.clone()[4..9].iter() {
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
    assert!(script.get_status(script.founders[12]).stable < version);
    check_recovery(script, Written(V2));
}
