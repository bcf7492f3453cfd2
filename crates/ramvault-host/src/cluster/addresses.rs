//! Keeps `addresses.json` up to date. The layout has the members' addresses, and each host reports its relay.

use anyhow::Result;
use ramvault::{Addresses, Relay};

use super::HostSet;
use crate::files::{load_json, save_json};
use crate::{ClusterDirectory, HostConfig, HostStatus, Layout};

/// Returns the relays that the hosts last reported. They are hints, so a damaged file counts as empty.
pub(super) fn load_relays(directory: &ClusterDirectory) -> Vec<Relay> {
    load_json::<Addresses>(&directory.get_addresses_path()).unwrap_or_default().relays
}

impl HostSet {
    pub fn get_addresses(&self, layout: &Layout) -> Addresses {
        Addresses { relays: self.list_relays(layout, &[]), ..layout.get_addresses() }
    }

    pub fn save_addresses(&self, layout: &Layout) -> Result<()> {
        save_json(&self.directory.get_addresses_path(), &self.get_addresses(layout), 0o644)
    }

    /// Saves the addresses if a host reports another relay than before, or if their file is missing.
    pub fn record_relays(&self, layout: &Layout, statuses: &[HostStatus]) -> Result<()> {
        let relays = self.list_relays(layout, statuses);
        let has_changed = std::mem::replace(&mut *self.relays.lock(), relays.clone()) != relays;
        // `down` deletes both files.
        let is_missing =
            self.directory.get_layout_path().exists() && !self.directory.get_addresses_path().exists();
        if has_changed || is_missing { self.save_addresses(layout) } else { Ok(()) }
    }

    /// A host without a status keeps the relay that is known.
    fn list_relays(&self, layout: &Layout, statuses: &[HostStatus]) -> Vec<Relay> {
        let (known_relays, mut relays) = (self.relays.lock(), Vec::new());
        let find_status = |host: &HostConfig| {
            statuses.iter().find(|status| status.name == host.name && status.error.is_none())
        };
        let mut hosts: Vec<_> = self.deployment.hosts.iter().map(|host| (host, find_status(host))).collect();
        // Hosts that share an IP address and have no `ports` look alike, so the certain ones take their relays first.
        hosts.sort_by_key(|(host, status)| host.relay_port.is_none() && status.is_none());
        for (host, status) in hosts {
            let Some(ip) = layout.find_host_ip(&host.name) else { continue };
            let find_known_port = || {
                let mut candidates = known_relays.iter().filter(|relay| !relays.contains(*relay));
                let relay =
                    candidates.find(|relay| **relay == host.create_relay(ip, relay.address.port()))?;
                Some(relay.address.port())
            };
            let port =
                host.relay_port.or_else(|| status.map_or_else(find_known_port, |status| status.relay_port));
            relays.extend(port.map(|port| host.create_relay(ip, port)));
        }
        relays.sort_by_key(|relay| relay.address);
        relays
    }
}
