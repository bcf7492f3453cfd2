//! Checks that a reboot ends nothing but the hosts that a command has named.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use super::Cluster;
use crate::control::{HostReport, Request, query_hosts};
use crate::reservations::Occupant;
use crate::status::STATUS_TIMEOUT;

/// A host reads every lock and socket name of its machine.
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_LISTED_PORTS: usize = 8;

impl Cluster {
    /// Fails unless the machines of the hosts in `names` are known to serve no other volume or host.
    pub fn check_other_occupants(&self, names: &[&str]) -> Result<()> {
        let boot_ids = self.collect_boot_ids();
        // A deployment on one machine is a test, whose hosts restart without a reboot.
        if 2 * boot_ids.len() > self.deployment().hosts.len()
            && BTreeSet::from_iter(boot_ids.values()).len() == 1
        {
            return Ok(());
        }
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

    /// Returns the boot id of each host that answers, by name.
    fn collect_boot_ids(&self) -> BTreeMap<String, String> {
        let results = query_hosts(self.hosts.create_clients(|_| true), STATUS_TIMEOUT, |client| {
            let report: HostReport = client.send_request(Request::GetRecentStatus)?;
            Ok(report.boot_id.map(|boot_id| (client.host.name.clone(), boot_id)))
        });
        results.into_iter().flatten().flatten().collect()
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
