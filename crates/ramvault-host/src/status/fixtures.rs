//! Layouts and statuses for tests of the planners, without a process.

use anyhow::anyhow;

use super::{ClusterStatus, MemberReport, MemberState, SlotStatus};
use crate::control::HostReport;
use crate::layout::create_volume_generations;
use crate::{Deployment, HostConfig, Layout};

/// Returns the hosts `h0`, `h1` and so on, each in its own failure domain.
pub(crate) fn create_deployment(host_count: u8) -> Deployment {
    let format_host = |index: u8| {
        format!("[[host]]\nname = \"h{index}\"\ndomain = \"h{index}\"\naddress = \"127.0.1.{index}:7400\"\n")
    };
    toml::from_str(&format!("format_version = 1\n{}", String::from_iter((0..host_count).map(format_host))))
        .unwrap()
}

/// Returns two homes and a cache array. Slot `N` is on host `hN`, and each member has its own enclave.
pub(crate) fn create_layout() -> Layout {
    let [mut layout, ..] = create_volume_generations();
    for (port, array) in (7401..).zip(&mut layout.arrays) {
        for (slot, member) in (0..).zip(&mut array.members) {
            (member.host, member.address) = (format!("h{slot}"), ([127, 0, 1, slot], port).into());
        }
    }
    layout
}

/// Returns a voter of segment 0 for each member of `layout`.
pub(crate) fn create_voters(layout: &Layout) -> Vec<SlotStatus> {
    let voters = layout.iter_members().map(|(id, member)| SlotStatus {
        pid: Some(1),
        report: MemberReport {
            state: MemberState::Voter,
            refill_progress: 1.0,
            supports_majority_seal: true,
            join_segments: vec![Some(0); layout.arrays[id.array].members.len()],
            ..MemberReport::default()
        },
        ..SlotStatus::new_unanswered(id, &member.host, member.address, member.certificate.release)
    });
    voters.collect()
}

/// Each of `hosts`, except `silent_hosts`, reports its own `slots`.
pub(crate) fn create_status(
    layout: &Layout,
    hosts: &[HostConfig],
    silent_hosts: &[&str],
    slots: &[SlotStatus],
) -> ClusterStatus {
    let create_report = |host: &HostConfig| match silent_hosts.contains(&host.name.as_str()) {
        true => Err(anyhow!("timeout")),
        false => Ok(serde_json::from_value::<HostReport>(serde_json::json!({
            "pid": 1,
            "available_memory_bytes": 1_u64 << 36,
            "memory_capacity_bytes": 1_u64 << 36,
            "cpu_seconds": 0.0,
            "version": env!("CARGO_PKG_VERSION"),
            "layout_generation": layout.generation,
            "slots": Vec::from_iter(slots.iter().filter(|slot| slot.host == host.name)),
        }))
        .unwrap()),
    };
    ClusterStatus::new(layout, &Vec::from_iter(hosts.iter().map(|host| (host, create_report(host)))), &[])
}
