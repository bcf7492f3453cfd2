//! Chooses a host for each enclave, so that the loss of one failure domain loses no array. It does no I/O.

mod additions;
mod conversion;
mod groups;
mod rebalance;
mod spread;
mod standbys;
#[cfg(test)]
mod tests;
mod tolerance;

use std::collections::{BTreeMap, BTreeSet};

pub(crate) use additions::{AddedArrays, HostedGroup, plan_added_volume};
pub(crate) use conversion::{ConversionStep, CurrentArray, choose_conversion_step, plan_conversion};
pub use groups::DEFAULT_ENCLAVE_LIMIT;
pub(crate) use groups::{ArrayShape, GroupingPolicy, VolumePlan, plan_volume};
pub(crate) use rebalance::{PlacedEnclave, plan_rebalance};
pub(crate) use spread::plan_widest_spread;
pub(crate) use standbys::{StandbyDemand, place_standbys};
pub(crate) use tolerance::{
    DomainSizes, check_host_tolerance, check_volume_tolerance, compute_host_tolerance,
};

/// A host and what it can still take.
#[derive(Clone, Debug)]
pub(crate) struct CandidateHost {
    pub name: String,
    pub domain: String,
    pub free_bytes: u64,
    pub free_port_count: usize,
    /// The enclaves that it runs or reserves, over all groups.
    pub enclave_count: usize,
    /// The largest permitted `enclave_count`.
    pub enclave_limit: Option<usize>,
}

impl CandidateHost {
    fn check_capacity(&self, enclave_bytes: u64) -> Result<(), PlacementError> {
        let Self { free_bytes, enclave_count, .. } = *self;
        if self.is_at_enclave_limit() {
            Err(PlacementError::TooManyEnclaves { host: self.name.clone(), enclave_count })
        } else if free_bytes < enclave_bytes {
            Err(PlacementError::OutOfMemory {
                enclave_bytes,
                host: self.name.clone(),
                free_bytes,
                enclave_count,
            })
        } else if self.free_port_count == 0 {
            Err(PlacementError::OutOfPorts { host: self.name.clone(), enclave_count })
        } else {
            Ok(())
        }
    }

    fn is_at_enclave_limit(&self) -> bool {
        self.enclave_limit.is_some_and(|limit| self.enclave_count >= limit)
    }

    pub fn has_capacity(&self, enclave_bytes: u64) -> bool {
        self.check_capacity(enclave_bytes).is_ok()
    }

    pub fn charge_enclave(&mut self, enclave_bytes: u64) {
        self.free_bytes = self.free_bytes.saturating_sub(enclave_bytes);
        self.free_port_count = self.free_port_count.saturating_sub(1);
        self.enclave_count += 1;
    }

    fn get_location(&self) -> Location {
        Location { host: self.name.clone(), domain: self.domain.clone() }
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
        "the volume does not fit in memory: an enclave needs {} MiB, and the eligible host with the most memory \
         left, {host}, has {} MiB after {enclave_count} enclaves",
        enclave_bytes.div_ceil(1 << 20), free_bytes >> 20
    )]
    OutOfMemory { enclave_bytes: u64, host: String, free_bytes: u64, enclave_count: usize },
    #[error("the port range of host {host} is exhausted after {enclave_count} enclaves")]
    OutOfPorts { host: String, enclave_count: usize },
    #[error(
        "every eligible host, such as {host}, already has the limit of {enclave_count} enclaves; add a host"
    )]
    TooManyEnclaves { host: String, enclave_count: usize },
    #[error("the arrays already share enclaves in groups of another size, and a conversion divides no group")]
    AlreadyGrouped,
    #[error("an array would span only {host_count} hosts in {domain_count} failure domains")]
    TooConcentrated { host_count: usize, domain_count: usize },
    #[error(
        "members of an array would share hosts, so {} host failures could lose it, although these hosts permit a \
         placement that survives {expected}; give every host the memory, ports and enclaves for its share, run \
         `ramvault rebalance` if `ramvault status` advises it, or accept the risk with --allow-concentration",
        actual + 1
    )]
    LowHostTolerance { actual: usize, expected: usize },
}

impl PlacementError {
    /// Returns whether smaller enclaves may avoid it.
    fn depends_on_enclave_size(&self) -> bool {
        matches!(self, Self::OutOfMemory { .. } | Self::TooConcentrated { .. })
    }
}

#[derive(Clone)]
pub(crate) struct Planner {
    pub candidates: Vec<CandidateHost>,
    /// The most members of one array in one domain.
    pub domain_limit: usize,
}

impl Planner {
    /// Returns the location of each slot of a new group, whose enclaves need `enclave_bytes`, by slot. A slot takes
    /// its entry of `preferred_hosts` if that host is eligible.
    fn place_group(
        &mut self,
        enclave_bytes: &[u64],
        preferred_hosts: &[String],
        spread_tolerance: usize,
    ) -> Result<Vec<Location>, PlacementError> {
        let (slot_count, domain_limit) = (enclave_bytes.len(), self.domain_limit);
        let domain_count = self.count_domains();
        if domain_count * domain_limit < slot_count {
            return Err(PlacementError::TooFewDomains { slot_count, domain_limit, domain_count });
        }
        let (mut locations, mut siblings) = (vec![None; slot_count], Vec::new());
        for ((location, &bytes), name) in locations.iter_mut().zip(enclave_bytes).zip(preferred_hosts) {
            if let Some(host) = self.candidates.iter_mut().find(|host| host.name == *name)
                && count_in_domain(&siblings, host) < domain_limit
                && host.has_capacity(bytes)
            {
                host.charge_enclave(bytes);
                siblings.push(location.insert(host.get_location()).clone());
            }
        }
        for (location, &bytes) in locations.iter_mut().zip(enclave_bytes).filter(|(other, _)| other.is_none())
        {
            siblings.push(location.insert(self.place_enclave(&siblings, bytes)?).clone());
        }
        spread::check_spread(&siblings, &self.candidates, domain_limit, spread_tolerance)?;
        Ok(locations.into_iter().flatten().collect())
    }

    /// Places one more enclave beside `siblings`, the other members and standbys of its group.
    pub fn place_enclave(
        &mut self,
        siblings: &[Location],
        enclave_bytes: u64,
    ) -> Result<Location, PlacementError> {
        self.place_preferred_enclave(siblings, enclave_bytes, &[])
    }

    /// Like [`Self::place_enclave`]. `preferred_hosts` come before less loaded ones.
    fn place_preferred_enclave(
        &mut self,
        siblings: &[Location],
        enclave_bytes: u64,
        preferred_hosts: &[String],
    ) -> Result<Location, PlacementError> {
        let domain_limit = self.domain_limit;
        // Spreading an array comes before balancing load: it decides how many hosts can fail at once.
        let eligible =
            self.candidates.iter_mut().filter(|host| count_in_domain(siblings, host) < domain_limit);
        let host = eligible
            .min_by_key(|host| match host.has_capacity(enclave_bytes) {
                true => {
                    let spread = (count_on_host(siblings, host), count_in_domain(siblings, host));
                    (false, spread, !preferred_hosts.contains(&host.name), host.enclave_count as u64)
                }
                false => (true, (0, 0), host.is_at_enclave_limit(), u64::MAX - host.free_bytes),
            })
            .ok_or(PlacementError::DomainsFull { domain_limit })?;
        host.check_capacity(enclave_bytes)?;
        host.charge_enclave(enclave_bytes);
        Ok(host.get_location())
    }

    pub fn count_domains(&self) -> usize {
        BTreeSet::from_iter(self.candidates.iter().map(|host| &host.domain)).len()
    }
}

/// Combines the siblings that the arrays of one enclave have. In each domain, the array with the most counts.
pub(crate) fn merge_siblings(arrays: impl IntoIterator<Item = Vec<Location>>) -> Vec<Location> {
    let mut merged = BTreeMap::<String, Vec<Location>>::new();
    for mut siblings in arrays {
        siblings.sort_by(|left, right| left.domain.cmp(&right.domain));
        for locations in siblings.chunk_by(|left, right| left.domain == right.domain) {
            let largest = merged.entry(locations[0].domain.clone()).or_default();
            if locations.len() > largest.len() {
                *largest = locations.to_vec();
            }
        }
    }
    merged.into_values().flatten().collect()
}

fn count_on_host(locations: &[Location], host: &CandidateHost) -> usize {
    locations.iter().filter(|other| other.host == host.name).count()
}

fn count_in_domain(locations: &[Location], host: &CandidateHost) -> usize {
    locations.iter().filter(|other| other.domain == host.domain).count()
}
