//! Runs the production `Controller`, `HostAgent` and agreement with real members, on simulated machines. See `docs/testing.md`.
//!
//! The supervisor and the operator's commands are models here, because theirs is code with I/O.

mod agreement;
mod daemon;
mod faults;
mod machine;
mod operator;
mod oracle;
mod progress;
mod volumes;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ramvault_control::{Plan, SlotId};
use ramvault_protocol::message::Body;
use ramvault_protocol::{Message, Record, Role, Timestamp};

use self::agreement::Agreement;
use self::daemon::ControlMessage;
use self::faults::Repair;
use self::machine::Machine;
use self::volumes::ArrayOwner;
use super::random::Random;
use super::{Cluster, ClusterConfig, Coverage, Envelope, NodeId, ReadValue, RunOptions};

const ROUND_INTERVAL: Duration = Duration::from_millis(250);
const MAX_ENCLAVE_COUNT: usize = 4;
const SECTOR_COUNT: u32 = 4;
/// Data and parity counts. The last two are those of four and three zones.
const GEOMETRIES: [(usize, usize); 6] = [(4, 1), (4, 2), (6, 2), (10, 3), (10, 4), (10, 5)];
const PATHS: [&str; 18] = [
    "domain_local_standbys",
    "domain_outages",
    "standby_swaps",
    "standby_returns",
    "standby_cancellations",
    "shared_standbys",
    "deferred_slots",
    "fetched_plans",
    "restored_files",
    "forged_orders",
    "lasting_outages",
    "joined_groups",
    "added_groups",
    "erased_volumes",
    "revived_members",
    "decided_layouts",
    "lost_votes",
    "recovered_votes",
];

struct Simulation {
    cluster: Cluster,
    random: Random,
    machines: Vec<Machine>,
    agreement: Agreement,
    /// Every generation that the operator has signed, oldest first.
    plans: Vec<Arc<Plan>>,
    /// The machine of each member and candidate that has ever run.
    node_machines: BTreeMap<NodeId, usize>,
    /// The nodes that neither send nor receive. A rule of the network shares it.
    offline_nodes: Rc<RefCell<BTreeSet<NodeId>>>,
    /// When each node was last offline, or was ended by a fault.
    fault_times: BTreeMap<NodeId, Timestamp>,
    /// The nodes whose exit a drain or a move has requested.
    named_nodes: BTreeSet<NodeId>,
    /// The nodes that have been voters.
    voters: BTreeSet<NodeId>,
    /// The pairs of machines whose daemons have no session.
    cut_links: BTreeSet<(usize, usize)>,
    max_message_delay: Duration,
    /// With the time of their arrival.
    messages: Vec<(Timestamp, ControlMessage)>,
    /// The ends of the present faults.
    repairs: Vec<(Timestamp, Repair)>,
    /// By array.
    owners: Vec<ArrayOwner>,
    /// By array, the last record that the oracle has checked.
    records: Vec<Arc<Record>>,
    /// By array: its writer, and the token and value of its last write.
    writers: Vec<(NodeId, u64, u64)>,
    coverage: Coverage,
}

/// Returns the counts of what the run reached. Panics on a violation. Only `options.trace` applies.
pub fn run_host_seed(seed: u64, options: RunOptions) -> Coverage {
    let mut simulation = Simulation::new(seed, options.trace);
    let fault_probability = simulation.random.choose(&[0.03, 0.1, 0.3]);
    let write_probability = simulation.random.choose(&[0.0, 0.05, 0.3]);
    for _ in 0..simulation.random.choose(&[80, 160, 320]) {
        if simulation.random.draw_bool(fault_probability) {
            simulation.inject_fault();
        }
        if simulation.random.draw_bool(write_probability) {
            simulation.begin_writes();
        }
        simulation.run_round();
        simulation.run_agreement_round();
    }
    simulation.agreement.check_progress();
    simulation.agreement.check_takeovers();
    simulation.check_progress();
    simulation.coverage.add("steps", simulation.cluster.get_step_count());
    simulation.coverage
}

impl Simulation {
    fn new(seed: u64, trace: Option<fn(fmt::Arguments<'_>)>) -> Self {
        let mut random = Random::new(seed);
        let (data_count, parity_count) = random.choose(&GEOMETRIES);
        let config = ClusterConfig::new(data_count, parity_count);
        let (machines, plan) = operator::draw_deployment(&mut random, config.geometry);
        let array_count = plan.groups.iter().map(|group| group.arrays.len()).sum();
        let (sector_counts, seed) = (vec![SECTOR_COUNT; array_count], random.draw_seed());
        let volume_count = random.draw_in_range(1..=3);
        let draw_owner = |_| ArrayOwner { volume: random.draw_index(volume_count), erasure_generation: None };
        let owners = (0..array_count).map(draw_owner).collect();
        let mut cluster =
            Cluster::new(ClusterConfig { sector_counts, has_domains: true, seed, trace, ..config });
        cluster.trace(format_args!("{plan:?}"));
        let offline_nodes = Rc::new(RefCell::new(BTreeSet::new()));
        let offline = offline_nodes.clone();
        cluster.drop_messages(move |envelope| {
            offline.borrow().contains(&envelope.from) || offline.borrow().contains(&envelope.to)
        });
        let mut simulation = Self {
            records: (0..array_count).map(|array| cluster.get_record(array).clone()).collect(),
            owners,
            cluster,
            random,
            agreement: Agreement::new(seed, machines.len()),
            machines,
            plans: vec![Arc::new(plan)],
            node_machines: BTreeMap::new(),
            offline_nodes,
            fault_times: BTreeMap::new(),
            named_nodes: BTreeSet::new(),
            voters: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            max_message_delay: Duration::ZERO,
            messages: Vec::new(),
            repairs: Vec::new(),
            writers: Vec::new(),
            coverage: Coverage::from_names(&PATHS),
        };
        simulation.create_deployment();
        simulation
    }

    fn create_deployment(&mut self) {
        let plan = self.get_plan();
        self.found_arrays(&plan, 0);
        for index in 0..self.machines.len() {
            self.machines[index].files.push(machine::Files { plan: plan.clone(), active_slots: Vec::new() });
            self.start_daemon(index);
        }
    }

    /// Gives the initial members of the arrays from `first_array` on their machines, and each array a writer.
    fn found_arrays(&mut self, plan: &Plan, first_array: usize) {
        for (id, location) in
            plan.groups.iter().flat_map(|group| group.iter_slots()).filter(|(id, _)| id.array >= first_array)
        {
            let node = self.cluster.get_members(id.array)[usize::from(id.slot)];
            self.add_member(
                machine::parse_host(&location.host),
                id,
                location.address.port(),
                node,
                plan.generation,
            );
        }
        for array in first_array..self.records.len() {
            self.cluster.wait_until("the record has every domain", |cluster| cluster.has_all_domains(array));
            self.writers.push((self.cluster.attach(array), 0, 0));
        }
        self.begin_writes();
    }

    /// Returns the operator's newest plan.
    fn get_plan(&self) -> Arc<Plan> {
        self.plans.last().expect("`new` has added one").clone()
    }

    fn run_round(&mut self) {
        self.run_due_repairs();
        self.deliver_messages();
        for index in 0..self.machines.len() {
            self.run_daemon_round(index);
            self.check_enclaves(index);
        }
        self.update_network();
        let end = self.cluster.get_time() + ROUND_INTERVAL;
        while self.cluster.run_step(end) {
            self.check_new_records();
        }
    }

    /// A slot's address leads to its live member, as the members' address hints do, or else to its newest enclave.
    fn update_network(&mut self) {
        let (mut offline_nodes, mut routes) = (BTreeSet::new(), BTreeMap::new());
        for machine in &self.machines {
            for (&id, member) in &machine.members {
                let is_online = !machine.is_isolated && !machine.paused_ports.contains_key(&member.port);
                offline_nodes.extend((!is_online).then_some(member.node));
                let route = (self.find_listed_node(id) == Some(member.node), is_online, member.node);
                routes.entry(id).and_modify(|best| *best = route.max(*best)).or_insert(route);
            }
        }
        for (id, (.., node)) in routes {
            self.cluster.set_route(id.array, id.slot.into(), node);
        }
        self.fault_times.extend(offline_nodes.iter().map(|&node| (node, self.cluster.get_time())));
        let previous = self.offline_nodes.replace(offline_nodes);
        for node in Vec::from_iter(previous.into_iter().filter(|&node| self.is_online(node))) {
            self.open_sessions(node);
        }
    }

    /// Both ends of a new session ask for the record.
    fn open_sessions(&mut self, node: NodeId) {
        let array = self.cluster.get_array(node);
        let peers =
            self.node_machines.keys().filter(|&&peer| peer != node && self.cluster.get_array(peer) == array);
        for peer in Vec::from_iter(peers.copied().filter(|&peer| self.is_online(peer))) {
            for (from, to) in [(node, peer), (peer, node)] {
                let message = Message {
                    segment: self.cluster.get_member(from).record().segment,
                    body: Body::GetRecord,
                };
                self.cluster.send(Envelope { from, to, message }, Duration::ZERO);
            }
        }
    }

    /// Goes by the newest decided record.
    fn find_listed_node(&self, id: SlotId) -> Option<NodeId> {
        Some(NodeId::from_key(self.cluster.get_record(id.array).slots[usize::from(id.slot)].member?.key))
    }

    fn is_online(&self, node: NodeId) -> bool {
        self.cluster.is_alive(node) && !self.offline_nodes.borrow().contains(&node)
    }

    fn find_online_voter(&self, id: SlotId) -> Option<NodeId> {
        let is_voter = |node| self.cluster.get_member(node).role() == Role::Voter;
        self.find_listed_node(id).filter(|&node| self.is_online(node) && is_voter(node))
    }

    fn iter_array_slots(&self, array: usize) -> impl Iterator<Item = SlotId> + use<> {
        (0..self.cluster.get_geometry(array).slot_count() as u8).map(move |slot| SlotId { array, slot })
    }

    fn begin_writes(&mut self) {
        for array in self.list_live_arrays() {
            let (writer, token, value) = &mut self.writers[array];
            *value += 1;
            *token = self.cluster.begin_write(*writer, 0, *value);
        }
    }

    /// Requires that a new writer reads each array's last write.
    fn check_data(&mut self) {
        for array in self.list_live_arrays() {
            let (writer, token, value) = self.writers[array];
            self.cluster.wait_until("the last write commits", |cluster| cluster.is_committed(writer, token));
            let reader = self.cluster.attach(array);
            assert_eq!(self.cluster.read(reader, 0), ReadValue::Written(value), "durability: array {array}");
        }
    }
}
