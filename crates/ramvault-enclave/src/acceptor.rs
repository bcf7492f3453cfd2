//! The enclave's listeners. Each connection goes to the lane of the array that its `Hello` names.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use ramvault_channel::{LENGTH_BYTES, PREAMBLE_BYTES, Preamble};
use ramvault_protocol::Timestamp;
use ramvault_transport::{Address, Listener, get_lane};
use rustix::net::{RecvFlags, recv};
use socket2::Socket;

use crate::control::{MAX_LISTENERS, RequestError};

/// A connection without data is accepted after this long.
const DEFER_TIMEOUT_S: libc::c_int = 1;
/// Beyond this many connections without a whole preamble, the oldest is closed.
const MAX_WAITING_SOCKETS: usize = 32;
const MAX_ACCEPTS_PER_CALL: usize = 16;
/// A dialer writes its preamble at once, and gives up on a handshake after this long.
const PREAMBLE_TIMEOUT: Duration = Duration::from_secs(3);
/// After an error such as `EMFILE`, no new readiness event announces the waiting connections.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Acceptor {
    poll: Poll,
    events: Events,
    listeners: Vec<Listener>,
    /// Oldest first, each with its deadline.
    waiting_sockets: VecDeque<(Timestamp, Socket)>,
    accept_time: Option<Timestamp>,
}

impl Acceptor {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self {
            poll: Poll::new()?,
            events: Events::with_capacity(MAX_LISTENERS + MAX_WAITING_SOCKETS),
            listeners: Vec::new(),
            waiting_sockets: VecDeque::new(),
            accept_time: None,
        })
    }

    /// Readable when [`Self::take_events`] is due.
    pub(crate) fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub(crate) fn take_events(&mut self) {
        // An interrupted call leaves its events for the next one.
        let _ = self.poll.poll(&mut self.events, Some(Duration::ZERO));
        self.accept_time = Some(Timestamp::ZERO);
    }

    pub(crate) fn list_addresses(&self) -> Vec<Address> {
        self.listeners.iter().map(|listener| listener.get_address().clone()).collect()
    }

    /// Returns the bound address.
    pub(crate) fn add_listener(&mut self, address: Address) -> Result<Address, RequestError> {
        if let Some(listener) = self.listeners.get(MAX_LISTENERS - 1) {
            return Err(RequestError::AlreadyListening { address: listener.get_address().clone() });
        }
        let listener = self.bind_listener(&address);
        let listener =
            listener.map_err(|error| RequestError::CannotListen { address, cause: error.to_string() })?;
        let address = listener.get_address().clone();
        self.listeners.push(listener);
        Ok(address)
    }

    /// Closes the other listeners if `address` can be bound.
    pub(crate) fn replace_listeners(&mut self, address: &Address) -> io::Result<()> {
        self.listeners = vec![self.bind_listener(address)?];
        Ok(())
    }

    pub(crate) fn close_listener(&mut self, address: Address) -> Result<(), RequestError> {
        let index = self.listeners.iter().position(|listener| *listener.get_address() == address);
        let index = index.filter(|_| self.listeners.len() > 1);
        self.listeners.remove(index.ok_or(RequestError::CannotCloseListener { address })?);
        Ok(())
    }

    pub(crate) fn close_all_listeners(&mut self) {
        self.listeners.clear();
    }

    /// A dialer always sends first, and a host's probe only connects and resets. With `TCP_DEFER_ACCEPT`, a probe
    /// therefore costs no wakeup.
    fn bind_listener(&self, address: &Address) -> io::Result<Listener> {
        let listener = Listener::bind(address)?;
        let descriptor = listener.as_raw_fd();
        let (value, length) =
            (std::ptr::from_ref(&DEFER_TIMEOUT_S).cast(), size_of::<libc::c_int>() as libc::socklen_t);
        if address.as_tcp().is_some()
            // SAFETY: The call only reads `length` bytes at `value`, which points to a constant of that size.
            && unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, value, length) } != 0
        {
            return Err(io::Error::last_os_error());
        }
        self.register_descriptor(descriptor).map(|()| listener)
    }

    fn register_descriptor(&self, descriptor: RawFd) -> io::Result<()> {
        self.poll.registry().register(&mut SourceFd(&descriptor), Token(0), Interest::READABLE)
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        self.accept_time.into_iter().chain(self.waiting_sockets.front().map(|(deadline, _)| *deadline)).min()
    }

    /// Passes each connection to `route`, with the index of its lane. It returns at once if nothing is due.
    pub(crate) fn accept_connections(
        &mut self,
        now: Timestamp,
        lane_count: u8,
        mut route: impl FnMut(u8, Socket),
    ) {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        for (deadline, socket) in std::mem::take(&mut self.waiting_sockets) {
            match peek_lane(&socket, lane_count) {
                Some(lane) => {
                    let _ = self.poll.registry().deregister(&mut SourceFd(&socket.as_raw_fd()));
                    route(lane, socket);
                }
                None if now < deadline => self.waiting_sockets.push_back((deadline, socket)),
                None => {}
            }
        }
        self.accept_time = None;
        for index in 0..self.listeners.len() {
            let result = (0..MAX_ACCEPTS_PER_CALL)
                .try_for_each(|_| self.accept_socket(now, index, lane_count, &mut route));
            let accept_time = match result.map_err(|error| error.kind()) {
                Ok(()) | Err(io::ErrorKind::ConnectionAborted) => Some(now),
                Err(io::ErrorKind::WouldBlock) => None,
                Err(_) => Some(now + ACCEPT_RETRY_DELAY),
            };
            self.accept_time = self.accept_time.into_iter().chain(accept_time).min();
        }
    }

    fn accept_socket(
        &mut self,
        now: Timestamp,
        listener_index: usize,
        lane_count: u8,
        route: &mut impl FnMut(u8, Socket),
    ) -> io::Result<()> {
        let socket = self.listeners[listener_index].accept_socket()?;
        match peek_lane(&socket, lane_count) {
            Some(lane) => route(lane, socket),
            None => {
                self.register_descriptor(socket.as_raw_fd())?;
                self.waiting_sockets
                    .drain(..(self.waiting_sockets.len() + 1).saturating_sub(MAX_WAITING_SOCKETS));
                self.waiting_sockets.push_back((now + PREAMBLE_TIMEOUT, socket));
            }
        }
        Ok(())
    }
}

/// Returns `None` while the bytes that have arrived may be the start of a preamble. Lane 0 refuses any other bytes.
fn peek_lane(socket: &Socket, lane_count: u8) -> Option<u8> {
    if lane_count == 1 {
        return Some(0);
    }
    let mut bytes = [0; LENGTH_BYTES + PREAMBLE_BYTES];
    match recv(socket, &mut bytes, RecvFlags::PEEK) {
        Err(rustix::io::Errno::AGAIN) => None,
        Ok((byte_count, _)) if (1..bytes.len()).contains(&byte_count) => None,
        _ => Some(
            Preamble::decode(&bytes[LENGTH_BYTES..])
                .map_or(0, |preamble| get_lane(preamble.array_id, lane_count)),
        ),
    }
}
