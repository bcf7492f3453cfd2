//! Frame layout and the cleartext frames. A frame is a little-endian `u32` length and a body; every
//! `frame` parameter in this crate is a body.

use std::fmt;

use ramvault_codec::compute_digest;
use ramvault_protocol::{ArrayId, MAX_MESSAGE_BYTES, Slot};
use serde::{Deserialize, Serialize};

use crate::{MAX_QUOTE_BYTES, Refusal};

/// The size of the length prefix.
pub const LENGTH_BYTES: usize = 4;
/// The largest frame body: a message, and room for the session's and the transport's headers.
pub const MAX_FRAME_BYTES: usize = MAX_MESSAGE_BYTES + 64;
/// The largest frame body before a session exists: a quote, and room for the rest of a `Hello`.
pub const MAX_HANDSHAKE_FRAME_BYTES: usize = MAX_QUOTE_BYTES + 1024;

/// The size of a [`Preamble`], with the frame's kind.
pub const PREAMBLE_BYTES: usize = 42;
const MAGIC: [u8; 4] = *b"RMVT";
const CLIENT_SLOT: u8 = 0xff;
pub(crate) const CHECKSUM_BYTES: usize = 8;

/// The first byte of a frame body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum FrameKind {
    /// The dialer's preamble and first handshake message.
    Hello = 1,
    /// The listener's handshake message.
    Welcome = 2,
    /// An unauthenticated [`Refusal`].
    Refusal = 3,
    /// Encrypted session data.
    Sealed = 4,
}

impl FrameKind {
    /// Returns the kind of `frame`, or `None` if it is empty or of an unknown kind.
    pub fn decode(frame: &[u8]) -> Option<Self> {
        let first_byte = *frame.first()?;
        [Self::Sealed, Self::Hello, Self::Welcome, Self::Refusal]
            .into_iter()
            .find(|kind| *kind as u8 == first_byte)
    }
}

/// The protocol versions that a build speaks, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u16,
    pub max: u16,
}

impl VersionRange {
    /// This build's versions. A release that adds a version keeps the previous one for one release.
    pub const SUPPORTED: Self =
        Self { min: ramvault_protocol::MIN_PROTOCOL_VERSION, max: ramvault_protocol::PROTOCOL_VERSION };

    /// Returns the highest version in both ranges.
    pub fn negotiate_version(self, other: Self) -> Option<u16> {
        Some(self.max.min(other.max)).filter(|version| *version >= self.min.max(other.min))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}..={}", self.min, self.max)
    }
}

/// The cleartext start of a connection's first frame. The handshake authenticates it. Its layout is
/// the same in every protocol version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    pub versions: VersionRange,
    /// `None` for a client.
    pub dialer_slot: Option<Slot>,
    /// The array for which the connection was dialed. A shared session carries others too.
    pub array_id: ArrayId,
}

impl Preamble {
    /// Reads the preamble of a `Hello` frame, without authenticating it.
    pub fn decode(frame: &[u8]) -> Option<Self> {
        let (&[kind, magic @ .., min_low, min_high, max_low, max_high, slot], rest) =
            frame.split_first_chunk::<10>()?;
        let array_id = ArrayId(*rest.first_chunk()?);
        (kind == FrameKind::Hello as u8 && magic == MAGIC).then_some(Self {
            versions: VersionRange {
                min: u16::from_le_bytes([min_low, min_high]),
                max: u16::from_le_bytes([max_low, max_high]),
            },
            dialer_slot: (slot != CLIENT_SLOT).then_some(Slot(slot)),
            array_id,
        })
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        [
            &[FrameKind::Hello as u8][..],
            &MAGIC,
            &self.versions.min.to_le_bytes(),
            &self.versions.max.to_le_bytes(),
            &[self.dialer_slot.map_or(CLIENT_SLOT, |slot| slot.0)],
            &self.array_id.0,
        ]
        .concat()
    }
}

/// Returns the frame that tells the other side why it was refused.
pub fn encode_refusal(refusal: &Refusal) -> Vec<u8> {
    append_checksum(
        postcard::to_vec(&(FrameKind::Refusal as u8, refusal)).expect("a refusal is serializable"),
    )
}

/// Reads a `Refusal` frame. Anyone can forge one, so use it only to explain a failure.
pub fn decode_refusal(frame: &[u8]) -> Option<Refusal> {
    postcard::from_bytes(strip_checksum(frame)?.strip_prefix(&[FrameKind::Refusal as u8])?).ok()
}

/// The checksum authenticates nothing. It keeps a flipped bit in a cleartext frame from being reported
/// as a wrong array or credential, and from ending the handshake.
pub(crate) fn append_checksum(mut frame: Vec<u8>) -> Vec<u8> {
    let digest = compute_digest(&frame);
    frame.extend_from_slice(&digest[..CHECKSUM_BYTES]);
    frame
}

pub(crate) fn strip_checksum(frame: &[u8]) -> Option<&[u8]> {
    let (contents, checksum) = frame.split_last_chunk::<CHECKSUM_BYTES>()?;
    compute_digest(contents).starts_with(checksum).then_some(contents)
}
