//! Attestation and encrypted sessions, without I/O. `docs/transport.md` specifies the formats.
//!
//! A [`LocalNode`] and an [`ArrayPolicy`] go into a handshake ([`Initiator`], [`accept_hello`]), which
//! yields a [`Session`] or a [`Refusal`]. The caller moves the frames.

#![forbid(unsafe_code)]

mod attestation;
mod frame;
mod handshake;
mod keys;
mod noise;
mod policy;
mod refusal;
mod replay_window;
mod session;
#[cfg(any(test, feature = "testing"))]
pub mod testing;

pub use attestation::{
    Evidence, EvidenceVerifier, Measurement, MinReleaseOrder, Platform, Quote, ReleaseCertificate,
    SimulatedPlatform,
};
pub use frame::{
    FrameKind, LENGTH_BYTES, MAX_FRAME_BYTES, MAX_HANDSHAKE_FRAME_BYTES, PREAMBLE_BYTES, Preamble,
    VersionRange, decode_refusal, encode_refusal,
};
pub use handshake::{HandshakeError, Initiator, accept_hello};
pub use keys::{
    BootKey, ControlKey, ControlStatement, CredentialKey, PlatformKey, ReleaseKey, Signature,
    generate_random_bytes,
};
pub use policy::{ArrayPolicy, LocalNode};
pub use refusal::Refusal;
pub use session::{OpenError, Opener, Sealer, Session};
