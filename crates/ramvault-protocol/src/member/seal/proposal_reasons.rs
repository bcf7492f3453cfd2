//! Why and when a voter ends the segment, and what it changes in the next record.

use std::collections::BTreeMap;
use std::time::Duration;

use ramvault_codec::Geometry;

use super::leave::LeaveRequest;
use super::lifecycle_request::LifecycleRequest;
use super::majority_seal::RecoveryRequest;
use super::owner_request::OwnerRequest;
use crate::backoff::find_earliest;
use crate::member::evidence::RemovalProof;
use crate::member::{Member, PrefillStage};
use crate::{
    DomainId, Identity, Lease, Record, Release, Segment, Slot, SlotDomains, SlotSet, Timestamp, Version,
};

/// A joiner repeats its request at least once a second, so an older request is from a dead one.
const JOIN_LIFETIME: Duration = Duration::from_secs(3);

struct JoinRequest {
    joiner: Identity,
    domain: Option<DomainId>,
    replaces: Segment,
    /// How many undamaged voters must remain. 0 for a join without a margin, and for a vacant slot.
    required_count: usize,
    lease: Lease,
}

/// A candidate that has shards. A majority seal lists it as a joiner.
struct FilledCandidate {
    identity: Identity,
    domain: Option<DomainId>,
    stage: PrefillStage,
    lease: Lease,
}

/// Authenticated requests that wait for a record.
#[derive(Default)]
pub(super) struct Reasons {
    pub owner: Option<OwnerRequest>,
    pub leave: Option<LeaveRequest>,
    pub lifecycle: Option<LifecycleRequest>,
    pub recovery: Option<RecoveryRequest>,
    joins: BTreeMap<Slot, JoinRequest>,
    filled_candidates: BTreeMap<Slot, FilledCandidate>,
    /// The slots whose member the host of a joiner or a candidate saw exit.
    pub exited_slots: SlotSet,
    /// The slots of silent members that have a ready candidate.
    pub swap_slots: SlotSet,
    /// Such slots that wait for a further candidate, and when the first candidate of this segment was ready.
    pub deferred_swap_slots: SlotSet,
    pub first_ready_time: Option<Timestamp>,
    pub has_promised_candidate: bool,
    /// When a candidate that this member has refused first reported a promise in this segment.
    pub refused_promise_time: Option<Timestamp>,
    /// Whether the record lacks this member's current domain.
    pub has_domain_update: bool,
    min_release: Option<Release>,
    /// When the oldest request arrived.
    since: Option<Timestamp>,
}

impl Reasons {
    pub fn has_join(&self, slot: Slot) -> bool {
        self.joins.contains_key(&slot)
    }

    pub fn clear_joins(&mut self) {
        self.joins.clear();
    }

    pub fn needs_margin(&self) -> bool {
        self.leave.is_some() || self.joins.values().any(|join| join.required_count > 0)
    }

    /// Returns the enclaves that still repeat their request, those with shards first if `needs_tables`. Otherwise a
    /// joiner has its slot, because its host reports its exit, while a dead candidate may block the next seal.
    pub fn iter_joiners(
        &self,
        now: Timestamp,
        needs_tables: bool,
    ) -> impl Iterator<Item = (Slot, Identity, Option<DomainId>)> {
        let has_live_joiner = move |slot| self.joins.get(slot).is_some_and(|join| join.lease.is_valid(now));
        let candidates = (self.filled_candidates.iter())
            .filter(move |(slot, _)| needs_tables || !has_live_joiner(slot))
            .map(|(&slot, other)| (other.lease, (slot, other.identity, other.domain)));
        let joins = self.joins.iter().map(|(&slot, join)| (join.lease, (slot, join.joiner, join.domain)));
        candidates.chain(joins).filter(move |(lease, _)| lease.is_valid(now)).map(|(_, joiner)| joiner)
    }

    /// Returns true if the last request of a candidate that has shards is still valid, but arrived before `since`.
    pub fn has_silent_candidate(&self, since: Timestamp, now: Timestamp) -> bool {
        let renewed_lease = Lease::new(since, JOIN_LIFETIME);
        self.filled_candidates.values().any(|other| other.lease.is_valid(now) && other.lease < renewed_lease)
    }

    /// Keeps the requests that `record` neither grants nor outdates.
    pub fn install(&mut self, geometry: Geometry, record: &Record, now: Timestamp) {
        self.owner.take_if(|request| !request.is_valid(record, now));
        self.lifecycle = None;
        self.recovery = None;
        self.filled_candidates.clear();
        (self.swap_slots, self.has_promised_candidate, self.refused_promise_time) = Default::default();
        (self.deferred_swap_slots, self.first_ready_time) = Default::default();
        self.min_release.take_if(|release| *release <= record.min_release);
        self.joins.retain(|slot, join| {
            join.replaces == record.slots[slot.index()].join_segment
                && join.joiner.release >= record.min_release
                && record.domains.has_capacity(geometry, *slot, join.domain)
        });
        self.exited_slots = self.exited_slots.iter().filter(|&slot| self.has_join(slot)).collect();
        self.since = (self.has_request() || self.leave.is_some()).then_some(now);
    }

    /// Ignores `leave`, which stays set even after a probe has refused the leave.
    fn has_request(&self) -> bool {
        self.owner.is_some()
            || self.lifecycle.is_some()
            || self.min_release.is_some()
            || !self.joins.is_empty()
            || !self.swap_slots.is_empty()
            || self.has_promised_candidate
            || self.has_domain_update
    }
}

/// What the voters answered to a probe.
#[derive(Clone, Default)]
pub(in crate::member) struct ProbeResult {
    /// Every member that answered, voter or not. The next record replaces no member in `answered`.
    pub answered: SlotSet,
    pub voters: SlotSet,
    pub undamaged_voters: SlotSet,
    pub writer_silent_voters: SlotSet,
    /// From the promises that followed the probe.
    pub domains: SlotDomains,
    /// Whether the members outside `answered` had `probe_timeout` to answer.
    pub has_waited: bool,
}

impl Member {
    pub(in crate::member) fn handle_join(
        &mut self,
        joiner: Identity,
        slot: Slot,
        replaces: Segment,
        margin: u8,
        has_seen_exit: bool,
        domain: Option<DomainId>,
    ) {
        // `replaces` ties the request to one occupancy, so a delayed one cannot replace a later member.
        let occupancy =
            self.record.slots.get(slot.index()).filter(|occupancy| occupancy.join_segment == replaces);
        let Some(occupancy) = occupancy else { return self.counters.refused_messages += 1 };
        if has_seen_exit {
            self.seal.reasons.exited_slots.insert(slot);
        }
        let has_margin = margin > 0 && occupancy.member.is_some();
        let required_count = if has_margin { self.geometry.read_quorum() + usize::from(margin) } else { 0 };
        let request = JoinRequest {
            joiner,
            domain,
            replaces,
            required_count,
            lease: Lease::new(self.now, JOIN_LIFETIME),
        };
        if self.seal.reasons.joins.insert(slot, request).is_none() {
            self.add_request();
            self.restart_waiting_probe();
        }
    }

    /// Returns true if a join is pending, and another member has just stopped answering. Its joiner is likely to
    /// follow, and would otherwise need its own seal, and the ranges that it has missed (`journal/join-seal.md`).
    pub(super) fn expects_further_join(&self, probe: &ProbeResult) -> bool {
        let Reasons { joins, owner, .. } = &self.seal.reasons;
        let mut unanswered = self.record.get_occupied_slots().difference(probe.answered).iter();
        !joins.is_empty()
            && owner.is_none()
            && !self.is_sealed()
            && unanswered.any(|slot| !joins.contains_key(&slot) && !self.guess_is_silent(slot))
    }

    /// Returns true if a leave or a join needs more than `undamaged_voters`.
    pub(super) fn lacks_margin(&self, undamaged_voters: SlotSet) -> bool {
        self.find_leave_refusal(undamaged_voters).is_some()
            || self.seal.reasons.joins.values().any(|join| undamaged_voters.len() < join.required_count)
    }

    /// Asks for a record with `min_release`. The caller has checked the release key's signature.
    /// The request is ignored while a member of the current record runs an older release, or lacks a line without a
    /// header.
    pub fn request_min_release(&mut self, now: Timestamp, min_release: Release) {
        self.now = now;
        let is_satisfied = self.record.iter_members().all(|(_, member)| member.release >= min_release);
        if is_satisfied
            && !self.has_unstable_headerless_line()
            && min_release > self.seal.reasons.min_release.unwrap_or(self.record.min_release)
        {
            self.seal.reasons.min_release = Some(min_release);
            self.add_request();
        }
    }

    /// Of the live candidates for `slot` that have shards, keeps the one with the highest `stage`.
    pub(in crate::member) fn add_filled_candidate(
        &mut self,
        identity: Identity,
        slot: Slot,
        domain: Option<DomainId>,
        stage: PrefillStage,
    ) {
        let candidates = &mut self.seal.reasons.filled_candidates;
        let has_better_rival = candidates.get(&slot).is_some_and(|other| {
            other.identity != identity && other.stage > stage && other.lease.is_valid(self.now)
        });
        if !has_better_rival {
            let lease = Lease::new(self.now, JOIN_LIFETIME);
            candidates.insert(slot, FilledCandidate { identity, domain, stage, lease });
        }
    }

    /// Records that the host of a candidate saw the member of `slot` exit.
    pub(in crate::member) fn add_exited_slot(&mut self, slot: Slot) {
        if !self.seal.reasons.exited_slots.contains(slot) {
            self.seal.reasons.exited_slots.insert(slot);
            self.add_request();
        }
    }

    /// `is_needed` tells that the record lacks this member's current domain.
    pub(in crate::member) fn set_domain_update(&mut self, is_needed: bool) {
        self.seal.reasons.has_domain_update = is_needed;
        if is_needed {
            self.add_request();
        }
    }

    pub(in crate::member) fn add_request(&mut self) {
        self.seal.reasons.since.get_or_insert(self.now);
        if !self.is_sealed() {
            // The backoff of probes that found no reason must not delay a new one.
            self.seal.proposer.hold_until = self.seal.proposer.hold_until.min(self.now);
        }
    }

    pub(in crate::member) fn has_spare_pressure(&self) -> bool {
        self.storage.spare_count() > self.spare_limit - self.spare_limit / 4 - self.spare_limit.min(1)
    }

    /// Returns when this member has had a reason to propose, if it has or will have one.
    pub(super) fn find_reason_time(&self) -> Option<Timestamp> {
        let has_provisional = self.storage.provisional_count() > 0;
        find_earliest([
            self.seal.reasons.since,
            self.seal.acceptor.sealed_since,
            has_provisional.then(|| self.replication.last_message_time() + self.config.orphan_timeout),
        ])
    }

    /// Returns true if the next record might remove a member that has not answered the probe yet.
    /// An attach does not wait for that: failover is more urgent, and the joiner asks again.
    /// After a stalled level it does, because only a record that removes those members can be forced.
    pub(super) fn must_wait_for_probe(&self, probe: &ProbeResult) -> bool {
        let unanswered = self.record.get_occupied_slots().difference(probe.answered);
        let is_removal_possible = unanswered.iter().any(|slot| {
            self.seal.reasons.joins.contains_key(&slot) || self.seal.reasons.swap_slots.contains(slot)
        });
        let is_urgent = self.seal.reasons.owner.is_some() && self.seal.acceptor.level_failure_count == 0;
        !probe.has_waited && !is_urgent && is_removal_possible
    }

    /// Drops the requests that the probe refutes, and returns true if a reason to seal remains.
    pub(super) fn confirm_reasons(&mut self, probe: &ProbeResult) -> bool {
        let now = self.now;
        // A read quorum has answered, so the members that the order names may be alive.
        self.seal.reasons.recovery = None;
        self.expire_owner_request();
        self.expire_leave_request();
        self.expire_lifecycle_request();
        self.seal.reasons.joins.retain(|&slot, join| {
            !probe.answered.contains(slot)
                && probe.undamaged_voters.len() >= join.required_count
                && join.lease.is_valid(now)
        });
        self.seal.reasons.swap_slots =
            self.collect_swap_promises(self.seal.reasons.swap_slots.difference(probe.answered));
        let record = &self.record;
        self.seal
            .reasons
            .min_release
            .take_if(|release| record.iter_members().any(|(_, member)| member.release < *release));
        if !self.seal.reasons.has_request() && !self.has_leave_reason() {
            self.seal.reasons.since = None;
        }
        let has_orphans = self.storage.provisional_count() > 0
            && probe.writer_silent_voters.len() >= self.geometry.read_quorum();
        (self.check_leave(probe.undamaged_voters) && self.confirm_leave(probe.voters))
            || self.is_sealed()
            || has_orphans
            || self.seal.reasons.has_request()
    }

    /// No other slot that promised is removed, so the record keeps at least a read quorum of voters.
    pub(super) fn create_next_record(
        &mut self,
        start: Version,
        probe: &ProbeResult,
        undamaged_promises: SlotSet,
    ) -> Record {
        self.expire_owner_request();
        self.expire_leave_request();
        let segment = self.record.segment.next();
        let owner = self.seal.reasons.owner.map(|request| request.owner).or(self.record.owner);
        let mut record = Record { segment, start, owner, swapped_slot: None, ..Record::clone(&self.record) };
        self.apply_lifecycle_request(&mut record);
        // Only one record follows this segment, so two members cannot both leave on the same promises.
        let may_leave = self.check_leave(undamaged_promises);
        let swapped_slots = self.swap_candidates(&mut record, probe, may_leave);
        for index in (0..record.slots.len()).filter(|&index| !swapped_slots.contains(Slot(index as u8))) {
            let (slot, is_vacant) = (Slot(index as u8), record.slots[index].member.is_none());
            let Some(proof) = RemovalProof::find(self.geometry, probe.voters, probe.answered, slot) else {
                continue;
            };
            let join = self
                .seal
                .reasons
                .joins
                .get(&slot)
                .filter(|join| undamaged_promises.len() >= join.required_count);
            let join = join.filter(|join| record.find_slot(join.joiner.key).is_none());
            let Some(join) = join.filter(|_| is_vacant || probe.has_waited) else { continue };
            if self.claim_domain(&mut record, slot, join.domain) {
                proof.remove_member(&mut record, join.joiner);
            } else if !is_vacant && self.has_stalled_level() {
                // An earlier joiner of `record` has taken the capacity, and a silent member prevents a forced level.
                proof.vacate_slot(&mut record);
            }
        }
        let is_checked = self.get_checked_slots().is_some();
        if may_leave && is_checked && self.may_vacate_slot() && !swapped_slots.contains(self.slot) {
            self.counters.leaves += 1;
            record.replace_member(self.slot, None);
        }
        let is_satisfied =
            |release: &Release| record.iter_members().all(|(_, member)| member.release >= *release);
        if self.has_unstable_headerless_line() || self.may_miss_headerless_line(start) {
            self.seal.reasons.min_release = None;
        }
        record.min_release = self.seal.reasons.min_release.filter(is_satisfied).unwrap_or(record.min_release);
        record.format = self.choose_record_format(record.min_release);
        self.update_domains(&mut record, probe);
        record
    }
}
