//! Restores sectors in place: offers copies from a backup to the version proof (`journal/restore.md`).

use smallvec::SmallVec;

use super::header::Header;
use super::read_token::{ReadResult, ReadToken};
use super::scheduler::{Step, Target};
use super::sectors::EntryKey;
use super::{
    InvalidArgument, OperationId, Outcome, Overload, SectorContent, SectorValue, VolumeError, VolumeState,
    VolumeVersion,
};
use crate::{ReadError, SectorIndex, StoredValue};

/// The most copies in one offer.
pub const MAX_OFFERED_COPIES: usize = 4_096;
/// Header reads outlive an operation that times out, so they have their own limit.
const MAX_OPEN_OFFER_READS: usize = 8 * MAX_OFFERED_COPIES;

/// Whether an offer of copies writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OfferMode {
    /// Stores each copy that is provably the lost write.
    Restore,
    /// Reports the same outcomes, and writes nothing.
    DryRun,
}

/// What became of an offered copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyOutcome {
    /// The sector is intact, and has the copy's version.
    Current,
    /// The sector is intact, and has another version or no header.
    Outdated,
    /// The sector was damaged, and the copy is its last write. Unless this is a dry run, the sector now has it.
    Restored,
    /// The sector is damaged, and nothing proves that the copy is its last write.
    Unproven,
    /// The sector's array did not answer, or has too many open writes.
    Unavailable,
}

/// An open header read.
pub(super) struct OfferRead {
    id: OperationId,
    /// The index of the copy, of its target and of its outcome.
    index: usize,
    mode: OfferMode,
}

impl<C> VolumeState<C> {
    /// Each target holds a copy, and pins its entry from before the header's read, as the proof requires.
    pub(super) fn open_offer(
        &mut self,
        copies: Vec<(u64, SectorValue)>,
        mode: OfferMode,
    ) -> Result<OperationId, VolumeError> {
        if copies.len() > MAX_OFFERED_COPIES {
            return Err(
                InvalidArgument::BatchLength { actual: copies.len(), limit: MAX_OFFERED_COPIES }.into()
            );
        }
        let locations: Vec<_> =
            copies.iter().map(|&(sector, _)| self.check_sector(sector)).collect::<Result<_, _>>()?;
        copies
            .iter()
            .filter_map(|(_, copy)| copy.content.get_body())
            .try_for_each(|body| self.check_body(body))?;
        self.check_volume_admission(&[])?;
        let id = self.open_operation(SmallVec::new(), Step::ReadOfferedHeaders(mode));
        for ((sector, copy), location) in copies.into_iter().zip(locations) {
            let (entry, body) =
                (self.sectors.pin_sector(sector as u32, location), copy.content.get_body().cloned());
            let target =
                Target { entry, is_discard: body.is_none(), body, expected_version: Some(copy.version) };
            self.scheduler[id].targets.push(target);
            let home = location.home;
            if !self.is_home_ready(home)
                && self.check_availability(home).is_ok()
                && self.arrays[home].attach_waiters.last() != Some(&id)
            {
                self.scheduler.block(id);
                self.arrays[home].attach_waiters.push(id);
            }
        }
        Ok(id)
    }

    pub(super) fn read_offered_headers(
        &mut self,
        id: OperationId,
        mode: OfferMode,
    ) -> Result<(), VolumeError> {
        let copy_count = self.scheduler[id].targets.len();
        if self.offer_reads.len() + copy_count > MAX_OPEN_OFFER_READS {
            return Err(VolumeError::Overloaded(Overload::HeaderReads { limit: MAX_OPEN_OFFER_READS }));
        }
        self.scheduler[id].step =
            Step::Complete(Ok(Outcome::Offered(vec![CopyOutcome::Unavailable; copy_count])));
        for index in 0..copy_count {
            let key = self.scheduler[id].targets[index].entry;
            let (array, array_index) = self.find_value_location(key);
            if mode == OfferMode::Restore {
                self.scan_offered_home(self.sectors[key].location.home);
            }
            if let Some(version) = self.sectors[key].value.as_ref().map(|value| value.version) {
                self.set_outcome(id, index, self.compare_versions(id, index, version));
            } else if self.is_home_ready(array) && self.check_availability(array).is_ok() {
                let token = ReadToken::Offer(self.offer_reads.insert(OfferRead { id, index, mode }));
                self.commands.push_back((array, token.create_command(array_index)));
                self.scheduler.block(id);
            }
        }
        if self.is_ready() {
            self.wait_for_confirmation(id);
        }
        Ok(())
    }

    fn compare_versions(&self, id: OperationId, index: usize, version: VolumeVersion) -> CopyOutcome {
        let is_equal = self.scheduler[id].targets[index].expected_version == Some(version);
        if is_equal { CopyOutcome::Current } else { CopyOutcome::Outdated }
    }

    /// Also releases the copy, so that another thread wipes it.
    fn set_outcome(&mut self, id: OperationId, index: usize, outcome: CopyOutcome) {
        let operation = &mut self.scheduler[id];
        if let Step::Complete(Ok(Outcome::Offered(outcomes))) = &mut operation.step {
            outcomes[index] = outcome;
        }
        let content = operation.targets[index].body.take().map(SectorContent::Written);
        self.sectors.release_value(content.map(|content| SectorValue { content, ..SectorValue::UNWRITTEN }));
    }

    pub(super) fn handle_offer_result(&mut self, key: u32, result: ReadResult) {
        let read = self.offer_reads.remove(key);
        if self.scheduler.is_open(read.id) {
            let outcome = self.judge_copy(&read, result);
            self.set_outcome(read.id, read.index, outcome);
            self.scheduler.wake(read.id);
        }
    }

    fn judge_copy(&mut self, read: &OfferRead, result: ReadResult) -> CopyOutcome {
        let &OfferRead { id, index, .. } = read;
        let key = self.scheduler[id].targets[index].entry;
        // A write or a load has overtaken the header's read.
        if let Some(value) = &self.sectors[key].value {
            return self.compare_versions(id, index, value.version);
        }
        let report = match result {
            Ok(StoredValue::Header(report)) => report,
            Ok(StoredValue::Unwritten) => return self.compare_versions(id, index, VolumeVersion::UNWRITTEN),
            Err(ReadError::Unavailable(_)) => return CopyOutcome::Unavailable,
            _ => return CopyOutcome::Unproven,
        };
        match self.decode_report(report).filter(|header| header.sector == self.sectors[key].sector) {
            Some(header) if header.is_readable(report) => self.compare_versions(id, index, header.version),
            Some(header) => self.restore_copy(read, key, &header),
            None if report.header.is_none() && report.has_enough_shards => CopyOutcome::Outdated,
            None => CopyOutcome::Unproven,
        }
    }

    fn restore_copy(&mut self, read: &OfferRead, key: EntryKey, header: &Header) -> CopyOutcome {
        let target = &self.scheduler[read.id].targets[read.index];
        let content = target.body.clone().map_or(SectorContent::Discarded, SectorContent::Written);
        let copy = target.expected_version.map(|version| SectorValue { version, content });
        let Ok(value) = self.prove_copy(key, header, copy) else { return CopyOutcome::Unproven };
        if read.mode == OfferMode::DryRun {
            return CopyOutcome::Restored;
        }
        let (array, _) = self.find_value_location(key);
        if self.check_write_limit(array).is_err() {
            return CopyOutcome::Unavailable;
        }
        self.set_loaded_value(key, value);
        self.corrupt_sectors.remove(SectorIndex(self.sectors[key].sector));
        let position = self.get_next_position(array);
        self.record_restore(key);
        self.rewrite_sector(array, key);
        self.wait_for_commit(position, read.id);
        CopyOutcome::Restored
    }
}
