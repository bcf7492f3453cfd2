//! Drains the host before a reboot, and restarts its daemon.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::Service;
use crate::control::{Keyring, LEASE_DURATION};
use crate::files::{WriteTimeout, load_json, remove_path, save_json_with_checksum, write_atomically};
use crate::host::listen_address::choose_listen_address;
use crate::supervisor::SocketNames;
use crate::system::query_program;
use crate::{ClusterDirectory, Deployment, HostConfig, Layout};

const DRAIN_FILE_NAME: &str = "drain.json";

#[derive(Default)]
pub(super) enum Drain {
    #[default]
    Inactive,
    /// Ends when the command stops renewing it, so that an interrupted drain restores the redundancy.
    Leased { renewal: Instant, margins: BTreeMap<usize, u8> },
    /// An operator may have been told that the machine can reboot.
    Held,
    /// No file tells whether the host is drained. It asks the other hosts once it has a layout.
    Unchecked,
    /// Too few of them have answered, so it starts no enclave yet.
    Unknown,
}

/// Keeps a held drain across restarts of the daemon, but not of the machine.
#[derive(Serialize, Deserialize)]
struct DrainFile {
    boot_id: String,
    margins: Vec<(usize, u8)>,
}

/// Returns the name under which this process was started, which now leads to the installed binary.
fn get_program_path() -> PathBuf {
    std::env::args_os().next().unwrap_or_default().into()
}

pub(super) fn read_boot_id() -> Result<String> {
    let path = "/proc/sys/kernel/random/boot_id";
    std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))
}

impl ClusterDirectory {
    /// The second copy is outside the host's directory, so that clearing that does not end a drain.
    pub fn get_drain_paths(&self, host_name: &str) -> Result<[PathBuf; 2]> {
        let name = SocketNames::new(self, host_name)?.get_file_name(DRAIN_FILE_NAME);
        Ok([self.get_host_path(host_name).join(DRAIN_FILE_NAME), Path::new("/dev/shm").join(name)])
    }
}

/// The caller of each method that changes the drain holds `change_lock`.
impl Service {
    fn get_drain_paths(&self) -> Result<[PathBuf; 2]> {
        self.directory.get_drain_paths(&self.config.name)
    }

    /// Any user can create a file in `/dev/shm`.
    fn list_drain_files(&self) -> Result<Vec<PathBuf>> {
        let [path, copy] = self.get_drain_paths()?;
        let is_own =
            |path: &PathBuf| path.symlink_metadata().is_ok_and(|file| file.uid() == geteuid().as_raw());
        Ok(Some(path).filter(|path| path.exists()).into_iter().chain(Some(copy).filter(is_own)).collect())
    }

    fn remove_drain_files(&self) -> Result<()> {
        self.list_drain_files()?.iter().try_for_each(|path| remove_path(path))
    }

    /// This empty file lets the next daemon start enclaves without asking the other hosts.
    fn get_undrained_path(&self) -> PathBuf {
        self.directory.get_host_path(&self.config.name).join("undrained")
    }

    pub(super) fn is_drained(&self) -> bool {
        !matches!(*self.drain.lock(), Drain::Inactive | Drain::Unchecked)
    }

    /// A held drain has none.
    fn has_enclaves(&self) -> bool {
        self.supervisor.count_running_enclaves().is_ok_and(|count| count > 0)
    }

    pub(super) fn resume_drain(&self) -> Result<()> {
        let Some(path) = self.list_drain_files()?.into_iter().next() else {
            if !self.deployment.local && !self.get_undrained_path().exists() {
                *self.drain.lock() = Drain::Unchecked;
            }
            return Ok(());
        };
        // A damaged file may be from this boot.
        let file =
            load_json(&path).unwrap_or(DrainFile { boot_id: self.boot_id.clone(), margins: Vec::new() });
        // A daemon of release 0.2.0 leaves the copy when it ends a drain.
        let is_stale_copy = path == self.get_drain_paths()?[1] && self.has_enclaves();
        if file.boot_id == self.boot_id && !is_stale_copy {
            self.continue_drain(file.margins.into_iter().collect());
        } else {
            // They have no effect, so a read-only disk is no obstacle.
            self.remove_drain_files().ok();
            self.end_drain();
        }
        Ok(())
    }

    fn continue_drain(&self, margins: BTreeMap<usize, u8>) {
        tracing::warn!("the host stays drained until its machine reboots, or `restart-host --undrain`");
        self.supervisor.drain(margins);
        *self.drain.lock() = Drain::Held;
    }

    fn end_drain(&self) {
        // Without the file, the next daemon only has to ask the other hosts.
        if !self.deployment.local {
            write_atomically(&self.get_undrained_path(), &[], 0o600).ok();
        }
        *self.drain.lock() = Drain::Inactive;
        self.supervisor.undrain();
    }

    /// Call it before `layout` can start an enclave.
    pub(super) fn check_drain(&self, layout: &Layout) {
        if matches!(*self.drain.lock(), Drain::Unchecked) {
            self.resolve_drain(self.find_drain(layout));
        }
    }

    /// Takes `change_lock` itself.
    pub fn retry_drain_check(&self) {
        let is_unknown = matches!(*self.drain.lock(), Drain::Unknown);
        if let Some(layout) = self.get_layout().filter(|_| is_unknown) {
            let is_drained = self.find_drain(&layout);
            let _guard = self.change_lock.lock();
            self.resolve_drain(is_drained);
        }
    }

    fn find_drain(&self, layout: &Layout) -> Option<bool> {
        if self.has_enclaves() { Some(false) } else { self.query_own_drain(layout, &self.boot_id) }
    }

    /// Has no effect once the state is known. `is_drained` is `None` if too few hosts have answered.
    pub(super) fn resolve_drain(&self, is_drained: Option<bool>) {
        let is_first_check = match *self.drain.lock() {
            Drain::Unchecked => true,
            Drain::Unknown => false,
            _ => return,
        };
        match is_drained {
            Some(true) => self.continue_drain(BTreeMap::new()),
            Some(false) => self.end_drain(),
            None if is_first_check => {
                tracing::warn!(
                    "the host may be drained, and starts no enclave until more hosts answer, or `restart-host --undrain`"
                );
                self.supervisor.drain(BTreeMap::new());
                *self.drain.lock() = Drain::Unknown;
            }
            None => {}
        }
    }

    pub(super) fn renew_drain(&self, margins: BTreeMap<usize, u8>) -> Result<usize> {
        if self.has_enclaves() {
            self.resolve_drain(Some(false));
        }
        let mut drain = self.drain.lock();
        // The end of a lease must not end an earlier drain.
        if matches!(*drain, Drain::Inactive | Drain::Leased { .. }) {
            self.supervisor.drain(margins.clone());
            *drain = Drain::Leased { renewal: Instant::now(), margins };
        }
        self.supervisor.count_running_enclaves()
    }

    pub(super) fn hold_drain(&self) -> Result<()> {
        let margins = match &*self.drain.lock() {
            Drain::Inactive => anyhow::bail!("the drain has expired or was cancelled"),
            Drain::Leased { margins, .. } => margins.clone().into_iter().collect(),
            Drain::Unchecked | Drain::Unknown => Vec::new(),
            Drain::Held => return Ok(()),
        };
        let enclave_count = self.supervisor.count_running_enclaves()?;
        ensure!(enclave_count == 0, "{enclave_count} enclaves still run");
        self.check_slot_ports()?;
        let file = DrainFile { boot_id: self.boot_id.clone(), margins };
        let result =
            self.get_drain_paths()?.iter().try_for_each(|path| save_json_with_checksum(path, &file, 0o600));
        // Last, because the other hosts already have a record, which a daemon without any file would believe.
        let result = result.and_then(|()| remove_path(&self.get_undrained_path()));
        // One copy alone would drain the next daemon, although the command has failed.
        result.inspect_err(|_| drop(self.remove_drain_files()))?;
        self.supervisor.drain(file.margins.into_iter().collect());
        *self.drain.lock() = Drain::Held;
        tracing::info!("host drained");
        Ok(())
    }

    /// A daemon that was started from another directory does not find its predecessor's enclaves.
    fn check_slot_ports(&self) -> Result<()> {
        let Some(layout) = self.get_layout() else { return Ok(()) };
        let ip = choose_listen_address(&self.directory, &self.config)?.ip();
        for member_address in layout.iter_host_addresses(&self.config.name) {
            let has_nat = self.config.resolve_advertised_ip()?.is_some();
            let address = if has_nat { SocketAddr::new(ip, member_address.port()) } else { member_address };
            ensure!(
                TcpListener::bind(address).is_ok(),
                "another process listens at {address}, and may be a member; start the daemon from the \
                 directory of the one that started it"
            );
        }
        Ok(())
    }

    pub(super) fn cancel_drain(&self) {
        let mut drain = self.drain.lock();
        if matches!(*drain, Drain::Leased { .. }) {
            *drain = Drain::Inactive;
            self.supervisor.undrain();
            tracing::info!("drain cancelled");
        }
    }

    pub(super) fn expire_drain(&self) {
        if matches!(*self.drain.lock(), Drain::Leased { renewal, .. } if renewal.elapsed() >= LEASE_DURATION)
        {
            self.cancel_drain();
        }
    }

    /// Writes the files of a held drain again if they were deleted, and removes those of a failed one.
    pub(super) fn restore_drain_files(&self) -> Result<()> {
        if !matches!(*self.drain.lock(), Drain::Held) {
            // A write that has timed out can still leave this file.
            remove_path(&self.directory.get_host_path(&self.config.name).join(DRAIN_FILE_NAME)).ok();
            return Ok(());
        }
        // No enclave runs, so none needs a margin.
        let file = DrainFile { boot_id: self.boot_id.clone(), margins: Vec::new() };
        let mut missing_paths = self.get_drain_paths()?.into_iter().rev().filter(|path| !path.exists());
        missing_paths.try_for_each(|path| save_json_with_checksum(&path, &file, 0o600))?;
        // The previous daemon may have ended before it removed this one.
        Some(self.get_undrained_path()).filter(|path| path.exists()).map_or(Ok(()), |path| remove_path(&path))
    }

    pub(super) fn undrain_host(&self) -> Result<()> {
        self.remove_drain_files()?;
        self.end_drain();
        Ok(())
    }

    /// Refuses a restart that would cost a shard, or that the daemon would not return from.
    pub(super) fn check_restart(&self) -> Result<()> {
        ensure!(
            self.supervisor.has_independent_enclaves(),
            "this host's enclaves would exit with it, as under `up --hostile`"
        );
        self.supervisor.check_adoption()?;
        let program = &get_program_path();
        self.check_listen_addresses(
            Deployment::load(&self.directory.get_deployment_path())?.get_host(&self.config.name)?,
        )?;
        self.check_disk()?;
        self.restore_drain_files()?;
        Keyring::load_for_host(&self.directory, &self.config.name)?;
        // Every release that has this command adopts running enclaves.
        let output = query_program(program, &["restart-host", "--help"])
            .with_context(|| format!("cannot run the installed binary {}", program.display()))?;
        ensure!(output.is_some(), "the installed binary {} cannot adopt running enclaves", program.display());
        Ok(())
    }

    /// `execve` waits for every thread that is blocked in a write. A full or read-only disk is no obstacle.
    fn check_disk(&self) -> Result<()> {
        let path = self.directory.get_host_path(&self.config.name).join("write_test");
        match write_atomically(&path, &[], 0o600).and_then(|()| remove_path(&path)) {
            Err(error) if error.is::<WriteTimeout>() => Err(error),
            _ => Ok(()),
        }
    }

    /// Fails unless a daemon with `config` can listen once this one has closed its ports.
    fn check_listen_addresses(&self, config: &HostConfig) -> Result<()> {
        let get_port = |address: &String| address.rsplit_once(':')?.1.parse().ok();
        let own_ports = [
            get_port(&self.config.address),
            self.config.metrics_address.as_ref().and_then(get_port),
            self.config.relay_port,
        ];
        config.resolve_advertised_ip()?;
        let control_address = choose_listen_address(&self.directory, config)?;
        let relay_address =
            config.relay_port.map(|port| SocketAddr::new(control_address.ip(), port).to_string());
        let mut used_addresses = Vec::new();
        for address in [Some(control_address.to_string()), config.metrics_address.clone(), relay_address]
            .iter()
            .flatten()
        {
            let bind_address = |address: SocketAddr| {
                let overlaps = |other: &SocketAddr| {
                    other.port() == address.port()
                        && (other.ip() == address.ip()
                            || other.ip().is_unspecified()
                            || address.ip().is_unspecified())
                };
                ensure!(!used_addresses.iter().any(overlaps), "hosts.toml names its port twice");
                let port = if own_ports.contains(&Some(address.port())) { 0 } else { address.port() };
                Ok(TcpListener::bind((address.ip(), port)).map(|_| address)?)
            };
            let bind_any = || {
                address
                    .to_socket_addrs()?
                    .map(bind_address)
                    .reduce(Result::or)
                    .context("it has no IP address")?
            };
            let bound =
                bind_any().with_context(|| format!("the new daemon could not listen on {address}"))?;
            used_addresses.push(bound);
        }
        Ok(())
    }

    /// Replaces this process, which keeps its pid for the service manager. It returns only after a failure.
    pub(super) fn restart_daemon(&self) {
        let program = get_program_path();
        let _guard = self.change_lock.lock();
        tracing::info!(program = %program.display(), "host restarting");
        let error = Command::new(program).args(std::env::args_os().skip(1)).exec();
        tracing::error!(%error, "cannot execute the installed binary");
    }
}
