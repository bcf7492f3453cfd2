//! Chooses the members that get spares (journal/commit-bytes.md). Commits count only what members report, so
//! none of this affects safety.

use std::collections::VecDeque;
use std::time::Duration;

use super::ArrayWriter;
use super::link::Link;
use super::log::LogEntry;
use crate::log_position::count_required_spares;
use crate::{Cap, Slot, SlotSet, Timestamp, Version};

/// Times the members against a write quorum, so that a delay common to all makes none late.
#[derive(Default)]
pub(super) struct LagMeter {
    /// A write quorum holds this version.
    version: Version,
    /// When every member should hold it too. `None` once they do, or once it has passed.
    pub deadline: Option<Timestamp>,
    /// The slots that missed the last deadline.
    late_slots: SlotSet,
}

impl LagMeter {
    /// Acknowledgments count in one segment only.
    pub fn restart(&mut self) {
        (self.version, self.deadline) = (Version(0), None);
    }
}

/// The weights of the committed entries above `stable`. The tail drops such entries once they have their spares.
#[derive(Default)]
pub(super) struct UnstableEntries {
    weights: VecDeque<(Version, usize)>,
    total_weight: usize,
}

impl UnstableEntries {
    /// Keeps only as many of the newest entries as it takes to exceed `weight_limit`.
    pub fn push(&mut self, version: Version, weight: usize, weight_limit: usize) {
        self.weights.push_back((version, weight));
        self.total_weight += weight;
        while let Some((_, weight)) =
            self.weights.pop_front_if(|(_, weight)| self.total_weight - *weight > weight_limit)
        {
            self.total_weight -= weight;
        }
    }

    pub fn remove_through(&mut self, stable: Version) {
        while let Some((_, weight)) = self.weights.pop_front_if(|(version, _)| *version <= stable) {
            self.total_weight -= weight;
        }
    }
}

impl ArrayWriter {
    pub(super) fn get_unstable_weight_limit(&self) -> usize {
        self.config.tail_limit + self.config.window
    }

    /// Supplying spares takes a round trip, so a shorter wait gains little.
    fn get_spare_delay(&self) -> Duration {
        (self.round_trip.average * 2).max(self.config.min_spare_delay)
    }

    fn get_silence_timeout(&self) -> Duration {
        self.get_stall_timeout().max(self.get_spare_delay())
    }

    pub(super) fn update_spare_slots(&mut self) {
        if !self.geometry.has_spares() {
            return;
        }
        self.check_lag_deadline();
        let held_by_quorum = self.find_quorum_value(self.geometry.write_quorum(), |tally| tally.last);
        if self.lag.deadline.is_none() && held_by_quorum > self.lag.version {
            self.lag.version = held_by_quorum;
            self.lag.deadline = Some(self.now.saturating_add(self.get_spare_delay()));
            self.check_lag_deadline();
        }
        self.spare_slots = self.choose_spare_slots();
    }

    fn check_lag_deadline(&mut self) {
        let Some(deadline) = self.lag.deadline else { return };
        let trailing_slots = self.select_slots(|link| link.tally.last < self.lag.version);
        if trailing_slots.is_empty() || deadline <= self.now {
            (self.lag.late_slots, self.lag.deadline) = (trailing_slots, None);
        }
    }

    /// The lag meter follows `last`, so it cannot see a member that stops while its spares are being sent.
    fn is_responsive(&self, link: &Link) -> bool {
        let awaits_spares = link.tally.acknowledged_stamp < link.tally.spare_stamp;
        !link.is_silent(
            self.now,
            if awaits_spares { self.get_retry_timeout() } else { self.get_silence_timeout() },
        )
    }

    /// A seal needs the spares of every entry above `stable` at a write quorum, and members would decode the
    /// omitted ones from each other at ten times the bytes.
    fn is_stable_blocked(&self) -> bool {
        self.log.unstable_entries.total_weight > self.get_unstable_weight_limit()
            || self.iter_links().any(|(_, link)| link.is_silent(self.now, self.get_silence_timeout()))
    }

    /// Returns the fewest slots whose spares let an entry commit without the late members and
    /// `late_member_margin` more.
    fn choose_spare_slots(&self) -> SlotSet {
        let (occupied_slots, margin) = (self.record.get_occupied_slots(), self.config.late_member_margin);
        let timely_slots = self.select_slots(|link| self.is_responsive(link)).difference(self.lag.late_slots);
        let voters = timely_slots.difference(self.select_slots(|link| !link.is_voter));
        let holder_count = voters.len().saturating_sub(margin);
        let expects_seal = self.iter_links().any(|(_, link)| link.tally.expects_seal);
        if expects_seal || self.is_stable_blocked() || voters.len() < self.geometry.write_quorum() {
            occupied_slots
        } else if margin == 0 && timely_slots == occupied_slots {
            SlotSet::default()
        } else {
            voters.take_first(count_required_spares(self.geometry, holder_count).saturating_add(margin))
        }
    }

    /// Returns the entries above `stable` that `slot` has acknowledged and whose spares it should now get. A member
    /// gets no second run before it has acknowledged the first.
    pub(super) fn iter_missing_spares(&self, slot: Slot) -> impl Iterator<Item = &LogEntry> {
        let tally = &self.links[slot.index()].tally;
        let is_ready = self.spare_slots.contains(slot) && tally.acknowledged_stamp >= tally.spare_stamp;
        let after = if is_ready { tally.protected.max(self.log.stable) } else { tally.last };
        self.log
            .iter_range(after.next(), tally.last)
            .filter(move |entry| !entry.source.spare_slots.contains(slot))
    }

    /// A stable entry needs no spare, but holds `protected` back until the member learns that it is stable.
    pub(super) fn needs_stable_notice(&self, slot: Slot) -> bool {
        let tally = &self.links[slot.index()].tally;
        self.spare_slots.contains(slot)
            && tally.protected.max(tally.sent_stable) < self.log.stable
            && self.log.commit < tally.last
    }

    /// Drops the entries that no member will need again.
    pub(super) fn trim_tail(&mut self) {
        let responsive_links = self.iter_links().filter(|(_, link)| self.is_responsive(link));
        let protected = responsive_links.map(|(_, link)| link.tally.protected).min().unwrap_or_default();
        let (held_by_all, stable) = (self.find_version_held_by_all(), self.log.stable);
        let (tail_limit, window) = (self.config.tail_limit, self.config.window);
        let (has_spares, occupied_slots) = (self.geometry.has_spares(), self.record.get_occupied_slots());
        self.log.trim_tail(|LogEntry { source, .. }, committed_weight| {
            let omits_spares = has_spares && !occupied_slots.difference(source.spare_slots).is_empty();
            match source.version {
                version if version <= stable => true,
                version if omits_spares && version > protected => {
                    Cap::TailWritesWithoutSpares.mark_if(committed_weight > tail_limit + 2 * window)
                }
                version => {
                    version <= held_by_all && !omits_spares
                        || Cap::TailWrites.mark_if(committed_weight > tail_limit)
                }
            }
        });
    }
}
