//! Remembers which proposers were too slow, so that their next ballots get more time.
//!
//! Only a member's own proposal can contain its leave or handover, so no other proposer can finish it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Lease, Slot, Timestamp};

/// A count delays the seal if its proposer dies, so it expires.
const COUNT_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Count {
    segment_count: u32,
    lease: Lease,
}

#[derive(Default)]
pub(super) struct Preemptions {
    /// Covers the earlier segments.
    counts: BTreeMap<Slot, Count>,
    /// The proposer of the promised ballot, and the time of its last request.
    last_request: Option<(Slot, Timestamp)>,
    /// The first proposer of this segment that another one replaced after a timeout.
    preempted_slot: Option<Slot>,
}

impl Preemptions {
    /// A proposer that is replaced within `min_yield_time` had a competitor, and was not slow.
    pub fn record_request(&mut self, proposer: Slot, now: Timestamp, min_yield_time: Duration) {
        if let Some((previous, time)) = self.last_request.replace((proposer, now))
            && previous != proposer
            && time + min_yield_time <= now
        {
            self.preempted_slot.get_or_insert(previous);
        }
    }

    /// Returns in how many recent segments the proposer of the promised ballot was preempted. It is 0 for
    /// `own_slot`, because the other voters already wait for that member.
    pub fn get_count(&self, now: Timestamp, own_slot: Slot) -> u32 {
        let request = self.last_request.filter(|&(proposer, _)| proposer != own_slot);
        let count = request.and_then(|(proposer, _)| self.counts.get(&proposer));
        count.filter(|count| count.lease.is_valid(now)).map_or(0, |count| count.segment_count)
    }

    /// Returns the proposer that was preempted in the last segment.
    pub fn enter_segment(&mut self, now: Timestamp) -> Option<Slot> {
        self.last_request = None;
        self.counts.retain(|_, count| count.lease.is_valid(now));
        if let Some(slot) = self.preempted_slot {
            let count = self.counts.entry(slot).or_default();
            count.segment_count = count.segment_count.saturating_add(1);
            count.lease = Lease::new(now, COUNT_LIFETIME);
        }
        self.preempted_slot.take()
    }
}
