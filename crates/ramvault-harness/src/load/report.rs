//! Aggregates per-operation samples into a report.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::SentTraffic;

/// How an operation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Success,
    /// A refusal or a timeout, with the name of its kind.
    Error(&'static str),
    /// A wrong answer.
    Mismatch,
}

/// One finished operation. Times are offsets into the run.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub scheduled_at: Duration,
    pub submitted_at: Duration,
    pub finished_at: Duration,
    pub outcome: Outcome,
}

/// The result of a run. Latency is measured from the scheduled start, and an operation that did not
/// succeed counts as at least [`LoadOptions::timeout`](super::LoadOptions::timeout).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadReport {
    /// Successful operations only.
    pub operations_per_s: f64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub p999_us: u64,
    pub max_us: u64,
    /// The highest `p99_us` in `seconds`.
    pub worst_second_p99_us: u64,
    pub error_count: u64,
    pub mismatch_count: u64,
    /// Successful or not.
    pub operation_count: u64,
    pub duration_s: f64,
    /// The longest time without a successful completion. Exact from 1 ms upward.
    pub max_gap_us: u64,
    /// How late the generator submitted requests. The latencies include it.
    pub schedule_lag_p50_us: u64,
    pub schedule_lag_p99_us: u64,
    /// Everything that the process gave to its TCP sockets, per successful operation.
    pub sent_bytes_per_operation: f64,
    /// TCP segments, including bare acknowledgments.
    pub sent_packets_per_operation: f64,
    pub sent_packets_per_s: f64,
    pub error_counts_by_kind: BTreeMap<String, u64>,
    pub seconds: Vec<SecondReport>,
}

/// The operations that finished in one second of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SecondReport {
    pub success_count: u64,
    /// Errors and mismatches.
    pub failure_count: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub max_us: u64,
}

struct Tally {
    latencies_us: Histogram<u64>,
    success_count: u64,
}

impl Tally {
    fn new(significant_digits: u8) -> Self {
        Self { latencies_us: create_histogram(significant_digits), success_count: 0 }
    }
}

pub(super) struct Aggregator {
    timeout: Duration,
    total: Tally,
    seconds: Vec<Tally>,
    schedule_lags_us: Histogram<u64>,
    /// The first and last success of each millisecond, as samples do not arrive in order.
    success_spans: BTreeMap<u64, (Duration, Duration)>,
    error_counts_by_kind: BTreeMap<&'static str, u64>,
    mismatch_count: u64,
    last_finished_at: Duration,
}

impl Aggregator {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            total: Tally::new(3),
            seconds: Vec::new(),
            schedule_lags_us: create_histogram(2),
            success_spans: BTreeMap::new(),
            error_counts_by_kind: BTreeMap::new(),
            mismatch_count: 0,
            last_finished_at: Duration::ZERO,
        }
    }

    pub fn record_sample(&mut self, sample: Sample) {
        let Sample { scheduled_at, submitted_at, finished_at, outcome } = sample;
        let is_success = outcome == Outcome::Success;
        let elapsed = finished_at.saturating_sub(scheduled_at);
        let latency = if is_success { elapsed } else { elapsed.max(self.timeout) };
        let second = finished_at.as_secs() as usize;
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, || Tally::new(2));
        }
        for tally in [&mut self.total, &mut self.seconds[second]] {
            record_duration(&mut tally.latencies_us, latency);
            tally.success_count += u64::from(is_success);
        }
        record_duration(&mut self.schedule_lags_us, submitted_at.saturating_sub(scheduled_at));
        self.last_finished_at = self.last_finished_at.max(finished_at);
        match outcome {
            Outcome::Success => {
                let millisecond = finished_at.as_millis() as u64;
                let span = self.success_spans.entry(millisecond).or_insert((finished_at, finished_at));
                *span = (span.0.min(finished_at), span.1.max(finished_at));
            }
            Outcome::Error(kind) => *self.error_counts_by_kind.entry(kind).or_default() += 1,
            Outcome::Mismatch => self.mismatch_count += 1,
        }
    }

    /// The run lasted until its last operation finished, and at least `min_duration`.
    pub fn build_report(&self, min_duration: Duration, traffic: SentTraffic) -> LoadReport {
        let duration_s = self.last_finished_at.max(min_duration).as_secs_f64();
        let latencies_us = &self.total.latencies_us;
        let error_counts = self.error_counts_by_kind.iter();
        let seconds: Vec<_> = self.seconds.iter().map(build_second_report).collect();
        let divide_by_successes = |count: u64| match self.total.success_count {
            0 => 0.0,
            success_count => count as f64 / success_count as f64,
        };
        let compute_rate = |count: u64| if duration_s > 0.0 { count as f64 / duration_s } else { 0.0 };
        LoadReport {
            operations_per_s: compute_rate(self.total.success_count),
            p50_us: latencies_us.value_at_quantile(0.5),
            p99_us: latencies_us.value_at_quantile(0.99),
            p999_us: latencies_us.value_at_quantile(0.999),
            max_us: latencies_us.max(),
            worst_second_p99_us: seconds.iter().map(|second| second.p99_us).max().unwrap_or(0),
            error_count: self.error_counts_by_kind.values().sum(),
            mismatch_count: self.mismatch_count,
            operation_count: latencies_us.len(),
            duration_s,
            max_gap_us: self.find_max_gap().as_micros() as u64,
            schedule_lag_p50_us: self.schedule_lags_us.value_at_quantile(0.5),
            schedule_lag_p99_us: self.schedule_lags_us.value_at_quantile(0.99),
            error_counts_by_kind: error_counts.map(|(&kind, &count)| (kind.to_owned(), count)).collect(),
            sent_bytes_per_operation: divide_by_successes(traffic.byte_count),
            sent_packets_per_operation: divide_by_successes(traffic.packet_count),
            sent_packets_per_s: compute_rate(traffic.packet_count),
            seconds,
        }
    }

    fn find_max_gap(&self) -> Duration {
        let gap_starts = [Duration::ZERO].into_iter().chain(self.success_spans.values().map(|span| span.1));
        let gap_ends = self.success_spans.values().map(|span| span.0).chain([self.last_finished_at]);
        gap_starts.zip(gap_ends).map(|(start, end)| end - start).max().unwrap_or_default()
    }
}

fn build_second_report(tally: &Tally) -> SecondReport {
    SecondReport {
        success_count: tally.success_count,
        failure_count: tally.latencies_us.len() - tally.success_count,
        p50_us: tally.latencies_us.value_at_quantile(0.5),
        p99_us: tally.latencies_us.value_at_quantile(0.99),
        max_us: tally.latencies_us.max(),
    }
}

fn create_histogram(significant_digits: u8) -> Histogram<u64> {
    Histogram::new(significant_digits).expect("significant_digits is at most 5")
}

fn record_duration(histogram_us: &mut Histogram<u64>, duration: Duration) {
    histogram_us.record(duration.as_micros() as u64).expect("the histogram resizes automatically");
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(5);

    fn build_report(samples: impl IntoIterator<Item = (u64, u64, Outcome)>) -> LoadReport {
        let mut aggregator = Aggregator::new(TIMEOUT);
        for (scheduled_us, finished_us, outcome) in samples {
            let [scheduled_at, finished_at] = [scheduled_us, finished_us].map(Duration::from_micros);
            aggregator.record_sample(Sample {
                scheduled_at,
                submitted_at: finished_at,
                finished_at,
                outcome,
            });
        }
        aggregator.build_report(Duration::from_secs(1), SentTraffic { byte_count: 9800, packet_count: 49 })
    }

    #[test]
    fn immediate_failures_count_as_timeouts() {
        let successes = (0..98).map(|index| (index, index + 100, Outcome::Success));
        let report =
            build_report(successes.chain([(0, 1, Outcome::Error("overloaded")), (0, 1, Outcome::Mismatch)]));
        assert_eq!((report.p50_us, report.error_count, report.mismatch_count), (100, 1, 1));
        assert!(u128::from(report.p99_us) >= TIMEOUT.as_micros());
        assert_eq!(report.operations_per_s, 98.0);
        assert_eq!((report.sent_bytes_per_operation, report.sent_packets_per_operation), (100.0, 0.5));
        assert_eq!(report.error_counts_by_kind["overloaded"], 1);
    }

    #[test]
    fn the_max_gap_ignores_failures_and_sample_order() {
        let report = build_report([
            (0, 30_700, Outcome::Success),
            (0, 500, Outcome::Success),
            (0, 15_000, Outcome::Error("unavailable")),
            (0, 30_200, Outcome::Success),
            (0, 100, Outcome::Success),
        ]);
        assert_eq!(report.max_gap_us, 29_700);
    }

    #[test]
    fn an_outage_that_lasts_until_the_end_is_a_gap() {
        let report =
            build_report([(0, 100, Outcome::Success), (2_000_000, 2_000_100, Outcome::Error("fenced"))]);
        assert_eq!(report.max_gap_us, 2_000_000);
        let counts: Vec<_> =
            report.seconds.iter().map(|second| (second.success_count, second.failure_count)).collect();
        assert_eq!(counts, [(1, 0), (0, 0), (0, 1)]);
        assert!(u128::from(report.worst_second_p99_us) >= TIMEOUT.as_micros());
    }
}
