//! Tells a worker that it has commands, with a system call only if it is asleep.

use std::sync::atomic::{AtomicU8, Ordering};

use mio::Waker;

const RUNNING: u8 = 0;
const SLEEPING: u8 = 1;
const NOTIFIED: u8 = 2;

/// Has its own cache line, because a polling worker reads it continuously.
#[repr(align(128))]
pub(super) struct WorkerSignal {
    state: AtomicU8,
    waker: Waker,
}

impl WorkerSignal {
    pub fn new(waker: Waker) -> Self {
        Self { state: AtomicU8::new(NOTIFIED), waker }
    }

    pub fn notify(&self) {
        if self.state.swap(NOTIFIED, Ordering::AcqRel) == SLEEPING {
            self.waker.wake().expect("an open eventfd accepts a write");
        }
    }

    /// Returns false if the worker must not sleep, because a notification is pending.
    pub fn prepare_sleep(&self) -> bool {
        self.state.compare_exchange(RUNNING, SLEEPING, Ordering::AcqRel, Ordering::Acquire).is_ok()
    }

    pub fn finish_sleep(&self) {
        if self.state.load(Ordering::Acquire) == SLEEPING {
            // A failure means that a notification has arrived, which must stay pending.
            let _ = self.state.compare_exchange(SLEEPING, RUNNING, Ordering::AcqRel, Ordering::Acquire);
        }
    }

    pub fn take_notification(&self) -> bool {
        self.state.load(Ordering::Acquire) == NOTIFIED
            && self.state.swap(RUNNING, Ordering::AcqRel) == NOTIFIED
    }
}
