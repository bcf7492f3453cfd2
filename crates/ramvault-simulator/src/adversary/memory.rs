//! Faults in a member's memory.

use ramvault_protocol::Role;

use super::Adversary;
use crate::{Cluster, Corruption, NodeId};

/// The cells of one sector on every member of an array, at one time.
pub(super) struct Snapshot {
    array: usize,
    sector: u32,
    /// Each member's table cell, followed by its spare and provisional cells.
    cells: Vec<(NodeId, Vec<Vec<u8>>)>,
}

impl Adversary {
    pub(super) fn corrupt_sector(&mut self, cluster: &mut Cluster, array: usize, slot: usize) {
        let (member, sector) = (cluster.get_members(array)[slot], self.draw_sector(cluster, array));
        // Few distinct bits, so that a later flip often undoes an earlier one.
        let bit = self.random.choose(&self.flipped_bits);
        let corruption = match self.random.draw_index(6) {
            0 => Corruption::SwapWith(self.draw_sector(cluster, array)),
            1 => Corruption::FlipLogBit(bit),
            2 => Corruption::FlipBitAndRetag(bit),
            3 => Corruption::FlipHeaderBit(bit),
            _ => Corruption::FlipBit(bit),
        };
        // Damage to a whole table overflows whatever holds damaged sectors.
        let is_whole_table = self.random.draw_bool(0.25);
        let sectors =
            if is_whole_table { 0..cluster.get_config().sector_counts[array] } else { sector..sector + 1 };
        sectors.for_each(|sector| self.corrupt_within_limit(cluster, member, sector, corruption.clone()));
    }

    /// Records a sector's cells, or writes recorded or zeroed cells to as many members as the limit allows.
    pub(super) fn restore_cells(&mut self, cluster: &mut Cluster, array: usize) {
        let Some(Snapshot { array, sector, cells }) = self.snapshot.take() else {
            self.snapshot = Some(take_snapshot(cluster, array, self.draw_sector(cluster, array)));
            return;
        };
        let member_probability = self.random.choose(&[0.2, 0.8, 1.0]);
        let zero_probability = self.random.choose(&[0.0, 0.0, 0.5, 1.0]);
        let log_probability = self.random.choose(&[0.0, 0.5, 1.0]);
        for (member, recorded) in &cells {
            if !self.random.draw_bool(member_probability) {
                continue;
            }
            let index = self.random.draw_index(recorded.len()) * self.random.draw_index(2);
            let mut cell = recorded[index].clone();
            if self.random.draw_bool(zero_probability) {
                cell.fill(0);
            }
            let is_for_log = self.random.draw_bool(log_probability);
            let corruption =
                if is_for_log { Corruption::ReplaceLog(cell) } else { Corruption::Replace(cell) };
            self.corrupt_within_limit(cluster, *member, sector, corruption);
        }
        // The same cells may go into the log now and into the table later.
        self.snapshot = self.random.draw_bool(0.5).then_some(Snapshot { array, sector, cells });
    }

    fn draw_sector(&mut self, cluster: &Cluster, array: usize) -> u32 {
        let lost_sector = cluster.get_oracle(array).get_lost_sectors().first();
        match lost_sector.filter(|_| self.random.draw_bool(0.8)) {
            Some(sector) => sector.0,
            None => self.random.draw_index(cluster.get_config().sector_counts[array] as usize) as u32,
        }
    }

    fn corrupt_within_limit(
        &self,
        cluster: &mut Cluster,
        member: NodeId,
        sector: u32,
        corruption: Corruption,
    ) {
        let (array, slot) = (cluster.get_array(member), cluster.get_slot(member).expect("it is a member"));
        // A retired member has wiped itself and exits, so the cell would only be the host's own copy.
        let is_listed = matches!(cluster.get_member(member).role(), Role::Refilling | Role::Voter);
        let is_exempt =
            is_lost_sector(cluster, array, sector) && !matches!(corruption, Corruption::SwapWith(_));
        let is_within_limit = !matches!(corruption, Corruption::SwapWith(_))
            && super::count_faults_with(cluster, array, sector, slot.index())
                <= cluster.get_geometry(array).loss_tolerance();
        let is_allowed = is_exempt || is_within_limit || self.may_take_down(cluster, array, slot.index());
        if cluster.is_alive(member) && is_listed && is_allowed {
            cluster.corrupt(member, sector, corruption);
        }
    }
}

fn is_lost_sector(cluster: &Cluster, array: usize, sector: u32) -> bool {
    cluster.get_oracle(array).get_lost_sectors().iter().any(|lost| lost.0 == sector)
}

fn take_snapshot(cluster: &mut Cluster, array: usize, sector: u32) -> Snapshot {
    let cells = cluster.get_members(array).into_iter().map(|member| {
        let mut cells = vec![cluster.copy_cell(member, sector)];
        cells.extend(cluster.copy_log_cells(member, sector));
        (member, cells)
    });
    Snapshot { array, sector, cells: cells.collect() }
}
