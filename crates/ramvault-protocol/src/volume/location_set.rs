//! A dense set of sectors, indexed by location, so that the write path hashes and allocates nothing.

use super::{HomeLocation, VolumeLayout};
use crate::SectorIndex;

/// One bit per index of each home.
#[derive(Clone)]
pub(super) struct LocationSet {
    words: Vec<u64>,
    words_per_home: usize,
}

impl LocationSet {
    pub fn new_empty(layout: &VolumeLayout) -> Self {
        let words_per_home = layout.get_home_sector_count().div_ceil(u64::BITS) as usize;
        Self { words: vec![0; words_per_home * layout.home_count()], words_per_home }
    }

    /// Has the location of every sector, and no other.
    pub fn new_full(layout: &VolumeLayout) -> Self {
        let mut set = Self::new_empty(layout);
        set.words.fill(u64::MAX);
        for home in 0..layout.home_count() {
            let last_row = layout.get_home_sector_count() - 1;
            for index in (last_row..=last_row | (u64::BITS - 1)).map(SectorIndex) {
                if layout.find_sector(HomeLocation { home, index }).is_none() {
                    set.remove(HomeLocation { home, index });
                }
            }
        }
        set
    }

    /// Returns the index of the word, and the mask there.
    fn locate_bit(&self, HomeLocation { home, index }: HomeLocation) -> (usize, u64) {
        (home * self.words_per_home + (index.0 / u64::BITS) as usize, 1 << (index.0 % u64::BITS))
    }

    pub fn contains(&self, location: HomeLocation) -> bool {
        let (word_index, mask) = self.locate_bit(location);
        self.words[word_index] & mask != 0
    }

    pub fn insert(&mut self, location: HomeLocation) {
        let (word_index, mask) = self.locate_bit(location);
        self.words[word_index] |= mask;
    }

    /// Returns whether `location` was in the set.
    pub fn remove(&mut self, location: HomeLocation) -> bool {
        let (word_index, mask) = self.locate_bit(location);
        let word = self.words[word_index];
        self.words[word_index] = word & !mask;
        word & mask != 0
    }

    pub fn add_all(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
    }

    pub fn retain_all(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= other);
    }

    /// Returns the lowest index of `home` in the set that is at least `first_index`.
    pub fn find_next_index(&self, home: usize, first_index: u32) -> Option<SectorIndex> {
        let words = &self.words[home * self.words_per_home..][..self.words_per_home];
        let mut word_index = (first_index / u64::BITS) as usize;
        let mut word = words.get(word_index)? & u64::MAX << (first_index % u64::BITS);
        while word == 0 {
            word_index += 1;
            word = *words.get(word_index)?;
        }
        Some(SectorIndex(word_index as u32 * u64::BITS + word.trailing_zeros()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_set_yields_each_sector_once() {
        for (capacity, home_count) in [(1, 1), (2, 3), (64, 1), (129, 2), (1000, 7)] {
            let layout = VolumeLayout::new(capacity, home_count, 1, 8, [1; 16]).unwrap();
            let (set, mut sectors) = (LocationSet::new_full(&layout), Vec::new());
            for home in 0..home_count {
                let mut first_index = 0;
                while let Some(index) = set.find_next_index(home, first_index) {
                    sectors.push(layout.find_sector(HomeLocation { home, index }).unwrap());
                    first_index = index.0 + 1;
                }
            }
            sectors.sort_unstable();
            assert_eq!(sectors, Vec::from_iter(0..capacity as u32));
        }
    }
}
