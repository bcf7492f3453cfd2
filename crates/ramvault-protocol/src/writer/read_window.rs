//! Keeps a backlog of reads in the writer's queue instead of the network's (`journal/overload.md`).
//!
//! The writer's queue keeps their order. A saturated link shares itself unequally among the members' connections, so
//! some reads there take twice as long as the backlog does.

use std::time::Duration;

const MIN_BATCH_COUNT: usize = 1;
const INITIAL_BATCH_COUNT: usize = 2;
/// A batch that takes this much longer than twice the fastest one has queued.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

pub(super) struct ReadWindow {
    batch_count: usize,
    min_latency: Duration,
}

impl Default for ReadWindow {
    fn default() -> Self {
        Self { batch_count: INITIAL_BATCH_COUNT, min_latency: Duration::MAX }
    }
}

impl ReadWindow {
    /// A batch of whole sectors may start beside this many full ones.
    pub fn get_batch_count(&self) -> usize {
        self.batch_count
    }

    /// Any answered read shows the round trip, but only a full batch shows that the window is too small.
    pub fn add_sample(&mut self, latency: Duration, is_full: bool, max_batch_count: usize) {
        self.min_latency = self.min_latency.min(latency);
        if latency > self.min_latency.saturating_mul(2).saturating_add(MAX_QUEUE_DELAY) {
            self.batch_count = (self.batch_count - 1).max(MIN_BATCH_COUNT);
        } else if is_full {
            self.batch_count = (self.batch_count + 1).min(max_batch_count.max(INITIAL_BATCH_COUNT));
        }
    }
}
