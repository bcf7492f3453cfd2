//! `ramvault nbd`.

use std::collections::HashSet;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use ramvault::Options;
use ramvault_backup::{BackupLoop, SignerBackupArguments};
use ramvault_host::{Cluster, Layout};
use tokio::net::UnixListener;

use crate::arguments::AttachArguments;
use crate::nbd;
use crate::private_socket::bind_private_socket;
use crate::stop_signal::{
    close_served_volume, limit_exit_time, print_server_message, watch_stop_signals, write_last_backup,
};

/// More workers only add wakeups: the volume's own threads do the encryption and coding.
const MAX_WORKER_THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    attach: AttachArguments,

    /// The Unix socket to create, with mode 0600
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,

    /// How long to hold a request while the volume is unavailable, before answering EIO
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout_seconds: u32,

    /// While no request is held, stop serving within this time unless the cache array confirms that no other signer has attached
    #[arg(long, value_name = "SECONDS", default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    fence_seconds: u32,

    #[command(flatten)]
    backup: SignerBackupArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    ramvault_host::initialize_logging(None)?;
    let cluster = arguments.attach.cluster.open()?;
    let caller_cpus = cluster.get_layout().signer_cpus.callers.clone();
    let worker_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("nbd")
        .on_thread_start(move || ramvault::set_thread_cpus(&caller_cpus))
        .enable_all()
        .build()?;
    limit_exit_time(runtime.block_on(export_volume(&arguments, &cluster)))
}

/// Keeps the home threads off the members' CPUs, which sequential writes saturate (journal/nbd.md).
fn create_options(layout: &Layout) -> Options {
    let affinities = layout.iter_members().filter_map(|(_, member)| member.cpu_affinity.as_ref());
    let member_cpus: HashSet<_> = affinities.flat_map(|affinity| affinity.cpus.clone()).collect();
    let mut options = layout.signer_cpus.create_options();
    options.tuning.io_thread_cpus.retain(|cpu| !member_cpus.contains(cpu));
    // The client has a page cache of its own.
    options.keep_volume_if_it_fits = false;
    options
}

async fn export_volume(arguments: &Arguments, cluster: &Cluster) -> anyhow::Result<()> {
    let mut stop = pin!(watch_stop_signals()?);
    // The socket comes first, so that a bad path fences nobody. Early clients wait in its backlog.
    let (listener, socket_file) = bind_private_socket(&arguments.socket)?;
    let credential = cluster.load_credential()?;
    arguments.attach.check_signer(cluster)?;
    let credential_path = cluster.directory().get_credential_path();
    let backup_setup = arguments.backup.prepare_signer((&credential, &credential_path), false)?;
    let options = Options { backup_policy: backup_setup.policy, ..create_options(&cluster.get_layout()) };
    // A stopped server must not fence the one that it was to replace.
    let volume = tokio::select! {
        biased;
        () = &mut stop => return Ok(()),
        result = arguments.attach.attach_after_check(cluster, &credential, options) => result?,
    };
    let backups = backup_setup.options.map(|options| BackupLoop::start(&volume, options)).transpose()?;
    let size = indicatif::HumanBytes(volume.capacity() * ramvault::SECTOR_BYTES as u64);
    print_server_message(format!("Serving {size} at nbd+unix:///?socket={}", arguments.socket.display()));
    let outage_timeout = Duration::from_secs(arguments.timeout_seconds.into());
    let fence_timeout = Duration::from_secs(arguments.fence_seconds.into());
    let listener = UnixListener::from_std(listener)?;
    let result = nbd::serve(listener, socket_file, volume.clone(), outage_timeout, fence_timeout, stop).await;
    let timeout = match &result {
        Ok(exit_deadline) => exit_deadline.saturating_duration_since(tokio::time::Instant::now()),
        Err(error) => {
            tracing::warn!("closed the NBD socket and its connections: {error:#}");
            Duration::ZERO
        }
    };
    let backup_result = write_last_backup(backups);
    close_served_volume(&volume, timeout, result.is_ok()).await.and(result).and(backup_result)
}
