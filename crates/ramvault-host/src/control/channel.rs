//! An encrypted connection to a host's control port.
//!
//! The caller opens with a frame of padding, or with a `ticket` if its last connection was evicted. The host answers
//! by starting Noise `NN`, and `authentication` then identifies both sides.

mod session;

use std::io::{self, Cursor, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use rustix::net::SendFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub(crate) use session::SessionChannel;
use socket2::{SockRef, TcpKeepalive};

use super::ticket::Ticket;

/// The first frame without a ticket. Release 0.3.0 requires this length, and ignores the content.
const OPENING_FRAME: [u8; 49] = [0; 49];
const NOISE_PATTERN: &str = "Noise_NN_25519_AESGCM_SHA256";
const NOISE_PROLOGUE: &[u8] = b"ramvault host control 2";
const MAX_HANDSHAKE_MESSAGE_BYTES: usize = 128;
const MAX_FRAME_BYTES: usize = u16::MAX as usize;
const MAX_CHUNK_BYTES: usize = MAX_FRAME_BYTES - 16;
/// The largest message is an enclave binary.
const MAX_MESSAGE_BYTES: usize = 512 << 20;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Unanswered probes end no request before `REQUEST_TIMEOUT`, because a partition may heal.
const KEEPALIVE_PROBE_COUNT: u32 = (super::REQUEST_TIMEOUT.as_secs() / KEEPALIVE_INTERVAL.as_secs()) as u32;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ChannelError {
    #[error("no response within the timeout")]
    Timeout,
    #[error(
        "the control handshake failed; the two sides may have different platform keys (see keys/platform.key on the host), or one runs release 0.1.0, which must be upgraded to 0.3.0 first"
    )]
    Handshake,
    /// The host closed the connection without an answer to the first frame.
    #[error("{}", Self::Handshake)]
    Closed,
    /// A host sends this text as its response, and a caller recognizes it.
    #[error("the host closed the connection before it had read the request")]
    Evicted,
    #[error("a control frame failed authentication")]
    Authentication(#[from] snow::Error),
    #[error("a control message exceeds {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error("the request of {requester:?} with key {key_fingerprint} is refused: {reason}")]
    Unauthorized { requester: String, key_fingerprint: String, reason: &'static str },
    #[error("malformed control message: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for ChannelError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => Self::Timeout,
            _ => Self::Io(error),
        }
    }
}

/// A stream whose deadline covers all operations together, so a slow peer cannot extend it.
struct DeadlineStream {
    stream: Arc<TcpStream>,
    deadline: Instant,
}

/// A machine that has rebooted resets the connection at the next probe. Otherwise a request that it had acknowledged
/// would wait for its whole timeout.
pub(super) fn connect_with_keepalive(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let stream = TcpStream::connect_timeout(&address, timeout)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive.with_retries(KEEPALIVE_PROBE_COUNT))?;
    Ok(stream)
}

impl DeadlineStream {
    fn new(stream: impl Into<Arc<TcpStream>>, deadline: Instant) -> io::Result<Self> {
        let stream = stream.into();
        stream.set_nodelay(true)?;
        Ok(Self { stream, deadline })
    }

    fn write_handshake(
        &mut self,
        state: &mut snow::HandshakeState,
        payload: &[u8],
    ) -> Result<(), ChannelError> {
        let mut buffer = [0; MAX_HANDSHAKE_MESSAGE_BYTES];
        let length = state.write_message(payload, &mut buffer)?;
        Ok(self.write_frame(&buffer[..length])?)
    }

    fn get_timeout(&self) -> io::Result<Option<Duration>> {
        let timeout = self.deadline.saturating_duration_since(Instant::now());
        if timeout.is_zero() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(Some(timeout)) }
    }

    fn write_frame(&mut self, body: &[u8]) -> io::Result<()> {
        self.write_all(&encode_frame(body))
    }

    fn read_frame(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; 2];
        self.read_exact(&mut length)?;
        let mut body = vec![0; u16::from_be_bytes(length).into()];
        self.read_exact(&mut body)?;
        Ok(body)
    }
}

impl Read for DeadlineStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.set_read_timeout(self.get_timeout()?)?;
        (&*self.stream).read(buffer)
    }
}

impl Write for DeadlineStream {
    /// It does not wait once the stream's input has ended, which is how the listener evicts a connection.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        loop {
            let timeout =
                self.get_timeout()?.map(Timespec::try_from).transpose().map_err(io::Error::other)?;
            match rustix::net::send(&*self.stream, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) => {}
                result => return Ok(result?),
            }
            let mut descriptors = [PollFd::new(&*self.stream, PollFlags::OUT | PollFlags::RDHUP)];
            rustix::event::poll(&mut descriptors, timeout.as_ref())?;
            if descriptors[0].revents() == PollFlags::RDHUP {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn encode_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u16).to_be_bytes(), body].concat()
}

/// An authenticated empty chunk ends a message, so truncation is detected.
fn iter_chunks(message: &[u8]) -> impl Iterator<Item = &[u8]> {
    message.chunks(MAX_CHUNK_BYTES).chain([&[][..]])
}

fn encrypt_chunk(session: &mut snow::TransportState, chunk: &[u8]) -> Result<Vec<u8>, ChannelError> {
    let mut body = vec![0; chunk.len() + MAX_FRAME_BYTES - MAX_CHUNK_BYTES];
    let length = session.write_message(chunk, &mut body)?;
    body.truncate(length);
    Ok(body)
}

fn decrypt_chunk(session: &mut snow::TransportState, body: &[u8]) -> Result<Vec<u8>, ChannelError> {
    let mut chunk = vec![0; body.len()];
    let length = session.read_message(body, &mut chunk)?;
    chunk.truncate(length);
    Ok(chunk)
}

/// Returns whether `message` is complete.
fn append_chunk(message: &mut Vec<u8>, chunk: &[u8], max_bytes: usize) -> Result<bool, ChannelError> {
    if message.len() + chunk.len() > max_bytes {
        return Err(ChannelError::TooLarge { max_bytes });
    }
    message.extend_from_slice(chunk);
    Ok(chunk.is_empty())
}

/// Returns the payload of a handshake message.
fn read_handshake(state: &mut snow::HandshakeState, frame: &[u8]) -> Result<Vec<u8>, ChannelError> {
    let mut buffer = [0; MAX_HANDSHAKE_MESSAGE_BYTES];
    let length = state.read_message(frame, &mut buffer).map_err(|_| ChannelError::Handshake)?;
    Ok(buffer[..length].to_vec())
}

pub(crate) struct ControlChannel {
    stream: DeadlineStream,
    session: snow::TransportState,
    handshake_hash: Vec<u8>,
}

impl ControlChannel {
    pub(super) fn connect(
        address: SocketAddr,
        ticket: Option<Ticket>,
        known_generation: u64,
        timeout: Duration,
    ) -> Result<Self, ChannelError> {
        let deadline = Instant::now() + timeout;
        let mut stream = DeadlineStream::new(connect_with_keepalive(address, timeout)?, deadline)?;
        stream.write_frame(ticket.as_ref().map_or(&OPENING_FRAME, |ticket| &ticket.0))?;
        let frame = stream.read_frame().map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => ChannelError::Closed,
            _ => error.into(),
        })?;
        let mut state = create_noise_builder()?.build_responder()?;
        read_handshake(&mut state, &frame)?;
        stream.write_handshake(&mut state, &known_generation.to_be_bytes())?;
        Self::new(stream, state)
    }

    /// Also returns the generation of the caller's key chain. It calls `handle_ticket` before it answers.
    pub(super) fn accept(
        stream: impl Into<Arc<TcpStream>>,
        timeout: Duration,
        handle_ticket: impl FnOnce(Ticket),
    ) -> Result<(Self, u64), ChannelError> {
        let mut stream = DeadlineStream::new(stream, Instant::now() + timeout)?;
        let frame = stream.read_frame()?;
        if let Ok(bytes) = frame[..].try_into() {
            handle_ticket(Ticket(bytes));
        } else if frame.len() != OPENING_FRAME.len() {
            return Err(ChannelError::Handshake);
        }
        let mut state = create_noise_builder()?.build_initiator()?;
        stream.write_handshake(&mut state, &[])?;
        let payload = read_handshake(&mut state, &stream.read_frame()?)?;
        let known_generation = u64::from_be_bytes(*payload.first_chunk().ok_or(ChannelError::Handshake)?);
        Ok((Self::new(stream, state)?, known_generation))
    }

    fn new(stream: DeadlineStream, state: snow::HandshakeState) -> Result<Self, ChannelError> {
        let handshake_hash = state.get_handshake_hash().to_vec();
        Ok(Self { stream, session: state.into_transport_mode()?, handshake_hash })
    }

    /// Unique to this connection, because it covers both ephemeral keys.
    pub(super) fn handshake_hash(&self) -> &[u8] {
        &self.handshake_hash
    }

    /// Gives all later operations `timeout` in total.
    pub fn reset_timeout(&mut self, timeout: Duration) {
        self.stream.deadline = Instant::now() + timeout;
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) -> Result<(), ChannelError> {
        iter_chunks(bytes).try_for_each(|chunk| self.send_chunk(chunk))
    }

    /// Like [`Self::send_bytes`], in constant memory.
    pub fn send_stream(&mut self, mut source: impl Read) -> Result<(), ChannelError> {
        let mut chunk = vec![0; MAX_CHUNK_BYTES];
        loop {
            let length = source.read(&mut chunk)?;
            self.send_chunk(&chunk[..length])?;
            if length == 0 {
                return Ok(());
            }
        }
    }

    fn send_chunk(&mut self, chunk: &[u8]) -> Result<(), ChannelError> {
        Ok(self.stream.write_frame(&encrypt_chunk(&mut self.session, chunk)?)?)
    }

    /// Lets `consume` read the next message in constant memory, and discards what it leaves, so that the sender
    /// still gets a response. The reader fails, and never ends, if the message is incomplete.
    pub fn receive_stream<T>(&mut self, consume: impl FnOnce(&mut dyn Read) -> T) -> Result<T, ChannelError> {
        let mut reader =
            MessageReader { channel: self, chunk: Cursor::default(), received_bytes: 0, result: None };
        let output = consume(&mut reader);
        let discarded = io::copy(&mut reader, &mut io::sink());
        reader.result.transpose()?;
        Ok(discarded.map(|_| output)?)
    }

    #[cfg(test)]
    pub fn receive_bytes(&mut self) -> Result<Vec<u8>, ChannelError> {
        self.receive_bytes_up_to(MAX_MESSAGE_BYTES)
    }

    fn receive_chunk(&mut self) -> Result<Vec<u8>, ChannelError> {
        decrypt_chunk(&mut self.session, &self.stream.read_frame()?)
    }

    pub(super) fn receive_bytes_up_to(&mut self, max_bytes: usize) -> Result<Vec<u8>, ChannelError> {
        let mut message = Vec::new();
        while !append_chunk(&mut message, &self.receive_chunk()?, max_bytes)? {}
        Ok(message)
    }

    pub fn send_json(&mut self, message: &impl Serialize) -> Result<(), ChannelError> {
        self.send_bytes(&serde_json::to_vec(message)?)
    }

    pub fn receive_json<T: DeserializeOwned>(&mut self) -> Result<T, ChannelError> {
        self.receive_json_up_to(MAX_MESSAGE_BYTES)
    }

    pub fn receive_json_up_to<T: DeserializeOwned>(&mut self, max_bytes: usize) -> Result<T, ChannelError> {
        Ok(serde_json::from_slice(&self.receive_bytes_up_to(max_bytes)?)?)
    }
}

struct MessageReader<'a> {
    channel: &'a mut ControlChannel,
    chunk: Cursor<Vec<u8>>,
    received_bytes: usize,
    /// How the message ended, once it has.
    result: Option<Result<(), ChannelError>>,
}

impl Read for MessageReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.result.is_none() && self.chunk.position() == self.chunk.get_ref().len() as u64 {
            match self.channel.receive_chunk() {
                Ok(chunk) if chunk.is_empty() => self.result = Some(Ok(())),
                Ok(chunk) if self.received_bytes + chunk.len() <= MAX_MESSAGE_BYTES => {
                    self.received_bytes += chunk.len();
                    self.chunk = Cursor::new(chunk);
                }
                Ok(_) => self.result = Some(Err(ChannelError::TooLarge { max_bytes: MAX_MESSAGE_BYTES })),
                Err(error) => self.result = Some(Err(error)),
            }
        }
        match &self.result {
            Some(Err(error)) => Err(io::Error::other(error.to_string())),
            _ => self.chunk.read(buffer),
        }
    }
}

fn create_noise_builder() -> Result<snow::Builder<'static>, snow::Error> {
    snow::Builder::new(NOISE_PATTERN.parse()?).prologue(NOISE_PROLOGUE)
}

#[test]
fn a_write_to_a_peer_that_does_not_read_ends_at_the_deadline() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let mut stream = DeadlineStream::new(stream, Instant::now() + Duration::from_millis(500)).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(io::copy(&mut io::repeat(0), &mut stream)));
    let error = receiver.recv_timeout(Duration::from_secs(60)).unwrap().unwrap_err();
    assert!(matches!(error.kind(), io::ErrorKind::TimedOut | io::ErrorKind::WouldBlock), "{error}");
}

#[test]
fn a_write_to_a_peer_that_does_not_read_ends_at_an_eviction() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let socket = Arc::new(TcpStream::connect(listener.local_addr().unwrap()).unwrap());
    let mut stream = DeadlineStream::new(socket.clone(), Instant::now() + Duration::from_secs(60)).unwrap();
    let writer = std::thread::spawn(move || io::copy(&mut io::repeat(0), &mut stream));
    socket.shutdown(std::net::Shutdown::Read).unwrap();
    assert_eq!(writer.join().unwrap().unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
}
