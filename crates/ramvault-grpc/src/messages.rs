//! Conversions between the library's values and messages.

use prost::bytes::Bytes;
use ramvault::{BatchWrite, ScanItem, ScanValue, Sector, SectorState, Version};

use crate::proto;
use crate::proto::scan_item::{Absence, Value};
use crate::proto::sector::State;
use crate::proto::sector_write::{Condition, Content};

impl From<Version> for proto::Version {
    fn from(Version { epoch, counter }: Version) -> Self {
        Self { epoch, counter }
    }
}

impl From<proto::Version> for Version {
    fn from(proto::Version { epoch, counter }: proto::Version) -> Self {
        Self { epoch, counter }
    }
}

/// Lets a message share the library's buffer, which its last reference wipes.
struct SectorData(Sector);

impl AsRef<[u8]> for SectorData {
    fn as_ref(&self) -> &[u8] {
        self.0.data().unwrap_or_default()
    }
}

impl From<Sector> for proto::Sector {
    fn from(sector: Sector) -> Self {
        let state = match sector.state() {
            SectorState::Unwritten => State::Unwritten,
            SectorState::Discarded => State::Discarded,
            SectorState::Written => State::Written,
        };
        Self {
            state: state.into(),
            version: Some(sector.version().into()),
            is_unverified: sector.is_unverified(),
            data: Bytes::from_owner(SectorData(sector)),
        }
    }
}

impl From<ScanItem> for proto::ScanItem {
    fn from(ScanItem { sector, value }: ScanItem) -> Self {
        let value = match value {
            ScanValue::Stored(sector) => Value::Stored(sector.into()),
            ScanValue::Lost(_) => Value::Absence(Absence::Lost.into()),
            ScanValue::Missing => Value::Absence(Absence::Missing.into()),
            ScanValue::Erased => Value::Absence(Absence::Erased.into()),
        };
        Self { sector, value: Some(value) }
    }
}

/// A field that the caller forgot has its default value, which must not overwrite or discard a sector.
pub(crate) fn parse_write(write: &proto::SectorWrite) -> Result<BatchWrite<'_>, proto::Error> {
    let sector = require_sector(write.sector)?;
    let create_error = |fields| {
        proto::Error::from_invalid_argument(&format!("the write of sector {sector} needs {fields} = true"))
    };
    let expected = match write.condition {
        Some(Condition::ExpectedVersion(version)) => Some(version.into()),
        Some(Condition::Unconditional(true)) => None,
        _ => return Err(create_error("expected_version, or unconditional")),
    };
    let data = match &write.content {
        Some(Content::Data(data)) => Some(&data[..]),
        Some(Content::Discard(true)) => None,
        _ => return Err(create_error("data, or discard")),
    };
    Ok(BatchWrite { sector, expected, data })
}

pub(crate) fn require_sector(sector: Option<u64>) -> Result<u64, proto::Error> {
    require_field(sector, "sector; a client of release 0.4.0 omits sector 0, so upgrade or regenerate it")
}

pub(crate) fn require_field<T>(field: Option<T>, name: &str) -> Result<T, proto::Error> {
    field.ok_or_else(|| proto::Error::from_invalid_argument(&format!("the request has no {name}")))
}
