//! The one rule by which a host ends a member.
//!
//! A voter gives up its slot without a successor only for a drain, or if a command has named its occupancy in
//! the layout. A layout that merely omits it or describes another member may be old or wrong.

use ramvault_enclave::control::{LeaveCondition, MemberRequest};
use ramvault_protocol::{ArrayId, PrefillKind, Slot, SlotSet, UNATTAINABLE_MARGIN};

use super::enclave::HostedMember;
use super::leave::{LeaveCause, PendingLeave};
use super::slot::SlotState;
use super::table::SlotTable;
use crate::{Layout, SlotId};

const UNNAMED_VOTER_REFUSAL_REASON: &str =
    "it has no successor, and no command has named it; run `upgrade` again";

/// What the layout permits for the previous member of a slot.
pub(super) struct LeavePolicy {
    array_id: ArrayId,
    margin: u8,
    /// The most that a handover needs. A higher `margin` forbids only a leave without a successor.
    max_margin: u8,
    /// The occupancy that may end before its successor has filled.
    vacating_join_segment: Option<u64>,
}

impl LeavePolicy {
    pub fn new(layout: &Layout, id: SlotId, array_id: ArrayId, host_name: &str) -> Self {
        let member = layout.get_member(id);
        // On the same host, the supervisor decides whether a successor fits beside the member.
        let needs_successor = member.host != host_name && member.prefill == Some(PrefillKind::Successor);
        let vacating_join_segment = member.abandoned_join_segment.filter(|_| !needs_successor);
        let max_margin = layout.arrays[id.array].get_max_leave_margin();
        Self { array_id, margin: layout.get_leave_margin(id), max_margin, vacating_join_segment }
    }
}

/// Returns a request that a member obeys only if it does not vote when the request arrives.
pub(super) fn create_cancellation() -> MemberRequest {
    MemberRequest::Leave(LeaveCondition::NotVoter)
}

impl SlotTable {
    /// Returns whether the layout names the occupancy of `member`, and lets it leave without a successor.
    pub fn may_vacate_slot(&self, id: SlotId, member: &HostedMember) -> bool {
        self.leave_policies.get(&id).is_some_and(|policy| {
            member.get_array_id() == Some(policy.array_id)
                && policy.vacating_join_segment.is_some_and(|named| member.get_join_segment() == Some(named))
        })
    }

    /// Returns the leave that `member` of `slot` needs. It is not requested while it has a `refusal_reason`.
    pub fn get_pending_leave(&self, slot: &SlotState, member: &HostedMember) -> Option<PendingLeave> {
        if let Some(margins) = &self.drain_margins {
            let margin = margins.get(&slot.id.array).copied().unwrap_or(UNATTAINABLE_MARGIN);
            return Some(PendingLeave {
                cause: LeaveCause::Drain,
                margin,
                refusal_reason: None,
                successor: None,
            });
        }
        let (cause, successor) = (slot.get_leave_cause(member)?, self.describe_successor(slot, member));
        let policy = self.leave_policies.get(&slot.id);
        let is_foreign = member.get_array_id() != policy.map(|policy| policy.array_id);
        let is_permitted = successor.is_some() || self.may_vacate_slot(slot.id, member);
        let refusal_reason = match member.is_voter() {
            true if is_foreign => {
                Some("it votes in an array that the host's layout does not list".to_owned())
            }
            true if !is_permitted => Some(UNNAMED_VOTER_REFUSAL_REASON.to_owned()),
            _ => self.find_build_refusal_reason(slot).or_else(|| self.find_site_refusal_reason(slot)),
        };
        let margin = policy.map_or(UNATTAINABLE_MARGIN, |policy| match successor {
            Some(_) => policy.margin.min(policy.max_margin),
            None => policy.margin,
        });
        Some(PendingLeave { cause, margin, refusal_reason, successor })
    }

    /// The member's role may change before the request arrives, so each request is safe for a voter.
    pub fn create_leave_request(
        &self,
        id: SlotId,
        member: &HostedMember,
        leave: PendingLeave,
    ) -> Option<MemberRequest> {
        let (margin, co_leaving_slots) = (leave.margin, SlotSet::default());
        Some(match leave {
            PendingLeave { refusal_reason: Some(_), .. } => return None,
            PendingLeave { cause: LeaveCause::Drain, .. } => MemberRequest::Leave(LeaveCondition::Margin {
                margin,
                co_leaving_slots: self.list_co_leaving_slots(id),
            }),
            PendingLeave { successor: Some(_), .. } => MemberRequest::HandOver { margin },
            _ if self.may_vacate_slot(id, member) => {
                MemberRequest::Leave(LeaveCondition::Margin { margin, co_leaving_slots })
            }
            _ => create_cancellation(),
        })
    }

    /// Returns this host's other slots of the same array.
    fn list_co_leaving_slots(&self, id: SlotId) -> SlotSet {
        let slots = self.slots.range(SlotId { slot: 0, ..id }..=SlotId { slot: u8::MAX, ..id });
        let other_slots = slots.filter(|(other, slot)| **other != id && !slot.members.is_empty());
        other_slots.map(|(other, _)| Slot(other.slot)).collect()
    }
}
