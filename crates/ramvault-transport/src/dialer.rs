//! Decides when and where to dial one slot.

use std::time::Duration;

use ramvault_channel::Refusal;
use ramvault_protocol::{Backoff, NodeKey, Slot, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Address;
use crate::record::ChannelId;

const MIN_BACKOFF: Duration = Duration::from_millis(4);
/// How long a dial may take once another dial of its slot is waiting.
const SUPERSEDED_DIAL_TIMEOUT: Duration = Duration::from_millis(200);
/// A dial that finds no member counts as this many attempts, which makes the backoff 512 ms.
const REFUSED_ATTEMPT_COUNT: u32 = 7;
/// A slot has up to 7 addresses, each with an enclave and its successor.
const MAX_HINTS: usize = 16;

/// The longest delay between dials. It can be long because a restarted member dials its peers, and
/// they tell the clients.
#[derive(Clone, Copy)]
pub(crate) struct BackoffLimits {
    idle: Duration,
    with_traffic: Duration,
}

impl BackoffLimits {
    pub(crate) const CLIENT: Self =
        Self { idle: Duration::from_secs(2), with_traffic: Duration::from_millis(250) };
    /// A machine has about ten times as many links between members as links from a client.
    pub(crate) const MEMBER: Self =
        Self { idle: Duration::from_secs(8), with_traffic: Duration::from_secs(1) };
}

/// A member's report that it has a session with `key`, which was assigned `slot` and advertises `address`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct AddressHint {
    pub(crate) slot: Slot,
    pub(crate) key: NodeKey,
    pub(crate) address: Address,
}

#[derive(Default)]
pub(crate) struct SlotDialer {
    pub(crate) configured_address: Option<Address>,
    /// The next address to dial, even if the slot has a session.
    pub(crate) requested_address: Option<Address>,
    /// The key that the state machine last addressed in this slot.
    pub(crate) expected_key: Option<NodeKey>,
    /// From this time, a message to a key without a session causes a dial although another key advertises its address.
    pub(crate) listener_check_time: Option<Timestamp>,
    pub(crate) pending_dial: Option<(ChannelId, Address)>,
    /// Whether `request_dial` was called since the last attempt began.
    is_superseded: bool,
    /// Whether a message found no session since the last dial.
    pub(crate) has_traffic: bool,
    pub(crate) last_refusal: Option<Refusal>,
    /// Whether a message has found no channel since the last request for hints, and either no hint for its key or
    /// another member in its slot.
    pub(crate) needs_hints: bool,
    pub(crate) next_hint_request: Timestamp,
    pub(crate) hint_request_count: usize,
    /// Newest first.
    hints: Vec<(NodeKey, Address)>,
    attempt_count: u32,
    last_attempt: Timestamp,
}

impl SlotDialer {
    pub(crate) fn get_dial_time(&self, has_session: bool, limits: BackoffLimits) -> Option<Timestamp> {
        let has_address = self.configured_address.is_some() || !self.hints.is_empty();
        let is_needed = self.requested_address.is_some() || (!has_session && has_address);
        let limit = if self.has_traffic && !has_session { limits.with_traffic } else { limits.idle };
        let backoff = match self.attempt_count {
            0 => Duration::ZERO,
            count => Backoff::new(MIN_BACKOFF, limit).get_delay(count),
        };
        let delay = match self.pending_dial {
            None => Some(backoff),
            Some(_) => self.is_superseded.then_some(SUPERSEDED_DIAL_TIMEOUT),
        };
        delay.filter(|_| is_needed).map(|delay| self.last_attempt + delay)
    }

    pub(crate) fn request_dial(&mut self, address: Address) {
        (self.requested_address, self.is_superseded) = (Some(address), true);
        self.reset_backoff();
    }

    /// Records an attempt and returns its address. Successive attempts rotate through the candidates.
    pub(crate) fn start_attempt(&mut self, now: Timestamp) -> Option<Address> {
        let mut candidates = Vec::new();
        let expected_address = self.expected_key.and_then(|key| self.find_hint(key));
        let newest_address = self.hints.first().map(|(_, address)| address);
        for address in
            [expected_address, newest_address, self.configured_address.as_ref()].into_iter().flatten()
        {
            if !candidates.contains(address) {
                candidates.push(address.clone());
            }
        }
        let index = self.attempt_count as usize % candidates.len().max(1);
        self.attempt_count = self.attempt_count.wrapping_add(1);
        self.last_attempt = now;
        (self.has_traffic, self.is_superseded) = (false, false);
        self.requested_address.take().or(candidates.into_iter().nth(index))
    }

    /// No member is at the address, so early retries would only cost a key pair each, on every link to a dead
    /// machine (`journal/latency-during-faults.md`). A member that starts there dials its peers.
    pub(crate) fn record_absent_member(&mut self) {
        self.attempt_count = self.attempt_count.max(REFUSED_ATTEMPT_COUNT);
    }

    pub(crate) fn reset_backoff(&mut self) {
        self.attempt_count = 0;
    }

    /// Returns whether `key` is new.
    pub(crate) fn record_hint(&mut self, key: NodeKey, address: &Address) -> bool {
        if let Some((_, known_address)) = self.hints.iter_mut().find(|(known_key, _)| *known_key == key) {
            known_address.clone_from(address);
            return false;
        }
        self.hints.truncate(MAX_HINTS - 1);
        self.hints.insert(0, (key, address.clone()));
        true
    }

    pub(crate) fn find_hint(&self, key: NodeKey) -> Option<&Address> {
        self.hints.iter().find(|(known_key, _)| *known_key == key).map(|(_, address)| address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_only_the_newest_hints() {
        let (mut dialer, address) = (SlotDialer::default(), "127.0.0.1:1".parse().unwrap());
        let keys = Vec::from_iter((0..2 * MAX_HINTS as u8).map(|index| NodeKey([index; 32])));
        assert!(keys.iter().all(|&key| dialer.record_hint(key, &address)));
        assert!(keys.iter().filter(|&&key| dialer.find_hint(key).is_some()).eq(&keys[MAX_HINTS..]));
    }
}
