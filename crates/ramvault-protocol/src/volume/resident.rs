//! The values of the sectors that have no entry, while the whole volume stays in memory (`journal/preload.md`).
//!
//! It is indexed by location and allocated in chunks, so nothing in it is hashed or moved.

use super::{HomeLocation, SectorValue, VolumeLayout};
use crate::prefetch::{Access, prefetch_range};

/// One page of slots.
const CHUNK_LENGTH: usize = 128;

#[derive(Default)]
pub(super) struct ResidentValues {
    /// For each chunk that has been used, its position in `slots` divided by `CHUNK_LENGTH`.
    chunks: Vec<Option<u32>>,
    /// It has the capacity for all chunks. Growing the heap for each would take the process's `mmap_lock`, and so
    /// wait for other threads' page faults.
    slots: Vec<Option<SectorValue>>,
    chunks_per_home: usize,
    value_count: usize,
}

impl ResidentValues {
    pub fn new(layout: &VolumeLayout) -> Self {
        let chunks_per_home = (layout.get_home_sector_count() as usize).div_ceil(CHUNK_LENGTH);
        let chunk_count = chunks_per_home * layout.home_count();
        let slots = Vec::with_capacity(chunk_count * CHUNK_LENGTH);
        Self { chunks: vec![None; chunk_count], slots, chunks_per_home, value_count: 0 }
    }

    pub fn get_value_count(&self) -> usize {
        self.value_count
    }

    fn find_chunk(&self, HomeLocation { home, index }: HomeLocation) -> usize {
        home * self.chunks_per_home + index.0 as usize / CHUNK_LENGTH
    }

    fn find_slot(&self, location: HomeLocation) -> Option<usize> {
        let position = (*self.chunks.get(self.find_chunk(location))?)? as usize;
        Some(position * CHUNK_LENGTH + location.index.0 as usize % CHUNK_LENGTH)
    }

    pub fn get_value(&self, location: HomeLocation) -> Option<&SectorValue> {
        self.slots[self.find_slot(location)?].as_ref()
    }

    pub fn prefetch_value(&self, location: HomeLocation) {
        if let Some(slot) = self.find_slot(location).map(|slot| &self.slots[slot]) {
            prefetch_range(std::ptr::from_ref(slot).cast(), size_of_val(slot), Access::Write);
        }
    }

    pub fn take_value(&mut self, location: HomeLocation) -> Option<SectorValue> {
        let slot = self.find_slot(location)?;
        let value = self.slots.get_mut(slot)?.take()?;
        self.value_count -= 1;
        Some(value)
    }

    /// `location` must have no value.
    pub fn insert_value(&mut self, location: HomeLocation, value: SectorValue) {
        let (chunk, length) = (self.find_chunk(location), self.slots.len());
        if self.chunks[chunk].is_none() {
            self.chunks[chunk] = Some((length / CHUNK_LENGTH) as u32);
            self.slots.resize_with(length + CHUNK_LENGTH, || None);
        }
        let slot = self.find_slot(location).expect("the chunk has slots");
        assert!(self.slots[slot].replace(value).is_none(), "{location:?} has a resident value already");
        self.value_count += 1;
    }

    pub fn is_wiped(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Wipes the next 1,024 slots. Only `is_wiped` and `take_value` may be called afterwards.
    pub fn continue_wipe(&mut self) {
        self.slots.truncate(self.slots.len().saturating_sub(1024));
        if self.slots.is_empty() {
            *self = Self::default();
        }
    }
}
