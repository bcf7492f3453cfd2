//! The values of the sectors that have no entry, while the whole volume stays in memory (`journal/preload.md`).
//!
//! It is indexed by location and allocated in chunks, so nothing in it is hashed or moved.

use super::{HomeLocation, SectorValue, VolumeLayout};
use crate::prefetch::{Access, prefetch_range};

/// One page of slots.
const CHUNK_LENGTH: usize = 128;

type Chunk = Box<[Option<SectorValue>; CHUNK_LENGTH]>;

#[derive(Default)]
pub(super) struct ResidentValues {
    chunks: Vec<Option<Chunk>>,
    chunks_per_home: usize,
    value_count: usize,
}

impl ResidentValues {
    pub fn new(layout: &VolumeLayout) -> Self {
        let chunks_per_home = (layout.get_home_sector_count() as usize).div_ceil(CHUNK_LENGTH);
        Self { chunks: vec![None; chunks_per_home * layout.home_count()], chunks_per_home, value_count: 0 }
    }

    pub fn get_value_count(&self) -> usize {
        self.value_count
    }

    fn find_position(&self, HomeLocation { home, index }: HomeLocation) -> (usize, usize) {
        (home * self.chunks_per_home + index.0 as usize / CHUNK_LENGTH, index.0 as usize % CHUNK_LENGTH)
    }

    pub fn get_value(&self, location: HomeLocation) -> Option<&SectorValue> {
        let (chunk_index, offset) = self.find_position(location);
        self.chunks[chunk_index].as_ref()?[offset].as_ref()
    }

    pub fn prefetch_value(&self, location: HomeLocation) {
        let (chunk_index, offset) = self.find_position(location);
        if let Some(chunk) = &self.chunks[chunk_index] {
            prefetch_range(
                std::ptr::from_ref(&chunk[offset]).cast(),
                size_of_val(&chunk[offset]),
                Access::Write,
            );
        }
    }

    pub fn take_value(&mut self, location: HomeLocation) -> Option<SectorValue> {
        let (chunk_index, offset) = self.find_position(location);
        let value = self.chunks.get_mut(chunk_index)?.as_mut()?[offset].take()?;
        self.value_count -= 1;
        Some(value)
    }

    /// `location` must have no value.
    pub fn insert_value(&mut self, location: HomeLocation, value: SectorValue) {
        let (chunk_index, offset) = self.find_position(location);
        let chunk = self.chunks[chunk_index].get_or_insert_with(|| Box::new([const { None }; CHUNK_LENGTH]));
        assert!(chunk[offset].replace(value).is_none(), "{location:?} has a resident value already");
        self.value_count += 1;
    }

    pub fn is_wiped(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Wipes the next 1,024 locations. Only `is_wiped` and `take_value` may be called afterwards.
    pub fn continue_wipe(&mut self) {
        self.chunks.truncate(self.chunks.len().saturating_sub(1024 / CHUNK_LENGTH));
    }
}
