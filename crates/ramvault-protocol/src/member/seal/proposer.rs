//! Ends a segment: probe, prepare, level, accept.

use std::sync::Arc;
use std::time::Duration;

use super::preemptions::Preemptions;
use super::proposal_reasons::ProbeResult;
use crate::backoff::{compute_backoff, is_due};
use crate::log_position::{LogPosition, find_durable_version};
use crate::member::Member;
use crate::member::evidence::PromiseProof;
use crate::member::membership::Targets;
use crate::message::{Ballot, Body};
use crate::{Backoff, Destination, Record, RecordFormat, Slot, SlotSet, Timestamp, Version};

/// A phase is abandoned after this many retransmissions without a new answer.
const MAX_PHASE_RETRIES: u32 = 3;

/// Further failures do not raise the timeouts of a phase.
const MAX_TIMEOUT_DOUBLINGS: u32 = 3;

/// A proposer with a longer round trip abandons its own phases.
const MAX_YIELD_TIME: Duration = Duration::from_secs(2);

/// The time between two requests of a proposer, in its round trips. A level takes two, or three with a retry.
const ROUND_TRIPS_PER_PHASE: u32 = 3;

/// In format 6 every proposer announces its round trip, so preemptions need only cover jitter.
const MAX_PREEMPTED_YIELD_TIME: Duration = Duration::from_millis(250);

enum Phase {
    Probe {
        /// The id and the time of each transmission, so that a lost one does not count as a delay.
        attempts: Vec<(u64, Timestamp)>,
        result: ProbeResult,
    },
    Prepare {
        ballot: Ballot,
        probe: ProbeResult,
        positions: Vec<(Slot, LogPosition)>,
        refilling_promises: SlotSet,
        undamaged_promises: SlotSet,
        adopted: Option<(Ballot, Arc<Record>)>,
        /// Whether the probe found no read quorum.
        is_majority_seal: bool,
    },
    /// Brings a write quorum up to the record's `start`, so that it survives before anything depends on it.
    Level {
        ballot: Ballot,
        record: Arc<Record>,
        is_forced: bool,
        /// These slots do not count toward the quorum, because `record` ends their shards.
        removed_slots: SlotSet,
    },
    /// The forced level of a majority seal, or of an adopted record of one.
    MajorityLevel {
        ballot: Ballot,
        record: Arc<Record>,
        promisers: SlotSet,
        /// An answer from one of these slots ends `ballot`, because that slot's shards may complete a read quorum.
        removed_slots: SlotSet,
    },
    /// Counts the margin of a leave again, because the level reads cells and so may have detected damage.
    MarginCheck {
        ballot: Ballot,
        record: Arc<Record>,
        probe_id: u64,
        undamaged_voters: SlotSet,
    },
    Accept {
        ballot: Ballot,
        record: Arc<Record>,
        quorum: usize,
    },
}

struct Proposal {
    phase: Phase,
    answered: SlotSet,
    started: Timestamp,
    deadline: Timestamp,
    retry_count: u32,
    /// Whether a timeout has followed the answers of a read quorum.
    has_waited_for_rest: bool,
}

impl Proposal {
    fn is_unanswered_probe(&self, own_slot: Slot) -> bool {
        matches!(self.phase, Phase::Probe { .. }) && self.answered.iter().all(|slot| slot == own_slot)
    }

    fn get_ballot(&self) -> Option<Ballot> {
        match self.phase {
            Phase::Probe { .. } => None,
            Phase::Prepare { ballot, .. }
            | Phase::Level { ballot, .. }
            | Phase::MajorityLevel { ballot, .. }
            | Phase::MarginCheck { ballot, .. }
            | Phase::Accept { ballot, .. } => Some(ballot),
        }
    }
}

#[derive(Default)]
pub(super) struct Proposer {
    /// Boxed, because an inline `None` can keep stale stack bytes, and so a fragment of a shard.
    proposal: Option<Box<Proposal>>,
    /// No proposal starts before this time, so that another proposer can finish.
    pub hold_until: Timestamp,
    failure_count: u32,
    highest_round: u64,
    /// The longest round trip among the answers that the last probe needed.
    round_trip: Duration,
    preemptions: Preemptions,
}

impl Proposer {
    /// A probe competes with no ballot, so it counts only while that raises the timeouts. A higher `failure_count`
    /// would only prolong a seal after the outage.
    fn record_failed_probe(&mut self) {
        self.failure_count += u32::from(self.failure_count < MAX_TIMEOUT_DOUBLINGS);
    }

    /// A leaver that was too slow for its last ballot keeps the timeouts that its failed probes have raised.
    pub fn enter_segment(&mut self, now: Timestamp, leaver_slot: Option<Slot>) {
        let preempted_slot = self.preemptions.enter_segment(now);
        let is_distant = leaver_slot.is_some() && leaver_slot == preempted_slot;
        let failure_count = if is_distant { self.failure_count } else { 0 };
        *self = Self { failure_count, preemptions: std::mem::take(&mut self.preemptions), ..Self::default() };
    }
}

impl Member {
    pub(super) fn get_proposer_deadline(&self) -> Option<Timestamp> {
        match &self.seal.proposer.proposal {
            Some(proposal) => Some(proposal.deadline),
            None if self.is_voter() => {
                // No other voter has that reason, so no proposal competes with it.
                let rank = if self.can_hand_over() { 0 } else { self.slot.0 };
                let stagger = self.config.proposal_stagger * u32::from(rank);
                Some(self.find_reason_time()?.max(self.seal.proposer.hold_until) + stagger)
            }
            None => None,
        }
    }

    pub(in crate::member) fn handle_proposer_timeout(&mut self) {
        if !is_due(self.get_proposer_deadline(), self.now) {
            return;
        }
        let Some(proposal) = &mut self.seal.proposer.proposal else {
            self.seal.proposer.round_trip = Duration::ZERO;
            return self.start_phase(Phase::Probe { attempts: Vec::new(), result: ProbeResult::default() });
        };
        if let Phase::Probe { result, .. } = &mut proposal.phase {
            result.has_waited = proposal.started + self.config.probe_timeout <= self.now;
        }
        proposal.has_waited_for_rest = proposal.answered.len() >= self.geometry.read_quorum();
        proposal.retry_count += 1;
        let is_exhausted = proposal.retry_count > MAX_PHASE_RETRIES;
        if self.advance_phase() {
            return;
        }
        if !is_exhausted {
            return self.send_phase_requests();
        }
        if let Some(Proposal { phase: Phase::Probe { result, .. }, .. }) =
            self.seal.proposer.proposal.as_deref()
        {
            // The host must see why its member stays, also without a quorum.
            self.check_leave(result.undamaged_voters);
        }
        self.abandon_proposal();
    }

    fn start_phase(&mut self, phase: Phase) {
        let (started, deadline) = (self.now, self.now);
        self.seal.proposer.proposal = Some(Box::new(Proposal {
            phase,
            answered: SlotSet::default(),
            started,
            deadline,
            retry_count: 0,
            has_waited_for_rest: false,
        }));
        self.send_phase_requests();
    }

    fn send_phase_requests(&mut self) {
        let (request_id, round_trip) = (self.create_request_id(), self.seal.proposer.round_trip);
        let Some(proposal) = &mut self.seal.proposer.proposal else { return };
        let attempt_count =
            proposal.retry_count + self.seal.proposer.failure_count.min(MAX_TIMEOUT_DOUBLINGS);
        let timeout = compute_backoff(self.config.retry_timeout, attempt_count);
        proposal.deadline =
            self.now + timeout + if proposal.get_ballot().is_some() { round_trip } else { Duration::ZERO };
        let request = match proposal.phase {
            Phase::Probe { ref mut attempts, ref result } => {
                attempts.push((request_id, self.now));
                if !result.has_waited {
                    proposal.deadline = proposal.deadline.min(proposal.started + self.config.probe_timeout);
                }
                Body::Probe { probe_id: request_id }
            }
            Phase::Prepare { ballot, is_majority_seal: true, .. } => {
                Body::MajorityPrepare { ballot, round_trip }
            }
            Phase::Prepare { ballot, .. } => Body::Prepare { ballot, round_trip },
            Phase::Level { ballot, ref record, is_forced, .. } => {
                Body::Level { ballot, start: record.start, is_forced }
            }
            Phase::MajorityLevel { ballot, ref record, promisers, .. } => {
                Body::MajorityLevel { ballot, start: record.start, promisers }
            }
            Phase::MarginCheck { probe_id, .. } => Body::Probe { probe_id },
            Phase::Accept { ballot, ref record, .. } => Body::Accept { ballot, record: record.clone() },
        };
        let unanswered = self.record.get_occupied_slots().difference(proposal.answered);
        // Without any answer, the link is down or slow. Every voter repeats its probe, and all those copies would fill it.
        if proposal.retry_count > 0 && proposal.is_unanswered_probe(self.slot) {
            let index = self.slot.index() + request_id as usize;
            self.ask_targets(Targets::from(unanswered).take_one(index), &request);
        } else {
            self.send_request(unanswered, &request);
        }
    }

    fn abandon_proposal(&mut self) {
        match self.seal.proposer.proposal.take().map(|proposal| proposal.phase) {
            Some(Phase::Probe { .. }) => self.seal.proposer.record_failed_probe(),
            Some(_) => self.seal.proposer.failure_count = self.seal.proposer.failure_count.saturating_add(1),
            None => {}
        }
        self.hold_proposals();
    }

    fn get_min_yield_time(&self) -> Duration {
        self.config.retry_timeout * 2
    }

    fn hold_proposals(&mut self) {
        self.discard_finished_tag_check();
        let (min_time, preemption_count) =
            (self.get_min_yield_time(), self.seal.proposer.preemptions.get_count(self.now, self.slot));
        let is_announced = self.record.format >= RecordFormat::V6;
        let max_time = if is_announced { MAX_PREEMPTED_YIELD_TIME } else { MAX_YIELD_TIME };
        let yield_time = Backoff::new(min_time, max_time).get_delay(preemption_count.saturating_mul(2));
        let phase_time =
            self.get_promised_round_trip().saturating_mul(ROUND_TRIPS_PER_PHASE).min(MAX_YIELD_TIME);
        let backoff = compute_backoff(min_time, self.seal.proposer.failure_count).max(yield_time);
        self.seal.proposer.hold_until = self.now + phase_time + backoff + self.draw_jitter(backoff);
    }

    /// Leaves the segment's end to the proposer of `ballot`, which this member has just promised.
    pub(super) fn yield_to_ballot(&mut self, ballot: Ballot) {
        self.seal.proposer.preemptions.record_request(ballot.proposer, self.now, self.get_min_yield_time());
        match self.seal.proposer.proposal.as_deref().map(Proposal::get_ballot) {
            Some(Some(own_ballot)) if own_ballot > ballot => {}
            Some(Some(_)) => self.abandon_proposal(),
            Some(None) | None => {
                self.seal.proposer.proposal = None;
                self.hold_proposals();
            }
        }
    }

    /// Call after a new `Join`, which every voter gets at about the same time. If their probes all ended now, they
    /// would compete, whereas new ones are staggered.
    pub(super) fn restart_waiting_probe(&mut self) {
        let has_waited = |proposal: &mut Box<Proposal>| match &proposal.phase {
            Phase::Probe { result, .. } => result.has_waited,
            _ => false,
        };
        if self.seal.proposer.proposal.take_if(has_waited).is_some() {
            self.seal.proposer.hold_until = self.now;
        }
    }

    pub(in crate::member) fn handle_proposal_reply(&mut self, from: Slot, reply: Body) {
        if let Body::ProbeReply { is_owner_disconnected, .. } = reply {
            self.record_owner_session(from, is_owner_disconnected);
        }
        let Some(proposal) =
            self.seal.proposer.proposal.as_mut().filter(|proposal| !proposal.answered.contains(from))
        else {
            return;
        };
        let (own_ballot, mut has_link_returned) = (proposal.get_ballot(), false);
        let is_first_answer = from != self.slot && proposal.is_unanswered_probe(self.slot);
        match (&mut proposal.phase, reply) {
            (
                Phase::Probe { attempts, result },
                Body::ProbeReply { probe_id, progress, is_writer_silent, is_damaged, .. },
            ) if let Some(&(_, send_time)) = attempts.iter().find(|&&(id, _)| id == probe_id) => {
                has_link_returned = is_first_answer && probe_id != attempts[0].0;
                // A margin also needs the slower members.
                if result.voters.len() < self.geometry.read_quorum() || self.seal.reasons.needs_margin() {
                    self.seal.proposer.round_trip =
                        self.seal.proposer.round_trip.max(self.now.saturating_sub(send_time));
                }
                result.answered.insert(from);
                if progress.is_voter {
                    result.voters.insert(from);
                    if !is_damaged {
                        result.undamaged_voters.insert(from);
                    }
                    if is_writer_silent {
                        result.writer_silent_voters.insert(from);
                    }
                }
            }
            (
                Phase::Prepare { probe, positions, refilling_promises, undamaged_promises, adopted, .. },
                Body::Promise { ballot, last, protected, accepted, is_damaged, domain, is_refilling },
            ) if Some(ballot) == own_ballot => {
                probe.answered.insert(from);
                probe.domains.set_domain(from, domain);
                positions.push((from, LogPosition { last, protected }));
                if is_refilling {
                    refilling_promises.insert(from);
                }
                if !is_damaged {
                    undamaged_promises.insert(from);
                }
                let get_ballot =
                    |accepted: &Option<(Ballot, _)>| accepted.as_ref().map(|&(ballot, _)| ballot);
                if get_ballot(&accepted) > get_ballot(adopted) {
                    *adopted = accepted;
                }
            }
            (
                Phase::MarginCheck { probe_id: expected, undamaged_voters, .. },
                Body::ProbeReply { probe_id, progress, is_damaged, .. },
            ) if probe_id == *expected => {
                if progress.is_voter && !is_damaged {
                    undamaged_voters.insert(from);
                }
            }
            (
                Phase::MajorityLevel { removed_slots, .. },
                Body::Promise { ballot, .. } | Body::Leveled { ballot },
            ) if Some(ballot) == own_ballot && removed_slots.contains(from) => {
                return self.abandon_proposal();
            }
            (Phase::MajorityLevel { promisers, .. }, Body::Leveled { ballot })
                if Some(ballot) == own_ballot && promisers.contains(from) => {}
            (Phase::Level { .. }, Body::Leveled { ballot })
            | (Phase::Accept { .. }, Body::Accepted { ballot })
                if Some(ballot) == own_ballot => {}
            (_, Body::Rejected { promised }) if own_ballot.is_some_and(|ballot| ballot < promised) => {
                self.seal.proposer.highest_round = self.seal.proposer.highest_round.max(promised.round);
                return self.abandon_proposal();
            }
            _ => return,
        }
        proposal.answered.insert(from);
        if !self.advance_phase() && has_link_returned {
            self.send_phase_requests();
        }
    }

    /// Returns true if the phase had its quorum and has ended.
    fn advance_phase(&mut self) -> bool {
        let Some(proposal) = self.seal.proposer.proposal.take() else { return true };
        if !self.is_phase_complete(&proposal) {
            self.seal.proposer.proposal = Some(proposal);
            return false;
        }
        match proposal.phase {
            Phase::Probe { result, .. }
                if self.needs_majority_seal(&result) || self.confirm_reasons(&result) =>
            {
                let promised_round = self.seal.acceptor.promised.map_or(0, |ballot| ballot.round);
                self.seal.proposer.highest_round =
                    self.seal.proposer.highest_round.max(promised_round).saturating_add(1);
                let ballot = Ballot { round: self.seal.proposer.highest_round, proposer: self.slot };
                self.seal.proposer.preemptions.record_request(self.slot, self.now, self.get_min_yield_time());
                self.start_phase(Phase::Prepare {
                    ballot,
                    is_majority_seal: result.voters.len() < self.geometry.read_quorum(),
                    probe: result,
                    positions: Vec::new(),
                    refilling_promises: SlotSet::default(),
                    undamaged_promises: SlotSet::default(),
                    adopted: None,
                });
            }
            Phase::Probe { result, .. } => {
                // The next probe waits longer for the members that the margin lacks.
                if self.get_leave_refusal().is_some() && result.answered != self.record.get_occupied_slots() {
                    self.seal.proposer.record_failed_probe();
                }
                self.discard_finished_tag_check();
                let backoff = self.config.orphan_timeout / 4;
                self.seal.proposer.hold_until = self.now + backoff + self.draw_jitter(backoff);
            }
            // `record` may have been decided, so this ballot adopts it even with dead members. Another seal then follows.
            Phase::Prepare { ballot, adopted: Some((_, record)), is_majority_seal, .. }
                if is_majority_seal || record.is_from_majority_seal() =>
            {
                self.counters.adopted_records += 1;
                let (promisers, removed_slots) = (proposal.answered, SlotSet::default());
                self.start_phase(Phase::MajorityLevel { ballot, record, promisers, removed_slots });
            }
            Phase::Prepare {
                ballot, probe, positions, refilling_promises, is_majority_seal: true, ..
            } => {
                // The order may have expired since the probe, and a member that it names may have promised.
                let Some(proof) = self.find_majority_proof(&probe) else {
                    self.hold_proposals();
                    return true;
                };
                let start = self.choose_majority_start(&positions, refilling_promises);
                let holders = positions
                    .iter()
                    .filter(|(slot, position)| position.last >= start && !refilling_promises.contains(*slot));
                if !proof.permits_start(self.geometry, holders.count()) {
                    self.seal.proposer.record_failed_probe();
                    self.hold_proposals();
                    return true;
                }
                self.counters.majority_seals += 1;
                let record = Arc::new(self.create_majority_record(start, &proof));
                let (promisers, removed_slots) = (proposal.answered, self.list_removed_slots(&record));
                self.start_phase(Phase::MajorityLevel { ballot, record, promisers, removed_slots });
            }
            Phase::Prepare { ballot, adopted: Some(accepted), .. } => {
                self.counters.adopted_records += 1;
                let proof = PromiseProof::from_accepted_record(&accepted);
                // `accepted` was leveled before any voter accepted it, and a read quorum may now have to include a removed member.
                self.start_level(ballot, accepted.1, Some(proof), SlotSet::default());
            }
            Phase::Prepare { ballot, probe, positions, undamaged_promises, adopted: None, .. } => {
                let start = self.choose_start(positions.into_iter().map(|(_, position)| position));
                let record = Arc::new(self.create_next_record(start, &probe, undamaged_promises));
                let proof = PromiseProof::from_promises(&self.record, &record, proposal.answered);
                let removed_slots = self.list_removed_slots(&record);
                self.start_level(ballot, record, proof, removed_slots);
            }
            // An adopted record has no `removed_slots`. It may have been decided, so nothing may stop it.
            Phase::Level { ballot, record, removed_slots, .. }
                if removed_slots.difference(record.get_occupied_slots()).contains(self.slot) =>
            {
                let (probe_id, undamaged_voters) = (self.create_request_id(), SlotSet::default());
                // A probe does not renew the voters' yield time, which would have to span two round trips.
                for slot in self.get_other_slots().iter() {
                    self.send_to_slot(
                        slot,
                        Body::Prepare { ballot, round_trip: self.seal.proposer.round_trip },
                    );
                }
                self.start_phase(Phase::MarginCheck { ballot, record, probe_id, undamaged_voters });
            }
            // Nobody has accepted the record, so the next ballot chooses another.
            Phase::MarginCheck { undamaged_voters, .. } if !self.confirm_vacancy(undamaged_voters) => {
                self.hold_proposals()
            }
            Phase::Level { ballot, record, .. } | Phase::MarginCheck { ballot, record, .. } => {
                self.start_phase(Phase::Accept { ballot, record, quorum: self.geometry.write_quorum() })
            }
            Phase::MajorityLevel { ballot, record, .. } => {
                self.start_phase(Phase::Accept { ballot, record, quorum: self.geometry.majority_quorum() })
            }
            Phase::Accept { record, .. } => self.announce_decision(record),
        }
        true
    }

    fn list_removed_slots(&self, next: &Record) -> SlotSet {
        let removed = self.record.iter_members().filter(|(_, member)| next.find_slot(member.key).is_none());
        removed.map(|(slot, _)| slot).collect()
    }

    fn start_level(
        &mut self,
        ballot: Ballot,
        record: Arc<Record>,
        proof: Option<PromiseProof>,
        removed_slots: SlotSet,
    ) {
        self.start_phase(Phase::Level {
            ballot,
            record,
            is_forced: self.should_force_level(proof),
            removed_slots,
        });
    }

    /// A margin needs more answers than a quorum. Distant members get all retries, unless that delays an attach, or
    /// prolongs a seal although no probe has found the margin.
    fn should_wait_for_margin(&self, proposal: &Proposal) -> bool {
        let (undamaged_voters, is_urgent) = match &proposal.phase {
            Phase::Probe { result, .. } => (result.undamaged_voters, self.is_sealed()),
            Phase::Prepare { probe, undamaged_promises, .. } => {
                (*undamaged_promises, self.lacks_margin(probe.undamaged_voters))
            }
            Phase::MarginCheck { undamaged_voters, .. } => (*undamaged_voters, false),
            Phase::Level { .. } | Phase::MajorityLevel { .. } | Phase::Accept { .. } => return false,
        };
        let has_timed_out = proposal.has_waited_for_rest
            && (is_urgent || self.seal.reasons.owner.is_some() || proposal.retry_count > MAX_PHASE_RETRIES);
        !has_timed_out
            && proposal.answered != self.record.get_occupied_slots()
            && self.lacks_margin(undamaged_voters)
    }

    fn is_phase_complete(&self, proposal: &Proposal) -> bool {
        let answer_count = proposal.answered.len();
        match &proposal.phase {
            // The next two arms precede the wait for a margin, which no majority seal has.
            Phase::Probe { result, .. } if self.needs_majority_seal(result) => true,
            // Each further promise can show that an undecodable write never committed. A joiner may vote by now.
            Phase::Prepare { probe, is_majority_seal: true, .. } => {
                probe.answered.difference(proposal.answered).is_empty()
            }
            _ if self.should_wait_for_margin(proposal) => false,
            Phase::MarginCheck { .. } => true,
            Phase::Probe { result, .. }
                if self.seal.proposer.failure_count == 0
                    && proposal.retry_count <= MAX_PHASE_RETRIES
                    && self.expects_further_join(result) =>
            {
                false
            }
            Phase::Probe { result, .. } => {
                result.voters.len() >= self.geometry.read_quorum() && !self.must_wait_for_probe(result)
            }
            Phase::Prepare { .. } => {
                // After leveling failed, more promises may show that the undecodable write never committed.
                let has_waited =
                    proposal.retry_count > 0 || answer_count == self.record.get_occupied_slots().len();
                answer_count >= self.geometry.read_quorum()
                    && (self.seal.acceptor.level_failure_count == 0 || has_waited)
            }
            Phase::Level { removed_slots, .. } => {
                proposal.answered.difference(*removed_slots).len() >= self.geometry.write_quorum()
            }
            Phase::MajorityLevel { .. } => answer_count >= self.geometry.majority_quorum(),
            Phase::Accept { quorum, .. } => answer_count >= *quorum,
        }
    }

    /// Returns the lowest sequence number that covers every write that may have committed.
    fn choose_start(&self, positions: impl Iterator<Item = LogPosition>) -> Version {
        // A slot that has not promised may hold anything. The promises of a read quorum decode everything through
        // the result. Those of a majority may not, and a lower result could roll back a committed write.
        let positions = positions.chain(std::iter::repeat(LogPosition::MAX));
        find_durable_version(self.geometry, positions.take(self.geometry.slot_count())).max(self.record.start)
    }

    /// Counts a vacant slot and each of `refilling_slots` as no holder, as the writer does, so that only a removed member
    /// can make a write undecodable. A write that every promiser has may still have committed, because all members had it.
    fn choose_majority_start(&self, positions: &[(Slot, LogPosition)], refilling_slots: SlotSet) -> Version {
        let held_by_all = positions.iter().map(|(_, position)| position.last).min().unwrap_or_default();
        let vacant_count = self.geometry.slot_count() - self.record.get_occupied_slots().len();
        let voters = positions.iter().filter(|(slot, _)| !refilling_slots.contains(*slot));
        let others = std::iter::repeat_n(LogPosition::default(), vacant_count + refilling_slots.len());
        self.choose_start(voters.map(|&(_, position)| position).chain(others)).max(held_by_all)
    }

    fn announce_decision(&mut self, record: Arc<Record>) {
        let joiners = record.iter_members().filter(|(_, member)| self.record.find_slot(member.key).is_none());
        let others = self.record.iter_members().filter(|&(slot, _)| slot != self.slot);
        let receivers: Vec<_> =
            others.chain(joiners).map(|(slot, member)| Destination::Member(slot, member.key)).collect();
        for destination in receivers {
            self.send(destination, Body::Record(record.clone()));
        }
        self.handle_record(self.identity.key, record);
    }
}
