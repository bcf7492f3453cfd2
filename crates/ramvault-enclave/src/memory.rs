//! Maps the table, and keeps the process's memory out of core dumps and swap.

use std::io;

use memmap2::{Advice, MmapMut};
use ramvault_memory::{get_lock_limit_bytes, lock_all_pages};
use rustix::mm::madvise;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::available_memory::read_available_bytes;
use crate::control::{MemoryLock, RequestError};

/// The largest table: 32 GiB, about 76 million cells of the standard geometry.
pub const MAX_TABLE_BYTES: u64 = 32 << 30;
/// What the lock limit must allow beyond the table and the spares, for send queues and other buffers.
const HEAP_ALLOWANCE_BYTES: u64 = 256 << 20;

#[cfg(target_env = "gnu")]
const MAX_FREE_HEAP_BYTES: i32 = 16 << 20;
/// A larger allocation gets its own mapping.
#[cfg(target_env = "gnu")]
const MAX_HEAP_ALLOCATION_BYTES: i32 = 1 << 20;

const MAX_POPULATE_THREADS: usize = 3;
const MIN_BYTES_PER_POPULATE_THREAD: usize = 256 << 20;
/// One huge page, because the call holds the address space's lock and the heap may wait for that.
const POPULATE_STEP_BYTES: usize = 2 << 20;

/// Covers the default cache array's table of 40.5 MiB, and takes about 30 ms.
const MAX_SYNCHRONOUS_POPULATE_BYTES: usize = 48 << 20;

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
        // `trim_heap` computes the heap's range from the size of all arenas, so threads must not add any.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // By default each batch returns its pages to the kernel, and the next one faults them in again
        // (journal/member-storage.md). `trim_heap` returns them once the traffic has ended.
        libc::mallopt(libc::M_TRIM_THRESHOLD, MAX_FREE_HEAP_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAX_HEAP_ALLOCATION_BYTES);
    }
}

/// Maps zeroed memory in constant time. The kernel backs each page when it is first written.
/// The machine must also have `counter_bytes` for the counters of the cells.
pub(crate) fn map_table(
    table_bytes: u64,
    counter_bytes: u64,
    budget_bytes: Option<u64>,
) -> Result<MmapMut, RequestError> {
    let budget_bytes = budget_bytes.unwrap_or(MAX_TABLE_BYTES).min(MAX_TABLE_BYTES);
    if table_bytes > budget_bytes {
        return Err(RequestError::TableExceedsBudget { table_bytes, budget_bytes });
    }
    if let Some(available_bytes) =
        read_available_bytes().filter(|available_bytes| *available_bytes < table_bytes + counter_bytes)
    {
        return Err(RequestError::TableExceedsMemory {
            table_bytes: table_bytes + counter_bytes,
            available_bytes,
        });
    }
    let table = MmapMut::map_anon(table_bytes as usize)
        .and_then(|table| table.advise(Advice::DontDump).map(|()| table));
    let table = table.map_err(|error| RequestError::SystemCall {
        operation: format!("map a table of {table_bytes} bytes"),
        cause: error.to_string(),
    })?;
    // The host disables huge pages for itself, and this process inherits that.
    let result = rustix::thread::disable_transparent_huge_pages(false).map_err(std::io::Error::from);
    if let Err(error) = result.and_then(|()| table.advise(Advice::HugePage)) {
        tracing::info!(%error, "the table uses small pages");
    }
    Ok(table)
}

/// The address range of a table, for [`TableRange::populate_in_background`].
#[derive(Clone, Copy)]
pub(crate) struct TableRange {
    address: usize,
    byte_count: usize,
}

impl TableRange {
    pub(crate) fn new(table: &MmapMut) -> Self {
        Self { address: table.as_ptr().expose_provenance(), byte_count: table.len() }
    }

    /// Has the kernel back a small table now, so that no commit waits for a page fault.
    pub(crate) fn populate_if_small(self) {
        if self.byte_count <= MAX_SYNCHRONOUS_POPULATE_BYTES {
            let address = std::ptr::with_exposed_provenance_mut(self.address);
            // SAFETY: populating changes no contents, and fails if the range is no longer mapped.
            let _ = unsafe { madvise(address, self.byte_count, rustix::mm::Advice::LinuxPopulateWrite) };
        }
    }

    /// Has the kernel back the table in ascending order, ahead of a refill. Page faults otherwise take
    /// half of the joiner's only thread (journal/refill.md).
    pub(crate) fn populate_in_background(self) {
        let thread_count = (self.byte_count / MIN_BYTES_PER_POPULATE_THREAD).min(MAX_POPULATE_THREADS);
        for thread_index in 0..thread_count {
            let offsets =
                (0..self.byte_count).step_by(POPULATE_STEP_BYTES).skip(thread_index).step_by(thread_count);
            // After any failure, the remaining pages are backed when they are first written.
            let _ = std::thread::Builder::new().spawn(move || -> io::Result<()> {
                for offset in offsets {
                    let address = std::ptr::with_exposed_provenance_mut(self.address + offset);
                    let byte_count = POPULATE_STEP_BYTES.min(self.byte_count - offset);
                    // SAFETY: populating changes no contents, and fails if the range is no longer mapped.
                    unsafe { madvise(address, byte_count, rustix::mm::Advice::LinuxPopulateWrite)? };
                }
                Ok(())
            });
        }
    }
}

/// Locks the whole process, if the limit allows the heap to grow by `spare_bytes` and `HEAP_ALLOWANCE_BYTES`.
pub(crate) fn lock_memory(table_bytes: u64, spare_bytes: u64) -> MemoryLock {
    let heap_bytes = spare_bytes.saturating_add(HEAP_ALLOWANCE_BYTES);
    match lock_all_pages(heap_bytes) {
        Ok(()) => MemoryLock::Locked,
        Err(error) => MemoryLock::Unlocked {
            required_bytes: table_bytes.saturating_add(heap_bytes),
            limit_bytes: get_lock_limit_bytes(),
            cause: error.to_string(),
        },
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
        let heap_bytes = libc::mallinfo2().arena;
        let heap_start = libc::sbrk(0).wrapping_byte_sub(heap_bytes);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_table_above_its_budget() {
        let expected = RequestError::TableExceedsBudget { table_bytes: 4097, budget_bytes: 4096 };
        assert_eq!(map_table(4097, 0, Some(4096)).err(), Some(expected));
        let expected =
            RequestError::TableExceedsBudget { table_bytes: 33 << 30, budget_bytes: MAX_TABLE_BYTES };
        assert_eq!(map_table(33 << 30, 0, Some(u64::MAX)).err(), Some(expected));
        assert_eq!(map_table(4096, 0, Some(4096)).unwrap()[..], [0; 4096]);
    }
}
