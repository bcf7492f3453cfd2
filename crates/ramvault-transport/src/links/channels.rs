//! Opens and closes channels. A link has at most one open channel per endpoint.
//!
//! The host can drop, delay and reorder frames. So each side names a channel with an id that it never repeats, every
//! record carries both ids, and a record counts only if both match. `OPEN` and `CLOSE` are repeated until answered.

use std::time::Duration;

use ramvault_channel::Refusal;
use ramvault_protocol::{Identity, Peer, Timestamp};
use serde::Serialize;

use super::{ChannelEvent, CloseCause, Link, Links, Remote, Role};
use crate::liveness::get_retry_interval;
use crate::record::{ChannelId, Header, MemberClaim, OpenRequest, kind};
use crate::{Address, EndpointId};

/// Further `OPEN` records are dropped while the peer's evidence is being verified. The peer repeats them.
const MAX_WAITING_OPENS: usize = 512;
/// Beyond this many, a `CLOSE` is sent once. The peer's next record on that channel elicits another.
const MAX_UNACKNOWLEDGED_CLOSES: usize = 512;

pub(super) enum ChannelState {
    /// `address` is `None` for a listener's offer.
    Dialing {
        address: Option<Address>,
        is_test: bool,
        is_sent: bool,
    },
    Open {
        peer_id: ChannelId,
        remote: Remote,
    },
}

enum DialOutcome {
    New {
        peer_id: ChannelId,
    },
    /// The link has the endpoint's channel already.
    Existing(ChannelId),
}

pub(super) struct Channel {
    id: ChannelId,
    pub(super) endpoint: EndpointId,
    /// `None` only until a new dial has a link.
    pub(super) link_index: Option<usize>,
    pub(super) state: ChannelState,
}

#[derive(Default)]
pub(super) struct ChannelTable {
    channels: Vec<Option<Channel>>,
    free_indexes: Vec<usize>,
    last_serial: u64,
}

impl ChannelTable {
    pub(super) fn get(&self, id: ChannelId) -> Option<&Channel> {
        self.channels.get(id.get_index())?.as_ref().filter(|channel| channel.id == id)
    }

    fn get_mut(&mut self, id: ChannelId) -> Option<&mut Channel> {
        self.channels.get_mut(id.get_index())?.as_mut().filter(|channel| channel.id == id)
    }

    fn add(&mut self, endpoint: EndpointId, link_index: Option<usize>, state: ChannelState) -> ChannelId {
        let index = self.free_indexes.pop().unwrap_or(self.channels.len());
        self.channels.resize_with(self.channels.len().max(index + 1), || None);
        self.last_serial += 1;
        let id = ChannelId::new(self.last_serial, index);
        self.channels[index] = Some(Channel { id, endpoint, link_index, state });
        id
    }

    fn remove(&mut self, id: ChannelId) -> Option<Channel> {
        let channel = self.channels.get_mut(id.get_index())?.take_if(|channel| channel.id == id)?;
        self.free_indexes.push(id.get_index());
        Some(channel)
    }

    pub(super) fn list_ids(&self, endpoint: EndpointId) -> Vec<ChannelId> {
        let channels = self.channels.iter().flatten().filter(|channel| channel.endpoint == endpoint);
        channels.map(|channel| channel.id).collect()
    }

    pub(super) fn add_dial(&mut self, endpoint: EndpointId, address: Address, is_test: bool) -> ChannelId {
        self.add(endpoint, None, ChannelState::Dialing { address: Some(address), is_test, is_sent: false })
    }

    pub(super) fn get_dial(&self, id: ChannelId) -> Option<(EndpointId, Address)> {
        let Channel { endpoint, state: ChannelState::Dialing { address, .. }, .. } = self.get(id)? else {
            return None;
        };
        Some((*endpoint, address.clone()?))
    }

    /// Returns the previous link of the dial.
    pub(super) fn reset_dial(&mut self, id: ChannelId, link_index: Option<usize>) -> Option<usize> {
        let channel = self.get_mut(id)?;
        if let ChannelState::Dialing { is_sent, .. } = &mut channel.state {
            *is_sent = false;
        }
        std::mem::replace(&mut channel.link_index, link_index)
    }
}

/// A link's control records that await something.
pub(super) struct ControlRetry {
    pub(super) retry_at: Timestamp,
    retry_count: u32,
    unacknowledged_closes: Vec<Header>,
    /// With the sender's id. They await the verification of the peer's evidence.
    waiting_opens: Vec<(ChannelId, OpenRequest)>,
}

impl Default for ControlRetry {
    fn default() -> Self {
        Self {
            retry_at: Timestamp::MAX,
            retry_count: 0,
            unacknowledged_closes: Vec::new(),
            waiting_opens: Vec::new(),
        }
    }
}

impl Link {
    pub(super) fn queue_value(&mut self, header: Header, value: &impl Serialize) {
        let body = postcard::to_vec(value).expect("a record's body is serializable");
        self.sender.queue_record(header, |_| Some(&body));
    }

    pub(super) fn queue_close(&mut self, header: Header, refusal: Option<Refusal>) {
        self.queue_value(Header { kind: kind::CLOSE, ..header }, &refusal);
    }

    pub(super) fn await_control_answer(&mut self, now: Timestamp) {
        self.liveness.record_send(now);
        let control = &mut self.control;
        control.retry_at =
            control.retry_at.min(now + get_retry_interval(control.retry_count, Duration::ZERO));
    }
}

impl Links {
    /// Ends a dial or closes a channel, without an event. Its queued messages are wiped.
    pub(crate) fn close_channel(&mut self, now: Timestamp, id: ChannelId) {
        let Some(channel) = self.remove_channel(id) else { return };
        let Some(index) = channel.link_index else { return };
        let link = self.get_link(index);
        if let (ChannelState::Open { peer_id, .. }, Role::Primary { .. }) = (channel.state, link.role) {
            let header = Header { kind: kind::CLOSE, receiver: peer_id, sender: id };
            link.queue_close(header, None);
            if link.control.unacknowledged_closes.len() < MAX_UNACKNOWLEDGED_CLOSES {
                link.control.unacknowledged_closes.push(header);
            }
            link.await_control_answer(now);
        }
        self.advance_dials(now, index);
        self.close_or_update_link(now, index);
    }

    /// Removes a dial or a channel, and tells only its endpoint.
    pub(super) fn end_channel(&mut self, id: ChannelId, cause: CloseCause) {
        if let Some(channel) = self.remove_channel(id) {
            self.events.push_back((channel.endpoint, ChannelEvent::Closed { channel: id, cause }));
        }
    }

    fn remove_channel(&mut self, id: ChannelId) -> Option<Channel> {
        let channel = self.channels.remove(id)?;
        let mut next_index = channel.link_index;
        while let Some(link) = next_index.and_then(|index| self.links[index].as_mut()) {
            link.channels.retain(|other| *other != id);
            link.deferred.discard_channel(id);
            if matches!(channel.state, ChannelState::Open { .. }) {
                link.sender.retain_channels(|other| other != id);
            }
            next_index = if let Role::Primary { bulk, .. } = link.role { bulk } else { None };
        }
        Some(channel)
    }

    /// Returns the endpoint's channel on a link, or else its dial whose `OPEN` is sent.
    fn find_channel(&self, index: usize, endpoint: EndpointId) -> Option<&Channel> {
        let channels = self.links[index].as_ref()?.channels.iter().filter_map(|&id| self.channels.get(id));
        channels.filter(|channel| channel.endpoint == endpoint).find(|channel| match channel.state {
            ChannelState::Dialing { is_sent, is_test, .. } => is_sent && !is_test,
            ChannelState::Open { .. } => true,
        })
    }

    /// Sends a verified client an `OPEN` behind the `Welcome`, so that its first channel costs no further round trip.
    /// The client sends its own if this one is lost, so only a lost `ACCEPT` needs a copy.
    pub(super) fn offer_channel(&mut self, index: usize, endpoint: EndpointId) {
        let state = ChannelState::Dialing { address: None, is_test: false, is_sent: false };
        let offer = self.channels.add(endpoint, Some(index), state);
        self.get_link(index).channels.push(offer);
        self.queue_open(index, offer);
    }

    /// Continues what has waited for the verification of the link's peer.
    pub(super) fn resume_channels(&mut self, now: Timestamp, index: usize) {
        self.await_checks(index);
        let Some(link) = &mut self.links[index] else { return };
        let was_authenticated = link.liveness.is_authenticated();
        for (peer_id, request) in std::mem::take(&mut link.control.waiting_opens) {
            self.handle_open(now, index, peer_id, request);
        }
        self.advance_dials(now, index);
        self.finish_authentication(now, index, was_authenticated);
        self.close_or_update_link(now, index);
    }

    /// Call after a batch of records, so that a session's channels open before those of a session that it replaces close.
    pub(super) fn finish_authentication(&mut self, now: Timestamp, index: usize, was_authenticated: bool) {
        if !was_authenticated
            && self.links[index].as_ref().is_some_and(|link| link.liveness.is_authenticated())
        {
            self.close_replaced_links(now, index);
        }
    }

    fn advance_dials(&mut self, now: Timestamp, index: usize) {
        for id in self.links[index].as_ref().map(|link| link.channels.clone()).unwrap_or_default() {
            self.advance_dial(now, id);
        }
    }

    /// Sends a dial's `OPEN` once its link's peer is admitted, unless the link has that channel already.
    pub(super) fn advance_dial(&mut self, now: Timestamp, dial: ChannelId) {
        let Some(&Channel {
            endpoint,
            link_index: Some(index),
            state: ChannelState::Dialing { is_sent: false, .. },
            ..
        }) = self.channels.get(dial)
        else {
            return;
        };
        let Some(peer) = self.get_link(index).get_established_peer() else { return };
        let version_5_remote = peer.version_5_remote.clone();
        match (self.find_channel(index, endpoint), version_5_remote) {
            (Some(Channel { id, state: ChannelState::Open { remote, .. }, .. }), _) => {
                let (channel, remote) = (*id, remote.clone());
                self.finish_dial(now, dial, DialOutcome::Existing(channel), remote);
            }
            // It continues after the other dial's answer.
            (Some(_), _) => {}
            (None, Some(remote)) => {
                self.finish_dial(now, dial, DialOutcome::New { peer_id: ChannelId::NONE }, remote)
            }
            (None, None) => match self.check_peer(index, endpoint) {
                Some(Ok(_)) => self.send_open(now, index, dial),
                Some(Err(refusal)) => self.end_channel(dial, CloseCause::Refused(refusal)),
                None => {}
            },
        }
    }

    fn send_open(&mut self, now: Timestamp, index: usize, dial: ChannelId) {
        self.queue_open(index, dial);
        self.get_link(index).await_control_answer(now);
    }

    fn queue_open(&mut self, index: usize, dial: ChannelId) {
        let Some(Channel { endpoint, state: ChannelState::Dialing { is_test, is_sent, .. }, .. }) =
            self.channels.get_mut(dial)
        else {
            return;
        };
        *is_sent = true;
        let (is_test, endpoint) = (*is_test, *endpoint);
        let admission = self.get_admission(endpoint);
        let request = OpenRequest {
            array_id: admission.policy.get_array_id(),
            member: admission.member.clone(),
            is_test,
        };
        let link = self.get_link(index);
        link.queue_value(Header { kind: kind::OPEN, receiver: ChannelId::NONE, sender: dial }, &request);
    }

    fn finish_dial(&mut self, now: Timestamp, dial: ChannelId, outcome: DialOutcome, remote: Remote) {
        let Some(channel) = self.channels.get_mut(dial) else { return };
        let (endpoint, link_index) = (channel.endpoint, channel.link_index);
        let event = match (&channel.state, outcome) {
            (ChannelState::Dialing { is_test: true, .. }, _) => {
                self.remove_channel(dial);
                ChannelEvent::Tested { dial, key: remote.peer.key() }
            }
            (_, DialOutcome::Existing(channel)) => {
                self.remove_channel(dial);
                ChannelEvent::Opened { channel, remote, dial: Some(dial) }
            }
            (_, DialOutcome::New { peer_id }) => {
                channel.state = ChannelState::Open { peer_id, remote: remote.clone() };
                link_index.inspect(|&index| self.record_open_channel(now, index));
                ChannelEvent::Opened { channel: dial, remote, dial: Some(dial) }
            }
        };
        self.events.push_back((endpoint, event));
    }

    pub(super) fn add_open_channel(
        &mut self,
        now: Timestamp,
        index: usize,
        endpoint: EndpointId,
        peer_id: ChannelId,
        remote: Remote,
    ) -> ChannelId {
        let channel =
            self.channels.add(endpoint, Some(index), ChannelState::Open { peer_id, remote: remote.clone() });
        self.get_link(index).channels.push(channel);
        self.record_open_channel(now, index);
        self.events.push_back((endpoint, ChannelEvent::Opened { channel, remote, dial: None }));
        channel
    }

    fn record_open_channel(&mut self, now: Timestamp, index: usize) {
        // The peer has admitted this side by the second channel, which a bulk link relies on.
        if !self.get_link(index).liveness.record_authentication() {
            self.prepare_shared_link(now, index);
        }
    }

    /// Returns who is at the other side of a channel, if the endpoint admits it, or `None` during a verification.
    fn admit_peer(
        &mut self,
        index: usize,
        endpoint: EndpointId,
        claim: Option<&MemberClaim>,
    ) -> Option<Result<Remote, Refusal>> {
        let release = self.check_peer(index, endpoint)?;
        let (key, version) = self.get_link(index).peer.as_ref().map(|peer| (peer.key, peer.version))?;
        let policy = &self.get_admission(endpoint).policy;
        Some(release.and_then(|release| match (release, claim) {
            (Some(release), Some(claim)) if policy.has_slot(claim.slot) => Ok(Remote {
                peer: Peer::Member(Identity { key: claim.key, release }),
                slot: Some(claim.slot),
                version,
                advertised_address: Some(claim.advertised_address.clone()),
            }),
            (None, None) => {
                Ok(Remote { peer: Peer::Client(key), slot: None, version, advertised_address: None })
            }
            // Only an enclave vouches for a member, and its own key has no rights.
            _ => Err(Refusal::MalformedFrame),
        }))
    }

    pub(super) fn handle_open(
        &mut self,
        now: Timestamp,
        index: usize,
        peer_id: ChannelId,
        request: OpenRequest,
    ) {
        let mut reply = Header { kind: kind::ACCEPT, receiver: peer_id, sender: ChannelId::NONE };
        let Some(&endpoint) = self.endpoint_ids.get(&request.array_id) else {
            return self.get_link(index).queue_close(reply, Some(Refusal::NoMember));
        };
        let remote = match self.admit_peer(index, endpoint, request.member.as_ref()) {
            Some(Ok(remote)) => remote,
            Some(Err(refusal)) => {
                if self.is_enclave {
                    self.get_admission_mut(endpoint).record_inbound_refusal(&refusal);
                }
                return self.get_link(index).queue_close(reply, Some(refusal));
            }
            None => {
                let waiting_opens = &mut self.get_link(index).control.waiting_opens;
                return waiting_opens
                    .extend((waiting_opens.len() < MAX_WAITING_OPENS).then_some((peer_id, request)));
            }
        };
        if !request.is_test {
            let Some(channel) = self.open_requested_channel(now, index, endpoint, peer_id, remote) else {
                return self.get_link(index).queue_close(reply, None);
            };
            reply.sender = channel;
            self.events.extend(self.is_enclave.then_some((endpoint, ChannelEvent::HintRequest(channel))));
        }
        let member = self.get_admission(endpoint).member.clone();
        self.get_link(index).queue_value(reply, &member);
    }

    /// Returns `None` for a request that a later one has overtaken, and for an offer that a client has not dialed.
    fn open_requested_channel(
        &mut self,
        now: Timestamp,
        index: usize,
        endpoint: EndpointId,
        peer_id: ChannelId,
        remote: Remote,
    ) -> Option<ChannelId> {
        match self.find_channel(index, endpoint).map(|channel| (channel.id, &channel.state)) {
            Some((id, ChannelState::Open { peer_id: other, .. })) if peer_id <= *other => {
                return (peer_id == *other).then_some(id);
            }
            // Both sides have sent `OPEN`, so each takes the other's as the answer.
            Some((dial, ChannelState::Dialing { .. })) => {
                self.finish_dial(now, dial, DialOutcome::New { peer_id }, remote);
                return Some(dial);
            }
            // The peer has closed the previous channel.
            Some((id, _)) => self.end_channel(id, CloseCause::Closed),
            None => {}
        }
        if self.is_enclave {
            return Some(self.add_open_channel(now, index, endpoint, peer_id, remote));
        }
        let is_own_dial = |channel: &&Channel| {
            channel.endpoint == endpoint
                && matches!(channel.state, ChannelState::Dialing { is_test: false, .. })
        };
        let ids = self.links[index].iter().flat_map(|link| &link.channels);
        let dial = ids.filter_map(|&id| self.channels.get(id)).find(is_own_dial)?.id;
        self.finish_dial(now, dial, DialOutcome::New { peer_id }, remote);
        Some(dial)
    }

    pub(super) fn handle_accept(
        &mut self,
        now: Timestamp,
        index: usize,
        header: Header,
        claim: Option<MemberClaim>,
    ) {
        let (id, peer_id) = (header.receiver, header.sender);
        match self.channels.get(id).filter(|channel| channel.link_index == Some(index)) {
            Some(&Channel { endpoint, state: ChannelState::Dialing { is_sent: true, .. }, .. }) => {
                match self.admit_peer(index, endpoint, claim.as_ref()) {
                    Some(Ok(remote)) => {
                        self.finish_dial(now, id, DialOutcome::New { peer_id }, remote);
                        self.events
                            .extend(claim.is_none().then_some((endpoint, ChannelEvent::HintRequest(id))));
                    }
                    Some(Err(refusal)) => {
                        self.end_channel(id, CloseCause::Refused(refusal));
                        self.get_link(index).queue_close(header.create_reply(kind::CLOSE), None);
                    }
                    None => {}
                }
                self.get_link(index).control.retry_count = 0;
                self.advance_waiting_dials(now, index, endpoint);
            }
            Some(Channel { state: ChannelState::Open { peer_id: other, .. }, .. }) if *other == peer_id => {}
            _ => self.get_link(index).queue_close(header.create_reply(kind::CLOSE), None),
        }
    }

    fn advance_waiting_dials(&mut self, now: Timestamp, index: usize, endpoint: EndpointId) {
        let ids = self.links[index].iter().flat_map(|link| &link.channels).copied();
        let is_own =
            |id: &ChannelId| self.channels.get(*id).is_some_and(|channel| channel.endpoint == endpoint);
        for id in Vec::from_iter(ids.filter(is_own)) {
            self.advance_dial(now, id);
        }
    }

    pub(super) fn handle_close(
        &mut self,
        now: Timestamp,
        index: usize,
        header: Header,
        refusal: Option<Refusal>,
    ) {
        let channel = self.channels.get(header.receiver).filter(|channel| match channel.state {
            ChannelState::Dialing { is_sent, .. } => is_sent && channel.link_index == Some(index),
            ChannelState::Open { peer_id, .. } => {
                peer_id == header.sender && channel.link_index == Some(index)
            }
        });
        let endpoint = channel.map(|channel| channel.endpoint);
        if refusal.is_none() {
            self.get_link(index).queue_value(header.create_reply(kind::CLOSE_ACK), &());
        }
        if let Some(endpoint) = endpoint {
            self.end_channel(header.receiver, refusal.map_or(CloseCause::Closed, CloseCause::Refused));
            self.advance_waiting_dials(now, index, endpoint);
        }
    }

    pub(super) fn handle_close_ack(&mut self, index: usize, header: Header) {
        self.get_link(index)
            .control
            .unacknowledged_closes
            .retain(|close| *close != header.create_reply(kind::CLOSE));
    }

    pub(super) fn retry_control_records(&mut self, now: Timestamp, index: usize) {
        let link = self.get_link(index);
        if now < link.control.retry_at {
            return;
        }
        (link.control.retry_at, link.control.retry_count) = (Timestamp::MAX, link.control.retry_count + 1);
        // A copy would only lengthen the queue in which the original waits.
        if link.sender.is_blocked() {
            return link.await_control_answer(now);
        }
        for header in link.control.unacknowledged_closes.clone() {
            link.queue_close(header, None);
            link.await_control_answer(now);
        }
        for id in link.channels.clone() {
            match self.channels.get(id).map(|channel| &channel.state) {
                Some(ChannelState::Dialing { is_sent: true, .. }) => self.send_open(now, index, id),
                _ => self.advance_dial(now, id),
            }
        }
        let control = &mut self.get_link(index).control;
        if control.retry_at == Timestamp::MAX {
            control.retry_count = 0;
        }
    }
}
