//! Restores a backup's sectors: in place, into a new volume, or into a migration's target.

use std::time::Duration;

use ramvault_protocol::migration::{self, Restore};
use ramvault_protocol::volume::{Operation as VolumeOperation, Outcome};

use crate::migration::{RETRY_DELAY, Volumes, WINDOW, create_copy_options, run_migration};
use crate::{
    Addresses, CopyOutcome, Credential, MigrationError, MigrationReport, MigrationSpec, MigrationStep,
    OfferMode, Operation, ScanItem, Sector, Version, Volume, VolumeId, block_on,
};

/// The sectors of a chain of backups, in batches, the newest backup first. The caller must have authenticated them.
///
/// A sector's first item counts, unless it is [`Lost`](crate::ScanValue::Lost) and a later one is not. An error ends
/// the restore before the new volume serves.
pub type BackupItems<'a> = &'a mut dyn Iterator<Item = Result<Vec<ScanItem>, String>>;

/// The arguments of [`restore_volume`].
pub struct RestoreSpec<'a> {
    /// The volume of the backup.
    pub source: VolumeId,
    /// Its number of sectors.
    pub source_capacity: u64,
    /// The version of the newest backup's snapshot.
    pub backup_version: Version,
    /// The new volume records it, as if a signer with these backups had attached.
    pub backup_state: Option<crate::BackupState>,
    /// A volume from [`create_migration_target`](crate::create_migration_target) with `source.derive_restore_id()`,
    /// and with at least `source_capacity` sectors.
    pub target: (&'a Credential, &'a Addresses),
    /// How long the probe and the attach may take.
    pub attach_timeout: Duration,
    /// Receives the current step, and its completed and total counts.
    pub report_progress: &'a dyn Fn(MigrationStep, u64, u64),
}

impl Volume {
    /// Returns the `source` of [`create_migration_target`](crate::create_migration_target), if that made this volume.
    pub fn get_import_source(&self) -> Option<VolumeId> {
        self.get_current().get_attachment().description.import_source
    }

    /// Restores each lost sector whose copy has the version of its last write, and returns one outcome per copy.
    ///
    /// The caller must have authenticated the copies for this volume or the source of its migration, because
    /// only their versions are checked. A missing, old or repeated copy is harmless. At most
    /// [`MAX_OFFERED_COPIES`](crate::MAX_OFFERED_COPIES) fit a call, and eight times as many all open calls.
    pub fn offer_copies(&self, copies: Vec<(u64, Sector)>, mode: OfferMode) -> Operation<Vec<CopyOutcome>> {
        let copies = copies.into_iter().map(|(sector, copy)| (sector, copy.0)).collect();
        Operation::new(
            self.submit(Ok(VolumeOperation::OfferCopies { copies, mode })),
            |outcome| match outcome {
                Outcome::Offered(outcomes) => Some(outcomes),
                _ => None,
            },
        )
    }
}

/// Fills a new volume from a backup, and then activates it. It blocks. After an error or a crash, repeat the call.
///
/// Every sector becomes [unverified](Sector::is_unverified), or lost if the backup hides its value. **Nothing retires
/// the old volume**, so a host that has only hidden it can make both serve. The target's
/// [`min_release`](crate::VolumeSpec::min_release) must be at least the last one of the old volume.
///
/// If an earlier call has activated the target, this one compares it with the backup, and fails unless they are equal.
pub fn restore_volume(
    spec: &RestoreSpec<'_>,
    items: BackupItems<'_>,
) -> Result<MigrationReport, MigrationError> {
    let restore = Restore {
        source: spec.source,
        source_capacity: spec.source_capacity,
        backup_version: spec.backup_version,
        target: spec.target.0.describe_volume(),
        window: 2 * WINDOW,
        retry_delay: RETRY_DELAY,
    };
    let volumes = Volumes {
        source: None,
        target: spec.target,
        options: create_copy_options(spec.attach_timeout),
        report_progress: spec.report_progress,
        drivers: Default::default(),
        backup_state: spec.backup_state.clone().into(),
    };
    let report = block_on(restore.run(&volumes, &mut convert_items(items)))?;
    volumes.close_attachments();
    Ok(report)
}

/// Like [`migrate_unused_volume`](crate::migrate_unused_volume), but gives up every sector that the source has lost,
/// and imports the backup's copy of it as [unverified](Sector::is_unverified).
///
/// If an earlier call has activated the target, this one fails unless the backup gives the same sectors.
pub fn migrate_with_backup(
    spec: &MigrationSpec<'_>,
    items: BackupItems<'_>,
) -> Result<MigrationReport, MigrationError> {
    replace_target_with_backup(spec, &[], false, items)
}

/// Like [`migrate_with_backup`], with the `failed_targets` of [`replace_migration_target`](crate::replace_migration_target),
/// which may be empty. With `may_fence_signer`, a connected signer does not stop the copy.
pub fn replace_target_with_backup(
    spec: &MigrationSpec<'_>,
    failed_targets: &[(&Credential, &Addresses)],
    may_fence_signer: bool,
    items: BackupItems<'_>,
) -> Result<MigrationReport, MigrationError> {
    run_migration(spec, failed_targets, may_fence_signer, Some(&mut convert_items(items)))
}

fn convert_items(items: BackupItems<'_>) -> impl Iterator<Item = migration::BackupBatch> {
    items.map(|batch| Ok(batch?.into_iter().map(|item| item.map_value(|sector| sector.0)).collect()))
}
