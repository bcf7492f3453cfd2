//! The memory of one host. Tables and spares become resident late, so each enclave is charged its plan.

use ramvault_protocol::MemoryPlan;

use super::Supervisor;
use super::slot::SlotState;
use super::table::SlotTable;
use crate::system::{get_anonymous_bytes, get_available_memory, subtract_host_reserve};

/// Returns the available memory, plus what the processes of `plans` already hold of their planned bytes.
fn measure_capacity(plans: &[(u32, u64)]) -> u64 {
    let read_usage =
        |&(pid, planned_bytes): &(u32, u64)| get_anonymous_bytes(pid).unwrap_or(0).min(planned_bytes);
    let earlier_usages = Vec::from_iter(plans.iter().map(read_usage));
    let available_bytes = get_available_memory();
    // With the lower of two readings, no page counts twice if a process grows or exits meanwhile.
    available_bytes
        + plans.iter().zip(earlier_usages).map(|(plan, bytes)| read_usage(plan).min(bytes)).sum::<u64>()
}

impl SlotState {
    /// Returns the memory of one enclave of this slot.
    pub fn get_member_bytes(&self, get_bytes: fn(MemoryPlan) -> u64) -> u64 {
        let array = self.get_target().and_then(|target| target.array.as_ref());
        array.map_or(0, |(_, array)| array.compute_member_bytes(get_bytes))
    }
}

impl SlotTable {
    /// Returns the pid and the planned bytes of each enclave. One whose slot has moved away has no plan.
    fn list_memory_plans(&self) -> Vec<(u32, u64)> {
        let plans = self.slots.values().flat_map(|slot| {
            slot.enclaves
                .iter()
                .map(|enclave| (enclave.pid(), slot.get_member_bytes(MemoryPlan::get_total_bytes)))
        });
        plans.collect()
    }

    /// Returns what the members' plans leave for successors.
    pub fn compute_free_bytes(&self) -> u64 {
        let usable_bytes = subtract_host_reserve(measure_capacity(&self.list_memory_plans()));
        let planned_bytes =
            self.slots.values().map(|slot| slot.get_member_bytes(MemoryPlan::get_total_bytes)).sum();
        usable_bytes.min(self.memory_limit_bytes.unwrap_or(u64::MAX)).saturating_sub(planned_bytes)
    }
}

impl Supervisor {
    /// Returns the anonymous memory of the largest enclave of each slot that stays on this host.
    pub(crate) fn measure_slot_bytes(&self) -> u64 {
        let table = self.shared.table.lock();
        let slots = table.slots.values().filter(|slot| slot.get_target().is_some());
        let slot_pids = Vec::from_iter(
            slots.map(|slot| Vec::from_iter(slot.enclaves.iter().map(|enclave| enclave.pid()))),
        );
        drop(table);
        slot_pids.into_iter().filter_map(|pids| pids.into_iter().filter_map(get_anonymous_bytes).max()).sum()
    }

    pub(crate) fn measure_memory_capacity(&self) -> u64 {
        let plans = self.shared.table.lock().list_memory_plans();
        measure_capacity(&plans)
    }
}
