//! Runs the protocol's migration on real volumes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::Lifecycle;
use ramvault_protocol::migration::{
    self, Environment, FailedTarget, Failure, Migration, Side, VolumeDescription,
};
use ramvault_protocol::volume::{
    ArraySurvey, AttachCondition, Operation as VolumeOperation, Outcome, VolumeError, VolumeState,
    VolumeStatus,
};

use crate::driver::Driver;
use crate::{
    Addresses, BackupPolicy, BackupState, Credential, Error, MigrationReport, MigrationStep, Operation,
    Options, Volume, block_on, volume,
};

/// Gives each of 64 homes one full read request. Reads and writes together stay within `max_open_operations`.
pub(crate) const WINDOW: usize = 8192;
pub(crate) const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A whole window waits in the queues, so an operation takes much longer than a signer's.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Why [`migrate_volume`] stopped.
pub type MigrationError = migration::MigrationError<Error>;

/// The arguments of [`migrate_volume`].
pub struct MigrationSpec<'a> {
    /// The volume to copy and retire.
    pub source: (&'a Credential, &'a Addresses),
    /// A volume from [`create_migration_target`](crate::create_migration_target), with at least the source's capacity.
    pub target: (&'a Credential, &'a Addresses),
    /// Gives these up: each is lost in the target unless the source can read it. Any other sector whose home fails
    /// stops the migration. A sector that the source reports as lost stays lost, and need not be listed.
    pub discarded_sectors: BTreeSet<u64>,
    /// How long each probe and each attach may take.
    pub attach_timeout: Duration,
    /// Receives the current step, and its completed and total counts.
    pub report_progress: &'a dyn Fn(MigrationStep, u64, u64),
}

/// Copies every sector, verifies the copy, retires the source and activates the target. It blocks, and it
/// fences the source's signer.
///
/// At no time can both volumes serve. After an error or a crash, the same call continues.
///
/// ```
/// use ramvault::{MigrationSpec, SectorState, Volume, block_on, migrate_volume, testing::TestVolume};
///
/// let old = TestVolume::start(100);
/// let new = old.start_migration_target(200);
/// old.attach().discard(7).wait()?;
/// migrate_volume(&MigrationSpec {
///     source: (&old.credential, &old.addresses),
///     target: (&new.credential, &new.addresses),
///     discarded_sectors: Default::default(),
///     attach_timeout: std::time::Duration::from_secs(60),
///     report_progress: &|_, _, _| (),
/// })?;
/// assert_eq!(new.attach().read(7).wait()?.state(), SectorState::Discarded);
/// assert!(!block_on(Volume::attach(&old.credential, &old.addresses)).unwrap_err().is_retryable());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn migrate_volume(spec: &MigrationSpec<'_>) -> Result<MigrationReport, MigrationError> {
    run_migration(spec, &[], true, None)
}

/// Like [`migrate_volume`], but fails instead of fencing a connected signer.
pub fn migrate_unused_volume(spec: &MigrationSpec<'_>) -> Result<MigrationReport, MigrationError> {
    run_migration(spec, &[], false, None)
}

/// Like [`migrate_unused_volume`], for a retired source whose target lost an array before it was activated.
/// `failed_targets` has that target, and any that failed to replace it. None of them will ever serve.
pub fn replace_migration_target(
    spec: &MigrationSpec<'_>,
    failed_targets: &[(&Credential, &Addresses)],
) -> Result<MigrationReport, MigrationError> {
    run_migration(spec, failed_targets, false, None)
}

/// Like [`replace_migration_target`], but fences a connected signer.
pub fn force_replace_migration_target(
    spec: &MigrationSpec<'_>,
    failed_targets: &[(&Credential, &Addresses)],
) -> Result<MigrationReport, MigrationError> {
    run_migration(spec, failed_targets, true, None)
}

pub(crate) fn create_copy_options(attach_timeout: Duration) -> Options {
    Options {
        attach_timeout,
        operation_timeout: OPERATION_TIMEOUT,
        max_open_operations: 4 * WINDOW,
        polling: false,
        keep_volume_if_it_fits: false,
        sender_thread_count: 0,
        ..Options::default()
    }
}

pub(crate) fn run_migration(
    spec: &MigrationSpec<'_>,
    failed_targets: &[(&Credential, &Addresses)],
    may_fence_signer: bool,
    backup: Option<migration::BackupItems<'_>>,
) -> Result<MigrationReport, MigrationError> {
    let migration = Migration {
        source: spec.source.0.describe_volume(),
        target: spec.target.0.describe_volume(),
        discarded_sectors: spec.discarded_sectors.clone(),
        may_fence_signer,
        window: WINDOW,
        retry_delay: RETRY_DELAY,
        lifecycle_attempt_count: 1,
    };
    let options = create_copy_options(spec.attach_timeout);
    let MigrationSpec { source, target, report_progress, .. } = *spec;
    let create_environment = |target| Volumes {
        source: Some(source),
        target,
        options: options.clone(),
        report_progress,
        drivers: Default::default(),
        backup_state: Default::default(),
    };
    let volumes = create_environment(target);
    let failed_targets = Vec::from_iter(failed_targets.iter().map(|&failed| FailedTarget {
        volume: failed.0.describe_volume(),
        environment: create_environment(failed),
    }));
    let report = block_on(migration.run_with_backup(&volumes, &failed_targets, backup))?;
    volumes.close_attachments();
    Ok(report)
}

impl Credential {
    pub(crate) fn describe_volume(&self) -> VolumeDescription {
        VolumeDescription {
            id: self.compute_volume_id(),
            layout: self.create_layout(),
            import_source: self.cache().and_then(|genesis| genesis.import_source),
        }
    }
}

pub(crate) struct Volumes<'a> {
    /// An online migration has its source attached already.
    pub source: Option<(&'a Credential, &'a Addresses)>,
    pub target: (&'a Credential, &'a Addresses),
    pub options: Options,
    /// Those of all attachments so far.
    pub drivers: RefCell<Vec<Arc<Driver>>>,
    pub report_progress: &'a dyn Fn(MigrationStep, u64, u64),
    /// That of the source, which the target inherits.
    pub backup_state: RefCell<Option<BackupState>>,
}

pub(crate) struct Attachment(pub Volume);

impl Volumes<'_> {
    /// The process may exit next, and the members must first get the detach notices.
    pub fn close_attachments(&self) {
        // A migration's signer has acknowledged no write.
        let options = crate::driver::CloseOptions { deadline: None, should_drop_only_copy: true };
        self.drivers.take().iter().for_each(|driver| _ = block_on(driver.start_close_with_options(options)));
    }

    fn get_volume(&self, side: Side) -> (&Credential, &Addresses) {
        if side == Side::Source { self.source.expect("an offline migration") } else { self.target }
    }
}

impl Environment for Volumes<'_> {
    type Error = Error;
    type Attachment = Attachment;

    async fn probe(&self, side: Side) -> Result<Vec<Result<ArraySurvey, Error>>, Error> {
        let (credential, addresses) = self.get_volume(side);
        match volume::Attachment::start(credential, addresses, &self.options, VolumeState::new_survey).await?
        {
            (attachment, VolumeStatus::Surveyed(arrays)) => {
                if side == Side::Source {
                    self.backup_state.replace(attachment.driver.backup_state.get().cloned());
                }
                Ok(arrays.into_iter().map(|array| Ok(array.map_err(VolumeError::Unavailable)?)).collect())
            }
            (_, status) => unreachable!("a survey ended as {status:?}"),
        }
    }

    async fn attach(&self, side: Side, condition: AttachCondition) -> Result<Attachment, Error> {
        let (credential, addresses) = self.get_volume(side);
        let mut options = self.options.clone();
        // The record of an active target belongs to its signers.
        let cache_lifecycle = condition.lifecycles[credential.create_layout().cache_array()];
        if side == Side::Target
            && matches!(cache_lifecycle, Some(Lifecycle::Importing { .. }))
            && let Some(state) = self.backup_state.borrow().clone()
        {
            options.backup_policy = BackupPolicy::Periodic(state);
        }
        let create_state = |layout, config, now| VolumeState::with_condition(layout, config, condition, now);
        let volume = Volume::attach_with_state(credential, addresses, &options, create_state).await?;
        self.drivers.borrow_mut().push(Arc::clone(&volume.get_attachment().driver));
        Ok(Attachment(volume))
    }

    async fn sleep(&self, duration: Duration) {
        std::thread::sleep(duration);
    }

    fn report_progress(&self, step: MigrationStep, completed_count: u64, total_count: u64) {
        (self.report_progress)(step, completed_count, total_count);
    }

    fn classify_error(error: &Error) -> Failure {
        match error {
            Error::Overloaded { .. } => Failure::Overloaded,
            Error::Unavailable { cause, .. } | Error::Lost { cause } => cause.into(),
            Error::OutcomeUnknown { cause } => cause.into(),
            Error::Corrupt { cause } => Failure::Corrupt(cause.clone()),
            _ => Failure::Rejected,
        }
    }
}

impl migration::Attachment for Attachment {
    type Error = Error;

    fn submit(&self, operation: VolumeOperation) -> impl Future<Output = Result<Outcome, Error>> {
        Operation::new(self.0.get_attachment().driver.submit_for_migration(operation), Some)
    }
}
