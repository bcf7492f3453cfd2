//! Limits the rate and the concurrency of home members' restarts (`journal/supervisor.md`).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// Between the restarts of two arrays. Each is up to 3 process starts and 36 handshakes.
const RESTART_INTERVAL: Duration = Duration::from_millis(40);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(3);
/// This many arrays restart without delay.
const MAX_UNDELAYED_ARRAY_COUNT: usize = 4;
const CORES_PER_CONCURRENT_RESTART: usize = 4;

pub(super) struct RestartLimiter {
    /// By array, for the recent exits.
    restart_times: Mutex<BTreeMap<usize, Instant>>,
    /// On saturated CPUs a start outlasts its turn. Each takes this process's `mmap_lock`, and a queue of
    /// them keeps it from a control connection's thread for seconds.
    start_locks: Vec<Mutex<()>>,
}

impl RestartLimiter {
    pub fn new(core_count: usize) -> Self {
        let lock_count = core_count.div_ceil(CORES_PER_CONCURRENT_RESTART);
        Self {
            restart_times: Mutex::default(),
            start_locks: (0..lock_count).map(|_| Mutex::default()).collect(),
        }
    }

    /// Waits for the turn of `array`, and for at least `backoff`. The caller holds the guard during the start.
    pub fn wait_for_turn(&self, array: usize, backoff: Duration) -> MutexGuard<'_, ()> {
        std::thread::sleep(backoff.max(self.schedule_restart(Instant::now(), array)));
        self.start_locks[array % self.start_locks.len()].lock()
    }

    /// Returns how long a member of `array` waits for its restart. The members of one array restart
    /// together, so that they share a seal and the decoding.
    fn schedule_restart(&self, now: Instant, array: usize) -> Duration {
        let mut restart_times = self.restart_times.lock();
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
        let (start, limiter) = (Instant::now(), RestartLimiter::new(1));
        let delays = [0, 1, 2, 3, 4, 5, 4, 0].map(|array| limiter.schedule_restart(start, array).as_millis());
        assert_eq!(delays, [0, 0, 0, 0, 40, 80, 40, 0]);
        assert_eq!(
            (6..1000).map(|array| limiter.schedule_restart(start, array)).max(),
            Some(MAX_RESTART_DELAY)
        );
        assert_eq!(limiter.schedule_restart(start + Duration::from_secs(4), 999), Duration::ZERO);
    }
}
