//! The records that wait while a session's socket is full. They are plaintext, so that a channel's can be wiped
//! and another's can pass them.

use std::collections::VecDeque;

use ramvault_codec::SecretBytes;
use ramvault_protocol::Version;

use crate::record::{ChannelId, Header};

/// A channel's records are dropped while this much of them waits. It holds 16 messages of the largest size.
const MAX_CHANNEL_BYTES: usize = 4 << 20;
/// While this much waits in all, a channel may queue only `RESERVED_CHANNEL_BYTES`.
const MAX_SESSION_BYTES: usize = 16 << 20;
const RESERVED_CHANNEL_BYTES: usize = 256 << 10;
/// What a record costs beyond its bytes.
const ALLOCATION_BYTES: usize = 48;
/// What each channel may send per turn.
const QUANTUM_BYTES: usize = 16 << 10;

struct Queue {
    /// `ChannelId::NONE` for the control records.
    channel: ChannelId,
    /// Each with its [`Message::get_shard_version`](ramvault_protocol::Message::get_shard_version).
    records: VecDeque<(SecretBytes, Option<Version>)>,
    charged_bytes: usize,
    credit_bytes: usize,
}

/// Serves the control records first, and then the channels by deficit round robin.
#[derive(Default)]
pub(crate) struct Backlog {
    /// None is empty.
    queues: VecDeque<Queue>,
    charged_bytes: usize,
}

impl Backlog {
    pub(crate) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Queues the record that `parts` make up. Returns false if its queue is full.
    pub(crate) fn push_record(&mut self, header: Header, parts: [&[u8]; 2]) -> bool {
        let channel = if header.is_control() { ChannelId::NONE } else { header.sender };
        let index = self.queues.iter().position(|queue| queue.channel == channel).unwrap_or_else(|| {
            let index = if header.is_control() { 0 } else { self.queues.len() };
            self.queues.insert(
                index,
                Queue { channel, records: VecDeque::new(), charged_bytes: 0, credit_bytes: 0 },
            );
            index
        });
        let is_limited = header.is_control() || self.charged_bytes >= MAX_SESSION_BYTES;
        let queue = &mut self.queues[index];
        if queue.charged_bytes >= if is_limited { RESERVED_CHANNEL_BYTES } else { MAX_CHANNEL_BYTES } {
            return false;
        }
        let mut record = SecretBytes::with_capacity(parts[0].len() + parts[1].len());
        parts.iter().for_each(|part| record.extend_from_slice(part));
        queue.charged_bytes += record.len() + ALLOCATION_BYTES;
        self.charged_bytes += record.len() + ALLOCATION_BYTES;
        queue.records.push_back((record, None));
        true
    }

    /// Has no effect unless `channel` has a record.
    pub(crate) fn set_last_shard_version(&mut self, channel: ChannelId, version: Option<Version>) {
        let queue = self.queues.iter_mut().find(|queue| queue.channel == channel);
        if let Some((_, last_version)) = queue.and_then(|queue| queue.records.back_mut()) {
            *last_version = version;
        }
    }

    pub(crate) fn find_oldest_shard_version(&self, channel: ChannelId) -> Option<Version> {
        let queue = self.queues.iter().find(|queue| queue.channel == channel)?;
        queue.records.iter().find_map(|&(_, version)| version)
    }

    pub(crate) fn pop_record(&mut self) -> Option<SecretBytes> {
        loop {
            let queue = self.queues.front_mut()?;
            let record_bytes = queue.records[0].0.len();
            if queue.channel != ChannelId::NONE && queue.credit_bytes < record_bytes {
                queue.credit_bytes += QUANTUM_BYTES;
                self.queues.rotate_left(1);
                continue;
            }
            queue.credit_bytes = queue.credit_bytes.saturating_sub(record_bytes);
            queue.charged_bytes -= record_bytes + ALLOCATION_BYTES;
            self.charged_bytes -= record_bytes + ALLOCATION_BYTES;
            let record = queue.records.pop_front().map(|(record, _)| record);
            if queue.records.is_empty() {
                self.queues.pop_front();
            }
            return record;
        }
    }

    /// Wipes the messages of the channels that `is_open` rejects.
    pub(crate) fn retain_channels(&mut self, is_open: impl Fn(ChannelId) -> bool) {
        self.queues.retain(|queue| queue.channel == ChannelId::NONE || is_open(queue.channel));
        self.charged_bytes = self.queues.iter().map(|queue| queue.charged_bytes).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::kind;

    fn push_message(backlog: &mut Backlog, channel_index: u8, byte_count: usize) -> bool {
        let sender = ChannelId::new(1, channel_index.into());
        backlog.push_record(
            Header { kind: kind::MESSAGE, receiver: sender, sender },
            [&vec![channel_index; byte_count], &[]],
        )
    }

    #[test]
    fn channels_with_large_and_small_messages_get_equal_bytes_after_the_control_records() {
        let mut backlog = Backlog::default();
        while push_message(&mut backlog, 0, 200_000) {}
        while push_message(&mut backlog, 1, 1_000) {}
        backlog.push_record(Header::for_session(kind::PING), [&[2], &[]]);
        assert_eq!(*backlog.pop_record().unwrap(), [2]);
        let mut served_bytes = [0_usize; 2];
        while served_bytes[0] < 3 << 20 {
            let record = backlog.pop_record().unwrap();
            served_bytes[usize::from(record[0])] += record.len();
            assert!(served_bytes[0].abs_diff(served_bytes[1]) <= 200_000 + QUANTUM_BYTES, "{served_bytes:?}");
        }
    }

    #[test]
    fn a_full_session_leaves_each_channel_its_reserved_bytes() {
        let mut backlog = Backlog::default();
        for channel_index in 0..64 {
            let message_count =
                (0..).take_while(|_| push_message(&mut backlog, channel_index, 64 << 10)).count();
            assert_eq!(message_count, if channel_index < 4 { 64 } else { 4 });
        }
        backlog.retain_channels(|channel| channel.get_index() == 63);
        assert!(push_message(&mut backlog, 63, 1));
    }
}
