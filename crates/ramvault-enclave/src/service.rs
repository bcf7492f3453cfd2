//! An assigned enclave: a `Member` connected to an `Endpoint`.

use std::sync::Arc;
use std::time::Duration;

use mio::Registry;
use ramvault_channel::{BootKey, EvidenceVerifier, LocalNode, MinReleaseOrder, generate_random_bytes};
use ramvault_protocol::{
    ArrayId, DomainId, Identity, JoinPolicy, MemberSetup, MemoryPlan, NodeKey, Peer, PrefillKind,
    RecoverOrder, Role, Segment, Service as MemberService, Sessions, Slot, SlotSet, Timestamp,
};
use ramvault_transport::{Address, Endpoint, EndpointEvent, EndpointSetup, Listener};

use crate::control::{Assignment, EnclaveStatus, MAX_POLLING_TIME, MemoryLock, RequestError};
use crate::listener_takeover::ListenerTakeover;
use crate::memory::{TableRange, lock_memory, map_table, trim_heap};
use crate::scheduling::Scheduling;

/// The heap is trimmed once the next `TRIM_TRAFFIC_BYTES` have taken this long. It cannot wait for
/// silence, because the scrub never stops. The delay exceeds the transport's buffer release delay.
const TRIM_DELAY: Duration = Duration::from_secs(3);
const TRIM_TRAFFIC_BYTES: u64 = 256 << 10;
/// This fraction of the table replaces `TRIM_TRAFFIC_BYTES` if it is more. The default scrub moves 1/160 in `TRIM_DELAY`.
const TRIM_TABLE_DIVISOR: u64 = 64;

/// The part of an assignment that can be refused. Building it leaves the enclave unchanged.
pub(crate) struct PreparedMember {
    member: MemberService,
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
        let policy = JoinPolicy {
            incumbent: (assignment.incumbent_join_segment)
                .map(|segment| (Segment(segment), assignment.incumbent_margin)),
            prefill: assignment.prefill,
            dead_members: assignment.dead_members.clone(),
            exited_members: assignment.exited_members.clone(),
            refill_limit: assignment.refill_limit,
        };
        let member =
            MemberService::new(setup, policy, now).map_err(|error| create_error(error.to_string()))?;
        Ok(Self { member, identity, table_range, plan })
    }
}

pub(crate) struct Service {
    member: MemberService,
    pub(crate) endpoint: Endpoint,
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
    trim_at: Option<Timestamp>,
    /// The bytes sent and received when `trim_at` was last set.
    traffic_bytes: u64,
    logged_state: (Role, Segment),
    listener_takeover: Option<ListenerTakeover>,
}

impl Service {
    pub(crate) fn start(
        PreparedMember { member, identity, table_range, plan }: PreparedMember,
        Assignment { genesis, slot, evidence, addresses, polling_time, incumbent_address, .. }: Assignment,
        boot_key: BootKey,
        listener: Listener,
        registry: Arc<Registry>,
        now: Timestamp,
    ) -> std::io::Result<Self> {
        let advertised_address = addresses.get(slot.index()).cloned().flatten();
        let advertised_address = advertised_address.unwrap_or_else(|| listener.get_address().clone());
        let (array_id, role) = (genesis.compute_id(), member.get_member().role());
        let table_bytes = plan.table_bytes;
        tracing::info!(%array_id, %slot, ?role, release = identity.release, table_bytes, %advertised_address, "assigned");
        let mut endpoint = Endpoint::new(EndpointSetup {
            node: Arc::new(LocalNode::member(
                boot_key,
                slot,
                evidence.ok_or(std::io::ErrorKind::InvalidInput)?,
            )),
            genesis: &genesis,
            addresses,
            listener: Some((listener, advertised_address)),
            registry,
            endpoint_index: 0,
        })?;
        let memory_lock = lock_memory(plan.get_resting_bytes(), plan.spare_bytes);
        if memory_lock != MemoryLock::Locked {
            tracing::warn!(%array_id, %slot, "{memory_lock}");
        }
        Ok(Self {
            logged_state: (role, member.get_member().record().segment),
            member,
            listener_takeover: incumbent_address.map(|address| ListenerTakeover::new(address, &mut endpoint)),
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
            trim_at: None,
            traffic_bytes: 0,
        })
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        let takeover_time = self.listener_takeover.as_ref().and_then(|takeover| takeover.retry_time);
        [self.member.poll_timeout(), self.endpoint.poll_timeout(), self.trim_at, takeover_time]
            .into_iter()
            .flatten()
            .min()
    }

    pub(crate) fn is_retired(&self) -> bool {
        self.member.get_member().role() == Role::Retired
    }

    /// Returns whether no record has listed the member yet.
    pub(crate) fn may_join(&self) -> bool {
        self.member.may_join()
    }

    /// Closes the sockets of a retired member, so that its successor can take the port, and then wipes it.
    pub(crate) fn shut_down(self) {
        let Self { mut member, endpoint, array_id, slot, .. } = self;
        tracing::info!(%array_id, %slot, "exiting: the member was replaced");
        drop(endpoint);
        member.get_member_mut().wipe();
    }

    /// Handles one batch of input, and sends its answers before any timer's work can delay them.
    // Its frame must be below that of the caller, which wipes it.
    #[inline(never)]
    pub(crate) fn run_iteration(&mut self, now: Timestamp) {
        while let Some(event) = self.endpoint.poll_event(now) {
            self.handle_event(now, event);
        }
        self.endpoint.handle_timeout(now);
        self.flush_output(now);
        if self.member.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.member.handle_timeout(now, &EndpointSessions(&mut self.endpoint));
            self.flush_output(now);
        }
        if let Some(takeover) = &mut self.listener_takeover
            && takeover.try_listen(
                now,
                self.member.get_member().role() == Role::Prefilling,
                &mut self.endpoint,
            )
        {
            self.listener_takeover = None;
        }
        let counters = self.endpoint.get_counters();
        let traffic_bytes = counters.sent_bytes + counters.received_bytes;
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
        match event {
            EndpointEvent::Message { from, message } => {
                if matches!(from, Peer::Client(_)) {
                    self.scheduling.record_client_message(now);
                    if std::mem::take(&mut self.should_populate_table) {
                        self.table_range.populate_if_small();
                    }
                }
                self.member.handle_message(now, from, message, &mut EndpointSessions(&mut self.endpoint));
            }
            EndpointEvent::Connected(slot) => {
                self.member.handle_connection(now, slot, &EndpointSessions(&mut self.endpoint))
            }
            EndpointEvent::Disconnected(_) => {}
            EndpointEvent::Refused { slot, refusal } => {
                tracing::warn!(array_id = %self.array_id, slot = %self.slot, peer_slot = %slot, %refusal, "a dial was refused");
            }
        }
    }

    fn flush_output(&mut self, now: Timestamp) {
        let (role, record) = (self.member.get_member().role(), self.member.get_member().record());
        if self.member.get_member().is_filling_written_table()
            && !std::mem::replace(&mut self.has_populated_table, true)
        {
            self.table_range.populate_in_background();
        }
        if self.logged_state != (role, record.segment) {
            self.logged_state = (role, record.segment);
            // Before the output, so that a retired release receives none of it.
            let admission = self.member.get_admission();
            self.endpoint.raise_min_release(now, admission.min_release);
            self.endpoint.raise_min_member_version(now, admission.min_member_version);
            let (segment, epoch) = (record.segment.0, record.get_epoch());
            tracing::info!(array_id = %self.array_id, slot = %self.slot, ?role, segment, epoch, "role or segment changed");
        }
        while let Some(transmit) = self.member.poll_transmit() {
            self.endpoint.send(now, &transmit);
        }
        self.endpoint.flush(now);
    }

    pub(crate) fn set_address(&mut self, slot: Slot, address: Address) -> Result<(), RequestError> {
        let slot_count = self.member.get_member().record().slots.len();
        self.endpoint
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
        self.member.get_member_mut().request_min_release(now, order.min_release);
        Ok(())
    }

    pub(crate) fn set_domain(&mut self, now: Timestamp, domain: Option<DomainId>) {
        if let Some(domain) = domain {
            self.member.get_member_mut().set_domain(now, domain);
        }
    }

    pub(crate) fn request_leave(&mut self, now: Timestamp, margin: u8, companions: SlotSet) {
        self.member.get_member_mut().request_leave(now, margin, companions);
    }

    pub(crate) fn request_handover(&mut self, now: Timestamp, margin: u8) {
        self.member.get_member_mut().request_handover(now, margin);
    }

    pub(crate) fn set_dead_members(
        &mut self,
        now: Timestamp,
        keys: Vec<NodeKey>,
        exited_keys: Vec<NodeKey>,
        prefill: PrefillKind,
    ) {
        self.member.set_exited_members(exited_keys);
        self.member.set_dead_members(now, keys, prefill);
    }

    pub(crate) fn request_recovery(
        &mut self,
        now: Timestamp,
        order: &RecoverOrder,
    ) -> Result<(), RequestError> {
        self.member.get_member_mut().request_recovery(now, order).map_err(RequestError::InvalidRecoverOrder)
    }

    pub(crate) fn limit_refill(&mut self, now: Timestamp, range_count: u32) {
        self.member.get_member_mut().limit_refill(now, range_count);
        self.flush_output(now);
    }

    fn is_owner_connected(&self) -> bool {
        self.member.get_member().record().owner.is_some_and(|owner| self.endpoint.has_session(owner.key))
    }

    pub(crate) fn survey_peers(&mut self, now: Timestamp, slots: SlotSet) {
        self.member.survey_peers(slots);
        self.flush_output(now);
    }

    pub(crate) fn get_status(&mut self, now: Timestamp, wakeup_count: u64) -> EnclaveStatus {
        EnclaveStatus {
            key: self.identity.key,
            release: self.identity.release,
            array_id: self.array_id,
            slot: self.slot,
            clock: now,
            member: self.member.get_member().get_status(),
            transport: self.endpoint.get_status(),
            is_owner_connected: self.is_owner_connected(),
            has_owner_timed_out: (self.member.get_member().record().owner)
                .is_some_and(|owner| self.endpoint.has_timed_out(owner.key)),
            table_bytes: self.table_bytes,
            memory_lock: self.memory_lock.clone(),
            wakeup_count,
            peers: self.member.get_peer_view(now, &EndpointSessions(&mut self.endpoint)),
            may_have_incumbent: self.member.may_have_incumbent(),
            supports_standbys: true,
            has_tag_check: true,
            is_port_blocked: self.listener_takeover.is_some(),
            can_test_successor: (self.member.get_member().record().owner)
                .is_some_and(|owner| self.endpoint.has_session(owner.key)),
            has_unreachable_successor: self.member.get_member().has_unreachable_successor(),
        }
    }
}

struct EndpointSessions<'a>(&'a mut Endpoint);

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
