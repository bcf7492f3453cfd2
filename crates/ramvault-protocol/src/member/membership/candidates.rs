//! A voter's side of prefill: it holds `stable` back for each candidate, and serves it shards.

use std::time::Duration;

use crate::member::evidence::SwapProof;
use crate::member::{Member, PrefillStage};
use crate::message::{Body, PrefillRequest};
use crate::{Cap, Destination, DomainId, Identity, Lease, NodeKey, Record, Slot, Timestamp, Version};

/// A candidate repeats its request at least every `status_timeout`. A dead one delays erasure for this long.
const HOLD_LIFETIME: Duration = Duration::from_secs(3);

/// Marks the log that the incumbent sends with each `PrefillReply`. No `CatchUp` has this id.
pub(in crate::member) const COPY_REQUEST_ID: u64 = 0;

pub(in crate::member) struct Candidate {
    pub identity: Identity,
    pub slot: Slot,
    pub domain: Option<DomainId>,
    /// This member reports no `applied` above `hold`, which starts at or above every earlier report.
    hold: Version,
    /// The highest `applied` that the candidate has reported.
    applied: Option<Version>,
    /// The latest stage that the candidate has reported in this segment.
    stage: PrefillStage,
    /// The version at which the candidate began to fill, and the first range that it still needs.
    base: Option<Version>,
    first_needed_range: u32,
    /// `hold` ends with this lease, unless the member is sealed.
    lease: Lease,
    /// The candidate's highest `frontier`. It rises during the copy of a long log, while `applied` can stand still.
    frontier: Option<Version>,
    /// When `frontier` last rose, or `hold` had reached this member's `applied`.
    progress_time: Timestamp,
    /// When `hold` last rose, or had reached this member's `applied`.
    hold_time: Timestamp,
    /// See [`Member::set_successor_unreachable`].
    pub is_unreachable: bool,
}

impl Candidate {
    pub fn is_ready(&self) -> bool {
        self.stage >= PrefillStage::Ready && self.applied >= Some(self.hold)
    }

    pub fn find_swap_proof(&self) -> Option<SwapProof> {
        SwapProof::find(self.identity, self.stage, self.applied?, self.hold)
    }
}

#[derive(Default)]
pub(in crate::member) struct Candidates(Vec<Candidate>);

impl Candidates {
    pub fn iter(&self) -> impl Iterator<Item = &Candidate> {
        self.0.iter()
    }

    pub fn find_mut(&mut self, key: NodeKey) -> Option<&mut Candidate> {
        self.0.iter_mut().find(|candidate| candidate.identity.key == key)
    }

    /// Makes room for the new candidate `key` by dropping one that has not begun to fill, and that has a higher key
    /// unless the new one `has_begun`.
    /// Without a common order, waiting candidates could split the voters so that none gets a read quorum.
    fn evict_waiting_candidate(
        &mut self,
        key: NodeKey,
        has_begun: bool,
        shares_cap: impl Fn(&Candidate) -> bool,
    ) {
        let index = self.0.iter().position(|other| {
            shares_cap(other) && other.base.is_none() && (has_begun || other.identity.key > key)
        });
        if let Some(index) = index.filter(|_| self.find_mut(key).is_none()) {
            self.0.remove(index);
        }
    }

    pub fn find_lowest_hold(&self) -> Option<Version> {
        self.0.iter().map(|candidate| candidate.hold).min()
    }

    /// A decoder's sources must have applied the returned version, so that one decode serves every candidate.
    pub fn find_highest_base(&self) -> Option<Version> {
        self.0.iter().filter_map(|candidate| candidate.base).max()
    }

    /// Returns the candidates that are likely to need `range`, and for which a decode at `position` is new enough.
    pub fn iter_receivers(&self, range: u32, position: Version) -> impl Iterator<Item = &Candidate> {
        self.0.iter().filter(move |candidate| {
            candidate.stage < PrefillStage::Ready
                && candidate.first_needed_range <= range
                && candidate.base.is_some_and(|base| base <= position)
        })
    }

    /// Keeps the holds for the slots that both records give the same member. A promise ends with its segment.
    pub fn install(&mut self, old: &Record, new: &Record) {
        self.0.retain(|candidate| old.slots[candidate.slot.index()] == new.slots[candidate.slot.index()]);
        self.0.iter_mut().for_each(|candidate| candidate.stage = candidate.stage.min(PrefillStage::Filling));
    }
}

impl Member {
    /// A sealed member keeps every hold, because a record that it has proposed may list that candidate.
    pub(super) fn get_candidate_deadline(&self) -> Option<Timestamp> {
        self.membership
            .candidates
            .iter()
            .map(|candidate| candidate.lease.expiry_time())
            .min()
            .filter(|_| !self.is_sealed())
    }

    pub(in crate::member) fn expire_candidates(&mut self) {
        if self.get_candidate_deadline().is_some_and(|deadline| deadline <= self.now) {
            self.membership.candidates.0.retain(|candidate| candidate.lease.is_valid(self.now));
            self.replication.request_ack();
        }
    }

    /// Handles a message from an attested enclave that the record does not list.
    pub(in crate::member) fn handle_candidate_message(&mut self, from: Identity, body: Body) {
        let answer = match body {
            Body::Prefill(request) => return self.handle_prefill_request(from, request),
            Body::Refill { range, first_needed_range } => {
                return self.handle_candidate_refill(from.key, range, first_needed_range);
            }
            Body::Fetch(fetch) => self.create_fetch_answer(&fetch),
            // Under load, a candidate that asked only through the `commit` that it knew would never pass its skip barrier.
            Body::CatchUp { request_id, after, .. } if self.is_voter() => {
                self.create_catch_up_reply(request_id, after, self.sequence.last())
            }
            _ => return self.counters.refused_messages += 1,
        };
        self.send(Destination::Node(from.key), answer);
    }

    fn handle_prefill_request(&mut self, from: Identity, request: PrefillRequest) {
        let PrefillRequest { slot, stage, position, domain, has_seen_exit } = request;
        if self.record.get_destination(slot).is_none() || !self.is_voter() {
            return self.counters.refused_messages += 1;
        }
        // A candidate with shards sends no `Join`, and its swap needs a read quorum.
        if has_seen_exit {
            self.add_exited_slot(slot);
        }
        let has_capacity = self.has_domain_capacity(slot, domain);
        self.counters.domain_refusals += u64::from(!has_capacity);
        // A candidate that needs a lease reports that it is ready only during one.
        let may_be_listed =
            stage >= PrefillStage::Ready || domain.is_none_or(|domain| self.can_check_domain(slot, domain));
        // A candidate behind `stable` may have erased shards, and exits at the reply.
        if may_be_listed && position.is_some_and(|position| position.frontier >= self.sequence.stable()) {
            self.add_filled_candidate(from, slot, domain, stage);
        }
        let is_accepted =
            has_capacity && self.renew_candidate(from, slot, position.map(|position| position.frontier));
        if is_accepted && slot != self.slot {
            self.forward_peer_repair_hints(from.key, slot, position.is_some());
        }
        let mut hold = None;
        if let Some(candidate) = self.membership.candidates.find_mut(from.key) {
            let was_ready = candidate.is_ready();
            candidate.domain = domain;
            candidate.stage = stage.max(candidate.stage.min(PrefillStage::Filling));
            candidate.base = position.map(|position| position.base).or(candidate.base);
            candidate.applied = candidate.applied.max(position.map(|position| position.applied));
            if let Some(applied) = candidate.applied.filter(|&applied| applied > candidate.hold) {
                (candidate.hold, candidate.hold_time) = (applied, self.now);
                self.replication.request_ack();
            }
            hold = is_accepted.then_some(candidate.hold);
            if is_accepted && candidate.is_ready() {
                self.add_swap_reason(slot, was_ready);
            }
        }
        let (destination, progress) = (Destination::Node(from.key), self.get_progress());
        self.send(destination, Body::PrefillReply { progress, hold, needs_promise: false });
        let applied = self.sequence.applied();
        if let Some(position) = position.filter(|position| slot == self.slot && position.frontier < applied) {
            let log = self.create_catch_up_reply(COPY_REQUEST_ID, position.frontier, applied);
            self.send(destination, log);
        }
        if slot != self.slot {
            self.send_request([slot].into_iter().collect(), &Body::Status { progress, is_request: true });
        }
        if stage == PrefillStage::Promised {
            self.handle_swap_promise(from.key);
        }
    }

    /// Returns true if this member holds `stable` back for `identity` for another `HOLD_LIFETIME`.
    ///
    /// When the incumbent returns, the hold stays until it expires, so that the standby wipes itself first.
    fn renew_candidate(&mut self, identity: Identity, slot: Slot, frontier: Option<Version>) -> bool {
        // A successor that does not follow the log delays erasure, and at the spare limit the writer.
        // A stalled incumbent blocks `stable` anyway, until a swap.
        let timeout = if self.has_spare_pressure() { self.config.status_timeout } else { HOLD_LIFETIME };
        let (mut is_stuck, is_awaited) = (false, self.has_current_leave_request());
        if let Some(candidate) = self.membership.candidates.find_mut(identity.key) {
            if frontier > candidate.frontier || candidate.hold >= self.sequence.applied() {
                (candidate.frontier, candidate.progress_time) = (frontier.max(candidate.frontier), self.now);
            }
            // A candidate that too few voters accept can wait forever. It has no shards, so it gets a new hold.
            let is_waiting = slot != self.slot && candidate.frontier.is_none();
            if is_waiting && candidate.hold_time + HOLD_LIFETIME <= self.now {
                candidate.hold = candidate.hold.max(self.sequence.applied());
                self.replication.request_ack();
            }
            if candidate.hold >= self.sequence.applied() {
                candidate.hold_time = self.now;
            }
            // A successor that the writer outruns blocks erasure until it has filled, which only planned work may cost.
            let is_outrun = !is_awaited && candidate.hold_time + HOLD_LIFETIME <= self.now;
            is_stuck = slot == self.slot && (is_outrun || candidate.progress_time + timeout <= self.now);
        }
        let is_accepted = !is_stuck && (slot == self.slot || self.guess_is_stalled(slot));
        // Successors have their own cap, because one that lacks its margin waits for the standbys.
        let shares_cap = |other: &Candidate| (other.slot == self.slot) == (slot == self.slot);
        let count_rivals =
            |candidates: &Candidates| candidates.iter().filter(|other| shares_cap(other)).count();
        if is_accepted && count_rivals(&self.membership.candidates) >= self.config.limits.candidates {
            self.membership.candidates.evict_waiting_candidate(identity.key, frontier.is_some(), shares_cap);
        }
        let (lease, count) = (Lease::new(self.now, HOLD_LIFETIME), count_rivals(&self.membership.candidates));
        match self.membership.candidates.find_mut(identity.key) {
            Some(candidate) if is_stuck => candidate.lease = Lease::new(self.now, Duration::ZERO),
            Some(candidate) if is_accepted => candidate.lease = lease,
            None if is_accepted && !Cap::Candidates.mark_if(count >= self.config.limits.candidates) => {
                self.membership.candidates.0.push(Candidate {
                    identity,
                    slot,
                    domain: None,
                    hold: self.sequence.applied(),
                    applied: None,
                    stage: PrefillStage::Waiting,
                    base: None,
                    first_needed_range: 0,
                    lease,
                    frontier: None,
                    progress_time: self.now,
                    hold_time: self.now,
                    is_unreachable: false,
                });
            }
            _ => return false,
        }
        is_accepted
    }

    /// The incumbent sends its own cells, and any other voter decodes the range.
    fn handle_candidate_refill(&mut self, key: NodeKey, range: u32, first_needed_range: u32) {
        let candidate =
            self.membership.candidates.find_mut(key).filter(|_| range < self.refill_ranges.count());
        let Some(Candidate { slot, base: Some(base), first_needed_range: first_range, .. }) = candidate
        else {
            return self.counters.refused_messages += 1;
        };
        let (slot, base) = (*slot, *base);
        if slot != self.slot {
            *first_range = first_needed_range.min(range);
            return self.decode_range(slot, range);
        }
        // What this member decodes for others is of no use to its own successor.
        *first_range = u32::MAX;
        if base <= self.sequence.applied() {
            let sectors = self.refill_ranges.list_sectors(range);
            let (shards, damaged) = self.storage.read_table(&sectors, self.geometry.shard_bytes(), true);
            self.report_bad_tags(&damaged);
            self.counters.copied_ranges += 1;
            self.send(
                Destination::Node(key),
                Body::RefillReply { range, progress: self.get_progress(), shards },
            );
        }
    }

    /// Asks each ready candidate for `slot` to stay until the next record.
    pub(in crate::member) fn request_swap_promise(&mut self, slot: Slot) {
        let ready = self
            .membership
            .candidates
            .iter()
            .filter(|candidate| candidate.slot == slot && candidate.is_ready());
        let requests: Vec<_> =
            ready.map(|candidate| (candidate.identity.key, Some(candidate.hold))).collect();
        for (key, hold) in requests {
            let reply = Body::PrefillReply { progress: self.get_progress(), hold, needs_promise: true };
            self.send(Destination::Node(key), reply);
        }
    }

    /// Records whether the connected owner may be unable to reach the successor `key`. A handover waits meanwhile.
    /// Call it after each of the successor's requests, before the next timeout is handled.
    pub fn set_successor_unreachable(&mut self, key: NodeKey, is_unreachable: bool) {
        let Some(candidate) =
            self.membership.candidates.find_mut(key).filter(|other| other.slot == self.slot)
        else {
            return;
        };
        let was_unreachable = std::mem::replace(&mut candidate.is_unreachable, is_unreachable);
        if was_unreachable && !is_unreachable && self.has_leave_reason() {
            self.add_request();
        }
    }

    /// Returns whether a successor is ready, and waits because of [`Self::set_successor_unreachable`].
    pub fn has_unreachable_successor(&self) -> bool {
        self.membership.candidates.iter().any(|candidate| candidate.is_ready() && candidate.is_unreachable)
    }
}
