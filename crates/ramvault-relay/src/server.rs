//! The host's end of a relay: one thread for each client.

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::Socket;

use crate::chunk::{ChunkEvent, ChunkReader, MAX_CHUNK_BYTES, append_header};
use crate::frame_scanner::FrameScanner;
use crate::socket::BufferedSocket;
use crate::{MAX_STREAMS, READ_BUFFER_BYTES};

/// The longest that output waits for the other members that the same packet went to. It does not wait once they
/// have answered, nor for one that left its previous input unanswered. It is far above a member's usual time,
/// because a second packet costs the client more than the wait (`journal/relay.md`).
const REPLY_TIMEOUT: Duration = Duration::from_millis(1);
/// What may wait for members whose socket buffers are full. Beyond it, the stream that adds to it closes.
const MAX_MEMBER_BACKLOG_BYTES: usize = 4 << 20;
/// A member's output is read only while the client takes it, so only a flood of markers reaches this.
const MAX_CLIENT_BACKLOG_BYTES: usize = 1 << 20;
/// Output stays in the members' sockets while this much is unsent, so that a bulk read does not queue ahead of
/// an acknowledgment.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
/// TCP alone would retransmit to a lost machine for minutes.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);
/// A client probes each session every 20 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// It also limits the time until a member has authenticated the client.
const EMPTY_TIMEOUT: Duration = Duration::from_secs(5);
/// Until a member has authenticated the client, further streams are closed, and further input stays unread.
const MAX_UNAUTHENTICATED_STREAMS: usize = 1024;
const MAX_UNAUTHENTICATED_BYTES: usize = 1 << 20;
const CLIENT_CLOSE_KINDS: [ErrorKind; 3] =
    [ErrorKind::UnexpectedEof, ErrorKind::ConnectionReset, ErrorKind::BrokenPipe];
const CLIENT_TOKEN: Token = Token(usize::MAX);

struct Member {
    socket: BufferedSocket,
    has_unanswered_input: bool,
    scanner: FrameScanner,
}

struct Session<F> {
    find_member: F,
    poll: Poll,
    client: BufferedSocket,
    reader: ChunkReader,
    members: HashMap<u32, Member>,
    readable_ids: VecDeque<u32>,
    member_backlog_bytes: usize,
    output: Vec<u8>,
    /// The streams whose answers `output` waits for, until `reply_deadline`.
    awaited_ids: Vec<u32>,
    reply_deadline: Instant,
    idle_deadline: Instant,
    empty_deadline: Instant,
    is_authenticated: bool,
    /// The totals since the connection began.
    opened_stream_count: usize,
    received_bytes: usize,
}

/// Connects a client's streams to members until the client leaves. `find_member` returns the address of the
/// member at a port, and no other address is dialed. Calls `admit_peer` once a member has authenticated the
/// client, and ends if that returns false.
pub fn serve_relay_connection(
    connection: &TcpStream,
    find_member: impl Fn(u16) -> Option<SocketAddr>,
    admit_peer: impl FnOnce() -> bool,
) -> io::Result<()> {
    let (socket, poll, now) = (Socket::from(connection.try_clone()?), Poll::new()?, Instant::now());
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    let mut session = Session {
        find_member,
        client: BufferedSocket::register(socket, poll.registry(), CLIENT_TOKEN)?,
        poll,
        reader: ChunkReader::default(),
        members: HashMap::new(),
        readable_ids: VecDeque::new(),
        member_backlog_bytes: 0,
        output: Vec::new(),
        awaited_ids: Vec::new(),
        reply_deadline: now,
        idle_deadline: now + IDLE_TIMEOUT,
        empty_deadline: now + EMPTY_TIMEOUT,
        is_authenticated: false,
        opened_stream_count: 0,
        received_bytes: 0,
    };
    let (mut events, mut buffer) = (Events::with_capacity(256), vec![0; READ_BUFFER_BYTES]);
    let mut admit_peer = Some(admit_peer);
    loop {
        if admit_peer.take_if(|_| session.is_authenticated).is_some_and(|admit_peer| !admit_peer()) {
            return Ok(());
        }
        match session.run_iteration(&mut events, &mut buffer) {
            Err(error) if CLIENT_CLOSE_KINDS.contains(&error.kind()) => {
                session.members.into_values().for_each(|member| member.socket.close_gracefully());
                return Ok(());
            }
            Err(error) if error.kind() != ErrorKind::Interrupted => {
                if session.is_authenticated {
                    connection.shutdown(Shutdown::Both).ok();
                    session.wait_for_member_timeouts(&mut events, &mut buffer);
                }
                return Err(error);
            }
            _ => {}
        }
    }
}

impl<F: Fn(u16) -> Option<SocketAddr>> Session<F> {
    fn run_iteration(&mut self, events: &mut Events, buffer: &mut [u8]) -> io::Result<()> {
        self.wait_for_events(events)?;
        let now = Instant::now();
        if self.is_authenticated && !self.members.is_empty() {
            self.empty_deadline = now + EMPTY_TIMEOUT;
        }
        for event in &*events {
            let Ok(id) = u32::try_from(event.token().0) else {
                self.client.record_readiness(event);
                continue;
            };
            let Some(member) = self.members.get_mut(&id) else { continue };
            let was_readable = member.socket.is_readable;
            member.socket.record_readiness(event);
            if member.socket.is_readable && !was_readable {
                self.readable_ids.push_back(id);
            }
            self.write_member(id, &[]);
        }
        self.read_members(&mut buffer[..MAX_CHUNK_BYTES]);
        // Before the next packet, whose members the finished answers would otherwise wait for.
        let result = self.write_client(now);
        // Also after a failed write, because a client closes right after its last commit.
        let read_result = match self.can_read_client() {
            true => self.read_client(now, buffer),
            false if self.client.is_closing => Err(ErrorKind::UnexpectedEof.into()),
            false => Ok(()),
        };
        // Only the first call reports a timeout. A later read looks like a close.
        result.and(read_result)?;
        self.write_client(now)?;
        if now >= self.idle_deadline.min(self.empty_deadline) {
            return Err(io::Error::new(
                ErrorKind::TimedOut,
                "the connection has no authenticated stream or no input",
            ));
        }
        Ok(())
    }

    /// A member takes a close for the client's exit. This client may only be cut off, so each member must end its
    /// stream itself, by its own timeout or for the client's next session.
    fn wait_for_member_timeouts(&mut self, events: &mut Events, buffer: &mut [u8]) {
        let deadline = Instant::now() + IDLE_TIMEOUT;
        while !self.members.is_empty() && Instant::now() < deadline {
            let has_input = self.members.values().any(|member| member.socket.is_readable);
            let timeout =
                if has_input { Duration::ZERO } else { deadline.saturating_duration_since(Instant::now()) };
            if self
                .poll
                .poll(events, Some(timeout))
                .is_err_and(|error| error.kind() != ErrorKind::Interrupted)
            {
                return;
            }
            for event in &*events {
                let member = u32::try_from(event.token().0).ok().and_then(|id| self.members.get_mut(&id));
                member.into_iter().for_each(|member| member.socket.record_readiness(event));
            }
            self.members.retain(|_, Member { socket, .. }| {
                !socket.is_readable || socket.receive_bytes(buffer).is_ok()
            });
        }
    }

    fn can_read_client(&self) -> bool {
        self.client.is_readable && (self.is_authenticated || self.received_bytes < MAX_UNAUTHENTICATED_BYTES)
    }

    fn wait_for_events(&mut self, events: &mut Events) -> io::Result<()> {
        let can_read_members = !self.readable_ids.is_empty() && self.client.get_backlog_bytes() == 0;
        let timeout = if self.can_read_client() || can_read_members {
            Duration::ZERO
        } else if self.output.is_empty() {
            self.idle_deadline.min(self.empty_deadline).saturating_duration_since(Instant::now())
        } else {
            // `Poll` rounds a timeout up to whole milliseconds.
            let timeout = self.reply_deadline.saturating_duration_since(Instant::now());
            let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
            rustix::event::poll(&mut [PollFd::new(self.poll.registry(), PollFlags::IN)], Some(&timeout))?;
            Duration::ZERO
        };
        self.poll.poll(events, Some(timeout))
    }

    fn read_client(&mut self, now: Instant, buffer: &mut [u8]) -> io::Result<()> {
        let mut input = self.client.receive_bytes(buffer)?;
        self.idle_deadline = now + IDLE_TIMEOUT;
        self.received_bytes += input.len();
        while let Some((id, event)) = self.reader.read_event(&mut input) {
            match event {
                ChunkEvent::Open { port } => self.open_stream(id, port)?,
                ChunkEvent::Data(bytes) => {
                    self.await_reply(now, id);
                    self.write_member(id, bytes);
                }
                ChunkEvent::Close => self.close_stream(id),
                ChunkEvent::Marker => append_header(&mut self.output, id, 0, 0),
            }
        }
        Ok(())
    }

    fn open_stream(&mut self, id: u32, port: u16) -> io::Result<()> {
        if self.members.len() >= MAX_STREAMS || self.members.contains_key(&id) {
            return Err(io::Error::other(format!("stream {id} is open, or {MAX_STREAMS} streams are")));
        }
        let connect = |address| -> io::Result<_> {
            let socket = BufferedSocket::connect(address, self.poll.registry(), Token(id as usize))?;
            // A member must not take this relay's exit for the client's.
            socket.enable_reset_on_close()?;
            Ok(socket)
        };
        self.opened_stream_count += 1;
        let is_allowed = self.is_authenticated || self.opened_stream_count <= MAX_UNAUTHENTICATED_STREAMS;
        match is_allowed.then_some(port).and_then(&self.find_member).map(connect) {
            Some(Ok(socket)) => {
                let member = Member { socket, has_unanswered_input: false, scanner: FrameScanner::default() };
                self.members.insert(id, member);
            }
            _ => append_header(&mut self.output, id, 0, 0),
        }
        Ok(())
    }

    fn close_stream(&mut self, id: u32) {
        if let Some(member) = self.members.remove(&id) {
            self.member_backlog_bytes -= member.socket.get_backlog_bytes();
            member.socket.close_gracefully();
            self.awaited_ids.retain(|other| *other != id);
            append_header(&mut self.output, id, 0, 0);
        }
    }

    fn await_reply(&mut self, now: Instant, id: u32) {
        let Some(member) = self.members.get_mut(&id) else { return };
        if !std::mem::replace(&mut member.has_unanswered_input, true) {
            if self.awaited_ids.is_empty() {
                self.reply_deadline = now + REPLY_TIMEOUT;
            }
            self.awaited_ids.push(id);
        }
    }

    fn write_member(&mut self, id: u32, bytes: &[u8]) {
        let Some(Member { socket, .. }) = self.members.get_mut(&id) else { return };
        let previous_bytes = socket.get_backlog_bytes();
        let result = socket.send_bytes(bytes);
        self.member_backlog_bytes = self.member_backlog_bytes - previous_bytes + socket.get_backlog_bytes();
        if result.is_err() || self.member_backlog_bytes > MAX_MEMBER_BACKLOG_BYTES {
            self.close_stream(id);
        }
    }

    /// Reads the members in turn, until `output` has a chunk's worth.
    fn read_members(&mut self, buffer: &mut [u8]) {
        while self.client.get_backlog_bytes() == 0
            && self.output.len() < MAX_CHUNK_BYTES
            && let Some(id) = self.readable_ids.pop_front()
        {
            let Some(member) = self.members.get_mut(&id) else { continue };
            match member.socket.receive_bytes(buffer) {
                Ok([]) => {}
                Ok(bytes) => {
                    append_header(&mut self.output, id, 0, bytes.len());
                    self.output.extend_from_slice(bytes);
                    self.is_authenticated = self.is_authenticated || member.scanner.find_sealed_frame(bytes);
                    member.has_unanswered_input = false;
                    self.awaited_ids.retain(|other| *other != id);
                    if member.socket.is_readable {
                        self.readable_ids.push_back(id);
                    }
                }
                Err(_) => self.close_stream(id),
            }
        }
    }

    fn write_client(&mut self, now: Instant) -> io::Result<()> {
        if now >= self.reply_deadline {
            self.awaited_ids.clear();
        }
        let is_complete = self.awaited_ids.is_empty() || self.output.len() >= MAX_CHUNK_BYTES;
        let length = if is_complete { self.output.len() } else { 0 };
        self.client.send_bytes(&self.output[..length])?;
        self.output.drain(..length);
        if self.client.get_backlog_bytes() > MAX_CLIENT_BACKLOG_BYTES {
            return Err(io::Error::other(format!("the client left {MAX_CLIENT_BACKLOG_BYTES} bytes unread")));
        }
        Ok(())
    }
}
