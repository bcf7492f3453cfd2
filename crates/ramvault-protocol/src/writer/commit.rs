//! Turns acknowledgments into commits, confirmations and stability.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::ArrayWriter;
use super::link::Tally;
use crate::log_position::{LogPosition, find_durable_version};
use crate::message::{Ack, Body};
use crate::{ArrayEvent, Slot, SlotSet, Timestamp, Version};

pub(super) struct Confirmation {
    /// Only a message with at least this stamp was sent after the request.
    pub stamp: u64,
    token: u64,
    pub requested: Timestamp,
}

#[derive(Default)]
pub(super) struct Waiters {
    pub confirmations: VecDeque<Confirmation>,
    /// The stamp and the last token of each committed entry that has yet to be acknowledged.
    acknowledgments: VecDeque<(u64, u64)>,
    /// The members that have asked whether this writer has a quorum, and the stamp whose echoes will show it.
    quorum_requests: Option<(SlotSet, u64)>,
    /// Each token waits for `stable` to reach its version.
    pub stable: VecDeque<(Version, u64)>,
}

impl ArrayWriter {
    pub(super) fn queue_confirmation(&mut self, token: u64) {
        let stamp = self.last_stamp + 1;
        match self.waiters.confirmations.back_mut() {
            Some(newest) if newest.stamp == stamp => newest.token = token,
            _ => self.waiters.confirmations.push_back(Confirmation { stamp, token, requested: self.now }),
        }
    }

    /// A member asks this while a standby probes it. An idle writer would not notice that it has lost its quorum.
    pub(super) fn handle_quorum_request(&mut self, slot: Slot) {
        if self.waiters.quorum_requests.is_none() {
            self.links.iter_mut().for_each(|link| link.retry_now(self.now));
        }
        self.waiters.quorum_requests.get_or_insert((SlotSet::default(), self.last_stamp + 1)).0.insert(slot);
    }

    pub(super) fn handle_ack(&mut self, slot: Slot, ack: &Ack) {
        let link = &mut self.links[slot.index()];
        let tally = &mut link.tally;
        if ack.stamp > tally.sent_stamp || ack.progress.last > self.log.assigned {
            return;
        }
        if ack.progress.last > tally.last || ack.progress.applied > tally.applied {
            link.retry_count = 0;
        }
        if ack.stamp > tally.acknowledged_stamp {
            self.round_trip.add_sample(self.now, ack.stamp);
        }
        if ack.stamp >= tally.acknowledged_stamp {
            (tally.acknowledged_stamp, tally.expects_seal) = (ack.stamp, ack.expects_seal);
            link.is_spare_memory_full = ack.is_spare_memory_full;
            link.header_coverage = ack.header_coverage;
        }
        if ack.stamp >= tally.resend_stamp {
            tally.gap = ack.gap;
        }
        tally.last = tally.last.max(ack.progress.last);
        tally.protected = tally.protected.max(ack.progress.protected.min(ack.progress.last));
        tally.applied = tally.applied.max(ack.progress.applied);
        if tally.acknowledged_stamp < tally.sent_stamp {
            link.record_request(self.now);
        }

        // A slot that is vacant or refilling is down already, so one shard in every member is enough too.
        self.raise_commit(self.find_durable_version().max(self.find_version_held_by_all()));
        self.complete_confirmations();
        self.raise_stable(ack.progress.stable);
    }

    fn find_durable_version(&self) -> Version {
        let tallies = self.iter_links().filter(|(_, link)| link.is_voter).map(|(_, link)| &link.tally);
        let positions = tallies.map(|tally| LogPosition { last: tally.last, protected: tally.protected });
        find_durable_version(self.geometry, positions)
    }

    /// Returns the highest value that `quorum` voters have reached in this segment.
    pub(super) fn find_quorum_value<T: Copy + Ord + Default>(
        &self,
        quorum: usize,
        get_value: impl Fn(&Tally) -> T,
    ) -> T {
        let voters = self.iter_links().filter(|(_, link)| link.is_voter);
        let mut values: SmallVec<[T; 16]> = voters.map(|(_, link)| get_value(&link.tally)).collect();
        values.sort_unstable();
        values.iter().nth_back(quorum - 1).copied().unwrap_or_default()
    }

    pub(super) fn raise_commit(&mut self, commit: Version) {
        let mut last_token = None;
        while self.log.commit < commit {
            self.log.commit = self.log.commit.next();
            let index = self.log.find_index(self.log.commit).expect("the tail holds every uncommitted entry");
            let entry = &self.log.tail[index];
            self.round_trip.add_quorum_sample(self.now.saturating_sub(entry.creation_time));
            self.log.uncommitted_weight -= entry.weight;
            self.log.uncommitted_body_count -= entry.source.count_bodies();
            self.log.committed_weight += entry.weight;
            self.log.unstable_entries.push(self.log.commit, entry.weight, self.get_unstable_weight_limit());
            last_token = entry.last_write_token.or(last_token);
            self.waiters.acknowledgments.extend(entry.last_write_token.map(|token| (entry.stamp, token)));
            self.reads.record_commit(&entry.source.writes);
        }
        self.events.extend(last_token.map(|token| ArrayEvent::Committed { token }));
    }

    /// Returns the token of the last unacknowledged write at or below `version`, or 0.
    pub(super) fn find_last_open_token(&self, version: Version) -> u64 {
        let indexes = (self.log.commit.0 + 1..=version.0.min(self.log.assigned.0))
            .filter_map(|uncommitted| self.log.find_index(Version(uncommitted)));
        let uncommitted_tokens = indexes.filter_map(|index| self.log.tail[index].last_write_token);
        self.waiters
            .acknowledgments
            .back()
            .map(|&(_, token)| token)
            .into_iter()
            .chain(uncommitted_tokens)
            .max()
            .unwrap_or(0)
    }

    pub(super) fn find_version_held_by_all(&self) -> Version {
        self.iter_links().map(|(_, link)| link.tally.last).min().unwrap_or_default()
    }

    /// The echoes of a read quorum prove that no seal had finished, and that the array was not lost, at the request.
    fn complete_confirmations(&mut self) {
        if self.waiters.confirmations.is_empty()
            && self.waiters.acknowledgments.is_empty()
            && self.waiters.quorum_requests.is_none()
        {
            return;
        }
        let stamp = self.find_quorum_value(self.geometry.read_quorum(), |tally| tally.acknowledged_stamp);
        if let Some((slots, _)) = self.waiters.quorum_requests.take_if(|(_, awaited)| *awaited <= stamp) {
            slots.iter().for_each(|slot| self.send_to_slot(slot, Body::OwnerHasQuorum));
        }
        let acknowledged = std::iter::from_fn(|| {
            self.waiters.acknowledgments.pop_front_if(|(awaited, _)| *awaited <= stamp)
        });
        self.events.extend(acknowledged.last().map(|(_, token)| ArrayEvent::Acknowledged { token }));
        let confirmed =
            std::iter::from_fn(|| self.waiters.confirmations.pop_front_if(|waiter| waiter.stamp <= stamp));
        self.events.extend(confirmed.last().map(|waiter| ArrayEvent::Confirmed { token: waiter.token }));
    }

    fn raise_stable(&mut self, reported: Version) {
        let applied_by_all = self.iter_links().map(|(_, link)| link.tally.applied).min().unwrap_or_default();
        let stable = self.log.stable.max(applied_by_all.max(reported).min(self.log.commit));
        self.log.stable = stable;
        self.log.unstable_entries.remove_through(stable);
        self.trim_tail();
        let reached =
            std::iter::from_fn(|| self.waiters.stable.pop_front_if(|(version, _)| *version <= stable));
        self.events.extend(reached.last().map(|(_, token)| ArrayEvent::Stable { token }));
    }
}
