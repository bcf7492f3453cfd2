//! Tells a member its array: once in its assignment, and then whatever a later layout changes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ramvault_enclave::control::{Assignment, MemberRequest};
use ramvault_protocol::{PrefillKind, Release, Role, Slot};
use ramvault_transport::PortForwarding;

use super::connection::RequestKind;
use super::join_lease::require_lease_from_start;
use super::member::MemberIndex;
use super::{Enclave, HostedMember, SpareAddress, State};
use crate::ArrayLayout;
use crate::supervisor::dead_members::DeadMembers;

#[derive(Default)]
pub(super) struct AssignmentPlan {
    pub(super) array: Option<Arc<ArrayLayout>>,
    /// See [`Assignment::dead_members`].
    pub(super) dead_members: Option<DeadMembers>,
    /// What the member advertises if its enclave listens only at the spare address.
    spare_address: Option<SocketAddr>,
    port_forwarding: Option<PortForwarding>,
    /// By slot, the addresses that the member has been told.
    sent_addresses: Vec<Option<SocketAddr>>,
    /// The last [`MemberRequest::SetLayoutRelease`].
    layout_release: Option<Release>,
}

impl AssignmentPlan {
    pub fn has_array(&self) -> bool {
        self.array.is_some()
    }
}

/// On the slot's own host, the member takes the slot back from a standby.
fn get_prefill_kind(array: &ArrayLayout, slot: u8) -> PrefillKind {
    let address = array.members[usize::from(slot)].address;
    let is_standby = array.standbys.iter().any(|standby| standby.address == address);
    if is_standby { PrefillKind::Standby } else { PrefillKind::Successor }
}

impl HostedMember {
    /// Assigns the member as soon as it has a key. A later call sends the addresses and `dead_members` that it lacks.
    /// Only a fault test omits `dead_members`, for a clone that replaces any silent member.
    pub(in crate::supervisor) fn set_array(
        &self,
        array: &Arc<ArrayLayout>,
        dead_members: Option<&DeadMembers>,
        spare_address: Option<SpareAddress>,
        port_forwarding: Option<&PortForwarding>,
    ) {
        let (enclave, state) = (&self.enclave, &mut *self.enclave.state.lock());
        let member = self.get_state_mut(state);
        member.plan.array = Some(array.clone());
        if !member.is_assignment_sent {
            member.plan.dead_members = dead_members.cloned();
            member.plan.spare_address = spare_address.map(|spare| spare.advertised_address);
            member.plan.port_forwarding = port_forwarding.cloned();
            return enclave.send_assignment(state, self.index);
        }
        let may_join = member.status.as_ref().is_none_or(|(_, status)| status.member.role != Role::Voter);
        let (slot, mut sent_addresses) = (member.slot, std::mem::take(&mut member.plan.sent_addresses));
        if let Some(members) =
            dead_members.filter(|&members| may_join && member.plan.dead_members.as_ref() != Some(members))
        {
            let DeadMembers { keys, exited_keys } = members.clone();
            let request =
                MemberRequest::SetDeadMembers { keys, exited_keys, prefill: get_prefill_kind(array, slot) };
            let is_sent = enclave.send_member_request(state, self.index, RequestKind::Other, request);
            self.get_state_mut(state).plan.dead_members = is_sent.then(|| members.clone());
        }
        sent_addresses.resize(array.members.len(), None);
        for (index, peer) in array.members.iter().enumerate() {
            if sent_addresses[index] != Some(peer.address) {
                let address = enclave.get_dial_address(array, slot, index).into();
                let request = MemberRequest::SetAddress { slot: Slot(index as u8), address };
                let is_sent = enclave.send_member_request(state, self.index, RequestKind::Other, request);
                sent_addresses[index] = is_sent.then_some(peer.address);
            }
        }
        self.get_state_mut(state).plan.sent_addresses = sent_addresses;
        enclave.send_layout_release(state, self.index, array);
    }

    /// Returns whether it started on a standby that is now the slot's own address, and voters refuse it because they
    /// hear the incumbent. Only a successor would copy from that.
    pub(in crate::supervisor) fn is_obsolete_standby(&self, array: &ArrayLayout) -> bool {
        let prefill = self.read_last_status(|status| Some((status.slot.0, status.member.prefill?)));
        prefill.flatten().is_some_and(|(slot, prefill)| {
            (prefill.kind, get_prefill_kind(array, slot)) == (PrefillKind::Standby, PrefillKind::Successor)
                && prefill.refusing_voters.len() > array.genesis.geometry.loss_tolerance()
        })
    }
}

impl Enclave {
    /// Returns the advertised address of the slot `index`. For a slot of the host of `own_slot` it returns the listen
    /// address, because an enclave of release 0.4.0 or older ignores its [`PortForwarding`].
    fn get_dial_address(&self, array: &ArrayLayout, own_slot: u8, index: usize) -> SocketAddr {
        let own_index = usize::from(own_slot);
        let mut address = array.members[index].address;
        if index != own_index && array.members[index].host == array.members[own_index].host {
            address.set_ip(self.primary_address.ip());
        }
        address
    }

    /// An enclave without a key has release 0.3.0, and would refuse the request.
    fn send_layout_release(&self, state: &mut State, index: MemberIndex, array: &ArrayLayout) {
        let release = array.members.iter().map(|member| member.certificate.release).min();
        if let Some(release) = release.filter(|_| state.members[&index].plan.layout_release != release)
            && state.has_domain
            && state.enclave_key.is_some()
            && self.send_member_request(
                state,
                index,
                RequestKind::Other,
                MemberRequest::SetLayoutRelease(release),
            )
        {
            state.members.entry(index).and_modify(|member| member.plan.layout_release = Some(release));
        }
    }

    /// Does nothing until the member has its key and its array.
    pub(super) fn send_assignment(&self, state: &mut State, index: MemberIndex) {
        let member = &state.members[&index];
        let (Some(key), Some(array), false) = (member.key, member.plan.array.clone(), state.is_closed) else {
            return;
        };
        let (slot, dead_members) = (member.slot, &member.plan.dead_members);
        let planned = &array.members[usize::from(slot)];
        let mut addresses = Vec::from_iter(
            (0..array.members.len()).map(|index| Some(self.get_dial_address(&array, slot, index).into())),
        );
        if let Some(address) =
            member.plan.spare_address.filter(|_| state.listeners.is_only_at_spare_address())
        {
            addresses[usize::from(slot)] = Some(address.into());
        }
        let mut assignment = Assignment {
            genesis: array.genesis.clone(),
            slot: Slot(slot),
            evidence: member.evidence.clone(),
            addresses,
            member_config: array.get_member_config(),
            polling_time: Duration::from_micros(array.polling_us),
            table_budget_bytes: None,
            incumbent_join_segment: planned.abandoned_join_segment.filter(|_| planned.prefill.is_none()),
            incumbent_margin: planned.join_margin.unwrap_or(0),
            // A member that is not in a slot, such as a clone, gets no other limit, and this one expires.
            refill_limit: array.member_config.max_refill_rate.is_none().then_some(0),
            prefill: match member.is_successor {
                true => Some(PrefillKind::Successor),
                false => dead_members.as_ref().map(|_| get_prefill_kind(&array, slot)),
            },
            incumbent_address: (member.is_successor && !self.is_shared())
                .then(|| self.primary_address.into()),
            port_forwarding: member.plan.port_forwarding.clone(),
            dead_members: dead_members.clone().map(|members| members.keys),
            exited_members: dead_members.clone().unwrap_or_default().exited_keys,
            array_index: member.id.map(|id| id.array),
        };
        if let Some(affinity) = planned.cpu_affinity.as_ref().filter(|affinity| affinity.cpus != state.cpus) {
            affinity.pin_process(self.pid());
            state.cpus = affinity.cpus.clone();
        }
        let is_previous_release = state.has_domain && state.enclave_key.is_none();
        let method_request = is_previous_release.then(|| require_lease_from_start(&mut assignment)).flatten();
        let request = MemberRequest::Assign(Box::new(assignment));
        if self.send_member_request(state, index, RequestKind::MemberStart(index), request) {
            state.members.entry(index).and_modify(|member| {
                (member.is_assignment_sent, member.array_id) = (true, Some(array.genesis.compute_id()));
                member.is_initial_member = array.genesis.create_first_record().find_slot(key).is_some();
                member.plan.sent_addresses = array.members.iter().map(|peer| Some(peer.address)).collect();
            });
            if let Some(request) = method_request {
                self.send_member_request(state, index, RequestKind::MemberStart(index), request);
            }
            self.send_layout_release(state, index, &array);
        }
    }
}
