//! Checks that a reboot ends nothing but the hosts that a command has named.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use super::Cluster;
use crate::control::{Request, query_hosts};
use crate::reservations::Occupant;

/// A host reads every lock and socket name of its machine.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_LISTED_PORTS: usize = 8;

impl Cluster {
    /// Fails unless the machines of the hosts in `names` are known to serve no other volume or host.
    pub fn check_other_occupants(&self, names: &[&str]) -> Result<()> {
        let status = self.get_status();
        // The hosts of a test restart without a reboot.
        if self.deployment().local || status.is_test_deployment() {
            return Ok(());
        }
        let boot_ids = BTreeMap::from_iter(
            status.hosts.iter().filter_map(|host| Some((&host.name, host.boot_id.as_ref()?))),
        );
        let clients = self.hosts.create_clients(|host| names.contains(&host.name.as_str()));
        let results = query_hosts(clients, LISTING_TIMEOUT, |client| {
            let occupants: BTreeSet<Occupant> = client.send_request(Request::ListOtherOccupants)?;
            Ok((client.host.name.clone(), occupants))
        });
        let listings: BTreeMap<_, _> = results.into_iter().collect::<Result<_>>().context(
            "cannot tell whether the machine serves another volume; that needs a running daemon of this release",
        )?;
        for (name, occupants) in &listings {
            // A host does not list itself, so what another named host of the machine omits is that host's own.
            let is_named = |occupant: &Occupant| {
                let has_same_machine =
                    |other| boot_ids.get(name).is_some_and(|id| boot_ids.get(other) == Some(id));
                listings.iter().any(|(other, listing)| has_same_machine(other) && !listing.contains(occupant))
            };
            let others = Vec::from_iter(occupants.iter().filter(|occupant| !is_named(occupant)));
            if !others.is_empty() {
                bail!(
                    "the machine of host {name} also serves another volume or host{}; drain that one too",
                    format_ports(&others)
                );
            }
        }
        Ok(())
    }
}

fn format_ports(occupants: &[&Occupant]) -> String {
    let ports = occupants.iter().filter_map(|occupant| match occupant {
        Occupant::Enclave { port, .. } => Some(port.to_string()),
        Occupant::Host { .. } => None,
    });
    let ports = Vec::from_iter(ports.take(MAX_LISTED_PORTS));
    if ports.is_empty() { String::new() } else { format!(", with enclaves at ports {}", ports.join(", ")) }
}
