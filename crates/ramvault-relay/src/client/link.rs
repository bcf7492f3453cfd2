//! A client's connection to one relay, and whether that relay answers.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Registry, Token};
use parking_lot::{Mutex, MutexGuard};

use super::outbox::{MARKER_BIT, Outbox};
use super::stream::{Inbox, RelayStream};
use crate::chunk::{ChunkEvent, ChunkReader};
use crate::socket::BufferedSocket;
use crate::{MAX_STREAMS, Relay};

/// Members are dialed directly once a packet has had no answer for this long. It exceeds TCP's 200 ms for
/// a retransmission.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
/// The connection and its streams then close.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// The delay between connections, and the least time for which members stay on direct connections.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Replaces `RETRY_DELAY` as that least time if a packet times out within `STABLE_INTERVAL` of a return. A
/// saturated link answers an empty packet in time but no full one, and each move discards a session's backlog.
const RETURN_BACKOFF: Duration = Duration::from_secs(30);
const STABLE_INTERVAL: Duration = Duration::from_secs(30);

/// The system calls hold these locks and not `Link::state`, so no thread waits for one to queue its bytes.
struct Connection {
    input: Mutex<BufferedSocket>,
    /// A thread that holds `Link::state` must not wait for it.
    output: Mutex<Output>,
}

struct Output {
    socket: BufferedSocket,
    packet: Vec<u8>,
}

impl Output {
    /// Sends the socket's backlog first.
    fn send_packet(&mut self) -> io::Result<()> {
        let result = self.socket.send_bytes(&self.packet);
        self.packet.clear();
        result
    }
}

#[derive(Default)]
pub(super) struct LinkState {
    pub(super) outbox: Outbox,
    pub(super) inboxes: HashMap<u32, Arc<Inbox>>,
    connection: Option<Arc<Connection>>,
    reader: ChunkReader,
    /// Whether the socket has had an event since the last `send` call began.
    may_be_writable: bool,
    /// Ids are not reused on the next connection, because handles of the previous one may remain.
    last_id: u32,
    /// When the relay last failed to answer. `None` while it is preferred.
    failed_at: Option<Instant>,
    /// When the relay last became preferred again.
    returned_at: Option<Instant>,
    backoff_deadline: Option<Instant>,
}

impl LinkState {
    fn has_connection(&self, connection: &Arc<Connection>) -> bool {
        self.connection.as_ref().is_some_and(|current| Arc::ptr_eq(current, connection))
    }
}

/// Any thread sends on it. Only the dialer's thread receives.
pub(super) struct Link {
    pub(super) relay: Relay,
    pub(super) state: Mutex<LinkState>,
    /// Mirrors `LinkState::failed_at`, as of the last `handle_timeout`.
    pub(super) is_preferred: AtomicBool,
    token: Token,
    registry: Arc<Registry>,
}

impl Link {
    pub(super) fn new(relay: Relay, token: Token, registry: Arc<Registry>) -> Self {
        Self { relay, state: Mutex::default(), is_preferred: AtomicBool::new(true), token, registry }
    }

    pub(super) fn open_stream(self: &Arc<Self>, port: u16, waker: Waker) -> Option<RelayStream> {
        let mut state = self.state.lock();
        if state.connection.is_none() && state.failed_at.is_none() {
            self.connect(&mut state);
        }
        if state.failed_at.is_some() || state.outbox.get_stream_count() >= MAX_STREAMS {
            return None;
        }
        let mut ids = (1..).map(|offset| state.last_id.wrapping_add(offset) & !MARKER_BIT);
        let id = ids.find(|id| !state.inboxes.contains_key(id))?;
        let inbox = Arc::new(Inbox::new(waker));
        state.last_id = id;
        state.outbox.open_stream(id, port);
        state.inboxes.insert(id, Arc::clone(&inbox));
        Some(RelayStream { link: Arc::clone(self), id, inbox })
    }

    fn connect(&self, state: &mut LinkState) {
        match BufferedSocket::connect(self.relay.address, &self.registry, self.token) {
            Ok(socket) => {
                let mut output = Output { socket: socket.clone(), packet: Vec::new() };
                if state.failed_at.is_some() {
                    // Unless this empty packet is answered, `ANSWER_TIMEOUT` postpones the return to the relay.
                    self.build_packet(state, &mut output);
                    // The next read reports a failure too.
                    let _ = output.send_packet();
                }
                let connection = Connection { input: socket.into(), output: output.into() };
                state.connection = Some(connection.into());
            }
            Err(error) => self.close_connection(state, &error),
        }
    }

    fn close_connection(&self, state: &mut LinkState, error: &io::Error) {
        tracing::debug!(address = %self.relay.address, %error, "the connection to a relay failed");
        let next = LinkState {
            last_id: state.last_id,
            failed_at: Some(Instant::now()),
            returned_at: state.returned_at,
            backoff_deadline: state.backoff_deadline,
            ..Default::default()
        };
        std::mem::replace(state, next).inboxes.values().for_each(|inbox| inbox.close());
    }

    fn get_connection(&self) -> Option<Arc<Connection>> {
        self.state.lock().connection.clone()
    }

    /// Returns at once if another thread is sending, because that thread then sends these packets too.
    pub(super) fn send_due_packets(&self, mut state: MutexGuard<'_, LinkState>) {
        let Some(connection) = state.connection.clone() else { return };
        // It is unlocked before `state`, so a thread that finds it locked has queued its bytes in time.
        let Some(mut output) = connection.output.try_lock() else { return };
        while state.has_connection(&connection) {
            let may_be_writable = std::mem::take(&mut state.may_be_writable);
            match output.socket.get_backlog_bytes() {
                0 if state.outbox.is_packet_due() => self.build_packet(&mut state, &mut output),
                1.. if may_be_writable => {}
                _ => return,
            }
            if let Err(error) = MutexGuard::unlocked(&mut state, || output.send_packet())
                && state.has_connection(&connection)
            {
                self.close_connection(&mut state, &error);
            }
        }
    }

    /// Gives the kernel everything that is queued, because no answer will be read any more.
    pub(super) fn send_remaining_packets(&self) {
        let Some(connection) = self.get_connection() else { return };
        let (mut output, mut state) = (connection.output.lock(), self.state.lock());
        while state.outbox.has_queued_streams() {
            self.build_packet(&mut state, &mut output);
        }
        let _ = output.send_packet();
    }

    fn build_packet(&self, state: &mut LinkState, output: &mut Output) {
        state.outbox.build_packet(Instant::now(), self.relay.address.port(), &mut output.packet);
    }

    pub(super) fn record_readiness(&self, event: &Event) {
        if let Some(connection) = self.get_connection() {
            connection.input.lock().record_readiness(event);
        }
    }

    /// Reads once, and appends the inboxes that got bytes to `filled`. Returns whether input may remain.
    pub(super) fn receive_chunks(&self, buffer: &mut [u8], filled: &mut Vec<Arc<Inbox>>) -> bool {
        let Some(connection) = self.get_connection() else { return false };
        let mut socket = connection.input.lock();
        let result = if socket.is_readable { socket.receive_bytes(buffer) } else { return false };
        let state = &mut *self.state.lock();
        if !state.has_connection(&connection) {
            return false;
        }
        let Ok(mut input) = result.inspect_err(|error| self.close_connection(state, error)) else {
            return false;
        };
        while let Some((id, event)) = state.reader.read_event(&mut input) {
            match (event, state.inboxes.get(&id)) {
                (ChunkEvent::Close, _) if id & MARKER_BIT != 0 => state.outbox.acknowledge_packet(id),
                (ChunkEvent::Close, Some(inbox)) => inbox.close(),
                (ChunkEvent::Data(bytes), Some(inbox)) => {
                    inbox.append_bytes(bytes);
                    filled.push(Arc::clone(inbox));
                }
                _ => {}
            }
        }
        socket.is_readable
    }

    /// Call after an event, which may have made room in the socket or in the window.
    pub(super) fn resume_sending(&self) {
        let mut state = self.state.lock();
        state.may_be_writable = true;
        self.send_due_packets(state);
    }

    /// Returns whether `is_preferred` changed.
    pub(super) fn handle_timeout(&self, now: Instant) -> bool {
        let state = &mut *self.state.lock();
        let get_age = |time: Option<Instant>| time.map_or(Duration::ZERO, |time| now.duration_since(time));
        let packet_age = get_age(state.outbox.get_oldest_packet_time());
        if packet_age >= CONNECTION_TIMEOUT {
            self.close_connection(state, &io::ErrorKind::TimedOut.into());
        } else if packet_age >= ANSWER_TIMEOUT {
            state.failed_at = Some(now);
            if state.returned_at.take().is_some_and(|time| now < time + STABLE_INTERVAL) {
                state.backoff_deadline = Some(now + RETURN_BACKOFF);
            }
        } else if get_age(state.failed_at) >= RETRY_DELAY
            && state.backoff_deadline.is_none_or(|deadline| now >= deadline)
        {
            if state.connection.is_some() {
                (state.failed_at, state.returned_at) = (None, Some(now));
            } else {
                state.failed_at = Some(now);
                self.connect(state);
            }
        }
        let is_preferred = state.failed_at.is_none();
        self.is_preferred.swap(is_preferred, Ordering::Relaxed) != is_preferred
    }
}
