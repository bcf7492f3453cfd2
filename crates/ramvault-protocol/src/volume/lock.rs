//! The FIFO lock of each sector. Writes and updates queue for it at their admission, and hold it until they
//! are sent, not until they commit, so writes of one sector pipeline. Reads never take it.

use std::mem;

use super::scheduler::is_later_generation;
use super::sectors::EntryKey;
use super::{OperationId, VolumeError, VolumeState, VolumeStatus};

impl<C> VolumeState<C> {
    /// A batch joins all its queues in one step. Every queue then orders any two operations the
    /// same way, so they cannot deadlock.
    pub(super) fn acquire_locks(&mut self, id: OperationId) {
        for index in 0..self.scheduler[id].targets.len() {
            let entry = &mut self.sectors[self.scheduler[id].targets[index].entry];
            if entry.lock_owner.is_none() {
                entry.lock_owner = Some(id);
            } else {
                entry.lock_waiters.push_back(id);
                self.scheduler.block(id);
                self.schedule_lock_scan();
            }
        }
        self.scheduler[id].has_locks = true;
    }

    /// For an operation that also locks sectors of other homes, and so must not wait for a home that is reported silent.
    pub(super) fn check_cross_home_availability(&self, home: usize) -> Result<(), VolumeError> {
        if self.arrays[home].unavailability.is_some() && matches!(self.status, VolumeStatus::Serving { .. }) {
            return Err(VolumeError::Unavailable(self.explain_unavailability(home)));
        }
        self.check_availability(home)
    }

    pub(super) fn expire_attach_locks(&mut self) {
        if self.attach_lock_deadline.take_if(|deadline| *deadline <= self.now).is_some() {
            (0..self.layout.home_count()).for_each(|home| self.fail_lock_holders_if_unavailable(home));
        }
    }

    /// An operation that waits for `home` would otherwise lock its sectors of other homes until its timeout.
    pub(super) fn fail_lock_holders_if_unavailable(&mut self, home: usize) {
        let Err(error) = self.check_cross_home_availability(home) else { return };
        let holders = self.scheduler.list_oldest_first().into_iter().filter(|&id| {
            let iter_homes = || self.iter_locked_entries(id).map(|key| self.sectors[key].location.home);
            self.scheduler[id].has_locks
                && iter_homes().any(|other| other == home)
                && iter_homes().any(|other| other != home)
        });
        for id in Vec::from_iter(holders) {
            self.fail_operation(id, error.clone());
        }
    }

    /// Passes on the locks that the operation owns, and leaves the queues of the others.
    pub(super) fn release_locks(&mut self, id: OperationId) {
        if !mem::take(&mut self.scheduler[id].has_locks) {
            return;
        }
        for index in 0..self.scheduler[id].targets.len() {
            self.release_lock(id, self.scheduler[id].targets[index].entry);
        }
        for key in mem::take(&mut self.scheduler[id].kept_entries) {
            self.release_lock(id, key);
            self.sectors.unpin(key);
        }
    }

    fn release_lock(&mut self, id: OperationId, key: EntryKey) {
        let entry = &mut self.sectors[key];
        if entry.lock_owner == Some(id) {
            entry.lock_owner = entry.lock_waiters.pop_front();
            if let Some(successor) = entry.lock_owner {
                self.scheduler.wake(successor);
            }
        } else {
            // The queue is in the order of admission.
            let index = entry
                .lock_waiters
                .partition_point(|waiter| is_later_generation(id.generation, waiter.generation));
            if entry.lock_waiters.get(index) == Some(&id) {
                entry.lock_waiters.remove(index);
            }
        }
    }
}
