//! Replacement on one host: the slot's next member fills beside the incumbent, if the machine can hold both.

use std::collections::BTreeSet;

use ramvault_protocol::{MemoryPlan, Role};

use super::enclave::HostedMember;
use super::leave::SuccessorStatus;
use super::sharing::Standing;
use super::slot::{Intent, SlotState};
use super::status::STATUS_TIMEOUT;
use super::table::SlotTable;
use crate::SlotId;

/// A member and a successor that both hang leave room for one more.
const MAX_MEMBER_COUNT: usize = 3;

/// How a slot gets to its target while an older member runs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) enum ReplacementMethod {
    /// Also while other successors have the memory that this one needs.
    #[default]
    Undecided,
    Prefill,
    StopFirst {
        cause: String,
    },
}

/// A member that has not answered yet may be a voter.
fn may_vote(member: &HostedMember) -> bool {
    member.read_last_status(|status| status.member.role == Role::Voter).unwrap_or(!member.is_successor())
}

impl SlotState {
    /// Returns the member that the record most likely lists.
    pub fn get_current_member(&self) -> Option<&HostedMember> {
        let get_rank = |member: &HostedMember| (member.get_join_segment(), may_vote(member));
        match &self.members[..] {
            [member] => Some(member),
            members => members.iter().rev().max_by_key(|member| get_rank(member)),
        }
    }

    /// Returns the member that the layout describes.
    pub fn get_target_member(&self) -> Option<&HostedMember> {
        let target = self.get_target()?;
        self.members.iter().find(|member| target.is_served_by(member))
    }

    /// Returns whether `member` stays until the target's member has filled on this host.
    fn awaits_local_successor(&self, member: &HostedMember) -> bool {
        let Some((target, (array_id, array))) =
            self.get_target().and_then(|target| Some((target, target.array.as_ref()?)))
        else {
            return false;
        };
        let is_superseded = member.enclave.get_view().standing == Standing::Superseded;
        (array.members[usize::from(self.id.slot)].prefill.is_some() || is_superseded)
            && !matches!(self.replacement_method, ReplacementMethod::StopFirst { .. })
            && !target.is_served_by(member)
            && member.get_array_id().is_none_or(|actual| actual == *array_id)
            && may_vote(member)
    }

    pub fn lacks_successor(&self) -> bool {
        // A successor would take the slot of a paused member without a margin.
        let may_resume = |member: &HostedMember| {
            member.has_overdue_status(STATUS_TIMEOUT / 2) && !member.is_unresponsive()
        };
        let is_hung = |member: &HostedMember| self.is_hung_member(member) && !self.needs_standby(member);
        matches!(&self.members[..], [member] if self.awaits_local_successor(member) && !may_resume(member))
            || ((1..MAX_MEMBER_COUNT).contains(&self.members.len()) && self.members.iter().all(is_hung))
    }

    /// Returns how many tables it needs beyond the current member's, with a successor that is about to start.
    fn count_extra_tables(&self) -> u64 {
        self.members.len().saturating_sub(1) as u64 + u64::from(self.should_start_successor())
    }

    /// The host may not kill a member whose array is unknown, so a successor would vote without the slot's port.
    fn needs_standby(&self, member: &HostedMember) -> bool {
        member.get_array_id().is_none() && self.get_target().is_some_and(|target| target.has_standbys())
    }

    /// Its successor decodes from the other members, and takes the slot only if `member` is then still silent.
    /// It may be of another build, but not of another array.
    fn is_hung_member(&self, member: &HostedMember) -> bool {
        self.get_target().is_some_and(|target| target.may_share_array(member)) && member.is_unresponsive()
    }

    pub fn should_start_successor(&self) -> bool {
        self.replacement_method == ReplacementMethod::Prefill && self.lacks_successor()
    }

    pub fn has_never_started(&self) -> bool {
        self.start_count == 0 && self.get_target().is_some()
    }

    pub fn is_filling_successor(&self, member: &HostedMember) -> bool {
        self.members.len() > 1 && self.get_leave_cause(member).is_none() && !may_vote(member)
    }

    fn stop_first(&mut self, cause: String) {
        let SlotId { array, slot } = self.id;
        tracing::warn!(array, slot, cause, "the member stops before its successor starts");
        self.replacement_method = ReplacementMethod::StopFirst { cause };
    }
}

impl SlotTable {
    /// Returns `None` if `member` leaves without waiting for a successor.
    pub fn describe_successor(&self, slot: &SlotState, member: &HostedMember) -> Option<SuccessorStatus> {
        if matches!(slot.intent, Intent::Vacate) {
            let needs_successor = may_vote(member) && !self.may_vacate_slot(slot.id, member);
            // Only the successor's own host knows more.
            return needs_successor.then(SuccessorStatus::default);
        }
        slot.awaits_local_successor(member).then(|| {
            let successor = slot.get_target_member();
            let refill_progress = successor.and_then(|successor| {
                successor.read_last_status(|status| crate::status::compute_refill_progress(&status.member))
            });
            SuccessorStatus {
                pid: successor.map(|successor| successor.pid()),
                refill_progress: refill_progress.unwrap_or(0.0),
                crash_loop_cause: slot.get_start_failure_cause(successor).map(str::to_owned),
            }
        })
    }

    /// Decides for each slot that lacks a successor whether one starts beside the incumbent.
    pub fn choose_replacement_methods(&mut self) {
        // One that waits for the spare address must not keep the memory from those that have it.
        let is_startable = |slot: &&SlotState| slot.lacks_successor() && self.find_site(slot).is_some();
        let startable_ids = BTreeSet::from_iter(self.slots.values().filter(is_startable).map(|slot| slot.id));
        for slot in self.slots.values_mut() {
            // The next successor needs a new check of the memory.
            if slot.replacement_method == ReplacementMethod::Prefill
                && (slot.members.len() == 1 || slot.members.iter().any(|member| member.is_unresponsive()))
                && !startable_ids.contains(&slot.id)
            {
                slot.replacement_method = ReplacementMethod::Undecided;
            }
        }
        let is_undecided = |slot: &&SlotState| {
            slot.replacement_method == ReplacementMethod::Undecided && startable_ids.contains(&slot.id)
        };
        let undecided = Vec::from_iter(self.slots.values().filter(is_undecided).map(|slot| slot.id));
        // A successor's memory becomes resident late, and behind a silent member it keeps spares like a voter.
        let get_table_bytes = |slot: &SlotState| slot.get_member_bytes(MemoryPlan::get_total_bytes);
        let mut used_bytes: u64 =
            self.slots.values().map(|slot| slot.count_extra_tables() * get_table_bytes(slot)).sum();
        let has_new_slot = used_bytes > 0 && self.slots.values().any(SlotState::has_never_started);
        self.is_memory_overcommitted = false;
        if undecided.is_empty() && !has_new_slot {
            return;
        }
        let free_bytes = self.compute_free_bytes();
        if has_new_slot && used_bytes > free_bytes {
            self.is_memory_overcommitted = true;
            let prefilling =
                self.slots.values_mut().filter(|slot| slot.replacement_method == ReplacementMethod::Prefill);
            return prefilling.for_each(|slot| slot.replacement_method = ReplacementMethod::Undecided);
        }
        for id in undecided {
            let slot = self.slots.get_mut(&id).expect("it was just listed");
            let table_bytes = get_table_bytes(slot);
            if used_bytes + table_bytes <= free_bytes {
                (slot.replacement_method, used_bytes) =
                    (ReplacementMethod::Prefill, used_bytes + table_bytes);
            } else if used_bytes == 0 && !slot.is_hung_member(&slot.members[0]) {
                slot.stop_first(format!(
                    "a second table needs {table_bytes} bytes with its spares, and the host has {free_bytes} free"
                ));
            }
        }
    }
}
