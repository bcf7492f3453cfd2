//! What the writer has sent to one slot, and what it has heard back.

use std::time::Duration;

use super::ArrayWriter;
use crate::message::{HeaderCoverage, Presence, Progress};
use crate::{Slot, SlotSet, Timestamp, Version};

/// Keeps every timeout that derives from the round trip in range, whatever the clock does.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(10);
/// A member that trails the fastest one by more has had an outage, which says nothing about the path.
const MAX_SAMPLE_LAG: Duration = Duration::from_millis(250);
/// With this many sends per round trip, the mean wait for the next is 6% of it.
const MAX_SENDS_PER_ROUND_TRIP: u32 = 8;

/// What one member has been sent and has acknowledged, all in the current segment.
#[derive(Clone, Default)]
pub(super) struct Tally {
    /// Whether the member has answered `WrongLifecycle`.
    pub has_refused_attach: bool,
    /// Whether the member has answered `Sealed`. It then ignores entries until the next record.
    pub is_sealed: bool,
    /// From its last acknowledgment.
    pub expects_seal: bool,
    pub last: Version,
    pub protected: Version,
    pub applied: Version,
    pub acknowledged_stamp: u64,

    pub sent_stamp: u64,
    pub sent_through: Version,
    pub sent_commit: Version,
    pub sent_stable: Version,
    /// A reported gap that the next message fills.
    pub gap: Option<(Version, Version)>,
    /// An acknowledgment below this stamp predates the last resend, so its gap is out of date.
    pub resend_stamp: u64,
    /// The stamp of the last message with spares that had been omitted.
    pub spare_stamp: u64,
}

#[derive(Clone, Default)]
pub(super) struct Link {
    pub tally: Tally,
    pub has_answered: bool,
    /// Never reverts for one member, so it outlives a segment.
    pub is_voter: bool,
    /// It outlives a segment and precedes the attach, or each of those would add a window of writes.
    pub is_spare_memory_full: bool,
    /// From its last acknowledgment.
    pub header_coverage: HeaderCoverage,
    pub presence: Option<Presence>,
    /// Whether the last message was an `Inquire`.
    pub is_inquiring: bool,
    is_disconnected: bool,
    /// Since when an answer has been outstanding.
    pub awaiting_since: Option<Timestamp>,
    pub last_send_time: Timestamp,
    pub last_read_reply_time: Option<Timestamp>,
    /// How long after the median member it answers a bulk read, as a moving average.
    pub read_lag: Duration,
    /// Overrides the backoff.
    pub early_retry_time: Option<Timestamp>,
    pub retry_count: u32,
}

impl Link {
    pub fn record_request(&mut self, now: Timestamp) {
        self.awaiting_since.get_or_insert(now);
    }

    pub fn record_answer(&mut self, progress: Option<Progress>) {
        self.has_answered = true;
        self.is_voter |= progress.is_some_and(|progress| progress.is_voter);
        self.is_disconnected = false;
        self.awaiting_since = None;
    }

    pub fn record_disconnect(&mut self, now: Timestamp) {
        self.is_disconnected = true;
        self.record_request(now);
    }

    pub fn retry_now(&mut self, now: Timestamp) {
        self.early_retry_time = Some(now);
        self.retry_count = 0;
    }

    pub fn is_silent(&self, now: Timestamp, timeout: Duration) -> bool {
        self.is_disconnected || self.awaiting_since.is_some_and(|since| since + timeout <= now)
    }
}

/// A moving average of the members' response times, which include their queueing.
#[derive(Default)]
pub(super) struct RoundTrip {
    pub average: Duration,
    newest_stamp: u64,
    /// The shortest time that a quorum has taken to answer.
    min_quorum_latency: Option<Duration>,
}

impl RoundTrip {
    pub fn add_quorum_sample(&mut self, latency: Duration) {
        self.min_quorum_latency = Some(self.min_quorum_latency.unwrap_or(latency).min(latency));
    }

    /// Returns how many sends, `min_interval` apart, fit into a round trip without queues. A queue lowers the count in
    /// proportion, because a saturated link needs large messages (`journal/update-latency.md`).
    pub fn count_sends(&self, min_interval: Duration) -> u32 {
        let Some(latency) = self.min_quorum_latency else { return 1 };
        let unqueued_share = latency.div_duration_f32(self.average).min(1.0);
        let count = (latency.div_duration_f32(min_interval) * unqueued_share) as u32;
        count.clamp(1, MAX_SENDS_PER_ROUND_TRIP)
    }

    pub fn add_sample(&mut self, now: Timestamp, stamp: u64) {
        // A member that resumes answers its whole backlog, and even capped samples would compound.
        self.newest_stamp = self.newest_stamp.max(stamp);
        if Duration::from_nanos(self.newest_stamp - stamp) > MAX_SAMPLE_LAG {
            return;
        }
        // The cap keeps one late answer from inflating every timeout.
        let cap = self.average * 4 + Duration::from_millis(1);
        let sample = now.saturating_sub(Duration::from_nanos(stamp)).min(MAX_ROUND_TRIP);
        self.average = (self.average * 15 + sample.min(cap)) / 16;
    }
}

impl ArrayWriter {
    pub(super) fn get_hedge_timeout(&self) -> Duration {
        (self.round_trip.average * 3).max(self.config.min_hedge_timeout)
    }

    pub(super) fn get_retry_timeout(&self) -> Duration {
        (self.round_trip.average * 4).max(self.config.min_retry_timeout)
    }

    pub(super) fn get_stall_timeout(&self) -> Duration {
        self.config.stall_timeout.max(self.get_retry_timeout() * 2)
    }

    /// Returns the occupied slots whose links satisfy `predicate`.
    pub(super) fn select_slots(&self, predicate: impl Fn(&Link) -> bool) -> SlotSet {
        self.iter_links().filter(|(_, link)| predicate(link)).map(|(slot, _)| slot).collect()
    }

    pub(super) fn iter_links(&self) -> impl Iterator<Item = (Slot, &Link)> {
        self.record.iter_members().map(|(slot, _)| (slot, &self.links[slot.index()]))
    }

    /// Returns `count` voters that answer promptly and have no gap, or every occupied slot if there are fewer.
    /// The lowest slots come first, because their shards need no decoding.
    pub(super) fn choose_voters(&self, count: usize) -> SlotSet {
        self.choose_voters_within_lag(count, Duration::MAX)
    }

    /// Like `choose_voters`, but prefers those that lag by at most half a round trip. Only bulk reads keep the lags current.
    pub(super) fn choose_bulk_voters(&self, count: usize) -> SlotSet {
        self.choose_voters_within_lag(count, (self.round_trip.average / 2).max(self.config.min_hedge_timeout))
    }

    fn choose_voters_within_lag(&self, count: usize, max_lag: Duration) -> SlotSet {
        let timeout = self.get_hedge_timeout();
        let mut responsive = self.select_slots(|link| {
            link.is_voter && link.tally.gap.is_none() && !link.is_silent(self.now, timeout)
        });
        let get_lag = |slot: &Slot| self.links[slot.index()].read_lag;
        while responsive.len() > count
            && let Some(slot) = responsive.iter().filter(|slot| get_lag(slot) > max_lag).max_by_key(get_lag)
        {
            responsive = responsive.difference(SlotSet::from_iter([slot]));
        }
        if responsive.len() >= count {
            responsive.take_first(count)
        } else {
            self.record.get_occupied_slots()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_backlog_of_a_resumed_member_does_not_raise_the_round_trip() {
        let (now, mut round_trip) = (Duration::from_secs(1), RoundTrip::default());
        round_trip.add_sample(now, 999_000_000);
        let expected = round_trip.average;
        (0..500).for_each(|send_time_ms| round_trip.add_sample(now, send_time_ms * 1_000_000));
        assert_eq!(round_trip.average, expected);
    }
}
