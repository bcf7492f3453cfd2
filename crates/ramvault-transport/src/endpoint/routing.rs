//! Maps destinations to channels, decides which to keep, and exchanges address hints.

use std::time::Duration;

use ramvault_channel::Refusal;
use ramvault_protocol::{Destination, NodeKey, Slot, Timestamp};

use super::reachability::DialTestState;
use super::{EndpointEvent, EndpointMut};
use crate::Address;
use crate::dialer::AddressHint;
use crate::links::{CloseCause, Remote};
use crate::record::{ChannelId, kind};

/// A shorter-lived channel does not reset the backoff, so a link that keeps breaking causes no handshake storm.
const STABLE_CHANNEL_AGE: Duration = Duration::from_secs(1);
const HINT_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// Messages to the previous key are normal just after a restart or handover, and must cost no handshake.
const LISTENER_CHECK_DELAY: Duration = Duration::from_secs(2);
const MAX_TIMED_OUT_CLIENTS: usize = 256;

/// An open channel.
pub(super) struct Route {
    pub(super) key: NodeKey,
    pub(super) channel: ChannelId,
    pub(super) remote: Remote,
    /// The dialed address, or else the advertised one.
    pub(super) address: Option<Address>,
    pub(super) dial_test: DialTestState,
    /// Whether a dial has led to this channel.
    is_dialed: bool,
    opened_at: Timestamp,
}

impl EndpointMut<'_> {
    /// Returns the channel to `destination`, or arranges a dial.
    pub(super) fn find_channel(&mut self, now: Timestamp, destination: Destination) -> Option<ChannelId> {
        let state = &mut *self.state;
        let (slot, key, route) = match destination {
            Destination::Node(key) => return state.find_route(key).map(|route| route.channel),
            Destination::Member(slot, key) => (slot, Some(key), state.find_route(key)),
            Destination::Address(slot) => {
                // A second member for a slot, at another address, must not capture the slot's traffic.
                let address = &state.dialers.get(slot.index())?.configured_address;
                let routes = state.iter_slot_routes(slot);
                (slot, None, routes.min_by_key(|route| (!route.is_dialed, route.address != *address)))
            }
        };
        let channel = route.map(|route| route.channel);
        let dialer = state.dialers.get_mut(slot.index())?;
        dialer.expected_key = key.or(dialer.expected_key);
        if channel.is_none() {
            self.arrange_dial(now, slot, key);
        }
        channel
    }

    /// Call when a message for `slot`, and for `key` if it names one, has no channel.
    #[cold]
    fn arrange_dial(&mut self, now: Timestamp, slot: Slot, key: Option<NodeKey>) {
        let has_other_member = self.is_connected(slot);
        let dialer = &mut self.state.dialers[slot.index()];
        let hint = key.and_then(|key| dialer.find_hint(key)).cloned();
        dialer.has_traffic = true;
        dialer.needs_hints |= hint.is_none() || has_other_member;
        if self.state.own_slot == Some(slot) {
            // A candidate dials the incumbent. The slot's configured address is its own.
            // A hint to another address names a standby, which has replaced the member at `incumbent_address`.
            let remote_hint = hint.as_ref().filter(|&hint| Some(hint) != dialer.configured_address.as_ref());
            dialer.requested_address =
                remote_hint.or(self.state.incumbent_address.as_ref()).or(hint.as_ref()).cloned();
        } else if let Some(address) = hint.or_else(|| dialer.configured_address.clone())
            && has_other_member
            && (!self.state.has_channel_at(slot, &address) || self.poll_listener_check(now, slot, &address))
        {
            // Another member holds the slot's channel, and the expected one may be elsewhere.
            self.state.dialers[slot.index()].requested_address = Some(address);
        }
        self.schedule_dial(slot);
    }

    /// Returns whether to dial `address` although a channel advertises it. Only a dial shows which enclave listens
    /// there, because a successor advertises its incumbent's address.
    fn poll_listener_check(&mut self, now: Timestamp, slot: Slot, address: &Address) -> bool {
        if self
            .state
            .iter_slot_routes(slot)
            .any(|route| route.is_dialed && route.address.as_ref() == Some(address))
        {
            return false;
        }
        let check_time = &mut self.state.dialers[slot.index()].listener_check_time;
        check_time.get_or_insert(now + LISTENER_CHECK_DELAY);
        check_time.take_if(|check_time| *check_time <= now).is_some()
    }

    fn get_dial_time(&self, slot: Slot) -> Option<Timestamp> {
        let dialer = &self.state.dialers[slot.index()];
        let is_needed =
            self.state.own_slot != Some(slot) || (dialer.has_traffic && dialer.requested_address.is_some());
        dialer.get_dial_time(self.is_connected(slot), self.state.backoff_limits).filter(|_| is_needed)
    }

    pub(super) fn schedule_dial(&mut self, slot: Slot) {
        let dialer = &self.state.dialers[slot.index()];
        let hint_time = dialer.needs_hints.then_some(dialer.next_hint_request);
        let time = self.get_dial_time(slot).into_iter().chain(hint_time).min();
        self.schedule_timeout(time.unwrap_or(Timestamp::MAX));
    }

    /// Dials `address` without backoff.
    pub(super) fn request_dial(&mut self, slot: Slot, address: Address) {
        self.state.dialers[slot.index()].request_dial(address);
        self.schedule_dial(slot);
    }

    pub(super) fn dial_due_slot(&mut self, now: Timestamp, slot: Slot) {
        if self.get_dial_time(slot).is_none_or(|dial_time| now < dial_time) {
            return;
        }
        let dialer = &mut self.state.dialers[slot.index()];
        if let Some((dial, _)) = dialer.pending_dial.take() {
            self.shared.links.close_channel(now, dial);
        }
        if let Some(address) = dialer.start_attempt(now) {
            let forwarding = self.state.port_forwarding.as_ref();
            let listen_address = forwarding.and_then(|forwarding| forwarding.find_listen_address(&address));
            let target = listen_address.unwrap_or_else(|| address.clone());
            let dial = self.shared.links.start_dial(now, self.state.id, target, false);
            dialer.pending_dial = Some((dial, address));
        }
    }

    /// The host can drop a hint, and nothing else would fetch it again. It can also drop the `CLOSE` of the slot's
    /// earlier member, whose channel then takes every dial of that enclave. A record on it elicits another `CLOSE`.
    pub(super) fn request_missing_hints(&mut self, now: Timestamp, slot: Slot) {
        let dialer = &mut self.state.dialers[slot.index()];
        if now < dialer.next_hint_request || !std::mem::take(&mut dialer.needs_hints) {
            return;
        }
        dialer.next_hint_request = now + HINT_REQUEST_INTERVAL;
        dialer.hint_request_count += 1;
        let mut members = self.state.routes.iter().filter(|route| route.remote.slot.is_some());
        let next_member = members.nth(dialer.hint_request_count % members.clone().count().max(1));
        let other_slot_member = next_member.filter(|route| route.remote.slot != Some(slot));
        for route in self.state.iter_slot_routes(slot).chain(other_slot_member) {
            self.shared.links.send_value(route.channel, kind::HINT_REQUEST, &());
        }
    }

    /// Returns the slot and the address of `dial`, if it was pending.
    fn take_pending_dial(&mut self, dial: ChannelId) -> Option<(Slot, Address)> {
        let (slot, address) = (0..).map(Slot).zip(&mut self.state.dialers).find_map(|(slot, dialer)| {
            Some((slot, dialer.pending_dial.take_if(|(pending, _)| *pending == dial)?.1))
        })?;
        self.schedule_dial(slot);
        Some((slot, address))
    }

    /// The member may have another slot than the one that was dialed, if the address list is wrong.
    pub(super) fn handle_opened(
        &mut self,
        now: Timestamp,
        channel: ChannelId,
        remote: Remote,
        dial: Option<ChannelId>,
    ) {
        let dialed_address = dial.and_then(|dial| self.take_pending_dial(dial)).map(|(_, address)| address);
        if !self.shared.links.is_open(channel) {
            return;
        }
        // The minimums may have risen since the event was queued.
        if !self.get_admission().policy.admits_session(remote.peer, remote.version) {
            return self.shared.links.close_channel(now, channel);
        }
        let (key, slot, is_dialed) = (remote.peer.key(), remote.slot, dialed_address.is_some());
        let address = dialed_address.or_else(|| remote.advertised_address.clone());
        if let Some(route) = self.state.routes.iter_mut().find(|route| route.channel == channel) {
            (route.address, route.is_dialed) = (address.clone(), is_dialed);
        } else {
            let (address, dial_test) = (address.clone(), DialTestState::default());
            self.state.routes.push(Route {
                key,
                channel,
                remote,
                address,
                dial_test,
                is_dialed,
                opened_at: now,
            });
            self.get_admission_mut().counters.handshake_count += 1;
            self.state.timed_out_clients.retain(|client| *client != key);
            if self.state.has_changed_address {
                self.send_hints_to(|route| route.channel == channel);
            }
            if let Some(slot) = slot {
                self.push_event(EndpointEvent::Connected(slot));
                // Clients need every member's address, and a candidate the incumbent's.
                self.send_hints_to(|route| {
                    route.key != key && route.remote.slot.is_none_or(|other| other == slot)
                });
            }
        }
        let expected_key = slot.and_then(|slot| self.state.dialers[slot.index()].expected_key);
        self.close_routes(now, |route| match route {
            _ if route.channel == channel => false,
            // A client has given up its earlier session. Between enclaves, the links decide which one stays.
            _ if route.key == key => slot.is_none(),
            // One dialed channel per slot, and a second only while it leads to the expected member.
            _ => {
                is_dialed
                    && route.is_dialed
                    && route.remote.slot == slot
                    && (Some(route.key) != expected_key || route.address == address)
            }
        });
        let Some(slot) = slot else { return };
        let dialer = &mut self.state.dialers[slot.index()];
        (dialer.last_refusal, dialer.listener_check_time) = (None, None);
        dialer.has_traffic &= self.state.own_slot != Some(slot);
        if dialer.requested_address == address {
            dialer.requested_address = None;
        }
        if address.is_some_and(|address| dialer.record_hint(key, &address)) {
            dialer.reset_backoff();
        }
        self.schedule_dial(slot);
    }

    pub(super) fn close_routes(&mut self, now: Timestamp, predicate: impl Fn(&Route) -> bool) {
        while let Some(channel) =
            self.state.routes.iter().find(|route| predicate(route)).map(|route| route.channel)
        {
            self.shared.links.close_channel(now, channel);
            self.handle_closed(now, channel, CloseCause::Closed);
        }
    }

    pub(super) fn handle_closed(&mut self, now: Timestamp, channel: ChannelId, cause: CloseCause) {
        if let Some((slot, _)) = self.take_pending_dial(channel) {
            return self.handle_failed_dial(slot, cause);
        }
        let Some(position) = self.state.routes.iter().position(|route| route.channel == channel) else {
            return;
        };
        let route = self.state.routes.remove(position);
        match route.remote.slot {
            None if matches!(cause, CloseCause::TimedOut) => {
                let clients = &mut self.state.timed_out_clients;
                clients.push_back(route.key);
                clients.drain(..clients.len().saturating_sub(MAX_TIMED_OUT_CLIENTS));
            }
            Some(slot) if !self.is_connected(slot) => {
                if now >= route.opened_at + STABLE_CHANNEL_AGE {
                    self.state.dialers[slot.index()].reset_backoff();
                }
                self.schedule_dial(slot);
                self.push_event(EndpointEvent::Disconnected(slot));
            }
            _ => {}
        }
    }

    /// Reports a refusal only when its cause changes, so that retries do not fill the log.
    fn handle_failed_dial(&mut self, slot: Slot, cause: CloseCause) {
        let dialer = &mut self.state.dialers[slot.index()];
        if matches!(cause, CloseCause::NoListener | CloseCause::Refused(Refusal::NoMember)) {
            dialer.record_absent_member();
        }
        match cause {
            // This is normal while an enclave gets its members.
            CloseCause::Refused(Refusal::NoMember) if self.state.own_slot.is_some() => {}
            CloseCause::Refused(refusal) => {
                if dialer.last_refusal.replace(refusal.clone()).as_ref() != Some(&refusal) {
                    self.push_event(EndpointEvent::Refused { slot, refusal });
                }
                self.get_admission_mut().counters.refusal_count += 1;
            }
            CloseCause::Closed | CloseCause::TimedOut | CloseCause::NoListener => {}
        }
    }

    /// Tells the selected peers where this member and its channels' members are. A client sends an empty list.
    pub(super) fn send_hints_to(&mut self, predicate: impl Fn(&Route) -> bool) {
        if !self.state.routes.iter().any(&predicate) {
            return;
        }
        let mut hints = Vec::new();
        if let Some(member) = self.get_admission().member.clone() {
            hints.push(AddressHint {
                slot: member.slot,
                key: member.key,
                address: member.advertised_address,
            });
            hints.extend(self.state.routes.iter().filter_map(|Route { key, remote, .. }| {
                Some(AddressHint {
                    slot: remote.slot?,
                    key: *key,
                    address: remote.advertised_address.clone()?,
                })
            }));
        }
        for route in self.state.routes.iter().filter(|route| predicate(route)) {
            self.shared.links.send_value(route.channel, kind::HINTS, &hints);
        }
    }

    pub(super) fn handle_hint(&mut self, from: NodeKey, AddressHint { slot, key, address }: AddressHint) {
        if key == from {
            return self.update_advertised_address(key, &address);
        }
        let is_own_key = self.get_admission().member.as_ref().is_some_and(|member| member.key == key);
        if is_own_key || self.has_session(key) {
            return;
        }
        let is_new =
            self.state.dialers.get_mut(slot.index()).is_some_and(|dialer| dialer.record_hint(key, &address));
        // A new key at the address of a channel suggests that the channel's member is gone.
        if is_new && (!self.is_connected(slot) || self.state.has_channel_at(slot, &address)) {
            self.request_dial(slot, address);
        }
    }

    fn update_advertised_address(&mut self, key: NodeKey, address: &Address) {
        let routes = self.state.routes.iter_mut().filter(|route| route.key == key);
        for route in routes.filter(|route| route.remote.advertised_address.as_ref() != Some(address)) {
            route.remote.advertised_address = Some(address.clone());
            (route.address, route.is_dialed) = (Some(address.clone()), false);
            route.remote.slot.map(|slot| self.state.dialers[slot.index()].record_hint(key, address));
        }
    }
}
