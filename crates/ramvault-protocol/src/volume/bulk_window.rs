//! How many sectors the bulk reads have in flight: as many as delay the callers' requests little (`journal/preload.md`).

use std::time::Duration;

const MAX_BATCH_COUNT: usize = 32;
/// The window has at most this many batches for each whole millisecond of `min_latency`, and for a shorter one. There
/// the load competes with the callers for CPUs, and jitter means that those are busy (`journal/kill-during-the-load.md`).
const BATCHES_PER_MS: usize = 8;
/// The queue delay that is allowed on any path. A longer path allows its own latency.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(1);
/// The window has at least this fraction of a full batch, and a batch at most this fraction of a larger window.
const BATCH_DIVISOR: usize = 4;
/// A sample changes the window by this fraction of its batch, so a round trip changes it by that fraction.
const STEP_DIVISOR: usize = 8;
/// The latencies from which the path's jitter is estimated.
const JITTER_SAMPLE_COUNT: usize = 16;
/// The estimate lasts for this many windows of sectors, because a queue of the window's own making hides a calmer path.
const JITTER_LIFETIME_WINDOWS: f32 = 512.0;

pub(super) struct BulkWindow {
    sector_count: usize,
    max_batch_length: usize,
    min_latency: Duration,
    /// Recent latencies at the smallest window, which this window cannot have caused.
    base_latencies: Vec<Duration>,
    /// The latency that jitter explains, and the windows of sectors for which that still holds.
    jitter_limit: (Duration, f32),
}

impl BulkWindow {
    pub fn new(max_batch_length: usize) -> Self {
        Self {
            sector_count: max_batch_length,
            max_batch_length,
            min_latency: Duration::MAX,
            base_latencies: Vec::new(),
            jitter_limit: (Duration::ZERO, 0.0),
        }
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
        let jitter_limit = self.update_jitter_limit(latency, batch_length);
        let has_queue = latency > jitter_limit.max(self.min_latency + self.min_latency.max(MIN_QUEUE_DELAY));
        let step = batch_length.div_ceil(STEP_DIVISOR);
        let sector_count =
            if has_queue { self.sector_count.saturating_sub(step) } else { self.sector_count + step };
        let path_ms = self.min_latency.as_millis().clamp(1, (MAX_BATCH_COUNT / BATCHES_PER_MS) as u128);
        let max_sector_count = path_ms as usize * BATCHES_PER_MS * self.max_batch_length;
        self.sector_count = sector_count.clamp(self.get_min_sector_count(), max_sector_count);
    }

    /// On a path with jitter, most latencies are far above the minimum whatever the window is. The window may then raise
    /// the median latency to the path's own upper quartile. On a link that is merely slow, the two are equal.
    fn update_jitter_limit(&mut self, latency: Duration, batch_length: usize) -> Duration {
        if self.sector_count == self.get_min_sector_count() {
            self.base_latencies.push(latency);
        } else if self.sector_count >= 2 * self.get_min_sector_count() {
            self.base_latencies.clear();
        }
        if self.base_latencies.len() == JITTER_SAMPLE_COUNT {
            self.base_latencies.sort_unstable();
            self.jitter_limit = (self.base_latencies[JITTER_SAMPLE_COUNT * 3 / 4], JITTER_LIFETIME_WINDOWS);
            self.base_latencies.clear();
        }
        let (limit, remaining_windows) = &mut self.jitter_limit;
        *remaining_windows -= batch_length as f32 / self.sector_count as f32;
        if *remaining_windows > 0.0 { *limit } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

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
        // 100 Mbit/s, 2 Gbit/s, the same with a long path, one machine, and a fast link with a long path.
        let paths = [(1, 3), (1, 55), (10, 55), (1, 3_000), (10, 3_000)];
        for ((round_trip_ms, rate), expected) in paths.into_iter().zip([32, 110, 1_100, 1_024, 4_096]) {
            let actual = find_largest_window(round_trip_ms, rate);
            assert!((expected..=expected + 16).contains(&actual), "{actual} sectors, expected {expected}");
        }
    }

    /// A refill on the signer's machine delays every batch, whatever the window is.
    #[test]
    fn contention_on_a_short_path_does_not_raise_the_window_limit() {
        let mut window = BulkWindow::new(128);
        window.add_sample(Duration::from_micros(600), 128);
        let latencies_ms = [3, 6, 4, 5].repeat(500).into_iter().chain([2].repeat(2_000));
        let sizes = latencies_ms.map(|latency_ms| {
            window.add_sample(Duration::from_millis(latency_ms), window.get_batch_length());
            window.get_sector_count()
        });
        assert_eq!(sizes.max(), Some(BATCHES_PER_MS * 128));
    }

    /// Returns the sectors per ms that `window` moves on a path with a round trip of 2 ms, an exponential jitter, and a
    /// link that passes 55 sectors per ms. Also returns the mean delay in the link's queue, in ms.
    fn run_path(window: &mut BulkWindow, mean_jitter_ms: f64) -> (f64, f64) {
        const SAMPLE_COUNT: u32 = 50_000;
        let (mut sector_count, mut elapsed_ms, mut queue_ms) = (0.0, 0.0, 0.0);
        for index in 0..SAMPLE_COUNT {
            let uniform =
                BuildHasherDefault::<DefaultHasher>::default().hash_one(index) as f64 / u64::MAX as f64;
            let batch_length = window.get_batch_length();
            let open_count = (window.get_sector_count() / batch_length * batch_length) as f64;
            let delay_ms = (open_count / 55.0 - 2.0 - mean_jitter_ms).max(0.0);
            let latency_ms = 2.0 - mean_jitter_ms * (1.0 - uniform).ln() + delay_ms;
            window.add_sample(Duration::from_secs_f64(latency_ms / 1e3), batch_length);
            sector_count += batch_length as f64;
            elapsed_ms += latency_ms * batch_length as f64 / open_count;
            queue_ms += delay_ms / f64::from(SAMPLE_COUNT);
        }
        (sector_count / elapsed_ms, queue_ms)
    }

    #[test]
    fn jitter_does_not_starve_the_window_and_its_allowance_ends_with_it() {
        for mean_jitter_ms in [4.0, 10.0, 30.0] {
            let mut window = BulkWindow::new(128);
            let (rate, queue_ms) = run_path(&mut window, mean_jitter_ms);
            assert!(rate > 35.0 && queue_ms < 2.0 * mean_jitter_ms, "{rate} sectors/ms, {queue_ms} ms");
            run_path(&mut window, 0.0);
            let (rate, queue_ms) = run_path(&mut window, 0.0);
            assert!(rate > 50.0 && queue_ms < 2.5, "{rate} sectors/ms, {queue_ms} ms");
        }
    }
}
