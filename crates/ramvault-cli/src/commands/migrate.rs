//! `ramvault migrate`.

mod sector_list;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow};
use indicatif::HumanCount;
use ramvault::{
    MigrationError, MigrationReport, MigrationSpec, MigrationStep, force_replace_migration_target,
    migrate_unused_volume, migrate_volume, replace_migration_target,
};
use ramvault_host::{Cluster, ClusterDirectory, LifecycleState};
use ramvault_protocol::volume::ArrayName;

use self::sector_list::save_sector_list;
pub(super) use self::sector_list::{load_discard_list, load_sector_list};
use crate::arguments::{AttachArguments, ClusterArguments};
use crate::output::write_output;
use crate::progress::create_logging_reporter;
use crate::retired_releases::check_migration_release;

/// A large volume has thousands of sessions to open, and no caller waits for this attach.
pub(super) const ATTACH_TIMEOUT: Duration = Duration::from_secs(20);

/// The last request of a command that was just killed can outdate a probe.
const MAX_ATTEMPTS: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: AttachArguments,

    /// The cluster directory of a volume that was created with --import-from, with at least as many sectors
    #[arg(long = "to", value_name = "NEW")]
    target_directory: PathBuf,

    /// Give up the sectors in FILE, one index per line: each that cannot be read is lost in NEW
    #[arg(long = "discard-sectors", value_name = "FILE")]
    discard_list_path: Option<PathBuf>,

    /// The volume that the retired source names, if it lost an array before it served. Repeat it for a failed replacement
    #[arg(long = "failed-target", value_name = "DIR")]
    failed_directories: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let target_arguments = AttachArguments {
        cluster: ClusterArguments { directory: arguments.target_directory.clone() },
        force: arguments.source.force,
    };
    let source = arguments.source.cluster.open()?;
    // Before any refusal, so that a `down` that follows a failed command is refused too.
    source.record_started_migration()?;
    let target = target_arguments.cluster.open()?;
    let (source_credential, target_credential) = (source.load_credential()?, target.load_credential()?);
    let load_list = |path| load_discard_list(path, target.directory());
    let discarded_sectors = arguments.discard_list_path.as_deref().map(load_list).transpose()?;
    let (discarded_sectors, report_progress) =
        (discarded_sectors.unwrap_or_default(), create_progress_reporter());
    let failed_targets: Vec<_> =
        arguments.failed_directories.iter().map(|path| Cluster::open(path)).collect::<Result<_, _>>()?;
    let failed_credentials: Vec<_> =
        failed_targets.iter().map(Cluster::load_credential).collect::<Result<_, _>>()?;
    let run_migration = |spec: &MigrationSpec| match (failed_targets.is_empty(), arguments.source.force) {
        (true, true) => migrate_volume(spec),
        (true, false) => migrate_unused_volume(spec),
        (false, is_forced) => {
            // A status refreshes the addresses.
            failed_targets.iter().for_each(|failed| drop(failed.get_status()));
            let addresses = Vec::from_iter(failed_targets.iter().map(Cluster::get_addresses));
            let replace_target =
                if is_forced { force_replace_migration_target } else { replace_migration_target };
            replace_target(spec, &Vec::from_iter(failed_credentials.iter().zip(&addresses)))
        }
    };
    let mut attempt_count = 0;
    let result = loop {
        if !is_migration_complete(&source, &target) {
            arguments.source.check_signer(&source).context("cannot attach the source")?;
            target_arguments.check_signer(&target).context("cannot attach the target")?;
            check_migration_release(&source, &target)?;
        }
        attempt_count += 1;
        match run_migration(&MigrationSpec {
            source: (&source_credential, &source.get_addresses()),
            target: (&target_credential, &target.get_addresses()),
            discarded_sectors: discarded_sectors.clone(),
            attach_timeout: ATTACH_TIMEOUT,
            report_progress: &report_progress,
        }) {
            Err(MigrationError::OutdatedProbe { .. } | MigrationError::SignerConnected { .. })
                if attempt_count < MAX_ATTEMPTS => {}
            result => break result,
        }
    };
    let report = result.map_err(|error| match &error {
        &MigrationError::LostArray { volume, array, .. } => {
            let mut credentials = [&source_credential].into_iter().chain(&failed_credentials);
            let index = credentials.position(|credential| credential.compute_volume_id() == volume);
            anyhow!("{error}\n{}", explain_lost_array(index, array, &arguments))
        }
        _ => explain_error(&error, discarded_sectors, target.directory()),
    })?;
    (failed_targets.iter().chain([&source]))
        .try_for_each(Cluster::record_finished_migration)
        .context("the migration has succeeded, but `down` will need --force")?;
    write_output(format_report(&report, &arguments).as_bytes()).map(drop)
}

fn list_states(cluster: &Cluster) -> Vec<Option<LifecycleState>> {
    let arrays = cluster.get_volume_status().map(|status| status.arrays);
    arrays.map_or(vec![None], |arrays| arrays.into_iter().map(|array| Some(array.lifecycle?.state)).collect())
}

/// A complete migration attaches nothing, so the target's signer may be connected. This also refreshes the addresses.
fn is_migration_complete(source: &Cluster, target: &Cluster) -> bool {
    list_states(source).contains(&Some(LifecycleState::Retired))
        && list_states(target).iter().all(|state| *state == Some(LifecycleState::Active))
}

pub(super) fn create_progress_reporter() -> impl Fn(MigrationStep, u64, u64) {
    let report_progress = create_logging_reporter();
    move |step, completed_count, total_count| report_progress(&step.to_string(), completed_count, total_count)
}

pub(super) fn explain_error(
    error: &MigrationError,
    mut listed_sectors: BTreeSet<u64>,
    target_directory: &ClusterDirectory,
) -> anyhow::Error {
    match error {
        MigrationError::UnreadableSectors { sectors, .. } => {
            let others =
                if listed_sectors.is_empty() { "" } else { ", and those that were given up already" };
            listed_sectors.extend(sectors);
            match save_sector_list(target_directory, &listed_sectors) {
                Ok(path) => anyhow!(
                    "{error}\n{} lists them{others}. Repair them and run the command again, or give them up with \
                     --discard-sectors",
                    path.display()
                ),
                Err(cause) => anyhow!("{error}\n{cause:#}"),
            }
        }
        MigrationError::OutdatedProbe { .. } | MigrationError::Interrupted { .. } => {
            anyhow!("{error}\nRun the same command again to continue")
        }
        _ => anyhow!("{error}"),
    }
}

/// Returns the advice for the loss of `array`. `predecessor_index` is 0 for the source, counts on through the failed
/// targets, and is `None` for the target. A predecessor stops a migration only by its cache array.
fn explain_lost_array(predecessor_index: Option<usize>, array: ArrayName, arguments: &Arguments) -> String {
    let predecessors = Vec::from_iter(
        [&arguments.source.cluster.directory].into_iter().chain(&arguments.failed_directories),
    );
    let path = predecessor_index.map_or(&arguments.target_directory, |index| predecessors[index]).display();
    let source = predecessors[0].display();
    match predecessor_index {
        Some(0) => format!(
            "Keep all volumes. {path} has lost {array}, without which none of its sectors can be read or migrated"
        ),
        Some(_) => format!(
            "Keep all volumes. {path} has lost {array}, so it can be replaced only while all of its homes answer. If \
             one of those is lost too, `export --retired --dir {source}` saves the sectors for a restore as unverified"
        ),
        None => format!(
            "Keep all volumes, and migrate to another one. If {source} is retired, add --failed-target {path}. \
             A target that is active already cannot be replaced, but `export --retired --dir {source}` saves the \
             source's sectors for a restore as unverified"
        ),
    }
}

fn format_report(report: &MigrationReport, arguments: &Arguments) -> String {
    let summary = match report.was_complete {
        true => "An earlier migration had copied every sector.".to_owned(),
        false => format!(
            "Verified {} written, {} discarded and {} never written sectors; this run copied {}.",
            HumanCount(report.written_count),
            HumanCount(report.discarded_count),
            HumanCount(report.unwritten_count),
            HumanCount(report.copied_count),
        ),
    };
    let losses = match report.lost_count {
        0 => String::new(),
        count => format!(
            " Lost sectors: {}; `ramvault list-lost` names them. Only the source's backups can have them, so save the \
             output of `volume-key --dir {}`, and pass it to `restore --dir {} --volume-key`.",
            HumanCount(count),
            arguments.source.cluster.directory.display(),
            arguments.target_directory.display(),
        ),
    };
    format!(
        "{summary}{losses}\nThe volume of {} is retired. Give the signer the credential and addresses.json of {}.\n",
        arguments.source.cluster.directory.display(),
        arguments.target_directory.display(),
    )
}
