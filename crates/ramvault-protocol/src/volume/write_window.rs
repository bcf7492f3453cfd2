//! Keeps a long backlog of writes unsent, because a sent write that times out has an unknown outcome, and only later
//! commits tell a stall from a slowdown (`journal/overload.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::array::ArrayState;
use super::{OperationId, Overload, VolumeError, VolumeState};
use crate::{Cap, Timestamp};

/// An array is slow if its last commit took this much longer than its round trip.
const SLOW_COMMIT_DELAY: Duration = Duration::from_millis(100);
/// Beside a slow array, all arrays together have as many open writes as they commit in its round trip and this time,
/// because they may share a link.
const WINDOW_DURATION: Duration = Duration::from_millis(250);
/// A waiter is sent only with this many windows of time left, or with half of a short timeout.
const WAITER_MARGIN_FACTOR: u32 = 3;
/// A write that has been open for this many windows is stalled.
const STALL_FACTOR: u32 = 4;
/// An array that has committed nothing for a window still takes this many sectors.
const MIN_SILENT_SECTORS: usize = 128;
/// The time constant of the commit rate.
const RATE_DURATION: Duration = Duration::from_millis(100);

/// By `start_time` and generation, so that the next owner of a sector's lock keeps its position.
pub(super) type WindowWaiters = BTreeMap<(Timestamp, u32), OperationId>;

/// It counts only the callers' sectors, or write-backs and rewrites could starve those.
#[derive(Default)]
pub(super) struct WriteWindow {
    open_count: usize,
    /// The part of it in arrays that commit nothing, which would otherwise close the window of the others.
    stalled_count: usize,
    /// The commits of about the `RATE_DURATION` before `commit_time`.
    recent_commit_count: f64,
    commit_time: Timestamp,
    /// The arrays that may have `window_waiters`.
    awaited_arrays: BTreeSet<usize>,
}

/// The latency of an array's commit without a queue. It is the lowest since the last probe, because it can rise.
#[derive(Default)]
pub(super) struct CommitRoundTrip {
    latency: Option<Duration>,
    /// The token and the send time of a write that the window has sent to the idle array.
    probe: Option<(u64, Timestamp)>,
}

impl ArrayState {
    fn is_slow(&self) -> bool {
        self.last_commit.latency
            > self.round_trip.latency.unwrap_or_default().saturating_add(SLOW_COMMIT_DELAY)
    }

    fn get_window_duration(&self) -> Duration {
        self.round_trip.latency.unwrap_or_default().saturating_add(WINDOW_DURATION)
    }

    /// Whether both the oldest open write and `duration` are as long as a stall.
    fn is_stall(&self, now: Timestamp, duration: Duration) -> bool {
        self.get_oldest_write_age(now).min(duration) / STALL_FACTOR > self.get_window_duration()
    }
}

impl WriteWindow {
    fn get_active_count(&self) -> usize {
        self.open_count.saturating_sub(self.stalled_count)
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
        // A link that has become slow can first commit nothing for seconds.
        if state.open_caller_write_count >= MIN_SILENT_SECTORS
            && state.get_oldest_write_age(self.now).min(self.now - state.last_commit.time)
                > state.get_window_duration()
        {
            return true;
        }
        if !state.is_slow() || state.open_caller_write_count == 0 {
            return false;
        }
        let window_count = window.get_recent_commit_count(self.now)
            * state.get_window_duration().div_duration_f64(RATE_DURATION);
        // `check_commit_deadline` would take the writes from before a stall for a queue.
        state.is_stall(self.now, state.last_commit.latency)
            || window.get_active_count() as f64 >= window_count
    }

    pub(super) fn record_caller_write(&mut self, array: usize) {
        self.arrays[array].open_caller_write_count += 1;
        self.write_window.open_count += 1;
    }

    /// If the window has shrunk to one write per array, the next commit's latency includes no queue.
    fn start_round_trip_probe(&mut self, id: OperationId, array: usize) {
        let window = &self.write_window;
        let max_count = window.awaited_arrays.len() * self.scheduler[id].targets.len();
        if self.arrays[array].open_caller_write_count == 0 && window.get_active_count() < max_count {
            self.arrays[array].round_trip.probe = Some((self.get_next_position(array).token, self.now));
        }
    }

    /// Call after `last_commit` is set. The commit of `token` has `sector_count` sectors of callers.
    pub(super) fn record_caller_commit(&mut self, array: usize, token: u64, sector_count: usize) {
        let (state, window) = (&mut self.arrays[array], &mut self.write_window);
        state.open_caller_write_count -= sector_count;
        window.open_count -= sector_count;
        window.recent_commit_count = window.get_recent_commit_count(self.now) + sector_count as f64;
        window.commit_time = self.now;
        let (round_trip, latency) = (&mut state.round_trip, state.last_commit.latency);
        round_trip.latency = Some(match round_trip.probe.take_if(|(probe_token, _)| *probe_token <= token) {
            Some((_, send_time)) => self.now - send_time,
            None => round_trip.latency.map_or(latency, |earlier| earlier.min(latency)),
        });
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

    /// Call after each commit of `committed_array`.
    pub(super) fn resume_window_waiters(&mut self, committed_array: usize) {
        if !self.arrays[committed_array].is_slow() && self.write_window.awaited_arrays.is_empty() {
            return;
        }
        let stalled_arrays =
            self.arrays.iter().filter(|state| state.is_stall(self.now, self.now - state.last_commit.time));
        self.write_window.stalled_count = stalled_arrays.map(|state| state.open_caller_write_count).sum();
        while let Some(array) = self.find_next_window_array()
            && let Some((_, id)) = self.arrays[array].window_waiters.pop_first()
        {
            if !self.scheduler.is_open(id) {
                continue;
            }
            match self.check_waiter_deadline(id, array) {
                Ok(()) => {
                    self.start_round_trip_probe(id, array);
                    self.scheduler.wake(id)
                }
                Err(cause) => self.fail_operation(id, VolumeError::Overloaded(cause)),
            }
            while let Some(id) = self.scheduler.pop_runnable() {
                self.run_operation(id);
            }
        }
        self.write_window.awaited_arrays.retain(|&array| !self.arrays[array].window_waiters.is_empty());
    }

    /// Behind a backlog, the oldest waiter is always about to time out, and no estimate is exact enough to send it.
    fn check_waiter_deadline(&self, id: OperationId, array: usize) -> Result<(), Overload> {
        let operation = &self.scheduler[id];
        let timeout = operation.deadline.saturating_sub(self.now);
        let total_timeout = operation.deadline.saturating_sub(operation.start_time);
        let expected_latency = self.arrays[array].get_window_duration();
        match timeout < expected_latency.saturating_mul(WAITER_MARGIN_FACTOR).min(total_timeout / 2) {
            true => Err(Overload::Deadline { expected_latency, timeout }),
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
