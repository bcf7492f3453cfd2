//! Migrates the volume to another cluster during a run.

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ramvault::{Addresses, Credential, MigrationStep, OnlineMigrationSpec, Volume};
use ramvault_host::Cluster;

use super::arguments::parse_seconds;
use super::fault::sleep_until;
use crate::arguments::{AttachArguments, ClusterArguments};

#[derive(clap::Args)]
pub struct MigrationArguments {
    /// Migrate during the run to the volume in NEW, which was created with --import-from. That retires this volume
    #[arg(long, value_name = "NEW", conflicts_with_all = ["history", "fault"])]
    migrate_to: Option<PathBuf>,

    /// The second of the run at which the migration starts
    #[arg(long, value_name = "N", default_value = "2", value_parser = parse_seconds, requires = "migrate_to")]
    migrate_at: Duration,

    /// The most sectors per second that the migration copies [default: the library's]
    #[arg(long, value_name = "N", requires = "migrate_to")]
    migrate_rate: Option<NonZero<u32>>,
}

pub struct Migration {
    credential: Credential,
    addresses: Addresses,
    start_offset: Duration,
    max_sectors_per_second: Option<NonZero<u32>>,
}

#[derive(Clone, Copy, serde::Serialize)]
pub struct MigrationSummary {
    /// The seconds of the run at which the migration began, began to copy, and ended.
    pub start_s: f64,
    pub copy_start_s: f64,
    pub end_s: f64,
    pub cutover_ms: f64,
    pub copied_sector_count: u64,
}

impl MigrationArguments {
    pub fn create_migration(&self, force: bool) -> anyhow::Result<Option<Migration>> {
        let Some(directory) = self.migrate_to.clone() else { return Ok(None) };
        let arguments = AttachArguments { cluster: ClusterArguments { directory }, force };
        let target = arguments.cluster.open()?;
        arguments.check_signer(&target).context("cannot attach the target")?;
        Ok(Some(Migration {
            credential: target.load_credential()?,
            addresses: target.get_addresses(),
            start_offset: self.migrate_at,
            max_sectors_per_second: self.migrate_rate,
        }))
    }
}

impl Migration {
    /// Continues after `is_finished` is set, unless the volume closes.
    pub fn migrate_volume(
        &self,
        volume: &Volume,
        source: &Cluster,
        start: Instant,
        is_finished: &AtomicBool,
    ) -> anyhow::Result<MigrationSummary> {
        let offset = self.start_offset;
        ensure!(sleep_until(start + offset, is_finished), "the run ended before --migrate-at {offset:?}");
        let copy_start = std::cell::OnceCell::new();
        let report_progress = |step, _, _| {
            if step == MigrationStep::Copy {
                copy_start.get_or_init(|| start.elapsed());
            }
        };
        let defaults = OnlineMigrationSpec::new(&self.credential, &self.addresses);
        let max_sectors_per_second = self.max_sectors_per_second.unwrap_or(defaults.max_sectors_per_second);
        let spec =
            OnlineMigrationSpec { max_sectors_per_second, report_progress: &report_progress, ..defaults };
        source.record_started_migration()?;
        let report = volume.migrate_to(&spec).context("the migration failed")?;
        let end_s = start.elapsed().as_secs_f64();
        if is_finished.load(Ordering::Relaxed) {
            eprintln!("warning: the migration ended after the load, at {end_s:.1} s; raise --seconds");
        }
        source
            .record_finished_migration()
            .context("the migration has succeeded, but `down` will need --force")?;
        Ok(MigrationSummary {
            start_s: offset.as_secs_f64(),
            copy_start_s: copy_start.get().map_or(end_s, Duration::as_secs_f64),
            end_s,
            cutover_ms: 1e3 * report.cutover_duration.as_secs_f64(),
            copied_sector_count: report.copied_count,
        })
    }
}
