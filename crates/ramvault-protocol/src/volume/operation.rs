//! What callers submit to a volume, and what they get back.

use std::fmt;
use std::sync::Arc;

use crate::BodyBytes;
use serde::{Deserialize, Serialize};

use super::{
    Acceptance, CopyOutcome, ExportCommand, ExportStatus, OfferMode, ScanItem, SnapshotCommand, SnapshotId,
    VolumeError,
};
use crate::{Epoch, Lifecycle};

/// The most sectors in one batch: one array entry, which commits as a whole.
pub const MAX_BATCH_SECTORS: usize = crate::MAX_ENTRY_WRITES;

/// One sector's bytes, exactly `VolumeLayout::body_bytes` long. The last reference wipes them.
pub type Body = Arc<BodyBytes>;

/// Identifies one write. A sector's versions increase, also across signers, and never repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeVersion {
    /// The epoch of the signer that wrote it.
    pub epoch: Epoch,
    /// Counts that signer's writes, from 1. All sectors of a batch share one value.
    pub counter: u64,
}

impl VolumeVersion {
    /// The version of a sector that was never written.
    pub const UNWRITTEN: Self = Self { epoch: 0, counter: 0 };
}

impl fmt::Display for VolumeVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.counter)
    }
}

/// What a sector holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SectorContent {
    /// Never written.
    Unwritten,
    /// The last write was a discard.
    Discarded,
    /// The bytes of the last write.
    Written(Body),
    /// Only for `Operation::Import`. Reading it fails with `Corruption::LostSector`.
    Lost,
    /// A backup's copy that may be outdated. Without a body it is unwritten or discarded, as its version tells.
    Unverified(Option<Body>),
}

impl SectorContent {
    pub fn get_body(&self) -> Option<&Body> {
        match self {
            Self::Written(body) | Self::Unverified(Some(body)) => Some(body),
            _ => None,
        }
    }
}

/// A sector's content and the version that `write_if` must expect to replace it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SectorValue {
    pub version: VolumeVersion,
    pub content: SectorContent,
}

impl SectorValue {
    pub const UNWRITTEN: Self = Self { version: VolumeVersion::UNWRITTEN, content: SectorContent::Unwritten };

    /// The content must not be `Lost`.
    pub fn into_unverified(self) -> Self {
        Self { version: self.version, content: SectorContent::Unverified(self.content.get_body().cloned()) }
    }
}

/// A write, conditional write or discard of one sector.
#[derive(Clone, Debug)]
pub struct SectorWrite {
    pub sector: u64,
    /// `None` discards the sector.
    pub body: Option<Body>,
    /// If set, the operation has no effect unless the sector has this version.
    pub expected_version: Option<VolumeVersion>,
}

/// An argument of `VolumeState::submit`.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Completes with `Outcome::Read`.
    Read { sector: u64 },
    /// Like `Read`, but does not refuse an unverified sector.
    Inspect { sector: u64 },
    /// Replaces an unverified sector. Completes with `Outcome::Written`, or with `Outcome::Read` if it writes nothing.
    Accept(Box<Acceptance>),
    /// Completes with `Outcome::Written`.
    Write(SectorWrite),
    /// Like `Write`, but `WriteRouting::Automatic` sends it to its home.
    WriteCold(SectorWrite),
    /// 1 to `MAX_BATCH_SECTORS` distinct sectors, all or none. Completes with `Outcome::Written`.
    WriteBatch(Vec<SectorWrite>),
    /// Completes with `Outcome::Erased` once no member holds a value of `sector` older than `version`.
    WaitErased { sector: u64, version: VolumeVersion },
    /// Completes with `Outcome::DamagedSectors`, for `LISTING_PAGE_SECTORS` sectors.
    FindDamagedSectors { first_sector: u64 },
    /// Completes with `Outcome::LifecycleChanged`. After `Retired`, every operation fails.
    ChangeLifecycle(Lifecycle),
    /// Writes a migration's copy under its version in the source, which must be of an earlier epoch. Only for a
    /// state of `VolumeState::with_condition` that has not activated. Completes with `Outcome::Written`.
    Import { sector: u64, value: SectorValue },
    /// A step of an online migration from this volume.
    Export(ExportCommand),
    /// It counts toward no limit on operations, and takes no deadline.
    Snapshot(SnapshotId, Box<SnapshotCommand>),
    /// Authenticated copies from a backup, each with its sector. Completes with `Outcome::Offered`.
    OfferCopies { copies: Vec<(u64, SectorValue)>, mode: OfferMode },
}

/// Names an open operation. It is never valid for a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OperationId {
    pub(super) key: u32,
    pub(super) generation: u32,
}

/// The result of `VolumeState::begin_update`.
#[derive(Debug)]
pub struct UpdateStart {
    /// For `finish_update` or `cancel_update`.
    pub id: OperationId,
    /// The input of the caller's function, if the sector was unlocked and in memory. Otherwise it
    /// arrives as `Outcome::UpdateReady`. It may be stale or uncommitted until the update succeeds.
    pub value: Option<SectorValue>,
}

/// What an update's function decided.
#[derive(Clone, Debug)]
pub enum UpdateDecision {
    /// Completes with `Outcome::Written`.
    Write(Body),
    /// Completes with `Outcome::Written`.
    Discard,
    /// Completes with `Outcome::Read` of the function's input, once that is committed and confirmed.
    Keep,
}

/// A successful result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Read(SectorValue),
    /// The new version of every sector that the operation wrote.
    Written(VolumeVersion),
    Erased,
    /// The sectors that are not known to be intact, in any order. Only a read tells whether one is lost.
    DamagedSectors(Vec<u64>),
    LifecycleChanged,
    Export(Box<ExportStatus>),
    /// The snapshot has every write below this version, and no other.
    Snapshot(VolumeVersion),
    /// `None` ends the scan. An empty batch does not.
    ScanBatch(Option<Vec<ScanItem>>),
    /// In the order of the copies.
    Offered(Vec<CopyOutcome>),
    /// See `UpdateStart::value`. The sector stays locked until `finish_update`, `cancel_update` or the timeout.
    UpdateReady(SectorValue),
    /// The same for `begin_update_many`, in the order of its sectors.
    UpdateManyReady(Vec<SectorValue>),
    /// `finish_update_many` kept every sector, and its inputs are committed and confirmed.
    Unchanged,
}

/// Returns a caller's context with the result that it waited for.
#[derive(Debug)]
pub struct Completion<C> {
    pub context: C,
    pub result: Result<Outcome, VolumeError>,
}
