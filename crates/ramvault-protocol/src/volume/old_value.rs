//! Loads the value that an unconditional write replaces, if a snapshot needs it or it may be unverified.

use super::scheduler::Step;
use super::sectors::EntryKey;
use super::{OperationId, VolumeError, VolumeState};

/// A write waits for a snapshot's load for at most 1 / this of its remaining time.
const LOAD_TIMEOUT_DIVISOR: u32 = 4;

impl<C> VolumeState<C> {
    /// Refuses a write of an unverified sector, and blocks it on the loads that must precede it.
    pub(super) fn check_old_values(&mut self, id: OperationId) -> Result<(), VolumeError> {
        if self.snapshots.open.is_empty() && !self.layout.may_have_unverified_sectors() {
            return Ok(());
        }
        for index in 0..self.scheduler[id].targets.len() {
            let operation = &self.scheduler[id];
            let key = operation.targets[index].entry;
            self.check_verified(id, key)?;
            // A conditional target is loaded anyway.
            if self.sectors[key].value.is_some()
                || operation.targets[index].expected_version.is_some()
                || operation.unreadable_entries.contains(&key)
            {
                continue;
            }
            if self.layout.may_have_unverified_sectors() {
                self.get_or_load_value(key, id);
            } else if self.should_load_for_snapshot(key) {
                let timeout = operation.deadline.saturating_sub(self.now) / LOAD_TIMEOUT_DIVISOR;
                self.snapshots.load_deadlines.insert((self.now.saturating_add(timeout), id, key));
                self.get_or_load_value(key, id);
            }
        }
        Ok(())
    }

    fn should_load_for_snapshot(&self, key: EntryKey) -> bool {
        let (array, _) = self.find_value_location(key);
        self.snapshots.open.iter().any(|snapshot| snapshot.is_pending(self.sectors[key].location))
            && self.can_answer(array)
    }

    /// Lets operation `id` continue if it is a write that can do without the value of `key`, whose load has failed.
    pub(super) fn skip_old_value(&mut self, id: OperationId, key: EntryKey, error: &VolumeError) -> bool {
        let operation = &self.scheduler[id];
        let can_skip = matches!(operation.step, Step::Write)
            && operation
                .targets
                .iter()
                .any(|target| target.entry == key && target.expected_version.is_none())
            && (matches!(error, VolumeError::Corrupt(_)) || !self.layout.may_have_unverified_sectors());
        if can_skip {
            self.resume_without_old_value(id, key);
        }
        can_skip
    }

    fn resume_without_old_value(&mut self, id: OperationId, key: EntryKey) {
        self.scheduler[id].unreadable_entries.push(key);
        self.scheduler.wake(id);
    }

    pub(super) fn expire_old_value_loads(&mut self) {
        while let Some(&(deadline, id, key)) = self.snapshots.load_deadlines.first()
            && deadline <= self.now
        {
            self.snapshots.load_deadlines.pop_first();
            if self.scheduler.is_open(id)
                && let Some(position) = self.sectors[key].load_waiters.iter().position(|&waiter| waiter == id)
            {
                self.sectors[key].load_waiters.remove(position);
                self.resume_without_old_value(id, key);
            }
        }
    }
}
