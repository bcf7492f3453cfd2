//! A host that returns does not know that a standby has healed its slot.

use ramvault_protocol::message::Body;
use ramvault_protocol::{CellLayout, PrefillKind, PrefillStage, Role};
use ramvault_simulator::ReadValue::{Corrupt, Written};
use ramvault_simulator::{Corruption, FIRST_RELEASE, NodeId};

use crate::script::*;

fn start_enclave(script: &mut Script, dead_members: &[NodeId]) -> NodeId {
    let node = script.start_member(0, 0);
    script.set_dead_members(node, dead_members, PrefillKind::Successor);
    node
}

#[test]
fn a_returned_hosts_enclave_replaces_only_a_member_that_its_host_saw_exit() {
    let mut script = Script::start();
    let (writer, initial_member) = (script.writer, script.initial_members[0]);
    script.kill(initial_member);
    let release = script.get_record(0).min_release;
    let standby = script.start_candidate(0, 0, release, PrefillKind::Standby);
    script.wait_until_role(standby, Role::Voter);

    // The healed member is cut off, and the new enclave gets no shard. A `Join` would leave the slot with none.
    script.drop_messages(move |envelope| envelope.from == standby || envelope.to == standby);
    let returned = start_enclave(&mut script, &[initial_member]);
    script.drop_messages(move |envelope| {
        envelope.to == returned && matches!(envelope.message.body, Body::RefillReply { .. })
    });
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(returned).role, Role::Prefilling);
    assert_eq!(script.get_record(0).slots[0].member.unwrap().key, standby.get_key());

    script.heal();
    for _ in 0..8 {
        script.request_handover(standby, 0);
        script.run_for(SETTLING_TIME / 8);
    }
    assert_eq!(script.get_status(returned).role, Role::Voter);
    script.write(writer, SECTOR, V2);
    script.resume_service(Written(V2));
}

#[test]
fn the_successor_of_a_member_that_its_host_saw_exit_joins_without_a_prefill() {
    let mut script = Script::start();
    // The second member is not in the genesis, from which the third starts.
    let second = script.cycle_member(0);
    script.kill(second);
    let third = start_enclave(&mut script, &[second]);
    assert_eq!(script.get_status(third).role, Role::Prefilling);
    script.wait_until_role(third, Role::Refilling);
    script.resume_service(Written(V1));
}

#[test]
fn a_planned_enclave_joins_only_after_an_observed_exit() {
    let mut script = Script::start();
    let initial_member = script.initial_members[0];
    script.kill(initial_member);
    script.drop_messages(|envelope| matches!(envelope.message.body, Body::Prefill(_)));
    let node = script.start_successor(0, 0, 0);
    script.set_route(0, 0, node);
    script.set_dead_members(node, &[], PrefillKind::Successor);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(node).role, Role::Prefilling);
    script.set_dead_members(node, &[initial_member], PrefillKind::Successor);
    script.wait_until_role(node, Role::Voter);
    script.resume_service(Written(V1));
}

#[test]
fn a_silent_member_outlasts_a_blank_enclave() {
    let mut script = Script::start();
    let initial_member = script.initial_members[0];
    script.isolate(&[initial_member]);
    let node = script.start_clone(0, 0, FIRST_RELEASE);
    script.set_dead_members(node, &[], PrefillKind::Successor);
    // A candidate that has filled could replace the initial member without a loss.
    script.drop_messages(|envelope| matches!(envelope.message.body, Body::Prefill(_)));
    script.run_for(SETTLING_TIME);
    assert!(
        script.get_record(0).find_slot(initial_member.get_key()).is_some(),
        "a blank enclave has replaced a live member"
    );
    script.kill(initial_member);
    script.set_dead_members(node, &[initial_member], PrefillKind::Successor);
    script.wait_until_role(node, Role::Voter);
}

#[test]
#[should_panic(expected = "the slots stay down without an operator")]
fn three_rebooted_slots_refill_despite_a_corrupt_cell() {
    let mut script = Script::start();
    script.wait_until_at_rest();
    let initial_members = script.initial_members.clone();
    initial_members[..3].iter().for_each(|&node| script.kill(node));
    script.corrupt(initial_members[3], SECTOR, Corruption::FlipBit(8 * CellLayout::HEADER_BYTES));
    let nodes = [0, 1, 2].map(|slot| script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Successor));
    let has_refilled = script.run_until(std::time::Duration::from_secs(120), |cluster| {
        nodes.iter().all(|&node| cluster.get_status(node).role == Role::Voter)
    });
    assert!(has_refilled, "the slots stay down without an operator");
}

/// The nodes that run get the same messages as in the test above, so no timeout may let the candidates vote.
#[test]
fn a_corrupt_cell_and_candidates_for_three_cut_off_members_cost_no_sector() {
    let mut script = Script::start();
    let initial_members = script.initial_members.clone();
    let partition = script.isolate(&initial_members[..3]);
    script.corrupt(initial_members[3], SECTOR, Corruption::FlipBit(SHARD_BIT));
    (0..3).for_each(|slot| _ = script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Successor));
    script.run_for(std::time::Duration::from_secs(120));
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    initial_members[4..7].iter().for_each(|&member| script.kill(member));
    script.resume_service(Written(V1));
}

#[test]
fn a_candidate_whose_swap_is_not_decided_joins_once_its_incumbent_is_declared_dead() {
    let mut script = Script::start();
    let initial_member = script.initial_members[0];
    script.kill(initial_member);
    script.drop_messages(|envelope| matches!(envelope.message.body, Body::Leveled { .. }));
    let node = start_enclave(&mut script, &[]);
    script.wait_until("the candidate promises", |cluster| {
        cluster.get_prefill_status(node).is_some_and(|status| status.stage == PrefillStage::Promised)
    });
    script.hold_messages(|envelope| matches!(envelope.message.body, Body::Join { .. }));
    script.set_dead_members(node, &[initial_member], PrefillKind::Successor);
    script.wait_until_held("it asks to join", |envelope| matches!(envelope.message.body, Body::Join { .. }));
    script.heal();
    script.wait_until("the initial member is replaced", |cluster| {
        cluster.get_record(0).find_slot(initial_member.get_key()).is_none()
    });
}

/// Slots 0 to 3 have given the sector up, so a candidate for one of them finds 9 shards and a silent slot.
#[test]
fn reboots_heal_one_at_a_time_beside_a_lost_sector() {
    // With 8 bad cells, no quorum can name the version.
    for damaged_count in [4, 8] {
        let mut script = Script::start();
        let (writer, initial_members) = (script.writer, script.initial_members.clone());
        script.declare_sector_lost(0, SECTOR);
        for &member in &initial_members[..damaged_count] {
            script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
        }
        assert_eq!(script.read(writer, SECTOR), Corrupt);
        script.run_for(SETTLING_TIME);
        for slot in [0, 1, 2, 3, 10] {
            script.kill(initial_members[slot]);
            let node = script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Successor);
            script.set_route(0, slot, node);
            script.wait_until_role(node, Role::Voter);
        }
        script.write(writer, SECTOR, V2);
        script.resume_service(Written(V2));
    }
}

/// The loss of an old version says nothing about the write that has replaced it.
#[test]
fn a_candidate_adopts_no_proof_of_loss_for_an_overwritten_sector() {
    let mut script = Script::start();
    let (writer, initial_members) = (script.writer, script.initial_members.clone());
    script.declare_sector_lost(0, SECTOR);
    initial_members[..4]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    assert_eq!(script.read(writer, SECTOR), Corrupt);
    script.run_for(SETTLING_TIME);
    script.write(writer, SECTOR, V2);
    script.wait_until_at_rest();
    script.isolate(&initial_members[12..]);
    initial_members[..3]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT)));
    let node = script.start_candidate(0, 12, FIRST_RELEASE, PrefillKind::Successor);
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_status(node).role, Role::Prefilling);
    script.kill(node);
    script.resume_service(Written(V2));
}

/// A voter that has no hold for the filled standby would end each segment without its swap.
#[test]
fn a_filled_standby_displaces_a_waiting_one_at_the_limit_of_candidates() {
    let mut script = Script::start_with(|config| {
        (config.member.limits.candidates, config.member.proposal_stagger) = (1, std::time::Duration::ZERO)
    });
    let (initial_members, voter) = (script.initial_members.clone(), script.initial_members[2]);
    initial_members[..2].iter().for_each(|&member| script.kill(member));
    let waiting = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Standby);
    script.drop_messages(move |envelope| envelope.from == waiting && envelope.to != voter);
    script.run_for(SETTLING_TIME);
    let standby = script.start_candidate(0, 1, FIRST_RELEASE, PrefillKind::Standby);
    let segment = script.get_record(0).segment;
    script.wait_until_role(standby, Role::Voter);
    assert_eq!(script.get_record(0).segment, segment.next());
}
