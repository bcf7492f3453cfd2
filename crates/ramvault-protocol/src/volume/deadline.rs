//! Deadlines that callers give to single operations, instead of `operation_timeout`.

use std::time::Duration;

use super::{OperationId, UnavailableCause, VolumeError, VolumeState};
use crate::Timestamp;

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
