//! The array of cells that holds a member's committed writes, indexed by sector.

use ramvault_codec::EncryptedHeader;

use crate::SectorIndex;
use crate::prefetch::{Access, prefetch_range};

/// How many cells ahead of its use a cell is prefetched. Their tags take longer than a cache miss.
const PREFETCH_DISTANCE: usize = 12;

/// Zeroed memory for the table. The enclave supplies a locked mapping, the simulator a vector.
pub trait TableMemory: AsRef<[u8]> + AsMut<[u8]> + Send {}

impl<T: AsRef<[u8]> + AsMut<[u8]> + Send> TableMemory for T {}

/// The table, borrowed once for a pass over many cells.
#[derive(Clone, Copy)]
pub(in crate::member) struct Cells<'a> {
    pub bytes: &'a [u8],
    pub counters: &'a [u64],
    pub headers: &'a [EncryptedHeader],
    pub cell_bytes: usize,
}

impl<'a> Cells<'a> {
    pub fn get(self, sector: SectorIndex) -> &'a [u8] {
        &self.bytes[sector.0 as usize * self.cell_bytes..][..self.cell_bytes]
    }

    /// Call this before each step of a pass over the cells of `upcoming`, which starts as all of its sectors.
    #[inline]
    pub fn prefetch(self, step_index: usize, upcoming: &mut impl Iterator<Item = SectorIndex>) {
        for sector in upcoming.take(if step_index == 0 { PREFETCH_DISTANCE } else { 1 }) {
            prefetch_range(self.get(sector).as_ptr(), self.cell_bytes, Access::Read);
            prefetch_range(self.counters[sector.0 as usize..].as_ptr().cast(), 1, Access::Read);
            prefetch_range(
                self.headers[sector.0 as usize].as_ptr(),
                size_of::<EncryptedHeader>(),
                Access::Read,
            );
        }
    }
}
