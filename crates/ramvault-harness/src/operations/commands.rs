//! Runs the real operator commands, and interrupts them.

use std::fmt;
use std::fs::{self, File};
use std::io::{Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use ramvault_host::{ClusterDirectory, HOLD_DRAIN_STEP, Layout};

use super::schedule::{Step, StepKind};
use super::{OperationsTestbed, Topology};
use crate::chaos::retry_until_ok;
use crate::fleet::run_program;

/// For a command under faults, so that some time out: the longest fault is longer.
const STEP_TIMEOUT_SECONDS: u32 = 10;
/// For a command without faults. Generous enough for two loaded cores.
const FINAL_STEP_TIMEOUT_SECONDS: u32 = 120;
/// A command that runs longer hangs.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(600);
/// Outlasts the longest fault.
const UNDRAIN_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Releases share this many different binaries, which bounds the memory of the hosts' disks.
const BINARY_COUNT: u32 = 3;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum CommandOutcome {
    Succeeded,
    Interrupted,
    /// A drain was killed in its last step.
    InterruptedDuringHold,
    Failed {
        message: String,
    },
}

impl fmt::Display for CommandOutcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Succeeded => formatter.write_str("succeeded"),
            Self::Interrupted => formatter.write_str("was killed"),
            Self::InterruptedDuringHold => write!(formatter, "was killed while {HOLD_DRAIN_STEP}"),
            Self::Failed { message } => write!(formatter, "failed: {message}"),
        }
    }
}

fn read_message(error_file: &mut File) -> Result<String> {
    let mut bytes = Vec::new();
    error_file.rewind()?;
    error_file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).trim_end().replace('\n', "; "))
}

impl OperationsTestbed {
    /// Returns the command line and its outcome. An error is a command that crashed or hung.
    pub(super) fn run_command(&self, step: &Step, is_final: bool) -> Result<(String, CommandOutcome)> {
        let (layout, host) = (self.cluster().get_layout(), &self.fleet.machines[step.host_index].name);
        let crowded_host = find_crowded_host(&layout);
        let has_zones = self.topology == Topology::THREE_ZONES;
        let expect_exits = |host: &String| {
            let mut causes = self.exit_causes.lock();
            causes.emptied_hosts.insert(host.clone());
            causes.moved_hosts.extend((step.kind != StepKind::Drain || has_zones).then(|| host.clone()));
            host.clone()
        };
        let mut command_line = match step.kind {
            StepKind::Upgrade => format!("upgrade {}", self.sign_next_release()?),
            // The default margin refuses most work until that host has been emptied.
            StepKind::Move => format!("move --from {}", expect_exits(crowded_host.unwrap_or(host))),
            StepKind::MoveDead => {
                let destroyed_hosts = self.list_destroyed_hosts();
                format!(
                    "move --from {} --dead",
                    expect_exits(destroyed_hosts.get(step.operator_index).unwrap_or(&host))
                )
            }
            StepKind::AssignStandbys => "assign-standbys".to_owned(),
            StepKind::RestartHost => format!("restart-host {host}"),
            StepKind::Drain => format!("restart-host {} --drain", expect_exits(host)),
            StepKind::RotateKey => "rotate-key".to_owned(),
            StepKind::Down => return self.run_refused_down(step),
            StepKind::OtherVolume => return self.run_other_volume(step),
            StepKind::Migrate => return self.run_migration(step.duration),
            kind => bail!("{kind:?} is not a command"),
        };
        if !matches!(step.kind, StepKind::RestartHost | StepKind::RotateKey | StepKind::AssignStandbys) {
            let seconds = if is_final { FINAL_STEP_TIMEOUT_SECONDS } else { STEP_TIMEOUT_SECONDS };
            command_line += &format!(" --timeout-seconds {seconds}");
            let has_large_domains = self.topology == Topology::LARGE_DOMAINS;
            // Nothing fails during a final command, and it must succeed on any layout.
            if is_final && !has_zones && (crowded_host.is_some() || has_large_domains) {
                command_line += " --margin 0";
            } else if has_large_domains && matches!(step.kind, StepKind::Upgrade | StepKind::Move) {
                // The default refuses them. A successor fills first, so they take no slot down.
                command_line += " --margin 2";
            }
        }
        let outcome = self.run_operator_command(step.operator_index, &command_line, step.duration)?;
        if step.kind == StepKind::Drain && outcome == CommandOutcome::Succeeded {
            self.reboot_machine(step.host_index)?;
        }
        // A fault has hit the drain's last request or the check that follows it, and the output asks for this.
        if outcome == CommandOutcome::InterruptedDuringHold
            || matches!(&outcome, CommandOutcome::Failed { message } if message.contains("drained until `--undrain`"))
        {
            let command_line = format!("restart-host {host} --undrain");
            retry_until_ok(UNDRAIN_TIMEOUT, || {
                let mut outcomes = (0..self.operator_directories.len())
                    .map(|index| self.run_operator_command(index, &command_line, None));
                ensure!(
                    self.list_destroyed_hosts().contains(&host)
                        || outcomes.any(|outcome| matches!(outcome, Ok(CommandOutcome::Succeeded))),
                    "`{command_line}` fails"
                );
                Ok(())
            })?;
        }
        Ok((command_line, outcome))
    }

    fn run_refused_down(&self, step: &Step) -> Result<(String, CommandOutcome)> {
        let (_guard, command_line) = (self.signer_lock.lock(), "down --yes");
        let outcome = self.run_operator_command(step.operator_index, command_line, step.duration)?;
        ensure!(outcome != CommandOutcome::Succeeded, "`{command_line}` succeeded under a signer");
        let directory = ClusterDirectory::new(&self.operator_directories[step.operator_index]);
        ensure!(
            directory.get_credential_path().exists(),
            "`{command_line}` deleted the credential, and {outcome}"
        );
        Ok((command_line.to_owned(), outcome))
    }

    /// Runs `command_line`, whose arguments are separated by spaces. It gets SIGKILL after `kill_delay`.
    pub(super) fn run_operator_command(
        &self,
        operator_index: usize,
        command_line: &str,
        kill_delay: Option<Duration>,
    ) -> Result<CommandOutcome> {
        self.run_directory_command(&self.operator_directories[operator_index], command_line, kill_delay)
    }

    pub(super) fn run_directory_command(
        &self,
        directory: &Path,
        command_line: &str,
        kill_delay: Option<Duration>,
    ) -> Result<CommandOutcome> {
        let (subcommand, arguments) = command_line.split_once(' ').unwrap_or((command_line, ""));
        let mut command = self.fleet.create_command(subcommand);
        command.args(arguments.split_whitespace()).env("RAMVAULT_DIR", directory);
        let mut error_file = tempfile::tempfile()?;
        command.current_dir(&self.directory).stdout(Stdio::null()).stderr(error_file.try_clone()?);
        let (mut process, start_time) = (command.spawn()?, Instant::now());
        let exit_status = loop {
            if let Some(exit_status) = process.try_wait()? {
                break exit_status;
            }
            if start_time.elapsed() > kill_delay.unwrap_or(COMMAND_TIMEOUT) {
                process.kill()?;
                process.wait()?;
                ensure!(kill_delay.is_some(), "`{command_line}` did not end within {COMMAND_TIMEOUT:?}");
                let is_holding = read_message(&mut error_file)?.contains(HOLD_DRAIN_STEP);
                return Ok(if is_holding {
                    CommandOutcome::InterruptedDuringHold
                } else {
                    CommandOutcome::Interrupted
                });
            }
            thread::sleep(POLL_INTERVAL);
        };
        let message = read_message(&mut error_file)?;
        match exit_status.code() {
            Some(0) => Ok(CommandOutcome::Succeeded),
            Some(1) => Ok(CommandOutcome::Failed { message }),
            _ => bail!("`{command_line}` ended with {exit_status}: {message}"),
        }
    }

    /// Returns the file name of the signed binary, in the run's directory.
    fn sign_next_release(&self) -> Result<String> {
        let release = self.last_release.fetch_add(1, Ordering::Relaxed) + 1;
        let binary_path = self.create_binary(release % BINARY_COUNT)?;
        let name = format!("release-{release}");
        fs::hard_link(binary_path, self.directory.join(&name))?;
        let mut command = self.fleet.create_command("sign");
        run_program(command.arg(self.directory.join(&name)).args(["--release", &release.to_string()]))?;
        Ok(name)
    }

    /// Returns the enclave with `index` appended: it behaves the same, and has another measurement.
    fn create_binary(&self, index: u32) -> Result<PathBuf> {
        let path = self.directory.join(format!("enclave-{index}"));
        if !path.exists() {
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            std::io::copy(&mut File::open(&self.enclave_path)?, &mut file)?;
            file.write_all(&index.to_le_bytes())?;
            file.persist(&path)?;
        }
        Ok(path)
    }
}

/// Returns a host that holds several members of one array. A move leaves one when no free host is reachable.
fn find_crowded_host(layout: &Layout) -> Option<&String> {
    layout.arrays.iter().find_map(|array| {
        let hosts = || array.members.iter().map(|member| &member.host);
        hosts().find(|host| hosts().filter(|other| other == host).count() > 1)
    })
}
