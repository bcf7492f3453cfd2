//! A voter's side of the Paxos instance that picks the next record.

use std::sync::Arc;
use std::time::Duration;

use crate::log_position::LogPosition;
use crate::member::Member;
use crate::member::evidence::PromiseProof;
use crate::message::{Ballot, Body};
use crate::{Record, Slot, SlotSet, Timestamp, Version};

/// Leveling is forced only after this many attempts in which every voter had time to promise.
const FORCED_LEVEL_FAILURES: u32 = 3;

#[derive(Clone, Copy)]
pub(in crate::member) struct LevelRequest {
    pub ballot: Ballot,
    pub start: Version,
    pub is_forced: bool,
    /// The promisers of a majority seal.
    pub majority: Option<SlotSet>,
}

#[derive(Default)]
pub(super) struct Acceptor {
    pub promised: Option<Ballot>,
    accepted: Option<(Ballot, Arc<Record>)>,
    /// From the `Prepare` of the highest ballot.
    round_trip: Option<(Ballot, Duration)>,
    pub sealed_since: Option<Timestamp>,
    /// The request that waits for catch-up to reach `LevelRequest::start`.
    pub level_request: Option<LevelRequest>,
    /// The ballot that is leveling, and since when.
    leveling: Option<(Ballot, Timestamp)>,
    /// Ballots of any proposer that stalled while leveling. Proposers take turns, so a count of each
    /// one's own failures would grow `slot_count` times more slowly.
    pub level_failure_count: u32,
}

impl Member {
    /// A sealed member acknowledges no write and answers no read until it installs the next record.
    pub fn is_sealed(&self) -> bool {
        self.seal.acceptor.promised.is_some()
    }

    /// Returns false, and tells the proposer, if a higher ballot was promised.
    fn promise(&mut self, from: Slot, ballot: Ballot) -> bool {
        if let Some(promised) = self.seal.acceptor.promised.filter(|&promised| promised > ballot) {
            self.send_to_slot(from, Body::Rejected { promised });
            return false;
        }
        if let Some((_, since)) = self.seal.acceptor.leveling.take_if(|(earlier, _)| *earlier < ballot) {
            // A ballot that a competitor ends sooner has not had time to fail.
            let has_stalled = since + self.config.retry_timeout * 4 <= self.now;
            self.seal.acceptor.level_failure_count =
                self.seal.acceptor.level_failure_count.saturating_add(has_stalled.into());
        }
        self.seal.acceptor.promised = Some(ballot);
        self.seal.acceptor.sealed_since.get_or_insert(self.now);
        if from != self.slot {
            self.yield_to_ballot(ballot);
        }
        true
    }

    /// Returns the round trip that the proposer of the promised ballot has announced, or 0 for this member's own ballot.
    pub(super) fn get_promised_round_trip(&self) -> Duration {
        let is_promised = |&(ballot, _): &(Ballot, _)| {
            Some(ballot) == self.seal.acceptor.promised && ballot.proposer != self.slot
        };
        self.seal.acceptor.round_trip.filter(is_promised).map_or(Duration::ZERO, |(_, round_trip)| round_trip)
    }

    pub(in crate::member) fn handle_prepare(&mut self, from: Slot, ballot: Ballot, round_trip: Duration) {
        self.seal.acceptor.round_trip = self.seal.acceptor.round_trip.max(Some((ballot, round_trip)));
        if self.promise(from, ballot) {
            let (accepted, is_damaged) = (self.seal.acceptor.accepted.clone(), self.reduces_margin());
            let LogPosition { last, protected } = self.get_unforced_position();
            let (domain, is_refilling) = (self.membership.domain(), !self.is_voter());
            let promise =
                Body::Promise { ballot, last, protected, accepted, is_damaged, domain, is_refilling };
            self.send_to_slot(from, promise);
        }
    }

    pub(in crate::member) fn handle_level(&mut self, from: Slot, request: LevelRequest) {
        let ballot = request.ballot;
        if ballot.proposer == from && self.promise(from, ballot) {
            self.seal.acceptor.level_request = Some(request);
            self.seal.acceptor.leveling.get_or_insert((ballot, self.now));
            self.expedite_catch_up();
            self.shorten_catch_up_backoff();
        }
    }

    pub(in crate::member) fn answer_level_request(&mut self) {
        let is_forced = self.seal.acceptor.level_request.is_some_and(|request| request.is_forced);
        let protected = if is_forced { self.sequence.protected() } else { self.get_leveled_version() };
        if let Some(LevelRequest { ballot, .. }) =
            self.seal.acceptor.level_request.take_if(|request| protected >= request.start)
        {
            self.send_to_slot(ballot.proposer, Body::Leveled { ballot });
        }
    }

    pub(in crate::member) fn handle_accept(&mut self, from: Slot, ballot: Ballot, record: Arc<Record>) {
        // Accepting also promises. Otherwise a voter that missed the Prepare could still accept a lower ballot.
        if self.promise(from, ballot) {
            self.seal.acceptor.accepted = Some((ballot, record));
            self.seal.acceptor.leveling = None;
            self.send_to_slot(from, Body::Accepted { ballot });
        }
    }

    /// Only `proof` permits a forced level. `level_failure_count` merely delays it.
    pub(super) fn should_force_level(&self, proof: Option<PromiseProof>) -> bool {
        proof.is_some() && self.has_stalled_level()
    }

    pub(super) fn has_stalled_level(&self) -> bool {
        self.seal.acceptor.level_failure_count >= FORCED_LEVEL_FAILURES
    }
}
