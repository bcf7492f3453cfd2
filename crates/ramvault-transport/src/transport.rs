//! The listeners, sessions and endpoints of one thread.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use mio::Registry;
use mio::event::Event;
use ramvault_channel::{ArrayPolicy, BootKey, Evidence, LocalNode, VersionRange};
use ramvault_protocol::{ArrayId, Destination, Genesis, PendingMessage, Slot, Timestamp};
use socket2::Socket;

use crate::endpoint::{Endpoint, EndpointState, SharedState};
use crate::links::{Admission, Links};
use crate::record::MemberClaim;
use crate::{Address, EndpointEvent, EndpointId, EndpointMut, EndpointRef, Listener, SendJob};

/// The most transports that can share an enclave's key.
pub const MAX_LANE_COUNT: u8 = 16;

/// Returns which of an enclave's `lane_count` transports serves an array.
pub fn get_lane(array_id: ArrayId, lane_count: u8) -> u8 {
    array_id.0[0] % lane_count
}

/// The inputs of [`Transport::add_endpoint`].
pub struct EndpointSetup<'a> {
    pub genesis: &'a Genesis,
    /// Untrusted hints, by slot. Missing ones are learned from the members that answer.
    pub addresses: Vec<Option<Address>>,
    /// `None` in a client.
    pub member: Option<MemberEndpoint>,
}

/// The member that an endpoint serves.
pub struct MemberEndpoint {
    /// The enclave's sessions vouch for it.
    pub key: BootKey,
    pub slot: Slot,
    /// Where others reach the enclave.
    pub advertised_address: Address,
    /// Covers `key`. Without it, the member has no sessions with peers of protocol version 5.
    pub evidence: Option<Evidence>,
}

/// Carries the messages of many arrays, over one session per peer. Each iteration of the caller's loop does this:
///
/// 1. Poll until [`poll_timeout`](Self::poll_timeout), and pass each event to
///    [`handle_event`](Self::handle_event).
/// 2. Call [`poll_event`](Self::poll_event) until it returns `None`.
/// 3. Call [`handle_timeout`](Self::handle_timeout).
/// 4. Send the state machines' output, then [`flush`](Self::flush).
///
/// An iteration reads a bounded amount. If input remains, `poll_timeout` is in the past.
/// A `Poll` serves one transport, which uses the tokens below 2^31.
pub struct Transport {
    /// `None` in a client.
    enclave_key: Option<Arc<BootKey>>,
    endpoints: Vec<Option<EndpointState>>,
    shared: SharedState,
    /// What `get_traffic_bytes` has counted in counters that were reset.
    earlier_traffic_bytes: u64,
}

impl Transport {
    /// Creates a client's transport. `registry` is that of the thread's `Poll`. Threads may share `node`.
    pub fn for_client(registry: Arc<Registry>, node: Arc<LocalNode>) -> Self {
        Self::new(Links::new(registry, Some(node)), None)
    }

    /// Creates an enclave's transport. It needs [`set_evidence`](Self::set_evidence).
    pub fn for_enclave(registry: Arc<Registry>, enclave_key: Arc<BootKey>) -> Self {
        Self::new(Links::new(registry, None), Some(enclave_key))
    }

    fn new(links: Links, enclave_key: Option<Arc<BootKey>>) -> Self {
        let shared = SharedState { links, events: VecDeque::new(), deadline: Timestamp::MAX };
        Self { enclave_key, endpoints: Vec::new(), shared, earlier_traffic_bytes: 0 }
    }

    /// Sets or renews the evidence of the enclave's key, which later handshakes present. Sessions stay.
    ///
    /// # Panics
    /// In a client.
    pub fn set_evidence(&mut self, evidence: Evidence) {
        let (key, links) =
            (self.enclave_key.clone().expect("the transport is an enclave's"), &mut self.shared.links);
        links.node = Some(Arc::new(LocalNode::enclave(key, evidence).with_versions(links.versions)));
    }

    /// Makes an enclave offer the protocol versions of another release, for tests. Call it first.
    pub fn set_versions(&mut self, versions: VersionRange) {
        self.shared.links.versions = versions;
    }

    /// Says that `lane_count` transports share this enclave's key and listeners, and divide the arrays by
    /// [`get_lane`]. Peers then keep a session with each. Call it before the first endpoint.
    ///
    /// # Panics
    /// Unless `lane_count` is a power of two up to [`MAX_LANE_COUNT`].
    pub fn set_lane_count(&mut self, lane_count: u8) {
        assert!(lane_count.is_power_of_two() && lane_count <= MAX_LANE_COUNT, "lane_count is {lane_count}");
        self.shared.links.lane_count = lane_count;
    }

    /// Accepts connections from `listener` for every endpoint.
    pub fn add_listener(&mut self, listener: Listener) -> io::Result<()> {
        self.shared.links.add_listener(listener)
    }

    /// Takes a socket that another thread has accepted, and has not read from.
    pub fn add_connection(&mut self, _now: Timestamp, socket: Socket) {
        self.shared.links.add_connection(socket);
    }

    /// Closes the listener that is bound to `address`, and returns whether there was one. Its sessions stay.
    pub fn remove_listener(&mut self, address: &Address) -> bool {
        self.shared.links.remove_listener(address)
    }

    /// Returns the bound addresses, oldest first.
    pub fn iter_listen_addresses(&self) -> impl Iterator<Item = &Address> {
        self.shared.links.iter_listen_addresses()
    }

    /// Adds an endpoint, which starts to dial in the next `handle_timeout`. An array has at most one.
    pub fn add_endpoint(&mut self, setup: EndpointSetup<'_>) -> io::Result<EndpointId> {
        let links = &mut self.shared.links;
        let (member, version_5_node) = match (setup.member, &self.enclave_key) {
            (None, None) => (None, links.node.clone()),
            (Some(MemberEndpoint { key, slot, advertised_address, evidence }), Some(_))
                if links.node.is_some() || evidence.is_some() =>
            {
                let claim = MemberClaim { key: key.get_public_key(), slot, advertised_address };
                let create_node =
                    |evidence| LocalNode::member(key, slot, evidence).with_versions(links.versions);
                (Some(claim), evidence.map(create_node).map(Arc::new))
            }
            _ => {
                return Err(io::Error::other(
                    "an enclave's endpoint needs evidence and a member, and a client's no member",
                ));
            }
        };
        let own_slot = member.as_ref().map(|member| member.slot);
        let id = links.add_admission(Admission {
            policy: ArrayPolicy::new(setup.genesis),
            member,
            version_5_node,
            counters: Default::default(),
            last_inbound_refusal: None,
        })?;
        self.endpoints.resize_with(self.endpoints.len().max(id.0 + 1), || None);
        self.endpoints[id.0] =
            Some(EndpointState::new(id, own_slot, setup.genesis.geometry.slot_count(), setup.addresses));
        self.shared.deadline = Timestamp::ZERO;
        Ok(id)
    }

    /// Closes the endpoint's channels, and wipes its key and its queued messages and events. Other endpoints keep
    /// their sessions.
    pub fn remove_endpoint(&mut self, now: Timestamp, id: EndpointId) {
        if self.shared.links.find_first_endpoint() == Some(id) {
            // It has reported these, so the next endpoint must not.
            self.earlier_traffic_bytes = self.get_traffic_bytes();
            self.shared.links.counters = Default::default();
        }
        self.shared.links.remove_admission(now, id);
        self.shared.events.retain(|(other, _)| *other != id);
        self.endpoints[id.0] = None;
    }

    /// # Panics
    /// If the endpoint was removed.
    pub fn get_endpoint(&self, id: EndpointId) -> EndpointRef<'_> {
        Endpoint { state: self.endpoints[id.0].as_ref().expect("the endpoint exists"), shared: &self.shared }
    }

    /// # Panics
    /// If the endpoint was removed.
    pub fn get_endpoint_mut(&mut self, id: EndpointId) -> EndpointMut<'_> {
        Endpoint {
            state: self.endpoints[id.0].as_mut().expect("the endpoint exists"),
            shared: &mut self.shared,
        }
    }

    /// Returns the bytes sent and received since creation.
    pub fn get_traffic_bytes(&self) -> u64 {
        let counters = &self.shared.links.counters;
        self.earlier_traffic_bytes + counters.sent_bytes + counters.received_bytes
    }

    /// Returns whether another thread is verifying a peer's evidence. An event follows.
    pub fn is_verifying(&self) -> bool {
        self.shared.links.is_verifying()
    }

    /// Records a readiness event. It does no I/O.
    pub fn handle_event(&mut self, event: &Event) {
        self.shared.links.handle_event(event);
    }

    /// Returns the next event of this iteration, reading from sockets as needed. Clients are read first.
    pub fn poll_event(&mut self, now: Timestamp) -> Option<(EndpointId, EndpointEvent)> {
        loop {
            if let Some(event) = self.shared.events.pop_front() {
                return Some(event);
            }
            match self.shared.links.events.pop_front() {
                Some((id, event)) => {
                    if let Some(message) = self.get_endpoint_mut(id).handle_channel_event(now, event) {
                        return Some((id, message));
                    }
                }
                None if self.shared.links.read_next_link(now) => {}
                None => {
                    // The unused bytes of an event are copies from the stack, and can be part of another member's
                    // shard. An enclave's allocator wipes a queue that is freed.
                    if self.enclave_key.is_some() {
                        self.shared.events.shrink_to_fit();
                        self.shared.links.events.shrink_to_fit();
                    }
                    return None;
                }
            }
        }
    }

    /// Returns when the next iteration is due.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let deadline = if self.shared.events.is_empty() { self.shared.deadline } else { Timestamp::ZERO };
        Some(deadline.min(self.shared.links.get_deadline())).filter(|deadline| *deadline != Timestamp::MAX)
    }

    /// Accepts, dials, retransmits handshakes and probes silent sessions. It returns at once if nothing is due.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.shared.links.handle_timeout(now);
        self.apply_channel_events(now);
        if now < self.shared.deadline {
            return;
        }
        self.shared.deadline = Timestamp::MAX;
        for state in self.endpoints.iter_mut().flatten() {
            if state.deadline <= now {
                Endpoint { state: &mut *state, shared: &mut self.shared }.handle_timeout(now);
            }
            self.shared.deadline = self.shared.deadline.min(state.deadline);
        }
    }

    /// Lets the endpoints act now, so that their hints share a frame with the records that open their channels.
    fn apply_channel_events(&mut self, now: Timestamp) {
        while let Some((id, event)) = self.shared.links.events.pop_front() {
            let message = self.get_endpoint_mut(id).handle_channel_event(now, event);
            self.shared.events.extend(message.map(|message| (id, message)));
        }
    }

    /// Seals what is queued for all endpoints, with one system call for each session that has any. A long queue
    /// takes several iterations.
    pub fn flush(&mut self, now: Timestamp) {
        self.shared.links.flush(now);
    }

    /// Like `send`, but leaves the work to a job from [`take_send_job`](Self::take_send_job).
    pub fn defer_send(
        &mut self,
        now: Timestamp,
        id: EndpointId,
        destination: Destination,
        message: PendingMessage,
    ) {
        self.get_endpoint_mut(id).defer_send(now, destination, message);
    }

    /// Returns a job for the session that has had deferred messages, and no unfinished job, for the longest time.
    pub fn take_send_job(&mut self) -> Option<SendJob> {
        self.shared.links.take_send_job()
    }

    /// Takes back a job. Its session may have closed since.
    pub fn finish_send_job(&mut self, now: Timestamp, job: SendJob) {
        self.shared.links.finish_send_job(now, job);
    }
}
