//! For each sector, the counter of its one valid cell and the checksum of its header, in one word.

use super::cell::{COUNTER_BITS, CellCounter};
use crate::SectorIndex;

const COUNTER_MASK: u64 = (1 << COUNTER_BITS) - 1;

/// An unwritten sector's word is zero, so an empty table needs no resident memory.
pub(super) struct CounterTable(Vec<u64>);

impl CounterTable {
    pub fn new(sector_count: u32) -> Self {
        Self(vec![0; sector_count as usize])
    }

    pub fn as_slice(&self) -> &[u64] {
        &self.0
    }

    #[inline]
    pub fn get(&self, sector: SectorIndex) -> CellCounter {
        self.0[sector.0 as usize] & COUNTER_MASK
    }

    #[inline]
    pub fn set(&mut self, sector: SectorIndex, counter: CellCounter) {
        let word = &mut self.0[sector.0 as usize];
        *word = *word & !COUNTER_MASK | counter;
    }

    #[inline]
    pub fn get_header_checksum(&self, sector: SectorIndex) -> u64 {
        self.0[sector.0 as usize] >> COUNTER_BITS
    }

    /// `checksum` must fit above `COUNTER_BITS`.
    #[inline]
    pub fn set_header_checksum(&mut self, sector: SectorIndex, checksum: u64) {
        self.0[sector.0 as usize] = checksum << COUNTER_BITS | self.get(sector);
    }
}
