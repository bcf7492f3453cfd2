//! Limits the tables, manages the heap, and keeps the process's memory out of core dumps and swap.

use std::io;
use std::sync::OnceLock;

use ramvault_memory::{get_lock_limit_bytes, lock_all_pages};
use ramvault_protocol::MemoryPlan;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::available_memory::read_available_bytes;
use crate::control::{MemoryLock, RequestError};

/// The limit on all tables of an enclave: 32 GiB, about 76 million cells of the standard geometry.
pub const MAX_TABLE_BYTES: u64 = 32 << 30;
/// What the lock limit must allow beyond the table and the spares, for send queues and other buffers.
const HEAP_ALLOWANCE_BYTES: u64 = 256 << 20;

#[cfg(target_env = "gnu")]
const MAX_FREE_HEAP_BYTES: i32 = 16 << 20;
/// A larger allocation gets its own mapping.
#[cfg(target_env = "gnu")]
const MAX_HEAP_ALLOCATION_BYTES: i32 = 1 << 20;

/// About twice the depth at which an iteration leaves fragments of shards.
const STACK_WIPE_BYTES: usize = 64 * 1024;

/// The address at which the process's only arena starts.
static HEAP_START: OnceLock<usize> = OnceLock::new();

/// Wipes the frames of the calls that have returned.
#[inline(always)]
pub(crate) fn wipe_stack() {
    zeroize::zeroize_stack::<STACK_WIPE_BYTES>();
}

/// Also lowers the hard `RLIMIT_CORE`, which a signer keeps for its child processes.
pub fn disable_core_dumps() -> io::Result<()> {
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    ramvault_memory::disable_core_dumps()
}

/// Sets up the C library's allocator. Call it before any other thread starts.
pub(crate) fn configure_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` has no preconditions.
    unsafe {
        // `trim_heap` unlocks only the first arena, so threads must not add any.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // By default each batch returns its pages to the kernel, and the next one faults them in again
        // (journal/member-storage.md). `trim_heap` returns them once the traffic has ended.
        libc::mallopt(libc::M_TRIM_THRESHOLD, MAX_FREE_HEAP_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAX_HEAP_ALLOCATION_BYTES);
        HEAP_START.get_or_init(|| libc::sbrk(0).expose_provenance() - libc::mallinfo2().arena);
    }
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

/// Returns free heap pages to the kernel after a burst. The kernel does not discard locked pages, so
/// the heap is unlocked during the call. The table stays locked: unlocking it takes time per page.
#[cfg(target_env = "gnu")]
pub(crate) fn trim_heap(memory_lock: &MemoryLock) -> io::Result<()> {
    use rustix::mm::{MlockFlags, mlock_with, munlock};

    let is_locked = *memory_lock == MemoryLock::Locked;
    // SAFETY: the C functions have no preconditions. The process's only arena ends
    // at the program break, and locking or unlocking a range does not change its contents.
    unsafe {
        let Some(heap_start) =
            HEAP_START.get().copied().map(std::ptr::with_exposed_provenance_mut::<libc::c_void>)
        else {
            return Ok(());
        };
        let heap_bytes = libc::sbrk(0).addr() - heap_start.addr();
        if is_locked {
            munlock(heap_start, heap_bytes)?;
        }
        libc::malloc_trim(0);
        if is_locked {
            mlock_with(heap_start, libc::sbrk(0).addr() - heap_start.addr(), MlockFlags::ONFAULT)?;
        }
    }
    Ok(())
}

/// Other C libraries return free pages by themselves.
#[cfg(not(target_env = "gnu"))]
pub(crate) fn trim_heap(_memory_lock: &MemoryLock) -> io::Result<()> {
    Ok(())
}
