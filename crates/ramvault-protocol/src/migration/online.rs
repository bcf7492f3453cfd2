//! Migrates the volume of a running signer, through that signer's own attachment.
//!
//! The rules of the offline migration hold unchanged. Rule 2 needs one more condition, because this
//! attachment also writes: it retires the source only once `ExportCommand::Freeze` has succeeded.

use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::Duration;

use super::copy::{Comparison, MAX_STALLED_PASSES};
use super::unreadable::UnreadableSectors;
use super::{Attachment, Environment, Migration, MigrationError, Result, Side, Step};
use crate::volume::{ExportCommand, ExportPhase, ExportStatus, HomeLocation, OperationId, VolumeLayout};
use crate::{Epoch, SectorIndex};

/// Calls wait at most this long for the last sectors. Then the source serves them, and a later cutover is tried.
const PAUSE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_CUTOVER_ATTEMPTS: usize = 10;
/// The copy fails after this many rounds that leave no fewer sectors pending than an earlier one.
const MAX_STALLED_ROUNDS: usize = 16;
/// The most sectors that are sorted by their homes at once.
const MAX_GROUP_SIZE: usize = 65_536;
/// How often a cutover checks whether the open operations have finished.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How often a copy that waits for its rate limit takes and finishes erasures.
const ERASURE_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A migration from an attachment that keeps serving.
pub struct OnlineMigration {
    /// Its `window` is the largest batch, and the most pending sectors with which a cutover starts.
    pub migration: Migration,
    /// The signer's epoch.
    pub source_epoch: Epoch,
    /// The sectors of a batch. It grows to `window` if the copy falls behind.
    pub batch_size: usize,
    /// The pause after each batch, in which the arrays serve only callers. It shrinks if the copy falls behind.
    pub batch_delay: Duration,
}

type OpenErasure<'a> = (OperationId, Pin<Box<dyn Future<Output = bool> + 'a>>);

struct OnlineCopy<'a, E: Environment> {
    settings: &'a OnlineMigration,
    environment: &'a E,
    source: &'a E::Attachment,
    target: &'a E::Attachment,
    batch_size: usize,
    batch_delay: Duration,
    /// They wait for every member of the target's arrays, so the copy does not wait for them.
    erasures: Vec<OpenErasure<'a>>,
    copied_count: u64,
}

/// Ends the export after an error or a panic, or when the future is dropped.
struct ExportGuard<'a, A: Attachment>(&'a A);

impl<A: Attachment> Drop for ExportGuard<'_, A> {
    fn drop(&mut self) {
        drop(self.0.export(ExportCommand::End));
    }
}

impl OnlineMigration {
    /// Returns the active target and the number of sector writes. `source` is then retired and still holds its
    /// calls, which the caller must pass to the target.
    pub async fn run<E: Environment>(
        &self,
        environment: &E,
        source: &E::Attachment,
    ) -> Result<(E::Attachment, u64), E> {
        let migration = &self.migration;
        migration.check_arguments()?;
        migration.check_batch_limits()?;
        let create_error =
            |cause| migration.create_error::<E>(&migration.source, Step::Probe(Side::Source), cause);
        source.export(ExportCommand::Start).await.map_err(create_error)?;
        let guard = ExportGuard(source);
        source.export(ExportCommand::SetTarget(migration.target.id)).await.map_err(create_error)?;

        let (condition, was_attached) = migration.plan_online_import(environment, self.source_epoch).await?;
        // A fenced signer must not fence its successor's importer. A sector that is lost says nothing about that.
        if let Err(cause) = source.read(0).await
            && !E::classify_error(&cause).is_sector_loss()
        {
            return Err(create_error(cause));
        }
        if !was_attached {
            source.export(ExportCommand::ExcludeEarlierCopy).await.map_err(create_error)?;
        }
        let target = migration.attach(environment, Side::Target, &migration.target, condition).await?;
        let mut copy = OnlineCopy {
            settings: self,
            environment,
            source,
            target: &target,
            batch_size: self.batch_size,
            batch_delay: self.batch_delay,
            erasures: Vec::new(),
            copied_count: 0,
        };
        let result = copy.copy_until_frozen().await;
        let copied_count = copy.copied_count;
        drop(copy);
        if let Err(MigrationError::UnreadableSectors { cause, .. }) = result {
            // That error has only the sectors of one batch. No `WaitErased` may wait for the search.
            drop(guard);
            self.check_source_sectors(environment, source).await?;
            return Err(MigrationError::Interrupted { step: Step::Verify, cause });
        }
        result?;
        migration.switch_volumes(environment, source, &target, None).await?;
        std::mem::forget(guard);
        Ok((target, copied_count))
    }

    /// Reads the whole source at the rate of the copy, and fails with every sector that stays unreadable.
    async fn check_source_sectors<E: Environment>(
        &self,
        environment: &E,
        source: &E::Attachment,
    ) -> Result<(), E> {
        let (migration, step) = (&self.migration, Step::Verify);
        let layout = &migration.source.layout;
        let mut sectors =
            Vec::from_iter(iter_home_groups(layout, layout.capacity(), MAX_GROUP_SIZE).flatten());
        let mut unreadable = UnreadableSectors::new(true);
        for _ in 0..MAX_STALLED_PASSES {
            unreadable = UnreadableSectors::new(true);
            for (index, batch) in sectors.chunks(self.batch_size).enumerate() {
                environment.report_progress(step, (index * self.batch_size) as u64, sectors.len() as u64);
                for (sector, read) in
                    Vec::from_iter(batch.iter().map(|&sector| (sector, source.read(sector))))
                {
                    unreadable.check_read::<E>(migration, step, sector, read.await)?;
                }
                environment.sleep(self.batch_delay).await;
            }
            if unreadable.sectors.is_empty() {
                break;
            }
            sectors.clone_from(&unreadable.sectors);
            environment.sleep(migration.retry_delay).await;
        }
        unreadable.into_result::<E>(step)
    }
}

/// Returns the sectors below `capacity` in groups of at most `group_size`, each within one home of `layout`.
fn iter_home_groups(
    layout: &VolumeLayout,
    capacity: u64,
    group_size: usize,
) -> impl Iterator<Item = Vec<u64>> {
    let index_count = capacity.div_ceil(layout.home_count() as u64) as u32;
    (0..layout.home_count()).flat_map(move |home| {
        (0..index_count).step_by(group_size).map(move |first| {
            let locations = (first..index_count)
                .take(group_size)
                .map(|index| HomeLocation { home, index: SectorIndex(index) });
            let sectors = locations.filter_map(|location| layout.find_sector(location)).map(u64::from);
            sectors.filter(|&sector| sector < capacity).collect()
        })
    })
}

impl<'a, E: Environment> OnlineCopy<'a, E> {
    async fn copy_until_frozen(&mut self) -> Result<(), E> {
        self.copy_all_sectors().await?;
        for _ in 0..MAX_CUTOVER_ATTEMPTS {
            self.catch_up().await?;
            self.environment.report_progress(Step::Verify, 0, 1);
            self.settings.migration.check_target_homes::<E>(self.target, Step::Verify).await?;
            if self.try_cutover().await? {
                return Ok(());
            }
            // The calls that waited are served before the next pause.
            self.serve_erasures(Step::CatchUp, self.settings.migration.retry_delay).await?;
        }
        Err(MigrationError::CutoverTimeout { attempt_count: MAX_CUTOVER_ATTEMPTS, timeout: PAUSE_TIMEOUT })
    }

    /// Copies in rounds, until few sectors are pending and another round would not halve them.
    async fn catch_up(&mut self) -> Result<(), E> {
        let mut pending_count = self.copy_batch(Step::CatchUp, Vec::new()).await?.pending_count;
        let window = self.settings.migration.window;
        let limit = window as u64;
        let (mut min_count, mut stalled_count) = (pending_count, 0);
        while pending_count > 0 {
            let previous_count = pending_count;
            pending_count = self.copy_round(previous_count).await?;
            if 2 * pending_count > previous_count {
                if pending_count <= limit {
                    break;
                }
                (self.batch_size, self.batch_delay) = (window.min(2 * self.batch_size), self.batch_delay / 2);
            }
            stalled_count += usize::from(pending_count >= min_count);
            min_count = min_count.min(pending_count);
            if stalled_count == MAX_STALLED_ROUNDS {
                return Err(MigrationError::WritesOutpaceCopy { pending_count, limit });
            }
        }
        Ok(())
    }

    async fn copy_all_sectors(&mut self) -> Result<(), E> {
        let migration = &self.settings.migration;
        let (capacity, mut completed_count) = (migration.source.layout.capacity(), 0);
        for sectors in iter_home_groups(&migration.target.layout, capacity, MAX_GROUP_SIZE) {
            self.environment.report_progress(Step::Copy, completed_count, capacity);
            completed_count += sectors.len() as u64;
            self.copy_group(Step::Copy, sectors).await?;
        }
        Ok(())
    }

    /// Copies up to `sector_count` pending sectors. Returns the number of sectors that are pending then.
    async fn copy_round(&mut self, sector_count: u64) -> Result<u64, E> {
        let step = Step::CatchUp;
        for completed_count in (0..sector_count).step_by(MAX_GROUP_SIZE) {
            self.environment.report_progress(step, completed_count, sector_count);
            let sectors = self
                .list_sectors(step, MAX_GROUP_SIZE.min((sector_count - completed_count) as usize))
                .await?;
            self.copy_group(step, sectors).await?;
        }
        Ok(self.finish_erasures(step).await?.pending_count)
    }

    /// A batch wakes every member of each home that it touches, so each gets the sectors of as few as possible.
    async fn copy_group(&mut self, step: Step, mut sectors: Vec<u64>) -> Result<(), E> {
        let Migration { source, target, .. } = &self.settings.migration;
        sectors.sort_by_cached_key(|&sector| {
            [target, source].map(|volume| volume.layout.locate_sector(sector).map(|location| location.home))
        });
        for batch in sectors.chunks(self.batch_size) {
            self.serve_erasures(step, self.batch_delay).await?;
            self.copy_batch(step, batch.to_vec()).await?;
        }
        Ok(())
    }

    /// Pauses the copy for `delay`. A caller's `WaitErased` has a timeout, so it must not wait for the rate limit.
    async fn serve_erasures(&mut self, step: Step, mut delay: Duration) -> Result<(), E> {
        while delay > ERASURE_POLL_INTERVAL {
            self.environment.sleep(ERASURE_POLL_INTERVAL).await;
            delay -= ERASURE_POLL_INTERVAL;
            self.copy_batch(step, Vec::new()).await?;
        }
        self.environment.sleep(delay).await;
        Ok(())
    }

    /// Returns false if the pause has expired, and the source serves again.
    async fn try_cutover(&mut self) -> Result<bool, E> {
        let step = Step::Cutover;
        self.environment.report_progress(step, 0, 1);
        self.run_command(step, ExportCommand::Pause { timeout: PAUSE_TIMEOUT }).await?;
        loop {
            let sectors = self.list_sectors(step, self.settings.migration.window).await?;
            self.copy_batch(step, sectors).await?;
            let status = self.run_command(step, ExportCommand::Freeze).await?;
            match status.phase {
                ExportPhase::Paused { .. } if status.pending_count > 0 => {}
                ExportPhase::Paused { .. } => self.environment.sleep(DRAIN_POLL_INTERVAL).await,
                phase => return Ok(phase == ExportPhase::Frozen),
            }
        }
    }

    /// Returns the export's status once the target has verified the values that the source had after `TakeSectors`.
    async fn copy_batch(&mut self, step: Step, sectors: Vec<u64>) -> Result<ExportStatus, E> {
        let (migration, target) = (&self.settings.migration, self.target);
        let command = ExportCommand::TakeSectors { sectors, max_erasure_count: migration.window };
        let batch = self.run_command(step, command).await?;
        let comparison = Comparison::for_batch(migration, self.environment, self.source, target);
        self.copied_count += comparison.compare_sectors(batch.sectors).await?.copied_count;
        for &(id, sector) in &batch.erasures {
            let erasure = target.wait_erased(sector);
            self.erasures.push((id, Box::pin(async { erasure.await.is_ok() })));
        }
        self.finish_erasures(step).await
    }

    async fn finish_erasures(&mut self, step: Step) -> Result<ExportStatus, E> {
        let mut results = Vec::new();
        self.erasures.retain_mut(|(id, erasure)| {
            let result = erasure.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            result.map(|is_erased| results.push((*id, is_erased))).is_pending()
        });
        self.run_command(step, ExportCommand::FinishErasures(results)).await
    }

    async fn list_sectors(&self, step: Step, limit: usize) -> Result<Vec<u64>, E> {
        Ok(self.run_command(step, ExportCommand::ListSectors { limit }).await?.sectors)
    }

    async fn run_command(&self, step: Step, command: ExportCommand) -> Result<ExportStatus, E> {
        self.source.export(command).await.map_err(|cause| {
            self.settings.migration.create_error::<E>(&self.settings.migration.source, step, cause)
        })
    }
}
