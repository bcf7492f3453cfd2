//! Finds a sector's entry with one cache miss. It takes at most 4 bytes per sector of the volume, and never rehashes.

use std::num::NonZero;

use super::sectors::EntryKey;
use crate::prefetch::{Access, prefetch_range};

/// One page of slots.
const CHUNK_LENGTH: usize = 1024;

/// Each slot has its key plus 1.
type Chunk = Box<[Option<NonZero<EntryKey>>; CHUNK_LENGTH]>;

pub(super) struct EntryIndex {
    chunks: Vec<Option<Chunk>>,
}

impl EntryIndex {
    pub fn new(sector_count: u64) -> Self {
        Self { chunks: vec![None; (sector_count as usize).div_ceil(CHUNK_LENGTH)] }
    }

    /// Takes the page faults of the first `sector_count` sectors now.
    pub fn populate(&mut self, sector_count: usize) {
        for chunk in self.chunks.iter_mut().take(sector_count.div_ceil(CHUNK_LENGTH)) {
            chunk.get_or_insert_with(create_chunk);
        }
    }

    fn find_slot(&self, sector: u32) -> Option<&Option<NonZero<EntryKey>>> {
        Some(&self.chunks.get(sector as usize / CHUNK_LENGTH)?.as_ref()?[sector as usize % CHUNK_LENGTH])
    }

    pub fn find_key(&self, sector: u32) -> Option<EntryKey> {
        self.find_slot(sector)?.map(|slot| slot.get() - 1)
    }

    pub fn set_key(&mut self, sector: u32, key: Option<EntryKey>) {
        let chunk = self.chunks[sector as usize / CHUNK_LENGTH].get_or_insert_with(create_chunk);
        chunk[sector as usize % CHUNK_LENGTH] = key.and_then(|key| NonZero::new(key + 1));
    }

    pub fn prefetch_slot(&self, sector: u32) {
        if let Some(slot) = self.find_slot(sector) {
            prefetch_range(std::ptr::from_ref(slot).cast(), size_of_val(slot), Access::Write);
        }
    }
}

fn create_chunk() -> Chunk {
    Box::new([None; CHUNK_LENGTH])
}
