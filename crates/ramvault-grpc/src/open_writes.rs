//! The submitted writes by ticket, for the reads that settle them (`journal/serve.md`).

use std::collections::HashMap;

use futures_util::FutureExt;
use futures_util::future::Shared;
use ramvault::{Operation, Version};

use crate::proto::Ticket;

const MIN_SWEEP_LENGTH: usize = 256;

pub(crate) type SharedWrite = Shared<Operation<Version>>;

/// A write outlives a call that its client abandons, so a sweep removes the finished ones, and not their calls.
#[derive(Default)]
pub(crate) struct OpenWrites {
    writes: HashMap<Ticket, SharedWrite>,
    /// The length after the last sweep. The volume's limit on open operations bounds it.
    swept_length: usize,
}

impl OpenWrites {
    pub fn add_write(&mut self, ticket: Ticket, operation: Operation<Version>) -> SharedWrite {
        if self.writes.len() >= (2 * self.swept_length).max(MIN_SWEEP_LENGTH) {
            self.writes.retain(|_, write| write.now_or_never().is_none());
            self.swept_length = self.writes.len();
        }
        self.writes.entry(ticket).insert_entry(operation.shared()).get().clone()
    }

    /// Returns `None` only if no write with `ticket` is open.
    pub fn find_write(&self, ticket: Ticket) -> Option<SharedWrite> {
        self.writes.get(&ticket).cloned()
    }
}
