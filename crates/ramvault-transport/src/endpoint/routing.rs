//! Maps destinations to sessions, keeps one connection per peer, and exchanges address hints.

use std::time::Duration;

use ramvault_channel::Refusal;
use ramvault_protocol::{Destination, NodeKey, Slot, Timestamp};

use super::io::Link;
use super::reachability::DialTestState;
use super::{Endpoint, EndpointEvent};
use crate::Address;
use crate::connection::Remote;
use crate::dialer::AddressHint;

/// A shorter session does not reset the backoff, so a link that keeps breaking causes no handshake storm.
const STABLE_SESSION_AGE: Duration = Duration::from_secs(1);
/// How long a dial may take once another dial of its slot is waiting.
const SUPERSEDED_DIAL_TIMEOUT: Duration = Duration::from_millis(200);
const HINT_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// Messages to the previous key are normal just after a restart or handover, and must cost no handshake.
const LISTENER_CHECK_DELAY: Duration = Duration::from_secs(2);

/// An established session.
pub(super) struct Route {
    pub(super) key: NodeKey,
    pub(super) remote: Remote,
    /// The dialed address, or else the advertised one.
    pub(super) address: Option<Address>,
    pub(super) link_index: usize,
    pub(super) dial_test: DialTestState,
    is_dialed: bool,
}

impl Endpoint {
    /// Newest first.
    pub(super) fn get_slot_routes(&self, slot: Slot) -> impl Iterator<Item = &Route> {
        self.routes.iter().rev().filter(move |route| route.remote.slot == Some(slot))
    }

    pub(super) fn has_session_at(&self, slot: Slot, address: &Address) -> bool {
        self.get_slot_routes(slot).any(|route| route.address.as_ref() == Some(address))
    }

    /// Returns the link to `destination`, or arranges a dial.
    pub(super) fn find_link(&mut self, now: Timestamp, destination: Destination) -> Option<usize> {
        let find_key =
            |key| self.routes.iter().rev().find(|route| route.key == key).map(|route| route.link_index);
        let (slot, key, index) = match destination {
            Destination::Node(key) => return find_key(key),
            Destination::Member(slot, key) => (slot, Some(key), find_key(key)),
            Destination::Address(slot) => {
                // A second enclave for a slot, at another address, must not capture the slot's traffic.
                let address = &self.dialers.get(slot.index())?.configured_address;
                let route = self
                    .get_slot_routes(slot)
                    .min_by_key(|route| (!route.is_dialed, route.address != *address));
                (slot, None, route.map(|route| route.link_index))
            }
        };
        let dialer = self.dialers.get_mut(slot.index())?;
        dialer.expected_key = key.or(dialer.expected_key);
        if index.is_none() {
            dialer.has_traffic = true;
            if key.is_some_and(|key| dialer.find_hint(key).is_none()) {
                dialer.needs_hints = true;
                self.deadline = self.deadline.min(dialer.next_hint_request);
            }
            let address =
                key.and_then(|key| dialer.find_hint(key)).or(dialer.configured_address.as_ref()).cloned();
            if self.context.node.get_slot() == Some(slot) {
                // A candidate dials the incumbent. The slot's configured address is its own.
                let hint = key.and_then(|key| dialer.find_hint(key));
                // A hint to another address names a standby, which has replaced the enclave at `incumbent_address`.
                let remote_hint = hint.filter(|&hint| Some(hint) != dialer.configured_address.as_ref());
                dialer.requested_address = remote_hint.or(self.incumbent_address.as_ref()).or(hint).cloned();
            } else if self.is_connected(slot)
                && let Some(address) = address
                && (!self.has_session_at(slot, &address) || self.poll_listener_check(now, slot, &address))
            {
                // Another enclave holds the slot's session, and the expected one may be elsewhere.
                self.dialers[slot.index()].requested_address = Some(address);
            }
            self.schedule_dial(slot);
        }
        index
    }

    /// Returns whether to dial `address` although a session advertises it. Only a dial shows which enclave listens
    /// there, because a successor advertises its incumbent's address.
    fn poll_listener_check(&mut self, now: Timestamp, slot: Slot, address: &Address) -> bool {
        if self.get_slot_routes(slot).any(|route| route.is_dialed && route.address.as_ref() == Some(address))
        {
            return false;
        }
        let check_time = &mut self.dialers[slot.index()].listener_check_time;
        check_time.get_or_insert(now + LISTENER_CHECK_DELAY);
        check_time.take_if(|check_time| *check_time <= now).is_some()
    }

    pub(super) fn get_dial_time(&self, slot: Slot) -> Option<Timestamp> {
        let dialer = &self.dialers[slot.index()];
        let is_needed = self.context.node.get_slot() != Some(slot)
            || (dialer.has_traffic && dialer.requested_address.is_some());
        dialer.get_dial_time(self.is_connected(slot), self.backoff_limits).filter(|_| is_needed)
    }

    fn schedule_dial(&mut self, slot: Slot) {
        self.deadline = self.deadline.min(self.get_dial_time(slot).unwrap_or(Timestamp::MAX));
    }

    /// Dials `address` without backoff.
    pub(super) fn request_dial(&mut self, slot: Slot, address: Address) {
        let dialer = &mut self.dialers[slot.index()];
        dialer.requested_address = Some(address);
        dialer.reset_backoff();
        if let Some(index) = dialer.pending_connection {
            self.get_link(index).connection.shorten_handshake(SUPERSEDED_DIAL_TIMEOUT);
            self.schedule_write(index);
        }
        self.schedule_dial(slot);
    }

    pub(super) fn dial_due_slots(&mut self, now: Timestamp) {
        for slot_index in 0..self.dialers.len() {
            let slot = Slot(slot_index as u8);
            if self.get_dial_time(slot).is_some_and(|dial_time| dial_time <= now)
                && let Some(address) = self.dialers[slot_index].start_attempt(now)
            {
                self.context.counters.dial_count += 1;
                self.dialers[slot_index].pending_connection = crate::connect_socket(&address)
                    .and_then(|carrier| self.add_link(now, carrier, Some((slot, address))))
                    .inspect_err(|error| tracing::debug!(slot = slot.0, %error, "dial failed"))
                    .ok();
            }
        }
    }

    /// The host can drop a hint, and a link with traffic sends no keepalive probe that would fetch it again.
    pub(super) fn request_missing_hints(&mut self, now: Timestamp) {
        for slot_index in 0..self.dialers.len() {
            let dialer = &mut self.dialers[slot_index];
            if now < dialer.next_hint_request || !std::mem::take(&mut dialer.needs_hints) {
                continue;
            }
            dialer.next_hint_request = now + HINT_REQUEST_INTERVAL;
            dialer.hint_request_count += 1;
            let mut members = self.routes.iter().filter(|route| route.remote.slot.is_some());
            let member_index = dialer.hint_request_count % members.clone().count().max(1);
            if let Some(index) = members.nth(member_index).map(|route| route.link_index) {
                self.get_link(index).connection.queue_probe();
                self.schedule_write(index);
            }
        }
    }

    /// Returns when the session with `key` last received a part of a frame. The host can forge this.
    pub fn get_partial_frame_time(&self, key: NodeKey) -> Option<Timestamp> {
        let route = self.routes.iter().rfind(|route| route.key == key)?;
        self.links[route.link_index].as_ref()?.partial_frame_time
    }

    /// Returns the peers whose incomplete frame has grown within the last 5 s. The host can forge this.
    pub fn iter_sending_keys(&self, now: Timestamp) -> impl Iterator<Item = NodeKey> {
        const STALL_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
        self.routes.iter().filter_map(move |route| {
            let link = self.links[route.link_index].as_ref()?;
            (link.reader.has_partial_frame() && now < link.partial_frame_time? + STALL_TIMEOUT)
                .then_some(route.key)
        })
    }

    pub(super) fn add_route(&mut self, now: Timestamp, index: usize) {
        self.context.counters.handshake_count += 1;
        let link = self.get_link(index);
        let Some(remote) = link.connection.get_remote().cloned() else { return };
        let (dialed_slot, dialed_address) = link.dial_target.clone().unzip();
        let (key, slot, is_dialed) = (remote.get_key(), remote.slot, dialed_slot.is_some());
        let address = dialed_address.or_else(|| remote.advertised_address.clone());
        if is_dialed && dialed_slot != slot {
            // The address list is wrong, but it has revealed where another slot is.
            self.close_link(now, index);
            if let Some((slot, address)) = slot.zip(address) {
                self.handle_hint(AddressHint { slot, key, address });
            }
            return;
        }
        if is_dialed
            && self
                .routes
                .iter()
                .any(|route| route.key == key && (route.is_dialed || self.has_higher_key_than(key)))
        {
            return self.close_link(now, index);
        }
        self.timed_out_clients.retain(|client| *client != key);
        self.routes.push(Route {
            key,
            remote,
            address: address.clone(),
            link_index: index,
            dial_test: DialTestState::default(),
            is_dialed,
        });

        let has_higher_key = self.has_higher_key_than(key);
        let expected_key = slot.and_then(|slot| self.dialers[slot.index()].expected_key);
        self.close_routes(now, |route| match route {
            _ if route.link_index == index => false,
            _ if route.key == key => !is_dialed && (!route.is_dialed || has_higher_key),
            // One dialed link per slot, and a second only while it leads to the expected member.
            _ => {
                is_dialed
                    && route.is_dialed
                    && route.remote.slot == slot
                    && (Some(route.key) != expected_key || route.address == address)
            }
        });
        if let Some(slot) = slot {
            self.handle_member_session(slot, key, address, is_dialed);
        }
    }

    /// When two members have dialed each other, the one with the higher key closes the link that it dialed.
    fn has_higher_key_than(&self, key: NodeKey) -> bool {
        self.context.node.get_key().0 > key.0
    }

    fn handle_member_session(&mut self, slot: Slot, key: NodeKey, address: Option<Address>, is_dialed: bool) {
        let dialer = &mut self.dialers[slot.index()];
        dialer.last_refusal = None;
        dialer.listener_check_time = None;
        if is_dialed {
            dialer.pending_connection = None;
        }
        dialer.has_traffic &= self.context.node.get_slot() != Some(slot);
        if dialer.requested_address == address {
            dialer.requested_address = None;
        }
        if address.is_some_and(|address| dialer.record_hint(key, &address)) {
            dialer.reset_backoff();
        }
        self.schedule_dial(slot);
        self.context.events.push_back(EndpointEvent::Connected(slot));
        // Clients need every member's address, and a candidate the incumbent's.
        let receivers = (self.routes.iter())
            .filter(|route| route.key != key && route.remote.slot.is_none_or(|other| other == slot));
        for index in receivers.map(|route| route.link_index).collect::<Vec<_>>() {
            self.send_hints(index);
        }
    }

    pub(super) fn close_routes(&mut self, now: Timestamp, predicate: impl Fn(&Route) -> bool) {
        while let Some(route) = self.routes.iter().find(|route| predicate(route)) {
            self.close_link(now, route.link_index);
        }
    }

    pub(super) fn remove_route(&mut self, now: Timestamp, index: usize, link: &Link) {
        if let Some((slot, _)) = link.dial_target {
            self.dialers[slot.index()].pending_connection.take_if(|pending| *pending == index);
            self.schedule_dial(slot);
        }
        let Some(position) = self.routes.iter().position(|route| route.link_index == index) else { return };
        if let Some(slot) = self.routes.remove(position).remote.slot.filter(|slot| !self.is_connected(*slot))
        {
            if now >= link.connection.created_at + STABLE_SESSION_AGE {
                self.dialers[slot.index()].reset_backoff();
            }
            self.schedule_dial(slot);
            self.context.events.push_back(EndpointEvent::Disconnected(slot));
        }
    }

    /// Tells the peer where this member's sessions lead. A client sends an empty list.
    pub(super) fn send_hints(&mut self, index: usize) {
        let hints =
            self.routes.iter().filter(|_| self.context.node.get_slot().is_some()).filter_map(|route| {
                Some(AddressHint {
                    slot: route.remote.slot?,
                    key: route.key,
                    address: route.remote.advertised_address.clone()?,
                })
            });
        let hints: Vec<_> = hints.collect();
        self.get_link(index).connection.queue_hints(&hints);
        self.schedule_write(index);
    }

    pub(super) fn handle_hint(&mut self, AddressHint { slot, key, address }: AddressHint) {
        if self.has_session(key) {
            return;
        }
        let is_new =
            self.dialers.get_mut(slot.index()).is_some_and(|dialer| dialer.record_hint(key, &address));
        // A new key at the address of a session suggests that the session's peer is gone.
        if is_new && (!self.is_connected(slot) || self.has_session_at(slot, &address)) {
            self.request_dial(slot, address);
        }
    }

    /// Reports a refusal only when its cause changes, so that retries do not fill the log.
    pub(super) fn record_refusal(&mut self, index: usize, refusal: Refusal) {
        self.context.counters.refusal_count += 1;
        let slot = self.get_link(index).dial_target.as_ref().map(|(slot, _)| *slot);
        let last_refusal = match slot {
            Some(slot) => &mut self.dialers[slot.index()].last_refusal,
            None => &mut self.last_inbound_refusal,
        };
        if last_refusal.replace(refusal.clone()).as_ref() != Some(&refusal) {
            match slot {
                Some(slot) => self.context.events.push_back(EndpointEvent::Refused { slot, refusal }),
                None => tracing::warn!(%refusal, "an accepted connection ended in a refusal"),
            }
        }
    }
}
