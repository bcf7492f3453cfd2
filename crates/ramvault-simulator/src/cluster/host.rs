//! What the host can do: start and kill processes, and control the network, the clocks and memory.

use std::time::Duration;

use ramvault_protocol::{
    CellLayout, Identity, JoinPolicy, Member, MemberSetup, Peer, PrefillKind, PrefillStatus, Release,
    SectorIndex, Service, Slot, SlotSet, Timestamp,
};

use super::node::{Node, Process};
use super::{Cluster, Envelope, NO_DEADLINE, NetworkFaults, NodeId, RuleAction, RuleId};

/// A change to one sector in a member's memory.
#[derive(Clone, Debug)]
pub enum Corruption {
    /// Flips this bit of the table's cell, modulo the cell's length. See [`CellLayout`].
    FlipBit(usize),
    /// Flips this bit of each spare and provisional cell of the sector.
    FlipLogBit(usize),
    /// Flips this bit of the table's shard and gives the cell a valid tag. Only the member itself could.
    FlipBitAndRetag(usize),
    /// Flips this bit of the sector's header, which is outside the cell.
    FlipHeaderBit(usize),
    /// Like `FlipHeaderBit` in a member of release 0.4.0, which has no checksum and so still serves that header.
    FlipUncheckedHeaderBit(usize),
    /// Exchanges the table's cell with that of another sector.
    SwapWith(u32),
    /// Overwrites the table's cell, for example with an old result of [`Cluster::copy_cell`].
    Replace(Vec<u8>),
    /// Overwrites each spare and provisional cell of the sector.
    ReplaceLog(Vec<u8>),
}

impl Cluster {
    pub(super) fn add_node(&mut self, mut node: Node) -> NodeId {
        let id = NodeId(self.nodes.len());
        node.clock.start(self.now);
        self.trace(format_args!("start {node}"));
        self.nodes.push(node);
        self.deadlines.push(NO_DEADLINE);
        self.schedule_timer(id);
        id
    }

    pub(super) fn add_member(
        &mut self,
        array: usize,
        slot: Slot,
        release: Release,
        policy: JoinPolicy,
    ) -> NodeId {
        let identity = Identity { key: NodeId(self.nodes.len()).get_key(), release };
        let genesis = self.arrays[array].genesis.clone();
        let memory = Box::new(vec![0; Member::get_table_bytes(&genesis)]);
        let (seed, config) = (self.random.draw_bytes(), self.config.member.clone());
        let setup = MemberSetup { genesis, identity, slot, memory, seed, config };
        let service =
            Box::new(Service::new(setup, policy, Timestamp::ZERO).expect("the setup must be valid"));
        if self.config.version_5_slots.contains(slot) && release <= self.config.initial_release {
            self.arrays[array].oracle.version_5_keys.insert(identity.key);
        }
        let view_index = self.arrays[array].oracle.add_member(identity.key, slot, service.get_member());
        let id = self.add_node(Node::new(
            array,
            Peer::Member(identity),
            Process::Member { service, slot, view_index },
        ));
        self.set_initial_domain(id, slot, release);
        id
    }

    /// Starts a blank enclave that can send, but does not answer at the slot's address.
    pub fn start_clone(&mut self, array: usize, slot: usize, release: Release) -> NodeId {
        self.start_joiner(array, slot, release, JoinPolicy::default())
    }

    fn start_joiner(&mut self, array: usize, slot: usize, release: Release, policy: JoinPolicy) -> NodeId {
        let node = self.add_member(array, Slot(slot as u8), release, policy);
        self.connect_member(node, Slot(slot as u8));
        self.arrays[array].oracle.finish_step();
        node
    }

    /// Starts a blank enclave at the slot's address, and leaves the previous process running.
    pub fn start_member(&mut self, array: usize, slot: usize) -> NodeId {
        let node = self.start_clone(array, slot, self.get_record(array).min_release);
        self.set_route(array, slot, node);
        node
    }

    /// Kills the process at the slot's address, and starts a blank one there, whose host saw that exit.
    pub fn restart_member(&mut self, array: usize, slot: usize) -> NodeId {
        self.kill(self.arrays[array].routes[slot]);
        let is_in_slot =
            |node| (self.get_array(node), self.get_slot(node)) == (array, Some(Slot(slot as u8)));
        let exited =
            Vec::from_iter(self.iter_nodes().filter(|&node| is_in_slot(node) && !self.is_alive(node)));
        let joiner = self.start_member(array, slot);
        self.set_exited_members(joiner, &exited);
        joiner
    }

    /// Messages that the process has already sent stay in flight.
    pub fn kill(&mut self, id: NodeId) {
        if !std::mem::take(&mut self.nodes[id.0].is_alive) {
            return;
        }
        self.trace(format_args!("exit {}", self.nodes[id.0]));
        self.deadlines[id.0] = NO_DEADLINE;
        if let Node { array, process: Process::Member { view_index, .. }, .. } = self.nodes[id.0] {
            self.arrays[array].oracle.observe_kill(view_index);
            self.arrays[array].oracle.finish_step();
        }
    }

    /// Puts `node` at the slot's address. A message for a specific key reaches that key regardless.
    pub fn set_route(&mut self, array: usize, slot: usize, node: NodeId) {
        self.arrays[array].routes[slot] = node;
    }

    /// Puts `node` at the slot's address for `sender` alone, until [`Cluster::heal`].
    pub fn set_sender_route(&mut self, sender: NodeId, slot: usize, node: NodeId) {
        self.sender_routes.push((sender, Slot(slot as u8), node));
    }

    /// Passes on a request that the release key has signed.
    pub fn request_min_release(&mut self, id: NodeId, min_release: Release) {
        self.trace(format_args!("{} min_release {min_release}", self.nodes[id.0]));
        self.has_upgraded_signers = true;
        self.call_member(id, |member, now| member.request_min_release(now, min_release));
    }

    /// The request expires unless it is repeated.
    pub fn request_leave(&mut self, id: NodeId, margin: u8, co_leaving_slots: SlotSet) {
        self.trace(format_args!("{} leave margin {margin} with {co_leaving_slots:?}", self.nodes[id.0]));
        self.call_member(id, |member, now| member.request_leave(now, margin, co_leaving_slots));
    }

    pub fn request_cancellation(&mut self, id: NodeId) {
        self.trace(format_args!("{} cancel", self.nodes[id.0]));
        self.call_member(id, |member, now| member.request_cancellation(now));
    }

    /// The request expires unless it is repeated.
    pub fn request_handover(&mut self, id: NodeId, margin: u8) {
        self.trace(format_args!("{} handover margin {margin}", self.nodes[id.0]));
        self.call_member(id, |member, now| member.request_handover(now, margin));
    }

    pub(super) fn call_member(&mut self, id: NodeId, call: impl FnOnce(&mut Member, Timestamp)) {
        if self.is_alive(id) && self.get_slot(id).is_some() {
            self.call_service(id, |service, now, _| call(service.get_member_mut(), now));
            self.drain_outputs(id);
        }
    }

    /// Starts an enclave that fills its table before it replaces the slot's member.
    pub fn start_candidate(
        &mut self,
        array: usize,
        slot: usize,
        release: Release,
        kind: PrefillKind,
    ) -> NodeId {
        let node = self.start_joiner(
            array,
            slot,
            release,
            JoinPolicy { prefill: Some(kind), ..JoinPolicy::default() },
        );
        self.trace(format_args!("{} prefill as {kind:?}", self.nodes[node.0]));
        self.drain_outputs(node);
        node
    }

    /// Tells the blank enclave `id` which members of its slot its host has seen exit.
    pub fn set_dead_members(&mut self, id: NodeId, dead_members: &[NodeId], kind: PrefillKind) {
        let keys = dead_members.iter().map(|node| node.get_key()).collect();
        if self.is_alive(id) {
            self.call_service(id, |service, now, _| service.set_dead_members(now, keys, kind));
            self.drain_outputs(id);
        }
    }

    /// Returns `None` unless `id` is a live candidate.
    pub fn get_prefill_status(&self, id: NodeId) -> Option<PrefillStatus> {
        self.get_slot(id).filter(|_| self.is_alive(id)).and_then(|_| self.get_status(id).prefill)
    }

    /// Starts the blank enclave of a `move`, which replaces the slot's member only with `margin`.
    pub fn start_successor(&mut self, array: usize, slot: usize, margin: u8) -> NodeId {
        let record = self.get_record(array).clone();
        let incumbent = Some((record.slots[slot].join_segment, margin));
        self.start_joiner(array, slot, record.min_release, JoinPolicy { incumbent, ..JoinPolicy::default() })
    }

    /// Gives a joiner its share of the host's repair budget. The limit expires unless it is repeated.
    pub fn limit_refill(&mut self, id: NodeId, range_count: u32) {
        self.trace(format_args!("{} refill limit {range_count}", self.nodes[id.0]));
        self.call_member(id, |member, now| member.limit_refill(now, range_count));
    }

    /// Like [`Self::limit_refill`], from a host whose limit replaces the joiner's own window.
    pub fn set_refill_window(&mut self, id: NodeId, range_count: u32) {
        self.trace(format_args!("{} refill window {range_count}", self.nodes[id.0]));
        self.call_member(id, |member, now| member.set_refill_window(now, range_count));
    }

    /// Counts the slot as down until its occupancy ends.
    pub(crate) fn declare_slot_down(&mut self, array: usize, slot: usize) {
        self.arrays[array].oracle.contest_slot(Slot(slot as u8));
        self.arrays[array].oracle.finish_step();
    }

    /// Holds each matching message when it arrives, also one that is already in flight.
    pub fn hold_messages(&mut self, predicate: impl Fn(&Envelope) -> bool + 'static) -> RuleId {
        self.add_rule(RuleAction::Hold, predicate)
    }

    pub fn drop_messages(&mut self, predicate: impl Fn(&Envelope) -> bool + 'static) -> RuleId {
        self.add_rule(RuleAction::Drop, predicate)
    }

    /// Delivers each matching message and holds a copy, so that a release replays it.
    pub fn copy_messages(&mut self, predicate: impl Fn(&Envelope) -> bool + 'static) -> RuleId {
        self.add_rule(RuleAction::Copy, predicate)
    }

    /// Drops all messages between `nodes` and any other process.
    pub fn isolate(&mut self, nodes: &[NodeId]) -> RuleId {
        let nodes = nodes.to_vec();
        self.drop_messages(move |envelope| nodes.contains(&envelope.from) != nodes.contains(&envelope.to))
    }

    /// Rules apply from oldest to newest, until one holds or drops the message.
    pub(crate) fn add_rule(
        &mut self,
        action: RuleAction,
        predicate: impl Fn(&Envelope) -> bool + 'static,
    ) -> RuleId {
        self.network.add_rule(action, Box::new(predicate))
    }

    /// Returns the messages that the rule held. Drop them, or pass them to `deliver` or `send`.
    pub fn remove_rule(&mut self, rule: RuleId) -> Vec<Envelope> {
        self.network.remove_rule(rule)
    }

    /// Removes the rule and sends the messages that it held, in order.
    pub fn release(&mut self, rule: RuleId) {
        for envelope in self.remove_rule(rule) {
            self.send(envelope, Duration::ZERO);
        }
    }

    /// Removes every rule and sender route, and sends all held messages.
    pub fn heal(&mut self) {
        self.sender_routes.clear();
        for envelope in self.network.remove_all_rules() {
            self.send(envelope, Duration::ZERO);
        }
    }

    pub fn iter_held(&self) -> impl Iterator<Item = &Envelope> {
        self.network.held.iter().map(|(_, envelope)| envelope)
    }

    /// Removes the matching held messages, and leaves their rules in force.
    pub fn take_held(&mut self, predicate: impl Fn(&Envelope) -> bool) -> Vec<Envelope> {
        self.network.held.extract_if(.., |(_, held)| predicate(held)).map(|(_, envelope)| envelope).collect()
    }

    /// Delivers the matching held messages at once, past all rules, and returns their number.
    pub fn deliver_held(&mut self, predicate: impl Fn(&Envelope) -> bool) -> usize {
        self.take_held(predicate).into_iter().map(|envelope| self.deliver(envelope)).count()
    }

    /// Makes a message arrive after `delay`, subject to the rules at that time.
    pub fn send(&mut self, envelope: Envelope, delay: Duration) {
        self.network.schedule(self.now + delay, envelope);
    }

    pub(crate) fn set_network_faults(&mut self, faults: NetworkFaults, batch_probability: f64) {
        self.network.faults = faults;
        self.batch_probability = batch_probability;
    }

    /// A process with a frozen clock handles messages, and no later timer of it fires.
    pub fn set_clock_frozen(&mut self, id: NodeId, is_frozen: bool) {
        self.trace(format_args!("{} clock is_frozen={is_frozen}", self.nodes[id.0]));
        self.nodes[id.0].clock.set_frozen(is_frozen, self.now);
        self.defer_outputs(id, Duration::ZERO);
    }

    /// Moves one process's clock forward, frozen or not.
    pub fn advance_clock(&mut self, id: NodeId, duration: Duration) {
        self.trace(format_args!("{} clock +{duration:?}", self.nodes[id.0]));
        self.nodes[id.0].clock.advance(duration);
        self.defer_outputs(id, Duration::ZERO);
    }

    /// Returns the table's cell of `sector`, with its tag.
    pub fn copy_cell(&mut self, id: NodeId, sector: u32) -> Vec<u8> {
        let cell_bytes = CellLayout::get_cell_bytes(self.get_geometry(self.get_array(id)));
        self.get_member_mut(id).0.table_mut()[sector as usize * cell_bytes..][..cell_bytes].to_vec()
    }

    /// The oracle does not see a change that is made through it.
    pub fn get_member_memory(&mut self, id: NodeId) -> &mut Member {
        self.get_member_mut(id).0
    }

    /// Returns the spare and provisional cells of `sector`.
    pub fn copy_log_cells(&mut self, id: NodeId, sector: u32) -> Vec<Vec<u8>> {
        let cells = self.get_member_mut(id).0.iter_log_cells_mut();
        cells.filter(|(other, _)| other.0 == sector).map(|(_, cell)| cell.to_vec()).collect()
    }

    /// The slot counts as down until the member has repaired the sector, unless the sector is declared lost.
    pub fn corrupt(&mut self, id: NodeId, sector: u32, corruption: Corruption) {
        self.trace(format_args!("corrupt {} sector {sector}: {corruption:?}", self.nodes[id.0]));
        let cell_bytes = CellLayout::get_cell_bytes(self.get_geometry(self.get_array(id)));
        let (array, view_index) = (self.get_array(id), self.get_member_mut(id).1);
        self.arrays[array].oracle.observe_corruption(view_index, SectorIndex(sector));
        if let Corruption::SwapWith(other) = corruption {
            self.arrays[array].oracle.observe_corruption(view_index, SectorIndex(other));
        }
        if let Corruption::FlipBitAndRetag(_) = corruption {
            self.arrays[array].oracle.observe_retag(view_index, SectorIndex(sector));
        }
        if let Corruption::FlipHeaderBit(_) = corruption {
            self.arrays[array].oracle.headers.corrupted_sectors.insert(SectorIndex(sector));
        }
        let member = self.get_member_mut(id).0;
        let offset = sector as usize * cell_bytes;
        let flip_bit = |cell: &mut [u8], bit: usize| cell[bit / 8 % cell_bytes] ^= 1 << (bit % 8);
        match corruption {
            Corruption::FlipBit(bit) => flip_bit(&mut member.table_mut()[offset..], bit),
            Corruption::FlipLogBit(bit) => {
                let cells = member.iter_log_cells_mut().filter(|(other, _)| other.0 == sector);
                cells.for_each(|(_, cell)| flip_bit(cell, bit));
            }
            Corruption::FlipBitAndRetag(bit) => member.flip_bit_and_retag(SectorIndex(sector), bit),
            Corruption::FlipHeaderBit(bit) => member.flip_header_bit(SectorIndex(sector), bit, true),
            Corruption::FlipUncheckedHeaderBit(bit) => {
                member.flip_header_bit(SectorIndex(sector), bit, false)
            }
            Corruption::ReplaceLog(replacement) => {
                let cells = member.iter_log_cells_mut().filter(|(other, _)| other.0 == sector);
                cells.for_each(|(_, cell)| cell.copy_from_slice(&replacement));
            }
            Corruption::SwapWith(other) => {
                let other_offset = other as usize * cell_bytes;
                (0..cell_bytes)
                    .for_each(|index| member.table_mut().swap(offset + index, other_offset + index));
            }
            Corruption::Replace(cell) => member.table_mut()[offset..][..cell_bytes].copy_from_slice(&cell),
        }
        self.nodes[id.0].may_store_shards = true;
        self.inspect_node(id);
    }

    /// With a damaged cell, the member then cannot answer for the label.
    pub fn drop_label(&mut self, id: NodeId, sector: u32) {
        self.get_member_mut(id).0.drop_label(SectorIndex(sector));
    }

    pub fn drop_header(&mut self, id: NodeId, sector: u32) {
        self.get_member_mut(id).0.drop_header(SectorIndex(sector));
    }

    /// Exempts a sector from durability, so that it can be corrupted on more members than parity covers.
    pub fn declare_sector_lost(&mut self, array: usize, sector: u32) {
        self.arrays[array].oracle.add_lost_sector(SectorIndex(sector));
    }

    pub(super) fn get_member_mut(&mut self, id: NodeId) -> (&mut Member, usize) {
        match &mut self.nodes[id.0].process {
            Process::Member { service, view_index, .. } => (service.get_member_mut(), *view_index),
            Process::Writer(_) => panic!("{id:?} is a writer, expected a member"),
        }
    }
}
