//! Chooses the hosts of the groups' standbys (`journal/zones.md`).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::{CandidateHost, Location, PlacementError, Planner, count_in_domain, count_on_host};
use crate::StandbyPolicy;

/// What one group has, and what one more standby of it needs.
#[derive(Clone, Default)]
pub(crate) struct StandbyDemand {
    pub enclave_bytes: u64,
    pub domain_limit: usize,
    /// Where the layout has each slot.
    pub slots: Vec<Location>,
    /// What counts toward `domain_limit`: the members, and the standbys that are not domain-local.
    pub siblings: Vec<Location>,
    /// Each with whether it is domain-local.
    pub free_standbys: Vec<(Location, bool)>,
    /// Among equal hosts, these get the standbys, so that a command changes few hosts.
    pub previous_hosts: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PlacedStandby {
    /// The index of its [`StandbyDemand`].
    pub group: usize,
    pub host: String,
    pub is_domain_local: bool,
}

#[derive(Default)]
pub(crate) struct StandbyPlan {
    pub standbys: Vec<PlacedStandby>,
    /// Whether a group would have more of those that it needs if the hosts ran more enclaves.
    pub is_incomplete: bool,
}

impl StandbyDemand {
    /// Returns the hosts whose death would leave a slot without a standby.
    fn list_uncovered_hosts(&self) -> Vec<&Location> {
        let hosts = BTreeMap::from_iter(self.slots.iter().map(|slot| (&slot.host, slot)));
        let is_uncovered = |slot: &&Location| {
            let usable = self.free_standbys.iter().filter(|(standby, is_domain_local)| {
                standby.host != slot.host && (!is_domain_local || standby.domain == slot.domain)
            });
            usable.count() < self.slots.iter().filter(|other| other.host == slot.host).count()
        };
        hosts.into_values().filter(is_uncovered).collect()
    }

    /// Takes the host that helps the most uncovered hosts, if those are at least `min_covered_count`.
    fn place_domain_local(&self, planner: &mut Planner, min_covered_count: usize) -> Option<Location> {
        let uncovered = self.list_uncovered_hosts();
        let standbys = Vec::from_iter(self.free_standbys.iter().map(|(standby, _)| standby.clone()));
        let can_serve =
            |host: &CandidateHost, slot: &Location| slot.domain == host.domain && slot.host != host.name;
        let count_covered =
            |host: &CandidateHost| uncovered.iter().filter(|slot| can_serve(host, slot)).count();
        let eligible = planner.candidates.iter_mut().filter(|host| {
            host.has_capacity(self.enclave_bytes)
                && self.slots.iter().any(|slot| can_serve(host, slot))
                && count_covered(host) >= min_covered_count
        });
        let host = eligible.min_by_key(|host| {
            (
                Reverse(count_covered(host)),
                count_in_domain(&standbys, host),
                count_on_host(&self.slots, host) + count_on_host(&standbys, host),
                !self.previous_hosts.contains(&host.name),
                host.enclave_count,
            )
        })?;
        host.charge_enclave(self.enclave_bytes);
        Some(host.get_location())
    }
}

/// Adds one standby per group and round, the last group's first, until each has `count` free ones.
///
/// With `is_zonal`, a group whose domains are full gets domain-local ones. Each covers only one domain, so at the
/// default `count` the rounds continue while a host is uncovered.
pub(crate) fn place_standbys(
    mut planner: Planner,
    mut demands: Vec<StandbyDemand>,
    count: u8,
    is_zonal: bool,
) -> StandbyPlan {
    let mut plan = StandbyPlan::default();
    let is_extended = is_zonal && count == StandbyPolicy::MAX_COUNT;
    let extra_count = demands.iter().map(|demand| demand.slots.len()).max().filter(|_| is_extended);
    for round in 0..usize::from(count) + extra_count.unwrap_or(0) {
        let is_extra = round >= usize::from(count);
        for (group, demand) in demands.iter_mut().enumerate().rev() {
            if demand.free_standbys.len() > round {
                continue;
            }
            planner.domain_limit = demand.domain_limit;
            let result = (!is_extra).then(|| {
                planner.place_preferred_enclave(
                    &demand.siblings,
                    demand.enclave_bytes,
                    &demand.previous_hosts,
                )
            });
            let standby = match result {
                Some(Ok(location)) => {
                    demand.siblings.push(location.clone());
                    Some((location, false))
                }
                _ if is_zonal => {
                    demand.place_domain_local(&mut planner, is_extra.into()).map(|location| (location, true))
                }
                result => {
                    plan.is_incomplete |= matches!(result, Some(Err(PlacementError::TooManyEnclaves { .. })));
                    None
                }
            };
            if let Some((location, is_domain_local)) = standby {
                plan.standbys.push(PlacedStandby { group, host: location.host.clone(), is_domain_local });
                demand.free_standbys.push((location, is_domain_local));
            }
        }
    }
    plan.is_incomplete |= is_zonal && demands.iter().any(|demand| !demand.list_uncovered_hosts().is_empty());
    plan
}
