//! The committed part of a member's log: the spare of each sector's newest write, while it is above `stable`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::cell::LogCell;
use super::cell_block::CellBlock;
use crate::{Cap, SectorIndex, Version};

pub(in crate::member) struct Spares {
    /// No block is empty.
    blocks: BTreeMap<Version, CellBlock>,
    count: usize,
    removal_step: usize,
}

impl Spares {
    pub fn new(removal_step: usize) -> Self {
        Self { blocks: BTreeMap::new(), count: 0, removal_step }
    }

    pub fn len(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn find(&self, version: Version, sector: SectorIndex) -> Option<LogCell<'_>> {
        self.blocks.get(&version)?.find(sector)
    }

    /// Returns the spares above `after`, in order of version.
    pub fn iter_after(&self, after: Version) -> impl Iterator<Item = (Version, LogCell<'_>)> {
        let blocks = self.blocks.range(after.next()..);
        blocks.flat_map(|(&version, block)| block.iter().map(move |cell| (version, cell)))
    }

    /// Adds the spares of `version`, and erases any that they replace.
    pub fn insert(&mut self, version: Version, block: CellBlock) {
        self.count += block.len();
        match self.blocks.entry(version) {
            Entry::Vacant(_) if block.len() == 0 => {}
            Entry::Vacant(entry) => _ = entry.insert(block),
            Entry::Occupied(mut entry) => {
                for cell in block.iter() {
                    self.count -= usize::from(entry.get_mut().remove(cell.sector));
                    entry.get_mut().push_copy(cell);
                }
            }
        }
    }

    pub fn remove(&mut self, version: Version, sector: SectorIndex) {
        if let Entry::Occupied(mut entry) = self.blocks.entry(version) {
            self.count -= usize::from(entry.get_mut().remove(sector));
            if entry.get().len() == 0 {
                entry.remove();
            }
        }
    }

    /// Returns the version of the spare of `sector`. It scans every block.
    pub fn search_version(&self, sector: SectorIndex) -> Option<Version> {
        self.blocks.iter().rev().find(|(_, block)| block.find(sector).is_some()).map(|(&version, _)| version)
    }

    pub fn has_any_through(&self, version: Version) -> bool {
        self.blocks.first_key_value().is_some_and(|(&oldest, _)| oldest <= version)
    }

    /// Returns the highest version through `stable` at or below which no spare remains.
    pub fn get_erased_through(&self, stable: Version) -> Version {
        self.blocks.first_key_value().map_or(stable, |(oldest, _)| stable.min(oldest.previous()))
    }

    /// Erases a bounded number of the spares at or below `stable`.
    pub fn remove_through(&mut self, stable: Version) {
        let min_count = self.count.saturating_sub(self.removal_step);
        while let Some(entry) = self.blocks.first_entry().filter(|entry| *entry.key() <= stable)
            && !Cap::SpareRemovalStep.mark_if(self.count <= min_count)
        {
            self.count -= entry.remove().len();
        }
    }

    #[cfg(feature = "inspection")]
    pub fn iter_blocks_mut(&mut self) -> impl Iterator<Item = &mut CellBlock> {
        self.blocks.values_mut()
    }
}
