//! Checks each seal's quorums and its permit, from the messages alone, and each report of a lost array.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ramvault_protocol::message::{Ballot, Body};
use ramvault_protocol::{NodeKey, PrefillStage, Record, RecordFormat};

use super::ArrayOracle;

/// The ballots of the newest segment.
#[derive(Default)]
pub(super) struct SealHistory {
    promises: BTreeMap<Ballot, BTreeSet<NodeKey>>,
    /// Each proposed record, with the members that have accepted it.
    proposals: BTreeMap<Ballot, (Arc<Record>, BTreeSet<NodeKey>)>,
    /// The members that a valid `RecoverOrder` has named.
    ordered_keys: BTreeSet<NodeKey>,
}

impl ArrayOracle {
    /// Call it when a member of the newest segment gets an unexpired order for that segment.
    pub fn observe_recover_order(&mut self, dead_keys: &[NodeKey]) {
        self.seals.ordered_keys.extend(dead_keys);
        for slot in Vec::from_iter(dead_keys.iter().filter_map(|&key| self.get_record().find_slot(key))) {
            self.contest_slot(slot);
        }
    }

    /// Call it when a host claims that it saw these members exit.
    pub fn observe_exit_claims(&mut self, keys: &[NodeKey]) {
        self.exited_keys.extend(keys);
    }

    /// `body` belongs to the newest segment.
    pub(super) fn observe_seal_message(&mut self, sender: NodeKey, body: &Body) {
        match body {
            Body::Promise { ballot, .. } => {
                _ = self.seals.promises.entry(*ballot).or_default().insert(sender)
            }
            Body::Accept { ballot, record, .. } if !self.seals.proposals.contains_key(ballot) => {
                // A proposer's own answers are no messages.
                let promise_count = self.seals.promises.get(ballot).map_or(0, BTreeSet::len) + 1;
                assert!(
                    promise_count >= self.geometry.majority_quorum(),
                    "agreement: {ballot:?} proposes a record with {promise_count} promises"
                );
                let is_adopted = self.seals.proposals.values().any(|(other, _)| other == record);
                assert!(
                    is_adopted
                        || promise_count >= self.geometry.read_quorum()
                        || record.majority_segment == record.segment,
                    "majority seal: {record:?} has {promise_count} promises, and does not raise majority_segment"
                );
                self.check_majority_record(record);
                self.seals.proposals.insert(*ballot, (record.clone(), [sender].into()));
            }
            Body::Accepted { ballot } => {
                let (_, acceptors) =
                    self.seals.proposals.get_mut(ballot).expect("Accepted answers an Accept");
                acceptors.insert(sender);
            }
            _ => {}
        }
    }

    fn check_majority_record(&self, record: &Record) {
        let previous = self.get_record();
        if record.majority_segment == previous.majority_segment {
            return;
        }
        assert!(
            record.majority_segment == record.segment
                && record.format == RecordFormat::V6
                && (record.owner, record.lifecycle, record.min_release, record.swapped_slot)
                    == (previous.owner, previous.lifecycle, previous.min_release, None),
            "majority seal: {record:?} changes more than the members of {previous:?}"
        );
        for (_, member) in previous.iter_members() {
            let key = member.key;
            assert!(!self.version_5_keys.contains(&key), "majority seal: {key:?} has protocol version 5");
            assert!(
                record.find_slot(key).is_some()
                    || self.seals.ordered_keys.contains(&key)
                    || (!self.geometry.has_spares() && self.exited_keys.contains(&key)),
                "majority seal: {record:?} removes {key:?} without a permit"
            );
        }
    }

    /// Ends the newest segment with the decided `record`.
    pub(super) fn check_decision(&mut self, record: &Record) {
        let proposals = std::mem::take(&mut self.seals).proposals.into_values();
        let accept_count =
            proposals.filter(|(other, _)| **other == *record).map(|(_, keys)| keys.len()).max();
        assert!(
            accept_count >= Some(self.geometry.majority_quorum()),
            "agreement: {record:?} was decided with {accept_count:?} accepts"
        );
    }

    /// Joiners hold every new write, but a commit must wait until a read quorum has voted.
    pub(super) fn check_commit_after_majority_seal(&self) {
        let record = self.get_record();
        let voter_count =
            self.listed_views.iter().flatten().filter(|&&index| self.views[index].is_voter()).count();
        assert!(
            record.majority_segment < record.segment
                || self.get_commit() == record.start
                || voter_count >= self.geometry.read_quorum(),
            "majority seal: version {} committed with {voter_count} voters",
            self.get_commit()
        );
    }

    /// Returns the fewest voters from which the array must recover.
    pub fn get_min_voter_count(&self) -> usize {
        self.compute_min_voter_count(self.get_record())
    }

    fn compute_min_voter_count(&self, record: &Record) -> usize {
        let has_one_release = record.iter_members().all(|(_, member)| member.release == record.min_release);
        if record.format == RecordFormat::V6 || has_one_release {
            self.geometry.majority_quorum()
        } else {
            self.geometry.read_quorum()
        }
    }

    /// Returns whether too few voters remain for any seal. One that the host is replacing still counts.
    pub fn is_lost(&self) -> bool {
        self.iter_voters().count() + self.count_pending_voters() < self.get_min_voter_count()
    }

    /// Counts the listed candidates that vote once they get the newest record, if enough voters of the previous record
    /// remain to decide it again.
    fn count_pending_voters(&self) -> usize {
        let [.., previous, _] = &self.records[..] else { return 0 };
        let previous_voters = self.views.iter().filter(|view| {
            view.is_alive && view.is_voter() && view.status.record.segment == previous.segment
        });
        if previous_voters.count() < self.compute_min_voter_count(previous) {
            return 0;
        }
        self.iter_listed_views()
            .filter(|view| view.get_prefill_stage() == Some(PrefillStage::Promised))
            .count()
    }

    pub fn count_majority_seals(&self) -> usize {
        self.records[1..].iter().filter(|record| record.majority_segment == record.segment).count()
    }

    /// `Lost` invites the operator to erase the volume, so it must be true for good unless the host has lied.
    pub(super) fn check_loss_report(&self) {
        assert!(
            !self.has_reported_loss || self.has_false_death || self.is_lost(),
            "loss report: a writer has reported the array as lost, and {} members vote",
            self.iter_voters().count()
        );
    }
}
