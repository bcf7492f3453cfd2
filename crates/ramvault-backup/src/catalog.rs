//! The backups of one volume in a directory, and the chain among them that a restore uses.
//!
//! The host controls the directory. A name only selects what to verify: every decision rests on signed manifests.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ramvault::{ManifestVerifyingKey, VolumeId};
use ramvault_codec::compute_digest;

use crate::manifest::{MAX_MANIFEST_BYTES, check_size};
use crate::part::{MAX_PART_FILE_BYTES, get_part_name};
use crate::{BackupError, BackupName, Defect, Digest, Manifest};

pub(crate) const MANIFEST_NAME: &str = "manifest";
/// A cancelled verification still reads this much, so that the retention of a small volume finishes at a stop.
const MIN_VERIFIED_BYTES: usize = 256 << 20;

/// A backup whose manifest is verified, and whose parts had the right sizes.
#[derive(Debug)]
pub struct Backup {
    /// Its directory.
    pub path: PathBuf,
    /// What the signer asserts about it.
    pub manifest: Manifest,
    pub(crate) manifest_digest: Digest,
}

impl Backup {
    fn load(path: PathBuf, name: BackupName, key: &ManifestVerifyingKey) -> Result<Self, BackupError> {
        let manifest_path = path.join(MANIFEST_NAME);
        let refuse = |defect| BackupError::Refused {
            path: manifest_path.clone(),
            sequence: Some(name.sequence),
            defect,
        };
        read_file_size(&manifest_path)?.ok_or(Defect::Missing).map_err(refuse)?;
        let mut bytes = Vec::new();
        File::open(&manifest_path)
            .and_then(|file| file.take(MAX_MANIFEST_BYTES).read_to_end(&mut bytes))
            .map_err(BackupError::from_io(&manifest_path))?;
        let manifest = Manifest::decode(&bytes, key).map_err(refuse)?;
        if manifest.get_name() != name {
            return Err(refuse(Defect::Reordered { actual_name: manifest.get_name().to_string() }));
        }
        let backup = Self { path, manifest, manifest_digest: compute_digest(&bytes) };
        (0..backup.manifest.parts.len()).try_for_each(|index| backup.check_part_size(index).map(drop))?;
        Ok(backup)
    }

    /// Returns the part's path.
    pub(crate) fn check_part_size(&self, index: usize) -> Result<PathBuf, BackupError> {
        let (path, expected_bytes) = (self.path.join(get_part_name(index)), self.manifest.parts[index].bytes);
        let result = match read_file_size(&path)? {
            _ if expected_bytes > MAX_PART_FILE_BYTES => Err(Defect::Malformed("it is too large".into())),
            Some(actual_bytes) => check_size(expected_bytes, actual_bytes),
            None => Err(Defect::Missing),
        };
        result.map(|()| path).map_err(|defect| self.refuse_part(index, defect))
    }

    pub(crate) fn refuse_part(&self, index: usize, defect: Defect) -> BackupError {
        let (path, sequence) = (self.path.join(get_part_name(index)), Some(self.manifest.sequence));
        BackupError::Refused { path, sequence, defect }
    }

    /// Returns the `parent` of the next increment. A full backup that was written beside the increments finishes after
    /// the next one, so that one names the increment that both follow.
    pub(crate) fn get_link(&self) -> Digest {
        self.manifest.parent.filter(|_| self.manifest.since.is_none()).unwrap_or(self.manifest_digest)
    }

    /// Whether this increment has every write between `previous` and its own version.
    fn continues(&self, previous: &Self) -> bool {
        let (manifest, previous_version) = (&self.manifest, previous.manifest.version);
        manifest.parent == Some(previous.get_link())
            && manifest
                .since
                .is_some_and(|since| since <= previous_version && previous_version <= manifest.version)
            && manifest.capacity == previous.manifest.capacity
    }
}

/// Returns `None` unless `path` is a regular file. Opening a pipe would block.
pub(crate) fn read_file_size(path: &Path) -> Result<Option<u64>, BackupError> {
    match fs::metadata(path) {
        Ok(metadata) => Ok(metadata.is_file().then_some(metadata.len())),
        Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(None)
        }
        Err(error) => Err(BackupError::from_io(path)(error)),
    }
}

/// A full backup and every increment since, oldest first.
#[derive(Clone, Debug)]
pub struct Chain(Vec<Arc<Backup>>);

impl Chain {
    /// Returns the full backup.
    pub fn get_full(&self) -> &Arc<Backup> {
        &self.0[0]
    }

    /// Returns the increments, oldest first.
    pub fn list_increments(&self) -> &[Arc<Backup>] {
        &self.0[1..]
    }

    /// Returns the backup whose state a restore gives.
    pub fn get_newest(&self) -> &Arc<Backup> {
        self.0.last().expect("a chain has its full backup")
    }

    /// Compares every part with its hash in the manifest, which needs no identity.
    pub(crate) fn verify_digests(&self, is_cancelled: &AtomicBool) -> Result<(), BackupError> {
        let (mut buffer, mut verified_bytes) = (Vec::new(), 0);
        for backup in &self.0 {
            for index in 0..backup.manifest.parts.len() {
                if verified_bytes >= MIN_VERIFIED_BYTES && is_cancelled.load(Relaxed) {
                    return Err(BackupError::Cancelled);
                }
                backup.read_ciphertext(index, &mut buffer)?;
                verified_bytes += buffer.len();
            }
        }
        Ok(())
    }

    /// Returns all its backups, oldest first.
    pub fn list_backups(&self) -> &[Arc<Backup>] {
        &self.0
    }
}

/// The backups of one volume. It verifies each on first use.
#[derive(Clone, Debug)]
pub struct Catalog {
    pub(crate) directory: PathBuf,
    /// Whether `directory` existed at the last listing.
    pub(crate) is_directory_present: bool,
    /// The number of the first backup in an empty directory.
    pub(crate) first_sequence: u64,
    /// Identifies the volume that this one was migrated or restored from.
    pub(crate) import_source: Option<VolumeId>,
    key: ManifestVerifyingKey,
    names: BTreeSet<BackupName>,
    verified_backups: BTreeMap<BackupName, Arc<Backup>>,
}

impl Catalog {
    /// Lists the backups of the volume in `root`, which has a subdirectory for each volume.
    pub fn open(root: &Path, key: ManifestVerifyingKey) -> Result<Self, BackupError> {
        Self::open_directory(root.join(key.volume_id.to_string()), key)
    }

    /// Like [`open`](Self::open), but `path` must exist, and may be the volume's subdirectory itself.
    pub fn find(path: &Path, key: ManifestVerifyingKey) -> Result<Self, BackupError> {
        let entries = list_entries(path).map_err(BackupError::from_io(path))?;
        let expected = key.volume_id.to_string();
        if entries.contains(&expected) {
            return Self::open(path, key);
        }
        let is_volume_id =
            |name: &String| name.len() == expected.len() && name.bytes().all(|byte| byte.is_ascii_hexdigit());
        let other_volumes = Vec::from_iter(entries.into_iter().filter(is_volume_id));
        if !other_volumes.is_empty() {
            let defect = Defect::Foreign { expected, actual: other_volumes.join(" and ") };
            return Err(BackupError::Refused { path: path.to_owned(), sequence: None, defect });
        }
        Self::open_directory(path.to_owned(), key)
    }

    fn open_directory(directory: PathBuf, key: ManifestVerifyingKey) -> Result<Self, BackupError> {
        let mut catalog = Self {
            directory,
            is_directory_present: false,
            first_sequence: 1,
            import_source: None,
            key,
            names: BTreeSet::new(),
            verified_backups: BTreeMap::new(),
        };
        catalog.refresh_names().map(|()| catalog)
    }

    pub(crate) fn get_key(&self) -> ManifestVerifyingKey {
        self.key
    }

    /// Lists the directory again. It verifies no backup again.
    pub(crate) fn refresh_names(&mut self) -> Result<(), BackupError> {
        let entries = match list_entries(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result.map_err(BackupError::from_io(&self.directory))?),
        };
        self.is_directory_present = entries.is_some();
        self.names = entries.iter().flatten().filter_map(|entry| BackupName::parse(entry)).collect();
        self.verified_backups.retain(|name, _| self.names.contains(name));
        Ok(())
    }

    /// Lists the directory again, and verifies each backup again on its next use.
    pub(crate) fn discard_verifications(&mut self) -> Result<(), BackupError> {
        self.verified_backups.clear();
        self.refresh_names()
    }

    /// Ignores every backup after number `sequence`.
    pub fn truncate(&mut self, sequence: u64) {
        self.names.retain(|name| name.sequence <= sequence);
    }

    /// Returns the names, oldest first.
    pub fn list_names(&self) -> Vec<BackupName> {
        self.names.iter().copied().collect()
    }

    /// Returns the names before `name`, oldest first.
    pub(crate) fn iter_names_before(&self, name: BackupName) -> impl DoubleEndedIterator<Item = BackupName> {
        self.names.range(..name).copied()
    }

    /// Adds a backup that was published after the listing.
    pub(crate) fn add_name(&mut self, name: BackupName) {
        self.names.insert(name);
    }

    pub(crate) fn get_next_sequence(&self) -> u64 {
        self.names.last().map_or(self.first_sequence, |name| name.sequence + 1)
    }

    /// Verifies a backup's manifest, and the sizes of its parts.
    pub fn load_backup(&mut self, name: BackupName) -> Result<Arc<Backup>, BackupError> {
        if let Some(backup) = self.verified_backups.get(&name) {
            return Ok(Arc::clone(backup));
        }
        let backup = Arc::new(Backup::load(self.directory.join(name.to_string()), name, &self.key)?);
        self.verified_backups.insert(name, Arc::clone(&backup));
        Ok(backup)
    }

    pub(crate) fn find_newest_intact_backup(&mut self) -> Option<Arc<Backup>> {
        self.list_names().into_iter().rev().find_map(|name| self.load_backup(name).ok())
    }

    pub(crate) fn find_newest_complete_backup(&mut self) -> Option<Arc<Backup>> {
        let mut backups = self.list_names().into_iter().rev().filter_map(|name| self.load_backup(name).ok());
        backups.find(|backup| backup.manifest.counts.missing_count == 0)
    }

    /// Returns the newest full backup with all later increments. It never settles for an older state.
    pub fn load_chain(&mut self) -> Result<Chain, BackupError> {
        match self.names.last() {
            Some(&name) => self.load_chain_until(name),
            None => Err(self.report_no_full_backup()),
        }
    }

    /// Returns the chain that ends with `last_name`.
    pub(crate) fn load_chain_until(&mut self, last_name: BackupName) -> Result<Chain, BackupError> {
        if !self.names.contains(&last_name) {
            return Err(self.refuse_backup(last_name, Defect::Missing));
        }
        let Some(&full_name) = self.names.range(..=last_name).rfind(|name| name.is_full) else {
            // A foreign increment is a more exact cause.
            self.load_backup(last_name)?;
            return Err(self.report_no_full_backup());
        };
        let mut chain = Chain(vec![self.load_backup(full_name)?]);
        for sequence in full_name.sequence + 1..=last_name.sequence {
            let name = BackupName { sequence, is_full: false };
            if !self.names.contains(&name) {
                return Err(self.refuse_backup(name, Defect::Missing));
            }
            let increment = self.load_backup(name)?;
            if !increment.continues(chain.get_newest()) {
                let other_name = chain.get_newest().manifest.get_name().to_string();
                return Err(self.refuse_backup(name, Defect::Forked { other_name }));
            }
            chain.0.push(increment);
        }
        Ok(chain)
    }

    /// Returns the backup that the next increment of `chain` continues.
    ///
    /// If the newest is a full backup beside the increments, that is the increment before it. The next one then has the
    /// writes between their snapshots too, so the increments have no gap if the full backup is damaged.
    pub(crate) fn find_parent(&mut self, chain: &Chain) -> Arc<Backup> {
        let newest = chain.get_newest();
        let increment = self.load_backup(BackupName { sequence: newest.manifest.sequence, is_full: false });
        let increment = increment.ok().filter(|increment| increment.manifest_digest == newest.get_link());
        increment.unwrap_or_else(|| Arc::clone(newest))
    }

    /// Returns the refusal of each damaged backup before `chain`, newest first.
    ///
    /// It fails if one has a later version than `chain`, which then comes from another copy of the directory.
    pub(crate) fn check_older_backups(&mut self, chain: &Chain) -> Result<Vec<BackupError>, BackupError> {
        let (mut refusals, newest) = (Vec::new(), &chain.get_newest().manifest);
        for name in Vec::from_iter(self.names.range(..chain.get_full().manifest.get_name()).rev().copied()) {
            match self.load_backup(name) {
                Ok(backup) if backup.manifest.version > newest.version => {
                    let defect = Defect::Forked { other_name: format!("{name}, which has a later version") };
                    return Err(self.refuse_backup(chain.get_full().manifest.get_name(), defect));
                }
                Ok(_) => {}
                Err(error) => refusals.push(error),
            }
        }
        Ok(refusals)
    }

    fn report_no_full_backup(&self) -> BackupError {
        BackupError::NoFullBackup { directory: self.directory.clone(), volume_id: self.key.volume_id }
    }

    pub(crate) fn refuse_backup(&self, name: BackupName, defect: Defect) -> BackupError {
        BackupError::Refused {
            path: self.directory.join(name.to_string()),
            sequence: Some(name.sequence),
            defect,
        }
    }
}

pub(crate) fn list_entries(directory: &Path) -> io::Result<BTreeSet<String>> {
    fs::read_dir(directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}
