//! All connections of one node to one array.

mod io;
mod offload;
mod reachability;
mod routing;

use std::collections::VecDeque;
use std::sync::Arc;

use mio::event::Event;
use mio::{Registry, Token};
use ramvault_channel::{ArrayPolicy, LocalNode, Refusal};
use ramvault_protocol::{Genesis, Message, NodeKey, Peer, Release, Slot, Timestamp, Transmit};

use self::io::Link;
pub use self::offload::SendJob;
use self::routing::Route;
use crate::connection::Context;
use crate::dialer::{BackoffLimits, SlotDialer};
use crate::{Address, SlotStatus, TransportCounters, TransportStatus};

/// A token is the endpoint's index, followed by this many bits for the connection's.
const CONNECTION_TOKEN_BITS: u32 = 16;
const CONNECTION_INDEX_MASK: usize = (1 << CONNECTION_TOKEN_BITS) - 1;
/// The most that one read takes, which bounds how long one connection delays the others.
const SCRATCH_BYTES: usize = 128 * 1024;

pub(crate) struct ArraySetup<'a> {
    pub(crate) node: Arc<LocalNode>,
    pub(crate) genesis: &'a Genesis,
    pub(crate) addresses: Vec<Option<Address>>,
    /// `None` for a client.
    pub(crate) advertised_address: Option<Address>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) endpoint_index: usize,
}

/// An output of [`Transport::poll_event`](crate::Transport::poll_event).
#[derive(Debug)]
pub enum EndpointEvent {
    /// An authenticated message.
    Message { from: Peer, message: Message },
    /// The slot has a new session. Messages sent on an earlier one may be lost.
    Connected(Slot),
    /// The slot's last session has closed.
    Disconnected(Slot),
    /// A dial was refused, for another cause than the previous one. The host can forge this.
    Refused { slot: Slot, refusal: Refusal },
}

/// Dials every other slot of an array, accepts connections if it is a member, and carries messages
/// without any delivery guarantee.
pub struct Endpoint {
    context: Context,
    registry: Arc<Registry>,
    endpoint_index: usize,
    /// See `set_incumbent_address`.
    incumbent_address: Option<Address>,
    links: Vec<Option<Link>>,
    /// The established sessions, oldest first.
    routes: Vec<Route>,
    /// The clients whose last session ended in silence, oldest first.
    timed_out_clients: VecDeque<NodeKey>,
    dialers: Vec<SlotDialer>,
    backoff_limits: BackoffLimits,
    /// Readable links between a client and a member.
    foreground_reads: VecDeque<usize>,
    /// Readable links between members, and accepted links in their handshake.
    background_reads: VecDeque<usize>,
    /// The links that remain to be read in this iteration, once it has begun.
    iteration_reads: Option<usize>,
    is_background_iteration: bool,
    pending_writes: Vec<usize>,
    scratch: Box<[u8]>,
    /// No timer expires before this. It may be early, so that traffic does not have to update it.
    deadline: Timestamp,
    last_inbound_refusal: Option<Refusal>,
}

impl Endpoint {
    /// Creates an endpoint, which starts to dial in its first `handle_timeout`.
    pub(crate) fn new(setup: ArraySetup<'_>) -> Self {
        let mut dialers: Vec<_> =
            (0..setup.genesis.geometry.slot_count()).map(|_| SlotDialer::default()).collect();
        for (dialer, address) in dialers.iter_mut().zip(setup.addresses) {
            dialer.configured_address = address;
        }
        let advertised_address = setup.advertised_address;
        Self {
            backoff_limits: if advertised_address.is_some() {
                BackoffLimits::MEMBER
            } else {
                BackoffLimits::CLIENT
            },
            context: Context {
                node: setup.node,
                policy: ArrayPolicy::new(setup.genesis),
                advertised_address: advertised_address.map(String::from).unwrap_or_default(),
                counters: TransportCounters::default(),
                events: VecDeque::new(),
                peer_delay: Default::default(),
            },
            registry: setup.registry,
            endpoint_index: setup.endpoint_index,
            incumbent_address: None,
            links: Vec::new(),
            routes: Vec::new(),
            timed_out_clients: VecDeque::new(),
            dialers,
            foreground_reads: VecDeque::new(),
            background_reads: VecDeque::new(),
            iteration_reads: None,
            is_background_iteration: false,
            pending_writes: Vec::new(),
            scratch: vec![0; SCRATCH_BYTES].into(),
            deadline: Timestamp::ZERO,
            last_inbound_refusal: None,
        }
    }

    /// Sets the address at which others reach this member. Established sessions keep the previous one.
    pub fn set_advertised_address(&mut self, address: Address) {
        self.context.advertised_address = address.into();
    }

    /// Sets where to dial the other enclave of this member's own slot, if not at the address that it advertises.
    pub fn set_incumbent_address(&mut self, address: Option<Address>) {
        self.incumbent_address = address;
    }

    /// Returns the `endpoint_index` of the endpoint that registered `token`. Tokens near `usize::MAX`
    /// are free for the caller's own sources.
    pub(crate) fn get_endpoint_index(token: Token) -> usize {
        token.0 >> CONNECTION_TOKEN_BITS
    }

    fn get_token(&self, link_index: usize) -> Token {
        Token(self.endpoint_index << CONNECTION_TOKEN_BITS | link_index)
    }

    /// Records a readiness event of one of this endpoint's sockets. It does no I/O.
    pub(crate) fn handle_event(&mut self, event: &Event) {
        self.record_readiness(event.token().0 & CONNECTION_INDEX_MASK, event);
    }

    /// Returns the next event of this iteration, reading from sockets as needed.
    pub(crate) fn poll_event(&mut self, now: Timestamp) -> Option<EndpointEvent> {
        loop {
            if let Some(event) = self.context.events.pop_front() {
                return Some(event);
            }
            let index = self.pop_readable_link()?;
            self.read_link(now, index);
        }
    }

    /// Returns when the next iteration is due.
    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        let is_idle = self.context.events.is_empty()
            && self.foreground_reads.is_empty()
            && self.background_reads.is_empty()
            && self.pending_writes.is_empty();
        if is_idle {
            Some(self.deadline).filter(|deadline| *deadline != Timestamp::MAX)
        } else {
            Some(Timestamp::ZERO)
        }
    }

    /// Accepts, dials, retransmits handshakes and probes silent links. It returns at once if nothing is due.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp) {
        if now < self.deadline {
            return;
        }
        self.handle_link_timeouts(now);
        self.dial_due_slots(now);
        self.request_missing_hints(now);
        let link_deadlines = self.links.iter().flatten().map(|link| link.connection.get_deadline());
        let dial_times = (0..self.dialers.len()).filter_map(|slot| self.get_dial_time(Slot(slot as u8)));
        self.deadline = link_deadlines.chain(dial_times).min().unwrap_or(Timestamp::MAX);
    }

    /// Encrypts a message into its link's queue. Returns false if it was dropped, because the
    /// destination has no session or its queue is full.
    pub fn send(&mut self, now: Timestamp, transmit: &Transmit) -> bool {
        let Some(index) = self.find_link(now, transmit.destination) else {
            self.context.counters.unroutable_count += 1;
            return false;
        };
        let link = self.get_link(index);
        if link.is_lent || !link.deferred_messages.is_empty() {
            return self.defer_message(now, index, transmit.message.clone());
        }
        let result = link.connection.queue_message(now, &transmit.message);
        self.context.counters.record_send(result);
        self.schedule_write(index);
        result.is_some()
    }

    /// Writes queued frames, with one system call for each link that has any. A long queue takes several
    /// iterations.
    pub(crate) fn flush(&mut self, now: Timestamp) {
        let mut indexes = std::mem::take(&mut self.pending_writes);
        for index in indexes.drain(..) {
            self.write_link(now, index);
        }
        indexes.append(&mut self.pending_writes);
        self.pending_writes = indexes;
    }

    /// Replaces a slot's configured address, and dials it unless a session is at that address.
    /// Returns false if the array has no such slot.
    pub fn set_address(&mut self, slot: Slot, address: Address) -> bool {
        let Some(dialer) = self.dialers.get_mut(usize::from(slot.0)) else { return false };
        dialer.configured_address = Some(address.clone());
        if !self.has_session_at(slot, &address) {
            self.request_dial(slot, address);
        }
        true
    }

    /// Refuses members below `min_release` from now on, and closes their sessions.
    pub fn raise_min_release(&mut self, now: Timestamp, min_release: Release) {
        if min_release <= self.context.policy.get_min_release() {
            return;
        }
        self.context.policy.raise_min_release(min_release);
        self.close_routes(
            now,
            |route| matches!(route.remote.peer, Peer::Member(identity) if identity.release < min_release),
        );
    }

    /// Refuses members that lack protocol `version` from now on, and closes their sessions. Clients are unaffected.
    pub fn raise_min_member_version(&mut self, now: Timestamp, version: u16) {
        if self.context.policy.raise_min_member_version(version) {
            self.close_routes(now, |route| {
                matches!(route.remote.peer, Peer::Member(_)) && route.remote.version < version
            });
        }
    }

    /// Returns whether `key` has an established session.
    pub fn has_session(&self, key: NodeKey) -> bool {
        self.routes.iter().any(|route| route.key == key)
    }

    /// Returns whether the client `key` stopped answering without closing its session, and has opened none since.
    pub fn has_timed_out(&self, key: NodeKey) -> bool {
        self.timed_out_clients.contains(&key)
    }

    /// Returns the slot that `key` was assigned, if it is an enclave with an established session.
    pub fn find_assigned_slot(&self, key: NodeKey) -> Option<Slot> {
        self.routes.iter().find(|route| route.key == key)?.remote.slot
    }

    /// Returns whether an enclave that was assigned `slot` has an established session.
    pub fn is_connected(&self, slot: Slot) -> bool {
        self.get_slot_routes(slot).next().is_some()
    }

    /// Returns why the last dial of `slot` was refused, unless a session followed. The host can forge this.
    pub fn get_last_refusal(&self, slot: Slot) -> Option<&Refusal> {
        self.dialers.get(usize::from(slot.0))?.last_refusal.as_ref()
    }

    /// Returns the totals since creation.
    pub fn get_counters(&self) -> TransportCounters {
        self.context.counters
    }

    /// Returns the counters and the state of each slot's link.
    pub fn get_status(&self) -> TransportStatus {
        let slots = (0..).map(Slot).zip(&self.dialers).map(|(slot, dialer)| {
            let session_address = self.get_slot_routes(slot).find_map(|route| route.address.as_ref());
            SlotStatus {
                address: session_address.or(dialer.configured_address.as_ref()).cloned(),
                is_connected: self.is_connected(slot),
                last_refusal: dialer.last_refusal.clone(),
            }
        });
        TransportStatus {
            counters: self.context.counters,
            slots: slots.collect(),
            connection_count: self.links.iter().flatten().count(),
            client_count: self.routes.iter().filter(|route| route.remote.slot.is_none()).count(),
            version_5_client_count: (self.routes.iter())
                .filter(|route| route.remote.slot.is_none() && route.remote.version <= 5)
                .count(),
            last_inbound_refusal: self.last_inbound_refusal.clone(),
        }
    }
}
