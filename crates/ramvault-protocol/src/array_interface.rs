//! What the volume asks of an array's writer, and what the writer reports back.

use std::sync::Arc;

use ramvault_codec::SecretBytes;
use smallvec::SmallVec;

use crate::{Epoch, SectorIndex};

/// The content of one array sector before encryption.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plaintext {
    /// Opaque to the array. The volume stores its sector index and version here.
    pub header: [u8; 16],
    /// Exactly `Geometry::body_bytes` long.
    pub body: Arc<SecretBytes>,
}

pub(crate) type ArrayWrites = SmallVec<[(SectorIndex, Option<Plaintext>); 1]>;

/// The tokens of `Write`, `Confirm` and `WaitStable` must each increase per array.
#[derive(Clone, Debug)]
pub enum ArrayCommand {
    /// Takes ownership with `epoch`. `None` uses the owner's epoch + 1 and retries until it wins.
    Attach { epoch: Option<Epoch> },
    /// Writes up to [`MAX_ENTRY_WRITES`](crate::MAX_ENTRY_WRITES) sectors atomically; `None` discards.
    /// Writes commit in submission order and never time out, so the caller bounds the open ones.
    Write { token: u64, writes: ArrayWrites },
    /// Returns the newest write that had committed at submission, or a later one. A value also proves
    /// that this writer owned the array at some time after the submission.
    Read { token: u64, sector: SectorIndex },
    /// Proves that this writer owned the array at some time after the submission.
    Confirm { token: u64 },
    /// Waits until every member has applied all earlier writes, and so erased what they replace.
    WaitStable { token: u64 },
}

/// `Committed`, `Confirmed` and `Stable` are cumulative: they cover all lower tokens of their command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArrayEvent {
    Attached {
        epoch: Epoch,
    },
    /// The writer with `epoch` owns the array. No event follows; open writes have an unknown outcome.
    Fenced {
        epoch: Epoch,
    },
    Committed {
        token: u64,
    },
    Confirmed {
        token: u64,
    },
    Stable {
        token: u64,
    },
    Read {
        token: u64,
        result: Result<StoredValue, ReadError>,
    },
    /// Reported on each change, also while attaching. An array starts as available.
    Availability(Result<(), Unavailability>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredValue {
    Unwritten,
    Discarded,
    Written(Plaintext),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Unavailable(Unavailability),
    #[error("too few intact shards remain to decode the newest version of the sector")]
    Corrupt,
}

/// Why an array cannot prove freshness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{voter_count} of {slot_count} members answer as voters and {required_count} must answer in time \
     ({blank_count} restarted blank, {refilling_count} refilling, {unreachable_count} unreachable)"
)]
pub struct Unavailability {
    pub slot_count: u8,
    pub required_count: u8,
    pub voter_count: u8,
    pub blank_count: u8,
    pub refilling_count: u8,
    pub unreachable_count: u8,
}
