//! `ramvault nbd`.

use std::path::PathBuf;

use tokio::net::UnixListener;
use tokio::signal::unix::{SignalKind, signal};

use crate::arguments::AttachArguments;
use crate::nbd;

/// More workers only add wakeups: the volume's own threads do the encryption and coding.
const MAX_WORKER_THREADS: usize = 4;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    attach: AttachArguments,

    /// The Unix socket to create, with mode 0600
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    ramvault_host::initialize_logging(None)?;
    let worker_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("nbd")
        .enable_all()
        .build()?;
    runtime.block_on(export_volume(arguments))
}

async fn export_volume(arguments: Arguments) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let stop = async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    };
    // The socket comes first, so that a bad path fences nobody. Early clients wait in its backlog.
    let (listener, _socket_file) = nbd::bind_private_socket(&arguments.socket)?;
    let cluster = arguments.attach.cluster.open()?;
    let credential = cluster.load_credential()?;
    crate::heap::prefault_heap(credential.capacity());
    let options = cluster.get_layout().signer_cpus.create_options();
    let volume = arguments.attach.attach(&cluster, &credential, options).await?;
    let size = indicatif::HumanBytes(volume.capacity() * ramvault::SECTOR_BYTES as u64);
    eprintln!("Serving {size} at nbd+unix:///?socket={}", arguments.socket.display());
    nbd::serve(UnixListener::from_std(listener)?, volume.clone(), stop).await?;
    Ok(volume.close().await?)
}
