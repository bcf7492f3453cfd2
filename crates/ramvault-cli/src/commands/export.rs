//! `ramvault export`: one backup of a volume whose signer is stopped.

use std::path::PathBuf;

use anyhow::Context;
use indicatif::{HumanBytes, HumanCount};
use ramvault::{Options, RetiredVolume, SalvageVolume, block_on};
use ramvault_backup::{
    BackupOptions, Recipients, SectorCounts, export_backup, export_salvage, export_snapshot,
};

use crate::arguments::{AttachArguments, close_command_volume};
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

    /// Export a volume that a migration has retired, because its successor is lost. The backup is full, and lacks every
    /// write to the successor
    #[arg(long)]
    retired: bool,

    /// Export what still decodes after the loss of the cache array, or of a line that blocks every attach. Any sector
    /// may be outdated. Give it the directory of the volume's backups, whose newer values it keeps
    #[arg(long, conflicts_with_all = ["full", "retired"])]
    salvage: bool,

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
    let capacity = credential.capacity();
    options.prepare_export(&credential, &cluster.directory().get_credential_path())?;
    let report_progress = create_logging_reporter();
    let report_count = move |sector_count| report_progress("exporting sectors", sector_count, capacity);
    // A failed close changes no result.
    let result = if arguments.retired {
        // A status refreshes the addresses.
        cluster.get_status();
        let volume =
            block_on(RetiredVolume::attach(&credential, &cluster.get_addresses(), create_bulk_options()));
        let volume =
            volume.context("cannot attach; --retired needs a volume that a migration has retired")?;
        let snapshot = block_on(volume.snapshot()).map_err(Into::into);
        let key = credential.get_manifest_key();
        let result = snapshot.and_then(|snapshot| export_snapshot(snapshot, &key, &options, report_count));
        block_on(volume.close()).ok();
        result
    } else if arguments.salvage {
        arguments.attach.check_signer(&cluster)?;
        let volume =
            block_on(SalvageVolume::attach(&credential, &cluster.get_addresses(), create_bulk_options()));
        let volume = volume
            .context("cannot attach; --salvage needs a home, and a cache array that answers or is lost. If its machines have \
                 rebooted, run `declare-dead` on it and on each such home first")?;
        let snapshot = block_on(volume.snapshot()).map_err(Into::into);
        let key = credential.get_manifest_key();
        let result = snapshot.and_then(|snapshot| export_salvage(snapshot, &key, &options, report_count));
        block_on(volume.close()).ok();
        result
    } else {
        let volume_options =
            Options { backup_policy: options.create_export_policy(), ..create_bulk_options() };
        let volume = block_on(arguments.attach.attach(&cluster, &credential, volume_options))?;
        let result = export_backup(&volume, &options, arguments.full, report_count);
        close_command_volume(&volume).ok();
        result
    };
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
