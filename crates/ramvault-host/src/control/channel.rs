//! An authenticated, encrypted connection between an operator's command and a host.
//!
//! Both sides prove the control key in a Noise `NNpsk0` handshake. Requests travel only after the
//! host's fresh ephemeral key is mixed in, so a recorded connection cannot be replayed.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;

const NOISE_PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"ramvault host control 1";
const MAX_FRAME_BYTES: usize = u16::MAX as usize;
const MAX_CHUNK_BYTES: usize = MAX_FRAME_BYTES - 16;
/// The largest message is an enclave binary.
const MAX_MESSAGE_BYTES: usize = 512 << 20;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ChannelError {
    #[error("no response within the timeout")]
    Timeout,
    #[error("the control handshake failed; the two sides may have different control keys")]
    Handshake,
    #[error("a control frame failed authentication")]
    Authentication(#[from] snow::Error),
    #[error("a control message exceeds {MAX_MESSAGE_BYTES} bytes")]
    TooLarge,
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
    stream: TcpStream,
    deadline: Instant,
}

impl DeadlineStream {
    fn get_timeout(&self) -> io::Result<Option<Duration>> {
        let timeout = self.deadline.saturating_duration_since(Instant::now());
        if timeout.is_zero() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(Some(timeout)) }
    }

    fn write_frame(&mut self, body: &[u8]) -> io::Result<()> {
        self.stream.set_write_timeout(self.get_timeout()?)?;
        self.stream.write_all(&[&(body.len() as u16).to_be_bytes(), body].concat())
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
        self.stream.read(buffer)
    }
}

pub(crate) struct ControlChannel {
    stream: DeadlineStream,
    session: snow::TransportState,
}

impl ControlChannel {
    pub fn connect(address: SocketAddr, key: &[u8; 32], timeout: Duration) -> Result<Self, ChannelError> {
        let deadline = Instant::now() + timeout;
        let stream = DeadlineStream { stream: TcpStream::connect_timeout(&address, timeout)?, deadline };
        Self::run_handshake(stream, create_builder(key)?.build_initiator()?)
    }

    pub fn accept(stream: TcpStream, key: &[u8; 32], timeout: Duration) -> Result<Self, ChannelError> {
        let stream = DeadlineStream { stream, deadline: Instant::now() + timeout };
        Self::run_handshake(stream, create_builder(key)?.build_responder()?)
    }

    fn run_handshake(
        mut stream: DeadlineStream,
        mut state: snow::HandshakeState,
    ) -> Result<Self, ChannelError> {
        stream.stream.set_nodelay(true)?;
        let mut buffer = [0; 128];
        while !state.is_handshake_finished() {
            if state.is_my_turn() {
                let length = state.write_message(&[], &mut buffer)?;
                stream.write_frame(&buffer[..length])?;
            } else {
                let frame = stream.read_frame().map_err(|error| match error.kind() {
                    io::ErrorKind::UnexpectedEof if state.is_initiator() => ChannelError::Handshake,
                    _ => error.into(),
                })?;
                state.read_message(&frame, &mut buffer).map_err(|_| ChannelError::Handshake)?;
            }
        }
        Ok(Self { stream, session: state.into_transport_mode()? })
    }

    /// Gives all later operations `timeout` in total.
    pub fn reset_timeout(&mut self, timeout: Duration) {
        self.stream.deadline = Instant::now() + timeout;
    }

    /// Sends `bytes` in chunks. An authenticated empty chunk ends a message, so truncation is detected.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> Result<(), ChannelError> {
        let mut buffer = vec![0; MAX_FRAME_BYTES];
        for chunk in bytes.chunks(MAX_CHUNK_BYTES).chain([&[][..]]) {
            let length = self.session.write_message(chunk, &mut buffer)?;
            self.stream.write_frame(&buffer[..length])?;
        }
        Ok(())
    }

    pub fn receive_bytes(&mut self) -> Result<Vec<u8>, ChannelError> {
        let (mut message, mut buffer) = (Vec::new(), vec![0; MAX_FRAME_BYTES]);
        loop {
            match self.session.read_message(&self.stream.read_frame()?, &mut buffer)? {
                0 => return Ok(message),
                length if message.len() + length > MAX_MESSAGE_BYTES => return Err(ChannelError::TooLarge),
                length => message.extend_from_slice(&buffer[..length]),
            }
        }
    }

    pub fn send_json(&mut self, message: &impl Serialize) -> Result<(), ChannelError> {
        self.send_bytes(&serde_json::to_vec(message)?)
    }

    pub fn receive_json<T: DeserializeOwned>(&mut self) -> Result<T, ChannelError> {
        Ok(serde_json::from_slice(&self.receive_bytes()?)?)
    }
}

fn create_builder(key: &[u8; 32]) -> Result<snow::Builder<'_>, snow::Error> {
    snow::Builder::new(NOISE_PATTERN.parse()?).prologue(PROLOGUE)?.psk(0, key)
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener};
    use std::thread::{self, JoinHandle};

    use super::*;

    const KEY: [u8; 32] = [7; 32];
    const TIMEOUT: Duration = Duration::from_secs(30);

    /// Starts a server that receives one message on one connection.
    fn start_server() -> (SocketAddr, JoinHandle<Result<Vec<u8>, ChannelError>>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        (
            address,
            thread::spawn(move || {
                ControlChannel::accept(listener.accept()?.0, &KEY, TIMEOUT)?.receive_bytes()
            }),
        )
    }

    #[test]
    fn a_message_of_many_frames_arrives_intact() {
        let (address, server) = start_server();
        let message: Vec<u8> = (0..200_000u32).map(|index| (index % 251) as u8).collect();
        ControlChannel::connect(address, &KEY, TIMEOUT).unwrap().send_bytes(&message).unwrap();
        assert_eq!(server.join().unwrap().unwrap(), message);
    }

    #[test]
    fn a_wrong_key_fails_on_both_sides() {
        let (address, server) = start_server();
        assert!(matches!(ControlChannel::connect(address, &[8; 32], TIMEOUT), Err(ChannelError::Handshake)));
        assert!(matches!(server.join().unwrap(), Err(ChannelError::Handshake)));
    }

    #[test]
    fn a_recorded_connection_cannot_be_replayed() {
        let (server_address, server) = start_server();
        let relay = TcpListener::bind("127.0.0.1:0").unwrap();
        let relay_address = relay.local_addr().unwrap();
        let recorder = thread::spawn(move || {
            let (client, server) = (relay.accept().unwrap().0, TcpStream::connect(server_address).unwrap());
            let (mut recording, mut buffer) = (Vec::new(), [0; 1024]);
            thread::scope(|scope| {
                scope.spawn(|| io::copy(&mut &server, &mut &client));
                while let Ok(length @ 1..) = (&client).read(&mut buffer) {
                    recording.extend_from_slice(&buffer[..length]);
                    (&server).write_all(&buffer[..length]).unwrap();
                }
            });
            recording
        });
        ControlChannel::connect(relay_address, &KEY, TIMEOUT).unwrap().send_bytes(b"erase").unwrap();
        assert_eq!(server.join().unwrap().unwrap(), b"erase");

        let (server_address, server) = start_server();
        let mut stream = TcpStream::connect(server_address).unwrap();
        stream.write_all(&recorder.join().unwrap()).unwrap();
        stream.shutdown(Shutdown::Write).ok();
        assert!(matches!(server.join().unwrap(), Err(ChannelError::Authentication(_))));
    }

    #[test]
    fn a_silent_host_times_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let result = ControlChannel::connect(listener.local_addr().unwrap(), &KEY, Duration::from_millis(50));
        assert!(matches!(result, Err(ChannelError::Timeout)));
    }
}
