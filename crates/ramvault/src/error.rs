//! Why a call on a volume failed.

use std::fmt;
use std::sync::Arc;

use ramvault_protocol::volume::VolumeError;

use crate::{Corruption, InvalidArgument, Overload, Refusal, UnavailableCause, UnknownCause, Version};

/// After every variant but [`OutcomeUnknown`](Self::OutcomeUnknown), the operation had no effect and never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A conditional write found another version. Read the sector again and decide again.
    #[error("conflict: sector {sector} has version {actual}, expected {expected}")]
    Conflict {
        /// The first sector that did not match.
        sector: u64,
        /// The version that the caller passed.
        expected: Version,
        /// As reliable as a read: committed and current at some time during the call.
        actual: Version,
    },
    /// Another signer attached. Every later operation fails the same way.
    #[error("fenced: another signer attached with epoch {epoch}")]
    Fenced {
        /// The successor's epoch.
        epoch: u32,
    },
    /// An array cannot prove freshness, or did not answer in time. Retry later.
    #[error("unavailable: {cause}{connection_failures}")]
    Unavailable {
        /// The array, and each of its members that does not answer as a voter.
        cause: UnavailableCause,
        /// Why members of that array have no session with this signer.
        connection_failures: ConnectionFailures,
    },
    /// So many members of an array have lost their shards that it can never serve again. Do not retry.
    /// A hostile host can fake this, so destroy nothing because of it.
    #[error("lost, and permanently unavailable: {cause}")]
    Lost {
        /// The array, and each of its members that does not answer as a voter.
        cause: UnavailableCause,
    },
    /// A limit on open operations is reached. Retry after some have finished.
    #[error("overloaded: {cause}")]
    Overloaded {
        /// The limit and its value.
        cause: Overload,
    },
    /// The write was sent, and may have committed or may still commit. A later read settles it.
    /// From an attach, it means that the previous signer may be fenced.
    #[error("outcome unknown: {cause}")]
    OutcomeUnknown {
        /// A timeout, or a successor.
        cause: UnknownCause,
    },
    /// More shards are damaged than parity can replace. An overwrite repairs the sector.
    #[error("corrupt: {cause}")]
    Corrupt {
        /// The array and the index in it.
        cause: Corruption,
    },
    /// The sector index, payload or batch is not valid, or the volume is retired or importing.
    #[error("invalid argument: {0}")]
    InvalidArgument(InvalidArgument),
    /// A restore took the sector from a backup, and could not prove it current. Only
    /// [`Volume::inspect`](crate::Volume::inspect) reads it until it is [accepted](crate::Volume::accept).
    #[error(
        "unverified: sector {sector} comes from a backup, may be outdated, and refuses until it is accepted"
    )]
    Unverified {
        /// The first such sector of the call.
        sector: u64,
    },
    /// Attach only: the options are not valid, or the addresses do not fit the credential.
    #[error("invalid configuration: {0}")]
    InvalidConfiguration(String),
    /// [`Volume::close`](crate::Volume::close) was called, or the last handle was dropped.
    #[error("the volume is closed")]
    Closed,
    /// The operating system refused a thread or a descriptor, or an I/O thread failed. Attach again.
    #[error("system error: {0}")]
    System(String),
}

impl Error {
    pub(crate) fn from_thread_failure() -> Self {
        Self::System("an I/O thread of the volume has failed".into())
    }

    /// Returns whether a successor has attached, also when that left the outcome unknown.
    pub fn is_fenced(&self) -> bool {
        matches!(self, Self::Fenced { .. } | Self::OutcomeUnknown { cause: UnknownCause::Fenced { .. } })
    }

    /// Returns whether the same call is safe to repeat and can succeed later: it had no effect, or it was an attach
    /// that timed out.
    ///
    /// ```
    /// use ramvault::{Error, Overload};
    ///
    /// assert!(Error::Overloaded { cause: Overload::OpenOperations { limit: 1 } }.is_retryable());
    /// assert!(!Error::Fenced { epoch: 2 }.is_retryable());
    /// ```
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::OutcomeUnknown { cause: UnknownCause::FailedAttach(error) } => {
                matches!(**error, VolumeError::Unavailable(_))
            }
            _ => matches!(self, Self::Unavailable { .. } | Self::Overloaded { .. }),
        }
    }

    /// Returns false.
    #[deprecated = "only a volume without a cache array needed a new attach"]
    pub fn needs_new_attach(&self) -> bool {
        false
    }
}

/// Not `#[from]`, which would make a chain of causes print the message twice.
impl From<InvalidArgument> for Error {
    fn from(cause: InvalidArgument) -> Self {
        Self::InvalidArgument(cause)
    }
}

impl From<VolumeError> for Error {
    fn from(error: VolumeError) -> Self {
        match error {
            VolumeError::Conflict { sector, expected, actual } => Self::Conflict { sector, expected, actual },
            VolumeError::Fenced { epoch } => Self::Fenced { epoch },
            VolumeError::Unavailable(cause) if cause.is_lost() => Self::Lost { cause },
            VolumeError::Unavailable(cause) => {
                Self::Unavailable { cause, connection_failures: ConnectionFailures::default() }
            }
            VolumeError::Overloaded(cause) => Self::Overloaded { cause },
            VolumeError::OutcomeUnknown(cause) => Self::OutcomeUnknown { cause },
            VolumeError::Unverified { sector } => Self::Unverified { sector },
            VolumeError::Corrupt(cause) => Self::Corrupt { cause },
            // A `Snapshot` is open until its volume closes.
            VolumeError::InvalidArgument(InvalidArgument::ClosedSnapshot) => Self::Closed,
            VolumeError::InvalidArgument(cause) => Self::InvalidArgument(cause),
        }
    }
}

/// The slots of one array that have no session with this signer. The host can forge this.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ConnectionFailures(Arc<[(usize, Option<Refusal>)]>);

impl ConnectionFailures {
    /// Returns each such slot, with the refusal of its last handshake, or `None` if nothing answered.
    pub fn iter(&self) -> impl Iterator<Item = (usize, Option<&Refusal>)> {
        self.0.iter().map(|(slot, refusal)| (*slot, refusal.as_ref()))
    }
}

impl FromIterator<(usize, Option<Refusal>)> for ConnectionFailures {
    fn from_iter<I: IntoIterator<Item = (usize, Option<Refusal>)>>(failures: I) -> Self {
        Self(failures.into_iter().collect())
    }
}

/// Writes one clause per distinct cause, each after a semicolon.
impl fmt::Display for ConnectionFailures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (index, (_, cause)) in self.iter().enumerate() {
            if self.iter().take(index).any(|(_, earlier)| earlier == cause) {
                continue;
            }
            let slots: Vec<_> =
                self.iter().filter(|(_, other)| *other == cause).map(|(slot, _)| slot).collect();
            match cause {
                Some(refusal) => write!(formatter, "; slots {slots:?} refused: {refusal}")?,
                None => write!(formatter, "; slots {slots:?} have no connection")?,
            }
        }
        Ok(())
    }
}
