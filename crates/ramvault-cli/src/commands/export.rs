//! `ramvault export`: one backup of a volume whose signer is stopped.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use indicatif::{HumanBytes, HumanCount};
use ramvault::{Options, RetiredVolume, SalvageVolume, block_on};
use ramvault_backup::{
    BackupOptions, Recipients, SectorCounts, export_backup, export_salvage, export_snapshot,
};
use ramvault_host::Cluster;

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

    /// With --salvage: most machines of the cache array are off or have rebooted. If they are only cut off, the backup
    /// lacks the newest values of the sectors in its lines
    #[arg(long, requires = "salvage")]
    cache_dead: bool,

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
        if arguments.cache_dead {
            check_cache_lacks_majority(&cluster)?;
        }
        arguments.attach.check_signer(&cluster)?;
        let addresses = cluster.get_addresses();
        let volume = block_on(SalvageVolume::attach(
            &credential,
            &addresses,
            create_bulk_options(),
            arguments.cache_dead,
        ));
        let volume = volume
            .context("cannot attach; --salvage needs a home, and a cache array that answers or is lost. If most of its machines \
                 are off or have rebooted, pass --cache-dead")?;
        // A home may have had the same machines.
        let snapshot = match arguments.cache_dead {
            true => block_on(volume.snapshot_partial()),
            false => block_on(volume.snapshot()),
        };
        let snapshot = snapshot.map_err(Into::into);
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
    let missing_count = manifest.counts.missing_count;
    ensure!(
        !arguments.cache_dead || missing_count == 0,
        "{path} is published, but lacks {missing_count} sectors whose homes did not answer. Erase the volume only \
         if those homes are gone, and otherwise export again"
    );
    println!("exported version {} to {path}: {counts}; {size}", manifest.version);
    Ok(())
}

/// A majority can recover the lines.
fn check_cache_lacks_majority(cluster: &Cluster) -> anyhow::Result<()> {
    let status = cluster.get_volume_status()?;
    let cache = status.arrays.last().context("the volume has no array")?;
    let (voter_count, slot_count) = (cache.count_voters(), cache.members.len());
    ensure!(
        2 * voter_count <= slot_count,
        "--cache-dead is refused, because {voter_count} of the cache array's {slot_count} members vote; see `ramvault recover`"
    );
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
