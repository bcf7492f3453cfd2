//! The 16 bytes that a stored value carries inside its encryption.
//!
//! Little-endian: the volume sector (4 bytes), the epoch (4), then the counter (8), whose highest
//! bit marks a tombstone. A migration stores two more kinds of tombstone, both of which release 0.3.0 reads as corrupt:
//! the epoch's highest bit marks a lost sector, and otherwise version 0.0 an unwritten one.

use super::{Body, SectorContent, SectorValue, VolumeVersion};
use crate::Plaintext;

const TOMBSTONE_BIT: u64 = (Plaintext::TOMBSTONE_BIT >> 64) as u64;
const LOST_BIT: u32 = 1 << 31;

/// A tombstone is stored as a write of `zero_body`, because an array's own discard keeps no header.
pub(super) fn encode_value(sector: u32, value: &SectorValue, zero_body: &Body) -> Plaintext {
    let (body, flag) = match &value.content {
        SectorContent::Written(body) => (body, 0),
        SectorContent::Discarded | SectorContent::Unwritten | SectorContent::Lost => {
            (zero_body, TOMBSTONE_BIT)
        }
    };
    let epoch_flag = if value.content == SectorContent::Lost { LOST_BIT } else { 0 };
    let header = u128::from(sector)
        | u128::from(value.version.epoch | epoch_flag) << 32
        | u128::from(value.version.counter | flag) << 64;
    Plaintext { header: header.to_le_bytes(), body: body.clone() }
}

pub(super) struct Header {
    pub sector: u32,
    pub version: VolumeVersion,
    /// `None` if the content is the body.
    pub content: Option<SectorContent>,
}

/// Returns `None` unless the version is one that a signer can have assigned before `next_version`.
pub(super) fn decode_header(bytes: [u8; 16], next_version: VolumeVersion) -> Option<Header> {
    let header = u128::from_le_bytes(bytes);
    let flagged_counter = (header >> 64) as u64;
    let flagged_epoch = (header >> 32) as u32;
    let version =
        VolumeVersion { epoch: flagged_epoch & !LOST_BIT, counter: flagged_counter & !TOMBSTONE_BIT };
    let (is_tombstone, is_lost) = (flagged_counter & TOMBSTONE_BIT != 0, flagged_epoch & LOST_BIT != 0);
    let is_assigned = version.counter > 0 && version < next_version;
    let is_valid = if is_tombstone {
        is_assigned || version == VolumeVersion::UNWRITTEN
    } else {
        is_assigned && !is_lost
    };
    let content = is_tombstone.then(|| get_tombstone_content(version, is_lost));
    is_valid.then_some(Header { sector: header as u32, version, content })
}

pub(super) fn get_tombstone_content(version: VolumeVersion, is_lost: bool) -> SectorContent {
    match version {
        _ if is_lost => SectorContent::Lost,
        VolumeVersion::UNWRITTEN => SectorContent::Unwritten,
        _ => SectorContent::Discarded,
    }
}

/// Returns the volume sector and its value.
pub(super) fn decode_value(plaintext: Plaintext, next_version: VolumeVersion) -> Option<(u32, SectorValue)> {
    let Header { sector, version, content } = decode_header(plaintext.header, next_version)?;
    Some((
        sector,
        SectorValue { version, content: content.unwrap_or(SectorContent::Written(plaintext.body)) },
    ))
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
    fn a_lost_sector_and_an_unwritten_one_have_headers_of_their_own() {
        let cases = [
            (2, 3, SectorContent::Lost, "01000000020000800300000000000080"),
            (0, 0, SectorContent::Lost, "01000000000000800000000000000080"),
            (0, 0, SectorContent::Unwritten, "01000000000000000000000000000080"),
        ];
        for (epoch, counter, content, expected) in cases {
            let value = SectorValue { version: VolumeVersion { epoch, counter }, content };
            let plaintext = encode_value(1, &value, &Body::default());
            assert_eq!(hex::encode(plaintext.header), expected);
            assert_eq!(decode_value(plaintext, VolumeVersion { epoch: 3, counter: 1 }), Some((1, value)));
        }
    }
}
