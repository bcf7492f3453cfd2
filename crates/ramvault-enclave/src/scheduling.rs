//! Where the enclave's thread runs, and whether it polls or sleeps (`journal/polling-and-affinity.md`).
//!
//! Waking an idle CPU costs several times more than handling a small message, so members with little
//! traffic share a CPU that one wakeup serves, or that polling keeps awake.

use std::time::{Duration, Instant};

use ramvault_protocol::Timestamp;
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::control::CpuAffinity;

/// The shortest time over which the traffic rate is measured.
const RATE_WINDOW: Duration = Duration::from_millis(20);
/// How long an enclave stays off the shared CPU after its start or a burst.
const BULK_HOLD_TIME: Duration = Duration::from_millis(500);
/// A longer yield means that a compute-bound process shares the CPU. Each yield then costs a whole time
/// slice, while a sleeping enclave would preempt that process.
const MAX_YIELD_TIME: Duration = Duration::from_millis(1);
const CONTENTION_BACKOFF: Duration = Duration::from_millis(20);
/// Above this traffic, which takes an unpaced refill, the thread is more than half busy and its pauses are
/// short. Waking it from each would cost the senders more than it saves (`journal/refill.md`).
const SATURATED_BYTES_PER_S: f64 = 5e8;

pub(crate) struct Scheduling {
    polling_time: Duration,
    polling_deadline: Timestamp,
    last_message_time: Timestamp,
    contended_until: Timestamp,
    affinity: Option<CpuAffinity>,
    /// `None` until the first update.
    is_bulk: Option<bool>,
    bulk_until: Timestamp,
    saturated_until: Timestamp,
    /// The time and the traffic counter at the start of the rate window.
    window_start: (Timestamp, u64),
}

impl Scheduling {
    pub fn new(now: Timestamp, polling_time: Duration, affinity: Option<CpuAffinity>) -> Self {
        Self {
            polling_time,
            polling_deadline: now,
            last_message_time: now,
            contended_until: now,
            affinity,
            is_bulk: None,
            // The handshakes and the first page faults would delay the others on the shared CPU.
            bulk_until: now + BULK_HOLD_TIME,
            saturated_until: now,
            window_start: (now, 0),
        }
    }

    /// Polls only after a gap that polling would have covered, so a member with sparse traffic sleeps.
    pub fn record_client_message(&mut self, now: Timestamp) {
        let gap = now.saturating_sub(std::mem::replace(&mut self.last_message_time, now));
        if !gap.is_zero() && gap <= self.polling_time {
            self.polling_deadline = now + self.polling_time;
        }
    }

    /// Off the shared CPU, polling would cost a core per member, unless the member needs that core anyway.
    pub fn is_polling(&self, now: Timestamp) -> bool {
        let awaits_client = now < self.polling_deadline && self.is_bulk != Some(true);
        now >= self.contended_until && (awaits_client || now < self.saturated_until)
    }

    /// Lets the other members on this CPU poll.
    pub fn yield_cpu(&mut self, now: Timestamp) {
        let start = Instant::now();
        std::thread::yield_now();
        let elapsed = start.elapsed();
        if elapsed > MAX_YIELD_TIME {
            self.contended_until = now + elapsed + CONTENTION_BACKOFF;
        }
    }

    /// Moves the thread to or from the shared CPU. `traffic_bytes` is the total sent and received.
    pub fn update_affinity(&mut self, now: Timestamp, traffic_bytes: u64) {
        let Some(cpus) = self.select_cpus(now, traffic_bytes) else { return };
        let mut set = CpuSet::new();
        cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
        if let Err(error) = sched_setaffinity(None, &set) {
            tracing::warn!(%error, ?cpus, "cannot set the CPU affinity; continuing without it");
            (self.affinity, self.polling_time) = (None, Duration::ZERO);
        }
    }

    /// Judges a window before it ends, so that a backlog is not processed on the shared CPU.
    fn measure_rate(&mut self, now: Timestamp, traffic_bytes: u64) -> f64 {
        let elapsed = now.saturating_sub(self.window_start.0);
        let bytes_per_s =
            (traffic_bytes - self.window_start.1) as f64 / elapsed.max(RATE_WINDOW).as_secs_f64();
        if elapsed >= RATE_WINDOW {
            self.window_start = (now, traffic_bytes);
        }
        if bytes_per_s > SATURATED_BYTES_PER_S {
            self.saturated_until = now + 2 * RATE_WINDOW;
        }
        bytes_per_s
    }

    /// Returns the CPUs to run on, if they have changed.
    fn select_cpus(&mut self, now: Timestamp, traffic_bytes: u64) -> Option<&[usize]> {
        let bytes_per_s = self.measure_rate(now, traffic_bytes);
        let affinity = self.affinity.as_ref()?;
        if bytes_per_s > affinity.max_shared_bytes_per_s as f64 {
            self.bulk_until = now + BULK_HOLD_TIME;
        }
        let is_bulk = now < self.bulk_until;
        (self.is_bulk.replace(is_bulk) != Some(is_bulk))
            .then(|| if is_bulk { &affinity.bulk_cpus } else { std::slice::from_ref(&affinity.shared_cpu) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polls_while_saturated_and_sleeps_soon_after() {
        let mut scheduling = Scheduling::new(Timestamp::ZERO, Duration::ZERO, None);
        for (time_ms, traffic_mb, is_polling) in
            [(20, 5, false), (40, 25, true), (60, 25, true), (80, 25, false)]
        {
            let now = Duration::from_millis(time_ms);
            scheduling.update_affinity(now, traffic_mb << 20);
            assert_eq!(scheduling.is_polling(now), is_polling, "at {time_ms} ms");
        }
    }

    #[test]
    fn shares_a_cpu_and_polls_only_while_traffic_is_light() {
        let affinity = CpuAffinity { shared_cpu: 7, bulk_cpus: vec![1, 2], max_shared_bytes_per_s: 1000 };
        let mut scheduling = Scheduling::new(Timestamp::ZERO, Duration::from_secs(1), Some(affinity));
        let steps: [(u64, u64, Option<&[usize]>, bool); 6] = [
            (0, 0, Some(&[1, 2]), false),
            (600, 100, Some(&[7]), true),
            (700, 200, None, true),
            (800, 400, Some(&[1, 2]), false),
            (1200, 400, None, false),
            (1300, 400, Some(&[7]), true),
        ];
        for (time_ms, traffic_bytes, expected_cpus, is_polling) in steps {
            let now = Duration::from_millis(time_ms);
            scheduling.record_client_message(now);
            assert_eq!(scheduling.select_cpus(now, traffic_bytes), expected_cpus, "at {time_ms} ms");
            assert_eq!(scheduling.is_polling(now), is_polling, "at {time_ms} ms");
        }
        scheduling.record_client_message(Duration::from_millis(2400));
        assert!(!scheduling.is_polling(Duration::from_millis(2400)));
    }
}
