//! What must hold at every step, by the machines' real state. The cluster's own oracle checks the failure domains.

use std::collections::BTreeMap;
use std::time::Duration;

use ramvault_control::{Location, SlotId};
use ramvault_protocol::{Role, Slot};

use super::machine::format_host;
use super::{MAX_ENCLAVE_COUNT, Simulation};
use crate::NodeId;

/// A probe that found a member silent can still lead to a record this much later.
const PROBE_LIFETIME: Duration = Duration::from_secs(3);

impl Simulation {
    /// Fails if a record ends a live voter, unless a drain has named it, or its successor is on a host that the
    /// operator has given the slot.
    pub(super) fn check_new_records(&mut self) {
        for array in self.list_live_arrays() {
            if self.cluster.get_record(array).segment == self.records[array].segment {
                continue;
            }
            let previous =
                std::mem::replace(&mut self.records[array], self.cluster.get_record(array).clone());
            for (slot, member) in previous.iter_members() {
                let (id, node) = (SlotId { array, slot: slot.0 }, NodeId::from_key(member.key));
                if self.find_listed_node(id) != Some(node) {
                    self.check_replacement(id, node);
                }
            }
        }
    }

    fn check_replacement(&mut self, id: SlotId, node: NodeId) {
        let successor_host =
            self.find_listed_node(id).map(|successor| format_host(self.node_machines[&successor]));
        let groups = self.plans.iter().flat_map(|plan| &plan.groups);
        let is_planned = groups
            .filter_map(|group| group.find_location(id))
            .any(|slot| Some(&slot.host) == successor_host.as_ref());
        let fault_time = self.fault_times.get(&node);
        let has_failed = fault_time.is_some_and(|&time| {
            !self.cluster.is_alive(node) || self.cluster.get_time() < time + PROBE_LIFETIME
        });
        let is_handover = self.cluster.get_status(node).counters.handovers > 0;
        // A joiner that has exited before it voted cost no shard that a quorum had counted.
        let has_voted = self.cluster.get_member(node).role() != Role::Retired || self.voters.contains(&node);
        assert!(
            has_failed || !has_voted || self.named_nodes.contains(&node) || (is_handover && is_planned),
            "live voter: {node:?} of {id} is replaced on {successor_host:?}, and no operator has named it"
        );
        self.coverage.add("standby_swaps", (successor_host.is_some() && !is_planned).into());
        let port = self.machines[self.node_machines[&node]].members.get(&id).map(|member| member.port);
        let mut standbys = self.plans.iter().flat_map(|plan| &plan.groups).flat_map(|group| &group.standbys);
        let is_on_standby = standbys.any(|standby| Some(standby.address.port()) == port);
        self.coverage.add("standby_returns", (is_handover && is_on_standby).into());
    }

    /// Fails unless the machine has few enough enclaves, each for one slot of a group, at an address that the operator
    /// has given to that slot or to a standby of that group.
    pub(super) fn check_enclaves(&mut self, index: usize) {
        let (host, mut slots) = (format_host(index), BTreeMap::new());
        for (&id, member) in &self.machines[index].members {
            if self.cluster.get_member(member.node).role() == Role::Voter {
                self.voters.insert(member.node);
            }
            let is_shared = slots.contains_key(&member.port);
            let slot = *slots.entry(member.port).or_insert(id.slot);
            assert_eq!(slot, id.slot, "shared enclave: port {} of {host} serves two slots", member.port);
            let groups = self.plans.iter().flat_map(|plan| &plan.groups);
            let mut locations = groups
                .filter_map(|group| Some((group.find_location(id)?, &group.standbys)))
                .flat_map(|(slot, standbys)| {
                    [(slot, false)].into_iter().chain(standbys.iter().map(|standby| (standby, true)))
                });
            let location = locations
                .find(|(location, _)| location.host == host && location.address.port() == member.port);
            let Some((&Location { address, .. }, is_standby)) = location else {
                panic!("unplanned enclave: {host} runs {id} at port {}", member.port)
            };
            let groups = self.plans.iter().flat_map(|plan| &plan.groups);
            let domain_slots = Vec::from_iter(groups.filter_map(|group| group.domain_slots.get(&address)));
            assert!(
                !is_standby
                    || domain_slots.is_empty()
                    || domain_slots.iter().any(|slots| slots.contains(Slot(id.slot))),
                "foreign slot: {host} runs {id} at the domain-local standby {address}"
            );
            self.coverage.add("domain_local_standbys", (is_standby && !domain_slots.is_empty()).into());
            self.coverage.add("shared_standbys", (is_shared && is_standby).into());
        }
        assert!(
            slots.len() <= MAX_ENCLAVE_COUNT,
            "enclave limit: {host} runs enclaves at {:?}",
            slots.keys()
        );
    }
}
