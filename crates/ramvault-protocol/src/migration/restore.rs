//! Fills a new volume from a backup after a total loss (`journal/restore.md`).
//!
//! Like a migration's target, it is `Importing` from its genesis on, and only the attachment that has written every
//! sector can activate it. An interrupted restore therefore serves nothing, and the next one starts again.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{
    BackupItems, Environment, Migration, MigrationError, MigrationReport, Result, Side, Step,
    VolumeDescription,
};
use crate::sector_set::SectorSet;
use crate::volume::{MAX_EPOCH, VolumeVersion};
use crate::{Epoch, Lifecycle, SectorIndex, VolumeId};

/// Signers may have attached the old volume after its last backup. The new one skips their epochs, so that no version
/// in an outside record gets a second meaning.
const SKIPPED_EPOCH_COUNT: Epoch = 65_536;

#[derive(Clone, Debug)]
pub struct Restore {
    /// The volume of the backup. The target imports from its `derive_restore_id`.
    pub source: VolumeId,
    pub source_capacity: u64,
    /// The version of the newest backup's snapshot.
    pub backup_version: VolumeVersion,
    pub target: VolumeDescription,
    /// The most sectors that are being written.
    pub window: usize,
    /// The pause before a write that failed twice is tried again.
    pub retry_delay: Duration,
}

impl Restore {
    /// Returns once the target is active and equals the backup. The caller may drop the future at any point. It uses
    /// only `Side::Target`.
    pub async fn run<E: Environment>(
        &self,
        environment: &E,
        items: BackupItems<'_>,
    ) -> Result<MigrationReport, E> {
        let (import_source, capacity) = (self.source.derive_restore_id(), self.target.layout.capacity());
        if self.target.import_source != Some(import_source) {
            return Err(MigrationError::NoRestoreTarget { backup_volume: self.source });
        }
        if capacity < self.source_capacity {
            return Err(MigrationError::TargetTooSmall { expected: self.source_capacity, actual: capacity });
        }
        let migration = Migration {
            source: VolumeDescription { id: import_source, ..self.target.clone() },
            target: self.target.clone(),
            discarded_sectors: BTreeSet::new(),
            may_fence_signer: false,
            window: self.window.max(1),
            retry_delay: self.retry_delay,
            lifecycle_attempt_count: 1,
        };
        let mut survey = migration.probe_volume(environment, Side::Target, &self.target).await?;
        let importing = Lifecycle::Importing { source: import_source };
        if let Some(lifecycle) = survey.find_other_lifecycle(&[importing, Lifecycle::Active]) {
            return Err(MigrationError::WrongLifecycle { side: Side::Target, lifecycle });
        }
        // The cache array activates first, and a signer may then have written any sector of an active home.
        let was_complete = survey.get_cache().lifecycle == Lifecycle::Active;
        let is_active = survey.find_other_lifecycle(&[Lifecycle::Active]).is_none();
        if was_complete {
            migration.check_signer(Side::Target, &survey)?;
        }
        // A missing home must not keep the others of a partly active target from serving.
        if is_active || !was_complete {
            migration.check_complete::<E>(&mut survey)?;
        }
        let epoch = survey.get_max_epoch().max(self.backup_version.epoch.saturating_add(SKIPPED_EPOCH_COUNT));
        if epoch > MAX_EPOCH - 2 {
            return Err(MigrationError::EpochExhausted { epoch });
        }
        let condition = survey.create_condition(epoch + 1);
        let target = migration.attach(environment, Side::Target, &self.target, condition).await?;
        let activate_target =
            || migration.change_lifecycle(environment, &target, Step::Activate, Lifecycle::Active);
        if !was_complete {
            let mut sectors = SectorSet::default();
            (0..capacity as u32).for_each(|sector| _ = sectors.insert(SectorIndex(sector)));
            let report =
                migration.import_backup(environment, &target, items, sectors, SectorSet::default()).await?;
            migration.wait_for_target_homes(environment, &target).await?;
            return activate_target().await.map(|()| report);
        }
        if !is_active {
            activate_target().await?;
        }
        migration.compare_backup(environment, &target, None, items).await
    }
}
