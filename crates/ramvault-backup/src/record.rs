//! The plaintext of a part: a sequence of records, each the state of one sector.
//!
//! A record is, little-endian, the sector (4 bytes), the epoch (4), the counter (8) and the kind (1), whose highest bit
//! marks an unverified sector, and whose next one a state that may be outdated. The sector's 4,096 bytes follow if it is written.

use std::io::{self, Write};

use ramvault::{SECTOR_BYTES, Version};

use crate::Defect;

const HEADER_BYTES: usize = 17;
const UNVERIFIED_BIT: u8 = 0x80;
const OUTDATED_BIT: u8 = 0x40;
pub(crate) const MAX_RECORD_BYTES: usize = HEADER_BYTES + SECTOR_BYTES;

/// The state of one sector in a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The sector's index.
    pub sector: u32,
    /// The version of its last write, or [`Version::UNWRITTEN`] if there is none or it is unknown.
    pub version: Version,
    /// What it holds.
    pub content: Content<'a>,
    /// Whether it came from an earlier restore, and the application had not accepted it.
    pub is_unverified: bool,
    /// Whether an earlier backup may have a newer state, which then applies. Only a salvage writes such a record.
    pub may_be_outdated: bool,
}

/// What a sector holds in a backup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Content<'a> {
    /// It was never written. A full backup omits such a sector, unless it is unverified.
    Unwritten,
    /// Its bytes.
    Written(&'a [u8; SECTOR_BYTES]),
    /// A tombstone.
    Discarded,
    /// The volume had lost its body. An earlier backup may have it.
    Lost,
    /// It was overwritten during the snapshot, and its old value could not be read. An earlier backup may have one.
    Missing,
    /// `wait_erased` wiped its value during a snapshot of release 0.4.0. It hides every earlier copy.
    Erased,
}

/// Omits the bytes.
impl std::fmt::Debug for Content<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let names = ["Unwritten", "Written", "Discarded", "Lost", "Missing", "Erased"];
        formatter.write_str(names[usize::from(self.get_kind())])
    }
}

impl Content<'_> {
    /// Returns whether it leaves the sector's state to an earlier backup.
    pub(crate) fn is_unknown(self) -> bool {
        matches!(self, Self::Lost | Self::Missing)
    }

    fn get_kind(self) -> u8 {
        match self {
            Self::Unwritten => 0,
            Self::Written(_) => 1,
            Self::Discarded => 2,
            Self::Lost => 3,
            Self::Missing => 4,
            Self::Erased => 5,
        }
    }
}

/// A sector's state that a backup can store. It shares the bytes with its source, so an export copies none.
pub trait AsRecord {
    /// Returns the state.
    fn as_record(&self) -> Record<'_>;
}

impl AsRecord for Record<'_> {
    fn as_record(&self) -> Record<'_> {
        *self
    }
}

impl<'a> Record<'a> {
    /// Returns the bytes of a written sector.
    pub fn get_data(&self) -> Option<&'a [u8]> {
        match self.content {
            Content::Written(data) => Some(data),
            _ => None,
        }
    }

    pub(crate) fn get_encoded_bytes(&self) -> usize {
        HEADER_BYTES + self.get_data().map_or(0, <[u8]>::len)
    }

    /// Writes the encoding to `output`.
    pub fn encode(&self, output: &mut impl Write) -> io::Result<()> {
        let mut header = [0; HEADER_BYTES];
        header[..4].copy_from_slice(&self.sector.to_le_bytes());
        header[4..8].copy_from_slice(&self.version.epoch.to_le_bytes());
        header[8..16].copy_from_slice(&self.version.counter.to_le_bytes());
        header[16] = self.content.get_kind()
            | if self.is_unverified { UNVERIFIED_BIT } else { 0 }
            | if self.may_be_outdated { OUTDATED_BIT } else { 0 };
        output.write_all(&header)?;
        output.write_all(self.get_data().unwrap_or_default())
    }

    /// Removes the first record from `input`.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, Defect> {
        let sector = u32::from_le_bytes(*take_bytes(input)?);
        let epoch = u32::from_le_bytes(*take_bytes(input)?);
        let counter = u64::from_le_bytes(*take_bytes(input)?);
        let &[flagged_kind] = take_bytes(input)?;
        let content = match flagged_kind & !(UNVERIFIED_BIT | OUTDATED_BIT) {
            0 => Content::Unwritten,
            1 => Content::Written(take_bytes(input)?),
            2 => Content::Discarded,
            3 => Content::Lost,
            4 => Content::Missing,
            5 => Content::Erased,
            kind => return Err(Defect::Malformed(format!("sector {sector} has the unknown kind {kind}"))),
        };
        let is_unverified = flagged_kind & UNVERIFIED_BIT != 0;
        let may_be_outdated = flagged_kind & OUTDATED_BIT != 0;
        Ok(Self { sector, version: Version { epoch, counter }, content, is_unverified, may_be_outdated })
    }
}

fn take_bytes<'a, const LENGTH: usize>(input: &mut &'a [u8]) -> Result<&'a [u8; LENGTH], Defect> {
    let (bytes, rest) =
        input.split_first_chunk().ok_or_else(|| Defect::Malformed("it ends within a record".into()))?;
    *input = rest;
    Ok(bytes)
}

/// The number of sectors in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "each field counts the `Content` of its name")]
pub struct SectorCounts {
    pub written_count: u64,
    pub discarded_count: u64,
    pub lost_count: u64,
    pub missing_count: u64,
    pub erased_count: u64,
    /// Sectors in any state that have the mark.
    pub unverified_count: u64,
}

impl SectorCounts {
    pub(crate) fn add_record(&mut self, record: &Record<'_>) {
        self.unverified_count += u64::from(record.is_unverified);
        match record.content {
            Content::Unwritten => {}
            Content::Written(_) => self.written_count += 1,
            Content::Discarded => self.discarded_count += 1,
            Content::Lost => self.lost_count += 1,
            Content::Missing => self.missing_count += 1,
            Content::Erased => self.erased_count += 1,
        }
    }
}
