//! Accepted connections that have no thread yet.
//!
//! The kernel's queue drops connections whoever opens them. This one costs a few system calls per connection, so it
//! can empty that queue during a flood, and it drops those of the busiest address.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::ops::Bound;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::io::Errno;
use rustix::net::RecvFlags;

use crate::control::{HANDSHAKE_TIMEOUT, TICKET_BYTES};

/// The most connections that one call accepts.
pub(super) const MAX_BATCH_SIZE: usize = 64;
/// A caller sends its first frame at once, so few connections without one belong to callers.
const MAX_SILENT_CONNECTIONS: usize = 64;
const LISTENER_ID: u64 = 0;

/// What the length of a connection's first frame shows. Among classes of one size, the greatest loses a connection.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FirstFrame {
    Ticket,
    Other,
    /// Such a connection gets no thread.
    Absent,
}

type Class = (IpAddr, FirstFrame);

pub(super) struct ConnectionQueue<'a> {
    listener: &'a TcpListener,
    epoll: OwnedFd,
    capacity: usize,
    /// The streams by id, which rises with the time of the accept. No class is empty.
    classes: BTreeMap<Class, BTreeMap<u64, TcpStream>>,
    /// The class and the time of the accept, by id.
    entries: BTreeMap<u64, (Class, Instant)>,
    /// The entries with `FirstFrame::Absent`.
    silent_count: usize,
    last_id: u64,
    last_served_class: Option<Class>,
}

/// Returns `None` if the peer has closed `stream` without any data.
fn peek_first_frame(stream: &TcpStream) -> Option<FirstFrame> {
    let mut length = [0; 2];
    match rustix::net::recv(stream, &mut length, RecvFlags::PEEK | RecvFlags::DONTWAIT) {
        Err(Errno::AGAIN) => Some(FirstFrame::Absent),
        Ok((0, _)) | Err(_) => None,
        Ok(_) if usize::from(u16::from_be_bytes(length)) == TICKET_BYTES => Some(FirstFrame::Ticket),
        Ok(_) => Some(FirstFrame::Other),
    }
}

impl<'a> ConnectionQueue<'a> {
    pub fn new(listener: &'a TcpListener, capacity: usize) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        epoll::add(&epoll, listener, EventData::new_u64(LISTENER_ID), EventFlags::IN)?;
        let (classes, entries) = Default::default();
        Ok(Self {
            listener,
            epoll,
            capacity,
            classes,
            entries,
            silent_count: 0,
            last_id: LISTENER_ID,
            last_served_class: None,
        })
    }

    /// Waits for at most `timeout` for connections or their first bytes. Closes those older than `HANDSHAKE_TIMEOUT`.
    pub fn receive_connections(&mut self, timeout: Duration) -> io::Result<()> {
        let mut events = Vec::with_capacity(2 * MAX_BATCH_SIZE);
        let timeout = Timespec::try_from(timeout).map_err(io::Error::other)?;
        match epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&timeout)) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        for id in events.iter().map(|event| event.data.u64()) {
            if let Some((stream, peer_ip, accept_time)) = self.remove_connection(id) {
                epoll::delete(&self.epoll, &stream)?;
                self.insert_connection(id, stream, peer_ip, accept_time)?;
            }
        }
        while let Some((&id, (_, accept_time))) = self.entries.first_key_value()
            && accept_time.elapsed() >= HANDSHAKE_TIMEOUT
        {
            self.remove_connection(id);
        }
        (0..MAX_BATCH_SIZE).try_for_each(|_| self.accept_connection()).or_else(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Ok(()),
            _ => Err(error),
        })
    }

    fn accept_connection(&mut self) -> io::Result<()> {
        let (stream, peer) = self.listener.accept()?;
        self.last_id += 1;
        self.insert_connection(self.last_id, stream, peer.ip(), Instant::now())?;
        let has_silent_excess = self.silent_count > MAX_SILENT_CONNECTIONS;
        if has_silent_excess || self.entries.len() > self.capacity {
            let classes = self
                .classes
                .iter()
                .filter(|((_, frame), _)| !has_silent_excess || *frame == FirstFrame::Absent);
            let ranks = classes.filter_map(|(&(_, first_frame), streams)| {
                Some((streams.len(), first_frame, Reverse(*streams.keys().next()?)))
            });
            ranks.max().and_then(|(.., Reverse(id))| self.remove_connection(id));
        }
        Ok(())
    }

    fn insert_connection(
        &mut self,
        id: u64,
        stream: TcpStream,
        peer_ip: IpAddr,
        accept_time: Instant,
    ) -> io::Result<()> {
        let Some(first_frame) = peek_first_frame(&stream) else { return Ok(()) };
        if first_frame == FirstFrame::Absent {
            epoll::add(&self.epoll, &stream, EventData::new_u64(id), EventFlags::IN | EventFlags::ONESHOT)?;
            self.silent_count += 1;
        }
        self.entries.insert(id, ((peer_ip, first_frame), accept_time));
        self.classes.entry((peer_ip, first_frame)).or_default().insert(id, stream);
        Ok(())
    }

    fn remove_connection(&mut self, id: u64) -> Option<(TcpStream, IpAddr, Instant)> {
        let (class, accept_time) = self.entries.remove(&id)?;
        self.silent_count -= usize::from(class.1 == FirstFrame::Absent);
        let streams = self.classes.get_mut(&class)?;
        let stream = streams.remove(&id)?;
        if streams.is_empty() {
            self.classes.remove(&class);
        }
        Some((stream, class.0, accept_time))
    }

    /// Returns the oldest connection of the next class that has sent data. The classes take turns.
    pub fn pop_connection(&mut self) -> Option<(TcpStream, IpAddr)> {
        let start = self.last_served_class.map_or(Bound::Unbounded, Bound::Excluded);
        let mut classes = self.classes.range((start, Bound::Unbounded)).chain(&self.classes);
        let (&class, streams) = classes.find(|((_, first_frame), _)| *first_frame != FirstFrame::Absent)?;
        self.last_served_class = Some(class);
        self.remove_connection(*streams.keys().next()?).map(|(stream, peer_ip, _)| (stream, peer_ip))
    }
}
