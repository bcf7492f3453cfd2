//! The supervisor's threads. One watches enclaves, one starts and adopts them, and one divides the repair budget.
//! None needs another thread, so a task limit delays only the start of a process.

mod start_order;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex, MutexGuard, RwLock};
use ramvault_channel::ReleaseCertificate;

use self::start_order::{EmptySlot, SEAL_TIMEOUT, StartOrder};
use super::discovery::{EnclaveKind, FoundEnclave};
use super::enclave::{Enclave, HostedMember, Listener};
use super::launcher::Launcher;
use super::monitor::Monitor;
use super::ports::Site;
use super::repair_budget::{Joiner, MIN_STATUS_INTERVAL, RepairBudget};
use super::round_trips::RoundTripSurvey;
use super::slot::{SlotState, Target};
use super::table::SlotTable;
use crate::SlotId;

/// Between checks of the builds, and between requests to leave, which expire after 3 s.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Between searches for an enclave that could not be adopted when the host started.
const ADOPTION_INTERVAL: Duration = Duration::from_secs(10);
/// How soon a deferred start notices the end of a refill, which does not change the table.
const START_RETRY_DELAY: Duration = Duration::from_millis(10);
/// A start takes about 5 ms, most of it waiting for the child.
const PARALLEL_START_COUNT: usize = 4;

/// The lock order is `start_lock`, a port's, `table`, the monitor's, an enclave's.
pub(super) struct Shared {
    pub ip: IpAddr,
    pub launcher: Launcher,
    pub monitor: Monitor,
    pub table: Mutex<SlotTable>,
    pub table_changed: Condvar,
    /// Held from before a process starts or is found until `monitor` has it. `table` stays free meanwhile,
    /// because a start takes long on a saturated machine. Starts share this lock.
    pub start_lock: RwLock<()>,
    /// Each is held while a member of its port starts.
    pub port_locks: Mutex<BTreeMap<u16, Arc<Mutex<()>>>>,
    /// Ends the wait for `UPDATE_INTERVAL`. It is set under the lock of `table`.
    pub has_new_targets: AtomicBool,
    pub is_stopping: AtomicBool,
}

impl Shared {
    pub fn run_monitor(&self) {
        while !self.is_stopping.load(Ordering::Relaxed) {
            self.monitor.handle_events(
                &self.launcher,
                |enclave| self.handle_exit(enclave),
                |enclave| self.handle_news(enclave),
            );
        }
    }

    fn handle_exit(&self, enclave: &Arc<Enclave>) {
        let status = enclave.process.reap();
        let mut table = self.table.lock();
        enclave.record_exit(status);
        table.handle_exit(enclave, status);
        if enclave.is_shared() || table.spare_address.is_some() {
            self.request_update(&mut table);
        }
        self.table_changed.notify_all();
    }

    fn handle_news(&self, enclave: &Arc<Enclave>) {
        let mut table = self.table.lock();
        table.synchronize_members(enclave, None);
        self.request_update(&mut table);
        self.table_changed.notify_all();
    }

    /// The next step of a replacement need not wait for `UPDATE_INTERVAL`.
    fn request_update(&self, table: &mut SlotTable) {
        table.update_ports();
        self.has_new_targets.store(true, Ordering::Relaxed);
    }

    pub fn run_repair_budget(&self) {
        let mut table = self.table.lock();
        let mut budget = RepairBudget::new(table.get_repair_policy(), Instant::now());
        while !self.is_stopping.load(Ordering::Relaxed) {
            let now = Instant::now();
            let deadline = budget.update_limits(&table, now).unwrap_or(now + UPDATE_INTERVAL);
            self.table_changed.wait_until(&mut table, deadline);
            // A mass restart changes the table hundreds of times.
            MutexGuard::unlocked(&mut table, || {
                std::thread::sleep((now + MIN_STATUS_INTERVAL).saturating_duration_since(Instant::now()))
            });
        }
    }

    pub fn run_starter(&self) {
        let (mut update_time, mut adoption_time) = (Instant::now(), Instant::now() + ADOPTION_INTERVAL);
        let (mut order, mut survey) = (StartOrder::default(), RoundTripSurvey::default());
        while !self.is_stopping.load(Ordering::Relaxed) {
            self.table.lock().starter_progress_time = Some(Instant::now());
            if Instant::now() >= adoption_time {
                self.adopt_enclaves().unwrap_or_else(|error| log_adoption_error(&error));
                self.launcher.reap_inherited_children();
                adoption_time = Instant::now() + ADOPTION_INTERVAL;
            }
            if self.has_new_targets.swap(false, Ordering::Relaxed) || Instant::now() >= update_time {
                self.check_builds();
                let mut table = self.table.lock();
                table.update_enclaves();
                survey.survey_due_enclaves(&table);
                table.iter_enclaves().for_each(|enclave| enclave.renew_evidence(&self.launcher.platform_key));
                update_time = Instant::now() + UPDATE_INTERVAL;
            }
            if let Some(id) = self.wait_for_empty_slot(&mut order, update_time) {
                self.start_slot(id);
            }
        }
    }

    /// Returns a slot whose start is due, or else waits for any change.
    fn wait_for_empty_slot(&self, order: &mut StartOrder, deadline: Instant) -> Option<SlotId> {
        let (mut table, now) = (self.table.lock(), Instant::now());
        let due_slots: Vec<_> = (table.iter_empty_slots().filter(|slot| slot.start_time <= now))
            .map(|slot| EmptySlot { id: slot.id, is_home: slot.get_target().is_some_and(Target::is_home) })
            .collect();
        let mut joining_arrays = BTreeMap::new();
        for Joiner { id, member, progress, .. } in table.iter_joiners() {
            let is_sealing = !progress.has_joined && member.get_uptime() < SEAL_TIMEOUT;
            *joining_arrays.entry(id.array).or_default() |= is_sealing;
        }
        let id = order.select_slot(
            &due_slots,
            &joining_arrays,
            table.get_repair_policy(),
            table.repair_share,
            now,
        );
        if id.is_none() && !self.has_new_targets.load(Ordering::Relaxed) {
            let start_times =
                table.iter_empty_slots().map(|slot| slot.start_time.max(now + START_RETRY_DELAY));
            let deadline = start_times.fold(deadline, Instant::min);
            self.table_changed.wait_until(&mut table, deadline);
        }
        id
    }

    /// Helps the starter thread, which still starts whatever these threads cannot. Joiners start one at a time
    /// instead, because their handshakes compete with commits (`journal/repair-budget.md`).
    pub fn start_slots_in_parallel(&self, slots: &[SlotId]) {
        std::thread::scope(|scope| {
            for chunk in slots.chunks(slots.len().div_ceil(PARALLEL_START_COUNT).max(1)) {
                let start_chunk = || chunk.iter().for_each(|&id| self.start_slot(id));
                std::thread::Builder::new().spawn_scoped(scope, start_chunk).ok();
            }
        });
    }

    pub fn check_builds(&self) {
        let table = self.table.lock();
        let targets = table.slots.values().filter_map(SlotState::get_target);
        let measurements: HashSet<_> = targets.map(|target| target.certificate.measurement).collect();
        drop(table);
        self.launcher.build_store.lock().retain_builds(&measurements);
        let check_build = |measurement| (measurement, self.launcher.prepare_start(measurement).map(drop));
        let checks = measurements.into_iter().map(check_build).collect();
        self.table.lock().set_build_checks(checks);
        self.table_changed.notify_all();
    }

    /// Starts a blank member if the slot still needs one, and its enclave unless that runs.
    pub fn start_slot(&self, id: SlotId) {
        let _guard = self.start_lock.read();
        let Some(port) = self.table.lock().slots.get(&id).map(|slot| slot.listen_address.port()) else {
            return;
        };
        let port_lock = self.port_locks.lock().entry(port).or_default().clone();
        let _port_guard = port_lock.lock();
        let mut table = self.table.lock();
        let slot = table.slots.get(&id).filter(|slot| table.needs_member(slot));
        let Some((site, target, address, is_successor)) = slot.and_then(|slot| {
            Some((
                table.find_site(slot)?,
                slot.get_target()?.clone(),
                slot.listen_address,
                !slot.members.is_empty(),
            ))
        }) else {
            return;
        };
        match site {
            Site::Existing(enclave) => {
                enclave.create_member(id, is_successor);
                table.synchronize_members(&enclave, None);
            }
            Site::NewEnclave(kind, listener) => {
                let result = MutexGuard::unlocked(&mut table, || {
                    set_boot_cpus(id, &target);
                    self.launcher.start_enclave(kind, address, &target.certificate, listener)
                });
                match result.and_then(|enclave| self.watch_new_enclave(enclave, id, is_successor)) {
                    Ok(member) => table.add_enclave(&member.enclave),
                    Err(error) => table.handle_start_error(target.label, &error),
                }
                if kind == EnclaveKind::Shared {
                    table.update_ports();
                }
            }
        }
        self.table_changed.notify_all();
    }

    /// Starts a member in an enclave of its own. It belongs to no slot, and is not restarted.
    pub fn start_clone(
        &self,
        id: SlotId,
        address: SocketAddr,
        certificate: &ReleaseCertificate,
    ) -> Result<HostedMember> {
        let _guard = self.start_lock.read();
        let enclave = self.launcher.start_enclave(
            EnclaveKind::Dedicated(id),
            address,
            certificate,
            Listener::Primary,
        )?;
        let _table = self.table.lock();
        self.watch_new_enclave(enclave, id, false).inspect(HostedMember::mark_as_clone)
    }

    /// Returns the enclave's first member. The caller holds `table`, so that the monitor handles no exit before it.
    fn watch_new_enclave(&self, enclave: Enclave, id: SlotId, is_successor: bool) -> Result<HostedMember> {
        let enclave = Arc::new(enclave);
        let member = enclave.create_member(id, is_successor);
        if let Err(error) = self.monitor.add_enclave(&enclave, &self.launcher) {
            enclave.process.send_kill_signal();
            enclave.process.reap();
            return Err(error).context("cannot watch the process");
        }
        // A layout may have arrived since its boot.
        self.launcher.domain.lock().inspect(|&domain| enclave.set_domain(domain));
        let ((array, slot), release) = (enclave.kind.get_log_fields(), enclave.label.release);
        let listen_address = enclave.primary_address;
        tracing::info!(array, slot, pid = enclave.pid(), release, %listen_address, "enclave started");
        Ok(member)
    }

    /// Adopts every running enclave of this host that it can, and returns the last error.
    pub fn adopt_enclaves(&self) -> Result<()> {
        let Some(socket_names) = &self.launcher.socket_names else { return Ok(()) };
        let _guard = self.start_lock.write();
        let enclaves = self.monitor.list_enclaves();
        let known_names: BTreeSet<_> =
            enclaves.iter().filter_map(|enclave| enclave.socket_name.clone()).collect();
        let results = socket_names.find_enclaves(&known_names)?.map(|found| self.adopt_enclave(found?));
        results.filter_map(Result::err).last().map_or(Ok(()), Err)
    }

    fn adopt_enclave(&self, found: FoundEnclave) -> Result<()> {
        let (pid, release, (array, slot)) =
            (found.process.pid, found.label.release, found.kind.get_log_fields());
        let context = || format!("cannot adopt the enclave with pid {pid}");
        let enclave =
            Arc::new(Enclave::adopt(found, self.ip, *self.launcher.domain.lock()).with_context(context)?);
        let mut table = self.table.lock();
        self.monitor.add_enclave(&enclave, &self.launcher).with_context(context)?;
        tracing::info!(array, slot, pid, release, "enclave adopted");
        table.add_enclave(&enclave);
        Ok(())
    }
}

/// A process inherits this thread's CPUs, and a home's enclave must boot off those of the commit path.
fn set_boot_cpus(id: SlotId, target: &Target) {
    if let Some((_, array)) = target.array.as_ref().filter(|_| target.is_home())
        && let Some(affinity) = &array.members[usize::from(id.slot)].cpu_affinity
    {
        ramvault::set_thread_cpus(&affinity.cpus);
    }
}

pub(super) fn log_adoption_error(error: &anyhow::Error) {
    tracing::error!(error = format!("{error:#}"), "an enclave may run without supervision");
}
