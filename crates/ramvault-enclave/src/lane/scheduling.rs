//! Whether a lane polls or sleeps (`journal/polling-and-affinity.md`), and when its burst of traffic has ended.

use std::time::{Duration, Instant};

use ramvault_protocol::Timestamp;
use ramvault_transport::YieldTimer;

/// The shortest time over which the traffic rate is measured.
const RATE_WINDOW: Duration = Duration::from_millis(20);
/// Above this traffic, which takes an unpaced refill, the thread is more than half busy and its pauses are
/// short. Waking it from each would cost the senders more than it saves, unless other members fill those pauses
/// (`journal/refill.md`).
const SATURATED_BYTES_PER_S: f64 = 5e8;

/// A burst has ended once the next `BURST_BYTES` have taken this long. The lane cannot wait for silence, because the
/// scrub never stops. The delay exceeds the transport's buffer release delay.
const BURST_TIMEOUT: Duration = Duration::from_secs(3);
const BURST_BYTES: u64 = 256 << 10;
/// This fraction of the tables replaces `BURST_BYTES` if it is more. The default scrub moves 1/160 in `BURST_TIMEOUT`.
const BURST_TABLE_DIVISOR: u64 = 64;

pub(crate) struct Scheduling {
    /// The sum over the lane's members.
    pub table_bytes: u64,
    pub member_count: usize,
    pub yield_timer: YieldTimer,
    burst_deadline: Option<Timestamp>,
    /// The traffic counter when `burst_deadline` was last set.
    burst_traffic_bytes: u64,
    polling_deadline: Timestamp,
    last_message_time: Timestamp,
    saturated_until: Timestamp,
    /// The time and the traffic counter at the start of the rate window.
    window_start: (Timestamp, u64),
}

impl Scheduling {
    pub fn new(now: Timestamp) -> Self {
        Self {
            table_bytes: 0,
            member_count: 0,
            yield_timer: YieldTimer::default(),
            burst_deadline: None,
            burst_traffic_bytes: 0,
            polling_deadline: now,
            last_message_time: now,
            saturated_until: now,
            window_start: (now, 0),
        }
    }

    /// Polls only after a gap that polling would have covered, so a member with sparse traffic sleeps.
    pub fn record_client_message(&mut self, now: Timestamp, polling_time: Duration) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_message_time, now));
        if !gap.is_zero() && gap <= polling_time {
            self.polling_deadline = now + polling_time;
        }
    }

    /// A sleeping lane preempts a compute-bound process on its CPU, and a polling one does not.
    pub fn is_polling(&self, now: Timestamp) -> bool {
        now < self.polling_deadline.max(self.saturated_until)
            && !self.yield_timer.is_contended(Instant::now())
    }

    /// Several members can keep a lane busy for milliseconds. A single one may be a cache array's, for which commits wait.
    pub fn yield_if_due(&mut self) {
        if self.member_count > 1 {
            self.yield_timer.yield_if_due();
        }
    }

    /// `traffic_bytes` is the total sent and received. A window is judged before it ends.
    /// Returns whether a burst is active, if that has changed.
    pub fn record_traffic(&mut self, now: Timestamp, traffic_bytes: u64) -> Option<bool> {
        let elapsed = now.saturating_sub(self.window_start.0);
        let bytes_per_s =
            (traffic_bytes - self.window_start.1) as f64 / elapsed.max(RATE_WINDOW).as_secs_f64();
        if elapsed >= RATE_WINDOW {
            self.window_start = (now, traffic_bytes);
        }
        if bytes_per_s > SATURATED_BYTES_PER_S && self.member_count == 1 {
            self.saturated_until = now + 2 * RATE_WINDOW;
        }
        if traffic_bytes >= self.burst_traffic_bytes + BURST_BYTES.max(self.table_bytes / BURST_TABLE_DIVISOR)
        {
            self.burst_traffic_bytes = traffic_bytes;
            return self.burst_deadline.replace(now + BURST_TIMEOUT).is_none().then_some(true);
        }
        self.burst_deadline.take_if(|deadline| *deadline <= now).map(|_| false)
    }

    pub fn get_burst_deadline(&self) -> Option<Timestamp> {
        self.burst_deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_single_member_polls_while_saturated_and_sleeps_soon_after() {
        for member_count in [1, 2] {
            let mut scheduling = Scheduling { member_count, ..Scheduling::new(Timestamp::ZERO) };
            for (time_ms, traffic_mb, is_saturated) in
                [(20, 5, false), (40, 25, true), (60, 25, true), (80, 25, false)]
            {
                let now = Duration::from_millis(time_ms);
                scheduling.record_traffic(now, traffic_mb << 20);
                assert_eq!(scheduling.is_polling(now), is_saturated && member_count == 1, "at {time_ms} ms");
            }
        }
    }

    #[test]
    fn polls_only_after_a_gap_that_polling_would_have_covered() {
        let mut scheduling = Scheduling::new(Timestamp::ZERO);
        for (time_ms, is_polling) in [(0, false), (600, true), (1300, true), (2400, false)] {
            let now = Duration::from_millis(time_ms);
            scheduling.record_client_message(now, Duration::from_secs(1));
            assert_eq!(scheduling.is_polling(now), is_polling, "at {time_ms} ms");
        }
    }
}
