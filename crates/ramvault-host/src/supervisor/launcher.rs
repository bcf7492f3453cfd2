//! The simulated platform: it starts enclave processes and accounts for their CPU time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use ramvault_channel::{Measurement, PlatformKey, ReleaseCertificate};
use ramvault_protocol::DomainId;
use rustix::process::{Pid, WaitOptions, waitpid};

use super::EnclaveLifetime;
use super::build_store::BuildStore;
use super::discovery::{EnclaveKind, EnclaveLabel, SocketNames};
use super::enclave::{Enclave, Listener};
use super::process::Process;
use super::protection::{check_memory_lock, lower_oom_score, write_oom_score};
use crate::reservations::{ReservationLocks, create_reservation_locks};
use crate::system::get_cpu_seconds;
use crate::{ClusterDirectory, HostConfig, KeyKind};

pub(super) struct Launcher {
    pub platform_key: PlatformKey,
    /// Absent in a local cluster, whose only domain has every slot.
    pub domain: Mutex<Option<DomainId>>,
    pub build_store: Mutex<BuildStore>,
    /// Absent if enclaves exit with this process.
    pub socket_names: Option<SocketNames>,
    pub reservation_locks: ReservationLocks,
    /// The `oom_score_adj` of an enclave that outlives this process.
    oom_score: Option<String>,
    requires_memory_lock: bool,
    /// Children from before an `execve`. Nothing else reaps those that were not adopted.
    inherited_children: Mutex<Vec<Pid>>,
    cpu_times: Mutex<CpuTimes>,
}

#[derive(Default)]
struct CpuTimes {
    /// The last reading, by pid. An adopted enclave's clock disappears when it exits.
    live_seconds: BTreeMap<u32, f64>,
    exited_seconds: f64,
}

impl Launcher {
    pub fn new(
        directory: &ClusterDirectory,
        config: &HostConfig,
        lifetime: EnclaveLifetime,
        is_deployed: bool,
    ) -> Result<Self> {
        let (host_name, requires_memory_lock) = (&config.name, is_deployed);
        if requires_memory_lock {
            check_memory_lock()?;
        }
        let is_independent = lifetime == EnclaveLifetime::Independent;
        Ok(Self {
            platform_key: PlatformKey::from_bytes(*directory.load_secret_key(KeyKind::Platform)?),
            domain: Mutex::new(is_deployed.then(|| DomainId::from_name(&config.domain))),
            build_store: Mutex::new(BuildStore::new(directory.clone())),
            socket_names: is_independent
                .then(|| SocketNames::new_for_adoption(directory, host_name))
                .transpose()?,
            reservation_locks: create_reservation_locks(directory, host_name)
                .context("cannot create a memory file")?,
            oom_score: is_independent.then(lower_oom_score).transpose()?,
            requires_memory_lock,
            inherited_children: Mutex::new(if is_independent { list_children() } else { Vec::new() }),
            cpu_times: Mutex::default(),
        })
    }

    /// Checks everything that a start needs and that can be known before it. Returns the executable's path.
    pub fn prepare_start(&self, measurement: Measurement) -> Result<PathBuf> {
        if self.requires_memory_lock {
            check_memory_lock()?;
        }
        self.build_store.lock().prepare_build(measurement)
    }

    /// Starts an enclave without members.
    pub fn start_enclave(
        &self,
        kind: EnclaveKind,
        primary_address: SocketAddr,
        certificate: &ReleaseCertificate,
        listener: Listener,
    ) -> Result<Enclave> {
        let path = self.prepare_start(certificate.measurement)?;
        let context = || format!("cannot start {}", path.display());
        let (socket, enclave_socket) = UnixStream::pair().with_context(context)?;
        let mut command = Command::new(&path);
        // Other volumes' daemons tell by this path which directory the enclave belongs to.
        command.arg0(std::path::absolute(&path).with_context(context)?);
        // An enclave writes nothing to its standard output, so that descriptor can hold the reservation.
        let reservation_file = self.reservation_locks.enclave_file.try_clone().with_context(context)?;
        command.stdin(OwnedFd::from(enclave_socket)).stdout(reservation_file).stderr(Stdio::piped());
        if let Some(oom_score) = self.oom_score.clone() {
            // Its own session keeps signals for the host's terminal or process group from the enclave.
            let detach_process = move || {
                rustix::process::setsid()?;
                write_oom_score(oom_score.as_bytes())
            };
            // SAFETY: The closure only makes system calls, which are async-signal-safe.
            unsafe { command.pre_exec(detach_process) };
        }
        let mut child = command.spawn().with_context(context)?;
        drop(command);
        // The pid of a child stays taken until it is reaped.
        let process = Process::open(Pid::from_child(&child))
            .inspect_err(|_| drop(child.kill().and_then(|()| child.wait())))
            .with_context(context)?;
        let log = child.stderr.take().expect("standard error is piped").into();
        let label = EnclaveLabel::new(certificate, primary_address);
        let socket_name = self.socket_names.as_ref().map(|names| names.create_enclave_name(kind, label));
        let enclave = Enclave::new(kind, label, primary_address, socket_name, process, (socket, log));
        enclave.boot(certificate, listener, *self.domain.lock());
        Ok(enclave)
    }

    pub fn reap_inherited_children(&self) {
        self.inherited_children
            .lock()
            .retain(|&pid| matches!(waitpid(Some(pid), WaitOptions::NOHANG), Ok(None)));
    }

    pub fn add_process(&self, pid: u32) {
        self.cpu_times.lock().live_seconds.insert(pid, 0.0);
    }

    /// Call it before the reaping: a zombie's CPU time is still readable.
    pub fn remove_process(&self, pid: u32) {
        let mut times = self.cpu_times.lock();
        if let Some(last_seconds) = times.live_seconds.remove(&pid) {
            times.exited_seconds += get_cpu_seconds(pid).unwrap_or(last_seconds);
        }
    }

    /// Returns the CPU time of this process and of every enclave that it has started or adopted.
    pub fn get_cpu_seconds(&self) -> f64 {
        let mut times = self.cpu_times.lock();
        for (&pid, seconds) in &mut times.live_seconds {
            *seconds = get_cpu_seconds(pid).unwrap_or(*seconds);
        }
        let own_seconds = get_cpu_seconds(std::process::id()).unwrap_or(0.0);
        own_seconds + times.exited_seconds + times.live_seconds.values().sum::<f64>()
    }
}

/// An `execve` leaves all children with the main thread.
fn list_children() -> Vec<Pid> {
    let path = format!("/proc/self/task/{}/children", std::process::id());
    let text = std::fs::read_to_string(path).unwrap_or_default();
    text.split_whitespace().filter_map(|pid| Pid::from_raw(pid.parse().ok()?)).collect()
}
