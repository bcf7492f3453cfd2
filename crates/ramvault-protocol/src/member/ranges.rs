//! The division of an array into the ranges that refill and scrub work on.

use std::sync::Arc;

use crate::SectorIndex;
use crate::message::MAX_FETCH_SECTORS;

/// A small array still gets this many ranges, so that every voter shares the work.
const MIN_RANGE_COUNT: u32 = 16;

#[derive(Clone, Copy)]
pub(super) struct Ranges {
    sector_count: u32,
    range_length: u32,
}

impl Ranges {
    pub fn new(sector_count: u32) -> Self {
        Self {
            sector_count,
            range_length: (sector_count / MIN_RANGE_COUNT).clamp(1, MAX_FETCH_SECTORS as u32),
        }
    }

    pub fn sector_count(self) -> u32 {
        self.sector_count
    }

    pub fn count(self) -> u32 {
        self.sector_count.div_ceil(self.range_length)
    }

    pub fn contains(self, sector: SectorIndex) -> bool {
        sector.0 < self.sector_count
    }

    pub fn list_sectors(self, range: u32) -> Arc<[SectorIndex]> {
        let first = range * self.range_length;
        (first..first.saturating_add(self.range_length).min(self.sector_count)).map(SectorIndex).collect()
    }
}
