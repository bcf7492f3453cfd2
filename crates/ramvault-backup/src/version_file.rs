//! The file `version-EPOCH.COUNTER` in each backup.
//!
//! Two directories can each have a backup of one name. A copy of both that never replaces a file keeps only the first
//! manifest, but both of these files. They are not signed, and can only cause a refusal.

use std::fs;
use std::path::Path;

use ramvault::Version;

use crate::catalog::list_entries;
use crate::{BackupError, Catalog, Chain, Defect};

const PREFIX: &str = "version-";

pub(crate) fn write_version_file(directory: &Path, version: Version) -> Result<(), BackupError> {
    let path = directory.join(format!("{PREFIX}{}.{}", version.epoch, version.counter));
    fs::write(&path, format!("{version}\n")).map_err(BackupError::from_io(&path))
}

fn parse_version(file_name: &str) -> Option<Version> {
    let (epoch, counter) = file_name.strip_prefix(PREFIX)?.split_once('.')?;
    Some(Version { epoch: epoch.parse().ok()?, counter: counter.parse().ok()? })
}

impl Catalog {
    /// Fails if the directory shows that a backup later than `chain` existed.
    pub(crate) fn check_version_files(&self, chain: &Chain) -> Result<(), BackupError> {
        let list_versions = |name: crate::BackupName| {
            let file_names = list_entries(&self.directory.join(name.to_string())).unwrap_or_default();
            file_names.into_iter().filter_map(move |file_name| Some((parse_version(&file_name)?, name)))
        };
        let newest = &chain.get_newest().manifest;
        match self.list_names().into_iter().flat_map(list_versions).max() {
            Some((version, name)) if version > newest.version => Err(BackupError::Refused {
                path: self.directory.join(name.to_string()),
                sequence: None,
                defect: Defect::Shadowed { version, last_sequence: newest.sequence },
            }),
            _ => Ok(()),
        }
    }
}
