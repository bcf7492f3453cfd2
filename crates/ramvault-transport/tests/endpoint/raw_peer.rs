//! A peer that writes the records of a shared session by hand, so that tests pin their format and choose their order.

use std::io::{Read, Write};
use std::net::TcpStream;

use ramvault_channel::{Initiator, LENGTH_BYTES, LocalNode, Preamble, Session, VersionRange};
use ramvault_codec::SecretBytes;
use ramvault_protocol::{ArrayId, NodeKey};
use ramvault_transport::Refusal;

use crate::network::Network;

pub const MESSAGE: u8 = 0;
pub const OPEN: u8 = 5;
pub const ACCEPT: u8 = 6;
pub const CLOSE: u8 = 7;

/// Returns the start of a shared session with one lane.
pub fn create_initiator(node: &LocalNode, array_id: ArrayId) -> Initiator {
    let versions = VersionRange { min: 6, ..node.get_versions() };
    Initiator::start(node, Preamble { versions, dialer_slot: None, array_id }, &[1, 0])
}

pub fn encode_frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

pub fn encode_record(kind: u8, receiver: u64, sender: u64, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &receiver.to_le_bytes(), &sender.to_le_bytes(), &encode_frame(body)].concat()
}

/// Returns a `GetRecord` message that carries `id`.
pub fn encode_message(receiver: u64, sender: u64, id: u8) -> Vec<u8> {
    encode_record(MESSAGE, receiver, sender, &[id, 0])
}

pub struct Record {
    pub kind: u8,
    pub sender: u64,
    pub body: Vec<u8>,
}

pub struct RawPeer {
    stream: TcpStream,
    pub session: Session,
    /// Received, and not yet returned.
    records: Vec<u8>,
}

pub fn read_frame(network: &mut Network, mut stream: &TcpStream) -> Vec<u8> {
    let mut read_bytes = |byte_count| {
        let mut bytes = vec![0; byte_count];
        network.wait_until(|_| stream.peek(&mut bytes).is_ok_and(|count| count == byte_count));
        stream.read_exact(&mut bytes).unwrap();
        bytes
    };
    let length: [u8; LENGTH_BYTES] = read_bytes(LENGTH_BYTES).try_into().unwrap();
    read_bytes(u32::from_le_bytes(length) as usize)
}

/// Connects to node 0.
pub fn send_hello(network: &Network, initiator: &Initiator) -> TcpStream {
    let mut stream = TcpStream::connect(network.get_tcp_address(0)).unwrap();
    stream.write_all(&encode_frame(initiator.get_hello())).unwrap();
    stream.set_nonblocking(true).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

impl RawPeer {
    /// Returns after a handshake with node 0.
    pub fn connect(network: &mut Network, node: &LocalNode) -> Self {
        let mut initiator = create_initiator(node, network.genesis.compute_id());
        let stream = send_hello(network, &initiator);
        let session = initiator.read_welcome(&read_frame(network, &stream)).unwrap();
        Self { stream, session, records: Vec::new() }
    }

    pub fn send_frame(&mut self, payload: &[u8]) {
        let mut frame = SecretBytes::default();
        self.session.sealer.seal_frame(&mut frame, |output| output.extend_from_slice(payload));
        self.stream.write_all(&frame).unwrap();
    }

    /// Skips records until one has any of `kinds`.
    pub fn read_record(&mut self, network: &mut Network, kinds: &[u8]) -> Record {
        loop {
            if self.records.is_empty() {
                self.records =
                    self.session.opener.open_frame(&mut read_frame(network, &self.stream)).unwrap().to_vec();
            }
            let header: Vec<_> = self.records.drain(..21).collect();
            let body_bytes = u32::from_le_bytes(header[17..].try_into().unwrap()) as usize;
            let body = self.records.drain(..body_bytes).collect();
            if kinds.contains(&header[0]) {
                return Record {
                    kind: header[0],
                    sender: u64::from_le_bytes(header[9..17].try_into().unwrap()),
                    body,
                };
            }
        }
    }

    /// `member_key` is claimed for slot 4.
    pub fn send_open(&mut self, array_id: ArrayId, id: u64, member_key: Option<NodeKey>) {
        let claim = member_key.map(|key| (key, 4_u8, self.stream.peer_addr().unwrap().to_string()));
        self.send_frame(&encode_record(OPEN, 0, id, &postcard::to_vec(&(array_id, claim, false)).unwrap()));
    }

    /// Returns the listener's id for the channel.
    pub fn open_channel(
        &mut self,
        network: &mut Network,
        array_id: ArrayId,
        id: u64,
        member_key: Option<NodeKey>,
    ) -> Result<u64, Refusal> {
        self.send_open(array_id, id, member_key);
        match self.read_record(network, &[ACCEPT, CLOSE]) {
            Record { kind: ACCEPT, sender, .. } => Ok(sender),
            Record { body, .. } => Err(postcard::from_bytes::<Option<_>>(&body).unwrap().unwrap()),
        }
    }
}
