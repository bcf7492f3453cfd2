//! No new member gives a failure domain more slots than the array can lose.
//!
//! Domains 0 to 3 have three consecutive slots each, and domain 4 has slot 12.

use std::time::Duration;

use ramvault_protocol::{PrefillKind, PrefillStage, RecordFormat, Release, Role, Slot, SlotSet};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Cluster, ClusterConfig, Corruption, FIRST_RELEASE, MessageKind, NodeId};

use crate::script::*;

const LEASE_DURATION: Duration = Duration::from_secs(8);

fn start_script() -> Script {
    let mut script = Script::start_with(|config| config.has_domains = true);
    script.wait_until("the record has every domain", |cluster| cluster.has_all_domains(0));
    script.run_for(SETTLING_TIME);
    script
}

fn start_enclave(script: &mut Script, slot: usize, domain_index: usize, kind: Option<PrefillKind>) -> NodeId {
    let node = match kind {
        Some(kind) => script.start_candidate(0, slot, FIRST_RELEASE, kind),
        None => script.start_clone(0, slot, FIRST_RELEASE),
    };
    script.set_domain(node, domain_index);
    node
}

fn replace_member(
    script: &mut Script,
    slot: usize,
    domain_index: usize,
    kind: Option<PrefillKind>,
) -> NodeId {
    let member = script.get_members(0)[slot];
    script.kill(member);
    let node = start_enclave(script, slot, domain_index, kind);
    script.set_route(0, slot, node);
    node
}

fn count_voters<const N: usize>(script: &Script, nodes: [NodeId; N]) -> usize {
    nodes.iter().filter(|&&node| script.get_status(node).role == Role::Voter).count()
}

/// Also asserts that the refusal costs no seal, and ends `node`.
#[track_caller]
fn assert_refusal(script: &mut Script, node: NodeId) {
    let segment = script.get_record(0).segment;
    script.run_for(SETTLING_TIME);
    assert!(script.get_status(node).is_domain_full, "{:?}", script.get_status(node));
    assert_eq!(script.get_record(0).segment, segment);
    script.kill(node);
}

#[test]
fn a_full_domain_gets_no_joiner_standby_or_successor() {
    for kind in [None, Some(PrefillKind::Standby), Some(PrefillKind::Successor)] {
        let mut script = start_script();
        let node = replace_member(&mut script, 3, 0, kind);
        assert_refusal(&mut script, node);
        assert!(list_shards(&script, node).is_empty());
        let node = replace_member(&mut script, 3, 4, kind);
        script.wait_until_role(node, Role::Voter);
        script.resume_service(Written(V1));
    }
}

#[test]
fn a_live_member_hands_over_to_a_full_domain_only_after_another_slot_has_left_that() {
    let mut script = start_script();
    let request_handover = |script: &mut Script, slot: usize| {
        let member = script.initial_members[slot];
        for _ in 0..8 {
            script.request_handover(member, 0);
            script.run_for(SETTLING_TIME / 8);
        }
    };
    let successor = start_enclave(&mut script, 3, 0, Some(PrefillKind::Successor));
    request_handover(&mut script, 3);
    assert!(script.get_status(successor).is_domain_full);
    start_enclave(&mut script, 0, 4, Some(PrefillKind::Successor));
    request_handover(&mut script, 0);
    request_handover(&mut script, 3);
    assert_eq!(script.get_status(successor).role, Role::Voter);
}

#[test]
fn enclaves_that_arrive_together_share_the_capacity_of_their_domain() {
    for kind in [None, Some(PrefillKind::Standby)] {
        let mut script = start_script();
        let rule = script.drop_messages(match_kind(MessageKind::Probe));
        let nodes = [0, 3, 6].map(|slot| replace_member(&mut script, slot, 4, kind));
        script.run_for(SETTLING_TIME);
        let stages = nodes.map(|node| script.get_prefill_status(node).map(|status| status.stage));
        assert_eq!(stages, [kind.map(|_| PrefillStage::Ready); 3]);
        script.remove_rule(rule);
        script.run_for(SETTLING_TIME);
        assert_eq!(count_voters(&script, nodes), 2);
        let segment = script.get_record(0).segment;
        script.run_for(SETTLING_TIME);
        assert_eq!(script.get_record(0).segment, segment, "the third enclave keeps causing seals");
    }
}

#[test]
fn a_vacant_slot_keeps_its_capacity_for_its_own_domain() {
    let mut script = start_script();
    let member = script.initial_members[0];
    script.request_leave(member, 0, SlotSet::default());
    script.wait_until("slot 0 is vacant", |cluster| cluster.get_record(0).slots[0].member.is_none());
    let node = replace_member(&mut script, 3, 0, None);
    assert_refusal(&mut script, node);
    replace_member(&mut script, 0, 0, None);
    replace_member(&mut script, 3, 1, None);
    script.resume_service(Written(V1));
}

/// Admitting the first would list four members in its domain (journal/failure-domains.md).
#[test]
#[should_panic(expected = "the slots stay down")]
fn two_slots_that_are_down_exchange_two_full_domains() {
    let mut script = start_script();
    let nodes =
        [(0, 1), (3, 0)].map(|(slot, domain_index)| replace_member(&mut script, slot, domain_index, None));
    script.run_for(SETTLING_TIME);
    assert_eq!(count_voters(&script, nodes), 2, "the slots stay down");
}

#[test]
fn a_renamed_domain_keeps_its_members_and_its_limit() {
    let mut script = start_script();
    let slots = script.get_record(0).slots.clone();
    script.initial_members.clone()[..3].iter().for_each(|&member| script.set_domain(member, 9));
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_record(0).slots, slots);
    let node = replace_member(&mut script, 3, 9, None);
    assert_refusal(&mut script, node);
    replace_member(&mut script, 3, 0, None);
    script.resume_service(Written(V1));
}

#[test]
fn a_merged_domain_replaces_its_own_members_and_gains_none() {
    let mut script = start_script();
    script.initial_members.clone()[3..6].iter().for_each(|&member| script.set_domain(member, 0));
    script.run_for(SETTLING_TIME);
    let domains = &script.get_record(0).domains;
    assert!((1..6).all(|slot| domains.get_domain(Slot(slot)) == domains.get_domain(Slot(0))));
    for domain_index in [0, 4] {
        let node = replace_member(&mut script, 3, domain_index, None);
        script.wait_until_role(node, Role::Voter);
    }
    let node = replace_member(&mut script, 3, 0, None);
    assert_refusal(&mut script, node);
}

#[test]
fn filled_successors_share_the_capacity_of_their_domain() {
    let mut script = start_script();
    let slots = [0, 3, 6];
    let nodes = slots.map(|slot| start_enclave(&mut script, slot, 4, Some(PrefillKind::Successor)));
    script.run_for(SETTLING_TIME);
    let members = slots.map(|slot| script.initial_members[slot]);
    script.request_handover(members[0], 0);
    script.wait_until("slot 0 is swapped", |cluster| cluster.get_record(0).swapped_slot.is_some());
    let domains = &script.get_record(0).domains;
    assert_eq!(domains.get_domain(Slot(0)), domains.get_domain(Slot(12)));
    script.request_handover(members[1], 0);
    script.wait_until_role(nodes[1], Role::Voter);
    // The last incumbent still has its hold for the successor that it now refuses.
    script.run_for(SETTLING_TIME / 8);
    script.request_handover(members[2], 0);
    script.run_for(SETTLING_TIME);
    assert_eq!(count_voters(&script, nodes), 2);
}

#[test]
fn the_standbys_of_one_record_share_the_capacity_of_their_domain() {
    let mut script = start_script();
    let nodes = [0, 3, 6].map(|slot| replace_member(&mut script, slot, 4, Some(PrefillKind::Standby)));
    script.run_for(SETTLING_TIME);
    assert_eq!(count_voters(&script, nodes), 2);
}

#[test]
fn a_majority_seal_lists_only_the_joiners_that_their_domain_has_capacity_for() {
    let mut script = start_script();
    let slots = [0, 3, 6, 9];
    let nodes = slots.map(|slot| replace_member(&mut script, slot, 4, None));
    script.run_for(SETTLING_TIME);
    let dead_members = slots.map(|slot| script.initial_members[slot]);
    script.order_recovery(0, &dead_members);
    script.run_for(SETTLING_TIME);
    assert_eq!(count_voters(&script, nodes), 2);
}

/// The record lacks the domain of slot 2, whose member was silent in every seal, so domain 0 seems to have capacity.
#[test]
fn a_majority_seal_lists_no_candidate_without_a_lease() {
    let mut cluster = Cluster::new(ClusterConfig { has_domains: true, ..ClusterConfig::new(10, 3) });
    let members = cluster.get_members(0);
    let isolation = cluster.isolate(&members[2..3]);
    cluster.run_for(SETTLING_TIME);
    assert!(cluster.get_record(0).format == RecordFormat::V6 && !cluster.has_all_domains(0));
    cluster.kill(members[3]);
    let node = cluster.start_candidate(0, 3, FIRST_RELEASE, PrefillKind::Standby);
    cluster.set_domain(node, 0);
    cluster.enable_join_leases(node);
    cluster.run_for(SETTLING_TIME);
    assert_eq!(cluster.get_prefill_status(node).unwrap().stage, PrefillStage::Ready);
    members[4..7].iter().for_each(|&member| cluster.kill(member));
    cluster.remove_rule(isolation);
    cluster.run_for(SETTLING_TIME);
    cluster.order_recovery(0, &members[3..7]);
    cluster.wait_until("the majority seal ends", |cluster| cluster.get_record(0).majority_segment.0 > 0);
    assert_eq!(cluster.get_record(0).find_slot(node.get_key()), None);
}

/// Starts an array whose `min_release` still admits `FIRST_RELEASE`.
fn start_upgraded_array() -> Script {
    let mut script = Script::start_with(|config| {
        (config.has_domains, config.initial_release) = (true, FIRST_RELEASE + 1);
    });
    script.wait_until("the record has every domain", |cluster| cluster.has_all_domains(0));
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_record(0).format, RecordFormat::V5);
    script
}

fn replace_member_by_release(
    script: &mut Script,
    slot: usize,
    domain_index: usize,
    release: Release,
) -> NodeId {
    let member = script.get_members(0)[slot];
    script.kill(member);
    let node = script.start_clone(0, slot, release);
    script.set_domain(node, domain_index);
    script.set_route(0, slot, node);
    node
}

#[test]
fn an_upgraded_array_lists_its_domains_while_it_has_no_member_of_the_old_release() {
    let mut script = start_upgraded_array();
    let node = replace_member_by_release(&mut script, 3, 1, FIRST_RELEASE);
    script.wait_until_role(node, Role::Voter);
    let segment = script.get_record(0).segment;
    script.run_for(SETTLING_TIME);
    assert_eq!((script.get_record(0).segment, &script.get_record(0).domains), (segment, &Default::default()));
    replace_member_by_release(&mut script, 3, 1, FIRST_RELEASE + 1);
    script.wait_until("the record has every domain", |cluster| cluster.has_all_domains(0));
    script.resume_service(Written(V1));
}

#[test]
fn an_upgraded_array_refuses_a_fourth_voter_before_it_refuses_the_old_release() {
    let mut script = start_upgraded_array();
    let node = replace_member_by_release(&mut script, 3, 0, FIRST_RELEASE + 1);
    assert_refusal(&mut script, node);
}

fn start_array_with_old_voter() -> Script {
    let mut script = start_upgraded_array();
    let node = replace_member_by_release(&mut script, 12, 4, FIRST_RELEASE);
    script.wait_until_role(node, Role::Voter);
    script
}

/// The host of the new enclave is retired, so it confirms no layout, or did so too long ago.
#[test]
fn an_array_with_a_voter_of_the_old_release_gets_no_fourth_voter() {
    for kind in [None, Some(PrefillKind::Standby), Some(PrefillKind::Successor)] {
        let mut script = start_array_with_old_voter();
        let node = replace_member(&mut script, 3, 0, kind);
        script.enable_join_leases(node);
        let segment = script.get_record(0).segment;
        script.run_for(SETTLING_TIME + LEASE_DURATION);
        script.renew_join_lease(node, LEASE_DURATION);
        script.run_for(SETTLING_TIME);
        assert_eq!((count_voters(&script, [node]), script.get_record(0).segment), (0, segment));
        script.kill(node);

        let node = replace_member(&mut script, 3, 1, kind);
        script.enable_join_leases(node);
        script.renew_join_lease(node, Duration::ZERO);
        script.wait_until_role(node, Role::Voter);
        script.resume_service(Written(V1));
    }
}

/// The joiner needed no lease while the record listed the domains. Its request arrives while domain 0 has capacity, and
/// the record that admits the old release fills that domain.
#[test]
fn a_pending_join_ends_when_the_record_loses_its_domains() {
    let mut script = start_upgraded_array();
    let node = replace_member_by_release(&mut script, 0, 4, FIRST_RELEASE + 1);
    script.wait_until_role(node, Role::Voter);
    script.run_for(SETTLING_TIME);
    let probes = script.drop_messages(match_kind(MessageKind::Probe));
    let joiners = [(3, 0), (6, 0), (12, 4)].map(|(slot, domain_index)| {
        replace_member_by_release(&mut script, slot, domain_index, FIRST_RELEASE + u32::from(slot != 12))
    });
    joiners[..2].iter().for_each(|&joiner| script.enable_join_leases(joiner));
    script.run_for(Duration::from_secs(1));
    script.remove_rule(probes);
    script.run_for(SETTLING_TIME);
    assert_eq!(
        (count_voters(&script, [joiners[0], joiners[1]]), count_voters(&script, [joiners[2]])),
        (1, 1)
    );
}

#[test]
fn an_enclave_needs_no_lease_if_the_voters_check_it_or_its_host_saw_the_member_exit() {
    let mut script = start_upgraded_array();
    let node = replace_member_by_release(&mut script, 3, 4, FIRST_RELEASE + 1);
    script.enable_join_leases(node);
    script.wait_until_role(node, Role::Voter);

    let mut script = start_array_with_old_voter();
    let node = script.restart_member(0, 3);
    script.enable_join_leases(node);
    script.wait_until_role(node, Role::Voter);
}

#[test]
fn an_enclave_without_a_domain_joins_only_while_the_layout_names_its_release() {
    for kind in [None, Some(PrefillKind::Standby)] {
        let mut script = Script::start_with(|config| config.initial_release = FIRST_RELEASE + 1);
        script.set_layout_release(0, FIRST_RELEASE + 1);
        let member = script.initial_members[3];
        script.kill(member);
        let node = match kind {
            Some(kind) => script.start_candidate(0, 3, FIRST_RELEASE, kind),
            None => script.start_clone(0, 3, FIRST_RELEASE),
        };
        script.set_route(0, 3, node);
        script.run_for(SETTLING_TIME);
        assert_eq!(script.get_record(0).find_slot(node.get_key()), None);
        script.set_layout_release(0, FIRST_RELEASE);
        script.wait_until_role(node, Role::Voter);
    }
}

/// A host that reaches too few daemons grants no lease, because an older command may have retired it
/// (journal/upgrade-window.md).
#[test]
#[should_panic(expected = "the slot stays down")]
fn a_rebooted_host_that_reaches_no_daemon_fills_its_slot_beside_an_old_voter() {
    let mut script = start_array_with_old_voter();
    let node = replace_member_by_release(&mut script, 3, 1, FIRST_RELEASE + 1);
    script.enable_join_leases(node);
    script.run_for(SETTLING_TIME);
    let has_joined = count_voters(&script, [node]) == 1;
    script.renew_join_lease(node, Duration::ZERO);
    script.wait_until_role(node, Role::Voter);
    assert!(has_joined, "the slot stays down");
}

/// A command of release 0.3.0 has retired the host and filled its domain, and the host's daemon of that release grants
/// the leases of its former slots. No code of this release has to run (journal/upgrade-window.md).
#[test]
#[should_panic(expected = "domain limit")]
fn a_retired_daemon_of_the_old_release_adds_no_fourth_voter_beside_an_old_voter() {
    let mut script = start_array_with_old_voter();
    let node = replace_member_by_release(&mut script, 3, 0, FIRST_RELEASE);
    script.enable_join_leases(node);
    script.renew_join_lease(node, Duration::ZERO);
    assert_refusal(&mut script, node);
}

/// Generation 2 moves slot 3 from domain 1 to 4, and slot 6 to domain 1, which is renamed to 9 in that generation.
#[test]
fn the_former_name_of_a_domain_takes_no_slot_with_an_outdated_layout() {
    let mut script = start_script();
    for (slot, domain_index) in [(3, 4), (6, 1)] {
        let node = replace_member(&mut script, slot, domain_index, None);
        script.set_layout_generation(node, 2);
        script.wait_until_role(node, Role::Voter);
    }
    script.get_members(0)[4..7].iter().for_each(|&member| script.set_domain(member, 9));
    script.run_for(SETTLING_TIME);
    let node = replace_member(&mut script, 3, 1, None);
    assert_refusal(&mut script, node);
    // Neither its own slot nor a host that has caught up is refused.
    let nodes = [replace_member(&mut script, 0, 0, None), replace_member(&mut script, 3, 1, None)];
    script.set_layout_generation(nodes[1], 2);
    nodes.into_iter().for_each(|node| script.wait_until_role(node, Role::Voter));
}

/// Only a record without the three dead members can be forced, and the domain has capacity for two of their joiners.
#[test]
fn a_joiner_without_capacity_does_not_block_a_forced_level() {
    let mut script = start_script();
    let (writer, initial_members) = (script.attach(0), script.initial_members.clone());
    script.orphan_write(writer, V2, &initial_members[..12]);
    script.declare_sector_lost(0, SECTOR);
    initial_members[..12]
        .iter()
        .for_each(|&member| script.corrupt(member, SECTOR, Corruption::FlipLogBit(SHARD_BIT)));
    script.run_for(Duration::from_millis(1));
    let joiners = [0, 3, 6].map(|slot| replace_member(&mut script, slot, 4, None));
    let writer = script.attach(0);
    assert_eq!(script.read(writer, 1), Written(V1));
    script.run_for(SETTLING_TIME);
    assert_eq!(count_voters(&script, joiners), 2);
    assert!(script.get_status(joiners[2]).is_domain_full);
}

/// Slot 9 votes in domain 4 and fills it, so that it refuses `down_count` slots. Returns how many of those vote once
/// slot 9 was asked to hand over to a successor in its own domain.
fn count_voters_after_handover(down_count: usize) -> usize {
    let mut script = start_script();
    let [incumbent, _] = [9, 10].map(|slot| {
        let node = replace_member(&mut script, slot, 4, None);
        script.wait_until_role(node, Role::Voter);
        node
    });
    let nodes = Vec::from_iter((0..down_count).map(|slot| replace_member(&mut script, slot, 4, None)));
    let successor = start_enclave(&mut script, 9, 3, Some(PrefillKind::Successor));
    script.run_for(SETTLING_TIME);
    assert!(nodes.iter().all(|&node| script.get_status(node).is_domain_full));
    assert_eq!(script.get_prefill_status(successor).map(|status| status.stage), Some(PrefillStage::Ready));
    for _ in 0..30 {
        if script.is_alive(incumbent) {
            script.request_handover(incumbent, 0);
        } else {
            script.set_route(0, 9, successor);
        }
        script.run_for(Duration::from_secs(1));
    }
    nodes.iter().filter(|&&node| script.get_status(node).role == Role::Voter).count()
}

/// Open bug: no member hands over while three slots are down, although only that frees the domain
/// (journal/controller.md).
#[test]
#[should_panic(expected = "the array stays without redundancy")]
fn a_member_hands_over_to_free_a_domain_that_keeps_three_slots_down() {
    assert_eq!(
        count_voters_after_handover(2),
        1,
        "a handover beside two slots that are down frees the domain"
    );
    assert_eq!(count_voters_after_handover(3), 1, "the array stays without redundancy");
}

/// Open bug: a request to hand over names no successor (journal/bugs/leads-on-omissions-and-clones.md).
#[test]
#[should_panic(expected = "the clone has taken the slot")]
fn a_member_hands_over_to_no_clone_of_its_successor() {
    let mut script = start_script();
    let (incumbent, clone) =
        (script.initial_members[0], start_enclave(&mut script, 0, 4, Some(PrefillKind::Successor)));
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_prefill_status(clone).map(|status| status.stage), Some(PrefillStage::Ready));
    // The successor that the layout names has not started yet.
    script.request_handover(incumbent, 0);
    script.run_for(SETTLING_TIME);
    assert_eq!(count_voters(&script, [clone]), 0, "the clone has taken the slot");
}
