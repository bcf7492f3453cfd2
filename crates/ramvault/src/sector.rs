//! A sector as callers read and write it.

use ramvault_protocol::volume::{Body, SectorContent, SectorValue, SectorWrite};

use crate::body_pool::allocate_body;
use crate::{Error, InvalidArgument, SECTOR_BYTES, Version};

/// One version of a sector. Clones share the bytes, and the last one wipes them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sector(pub(crate) SectorValue);

/// What the last write of a sector was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SectorState {
    /// There was none. The version is [`Version::UNWRITTEN`].
    Unwritten,
    /// A discard.
    Discarded,
    /// A write of data.
    Written,
}

impl Sector {
    /// Returns a backup's copy of a sector, for a restore. Without `data` it is discarded, or unwritten if `version` is.
    pub fn from_backup(version: Version, data: Option<&[u8]>) -> Result<Self, Error> {
        let content = match (data, version) {
            (Some(_), Version::UNWRITTEN) => return Err(InvalidArgument::UnversionedCopy.into()),
            (Some(data), _) => SectorContent::Written(copy_to_body(data)?),
            (None, Version::UNWRITTEN) => SectorContent::Unwritten,
            (None, _) => SectorContent::Discarded,
        };
        Ok(Self(SectorValue { version, content }))
    }

    /// Returns the version that [`Volume::write_if`](crate::Volume::write_if) must expect.
    pub fn version(&self) -> Version {
        self.0.version
    }

    /// Tells a sector that was never written from a discarded one.
    pub fn state(&self) -> SectorState {
        match self.0.content {
            SectorContent::Unwritten => SectorState::Unwritten,
            SectorContent::Unverified(None) if self.0.version == Version::UNWRITTEN => SectorState::Unwritten,
            SectorContent::Discarded | SectorContent::Unverified(None) => SectorState::Discarded,
            SectorContent::Written(_) | SectorContent::Unverified(Some(_)) => SectorState::Written,
            SectorContent::Lost => unreachable!("the read of a lost sector fails"),
        }
    }

    /// Returns [`SECTOR_BYTES`](crate::SECTOR_BYTES) bytes if the state is [`SectorState::Written`].
    pub fn data(&self) -> Option<&[u8]> {
        self.0.content.get_body().map(|body| &body[..])
    }

    /// Returns whether a restore took the sector from a backup, so that it may be outdated. Only a scan and
    /// [`Volume::inspect`](crate::Volume::inspect) return such a sector.
    pub fn is_unverified(&self) -> bool {
        matches!(self.0.content, SectorContent::Unverified(_))
    }
}

/// One sector of a [`Volume::write_batch`](crate::Volume::write_batch).
#[derive(Clone, Copy)]
pub struct BatchWrite<'a> {
    /// The sector's index.
    pub sector: u64,
    /// If set, the whole batch has no effect unless the sector has this version.
    pub expected: Option<Version>,
    /// At most [`SECTOR_BYTES`](crate::SECTOR_BYTES) bytes, padded with zeros. `None` discards the sector.
    pub data: Option<&'a [u8]>,
}

impl BatchWrite<'_> {
    pub(crate) fn copy_to_write(&self) -> Result<SectorWrite, Error> {
        let body = self.data.map(copy_to_body).transpose()?;
        Ok(SectorWrite { sector: self.sector, body, expected_version: self.expected })
    }
}

/// Returns `data`, padded with zeros to a sector.
pub(crate) fn copy_to_body(data: &[u8]) -> Result<Body, Error> {
    if data.len() > SECTOR_BYTES {
        return Err(InvalidArgument::BodyLength { expected: SECTOR_BYTES, actual: data.len() }.into());
    }
    Ok(allocate_body(data))
}
