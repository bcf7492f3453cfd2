//! The enclaves of one host.
//!
//! The supervisor kills an enclave that may hold shards only to erase the volume, or once a record has replaced it.
//! Otherwise it asks the member to leave, and the array decides.

mod build_store;
mod clones;
mod dead_members;
mod discovery;
mod enclave;
mod erasure;
mod launcher;
mod leave;
mod leave_rule;
mod line_reader;
mod memory;
mod monitor;
mod process;
mod protection;
mod recovery;
mod repair_budget;
mod replaced_members;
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
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub(crate) use discovery::SocketNames;
pub use enclave::Enclave;
pub(crate) use erasure::OrphanedEnclave;
use launcher::Launcher;
pub use leave::{LeaveCause, PendingLeave, SuccessorStatus};
use leave_rule::LeaveTerms;
use monitor::Monitor;
use parking_lot::{Condvar, Mutex, RwLock};
use process::kill_processes;
use ramvault_channel::{Measurement, MinReleaseOrder, ReleaseCertificate};
pub(crate) use recovery::VoterChallenge;
pub(crate) use repair_budget::RepairShare;
pub(crate) use replaced_members::HungEnclave;
use slot::{Intent, SlotState};
use table::SlotTable;
use tasks::Shared;

use crate::control::Founder;
use crate::system::{PortLock, check_descriptor_limit, set_nice_offset};
use crate::threads::{STATUS_NICE_OFFSET, spawn_restarting_thread};
use crate::{ClusterDirectory, HostConfig, Layout, PortReservation, SlotId};

const BOOT_TIMEOUT: Duration = Duration::from_secs(60);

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
        let shared = Arc::new(Shared {
            ip,
            launcher: Launcher::new(directory, config, lifetime, is_deployed)?,
            monitor: Monitor::new()?,
            table: Mutex::new(SlotTable {
                memory_limit_bytes: config.get_memory_limit_bytes(),
                ..SlotTable::default()
            }),
            table_changed: Condvar::new(),
            start_lock: RwLock::default(),
            slot_locks: Mutex::default(),
            has_new_targets: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        });
        let (monitor, starter, budget) = (shared.clone(), shared.clone(), shared.clone());
        let advertised_ip = config.resolve_advertised_ip()?;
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

    /// Returns the slot's current process. It fails in the moment between an exit and the restart.
    pub fn get_enclave(&self, id: SlotId) -> Result<Arc<Enclave>> {
        let enclave = self.get_slot(&mut self.shared.table.lock(), id)?.get_member_enclave().cloned();
        enclave.with_context(|| format!("{id} has no process at the moment"))
    }

    /// Returns the advertised address of a slot, and keeps its port until a layout omits the slot.
    pub(crate) fn reserve_slot(&self, id: SlotId) -> Result<SocketAddr> {
        Ok(self.get_reserved_slot(&mut self.shared.table.lock(), id)?.advertised_address)
    }

    fn get_reserved_slot<'a>(&self, table: &'a mut SlotTable, id: SlotId) -> Result<&'a mut SlotState> {
        if !table.slots.contains_key(&id) {
            check_descriptor_limit(table.slots.len() + 1)?;
            let reservation = self.reserve_port(table)?;
            let address = self.advertise_address(id, reservation.address())?;
            let mut slot = SlotState::new(id, reservation.address(), address);
            slot.reservation = Some(reservation);
            slot.update_port_lock();
            table.slots.insert(id, slot);
        }
        self.get_slot(table, id)
    }

    pub(crate) fn start_founders(
        &self,
        slots: &[SlotId],
        certificate: &ReleaseCertificate,
    ) -> Result<Vec<Founder>> {
        let enclaves = self.shared.monitor.list_enclaves();
        let count = enclaves.iter().filter(|enclave| enclave.may_hold_shards()).count();
        ensure!(count == 0, "the host runs {count} enclaves of a volume; `ramvault down` erases them");
        for &id in slots {
            self.get_reserved_slot(&mut self.shared.table.lock(), id)?.set_target(certificate, None);
        }
        self.change_table(|_| ());
        self.shared.start_slots_in_parallel(slots);
        let deadline = Instant::now() + BOOT_TIMEOUT;
        slots.iter().map(|&id| self.wait_for_founder(id, deadline)).collect()
    }

    /// Ends the founders of a volume that was never created.
    pub(crate) fn stop_founders(&self) {
        self.change_table(|table| {
            let is_founder =
                |slot: &&mut SlotState| slot.get_target().is_some_and(|target| target.array.is_none());
            table.slots.values_mut().filter(is_founder).for_each(|slot| slot.intent = Intent::Vacate);
        });
    }

    /// Waits out failed starts, unless they become a crash loop.
    fn wait_for_founder(&self, id: SlotId, deadline: Instant) -> Result<Founder> {
        let mut table = self.shared.table.lock();
        loop {
            ensure!(table.drain_margins.is_none(), "the host is drained");
            let slot = table.slots.get(&id).with_context(|| format!("the founder of {id} was stopped"))?;
            if let Some(enclave) =
                slot.enclaves.iter().find(|enclave| slot.get_leave_cause(enclave).is_none())
            {
                let (enclave, address) = (enclave.clone(), slot.advertised_address);
                drop(table);
                let (boot_key, evidence) = enclave.wait_for_attestation(deadline)?;
                return Ok(Founder { slot: id, address, boot_key, evidence });
            }
            if let Some(cause) = table.get_crash_loop_cause(slot) {
                bail!("the enclave of {id} does not start: {cause}");
            }
            let is_late = self.shared.table_changed.wait_until(&mut table, deadline).timed_out();
            ensure!(!is_late, "the enclave of {id} did not start within {BOOT_TIMEOUT:?}");
        }
    }

    /// Makes the slots that `layout` gives this host the ones to run, and returns at once. Any other enclave
    /// is asked to leave until it exits, or until a later layout needs it again.
    pub(crate) fn apply_layout(&self, layout: &Layout) {
        self.announce_generation(layout.generation);
        let arrays = layout.arrays.iter().map(|array| (array.genesis.compute_id(), Arc::new(array.clone())));
        let arrays: Vec<_> = arrays.collect();
        let own_slots = BTreeSet::from_iter(layout.get_host_slots(&self.config.name));
        self.change_table(|table| {
            // When only a standby has changed, the ports that a command has reserved stay.
            let is_new = table.generation.replace(layout.generation) != Some(layout.generation);
            for slot in table.slots.values_mut().filter(|slot| !own_slots.contains(&slot.id)) {
                if is_new || !matches!(slot.intent, Intent::Keep) {
                    slot.intent = Intent::Vacate;
                }
            }
            if is_new {
                self.reserve_standby_ports(&mut table.standby_ports, layout);
            }
            let create_terms = |(id, _): (SlotId, _)| {
                (id, LeaveTerms::new(layout, id, arrays[id.array].0, &self.config.name))
            };
            table.leave_terms = layout.iter_members().map(create_terms).collect();
            for (id, member) in layout.iter_members().filter(|(id, _)| own_slots.contains(id)) {
                let ip = if self.advertised_ip.is_some() { self.shared.ip } else { member.address.ip() };
                let address = SocketAddr::new(ip, member.address.port());
                let slot = table.slots.entry(id).or_insert(SlotState::new(id, address, member.address));
                if slot.advertised_address != member.address {
                    (slot.listen_address, slot.advertised_address) = (address, member.address);
                }
                slot.set_target(&member.certificate, Some(arrays[id.array].clone()));
            }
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

    /// Asks every enclave to leave, with its array's entry of `margins`, and starts none until `undrain`.
    pub(crate) fn drain(&self, margins: BTreeMap<usize, u8>) {
        self.change_table(|table| table.drain_margins = Some(margins));
    }

    pub(crate) fn undrain(&self) {
        self.change_table(|table| table.drain_margins = None);
    }

    /// Fails if an enclave of this host may run that it cannot adopt.
    pub(crate) fn count_running_enclaves(&self) -> Result<usize> {
        self.shared.adopt_enclaves()?;
        Ok(self.shared.table.lock().slots.values().map(|slot| slot.enclaves.len()).sum())
    }

    pub(crate) fn raise_min_release(&self, slots: &[SlotId], order: &MinReleaseOrder) {
        for enclave in slots.iter().filter_map(|&id| self.get_enclave(id).ok()) {
            enclave.raise_min_release(order);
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

    /// Erases every enclave of this host, and returns how many it saw exit. It fails if any may still run.
    pub(crate) fn stop_all(&self) -> Result<usize> {
        let adoption = self.shared.adopt_enclaves();
        let guard = self.shared.start_lock.write();
        let enclaves = self.shared.monitor.list_enclaves();
        self.shared.table.lock().clear_slots();
        drop(guard);
        let exit_count = kill_enclaves(&enclaves)?;
        adoption.map(|()| exit_count)
    }

    /// Ends the supervisor's threads, and the enclaves only if they end with the host.
    pub(crate) fn shut_down(&self) {
        if !self.has_independent_enclaves() && !self.shared.is_stopping.load(Ordering::Relaxed) {
            self.stop_all().ok();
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
        let taken: BTreeSet<_> = table.slots.values().map(|slot| slot.listen_address.port()).collect();
        let is_foreign = |port| {
            !table.standby_ports.contains(port) && PortLock::is_held(SocketAddr::new(self.shared.ip, port))
        };
        let is_taken = |port| taken.contains(&port) || is_foreign(port);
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

/// Returns the number of `enclaves` once the monitor has recorded all their exits.
fn kill_enclaves(enclaves: &[Arc<Enclave>]) -> Result<usize> {
    let exit_count = kill_processes(&Vec::from_iter(enclaves.iter().map(|enclave| &enclave.process)))?;
    enclaves.iter().for_each(|enclave| enclave.kill());
    Ok(exit_count)
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.shut_down();
    }
}
