//! A host's side: it follows one controller, as far as its own plan permits.
//!
//! Without a controller it starts no standby, returns no slot, and keeps what it runs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::Timestamp;

use crate::{
    CONTROLLER_COUNT, Location, MAX_CONTROLLER_COUNT, MESSAGE_LIFETIME, Orders, Plan, SlotActivity, SlotId,
    Stage, StandbyOrder,
};

/// After this long without orders, a host also reports to the next backup controllers. It covers two reconnections.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(10);

/// A slot that occupies one of this host's standbys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Activation {
    pub address: SocketAddr,
    pub state: ActivationState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActivationState {
    /// The host keeps an enclave running.
    Active,
    /// The enclave is no member and is not needed, so it is asked to leave.
    Cancelled,
    /// The member is asked to hand over to the filled enclave on the slot's own host.
    Returning,
}

pub type Activations = BTreeMap<SlotId, Activation>;

/// The arrays that need ranges on this host, and on any host of its groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairShare {
    pub own_array_count: usize,
    pub array_count: usize,
}

pub struct HostAgent {
    name: String,
    plan: Arc<Plan>,
    /// The slots that `plan` gives this host.
    own_slots: BTreeSet<SlotId>,
    activations: Activations,
    /// The result of [`Plan::rank_controllers`]. It ends with this host, unless it has that already.
    ranked_controllers: Vec<String>,
    /// How many of those get this host's reports, in addition to [`Plan::controllers`].
    backup_count: usize,
    /// The first of the consecutive rounds without orders since `backup_count` has changed.
    silence_start_time: Option<Timestamp>,
    /// By controller, with the time of their arrival.
    orders: BTreeMap<String, (Timestamp, Orders)>,
}

impl HostAgent {
    /// `saved_slots` is any earlier result of [`Self::list_active_slots`]. `running` is what the host runs.
    pub fn new(
        name: &str,
        plan: Arc<Plan>,
        saved_slots: &[(SlotId, SocketAddr)],
        running: &[SlotActivity],
    ) -> Self {
        let convert_entry = |&(id, address)| (id, Activation { address, state: ActivationState::Active });
        let mut agent = Self {
            name: name.to_owned(),
            plan: plan.clone(),
            own_slots: BTreeSet::new(),
            activations: saved_slots.iter().map(convert_entry).collect(),
            ranked_controllers: Vec::new(),
            backup_count: 0,
            silence_start_time: None,
            orders: BTreeMap::new(),
        };
        agent.set_plan(plan, running);
        agent
    }

    pub fn set_plan(&mut self, plan: Arc<Plan>, running: &[SlotActivity]) {
        let own_slots = plan
            .groups
            .iter()
            .flat_map(|group| group.iter_slots())
            .filter(|(_, slot)| slot.host == self.name);
        self.own_slots = own_slots.map(|(id, _)| id).collect();
        self.ranked_controllers = plan.rank_controllers();
        // All the others may run release 0.3.0, which has no controller.
        if !self.ranked_controllers.is_empty() && !self.ranked_controllers.contains(&self.name) {
            self.ranked_controllers.truncate(MAX_CONTROLLER_COUNT - 1);
            self.ranked_controllers.push(self.name.clone());
        }
        self.orders.retain(|controller, _| self.ranked_controllers.contains(controller));
        self.plan = plan;
        self.reconcile_activations(running);
    }

    pub fn get_plan(&self) -> &Arc<Plan> {
        &self.plan
    }

    /// Returns the hosts that should get this host's reports.
    pub fn get_controllers(&self) -> &[String] {
        let count = self.plan.controllers.len() + self.backup_count;
        &self.ranked_controllers[..count.min(self.ranked_controllers.len())]
    }

    pub fn get_activations(&self) -> &Activations {
        &self.activations
    }

    /// Returns what the host saves, so that these slots need no second grace period after a reboot.
    pub fn list_active_slots(&self) -> Vec<(SlotId, SocketAddr)> {
        let active = self.activations.iter().filter(|(_, entry)| entry.state == ActivationState::Active);
        active.map(|(&id, entry)| (id, entry.address)).collect()
    }

    pub fn handle_orders(&mut self, now: Timestamp, controller: &str, orders: Orders) {
        if self.get_controllers().iter().any(|name| name == controller) {
            self.orders.insert(controller.to_owned(), (now, orders));
        }
    }

    /// Returns a controller from which the host should fetch the layout.
    pub fn find_newer_plan_source(&self, now: Timestamp) -> Option<&str> {
        let newer = self.iter_orders(now).filter(|(_, orders)| orders.generation > self.plan.generation);
        newer.max_by_key(|(_, orders)| orders.generation).map(|(controller, _)| controller)
    }

    /// Returns whether every controller has recently sent orders for this host's generation. They would name a newer one.
    pub fn is_plan_confirmed(&self, now: Timestamp) -> bool {
        let current = self.iter_orders(now).filter(|(controller, orders)| {
            self.plan.generation == orders.generation
                && self.plan.controllers.iter().any(|name| name == controller)
        });
        !self.plan.controllers.is_empty() && current.count() == self.plan.controllers.len()
    }

    /// Returns the slots whose members this host's members should ask, for [`Report::survey`](crate::Report::survey).
    pub fn list_survey_slots(&self, now: Timestamp) -> Vec<SlotId> {
        self.select_orders(now).map(|orders| orders.survey_slots.clone()).unwrap_or_default()
    }

    /// Returns the addresses to which slots are ordered to return. A successor fills over connections that it dials,
    /// so its stage does not show that signers can reach it.
    pub fn list_return_addresses(&self, now: Timestamp) -> BTreeSet<SocketAddr> {
        let orders = self.select_orders(now).into_iter().flat_map(|orders| &orders.standbys);
        let returns =
            orders.filter(|(id, order)| *order == StandbyOrder::Return && self.activations.contains_key(id));
        returns.filter_map(|&(id, _)| Some(self.find_location(id)?.address)).collect()
    }

    /// Returns the slots whose stage should be fresh in the next `run_round`, because it would cancel them.
    pub fn list_pending_cancellations(&self, now: Timestamp) -> Vec<SlotId> {
        let orders = self.select_orders(now).into_iter().flat_map(|orders| &orders.standbys);
        orders.filter(|(_, order)| *order == StandbyOrder::Cancel).map(|&(id, _)| id).collect()
    }

    /// Updates the activations. `open_addresses` are those of `list_return_addresses` that accept connections.
    pub fn run_round(
        &mut self,
        now: Timestamp,
        running: &[SlotActivity],
        open_addresses: &BTreeSet<SocketAddr>,
    ) {
        self.update_backup_count(now);
        self.reconcile_activations(running);
        let orders = self.select_orders(now).into_iter().flat_map(|orders| orders.standbys.iter().copied());
        let orders = BTreeMap::from_iter(orders);
        let is_member =
            |id| running.iter().any(|slot| slot.id == id && slot.get_responsive_stage().is_member());
        for (id, Activation { address, state }) in self.activations.clone() {
            let is_open =
                || self.find_location(id).is_some_and(|slot| open_addresses.contains(&slot.address));
            let state = match (orders.get(&id), is_member(id)) {
                (Some(StandbyOrder::Return), true) if is_open() => ActivationState::Returning,
                // The candidate may have joined since the report that the order answers.
                (Some(StandbyOrder::Cancel), false) => ActivationState::Cancelled,
                (None, false) if state == ActivationState::Cancelled => state,
                _ => ActivationState::Active,
            };
            self.activations.insert(id, Activation { address, state });
        }
        for (id, order) in orders {
            if let StandbyOrder::Start(address) = order
                && running.iter().all(|slot| slot.id != id)
            {
                self.try_activate(id, Activation { address, state: ActivationState::Active }, running);
            }
        }
    }

    pub fn compute_repair_share(&self, now: Timestamp, running: &[SlotActivity]) -> RepairShare {
        let Some(orders) = self.select_orders(now) else { return RepairShare::default() };
        let filled =
            running.iter().filter(|slot| matches!(slot.get_responsive_stage(), Stage::Ready | Stage::Voter));
        let filled = BTreeSet::from_iter(filled.map(|slot| slot.id));
        // Its own slots count before their enclaves have started.
        let own_ids = running.iter().map(|slot| slot.id).chain(self.activations.keys().copied());
        let own_arrays = BTreeSet::from_iter(own_ids.filter(|id| !filled.contains(id)).map(|id| id.array));
        RepairShare {
            own_array_count: own_arrays.len(),
            array_count: orders.repair_count.max(own_arrays.len()),
        }
    }

    /// Keeps the backup controllers up to the first five of which one answers, so that all hosts meet at those.
    fn update_backup_count(&mut self, now: Timestamp) {
        let first_source = self.iter_orders(now).next().map(|(controller, _)| controller);
        if let Some(index) =
            self.ranked_controllers.iter().position(|name| Some(name.as_str()) == first_source)
        {
            self.backup_count =
                (index + 1).saturating_sub(self.plan.controllers.len()).next_multiple_of(CONTROLLER_COUNT);
            self.silence_start_time = None;
        } else if now >= *self.silence_start_time.get_or_insert(now) + CONTROLLER_TIMEOUT {
            self.backup_count = (self.backup_count + CONTROLLER_COUNT).min(self.ranked_controllers.len());
            self.silence_start_time = Some(now);
        }
    }

    /// In the order of `get_controllers`.
    fn iter_orders(&self, now: Timestamp) -> impl Iterator<Item = (&str, &Orders)> {
        self.get_controllers().iter().filter_map(move |controller| {
            let (time, orders) = self.orders.get(controller)?;
            (now < *time + MESSAGE_LIFETIME).then_some((controller.as_str(), orders))
        })
    }

    /// Hosts that hear the same controllers follow the same one: the first of those that know the most.
    fn select_orders(&self, now: Timestamp) -> Option<&Orders> {
        // Once the controllers have a newer plan, this host's standbys may have been dropped. The claim of one
        // controller must not stop the others, because this host may never be able to verify it.
        let orders = self.iter_orders(now).map(|(_, orders)| orders);
        let current = orders.filter(|orders| orders.generation == self.plan.generation);
        current.min_by_key(|orders| Reverse((orders.host_count, orders.uptime >= self.plan.grace_period)))
    }

    fn find_location(&self, id: SlotId) -> Option<&Location> {
        self.plan.groups.iter().find_map(|group| group.find_location(id))
    }

    /// Returns this host's standbys that may serve `id`.
    fn iter_standbys(&self, id: SlotId) -> impl Iterator<Item = SocketAddr> {
        let standbys = self.plan.groups.iter().flat_map(move |group| {
            group
                .standbys
                .iter()
                .filter(move |standby| standby.host == self.name && group.may_serve(standby, id))
        });
        standbys.map(|standby| standby.address)
    }

    /// Has no effect unless the plan lists the standby for `id`, and no other slot has it.
    fn try_activate(&mut self, id: SlotId, activation: Activation, running: &[SlotActivity]) {
        let address = activation.address;
        let occupants = self.activations.iter().map(|(&id, entry)| (id, entry.address.port()));
        let mut occupants = occupants.chain(running.iter().map(|slot| (slot.id, slot.port)));
        if self.iter_standbys(id).any(|standby| standby == address)
            && occupants.all(|(other, port)| port != address.port() || other.slot == id.slot)
        {
            self.activations.entry(id).or_insert(activation);
        }
    }

    /// Adds the enclaves that were adopted at a standby, and drops what has left or has lost its standby.
    fn reconcile_activations(&mut self, running: &[SlotActivity]) {
        let previous = std::mem::take(&mut self.activations);
        for slot in running.iter().filter(|slot| !self.own_slots.contains(&slot.id)) {
            let address = self.iter_standbys(slot.id).find(|address| address.port() == slot.port);
            let state = previous.get(&slot.id).map_or(ActivationState::Active, |entry| entry.state);
            self.activations.extend(address.map(|address| (slot.id, Activation { address, state })));
        }
        for (id, activation) in previous {
            if activation.state == ActivationState::Active && running.iter().all(|slot| slot.id != id) {
                self.try_activate(id, activation, running);
            }
        }
    }
}
