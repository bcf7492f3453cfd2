//! Chooses a host for each slot, so that the loss of one failure domain loses no array.

use std::collections::BTreeSet;

/// A host and what it can still take.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub name: String,
    pub domain: String,
    pub free_bytes: u64,
    pub free_port_count: usize,
    /// Slots that it holds, over all arrays.
    pub slot_count: usize,
}

impl Candidate {
    pub fn has_room(&self, member_bytes: u64) -> bool {
        self.free_bytes >= member_bytes && self.free_port_count > 0
    }

    pub fn charge_member(&mut self, member_bytes: u64) {
        self.free_bytes = self.free_bytes.saturating_sub(member_bytes);
        self.free_port_count = self.free_port_count.saturating_sub(1);
        self.slot_count += 1;
    }
}

/// Where a member of the array is already placed.
#[derive(Clone, Debug)]
pub(crate) struct Location {
    pub host: String,
    pub domain: String,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum PlacementError {
    #[error(
        "{slot_count} members with at most {domain_limit} per failure domain need {} domains, \
         but the eligible hosts span {domain_count}",
        slot_count.div_ceil(*domain_limit)
    )]
    TooFewDomains { slot_count: usize, domain_limit: usize, domain_count: usize },
    #[error(
        "every eligible host is in a failure domain that already holds {domain_limit} members of the array"
    )]
    DomainsFull { domain_limit: usize },
    #[error(
        "the volume does not fit in memory: a member needs {} MiB, and the eligible host with the most memory \
         left, {host}, has {} MiB after {slot_count} members",
        member_bytes.div_ceil(1 << 20), free_bytes >> 20
    )]
    OutOfMemory { member_bytes: u64, host: String, free_bytes: u64, slot_count: usize },
    #[error("the port range of host {host} is exhausted after {slot_count} members")]
    OutOfPorts { host: String, slot_count: usize },
}

pub(crate) struct Planner {
    pub candidates: Vec<Candidate>,
    /// The most members of one array in one domain.
    pub domain_limit: usize,
}

impl Planner {
    /// Returns the host of each slot of a new array.
    pub fn place_array(
        &mut self,
        slot_count: usize,
        member_bytes: u64,
    ) -> Result<Vec<String>, PlacementError> {
        let domain_count = self.candidates.iter().map(|host| &host.domain).collect::<BTreeSet<_>>().len();
        if domain_count * self.domain_limit < slot_count {
            return Err(PlacementError::TooFewDomains {
                slot_count,
                domain_limit: self.domain_limit,
                domain_count,
            });
        }
        let mut locations = Vec::new();
        for _ in 0..slot_count {
            locations.push(self.place_member(&locations, member_bytes)?);
        }
        Ok(locations.into_iter().map(|location| location.host).collect())
    }

    /// Places one more member beside `siblings`, the other members of its array.
    pub fn place_member(
        &mut self,
        siblings: &[Location],
        member_bytes: u64,
    ) -> Result<Location, PlacementError> {
        let count_in_domain =
            |host: &Candidate| siblings.iter().filter(|other| other.domain == host.domain).count();
        let count_on_host =
            |host: &Candidate| siblings.iter().filter(|other| other.host == host.name).count();
        let domain_limit = self.domain_limit;
        // Spreading an array comes before balancing load: it decides how many hosts can fail at once.
        let eligible = self.candidates.iter_mut().filter(|host| count_in_domain(host) < domain_limit);
        let host = eligible
            .min_by_key(|host| match host.has_room(member_bytes) {
                true => (false, count_on_host(host), count_in_domain(host), host.slot_count as u64),
                false => (true, 0, 0, u64::MAX - host.free_bytes),
            })
            .ok_or(PlacementError::DomainsFull { domain_limit })?;
        let (name, slot_count) = (host.name.clone(), host.slot_count);
        if host.free_bytes < member_bytes {
            let free_bytes = host.free_bytes;
            return Err(PlacementError::OutOfMemory { member_bytes, host: name, free_bytes, slot_count });
        }
        if host.free_port_count == 0 {
            return Err(PlacementError::OutOfPorts { host: name, slot_count });
        }
        host.charge_member(member_bytes);
        Ok(Location { host: name, domain: host.domain.clone() })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Creates one host per (domain index, free bytes) pair, named by its index.
    fn create_planner(hosts: impl IntoIterator<Item = (usize, u64)>) -> Planner {
        let candidates = hosts.into_iter().enumerate().map(|(index, (domain, free_bytes))| Candidate {
            name: index.to_string(),
            domain: domain.to_string(),
            free_bytes,
            free_port_count: 1000,
            slot_count: 0,
        });
        Planner { candidates: candidates.collect(), domain_limit: 3 }
    }

    #[test]
    fn four_domains_are_refused_however_many_hosts_they_have() {
        let error = create_planner((0..40).map(|index| (index % 4, 1000))).place_array(13, 1).unwrap_err();
        assert_eq!(error, PlacementError::TooFewDomains { slot_count: 13, domain_limit: 3, domain_count: 4 });
    }

    #[test]
    fn equal_hosts_get_equal_shares() {
        for (host_count, domain_count) in [(5, 5), (13, 5), (13, 13), (20, 5), (26, 13)] {
            let mut planner = create_planner((0..host_count).map(|index| (index % domain_count, 1000)));
            for _ in 0..65 {
                planner.place_array(13, 1).unwrap();
            }
            let counts = || planner.candidates.iter().map(|host| host.slot_count);
            assert!(counts().max().unwrap() - counts().min().unwrap() <= 1, "{:?}", planner.candidates);
        }
    }

    #[test]
    fn exhausted_memory_and_ports_are_told_apart() {
        let error = create_planner((0..5).map(|domain| (domain, 25))).place_array(13, 10).unwrap_err();
        assert!(matches!(error, PlacementError::OutOfMemory { free_bytes: 5, slot_count: 2, .. }), "{error}");

        let mut planner = create_planner((0..5).map(|domain| (domain, 1000)));
        planner.candidates.iter_mut().for_each(|host| host.free_port_count = 2);
        let error = planner.place_array(13, 10).unwrap_err();
        assert!(matches!(error, PlacementError::OutOfPorts { slot_count: 2, .. }), "{error}");
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn no_domain_or_host_exceeds_its_limit(hosts in prop::collection::vec((0..8usize, 0..200u64), 1..30)) {
            let mut planner = create_planner(hosts.clone());
            let mut used_bytes = vec![0; hosts.len()];
            while let Ok(names) = planner.place_array(13, 10) {
                let mut domain_counts = [0; 8];
                for index in names.iter().map(|name| name.parse::<usize>().unwrap()) {
                    domain_counts[hosts[index].0] += 1;
                    used_bytes[index] += 10;
                    prop_assert!(used_bytes[index] <= hosts[index].1);
                }
                prop_assert!(domain_counts.iter().all(|&count| count <= 3));
            }
        }
    }
}
