//! Who is at each end of a control channel.
//!
//! Each side signs the channel's handshake hash, which covers the other side's fresh ephemeral key, so
//! a signature is valid on no other connection. The caller's also covers the [`Envelope`], and with it the
//! host, the volume and the request. Both sides send the rotations that the other lacks.

use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use ramvault_channel::{ControlStatement, Signature};
use serde::{Deserialize, Serialize};

use super::ticket::Ticket;
use super::{
    Access, ChannelError, ControlChannel, Digest, Envelope, HANDSHAKE_TIMEOUT, HostProof, KeySet, Keyring,
    PublicKey, REQUEST_TIMEOUT, Request,
};

/// The most that an unauthenticated peer can make the other side buffer. It fits a whole key chain.
pub(super) const MAX_HELLO_BYTES: usize = 256 << 10;
/// Fits the layout of the largest volume, with its signature.
const MAX_ENVELOPE_BYTES: usize = 64 << 20;
const MAX_REQUESTER_CHARS: usize = 128;
/// The errors of a connection that the other side has closed.
pub(super) const CLOSE_KINDS: [ErrorKind; 4] = [
    ErrorKind::UnexpectedEof,
    ErrorKind::ConnectionReset,
    ErrorKind::ConnectionAborted,
    ErrorKind::BrokenPipe,
];

#[derive(Serialize, Deserialize)]
struct HostHello {
    host_name: String,
    key_generation: u64,
    key_sets: Vec<KeySet>,
    /// The first is by the platform key. Release 0.3.0 may add one by the control key.
    signatures: Vec<Signature>,
    /// False from release 0.3.0, which would count `OpenSession` as a refused connection.
    #[serde(default)]
    has_controller: bool,
    host_proof: Option<HostProof>,
}

#[derive(Serialize, Deserialize)]
struct CallerHello {
    /// Only with `OpenSession`, for the host that it names.
    host_proof: Option<HostProof>,
    key_sets: Vec<KeySet>,
    requester: String,
    key: PublicKey,
    envelope_digest: Digest,
    signature: Signature,
}

/// The listener's side of a connection, which it may evict until the caller has proved a key.
pub(crate) trait Admission {
    /// Called with the timestamp of a valid ticket.
    fn record_ticket(&self, timestamp: u64);

    /// Called once the caller has proved a key. Returns false if the connection was evicted.
    fn admit_peer(&self) -> bool;
}

#[cfg(test)]
impl<F: Fn() -> bool> Admission for F {
    fn record_ticket(&self, _: u64) {}

    fn admit_peer(&self) -> bool {
        self()
    }
}

/// The sender of a request.
pub(crate) struct Caller {
    /// `USER@HOSTNAME`, as the holder of the key states it.
    pub requester: String,
    pub key: PublicKey,
}

impl Caller {
    /// Fails unless `key` permits `request` now. A rotation can retire it while the request arrives or waits.
    pub fn check_access(&self, keyring: &Keyring, request: &Request) -> Result<(), ChannelError> {
        let reason = match keyring.get_access(self.key) {
            Some(access) if access >= request.get_access() => return Ok(()),
            Some(_) => "the key is read-only",
            None => "the key was retired during the request",
        };
        let (requester, key_fingerprint) = (self.requester.clone(), self.key.get_fingerprint());
        Err(ChannelError::Unauthorized { requester, key_fingerprint, reason })
    }
}

/// Returns `USER@HOSTNAME` of this process.
pub(crate) fn get_requester() -> String {
    let user = ["SUDO_USER", "USER"].into_iter().find_map(|name| std::env::var(name).ok());
    let user = user.unwrap_or_else(|| format!("uid {}", rustix::process::getuid().as_raw()));
    let requester = format!("{user}@{}", rustix::system::uname().nodename().to_string_lossy());
    requester.chars().take(MAX_REQUESTER_CHARS).collect()
}

fn encode_request_fields(handshake_hash: &[u8], envelope_digest: Digest, requester: &str) -> Vec<u8> {
    [handshake_hash, &envelope_digest.0, requester.as_bytes()].concat()
}

/// A caller creates it before it connects, because a layout can take longer than the host waits for the handshake.
pub(super) struct EncodedEnvelope {
    bytes: Vec<u8>,
    digest: Digest,
    /// The host that an `OpenSession` names.
    session_host: Option<String>,
}

impl EncodedEnvelope {
    pub fn new(envelope: &Envelope) -> Result<Self> {
        let bytes = serde_json::to_vec(envelope)?;
        Ok(Self { digest: Digest::compute(&bytes), bytes, session_host: envelope.request.get_session_host() })
    }
}

/// A channel to a host that has proved its identity.
pub(super) struct HostConnection {
    channel: ControlChannel,
    key_generation: u64,
    has_controller: bool,
}

impl HostConnection {
    pub fn connect(
        address: SocketAddr,
        host_name: &str,
        keyring: &Keyring,
        has_ticket: bool,
        timeout: Duration,
    ) -> Result<Self> {
        let ticket_key = has_ticket.then(|| keyring.select_key(Access::Read)).transpose()?;
        let known_generation = keyring.get_current_keys().generation;
        let mut channel = ControlChannel::connect(
            address,
            ticket_key.map(|key| Ticket::create(&key, host_name)),
            known_generation,
            timeout,
        )?;
        let hello: HostHello = channel.receive_json_up_to(MAX_HELLO_BYTES)?;
        keyring.append_key_sets(&hello.key_sets);
        let fields = [channel.handshake_hash(), hello.host_name.as_bytes()].concat();
        keyring.verify_host(&hello.signatures, &fields)?;
        ensure!(hello.host_name == host_name, "this address belongs to host {}", hello.host_name);
        keyring.check_host_proof(hello.host_proof, channel.handshake_hash(), host_name)?;
        keyring.record_exchange();
        Ok(Self { channel, key_generation: hello.key_generation, has_controller: hello.has_controller })
    }

    /// Signs the request with a key that has `access`, and returns the channel for its response. `timeout` covers both.
    pub fn send_envelope(
        self,
        encoded: &EncodedEnvelope,
        keyring: &Keyring,
        access: Access,
        timeout: Duration,
    ) -> Result<ControlChannel> {
        let Self { mut channel, key_generation, has_controller } = self;
        let mut host_proof = None;
        if let Some(host_name) = &encoded.session_host {
            ensure!(has_controller, "its daemon is of release 0.3.0");
            host_proof = keyring.create_host_proof(channel.handshake_hash(), host_name);
        }
        channel.reset_timeout(timeout);
        let key = keyring.select_key(access)?;
        let (requester, envelope_digest) = (get_requester(), encoded.digest);
        let fields = encode_request_fields(channel.handshake_hash(), envelope_digest, &requester);
        let result = channel.send_json(&CallerHello {
            host_proof,
            key_sets: keyring.get_key_sets_after(key_generation),
            requester,
            key: PublicKey::from_secret(&key),
            envelope_digest,
            signature: key.sign_bytes(ControlStatement::Request, &fields),
        });
        result
            .and_then(|()| channel.send_bytes(&encoded.bytes))
            .map_err(|error| find_refusal(&mut channel, error))?;
        Ok(channel)
    }
}

pub(super) fn convert_refusal(message: String) -> anyhow::Error {
    if message == ChannelError::Evicted.to_string() { ChannelError::Evicted.into() } else { anyhow!(message) }
}

/// Explains a failed send. A host that refuses the key, or evicts the connection, answers without reading on.
pub(super) fn find_refusal(channel: &mut ControlChannel, error: ChannelError) -> anyhow::Error {
    let is_closed = matches!(&error, ChannelError::Io(error) if CLOSE_KINDS.contains(&error.kind()));
    let response = is_closed.then(|| channel.receive_json::<Result<(), String>>());
    response.and_then(|response| response.ok()?.err()).map_or(error.into(), convert_refusal)
}

/// Reads one request, and returns it only if its signature grants the access that it needs.
pub(crate) fn accept_request(
    stream: Arc<TcpStream>,
    host_name: &str,
    keyring: &Keyring,
    admission: &dyn Admission,
) -> Result<(ControlChannel, Caller, Envelope), ChannelError> {
    let handle_ticket = |ticket: Ticket| {
        if let Some(timestamp) = ticket.verify_timestamp(host_name, keyring) {
            admission.record_ticket(timestamp);
        }
    };
    let (mut channel, known_generation) = ControlChannel::accept(stream, HANDSHAKE_TIMEOUT, handle_ticket)?;
    send_host_hello(&mut channel, host_name, keyring, known_generation)?;
    let result = receive_signed_request(&mut channel, keyring, admission).and_then(|(caller, envelope)| {
        caller.check_access(keyring, &envelope.request).map(|()| (caller, envelope))
    });
    let refusal = match &result {
        Err(error @ (ChannelError::Unauthorized { .. } | ChannelError::Malformed(_))) => Some(error),
        // The caller may have sent its request, and can repeat it only if it knows that it had no effect.
        Err(ChannelError::Io(_)) => Some(&ChannelError::Evicted),
        _ => None,
    };
    if let Some(error) = refusal {
        channel.send_json(&Err::<(), _>(error.to_string())).ok();
    }
    result.map(|(caller, envelope)| (channel, caller, envelope))
}

pub(super) fn send_host_hello(
    channel: &mut ControlChannel,
    host_name: &str,
    keyring: &Keyring,
    known_generation: u64,
) -> Result<(), ChannelError> {
    let fields = [channel.handshake_hash(), host_name.as_bytes()].concat();
    let platform_key = keyring.select_key(Access::Peer).ok();
    channel.send_json(&HostHello {
        host_name: host_name.to_owned(),
        key_generation: keyring.get_current_keys().generation,
        key_sets: keyring.get_key_sets_after(known_generation),
        signatures: platform_key.iter().map(|key| key.sign_bytes(ControlStatement::Host, &fields)).collect(),
        has_controller: true,
        host_proof: keyring.create_host_proof(channel.handshake_hash(), host_name),
    })
}

/// Ends the limits on an unauthenticated peer, and returns the limit on its envelope. Only the operator sends
/// layouts, so the other keys cannot make the host buffer as much or wait as long.
fn finish_authentication(
    channel: &mut ControlChannel,
    access: Access,
    admission: &dyn Admission,
) -> Result<usize, ChannelError> {
    if !admission.admit_peer() {
        return Err(ChannelError::Io(ErrorKind::ConnectionAborted.into()));
    }
    if access != Access::Change {
        return Ok(MAX_HELLO_BYTES);
    }
    channel.reset_timeout(REQUEST_TIMEOUT);
    Ok(MAX_ENVELOPE_BYTES)
}

fn receive_signed_request(
    channel: &mut ControlChannel,
    keyring: &Keyring,
    admission: &dyn Admission,
) -> Result<(Caller, Envelope), ChannelError> {
    let hello: CallerHello = channel.receive_json_up_to(MAX_HELLO_BYTES)?;
    keyring.append_key_sets(&hello.key_sets);
    let requester: String = hello.requester.chars().take(MAX_REQUESTER_CHARS).collect();
    let key_fingerprint = hello.key.get_fingerprint();
    let create_refusal = |reason| ChannelError::Unauthorized {
        requester: requester.clone(),
        key_fingerprint: key_fingerprint.clone(),
        reason,
    };
    let fields = encode_request_fields(channel.handshake_hash(), hello.envelope_digest, &hello.requester);
    if !hello.signature.is_valid_control(&hello.key.0, ControlStatement::Request, &fields) {
        return Err(create_refusal("the signature is not for this connection"));
    }
    let access = keyring
        .get_access(hello.key)
        .ok_or_else(|| create_refusal("the two sides have different control keys"))?;
    let max_bytes = finish_authentication(channel, access, admission)?;
    let bytes = channel.receive_bytes_up_to(max_bytes)?;
    if Digest::compute(&bytes) != hello.envelope_digest {
        return Err(create_refusal("the signature is for another request"));
    }
    let envelope: Envelope = serde_json::from_slice(&bytes)?;
    if let Request::OpenSession { host_name } = &envelope.request
        && keyring.check_host_proof(hello.host_proof, channel.handshake_hash(), host_name).is_err()
    {
        return Err(create_refusal("the layout lists another key for its host; see `ramvault status`"));
    }
    Ok((Caller { requester, key: hello.key }, envelope))
}
