//! The causes for which a node refuses a session.

use ramvault_protocol::{ArrayId, Release};
use serde::{Deserialize, Serialize};

use crate::{Measurement, UnixSeconds, VersionRange};

/// Why a node refused a session. Each text reads correctly on both sides of the connection.
///
/// The variant order is part of the wire format: add variants at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "the member belongs to another array (expected {}, actual {}): the credential is wrong, or a new \
         array was created at this address",
        hex::encode(&expected.0[..8]),
        hex::encode(&actual.0[..8])
    )]
    WrongArray { expected: ArrayId, actual: ArrayId },
    #[error("wrong credential: the client did not prove this array's credential key")]
    WrongCredential,
    #[error("attestation failed: this array's platform key did not sign the enclave's quote")]
    InvalidQuote,
    #[error("unsigned enclave binary: this array's release key did not sign measurement {measurement}")]
    UnsignedBinary { measurement: Measurement },
    #[error("retired release: the enclave runs release {release}, and min_release is {min_release}")]
    RetiredRelease { release: Release, min_release: Release },
    #[error("malformed frame: its length, checksum or encoding is invalid")]
    MalformedFrame,
    #[error("unsupported protocol version: the dialer offers {offered}, the listener supports {supported}")]
    UnsupportedVersion { offered: VersionRange, supported: VersionRange },
    #[error(
        "attestation failed: the enclave's quote expired at Unix time {expiry}; check both machines' clocks"
    )]
    ExpiredQuote { expiry: UnixSeconds },
    #[error("the enclave at this address has no member of this array")]
    NoMember,
}
