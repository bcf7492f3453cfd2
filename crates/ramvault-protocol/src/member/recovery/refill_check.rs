//! A joiner's proof that its refill cannot finish in this segment, without which its slot never counts as lost.
//!
//! A session delivers in order, so a peer's answer follows every range that it has sent. The check has no
//! timer: each request of a restarted enclave repeats it. It changes nothing but a report.

use super::fetch::Purpose;
use crate::member::{Member, Role};
use crate::message::Body;
use crate::{Slot, SlotSet};

pub(super) struct RefillCheck {
    request_id: u64,
    /// Their members have no session with the joiner, and a blank enclave asks for each slot.
    restarted_slots: SlotSet,
    answered: SlotSet,
    /// The joiners that need a new gather, and so a read quorum.
    incomplete_joiners: SlotSet,
}

impl Member {
    /// Tells the member which members of its record have no session, and no message that it has yet to handle.
    pub fn set_disconnected_slots(&mut self, slots: SlotSet) {
        self.recovery.disconnected_slots = slots.intersection(self.get_other_slots());
        self.recovery.refill_check.take_if(|check| !check.restarted_slots.difference(slots).is_empty());
    }

    /// Call it for each message from `slot`, which shows that its member has not restarted.
    pub(in crate::member) fn cancel_refill_check(&mut self, slot: Slot) {
        self.recovery.refill_check.take_if(|check| check.restarted_slots.contains(slot));
    }

    /// A member without a session is only silent until a blank enclave asks for its slot.
    pub(super) fn list_restarted_slots(&self) -> SlotSet {
        self.recovery.disconnected_slots.iter().filter(|&slot| self.seal.has_join(slot)).collect()
    }

    /// Returns the members that have not restarted, if they are no read quorum and this joiner lacks only the log.
    /// It then stores a committed write that they cannot decode as damaged, because a majority seal may need its vote.
    pub(super) fn list_sources_after_restarts(&self) -> Option<SlotSet> {
        let sources = self.get_other_slots().difference(self.list_restarted_slots());
        let has_all_ranges = self.recovery.refilled_range_count() == self.refill_ranges.count();
        (self.role == Role::Refilling && has_all_ranges && sources.len() < self.geometry.read_quorum())
            .then_some(sources)
    }

    pub(in crate::member) fn send_refill_check(&mut self) {
        let restarted_slots = self.list_restarted_slots();
        if self.role != Role::Refilling || restarted_slots.is_empty() || self.is_refill_blocked() {
            return;
        }
        self.recovery.refill_check.take_if(|check| check.restarted_slots != restarted_slots);
        let (request_id, empty) = (self.create_request_id(), SlotSet::default());
        let new_check =
            RefillCheck { request_id, restarted_slots, answered: empty, incomplete_joiners: empty };
        let request_id = self.recovery.refill_check.get_or_insert(new_check).request_id;
        for slot in self.record.get_occupied_slots().difference(restarted_slots).iter() {
            self.send_to_slot(slot, Body::RefillCheck { request_id, restarted_slots });
        }
    }

    /// Answers only if no response of `restarted_slots` can still complete one of this member's gathers.
    pub(in crate::member) fn handle_refill_check(
        &mut self,
        from: Slot,
        request_id: u64,
        restarted_slots: SlotSet,
    ) {
        let connected_slots = restarted_slots.difference(self.recovery.disconnected_slots);
        // An unanswered message makes the transport close the session with a dead machine.
        connected_slots.iter().for_each(|slot| self.send_status(slot));
        // A decode may have begun without them, while they were only slow.
        let may_deliver_range = self.recovery.gathers.iter().any(|task| {
            matches!(task.purpose, Purpose::Refill { .. })
                && (task.decode.is_some()
                    || !task.gather.get_responding_slots().intersection(restarted_slots).is_empty())
        });
        if connected_slots.is_empty() && !may_deliver_range {
            let needs_gather = self.get_answered_refill_check().is_some_and(|check| {
                // A blocked joiner repeats no check, and further restarts cannot unblock it.
                check.restarted_slots == restarted_slots
                    || (check.restarted_slots.difference(restarted_slots).is_empty()
                        && self.is_refill_blocked())
            });
            self.send_to_slot(from, Body::RefillCheckReply { request_id, needs_gather });
        }
    }

    pub(in crate::member) fn handle_refill_check_reply(
        &mut self,
        from: Slot,
        request_id: u64,
        needs_gather: bool,
    ) {
        if let Some(check) =
            self.recovery.refill_check.as_mut().filter(|check| check.request_id == request_id)
        {
            check.answered.insert(from);
            if needs_gather || from == self.slot {
                check.incomplete_joiners.insert(from);
            }
        }
    }

    /// Returns the check if a range is still missing, and no remaining member can have it or its shards.
    fn get_answered_refill_check(&self) -> Option<&RefillCheck> {
        let (refill, check) = (self.recovery.refill.as_ref()?, self.recovery.refill_check.as_ref()?);
        let is_answered = check.answered.union(check.restarted_slots) == self.record.get_occupied_slots();
        (is_answered && refill.done_count() < self.refill_ranges.count()).then_some(check)
    }

    /// Returns true if a range needs a new gather, and fewer than a read quorum can answer one in this segment.
    pub(in crate::member) fn is_refill_blocked(&self) -> bool {
        self.get_answered_refill_check().is_some_and(|check| {
            let remaining = self.record.get_occupied_slots().difference(check.restarted_slots);
            remaining.difference(check.incomplete_joiners).len() < self.geometry.read_quorum()
        })
    }
}
