//! Runs the backup loop, or scans of the whole volume, beside the load.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use ramvault::{Volume, block_on};
use ramvault_backup::{BackupLoop, BackupOptions};

use super::arguments::parse_seconds;
use super::fault::sleep_until;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[group(skip)]
pub struct BackupArguments {
    #[command(flatten)]
    loop_arguments: ramvault_backup::BackupArguments,

    /// Scan a snapshot of the whole volume during the run
    #[arg(long, conflicts_with = "backup_recipients")]
    scan: bool,

    /// The second of the run at which the backups or the scan start
    #[arg(long, value_name = "N", default_value = "0", value_parser = parse_seconds)]
    backup_at: Duration,
}

pub struct BackupPlan {
    /// `None` for a scan.
    options: Option<BackupOptions>,
    start_offset: Duration,
}

#[derive(Clone, Copy, Default, serde::Serialize)]
pub struct BackupSummary {
    /// The seconds of the run at which it started, and at which the scan or the first full backup was complete.
    pub start_s: f64,
    pub full_end_s: Option<f64>,
    pub backup_count: u64,
    pub written_bytes: u64,
    /// The highest age of the newest backup, from the end of the first one on.
    pub max_age_s: f64,
}

impl BackupArguments {
    pub fn create_plan(&self) -> Result<Option<BackupPlan>> {
        let options = self.loop_arguments.load_options()?;
        Ok((self.scan || options.is_some()).then_some(BackupPlan { options, start_offset: self.backup_at }))
    }
}

impl BackupPlan {
    /// A scan, and the first backup, continue after `is_finished` is set.
    pub fn run_beside_load(
        self,
        volume: &Volume,
        start: Instant,
        is_finished: &AtomicBool,
    ) -> Result<BackupSummary> {
        let offset = self.start_offset;
        anyhow::ensure!(
            sleep_until(start + offset, is_finished),
            "the run ended before --backup-at {offset:?}"
        );
        let mut summary = BackupSummary { start_s: offset.as_secs_f64(), ..BackupSummary::default() };
        let Some(options) = self.options else {
            let mut scan = block_on(volume.snapshot()).context("cannot take a snapshot")?.scan();
            scan.try_for_each(|batch| batch.map(drop)).context("the scan failed")?;
            return Ok(BackupSummary { full_end_s: Some(start.elapsed().as_secs_f64()), ..summary });
        };
        let backups = BackupLoop::start(volume, options)?;
        loop {
            std::thread::sleep(SAMPLE_INTERVAL);
            let status = backups.get_status();
            if let Some(error) = status.last_error {
                bail!("a backup failed: {error}");
            }
            if status.full_count > 0 {
                summary.full_end_s.get_or_insert(start.elapsed().as_secs_f64());
            }
            if status.backup_count > status.full_count.min(1) {
                summary.max_age_s = summary.max_age_s.max(status.age.as_secs_f64());
            }
            if is_finished.load(Ordering::Relaxed) && (status.backup_count > 0 || backups.has_ended()) {
                // No last increment follows, so the backups are as a power cut would leave them.
                return Ok(BackupSummary {
                    backup_count: status.backup_count,
                    written_bytes: status.written_bytes,
                    ..summary
                });
            }
        }
    }
}
