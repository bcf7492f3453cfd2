//! The division of an array into the ranges that refill and scrub work on.

use std::sync::Arc;

use ramvault_codec::Geometry;

use crate::message::{MAX_FETCH_SECTORS, MAX_MESSAGE_BYTES, estimate_reply_bytes};
use crate::{Cap, Limits, SectorIndex};

/// From this size, an array refills in ranges of twice the length, which halves the system calls. Small arrays
/// refill by the dozen, and their smallest windows together must not fill a link (journal/refill.md).
const MIN_SECTORS_FOR_LONG_RANGES: u32 = 1 << 18;

#[derive(Clone, Copy)]
pub(super) struct Ranges {
    sector_count: u32,
    range_length: u32,
}

impl Ranges {
    pub fn new(sector_count: u32, limits: &Limits) -> Self {
        let range_length = (sector_count / limits.min_range_count).max(1);
        Self {
            sector_count,
            range_length: Cap::RangeSectors.truncate(range_length, limits.fetch_sectors as u32),
        }
    }

    pub fn for_refill(sector_count: u32, geometry: Geometry, limits: &Limits) -> Self {
        let range_length = 2 * MAX_FETCH_SECTORS;
        let fits_message = estimate_reply_bytes(geometry.shard_bytes(), range_length) <= MAX_MESSAGE_BYTES;
        if sector_count >= MIN_SECTORS_FOR_LONG_RANGES && fits_message {
            Self { sector_count, range_length: range_length as u32 }
        } else {
            Self::new(sector_count, limits)
        }
    }

    /// Returns the most sectors that a [`Fetch`](crate::message::Fetch) may list.
    pub fn get_fetch_limit(self) -> usize {
        MAX_FETCH_SECTORS.max(self.range_length as usize)
    }

    /// Converts a limit on open ranges of `MAX_FETCH_SECTORS`, so that it allows the same bytes.
    pub fn scale_limit(self, range_count: u32) -> u32 {
        range_count.div_ceil((self.get_fetch_limit() / MAX_FETCH_SECTORS) as u32)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_array_whose_replies_fit_a_message_has_long_refill_ranges() {
        let large_shards = Geometry::new(10, 3, 512).unwrap();
        for (sector_count, geometry, expected_length, expected_limit) in [
            (MIN_SECTORS_FOR_LONG_RANGES - 1, Geometry::STANDARD, 128, 64),
            (MIN_SECTORS_FOR_LONG_RANGES + 1, Geometry::STANDARD, 256, 32),
            (MIN_SECTORS_FOR_LONG_RANGES + 1, large_shards, 128, 64),
        ] {
            let ranges = Ranges::for_refill(sector_count, geometry, &Limits::default());
            assert_eq!((ranges.get_fetch_limit(), ranges.scale_limit(64)), (expected_length, expected_limit));
            assert_eq!(ranges.list_sectors(0).len(), expected_length);
            let sectors = (0..ranges.count()).flat_map(|range| ranges.list_sectors(range).to_vec());
            assert!(sectors.eq((0..sector_count).map(SectorIndex)));
        }
    }
}
