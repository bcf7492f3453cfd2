//! An attach that waits, for any time, until the owner's sessions have ended (`journal/takeover.md`).

use std::time::Duration;

use super::{VolumeConfig, VolumeLayout, VolumeState, VolumeStatus};
use crate::{ArrayCommand, Timestamp};

/// Members report the owner's session only in answer to a request.
const INQUIRY_INTERVAL: Duration = Duration::from_millis(10);
/// A live signer whose connections were all reset has this long to dial again.
const RECONNECT_TIMEOUT: Duration = Duration::from_millis(20);

pub(super) struct Standby {
    next_inquiry_time: Timestamp,
    /// Since when every report of the cache array has shown the owner absent.
    absent_since: Option<Timestamp>,
}

impl<C> VolumeState<C> {
    /// `attach_timeout` bounds the first contact with the cache array, and the attach itself.
    pub fn new_standby(layout: VolumeLayout, config: VolumeConfig, now: Timestamp) -> Self {
        let mut state = Self::new(layout, VolumeConfig { may_fence_signer: false, ..config }, now);
        state.attach.standby = Some(Standby { next_inquiry_time: now, absent_since: None });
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
            let is_absent = probe.is_some_and(|probe| probe.is_reachable && probe.is_owner_absent);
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
