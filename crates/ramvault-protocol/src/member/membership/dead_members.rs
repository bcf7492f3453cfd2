//! Keeps a blank enclave from replacing a member that is only silent.
//!
//! A `Join` replaces whichever member is silent for a moment. That costs nothing only if the member is dead.

use std::time::Duration;

use crate::member::{Member, PrefillKind, Role};
use crate::message::Body;
use crate::{NodeKey, Segment, Timestamp};

/// A granted `Join` takes the slot down for a refill, so the swap gets this much time first.
const SWAP_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct DeadMembers {
    keys: Vec<NodeKey>,
    /// How the enclave replaces any other member.
    prefill_kind: PrefillKind,
    /// Since when the enclave has waited for its promised swap with a dead member, and in which segment.
    swap_wait: Option<(Timestamp, Segment)>,
}

impl Member {
    /// Makes an enclave that has no shards a joiner while its slot is vacant or its member is one of `keys`, and
    /// otherwise a candidate of `prefill_kind`. It replaces `start_prefill` and `set_incumbent`.
    pub fn set_dead_members(&mut self, now: Timestamp, keys: Vec<NodeKey>, prefill_kind: PrefillKind) {
        self.now = now;
        self.membership.incumbent = None;
        self.membership.dead_members = Some(DeadMembers { keys, prefill_kind, swap_wait: None });
        self.choose_join_method();
    }

    /// Names those dead members that this enclave's host saw exit. Only they permit a majority seal without an order.
    pub fn set_exited_members(&mut self, keys: Vec<NodeKey>) {
        self.membership.exited_keys = keys;
    }

    pub(in crate::member) fn has_seen_incumbent_exit(&self) -> bool {
        self.record.slots[self.slot.index()]
            .member
            .is_some_and(|member| self.membership.exited_keys.contains(&member.key))
    }

    pub(super) fn create_join(&self, margin: u8) -> Body {
        Body::Join {
            slot: self.slot,
            replaces: self.record.slots[self.slot.index()].join_segment,
            margin,
            has_seen_exit: self.has_seen_incumbent_exit(),
            domain: self.membership.domain,
        }
    }

    /// Returns whether the record lists a member in this enclave's slot that is not known to be dead.
    pub fn may_have_live_incumbent(&self) -> bool {
        let is_dead =
            |key| self.membership.dead_members.as_ref().is_some_and(|state| state.keys.contains(&key));
        self.record.slots[self.slot.index()].member.is_some_and(|member| !is_dead(member.key))
    }

    /// A stalled level permits no swap, and needs a record that removes the dead members. A candidate that has
    /// promised cannot exit to make room for a joiner, so it asks to join itself.
    pub(in crate::member) fn join_after_swap_timeout(&mut self) {
        let (is_waiting, segment) =
            (self.has_promised_swap() && !self.may_have_live_incumbent(), self.record.segment);
        let Some(state) = self.membership.dead_members.as_mut().filter(|_| is_waiting) else { return };
        state.swap_wait.take_if(|(_, wait_segment)| *wait_segment != segment);
        if state.swap_wait.get_or_insert((self.now, segment)).0 + SWAP_TIMEOUT <= self.now {
            let replaces = self.record.slots[self.slot.index()].join_segment;
            self.membership.joined_segment = Some(replaces);
            for slot in self.get_other_slots().iter() {
                self.send_to_slot(slot, self.create_join(0));
            }
        }
    }

    pub(super) fn choose_join_method(&mut self) {
        let Some(DeadMembers { prefill_kind, .. }) = self.membership.dead_members else { return };
        if self.may_have_live_incumbent() {
            self.start_prefill(prefill_kind);
        } else if self.role == Role::Prefilling && !self.recovery.is_filling() {
            self.end_prefill(Role::Blank);
            self.schedule_announcement();
        }
    }
}
