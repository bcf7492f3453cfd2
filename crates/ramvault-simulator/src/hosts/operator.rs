//! A model of the operator's commands: each signs a plan within the limits, and reaches only some of the hosts.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_control::{ArrayPlan, Group, Location, Plan, SlotId, select_controllers};
use ramvault_protocol::{Slot, SlotSet};

use super::machine::{Machine, format_host, parse_host};
use super::{MAX_ENCLAVE_COUNT, Simulation};
use crate::random::Random;

/// One of a machine's enclaves is kept free for upgrades.
const MAX_PLANNED_COUNT: usize = MAX_ENCLAVE_COUNT - 1;
const MAX_STANDBY_COUNT: usize = 4;
/// A plan uses fewer, so that no port is used twice.
const PORTS_PER_GENERATION: u64 = 128;

struct Planner<'a> {
    random: &'a mut Random,
    machines: &'a [Machine],
    domain_limit: usize,
    plan: Plan,
    port_count: u64,
}

impl Planner<'_> {
    fn count_in_domain(&self, group: usize, domain: usize) -> usize {
        let Group { slots, standbys, domain_slots, .. } = &self.plan.groups[group];
        let charged = slots.iter().chain(standbys).filter(|other| !domain_slots.contains_key(&other.address));
        charged.filter(|location| self.get_domain(location) == domain).count()
    }

    fn get_domain(&self, location: &Location) -> usize {
        self.machines[parse_host(&location.host)].domain
    }

    /// Returns a new location for `group`, on a machine that `is_allowed` accepts, in a domain with capacity.
    fn draw_location(&mut self, group: usize, is_allowed: impl Fn(usize) -> bool) -> Option<Location> {
        let has_capacity =
            |index: &usize| self.count_in_domain(group, self.machines[*index].domain) < self.domain_limit;
        let indexes = Vec::from_iter((0..self.machines.len()).filter(has_capacity));
        self.draw_address(|index| indexes.contains(&index) && is_allowed(index))
    }

    fn draw_address(&mut self, is_allowed: impl Fn(usize) -> bool) -> Option<Location> {
        let has_capacity = |&index: &usize| {
            let hosts = self.plan.groups.iter().flat_map(Group::iter_hosts);
            hosts.filter(|&host| parse_host(host) == index).count() < MAX_PLANNED_COUNT && is_allowed(index)
        };
        let index = self.random.try_choose(&Vec::from_iter((0..self.machines.len()).filter(has_capacity)))?;
        self.port_count += 1;
        let port = (self.plan.generation * PORTS_PER_GENERATION + self.port_count) as u16;
        Some(Location {
            host: format_host(index),
            address: SocketAddr::from(([10, 0, 0, index as u8], port)),
        })
    }

    /// Gives each domain-local standby of `group` the slots that its domain has now.
    fn update_domain_slots(&mut self, group: usize) {
        let Group { slots, standbys, domain_slots, .. } = &self.plan.groups[group];
        let list_slots = |standby: &Location| {
            let own = (0..).zip(slots).filter(|(_, slot)| self.get_domain(slot) == self.get_domain(standby));
            (standby.address, own.map(|(slot, _)| Slot(slot)).collect())
        };
        let domain_local = standbys.iter().filter(|standby| domain_slots.contains_key(&standby.address));
        self.plan.groups[group].domain_slots = domain_local.map(list_slots).collect();
    }

    fn finish_plan(mut self) -> Plan {
        for group in (0..MAX_STANDBY_COUNT).flat_map(|_| 0..self.plan.groups.len()).collect::<Vec<_>>() {
            if self.plan.groups[group].standbys.len() < MAX_STANDBY_COUNT {
                let is_on = |index: usize| !self.machines[index].is_off;
                let standby = self.draw_location(group, is_on).or_else(|| {
                    let standby = self.draw_address(is_on)?;
                    self.plan.groups[group].domain_slots.insert(standby.address, SlotSet::default());
                    Some(standby)
                });
                self.plan.groups[group].standbys.extend(standby);
            }
        }
        (0..self.plan.groups.len()).for_each(|group| self.update_domain_slots(group));
        let domains = Vec::from_iter(self.machines.iter().map(|machine| machine.domain.to_string()));
        self.plan.controllers =
            select_controllers(&self.plan.groups, |host| Some(&domains[parse_host(host)]));
        self.plan
    }
}

pub(super) fn draw_deployment(random: &mut Random, geometry: Geometry) -> (Vec<Machine>, Plan) {
    let (slot_count, domain_limit) = (geometry.slot_count(), geometry.loss_tolerance());
    let group_count = random.draw_in_range(1..=if slot_count < 10 { 3 } else { 2 });
    let domain_count = slot_count.div_ceil(domain_limit) + random.choose(&[0, 0, 1, 1, 2, 3]);
    let min_machine_count = (domain_limit * group_count).div_ceil(MAX_PLANNED_COUNT);
    let machine_count = domain_count * (min_machine_count + random.choose(&[0, 1]));
    let machines =
        (0..machine_count).map(|index| Machine { domain: index % domain_count, ..Machine::default() });
    let machines = Vec::from_iter(machines);
    let plan = Plan {
        generation: 1,
        grace_period: Duration::from_secs(random.choose(&[1, 2, 5])),
        groups: Vec::new(),
        controllers: Vec::new(),
    };
    let (mut planner, mut array_indexes) =
        (Planner { random, machines: &machines, domain_limit, plan, port_count: 0 }, 0..);
    for group in 0..group_count {
        let arrays = array_indexes.by_ref().take(planner.random.draw_in_range(1..=2));
        let arrays = arrays
            .map(|index| ArrayPlan { index, slot_count, read_quorum: slot_count - domain_limit })
            .collect();
        planner.plan.groups.push(Group { arrays, ..Group::default() });
        for _ in 0..slot_count {
            let location = planner.draw_location(group, |_| true).expect("every domain has enough machines");
            planner.plan.groups[group].slots.push(location);
        }
    }
    let plan = planner.finish_plan();
    (machines, plan)
}

impl Simulation {
    /// Moves one slot of a group, or only assigns the standbys anew. It drops standbys without regard to their use,
    /// as if they had been occupied since the command's status.
    pub(super) fn change_plan(&mut self) {
        let previous = self.get_plan();
        let group = self.random.draw_index(previous.groups.len());
        let slot = self.random.draw_index(previous.groups[group].slots.len());
        // As in `move`, which waits for one slot of an array before it moves the next.
        let may_move = self.random.draw_bool(0.7)
            && previous.groups[group].iter_slots().all(|(id, location)| {
                let machine = self.find_online_voter(id).map(|node| self.node_machines[&node]);
                usize::from(id.slot) == slot || machine == Some(parse_host(&location.host))
            });
        let Group { arrays, standbys, .. } = &previous.groups[group];
        let id = SlotId { array: arrays[0].index, slot: slot as u8 };
        let has_slot = |standby: &&Location| {
            let member = self.machines[parse_host(&standby.host)].members.get(&id);
            member.is_some_and(|member| member.port == standby.address.port())
        };
        let occupied = standbys.iter().find(has_slot).filter(|_| may_move && self.random.draw_bool(0.7));
        let mut plan = Plan { generation: previous.generation + 1, ..Plan::clone(&previous) };
        for standbys in plan.groups.iter_mut().map(|group| &mut group.standbys) {
            standbys.retain(|_| self.random.draw_bool(0.4));
        }
        let domain_limit = self.cluster.get_config().geometry.loss_tolerance();
        let mut planner =
            Planner { random: &mut self.random, machines: &self.machines, domain_limit, plan, port_count: 0 };
        if let Some(standby) = occupied {
            // As in `move --dead`.
            planner.plan.groups[group].standbys.retain(|other| other != standby);
            planner.plan.groups[group].domain_slots.remove(&standby.address);
            planner.plan.groups[group].slots[slot] = standby.clone();
        } else if may_move {
            let source = planner.plan.groups[group].slots.remove(slot);
            let is_allowed = |index: usize| index != parse_host(&source.host) && !self.machines[index].is_off;
            let target = planner.draw_location(group, is_allowed).unwrap_or(source);
            planner.plan.groups[group].slots.insert(slot, target);
        }
        let plan = Arc::new(planner.finish_plan());
        self.spread_plan(plan);
    }

    fn create_planner(&mut self, plan: Plan) -> Planner<'_> {
        let domain_limit = self.cluster.get_config().geometry.loss_tolerance();
        Planner { random: &mut self.random, machines: &self.machines, domain_limit, plan, port_count: 0 }
    }

    pub(super) fn assign_standbys(&mut self, plan: Plan) -> Plan {
        self.create_planner(plan).finish_plan()
    }

    /// Returns `plan` with one more group, which has no arrays yet, if that fits without the standbys of the others.
    pub(super) fn add_group(&mut self, plan: &Plan) -> Option<Plan> {
        let (group, slot_count) = (plan.groups.len(), plan.groups[0].slots.len());
        let mut planner = self.create_planner(plan.clone());
        planner.plan.groups.iter_mut().for_each(|group| group.standbys.clear());
        planner.plan.groups.push(Group::default());
        for _ in 0..slot_count {
            let location = planner.draw_location(group, |_| true)?;
            planner.plan.groups[group].slots.push(location);
        }
        Some(planner.finish_plan())
    }

    /// Makes `plan` the newest, and gives it to some of the hosts.
    pub(super) fn spread_plan(&mut self, plan: Arc<Plan>) {
        self.cluster.trace(format_args!("{plan:?}"));
        self.plans.push(plan.clone());
        // A file keeps it, so that it spreads even if every daemon with it dies.
        let first = self.random.draw_index(self.machines.len());
        self.machines[first]
            .files
            .push(super::machine::Files { plan: plan.clone(), active_slots: Vec::new() });
        self.apply_plan(first, &plan);
        let probability = self.random.choose(&[0.2, 0.6, 1.0]);
        for index in 0..self.machines.len() {
            if self.has_session(index, index) && self.random.draw_bool(probability) {
                self.apply_plan(index, &plan);
            }
        }
    }
}
