//! One round's decisions for one placement group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ramvault_protocol::Timestamp;

use super::array_view::{ArrayView, Holder};
use super::{HostView, SlotTimer, Timers};
use crate::{ArrayPlan, Group, Location, MESSAGE_LIFETIME, SlotId, Stage, StandbyOrder};

pub(super) struct GroupRound<'a> {
    pub group: &'a Group,
    pub hosts: &'a BTreeMap<String, HostView>,
    pub grace_period: Duration,
    pub now: Timestamp,
}

/// Each order has the host that receives it.
#[derive(Default)]
pub(super) struct Decisions<'a> {
    pub standbys: Vec<(&'a str, SlotId, StandbyOrder)>,
    pub surveys: Vec<(&'a str, SlotId)>,
    pub repair_count: usize,
}

impl<'a> GroupRound<'a> {
    pub fn decide_orders(&self, timers: &mut Timers) -> Decisions<'a> {
        let (mut decisions, mut due_slots) = (Decisions::default(), BTreeSet::new());
        let mut occupants =
            Vec::from_iter(self.group.standbys.iter().map(|standby| self.find_occupant(standby)));
        let views = Vec::from_iter(
            self.group.arrays.iter().map(|&array| (array, ArrayView::new(self, array, timers))),
        );
        let quorums = BTreeMap::from_iter(
            views.iter().map(|(array, view)| (array.index, self.find_read_quorum(*array, view, timers))),
        );
        let has_fillable_array = quorums.values().any(|&quorum| quorum == Some(true));
        // An array that cannot fill would occupy every standby. Beside one that can, it gets only those of the others.
        let may_occupy = |array: usize, host: &str, port: u16| {
            let lacks_quorum = |array: usize| quorums.get(&array) == Some(&Some(false));
            let mut activities = self.hosts.get(host).into_iter().flat_map(|view| view.slots.values());
            !(has_fillable_array && lacks_quorum(array))
                || activities.any(|activity| activity.port == port && !lacks_quorum(activity.id.array))
        };
        let list_standbys = |id: SlotId, occupants: &[Option<u8>]| {
            let mut indexes = self.list_eligible_standbys(id, occupants);
            indexes.retain(|&index| {
                let Location { host, address } = &self.group.standbys[index];
                may_occupy(id.array, host, address.port())
            });
            indexes
        };
        for (array, view) in &views {
            let (has_quorum, mut needs_ranges) = (view.has_quorum(), false);
            for (id, holders) in array.iter_slots().zip(&view.holders) {
                let timer = timers.slots.get_mut(&id).expect("`find_read_quorum` has created it");
                let survey_result = view.find_survey_result(id);
                let is_alive = survey_result == Some(true);
                timer.record_round(self.now, self.hosts, holders, is_alive || !has_quorum);
                for (index, holder) in holders.iter().enumerate().filter(|(_, holder)| holder.is_standby) {
                    let order = match !is_empty_candidate(holder)
                        || may_occupy(id.array, holder.host, holder.activity.port)
                    {
                        true => choose_standby_order(holders, index, is_alive, timer.may_return(self.now)),
                        false => StandbyOrder::Cancel,
                    };
                    decisions.standbys.push((holder.host, id, order));
                }

                // A silent daemon's enclaves usually still serve, so the survey ends before the grace period.
                let due_time =
                    timer.get_due_time(self.grace_period).filter(|&time| time <= self.now + MESSAGE_LIFETIME);
                let has_candidate = holders.iter().any(|holder| holder.is_standby && !is_member(holder));
                if due_time.is_some() || has_candidate {
                    let hosts = view.list_survey_hosts(id);
                    let index = timer.choose_survey_host(self.now, hosts.len(), survey_result.is_some());
                    decisions.surveys.extend(index.map(|index| (hosts[index], id)));
                    let is_silent = survey_result.is_some() || hosts.is_empty();
                    due_slots.extend(
                        due_time.filter(|&time| time <= self.now && is_silent).map(|time| (time, id)),
                    );
                } else {
                    timer.end_survey();
                }
                needs_ranges |=
                    holders.iter().any(|holder| matches!(holder.stage, Stage::Filling | Stage::Refilling))
                        || (due_time.is_some() && !list_standbys(id, &occupants).is_empty());
            }
            decisions.repair_count += usize::from(needs_ranges);
        }

        // The longest outage first, so that a later one takes no standby whose order is under way.
        for (_, id) in due_slots {
            let indexes = list_standbys(id, &occupants);
            let timer = timers.slots.get_mut(&id).expect("the loop above has created it");
            if let Some(choice) = timer.start.choose_receiver(self.now, indexes.len()) {
                let standby = &self.group.standbys[indexes[choice]];
                occupants[indexes[choice]] = Some(id.slot);
                decisions.standbys.push((&standby.host, id, StandbyOrder::Start(standby.address)));
            }
        }
        decisions
    }

    /// Returns whether a read quorum of the array's slots has a member, or `None` while that depends on a survey.
    fn find_read_quorum(&self, array: ArrayPlan, view: &ArrayView, timers: &mut Timers) -> Option<bool> {
        let find_member = |(id, holders): (SlotId, &Vec<Holder>)| {
            let timer = timers.slots.entry(id).or_insert_with(|| SlotTimer::new(self.now));
            if holders.iter().any(|holder| holder.activity.stage.is_member()) {
                timer.last_survey_result = None;
                return Some(true);
            }
            timer.last_survey_result = view.find_survey_result(id).or(timer.last_survey_result);
            // Without a voter, no host can ask.
            timer.last_survey_result.or_else(|| view.list_survey_hosts(id).is_empty().then_some(false))
        };
        let members = Vec::from_iter(array.iter_slots().zip(&view.holders).map(find_member));
        let has_quorum =
            |default| members.iter().filter(|member| member.unwrap_or(default)).count() >= array.read_quorum;
        (has_quorum(false) == has_quorum(true)).then(|| has_quorum(false))
    }

    /// Returns the slot whose members or candidates run at `standby`.
    fn find_occupant(&self, standby: &Location) -> Option<u8> {
        let mut activities = self.hosts.get(&standby.host)?.slots.values();
        activities.find(|activity| activity.port == standby.address.port()).map(|activity| activity.id.slot)
    }

    /// Returns the indexes of the standbys that can take `id`: only those that have its slot in other arrays, if any
    /// does, so that the slot stays one enclave. Domain-local ones come first, because the others can serve more slots.
    fn list_eligible_standbys(&self, id: SlotId, occupants: &[Option<u8>]) -> Vec<usize> {
        let is_eligible = |&index: &usize| {
            let standby @ Location { host, .. } = &self.group.standbys[index];
            occupants[index].is_none_or(|slot| slot == id.slot)
                && self.group.may_serve(standby, id)
                && self
                    .hosts
                    .get(host)
                    .is_some_and(|view| !view.is_polled && !view.is_drained && !view.slots.contains_key(&id))
        };
        let (occupied, mut free): (Vec<_>, Vec<_>) =
            (0..occupants.len()).filter(is_eligible).partition(|&index| occupants[index].is_some());
        free.sort_by_key(|&index| !self.group.domain_slots.contains_key(&self.group.standbys[index].address));
        if occupied.is_empty() { free } else { occupied }
    }
}

fn is_member(holder: &Holder) -> bool {
    holder.activity.get_responsive_stage().is_member()
}

/// Returns whether it has no range, and reaches too few members to get one.
fn is_empty_candidate(holder: &Holder) -> bool {
    holder.activity.stage == Stage::Stalled
        && holder.activity.fill_progress.is_none_or(|fill| fill.range_count == 0)
}

/// `is_alive` tells that the slot's member has answered a peer.
fn choose_standby_order(holders: &[Holder], index: usize, is_alive: bool, may_return: bool) -> StandbyOrder {
    // A fill without progress continues beside the next standby, because the cause may be in the array.
    let cannot_fill = holders[index].activity.get_responsive_stage() == Stage::Stalled;
    let has_rival = holders.iter().enumerate().any(|(other_index, other)| {
        // A new candidate counts as filling until it learns that the voters refuse it. Two such would cancel each other
        // in turn, and no third standby would start.
        let has_ranges = other.stage == Stage::Ready
            || other.activity.fill_progress.is_some_and(|fill| fill.range_count > 0);
        // The slot's own host may fail again before its enclave has filled, so both continue.
        let is_ahead = (other.is_standby && other_index < index) || (cannot_fill && has_ranges);
        other.stage.is_member() || (is_ahead && other.stage > Stage::Stalled)
    });
    match is_member(&holders[index]) {
        true if may_return => StandbyOrder::Return,
        false if is_alive || has_rival => StandbyOrder::Cancel,
        _ => StandbyOrder::Keep,
    }
}
