//! A seeded model test of backups, retention and restores (`journal/backup-model.md`).
//!
//! The production signer and members run in the simulator, and this crate writes and reads their backups as files.

mod archive;
mod backups;
mod history;
mod migrations;
mod run;
#[allow(dead_code, reason = "only the simulator's own tests pause processes")]
#[path = "../../../ramvault-simulator/tests/schedules/migration/simulation.rs"]
mod simulation;

use std::ops::Range;

use ramvault_simulator::{RunOptions, SweepOptions, run_sweep_with};

const DEFAULT_SEEDS: Range<u64> = 0..200;
const MAX_THREAD_COUNT: usize = 8;

/// Parses `RAMVAULT_BACKUP_SEEDS`, which is `START..END`.
fn get_selected_seeds() -> Option<Range<u64>> {
    let text = std::env::var("RAMVAULT_BACKUP_SEEDS").ok()?;
    let seeds = text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?));
    let seeds = seeds.filter(|seeds| !seeds.is_empty());
    Some(
        seeds
            .unwrap_or_else(|| panic!("RAMVAULT_BACKUP_SEEDS is {text:?}, expected a range such as 0..5000")),
    )
}

#[test]
fn seeds_keep_every_backed_up_value() {
    let selected_seeds = get_selected_seeds();
    let print_line: fn(std::fmt::Arguments<'_>) = |line| println!("{line}");
    let is_single_seed = selected_seeds.as_ref().is_some_and(|seeds| seeds.end - seeds.start == 1);
    let options = SweepOptions {
        seeds: selected_seeds.clone().unwrap_or(DEFAULT_SEEDS),
        thread_count: std::thread::available_parallelism().unwrap().get().min(MAX_THREAD_COUNT),
        max_failure_count: if selected_seeds.is_some() { 20 } else { 1 },
        run: RunOptions { trace: is_single_seed.then_some(print_line), ..RunOptions::default() },
    };
    let report = run_sweep_with(run::run_seed, &options, || {});
    println!("{} seeds: {:#?}", report.seed_count, report.coverage);
    let failures = Vec::from_iter(
        report.failures.iter().map(|failure| format!("seed {} failed: {}", failure.seed, failure.message)),
    );
    assert!(
        failures.is_empty(),
        "{}\nRAMVAULT_BACKUP_SEEDS=N..N+1 prints the steps of seed N",
        failures.join("\n")
    );
    if selected_seeds.is_none() {
        assert_eq!(report.coverage.list_missed_paths(), [""; 0]);
    }
}

#[test]
fn a_seed_reproduces_its_run() {
    for seed in 0..5 {
        assert_eq!(run::run_seed(seed, RunOptions::default()), run::run_seed(seed, RunOptions::default()));
    }
}
