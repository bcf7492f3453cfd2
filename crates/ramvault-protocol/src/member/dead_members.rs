//! Keeps a restarted enclave from replacing a member that healed its slot on another host.
//!
//! A `Join` replaces whichever member is silent for a moment. That costs nothing only if the member is dead.

use super::{Member, PrefillKind, Role};
use crate::{NodeKey, Timestamp};

pub(super) struct DeadMembers {
    keys: Vec<NodeKey>,
    /// How the enclave replaces any other member.
    prefill_kind: PrefillKind,
}

impl Member {
    /// Makes an enclave that has no shards a joiner while its slot is vacant or its member is one of `keys`, and
    /// otherwise a candidate of `prefill_kind`. It replaces `set_incumbent` and `start_prefill`.
    pub fn set_dead_members(&mut self, now: Timestamp, keys: Vec<NodeKey>, prefill_kind: PrefillKind) {
        (self.now, self.incumbent) = (now, None);
        self.dead_members = Some(DeadMembers { keys, prefill_kind });
        self.choose_join_method();
    }

    pub(super) fn choose_join_method(&mut self) {
        let Some(DeadMembers { keys, prefill_kind }) = &self.dead_members else { return };
        let may_be_alive =
            self.record.slots[self.slot.index()].member.is_some_and(|member| !keys.contains(&member.key));
        if may_be_alive {
            self.start_prefill(*prefill_kind);
        } else if self.role == Role::Prefilling && self.refill.is_none() {
            (self.role, self.prefill) = (Role::Blank, None);
            self.schedule_announcement();
        }
    }
}
