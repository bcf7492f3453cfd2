//! How many hosts an array can lose at once, and how many the fleet would permit.

use std::collections::BTreeMap;

use super::groups::GroupPlan;
use super::{ArrayShape, CandidateHost, PlacementError};

/// Returns how many hosts, whichever they are, hold at most `loss_tolerance` members together. `hosts` has one entry
/// per member.
pub(crate) fn compute_host_tolerance<H: Ord>(
    hosts: impl IntoIterator<Item = H>,
    loss_tolerance: usize,
) -> usize {
    count_tolerated_hosts(count_occurrences(hosts), loss_tolerance)
}

fn count_occurrences<T: Ord>(values: impl IntoIterator<Item = T>) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    values.into_iter().for_each(|value| *counts.entry(value).or_default() += 1);
    counts.into_values().collect()
}

/// `member_counts` is indexed by host.
fn count_tolerated_hosts(mut member_counts: Vec<usize>, loss_tolerance: usize) -> usize {
    member_counts.sort_unstable_by(|left, right| right.cmp(left));
    let totals = member_counts.iter().scan(0, |total, count| {
        *total += count;
        Some(*total)
    });
    totals.take_while(|&total| total <= loss_tolerance).count()
}

/// The number of hosts in each failure domain.
pub(crate) struct DomainSizes(Vec<usize>);

impl DomainSizes {
    /// `domains` has one entry per host.
    pub fn new<'a>(domains: impl IntoIterator<Item = &'a String>) -> Self {
        Self(count_occurrences(domains))
    }

    pub(super) fn from_candidates(candidates: &[CandidateHost]) -> Self {
        Self::new(candidates.iter().map(|host| &host.domain))
    }

    /// Returns how many members fit with at most `host_limit` per host and `domain_limit` per domain.
    pub(super) fn count_slots(&self, host_limit: usize, domain_limit: usize) -> usize {
        self.0.iter().map(|host_count| domain_limit.min(host_count * host_limit)).sum()
    }

    /// Returns the host tolerance of the most even placement on hosts with unlimited capacity, or 0 if there is none.
    /// `domain_limit` is also the array's loss tolerance.
    pub fn compute_max_host_tolerance(&self, slot_count: usize, domain_limit: usize) -> usize {
        if self.count_slots(domain_limit, domain_limit) < slot_count {
            return 0;
        }
        let count_placed = |host_limit| self.count_slots(host_limit, domain_limit).min(slot_count);
        let mut member_counts = vec![0; count_placed(1)];
        for host_limit in 1..=domain_limit {
            member_counts[..count_placed(host_limit) - count_placed(host_limit - 1)].fill(host_limit);
        }
        count_tolerated_hosts(member_counts, domain_limit)
    }
}

/// Refuses a new volume whose weakest array survives fewer host failures than `candidates` would permit.
pub(crate) fn check_volume_tolerance<'a>(
    groups: impl IntoIterator<Item = &'a GroupPlan>,
    shapes: &[ArrayShape],
    candidates: &[CandidateHost],
) -> Result<(), PlacementError> {
    let sizes = DomainSizes::from_candidates(candidates);
    let compute_max =
        |shape: &ArrayShape| sizes.compute_max_host_tolerance(shape.slot_count, shape.domain_limit);
    let expected = shapes.iter().map(compute_max).min().unwrap_or(0);
    let tolerances = groups.into_iter().flat_map(|group| {
        let shapes = group.arrays.iter().map(|&array| shapes[array]);
        shapes.map(|shape| compute_host_tolerance(&group.hosts[..shape.slot_count], shape.domain_limit))
    });
    check_host_tolerance(tolerances.min().unwrap_or(expected), expected)
}

pub(crate) fn check_host_tolerance(actual: usize, expected: usize) -> Result<(), PlacementError> {
    if actual < expected { Err(PlacementError::LowHostTolerance { actual, expected }) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the highest host tolerance among all placements of `slot_count` members on the hosts of `domains`.
    fn search_placements(
        domains: &[usize],
        counts: &mut Vec<usize>,
        slot_count: usize,
        limit: usize,
    ) -> usize {
        let Some(&domain) = domains.get(counts.len()) else {
            let members = counts.iter().enumerate().flat_map(|(host, &count)| vec![host; count]);
            return if slot_count == 0 { compute_host_tolerance(members, limit) } else { 0 };
        };
        let used_count: usize =
            counts.iter().zip(domains).filter(|(_, other)| **other == domain).map(|(count, _)| count).sum();
        let results = (0..=slot_count.min(limit - used_count)).map(|count| {
            counts.push(count);
            let result = search_placements(domains, counts, slot_count - count, limit);
            counts.pop();
            result
        });
        results.max().unwrap()
    }

    #[test]
    fn the_max_host_tolerance_equals_that_of_an_exhaustive_search() {
        for (sizes, slot_count, limit, expected) in [
            (&[1; 4][..], 13, 3, 0),
            (&[1; 5], 13, 3, 1),
            (&[3, 3, 3, 1, 1], 13, 3, 1),
            (&[3, 3, 3, 2, 1], 13, 3, 2),
            (&[4, 3, 3, 3, 1], 13, 3, 3),
            (&[1; 3], 15, 5, 1),
            (&[3; 3], 15, 5, 2),
            (&[5, 5, 2], 15, 5, 2),
            (&[5, 5, 4], 15, 5, 4),
        ] {
            let domains =
                Vec::from_iter(sizes.iter().enumerate().flat_map(|(domain, &size)| vec![domain; size]));
            assert_eq!(
                search_placements(&domains, &mut Vec::new(), slot_count, limit),
                expected,
                "{sizes:?}"
            );
            assert_eq!(DomainSizes(sizes.to_vec()).compute_max_host_tolerance(slot_count, limit), expected);
        }
    }
}
