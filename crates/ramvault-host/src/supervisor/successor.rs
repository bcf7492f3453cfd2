//! Replacement on one host: the slot's next enclave fills beside the incumbent, if the machine can hold both.

use std::sync::Arc;

use ramvault_protocol::{MemoryPlan, Role};

use super::enclave::Enclave;
use super::leave::SuccessorStatus;
use super::slot::{Intent, SlotState};
use super::status::STATUS_TIMEOUT;
use super::table::SlotTable;
use crate::SlotId;

/// A member and a successor that both hang leave room for one more.
const MAX_ENCLAVE_COUNT: usize = 3;

/// How a slot gets to its target while an older enclave runs.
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

/// An enclave that has not answered yet may be a voter.
fn may_vote(enclave: &Enclave) -> bool {
    enclave.read_last_status(|status| status.member.role == Role::Voter).unwrap_or(!enclave.is_successor())
}

impl SlotState {
    /// Returns the enclave that is most likely the slot's member.
    pub fn get_member_enclave(&self) -> Option<&Arc<Enclave>> {
        let get_rank = |enclave: &Enclave| (enclave.get_join_segment(), may_vote(enclave));
        match &self.enclaves[..] {
            [enclave] => Some(enclave),
            enclaves => enclaves.iter().rev().max_by_key(|enclave| get_rank(enclave)),
        }
    }

    /// Returns the enclave that the layout describes.
    pub fn get_target_enclave(&self) -> Option<&Arc<Enclave>> {
        let target = self.get_target()?;
        self.enclaves.iter().find(|enclave| target.is_served_by(enclave))
    }

    /// Returns whether `enclave` stays until the target's enclave has filled on this host.
    fn awaits_local_successor(&self, enclave: &Enclave) -> bool {
        let Some((target, (array_id, array))) =
            self.get_target().and_then(|target| Some((target, target.array.as_ref()?)))
        else {
            return false;
        };
        array.members[usize::from(self.id.slot)].prefill.is_some()
            && !matches!(self.replacement_method, ReplacementMethod::StopFirst { .. })
            && !target.is_served_by(enclave)
            && enclave.get_array_id().is_none_or(|actual| actual == *array_id)
            && may_vote(enclave)
    }

    fn lacks_successor(&self) -> bool {
        // A successor would take the slot of a paused member without a margin.
        let may_resume =
            |enclave: &Enclave| enclave.has_overdue_status(STATUS_TIMEOUT / 2) && !enclave.is_unresponsive();
        let is_hung = |enclave: &Arc<Enclave>| self.is_hung_enclave(enclave) && !self.needs_standby(enclave);
        matches!(&self.enclaves[..], [enclave] if self.awaits_local_successor(enclave) && !may_resume(enclave))
            || ((1..MAX_ENCLAVE_COUNT).contains(&self.enclaves.len()) && self.enclaves.iter().all(is_hung))
    }

    /// Returns how many tables its enclaves need beyond the member's, with a successor that is about to start.
    fn count_extra_tables(&self) -> u64 {
        self.enclaves.len().saturating_sub(1) as u64 + u64::from(self.should_start_successor())
    }

    /// The host may not kill an enclave whose array is unknown, so a successor would vote without the slot's port.
    fn needs_standby(&self, enclave: &Enclave) -> bool {
        enclave.get_array_id().is_none() && self.get_target().is_some_and(|target| target.has_standbys())
    }

    /// Its successor decodes from the other members, and takes the slot only if `enclave` is then still silent.
    /// It may be of another build, but not of another array.
    fn is_hung_enclave(&self, enclave: &Enclave) -> bool {
        self.get_target().is_some_and(|target| target.may_share_array(enclave)) && enclave.is_unresponsive()
    }

    pub fn should_start_successor(&self) -> bool {
        self.replacement_method == ReplacementMethod::Prefill && self.lacks_successor()
    }

    pub fn has_never_started(&self) -> bool {
        self.start_count == 0 && self.get_target().is_some()
    }

    pub fn is_filling_successor(&self, enclave: &Enclave) -> bool {
        self.enclaves.len() > 1 && self.get_leave_cause(enclave).is_none() && !may_vote(enclave)
    }

    fn stop_first(&mut self, cause: String) {
        let SlotId { array, slot } = self.id;
        tracing::warn!(array, slot, cause, "the member stops before its successor starts");
        self.replacement_method = ReplacementMethod::StopFirst { cause };
    }
}

impl SlotTable {
    /// Returns `None` if `enclave` leaves without waiting for a successor.
    pub fn describe_successor(&self, slot: &SlotState, enclave: &Enclave) -> Option<SuccessorStatus> {
        if matches!(slot.intent, Intent::Vacate) {
            let needs_successor = may_vote(enclave) && !self.may_vacate_slot(enclave);
            // Only the successor's own host knows more.
            return needs_successor.then(SuccessorStatus::default);
        }
        slot.awaits_local_successor(enclave).then(|| {
            let successor = slot.get_target_enclave();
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
        for slot in self.slots.values_mut() {
            // The next successor needs a new check of the memory.
            if slot.replacement_method == ReplacementMethod::Prefill
                && (slot.enclaves.len() == 1 || slot.enclaves.iter().any(|enclave| enclave.is_unresponsive()))
                && !slot.lacks_successor()
            {
                slot.replacement_method = ReplacementMethod::Undecided;
            }
        }
        let is_undecided = |slot: &&SlotState| {
            slot.replacement_method == ReplacementMethod::Undecided && slot.lacks_successor()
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
            } else if used_bytes == 0 && !slot.is_hung_enclave(&slot.enclaves[0]) {
                slot.stop_first(format!(
                    "a second table needs {table_bytes} bytes with its spares, and the host has {free_bytes} free"
                ));
            }
        }
    }
}
