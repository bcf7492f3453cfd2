//! Converts a running volume to shared enclaves, by one prefill and swap per array at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ramvault_protocol::MemoryPlan;

use super::capacity::{compute_member_bytes, describe_empty_host, describe_target};
use super::compatibility::check_host_releases;
use super::rounds::{Destination, check_slot_hosts};
use super::{Cluster, Progress, is_reachable};
use crate::placement::{
    ArrayShape, CandidateHost, ConversionStep, CurrentArray, Planner, VolumePlan, choose_conversion_step,
    plan_conversion,
};
use crate::{ClusterStatus, Layout, SlotId};

pub struct ConversionOptions {
    /// As in [`super::VolumeOptions`].
    pub members_per_enclave: Option<NonZeroUsize>,
    /// The further losses that each array must survive meanwhile. `None` means its largest failure domain.
    pub margin: Option<u8>,
    /// The longest wait for one member to become a voter.
    pub timeout: Duration,
}

/// Returns each slot that is not yet in its group's enclave, with a slot that is.
fn list_pending_slots(layout: &Layout, plan: &VolumePlan) -> BTreeMap<SlotId, SlotId> {
    let mut pending = BTreeMap::new();
    for group in &plan.groups {
        for slot in 0..group.hosts.len() as u8 {
            let mut ids =
                group.arrays.iter().map(|&array| SlotId { array, slot }).filter(|&id| layout.has_slot(id));
            let leader = ids.next().expect("each enclave of a group has a member");
            let is_pending =
                |&id: &SlotId| layout.get_member(id).address != layout.get_member(leader).address;
            pending.extend(ids.filter(is_pending).map(|id| (id, leader)));
        }
    }
    pending
}

/// Fails unless every member and signer can use a shared enclave, and every slot runs on its own host.
fn check_preconditions(layout: &Layout, status: &ClusterStatus) -> Result<()> {
    check_slot_hosts(layout, status)?;
    check_host_releases(&status.hosts, "convert")?;
    for (id, planned) in layout.iter_members() {
        let member = status.get_member(id);
        ensure!(
            planned.certificate == layout.arrays[0].members[0].certificate
                && (member.report.supports_majority_seal || !member.has_answered() || member.report.is_blank),
            "{id} has another build than the others, or its array admits release 0.3.0; finish `ramvault upgrade` \
             first, without --keep-min-release"
        );
        ensure!(
            member.report.version_5_client_count == 0,
            "a signer of release 0.3.0 is connected to {id}, and could not reach a shared enclave; upgrade or stop \
             every such signer first"
        );
    }
    Ok(())
}

impl Cluster {
    /// Returns the number of moved members. Running it again continues an interrupted conversion.
    pub fn convert_volume(&self, options: &ConversionOptions, progress: Progress) -> Result<usize> {
        ensure!(
            self.hosts.get_grouping_policy(options.members_per_enclave).is_shared(),
            "--members-per-enclave is 1, expected at least 2; only `migrate` leads to a volume without shared enclaves"
        );
        let _lock = self.hosts.lock_directory()?;
        let (status, layout) = (self.settle_layout()?, self.get_layout());
        ensure!(
            !layout.has_added_volumes(),
            "a volume was added to the deployment, and `convert` regroups only a deployment's first and only volume"
        );
        self.check_member_hosts(&status)?;
        check_preconditions(&layout, &status)?;
        let plan = self.plan_groups(&layout, &status, options.members_per_enclave)?;
        let slots = list_pending_slots(&layout, &plan);
        for id in slots.keys() {
            self.plan_leave_margin(&layout, &status, *id, options.margin)?;
        }
        self.distribute_builds(&layout, &status, |host| is_reachable(&status, &host.name))?;
        self.publish_layout(layout, &status);
        self.assign_spare_addresses(&status)?;

        // The first round moves nothing, and waits for the last successors of an interrupted conversion.
        let (mut generation, mut destinations) = (self.get_layout().generation, BTreeMap::new());
        loop {
            self.run_round(generation, &destinations, options.margin, options.timeout)?;
            let (status, layout) = (self.get_status(), self.get_layout());
            let pending = list_pending_slots(&layout, &plan);
            progress(
                "converting members",
                slots.len().saturating_sub(pending.len()) as u64,
                slots.len() as u64,
            );
            if pending.is_empty() {
                if layout.enclave_limit != plan.enclave_limit {
                    let limited = Layout { enclave_limit: plan.enclave_limit, ..Layout::clone(&layout) };
                    self.commit_layout(&layout, limited, &status)?;
                }
                return self.refresh_standbys(None, None).map(|()| slots.len());
            }
            check_preconditions(&layout, &status)?;
            (generation, destinations) =
                (layout.generation, self.plan_conversion_round(&layout, &status, &pending)?);
        }
    }

    fn plan_groups(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        members_per_enclave: Option<NonZeroUsize>,
    ) -> Result<VolumePlan> {
        let (mut shapes, mut arrays) = (Vec::new(), Vec::new());
        for array in &layout.arrays {
            shapes.push(ArrayShape {
                slot_count: array.members.len(),
                domain_limit: self.hosts.get_domain_limit(array.genesis.geometry),
                member_bytes: array.compute_member_bytes(MemoryPlan::get_total_bytes),
                spread_tolerance: 0,
            });
            let hosts = array.members.iter().map(|member| member.host.clone()).collect();
            arrays.push(CurrentArray { hosts, leader: None, peers: BTreeSet::new() });
        }
        for slots in layout.list_enclaves() {
            slots[1..].iter().for_each(|id| arrays[id.array].peers.extend([slots[0].array]));
        }
        for group in layout.list_groups() {
            group[1..].iter().for_each(|&array| arrays[array].leader = Some(group[0]));
        }
        let candidates =
            Vec::from_iter(self.iter_available_hosts(status).map(|host| describe_empty_host(host, status)));
        let policy = self.hosts.get_grouping_policy(members_per_enclave);
        plan_conversion(&shapes, &candidates, policy, &arrays).context("cannot convert the volume")
    }

    /// Chooses at most one slot per array. A host must hold each new member beside the one that it replaces.
    /// The first to join a dedicated enclave also makes the host replace that enclave's member.
    fn plan_conversion_round(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        pending: &BTreeMap<SlotId, SlotId>,
    ) -> Result<BTreeMap<SlotId, Destination>> {
        let member_bytes = compute_member_bytes(layout, MemoryPlan::get_total_bytes);
        let hosts = self.iter_available_hosts(status);
        let candidates = hosts.map(|host| describe_target(host, &member_bytes, layout, status)).collect();
        let (mut planner, mut destinations) = (Planner { candidates, domain_limit: 0 }, BTreeMap::new());
        let compute_join_bytes = |id: SlotId, destinations: &BTreeMap<SlotId, Destination>| {
            let leader = pending[&id];
            let is_shared = status.get_member(leader).report.has_shared_enclave
                || destinations.values().any(|other| *other == Destination::Enclave(leader));
            member_bytes[id.array] + if is_shared { 0 } else { member_bytes[leader.array] }
        };
        for array in BTreeSet::from_iter(pending.keys().map(|id| id.array)) {
            let (slot_count, bytes) = (layout.arrays[array].members.len(), member_bytes[array]);
            let ids = Vec::from_iter((0..slot_count as u8).map(|slot| SlotId { array, slot }));
            let locate_slot = |id: &SlotId| status.locate_host(&layout.get_member(*id).host);
            let locations = Vec::from_iter(ids.iter().map(locate_slot));
            let targets = Vec::from_iter(ids.iter().map(|id| locate_slot(pending.get(id).unwrap_or(id))));
            let domains = [&locations, &targets]
                .map(|list| Vec::from_iter(list.iter().map(|other| other.domain.clone())));
            // A larger domain than before would raise the margin of every later round.
            let count_slots = |list: &[String], domain| list.iter().filter(|other| *other == domain).count();
            let counts = domains.iter().flat_map(|list| list.iter().map(|domain| count_slots(list, domain)));
            planner.domain_limit = (counts.fold(slot_count / planner.count_domains() + 1, usize::max))
                .min(self.hosts.get_domain_limit(layout.arrays[array].genesis.geometry));

            let slots = Vec::from_iter(ids.iter().filter(|id| pending.contains_key(id)).map(|id| id.slot));
            let is_target = |host: &CandidateHost, slot: u8| host.name == targets[usize::from(slot)].host;
            let has_memory = |slot| {
                let bytes = compute_join_bytes(SlotId { array, slot }, &destinations);
                planner.candidates.iter().any(|host| is_target(host, slot) && host.free_bytes >= bytes)
            };
            match choose_conversion_step(&domains[0], &domains[1], &slots, planner.domain_limit, has_memory) {
                Some(ConversionStep::Join(slot)) => {
                    let hosts = planner.candidates.iter_mut().filter(|host| is_target(host, slot));
                    let id = SlotId { array, slot };
                    hosts.for_each(|host| host.free_bytes -= compute_join_bytes(id, &destinations));
                    destinations.insert(id, Destination::Enclave(pending[&id]));
                }
                Some(ConversionStep::Vacate(slot)) => {
                    let destination =
                        planner.place_enclave(&locations, bytes).map(|other| Destination::Host(other.host));
                    destinations.extend(destination.map(|destination| (SlotId { array, slot }, destination)));
                }
                None => (),
            }
        }
        if let Some((id, leader)) = pending.first_key_value().filter(|_| destinations.is_empty()) {
            bail!(
                "cannot convert {id}: host {}, or another on its way there, lacks {} MiB or a port for its successor; \
                 free them, and run the command again",
                layout.get_member(*leader).host,
                compute_join_bytes(*id, &destinations).div_ceil(1 << 20)
            );
        }
        Ok(destinations)
    }
}
