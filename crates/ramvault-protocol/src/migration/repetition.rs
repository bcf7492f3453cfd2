//! Checks a target that an earlier restore has activated. No record names that call's backup, so only equal sectors
//! prove that it was the one of this call.

use std::collections::VecDeque;

use super::backup::BackupValues;
use super::{
    Attachment, BackupItems, Environment, Failure, Migration, MigrationError, MigrationReport, Result, Side,
    Step,
};
use crate::SectorIndex;
use crate::sector_set::SectorSet;
use crate::volume::{SectorContent, SectorValue, VolumeVersion};

impl Migration {
    /// Fails unless the active target has what a migration with `items` would give it.
    pub(super) async fn compare_completed_migration<E: Environment>(
        &self,
        environment: &E,
        items: BackupItems<'_>,
    ) -> Result<MigrationReport, E> {
        let mut attachments = Vec::new();
        for (side, volume) in [(Side::Target, &self.target), (Side::Source, &self.source)] {
            let survey = self.probe_volume(environment, side, volume).await?;
            // Not even `may_fence_signer` lets a mere comparison fence the target's signer.
            if side == Side::Target && survey.has_connected_owner() {
                return Err(MigrationError::SignerConnected { side });
            }
            let condition = survey.create_condition(survey.get_max_epoch().saturating_add(1));
            attachments.push(self.attach(environment, side, volume, condition).await?);
        }
        self.compare_backup(environment, &attachments[0], Some(&attachments[1]), items).await
    }

    fn is_given_up(&self, sector: u64, failure: &Failure) -> bool {
        failure.is_sector_loss() || failure.get_finality() > 0 && self.discarded_sectors.contains(&sector)
    }

    /// Fails unless each sector of `target` has its value in `source`, or that of `items` if no source can read it.
    pub(super) async fn compare_backup<E: Environment>(
        &self,
        environment: &E,
        target: &E::Attachment,
        source: Option<&E::Attachment>,
        items: BackupItems<'_>,
    ) -> Result<MigrationReport, E> {
        let (capacity, window) = (self.source.layout.capacity(), self.window.max(1));
        let mut sectors = SectorSet::default();
        (0..capacity as u32).for_each(|sector| _ = sectors.insert(SectorIndex(sector)));
        let start_reads =
            |(sector, copy)| (sector, copy, target.read(sector), source.map(|source| source.read(sector)));
        let mut new_reads =
            BackupValues::new(items, sectors, SectorSet::default()).map(|item| item.map(start_reads));
        let mut reads = VecDeque::from_iter(new_reads.by_ref().take(window));
        let mut report = MigrationReport { was_complete: true, ..MigrationReport::default() };
        for index in 0.. {
            if index % window as u64 == 0 {
                environment.report_progress(Step::Verify, index, capacity);
            }
            let Some(item) = reads.pop_front() else { break };
            let (sector, copy, target_read, source_read) = item.map_err(MigrationError::InvalidBackup)?;
            let actual = (target_read.await)
                .or_else(|cause| E::classify_error(&cause).get_lost_value().ok_or(cause))
                .map_err(|cause| self.create_error::<E>(&self.target, Step::Verify, cause))?;
            let is_equal = match source_read {
                None => actual == copy,
                Some(read) => match read.await {
                    Ok(expected) => actual == expected,
                    Err(cause) if self.is_given_up(sector, &E::classify_error(&cause)) => {
                        let lost_value = E::classify_error(&cause).get_lost_value();
                        is_replacement(
                            &actual,
                            &copy,
                            lost_value.map_or(VolumeVersion::UNWRITTEN, |lost| lost.version),
                        )
                    }
                    Err(cause) => return Err(self.create_error::<E>(&self.source, Step::Verify, cause)),
                },
            };
            if !is_equal {
                return Err(MigrationError::DifferentBackup { sector });
            }
            report.count_sector(&actual.content);
            reads.extend(new_reads.next());
        }
        Ok(report)
    }
}

/// Returns whether a migration with the backup's `copy` can give `actual` to a sector that the source has lost.
fn is_replacement(actual: &SectorValue, copy: &SectorValue, lost_version: VolumeVersion) -> bool {
    let has_lost_version = lost_version != VolumeVersion::UNWRITTEN && actual.version == lost_version;
    let has_no_copy = copy.version == VolumeVersion::UNWRITTEN;
    actual == copy || has_lost_version && (has_no_copy || actual.content != SectorContent::Lost)
}
