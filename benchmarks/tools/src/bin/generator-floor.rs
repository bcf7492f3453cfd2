//! Times the load generator alone: its timer and the wakeup of a Tokio worker, which are part of every latency.

use std::sync::atomic::AtomicBool;
use std::time::Duration;

use clap::Parser;
use ramvault_harness::load::{
    Completion, Distribution, LoadOptions, OperationKind, Outcome, Request, Target, Workload, run_load,
};

/// Runs the load of `ramvault bench` on a store that answers at once, and prints a JSON report.
#[derive(Parser)]
struct Arguments {
    /// Operations per second; 0 is a closed loop
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
}

struct EmptyTarget;

impl Target for EmptyTarget {
    fn submit(&self, _: Request, completion: Completion) {
        tokio::spawn(async move { completion.finish(Outcome::Success) });
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { rate, seconds } = Arguments::parse();
    let workload = Workload::Synthetic {
        kind: OperationKind::Update,
        distribution: Distribution::Uniform,
        sector_count: 1,
        rate,
        duration: Duration::from_secs(seconds.into()),
        seed: rand::random(),
    };
    let report = run_load(&EmptyTarget, &workload, &LoadOptions::default(), &AtomicBool::new(false));
    println!("{}", serde_json::to_string(&report)?);
    Ok(())
}
