//! What a member knows of the other slots, and the exchange that keeps it moving without a writer.

use super::hints::Hints;
use crate::backoff::{compute_backoff, is_due};
use crate::member::Member;
use crate::message::{Body, Progress};
use crate::{Record, Slot, SlotSet, Timestamp, Version};

pub(super) struct Peers {
    pub hints: Hints,
    pub lags: super::stalls::Lags,
    /// Each slot's highest report in this segment. `applied` only grows, so a delayed report is still true.
    applied: Vec<Version>,
    /// The slots that have reported since a majority seal that they vote. That never reverts.
    voters: SlotSet,
    pub status_deadline: Option<Timestamp>,
    status_attempt_count: u32,
    /// The value of `stable` when `status_deadline` was set.
    observed_stable: Version,
}

impl Peers {
    pub fn new(record: &Record) -> Self {
        Self {
            hints: Hints::new(record),
            lags: Default::default(),
            applied: vec![Version(0); record.slots.len()],
            voters: SlotSet::default(),
            status_deadline: None,
            status_attempt_count: 0,
            observed_stable: Version(0),
        }
    }

    pub fn install(&mut self, old: &Record, new: &Record) {
        self.hints.install(old, new);
        self.applied.fill(Version(0));
        self.voters = SlotSet::default();
        self.status_deadline = None;
        self.status_attempt_count = 0;
    }
}

impl Member {
    /// Returns true from a majority seal until this member knows a read quorum of voters, which a later commit implies.
    pub(in crate::member) fn awaits_read_quorum(&self) -> bool {
        let count_voters = || {
            self.membership.peers.voters.intersection(self.get_other_slots()).len()
                + usize::from(self.is_voter())
        };
        self.record.is_from_majority_seal()
            && self.sequence.commit() <= self.record.start
            && self.is_listed()
            && count_voters() < self.geometry.read_quorum()
    }

    pub(in crate::member) fn get_progress(&self) -> Progress {
        // Fewer than a read quorum decode a write only with its spares, so `stable` waits for the refills.
        let needs_spares = self.awaits_read_quorum() && self.geometry.has_spares();
        let applied = if needs_spares { self.sequence.stable() } else { self.sequence.applied() };
        let applied = self.membership.candidates.find_lowest_hold().map_or(applied, |hold| applied.min(hold));
        let applied = self.get_retained_version().map_or(applied, |version| applied.min(version));
        let applied = self.replication.get_held_version().map_or(applied, |version| applied.min(version));
        Progress {
            is_voter: self.is_voter(),
            last: self.sequence.last(),
            protected: self.sequence.protected(),
            commit: self.sequence.commit(),
            applied: self
                .recovery
                .find_oldest_hold(self.sequence.stable())
                .map_or(applied, |version| applied.min(version.previous())),
            stable: self.sequence.stable(),
        }
    }

    pub(in crate::member) fn get_other_slots(&self) -> SlotSet {
        self.record.get_occupied_slots().difference([self.slot].into_iter().collect())
    }

    pub(in crate::member) fn adopt_progress(&mut self, from: Slot, progress: Progress) {
        self.membership.peers.hints.record_progress(from, &progress);
        if progress.is_voter && self.awaits_read_quorum() {
            self.membership.peers.voters.insert(from);
            if !self.awaits_read_quorum() {
                self.replication.request_ack();
            }
        }
        let applied = &mut self.membership.peers.applied[from.index()];
        *applied = progress.applied.max(*applied);
        self.raise_commit(progress.commit);
        self.raise_stable(progress.stable);
        self.track_lag(from, progress.last);
    }

    /// `stable` is the lowest `applied` of all members of one record. It is never computed from `last`,
    /// because a member that has not applied a write still holds the shard that the write replaces.
    pub(in crate::member) fn update_stable(&mut self) {
        self.membership.peers.applied[self.slot.index()] = self.get_progress().applied;
        let reports = self.record.iter_members().map(|(slot, _)| self.membership.peers.applied[slot.index()]);
        let stable = reports.min().unwrap_or_default();
        if stable > self.sequence.stable() {
            self.raise_stable(stable);
            // The writer may be unable to reach the member that held `stable` back.
            self.replication.request_ack();
        }
    }

    pub(in crate::member) fn send_status(&mut self, slot: Slot) {
        self.send_to_slot(slot, Body::Status { progress: self.get_progress(), is_request: false });
    }

    /// The exchange runs only while something is unsettled and `stable` does not move, so an idle or a
    /// healthy array sends no status at all.
    pub(in crate::member) fn schedule_status_exchange(&mut self) {
        let stable = self.sequence.stable();
        if stable > self.membership.peers.observed_stable {
            self.membership.peers.observed_stable = stable;
            self.membership.peers.status_deadline = None;
            self.membership.peers.status_attempt_count = 0;
        }
        // An empty entry is not provisional, but its acknowledgment also waits for the reports of the voters.
        let withholds_ack = self.awaits_read_quorum() && self.sequence.last() > self.record.start;
        if stable < self.sequence.commit() || self.storage.provisional_count() > 0 || withholds_ack {
            // Writes are about to pause, and a member that the writer cannot reach learns `commit` only this way.
            let is_urgent = self.membership.peers.status_attempt_count == 0 && self.has_spare_pressure();
            let deadline =
                self.membership.peers.status_deadline.get_or_insert(self.now + self.config.status_timeout);
            if is_urgent {
                *deadline = (*deadline).min(self.now + self.config.retry_timeout);
            }
        } else {
            self.membership.peers.status_deadline = None;
        }
    }

    pub(in crate::member) fn handle_status_timeout(&mut self) {
        if is_due(self.membership.peers.status_deadline, self.now) {
            self.membership.peers.status_attempt_count += 1;
            self.send_record_to_silent_slots();
            let backoff =
                compute_backoff(self.config.status_timeout, self.membership.peers.status_attempt_count);
            self.membership.peers.status_deadline = Some(self.now + backoff + self.draw_jitter(backoff));
            self.send_request(
                self.get_other_slots(),
                &Body::Status { progress: self.get_progress(), is_request: true },
            );
        }
    }
}
