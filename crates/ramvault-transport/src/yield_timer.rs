//! Lets a thread with bulk work share its CPU (`journal/tail-on-one-machine.md`).
//!
//! The kernel often queues a woken thread behind a running one although other CPUs are idle, above all in a virtual
//! machine. A commit then waits for the rest of a time slice, which is about 3 ms.

use std::time::{Duration, Instant};

/// About as long as a wakeup takes.
const YIELD_INTERVAL: Duration = Duration::from_micros(100);
/// A longer yield means that a compute-bound process shares the CPU. Each yield then costs a whole time slice.
const MAX_YIELD_TIME: Duration = Duration::from_millis(1);
const CONTENTION_BACKOFF: Duration = Duration::from_millis(20);

/// Decides when its thread yields.
pub struct YieldTimer {
    /// When the thread last woke or yielded.
    start_time: Instant,
    contended_until: Instant,
}

impl Default for YieldTimer {
    fn default() -> Self {
        let now = Instant::now();
        Self { start_time: now, contended_until: now }
    }
}

impl YieldTimer {
    /// Call when the thread has slept.
    pub fn restart(&mut self) {
        self.start_time = Instant::now();
    }

    /// Call between two steps of the work, without a lock.
    pub fn yield_if_due(&mut self) {
        if self.is_due(Instant::now()) {
            self.yield_cpu();
        }
    }

    pub fn yield_cpu(&mut self) {
        let start_time = Instant::now();
        std::thread::yield_now();
        self.record_yield(start_time, Instant::now());
    }

    /// Whether a recent yield was slow.
    pub fn is_contended(&self, now: Instant) -> bool {
        now < self.contended_until
    }

    fn is_due(&self, now: Instant) -> bool {
        now >= self.start_time + YIELD_INTERVAL && !self.is_contended(now)
    }

    fn record_yield(&mut self, start_time: Instant, end_time: Instant) {
        self.start_time = end_time;
        if end_time > start_time + MAX_YIELD_TIME {
            self.contended_until = end_time + CONTENTION_BACKOFF;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_yield_is_due_after_the_interval_or_after_the_backoff_of_a_slow_yield() {
        for (yield_time, expected_delay) in
            [(MAX_YIELD_TIME, YIELD_INTERVAL), (2 * MAX_YIELD_TIME, CONTENTION_BACKOFF)]
        {
            let mut timer = YieldTimer::default();
            let end_time = timer.start_time + yield_time;
            timer.record_yield(timer.start_time, end_time);
            assert!(!timer.is_due(end_time + expected_delay - Duration::from_nanos(1)));
            assert!(timer.is_due(end_time + expected_delay));
        }
    }
}
