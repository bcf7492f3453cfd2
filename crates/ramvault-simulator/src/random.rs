//! The simulator's only source of randomness.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

#[derive(Clone, Debug)]
pub(super) struct Random(Xoshiro256PlusPlus);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn draw_seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn draw_bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }

    /// Consumes no randomness when `probability` is 0.
    pub fn draw_bool(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random::<f64>() < probability
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.0.random_range(0..length)
    }

    pub fn draw_in_range(&mut self, range: RangeInclusive<usize>) -> usize {
        self.0.random_range(range)
    }

    pub fn choose<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())]
    }

    pub fn try_choose<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| self.choose(items))
    }

    /// Returns `None` if all weights are 0.
    pub fn choose_weighted<T: Copy>(&mut self, items: &[(T, usize)]) -> Option<T> {
        let total: usize = items.iter().map(|(_, weight)| weight).sum();
        let mut remaining = self.draw_index(total.max(1));
        items.iter().find_map(|&(item, weight)| match remaining.checked_sub(weight) {
            Some(difference) => {
                remaining = difference;
                None
            }
            None => Some(item),
        })
    }

    pub fn draw_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(self.0.random_range(0..=limit.as_nanos() as u64))
    }

    /// Draws from `limit / 1024` to `limit`, with each power of two about equally likely.
    pub fn draw_logarithmic_duration(&mut self, limit: Duration) -> Duration {
        let half = limit / (2 << self.draw_index(10));
        half + self.draw_duration(half)
    }
}
