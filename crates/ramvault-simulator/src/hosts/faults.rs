//! Faults of machines, daemons, enclaves, files and links. No array ever has more slots down than it can lose.

use std::time::Duration;

use ramvault_control::{Orders, StandbyOrder};

use super::Simulation;
use super::daemon::ControlBody;
use super::machine::parse_host;
use crate::NodeId;

const MAX_FAULT_DURATION: Duration = Duration::from_secs(40);
/// More than a message's lifetime per round trip.
const MAX_MESSAGE_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerOff,
    PowerOffDomain,
    /// The domain is cut off, and reboots before it is connected again.
    IsolateDomain,
    Isolate,
    CrashEnclave,
    PauseEnclave,
    StopDaemon,
    RestoreFiles,
    Drain,
    CutLinks,
    DelayMessages,
    ForgeOrders,
    ChangePlan,
    AddVolume,
    EraseVolume,
}

const FAULT_WEIGHTS: [(Fault, usize); 15] = [
    (Fault::PowerOff, 5),
    (Fault::PowerOffDomain, 1),
    (Fault::IsolateDomain, 1),
    (Fault::Isolate, 3),
    (Fault::CrashEnclave, 2),
    (Fault::PauseEnclave, 2),
    (Fault::StopDaemon, 3),
    (Fault::RestoreFiles, 2),
    (Fault::Drain, 1),
    (Fault::CutLinks, 3),
    (Fault::DelayMessages, 1),
    (Fault::ForgeOrders, 3),
    (Fault::ChangePlan, 5),
    (Fault::AddVolume, 3),
    (Fault::EraseVolume, 1),
];

#[derive(Clone, Copy, Debug)]
pub(super) enum Repair {
    PowerOn(usize),
    Reconnect(usize),
    /// Ends an isolation by a power cut, unless the machine has become needed again.
    Reboot(usize),
    Resume(usize, u16),
    StartDaemon(usize),
    /// Reboots the machine if it has no enclave, and otherwise cancels its drain.
    FinishDrain(usize),
    RestoreLinks,
    EndDelay,
}

impl Simulation {
    pub(super) fn inject_fault(&mut self) {
        let fault = self.random.choose_weighted(&FAULT_WEIGHTS).expect("the weights are positive");
        let index = self.random.draw_index(self.machines.len());
        let port = self.random.try_choose(&Vec::from_iter(self.machines[index].list_ports()));
        let (machine_nodes, enclave_nodes) = (self.list_nodes(index, None), self.list_nodes(index, port));
        self.cluster.trace(format_args!("{fault:?} h{index} port {port:?}"));
        match (fault, port) {
            (Fault::PowerOff, _) if self.can_lose(&machine_nodes) => self.power_off(index),
            (Fault::PowerOffDomain | Fault::IsolateDomain, _) => {
                let domain = self.machines[index].domain;
                let indexes = Vec::from_iter(
                    (0..self.machines.len()).filter(|&other| self.machines[other].domain == domain),
                );
                if self
                    .can_lose(&Vec::from_iter(indexes.iter().flat_map(|&other| self.list_nodes(other, None))))
                {
                    self.coverage.add("domain_outages", 1);
                    for other in indexes {
                        if matches!(fault, Fault::PowerOffDomain) {
                            self.power_off(other);
                        } else {
                            self.machines[other].is_isolated = true;
                            self.schedule_repair(Repair::Reboot(other));
                        }
                    }
                }
            }
            (Fault::Isolate, _) if self.can_lose(&machine_nodes) => {
                self.machines[index].is_isolated = true;
                self.schedule_repair(Repair::Reconnect(index));
            }
            (Fault::CrashEnclave, Some(port)) if self.can_lose(&enclave_nodes) => {
                self.kill_nodes(&enclave_nodes);
                self.machines[index].paused_ports.remove(&port);
            }
            (Fault::PauseEnclave, Some(port)) if self.can_lose(&enclave_nodes) => {
                self.machines[index].paused_ports.insert(port, self.cluster.get_time());
                enclave_nodes.iter().for_each(|&node| self.cluster.set_clock_frozen(node, true));
                self.schedule_repair(Repair::Resume(index, port));
            }
            (Fault::StopDaemon, _) => self.stop_daemon(index),
            (Fault::RestoreFiles, _) => {
                self.stop_daemon(index);
                let files = &mut self.machines[index].files;
                files.push(files[self.random.draw_index(files.len())].clone());
                self.coverage.add("restored_files", 1);
                self.agreement.roll_back_host(index);
            }
            (Fault::Drain, _) if !self.machines[index].is_off && self.can_lose(&machine_nodes) => {
                self.machines[index].is_drained = true;
                self.schedule_repair(Repair::FinishDrain(index));
            }
            (Fault::CutLinks, _) => {
                let probability = self.random.choose(&[0.1, 0.4, 0.7]);
                let links =
                    (0..self.machines.len()).flat_map(|second| (0..second).map(move |first| (first, second)));
                self.cut_links = links.filter(|_| self.random.draw_bool(probability)).collect();
                self.schedule_repair(Repair::RestoreLinks);
            }
            (Fault::DelayMessages, _) => {
                self.max_message_delay = self.random.draw_duration(MAX_MESSAGE_DELAY);
                self.schedule_repair(Repair::EndDelay);
            }
            (Fault::ForgeOrders, _) => (0..self.machines.len()).for_each(|index| self.forge_orders(index)),
            (Fault::ChangePlan, _) => self.change_plan(),
            (Fault::AddVolume, _) => self.add_volume(),
            (Fault::EraseVolume, _) => self.erase_volume(),
            _ => {}
        }
        self.update_network();
    }

    /// Without `port`, returns all of the machine's.
    fn list_nodes(&self, index: usize, port: Option<u16>) -> Vec<NodeId> {
        let members = self.machines[index].members.values();
        members
            .filter(|member| port.is_none_or(|port| port == member.port))
            .map(|member| member.node)
            .collect()
    }

    /// Any of `nodes` may be about to take its slot, and so may any other node that is offline or on a drained machine.
    fn can_lose(&self, nodes: &[NodeId]) -> bool {
        self.list_live_arrays().into_iter().all(|array| {
            let is_down = |&id: &_| {
                let mut members =
                    self.machines.iter().filter_map(|machine| Some((machine, machine.members.get(&id)?)));
                self.find_online_voter(id).is_none()
                    || members.any(|(machine, member)| {
                        let may_be_listed = self.cluster.get_prefill_status(member.node).is_some();
                        nodes.contains(&member.node)
                            || machine.is_drained
                            || (may_be_listed && !self.is_online(member.node))
                    })
            };
            self.iter_array_slots(array).filter(is_down).count()
                <= self.cluster.get_geometry(array).loss_tolerance()
        })
    }

    fn kill_nodes(&mut self, nodes: &[NodeId]) {
        for &node in nodes {
            self.fault_times.insert(node, self.cluster.get_time());
            self.cluster.kill(node);
        }
    }

    fn power_off(&mut self, index: usize) {
        self.kill_nodes(&self.list_nodes(index, None));
        let machine = &mut self.machines[index];
        (machine.is_off, machine.is_drained, machine.daemon) = (true, false, None);
        machine.members.clear();
        machine.paused_ports.clear();
        self.agreement.reboot_host(index);
        self.schedule_repair(Repair::PowerOn(index));
    }

    fn stop_daemon(&mut self, index: usize) {
        self.machines[index].daemon = None;
        self.schedule_repair(Repair::StartDaemon(index));
    }

    /// A controller that claims to know the most sends any orders, also for the slots and addresses of other hosts.
    fn forge_orders(&mut self, index: usize) {
        let Some(plan) = self.machines[index].daemon.as_ref().map(|daemon| daemon.agent.get_plan().clone())
        else {
            return;
        };
        let Some(controller) = self.random.try_choose(&Vec::from_iter(&plan.controllers)) else { return };
        let locations = self
            .plans
            .iter()
            .flat_map(|plan| &plan.groups)
            .flat_map(|group| group.slots.iter().chain(&group.standbys));
        let addresses =
            Vec::from_iter(locations.map(|location| (parse_host(&location.host), location.address)));
        let mut standbys = Vec::new();
        for (id, _) in plan.groups.iter().flat_map(|group| group.iter_slots()) {
            let is_own = self.random.draw_bool(0.8);
            let choices = Vec::from_iter(addresses.iter().filter(|(host, _)| (*host == index) == is_own));
            let start = self.random.try_choose(&choices).map(|&(_, address)| StandbyOrder::Start(address));
            let order =
                self.random.choose(&[start, Some(StandbyOrder::Cancel), Some(StandbyOrder::Return), None]);
            standbys.extend(order.map(|order| (id, order)));
        }
        let orders =
            Orders { generation: plan.generation, host_count: usize::MAX, standbys, ..Orders::default() };
        self.coverage.add("forged_orders", 1);
        // After the genuine ones that are due in this round.
        self.deliver_messages();
        self.send_message(parse_host(controller), index, ControlBody::Orders(orders));
    }

    fn schedule_repair(&mut self, repair: Repair) {
        let duration = self.random.draw_duration(MAX_FAULT_DURATION) / self.random.choose(&[1, 1, 4, 40]);
        self.repairs.push((self.cluster.get_time() + duration, repair));
    }

    pub(super) fn run_due_repairs(&mut self) {
        let now = self.cluster.get_time();
        for (_, repair) in Vec::from_iter(self.repairs.extract_if(.., |(time, _)| *time <= now)) {
            self.run_repair(repair);
        }
    }

    pub(super) fn run_repair(&mut self, repair: Repair) {
        self.cluster.trace(format_args!("{repair:?}"));
        match repair {
            Repair::PowerOn(index) => {
                self.machines[index].is_off = false;
                self.start_daemon(index);
            }
            Repair::Reconnect(index) => self.machines[index].is_isolated = false,
            Repair::Reboot(index) => {
                if self.machines[index].is_isolated && self.can_lose(&self.list_nodes(index, None)) {
                    self.power_off(index);
                }
                self.machines[index].is_isolated = false;
            }
            Repair::Resume(index, port) => {
                self.machines[index].paused_ports.remove(&port);
                let nodes = self.list_nodes(index, Some(port));
                nodes.into_iter().for_each(|node| self.cluster.set_clock_frozen(node, false));
            }
            Repair::StartDaemon(index) => self.start_daemon(index),
            Repair::FinishDrain(index) if self.machines[index].members.is_empty() => self.power_off(index),
            Repair::FinishDrain(index) => self.machines[index].is_drained = false,
            Repair::RestoreLinks => self.cut_links.clear(),
            Repair::EndDelay => self.max_message_delay = Duration::ZERO,
        }
    }
}
