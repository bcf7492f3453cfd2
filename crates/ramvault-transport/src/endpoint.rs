//! One node's channels in one array: which to open, and which one a message takes.

mod reachability;
mod routing;

use std::collections::VecDeque;
use std::ops::Deref;
use std::time::Duration;

use ramvault_channel::Refusal;
use ramvault_protocol::{
    Destination, Message, NodeKey, Peer, PendingMessage, Release, Slot, Timestamp, Transmit, Version,
};

use self::reachability::DialTest;
use self::routing::Route;
use crate::dialer::{BackoffLimits, SlotDialer};
use crate::links::{Admission, ChannelEvent, Links, SHARED_SESSION_VERSION};
use crate::{Address, SlotStatus, TransportCounters, TransportStatus};

/// A frame that has not grown for this long no longer shows that its sender is active.
const PARTIAL_FRAME_TIMEOUT: Duration = Duration::from_secs(5);

/// Names an endpoint of a [`Transport`](crate::Transport).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EndpointId(pub(crate) usize);

impl EndpointId {
    /// Returns the lowest number that was free when the endpoint was added.
    pub fn index(self) -> usize {
        self.0
    }
}

/// An output of [`Transport::poll_event`](crate::Transport::poll_event).
#[derive(Debug)]
pub enum EndpointEvent {
    /// An authenticated message.
    Message { from: Peer, message: Message },
    /// The slot has a new channel. Messages sent on an earlier one may be lost.
    Connected(Slot),
    /// The slot's last channel has closed.
    Disconnected(Slot),
    /// A dial was refused, for another cause than the previous one. The host can forge this.
    Refused { slot: Slot, refusal: Refusal },
}

/// What the endpoints of a transport share.
pub struct SharedState {
    pub(crate) links: Links,
    pub(crate) events: VecDeque<(EndpointId, EndpointEvent)>,
    /// No endpoint's timer expires before this.
    pub(crate) deadline: Timestamp,
}

pub struct EndpointState {
    id: EndpointId,
    /// `None` in a client.
    own_slot: Option<Slot>,
    /// See `set_incumbent_address`.
    incumbent_address: Option<Address>,
    port_forwarding: Option<crate::PortForwarding>,
    /// A channel that was opening at the change has announced the previous `advertised_address`.
    has_changed_address: bool,
    /// The open channels, oldest first.
    routes: Vec<Route>,
    /// The clients whose last session ended in silence, oldest first.
    timed_out_clients: VecDeque<NodeKey>,
    dialers: Vec<SlotDialer>,
    dial_tests: Vec<DialTest>,
    backoff_limits: BackoffLimits,
    /// No timer expires before this. It may be early.
    pub(crate) deadline: Timestamp,
}

impl EndpointState {
    pub(crate) fn new(
        id: EndpointId,
        own_slot: Option<Slot>,
        slot_count: usize,
        addresses: Vec<Option<Address>>,
    ) -> Self {
        let mut dialers: Vec<_> = (0..slot_count).map(|_| SlotDialer::default()).collect();
        for (dialer, address) in dialers.iter_mut().zip(addresses) {
            dialer.configured_address = address;
        }
        Self {
            id,
            own_slot,
            incumbent_address: None,
            port_forwarding: None,
            has_changed_address: false,
            routes: Vec::new(),
            timed_out_clients: VecDeque::new(),
            dialers,
            dial_tests: Vec::new(),
            backoff_limits: if own_slot.is_some() { BackoffLimits::MEMBER } else { BackoffLimits::CLIENT },
            deadline: Timestamp::ZERO,
        }
    }

    /// Returns the newest channel to `key`.
    fn find_route(&self, key: NodeKey) -> Option<&Route> {
        self.routes.iter().rfind(|route| route.key == key)
    }

    /// Newest first.
    fn iter_slot_routes(&self, slot: Slot) -> impl Iterator<Item = &Route> {
        self.routes.iter().rev().filter(move |route| route.remote.slot == Some(slot))
    }

    fn has_channel_at(&self, slot: Slot, address: &Address) -> bool {
        self.iter_slot_routes(slot).any(|route| route.address.as_ref() == Some(address))
    }
}

/// Dials every other slot of an array, accepts channels if it is a member, and carries messages without any
/// delivery guarantee. It borrows its [`Transport`](crate::Transport).
pub struct Endpoint<State, Shared> {
    pub(crate) state: State,
    pub(crate) shared: Shared,
}

/// The queries of one endpoint.
pub type EndpointRef<'a> = Endpoint<&'a EndpointState, &'a SharedState>;
/// The queries and commands of one endpoint.
pub type EndpointMut<'a> = Endpoint<&'a mut EndpointState, &'a mut SharedState>;

impl<State: Deref<Target = EndpointState>, Shared: Deref<Target = SharedState>> Endpoint<State, Shared> {
    fn get_admission(&self) -> &Admission {
        self.shared.links.get_admission(self.state.id)
    }

    /// Returns whether `key` has an open channel.
    pub fn has_session(&self, key: NodeKey) -> bool {
        self.state.find_route(key).is_some()
    }

    /// Returns whether the client `key` stopped answering without closing its session, and has opened none since.
    pub fn has_timed_out(&self, key: NodeKey) -> bool {
        self.state.timed_out_clients.contains(&key)
    }

    /// Returns the slot that `key` was assigned, if it is a member with an open channel.
    pub fn find_assigned_slot(&self, key: NodeKey) -> Option<Slot> {
        self.state.find_route(key)?.remote.slot
    }

    /// Returns whether a member that was assigned `slot` has an open channel.
    pub fn is_connected(&self, slot: Slot) -> bool {
        self.state.iter_slot_routes(slot).next().is_some()
    }

    /// Returns the address of an open channel to `slot`.
    pub fn get_address(&self, slot: Slot) -> Option<&Address> {
        self.state.iter_slot_routes(slot).find_map(|route| route.address.as_ref())
    }

    /// Returns why the last dial of `slot` was refused, unless a channel followed. The host can forge this.
    pub fn get_last_refusal(&self, slot: Slot) -> Option<&Refusal> {
        self.state.dialers.get(slot.index())?.last_refusal.as_ref()
    }

    /// Returns when the session with `key` last received a part of a frame, for any array. The host can forge this.
    pub fn get_partial_frame_time(&self, key: NodeKey) -> Option<Timestamp> {
        self.shared.links.iter_partial_frames(self.state.find_route(key)?.channel).map(|(time, _)| time).max()
    }

    /// Returns the peers whose session has an incomplete frame that has grown recently. The host can forge this.
    pub fn iter_sending_keys(&self, now: Timestamp) -> impl Iterator<Item = NodeKey> {
        let is_sending = move |route: &&Route| {
            let mut frames = self.shared.links.iter_partial_frames(route.channel);
            frames.any(|(time, is_incomplete)| is_incomplete && now < time + PARTIAL_FRAME_TIMEOUT)
        };
        self.state.routes.iter().filter(is_sending).map(|route| route.key)
    }

    /// Returns the lowest [`Message::get_shard_version`] of the messages that wait for a full socket.
    pub fn find_oldest_shard_version(&self) -> Option<Version> {
        self.state
            .routes
            .iter()
            .filter_map(|route| self.shared.links.find_oldest_shard_version(route.channel))
            .min()
    }

    /// Returns the endpoint's totals. The transport's first endpoint also reports those of the sessions, so that a
    /// sum over the endpoints counts them once.
    pub fn get_counters(&self) -> TransportCounters {
        let links = &self.shared.links;
        let is_first = links.find_first_endpoint() == Some(self.state.id);
        self.get_admission().counters + if is_first { links.counters } else { TransportCounters::default() }
    }

    /// Returns the counters and the state of each slot's channel.
    pub fn get_status(&self) -> TransportStatus {
        let slots = (0..).map(Slot).zip(&self.state.dialers).map(|(slot, dialer)| {
            let channel_address = self.state.iter_slot_routes(slot).find_map(|route| route.address.as_ref());
            SlotStatus {
                address: channel_address.or(dialer.configured_address.as_ref()).cloned(),
                is_connected: self.is_connected(slot),
                last_refusal: dialer.last_refusal.clone(),
            }
        });
        let clients = self.state.routes.iter().filter(|route| route.remote.slot.is_none());
        TransportStatus {
            counters: self.get_counters(),
            slots: slots.collect(),
            connection_count: self.shared.links.count_links(),
            client_count: clients.clone().count(),
            version_5_client_count: clients
                .filter(|route| route.remote.version < SHARED_SESSION_VERSION)
                .count(),
            last_inbound_refusal: self.get_admission().last_inbound_refusal.clone(),
        }
    }
}

impl EndpointMut<'_> {
    fn get_admission_mut(&mut self) -> &mut Admission {
        self.shared.links.get_admission_mut(self.state.id)
    }

    fn push_event(&mut self, event: EndpointEvent) {
        self.shared.events.push_back((self.state.id, event));
    }

    fn schedule_timeout(&mut self, time: Timestamp) {
        self.state.deadline = self.state.deadline.min(time);
        self.shared.deadline = self.shared.deadline.min(time);
    }

    /// Encodes a message into its session's next frame. Returns false if it was dropped, because the destination has
    /// no channel or its queue is full.
    pub fn send(&mut self, now: Timestamp, transmit: &Transmit) -> bool {
        let channel = self.find_channel(now, transmit.destination);
        let result = channel.map(|channel| self.shared.links.send_message(now, channel, &transmit.message));
        self.get_admission_mut().counters.record_send(result)
    }

    pub(crate) fn defer_send(&mut self, now: Timestamp, destination: Destination, message: PendingMessage) {
        let channel = self.find_channel(now, destination);
        let result = channel.map(|channel| self.shared.links.defer_message(now, channel, message));
        self.get_admission_mut().counters.record_send(result);
    }

    /// Wipes the messages that wait for a full socket. The channels stay.
    pub fn discard_backlog(&mut self) {
        self.state.routes.iter().for_each(|route| self.shared.links.discard_backlog(route.channel));
    }

    /// Sets where to dial the other member of this member's own slot, if not at the address that it advertises.
    pub fn set_incumbent_address(&mut self, address: Option<Address>) {
        self.state.incumbent_address = address;
    }

    /// Makes this endpoint dial the members of its own machine at their listen addresses.
    pub fn set_port_forwarding(&mut self, forwarding: Option<crate::PortForwarding>) {
        self.state.port_forwarding = forwarding;
    }

    /// Sets the address at which others reach this member, and tells its peers.
    pub fn set_advertised_address(&mut self, address: Address) {
        if let Some(member) = &mut self.get_admission_mut().member {
            member.advertised_address = address;
            self.state.has_changed_address = true;
            self.send_hints_to(|_| true);
        }
    }

    /// Replaces a slot's configured address, and dials it unless a channel is at that address.
    /// Returns false if the array has no such slot.
    pub fn set_address(&mut self, slot: Slot, address: Address) -> bool {
        let Some(dialer) = self.state.dialers.get_mut(slot.index()) else { return false };
        dialer.configured_address = Some(address.clone());
        if !self.state.has_channel_at(slot, &address) {
            self.request_dial(slot, address);
        }
        true
    }

    /// Refuses members below `min_release` from now on, closes their channels, and wipes what is queued for them.
    pub fn raise_min_release(&mut self, now: Timestamp, min_release: Release) {
        if min_release > self.get_admission().policy.get_min_release() {
            self.get_admission_mut().policy.raise_min_release(min_release);
            self.close_refused_routes(now);
        }
    }

    /// Like `raise_min_release`, for members and clients that lack protocol `version`.
    pub fn raise_min_member_version(&mut self, now: Timestamp, version: u16) {
        if self.get_admission_mut().policy.raise_min_member_version(version) {
            self.close_refused_routes(now);
        }
    }

    fn close_refused_routes(&mut self, now: Timestamp) {
        let policy = &self.get_admission().policy;
        let routes = self
            .state
            .routes
            .iter()
            .filter(|route| !policy.admits_session(route.remote.peer, route.remote.version));
        let channels = Vec::from_iter(routes.map(|route| route.channel));
        self.close_routes(now, |route| channels.contains(&route.channel));
    }

    /// Returns a message, and queues the endpoint's other events.
    pub(crate) fn handle_channel_event(
        &mut self,
        now: Timestamp,
        event: ChannelEvent,
    ) -> Option<EndpointEvent> {
        match event {
            ChannelEvent::Message { from, message } => {
                self.get_admission_mut().counters.received_message_count += 1;
                return Some(EndpointEvent::Message { from, message });
            }
            ChannelEvent::Opened { channel, remote, dial } => self.handle_opened(now, channel, remote, dial),
            ChannelEvent::Tested { dial, key } => self.finish_dial_test(dial, Some(key)),
            ChannelEvent::Closed { channel, cause } => {
                self.finish_dial_test(channel, None);
                self.handle_closed(now, channel, cause);
            }
            ChannelEvent::HintRequest(channel) => self.send_hints_to(|route| route.channel == channel),
            ChannelEvent::Hints { from, hints } => {
                hints.into_iter().for_each(|hint| self.handle_hint(from, hint))
            }
            ChannelEvent::DialRequest { requester, target } => self.start_dial_test(now, requester, target),
            ChannelEvent::DialSuccess { client, key } => self.record_dial_success(now, client, key),
        }
        None
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp) {
        self.state.deadline = Timestamp::MAX;
        for slot in (0..self.state.dialers.len() as u8).map(Slot) {
            self.dial_due_slot(now, slot);
            self.request_missing_hints(now, slot);
            self.schedule_dial(slot);
        }
    }
}
