//! Makes a volume pay for the blocks that it has freed (`journal/tail-on-one-machine.md`).
//!
//! glibc merges an arena's small free blocks at its next large allocation. After a whole volume is freed, that stalls
//! each thread of the next volume and of its callers for tens of milliseconds.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use crate::body_pool::flush_surplus;

/// Merging the blocks of fewer bodies takes about a millisecond.
const MIN_FREED_BODY_COUNT: usize = 16_384;

static VOLUME_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Drop it after the volume's bodies. The last one of the process releases their slots and merges the heap's free
/// blocks. That locks each arena in turn, which would stall another volume's calls.
pub(crate) struct HeapGuard(());

impl HeapGuard {
    pub fn new() -> Self {
        VOLUME_COUNT.fetch_add(1, SeqCst);
        Self(())
    }
}

impl Drop for HeapGuard {
    fn drop(&mut self) {
        if VOLUME_COUNT.fetch_sub(1, SeqCst) == 1 && flush_surplus() >= MIN_FREED_BODY_COUNT {
            // SAFETY: `malloc_trim` has no preconditions.
            #[cfg(target_env = "gnu")]
            #[allow(unsafe_code)]
            unsafe {
                libc::malloc_trim(0)
            };
        }
    }
}
