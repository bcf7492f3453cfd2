//! Nonblocking TCP sockets, for both ends.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::Socket;

/// A buffer that was larger is freed when it becomes empty.
const RETAINED_BYTES: usize = 64 << 10;

/// Removes `count` bytes from the front of `queue`.
pub(crate) fn discard_bytes(queue: &mut VecDeque<u8>, count: usize) {
    queue.drain(..count);
    if queue.is_empty() && queue.capacity() > RETAINED_BYTES {
        *queue = VecDeque::new();
    }
}

/// A registered socket that keeps what the kernel does not take. A clone shares the socket, so that one thread
/// can receive while another sends.
#[derive(Clone)]
pub(crate) struct BufferedSocket {
    socket: Arc<Socket>,
    backlog: VecDeque<u8>,
    /// Whether `receive_bytes` may return something without a further event.
    pub(crate) is_readable: bool,
    /// No further event will come, so a short read does not end the reading.
    pub(crate) is_closing: bool,
}

impl BufferedSocket {
    pub(crate) fn register(socket: Socket, registry: &Registry, token: Token) -> io::Result<Self> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, interest)?;
        Ok(Self { socket: socket.into(), backlog: VecDeque::new(), is_readable: false, is_closing: false })
    }

    /// Starts to connect. The first read or write reports a later failure.
    pub(crate) fn connect(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        Self::register(ramvault_transport::connect_socket(&address.into())?, registry, token)
    }

    /// Makes every end but [`Self::close_gracefully`] a reset, including the exit of this process.
    pub(crate) fn enable_reset_on_close(&self) -> io::Result<()> {
        self.socket.set_linger(Some(Duration::ZERO))
    }

    pub(crate) fn close_gracefully(self) {
        self.socket.set_linger(None).ok();
        // With unread input, closing alone would send only a reset.
        self.socket.shutdown(Shutdown::Write).ok();
    }

    pub(crate) fn get_backlog_bytes(&self) -> usize {
        self.backlog.len()
    }

    pub(crate) fn record_readiness(&mut self, event: &Event) {
        self.is_closing |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_closing;
    }

    /// Makes one system call. The end of the stream is an `UnexpectedEof` error.
    pub(crate) fn receive_bytes<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<&'a [u8]> {
        let count = match (&*self.socket).read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        self.is_readable = count == buffer.len() || (self.is_closing && count > 0);
        Ok(&buffer[..count])
    }

    /// Sends the backlog and then `bytes`, in at most one system call.
    pub(crate) fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.backlog.is_empty() && bytes.is_empty() {
            return Ok(());
        }
        let (first, second) = self.backlog.as_slices();
        let slices = [first, second, bytes].map(IoSlice::new);
        let count = match self.socket.send_vectored_with_flags(&slices, libc::MSG_NOSIGNAL) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            result => result?,
        };
        let backlog_count = count.min(self.backlog.len());
        discard_bytes(&mut self.backlog, backlog_count);
        self.backlog.extend(&bytes[count - backlog_count..]);
        Ok(())
    }
}
