//! One member of a lane: its `Service`, connected to its endpoint.

use std::time::Duration;

use ramvault_channel::MinReleaseOrder;
use ramvault_protocol::{
    ArrayId, Identity, NodeKey, Peer, Role, Segment, Service, Sessions, Slot, Timestamp, Version,
};
use ramvault_transport::{EndpointEvent, EndpointMut};

use crate::control::{EnclaveStatus, LeaveCondition, MemberRequest, MemoryLock, RequestError, Response};
use crate::population::Priority;

/// The parts of an assignment that a running member needs.
pub(crate) struct MemberProfile {
    pub(crate) identity: Identity,
    pub(crate) array_id: ArrayId,
    pub(crate) slot: Slot,
    pub(crate) release_key: [u8; 32],
    pub(crate) table_bytes: u64,
    pub(crate) polling_time: Duration,
    /// A cache member's page faults would delay commits, so its first client message starts the population.
    pub(crate) is_latency_critical: bool,
}

pub(crate) struct LaneMember {
    pub(crate) service: Service,
    pub(crate) profile: MemberProfile,
    /// Its entry in `Lane::timers`.
    pub(super) deadline: Option<Timestamp>,
    /// Whether it is in `Lane::ready_ids`.
    pub(super) is_ready: bool,
    /// A value of `Lane::iteration_count`, and the messages that have arrived in that iteration.
    pub(super) iteration_messages: (u64, usize),
    has_client: bool,
    population_priority: Option<Priority>,
    reported_state: (Role, Segment),
}

impl LaneMember {
    pub(crate) fn new(service: Service, profile: MemberProfile) -> Box<Self> {
        let member = service.get_member();
        Box::new(Self {
            reported_state: (member.role(), member.record().segment),
            service,
            profile,
            deadline: None,
            is_ready: false,
            iteration_messages: (0, 0),
            has_client: false,
            population_priority: None,
        })
    }

    pub(crate) fn get_key(&self) -> NodeKey {
        self.profile.identity.key
    }

    pub(crate) fn get_role(&self) -> Role {
        self.service.get_member().role()
    }

    pub(super) fn handle_event(&mut self, now: Timestamp, event: EndpointEvent, endpoint: EndpointMut<'_>) {
        let sessions = &mut EndpointSessions(endpoint);
        match event {
            EndpointEvent::Message { from, message } => {
                self.has_client |= matches!(from, Peer::Client(_));
                self.service.handle_message(now, from, message, sessions);
            }
            EndpointEvent::Connected(slot) => self.service.handle_connection(now, slot, sessions),
            EndpointEvent::Disconnected(_) => {}
            EndpointEvent::Refused { slot: peer_slot, refusal } => {
                let MemberProfile { array_id, slot, .. } = self.profile;
                tracing::warn!(%array_id, %slot, %peer_slot, %refusal, "a dial was refused");
            }
        }
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp, endpoint: EndpointMut<'_>) {
        if self.service.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.service.handle_timeout(now, &EndpointSessions(endpoint));
        }
    }

    /// Returns each priority once, when the whole table should be backed.
    pub(super) fn take_population_request(&mut self) -> Option<Priority> {
        let member = self.service.get_member();
        let priority =
            if (self.has_client && self.profile.is_latency_critical) || member.is_filling_written_table() {
                Priority::Urgent
            } else if member.role() == Role::Refilling && member.record().start > Version(0) {
                Priority::Early
            } else {
                return None;
            };
        (Some(priority) > self.population_priority).then(|| *self.population_priority.insert(priority))
    }

    /// Queues the member's output. Returns its role if that has changed.
    pub(super) fn send_output(&mut self, now: Timestamp, mut endpoint: EndpointMut<'_>) -> Option<Role> {
        let (role, record) = (self.get_role(), self.service.get_member().record());
        let (previous_role, previous_segment) =
            std::mem::replace(&mut self.reported_state, (role, record.segment));
        if (previous_role, previous_segment) != self.reported_state {
            // Before the output, so that a retired release receives none of it.
            let admission = self.service.get_admission();
            endpoint.raise_min_release(now, admission.min_release);
            endpoint.raise_min_member_version(now, admission.min_member_version);
            let MemberProfile { array_id, slot, .. } = self.profile;
            let (segment, epoch) = (record.segment.0, record.get_epoch());
            tracing::info!(%array_id, %slot, ?role, segment, epoch, "role or segment changed");
        }
        if self.service.get_member().has_queued_reply() {
            self.report_backlog(now, &mut endpoint);
        }
        let mut backlog_segment = previous_segment;
        loop {
            let transmit = self.service.poll_transmit();
            let segment =
                transmit.as_ref().map_or(self.reported_state.1, |transmit| transmit.message.segment);
            // No erasure waits for a peer of an earlier segment, so its backlog could keep an erased sector's shards.
            if segment > backlog_segment {
                backlog_segment = segment;
                endpoint.discard_backlog();
            }
            let Some(transmit) = transmit else { break };
            endpoint.send(now, &transmit);
            if transmit.message.get_shard_version().is_some() {
                self.report_backlog(now, &mut endpoint);
            }
        }
        (role != previous_role).then_some(role)
    }

    fn report_backlog(&mut self, now: Timestamp, endpoint: &mut EndpointMut<'_>) {
        if self.service.get_member_mut().set_queued_version(now, endpoint.find_oldest_shard_version()) {
            endpoint.discard_backlog();
        }
    }

    pub(super) fn handle_request(
        &mut self,
        now: Timestamp,
        request: MemberRequest,
        mut endpoint: EndpointMut<'_>,
    ) -> Result<Response, RequestError> {
        let MemberProfile { array_id, slot, .. } = self.profile;
        let member = self.service.get_member_mut();
        match request {
            MemberRequest::Assign(_) => return Err(RequestError::AlreadyAssigned { array_id, slot }),
            MemberRequest::GetStatus => return Ok(self.get_status(now, endpoint)),
            MemberRequest::LimitRefill { range_count, is_window } => {
                if is_window {
                    member.set_refill_window(now, range_count);
                } else {
                    member.limit_refill(now, range_count);
                }
                return Ok(self.get_status(now, endpoint));
            }
            MemberRequest::SetAddress { slot, address } => {
                if !endpoint.set_address(slot, address) {
                    return Err(RequestError::SlotOutOfRange {
                        slot,
                        slot_count: member.record().slots.len(),
                    });
                }
            }
            MemberRequest::RaiseMinRelease(order @ MinReleaseOrder { min_release, .. }) => {
                if !order.is_signed_by(&self.profile.release_key) {
                    return Err(RequestError::UnsignedOrder { min_release });
                }
                // The new record format would disconnect a signer of release 0.3.0. The host repeats its request.
                if endpoint.get_status().version_5_client_count == 0 {
                    member.request_min_release(now, min_release);
                }
            }
            MemberRequest::Leave(LeaveCondition::Margin { margin, co_leaving_slots }) => {
                member.request_leave(now, margin, co_leaving_slots)
            }
            MemberRequest::Leave(LeaveCondition::NotVoter) => member.request_cancellation(now),
            MemberRequest::HandOver { margin } => member.request_handover(now, margin),
            MemberRequest::SetDeadMembers { keys, exited_keys, prefill } => {
                self.service.set_exited_members(exited_keys);
                self.service.set_dead_members(now, keys, prefill);
            }
            MemberRequest::Recover(order) => {
                member.request_recovery(now, &order).map_err(RequestError::InvalidRecoverOrder)?
            }
            MemberRequest::RenewJoinLease { challenge } => self.service.renew_join_lease(now, challenge),
            MemberRequest::SetLayoutRelease(release) => self.service.set_layout_release(release),
            MemberRequest::SurveyPeers(slots) => self.service.survey_peers(now, slots),
        }
        Ok(Response::Done)
    }

    /// The lane sets `wakeup_count`, and the control thread `memory_lock`, `table_address` and `is_port_blocked`.
    fn get_status(&mut self, now: Timestamp, endpoint: EndpointMut<'_>) -> Response {
        let refill_samples = Some(self.service.get_member_mut().take_refill_samples());
        let (member, sessions) = (self.service.get_member(), EndpointSessions(endpoint));
        let is_owner_connected = self.service.is_owner_connected(&sessions);
        Response::Status(Box::new(EnclaveStatus {
            key: self.get_key(),
            release: self.profile.identity.release,
            array_id: self.profile.array_id,
            slot: self.profile.slot,
            clock: now,
            member: member.get_status(),
            transport: sessions.0.get_status(),
            is_owner_connected,
            has_owner_timed_out: member
                .record()
                .owner
                .is_some_and(|owner| sessions.0.has_timed_out(owner.key)),
            table_bytes: self.profile.table_bytes,
            table_address: 0,
            memory_lock: MemoryLock::Locked,
            wakeup_count: 0,
            peers: self.service.get_peer_view(now, &sessions),
            may_have_incumbent: self.service.may_have_incumbent(),
            supports_standbys: true,
            has_tag_check: true,
            is_port_blocked: false,
            can_test_successor: is_owner_connected,
            has_unreachable_successor: member.has_unreachable_successor(),
            lease_challenge: self.service.needs_join_lease().then_some(now),
            refill_samples,
        }))
    }
}

struct EndpointSessions<'a>(EndpointMut<'a>);

impl Sessions for EndpointSessions<'_> {
    fn has_session(&self, key: NodeKey) -> bool {
        self.0.has_session(key)
    }

    fn is_connected(&self, slot: Slot) -> bool {
        self.0.is_connected(slot)
    }

    fn get_partial_frame_time(&self, key: NodeKey) -> Option<Timestamp> {
        self.0.get_partial_frame_time(key)
    }

    fn iter_sending_keys(&self, now: Timestamp) -> impl Iterator<Item = NodeKey> {
        self.0.iter_sending_keys(now)
    }

    fn is_unreachable_for_client(&mut self, now: Timestamp, client: NodeKey, key: NodeKey) -> bool {
        self.0.is_unreachable_for_client(now, client, key)
    }
}
