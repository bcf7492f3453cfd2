//! Checks tags, versions and parity in the background. Each member takes every `slot_count`-th range.

use std::time::Duration;

use rand::RngExt;

use super::Member;
use super::fetch::Purpose;
use crate::Timestamp;
use crate::backoff::is_due;
use crate::gather::{Gather, Resolution};
use crate::message::Body;

#[derive(Default)]
pub(super) struct Scrub {
    pub deadline: Option<Timestamp>,
    interval: Duration,
    own_range_count: u32,
    next_index: u32,
}

impl Member {
    pub(super) fn start_scrub(&mut self) {
        let slot_count = self.geometry.slot_count() as u32;
        let own_range_count = self.ranges.count().saturating_sub(self.slot.0.into()).div_ceil(slot_count);
        if own_range_count > 0 {
            let interval = (self.config.scrub_period / own_range_count).max(self.config.min_scrub_interval);
            let deadline = Some(self.now + self.draw_jitter(interval));
            // A random start covers every range even if the slot restarts more often than a pass ends.
            let next_index = self.random.random_range(0..own_range_count);
            self.scrub = Scrub { deadline, interval, own_range_count, next_index };
        }
    }

    pub(super) fn handle_scrub_timeout(&mut self) {
        if !is_due(self.scrub.deadline, self.now) {
            return;
        }
        self.scrub.deadline = Some(self.now + self.scrub.interval);
        if self.is_voter() && !self.has_gather(Purpose::Scrub) {
            let range = self.scrub.next_index * self.geometry.slot_count() as u32 + u32::from(self.slot.0);
            self.send_record_to_silent_slots();
            // Each source checks its own tags as it answers.
            let sources = self.record.get_occupied_slots();
            self.start_gather(
                Purpose::Scrub,
                self.sequence.stable(),
                self.ranges.list_sectors(range),
                sources.into(),
            );
        }
    }

    pub(super) fn finish_scrub(&mut self, gather: &Gather, resolutions: &[Resolution]) {
        // A gather that timed out, or that a new record cancelled, is repeated and not left to the next pass.
        self.scrub.next_index = (self.scrub.next_index + 1) % self.scrub.own_range_count;
        self.counters.scrubbed_ranges += 1;
        for (slot, sectors) in gather.list_faults(&self.code, resolutions.iter().enumerate()) {
            self.send_to_slot(slot, Body::RepairHint { sectors });
        }
    }
}
