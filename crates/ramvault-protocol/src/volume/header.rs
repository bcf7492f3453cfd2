//! The 16 bytes that a stored value carries inside its encryption.
//!
//! Little-endian: the volume sector (4 bytes), the epoch (4), then the counter (8), whose highest
//! bit marks a tombstone.

use super::{Body, SectorContent, SectorValue, VolumeVersion};
use crate::Plaintext;

const TOMBSTONE_BIT: u64 = 1 << 63;

/// A tombstone is stored as a write of `zero_body`, because an array's own discard keeps no header.
pub(super) fn encode_value(sector: u32, value: &SectorValue, zero_body: &Body) -> Plaintext {
    let (body, flag) = match &value.content {
        SectorContent::Written(body) => (body, 0),
        SectorContent::Discarded | SectorContent::Unwritten => (zero_body, TOMBSTONE_BIT),
    };
    let header = u128::from(sector)
        | u128::from(value.version.epoch) << 32
        | u128::from(value.version.counter | flag) << 64;
    Plaintext { header: header.to_le_bytes(), body: body.clone() }
}

pub(super) struct Header {
    pub sector: u32,
    pub version: VolumeVersion,
    pub is_tombstone: bool,
}

/// Returns `None` unless the version is one that a signer can have assigned before `next_version`.
pub(super) fn decode_header(bytes: [u8; 16], next_version: VolumeVersion) -> Option<Header> {
    let header = u128::from_le_bytes(bytes);
    let flagged_counter = (header >> 64) as u64;
    let version = VolumeVersion { epoch: (header >> 32) as u32, counter: flagged_counter & !TOMBSTONE_BIT };
    let is_tombstone = flagged_counter & TOMBSTONE_BIT != 0;
    (version.counter > 0 && version < next_version).then_some(Header {
        sector: header as u32,
        version,
        is_tombstone,
    })
}

/// Returns the volume sector and its value.
pub(super) fn decode_value(plaintext: Plaintext, next_version: VolumeVersion) -> Option<(u32, SectorValue)> {
    let Header { sector, version, is_tombstone } = decode_header(plaintext.header, next_version)?;
    let content =
        if is_tombstone { SectorContent::Discarded } else { SectorContent::Written(plaintext.body) };
    Some((sector, SectorValue { version, content }))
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
}
