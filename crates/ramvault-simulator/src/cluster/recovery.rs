//! What hosts and operators tell the members to permit a majority seal.

use std::time::Duration;

use ramvault_protocol::{Record, RecoverError, RecoverOrder};

use super::{Cluster, NodeId};

/// The documented value, so that the check does not follow a change of the product's constant.
const ORDER_LIFETIME: Duration = Duration::from_secs(10);

impl Cluster {
    /// Tells the blank enclave `id` which members its host saw exit. A lying host names live ones.
    pub fn set_exited_members(&mut self, id: NodeId, members: &[NodeId]) {
        let (array, keys) = (self.get_array(id), Vec::from_iter(members.iter().map(|node| node.get_key())));
        self.arrays[array].oracle.observe_exit_claims(&keys);
        self.call_service(id, |service, _, _| service.set_exited_members(keys));
    }

    /// Returns the newest record that a live member has installed, which is what an operator sees.
    pub(crate) fn get_visible_record(&self, array: usize) -> &Record {
        let nodes = self.iter_nodes().filter(|&node| self.is_alive(node) && self.get_array(node) == array);
        let records =
            nodes.filter(|&node| self.get_slot(node).is_some()).map(|node| self.get_member(node).record());
        records.max_by_key(|record| record.segment).unwrap_or(self.get_record(array))
    }

    /// Returns an order for the newest record of a live member, with a challenge from each of its members.
    pub fn create_recover_order(&self, array: usize, dead_members: &[NodeId]) -> RecoverOrder {
        let record = self.get_visible_record(array);
        let get_time = |key| self.nodes[NodeId::from_key(key).0].clock.get_time(self.now);
        RecoverOrder {
            array_id: self.arrays[array].genesis.compute_id(),
            segment: record.segment,
            dead_keys: dead_members.iter().map(|node| node.get_key()).collect(),
            challenges: record.iter_members().map(|(_, member)| (member.key, get_time(member.key))).collect(),
        }
    }

    /// If the member `id` takes `order`, the slots that it names count as down. A dead member ignores it.
    pub fn request_recovery(&mut self, id: NodeId, order: &RecoverOrder) -> Result<(), RecoverError> {
        self.trace(format_args!("{} recover without {:?}", self.nodes[id.0], order.dead_keys));
        let (array, mut result) = (self.get_array(id), Ok(()));
        self.call_member(id, |member, now| result = member.request_recovery(now, order));
        result?;
        if !self.is_alive(id) {
            return Ok(());
        }
        let now = self.nodes[id.0].clock.get_time(self.now);
        let is_fresh =
            |&(key, challenge)| key == id.get_key() && (challenge..challenge + ORDER_LIFETIME).contains(&now);
        assert!(
            order.segment == self.get_member(id).record().segment && order.challenges.iter().any(is_fresh),
            "majority seal: {id:?} takes the stale {order:?} at {now:?}"
        );
        if order.segment == self.get_record(array).segment {
            self.arrays[array].oracle.observe_recover_order(&order.dead_keys);
            self.arrays[array].oracle.finish_step();
        }
        Ok(())
    }

    /// Gives a new order to every member of the newest record. One that lags or has record format 5 refuses it.
    pub fn order_recovery(&mut self, array: usize, dead_members: &[NodeId]) {
        let order = self.create_recover_order(array, dead_members);
        for &(key, _) in &order.challenges {
            _ = self.request_recovery(NodeId::from_key(key), &order);
        }
    }
}
