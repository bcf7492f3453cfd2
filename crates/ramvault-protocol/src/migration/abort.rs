//! Replaces a target without its leading array, which would otherwise decide between activation and replacement.
//!
//! A signer writes no sector, not even to a cache line, before it has attached the sector's home. So a home that
//! retires while it is importing proves that the source has the last value of its sectors. The source then changes
//! its successor, which its members refuse once a replacement through the leading array may have begun.

use super::plan::{Survey, probe_arrays};
use super::{Attachment, Environment, FailedTarget, Migration, MigrationError, Result, Side, Step, attach};
use crate::volume::{ArraySurvey, Operation, SectorWrite};
use crate::{Lifecycle, LifecycleHistory};

pub(super) struct ImportAbort<'a, E> {
    failed: &'a FailedTarget<E>,
    /// By array, whether it is a home that has never been active.
    is_unused: Vec<bool>,
    /// The source's sectors in all other homes.
    possibly_stale_sectors: Vec<u64>,
}

impl Migration {
    /// Returns those of `failed_targets` that the source has stopped naming, and the rest.
    pub(super) async fn split_failed_targets<'a, E: Environment>(
        &self,
        source: &Survey<E::Error>,
        failed_targets: &'a [FailedTarget<E>],
    ) -> Result<(&'a [FailedTarget<E>], &'a [FailedTarget<E>]), E> {
        // The leading array changes first, so another one may name an earlier successor.
        let lifecycle = source.arrays[self.source.layout.get_leading_array()].map(|array| array.lifecycle);
        let mut ids = failed_targets.iter().map(|failed| failed.volume.id).chain([self.target.id]);
        let index = ids.position(|id| lifecycle == Some(Lifecycle::Retired { successor: Some(id) }));
        let (aborted_targets, rest) = failed_targets.split_at(index.unwrap_or(0));
        for aborted in aborted_targets {
            let survey = probe_arrays(&aborted.environment, Side::Target, &aborted.volume).await?;
            if !self.has_aborted_home(&survey) {
                return Err(MigrationError::WrongLifecycle {
                    side: Side::Source,
                    lifecycle: source.leading_lifecycle,
                });
            }
        }
        Ok((aborted_targets, rest))
    }

    /// It must not name the target. A signer copies it to a home 0 that has served, which would then pass for replaced.
    fn get_aborted_lifecycle(&self) -> Lifecycle {
        Lifecycle::Retired { successor: Some(self.source.id) }
    }

    fn has_aborted_home<E>(&self, survey: &Survey<E>) -> bool {
        survey.iter_arrays().any(|array| array.lifecycle == self.get_aborted_lifecycle())
    }

    /// An active home can get the lifecycle of an aborted one, so only the history tells them apart.
    fn is_unused_home(&self, home: &ArraySurvey) -> bool {
        home.lifecycle == (Lifecycle::Importing { source: self.source.id })
            || (home.lifecycle == self.get_aborted_lifecycle()
                && home.history == LifecycleHistory::ImportAborted)
    }

    /// A leading array that was only hidden can have activated since the homes began to abort.
    pub(super) fn needs_abort<E>(&self, survey: &Survey<E>) -> bool {
        let active_count = survey.iter_arrays().filter(|array| array.lifecycle == Lifecycle::Active).count();
        let has_activated_alone = match survey.leading_lifecycle {
            Lifecycle::Active => active_count == 1,
            lifecycle => lifecycle == self.get_aborted_lifecycle(),
        };
        survey.iter_arrays().any(|home| self.is_unused_home(home))
            && (survey.leading_failure.is_some() || (has_activated_alone && self.has_aborted_home(survey)))
    }

    pub(super) fn plan_abort<'a, E: Environment>(
        &self,
        source: &mut Survey<E::Error>,
        failed: &'a FailedTarget<E>,
        survey: Survey<E::Error>,
    ) -> Result<ImportAbort<'a, E>, E> {
        let (volume, layout) = (failed.volume.id, &failed.volume.layout);
        if self.source.layout.cache_array().is_none() {
            source.check_complete(Side::Source)?;
        }
        // The members decide. This only keeps a replacement that they would refuse from retiring the homes.
        let is_immutable = |array: &ArraySurvey| {
            array.lifecycle.is_retired() && array.history != LifecycleHistory::MutableSuccessor
        };
        if source.iter_arrays().any(is_immutable) {
            let array = layout.get_array_name(layout.get_leading_array());
            return Err(MigrationError::ImmutableSuccessor { volume, array });
        }
        let is_unused = Vec::from_iter(
            survey.arrays.iter().map(|home| home.is_some_and(|home| self.is_unused_home(&home))),
        );
        let may_be_stale =
            |sector: &u64| layout.locate_sector(*sector).is_some_and(|location| !is_unused[location.home]);
        let possibly_stale_sectors = Vec::from_iter((0..self.source.layout.capacity()).filter(may_be_stale));
        let mut sectors = possibly_stale_sectors.clone();
        sectors.retain(|sector| !self.discarded_sectors.contains(sector));
        match survey.leading_failure.into_iter().chain(survey.failure).find(|cause| !E::is_lost(cause)) {
            _ if sectors.is_empty() => Ok(ImportAbort { failed, is_unused, possibly_stale_sectors }),
            Some(cause) => Err(MigrationError::Interrupted { step: Step::Probe(Side::Target), cause }),
            None => Err(MigrationError::PossiblyStaleSectors { sectors }),
        }
    }

    /// Retires the unused homes. Afterwards `source` has no value that the failed target can have replaced.
    pub(super) async fn abort_import<E: Environment>(
        &self,
        source: &E::Attachment,
        abort: &ImportAbort<'_, E>,
    ) -> Result<(), E> {
        let (environment, volume) = (&abort.failed.environment, &abort.failed.volume);
        let mut survey = probe_arrays(environment, Side::Target, volume).await?;
        let mut condition = survey.create_condition(survey.get_max_epoch().saturating_add(1));
        for (index, &is_unused) in abort.is_unused.iter().enumerate() {
            match survey.arrays[index] {
                _ if !is_unused => condition.lifecycles[index] = None,
                Some(home) if self.is_unused_home(&home) => {}
                Some(ArraySurvey { lifecycle, .. }) => {
                    return Err(MigrationError::IrreplaceableTarget { volume: volume.id, lifecycle });
                }
                None => {
                    let cause = survey.failure.take().expect("an array without a survey has failed");
                    return Err(MigrationError::Interrupted { step: Step::Probe(Side::Target), cause });
                }
            }
        }
        let attachment = attach(environment, Side::Target, condition).await?;
        self.change_lifecycle(environment, &attachment, Step::Retire, self.get_aborted_lifecycle()).await?;

        // Once the source names the target, an attempt without `discarded_sectors` would copy their old values.
        let discard_sector = |&sector| {
            source.submit(Operation::Write(SectorWrite { sector, body: None, expected_version: None }))
        };
        for sectors in abort.possibly_stale_sectors.chunks(self.window.max(1)) {
            for discard in Vec::from_iter(sectors.iter().map(discard_sector)) {
                discard.await.map_err(|cause| MigrationError::Interrupted { step: Step::Retire, cause })?;
            }
        }
        Ok(())
    }
}
