//! What a call takes of `max_open_operations`. Its memory and its work grow with its sectors.

use super::MAX_BATCH_SECTORS;

/// Batches may have this many sectors open, also with a lower `max_open_operations`.
const MIN_OPEN_SECTORS: usize = 65_536;

/// Returns the weight of a call of `sector_count` sectors, which is at least 1.
pub fn compute_call_weight(sector_count: usize, max_open_operations: usize) -> usize {
    let sector_count = sector_count.clamp(1, MAX_BATCH_SECTORS);
    (sector_count * max_open_operations.clamp(1, MIN_OPEN_SECTORS) / MIN_OPEN_SECTORS).max(1)
}
