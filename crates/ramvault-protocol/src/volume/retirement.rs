//! The time between the first array's retirement and the last one's, in which nothing is served.

use super::{InvalidArgument, VolumeState};
use crate::Lifecycle;

impl<C> VolumeState<C> {
    /// Call when `array` has a `lifecycle` under which it refuses this attach.
    pub(super) fn handle_inactive_array(&mut self, array: usize, lifecycle: Lifecycle) {
        // The survivors of a lost home still refuse, although the survey could not name their lifecycle.
        if self.attach.condition.as_ref().is_some_and(|condition| condition.lifecycles[array].is_none()) {
            return;
        }
        // The cache array activates first. The host can lose this home or hide it from the migration for good.
        let is_cache_active =
            self.attach.condition.is_none() && self.arrays[self.layout.cache_array()].is_attached;
        if !is_cache_active || !matches!(lifecycle, Lifecycle::Importing { .. }) {
            return self.fail_volume(InvalidArgument::InactiveVolume { lifecycle }.into());
        }
        if self.arrays[array].inactive_lifecycle.replace(lifecycle).is_none() {
            self.fail_waiters_if_lost(array);
            self.fail_lock_holders_if_unavailable(array);
        }
        self.finish_attach_if_complete();
    }

    fn get_partial_retirement(&self) -> Option<Lifecycle> {
        self.get_committed_change().map(|change| change.lifecycle).filter(|lifecycle| lifecycle.is_retired())
    }

    pub(super) fn check_not_retiring(&self) -> Result<(), InvalidArgument> {
        self.get_partial_retirement()
            .map_or(Ok(()), |lifecycle| Err(InvalidArgument::InactiveVolume { lifecycle }))
    }

    pub(super) fn fail_operations_if_retiring(&mut self) {
        if let Err(cause) = self.check_not_retiring() {
            self.fail_open_operations(&cause.into());
        }
    }
}
