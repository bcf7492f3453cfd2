//! The recipients that a volume's backups had before. Their identities may be destroyed or compromised.

use std::collections::BTreeSet;

use ramvault_codec::compute_digest;

use crate::keys::abbreviate_key;
use crate::{BackupError, Catalog, Digest, Recipients};

fn compute_key_digests(keys: &[String]) -> BTreeSet<Digest> {
    keys.iter().map(|key| compute_digest(key.as_bytes())).collect()
}

impl Catalog {
    /// Returns the `replaced_recipients` of a new backup for `recipients`.
    pub(crate) fn list_replaced_recipients(&mut self, recipients: &Recipients) -> BTreeSet<Digest> {
        let Some(newest) = self.find_newest_intact_backup() else { return BTreeSet::new() };
        let earlier =
            &newest.manifest.replaced_recipients | &compute_key_digests(&newest.manifest.recipients);
        &earlier - &compute_key_digests(&recipients.list_keys())
    }

    /// Fails if a backup has replaced one of `recipients`. A signer that still has it missed the change.
    pub(crate) fn check_recipients(&mut self, recipients: &Recipients) -> Result<(), BackupError> {
        let Some(newest) = self.find_newest_intact_backup() else { return Ok(()) };
        let is_replaced =
            |key: &String| newest.manifest.replaced_recipients.contains(&compute_digest(key.as_bytes()));
        recipients.list_keys().into_iter().find(is_replaced).map_or(Ok(()), |key| {
            Err(BackupError::ReplacedRecipient {
                directory: self.directory.clone(),
                recipient: abbreviate_key(&key),
            })
        })
    }
}
