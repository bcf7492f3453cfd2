//! Keeps a salvage from hiding a backed-up value: without the cache array, a home's copy of a sector can be outdated.

use ramvault::{ScanItem, ScanValue, Version};
use roaring::RoaringBitmap;

use crate::{Catalog, Chain, Manifest};

/// For each sector, the version of the newest backup that may have a state of it. A copy at or above it is newer.
pub(crate) struct SalvageFilter {
    /// Disjoint sets of sectors that the newest backup lacks.
    min_versions: Vec<(RoaringBitmap, Version)>,
    newest_version: Version,
}

fn list_lacking_sectors(manifest: &Manifest) -> RoaringBitmap {
    &manifest.lost_sectors | &manifest.unread_sectors | manifest.list_unknown_sectors()
}

impl SalvageFilter {
    pub fn new(catalog: &mut Catalog, chain: &Chain) -> Self {
        let newest = &chain.get_newest().manifest;
        let (mut min_versions, mut sectors) = (Vec::new(), list_lacking_sectors(newest));
        for backup in chain.list_backups().iter().rev() {
            let known_sectors = &sectors - list_lacking_sectors(&backup.manifest);
            sectors -= &known_sectors;
            min_versions.push((known_sectors, backup.manifest.version));
        }
        for fallback in catalog.list_fallbacks(chain.get_full()) {
            let backup = catalog.load_backup(fallback.name);
            let version = backup.map_or(newest.version, |backup| backup.manifest.version);
            min_versions.push((&sectors & &fallback.sectors, version));
            sectors -= fallback.sectors;
        }
        min_versions.push((sectors, Version::UNWRITTEN));
        min_versions.retain(|(sectors, _)| !sectors.is_empty());
        Self { min_versions, newest_version: newest.version }
    }

    /// Returns whether `item` can hide no newer state.
    pub fn is_included(&self, item: &ScanItem) -> bool {
        let ScanValue::Stored(value) = &item.value else { return true };
        let entry = self.min_versions.iter().find(|(sectors, _)| sectors.contains(item.sector as u32));
        value.version() >= entry.map_or(self.newest_version, |&(_, version)| version)
    }
}
