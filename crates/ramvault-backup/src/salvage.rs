//! Keeps a salvage from hiding a backed-up value: without the cache array, a home's copy of a sector can be outdated.

use ramvault::{ScanItem, ScanValue, Version};
use roaring::RoaringBitmap;

use crate::fallback::FallbackQueue;
use crate::{Catalog, Chain, Manifest};

/// For each sector, the version of the newest backup that may have a state of it. A copy at or above it is newer.
pub(crate) struct SalvageFilter {
    /// Sets of sectors that the newest backup lacks. For a sector in several, the highest version applies.
    min_versions: Vec<(RoaringBitmap, Version)>,
    newest_version: Version,
}

fn list_lacking_sectors(manifest: &Manifest) -> RoaringBitmap {
    &manifest.lost_sectors | &manifest.unread_sectors | manifest.list_unknown_sectors()
}

/// Adds each of `sectors` to `min_versions` with the newest backup of `chain` that does not lack it. Returns the others.
fn search_chain(
    chain: &Chain,
    mut sectors: RoaringBitmap,
    min_versions: &mut Vec<(RoaringBitmap, Version)>,
) -> RoaringBitmap {
    for backup in chain.list_backups().iter().rev() {
        let known_sectors = &sectors - list_lacking_sectors(&backup.manifest);
        sectors -= &known_sectors;
        min_versions.push((known_sectors, backup.manifest.version));
    }
    sectors
}

impl SalvageFilter {
    pub fn new(catalog: &mut Catalog, chain: &Chain) -> Self {
        let newest = &chain.get_newest().manifest;
        let mut min_versions = vec![(list_lacking_sectors(newest), Version::UNWRITTEN)];
        let mut queue = FallbackQueue::default();
        let sectors = search_chain(chain, list_lacking_sectors(newest), &mut min_versions);
        queue.push_fallbacks(catalog, chain.get_full(), &sectors);
        // The backup that a fallback names can lack its sectors too, so the search continues as the reader's does.
        while let Some(fallback) = queue.pop_newest() {
            if let Ok(chain) = catalog.load_fallback_chain(&fallback) {
                let sectors = search_chain(&chain, fallback.sectors, &mut min_versions);
                queue.push_fallbacks(catalog, chain.get_full(), &sectors);
            } else {
                let backup = catalog.load_backup(fallback.name);
                let version = backup.map_or(newest.version, |backup| backup.manifest.version);
                min_versions.push((fallback.sectors, version));
            }
        }
        min_versions.retain(|(sectors, _)| !sectors.is_empty());
        Self { min_versions, newest_version: newest.version }
    }

    /// Returns whether `item` can hide no newer state.
    pub fn is_included(&self, item: &ScanItem) -> bool {
        let ScanValue::Stored(value) = &item.value else { return true };
        let entries = self.min_versions.iter().filter(|(sectors, _)| sectors.contains(item.sector as u32));
        value.version() >= entries.map(|&(_, version)| version).max().unwrap_or(self.newest_version)
    }
}
