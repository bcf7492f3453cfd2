//! What the transport's sessions give a refill check: notice of dead peers, and the order of one peer's messages.

use ramvault_protocol::message::Body;

use super::{Cluster, Envelope, NodeId, Process};

impl Cluster {
    /// From now on members learn which peers are dead. A script sets that by itself instead.
    pub(in crate::simulator) fn enable_sessions(&mut self) {
        self.has_sessions = true;
    }

    /// Call it before the delivery of `envelope`, for the same messages as an enclave does.
    pub(super) fn report_closed_sessions(&mut self, Envelope { to, message, .. }: &Envelope) {
        let is_trigger = matches!(message.body, Body::Join { .. } | Body::RefillCheck { .. });
        if !self.has_sessions || !is_trigger || self.get_slot(*to).is_none() {
            return;
        }
        let is_closed = |peer: NodeId| {
            !self.is_alive(peer)
                && self.network.iter_pending().all(|sent| (sent.from, sent.to) != (peer, *to))
        };
        let members = self.get_member(*to).record().iter_members();
        let slots =
            members.filter(|(_, member)| is_closed(NodeId::from_key(member.key))).map(|(slot, _)| slot);
        let slots = slots.collect();
        if let Process::Member { member, .. } = &mut self.nodes[to.0].process {
            member.set_disconnected_slots(slots);
        }
    }

    /// Returns whether a live member, a live writer or a pending message has the newest record of `array`.
    pub(in crate::simulator) fn can_deliver_newest_record(&self, array: usize) -> bool {
        let segment = self.get_record(array).segment;
        let mut nodes = self.nodes.iter().filter(|node| node.is_alive && node.array == array);
        nodes.any(|node| match &node.process {
            Process::Member { member, .. } => member.get_newest_record().segment == segment,
            Process::Writer(writer) => writer.record().segment == segment,
        }) || self.network.iter_pending().any(|sent| {
            self.get_array(sent.from) == array
                && matches!(&sent.message.body, Body::Record(record) if record.segment == segment)
        })
    }

    /// Returns true for an answer to a refill check that could arrive before an earlier range. It is dropped.
    pub(super) fn could_overtake_range(&self, Envelope { from, to, message }: &Envelope) -> bool {
        let is_range = |sent: &Envelope| {
            (sent.from, sent.to) == (*from, *to) && matches!(sent.message.body, Body::RefillReply { .. })
        };
        self.has_sessions
            && matches!(message.body, Body::RefillCheckReply { .. })
            && self.network.iter_pending().any(is_range)
    }
}
