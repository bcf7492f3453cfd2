//! A daemon's rounds, and the sessions between the agents and the controllers.

use std::collections::BTreeMap;
use std::sync::Arc;

use ramvault_control::{ActivationState, Controller, HostAgent, Orders, Plan, Report, SlotId, SurveyAnswer};

use super::Simulation;
use super::machine::{Files, Targets, format_host, parse_host};
use crate::NodeId;

/// In a round, of asking one other host for a newer layout.
const SYNCHRONIZATION_PROBABILITY: f64 = 0.05;

pub(super) struct Daemon {
    pub agent: HostAgent,
    controller: Controller,
    pub targets: Targets,
    pub exited_nodes: BTreeMap<SlotId, Vec<NodeId>>,
}

pub(super) struct ControlMessage {
    pub from: usize,
    pub to: usize,
    pub body: ControlBody,
}

pub(super) enum ControlBody {
    Report(Report),
    Orders(Orders),
}

impl Simulation {
    /// It adopts the running members, and has no effect if a daemon runs.
    pub(super) fn start_daemon(&mut self, index: usize) {
        if self.machines[index].daemon.is_some() || self.machines[index].is_off {
            return;
        }
        self.remove_exited_members(index);
        let running = self.list_activities(index, &Targets::new());
        let Files { plan, active_slots } =
            self.machines[index].files.last().expect("a volume exists").clone();
        self.machines[index].daemon = Some(Daemon {
            agent: HostAgent::new(&format_host(index), plan.clone(), &active_slots, &running),
            controller: Controller::new(plan),
            targets: Targets::new(),
            exited_nodes: BTreeMap::new(),
        });
    }

    pub(super) fn has_session(&self, first: usize, second: usize) -> bool {
        let is_up = |index: usize| self.machines[index].daemon.is_some() && !self.machines[index].is_isolated;
        is_up(first)
            && is_up(second)
            && (first == second || !self.cut_links.contains(&(first.min(second), first.max(second))))
    }

    /// Has no effect unless the machine has a daemon with an older plan.
    pub(super) fn apply_plan(&mut self, index: usize, plan: &Arc<Plan>) {
        let Some(mut daemon) = self.machines[index].daemon.take() else { return };
        if daemon.agent.get_plan().generation < plan.generation {
            self.cluster.trace(format_args!("h{index} applies generation {}", plan.generation));
            daemon.agent.set_plan(plan.clone(), &self.list_activities(index, &daemon.targets));
            daemon.controller.set_plan(plan.clone());
        }
        self.machines[index].daemon = Some(daemon);
    }

    fn fetch_plan(&mut self, index: usize, source: usize) {
        let daemon = self.machines[source].daemon.as_ref().filter(|_| self.has_session(index, source));
        if let Some(plan) = daemon.map(|daemon| daemon.agent.get_plan().clone()) {
            self.apply_plan(index, &plan);
        }
    }

    pub(super) fn send_message(&mut self, from: usize, to: usize, body: ControlBody) {
        let arrival_time = self.cluster.get_time() + self.random.draw_duration(self.max_message_delay);
        self.messages.push((arrival_time, ControlMessage { from, to, body }));
    }

    /// Unlike a session, it may also reorder them.
    pub(super) fn deliver_messages(&mut self) {
        let now = self.cluster.get_time();
        while let due = Vec::from_iter(self.messages.extract_if(.., |(time, _)| *time <= now))
            && !due.is_empty()
        {
            for (_, ControlMessage { from, to, body }) in due {
                if !self.has_session(from, to) {
                    continue;
                }
                let (daemon, sender) =
                    (self.machines[to].daemon.as_mut().expect("it has a session"), format_host(from));
                match body {
                    ControlBody::Orders(orders) => daemon.agent.handle_orders(now, &sender, orders),
                    ControlBody::Report(report) => {
                        daemon.controller.handle_report(now, &sender, &report);
                        let orders = daemon.controller.get_orders(&sender).clone();
                        self.send_message(to, from, ControlBody::Orders(orders));
                    }
                }
            }
        }
    }

    pub(super) fn run_daemon_round(&mut self, index: usize) {
        let (now, host) = (self.cluster.get_time(), format_host(index));
        self.remove_exited_members(index);
        let Some(daemon) = &self.machines[index].daemon else { return };
        if let Some(source) = daemon.agent.find_newer_plan_source(now).map(parse_host) {
            self.coverage.add("fetched_plans", 1);
            self.fetch_plan(index, source);
        } else if self.random.draw_bool(SYNCHRONIZATION_PROBABILITY) {
            let source = self.random.draw_index(self.machines.len());
            self.fetch_plan(index, source);
        }
        let mut daemon = self.machines[index].daemon.take().expect("checked above");
        daemon.controller.run_round(now);

        let (running, previous) =
            (self.list_activities(index, &daemon.targets), daemon.agent.get_activations().clone());
        let survey_slots = daemon.agent.list_survey_slots(now);
        let survey = Vec::from_iter(survey_slots.into_iter().map(|id| self.survey_member(index, id)));
        daemon.agent.run_round(now, &running, &daemon.agent.list_return_addresses(now));
        for (id, entry) in
            daemon.agent.get_activations().iter().filter(|&(id, entry)| previous.get(id) != Some(entry))
        {
            self.cluster.trace(format_args!("{host} has {id} as {entry:?}"));
            self.coverage.add("standby_cancellations", (entry.state == ActivationState::Cancelled).into());
        }
        daemon.update_targets(&host);
        self.supervise_members(index, &daemon);

        let files =
            Files { plan: daemon.agent.get_plan().clone(), active_slots: daemon.agent.list_active_slots() };
        let (slots, controllers) =
            (self.list_activities(index, &daemon.targets), daemon.agent.get_controllers().to_vec());
        let machine = &mut self.machines[index];
        if machine.files.last() != Some(&files) {
            machine.files.push(files);
        }
        machine.daemon = Some(daemon);
        let report = Report { is_drained: machine.is_drained, slots, survey };
        for controller in &controllers {
            self.send_message(index, parse_host(controller), ControlBody::Report(report.clone()));
        }
    }

    fn survey_member(&self, index: usize, id: SlotId) -> SurveyAnswer {
        let mut members = self.machines[index].members.iter();
        let can_ask = members.any(|(other, member)| other.array == id.array && self.is_online(member.node));
        let has_answered = can_ask && self.find_listed_node(id).is_some_and(|node| self.is_online(node));
        let occupancy = self.cluster.get_record(id.array).slots.get(usize::from(id.slot));
        SurveyAnswer {
            id,
            join_segment: occupancy.filter(|_| has_answered).map(|occupancy| occupancy.join_segment.0),
        }
    }
}
