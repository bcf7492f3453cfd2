//! Retry timing.

use std::time::Duration;

use crate::Timestamp;

/// No request of the array protocol waits longer, so recovery starts within this time after any outage.
const MAX_REQUEST_DELAY: Duration = Duration::from_secs(1);

/// Further attempts do not raise a delay.
const MAX_DOUBLING_COUNT: u32 = 16;

/// A delay that starts at `first_delay`, and doubles with each attempt up to `max_delay`.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    first_delay: Duration,
    max_delay: Duration,
}

impl Backoff {
    pub const fn new(first_delay: Duration, max_delay: Duration) -> Self {
        Self { first_delay, max_delay }
    }

    /// Returns the delay after an attempt that has followed `attempt_count` others.
    pub fn get_delay(self, attempt_count: u32) -> Duration {
        self.first_delay.saturating_mul(1 << attempt_count.min(MAX_DOUBLING_COUNT)).min(self.max_delay)
    }
}

/// Returns the [`Backoff`] delay of a request of the array protocol, which is never below `timeout`.
pub(crate) fn compute_backoff(timeout: Duration, attempt_count: u32) -> Duration {
    Backoff::new(timeout, MAX_REQUEST_DELAY.max(timeout)).get_delay(attempt_count)
}

/// The time of the next attempt of a request that is repeated with [`compute_backoff`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct RetryTimer {
    deadline: Timestamp,
    attempt_count: u32,
}

impl RetryTimer {
    /// The first attempt is due at `now`.
    pub fn new(now: Timestamp) -> Self {
        Self { deadline: now, attempt_count: 0 }
    }

    pub fn deadline(&self) -> Timestamp {
        self.deadline
    }

    /// Schedules the attempt after one that is made at `now`.
    pub fn record_attempt(&mut self, now: Timestamp, timeout: Duration) {
        self.deadline = now + compute_backoff(timeout, self.attempt_count);
        self.attempt_count = self.attempt_count.saturating_add(1);
    }

    /// Returns true if an attempt is due at `now`, and then records it.
    pub fn start_attempt(&mut self, now: Timestamp, timeout: Duration) -> bool {
        let is_due = self.deadline <= now;
        if is_due {
            self.record_attempt(now, timeout);
        }
        is_due
    }
}

pub(crate) fn is_due(deadline: Option<Timestamp>, now: Timestamp) -> bool {
    deadline.is_some_and(|deadline| deadline <= now)
}

pub(crate) fn find_earliest(deadlines: impl IntoIterator<Item = Option<Timestamp>>) -> Option<Timestamp> {
    deadlines.into_iter().flatten().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_doubles_up_to_its_limit() {
        let backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(30));
        assert_eq!(
            [0, 1, 2, 3, u32::MAX].map(|count| backoff.get_delay(count).as_millis()),
            [5, 10, 20, 30, 30]
        );
    }

    #[test]
    fn a_request_waits_for_its_timeout_even_above_the_limit() {
        assert_eq!(compute_backoff(Duration::from_millis(20), u32::MAX), MAX_REQUEST_DELAY);
        assert_eq!(compute_backoff(MAX_REQUEST_DELAY * 3, 2), MAX_REQUEST_DELAY * 3);
    }

    #[test]
    fn a_timer_permits_one_attempt_per_delay() {
        let (mut timer, timeout) = (RetryTimer::new(Timestamp::ZERO), Duration::from_millis(10));
        let attempts = (0..100).filter(|&time| timer.start_attempt(Duration::from_millis(time), timeout));
        assert_eq!(Vec::from_iter(attempts), [0, 10, 30, 70]);
    }
}
