//! Backs up a running signer's volume: an increment at each interval, and full backups beside the increments.
//!
//! All state that outlives one interval is in the directory, so a restarted signer or a standby continues the chain.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use parking_lot::Mutex;
use ramvault::{Error, Volume};

use crate::export::{Export, load_continuable_chain};
use crate::staging::delete_abandoned_directories;
use crate::status::StatusTracker;
use crate::{Backup, BackupError, BackupOptions, BackupStatus, Catalog, Chain, Position};

/// How soon the loop notices that a file of an earlier backup is gone, in intervals.
const VERIFICATION_INTERVAL_COUNT: u32 = 12;
/// A failed full backup may have filled the disk, so the increments get this many intervals before the next attempt.
const FULL_RETRY_INTERVAL_COUNT: u32 = 12;
/// A retired volume that has not handed over after this long counts as a failure.
const CUTOVER_TIMEOUT: Duration = Duration::from_secs(60);
/// Smaller increments restore in a moment, however small the full backup is.
const MIN_REPLACED_INCREMENT_BYTES: u64 = 256 << 20;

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

#[derive(Debug)]
struct Shared {
    options: BackupOptions,
    status: Mutex<StatusTracker>,
    is_cancelled: AtomicBool,
}

impl BackupLoop {
    /// Starts with an increment of the chain in the directory, or with a full backup if there is none.
    pub fn start(volume: &Volume, options: BackupOptions) -> Result<Self, BackupError> {
        options.validate()?;
        let shared = Arc::new(Shared {
            options,
            status: Mutex::new(StatusTracker::new()),
            is_cancelled: false.into(),
        });
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(1);
        let worker = Worker {
            volume: volume.clone(),
            shared: Arc::clone(&shared),
            catalog: None,
            interval_count: 0,
            background_thread: None,
            next_full_interval: 0,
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

impl Shared {
    fn write_backup(&self, export: Export, snapshot_time: Instant) -> Result<Backup, BackupError> {
        let check_cancellation =
            |_| if self.is_cancelled.load(Relaxed) { Err(BackupError::Cancelled) } else { Ok(()) };
        export
            .write_backup(check_cancellation)
            .inspect(|backup| self.status.lock().record_backup(backup, snapshot_time))
    }

    fn report_failure(&self, error: &BackupError) {
        if !matches!(error, BackupError::Cancelled) {
            self.status.lock().record_failure(error);
            tracing::warn!("backup: {error}");
        }
    }
}

struct Worker {
    volume: Volume,
    shared: Arc<Shared>,
    /// Saves verifying every manifest at each interval.
    catalog: Option<Catalog>,
    interval_count: u32,
    /// Writes a full backup, and applies the retention. It returns whether that succeeded.
    background_thread: Option<JoinHandle<bool>>,
    next_full_interval: u32,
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
                Ok(()) => return self.run_interval(false),
            }
        }
    }

    fn run_interval(&mut self, may_start_full: bool) -> Result<(), BackupError> {
        let (volume, shared) = (self.volume.clone(), Arc::clone(&self.shared));
        let key = volume.get_manifest_key();
        self.interval_count += 1;
        let is_current = |catalog: &Catalog| {
            catalog.get_key() == key.get_verifying_key()
                && !self.interval_count.is_multiple_of(VERIFICATION_INTERVAL_COUNT)
        };
        let mut catalog = match self.catalog.take().filter(is_current) {
            Some(mut catalog) => catalog.refresh_names().map(|()| catalog)?,
            None => Catalog::open(&shared.options.directory, key.get_verifying_key())?,
        };
        delete_abandoned_directories(&catalog.directory, volume.epoch())
            .unwrap_or_else(|error| shared.report_failure(&error));
        let chain = self.load_chain(&mut catalog);

        let snapshot_time = Instant::now();
        let export = Export::start_next(&volume, key, &mut catalog, chain.as_ref(), &shared.options)?;
        let backup = shared.write_backup(export, snapshot_time)?;

        if may_start_full && self.is_background_idle() {
            match chain {
                Some(chain) if self.is_full_due(&chain, &backup) => {
                    // This thread takes the snapshot, so that it precedes the next increment's.
                    let snapshot_time = Instant::now();
                    let export = Export::start(
                        &volume,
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

    fn load_chain(&self, catalog: &mut Catalog) -> Option<Chain> {
        let was_restorable = self.shared.status.lock().get_status().is_restorable;
        let result = load_continuable_chain(catalog, &self.shared.options);
        match &result {
            Err(error @ (BackupError::Refused { .. } | BackupError::Io { .. })) => {
                self.shared.report_failure(error)
            }
            // After a migration, the new volume has no backup yet.
            Err(error) if was_restorable && catalog.directory.exists() => self.shared.report_failure(error),
            _ => {}
        }
        self.shared.status.lock().record_chain(result.as_ref().ok());
        result.ok()
    }

    fn is_background_idle(&mut self) -> bool {
        if let Some(thread) = self.background_thread.take_if(|thread| thread.is_finished()) {
            // The chain that this interval has read may lack the new full backup.
            let delay = if thread.join().unwrap_or(false) { 1 } else { FULL_RETRY_INTERVAL_COUNT };
            self.next_full_interval = self.interval_count + delay;
        }
        self.background_thread.is_none()
    }

    /// The size rule bounds what a restore reads to twice the volume.
    fn is_full_due(&self, chain: &Chain, increment: &Backup) -> bool {
        let (options, full) = (&self.shared.options, &chain.get_full().manifest);
        let increment_bytes: u64 =
            chain.list_increments().iter().map(|backup| backup.manifest.get_bytes()).sum();
        // The count also covers a clock that was set back.
        let age = Duration::from_millis(increment.manifest.unix_time_ms.saturating_sub(full.unix_time_ms))
            .max(options.interval.saturating_mul(chain.list_increments().len() as u32));
        self.interval_count >= self.next_full_interval
            && (age >= options.full_interval
                || increment_bytes >= full.get_bytes().max(MIN_REPLACED_INCREMENT_BYTES))
    }

    fn start_background_thread(
        &mut self,
        full: Option<(Export, Instant)>,
        catalog: &Catalog,
    ) -> Result<(), BackupError> {
        let (shared, key) = (Arc::clone(&self.shared), catalog.get_key());
        let run_thread = move || {
            (full.map(|(export, snapshot_time)| shared.write_backup(export, snapshot_time)).transpose())
                .and_then(|_| Catalog::open(&shared.options.directory, key))
                .and_then(|catalog| catalog.delete_old_backups(shared.options.kept_full_count))
                .inspect_err(|error| {
                    if !error.is_cutover() {
                        shared.report_failure(error)
                    }
                })
                .is_ok()
        };
        let thread = thread::Builder::new().name("ramvault-backup".into()).spawn(run_thread);
        self.background_thread = Some(thread.map_err(BackupError::from_thread_failure)?);
        Ok(())
    }
}
