//! An endpoint's handle to one stream.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut, Read};
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use ramvault_transport::{Priority, Stream};

use super::link::Link;
use crate::socket::discard_bytes;

/// A stream closes if its endpoint leaves more than this unread.
pub(super) const MAX_INPUT_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Input {
    bytes: VecDeque<u8>,
    is_closed: bool,
}

/// Has its own lock, so that a read does not wait for the threads that queue bytes.
pub(super) struct Inbox {
    input: Mutex<Input>,
    pub(super) waker: Waker,
}

impl Inbox {
    pub(super) fn new(waker: Waker) -> Self {
        Self { input: Mutex::default(), waker }
    }

    pub(super) fn append_bytes(&self, bytes: &[u8]) {
        let mut input = self.input.lock();
        input.is_closed |= input.bytes.len() + bytes.len() > MAX_INPUT_BYTES;
        if !input.is_closed {
            input.bytes.extend(bytes);
        }
    }

    pub(super) fn close(&self) {
        self.input.lock().is_closed = true;
        self.waker.wake_by_ref();
    }
}

pub(super) struct RelayStream {
    pub(super) link: Arc<Link>,
    pub(super) id: u32,
    pub(super) inbox: Arc<Inbox>,
}

impl Stream for RelayStream {
    fn queue_bytes(&self, bytes: &[u8], priority: Priority) {
        self.link.state.lock().outbox.queue_bytes(self.id, bytes, priority);
    }

    fn get_queued_bytes(&self) -> usize {
        self.link.state.lock().outbox.get_queued_bytes(self.id)
    }

    fn flush(&self) {
        self.link.send_due_packets(self.link.state.lock());
    }

    fn read_vectored(&self, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize> {
        let mut input = self.inbox.input.lock();
        if input.bytes.is_empty() && !input.is_closed {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let count = (&*input.bytes.make_contiguous()).read_vectored(buffers)?;
        discard_bytes(&mut input.bytes, count);
        if input.is_closed && count > 0 {
            // The endpoint takes a short read for an empty stream, and has yet to see the close.
            self.inbox.waker.wake_by_ref();
        }
        Ok(count)
    }
}

impl Drop for RelayStream {
    fn drop(&mut self) {
        let mut state = self.link.state.lock();
        state.inboxes.remove(&self.id);
        state.outbox.close_stream(self.id);
        self.link.send_due_packets(state);
    }
}
