//! A proposer's side of prefill: one seal swaps a ready candidate for the incumbent.

use super::Member;
use super::evidence::{RemovalProof, SwapProof};
use super::proposal_reasons::ProbeResult;
use crate::{Record, Slot, SlotSet};

impl Member {
    /// Takes a ready candidate's request. It is a reason to seal if the incumbent is silent, or asks to leave.
    pub(super) fn add_swap_reason(&mut self, slot: Slot, was_ready: bool) {
        if slot != self.slot && !self.reasons.swap_slots.contains(slot) {
            self.reasons.swap_slots.insert(slot);
            self.add_request();
        } else if slot == self.slot && !was_ready && self.reasons.leave.is_some() {
            self.add_request();
        }
    }

    /// Only the next record releases a candidate from its promise, and the voter that asked for it may have died.
    pub(super) fn handle_swap_promise(&mut self) {
        if !std::mem::replace(&mut self.reasons.has_promised_candidate, true) {
            self.add_request();
        }
        self.advance_phase();
    }

    pub(super) fn list_ready_slots(&self) -> SlotSet {
        self.candidates
            .iter()
            .filter(|candidate| candidate.is_ready())
            .map(|candidate| candidate.slot)
            .collect()
    }

    fn find_swap_proof(&self, slot: Slot) -> Option<SwapProof> {
        let mut candidates = self.candidates.iter().filter(|candidate| candidate.slot == slot);
        candidates.find_map(|candidate| candidate.find_swap_proof())
    }

    /// Returns the slots that the next record could swap, while no candidate for one of them has promised.
    fn list_unpromised_slots(&self) -> SlotSet {
        let own_slot = self.reasons.leave.iter().map(|_| self.slot).collect();
        let slots = self.reasons.swap_slots.union(own_slot).intersection(self.list_ready_slots());
        if slots.iter().any(|slot| self.find_swap_proof(slot).is_some()) { SlotSet::default() } else { slots }
    }

    pub(super) fn awaits_swap_promise(&self) -> bool {
        !self.list_unpromised_slots().is_empty()
    }

    pub(super) fn request_swap_promises(&mut self) {
        self.list_unpromised_slots().iter().for_each(|slot| self.request_swap_promise(slot));
    }

    /// Swaps at most one slot in `record`, so that a machine that dies with several candidates costs one member.
    /// `may_leave` tells that the promises show the margin of this member's own request.
    pub(super) fn swap_one_slot(
        &mut self,
        record: &mut Record,
        probe: &ProbeResult,
        may_leave: bool,
    ) -> Option<Slot> {
        if let Some(proof) = self.find_swap_proof(self.slot).filter(|_| may_leave) {
            self.counters.handovers += 1;
            record.replace_member(self.slot, Some(proof.candidate()));
            return Some(self.slot);
        }
        let (slot, removal, proof) =
            self.reasons.swap_slots.iter().filter(|_| probe.has_waited).find_map(|slot| {
                let removal = RemovalProof::find(self.geometry, probe.voters, probe.answered, slot)?;
                Some((slot, removal, self.find_swap_proof(slot)?))
            })?;
        self.counters.standby_swaps += 1;
        removal.remove_member(record, Some(proof.candidate()));
        Some(slot)
    }
}
