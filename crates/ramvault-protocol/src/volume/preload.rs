//! Loads sectors that no operation has asked for yet: the bodies of the lines, and then, with
//! `keep_volume_in_memory`, every other sector.
//!
//! One small batch is in flight at a time, so an operation finds at most that ahead of it on the link.

use std::collections::VecDeque;

use super::sectors::EntryKey;
use super::{HomeLocation, VolumeConfig, VolumeLayout, VolumeState, VolumeVersion};
use crate::{Cap, SectorIndex};

#[derive(Default)]
pub(super) struct Preload {
    /// The sectors of which attach found only the label. The next one is last.
    lines: Vec<(VolumeVersion, u32)>,
    /// Each home that has indexes left to load, and the first of them. They take turns.
    cursors: VecDeque<HomeLocation>,
    open_count: usize,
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
    }

    pub fn add_line(&mut self, version: VolumeVersion, sector: u32) {
        self.lines.push((version, sector));
    }

    /// The most recently written sectors are the most likely to be used next.
    pub fn sort_lines(&mut self) {
        self.lines.sort_unstable();
    }
}

impl<C> VolumeState<C> {
    /// The number of lines and home sectors that the background load has yet to visit.
    pub fn get_unloaded_count(&self) -> u64 {
        let row_count = u64::from(self.layout.get_home_sector_count());
        let cursors = self.preload.cursors.iter();
        let home_sector_count: u64 = cursors.map(|cursor| row_count - u64::from(cursor.index.0)).sum();
        (self.preload.lines.len() + self.preload.open_count) as u64 + home_sector_count
    }

    /// Runs after each event.
    pub(super) fn continue_preload(&mut self) {
        while self.preload.open_count == 0
            && !(self.preload.lines.is_empty() && self.preload.cursors.is_empty())
            && self.is_ready()
            && !self.has_write_backlog()
            && (self.preload_lines() || self.preload_home())
        {}
    }

    /// Whether `array` can answer, and has no read in flight that something waits for.
    fn can_preload_from(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        state.is_attached && state.unavailability.is_none() && state.open_load_count == 0
    }

    /// Returns whether it made progress.
    fn preload_lines(&mut self) -> bool {
        let is_possible = self.can_preload_from(self.layout.cache_array());
        // The replies would delay acknowledgments, and under load a line is soon read for its use or its eviction.
        let should_yield = self.awaited_write_count > 0 && !self.config.keep_volume_in_memory;
        if self.preload.lines.is_empty() || !is_possible || should_yield {
            return false;
        }
        while !Cap::PreloadSectors.mark_if(self.preload.open_count >= self.config.limits.preload_sectors)
            && let Some((_, sector)) = self.preload.lines.pop()
        {
            if let Some(key) = self.sectors.find_key(sector).filter(|&key| self.sectors[key].line.is_some()) {
                self.preload_sector(key);
            }
        }
        true
    }

    /// Returns whether it made progress.
    fn preload_home(&mut self) -> bool {
        let position = self.preload.cursors.iter().position(|cursor| self.can_preload_from(cursor.home));
        let Some(HomeLocation { home, index }) =
            position.and_then(|index| self.preload.cursors.remove(index))
        else {
            return false;
        };
        let row_count = self.layout.get_home_sector_count();
        let end = index.0
            + Cap::PreloadSectors.truncate(row_count - index.0, self.config.limits.preload_sectors as u32);
        for location in (index.0..end).map(|row| HomeLocation { home, index: SectorIndex(row) }) {
            let Some(sector) = self.layout.find_sector(location) else { continue };
            let key = self.sectors.pin_sector(sector, location);
            self.sectors.record_access(key);
            if self.sectors[key].line.is_none() {
                self.preload_sector(key);
            }
            self.sectors.unpin(key);
        }
        if end < row_count {
            self.preload.cursors.push_back(HomeLocation { home, index: SectorIndex(end) });
        }
        true
    }

    fn preload_sector(&mut self, key: EntryKey) {
        let entry = &mut self.sectors[key];
        if entry.value.is_none() && !entry.is_loading {
            entry.is_preloading = true;
            self.preload.open_count += 1;
            self.start_background_load(key);
        }
    }

    /// Call after any load from `array`. A corrupt sector is skipped, and is read again when it is used.
    pub(super) fn handle_preload_result(&mut self, array: usize, key: EntryKey, should_retry: bool) {
        let entry = &mut self.sectors[key];
        if !std::mem::take(&mut entry.is_preloading) {
            return;
        }
        self.preload.open_count -= 1;
        if !should_retry {
            return;
        }
        if array == self.layout.cache_array() {
            return self.preload.add_line(VolumeVersion::UNWRITTEN, entry.sector);
        }
        match self.preload.cursors.iter_mut().find(|cursor| cursor.home == array) {
            Some(cursor) => cursor.index = cursor.index.min(entry.location.index),
            None => self.preload.cursors.push_back(entry.location),
        }
    }
}
