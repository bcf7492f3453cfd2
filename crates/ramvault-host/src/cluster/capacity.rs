//! What a host can still take, beside the enclaves that it runs or will run.

use ramvault_protocol::MemoryPlan;

use super::create_candidate;
use crate::placement::Candidate;
use crate::{ClusterStatus, HostConfig, Layout};

/// Bounds the shared part of a member's resident memory, for a daemon that reports no capacity.
const MAX_CODE_BYTES: u64 = 8 << 20;

/// Returns the memory of one member, by array.
pub(super) fn compute_member_bytes(layout: &Layout, get_bytes: fn(MemoryPlan) -> u64) -> Vec<u64> {
    layout.arrays.iter().map(|array| array.compute_member_bytes(get_bytes)).collect()
}

/// Charges the host's members in `layout`, and its occupied standbys. Tables become resident as they are
/// written, so each is charged its final size.
pub(super) fn describe_target(
    host: &HostConfig,
    member_bytes: &[u64],
    layout: &Layout,
    status: &ClusterStatus,
) -> Candidate {
    let reported = status.hosts.iter().find(|other| other.name == host.name);
    let members = status.iter_members().filter(|member| member.host == host.name);
    let private_bytes: u64 = members.map(|member| member.resident_bytes.saturating_sub(MAX_CODE_BYTES)).sum();
    let capacity_bytes = reported
        .map(|host| host.memory_capacity_bytes.unwrap_or(host.available_memory_bytes + private_bytes));
    let mut candidate = create_candidate(host, capacity_bytes.unwrap_or(0));
    let relay_port = reported.and_then(|status| status.relay_port);
    if host.get_port_range().zip(relay_port).is_some_and(|(ports, port)| ports.contains(&port)) {
        candidate.free_port_count -= 1;
    }
    let standbys = layout.iter_standbys().filter(|(array, standby)| {
        standby.host == host.name && status.arrays[*array].find_occupant(standby).is_some()
    });
    let member_arrays = layout.get_host_slots(&host.name).into_iter().map(|id| id.array);
    for array in member_arrays.chain(standbys.map(|(array, _)| array)) {
        candidate.charge_member(member_bytes[array]);
    }
    candidate
}
