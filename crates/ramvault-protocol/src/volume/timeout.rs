//! Timers. A timeout ends an operation but not its write, which stays open until the array commits it.

use std::time::Duration;

use super::scheduler::{OpenOperation, Step};
use super::{
    OperationId, Outcome, Overload, UnavailableCause, UnknownCause, VolumeError, VolumeState, VolumeStatus,
};
use crate::Timestamp;
use crate::backoff::{find_earliest, is_due};

/// Expiry scans all open operations, at most this often per `operation_timeout`, and queues the deadlines that precede
/// the next scan. The hot path then maintains no timer queue.
const SCANS_PER_TIMEOUT: u32 = 16;

impl<C> VolumeState<C> {
    /// When to call `handle_timeout`.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let attach_deadline = matches!(self.status, VolumeStatus::Attaching).then_some(self.attach.deadline);
        let call_deadline = self.scheduler.get_first_deadline().map(|(deadline, _)| deadline);
        find_earliest([
            attach_deadline,
            self.get_standby_deadline(),
            self.get_lifecycle_deadline(),
            self.get_lifecycle_renewal_time(),
            self.get_pause_deadline(),
            self.expiry_deadline,
            self.attach_lock_deadline,
            self.lock_scan_time,
            self.lines.get_retry_deadline(),
            self.decision_budget.has_waiters().then_some(self.now),
            self.delayed_operations.first().map(|_| self.now),
            self.recovery_deadline,
            call_deadline,
            self.snapshots.get_deadline(self.now),
            (!self.sectors.is_wiped() || self.migrated_values.is_some()).then_some(self.now),
            // Without a cache array, `poll_command` completes calls, and no event follows.
            (self.is_cache_skipped() && !self.completions.is_empty()).then_some(self.now),
            self.fenced_values.as_ref().filter(|values| values.has_pending_wipe()).map(|_| self.now),
        ])
    }

    /// May be called at any time.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.advance_clock(now);
        self.sectors.continue_wipe();
        self.continue_fenced_wipe();
        self.continue_adoption();
        self.finish_survey_if_complete();
        self.continue_standby();
        self.expire_attach();
        self.expire_attach_locks();
        self.expire_recovery_waiters();
        self.expire_lifecycle_change();
        self.expire_pause();
        self.handle_snapshot_timeout();
        self.expire_deadlines();
        if is_due(self.expiry_deadline, self.now) {
            self.expire_operations();
        }
        self.renew_decision_budget();
        if is_due(self.lines.get_retry_deadline(), self.now) {
            self.wake_line_waiters();
        }
        self.run_woken_operations();
    }

    /// Times out every open operation, whatever its deadline.
    pub fn expire_all_operations(&mut self, now: Timestamp) {
        self.advance_clock(now);
        for id in self.scheduler.list_oldest_first() {
            self.expire_operation(id, self.explain_timeout(&self.scheduler[id]));
        }
    }

    fn expire_operations(&mut self) {
        let mut expired: Vec<_> = self
            .scheduler
            .iter()
            .filter(|(_, operation)| operation.deadline <= self.now)
            .map(|(id, operation)| (id, self.explain_timeout(operation)))
            .collect();
        // Oldest first, so that each is near the front of its lock queues.
        expired.sort_by_key(|(id, _)| id.generation);
        for (id, error) in expired {
            self.expire_operation(id, error);
        }
        if std::mem::take(&mut self.scheduler.has_expired_waiters) {
            self.remove_closed_waiters();
        }
        let next_scan = self.now.saturating_add(self.config.operation_timeout / SCANS_PER_TIMEOUT);
        let due_operations = self.scheduler.iter().filter(|(_, operation)| operation.deadline < next_scan);
        for id in Vec::from_iter(due_operations.map(|(id, _)| id)) {
            self.scheduler.queue_deadline(id);
        }
        let earliest_deadline = self.scheduler.iter().map(|(_, operation)| operation.deadline).min();
        // A caller's deadline may be far away, and later operations rely on this scan.
        let last_scan = self.now.saturating_add(self.config.operation_timeout);
        self.expiry_deadline = earliest_deadline.map(|deadline| deadline.clamp(next_scan, last_scan));
    }

    pub(super) fn expire_operation(&mut self, id: OperationId, error: VolumeError) {
        self.record_missed_deadline(id);
        self.counters.timeout_count += 1;
        self.scheduler.has_expired_waiters = true;
        self.fail_operation(id, error);
    }

    /// Without this, the wait lists of a silent array would grow with every retry.
    pub(super) fn remove_closed_waiters(&mut self) {
        let scheduler = &self.scheduler;
        self.lines.waiters.retain(|&id| scheduler.is_open(id));
        for array in &mut self.arrays {
            array.commits.remove_closed_waiters(scheduler);
            array.confirmations.remove_closed_waiters(scheduler);
            array.stable_waits.remove_closed_waiters(scheduler);
            array.paused_writes.retain(|&id| scheduler.is_open(id));
            array.window_waiters.retain(|_, id| scheduler.is_open(*id));
            array.attach_waiters.retain(|&id| scheduler.is_open(id));
        }
    }

    pub(super) fn explain_timeout(&self, operation: &OpenOperation<C>) -> VolumeError {
        let timeout = operation.timeout.unwrap_or(self.config.operation_timeout);
        // It may be queued behind an operation that waits for another home.
        let lock_owners = operation.targets.iter().filter_map(|target| self.sectors[target.entry].lock_owner);
        let owner_homes = lock_owners
            .filter(|_| operation.has_locks)
            .flat_map(|owner| self.scheduler[owner].homes.iter().copied())
            // The loss of another home says nothing about these sectors.
            .filter(|&home| !self.is_permanently_unavailable(home));
        let step = match &operation.step {
            Step::Complete(Ok(Outcome::Read(_))) => &Step::Read,
            step => step,
        };
        let homes = operation
            .targets
            .iter()
            .filter(|target| self.needs_home(step, target.entry))
            .map(|target| self.sectors[target.entry].location.home)
            .chain(owner_homes);
        let cache = self.layout.cache_array();
        let arrays = [cache].into_iter().chain(homes);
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
                (
                    is_erasure && state.stable_waits.get_open_count() == 0,
                    !state.members.is_spare_memory_full,
                    state.members.is_healthy(),
                )
            });
            self.describe_timeout_after(slowest.unwrap_or(cache), timeout)
        });
        if operation.is_sent {
            VolumeError::OutcomeUnknown(UnknownCause::Timeout(cause))
        } else {
            VolumeError::Unavailable(cause)
        }
    }

    pub(super) fn describe_timeout(&self, array: usize) -> UnavailableCause {
        self.describe_timeout_after(array, self.config.operation_timeout)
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
