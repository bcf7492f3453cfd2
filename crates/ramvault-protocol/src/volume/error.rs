//! Why a volume operation failed.

use std::time::Duration;

use thiserror::Error;

use super::{ArrayName, SectorContent, SectorValue, VolumeVersion};
use crate::{Epoch, Lifecycle, MemberStates, Unavailability, VolumeId};

/// After every variant but `OutcomeUnknown`, the operation had no effect and never will.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum VolumeError {
    /// As reliable as a read: `actual` was committed and current during the operation.
    #[error("conflict: sector {sector} has version {actual}, expected {expected}")]
    Conflict { sector: u64, expected: VolumeVersion, actual: VolumeVersion },
    /// Permanent: every later operation fails the same way.
    #[error("fenced: another signer attached with epoch {epoch}")]
    Fenced { epoch: Epoch },
    #[error("unavailable: {0}")]
    Unavailable(UnavailableCause),
    #[error("overloaded: {0}")]
    Overloaded(Overload),
    /// The write was sent. It may have committed, or may still commit.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(UnknownCause),
    #[error("corrupt: {0}")]
    Corrupt(Corruption),
    #[error("invalid argument: {0}")]
    InvalidArgument(InvalidArgument),
    #[error(
        "unverified: sector {sector} comes from a backup, may be outdated, and refuses until it is accepted"
    )]
    Unverified { sector: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum UnavailableCause {
    #[error("{array}: {cause}")]
    Array { array: ArrayName, cause: Unavailability },
    #[error("{array} did not attach within {timeout:?} ({members})")]
    AttachTimeout { array: ArrayName, timeout: Duration, members: MemberStates },
    #[error("{array}: the operation did not finish within {timeout:?} ({members})")]
    Timeout { array: ArrayName, timeout: Duration, members: MemberStates },
    /// Only from an attach, which has fenced nobody.
    #[error(
        "line {index} of the cache array is unreadable, and the connected signer may have its only copy; keep that signer running"
    )]
    UnreadableLine { index: u32 },
    /// Only from an attach, which has fenced nobody.
    #[error(
        "the connected signer may have the only copy of sectors that it has yet to restore; keep it running, and run `ramvault recover` if an array lacks its quorum"
    )]
    RestoringSigner,
    /// Only as the cause of an unknown outcome.
    #[error("{array} lost its quorum and replaced those members while the write was open")]
    MajoritySeal { array: ArrayName },
}

impl UnavailableCause {
    pub fn get_array(&self) -> ArrayName {
        match *self {
            Self::Array { array, .. }
            | Self::AttachTimeout { array, .. }
            | Self::Timeout { array, .. }
            | Self::MajoritySeal { array } => array,
            Self::UnreadableLine { .. } | Self::RestoringSigner => ArrayName::Cache,
        }
    }

    /// See [`Unavailability::is_lost`].
    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Array { cause, .. } if cause.is_lost())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum UnknownCause {
    #[error("another signer attached with epoch {epoch} while the write was open")]
    Fenced { epoch: Epoch },
    #[error("the write was sent but not acknowledged: {0}")]
    Timeout(UnavailableCause),
    #[error("the volume turned out to be {lifecycle} while the write was open")]
    InactiveVolume { lifecycle: Lifecycle },
    /// Only from an attach that has asked the members for ownership. It has changed no sector.
    #[error("the attach failed, and may have fenced the previous signer: {0}")]
    FailedAttach(Box<VolumeError>),
    /// Reported by the code that drives the volume, if it fails with operations open.
    #[error("the signer's I/O thread failed while the operation was open")]
    WriterFailed,
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum Overload {
    #[error("max_open_operations ({limit}) is reached")]
    OpenOperations { limit: usize },
    #[error("max_open_writes ({limit}) is reached on {array}")]
    OpenWrites { array: ArrayName, limit: usize },
    #[error(
        "the backlog would take {expected_latency:?}, which is too close to the {timeout:?} that the call has left"
    )]
    Deadline { expected_latency: Duration, timeout: Duration },
    #[error("{array} is late, and has more than its share of max_open_operations ({limit})")]
    LateHome { array: ArrayName, limit: usize },
    #[error("no cache line became free within {timeout:?}")]
    CacheLines { timeout: Duration },
    #[error("a retirement or a migration is already in progress")]
    LifecycleChange,
    /// From `wait_erased`, and from a migration after 64 failed ones.
    #[error(
        "volume {target}, the target of a failed migration, may still have the value; repeat that migration, or erase that volume and call `abandon_migration` or `ramvault abandon-migration`"
    )]
    UnfinishedMigration { target: VolumeId },
    #[error("listings of lost sectors, or offers of copies, have {limit} header reads open")]
    HeaderReads { limit: usize },
    #[error("{limit} snapshots are open")]
    Snapshots { limit: usize },
    #[error("the snapshot has ended, because writes outpaced its scan by max_snapshot_sectors ({limit})")]
    SnapshotMemory { limit: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum Corruption {
    #[error(transparent)]
    LostSector(LostSector),
    /// Only from an attach, for the label of a line.
    #[error(
        "index {index} of {array} cannot be decoded, and could hide any sector; see `ramvault export --salvage`"
    )]
    Undecodable { array: ArrayName, index: u32 },
    #[error("index {index} of {array} holds a value that the volume cannot have stored there")]
    InvalidHeader { array: ArrayName, index: u32 },
    #[error("sector {sector} has more than one cache line")]
    DuplicateLine { sector: u64 },
}

/// A sector whose last write cannot be decoded, and has no provable copy. It refuses until it is overwritten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
#[error(
    "sector {sector} is lost: its last write{} cannot be decoded",
    version.map(|version| format!(", of version {version},")).unwrap_or_default()
)]
pub struct LostSector {
    pub sector: u64,
    /// The version of that write, if its header has survived.
    pub version: Option<VolumeVersion>,
}

impl LostSector {
    /// Returns the value whose `Operation::Import` makes the sector fail with an equal error.
    pub fn to_value(self) -> SectorValue {
        SectorValue {
            version: self.version.unwrap_or(VolumeVersion::UNWRITTEN),
            content: SectorContent::Lost,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum InvalidArgument {
    #[error("sector {sector} is out of range: the capacity is {capacity} sectors")]
    SectorOutOfRange { sector: u64, capacity: u64 },
    #[error("the payload has {actual} bytes, and a sector has {expected}")]
    BodyLength { expected: usize, actual: usize },
    #[error("the batch has {actual} sectors, expected 1 to {limit}")]
    BatchLength { actual: usize, limit: usize },
    #[error("the batch lists sector {sector} twice")]
    DuplicateSector { sector: u64 },
    #[deprecated = "never returned, because every volume has a cache array"]
    #[error("a batch can span home arrays only on a volume with a cache array")]
    BatchAcrossHomes,
    #[error("sector {sector} has version {actual}, which is older than the requested version {requested}")]
    VersionNotWritten { sector: u64, requested: VolumeVersion, actual: VolumeVersion },
    /// The credential is that of a volume that serves no signer.
    #[error("the volume is {lifecycle}{}", get_advice(*lifecycle))]
    InactiveVolume { lifecycle: Lifecycle },
    #[error("a migration failed during its cutover, and may have retired the volume; run `ramvault migrate`")]
    UnfinishedCutover,
    /// Only as the cause of a migration's error.
    #[error("{array} was recovered during the migration, and may have lost verified sectors")]
    RecoveredDuringMigration { array: ArrayName },
    #[error("since is {since}, expected at most the snapshot's version {version}")]
    FutureVersion { since: VolumeVersion, version: VolumeVersion },
    #[error("the snapshot is not open, or has an open call")]
    ClosedSnapshot,
    #[error("a copy with data has version 0.0, which only an unwritten sector has")]
    UnversionedCopy,
    /// Only from an attach, which has fenced nobody.
    #[error(
        "this volume has had backups, and this signer would end them; pass --backup-dir and --backup-recipient, or --no-backups"
    )]
    BackupsRequired,
    /// Only from an attach, which has fenced nobody.
    #[error(
        "another signer has replaced a backup recipient of this one, whose identity may be destroyed; pass that signer's --backup-recipient"
    )]
    ReplacedBackupRecipient,
    /// Only from the close of a fenced signer.
    #[error(
        "the volume is retired, and has taken this signer's only copy of lost sectors; before you erase it, run `ramvault export --retired`, and restore that backup into its successor"
    )]
    RestoredIntoRetiredVolume,
}

fn get_advice(lifecycle: Lifecycle) -> &'static str {
    match lifecycle {
        Lifecycle::Active => ", which this migration did not expect",
        Lifecycle::Importing { .. } => {
            "; it serves once `ramvault migrate` has finished, or `ramvault restore`"
        }
        Lifecycle::Retired { successor: Some(_) } => "; attach with that volume's credential",
        Lifecycle::Retired { successor: None } => ", and never serves again",
    }
}

impl From<InvalidArgument> for VolumeError {
    fn from(cause: InvalidArgument) -> Self {
        Self::InvalidArgument(cause)
    }
}
