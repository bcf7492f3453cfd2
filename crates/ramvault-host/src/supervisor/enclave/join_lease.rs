//! Finds the members whose lease to join is due for renewal.

use std::time::Duration;

use ramvault_enclave::control::{Assignment, MemberRequest};
use ramvault_protocol::{PrefillKind, PrefillStage, Timestamp};

use super::HostedMember;
use super::connection::RequestKind;
use crate::{SlotId, Supervisor};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct LeaseRequest {
    pub id: SlotId,
    /// The enclave has sessions with a read quorum of its record, which lists a member that this host saw exit.
    pub replaces_own_member: bool,
    challenge: Timestamp,
    member: HostedMember,
}

impl LeaseRequest {
    /// Each status gets at most one lease, so none pile up at a paused enclave.
    pub fn grant_lease(&self) {
        let (HostedMember { enclave, index, .. }, challenge) = (&self.member, self.challenge);
        let state = &mut *enclave.state.lock();
        self.member.get_state_mut(state).lease_renewal_time = challenge.saturating_add(RENEWAL_INTERVAL);
        enclave.send_member_request(
            state,
            *index,
            RequestKind::Other,
            MemberRequest::RenewJoinLease { challenge },
        );
    }
}

impl HostedMember {
    /// Also requests the next challenge. A candidate gets no lease before it has filled, because it could not use one.
    fn find_lease_request(self) -> Option<LeaseRequest> {
        let mut state = self.enclave.state.lock();
        let member = self.get_state_mut(&mut state);
        let status = &member.status.as_ref()?.1;
        let (id, challenge) = (member.id?, status.lease_challenge?);
        let incumbent = status.member.record.slots.get(status.slot.index())?.member;
        let is_ready =
            incumbent.and(status.member.prefill).is_none_or(|prefill| prefill.stage >= PrefillStage::Ready);
        let is_due = is_ready && challenge >= member.lease_renewal_time;
        let exited_keys = member.plan.dead_members.iter().flat_map(|members| &members.exited_keys);
        let read_quorum = member.plan.array.as_ref().map(|array| array.genesis.geometry.read_quorum());
        let replaces_own_member = read_quorum.is_some_and(|count| status.peers.connected.len() >= count)
            && incumbent.is_some_and(|incumbent| exited_keys.into_iter().any(|key| *key == incumbent.key));
        self.enclave.send_status_request(&mut state, self.index);
        drop(state);
        is_due.then_some(LeaseRequest { id, replaces_own_member, challenge, member: self })
    }
}

impl Supervisor {
    /// Returns whether the replacement of one of this host's members would need a lease.
    pub(crate) fn may_need_leases(&self) -> bool {
        let members = self.shared.monitor.list_members();
        members.iter().any(|member| {
            member.read_last_status(|status| !status.member.supports_majority_seal) == Some(true)
        })
    }

    pub(crate) fn list_lease_requests(&self) -> Vec<LeaseRequest> {
        self.shared.monitor.list_members().into_iter().filter_map(HostedMember::find_lease_request).collect()
    }
}

/// Makes an enclave of release 0.3.0 need a lease from its start, which only one that is assigned as a standby does.
///
/// It stays blank, because `assignment` then calls the genesis's member dead. The returned request must follow, and
/// gives it the intended method.
pub(super) fn require_lease_from_start(assignment: &mut Assignment) -> Option<MemberRequest> {
    let prefill = assignment.prefill.filter(|&kind| kind != PrefillKind::Standby)?;
    let initial_member = assignment.genesis.founders.get(assignment.slot.index())?;
    let keys = std::mem::replace(assignment.dead_members.as_mut()?, vec![initial_member.key]);
    assignment.prefill = Some(PrefillKind::Standby);
    Some(MemberRequest::SetDeadMembers { keys, exited_keys: Vec::new(), prefill })
}
