//! A model of `create --hosts-from` and of `down` for one of several volumes.

use std::collections::BTreeSet;
use std::sync::Arc;

use ramvault_control::{ArrayPlan, Group, Plan, SlotId};

use super::Simulation;
use super::machine::parse_host;

/// It bounds the cost of a seed.
const MAX_ARRAY_COUNT: usize = 10;

/// What the simulation knows about an array besides its members.
#[derive(Clone, Copy)]
pub(super) struct ArrayOwner {
    pub volume: usize,
    /// The first generation whose plan omits the array.
    pub erasure_generation: Option<u64>,
}

impl Simulation {
    pub(super) fn list_live_arrays(&self) -> Vec<usize> {
        (0..self.owners.len()).filter(|&array| self.owners[array].erasure_generation.is_none()).collect()
    }

    /// Returns whether the plan of `generation` has erased the array of `id`.
    pub(super) fn is_erased(&self, id: SlotId, generation: u64) -> bool {
        self.owners[id.array].erasure_generation.is_some_and(|erased| erased <= generation)
    }

    /// Returns whether each slot's host answers, and can start a member at the slot's port.
    fn can_start_initial_members(&self, group: &Group) -> bool {
        let new_ports = |index: usize| {
            let own_slots = group.slots.iter().filter(move |slot| parse_host(&slot.host) == index);
            own_slots.map(|slot| slot.address.port())
        };
        let is_settled = group.iter_slots().all(|(id, location)| {
            let member = self.machines[parse_host(&location.host)].members.get(&id);
            member.is_some_and(|member| {
                member.port == location.address.port() && self.find_online_voter(id) == Some(member.node)
            })
        });
        is_settled
            && group.slots.iter().map(|slot| parse_host(&slot.host)).all(|index| {
                let machine = &self.machines[index];
                let ports = BTreeSet::from_iter(machine.list_ports().into_iter().chain(new_ports(index)));
                self.has_session(index, index)
                    && !machine.is_drained
                    && ports.len() <= super::MAX_ENCLAVE_COUNT
            })
    }

    /// Gives a new volume one or two arrays, in a running group or in a new one.
    pub(super) fn add_volume(&mut self) {
        let (previous, array_count) = (self.get_plan(), self.random.draw_in_range(1..=2));
        let mut plan = Plan { generation: previous.generation + 1, ..Plan::clone(&previous) };
        let mut group = self.random.draw_index(previous.groups.len());
        if self.random.draw_bool(0.4)
            && let Some(larger_plan) = self.add_group(&plan)
        {
            (group, plan) = (plan.groups.len(), larger_plan);
        }
        if self.owners.len() + array_count > MAX_ARRAY_COUNT
            || !self.can_start_initial_members(&plan.groups[group])
        {
            return;
        }
        self.coverage.add(if group < previous.groups.len() { "joined_groups" } else { "added_groups" }, 1);
        let (first_array, slots) = (self.owners.len(), plan.groups[group].slots.clone());
        let volume = self.owners.iter().map(|owner| owner.volume + 1).max().unwrap_or(0);
        for _ in 0..array_count {
            let index = self.cluster.create_array(super::SECTOR_COUNT);
            self.owners.push(ArrayOwner { volume, erasure_generation: None });
            self.records.push(self.cluster.get_record(index).clone());
            let read_quorum = self.cluster.get_geometry(index).read_quorum();
            plan.groups[group].arrays.push(ArrayPlan { index, slot_count: slots.len(), read_quorum });
        }
        let plan = Arc::new(plan);
        self.found_arrays(&plan, first_array);
        self.spread_plan(plan.clone());
        // An initial member gets its genesis with its host's layout.
        slots.iter().for_each(|slot| self.apply_plan(parse_host(&slot.host), &plan));
    }

    /// Removes any volume but the last from the plan. A host that has an older plan keeps, and restarts, its members.
    pub(super) fn erase_volume(&mut self) {
        let volumes =
            BTreeSet::from_iter(self.list_live_arrays().iter().map(|&array| self.owners[array].volume));
        if volumes.len() < 2 {
            return;
        }
        let (volume, previous) = (self.random.choose(&Vec::from_iter(volumes)), self.get_plan());
        let mut plan = Plan { generation: previous.generation + 1, ..Plan::clone(&previous) };
        for (array, owner) in self.owners.iter_mut().enumerate().filter(|(_, owner)| owner.volume == volume) {
            owner.erasure_generation = Some(plan.generation);
            self.cluster.kill(self.writers[array].0);
            plan.groups.iter_mut().for_each(|group| group.arrays.retain(|other| other.index != array));
        }
        plan.groups.retain(|group| !group.arrays.is_empty());
        self.coverage.add("erased_volumes", 1);
        let plan = Arc::new(self.assign_standbys(plan));
        self.spread_plan(plan);
    }

    /// Returns a member of an erased volume that a machine still runs.
    pub(super) fn find_erased_member(&self) -> Option<SlotId> {
        let mut ids = self.machines.iter().flat_map(|machine| machine.members.keys().copied());
        ids.find(|&id| self.is_erased(id, u64::MAX))
    }
}
