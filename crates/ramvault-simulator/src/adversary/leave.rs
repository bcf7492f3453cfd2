//! Planned work: the host asks members to leave, and repeats the request until they have.

use ramvault_protocol::SlotSet;

use super::Adversary;
use crate::{Cluster, NodeId};

impl Adversary {
    /// The slot counts as down from now on, because the promises that allow its exit may come at any time.
    pub(super) fn start_leave(&mut self, cluster: &mut Cluster, array: usize, slot: usize) {
        if let Some(member) = cluster.get_record(array).slots[slot].member {
            let member = NodeId::from_key(member.key);
            cluster.declare_slot_down(array, slot);
            cluster.request_leave(member, self.random.choose(&[0, 1, 2]), SlotSet::default());
            self.leaving_members.push(member);
        }
    }

    pub(super) fn repeat_leaves(&mut self, cluster: &mut Cluster) {
        self.leaving_members.retain(|&member| cluster.is_alive(member));
        for &member in &self.leaving_members {
            cluster.request_leave(member, 0, SlotSet::default());
        }
    }
}
