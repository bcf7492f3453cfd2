//! Checks that hosts reach each other's enclave ports, before a command starts or stops any enclave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail};

use super::HostSet;
use crate::control::{HostClient, HostReport, Request, generate_random_id, query_hosts, query_hosts_bounded};
use crate::probe::{MAX_PROBE_COUNT, Probe, ProbeFailure};
use crate::status::STATUS_TIMEOUT;
use crate::{HostConfig, Layout};

/// What each host must reach, by the name of the host that listens.
type Targets = BTreeMap<String, Vec<Probe>>;

/// By host, the hosts with which it shares an array. No others ever connect to its enclaves.
type Peers = BTreeMap<String, BTreeSet<String>>;

impl Layout {
    /// Returns the array and the host of each slot.
    pub(super) fn iter_placements(&self) -> impl Iterator<Item = (usize, &str)> {
        self.iter_members().map(|(id, member)| (id.array, member.host.as_str()))
    }
}

/// Omits the arrays that have no host of `new_slot_counts`.
fn collect_peers<'a>(
    new_slot_counts: &BTreeMap<String, usize>,
    placements: impl Iterator<Item = (usize, &'a str)>,
) -> Peers {
    let mut arrays = BTreeMap::<usize, BTreeSet<&str>>::new();
    placements.for_each(|(array, host)| _ = arrays.entry(array).or_default().insert(host));
    let mut peers = Peers::new();
    for hosts in BTreeSet::from_iter(arrays.into_values()) {
        if hosts.iter().any(|&host| new_slot_counts.contains_key(host)) {
            for &host in &hosts {
                let others = hosts.iter().filter(|&&other| other != host).map(|&other| other.to_owned());
                peers.entry(host.to_owned()).or_default().extend(others);
            }
        }
    }
    peers
}

impl HostSet {
    /// Fails unless the peers of each host of `new_slot_counts` reach the ports that it will give its new slots, and
    /// it reaches their running members. `placements` has each array with each of its present and future hosts.
    ///
    /// A host that does not answer takes no part.
    pub(super) fn check_reachability<'a>(
        &self,
        new_slot_counts: &BTreeMap<String, usize>,
        placements: impl Iterator<Item = (usize, &'a str)>,
    ) -> Result<()> {
        let peers = Arc::new(collect_peers(new_slot_counts, placements));
        let clients = self.create_clients(|host| peers.contains_key(&host.name));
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
                self.probe_targets(|host| probers.contains(&host.name), &peers, ports.into_iter().collect())
            })
            .and_then(|()| {
                probe_lasting_members(
                    members,
                    |targets| self.probe_targets(is_target, &peers, targets),
                    || list_probers_and_voters(clients.clone()).1,
                )
            });
        let closed = open_ports(BTreeMap::new());
        result.and(closed.map(drop))
    }

    fn probe_targets(
        &self,
        is_prober: impl Fn(&HostConfig) -> bool,
        peers: &Arc<Peers>,
        targets: Targets,
    ) -> Result<()> {
        let peers = peers.clone();
        let results = query_hosts_bounded(self.create_clients(is_prober), move |client| {
            probe_from_host(client, &peers[&client.host.name], &targets)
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
        let addresses = BTreeSet::from_iter(voters.map(|slot| slot.address));
        members.insert(
            name,
            addresses.into_iter().map(|address| Probe { address, probe_token: None }).collect(),
        );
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

fn probe_from_host(client: &HostClient, peers: &BTreeSet<String>, targets: &Targets) -> Result<()> {
    let others = peers.iter().filter_map(|name| targets.get_key_value(name));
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
            ports.iter().map(|&port| Probe { address: ([127, 0, 0, 1], port).into(), probe_token: None });
        Targets::from([("h0".to_owned(), probes.collect())])
    }

    #[test]
    fn only_hosts_that_share_an_array_with_a_new_slot_are_peers() {
        let placements = [(0, "a"), (0, "b"), (1, "b"), (1, "c"), (2, "c"), (2, "d")];
        let peers = collect_peers(&BTreeMap::from([("b".to_owned(), 1)]), placements.into_iter());
        let peers = peers.iter().map(|(host, peers)| format!("{host}:{}", String::from_iter(peers.clone())));
        assert_eq!(Vec::from_iter(peers), ["a:b", "b:ac", "c:b"]);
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
