//! The system's allocator, which a command can make wipe every freed block.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering};

use zeroizing_alloc::ZeroAlloc;

/// Off by default, so that `bench` has the allocator of a default program (journal/serve.md).
static IS_WIPING: AtomicBool = AtomicBool::new(false);

/// The global allocator of the `ramvault` binary.
pub struct Allocator;

/// For a command that passes plaintext through the buffers of libraries which do not wipe them.
pub(crate) fn enable_wiping() {
    IS_WIPING.store(true, Ordering::Relaxed);
}

// SAFETY: `ZeroAlloc` takes every block from `System` and returns it there, so either can free the other's blocks.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller meets the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As above.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: As above.
        unsafe {
            match IS_WIPING.load(Ordering::Relaxed) {
                true => ZeroAlloc(System).dealloc(block, layout),
                false => System.dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: As above.
        unsafe {
            match IS_WIPING.load(Ordering::Relaxed) {
                true => ZeroAlloc(System).realloc(block, layout, new_size),
                false => System.realloc(block, layout, new_size),
            }
        }
    }
}
