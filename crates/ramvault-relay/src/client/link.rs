//! A client's connection to one relay, and whether that relay answers.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Registry, Token};
use parking_lot::Mutex;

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

#[derive(Default)]
pub(super) struct LinkState {
    pub(super) outbox: Outbox,
    pub(super) inboxes: HashMap<u32, Arc<Inbox>>,
    socket: Option<BufferedSocket>,
    reader: ChunkReader,
    packet: Vec<u8>,
    /// Ids are not reused on the next connection, because handles of the previous one may remain.
    last_id: u32,
    /// When the relay last failed to answer. `None` while it is preferred.
    failed_at: Option<Instant>,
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
        if state.socket.is_none() && state.failed_at.is_none() {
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
            Ok(socket) => state.socket = Some(socket),
            Err(error) => self.close_connection(state, &error),
        }
    }

    fn close_connection(&self, state: &mut LinkState, error: &io::Error) {
        tracing::debug!(address = %self.relay.address, %error, "the connection to a relay failed");
        let next =
            LinkState { last_id: state.last_id, failed_at: Some(Instant::now()), ..Default::default() };
        std::mem::replace(state, next).inboxes.values().for_each(|inbox| inbox.close());
    }

    pub(super) fn send_due_packets(&self, state: &mut LinkState) {
        while state.outbox.is_packet_due()
            && state.socket.as_ref().is_some_and(|s| s.get_backlog_bytes() == 0)
        {
            self.send_packet(state);
        }
    }

    /// Gives the kernel everything that is queued, because no answer will be read any more.
    pub(super) fn send_remaining_packets(&self) {
        let mut state = self.state.lock();
        while state.outbox.has_queued_streams() {
            self.send_packet(&mut state);
        }
    }

    fn send_packet(&self, state: &mut LinkState) {
        state.outbox.build_packet(Instant::now(), self.relay.address.port(), &mut state.packet);
        self.write_socket(state);
    }

    fn write_socket(&self, state: &mut LinkState) {
        let result = state.socket.as_mut().map_or(Ok(()), |socket| socket.send_bytes(&state.packet));
        state.packet.clear();
        if let Err(error) = result {
            self.close_connection(state, &error);
        }
    }

    pub(super) fn record_readiness(&self, event: &Event) {
        if let Some(socket) = &mut self.state.lock().socket {
            socket.record_readiness(event);
        }
    }

    /// Reads once, and appends the inboxes that got bytes to `filled`. Returns whether input may remain.
    pub(super) fn receive_chunks(&self, buffer: &mut [u8], filled: &mut Vec<Arc<Inbox>>) -> bool {
        let state = &mut *self.state.lock();
        let Some(socket) = state.socket.as_mut().filter(|socket| socket.is_readable) else { return false };
        let (result, is_readable) = (socket.receive_bytes(buffer), socket.is_readable);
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
        is_readable
    }

    /// Call after an event, which may have made room in the socket or in the window.
    pub(super) fn resume_sending(&self) {
        let mut state = self.state.lock();
        self.write_socket(&mut state);
        self.send_due_packets(&mut state);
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
        } else if get_age(state.failed_at) >= RETRY_DELAY {
            if state.socket.is_some() {
                state.failed_at = None;
            } else {
                // Unless this empty packet is answered, `ANSWER_TIMEOUT` postpones the return to the relay.
                state.failed_at = Some(now);
                self.connect(state);
                self.send_packet(state);
            }
        }
        let is_preferred = state.failed_at.is_none();
        self.is_preferred.swap(is_preferred, Ordering::Relaxed) != is_preferred
    }
}
