//! Seals by fewer than a read quorum: what permits them, what they keep, and whom they fence.

mod ballots;
mod formats;
mod hidden_members;
mod old_signers;
mod open_writes;
mod permission;
mod refill;
mod retained_tables;

use std::ops::Range;
use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayCommand, ArrayEvent, PrefillKind, PrefillStage, Role, Segment, Unavailability};
use ramvault_simulator::ReadValue::{self, Corrupt, Discarded, Written};
use ramvault_simulator::{Cluster, Envelope, FIRST_RELEASE, MessageKind, NodeId};

use crate::script::*;

fn start_array(data_count: usize, parity_count: usize) -> Script {
    Script::start_with(|config| config.geometry = Geometry::new(data_count, parity_count, 32).unwrap())
}

fn start_cache_array() -> Script {
    start_array(7, 6)
}

fn restart_members(cluster: &mut Cluster, slots: Range<usize>) -> Vec<NodeId> {
    slots.map(|slot| cluster.restart_member(0, slot)).collect()
}

/// Starts a joiner for each of `members`, whose host claims that it saw that member exit.
fn claim_exits(cluster: &mut Cluster, members: &[NodeId]) {
    for &member in members {
        let joiner = cluster.start_member(0, cluster.get_slot(member).unwrap().index());
        cluster.set_exited_members(joiner, &[member]);
    }
}

fn count_voters(cluster: &Cluster) -> usize {
    let members = cluster.get_record(0).iter_members().map(|(_, member)| NodeId::from_key(member.key));
    members.filter(|&node| cluster.is_alive(node) && cluster.get_status(node).role == Role::Voter).count()
}

fn has_majority_sealed(cluster: &Cluster) -> bool {
    cluster.get_record(0).majority_segment > Segment(0)
}

#[track_caller]
fn wait_until_recovered(cluster: &mut Cluster) {
    let slot_count = cluster.get_config().geometry.slot_count();
    cluster.wait_until("every slot votes after a majority seal", |cluster| {
        has_majority_sealed(cluster) && count_voters(cluster) == slot_count
    });
}

#[track_caller]
fn assert_no_member_seals(cluster: &mut Cluster) {
    let is_any_sealed =
        |cluster: &Cluster| cluster.get_members(0).iter().any(|&node| cluster.get_status(node).is_sealed);
    assert!(!cluster.run_until(SETTLING_TIME, is_any_sealed), "a member has promised");
}

/// Requires `expected` in `SECTOR` and `V1` in the others.
#[track_caller]
fn check_recovery(script: Script, expected: ReadValue) {
    check_recovery_with(script, |sector| if sector == SECTOR { expected } else { Written(V1) });
}

/// Requires that a new writer reads `get_expected` of each sector, and that overwrites restore full redundancy.
#[track_caller]
fn check_recovery_with(mut script: Script, get_expected: impl Fn(u32) -> ReadValue) {
    script.heal();
    wait_until_recovered(&mut script);
    let writer = script.attach(0);
    for sector in 0..script.get_config().sector_counts[0] {
        assert_eq!(script.read(writer, sector), get_expected(sector), "sector {sector}");
        script.write(writer, sector, V3);
        assert_eq!(script.read(writer, sector), Written(V3));
    }
    script.wait_until_at_rest();
}

/// Returns what a new signer finally reports of an array without a read quorum.
fn probe_array(cluster: &mut Cluster) -> Unavailability {
    let writer = cluster.start_writer(0);
    cluster.submit(writer, ArrayCommand::Probe);
    cluster.run_for(SETTLING_TIME);
    let report = cluster.iter_events(writer).rev().find_map(|event| match event {
        ArrayEvent::Availability(report) => Some(*report),
        _ => None,
    });
    cluster.kill(writer);
    report.expect("the array is available").unwrap_err()
}

fn is_majority_level(envelope: &Envelope) -> bool {
    matches!(envelope.message.body, Body::MajorityLevel { .. })
}

fn start_ready_successor(script: &mut Script, slot: usize) -> NodeId {
    let successor = script.start_candidate(0, slot, FIRST_RELEASE, PrefillKind::Successor);
    script.wait_until("the successor is ready", |cluster| {
        cluster.get_prefill_status(successor).is_some_and(|status| status.stage == PrefillStage::Ready)
    });
    successor
}
