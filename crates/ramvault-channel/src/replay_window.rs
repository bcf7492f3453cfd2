//! Remembers which recent frame counters have been accepted.

const WORD_COUNT: usize = 64;
/// A counter this far below the highest accepted one, or further, is rejected. One word of the ring is
/// left out because it is shared between the newest and the oldest counters.
pub(crate) const WINDOW_FRAMES: u64 = (WORD_COUNT as u64 - 1) * 64;

/// A ring of bits, indexed by counter.
pub(crate) struct ReplayWindow {
    highest: u64,
    words: [u64; WORD_COUNT],
}

impl ReplayWindow {
    pub(crate) fn new() -> Self {
        Self { highest: 0, words: [0; WORD_COUNT] }
    }

    pub(crate) fn is_fresh(&self, counter: u64) -> bool {
        counter > self.highest
            || (self.highest - counter < WINDOW_FRAMES
                && self.words[get_ring_index(counter / 64)] & (1 << (counter % 64)) == 0)
    }

    /// Call only for a fresh counter of an authenticated frame.
    pub(crate) fn record_counter(&mut self, counter: u64) {
        for word in (self.highest / 64 + 1..=counter / 64).take(WORD_COUNT) {
            self.words[get_ring_index(word)] = 0;
        }
        self.highest = self.highest.max(counter);
        self.words[get_ring_index(counter / 64)] |= 1 << (counter % 64);
    }
}

fn get_ring_index(word: u64) -> usize {
    (word % WORD_COUNT as u64) as usize
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn matches_a_set_of_all_counters() {
        for seed in 0..50 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut window, mut accepted) = (ReplayWindow::new(), BTreeSet::<u64>::new());
            for _ in 0..20_000 {
                let highest = accepted.last().copied().unwrap_or(0);
                let counter = match random.random_range(0..1000) {
                    0 => highest + random.random_range(0..3 * WINDOW_FRAMES),
                    1..200 => highest + random.random_range(0..70),
                    _ => highest.saturating_sub(random.random_range(0..WINDOW_FRAMES + 200)),
                };
                let expected = !accepted.contains(&counter) && counter + WINDOW_FRAMES > highest;
                assert_eq!(window.is_fresh(counter), expected, "seed {seed}, counter {counter}");
                if expected {
                    window.record_counter(counter);
                    accepted.insert(counter);
                }
            }
        }
    }
}
