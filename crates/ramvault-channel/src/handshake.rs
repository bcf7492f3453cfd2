//! The two-message Noise IX handshake. Each message carries its sender's proof.
//!
//! A `Hello` can be replayed, so the listener must treat its session as unauthenticated, and send
//! no message in it, until a frame opens.

use ramvault_protocol::NodeKey;
use serde::{Deserialize, Serialize};
use snow::HandshakeState;
use zeroize::Zeroizing;

use crate::frame::{CHECKSUM_BYTES, PREAMBLE_BYTES, append_checksum, strip_checksum};
use crate::noise::create_builder;
use crate::policy::Proof;
use crate::{FrameKind, LocalNode, Opener, Preamble, Refusal, Sealer, VersionRange};

/// Two public keys and two tags.
const NOISE_OVERHEAD_BYTES: usize = 96;

/// The payload of both handshake messages. Readers ignore trailing bytes, so later versions may append.
#[derive(Serialize, Deserialize)]
struct HandshakePayload {
    /// The dialer's highest version, or the version that the listener chose.
    version: u16,
    proof: Proof,
    application_data: Vec<u8>,
}

/// Why a handshake frame produced no session.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandshakeError {
    /// The frame changed nothing, and an intact copy can still complete the handshake.
    #[error("the handshake frame failed its integrity check")]
    Corrupt,
    /// The handshake is over.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// The result of a handshake. The peer holds `key`, and nothing else about it is verified.
pub struct Session {
    pub key: NodeKey,
    pub proof: Proof,
    /// The negotiated protocol version.
    pub version: u16,
    /// What the peer passed to its side of the handshake.
    pub application_data: Vec<u8>,
    pub sealer: Sealer,
    pub opener: Opener,
}

impl Session {
    fn new(noise: &mut HandshakeState, key: NodeKey, version: u16, payload: HandshakePayload) -> Self {
        let keys = Zeroizing::new(noise.dangerously_get_raw_split());
        let (send_key, receive_key) =
            if noise.is_initiator() { (&keys.0, &keys.1) } else { (&keys.1, &keys.0) };
        let HandshakePayload { proof, application_data, .. } = payload;
        Self {
            key,
            proof,
            version,
            application_data,
            sealer: Sealer::new(send_key, version),
            opener: Opener::new(receive_key, version),
        }
    }
}

/// The dialer's side, waiting for a `Welcome`.
pub struct Initiator {
    noise: Box<HandshakeState>,
    hello: Vec<u8>,
    versions: VersionRange,
}

impl Initiator {
    /// Starts a handshake. `preamble` and `application_data` reach the listener authenticated but unencrypted.
    pub fn start(node: &LocalNode, preamble: Preamble, application_data: &[u8]) -> Self {
        let mut hello = preamble.encode();
        let builder = create_builder(&node.boot_key, &hello);
        let mut noise = Box::new(builder.build_initiator().expect("the builder has all keys of the pattern"));
        write_payload(&mut noise, node, preamble.versions.max, application_data, &mut hello)
            .expect("the first message involves no remote input");
        Self { noise, hello: append_checksum(hello), versions: preamble.versions }
    }

    /// Returns the `Hello` frame. Resend it unchanged until a `Welcome` arrives.
    pub fn get_hello(&self) -> &[u8] {
        &self.hello
    }

    /// Completes the handshake. The initiator is reusable only after [`HandshakeError::Corrupt`].
    pub fn read_welcome(&mut self, frame: &[u8]) -> Result<Session, HandshakeError> {
        let message = frame.strip_prefix(&[FrameKind::Welcome as u8]).ok_or(HandshakeError::Corrupt)?;
        let (key, payload) = read_payload(&mut self.noise, message)?;
        // Only enclaves listen.
        if !(self.versions.min..=self.versions.max).contains(&payload.version)
            || payload.proof.get_evidence().is_none()
        {
            return Err(Refusal::MalformedFrame.into());
        }
        Ok(Session::new(&mut self.noise, key, payload.version, payload))
    }
}

/// The listener's side, with a `Hello` that it has yet to answer.
pub struct Responder<'a> {
    node: &'a LocalNode,
    noise: Box<HandshakeState>,
    pub(crate) preamble: Preamble,
    pub(crate) version: u16,
    pub(crate) key: NodeKey,
    payload: HandshakePayload,
}

impl<'a> Responder<'a> {
    /// Returns the preamble of an intact `Hello`.
    pub fn read_preamble(frame: &[u8]) -> Result<Preamble, HandshakeError> {
        let hello = strip_checksum(frame).ok_or(HandshakeError::Corrupt)?;
        Ok(Preamble::decode(hello).ok_or(Refusal::MalformedFrame)?)
    }

    /// Reads a `Hello` and negotiates the version. It costs no key agreement.
    pub fn read_hello(node: &'a LocalNode, frame: &[u8]) -> Result<Self, HandshakeError> {
        let preamble = Self::read_preamble(frame)?;
        let version = (node.versions.negotiate_version(preamble.versions))
            .ok_or(Refusal::UnsupportedVersion { offered: preamble.versions, supported: node.versions })?;
        let (prologue, message) = frame[..frame.len() - CHECKSUM_BYTES].split_at(PREAMBLE_BYTES);
        let builder = create_builder(&node.boot_key, prologue);
        let mut noise = Box::new(builder.build_responder().expect("the builder has all keys of the pattern"));
        let (key, payload) = read_payload(&mut noise, message).map_err(|_| Refusal::MalformedFrame)?;
        Ok(Self { node, noise, preamble, version, key, payload })
    }

    pub(crate) fn get_proof(&self) -> &Proof {
        &self.payload.proof
    }

    /// Returns the unconfirmed session, and the `Welcome` frame to send for this `Hello` and for each copy of it.
    pub fn write_welcome(mut self, application_data: &[u8]) -> Result<(Session, Vec<u8>), Refusal> {
        let mut welcome = vec![FrameKind::Welcome as u8];
        // Fails for a low-order ephemeral key.
        write_payload(&mut self.noise, self.node, self.version, application_data, &mut welcome)
            .map_err(|_| Refusal::MalformedFrame)?;
        Ok((Session::new(&mut self.noise, self.key, self.version, self.payload), welcome))
    }
}

fn write_payload(
    noise: &mut HandshakeState,
    node: &LocalNode,
    version: u16,
    application_data: &[u8],
    frame: &mut Vec<u8>,
) -> Result<(), snow::Error> {
    let payload =
        HandshakePayload { version, proof: node.proof.clone(), application_data: application_data.to_vec() };
    let payload = postcard::to_vec(&payload).expect("a payload is serializable");
    let start = frame.len();
    frame.resize(start + payload.len() + NOISE_OVERHEAD_BYTES, 0);
    let length = noise.write_message(&payload, &mut frame[start..])?;
    frame.truncate(start + length);
    Ok(())
}

fn read_payload(
    noise: &mut HandshakeState,
    message: &[u8],
) -> Result<(NodeKey, HandshakePayload), HandshakeError> {
    let mut bytes = vec![0; message.len()];
    let length = noise.read_message(message, &mut bytes).map_err(|_| HandshakeError::Corrupt)?;
    let key = noise.get_remote_static().and_then(|key| key.try_into().ok());
    let payload = postcard::from_bytes(&bytes[..length]).ok();
    Ok(key.map(NodeKey).zip(payload).ok_or(Refusal::MalformedFrame)?)
}

#[cfg(test)]
mod tests;
