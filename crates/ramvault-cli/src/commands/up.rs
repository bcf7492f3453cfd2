//! `ramvault up`: starts a `ramvault host` on loopback in the background, and creates a volume on it.

use std::fs::File;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ramvault_harness::proxy::FaultRates;
use ramvault_host::{Cluster, ClusterDirectory, EraseScope, LOCAL_HOST_NAME, prepare_local_directory};

use crate::arguments::ClusterArguments;
use crate::volume_arguments::VolumeArguments;

const HOST_START_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    #[command(flatten)]
    volume: VolumeArguments,

    /// Put a faulty proxy on every link, with these probabilities per frame
    #[arg(long, value_name = "drop=P,delay=P,replay=P,reorder=P,tamper=P")]
    hostile: Option<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    if let Some(rates) = &arguments.hostile {
        rates.parse::<FaultRates>().context("invalid --hostile")?;
    }
    let directory = ClusterDirectory::new(std::path::absolute(&arguments.cluster.directory)?);
    let _lock = directory.lock_local_cluster()?;
    let preparation = prepare_local_directory(&directory)?;
    if preparation.has_volume {
        ensure!(
            arguments.hostile.is_none(),
            "--hostile needs a new volume, and enclaves of this directory are running"
        );
        start_host(&directory, preparation.address, None)?;
        println!("restarted the host; the volume and its data are kept, and no new one was created");
        return Ok(());
    }
    if preparation.had_dead_volume {
        eprintln!(
            "warning: the previous volume of this directory has died with its enclaves, so this one is new and empty; \
             the old credential is now credential.old.N"
        );
    }
    start_host(&directory, preparation.address, arguments.hostile.as_deref())?;
    arguments.volume.create_volume(&directory, Default::default()).inspect_err(|_| {
        // The directory was empty under the lock, so this can erase only what this command has started.
        if let Err(error) = Cluster::erase(&directory, &EraseScope::DirectoryVolume, true) {
            eprintln!("warning: cannot stop the host: {error:#}");
        }
    })
}

/// Returns once the host accepts connections at `address`.
fn start_host(
    directory: &ClusterDirectory,
    address: SocketAddr,
    hostile: Option<&str>,
) -> anyhow::Result<()> {
    // It receives only a start-up error or a panic.
    let error_path = directory.get_host_path(LOCAL_HOST_NAME).join("stderr.log");
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["host", "--name", LOCAL_HOST_NAME, "--dir"]).arg(directory.path());
    command.args(hostile.iter().flat_map(|rates| ["--hostile", rates]));
    command.current_dir("/").stdin(Stdio::null()).stdout(Stdio::null()).stderr(File::create(&error_path)?);
    // A session of its own keeps the host alive when the terminal closes or gets Ctrl-C.
    // SAFETY: The closure makes one system call, which is async-signal-safe.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
    let mut child = command.spawn().context("cannot start the host process")?;

    let start = Instant::now();
    while TcpStream::connect(address).is_err() {
        if let Some(status) = child.try_wait()? {
            let message = std::fs::read_to_string(&error_path)?;
            bail!("the host process ended with {status}: {}", message.trim().trim_start_matches("error: "));
        }
        ensure!(
            start.elapsed() < HOST_START_TIMEOUT,
            "the host did not listen within {HOST_START_TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}
