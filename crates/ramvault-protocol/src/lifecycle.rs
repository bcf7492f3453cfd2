//! Whether an array serves signers. Every array of a volume carries the volume's lifecycle in its record.

use std::fmt;

use ramvault_codec::compute_digest;
use serde::{Deserialize, Serialize};

use crate::{ArrayId, RecordFormat};

/// The id of a volume's home array 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeId(pub ArrayId);

impl VolumeId {
    /// Returns the import source of a new volume that restores this one's backup.
    ///
    /// It is no volume's id, so a restore and a migration never accept the same target.
    pub fn derive_restore_id(self) -> Self {
        Self(ArrayId(compute_digest(&[b"ramvault restore 1".as_slice(), &self.0.0].concat())))
    }
}

/// Writes the first 8 bytes in hexadecimal.
impl fmt::Display for VolumeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(&self.0.0[..8]))
    }
}

/// Members grant an attach only if it names the lifecycle of their record, and a signer names `Active`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifecycle {
    /// Serves signers.
    #[default]
    Active,
    /// Receives a copy, and serves no signer until `source` has retired. Only a genesis begins it.
    Importing {
        /// The volume that is being copied.
        source: VolumeId,
    },
    /// Never serves a signer again.
    Retired {
        /// The only volume that a migration may activate with this volume's sectors. A replacement changes it.
        successor: Option<VolumeId>,
    },
}

/// What a record proves about the earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LifecycleHistory {
    #[default]
    Unknown,
    /// The array became active by the end of an import from `source`.
    ImportFinished { source: VolumeId },
}

impl Lifecycle {
    pub(crate) fn is_retired(self) -> bool {
        matches!(self, Self::Retired { .. })
    }

    pub(crate) fn has_successor(self) -> bool {
        matches!(self, Self::Retired { successor: Some(_) })
    }

    /// Returns whether the next record may have the lifecycle `next`. Members of an older `format` would refuse a
    /// record that changes the successor.
    pub(crate) fn can_change_to(self, next: Self, format: RecordFormat) -> bool {
        matches!((self, next), (Self::Active, Self::Retired { .. }) | (Self::Importing { .. }, Self::Active))
            || (format >= RecordFormat::V6 && self != next && self.has_successor() && next.has_successor())
    }
}

impl fmt::Display for Lifecycle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Active => formatter.write_str("active"),
            Self::Importing { source } => write!(formatter, "importing from volume {source}"),
            Self::Retired { successor: Some(successor) } => {
                write!(formatter, "retired in favor of volume {successor}")
            }
            Self::Retired { successor: None } => formatter.write_str("retired"),
        }
    }
}
