//! Attestation and encrypted sessions, without I/O. `docs/transport.md` specifies the formats.
//!
//! A handshake between two [`LocalNode`]s ([`Initiator`], [`Responder`]) yields a [`Session`] with the peer's
//! [`Proof`], which each array checks against its [`ArrayPolicy`]. The caller moves the frames.

#![forbid(unsafe_code)]

mod attestation;
mod frame;
mod frame_cipher;
mod handshake;
mod keys;
mod noise;
mod policy;
mod refusal;
mod replay_window;
mod session;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod version_5;

pub use attestation::{
    Attestation, Evidence, EvidenceVerifier, MAX_QUOTE_BYTES, Measurement, MinReleaseOrder, Platform, Quote,
    ReleaseCertificate, SimulatedPlatform, UnixSeconds, get_unix_seconds,
};
pub use frame::{
    FrameKind, LENGTH_BYTES, MAX_FRAME_BYTES, MAX_HANDSHAKE_FRAME_BYTES, PREAMBLE_BYTES, Preamble,
    VersionRange, decode_refusal, encode_refusal,
};
pub use handshake::{HandshakeError, Initiator, Responder, Session};
pub use keys::{
    BootKey, ControlKey, ControlStatement, CredentialKey, PlatformKey, ReleaseKey, Signature,
    generate_random_bytes,
};
pub use policy::{ArrayPolicy, LocalNode, Proof, TrustRoot};
pub use refusal::Refusal;
pub use session::{OpenError, Opener, Sealer};
pub use version_5::{VerifiedSession, accept_hello, verify_hello};
