//! Refuses what it can without fencing, and finds where an interrupted migration stopped.
//!
//! Each attach is conditional on the epoch and the lifecycles that were probed here, so a stale plan
//! fails instead of fencing a later migration or the target's signer.

use super::{Environment, FailedTarget, Migration, MigrationError, Result, Side, Step, VolumeDescription};
use crate::volume::{ArrayName, ArraySurvey, AttachCondition, MAX_BATCH_SECTORS, VolumeLayout};
use crate::{Epoch, Lifecycle};

pub(super) struct Plan<'a, E> {
    pub source: AttachCondition,
    pub target: AttachCondition,
    /// A retirement names the target, so an earlier call has verified the copy.
    pub was_verified: bool,
    /// The target's cache array is active, so a signer may have written the sectors of its active homes.
    pub is_partly_active: bool,
    /// The volume that the source names instead of the target.
    pub failed_target: Option<&'a FailedTarget<E>>,
}

/// The arrays that answered, by index.
pub(super) struct VolumeSurvey<E> {
    arrays: Vec<Option<ArraySurvey>>,
    /// Why one of the other arrays did not. It is a loss if any of them is lost.
    failure: Option<E>,
}

impl<E> VolumeSurvey<E> {
    /// The survey must come from `probe_volume`.
    pub fn get_cache(&self) -> ArraySurvey {
        self.arrays.last().copied().flatten().expect("the cache array is last, and has answered")
    }

    fn iter_arrays(&self) -> impl Iterator<Item = &ArraySurvey> {
        self.arrays.iter().flatten()
    }

    /// A fenced owner of a home counts too, because it may be paused with that home's only copy.
    pub fn has_connected_owner(&self) -> bool {
        self.iter_arrays().any(|array| array.is_owner_connected)
    }

    pub fn get_max_epoch(&self) -> Epoch {
        self.iter_arrays().map(|array| array.epoch).max().unwrap_or(0)
    }

    pub fn create_condition(&self, epoch: Epoch) -> AttachCondition {
        let get_lifecycle = |array: &Option<ArraySurvey>| array.map(|array| array.lifecycle);
        AttachCondition { epoch, lifecycles: self.arrays.iter().map(get_lifecycle).collect() }
    }

    pub fn find_other_lifecycle(&self, expected: &[Lifecycle]) -> Option<Lifecycle> {
        self.iter_arrays().map(|array| array.lifecycle).find(|lifecycle| !expected.contains(lifecycle))
    }
}

impl Migration {
    /// Returns `None` if the migration is complete.
    pub(super) async fn create_plan<'a, E: Environment>(
        &self,
        environment: &E,
        failed_targets: &'a [FailedTarget<E>],
    ) -> Result<Option<Plan<'a, E>>, E> {
        self.check_arguments()?;
        // In this order, a retired source proves that the target's probe sees the import or its end.
        let source = self.probe_volume(environment, Side::Source, &self.source).await?;
        // A home that missed a replacement still names the failed target, so only the cache array's name counts.
        let mut lifecycles = source.iter_arrays().map(|array| array.lifecycle);
        if let Some(lifecycle) =
            lifecycles.find(|lifecycle| *lifecycle != Lifecycle::Active && !lifecycle.has_successor())
        {
            return Err(MigrationError::WrongLifecycle { side: Side::Source, lifecycle });
        }
        let failed_target = self.find_named_failed_target(&source, failed_targets).await?;
        let is_target_named = source.get_cache().lifecycle.is_retired() && failed_target.is_none();
        let source_epoch = source.get_max_epoch();
        let (mut target, epoch) = self.probe_target(environment, source_epoch).await?;
        // A signer that attaches to the source after its probe takes the same epoch, and so is not fenced.
        let (source_epoch, target_epoch) = (source_epoch + 1, epoch + 2);

        let importing = Lifecycle::Importing { source: self.source.id };
        let is_partly_active = is_target_named
            && target.get_cache().lifecycle == Lifecycle::Active
            && target.iter_arrays().any(|array| array.lifecycle == importing);
        // Such a target cannot be replaced, so a missing home must not keep the others from serving.
        if !is_partly_active {
            self.check_complete::<E>(&mut target)?;
        }
        // The source's name does not show that the import has ended, if release 0.3.0 has replaced either as a target.
        let is_foreign = |lifecycle: &Lifecycle| {
            *lifecycle != importing
                && !matches!(lifecycle, Lifecycle::Active | Lifecycle::Retired { successor: None })
        };
        if let Some(lifecycle) = target.iter_arrays().map(|array| array.lifecycle).find(is_foreign) {
            return Err(MigrationError::WrongLifecycle { side: Side::Target, lifecycle });
        }
        if !is_partly_active {
            if is_target_named && target.get_cache().lifecycle != importing {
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
            failed_target,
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
    ) -> Result<VolumeSurvey<E::Error>, E> {
        self.probe_arrays(environment, side, volume, |missing| !missing.contains(&ArrayName::Cache)).await
    }

    /// `is_sufficient` gets the arrays that did not answer.
    pub(super) async fn probe_arrays<E: Environment>(
        &self,
        environment: &E,
        side: Side,
        volume: &VolumeDescription,
        is_sufficient: impl Fn(&[ArrayName]) -> bool,
    ) -> Result<VolumeSurvey<E::Error>, E> {
        let step = Step::Probe(side);
        environment.report_progress(step, 0, 1);
        let create_error = |cause| self.create_error::<E>(volume, step, cause);
        let (mut survey, mut missing) = (VolumeSurvey { arrays: Vec::new(), failure: None }, Vec::new());
        for (index, result) in environment.probe(side).await.map_err(create_error)?.into_iter().enumerate() {
            survey.arrays.push(result.as_ref().ok().copied());
            let Err(cause) = result else { continue };
            let array = volume.layout.get_array_name(index);
            missing.push(array);
            if array == ArrayName::Cache
                || survey.failure.is_none()
                || !E::classify_error(&cause).is_transient()
            {
                survey.failure = Some(cause);
            }
        }
        survey
            .failure
            .take_if(|_| !is_sufficient(&missing))
            .map_or(Ok(survey), |cause| Err(create_error(cause)))
    }

    /// Also returns the highest epoch of both volumes.
    async fn probe_target<E: Environment>(
        &self,
        environment: &E,
        source_epoch: Epoch,
    ) -> Result<(VolumeSurvey<E::Error>, Epoch), E> {
        let target = self.probe_volume(environment, Side::Target, &self.target).await?;
        let epoch = target.iter_arrays().map(|array| array.epoch).fold(source_epoch, Epoch::max);
        // The source's reader, the importer and the target's first signer each need one.
        if epoch.checked_add(3).is_none() {
            return Err(MigrationError::EpochExhausted { epoch });
        }
        Ok((target, epoch))
    }

    pub(super) fn check_complete<E: Environment>(
        &self,
        target: &mut VolumeSurvey<E::Error>,
    ) -> Result<(), E> {
        let step = Step::Probe(Side::Target);
        target.failure.take().map_or(Ok(()), |cause| Err(self.create_error::<E>(&self.target, step, cause)))
    }

    pub(super) fn check_signer<E>(
        &self,
        side: Side,
        survey: &VolumeSurvey<E>,
    ) -> std::result::Result<(), MigrationError<E>> {
        if survey.iter_arrays().any(|array| array.has_owner_objection) {
            return Err(MigrationError::OnlyCopy { side });
        }
        match self.may_fence_signer || !survey.has_connected_owner() {
            true => Ok(()),
            false => Err(MigrationError::SignerConnected { side }),
        }
    }

    fn check_target<E>(&self, target: &VolumeSurvey<E>) -> std::result::Result<(), MigrationError<E>> {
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
