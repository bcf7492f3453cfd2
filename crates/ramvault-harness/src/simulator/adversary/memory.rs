//! Faults in a member's memory.

use ramvault_protocol::{CellLayout, Role};

use super::{Adversary, count_down_slots_with};
use crate::simulator::{Cluster, Corruption, FaultLimit, NodeId};

impl Adversary {
    pub(super) fn corrupt_sector(&mut self, cluster: &mut Cluster, array: usize, slot: usize) {
        let member = cluster.get_members(array)[slot];
        let sector_count = cluster.get_config().sector_counts[array] as usize;
        let is_lost = !cluster.get_oracle(array).get_lost_sectors().is_empty() && self.random.draw_bool(0.8);
        if !cluster.is_alive(member) || cluster.get_member(member).role() == Role::Blank {
            return;
        }
        let sector = if is_lost { 0 } else { self.random.draw_index(sector_count) as u32 };
        let other_sector = self.random.draw_index(sector_count) as u32;
        // The stride is odd, so no bit repeats. A second flip would restore an old cell.
        self.last_bit += 37;
        let bit = self.last_bit;
        let is_written = |cell: Vec<u8>| cell[..CellLayout::HEADER_BYTES].iter().any(|&byte| byte != 0);
        // Moving a never-written cell erases one, which is a stale cell and has a tighter limit.
        let can_swap = !is_lost
            && [sector, other_sector].into_iter().all(|sector| is_written(cluster.copy_cell(member, sector)));
        let corruption = match self.random.draw_index(4) {
            // A second swap could restore an old cell.
            0 if can_swap && !self.swapped_members.contains(&member) => {
                self.swapped_members.push(member);
                Corruption::SwapWith(other_sector)
            }
            1 => Corruption::FlipLogBit(bit),
            _ => Corruption::FlipBit(bit),
        };
        if is_lost || self.may_corrupt(cluster, array, slot, self.has_restored_cell) {
            cluster.corrupt(member, sector, corruption);
        }
    }

    /// A read quorum and a write quorum share `decode_quorum` members, and one of them must be truthful.
    fn may_corrupt(&self, cluster: &Cluster, array: usize, slot: usize, has_stale_cell: bool) -> bool {
        let is_outvoted =
            count_down_slots_with(cluster, array, slot) < cluster.get_config().geometry.decode_quorum();
        self.may_take_down(cluster, array, slot) && (is_outvoted || !has_stale_cell)
    }

    pub(super) fn restore_cell(&mut self, cluster: &mut Cluster, member: NodeId) {
        let Some((member, sector, cell)) = self.old_cells.pop() else {
            let sector_count = cluster.get_config().sector_counts[cluster.get_array(member)];
            let sector = self.random.draw_index(sector_count as usize) as u32;
            return self.old_cells.push((member, sector, cluster.copy_cell(member, sector)));
        };
        let (array, slot) =
            (cluster.get_array(member), cluster.get_slot(member).expect("it is a member").index());
        let is_within_limit =
            self.fault_limit == FaultLimit::Parity && cluster.get_oracle(array).get_lost_sectors().is_empty();
        // A retired member has wiped itself and exits, so the cell would only be the host's own copy.
        let is_running = cluster.is_alive(member) && cluster.get_status(member).role != Role::Retired;
        if is_within_limit && is_running && self.may_corrupt(cluster, array, slot, true) {
            self.has_restored_cell = true;
            cluster.corrupt(member, sector, Corruption::Replace(cell));
        }
    }
}
