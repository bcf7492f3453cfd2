//! Predicts a new call's latency from the number of calls ahead of it (`journal/overload.md`).
//!
//! A batch counts as `compute_call_weight` calls, as a sample too.

use std::mem;
use std::time::Duration;

use super::Overload;
use crate::Timestamp;

/// Fewer open calls are no backlog, so a call behind them is always admitted.
const MIN_BACKLOG_COUNT: usize = 64;
/// At ten times the capacity, each sample of a window lets ten more calls in.
const WINDOW_SAMPLE_COUNT: usize = 16;
/// An estimate lasts for this long without a sample, or for its queue delay.
const MIN_LIFETIME: Duration = Duration::from_millis(100);
/// The first window of a backlog has no estimate to take its lifetime from.
const MAX_FIRST_WINDOW: Duration = Duration::from_millis(250);
const PARTIAL_BATCH_COUNT: f64 = 3.0;
/// A shorter first window is not limited by a slow link, and its overload needs an early estimate.
const MIN_BATCH_DURATION: Duration = Duration::from_millis(50);
/// A queue of this length is no stall. Calls may time out in it, so their latency understates it.
const LONG_QUEUE_DELAY: Duration = Duration::from_secs(3);
/// The lowest latency can rise at this interval.
const LATENCY_PERIOD: Duration = Duration::from_millis(500);
/// A call keeps two thirds of its time for the variation between calls, but at most this.
const MAX_MARGIN: Duration = Duration::from_secs(1);
/// No call is refused until calls have really queued for 1 / this of its budget.
const MAX_EXTRAPOLATION_FACTOR: u32 = 16;
/// A call that the recent peak of the success rate would serve in time is admitted until calls have queued for all but
/// 1 / this of its budget, because a lower rate may be a stall.
const STALL_MARGIN_DIVISOR: u32 = 4;
/// The time constant of the success rate.
const RECENT_RATE_DURATION: Duration = Duration::from_millis(250);
/// The time constant of the decay of its peak, which must outlast a stall.
const PEAK_RATE_DURATION: Duration = Duration::from_secs(20);

/// What recent calls have measured. The default admits every call.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DelayEstimate {
    /// The latency of a call that waits for no other.
    pub min_latency: Duration,
    /// The mean latency of recent calls above `min_latency`.
    pub queue_delay: Duration,
    /// What each open call adds to the latency of a new one.
    pub delay_per_call: Duration,
    /// The time between successes at the recent peak of their rate, which may precede the backlog.
    pub success_interval: Duration,
    pub expiry_time: Timestamp,
}

impl DelayEstimate {
    /// Refuses a call that has `timeout` left, unless it is likely to finish behind `open_count` others.
    pub fn check_call(&self, now: Timestamp, open_count: usize, timeout: Duration) -> Result<(), Overload> {
        if open_count < MIN_BACKLOG_COUNT || self.expiry_time <= now {
            return Ok(());
        }
        let slack = timeout.saturating_sub(self.min_latency);
        let budget = slack - (slack - slack / 3).min(MAX_MARGIN);
        let open_count = open_count.try_into().unwrap_or(u32::MAX);
        let delay = self.delay_per_call.saturating_mul(open_count);
        let may_be_stall = self.success_interval.saturating_mul(open_count) <= budget;
        let min_queue_delay = if may_be_stall {
            budget - budget / STALL_MARGIN_DIVISOR
        } else {
            budget / MAX_EXTRAPOLATION_FACTOR
        };
        if delay <= budget || self.queue_delay < min_queue_delay {
            return Ok(());
        }
        Err(Overload::Deadline { expected_latency: self.min_latency.saturating_add(delay), timeout })
    }
}

#[derive(Default)]
struct Window {
    sample_count: usize,
    total_latency: Duration,
    /// The calls that were open when each sample began.
    total_open_count: usize,
}

/// Decayed sums over about one turnover of the backlog.
#[derive(Default)]
struct Sums {
    sample_count: f64,
    seconds: f64,
    queue_seconds: f64,
    open_count: f64,
}

/// The successes since `start_time`.
#[derive(Default)]
struct LatencyPeriod {
    start_time: Timestamp,
    min_latency: Option<Duration>,
    /// Whether one began without a backlog. A longer round trip looks like a queue until admission has removed that.
    has_unqueued_call: bool,
}

#[derive(Default)]
pub(super) struct DelayMeter {
    window: Window,
    /// Set by the first sample of a backlog, so that the stall that caused it is not taken for slow service.
    window_start_time: Option<Timestamp>,
    sums: Sums,
    min_latency: Option<Duration>,
    latency_period: LatencyPeriod,
    /// The successes of about the `RECENT_RATE_DURATION` before `update_time`.
    recent_success_count: f64,
    peak_success_count: f64,
    update_time: Timestamp,
    /// How long the last call waited for the volume's thread, and how many calls wait now.
    pub input_delay: Duration,
    pub input_count: usize,
    estimate: DelayEstimate,
}

impl DelayMeter {
    pub fn record_success(&mut self, latency: Duration, open_count: usize, weight: usize) {
        self.min_latency = Some(self.min_latency.map_or(latency, |earlier| earlier.min(latency)));
        let period = &mut self.latency_period;
        period.min_latency = Some(period.min_latency.map_or(latency, |earlier| earlier.min(latency)));
        period.has_unqueued_call |= open_count <= MIN_BACKLOG_COUNT;
        self.recent_success_count += weight as f64;
        self.record_sample(latency, open_count, weight);
    }

    /// Takes a success, or a call that a backlog has kept until its deadline.
    pub fn record_sample(&mut self, latency: Duration, open_count: usize, weight: usize) {
        self.window.sample_count += weight;
        self.window.total_latency =
            self.window.total_latency.saturating_add(latency.saturating_mul(weight as u32));
        self.window.total_open_count += open_count * weight;
    }

    pub fn get_min_latency(&self) -> Duration {
        self.min_latency.unwrap_or_default()
    }

    /// Call after each batch of inputs.
    pub fn update_estimate(&mut self, now: Timestamp, open_count: usize) -> DelayEstimate {
        if now.saturating_sub(self.latency_period.start_time) >= LATENCY_PERIOD {
            let period = mem::replace(
                &mut self.latency_period,
                LatencyPeriod { start_time: now, ..LatencyPeriod::default() },
            );
            if period.has_unqueued_call {
                self.min_latency = period.min_latency;
            }
        }
        let elapsed = now.saturating_sub(mem::replace(&mut self.update_time, now));
        self.recent_success_count /= 1.0 + elapsed.div_duration_f64(RECENT_RATE_DURATION);
        self.peak_success_count = (self.peak_success_count
            / (1.0 + elapsed.div_duration_f64(PEAK_RATE_DURATION)))
        .max(self.recent_success_count);
        let start_time = self.window_start_time.filter(|_| now < self.estimate.expiry_time);
        match start_time {
            Some(_) if self.window.sample_count < WINDOW_SAMPLE_COUNT => {}
            Some(start_time) => self.finish_window(now, now - start_time, open_count),
            None => {
                let has_backlog =
                    mem::take(&mut self.window).sample_count > 0 && open_count >= MIN_BACKLOG_COUNT;
                (self.window_start_time, self.sums) = (has_backlog.then_some(now), Sums::default());
                let expiry_time =
                    if has_backlog { now.saturating_add(MAX_FIRST_WINDOW) } else { Timestamp::ZERO };
                self.estimate = DelayEstimate { expiry_time, ..DelayEstimate::default() };
            }
        }
        self.estimate
    }

    fn finish_window(&mut self, now: Timestamp, duration: Duration, open_count: usize) {
        let window = mem::take(&mut self.window);
        let (sample_count, min_latency) = (window.sample_count as f64, self.get_min_latency());
        let mean_latency = window.total_latency / window.sample_count as u32;
        let queue_delay = mean_latency.saturating_sub(min_latency).saturating_add(self.input_delay);
        let turnover_count = open_count.max(MIN_BACKLOG_COUNT) as f64;
        let (sums, decay) = (&mut self.sums, turnover_count / (turnover_count + sample_count));
        // Reads finish in batches, of which a few more are partly delivered when the first one ends.
        if sums.sample_count == 0.0 && duration >= MIN_BATCH_DURATION {
            sums.sample_count = PARTIAL_BATCH_COUNT * sample_count;
        }
        sums.sample_count = sums.sample_count * decay + sample_count;
        sums.seconds = sums.seconds * decay + duration.as_secs_f64();
        sums.queue_seconds = sums.queue_seconds * decay + sample_count * queue_delay.as_secs_f64();
        sums.open_count = sums.open_count * decay + window.total_open_count as f64;
        // One window of fast calls must not end the estimate: the next would rest on a single batch, and so vary widely.
        let mean_queue_delay =
            Duration::try_from_secs_f64(sums.queue_seconds / sums.sample_count).unwrap_or_default();
        let queue_delay = queue_delay.max(mean_queue_delay);
        // Both are Little's law. The latency overstates the delay after a stall, and the rate beside a silent home.
        let mut seconds_per_call = sums.seconds / sums.sample_count;
        if queue_delay < LONG_QUEUE_DELAY {
            seconds_per_call = seconds_per_call.min(sums.queue_seconds / sums.open_count);
        } else {
            self.peak_success_count = self.recent_success_count;
        }
        let has_backlog =
            open_count.max(window.total_open_count / window.sample_count) >= MIN_BACKLOG_COUNT / 2;
        self.window_start_time = has_backlog.then_some(now);
        self.estimate = DelayEstimate {
            min_latency,
            queue_delay,
            delay_per_call: Duration::try_from_secs_f64(seconds_per_call).unwrap_or_default(),
            success_interval: RECENT_RATE_DURATION.div_f64(self.peak_success_count.max(1.0)),
            expiry_time: now.saturating_add(queue_delay.max(MIN_LIFETIME)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_of_fast_calls_does_not_shorten_the_estimate_of_a_long_backlog() {
        const OPEN_COUNT: usize = 4_096;
        let (mut meter, mut now) = (DelayMeter::default(), Timestamp::ZERO);
        let mut finish_calls = |count, latency_ms, interval_ms| {
            now += Duration::from_millis(interval_ms);
            (0..count).for_each(|_| meter.record_success(Duration::from_millis(latency_ms), OPEN_COUNT, 1));
            meter.update_estimate(now, OPEN_COUNT)
        };
        finish_calls(1, 1, 0);
        (0..100).for_each(|_| _ = finish_calls(128, 2_880, 90));
        finish_calls(WINDOW_SAMPLE_COUNT, 1, 1);
        let delay = finish_calls(128, 2_880, 200).delay_per_call * OPEN_COUNT as u32;
        assert!((2_700..3_100).contains(&delay.as_millis()), "{delay:?}");
    }
}
