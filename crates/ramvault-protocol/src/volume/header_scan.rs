//! Reads every header of an array in the background, and rewrites the sectors that lack their body or their header.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::read_token::{ReadResult, ReadToken};
use super::sectors::EntryKey;
use super::{HomeLocation, VolumeState};
use crate::{ReadError, SectorIndex, StoredValue, Timestamp};

/// While callers have open operations, a backfill starts at most one batch in this time.
const BACKFILL_INTERVAL: Duration = Duration::from_millis(20);
/// A backfill yields to loads and to a write backlog for at most this time per batch.
const MAX_BACKFILL_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ScanPurpose {
    /// Follows the attach of a home whose majority seal no signer may have seen. It yields like a backfill.
    #[default]
    Repair,
    /// Adds the headers that protocol version 5 did not store. It yields to the callers.
    Backfill,
    /// Follows a majority seal. It does not yield, because a crash of the signer would lose what it has not rewritten.
    Restore,
}

#[derive(Default)]
struct Scan {
    purpose: ScanPurpose,
    next_index: u32,
    /// The lowest index whose read timed out. The scan returns to it after the later ones, which may not wait.
    retry_index: Option<u32>,
    open_read_count: usize,
    /// The entries to rewrite once they are loaded, each with its index in the scanned array.
    awaited_loads: BTreeMap<EntryKey, SectorIndex>,
}

#[derive(Default)]
pub(super) struct HeaderScans {
    by_array: BTreeMap<usize, Scan>,
    /// The array of the last backfill batch, and its start.
    last_backfill: Option<(usize, Timestamp)>,
    /// The homes of which this signer has been offered a copy.
    offered_homes: BTreeSet<usize>,
}

impl<C> VolumeState<C> {
    /// The number of lines and home sectors that have yet to be checked, and restored if possible, after a majority seal.
    pub fn get_unrestored_count(&self) -> u64 {
        self.count_unscanned_sectors(ScanPurpose::Restore)
    }

    /// The number of lines and home sectors that have yet to be checked for a missing header. It is 0 only once a read
    /// quorum of each array has reported every header.
    pub fn get_backfill_count(&self) -> u64 {
        let is_unconfirmed = |&array: &usize| {
            !self.arrays[array].members.has_header_quorum
                && self.scans.by_array.get(&array).is_none_or(|scan| scan.purpose != ScanPurpose::Backfill)
        };
        let count_unconfirmed = |array: usize| match self.arrays[array].members.has_headerless_sectors {
            // Its scan has ended, or a restore has taken it over.
            true => 1,
            false => u64::from(self.layout.get_sector_count(array)),
        };
        let unconfirmed_count: u64 =
            (0..self.arrays.len()).filter(is_unconfirmed).map(count_unconfirmed).sum();
        unconfirmed_count + self.count_unscanned_sectors(ScanPurpose::Backfill)
    }

    /// A scan counts until its last batch has committed.
    fn count_unscanned_sectors(&self, purpose: ScanPurpose) -> u64 {
        let scans = self.scans.by_array.iter().filter(|(_, scan)| scan.purpose == purpose);
        scans
            .map(|(&array, scan)| u64::from(self.layout.get_sector_count(array) - scan.next_index).max(1))
            .sum()
    }

    pub(super) fn is_restoring(&self, array: usize) -> bool {
        self.scans.by_array.get(&array).is_some_and(|scan| scan.purpose == ScanPurpose::Restore)
    }

    /// Starts a scan of `array`, or restarts its open one.
    pub(super) fn start_scan(&mut self, array: usize, purpose: ScanPurpose) {
        let scan = self.scans.by_array.entry(array).or_default();
        (scan.purpose, scan.next_index, scan.retry_index) = (scan.purpose.max(purpose), 0, None);
    }

    /// The members cannot tell a lost sector from a tombstone or the outdated copy of a line, and report each such cell
    /// as damaged until it is rewritten.
    pub(super) fn start_repair_scan(&mut self, array: usize) {
        if array != self.layout.cache_array() {
            self.start_scan(array, ScanPurpose::Repair);
        }
    }

    /// A restore follows a majority seal that no signer saw. No offer replaces the home's damaged copy of a sector that has
    /// a line, and the members count as damaged until that line is evicted.
    pub(super) fn scan_offered_home(&mut self, home: usize) {
        // A close would wait for the scan of a home that does not answer.
        if self.is_home_ready(home)
            && self.check_availability(home).is_ok()
            && self.scans.offered_homes.insert(home)
        {
            self.start_scan(home, ScanPurpose::Restore);
        }
    }

    fn get_scan(&mut self, array: usize) -> &mut Scan {
        self.scans.by_array.get_mut(&array).expect("a scan outlasts its reads")
    }

    /// Runs after each event. The cache array goes first, because a line without a header can fail every attach.
    pub(super) fn continue_scans(&mut self) {
        let mut end = self.arrays.len();
        while let Some((&array, scan)) = self.scans.by_array.range(..end).next_back() {
            end = array;
            // A migration's repairs wait until it has activated the volume.
            let is_deferred = scan.purpose == ScanPurpose::Repair && self.serving_config.is_some();
            if is_deferred || self.has_open_batch(array) {
                continue;
            }
            if scan.next_index == self.layout.get_sector_count(array) && scan.retry_index.is_none() {
                self.scans.by_array.remove(&array);
                self.end_protection(array);
            } else if self.can_start_rewrites(array)
                && (scan.purpose == ScanPurpose::Restore || self.can_start_backfill(array))
            {
                self.start_scan_batch(array);
            }
        }
    }

    fn has_open_batch(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        let has_open_reads = |scan: &Scan| scan.open_read_count > 0 || !scan.awaited_loads.is_empty();
        !state.commits.has_reached(state.last_rewrite_token)
            || self.scans.by_array.get(&array).is_some_and(has_open_reads)
    }

    /// One batch is open at a time, apart from those of stalled arrays.
    fn can_start_backfill(&self, array: usize) -> bool {
        let is_due = |(last_array, start): (usize, Timestamp)| {
            (self.scheduler.get_open_count() == 0 || start.saturating_add(BACKFILL_INTERVAL) <= self.now)
                && (!self.has_open_batch(last_array)
                    || self.arrays[last_array].is_refusing
                    || self.is_home_stalled(last_array))
        };
        let is_overdue =
            |(_, start): (usize, Timestamp)| start.saturating_add(MAX_BACKFILL_DELAY) <= self.now;
        self.scans.last_backfill.is_none_or(is_due)
            && (self.scans.last_backfill.is_none_or(is_overdue)
                || (self.arrays[array].open_load_count == 0 && !self.has_write_backlog()))
    }

    fn start_scan_batch(&mut self, array: usize) {
        let (sector_count, batch_length) =
            (self.layout.get_sector_count(array), self.config.limits.preload_sectors);
        let scan = self.get_scan(array);
        if scan.next_index == sector_count {
            scan.next_index = scan.retry_index.take().expect("a scan at its end has an index to retry");
        }
        let indexes = scan.next_index..sector_count.min(scan.next_index.saturating_add(batch_length as u32));
        (scan.next_index, scan.open_read_count) = (indexes.end, indexes.len());
        if scan.purpose != ScanPurpose::Restore {
            self.scans.last_backfill = Some((array, self.now));
        }
        let commands =
            indexes.map(SectorIndex).map(|index| (array, ReadToken::Scan(index).create_command(index)));
        self.commands.extend(commands);
    }

    pub(super) fn handle_scan_result(&mut self, array: usize, index: SectorIndex, result: ReadResult) {
        self.get_scan(array).open_read_count -= 1;
        let is_readable = match result {
            Ok(StoredValue::Header(report)) if !(report.is_replicated && report.has_enough_shards) => {
                report.has_enough_shards
                    || self.decode_report(report).is_some_and(|header| header.content.is_some())
            }
            Ok(_) => return,
            Err(ReadError::Corrupt) => false,
            Err(ReadError::Unavailable(_)) => return self.schedule_scan_retry(array, index),
        };
        let sector = match array == self.layout.cache_array() {
            true => self.find_line_sector(index),
            false => self.layout.find_sector(HomeLocation { home: array, index }),
        };
        // The members themselves repair whatever their spares can still decode.
        let Some(sector) = sector else { return };
        let location = self.layout.locate_sector(sector.into()).expect("the sector is in range");
        if !is_readable && !self.sectors.has_value_or_line(sector, location) {
            return;
        }
        let key = self.sectors.pin_sector(sector, location);
        if self.sectors[key].value.is_some() {
            self.rewrite_sector(array, key);
        } else {
            self.get_scan(array).awaited_loads.insert(key, index);
            self.start_background_load(key);
        }
        self.sectors.unpin(key);
    }

    /// Call after any load. `should_retry` means that its array did not answer.
    pub(super) fn handle_scan_load(&mut self, key: EntryKey, should_retry: bool) {
        for array in [self.sectors[key].location.home, self.layout.cache_array()] {
            match self.scans.by_array.get_mut(&array).and_then(|scan| scan.awaited_loads.remove(&key)) {
                Some(_) if self.sectors[key].value.is_some() => self.rewrite_sector(array, key),
                Some(index) if should_retry => self.schedule_scan_retry(array, index),
                _ => {}
            }
        }
    }

    fn schedule_scan_retry(&mut self, array: usize, index: SectorIndex) {
        let scan = self.get_scan(array);
        scan.retry_index = Some(scan.retry_index.map_or(index.0, |earlier| earlier.min(index.0)));
    }
}
