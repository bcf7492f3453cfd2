//! Finds the sectors that may be lost from their headers, without reading their bodies.

use smallvec::SmallVec;

use super::read_token::{ReadResult, ReadToken};
use super::scheduler::Step;
use super::{OperationId, Outcome, Overload, VolumeError, VolumeState};
use crate::StoredValue;

/// The sectors that one `Operation::FindDamagedSectors` covers: one full request to each of 64 homes.
pub const LISTING_PAGE_SECTORS: u64 = 8_192;
/// Header reads outlive an operation that times out, so they have their own limit.
const MAX_OPEN_LISTING_READS: usize = 4 * LISTING_PAGE_SECTORS as usize;

impl<C> VolumeState<C> {
    pub(super) fn open_listing(&mut self, first_sector: u64) -> Result<OperationId, VolumeError> {
        self.check_sector(first_sector)?;
        self.check_volume_admission(&[])?;
        Ok(self.open_operation(SmallVec::new(), Step::FindDamagedSectors(first_sector)))
    }

    pub(super) fn run_listing(&mut self, id: OperationId, first_sector: u64) -> Result<(), VolumeError> {
        if self.listing_reads.len() >= MAX_OPEN_LISTING_READS {
            return Err(VolumeError::Overloaded(Overload::HeaderReads { limit: MAX_OPEN_LISTING_READS }));
        }
        let mut unchecked_sectors = Vec::new();
        for sector in first_sector..first_sector + LISTING_PAGE_SECTORS {
            let Some(location) = self.layout.locate_sector(sector) else { break };
            if self.is_ready() && self.sectors.has_value(sector as u32, location) {
                continue;
            }
            let (array, index) = match self.sectors.find_key(sector as u32).filter(|_| self.is_ready()) {
                Some(key) => self.find_value_location(key),
                None => (location.home, location.index),
            };
            if self.is_home_ready(array) && self.check_availability(array).is_ok() {
                let token = ReadToken::Listing(self.listing_reads.insert((id, sector)));
                self.commands.push_back((array, token.create_command(index)));
                self.scheduler.block(id);
            } else {
                unchecked_sectors.push(sector);
            }
        }
        if self.is_ready() {
            self.wait_for_confirmation(id);
        }
        self.scheduler[id].step = Step::Complete(Ok(Outcome::DamagedSectors(unchecked_sectors)));
        Ok(())
    }

    pub(super) fn handle_listing_result(&mut self, key: u32, result: ReadResult) {
        let (id, sector) = self.listing_reads.remove(key);
        let is_intact = match result {
            Ok(StoredValue::Header(report)) => self
                .decode_report(report)
                .map_or(report.has_enough_shards, |header| header.is_readable(report)),
            result => result == Ok(StoredValue::Unwritten),
        };
        if !is_intact
            && self.scheduler.is_open(id)
            && let Step::Complete(Ok(Outcome::DamagedSectors(sectors))) = &mut self.scheduler[id].step
        {
            sectors.push(sector);
        }
        self.scheduler.wake(id);
    }
}
