//! Finds the members that delay bulk reads, so that the next read quorum can omit them (`journal/flow-control.md`).

use super::link::Link;
use crate::{SlotSet, Timestamp};

/// The lag of a member that is not asked falls by this fraction per batch, so it is tried again.
const DECAY_DIVISOR: u32 = 16;

/// Measures how long after the median answer each member answers one batch.
pub(super) struct LagMeter {
    asked_slots: SlotSet,
    missing_slots: SlotSet,
    median_time: Option<Timestamp>,
}

impl LagMeter {
    /// Members that are asked later are not measured.
    pub fn new(asked_slots: SlotSet) -> Self {
        Self { asked_slots, missing_slots: asked_slots, median_time: None }
    }

    /// Call after each answer. With `has_quorum` the measurement ends, and the missing members count as answering now.
    pub fn record_answers(
        &mut self,
        now: Timestamp,
        answered_slots: SlotSet,
        has_quorum: bool,
        links: &mut [Link],
    ) {
        let missing_slots =
            if has_quorum { SlotSet::default() } else { self.missing_slots.difference(answered_slots) };
        let lag = self.median_time.map(|time| now.saturating_sub(time)).unwrap_or_default();
        for slot in self.missing_slots.difference(missing_slots).iter() {
            let link = &mut links[slot.index()];
            link.read_lag = (link.read_lag + lag) / 2;
        }
        self.missing_slots = missing_slots;
        if self.median_time.is_none() && 2 * missing_slots.len() <= self.asked_slots.len() {
            self.median_time = Some(now);
            for (index, link) in links.iter_mut().enumerate() {
                if !self.asked_slots.iter().any(|slot| slot.index() == index) {
                    link.read_lag -= link.read_lag / DECAY_DIVISOR;
                }
            }
        }
    }
}
