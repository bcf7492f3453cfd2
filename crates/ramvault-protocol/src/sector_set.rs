//! A set of sectors that can hold a whole array or volume, so that none is ever forgotten for lack of capacity.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::SectorIndex;

/// A sparse bitmap. It takes no memory while empty, and less than half a byte per possible sector.
#[derive(Clone, Default)]
pub(crate) struct SectorSet {
    /// No word is 0.
    words: BTreeMap<u32, u64>,
    count: usize,
}

/// Returns the index of the sector's word, and its mask there.
fn locate_bit(sector: SectorIndex) -> (u32, u64) {
    (sector.0 / u64::BITS, 1 << (sector.0 % u64::BITS))
}

fn iter_word((&index, &word): (&u32, &u64)) -> impl Iterator<Item = SectorIndex> + use<> {
    (0..u64::BITS)
        .filter(move |bit| word >> bit & 1 == 1)
        .map(move |bit| SectorIndex(index * u64::BITS + bit))
}

impl SectorSet {
    pub fn len(&self) -> usize {
        self.count
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn contains(&self, sector: SectorIndex) -> bool {
        let (index, mask) = locate_bit(sector);
        self.words.get(&index).is_some_and(|word| word & mask != 0)
    }

    /// Returns true if `sector` was not in the set.
    pub fn insert(&mut self, sector: SectorIndex) -> bool {
        let (index, mask) = locate_bit(sector);
        let word = self.words.entry(index).or_default();
        let is_new = *word & mask == 0;
        *word |= mask;
        self.count += usize::from(is_new);
        is_new
    }

    pub fn remove(&mut self, sector: SectorIndex) {
        let (index, mask) = locate_bit(sector);
        if let Entry::Occupied(mut entry) = self.words.entry(index) {
            self.count -= usize::from(entry.get() & mask != 0);
            *entry.get_mut() &= !mask;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }

    /// Returns every sector once, in ascending order from `first` and then from 0.
    pub fn iter_from(&self, first: SectorIndex) -> impl Iterator<Item = SectorIndex> {
        let (index, _) = locate_bit(first);
        let upper = self.words.range(index..).flat_map(iter_word).filter(move |&sector| sector >= first);
        upper.chain(self.words.range(..=index).flat_map(iter_word).filter(move |&sector| sector < first))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn matches_an_ordered_set() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut actual, mut expected) = (SectorSet::default(), BTreeSet::new());
        for _ in 0..3000 {
            let sector = SectorIndex(random.random_range(0..300u32).wrapping_sub(100));
            if random.random() {
                assert_eq!(actual.insert(sector), expected.insert(sector));
            } else {
                actual.remove(sector);
                expected.remove(&sector);
            }
            assert_eq!((actual.len(), actual.contains(sector)), (expected.len(), expected.contains(&sector)));
            assert!(
                actual
                    .iter_from(sector)
                    .eq(expected.range(sector..).chain(expected.range(..sector)).copied())
            );
        }
        expected.into_iter().for_each(|sector| actual.remove(sector));
        assert!(actual.is_empty() && actual.words.is_empty());
    }
}
