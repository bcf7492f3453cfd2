//! The members that this host knows to be dead: it saw them exit, or an operator has declared them dead.

use ramvault_protocol::{NodeKey, PrefillStage};

use super::Supervisor;
use crate::SlotId;

/// A member that is forgotten is replaced after a prefill, which only takes longer.
const MAX_DEAD_MEMBER_COUNT: usize = 8;

/// The last dead members of one slot, oldest first.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct DeadMembers {
    pub keys: Vec<NodeKey>,
    /// Those of `keys` whose exit this host saw.
    pub exited_keys: Vec<NodeKey>,
}

impl DeadMembers {
    pub fn record_declaration(&mut self, key: NodeKey) {
        append_key(&mut self.keys, key);
    }

    pub fn record_exit(&mut self, key: NodeKey) {
        append_key(&mut self.keys, key);
        append_key(&mut self.exited_keys, key);
    }
}

fn append_key(keys: &mut Vec<NodeKey>, key: NodeKey) {
    keys.retain(|other| *other != key);
    keys.drain(..keys.len().saturating_sub(MAX_DEAD_MEMBER_COUNT - 1));
    keys.push(key);
}

impl Supervisor {
    /// Lets the slot's candidate replace the member of `join_segment` before it has filled. Returns false if this
    /// host has no candidate for that occupancy.
    pub(crate) fn declare_dead_member(&self, id: SlotId, join_segment: u64) -> bool {
        let mut is_declared = false;
        self.change_table(|table| {
            let Some(slot) = table.slots.get_mut(&id) else { return };
            let [candidate] = &slot.members[..] else { return };
            let candidacy = candidate.read_last_status(|status| {
                let occupancy = status.member.record.slots.get(usize::from(id.slot))?;
                let member = occupancy.member.filter(|_| occupancy.join_segment.0 == join_segment)?;
                Some((member.key, status.member.prefill?.stage))
            });
            let Some((key, stage)) = candidacy.flatten() else { return };
            if stage == PrefillStage::Filling {
                // It may wait for the dead member's shards. A ready one swaps, or a majority seal needs its table.
                candidate.cancel_candidacy();
            }
            slot.dead_members.record_declaration(key);
            is_declared = true;
        });
        is_declared
    }
}

#[test]
fn only_the_last_dead_members_are_kept() {
    let mut members = DeadMembers::default();
    let keys = Vec::from_iter((0..2 * MAX_DEAD_MEMBER_COUNT as u8).map(|index| NodeKey([index; 32])));
    keys.iter().flat_map(|key| [key, key]).for_each(|&key| members.record_exit(key));
    assert_eq!(members.keys, keys[MAX_DEAD_MEMBER_COUNT..]);
    assert_eq!(members.exited_keys, members.keys);
}

#[test]
fn a_declared_death_is_no_observed_exit() {
    let mut members = DeadMembers::default();
    members.record_declaration(NodeKey([1; 32]));
    assert_eq!((members.keys.len(), members.exited_keys.len()), (1, 0));
}
