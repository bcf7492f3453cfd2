//! Finds or makes the link for a dial, keeps one session per peer, and manages bulk links.
//!
//! A session belongs to a key, not to an address. Only a handshake shows which enclave listens at an address, so
//! its result serves later dials only briefly. A handshake that finds a known key ends there, and its dials use that
//! key's session.

use std::io;
use std::time::Duration;

use ramvault_channel::Initiator;
use ramvault_protocol::{ArrayId, Lease, Timestamp};

use super::handshake::Phase;
use super::{CloseCause, Link, Links, Role, SHARED_SESSION_VERSION};
use crate::record::ChannelId;
use crate::{Address, EndpointId, connect_socket, get_lane};

/// How long further dials of an address join a handshake, or use its result.
const BINDING_LIFETIME: Duration = Duration::from_millis(200);
const BULK_REDIAL_DELAY: Duration = Duration::from_secs(5);
/// What the kernel may hold unsent for a session that channels share. The rest waits where they take turns.
const MAX_KERNEL_BACKLOG_BYTES: u32 = 256 << 10;

impl Link {
    fn serves_array(&self, array_id: ArrayId) -> bool {
        get_lane(array_id, self.lane_count) == get_lane(self.lane_array_id, self.lane_count)
    }

    fn bind_address(&mut self, now: Timestamp, address: Address) {
        self.bindings.retain(|(other, lease)| lease.is_valid(now) && *other != address);
        if matches!(self.role, Role::Primary { .. }) {
            self.bindings.push((address, Lease::new(now, BINDING_LIFETIME)));
        }
    }
}

impl Links {
    /// Starts to open a channel to the array's member at `address`. An event reports the result.
    pub(crate) fn start_dial(
        &mut self,
        now: Timestamp,
        endpoint: EndpointId,
        address: Address,
        is_test: bool,
    ) -> ChannelId {
        self.get_admission_mut(endpoint).counters.dial_count += 1;
        let dial = self.channels.add_dial(endpoint, address, is_test);
        if self.versions.max >= SHARED_SESSION_VERSION || !self.dial_version_5(now, dial) {
            self.assign_link(now, dial);
        }
        dial
    }

    fn assign_link(&mut self, now: Timestamp, dial: ChannelId) {
        let Some((endpoint, address)) = self.channels.get_dial(dial) else { return };
        let array_id = self.get_admission(endpoint).policy.get_array_id();
        let mut lane_count = self.lane_count;
        let bound_link = (self.iter_links())
            .filter(|(_, link)| {
                link.bindings.iter().any(|(other, lease)| lease.is_valid(now) && *other == address)
            })
            .inspect(|(_, link)| lane_count = lane_count.max(link.lane_count))
            .find(|(_, link)| link.serves_array(array_id));
        let result = match bound_link {
            Some((index, _)) => Ok(index),
            None => self
                .connect_link(now, &address, endpoint, Role::PRIMARY, |links| {
                    links.create_initiator(endpoint, false)
                })
                .inspect(|&index| self.get_link(index).lane_count = lane_count),
        };
        self.move_dial(now, dial, result);
    }

    pub(super) fn connect_link(
        &mut self,
        now: Timestamp,
        address: &Address,
        endpoint: EndpointId,
        role: Role,
        create_initiator: impl FnOnce(&Self) -> Initiator,
    ) -> io::Result<usize> {
        let index = self.add_link(now, connect_socket(address)?, Some(address.clone()))?;
        let (initiator, array_id) =
            (create_initiator(self), self.get_admission(endpoint).policy.get_array_id());
        let link = self.links[index].as_mut().expect("the link was just added");
        (link.phase, link.role, link.lane_array_id) = (Phase::AwaitingWelcome(initiator), role, array_id);
        link.bind_address(now, address.clone());
        link.queue_retry();
        link.liveness.record_retry(now, self.is_enclave.then_some(&self.peer_delay));
        self.update_link(index);
        Ok(index)
    }

    /// Makes `dial` wait for another link, or ends it if there is none.
    pub(super) fn move_dial(&mut self, now: Timestamp, dial: ChannelId, link_index: io::Result<usize>) {
        if let Some(index) = self.channels.reset_dial(dial, link_index.as_ref().ok().copied()) {
            self.get_link(index).channels.retain(|other| *other != dial);
        }
        match link_index {
            Ok(index) => {
                self.get_link(index).channels.push(dial);
                self.advance_dial(now, dial);
                self.update_link(index);
            }
            Err(error) => {
                tracing::debug!(%error, "dial failed");
                self.end_channel(dial, CloseCause::Closed);
            }
        }
    }

    /// Returns the other established links with channels that have the peer and the lane of link `index`, oldest first.
    fn list_duplicates(&self, index: usize) -> Vec<usize> {
        let Some((link, peer)) =
            self.links[index].as_ref().and_then(|link| Some((link, link.peer.as_ref()?)))
        else {
            return Vec::new();
        };
        let is_duplicate = |(other_index, other): &(usize, &Link)| {
            other
                .get_established_peer()
                .is_some_and(|other| (other.key, other.version) == (peer.key, peer.version))
                && *other_index != index
                && !matches!(other.role, Role::Bulk { .. })
                && other.serves_array(link.lane_array_id)
        };
        let mut duplicates = Vec::from_iter(self.iter_links().filter(is_duplicate));
        duplicates.sort_by_key(|(_, link)| link.serial);
        duplicates.into_iter().map(|(index, _)| index).collect()
    }

    /// Continues after a `Welcome`. The listener has not seen a frame yet, so closing the link costs it nothing.
    pub(super) fn use_dialed_link(&mut self, now: Timestamp, index: usize) {
        let link = self.get_link(index);
        let (role, Some(address)) = (link.role, link.dial_address.clone()) else { return };
        if link.peer.as_ref().is_some_and(|peer| peer.key == peer.local_key) {
            return self.close_link(now, index, CloseCause::Closed);
        }
        if let Role::Bulk { .. } = role {
            link.queue_retry();
            return self.attach_bulk_link(now, index);
        }
        let target = self.list_duplicates(index).pop().unwrap_or(index);
        self.get_link(target).bind_address(now, address);
        self.move_dials(now, index, target);
        if target != index {
            // This dial may be a sign that the session is dead.
            self.get_link(target).liveness.expect_answer(now);
            self.update_link(target);
            self.close_link(now, index, CloseCause::Closed);
        } else if let Role::Version5(_) = role {
            let link = self.get_link(index);
            // The probe confirms the session to the listener. A dial test has left no channel, and must not.
            if !link.channels.is_empty() {
                link.queue_retry();
            }
        }
    }

    fn move_dials(&mut self, now: Timestamp, source: usize, target: usize) {
        let link = self.get_link(source);
        let dials = link.channels.clone();
        if source != target {
            link.bindings.clear();
        }
        for dial in dials {
            let Some((endpoint, _)) = self.channels.get_dial(dial) else { continue };
            let array_id = self.get_admission(endpoint).policy.get_array_id();
            if self.get_link(target).serves_array(array_id) {
                self.move_dial(now, dial, Ok(target));
            } else {
                self.assign_link(now, dial);
            }
        }
    }

    /// Closes the sessions that an accepted one replaces. Its dialer knew of none, so it has either given them up,
    /// or both sides have dialed at once. In that case the side with the higher key closes the link that it dialed.
    /// The threads of a client share a key, so its sessions do not replace each other.
    pub(super) fn close_replaced_links(&mut self, now: Timestamp, index: usize) {
        let link = self.get_link(index);
        if link.dial_address.is_some() || !link.is_peer_enclave() || matches!(link.role, Role::Bulk { .. }) {
            return;
        }
        let has_higher_key = link.peer.as_ref().is_some_and(|peer| peer.local_key.0 > peer.key.0);
        let serial = link.serial;
        for other_index in self.list_duplicates(index) {
            let other = self.get_link(other_index);
            if if other.dial_address.is_some() { has_higher_key } else { other.serial <= serial } {
                let bindings = std::mem::take(&mut other.bindings);
                self.get_link(index).bindings.extend(bindings);
                self.move_dials(now, other_index, index);
                self.close_link(now, other_index, CloseCause::Closed);
            } else {
                other.liveness.expect_answer(now);
                self.update_link(other_index);
            }
        }
    }

    /// Call when a link gets its second channel. A session with one needs no bulk link, because no other array
    /// waits behind its refill, and clients have sessions of their own.
    pub(super) fn prepare_shared_link(&mut self, now: Timestamp, index: usize) {
        let (is_enclave, link) = (self.is_enclave, self.get_link(index));
        // Only TCP has this option.
        let _ = link.socket.set_tcp_notsent_lowat(MAX_KERNEL_BACKLOG_BYTES);
        if let Role::Primary { bulk: None, bulk_dial_at } = &mut link.role
            && is_enclave
            && link.dial_address.is_some()
            && *bulk_dial_at == Timestamp::MAX
        {
            *bulk_dial_at = now;
        }
    }

    pub(super) fn dial_due_bulk_link(&mut self, now: Timestamp, index: usize) {
        let link = self.get_link(index);
        let Role::Primary { bulk: None, bulk_dial_at } = &mut link.role else { return };
        let Some(address) = link.dial_address.clone().filter(|_| *bulk_dial_at <= now) else { return };
        *bulk_dial_at = now + BULK_REDIAL_DELAY;
        let channel = link.channels.first().copied();
        if let Some(endpoint) = channel.and_then(|id| self.channels.get(id)).map(|channel| channel.endpoint) {
            let role = Role::Bulk { primary: None };
            let _ = self
                .connect_link(now, &address, endpoint, role, |links| links.create_initiator(endpoint, true));
        }
    }

    /// An established bulk link takes the admission of the session that has the same keys.
    pub(super) fn attach_bulk_link(&mut self, now: Timestamp, index: usize) {
        let duplicates = self.list_duplicates(index);
        let primary = duplicates.into_iter().rfind(|&other| {
            let link = self.get_link(other);
            link.liveness.is_authenticated() && link.is_peer_enclave()
        });
        let Some(primary) = primary else { return self.close_link(now, index, CloseCause::Closed) };
        if let Role::Primary { bulk: Some(previous), .. } = self.get_link(primary).role {
            self.close_link(now, previous, CloseCause::Closed);
        }
        if let Role::Primary { bulk, .. } = &mut self.get_link(primary).role {
            *bulk = Some(index);
        }
        let link = self.get_link(index);
        link.role = Role::Bulk { primary: Some(primary) };
        link.liveness.record_authentication();
    }

    /// Call when link `index` has closed.
    pub(super) fn detach_bulk_link(&mut self, now: Timestamp, index: usize, role: Role) {
        match role {
            Role::Primary { bulk: Some(bulk), .. } => self.close_link(now, bulk, CloseCause::Closed),
            Role::Bulk { primary: Some(primary) } => {
                if let Some(Link { role: Role::Primary { bulk, .. }, .. }) = &mut self.links[primary] {
                    bulk.take_if(|bulk| *bulk == index);
                }
                self.update_link(primary);
            }
            _ => {}
        }
    }
}
