//! Chooses the new hosts of enclaves that leave theirs, within the limits of domains and hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow, ensure};
use ramvault_protocol::MemoryPlan;

use super::capacity::{compute_member_bytes, describe_target, sum_member_bytes};
use super::retirement::{explain_retired_hosts, is_retired};
use super::standbys::may_have_unseen_occupant;
use super::{Cluster, is_drained, is_reachable};
use crate::placement::{
    CandidateHost, Location, Planner, check_host_tolerance, compute_host_tolerance, merge_siblings,
};
use crate::status::Presence;
use crate::{ArrayLayout, ArrayStatus, ClusterStatus, HostConfig, Layout, SlotHosts, SlotId};

/// The new host of one enclave's slots.
pub(super) struct Target {
    pub slots: Vec<SlotId>,
    pub host: String,
}

impl Target {
    /// Returns each of its arrays with its host.
    pub fn iter_placements(&self) -> impl Iterator<Item = (usize, &str)> {
        self.slots.iter().map(|id| (id.array, self.host.as_str()))
    }
}

/// The move of one enclave.
pub struct PlannedMove {
    pub slots: Vec<SlotId>,
    pub source: String,
    pub target: String,
    /// The size of its tables, which bounds the data that is copied.
    pub table_bytes: u64,
}

impl PlannedMove {
    pub(super) fn list_all(layout: &Layout, targets: &[Target]) -> Vec<Self> {
        let get_table_bytes = |id: &SlotId| {
            let ArrayLayout { genesis, member_config, .. } = &layout.arrays[id.array];
            MemoryPlan::new(genesis.geometry, genesis.sector_count, member_config).table_bytes
        };
        let describe_move = |Target { slots, host }: &Target| Self {
            slots: slots.clone(),
            source: layout.get_member(slots[0]).host.clone(),
            target: host.clone(),
            table_bytes: slots.iter().map(get_table_bytes).sum(),
        };
        targets.iter().map(describe_move).collect()
    }
}

impl Cluster {
    /// Refuses a generation that adds a slot to a full domain. Slots may have healed there since the move was planned.
    pub(super) fn check_domain_limit(
        &self,
        base: &Layout,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> Result<()> {
        let newer_status = self.check_domain_gains(base, layout, status)?;
        let status = newer_status.as_ref().unwrap_or(status);
        for (id, member) in
            layout.iter_members().filter(|(id, member)| member.host != base.get_member(*id).host)
        {
            let (array, slot_hosts) = (&layout.arrays[id.array], &status.arrays[id.array].slot_hosts);
            let domain = status.locate_host(&member.host).domain;
            let known = slot_hosts.clone().filter_entries(|_, _, presence| presence != Presence::Unknown);
            let is_charged =
                known.list_slots(|host| status.locate_host(host).domain == domain).contains(&id.slot);
            let siblings = list_siblings(status, id.array, slot_hosts.with_layout(array));
            let count = siblings.iter().filter(|location| location.domain == domain).count();
            ensure!(
                is_charged || count <= self.hosts.get_domain_limit(array.genesis.geometry),
                "cannot move {id}: failure domain {domain} has no room for it any more; run the command again"
            );
        }
        Ok(())
    }

    /// Refuses `targets` if an array would survive fewer host failures than both now and with `ideal_targets`.
    pub(super) fn check_target_tolerance(
        &self,
        layout: &Layout,
        targets: &[Target],
        ideal_targets: &[Target],
    ) -> Result<()> {
        let map_slots = |targets: &[Target]| {
            let slots =
                targets.iter().flat_map(|Target { slots, host }| slots.iter().map(|&id| (id, host.clone())));
            BTreeMap::from_iter(slots)
        };
        let (planned, ideal) = (map_slots(targets), map_slots(ideal_targets));
        let current = BTreeMap::from_iter(planned.keys().map(|&id| (id, self.get_current_host(layout, id))));
        for array in BTreeSet::from_iter(planned.keys().map(|id| id.array)) {
            let ArrayLayout { members, genesis, .. } = &layout.arrays[array];
            let compute_tolerance = |hosts: &BTreeMap<SlotId, String>| {
                let members = (0..).zip(members);
                let hosts =
                    members.map(|(slot, member)| hosts.get(&SlotId { array, slot }).unwrap_or(&member.host));
                compute_host_tolerance(hosts, genesis.geometry.loss_tolerance())
            };
            let expected = compute_tolerance(&current).min(compute_tolerance(&ideal));
            check_host_tolerance(compute_tolerance(&planned), expected)
                .with_context(|| format!("cannot move the members of array {array}"))?;
        }
        Ok(())
    }

    /// Returns the new host of every enclave of `source`, or refuses before anything has changed. Without
    /// `has_limits`, each host has unlimited capacity.
    pub(super) fn place_enclaves(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        source: &str,
        slots: &[SlotId],
        target_names: &[String],
        has_limits: bool,
    ) -> Result<Vec<Target>> {
        let member_bytes = compute_member_bytes(layout, MemoryPlan::get_total_bytes);
        for name in target_names {
            let name = &self.deployment().get_host(name)?.name;
            ensure!(name != source, "host {name} is both the source and a target");
            ensure!(is_reachable(status, name), "target host {name} is unreachable; see `ramvault status`");
            ensure!(
                !is_drained(status, name),
                "target host {name} is drained; see `ramvault restart-host --undrain`"
            );
        }
        let is_target = |host: &&HostConfig| {
            let is_named = target_names.iter().any(|name| name.eq_ignore_ascii_case(&host.name));
            let is_available = is_reachable(status, &host.name) && !is_drained(status, &host.name);
            // A slot on a standby moves only if it cannot return to its own host.
            let is_own_host = slots.iter().any(|&id| layout.get_member(id).host == host.name);
            let is_frozen = host.domain != status.locate_host(source).domain
                && slots.iter().any(|id| self.is_domain_frozen(status, id.array, &host.domain));
            let is_default_target = target_names.is_empty() && !is_retired(status, &host.name) && !is_frozen;
            host.name != source && !is_own_host && is_available && (is_named || is_default_target)
        };
        let hosts = self.deployment().hosts.iter().filter(is_target);
        let candidates = hosts.map(|host| describe_target(host, &member_bytes, layout, status));
        let candidates = Vec::from_iter(candidates.map(|host| match has_limits {
            true => host,
            false => CandidateHost {
                free_bytes: u64::MAX,
                free_port_count: usize::MAX,
                enclave_limit: None,
                ..host
            },
        }));
        let explain_error =
            |error| if target_names.is_empty() { explain_retired_hosts(error, status) } else { error };
        if candidates.is_empty() && !slots.is_empty() {
            return Err(explain_error(anyhow!(
                "no other host is reachable and undrained, and can run the slots"
            )));
        }
        let mut planner = Planner { candidates, domain_limit: 0 };

        let remove_source =
            |array: &ArrayStatus| array.slot_hosts.clone().filter_entries(|_, host, _| host != source);
        let (mut slot_hosts, mut targets) =
            (Vec::from_iter(status.arrays.iter().map(remove_source)), Vec::new());
        for slots in layout.group_by_enclave(slots.iter().copied()) {
            let (slot, arrays) =
                (slots[0].slot, layout.select_strictest_arrays(slots.iter().map(|id| id.array)));
            planner.domain_limit = self.hosts.get_domain_limit(layout.arrays[arrays[0]].genesis.geometry);
            let has_domain_capacity = |array: usize, host: &str| {
                let others = slot_hosts[array].clone().filter_entries(|other, _, _| other != slot);
                // A listed standby has reserved room, unless `hosts.toml` has changed a domain since.
                let siblings = match self.get_current_host(layout, SlotId { array, slot }) == host {
                    true => status.charge_domains(
                        &others.filter_entries(|_, _, presence| presence != Presence::Unknown),
                    ),
                    false => list_siblings(status, array, others),
                };
                let domain = status.locate_host(host).domain;
                siblings.iter().filter(|sibling| sibling.domain == domain).count() < planner.domain_limit
            };
            let (blocked_hosts, standby_hosts): (Vec<_>, Vec<_>) = (slots.iter())
                .filter_map(|&id| Some((id, self.find_standby_host(layout, status, id)?)))
                .partition(|&(id, _)| has_other_occupant(status, &slots, status.get_member(id).address));
            let is_blocked = |name: &str| blocked_hosts.iter().any(|(_, host)| host == name);
            // An enclave that runs on a standby stays there if it may.
            if let Some((_, host)) = standby_hosts.into_iter().find(|(_, host)| {
                planner.candidates.iter().any(|candidate| candidate.name == *host)
                    && !is_blocked(host)
                    && arrays.iter().all(|&array| has_domain_capacity(array, host))
            }) {
                targets.push(Target { slots, host });
                continue;
            }
            let siblings = merge_siblings(arrays.iter().map(|&array| {
                // The slot's own standby stays reserved in its domain.
                let is_kept = |other, _: &str, presence| other != slot || presence == Presence::Standby;
                list_siblings(status, array, slot_hosts[array].clone().filter_entries(is_kept))
            }));
            let excluded = Vec::from_iter(planner.candidates.extract_if(.., |host| is_blocked(&host.name)));
            let host = planner
                .place_enclave(&siblings, sum_member_bytes(&member_bytes, &slots))
                .with_context(|| format!("cannot move {}", slots[0]))
                .map_err(explain_error)?
                .host;
            planner.candidates.extend(excluded);
            slots.iter().for_each(|id| slot_hosts[id.array].add_host(slot, &host, Presence::Member));
            targets.push(Target { slots, host });
        }
        Ok(targets)
    }
}

/// Returns whether another slot of an array of `slots` occupies the standby at `address`. An enclave takes only one
/// member of an array.
fn has_other_occupant(status: &ClusterStatus, slots: &[SlotId], address: SocketAddr) -> bool {
    slots.iter().any(|id| {
        let mut standbys = status.arrays[id.array].standbys.iter();
        standbys.any(|standby| standby.address == address && standby.slot.is_some_and(|slot| slot != id.slot))
    })
}

/// A standby that may be occupied counts even in its slot's own domain, because another slot may occupy it later.
/// A domain-local one counts only as its slot.
fn list_siblings(status: &ClusterStatus, array: usize, slot_hosts: SlotHosts) -> Vec<Location> {
    let charge_entries = |is_standby: bool| {
        status.charge_domains(
            &slot_hosts
                .clone()
                .filter_entries(|_, _, presence| (presence == Presence::Standby) == is_standby),
        )
    };
    let array = &status.arrays[array];
    let unseen = array
        .standbys
        .iter()
        .filter(|standby| !standby.is_domain_local && may_have_unseen_occupant(status, array, &standby.host));
    let unseen = unseen.map(|standby| status.locate_host(&standby.host)).collect();
    [charge_entries(false), charge_entries(true), unseen].concat()
}
