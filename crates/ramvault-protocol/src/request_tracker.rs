//! Tells a lost request from one whose reply is queued on a slow link, to which a copy would only add.
//!
//! An overdue request is followed by a small probe. A link keeps its order, so the probe's answer arrives before
//! the reply only if the request or the reply was lost.

use crate::{Slot, SlotSet};

/// The open probes of one request. Each reports a slot as lost at most once.
#[derive(Default)]
pub(crate) struct RequestTracker {
    /// The id of each probe, and the slots that have not answered it.
    probes: Vec<(u64, SlotSet)>,
}

impl RequestTracker {
    pub fn new(probe_id: u64, slots: SlotSet) -> Self {
        Self { probes: vec![(probe_id, slots)] }
    }

    /// Adds a probe for those of `slots` that have no open one, and returns them.
    pub fn add_probe(&mut self, probe_id: u64, slots: SlotSet) -> SlotSet {
        let new_slots = self.probes.iter().fold(slots, |slots, &(_, probed)| slots.difference(probed));
        if !new_slots.is_empty() {
            self.probes.push((probe_id, new_slots));
        }
        new_slots
    }

    /// Returns the id of the oldest open probe.
    pub fn get_probe_id(&self) -> Option<u64> {
        self.probes.first().map(|&(probe_id, _)| probe_id)
    }

    /// Returns and forgets each slot for which `has_answered(slot, probe_id)`. The caller repeats the request to
    /// those that have not replied to it.
    pub fn take_lost_slots(&mut self, has_answered: impl Fn(Slot, u64) -> bool) -> SlotSet {
        let mut lost_slots = SlotSet::default();
        self.probes.retain_mut(|(probe_id, slots)| {
            let answered: SlotSet = slots.iter().filter(|&slot| has_answered(slot, *probe_id)).collect();
            (*slots, lost_slots) = (slots.difference(answered), lost_slots.union(answered));
            answered.is_empty() || !slots.is_empty()
        });
        lost_slots
    }

    /// Like [`Self::take_lost_slots`], for the answer of `from` to `probe_id`.
    pub fn handle_answer(&mut self, from: Slot, probe_id: u64) -> SlotSet {
        self.take_lost_slots(|slot, id| (slot, id) == (from, probe_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_slots<const COUNT: usize>(indexes: [u8; COUNT]) -> SlotSet {
        indexes.map(Slot).into_iter().collect()
    }

    #[test]
    fn only_the_first_answer_to_its_own_probe_reports_a_slot() {
        let mut tracker = RequestTracker::new(7, create_slots([1, 2]));
        let lost =
            [(1, 6), (3, 7), (1, 7), (1, 7)].map(|(slot, id)| tracker.handle_answer(Slot(slot), id).len());
        assert_eq!((lost, tracker.get_probe_id()), ([0, 0, 1, 0], Some(7)));
        assert_eq!(tracker.handle_answer(Slot(2), 7), create_slots([2]));
        assert_eq!(tracker.get_probe_id(), None);
    }

    #[test]
    fn a_slot_keeps_its_oldest_probe() {
        let mut tracker = RequestTracker::new(7, create_slots([1]));
        assert_eq!(tracker.add_probe(9, create_slots([1, 2])), create_slots([2]));
        assert_eq!(tracker.take_lost_slots(|_, probe_id| probe_id < 8), create_slots([1]));
        assert_eq!(tracker.get_probe_id(), Some(9));
    }
}
