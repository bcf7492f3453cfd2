//! Decides whether entries carry spares, and supplies the omitted ones once a member is late
//! (journal/omitting-spares.md). Commits count only what members report, so none of this affects safety.

use std::time::Duration;

use super::link::Link;
use super::{ArrayWriter, SparePolicy};
use crate::{Cap, Timestamp, Version};

/// Times the slowest member against a write quorum, so that a delay common to all makes none late.
#[derive(Default)]
pub(super) struct LagMeter {
    /// A write quorum holds this version.
    version: Version,
    /// When every member should hold it too. `None` once they do, or once it has passed.
    pub deadline: Option<Timestamp>,
    /// Lasts until a deadline is met.
    is_member_late: bool,
}

impl LagMeter {
    /// Acknowledgments count in one segment only.
    pub fn restart(&mut self) {
        (self.version, self.deadline) = (Version(0), None);
    }

    fn record_version_held_by_all(&mut self, version: Version) {
        if version >= self.version && self.deadline.take().is_some() {
            self.is_member_late = false;
        }
    }
}

impl ArrayWriter {
    /// Supplying spares takes a round trip and twice an entry's bytes, so a shorter wait gains little.
    fn get_spare_delay(&self) -> Duration {
        (self.round_trip.average * 2).max(self.config.min_spare_delay)
    }

    pub(super) fn update_lag(&mut self) {
        let held_by_all = self.find_version_held_by_all();
        let held_by_quorum = self.find_quorum_value(self.config.commit_quorum, |tally| tally.last);
        self.lag.record_version_held_by_all(held_by_all);
        if held_by_all >= self.lag.version && held_by_quorum > self.lag.version {
            self.lag.version = held_by_quorum;
            self.lag.deadline = Some(self.now.saturating_add(self.get_spare_delay()));
            self.lag.record_version_held_by_all(held_by_all);
        }
        self.lag.is_member_late |= self.lag.deadline.take_if(|deadline| *deadline <= self.now).is_some();
    }

    pub(super) fn needs_spares(&self) -> bool {
        let silence_timeout = self.config.stall_timeout.max(self.get_spare_delay());
        self.lag.is_member_late
            // A repair holds `stable` back, and the tail cannot keep every entry until it moves.
            || self.log.committed_weight > self.config.tail_limit + self.config.window
            || self.iter_links().any(|(_, link)| link.is_silent(self.now, silence_timeout))
    }

    pub(super) fn can_omit_spares(&self) -> bool {
        let prefers_omission = match self.config.spare_policy {
            SparePolicy::Always => false,
            SparePolicy::UnlessCongested => self.round_trip.is_congested(),
            SparePolicy::OnDemand => true,
        };
        !self.geometry.has_spares() || prefers_omission && !self.needs_spares()
    }

    /// Returns the next run of entries to send again with spares. A late member gets none, since its
    /// link may be congested, and no member gets a second run before it has acknowledged the first.
    pub(super) fn find_spare_range(&self, Link { tally, .. }: &Link) -> Option<(Version, Version)> {
        let is_ready = tally.protected < tally.last
            && tally.last >= self.lag.version
            && tally.acknowledged_stamp >= tally.spare_stamp;
        if !is_ready || !self.needs_spares() {
            return None;
        }
        let first = tally.protected.max(self.log.stable).next();
        let entries = self.log.tail.range(self.log.find_index(first)?..);
        let run =
            entries.take_while(|entry| entry.omits_spares && entry.source.version <= tally.sent_through);
        Some((first, run.last()?.source.version))
    }

    /// Drops the entries that no member will need again.
    pub(super) fn trim_tail(&mut self) {
        let protected = self.find_quorum_value(self.config.commit_quorum, |tally| tally.protected);
        let (held_by_all, stable) = (self.find_version_held_by_all(), self.log.stable);
        let (tail_limit, window) = (self.config.tail_limit, self.config.window);
        self.log.trim_tail(|entry, committed_weight| match entry.source.version {
            version if version <= stable => true,
            version if entry.omits_spares && version > protected => {
                Cap::TailWritesWithoutSpares.mark_if(committed_weight > tail_limit + 2 * window)
            }
            version => {
                version <= held_by_all && !entry.omits_spares
                    || Cap::TailWrites.mark_if(committed_weight > tail_limit)
            }
        });
    }
}
