//! Finds the unconditional writes that may have outlived their callers (`journal/write-order-over-grpc.md`).
//!
//! A write can start after its caller has given up and has sent the next one, which then has the newer ticket.

use std::num::NonZeroU64;

use crate::proto::Ticket;

/// Sectors beyond this share entries, which can only cause a needless refusal. An entry has 16 bytes.
pub(crate) const MAX_ENTRY_COUNT: u64 = 1 << 22;

/// Identifies an `Execute` stream, whose calls start in their order. `None` is a unary call.
pub(crate) type StreamId = Option<NonZeroU64>;

#[derive(Default)]
pub(crate) struct WriteOrder {
    /// By sector: the highest ticket number of a submitted write, and that write's stream. Empty until the first write.
    entries: Vec<(u64, StreamId)>,
}

impl WriteOrder {
    /// Whether a write of `sector` has started that its caller may have sent after the one with `ticket`.
    pub fn has_later_write(&self, sector: u64, ticket: Ticket, stream: StreamId) -> bool {
        sector.checked_rem(self.entries.len() as u64).is_some_and(|index| {
            let (number, its_stream) = self.entries[index as usize];
            ticket.number < number && (stream.is_none() || stream != its_stream)
        })
    }

    pub fn record_write(&mut self, sector: u64, capacity: u64, ticket: Ticket, stream: StreamId) {
        let entry_count = capacity.clamp(1, MAX_ENTRY_COUNT);
        if self.entries.is_empty() {
            self.entries = vec![(0, None); entry_count as usize];
        }
        let entry = &mut self.entries[(sector % entry_count) as usize];
        *entry = (*entry).max((ticket.number, stream));
    }
}
