//! The enclaves of one host, and the members in them.
//!
//! The supervisor ends a member that may hold shards only to erase the volume, or once a record has replaced it.
//! Otherwise it asks the member to leave, and the array decides.

mod build_store;
mod clones;
mod dead_members;
mod discovery;
mod enclave;
mod erasure;
mod initial_members;
mod launcher;
mod leave;
mod leave_rule;
mod line_reader;
mod memory;
mod monitor;
mod ports;
mod process;
mod protection;
mod recovery;
mod repair_budget;
mod replaced_members;
mod round_trips;
mod sharing;
mod slot;
mod standby;
mod status;
mod successor;
mod table;
mod tasks;
mod volume;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
pub(crate) use discovery::SocketNames;
pub use enclave::HostedMember;
use enclave::SpareAddress;
pub(crate) use erasure::OrphanedEnclave;
use launcher::Launcher;
pub use leave::{LeaveCause, PendingLeave, SuccessorStatus};
use leave_rule::LeavePolicy;
use monitor::Monitor;
use parking_lot::{Condvar, Mutex, RwLock};
use ramvault_channel::{Measurement, MinReleaseOrder, ReleaseCertificate};
pub(crate) use recovery::VoterChallenge;
pub(crate) use repair_budget::RepairShare;
use slot::{Intent, SlotState};
use table::SlotTable;
use tasks::Shared;

use crate::system::{PortLock, check_descriptor_limit, set_nice_offset};
use crate::threads::{STATUS_NICE_OFFSET, spawn_restarting_thread};
use crate::{ClusterDirectory, HostConfig, Layout, PortReservation, SlotId};

/// Puts something, such as a proxy, between an enclave and whoever dials it.
pub trait AddressTranslator: Send + Sync {
    /// Returns the address that reaches `listen_address`. When it is called again for a slot, the
    /// slot's first advertised address must from then on reach the new `listen_address`.
    fn advertise_address(&self, slot: SlotId, listen_address: SocketAddr) -> io::Result<SocketAddr>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EnclaveLifetime {
    /// Enclaves outlive the host's process, and the next one adopts them.
    Independent,
    /// Enclaves end with the host or its process, for a cluster that lasts only for one test or demo.
    EndsWithHost,
}

/// Runs the enclaves of one host.
pub struct Supervisor {
    config: HostConfig,
    directory: ClusterDirectory,
    /// Set behind NAT.
    advertised_ip: Option<IpAddr>,
    translator: Option<Arc<dyn AddressTranslator>>,
    shared: Arc<Shared>,
    /// Also that of the table. No other lock is taken while it is held.
    memory_survey: Arc<RwLock<memory::MemorySurvey>>,
}

impl Supervisor {
    /// Adopts the host's running enclaves. The caller holds the host's lock.
    pub(crate) fn new(
        directory: &ClusterDirectory,
        config: &HostConfig,
        ip: IpAddr,
        translator: Option<Arc<dyn AddressTranslator>>,
        lifetime: EnclaveLifetime,
        is_deployed: bool,
    ) -> Result<Self> {
        let advertised_ip = config.resolve_advertised_ip()?;
        let ports = config.get_port_range().unwrap_or(0..=u16::MAX);
        let shared = Arc::new(Shared {
            ip,
            launcher: Launcher::new(directory, config, lifetime, is_deployed)?,
            monitor: Monitor::new()?,
            table: Mutex::new(SlotTable {
                memory_limit_bytes: config.get_memory_limit_bytes(),
                port_forwarding: advertised_ip.map(|advertised_ip| ramvault_transport::PortForwarding {
                    advertised_ip,
                    listen_ip: ip,
                    ports,
                }),
                ..SlotTable::default()
            }),
            table_changed: Condvar::new(),
            start_lock: RwLock::default(),
            port_locks: Mutex::default(),
            has_new_targets: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        });
        let (monitor, starter, budget) = (shared.clone(), shared.clone(), shared.clone());
        let memory_survey = shared.table.lock().memory_survey.clone();
        let (config, directory) = (config.clone(), directory.clone());
        let supervisor = Self { config, directory, advertised_ip, translator, shared, memory_survey };
        spawn_restarting_thread("monitor", move || {
            set_nice_offset(STATUS_NICE_OFFSET);
            monitor.run_monitor();
        })?;
        supervisor.shared.adopt_enclaves().unwrap_or_else(|error| tasks::log_adoption_error(&error));
        spawn_restarting_thread("starter", move || starter.run_starter())?;
        spawn_restarting_thread("budget", move || budget.run_repair_budget())?;
        Ok(supervisor)
    }

    /// Returns the slot's current member. It fails in the moment between its end and the restart.
    pub fn get_member(&self, id: SlotId) -> Result<HostedMember> {
        let member = self.get_slot(&mut self.shared.table.lock(), id)?.get_current_member().cloned();
        member.with_context(|| format!("{id} has no process at the moment"))
    }

    /// Returns the advertised address of a slot, and keeps its port until a layout omits the slot.
    pub(crate) fn reserve_slot(&self, id: SlotId) -> Result<SocketAddr> {
        Ok(self.get_reserved_slot(&mut self.shared.table.lock(), id)?.advertised_address)
    }

    fn get_reserved_slot<'a>(&self, table: &'a mut SlotTable, id: SlotId) -> Result<&'a mut SlotState> {
        if !table.slots.contains_key(&id) {
            check_descriptor_limit(table.ports.len() + 1)?;
            let reservation = self.reserve_port(table)?;
            let address = reservation.address();
            table.slots.insert(id, SlotState::new(id, address, self.advertise_address(id, address)?));
            table.add_reservation(reservation);
        }
        self.get_slot(table, id)
    }

    /// Makes the slots that `layout` gives this host the ones to run, and returns at once. Any other member
    /// is asked to leave until it ends, or until a later layout needs it again.
    pub(crate) fn apply_layout(&self, layout: &Layout) {
        self.announce_generation(layout.generation);
        let arrays = layout.arrays.iter().map(|array| (array.genesis.compute_id(), Arc::new(array.clone())));
        let arrays: Vec<_> = arrays.collect();
        let own_slots = BTreeSet::from_iter(layout.get_host_slots(&self.config.name));
        self.change_table(|table| {
            // When only a standby has changed, the ports and the initial members of a command stay.
            let is_new = table.generation.replace(layout.generation) != Some(layout.generation);
            for slot in table.slots.values_mut().filter(|slot| !own_slots.contains(&slot.id)) {
                if is_new || !(matches!(slot.intent, Intent::Keep) || slot.is_initial_member()) {
                    slot.intent = Intent::Vacate;
                }
            }
            if is_new {
                self.reserve_standby_ports(&mut table.standby_ports, layout);
            }
            let create_policy = |(id, _): (SlotId, _)| {
                (id, LeavePolicy::new(layout, id, arrays[id.array].0, &self.config.name))
            };
            table.leave_policies = layout.iter_members().map(create_policy).collect();
            table.spare_address =
                layout.spare_addresses.get(&self.config.name).map(|&advertised_address| SpareAddress {
                    listen_address: self.get_listen_address(advertised_address),
                    advertised_address,
                });
            (table.enclave_limit, table.certificates) = (layout.enclave_limit, list_certificates(layout));
            // Only they know what an `AddressTranslator` has put behind an address.
            let listen_addresses: BTreeMap<_, _> =
                (table.slots.values().filter(|_| self.translator.is_some()))
                    .map(|slot| (slot.advertised_address, slot.listen_address))
                    .collect();
            for (id, member) in layout.iter_members().filter(|(id, _)| own_slots.contains(id)) {
                let address = listen_addresses.get(&member.address).copied();
                let address = address.unwrap_or_else(|| self.get_listen_address(member.address));
                let slot = table.slots.entry(id).or_insert(SlotState::new(id, address, member.address));
                if slot.advertised_address != member.address {
                    (slot.listen_address, slot.advertised_address) = (address, member.address);
                }
                slot.set_target(&member.certificate, Some(arrays[id.array].clone()), layout.is_shared());
            }
            table.erased_arrays = layout.list_array_ids(|volume| volume.is_erased).into_iter().collect();
            table.array_indexes = arrays.iter().map(|(array_id, _)| *array_id).zip(0..).collect();
            table.identify_members();
        });
    }

    /// The voters refuse an enclave that would change a slot's domain by an outdated `generation`.
    fn announce_generation(&self, generation: u64) {
        let mut current = self.shared.launcher.domain.lock();
        if let Some(domain) = current.map(|old| old.with_generation(generation))
            && current.replace(domain) != Some(domain)
        {
            self.shared.monitor.list_enclaves().iter().for_each(|enclave| enclave.set_domain(domain));
        }
    }

    /// Gives the adopted members of shared enclaves their slots, as `apply_layout` does, and changes nothing else.
    pub(crate) fn identify_members(&self, layout: &Layout) {
        let array_indexes = layout.arrays.iter().map(|array| array.genesis.compute_id()).zip(0..).collect();
        let mut table = self.shared.table.lock();
        table.array_indexes = array_indexes;
        table.identify_members();
    }

    fn get_listen_address(&self, advertised_address: SocketAddr) -> SocketAddr {
        let ip = if self.advertised_ip.is_some() { self.shared.ip } else { advertised_address.ip() };
        SocketAddr::new(ip, advertised_address.port())
    }

    /// Asks every member to leave, with its array's entry of `margins`, and starts none until `undrain`.
    pub(crate) fn drain(&self, margins: BTreeMap<usize, u8>) {
        self.change_table(|table| table.drain_margins = Some(margins));
    }

    pub(crate) fn undrain(&self) {
        self.change_table(|table| table.drain_margins = None);
    }

    /// Fails if an enclave of this host may run that it cannot adopt.
    pub(crate) fn count_running_enclaves(&self) -> Result<usize> {
        self.shared.adopt_enclaves()?;
        Ok(self.shared.table.lock().iter_enclaves().count())
    }

    pub(crate) fn raise_min_release(&self, slots: &[SlotId], order: &MinReleaseOrder) {
        for member in slots.iter().filter_map(|&id| self.get_member(id).ok()) {
            member.raise_min_release(order);
        }
    }

    /// Returns the builds that a slot needs, and that could not start when they were last checked.
    pub(crate) fn list_unusable_builds(&self) -> Vec<Measurement> {
        let table = self.shared.table.lock();
        table.build_checks.iter().filter(|(_, check)| check.is_err()).map(|(&build, _)| build).collect()
    }

    pub(crate) fn has_independent_enclaves(&self) -> bool {
        self.shared.launcher.socket_names.is_some()
    }

    /// Fails if the next host process would not find every enclave of this one.
    pub(crate) fn check_adoption(&self) -> Result<()> {
        let names = SocketNames::new_for_adoption(&self.directory, &self.config.name)?;
        let enclaves = self.shared.monitor.list_enclaves();
        ensure!(
            enclaves
                .iter()
                .flat_map(|enclave| &enclave.socket_name)
                .all(|name| names.strip_prefix(name).is_some()),
            "{} resolves to another path than when its enclaves started, so the next daemon would not adopt them; \
             restore the path, or drain the host",
            self.directory.path().display()
        );
        Ok(())
    }

    pub(crate) fn get_cpu_seconds(&self) -> f64 {
        self.shared.launcher.get_cpu_seconds()
    }

    /// Forgets the layout, so that nothing starts any longer, and returns the enclaves that still run.
    fn clear_slots(&self) -> Vec<Arc<enclave::Enclave>> {
        let _guard = self.shared.start_lock.write();
        self.shared.table.lock().clear_slots();
        self.shared.monitor.list_enclaves()
    }

    /// Ends the supervisor's threads, and the enclaves only if they end with the host.
    pub(crate) fn shut_down(&self) {
        if !self.has_independent_enclaves() && !self.shared.is_stopping.load(Ordering::Relaxed) {
            erasure::kill_enclaves(&self.clear_slots()).ok();
        }
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.change_table(SlotTable::clear_slots);
    }

    fn change_table(&self, change: impl FnOnce(&mut SlotTable)) {
        let mut table = self.shared.table.lock();
        change(&mut table);
        table.update_enclaves();
        self.shared.has_new_targets.store(true, Ordering::Relaxed);
        self.shared.table_changed.notify_all();
    }

    fn get_slot<'a>(&self, table: &'a mut SlotTable, id: SlotId) -> Result<&'a mut SlotState> {
        table.slots.get_mut(&id).with_context(|| format!("host {} does not run {id}", self.config.name))
    }

    pub(crate) fn has_slot_at(&self, port: u16) -> bool {
        self.shared.table.lock().slots.values().any(|slot| slot.listen_address.port() == port)
    }

    /// Reserves the port that the next slot would get.
    pub(crate) fn reserve_free_port(&self) -> Result<PortReservation> {
        self.reserve_port(&self.shared.table.lock())
    }

    fn reserve_port(&self, table: &SlotTable) -> Result<PortReservation> {
        let Some(ports) = self.config.get_port_range() else {
            return PortReservation::reserve_address(SocketAddr::new(self.shared.ip, 0))
                .context("cannot reserve a port");
        };
        let is_foreign = |port| {
            !table.standby_ports.contains(port) && PortLock::is_held(SocketAddr::new(self.shared.ip, port))
        };
        let spare_port = table.spare_address.map(|spare| spare.listen_address.port());
        let is_taken = |port| table.ports.contains_key(&port) || spare_port == Some(port) || is_foreign(port);
        let is_reserved = |port| is_taken(port) || table.standby_ports.contains(port);
        // A member needs a port more than a free standby does.
        PortReservation::reserve_in_range(self.shared.ip, ports.clone(), is_reserved)
            .or_else(|_| PortReservation::reserve_in_range(self.shared.ip, ports, is_taken))
    }

    fn advertise_address(&self, id: SlotId, listen_address: SocketAddr) -> io::Result<SocketAddr> {
        match &self.translator {
            Some(translator) => translator.advertise_address(id, listen_address),
            None => {
                Ok(SocketAddr::new(self.advertised_ip.unwrap_or(listen_address.ip()), listen_address.port()))
            }
        }
    }
}

fn list_certificates(layout: &Layout) -> Vec<ReleaseCertificate> {
    let certificates =
        layout.iter_members().map(|(_, member)| (member.certificate.release, &member.certificate));
    BTreeMap::from_iter(certificates).into_values().cloned().collect()
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.shut_down();
    }
}
