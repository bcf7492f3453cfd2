//! Asks the members for a new lifecycle, and ends an attach that the lifecycle forbids.

use super::ArrayWriter;
use super::attach::State;
use crate::backoff::{compute_backoff, find_earliest};
use crate::message::Body;
use crate::{ArrayEvent, Lifecycle, Slot, Timestamp};

pub(super) struct LifecycleRequest {
    lifecycle: Lifecycle,
    send_time: Timestamp,
    send_count: u32,
}

impl ArrayWriter {
    pub(super) fn start_lifecycle_change(&mut self, lifecycle: Lifecycle) {
        self.lifecycle_request = Some(LifecycleRequest { lifecycle, send_time: self.now, send_count: 0 });
    }

    /// Runs only while this writer is the owner, so a record with the lifecycle has granted its request.
    pub(super) fn drive_lifecycle_change(&mut self) {
        if self.lifecycle_request.take_if(|request| request.lifecycle == self.record.lifecycle).is_some() {
            self.events.push_back(ArrayEvent::LifecycleChanged);
        }
        let retry_timeout = self.get_retry_timeout() * 2;
        let Some(request) = &mut self.lifecycle_request else { return };
        let is_due = request.send_time <= self.now;
        if is_due {
            request.send_time = self.now + compute_backoff(retry_timeout, request.send_count);
            request.send_count = request.send_count.saturating_add(1);
        }
        self.send_deadline = find_earliest([self.send_deadline, Some(request.send_time)]);
        if is_due {
            let lifecycle = request.lifecycle;
            self.send_lifecycle_request(lifecycle);
        }
    }

    /// A member of protocol version 1 never gets the record. With too many of them the seal could not end.
    fn send_lifecycle_request(&mut self, lifecycle: Lifecycle) {
        let version_2_voters = self.select_slots(|link| link.is_voter && link.presence.is_some());
        let is_supported = version_2_voters.len() >= self.geometry.read_quorum()
            && self.select_slots(|link| link.is_version_1).is_empty();
        for slot in self.record.get_occupied_slots().iter() {
            if !version_2_voters.contains(slot) {
                self.send_to_slot(slot, Body::Inquire { should_check_peers: false });
            } else if is_supported {
                self.send_to_slot(slot, Body::ChangeLifecycle(lifecycle));
            }
        }
    }

    pub(super) fn handle_wrong_lifecycle(&mut self, slot: Slot) {
        self.links[slot.index()].tally.has_refused_attach = true;
        self.check_lifecycle();
    }

    /// Only `Retired` is permanent. Any other lifecycle may be that of an old record, until a confirm
    /// quorum of unsealed voters proves that there is no later one.
    pub(super) fn check_lifecycle(&mut self) {
        let (State::Attaching(request), lifecycle) = (self.state, self.record.lifecycle) else { return };
        let refusal_count = self.select_slots(|link| link.tally.has_refused_attach).len();
        let is_current = lifecycle.is_retired() || refusal_count >= self.geometry.confirm_quorum();
        if lifecycle != request.lifecycle && is_current {
            self.stop(ArrayEvent::WrongLifecycle(lifecycle));
        }
    }
}
