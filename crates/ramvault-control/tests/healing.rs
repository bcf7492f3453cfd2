//! The timing and the choices of the controllers and the agents, on scripted reports.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ramvault_control::ActivationState::{self, Active, Cancelled, Returning};
use ramvault_control::{
    ArrayPlan, Controller, FillProgress, Group, HostAgent, Location, Orders, Plan, Report, SlotActivity,
    SlotId, Stage, StallReport, StandbyOrder, SurveyAnswer, select_controllers,
};
use ramvault_protocol::{Slot, Timestamp};

const GRACE_SECONDS: u64 = 30;
const OWN_PORT: u16 = 1;
const STANDBY_PORT: u16 = 2;

/// One group, with slot `N` on host `N`, standbys on hosts 3, 4, 5 and 6, and controllers on hosts 0, 11 and 12.
struct Deployment {
    plan: Arc<Plan>,
    /// Only live hosts have one.
    reports: BTreeMap<u8, Report>,
    agents: BTreeMap<u8, HostAgent>,
    controllers: BTreeMap<u8, Controller>,
    /// Those with release 0.3.0, which open no session and follow no order.
    old_hosts: BTreeSet<u8>,
    /// Each has a host and a controller.
    cut_links: BTreeSet<(u8, u8)>,
    /// The slots whose members answer a survey.
    live_slots: BTreeSet<SlotId>,
    now: Timestamp,
}

fn get_id(slot: u8) -> SlotId {
    SlotId { array: 0, slot }
}

fn create_location(host: u8, port: u16) -> Location {
    Location { host: host.to_string(), address: ([10, 0, 0, host], port).into() }
}

fn create_plan(slot_counts: &[usize]) -> Plan {
    let group = Group {
        arrays: slot_counts
            .iter()
            .enumerate()
            .map(|(index, &slot_count)| ArrayPlan { index, slot_count, read_quorum: 10 })
            .collect(),
        slots: (0..*slot_counts.iter().max().unwrap() as u8)
            .map(|host| create_location(host, OWN_PORT))
            .collect(),
        standbys: (3..=6).map(|host| create_location(host, STANDBY_PORT)).collect(),
        domain_slots: BTreeMap::new(),
    };
    Plan {
        generation: 1,
        grace_period: Duration::from_secs(GRACE_SECONDS),
        groups: vec![group],
        controllers: ["0", "11", "12"].map(String::from).into(),
    }
}

impl Deployment {
    /// `slot_counts` has one entry per array.
    fn start(slot_counts: &[usize]) -> Self {
        Self::start_with(create_plan(slot_counts))
    }

    fn start_with(plan: Plan) -> Self {
        let plan = Arc::new(plan);
        let mut reports = BTreeMap::<u8, Report>::new();
        for (id, _) in plan.groups[0].iter_slots() {
            reports.entry(id.slot).or_default().slots.push(SlotActivity::new(id, OWN_PORT, Stage::Voter));
        }
        let create_agent = |&host: &u8| (host, HostAgent::new(&host.to_string(), plan.clone(), &[], &[]));
        let mut deployment = Self {
            agents: reports.keys().map(create_agent).collect(),
            controllers: [0, 11, 12].map(|host| (host, Controller::new(plan.clone()))).into(),
            plan,
            reports,
            old_hosts: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            live_slots: BTreeSet::new(),
            now: Timestamp::ZERO,
        };
        deployment.run_seconds(GRACE_SECONDS + 1);
        deployment
    }

    /// Runs one round per second. An enclave starts at once, and exits at once if it is cancelled.
    fn run_seconds(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let survey_member =
                |id| SurveyAnswer { id, join_segment: self.live_slots.contains(&id).then_some(0) };
            for (&name, controller) in
                self.controllers.iter_mut().filter(|(name, _)| self.reports.contains_key(name))
            {
                let connected = Vec::from_iter(self.reports.iter().filter(|&(&host, _)| {
                    !self.cut_links.contains(&(host, name))
                        && !self.old_hosts.contains(&host)
                        && self.agents[&host].get_controllers().contains(&name.to_string())
                }));
                connected
                    .iter()
                    .for_each(|(host, report)| controller.handle_report(self.now, &host.to_string(), report));
                for (host, report) in &self.reports {
                    if self.old_hosts.contains(host) && !connected.is_empty() {
                        let slots = &controller.get_orders(&host.to_string()).survey_slots;
                        let survey = slots.iter().copied().map(survey_member).collect();
                        let report = Report { survey, ..report.clone() };
                        controller.handle_polled_report(self.now, &host.to_string(), &report);
                    }
                }
                controller.run_round(self.now);
                for (host, _) in connected {
                    let orders = controller.get_orders(&host.to_string()).clone();
                    self.agents.get_mut(host).unwrap().handle_orders(self.now, &name.to_string(), orders);
                }
            }
            for (host, report) in &mut self.reports {
                let agent = self.agents.get_mut(host).unwrap();
                report.survey = agent.list_survey_slots(self.now).into_iter().map(survey_member).collect();
                agent.run_round(self.now, &report.slots, &agent.list_return_addresses(self.now));
                for (&id, activation) in agent.get_activations() {
                    if report.find_slot(id).is_none() {
                        report.slots.push(SlotActivity::new(id, STANDBY_PORT, Stage::Filling));
                    }
                    report.slots.retain(|slot| slot.id != id || activation.state != Cancelled);
                }
            }
        }
    }

    fn kill_host(&mut self, host: u8) {
        self.reports.remove(&host);
        self.controllers
            .entry(host)
            .and_modify(|controller| *controller = Controller::new(self.plan.clone()));
    }

    /// Returns the slot's new activity in array 0.
    fn set_stage(&mut self, host: u8, slot: u8, stage: Stage) -> &mut SlotActivity {
        let slots = &mut self.reports.entry(host).or_default().slots;
        slots.retain(|activity| activity.id != get_id(slot));
        slots.push(SlotActivity::new(
            get_id(slot),
            if host == slot { OWN_PORT } else { STANDBY_PORT },
            stage,
        ));
        slots.last_mut().unwrap()
    }

    /// Has slot 0 fill on its own host for a second.
    fn run_fill(&mut self, range_count: u32, is_waiting: bool) {
        self.set_stage(0, 0, Stage::Filling).fill_progress = Some(FillProgress { range_count, is_waiting });
        self.run_seconds(1);
    }

    /// Returns the host, slot and state of each activation on a live host, once per array.
    fn list_activations(&self) -> Vec<(u8, u8, ActivationState)> {
        let list_host = |&host: &u8| {
            self.agents[&host].get_activations().iter().map(move |(id, entry)| (host, id.slot, entry.state))
        };
        self.reports.keys().flat_map(list_host).collect()
    }

    /// Requires that nothing changes for `seconds`, and that the next 2 s give `expected`.
    #[track_caller]
    fn assert_change_after(&mut self, seconds: u64, expected: &[(u8, u8, ActivationState)]) {
        let previous = self.list_activations();
        self.run_seconds(seconds - 1);
        assert_eq!(self.list_activations(), previous);
        self.run_seconds(2);
        assert_eq!(self.list_activations(), expected);
    }

    /// Leaves slot 0 with a member on host 3.
    fn heal_first_slot(&mut self) {
        self.kill_host(0);
        self.assert_change_after(GRACE_SECONDS, &[(3, 0, Active)]);
        self.set_stage(3, 0, Stage::Voter);
        self.run_seconds(1);
    }
}

#[test]
fn a_domain_local_standby_serves_only_its_domain_and_comes_first() {
    let mut plan = create_plan(&[14]);
    for (host, slots) in [(3, [3, 7]), (5, [5, 9]), (6, [6, 10])] {
        let address = create_location(host, STANDBY_PORT).address;
        plan.groups[0].domain_slots.insert(address, slots.map(Slot).into_iter().collect());
    }
    let mut deployment = Deployment::start_with(plan);
    deployment.kill_host(9);
    deployment.assert_change_after(GRACE_SECONDS, &[(5, 9, Active)]);
    [1, 2].into_iter().for_each(|host| deployment.kill_host(host));
    deployment.assert_change_after(GRACE_SECONDS, &[(4, 1, Active), (5, 9, Active)]);
}

#[test]
fn three_dead_hosts_with_the_first_controller_get_three_standbys_after_the_grace_period() {
    let mut deployment = Deployment::start(&[13]);
    [0, 4, 9].into_iter().for_each(|host| deployment.kill_host(host));
    deployment.assert_change_after(GRACE_SECONDS, &[(3, 0, Active), (5, 4, Active), (6, 9, Active)]);
}

#[test]
fn a_slot_takes_one_standby_in_all_arrays_that_have_it() {
    let mut deployment = Deployment::start(&[13, 13, 15]);
    deployment.set_stage(1, 1, Stage::Stalled);
    deployment.assert_change_after(GRACE_SECONDS, &[(3, 1, Active)]);
    [0, 1, 14].into_iter().for_each(|host| deployment.kill_host(host));
    let expected = [[(3, 1, Active); 3], [(4, 0, Active); 3]].concat();
    deployment.assert_change_after(GRACE_SECONDS, &[&expected[..], &[(5, 14, Active)]].concat());
}

#[test]
fn a_slot_prefers_the_standby_that_it_has_in_another_array() {
    let mut deployment = Deployment::start(&[13, 13]);
    deployment.set_stage(5, 0, Stage::Voter);
    deployment.kill_host(0);
    deployment.run_seconds(GRACE_SECONDS + 1);
    assert_eq!(deployment.list_activations(), [(5, 0, Active); 2]);
}

#[test]
fn arrays_whose_orders_have_timed_out_unequally_often_take_one_standby() {
    let mut deployment = Deployment::start(&[13, 13]);
    let old_plan = Arc::new(Plan { generation: 0, ..create_plan(&[13, 13]) });
    (3..=6).for_each(|host| {
        _ = deployment.agents.insert(host, HostAgent::new(&host.to_string(), old_plan.clone(), &[], &[]))
    });
    deployment.set_stage(1, 1, Stage::Stalled);
    deployment.run_seconds(7);
    deployment.kill_host(1);
    deployment.run_seconds(2 * GRACE_SECONDS);
    deployment.agents.values_mut().for_each(|agent| agent.set_plan(deployment.plan.clone(), &[]));
    deployment.run_seconds(2);
    let activations = deployment.list_activations();
    assert_eq!(activations, [activations[0]; 2]);
}

#[test]
fn a_dead_standby_host_is_replaced_like_any_other() {
    let mut deployment = Deployment::start(&[13]);
    deployment.heal_first_slot();
    deployment.kill_host(3);
    deployment.assert_change_after(GRACE_SECONDS, &[(4, 0, Active), (5, 3, Active)]);
}

#[test]
fn a_member_that_answers_its_peers_gets_no_standby_and_ends_one_that_fills() {
    let mut deployment = Deployment::start(&[13]);
    deployment.kill_host(0);
    deployment.live_slots.insert(get_id(0));
    for _ in 0..5 * GRACE_SECONDS {
        deployment.run_seconds(1);
        assert_eq!(deployment.list_activations(), []);
    }
    deployment.live_slots.clear();
    deployment.run_seconds(GRACE_SECONDS + 1);
    assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
    deployment.live_slots.insert(get_id(0));
    deployment.run_seconds(3);
    assert_eq!(deployment.list_activations(), []);
}

#[test]
fn a_member_counts_as_down_once_most_slots_report_its_occupancy_as_stalled() {
    for (reporter_count, segment, expected) in [(6, 4, &[][..]), (7, 3, &[]), (7, 4, &[(3, 0, Active)])] {
        let mut deployment = Deployment::start(&[13]);
        deployment.set_stage(0, 0, Stage::Voter).join_segment = Some(4);
        for slot in 1..=reporter_count {
            let report = StallReport { segment, slots: [Slot(0)].into_iter().collect() };
            deployment.set_stage(slot, slot, Stage::Voter).stall_report = Some(report);
        }
        deployment.assert_change_after(GRACE_SECONDS, expected);
    }
}

#[test]
fn a_drained_host_is_dead_only_after_the_time_of_a_reboot() {
    for is_announced in [false, true] {
        let mut deployment = Deployment::start(&[13]);
        if is_announced {
            let now = deployment.now;
            deployment
                .controllers
                .values_mut()
                .for_each(|controller| controller.expect_reboot(now, [get_id(0)]));
            // This report was made before the drain.
            deployment.run_seconds(1);
        } else {
            deployment.set_stage(0, 0, Stage::Stalled);
            deployment.reports.get_mut(&0).unwrap().is_drained = true;
            deployment.run_seconds(30 * GRACE_SECONDS);
        }
        deployment.kill_host(0);
        deployment.run_seconds(20 * GRACE_SECONDS - 1);
        assert_eq!(deployment.list_activations(), []);
        deployment.run_seconds(4);
        assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
    }
}

#[test]
fn a_slot_that_cannot_start_after_a_drain_has_one_grace_period() {
    for reboot_seconds in [0, 2 * GRACE_SECONDS] {
        let mut deployment = Deployment::start(&[13]);
        deployment.set_stage(1, 1, Stage::Stalled);
        deployment.reports.get_mut(&1).unwrap().is_drained = true;
        deployment.run_seconds(1);
        deployment.kill_host(1);
        deployment.run_seconds(reboot_seconds);
        deployment.set_stage(1, 1, Stage::Stalled);
        deployment.run_seconds(GRACE_SECONDS);
        assert_eq!(deployment.list_activations(), []);
        deployment.run_seconds(4);
        assert_eq!(deployment.list_activations(), [(3, 1, Active)]);
    }
}

#[test]
fn a_controller_that_hears_no_majority_starts_nothing() {
    let mut deployment = Deployment::start(&[13]);
    (6..13).for_each(|host| deployment.kill_host(host));
    deployment.assert_change_after(5 * GRACE_SECONDS, &[]);
}

#[test]
fn the_hosts_follow_the_controller_that_hears_the_most() {
    let mut deployment = Deployment::start(&[13]);
    deployment.cut_links.extend([(7, 0), (7, 11)]);
    deployment.assert_change_after(3 * GRACE_SECONDS, &[]);
}

#[test]
fn a_controller_that_keeps_restarting_delays_no_standby() {
    let mut deployment = Deployment::start(&[13]);
    deployment.kill_host(9);
    for _ in 0..GRACE_SECONDS + 1 {
        deployment.controllers.insert(0, Controller::new(deployment.plan.clone()));
        deployment.run_seconds(1);
    }
    assert_eq!(deployment.list_activations(), [(3, 9, Active)]);
}

#[test]
fn a_standby_that_cannot_fill_gives_way_to_the_next_after_a_grace_period() {
    let mut deployment = Deployment::start(&[13]);
    deployment.kill_host(0);
    deployment.run_seconds(GRACE_SECONDS);
    deployment.set_stage(3, 0, Stage::Stalled);
    deployment.run_seconds(GRACE_SECONDS);
    assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
    deployment.run_seconds(4);
    assert_eq!(deployment.list_activations(), [(3, 0, Active), (4, 0, Active)]);
    deployment.set_stage(4, 0, Stage::Filling).fill_progress =
        Some(FillProgress { range_count: 1, is_waiting: false });
    deployment.run_seconds(2);
    assert_eq!(deployment.list_activations(), [(4, 0, Active)]);
}

#[test]
fn a_host_that_has_missed_a_plan_starts_nothing_and_the_next_standby_does() {
    let mut deployment = Deployment::start(&[13]);
    let old_plan = Arc::new(Plan { generation: 0, ..create_plan(&[13]) });
    deployment.agents.insert(3, HostAgent::new("3", old_plan, &[], &[]));
    deployment.kill_host(0);
    deployment.assert_change_after(GRACE_SECONDS + 6, &[(4, 0, Active)]);
    assert!(deployment.agents[&3].find_newer_plan_source(deployment.now).is_some());
}

#[test]
fn a_controller_whose_plan_no_host_can_fetch_delays_no_standby() {
    let mut deployment = Deployment::start(&[13]);
    deployment
        .controllers
        .get_mut(&0)
        .unwrap()
        .set_plan(Arc::new(Plan { generation: 9, ..create_plan(&[13]) }));
    deployment.kill_host(9);
    deployment.assert_change_after(GRACE_SECONDS, &[(3, 9, Active)]);
}

#[test]
fn a_slot_returns_only_while_its_host_has_a_filled_enclave_at_an_open_port() {
    let mut deployment = Deployment::start(&[13]);
    deployment.heal_first_slot();
    for (stage, state) in [(Stage::Filling, Active), (Stage::Stalled, Active), (Stage::Ready, Returning)] {
        deployment.set_stage(0, 0, stage);
        deployment.run_seconds(3);
        assert_eq!(deployment.list_activations(), [(3, 0, state)]);
    }
    let agent = deployment.agents.get_mut(&3).unwrap();
    agent.run_round(deployment.now, &deployment.reports[&3].slots, &BTreeSet::new());
    assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
}

#[test]
fn a_fill_gets_a_standby_only_if_it_neither_advances_nor_waits_for_its_budget() {
    let mut deployment = Deployment::start(&[13]);
    (0..300).for_each(|_| deployment.run_fill(0, true));
    (0..300).for_each(|second| deployment.run_fill(second / 20, false));
    assert_eq!(deployment.list_activations(), []);
    (0..2 * GRACE_SECONDS).for_each(|_| deployment.run_fill(14, false));
    assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
}

#[test]
fn a_stalled_fill_on_a_standby_gets_exactly_one_more_standby() {
    let mut deployment = Deployment::start(&[13]);
    deployment.kill_host(0);
    for _ in 0..10 * GRACE_SECONDS {
        for activity in deployment.reports.values_mut().flat_map(|report| &mut report.slots) {
            activity.fill_progress = Some(FillProgress { range_count: 1, is_waiting: false });
        }
        deployment.run_seconds(1);
    }
    assert_eq!(deployment.list_activations(), [(3, 0, Active), (4, 0, Active)]);
}

#[test]
fn a_host_that_reboots_within_each_grace_period_gets_a_standby() {
    let mut deployment = Deployment::start(&[13]);
    for boot_index in 0..6 {
        deployment.kill_host(0);
        deployment.run_seconds(10);
        deployment.run_fill(0, true);
        (1..10).for_each(|second| deployment.run_fill(second * 100 + boot_index, false));
    }
    assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
}

#[test]
fn a_host_shares_the_repair_budget_with_the_arrays_that_fill_elsewhere() {
    let mut deployment = Deployment::start(&[13; 5]);
    let get_counts = |deployment: &Deployment, host: u8| {
        let share =
            deployment.agents[&host].compute_repair_share(deployment.now, &deployment.reports[&host].slots);
        (share.own_array_count, share.array_count)
    };
    deployment.set_stage(0, 0, Stage::Stalled);
    deployment.run_seconds(GRACE_SECONDS / 2);
    assert_eq!(get_counts(&deployment, 4), (0, 0));
    deployment.run_seconds(GRACE_SECONDS / 2 - 1);
    assert_eq!(get_counts(&deployment, 4), (0, 1));
    deployment.run_seconds(2);
    assert_eq!(get_counts(&deployment, 3), (1, 1));
    for (array, stage) in [(1, Stage::Refilling), (2, Stage::Filling), (3, Stage::Stalled), (4, Stage::Ready)]
    {
        deployment.reports.get_mut(&9).unwrap().slots[array].stage = stage;
    }
    deployment.run_seconds(1);
    assert_eq!(get_counts(&deployment, 3), (1, 3));
}

#[test]
fn a_filling_standby_continues_until_the_slots_own_host_has_a_member() {
    let mut deployment = Deployment::start(&[13]);
    deployment.kill_host(0);
    deployment.run_seconds(GRACE_SECONDS + 1);
    deployment.set_stage(0, 0, Stage::Filling);
    deployment.run_seconds(2);
    assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
    deployment.set_stage(0, 0, Stage::Voter);
    deployment.run_seconds(2);
    assert_eq!(deployment.list_activations(), []);
}

#[test]
fn a_late_cancellation_spares_a_candidate_that_has_joined() {
    let mut deployment = Deployment::start(&[13]);
    deployment.heal_first_slot();
    let standbys = vec![(get_id(0), StandbyOrder::Cancel)];
    let agent = deployment.agents.get_mut(&3).unwrap();
    agent.handle_orders(
        deployment.now,
        "11",
        Orders { generation: 1, host_count: 13, standbys, ..Orders::default() },
    );
    agent.run_round(deployment.now, &deployment.reports[&3].slots, &BTreeSet::new());
    assert_eq!(deployment.list_activations(), [(3, 0, Active)]);
}

#[test]
fn the_controllers_are_spread_over_the_domains() {
    let mut groups = create_plan(&[15]).groups;
    let find_zone = |host: &str| Some(["a", "b", "c"][host.parse::<usize>().unwrap() / 5]);
    assert_eq!(select_controllers(&groups, find_zone), ["0", "10", "5", "1", "11"]);
    groups[0].standbys.clear();
    assert_eq!(select_controllers(&groups, find_zone), [""; 0]);
}

#[test]
fn a_drained_standby_host_that_returns_without_its_slot_costs_one_grace_period() {
    for is_announced in [false, true] {
        let mut deployment = Deployment::start(&[13]);
        deployment.heal_first_slot();
        if is_announced {
            let now = deployment.now;
            deployment
                .controllers
                .values_mut()
                .for_each(|controller| controller.expect_reboot(now, [get_id(0)]));
        } else {
            deployment.reports.get_mut(&3).unwrap().is_drained = true;
            deployment.run_seconds(1);
        }
        deployment.kill_host(3);
        deployment.controllers.values_mut().for_each(|controller| controller.handle_disconnect("3"));
        deployment.run_seconds(GRACE_SECONDS / 2);
        deployment.agents.insert(3, HostAgent::new("3", deployment.plan.clone(), &[], &[]));
        deployment.set_stage(3, 3, Stage::Voter);
        deployment.assert_change_after(GRACE_SECONDS + 1, &[(3, 0, Active)]);
    }
}

#[test]
fn a_lost_array_leaves_the_standbys_to_the_other_arrays_of_its_group() {
    let mut deployment = Deployment::start(&[13, 13]);
    (0..7).for_each(|slot| _ = deployment.set_stage(slot, slot, Stage::Stalled));
    deployment.run_seconds(2 * GRACE_SECONDS);
    deployment.kill_host(9);
    deployment.run_seconds(4 * GRACE_SECONDS);
    let id = SlotId { array: 1, slot: 9 };
    let has_standby = deployment.agents.values().any(|agent| agent.get_activations().contains_key(&id));
    assert!(has_standby, "the intact array has no standby: {:?}", deployment.list_activations());
}

/// Gives each of `hosts`, and no other, a running controller, whether or not the plan lists it.
fn start_with_controllers(hosts: impl Iterator<Item = u8>) -> Deployment {
    let mut deployment = Deployment::start(&[13]);
    deployment.controllers = hosts.map(|host| (host, Controller::new(deployment.plan.clone()))).collect();
    deployment.run_seconds(GRACE_SECONDS + 1);
    assert_eq!(deployment.list_activations(), []);
    deployment
}

#[test]
fn the_slots_of_dead_hosts_get_standbys_although_all_controllers_are_among_them() {
    let mut deployment = start_with_controllers(0..13);
    [0, 11, 12].into_iter().for_each(|host| deployment.kill_host(host));
    deployment.run_seconds(4 * GRACE_SECONDS);
    assert_eq!(deployment.list_activations().len(), 3, "the slots of the dead controllers have no standbys");
}

/// Gives host 13 a last standby and no slot. Only `upgraded_hosts` run a controller and an agent.
fn start_during_upgrade(upgraded_hosts: &[u8]) -> Deployment {
    let mut plan = create_plan(&[13]);
    plan.groups[0].standbys.push(create_location(13, STANDBY_PORT));
    let mut deployment = Deployment::start_with(plan);
    deployment.reports.insert(13, Report::default());
    deployment.agents.insert(13, HostAgent::new("13", deployment.plan.clone(), &[], &[]));
    deployment.old_hosts = (0..=13).filter(|host| !upgraded_hosts.contains(host)).collect();
    deployment.controllers =
        upgraded_hosts.iter().map(|&host| (host, Controller::new(deployment.plan.clone()))).collect();
    deployment.run_seconds(3 * GRACE_SECONDS);
    assert_eq!(deployment.list_activations(), []);
    deployment
}

/// A daemon of release 0.3.0 runs no controller, but the plan may list it as one.
#[test]
fn an_upgraded_host_starts_a_standby_while_the_controllers_have_the_old_daemon() {
    for upgraded_hosts in [&[3, 4, 5, 6][..], &[6], &[13], &[0, 13]] {
        let mut deployment = start_during_upgrade(upgraded_hosts);
        deployment.kill_host(9);
        deployment.run_seconds(GRACE_SECONDS + 3);
        assert_eq!(
            deployment.list_activations().len(),
            1,
            "none of {upgraded_hosts:?} has started a standby"
        );
    }
}

#[test]
fn a_live_member_gets_no_standby_while_all_voters_have_the_old_daemon() {
    let mut deployment = start_during_upgrade(&[13]);
    deployment.live_slots.insert(get_id(8));
    deployment.kill_host(8);
    deployment.run_seconds(3 * GRACE_SECONDS);
    assert_eq!(deployment.list_activations(), []);
    deployment.kill_host(9);
    deployment.run_seconds(GRACE_SECONDS + 3);
    assert_eq!(deployment.list_activations(), [(13, 9, Active)]);
}

#[test]
fn the_hosts_report_to_backup_controllers_only_while_no_earlier_one_answers() {
    let mut deployment = start_with_controllers(9..10);
    let count_controllers = |deployment: &Deployment| {
        BTreeSet::from_iter(deployment.agents.values().map(|agent| agent.get_controllers().len()))
    };
    assert_eq!(count_controllers(&deployment), [13].into());
    assert!(!deployment.agents[&1].is_plan_confirmed(deployment.now));
    for (host, expected) in [(2, 8), (11, 3)] {
        deployment.controllers.insert(host, Controller::new(deployment.plan.clone()));
        deployment.run_seconds(1);
        assert_eq!(count_controllers(&deployment), [expected].into());
    }
}

#[test]
fn an_array_without_a_quorum_keeps_only_the_standbys_with_ranges_until_it_regains_one() {
    let mut deployment = Deployment::start(&[13, 13]);
    [7, 8, 9].into_iter().for_each(|slot| _ = deployment.set_stage(slot, slot, Stage::Stalled));
    deployment.run_seconds(GRACE_SECONDS + 1);
    deployment.set_stage(10, 10, Stage::Stalled);
    deployment.set_stage(3, 7, Stage::Stalled).fill_progress =
        Some(FillProgress { range_count: 1, is_waiting: false });
    deployment.set_stage(4, 8, Stage::Stalled);
    deployment.set_stage(5, 9, Stage::Stalled);
    deployment.run_seconds(GRACE_SECONDS + 2);
    assert_eq!(deployment.list_activations(), [(3, 7, Active)]);
    deployment.assert_change_after(5 * GRACE_SECONDS, &[(3, 7, Active)]);
    deployment.set_stage(10, 10, Stage::Voter);
    deployment.set_stage(3, 7, Stage::Filling);
    deployment.run_seconds(2);
    assert_eq!(deployment.list_activations().len(), 3);
}

#[test]
fn members_that_answer_only_their_peers_count_toward_the_quorum_for_a_standby() {
    let mut deployment = Deployment::start(&[13, 13]);
    deployment
        .live_slots
        .extend([7, 8, 9].into_iter().flat_map(|slot| [0, 1].map(|array| SlotId { array, slot })));
    [7, 8, 9].into_iter().for_each(|host| deployment.kill_host(host));
    deployment.run_seconds(GRACE_SECONDS / 2);
    deployment.set_stage(10, 10, Stage::Stalled);
    deployment.assert_change_after(GRACE_SECONDS, &[(3, 10, Active)]);
}
