//! `ramvault restore`: tests a backup, restores lost sectors in place, or fills a new volume.

mod new_volume;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{HumanBytes, HumanCount, HumanDuration};
use ramvault::{Release, Volume, block_on};
use ramvault_backup::{BackupError, BackupReader, Identities};
use serde_json::{Value, json};

use super::export::{create_bulk_options, format_sector_counts};
use crate::arguments::AttachArguments;
use crate::output::write_output;
use crate::progress::create_logging_reporter;
use crate::volume_key::load_volume_key;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of the backups. --dir is that of the volume that they are of
    #[arg(value_name = "BACKUP_DIR")]
    backup_directory: PathBuf,

    /// A file with the age identity of one of the backup's recipients. May be repeated
    #[arg(long = "identity", value_name = "FILE", required = true)]
    identity_paths: Vec<PathBuf>,

    /// Verify and decrypt the backup, and change nothing. It contacts no host and no enclave
    #[arg(long)]
    dry_run: bool,

    /// Fill the new volume in NEW, with unverified sectors. If that was created with --import-from, migrate, and take only
    /// the lost sectors from the backup; if with --restore-from, take all [default: restore lost sectors in place]
    #[arg(long = "to", value_name = "NEW")]
    target_directory: Option<PathBuf>,

    /// As in `migrate`: give up the sectors in FILE, whose home stays unavailable, and take them from the backup
    #[arg(long = "discard-sectors", value_name = "FILE", requires = "target_directory")]
    discard_list_path: Option<PathBuf>,

    /// As in `migrate`: the volume that the retired source names, if it lost an array before it served
    #[arg(long = "failed-target", value_name = "DIR", requires = "target_directory")]
    failed_directories: Vec<PathBuf>,

    /// Verify the backup against this credential or output of `volume-key`, instead of the key of the volume in --dir. It
    /// may be that of the volume from which a migration has filled this one
    #[arg(long = "volume-key", value_name = "FILE")]
    volume_key_path: Option<PathBuf>,

    /// Ignore the backups after number N, to get past a damaged one
    #[arg(long = "until", value_name = "N")]
    last_sequence: Option<u64>,

    /// If a lost or missing sector needs an earlier backup that is damaged or gone, search the ones before that. This can
    /// bring back an older value or a deleted key
    #[arg(long)]
    allow_older_copies: bool,

    /// Fail if the newest backup is older, by the signer's clock
    #[arg(long, value_name = "N")]
    max_age_seconds: Option<u64>,

    /// After a total loss, the newest release that the old volume has run. It is needed if neither --dir nor NEW has that
    /// volume's layout, or the record that `down` keeps
    #[arg(long, value_name = "N", requires = "target_directory")]
    min_release: Option<Release>,

    /// After a total loss, accept without a question that the old volume could be only hidden, and still serve
    #[arg(long, short)]
    yes: bool,

    /// Print the result as JSON
    #[arg(long)]
    json: bool,

    #[command(flatten)]
    attach: AttachArguments,
}

/// What a mode has done.
struct Outcome {
    mode: &'static str,
    text: String,
    fields: Value,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let source_directory = &arguments.attach.cluster.directory;
    let key = load_volume_key(arguments.volume_key_path.as_ref().unwrap_or(source_directory))
        .context("a backup is verified against its volume's key; pass --dir or --volume-key")?;
    let addresses = arguments.attach.cluster.open().ok().map(|cluster| cluster.get_addresses());
    // An empty list would pass for that of a local cluster.
    ramvault::require_memory_protection(addresses.as_ref().filter(|addresses| !addresses.cache.is_empty()))?;
    let identities = Identities::load(&arguments.identity_paths)?;
    let reader = BackupReader::open(&arguments.backup_directory, key, identities, arguments.last_sequence);
    let mut reader = reader.map_err(explain_refusal)?;
    if arguments.allow_older_copies {
        reader.allow_older_copies();
    }
    let (chain, newest) = (reader.get_chain(), &reader.get_chain().get_newest().manifest);
    let (age, bytes) =
        (newest.get_age(), chain.list_backups().iter().map(|backup| backup.manifest.get_bytes()).sum());
    eprintln!(
        "backup {} of volume {} has version {}, and {}; its chain has {} and {} increments, {}",
        newest.sequence,
        key.volume_id,
        newest.version,
        describe_age(newest),
        chain.get_full().manifest.get_name(),
        chain.list_increments().len(),
        HumanBytes(bytes)
    );
    reader.list_older_refusals().iter().for_each(|error| eprintln!("warning: before that chain, {error}"));
    if let count @ 1.. = newest.counts.missing_count {
        eprintln!(
            "warning: a home did not answer that backup, so {} sectors have an earlier state",
            HumanCount(count)
        );
    }
    arguments.max_age_seconds.map_or(Ok(()), |limit| check_age(&reader, limit))?;

    let Outcome { mode, text, mut fields } = match &arguments.target_directory {
        _ if arguments.dry_run => test_backup(&reader)?,
        Some(target_directory) => new_volume::restore_to_volume(&arguments, target_directory, key, &reader)?,
        None => restore_in_place(&arguments, &reader)?,
    };
    fields["mode"] = mode.into();
    fields["backup"] = json!({
        "volume": key.volume_id.to_string(),
        "sequence": newest.sequence,
        "version": newest.version.to_string(),
        "unix_time_ms": newest.unix_time_ms,
        "age_s": age.as_secs_f64(),
        "increment_count": chain.list_increments().len(),
        "missing_count": newest.counts.missing_count,
        "bytes": bytes,
    });
    write_output(format!("{}\n", if arguments.json { fields.to_string() } else { text }).as_bytes()).map(drop)
}

fn describe_age(manifest: &ramvault_backup::Manifest) -> String {
    match manifest.get_age() {
        _ if manifest.unix_time_ms == 0 => {
            "is a salvage with no complete backup before it, so its age is unknown".into()
        }
        Duration::MAX => "has a time in the future, so its age is unknown".into(),
        age => format!("is {} old", HumanDuration(age)),
    }
}

/// A missing sector is as old as the last backup that has read it.
fn check_age(reader: &BackupReader, limit_seconds: u64) -> Result<()> {
    let complete = reader.find_newest_complete_backup().context(
        "every backup has missing sectors, whose age is unknown. Omit --max-age-seconds, and compare the printed age \
         of the others yourself",
    )?;
    let age = complete.manifest.get_age();
    let subject = match reader.get_chain().get_newest().manifest.counts.missing_count {
        0 => "the newest backup",
        _ => "the newest backup without missing sectors",
    };
    ensure!(complete.manifest.unix_time_ms != 0, "{subject} {}", describe_age(&complete.manifest));
    ensure!(
        age != Duration::MAX,
        "{subject} {}. Check this machine's clock and the signer's",
        describe_age(&complete.manifest)
    );
    ensure!(
        age.as_secs() <= limit_seconds,
        "{subject} is {} s old, expected at most {limit_seconds}",
        age.as_secs()
    );
    Ok(())
}

fn explain_refusal(error: BackupError) -> anyhow::Error {
    match &error {
        BackupError::BrokenFallback { .. } => anyhow!(
            "{error}\nFetch an intact copy, or pass its identity too. --allow-older-copies skips it, which can bring \
             back an older value or a deleted key"
        ),
        &BackupError::Refused { ref path, sequence: Some(sequence @ 2..), .. } => {
            let is_full = path.ancestors().take(2).any(|path| path.to_string_lossy().ends_with("-full"));
            let advice =
                if is_full { "move that full backup away, so that an earlier one is used, or " } else { "" };
            anyhow!(
                "{error}\nFetch an intact copy, or {advice}pass --until {} for an older state",
                sequence - 1
            )
        }
        _ => error.into(),
    }
}

/// Refuses a damaged backup before anything is attached.
fn verify_parts(reader: &BackupReader) -> Result<()> {
    let report_progress = create_logging_reporter();
    let result =
        reader.verify_parts(|count| report_progress("verifying parts", count, reader.get_part_count()));
    result.map_err(explain_refusal)
}

fn test_backup(reader: &BackupReader) -> Result<Outcome> {
    let report_progress = create_logging_reporter();
    let counts =
        reader.count_sectors(|count| report_progress("decrypting parts", count, reader.get_part_count()));
    let counts = counts.map_err(explain_refusal)?;
    let text = format!("The backup is intact, with {}. Nothing has changed.", format_sector_counts(&counts));
    Ok(Outcome { mode: "dry_run", text, fields: serde_json::to_value(counts)? })
}

fn restore_in_place(arguments: &Arguments, reader: &BackupReader) -> Result<Outcome> {
    const TOTAL_LOSS_ADVICE: &str = "cannot restore in place. If 4 to 6 members are down, run `ramvault recover` first. If the volume is lost, \
         create one with --restore-from, and pass it as --to";
    verify_parts(reader)?;
    let cluster = arguments.attach.cluster.open().context(TOTAL_LOSS_ADVICE)?;
    let credential = cluster.load_credential().context(TOTAL_LOSS_ADVICE)?;
    reader.check_lineage(credential.compute_volume_id(), credential.homes()[0].import_source)?;
    let volume = block_on(arguments.attach.attach(&cluster, &credential, create_bulk_options()));
    let volume = volume.map_err(|error| {
        match cluster.get_volume_status().is_ok_and(|status| status.is_signer_connected()) {
            true => error,
            false => error.context(TOTAL_LOSS_ADVICE),
        }
    })?;
    let result = offer_sectors(&volume, reader);
    // A failed close changes no result.
    crate::arguments::close_command_volume(&volume).ok();
    result
}

fn offer_sectors(volume: &Volume, reader: &BackupReader) -> Result<Outcome> {
    let report_progress = create_logging_reporter();
    let report = reader
        .restore_in_place(volume, |count| report_progress("restoring parts", count, reader.get_part_count()))
        .context("the restore stopped; run it again to continue")?;
    let restored_count = HumanCount(report.restored_count);
    ensure!(
        report.unavailable_count == 0,
        "{restored_count} sectors are restored, but the arrays of {} others do not serve. If `status` calls them \
         recoverable, run `recover` and then this command again. If they are lost, create a volume with --import-from, \
         and pass it as --to",
        HumanCount(report.unavailable_count)
    );
    report_progress("counting lost sectors", 0, 1);
    let lost_sectors =
        block_on(volume.list_lost_sectors(0, usize::MAX)).context("cannot count the lost sectors")?;
    let remainder = match lost_sectors.len() as u64 {
        0 => "No sector is lost.".to_owned(),
        count => format!("{} stay lost; `ramvault list-lost` names them.", HumanCount(count)),
    };
    Ok(Outcome {
        mode: "in_place",
        text: format!("Restored {restored_count} sectors, each proven current. {remainder}"),
        fields: json!({ "restored_count": report.restored_count, "lost_count": lost_sectors.len() }),
    })
}
