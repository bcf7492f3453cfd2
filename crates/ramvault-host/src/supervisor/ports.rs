//! The ports of a host's slots, and the enclaves that were started for each. Nothing here blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use super::discovery::EnclaveKind;
use super::enclave::{Enclave, Listener};
use super::sharing::{
    EnclaveView, Placement, SpareRequest, Standing, choose_placement, choose_retained_enclave,
    choose_spare_user,
};
use super::slot::SlotState;
use super::table::SlotTable;
use crate::PortReservation;
use crate::system::PortLock;

#[derive(Default)]
pub(super) struct Port {
    /// Newest first. They include those that listen elsewhere until their predecessor has exited.
    pub enclaves: Vec<Arc<Enclave>>,
    /// A port cannot be reserved while an adopted enclave listens on it.
    reservation: Option<PortReservation>,
    /// Held while no enclave listens, as during a drain.
    lock: Option<PortLock>,
}

impl Port {
    fn list_views(&self) -> Vec<EnclaveView> {
        self.enclaves.iter().map(|enclave| enclave.get_view()).collect()
    }

    /// If another program has `address`, the enclave fails to listen, and is restarted with backoff. The lock fails for
    /// the port of a standby, which has its own.
    pub fn reserve_address(&mut self, address: SocketAddr) {
        let previous_lock = self.lock.take();
        if self.enclaves.is_empty() {
            if self.reservation.as_ref().is_none_or(|reservation| reservation.address() != address) {
                self.reservation = PortReservation::reserve_address(address).ok();
            }
            let current_lock = previous_lock.filter(|lock| lock.address == address);
            self.lock = current_lock.or_else(|| PortLock::acquire(address).ok());
        }
    }

    fn may_use_spare_address(&self) -> bool {
        let views = self.list_views();
        views.iter().any(|view| view.has_spare_address || view.is_shared && views.len() > 1)
    }
}

/// Where a slot's next member starts.
pub(super) enum Site {
    Existing(Arc<Enclave>),
    NewEnclave(EnclaveKind, Listener),
}

impl SlotTable {
    pub fn iter_enclaves(&self) -> impl Iterator<Item = &Arc<Enclave>> {
        self.ports.values().flat_map(|port| &port.enclaves)
    }

    pub fn add_reservation(&mut self, reservation: PortReservation) {
        let address = reservation.address();
        let port = self.ports.entry(address.port()).or_default();
        port.reservation = Some(reservation);
        port.reserve_address(address);
    }

    fn get_enclaves(&self, port: u16) -> &[Arc<Enclave>] {
        self.ports.get(&port).map_or(&[], |port| &port.enclaves)
    }

    fn find_placement(&self, slot: &SlotState) -> Option<Placement> {
        let label = slot.get_target()?.label;
        choose_placement(&self.ports.get(&label.port).map(Port::list_views).unwrap_or_default(), label)
    }

    /// Returns `None` while the slot waits for an enclave to exit or to leave the spare address.
    pub fn find_site(&self, slot: &SlotState) -> Option<Site> {
        let (target, port) = (slot.get_target()?, slot.listen_address.port());
        if !target.is_shared {
            let listener = if slot.members.is_empty() { Listener::Primary } else { Listener::Ephemeral };
            return Some(Site::NewEnclave(EnclaveKind::Dedicated(slot.id), listener));
        }
        let listener = match self.find_placement(slot)? {
            Placement::Existing(index) => {
                return Some(Site::Existing(self.get_enclaves(port)[index].clone()));
            }
            Placement::Primary => Listener::Primary,
            Placement::Spare => {
                Listener::Spare(self.spare_address.filter(|_| self.spare_user == Some(port))?.listen_address)
            }
        };
        self.has_enclave_capacity().then_some(Site::NewEnclave(EnclaveKind::Shared, listener))
    }

    /// Shared enclaves count until they exit, also if their slots have moved away. Dedicated ones that leave do not, or
    /// a conversion could never start their successors. Nor do those of a volume whose conversion is unfinished.
    fn has_enclave_capacity(&self) -> bool {
        let Some(limit) = self.enclave_limit else { return true };
        let targets =
            BTreeSet::from_iter(self.slots.values().filter_map(|slot| Some(slot.get_target()?.label)));
        let is_converted = BTreeSet::from_iter(targets.iter().map(|target| target.port)).len() <= limit;
        let is_counted =
            |enclave: &&Arc<Enclave>| enclave.is_shared() || is_converted && targets.contains(&enclave.label);
        self.iter_enclaves().filter(is_counted).count() <= limit
    }

    /// Returns why no member could replace one of `slot` that leaves.
    pub fn find_site_refusal_reason(&self, slot: &SlotState) -> Option<String> {
        (slot.get_target().is_some() && slot.get_target_member().is_none() && self.find_site(slot).is_none())
            .then(|| "its successor waits until another enclave of this host has been replaced".to_owned())
    }

    fn group_slots_by_port(&self) -> BTreeMap<u16, Vec<&SlotState>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        self.slots.values().for_each(|slot| groups.entry(slot.listen_address.port()).or_default().push(slot));
        groups
    }

    /// Reserves the slots' ports, and takes the next step in each replacement of a shared enclave.
    pub fn update_ports(&mut self) {
        let addresses: BTreeMap<_, _> =
            self.slots.values().map(|slot| (slot.listen_address.port(), slot.listen_address)).collect();
        self.ports.retain(|number, port| addresses.contains_key(number) || !port.enclaves.is_empty());
        for (number, address) in addresses {
            self.ports.entry(number).or_default().reserve_address(address);
        }
        let groups = self.group_slots_by_port();
        for (number, port) in &self.ports {
            self.update_port(port, groups.get(number).map_or(&[], Vec::as_slice));
        }
        let is_spare_free = !self.ports.values().any(Port::may_use_spare_address);
        let requests = groups.iter().filter(|_| is_spare_free).filter_map(|(&port, slots)| {
            let waiting = Vec::from_iter(slots.iter().filter(|slot| self.needs_spare_address(slot)));
            let has_empty_slot = waiting.iter().any(|slot| slot.members.is_empty());
            (!waiting.is_empty()).then_some(SpareRequest { port, has_empty_slot })
        });
        self.spare_user = choose_spare_user(&Vec::from_iter(requests), self.spare_user);
    }

    fn needs_spare_address(&self, slot: &SlotState) -> bool {
        slot.get_target().is_some_and(|target| target.is_shared)
            && (slot.get_target_member().is_none() || slot.lacks_successor())
            && self.get_build_error(slot).is_none()
            && self.find_placement(slot) == Some(Placement::Spare)
    }

    /// `slots` are those that listen at `port`.
    fn update_port(&self, port: &Port, slots: &[&SlotState]) {
        if let ([enclave], Some(spare)) = (&port.enclaves[..], self.spare_address) {
            enclave.detect_spare_listener(spare.listen_address);
        }
        let targets = || slots.iter().filter_map(|slot| slot.get_target());
        let labels = BTreeSet::from_iter(targets().map(|target| target.label));
        let retained_index = choose_retained_enclave(&port.list_views(), &labels);
        for (index, enclave) in port.enclaves.iter().enumerate() {
            enclave.set_standing(match retained_index {
                None => Standing::ByLabel,
                Some(retained_index) if retained_index == index => Standing::Retained,
                Some(_) => Standing::Superseded,
            });
            enclave.find_certificate(&self.certificates);
            let view = enclave.get_view();
            let is_needed = targets().any(|target| target.is_shared && view.serves_target(target.label));
            if !is_needed || self.drain_margins.is_some() {
                enclave.request_exit_if_empty();
            }
        }
        if let ([enclave], Some(slot)) =
            (&port.enclaves[..], slots.iter().find(|slot| slot.get_target().is_some()))
        {
            enclave.move_to_primary_address(slot.advertised_address);
        }
    }
}
