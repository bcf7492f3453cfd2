//! Decides when a client sends a packet to one relay, and what goes into it. It does no I/O.
//!
//! Each packet ends with a marker, which the relay answers. While too many are unanswered, bytes wait here,
//! where a commit can still pass them, and then share the next packet.

#[cfg(test)]
mod tests;

use std::collections::{HashMap, VecDeque};
use std::time::Instant;

use ramvault_transport::Priority;

use crate::chunk::{MAX_CHUNK_BYTES, append_header};
use crate::socket::discard_bytes;

/// Set in the id of a marker, and never in that of a stream.
pub(super) const MARKER_BIT: u32 = 1 << 31;

/// The limits of one priority.
struct Limits {
    /// It starts a packet while fewer than this many are unanswered, and otherwise joins the next one.
    window: usize,
    /// The same while it has `packet_bytes` queued, so that waiting would not make the packet larger.
    bulk_window: usize,
    /// Its share of a packet. Every packet has room for all shares, so no priority starves.
    packet_bytes: usize,
}

/// By `Priority`. Only a commit can take the last packet of the window.
/// Shares of 32 KiB halved the rate of bulk writes (`journal/relay.md`).
const LIMITS: [Limits; 3] = [
    Limits { window: 4, bulk_window: 4, packet_bytes: 256 << 10 },
    Limits { window: 1, bulk_window: 3, packet_bytes: 128 << 10 },
    Limits { window: 1, bulk_window: 3, packet_bytes: 128 << 10 },
];

struct OutgoingStream {
    bytes: VecDeque<u8>,
    /// What the next chunk opens, or 0.
    port: u16,
    /// The highest priority among `bytes`, which stay in order. The stream is in that entry of `Outbox::queues`.
    priority: Option<Priority>,
    is_closing: bool,
}

#[derive(Default)]
struct Queue {
    ids: VecDeque<u32>,
    byte_count: usize,
}

#[derive(Default)]
pub(super) struct Outbox {
    streams: HashMap<u32, OutgoingStream>,
    queues: [Queue; LIMITS.len()],
    /// When each unanswered packet was built, oldest first.
    packet_times: VecDeque<Instant>,
    next_marker: u32,
}

impl Outbox {
    pub(super) fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub(super) fn open_stream(&mut self, id: u32, port: u16) {
        let stream = OutgoingStream { bytes: VecDeque::new(), port, priority: None, is_closing: false };
        self.streams.insert(id, stream);
    }

    /// The close follows the stream's queued bytes.
    pub(super) fn close_stream(&mut self, id: u32) {
        if let Some(stream) = self.streams.get_mut(&id) {
            stream.is_closing = true;
            let priority = stream.priority.unwrap_or(Priority::Request);
            self.queue_bytes(id, &[], priority);
        }
    }

    pub(super) fn get_queued_bytes(&self, id: u32) -> usize {
        self.streams.get(&id).map_or(0, |stream| stream.bytes.len())
    }

    pub(super) fn queue_bytes(&mut self, id: u32, bytes: &[u8], priority: Priority) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        if let Some(lower) = stream.priority.take_if(|current| priority < *current) {
            self.queues[lower as usize].ids.retain(|other| *other != id);
            self.queues[lower as usize].byte_count -= stream.bytes.len();
        }
        let priority = *stream.priority.get_or_insert_with(|| {
            self.queues[priority as usize].ids.push_back(id);
            self.queues[priority as usize].byte_count += stream.bytes.len();
            priority
        });
        self.queues[priority as usize].byte_count += bytes.len();
        stream.bytes.extend(bytes);
    }

    pub(super) fn has_queued_streams(&self) -> bool {
        self.queues.iter().any(|queue| !queue.ids.is_empty())
    }

    pub(super) fn is_packet_due(&self) -> bool {
        self.queues.iter().zip(&LIMITS).any(|(queue, limits)| {
            let is_bulk = queue.byte_count >= limits.packet_bytes;
            let window = if is_bulk { limits.bulk_window } else { limits.window };
            !queue.ids.is_empty() && self.packet_times.len() < window
        })
    }

    /// Appends a packet to `output`. No member may have `marker_port`.
    pub(super) fn build_packet(&mut self, now: Instant, marker_port: u16, output: &mut Vec<u8>) {
        for (queue, limits) in self.queues.iter_mut().zip(&LIMITS) {
            let mut available_bytes = limits.packet_bytes;
            while available_bytes > 0
                && let Some(id) = queue.ids.pop_front()
            {
                let stream = self.streams.get_mut(&id).expect("a stream is removed only when it is dequeued");
                let length = stream.bytes.len().min(available_bytes).min(MAX_CHUNK_BYTES);
                if length > 0 {
                    append_header(output, id, std::mem::take(&mut stream.port), length);
                    let (first, second) = stream.bytes.as_slices();
                    output.extend_from_slice(&first[..length.min(first.len())]);
                    output.extend_from_slice(&second[..length.saturating_sub(first.len())]);
                    discard_bytes(&mut stream.bytes, length);
                    available_bytes -= length;
                    queue.byte_count -= length;
                }
                if !stream.bytes.is_empty() {
                    queue.ids.push_back(id);
                } else if stream.is_closing {
                    append_header(output, id, 0, 0);
                    self.streams.remove(&id);
                } else {
                    stream.priority = None;
                }
            }
        }
        append_header(output, self.next_marker | MARKER_BIT, marker_port, 0);
        self.next_marker = self.next_marker.wrapping_add(1);
        self.packet_times.push_back(now);
    }

    /// The answer to a marker also covers the earlier ones.
    pub(super) fn acknowledge_packet(&mut self, marker: u32) {
        let later_count = self.next_marker.wrapping_sub(marker).wrapping_sub(1) & !MARKER_BIT;
        self.packet_times.drain(..self.packet_times.len().saturating_sub(later_count as usize));
    }

    pub(super) fn get_oldest_packet_time(&self) -> Option<Instant> {
        self.packet_times.front().copied()
    }
}
