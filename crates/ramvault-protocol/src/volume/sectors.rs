//! The sectors that the writer has in memory.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut};

use smallvec::SmallVec;

use super::entry_index::EntryIndex;
use super::pool::Pool;
use super::prefetch::PREFETCH_DISTANCE;
use super::read_cache::{ReadCache, Residency};
use super::resident::ResidentValues;
use super::table_job::Table;
use super::write_back_queue::QueuePosition;
use super::{Body, HomeLocation, OperationId, SectorContent, SectorValue, VolumeConfig, VolumeLayout};
use crate::{Cap, SectorIndex};

pub(super) type EntryKey = u32;

/// A write command, which is committed once that array's `commits` barrier reaches `token`.
#[derive(Clone, Copy, Default)]
pub(super) struct WritePosition {
    pub array: usize,
    pub token: u64,
}

pub(super) struct SectorEntry {
    pub sector: u32,
    pub location: HomeLocation,
    /// The newest value that was assigned or read. Once set, it stays set.
    pub value: Option<SectorValue>,
    /// The write of `value`. Its token is 0 if `value` was read, and so is committed.
    pub last_write: WritePosition,
    /// Set from when the line's write is sent until its release is sent.
    pub line: Option<SectorIndex>,
    /// The cache array's token for the last release of a line of this sector.
    pub release_token: u64,
    /// The line's newest committed value, until its write-back is sent.
    pub write_back_value: Option<SectorValue>,
    /// Whether a rewrite has sent `write_back_value` to the home, which frees no line.
    pub has_home_copy: bool,
    /// Set while the sector is in its home's `write_back_queue`.
    pub write_back_position: Option<QueuePosition>,
    /// Whether the line is written back at once, instead of staying until its eviction.
    pub is_write_through: bool,
    pub is_loading: bool,
    pub is_loading_for_operation: bool,
    pub is_loading_for_write_back: bool,
    pub is_preloading: bool,
    pub load_waiters: SmallVec<[OperationId; 2]>,
    pub lock_owner: Option<OperationId>,
    pub lock_waiters: VecDeque<OperationId>,
    pub residency: Residency,
    /// One each for: an open operation, an uncommitted array write, a line, a load, the read cache, and `retained_entries`.
    pin_count: u32,
}

/// What keeps a value in memory once no operation, write or line needs it.
enum Retention {
    Cache(ReadCache),
    /// A value moves here when its entry ends, and into the sector's next entry.
    All(ResidentValues),
}

pub(super) struct SectorTable {
    entries: Pool<SectorEntry>,
    index: EntryIndex,
    retention: Retention,
    /// The resident values that the volume has given up. One step would wipe for seconds.
    unwiped_values: ResidentValues,
    released_bodies: Vec<Body>,
    max_released_count: usize,
}

impl SectorTable {
    /// Reserves capacity for every entry that `config` allows, so that growth does not copy the table.
    pub fn new(layout: &VolumeLayout, config: &VolumeConfig) -> Self {
        let expected_count = if config.keep_volume_in_memory { 0 } else { config.read_cache_sectors }
            .saturating_add(config.max_open_operations)
            .saturating_add(layout.line_count() as usize)
            .min(layout.capacity() as usize);
        let mut table = Self::with_capacity(layout.capacity(), expected_count, config.limits.released_bodies);
        table.set_retention(layout, config);
        table
    }

    fn with_capacity(sector_count: u64, entry_count: usize, max_released_count: usize) -> Self {
        Self {
            entries: Pool::with_capacity(entry_count),
            index: EntryIndex::new(sector_count),
            retention: Retention::Cache(ReadCache::new(0, 0)),
            unwiped_values: ResidentValues::default(),
            released_bodies: Vec::new(),
            max_released_count,
        }
    }

    pub fn get_entry_capacity(&self) -> usize {
        self.entries.get_capacity()
    }

    /// It has no effect while there is an entry.
    pub fn replace_empty_table(&mut self, table: Table) {
        match table {
            _ if self.entries.len() > 0 => {}
            Table::Entries(entries) => self.entries = entries,
            Table::Index(index) => self.index = index,
        }
    }

    /// A previous read cache must be empty. Resident values are forgotten: call `continue_wipe` until `is_wiped`.
    pub fn set_retention(&mut self, layout: &VolumeLayout, config: &VolumeConfig) {
        let retention = match config.keep_volume_in_memory {
            true => Retention::All(ResidentValues::new(layout)),
            false => {
                Retention::Cache(ReadCache::new(config.read_cache_sectors, config.limits.second_chances))
            }
        };
        if let Retention::All(values) = std::mem::replace(&mut self.retention, retention) {
            self.unwiped_values = values;
        }
    }

    /// Forgets every sector. Call `continue_wipe` until `is_wiped`.
    pub fn clear(&mut self) {
        let previous = std::mem::replace(self, Self::with_capacity(0, 0, self.max_released_count));
        self.unwiped_values = match previous.retention {
            Retention::All(values) => values,
            Retention::Cache(_) => previous.unwiped_values,
        };
        self.continue_wipe();
    }

    pub fn is_wiped(&self) -> bool {
        self.unwiped_values.is_wiped()
    }

    pub fn continue_wipe(&mut self) {
        self.unwiped_values.continue_wipe();
    }

    /// The sectors that have an entry or a resident value.
    pub fn get_sector_count(&self) -> usize {
        let Retention::All(values) = &self.retention else { return self.entries.len() };
        self.entries.len() + values.get_value_count()
    }

    pub fn has_value(&self, sector: u32, location: HomeLocation) -> bool {
        self.has_resident_value(location)
            || self.find_key(sector).is_some_and(|key| self[key].value.is_some())
    }

    pub fn has_value_or_line(&self, sector: u32, location: HomeLocation) -> bool {
        self.has_resident_value(location)
            || self.find_key(sector).is_some_and(|key| self[key].value.is_some() || self[key].line.is_some())
    }

    fn has_resident_value(&self, location: HomeLocation) -> bool {
        matches!(&self.retention, Retention::All(values) if values.get_value(location).is_some())
    }

    /// Keeps the value of a sector that has no entry, if the whole volume stays in memory.
    pub fn add_resident_value(&mut self, location: HomeLocation, value: SectorValue) {
        match &mut self.retention {
            Retention::All(values) => values.insert_value(location, value),
            Retention::Cache(_) => self.release_value(Some(value)),
        }
    }

    pub fn get_entry(&self, key: EntryKey) -> Option<&SectorEntry> {
        self.entries.get(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (EntryKey, &SectorEntry)> {
        self.entries.iter()
    }

    pub fn prefetch_entry(&self, key: EntryKey) {
        self.entries.prefetch(key);
    }

    /// Prefetches what `pin_sector` reads first.
    pub fn prefetch_sector(&self, sector: u32, location: impl FnOnce() -> Option<HomeLocation>) {
        match (self.find_key(sector), &self.retention) {
            (Some(key), _) => self.entries.prefetch(key),
            (None, Retention::All(values)) => {
                location().into_iter().for_each(|location| values.prefetch_value(location))
            }
            (None, Retention::Cache(_)) => {}
        }
    }

    pub fn find_value(
        &self,
        sector: u32,
        location: impl FnOnce() -> Option<HomeLocation>,
    ) -> Option<&SectorValue> {
        match (self.find_key(sector), &self.retention) {
            (Some(key), _) => self[key].value.as_ref(),
            (None, Retention::All(values)) => values.get_value(location()?),
            (None, Retention::Cache(_)) => None,
        }
    }

    /// Like `find_value`, but reads no index entry for a resident value.
    pub fn find_value_at(&self, sector: u32, location: HomeLocation) -> Option<&SectorValue> {
        match &self.retention {
            Retention::All(values) if let Some(value) = values.get_value(location) => Some(value),
            _ => self[self.find_key(sector)?].value.as_ref(),
        }
    }

    pub fn prefetch_index(&self, sector: u32) {
        self.index.prefetch_slot(sector);
    }

    pub fn find_key(&self, sector: u32) -> Option<EntryKey> {
        self.index.find_key(sector)
    }

    /// Finds or creates the entry of `sector`, and pins it.
    pub fn pin_sector(&mut self, sector: u32, location: HomeLocation) -> EntryKey {
        let key = self.index.find_key(sector).unwrap_or_else(|| {
            let key = self.entries.insert(SectorEntry {
                sector,
                location,
                value: match &mut self.retention {
                    Retention::All(values) => values.take_value(location),
                    Retention::Cache(_) => None,
                },
                last_write: WritePosition::default(),
                line: None,
                release_token: 0,
                write_back_value: None,
                has_home_copy: false,
                write_back_position: None,
                is_write_through: false,
                is_loading: false,
                is_loading_for_operation: false,
                is_loading_for_write_back: false,
                is_preloading: false,
                load_waiters: SmallVec::new(),
                lock_owner: None,
                lock_waiters: VecDeque::new(),
                residency: Residency::Absent,
                pin_count: 0,
            });
            self.index.set_key(sector, Some(key));
            key
        });
        self.pin(key);
        key
    }

    pub fn pin(&mut self, key: EntryKey) {
        self[key].pin_count += 1;
    }

    /// Ends the entry when nothing else pins it.
    pub fn unpin(&mut self, key: EntryKey) {
        self[key].pin_count -= 1;
        if self[key].pin_count == 0 {
            let entry = self.entries.remove(key);
            self.index.set_key(entry.sector, None);
            entry.value.into_iter().for_each(|value| self.add_resident_value(entry.location, value));
        }
    }

    /// Tells the read cache that an operation uses the entry.
    pub fn record_access(&mut self, key: EntryKey) {
        let Retention::Cache(cache) = &mut self.retention else { return };
        let entry = &mut self.entries[key];
        if entry.residency != Residency::Absent {
            entry.residency = Residency::Referenced;
            return;
        }
        entry.pin_count += 1;
        entry.residency = Residency::Unreferenced;
        if let Some(evicted) = cache.insert(key, &mut self.entries) {
            if let Some(later) = cache.peek_candidate(PREFETCH_DISTANCE / 2) {
                self.index.prefetch_slot(self.entries[later].sector);
            }
            self.unpin(evicted);
        }
    }

    /// Drops `value`, but leaves the release of its body, a cache miss and perhaps a wipe, to `take_released_bodies`.
    pub fn release_value(&mut self, value: Option<SectorValue>) {
        if let Some(SectorValue {
            content: SectorContent::Written(body) | SectorContent::Unverified(Some(body)),
            ..
        }) = value
            && !Cap::ReleasedBodies.mark_if(self.released_bodies.len() >= self.max_released_count)
        {
            self.released_bodies.push(body);
        }
    }

    pub fn take_released_bodies(&mut self, output: &mut Vec<Body>) {
        output.append(&mut self.released_bodies);
    }

    /// Wipes every earlier value of the sector whose wipe was deferred.
    pub fn wipe_old_values(&mut self, key: EntryKey) {
        self.released_bodies.clear();
        self.unwiped_values.take_value(self.entries[key].location);
    }
}

impl Index<EntryKey> for SectorTable {
    type Output = SectorEntry;

    fn index(&self, key: EntryKey) -> &SectorEntry {
        &self.entries[key]
    }
}

impl IndexMut<EntryKey> for SectorTable {
    fn index_mut(&mut self, key: EntryKey) -> &mut SectorEntry {
        &mut self.entries[key]
    }
}
