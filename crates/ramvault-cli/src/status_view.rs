//! The cluster's status as text for people.

mod losses;
mod standbys;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use indicatif::{HumanBytes, HumanCount};
use ramvault_host::{
    ArrayRole, ArrayState, ArrayStatus, ClusterStatus, HostStatus, LifecycleState, MemberState, SlotStatus,
};

pub use self::losses::format_lost_sectors;
pub use self::standbys::{format_standby_warning, print_standbys};
use crate::output::format_count;

/// Above this many arrays, the healthy home arrays share one row.
const MAX_LISTED_ARRAYS: usize = 16;

pub fn format_summary(status: &ClusterStatus) -> String {
    let home_count = status.arrays.iter().filter(|array| array.role == ArrayRole::Home).count();
    let voter_count = status.iter_members().filter(|member| member.is_voter()).count();
    format!(
        "{}: {} sectors ({}) on {} and a cache array; {voter_count} of {} members vote",
        status.get_state(),
        HumanCount(status.capacity),
        HumanBytes(status.capacity * ramvault::SECTOR_BYTES as u64),
        format_count(home_count, "home array"),
        status.iter_members().count(),
    )
}

pub fn format_domain_warnings(status: &ClusterStatus) -> impl Iterator<Item = String> {
    status.list_domain_warnings().into_iter().map(|warning| format!("warning: {warning}"))
}

pub fn format_concentration_warning(status: &ClusterStatus) -> Option<String> {
    status.find_concentration().map(|warning| format!("warning: {warning}"))
}

pub fn format_memory_warning(status: &ClusterStatus) -> Option<String> {
    let answered = status.iter_members().filter(|member| member.has_answered());
    let count = answered.filter(|member| !member.report.is_memory_locked).count();
    let advice =
        "could not lock memory, so shards may be swapped to disk; raise `ulimit -l` or turn swap off";
    (count > 0).then(|| format!("warning: {} {advice}", format_count(count, "enclave")))
}

pub fn format_retired_hosts(status: &ClusterStatus) -> Option<String> {
    let names = status.list_running_retired_hosts();
    let advice = "they get no new member or standby, and no vote on the layout if they were declared dead, until \
                  `ramvault readmit-host` names them";
    (!names.is_empty()).then(|| format!("retired hosts: {}; {advice}", names.join(", ")))
}

pub fn format_status(status: &ClusterStatus, lists_all: bool) -> String {
    let signer = if status.is_signer_connected() { "connected" } else { "not connected" };
    let releases: BTreeSet<_> = status.iter_members().map(|member| member.release).collect();
    let releases: Vec<_> = releases.iter().map(u32::to_string).collect();
    let resident_bytes = HumanBytes(status.iter_members().map(|member| member.resident_bytes).sum());
    let mut lines = vec![
        format_summary(status),
        format!(
            "signer {signer}, release {}, {resident_bytes} resident, volume {}",
            releases.join(" and "),
            status.volume
        ),
        String::new(),
        format!(
            "{:7} {:5} {:11} {:>8}  {:16} {:>11} {:>9}",
            "ARRAY", "ROLE", "STATE", "CAN LOSE", "SLOTS", "PROVISIONAL", "SPARES"
        ),
    ];
    let is_folded = |array: &ArrayStatus| {
        let is_plain = array.role == ArrayRole::Home && array.state == ArrayState::Healthy;
        is_plain && !lists_all && status.arrays.len() > MAX_LISTED_ARRAYS
    };
    let listed = status.arrays.iter().enumerate().filter(|(_, array)| !is_folded(array));
    lines.extend(listed.map(|(index, array)| format_row(&index.to_string(), &[array])));
    let folded: Vec<_> = status.arrays.iter().filter(|array| is_folded(array)).collect();
    if !folded.is_empty() {
        lines.push(format_row(&format!("{} more", folded.len()), &folded));
    }
    if status.get_state() != ArrayState::Healthy {
        lines.push(
            "\n# voter   d damaged   r refilling   b blank, waiting to join   . unreachable".to_owned(),
        );
    }
    lines.extend(format_volume_rows(status));
    lines.push(format!(
        "\n{:16} {:16} {:10} {:>10} {:>7}",
        "HOST", "DOMAIN", "VERSION", "GENERATION", "VOTERS"
    ));
    lines.extend(status.hosts.iter().map(|host| format_host_row(status, host)));
    lines.extend(
        status.find_host_tolerance().map(|count| format!("\nhosts that every array can lose: {count}")),
    );
    lines.extend(format_retired_hosts(status).map(|line| format!("\n{line}")));
    lines.extend(standbys::format_standby_summary(status).map(|summary| format!("\n{summary}")));
    lines.extend(standbys::format_occupied_standbys(status));
    lines.extend(losses::format_array_errors(status).chain(format_lost_sectors(status)));
    lines.extend(
        status
            .arrays
            .iter()
            .enumerate()
            .filter_map(|(index, array)| format_spare_limit_warning(index, array)),
    );
    lines.extend(format_lifecycles(status));
    lines.extend(status.hosts.iter().filter(|host| host.is_drained).map(|HostStatus { name, .. }| {
        format!("warning: host {name} is drained, and starts no member; `ramvault restart-host {name} --undrain` ends that")
    }));
    lines.extend(format_isolation_warnings(status));
    lines.extend(format_slow_member_warnings(status));
    lines.extend(format_signer_warning(status));
    lines.extend(status.find_deployment_fault().map(|fault| format!("warning: {fault}")));
    lines.extend(status.hosts.iter().filter_map(|host| Some(format!("warning: {}", host.error.as_ref()?))));
    lines.extend(status.iter_members().filter_map(|member| {
        Some(format!("warning: {} does not start: {}", member.get_id(), member.crash_loop_cause.as_ref()?))
    }));
    lines.extend(
        status
            .iter_members()
            .filter_map(|member| Some(format!("{} {}", member.get_id(), member.pending_leave.as_ref()?))),
    );
    lines.extend(status.hosts.iter().filter_map(|host| {
        Some(format!(
            "warning: another process listens at {}, a standby of host {}; run `ramvault assign-standbys`",
            host.blocked_standbys.first()?,
            host.name
        ))
    }));
    lines.extend(format_domain_warnings(status));
    lines.extend(format_standby_warning(status));
    lines.extend(format_memory_warning(status));
    lines.join("\n") + "\n"
}

/// Returns nothing for a deployment with one volume, unless the hosts' logs number its arrays differently.
fn format_volume_rows(status: &ClusterStatus) -> Vec<String> {
    if status.volumes.iter().all(|volume| volume.arrays.start == 0) {
        return Vec::new();
    }
    let header =
        format!("\n{:16} {:11} {:>13}  {:10} ARRAYS IN LOGS", "VOLUME", "STATE", "SECTORS", "SIGNER");
    let rows = status.volumes.iter().map(|volume| {
        let signer = match volume.lifecycle {
            Some(LifecycleState::Importing) => "importing",
            Some(LifecycleState::Retired) => "retired",
            _ if volume.is_signer_connected => "connected",
            _ => "none",
        };
        let (sectors, arrays) = (HumanCount(volume.capacity).to_string(), &volume.arrays);
        format!(
            "{:16} {:11} {sectors:>13}  {signer:10} {} to {}",
            volume.volume,
            volume.state,
            arrays.start,
            arrays.end - 1
        )
    });
    std::iter::once(header).chain(rows).collect()
}

fn format_spare_limit_warning(index: usize, array: &ArrayStatus) -> Option<String> {
    let mut reports = array.members.iter().map(|member| &member.report);
    let limit = reports.find(|report| (1..=report.spare_count).contains(&report.spare_limit))?.spare_limit;
    Some(format!(
        "warning: array {index} pauses writes at its spare limit of {limit}; resume its unreachable or slow \
         members, or replace them with `ramvault move`"
    ))
}

/// Returns one line for each lifecycle that refuses signers. An interrupted migration can leave arrays behind.
fn format_lifecycles(status: &ClusterStatus) -> Vec<String> {
    let mut counts = BTreeMap::<&str, usize>::new();
    let lifecycles = status.arrays.iter().filter_map(|array| array.lifecycle.as_ref());
    for lifecycle in lifecycles.filter(|lifecycle| lifecycle.state != LifecycleState::Active) {
        *counts.entry(&lifecycle.description).or_default() += 1;
    }
    let format_line = |(description, count)| {
        let arrays = format_count(status.arrays.len(), "array");
        format!("warning: the volume is {description} ({count} of {arrays}), and refuses signers")
    };
    counts.into_iter().map(format_line).collect()
}

fn format_host_row(status: &ClusterStatus, host: &HostStatus) -> String {
    let members = || status.iter_members().filter(|member| member.host == host.name);
    let voters = format!("{}/{}", members().filter(|member| member.is_voter()).count(), members().count());
    let version = host.version.as_deref().unwrap_or("-");
    let generation = host.layout_generation.map_or("-".to_owned(), |generation| generation.to_string());
    format!("{:16} {:16} {version:10} {generation:>10} {voters:>7}", host.name, host.domain)
}

/// Returns one line for each host with voters that their peers cannot reach.
fn format_isolation_warnings(status: &ClusterStatus) -> Vec<String> {
    let mut hosts = BTreeMap::<&str, (usize, BTreeSet<&str>)>::new();
    for member in status.iter_members().filter(|member| !member.disconnected_hosts.is_empty()) {
        let (member_count, peers) = hosts.entry(&member.host).or_default();
        *member_count += 1;
        peers.extend(member.disconnected_hosts.iter().map(String::as_str));
    }
    let format_warning = |(host, (count, peers)): (&str, (usize, BTreeSet<&str>))| {
        let (members, peers) = (format_count(count, "member"), Vec::from_iter(peers).join(", "));
        format!(
            "warning: host {host} has {members} that cannot connect to or from {peers}; check the enclave ports"
        )
    };
    hosts.into_iter().map(format_warning).collect()
}

/// Returns one line for each host with slow members.
fn format_slow_member_warnings(status: &ClusterStatus) -> Vec<String> {
    let mut hosts = BTreeMap::<&str, Vec<&SlotStatus>>::new();
    for member in status.iter_members().filter(|member| member.report.is_slow) {
        hosts.entry(&member.host).or_default().push(member);
    }
    let format_warning = |(host, members): (&str, Vec<&SlotStatus>)| {
        let slots = BTreeSet::from_iter(members.iter().map(|member| member.slot));
        let round_trip_us =
            members.iter().filter_map(|member| member.report.round_trip_us).max().unwrap_or(0);
        format!(
            "warning: host {host} has {} in slots {:?}, with round trips of up to {} ms; check its CPUs and its link",
            format_count(members.len(), "slow member"),
            Vec::from_iter(slots),
            round_trip_us / 1000
        )
    };
    hosts.into_iter().map(format_warning).collect()
}

/// No host can test the signer's paths, so this goes by the arrays in which some voters have its session.
fn format_signer_warning(status: &ClusterStatus) -> Option<String> {
    let has_signer =
        |array: &&ArrayStatus| array.members.iter().any(|member| member.report.is_signer_connected);
    let members = status.arrays.iter().filter(has_signer).flat_map(|array| &array.members);
    let voters =
        Vec::from_iter(members.filter(|member| {
            member.is_voter() && member.has_answered() && !member.report.is_signer_connected
        }));
    let hosts = Vec::from_iter(BTreeSet::from_iter(voters.iter().map(|member| member.host.as_str())));
    (!voters.is_empty()).then(|| {
        format!(
            "warning: the signer has no session with {} on {}; if that lasts, they count as down for it, so check \
             its path to their ports",
            format_count(voters.len(), "voter"),
            hosts.join(", ")
        )
    })
}

/// Formats arrays of the same role and state. The counts are those of the fullest member.
fn format_row(label: &str, arrays: &[&ArrayStatus]) -> String {
    let (first, members) = (arrays[0], || arrays.iter().flat_map(|array| &array.members));
    let tolerance = arrays.iter().map(|array| array.get_tolerance_without(|_| false)).min();
    let tolerance = tolerance.filter(|&count| count >= 0).map_or("-".to_owned(), |count| count.to_string());
    let mut row = format!(
        "{label:7} {:5} {:11} {tolerance:>8}  {:16} {:>11} {:>9}",
        first.role,
        first.state,
        first.members.iter().map(get_symbol).collect::<String>(),
        members().map(|member| member.report.provisional_count).max().unwrap_or(0),
        members().map(|member| member.report.spare_count).max().unwrap_or(0),
    );
    let refilling = members().filter(|member| get_symbol(member) == 'r');
    if let Some(progress) = refilling.map(|member| member.report.refill_progress).reduce(f64::min) {
        write!(row, "  refill {:.0}%", progress * 100.0).ok();
    }
    if let damaged_count @ 1.. = members().map(|member| member.report.damaged_count).sum::<u64>() {
        write!(row, "  {damaged_count} shards under repair").ok();
    }
    row
}

fn get_symbol(member: &SlotStatus) -> char {
    match member.report.state {
        MemberState::Voter if member.is_healthy() => '#',
        MemberState::Voter => 'd',
        MemberState::Refilling if member.report.is_blank => 'b',
        MemberState::Refilling => 'r',
        MemberState::Unreachable => '.',
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_voter_without_the_signers_session_lowers_can_lose() {
        let member = json!({
            "array": 0, "slot": 0, "host": "h0", "address": "127.0.0.1:1", "release": 1, "restart_count": 0,
            "resident_bytes": 0, "state": "voter", "join_segments": [0],
        });
        let array =
            json!({"role": "home", "state": "healthy", "loss_tolerance": 3, "members": vec![member; 13]});
        let mut array: ArrayStatus = serde_json::from_value(array).unwrap();
        for (cut_off_count, expected) in [(0, "3"), (2, "1"), (4, "-"), (13, "3")] {
            for (index, member) in array.members.iter_mut().enumerate() {
                member.report.is_signer_connected = index >= cut_off_count;
            }
            let row = format_row("0", &[&array]);
            assert_eq!(row.split_whitespace().nth(3), Some(expected), "{row}");
        }
    }
}
