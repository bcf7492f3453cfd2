//! Keeps a hung enclave from joining, so that a proof that it is no member stays true until the kill.

use std::time::Instant;

use ramvault_enclave::control::{MAX_BATCH_REQUESTS, Request};
use rustix::io::ioctl_fionread;

use super::{Enclave, RequestKind, State};

impl Enclave {
    /// Returns true if the enclave has answered nothing since `start_time`, and will exit if it resumes.
    pub(in crate::supervisor) fn abort_if_silent(&self, start_time: Instant) -> bool {
        // The lock keeps the monitor thread from reading, and other threads from sending a newer `GetStatus`.
        let mut state = self.state.lock();
        self.is_silent_since(&state, start_time)
            && state.pending_requests.len() < MAX_BATCH_REQUESTS
            && self.send_request(&mut state, RequestKind::Other, &Request::Abort, &[])
            // Only a check after the write shows that `Abort` is queued behind the `GetStatus`.
            && self.is_silent_since(&state, start_time)
    }

    fn is_silent_since(&self, state: &State, start_time: Instant) -> bool {
        state.pending_requests.contains(&RequestKind::Status)
            && state.last_read_time < Some(start_time)
            && ioctl_fionread(&self.socket) == Ok(0)
    }
}
