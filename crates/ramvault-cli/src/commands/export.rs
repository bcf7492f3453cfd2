//! `ramvault export`: one backup of a volume whose signer is stopped.

use std::path::PathBuf;

use anyhow::Context;
use indicatif::{HumanBytes, HumanCount};
use ramvault::{Options, block_on};
use ramvault_backup::{BackupOptions, Recipients, SectorCounts, export_backup};

use crate::arguments::AttachArguments;
use crate::progress::create_logging_reporter;

/// No update competes for the cores.
const MAX_THREAD_COUNT: usize = 12;

#[derive(clap::Args)]
pub struct Arguments {
    /// Encrypt to this age public key, or to each key in this file. May be repeated. `backup-key` creates one
    #[arg(long = "recipient", value_name = "KEY", required = true)]
    recipients: Vec<String>,

    /// The directory for backups. If it has some of this volume, only the changes are added
    #[arg(long = "output", value_name = "DIR")]
    output_directory: PathBuf,

    /// Write every sector, also if DIR has backups
    #[arg(long)]
    full: bool,

    #[command(flatten)]
    attach: AttachArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let options = BackupOptions {
        thread_count: std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT),
        ..BackupOptions::new(&arguments.output_directory, Recipients::load(&arguments.recipients)?)
    };
    let cluster = arguments.attach.cluster.open()?;
    let credential = cluster.load_credential()?;
    options.prepare_directory()?;
    let volume = block_on(arguments.attach.attach(&cluster, &credential, create_bulk_options()))?;
    let report_progress = create_logging_reporter();
    let result = export_backup(&volume, &options, arguments.full, |sector_count| {
        report_progress("exporting sectors", sector_count, volume.capacity());
    });
    drop(report_progress);
    // A failed close changes no result.
    block_on(volume.close()).ok();
    let backup = result.context("the export failed, and left no backup")?;
    let (manifest, path) = (&backup.manifest, backup.path.display());
    let (counts, size) = (format_sector_counts(&manifest.counts), HumanBytes(manifest.get_bytes()));
    println!("exported version {} to {path}: {counts}; {size}", manifest.version);
    Ok(())
}

/// For an attachment that touches each sector once.
pub(super) fn create_bulk_options() -> Options {
    Options {
        read_cache_sectors: 0,
        polling: false,
        attach_timeout: super::migrate::ATTACH_TIMEOUT,
        ..Options::default()
    }
}

pub(super) fn format_sector_counts(counts: &SectorCounts) -> String {
    let exceptions = [
        (counts.lost_count, "lost"),
        (counts.missing_count, "missing"),
        (counts.erased_count, "erased"),
        (counts.unverified_count, "unverified"),
    ];
    let exceptions = exceptions.into_iter().filter(|&(count, _)| count > 0);
    format!(
        "{} written and {} discarded sectors{}",
        HumanCount(counts.written_count),
        HumanCount(counts.discarded_count),
        exceptions.map(|(count, state)| format!(", {} {state}", HumanCount(count))).collect::<String>()
    )
}
