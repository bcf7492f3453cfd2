//! Backs up a running signer's volume: an increment at each interval, and full backups beside the increments.
//!
//! All state that outlives one interval is in the directory, so a restarted signer or a standby continues the chain.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use ramvault::{Error, ManifestVerifyingKey, Volume, block_on};

use crate::export::{Export, load_continuable_chain};
use crate::loop_state::Shared;
use crate::staging::delete_abandoned_directories;
use crate::{Backup, BackupError, BackupName, BackupOptions, BackupStatus, Catalog, Chain, Defect, Position};

/// How soon the loop notices that a file of an earlier backup is gone, in intervals.
const VERIFICATION_INTERVAL_COUNT: u32 = 12;
/// A failed full backup may have filled the disk, so the increments get this many intervals before the next attempt.
const FULL_RETRY_INTERVAL_COUNT: u32 = 12;
/// A retired volume that has not handed over after this long counts as a failure.
const CUTOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// An almost empty volume would otherwise get a full backup at every write.
const MIN_REPLACED_INCREMENT_BYTES: u64 = 1 << 20;
/// The numbers that each epoch has for a chain in an empty directory: 15 years of increments every 5 s.
const SEQUENCES_PER_EPOCH: u64 = 100_000_000;

/// Backs up a volume on threads of its own. No call on the volume ever waits for them.
///
/// It holds a clone of the volume until it is stopped or dropped, or the volume is fenced or closed. It logs a failure
/// with `tracing`, counts it, and tries again.
#[derive(Debug)]
pub struct BackupLoop {
    shared: Arc<Shared>,
    stop_sender: Sender<()>,
    thread: Option<JoinHandle<Result<(), BackupError>>>,
}

impl BackupLoop {
    /// Starts with an increment of the chain in the directory, or with a full backup if there is none.
    pub fn start(volume: &Volume, options: BackupOptions) -> Result<Self, BackupError> {
        options.validate()?;
        let volume_id = volume.get_manifest_key().get_verifying_key().volume_id;
        let expected_directory =
            (!options.may_create_directory).then(|| options.directory.join(volume_id.to_string()));
        let shared = Arc::new(Shared::new(options, volume_id));
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(1);
        let worker = Worker {
            volume: volume.clone(),
            shared: Arc::clone(&shared),
            catalog: None,
            interval_count: 0,
            background_thread: None,
            next_full_interval: 0,
            expected_directory,
            newest_name: None,
            has_read_failed: false,
        };
        let thread =
            thread::Builder::new().name("ramvault-backup".into()).spawn(move || worker.run(&stop_receiver));
        Ok(Self { shared, stop_sender, thread: Some(thread.map_err(BackupError::from_thread_failure)?) })
    }

    /// Returns the ages and the counters. It never waits for the disk.
    pub fn get_status(&self) -> BackupStatus {
        self.shared.status.lock().get_status()
    }

    /// Returns the status in the Prometheus text format. Append it to [`Volume::encode_metrics`].
    pub fn encode_metrics(&self) -> String {
        self.get_status().encode_metrics()
    }

    /// Returns whether it has ended by itself, because the volume is fenced or closed.
    pub fn has_ended(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Writes a last increment, which has every write acknowledged before this call, and waits for the threads.
    /// Call it before [`Volume::close`]. Dropping the loop ends it without both.
    ///
    /// If a home does not answer, it publishes the other sectors, and fails with [`BackupError::Incomplete`].
    pub fn stop(mut self) -> Result<(), BackupError> {
        self.stop_sender.send(()).ok();
        let result = self.thread.take().expect("only this method takes the thread").join();
        result.unwrap_or_else(|_| Err(BackupError::System("the backup thread has failed".into())))
    }
}

impl Drop for BackupLoop {
    fn drop(&mut self) {
        self.shared.is_cancelled.store(true, Relaxed);
    }
}

struct Worker {
    volume: Volume,
    shared: Arc<Shared>,
    /// Saves verifying every manifest at each interval.
    catalog: Option<Catalog>,
    interval_count: u32,
    /// Writes a full backup, and applies the retention. It returns whether the next one may start at once.
    background_thread: Option<JoinHandle<bool>>,
    next_full_interval: u32,
    /// The volume's subdirectory, once it has existed.
    expected_directory: Option<PathBuf>,
    /// The newest backup that this thread has published in `expected_directory`.
    newest_name: Option<BackupName>,
    /// Whether the previous interval had an I/O error in the chain.
    has_read_failed: bool,
}

impl Worker {
    fn run(mut self, stop_receiver: &Receiver<()>) -> Result<(), BackupError> {
        let result = self.run_intervals(stop_receiver);
        self.shared.is_cancelled.store(true, Relaxed);
        self.background_thread.map(JoinHandle::join);
        result
    }

    fn run_intervals(&mut self, stop_receiver: &Receiver<()>) -> Result<(), BackupError> {
        let mut cutover_start = None;
        loop {
            let start = Instant::now();
            let result = self.run_interval(true);
            cutover_start =
                result.as_ref().is_err_and(BackupError::is_cutover).then(|| cutover_start.unwrap_or(start));
            let delay = match result {
                Err(_) if cutover_start.is_some_and(|time| time.elapsed() < CUTOVER_TIMEOUT) => {
                    self.shared.options.interval / 10
                }
                Ok(()) => self.shared.options.interval.saturating_sub(start.elapsed()),
                Err(BackupError::Volume(error)) if error.is_fenced() || error == Error::Closed => {
                    return Err(error.into());
                }
                // A predecessor has finished its last backup, or a migration has changed the volume.
                Err(BackupError::Superseded { .. } | BackupError::Migrated) => {
                    self.shared.options.interval / 10
                }
                Err(error) => {
                    self.shared.report_failure(&error);
                    self.shared.options.interval
                }
            };
            match stop_receiver.recv_timeout(delay) {
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Err(BackupError::Cancelled),
                Ok(()) => return self.write_last_backup(),
            }
        }
    }

    fn write_last_backup(&mut self) -> Result<(), BackupError> {
        // An online cutover replaces the volume, and the next attempt starts the new one's chain.
        while let Err(error) = self.run_interval(false) {
            if !matches!(
                error,
                BackupError::Migrated
                    | BackupError::Volume(Error::Overloaded { cause: ramvault::Overload::LifecycleChange })
            ) {
                return Err(error);
            }
        }
        match self.shared.status.lock().get_status().missing_count {
            0 => Ok(()),
            missing_count => Err(BackupError::Incomplete { missing_count }),
        }
    }

    fn run_interval(&mut self, may_start_full: bool) -> Result<(), BackupError> {
        self.interval_count += 1;
        match self.write_next_backup(may_start_full) {
            Err(error) if error.is_disk_full() && self.shared.free_disk_space(self.get_key()) => {
                self.shared.report_failure(&error);
                self.write_next_backup(may_start_full)
            }
            result => result,
        }
    }

    fn get_key(&self) -> ManifestVerifyingKey {
        self.volume.get_manifest_key().get_verifying_key()
    }

    fn write_next_backup(&mut self, may_start_full: bool) -> Result<(), BackupError> {
        let (volume, shared) = (self.volume.clone(), Arc::clone(&self.shared));
        let key = volume.get_manifest_key();
        shared.status.lock().record_volume(key.get_verifying_key().volume_id);
        // It precedes the listing, so that the chain has the last full backup.
        let is_background_idle = self.is_background_idle();
        let (mut catalog, chain) = (self.open_catalog(key.get_verifying_key()))
            .and_then(|mut catalog| {
                self.load_chain(&mut catalog, may_start_full).map(|chain| (catalog, chain))
            })
            .inspect_err(|_| shared.status.lock().record_damage())?;
        // The references of a new chain would skip an unfinished full backup, which may also end the damage.
        if chain.is_none() && !is_background_idle {
            self.join_background_thread();
            return self.write_next_backup(may_start_full);
        }

        let snapshot_time = Instant::now();
        // A silent home must delay only its own sectors.
        let snapshot = block_on(volume.snapshot_partial())?;
        let export = Export::start_next(snapshot, key, &mut catalog, chain.as_ref(), &shared.options)?;
        let backup = shared.write_backup(export, snapshot_time)?;
        (self.expected_directory, self.newest_name) =
            (Some(catalog.directory.clone()), Some(backup.manifest.get_name()));
        catalog.is_directory_present = true;

        if may_start_full && is_background_idle {
            match chain {
                Some(chain) if self.is_full_due(&chain, &backup) => {
                    // This thread takes the snapshot, so that it precedes the next increment's.
                    let snapshot_time = Instant::now();
                    let export = Export::from_snapshot(
                        block_on(volume.snapshot_partial())?,
                        key,
                        &catalog,
                        Position::FullAfter(&backup),
                        &[],
                        &shared.options,
                    )?;
                    self.start_background_thread(Some((export, snapshot_time)), &catalog)?;
                }
                // A predecessor may have ended between its full backup and the retention.
                _ if chain.is_none() || self.interval_count == 1 => {
                    self.start_background_thread(None, &catalog)?
                }
                _ => {}
            }
        }
        self.catalog = Some(catalog);
        Ok(())
    }

    fn open_catalog(&mut self, key: ManifestVerifyingKey) -> Result<Catalog, BackupError> {
        let is_current = |catalog: &Catalog| {
            catalog.get_key() == key && !self.interval_count.is_multiple_of(VERIFICATION_INTERVAL_COUNT)
        };
        let mut catalog = match self.catalog.take().filter(is_current) {
            Some(mut catalog) => catalog.refresh_names().map(|()| catalog)?,
            None => Catalog::open(&self.shared.options.directory, key)?,
        };
        self.check_directory(&catalog)?;
        catalog.import_source = self.volume.get_import_source();
        if self.shared.options.has_predecessor {
            catalog.first_sequence = u64::from(self.volume.epoch()) * SEQUENCES_PER_EPOCH + 1;
        }
        delete_abandoned_directories(&catalog.directory, self.volume.epoch())
            .unwrap_or_else(|error| self.shared.report_failure(&error));
        Ok(catalog)
    }

    /// A new directory would be below the mount point of an unmounted disk, where no restore looks.
    fn check_directory(&mut self, catalog: &Catalog) -> Result<(), BackupError> {
        if let Some(directory) = self.expected_directory.clone() {
            // After a migration, the previous volume's subdirectory shows that the disk is there.
            let is_same_volume = directory == catalog.directory;
            if !catalog.is_directory_present && (is_same_volume || !directory.is_dir()) {
                return Err(BackupError::VanishedDirectory { directory });
            }
            let newest_name = self.newest_name.take().filter(|_| is_same_volume);
            match newest_name.filter(|name| catalog.list_names().last() < Some(name)) {
                Some(name) => self.shared.report_failure(&catalog.refuse_backup(name, Defect::Missing)),
                None => self.newest_name = newest_name,
            }
        }
        if catalog.is_directory_present {
            self.expected_directory = Some(catalog.directory.clone());
        }
        Ok(())
    }

    /// Returns `None` if a new chain must start. One I/O error only delays the backup, if `may_wait` is set.
    fn load_chain(&mut self, catalog: &mut Catalog, may_wait: bool) -> Result<Option<Chain>, BackupError> {
        let shared = &self.shared;
        catalog.check_recipients(&shared.options.recipients)?;
        let result = load_continuable_chain(catalog, &shared.options);
        let had_read_failed =
            std::mem::replace(&mut self.has_read_failed, matches!(result, Err(BackupError::Io { .. })));
        let chain = match result {
            Err(error @ BackupError::Io { .. }) if may_wait && !had_read_failed => return Err(error),
            Err(error @ (BackupError::Refused { .. } | BackupError::Io { .. })) => {
                shared.report_failure(&error);
                None
            }
            // A first chain, or one for new recipients, is no failure.
            Err(error) if self.newest_name.is_some() => {
                shared.report_failure(&error);
                None
            }
            result => result.ok(),
        };
        let intact_chain = chain.as_ref().filter(|chain| !shared.has_altered_part(chain));
        shared.status.lock().record_chain(intact_chain);
        Ok(chain)
    }

    fn is_background_idle(&mut self) -> bool {
        if self.background_thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.join_background_thread();
        }
        self.background_thread.is_none()
    }

    fn join_background_thread(&mut self) {
        if let Some(thread) = self.background_thread.take() {
            let delay = if thread.join().unwrap_or(false) { 0 } else { FULL_RETRY_INTERVAL_COUNT };
            self.next_full_interval = self.interval_count + delay;
        }
    }

    /// The size rule bounds what a restore reads to twice the volume, and so the disk space.
    fn is_full_due(&self, chain: &Chain, increment: &Backup) -> bool {
        let (options, full) = (&self.shared.options, &chain.get_full().manifest);
        let increment_bytes: u64 =
            chain.list_increments().iter().map(|backup| backup.manifest.get_bytes()).sum();
        // The next increment is likely as large as `increment`, which `chain` lacks.
        let expected_bytes = increment_bytes + 2 * increment.manifest.get_bytes();
        // The count also covers a clock that was set back.
        let age = Duration::from_millis(increment.manifest.unix_time_ms.saturating_sub(full.unix_time_ms))
            .max(options.interval.saturating_mul(chain.list_increments().len() as u32));
        self.interval_count >= self.next_full_interval
            && (age >= options.full_interval
                || full.get_age() == Duration::MAX
                || self.shared.has_altered_part(chain)
                || expected_bytes >= full.get_bytes().max(MIN_REPLACED_INCREMENT_BYTES))
    }

    fn start_background_thread(
        &mut self,
        full: Option<(Export, Instant)>,
        catalog: &Catalog,
    ) -> Result<(), BackupError> {
        let (shared, key) = (Arc::clone(&self.shared), catalog.get_key());
        let run_thread = move || shared.write_full_and_apply_retention(full, key);
        let thread = thread::Builder::new().name("ramvault-backup".into()).spawn(run_thread);
        self.background_thread = Some(thread.map_err(BackupError::from_thread_failure)?);
        Ok(())
    }
}
