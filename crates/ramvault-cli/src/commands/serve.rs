//! `ramvault serve`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::Context;
use futures_util::FutureExt;
use parking_lot::Mutex;
use ramvault::{Addresses, Credential, Options, Volume};
use ramvault_backup::{BackupLoop, SignerBackupArguments, SignerSetup};
use ramvault_host::{Cluster, MetricsServer};
use tokio::net::UnixListener;
use tokio::runtime::{Builder, Runtime};

use crate::arguments::AttachArguments;
use crate::private_socket::bind_private_socket;
use crate::standby_readiness::StandbyReadiness;
use crate::stop_signal::{
    close_served_volume, limit_exit_time, print_server_message, watch_stop_signals, write_last_backup,
};

/// Each serves its own connections. The volume's threads do the encryption and coding.
const MAX_WORKER_THREADS: usize = 4;
/// A stream stays open for as long as its client likes.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// For the operations of calls that have been abandoned, whose deadlines the clients chose.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    attach: AttachArguments,

    /// The Unix socket to create, with mode 0600
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,

    /// Use this file and --addresses instead of a cluster directory
    #[arg(long, value_name = "FILE", requires = "addresses")]
    credential: Option<PathBuf>,

    /// The volume's addresses.json
    #[arg(long, value_name = "FILE", requires = "credential")]
    addresses: Option<PathBuf>,

    /// Refuse calls until the volume has no connected signer, and then take over
    #[arg(long, conflicts_with = "force")]
    standby: bool,

    /// Serve Prometheus metrics at /metrics
    #[arg(long, value_name = "HOST:PORT")]
    metrics_address: Option<String>,

    #[command(flatten)]
    backup: SignerBackupArguments,
}

struct VolumeFiles {
    cluster: Option<Cluster>,
    credential: Credential,
    credential_path: PathBuf,
    addresses: Addresses,
}

struct Signer {
    volume: Volume,
    backups: Option<BackupLoop>,
}

/// Empty before the attach.
type SharedSigner = Arc<Mutex<Option<Signer>>>;

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    crate::allocator::enable_wiping();
    ramvault_host::initialize_logging(None)?;
    // Whatever else can fail precedes the attach, so that it fences nobody.
    let files = load_volume_files(&arguments)?;
    let backup_setup =
        arguments.backup.prepare_signer((&files.credential, &files.credential_path), arguments.standby)?;
    let signer = SharedSigner::default();
    let readiness = arguments.standby.then(StandbyReadiness::default);
    if let Some(address) = &arguments.metrics_address {
        start_metrics_server(address, Arc::clone(&signer), readiness.clone())?;
    }
    let worker_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS);
    let create_worker =
        |_| Builder::new_multi_thread().worker_threads(1).thread_name("grpc").enable_all().build();
    let workers = (0..worker_count).map(create_worker).collect::<Result<Vec<_>, _>>()?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let close_runtime = Builder::new_current_thread().enable_all().build()?;
    let result =
        runtime.block_on(serve_volume(&arguments, &files, backup_setup, &signer, readiness, &workers));
    // No write may start after the last backup.
    drop((runtime, workers));
    let parts = signer.lock().as_mut().map(|signer| (signer.volume.clone(), signer.backups.take()));
    let Some((volume, backups)) = parts else { return limit_exit_time(result) };
    let backup_result = write_last_backup(backups);
    let close_result = close_runtime.block_on(close_served_volume(&volume, CLOSE_TIMEOUT, result.is_ok()));
    limit_exit_time(close_result.and(result).and(backup_result))
}

fn load_volume_files(arguments: &Arguments) -> anyhow::Result<VolumeFiles> {
    let (Some(credential_path), Some(addresses_path)) = (&arguments.credential, &arguments.addresses) else {
        let cluster = arguments.attach.cluster.open()?;
        let (credential, addresses) = (cluster.load_credential()?, cluster.get_addresses());
        let credential_path = cluster.directory().get_credential_path();
        return Ok(VolumeFiles { cluster: Some(cluster), credential, credential_path, addresses });
    };
    let addresses = load_addresses(addresses_path)
        .with_context(|| format!("cannot load {}", addresses_path.display()))?;
    Ok(VolumeFiles {
        cluster: None,
        credential: Credential::load(credential_path)?,
        credential_path: credential_path.clone(),
        addresses,
    })
}

fn load_addresses(path: &Path) -> anyhow::Result<Addresses> {
    Ok(serde_json::from_str(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?)
}

fn start_metrics_server(
    address: &str,
    signer: SharedSigner,
    readiness: Option<StandbyReadiness>,
) -> anyhow::Result<()> {
    let server = MetricsServer::bind(address)?;
    let encode_metrics = move || {
        let Some(Signer { volume, backups }) = &*signer.lock() else {
            return readiness.as_ref().map(StandbyReadiness::encode_metrics).unwrap_or_default();
        };
        volume.encode_metrics() + &backups.as_ref().map(BackupLoop::encode_metrics).unwrap_or_default()
    };
    let serve_requests = move || server.serve_requests(&AtomicBool::new(false), encode_metrics);
    std::thread::Builder::new().name("metrics".into()).spawn(serve_requests)?;
    Ok(())
}

async fn attach_volume(
    arguments: &Arguments,
    files: &VolumeFiles,
    backup_setup: &SignerSetup,
) -> anyhow::Result<Volume> {
    let VolumeFiles { cluster, credential, addresses, .. } = files;
    let options = Options { backup_policy: backup_setup.policy.clone(), ..Options::default() };
    let result = match cluster {
        _ if arguments.standby => Volume::wait_for_takeover(credential, addresses, options).await,
        Some(cluster) => return arguments.attach.attach(cluster, credential, options).await,
        None if arguments.attach.force => Volume::attach_with_options(credential, addresses, options).await,
        None => match Volume::attach_if_unused(credential, addresses, options).await {
            Err(error) if error.is_retryable() => {
                return Err(error).context(
                    "cannot attach; if a signer is connected, pass --standby, or --force to fence it",
                );
            }
            result => result,
        },
    };
    result.context("cannot attach")
}

/// The check has a thread of its own, because the backup disk may hang.
async fn wait_for_backup_conflict(setup: SignerSetup) -> anyhow::Error {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let watch_options = move || {
        if let Some(error) = setup.wait_for_conflict(|| !sender.is_closed()) {
            sender.send(error).ok();
        }
    };
    match std::thread::Builder::new().name("backup-check".into()).spawn(watch_options) {
        Ok(_) => receiver.await.map_or_else(Into::into, Into::into),
        Err(error) => error.into(),
    }
}

async fn serve_volume(
    arguments: &Arguments,
    files: &VolumeFiles,
    backup_setup: SignerSetup,
    signer: &SharedSigner,
    readiness: Option<StandbyReadiness>,
    workers: &[Runtime],
) -> anyhow::Result<()> {
    let stop = watch_stop_signals()?.shared();
    let (listener, socket_file) = bind_private_socket(&arguments.socket)?;
    let start_signer = async {
        let volume = tokio::select! {
            biased;
            volume = attach_volume(arguments, files, &backup_setup) => volume?,
            error = wait_for_backup_conflict(backup_setup.clone()), if arguments.standby => return Err(error),
            Some(never) = async { Some(readiness?.watch_volume(&files.credential, &files.addresses).await) } => match never {},
        };
        let backups = backup_setup.options.map(|options| BackupLoop::start(&volume, options)).transpose()?;
        *signer.lock() = Some(Signer { volume: volume.clone(), backups });
        print_server_message(format!(
            "Serving {} sectors at unix:{}",
            volume.capacity(),
            arguments.socket.display()
        ));
        anyhow::Ok(volume)
    };
    let attach = match arguments.standby {
        true => start_signer.left_future(),
        // Early clients wait in the socket's backlog.
        false => tokio::select! {
            biased;
            () = stop.clone() => return Ok(()),
            volume = start_signer => std::future::ready(Ok(volume?)).right_future(),
        },
    };
    // A stopped standby must not take over while its connections drain.
    let attach = async {
        tokio::select! {
            biased;
            () = stop.clone() => std::future::pending().await,
            result = attach => result,
        }
    };
    // No other server replaces the file while this one listens.
    let close_socket = stop.clone().map(|()| drop(socket_file));
    let workers = workers.iter().map(|worker| worker.handle().clone()).collect();
    tokio::select! {
        result = ramvault_grpc::serve(UnixListener::from_std(listener)?, workers, attach, close_socket) => result,
        () = stop.clone().then(|()| tokio::time::sleep(DRAIN_TIMEOUT)) => Ok(()),
    }
}
