//! Loads a sector from its line or its home into memory.

use std::mem;

use super::header::{Header, decode_header, decode_value};
use super::read_token::{LoadStage, ReadResult, ReadToken};
use super::sectors::EntryKey;
use super::{
    Corruption, HomeLocation, LostSector, OperationId, SectorContent, SectorValue, UnavailableCause,
    VolumeError, VolumeState, VolumeVersion,
};
use crate::{HeaderReport, ReadError, SectorIndex, StoredValue};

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

    /// Starts a load that counts toward `max_open_operations`.
    pub(super) fn start_load(&mut self, key: EntryKey) {
        if !self.sectors[key].is_loading {
            self.sectors[key].is_loading_for_operation = true;
            self.open_load_count += 1;
            self.start_background_load(key);
        }
    }

    pub(super) fn start_background_load(&mut self, key: EntryKey) {
        if !self.sectors[key].is_loading {
            self.begin_load(key);
            self.send_load_command(LoadStage::Body, key);
            self.counters.home_read_count += u64::from(self.sectors[key].line.is_none());
        }
    }

    /// The caller reads the body, and passes the result to `handle_load_result`.
    pub(super) fn begin_load(&mut self, key: EntryKey) {
        self.sectors[key].is_loading = true;
        // The load pins its entry, so `key` identifies it until the last answer arrives.
        self.sectors.pin(key);
        self.record_open_load(self.find_value_location(key).0);
    }

    pub(super) fn send_load(&mut self, stage: LoadStage, key: EntryKey) {
        let array = self.send_load_command(stage, key);
        self.record_open_load(array);
    }

    fn record_open_load(&mut self, array: usize) {
        self.arrays[array].record_read_start(self.now);
        self.arrays[array].open_load_count += 1;
        self.arrays[array].silent_since.get_or_insert(self.now);
    }

    /// Returns the array that it reads.
    fn send_load_command(&mut self, stage: LoadStage, key: EntryKey) -> usize {
        let HomeLocation { home, index } = self.sectors[key].location;
        let (array, index) =
            if stage == LoadStage::HomeCopy { (home, index) } else { self.find_value_location(key) };
        self.commands.push_back((array, ReadToken::Load(stage, key).create_command(index)));
        array
    }

    /// Returns the array and the index. They cannot change while the sector's value is not in memory.
    pub(super) fn find_value_location(&self, key: EntryKey) -> (usize, SectorIndex) {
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
        let previous = self.swap_value(key, value);
        self.sectors.release_value(previous);
    }

    /// Like `set_value`, but leaves the release of the previous value to the caller.
    pub(super) fn swap_value(&mut self, key: EntryKey, value: SectorValue) -> Option<SectorValue> {
        for id in mem::take(&mut self.sectors[key].load_waiters) {
            self.scheduler.wake(id);
        }
        self.sectors.replace_value(key, Some(value))
    }

    pub(super) fn handle_load_result(
        &mut self,
        array: usize,
        stage: LoadStage,
        key: EntryKey,
        result: ReadResult,
    ) {
        let is_unavailable = matches!(result, Err(ReadError::Unavailable(_)));
        // The array's read timeout is fixed, and an operation has its own.
        if is_unavailable && self.check_availability(array).is_ok() {
            self.sectors[key].load_waiters.retain(|id| self.scheduler.is_open(*id));
            if !self.sectors[key].load_waiters.is_empty() {
                self.send_load_command(stage, key);
                return;
            }
        }
        assert!(self.sectors[key].is_loading, "entry {key} has no open load");
        self.arrays[array].open_load_count -= 1;
        let mut failure = None;
        // A write that was assigned during the load is newer than the answer.
        if self.sectors[key].value.is_none() {
            match self.advance_load(stage, key, result) {
                Ok(()) if self.sectors[key].value.is_none() => return,
                Ok(()) => {}
                Err(error) => self.fail_load_waiters(key, failure.insert(error)),
            }
        }
        self.sectors[key].is_loading = false;
        self.open_load_count -= usize::from(mem::take(&mut self.sectors[key].is_loading_for_operation));
        if self.lost_headers.remove(&key).is_some() && is_unavailable {
            self.arrays[array].unproven_lines.insert(self.sectors[key].sector);
        }
        let should_retry = is_unavailable && stage != LoadStage::HomeCopy;
        self.finish_line_preload(key, should_retry);
        self.handle_scan_load(key, should_retry);
        self.handle_snapshot_load(key, failure.as_ref());
        self.handle_line_load(key);
        self.sectors.unpin(key);
    }

    /// `Ok` means that it has set the sector's value, or has sent the read of the next stage.
    fn advance_load(
        &mut self,
        stage: LoadStage,
        key: EntryKey,
        result: ReadResult,
    ) -> Result<(), VolumeError> {
        let (home, (array, index)) = (self.sectors[key].location.home, self.find_value_location(key));
        let sector = self.sectors[key].sector;
        let decode = |plaintext| {
            decode_value(plaintext, self.next_version)
                .filter(|(actual, _)| *actual == sector)
                .map(|(_, value)| value)
        };
        let value = match (stage, result) {
            (_, Err(error @ ReadError::Unavailable(_))) => {
                return Err(self.convert_read_error(
                    if stage == LoadStage::HomeCopy { home } else { array },
                    index,
                    error,
                ));
            }
            (LoadStage::HomeCopy, result) => {
                let copy =
                    if let Ok(StoredValue::Written(plaintext)) = result { decode(plaintext) } else { None };
                self.set_loaded_value(key, self.prove_copy(key, &self.lost_headers[&key], copy)?);
                self.rewrite_sector(array, key);
                return Ok(());
            }
            (LoadStage::Body, Err(ReadError::Corrupt)) => {
                self.send_load(LoadStage::Header, key);
                return Ok(());
            }
            (_, Err(ReadError::Corrupt) | Ok(StoredValue::Header(HeaderReport { header: None, .. }))) => {
                return Err(self.describe_lost_sector(key, VolumeVersion::UNWRITTEN));
            }
            (_, Ok(StoredValue::Header(report))) => {
                match self.decode_report(report).filter(|header| header.sector == sector) {
                    Some(header @ Header { content: None, .. }) => return self.request_copy(key, header),
                    Some(Header { version, content: Some(content), .. }) => {
                        Some(SectorValue { version, content })
                    }
                    None => None,
                }
            }
            (_, Ok(StoredValue::Unwritten)) if array == home => Some(SectorValue::UNWRITTEN),
            (_, Ok(StoredValue::Written(plaintext))) => decode(plaintext),
            // The volume stores a tombstone, never an array discard, as the value of a sector.
            (_, Ok(StoredValue::Unwritten | StoredValue::Discarded | StoredValue::Label(_))) => None,
        };
        let invalid_header =
            Corruption::InvalidHeader { array: self.layout.get_array_name(array), index: index.0 };
        let value = value.ok_or(VolumeError::Corrupt(invalid_header))?;
        if value.content == SectorContent::Lost {
            return Err(self.describe_lost_sector(key, value.version));
        }
        self.set_loaded_value(key, value);
        Ok(())
    }

    fn fail_load_waiters(&mut self, key: EntryKey, error: &VolumeError) {
        if matches!(error, VolumeError::Corrupt(_)) {
            // The first corrupt sector permits direct writes with `AlwaysCache`.
            self.lines.should_wake_waiters |= self.corrupt_sectors.is_empty();
            self.corrupt_sectors.insert(SectorIndex(self.sectors[key].sector));
        }
        for id in mem::take(&mut self.sectors[key].load_waiters) {
            if self.scheduler.is_open(id) && !self.skip_old_value(id, key, error) {
                self.fail_operation(id, error.clone());
            }
        }
    }

    pub(super) fn decode_report(&self, report: HeaderReport) -> Option<Header> {
        decode_header(report.header?, self.next_version)
    }

    /// `version` is `UNWRITTEN` if it is unknown.
    pub(super) fn describe_lost_sector(&self, key: EntryKey, version: VolumeVersion) -> VolumeError {
        let version = Some(version).filter(|&version| version != VolumeVersion::UNWRITTEN);
        VolumeError::Corrupt(Corruption::LostSector(LostSector {
            sector: self.sectors[key].sector.into(),
            version,
        }))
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
