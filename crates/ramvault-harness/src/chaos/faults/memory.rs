//! Changes to the shards in the memory of members.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use ramvault_protocol::{CellLayout, SectorIndex};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::FaultScript;
use crate::memory::EnclaveMemory;

/// A member that still has a changed cell after this long is killed, to end the fault.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(2);
const CORRUPTED_CELL_COUNT: usize = 200;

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
                if cell != current_cell {
                    memory.write_cell(index, &cell)?;
                    changed_cells.push((*slot, memory, index, cell));
                }
            }
        }
        // A refill now has the other targets' changed cells among its sources.
        let killed_slots = &self.target_slots[..self.random.random_range(0..=1)];
        self.testbed.kill_members(array, killed_slots)?;
        changed_cells.retain(|(slot, ..)| !killed_slots.contains(slot));
        let changed_count = changed_cells.len();

        let deadline = Instant::now() + REPAIR_TIMEOUT;
        while !changed_cells.is_empty() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(100));
            // A member that finds a bad tag may change the cell before it has a shard to put there.
            let is_repaired =
                |slot| self.testbed.get_status(array, slot).is_ok_and(|s| s.member.damaged_count == 0);
            let repaired_slots: Vec<u8> =
                self.target_slots.iter().copied().filter(|&slot| is_repaired(slot)).collect();
            changed_cells.retain(|(slot, memory, index, cell)| {
                !repaired_slots.contains(slot)
                    || memory.read_cell(*index).is_ok_and(|current| current == *cell)
            });
        }
        let mut unrepaired_slots: Vec<u8> = changed_cells.iter().map(|(slot, ..)| *slot).collect();
        unrepaired_slots.dedup();
        self.description = format!(
            "{changed_count} cells on slots {:?}; kill {killed_slots:?} at once, and {unrepaired_slots:?} with {} \
             cells not yet rewritten",
            self.target_slots,
            changed_cells.len()
        );
        self.testbed.kill_members(array, &unrepaired_slots)
    }
}
