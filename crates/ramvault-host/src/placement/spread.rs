//! Decides what a new volume gives up if the hosts lack capacity: first its reserve for spares, and only then the
//! number of hosts and failure domains that an array spans (`journal/bugs/small-hosts-concentrated-arrays.md`).

use std::collections::{BTreeMap, BTreeSet};

use super::{ArrayShape, CandidateHost, Location, PlacementError};

/// Returns how many of `candidates` one array can span with at most `domain_limit` members per domain.
pub(super) fn count_usable_hosts(candidates: &[CandidateHost], domain_limit: usize) -> usize {
    let mut host_counts = BTreeMap::<&str, usize>::new();
    candidates.iter().for_each(|host| *host_counts.entry(&host.domain).or_default() += 1);
    host_counts.values().map(|&count| count.min(domain_limit)).sum()
}

/// Refuses `locations` if their hosts and domains are together more than `tolerance` fewer than `candidates` with
/// unlimited capacity permit.
pub(super) fn check_spread(
    locations: &[Location],
    candidates: &[CandidateHost],
    domain_limit: usize,
    tolerance: usize,
) -> Result<(), PlacementError> {
    let max_host_count = count_usable_hosts(candidates, domain_limit);
    let max_domain_count = count_usable_hosts(candidates, 1);
    let max_spread = max_host_count.min(locations.len()) + max_domain_count.min(locations.len());
    let host_count = BTreeSet::from_iter(locations.iter().map(|location| &location.host)).len();
    let domain_count = BTreeSet::from_iter(locations.iter().map(|location| &location.domain)).len();
    match max_spread.saturating_sub(host_count + domain_count) <= tolerance {
        true => Ok(()),
        false => Err(PlacementError::TooConcentrated { host_count, domain_count }),
    }
}

/// Returns the plan with the least `spread_tolerance`, and the index of the first of `alternatives` that attains it.
/// Those are the shapes of one volume, by descending memory.
pub(crate) fn plan_widest_spread<T>(
    alternatives: &[Vec<ArrayShape>],
    plan_arrays: impl Fn(&[ArrayShape]) -> Result<T, PlacementError>,
) -> Result<(usize, T), PlacementError> {
    let plan_with_tolerance = |spread_tolerance| {
        let plan_alternative = |index: usize| {
            let shapes = alternatives[index].iter().map(|&shape| ArrayShape { spread_tolerance, ..shape });
            plan_arrays(&Vec::from_iter(shapes)).map(|plan| (index, plan))
        };
        (1..alternatives.len()).fold(plan_alternative(0), |result, index| match result {
            Err(error) if error.depends_on_enclave_size() => plan_alternative(index),
            Err(PlacementError::TooManyEnclaves { .. }) => plan_alternative(index),
            result => result,
        })
    };
    // Without a bound on the spread, an error names the resource that is exhausted.
    let mut best = plan_with_tolerance(usize::MAX)?;
    // A failure tries every grouping, so this bisects, starting with the usual answer.
    let mut tolerances = 0..2 * alternatives[0].iter().map(|shape| shape.slot_count).max().unwrap_or(0);
    let mut tolerance = 0;
    while !tolerances.is_empty() {
        match plan_with_tolerance(tolerance) {
            Ok(plan) => (best, tolerances.end) = (plan, tolerance),
            Err(_) => tolerances.start = tolerance + 1,
        }
        tolerance = tolerances.start.midpoint(tolerances.end);
    }
    Ok(best)
}

#[cfg(test)]
mod tests;
