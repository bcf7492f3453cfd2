//! The committed part of a member's log: the spare of each sector's newest write, while it is above `stable`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::cell::LogCell;
use super::cell_block::CellBlock;
use crate::{SectorIndex, Version};

/// Spares removed in one step, so that a large backlog causes no long pause.
const REMOVAL_STEP: usize = 2048;

#[derive(Default)]
pub(super) struct Spares {
    /// No block is empty.
    blocks: BTreeMap<Version, CellBlock>,
    count: usize,
}

impl Spares {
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

    pub fn has_any_through(&self, version: Version) -> bool {
        self.blocks.first_key_value().is_some_and(|(&oldest, _)| oldest <= version)
    }

    /// Erases a bounded number of the spares at or below `stable`.
    pub fn remove_through(&mut self, stable: Version) {
        let min_count = self.count.saturating_sub(REMOVAL_STEP);
        while self.count > min_count
            && let Some(entry) = self.blocks.first_entry().filter(|entry| *entry.key() <= stable)
        {
            self.count -= entry.remove().len();
        }
    }

    #[cfg(feature = "inspection")]
    pub fn iter_blocks_mut(&mut self) -> impl Iterator<Item = &mut CellBlock> {
        self.blocks.values_mut()
    }
}
