//! Runs many seeds on several threads.

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use super::{Coverage, RunOptions, run_seed};

/// A seed whose run violated an invariant, or made the protocol code panic.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub seed: u64,
    pub message: String,
}

#[derive(Clone, Debug, Default)]
pub struct SweepReport {
    /// The seeds that ran, which are fewer than requested after `max_failure_count` failures.
    pub seed_count: u64,
    /// Ascending by seed.
    pub failures: Vec<Failure>,
    /// The sum over the runs that passed.
    pub coverage: Coverage,
}

#[derive(Clone, Debug)]
pub struct SweepOptions {
    pub seeds: Range<u64>,
    pub thread_count: usize,
    /// No further seed starts after this many failures.
    pub max_failure_count: usize,
    pub run: RunOptions,
}

/// Calls `report_progress` after each seed.
pub fn run_sweep(options: &SweepOptions, report_progress: impl Fn() + Sync) -> SweepReport {
    run_sweep_with(run_seed, options, report_progress)
}

/// Like [`run_sweep`], for another simulation, such as `run_host_seed`.
pub fn run_sweep_with(
    run_seed: fn(u64, RunOptions) -> Coverage,
    options: &SweepOptions,
    report_progress: impl Fn() + Sync,
) -> SweepReport {
    let next_offset = AtomicU64::new(0);
    let report = Mutex::new(SweepReport::default());
    let take_seed = || {
        let seed = options.seeds.start.checked_add(next_offset.fetch_add(1, Ordering::Relaxed))?;
        (seed < options.seeds.end && report.lock().failures.len() < options.max_failure_count).then_some(seed)
    };
    let run_seeds = || {
        while let Some(seed) = take_seed() {
            let result = catch_unwind(|| run_seed(seed, options.run));
            let mut report = report.lock();
            report.seed_count += 1;
            match result {
                Ok(coverage) => report.coverage.merge(&coverage),
                Err(payload) => {
                    let text = payload.downcast_ref::<&str>().copied();
                    let text = text.or(payload.downcast_ref::<String>().map(String::as_str));
                    report.failures.push(Failure {
                        seed,
                        message: text.unwrap_or("panic without a message").to_owned(),
                    });
                }
            }
            report_progress();
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..options.thread_count.max(1) {
            scope.spawn(run_seeds);
        }
    });
    let mut report = report.into_inner();
    report.failures.sort_by_key(|failure| failure.seed);
    report
}
