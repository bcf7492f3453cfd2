//! Loads a sector from its line or its home into memory.

use std::mem;

use super::header::decode_value;
use super::sectors::EntryKey;
use super::{Corruption, HomeLocation, OperationId, SectorValue, UnavailableCause, VolumeError, VolumeState};
use crate::{ArrayCommand, ReadError, SectorIndex, StoredValue};

impl<C> VolumeState<C> {
    /// If the sector is not in memory, blocks operation `id` until it is. Operations share one load.
    pub(super) fn get_or_load_value(&mut self, key: EntryKey, id: OperationId) -> Option<&SectorValue> {
        if self.sectors[key].value.is_none() {
            self.sectors[key].load_waiters.push(id);
            self.scheduler.block(id);
            self.start_load(key);
        }
        self.sectors[key].value.as_ref()
    }

    /// The home's copy of a sector that has a line may be older, so only the line is ever read.
    pub(super) fn start_load(&mut self, key: EntryKey) {
        let entry = &mut self.sectors[key];
        if mem::replace(&mut entry.is_loading, true) {
            return;
        }
        entry.is_loading_for_operation = !entry.is_preloading && !entry.is_loading_for_write_back;
        self.open_load_count += usize::from(entry.is_loading_for_operation);
        let (array, sector) = self.find_value_location(key);
        // The load pins its entry, so `key` identifies it until the answer arrives.
        self.commands.push_back((array, ArrayCommand::Read { token: key.into(), sector }));
        self.sectors.pin(key);
        self.arrays[array].record_read_start(self.now);
        self.arrays[array].open_load_count += 1;
        self.arrays[array].silent_since.get_or_insert(self.now);
        self.counters.home_read_count += u64::from(self.sectors[key].line.is_none());
    }

    /// Returns the array and the index. They cannot change while the sector's value is not in memory.
    fn find_value_location(&self, key: EntryKey) -> (usize, SectorIndex) {
        let HomeLocation { home, index } = self.sectors[key].location;
        self.sectors[key].line.map_or((home, index), |line| (self.layout.cache_array(), line))
    }

    /// Like `set_value`, for a value that was read, and so is committed.
    pub(super) fn set_loaded_value(&mut self, key: EntryKey, value: SectorValue) {
        if self.sectors[key].line.is_some() {
            self.sectors[key].write_back_value = Some(value.clone());
        }
        self.set_value(key, value);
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

    pub(super) fn handle_load_result(
        &mut self,
        array: usize,
        token: u64,
        result: Result<StoredValue, ReadError>,
    ) {
        let key = token as EntryKey;
        // The array's read timeout is fixed, and an operation has its own.
        if matches!(result, Err(ReadError::Unavailable(_))) && self.check_availability(array).is_ok() {
            self.sectors[key].load_waiters.retain(|id| self.scheduler.is_open(*id));
            if !self.sectors[key].load_waiters.is_empty() {
                let (_, sector) = self.find_value_location(key);
                return self.commands.push_back((array, ArrayCommand::Read { token, sector }));
            }
        }
        assert!(mem::take(&mut self.sectors[key].is_loading), "read token {token} is not open");
        self.open_load_count -= usize::from(mem::take(&mut self.sectors[key].is_loading_for_operation));
        self.arrays[array].open_load_count -= 1;
        self.handle_preload_result(array, key, matches!(result, Err(ReadError::Unavailable(_))));
        // A write that was assigned during the load is newer than the answer.
        if self.sectors[key].value.is_none() {
            match self.verify_loaded_value(key, result) {
                Ok(value) => self.set_loaded_value(key, value),
                Err(error) => {
                    if matches!(error, VolumeError::Corrupt(_)) {
                        self.corrupt_sectors.insert(SectorIndex(self.sectors[key].sector));
                    }
                    for id in mem::take(&mut self.sectors[key].load_waiters) {
                        if self.scheduler.is_open(id) {
                            self.fail_operation(id, error.clone());
                        }
                    }
                }
            }
        }
        self.handle_line_load(key);
        self.sectors.unpin(key);
    }

    fn verify_loaded_value(
        &self,
        key: EntryKey,
        result: Result<StoredValue, ReadError>,
    ) -> Result<SectorValue, VolumeError> {
        let (entry, (array, index)) = (&self.sectors[key], self.find_value_location(key));
        let decoded = match result.map_err(|error| self.convert_read_error(array, index, error))? {
            StoredValue::Unwritten if entry.line.is_none() => return Ok(SectorValue::UNWRITTEN),
            StoredValue::Written(plaintext) => decode_value(plaintext, self.next_version),
            // The volume stores a tombstone, never an array discard, as the value of a sector.
            StoredValue::Unwritten
            | StoredValue::Discarded
            | StoredValue::Label(_)
            | StoredValue::Header(_) => None,
        };
        match decoded {
            Some((sector, value)) if sector == entry.sector => Ok(value),
            _ => Err(VolumeError::Corrupt(Corruption::InvalidHeader {
                array: self.layout.get_array_name(array),
                index: index.0,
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
