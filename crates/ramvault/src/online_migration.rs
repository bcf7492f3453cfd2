//! Runs the protocol's online migration on a signer's volume.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::num::NonZero;
use std::task::Poll;
use std::time::{Duration, Instant};

use ramvault_protocol::migration::{Migration, OnlineMigration, Side};
use ramvault_protocol::volume::{ExportCommand, Operation as VolumeOperation, Outcome};

use crate::migration::{Attachment, RETRY_DELAY, Volumes};
use crate::{
    Addresses, Credential, Error, MigrationError, MigrationStep, Operation, Volume, VolumeId, block_on,
};

/// Eight full read requests to one home (`journal/online-migration.md`).
const MAX_BATCH_SIZE: usize = 1024;
/// A copy that falls behind takes this many batches at once.
const BATCHES_PER_WINDOW: usize = 4;
/// A window takes at most 1 / this of `max_open_operations` from the callers.
const OPEN_OPERATIONS_DIVISOR: usize = 4;

/// The arguments of [`Volume::migrate_to`].
pub struct OnlineMigrationSpec<'a> {
    /// A volume from [`create_migration_target`](crate::create_migration_target), with at least this volume's capacity.
    pub target: (&'a Credential, &'a Addresses),
    /// Gives these up: each is lost in the target if its home is lost and it has no line. Any other such sector
    /// stops the migration.
    pub discarded_sectors: BTreeSet<u64>,
    /// Limits the copy, which exceeds it only to catch up with the signer's writes.
    pub max_sectors_per_second: NonZero<u32>,
    /// Receives the current step, and its completed and total counts. Calls wait from `Cutover` on, so it must not block.
    pub report_progress: &'a dyn Fn(MigrationStep, u64, u64),
}

impl<'a> OnlineMigrationSpec<'a> {
    /// Copies at most 100,000 sectors per second, and reports no progress.
    pub fn new(credential: &'a Credential, addresses: &'a Addresses) -> Self {
        Self {
            target: (credential, addresses),
            discarded_sectors: BTreeSet::new(),
            max_sectors_per_second: const { NonZero::new(100_000).unwrap() },
            report_progress: &|_, _, _| (),
        }
    }
}

/// The result of [`Volume::migrate_to`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct OnlineMigrationReport {
    /// The writes to the target. A sector counts again whenever the signer has overwritten its copy.
    pub copied_count: u64,
    /// How long calls waited in the cutover that succeeded.
    pub cutover_duration: Duration,
}

impl Volume {
    /// Copies this volume to an importing one while it serves, retires it, and continues on the new one. It blocks,
    /// so give it a thread of its own. [`close`](Self::close) cancels it.
    ///
    /// Every handle and every [`Version`](crate::Version) stays valid. Calls wait during the cutover, and at no time
    /// can both volumes serve. The new volume gets this attachment's [`Options`](crate::Options).
    ///
    /// After an error in a step before [`MigrationStep::Retire`], this volume still serves, and the same call
    /// continues. After a later one, or a crash, [`migrate_volume`](crate::migrate_volume) does. Once the target has a
    /// copy, [`wait_erased`](Self::wait_erased) fails between the attempts, until [`abandon_migration`](Self::abandon_migration).
    ///
    /// ```
    /// use ramvault::{OnlineMigrationSpec, testing::TestVolume};
    ///
    /// let old = TestVolume::start(100);
    /// let new = old.start_migration_target(200);
    /// let volume = old.attach();
    /// let version = volume.write(7, b"before").wait()?;
    /// volume.migrate_to(&OnlineMigrationSpec::new(&new.credential, &new.addresses))?;
    /// volume.write_if(7, version, b"after").wait()?;
    /// assert_eq!(volume.capacity(), 200);
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn migrate_to(
        &self,
        spec: &OnlineMigrationSpec<'_>,
    ) -> Result<OnlineMigrationReport, MigrationError> {
        let source = Attachment(self.get_current().clone());
        let (attachment, rate) = (source.0.get_attachment(), spec.max_sectors_per_second.get());
        let options = &attachment.options;
        let window = (options.max_open_operations / OPEN_OPERATIONS_DIVISOR)
            .clamp(1, BATCHES_PER_WINDOW * MAX_BATCH_SIZE);
        let batch_size = window.div_ceil(BATCHES_PER_WINDOW).min(rate as usize);
        let migration = OnlineMigration {
            migration: Migration {
                source: attachment.description.clone(),
                target: spec.target.0.describe_volume(),
                discarded_sectors: spec.discarded_sectors.clone(),
                may_fence_signer: true,
                window,
                retry_delay: RETRY_DELAY,
                // Giving up would stop the signer, so only a permanent error or `close` ends a cutover.
                lifecycle_attempt_count: usize::MAX,
            },
            source_epoch: source.0.epoch(),
            batch_size,
            batch_delay: Duration::from_secs(batch_size as u64) / rate,
        };
        let cutover_start = Cell::new(Instant::now());
        let last_step = Cell::new(MigrationStep::Probe(Side::Target));
        let report_progress = |step, completed_count, total_count| {
            last_step.set(step);
            if step == MigrationStep::Cutover {
                cutover_start.set(Instant::now());
            }
            (spec.report_progress)(step, completed_count, total_count);
        };
        let volumes = Volumes {
            source: None,
            drivers: Default::default(),
            backup_state: attachment.driver.backup_state.get().cloned().into(),
            target: spec.target,
            options: options.clone(),
            report_progress: &report_progress,
        };
        let mut future = Box::pin(migration.run(&volumes, &source));
        // A cutover holds `close` like a call. Dropping a stalled one releases it. Every timeout wakes this task.
        let (Attachment(target), copied_count) = block_on(std::future::poll_fn(|context| {
            // Every handle calls the driver of its first attachment, also after earlier migrations.
            let close_time = self.get_attachment().driver.close_time.get();
            match future.as_mut().poll(context) {
                Poll::Pending
                    if close_time.is_some_and(|time| time.elapsed() >= options.operation_timeout) =>
                {
                    Poll::Ready(Err(MigrationError::Interrupted {
                        step: last_step.get(),
                        cause: Error::Closed,
                    }))
                }
                result => result,
            }
        }))?;
        let cutover_duration = cutover_start.get().elapsed();
        block_on(attachment.hand_over(target));
        Ok(OnlineMigrationReport { copied_count, cutover_duration })
    }

    /// Lets [`wait_erased`](Self::wait_erased) succeed again after a failed migration to `target`, also for later
    /// signers.
    ///
    /// Erase that volume first, with `ramvault down --force`. The signer cannot tell an erased volume from a silent one.
    pub fn abandon_migration(&self, target: VolumeId) -> Operation<()> {
        let command = VolumeOperation::Export(ExportCommand::ForgetTarget(target));
        Operation::new(self.get_current().get_attachment().driver.submit_for_migration(command), |_| Some(()))
    }

    /// Returns the targets of failed migrations, which make [`wait_erased`](Self::wait_erased) fail.
    pub fn list_failed_targets(&self) -> Operation<Vec<VolumeId>> {
        let command = VolumeOperation::Export(ExportCommand::ListFailedTargets);
        let receiver = self.get_current().get_attachment().driver.submit_for_migration(command);
        Operation::new(receiver, |outcome| match outcome {
            Outcome::Export(status) => Some(status.failed_targets),
            _ => None,
        })
    }
}
