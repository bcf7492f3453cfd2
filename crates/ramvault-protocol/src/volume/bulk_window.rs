//! How many sectors the bulk reads have in flight: as many as delay the callers' requests little (`journal/preload.md`).

use std::time::Duration;

const MAX_BATCH_COUNT: usize = 32;
/// The queue delay that is allowed on any path. A longer path allows its own latency.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// The window has at least this fraction of a full batch, and a batch at most this fraction of a larger window.
const BATCH_DIVISOR: usize = 4;
/// A sample changes the window by this fraction of its batch, so a round trip changes it by that fraction.
const STEP_DIVISOR: usize = 8;

pub(super) struct BulkWindow {
    sector_count: usize,
    max_batch_length: usize,
    min_latency: Duration,
}

impl BulkWindow {
    pub fn new(max_batch_length: usize) -> Self {
        Self { sector_count: max_batch_length, max_batch_length, min_latency: Duration::MAX }
    }

    pub fn get_sector_count(&self) -> usize {
        self.sector_count
    }

    /// A reply occupies a link for its whole length, so a small window has short batches.
    pub fn get_batch_length(&self) -> usize {
        (self.sector_count / BATCH_DIVISOR).clamp(self.get_min_sector_count(), self.max_batch_length)
    }

    fn get_min_sector_count(&self) -> usize {
        self.max_batch_length.div_ceil(BATCH_DIVISOR)
    }

    /// The share of `latency` above the minimum was spent in links and threads, which the callers' requests pass
    /// too. The window settles where half of the batches exceed the allowed share.
    pub fn add_sample(&mut self, latency: Duration, batch_length: usize) {
        self.min_latency = self.min_latency.min(latency);
        let has_queue = latency - self.min_latency > self.min_latency.max(MIN_QUEUE_DELAY);
        let step = batch_length.div_ceil(STEP_DIVISOR);
        let sector_count =
            if has_queue { self.sector_count.saturating_sub(step) } else { self.sector_count + step };
        self.sector_count =
            sector_count.clamp(self.get_min_sector_count(), MAX_BATCH_COUNT * self.max_batch_length);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the largest window, after the first samples, on a path that passes `sectors_per_ms`.
    fn find_largest_window(round_trip_ms: u32, sectors_per_ms: u32) -> usize {
        let mut window = BulkWindow::new(128);
        window.add_sample(Duration::from_millis(round_trip_ms.into()), 32);
        let sizes = (0..5_000).map(|_| {
            let transfer_time = Duration::from_millis(1) * window.get_sector_count() as u32 / sectors_per_ms;
            let latency = transfer_time.max(Duration::from_millis(round_trip_ms.into()));
            window.add_sample(latency, window.get_batch_length());
            window.get_sector_count()
        });
        sizes.skip(100).max().unwrap()
    }

    #[test]
    fn the_window_fills_its_path_and_at_most_doubles_the_round_trip() {
        // 100 Mbit/s, 2 Gbit/s, the same with a long path, and one machine.
        let paths = [(1, 3), (1, 55), (10, 55), (1, 3_000)];
        for ((round_trip_ms, rate), expected) in paths.into_iter().zip([32, 110, 1_100, 4_096]) {
            let actual = find_largest_window(round_trip_ms, rate);
            assert!((expected..=expected + 16).contains(&actual), "{actual} sectors, expected {expected}");
        }
    }
}
