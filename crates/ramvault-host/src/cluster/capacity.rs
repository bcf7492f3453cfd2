//! What a host can still take, beside the enclaves that it runs or will run.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use ramvault_protocol::MemoryPlan;

use super::{Cluster, create_candidate};
use crate::placement::CandidateHost;
use crate::{ClusterStatus, HostConfig, Layout, SlotId};

/// Returns the memory of one member, by array.
pub(super) fn compute_member_bytes(layout: &Layout, get_bytes: fn(MemoryPlan) -> u64) -> Vec<u64> {
    layout.arrays.iter().map(|array| array.compute_member_bytes(get_bytes)).collect()
}

pub(super) fn sum_member_bytes(member_bytes: &[u64], slots: &[SlotId]) -> u64 {
    slots.iter().map(|id| member_bytes[id.array]).sum()
}

/// Returns the slots that the host has in `layout` or runs, also on a standby that `layout` has dropped.
fn list_charged_slots(host_name: &str, layout: &Layout, status: &ClusterStatus) -> BTreeSet<SlotId> {
    let mut ids = BTreeSet::from_iter(layout.get_host_slots(host_name));
    for (array, array_status) in status.arrays.iter().enumerate() {
        ids.extend(array_status.slot_hosts.iter_known_slots(host_name).map(|slot| SlotId { array, slot }));
    }
    ids
}

/// Returns whether the host runs a slot that `layout` gives to another host.
pub(super) fn has_foreign_slot(host_name: &str, layout: &Layout, status: &ClusterStatus) -> bool {
    list_charged_slots(host_name, layout, status).iter().any(|&id| layout.get_member(id).host != host_name)
}

/// Describes the host as if it ran no slot of the volume.
pub(super) fn describe_empty_host(host: &HostConfig, status: &ClusterStatus) -> CandidateHost {
    let reported = status.hosts.iter().find(|other| other.name == host.name);
    create_candidate(host, reported.and_then(|host| host.memory_capacity_bytes).unwrap_or(0))
}

/// Tables become resident as they are written, so each slot is charged its final size.
pub(super) fn describe_target(
    host: &HostConfig,
    member_bytes: &[u64],
    layout: &Layout,
    status: &ClusterStatus,
) -> CandidateHost {
    let mut candidate = describe_empty_host(host, status);
    candidate.enclave_limit = layout.enclave_limit;
    candidate.free_port_count = candidate.free_port_count.saturating_sub(usize::from(layout.is_shared()));
    for slots in layout.group_by_enclave(list_charged_slots(&host.name, layout, status)) {
        candidate.charge_enclave(sum_member_bytes(member_bytes, &slots));
    }
    candidate
}

impl Cluster {
    /// Refuses a generation that adds a slot to a host which healed slots have filled since the move was planned.
    pub(super) fn check_target_capacity(
        &self,
        base: &Layout,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> Result<()> {
        let member_bytes = compute_member_bytes(layout, MemoryPlan::get_total_bytes);
        let moved = layout.iter_members().filter(|(id, member)| member.host != base.get_member(*id).host);
        for name in BTreeSet::from_iter(moved.map(|(_, member)| &member.host)) {
            // The plan still holds, and may have filled a capacity that varies by itself.
            if !has_foreign_slot(name, layout, status) {
                continue;
            }
            let charged = list_charged_slots(name, base, status);
            let mut candidate =
                describe_target(self.deployment().get_host(name)?, &member_bytes, base, status);
            let added = layout.get_host_slots(name).into_iter().filter(|id| !charged.contains(id));
            for slots in layout.group_by_enclave(added) {
                let enclave_bytes = sum_member_bytes(&member_bytes, &slots);
                ensure!(
                    candidate.has_capacity(enclave_bytes),
                    "cannot move {}: host {name} has no memory or port for it any more, or has reached its limit of \
                     enclaves; run the command again",
                    slots[0]
                );
                candidate.charge_enclave(enclave_bytes);
            }
        }
        Ok(())
    }
}
