//! Congestion control for refill.
//!
//! Many joiners may share a link or a CPU. With a fixed window their replies queue for longer than the
//! retry timeouts, and the repeated requests then take the capacity (journal/bugs/refill-congestion-collapse.md).

use std::time::Duration;

use crate::Timestamp;

const INITIAL_SIZE: usize = 2;
/// Keeps the replies in flight within the transport's queues, whatever the host configures.
const MAX_SIZE: u32 = 256;
/// The queue delay allowed, in units of `base_latency`. On a fast path a longer queue adds no
/// throughput: it evicts the ranges from the CPUs' caches and delays reads (journal/refill.md).
const QUEUE_DELAY_FACTOR: u32 = 8;
/// A window of up to this size causes no queue by itself.
const MAX_PROBE_SIZE: usize = 8;
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(1);

/// The number of ranges that a joiner may have requested at once. It grows with each fast reply, shrinks
/// with each that was queued, and halves when no reply is fast for a while. Random loss slows only some
/// replies, by more than `max_queue_delay`, and so does not shrink it.
pub(super) struct RefillWindow {
    size: usize,
    max_size: usize,
    /// A reply that took this much longer than the fastest so far is slow, however long the path.
    max_queue_delay: Duration,
    min_latency: Option<Duration>,
    /// The lowest latency since the window last had its initial size, while it was small. Unlike `min_latency`,
    /// it recovers from a reply that came early because another joiner had requested the range.
    base_latency: Duration,
    /// The time of the last fast reply, of the last halving, or at which no range was open.
    interval_start: Timestamp,
}

impl RefillWindow {
    pub fn new(max_size: u32, max_queue_delay: Duration, now: Timestamp) -> Self {
        let max_size = max_size.clamp(1, MAX_SIZE) as usize;
        Self {
            size: INITIAL_SIZE.min(max_size),
            max_size,
            max_queue_delay,
            min_latency: None,
            base_latency: max_queue_delay,
            interval_start: now,
        }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    fn get_target_latency(&self) -> Duration {
        let queue_delay = self.base_latency.saturating_mul(QUEUE_DELAY_FACTOR).max(MIN_QUEUE_DELAY);
        let max_latency = self.min_latency.unwrap_or_default().saturating_add(self.max_queue_delay);
        self.base_latency.saturating_add(queue_delay).min(max_latency)
    }

    fn clamp_size(&self, size: usize) -> usize {
        size.max(INITIAL_SIZE).min(self.max_size)
    }

    /// Takes the distance by which a received range is ahead of this joiner's requests. A joiner that is
    /// more than a window ahead gets the decoders, and so restores one slot of redundancy sooner.
    pub fn record_lead(&mut self, range_count: u32) {
        if range_count > MAX_SIZE {
            self.halve();
        }
    }

    fn halve(&mut self) {
        self.size = self.clamp_size(self.size.div_ceil(2));
    }

    /// Takes the reply to a range that was requested once, with `open_count` ranges open including it.
    pub fn record_reply(&mut self, now: Timestamp, latency: Duration, open_count: usize) {
        let min_latency = self.min_latency.map_or(latency, |min_latency| min_latency.min(latency));
        self.min_latency = Some(min_latency);
        if self.size <= INITIAL_SIZE || (self.size <= MAX_PROBE_SIZE && latency < self.base_latency) {
            self.base_latency = latency;
        }
        if latency <= self.get_target_latency() {
            self.interval_start = now;
            // A window that pacing does not fill has not been tested.
            self.size = self.clamp_size(self.size + usize::from(open_count >= self.size));
        } else if latency <= min_latency.saturating_add(self.max_queue_delay) {
            // A lost message would have taken longer, so this is a queue.
            self.size = self.clamp_size(self.size - 1);
        }
    }

    pub fn check_congestion(&mut self, now: Timestamp, open_count: usize) {
        let is_congested =
            now.saturating_sub(self.interval_start) > self.get_target_latency().saturating_mul(2);
        if is_congested && open_count > 0 {
            self.halve();
        }
        if is_congested || open_count == 0 {
            self.interval_start = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window after each reply, on a path where a range takes `round_trip_ms` plus
    /// `queue_ms` for each open range, and every `loss_period`-th reply takes a retry timeout longer.
    fn simulate_path(round_trip_ms: u64, queue_ms: u64, loss_period: usize) -> Vec<usize> {
        let mut now = Duration::ZERO;
        let mut window = RefillWindow::new(32, Duration::from_millis(50), now);
        let deliver_reply = |reply_index: usize| {
            let open_count = window.size();
            let latency = Duration::from_millis(round_trip_ms + queue_ms * open_count as u64);
            let loss_delay =
                Duration::from_millis(if reply_index.is_multiple_of(loss_period) { 100 } else { 0 });
            now += latency / open_count as u32;
            window.record_reply(now, latency + loss_delay, open_count);
            window.check_congestion(now, open_count);
            window.size()
        };
        (1..=1000).map(deliver_reply).collect()
    }

    #[test]
    fn stays_fully_open_without_a_queue_despite_distance_and_loss() {
        for (round_trip_ms, loss_period) in [(1, usize::MAX), (400, usize::MAX), (2, 2)] {
            assert!(simulate_path(round_trip_ms, 0, loss_period)[100..].iter().all(|&size| size == 32));
        }
    }

    #[test]
    fn keeps_a_shared_queue_near_the_target_delay() {
        assert_eq!(simulate_path(1, 20, usize::MAX).into_iter().max(), Some(5));
    }

    #[test]
    fn keeps_a_short_queue_on_a_fast_path() {
        // Two open ranges take 2 ms, so the target is 18 ms.
        assert!(simulate_path(0, 1, usize::MAX)[100..].iter().all(|size| (18..=19).contains(size)));
    }

    #[test]
    fn recovers_from_a_reply_that_another_joiner_requested() {
        for early_index in 0..40 {
            let mut window = RefillWindow::new(32, Duration::from_millis(50), Duration::ZERO);
            for index in 0..100 {
                let latency = Duration::from_micros(if index == early_index { 10 } else { 8000 });
                window.record_reply(Duration::ZERO, latency, window.size());
            }
            assert_eq!(window.size(), 32, "early_index {early_index}");
        }
    }

    #[test]
    fn yields_only_to_a_joiner_that_is_far_ahead() {
        let mut window = RefillWindow::new(32, Duration::from_millis(50), Duration::ZERO);
        (0..40).for_each(|_| window.record_reply(Duration::ZERO, Duration::ZERO, 32));
        window.record_lead(MAX_SIZE);
        assert_eq!(window.size(), 32);
        window.record_lead(MAX_SIZE + 1);
        assert_eq!(window.size(), 16);
    }

    #[test]
    fn shrinks_while_no_reply_arrives() {
        let mut window = RefillWindow::new(32, Duration::from_millis(50), Duration::ZERO);
        (0..40).for_each(|_| window.record_reply(Duration::ZERO, Duration::ZERO, 32));
        let check_at = |step: u64| {
            window.check_congestion(Duration::from_millis(101 * step), 32);
            window.size()
        };
        assert_eq!((0..6).map(check_at).collect::<Vec<_>>(), [32, 16, 8, 4, 2, 2]);
    }
}
