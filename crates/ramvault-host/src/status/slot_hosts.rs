//! Where each slot votes or may vote. Placement, margins, drains, `check-restart` and `status` all count by it.
//!
//! The layout alone does not tell: a moved voter stays on its old host until the swap, and a slot on a standby
//! returns to its own host with no command.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{ArrayStatus, ClusterStatus, HostStatus, SlotStatus};
use crate::placement::Location;
use crate::{ArrayLayout, MemberLayout};

/// Why a slot counts on a host. A later variant overrides an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Presence {
    /// The host does not answer, and no other host reports the slot's member.
    Unknown,
    /// An enclave of the slot occupies a standby of the host.
    Standby,
    /// Likewise, for a domain-local one. No slot of another domain can follow it there.
    LocalStandby,
    /// The layout gives the host the slot, or the host still runs it after a move.
    Member,
}

/// By slot, the hosts on which it votes or may vote.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SlotHosts(BTreeMap<u8, BTreeMap<String, Presence>>);

impl SlotHosts {
    /// `other_answers` are the array's enclaves that `array.members` omits.
    pub(super) fn new(
        layout: &ArrayLayout,
        array: &ArrayStatus,
        other_answers: &[&SlotStatus],
        hosts: &[HostStatus],
    ) -> Self {
        let mut slot_hosts = Self::default().with_layout(layout);
        for (member, planned) in array.members.iter().zip(&layout.members) {
            let (slot, newest_segment) = (member.slot, array.find_join_segment(member.slot));
            let mut is_located = false;
            let answers = other_answers.iter().copied().filter(|answer| answer.slot == slot).chain([member]);
            for answer in answers {
                let own_segment = answer.report.join_segments.get(usize::from(slot)).copied().flatten();
                if own_segment.is_some() && !answer.report.is_blank {
                    // A replaced member never votes again.
                    if own_segment < newest_segment {
                        continue;
                    }
                    is_located = true;
                }
                let presence = match array.find_standby(answer) {
                    Some(standby) if standby.is_domain_local => Presence::LocalStandby,
                    Some(_) => Presence::Standby,
                    None => Presence::Member,
                };
                slot_hosts.add_host(slot, &answer.host, presence);
            }
            // The layout names neither the host that a slot was moved from, nor that of a standby that it has dropped.
            // An array's first members, of segment 0, did not start on standbys.
            let may_be_displaced = array.lists_abandoned_member(slot, planned)
                || member.report.may_have_incumbent
                || newest_segment > Some(0);
            for host in hosts.iter().filter(|host| !is_located && host.error.is_some()) {
                if may_be_displaced || layout.standbys.iter().any(|standby| standby.host == host.name) {
                    slot_hosts.add_host(slot, &host.name, Presence::Unknown);
                }
            }
        }
        slot_hosts
    }

    pub(crate) fn add_host(&mut self, slot: u8, host: &str, presence: Presence) {
        let current = self.0.entry(slot).or_default().entry(host.to_owned()).or_insert(presence);
        *current = presence.max(*current);
    }

    /// Adds the hosts that `layout` gives the slots.
    pub(crate) fn with_layout(&self, layout: &ArrayLayout) -> Self {
        let mut result = self.clone();
        (0..)
            .zip(&layout.members)
            .for_each(|(slot, member)| result.add_host(slot, &member.host, Presence::Member));
        result
    }

    /// Keeps the entries whose slot, host and presence `is_kept` accepts.
    pub(crate) fn filter_entries(mut self, is_kept: impl Fn(u8, &str, Presence) -> bool) -> Self {
        for (&slot, hosts) in &mut self.0 {
            hosts.retain(|host, presence| is_kept(slot, host, *presence));
        }
        self
    }

    /// Returns the slots that `host` has with any presence but `Unknown`.
    pub(crate) fn iter_known_slots(&self, host: &str) -> impl Iterator<Item = u8> {
        let is_known = move |hosts: &BTreeMap<String, Presence>| {
            hosts.get(host).is_some_and(|&presence| presence != Presence::Unknown)
        };
        self.0.iter().filter(move |(_, hosts)| is_known(hosts)).map(|(&slot, _)| slot)
    }

    /// Returns the slots that vote or may vote on a host that `is_selected` accepts.
    pub fn list_slots(&self, is_selected: impl Fn(&str) -> bool) -> Vec<u8> {
        let selected = self.0.iter().filter(|(_, hosts)| hosts.keys().any(|host| is_selected(host)));
        selected.map(|(&slot, _)| slot).collect()
    }
}

impl ArrayStatus {
    /// Returns whether the member that the last change of `planned` gave up still has `slot`.
    pub(crate) fn lists_abandoned_member(&self, slot: u8, planned: &MemberLayout) -> bool {
        self.find_join_segment(slot).is_some_and(|segment| Some(segment) <= planned.abandoned_join_segment)
    }

    /// Returns whether most members have a session with the signer, and `member` reports none.
    pub(crate) fn is_cut_off_from_signer(&self, member: &SlotStatus) -> bool {
        let connected_count = self.members.iter().filter(|other| other.report.is_signer_connected).count();
        2 * connected_count > self.members.len()
            && member.has_answered()
            && !member.report.is_signer_connected
    }

    /// Returns the `loss_tolerance` that remains for the signer without the hosts for which `is_lost` is true.
    pub fn get_tolerance_without(&self, is_lost: impl Fn(&str) -> bool) -> i32 {
        let slots = self.slot_hosts.list_slots(is_lost);
        let lost_voters = self.members.iter().filter(|member| {
            member.is_healthy() && (slots.contains(&member.slot) || self.is_cut_off_from_signer(member))
        });
        self.loss_tolerance - lost_voters.count() as i32
    }
}

impl ClusterStatus {
    /// Returns the result of `check` for a status from `get_status`. A signer that attaches or closes has sessions with
    /// only some voters, so a failure beside such voters is final only after `timeout`.
    pub fn check_with_settled_sessions<T>(
        timeout: Duration,
        mut get_status: impl FnMut() -> Self,
        check: impl Fn(&Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let lacks_session = |array: &ArrayStatus| {
            array.members.iter().any(|member| member.is_healthy() && array.is_cut_off_from_signer(member))
        };
        let mut deadline = None;
        loop {
            let status = get_status();
            let (result, now) = (check(&status), Instant::now());
            if result.is_ok()
                || !status.arrays.iter().any(lacks_session)
                || now >= *deadline.get_or_insert(now + timeout)
            {
                return result;
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// A host that `hosts.toml` does not list is a failure domain of its own.
    pub(crate) fn locate_host(&self, name: &str) -> Location {
        let host = self.hosts.iter().find(|host| host.name == name && !host.domain.is_empty());
        Location { host: name.to_owned(), domain: host.map_or(name, |host| &host.domain).to_owned() }
    }

    /// Charges each slot once to every failure domain in which it votes or may vote.
    pub(crate) fn charge_domains(&self, slot_hosts: &SlotHosts) -> Vec<Location> {
        let charge_slot = |hosts: &BTreeMap<String, Presence>| {
            let locations = hosts.keys().map(|host| self.locate_host(host));
            BTreeMap::from_iter(locations.map(|location| (location.domain.clone(), location))).into_values()
        };
        slot_hosts.0.values().flat_map(charge_slot).collect()
    }

    /// Returns the first of the failure domains with the most slots, and their count.
    pub(crate) fn find_largest_domain(&self, slot_hosts: &SlotHosts) -> (String, u8) {
        find_most_frequent_domain(&self.charge_domains(slot_hosts))
    }

    /// Describes a risk that the arrays' states do not show.
    pub fn find_deployment_fault(&self) -> Option<String> {
        let lacks_layout = |host: &&HostStatus| {
            host.version.is_some()
                && host.layout_generation.is_none()
                && self.iter_members().any(|member| member.host == host.name)
        };
        if let Some(host) = self.hosts.iter().find(lacks_layout) {
            return Some(format!(
                "host {} has no layout, so it restarts no enclave; `ramvault assign-standbys` sends it one",
                host.name
            ));
        }
        if let Err(error) = self.check_machines() {
            return Some(error.to_string());
        }
        let is_unlisted = |name: &&String| self.hosts.iter().all(|host| host.name != **name);
        let standbys = self.arrays.iter().flat_map(|array| &array.standbys);
        if let Some(name) = standbys.map(|standby| &standby.host).find(is_unlisted) {
            return Some(format!(
                "host {name} has standbys, but hosts.toml does not list it; list it, or drop them with \
                 `ramvault assign-standbys`"
            ));
        }
        // A local cluster has one host, and no domain limit.
        let mut arrays = self.arrays.iter().enumerate().filter(|_| self.hosts.len() > 1);
        arrays.find_map(|(index, array)| self.find_overfull_domain(index, array))
    }

    /// Any slot can occupy a standby with no command, so each counts as one more member, unless it is domain-local.
    fn find_overfull_domain(&self, index: usize, array: &ArrayStatus) -> Option<String> {
        let limit = array.loss_tolerance + (array.members.len() - array.count_healthy()) as i32;
        let members = array.slot_hosts.clone().filter_entries(|_, _, presence| presence == Presence::Member);
        let mut locations = self.charge_domains(&members);
        let member_domain = find_most_frequent_domain(&locations);
        let standbys = array.standbys.iter().filter(|standby| !standby.is_domain_local);
        locations.extend(standbys.map(|standby| self.locate_host(&standby.host)));
        let checks = [
            (member_domain, "members", "`ramvault move` a host's slots out of it"),
            (find_most_frequent_domain(&locations), "members and standbys", "run `ramvault assign-standbys`"),
        ];
        let ((domain, count), noun, remedy) =
            checks.into_iter().find(|((_, count), ..)| i32::from(*count) > limit)?;
        Some(format!(
            "failure domain {domain} has {count} {noun} of array {index}, which survives the loss of only {limit}; \
             {remedy}"
        ))
    }
}

fn find_most_frequent_domain(locations: &[Location]) -> (String, u8) {
    let mut counts = BTreeMap::new();
    for location in locations {
        *counts.entry(location.domain.clone()).or_insert(0) += 1;
    }
    counts.into_iter().rev().max_by_key(|&(_, count)| count).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::fixtures::{create_deployment, create_layout, create_status, create_voters};

    /// In each status in turn, the signer has sessions with that many voters of every array.
    fn check_restart(host_count: usize, timeout: Duration, session_counts: &[u8]) -> bool {
        let (deployment, layout) = (create_deployment(13), create_layout());
        let mut session_counts = session_counts.iter();
        let get_status = || {
            let (mut slots, count) =
                (create_voters(&layout), session_counts.next().expect("a status too many"));
            slots.iter_mut().for_each(|member| member.report.is_signer_connected = member.slot < *count);
            create_status(&layout, &deployment.hosts, &[], &slots)
        };
        let is_restarted = |name: &str| deployment.hosts[..host_count].iter().any(|host| host.name == name);
        let check = |status: &ClusterStatus| {
            anyhow::ensure!(status.arrays[0].get_tolerance_without(is_restarted) > 0, "unsafe");
            Ok(())
        };
        ClusterStatus::check_with_settled_sessions(timeout, get_status, check).is_ok()
    }

    #[test]
    fn a_signer_that_attaches_or_closes_does_not_make_a_restart_unsafe() {
        let timeout = Duration::from_secs(3600);
        assert!(check_restart(1, timeout, &[7, 9, 13]));
        assert!(check_restart(1, timeout, &[9, 0]));
    }

    #[test]
    fn a_restart_is_unsafe_if_sessions_or_voters_stay_missing() {
        assert!(!check_restart(1, Duration::from_millis(100), &[9, 9]));
        assert!(!check_restart(3, Duration::from_secs(3600), &[13]));
    }
}
