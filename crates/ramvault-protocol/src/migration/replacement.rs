//! Migrates a retired source again, if the target that it names has failed before it served.
//!
//! The source's cache array names the only volume that may activate. A replacement changes that name, and changes
//! nothing in the failed target. It attaches the source, then fences the failed target in `Importing`, and then
//! commits the name. A migration to the failed target attaches in the opposite order. So either its attachment of that
//! target is fenced, or its attach of the source comes later, and then fails or makes the commit fail.

use super::plan::VolumeSurvey;
use super::{Environment, Migration, MigrationError, Result, Side, VolumeDescription};
use crate::volume::{ArrayName, AttachCondition};
use crate::{Lifecycle, RecordFormat};

/// A target of an earlier migration from the same source.
pub struct FailedTarget<E> {
    pub volume: VolumeDescription,
    /// Has `volume` as its `Side::Target`.
    pub environment: E,
}

impl Migration {
    /// Returns the one of `failed_targets` that the source names, or `None` if it is active or names the target.
    pub(super) async fn find_named_failed_target<'a, E: Environment>(
        &self,
        source: &VolumeSurvey<E::Error>,
        failed_targets: &'a [FailedTarget<E>],
    ) -> Result<Option<&'a FailedTarget<E>>, E> {
        for FailedTarget { volume, .. } in failed_targets {
            if [self.source.id, self.target.id].contains(&volume.id) {
                return Err(MigrationError::SameVolume);
            }
            // Release 0.3.0 replaces its own targets without changing the source, so one of those may have a successor.
            if volume.import_source != Some(self.source.id) {
                return Err(MigrationError::ForeignTarget { volume: volume.id });
            }
        }
        let cache = source.get_cache();
        let is_named = |id| cache.lifecycle == Lifecycle::Retired { successor: Some(id) };
        if is_named(self.target.id) || (cache.lifecycle == Lifecycle::Active && failed_targets.is_empty()) {
            return Ok(None);
        }
        let failed = (failed_targets.iter().find(|failed| is_named(failed.volume.id)))
            .ok_or(MigrationError::WrongLifecycle { side: Side::Source, lifecycle: cache.lifecycle })?;
        if cache.format < RecordFormat::V6 {
            return Err(MigrationError::SourceNotUpgraded);
        }
        self.plan_fence(failed).await?;
        Ok(Some(failed))
    }

    /// Call only while the source is attached. Success proves that `failed` has never served.
    pub(super) async fn fence_failed_target<E: Environment>(
        &self,
        failed: &FailedTarget<E>,
    ) -> Result<(), E> {
        let condition = self.plan_fence(failed).await?;
        self.attach(&failed.environment, Side::Target, &failed.volume, condition).await.map(drop)
    }

    /// No home activates before the cache array, and no sector is served before its home activates. So the cache array
    /// alone is enough, and so are all homes.
    async fn plan_fence<E: Environment>(&self, failed: &FailedTarget<E>) -> Result<AttachCondition, E> {
        let FailedTarget { volume, environment } = failed;
        let is_sufficient =
            |missing: &[ArrayName]| missing == [ArrayName::Cache] || !missing.contains(&ArrayName::Cache);
        let survey = self.probe_arrays(environment, Side::Target, volume, is_sufficient).await?;
        match survey.find_other_lifecycle(&[Lifecycle::Importing { source: self.source.id }]) {
            Some(lifecycle) => Err(MigrationError::IrreplaceableTarget { volume: volume.id, lifecycle }),
            None => Ok(survey.create_condition(survey.get_max_epoch().saturating_add(1))),
        }
    }
}
