//! Writes to Valkey primaries on loopback with the schedule, contents and timing of `ramvault bench`.

mod connection;
mod shard;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use clap::Parser;
use ramvault_harness::load::{
    Completion, Distribution, LoadOptions, OperationKind, Request, Target, Workload, get_process_cpu_time,
    run_load,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::shard::Shard;

/// Sends 4096-byte SETs, each batch followed by WAIT, and prints a JSON report.
#[derive(Parser)]
struct Arguments {
    /// The port of each shard's primary
    #[arg(long, value_delimiter = ',', required = true)]
    ports: Vec<u16>,
    /// Use TLS, and trust this PEM certificate
    #[arg(long)]
    certificate: Option<PathBuf>,
    /// Replicas that must acknowledge each write
    #[arg(long, default_value_t = 3)]
    replicas: u32,
    /// Connections per shard, each with one batch in flight
    #[arg(long, default_value = "4")]
    connections: NonZero<usize>,
    #[arg(long, default_value = "300000")]
    keys: NonZero<u64>,
    #[arg(long, default_value = "hot")]
    distribution: Distribution,
    /// Writes per second; 0 is a closed loop
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Open writes in a closed loop
    #[arg(long, default_value = "8192")]
    depth: NonZero<usize>,
    /// Generator threads. They also send, so one alone would delay requests
    #[arg(long, default_value = "4")]
    threads: NonZero<usize>,
}

struct Cluster {
    shards: Vec<Arc<Shard>>,
    is_closed_loop: bool,
}

impl Target for Cluster {
    fn submit(&self, request: Request, completion: Completion) {
        let shard_count = self.shards.len() as u64;
        let own_index = request.sector % shard_count;
        // With an equal share for each shard, the slowest would limit the others and understate the peak.
        let index = if self.is_closed_loop {
            let indices = (own_index..shard_count).chain(0..own_index);
            indices.min_by_key(|&index| self.shards[index as usize].get_queue_length()).unwrap_or(own_index)
        } else {
            own_index
        };
        self.shards[index as usize].submit_write(request.sector - own_index + index, completion);
    }
}

fn load_tls_config(certificate_path: &Path) -> anyhow::Result<Arc<rustls::ClientConfig>> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(certificate_path)?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()))
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let tls_config = arguments.certificate.as_deref().map(load_tls_config).transpose()?;
    let connect_shard =
        |&port| Shard::connect(port, tls_config.as_ref(), arguments.connections.get(), arguments.replicas);
    let cluster = Cluster {
        shards: arguments.ports.iter().map(connect_shard).collect::<Result<_, _>>()?,
        is_closed_loop: arguments.rate == 0,
    };
    let workload = Workload::Synthetic {
        kind: OperationKind::Write,
        distribution: arguments.distribution,
        sector_count: arguments.keys.get(),
        rate: arguments.rate,
        duration: Duration::from_secs(arguments.seconds.into()),
        seed: std::process::id().into(),
    };
    let options = LoadOptions {
        depth: arguments.depth,
        thread_count: Some(arguments.threads),
        ..LoadOptions::default()
    };

    let initial_cpu_time = get_process_cpu_time();
    let report = run_load(&cluster, &workload, &options, &AtomicBool::new(false));
    let mut json = serde_json::to_value(&report)?;
    json["client_cpu_cores"] =
        ((get_process_cpu_time() - initial_cpu_time).as_secs_f64() / report.duration_s).into();
    println!("{json}");
    Ok(())
}
