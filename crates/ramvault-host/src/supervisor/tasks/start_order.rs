//! Decides which empty slot gets its member next, and when (`journal/repair-budget.md`).
//!
//! A join costs every voter a handshake and a seal. All at once, they saturate the survivors' CPUs, although
//! most joiners then wait for the repair budget.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::SlotId;
use crate::supervisor::repair_budget::{RepairPolicy, RepairShare};

/// As many arrays as refill may join meanwhile without a delay, so that the budget never waits for a start.
const UNPACED_FACTOR: usize = 2;
/// The most arrays whose joiner waits for its seal. Where seals are slower than the starts, their retries would
/// otherwise take the voters' CPUs (`journal/bugs/joins-outran-their-seals.md`).
const MAX_SEALING_ARRAYS: usize = 16;
/// After this, a joiner that no record lists makes no other wait, because its array may lack a quorum.
pub(super) const SEAL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct EmptySlot {
    pub id: SlotId,
    pub is_home: bool,
}

#[derive(Default)]
pub(super) struct StartOrder {
    /// When the next array may start beyond the unpaced ones.
    next_array_time: Option<Instant>,
}

impl StartOrder {
    /// Returns the slot to start now, if any. `joining_arrays` are those with a joiner on this host, each
    /// with whether that has waited for its seal for less than `SEAL_TIMEOUT`.
    /// Hosts that start different arrays each take their `share` of both limits.
    pub fn select_slot(
        &mut self,
        slots: &[EmptySlot],
        joining_arrays: &BTreeMap<usize, bool>,
        policy: RepairPolicy,
        share: RepairShare,
        now: Instant,
    ) -> Option<SlotId> {
        let mut empty_counts = BTreeMap::<_, usize>::new();
        slots.iter().for_each(|slot| *empty_counts.entry(slot.id.array).or_default() += 1);
        // The members of one array start together, so that they share a seal.
        let is_new_array = |id: SlotId| !joining_arrays.contains_key(&id.array);
        let &EmptySlot { id, is_home } = slots.iter().min_by_key(|&&EmptySlot { id, is_home }| {
            (is_home, is_new_array(id), Reverse(empty_counts[&id.array]), id)
        })?;
        if is_home && is_new_array(id) {
            let is_early = self.next_array_time.is_some_and(|time| now < time);
            let unpaced_count = ((UNPACED_FACTOR * policy.parallel_array_count) as f64 * share.get_fraction())
                .ceil() as usize;
            let sealing_count = joining_arrays.values().filter(|is_sealing| **is_sealing).count();
            if (is_early && joining_arrays.len() >= unpaced_count) || sealing_count >= MAX_SEALING_ARRAYS {
                return None;
            }
            self.next_array_time = Some(now + policy.array_interval.div_f64(share.get_fraction()));
        }
        Some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CACHE: usize = 64;
    const POLICY: RepairPolicy = RepairPolicy::DEDICATED;

    /// Starts `(array, slot)` pairs until one must wait, and returns them in order.
    fn start_slots(
        order: &mut StartOrder,
        empty_slots: &mut Vec<(usize, u8)>,
        joining_arrays: &mut BTreeMap<usize, bool>,
        now: Instant,
    ) -> Vec<(usize, u8)> {
        let start_slot = || {
            let slots = empty_slots.iter().map(|&(array, slot)| SlotId { array, slot });
            let slots: Vec<_> = slots.map(|id| EmptySlot { id, is_home: id.array != CACHE }).collect();
            let SlotId { array, slot } =
                order.select_slot(&slots, joining_arrays, POLICY, RepairShare::default(), now)?;
            empty_slots.retain(|&other| other != (array, slot));
            joining_arrays.insert(array, true);
            Some((array, slot))
        };
        std::iter::from_fn(start_slot).collect()
    }

    #[test]
    fn the_cache_array_starts_first_and_then_the_array_that_lost_most() {
        let mut slots = vec![(0, 0), (0, 1), (1, 0), (1, 1), (1, 2), (CACHE, 0)];
        let started =
            start_slots(&mut StartOrder::default(), &mut slots, &mut BTreeMap::new(), Instant::now());
        assert_eq!(started, [(CACHE, 0), (1, 0), (1, 1), (1, 2), (0, 0), (0, 1)]);
    }

    #[test]
    fn a_further_home_starts_after_a_refill_or_the_interval() {
        let (mut order, mut joining, now) = (StartOrder::default(), BTreeMap::new(), Instant::now());
        let mut slots = Vec::from_iter((0..8).map(|array| (array, 0)));
        assert_eq!(start_slots(&mut order, &mut slots, &mut joining, now).len(), 4);
        joining.remove(&0);
        assert_eq!(start_slots(&mut order, &mut slots, &mut joining, now), [(4, 0)]);
        assert_eq!(start_slots(&mut order, &mut slots, &mut joining, now + POLICY.array_interval), [(5, 0)]);
        slots.extend([(5, 1), (CACHE, 0)]);
        assert_eq!(start_slots(&mut order, &mut slots, &mut joining, now), [(CACHE, 0), (5, 1)]);
    }

    #[test]
    fn a_further_home_waits_while_many_seals_are_open_and_the_cache_array_does_not() {
        let (mut order, now) = (StartOrder::default(), Instant::now());
        let mut joining = BTreeMap::from_iter((0..MAX_SEALING_ARRAYS).map(|array| (array, true)));
        let mut slots = vec![(40, 0), (CACHE, 0)];
        assert_eq!(start_slots(&mut order, &mut slots, &mut joining, now), [(CACHE, 0)]);
        joining.extend([(0, false), (CACHE, false)]);
        assert_eq!(start_slots(&mut order, &mut slots, &mut joining, now), [(40, 0)]);
    }

    #[test]
    fn a_host_with_a_quarter_of_the_arrays_starts_at_a_quarter_of_the_rate() {
        let share = RepairShare { own_array_count: 16, array_count: 64 };
        let (mut order, now) = (StartOrder::default(), Instant::now());
        let slots = [EmptySlot { id: SlotId { array: 1, slot: 0 }, is_home: true }];
        let has_started = [0, 3, 5].map(|count| {
            order
                .select_slot(
                    &slots,
                    &BTreeMap::from([(0, true)]),
                    POLICY,
                    share,
                    now + POLICY.array_interval * count,
                )
                .is_some()
        });
        assert_eq!(has_started, [true, false, true]);
    }
}
