//! Copies a volume into an importing one and retires it, so that both never serve (`docs/volume.md`).
//!
//! A migration keeps no state outside the two volumes, so a new one continues after a crash. Its
//! safety rests on three rules, and on no probe or timeout:
//!
//! 1. The target is `Importing` from its genesis on, and a copy attaches it only in that lifecycle.
//! 2. The attachment that read the copy retires the source. Any later attach makes that fail.
//! 3. The attachment that verified the copy activates the target, after rule 2 has succeeded.

mod backup;
mod copy;
mod error;
mod failure;
mod interface;
mod online;
mod plan;
mod repetition;
mod replacement;
mod restore;
mod unreadable;

use std::collections::BTreeSet;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use self::backup::LostSectors;
pub use self::backup::{BackupBatch, BackupItems};
use self::copy::Comparison;
pub use self::error::{MigrationError, Side};
pub use self::failure::Failure;
pub use self::interface::{Attachment, Environment, Step};
pub use self::online::OnlineMigration;
use self::plan::Plan;
pub use self::replacement::FailedTarget;
pub use self::restore::Restore;
use crate::volume::{ArrayName, AttachCondition, ExportCommand, HomeLocation, SectorContent, VolumeLayout};
use crate::{Lifecycle, SectorIndex, VolumeId};

/// Between two checks of the target during the retirement. It starts low, because a sleep prolongs a cutover.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(2);
const MAX_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// How often the target's homes may be silent after the retirement, unless `lifecycle_attempt_count` is higher.
const MIN_ACTIVATION_CHECK_COUNT: usize = 4;

/// The public description of the source or the target.
#[derive(Clone, Debug)]
pub struct VolumeDescription {
    pub id: VolumeId,
    pub layout: VolumeLayout,
    /// That of its genesis.
    pub import_source: Option<VolumeId>,
}

#[derive(Clone, Debug)]
pub struct Migration {
    pub source: VolumeDescription,
    pub target: VolumeDescription,
    /// Each of these is lost in the target if the source cannot read it.
    pub discarded_sectors: BTreeSet<u64>,
    /// If false, a signer that the probe finds connected stops the migration.
    pub may_fence_signer: bool,
    /// The most sectors that are being read, and also the most that are being written.
    pub window: usize,
    /// The pause before sectors that failed are tried again.
    pub retry_delay: Duration,
    /// How often a change of a lifecycle may time out.
    pub lifecycle_attempt_count: usize,
}

/// What one call did. The counts omit the homes that an earlier call had activated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MigrationReport {
    /// Verified sectors with data.
    pub written_count: u64,
    /// Verified tombstones.
    pub discarded_count: u64,
    /// Sectors that neither volume has ever written.
    pub unwritten_count: u64,
    /// Sectors that the source had lost or that were given up. The target refuses their reads.
    pub lost_count: u64,
    /// Sectors from a backup that refuse until they are accepted. No other count includes them.
    pub unverified_count: u64,
    /// The writes of this call, which skips what an interrupted one has copied.
    pub copied_count: u64,
    /// Whether an earlier call had activated the target.
    pub was_complete: bool,
}

impl MigrationReport {
    fn count_sector(&mut self, content: &SectorContent) {
        *match content {
            SectorContent::Written(_) => &mut self.written_count,
            SectorContent::Discarded => &mut self.discarded_count,
            SectorContent::Unwritten => &mut self.unwritten_count,
            SectorContent::Lost => &mut self.lost_count,
            SectorContent::Unverified(_) => &mut self.unverified_count,
        } += 1;
    }
}

type Result<T, E> = std::result::Result<T, MigrationError<<E as Environment>::Error>>;

impl Migration {
    /// Returns once the source is retired and the target is active. The caller may drop the future at any point.
    pub async fn run<E: Environment>(&self, environment: &E) -> Result<MigrationReport, E> {
        self.replace_targets(environment, &[]).await
    }

    /// Like `run`, for a source that has retired in favor of one of `failed_targets`, which never served.
    pub async fn replace_targets<E: Environment>(
        &self,
        environment: &E,
        failed_targets: &[FailedTarget<E>],
    ) -> Result<MigrationReport, E> {
        self.run_with_backup(environment, failed_targets, None).await
    }

    /// Like `replace_targets`. With a `backup`, it gives up every sector that the source has lost, and imports the
    /// backup's copy as unverified. If an earlier call has activated the target, it fails unless this backup gives the
    /// same sectors.
    pub async fn run_with_backup<E: Environment>(
        &self,
        environment: &E,
        failed_targets: &[FailedTarget<E>],
        mut backup: Option<BackupItems<'_>>,
    ) -> Result<MigrationReport, E> {
        let report = match self.create_plan(environment, failed_targets).await? {
            Some(plan) => self.run_plan(environment, plan, &mut backup).await?,
            None => MigrationReport { was_complete: true, ..MigrationReport::default() },
        };
        match backup {
            Some(unused_items) => self.compare_completed_migration(environment, unused_items).await,
            None => Ok(report),
        }
    }

    /// Takes the `backup`, unless an earlier call has imported one into a target that may have served since.
    async fn run_plan<E: Environment>(
        &self,
        environment: &E,
        plan: Plan<'_, E>,
        backup: &mut Option<BackupItems<'_>>,
    ) -> Result<MigrationReport, E> {
        // No signer has written a sector of a home that is still importing, not even to a line.
        let is_importing = |location: HomeLocation| {
            matches!(plan.target.lifecycles[location.home], Some(Lifecycle::Importing { .. }))
        };
        let sectors = (0..self.source.layout.capacity())
            .filter(|&sector| self.target.layout.locate_sector(sector).is_some_and(is_importing))
            .collect();
        // The target comes first, so that its refusal fences no signer of the source.
        let target = self.attach(environment, Side::Target, &self.target, plan.target).await?;
        let source = self.attach(environment, Side::Source, &self.source, plan.source).await?;
        // It tells the members, which guard the source against `down` in any directory.
        drop(source.export(ExportCommand::Start));
        // From here on the target may have a copy, of which every later signer of the source must know.
        let first_batch = ExportCommand::TakeSectors { sectors: Vec::new(), max_erasure_count: 0 };
        for command in [ExportCommand::SetTarget(self.target.id), first_batch] {
            let result = source.export(command).await;
            result.map_err(|cause| self.create_error::<E>(&self.source, Step::Copy, cause))?;
        }
        let mut lost = LostSectors::default();
        let mut comparison = Comparison::new(self, environment, &source, &target);
        comparison.was_verified = plan.was_verified;
        comparison.lost_sectors = backup.is_some().then_some(&mut lost);
        comparison.replaces_unverified = backup.is_some() && !plan.is_partly_active;
        let mut report = comparison.compare_sectors(sectors).await?;
        if let Some(items) = backup.take_if(|_| !plan.is_partly_active) {
            let imported =
                self.import_backup(environment, &target, items, lost.sectors, lost.written_sectors).await?;
            report.lost_count = imported.lost_count;
            report.unverified_count += imported.unverified_count;
            report.copied_count += imported.copied_count;
        }
        if plan.is_partly_active {
            self.change_lifecycle(environment, &target, Step::Activate, Lifecycle::Active).await?;
        } else {
            environment.report_progress(Step::Verify, 1, 1);
            self.check_target_homes::<E>(&target, Step::Verify).await?;
            self.switch_volumes(environment, &source, &target, plan.failed_target).await?;
        }
        Ok(MigrationReport { was_complete: plan.is_partly_active, ..report })
    }

    /// A retired source cannot go back, so a home that the target has lost since its copy must stop the retirement.
    async fn check_target_homes<E: Environment>(&self, target: &E::Attachment, step: Step) -> Result<(), E> {
        let layout = &self.target.layout;
        let sectors = (0..layout.home_count())
            .filter_map(|home| layout.find_sector(HomeLocation { home, index: SectorIndex(0) }));
        for sectors in Vec::from_iter(sectors).chunks(self.window.max(1)) {
            for read in Vec::from_iter(sectors.iter().map(|&sector| target.read(sector.into()))) {
                if let Err(cause) = read.await
                    && E::classify_error(&cause).get_lost_value().is_none()
                {
                    return Err(self.create_error::<E>(&self.target, step, cause));
                }
            }
        }
        Ok(())
    }

    /// The source may take long to commit, so this asks only while the target answers, and gives up once it never can.
    async fn retire_source<E: Environment>(
        &self,
        environment: &E,
        source: &E::Attachment,
        target: &E::Attachment,
    ) -> Result<(), E> {
        let retired = Lifecycle::Retired { successor: Some(self.target.id) };
        let mut retirement = pin!(self.change_lifecycle(environment, source, Step::Retire, retired));
        let mut target_failure = pin!(async {
            let mut interval = MIN_CHECK_INTERVAL;
            loop {
                environment.sleep(interval).await;
                // A sleep may block and a read may be ready at once, so the retirement needs this to be polled.
                yield_once().await;
                interval = MAX_CHECK_INTERVAL.min(interval + interval / 4);
                let is_silent = match self.check_target_homes::<E>(target, Step::Retire).await {
                    Ok(()) => false,
                    Err(MigrationError::Interrupted { cause, .. })
                        if E::classify_error(&cause).is_transient() =>
                    {
                        true
                    }
                    Err(error) => {
                        drop(source.export(ExportCommand::End));
                        return error;
                    }
                };
                drop(source.export(ExportCommand::SetRetirementSuspended(is_silent)));
            }
        });
        std::future::poll_fn(|context| match retirement.as_mut().poll(context) {
            Poll::Pending => target_failure.as_mut().poll(context).map(Err),
            result => result,
        })
        .await
    }

    async fn switch_volumes<E: Environment>(
        &self,
        environment: &E,
        source: &E::Attachment,
        target: &E::Attachment,
        failed_target: Option<&FailedTarget<E>>,
    ) -> Result<(), E> {
        if let Some(failed) = failed_target {
            self.fence_failed_target(failed).await?;
        }
        self.transfer_failed_targets::<E>(source, target).await?;
        self.retire_source(environment, source, target).await?;
        self.wait_for_target_homes(environment, target).await?;
        self.change_lifecycle(environment, target, Step::Activate, Lifecycle::Active).await
    }

    /// The copies of the source's failed migrations are copies of the target's sectors too.
    async fn transfer_failed_targets<E: Environment>(
        &self,
        source: &E::Attachment,
        target: &E::Attachment,
    ) -> Result<(), E> {
        let status = source.export(ExportCommand::ListFailedTargets).await;
        let status = status.map_err(|cause| self.create_error::<E>(&self.source, Step::Retire, cause))?;
        let result = target.export(ExportCommand::InheritTargets(status.failed_targets)).await;
        result.map(drop).map_err(|cause| self.create_error::<E>(&self.target, Step::Retire, cause))
    }

    /// A target that has lost an array must stay importing, because only then can another volume replace it.
    async fn wait_for_target_homes<E: Environment>(
        &self,
        environment: &E,
        target: &E::Attachment,
    ) -> Result<(), E> {
        for _ in 1..self.lifecycle_attempt_count.max(MIN_ACTIVATION_CHECK_COUNT) {
            match self.check_target_homes::<E>(target, Step::Activate).await {
                Err(MigrationError::Interrupted { cause, .. })
                    if E::classify_error(&cause).is_transient() =>
                {
                    environment.report_progress(Step::Activate, 0, 1);
                    environment.sleep(self.retry_delay).await;
                }
                result => return result,
            }
        }
        self.check_target_homes::<E>(target, Step::Activate).await
    }

    async fn change_lifecycle<E: Environment>(
        &self,
        environment: &E,
        attachment: &E::Attachment,
        step: Step,
        lifecycle: Lifecycle,
    ) -> Result<(), E> {
        environment.report_progress(step, 0, 1);
        let mut result = attachment.change_lifecycle(lifecycle).await;
        for _ in 1..self.lifecycle_attempt_count {
            if result.as_ref().err().is_none_or(|cause| !E::classify_error(cause).is_transient()) {
                break;
            }
            result = attachment.change_lifecycle(lifecycle).await;
        }
        let volume = if lifecycle.is_retired() { &self.source } else { &self.target };
        let Err(cause) = result else { return Ok(()) };
        // The change only times out on a lost cache array, unless a read has found that loss.
        let loss = attachment
            .read(0)
            .await
            .err()
            .filter(|cause| E::classify_error(cause) == Failure::LostArray(ArrayName::Cache));
        Err(self.create_error::<E>(volume, step, loss.unwrap_or(cause)))
    }

    /// Every failed call that ends a migration passes here, so that no loss looks like an interruption.
    fn create_error<E: Environment>(
        &self,
        volume: &VolumeDescription,
        step: Step,
        cause: E::Error,
    ) -> MigrationError<E::Error> {
        let needs_homes = volume.id == self.target.id;
        let array = match (step, E::classify_error(&cause)) {
            // A volume that retires needs no home, and the next probe omits it.
            (_, Failure::LostArray(array)) if array == ArrayName::Cache || needs_homes => array,
            // No attach succeeds without every label.
            (Step::Attach(_), Failure::Corrupt(_)) => ArrayName::Cache,
            (Step::Attach(side), Failure::Rejected) => return MigrationError::OutdatedProbe { side, cause },
            _ => return MigrationError::Interrupted { step, cause },
        };
        MigrationError::LostArray { step, volume: volume.id, array, cause: cause.into() }
    }

    async fn attach<E: Environment>(
        &self,
        environment: &E,
        side: Side,
        volume: &VolumeDescription,
        condition: AttachCondition,
    ) -> Result<E::Attachment, E> {
        let step = Step::Attach(side);
        environment.report_progress(step, 0, 1);
        environment.attach(side, condition).await.map_err(|cause| self.create_error::<E>(volume, step, cause))
    }
}

async fn yield_once() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        context.waker().wake_by_ref();
        if std::mem::replace(&mut has_yielded, true) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}
