//! Drains the host before a reboot, and restarts its daemon.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::Service;
use crate::Deployment;
use crate::control::LEASE_DURATION;
use crate::files::{load_json, remove_path, save_json};
use crate::system::query_program;

#[derive(Default)]
pub(super) enum Drain {
    #[default]
    Inactive,
    /// Ends when the command stops renewing it, so that an interrupted drain restores the redundancy.
    Leased { renewal: Instant, margins: BTreeMap<usize, u8> },
    /// An operator may have been told that the machine can reboot.
    Held,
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

fn read_boot_id() -> Result<String> {
    let path = "/proc/sys/kernel/random/boot_id";
    std::fs::read_to_string(path).with_context(|| format!("cannot read {path}"))
}

/// The caller of each method that changes the drain holds `change_lock`.
impl Service {
    fn get_drain_path(&self) -> PathBuf {
        self.directory.get_host_path(&self.config.name).join("drain.json")
    }

    pub(super) fn is_drained(&self) -> bool {
        !matches!(*self.drain.lock(), Drain::Inactive)
    }

    pub(super) fn resume_drain(&self) -> Result<()> {
        let path = self.get_drain_path();
        if !path.exists() {
            return Ok(());
        }
        // A damaged file may be from this boot.
        let boot_id = read_boot_id()?;
        let file = load_json(&path).unwrap_or(DrainFile { boot_id: boot_id.clone(), margins: Vec::new() });
        if file.boot_id == boot_id {
            tracing::warn!("the host stays drained until its machine reboots, or `restart-host --undrain`");
            self.supervisor.drain(file.margins.into_iter().collect());
            *self.drain.lock() = Drain::Held;
        }
        Ok(())
    }

    pub(super) fn renew_drain(&self, margins: BTreeMap<usize, u8>) -> Result<usize> {
        let mut drain = self.drain.lock();
        if !matches!(*drain, Drain::Held) {
            self.supervisor.drain(margins.clone());
            *drain = Drain::Leased { renewal: Instant::now(), margins };
        }
        self.supervisor.count_running_enclaves()
    }

    pub(super) fn hold_drain(&self) -> Result<()> {
        let margins = match &*self.drain.lock() {
            Drain::Inactive => anyhow::bail!("the drain has expired or was cancelled"),
            Drain::Leased { margins, .. } => margins.clone().into_iter().collect(),
            Drain::Held => return Ok(()),
        };
        let enclave_count = self.supervisor.count_running_enclaves()?;
        ensure!(enclave_count == 0, "{enclave_count} enclaves still run");
        self.check_slot_ports()?;
        save_json(&self.get_drain_path(), &DrainFile { boot_id: read_boot_id()?, margins }, 0o600)?;
        *self.drain.lock() = Drain::Held;
        tracing::info!("host drained");
        Ok(())
    }

    /// A daemon that was started from another directory does not find its predecessor's enclaves.
    fn check_slot_ports(&self) -> Result<()> {
        let (Some(layout), ip) = (self.get_layout(), self.config.resolve_address(None)?.ip()) else {
            return Ok(());
        };
        for id in layout.get_host_slots(&self.config.name) {
            let member_address = layout.get_member(id).address;
            let has_nat = self.config.resolve_advertised_ip()?.is_some();
            let address = if has_nat { SocketAddr::new(ip, member_address.port()) } else { member_address };
            ensure!(
                TcpListener::bind(address).is_ok(),
                "another process listens at {address}, and may be the member of {id}; start the daemon from the \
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

    pub(super) fn undrain_host(&self) -> Result<()> {
        remove_path(&self.get_drain_path())?;
        *self.drain.lock() = Drain::Inactive;
        self.supervisor.undrain();
        Ok(())
    }

    /// Refuses a restart that would cost a shard, or that the daemon would not return from.
    pub(super) fn check_restart(&self) -> Result<()> {
        ensure!(
            self.supervisor.has_independent_enclaves(),
            "this host's enclaves would exit with it, as under `up --hostile`"
        );
        let program = &get_program_path();
        Deployment::load(&self.directory.get_deployment_path())?.get_host(&self.config.name)?;
        // Every release that has this command adopts running enclaves.
        let output = query_program(program, &["restart-host", "--help"])
            .with_context(|| format!("cannot run the installed binary {}", program.display()))?;
        ensure!(output.is_some(), "the installed binary {} cannot adopt running enclaves", program.display());
        if let Some(member) = self.supervisor.get_statuses().iter().find(|member| member.is_legacy) {
            anyhow::bail!(
                "{} runs release 0.1.0, which exits with its host; `upgrade` it first",
                member.get_id()
            );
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
