//! Atomic, owner-only files that carry a format version.

mod write_timeout;

use std::fs::{DirBuilder, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use write_timeout::run_write;
pub(crate) use write_timeout::{WriteTimeout, enable_write_timeout};

/// The format of every file that this crate reads or writes.
pub const FORMAT_VERSION: u32 = 1;
/// Optional, because earlier releases neither write nor read it.
const CHECKSUM_KEY: &str = "checksum";
const MAX_SHARED_FILE_BYTES: u64 = 8192;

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

fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Replaces `path` so that a crash leaves either the old content or the new.
pub(crate) fn write_atomically(path: &Path, content: &[u8], mode: u32) -> Result<()> {
    let (owned_path, content) = (path.to_owned(), zeroize::Zeroizing::new(content.to_owned()));
    run_write(get_parent_directory(path), move || replace_file(&owned_path, &content, mode))
}

fn replace_file(path: &Path, content: &[u8], mode: u32) -> Result<()> {
    let directory = get_parent_directory(path);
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

/// For state without secrets in which a flipped bit must not pass as another value.
pub(crate) fn save_json_with_checksum(path: &Path, content: &impl Serialize, mode: u32) -> Result<()> {
    let mut value = serde_json::to_value(Versioned { format_version: FORMAT_VERSION, content })?;
    let mut text = encode_canonically(&mut value);
    drop(value);
    let checksum = compute_checksum(&text);
    // After the object's opening brace. It has at least `format_version`.
    text.insert_str(1, &format!(r#""{CHECKSUM_KEY}":"{checksum}","#));
    text.push('\n');
    write_atomically(path, text.as_bytes(), mode)
}

/// Depends on neither whitespace nor the order of keys.
fn encode_canonically(value: &mut Value) -> String {
    value.sort_all_objects();
    serde_json::to_string(value).expect("a JSON value serializes")
}

fn compute_checksum(canonical_text: &str) -> String {
    hex::encode(ramvault_codec::compute_digest(canonical_text.as_bytes()))
}

fn verify_checksum(bytes: &[u8]) -> Result<()> {
    let mut value: Value = serde_json::from_slice(bytes)?;
    let expected = value.as_object_mut().and_then(|fields| fields.remove(CHECKSUM_KEY));
    ensure!(
        expected.is_none_or(|expected| expected == compute_checksum(&encode_canonically(&mut value))),
        "the file is damaged: its content does not match its checksum"
    );
    Ok(())
}

pub(crate) fn load_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let load_file = || decode_json(&std::fs::read(path)?);
    load_file().with_context(|| format!("cannot read {}", path.display()))
}

fn decode_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes);
    serde_json::from_slice::<FormatHeader>(bytes)?.validate()?;
    verify_checksum(bytes)?;
    Ok(serde_json::from_slice(bytes)?)
}

/// Like [`find_json`], for a small file in a directory that every user can write. It follows no link, and blocks on
/// no FIFO or lease. Also returns the file's uid.
pub(crate) fn find_shared_json<T: DeserializeOwned>(path: &Path) -> Result<Option<(T, u32)>> {
    let file = match File::options().read(true).custom_flags(libc::O_NONBLOCK | libc::O_NOFOLLOW).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let (uid, mut bytes) = (file.metadata()?.uid(), Vec::new());
    file.take(MAX_SHARED_FILE_BYTES).read_to_end(&mut bytes)?;
    Ok(Some((decode_json(&bytes)?, uid)))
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
    let owned_path = path.to_owned();
    run_write(get_parent_directory(path), move || remove_entry(&owned_path))
}

fn remove_entry(path: &Path) -> Result<()> {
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
    fn a_checksum_detects_every_flipped_bit_and_ignores_formatting() {
        let directory = tempfile::tempdir().unwrap();
        let (path, expected) = (directory.path().join("sample.json"), Sample { count: 3 });
        save_json_with_checksum(&path, &expected, 0o600).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        for bit_index in 0..text.len() * 8 {
            let mut bytes = text.clone().into_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            std::fs::write(&path, bytes).unwrap();
            assert!(load_json::<Sample>(&path).ok().is_none_or(|sample| sample == expected), "{bit_index}");
        }
        std::fs::write(&path, format!("\u{feff}{}", text.replace(',', ",\r\n\r\n "))).unwrap();
        assert_eq!(load_json::<Sample>(&path).unwrap(), expected);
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
