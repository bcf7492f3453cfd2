//! An attach that waits, for any time, until the owner's sessions have ended (`journal/takeover.md`).

use std::time::Duration;

use super::{VolumeConfig, VolumeLayout, VolumeState, VolumeStatus};
use crate::{ArrayCommand, Epoch, Timestamp};

/// Members report the owner's session only in answer to a request.
const INQUIRY_INTERVAL: Duration = Duration::from_millis(10);
/// A live signer whose connections were all reset has this long to dial again.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(20);

pub(super) struct Standby {
    next_inquiry_time: Timestamp,
    /// Since when every report of the cache array has shown the owner absent.
    absent_since: Option<Timestamp>,
    /// An owner with a higher epoch must also have detached. If it is `None`, the first report sets it to its own.
    max_abandoned_epoch: Option<Epoch>,
}

impl<C> VolumeState<C> {
    /// `attach_timeout` bounds the first contact with the cache array, and the attach itself.
    pub fn new_standby(layout: VolumeLayout, config: VolumeConfig, now: Timestamp) -> Self {
        Self::new_detach_standby(layout, config, Some(Epoch::MAX), now)
    }

    /// A standby that will not serve, and so also spares an owner that has lost its sessions without detaching.
    ///
    /// The caller's own earlier attach may not have detached either. `max_abandoned_epoch` is its epoch, 0 if there was
    /// none, or `None` for the epoch that the members report first.
    pub fn new_detach_standby(
        layout: VolumeLayout,
        config: VolumeConfig,
        max_abandoned_epoch: Option<Epoch>,
        now: Timestamp,
    ) -> Self {
        let mut state = Self::new(layout, VolumeConfig { may_fence_signer: false, ..config }, now);
        state.attach.standby =
            Some(Standby { next_inquiry_time: now, absent_since: None, max_abandoned_epoch });
        state
    }

    pub(super) fn get_standby_deadline(&self) -> Option<Timestamp> {
        let is_waiting = self.status == VolumeStatus::Attaching && self.attach.first_array.is_none();
        self.attach.standby.as_ref().filter(|_| is_waiting).map(|standby| standby.next_inquiry_time)
    }

    /// Call after each report of the cache array's probe.
    pub(super) fn observe_owner(&mut self) {
        let probe = self.arrays[self.layout.cache_array()].probe;
        if let Some(standby) = &mut self.attach.standby {
            let is_absent = probe.filter(|probe| probe.is_reachable).is_some_and(|probe| {
                let is_abandoned = probe.epoch <= *standby.max_abandoned_epoch.get_or_insert(probe.epoch);
                probe.is_owner_absent && (is_abandoned || !probe.may_owner_return)
            });
            if is_absent && standby.absent_since.is_none() {
                standby.next_inquiry_time = self.now.saturating_add(INQUIRY_INTERVAL);
            }
            standby.absent_since = is_absent.then(|| standby.absent_since.unwrap_or(self.now));
        }
    }

    /// Whether this is a standby whose owner may still be alive.
    pub(super) fn is_awaiting_owner_exit(&self) -> bool {
        self.attach.standby.as_ref().is_some_and(|standby| {
            standby.absent_since.is_none_or(|since| self.now < since.saturating_add(RECONNECT_TIMEOUT))
        })
    }

    pub(super) fn continue_standby(&mut self) {
        let (cache, deadline) = (self.layout.cache_array(), self.get_standby_deadline());
        let Some(standby) =
            self.attach.standby.as_mut().filter(|_| deadline.is_some_and(|time| time <= self.now))
        else {
            return;
        };
        // After a pause of this process, the last report is as old as the pause.
        if standby.next_inquiry_time.saturating_add(RECONNECT_TIMEOUT) < self.now {
            standby.absent_since = standby.absent_since.map(|_| self.now);
        }
        standby.next_inquiry_time = self.now.saturating_add(INQUIRY_INTERVAL);
        if self.arrays[cache].probe.is_some() && !self.is_permanently_unavailable(cache) {
            self.attach.deadline = self.now.saturating_add(self.config.attach_timeout);
        }
        self.finish_probe_if_complete();
        if self.attach.first_array.is_none() {
            self.commands.push_back((cache, ArrayCommand::RetryNow));
        }
    }
}
