//! Guesses about the peers: who votes, who is ahead and who is silent.
//!
//! Each can be stale, so they leave this file only as [`Targets`], which select whom to ask, and as deadlines.

use std::time::Duration;

use crate::member::Member;
use crate::message::{Body, Progress};
use crate::{Destination, NodeKey, Record, Slot, SlotSet, Timestamp, Version};

/// The receivers of a request. A [`SlotSet`] converts to this type, but not back, so no proof can take it.
#[derive(Clone, Copy)]
pub(in crate::member) struct Targets(SlotSet);

impl From<SlotSet> for Targets {
    fn from(slots: SlotSet) -> Self {
        Self(slots)
    }
}

impl Targets {
    pub fn intersection(self, other: impl Into<Self>) -> Self {
        Self(self.0.intersection(other.into().0))
    }

    pub fn difference(self, other: SlotSet) -> Self {
        Self(self.0.difference(other))
    }

    pub fn count(self) -> usize {
        self.0.len()
    }

    /// Returns `fallback` if there are fewer than `count` targets.
    pub fn require_count(self, count: usize, fallback: SlotSet) -> Self {
        Self(if self.0.len() < count { fallback } else { self.0 })
    }

    /// Keeps `count` targets: the highest of `preferred`, and then the lowest of the others.
    pub fn take_preferring(self, count: usize, preferred: Self) -> Self {
        let first = preferred.0.intersection(self.0).take_last(count);
        Self(first.union(self.0.difference(first).take_first(count - first.len())))
    }

    /// Keeps the `count` targets with the lowest keys.
    pub fn take_by_key<K: Ord>(self, count: usize, get_key: impl FnMut(&Slot) -> K) -> Self {
        let mut slots: Vec<_> = self.0.iter().collect();
        slots.sort_by_key(get_key);
        Self(slots.into_iter().take(count).collect())
    }

    /// Keeps the target at `index`, modulo their number.
    pub fn take_one(self, index: usize) -> Self {
        Self(index.checked_rem(self.0.len()).and_then(|index| self.0.iter().nth(index)).into_iter().collect())
    }
}

#[derive(Clone, Copy, Default)]
struct PeerHint {
    /// A guess until the peer reports. A delayed report may predate its promotion.
    is_voter: bool,
    has_reported: bool,
    /// As reported in this segment.
    last: Version,
    /// The time of the oldest request that no message has followed.
    awaiting_since: Option<Timestamp>,
    /// Set while the peer refills: it takes every range from this one on.
    first_needed_range: Option<u32>,
    /// Whether a part of its next message has arrived.
    is_sending: bool,
}

pub(in crate::member) struct Hints(Vec<PeerHint>);

impl Hints {
    pub fn new(record: &Record) -> Self {
        Self(vec![PeerHint { is_voter: true, ..PeerHint::default() }; record.slots.len()])
    }

    /// Keeps the hints about members that both records list.
    pub fn install(&mut self, old: &Record, new: &Record) {
        for (hint, (old_slot, new_slot)) in self.0.iter_mut().zip(old.slots.iter().zip(&new.slots)) {
            *hint = if old_slot == new_slot {
                PeerHint { last: Version(0), ..*hint }
            } else {
                let is_voter = new_slot.member.is_some() && new_slot.join_segment < new.segment;
                // A joiner that waits for its host's budget gets the ranges that other joiners request.
                let first_needed_range = (new_slot.member.is_some() && !is_voter).then_some(0);
                PeerHint { is_voter, first_needed_range, ..PeerHint::default() }
            };
        }
    }

    pub fn record_request(&mut self, slot: Slot, now: Timestamp) {
        self.0[slot.index()].awaiting_since.get_or_insert(now);
    }

    pub fn record_answer(&mut self, slot: Slot) {
        self.0[slot.index()].awaiting_since = None;
    }

    pub fn record_progress(&mut self, slot: Slot, progress: &Progress) {
        let hint = &mut self.0[slot.index()];
        (hint.is_voter, hint.has_reported) = (progress.is_voter, true);
        hint.last = hint.last.max(progress.last);
        if progress.is_voter {
            hint.first_needed_range = None;
        }
    }

    pub fn record_refill_start(&mut self, slot: Slot) {
        self.0[slot.index()].is_voter = false;
    }

    pub fn record_refill_request(&mut self, slot: Slot, first_needed_range: u32) {
        self.0[slot.index()].first_needed_range = Some(first_needed_range);
    }

    /// Returns the slots that are likely to hold entries above `version`.
    pub fn guess_holders(&self, version: Version) -> Targets {
        Targets(self.select_slots(|hint| hint.last > version))
    }

    /// Returns the joiners that are likely to need `range`, only to address its replies.
    pub fn guess_refill_receivers(&self, range: u32) -> impl Iterator<Item = Slot> + use<> {
        self.select_slots(|hint| hint.first_needed_range.is_some_and(|first| first <= range)).iter()
    }

    fn select_slots(&self, predicate: impl Fn(&PeerHint) -> bool) -> SlotSet {
        (0..).zip(&self.0).filter(|(_, hint)| predicate(hint)).map(|(index, _)| Slot(index)).collect()
    }
}

impl Member {
    /// Call it before `handle_timeout`, with the peers of which a part of a message has arrived. A request that is
    /// repeated while its reply is queued on a slow link only lengthens the queue.
    pub fn set_sending_peers(&mut self, keys: impl Iterator<Item = NodeKey>) {
        let slots: SlotSet = keys.filter_map(|key| self.record.find_slot(key)).collect();
        for (index, hint) in (0..).zip(&mut self.membership.peers.hints.0) {
            hint.is_sending = slots.contains(Slot(index));
        }
    }

    /// Decides only whether a retry is postponed.
    pub(in crate::member) fn guess_is_any_sending(&self, slots: SlotSet) -> bool {
        !self.membership.peers.hints.select_slots(|hint| hint.is_sending).intersection(slots).is_empty()
    }

    /// Returns the slots that have left a request unanswered for `timeout`.
    fn find_silent_slots(&self, timeout: Duration) -> SlotSet {
        self.membership
            .peers
            .hints
            .select_slots(|hint| hint.awaiting_since.is_some_and(|since| since + timeout <= self.now))
    }

    /// Decides only whether a candidate may fill for `slot`, from whom, and how long a probe waits for its joiner.
    /// A swap also takes a `RemovalProof`.
    pub(in crate::member) fn guess_is_silent(&self, slot: Slot) -> bool {
        self.find_silent_slots(self.config.vacancy_timeout).contains(slot)
    }

    /// The writer's silence in a reply gives a proposer a reason to seal.
    pub(in crate::member) fn handle_probe(&mut self, from: Slot, probe_id: u64) {
        let reply = Body::ProbeReply {
            probe_id,
            progress: self.get_progress(),
            // Half the timeout, because the proposer may have heard the writer a little earlier.
            is_writer_silent: self.replication.last_message_time() + self.config.orphan_timeout / 2
                <= self.now,
            silent_slots: SlotSet::default(),
            is_damaged: self.reduces_margin(),
            is_owner_disconnected: !self.replication.is_owner_connected(),
        };
        self.send_to_slot(from, reply);
    }

    /// Returns true if fewer than a read quorum seem to answer. Members only report it to signers.
    pub(in crate::member) fn guess_lacks_quorum(&self) -> bool {
        let silent_slots = self.find_silent_slots(self.config.vacancy_timeout);
        self.record.get_occupied_slots().difference(silent_slots).len() < self.geometry.read_quorum()
    }

    /// Returns the peers that are taken for voters. Members only report it to their host.
    pub(in crate::member) fn list_likely_voters(&self) -> SlotSet {
        self.membership.peers.hints.select_slots(|hint| hint.is_voter).intersection(self.get_other_slots())
    }

    /// A joiner cannot tell from its first record which of the earlier joiners have become voters.
    pub(in crate::member) fn ask_unreported_peers(&mut self) {
        let slots = self.membership.peers.hints.select_slots(|hint| !hint.has_reported);
        let request = Body::Status { progress: self.get_progress(), is_request: true };
        self.send_request(slots.intersection(self.get_other_slots()), &request);
    }

    /// Returns the voters that are likely to answer.
    pub(in crate::member) fn guess_responsive_voters(&self) -> Targets {
        let voters = self.membership.peers.hints.select_slots(|hint| hint.is_voter);
        Targets(voters.difference(self.find_silent_slots(self.get_fetch_timeout(0))))
    }

    /// Sends a message that expects an answer, so that silence counts against the slot. Returns the slots asked.
    pub(in crate::member) fn ask_targets(&mut self, Targets(slots): Targets, body: &Body) -> SlotSet {
        self.send_request(slots, body);
        slots
    }

    /// A replaced member may still run at the address of a silent slot. It must exit before a new one can join.
    pub(in crate::member) fn send_record_to_silent_slots(&mut self) {
        for slot in
            self.find_silent_slots(self.config.vacancy_timeout).intersection(self.get_other_slots()).iter()
        {
            self.send(Destination::Address(slot), Body::Record(self.record.clone()));
        }
    }
}
