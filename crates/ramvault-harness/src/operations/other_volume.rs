//! A second volume that lives for one round on the hosts of the volume under load.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ramvault::{Options, Volume, block_on};
use ramvault_host::Cluster;

use super::OperationsTestbed;
use super::commands::CommandOutcome;
use super::schedule::Step;
use crate::chaos::retry_until_ok;

const MARKER: &[u8] = b"the other volume";
/// Generous enough for two loaded cores.
const TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct OtherVolume {
    directory: PathBuf,
    /// Its `create` has succeeded, and no `down` has run. So it must converge like the first volume.
    must_survive: bool,
    /// A write of `MARKER` to sector 0 was acknowledged.
    has_marker: bool,
}

impl OtherVolume {
    fn attach(&self, timeout: Duration) -> Result<Volume> {
        let cluster = Cluster::open(&self.directory)?;
        cluster.get_status();
        let options = Options { attach_timeout: timeout, ..Options::default() };
        Ok(block_on(Volume::attach_with_options(
            &cluster.load_credential()?,
            &cluster.get_addresses(),
            options,
        ))?)
    }
}

impl OperationsTestbed {
    /// Runs `create --hosts-from`, and for every second host also `down`. The duration of `step` limits the last.
    pub(super) fn run_other_volume(&self, step: &Step) -> Result<(String, CommandOutcome)> {
        let mut paths = (0..).map(|number| self.directory.join(format!("volume{number}")));
        let directory = paths.find(|path| !path.exists()).expect("a directory has finitely many files");
        let mut command_line =
            format!("create --hosts-from operator{} --arrays 1 --sectors 64", step.operator_index);
        if !self.cluster().get_layout().is_shared() {
            command_line += " --members-per-enclave 1";
        }
        let has_down = step.host_index.is_multiple_of(2);
        let mut outcome =
            self.run_directory_command(&directory, &command_line, step.duration.filter(|_| !has_down))?;
        let mut volume =
            OtherVolume { directory, must_survive: outcome == CommandOutcome::Succeeded, has_marker: false };
        if volume.must_survive && has_down {
            (volume.must_survive, command_line) = (false, "down --yes".to_owned());
            outcome = self.run_directory_command(&volume.directory, &command_line, step.duration)?;
        } else if volume.must_survive {
            let signer = volume.attach(Options::default().attach_timeout);
            volume.has_marker = signer.is_ok_and(|signer| signer.write(0, MARKER).wait().is_ok());
        }
        *self.other_volume.lock() = Some(volume);
        Ok((command_line, outcome))
    }

    /// Checks the round's other volume, and removes whatever is left of it.
    pub(super) fn remove_other_volume(&self) -> Result<()> {
        let volume = self.other_volume.lock().take();
        let Some(volume) = volume.filter(|volume| volume.directory.join("hosts.toml").exists()) else {
            return Ok(());
        };
        self.share_control_key()?;
        if volume.must_survive {
            self.wait_until_converged()?;
        }
        if volume.has_marker {
            let sector = retry_until_ok(TIMEOUT, || Ok(volume.attach(TIMEOUT)?.read(0).wait()?))?;
            ensure!(
                sector.data().is_some_and(|data| data.starts_with(MARKER)),
                "the other volume lost its write"
            );
        }
        let result = retry_until_ok(TIMEOUT, || {
            let outcome = self.run_directory_command(&volume.directory, "down --yes --force", None)?;
            // A destroyed host cannot confirm the erasure.
            let is_removed = outcome.to_string().contains("the volume is removed from the layout");
            ensure!(
                outcome == CommandOutcome::Succeeded
                    || (is_removed && !self.list_destroyed_hosts().is_empty()),
                "`down` {outcome}"
            );
            Ok(())
        });
        result.with_context(|| format!("{} cannot be erased", volume.directory.display()))
    }
}
