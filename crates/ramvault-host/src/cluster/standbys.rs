//! Names each placement group's standbys. They get only the room that members leave, and yield it to a `move`.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ramvault::Geometry;
use ramvault_protocol::MemoryPlan;

use super::capacity::{compute_member_bytes, describe_target, has_foreign_slot};
use super::commit::CONFLICT_MESSAGE;
use super::upgrade_window::count_general_standbys;
use super::{Cluster, is_drained, is_reachable};
use crate::control::{ChangeRequest, Request};
use crate::placement::{CandidateHost, Planner, StandbyDemand, merge_siblings, place_standbys};
use crate::status::Presence;
use crate::{
    ArrayStatus, ClusterStatus, HostConfig, Layout, SlotHosts, SlotStatus, StandbyLayout, StandbyPolicy,
    StandbyStatus,
};

/// The settings that [`Cluster::assign_standbys`] changes. `None` keeps the layout's value.
#[derive(Clone, Copy, Debug, Default)]
pub struct StandbyOptions {
    pub count: Option<u8>,
    pub grace_seconds: Option<u32>,
}

impl StandbyOptions {
    pub fn apply_to(self, policy: StandbyPolicy) -> StandbyPolicy {
        StandbyPolicy {
            count: self.count.unwrap_or(policy.count),
            grace_seconds: self.grace_seconds.unwrap_or(policy.grace_seconds),
        }
    }
}

/// A standby that has no address yet.
struct NewStandby {
    arrays: Vec<usize>,
    host: String,
    is_domain_local: bool,
}

/// The arrays of a placement group. They keep or drop a standby together, so any one's occupant counts for all.
struct Group<'a> {
    arrays: Vec<usize>,
    /// See [`Layout::select_strictest_arrays`].
    strictest_arrays: Vec<usize>,
    enclave_bytes: u64,
    status: &'a ClusterStatus,
}

impl<'a> Group<'a> {
    fn list_all(layout: &Layout, status: &'a ClusterStatus) -> Vec<Self> {
        let member_bytes = compute_member_bytes(layout, MemoryPlan::get_total_bytes);
        let create_group = |arrays: Vec<usize>| Self {
            strictest_arrays: layout.select_strictest_arrays(arrays.iter().copied()),
            enclave_bytes: arrays.iter().map(|&array| member_bytes[array]).sum(),
            arrays,
            status,
        };
        layout.list_groups().into_iter().map(create_group).collect()
    }

    fn get_standbys<'b>(&self, layout: &'b Layout) -> &'b Vec<StandbyLayout> {
        &layout.arrays[self.arrays[0]].standbys
    }

    fn get_geometry(&self, layout: &Layout) -> Geometry {
        layout.arrays[self.strictest_arrays[0]].genesis.geometry
    }

    fn iter_statuses(&self) -> impl Iterator<Item = &ArrayStatus> {
        self.arrays.iter().map(|&array| &self.status.arrays[array])
    }

    fn find_occupant(&self, standby: &StandbyLayout) -> Option<u8> {
        self.iter_statuses().find_map(|array| array.find_occupant(standby))
    }

    fn may_have_unseen_occupant(&self, standby: &StandbyLayout) -> bool {
        self.iter_statuses().any(|array| may_have_unseen_occupant(self.status, array, &standby.host))
    }

    /// `layout` has the standbys that must stay, and `base` also the free ones that it had before.
    fn describe_demand(&self, base: &Layout, layout: &Layout) -> StandbyDemand {
        let (status, standbys) = (self.status, self.get_standbys(layout));
        let is_free = |kept: &&StandbyLayout| {
            let is_match = |standby: &StandbyStatus| standby.address == kept.address && standby.is_free;
            self.iter_statuses().all(|array| array.standbys.iter().any(is_match))
        };
        let locate_members = |&array: &usize| {
            let slot_hosts = status.arrays[array].slot_hosts.clone();
            status.charge_domains(&slot_hosts.filter_entries(|_, _, presence| presence != Presence::Standby))
        };
        let mut siblings = merge_siblings(self.strictest_arrays.iter().map(locate_members));
        let charged = standbys.iter().filter(|standby| !standby.is_domain_local);
        siblings.extend(charged.map(|standby| status.locate_host(&standby.host)));
        let members = self.arrays.iter().map(|&array| &layout.arrays[array].members);
        let members = members.max_by_key(|members| members.len()).into_iter().flatten();
        let locate_standby =
            |standby: &StandbyLayout| (status.locate_host(&standby.host), standby.is_domain_local);
        StandbyDemand {
            enclave_bytes: self.enclave_bytes,
            domain_limit: self.get_geometry(layout).loss_tolerance(),
            slots: members.map(|member| status.locate_host(&member.host)).collect(),
            siblings,
            free_standbys: standbys.iter().filter(is_free).map(locate_standby).collect(),
            previous_hosts: self.get_standbys(base).iter().map(|standby| standby.host.clone()).collect(),
        }
    }
}

impl Cluster {
    /// Chooses the standbys again, among the hosts that answer. Those that a slot occupies stay.
    pub fn assign_standbys(&self, options: StandbyOptions) -> Result<()> {
        let _lock = self.hosts.lock_directory()?;
        ensure!(!self.deployment().local, "a local cluster has one host, and so no standbys");
        let (status, base) = (self.settle_layout()?, self.get_layout());
        let policy = options.apply_to(base.standby_policy);
        policy.validate()?;
        // A host that has lost its layout gets it even if nothing changes.
        self.publish_layout(base.clone(), &status);
        let (layout, new_hosts) = self.plan_standbys(&base, &status, policy, None);
        let mut port_counts = BTreeMap::new();
        new_hosts.iter().for_each(|new| *port_counts.entry(new.host.clone()).or_default() += 1);
        let additions =
            new_hosts.iter().flat_map(|new| new.arrays.iter().map(|&array| (array, new.host.as_str())));
        self.hosts.check_reachability(&port_counts, base.iter_placements().chain(additions))?;
        self.commit_standbys(&base, layout, new_hosts, &status)?;
        self.update_spare_addresses(&status)?;
        // A host fetches a lost build only when a slot starts, and only if another host still has it.
        let layout = self.get_layout();
        let is_selected = |host: &HostConfig| {
            is_reachable(&status, &host.name) && layout.find_host_ip(&host.name).is_some()
        };
        self.distribute_builds(&layout, &status, is_selected)
            .context("the standbys are assigned, but a host may lack a build")
    }

    /// Uploads each build of `layout` to the selected hosts that lack it.
    pub(super) fn distribute_builds(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        filter: impl Fn(&HostConfig) -> bool,
    ) -> Result<()> {
        let measurements = layout.iter_members().map(|(_, member)| member.certificate.measurement);
        for measurement in HashSet::<_>::from_iter(measurements) {
            self.hosts.restore_build(measurement, |host| is_reachable(status, &host.name))?;
            self.hosts.distribute_build(measurement, &filter)?;
        }
        Ok(())
    }

    /// Like [`Self::assign_standbys`], at the end of a command that has placed members. It retires
    /// `retired_host`, and leaves it without any.
    pub(super) fn refresh_standbys(
        &self,
        policy: Option<StandbyPolicy>,
        retired_host: Option<&str>,
    ) -> Result<()> {
        if self.deployment().local {
            return Ok(());
        }
        let (status, base) = (self.get_status(), self.get_layout());
        let policy = policy.unwrap_or(base.standby_policy);
        let (mut layout, new_hosts) = self.plan_standbys(&base, &status, policy, retired_host);
        if let Some(name) = retired_host {
            self.edit_retired_hosts(&mut layout).insert(name.to_owned());
        }
        self.commit_standbys(&base, layout, new_hosts, &status)
            .and_then(|()| self.update_spare_addresses(&status))
            .context("the members are in place, but not their standbys; run `ramvault assign-standbys`")
    }

    /// Returns `base` with only the standbys that a slot occupies or may occupy.
    pub(super) fn remove_free_standbys(&self, base: &Layout, status: &ClusterStatus) -> Layout {
        let (layout, _) =
            self.plan_standbys(base, status, StandbyPolicy { count: 0, ..base.standby_policy }, None);
        Layout { standby_policy: base.standby_policy, ..layout }
    }

    /// Returns what the hosts that answer and are neither drained nor retired can take, beside the members and standbys of `layout`.
    pub(super) fn describe_available_hosts(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> Vec<CandidateHost> {
        let member_bytes = compute_member_bytes(layout, MemoryPlan::get_total_bytes);
        let groups = Group::list_all(layout, status);
        let hosts = self.iter_available_hosts(status);
        hosts.map(|host| describe_standby_host(host, &member_bytes, &groups, layout, status)).collect()
    }

    /// Returns `base` with the standbys that must stay, and the further ones.
    fn plan_standbys(
        &self,
        base: &Layout,
        status: &ClusterStatus,
        standby_policy: StandbyPolicy,
        retired_host: Option<&str>,
    ) -> (Layout, Vec<NewStandby>) {
        let mut layout = Layout { standby_policy, ..base.clone() };
        for group in Group::list_all(base, status) {
            let has_missing_member = group.iter_statuses().any(has_missing_member);
            let mut standbys = group.get_standbys(base).clone();
            standbys.retain(|standby| {
                // A slot that is down may occupy it unseen, or before this layout takes effect.
                let may_be_needed = has_missing_member || is_drained(status, &standby.host);
                let is_used =
                    group.find_occupant(standby).is_some() || (may_be_needed && standby_policy.count > 0);
                match Some(standby.host.as_str()) == retired_host {
                    // `move --dead` has given up whatever no peer reaches there, so another dead host keeps no standby.
                    true => {
                        group.may_have_unseen_occupant(standby)
                            && group.iter_statuses().any(has_unreported_peer)
                    }
                    false => group.may_have_unseen_occupant(standby) || is_used,
                }
            });
            layout.set_standbys(&group.arrays, standbys);
        }
        self.remove_excess_standbys(base, &mut layout, status);
        let mut candidates = self.describe_available_hosts(&layout, status);
        candidates.retain(|host| Some(host.name.as_str()) != retired_host);
        let groups = Group::list_all(&layout, status);
        let demands = groups.iter().map(|group| group.describe_demand(base, &layout)).collect();
        let planner = Planner { candidates, domain_limit: 0 };
        let placed = place_standbys(planner, demands, standby_policy.count, layout.is_zonal()).standbys;
        let new_hosts = placed.into_iter().map(|standby| NewStandby {
            arrays: groups[standby.group].arrays.clone(),
            host: standby.host,
            is_domain_local: standby.is_domain_local,
        });
        (layout, new_hosts.collect())
    }

    /// Gives each of `new_hosts` an address, and commits `layout` if it then differs from `base`.
    fn commit_standbys(
        &self,
        base: &Arc<Layout>,
        mut layout: Layout,
        mut new_hosts: Vec<NewStandby>,
        status: &ClusterStatus,
    ) -> Result<()> {
        // In a frozen domain, a host gets back at most the standbys that `layout` has taken from it.
        let mut returned_counts = BTreeMap::<(usize, String), usize>::new();
        new_hosts.retain(|NewStandby { arrays, host, is_domain_local }| {
            let returned_count = returned_counts.entry((arrays[0], host.clone())).or_default();
            *returned_count += usize::from(!is_domain_local);
            let is_refused = |&array: &usize| {
                let count_standbys =
                    |layout: &Layout| count_general_standbys(&layout.arrays[array].standbys, host);
                count_standbys(&layout) + *returned_count > count_standbys(base)
                    && self.is_domain_frozen(status, array, &status.locate_host(host).domain)
            };
            *is_domain_local || !arrays.iter().any(is_refused)
        });
        // A group's standby keeps its address. Other free ones are reused, so that a full port range is no obstacle.
        let is_dropped =
            |(array, standby): &(usize, &StandbyLayout)| !layout.arrays[*array].standbys.contains(standby);
        let mut dropped: Vec<_> = base.iter_standbys().filter(is_dropped).collect();
        dropped.retain(|(_, standby)| {
            status.hosts.iter().all(|host| !host.blocked_standbys.contains(&standby.address))
        });
        let mut addresses = BTreeSet::new();
        dropped.retain(|(_, standby)| addresses.insert(standby.address));
        let mut take_address = |array: Option<usize>, host: &str| {
            let is_match = |(other, standby): &(usize, &StandbyLayout)| {
                standby.host == host && array.is_none_or(|array| array == *other)
            };
            dropped.iter().position(is_match).map(|index| dropped.remove(index).1.address)
        };
        let mut addresses: Vec<_> =
            new_hosts.iter().map(|new| take_address(Some(new.arrays[0]), &new.host)).collect();
        let mut missing_counts = BTreeMap::<String, usize>::new();
        for (address, NewStandby { host, .. }) in addresses.iter_mut().zip(&new_hosts) {
            *address = address.or_else(|| take_address(None, host));
            *missing_counts.entry(host.clone()).or_default() += usize::from(address.is_none());
        }
        // A host keeps only the ports of its last request, so that also has its spare address.
        let mut spare_hosts = self.list_hosts_without_spare(&layout, status);
        spare_hosts.extend(missing_counts.keys().cloned());
        spare_hosts.retain(|host| layout.is_shared() && !layout.spare_addresses.contains_key(host));
        spare_hosts.iter().for_each(|host| *missing_counts.entry(host.clone()).or_default() += 1);
        missing_counts.retain(|_, count| *count > 0);
        let mut reserved = self.reserve_standby_addresses(&layout, status, missing_counts)?;
        for (address, NewStandby { arrays, host, is_domain_local }) in addresses.into_iter().zip(new_hosts) {
            let address = address.or_else(|| reserved.get_mut(&host)?.pop());
            let standby = address.map(|address| StandbyLayout { host, address, is_domain_local });
            arrays.iter().for_each(|&array| layout.arrays[array].standbys.extend(standby.clone()));
        }
        let take_spare = |host: String| reserved.get_mut(&host)?.pop().map(|address| (host, address));
        layout.spare_addresses.extend(spare_hosts.into_iter().filter_map(take_spare));
        layout.remove_unused_spare_addresses();
        if layout.has_same_plan(base) { Ok(()) } else { self.commit_layout(base, layout, status) }
    }

    /// Also uploads the builds, so that a standby starts without a download. A host may return fewer addresses.
    fn reserve_standby_addresses(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        counts: BTreeMap<String, usize>,
    ) -> Result<BTreeMap<String, Vec<SocketAddr>>> {
        let names: BTreeSet<_> = counts.keys().cloned().collect();
        if !names.is_empty() {
            self.distribute_builds(layout, status, |host| names.contains(&host.name))?;
        }
        let reserved = self.hosts.run_on_hosts(
            |host| names.contains(&host.name),
            move |client| {
                let request = ChangeRequest::ReserveStandbys { count: counts[&client.host.name] };
                Ok((client.host.name.clone(), client.send_request(Request::Change(request))?))
            },
        );
        Ok(reserved?.into_iter().collect())
    }

    /// Any slot can occupy a standby at any time after `status`. So this first commits `base` without the standbys
    /// whose room `layout` may give to a member or another standby. Returns that generation, and a status that shows
    /// any occupant. `layout` then follows from that generation.
    pub(super) fn release_standbys(
        &self,
        base: &Arc<Layout>,
        layout: &mut Layout,
        status: &ClusterStatus,
    ) -> Result<Option<(Arc<Layout>, ClusterStatus)>> {
        let moved = layout.iter_members().filter(|(id, member)| member.host != base.get_member(*id).host);
        let moved_ids = Vec::from_iter(moved.map(|(id, _)| id));
        let added = list_added_standbys(base, layout);
        let get_domain = |standby: &StandbyLayout| status.locate_host(&standby.host).domain;
        let released = Vec::from_iter(base.iter_standbys().filter(|&(index, standby)| {
            let array = &layout.arrays[index];
            let is_kept_by_occupant = layout
                .list_enclave_slots(standby.address)
                .iter()
                .any(|id| status.arrays[id.array].find_occupant(standby) == Some(id.slot));
            let has_replacement = added.iter().any(|&(other, new)| {
                new.host == standby.host || (other == index && get_domain(new) == get_domain(standby))
            });
            !array.standbys.contains(standby)
                && !is_kept_by_occupant
                && (!moved_ids.is_empty() || has_replacement)
        }));
        if released.is_empty() {
            return Ok(None);
        }
        let mut reduced = Layout::clone(base);
        for &(array, standby) in &released {
            reduced.arrays[array].standbys.retain(|other| other != standby);
        }
        self.commit_layout(base, reduced, status)?;
        let (next_status, next_base) = (self.get_status(), self.get_layout());
        ensure!(next_base.generation == base.generation + 1, CONFLICT_MESSAGE);
        for (_, StandbyLayout { host: name, .. }) in released {
            let has_layout = (next_status.hosts.iter())
                .any(|host| host.name == *name && host.layout_generation == Some(next_base.generation));
            ensure!(
                has_layout || !is_reachable(status, name),
                "host {name} has not confirmed that it gave up a standby; run the command again"
            );
        }
        layout.generation = next_base.generation;
        // A new generation ends a host's reservations.
        layout.spare_addresses.clone_from(&next_base.spare_addresses);
        for slots in layout.group_by_enclave(moved_ids) {
            let member = layout.get_member(slots[0]);
            if base.list_enclave_slots(member.address).is_empty() {
                let address = self.reserve_enclave(&next_status, &slots, &member.host)?;
                slots.iter().for_each(|&id| layout.get_member_mut(id).address = address);
            }
        }
        self.renew_standby_addresses(base, layout, &next_status)?;
        Ok(Some((next_base, next_status)))
    }

    /// Reserves an address again for each standby that `layout` adds to `base`, and drops those that get none.
    fn renew_standby_addresses(
        &self,
        base: &Layout,
        layout: &mut Layout,
        status: &ClusterStatus,
    ) -> Result<()> {
        let mut counts = BTreeMap::new();
        let groups = Group::list_all(layout, status);
        for group in &groups {
            let is_added = |standby: &&StandbyLayout| !group.get_standbys(base).contains(standby);
            let added = group.get_standbys(layout).iter().filter(is_added);
            for standby in added.filter(|standby| is_reachable(status, &standby.host)) {
                *counts.entry(standby.host.clone()).or_default() += 1;
            }
        }
        let mut reserved = self.reserve_standby_addresses(layout, status, counts)?;
        for group in groups {
            let renew_address = |standby: StandbyLayout| match group.get_standbys(base).contains(&standby) {
                true => Some(standby),
                false => Some(StandbyLayout { address: reserved.get_mut(&standby.host)?.pop()?, ..standby }),
            };
            let standbys = group.get_standbys(layout).iter().cloned().filter_map(renew_address).collect();
            layout.set_standbys(&group.arrays, standbys);
        }
        Ok(())
    }

    /// Removes the standbys whose domain, memory, port or enclave the members of `layout` need. Placement leaves room for
    /// occupied ones, so one goes only if its occupant moves within the domain, or if `hosts.toml` has overfilled that.
    pub(super) fn remove_excess_standbys(&self, base: &Layout, layout: &mut Layout, status: &ClusterStatus) {
        let member_addresses: BTreeSet<_> = layout.iter_members().map(|(_, member)| member.address).collect();
        for array in &mut layout.arrays {
            array.standbys.retain(|standby| !member_addresses.contains(&standby.address));
        }
        let member_bytes = compute_member_bytes(layout, MemoryPlan::get_total_bytes);
        // Other hosts keep their standbys, although their available memory varies, as during an upgrade.
        let moved = layout.iter_members().filter(|(id, member)| member.host != base.get_member(*id).host);
        let mut targets: BTreeSet<_> = moved.map(|(_, member)| member.host.clone()).collect();
        // A slot may have healed on the host of a new standby since that was planned.
        let added = list_added_standbys(base, layout).into_iter();
        let added_hosts = BTreeSet::from_iter(added.map(|(_, standby)| standby.host.clone()));
        targets.extend(added_hosts.into_iter().filter(|host| has_foreign_slot(host, layout, status)));
        let hosts = self.deployment().hosts.iter().filter(|host| targets.contains(&host.name));
        let mut candidates: BTreeMap<_, _> =
            hosts.map(|host| (&host.name, describe_target(host, &member_bytes, layout, status))).collect();
        let get_domain = |host: &str| self.deployment().get_host(host).ok().map(|host| &host.domain);
        for group in Group::list_all(layout, status).into_iter().rev() {
            let domain_limit = self.hosts.get_domain_limit(group.get_geometry(layout));
            let locate_slots =
                |&array: &usize| status.arrays[array].slot_hosts.with_layout(&layout.arrays[array]);
            let slot_hosts = Vec::from_iter(group.strictest_arrays.iter().map(locate_slots));
            let is_new = |standby: &StandbyLayout| !group.get_standbys(base).contains(standby);
            // A slot that only may vote in a domain prevents a new standby there, but removes none.
            let list_domain_slots = |standby: &StandbyLayout| {
                let list_slots = |slot_hosts: &SlotHosts| {
                    let charged = slot_hosts.clone().filter_entries(|_, _, presence| {
                        presence == Presence::Member || (presence == Presence::Unknown && is_new(standby))
                    });
                    charged.list_slots(|host| get_domain(host) == get_domain(&standby.host))
                };
                slot_hosts.iter().map(list_slots).max_by_key(Vec::len).unwrap_or_default()
            };
            let must_stay =
                |standby: &StandbyLayout| !is_new(standby) && group.may_have_unseen_occupant(standby);
            let is_free = |standby: &StandbyLayout| {
                group.find_occupant(standby).is_none() && !group.may_have_unseen_occupant(standby)
            };
            let has_charged_occupant = |standby: &StandbyLayout| {
                group.find_occupant(standby).is_some_and(|slot| list_domain_slots(standby).contains(&slot))
            };
            let mut standbys = group.get_standbys(layout).clone();
            let (mut by_priority, mut domains) = (standbys.clone(), Vec::new());
            by_priority.sort_by_cached_key(|standby| {
                (!must_stay(standby), is_new(standby), is_free(standby), has_charged_occupant(standby))
            });
            by_priority.retain(|standby| {
                let charged_domain = get_domain(&standby.host).filter(|_| !standby.is_domain_local);
                if must_stay(standby) {
                    domains.extend(charged_domain);
                    return true;
                }
                let has_domain_capacity = |domain: &&String| {
                    let standby_count = domains.iter().filter(|other| *other == domain).count();
                    standby.is_domain_local || list_domain_slots(standby).len() + standby_count < domain_limit
                };
                if get_domain(&standby.host).filter(has_domain_capacity).is_none() {
                    return false;
                }
                let is_uncharged = group.find_occupant(standby).is_none();
                if let Some(candidate) = candidates.get_mut(&standby.host).filter(|_| is_uncharged) {
                    if !candidate.has_capacity(group.enclave_bytes) {
                        return false;
                    }
                    candidate.charge_enclave(group.enclave_bytes);
                }
                domains.extend(charged_domain);
                true
            });
            standbys.retain(|standby| by_priority.contains(standby));
            layout.set_standbys(&group.arrays, standbys);
        }
    }
}

fn list_added_standbys<'a>(base: &Layout, layout: &'a Layout) -> Vec<(usize, &'a StandbyLayout)> {
    layout
        .iter_standbys()
        .filter(|(array, standby)| !base.arrays[*array].standbys.contains(standby))
        .collect()
}

/// Returns whether some slot lacks an answer from the member that the newest record lists.
pub(super) fn has_missing_member(array: &ArrayStatus) -> bool {
    array.members.iter().any(|member| is_missing(array, member))
}

fn is_missing(array: &ArrayStatus, member: &SlotStatus) -> bool {
    let own_segment = member.report.join_segments.get(usize::from(member.slot));
    member.report.is_blank || own_segment != Some(&array.find_join_segment(member.slot))
}

/// Returns whether a missing member has a session with a peer, and so still runs.
fn has_unreported_peer(array: &ArrayStatus) -> bool {
    let is_connected = |slot| array.members.iter().any(|peer| peer.report.connected_members.contains(&slot));
    array.members.iter().any(|member| is_missing(array, member) && is_connected(member.slot))
}

/// Such a standby stays in the layout, because it is the only record that a voter may run on `host_name`.
pub(super) fn may_have_unseen_occupant(status: &ClusterStatus, array: &ArrayStatus, host_name: &str) -> bool {
    !is_reachable(status, host_name) && has_missing_member(array)
}

fn describe_standby_host(
    host: &HostConfig,
    member_bytes: &[u64],
    groups: &[Group],
    layout: &Layout,
    status: &ClusterStatus,
) -> CandidateHost {
    let mut candidate = describe_target(host, member_bytes, layout, status);
    for group in groups {
        for standby in group.get_standbys(layout).iter().filter(|standby| standby.host == host.name) {
            if group.find_occupant(standby).is_none() {
                candidate.charge_enclave(group.enclave_bytes);
            }
        }
    }
    candidate
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::fixtures::{create_deployment, create_layout, create_status, create_voters};

    /// Follows the runbook for `h0`, whose slots `move --dead` has given to `h13`. Returns the next command's check.
    fn check_hosts_after_removal(dead_hosts: &[&str], connected_slots: &[u8]) -> Result<()> {
        let (mut deployment, mut base) = (create_deployment(14), create_layout());
        for array in &mut base.arrays {
            let member = &mut array.members[0];
            let address = SocketAddr::new(member.address.ip(), member.address.port() + 10);
            member.host = "h13".to_owned();
            member.address.set_ip([127, 0, 1, 13].into());
            array.standbys = vec![StandbyLayout { host: "h0".to_owned(), address, is_domain_local: false }];
        }
        let mut voters = create_voters(&base);
        voters.iter_mut().for_each(|voter| voter.report.connected_members = connected_slots.to_vec());
        let status = create_status(&base, &deployment.hosts, dead_hosts, &voters);
        let cluster = Cluster::create_offline(deployment.clone(), &base);
        let (layout, _) = cluster.plan_standbys(&base, &status, base.standby_policy, Some("h0"));
        deployment.hosts.remove(0);
        let status = create_status(&layout, &deployment.hosts, dead_hosts, &create_voters(&layout));
        Cluster::create_offline(deployment, &layout).check_standby_hosts(&layout, &status)
    }

    #[test]
    fn a_dead_host_can_be_removed_while_a_second_one_is_dead() {
        assert!(check_hosts_after_removal(&["h0"], &[]).is_ok());
        check_hosts_after_removal(&["h0", "h1"], &[]).unwrap();
    }

    #[test]
    fn a_dead_host_keeps_a_standby_that_a_connected_member_may_occupy() {
        let error = check_hosts_after_removal(&["h0", "h1"], &[1]).unwrap_err();
        assert!(error.to_string().contains("may run on a standby of host h0"), "{error}");
    }
}
