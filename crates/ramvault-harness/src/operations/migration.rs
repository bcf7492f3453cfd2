//! The end of a run: the volume migrates under load and faults, and `down` erases it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::OperationsTestbed;
use super::commands::CommandOutcome;
use crate::fleet::run_program;

const TARGET_DIRECTORY_NAME: &str = "target";
const MAX_ATTEMPT_COUNT: u32 = 12;

impl OperationsTestbed {
    /// Creates a local volume with another number of arrays, and returns its directory.
    pub(super) fn create_migration_target(&self) -> Result<PathBuf> {
        let (layout, directory) =
            (self.cluster().get_volume_layout()?, self.directory.join(TARGET_DIRECTORY_NAME));
        let arguments =
            [format!("--arrays={}", layout.arrays.len() + 1), format!("--sectors={}", layout.capacity)];
        let mut command = self.fleet.create_command("up");
        command.env("RAMVAULT_DIR", &directory).args(arguments);
        run_program(command.arg("--import-from").arg(&self.fleet.operator_directory))?;
        Ok(directory)
    }

    /// With `first_kill_delay`, kills one attempt after another, each half as late again, to reach every phase.
    pub(super) fn run_migration(
        &self,
        first_kill_delay: Option<Duration>,
    ) -> Result<(String, CommandOutcome)> {
        let command_line = format!("migrate --to {TARGET_DIRECTORY_NAME} --force");
        let (mut kill_delay, mut outcome) = (first_kill_delay, CommandOutcome::Interrupted);
        for _ in 0..MAX_ATTEMPT_COUNT {
            outcome = self.run_operator_command(0, &command_line, kill_delay)?;
            let Some(delay) = kill_delay.filter(|_| outcome == CommandOutcome::Interrupted) else { break };
            self.write_log(&format!("`{command_line}` was killed after {delay:.0?}"));
            kill_delay = Some(delay * 3 / 2);
        }
        Ok((command_line, outcome))
    }

    /// The final read then shows that the target needs nothing of the source.
    pub(crate) fn erase_migrated_volume(&self) -> Result<()> {
        let outcome = self.run_operator_command(0, "down --yes", None)?;
        ensure!(outcome == CommandOutcome::Succeeded, "after the migration, `down` {outcome}");
        for machine in &self.fleet.machines {
            let count = machine.count_enclaves()?;
            ensure!(count == 0, "after `down`, {} runs {count} enclaves", machine.name);
        }
        Ok(())
    }
}
