//! How the members' answers, and what they see of each other, become an array's state.

use std::collections::BTreeSet;

use ramvault::Geometry;
use ramvault_enclave::control::PeerAnswer;
use ramvault_protocol::{Slot, SlotSet};

use super::{ArrayState, ArrayStatus, LifecycleState, MemberReport, MemberState, SlotStatus};
use crate::ArrayRole;

/// What the hosts observed of one array, besides each member's own answer.
#[derive(Default)]
pub(super) struct Observations {
    /// A host, and a slot to whose address it cannot connect.
    pub failed_probes: BTreeSet<(String, u8)>,
    /// What members without an answer of their own told their peers.
    pub peer_answers: Vec<PeerAnswer>,
    /// Each may run members that a standby or a newer layout has put there.
    pub silent_hosts: Vec<String>,
    /// The standbys of silent hosts whose addresses accept every host's connections.
    pub listening_standby_count: usize,
}

impl ArrayStatus {
    pub(super) fn new(
        role: ArrayRole,
        geometry: Geometry,
        members: Vec<SlotStatus>,
        seen: &Observations,
    ) -> Self {
        let mut array = Self {
            role,
            state: ArrayState::Healthy,
            loss_tolerance: 0,
            host_loss_tolerance: 0,
            lifecycle: None,
            members,
            standbys: Vec::new(),
            slot_hosts: Default::default(),
        };
        // Its volume is erased, so it must hold back no work.
        if array.members.is_empty() {
            return Self { loss_tolerance: geometry.loss_tolerance() as i32, ..array };
        }
        array.lifecycle = array.find_newest_member().and_then(|member| member.report.lifecycle.clone());
        let standby_slots = array.find_unreported_occupants(seen);
        array.adopt_peer_answers(&seen.peer_answers, standby_slots);
        array.exclude_replaced_voters();
        let (unfilled_count, read_quorum) =
            (array.count_unfilled_slots(geometry, seen), geometry.read_quorum());
        array.exclude_isolated_voters(&seen.failed_probes, standby_slots);
        let slot_count = array.members.len();
        array.loss_tolerance = array.count_healthy() as i32 - read_quorum as i32;
        array.host_loss_tolerance = array.count_tolerated_hosts();
        array.state = match array.count_voters() {
            _ if array.count_healthy() == slot_count => ArrayState::Healthy,
            count if count >= read_quorum => ArrayState::Degraded,
            _ if unfilled_count > array.get_max_losses(geometry) => ArrayState::Lost,
            count if unfilled_count > geometry.loss_tolerance() && count >= geometry.majority_quorum() => {
                ArrayState::Recoverable
            }
            _ => ArrayState::Unavailable,
        };
        if array.state > ArrayState::Degraded {
            // A retirement that was proposed can still commit once a quorum returns.
            array.lifecycle.take_if(|lifecycle| lifecycle.state == LifecycleState::Active);
        }
        array
    }

    pub fn count_voters(&self) -> usize {
        self.members.iter().filter(|member| member.is_voter()).count()
    }

    pub fn count_healthy(&self) -> usize {
        self.members.iter().filter(|member| member.is_healthy()).count()
    }

    /// Returns the segment in which the occupant of `slot` joined, by the newest record that a member reports.
    pub fn find_join_segment(&self, slot: u8) -> Option<u64> {
        *self.find_newest_member()?.report.join_segments.get(usize::from(slot))?
    }

    fn find_newest_member(&self) -> Option<&SlotStatus> {
        let answered = self.members.iter().filter(|member| member.has_answered());
        answered.max_by_key(|member| (member.report.segment, !member.report.is_blank))
    }

    fn is_from_listed_member(&self, answer: &PeerAnswer) -> bool {
        answer.slot.index() < self.members.len()
            && self.find_join_segment(answer.slot.0) == Some(answer.join_segment)
    }

    /// Returns the slots whose voters answer their peers from the standbys of silent hosts. It returns none if too
    /// few of those accept connections, because any of the voters may then be behind a firewall.
    fn find_unreported_occupants(&self, seen: &Observations) -> SlotSet {
        let is_elsewhere = |slot: &Slot| match &self.members[slot.index()] {
            member if member.has_answered() => member.report.is_blank,
            _ => seen.failed_probes.iter().any(|(_, failed)| *failed == slot.0),
        };
        // An array's first members, of segment 0, did not start on standbys.
        let answers = seen.peer_answers.iter().filter(|answer| answer.is_voter && answer.join_segment > 0);
        let slots = answers.filter(|answer| self.is_from_listed_member(answer)).map(|answer| answer.slot);
        let slots: SlotSet = slots.filter(is_elsewhere).collect();
        if slots.len() <= seen.listening_standby_count { slots } else { SlotSet::default() }
    }

    fn adopt_peer_answers(&mut self, answers: &[PeerAnswer], standby_slots: SlotSet) {
        for answer in answers {
            if self.is_from_listed_member(answer)
                && let member = &mut self.members[answer.slot.index()]
                && (!member.has_answered() || standby_slots.contains(answer.slot))
            {
                member.report = MemberReport {
                    state: if answer.is_voter { MemberState::Voter } else { MemberState::Refilling },
                    damaged_count: answer.is_damaged.into(),
                    may_have_incumbent: member.report.may_have_incumbent,
                    ..MemberReport::default()
                };
            }
        }
    }

    /// A member that was replaced or vacated while it was cut off still calls itself a voter.
    fn exclude_replaced_voters(&mut self) {
        for index in 0..self.members.len() {
            let (newest, member) = (self.find_join_segment(index as u8), &mut self.members[index]);
            if member.is_voter() && member.report.join_segments.get(index).is_some_and(|own| *own != newest) {
                member.report.state = MemberState::Unreachable;
            }
        }
    }

    /// True also if no listed member answers, so that missing answers never make an array lost.
    pub(crate) fn supports_majority_seal(&self) -> bool {
        let mut members =
            self.members.iter().filter(|member| member.has_answered() && !member.report.is_blank).peekable();
        members.peek().is_none() || members.any(|member| member.report.supports_majority_seal)
    }

    /// Returns the most unfilled slots with which the array can serve again.
    pub(crate) fn get_max_losses(&self, geometry: Geometry) -> usize {
        geometry.slot_count()
            - if self.supports_majority_seal() { geometry.majority_quorum() } else { geometry.read_quorum() }
    }

    /// Returns whether the slot's member in the newest record was seen to exit, or was declared dead.
    pub(crate) fn is_member_dead(&self, SlotStatus { slot, report, .. }: &SlotStatus) -> bool {
        report.is_blank
            && !report.may_have_incumbent
            && report.join_segments.get(usize::from(*slot)) == Some(&self.find_join_segment(*slot))
    }

    /// Returns whether the slot cannot vote again without a refill from a read quorum. Silence is never evidence.
    pub(crate) fn is_slot_unfilled(&self, member: &SlotStatus) -> bool {
        // A paused enclave may have a later record that lists it.
        let is_vacant = member.pid.is_none()
            && self.find_newest_member().is_some()
            && self.find_join_segment(member.slot).is_none();
        is_vacant || self.is_member_dead(member) || member.report.is_refill_blocked
    }

    fn count_unfilled_slots(&self, geometry: Geometry, seen: &Observations) -> usize {
        let segment = self.find_newest_member().map_or(0, |member| member.report.segment);
        let is_unsealed_voter = |member: &&SlotStatus| {
            member.has_answered()
                && member.is_voter()
                && member.report.segment == segment
                && !member.report.is_sealed
        };
        // With fewer, a later record could have refilled slots on the silent hosts.
        let is_record_current =
            self.members.iter().filter(is_unsealed_voter).count() >= geometry.blocking_quorum();
        // A host has at most as many members as the array can lose.
        let count_free_positions = |host: &String| {
            let known_count = self.members.iter().filter(|member| member.host == *host).count();
            geometry.loss_tolerance().saturating_sub(known_count)
        };
        let unseen_count =
            if is_record_current { 0 } else { seen.silent_hosts.iter().map(count_free_positions).sum() };
        self.members
            .iter()
            .filter(|member| self.is_slot_unfilled(member))
            .count()
            .saturating_sub(unseen_count)
    }

    /// Keeps as voters the largest set in which all reach each other, in both directions. The probes of
    /// `standby_slots` went to addresses that their voters do not have.
    fn exclude_isolated_voters(&mut self, failed_probes: &BTreeSet<(String, u8)>, standby_slots: SlotSet) {
        let has_failed = |from: &SlotStatus, to: &SlotStatus| {
            from.report.disconnected_slots.contains(&to.slot)
                || (failed_probes.contains(&(from.host.clone(), to.slot))
                    && !standby_slots.contains(Slot(to.slot)))
        };
        let voters = || self.members.iter().filter(|member| member.is_voter());
        let find_cut_peers = |member: &SlotStatus| -> SlotSet {
            let cut = voters().filter(|peer| has_failed(member, peer) || has_failed(peer, member));
            cut.map(|peer| Slot(peer.slot)).collect()
        };
        let cut_peers: Vec<_> = self.members.iter().map(find_cut_peers).collect();
        let all_voters: SlotSet = voters().map(|member| Slot(member.slot)).collect();
        let connected = find_largest_clique(all_voters, &cut_peers);
        for slot in all_voters.difference(connected).iter() {
            let peers = cut_peers[slot.index()].intersection(connected).iter();
            let hosts: BTreeSet<_> = peers.map(|peer| self.members[peer.index()].host.clone()).collect();
            let member = &mut self.members[slot.index()];
            (member.report.state, member.disconnected_hosts) =
                (MemberState::Unreachable, Vec::from_iter(hosts));
        }
    }
}

/// `cut_peers` is symmetric, by slot. Each level of the recursion removes a slot, of at most 16.
fn find_largest_clique(slots: SlotSet, cut_peers: &[SlotSet]) -> SlotSet {
    let get_conflicts = |slot: Slot| cut_peers[slot.index()].intersection(slots);
    let Some(slot) = slots.iter().find(|&slot| !get_conflicts(slot).is_empty()) else { return slots };
    let without_slot = find_largest_clique(slots.difference(SlotSet::from_iter([slot])), cut_peers);
    let with_slot = find_largest_clique(slots.difference(get_conflicts(slot)), cut_peers);
    if with_slot.len() >= without_slot.len() { with_slot } else { without_slot }
}

#[cfg(test)]
mod tests;
