//! The congestion control of every bulk transfer (`journal/flow-control.md`).
//!
//! The window grows until the median latency exceeds a target above the path's unloaded latency, the base. It then
//! drains the queue for one round, which measures the base again, and continues at the delivery rate times the base.
//! The base is a median and not a minimum, because on a path with jitter the minimum is an outlier.
//! A latency that persists at the smallest window is not the window's queue, and raises the target.

#[cfg(test)]
mod tests;

use std::time::Duration;

use crate::Timestamp;

/// The queue delay that is allowed is twice the jitter, within these fractions of the base. A queue that fills the link
/// between late replies adds to the latency of all other traffic.
const MIN_QUEUE_DELAY_RATIO: f64 = 0.2;
const MAX_QUEUE_DELAY_RATIO: f64 = 0.5;
/// The queue delay that is allowed on any path.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// The window while it drains, as a fraction of the delivery rate times the base.
const DRAIN_RATIO: f64 = 0.5;
/// A drain whose latency is below this fraction of the base may not have emptied the queue, and is repeated.
const REPEATED_DRAIN_RATIO: f64 = 0.8;
/// The base is at most this multiple of any round's median. Jitter rarely lowers a median that far.
const MAX_BASE_RATIO: f64 = 1.4;
/// The weights of a drain's latency in the base. A rise is slower, because it may be the queue of another flow.
const BASE_RISE_WEIGHT: f64 = 0.25;
const BASE_FALL_WEIGHT: f64 = 0.5;
/// The base exceeds the lowest latency by at most this many times the jitter, plus `MIN_QUEUE_DELAY`. Otherwise flows
/// that measure each other's queue would raise their targets without end.
const JITTER_FACTOR: u32 = 3;
/// Paced requests fill the window in this fraction of the base, so the window remains their limit.
const PACING_RATIO: f64 = 0.8;
/// The samples of a round, after the start.
const MIN_SAMPLE_COUNT: usize = 4;
const MAX_SAMPLE_COUNT: usize = 256;
/// After this many samples above the target with the smallest window, the path counts as longer. Flows with a higher
/// target drain within that time, and so reveal a queue of theirs.
const PATH_CHANGE_SAMPLE_COUNT: usize = 64;
/// The target floor follows this multiple of a round's highest latency, with these weights.
const FLOOR_RATIO: f64 = 1.5;
const FLOOR_RISE_WEIGHT: f64 = 0.25;
const FLOOR_FALL_WEIGHT: f64 = 0.125;
/// The floor counts up to this many times the jitter above the base, and only while the jitter exceeds the lowest latency.
const FLOOR_JITTER_FACTOR: u32 = 4;

/// Sizes are in a unit of the caller's choice, such as bytes, sectors or requests.
#[derive(Clone, Copy, Debug)]
pub struct FlowLimits {
    /// The smallest window, which also scales its growth. Usually one request.
    pub min_size: usize,
    pub initial_size: usize,
    pub max_size: usize,
    /// The target never exceeds the base by more than this. Keep it below the caller's retry timeout.
    pub max_queue_delay: Duration,
}

#[derive(Clone, Copy)]
enum Phase {
    /// The window doubles in each round.
    Start,
    Growth {
        round_count: u32,
    },
    Drain {
        previous_size: f64,
        /// The next size is at least this, because the latency may have been a stall and not a queue.
        min_next_size: f64,
        queued_latency: Duration,
    },
}

/// The samples of the requests that were sent since the window was last set.
#[derive(Default)]
struct Round {
    start_time: Option<Timestamp>,
    latencies: Vec<Duration>,
    sampled_amount: usize,
    /// Amount times seconds in flight, of all deliveries.
    occupancy: f64,
}

/// What the samples show of the path.
struct PathEstimate {
    base_latency: Duration,
    min_latency: Duration,
    /// The mean distance of a latency from the previous round's median. A standing queue adds little to it.
    jitter: Duration,
    last_median: Duration,
    /// The lowest target. Zero until a delay that is no queue, such as a retransmission, occurs at the smallest window.
    target_floor: Duration,
    /// The number and the lowest of the successive samples above the target with the smallest window.
    starved_samples: Option<(usize, Duration)>,
}

impl PathEstimate {
    fn update_jitter(&mut self, latencies: &[Duration], median: Duration) {
        let distances = latencies.iter().map(|latency| latency.abs_diff(self.last_median).min(median));
        self.jitter = (self.jitter * 3 + distances.sum::<Duration>() / latencies.len() as u32) / 4;
    }

    fn update_base_latency(&mut self, drain_latency: Duration) {
        let latency = drain_latency.min(self.min_latency + MIN_QUEUE_DELAY + self.jitter * JITTER_FACTOR);
        let weight = if latency > self.base_latency { BASE_RISE_WEIGHT } else { BASE_FALL_WEIGHT };
        self.base_latency = self.base_latency.mul_f64(1.0 - weight) + latency.mul_f64(weight);
    }

    /// `latencies` are ascending.
    fn detect_longer_path(&mut self, latencies: &[Duration], is_starved: bool) {
        let (count, lowest) = self.starved_samples.take().unwrap_or((0, Duration::MAX));
        let (count, lowest) = (count + latencies.len(), lowest.min(latencies[0]));
        if is_starved && count >= PATH_CHANGE_SAMPLE_COUNT {
            (self.min_latency, self.base_latency) = (lowest, self.base_latency.max(lowest));
        } else if is_starved {
            self.starved_samples = Some((count, lowest));
        }
    }

    /// `latencies` are ascending. A standing queue, also that of another flow, delays every request of a round. So a late
    /// round raises the floor only if one of its replies took no longer than the base.
    fn update_target_floor(
        &mut self,
        latencies: &[Duration],
        is_late: bool,
        is_smallest: bool,
        is_drain: bool,
    ) {
        // A floor that outlasted the heavy jitter would lengthen the queue for the rest of the transfer.
        if self.jitter < self.min_latency {
            self.target_floor = Duration::ZERO;
            return;
        }
        let sample = latencies[latencies.len() - 1].mul_f64(FLOOR_RATIO);
        // Once the smallest window has shown such delays, they also count at larger ones, which meet more of them.
        let may_rise = is_smallest || self.target_floor > self.base_latency;
        let weight = match sample > self.target_floor {
            true if may_rise && is_late && latencies[0] <= self.base_latency => FLOOR_RISE_WEIGHT,
            false if is_smallest || is_drain => FLOOR_FALL_WEIGHT,
            _ => return,
        };
        self.target_floor = self.target_floor.mul_f64(1.0 - weight) + sample.mul_f64(weight);
    }

    fn get_target_latency(&self, max_queue_delay: Duration) -> Duration {
        let [min_delay, max_delay] =
            [MIN_QUEUE_DELAY_RATIO, MAX_QUEUE_DELAY_RATIO].map(|ratio| self.base_latency.mul_f64(ratio));
        let queue_delay = (2 * self.jitter).clamp(min_delay, max_delay).max(MIN_QUEUE_DELAY);
        let floor_delay =
            self.target_floor.saturating_sub(self.base_latency).min(self.jitter * FLOOR_JITTER_FACTOR);
        self.base_latency + queue_delay.max(floor_delay).min(max_queue_delay)
    }

    /// The fraction of a window with `latency` that was not queued.
    fn get_unqueued_ratio(&self, latency: Duration) -> f64 {
        self.base_latency.div_duration_f64(latency).min(1.0)
    }
}

/// How much of a bulk transfer may be in flight. The caller counts what is open, and reports each reply.
pub struct FlowWindow {
    limits: FlowLimits,
    size: f64,
    phase: Phase,
    round: Round,
    /// `None` in the first round.
    path: Option<PathEstimate>,
    /// Whether the last round exceeded the target. The second in a row starts a drain, so jitter rarely does.
    was_queued: bool,
    /// The time of the last delivery, or of the last decrease for a timeout.
    progress_time: Timestamp,
}

impl FlowWindow {
    pub fn new(limits: FlowLimits) -> Self {
        let min_size = limits.min_size.max(1);
        let limits = FlowLimits { min_size, max_size: limits.max_size.max(min_size), ..limits };
        Self {
            limits,
            size: limits.initial_size.clamp(limits.min_size, limits.max_size) as f64,
            phase: Phase::Start,
            round: Round::default(),
            path: None,
            was_queued: false,
            progress_time: Timestamp::ZERO,
        }
    }

    /// The amount that may be in flight.
    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    /// The median latency above which the window shrinks, or `None` before the first round has ended.
    pub fn get_target_latency(&self) -> Option<Duration> {
        self.path.as_ref().map(|path| path.get_target_latency(self.limits.max_queue_delay))
    }

    /// The time after a request for `amount` that spreads the window's requests over a round trip.
    pub fn get_pacing_interval(&self, amount: usize) -> Duration {
        let base_latency = self.path.as_ref().map_or(Duration::ZERO, |path| path.base_latency);
        base_latency.mul_f64(PACING_RATIO * amount as f64 / self.size)
    }

    /// Ends the doubling, which overshoots the path's capacity for a few rounds. Call when other traffic must not wait.
    pub fn end_slow_start(&mut self) {
        if let Phase::Start = self.phase {
            self.phase = Phase::Growth { round_count: 0 };
        }
    }

    /// Takes the reply to a request for `amount`, which was sent `latency` before `now`. Omit a repeated request,
    /// whose latency is ambiguous.
    pub fn record_delivery(&mut self, now: Timestamp, latency: Duration, amount: usize) {
        self.record_past_delivery(now, now, latency, amount);
    }

    /// Like `record_delivery`, for a caller that learns of a reply only after its `delivery_time`.
    pub fn record_past_delivery(
        &mut self,
        now: Timestamp,
        delivery_time: Timestamp,
        latency: Duration,
        amount: usize,
    ) {
        let send_time = delivery_time.saturating_sub(latency);
        let start_time = *self.round.start_time.get_or_insert(send_time);
        self.progress_time = now;
        self.round.occupancy += amount as f64 * latency.as_secs_f64();
        if send_time < start_time {
            return;
        }
        self.round.latencies.push(latency);
        self.round.sampled_amount += amount;
        let sample_count = self.round.latencies.len();
        let has_enough_samples = sample_count >= MIN_SAMPLE_COUNT || matches!(self.phase, Phase::Start);
        if (has_enough_samples && 2 * self.round.sampled_amount >= self.get_size())
            || sample_count == MAX_SAMPLE_COUNT
        {
            let size = self.finish_round(delivery_time.saturating_sub(start_time));
            self.start_round(now, size);
        }
    }

    /// Call when a request has timed out. The window halves unless other replies arrive, so random loss does not shrink it.
    pub fn record_timeout(&mut self, now: Timestamp) {
        let target = self.get_target_latency().unwrap_or(self.limits.max_queue_delay);
        if now.saturating_sub(self.progress_time) > target.saturating_mul(2) {
            self.progress_time = now;
            if let Phase::Drain { .. } = self.phase {
                self.phase = Phase::Growth { round_count: 0 };
            }
            self.start_round(now, self.size / 2.0);
        }
    }

    /// Returns the next size.
    fn finish_round(&mut self, duration: Duration) -> f64 {
        let Self { limits, size, .. } = *self;
        let latencies = &mut self.round.latencies;
        latencies.sort_unstable();
        let median = (latencies[latencies.len() / 2] + latencies[(latencies.len() - 1) / 2]) / 2;
        let path = self.path.get_or_insert(PathEstimate {
            base_latency: median,
            min_latency: median,
            jitter: median / 3,
            last_median: median,
            target_floor: Duration::ZERO,
            starved_samples: None,
        });
        path.min_latency = path.min_latency.min(latencies[0]);
        // The first two rounds of a cycle differ from their predecessors by the window's own queue.
        if self.was_queued || !matches!(self.phase, Phase::Drain { .. } | Phase::Growth { round_count: 0 }) {
            path.update_jitter(latencies, median);
        }
        path.last_median = median;
        // The base may stem from a transient, such as an attach.
        let is_drain = matches!(self.phase, Phase::Drain { .. });
        if !is_drain {
            path.base_latency = path.base_latency.min(median.mul_f64(MAX_BASE_RATIO));
        }
        let is_queued = median > path.get_target_latency(limits.max_queue_delay);
        let is_smallest = size < 2.0 * limits.min_size as f64;
        path.update_target_floor(latencies, is_queued, is_smallest, is_drain);
        path.detect_longer_path(latencies, is_queued && is_smallest);

        let was_queued = std::mem::take(&mut self.was_queued);
        match &mut self.phase {
            Phase::Drain { min_next_size, .. }
                if median < path.base_latency.mul_f64(REPEATED_DRAIN_RATIO) =>
            {
                path.update_base_latency(median);
                *min_next_size *= DRAIN_RATIO;
                size * DRAIN_RATIO
            }
            &mut Phase::Drain { previous_size, min_next_size, queued_latency } => {
                path.update_base_latency(median);
                self.phase = Phase::Growth { round_count: 0 };
                min_next_size.max(previous_size * path.get_unqueued_ratio(queued_latency))
            }
            _ if is_queued && was_queued => {
                self.phase =
                    Phase::Drain { previous_size: size, min_next_size: size / 2.0, queued_latency: median };
                size * DRAIN_RATIO * path.get_unqueued_ratio(median)
            }
            _ if is_queued => {
                self.was_queued = true;
                size
            }
            // A window that the caller does not fill has not been tested.
            _ if 3.0 * self.round.occupancy < size * duration.as_secs_f64() => size,
            Phase::Start => 2.0 * size,
            // The steps grow, so any path soon fills. A smaller window gains a larger fraction, so flows converge.
            Phase::Growth { round_count } => {
                *round_count = round_count.saturating_add(1);
                size + (f64::from(*round_count) * (size * limits.min_size as f64).sqrt() / 8.0)
                    .min(size / 4.0)
            }
        }
    }

    fn start_round(&mut self, now: Timestamp, size: f64) {
        self.size = size.clamp(self.limits.min_size as f64, self.limits.max_size as f64);
        self.round = Round { start_time: Some(now), ..Round::default() };
    }
}
