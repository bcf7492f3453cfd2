//! Refuses what it can without fencing, and finds where an interrupted migration stopped.
//!
//! Each attach is conditional on the epoch and the lifecycles that were probed here, so a stale plan
//! fails instead of fencing a later migration or the target's signer.

use super::{Environment, FailedTarget, Migration, MigrationError, Result, Side, Step, VolumeDescription};
use crate::volume::{ArrayName, ArraySurvey, AttachCondition, MAX_BATCH_SECTORS, VolumeLayout};
use crate::{Epoch, Lifecycle};

pub(super) struct Plan {
    pub source: AttachCondition,
    pub target: AttachCondition,
    /// A retirement names the target, so an earlier call has verified the copy.
    pub was_verified: bool,
    /// The target's cache array is active, so a signer may have written the sectors of its active homes.
    pub is_partly_active: bool,
}

/// The arrays that answered, by index.
pub(super) struct Survey<E> {
    arrays: Vec<Option<ArraySurvey>>,
    pub cache_lifecycle: Lifecycle,
    /// Why one of the other arrays did not. It is a loss if any of them is lost.
    failure: Option<E>,
}

impl<E> Survey<E> {
    fn iter_arrays(&self) -> impl Iterator<Item = &ArraySurvey> {
        self.arrays.iter().flatten()
    }

    pub fn get_max_epoch(&self) -> Epoch {
        self.iter_arrays().map(|array| array.epoch).max().unwrap_or(0)
    }

    pub fn create_condition(&self, epoch: Epoch) -> AttachCondition {
        let get_lifecycle = |array: &Option<ArraySurvey>| array.map(|array| array.lifecycle);
        AttachCondition { epoch, lifecycles: self.arrays.iter().map(get_lifecycle).collect() }
    }

    fn find_other_lifecycle(&self, expected: &[Lifecycle]) -> Option<Lifecycle> {
        self.iter_arrays().map(|array| array.lifecycle).find(|lifecycle| !expected.contains(lifecycle))
    }
}

impl Migration {
    /// Returns `None` if the migration is complete.
    pub(super) async fn create_plan<E: Environment>(
        &self,
        environment: &E,
        failed_targets: &[FailedTarget<E>],
    ) -> Result<Option<Plan>, E> {
        self.check_arguments()?;
        // In this order, a retired source proves that the target's probe sees the import or its end.
        let source = self.probe_volume(environment, Side::Source, &self.source).await?;
        let successor = Some(self.get_source_successor(failed_targets));
        if let Some(lifecycle) =
            source.find_other_lifecycle(&[Lifecycle::Active, Lifecycle::Retired { successor }])
        {
            return Err(MigrationError::WrongLifecycle { side: Side::Source, lifecycle });
        }
        if !failed_targets.is_empty() && !source.cache_lifecycle.is_retired() {
            return Err(MigrationError::WrongLifecycle {
                side: Side::Source,
                lifecycle: source.cache_lifecycle,
            });
        }
        let is_target_named =
            source.cache_lifecycle.is_retired() && self.check_failed_targets(failed_targets).await?;
        let source_epoch = source.get_max_epoch();
        let (mut target, epoch) = self.probe_target(environment, source_epoch).await?;
        // A signer that attaches to the source after its probe takes the same epoch, and so is not fenced.
        let (source_epoch, target_epoch) = (source_epoch + 1, epoch + 2);

        let importing = Lifecycle::Importing { source: self.source.id };
        let is_partly_active = is_target_named
            && target.cache_lifecycle == Lifecycle::Active
            && target.iter_arrays().any(|array| array.lifecycle == importing);
        // Such a target cannot be replaced, so a missing home must not keep the others from serving.
        if !is_partly_active {
            self.check_complete::<E>(&mut target)?;
        }
        // A name in a retired volume does not show that its import has ended. That volume may be a replaced target,
        // whose successor imports from another source, or the target may have been replaced itself.
        let is_foreign = |lifecycle: &Lifecycle| {
            *lifecycle != importing
                && !matches!(lifecycle, Lifecycle::Active | Lifecycle::Retired { successor: None })
        };
        if let Some(lifecycle) = target.iter_arrays().map(|array| array.lifecycle).find(is_foreign) {
            return Err(MigrationError::WrongLifecycle { side: Side::Target, lifecycle });
        }
        if !is_partly_active {
            if is_target_named && target.cache_lifecycle != importing {
                return Ok(None);
            }
            self.check_target(&target)?;
            self.check_signer(Side::Source, &source)?;
        }
        self.check_signer(Side::Target, &target)?;
        self.check_batch_limits()?;
        Ok(Some(Plan {
            source: source.create_condition(source_epoch),
            target: target.create_condition(target_epoch),
            was_verified: is_target_named,
            is_partly_active,
        }))
    }

    /// Returns the condition for the target's attach, and whether an earlier attempt has attached it. The source's signer has `source_epoch`.
    pub(super) async fn plan_online_import<E: Environment>(
        &self,
        environment: &E,
        source_epoch: Epoch,
    ) -> Result<(AttachCondition, bool), E> {
        let (mut target, epoch) = self.probe_target(environment, source_epoch).await?;
        self.check_complete::<E>(&mut target)?;
        self.check_target(&target)?;
        Ok((target.create_condition(epoch + 1), target.get_max_epoch() > 0))
    }

    /// Fails unless the cache array answers.
    pub(super) async fn probe_volume<E: Environment>(
        &self,
        environment: &E,
        side: Side,
        volume: &VolumeDescription,
    ) -> Result<Survey<E::Error>, E> {
        let step = Step::Probe(side);
        environment.report_progress(step, 0, 1);
        let create_error = |cause| self.create_error::<E>(volume, step, cause);
        let mut survey = Survey { arrays: Vec::new(), cache_lifecycle: Lifecycle::Active, failure: None };
        let results = environment.probe(side).await.map_err(create_error)?;
        for (index, result) in results.into_iter().enumerate() {
            survey.arrays.push(result.as_ref().ok().copied());
            let is_cache = volume.layout.get_array_name(index) == ArrayName::Cache;
            match result {
                Ok(array) if is_cache => survey.cache_lifecycle = array.lifecycle,
                Ok(_) => {}
                Err(cause) if is_cache => return Err(create_error(cause)),
                Err(cause) if survey.failure.is_some() && E::classify_error(&cause).is_transient() => {}
                Err(cause) => survey.failure = Some(cause),
            }
        }
        Ok(survey)
    }

    /// Also returns the highest epoch of both volumes.
    async fn probe_target<E: Environment>(
        &self,
        environment: &E,
        source_epoch: Epoch,
    ) -> Result<(Survey<E::Error>, Epoch), E> {
        let target = self.probe_volume(environment, Side::Target, &self.target).await?;
        let epoch = target.iter_arrays().map(|array| array.epoch).fold(source_epoch, Epoch::max);
        // The source's reader, the importer and the target's first signer each need one.
        if epoch.checked_add(3).is_none() {
            return Err(MigrationError::EpochExhausted { epoch });
        }
        Ok((target, epoch))
    }

    fn check_complete<E: Environment>(&self, target: &mut Survey<E::Error>) -> Result<(), E> {
        let step = Step::Probe(Side::Target);
        target.failure.take().map_or(Ok(()), |cause| Err(self.create_error::<E>(&self.target, step, cause)))
    }

    fn check_signer<E>(&self, side: Side, survey: &Survey<E>) -> std::result::Result<(), MigrationError<E>> {
        match self.may_fence_signer || survey.iter_arrays().all(|array| !array.is_owner_connected) {
            true => Ok(()),
            false => Err(MigrationError::SignerConnected { side }),
        }
    }

    fn check_target<E>(&self, target: &Survey<E>) -> std::result::Result<(), MigrationError<E>> {
        match target.find_other_lifecycle(&[Lifecycle::Importing { source: self.source.id }]) {
            Some(Lifecycle::Active) => Err(MigrationError::TargetNotImporting),
            Some(lifecycle) => Err(MigrationError::WrongLifecycle { side: Side::Target, lifecycle }),
            None => Ok(()),
        }
    }

    pub(super) fn check_arguments<E>(&self) -> std::result::Result<(), MigrationError<E>> {
        let (capacity, target_capacity) = (self.source.layout.capacity(), self.target.layout.capacity());
        if self.source.id == self.target.id {
            return Err(MigrationError::SameVolume);
        }
        if target_capacity < capacity {
            return Err(MigrationError::TargetTooSmall { expected: capacity, actual: target_capacity });
        }
        match self.discarded_sectors.range(capacity..).next() {
            Some(&sector) => Err(MigrationError::SectorOutOfRange { sector, capacity }),
            None => Ok(()),
        }
    }

    /// The signer's batches must keep working on the target.
    pub(super) fn check_batch_limits<E>(&self) -> std::result::Result<(), MigrationError<E>> {
        let [expected, actual] = [&self.source.layout, &self.target.layout].map(get_batch_limit);
        if actual < expected { Err(MigrationError::TargetCacheTooSmall { expected, actual }) } else { Ok(()) }
    }
}

fn get_batch_limit(layout: &VolumeLayout) -> usize {
    MAX_BATCH_SECTORS.min(layout.line_count() as usize)
}
