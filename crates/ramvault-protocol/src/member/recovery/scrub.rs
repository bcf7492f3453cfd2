//! Checks tags, versions and parity in the background.
//!
//! Each member and candidate checks all its own tags. A voter decodes every `slot_count`-th range, and those that follow such a range
//! and belong to slots that do not answer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use super::fetch::{AwaitedSlots, GatherTask, Purpose};
use crate::backoff::is_due;
use crate::gather::Gather;
use crate::member::Member;
use crate::message::Body;
use crate::{SectorIndex, Slot, Timestamp};

#[derive(Default)]
pub(super) struct Scrub {
    pub deadline: Option<Timestamp>,
    interval: Duration,
    /// The length of a pass. Position `p` belongs to slot `p % slot_count`, and covers range `p % range_count`.
    position_count: u32,
    own_position_count: u32,
    /// The index of the own position that `position` equals or follows.
    own_index: u32,
    /// The position of the open gather, or else of the next one.
    position: u32,
    next_local_range: u32,
    /// The ranges from `next_local_range` on whose tags are due.
    unchecked_range_count: u32,
}

impl Scrub {
    pub fn has_unchecked_range(&self) -> bool {
        self.unchecked_range_count > 0
    }
}

/// The sectors that each slot should repair, from the part of a gather that has been decoded.
pub(super) type ScrubFaults = BTreeMap<Slot, Vec<SectorIndex>>;

impl Member {
    pub(in crate::member) fn start_scrub(&mut self) {
        // Even an array with one range needs a scrubber that survives `loss_tolerance` losses.
        let position_count = self.ranges.count().max(self.geometry.loss_tolerance() as u32 + 1);
        let own_position_count =
            position_count.saturating_sub(self.slot.0.into()).div_ceil(self.geometry.slot_count() as u32);
        let interval =
            (self.config.scrub_period / own_position_count.max(1)).max(self.config.min_scrub_interval);
        let deadline = Some(self.now + self.draw_jitter(interval));
        self.recovery.scrub =
            Scrub { deadline, interval, position_count, own_position_count, ..Scrub::default() };
        if own_position_count > 0 {
            // A random start covers every range even if the slot restarts more often than a pass ends.
            let own_index = self.random.random_range(0..own_position_count);
            self.set_scrub_index(own_index);
        }
    }

    fn set_scrub_index(&mut self, own_index: u32) {
        self.recovery.scrub.own_index = own_index;
        self.recovery.scrub.position = own_index * self.geometry.slot_count() as u32 + u32::from(self.slot.0);
    }

    pub(in crate::member) fn handle_scrub_timeout(&mut self) {
        if !is_due(self.recovery.scrub.deadline, self.now) {
            return;
        }
        self.recovery.scrub.deadline = Some(self.now + self.recovery.scrub.interval);
        if self.is_voter() || self.has_copied_all_ranges() {
            self.recovery.scrub.unchecked_range_count =
                self.ranges.count().div_ceil(self.recovery.scrub.own_position_count.max(1));
        }
        if self.is_voter() && self.recovery.scrub.own_position_count > 0 && !self.has_gather(Purpose::Scrub) {
            self.send_record_to_silent_slots();
            self.start_scrub_gather();
        }
    }

    /// Needs no peer, so it also covers the ranges of a slot that answers but cannot finish its own gathers.
    pub(super) fn check_local_tags(&mut self) {
        let range = self.recovery.scrub.next_local_range;
        self.recovery.scrub.next_local_range = (range + 1) % self.ranges.count();
        self.recovery.scrub.unchecked_range_count -= 1;
        self.report_bad_tags(&self.storage.list_bad_tags(&self.ranges.list_sectors(range)));
    }

    fn start_scrub_gather(&mut self) {
        let sectors = self.ranges.list_sectors(self.recovery.scrub.position % self.ranges.count());
        let sources = self.record.get_occupied_slots();
        // Newer versions are not decoded, and `stable` stands still while a slot is down.
        self.start_gather(Purpose::Scrub, self.sequence.applied(), sectors, sources.into());
    }

    /// Adds the faults of the sectors at `indexes`. Returns `None` if one of them needs more answers.
    pub(super) fn scrub_sectors(
        &mut self,
        task: &GatherTask,
        indexes: Range<usize>,
        faults: &mut ScrubFaults,
    ) -> Option<()> {
        for index in indexes {
            let resolution = task.resolve_sector(&mut self.recovery.code, index, AwaitedSlots::None)?;
            for slot in task.gather.find_faulty_slots(&self.recovery.code, index, &resolution).iter() {
                faults.entry(slot).or_default().push(task.gather.request.sectors[index]);
            }
        }
        Some(())
    }

    /// A gather that timed out, or that a new record cancelled, never gets here, and so is repeated.
    pub(super) fn finish_scrub(&mut self, gather: &Gather, faults: ScrubFaults) {
        self.counters.scrubbed_ranges += 1;
        for (slot, sectors) in faults {
            self.send_to_slot(slot, Body::RepairHint { sectors });
        }
        let next_position = (self.recovery.scrub.position + 1) % self.recovery.scrub.position_count;
        let next_slot = Slot((next_position % self.geometry.slot_count() as u32) as u8);
        if next_slot == self.slot || gather.get_answered_slots().contains(next_slot) {
            self.set_scrub_index(
                (self.recovery.scrub.own_index + 1) % self.recovery.scrub.own_position_count,
            );
        } else {
            self.recovery.scrub.position = next_position;
            self.start_scrub_gather();
        }
    }
}
