//! Finds the members that answer their peers much later than those answer each other. A quorum waits for them once
//! they exceed an array's loss tolerance.

use std::collections::BTreeMap;

use super::SlotStatus;

/// Zones of one region are a few milliseconds apart.
const MIN_SLOW_ROUND_TRIP_US: u64 = 10_000;
/// Compared with the first quartile of the array, which stays low while most members are slow.
const SLOW_FACTOR: u64 = 4;
/// A slow member measures long round trips to all, so a median needs enough others.
const MIN_OBSERVER_COUNT: usize = 5;

/// Returns the value that has `1 / divisor` of `values` below it.
fn compute_quantile(mut values: Vec<u64>, divisor: usize) -> Option<u64> {
    values.sort_unstable();
    values.get(values.len() / divisor).copied()
}

/// Takes `(slot, round_trip_us)` from all members of an array. Returns each slot's round trip, and whether it is slow.
fn judge_slots(samples: impl Iterator<Item = (u8, u64)>) -> BTreeMap<u8, (u64, bool)> {
    let mut slot_samples = BTreeMap::<_, Vec<_>>::new();
    samples.for_each(|(slot, round_trip_us)| slot_samples.entry(slot).or_default().push(round_trip_us));
    let observed = slot_samples.into_iter().filter(|(_, samples)| samples.len() >= MIN_OBSERVER_COUNT);
    let medians =
        Vec::from_iter(observed.filter_map(|(slot, samples)| Some((slot, compute_quantile(samples, 2)?))));
    let usual_us =
        compute_quantile(medians.iter().map(|&(_, median_us)| median_us).collect(), 4).unwrap_or(0);
    let limit_us = usual_us.saturating_mul(SLOW_FACTOR).max(MIN_SLOW_ROUND_TRIP_US);
    medians.into_iter().map(|(slot, median_us)| (slot, (median_us, median_us > limit_us))).collect()
}

/// `members` is ordered by array. What is measured for one member holds for all of its enclave.
pub(super) fn mark_slow_members(members: &mut [SlotStatus]) {
    let mut enclaves = BTreeMap::new();
    for array in members.chunk_by(|first, second| first.array == second.array) {
        let slots =
            judge_slots(array.iter().flat_map(|member| member.report.peer_round_trips_us.iter().copied()));
        enclaves.extend(array.iter().filter_map(|member| Some((member.address, *slots.get(&member.slot)?))));
    }
    for member in members {
        if let Some(&(round_trip_us, is_slow)) = enclaves.get(&member.address) {
            (member.report.round_trip_us, member.report.is_slow) = (Some(round_trip_us), is_slow);
        }
    }
}

#[test]
fn only_members_that_most_peers_wait_for_are_slow() {
    let list_slow_slots = |slow_count: u8, slow_us: u64, usual_us: u64| {
        let pairs = (0..13).flat_map(|observer| {
            (0..13).filter(move |&slot| slot != observer).map(move |slot| (observer, slot))
        });
        let samples = pairs
            .map(|(observer, slot)| (slot, if observer.min(slot) < slow_count { slow_us } else { usual_us }));
        Vec::from_iter(
            judge_slots(samples).into_iter().filter(|(_, (_, is_slow))| *is_slow).map(|(slot, _)| slot),
        )
    };
    assert_eq!(list_slow_slots(1, 150_000, 200), [0]);
    assert_eq!(list_slow_slots(4, 150_000, 200), [0, 1, 2, 3]);
    assert_eq!(list_slow_slots(4, 5_000, 200), [0; 0], "another zone");
    assert_eq!(list_slow_slots(4, 40_000, 20_000), [0; 0], "all hosts are far apart");
}
