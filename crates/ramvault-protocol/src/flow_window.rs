//! The congestion control of every bulk transfer (`journal/flow-control.md`).
//!
//! The window grows until the mean latency exceeds a target above the path's unloaded latency. It then falls to less
//! than the delivery rate times that latency, which empties the queue, so the next round measures the unloaded
//! latency again. That is a mean and not a minimum, because on a path with jitter the minimum is an outlier.

#[cfg(test)]
mod tests;

use std::time::Duration;

use crate::Timestamp;

/// The queue delay that is allowed, as a fraction of the unloaded latency.
const QUEUE_DELAY_RATIO: f64 = 0.5;
/// The queue delay that is allowed on any path.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// The window after a decrease, as a fraction of the delivery rate times the unloaded latency.
const DRAIN_RATIO: f64 = 0.85;
/// A round has at least this many samples, except at the start.
const MIN_ROUND_SAMPLE_COUNT: u32 = 4;
/// A sample counts as at most this many targets, so that a few stalled requests do not decide a round.
const MAX_SAMPLE_RATIO: u32 = 3;
/// The mean latency of an unloaded path exceeds its minimum by at most this many times its jitter.
const JITTER_FACTOR: u32 = 3;
/// After this many successive rounds above the target with the smallest window, the path counts as changed.
const PATH_CHANGE_ROUND_COUNT: u32 = 4;

/// Sizes are in a unit of the caller's choice, such as bytes, sectors or requests.
#[derive(Clone, Copy, Debug)]
pub struct FlowLimits {
    /// The smallest window, and the unit of its growth. Usually one request.
    pub min_size: usize,
    pub initial_size: usize,
    pub max_size: usize,
    /// The target never exceeds the lowest latency by more than this. Keep it below the caller's retry timeout.
    pub max_queue_delay: Duration,
}

/// The samples of the requests that were sent since the window last changed.
#[derive(Default)]
struct Round {
    start_time: Option<Timestamp>,
    sample_count: u32,
    sampled_amount: usize,
    latency_sum: Duration,
    /// Amount times seconds in flight, of all deliveries.
    occupancy: f64,
}

/// How much of a bulk transfer may be in flight. The caller counts what is open, and reports each reply.
pub struct FlowWindow {
    limits: FlowLimits,
    size: usize,
    round: Round,
    /// The rounds of growth since the last decrease, or `None` before the first.
    growth_round_count: Option<usize>,
    /// The successive rounds above the target with the smallest window.
    starved_round_count: u32,
    /// The mean latency without a queue, or `None` in the first round.
    base_latency: Option<Duration>,
    min_latency: Duration,
    /// The mean difference between successive latencies. A standing queue adds little to it.
    jitter: Duration,
    last_latency: Option<Duration>,
    /// The time of the last delivery, or of the last decrease for a timeout.
    progress_time: Timestamp,
}

impl FlowWindow {
    pub fn new(limits: FlowLimits) -> Self {
        let min_size = limits.min_size.max(1);
        let limits = FlowLimits { min_size, max_size: limits.max_size.max(min_size), ..limits };
        Self {
            limits,
            size: limits.initial_size.clamp(limits.min_size, limits.max_size),
            round: Round::default(),
            growth_round_count: None,
            starved_round_count: 0,
            base_latency: None,
            min_latency: Duration::MAX,
            jitter: Duration::ZERO,
            last_latency: None,
            progress_time: Timestamp::ZERO,
        }
    }

    /// The amount that may be in flight.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// The mean latency above which the window shrinks, or `None` before the first round has ended.
    pub fn get_target_latency(&self) -> Option<Duration> {
        let base_latency = self.base_latency?;
        let target = base_latency + base_latency.mul_f64(QUEUE_DELAY_RATIO).max(MIN_QUEUE_DELAY);
        Some(target.min(self.min_latency.saturating_add(self.limits.max_queue_delay)))
    }

    /// Takes the reply to a request for `amount`, which was sent `latency` before `now`. Omit a repeated request,
    /// whose latency is ambiguous.
    pub fn record_delivery(&mut self, now: Timestamp, latency: Duration, amount: usize) {
        let send_time = now.saturating_sub(latency);
        let start_time = *self.round.start_time.get_or_insert(send_time);
        self.progress_time = now;
        self.round.occupancy += amount as f64 * latency.as_secs_f64();
        self.min_latency = self.min_latency.min(latency);
        let max_latency = self.get_target_latency().filter(|_| self.starved_round_count == 0);
        let latency = max_latency.map_or(latency, |target| latency.min(target * MAX_SAMPLE_RATIO));
        if let Some(last_latency) = self.last_latency.replace(latency) {
            self.jitter = (self.jitter * 15 + last_latency.abs_diff(latency)) / 16;
        }
        if send_time < start_time {
            return;
        }
        self.round.sample_count += 1;
        self.round.sampled_amount += amount;
        self.round.latency_sum += latency;
        if 2 * self.round.sampled_amount >= self.size
            && (self.round.sample_count >= MIN_ROUND_SAMPLE_COUNT || self.growth_round_count.is_none())
        {
            self.finish_round(now, now.saturating_sub(start_time));
        }
    }

    /// Call when a request has timed out. The window halves unless other replies arrive, so random loss does not shrink it.
    pub fn record_timeout(&mut self, now: Timestamp) {
        let target = self.get_target_latency().unwrap_or(self.limits.max_queue_delay);
        if now.saturating_sub(self.progress_time) > 2 * target {
            self.progress_time = now;
            self.start_round(now, self.size / 2);
        }
    }

    fn finish_round(&mut self, now: Timestamp, duration: Duration) {
        let latency = self.round.latency_sum / self.round.sample_count;
        let base_latency = self.update_base_latency(latency);
        let size = if self.get_target_latency().is_some_and(|target| latency > target) {
            self.starved_round_count += u32::from(self.size == self.limits.min_size);
            self.growth_round_count = Some(0);
            let ratio = DRAIN_RATIO * base_latency.div_duration_f64(latency).min(1.0);
            (self.size as f64 * ratio.max(0.5)) as usize
        } else {
            self.starved_round_count = 0;
            // A window that the caller does not fill has not been tested.
            let is_filled = 3.0 * self.round.occupancy >= self.size as f64 * duration.as_secs_f64();
            self.size + self.advance_growth() * usize::from(is_filled)
        };
        self.start_round(now, size);
    }

    /// Flows that share a queue decrease together and then grow by equal steps, so their windows converge.
    fn advance_growth(&mut self) -> usize {
        let Some(round_count) = &mut self.growth_round_count else { return self.size };
        *round_count += 1;
        round_count.saturating_mul(self.limits.min_size).min(self.size.div_ceil(4))
    }

    fn update_base_latency(&mut self, latency: Duration) -> Duration {
        if self.starved_round_count >= PATH_CHANGE_ROUND_COUNT {
            (self.base_latency, self.min_latency, self.growth_round_count) = (None, latency, None);
        }
        let base_latency = match self.base_latency {
            None => latency,
            // The queue of other flows must not count as the path, or each flow would raise the others' targets.
            Some(base_latency) if self.growth_round_count == Some(0) => {
                let max_latency = self.min_latency + MIN_QUEUE_DELAY + self.jitter * JITTER_FACTOR;
                (base_latency + latency.min(max_latency)) / 2
            }
            Some(base_latency) => base_latency,
        };
        *self.base_latency.insert(base_latency)
    }

    fn start_round(&mut self, now: Timestamp, size: usize) {
        self.size = size.clamp(self.limits.min_size, self.limits.max_size);
        self.round = Round { start_time: Some(now), ..Round::default() };
    }
}
