//! Chooses the enclave moves that even out the hosts' planned memory.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::CandidateHost;

#[derive(Clone, Debug)]
pub(crate) struct PlacedEnclave {
    /// The index of its host among the candidates.
    pub host: usize,
    pub bytes: u64,
    pub arrays: Vec<usize>,
}

/// Returns the indexes of each moved enclave and of its new host, in an order that overfills no domain. `hosts` have
/// been charged for `enclaves`.
///
/// Each move is the one that most lowers the sum of the squares of the hosts' loads. None makes an array's largest
/// domain larger, or concentrates it on a host. No host both gives and takes, so no enclave moves twice.
pub(crate) fn plan_rebalance(
    mut hosts: Vec<CandidateHost>,
    mut enclaves: Vec<PlacedEnclave>,
) -> Vec<(usize, usize)> {
    let domains = Vec::from_iter(BTreeSet::from_iter(hosts.iter().map(|host| host.domain.clone())));
    let host_domains =
        Vec::from_iter(hosts.iter().map(|host| domains.partition_point(|name| *name < host.domain)));
    let array_count = enclaves.iter().flat_map(|enclave| &enclave.arrays).max().map_or(0, |array| array + 1);
    let mut host_counts = vec![vec![0u8; hosts.len()]; array_count];
    let mut domain_counts = vec![vec![0u8; domains.len()]; array_count];
    let mut loads = vec![0; hosts.len()];
    for PlacedEnclave { host, bytes, arrays } in &enclaves {
        loads[*host] += bytes;
        for &array in arrays {
            host_counts[array][*host] += 1;
            domain_counts[array][host_domains[*host]] += 1;
        }
    }
    let (mut sources, mut targets, mut moves) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
    loop {
        let domain_limits =
            Vec::from_iter(domain_counts.iter().map(|counts| counts.iter().copied().max().unwrap_or(0)));
        let is_permitted = |enclave: &PlacedEnclave, target: usize| {
            let (source, domain) = (enclave.host, host_domains[target]);
            let keeps_spread = |&array: &usize| {
                host_counts[array][target] < host_counts[array][source]
                    && (domain == host_domains[source] || domain_counts[array][domain] < domain_limits[array])
            };
            loads[target] + enclave.bytes < loads[source]
                && !sources.contains(&target)
                && hosts[target].has_capacity(enclave.bytes)
                && enclave.arrays.iter().all(keeps_spread)
        };
        let mut by_load = Vec::from_iter(0..hosts.len());
        by_load.sort_by_key(|&host| loads[host]);
        let movable = enclaves.iter().enumerate().filter(|(_, enclave)| !targets.contains(&enclave.host));
        let options = movable.filter_map(|(index, enclave)| {
            let target = *by_load.iter().find(|&&target| is_permitted(enclave, target))?;
            let gain =
                u128::from(enclave.bytes) * u128::from(loads[enclave.host] - loads[target] - enclave.bytes);
            Some((Reverse(gain), enclave.bytes, index, target))
        });
        let Some((_, bytes, index, target)) = options.min() else { return moves };
        let source = std::mem::replace(&mut enclaves[index].host, target);
        (loads[source], loads[target]) = (loads[source] - bytes, loads[target] + bytes);
        for &array in &enclaves[index].arrays {
            host_counts[array][source] -= 1;
            host_counts[array][target] += 1;
            domain_counts[array][host_domains[source]] -= 1;
            domain_counts[array][host_domains[target]] += 1;
        }
        hosts[target].charge_enclave(bytes);
        sources.insert(source);
        targets.insert(target);
        moves.push((index, target));
    }
}
