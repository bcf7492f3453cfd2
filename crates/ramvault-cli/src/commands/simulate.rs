//! `ramvault simulate`: runs the protocol under a seeded adversary, without processes or sockets.

use std::fmt;
use std::io::Write;
use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Instant;

use anyhow::{Context, bail};
use clap::ValueEnum;
use ramvault_simulator::{
    FaultLimit, Level, RunOptions, SweepOptions, SweepReport, run_host_seed, run_seed, run_sweep_with,
};

use crate::progress::create_progress_bar;

/// A shorter or restricted sweep can miss a rare path by chance.
const MIN_SEEDS_FOR_COVERAGE: u64 = 5000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of seeds to run
    #[arg(long, value_name = "N", default_value = "5000")]
    seeds: NonZeroU64,
    /// First seed of the sweep
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    first_seed: u64,
    /// Run only this seed
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "first_seed"])]
    seed: Option<u64>,
    /// Print every step of --seed
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Run only this level [default: each seed draws one]
    #[arg(long, ignore_case = true)]
    level: Option<Level>,
    /// Run only this fault limit [default: each seed draws one]
    #[arg(long, ignore_case = true)]
    limit: Option<FaultLimit>,
    /// Simulate the hosts' control plane over machines, instead of the arrays under a hostile host
    #[arg(long, conflicts_with_all = ["level", "limit"])]
    hosts: bool,
    /// Number of threads [default: one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Stop after this many failed seeds
    #[arg(long, value_name = "N", default_value = "10")]
    max_failures: NonZeroUsize,
}

fn print_trace_line(line: fmt::Arguments<'_>) {
    // The reader has closed the pipe, as `head` does.
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(1);
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (first_seed, seed_count) =
        arguments.seed.map_or((arguments.first_seed, arguments.seeds.get()), |seed| (seed, 1));
    let end_seed = (first_seed.checked_add(seed_count)).with_context(|| {
        format!("{seed_count} seeds from {first_seed} exceed the highest seed, {}", u64::MAX - 1)
    })?;
    let thread_count = arguments.threads.map_or_else(std::thread::available_parallelism, Ok)?.get();
    let options = SweepOptions {
        seeds: first_seed..end_seed,
        thread_count: thread_count.min(seed_count.try_into().unwrap_or(usize::MAX)),
        max_failure_count: arguments.max_failures.get(),
        run: RunOptions {
            level: arguments.level,
            fault_limit: arguments.limit,
            trace: arguments.trace.then_some(print_trace_line),
        },
    };
    let progress_bar = (arguments.seed.is_none()).then(|| create_progress_bar("Simulating", seed_count));
    if arguments.seed.is_none() {
        // A violation is a panic. The report lists each one with its seed.
        std::panic::set_hook(Box::new(|_| {}));
    }
    let start = Instant::now();
    let simulation = if arguments.hosts { run_host_seed } else { run_seed };
    let report = run_sweep_with(simulation, &options, || progress_bar.iter().for_each(|bar| bar.inc(1)));
    drop((progress_bar, std::panic::take_hook()));

    let mut output = std::io::stdout().lock();
    for (name, count) in report.coverage.iter() {
        writeln!(output, "{name:28}{count:>14}")?;
    }
    for failure in &report.failures {
        writeln!(output, "seed {} failed: {}", failure.seed, failure.message)?;
    }
    let (seconds, failure_count) = (start.elapsed().as_secs_f64(), report.failures.len());
    let (seed_count, thread_count) = (report.seed_count, options.thread_count);
    writeln!(
        output,
        "seeds: {seed_count}, failed: {failure_count}, threads: {thread_count}, time: {seconds:.1} s"
    )?;
    check_report(&arguments, &report)
}

fn check_report(arguments: &Arguments, report: &SweepReport) -> anyhow::Result<()> {
    if let Some(failure) = report.failures.first() {
        let level = arguments.level.and_then(|level| level.to_possible_value()).map(|value| ("level", value));
        let limit = arguments.limit.and_then(|limit| limit.to_possible_value()).map(|value| ("limit", value));
        let restrictions: String = level
            .into_iter()
            .chain(limit)
            .map(|(name, value)| format!(" --{name} {}", value.get_name()))
            .chain(arguments.hosts.then(|| " --hosts".to_owned()))
            .collect();
        bail!(
            "an invariant was violated; reproduce it with: ramvault simulate --seed {}{restrictions} --trace",
            failure.seed
        );
    }
    let missed_paths = report.coverage.list_missed_paths();
    let is_unrestricted = arguments.level.is_none() && arguments.limit.is_none();
    if is_unrestricted && report.seed_count >= MIN_SEEDS_FOR_COVERAGE && !missed_paths.is_empty() {
        bail!("the sweep never reached these paths: {}", missed_paths.join(", "));
    }
    Ok(())
}
