//! A planned exit. The host may ask, but only a seal lets a voter give up its shards.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::member::{Member, Role};
use crate::{Lease, Slot, SlotSet, Timestamp};

/// A host repeats its request every second, and withdraws it by stopping.
const LEAVE_LIFETIME: Duration = Duration::from_secs(3);

/// No array has this margin, so no voter leaves with it.
pub const UNATTAINABLE_MARGIN: u8 = u8::MAX;

/// Why a voter has not left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{voter_count} undamaged voters would remain, and the margin requires {required_count}")]
pub struct LeaveRefusal {
    pub voter_count: usize,
    pub required_count: usize,
}

pub(super) struct LeaveRequest {
    required_count: usize,
    /// This member's slot, and those that leave with it.
    leaving_slots: SlotSet,
    /// Whether the member stays unless a successor takes its slot in the same record.
    needs_successor: bool,
    /// The peers whose last `ProbeReply` had no session with the owner.
    ownerless_slots: SlotSet,
    lease: Lease,
    refusal: Option<LeaveRefusal>,
}

impl Member {
    /// Asks the member to wipe itself, if the array can then lose `co_leaving_slots` and `margin` more members.
    /// A successor that is ready takes its slot.
    pub fn request_leave(&mut self, now: Timestamp, margin: u8, co_leaving_slots: SlotSet) {
        self.now = now;
        if self.role == Role::Voter {
            self.add_leave_request(margin, co_leaving_slots, false);
        } else if !self.has_promised_swap() {
            // No quorum has counted it. Only the member can know that at the moment of the exit.
            self.retire();
        }
    }

    /// Ends a member that does not vote. A voter stays, and this request replaces its earlier request to leave.
    pub fn request_cancellation(&mut self, now: Timestamp) {
        self.request_leave(now, UNATTAINABLE_MARGIN, SlotSet::default());
    }

    /// Asks a voter to leave as soon as a successor is ready, if the array could lose that and `margin` more members.
    pub fn request_handover(&mut self, now: Timestamp, margin: u8) {
        self.now = now;
        if self.role == Role::Voter {
            self.add_leave_request(margin, SlotSet::default(), true);
        }
    }

    fn add_leave_request(&mut self, margin: u8, co_leaving_slots: SlotSet, needs_successor: bool) {
        // A request that has expired unnoticed must not pass on its tag check.
        if !self.has_current_leave_request() {
            self.seal.tag_check = None;
        }
        let previous = self.seal.reasons.leave.take();
        self.seal.reasons.leave = Some(LeaveRequest {
            required_count: self.geometry.read_quorum() + usize::from(margin),
            leaving_slots: co_leaving_slots.union([self.slot].into_iter().collect()),
            needs_successor,
            ownerless_slots: previous.as_ref().map(|request| request.ownerless_slots).unwrap_or_default(),
            lease: Lease::new(self.now, LEAVE_LIFETIME),
            refusal: previous.as_ref().and_then(|request| request.refusal),
        });
        if self.has_leave_reason() && previous.is_none_or(|request| request.needs_successor) {
            self.add_request();
        }
    }

    pub(in crate::member) fn has_current_leave_request(&self) -> bool {
        self.seal.reasons.leave.as_ref().is_some_and(|request| request.lease.is_valid(self.now))
    }

    pub(in crate::member) fn expects_planned_seal(&self) -> bool {
        self.has_current_leave_request()
            || self.membership.candidates().iter().any(|candidate| candidate.slot == self.slot)
    }

    /// A handover needs no probe until a successor is ready.
    pub(in crate::member) fn has_leave_reason(&self) -> bool {
        self.may_vacate_slot() || self.can_hand_over()
    }

    /// Returns true if this member asks to leave, and its successor is ready.
    pub(super) fn can_hand_over(&self) -> bool {
        self.seal.reasons.leave.is_some() && self.list_ready_slots().contains(self.slot)
    }

    pub(super) fn may_vacate_slot(&self) -> bool {
        self.seal.reasons.leave.as_ref().is_some_and(|request| !request.needs_successor)
    }

    /// Returns the peers that have checked all their tags for this request, once that check has ended.
    pub(super) fn get_checked_slots(&self) -> Option<SlotSet> {
        self.seal.tag_check.as_ref()?.get_result()
    }

    /// Returns true if the tag check has ended, and otherwise makes sure that it runs on the other `voters`.
    pub(super) fn require_tag_check(&mut self, voters: SlotSet) -> bool {
        if self.seal.tag_check.is_none() {
            self.start_tag_check(voters.intersection(self.get_other_slots()));
        }
        self.get_checked_slots().is_some()
    }

    /// A finished check permits only the proposal that follows it, because cells can change during any delay.
    pub(super) fn discard_finished_tag_check(&mut self) {
        self.seal.tag_check.take_if(|check| check.get_result().is_some());
    }

    /// Returns true if the request and its tag check are still current, and `undamaged_voters` have the margin.
    pub(super) fn confirm_vacancy(&mut self, undamaged_voters: SlotSet) -> bool {
        self.expire_leave_request();
        self.check_leave(undamaged_voters) && self.get_checked_slots().is_some()
    }

    pub(in crate::member) fn get_leave_refusal(&self) -> Option<LeaveRefusal> {
        self.seal.reasons.leave.as_ref()?.refusal
    }

    pub(super) fn expire_leave_request(&mut self) {
        self.seal.reasons.leave.take_if(|request| !request.lease.is_valid(self.now));
        if !self.may_vacate_slot() {
            self.seal.tag_check = None;
        }
    }

    pub(super) fn record_owner_session(&mut self, slot: Slot, is_owner_disconnected: bool) {
        let Some(LeaveRequest { ownerless_slots, .. }) = &mut self.seal.reasons.leave else { return };
        let others = ownerless_slots.iter().filter(|&other| other != slot);
        *ownerless_slots = others.chain(is_owner_disconnected.then_some(slot)).collect();
    }

    /// Returns the peers that do not count toward the margin, because the owner's quorum cannot include them. A leave
    /// costs the owner nothing if a successor takes the slot, or if the owner lacks this member or most of the others.
    fn list_ownerless_slots(&self, request: &LeaveRequest) -> SlotSet {
        let is_needed_by_owner = !self.can_hand_over()
            && self.may_vacate_slot()
            && self.replication.is_owner_connected()
            && request.ownerless_slots.len() < self.geometry.majority_quorum();
        if is_needed_by_owner { request.ownerless_slots } else { SlotSet::default() }
    }

    /// Returns a refusal if this member asks to leave, and `undamaged_voters` lack the margin.
    pub(super) fn find_leave_refusal(&self, undamaged_voters: SlotSet) -> Option<LeaveRefusal> {
        let request @ &LeaveRequest { required_count, leaving_slots, .. } =
            self.seal.reasons.leave.as_ref()?;
        let voters =
            self.get_checked_slots().map_or(undamaged_voters, |slots| slots.intersection(undamaged_voters));
        let voter_count =
            voters.difference(leaving_slots).difference(self.list_ownerless_slots(request)).len();
        (voter_count < required_count).then_some(LeaveRefusal { voter_count, required_count })
    }

    /// Returns true if this member asks to leave, and `undamaged_voters` have the margin.
    pub(super) fn check_leave(&mut self, undamaged_voters: SlotSet) -> bool {
        let refusal = self.find_leave_refusal(undamaged_voters);
        let Some(request) = &mut self.seal.reasons.leave else { return false };
        request.refusal = refusal;
        if refusal.is_some() {
            self.discard_finished_tag_check();
        }
        refusal.is_none()
    }
}
