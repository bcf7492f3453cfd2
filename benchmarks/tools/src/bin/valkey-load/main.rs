//! Gives Valkey the job of `ramvault bench`: the same arrivals, contents, timing and report.

mod connection;
mod pool;
mod store;

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use ramvault_harness::load::{
    Completion, Distribution, LoadOptions, OperationKind, Outcome, Request, Target, Workload,
    get_process_cpu_time, run_load,
};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

use crate::pool::Pool;
use crate::store::{Shard, Store};

const FILL_TASK_COUNT: u64 = 512;

/// Runs a verified load of 4096-byte values on Valkey, and prints a JSON report.
#[derive(Parser)]
#[command(args_override_self = true)]
struct Arguments {
    /// Each shard's primary
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    primaries: Vec<String>,
    /// Use TLS, and trust this PEM certificate
    #[arg(long)]
    certificate: Option<PathBuf>,
    /// An update is GET, a conditional SET and WAIT; a write is SET and WAIT
    #[arg(long, default_value = "update",
          value_parser = PossibleValuesParser::new(["update", "write"]).try_map(|name| name.parse::<OperationKind>()))]
    op: OperationKind,
    /// Write every key before the run; updates need that once
    #[arg(long)]
    fill: bool,
    /// Replicas that must acknowledge each write
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    /// Connections per shard for reads, and as many for writes, each with one batch in flight
    #[arg(long, default_value = "4")]
    connections: NonZero<usize>,
    /// Tokio worker threads. One per core adds half to an update's latency (journal/load-generator.md)
    #[arg(long, default_value = "4")]
    workers: NonZero<usize>,
    /// The range of the distribution, which sets the size of the hot set
    #[arg(long, default_value = "3000000")]
    sectors: NonZero<u64>,
    /// Stored keys; sector N is key N modulo this
    #[arg(long, default_value = "300000")]
    keys: NonZero<u64>,
    #[arg(long, default_value = "hot")]
    distribution: Distribution,
    /// Operations per second; 0 is a closed loop
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Open operations in a closed loop
    #[arg(long, default_value_t = LoadOptions::DEFAULT_DEPTH)]
    depth: NonZero<usize>,
}

struct ValkeyTarget {
    store: Arc<Store>,
    /// The connections' runtime, on which a reply wakes its task without a second thread.
    runtime: Handle,
}

impl Target for ValkeyTarget {
    fn submit(&self, Request { kind, sector }: Request, completion: Completion) {
        let store = Arc::clone(&self.store);
        self.runtime.spawn(async move { completion.finish(store.run_operation(kind, sector).await) });
    }
}

async fn connect_shards(arguments: &Arguments) -> anyhow::Result<Vec<Shard>> {
    let tls = arguments.certificate.as_deref().map(connection::create_tls_connector).transpose()?;
    let mut shards = Vec::new();
    for address in &arguments.primaries {
        let connect_pool =
            |replica_count| Pool::connect(address, tls.clone(), arguments.connections.get(), replica_count);
        shards.push(Shard {
            reads: connect_pool(None).await?,
            writes: connect_pool(Some(arguments.replicas)).await?,
        });
    }
    Ok(shards)
}

async fn fill_keys(store: Arc<Store>, key_count: u64) -> anyhow::Result<()> {
    let tasks = (0..FILL_TASK_COUNT).map(|first_key| {
        let store = Arc::clone(&store);
        async move {
            for key in (first_key..key_count).step_by(FILL_TASK_COUNT as usize) {
                let outcome = store.run_operation(OperationKind::Write, key).await;
                ensure!(outcome == Outcome::Success, "key {key}: {outcome:?}");
            }
            Ok(())
        }
    });
    JoinSet::from_iter(tasks).join_all().await.into_iter().collect()
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let runtime = Builder::new_multi_thread().worker_threads(arguments.workers.get()).enable_all().build()?;
    let key_count = arguments.keys.get();
    let store =
        Arc::new(Store::new(runtime.block_on(connect_shards(&arguments))?, key_count, rand::random()));
    if arguments.fill {
        runtime.block_on(fill_keys(Arc::clone(&store), key_count)).context("cannot fill the keys")?;
    }
    let workload = Workload::Synthetic {
        kind: arguments.op,
        distribution: arguments.distribution,
        sector_count: arguments.sectors.get(),
        rate: arguments.rate,
        duration: Duration::from_secs(arguments.seconds.into()),
        seed: rand::random(),
    };
    let options = LoadOptions { depth: arguments.depth, timeout: pool::TIMEOUT, ..LoadOptions::default() };
    let target = ValkeyTarget { store, runtime: runtime.handle().clone() };

    let initial_cpu_time = get_process_cpu_time();
    let report = run_load(&target, &workload, &options, &AtomicBool::new(false));
    let mut json = serde_json::to_value(&report)?;
    json["client_cpu_cores"] =
        ((get_process_cpu_time() - initial_cpu_time).as_secs_f64() / report.duration_s).into();
    println!("{json}");
    ensure!(report.mismatch_count == 0, "{} wrong answers; new servers need --fill", report.mismatch_count);
    Ok(())
}
