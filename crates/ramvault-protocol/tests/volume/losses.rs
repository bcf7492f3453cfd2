//! Majority seals of the model arrays, and which sectors they have really lost.

use ramvault_protocol::volume::{Corruption, LostSector, Operation, Outcome, SectorContent, VolumeError};
use ramvault_protocol::{ArrayCommand, ArrayEvent, MemberStates, StoredValue};

use crate::checker::parse_plaintext;
use crate::simulation::Simulation;

impl Simulation {
    /// Rolls `open_count` of the ordered commands of `signer` forward, and then loses the bodies of `lost_indexes`.
    /// Only the array's owner hears of it, and before those commits.
    pub fn seal_array(
        &mut self,
        signer: usize,
        array: usize,
        open_count: usize,
        lost_indexes: impl IntoIterator<Item = u32>,
    ) {
        let commands = &mut self.signers[signer].connections[array].ordered_commands;
        for command in Vec::from_iter(commands.drain(..open_count.min(commands.len()))) {
            let is_write = matches!(command, ArrayCommand::Write { .. });
            self.execute_command(signer, array, command);
            self.checker.rolled_forward_steps.extend(is_write.then_some(self.checker.step));
        }
        self.arrays[array].lost_bodies.extend(lost_indexes);
        let owner_epoch = Some(self.arrays[array].owner_epoch);
        let owner = self
            .signers
            .iter()
            .position(|signer| !signer.has_crashed && signer.connections[array].epoch == owner_epoch);
        let Some(owner) = owner else { return };
        let kept_tokens =
            self.signers[owner].connections[array].events.iter().filter_map(|event| match event {
                ArrayEvent::Acknowledged { token } => Some(*token),
                _ => None,
            });
        let last_kept_token = kept_tokens.max().unwrap_or(0);
        self.deliver_event(owner, array, ArrayEvent::MajoritySealed { last_kept_token });
    }

    /// A majority seal that keeps every open write of `signer`, and no body.
    pub fn lose_all_bodies(&mut self, signer: usize, array: usize) {
        self.seal_array(signer, array, usize::MAX, 0..self.arrays[array].cells.len() as u32);
    }

    pub fn report_headerless_sectors(&mut self, signer: usize, array: usize) {
        for has_headerless_sectors in [false, true] {
            let members = MemberStates { has_headerless_sectors, ..MemberStates::default() };
            self.deliver_event(signer, array, ArrayEvent::Members(members));
        }
    }

    pub fn report_header_quorum(&mut self, signer: usize, array: usize) {
        let members = MemberStates { has_header_quorum: true, ..MemberStates::default() };
        self.deliver_event(signer, array, ArrayEvent::Members(members));
    }

    /// Returns the array and the index of the sector's line, or else of its home copy.
    pub fn find_cell(&self, sector: u64) -> (usize, u32) {
        let (cache, location) = (self.layout.cache_array(), self.layout.locate_sector(sector).unwrap());
        let is_line = |cell: &StoredValue| matches!(cell, StoredValue::Written(line) if parse_plaintext(line).0 == sector);
        let line = self.arrays[cache].cells.iter().position(is_line);
        line.map_or((location.home, location.index.0), |line| (cache, line as u32))
    }

    /// Returns the error of a new signer's read, if the arrays have no provable copy of the sector's value.
    pub fn find_loss(&self, sector: u64) -> Option<LostSector> {
        let (value, location) =
            (self.checker.get_current_value(sector), self.layout.locate_sector(sector).unwrap());
        let (array, index) = self.find_cell(sector);
        let has_header = !self.arrays[array].headerless_cells.contains(&index);
        let has_home_copy = self.arrays[location.home].has_body(location.index.0)
            && self.checker.read_home_copy(&self.arrays, sector) == *value;
        // The model never loses a label, which also shows a tombstone.
        let is_tombstone_line = array != location.home && value.content == SectorContent::Discarded;
        let is_readable =
            is_tombstone_line || self.arrays[array].has_body(index) || (has_header && has_home_copy);
        (!is_readable).then_some(LostSector { sector, version: has_header.then_some(value.version) })
    }

    /// Returns the error of each sector that `signer` cannot read. The checker verifies the others.
    pub fn read_all_sectors(&mut self, signer: usize) -> Vec<LostSector> {
        Vec::from_iter((0..self.layout.capacity()).filter_map(|sector| {
            let read = self.read(signer, sector);
            self.run_all_arrays(signer);
            match self.get_result(read) {
                Some(Ok(_)) => None,
                Some(&Err(VolumeError::Corrupt(Corruption::LostSector(lost)))) => Some(lost),
                result => panic!("the read of sector {sector} ended as {result:?}"),
            }
        }))
    }

    /// Attaches a successor, and asserts that it lists and refuses exactly the lost sectors. Returns it and those.
    pub fn verify_successor(&mut self) -> (usize, Vec<u64>) {
        let expected =
            Vec::from_iter((0..self.layout.capacity()).filter_map(|sector| self.find_loss(sector)));
        let successor = self.attach_signer();
        let listing = self.submit(successor, Operation::FindDamagedSectors { first_sector: 0 });
        self.run_all_arrays(successor);
        let Some(Ok(Outcome::DamagedSectors(mut sectors))) = self.get_result(listing).cloned() else {
            panic!("the listing ended as {:?}", self.get_result(listing))
        };
        sectors.sort_unstable();
        assert_eq!(self.read_all_sectors(successor), expected);
        assert_eq!(sectors, Vec::from_iter(expected.iter().map(|lost| lost.sector)));
        (successor, sectors)
    }

    /// `signer` must own every array with `epoch`, and be idle.
    pub fn assert_memory_is_restored(&mut self, signer: usize, epoch: u32) {
        let expected =
            Vec::from_iter((0..self.layout.capacity()).filter_map(|sector| self.find_loss(sector)));
        for &LostSector { sector, .. } in &expected {
            let was_held = self.signers[signer].state.get_config().keep_volume_in_memory
                || self.find_cell(sector).0 == self.layout.cache_array();
            let is_own_write = self.checker.get_current_value(sector).version.epoch == epoch;
            assert!(!(was_held && is_own_write), "the live signer has lost its write of sector {sector}");
        }
        assert_eq!(self.read_all_sectors(signer), expected, "only the signer's memory has a sector");
    }
}
