//! Accepts, reads, writes and closes a transport's sockets, and runs their timers.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use ramvault_channel::{MAX_FRAME_BYTES, MAX_HANDSHAKE_FRAME_BYTES, Refusal};
use ramvault_protocol::{ArrayId, Timestamp};
use socket2::Socket;

use super::handshake::Phase;
use super::paused_client::ClientPath;
use super::{CloseCause, Link, Links, Role};
use crate::client_sockets::ClientSocketEntry;
use crate::liveness::{Liveness, TimerAction};
use crate::sender::SendHalf;
use crate::verifier::Signal;
use crate::{Address, FrameReader, Listener, ReadError, ReadOutcome};

/// A link's token is its index.
const LISTENER_TOKEN: Token = Token(1 << 30);
const VERIFIER_TOKEN: Token = Token(LISTENER_TOKEN.0 + 1);
/// Beyond this many accepted connections without a channel, one of them is closed.
const MAX_UNAUTHENTICATED_LINKS: usize = 32;
/// Beyond this many connections, and `MAX_LINKS_PER_ENDPOINT` for each further endpoint, new ones are closed at once.
/// Dials are not limited by it.
const MAX_LINKS: usize = 256;
const MAX_LINKS_PER_ENDPOINT: usize = 32;
const MAX_ACCEPTS_PER_ITERATION: usize = 16;
/// After an error such as `EMFILE`, no new readiness event announces the waiting connections.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const BUFFER_RELEASE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Listeners {
    listeners: Vec<Listener>,
    /// Sockets that another thread has accepted.
    sockets: VecDeque<Socket>,
    /// When to accept, if connections may be waiting.
    accept_at: Option<Timestamp>,
}

impl Listeners {
    fn accept_socket(&mut self) -> io::Result<Socket> {
        let is_ready = |result: &io::Result<_>| {
            !result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        };
        let mut results = self
            .sockets
            .pop_front()
            .map(Ok)
            .into_iter()
            .chain(self.listeners.iter().map(Listener::accept_socket));
        results.find(is_ready).unwrap_or(Err(io::ErrorKind::WouldBlock.into()))
    }
}

#[derive(Default)]
pub(super) struct Readiness {
    has_been_read: bool,
    is_read_scheduled: bool,
    is_write_scheduled: bool,
    /// `Interest::WRITABLE` is registered only while the socket's buffer is full, because a Unix socket would
    /// wake this process each time that the peer reads.
    awaits_writability: bool,
    /// No further event will come, so a short read does not end the reading.
    is_closing: bool,
}

/// Counts the bytes that it reads.
struct CountingReader<'a>(&'a Socket, &'a mut u64);

impl Read for CountingReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        { self.0 }.read(buffer).inspect(|count| *self.1 += *count as u64)
    }

    fn read_vectored(&mut self, buffers: &mut [io::IoSliceMut<'_>]) -> io::Result<usize> {
        { self.0 }.read_vectored(buffers).inspect(|count| *self.1 += *count as u64)
    }
}

impl Link {
    fn get_deadline(&self) -> Timestamp {
        let mut deadline = self.liveness.get_deadline().min(self.control.retry_at);
        if let Role::Primary { bulk: None, bulk_dial_at } = self.role {
            deadline = deadline.min(bulk_dial_at);
        }
        if self.sender.has_unused_buffers() {
            deadline = deadline.min(self.liveness.last_message_at + BUFFER_RELEASE_DELAY);
        }
        deadline
    }
}

impl Links {
    pub(crate) fn add_listener(&mut self, listener: Listener) -> io::Result<()> {
        self.registry.register(&mut SourceFd(&listener.as_raw_fd()), LISTENER_TOKEN, Interest::READABLE)?;
        self.listeners.listeners.push(listener);
        Ok(())
    }

    pub(crate) fn remove_listener(&mut self, address: &Address) -> bool {
        self.listeners.listeners.extract_if(.., |listener| listener.get_address() == address).count() > 0
    }

    pub(crate) fn iter_listen_addresses(&self) -> impl Iterator<Item = &Address> {
        self.listeners.listeners.iter().map(Listener::get_address)
    }

    pub(crate) fn add_connection(&mut self, socket: Socket) {
        if self.listeners.sockets.len() < MAX_LINKS {
            self.listeners.sockets.push_back(socket);
        }
        self.schedule_accept();
    }

    pub(super) fn schedule_accept(&mut self) {
        (self.listeners.accept_at, self.deadline) = (Some(Timestamp::ZERO), Timestamp::ZERO);
    }

    pub(super) fn register_verifier_signal(&mut self) -> io::Result<()> {
        if self.verifier_signal.is_none() {
            let signal = Signal::new()?;
            self.registry.register(&mut SourceFd(&signal.as_raw_fd()), VERIFIER_TOKEN, Interest::READABLE)?;
            self.verifier_signal = Some(signal.into());
        }
        Ok(())
    }

    pub(super) fn add_link(
        &mut self,
        now: Timestamp,
        socket: Socket,
        dial_address: Option<Address>,
    ) -> io::Result<usize> {
        let (index, domain) =
            (self.free_indexes.last().copied().unwrap_or(self.links.len()), socket.domain()?);
        self.registry.register(&mut SourceFd(&socket.as_raw_fd()), Token(index), Interest::READABLE)?;
        if self.free_indexes.pop().is_none() {
            self.links.push(None);
        }
        let socket = Arc::new(socket);
        self.last_link_serial += 1;
        self.links[index] = Some(Link {
            serial: self.last_link_serial,
            client_socket_entry: (!self.is_enclave)
                .then(|| ClientSocketEntry::register_socket(&socket))
                .flatten(),
            sender: SendHalf::new(Arc::clone(&socket), domain),
            socket,
            reader: FrameReader::default(),
            readiness: Readiness::default(),
            liveness: Liveness::new(now, dial_address.is_some()),
            client_path: ClientPath::Unknown,
            phase: Phase::AwaitingHello { corrupt_count: 0 },
            role: Role::PRIMARY,
            peer: None,
            dial_address,
            bindings: Vec::new(),
            lane_array_id: ArrayId([0; 32]),
            lane_count: self.lane_count,
            channels: Vec::new(),
            control: Default::default(),
            deferred: Default::default(),
            partial_frame_time: None,
        });
        self.update_link(index);
        Ok(index)
    }

    /// Ends the link's dials and channels with `cause`.
    pub(super) fn close_link(&mut self, now: Timestamp, index: usize, cause: CloseCause) {
        let Some(mut link) = self.links[index].take() else { return };
        link.sender.add_counts(&mut self.counters);
        // Closing alone would leave the registration while a forked child holds the descriptor.
        let _ = self.registry.deregister(&mut SourceFd(&link.socket.as_raw_fd()));
        self.foreground_reads.retain(|other| *other != index);
        self.background_reads.retain(|other| *other != index);
        self.pending_writes.retain(|other| *other != index);
        self.pending_jobs.retain(|other| *other != index);
        self.verifying_links.retain(|other| *other != index);
        self.closed_indexes.push(index);
        for &channel in &link.channels {
            self.end_channel(channel, cause.clone());
        }
        self.detach_bulk_link(now, index, link.role);
    }

    fn close_failed_link(&mut self, now: Timestamp, index: usize, error: &io::Error) {
        let cause = match error.kind() {
            io::ErrorKind::ConnectionRefused => CloseCause::NoListener,
            // The kernel reports a timeout as the last ICMP error, if there was one.
            io::ErrorKind::TimedOut | io::ErrorKind::HostUnreachable | io::ErrorKind::NetworkUnreachable => {
                CloseCause::TimedOut
            }
            _ => CloseCause::Closed,
        };
        self.close_link(now, index, cause);
    }

    /// Without an endpoint, connections wait in the listener's backlog, so that they need no second dial.
    /// One of several lanes always answers, because the dials of the other lanes' arrays wait for its `Welcome`.
    fn accept_links(&mut self, now: Timestamp) {
        if self.endpoint_ids.is_empty() && self.lane_count == 1 {
            return self.listeners.accept_at = None;
        }
        for _ in 0..MAX_ACCEPTS_PER_ITERATION {
            let evicted_index = self.find_evictable_link();
            // Accepts outpace reads, so a flood could otherwise displace every link before its `Hello` is checked.
            if let Some(index) = evicted_index.filter(|&index| !self.get_link(index).readiness.has_been_read)
            {
                return self.schedule_read(index);
            }
            if evicted_index.is_some_and(|index| self.verifying_links.contains(&index)) {
                return self.listeners.accept_at = Some(now + ACCEPT_RETRY_DELAY);
            }
            let result = self.listeners.accept_socket().and_then(|socket| {
                evicted_index.inspect(|&index| self.close_link(now, index, CloseCause::Closed));
                if self.count_links()
                    < MAX_LINKS + self.endpoint_ids.len().saturating_sub(1) * MAX_LINKS_PER_ENDPOINT
                {
                    self.add_link(now, socket, None)?;
                }
                Ok(())
            });
            match result.map_err(|error| error.kind()) {
                Ok(()) | Err(io::ErrorKind::ConnectionAborted) => {}
                Err(io::ErrorKind::WouldBlock) => return self.listeners.accept_at = None,
                Err(_) => return self.listeners.accept_at = Some(now + ACCEPT_RETRY_DELAY),
            }
        }
    }

    /// Returns the link that a new one replaces: the oldest of the key with the most, so that a flood replaces only
    /// its own. Those without a valid `Hello` count as one key.
    fn find_evictable_link(&self) -> Option<usize> {
        let unauthenticated = (self.iter_links())
            .filter(|(_, link)| link.dial_address.is_none() && !link.liveness.is_authenticated())
            .map(|(index, link)| (link.get_claimed_key(), link.serial, index));
        let links = Vec::from_iter(unauthenticated);
        if links.len() < MAX_UNAUTHENTICATED_LINKS {
            return None;
        }
        let count_links = |key| links.iter().filter(|(other_key, ..)| *other_key == key).count();
        let ranks = links.iter().map(|&(key, serial, index)| (Reverse(count_links(key)), serial, index));
        ranks.min().map(|(.., index)| index)
    }

    pub(crate) fn handle_event(&mut self, event: &Event) {
        let index = match event.token() {
            // The end of a verification may let a link be evicted, and `handle_timeout` resumes those that waited.
            LISTENER_TOKEN | VERIFIER_TOKEN => return self.schedule_accept(),
            Token(index) => index,
        };
        let Some(Some(Link { readiness, .. })) = self.links.get_mut(index) else { return };
        readiness.is_closing |= event.is_read_closed() || event.is_error();
        if event.is_writable() && !std::mem::replace(&mut readiness.is_write_scheduled, true) {
            self.pending_writes.push(index);
        }
        if event.is_readable() || readiness.is_closing {
            self.schedule_read(index);
        }
    }

    pub(crate) fn get_deadline(&self) -> Timestamp {
        let is_idle = self.events.is_empty()
            && self.foreground_reads.is_empty()
            && self.background_reads.is_empty()
            && self.pending_writes.is_empty();
        if is_idle { self.deadline } else { Timestamp::ZERO }
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp) {
        if now < self.deadline {
            return;
        }
        self.free_indexes.append(&mut self.closed_indexes);
        for index in std::mem::take(&mut self.verifying_links) {
            self.resume_channels(now, index);
        }
        if self.listeners.accept_at.is_some_and(|accept_at| accept_at <= now) {
            self.accept_links(now);
        }
        self.deadline = self.listeners.accept_at.unwrap_or(Timestamp::MAX);
        for index in 0..self.links.len() {
            match self.links[index].as_ref().map(Link::get_deadline) {
                Some(deadline) if deadline <= now => self.handle_link_timeout(now, index),
                deadline => self.deadline = self.deadline.min(deadline.unwrap_or(Timestamp::MAX)),
            }
        }
    }

    fn handle_link_timeout(&mut self, now: Timestamp, index: usize) {
        let Some(link) = &mut self.links[index] else { return };
        if now >= link.liveness.last_message_at + BUFFER_RELEASE_DELAY {
            link.sender.release_unused_buffers();
        }
        let peer_delay = (self.is_enclave && link.is_peer_enclave()).then_some(&self.peer_delay);
        match link.liveness.handle_timeout(now, peer_delay) {
            TimerAction::Wait => {}
            TimerAction::Retry => link.queue_retry(),
            TimerAction::Close if link.keep_paused_client() => {}
            TimerAction::Close => return self.close_link(now, index, CloseCause::TimedOut),
        }
        self.retry_control_records(now, index);
        self.dial_due_bulk_link(now, index);
        self.update_link(index);
    }

    fn schedule_read(&mut self, index: usize) {
        let link = self.get_link(index);
        if std::mem::replace(&mut link.readiness.is_read_scheduled, true) {
            return;
        }
        let is_client_link = link.liveness.is_authenticated() && !link.is_peer_enclave();
        let has_bulk_link = matches!(link.role, Role::Primary { bulk: Some(_), .. });
        if is_client_link && self.iteration_reads.is_none() {
            self.foreground_reads.push_front(index);
        } else if is_client_link || has_bulk_link || !self.is_enclave {
            self.foreground_reads.push_back(index);
        } else {
            self.background_reads.push_back(index);
        }
    }

    /// Reads from the next link of this iteration. Returns false if there is none.
    ///
    /// An iteration reads every foreground link once, or one background link. The two alternate while
    /// both have input, so a writer's acknowledgment waits for at most one read of refill traffic.
    pub(crate) fn read_next_link(&mut self, now: Timestamp) -> bool {
        let remaining = self.iteration_reads.take().unwrap_or_else(|| {
            self.is_background_iteration = self.foreground_reads.is_empty()
                || (!self.is_background_iteration && !self.background_reads.is_empty());
            if self.is_background_iteration { 1 } else { self.foreground_reads.len() }
        });
        let Some(remaining) = remaining.checked_sub(1) else { return false };
        let queue = if self.is_background_iteration {
            &mut self.background_reads
        } else {
            &mut self.foreground_reads
        };
        let Some(index) = queue.pop_front() else {
            // Nothing was read, so the foreground keeps its precedence.
            self.is_background_iteration = true;
            return false;
        };
        self.iteration_reads = Some(remaining);
        self.read_link(now, index);
        true
    }

    fn read_link(&mut self, now: Timestamp, index: usize) {
        let link = self.get_link(index);
        (link.readiness.is_read_scheduled, link.readiness.has_been_read) = (false, true);
        let max_frame_bytes = if link.peer.is_some() { MAX_FRAME_BYTES } else { MAX_HANDSHAKE_FRAME_BYTES };
        let (socket, mut reader) = (Arc::clone(&link.socket), std::mem::take(&mut link.reader));
        let (mut scratch, mut read_bytes) = (std::mem::take(&mut self.scratch), 0);
        let source = CountingReader(&socket, &mut read_bytes);
        let result = reader
            .read_frames(source, &mut scratch, max_frame_bytes, |frame| self.handle_frame(now, index, frame));
        self.scratch = scratch;
        self.counters.read_call_count += 1;
        self.counters.received_bytes += read_bytes;
        let Some(link) = &mut self.links[index] else { return };
        link.reader = reader;
        let (is_closing, is_authenticated) = (link.readiness.is_closing, link.liveness.is_authenticated());
        if read_bytes > 0 && link.reader.has_partial_frame() {
            link.partial_frame_time = Some(now);
            if link.liveness.record_partial_read(now, read_bytes) {
                self.answer_probe(index);
            }
        }
        match result {
            Ok(ReadOutcome::Full) => self.schedule_read(index),
            Ok(ReadOutcome::Short) if is_closing => self.schedule_read(index),
            Ok(ReadOutcome::Short | ReadOutcome::Empty) => {}
            Err(ReadError::Oversized { .. }) => {
                let counters = &mut self.counters;
                *if is_authenticated {
                    &mut counters.malformed_count
                } else {
                    &mut counters.unauthenticated_frame_count
                } += 1;
                self.refuse_link(now, index, Refusal::MalformedFrame);
            }
            Err(ReadError::Closed) => self.close_link(now, index, CloseCause::Closed),
            Err(ReadError::Io(error)) => self.close_failed_link(now, index, &error),
        }
        self.close_or_update_link(now, index);
    }

    /// Like `update_link`, but closes a link whose last channel has ended. A listener leaves that to the dialer
    /// until it has admitted one, so that its refusals arrive.
    pub(super) fn close_or_update_link(&mut self, now: Timestamp, index: usize) {
        let Some(link) = &self.links[index] else { return };
        if link.channels.is_empty()
            && !matches!(link.role, Role::Bulk { .. })
            && (link.dial_address.is_some() || link.liveness.is_authenticated())
        {
            return self.close_link(now, index, CloseCause::Closed);
        }
        self.update_link(index);
    }

    /// Call after anything that may have queued a record or advanced the link's deadline.
    pub(super) fn update_link(&mut self, index: usize) {
        let Some(link) = &self.links[index] else { return };
        self.deadline = self.deadline.min(link.get_deadline());
        if link.sender.has_output() {
            self.schedule_write(index);
        }
    }

    pub(super) fn schedule_write(&mut self, index: usize) {
        let readiness = &mut self.get_link(index).readiness;
        if !readiness.awaits_writability && !std::mem::replace(&mut readiness.is_write_scheduled, true) {
            self.pending_writes.push(index);
        }
    }

    pub(crate) fn flush(&mut self, now: Timestamp) {
        if self.pending_writes.is_empty() {
            return;
        }
        let mut indexes = std::mem::take(&mut self.pending_writes);
        for index in indexes.drain(..) {
            self.write_link(now, index);
        }
        indexes.append(&mut self.pending_writes);
        self.pending_writes = indexes;
    }

    pub(super) fn write_link(&mut self, now: Timestamp, index: usize) {
        let Some(link) = &mut self.links[index] else { return };
        link.readiness.is_write_scheduled = false;
        // A lent link appears unblocked. So the job's own result registers for writability again, and an edge
        // that fired meanwhile is not lost.
        let result = link.sender.write_queued();
        self.finish_write(now, index, result);
    }

    pub(super) fn finish_write(&mut self, now: Timestamp, index: usize, result: io::Result<()>) {
        let Some(link) = &mut self.links[index] else { return };
        link.sender.add_counts(&mut self.counters);
        let is_blocked = link.sender.is_blocked();
        let result = result.and_then(|()| {
            if is_blocked == std::mem::replace(&mut link.readiness.awaits_writability, is_blocked) {
                return Ok(());
            }
            let interest =
                if is_blocked { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
            self.registry.reregister(&mut SourceFd(&link.socket.as_raw_fd()), Token(index), interest)
        });
        match result {
            Ok(()) => self.update_link(index),
            Err(error) => self.close_failed_link(now, index, &error),
        }
    }
}
