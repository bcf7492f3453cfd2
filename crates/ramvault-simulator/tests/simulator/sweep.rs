//! A fixed share of the seeds.

use std::collections::BTreeSet;

use ramvault_simulator::{RunOptions, SweepOptions, run_host_seed, run_seed, run_sweep, run_sweep_with};

/// `RAMVAULT_SEED_COUNT` overrides this, as the mutation run does.
const SEED_COUNT: u64 = 5000;
const HOST_SEED_COUNT: u64 = 1000;

#[test]
fn seeds_keep_every_invariant_and_reach_every_rare_path() {
    let seed_count = std::env::var("RAMVAULT_SEED_COUNT").map_or(SEED_COUNT, |count| count.parse().unwrap());
    let options = SweepOptions {
        seeds: 0..seed_count,
        thread_count: std::thread::available_parallelism().unwrap().get().min(8),
        max_failure_count: 1,
        run: RunOptions::default(),
    };
    let report = run_sweep(&options, || {});
    if let Some(failure) = report.failures.first() {
        panic!("seed {} failed: {}", failure.seed, failure.message);
    }
    assert_eq!(report.seed_count, seed_count);
    assert_eq!(report.coverage.list_missed_paths(), [""; 0]);
}

#[test]
fn a_seed_reproduces_its_run() {
    let mut step_counts = BTreeSet::new();
    for seed in 0..50 {
        let coverage = run_seed(seed, RunOptions::default());
        assert_eq!(
            run_seed(seed, RunOptions { trace: Some(|_| {}), ..RunOptions::default() }),
            coverage,
            "seed {seed}"
        );
        step_counts.extend(coverage.iter().filter(|&(name, _)| name == "steps"));
    }
    assert!(step_counts.len() > 25, "different seeds must give different runs: {step_counts:?}");
}

#[test]
fn the_hosts_keep_every_invariant_and_converge() {
    let options = SweepOptions {
        seeds: 0..HOST_SEED_COUNT,
        thread_count: std::thread::available_parallelism().unwrap().get().min(4),
        max_failure_count: 1,
        run: RunOptions::default(),
    };
    let report = run_sweep_with(run_host_seed, &options, || {});
    assert_eq!((report.failures, report.seed_count), (Vec::new(), HOST_SEED_COUNT));
    assert_eq!(report.coverage.list_missed_paths(), [""; 0]);
    assert_eq!(run_host_seed(0, options.run), run_host_seed(0, options.run));
}
