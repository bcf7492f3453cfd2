//! Loads a sector from its home into memory.

use std::mem;

use super::header::decode_value;
use super::sectors::EntryKey;
use super::{Corruption, OperationId, SectorValue, UnavailableCause, VolumeError, VolumeState};
use crate::{ArrayCommand, ReadError, SectorIndex, StoredValue};

impl<C> VolumeState<C> {
    /// If the sector is not in memory, blocks operation `id` until it is. Operations share one load.
    pub(super) fn get_or_load_value(&mut self, key: EntryKey, id: OperationId) -> Option<&SectorValue> {
        let entry = &mut self.sectors[key];
        if entry.value.is_none() {
            entry.load_waiters.push(id);
            self.scheduler.block(id);
            if !mem::replace(&mut entry.is_loading, true) {
                // The load pins its entry, so `key` identifies it until the answer arrives.
                let read = ArrayCommand::Read { token: key.into(), sector: entry.location.index };
                self.commands.push_back((entry.location.home, read));
                self.sectors.pin(key);
                self.open_load_count += 1;
                self.counters.home_read_count += 1;
            }
        }
        self.sectors[key].value.as_ref()
    }

    /// Makes `value` the sector's newest, and resumes the operations that wait for its load.
    pub(super) fn set_value(&mut self, key: EntryKey, value: SectorValue) {
        let entry = &mut self.sectors[key];
        let previous = entry.value.replace(value);
        for id in mem::take(&mut entry.load_waiters) {
            self.scheduler.wake(id);
        }
        self.sectors.release_value(previous);
    }

    pub(super) fn handle_home_read(&mut self, token: u64, result: Result<StoredValue, ReadError>) {
        let key = token as EntryKey;
        assert!(mem::take(&mut self.sectors[key].is_loading), "read token {token} is not open");
        self.open_load_count -= 1;
        // A write that was assigned during the load is newer than the answer.
        if self.sectors[key].value.is_none() {
            match self.verify_home_value(key, result) {
                Ok(value) => self.set_value(key, value),
                Err(error) => {
                    for id in mem::take(&mut self.sectors[key].load_waiters) {
                        if self.scheduler.is_open(id) {
                            self.fail_operation(id, error.clone());
                        }
                    }
                }
            }
        }
        self.sectors.unpin(key);
    }

    fn verify_home_value(
        &self,
        key: EntryKey,
        result: Result<StoredValue, ReadError>,
    ) -> Result<SectorValue, VolumeError> {
        let (sector, location) = (self.sectors[key].sector, self.sectors[key].location);
        let decoded =
            match result.map_err(|error| self.convert_read_error(location.home, location.index, error))? {
                StoredValue::Unwritten => return Ok(SectorValue::UNWRITTEN),
                StoredValue::Written(plaintext) => decode_value(plaintext, self.next_version),
                // The volume stores a tombstone at a home, never an array discard.
                StoredValue::Discarded => None,
            };
        match decoded {
            Some((stored_sector, value)) if stored_sector == sector => Ok(value),
            _ => Err(VolumeError::Corrupt(Corruption::InvalidHeader {
                array: self.layout.get_array_name(location.home),
                index: location.index.0,
            })),
        }
    }

    pub(super) fn convert_read_error(
        &self,
        array: usize,
        index: SectorIndex,
        error: ReadError,
    ) -> VolumeError {
        let array = self.layout.get_array_name(array);
        match error {
            ReadError::Unavailable(cause) => {
                VolumeError::Unavailable(UnavailableCause::Array { array, cause })
            }
            ReadError::Corrupt => VolumeError::Corrupt(Corruption::Undecodable { array, index: index.0 }),
        }
    }
}
