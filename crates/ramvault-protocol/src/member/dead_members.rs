//! Keeps a blank enclave from replacing a member that is only silent.
//!
//! A `Join` replaces whichever member is silent for a moment. That costs nothing only if the member is dead.

use super::{Member, PrefillKind, Role};
use crate::{NodeKey, Segment, Timestamp};

pub(super) struct DeadMembers {
    keys: Vec<NodeKey>,
    /// How the enclave replaces any other member.
    prefill_kind: PrefillKind,
    has_version_1_member: bool,
    /// The value of `set_incumbent`. It applies only to a member that may be alive.
    incumbent: Option<(Segment, u8)>,
}

impl Member {
    /// Makes an enclave that has no shards a joiner while its slot is vacant or its member is one of `keys`, and
    /// otherwise a candidate of `prefill_kind`. It replaces `start_prefill`, and follows any `set_incumbent`.
    pub fn set_dead_members(&mut self, now: Timestamp, keys: Vec<NodeKey>, prefill_kind: PrefillKind) {
        self.now = now;
        let (has_version_1_member, incumbent) = match &self.dead_members {
            Some(previous) => (previous.has_version_1_member, previous.incumbent),
            None => (false, self.incumbent),
        };
        self.dead_members = Some(DeadMembers { keys, prefill_kind, has_version_1_member, incumbent });
        self.choose_join_method();
    }

    /// Tells whether the record lists a member of protocol version 1. That serves no candidate, so an enclave
    /// without shards can then enter the array only as a joiner.
    pub fn set_version_1_presence(&mut self, now: Timestamp, is_present: bool) {
        if let Some(state) =
            self.dead_members.as_mut().filter(|state| state.has_version_1_member != is_present)
        {
            (self.now, state.has_version_1_member) = (now, is_present);
            self.choose_join_method();
        }
    }

    /// Returns whether the record lists a member in this enclave's slot that is not known to be dead.
    pub fn may_have_live_incumbent(&self) -> bool {
        let is_dead = |key| self.dead_members.as_ref().is_some_and(|state| state.keys.contains(&key));
        self.record.slots[self.slot.index()].member.is_some_and(|member| !is_dead(member.key))
    }

    pub(super) fn choose_join_method(&mut self) {
        let Some(DeadMembers { prefill_kind, has_version_1_member, incumbent, .. }) = self.dead_members
        else {
            return;
        };
        let may_be_alive = self.may_have_live_incumbent();
        // A standby starts for silence alone, so it never joins on a guess.
        let must_join = has_version_1_member && prefill_kind == PrefillKind::Successor;
        self.incumbent = incumbent.filter(|_| may_be_alive && must_join);
        if may_be_alive && !must_join {
            self.start_prefill(prefill_kind);
        } else if self.role == Role::Prefilling && self.refill.is_none() {
            (self.role, self.prefill) = (Role::Blank, None);
            self.schedule_announcement();
        }
    }
}
