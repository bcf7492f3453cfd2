//! Keeps a silent home from delaying, through the lock queues, operations that do not need it.
//!
//! Letting the later operation pass would reorder the calls, so the earlier one fails. It has had no effect.

use super::sectors::EntryKey;
use super::{OperationId, VolumeError, VolumeState};

/// A home is silent after 1 / this of `operation_timeout` without an answer, which a seal or a reconnection is not.
const SILENCE_DIVISOR: u32 = 5;
const SCANS_PER_TIMEOUT: u32 = 20;

impl<C> VolumeState<C> {
    pub(super) fn schedule_lock_scan(&mut self, is_immediate: bool) {
        if is_immediate {
            self.lock_scan_time = Some(self.now);
        } else if self.lock_scan_time.is_none() {
            self.lock_scan_time =
                Some(self.now.saturating_add(self.config.operation_timeout / SCANS_PER_TIMEOUT));
        }
    }

    pub(super) fn scan_locks_if_due(&mut self) {
        if self.lock_scan_time.take_if(|time| *time <= self.now).is_none() {
            return;
        }
        let timeout = self.config.operation_timeout / SILENCE_DIVISOR;
        for home in 0..self.layout.home_count() {
            let state = &self.arrays[home];
            if state.is_refusing
                || state.silent_since.is_some_and(|since| since.saturating_add(timeout) <= self.now)
            {
                let cause = self
                    .get_reported_cause(home)
                    .unwrap_or_else(|| self.describe_timeout_after(home, timeout));
                for id in self.list_blocking_operations(home) {
                    if self.scheduler.is_open(id) {
                        self.fail_operation(id, VolumeError::Unavailable(cause.clone()));
                    }
                }
            }
        }
        if self.scheduler.get_open_count() > 0 {
            self.schedule_lock_scan(false);
        }
    }

    pub(super) fn iter_locked_entries(&self, id: OperationId) -> impl Iterator<Item = EntryKey> {
        let operation = &self.scheduler[id];
        operation.targets.iter().map(|target| target.entry).chain(operation.kept_entries.iter().copied())
    }

    /// Whether the operation cannot be sent before `home` answers.
    fn is_waiting_for_home(&self, id: OperationId, home: usize) -> bool {
        let state = &self.arrays[home];
        let entries = self.iter_locked_entries(id).map(|key| &self.sectors[key]);
        entries.filter(|entry| entry.location.home == home).any(|entry| {
            !state.is_attached
                || state.is_refusing
                || (entry.is_loading && entry.value.is_none() && entry.line.is_none())
                || (entry.last_write.array == home && !self.is_committed(entry.last_write))
        })
    }

    /// Returns the operations that wait for `home`, and precede one that does not in the queue of another home's sector.
    fn list_blocking_operations(&self, home: usize) -> Vec<OperationId> {
        let mut blocking_ids = Vec::new();
        for (owner, _) in self.scheduler.iter() {
            for entry in self.iter_locked_entries(owner).map(|key| &self.sectors[key]) {
                if entry.lock_owner == Some(owner) && entry.location.home != home {
                    let is_waiting = |id: &OperationId| self.is_waiting_for_home(*id, home);
                    let newest_first = entry.lock_waiters.iter().rev().copied().chain([owner]);
                    blocking_ids.extend(newest_first.skip_while(is_waiting).filter(is_waiting));
                }
            }
        }
        blocking_ids
    }
}
