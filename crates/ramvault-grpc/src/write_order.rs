//! Keeps a late unconditional write from replacing a later one (`journal/write-order-over-grpc.md`).
//!
//! A write can start after its caller has given up and has sent the next one. Only the tickets show their order.

use crate::proto::Ticket;

/// Sectors beyond this share entries, which can only cause a needless refusal. An entry has 16 bytes.
const MAX_ENTRY_COUNT: u64 = 1 << 22;

/// Identifies an `Execute` stream, whose calls start in their order. `None` is a unary call.
pub(crate) type StreamId = Option<std::num::NonZeroU64>;

#[derive(Default)]
pub(crate) struct WriteOrder {
    /// By sector: the highest ticket number of a submitted write, and that write's stream. Empty until the first write.
    entries: Vec<(u64, StreamId)>,
}

impl WriteOrder {
    fn get_entry(&mut self, sector: u64, capacity: u64) -> &mut (u64, StreamId) {
        let entry_count = capacity.clamp(1, MAX_ENTRY_COUNT);
        if self.entries.is_empty() {
            self.entries = vec![(0, None); entry_count as usize];
        }
        &mut self.entries[(sector % entry_count) as usize]
    }

    /// Whether `sector` has had a write that its caller may have sent after the one with `ticket`.
    pub fn is_overtaken(&mut self, sector: u64, capacity: u64, ticket: Ticket, stream: StreamId) -> bool {
        let (highest_number, its_stream) = *self.get_entry(sector, capacity);
        ticket.number < highest_number && (stream.is_none() || stream != its_stream)
    }

    pub fn record_write(&mut self, sector: u64, capacity: u64, ticket: Ticket, stream: StreamId) {
        let entry = self.get_entry(sector, capacity);
        *entry = (*entry).max((ticket.number, stream));
    }
}
