//! The enclaves of one host.

mod enclave;
mod launcher;
mod leave;
mod refill_pacing;
mod restart_limiter;
mod slot;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub use enclave::Enclave;
use launcher::Launcher;
pub use leave::{LeaveCause, PendingLeave};
use parking_lot::Mutex;
use ramvault_channel::{MinReleaseOrder, PlatformKey, ReleaseCertificate};
use ramvault_enclave::control::Request;
use slot::SlotRunner;

use crate::control::Founder;
use crate::system::check_descriptor_limit;
use crate::{
    Build, ClusterDirectory, HostConfig, KeyKind, Layout, MemberReport, PortReservation, SlotId, SlotStatus,
};

const BOOT_TIMEOUT: Duration = Duration::from_secs(60);
/// How long all enclaves together have to answer a status request.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Between the requests to two enclaves. Waking 845 at once delays cold reads by tens of milliseconds.
const STATUS_INTERVAL: Duration = Duration::from_micros(200);
const MAX_STATUS_SPREAD: Duration = Duration::from_millis(200);
/// How long a status request waits for all slots that are in the middle of a restart.
const LOCK_TIMEOUT: Duration = Duration::from_millis(100);

/// Puts something, such as a proxy, between an enclave and whoever dials it.
pub trait AddressTranslator: Send + Sync {
    /// Returns the address that reaches `listen_address`. When it is called again for a slot, the
    /// slot's first advertised address must from then on reach the new `listen_address`.
    fn advertise_address(&self, slot: SlotId, listen_address: SocketAddr) -> io::Result<SocketAddr>;
}

/// Runs the enclaves of one host. Dropping it kills them.
pub struct Supervisor {
    config: HostConfig,
    directory: ClusterDirectory,
    ip: IpAddr,
    launcher: Arc<Launcher>,
    translator: Option<Arc<dyn AddressTranslator>>,
    runners: Mutex<BTreeMap<SlotId, Arc<SlotRunner>>>,
    /// Clones and replaced enclaves, which only fault tests create.
    extra_enclaves: Mutex<Vec<Arc<Enclave>>>,
}

impl Supervisor {
    pub(crate) fn new(
        directory: &ClusterDirectory,
        config: &HostConfig,
        ip: IpAddr,
        translator: Option<Arc<dyn AddressTranslator>>,
    ) -> Result<Self> {
        let platform_key = PlatformKey::from_bytes(*directory.load_secret_key(KeyKind::Platform)?);
        Ok(Self {
            config: config.clone(),
            directory: directory.clone(),
            ip,
            launcher: Arc::new(Launcher::new(directory.clone(), platform_key)),
            translator,
            runners: Mutex::default(),
            extra_enclaves: Mutex::default(),
        })
    }

    /// Returns the slot's current process. It fails in the moment between an exit and the restart.
    pub fn get_enclave(&self, id: SlotId) -> Result<Arc<Enclave>> {
        self.get_runner(id)?.get_enclave().with_context(|| format!("{id} has no process at the moment"))
    }

    /// Starts a second, blank enclave for a slot, at an address of its own. It is not restarted.
    pub fn start_clone(&self, id: SlotId) -> Result<Arc<Enclave>> {
        let array = self.get_runner(id)?.get_array()?;
        self.start_extra_enclave(id, &array.members[usize::from(id.slot)].certificate)
    }

    /// Like [`Self::start_clone`], with any build, signed by any key.
    pub fn start_clone_with_build(&self, id: SlotId, build: &Build) -> Result<Arc<Enclave>> {
        self.directory.store_executable(build.executable())?;
        self.start_extra_enclave(id, build.certificate())
    }

    /// Starts a blank enclave for the slot at a new listen address, and returns the previous one, still
    /// running. Only an [`AddressTranslator`] can send the slot's traffic to the new one.
    pub fn replace_enclave(&self, id: SlotId) -> Result<Arc<Enclave>> {
        let (runner, reservation) = (self.get_runner(id)?, self.reserve_port()?);
        self.advertise_address(id, reservation.address())?;
        let previous = runner.change_address(reservation).with_context(|| format!("{id} had no process"))?;
        self.add_extra_enclave(previous.clone());
        Ok(previous)
    }

    /// Returns the advertised address of a slot, and keeps its port until a layout omits the slot.
    pub(crate) fn reserve_slot(&self, id: SlotId) -> Result<SocketAddr> {
        if let Ok(runner) = self.get_runner(id) {
            return Ok(runner.advertised_address);
        }
        check_descriptor_limit(self.runners.lock().len() + 1)?;
        let reservation = self.reserve_port()?;
        let listen_address = reservation.address();
        let address = self.advertise_address(id, listen_address)?;
        let runner = SlotRunner::new(self.launcher.clone(), id, listen_address, address, Some(reservation));
        self.runners.lock().insert(id, runner);
        Ok(address)
    }

    pub(crate) fn start_founders(
        &self,
        slots: &[SlotId],
        certificate: &ReleaseCertificate,
    ) -> Result<Vec<Founder>> {
        for &id in slots {
            self.reserve_slot(id)?;
            self.get_runner(id)?.configure(certificate, None);
        }
        let deadline = Instant::now() + BOOT_TIMEOUT;
        let describe_founder = |&slot: &SlotId| {
            let runner = self.get_runner(slot)?;
            let (boot_key, evidence) = runner.wait_for_enclave()?.wait_for_attestation(deadline)?;
            Ok(Founder { slot, address: runner.advertised_address, boot_key, evidence })
        };
        slots.iter().map(describe_founder).collect()
    }

    /// Runs exactly the slots that `layout` gives this host.
    pub(crate) fn apply_layout(&self, layout: &Layout) {
        let own_members = || layout.iter_members().filter(|(_, member)| member.host == self.config.name);
        let listed: BTreeSet<_> = own_members().map(|(id, member)| (id, member.address)).collect();
        self.stop_slots(|runner| !listed.contains(&(runner.id, runner.advertised_address)));
        let arrays: Vec<_> = layout.arrays.iter().cloned().map(Arc::new).collect();
        for (id, member) in own_members() {
            // After a restart of the host. If the port is taken, the enclave retries with backoff.
            let resume_slot = || {
                let reservation = PortReservation::reserve_address(member.address).ok();
                SlotRunner::new(self.launcher.clone(), id, member.address, member.address, reservation)
            };
            let runner = self.runners.lock().entry(id).or_insert_with(resume_slot).clone();
            runner.configure(&member.certificate, Some(arrays[id.array].clone()));
        }
    }

    pub(crate) fn raise_min_release(&self, slots: &[SlotId], order: &MinReleaseOrder) {
        for enclave in slots.iter().filter_map(|&id| self.get_enclave(id).ok()) {
            enclave.send_request(&Request::RaiseMinRelease(order.clone()));
        }
    }

    /// Asks all enclaves before it waits, so that any number of paused ones costs one timeout.
    pub(crate) fn get_statuses(&self) -> Vec<SlotStatus> {
        let start = Instant::now();
        let runners: Vec<_> = self.runners.lock().values().cloned().collect();
        let enclaves: Vec<_> =
            runners.iter().map(|runner| runner.get_enclave_before(start + LOCK_TIMEOUT)).collect();
        request_statuses(&enclaves, start);
        let wait_for_report = |enclave: &Option<Arc<Enclave>>| {
            let status =
                enclave.as_ref().and_then(|enclave| enclave.wait_for_status(start, start + STATUS_TIMEOUT));
            status.map(MemberReport::from).unwrap_or_default()
        };
        let reports: Vec<_> = enclaves.iter().map(wait_for_report).collect();
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let answers = runners.iter().zip(&enclaves).zip(reports);
        answers
            .filter_map(|((runner, enclave), report)| {
                runner.get_status(&self.config.name, enclave.as_ref(), report, deadline)
            })
            .collect()
    }

    pub(crate) fn get_cpu_seconds(&self) -> f64 {
        self.launcher.get_cpu_seconds()
    }

    pub(crate) fn stop_all(&self) {
        self.stop_slots(|_| true);
        std::mem::take(&mut *self.extra_enclaves.lock()).iter().for_each(|enclave| enclave.kill());
    }

    fn stop_slots(&self, filter: impl Fn(&SlotRunner) -> bool) {
        let runners: Vec<_> = self.runners.lock().extract_if(.., |_, runner| filter(runner)).collect();
        let enclaves: Vec<_> = runners.iter().filter_map(|(_, runner)| runner.stop()).collect();
        // Signalling all first lets the kernel free their memory in parallel.
        enclaves.iter().for_each(|enclave| enclave.send_kill_signal());
        enclaves.iter().for_each(|enclave| enclave.kill());
    }

    fn get_runner(&self, id: SlotId) -> Result<Arc<SlotRunner>> {
        self.runners
            .lock()
            .get(&id)
            .cloned()
            .with_context(|| format!("host {} does not run {id}", self.config.name))
    }

    fn reserve_port(&self) -> Result<PortReservation> {
        let Some(ports) = self.config.get_port_range() else {
            return PortReservation::reserve_address(SocketAddr::new(self.ip, 0))
                .context("cannot reserve a port");
        };
        let taken: BTreeSet<_> =
            self.runners.lock().values().map(|runner| runner.get_listen_address().port()).collect();
        PortReservation::reserve_in_range(self.ip, ports, |port| taken.contains(&port))
    }

    fn advertise_address(&self, id: SlotId, listen_address: SocketAddr) -> io::Result<SocketAddr> {
        self.translator
            .as_ref()
            .map_or(Ok(listen_address), |translator| translator.advertise_address(id, listen_address))
    }

    fn start_extra_enclave(&self, id: SlotId, certificate: &ReleaseCertificate) -> Result<Arc<Enclave>> {
        let (array, reservation) = (self.get_runner(id)?.get_array()?, self.reserve_port()?);
        let address = reservation.address();
        let enclave = Enclave::start(&self.launcher, id, address, certificate, |_, _| drop(reservation))?;
        enclave.set_array(array);
        self.add_extra_enclave(enclave.clone());
        Ok(enclave)
    }

    fn add_extra_enclave(&self, enclave: Arc<Enclave>) {
        let mut enclaves = self.extra_enclaves.lock();
        enclaves.retain(|enclave| !enclave.has_exited());
        enclaves.push(enclave);
    }
}

/// Spreads the requests over time, unless the first enclave's answer shows no signer that they could delay.
fn request_statuses(enclaves: &[Option<Arc<Enclave>>], start: Instant) {
    let Some(first) = enclaves.iter().flatten().next() else { return };
    let interval = STATUS_INTERVAL.min(MAX_STATUS_SPREAD / enclaves.len() as u32);
    for (index, enclave) in (0..).zip(enclaves.iter().flatten()) {
        // `first` goes by its previous answer until the new one arrives.
        if first.may_have_signer() {
            std::thread::sleep((start + interval * index).saturating_duration_since(Instant::now()));
        }
        enclave.request_status();
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.stop_all();
    }
}
