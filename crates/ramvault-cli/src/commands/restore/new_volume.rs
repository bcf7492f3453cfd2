//! The two restores that fill a new volume: beside a migration, and after a total loss.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::HumanCount;
use ramvault::{
    Credential, Genesis, ManifestVerifyingKey, MigrationError, MigrationReport, MigrationSpec, RestoreSpec,
    replace_target_with_backup, restore_volume,
};
use ramvault_backup::BackupReader;
use ramvault_host::{Cluster, VolumeSummary};
use serde_json::json;

use super::{Arguments, Outcome, verify_parts};
use crate::arguments::ClusterArguments;
use crate::commands::migrate::{self, ATTACH_TIMEOUT, create_progress_reporter, load_discard_list};
use crate::lost_volume::check_no_copy_serves;
use crate::output::confirm_action;
use crate::retired_releases::{check_migration_release, check_release, find_volume_summary};
use crate::volume_key::load_volume_key;

pub(super) fn restore_to_volume(
    arguments: &Arguments,
    target_directory: &Path,
    key: ManifestVerifyingKey,
    reader: &BackupReader,
) -> Result<Outcome> {
    let target =
        ClusterArguments { directory: target_directory.to_owned() }.open().context("invalid --to")?;
    let target_credential = target.load_credential()?;
    let (import_source, shown_path) =
        (target_credential.homes()[0].import_source, target_directory.display());
    let source_id =
        load_volume_key(&arguments.attach.cluster.directory).map_or(key.volume_id, |key| key.volume_id);
    let (mode, report) = if [key.volume_id, source_id].map(Some).contains(&import_source) {
        ("migration", migrate_source(arguments, (&target, &target_credential), reader)?)
    } else if import_source == Some(key.volume_id.derive_restore_id()) {
        ("total_loss", restore_every_sector(arguments, key, (&target, &target_credential), reader)?)
    } else {
        bail!(
            "the volume in {shown_path} was not created for volume {}. Create one with --restore-from after a total \
             loss, or with --import-from while the old one still attaches",
            key.volume_id
        );
    };
    let summary = match report.was_complete {
        true => "An earlier run had restored the same sectors, so nothing has changed.".to_owned(),
        false => format!(
            "The new volume has {} unverified sectors, and {} lost ones.",
            HumanCount(report.unverified_count),
            HumanCount(report.lost_count)
        ),
    };
    Ok(Outcome {
        mode,
        text: format!(
            "{summary}\nAn unverified sector may be outdated, and refuses every call until it is accepted: see \
             `ramvault list-unverified` and `accept`.\nGive the signer the credential and addresses.json of {shown_path}."
        ),
        fields: json!({
            "unverified_count": report.unverified_count,
            "lost_count": report.lost_count,
            "was_complete": report.was_complete,
        }),
    })
}

fn migrate_source(
    arguments: &Arguments,
    (target, target_credential): (&Cluster, &Credential),
    reader: &BackupReader,
) -> Result<MigrationReport> {
    const TOTAL_LOSS_ADVICE: &str =
        "If the old volume is lost, create the new one with --restore-from instead";
    let source_arguments = &arguments.attach;
    let source =
        source_arguments.cluster.open().map_err(|error| anyhow!("{error:#}\n{TOTAL_LOSS_ADVICE}"))?;
    let source_credential = source.load_credential()?;
    reader
        .check_lineage(source_credential.compute_volume_id(), source_credential.homes()[0].import_source)?;
    let load_list = |path| load_discard_list(path, target.directory());
    let discarded_sectors =
        arguments.discard_list_path.as_deref().map(load_list).transpose()?.unwrap_or_default();
    verify_parts(reader)?;
    source_arguments.check_signer(&source).map_err(|error| anyhow!("{error:#}\n{TOTAL_LOSS_ADVICE}"))?;
    source.record_started_migration()?;
    // A status refreshes the addresses.
    target.get_status();
    check_migration_release(&source, target)?;
    let spec = MigrationSpec {
        source: (&source_credential, &source.get_addresses()),
        target: (target_credential, &target.get_addresses()),
        discarded_sectors: discarded_sectors.clone(),
        attach_timeout: ATTACH_TIMEOUT,
        report_progress: &create_progress_reporter(),
    };
    let failed_targets: Vec<_> =
        arguments.failed_directories.iter().map(|path| Cluster::open(path)).collect::<Result<_>>()?;
    let failed_credentials: Vec<_> =
        failed_targets.iter().map(Cluster::load_credential).collect::<Result<_>>()?;
    failed_targets.iter().for_each(|failed| drop(failed.get_status()));
    let failed_addresses = Vec::from_iter(failed_targets.iter().map(Cluster::get_addresses));
    let result = replace_target_with_backup(
        &spec,
        &Vec::from_iter(failed_credentials.iter().zip(&failed_addresses)),
        source_arguments.force,
        &mut reader.read_sectors()?.iter_items(),
    );
    if let Ok(_) | Err(MigrationError::DifferentBackup { .. }) = result {
        (failed_targets.iter().chain([&source]))
            .try_for_each(Cluster::record_finished_migration)
            .context("the migration is complete, but `down` will need --force")?;
    }
    let [source_path, target_path] = [&source, target].map(|cluster| cluster.directory().path().display());
    result.map_err(|error| match error {
        MigrationError::LostArray { volume, .. } if volume == source_credential.compute_volume_id() => {
            anyhow!("{error}\n{TOTAL_LOSS_ADVICE}")
        }
        MigrationError::LostArray { volume, .. } if volume == target_credential.compute_volume_id() => anyhow!(
            "{error}\nKeep all volumes, and restore to another one. If {source_path} is retired, add --failed-target \
             {target_path}"
        ),
        MigrationError::UnreadableSectors { .. } => anyhow!(
            "{}, which takes them from the backup",
            migrate::explain_error(&error, discarded_sectors, target.directory())
        ),
        MigrationError::DifferentBackup { .. } => anyhow!(
            "{error}\nThe new volume serves. If `list-lost` names sectors there, restore them in place: pass --dir \
             {target_path} --volume-key {source_path} instead of --to"
        ),
        _ => explain_error(&error),
    })
}

fn restore_every_sector(
    arguments: &Arguments,
    key: ManifestVerifyingKey,
    (target, target_credential): (&Cluster, &Credential),
    reader: &BackupReader,
) -> Result<MigrationReport> {
    let newest = &reader.get_chain().get_newest().manifest;
    let source = arguments.attach.cluster.open().ok();
    let clusters = Vec::from_iter(source.iter().chain([target]));
    let check_source = || {
        if arguments.attach.force {
            // A status refreshes the layout, and so the release.
            clusters.iter().for_each(|cluster| drop(cluster.get_status()));
            return Ok(());
        }
        let is_migrated =
            find_source_summary(arguments, key, target)?.is_some_and(|source| source.is_migrated);
        check_no_copy_serves(&clusters, key.volume_id, is_migrated, target_credential.compute_volume_id())
    };
    check_source()?;
    check_target_release(arguments, key, (target, target_credential))?;
    if !arguments.yes {
        confirm_action(&format!(
            "the new volume lacks every write since version {}. If the host only hides volume {}, both can serve, and \
             the same funds can be spent twice; make sure that its machines and signers are off",
            newest.version, key.volume_id
        ))?;
    }
    verify_parts(reader)?;
    // During the question and the verification, the volume or a copy may have come back.
    check_source()?;
    // A status refreshes the addresses.
    target.get_status();
    let spec = RestoreSpec {
        source: key.volume_id,
        source_capacity: newest.capacity,
        backup_version: newest.version,
        backup_state: Some(newest.create_backup_state()),
        target: (target_credential, &target.get_addresses()),
        attach_timeout: ATTACH_TIMEOUT,
        report_progress: &create_progress_reporter(),
    };
    restore_volume(&spec, &mut reader.read_sectors()?.iter_items()).map_err(|error| match error {
        MigrationError::DifferentBackup { .. } => anyhow!(
            "{error}\nNothing has changed. To use this backup, erase the new volume with `down`, which loses every write \
             to it, and create it again"
        ),
        MigrationError::SignerConnected { .. } => anyhow!(
            "an earlier restore has activated the new volume, and a signer is connected to it, so this backup was not \
             used"
        ),
        _ => explain_error(&error),
    })
}

fn find_source_summary(
    arguments: &Arguments,
    key: ManifestVerifyingKey,
    target: &Cluster,
) -> Result<Option<VolumeSummary>> {
    let paths = [&*arguments.attach.cluster.directory, target.directory().path()];
    find_volume_summary(paths.into_iter().chain(arguments.volume_key_path.as_deref()), key.volume_id)
}

/// A backup cannot show the release, because an upgrade may have followed it.
fn check_target_release(
    arguments: &Arguments,
    key: ManifestVerifyingKey,
    (target, target_credential): (&Cluster, &Credential),
) -> Result<()> {
    let source = find_source_summary(arguments, key, target)?;
    let Genesis { release_key, min_release, .. } = &target_credential.homes()[0];
    ensure!(
        source.is_some() || arguments.min_release.is_some(),
        "no file shows which builds volume {} had retired, and the new volume admits release {min_release} and later. \
         Pass the old directory as --dir, or the newest release that it has run as --min-release",
        key.volume_id
    );
    if let Some(expected) = arguments.min_release {
        ensure!(
            *min_release >= expected,
            "the new volume admits release {min_release}, expected at least --min-release {expected}; create it with --enclave"
        );
    }
    source.iter().try_for_each(|source| check_release(source, release_key, *min_release))
}

fn explain_error(error: &MigrationError) -> anyhow::Error {
    match error {
        MigrationError::OutdatedProbe { .. }
        | MigrationError::Interrupted { .. }
        | MigrationError::SignerConnected { .. } => {
            anyhow!("{error}\nRun the same command again to continue")
        }
        _ => anyhow!("{error}"),
    }
}
