//! Migrates a retired source again, if its successor has lost a home before it served.
//!
//! A volume that is still importing has never served. Retiring it in favor of the new target makes that permanent,
//! and only then may the new target activate. So the retired volumes form one chain, whose end alone can serve.

use super::{Attachment, Environment, Migration, MigrationError, Result, Side, Step, VolumeDescription};
use crate::{Lifecycle, VolumeId};

/// A target of an earlier migration from the same source.
pub struct FailedTarget<E> {
    pub volume: VolumeDescription,
    /// Has `volume` as its `Side::Target`.
    pub environment: E,
}

impl Migration {
    /// Returns the volume that the source's retirement names.
    pub(super) fn get_source_successor<E>(&self, failed_targets: &[FailedTarget<E>]) -> VolumeId {
        failed_targets.first().map_or(self.target.id, |failed| failed.volume.id)
    }

    /// Requires that each of `failed_targets` names the next. Returns whether the last one names the target, which
    /// is also true without any.
    pub(super) async fn check_failed_targets<E: Environment>(
        &self,
        failed_targets: &[FailedTarget<E>],
    ) -> Result<bool, E> {
        for (index, failed) in failed_targets.iter().enumerate() {
            if [self.source.id, self.target.id].contains(&failed.volume.id) {
                return Err(MigrationError::SameVolume);
            }
            let next = failed_targets.get(index + 1).map(|next| next.volume.id);
            let survey = self.probe_volume(&failed.environment, Side::Target, &failed.volume).await?;
            let lifecycle = survey.cache_lifecycle;
            if next.is_none() && lifecycle == (Lifecycle::Importing { source: self.source.id }) {
                return Ok(false);
            }
            if lifecycle != (Lifecycle::Retired { successor: next.or(Some(self.target.id)) }) {
                return Err(MigrationError::IrreplaceableTarget { volume: failed.volume.id, lifecycle });
            }
        }
        Ok(true)
    }

    /// Call only while the target is importing. That tells this retirement from one of a volume that has served,
    /// whose successor imports from that volume.
    pub(super) async fn retire_failed_target<E: Environment>(
        &self,
        failed: &FailedTarget<E>,
    ) -> Result<(), E> {
        let (environment, volume) = (&failed.environment, &failed.volume);
        let retired = Lifecycle::Retired { successor: Some(self.target.id) };
        let create_refusal = |lifecycle| MigrationError::IrreplaceableTarget { volume: volume.id, lifecycle };
        let survey = self.probe_volume(environment, Side::Target, volume).await?;
        if survey.cache_lifecycle == retired {
            return Ok(());
        }
        if survey.cache_lifecycle != (Lifecycle::Importing { source: self.source.id }) {
            return Err(create_refusal(survey.cache_lifecycle));
        }
        let condition = survey.create_condition(survey.get_max_epoch().saturating_add(1));
        let attachment = self.attach(environment, Side::Target, volume, condition).await?;
        environment.report_progress(Step::Retire, 0, 1);
        let Err(cause) = attachment.change_lifecycle(retired).await else { return Ok(()) };
        // A lost home cannot retire, and need not: no home activates before the cache array.
        match self.probe_volume(environment, Side::Target, volume).await?.cache_lifecycle == retired {
            true => Ok(()),
            false => Err(self.create_error::<E>(volume, Step::Retire, cause)),
        }
    }
}
