//! The 16 bytes that a stored value carries inside its encryption.
//!
//! Little-endian: the volume sector (4 bytes), the epoch (4), then the counter (8), whose highest
//! bit marks a tombstone. A migration stores two more kinds of tombstone, both of which release 0.3.0 reads as corrupt:
//! the epoch's highest bit marks a lost sector, and otherwise version 0.0 an unwritten one.
//! The epoch's second highest bit marks an unverified sector, which that release also reads as corrupt.

use super::{Body, SectorContent, SectorValue, VolumeVersion};
use crate::{Epoch, HeaderReport, Plaintext};

const TOMBSTONE_BIT: u64 = (Plaintext::TOMBSTONE_BIT >> 64) as u64;
const LOST_BIT: u32 = 1 << 31;
const UNVERIFIED_BIT: u32 = 1 << 30;
/// The highest epoch that a header can hold.
pub const MAX_EPOCH: Epoch = UNVERIFIED_BIT - 1;

/// A tombstone is stored as a write of `zero_body`, because an array's own discard keeps no header.
pub(super) fn encode_value(sector: u32, value: &SectorValue, zero_body: &Body) -> Plaintext {
    let (body, flag) = value.content.get_body().map_or((zero_body, TOMBSTONE_BIT), |body| (body, 0));
    let epoch_flag = match value.content {
        SectorContent::Lost => LOST_BIT,
        SectorContent::Unverified(_) => UNVERIFIED_BIT,
        _ => 0,
    };
    let header = u128::from(sector)
        | u128::from(value.version.epoch | epoch_flag) << 32
        | u128::from(value.version.counter | flag) << 64;
    Plaintext { header: header.to_le_bytes(), body: body.clone() }
}

#[derive(Clone)]
pub(super) struct Header {
    pub sector: u32,
    pub version: VolumeVersion,
    /// `None` if the content is the body.
    pub content: Option<SectorContent>,
    pub is_unverified: bool,
}

impl Header {
    /// Returns the sector's value, with `body` unless it is a tombstone.
    pub fn create_value(&self, body: Body) -> SectorValue {
        let content = self.content.clone().unwrap_or_else(|| match self.is_unverified {
            true => SectorContent::Unverified(Some(body)),
            false => SectorContent::Written(body),
        });
        SectorValue { version: self.version, content }
    }

    /// Whether `report`, which has this header, shows that a read returns the sector.
    pub fn is_readable(&self, report: HeaderReport) -> bool {
        self.content.as_ref().map_or(report.has_enough_shards, |content| *content != SectorContent::Lost)
    }

    /// The version that a loss of the sector reports. A migration would store it without the mark, and a version proof
    /// would then take an unverified copy for current.
    pub fn get_lost_version(&self) -> VolumeVersion {
        if self.is_unverified { VolumeVersion::UNWRITTEN } else { self.version }
    }
}

/// Returns `None` unless the version is one that a signer can have assigned before `next_version`.
pub(super) fn decode_header(bytes: [u8; 16], next_version: VolumeVersion) -> Option<Header> {
    let header = u128::from_le_bytes(bytes);
    let flagged_counter = (header >> 64) as u64;
    let flagged_epoch = (header >> 32) as u32;
    let version =
        VolumeVersion { epoch: flagged_epoch & MAX_EPOCH, counter: flagged_counter & !TOMBSTONE_BIT };
    let (is_tombstone, is_lost) = (flagged_counter & TOMBSTONE_BIT != 0, flagged_epoch & LOST_BIT != 0);
    let is_assigned = version.counter > 0 && version < next_version;
    let is_valid = if is_tombstone {
        is_assigned || version == VolumeVersion::UNWRITTEN
    } else {
        is_assigned && !is_lost
    };
    let is_unverified = flagged_epoch & UNVERIFIED_BIT != 0;
    let content = is_tombstone.then(|| match is_unverified {
        true => SectorContent::Unverified(None),
        false => get_tombstone_content(version, is_lost),
    });
    (is_valid && !(is_lost && is_unverified)).then_some(Header {
        sector: header as u32,
        version,
        content,
        is_unverified,
    })
}

fn get_tombstone_content(version: VolumeVersion, is_lost: bool) -> SectorContent {
    match version {
        _ if is_lost => SectorContent::Lost,
        VolumeVersion::UNWRITTEN => SectorContent::Unwritten,
        _ => SectorContent::Discarded,
    }
}

/// Returns the volume sector and its value.
pub(super) fn decode_value(plaintext: Plaintext, next_version: VolumeVersion) -> Option<(u32, SectorValue)> {
    let header = decode_header(plaintext.header, next_version)?;
    Some((header.sector, header.create_value(plaintext.body)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A signer reads what the signers of all earlier releases stored.
    #[test]
    fn the_header_format_is_stable() {
        let version = VolumeVersion { epoch: 2, counter: 3 };
        let value = SectorValue { version, content: SectorContent::Discarded };
        let plaintext = encode_value(1, &value, &Body::default());
        assert_eq!(hex::encode(plaintext.header), "01000000020000000300000000000080");
        assert_eq!(decode_value(plaintext, VolumeVersion { epoch: 3, counter: 1 }), Some((1, value)));
    }

    #[test]
    fn lost_unwritten_and_unverified_sectors_have_headers_of_their_own() {
        let cases = [
            (2, 3, SectorContent::Lost, "01000000020000800300000000000080"),
            (0, 0, SectorContent::Lost, "01000000000000800000000000000080"),
            (0, 0, SectorContent::Unwritten, "01000000000000000000000000000080"),
            (2, 3, SectorContent::Unverified(Some(Body::default())), "01000000020000400300000000000000"),
            (2, 3, SectorContent::Unverified(None), "01000000020000400300000000000080"),
            (0, 0, SectorContent::Unverified(None), "01000000000000400000000000000080"),
        ];
        for (epoch, counter, content, expected) in cases {
            let value = SectorValue { version: VolumeVersion { epoch, counter }, content };
            let plaintext = encode_value(1, &value, &Body::default());
            assert_eq!(hex::encode(plaintext.header), expected);
            assert_eq!(decode_value(plaintext, VolumeVersion { epoch: 3, counter: 1 }), Some((1, value)));
        }
    }
}
