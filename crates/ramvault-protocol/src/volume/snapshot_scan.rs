//! Finds the values of a snapshot's pending sectors: in memory, in their lines or in their homes.
//!
//! A read is sent only for a sector that has neither a value in memory nor a line. If the sector is still pending when
//! the answer arrives, no write of it was sent in between, so the answer is the snapshot's value.

use std::collections::{BTreeSet, VecDeque};

use super::bulk::BulkPurpose;
use super::header::decode_value;
use super::location_set::LocationSet;
use super::read_token::{ReadResult, ReadToken};
use super::sectors::EntryKey;
use super::snapshot::{MAX_SCAN_BATCH_ITEMS, SnapshotId};
use super::{
    ArrayName, Corruption, HomeLocation, InvalidArgument, Outcome, ScanItem, ScanValue, SectorContent,
    SectorValue, VolumeError, VolumeLayout, VolumeState, VolumeVersion,
};
use crate::sector_set::SectorSet;
use crate::{ReadError, SectorIndex, StoredValue};

/// The most items and open reads that a scan has ahead of its caller.
const MAX_READ_AHEAD_SECTORS: usize = 8_192;
/// The read-ahead takes at most 1 / this of `max_snapshot_sectors`.
const READ_AHEAD_DIVISOR: usize = 4;
/// The most loads that a scan starts for lines. They use no bulk read.
const MAX_OPEN_LOADS: usize = 128;
/// The most header reads of all scans.
const MAX_OPEN_HEADER_READS: usize = 4_096;
/// A step's budget counts a skipped sector as 1, and a sector that it reads or copies as this.
const SECTOR_COST: usize = 4;

#[derive(Clone, Default)]
struct HomeCursor {
    next_index: u32,
    open_read_count: usize,
}

#[derive(Default)]
pub(super) struct ScanProgress {
    since: VolumeVersion,
    extra_sectors: SectorSet,
    /// Whether most pending sectors are older than `since`, so that their headers are read before their bodies.
    should_read_headers: bool,
    /// By home.
    cursors: Vec<HomeCursor>,
    /// They take turns.
    unfinished_homes: VecDeque<usize>,
    open_read_count: usize,
    awaited_loads: BTreeSet<EntryKey>,
}

impl ScanProgress {
    pub fn new(layout: &VolumeLayout) -> Self {
        let (cursors, homes) = (vec![HomeCursor::default(); layout.home_count()], 0..layout.home_count());
        Self { cursors, unfinished_homes: homes.collect(), ..Self::default() }
    }

    pub fn is_selected(&self, item: &ScanItem) -> bool {
        !matches!(&item.value, ScanValue::Stored(value) if self.is_unchanged(item.sector as u32, value.version))
    }

    fn is_unchanged(&self, sector: u32, version: VolumeVersion) -> bool {
        version < self.since && !self.extra_sectors.contains(SectorIndex(sector))
    }

    pub fn find_unfinished_home(&self) -> Option<usize> {
        self.unfinished_homes.front().copied()
    }

    fn add_open_reads(&mut self, home: usize, count: usize) {
        self.cursors[home].open_read_count += count;
        self.open_read_count += count;
    }

    fn remove_open_read(&mut self, home: usize) {
        self.cursors[home].open_read_count -= 1;
        self.open_read_count -= 1;
    }
}

/// What a scan does with a pending sector.
enum Visit {
    Add(ScanValue),
    /// An increment omits it.
    Omit,
    LoadLine,
    ReadHeader,
    ReadBody,
    /// Its array does not answer. It stays pending, and a later pass returns to it.
    Defer,
    /// Too many reads are open.
    Wait,
}

impl<C> VolumeState<C> {
    pub(super) fn select_changes(
        &mut self,
        index: usize,
        since: VolumeVersion,
        extra_sectors: &[u64],
    ) -> Result<(), VolumeError> {
        let version = self.snapshots.open[index].version;
        if since > version {
            return Err(InvalidArgument::FutureVersion { since, version }.into());
        }
        let restored_sectors = self.snapshots.changes.iter_restored_sectors(since).map(u64::from);
        let extra_sectors = Vec::from_iter(extra_sectors.iter().copied().chain(restored_sectors));
        let extra_locations: Vec<_> =
            extra_sectors.iter().map(|&sector| self.check_sector(sector)).collect::<Result<_, _>>()?;
        let changes = self.snapshots.changes.find_changes(since, version);
        let snapshot = &mut self.snapshots.open[index];
        snapshot.scan.since = since;
        snapshot.scan.should_read_headers = changes.is_none() && since != VolumeVersion::UNWRITTEN;
        extra_sectors
            .iter()
            .for_each(|&sector| _ = snapshot.scan.extra_sectors.insert(SectorIndex(sector as u32)));
        let mut candidates = changes.unwrap_or_else(|| LocationSet::new_full(&self.layout));
        extra_locations.into_iter().for_each(|location| candidates.insert(location));
        snapshot.pending.retain_all(&candidates);
        snapshot.items.retain(|item| {
            let location = self.layout.locate_sector(item.sector);
            snapshot.scan.is_selected(item) && location.is_some_and(|location| candidates.contains(location))
        });
        Ok(())
    }

    /// Does one bounded step. `None` means that the scan waits for an array.
    pub(super) fn read_scan_batch(&mut self, index: usize) -> Option<Outcome> {
        let mut budget = MAX_SCAN_BATCH_ITEMS * SECTOR_COST;
        let mut idle_count = 0;
        while budget > 0
            && idle_count < self.snapshots.open[index].scan.unfinished_homes.len()
            && self.get_read_ahead_capacity(index) > 0
        {
            let previous_budget = budget;
            self.scan_next_home(index, &mut budget);
            idle_count = if budget == previous_budget { idle_count + 1 } else { 0 };
        }
        let snapshot = &mut self.snapshots.open[index];
        if snapshot.items.is_empty() && budget > 0 {
            return snapshot.scan.unfinished_homes.is_empty().then_some(Outcome::ScanBatch(None));
        }
        let count = snapshot.items.len().min(MAX_SCAN_BATCH_ITEMS);
        Some(Outcome::ScanBatch(Some(snapshot.items.drain(..count).collect())))
    }

    fn get_read_ahead_capacity(&self, index: usize) -> usize {
        let snapshot = &self.snapshots.open[index];
        let limit =
            self.config.max_snapshot_sectors.div_ceil(READ_AHEAD_DIVISOR).clamp(1, MAX_READ_AHEAD_SECTORS);
        limit.saturating_sub(snapshot.items.len() + snapshot.scan.open_read_count)
    }

    /// Gives the next home its turn. `budget` falls unless the turn changes nothing.
    fn scan_next_home(&mut self, index: usize, budget: &mut usize) {
        let scan = &mut self.snapshots.open[index].scan;
        let home_count = scan.unfinished_homes.len();
        let Some(home) = scan.unfinished_homes.pop_front() else { return };
        let (snapshot, cursor) =
            (&self.snapshots.open[index], &self.snapshots.open[index].scan.cursors[home]);
        if snapshot.pending.find_next_index(home, cursor.next_index).is_some() {
            self.visit_sectors(index, home, home_count, budget);
        } else if cursor.open_read_count > 0 {
            self.snapshots.open[index].scan.cursors[home].next_index = u32::MAX;
        } else if snapshot.pending.find_next_index(home, 0).is_none() {
            *budget = budget.saturating_sub(SECTOR_COST);
            return;
        } else if self.can_answer(self.layout.cache_array())
            && (self.can_answer(home) || self.is_lost(home) || self.can_skip_home(index, home))
        {
            self.snapshots.open[index].scan.cursors[home].next_index = 0;
            self.visit_sectors(index, home, home_count, budget);
        }
        self.snapshots.open[index].scan.unfinished_homes.push_back(home);
    }

    pub(super) fn can_answer(&self, array: usize) -> bool {
        self.is_home_ready(array) && self.arrays[array].unavailability.is_none()
    }

    pub(super) fn is_lost(&self, array: usize) -> bool {
        self.arrays[array].unavailability.is_some_and(|cause| cause.is_lost())
    }

    /// Without the cache array no write is acknowledged either, so a partial scan gains nothing by skipping then.
    fn can_skip_home(&self, index: usize, home: usize) -> bool {
        // A salvage has already waited for the home in its survey, and its scan would time out before the attach does.
        let state = &self.arrays[home];
        let is_omitted =
            self.attach.labels.is_salvage && !state.is_attached && state.unavailability.is_some();
        self.snapshots.open[index].is_partial
            && (self.needs_recovery(home) || is_omitted)
            && self.can_answer(self.layout.cache_array())
    }

    /// Starts at most one bulk read, which it fills even if `budget` ends.
    fn visit_sectors(&mut self, index: usize, home: usize, home_count: usize, budget: &mut usize) {
        let (id, mut capacity) = (self.snapshots.open[index].id, self.get_read_ahead_capacity(index));
        let mut max_bulk_length = None;
        let mut bulk_indexes = Vec::new();
        let mut next_index = self.snapshots.open[index].scan.cursors[home].next_index;
        while *budget > 0
            && capacity > 0
            && let Some(home_index) = self.snapshots.open[index].pending.find_next_index(home, next_index)
        {
            let location = HomeLocation { home, index: home_index };
            let sector = self.layout.find_sector(location).expect("only a sector's location is pending");
            let visit = self.choose_visit(index, sector, location);
            let is_skipped = matches!(visit, Visit::Omit | Visit::Defer);
            match visit {
                Visit::Add(value) => self.snapshots.open[index].add_item(sector, location, value),
                Visit::Omit => _ = self.snapshots.open[index].pending.remove(location),
                Visit::LoadLine => self.load_for_scan(index, sector, location),
                Visit::ReadHeader => {
                    let token = ReadToken::SnapshotHeader(self.snapshot_header_reads.insert((id, location)));
                    self.commands.push_back((home, token.create_command(home_index)));
                    self.snapshots.open[index].scan.add_open_reads(home, 1);
                }
                Visit::ReadBody => {
                    let get_length = || self.get_scan_batch_length(id, home, home_count);
                    if bulk_indexes.len() >= *max_bulk_length.get_or_insert_with(|| get_length().unwrap_or(0))
                    {
                        break;
                    }
                    bulk_indexes.push(home_index);
                }
                Visit::Defer => {}
                Visit::Wait => break,
            }
            capacity -= usize::from(!is_skipped);
            *budget = budget.saturating_sub(if is_skipped { 1 } else { SECTOR_COST });
            next_index = home_index.0 + 1;
        }
        let scan = &mut self.snapshots.open[index].scan;
        scan.cursors[home].next_index = next_index;
        if !bulk_indexes.is_empty() {
            scan.add_open_reads(home, bulk_indexes.len());
            self.start_bulk_read(home, BulkPurpose::Snapshot(id), bulk_indexes);
        }
    }

    fn choose_visit(&self, index: usize, sector: u32, location: HomeLocation) -> Visit {
        let scan = &self.snapshots.open[index].scan;
        if let Some(value) = self.sectors.find_value_at(sector, location) {
            // Cloning a body's reference is a cache miss.
            let is_unchanged = scan.is_unchanged(sector, value.version);
            return if is_unchanged { Visit::Omit } else { Visit::Add(value.clone().into()) };
        }
        if self.sectors.has_value_or_line(sector, location) {
            return match self.can_answer(self.layout.cache_array()) {
                true if scan.awaited_loads.len() < MAX_OPEN_LOADS => Visit::LoadLine,
                true => Visit::Wait,
                false => Visit::Defer,
            };
        }
        match self.can_answer(location.home) {
            true if !scan.should_read_headers => Visit::ReadBody,
            true if self.snapshot_header_reads.len() < MAX_OPEN_HEADER_READS => Visit::ReadHeader,
            true => Visit::Wait,
            false if self.is_lost(location.home) => Visit::Add(ScanValue::Lost(None)),
            false if self.can_skip_home(index, location.home) => Visit::Add(ScanValue::Missing),
            false => Visit::Defer,
        }
    }

    /// A load also finds the header of a lost body, and tries the version proof. `handle_snapshot_load` continues.
    fn load_for_scan(&mut self, index: usize, sector: u32, location: HomeLocation) {
        let key = self.sectors.pin_sector(sector, location);
        let snapshot = &mut self.snapshots.open[index];
        if let Some(value) = self.sectors[key].value.clone() {
            snapshot.add_item(sector, location, value.into());
        } else if snapshot.scan.awaited_loads.insert(key) {
            snapshot.scan.add_open_reads(location.home, 1);
            self.start_background_load(key);
        }
        self.sectors.unpin(key);
    }

    /// Call after any load, with its `error` if it has left the entry without a value.
    pub(super) fn handle_snapshot_load(&mut self, key: EntryKey, error: Option<&VolumeError>) {
        let entry = &self.sectors[key];
        for snapshot in &mut self.snapshots.open {
            if !snapshot.scan.awaited_loads.remove(&key) {
                continue;
            }
            snapshot.scan.remove_open_read(entry.location.home);
            let value = match (entry.value.clone(), error) {
                (Some(value), _) => value.into(),
                (_, Some(VolumeError::Corrupt(Corruption::LostSector(lost)))) => {
                    ScanValue::Lost(lost.version)
                }
                (_, Some(VolumeError::Corrupt(_))) => ScanValue::Lost(None),
                (_, Some(VolumeError::Unavailable(cause)))
                    if cause.is_lost() && cause.get_array() != ArrayName::Cache =>
                {
                    ScanValue::Lost(None)
                }
                _ => continue,
            };
            snapshot.add_item(entry.sector, entry.location, value);
        }
    }

    /// Closes a read of `location`. Returns its sector if that is still pending, and the read has an answer.
    fn close_scan_read(&mut self, index: usize, location: HomeLocation, result: &ReadResult) -> Option<u32> {
        let snapshot = &mut self.snapshots.open[index];
        snapshot.scan.remove_open_read(location.home);
        let is_answer = !matches!(result, Err(ReadError::Unavailable(_)));
        self.layout.find_sector(location).filter(|_| is_answer && snapshot.is_pending(location))
    }

    pub(super) fn handle_scan_bodies(
        &mut self,
        id: SnapshotId,
        home: usize,
        results: Vec<(SectorIndex, ReadResult)>,
    ) {
        let Some(index) = self.snapshots.find_index(id) else { return };
        for (home_index, result) in results {
            let location = HomeLocation { home, index: home_index };
            let Some(sector) = self.close_scan_read(index, location, &result) else { continue };
            let decoded = match result {
                Ok(StoredValue::Written(plaintext)) => decode_value(plaintext, self.next_version),
                Ok(StoredValue::Unwritten) => Some((sector, SectorValue::UNWRITTEN)),
                _ => None,
            };
            match decoded.filter(|&(stored_sector, _)| stored_sector == sector) {
                Some((_, value)) => self.snapshots.open[index].add_item(sector, location, value.into()),
                None => self.load_for_scan(index, sector, location),
            }
        }
    }

    pub(super) fn handle_scan_header(&mut self, key: u32, result: ReadResult) {
        let (id, location) = self.snapshot_header_reads.remove(key);
        let Some(index) = self.snapshots.find_index(id) else { return };
        let Some(sector) = self.close_scan_read(index, location, &result) else { return };
        let version = match result {
            Ok(StoredValue::Unwritten) => Some(VolumeVersion::UNWRITTEN),
            Ok(StoredValue::Header(report)) => self
                .decode_report(report)
                .filter(|header| header.sector == sector)
                // A migration stores a lost sector whose version is unknown as version 0.0.
                .filter(|header| {
                    header.content != Some(SectorContent::Lost) || header.version != VolumeVersion::UNWRITTEN
                })
                .map(|header| header.version),
            _ => None,
        };
        let snapshot = &mut self.snapshots.open[index];
        if version.is_some_and(|version| snapshot.scan.is_unchanged(sector, version)) {
            snapshot.pending.remove(location);
        } else {
            self.load_for_scan(index, sector, location);
        }
    }
}
