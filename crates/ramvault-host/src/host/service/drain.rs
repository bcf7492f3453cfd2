//! Drains the host before a reboot.
//!
//! Only a running command's lease carries margins, and so only it makes a voter leave. A drain that is read from a
//! file or from other hosts only keeps enclaves from starting.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use ramvault_protocol::Lease;
use rustix::fs::{Access, access};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::Service;
use crate::control::LEASE_DURATION;
use crate::files::{load_json, remove_path, save_json_with_checksum, write_atomically};
use crate::host::listen_address::choose_listen_address;
use crate::supervisor::SocketNames;
use crate::{ClusterDirectory, Layout};

/// In memory, like the enclaves: no backup has it, no disk fault affects it, and a reboot clears it.
const DRAIN_DIRECTORY: &str = "/dev/shm";
const DRAIN_FILE_NAME: &str = "drain.json";

#[derive(Default)]
pub(super) enum Drain {
    #[default]
    Inactive,
    /// Ends when the command stops renewing it, so that an interrupted drain restores the redundancy.
    Leased(Lease<Instant>),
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
}

pub(super) fn read_boot_id() -> Result<String> {
    let path = "/proc/sys/kernel/random/boot_id";
    std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))
}

impl ClusterDirectory {
    /// Returns the file that exists while the host's drain is held.
    pub fn get_drain_path(&self, host_name: &str) -> Result<PathBuf> {
        Ok(Path::new(DRAIN_DIRECTORY).join(SocketNames::new(self, host_name)?.get_file_name(DRAIN_FILE_NAME)))
    }
}

/// The caller of each method that changes the drain holds `change_lock`.
impl Service {
    /// Any user can create a file in `DRAIN_DIRECTORY`, so its owner counts.
    fn find_drain_file(&self) -> Result<Option<PathBuf>> {
        let path = self.directory.get_drain_path(&self.config.name)?;
        Ok(path.symlink_metadata().is_ok_and(|file| file.uid() == geteuid().as_raw()).then_some(path))
    }

    fn remove_drain_file(&self) -> Result<()> {
        self.find_drain_file()?.map_or(Ok(()), |path| remove_path(&path))
    }

    fn save_drain(&self) -> Result<()> {
        if self.find_drain_file()?.is_none() {
            let file = DrainFile { boot_id: self.boot_id.clone() };
            save_json_with_checksum(&self.directory.get_drain_path(&self.config.name)?, &file, 0o600)?;
        }
        // Last, because the other hosts already have a record, which a daemon without either file would believe.
        // `resume_drain` ignores the file on a read-only disk.
        if self.get_undrained_path().exists() {
            remove_path(&self.get_undrained_path()).ok();
        }
        Ok(())
    }

    /// This empty file lets the next daemon start enclaves without asking the other hosts.
    fn get_undrained_path(&self) -> PathBuf {
        self.directory.get_host_path(&self.config.name).join("undrained")
    }

    pub(super) fn is_drained(&self) -> bool {
        !matches!(*self.drain.lock(), Drain::Inactive | Drain::Unchecked)
    }

    pub(super) fn is_drain_held(&self) -> bool {
        matches!(*self.drain.lock(), Drain::Held)
    }

    /// A held drain has none.
    pub(super) fn has_enclaves(&self) -> bool {
        self.supervisor.count_running_enclaves().is_ok_and(|count| count > 0)
    }

    pub(super) fn resume_drain(&self) -> Result<()> {
        let Some(path) = self.find_drain_file()? else {
            // A drain could not have removed the file from a read-only disk.
            if !self.deployment.local && access(self.get_undrained_path(), Access::WRITE_OK).is_err() {
                *self.drain.lock() = Drain::Unchecked;
            }
            return Ok(());
        };
        // A damaged file may be from this boot.
        let is_of_other_boot = load_json(&path).is_ok_and(|file: DrainFile| file.boot_id != self.boot_id);
        if is_of_other_boot || self.has_enclaves() {
            self.remove_drain_file().ok();
            self.end_drain();
        } else {
            self.continue_drain();
        }
        Ok(())
    }

    fn continue_drain(&self) {
        tracing::warn!("the host stays drained until its machine reboots, or `restart-host --undrain`");
        self.supervisor.drain(BTreeMap::new());
        *self.drain.lock() = Drain::Held;
        self.refresh_occupancy();
    }

    fn end_drain(&self) {
        // Without the file, the next daemon only has to ask the other hosts.
        if !self.deployment.local {
            write_atomically(&self.get_undrained_path(), &[], 0o600).ok();
            // Release 0.3.0 wrote this copy, and would obey it after a rollback.
            remove_path(&self.get_undrained_path().with_file_name(DRAIN_FILE_NAME)).ok();
        }
        *self.drain.lock() = Drain::Inactive;
        self.refresh_occupancy();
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
            Some(true) => self.continue_drain(),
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
        // Before any member leaves.
        access(DRAIN_DIRECTORY, Access::WRITE_OK)
            .with_context(|| format!("cannot save a drain in {DRAIN_DIRECTORY}"))?;
        if self.has_enclaves() {
            self.resolve_drain(Some(false));
        }
        let mut drain = self.drain.lock();
        // The end of a lease must not end an earlier drain.
        if matches!(*drain, Drain::Inactive | Drain::Leased(_)) {
            self.supervisor.drain(margins);
            *drain = Drain::Leased(Lease::new(Instant::now(), LEASE_DURATION));
        }
        self.supervisor.count_running_enclaves()
    }

    pub(super) fn hold_drain(&self) -> Result<()> {
        match *self.drain.lock() {
            Drain::Inactive => anyhow::bail!("the drain has expired or was cancelled"),
            Drain::Leased(_) | Drain::Unchecked | Drain::Unknown => {}
            Drain::Held => return Ok(()),
        }
        let enclave_count = self.supervisor.count_running_enclaves()?;
        ensure!(enclave_count == 0, "{enclave_count} enclaves still run");
        self.check_slot_ports()?;
        // A file that a failed write has left would drain the next daemon, although the command has failed.
        self.save_drain().inspect_err(|_| drop(self.remove_drain_file()))?;
        self.continue_drain();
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
        if matches!(*drain, Drain::Leased(_)) {
            *drain = Drain::Inactive;
            self.supervisor.undrain();
            tracing::info!("drain cancelled");
        }
    }

    pub(super) fn expire_drain(&self) {
        if matches!(*self.drain.lock(), Drain::Leased(lease) if !lease.is_valid(Instant::now())) {
            self.cancel_drain();
        }
    }

    /// Writes the file of a held drain again if it was deleted, and removes one that a timed-out write has left.
    pub(super) fn restore_drain_file(&self) -> Result<()> {
        if self.is_drain_held() { self.save_drain() } else { self.remove_drain_file() }
    }

    pub(super) fn undrain_host(&self) -> Result<()> {
        self.remove_drain_file()?;
        self.end_drain();
        Ok(())
    }
}
