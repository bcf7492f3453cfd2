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
    /// The newest value that was assigned or read. Once set, it stays set. Only `replace_value` sets it.
    pub value: Option<SectorValue>,
    /// The write of `value`. Its token is 0 if `value` was read, and so is committed.
    pub last_write: WritePosition,
    /// Set from when the line's write is sent until its release is sent. Only `replace_line` sets it.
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
    /// Whether it is in its home's `evicted_entries`.
    pub is_retained: bool,
    /// Whether `value` is the home's, although the sector has just got a line.
    is_line_new: bool,
    /// The home's body, until the line's first write has committed. A successor may find no line.
    home_value: Option<SectorValue>,
    /// One each for: an open operation, an uncommitted array write, a line, a load, the read cache, and `evicted_entries`.
    pin_count: u32,
}

impl SectorEntry {
    pub fn has_body(&self) -> bool {
        self.value.as_ref().is_some_and(has_body)
    }
}

fn has_body(value: &SectorValue) -> bool {
    value.content.get_body().is_some()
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
    /// By home: the sectors with a body in an entry that has no line, or in its `home_value`.
    entry_body_counts: Vec<usize>,
    /// By home: the resident values with a body.
    resident_body_counts: Vec<usize>,
    /// The sectors with a body and a line.
    line_body_count: usize,
}

impl SectorTable {
    /// Reserves capacity for every entry that `config` allows, so that growth does not copy the table.
    pub fn new(layout: &VolumeLayout, config: &VolumeConfig) -> Self {
        let expected_count = if config.keep_volume_in_memory { 0 } else { config.read_cache_sectors }
            .saturating_add(config.max_open_operations)
            .saturating_add(layout.line_count() as usize)
            .min(layout.capacity() as usize);
        let mut table = Self::with_capacity(layout.capacity(), expected_count, config.limits.released_bodies);
        table.entry_body_counts = vec![0; layout.home_count()];
        table.set_retention(layout, config);
        table
    }

    pub fn create_empty() -> Self {
        Self::with_capacity(0, 0, 0)
    }

    fn with_capacity(sector_count: u64, entry_count: usize, max_released_count: usize) -> Self {
        Self {
            entries: Pool::with_capacity(entry_count),
            index: EntryIndex::new(sector_count),
            retention: Retention::Cache(ReadCache::new(0, 0)),
            unwiped_values: ResidentValues::default(),
            released_bodies: Vec::new(),
            max_released_count,
            entry_body_counts: Vec::new(),
            resident_body_counts: Vec::new(),
            line_body_count: 0,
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

    /// A previous read cache releases its entries. Resident values are forgotten: call `continue_wipe` until `is_wiped`.
    pub fn set_retention(&mut self, layout: &VolumeLayout, config: &VolumeConfig) {
        let retention = match config.keep_volume_in_memory {
            true => Retention::All(ResidentValues::new(layout)),
            false => {
                Retention::Cache(ReadCache::new(config.read_cache_sectors, config.limits.second_chances))
            }
        };
        self.resident_body_counts = vec![0; layout.home_count()];
        match std::mem::replace(&mut self.retention, retention) {
            Retention::All(values) => self.unwiped_values = values,
            Retention::Cache(cache) => cache.into_keys().for_each(|key| {
                self[key].residency = Residency::Absent;
                self.unpin(key);
            }),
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

    /// The sectors whose body is in memory, and is stored in `array`.
    pub fn get_body_count(&self, array: usize) -> usize {
        let home_count =
            self.entry_body_counts.get(array).map(|count| count + self.resident_body_counts[array]);
        home_count.unwrap_or(self.line_body_count)
    }

    /// Runs `change` on the entry, and moves its body between the counts.
    fn change_entry<T>(&mut self, key: EntryKey, change: impl FnOnce(&mut SectorEntry) -> T) -> T {
        *self.get_entry_counter(key) -= usize::from(self.entries[key].has_body());
        let result = change(&mut self.entries[key]);
        *self.get_entry_counter(key) += usize::from(self.entries[key].has_body());
        result
    }

    fn get_entry_counter(&mut self, key: EntryKey) -> &mut usize {
        let entry = &self.entries[key];
        if entry.line.is_some() {
            &mut self.line_body_count
        } else {
            &mut self.entry_body_counts[entry.location.home]
        }
    }

    pub fn replace_value(&mut self, key: EntryKey, value: Option<SectorValue>) -> Option<SectorValue> {
        self.change_entry(key, |entry| std::mem::replace(&mut entry.value, value))
    }

    pub fn replace_line(&mut self, key: EntryKey, line: Option<SectorIndex>) -> Option<SectorIndex> {
        self[key].is_line_new = line.is_some() && self[key].has_body();
        self.change_entry(key, |entry| std::mem::replace(&mut entry.line, line))
    }

    /// Takes the value that a write to the sector's line has replaced.
    pub fn release_replaced_value(&mut self, key: EntryKey, previous: Option<SectorValue>) {
        let entry = &mut self.entries[key];
        if !std::mem::take(&mut entry.is_line_new) {
            return self.release_value(previous);
        }
        self.entry_body_counts[entry.location.home] += usize::from(previous.is_some());
        entry.home_value = previous;
    }

    /// Call when a write to the sector's line has committed.
    pub fn take_home_value(&mut self, key: EntryKey) -> Option<SectorValue> {
        let value = self.entries[key].home_value.take()?;
        self.entry_body_counts[self.entries[key].location.home] -= 1;
        Some(value)
    }

    fn take_resident_value(&mut self, location: HomeLocation) -> Option<SectorValue> {
        let Retention::All(values) = &mut self.retention else { return None };
        let value = values.take_value(location)?;
        self.resident_body_counts[location.home] -= usize::from(has_body(&value));
        Some(value)
    }

    /// Only for a fenced volume. Returns `None` if the table has a read cache.
    pub fn take_resident_values(&mut self) -> Option<ResidentValues> {
        let Retention::All(values) = &mut self.retention else { return None };
        Some(std::mem::take(values))
    }

    /// Returns the value that the home of `sector` stores, if it has a body and no line is known to replace it.
    pub fn find_home_body(&self, sector: u32, location: HomeLocation) -> Option<&SectorValue> {
        match self.find_key(sector).map(|key| &self[key]) {
            Some(entry) if entry.line.is_some() => entry.home_value.as_ref(),
            _ => self.find_value_at(sector, location).filter(|value| has_body(value)),
        }
    }

    /// Only for a fenced volume.
    pub fn wipe_home_value(&mut self, sector: u32, location: HomeLocation, should_wipe_line: bool) {
        self.take_resident_value(location);
        let Some(key) = self.find_key(sector) else { return };
        self.take_home_value(key);
        if self[key].line.is_none() || should_wipe_line {
            self.replace_value(key, None);
            self[key].write_back_value = None;
        }
    }

    /// Only for a fenced volume. It includes the superseded bodies.
    pub fn wipe_line_values(&mut self, is_home_selected: impl Fn(usize) -> bool) {
        let entries = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.line.is_some() && is_home_selected(entry.location.home));
        for key in Vec::from_iter(entries.map(|(key, _)| key)) {
            self.replace_value(key, None);
            self[key].write_back_value = None;
        }
        self.released_bodies.clear();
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
            Retention::All(values) => {
                self.resident_body_counts[location.home] += usize::from(has_body(&value));
                values.insert_value(location, value);
            }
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
            let value = self.take_resident_value(location);
            self.entry_body_counts[location.home] += usize::from(value.as_ref().is_some_and(has_body));
            let key = self.entries.insert(SectorEntry {
                sector,
                location,
                value,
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
                is_retained: false,
                is_line_new: false,
                home_value: None,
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
            *self.get_entry_counter(key) -= usize::from(self.entries[key].has_body());
            let entry = self.entries.remove(key);
            self.index.set_key(entry.sector, None);
            entry.value.into_iter().for_each(|value| self.add_resident_value(entry.location, value));
        }
    }

    /// Tells the read cache that an operation uses the entry. Returns the evicted entry, which is still pinned.
    #[must_use]
    pub fn record_access(&mut self, key: EntryKey) -> Option<EntryKey> {
        let Retention::Cache(cache) = &mut self.retention else { return None };
        let entry = &mut self.entries[key];
        if entry.residency != Residency::Absent {
            entry.residency = Residency::Referenced;
            return None;
        }
        entry.pin_count += 1;
        entry.residency = Residency::Unreferenced;
        let evicted = cache.insert(key, &mut self.entries)?;
        if let Some(later) = cache.peek_candidate(PREFETCH_DISTANCE / 2) {
            self.index.prefetch_slot(self.entries[later].sector);
        }
        Some(evicted)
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
