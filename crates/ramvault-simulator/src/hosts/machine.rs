//! A machine, and a model of its supervisor, which starts and ends the members.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ramvault_control::{ActivationState, FillProgress, Plan, SlotActivity, SlotId, Stage, StallReport};
use ramvault_protocol::{PrefillKind, PrefillStage, Role, Slot, Timestamp};

use super::daemon::Daemon;
use super::{MAX_ENCLAVE_COUNT, Simulation};
use crate::{FIRST_RELEASE, NodeId};

/// A daemon finds a paused enclave unresponsive after two grace periods and this long.
const UNRESPONSIVE_MARGIN: Duration = Duration::from_secs(10);

pub(super) fn format_host(index: usize) -> String {
    format!("h{index}")
}

pub(super) fn parse_host(name: &str) -> usize {
    name[1..].parse().expect("`format_host` has made the name")
}

/// The members at one port share an enclave.
#[derive(Clone, Copy)]
pub(super) struct HostedMember {
    pub node: NodeId,
    pub port: u16,
}

#[derive(Clone, PartialEq)]
pub(super) struct Files {
    pub plan: Arc<Plan>,
    pub active_slots: Vec<(SlotId, SocketAddr)>,
}

#[derive(Default)]
pub(super) struct Machine {
    pub domain: usize,
    pub is_off: bool,
    pub is_isolated: bool,
    pub is_drained: bool,
    /// With the start of each pause.
    pub paused_ports: BTreeMap<u16, Timestamp>,
    pub members: BTreeMap<SlotId, HostedMember>,
    /// Every content that its disk has had. The last is the present one.
    pub files: Vec<Files>,
    pub daemon: Option<Daemon>,
}

impl Machine {
    /// Enclaves of earlier plans count until they exit.
    pub fn has_capacity(&self, port: u16) -> bool {
        let ports = self.list_ports();
        ports.len() < MAX_ENCLAVE_COUNT || ports.contains(&port)
    }

    pub fn list_ports(&self) -> BTreeSet<u16> {
        self.members.values().map(|member| member.port).collect()
    }
}

impl Simulation {
    pub(super) fn add_member(&mut self, index: usize, id: SlotId, port: u16, node: NodeId, generation: u64) {
        self.cluster.trace(format_args!("h{index} runs {id} at port {port} as {node:?}"));
        self.cluster.set_domain(node, self.machines[index].domain);
        self.cluster.set_layout_generation(node, generation);
        self.machines[index].members.insert(id, HostedMember { node, port });
        self.node_machines.insert(node, index);
    }

    /// A daemon sees the exits, and a machine without one does not.
    pub(super) fn remove_exited_members(&mut self, index: usize) {
        let Machine { members, daemon, .. } = &mut self.machines[index];
        for (id, member) in members.extract_if(.., |_, member| !self.cluster.is_alive(member.node)) {
            daemon.iter_mut().for_each(|daemon| daemon.exited_nodes.entry(id).or_default().push(member.node));
        }
    }

    /// Lists the members and candidates, and the slots of `targets` that wait for their start.
    pub(super) fn list_activities(&self, index: usize, targets: &Targets) -> Vec<SlotActivity> {
        let machine = &self.machines[index];
        let get_empty_stage = |port| {
            if !machine.is_drained && machine.has_capacity(port) { Stage::Filling } else { Stage::Stalled }
        };
        let waiting = targets.iter().filter(|(id, _)| !machine.members.contains_key(id));
        let waiting = waiting.map(|(&id, &(port, _))| SlotActivity::new(id, port, get_empty_stage(port)));
        let describe_member = |(&id, &HostedMember { node, port }): (&SlotId, &HostedMember)| {
            let status = self.cluster.get_status(node);
            let peers = status.record.iter_members().map(|(_, peer)| NodeId::from_key(peer.key));
            let has_sources = !machine.is_isolated
                && peers.filter(|&peer| self.is_online(peer)).count()
                    >= self.cluster.get_geometry(id.array).read_quorum();
            let stage = Stage::from_status(&status, has_sources);
            let timeout = 2 * self.plans[0].grace_period + UNRESPONSIVE_MARGIN;
            let pause =
                machine.paused_ports.get(&port).filter(|&&start| start + timeout <= self.cluster.get_time());
            let progress = FillProgress { range_count: status.refilled_range_count, is_waiting: false };
            SlotActivity {
                responsive_stage: pause.map(|_| Stage::Stalled),
                join_segment: stage
                    .is_member()
                    .then(|| status.record.slots[usize::from(id.slot)].join_segment.0),
                stall_report: StallReport::from_status(&status),
                fill_progress: (stage == Stage::Filling).then_some(progress),
                ..SlotActivity::new(id, port, stage)
            }
        };
        machine.members.iter().map(describe_member).chain(waiting).collect()
    }

    /// Starts the enclaves of `targets`, and asks all others to leave.
    pub(super) fn supervise_members(&mut self, index: usize, daemon: &Daemon) {
        let machine = &self.machines[index];
        let (members, is_drained) = (machine.members.clone(), machine.is_drained);
        let responsive =
            members.iter().filter(|(_, member)| !machine.paused_ports.contains_key(&member.port));
        let (responsive, generation) = (Vec::from_iter(responsive), daemon.agent.get_plan().generation);
        for (&id, &HostedMember { node, port }) in responsive {
            if self.is_erased(id, generation) {
                self.cluster.kill(node);
                continue;
            }
            self.cluster.set_layout_generation(node, generation);
            let target = daemon.targets.get(&id).filter(|&&(target_port, _)| target_port != port);
            // The model has no successor beside a member, like a machine without the memory for one.
            let has_new_port = generation == self.get_plan().generation
                && target.is_some_and(|&(_, kind)| kind == PrefillKind::Successor);
            if is_drained || has_new_port {
                let own_slots = members.keys().filter(|other| is_drained && other.array == id.array);
                self.named_nodes.insert(node);
                self.cluster.request_leave(node, 0, own_slots.map(|other| Slot(other.slot)).collect());
            } else if daemon.targets.get(&id).is_none_or(|&(target_port, kind)| {
                // A standby's candidate never copies from a live member, also once the plan has given it the slot.
                let is_idle_standby = self.cluster.get_prefill_status(node).is_some_and(|status| {
                    (status.kind, status.stage) == (PrefillKind::Standby, PrefillStage::Waiting)
                });
                target_port != port || (is_idle_standby && kind == PrefillKind::Successor)
            }) {
                match self.cluster.get_member(node).role() {
                    Role::Voter => self.cluster.request_handover(node, 0),
                    _ => self.cluster.request_cancellation(node),
                }
            }
        }
        for (&id, &(port, kind)) in daemon.targets.iter().filter(|(id, _)| !members.contains_key(id)) {
            // A plan can give a slot the address of a standby that another slot has taken since the command's status.
            let is_taken = kind == PrefillKind::Successor
                && members.iter().any(|(other, member)| member.port == port && other.slot != id.slot);
            if is_drained || is_taken || self.machines[index].paused_ports.contains_key(&port) {
                continue;
            }
            if !self.machines[index].has_capacity(port) {
                self.coverage.add("deferred_slots", 1);
                continue;
            }
            self.coverage.add("revived_members", self.is_erased(id, u64::MAX).into());
            let node = self.cluster.start_clone(id.array, id.slot.into(), FIRST_RELEASE);
            self.add_member(index, id, port, node, generation);
            let exited_nodes = daemon.exited_nodes.get(&id).map_or(&[][..], Vec::as_slice);
            self.cluster.set_exited_members(node, exited_nodes);
            self.cluster.set_dead_members(node, exited_nodes, kind);
        }
    }
}

/// The port of each slot that a machine should run, and how its enclave replaces the slot's member.
pub(super) type Targets = BTreeMap<SlotId, (u16, PrefillKind)>;

impl Daemon {
    pub(super) fn update_targets(&mut self, host: &str) {
        let slots = self.agent.get_plan().groups.iter().flat_map(|group| group.iter_slots());
        let own_slots = slots.filter(|(_, location)| location.host == host);
        let own_slots =
            own_slots.map(|(id, location)| (id, (location.address.port(), PrefillKind::Successor)));
        let active =
            self.agent.get_activations().iter().filter(|(_, entry)| entry.state == ActivationState::Active);
        let occupants = active.map(|(&id, entry)| (id, (entry.address.port(), PrefillKind::Standby)));
        self.targets = own_slots.chain(occupants).collect();
    }
}
