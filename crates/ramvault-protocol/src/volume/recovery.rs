//! Tests an array that is reported unavailable before a call is refused. Only an answer ends that report, so it
//! can outlast the fault by a whole retry interval.

use std::collections::VecDeque;
use std::time::Duration;

use super::{OperationId, VolumeError, VolumeState, VolumeStatus};
use crate::{ArrayCommand, Timestamp};

/// How long a call waits for the array's members to answer.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(100);
/// The writer's own backoff restarts with each request, and covers the calls in between.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// At most 1 / this of `max_open_operations` wait for one array. Further calls are refused at once.
const WAITER_DIVISOR: usize = 16;

#[derive(Default)]
pub(super) struct Recovery {
    /// Ascending by deadline, each with its weight.
    waiters: VecDeque<(Timestamp, OperationId, usize)>,
    waiter_weight: usize,
    next_retry_time: Timestamp,
    /// Since when the array's writes have paused at the spare limit.
    pub paused_since: Option<Timestamp>,
    /// The newest operation's generation at that time.
    pub pause_generation: u32,
    /// Whether this home's attach has had to wait for the previous signer, which `attach_timeout` does not cover.
    pub has_awaited_restore: bool,
}

impl<C> VolumeState<C> {
    /// Whether `array` is reported unavailable, or is a home that has missed `attach_timeout`.
    pub(super) fn needs_recovery(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        let is_serving = matches!(self.status, VolumeStatus::Serving { .. });
        state.is_refusing || (is_serving && self.has_missed_attach(array))
    }

    pub(super) fn has_missed_attach(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        let is_awaiting_restore = state.recovery.has_awaited_restore && state.unavailability.is_none();
        !state.is_attached && self.now >= self.attach.deadline && !is_awaiting_restore
    }

    /// Whether a new call may wait for `array`, which is reported unavailable.
    pub(super) fn can_await_recovery(&self, array: usize) -> bool {
        let state = &self.arrays[array];
        self.needs_recovery(array)
            && !self.is_permanently_unavailable(array)
            && state.recovery.waiter_weight < self.config.max_open_operations.div_ceil(WAITER_DIVISOR)
    }

    /// Blocks a new operation if `array` is reported unavailable.
    pub(super) fn wait_for_recovery(&mut self, array: usize, id: OperationId) {
        let needs_recovery = self.needs_recovery(array);
        let state = &mut self.arrays[array];
        if !needs_recovery || state.recovery.waiters.back().is_some_and(|&(_, last, _)| last == id) {
            return;
        }
        let deadline = self.now.saturating_add(RECOVERY_TIMEOUT);
        state.recovery.waiters.push_back((deadline, id, self.scheduler[id].weight));
        state.recovery.waiter_weight += self.scheduler[id].weight;
        self.recovery_deadline.get_or_insert(deadline);
        self.scheduler.block(id);
        self.scheduler[id].recovering_array = Some(array);
        if state.recovery.next_retry_time <= self.now {
            state.recovery.next_retry_time = self.now.saturating_add(MIN_RETRY_INTERVAL);
            self.commands.push_back((array, ArrayCommand::RetryNow));
        }
    }

    pub(super) fn wake_recovery_waiters(&mut self, array: usize) {
        if !self.needs_recovery(array) {
            self.arrays[array].recovery.waiter_weight = 0;
            for (_, id, _) in self.arrays[array].recovery.waiters.drain(..) {
                if self.scheduler.is_open(id) {
                    self.scheduler[id].recovering_array.take_if(|awaited| *awaited == array);
                    self.scheduler.wake(id);
                }
            }
        }
    }

    pub(super) fn expire_recovery_waiters(&mut self) {
        if self.recovery_deadline.is_none_or(|deadline| self.now < deadline) {
            return;
        }
        for array in 0..self.arrays.len() {
            while let Some((_, id, weight)) =
                self.arrays[array].recovery.waiters.pop_front_if(|(deadline, ..)| *deadline <= self.now)
            {
                self.arrays[array].recovery.waiter_weight -= weight;
                if self.scheduler.is_open(id) {
                    // It may be in `attach_waiters` too.
                    self.scheduler.has_expired_waiters = true;
                    self.fail_operation(id, VolumeError::Unavailable(self.explain_unavailability(array)));
                }
            }
        }
        let first_waiters = self.arrays.iter().filter_map(|state| state.recovery.waiters.front());
        self.recovery_deadline = first_waiters.map(|&(deadline, ..)| deadline).min();
    }
}
