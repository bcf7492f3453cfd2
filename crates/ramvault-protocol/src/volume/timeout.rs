//! Timers. A timeout ends an operation but not its write, which stays open until the array commits it.

use std::time::Duration;

use super::scheduler::{OpenOperation, Step};
use super::{Outcome, Overload, UnavailableCause, UnknownCause, VolumeError, VolumeState, VolumeStatus};
use crate::Timestamp;
use crate::backoff::{find_earliest, is_due};

/// Expiry scans all open operations, at most this often per `operation_timeout`. The hot path
/// then maintains no timer queue.
const SCANS_PER_TIMEOUT: u32 = 16;

impl<C> VolumeState<C> {
    /// When to call `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let attach_deadline = matches!(self.status, VolumeStatus::Attaching).then_some(self.attach.deadline);
        find_earliest([attach_deadline, self.get_lifecycle_deadline(), self.expiry_deadline])
    }

    /// May be called at any time.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.advance_clock(now);
        self.finish_survey_if_complete();
        self.expire_attach();
        self.expire_lifecycle_change();
        if is_due(self.expiry_deadline, self.now) {
            self.expire_operations();
        }
        self.run_woken_operations();
    }

    fn expire_operations(&mut self) {
        let mut expired: Vec<_> = self
            .scheduler
            .iter()
            .filter(|(_, operation)| operation.deadline <= self.now)
            .map(|(id, operation)| (id, self.explain_timeout(operation)))
            .collect();
        if !expired.is_empty() {
            // Oldest first, so that each is near the front of its lock queues.
            expired.sort_by_key(|(id, _)| id.generation);
            for (id, error) in expired {
                self.counters.timeout_count += 1;
                self.fail_operation(id, error);
            }
            self.remove_closed_waiters();
        }
        let next_scan = self.now.saturating_add(self.config.operation_timeout / SCANS_PER_TIMEOUT);
        let earliest_deadline = self.scheduler.iter().map(|(_, operation)| operation.deadline).min();
        self.expiry_deadline = earliest_deadline.map(|deadline| deadline.max(next_scan));
    }

    /// Without this, the wait lists of a silent array would grow with every retry.
    fn remove_closed_waiters(&mut self) {
        let scheduler = &self.scheduler;
        self.lines.waiters.retain(|&id| scheduler.is_open(id));
        for array in &mut self.arrays {
            array.commits.remove_closed_waiters(scheduler);
            array.confirmations.remove_closed_waiters(scheduler);
            array.stable_waits.remove_closed_waiters(scheduler);
            array.attach_waiters.retain(|&id| scheduler.is_open(id));
        }
    }

    fn explain_timeout(&self, operation: &OpenOperation<C>) -> VolumeError {
        let timeout = self.config.operation_timeout;
        let homes = operation.targets.iter().map(|target| self.sectors[target.entry].location.home);
        let deciding = self.layout.get_deciding_array(self.sectors[operation.targets[0].entry].location.home);
        let arrays = [deciding].into_iter().chain(homes);
        let cause = arrays.clone().find_map(|array| {
            self.get_reported_cause(array).or_else(|| {
                (!self.arrays[array].is_attached).then(|| self.describe_attach_timeout(array, timeout))
            })
        });
        if cause.is_none() && operation.is_waiting_for_lines && !operation.is_sent {
            return VolumeError::Overloaded(Overload::CacheLines { timeout });
        }
        let cause = cause.unwrap_or_else(|| {
            let is_erasure = matches!(operation.step, Step::Complete(Ok(Outcome::Erased)));
            // An array with a late member comes first, and a `wait_erased` waits only for open stable waits.
            let slowest = arrays.min_by_key(|&array| {
                let state = &self.arrays[array];
                (is_erasure && state.stable_waits.get_open_count() == 0, state.members.is_healthy())
            });
            self.describe_timeout(slowest.unwrap_or(deciding))
        });
        if operation.is_sent {
            VolumeError::OutcomeUnknown(UnknownCause::Timeout(cause))
        } else {
            VolumeError::Unavailable(cause)
        }
    }

    pub(super) fn describe_timeout(&self, array: usize) -> UnavailableCause {
        let (timeout, members) = (self.config.operation_timeout, self.arrays[array].members);
        UnavailableCause::Timeout { array: self.layout.get_array_name(array), timeout, members }
    }

    pub(super) fn describe_attach_timeout(&self, array: usize, timeout: Duration) -> UnavailableCause {
        let members = self.arrays[array].members;
        UnavailableCause::AttachTimeout { array: self.layout.get_array_name(array), timeout, members }
    }

    pub(super) fn get_reported_cause(&self, array: usize) -> Option<UnavailableCause> {
        let cause = self.arrays[array].unavailability?;
        Some(UnavailableCause::Array { array: self.layout.get_array_name(array), cause })
    }
}
