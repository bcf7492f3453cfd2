//! Opens, reads, writes and closes an endpoint's sockets.

use std::cmp::Reverse;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::sync::Arc;

use mio::Interest;
use mio::event::Event;
use mio::unix::SourceFd;
use ramvault_channel::Refusal;
use ramvault_protocol::{Message, Slot, Timestamp};
use socket2::Socket;

use super::Endpoint;
use super::reachability::DialTest;
use crate::connection::{Connection, Effects};
use crate::sender::{MAX_WRITE_BYTES, SendHalf};
use crate::{Address, FrameReader, ReadError, ReadOutcome};

/// Beyond this many accepted connections without a session, one of them is closed.
const MAX_UNAUTHENTICATED_LINKS: usize = 32;
/// Beyond this many connections, new ones are closed at once. Dials are not limited by it.
const MAX_LINKS: usize = 256;

/// A connection with its socket and readiness.
pub(super) struct Link {
    pub(super) connection: Connection,
    /// The slot and address that were dialed, or `None` if the link was accepted or is a dial test.
    pub(super) dial_target: Option<(Slot, Address)>,
    pub(super) dial_test: Option<DialTest>,
    /// Whether a `SendJob` holds the connection's sending half.
    pub(super) is_lent: bool,
    pub(super) deferred_messages: Vec<Message>,
    pub(super) carrier: Arc<Socket>,
    /// When a read last ended inside a frame.
    pub(super) partial_frame_time: Option<Timestamp>,
    pub(super) reader: FrameReader,
    is_read_scheduled: bool,
    is_write_scheduled: bool,
    /// The socket's buffer is full, and `Interest::WRITABLE` is registered. It is not registered
    /// otherwise, because a Unix socket would wake this process each time that the peer reads.
    is_blocked: bool,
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

impl Endpoint {
    pub(super) fn get_link(&mut self, index: usize) -> &mut Link {
        self.links[index].as_mut().expect("close_link removes every reference to a link")
    }

    /// Returns the index of the next link that is added.
    pub(super) fn find_free_index(&self) -> usize {
        self.links.iter().position(Option::is_none).unwrap_or(self.links.len())
    }

    pub(super) fn add_link(
        &mut self,
        now: Timestamp,
        carrier: Socket,
        dial_target: Option<(Slot, Address)>,
    ) -> io::Result<usize> {
        let index = self.find_free_index();
        self.links.resize_with(self.links.len().max(index + 1), || None);
        self.registry.register(
            &mut SourceFd(&carrier.as_raw_fd()),
            self.get_token(index),
            Interest::READABLE,
        )?;
        let carrier = Arc::new(carrier);
        let sender = SendHalf::new(Arc::clone(&carrier));
        self.links[index] = Some(Link {
            connection: match dial_target {
                Some(_) => Connection::dial(sender, now, &self.context),
                None => Connection::accept(sender, now),
            },
            dial_target,
            dial_test: None,
            is_lent: false,
            deferred_messages: Vec::new(),
            carrier,
            partial_frame_time: None,
            reader: FrameReader::default(),
            is_read_scheduled: false,
            is_write_scheduled: false,
            is_blocked: false,
            is_closing: false,
        });
        self.schedule_write(index);
        Ok(index)
    }

    pub(super) fn close_link(&mut self, now: Timestamp, index: usize) {
        let Some(link) = self.links[index].take() else { return };
        // Closing alone would leave the registration while a forked child holds the descriptor.
        let _ = self.registry.deregister(&mut SourceFd(&link.carrier.as_raw_fd()));
        self.foreground_reads.retain(|other| *other != index);
        self.background_reads.retain(|other| *other != index);
        self.pending_writes.retain(|other| *other != index);
        self.remove_route(now, index, &link);
    }

    fn close_failed_link(&mut self, now: Timestamp, index: usize, error: &io::Error) {
        if error.kind() == io::ErrorKind::ConnectionRefused
            && let Some((slot, _)) = self.get_link(index).dial_target
        {
            self.dialers[slot.index()].record_refused_connection();
        }
        self.close_link(now, index);
    }

    /// Call before a link closes that its peer has not closed.
    fn record_silent_client(&mut self, index: usize) {
        let client = self.get_link(index).connection.get_remote().filter(|remote| remote.slot.is_none());
        let key = client.map(|client| client.get_key());
        self.timed_out_clients.extend(key);
        self.timed_out_clients.drain(..self.timed_out_clients.len().saturating_sub(MAX_LINKS));
    }

    pub(crate) fn accept_socket(&mut self, now: Timestamp, socket: Socket) {
        if let Some(index) = self.find_evictable_link() {
            self.close_link(now, index);
        }
        if self.links.iter().flatten().count() < MAX_LINKS
            && let Ok(index) = self.add_link(now, socket, None)
        {
            // Otherwise a flood could displace every link before its `Hello` is seen.
            self.read_link(now, index);
        }
    }

    /// Returns the link that a new one replaces: the oldest of the key with the most, so that a flood replaces only
    /// its own. Those without a valid `Hello` count as one key.
    fn find_evictable_link(&self) -> Option<usize> {
        let unauthenticated = self.links.iter().enumerate().filter_map(|(index, link)| {
            let link = link.as_ref()?;
            (link.dial_target.is_none() && link.connection.get_remote().is_none()).then_some((
                link.connection.get_claimed_key(),
                link.connection.created_at,
                index,
            ))
        });
        let links = Vec::from_iter(unauthenticated);
        if links.len() < MAX_UNAUTHENTICATED_LINKS {
            return None;
        }
        let count_links = |key| links.iter().filter(|(other_key, ..)| *other_key == key).count();
        let ranks =
            links.iter().map(|&(key, created_at, index)| (Reverse(count_links(key)), created_at, index));
        ranks.min().map(|(.., index)| index)
    }

    pub(super) fn handle_link_timeouts(&mut self, now: Timestamp) {
        for index in 0..self.links.len() {
            let Some(link) = self.links[index].as_mut().filter(|link| link.connection.get_deadline() <= now)
            else {
                continue;
            };
            if link.connection.handle_timeout(now, &self.context) {
                self.schedule_write(index);
            } else {
                self.record_silent_client(index);
                self.close_link(now, index);
            }
        }
    }

    pub(super) fn record_readiness(&mut self, index: usize, event: &Event) {
        let Some(Some(link)) = self.links.get_mut(index) else { return };
        link.is_closing |= event.is_read_closed() || event.is_error();
        if event.is_writable() && !std::mem::replace(&mut link.is_write_scheduled, true) {
            self.pending_writes.push(index);
        }
        if event.is_readable() || link.is_closing {
            self.schedule_read(index);
        }
    }

    pub(super) fn schedule_read(&mut self, index: usize) {
        let is_client = self.context.node.get_slot().is_none();
        let link = self.get_link(index);
        if !std::mem::replace(&mut link.is_read_scheduled, true) {
            let is_foreground =
                is_client || link.connection.get_remote().is_some_and(|remote| remote.slot.is_none());
            if is_foreground { &mut self.foreground_reads } else { &mut self.background_reads }
                .push_back(index);
        }
    }

    /// An iteration reads every foreground link once, or one background link. The two alternate while
    /// both have input, so a writer's acknowledgment waits for at most one read of refill traffic.
    pub(super) fn pop_readable_link(&mut self) -> Option<usize> {
        let remaining = self.iteration_reads.take().unwrap_or_else(|| {
            self.is_background_iteration = self.foreground_reads.is_empty()
                || (!self.is_background_iteration && !self.background_reads.is_empty());
            if self.is_background_iteration { 1 } else { self.foreground_reads.len() }
        });
        let remaining = remaining.checked_sub(1)?;
        let queue = if self.is_background_iteration {
            &mut self.background_reads
        } else {
            &mut self.foreground_reads
        };
        let Some(index) = queue.pop_front() else {
            // Nothing was read, so the foreground keeps its precedence.
            self.is_background_iteration = true;
            return None;
        };
        self.iteration_reads = Some(remaining);
        Some(index)
    }

    pub(super) fn read_link(&mut self, now: Timestamp, index: usize) {
        let Some(link) = &mut self.links[index] else { return };
        link.is_read_scheduled = false;
        let (mut effects, mut read_bytes) = (Effects::default(), 0);
        let result = link.reader.read_frames(
            CountingReader(&link.carrier, &mut read_bytes),
            &mut self.scratch,
            link.connection.get_max_frame_bytes(),
            |frame| link.connection.handle_frame(now, frame, &mut self.context, &mut effects),
        );
        if read_bytes > 0 && link.reader.has_partial_frame() {
            link.partial_frame_time = Some(now);
            effects.is_probed |= link.connection.record_partial_read(now, read_bytes);
        }
        self.context.counters.read_call_count += 1;
        self.context.counters.received_bytes += read_bytes;
        match result {
            Ok(ReadOutcome::Full) => self.schedule_read(index),
            Ok(ReadOutcome::Short) if link.is_closing => self.schedule_read(index),
            Ok(ReadOutcome::Short | ReadOutcome::Empty) => {}
            Err(ReadError::Oversized { .. }) => {
                let counters = &mut self.context.counters;
                match link.connection.get_remote() {
                    Some(_) => counters.malformed_count += 1,
                    None => counters.junk_count += 1,
                }
                link.connection.refuse_peer(Refusal::MalformedFrame, &mut effects);
            }
            Err(ReadError::Closed) => effects.must_close = true,
            Err(ReadError::Io(error)) => return self.close_failed_link(now, index, &error),
        }
        self.apply_effects(now, index, effects);
    }

    fn apply_effects(&mut self, now: Timestamp, index: usize, effects: Effects) {
        if let Some(refusal) = effects.refusal {
            self.record_refusal(index, refusal);
            self.write_link(now, index);
        }
        if effects.must_close {
            return self.close_link(now, index);
        }
        let link = self.get_link(index);
        if effects.is_newly_established {
            match link.dial_test.take() {
                Some(test) => return self.finish_dial_test(now, index, test),
                None => self.add_route(now, index),
            }
        }
        if let Some((requester, target)) = effects.dial_request {
            self.start_dial_test(now, requester, target);
        }
        for (client, key) in effects.dial_successes {
            self.record_dial_success(now, client, key);
        }
        effects.hints.into_iter().for_each(|hint| self.handle_hint(hint));
        // `add_route` closes a link that turns out to be redundant.
        if self.links[index].is_some() {
            if effects.is_probed {
                self.send_hints(index);
            }
            self.schedule_write(index);
        }
    }

    /// Call after anything that may have queued a frame or advanced the connection's deadline.
    pub(super) fn schedule_write(&mut self, index: usize) {
        let link = self.get_link(index);
        let deadline = link.connection.get_deadline();
        if !link.is_write_scheduled && !link.is_blocked && link.connection.sender.has_output() {
            link.is_write_scheduled = true;
            self.pending_writes.push(index);
        }
        self.deadline = self.deadline.min(deadline);
    }

    pub(super) fn write_link(&mut self, now: Timestamp, index: usize) {
        let Some(link) = &mut self.links[index] else { return };
        link.is_write_scheduled = false;
        // A lent link appears to have nothing queued. That clears `is_blocked`, so the job's own result
        // registers for writability again, and an edge that fired meanwhile is not lost.
        let result = link.connection.sender.write_queued();
        self.finish_write(now, index, result);
    }

    pub(super) fn finish_write(&mut self, now: Timestamp, index: usize, result: io::Result<usize>) {
        let token = self.get_token(index);
        let Some(link) = &mut self.links[index] else { return };
        let result = result.and_then(|sent_bytes| {
            self.context.counters.write_call_count += 1;
            self.context.counters.sent_bytes += sent_bytes as u64;
            let is_blocked = link.connection.sender.get_queued_bytes() > 0 && sent_bytes < MAX_WRITE_BYTES;
            if is_blocked == std::mem::replace(&mut link.is_blocked, is_blocked) {
                return Ok(());
            }
            let interest =
                if is_blocked { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
            self.registry.reregister(&mut SourceFd(&link.carrier.as_raw_fd()), token, interest)
        });
        match result {
            Ok(()) => self.schedule_write(index),
            Err(error) => self.close_failed_link(now, index, &error),
        }
    }
}
