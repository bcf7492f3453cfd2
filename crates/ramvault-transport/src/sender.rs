//! The sending half of a session. It is `Send` and shares only the socket with the receiving half.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use ramvault_channel::{LENGTH_BYTES, MAX_FRAME_BYTES, Sealer};
use ramvault_codec::SecretBytes;
use ramvault_protocol::{Message, Version};
use socket2::{Domain, Socket};

use crate::TransportCounters;
use crate::backlog::Backlog;
use crate::links::SHARED_SESSION_VERSION;
use crate::record::{ChannelId, HEADER_BYTES, Header, append_record, take_record};

const MAX_PAYLOAD_BYTES: usize = LENGTH_BYTES + MAX_FRAME_BYTES - Sealer::OVERHEAD_BYTES;
/// An idle session keeps at most this much buffer capacity.
const RETAINED_BYTES: usize = 4096;
/// Records wait to share a frame and a system call until there are this many bytes of them.
const BATCH_BYTES: usize = 64 << 10;
/// A reply with this many bytes of shards is encrypted from where they are, and so is written at once.
const MIN_DIRECT_TAIL_BYTES: usize = 16 << 10;
/// Users of Nitro Enclaves report corruption above this size.
const MAX_VSOCK_WRITE_BYTES: usize = 32 << 10;

thread_local! {
    /// Where frames are sealed. Unlike a buffer for each session, it stays in the CPU's cache. It holds only
    /// ciphertext, which the host sees anyway, so it is not wiped.
    static FRAME_BUFFER: RefCell<Vec<u8>> = RefCell::default();
}

/// What a `SendHalf` has done since its counts were last taken.
#[derive(Default)]
struct WriteCounts {
    call_count: u64,
    byte_count: u64,
}

pub(crate) struct SendHalf {
    socket: Arc<Socket>,
    max_write_bytes: usize,
    /// With the session's protocol version. Without it, records wait in `backlog`.
    sealer: Option<(Sealer, u16)>,
    /// The records of the next frame.
    batch: SecretBytes,
    backlog: Backlog,
    /// Frames of which the socket has taken only `written_bytes`.
    unsent: Vec<u8>,
    written_bytes: usize,
    /// Whether `unsent` has only handshake frames that no write has tried, which the next frame may join.
    is_handshake_unsent: bool,
    /// Whether the socket took less than the last write offered.
    is_blocked: bool,
    counts: WriteCounts,
}

impl SendHalf {
    pub(crate) fn new(socket: Arc<Socket>, domain: Domain) -> Self {
        Self::with_limit(socket, if domain == Domain::VSOCK { MAX_VSOCK_WRITE_BYTES } else { usize::MAX })
    }

    fn with_limit(socket: Arc<Socket>, max_write_bytes: usize) -> Self {
        Self {
            socket,
            max_write_bytes,
            sealer: None,
            batch: SecretBytes::default(),
            backlog: Backlog::default(),
            unsent: Vec::new(),
            written_bytes: 0,
            is_handshake_unsent: false,
            is_blocked: false,
            counts: WriteCounts::default(),
        }
    }

    /// Returns this half, and leaves one without a key, which only collects records.
    pub(crate) fn lend(&mut self) -> Self {
        std::mem::replace(self, Self::with_limit(Arc::clone(&self.socket), self.max_write_bytes))
    }

    /// Undoes `lend`, and queues the records that were collected meanwhile.
    pub(crate) fn restore(&mut self, lent: Self) {
        let mut backlog = std::mem::replace(self, lent).backlog;
        while let Some(record) = backlog.pop_record() {
            let (header, body) = take_record(&mut &record[..]).expect("a queued record is complete");
            self.queue_record(header, |_| Some(body));
        }
    }

    pub(crate) fn has_same_socket(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.socket, &other.socket)
    }

    pub(crate) fn set_sealer(&mut self, sealer: Sealer, version: u16) {
        self.sealer = Some((sealer, version));
    }

    /// Returns whether `write_queued` has anything to do.
    pub(crate) fn has_output(&self) -> bool {
        !self.unsent.is_empty()
            || !self.batch.is_empty()
            || (!self.backlog.is_empty() && self.sealer.is_some())
    }

    pub(crate) fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    pub(crate) fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    pub(crate) fn add_counts(&mut self, counters: &mut TransportCounters) {
        let counts = std::mem::take(&mut self.counts);
        counters.write_call_count += counts.call_count;
        counters.sent_bytes += counts.byte_count;
    }

    pub(crate) fn queue_cleartext(&mut self, frame: &[u8]) {
        self.is_handshake_unsent |= self.unsent.is_empty();
        self.unsent.extend_from_slice(&(frame.len() as u32).to_le_bytes());
        self.unsent.extend_from_slice(frame);
    }

    /// Like `queue_record`. It also drops a message that the session's version cannot express.
    pub(crate) fn queue_message(&mut self, header: Header, message: &Message) -> bool {
        let Some((_, version)) = self.sealer else { return false };
        let is_queued = self.queue_record(header, |output| message.encode_head(version, output));
        if is_queued && !self.backlog.is_empty() {
            self.backlog.set_last_shard_version(header.sender, message.get_shard_version());
        }
        is_queued
    }

    pub(crate) fn find_oldest_shard_version(&self, channel: ChannelId) -> Option<Version> {
        self.backlog.find_oldest_shard_version(channel)
    }

    /// `write_body` appends the head of the body and returns its tail. Returns false if the record was dropped.
    pub(crate) fn queue_record<'a>(
        &mut self,
        header: Header,
        write_body: impl FnOnce(&mut SecretBytes) -> Option<&'a [u8]>,
    ) -> bool {
        let start = self.batch.len();
        let Some(tail) = append_record(&mut self.batch, header, write_body) else { return false };
        let is_shared = self.sealer.as_ref().map(|(_, version)| *version >= SHARED_SESSION_VERSION);
        if is_shared.is_none() || !self.unsent.is_empty() || !self.backlog.is_empty() {
            let is_queued = self.backlog.push_record(header, [&self.batch[start..], tail]);
            self.batch.truncate(start);
            return is_queued;
        }
        let is_direct = is_shared == Some(true) && tail.len() >= MIN_DIRECT_TAIL_BYTES;
        if !is_direct {
            self.batch.extend_from_slice(tail);
        }
        if is_direct || self.batch.len() >= BATCH_BYTES {
            // After an error the frames stay in `unsent`, so `write_queued` fails too.
            let _ = self.write_batch(start, if is_direct { tail } else { &[] });
        }
        true
    }

    /// Wipes the queued messages of the channels that `is_open` rejects. A frame that is partly written stays.
    pub(crate) fn retain_channels(&mut self, is_open: impl Fn(ChannelId) -> bool) {
        let batch = std::mem::take(&mut self.batch);
        let mut input = &batch[..];
        while let Some((header, body)) = take_record(&mut input) {
            if header.is_control() || is_open(header.sender) {
                append_record(&mut self.batch, header, |_| Some(body));
                self.batch.extend_from_slice(body);
            }
        }
        self.backlog.retain_channels(is_open);
    }

    /// Wipes the messages of `channel` that wait for a full socket.
    pub(crate) fn discard_backlog(&mut self, channel: ChannelId) {
        self.backlog.retain_channels(|other| other != channel);
    }

    /// Makes at most one system call.
    pub(crate) fn write_queued(&mut self) -> io::Result<()> {
        if self.sealer.as_ref().is_some_and(|(sealer, _)| sealer.is_exhausted()) {
            return Err(io::Error::other("the session key reached its usage limit"));
        }
        let can_join = self.is_handshake_unsent && self.sealer.is_some() && !self.backlog.is_empty();
        if !self.unsent.is_empty() && !can_join {
            let unsent = std::mem::take(&mut self.unsent);
            let result = self.write_bytes(&unsent[self.written_bytes..]);
            self.unsent = unsent;
            self.written_bytes += result?;
            if self.written_bytes == self.unsent.len() {
                self.unsent.clear();
                self.written_bytes = 0;
            }
            return Ok(());
        }
        let mut last_start = 0;
        while self.sealer.is_some()
            && self.batch.len() < BATCH_BYTES
            && let Some(record) = self.backlog.pop_record()
        {
            last_start = self.batch.len();
            self.batch.extend_from_slice(&record);
        }
        if self.batch.is_empty() { Ok(()) } else { self.write_batch(last_start, &[]) }
    }

    /// Seals `batch` and `tail`, which ends the record at `last_start`, and writes the frames behind `unsent`.
    fn write_batch(&mut self, last_start: usize, tail: &[u8]) -> io::Result<()> {
        FRAME_BUFFER.with_borrow_mut(|buffer| {
            let (sealer, version) = self.sealer.as_mut().expect("records wait in the backlog for a key");
            let mut end = self.unsent.len();
            buffer.resize(buffer.len().max(end), 0);
            buffer[..end].copy_from_slice(&self.unsent);
            self.unsent.clear();
            let mut seal_frame = |head: &[u8], tail: &[u8]| {
                let start = end;
                end += Sealer::OVERHEAD_BYTES + head.len() + tail.len();
                buffer.resize(buffer.len().max(end), 0);
                sealer.seal_parts(head, tail, &mut buffer[start..end]);
            };
            if *version < SHARED_SESSION_VERSION {
                let mut input = &self.batch[..];
                while let Some((header, body)) = take_record(&mut input) {
                    seal_frame(&[header.kind], body);
                }
            } else if self.batch.len() + tail.len() <= MAX_PAYLOAD_BYTES {
                seal_frame(&self.batch, tail);
            } else {
                seal_frame(&self.batch[..last_start], &[]);
                seal_frame(&self.batch[last_start..], tail);
            }
            self.batch.clear();
            let result = self.write_bytes(&buffer[..end]);
            self.unsent.extend_from_slice(&buffer[*result.as_ref().unwrap_or(&0)..end]);
            result.map(drop)
        })
    }

    fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.is_handshake_unsent = false;
        let bytes = &bytes[..bytes.len().min(self.max_write_bytes)];
        let sent_bytes = match self.socket.send_with_flags(bytes, libc::MSG_NOSIGNAL) {
            // A vsock socket that is still connecting reports NotConnected.
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected) => {
                0
            }
            result => result?,
        };
        self.counts.call_count += 1;
        self.counts.byte_count += sent_bytes as u64;
        self.is_blocked = sent_bytes < bytes.len();
        Ok(sent_bytes)
    }

    pub(crate) fn has_unused_buffers(&self) -> bool {
        self.batch.capacity() + self.unsent.capacity() > RETAINED_BYTES && !self.has_output()
    }

    pub(crate) fn release_unused_buffers(&mut self) {
        if self.has_unused_buffers() {
            (self.batch, self.unsent, self.backlog) = Default::default();
        }
    }
}

const _: () = assert!(HEADER_BYTES + ramvault_protocol::MAX_MESSAGE_BYTES <= MAX_PAYLOAD_BYTES);

#[cfg(test)]
mod tests {
    use std::io::Read;

    use socket2::Type;

    use super::*;

    /// A datagram socket keeps the boundaries of the writes.
    #[test]
    fn writes_at_most_32_kib_at_a_time_to_a_vsock_socket() {
        let (socket, mut peer) = Socket::pair(Domain::UNIX, Type::DGRAM, None).unwrap();
        let mut sender = SendHalf::new(socket.into(), Domain::VSOCK);
        sender.queue_cleartext(&[7; 70_000 - LENGTH_BYTES]);
        let mut write_sizes = Vec::new();
        while sender.has_output() {
            sender.write_queued().unwrap();
            assert!(!sender.is_blocked());
            write_sizes.push(peer.read(&mut [0; 70_000]).unwrap());
        }
        assert_eq!(write_sizes, [32_768, 32_768, 4_464]);
    }
}
