//! The time between the first array's retirement and the last one's, in which nothing is served.
//!
//! Without a cache array, a signer that is shown only an active home can use it. So nobody is told that such a volume
//! is retired until every home is, and an attach that finds it partly retired retires the rest.

use super::attach::Purpose;
use super::lifecycle::LifecycleChange;
use super::{InvalidArgument, UnknownCause, VolumeError, VolumeState};
use crate::{ArrayCommand, Lifecycle};

impl<C> VolumeState<C> {
    /// Call when `array` has a `lifecycle` under which it refuses this attach.
    pub(super) fn handle_inactive_array(&mut self, array: usize, lifecycle: Lifecycle) {
        // The survivors of a lost home still refuse, although the survey could not name their lifecycle.
        if self.attach.condition.as_ref().is_some_and(|condition| condition.lifecycles[array].is_none()) {
            return;
        }
        // The leading array activates first. The host can lose this home or hide it from the migration for good.
        let is_leading_array_active =
            self.attach.condition.is_none() && self.arrays[self.layout.get_leading_array()].is_attached;
        // Without a cache array, a migrating signer could still activate the home, and would not be fenced there.
        let can_omit_home = self.layout.cache_array().is_some() || self.is_permanently_unavailable(array);
        if is_leading_array_active && can_omit_home && matches!(lifecycle, Lifecycle::Importing { .. }) {
            if self.arrays[array].inactive_lifecycle.replace(lifecycle).is_none() {
                self.fail_waiters_if_lost(array);
                self.fail_lock_holders_if_unavailable(array);
            }
            return self.finish_attach_if_complete();
        }
        if !lifecycle.is_retired() || self.layout.cache_array().is_some() || self.attach.condition.is_some() {
            return self.fail_volume(InvalidArgument::InactiveVolume { lifecycle }.into());
        }
        self.lifecycle_change.get_or_insert(LifecycleChange::new(lifecycle, self.layout.array_count()));
        self.handle_lifecycle_changed(array);
    }

    fn get_partial_retirement(&self) -> Option<&LifecycleChange<C>> {
        self.get_committed_change().filter(|change| change.lifecycle.is_retired())
    }

    /// Returns an array that is not known to be retired, if another one is.
    pub(super) fn find_unretired_array(&self) -> Option<usize> {
        self.get_partial_retirement()?.remaining_arrays.first().copied()
    }

    pub(super) fn check_not_retiring(&self) -> Result<(), VolumeError> {
        let Some(&LifecycleChange { lifecycle, .. }) = self.get_partial_retirement() else { return Ok(()) };
        Err(match self.find_unretired_array().filter(|_| self.layout.cache_array().is_none()) {
            Some(home) => VolumeError::Unavailable(
                self.get_reported_cause(home).unwrap_or_else(|| self.describe_timeout(home)),
            ),
            None => InvalidArgument::InactiveVolume { lifecycle }.into(),
        })
    }

    pub(super) fn fail_operations_if_retiring(&mut self) {
        let (Some(change), Err(error)) = (self.get_partial_retirement(), self.check_not_retiring()) else {
            return;
        };
        let error_after_send = VolumeError::OutcomeUnknown(match error.clone() {
            VolumeError::Unavailable(cause) => UnknownCause::Timeout(cause),
            _ => UnknownCause::InactiveVolume { lifecycle: change.lifecycle },
        });
        for id in self.scheduler.list_oldest_first() {
            let is_sent = self.scheduler[id].is_sent;
            self.fail_operation(id, if is_sent { &error_after_send } else { &error }.clone());
        }
    }

    /// A connected owner is left alone, because it may be the migration that is retiring the home.
    pub(super) fn attach_unretired_homes(&mut self) {
        let change = self.get_partial_retirement().filter(|_| self.attach.purpose == Purpose::Attach);
        for home in change.map(|change| change.remaining_arrays.clone()).unwrap_or_default() {
            let state = &self.arrays[home];
            if let Some(probe) = state.probe.filter(|probe| probe.is_reachable && !probe.is_owner_connected)
                && !state.is_attached
                && self.attach.first_array.is_none()
            {
                self.commands.push_back((
                    home,
                    ArrayCommand::AttachFirst { min_epoch: probe.epoch.saturating_add(1) },
                ));
            }
        }
    }
}
