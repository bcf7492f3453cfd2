//! The stored form of one shard, and its tag.

use std::ops::Range;

use ramvault_codec::{Geometry, SecretBytes, ShardTag, ShardTagger, wipe};

use crate::{SectorIndex, Version};

/// The byte layout of a cell. The table is an array of cells, indexed by sector. The header of a cell
/// that was never written is all zeros.
pub struct CellLayout;

impl CellLayout {
    /// Covers the rest of the cell and, through its nonce, the sector, the shard index and the cell's counter.
    pub const TAG: Range<usize> = 0..8;
    /// Little endian.
    pub const VERSION: Range<usize> = 8..16;
    /// The shard follows the header.
    pub const HEADER_BYTES: usize = 16;

    pub const fn get_cell_bytes(geometry: Geometry) -> usize {
        Self::HEADER_BYTES + geometry.shard_bytes()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::member) enum CellValue<'a> {
    /// Discarded, or at version 0 never written.
    Empty,
    Shard(&'a [u8]),
    /// Written, and the shard could not be decoded yet.
    Missing,
}

impl<'a> CellValue<'a> {
    pub fn get_shard(self) -> Option<&'a [u8]> {
        match self {
            Self::Shard(shard) => Some(shard),
            Self::Empty | Self::Missing => None,
        }
    }
}

const KIND_EMPTY: u8 = 1;
const KIND_SHARD: u8 = 2;
const KIND_MISSING: u8 = 3;
const KIND_SHIFT: u32 = 50;
pub(super) const COUNTER_BITS: u32 = KIND_SHIFT + 2;

/// The number of tags that the member had computed, below the 2 bits of the cell's kind. No two cells share
/// one, so it makes each nonce unique although a rollback repeats versions.
///
/// The member keeps it outside the cell, so the tag of an old cell fails, and a zeroed cell is not unwritten.
pub(in crate::member) type CellCounter = u64;

/// Zero, so that the counters of an empty table need no resident memory.
pub(in crate::member) const UNWRITTEN_COUNTER: CellCounter = 0;
/// Its kind does not exist, so every cell fails its check.
pub(super) const INVALID_COUNTER: CellCounter = 1;

/// What a tag binds a cell to, so that it is invalid anywhere else.
#[derive(Clone, Copy)]
pub(in crate::member) struct CellAddress {
    pub sector: SectorIndex,
    pub is_spare: bool,
}

/// A spare or provisional cell. Its tag and counter are kept with the member's bookkeeping, so no other bytes
/// are valid in its place, and changed `bytes` cannot choose the counter that the table will accept.
#[derive(Clone, Copy)]
pub(in crate::member) struct LogCell<'a> {
    pub sector: SectorIndex,
    pub counter: CellCounter,
    pub tag: ShardTag,
    /// `None` for a missing spare.
    pub bytes: Option<&'a [u8]>,
}

impl LogCell<'_> {
    pub fn is_missing(&self) -> bool {
        self.bytes.is_none() || get_kind(self.counter) == KIND_MISSING
    }

    /// Returns a value of this primary's kind, with `shard` as its bytes if it has any.
    pub fn create_value<'a>(&self, shard: &'a [u8]) -> CellValue<'a> {
        match get_kind(self.counter) {
            KIND_EMPTY => CellValue::Empty,
            KIND_SHARD => CellValue::Shard(shard),
            _ => CellValue::Missing,
        }
    }

    /// Overwrites the table's `cell` with this primary, which has committed.
    pub fn copy_to_table(&self, cell: &mut [u8]) {
        cell.copy_from_slice(self.bytes.expect("only a spare has no cell"));
        cell[CellLayout::TAG].copy_from_slice(&self.tag);
    }
}

pub(in crate::member) struct CellCodec {
    tagger: ShardTagger,
    tag_count: u64,
    shard_bytes: usize,
}

impl CellCodec {
    pub fn new(geometry: Geometry, seed: [u8; 32]) -> Self {
        Self { tagger: ShardTagger::new(seed), tag_count: 0, shard_bytes: geometry.shard_bytes() }
    }

    /// The tag also covers `version` itself, so its sum with the address determines the address.
    #[inline]
    fn compute_nonce(address: CellAddress, version: Version, counter: CellCounter) -> [u8; 16] {
        let address = u64::from(address.is_spare) << 32 | u64::from(address.sector.0);
        (u128::from(counter) << 64 | u128::from(version.0.wrapping_add(address))).to_le_bytes()
    }

    /// Returns a new counter, and the tag of `cell`, which has `version` and `value`.
    #[inline]
    fn create_tag(
        &mut self,
        cell: &[u8],
        address: CellAddress,
        version: Version,
        value: CellValue<'_>,
    ) -> (CellCounter, ShardTag) {
        self.tag_count += 1;
        // At 100,000 tags per second, that takes 350 years.
        assert!(self.tag_count < 1 << KIND_SHIFT, "tag_count {} overflows a cell's counter", self.tag_count);
        let kind = match value {
            CellValue::Empty => KIND_EMPTY,
            CellValue::Shard(_) => KIND_SHARD,
            CellValue::Missing => KIND_MISSING,
        };
        let counter = CellCounter::from(kind) << KIND_SHIFT | self.tag_count;
        let nonce = Self::compute_nonce(address, version, counter);
        (counter, self.tagger.compute_tag(nonce, &cell[CellLayout::TAG.end..]))
    }

    /// Overwrites all of `cell`, and so erases the shard that it held. Returns its counter.
    pub fn write(
        &mut self,
        cell: &mut [u8],
        address: CellAddress,
        version: Version,
        value: CellValue<'_>,
    ) -> CellCounter {
        cell[CellLayout::VERSION].copy_from_slice(&version.0.to_le_bytes());
        match value {
            CellValue::Shard(shard) => cell[CellLayout::HEADER_BYTES..].copy_from_slice(shard),
            CellValue::Empty | CellValue::Missing => wipe(&mut cell[CellLayout::HEADER_BYTES..]),
        }
        let (counter, tag) = self.create_tag(cell, address, version, value);
        cell[CellLayout::TAG].copy_from_slice(&tag);
        counter
    }

    /// Appends the bytes of a [`LogCell`] to `output`, and returns its counter and tag.
    pub fn append(
        &mut self,
        output: &mut SecretBytes,
        address: CellAddress,
        version: Version,
        value: CellValue<'_>,
    ) -> (CellCounter, ShardTag) {
        let (mut header, offset) = ([0; CellLayout::HEADER_BYTES], output.len());
        header[CellLayout::VERSION].copy_from_slice(&version.0.to_le_bytes());
        output.extend_from_slice(&header);
        match value {
            CellValue::Shard(shard) => output.extend_from_slice(shard),
            CellValue::Empty | CellValue::Missing => _ = output.append_zeroed(self.shard_bytes),
        }
        self.create_tag(&output[offset..], address, version, value)
    }

    /// Returns `None` unless the tag is valid with `counter`. The version is then as
    /// untrustworthy as the shard.
    #[inline]
    pub fn read<'a>(
        &self,
        cell: &'a [u8],
        counter: CellCounter,
        address: CellAddress,
        tag_mask: u64,
    ) -> Option<(Version, CellValue<'a>)> {
        if counter == UNWRITTEN_COUNTER {
            return has_zero_header(cell).then_some((Version(0), CellValue::Empty));
        }
        self.read_with_tag(cell, counter, &mask_tag(cell, tag_mask), address)
    }

    /// Returns `None` if the tag is bad, or if the cell has another version.
    pub fn read_log_cell<'a>(
        &self,
        cell: LogCell<'a>,
        is_spare: bool,
        version: Version,
    ) -> Option<CellValue<'a>> {
        let Some(bytes) = cell.bytes else { return Some(CellValue::Missing) };
        let (stored, value) = self.read_with_tag(
            bytes,
            cell.counter,
            &cell.tag,
            CellAddress { sector: cell.sector, is_spare },
        )?;
        (stored == version).then_some(value)
    }

    /// Checks `cell` against `tag` instead of its own tag field.
    #[inline]
    pub fn read_with_tag<'a>(
        &self,
        cell: &'a [u8],
        counter: CellCounter,
        tag: &ShardTag,
        address: CellAddress,
    ) -> Option<(Version, CellValue<'a>)> {
        // The nonce and the result have the same copy of the version.
        let (version, covered) = (peek_version(cell), &cell[CellLayout::TAG.end..]);
        let value = match get_kind(counter) {
            KIND_EMPTY => CellValue::Empty,
            KIND_SHARD => CellValue::Shard(&cell[CellLayout::HEADER_BYTES..]),
            KIND_MISSING => CellValue::Missing,
            _ => return None,
        };
        let nonce = Self::compute_nonce(address, version, counter);
        self.tagger.verify_tag(nonce, covered, tag).then_some((version, value))
    }
}

/// Returns the tag field of `cell` XOR `tag_mask`.
#[inline]
pub(super) fn mask_tag(cell: &[u8], tag_mask: u64) -> ShardTag {
    let tag = cell[CellLayout::TAG].try_into().expect("the range has 8 bytes");
    (u64::from_le_bytes(tag) ^ tag_mask).to_le_bytes()
}

pub(in crate::member) fn has_zero_header(cell: &[u8]) -> bool {
    cell[..CellLayout::HEADER_BYTES] == [0; CellLayout::HEADER_BYTES]
}

fn get_kind(counter: CellCounter) -> u8 {
    (counter >> KIND_SHIFT) as u8
}

/// Does not check the tag.
pub(in crate::member) fn peek_version(cell: &[u8]) -> Version {
    Version(u64::from_le_bytes(cell[CellLayout::VERSION].try_into().expect("the range has 8 bytes")))
}
