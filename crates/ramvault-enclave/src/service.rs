//! An assigned enclave: a `Member` connected to an `Endpoint`.

use std::sync::Arc;
use std::time::Duration;

use mio::Registry;
use ramvault_channel::{BootKey, EvidenceVerifier, MinReleaseOrder, generate_random_bytes};
use ramvault_protocol::message::Body;
use ramvault_protocol::{
    ArrayId, Destination, DomainId, Identity, Member, MemberSetup, MemoryPlan, Message, NodeKey, Peer,
    PrefillKind, PrefillStage, RecordFormat, RecoverOrder, Role, Segment, Slot, SlotSet, Timestamp, Transmit,
};
use ramvault_transport::{
    Address, EndpointEvent, EndpointId, EndpointSetup, Listener, MemberEndpoint, Transport,
};

use crate::control::{Assignment, EnclaveStatus, MAX_POLLING_TIME, MemoryLock, RequestError};
use crate::listener_takeover::ListenerTakeover;
use crate::memory::{TableRange, lock_memory, map_table, trim_heap};
use crate::scheduling::Scheduling;
use crate::survey::Survey;

/// The heap is trimmed once the next `TRIM_TRAFFIC_BYTES` have taken this long. It cannot wait for
/// silence, because the scrub never stops. The delay exceeds the transport's buffer release delay.
const TRIM_DELAY: Duration = Duration::from_secs(3);
const TRIM_TRAFFIC_BYTES: u64 = 256 << 10;
/// This fraction of the table replaces `TRIM_TRAFFIC_BYTES` if it is more. The default scrub moves 1/160 in `TRIM_DELAY`.
const TRIM_TABLE_DIVISOR: u64 = 64;
/// A joiner's first announcement would be dropped without sessions, so its timers wait for them this long.
const MAX_JOIN_DELAY: Duration = Duration::from_millis(20);

/// The part of an assignment that can be refused. Building it leaves the enclave unchanged.
pub(crate) struct PreparedMember {
    member: Member,
    identity: Identity,
    table_range: TableRange,
    plan: MemoryPlan,
}

impl PreparedMember {
    pub(crate) fn new(key: NodeKey, assignment: &Assignment, now: Timestamp) -> Result<Self, RequestError> {
        let Assignment { genesis, addresses, polling_time, .. } = assignment;
        let create_error = |cause: String| RequestError::InvalidAssignment { cause };
        genesis.validate().map_err(|error| create_error(error.to_string()))?;
        let slot_count = genesis.geometry.slot_count();
        if addresses.len() > slot_count {
            return Err(create_error(format!("{} addresses for {slot_count} slots", addresses.len())));
        }
        if *polling_time > MAX_POLLING_TIME {
            return Err(create_error(format!("polling_time {polling_time:?} exceeds {MAX_POLLING_TIME:?}")));
        }
        let evidence = assignment.evidence.as_ref().ok_or_else(|| create_error("no evidence".to_owned()))?;
        let identity =
            EvidenceVerifier::simulated(genesis.platform_key, genesis.release_key, genesis.min_release)
                .verify_evidence(key, evidence)
                .map_err(RequestError::InvalidEvidence)?;
        let plan = MemoryPlan::new(genesis.geometry, genesis.sector_count, &assignment.member_config);
        let table = map_table(plan.table_bytes, plan.counter_bytes, assignment.table_budget_bytes)?;
        let table_range = TableRange::new(&table);
        let setup = MemberSetup {
            genesis: genesis.clone(),
            identity,
            slot: assignment.slot,
            memory: Box::new(table),
            seed: generate_random_bytes(),
            config: assignment.member_config.clone(),
        };
        let mut member = Member::new(setup, now).map_err(|error| create_error(error.to_string()))?;
        if let Some(join_segment) = assignment.incumbent_join_segment {
            member.set_incumbent(Segment(join_segment), assignment.incumbent_margin);
        }
        member.set_exited_members(assignment.exited_members.clone());
        if let Some(kind) = assignment.prefill {
            match &assignment.dead_members {
                Some(keys) => member.set_dead_members(now, keys.clone(), kind),
                None => member.start_prefill(kind),
            }
        }
        if let Some(range_count) = assignment.refill_limit {
            member.limit_refill(now, range_count);
        }
        Ok(Self { member, identity, table_range, plan })
    }
}

pub(crate) struct Service {
    member: Member,
    pub(crate) transport: Transport,
    endpoint: EndpointId,
    identity: Identity,
    pub(crate) array_id: ArrayId,
    pub(crate) slot: Slot,
    release_key: [u8; 32],
    table_bytes: u64,
    table_range: TableRange,
    /// A member that polls is latency-critical, so its first client message backs its whole table.
    should_populate_table: bool,
    has_populated_table: bool,
    memory_lock: MemoryLock,
    pub(crate) scheduling: Scheduling,
    /// The member's timers are held until this time, or until a read quorum of peers is connected.
    timers_held_until: Timestamp,
    read_quorum: usize,
    trim_at: Option<Timestamp>,
    /// The bytes sent and received when `trim_at` was last set.
    traffic_bytes: u64,
    logged_state: (Role, Segment),
    survey: Survey,
    incumbent_join_segment: Option<u64>,
    dead_members: Vec<NodeKey>,
    exited_members: Vec<NodeKey>,
    listener_takeover: Option<ListenerTakeover>,
}

impl Service {
    pub(crate) fn start(
        PreparedMember { member, identity, table_range, plan }: PreparedMember,
        Assignment {
            genesis,
            slot,
            evidence,
            addresses,
            polling_time,
            incumbent_join_segment,
            incumbent_address,
            dead_members,
            exited_members,
            ..
        }: Assignment,
        boot_key: BootKey,
        listener: Listener,
        registry: Arc<Registry>,
        now: Timestamp,
    ) -> std::io::Result<Self> {
        let advertised_address = addresses.get(slot.index()).cloned().flatten();
        let advertised_address = advertised_address.unwrap_or_else(|| listener.get_address().clone());
        let (array_id, role) = (genesis.compute_id(), member.role());
        let table_bytes = plan.table_bytes;
        tracing::info!(%array_id, %slot, ?role, release = identity.release, table_bytes, %advertised_address, "assigned");
        let mut transport = Transport::for_enclave(registry, BootKey::generate().into());
        transport.add_listener(listener)?;
        let endpoint_member = MemberEndpoint { key: boot_key, slot, advertised_address, evidence };
        let endpoint = transport.add_endpoint(EndpointSetup {
            genesis: &genesis,
            addresses,
            member: Some(endpoint_member),
        })?;
        let memory_lock = lock_memory(plan.get_resting_bytes(), plan.spare_bytes);
        if memory_lock != MemoryLock::Locked {
            tracing::warn!(%array_id, %slot, "{memory_lock}");
        }
        Ok(Self {
            logged_state: (role, member.record().segment),
            member,
            listener_takeover: incumbent_address
                .map(|address| ListenerTakeover::new(address, &mut transport, endpoint)),
            transport,
            endpoint,
            identity,
            array_id,
            slot,
            release_key: genesis.release_key,
            table_bytes,
            table_range,
            should_populate_table: !polling_time.is_zero(),
            has_populated_table: false,
            memory_lock,
            scheduling: Scheduling::new(now, polling_time),
            timers_held_until: if role == Role::Voter { Timestamp::ZERO } else { now + MAX_JOIN_DELAY },
            read_quorum: genesis.geometry.read_quorum(),
            trim_at: None,
            traffic_bytes: 0,
            survey: Survey::default(),
            dead_members: dead_members.unwrap_or_default(),
            exited_members,
            incumbent_join_segment,
        })
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        let takeover_time = self.listener_takeover.as_ref().and_then(|takeover| takeover.retry_time);
        [self.get_member_deadline(), self.transport.poll_timeout(), self.trim_at, takeover_time]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_member_deadline(&self) -> Option<Timestamp> {
        self.member.poll_timeout().map(|deadline| deadline.max(self.timers_held_until))
    }

    pub(crate) fn is_retired(&self) -> bool {
        self.member.role() == Role::Retired
    }

    /// Returns whether no record has listed the member yet.
    pub(crate) fn may_join(&self) -> bool {
        matches!(self.member.role(), Role::Blank | Role::Prefilling)
    }

    /// Closes the sockets of a retired member, so that its successor can take the port, and then wipes it.
    pub(crate) fn shut_down(self) {
        let Self { mut member, transport, array_id, slot, .. } = self;
        tracing::info!(%array_id, %slot, "exiting: the member was replaced");
        drop(transport);
        member.wipe();
    }

    /// Handles one batch of input, and sends its answers before any timer's work can delay them.
    // Its frame must be below that of the caller, which wipes it.
    #[inline(never)]
    pub(crate) fn run_iteration(&mut self, now: Timestamp) {
        while let Some((_, event)) = self.transport.poll_event(now) {
            self.handle_event(now, event);
        }
        if let Some(owner) = self.member.record().owner
            && let Some(time) = self.transport.get_endpoint(self.endpoint).get_partial_frame_time(owner.key)
        {
            self.member.record_partial_message(time);
        }
        self.transport.handle_timeout(now);
        self.flush_output(now);
        if self.get_member_deadline().is_some_and(|deadline| deadline <= now) {
            self.member.set_sending_peers(self.transport.get_endpoint(self.endpoint).iter_sending_keys(now));
            self.member.handle_timeout(now);
            self.flush_output(now);
        }
        if let Some(takeover) = &mut self.listener_takeover
            && takeover.try_listen(
                now,
                self.member.role() == Role::Prefilling,
                &mut self.transport,
                self.endpoint,
            )
        {
            self.listener_takeover = None;
        }
        let traffic_bytes = self.transport.get_traffic_bytes();
        self.scheduling.record_traffic(now, traffic_bytes);
        self.trim_heap_after_burst(now, traffic_bytes);
    }

    fn trim_heap_after_burst(&mut self, now: Timestamp, traffic_bytes: u64) {
        if traffic_bytes >= self.traffic_bytes + TRIM_TRAFFIC_BYTES.max(self.table_bytes / TRIM_TABLE_DIVISOR)
        {
            (self.traffic_bytes, self.trim_at) = (traffic_bytes, Some(now + TRIM_DELAY));
        } else if self.trim_at.take_if(|trim_at| *trim_at <= now).is_some()
            && let Err(error) = trim_heap(&self.memory_lock)
        {
            tracing::warn!(array_id = %self.array_id, slot = %self.slot, %error, "cannot unlock or relock the heap");
        }
    }

    fn handle_event(&mut self, now: Timestamp, event: EndpointEvent) {
        if let (&EndpointEvent::Connected(slot), Role::Voter) = (&event, self.member.role()) {
            // In an idle array, nothing else tells a member that it was replaced while it was cut off.
            let message = Message { segment: self.member.record().segment, body: Body::GetRecord };
            self.transport
                .get_endpoint_mut(self.endpoint)
                .send(now, &Transmit { destination: Destination::Address(slot), message });
        }
        match event {
            EndpointEvent::Message { from, message } => {
                if matches!(from, Peer::Client(_)) {
                    self.scheduling.record_client_message(now);
                    if std::mem::take(&mut self.should_populate_table) {
                        self.table_range.populate_if_small();
                    }
                }
                if matches!(message.body, Body::Inquire { .. } | Body::Attach(_)) {
                    self.member.set_owner_connected(self.is_owner_connected());
                }
                if matches!(message.body, Body::Join { .. } | Body::RefillCheck { .. }) {
                    let members = self.member.record().iter_members();
                    let disconnected = members.filter(|(_, member)| {
                        !self.transport.get_endpoint(self.endpoint).has_session(member.key)
                    });
                    let slots = disconnected.map(|(slot, _)| slot).collect();
                    self.member.set_disconnected_slots(slots);
                }
                self.survey.observe_message(now, from, &message, self.member.record());
                let is_ready_successor = matches!(&message.body, Body::Prefill(request)
                    if request.slot == self.slot && request.stage >= PrefillStage::Ready);
                self.member.handle_message(now, from, message);
                if is_ready_successor {
                    let is_unreachable = (self.member.record().owner).is_some_and(|owner| {
                        self.transport.get_endpoint_mut(self.endpoint).is_unreachable_for_client(
                            now,
                            owner.key,
                            from.key(),
                        )
                    });
                    self.member.set_successor_unreachable(from.key(), is_unreachable);
                }
            }
            EndpointEvent::Connected(_) if now < self.timers_held_until => {
                let slots = (0..self.member.record().slots.len()).map(|index| Slot(index as u8));
                if slots.filter(|slot| self.transport.get_endpoint(self.endpoint).is_connected(*slot)).count()
                    >= self.read_quorum
                {
                    self.timers_held_until = Timestamp::ZERO;
                }
            }
            EndpointEvent::Connected(_) | EndpointEvent::Disconnected(_) => {}
            EndpointEvent::Refused { slot, refusal } => {
                tracing::warn!(array_id = %self.array_id, slot = %self.slot, peer_slot = %slot, %refusal, "a dial was refused");
            }
        }
    }

    fn flush_output(&mut self, now: Timestamp) {
        let (role, record) = (self.member.role(), self.member.record());
        if self.member.is_filling_written_table() && !std::mem::replace(&mut self.has_populated_table, true) {
            self.table_range.populate_in_background();
        }
        if self.logged_state != (role, record.segment) {
            self.logged_state = (role, record.segment);
            // Before the output, so that a retired release receives none of it.
            self.transport.get_endpoint_mut(self.endpoint).raise_min_release(now, record.min_release);
            if record.format >= RecordFormat::V6 {
                self.transport.get_endpoint_mut(self.endpoint).raise_min_member_version(now, 6);
            }
            let (segment, epoch) = (record.segment.0, record.get_epoch());
            tracing::info!(array_id = %self.array_id, slot = %self.slot, ?role, segment, epoch, "role or segment changed");
        }
        while let Some(transmit) = self.member.poll_transmit() {
            if !(matches!(transmit.message.body, Body::Blank) && self.may_have_incumbent()) {
                self.transport.get_endpoint_mut(self.endpoint).send(now, &transmit);
            }
        }
        self.transport.flush(now);
    }

    pub(crate) fn set_address(&mut self, slot: Slot, address: Address) -> Result<(), RequestError> {
        let slot_count = self.member.record().slots.len();
        self.transport
            .get_endpoint_mut(self.endpoint)
            .set_address(slot, address)
            .then_some(())
            .ok_or(RequestError::SlotOutOfRange { slot, slot_count })
    }

    pub(crate) fn raise_min_release(
        &mut self,
        now: Timestamp,
        order: &MinReleaseOrder,
    ) -> Result<(), RequestError> {
        if !order.is_signed_by(&self.release_key) {
            return Err(RequestError::UnsignedOrder { min_release: order.min_release });
        }
        self.member.request_min_release(now, order.min_release);
        Ok(())
    }

    pub(crate) fn set_domain(&mut self, now: Timestamp, domain: Option<DomainId>) {
        if let Some(domain) = domain {
            self.member.set_domain(now, domain);
        }
    }

    pub(crate) fn request_leave(&mut self, now: Timestamp, margin: u8, companions: SlotSet) {
        self.member.request_leave(now, margin, companions);
    }

    pub(crate) fn request_handover(&mut self, now: Timestamp, margin: u8) {
        self.member.request_handover(now, margin);
    }

    pub(crate) fn set_dead_members(
        &mut self,
        now: Timestamp,
        keys: Vec<NodeKey>,
        exited_keys: Vec<NodeKey>,
        prefill: PrefillKind,
    ) {
        // A restarted daemon no longer knows that the listed member is dead, so the enclave keeps that key.
        let incumbent_key = self.member.record().slots[self.slot.index()].member.map(|member| member.key);
        for (known_keys, new_keys) in
            [(&mut self.dead_members, keys), (&mut self.exited_members, exited_keys)]
        {
            known_keys.retain(|key| Some(*key) == incumbent_key && !new_keys.contains(key));
            known_keys.extend(new_keys);
        }
        self.member.set_exited_members(self.exited_members.clone());
        self.member.set_dead_members(now, self.dead_members.clone(), prefill);
    }

    pub(crate) fn request_recovery(
        &mut self,
        now: Timestamp,
        order: &RecoverOrder,
    ) -> Result<(), RequestError> {
        self.member.request_recovery(now, order).map_err(RequestError::InvalidRecoverOrder)
    }

    pub(crate) fn limit_refill(&mut self, now: Timestamp, range_count: u32) {
        self.member.limit_refill(now, range_count);
        self.flush_output(now);
    }

    fn is_owner_connected(&self) -> bool {
        self.member
            .record()
            .owner
            .is_some_and(|owner| self.transport.get_endpoint(self.endpoint).has_session(owner.key))
    }

    pub(crate) fn survey_peers(&mut self, now: Timestamp, slots: SlotSet) {
        self.survey.send_probes(
            now,
            slots,
            self.member.record(),
            &mut self.transport.get_endpoint_mut(self.endpoint),
        );
    }

    fn may_have_incumbent(&self) -> bool {
        let occupancy = self.member.record().slots[self.slot.index()];
        let is_covered =
            self.incumbent_join_segment.is_some_and(|segment| occupancy.join_segment.0 <= segment);
        let role = self.member.role();
        self.member.may_have_live_incumbent()
            && (role == Role::Prefilling || (role == Role::Blank && is_covered))
    }

    pub(crate) fn get_status(&self, now: Timestamp, wakeup_count: u64) -> EnclaveStatus {
        EnclaveStatus {
            key: self.identity.key,
            release: self.identity.release,
            array_id: self.array_id,
            slot: self.slot,
            clock: now,
            member: self.member.get_status(),
            transport: self.transport.get_endpoint(self.endpoint).get_status(),
            is_owner_connected: self.is_owner_connected(),
            has_owner_timed_out: (self.member.record().owner)
                .is_some_and(|owner| self.transport.get_endpoint(self.endpoint).has_timed_out(owner.key)),
            table_bytes: self.table_bytes,
            memory_lock: self.memory_lock.clone(),
            wakeup_count,
            peers: self.survey.get_view(
                now,
                self.member.record(),
                &self.transport.get_endpoint(self.endpoint),
            ),
            may_have_incumbent: self.may_have_incumbent(),
            supports_standbys: true,
            has_tag_check: true,
            is_port_blocked: self.listener_takeover.is_some(),
            can_test_successor: (self.member.record().owner)
                .is_some_and(|owner| self.transport.get_endpoint(self.endpoint).has_session(owner.key)),
            has_unreachable_successor: self.member.has_unreachable_successor(),
        }
    }
}
