//! The recipients that a volume's backups had before. Their identities may be destroyed or compromised.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use ramvault::{BackupState, RecipientId};
use ramvault_codec::compute_digest;

use crate::catalog::{MANIFEST_NAME, list_entries, read_file_size};
use crate::keys::abbreviate_key;
use crate::manifest::MAX_MANIFEST_BYTES;
use crate::{BackupError, BackupName, Catalog, Digest, Manifest, Recipients};

/// Bounds what an unverified manifest can add to every later one.
const MAX_INHERITED_KEY_COUNT: usize = 1_024;
/// The newest backups of each other volume that are tried, in case some are damaged.
const MAX_SOURCE_BACKUP_COUNT: usize = 3;

/// What the newest backup, in `directory`, records.
struct RecipientHistory {
    directory: PathBuf,
    current_keys: BTreeSet<Digest>,
    replaced_keys: BTreeSet<Digest>,
}

fn read_manifest_file(path: &Path) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    read_file_size(path).ok()??;
    File::open(path).ok()?.take(MAX_MANIFEST_BYTES).read_to_end(&mut bytes).ok().map(|_| bytes)
}

fn compute_key_digests(keys: &[String]) -> BTreeSet<Digest> {
    keys.iter().map(|key| compute_digest(key.as_bytes())).collect()
}

fn convert_to_ids(digests: &BTreeSet<Digest>) -> Vec<RecipientId> {
    digests.iter().map(|digest| digest.as_chunks().0[0]).collect()
}

impl Recipients {
    pub(crate) fn list_ids(&self) -> Vec<RecipientId> {
        convert_to_ids(&compute_key_digests(&self.list_keys()))
    }
}

impl Manifest {
    /// Returns what a volume that is restored from this backup must record.
    pub fn create_backup_state(&self) -> BackupState {
        let current = convert_to_ids(&compute_key_digests(&self.recipients));
        BackupState { current, replaced: convert_to_ids(&self.replaced_recipients), has_ended: false }
    }
}

impl Catalog {
    /// Returns what the volume must record of a signer that writes to this directory for `recipients`.
    pub(crate) fn create_backup_state(&mut self, recipients: &Recipients) -> BackupState {
        let replaced = convert_to_ids(&self.list_replaced_recipients(recipients));
        BackupState { current: recipients.list_ids(), replaced, has_ended: false }
    }

    /// A volume without backups has the history of the volume that it was migrated or restored from.
    fn find_recipient_history(&mut self) -> Option<RecipientHistory> {
        let Some(newest) = self.find_newest_intact_backup() else { return self.find_source_history() };
        Some(RecipientHistory {
            directory: self.directory.clone(),
            current_keys: compute_key_digests(&newest.manifest.recipients),
            replaced_keys: newest.manifest.replaced_recipients.clone(),
        })
    }

    fn find_source_history(&self) -> Option<RecipientHistory> {
        let (import_source, root) = (self.import_source?, self.directory.parent()?);
        list_entries(root).ok()?.into_iter().find_map(|entry| {
            let directory = root.join(entry);
            let names = BTreeSet::from_iter(
                list_entries(&directory).ok()?.iter().filter_map(|name| BackupName::parse(name)),
            );
            let manifest = names.iter().rev().take(MAX_SOURCE_BACKUP_COUNT).find_map(|name| {
                let bytes = read_manifest_file(&directory.join(name.to_string()).join(MANIFEST_NAME))?;
                Manifest::decode_source(&bytes, import_source)
            })?;
            let limit_keys =
                |keys: BTreeSet<Digest>| keys.into_iter().take(MAX_INHERITED_KEY_COUNT).collect();
            Some(RecipientHistory {
                directory,
                current_keys: limit_keys(compute_key_digests(&manifest.recipients)),
                replaced_keys: limit_keys(manifest.replaced_recipients),
            })
        })
    }

    /// Returns the `replaced_recipients` of a new backup for `recipients`.
    pub(crate) fn list_replaced_recipients(&mut self, recipients: &Recipients) -> BTreeSet<Digest> {
        let Some(history) = self.find_recipient_history() else { return BTreeSet::new() };
        let earlier = &history.replaced_keys | &history.current_keys;
        &earlier - &compute_key_digests(&recipients.list_keys())
    }

    /// Fails if a backup has replaced one of `recipients`. A signer that still has it missed the change.
    pub(crate) fn check_recipients(&mut self, recipients: &Recipients) -> Result<(), BackupError> {
        let Some(history) = self.find_recipient_history() else { return Ok(()) };
        let is_replaced = |key: &String| history.replaced_keys.contains(&compute_digest(key.as_bytes()));
        recipients.list_keys().into_iter().find(is_replaced).map_or(Ok(()), |key| {
            Err(BackupError::ReplacedRecipient {
                directory: history.directory,
                recipient: abbreviate_key(&key),
            })
        })
    }
}
