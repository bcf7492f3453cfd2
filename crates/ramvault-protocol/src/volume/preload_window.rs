//! How many batches the background load has in flight: as many as queue nowhere (`journal/preload.md`).

use std::time::Duration;

const MAX_BATCH_COUNT: u32 = 8;
/// The window changes by one batch after this many more samples for that change than against it.
const SAMPLES_PER_STEP: u32 = 8;
/// A batch's latency depends on how many of its sectors have a body, so each quarter has its own minimum.
const SIZE_CLASS_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct PreloadWindow {
    score: u32,
    min_latencies: [Option<Duration>; SIZE_CLASS_COUNT + 1],
}

impl PreloadWindow {
    pub fn get_batch_count(&self) -> usize {
        (1 + self.score / SAMPLES_PER_STEP) as usize
    }

    /// The share of `latency` above the minimum was spent in queues, which callers' requests pass too. By Little's
    /// law, that share of the window is queued, and it must stay below one batch.
    pub fn add_sample(&mut self, latency: Duration, body_count: usize, batch_length: usize) {
        let min_latency = &mut self.min_latencies[body_count * SIZE_CLASS_COUNT / batch_length];
        let min_latency = *min_latency.insert(min_latency.map_or(latency, |earlier| earlier.min(latency)));
        let has_queue = (latency - min_latency).saturating_mul(self.get_batch_count() as u32) > latency;
        let max_score = MAX_BATCH_COUNT * SAMPLES_PER_STEP - 1;
        self.score = if has_queue { self.score.saturating_sub(1) } else { (self.score + 1).min(max_score) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The path takes 1 ms, and has capacity for `parallel_count` batches at a time.
    fn find_largest_window(parallel_count: u32) -> usize {
        let mut window = PreloadWindow::default();
        let sizes = (0..1_000).map(|index| {
            let batch_count = (window.get_batch_count() as u32).max(parallel_count);
            window.add_sample(Duration::from_millis(1) * batch_count / parallel_count, 128, 128);
            if index % 3 == 0 {
                window.add_sample(Duration::from_micros(100) * batch_count / parallel_count, 0, 128);
            }
            window.get_batch_count()
        });
        sizes.max().unwrap()
    }

    #[test]
    fn the_window_exceeds_the_capacity_of_its_path_by_at_most_two_batches() {
        assert_eq!([1, 4, 100].map(find_largest_window), [3, 6, 8]);
    }
}
