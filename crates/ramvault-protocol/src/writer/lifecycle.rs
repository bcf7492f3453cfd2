//! Asks the members for a new lifecycle, and ends an attach that the lifecycle forbids.

use std::time::Duration;

use super::ArrayWriter;
use crate::backoff::{RetryTimer, find_earliest};
use crate::message::{Body, ChangeLifecycle};
use crate::{ArrayEvent, Lease, Lifecycle, Slot, Timestamp};

/// How long one command keeps the writer asking. A volume that has failed or given up sends no further one.
const COMMAND_LIFETIME: Duration = Duration::from_secs(1);

pub(super) struct LifecycleRequest {
    lifecycle: Lifecycle,
    lease: Lease,
    is_granted: bool,
    inquiry_timer: RetryTimer,
    /// By slot, the challenge of the last request.
    used_challenges: Vec<Option<Timestamp>>,
}

impl ArrayWriter {
    pub(super) fn announce_export(&mut self, slot: Slot) {
        if self.has_started_export && self.is_attached() {
            self.send_to_slot(slot, Body::OwnerHasStartedExport);
        }
    }

    pub(super) fn start_lifecycle_change(&mut self, lifecycle: Lifecycle) {
        self.lifecycle_request.take_if(|request| request.lifecycle != lifecycle);
        let request = self.lifecycle_request.get_or_insert_with(|| LifecycleRequest {
            lifecycle,
            lease: Lease::default(),
            is_granted: false,
            inquiry_timer: RetryTimer::new(self.now),
            used_challenges: vec![None; self.links.len()],
        });
        request.lease = Lease::new(self.now, COMMAND_LIFETIME);
    }

    /// Runs only while this writer is the owner, so a record with the lifecycle has granted its request.
    pub(super) fn drive_lifecycle_change(&mut self) {
        let retry_timeout = self.get_retry_timeout() * 2;
        let Some(request) = self.lifecycle_request.as_mut().filter(|request| !request.is_granted) else {
            return;
        };
        if request.lifecycle == self.record.lifecycle {
            request.is_granted = true;
            return self.events.push_back(ArrayEvent::LifecycleChanged);
        }
        if !request.lease.is_valid(self.now) {
            return;
        }
        let is_due = request.inquiry_timer.start_attempt(self.now, retry_timeout);
        self.send_deadline = find_earliest([self.send_deadline, Some(request.inquiry_timer.deadline())]);
        let voters = self.select_slots(|link| link.is_voter && link.presence.is_some());
        if voters.len() >= self.geometry.read_quorum() {
            voters.iter().for_each(|slot| self.send_lifecycle_request(slot));
        }
        for slot in self.record.get_occupied_slots().iter().filter(|_| is_due) {
            self.send_to_slot(slot, Body::Inquire { should_check_peers: false });
        }
    }

    /// Sends one request for each challenge.
    fn send_lifecycle_request(&mut self, slot: Slot) {
        if let (Some(request), Some(presence)) =
            (&mut self.lifecycle_request, self.links[slot.index()].presence)
            && let (lifecycle, challenge) = (request.lifecycle, presence.challenge)
            && request.used_challenges[slot.index()].replace(challenge) != Some(challenge)
        {
            self.send_to_slot(
                slot,
                Body::ChangeLifecycle(ChangeLifecycle { lifecycle, challenge: Some(challenge) }),
            );
        }
    }

    pub(super) fn handle_wrong_lifecycle(&mut self, slot: Slot) {
        self.links[slot.index()].tally.has_refused_attach = true;
        self.check_lifecycle();
    }

    /// Only a retirement is permanent, and its successor is not. Any other lifecycle may be that of an old record, until a blocking
    /// quorum of unsealed voters proves that there is no later one.
    pub(super) fn check_lifecycle(&mut self) {
        let (Some(request), lifecycle) = (self.get_request(), self.record.lifecycle) else { return };
        let refusal_count = self.select_slots(|link| link.tally.has_refused_attach).len();
        let is_current = (lifecycle.is_retired() && !request.lifecycle.is_retired())
            || refusal_count >= self.geometry.blocking_quorum();
        if lifecycle != request.lifecycle && is_current {
            // A signer's home is activated after the array that gave the epoch, so that refusal can end.
            let is_temporary = request.fixed_epoch.is_some()
                && matches!((request.lifecycle, lifecycle), (Lifecycle::Active, Lifecycle::Importing { .. }));
            match is_temporary {
                true => self.events.push_back(ArrayEvent::WrongLifecycle(lifecycle)),
                false => self.stop(ArrayEvent::WrongLifecycle(lifecycle)),
            }
        }
    }
}
