//! The log's cells of one version, in one allocation (`journal/member-storage.md`).

use ramvault_codec::{SecretBytes, ShardTag, wipe};

use super::cell::{CellAddress, CellCodec, CellCounter, CellValue, INVALID_COUNTER, LogCell};
use crate::{SectorIndex, Version};

#[derive(Clone, Copy)]
struct Item {
    sector: SectorIndex,
    /// `None` for a missing spare, which keeps the write in the log at no cost.
    cell_index: Option<u32>,
    counter: CellCounter,
    tag: ShardTag,
}

/// At most one cell for each sector. Cells fill at least two thirds of the allocation.
pub(in crate::member) struct CellBlock {
    cell_bytes: usize,
    items: Vec<Item>,
    bytes: SecretBytes,
}

impl CellBlock {
    pub fn with_capacity(cell_bytes: usize, item_count: usize, cell_count: usize) -> Self {
        Self {
            cell_bytes,
            items: Vec::with_capacity(item_count),
            bytes: SecretBytes::with_capacity(cell_count * cell_bytes),
        }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    fn get_cell(&self, item: &Item) -> LogCell<'_> {
        let get_bytes = |index| &self.bytes[index as usize * self.cell_bytes..][..self.cell_bytes];
        let Item { sector, counter, tag, .. } = *item;
        LogCell { sector, counter, tag, bytes: item.cell_index.map(get_bytes) }
    }

    pub fn iter(&self) -> impl Iterator<Item = LogCell<'_>> {
        self.items.iter().map(|item| self.get_cell(item))
    }

    pub fn find(&self, sector: SectorIndex) -> Option<LogCell<'_>> {
        self.items.iter().find(|item| item.sector == sector).map(|item| self.get_cell(item))
    }

    /// Adds a cell for a sector that the block does not have.
    pub fn push(
        &mut self,
        codec: &mut CellCodec,
        address: CellAddress,
        version: Version,
        value: CellValue<'_>,
    ) {
        let is_missing = value == CellValue::Missing;
        let mut item = Item {
            sector: address.sector,
            cell_index: None,
            counter: INVALID_COUNTER,
            tag: ShardTag::default(),
        };
        if !(address.is_spare && is_missing) {
            item.cell_index = Some(self.reserve_cell());
            (item.counter, item.tag) = codec.append(&mut self.bytes, address, version, value);
        }
        self.items.push(item);
    }

    /// Adds a copy of another block's cell, for a sector that this block does not have.
    pub fn push_copy(&mut self, LogCell { sector, counter, tag, bytes }: LogCell<'_>) {
        let cell_index = bytes.map(|bytes| {
            let cell_index = self.reserve_cell();
            self.bytes.extend_from_slice(bytes);
            cell_index
        });
        self.items.push(Item { sector, cell_index, counter, tag });
    }

    /// Returns the index that the next appended cell gets.
    fn reserve_cell(&mut self) -> u32 {
        if self.bytes.capacity() - self.bytes.len() < self.cell_bytes {
            self.reallocate(self.count_cells() * 5 / 4 + 1);
        }
        (self.bytes.len() / self.cell_bytes) as u32
    }

    /// Erases the cell of `sector`. Returns false if the block does not have the sector.
    pub fn remove(&mut self, sector: SectorIndex) -> bool {
        let Some(index) = self.items.iter().position(|item| item.sector == sector) else { return false };
        if let Some(cell_index) = self.items.swap_remove(index).cell_index {
            wipe(&mut self.bytes[cell_index as usize * self.cell_bytes..][..self.cell_bytes]);
        }
        let cell_count = self.count_cells();
        if 3 * cell_count * self.cell_bytes < 2 * self.bytes.capacity()
            || 4 * self.items.len() < self.items.capacity()
        {
            self.reallocate(cell_count);
        }
        true
    }

    fn count_cells(&self) -> usize {
        self.items.iter().filter(|item| item.cell_index.is_some()).count()
    }

    fn reallocate(&mut self, cell_count: usize) {
        let mut block = Self::with_capacity(self.cell_bytes, self.len().max(cell_count), cell_count);
        self.iter().for_each(|cell| block.push_copy(cell));
        *self = block;
    }

    #[cfg(feature = "inspection")]
    pub fn iter_bytes_mut(&mut self) -> impl Iterator<Item = (SectorIndex, &mut [u8])> {
        let items = &self.items;
        (0..).zip(self.bytes.chunks_exact_mut(self.cell_bytes)).filter_map(|(index, bytes)| {
            Some((items.iter().find(|item| item.cell_index == Some(index))?.sector, bytes))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ramvault_codec::Geometry;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::CellLayout;

    #[test]
    fn keeps_only_its_current_cells_in_bounded_memory() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let mut codec = CellCodec::new(Geometry::STANDARD, [1; 32]);
        let cell_bytes = CellLayout::get_cell_bytes(Geometry::STANDARD);
        let (mut block, mut expected) = (CellBlock::with_capacity(cell_bytes, 0, 0), BTreeMap::new());
        for step in 0..5000 {
            let address = CellAddress { sector: SectorIndex(random.random_range(0..64)), is_spare: true };
            assert_eq!(block.remove(address.sector), expected.remove(&address.sector).is_some());
            if random.random_bool(if step / 500 % 2 == 0 { 0.9 } else { 0.05 }) {
                let shard = random.random_bool(0.8).then(|| [random.random_range(1..=u8::MAX); 416]);
                let value = shard.as_ref().map_or(CellValue::Missing, |shard| CellValue::Shard(shard));
                block.push(&mut codec, address, Version(1), value);
                expected.insert(address.sector, shard);
            }
            assert_eq!(block.len(), expected.len());
            for (&sector, shard) in &expected {
                let value = codec.read_log_cell(block.find(sector).unwrap(), true, Version(1)).unwrap();
                assert_eq!(value.get_shard(), shard.as_ref().map(|shard| &shard[..]));
            }
            let cell_count = expected.values().flatten().count();
            let held = block.bytes.chunks(cell_bytes).filter(|cell| cell.iter().any(|&byte| byte != 0));
            assert_eq!(held.count(), cell_count);
            assert!(2 * block.bytes.capacity() <= 3 * cell_count * cell_bytes);
        }
    }
}
