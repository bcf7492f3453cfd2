//! Copies bytes between local sockets, the streams, and one TCP connection. Both ends run this.
//!
//! A chunk is a stream id (`u32`), a port (`u16`), a length (`u16`) and that many bytes, all little-endian.
//! A port other than 0 opens the stream, and length 0 closes it.

use std::collections::HashMap;
use std::io::{self, BufReader, Read};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, SendFlags};
use socket2::Socket;

const HEADER_BYTES: usize = 8;
const MAX_CHUNK_BYTES: usize = u16::MAX as usize;
const READ_BUFFER_BYTES: usize = 256 << 10;
/// Beyond it, the tunnel closes.
const MAX_STREAMS: usize = 4096;
/// The most streams that one write takes a chunk from.
const MAX_CHUNKS_PER_WRITE: usize = 128;
/// TCP alone would retransmit to a lost machine for minutes, and every redial would join that connection.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECTION_TOKEN: u64 = u64::MAX;

struct Stream {
    socket: Arc<Socket>,
    /// What the next chunk opens, or 0.
    port: u16,
}

pub(super) struct Tunnel {
    pub connection: Socket,
    /// Level-triggered, so one read per stream and write is enough.
    epoll: OwnedFd,
    /// `None` once the tunnel has closed.
    streams: Mutex<Option<HashMap<u32, Stream>>>,
}

impl Tunnel {
    /// `connection` must be blocking, and connected before [`run`](Self::run).
    pub fn new(connection: Socket) -> io::Result<Self> {
        connection.set_tcp_nodelay(true)?;
        connection.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        Ok(Self { connection, epoll, streams: Mutex::new(Some(HashMap::new())) })
    }

    fn lock_streams(&self) -> MutexGuard<'_, Option<HashMap<u32, Stream>>> {
        self.streams.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `socket` must be blocking. The other end connects the stream to `port`, unless that is 0.
    pub fn add_stream(&self, id: u32, socket: Socket, port: u16) -> io::Result<()> {
        let mut streams = self.lock_streams();
        let streams = streams.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        if streams.len() >= MAX_STREAMS || streams.contains_key(&id) {
            return Err(io::Error::other(format!("stream {id} is open, or {MAX_STREAMS} streams are")));
        }
        epoll::add(&self.epoll, &socket, epoll::EventData::new_u64(id.into()), epoll::EventFlags::IN)?;
        streams.insert(id, Stream { socket: Arc::new(socket), port });
        Ok(())
    }

    pub fn is_closed(&self) -> bool {
        self.lock_streams().is_none()
    }

    /// Closes the connection and every stream.
    pub fn close(&self) {
        let _ = self.connection.shutdown(Shutdown::Both);
        for stream in self.lock_streams().take().unwrap_or_default().into_values() {
            let _ = stream.socket.shutdown(Shutdown::Both);
        }
    }

    /// Copies until the connection ends. Output waits `get_delay` for more, so that it shares a packet.
    /// The connection ends if it has no stream after `empty_timeout` without output.
    /// `open_stream` connects a stream that the other end opens to a port.
    pub fn run(
        &self,
        get_delay: impl Fn() -> Duration,
        empty_timeout: Option<Duration>,
        open_stream: impl Fn(u16) -> io::Result<Socket> + Send,
    ) -> io::Result<()> {
        thread::scope(|scope| {
            let receiver = thread::Builder::new().name("ramvault-relay".into()).spawn_scoped(scope, || {
                let result = self.receive_chunks(open_stream);
                // Wakes the sender.
                let _ = self.connection.shutdown(Shutdown::Read);
                result
            });
            let result = receiver.map(|receiver| (self.send_chunks(get_delay, empty_timeout), receiver));
            self.close();
            let (result, receiver) = result?;
            result.and(receiver.join().expect("receive_chunks does not panic"))
        })
    }

    fn send_chunks(
        &self,
        get_delay: impl Fn() -> Duration,
        empty_timeout: Option<Duration>,
    ) -> io::Result<()> {
        let token = epoll::EventData::new_u64(CONNECTION_TOKEN);
        epoll::add(&self.epoll, &self.connection, token, epoll::EventFlags::RDHUP)?;
        let mut events = Vec::with_capacity(MAX_CHUNKS_PER_WRITE);
        let (mut input, mut output) = (vec![0; MAX_CHUNK_BYTES], Vec::new());
        let wait_for_events = |events: &mut Vec<_>, timeout| {
            events.clear();
            retry_on_intr(|| epoll::wait(&self.epoll, spare_capacity(events), timeout))
        };
        let no_timeout = Timespec::default();
        let empty_timeout = empty_timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        loop {
            // A chunk's worth fills a packet, so more is probably waiting.
            if output.len() < MAX_CHUNK_BYTES {
                if wait_for_events(&mut events, empty_timeout.as_ref())? == 0
                    && self.lock_streams().as_ref().is_none_or(HashMap::is_empty)
                {
                    return Err(io::Error::new(io::ErrorKind::TimedOut, "the connection has no stream"));
                }
                thread::sleep(get_delay());
            }
            wait_for_events(&mut events, Some(&no_timeout))?;
            output.clear();
            for id in events.iter().filter_map(|event| u32::try_from({ event.data }.u64()).ok()) {
                self.read_chunk(id, &mut input, &mut output)?;
            }
            send_all(&self.connection, &output)?;
            if events.iter().any(|event| { event.data }.u64() == CONNECTION_TOKEN) {
                return Ok(());
            }
        }
    }

    fn read_chunk(&self, id: u32, input: &mut [u8], output: &mut Vec<u8>) -> io::Result<()> {
        let mut streams = self.lock_streams();
        let streams = streams.as_mut().ok_or(io::ErrorKind::NotConnected)?;
        let Some(stream) = streams.get_mut(&id) else { return Ok(()) };
        let length = match rustix::net::recv(&stream.socket, &mut *input, RecvFlags::DONTWAIT) {
            Err(Errno::WOULDBLOCK | Errno::INTR) => return Ok(()),
            result => result.map_or(0, |(length, _)| length),
        };
        output.extend(id.to_le_bytes());
        output.extend(std::mem::take(&mut stream.port).to_le_bytes());
        output.extend((length as u16).to_le_bytes());
        output.extend_from_slice(&input[..length]);
        if length == 0 {
            epoll::delete(&self.epoll, &stream.socket)?;
            streams.remove(&id);
        }
        Ok(())
    }

    fn receive_chunks(&self, open_stream: impl Fn(u16) -> io::Result<Socket>) -> io::Result<()> {
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, &self.connection);
        let (mut header, mut buffer) = ([0; HEADER_BYTES], vec![0; MAX_CHUNK_BYTES]);
        loop {
            match reader.read_exact(&mut header) {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
                result => result?,
            }
            let [id @ .., port_low, port_high, length_low, length_high] = header;
            let (id, port) = (u32::from_le_bytes(id), u16::from_le_bytes([port_low, port_high]));
            let bytes = &mut buffer[..u16::from_le_bytes([length_low, length_high]).into()];
            reader.read_exact(bytes)?;
            if port != 0 {
                self.add_stream(id, open_stream(port)?, 0)?;
            }
            let socket =
                self.lock_streams().as_ref().and_then(|streams| Some(streams.get(&id)?.socket.clone()));
            // The sender then reads the end of the stream, reports it and removes the stream.
            if let Some(socket) = socket.filter(|socket| bytes.is_empty() || send_all(socket, bytes).is_err())
            {
                let _ = socket.shutdown(Shutdown::Both);
            }
        }
    }
}

/// Unlike `write_all`, it raises no SIGPIPE.
fn send_all(socket: &Socket, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        bytes = &bytes[retry_on_intr(|| rustix::net::send(socket, bytes, SendFlags::NOSIGNAL))?..];
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Type};

    use super::*;

    #[test]
    fn refuses_a_stream_beyond_the_limit() {
        let create_socket = || Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let tunnel = Tunnel::new(create_socket()).unwrap();
        // These streams share a socket, so that the test needs few descriptors.
        let socket = Arc::new(create_socket());
        let streams = (1..MAX_STREAMS as u32).map(|id| (id, Stream { socket: socket.clone(), port: 0 }));
        tunnel.lock_streams().as_mut().unwrap().extend(streams);
        tunnel.add_stream(0, create_socket(), 0).unwrap();
        let error = tunnel.add_stream(u32::MAX, create_socket(), 0).unwrap_err();
        assert!(error.to_string().contains("4096 streams"), "{error}");
    }
}
