//! A deterministic cluster of production state machines on virtual time, with the host's controls.
//!
//! Every step is checked against the invariants of `docs/protocol.md`, and a violation panics.

mod client;
mod domains;
mod host;
mod network;
mod node;
mod recovery;
mod sessions;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::{DataKey, Geometry, SectorCipher};
use ramvault_protocol::message::Body;
use ramvault_protocol::{
    ArrayEvent, Destination, Genesis, Identity, JoinPolicy, Member, MemberConfig, MemberStatus, Record, Slot,
    SlotSet, Timestamp, Transmit, Version, VolumeId, WriterConfig,
};

pub use self::client::ReadValue;
pub use self::host::Corruption;
pub use self::network::{Envelope, MessageKind, RuleId};
pub(super) use self::network::{FaultRates, NetworkFaults, RuleAction, convert_message};
pub use self::node::NodeId;
use self::node::{Node, Process};
use super::oracle::ArrayOracle;
use super::random::Random;

/// The default release of the initial members, and the first `min_release`.
pub const FIRST_RELEASE: u32 = 1;

const NO_DEADLINE: u64 = u64::MAX;

/// A node whose timer fires this often without time passing would spin in production.
const MAX_TIMEOUTS_PER_INSTANT: u32 = 1000;

#[derive(Clone, Debug)]
pub struct ClusterConfig {
    pub geometry: Geometry,
    /// Replaces `geometry` for the last array of `sector_counts`. It must have the same `body_bytes`.
    pub cache_geometry: Option<Geometry>,
    /// The `sector_count` of each array.
    pub sector_counts: Vec<u32>,
    pub import_source: Option<VolumeId>,
    pub member: MemberConfig,
    pub writer: WriterConfig,
    /// The slots whose enclaves have only sessions of protocol version 5, up to `initial_release`.
    pub version_5_slots: SlotSet,
    /// The probability that a writer has only such sessions, until the first request for a `min_release`.
    pub version_5_writer_probability: f64,
    /// Above [`FIRST_RELEASE`], records keep format 5 until `min_release` rises, as during an upgrade.
    pub initial_release: u32,
    /// Without nodes of protocol version 5, makes the oracle fail on a missing header.
    pub requires_headers: bool,
    /// Whether the enclaves have failure domains, as everywhere but in a local cluster.
    pub has_domains: bool,
    pub seed: u64,
    /// Receives one line per step. [`ClusterConfig::new`] sets it if `RAMVAULT_TRACE` is set.
    pub trace: Option<fn(fmt::Arguments<'_>)>,
}

impl ClusterConfig {
    /// One array of 8 sectors with 32-byte shards and production settings.
    pub fn new(data_count: usize, parity_count: usize) -> Self {
        let print_line: fn(fmt::Arguments<'_>) = |line| println!("{line}");
        Self {
            geometry: Geometry::new(data_count, parity_count, 32).expect("the geometry must be valid"),
            cache_geometry: None,
            sector_counts: vec![8],
            import_source: None,
            member: MemberConfig::default(),
            writer: WriterConfig::default(),
            version_5_slots: SlotSet::default(),
            version_5_writer_probability: 0.0,
            initial_release: FIRST_RELEASE,
            requires_headers: false,
            has_domains: false,
            seed: 0,
            trace: std::env::var_os("RAMVAULT_TRACE").map(|_| print_line),
        }
    }
}

struct Array {
    genesis: Genesis,
    oracle: ArrayOracle,
    /// The process that answers at each slot's address.
    routes: Vec<NodeId>,
}

pub struct Cluster {
    config: ClusterConfig,
    data_key: DataKey,
    now: Timestamp,
    step_count: u64,
    arrays: Vec<Array>,
    nodes: Vec<Node>,
    /// For each node, when it next needs a step, in nanoseconds. Kept apart for a fast scan.
    deadlines: Vec<u64>,
    network: network::Network,
    /// Overrides of `Array::routes` for one sender: (sender, slot, receiver).
    sender_routes: Vec<(NodeId, Slot, NodeId)>,
    /// The probability that a node takes more input before it sends, as under load.
    batch_probability: f64,
    /// Events that no caller has consumed yet.
    events: VecDeque<(NodeId, ArrayEvent)>,
    last_token: u64,
    has_sessions: bool,
    admits_version_5_writes: bool,
    /// Whether `min_release` has been requested. The operator replaces every signer of protocol version 5 before that.
    has_upgraded_signers: bool,
    /// When a `Prefill` of a dead candidate last arrived. It renews that candidate's hold on `stable`.
    pub(super) stale_prefill_time: Option<Timestamp>,
    random: Random,
}

impl Cluster {
    /// Starts the initial members of every array.
    pub fn new(mut config: ClusterConfig) -> Self {
        if !config.version_5_slots.is_empty() || config.version_5_writer_probability > 0.0 {
            config.initial_release = config.initial_release.max(FIRST_RELEASE + 1);
        }
        let mut random = Random::new(config.seed);
        let mut cluster = Self {
            data_key: DataKey::from_bytes(random.draw_bytes()),
            now: Timestamp::ZERO,
            step_count: 0,
            arrays: Vec::new(),
            nodes: Vec::new(),
            deadlines: Vec::new(),
            network: network::Network::default(),
            sender_routes: Vec::new(),
            batch_probability: 0.0,
            events: VecDeque::new(),
            last_token: 0,
            has_sessions: false,
            admits_version_5_writes: false,
            has_upgraded_signers: false,
            stale_prefill_time: None,
            random,
            config,
        };
        for sector_count in cluster.config.sector_counts.clone() {
            cluster.create_array(sector_count);
        }
        cluster
    }

    /// Starts the initial members of one more array, and returns its index.
    pub fn create_array(&mut self, sector_count: u32) -> usize {
        let is_cache = self.arrays.len() + 1 == self.config.sector_counts.len();
        let geometry = self.config.cache_geometry.filter(|_| is_cache).unwrap_or(self.config.geometry);
        let routes: Vec<_> = (self.nodes.len()..).take(geometry.slot_count()).map(NodeId).collect();
        let genesis = Genesis {
            geometry,
            sector_count,
            platform_key: [1; 32],
            release_key: [2; 32],
            credential_key: [3; 32],
            min_release: FIRST_RELEASE,
            founders: routes
                .iter()
                .map(|node| Identity { key: node.get_key(), release: self.config.initial_release })
                .collect(),
            import_source: self.config.import_source,
        };
        let mut oracle = ArrayOracle::new(
            &genesis,
            self.config.member.limits,
            SectorCipher::new(&self.data_key, genesis.compute_id().0, genesis.geometry),
        );
        oracle.headers.is_required = self.config.requires_headers;
        self.arrays.push(Array { genesis, oracle, routes });
        let array = self.arrays.len() - 1;
        for slot in 0..geometry.slot_count() {
            self.add_member(array, Slot(slot as u8), self.config.initial_release, JoinPolicy::default());
        }
        self.arrays[array].oracle.finish_step();
        array
    }

    /// Sets `ClusterConfig::import_source` for the arrays that are created from now on.
    pub fn set_import_source(&mut self, source: Option<VolumeId>) {
        self.config.import_source = source;
    }

    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    pub fn get_geometry(&self, array: usize) -> Geometry {
        self.arrays[array].genesis.geometry
    }

    pub fn get_time(&self) -> Timestamp {
        self.now
    }

    pub fn get_step_count(&self) -> u64 {
        self.step_count
    }

    pub fn get_array_count(&self) -> usize {
        self.arrays.len()
    }

    /// Returns the process that answers at each slot's address.
    pub fn get_members(&self, array: usize) -> Vec<NodeId> {
        self.arrays[array].routes.clone()
    }

    /// Returns the newest decided record that any node knows.
    pub fn get_record(&self, array: usize) -> &Arc<Record> {
        self.arrays[array].oracle.get_record()
    }

    /// Returns the highest sequence number that any node treats as committed.
    pub fn get_commit(&self, array: usize) -> Version {
        self.arrays[array].oracle.get_commit()
    }

    /// Returns the slots that are dead, vacant, refilling, corrupted, or named by a `Join`.
    pub fn get_down_slots(&self, array: usize) -> SlotSet {
        self.arrays[array].oracle.get_down_slots()
    }

    /// Returns whether `get_down_slots` has ever had more than `loss_tolerance` slots.
    pub fn has_exceeded_limit(&self, array: usize) -> bool {
        self.arrays[array].oracle.has_exceeded_limit()
    }

    /// Returns whether too few voters remain for any seal.
    pub fn is_lost(&self, array: usize) -> bool {
        self.arrays[array].oracle.is_lost()
    }

    /// Also works for a killed member. Panics if `node` is a writer.
    pub fn get_member(&self, node: NodeId) -> &Member {
        match &self.nodes[node.0].process {
            Process::Member { service, .. } => service.get_member(),
            Process::Writer(_) => panic!("{node:?} is a writer, expected a member"),
        }
    }

    pub fn get_status(&self, node: NodeId) -> MemberStatus {
        self.get_member(node).get_status()
    }

    /// A member is not alive after it was killed or has retired.
    pub fn is_alive(&self, node: NodeId) -> bool {
        self.nodes[node.0].is_alive
    }

    pub fn get_array(&self, node: NodeId) -> usize {
        self.nodes[node.0].array
    }

    /// Returns `None` for a writer.
    pub fn get_slot(&self, node: NodeId) -> Option<Slot> {
        self.nodes[node.0].get_slot()
    }

    /// Returns every process ever started.
    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len()).map(NodeId)
    }

    pub(super) fn get_oracle(&self, array: usize) -> &ArrayOracle {
        &self.arrays[array].oracle
    }

    /// Adds a line to the trace.
    pub fn trace(&self, line: fmt::Arguments<'_>) {
        if let Some(trace) = self.config.trace {
            trace(format_args!("{:6} {:10.3}ms {line}", self.step_count, self.now.as_secs_f64() * 1e3));
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_step(end) {}
    }

    /// Returns whether `condition` held within `timeout` of virtual time. It is tested after each step.
    #[must_use]
    pub fn run_until(&mut self, timeout: Duration, mut condition: impl FnMut(&Self) -> bool) -> bool {
        let end = self.now + timeout;
        while !condition(self) {
            if !self.run_step(end) {
                return false;
            }
        }
        true
    }

    /// Delivers one message or fires one timer. If none is due by `end`, advances to it and returns false.
    pub fn run_step(&mut self, end: Timestamp) -> bool {
        let deadline = self.deadlines.iter().copied().min().unwrap_or(NO_DEADLINE);
        let timer_time = Duration::from_nanos(deadline);
        let arrival_time = self.network.get_next_arrival_time().filter(|&time| time <= timer_time);
        let time = arrival_time.unwrap_or(timer_time);
        self.now = self.now.max(time.min(end));
        if time > end {
            return false;
        }
        self.step_count += 1;
        if arrival_time.is_none() {
            let index = self.deadlines.iter().position(|&other| other == deadline);
            self.fire_timer(NodeId(index.expect("the minimum is an element")));
        } else if let Some(envelope) =
            self.network.pop_arrival().and_then(|next| self.network.apply_rules(next))
        {
            self.deliver(envelope);
        }
        true
    }

    /// Hands a message to its receiver at once, past all rules.
    pub fn deliver(&mut self, envelope: Envelope) {
        if !self.is_alive(envelope.to) {
            return;
        }
        let version_5_keys = &self.get_oracle(self.get_array(envelope.to)).version_5_keys;
        let has_version_5 =
            [envelope.from, envelope.to].iter().any(|node| version_5_keys.contains(&node.get_key()));
        let envelope = if has_version_5 { envelope.convert_to_version(5) } else { Some(envelope) };
        let Some(mut envelope) = envelope else { return };
        if let Body::Write(write) = &mut envelope.message.body {
            write.is_version_5 &= !self.admits_version_5_writes;
        }
        if envelope.get_kind() == MessageKind::Prefill && !self.is_alive(envelope.from) {
            self.stale_prefill_time = Some(self.now);
        }
        let Envelope { from, to, message } = envelope;
        self.trace(format_args!(
            "{} -> {} @{} {:?}",
            self.nodes[from.0], self.nodes[to.0], message.segment, message.body
        ));
        if let (Body::Record(record), None) = (&message.body, self.get_slot(to)) {
            self.arrays[self.nodes[to.0].array].oracle.observe_record_delivery(to.get_key(), record);
        }
        let (peer, sender_slot) = (self.nodes[from.0].peer, self.nodes[from.0].get_slot());
        let node = &mut self.nodes[to.0];
        let now = node.clock.get_time(self.now);
        node.may_store_shards |= match &message.body {
            Body::Write(write) => !write.entries.is_empty(),
            body => {
                matches!(
                    body,
                    Body::FetchReply { .. }
                        | Body::CatchUpReply { .. }
                        | Body::PartialCatchUpReply { .. }
                        | Body::RefillReply { .. }
                )
            }
        };
        match &mut node.process {
            Process::Member { .. } => self.call_service(to, |service, now, sessions| {
                service.handle_message(now, peer, message, sessions)
            }),
            Process::Writer(writer) => {
                if let (Body::Blank, Some(slot)) = (&message.body, sender_slot) {
                    writer.record_assigned_slot(from.get_key(), slot);
                }
                writer.handle_message(now, peer, message);
            }
        }
        self.finish_input(to);
    }

    fn fire_timer(&mut self, id: NodeId) {
        let node = &mut self.nodes[id.0];
        let now = node.clock.get_time(self.now);
        if node.poll_timeout().is_some_and(|timeout| timeout <= now) {
            let timeout_count = if node.last_timeout.0 == now { node.last_timeout.1 + 1 } else { 0 };
            assert!(
                timeout_count < MAX_TIMEOUTS_PER_INSTANT,
                "progress: the timer of {node} spins at {now:?}"
            );
            node.last_timeout = (now, timeout_count);
            node.may_store_shards = true;
            match &mut node.process {
                Process::Member { .. } => {
                    self.call_service(id, |service, now, sessions| service.handle_timeout(now, sessions))
                }
                Process::Writer(writer) => writer.handle_timeout(now),
            }
            self.trace(format_args!("{} timeout", self.nodes[id.0]));
        }
        self.drain_outputs(id);
    }

    /// Sends the node's output now, or after it has had a chance to take more input.
    fn finish_input(&mut self, id: NodeId) {
        if self.random.draw_bool(self.batch_probability) {
            self.inspect_node(id);
            self.defer_outputs(id, Duration::from_micros(50));
        } else {
            self.drain_outputs(id);
        }
    }

    fn defer_outputs(&mut self, id: NodeId, delay: Duration) {
        if self.is_alive(id) {
            self.deadlines[id.0] = self.deadlines[id.0].min((self.now + delay).as_nanos() as u64);
        }
    }

    fn drain_outputs(&mut self, id: NodeId) {
        let node = &mut self.nodes[id.0];
        if let Process::Writer(writer) = &mut node.process {
            for job in node.encode_jobs.extract_if(.., |_| self.random.draw_bool(0.5)) {
                writer.handle_encoded_entry(job.run());
            }
            writer.flush_with_encoder(node.clock.get_time(self.now), |job| {
                if !self.random.draw_bool(self.batch_probability) {
                    return Some(job.run());
                }
                node.encode_jobs.push(job);
                None
            });
        }
        while let Some(transmit) = self.nodes[id.0].poll_transmit() {
            self.send_transmit(id, transmit);
        }
        if let Node { array, process: Process::Writer(writer), .. } = &self.nodes[id.0] {
            self.arrays[*array].oracle.complete_entries(writer);
        }
        self.inspect_node(id);
        self.schedule_timer(id);
        if !self.nodes[id.0].encode_jobs.is_empty() {
            self.defer_outputs(id, Duration::from_micros(50));
        }
        if self.nodes[id.0].is_retired() {
            self.kill(id);
        }
    }

    fn schedule_timer(&mut self, id: NodeId) {
        let node = &self.nodes[id.0];
        let timeout = node.poll_timeout().filter(|_| node.is_alive);
        let deadline = timeout.and_then(|timeout| node.clock.convert_to_global(timeout, self.now));
        self.deadlines[id.0] =
            deadline.map_or(NO_DEADLINE, |time| time.as_nanos().try_into().unwrap_or(NO_DEADLINE));
    }

    fn inspect_node(&mut self, id: NodeId) {
        let node = &mut self.nodes[id.0];
        let oracle = &mut self.arrays[node.array].oracle;
        match &mut node.process {
            Process::Member { service, view_index, .. } => {
                let member = service.get_member();
                oracle.observe_member(*view_index, member, std::mem::take(&mut node.may_store_shards));
            }
            Process::Writer(writer) => {
                let first_new_event = self.events.len();
                self.events.extend(std::iter::from_fn(|| Some((id, writer.poll_event()?))));
                if first_new_event < self.events.len() {
                    oracle.observe_writer(writer);
                }
                for (_, event) in self.events.range(first_new_event..) {
                    self.trace(format_args!("{} reports {event:?}", self.nodes[id.0]));
                    self.arrays[self.nodes[id.0].array].oracle.observe_event(id.get_key(), event);
                }
            }
        }
        self.arrays[self.nodes[id.0].array].oracle.finish_step();
    }

    fn send_transmit(&mut self, from: NodeId, Transmit { destination, message }: Transmit) {
        let array = &mut self.arrays[self.nodes[from.0].array];
        let to = match destination {
            Destination::Address(slot) => (self.sender_routes.iter())
                .rfind(|route| (route.0, route.1) == (from, slot))
                .map_or(array.routes[slot.index()], |route| route.2),
            Destination::Member(_, key) | Destination::Node(key) => NodeId::from_key(key),
        };
        let receiver = self.nodes.get(to.0);
        array.oracle.observe_message(
            from.get_key(),
            to.get_key(),
            receiver.and_then(Node::get_slot),
            &message,
        );
        // Sessions are bound to the array id.
        if receiver.is_some_and(|receiver| receiver.is_alive && receiver.array == self.nodes[from.0].array) {
            let envelope = Envelope { from, to, message };
            if !self.could_overtake_range(&envelope) {
                self.network.send(self.now, envelope, &mut self.random);
            }
        }
    }
}
