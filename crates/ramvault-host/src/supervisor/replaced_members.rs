//! Ends members that a decided record has replaced, and that cannot learn it. Each keeps its slot's port.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ramvault_protocol::{ArrayId, Release};

use super::enclave::Proof;
use super::leave_rule::create_cancellation;
use super::slot::SlotState;
use super::{HostedMember, Supervisor};
use crate::SlotId;

/// Exceeds the interval at which the table is updated.
const MAX_STATUS_AGE: Duration = Duration::from_secs(2);

/// Returns whether `member` does not answer, and cannot be the slot's member while the record lists `successor`.
/// One whose array is unknown may vote in another volume.
pub(super) fn may_kill_after_swap(member: &HostedMember, successor: &HostedMember) -> bool {
    member.is_unresponsive()
        && member.get_array_id().is_some_and(|id| successor.get_array_id() == Some(id))
        // A member has one occupancy in its life.
        && (member.get_join_segment().zip(successor.get_join_segment())).is_none_or(|(own, other)| own < other)
}

/// A member of an unresponsive enclave that is asked to leave, keeps its port from a successor, or shares its enclave.
pub(crate) struct HungMember {
    pub id: SlotId,
    pub array_id: ArrayId,
    /// That of its last status. Without one, it may have joined since.
    pub join_segment: Option<u64>,
    /// Precedes the requests for the proof.
    listed_at: Instant,
    member: HostedMember,
}

impl HungMember {
    pub(super) fn new(id: SlotId, member: &HostedMember, array_id: ArrayId) -> Self {
        let join_segment = member.get_join_segment();
        Self { id, array_id, join_segment, listed_at: Instant::now(), member: member.clone() }
    }

    /// Call it once the slot's voter has shown that no record lists this member. Its enclave is killed once that
    /// holds for all its members.
    pub fn end_if_unresponsive(&self) {
        if self.member.is_unresponsive() {
            let cause = "it does not answer, and another member is the slot's voter";
            self.member.end_with_proof(create_proof(self.join_segment, self.listed_at), cause);
        }
    }
}

/// A replaced member never joins again, but a candidate may have since `time`.
fn create_proof(join_segment: Option<u64>, time: Instant) -> Proof {
    if join_segment.is_some() { Proof::Final } else { Proof::NoMemberAfter(time) }
}

impl SlotState {
    /// Ends the members that the slot's voter on this host has made unnecessary.
    pub fn remove_surplus_members(&self) {
        let Some(voter) =
            self.get_current_member().filter(|voter| voter.is_voter() && !voter.is_unresponsive())
        else {
            return;
        };
        let others = self.members.iter().filter(|&other| other != voter);
        for member in others.filter(|other| other.get_array_id() == voter.get_array_id()) {
            let join_segment = member.get_join_segment();
            // It may have joined since its last status, but not after a successor that it never saw.
            let is_order_known = join_segment.is_some() || member.was_silent_before(voter);
            match join_segment {
                _ if is_order_known
                    && voter.get_join_segment().is_some()
                    && may_kill_after_swap(member, voter) =>
                {
                    member.end_with_proof(
                        create_proof(join_segment, voter.get_creation_time()),
                        "it does not answer",
                    )
                }
                None if !self.get_target().is_some_and(|target| target.is_served_by(voter)) => {}
                None if voter.has_recent_status(MAX_STATUS_AGE) => {
                    member.set_leave_request(Some(create_cancellation()))
                }
                None => voter.request_status(),
                Some(_) => {}
            }
        }
    }
}

impl Supervisor {
    /// Returns the arrays of which this host runs a member that the layout no longer describes.
    pub(crate) fn list_outdated_arrays(&self) -> BTreeSet<usize> {
        let table = self.shared.table.lock();
        let is_outdated =
            |slot: &&SlotState| slot.members.iter().any(|member| slot.get_leave_cause(member).is_some());
        table.slots.values().filter(is_outdated).map(|slot| slot.id.array).collect()
    }

    pub(crate) fn list_hung_members(&self) -> Vec<HungMember> {
        let table = self.shared.table.lock();
        let describe_member = |slot: &SlotState, member: &HostedMember| {
            let is_blocking = || {
                member.enclave.is_shared()
                    || slot.members.len() > 1
                    || table.get_pending_leave(slot, member).is_some()
            };
            let array_id = member.get_array_id().filter(|_| member.is_unresponsive() && is_blocking())?;
            Some(HungMember::new(slot.id, member, array_id))
        };
        let members =
            table.slots.values().flat_map(|slot| slot.members.iter().map(move |member| (slot, member)));
        members.filter_map(|(slot, member)| describe_member(slot, member)).collect()
    }

    /// A record with `min_release` lists no member of an older release, and its members refuse their sessions.
    pub(crate) fn end_retired_members(&self, array_id: ArrayId, min_release: Release) {
        for member in self.shared.table.lock().slots.values().flat_map(|slot| &slot.members) {
            if member.read_last_status(|status| status.array_id == array_id && status.release < min_release)
                == Some(true)
            {
                member.end_with_proof(Proof::Final, "its release is retired");
            }
        }
    }
}
