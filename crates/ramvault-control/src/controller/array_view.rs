//! Which hosts have an enclave for each slot of one array, and whether it works.

use super::group::GroupRound;
use super::{FillTimer, HostView, Timers};
use crate::{ArrayPlan, SlotActivity, SlotId, Stage};

/// A host that reports a slot: its own, or one with a standby of its group.
pub(super) struct Holder<'a> {
    pub host: &'a str,
    pub view: &'a HostView,
    pub activity: &'a SlotActivity,
    pub is_standby: bool,
    /// `Stalled` also if its peers report that, or if its fill makes no progress.
    pub stage: Stage,
}

pub(super) struct ArrayView<'a> {
    /// By slot: its own host, and then the standbys' hosts in their order.
    pub holders: Vec<Vec<Holder<'a>>>,
}

impl<'a> ArrayView<'a> {
    pub fn new(round: &GroupRound<'a>, array: ArrayPlan, timers: &mut Timers) -> Self {
        let list_holders = |id: SlotId| {
            let own_host = &round.group.slots[usize::from(id.slot)].host;
            let mut holders = Vec::<Holder>::new();
            for host in [own_host].into_iter().chain(round.group.standbys.iter().map(|standby| &standby.host))
            {
                let Some(view) = round.hosts.get(host) else { continue };
                let activity = view.slots.get(&id);
                if activity.is_none_or(|activity| activity.get_responsive_stage() > Stage::Filling)
                    && !timers.fills.is_empty()
                {
                    timers.fills.remove(&(id, host.clone()));
                }
                if let Some(activity) = activity.filter(|_| holders.iter().all(|other| other.host != host)) {
                    let (is_standby, stage) = (host != own_host, activity.get_responsive_stage());
                    holders.push(Holder { host, view, activity, is_standby, stage });
                }
            }
            holders
        };
        let mut view = Self { holders: array.iter_slots().map(list_holders).collect() };
        view.mark_stalled_members(array);
        view.mark_stalled_fills(round, timers);
        view
    }

    /// Returns whether most slots have a holder. Otherwise the controller is likely the one that is cut off.
    pub fn has_quorum(&self) -> bool {
        2 * self.holders.iter().filter(|holders| !holders.is_empty()).count() > self.holders.len()
    }

    /// Returns whether most slots report that the member of `join_segment`, or a later one, holds `stable` back.
    pub fn is_member_stalled(&self, id: SlotId, join_segment: Option<u64>) -> bool {
        let has_report = |holder: &Holder| {
            holder.activity.stall_report.is_some_and(|report| {
                Some(report.segment) >= join_segment && report.slots.iter().any(|slot| slot.0 == id.slot)
            })
        };
        2 * self.holders.iter().filter(|holders| holders.iter().any(has_report)).count() > self.holders.len()
    }

    /// Returns what the hosts' members have heard from the member of `id`, or `None` if no host has asked it.
    pub fn find_survey_result(&self, id: SlotId) -> Option<bool> {
        let answers = self.holders.iter().flatten().filter_map(|holder| holder.view.survey.get(&id));
        answers.map(|&join_segment| join_segment.is_some() && !self.is_member_stalled(id, join_segment)).max()
    }

    /// Returns the hosts whose voters can ask the member of `id`.
    pub fn list_survey_hosts(&self, id: SlotId) -> Vec<&'a str> {
        let voters = self.holders.iter().flatten().filter(|holder| holder.stage == Stage::Voter);
        voters.filter(|holder| holder.activity.id != id).map(|holder| holder.host).collect()
    }

    fn mark_stalled_members(&mut self, array: ArrayPlan) {
        if self.holders.iter().flatten().all(|holder| holder.activity.stall_report.is_none()) {
            return;
        }
        for (slot, id) in array.iter_slots().enumerate() {
            for index in 0..self.holders[slot].len() {
                let Holder { stage, activity, .. } = self.holders[slot][index];
                if stage.is_member() && self.is_member_stalled(id, activity.join_segment) {
                    self.holders[slot][index].stage = Stage::Stalled;
                }
            }
        }
    }

    /// Marks only a slot's first standby, because a cause in the array would otherwise occupy every standby.
    fn mark_stalled_fills(&mut self, round: &GroupRound, timers: &mut Timers) {
        for holders in &mut self.holders {
            for holder in holders.iter_mut().filter(|holder| holder.stage == Stage::Filling) {
                if let Some(progress) = holder.activity.fill_progress {
                    let entry = timers.fills.entry((holder.activity.id, holder.host.to_owned()));
                    let timer = entry.or_insert_with(|| FillTimer::new(round.now, progress));
                    if timer.record_progress(round.now, progress) >= round.grace_period {
                        holder.stage = Stage::Stalled;
                    }
                }
                if holder.is_standby {
                    break;
                }
            }
        }
    }
}
