//! Arguments that several commands share. Include them with `#[command(flatten)]`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ramvault::{Credential, Error, Options, Volume};
use ramvault_host::{Cluster, ClusterDirectory, ClusterStatus};

/// How long members get to notice that the previous command's connections have closed.
const DISCONNECT_TIMEOUT: Duration = Duration::from_millis(800);
const SIGNER_CONNECTED: &str =
    "a signer is connected to the volume, and attaching would fence it; pass --force to do that";

/// Selects a cluster.
#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR", env = "RAMVAULT_DIR", default_value = ".ramvault")]
    pub directory: PathBuf,
}

impl ClusterArguments {
    pub fn open(&self) -> anyhow::Result<Cluster> {
        Cluster::open(&self.directory)
    }

    pub fn get_directory(&self) -> ClusterDirectory {
        ClusterDirectory::new(&self.directory)
    }
}

/// Selects a cluster for a command that attaches to its volume as the signer.
#[derive(clap::Args)]
pub struct AttachArguments {
    #[command(flatten)]
    pub cluster: ClusterArguments,

    /// Attach even if that fences a connected signer
    #[arg(long)]
    pub force: bool,
}

impl AttachArguments {
    /// Attaches, unless that would fence a connected signer. It blocks while it asks the hosts.
    pub async fn attach(
        &self,
        cluster: &Cluster,
        credential: &Credential,
        options: Options,
    ) -> anyhow::Result<Volume> {
        self.check_signer(cluster)?;
        self.attach_after_check(cluster, credential, options).await
    }

    /// Without `force`, it also spares a signer that has attached since [`Self::check_signer`].
    pub async fn attach_after_check(
        &self,
        cluster: &Cluster,
        credential: &Credential,
        options: Options,
    ) -> anyhow::Result<Volume> {
        let addresses = cluster.get_addresses();
        if self.force {
            return Volume::attach_with_options(credential, &addresses, options)
                .await
                .context("cannot attach");
        }
        let result = Volume::attach_if_unused(credential, &addresses, options).await;
        let has_signer = result.as_ref().is_err_and(Error::is_retryable)
            && cluster.get_volume_status().is_ok_and(|status| is_newest_signer_connected(&status));
        result.context(if has_signer { SIGNER_CONNECTED } else { "cannot attach" })
    }

    /// Also refreshes the cluster's addresses.
    pub fn check_signer(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let start = Instant::now();
        loop {
            let status = cluster.get_volume_status()?;
            if self.force {
                return Ok(());
            }
            let errors: Vec<_> = status.hosts.iter().filter_map(|host| host.error.as_ref()).collect();
            ensure!(
                errors.len() < status.hosts.len(),
                "no host answers ({}), so a signer may be connected; pass --force to attach anyway",
                errors[0]
            );
            let refusal_reason = match is_newest_signer_connected(&status) {
                true => SIGNER_CONNECTED,
                false if status.can_rule_out_signer() => return Ok(()),
                false => {
                    "too few members answer to tell whether a signer is connected, or the signer is paused or cut \
                     off; pass --force to attach anyway"
                }
            };
            ensure!(start.elapsed() < DISCONNECT_TIMEOUT, refusal_reason);
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

/// A fenced signer keeps its sessions with a home of which it has the only copy, and an attach leaves it those.
fn is_newest_signer_connected(status: &ClusterStatus) -> bool {
    let newest_epoch = status.iter_members().map(|member| member.report.epoch).max();
    status
        .iter_members()
        .any(|member| member.report.is_signer_connected && Some(member.report.epoch) == newest_epoch)
}

/// Ends the attach of a command that is no server, and so does not wait for `ramvault recover`.
pub fn close_command_volume(volume: &Volume) -> Result<(), Error> {
    let sector_count = ramvault::block_on(volume.force_close(Duration::MAX))?;
    if sector_count > 0 {
        eprintln!(
            "warning: an array lost its quorum during this command, which had {sector_count} of its sectors in memory; \
             `ramvault recover` can lose them"
        );
    }
    Ok(())
}

/// The limits of a command that replaces members.
#[derive(clap::Args)]
pub struct ReplacementArguments {
    /// Further losses that every array must survive while a member is out [default: its largest failure domain]
    #[arg(long, value_name = "N")]
    pub margin: Option<u8>,

    /// Stop if no member can be replaced for this long
    #[arg(long, value_name = "N", default_value_t = 1800)]
    timeout_seconds: u32,
}

impl ReplacementArguments {
    pub fn get_timeout(&self) -> std::time::Duration {
        std::time::Duration::from_secs(self.timeout_seconds.into())
    }
}
