//! What a member knows of the other slots, and the exchange that keeps it moving without a writer.

use std::time::Duration;

use super::Member;
use crate::backoff::{compute_backoff, is_due};
use crate::message::{Body, Progress};
use crate::{Destination, Record, Slot, SlotSet, Timestamp, Version};

#[derive(Clone, Copy, Default)]
pub(super) struct PeerState {
    /// A guess until the peer reports. It only selects whom to ask.
    pub is_voter: bool,
    /// As reported in this segment.
    pub last: Version,
    applied: Version,
    /// The time of the oldest request that no message has followed.
    awaiting_since: Option<Timestamp>,
    /// Set while the peer refills: it takes every range from this one on.
    pub first_needed_range: Option<u32>,
}

pub(super) struct Peers {
    states: Vec<PeerState>,
    pub status_deadline: Option<Timestamp>,
    status_attempt_count: u32,
    /// The value of `stable` when `status_deadline` was set.
    observed_stable: Version,
}

impl Peers {
    pub fn new(record: &Record) -> Self {
        let states = vec![PeerState { is_voter: true, ..PeerState::default() }; record.slots.len()];
        Self { states, status_deadline: None, status_attempt_count: 0, observed_stable: Version(0) }
    }

    /// Restarts the tallies, and keeps the hints about members that both records list.
    pub fn install(&mut self, old: &Record, new: &Record) {
        for (state, (old_slot, new_slot)) in self.states.iter_mut().zip(old.slots.iter().zip(&new.slots)) {
            *state = if old_slot == new_slot {
                PeerState { last: Version(0), applied: Version(0), ..*state }
            } else {
                let is_voter = new_slot.member.is_some() && new_slot.join_segment < new.segment;
                PeerState { is_voter, ..PeerState::default() }
            };
        }
        self.status_deadline = None;
        self.status_attempt_count = 0;
    }

    pub fn get_mut(&mut self, slot: Slot) -> &mut PeerState {
        &mut self.states[slot.index()]
    }

    pub fn select(&self, predicate: impl Fn(&PeerState) -> bool) -> SlotSet {
        (0..).zip(&self.states).filter(|(_, state)| predicate(state)).map(|(index, _)| Slot(index)).collect()
    }

    pub fn record_request(&mut self, slot: Slot, now: Timestamp) {
        self.get_mut(slot).awaiting_since.get_or_insert(now);
    }

    pub fn record_answer(&mut self, slot: Slot) {
        self.get_mut(slot).awaiting_since = None;
    }

    pub fn find_oldest_request(&self) -> Option<Timestamp> {
        self.states.iter().filter_map(|state| state.awaiting_since).min()
    }
}

impl Member {
    pub(super) fn get_progress(&self) -> Progress {
        let applied = self.sequence.applied();
        Progress {
            is_voter: self.is_voter(),
            last: self.sequence.last(),
            protected: self.sequence.protected(),
            commit: self.sequence.commit(),
            applied: self
                .repair
                .find_oldest_hold()
                .map_or(applied, |version| applied.min(version.previous())),
            stable: self.sequence.stable(),
        }
    }

    pub(super) fn get_other_slots(&self) -> SlotSet {
        self.record.get_occupied_slots().difference([self.slot].into_iter().collect())
    }

    /// Returns the slots that have left a request unanswered for `timeout`.
    pub(super) fn find_silent_slots(&self, timeout: Duration) -> SlotSet {
        self.peers.select(|state| state.awaiting_since.is_some_and(|since| since + timeout <= self.now))
    }

    /// Returns the voters that are likely to answer.
    pub(super) fn find_responsive_voters(&self) -> SlotSet {
        self.peers
            .select(|state| state.is_voter)
            .difference(self.find_silent_slots(self.get_fetch_timeout(0)))
    }

    pub(super) fn adopt_progress(&mut self, from: Slot, progress: Progress) {
        let state = self.peers.get_mut(from);
        // A delayed report may predate the peer's promotion; the next one corrects the guess.
        state.is_voter = progress.is_voter;
        state.last = state.last.max(progress.last);
        state.applied = state.applied.max(progress.applied);
        if progress.is_voter {
            state.first_needed_range = None;
        }
        self.raise_commit(progress.commit);
        self.raise_stable(progress.stable);
    }

    /// `stable` is the lowest `applied` of all members of one record. It is never computed from `last`,
    /// because a member that has not applied a write still holds the shard that the write replaces.
    pub(super) fn update_stable(&mut self) {
        self.peers.get_mut(self.slot).applied = self.get_progress().applied;
        let reports = self.record.iter_members().map(|(slot, _)| self.peers.states[slot.index()].applied);
        let stable = reports.min().unwrap_or_default();
        if stable > self.sequence.stable() {
            self.raise_stable(stable);
            // The writer may be unable to reach the member that held `stable` back.
            self.writer.is_ack_pending = true;
        }
    }

    pub(super) fn send_status(&mut self, slot: Slot) {
        self.send_to_slot(slot, Body::Status { progress: self.get_progress(), is_request: false });
    }

    /// A replaced member may still run at the address of a silent slot. It must exit before a new one can join.
    pub(super) fn send_record_to_silent_slots(&mut self) {
        for slot in
            self.find_silent_slots(self.config.vacancy_timeout).intersection(self.get_other_slots()).iter()
        {
            self.send(Destination::Address(slot), Body::Record(self.record.clone()));
        }
    }

    /// The exchange runs only while something is unsettled and `stable` does not move, so an idle or a
    /// healthy array sends no status at all.
    pub(super) fn schedule_status_exchange(&mut self) {
        let stable = self.sequence.stable();
        if stable > self.peers.observed_stable {
            self.peers.observed_stable = stable;
            self.peers.status_deadline = None;
            self.peers.status_attempt_count = 0;
        }
        if stable < self.sequence.commit() || self.storage.provisional_count() > 0 {
            self.peers.status_deadline.get_or_insert(self.now + self.config.status_timeout);
        } else {
            self.peers.status_deadline = None;
        }
    }

    pub(super) fn handle_status_timeout(&mut self) {
        if is_due(self.peers.status_deadline, self.now) {
            self.peers.status_attempt_count += 1;
            self.send_record_to_silent_slots();
            let backoff = compute_backoff(self.config.status_timeout, self.peers.status_attempt_count);
            self.peers.status_deadline = Some(self.now + backoff + self.draw_jitter(backoff));
            self.send_request(
                self.get_other_slots(),
                &Body::Status { progress: self.get_progress(), is_request: true },
            );
        }
    }
}
