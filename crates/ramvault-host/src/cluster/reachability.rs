//! Checks that hosts reach each other's enclave ports, before a command starts or stops any enclave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail};

use super::HostSet;
use crate::HostConfig;
use crate::control::{HostClient, HostReport, REQUEST_TIMEOUT, Request, generate_random_id, query_hosts};
use crate::probe::{MAX_PROBE_COUNT, Probe, ProbeFailure};
use crate::status::STATUS_TIMEOUT;

/// What each host must reach, by the name of the host that listens.
type Targets = BTreeMap<String, Vec<Probe>>;

impl HostSet {
    /// Fails unless the hosts of `new_slot_counts` and those of `peer_names` reach the ports that the former will
    /// give their new slots, and the former reach the running members of the latter.
    ///
    /// A host that does not answer takes no part.
    pub(super) fn check_reachability(
        &self,
        new_slot_counts: &BTreeMap<String, usize>,
        peer_names: &BTreeSet<&str>,
    ) -> Result<()> {
        let clients = self.create_clients(|host| {
            new_slot_counts.contains_key(&host.name) || peer_names.contains(host.name.as_str())
        });
        if clients.len() < 2 {
            return Ok(());
        }
        let (probers, members) = list_probers_and_voters(clients.clone());
        let is_target =
            |host: &HostConfig| probers.contains(&host.name) && new_slot_counts.contains_key(&host.name);
        let check_id = generate_random_id();
        let open_ports = |counts: BTreeMap<String, usize>| {
            self.run_on_hosts(is_target, move |client| {
                let count = counts.get(&client.host.name).copied().unwrap_or(0);
                Ok((
                    client.host.name.clone(),
                    client.send_request(Request::OpenProbePorts { check_id, count })?,
                ))
            })
        };
        let result = open_ports(new_slot_counts.clone())
            .and_then(|ports| {
                self.probe_targets(|host| probers.contains(&host.name), ports.into_iter().collect())
            })
            .and_then(|()| {
                probe_lasting_members(
                    members,
                    |targets| self.probe_targets(is_target, targets),
                    || list_probers_and_voters(clients.clone()).1,
                )
            });
        let closed = open_ports(BTreeMap::new());
        result.and(closed.map(drop))
    }

    fn probe_targets(&self, is_prober: impl Fn(&HostConfig) -> bool, targets: Targets) -> Result<()> {
        let targets = Arc::new(targets);
        let results = query_hosts(self.create_clients(is_prober), REQUEST_TIMEOUT, move |client| {
            probe_from_host(client, &targets)
        });
        let failures: Vec<_> = results.into_iter().filter_map(Result::err).collect();
        let Some(first) = failures.first() else { return Ok(()) };
        let others = match failures.len() - 1 {
            0 => String::new(),
            count => format!(", and {count} more of the hosts failed the check too"),
        };
        bail!(
            "{first:#}{others}. Nothing was changed. Open `ports` in the firewalls, or set `advertised_address` \
             for a host behind NAT"
        )
    }
}

fn list_probers_and_voters(clients: Vec<HostClient>) -> (BTreeSet<String>, Targets) {
    let reports = query_hosts(clients, STATUS_TIMEOUT, |client| {
        let report: HostReport = client.send_request(Request::GetStatus { known_generation: u64::MAX })?;
        Ok((client.host.name.clone(), report))
    });
    let (mut probers, mut members) = (BTreeSet::new(), Targets::new());
    for (name, report) in reports.into_iter().flatten() {
        probers.insert(name.clone());
        let voters = report.slots.iter().filter(|slot| slot.is_voter());
        members.insert(name, voters.map(|slot| Probe { address: slot.address, greeting: None }).collect());
    }
    (probers, members)
}

/// A member that exits meanwhile, as for another command's move, is no sign of a firewall.
fn probe_lasting_members(
    mut members: Targets,
    probe_targets: impl Fn(Targets) -> Result<()>,
    list_members: impl Fn() -> Targets,
) -> Result<()> {
    let count_probes = |targets: &Targets| targets.values().flatten().count();
    while let Err(error) = probe_targets(members.clone()) {
        let probe_count = count_probes(&members);
        for (name, current) in list_members() {
            if let Some(probes) = members.get_mut(&name) {
                probes.retain(|probe| current.iter().any(|other| other.address == probe.address));
            }
        }
        if count_probes(&members) == probe_count {
            return Err(error);
        }
    }
    Ok(())
}

fn probe_from_host(client: &HostClient, targets: &Targets) -> Result<()> {
    let others = targets.iter().filter(|(name, _)| **name != client.host.name);
    let probes: Vec<_> =
        others.flat_map(|(name, probes)| probes.iter().map(move |probe| (name, *probe))).collect();
    for batch in probes.chunks(MAX_PROBE_COUNT) {
        let request = Request::ProbeAddresses { probes: batch.iter().map(|(_, probe)| *probe).collect() };
        let results: Vec<Result<(), ProbeFailure>> = client.send_request(request)?;
        if let Some(((name, probe), Err(failure))) =
            batch.iter().zip(results).find(|(_, result)| result.is_err())
        {
            bail!("host {} cannot reach host {name} at {}: {failure}", client.host.name, probe.address);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_targets(ports: &[u16]) -> Targets {
        let probes =
            ports.iter().map(|&port| Probe { address: ([127, 0, 0, 1], port).into(), greeting: None });
        Targets::from([("h0".to_owned(), probes.collect())])
    }

    #[test]
    fn a_refused_probe_fails_the_check_unless_its_member_has_exited() {
        let refuse_port_2 = |targets: Targets| {
            anyhow::ensure!(targets["h0"].iter().all(|probe| probe.address.port() != 2), "refused");
            Ok(())
        };
        let is_passed = |current: Targets| {
            probe_lasting_members(create_targets(&[1, 2]), refuse_port_2, || current.clone()).is_ok()
        };
        assert!(is_passed(create_targets(&[1])));
        assert!(!is_passed(create_targets(&[2])));
        assert!(!is_passed(Targets::new()), "a silent host shows no exit");
    }
}
