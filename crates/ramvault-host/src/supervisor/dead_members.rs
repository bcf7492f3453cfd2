//! Members that this host's candidates wait for, because it has not seen them exit.
//!
//! Only an operator can declare one dead. The hosts' own guess is reported, and permits nothing.

use ramvault_protocol::{NodeKey, PrefillStage};

use super::Supervisor;
use super::slot::SlotState;
use crate::SlotId;

#[derive(Clone, Copy)]
pub(crate) struct AwaitedMember {
    pub id: SlotId,
    key: NodeKey,
    /// A command has named it in the layout, so it may run on a host that the layout no longer lists.
    pub is_named: bool,
}

/// Returns the occupant for which the slot's only enclave waits, unless that enclave has promised its swap.
/// Until then the swap needs a read quorum, but afterwards a ballot may already be under way.
fn find_awaited_member(slot: &SlotState) -> Option<AwaitedMember> {
    let ([enclave], (_, array)) = (&slot.enclaves[..], slot.get_target()?.array.as_ref()?) else {
        return None;
    };
    let index = usize::from(slot.id.slot);
    let occupancy = enclave.read_last_status(|status| {
        status.member.prefill.filter(|prefill| prefill.stage < PrefillStage::Promised)?;
        status.member.record.slots.get(index).copied()
    })??;
    let (key, join_segment) = (occupancy.member?.key, occupancy.join_segment.0);
    let is_named = array.members[index].abandoned_join_segment >= Some(join_segment);
    Some(AwaitedMember { id: slot.id, key, is_named })
}

impl Supervisor {
    pub(crate) fn list_awaited_members(&self) -> Vec<AwaitedMember> {
        self.shared.table.lock().slots.values().filter_map(find_awaited_member).collect()
    }

    /// Has the candidates for `members`, and no others, report their slots as lost.
    pub(crate) fn set_missing_members(&self, members: &[AwaitedMember]) {
        for slot in self.shared.table.lock().slots.values() {
            let key = members.iter().find(|member| member.id == slot.id).map(|member| member.key);
            slot.enclaves.iter().for_each(|enclave| enclave.set_missing_member(key));
        }
    }

    /// Lets the slot's enclave replace the member of `join_segment` before it has filled. Returns false if this
    /// host has no candidate for that occupancy.
    pub(crate) fn declare_dead_member(&self, id: SlotId, join_segment: u64) -> bool {
        let mut is_declared = false;
        self.change_table(|table| {
            let Some(slot) = table.slots.get_mut(&id) else { return };
            let [enclave] = &slot.enclaves[..] else { return };
            let candidacy = enclave.read_last_status(|status| {
                let occupancy = status.member.record.slots.get(usize::from(id.slot))?;
                let member = occupancy.member.filter(|_| occupancy.join_segment.0 == join_segment)?;
                Some((member.key, status.member.prefill?.stage))
            });
            let Some((key, stage)) = candidacy.flatten() else { return };
            if stage > PrefillStage::Waiting {
                // Only an enclave without shards can join.
                enclave.cancel_candidacy();
            }
            slot.record_dead_member(key);
            is_declared = true;
        });
        is_declared
    }
}
