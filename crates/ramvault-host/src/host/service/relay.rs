//! Gives the host's relay a port, and decides which members it may connect to.

use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use ramvault_relay::serve_relay_connection;
use serde::{Deserialize, Serialize};

use super::Service;
use crate::files::{load_json, save_json};
use crate::host::listener::accept_connections;
use crate::system::shut_down_listener;
use crate::{HostConfig, Layout};

/// A signer needs one.
const MAX_RELAY_CONNECTIONS: usize = 32;

#[derive(Serialize, Deserialize)]
struct SavedRelay {
    port: Option<u16>,
}

pub(super) struct RelayListener {
    /// Where the host and its enclaves listen.
    pub ip: IpAddr,
    /// Unset until the host has a port for it, and `None` if the host stops before that.
    listener: OnceLock<Option<TcpListener>>,
}

impl RelayListener {
    /// Listens at once if `config` names the port.
    pub fn new(config: &HostConfig, ip: IpAddr) -> Result<Self> {
        let listener = OnceLock::new();
        if let Some(address) = config.relay_port.map(|port| SocketAddr::new(ip, port)) {
            let socket = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
            listener.get_or_init(|| Some(socket));
        }
        Ok(Self { ip, listener })
    }

    pub fn get_port(&self) -> Option<u16> {
        Some(self.listener.get()?.as_ref()?.local_addr().ok()?.port())
    }
}

impl Service {
    /// Starts to listen once the members and standbys of `layout` have their ports, so that the relay takes none that they need.
    /// The port is saved, because the signers' `addresses.json` names it.
    pub(super) fn bind_relay(&self, layout: &Layout) {
        let member_ports: Vec<_> =
            layout.iter_host_addresses(&self.config.name).map(|address| address.port()).collect();
        if self.deployment.local || member_ports.is_empty() || self.relay.listener.get().is_some() {
            return;
        }
        let path = self.directory.get_host_path(&self.config.name).join("relay.json");
        let ports = self.config.get_port_range();
        let saved_port = load_json(&path)
            .ok()
            .and_then(|saved: SavedRelay| saved.port)
            .filter(|port| ports.as_ref().is_none_or(|ports| ports.contains(port)));
        // From the end of the range, because enclaves take its ports from the start.
        let listener = (saved_port.into_iter().chain(ports.unwrap_or(0..=0).rev()))
            .filter(|port| !member_ports.contains(port) && !self.supervisor.has_slot_at(*port))
            .find_map(|port| TcpListener::bind((self.relay.ip, port)).ok());
        if listener.is_none() {
            return tracing::warn!(
                "no port is free for the relay, so signers dial each member; widen `ports`"
            );
        }
        self.relay.listener.get_or_init(|| listener);
        let port = self.relay.get_port();
        tracing::info!(port, "relay started");
        if port != saved_port
            && let Err(error) = save_json(&path, &SavedRelay { port }, 0o600)
        {
            tracing::warn!(error = format!("{error:#}"), "cannot save the relay's port");
        }
    }

    /// Returns after `stop_relay`.
    pub fn serve_relay(self: &Arc<Self>, is_stopping: &AtomicBool) {
        let (Some(listener), service) = (self.relay.listener.wait(), Arc::clone(self)) else { return };
        accept_connections(
            listener,
            ("relay", MAX_RELAY_CONNECTIONS),
            is_stopping,
            move |stream, admission| {
                let find_member = |port| service.find_relayed_member(port);
                if let Err(error) = serve_relay_connection(&stream, find_member, || admission.admit_peer()) {
                    tracing::info!(%error, "a relay connection failed");
                }
            },
        );
    }

    pub fn stop_relay(&self) {
        self.relay.listener.get_or_init(|| None).iter().for_each(shut_down_listener);
    }

    /// The members of other hosts at this IP address count too, because without `ports` a signer cannot tell
    /// the hosts apart. So does a member that has yet to leave, which only the supervisor knows.
    fn find_relayed_member(&self, port: u16) -> Option<SocketAddr> {
        let address = SocketAddr::new(self.relay.ip, port);
        let is_member = |layout: Arc<Layout>| {
            layout.iter_members().any(|(_, member)| {
                member.address == address
                    || (member.host == self.config.name && member.address.port() == port)
            }) || layout.iter_standbys().any(|(_, standby)| standby.address == address)
        };
        (self.get_layout().is_some_and(is_member) || self.supervisor.has_slot_at(port)).then_some(address)
    }
}
