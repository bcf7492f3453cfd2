//! The memory that a member can need. Placement reserves it, and the enclave checks and locks it.

use ramvault_codec::{EncryptedHeader, Geometry};

use super::cell::{CellCounter, CellLayout};
use super::label_table::LabelTable;
use crate::member::config::MemberConfig;

/// The memory of one enclave. The default spare limit keeps the whole plan within it where the table allows.
const MAX_ENCLAVE_BYTES: u64 = 32 << 30;
/// A spare's bookkeeping and the unused part of its block are together smaller than its cell.
const CELLS_PER_SPARE: u64 = 2;
/// A table that nearly fills its enclave still gets spares for this fraction of its sectors.
const MIN_SPARE_DIVISOR: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryPlan {
    pub table_bytes: u64,
    /// The counters of the table's cells, their headers, and the copies of their labels.
    pub counter_bytes: u64,
    /// Used only while a member is behind.
    pub spare_bytes: u64,
    /// The spare count at which writes pause.
    pub spare_limit: u64,
}

impl MemoryPlan {
    /// Without `config.spare_limit`, plans a spare for every sector if the enclave can hold that many.
    pub fn new(geometry: Geometry, sector_count: u32, config: &MemberConfig) -> Self {
        let (sector_count, cell_bytes) =
            (u64::from(sector_count), CellLayout::get_cell_bytes(geometry) as u64);
        let (table_bytes, bytes_per_spare) = (sector_count * cell_bytes, CELLS_PER_SPARE * cell_bytes);
        let counter_bytes = sector_count
            * (size_of::<CellCounter>()
                + size_of::<EncryptedHeader>()
                + LabelTable::get_bytes_per_sector(geometry)) as u64;
        let spare_capacity = MAX_ENCLAVE_BYTES.saturating_sub(table_bytes + counter_bytes) / bytes_per_spare;
        let default_limit = if spare_capacity >= sector_count {
            // A sector has one spare, so the count never reaches three quarters of this.
            2 * sector_count
        } else {
            spare_capacity.max(sector_count / MIN_SPARE_DIVISOR)
        };
        let spare_limit = config.spare_limit.unwrap_or(default_limit.max(config.limits.min_spare_limit));
        let spare_bytes = spare_limit.min(sector_count) * bytes_per_spare;
        Self { table_bytes, counter_bytes, spare_bytes, spare_limit }
    }

    /// Returns the bytes of a full member without spares.
    pub fn get_resting_bytes(self) -> u64 {
        self.table_bytes + self.counter_bytes
    }

    pub fn get_total_bytes(self) -> u64 {
        self.get_resting_bytes() + self.spare_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_plan(sector_count: u32, spare_limit: Option<u64>) -> MemoryPlan {
        MemoryPlan::new(Geometry::STANDARD, sector_count, &MemberConfig { spare_limit, ..Default::default() })
    }

    #[test]
    fn resting_memory_is_within_155_percent_of_the_data() {
        let array_bytes = 13 * create_plan(1000, None).get_resting_bytes();
        assert_eq!(array_bytes, 13 * 1000 * 472);
        assert!(100 * array_bytes <= 155 * 1000 * 4096);
    }

    #[test]
    fn the_default_plans_a_spare_per_sector_and_never_reaches_the_vacancy_threshold() {
        for sector_count in [1, 196_608, 262_144, 3_000_000, 24_800_000] {
            let plan = create_plan(sector_count, None);
            assert_eq!(plan.spare_bytes, u64::from(sector_count) * 864);
            assert!(plan.spare_limit * 3 / 4 > u64::from(sector_count), "{plan:?}");
        }
    }

    #[test]
    fn a_large_table_leaves_the_rest_of_its_enclave_to_spares() {
        let plan = create_plan(50_000_000, None);
        assert!((MAX_ENCLAVE_BYTES - 864..=MAX_ENCLAVE_BYTES).contains(&plan.get_total_bytes()), "{plan:?}");
        assert_eq!(create_plan(76_000_000, None).spare_limit, 76_000_000 / 32);
    }

    #[test]
    fn an_explicit_limit_bounds_the_planned_spares() {
        let plan = create_plan(1000, Some(10));
        assert_eq!((plan.spare_limit, plan.spare_bytes), (10, 8640));
        assert_eq!(create_plan(1000, Some(u64::MAX)).spare_bytes, 864_000);
    }
}
