//! Prints the time from a signer's `SIGKILL` to its standby's first commit, and the signer's attach and load.
//!
//! Usage: `time_takeover CLUSTER_DIRECTORY [read-cache]`. It fences a connected signer, and rewrites sector 0 unchanged.
//! With `read-cache`, no signer loads the volume.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ramvault::{Options, Volume, block_on};
use ramvault_host::Cluster;

/// Lets the standby open its sessions.
const SETTLE_TIME: Duration = Duration::from_secs(2);

fn commit_update(volume: &Volume) -> Result<(), ramvault::Error> {
    block_on(volume.update(0, |sector| Some(sector.data().unwrap_or_default().to_vec()))).map(drop)
}

fn wait_until_loaded(volume: &Volume) -> Duration {
    let start = Instant::now();
    while volume.get_metrics().unloaded_sector_count > 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    start.elapsed()
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let directory = arguments.first().context("usage: time_takeover CLUSTER_DIRECTORY [read-cache]")?;
    let has_argument = |name: &str| arguments[1..].iter().any(|argument| argument == name);
    let cluster = Cluster::open(directory.as_ref())?;
    let (credential, addresses) = (cluster.load_credential()?, cluster.get_addresses());
    let options = Options { keep_volume_if_it_fits: !has_argument("read-cache"), ..Options::default() };
    if has_argument("signer") {
        let start = Instant::now();
        let volume = block_on(Volume::attach_with_options(&credential, &addresses, options))?;
        commit_update(&volume)?;
        println!("attach to first commit: {:.1?}; load: {:.1?}", start.elapsed(), wait_until_loaded(&volume));
        return Err(block_on(volume.wait_fenced(Duration::MAX)).into());
    }
    let mut command = Command::new(std::env::current_exe()?);
    let mut signer = command.args(&arguments).arg("signer").stdout(Stdio::piped()).spawn()?;
    let output = signer.stdout.take().context("the signer has no output")?;
    let attach_line = BufReader::new(output).lines().next().context("the signer has failed")??;
    let killer = std::thread::spawn(move || {
        std::thread::sleep(SETTLE_TIME);
        let kill_time = Instant::now();
        signer.kill().and_then(|()| signer.wait()).map(|_| (kill_time, kill_time.elapsed()))
    });
    let volume = block_on(Volume::wait_for_takeover(&credential, &addresses, options))?;
    commit_update(&volume)?;
    let commit_time = Instant::now();
    let (kill_time, exit_duration) = killer.join().expect("the thread does not panic")?;
    println!(
        "{attach_line}; kill to exit: {exit_duration:.1?}; kill to first commit: {:.1?}",
        commit_time - kill_time
    );
    Ok(block_on(volume.close())?)
}
