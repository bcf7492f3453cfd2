//! Turns the hosts' reports into orders. Its state is only timers, so a restart costs at most a grace period.

mod array_view;
mod fill_timer;
mod group;
mod slot_timer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fill_timer::FillTimer;
use ramvault_protocol::Timestamp;
use slot_timer::SlotTimer;

use crate::{MESSAGE_LIFETIME, Orders, Plan, Report, SlotActivity, SlotId};

/// A host's last report.
struct HostView {
    report_time: Timestamp,
    /// The host has no session with this controller, so it gets no order for a standby.
    is_polled: bool,
    is_drained: bool,
    slots: BTreeMap<SlotId, SlotActivity>,
    survey: BTreeMap<SlotId, Option<u64>>,
}

#[derive(Default)]
struct Timers {
    slots: BTreeMap<SlotId, SlotTimer>,
    /// By slot and host. One outlasts its host's silence, so that a boot loop counts as no progress.
    fills: BTreeMap<(SlotId, String), FillTimer>,
}

pub struct Controller {
    plan: Arc<Plan>,
    hosts: BTreeMap<String, HostView>,
    timers: Timers,
    /// The results of the last round, by host.
    orders: BTreeMap<String, Orders>,
    /// Their common fields.
    empty_orders: Orders,
    /// The first of the consecutive rounds that had a report.
    start_time: Option<Timestamp>,
}

impl Controller {
    pub fn new(plan: Arc<Plan>) -> Self {
        let empty_orders = Orders { generation: plan.generation, ..Orders::default() };
        let (hosts, timers, orders) = Default::default();
        Self { plan, hosts, timers, orders, empty_orders, start_time: None }
    }

    /// The orders keep their generation until the next round.
    pub fn set_plan(&mut self, plan: Arc<Plan>) {
        let hosts = BTreeSet::from_iter(plan.groups.iter().flat_map(|group| group.iter_hosts()));
        self.timers.fills.retain(|(_, host), _| hosts.contains(host.as_str()));
        self.plan = plan;
    }

    pub fn handle_report(&mut self, now: Timestamp, host: &str, report: &Report) {
        self.store_report(now, host, report, false);
    }

    /// Takes the report of a host without a session, such as one of release 0.3.0, which only answers requests.
    /// The caller has the host survey its [`Orders::survey_slots`], and adds the answers to `report`.
    pub fn handle_polled_report(&mut self, now: Timestamp, host: &str, report: &Report) {
        self.store_report(now, host, report, true);
    }

    fn store_report(&mut self, now: Timestamp, host: &str, report: &Report, is_polled: bool) {
        let view = HostView {
            report_time: now,
            is_polled,
            is_drained: report.is_drained,
            slots: report.slots.iter().map(|activity| (activity.id, *activity)).collect(),
            survey: report.survey.iter().map(|answer| (answer.id, answer.join_segment)).collect(),
        };
        self.hosts.insert(host.to_owned(), view);
    }

    /// Drops the host's report before its lifetime ends.
    pub fn handle_disconnect(&mut self, host: &str) {
        self.hosts.remove(host);
    }

    /// Gives `slots`, whose host has been drained, the time of a reboot. The host may have had no time to report that.
    pub fn expect_reboot(&mut self, now: Timestamp, slots: impl IntoIterator<Item = SlotId>) {
        for id in slots {
            self.timers.slots.entry(id).or_insert_with(|| SlotTimer::new(now)).expect_reboot(now);
        }
    }

    /// Call it once per [`Plan::get_round_interval`].
    pub fn run_round(&mut self, now: Timestamp) {
        self.hosts.retain(|_, view| now < view.report_time + MESSAGE_LIFETIME);
        self.orders.clear();
        self.empty_orders = Orders { generation: self.plan.generation, ..Orders::default() };
        if self.hosts.is_empty() {
            // It is no controller in the hosts' plan, or is cut off.
            if self.start_time.take().is_some() {
                self.timers = Timers::default();
            }
            return;
        }
        self.empty_orders.host_count = self.hosts.len();
        self.empty_orders.uptime = (now - *self.start_time.get_or_insert(now)).min(self.plan.grace_period);
        for group in &self.plan.groups {
            let round =
                group::GroupRound { group, hosts: &self.hosts, grace_period: self.plan.grace_period, now };
            let decisions = round.decide_orders(&mut self.timers);
            for host in BTreeSet::from_iter(group.iter_hosts()) {
                let orders = self.orders.entry(host.to_owned()).or_insert_with(|| self.empty_orders.clone());
                orders.repair_count += decisions.repair_count;
                let standbys = decisions.standbys.iter().filter(|(receiver, ..)| *receiver == host);
                orders.standbys.extend(standbys.map(|&(_, id, order)| (id, order)));
                let surveys = decisions.surveys.iter().filter(|(receiver, _)| *receiver == host);
                orders.survey_slots.extend(surveys.map(|&(_, id)| id));
            }
        }
    }

    pub fn get_orders(&self, host: &str) -> &Orders {
        self.orders.get(host).unwrap_or(&self.empty_orders)
    }
}
