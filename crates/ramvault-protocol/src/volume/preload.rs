//! Loads sectors that no operation has asked for yet: the bodies of the lines and, with `keep_volume_in_memory`,
//! every other sector.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::bulk::BulkPurpose;
use super::header::decode_value;
use super::read_token::{LoadStage, ReadResult};
use super::sectors::EntryKey;
use super::{
    HomeLocation, SectorContent, SectorValue, VolumeConfig, VolumeLayout, VolumeState, VolumeStatus,
};
use crate::{ReadError, SectorIndex, StoredValue};

/// A batch passes at most this many times its length in sectors that are in memory already.
const MAX_SKIP_FACTOR: usize = 4;
/// The volume thread decodes the lines itself, so their batches have this fraction of the full length, and a short path
/// has this many open (`journal/preload.md`).
const LINE_BATCH_COUNT: usize = 4;

/// The indexes of a home that are yet to be requested.
struct HomeCursor {
    home: usize,
    /// Not empty. Reads that have failed follow the others.
    ranges: VecDeque<Range<u32>>,
}

#[derive(Default)]
pub(super) struct Preload {
    /// The sectors of which attach found only the label. The most recently written is last, and is loaded first.
    lines: VecDeque<u32>,
    /// How many of the last `lines` have not been requested before.
    untried_line_count: usize,
    open_line_count: usize,
    /// The lines in bulk reads. A sector keeps its line while it has no value, and a line that it gets later is not loaded.
    requested_lines: BTreeMap<SectorIndex, EntryKey>,
    /// The homes take turns.
    cursors: VecDeque<HomeCursor>,
    /// The sum over `cursors`.
    unrequested_count: u64,
    /// Whether memory is short, and the volume is yet to be freed.
    is_stopping: bool,
}

impl Preload {
    pub fn new(layout: &VolumeLayout, config: &VolumeConfig) -> Self {
        let mut preload = Self::default();
        preload.reset_cursors(layout, config);
        preload
    }

    pub fn reset_cursors(&mut self, layout: &VolumeLayout, config: &VolumeConfig) {
        let home_count = if config.keep_volume_in_memory { layout.home_count() } else { 0 };
        let create_cursor =
            |home| HomeCursor { home, ranges: std::iter::once(0..layout.get_home_sector_count()).collect() };
        self.cursors = (0..home_count).map(create_cursor).collect();
        // Adjacent homes tend to share a thread and enclaves, so their turns are far apart.
        self.cursors.make_contiguous().sort_by_key(|cursor| cursor.home.reverse_bits());
        self.unrequested_count = home_count as u64 * u64::from(layout.get_home_sector_count());
    }

    pub fn add_line(&mut self, sector: u32) {
        self.lines.push_back(sector);
        self.untried_line_count += 1;
    }

    fn add_failed_read(&mut self, HomeLocation { home, index: SectorIndex(index) }: HomeLocation) {
        let position = self.cursors.iter().position(|cursor| cursor.home == home).unwrap_or_else(|| {
            self.cursors.push_back(HomeCursor { home, ranges: VecDeque::new() });
            self.cursors.len() - 1
        });
        let ranges = &mut self.cursors[position].ranges;
        match ranges.back_mut() {
            Some(range) if range.end == index => range.end += 1,
            _ => ranges.push_back(index..index + 1),
        }
        self.unrequested_count += 1;
    }
}

impl<C> VolumeState<C> {
    /// The number of lines and home sectors that the background load has yet to visit.
    pub fn get_unloaded_count(&self) -> u64 {
        let open_count =
            self.preload.open_line_count + self.bulk_reads.count_open_sectors(BulkPurpose::Preload);
        (self.preload.lines.len() + open_count) as u64 + self.preload.unrequested_count
    }

    /// Whether the volume is attached, and no migration's attach has yet to activate it.
    pub fn is_serving_callers(&self) -> bool {
        matches!(self.status, VolumeStatus::Serving { .. }) && self.serving_config.is_none()
    }

    /// Turns `keep_volume_in_memory` on, if `is_serving_callers`.
    pub fn start_keeping_volume(&mut self) {
        self.preload.is_stopping = false;
        if self.is_serving_callers() && !self.config.keep_volume_in_memory {
            self.apply_config(VolumeConfig { keep_volume_in_memory: true, ..self.config.clone() });
            self.continue_preload();
        }
    }

    /// Turns `keep_volume_in_memory` off and frees that memory, as soon as it has the only copy of no sector.
    pub fn stop_keeping_volume(&mut self) {
        if self.config.keep_volume_in_memory && !matches!(self.status, VolumeStatus::Failed(_)) {
            self.preload.is_stopping = true;
            self.free_volume_if_permitted();
        }
    }

    fn free_volume_if_permitted(&mut self) {
        if self.preload.is_stopping && self.poll_permission_to_drop_values(self.now) {
            self.preload.is_stopping = false;
            self.apply_config(VolumeConfig { keep_volume_in_memory: false, ..self.config.clone() });
        }
    }

    /// Whether no value is left of a volume that has failed, or that was freed. `handle_timeout` wipes them in steps.
    pub fn is_wiped(&self) -> bool {
        self.fenced_values.is_none() && self.sectors.is_wiped() && self.snapshots.is_wiped()
    }

    /// Runs after each event.
    pub(super) fn continue_preload(&mut self) {
        self.free_volume_if_permitted();
        if (self.preload.lines.is_empty() && self.preload.cursors.is_empty())
            || !self.is_ready()
            || self.has_write_backlog()
        {
            return;
        }
        self.bulk_reads.record_latency(self.now, self.arrays[self.layout.cache_array()].last_commit.latency);
        self.preload_lines();
        // On a short path the homes follow the lines, and so the callers' loads of their hot sectors, which they would delay.
        while (self.preload.untried_line_count == 0 || !self.bulk_reads.is_path_short())
            && !self.preload.is_stopping
            && let Some(batch_length) = self.get_bulk_batch_length()
            && let cursors = &self.preload.cursors
            && let Some(position) =
                cursors.iter().position(|cursor| self.can_start_bulk_read(cursor.home, cursors.len()))
            && let Some(cursor) = self.preload.cursors.remove(position)
        {
            self.start_home_batch(cursor, batch_length);
        }
    }

    /// The replies delay acknowledgments. So beside callers, lines are read only if the whole volume is kept: otherwise a
    /// line is soon read for its use or its eviction. On a short path, one batch is then read while no other line is.
    fn preload_lines(&mut self) {
        let cache = self.layout.cache_array();
        let is_busy = self.has_open_calls();
        if (is_busy && !self.config.keep_volume_in_memory) || !self.can_answer_reads(cache) {
            return;
        }
        let is_path_short = self.bulk_reads.is_path_short();
        while !self.preload.lines.is_empty()
            && (!is_busy || !is_path_short || self.arrays[cache].open_load_count == 0)
            && self
                .bulk_reads
                .has_batch_capacity(cache, if is_path_short { LINE_BATCH_COUNT } else { usize::MAX })
            && let Some(max_length) = self.get_bulk_batch_length()
        {
            let batch_length = max_length.min(self.config.limits.preload_sectors.div_ceil(LINE_BATCH_COUNT));
            let mut lines = Vec::with_capacity(batch_length);
            while lines.len() < batch_length
                && let Some(sector) = self.preload.lines.pop_back()
            {
                self.preload.untried_line_count = self.preload.untried_line_count.saturating_sub(1);
                let Some(key) = self.sectors.find_key(sector) else { continue };
                let entry = &mut self.sectors[key];
                if let Some(line) = entry.line.filter(|_| entry.value.is_none() && !entry.is_loading) {
                    entry.is_preloading = true;
                    self.preload.open_line_count += 1;
                    self.preload.requested_lines.insert(line, key);
                    self.begin_load(key);
                    lines.push(line);
                }
            }
            if !lines.is_empty() {
                self.start_bulk_read(cache, BulkPurpose::Lines, lines);
            }
        }
    }

    pub(super) fn handle_line_results(&mut self, results: Vec<(SectorIndex, ReadResult)>) {
        for (line, result) in results {
            let key = self.preload.requested_lines.remove(&line).expect("each line has one result");
            self.handle_load_result(self.layout.cache_array(), LoadStage::Body, key, result);
        }
    }

    /// Call after any load. A corrupt line is skipped, and is read again when it is used.
    pub(super) fn finish_line_preload(&mut self, key: EntryKey, should_retry: bool) {
        let entry = &mut self.sectors[key];
        if std::mem::take(&mut entry.is_preloading) {
            self.preload.open_line_count -= 1;
            if should_retry {
                // Last, because a line can stay unreadable for as long as a dead member keeps its slot.
                self.preload.lines.push_front(entry.sector);
            }
        }
    }

    /// Returns the sector at `location`, unless it is in memory or has a line.
    fn find_unloaded_sector(&self, location: HomeLocation) -> Option<u32> {
        self.layout.find_sector(location).filter(|&sector| !self.sectors.has_value_or_line(sector, location))
    }

    fn start_home_batch(&mut self, mut cursor: HomeCursor, batch_length: usize) {
        let (home, Some(range)) = (cursor.home, cursor.ranges.front_mut()) else { return };
        let previous_length = range.len();
        self.prefetch_locations(home, range.clone().take(batch_length).map(SectorIndex));
        let candidates = range.by_ref().take(batch_length * MAX_SKIP_FACTOR).map(SectorIndex);
        let unloaded =
            candidates.filter(|&index| self.find_unloaded_sector(HomeLocation { home, index }).is_some());
        let indexes = Vec::from_iter(unloaded.take(batch_length));
        self.preload.unrequested_count -= (previous_length - range.len()) as u64;
        cursor.ranges.pop_front_if(|range| range.start == range.end);
        if !cursor.ranges.is_empty() {
            self.preload.cursors.push_back(cursor);
        }
        if !indexes.is_empty() {
            self.start_bulk_read(home, BulkPurpose::Preload, indexes);
        }
    }

    /// Each row of a home has its slot of the index in a cache line of its own.
    fn prefetch_locations(&self, home: usize, indexes: impl Iterator<Item = SectorIndex>) {
        let sectors = indexes.filter_map(|index| self.layout.find_sector(HomeLocation { home, index }));
        sectors.for_each(|sector| self.sectors.prefetch_index(sector));
    }

    /// The reads pin no entry. A sector had no line when its read was sent, and every later write has left a value in
    /// memory. So a sector that is still unloaded has the value that was read. A corrupt one is read again when it is used.
    pub(super) fn handle_preload_results(&mut self, home: usize, results: Vec<(SectorIndex, ReadResult)>) {
        for (index, result) in results {
            let location = HomeLocation { home, index };
            let decoded = match result {
                Ok(StoredValue::Written(plaintext)) => {
                    decode_value(plaintext, self.next_version).map(|(sector, value)| (Some(sector), value))
                }
                Ok(StoredValue::Unwritten) => Some((None, SectorValue::UNWRITTEN)),
                Err(ReadError::Unavailable(_)) => {
                    self.preload.add_failed_read(location);
                    None
                }
                _ => None,
            };
            if let Some((stored_sector, value)) =
                decoded.filter(|(_, value)| value.content != SectorContent::Lost)
                && let Some(sector) = self.find_unloaded_sector(location)
                && stored_sector.is_none_or(|stored_sector| stored_sector == sector)
            {
                match self.sectors.find_key(sector) {
                    Some(key) => self.set_value(key, value),
                    None => self.sectors.add_resident_value(location, value),
                }
            }
        }
    }
}
