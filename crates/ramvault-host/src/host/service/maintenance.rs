//! Restarts the host's daemon, while its enclaves keep running.

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::Service;
use crate::control::Keyring;
use crate::files::{WriteTimeout, remove_path, write_atomically};
use crate::host::listen_address::choose_listen_address;
use crate::system::query_program;
use crate::{Deployment, HostConfig};

/// Returns the name under which this process was started, which now leads to the installed binary.
fn get_program_path() -> PathBuf {
    std::env::args_os().next().unwrap_or_default().into()
}

impl Service {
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
        self.restore_drain_file()?;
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
        let own_ports =
            [get_port(&self.config.address), self.config.metrics_address.as_ref().and_then(get_port)];
        config.resolve_advertised_ip()?;
        let control_address = choose_listen_address(&self.directory, config)?;
        let mut used_addresses = Vec::new();
        for address in [Some(control_address.to_string()), config.metrics_address.clone()].iter().flatten() {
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
