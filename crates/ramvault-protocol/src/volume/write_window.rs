//! Keeps a long backlog of writes unsent, because a sent write that times out has an unknown outcome, and only later
//! commits tell a stall from a slowdown (`journal/overload.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{OperationId, Overload, VolumeError, VolumeState};
use crate::{Cap, Timestamp};

/// An array is slow if its last commit took this much longer than twice the fastest call.
const SLOW_COMMIT_DELAY: Duration = Duration::from_millis(100);
/// Beside a slow array, all arrays together have as many open writes as they commit in this time, because they may
/// share a link.
const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// A waiter is sent only with this much time left, or with half of a short timeout.
const WAITER_MARGIN: Duration = Duration::from_millis(750);
/// The time constant of the commit rate.
const RATE_DURATION: Duration = Duration::from_millis(100);

/// By `start_time` and generation, so that the next owner of a sector's lock keeps its position.
pub(super) type WindowWaiters = BTreeMap<(Timestamp, u32), OperationId>;

/// It counts only the callers' sectors, or write-backs and rewrites could starve those.
#[derive(Default)]
pub(super) struct WriteWindow {
    pub open_count: usize,
    /// The commits of about the `RATE_DURATION` before `commit_time`.
    recent_commit_count: f64,
    commit_time: Timestamp,
    /// The arrays that may have `window_waiters`.
    awaited_arrays: BTreeSet<usize>,
}

impl WriteWindow {
    pub fn record_commit(&mut self, now: Timestamp, sector_count: usize) {
        self.recent_commit_count = self.get_recent_commit_count(now) + sector_count as f64;
        self.commit_time = now;
        self.open_count -= sector_count;
    }

    fn get_recent_commit_count(&self, now: Timestamp) -> f64 {
        self.recent_commit_count / (1.0 + (now - self.commit_time).div_duration_f64(RATE_DURATION))
    }
}

impl<C> VolumeState<C> {
    /// It is false for an array without an open write, so a commit follows each wait.
    fn is_write_window_full(&self, array: usize) -> bool {
        let (state, window) = (&self.arrays[array], &self.write_window);
        if Cap::OpenWrites.mark_if(state.open_caller_write_count >= self.config.max_open_writes) {
            return true;
        }
        let round_trip = self.delay_meter.get_min_latency().saturating_mul(2);
        if state.last_commit.latency <= round_trip.saturating_add(SLOW_COMMIT_DELAY)
            || state.open_caller_write_count == 0
        {
            return false;
        }
        let duration = round_trip.saturating_add(WINDOW_DURATION);
        // `check_commit_deadline` would take the writes from before a stall for a queue.
        state.last_commit.latency.min(state.get_oldest_write_age(self.now)) / 4 > duration
            || window.open_count as f64
                >= window.get_recent_commit_count(self.now) * duration.div_duration_f64(RATE_DURATION)
    }

    /// Returns whether it has blocked the operation. It refuses one behind `max_open_writes` that have timed out.
    pub(super) fn wait_for_write_window(
        &mut self,
        id: OperationId,
        array: usize,
    ) -> Result<bool, VolumeError> {
        let key = (self.scheduler[id].start_time, id.generation);
        // The next owner of a lock runs while waiters resume.
        let has_older_waiter =
            self.arrays[array].window_waiters.first_key_value().is_some_and(|(first, _)| *first < key);
        if !has_older_waiter && !self.is_write_window_full(array) {
            return Ok(false);
        }
        let (state, limit) = (&mut self.arrays[array], self.config.max_open_writes);
        if state.open_caller_write_count >= limit
            && state.get_oldest_write_age(self.now) >= self.config.operation_timeout
        {
            let array = self.layout.get_array_name(array);
            return Err(VolumeError::Overloaded(Overload::OpenWrites { array, limit }));
        }
        state.window_waiters.insert(key, id);
        self.write_window.awaited_arrays.insert(array);
        self.scheduler.block(id);
        self.schedule_lock_scan();
        Ok(true)
    }

    /// Call after each commit.
    pub(super) fn resume_window_waiters(&mut self) {
        while let Some(array) = self.find_next_window_array()
            && let Some((_, id)) = self.arrays[array].window_waiters.pop_first()
        {
            match self.check_waiter_deadline(id) {
                Ok(()) => self.scheduler.wake(id),
                Err(cause) => self.fail_operation(id, VolumeError::Overloaded(cause)),
            }
            while let Some(id) = self.scheduler.pop_runnable() {
                self.run_operation(id);
            }
        }
        self.write_window.awaited_arrays.retain(|&array| !self.arrays[array].window_waiters.is_empty());
    }

    /// Behind a backlog, the oldest waiter is always about to time out, and no estimate is exact enough to send it.
    fn check_waiter_deadline(&self, id: OperationId) -> Result<(), Overload> {
        if !self.scheduler.is_open(id) {
            return Ok(());
        }
        let operation = &self.scheduler[id];
        let timeout = operation.deadline.saturating_sub(self.now);
        let total_timeout = operation.deadline.saturating_sub(operation.start_time);
        match timeout < WAITER_MARGIN.min(total_timeout / 2) {
            true => Err(Overload::Deadline { expected_latency: WINDOW_DURATION, timeout }),
            false => Ok(()),
        }
    }

    /// Of the arrays that take a write, returns the one with the oldest waiter.
    fn find_next_window_array(&self) -> Option<usize> {
        let arrays =
            self.write_window.awaited_arrays.iter().filter(|&&array| !self.is_write_window_full(array));
        let heads = arrays
            .filter_map(|&array| Some((*self.arrays[array].window_waiters.first_key_value()?.0, array)));
        heads.min().map(|(_, array)| array)
    }
}
