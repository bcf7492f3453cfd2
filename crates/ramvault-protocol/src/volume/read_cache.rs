//! Chooses which sectors stay in memory when nothing else needs them.
//!
//! A new entry joins the probation queue. If it is used again before it reaches the front, it
//! moves to the protected queue, which evicts by CLOCK. A scan therefore cycles only through
//! probation. The cache holds pins, not copies, so it cannot be incoherent.

use std::collections::VecDeque;

use super::pool::Pool;
use super::prefetch::PREFETCH_DISTANCE;
use super::sectors::{EntryKey, SectorEntry};
use crate::Cap;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Residency {
    Absent,
    Unreferenced,
    Referenced,
}

pub(super) struct ReadCache {
    capacity: usize,
    max_second_chances: usize,
    probation: VecDeque<EntryKey>,
    protected: VecDeque<EntryKey>,
}

impl ReadCache {
    pub fn new(capacity: usize, max_second_chances: usize) -> Self {
        Self { capacity, max_second_chances, probation: VecDeque::new(), protected: VecDeque::new() }
    }

    pub fn into_keys(self) -> impl Iterator<Item = EntryKey> {
        self.probation.into_iter().chain(self.protected)
    }

    /// Returns the entry that a scan evicts after `distance` others.
    pub fn peek_candidate(&self, distance: usize) -> Option<EntryKey> {
        self.probation.get(distance).copied()
    }

    /// Returns the evicted entry, if the cache was full.
    pub fn insert(&mut self, key: EntryKey, entries: &mut Pool<SectorEntry>) -> Option<EntryKey> {
        self.probation.push_back(key);
        if !Cap::ReadCacheSectors.mark_if(self.probation.len() + self.protected.len() > self.capacity) {
            return None;
        }
        let mut second_chance_count = 0;
        loop {
            let is_probation_full = self.probation.len() > self.capacity / 4;
            let queue = if is_probation_full { &mut self.probation } else { &mut self.protected };
            let candidate = queue.pop_front()?;
            if let Some(&later_candidate) = queue.get(PREFETCH_DISTANCE) {
                entries.prefetch(later_candidate);
            }
            let residency = &mut entries[candidate].residency;
            if *residency == Residency::Unreferenced
                || Cap::SecondChances.mark_if(second_chance_count == self.max_second_chances)
            {
                *residency = Residency::Absent;
                return Some(candidate);
            }
            *residency = Residency::Unreferenced;
            self.protected.push_back(candidate);
            second_chance_count += 1;
        }
    }
}
