//! Deadlines that callers give to single operations, instead of `operation_timeout`.

use std::time::Duration;

use super::scheduler::Step;
use super::{DelayEstimate, OperationId, Outcome, Overload, UnavailableCause, VolumeError, VolumeState};
use crate::Timestamp;

/// A commit may wait this fraction longer in its array's queue than the last one did.
const COMMIT_MARGIN_DIVISOR: u32 = 2;
const MAX_COMMIT_MARGIN: Duration = Duration::from_millis(500);

impl<C> VolumeState<C> {
    /// Refuses a call whose deadline has passed before its start, so that it certainly has no effect.
    pub fn check_deadline(&self, now: Timestamp, deadline: Option<Timestamp>) -> Result<(), VolumeError> {
        match deadline {
            Some(deadline) if deadline <= now => Err(VolumeError::Unavailable(
                self.describe_timeout_after(self.layout.cache_array(), Duration::ZERO),
            )),
            _ => Ok(()),
        }
    }

    /// Tells the volume how long the next call has waited for its thread, which counts toward `operation_timeout`.
    pub fn record_input_delay(&mut self, delay: Duration) {
        self.delay_meter.input_delay = delay;
    }

    /// Call for a call that has waited for this thread until its deadline. If all do, no other sample ends that backlog.
    pub fn record_expired_input(&mut self, now: Timestamp, weight: usize) {
        self.advance_clock(now);
        let open_weight = self.delay_meter.input_count + self.scheduler.get_open_weight();
        self.delay_meter.record_sample(self.delay_meter.get_min_latency(), open_weight, weight);
    }

    /// Call after each batch of inputs, and check each new call against the result. `open_count` is a weight, and
    /// includes the calls that wait for this thread.
    pub fn update_delay_estimate(&mut self, open_count: usize) -> DelayEstimate {
        self.delay_meter.input_count = open_count.saturating_sub(self.scheduler.get_open_weight());
        self.delay_meter.update_estimate(self.now, open_count)
    }

    /// Refuses a write that `array` is unlikely to commit in time. Once it is sent, its outcome would be unknown.
    pub(super) fn check_commit_deadline(&self, id: OperationId, array: usize) -> Result<(), VolumeError> {
        let state = &self.arrays[array];
        let timeout = self.scheduler[id].deadline.saturating_sub(self.now);
        // Most writes have several times as long as any estimate.
        if state.last_commit.latency <= timeout / 4 {
            return Ok(());
        }
        let min_latency = self.delay_meter.get_min_latency().min(state.last_commit.latency);
        let delay = state.estimate_queue_delay(self.now, min_latency);
        let expected_latency = min_latency.saturating_add(delay);
        let margin = (delay / COMMIT_MARGIN_DIVISOR).min(MAX_COMMIT_MARGIN);
        if !delay.is_zero() && expected_latency.saturating_add(margin) > timeout {
            return Err(VolumeError::Overloaded(Overload::Deadline { expected_latency, timeout }));
        }
        Ok(())
    }

    /// A backlog that lets no call succeed must still yield an estimate, or it would last. A call that has waited for a
    /// silent or paused array says nothing about the others, nor does an erasure, which waits for every member.
    pub(super) fn record_missed_deadline(&mut self, id: OperationId) {
        let operation = &self.scheduler[id];
        let Some(timeout) = operation.timeout else { return };
        if matches!(operation.step, Step::Complete(Ok(Outcome::Erased))) {
            return;
        }
        let is_stalled = |array: usize| {
            let state = &self.arrays[array];
            state.silent_since.is_some_and(|since| since + timeout / 2 <= self.now)
                || state.unavailability.is_some()
                || state.members.is_spare_memory_full
        };
        if !operation.homes.iter().copied().chain([self.layout.cache_array()]).any(is_stalled) {
            self.delay_meter.record_sample(timeout, operation.preceding_count, operation.weight);
        }
    }

    /// Makes the operation, if it is open, fail at exactly `deadline`.
    pub fn set_deadline(&mut self, id: OperationId, deadline: Option<Timestamp>) {
        if let Some(deadline) = deadline.filter(|_| self.scheduler.is_open(id)) {
            self.scheduler.set_deadline(id, deadline, deadline.saturating_sub(self.now));
        }
    }

    pub(super) fn expire_deadlines(&mut self) {
        while let Some((_, id)) = self.scheduler.get_first_deadline().filter(|&(time, _)| time <= self.now) {
            self.expire_operation(id, self.explain_timeout(&self.scheduler[id]));
        }
    }

    /// Returns whether it has failed the operation. A whole lock queue can run between two calls of `handle_timeout`.
    pub(super) fn expire_operation_if_due(&mut self, id: OperationId) -> bool {
        let is_due = self.scheduler[id].deadline <= self.now;
        if is_due {
            self.expire_operation(id, self.explain_timeout(&self.scheduler[id]));
        }
        is_due
    }

    pub(super) fn describe_timeout_after(&self, array: usize, timeout: Duration) -> UnavailableCause {
        let members = self.arrays[array].members;
        UnavailableCause::Timeout { array: self.layout.get_array_name(array), timeout, members }
    }
}
