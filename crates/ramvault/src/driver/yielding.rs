//! Cuts a thread's long work into slices. The kernel often queues a woken thread behind a running one although other
//! CPUs are idle, and the callers' threads would then wait for a whole batch of reads (`journal/preload.md`).

use std::cell::Cell;
use std::time::{Duration, Instant};

use super::mailbox::yield_cpu;

const SLICE_DURATION: Duration = Duration::from_micros(25);
/// A longer yield means that a compute-bound process shares the CPU, and each yield would cost a whole time slice.
const MAX_YIELD_DURATION: Duration = Duration::from_millis(1);
const CONTENTION_BACKOFF: Duration = Duration::from_millis(20);

thread_local! {
    static SLICE_END: Cell<Instant> = Cell::new(Instant::now());
}

/// Call it after the thread has slept.
pub(super) fn start_slice() {
    SLICE_END.set(SLICE_END.get().max(Instant::now() + SLICE_DURATION));
}

pub(super) fn yield_if_due() {
    let start = Instant::now();
    if start >= SLICE_END.get() {
        yield_cpu();
        let end = Instant::now();
        SLICE_END
            .set(end + if end - start > MAX_YIELD_DURATION { CONTENTION_BACKOFF } else { SLICE_DURATION });
    }
}
