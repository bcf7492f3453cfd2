//! Keeps a member from joining ahead of a queued `Abort`, as it otherwise could when a paused enclave resumes.

use std::sync::atomic::{AtomicBool, Ordering};

use mio::Registry;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A member that no record lists sends nothing while the host has an unanswered request.
pub(crate) struct JoinGate {
    /// That of the control connections. It is readable until the control thread takes their events.
    registry: Registry,
    /// Set before the control thread takes events, and cleared after their batch of requests.
    is_serving: AtomicBool,
}

impl JoinGate {
    pub(crate) fn new(registry: Registry) -> Self {
        Self { registry, is_serving: AtomicBool::new(false) }
    }

    pub(crate) fn set_serving(&self, is_serving: bool) {
        self.is_serving.store(is_serving, Ordering::SeqCst);
    }

    /// A request passes from the first state to the second, so this order of the checks misses none.
    pub(crate) fn is_open(&self) -> bool {
        poll(&mut [PollFd::new(&self.registry, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
            && !self.is_serving.load(Ordering::SeqCst)
    }
}
