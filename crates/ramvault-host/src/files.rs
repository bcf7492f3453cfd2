//! Atomic, owner-only files that carry a format version.

use std::fs::{DirBuilder, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The format of every file that this crate reads or writes.
pub const FORMAT_VERSION: u32 = 1;

#[derive(Serialize)]
struct Versioned<'a, T> {
    format_version: u32,
    #[serde(flatten)]
    content: &'a T,
}

#[derive(Deserialize)]
pub(crate) struct FormatHeader {
    format_version: u32,
}

impl FormatHeader {
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            self.format_version == FORMAT_VERSION,
            "format_version is {}, but this build supports only {FORMAT_VERSION}",
            self.format_version
        );
        Ok(())
    }
}

/// Creates `path` and its missing parents with mode 0700.
pub(crate) fn create_private_directory(path: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.with_context(|| format!("cannot create directory {}", path.display()))
}

/// Replaces `path` so that a crash leaves either the old content or the new.
pub(crate) fn write_atomically(path: &Path, content: &[u8], mode: u32) -> Result<()> {
    let directory = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
    create_private_directory(directory)?;
    let write_file = || -> std::io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(content)?;
        file.as_file().set_permissions(PermissionsExt::from_mode(mode))?;
        file.as_file().sync_all()?;
        file.into_temp_path().persist(path)?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn save_json(path: &Path, content: &impl Serialize, mode: u32) -> Result<()> {
    let mut bytes = serde_json::to_vec(&Versioned { format_version: FORMAT_VERSION, content })?;
    bytes.push(b'\n');
    write_atomically(path, &bytes, mode)
}

pub(crate) fn load_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let load_file = || -> Result<T> {
        let bytes = std::fs::read(path)?;
        serde_json::from_slice::<FormatHeader>(&bytes)?.validate()?;
        Ok(serde_json::from_slice(&bytes)?)
    };
    load_file().with_context(|| format!("cannot read {}", path.display()))
}

/// Returns `None` if `path` does not exist.
pub(crate) fn find_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    match load_json(path) {
        Err(error)
            if error
                .downcast_ref::<std::io::Error>()
                .is_some_and(|error| error.kind() == ErrorKind::NotFound) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Removes a file or a directory tree. A missing `path` is not an error.
pub(crate) fn remove_path(path: &Path) -> Result<()> {
    let result = if path.is_dir() { std::fs::remove_dir_all(path) } else { std::fs::remove_file(path) };
    match result {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            Err(error).with_context(|| format!("cannot remove {}", path.display()))
        }
        _ => Ok(()),
    }
}

/// Takes an exclusive lock that lasts until the file is dropped. Returns `None` if it is held.
pub(crate) fn try_lock_file(path: &Path) -> Result<Option<File>> {
    let file = File::options()
        .append(true)
        .create(true)
        .open(path)
        .with_context(|| format!("cannot create {}", path.display()))?;
    try_lock(file, path)
}

/// Like [`try_lock_file`], for a directory that exists. It needs no disk space.
pub(crate) fn try_lock_directory(path: &Path) -> Result<Option<File>> {
    try_lock(File::open(path).with_context(|| format!("cannot open {}", path.display()))?, path)
}

fn try_lock(file: File, path: &Path) -> Result<Option<File>> {
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(std::fs::TryLockError::WouldBlock) => Ok(None),
        Err(std::fs::TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", path.display()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Sample {
        count: u32,
    }

    #[test]
    fn a_file_from_a_newer_format_is_refused_by_version() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("sample.json");
        save_json(&path, &Sample { count: 3 }, 0o600).unwrap();
        assert_eq!(load_json::<Sample>(&path).unwrap(), Sample { count: 3 });

        std::fs::write(&path, r#"{"format_version": 2, "count": "three"}"#).unwrap();
        let message = format!("{:#}", load_json::<Sample>(&path).unwrap_err());
        assert!(message.contains("format_version is 2"), "{message}");
    }
}
