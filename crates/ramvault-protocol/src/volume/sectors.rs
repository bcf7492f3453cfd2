//! The sectors that the writer has in memory.

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::{Index, IndexMut};

use foldhash::fast::FixedState;
use smallvec::SmallVec;

use super::VolumeConfig;
use super::pool::Pool;
use super::read_cache::{ReadCache, Residency};
use super::write_back::WriteBackOrder;
use super::{Body, HomeLocation, OperationId, SectorContent, SectorValue};
use crate::{Cap, SectorIndex};

/// The index is split so that one rehash moves 1/256 of the entries.
const INDEX_SHARD_COUNT: usize = 256;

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
    pub write_back_order: Option<WriteBackOrder>,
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

pub(super) struct SectorTable {
    entries: Pool<SectorEntry>,
    index: Vec<HashMap<u32, EntryKey, FixedState>>,
    /// `None` if every sector stays in memory.
    read_cache: Option<ReadCache>,
    released_bodies: Vec<Body>,
    max_released_count: usize,
}

impl SectorTable {
    /// Reserves room for `expected_count` entries, so that growth neither copies nor rehashes the table.
    pub fn new(expected_count: usize, config: &VolumeConfig) -> Self {
        // A sixteenth more covers the variation between shards.
        let shard_capacity = (expected_count + expected_count / 16) / INDEX_SHARD_COUNT;
        let create_shard = |_| HashMap::with_capacity_and_hasher(shard_capacity, FixedState::default());
        let mut table = Self {
            entries: Pool::with_capacity(expected_count),
            index: (0..INDEX_SHARD_COUNT).map(create_shard).collect(),
            read_cache: None,
            released_bodies: Vec::new(),
            max_released_count: config.limits.released_bodies,
        };
        table.create_read_cache(config);
        table
    }

    pub fn create_read_cache(&mut self, config: &VolumeConfig) {
        self.read_cache = (!config.keep_volume_in_memory)
            .then(|| ReadCache::new(config.read_cache_sectors, config.limits.second_chances));
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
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

    pub fn find_key(&self, sector: u32) -> Option<EntryKey> {
        self.index[select_shard(sector)].get(&sector).copied()
    }

    /// Finds or creates the entry of `sector`, and pins it.
    pub fn pin_sector(&mut self, sector: u32, location: HomeLocation) -> EntryKey {
        let key = *self.index[select_shard(sector)].entry(sector).or_insert_with(|| {
            self.entries.insert(SectorEntry {
                sector,
                location,
                value: None,
                last_write: WritePosition::default(),
                line: None,
                release_token: 0,
                write_back_value: None,
                has_home_copy: false,
                write_back_order: None,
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
            })
        });
        self.pin(key);
        key
    }

    pub fn pin(&mut self, key: EntryKey) {
        self[key].pin_count += 1;
    }

    /// Forgets the sector when nothing else pins it.
    pub fn unpin(&mut self, key: EntryKey) {
        self[key].pin_count -= 1;
        if self[key].pin_count == 0 {
            let entry = self.entries.remove(key);
            self.index[select_shard(entry.sector)].remove(&entry.sector);
            self.release_value(entry.value);
        }
    }

    /// Tells the read cache that an operation uses the entry.
    pub fn record_access(&mut self, key: EntryKey) {
        if self[key].residency != Residency::Absent {
            self[key].residency = Residency::Referenced;
            return;
        }
        self.pin(key);
        self[key].residency = Residency::Unreferenced;
        if let Some(evicted) = self.read_cache.as_mut().and_then(|cache| cache.insert(key, &mut self.entries))
        {
            self.unpin(evicted);
        }
    }

    /// Drops `value`, but leaves the release of its body, a cache miss and perhaps a wipe, to `take_released_bodies`.
    pub fn release_value(&mut self, value: Option<SectorValue>) {
        if let Some(SectorValue { content: SectorContent::Written(body), .. }) = value
            && !Cap::ReleasedBodies.mark_if(self.released_bodies.len() >= self.max_released_count)
        {
            self.released_bodies.push(body);
        }
    }

    pub fn take_released_bodies(&mut self, output: &mut Vec<Body>) {
        output.append(&mut self.released_bodies);
    }

    pub fn wipe_released_bodies(&mut self) {
        self.released_bodies.clear();
    }
}

fn select_shard(sector: u32) -> usize {
    // The maps themselves use the lowest and the highest bits of this hash.
    (FixedState::default().hash_one(sector) >> 32) as usize % INDEX_SHARD_COUNT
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
