//! A proposer's side of prefill: one seal swaps a ready candidate for the incumbent.

use super::proposal_reasons::ProbeResult;
use crate::member::Member;
use crate::member::evidence::{RemovalProof, SwapProof};
use crate::member::membership::Candidate;
use crate::{NodeKey, Record, Slot, SlotSet};

impl Member {
    /// Takes a ready candidate's request. It is a reason to probe if the incumbent is silent, or asks to leave.
    pub(in crate::member) fn add_swap_reason(&mut self, slot: Slot, was_ready: bool) {
        if slot != self.slot && !self.seal.reasons.swap_slots.contains(slot) {
            self.seal.reasons.swap_slots.insert(slot);
            self.add_request();
        } else if slot == self.slot && !was_ready && self.seal.reasons.leave.is_some() {
            self.add_request();
        }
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

    fn find_swap_proof(&self, slot: Slot) -> Option<SwapProof> {
        let candidates = self.membership.candidates().iter().filter(|candidate| candidate.slot == slot);
        candidates
            .filter(|candidate| self.may_list_candidate(candidate))
            .find_map(|candidate| candidate.find_swap_proof())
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

    /// Swaps at most one slot in `record`, so that a machine that dies with several candidates costs one member.
    /// `may_leave` tells that the promises show the margin of this member's own request.
    pub(super) fn swap_one_slot(
        &mut self,
        record: &mut Record,
        probe: &ProbeResult,
        may_leave: bool,
    ) -> Option<Slot> {
        // The level may be forced, and the incumbent may hold the shards that the others then do without.
        if self.has_stalled_level() {
            return None;
        }
        if let Some(proof) = self.find_swap_proof(self.slot).filter(|_| may_leave) {
            self.counters.handovers += 1;
            record.replace_member(self.slot, Some(proof.candidate()));
            return Some(self.slot);
        }
        let (slot, removal, proof) =
            self.seal.reasons.swap_slots.iter().filter(|_| probe.has_waited).find_map(|slot| {
                let removal = RemovalProof::find(self.geometry, probe.voters, probe.answered, slot)?;
                Some((slot, removal, self.find_swap_proof(slot)?))
            })?;
        self.counters.standby_swaps += 1;
        removal.remove_member(record, proof.candidate());
        Some(slot)
    }
}
