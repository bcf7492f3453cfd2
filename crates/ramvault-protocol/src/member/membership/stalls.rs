//! Guesses which members hold `stable` back. That only lets a standby fill: a swap also takes a `RemovalProof`.

use std::collections::BTreeMap;

use crate::member::Member;
use crate::{Segment, Slot, SlotSet, Timestamp, Version};

/// A peer's log ends below `commit`.
struct Lag {
    join_segment: Segment,
    last: Version,
    since: Timestamp,
    /// Whether it has reported the same `last` again after `vacancy_timeout`.
    is_confirmed: bool,
}

#[derive(Default)]
pub(super) struct Lags(BTreeMap<Slot, Lag>);

impl Member {
    /// Goes by `last`, because a healthy member that holds for a candidate reports a low `applied` too.
    pub(super) fn track_lag(&mut self, slot: Slot, last: Version) {
        let (lags, join_segment) =
            (&mut self.membership.peers.lags.0, self.record.slots[slot.index()].join_segment);
        match lags.get_mut(&slot) {
            _ if last >= self.sequence.commit() => _ = lags.remove(&slot),
            Some(lag) if (lag.join_segment, lag.last) == (join_segment, last) => {
                lag.is_confirmed = lag.since + self.config.vacancy_timeout <= self.now
            }
            _ => _ = lags.insert(slot, Lag { join_segment, last, since: self.now, is_confirmed: false }),
        }
    }

    /// Returns whether the member of `slot` is silent, or answers but reaches too few peers to catch up.
    pub(super) fn guess_is_stalled(&self, slot: Slot) -> bool {
        let join_segment = self.record.slots[slot.index()].join_segment;
        let is_current = |lag: &&Lag| lag.join_segment == join_segment && self.sequence.stable() <= lag.last;
        self.guess_is_silent(slot)
            || self.membership.peers.lags.0.get(&slot).filter(is_current).is_some_and(|lag| lag.is_confirmed)
    }

    /// Empty while nothing waits for `stable`, because the guesses are then not renewed.
    pub(in crate::member) fn list_stalled_slots(&self) -> SlotSet {
        let is_waiting = self.is_voter() && self.sequence.stable() < self.sequence.commit();
        self.get_other_slots().iter().filter(|&slot| is_waiting && self.guess_is_stalled(slot)).collect()
    }
}
