//! Configures the C library's allocator, and returns its free pages to the kernel without stalling a lane.
//!
//! Other C libraries return free pages by themselves, so only glibc has this module.

use std::sync::Mutex;

use rustix::mm::{Advice, madvise};

const MAX_FREE_HEAP_BYTES: i32 = 16 << 20;
/// Each growth waits for the address space's lock, which the threads that back the tables hold.
const HEAP_GROWTH_BYTES: i32 = 4 << 20;
/// A larger allocation gets its own mapping.
const MAX_HEAP_ALLOCATION_BYTES: i32 = 1 << 20;
/// The sizes in which `trim_heap` takes free memory. One page of each block stays resident.
const TRIM_BLOCK_BYTES: [usize; 3] = [512 << 10, 128 << 10, 32 << 10];
const TRIM_STACK_BYTES: usize = 64 << 10;

/// Two trims at once would each take the heap's growth for free memory.
static TRIM_LOCK: Mutex<()> = Mutex::new(());

/// Call it before any other thread starts.
pub(crate) fn configure_heap() {
    // SAFETY: `mallopt` has no preconditions.
    unsafe {
        // `trim_heap` reaches only its own thread's arena.
        libc::mallopt(libc::M_ARENA_MAX, 1);
        // By default each batch returns its pages to the kernel, and the next one faults them in again
        // (journal/member-storage.md). `trim_heap` returns them once the traffic has ended.
        libc::mallopt(libc::M_TRIM_THRESHOLD, MAX_FREE_HEAP_BYTES);
        libc::mallopt(libc::M_TOP_PAD, HEAP_GROWTH_BYTES);
        libc::mallopt(libc::M_MMAP_THRESHOLD, MAX_HEAP_ALLOCATION_BYTES);
    }
}

/// If no thread can start, the pages stay until the next call.
pub(crate) fn trim_heap_in_background() {
    let builder = std::thread::Builder::new().name("trim".to_owned()).stack_size(TRIM_STACK_BYTES);
    let _ = builder.spawn(|| TRIM_LOCK.try_lock().map(|_guard| trim_heap()).is_ok());
}

/// Allocates the free memory, discards its pages and frees it again. `malloc_trim` would hold the allocator's lock
/// for 170 ms per GB, and cannot discard locked pages (journal/shared-enclaves.md).
fn trim_heap() {
    let page_bytes = rustix::param::page_size();
    let mut blocks = Vec::new();
    // SAFETY: Each block is owned from its `malloc` to its `free`, and only whole pages inside it are discarded.
    // The global allocator is bypassed, because its wipe would make the pages resident again.
    unsafe {
        let heap_end = libc::sbrk(0).addr();
        for block_bytes in TRIM_BLOCK_BYTES {
            loop {
                let block = libc::malloc(block_bytes);
                blocks.push(block);
                if block.is_null() || block.addr() + block_bytes > heap_end {
                    break;
                }
                let offset = block.align_offset(page_bytes);
                let byte_count = (block_bytes - offset) / page_bytes * page_bytes;
                // It fails before Linux 5.18, and the pages then stay.
                let _ = madvise(block.byte_add(offset), byte_count, Advice::LinuxDontneedLocked);
            }
        }
        blocks.into_iter().for_each(|block| libc::free(block));
    }
}
