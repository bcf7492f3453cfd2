//! Enclaves that have their sessions, but fill no further.

use std::time::Duration;

use ramvault_protocol::Timestamp;

use crate::FillProgress;

/// A fill that starts over makes progress again once it exceeds its predecessors by this fraction.
const RESTART_MARGIN_DIVISOR: u32 = 4;

pub(super) struct FillTimer {
    last_progress: FillProgress,
    last_time: Timestamp,
    highest_range_count: u32,
    /// The count that a fill must exceed.
    required_range_count: u32,
    /// Since the last progress, without the time between two rounds that both showed it waiting.
    stalled_time: Duration,
}

impl FillTimer {
    pub fn new(now: Timestamp, progress: FillProgress) -> Self {
        let (highest_range_count, required_range_count, stalled_time) = Default::default();
        Self {
            last_progress: progress,
            last_time: now,
            highest_range_count,
            required_range_count,
            stalled_time,
        }
    }

    /// Returns how long the fill has been stalled.
    pub fn record_progress(&mut self, now: Timestamp, progress: FillProgress) -> Duration {
        let previous = std::mem::replace(&mut self.last_progress, progress);
        let elapsed = now - std::mem::replace(&mut self.last_time, now);
        self.highest_range_count = self.highest_range_count.max(progress.range_count);
        if progress.range_count > self.required_range_count {
            (self.required_range_count, self.stalled_time) = (progress.range_count, Duration::ZERO);
        } else if !(progress.is_waiting && previous.is_waiting) {
            self.stalled_time += elapsed;
        }
        if progress.range_count < previous.range_count {
            let highest = self.highest_range_count;
            self.required_range_count = highest.saturating_add(highest / RESTART_MARGIN_DIVISOR);
        }
        self.stalled_time
    }
}
