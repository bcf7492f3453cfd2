//! What the threads of a backup loop share, and the steps that either can run.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use ramvault::{ManifestVerifyingKey, VolumeId};

use crate::export::Export;
use crate::status::StatusTracker;
use crate::{Backup, BackupError, BackupName, BackupOptions, Catalog, Chain, Defect};

#[derive(Debug)]
pub(crate) struct Shared {
    pub options: BackupOptions,
    pub status: Mutex<StatusTracker>,
    pub is_cancelled: AtomicBool,
    /// The last part whose hash the retention found wrong. Loading a chain checks only sizes.
    altered_path: Mutex<Option<PathBuf>>,
    /// The full backup before which `free_disk_space` has nothing more to delete. Each retention holds this lock.
    reclaimed_name: Mutex<Option<BackupName>>,
}

impl Shared {
    pub fn new(options: BackupOptions, volume_id: VolumeId) -> Self {
        Self {
            options,
            status: Mutex::new(StatusTracker::new(volume_id)),
            is_cancelled: false.into(),
            altered_path: Mutex::default(),
            reclaimed_name: Mutex::default(),
        }
    }

    pub fn write_backup(&self, export: Export, snapshot_time: Instant) -> Result<Backup, BackupError> {
        let check_cancellation =
            |_| if self.is_cancelled.load(Relaxed) { Err(BackupError::Cancelled) } else { Ok(()) };
        export
            .write_backup(check_cancellation)
            .inspect(|backup| self.status.lock().record_backup(backup, snapshot_time))
    }

    pub fn report_failure(&self, error: &BackupError) {
        if !matches!(error, BackupError::Cancelled) {
            self.status.lock().record_failure(error);
            tracing::warn!("backup: {error}");
        }
    }

    pub fn has_altered_part(&self, chain: &Chain) -> bool {
        let altered_path = self.altered_path.lock();
        let directory = altered_path.as_ref().and_then(|path| path.parent());
        chain.list_backups().iter().any(|backup| Some(&*backup.path) == directory)
    }

    /// Returns whether the next full backup may start at once.
    pub fn write_full_and_apply_retention(
        &self,
        full: Option<(Export, Instant)>,
        key: ManifestVerifyingKey,
    ) -> bool {
        if let Some(Err(error)) = full.map(|(export, snapshot_time)| self.write_backup(export, snapshot_time))
        {
            if !error.is_cutover() {
                self.report_failure(&error);
            }
            return error.is_disk_full() && self.free_disk_space(key);
        }
        let _lock = self.reclaimed_name.lock();
        self.apply_retention(key, self.options.kept_full_count)
    }

    /// Applies the retention with one kept full backup, because the next backup matters more than an older chain.
    /// Returns whether it has deleted any.
    pub fn free_disk_space(&self, key: ManifestVerifyingKey) -> bool {
        let mut reclaimed_name = self.reclaimed_name.lock();
        let list_names = || Catalog::open(&self.options.directory, key).map(|catalog| catalog.list_names());
        let names = list_names().unwrap_or_default();
        let newest_full_name = names.iter().copied().rfind(|name| name.is_full);
        if newest_full_name == *reclaimed_name {
            return false;
        }
        if self.apply_retention(key, NonZeroUsize::MIN) {
            *reclaimed_name = newest_full_name;
        }
        list_names().is_ok_and(|remaining| names.iter().any(|name| remaining.binary_search(name).is_err()))
    }

    /// Returns whether it has succeeded.
    fn apply_retention(&self, key: ManifestVerifyingKey, kept_full_count: NonZeroUsize) -> bool {
        let result = Catalog::open(&self.options.directory, key)
            .and_then(|catalog| catalog.apply_retention(kept_full_count, &self.is_cancelled));
        if let Err(BackupError::Refused { path, defect: Defect::WrongDigest, .. }) = &result {
            *self.altered_path.lock() = Some(path.clone());
        }
        result.inspect_err(|error| self.report_failure(error)).is_ok()
    }
}
