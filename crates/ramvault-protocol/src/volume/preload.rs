//! Loads sectors that no operation has asked for yet: the bodies of the lines and, with `keep_volume_in_memory`,
//! every other sector.
//!
//! An array has at most one small batch in flight, and gets none while something waits for one of its reads.

use std::collections::VecDeque;
use std::time::Duration;

use super::header::decode_value;
use super::preload_window::PreloadWindow;
use super::read_token::{ReadResult, ReadToken};
use super::sectors::EntryKey;
use super::{
    HomeLocation, SectorContent, SectorValue, VolumeConfig, VolumeLayout, VolumeState, VolumeStatus,
};
use crate::{Cap, ReadError, SectorIndex, StoredValue, Timestamp};

/// An older batch leaves the window, because its home may be silent.
const MAX_BATCH_AGE: Duration = Duration::from_millis(500);
/// A batch passes at most this many times its length in sectors that are in memory already.
const MAX_SKIP_FACTOR: u32 = 4;
/// A batch delays the commits and reads that need its thread or its CPU, so under load it is this much shorter
/// (`journal/commit-path.md`).
const BUSY_BATCH_DIVISOR: usize = 4;

/// The open reads of one home.
struct HomeBatch {
    home: usize,
    /// Where the home's next batch starts.
    next_index: u32,
    start_time: Timestamp,
    open_count: usize,
    body_count: usize,
}

#[derive(Default)]
pub(super) struct Preload {
    /// The sectors of which attach found only the label. The most recently written is last, and is loaded first.
    lines: Vec<u32>,
    open_line_count: usize,
    /// Each home that has indexes left to load and no open batch, and the first of them. They take turns.
    cursors: VecDeque<HomeLocation>,
    /// Oldest first.
    batches: Vec<HomeBatch>,
    /// The indexes from each cursor on, and the open reads of the batches.
    unloaded_count: u64,
    window: PreloadWindow,
}

impl Preload {
    pub fn new(layout: &VolumeLayout, config: &VolumeConfig) -> Self {
        let mut preload = Self::default();
        preload.reset_cursors(layout, config);
        preload
    }

    pub fn reset_cursors(&mut self, layout: &VolumeLayout, config: &VolumeConfig) {
        let home_count = if config.keep_volume_in_memory { layout.home_count() } else { 0 };
        self.cursors = (0..home_count).map(|home| HomeLocation { home, index: SectorIndex(0) }).collect();
        self.batches.clear();
        self.unloaded_count = home_count as u64 * u64::from(layout.get_home_sector_count());
    }

    pub fn add_line(&mut self, sector: u32) {
        self.lines.push(sector);
    }

    fn has_window_for_batch(&self, now: Timestamp) -> bool {
        let recent_batches = self
            .batches
            .iter()
            .rev()
            .take_while(|batch| now < batch.start_time.saturating_add(MAX_BATCH_AGE));
        recent_batches.count() < self.window.get_batch_count()
    }
}

impl<C> VolumeState<C> {
    /// The number of lines and home sectors that the background load has yet to visit.
    pub fn get_unloaded_count(&self) -> u64 {
        (self.preload.lines.len() + self.preload.open_line_count) as u64 + self.preload.unloaded_count
    }

    /// Turns `keep_volume_in_memory` off and frees that memory, unless it may have the only copy of a sector.
    pub fn stop_keeping_volume(&mut self) {
        let may_have_only_copy =
            |array: usize| self.arrays[array].unavailability.is_some() || self.is_restoring(array);
        if self.config.keep_volume_in_memory
            && !matches!(self.status, VolumeStatus::Failed(_))
            && !(0..self.layout.home_count()).any(may_have_only_copy)
        {
            self.apply_config(VolumeConfig { keep_volume_in_memory: false, ..self.config.clone() });
        }
    }

    /// Whether no value is left of a volume that has failed, or that was freed. `handle_timeout` wipes them in steps.
    pub fn is_wiped(&self) -> bool {
        self.sectors.is_wiped()
    }

    /// Runs after each event.
    pub(super) fn continue_preload(&mut self) {
        if (self.preload.lines.is_empty() && self.preload.cursors.is_empty())
            || !self.is_ready()
            || self.has_write_backlog()
        {
            return;
        }
        self.preload_lines();
        while self.preload.has_window_for_batch(self.now)
            && let Some(position) =
                self.preload.cursors.iter().position(|cursor| self.can_preload_from(cursor.home))
            && let Some(cursor) = self.preload.cursors.remove(position)
        {
            self.start_home_batch(cursor);
        }
    }

    /// Whether `array` can answer, and has no read in flight that something waits for.
    fn can_preload_from(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        state.is_attached && state.unavailability.is_none() && state.open_load_count == 0
    }

    fn get_preload_batch_length(&self) -> usize {
        let divisor = if self.awaited_write_count > 0 { BUSY_BATCH_DIVISOR } else { 1 };
        self.config.limits.preload_sectors.div_ceil(divisor)
    }

    fn preload_lines(&mut self) {
        let is_busy = self.awaited_write_count > 0;
        // The replies would delay acknowledgments, and under load a line is soon read for its use or its eviction.
        let should_yield = is_busy && !self.config.keep_volume_in_memory;
        if self.preload.open_line_count > 0
            || should_yield
            || !self.can_preload_from(self.layout.cache_array())
        {
            return;
        }
        let limit = self.get_preload_batch_length();
        while !Cap::PreloadSectors.mark_if(self.preload.open_line_count >= limit)
            && let Some(sector) = self.preload.lines.pop()
        {
            let Some(key) = self.sectors.find_key(sector) else { continue };
            let entry = &mut self.sectors[key];
            if entry.line.is_some() && entry.value.is_none() && !entry.is_loading {
                entry.is_preloading = true;
                self.preload.open_line_count += 1;
                self.start_background_load(key);
            }
        }
    }

    /// Call after any load. A corrupt line is skipped, and is read again when it is used.
    pub(super) fn finish_line_preload(&mut self, key: EntryKey, should_retry: bool) {
        let entry = &mut self.sectors[key];
        if std::mem::take(&mut entry.is_preloading) {
            self.preload.open_line_count -= 1;
            if should_retry {
                self.preload.add_line(entry.sector);
            }
        }
    }

    /// Returns the sector at `location`, unless it is in memory or has a line.
    fn find_unloaded_sector(&self, location: HomeLocation) -> Option<u32> {
        self.layout.find_sector(location).filter(|&sector| !self.sectors.has_value_or_line(sector, location))
    }

    fn start_home_batch(&mut self, HomeLocation { home, index }: HomeLocation) {
        let batch_length = self.get_preload_batch_length();
        let end = (index.0.saturating_add(batch_length as u32 * MAX_SKIP_FACTOR))
            .min(self.layout.get_home_sector_count());
        let mut batch =
            HomeBatch { home, next_index: index.0, start_time: self.now, open_count: 0, body_count: 0 };
        while batch.next_index < end && !Cap::PreloadSectors.mark_if(batch.open_count >= batch_length) {
            let index = SectorIndex(batch.next_index);
            batch.next_index += 1;
            if self.find_unloaded_sector(HomeLocation { home, index }).is_some() {
                self.commands.push_back((home, ReadToken::Preload(index).create_command(index)));
                batch.open_count += 1;
            } else {
                self.preload.unloaded_count -= 1;
            }
        }
        self.counters.home_read_count += batch.open_count as u64;
        if batch.open_count > 0 { self.preload.batches.push(batch) } else { self.queue_next_batch(&batch) }
    }

    fn queue_next_batch(&mut self, batch: &HomeBatch) {
        if batch.next_index < self.layout.get_home_sector_count() {
            self.preload
                .cursors
                .push_back(HomeLocation { home: batch.home, index: SectorIndex(batch.next_index) });
        }
    }

    /// The read pins no entry. Its sector had no line when it was sent, and every later write has left a value in
    /// memory. So a sector that is still unloaded has the value that was read. A corrupt one is read again when it is used.
    pub(super) fn handle_preload_result(&mut self, location: HomeLocation, result: ReadResult) {
        let position = self.preload.batches.iter().position(|batch| batch.home == location.home);
        // After `stop_keeping_volume`, a later write may have been forgotten.
        let Some(position) = position else { return };
        let batch = &mut self.preload.batches[position];
        batch.open_count -= 1;
        self.preload.unloaded_count -= 1;
        let decoded = match result {
            Ok(StoredValue::Written(plaintext)) => {
                batch.body_count += 1;
                decode_value(plaintext, self.next_version).map(|(sector, value)| (Some(sector), value))
            }
            Ok(StoredValue::Unwritten) => Some((None, SectorValue::UNWRITTEN)),
            Err(ReadError::Unavailable(_)) => {
                self.preload.unloaded_count += u64::from(batch.next_index.saturating_sub(location.index.0));
                batch.next_index = batch.next_index.min(location.index.0);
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
        if self.preload.batches[position].open_count == 0 {
            let batch = self.preload.batches.remove(position);
            let latency = self.now - batch.start_time;
            self.preload.window.add_sample(latency, batch.body_count, self.config.limits.preload_sectors);
            self.queue_next_batch(&batch);
        }
    }
}
