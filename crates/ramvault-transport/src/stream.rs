//! Lets a client reach members over in-process byte streams instead of sockets. `ramvault-relay` supplies them.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Wake, Waker};

use rustix::event::{EventfdFlags, eventfd};

use crate::Address;

/// Which of the streams that share a connection sends first, in descending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Writes that a caller awaits.
    Commit,
    /// Reads, handshakes and probes.
    Request,
    /// Writes that no caller awaits.
    Background,
}

/// An ordered, reliable byte stream to one member. No method blocks, and dropping it closes it.
pub trait Stream: Send + Sync {
    /// The caller bounds the queue with [`get_queued_bytes`](Self::get_queued_bytes).
    fn queue_bytes(&self, bytes: &[u8], priority: Priority);
    fn get_queued_bytes(&self) -> usize;
    /// Sends the queued bytes now or later, with no further call.
    fn flush(&self);
    /// Behaves like the same call on a nonblocking socket.
    fn read_vectored(&self, buffers: &mut [IoSliceMut<'_>]) -> io::Result<usize>;
}

/// Opens streams for the endpoints of one client.
pub trait StreamDialer: Send + Sync {
    /// Returns whether a stream is currently the better way to `address`.
    fn prefers_stream(&self, address: &Address) -> bool;
    /// Returns `None` if the caller should use a socket. The stream wakes `waker` when it has new input or closes.
    fn open_stream(&self, address: &Address, waker: Waker) -> Option<Arc<dyn Stream>>;
    /// Wakes `waker` whenever a result of [`prefers_stream`](Self::prefers_stream) changes.
    fn subscribe(&self, waker: Waker);
}

/// Wakes the thread that polls an endpoint, from any thread.
struct EndpointWaker {
    signal: Arc<StreamSignal>,
    index: usize,
}

impl Wake for EndpointWaker {
    /// Makes a system call only if the endpoint has handled all earlier calls.
    fn wake(self: Arc<Self>) {
        let mut indexes = self.signal.indexes.lock().unwrap_or_else(PoisonError::into_inner);
        let is_first = indexes.is_empty();
        if !indexes.contains(&self.index) {
            indexes.push(self.index);
        }
        drop(indexes);
        if is_first {
            // Each write is an edge, so nobody reads the counter, and 2^64 writes would be needed for an error.
            let _ = rustix::io::write(&self.signal.eventfd, &1u64.to_ne_bytes());
        }
    }
}

/// Collects the wakeups of one endpoint.
pub(crate) struct StreamSignal {
    eventfd: OwnedFd,
    indexes: Mutex<Vec<usize>>,
}

impl StreamSignal {
    pub(crate) fn new() -> io::Result<Self> {
        let eventfd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { eventfd, indexes: Mutex::default() })
    }

    /// Returns a waker that makes `take_indexes` return `index`.
    pub(crate) fn create_waker(self: &Arc<Self>, index: usize) -> Waker {
        Arc::new(EndpointWaker { signal: Arc::clone(self), index }).into()
    }

    pub(crate) fn take_indexes(&self) -> Vec<usize> {
        std::mem::take(&mut self.indexes.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl AsRawFd for StreamSignal {
    fn as_raw_fd(&self) -> RawFd {
        self.eventfd.as_raw_fd()
    }
}
