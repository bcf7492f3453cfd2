//! The vocabulary of a history: what clients send, and what they get back.

use ramvault::{Error, Version};
use serde::{Deserialize, Serialize};

/// Transfers stay within a group of this many consecutive sectors, whose balances sum to zero.
pub const ACCOUNT_GROUP_SIZE: u64 = 4;

/// The fields from which all 4,096 bytes of a sector are derived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Wallet {
    /// The id of the operation that wrote this value, unique in the history.
    pub write_id: u64,
    pub spend_count: u64,
    pub balance: i64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Content {
    Unwritten,
    Discarded,
    Wallet(Wallet),
    /// Bytes that this run never wrote to this sector: torn, altered or misplaced.
    Corrupt,
}

impl Content {
    /// A sector without a wallet counts as a wallet of zeros.
    pub fn get_wallet(self) -> Wallet {
        match self {
            Self::Wallet(wallet) => wallet,
            _ => Wallet { write_id: 0, spend_count: 0, balance: 0 },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    pub version: Version,
    pub content: Content,
}

impl Snapshot {
    pub const UNWRITTEN: Self = Self { version: Version::UNWRITTEN, content: Content::Unwritten };
}

/// `Update`, `WriteIf` and `Transfer` are spends: they increment `spend_count` in each of their sectors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Read {
        sector: u64,
    },
    /// An unconditional write of an empty wallet.
    Write {
        sector: u64,
    },
    Discard {
        sector: u64,
    },
    Update {
        sector: u64,
    },
    /// A read, then `write_if` with the version that it returned.
    WriteIf {
        sector: u64,
    },
    /// Two reads, then one `write_batch` that is conditional on both versions.
    Transfer {
        source: u64,
        destination: u64,
        amount: i64,
    },
    /// Reads an account group twice, and succeeds if no version changed in between.
    Audit {
        first_sector: u64,
    },
}

impl Operation {
    pub fn get_sectors(self) -> Vec<u64> {
        match self {
            Self::Read { sector }
            | Self::Write { sector }
            | Self::Discard { sector }
            | Self::Update { sector }
            | Self::WriteIf { sector } => vec![sector],
            Self::Transfer { source, destination, .. } => vec![source, destination],
            Self::Audit { first_sector } => (first_sector..first_sector + ACCOUNT_GROUP_SIZE).collect(),
        }
    }

    pub fn is_read_only(self) -> bool {
        matches!(self, Self::Read { .. } | Self::Audit { .. })
    }
}

/// What a successful operation did to one sector. With both fields, the write was conditional on the read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub sector: u64,
    pub read: Option<Snapshot>,
    pub written: Option<Snapshot>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Refusal {
    Conflict,
    Fenced,
    Unavailable,
    Lost,
    Overloaded,
    Corrupt,
    /// A batch across homes, in a volume without a cache array.
    InvalidArgument,
    Other,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Succeeded(Vec<Access>),
    /// The operation must have had no effect.
    Refused(Refusal),
    /// The library said so, or the signer was killed. The operation may have taken effect, or still do.
    Unknown,
}

impl From<&Error> for Outcome {
    fn from(error: &Error) -> Self {
        Self::Refused(match error {
            Error::OutcomeUnknown { .. } => return Self::Unknown,
            Error::Conflict { .. } => Refusal::Conflict,
            Error::Fenced { .. } => Refusal::Fenced,
            Error::Unavailable { .. } => Refusal::Unavailable,
            Error::Lost { .. } => Refusal::Lost,
            Error::Overloaded { .. } => Refusal::Overloaded,
            Error::Corrupt { .. } => Refusal::Corrupt,
            Error::InvalidArgument(_) => Refusal::InvalidArgument,
            _ => Refusal::Other,
        })
    }
}

/// Events are in real-time order: a call is recorded before the signer receives it, and a return or an
/// attach after the signer reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Attached { epoch: u32 },
    Called { id: u64, epoch: u32, operation: Operation },
    Returned { id: u64, outcome: Outcome },
}
