//! Where the search continues for the sectors that a full backup has as lost or missing (`journal/backup-fallbacks.md`).
//!
//! The signer names those backups in the manifest. The reader follows the same references as retention, so it can
//! tell a backup that retention has deleted from one that is withheld.

use std::collections::BTreeSet;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Backup, BackupError, BackupName, Catalog, Chain, Defect, Digest};

/// Asserts that no backup after `name`, up to the full backup that has this reference, has a state of `sectors`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fallback {
    /// The newest backup that may have a state of `sectors`.
    pub name: BackupName,
    /// The hash of its manifest, if the signer could verify that.
    pub digest: Option<Digest>,
    /// Sectors that the full backup has as lost or missing.
    pub sectors: RoaringBitmap,
}

impl Fallback {
    /// Returns the reference for those of its sectors that are in `sectors`, if there are any.
    pub(crate) fn restrict_to(&self, sectors: &RoaringBitmap) -> Option<Self> {
        Some(Self { sectors: &self.sectors & sectors, ..*self })
            .filter(|fallback| !fallback.sectors.is_empty())
    }
}

impl Catalog {
    /// Returns the references for a full backup that follows `previous_name`, and has no state of `sectors`.
    ///
    /// They skip the chain of `previous_name` for the sectors of which all its backups assert that they have no state.
    pub(crate) fn create_fallbacks(
        &mut self,
        previous_name: BackupName,
        sectors: &RoaringBitmap,
    ) -> Vec<Fallback> {
        let (mut fallbacks, mut skipped_sectors) = (Vec::new(), RoaringBitmap::new());
        if let Ok(chain) = self.load_chain_until(previous_name) {
            skipped_sectors = chain.list_backups().iter().fold(sectors.clone(), |sectors, backup| {
                backup
                    .manifest
                    .coverage
                    .as_ref()
                    .map(|coverage| sectors & &coverage.absent_sectors)
                    .unwrap_or_default()
            });
            let inherited = self.list_fallbacks(chain.get_full());
            fallbacks.extend(inherited.iter().filter_map(|fallback| fallback.restrict_to(&skipped_sectors)));
        }
        let digest = self.load_backup(previous_name).ok().map(|backup| backup.manifest_digest);
        let newest = Fallback { name: previous_name, digest, sectors: sectors - skipped_sectors };
        fallbacks.extend(newest.restrict_to(sectors));
        fallbacks.extend(self.create_parallel_fallback(&newest));
        fallbacks.iter_mut().for_each(|fallback| _ = fallback.sectors.optimize());
        fallbacks
    }

    /// The chain of `fallback` also loads without a full backup that was written beside its increments, which may all
    /// have finished first. So this returns a reference to that full backup, for the sectors that only it may have.
    fn create_parallel_fallback(&mut self, fallback: &Fallback) -> Option<Fallback> {
        let name = self
            .iter_names_before(fallback.name)
            .rfind(|name| name.is_full)
            .filter(|_| !fallback.name.is_full)?;
        let (mut sectors, mut digest) = (fallback.sectors.clone(), None);
        if let Ok(full) = self.load_backup(name) {
            full.manifest.parent?;
            sectors -= full.manifest.list_unknown_sectors();
            digest = Some(full.manifest_digest);
        }
        if let Ok(increment) = self.load_backup(BackupName { sequence: name.sequence + 1, is_full: false }) {
            sectors &= &increment.manifest.lost_sectors | &increment.manifest.unread_sectors;
        }
        (!sectors.is_empty()).then_some(Fallback { name, digest, sectors })
    }

    /// Returns the references of `full`. No earlier backup has a state of a lost or missing sector that they omit.
    pub(crate) fn list_fallbacks(&mut self, full: &Backup) -> Vec<Fallback> {
        match &full.manifest.coverage {
            Some(coverage) => coverage.fallbacks.clone(),
            None => self.infer_fallbacks(full),
        }
    }

    /// Format 1 has no references, so the search continues at the preceding backup. Its retention deleted the chains
    /// between two full backups that had the same sectors as lost, so such a gap is accepted.
    fn infer_fallbacks(&mut self, full: &Backup) -> Vec<Fallback> {
        let (manifest, mut sectors) = (&full.manifest, full.manifest.list_unknown_sectors());
        let earlier_names = Vec::from_iter(self.iter_names_before(manifest.get_name()));
        let Some(&name) = earlier_names.last() else { return Vec::new() };
        let expected_sequence = manifest.sequence.saturating_sub(manifest.parent.is_none().into());
        if name.sequence == expected_sequence {
            return vec![Fallback { name, digest: manifest.parent, sectors }];
        }
        let earlier_full = earlier_names.iter().rfind(|name| name.is_full);
        let earlier_full = earlier_full.and_then(|&name| self.load_backup(name).ok());
        let skipped_sectors =
            earlier_full.map(|full| &sectors & &full.manifest.lost_sectors).unwrap_or_default();
        sectors -= &skipped_sectors;
        let expected_name = BackupName { sequence: expected_sequence, is_full: false };
        vec![
            Fallback { name, digest: None, sectors: skipped_sectors },
            Fallback { name: expected_name, digest: manifest.parent, sectors },
        ]
    }

    /// Returns the chain that ends with the backup that `fallback` names.
    pub(crate) fn load_fallback_chain(&mut self, fallback: &Fallback) -> Result<Chain, BackupError> {
        let chain = self.load_chain_until(fallback.name)?;
        if fallback.digest.is_some_and(|digest| digest != chain.get_newest().manifest_digest) {
            let other_name = "the chain that a later full backup refers to".into();
            return Err(self.refuse_backup(fallback.name, Defect::Forked { other_name }));
        }
        Ok(chain)
    }
}

impl Chain {
    /// Returns each full backup that the chain lacks and that an increment or `queue` names, oldest first. Its
    /// `sectors` are those that the next increment could not read, so that no other backup may have their states.
    pub(crate) fn list_omitted_fulls(&self, queue: &FallbackQueue) -> Vec<Fallback> {
        let coverages = self.list_increments().iter().filter_map(|backup| backup.manifest.coverage.as_ref());
        let names = coverages.flat_map(|coverage| &coverage.fallbacks).map(|fallback| fallback.name);
        let names = names.chain(queue.0.keys().map(|&(name, _)| name).filter(|name| name.is_full));
        let create_fallback = |name: BackupName| {
            let index =
                name.sequence.checked_sub(self.get_full().manifest.sequence).filter(|&index| index > 0)?;
            let next = &self.list_increments().get(index as usize)?.manifest;
            Some(Fallback { name, digest: None, sectors: &next.lost_sectors | &next.unread_sectors })
        };
        BTreeSet::from_iter(names).into_iter().filter_map(create_fallback).collect()
    }
}

/// The references that a search has yet to follow. It yields the newest first, and each backup once.
#[derive(Default)]
pub(crate) struct FallbackQueue(std::collections::BTreeMap<(BackupName, Option<Digest>), RoaringBitmap>);

impl FallbackQueue {
    /// Adds the references of `full` for `sectors`. Each names an earlier backup, so every search ends.
    pub fn push_fallbacks(&mut self, catalog: &mut Catalog, full: &Backup, sectors: &RoaringBitmap) {
        let fallbacks = catalog.list_fallbacks(full);
        (fallbacks.iter().filter(|fallback| fallback.name < full.manifest.get_name()))
            .filter_map(|fallback| fallback.restrict_to(sectors))
            .for_each(|fallback| self.push_fallback(fallback));
    }

    pub fn push_fallback(&mut self, Fallback { name, digest, sectors }: Fallback) {
        *self.0.entry((name, digest)).or_default() |= sectors;
    }

    pub fn pop_newest(&mut self) -> Option<Fallback> {
        self.0.pop_last().map(|((name, digest), sectors)| Fallback { name, digest, sectors })
    }
}
