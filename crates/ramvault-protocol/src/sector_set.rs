//! A set of sectors that can hold a whole array or volume, so that none is ever forgotten for lack of capacity.

use roaring::RoaringBitmap;

use crate::SectorIndex;

/// It takes no memory until the first insertion, and about one bit per possible sector at most.
#[derive(Clone, Default)]
pub(crate) struct SectorSet(RoaringBitmap);

impl SectorSet {
    pub fn len(&self) -> usize {
        self.0.len() as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, sector: SectorIndex) -> bool {
        self.0.contains(sector.0)
    }

    /// Returns true if `sector` was not in the set.
    pub fn insert(&mut self, sector: SectorIndex) -> bool {
        self.0.insert(sector.0)
    }

    pub fn remove(&mut self, sector: SectorIndex) {
        self.0.remove(sector.0);
    }

    /// Returns every sector once, in ascending order from `first` and then from 0.
    pub fn iter_from(&self, first: SectorIndex) -> impl Iterator<Item = SectorIndex> {
        self.0.range(first.0..).chain(self.0.range(..first.0)).map(SectorIndex)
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
        assert!(actual.is_empty());
    }
}
