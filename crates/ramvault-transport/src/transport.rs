//! The listeners and endpoints of one thread.

use std::io::{self, ErrorKind};
use std::ops::{Deref, DerefMut};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use ramvault_channel::{BootKey, Evidence, LENGTH_BYTES, LocalNode, Preamble, VersionRange};
use ramvault_protocol::{ArrayId, Genesis, Slot, Timestamp, Transmit};
use socket2::Socket;

use crate::endpoint::ArraySetup;
use crate::{Address, Endpoint, EndpointEvent, Listener, SendJob};

const ACCEPT_TOKEN: Token = Token(1 << 47);
const MAX_UNROUTED_SOCKETS: usize = 1024;
const ROUTING_TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Names an endpoint of a [`Transport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EndpointId(usize);

impl EndpointId {
    /// Returns a small number, which a later endpoint may reuse.
    pub fn index(self) -> usize {
        self.0
    }
}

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
    pub key: BootKey,
    pub slot: Slot,
    /// Where others reach the enclave.
    pub advertised_address: Address,
    /// Covers `key`, for peers of protocol version 5.
    pub evidence: Option<Evidence>,
}

/// The queries of one endpoint.
pub struct EndpointRef<'a>(&'a Endpoint);
/// The queries and commands of one endpoint.
pub struct EndpointMut<'a>(&'a mut Endpoint);

impl Deref for EndpointRef<'_> {
    type Target = Endpoint;

    fn deref(&self) -> &Endpoint {
        self.0
    }
}

impl Deref for EndpointMut<'_> {
    type Target = Endpoint;

    fn deref(&self) -> &Endpoint {
        self.0
    }
}

impl DerefMut for EndpointMut<'_> {
    fn deref_mut(&mut self) -> &mut Endpoint {
        self.0
    }
}

/// Carries the messages of many arrays. Each iteration of the caller's loop does this:
///
/// 1. Poll until [`poll_timeout`](Self::poll_timeout), and pass each event to
///    [`handle_event`](Self::handle_event).
/// 2. Call [`poll_event`](Self::poll_event) until it returns `None`.
/// 3. Call [`handle_timeout`](Self::handle_timeout).
/// 4. Send the state machines' output, then [`flush`](Self::flush).
///
/// An iteration reads a bounded amount. If input remains, `poll_timeout` is in the past.
pub struct Transport {
    registry: Arc<Registry>,
    client_node: Option<Arc<LocalNode>>,
    versions: VersionRange,
    listeners: Vec<Listener>,
    endpoints: Vec<Option<(ArrayId, Endpoint)>>,
    /// Accepted sockets whose preamble has not arrived, with their deadlines.
    unrouted_sockets: Vec<(Timestamp, Socket)>,
    accept_at: Timestamp,
    next_polled_index: usize,
    next_job_link: usize,
    removed_traffic_bytes: u64,
}

impl Transport {
    /// Creates a client's transport. `registry` is that of the thread's `Poll`.
    pub fn for_client(registry: Arc<Registry>, node: Arc<LocalNode>) -> Self {
        Self::new(registry, Some(node))
    }

    /// Creates an enclave's transport.
    pub fn for_enclave(registry: Arc<Registry>, _enclave_key: Arc<BootKey>) -> Self {
        Self::new(registry, None)
    }

    fn new(registry: Arc<Registry>, client_node: Option<Arc<LocalNode>>) -> Self {
        Self {
            registry,
            client_node,
            versions: VersionRange::SUPPORTED,
            listeners: Vec::new(),
            endpoints: Vec::new(),
            unrouted_sockets: Vec::new(),
            accept_at: Timestamp::MAX,
            next_polled_index: 0,
            next_job_link: 0,
            removed_traffic_bytes: 0,
        }
    }

    /// Sets the evidence of the enclave's key. Sessions between members do not use it.
    pub fn set_evidence(&mut self, _evidence: Evidence) {}

    /// Makes later members offer the protocol versions of another release, for tests.
    pub fn set_versions(&mut self, versions: VersionRange) {
        self.versions = versions;
    }

    /// Accepts connections from `listener` for every endpoint.
    pub fn add_listener(&mut self, listener: Listener) -> io::Result<()> {
        self.registry.register(&mut SourceFd(&listener.as_raw_fd()), ACCEPT_TOKEN, Interest::READABLE)?;
        self.listeners.push(listener);
        Ok(())
    }

    /// Takes a socket that another thread has accepted, and has not read from.
    pub fn add_connection(&mut self, now: Timestamp, socket: Socket) {
        let source = &mut SourceFd(&socket.as_raw_fd());
        if self.unrouted_sockets.len() < MAX_UNROUTED_SOCKETS
            && self.registry.register(source, ACCEPT_TOKEN, Interest::READABLE).is_ok()
        {
            self.unrouted_sockets.push((now + ROUTING_TIMEOUT, socket));
        }
    }

    /// Says how many transports share this enclave's key and listeners. Sessions between members do not depend on it.
    pub fn set_lane_count(&mut self, _lane_count: u8) {}

    /// Closes the listener that is bound to `address`, and returns whether there was one. Its sessions stay.
    pub fn remove_listener(&mut self, address: &Address) -> bool {
        self.listeners.extract_if(.., |listener| listener.get_address() == address).count() > 0
    }

    /// Returns the bound addresses, oldest first.
    pub fn iter_listen_addresses(&self) -> impl Iterator<Item = &Address> {
        self.listeners.iter().map(Listener::get_address)
    }

    /// Adds an endpoint, which starts to dial in the next `handle_timeout`.
    pub fn add_endpoint(&mut self, setup: EndpointSetup<'_>) -> io::Result<EndpointId> {
        let array_id = setup.genesis.compute_id();
        if self.endpoints.iter().flatten().any(|(other, _)| *other == array_id) {
            return Err(io::Error::new(
                ErrorKind::AlreadyExists,
                format!("array {array_id} has an endpoint"),
            ));
        }
        let (node, advertised_address) = match (setup.member, &self.client_node) {
            (None, Some(node)) => (Arc::clone(node), None),
            (Some(MemberEndpoint { key, slot, advertised_address, evidence: Some(evidence) }), None) => (
                Arc::new(LocalNode::member(key, slot, evidence).with_versions(self.versions)),
                Some(advertised_address),
            ),
            _ => return Err(io::Error::other("an enclave's endpoint needs a member with evidence")),
        };
        let index = self.endpoints.iter().position(Option::is_none).unwrap_or(self.endpoints.len());
        self.endpoints.resize_with(self.endpoints.len().max(index + 1), || None);
        let endpoint = Endpoint::new(ArraySetup {
            node,
            genesis: setup.genesis,
            addresses: setup.addresses,
            advertised_address,
            registry: Arc::clone(&self.registry),
            endpoint_index: index,
        });
        self.endpoints[index] = Some((array_id, endpoint));
        self.accept_at = Timestamp::ZERO;
        Ok(EndpointId(index))
    }

    /// Closes the endpoint's sessions, and drops its queued messages and events.
    pub fn remove_endpoint(&mut self, _now: Timestamp, id: EndpointId) {
        let counters = self.get_endpoint(id).get_counters();
        self.removed_traffic_bytes += counters.sent_bytes + counters.received_bytes;
        self.endpoints[id.0] = None;
    }

    /// # Panics
    /// If the endpoint was removed.
    pub fn get_endpoint(&self, id: EndpointId) -> EndpointRef<'_> {
        EndpointRef(&self.endpoints[id.0].as_ref().expect("the endpoint exists").1)
    }

    /// # Panics
    /// If the endpoint was removed.
    pub fn get_endpoint_mut(&mut self, id: EndpointId) -> EndpointMut<'_> {
        EndpointMut(&mut self.endpoints[id.0].as_mut().expect("the endpoint exists").1)
    }

    /// Returns the bytes sent and received since creation.
    pub fn get_traffic_bytes(&self) -> u64 {
        let counters = self.endpoints.iter().flatten().map(|(_, endpoint)| endpoint.get_counters());
        counters.fold(self.removed_traffic_bytes, |sum, next| sum + next.sent_bytes + next.received_bytes)
    }

    /// Records a readiness event. It does no I/O.
    pub fn handle_event(&mut self, event: &Event) {
        match self.endpoints.get_mut(Endpoint::get_endpoint_index(event.token())) {
            Some(Some((_, endpoint))) => endpoint.handle_event(event),
            _ => self.accept_at = Timestamp::ZERO,
        }
    }

    /// Returns the next event of this iteration, reading from sockets as needed.
    pub fn poll_event(&mut self, now: Timestamp) -> Option<(EndpointId, EndpointEvent)> {
        while let Some(entry) = self.endpoints.get_mut(self.next_polled_index) {
            if let Some(event) = entry.as_mut().and_then(|(_, endpoint)| endpoint.poll_event(now)) {
                return Some((EndpointId(self.next_polled_index), event));
            }
            self.next_polled_index += 1;
        }
        self.next_polled_index = 0;
        None
    }

    /// Returns when the next iteration is due.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let deadlines = self.endpoints.iter().flatten().filter_map(|(_, endpoint)| endpoint.poll_timeout());
        Some(deadlines.fold(self.accept_at, Timestamp::min)).filter(|deadline| *deadline != Timestamp::MAX)
    }

    /// Accepts, dials, retransmits handshakes and probes silent links.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        if self.accept_at <= now {
            self.accept_sockets(now);
        }
        self.endpoints.iter_mut().flatten().for_each(|(_, endpoint)| endpoint.handle_timeout(now));
    }

    /// Writes the queued frames of all endpoints.
    pub fn flush(&mut self, now: Timestamp) {
        self.endpoints.iter_mut().flatten().for_each(|(_, endpoint)| endpoint.flush(now));
    }

    /// Like `send`, but leaves the work to a job from [`take_send_job`](Self::take_send_job).
    pub fn defer_send(&mut self, now: Timestamp, id: EndpointId, transmit: Transmit) {
        self.get_endpoint_mut(id).defer_send(now, transmit);
    }

    /// Returns a job for a session that has deferred messages and no unfinished job.
    pub fn take_send_job(&mut self) -> Option<SendJob> {
        let mut endpoints = self.endpoints.iter_mut().flatten();
        let job = endpoints.find_map(|(_, endpoint)| endpoint.take_send_job(self.next_job_link))?;
        self.next_job_link = job.get_link_index() + 1;
        Some(job)
    }

    /// Takes back a job. Its session may have closed since.
    pub fn finish_send_job(&mut self, now: Timestamp, job: SendJob) {
        if let Some((_, endpoint)) = &mut self.endpoints[job.endpoint_index] {
            endpoint.finish_send_job(now, job);
        }
    }

    fn accept_sockets(&mut self, now: Timestamp) {
        self.accept_at = Timestamp::MAX;
        let Some(first_index) = self.endpoints.iter().position(Option::is_some) else { return };
        for index in 0..self.listeners.len() {
            loop {
                match self.listeners[index].accept_socket().map_err(|error| error.kind()) {
                    Ok(socket) => self.add_connection(now, socket),
                    Err(ErrorKind::ConnectionAborted) => {}
                    Err(ErrorKind::WouldBlock) => break,
                    Err(_) => break self.accept_at = now + ACCEPT_RETRY_DELAY,
                }
            }
        }
        for (deadline, socket) in std::mem::take(&mut self.unrouted_sockets) {
            let mut bytes = [0; 64];
            let result = rustix::net::recv(&socket, &mut bytes[..], rustix::net::RecvFlags::PEEK);
            let has_choice = self.endpoints.iter().flatten().nth(1).is_some();
            if result == Err(rustix::io::Errno::AGAIN) && now < deadline && has_choice {
                self.accept_at = self.accept_at.min(deadline);
                self.unrouted_sockets.push((deadline, socket));
                continue;
            }
            let _ = self.registry.deregister(&mut SourceFd(&socket.as_raw_fd()));
            let array_id = Preamble::decode(&bytes[LENGTH_BYTES..]).map(|preamble| preamble.array_id);
            // The first endpoint refuses what names no other.
            let index = self
                .endpoints
                .iter()
                .position(|entry| entry.as_ref().is_some_and(|(other, _)| Some(*other) == array_id));
            self.get_endpoint_mut(EndpointId(index.unwrap_or(first_index))).accept_socket(now, socket);
        }
    }
}
