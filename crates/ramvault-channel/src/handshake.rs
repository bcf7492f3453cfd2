//! The two-message Noise IX handshake. Each message carries its sender's proof.
//!
//! A `Hello` can be replayed, so the listener must treat its session as unauthenticated, and send
//! nothing in it, until a frame opens.

use ramvault_protocol::{NodeKey, Peer, Slot};
use serde::{Deserialize, Serialize};
use snow::HandshakeState;
use zeroize::Zeroizing;

use crate::frame::{PREAMBLE_BYTES, append_checksum, strip_checksum};
use crate::noise::create_builder;
use crate::policy::Proof;
use crate::{ArrayPolicy, FrameKind, LocalNode, Opener, Preamble, Refusal, Sealer, Session, VersionRange};

/// Two public keys and two tags.
const NOISE_OVERHEAD_BYTES: usize = 96;

/// The payload of both handshake messages. Readers ignore trailing bytes, so later versions may append.
#[derive(Serialize, Deserialize)]
struct Introduction {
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

/// The dialer's side, waiting for a `Welcome`.
pub struct Initiator {
    noise: Box<HandshakeState>,
    hello: Vec<u8>,
}

impl Initiator {
    /// Starts a handshake. `application_data` reaches the listener authenticated but unencrypted.
    pub fn new(node: &LocalNode, policy: &ArrayPolicy, application_data: &[u8]) -> Self {
        let preamble =
            Preamble { versions: node.versions, dialer_slot: node.get_slot(), array_id: policy.array_id };
        let mut hello = preamble.encode();
        let builder = create_builder(&node.boot_key, &hello);
        let mut noise = Box::new(builder.build_initiator().expect("the builder has all keys of the pattern"));
        write_introduction(&mut noise, node, node.versions.max, application_data, &mut hello)
            .expect("the first message involves no remote input");
        Self { noise, hello: append_checksum(hello) }
    }

    /// Returns the `Hello` frame. Resend it unchanged until a `Welcome` arrives.
    pub fn get_hello(&self) -> &[u8] {
        &self.hello
    }

    /// Completes the handshake. The initiator is reusable only after [`HandshakeError::Corrupt`].
    pub fn accept_welcome(
        &mut self,
        node: &LocalNode,
        policy: &mut ArrayPolicy,
        frame: &[u8],
    ) -> Result<Session, HandshakeError> {
        let message = frame.strip_prefix(&[FrameKind::Welcome as u8]).ok_or(HandshakeError::Corrupt)?;
        let (key, introduction) = read_introduction(&mut self.noise, message)?;
        let (version, slot) = (introduction.version, introduction.proof.get_slot());
        // Only members listen.
        if !(node.versions.min..=node.versions.max).contains(&version) || slot.is_none() {
            return Err(Refusal::MalformedFrame.into());
        }
        let peer = policy.verify_proof(key, &introduction.proof)?;
        check_version(node, policy, peer, version, VersionRange { min: version, max: version })?;
        let (sealer, opener) = split_keys(&mut self.noise);
        Ok(Session { peer, slot, version, application_data: introduction.application_data, sealer, opener })
    }
}

/// Answers a `Hello` frame. Returns the unconfirmed session, and the `Welcome` frame to send for this
/// `Hello` and for each copy of it.
pub fn accept_hello(
    node: &LocalNode,
    policy: &mut ArrayPolicy,
    application_data: &[u8],
    frame: &[u8],
) -> Result<(Session, Vec<u8>), HandshakeError> {
    let hello = strip_checksum(frame).ok_or(HandshakeError::Corrupt)?;
    let preamble = Preamble::decode(hello).ok_or(Refusal::MalformedFrame)?;
    let version = node
        .versions
        .negotiate_version(preamble.versions)
        .ok_or(Refusal::UnsupportedVersion { offered: preamble.versions, supported: node.versions })?;
    if preamble.array_id != policy.array_id {
        return Err(Refusal::WrongArray { expected: preamble.array_id, actual: policy.array_id }.into());
    }
    let (prologue, message) = hello.split_at(PREAMBLE_BYTES);
    let builder = create_builder(&node.boot_key, prologue);
    let mut noise = Box::new(builder.build_responder().expect("the builder has all keys of the pattern"));
    let (key, introduction) = read_introduction(&mut noise, message).map_err(|_| Refusal::MalformedFrame)?;
    let slot: Option<Slot> = introduction.proof.get_slot();
    if slot != preamble.dialer_slot {
        return Err(Refusal::MalformedFrame.into());
    }
    let peer = policy.verify_proof(key, &introduction.proof)?;
    check_version(node, policy, peer, version, preamble.versions)?;
    let mut welcome = vec![FrameKind::Welcome as u8];
    // Fails for a low-order ephemeral key.
    write_introduction(&mut noise, node, version, application_data, &mut welcome)
        .map_err(|_| Refusal::MalformedFrame)?;
    let (sealer, opener) = split_keys(&mut noise);
    Ok((
        Session { peer, slot, version, application_data: introduction.application_data, sealer, opener },
        welcome,
    ))
}

/// Refuses a member whose session's `version` is below the minimum of `policy`, whichever side has dialed.
fn check_version(
    node: &LocalNode,
    policy: &ArrayPolicy,
    peer: Peer,
    version: u16,
    offered: VersionRange,
) -> Result<(), Refusal> {
    let supported = VersionRange { min: policy.min_member_version, ..node.versions };
    policy
        .admits_session(peer, version)
        .then_some(())
        .ok_or(Refusal::UnsupportedVersion { offered, supported })
}

fn write_introduction(
    noise: &mut HandshakeState,
    node: &LocalNode,
    version: u16,
    application_data: &[u8],
    frame: &mut Vec<u8>,
) -> Result<(), snow::Error> {
    let introduction =
        Introduction { version, proof: node.proof.clone(), application_data: application_data.to_vec() };
    let payload = postcard::to_vec(&introduction).expect("an introduction is serializable");
    let start = frame.len();
    frame.resize(start + payload.len() + NOISE_OVERHEAD_BYTES, 0);
    let length = noise.write_message(&payload, &mut frame[start..])?;
    frame.truncate(start + length);
    Ok(())
}

fn read_introduction(
    noise: &mut HandshakeState,
    message: &[u8],
) -> Result<(NodeKey, Introduction), HandshakeError> {
    let mut payload = vec![0; message.len()];
    let length = noise.read_message(message, &mut payload).map_err(|_| HandshakeError::Corrupt)?;
    let key = noise.get_remote_static().and_then(|key| key.try_into().ok());
    let introduction = postcard::from_bytes(&payload[..length]).ok();
    Ok(key.map(NodeKey).zip(introduction).ok_or(Refusal::MalformedFrame)?)
}

fn split_keys(noise: &mut HandshakeState) -> (Sealer, Opener) {
    let keys = Zeroizing::new(noise.dangerously_get_raw_split());
    let (send_key, receive_key) = if noise.is_initiator() { (&keys.0, &keys.1) } else { (&keys.1, &keys.0) };
    (Sealer::new(send_key), Opener::new(receive_key))
}

#[cfg(test)]
mod tests;
