//! The command's allocator, and its preparation for a signer.

use std::hint::black_box;
use std::sync::Barrier;
use std::thread;

use libmimalloc_sys::{mi_option_set, mi_option_t};
use ramvault::SECTOR_BYTES;

/// Sector bodies are freed on other threads than allocate them, which makes glibc's allocator lock,
/// trim and fault (journal/throughput.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Covers the default read cache, the open operations and the threads' buffers.
const MAX_PREFAULT_BYTES: u64 = 640 << 20;
const THREAD_COUNT: usize = 8;

/// Backs the heap that a signer of `capacity` sectors will use, and keeps it backed. In a virtual machine
/// the first touch of a huge page can stall a thread for 10 ms (journal/polling-and-affinity.md).
pub fn prefault_heap(capacity: u64) {
    // SAFETY: no other thread sets an option, and the allocator only reads this one.
    unsafe { mi_option_set(PURGE_DELAY_OPTION, -1) };
    // Sector-sized buffers, as the signer allocates them.
    let buffer_count = capacity.min(MAX_PREFAULT_BYTES / SECTOR_BYTES as u64) as usize / THREAD_COUNT;
    let barrier = Barrier::new(THREAD_COUNT);
    let touch_buffers = || {
        let buffers: Vec<_> = (0..buffer_count).map(|_| vec![1u8; SECTOR_BYTES]).collect();
        // All buffers exist at once, or a thread would reuse the memory of another.
        barrier.wait();
        drop(black_box(buffers));
    };
    thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| drop(scope.spawn(touch_buffers))));
}
