//! Bounds the ranges that a silent member can still deliver, so that a refill check can do without its answer.
//!
//! A gather needs a read quorum. So the members that answer have served every range that the silent one has decoded,
//! except for the gathers that it had open when the last restarted member died.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Member;
use crate::message::{Body, Fetch};
use crate::{Slot, SlotSet, Timestamp};

/// A member that withholds its answer to the check is not silent, and has this long to show that.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct RangeBitmap(Vec<u64>);

impl RangeBitmap {
    fn insert(&mut self, range: u32) {
        let index = (range / u64::BITS) as usize;
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] |= 1 << (range % u64::BITS);
    }

    fn contains(&self, range: u32) -> bool {
        self.0.get((range / u64::BITS) as usize).is_some_and(|word| word >> (range % u64::BITS) & 1 == 1)
    }

    fn insert_all(&mut self, words: &[u64]) {
        self.0.resize(self.0.len().max(words.len()), 0);
        self.0.iter_mut().zip(words).for_each(|(own, word)| *own |= word);
    }
}

/// The ranges that each peer has fetched from this member in this segment. A new record cancels every gather.
#[derive(Default)]
pub(super) struct ServedRanges(BTreeMap<Slot, RangeBitmap>);

/// A joiner's request for what the members have served to `silent_slots`.
pub(super) struct SilenceCheck {
    request_id: u64,
    silent_slots: SlotSet,
    start_time: Timestamp,
    answered: SlotSet,
    ranges: RangeBitmap,
    /// Whether the joiner lacks more ranges than the silent members can deliver.
    lacks_range: bool,
}

impl SilenceCheck {
    /// Returns true if a range is missing even with all that the members outside `answered` can deliver.
    pub fn proves_missing_range(&self, answered: SlotSet, now: Timestamp) -> bool {
        self.lacks_range && self.answered == answered && self.start_time + SILENCE_TIMEOUT <= now
    }
}

impl Member {
    pub(super) fn record_served_range(&mut self, to: Slot, fetch: &Fetch) {
        if let Some(&sector) = fetch.sectors.first().filter(|&&sector| self.ranges.contains(sector)) {
            self.served_ranges.0.entry(to).or_default().insert(self.refill_ranges.get_range(sector));
        }
    }

    /// Repeats `check`, or starts a new one if the `silent_slots` have changed.
    pub(super) fn send_silence_check(
        &mut self,
        check: Option<SilenceCheck>,
        silent_slots: SlotSet,
        receivers: SlotSet,
    ) -> SilenceCheck {
        let check =
            check.filter(|check| check.silent_slots == silent_slots).unwrap_or_else(|| SilenceCheck {
                request_id: self.create_request_id(),
                silent_slots,
                start_time: self.now,
                answered: SlotSet::default(),
                ranges: RangeBitmap::default(),
                lacks_range: false,
            });
        for slot in receivers.difference(check.answered).iter() {
            self.send_to_slot(slot, Body::GetServedRanges { request_id: check.request_id, silent_slots });
        }
        check
    }

    pub(super) fn handle_served_ranges_request(
        &mut self,
        from: Slot,
        request_id: u64,
        silent_slots: SlotSet,
    ) {
        let mut ranges = RangeBitmap::default();
        let served = self.served_ranges.0.iter().filter(|&(&slot, _)| silent_slots.contains(slot));
        served.for_each(|(_, served)| ranges.insert_all(&served.0));
        self.send_to_slot(from, Body::ServedRanges { request_id, bitmap: ranges.0 });
    }

    pub(super) fn handle_served_ranges(&mut self, from: Slot, request_id: u64, bitmap: &[u64]) {
        let Some(mut refill_check) = self.refill_check.take() else { return };
        if let Some(check) =
            refill_check.silence_check.as_mut().filter(|check| check.request_id == request_id)
            && let Some(refill) = &self.refill
        {
            check.answered.insert(from);
            check.ranges.insert_all(bitmap);
            let missing_count =
                refill.iter_missing_ranges().filter(|&range| !check.ranges.contains(range)).count();
            let open_count: usize = check.silent_slots.iter().map(|slot| self.get_gather_limit(slot)).sum();
            let has_source_of_each_gather =
                check.answered.difference(check.silent_slots).len() > self.geometry.loss_tolerance();
            check.lacks_range = has_source_of_each_gather && missing_count > open_count;
        }
        self.refill_check = Some(refill_check);
    }
}
