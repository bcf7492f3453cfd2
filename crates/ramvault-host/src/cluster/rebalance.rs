//! Moves enclaves from the fullest hosts to the emptiest, such as new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use ramvault_protocol::MemoryPlan;

use super::capacity::{compute_member_bytes, describe_target, sum_member_bytes};
use super::rounds::{Destination, check_slot_hosts};
use super::targets::{PlannedMove, Target};
use super::{Cluster, Progress};
use crate::placement::{PlacedEnclave, plan_rebalance};
use crate::{ClusterStatus, Layout, SlotId};

pub struct RebalanceOptions {
    /// The further losses that each array must survive meanwhile. `None` means its largest failure domain.
    pub margin: Option<u8>,
    /// The longest wait for one member to become a voter.
    pub timeout: Duration,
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

        let (mut generation, mut destinations) = (layout.generation, BTreeMap::new());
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
        let (member_bytes, enclaves) =
            (compute_member_bytes(layout, MemoryPlan::get_total_bytes), layout.list_enclaves());
        let hosts = self.iter_available_hosts(status);
        let hosts = Vec::from_iter(hosts.map(|host| describe_target(host, &member_bytes, layout, status)));
        let describe_enclave = |slots: &Vec<SlotId>| PlacedEnclave {
            host: (hosts.iter().position(|host| host.name == layout.get_member(slots[0]).host))
                .expect("each slot's host is available"),
            bytes: sum_member_bytes(&member_bytes, slots),
            arrays: slots.iter().map(|id| id.array).collect(),
        };
        let moves = plan_rebalance(hosts.clone(), enclaves.iter().map(describe_enclave).collect());
        let create_target = |(index, host): (usize, usize)| Target {
            slots: enclaves[index].clone(),
            host: hosts[host].name.clone(),
        };
        let targets = Vec::from_iter(moves.into_iter().map(create_target));
        self.check_move_margins(layout, status, &targets, options.margin)?;
        Ok(targets)
    }
}
