//! The two restores that fill a new volume: beside a migration, and after a total loss.

use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::HumanCount;
use ramvault::{
    Credential, ManifestVerifyingKey, MigrationError, MigrationReport, MigrationSpec, RestoreSpec,
    migrate_with_backup, restore_volume,
};
use ramvault_backup::BackupReader;
use ramvault_host::{ArrayState, Cluster, LifecycleState};
use serde_json::json;

use super::{Arguments, Outcome, verify_parts};
use crate::arguments::{AttachArguments, ClusterArguments};
use crate::commands::migrate::{ATTACH_TIMEOUT, create_progress_reporter};
use crate::output::confirm_action;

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
    let (mode, report) = if import_source == Some(key.volume_id) {
        ("migration", migrate_source(&arguments.attach, (&target, &target_credential), reader)?)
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
        true => "An earlier run had completed the new volume, so nothing has changed.".to_owned(),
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
    source_arguments: &AttachArguments,
    (target, target_credential): (&Cluster, &Credential),
    reader: &BackupReader,
) -> Result<MigrationReport> {
    const TOTAL_LOSS_ADVICE: &str =
        "If the old volume is lost, create the new one with --restore-from instead";
    let source =
        source_arguments.cluster.open().map_err(|error| anyhow!("{error:#}\n{TOTAL_LOSS_ADVICE}"))?;
    let source_credential = source.load_credential()?;
    reader.check_volume(source_credential.compute_volume_id())?;
    verify_parts(reader)?;
    source_arguments.check_signer(&source).map_err(|error| anyhow!("{error:#}\n{TOTAL_LOSS_ADVICE}"))?;
    source.record_started_migration()?;
    // A status refreshes the addresses.
    target.get_status();
    let spec = MigrationSpec {
        source: (&source_credential, &source.get_addresses()),
        target: (target_credential, &target.get_addresses()),
        discarded_sectors: Default::default(),
        attach_timeout: ATTACH_TIMEOUT,
        report_progress: &create_progress_reporter(),
    };
    let report =
        migrate_with_backup(&spec, &mut reader.read_sectors()?.iter_items()).map_err(
            |error| match error {
                MigrationError::LostArray { volume, .. }
                    if volume == source_credential.compute_volume_id() =>
                {
                    anyhow!("{error}\n{TOTAL_LOSS_ADVICE}")
                }
                _ => explain_error(&error),
            },
        )?;
    source.record_finished_migration().context("the restore has succeeded, but `down` will need --force")?;
    Ok(report)
}

fn restore_every_sector(
    arguments: &Arguments,
    key: ManifestVerifyingKey,
    (target, target_credential): (&Cluster, &Credential),
    reader: &BackupReader,
) -> Result<MigrationReport> {
    let newest = &reader.get_chain().get_newest().manifest;
    let source = arguments.attach.cluster.open().ok();
    ensure!(
        arguments.attach.force || !source.iter().chain([target]).any(|cluster| is_source_alive(cluster, key)),
        "volume {} still has its cache array, so it need not lose a write. Restore it in place, or create the new volume \
         with --import-from. --force makes a second copy of its keys anyway",
        key.volume_id
    );
    if !arguments.yes {
        confirm_action(&format!(
            "the new volume lacks every write since version {}. If the host only hides volume {}, both can serve, and \
             the same funds can be spent twice; make sure that its machines and signers are off",
            newest.version, key.volume_id
        ))?;
    }
    verify_parts(reader)?;
    // A status refreshes the addresses.
    target.get_status();
    let spec = RestoreSpec {
        source: key.volume_id,
        source_capacity: newest.capacity,
        backup_version: newest.version,
        target: (target_credential, &target.get_addresses()),
        attach_timeout: ATTACH_TIMEOUT,
        report_progress: &create_progress_reporter(),
    };
    restore_volume(&spec, &mut reader.read_sectors()?.iter_items()).map_err(|error| explain_error(&error))
}

/// It looks at every volume of the deployment, and catches an operator's mistake. A hostile host can hide the volume.
fn is_source_alive(cluster: &Cluster, key: ManifestVerifyingKey) -> bool {
    let status = cluster.get_status();
    let source = status.volumes.iter().find(|volume| volume.volume == key.volume_id.to_string());
    source.and_then(|source| status.arrays[source.arrays.clone()].last()).is_some_and(|cache| {
        matches!(cache.state, ArrayState::Healthy | ArrayState::Degraded | ArrayState::Recoverable)
            && cache.lifecycle.as_ref().is_some_and(|lifecycle| lifecycle.state == LifecycleState::Active)
    })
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
