//! Which volume the running enclaves belong to. Unlike a file or a peer, they cannot be out of date.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ramvault_protocol::{ArrayId, NodeKey, Role};

use super::Supervisor;
use crate::Layout;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct VolumeEvidence {
    /// Of the members that a record lists.
    array_ids: BTreeSet<ArrayId>,
    /// Of the members that wait for their first layout.
    initial_member_keys: Vec<NodeKey>,
}

impl VolumeEvidence {
    /// Returns whether `layout` lacks the array of a running member.
    pub fn contradicts_layout(&self, layout: &Layout) -> bool {
        !self.array_ids.is_subset(&layout.arrays.iter().map(|array| array.genesis.compute_id()).collect())
    }

    /// Returns whether the host runs members or initial members, and they belong to `layout`.
    pub fn confirms_layout(&self, layout: &Layout) -> bool {
        let mut initial_members = layout.arrays.iter().flat_map(|array| &array.genesis.founders);
        !self.contradicts_layout(layout)
            && (!self.array_ids.is_empty()
                || initial_members
                    .any(|initial_member| self.initial_member_keys.contains(&initial_member.key)))
    }
}

impl Supervisor {
    /// Waits for the first status of enclaves that were just adopted. One that stays silent is no evidence.
    pub(crate) fn collect_volume_evidence(&self) -> VolumeEvidence {
        let (start, mut evidence) = (Instant::now(), VolumeEvidence::default());
        for enclave in self.shared.monitor.list_enclaves() {
            enclave.wait_for_member_list(start + STATUS_TIMEOUT);
        }
        for member in self.shared.monitor.list_members() {
            if !member.may_hold_shards() {
                evidence.initial_member_keys.extend(member.get_key());
            } else if member.read_last_status(|_| ()).is_none() {
                member.wait_for_status(start, start + STATUS_TIMEOUT);
            }
            let role = member.read_last_status(|status| status.member.role);
            if matches!(role, Some(Role::Voter | Role::Refilling)) {
                evidence.array_ids.extend(member.get_array_id());
            }
        }
        evidence
    }
}
