//! Runs the work of refill, repair and scrub in short steps, one per timeout (`journal/background-steps.md`).
//!
//! An enclave answers its clients before it handles timeouts, so none of this work delays a commit or a read by more
//! than one step.

use super::refill::MAX_BATCH_RANGES;
use crate::member::Member;
use crate::message::Body;
use crate::{Cap, Identity};

/// A peer's loss probe is an empty `Fetch`. It waits too, because its answer must follow the earlier ones.
fn reads_cells(body: &Body) -> bool {
    matches!(body, Body::Fetch(_) | Body::FetchSuspect(_) | Body::FetchLabels(_) | Body::Refill { .. })
}

impl Member {
    /// Handles a message of this segment from an enclave, or queues it. Only a voter has cells to read for it.
    pub(in crate::member) fn admit_enclave_message(&mut self, from: Identity, body: Body) {
        if !(self.is_voter() && reads_cells(&body)) {
            return self.handle_enclave_message(from, body);
        }
        if Cap::QueuedRequests
            .mark_if(self.recovery.queued_requests.len() >= self.config.limits.queued_requests)
        {
            self.handle_queued_request();
        }
        self.recovery.queued_requests.push_back((from, body));
    }

    fn handle_queued_request(&mut self) {
        if let Some((from, body)) = self.recovery.queued_requests.pop_front() {
            self.handle_enclave_message(from, body);
        }
    }

    pub(super) fn has_background_work(&self) -> bool {
        !self.recovery.queued_requests.is_empty()
            || self.find_decoding_gather().is_some()
            || self.recovery.scrub.has_unchecked_range()
    }

    /// A decode goes first, because it frees the replies of its gather, and only a request can start another.
    pub(super) fn run_background_step(&mut self) {
        if let Some(task_index) = self.find_decoding_gather() {
            self.continue_decode(task_index);
        } else if !self.recovery.queued_requests.is_empty() {
            // The gathers of a joiner's batch start in one step, so that their requests share a frame.
            let is_refill = |(_, body): &&(Identity, Body)| matches!(body, Body::Refill { .. });
            let batch_length =
                self.recovery.queued_requests.iter().take(MAX_BATCH_RANGES).take_while(is_refill).count();
            (0..batch_length.max(1)).for_each(|_| self.handle_queued_request());
        } else if self.recovery.scrub.has_unchecked_range() {
            self.check_local_tags();
        }
    }
}
