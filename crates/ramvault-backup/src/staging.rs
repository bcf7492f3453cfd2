//! Directories that are not backups: one being written, or one being deleted.
//!
//! A backup appears and disappears by one rename, so a crash leaves nothing that passes for one.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use tempfile::TempDir;

use crate::BackupError;
use crate::catalog::list_entries;

const STAGING_PREFIX: &str = ".partial-";

/// Durably creates `directory` and its missing ancestors.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_directories = Vec::from_iter(directory.ancestors().take_while(|path| !path.exists()));
    DirBuilder::new().recursive(true).mode(0o750).create(&directory)?;
    missing_directories.iter().filter_map(|path| path.parent()).try_for_each(sync_directory)
}

/// Creates a subdirectory of `directory` that the signer of `epoch` owns. Dropping the result deletes it.
pub(crate) fn create_staging_directory(directory: &Path, epoch: u32) -> Result<TempDir, BackupError> {
    tempfile::Builder::new()
        .prefix(&format!("{STAGING_PREFIX}{epoch}-"))
        .tempdir_in(directory)
        .map_err(BackupError::from_io(directory))
}

/// Durably renames `staging`, whose files are durable, to `path`.
///
/// A rename never replaces a directory that has files. So of two signers that continue one chain, only one succeeds.
pub(crate) fn publish_directory(mut staging: TempDir, path: &Path) -> Result<(), BackupError> {
    match sync_directory(staging.path()).and_then(|()| fs::rename(staging.path(), path)) {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::DirectoryNotEmpty | io::ErrorKind::AlreadyExists) =>
        {
            return Err(BackupError::Superseded { path: path.to_owned() });
        }
        result => result.map_err(BackupError::from_io(path))?,
    }
    staging.disable_cleanup(true);
    path.parent().map_or(Ok(()), sync_directory).map_err(BackupError::from_io(path))
}

/// Deletes the entry `name` of `directory`, if it exists. The rename keeps its owner from publishing a remainder.
///
/// It needs no free space.
pub(crate) fn delete_entry(directory: &Path, name: &str) -> Result<(), BackupError> {
    // Epoch 0 makes every later signer finish the deletion.
    let (path, trash_path) = (
        directory.join(name),
        directory
            .join(format!("{STAGING_PREFIX}0-{}", name.trim_start_matches(&format!("{STAGING_PREFIX}0-")))),
    );
    let result =
        fs::rename(&path, &trash_path).and_then(|()| match fs::symlink_metadata(&trash_path)?.is_dir() {
            true => fs::remove_dir_all(&trash_path),
            false => fs::remove_file(&trash_path),
        });
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(BackupError::from_io(&path)),
    }
}

/// Deletes what the signers before `epoch` left unfinished.
pub(crate) fn delete_abandoned_directories(directory: &Path, epoch: u32) -> Result<(), BackupError> {
    let parse_epoch = |name: &str| name.strip_prefix(STAGING_PREFIX)?.split_once('-')?.0.parse::<u32>().ok();
    (list_entries(directory).unwrap_or_default().iter())
        .filter(|name| parse_epoch(name).is_some_and(|owner_epoch| owner_epoch < epoch))
        .try_for_each(|name| delete_entry(directory, name))
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
