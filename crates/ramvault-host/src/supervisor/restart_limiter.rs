//! Limits the rate of home members' restarts (`journal/supervisor.md`).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// Between the restarts of two arrays. Each is up to 3 process starts and 36 handshakes.
const RESTART_INTERVAL: Duration = Duration::from_millis(40);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(3);
/// This many arrays restart without delay.
const MAX_UNDELAYED_ARRAY_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RestartLimiter {
    /// By array, for the recent exits.
    restart_times: BTreeMap<usize, Instant>,
}

impl RestartLimiter {
    /// Returns how long a member of `array` waits for its restart. The members of one array restart
    /// together, so that they share a seal and the decoding.
    pub fn schedule_restart(&mut self, now: Instant, array: usize) -> Duration {
        let restart_times = &mut self.restart_times;
        restart_times.retain(|_, time| now <= *time + RESTART_INTERVAL * MAX_UNDELAYED_ARRAY_COUNT as u32);
        let turn = restart_times.len().saturating_sub(MAX_UNDELAYED_ARRAY_COUNT - 1);
        let delay = (RESTART_INTERVAL * turn as u32).min(MAX_RESTART_DELAY);
        restart_times.entry(array).or_insert(now + delay).saturating_duration_since(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_arrays_take_turns_to_restart() {
        let (start, mut limiter) = (Instant::now(), RestartLimiter::default());
        let delays = [0, 1, 2, 3, 4, 5, 4, 0].map(|array| limiter.schedule_restart(start, array).as_millis());
        assert_eq!(delays, [0, 0, 0, 0, 40, 80, 40, 0]);
        assert_eq!(
            (6..1000).map(|array| limiter.schedule_restart(start, array)).max(),
            Some(MAX_RESTART_DELAY)
        );
        assert_eq!(limiter.schedule_restart(start + Duration::from_secs(4), 999), Duration::ZERO);
    }
}
