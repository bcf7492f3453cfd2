//! Gives `ramvault serve` the job of `ramvault bench`: the same arrivals, contents, timing and report.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::ensure;
use clap::Parser;
use ramvault_harness::load::{
    Distribution, GrpcTarget, LoadOptions, OperationKind, Workload, get_process_cpu_time, run_load,
};

/// Runs verified updates through `ramvault serve`, and prints a JSON report. Fill the volume with
/// `ramvault bench --seconds 0` first: it overwrites no other data.
#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    #[arg(long, default_value = "hot")]
    distribution: Distribution,
    /// Operations per second; 0 is a closed loop
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The most updates that are open at a time
    #[arg(long, default_value_t = LoadOptions::DEFAULT_DEPTH)]
    depth: NonZero<usize>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    // One stream has no parallelism, and a second worker only adds handoffs.
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let target = runtime.block_on(GrpcTarget::connect(&arguments.socket))?;
    let workload = Workload::Synthetic {
        kind: OperationKind::Update,
        distribution: arguments.distribution,
        sector_count: target.get_capacity(),
        rate: arguments.rate,
        duration: Duration::from_secs(arguments.seconds.into()),
        seed: rand::random(),
    };
    let initial_cpu_time = get_process_cpu_time();
    let options = LoadOptions { depth: arguments.depth, ..LoadOptions::default() };
    let report = run_load(&target, &workload, &options, &AtomicBool::new(false));
    let mut json = serde_json::to_value(&report)?;
    json["client_cpu_cores"] =
        ((get_process_cpu_time() - initial_cpu_time).as_secs_f64() / report.duration_s).into();
    println!("{json}");
    ensure!(
        report.mismatch_count == 0,
        "{} wrong answers, or sectors that bench did not fill",
        report.mismatch_count
    );
    Ok(())
}
