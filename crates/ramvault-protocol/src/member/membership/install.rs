//! Moves a member into a decided record's segment, and gets a blank enclave into a record.

use std::sync::Arc;

use crate::backoff::RetryTimer;
use crate::member::replication::Sequence;
use crate::member::{Member, Role};
use crate::message::Body;
use crate::{Destination, Record, Segment, Slot, SlotSet};

impl Member {
    /// Tells a blank enclave that a member of its slot, which joined in `join_segment` or earlier, may be alive.
    /// Silence then removes that member only with `margin`, as its own leave would need.
    pub fn set_incumbent(&mut self, join_segment: Segment, margin: u8) {
        self.membership.incumbent = Some((join_segment, margin));
    }

    /// Returns true if the slot's occupancy began after the one that `set_incumbent` named.
    pub(in crate::member) fn has_outlived_incumbent(&self) -> bool {
        let join_segment = self.record.slots[self.slot.index()].join_segment;
        self.membership.incumbent.is_some_and(|(incumbent_segment, _)| incumbent_segment < join_segment)
    }

    /// A signer of protocol version 5 drops fields of `record`, so one of its members must send it. They take turns.
    pub(in crate::member) fn request_complete_record(&mut self, record: &Record) {
        if record.segment > self.record.segment {
            let slot = Slot((self.create_request_id() % self.geometry.slot_count() as u64) as u8);
            if let Some(destination) = record.get_destination(slot).filter(|_| slot != self.slot) {
                self.send(destination, Body::GetRecord);
            }
        }
    }

    pub(super) fn learn_record(&mut self, record: Arc<Record>) {
        if !record.can_follow(&self.record) {
            return;
        }
        let old_record = std::mem::replace(&mut self.record, record);
        let (old_slot, new_slot) =
            (old_record.slots[self.slot.index()], self.record.slots[self.slot.index()]);
        self.membership.peers.install(&old_record, &self.record);
        self.membership.candidates.install(&old_record, &self.record);
        self.recovery.install(&old_record, &self.record);
        self.seal.install(&old_record, &self.record);
        match self.role {
            Role::Prefilling if new_slot.member == Some(self.identity) && self.recovery.is_filling() => {
                // No hold vouches for the table after a `Join` or a majority seal, and the member may have missed either.
                let may_have_joined = self.membership.joined_segment == Some(old_slot.join_segment)
                    || new_slot.join_segment <= self.record.majority_segment;
                let is_swap = self.record.swapped_slot == Some(self.slot) || !may_have_joined;
                // A successor stops asking the voters, so a request that one of them missed may be minutes old.
                self.list_other_addresses()
                    .iter()
                    .for_each(|slot| self.membership.peers.hints.record_answer(slot));
                self.resolve_provisional_entries(&old_record);
                if is_swap {
                    self.end_prefill(Role::Voter);
                    self.enter_segment(&old_record);
                    self.become_voter();
                } else {
                    self.join_with_table(new_slot.join_start);
                    self.enter_segment(&old_record);
                }
            }
            Role::Blank | Role::Prefilling if new_slot.member == Some(self.identity) => {
                self.end_prefill(Role::Refilling);
                self.sequence = Sequence::start_at(new_slot.join_start);
                self.start_refill(new_slot.join_start);
                self.enter_segment(&old_record);
            }
            Role::Prefilling => self.install_as_candidate(&old_record),
            Role::Blank | Role::Retired => {}
            Role::Refilling | Role::Voter if old_slot == new_slot => {
                self.resolve_provisional_entries(&old_record);
                self.enter_segment(&old_record);
            }
            Role::Refilling | Role::Voter => self.retire(),
        }
        self.choose_join_method();
        self.schedule_announcement();
    }

    pub(in crate::member) fn resolve_provisional_entries(&mut self, old_record: &Record) {
        if self.record.segment == old_record.segment.next() {
            self.counters.roll_forwards += self.raise_commit(self.record.start);
        } else {
            // The segments in between may have rolled these entries back and reused their numbers.
            self.counters.distant_installs += 1;
        }
        self.counters.rollbacks += self.storage.roll_back();
        self.sequence.truncate_to_commit();
        self.recovery.truncate_undecoded_writes(self.sequence.commit());
    }

    /// Restarts everything that counts answers, because an answer is valid in one segment only.
    pub(in crate::member) fn enter_segment(&mut self, old_record: &Record) {
        self.counters.installs += 1;
        self.raise_commit(self.record.start);
        self.replication.enter_segment(self.now);
        self.restart_seal();
        self.request_domain_update();
        self.restart_recovery();
        if !self.is_listed() {
            return;
        }

        // No signer may be attached until every present member has been replaced.
        for slot in self.list_other_addresses().iter() {
            if self.record.slots[slot.index()] != old_record.slots[slot.index()]
                && let Some(joiner) = self.record.get_destination(slot)
            {
                self.send_backup_record(joiner);
                self.send_copy_target_record(joiner);
                if let Some(key) = self.replication.detached_owner().filter(|&key| self.record.is_owner(key))
                {
                    self.send(joiner, Body::DetachedOwner(key));
                }
            }
        }
        // The predecessor may have started a copy after the new owner's probe.
        if let Some(owner) = self.record.owner {
            self.send_copy_target_record(Destination::Node(owner.key));
        }
        // The owner waits for this record, and its predecessor should stop.
        let predecessor = old_record.owner.filter(|&owner| Some(owner) != self.record.owner);
        for owner in [self.record.owner, predecessor].into_iter().flatten() {
            self.send(Destination::Node(owner.key), Body::Record(self.record.clone()));
        }
    }

    pub(in crate::member) fn retire(&mut self) {
        self.end_prefill(Role::Retired);
        self.recovery.cancel_requests();
        self.loopback.clear();
        self.membership.announcement_timer = None;
    }

    pub(in crate::member) fn list_other_addresses(&self) -> SlotSet {
        (0..self.geometry.slot_count() as u8).map(Slot).filter(|&slot| slot != self.slot).collect()
    }

    /// A candidate joins a vacant slot as a blank enclave does.
    fn should_join(&self) -> bool {
        let is_vacant = self.record.slots[self.slot.index()].member.is_none();
        self.role == Role::Blank || (self.role == Role::Prefilling && is_vacant)
    }

    pub(in crate::member) fn schedule_announcement(&mut self) {
        let has_vacancy = self.record.slots.iter().any(|occupancy| occupancy.member.is_none());
        let is_needed = self.should_join() || (self.is_listed() && has_vacancy);
        self.membership.announcement_timer = is_needed.then(|| RetryTimer::new(self.now));
    }

    pub(in crate::member) fn handle_announcement_timeout(&mut self) {
        let timer = self.membership.announcement_timer.as_mut();
        if !timer.is_some_and(|timer| timer.start_attempt(self.now, self.config.retry_timeout)) {
            return;
        }
        let (own_slot, occupied) = (self.slot, self.record.get_occupied_slots());
        for slot in self.list_other_addresses().iter() {
            if self.should_join() {
                let replaces = self.record.slots[own_slot.index()].join_segment;
                self.membership.joined_segment = Some(replaces);
                let incumbent =
                    self.membership.incumbent.filter(|&(join_segment, _)| replaces <= join_segment);
                let margin = incumbent.map_or(0, |(_, margin)| margin);
                self.send(Destination::Address(slot), self.create_join(margin));
            } else if !occupied.contains(slot) {
                // Nothing else is sent to a vacant slot. Its old member must exit before a new one can join.
                self.send(Destination::Address(slot), Body::Record(self.record.clone()));
            }
        }
    }
}
