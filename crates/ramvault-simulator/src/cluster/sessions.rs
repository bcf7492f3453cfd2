//! What the transport's sessions give a member: notice of new and of dead peers, and the order of one peer's messages.

use ramvault_protocol::message::Body;
use ramvault_protocol::{NodeKey, Service, Sessions, Slot, SlotSet, Timestamp};

use super::network::Network;
use super::{Cluster, Envelope, Node, NodeId, Process};

/// What a script has said about one member's sessions.
#[derive(Default)]
pub(super) struct ScriptedSessions {
    closed_keys: Vec<NodeKey>,
    are_signers_disconnected: bool,
    sending_keys: Vec<NodeKey>,
    /// For a writer: whether all members have seen its sessions close.
    are_closed: bool,
}

/// The sessions of the member whose id is `earlier_nodes.len()`.
pub(super) struct SessionView<'a> {
    earlier_nodes: &'a [Node],
    later_nodes: &'a [Node],
    routes: &'a [NodeId],
    script: &'a ScriptedSessions,
    /// Present if a dead member's sessions close by themselves.
    network: Option<&'a Network>,
}

impl SessionView<'_> {
    /// Returns `None` for the member itself.
    fn find_peer(&self, NodeId(index): NodeId) -> Option<&Node> {
        match index.checked_sub(self.earlier_nodes.len() + 1) {
            Some(later_index) => self.later_nodes.get(later_index),
            None => self.earlier_nodes.get(index),
        }
    }
}

impl Sessions for SessionView<'_> {
    fn has_session(&self, key: NodeKey) -> bool {
        let link = (NodeId::from_key(key), NodeId(self.earlier_nodes.len()));
        let Some(peer) = self.find_peer(link.0) else { return false };
        if peer.get_slot().is_none() {
            return !self.script.are_signers_disconnected && !peer.sessions.are_closed;
        }
        let is_drained = |network: &Network| network.iter_pending().all(|sent| (sent.from, sent.to) != link);
        !self.script.closed_keys.contains(&key) && (peer.is_alive || !self.network.is_some_and(is_drained))
    }

    fn is_connected(&self, slot: Slot) -> bool {
        self.network.is_none() || self.find_peer(self.routes[slot.index()]).is_some_and(|peer| peer.is_alive)
    }

    fn get_partial_frame_time(&self, _key: NodeKey) -> Option<Timestamp> {
        None
    }

    fn iter_sending_keys(&self, _now: Timestamp) -> impl Iterator<Item = NodeKey> {
        self.script.sending_keys.iter().copied()
    }

    fn is_unreachable_for_client(&mut self, _now: Timestamp, _client: NodeKey, _key: NodeKey) -> bool {
        false
    }
}

impl Cluster {
    /// From now on members learn which members have started or are dead. A script sets that by itself instead.
    pub(crate) fn enable_sessions(&mut self) {
        self.has_sessions = true;
    }

    /// Gives an input to the member `id`, with its local time. A writer ignores it.
    pub(super) fn call_service(
        &mut self,
        id: NodeId,
        call: impl FnOnce(&mut Service, Timestamp, &mut SessionView<'_>),
    ) {
        let (earlier_nodes, nodes) = self.nodes.split_at_mut(id.0);
        let (node, later_nodes) = nodes.split_first_mut().expect("the node must exist");
        let (routes, network) = (&self.arrays[node.array].routes, self.has_sessions.then_some(&self.network));
        let mut view = SessionView { earlier_nodes, later_nodes, routes, script: &node.sessions, network };
        if let Process::Member { service, .. } = &mut node.process {
            call(service, node.clock.get_time(self.now), &mut view);
        }
    }

    /// Opens the sessions between the new member `id` and those at its array's addresses.
    pub(super) fn connect_member(&mut self, id: NodeId, slot: Slot) {
        for (peer_slot, peer) in (0..).map(Slot).zip(self.get_members(self.get_array(id))) {
            self.call_service(id, |service, now, sessions| {
                service.handle_connection(now, peer_slot, sessions)
            });
            if self.has_sessions && self.is_alive(peer) {
                self.reconnect_slot(peer, slot.index());
            }
        }
        self.schedule_timer(id);
    }

    /// Tells the member `id` of a new session with `slot`.
    pub fn reconnect_slot(&mut self, id: NodeId, slot: usize) {
        self.call_service(id, |service, now, sessions| {
            service.handle_connection(now, Slot(slot as u8), sessions)
        });
        self.defer_outputs(id, std::time::Duration::ZERO);
    }

    /// Tells the member the shard version of its oldest queued reply. Returns whether it wipes its send queues.
    pub fn set_queued_version(&mut self, id: NodeId, version: Option<ramvault_protocol::Version>) -> bool {
        let mut must_wipe = false;
        self.call_member(id, |member, now| must_wipe = member.set_queued_version(now, version));
        must_wipe
    }

    /// Sets whether the member has a session with its owner, which the host can close at will.
    pub fn set_owner_connected(&mut self, id: NodeId, is_connected: bool) {
        self.nodes[id.0].sessions.are_signers_disconnected = !is_connected;
    }

    /// Otherwise the sessions of a dead writer stay open, like those of a hung one.
    pub fn close_writer_sessions(&mut self, writer: NodeId) {
        self.nodes[writer.0].sessions.are_closed = true;
    }

    /// Closes the sessions of `id` with its record's members of `slots`. The caller must deliver none of their
    /// messages to `id` after this.
    pub fn set_disconnected_slots(&mut self, id: NodeId, slots: SlotSet) {
        let members = self.get_member(id).record().iter_members();
        let keys = members.filter(|(slot, _)| slots.contains(*slot)).map(|(_, member)| member.key);
        self.nodes[id.0].sessions.closed_keys = keys.collect();
    }

    /// The simulated network delivers whole messages. This tells `id` that a part of one has arrived from `senders`.
    pub fn set_sending_peers(&mut self, id: NodeId, senders: &[NodeId]) {
        self.nodes[id.0].sessions.sending_keys = senders.iter().map(|node| node.get_key()).collect();
    }

    /// Returns whether a live member, a live writer or a pending message has the newest record of `array`.
    pub(crate) fn can_deliver_newest_record(&self, array: usize) -> bool {
        let segment = self.get_record(array).segment;
        let mut nodes = self.nodes.iter().filter(|node| node.is_alive && node.array == array);
        nodes.any(|node| match &node.process {
            Process::Member { service, .. } => service.get_member().get_newest_record().segment == segment,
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
