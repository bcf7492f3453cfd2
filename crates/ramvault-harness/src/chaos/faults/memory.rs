//! Changes to the shards in the memory of members.

use std::time::Duration;

use anyhow::{Result, ensure};
use ramvault_protocol::{CellLayout, SectorIndex};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::FaultScript;
use crate::chaos::testbed::{RECOVERY_TIMEOUT, describe_members, retry_until_ok};
use crate::memory::EnclaveMemory;

const CORRUPTED_CELL_COUNT: usize = 200;
/// The scrub checks at least this many sectors in each `min_scrub_interval`.
const MIN_RANGE_SECTORS: u32 = 128;

/// Such a cell has no shard, so a change to its other bytes is no damage.
fn is_unwritten(cell: &[u8]) -> bool {
    cell[..CellLayout::HEADER_BYTES] == [0; CellLayout::HEADER_BYTES]
}

impl FaultScript<'_> {
    pub(super) fn corrupt_shards(&mut self, array: usize) -> Result<()> {
        // The workload's hot sectors have the lowest indexes, so half of the cells are drawn from there.
        let sector_count = self.testbed.get_genesis(array).sector_count;
        let limits =
            [sector_count.div_ceil(100), sector_count].into_iter().cycle().take(CORRUPTED_CELL_COUNT);
        let mut indexes: Vec<_> =
            limits.map(|limit| SectorIndex(self.random.random_range(0..limit))).collect();
        indexes.sort();
        indexes.dedup();
        let read_cells = |memory: &EnclaveMemory| -> Result<Vec<_>> {
            indexes.iter().map(|&index| Ok(memory.read_cell(index)?)).collect()
        };
        let mut members = Vec::new();
        for &slot in &self.target_slots {
            let memory = self.testbed.open_memory(array, slot)?;
            members.push((slot, read_cells(&memory)?, memory));
        }
        self.sleep_randomly(100..1200);

        let mut changed_cells = Vec::new();
        for (slot, old_cells, memory) in &members {
            for (&index, old_cell) in indexes.iter().zip(old_cells) {
                let current_cell = memory.read_cell(index)?;
                let mut cell = current_cell.clone();
                match self.random.random_range(0..4) {
                    0 => {
                        cell[self.random.random_range(0..current_cell.len())] ^=
                            1 << self.random.random_range(0..8)
                    }
                    1 => {
                        cell[self.random.random_range(CellLayout::VERSION)] ^=
                            1 << self.random.random_range(0..8)
                    }
                    2 => cell.clone_from(old_cells.choose(&mut self.random).expect("`indexes` is not empty")),
                    _ => cell.clone_from(old_cell),
                }
                if cell != current_cell && !(is_unwritten(&cell) && is_unwritten(&current_cell)) {
                    memory.write_cell(index, &cell)?;
                    changed_cells.push((*slot, memory, index, cell));
                }
            }
        }
        // A refill now has the other targets' changed cells among its sources.
        let killed_slots = &self.target_slots[..self.random.random_range(0..=1)];
        self.testbed.kill_members(array, killed_slots)?;
        changed_cells.retain(|(slot, ..)| !killed_slots.contains(slot));
        self.description =
            format!("{} cells on slots {:?}; kill {killed_slots:?}", changed_cells.len(), self.target_slots);
        retry_until_ok(self.compute_repair_timeout(array), || {
            // A failed read means that the process has exited, which the round reports.
            changed_cells.retain(|(_, memory, index, cell)| {
                memory.read_cell(*index).is_ok_and(|current| current == *cell)
            });
            let cells =
                Vec::from_iter(changed_cells.iter().take(8).map(|(slot, _, index, _)| (slot, index.0)));
            ensure!(
                cells.is_empty(),
                "{} cells are not repaired; the first (slot, sector): {cells:?}",
                changed_cells.len()
            );
            Ok(())
        })
    }

    /// Only the scrub finds a cell that nobody reads, so this covers two of its passes.
    fn compute_repair_timeout(&self, array: usize) -> Duration {
        let layout = &self.testbed.cluster().get_layout().arrays[array];
        let range_count =
            layout.genesis.sector_count.div_ceil(MIN_RANGE_SECTORS * layout.members.len() as u32);
        let config = &layout.member_config;
        RECOVERY_TIMEOUT + 2 * config.scrub_period.max(config.min_scrub_interval * range_count)
    }

    /// A member that finds a bad tag may change the cell before it has a shard to put there.
    pub(super) fn wait_until_undamaged(&self, array: usize) -> Result<()> {
        retry_until_ok(RECOVERY_TIMEOUT, || {
            let statuses = self.testbed.list_statuses(array)?;
            let is_undamaged = statuses.iter().all(|status| status.member.damaged_count == 0);
            ensure!(is_undamaged, "array {array} stays damaged:{}", describe_members(&statuses));
            Ok(())
        })
    }
}
