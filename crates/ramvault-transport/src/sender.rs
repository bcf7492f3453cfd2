//! The sending half of a connection. It is `Send` and shares only the socket with the receiving half.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::sync::Arc;

use ramvault_channel::{LENGTH_BYTES, MAX_FRAME_BYTES, Sealer};
use ramvault_codec::SecretBytes;
use ramvault_protocol::{Message, PROTOCOL_VERSION};
use socket2::Socket;

use crate::connection::CONTENT_MESSAGE;

/// Messages are dropped while this much waits for the socket. It holds 16 messages of the largest size.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// An idle connection keeps at most this much buffer capacity.
const RETAINED_BYTES: usize = 4096;
/// The most that one call writes, which bounds how long a link with a backlog delays the others.
pub(crate) const MAX_WRITE_BYTES: usize = 128 << 10;
/// A frame this large goes to the socket at once. Smaller ones wait to share a system call.
const MIN_DIRECT_FRAME_BYTES: usize = 16 << 10;

#[derive(Default)]
struct SealBuffers {
    head: SecretBytes,
    /// Holds only ciphertext, which the host sees anyway, so it is not wiped between frames.
    frame: Vec<u8>,
}

thread_local! {
    /// Where frames are sealed. Unlike a buffer for each link, they stay in the CPU's cache.
    static SEAL_BUFFERS: RefCell<SealBuffers> = RefCell::default();
}

/// Frames are encrypted before they are queued, so both buffers hold only ciphertext.
pub(crate) struct SendHalf {
    carrier: Arc<Socket>,
    sealer: Option<Sealer>,
    /// The session's protocol version.
    version: u16,
    /// Frames that the socket has taken up to `written_bytes`. A second buffer avoids moving them.
    draining: SecretBytes,
    written_bytes: usize,
    filling: SecretBytes,
}

impl SendHalf {
    pub(crate) fn new(carrier: Arc<Socket>) -> Self {
        Self {
            carrier,
            sealer: None,
            version: PROTOCOL_VERSION,
            draining: SecretBytes::default(),
            written_bytes: 0,
            filling: SecretBytes::default(),
        }
    }

    /// Returns this half, and leaves one without a key, which drops every sealed frame.
    pub(crate) fn replace_with_placeholder(&mut self) -> Self {
        std::mem::replace(self, Self::new(Arc::clone(&self.carrier)))
    }

    pub(crate) fn has_same_socket(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.carrier, &other.carrier)
    }

    pub(crate) fn set_sealer(&mut self, sealer: Sealer, version: u16) {
        (self.sealer, self.version) = (Some(sealer), version);
    }

    pub(crate) fn get_queued_bytes(&self) -> usize {
        self.draining.len() - self.written_bytes + self.filling.len()
    }

    /// Returns whether `write_queued` has anything to do.
    pub(crate) fn has_output(&self) -> bool {
        self.get_queued_bytes() > 0
    }

    pub(crate) fn is_full(&self) -> bool {
        MAX_QUEUED_BYTES <= self.get_queued_bytes()
    }

    pub(crate) fn queue_cleartext(&mut self, frame: &[u8]) {
        if !self.is_full() {
            self.filling.extend_from_slice(&[&(frame.len() as u32).to_le_bytes(), frame].concat());
        }
    }

    /// Drops a message that the session's version cannot express. Returns what `queue_sealed` does.
    pub(crate) fn queue_message(&mut self, message: &Message) -> Option<usize> {
        let version = self.version;
        self.queue_sealed(|output| {
            output.extend_from_slice(&[CONTENT_MESSAGE]);
            message.encode_head(version, output)
        })
    }

    /// `write_payload` appends the head of the payload and returns its tail. Returns the number of bytes that
    /// the socket has taken already, or `None` if the frame was dropped.
    pub(crate) fn queue_sealed<'a>(
        &mut self,
        write_payload: impl FnOnce(&mut SecretBytes) -> Option<&'a [u8]>,
    ) -> Option<usize> {
        let (is_full, is_empty) = (self.is_full(), self.get_queued_bytes() == 0);
        SEAL_BUFFERS.with_borrow_mut(|SealBuffers { head, frame }| {
            let sealer = self.sealer.as_mut().filter(|_| !is_full)?;
            let Some(tail) = write_payload(head) else {
                head.clear();
                return None;
            };
            let frame_bytes = Sealer::OVERHEAD_BYTES + head.len() + tail.len();
            // The receiver would close the connection on an oversized frame.
            if frame_bytes > LENGTH_BYTES + MAX_FRAME_BYTES {
                head.clear();
                return None;
            }
            frame.resize(frame.len().max(frame_bytes), 0);
            let frame = &mut frame[..frame_bytes];
            sealer.seal_parts(head, tail, frame);
            head.clear();
            let is_direct = is_empty && frame.len() >= MIN_DIRECT_FRAME_BYTES && !sealer.is_exhausted();
            // After an error the frame is queued, so `write_queued` fails too.
            let socket = Some(&self.carrier).filter(|_| is_direct);
            let result = socket.map(|socket| socket.send_with_flags(frame, libc::MSG_NOSIGNAL));
            let sent_bytes = result.and_then(Result::ok).unwrap_or(0);
            self.filling.extend_from_slice(&frame[sent_bytes..]);
            Some(sent_bytes)
        })
    }

    /// Makes at most one system call, and returns the number of bytes that the socket took.
    pub(crate) fn write_queued(&mut self) -> io::Result<usize> {
        if self.sealer.as_ref().is_some_and(Sealer::is_exhausted) {
            return Err(io::Error::other("the session key reached its usage limit"));
        }
        if self.get_queued_bytes() == 0 {
            return Ok(0);
        }
        let socket = &self.carrier;
        let draining = &self.draining[self.written_bytes..];
        let draining = &draining[..draining.len().min(MAX_WRITE_BYTES)];
        let filling = &self.filling[..self.filling.len().min(MAX_WRITE_BYTES - draining.len())];
        let result = if draining.is_empty() {
            socket.send_with_flags(filling, libc::MSG_NOSIGNAL)
        } else {
            socket.send_vectored_with_flags(
                &[IoSlice::new(draining), IoSlice::new(filling)],
                libc::MSG_NOSIGNAL,
            )
        };
        let sent_bytes = match result {
            Ok(sent_bytes) => sent_bytes,
            // A vsock socket that is still connecting reports NotConnected.
            Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::NotConnected) => {
                0
            }
            Err(error) => return Err(error),
        };
        self.written_bytes += sent_bytes;
        if self.written_bytes >= self.draining.len() {
            self.written_bytes -= self.draining.len();
            self.draining.clear();
            if self.written_bytes == self.filling.len() {
                self.written_bytes = 0;
                self.filling.clear();
            } else {
                std::mem::swap(&mut self.draining, &mut self.filling);
            }
        }
        Ok(sent_bytes)
    }

    pub(crate) fn has_unused_buffers(&self) -> bool {
        self.get_queued_bytes() == 0 && self.draining.capacity() + self.filling.capacity() > RETAINED_BYTES
    }

    pub(crate) fn release_unused_buffers(&mut self) {
        if self.has_unused_buffers() {
            (self.draining, self.filling) = Default::default();
        }
    }
}
