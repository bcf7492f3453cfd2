//! Deletes the old backups that verified, newer ones cover.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::sync::atomic::AtomicBool;

use crate::fallback::FallbackQueue;
use crate::staging::delete_entry;
use crate::{Backup, BackupError, BackupName, Catalog, Chain};

/// What one run of the retention has yet to rule out.
struct Candidates<'a> {
    names: BTreeSet<BackupName>,
    /// The first error that has kept backups.
    error: Option<BackupError>,
    is_cancelled: &'a AtomicBool,
}

impl Candidates<'_> {
    /// Keeps `chain`, which ends with `last_name`. Unless it is intact, it also keeps every earlier backup.
    fn keep_chain(&mut self, last_name: BackupName, chain: Result<Chain, BackupError>) -> Option<Chain> {
        let result = chain.and_then(|chain| {
            let first_name = chain.get_full().manifest.get_name();
            self.names.retain(|name| !(first_name..=last_name).contains(name));
            if self.names.range(..first_name).next().is_some() {
                chain.verify_digests(self.is_cancelled)?;
            }
            Ok(chain)
        });
        result.map_err(|error| self.keep_backups_until(last_name, error)).ok()
    }

    fn keep_backups_until(&mut self, last_name: BackupName, error: BackupError) {
        self.names.retain(|&name| name > last_name);
        self.error.get_or_insert(error);
    }
}

impl Catalog {
    /// Deletes what precedes the newest `kept_full_count` intact full backups, except:
    ///
    /// - the chains that may have the last state of a sector which a kept full backup has as lost or missing;
    /// - the newest chain of each recipient;
    /// - everything up to such a chain that is damaged, or up to a chain that cannot be read. It then returns the error.
    ///
    /// It deletes nothing unless every byte of the newest chain is intact, and trusts no earlier look at the directory.
    pub fn delete_old_backups(self, kept_full_count: NonZeroUsize) -> Result<(), BackupError> {
        self.apply_retention(kept_full_count, &AtomicBool::new(false))
    }

    pub(crate) fn apply_retention(
        mut self,
        kept_full_count: NonZeroUsize,
        is_cancelled: &AtomicBool,
    ) -> Result<(), BackupError> {
        self.discard_verifications()?;
        let chain = self.load_chain()?;
        self.check_older_backups(&chain)?;
        chain.verify_digests(is_cancelled)?;
        let Candidates { names, error, .. } = self.select_deletions(&chain, kept_full_count, is_cancelled);
        // Newest first, so that an interrupted run leaves chains that are restorable.
        names.iter().rev().try_for_each(|name| delete_entry(&self.directory, &name.to_string()))?;
        error.map_or(Ok(()), Err)
    }

    fn select_deletions<'a>(
        &mut self,
        newest_chain: &Chain,
        kept_full_count: NonZeroUsize,
        is_cancelled: &'a AtomicBool,
    ) -> Candidates<'a> {
        let names = self.list_names();
        // Each is a full backup's result, and the last name before the next one. The newest comes first.
        let chain_names = names.chunk_by(|_, next| !next.is_full).rev().filter(|names| names[0].is_full);
        let fulls =
            Vec::from_iter(chain_names.map(|names| (self.load_backup(names[0]), names[names.len() - 1])));
        let kept_fulls = fulls.iter().filter_map(|(full, _)| full.as_ref().ok()).take(kept_full_count.get());
        let kept_fulls = Vec::from_iter(kept_fulls.cloned());
        let oldest_kept_name = kept_fulls.get(kept_full_count.get() - 1).map(|full| full.manifest.get_name());
        let names = names.iter().copied().filter(|&name| Some(name) < oldest_kept_name).collect();
        let (mut candidates, mut queue) =
            (Candidates { names, error: None, is_cancelled }, FallbackQueue::default());

        let mut push_all_fallbacks = |catalog: &mut Self, full: &Backup| {
            queue.push_fallbacks(catalog, full, &full.manifest.list_unknown_sectors());
        };
        kept_fulls.iter().for_each(|full| push_all_fallbacks(self, full));
        let mut covered_recipients = BTreeSet::from_iter(newest_chain.get_full().manifest.recipients.clone());
        for (full, last_name) in fulls {
            match full {
                Ok(full) if full.manifest.recipients.iter().any(|key| !covered_recipients.contains(key)) => {
                    covered_recipients.extend(full.manifest.recipients.clone());
                    candidates.keep_chain(last_name, self.load_chain_until(last_name));
                    push_all_fallbacks(self, &full);
                }
                // Its recipients are unknown.
                Err(error @ BackupError::Io { .. }) => candidates.keep_backups_until(last_name, error),
                _ => {}
            }
        }
        while let Some(fallback) = queue.pop_newest() {
            if let Some(chain) = candidates.keep_chain(fallback.name, self.load_fallback_chain(&fallback)) {
                queue.push_fallbacks(self, chain.get_full(), &fallback.sectors);
            }
        }
        candidates
    }
}
