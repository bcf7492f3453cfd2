//! Limits the tables, and keeps the process's memory out of core dumps and swap.

use std::io;

use ramvault_memory::{get_lock_limit_bytes, lock_all_pages};
use ramvault_protocol::MemoryPlan;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::control::{MemoryLock, RequestError};
use ramvault_memory::read_available_bytes;
pub(crate) use ramvault_memory::wipe_stack;

/// The limit on all tables of an enclave: 32 GiB, about 76 million cells of the standard geometry.
pub const MAX_TABLE_BYTES: u64 = 32 << 30;
/// What the lock limit must allow beyond the table and the spares, for send queues and other buffers.
pub(crate) const HEAP_ALLOWANCE_BYTES: u64 = 256 << 20;

/// Also lowers the hard `RLIMIT_CORE`, which a signer keeps for its child processes.
pub fn disable_core_dumps() -> io::Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    ramvault_memory::disable_core_dumps()
}

/// Returns an error if the table exceeds `budget_bytes`, or the machine cannot hold it and its counters.
pub(crate) fn check_table_size(plan: MemoryPlan, budget_bytes: u64) -> Result<(), RequestError> {
    if plan.table_bytes > budget_bytes {
        return Err(RequestError::TableExceedsBudget { table_bytes: plan.table_bytes, budget_bytes });
    }
    let table_bytes = plan.get_resting_bytes();
    match read_available_bytes().filter(|available_bytes| *available_bytes < table_bytes) {
        Some(available_bytes) => Err(RequestError::TableExceedsMemory { table_bytes, available_bytes }),
        None => Ok(()),
    }
}

/// Locks the whole process, if the limit allows `mapped_bytes` to grow by `growth_bytes` and `HEAP_ALLOWANCE_BYTES`.
/// Otherwise it unlocks the process, because an allocation above the limit would abort it.
pub(crate) fn lock_memory(mapped_bytes: u64, growth_bytes: u64) -> MemoryLock {
    let growth_bytes = growth_bytes.saturating_add(HEAP_ALLOWANCE_BYTES);
    let Err(error) = lock_all_pages(growth_bytes) else { return MemoryLock::Locked };
    // It fails only on a fatal signal.
    let _ = rustix::mm::munlockall();
    MemoryLock::Unlocked {
        required_bytes: mapped_bytes.saturating_add(growth_bytes),
        limit_bytes: get_lock_limit_bytes(),
        cause: error.to_string(),
    }
}
