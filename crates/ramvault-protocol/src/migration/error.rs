//! Why a migration stopped.

use std::fmt;
use std::time::Duration;

use super::Step;
use crate::volume::ArrayName;
use crate::{Epoch, Lifecycle, VolumeId};

/// A message names at most this many sectors. The error's field has all of them.
const MAX_NAMED_SECTORS: usize = 20;

/// One of a migration's two volumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The volume that is copied and retired.
    Source,
    /// The volume that receives the copy.
    Target,
}

impl fmt::Display for Side {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if *self == Self::Source { "source" } else { "target" })
    }
}

/// `E` is the error of a call on a volume.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MigrationError<E> {
    #[error("the source and the target are the same volume")]
    SameVolume,
    #[error("the target has {actual} sectors, expected at least the source's {expected}")]
    TargetTooSmall { expected: u64, actual: u64 },
    #[error(
        "the target is active, so it cannot receive a migration; create one with `ramvault up --import-from OLD`, \
         `ramvault create --import-from OLD` or `create_migration_target`"
    )]
    TargetNotImporting,
    #[error("sector {sector} cannot be given up: the source has {capacity} sectors")]
    SectorOutOfRange { sector: u64, capacity: u64 },
    #[error("the {side} is {lifecycle}")]
    WrongLifecycle { side: Side, lifecycle: Lifecycle },
    #[error("epoch {epoch} leaves no epoch for the target's signer")]
    EpochExhausted { epoch: Epoch },
    #[error("the source cannot read {}: {cause}", format_sectors(sectors))]
    UnreadableSectors { sectors: Vec<u64>, cause: E },
    /// The target has lost their writes.
    #[error("the target still differs from the source in {}", format_sectors(sectors))]
    DifferentSectors { sectors: Vec<u64> },
    /// The volume changed between the probe and the attach, as when the members were still deciding the last
    /// request of a migration that crashed. Another call continues, and can fence whoever made the change.
    #[error("the {side} changed after the probe: {cause}")]
    OutdatedProbe { side: Side, cause: E },
    #[error(
        "the target has {actual} cache lines, expected at least {expected} for the source's largest batch"
    )]
    TargetCacheTooSmall { expected: usize, actual: usize },
    #[error("a signer is connected to the {side}, and the migration would fence it")]
    SignerConnected { side: Side },
    #[error(
        "the signer of the {side} may have the only copy of sectors that it has yet to restore; keep it running, run `ramvault recover` if an array lacks its quorum, and then try again"
    )]
    OnlyCopy { side: Side },
    #[error(
        "the signer writes faster than the copy: {pending_count} sectors are pending, expected at most {limit} \
         for a cutover"
    )]
    WritesOutpaceCopy { pending_count: u64, limit: u64 },
    #[error(
        "in each of {attempt_count} cutovers, the open operations and the last sectors did not finish within \
         {timeout:?}"
    )]
    CutoverTimeout { attempt_count: usize, timeout: Duration },
    #[error(
        "volume {volume} is {lifecycle}; only a target that still imports from the source can be replaced"
    )]
    IrreplaceableTarget { volume: VolumeId, lifecycle: Lifecycle },
    #[error(
        "volume {volume} was not created to import from the source; release 0.3.0 must replace the targets that it began"
    )]
    ForeignTarget { volume: VolumeId },
    #[error("the source's enclaves cannot name another target; run `ramvault upgrade` on the source first")]
    SourceNotUpgraded,
    #[error("the target was not created to restore a backup of volume {backup_volume}")]
    NoRestoreTarget { backup_volume: VolumeId },
    /// Permanent. The call has imported nothing.
    #[error(
        "an earlier call has activated the target, whose sector {sector} differs from what this backup gives: that call \
         had another backup or none, or the sector has changed since"
    )]
    DifferentBackup { sector: u64 },
    #[error("the backup cannot be read: {0}")]
    InvalidBackup(String),
    /// Permanent: every call with the same volumes fails.
    #[error("{step} failed, because volume {volume} has lost {array}: {cause}")]
    LostArray { step: Step, volume: VolumeId, array: ArrayName, cause: Box<E> },
    /// Another call continues.
    #[error("{step} failed: {cause}")]
    Interrupted { step: Step, cause: E },
}

fn format_sectors(sectors: &[u64]) -> String {
    let named: Vec<_> = sectors.iter().take(MAX_NAMED_SECTORS).map(u64::to_string).collect();
    let noun = if sectors.len() == 1 { "sector" } else { "sectors" };
    match sectors.len() - named.len() {
        0 => format!("{noun} {}", named.join(", ")),
        other_count => format!("{noun} {} and {other_count} more", named.join(", ")),
    }
}
