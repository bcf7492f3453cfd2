//! Spreads concentrated arrays, and moves enclaves from the fullest hosts to the emptiest, such as new ones. It divides a
//! placement group by moving only some members of its enclaves (`journal/placement-groups.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use ramvault_protocol::MemoryPlan;

use super::capacity::{compute_member_bytes, describe_target, sum_member_bytes};
use super::rounds::{Destination, check_slot_hosts};
use super::targets::{PlannedMove, Target};
use super::{Cluster, Progress};
use crate::placement::{CandidateHost, PlacedEnclave, plan_rebalance};
use crate::{ArrayRole, ClusterStatus, Layout, SlotId};

pub struct RebalanceOptions {
    /// Divides the groups into parts of at most this many arrays, and lifts the limit on a host's enclaves. `None`
    /// divides a group only into as many parts as it has disjoint sets of hosts.
    pub members_per_enclave: Option<NonZeroUsize>,
    /// The further losses that each array must survive meanwhile. `None` means its largest failure domain.
    pub margin: Option<u8>,
    /// The longest wait for one member to become a voter.
    pub timeout: Duration,
}

/// Returns the slots that move together: those of one enclave and one part of a group.
fn list_movable_units(
    layout: &Layout,
    host_count: usize,
    members_per_enclave: Option<NonZeroUsize>,
) -> Vec<Vec<SlotId>> {
    let groups = layout.list_groups();
    let has_home =
        |arrays: &[usize]| arrays.iter().any(|&array| layout.arrays[array].role == ArrayRole::Home);
    let home_group_count = groups.iter().filter(|arrays| has_home(arrays)).count();
    // By array, the indexes of its group and of its part.
    let mut parts = BTreeMap::new();
    for (group, arrays) in groups.iter().enumerate() {
        let part_count = match members_per_enclave {
            Some(limit) => arrays.len().div_ceil(limit.get()),
            None if has_home(arrays) => {
                host_count / layout.arrays[arrays[0]].members.len() / home_group_count
            }
            None => 1,
        };
        let compute_part = |(index, &array)| (array, (group, index * part_count / arrays.len()));
        parts.extend(arrays.iter().enumerate().map(compute_part));
    }
    let divide_enclave = |slots: Vec<SlotId>| {
        let mut units = BTreeMap::<_, Vec<_>>::new();
        for id in slots {
            units.entry(parts[&id.array]).or_default().push(id);
        }
        units.into_values()
    };
    layout.list_enclaves().into_iter().flat_map(divide_enclave).collect()
}

impl RebalanceOptions {
    /// Returns the limit on a host's enclaves that applies from this rebalance on.
    fn get_enclave_limit(&self, layout: &Layout) -> Option<usize> {
        layout.enclave_limit.filter(|_| self.members_per_enclave.is_none())
    }
}

impl Cluster {
    /// Returns what [`Self::rebalance_hosts`] would move. It changes nothing.
    pub fn plan_rebalance(&self, options: &RebalanceOptions) -> Result<Vec<PlannedMove>> {
        let (status, layout) = (self.get_status(), self.get_layout());
        Ok(PlannedMove::list_all(&layout, &self.choose_rebalance_targets(&layout, &status, options)?))
    }

    /// Returns the moves that it has made. Running it again continues an interrupted one.
    pub fn rebalance_hosts(
        &self,
        options: &RebalanceOptions,
        progress: Progress,
    ) -> Result<Vec<PlannedMove>> {
        let _lock = self.hosts.lock_directory()?;
        let (status, layout) = (self.settle_layout()?, self.get_layout());
        let mut targets = self.choose_rebalance_targets(&layout, &status, options)?;
        let (moves, mut port_counts) = (PlannedMove::list_all(&layout, &targets), BTreeMap::new());
        targets.iter().for_each(|target| *port_counts.entry(target.host.clone()).or_default() += 1);
        let placements = layout.iter_placements().chain(targets.iter().flat_map(Target::iter_placements));
        self.hosts.check_reachability(&port_counts, placements)?;
        self.distribute_builds(&layout, &status, |host| port_counts.contains_key(&host.name))?;
        self.publish_layout(layout.clone(), &status);
        let enclave_limit = options.get_enclave_limit(&layout);
        if enclave_limit != layout.enclave_limit && !targets.is_empty() {
            self.commit_generation(&layout, Layout { enclave_limit, ..Layout::clone(&layout) }, &status)?;
        }

        let (mut generation, mut destinations) = (self.get_layout().generation, BTreeMap::new());
        loop {
            self.run_round(generation, &destinations, options.margin, options.timeout)?;
            progress("moving enclaves", (moves.len() - targets.len()) as u64, moves.len() as u64);
            if targets.is_empty() {
                return self.refresh_standbys(None, None).map(|()| moves);
            }
            // Each array keeps the order of the plan, because a move may need a domain that an earlier one leaves.
            let mut seen_arrays = BTreeSet::new();
            let is_next = |target: &mut Target| {
                target.slots.iter().filter(|id| !seen_arrays.insert(id.array)).count() == 0
            };
            let list_destinations = |Target { slots, host }| {
                slots.into_iter().map(move |id| (id, Destination::Host(host.clone())))
            };
            destinations = targets.extract_if(.., is_next).flat_map(list_destinations).collect();
            generation = self.get_layout().generation;
        }
    }

    fn choose_rebalance_targets(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        options: &RebalanceOptions,
    ) -> Result<Vec<Target>> {
        self.check_member_hosts(status)?;
        check_slot_hosts(layout, status)?;
        let member_bytes = compute_member_bytes(layout, MemoryPlan::get_total_bytes);
        let describe_host = |host| CandidateHost {
            enclave_limit: options.get_enclave_limit(layout),
            ..describe_target(host, &member_bytes, layout, status)
        };
        let hosts = Vec::from_iter(self.iter_available_hosts(status).map(describe_host));
        let enclaves = list_movable_units(layout, hosts.len(), options.members_per_enclave);
        let describe_enclave = |slots: &Vec<SlotId>| PlacedEnclave {
            host: (hosts.iter().position(|host| host.name == layout.get_member(slots[0]).host))
                .expect("each slot's host is available"),
            bytes: sum_member_bytes(&member_bytes, slots),
            arrays: slots.iter().map(|id| id.array).collect(),
        };
        let domain_limits = Vec::from_iter(
            layout.arrays.iter().map(|array| self.hosts.get_domain_limit(array.genesis.geometry)),
        );
        let moves =
            plan_rebalance(hosts.clone(), enclaves.iter().map(describe_enclave).collect(), &domain_limits);
        let create_target = |(index, host): (usize, usize)| Target {
            slots: enclaves[index].clone(),
            host: hosts[host].name.clone(),
        };
        let targets = Vec::from_iter(moves.into_iter().map(create_target));
        self.check_move_margins(layout, status, &targets, options.margin)?;
        Ok(targets)
    }
}
