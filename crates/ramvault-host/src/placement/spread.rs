//! Decides what a new volume gives up if the hosts lack capacity: first its reserve for spares, and only then the
//! number of hosts and failure domains that an array spans (`journal/bugs/small-hosts-concentrated-arrays.md`).

use std::collections::BTreeSet;

use super::{ArrayShape, CandidateHost, DomainSizes, Location, PlacementError, compute_host_tolerance};

/// Returns how many of `candidates` one array can span with at most `domain_limit` members per domain.
pub(super) fn count_usable_hosts(candidates: &[CandidateHost], domain_limit: usize) -> usize {
    DomainSizes::from_candidates(candidates).count_slots(1, domain_limit)
}

/// Refuses `locations` if their hosts and domains are together more than `tolerance` fewer than `candidates` with
/// unlimited capacity permit. Each host failure that they survive less counts as all hosts and domains.
pub(super) fn check_spread(
    locations: &[Location],
    candidates: &[CandidateHost],
    domain_limit: usize,
    tolerance: usize,
) -> Result<(), PlacementError> {
    let (sizes, slot_count) = (DomainSizes::from_candidates(candidates), locations.len());
    let max_spread =
        sizes.count_slots(1, domain_limit).min(slot_count) + sizes.count_slots(1, 1).min(slot_count);
    let hosts = || locations.iter().map(|location| &location.host);
    let host_count = BTreeSet::from_iter(hosts()).len();
    let domain_count = BTreeSet::from_iter(locations.iter().map(|location| &location.domain)).len();
    let failure_deficit = (sizes.compute_max_host_tolerance(slot_count, domain_limit))
        .saturating_sub(compute_host_tolerance(hosts(), domain_limit));
    match max_spread.saturating_sub(host_count + domain_count) + 2 * slot_count * failure_deficit <= tolerance
    {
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
    let mut tolerances =
        0..alternatives[0].iter().map(|shape| 2 * shape.slot_count * shape.domain_limit).max().unwrap_or(0);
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
