//! The backup directory of one volume, damage to its files, and the model of every backup that it has had.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use ramvault::{ManifestSigningKey, Version};
use ramvault_backup::{BackupName, BackupReader, Catalog, Defect, Identities};
use ramvault_protocol::volume::ScanValue;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::history::{Item, ScanResult, Value};
use crate::run::CAPACITY;

pub struct ModelBackup {
    pub scan: ScanResult,
    pub recipient_index: usize,
    pub has_parallel_increments: bool,
    /// The newest full backup in the directory at its start.
    pub preceding_full_name: Option<BackupName>,
    pub condition: Condition,
}

pub enum Condition {
    Intact,
    /// `path` was moved to `original_path`, and may have a replacement.
    Damaged {
        path: PathBuf,
        original_path: PathBuf,
    },
    DeletedByRetention,
    /// The test has deleted this backup for good, or the one that covered it.
    Destroyed,
}

/// The last backed-up state of a sector.
#[derive(Debug)]
pub struct LastState {
    /// The newest stored or erased item, and its backup.
    pub item: Option<(BackupName, Item)>,
    /// The highest version of the lost and missing items after it, if there are any.
    pub later_unknown_version: Option<Version>,
}

impl LastState {
    pub fn get_value(&self) -> Option<Value> {
        let Some((_, ScanValue::Stored(value))) = self.item else { return None };
        Some(value)
    }

    /// A sector may be lost only if no backup has a state of it, or its last one is erased, or has no body and is
    /// known to be replaced.
    pub fn is_satisfied_by(&self, actual: &Item) -> bool {
        match (self.get_value(), actual) {
            (Some(expected), ScanValue::Stored(actual)) => expected == *actual,
            (Some(expected), _) => {
                expected.id.is_none() && self.later_unknown_version > Some(expected.version)
            }
            (None, actual) => !matches!(actual, ScanValue::Stored(_)),
        }
    }
}

pub struct Archive {
    pub key: ManifestSigningKey,
    pub root: PathBuf,
    pub backups: BTreeMap<BackupName, ModelBackup>,
    /// A run of the retention has kept the full backups before this one only for some sectors or recipients.
    retention_boundary: Option<BackupName>,
}

impl Archive {
    pub fn new(root: PathBuf, volume_index: usize) -> Self {
        Self {
            key: ManifestSigningKey::from_seed([volume_index as u8; 32], [1; 32]),
            root,
            backups: BTreeMap::new(),
            retention_boundary: None,
        }
    }

    pub fn open_catalog(&self) -> Catalog {
        Catalog::open(&self.root, self.key.get_verifying_key()).unwrap()
    }

    fn get_path(&self, name: BackupName) -> PathBuf {
        self.root.join(self.key.get_verifying_key().volume_id.to_string()).join(name.to_string())
    }

    /// Searches the backups that satisfy `is_selected`, whether or not their files exist.
    pub fn find_last_state(&self, sector: u64, is_selected: impl Fn(&ModelBackup) -> bool) -> LastState {
        let mut later_unknown_version = None;
        let backups = self.backups.iter().rev().filter(|(_, backup)| is_selected(backup));
        for (name, items) in backups
            .flat_map(|(&name, backup)| [(name, &backup.scan.items), (name, &backup.scan.committed_items)])
        {
            let version = match items.get(&sector) {
                None => continue,
                Some(ScanValue::Lost(version)) => version.unwrap_or_default(),
                Some(ScanValue::Missing) => Version::UNWRITTEN,
                Some(item) => return LastState { item: Some((name, item.clone())), later_unknown_version },
            };
            later_unknown_version = later_unknown_version.max(Some(version));
        }
        LastState { item: None, later_unknown_version }
    }

    /// Returns the newest item of `sector` in any backup.
    pub fn find_newest_item(&self, sector: u64) -> Option<&Item> {
        self.backups.values().rev().find_map(|backup| backup.scan.items.get(&sector))
    }

    /// Reads every sector, and compares it with its last backed-up state. Returns `None` after a justified refusal.
    ///
    /// The reader has the identities of the recipients from `first_recipient_index` on, which are `identities`.
    pub fn check_reader(&self, identities: Identities, first_recipient_index: usize) -> Option<BackupReader> {
        let states = Vec::from_iter((0..CAPACITY).map(|sector| self.find_last_state(sector, |_| true)));
        let result = BackupReader::open(&self.root, self.key.get_verifying_key(), identities, None);
        let result = result.map_err(|error| error.to_string()).and_then(|reader| {
            let (dry_run_result, result) = (reader.verify_parts(drop), read_items(&reader));
            assert_eq!(
                dry_run_result.is_ok(),
                result.is_ok(),
                "dry run: {dry_run_result:?}, but the read: {result:?}"
            );
            result.map(|items| (reader, items))
        });
        let (reader, items) = match result {
            Ok(result) => result,
            Err(error) => {
                let oldest_name =
                    states.iter().map(|state| state.item.as_ref().map(|&(name, _)| name)).min().flatten();
                let is_chain_start = |name: &&BackupName| name.is_full && Some(**name) <= oldest_name;
                let first_name = self.backups.iter().filter(|(_, backup)| !backup.scan.items.is_empty());
                let first_name = first_name.map(|(name, _)| name).rfind(is_chain_start);
                let is_justified = self.backups.iter().any(|(name, backup)| {
                    Some(name) >= first_name
                        && (backup.recipient_index < first_recipient_index
                            || matches!(backup.condition, Condition::Damaged { .. } | Condition::Destroyed))
                });
                assert!(
                    is_justified || self.backups.is_empty(),
                    "refusal: no needed backup is damaged, but {error}"
                );
                return None;
            }
        };
        for (sector, state) in (0..).zip(states) {
            let actual = items.get(&sector).cloned().unwrap_or(ScanValue::Stored(Value::UNWRITTEN));
            assert!(
                state.is_satisfied_by(&actual),
                "reader: sector {sector} is {actual:?}, expected {state:?}"
            );
        }
        Some(reader)
    }

    /// Requires that the newest intact copy of each sector remains, overall and for each recipient without damage.
    /// Returns the number of deleted backups.
    pub fn check_retention(&mut self, kept_full_count: NonZeroUsize) -> u64 {
        let is_damaged = |backup: &ModelBackup| {
            matches!(backup.condition, Condition::Damaged { .. } | Condition::Destroyed)
        };
        let mut recipients = Vec::from_iter(self.backups.values().map(|backup| Some(backup.recipient_index)));
        recipients.dedup();
        let mut damaged_backups = self.backups.values().filter(|backup| is_damaged(backup)).peekable();
        let has_damage = damaged_backups.peek().is_some();
        damaged_backups.for_each(|backup| recipients.retain(|&index| index != Some(backup.recipient_index)));
        let mut needed_copies = Vec::new();
        for (recipient, sector) in recipients
            .into_iter()
            .chain([None])
            .flat_map(|recipient| (0..CAPACITY).map(move |sector| (recipient, sector)))
        {
            let state = self.find_last_state(sector, |backup| {
                matches!(backup.condition, Condition::Intact)
                    && recipient.is_none_or(|index| index == backup.recipient_index)
            });
            needed_copies.extend(state.item.map(|(name, item)| (sector, name, item)));
        }

        let full_names = self.open_catalog().list_names().into_iter().rev().filter(|name| name.is_full);
        let oldest_kept_name = full_names.take(kept_full_count.get()).last();
        let result = self.open_catalog().delete_old_backups(kept_full_count);
        // A full backup that a lower count kept only for some sectors can refer to a deleted one for the others.
        let is_reference_deleted = oldest_kept_name < self.retention_boundary
            && result.as_ref().is_err_and(|error| error.get_defect() == Some(&Defect::Missing));
        self.retention_boundary = self.retention_boundary.max(oldest_kept_name);
        assert!(
            result.is_ok() || is_reference_deleted || has_damage || self.backups.is_empty(),
            "retention: no backup is damaged, but {result:?}"
        );
        let (names, mut deleted_count) = (self.open_catalog().list_names(), 0);
        for (sector, name, item) in needed_copies {
            assert!(
                names.contains(&name),
                "retention: deleted {name}, whose {item:?} is the best copy of sector {sector}"
            );
        }
        for name in Vec::from_iter(self.backups.keys().copied().filter(|name| !names.contains(name))) {
            let (directory, condition) =
                (self.get_path(name), &mut self.backups.get_mut(&name).unwrap().condition);
            match condition {
                Condition::Damaged { path, .. } if *path == directory => {}
                Condition::Intact | Condition::Damaged { .. } => {
                    *condition = Condition::DeletedByRetention;
                    deleted_count += 1;
                }
                Condition::DeletedByRetention | Condition::Destroyed => {}
            }
        }
        deleted_count
    }

    pub fn list_intact_names(&self) -> Vec<BackupName> {
        let backups = self.backups.iter().filter(|(_, backup)| matches!(backup.condition, Condition::Intact));
        backups.map(|(&name, _)| name).collect()
    }

    /// Damages one file of `name`, and keeps the original at `original_path`. Returns the kind of damage.
    pub fn damage_file(
        &mut self,
        name: BackupName,
        original_path: PathBuf,
        random: &mut ChaCha8Rng,
    ) -> &'static str {
        let mut paths =
            Vec::from_iter(fs::read_dir(self.get_path(name)).unwrap().map(|entry| entry.unwrap().path()));
        paths.retain(|path| {
            path.ends_with("manifest") || path.extension().is_some_and(|extension| extension == "age")
        });
        paths.sort();
        let path = paths.choose(random).unwrap().clone();
        let mut bytes = fs::read(&path).unwrap();
        // The sizes vary between runs, and must not change the later draws.
        let offset = (random.random::<u64>() % bytes.len() as u64) as usize;
        self.move_original(name, &path, original_path);
        match random.random_range(0..6) {
            0 => "deleted file",
            1 => fs::write(&path, &bytes[..offset]).map(|()| "truncated file").unwrap(),
            // Every access fails with ELOOP, also for root.
            2 | 3 => std::os::unix::fs::symlink(&path, &path).map(|()| "read error").unwrap(),
            _ => {
                bytes[offset] ^= 1;
                fs::write(&path, bytes).map(|()| "altered file").unwrap()
            }
        }
    }

    fn move_original(&mut self, name: BackupName, path: &Path, original_path: PathBuf) {
        fs::rename(path, &original_path).unwrap();
        self.backups.get_mut(&name).unwrap().condition =
            Condition::Damaged { path: path.to_owned(), original_path };
    }

    /// Removes the directory of `name`. Returns whether another backup can show that it has existed.
    pub fn remove_backup(&mut self, name: BackupName, original_path: PathBuf) -> bool {
        let is_newest = self.open_catalog().list_names().last() == Some(&name);
        self.move_original(name, &self.get_path(name), original_path);
        if !is_newest && !self.is_untraceable(name) {
            return true;
        }
        let newest_name = self.open_catalog().list_names().pop();
        self.backups.retain(|&name, _| Some(name) <= newest_name);
        for name in Vec::from_iter(self.backups.keys().copied().filter(|&name| self.is_untraceable(name))) {
            let backup = self.backups.get_mut(&name).unwrap();
            (backup.scan, backup.condition) = (ScanResult::default(), Condition::Destroyed);
        }
        for backup in self
            .backups
            .values_mut()
            .filter(|backup| matches!(backup.condition, Condition::DeletedByRetention))
        {
            backup.condition = Condition::Destroyed;
        }
        false
    }

    /// Whether `name` is a removed full backup that every later backup ran beside, or followed its removal.
    fn is_untraceable(&self, name: BackupName) -> bool {
        let backup = &self.backups[&name];
        backup.has_parallel_increments
            && matches!(&backup.condition, Condition::Damaged { path, .. } if *path == self.get_path(name))
            && self.backups.values().all(|other| other.preceding_full_name != Some(name))
    }

    pub fn repair_files(&mut self) {
        for backup in self.backups.values_mut() {
            if let Condition::Damaged { path, original_path } = &backup.condition {
                fs::rename(original_path, path).unwrap();
                backup.condition = Condition::Intact;
            }
        }
    }
}

fn read_items(reader: &BackupReader) -> Result<BTreeMap<u64, Item>, String> {
    let mut items = BTreeMap::new();
    for batch in reader.read_sectors().map_err(|error| error.to_string())?.iter_items() {
        for item in batch? {
            let item = item.map_value(|sector| Value::decode(sector.version(), sector.data()));
            assert_eq!(
                items.insert(item.sector, item.value),
                None,
                "reader: sector {} came twice",
                item.sector
            );
        }
    }
    Ok(items)
}
