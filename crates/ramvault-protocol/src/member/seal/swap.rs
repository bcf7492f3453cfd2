//! A proposer's side of prefill: one seal swaps each ready candidate for its incumbent.

use super::proposal_reasons::ProbeResult;
use crate::member::Member;
use crate::member::evidence::{RemovalProof, SwapProof};
use crate::member::membership::Candidate;
use crate::{DomainId, NodeKey, Record, Slot, SlotSet};

impl Member {
    /// Takes a ready candidate's request. It is a reason to probe if the incumbent is silent, or asks to leave.
    pub(in crate::member) fn add_swap_reason(&mut self, slot: Slot, was_ready: bool) {
        let reasons = &mut self.seal.reasons;
        if slot == self.slot {
            if !was_ready && reasons.leave.is_some() {
                self.add_request();
            }
        } else if !reasons.swap_slots.contains(slot) {
            reasons.deferred_swap_slots.insert(slot);
            let deadline = *reasons.first_ready_time.get_or_insert(self.now) + self.config.status_timeout;
            if deadline <= self.now || !self.expects_further_swap() {
                let reasons = &mut self.seal.reasons;
                reasons.swap_slots =
                    reasons.swap_slots.union(std::mem::take(&mut reasons.deferred_swap_slots));
                self.add_request();
            }
        }
    }

    /// Returns true if another silent slot has a candidate that is still filling, and a wait for it pauses no write.
    /// Consecutive seals would each stall the writer before its backlog has drained.
    fn expects_further_swap(&self) -> bool {
        let candidates = self.membership.candidates();
        let has_ready_candidate =
            |slot| candidates.iter().any(|other| other.slot == slot && other.is_ready());
        !self.has_spare_pressure()
            && candidates.iter().all(|candidate| candidate.find_swap_proof().is_none())
            && candidates.iter().any(|other| other.slot != self.slot && !has_ready_candidate(other.slot))
    }

    /// A promise is a reason to seal by itself, because only the next record releases the candidate from it.
    pub(in crate::member) fn handle_swap_promise(&mut self, key: NodeKey) {
        // This member's record would omit `key` if it has no hold for `key`, so the voters that have one go first.
        if !self.membership.candidates().iter().any(|candidate| candidate.identity.key == key)
            && self.now
                < *self.seal.reasons.refused_promise_time.get_or_insert(self.now) + self.config.status_timeout
        {
            return;
        }
        if !std::mem::replace(&mut self.seal.reasons.has_promised_candidate, true) {
            self.add_request();
        }
    }

    /// A member that may vacate its slot prefers any successor to that.
    fn may_list_candidate(&self, candidate: &Candidate) -> bool {
        !self.recovery.has_unconfirmed_sector(candidate.identity.key)
            && self.has_domain_capacity(candidate.slot, candidate.domain)
            && (!candidate.is_unreachable || self.may_vacate_slot())
    }

    pub(super) fn list_ready_slots(&self) -> SlotSet {
        self.membership
            .candidates()
            .iter()
            .filter(|candidate| candidate.is_ready())
            .filter(|candidate| self.may_list_candidate(candidate))
            .map(|candidate| candidate.slot)
            .collect()
    }

    fn find_swap_proof(&self, slot: Slot) -> Option<(SwapProof, Option<DomainId>)> {
        let candidates = self.membership.candidates().iter().filter(|candidate| candidate.slot == slot);
        candidates
            .filter(|candidate| self.may_list_candidate(candidate))
            .find_map(|candidate| Some((candidate.find_swap_proof()?, candidate.domain)))
    }

    /// Returns those of `slots` whose candidate has promised, and asks the other ready ones to. No member is
    /// sealed meanwhile, so a slow or dead candidate delays no commit.
    pub(super) fn collect_swap_promises(&mut self, slots: SlotSet) -> SlotSet {
        let promised: SlotSet = slots.iter().filter(|&slot| self.find_swap_proof(slot).is_some()).collect();
        // A stalled level needs a `Join`. Only a candidate that has promised sends one, and only if its own host knows
        // that the member is dead.
        let asked = if self.has_stalled_level() { slots } else { slots.difference(promised) };
        asked.iter().for_each(|slot| self.request_swap_promise(slot));
        promised
    }

    /// Returns true if this member, which has the margin, should seal now to leave.
    pub(super) fn confirm_leave(&mut self, voters: SlotSet) -> bool {
        if self.list_ready_slots().contains(self.slot) {
            !self.collect_swap_promises([self.slot].into_iter().collect()).is_empty()
        } else {
            self.may_vacate_slot() && self.require_tag_check(voters)
        }
    }

    /// Lists each promised candidate in `record`, and returns their slots. `may_leave` tells that the promises show the
    /// margin of this member's own request.
    pub(super) fn swap_candidates(
        &mut self,
        record: &mut Record,
        probe: &ProbeResult,
        may_leave: bool,
    ) -> SlotSet {
        let mut swapped_slots = SlotSet::default();
        // The level may be forced, and the incumbent may hold the shards that the others then do without.
        if self.has_stalled_level() {
            return swapped_slots;
        }
        if let Some((proof, domain)) = self.find_swap_proof(self.slot).filter(|_| may_leave) {
            self.counters.handovers += 1;
            record.domains.set_domain(self.slot, domain);
            record.replace_member(self.slot, Some(proof.candidate()));
            record.swapped_slot = Some(self.slot);
            swapped_slots.insert(self.slot);
        }
        for slot in self.seal.reasons.swap_slots.iter().filter(|_| probe.has_waited) {
            let removal = RemovalProof::find(self.geometry, probe.voters, probe.answered, slot);
            let Some((removal, (proof, domain))) = removal.zip(self.find_swap_proof(slot)) else { continue };
            // An incumbent of another release may exit at once unless `swapped_slot` names it.
            let has_own_release = record.slots[slot.index()]
                .member
                .is_some_and(|member| member.release == self.identity.release);
            if (has_own_release || record.swapped_slot.is_none()) && self.claim_domain(record, slot, domain) {
                self.counters.standby_swaps += 1;
                removal.remove_member(record, proof.candidate());
                record.swapped_slot.get_or_insert(slot);
                swapped_slots.insert(slot);
            }
        }
        swapped_slots
    }
}
