//! Chooses the enclave moves that spread concentrated arrays, and then even out the hosts' planned memory.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::{CandidateHost, DomainSizes, compute_host_tolerance};

#[derive(Clone, Debug)]
pub(crate) struct PlacedEnclave {
    /// The index of its host among the candidates.
    pub host: usize,
    pub bytes: u64,
    pub arrays: Vec<usize>,
}

/// The placement after the moves so far. A source's capacity is not credited, because arrays move concurrently.
#[derive(Clone)]
struct Rebalance {
    hosts: Vec<CandidateHost>,
    enclaves: Vec<PlacedEnclave>,
    /// By host, the index of its domain.
    host_domains: Vec<usize>,
    /// By array and host.
    host_counts: Vec<Vec<u8>>,
    /// By array and domain.
    domain_counts: Vec<Vec<u8>>,
    /// By host.
    loads: Vec<u64>,
    /// By enclave.
    is_moved: Vec<bool>,
    moves: Vec<(usize, usize)>,
    /// Those whose largest domain a move has made larger.
    enlarged_arrays: BTreeSet<usize>,
}

/// Returns the indexes of each moved enclave and of its new host, in an order that overfills no domain. `hosts` have
/// been charged for `enclaves`, and `domain_limits` is indexed by array. No move concentrates an array on a host, and
/// no enclave moves twice.
pub(crate) fn plan_rebalance(
    hosts: Vec<CandidateHost>,
    enclaves: Vec<PlacedEnclave>,
    domain_limits: &[usize],
) -> Vec<(usize, usize)> {
    let domains = Vec::from_iter(BTreeSet::from_iter(hosts.iter().map(|host| &host.domain)));
    let mut rebalance = Rebalance {
        host_domains: hosts.iter().map(|host| domains.partition_point(|name| **name < host.domain)).collect(),
        host_counts: vec![vec![0; hosts.len()]; domain_limits.len()],
        domain_counts: vec![vec![0; domains.len()]; domain_limits.len()],
        loads: vec![0; hosts.len()],
        is_moved: vec![false; enclaves.len()],
        moves: Vec::new(),
        enlarged_arrays: BTreeSet::new(),
        hosts,
        enclaves,
    };
    (0..rebalance.enclaves.len()).for_each(|index| rebalance.count_enclave(index));
    let mut widest = rebalance.clone();
    widest.spread_arrays(domain_limits, true);
    // A larger domain raises the margin of planned work, so the array must then survive one more host failure.
    let has_gained = |&array: &usize| {
        let compute_tolerance =
            |plan: &Rebalance| compute_host_tolerance(plan.iter_hosts(array), domain_limits[array]);
        compute_tolerance(&widest) > compute_tolerance(&rebalance)
    };
    match widest.enlarged_arrays.iter().all(has_gained) {
        true => rebalance = widest,
        false => rebalance.spread_arrays(domain_limits, false),
    }
    rebalance.balance_loads();
    rebalance.moves
}

impl Rebalance {
    /// Returns the host of each member of `array`.
    fn iter_hosts(&self, array: usize) -> impl Iterator<Item = usize> {
        (self.host_counts[array].iter().enumerate()).flat_map(|(host, &count)| (0..count).map(move |_| host))
    }

    fn count_largest_domain(&self, array: usize) -> usize {
        self.domain_counts[array].iter().copied().max().map_or(0, usize::from)
    }

    fn count_enclave(&mut self, index: usize) {
        let PlacedEnclave { host, bytes, ref arrays } = self.enclaves[index];
        self.loads[host] += bytes;
        for &array in arrays {
            self.host_counts[array][host] += 1;
            self.domain_counts[array][self.host_domains[host]] += 1;
        }
    }

    fn move_enclave(&mut self, index: usize, target: usize) {
        let PlacedEnclave { host, bytes, ref arrays } = self.enclaves[index];
        self.loads[host] -= bytes;
        for &array in arrays {
            let largest_count = self.count_largest_domain(array);
            self.host_counts[array][host] -= 1;
            self.domain_counts[array][self.host_domains[host]] -= 1;
            if usize::from(self.domain_counts[array][self.host_domains[target]]) == largest_count {
                self.enlarged_arrays.insert(array);
            }
        }
        (self.enclaves[index].host, self.is_moved[index]) = (target, true);
        self.count_enclave(index);
        self.hosts[target].charge_enclave(bytes);
        self.moves.push((index, target));
    }

    /// Returns whether `target` can take `enclave`, and has fewer members of each of its arrays than its host.
    fn can_move(
        &self,
        enclave: &PlacedEnclave,
        target: usize,
        get_domain_limit: impl Fn(usize) -> usize,
    ) -> bool {
        let (source, domain) = (enclave.host, self.host_domains[target]);
        let keeps_spread = |&array: &usize| {
            self.host_counts[array][target] < self.host_counts[array][source]
                && (domain == self.host_domains[source]
                    || usize::from(self.domain_counts[array][domain]) < get_domain_limit(array))
        };
        self.hosts[target].has_capacity(enclave.bytes) && enclave.arrays.iter().all(keeps_spread)
    }

    /// Moves members of each array that survives fewer host failures than the hosts permit, from its fullest hosts first.
    fn spread_arrays(&mut self, domain_limits: &[usize], may_enlarge_domain: bool) {
        let sizes = DomainSizes::from_candidates(&self.hosts);
        let is_concentrated = |plan: &Self, array: usize| {
            let expected =
                sizes.compute_max_host_tolerance(plan.iter_hosts(array).count(), domain_limits[array]);
            compute_host_tolerance(plan.iter_hosts(array), domain_limits[array]) < expected
        };
        let max_count = self.host_counts.iter().flatten().copied().max().unwrap_or(0);
        for count in (2..=max_count).rev() {
            for index in 0..self.enclaves.len() {
                let enclave = &self.enclaves[index];
                let Some(&array) = enclave.arrays.iter().find(|&&array| {
                    let counts = &self.host_counts[array];
                    !self.is_moved[index] && counts[enclave.host] >= count && is_concentrated(self, array)
                }) else {
                    continue;
                };
                let (counts, source_domain) = (&self.host_counts[array], self.host_domains[enclave.host]);
                let get_domain_limit = |array: usize| match may_enlarge_domain {
                    true => domain_limits[array],
                    false => self.count_largest_domain(array),
                };
                let targets = (0..self.hosts.len()).filter(|&target| {
                    counts[target] + 1 < counts[enclave.host]
                        && self.can_move(enclave, target, get_domain_limit)
                });
                let target = targets.min_by_key(|&target| {
                    let domain = self.host_domains[target];
                    let sibling_count = self.domain_counts[array][domain] - u8::from(domain == source_domain);
                    (counts[target], sibling_count, self.loads[target])
                });
                target.into_iter().for_each(|target| self.move_enclave(index, target));
            }
        }
    }

    /// Each move is the one that most lowers the sum of the squares of the hosts' loads. None makes an array's largest
    /// domain larger, and no host both gives and takes.
    fn balance_loads(&mut self) {
        let (mut sources, mut targets) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let domain_limits =
                Vec::from_iter((0..self.domain_counts.len()).map(|array| self.count_largest_domain(array)));
            let loads = &self.loads;
            let is_permitted = |enclave: &PlacedEnclave, target: usize| {
                loads[target] + enclave.bytes < loads[enclave.host]
                    && !sources.contains(&target)
                    && self.can_move(enclave, target, |array| domain_limits[array])
            };
            let mut by_load = Vec::from_iter(0..self.hosts.len());
            by_load.sort_by_key(|&host| loads[host]);
            let movable = (self.enclaves.iter().enumerate())
                .filter(|(index, enclave)| !self.is_moved[*index] && !targets.contains(&enclave.host));
            let options = movable.filter_map(|(index, enclave)| {
                let target = *by_load.iter().find(|&&target| is_permitted(enclave, target))?;
                let gain = u128::from(enclave.bytes)
                    * u128::from(loads[enclave.host] - loads[target] - enclave.bytes);
                Some((Reverse(gain), enclave.bytes, index, target))
            });
            let Some((_, _, index, target)) = options.min() else { return };
            sources.insert(self.enclaves[index].host);
            targets.insert(target);
            self.move_enclave(index, target);
        }
    }
}
