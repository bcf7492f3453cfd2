//! Counts and update latency of a run, in total and per interval.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::history::{Outcome, Refusal};

/// The updates that finished in one interval.
#[derive(Clone, Copy, Debug)]
pub struct LatencySample {
    pub time: Duration,
    pub succeeded_per_s: f64,
    pub failed_per_s: f64,
    /// The median, the 99th percentile and the maximum of the successful updates.
    pub latencies_us: Option<[u64; 3]>,
}

/// Covers the load phase only. Latency is that of successful updates, from their scheduled start.
#[derive(Clone, Debug, Default, Serialize)]
pub struct LoadSummary {
    pub succeeded_count: u64,
    pub unknown_count: u64,
    pub refused_counts: BTreeMap<Refusal, u64>,
    /// Operations that were due while no signer was attached, or while it had too many open.
    pub unsent_count: u64,
    pub succeeded_update_count: u64,
    pub failed_update_count: u64,
    pub p50_us: u64,
    pub p99_us: u64,
    pub p999_us: u64,
    pub max_us: u64,
    #[serde(skip)]
    pub samples: Vec<LatencySample>,
}

pub(super) struct Statistics {
    summary: LoadSummary,
    total_latencies: Histogram<u64>,
    interval_latencies: Histogram<u64>,
    interval_failure_count: u64,
    interval_start: Duration,
}

impl Statistics {
    pub fn new() -> Self {
        let histogram = Histogram::new(2).expect("2 significant digits are valid");
        Self {
            summary: LoadSummary::default(),
            total_latencies: histogram.clone(),
            interval_latencies: histogram,
            interval_failure_count: 0,
            interval_start: Duration::ZERO,
        }
    }

    /// `outcome` is `None` for an operation that was not sent.
    pub fn record_outcome(&mut self, outcome: Option<&Outcome>, is_update: bool, latency: Duration) {
        match outcome {
            Some(Outcome::Succeeded(_)) => self.summary.succeeded_count += 1,
            Some(Outcome::Refused(refusal)) => *self.summary.refused_counts.entry(*refusal).or_default() += 1,
            Some(Outcome::Unknown) => self.summary.unknown_count += 1,
            None => self.summary.unsent_count += 1,
        }
        if is_update && matches!(outcome, Some(Outcome::Succeeded(_))) {
            self.interval_latencies += latency.as_micros() as u64;
        } else if is_update {
            self.interval_failure_count += 1;
        }
    }

    /// Ends the interval if it has lasted `min_length` at `time`.
    pub fn close_interval(&mut self, time: Duration, min_length: Duration) {
        let length = time.saturating_sub(self.interval_start);
        if length < min_length {
            return;
        }
        let latencies = &self.interval_latencies;
        self.summary.samples.push(LatencySample {
            time,
            succeeded_per_s: latencies.len() as f64 / length.as_secs_f64(),
            failed_per_s: self.interval_failure_count as f64 / length.as_secs_f64(),
            latencies_us: (!latencies.is_empty())
                .then(|| [0.5, 0.99, 1.0].map(|quantile| latencies.value_at_quantile(quantile))),
        });
        self.total_latencies += latencies;
        self.interval_latencies.reset();
        self.summary.failed_update_count += std::mem::take(&mut self.interval_failure_count);
        self.interval_start = time;
    }

    pub fn summarize_load(&self) -> LoadSummary {
        let latencies = self.total_latencies.clone() + &self.interval_latencies;
        LoadSummary {
            succeeded_update_count: latencies.len(),
            failed_update_count: self.summary.failed_update_count + self.interval_failure_count,
            p50_us: latencies.value_at_quantile(0.5),
            p99_us: latencies.value_at_quantile(0.99),
            p999_us: latencies.value_at_quantile(0.999),
            max_us: latencies.max(),
            ..self.summary.clone()
        }
    }
}
