//! The stored form of one shard, and its tag.

use std::ops::Range;

use ramvault_codec::{Geometry, SecretBytes, ShardTagger, wipe};

use crate::{SectorIndex, Version};

/// The byte layout of a cell. The table is an array of cells, indexed by sector. The header of a cell
/// that was never written is all zeros.
pub struct CellLayout;

impl CellLayout {
    /// Covers the rest of the cell and, through its nonce, the sector and the shard index.
    pub const TAG: Range<usize> = 0..16;
    /// Little endian.
    pub const VERSION: Range<usize> = 16..24;
    /// A [`CellCounter`], little endian.
    const COUNTER: Range<usize> = 24..32;
    /// The shard follows the header.
    pub const HEADER_BYTES: usize = 32;

    pub const fn get_cell_bytes(geometry: Geometry) -> usize {
        Self::HEADER_BYTES + geometry.shard_bytes()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CellValue<'a> {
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
const KIND_SHIFT: u32 = 56;

/// The number of tags that the member had computed, below the cell's kind in the top byte. No two cells share
/// one, so it makes each nonce unique although a rollback repeats versions.
///
/// The member keeps a copy outside the cell and accepts only a cell that matches it. An old cell has a valid
/// tag and a zeroed one needs none, so nothing else reveals them.
pub(super) type CellCounter = u64;

/// Zero, so that the counters of an empty table need no resident memory.
pub(super) const UNWRITTEN_COUNTER: CellCounter = 0;
/// Its kind does not exist, so every cell fails its check.
pub(super) const INVALID_COUNTER: CellCounter = u64::MAX;

/// What a tag binds a cell to, so that it is invalid anywhere else.
#[derive(Clone, Copy)]
pub(super) struct CellAddress {
    pub sector: SectorIndex,
    pub is_spare: bool,
}

pub(super) type Tag = [u8; CellLayout::TAG.end];

/// A spare or provisional cell. Its tag and counter are kept with the member's bookkeeping, so no other bytes
/// are valid in its place, and changed `bytes` cannot choose the counter that the table will accept.
#[derive(Clone, Copy)]
pub(super) struct LogCell<'a> {
    pub sector: SectorIndex,
    pub counter: CellCounter,
    pub tag: Tag,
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

pub(super) struct CellCodec {
    tagger: ShardTagger,
    tag_count: u64,
    shard_bytes: usize,
}

impl CellCodec {
    pub fn new(geometry: Geometry, seed: [u8; 32]) -> Self {
        Self { tagger: ShardTagger::new(seed), tag_count: 0, shard_bytes: geometry.shard_bytes() }
    }

    /// The header after the tag, with the address added to its version. The tag also covers the version
    /// itself, so the sum determines the address. One vector operation builds it, because the cipher's load
    /// of a nonce that was stored in pieces stalls for a quarter of a tag's time.
    #[inline]
    fn compute_nonce(address: CellAddress, cell: &[u8]) -> [u8; 16] {
        let header = &cell[CellLayout::TAG.end..CellLayout::HEADER_BYTES];
        let address = (u128::from(address.is_spare) << 32 | u128::from(address.sector.0)).to_le_bytes();
        std::array::from_fn(|index| header[index].wrapping_add(address[index]))
    }

    /// Returns a header with a new counter and without a tag.
    fn create_header(&mut self, version: Version, value: CellValue<'_>) -> [u8; CellLayout::HEADER_BYTES] {
        self.tag_count += 1;
        let mut header = [0; CellLayout::HEADER_BYTES];
        header[CellLayout::VERSION].copy_from_slice(&version.0.to_le_bytes());
        let kind = match value {
            CellValue::Empty => KIND_EMPTY,
            CellValue::Shard(_) => KIND_SHARD,
            CellValue::Missing => KIND_MISSING,
        };
        let counter = CellCounter::from(kind) << KIND_SHIFT | self.tag_count;
        header[CellLayout::COUNTER].copy_from_slice(&counter.to_le_bytes());
        header
    }

    /// Overwrites all of `cell`, and so erases the shard that it held. Returns its counter.
    pub fn write(
        &mut self,
        cell: &mut [u8],
        address: CellAddress,
        version: Version,
        value: CellValue<'_>,
    ) -> CellCounter {
        let header = self.create_header(version, value);
        cell[..CellLayout::HEADER_BYTES].copy_from_slice(&header);
        match value {
            CellValue::Shard(shard) => cell[CellLayout::HEADER_BYTES..].copy_from_slice(shard),
            CellValue::Empty | CellValue::Missing => wipe(&mut cell[CellLayout::HEADER_BYTES..]),
        }
        let tag =
            self.tagger.compute_tag(Self::compute_nonce(address, &header), &cell[CellLayout::TAG.end..]);
        cell[CellLayout::TAG].copy_from_slice(&tag);
        peek_counter(&header)
    }

    /// Appends the bytes of a [`LogCell`] to `output`, and returns its counter and tag.
    pub fn append(
        &mut self,
        output: &mut SecretBytes,
        address: CellAddress,
        version: Version,
        value: CellValue<'_>,
    ) -> (CellCounter, Tag) {
        let (header, offset) = (self.create_header(version, value), output.len());
        output.extend_from_slice(&header);
        match value {
            CellValue::Shard(shard) => output.extend_from_slice(shard),
            CellValue::Empty | CellValue::Missing => _ = output.append_zeroed(self.shard_bytes),
        }
        let covered = &output[offset + CellLayout::TAG.end..];
        (peek_counter(&header), self.tagger.compute_tag(Self::compute_nonce(address, &header), covered))
    }

    /// Returns `None` if the tag is bad or the cell does not have `counter`. The version is then as
    /// untrustworthy as the shard.
    #[inline]
    pub fn read<'a>(
        &self,
        cell: &'a [u8],
        counter: CellCounter,
        address: CellAddress,
        tag_mask: u128,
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
        tag: &Tag,
        address: CellAddress,
    ) -> Option<(Version, CellValue<'a>)> {
        // The counter, the nonce and the version all come from one copy of the header.
        let header: [u8; CellLayout::HEADER_BYTES] = *cell.first_chunk()?;
        if peek_counter(&header) != counter {
            return None;
        }
        let covered = &cell[CellLayout::TAG.end..];
        let value = match get_kind(counter) {
            KIND_EMPTY => CellValue::Empty,
            KIND_SHARD => CellValue::Shard(&cell[CellLayout::HEADER_BYTES..]),
            KIND_MISSING => CellValue::Missing,
            _ => return None,
        };
        self.tagger
            .verify_tag(Self::compute_nonce(address, &header), covered, tag)
            .then(|| (peek_version(&header), value))
    }
}

/// Returns the tag field of `cell` XOR `tag_mask`.
#[inline]
pub(super) fn mask_tag(cell: &[u8], tag_mask: u128) -> Tag {
    let tag = cell[CellLayout::TAG].try_into().expect("the range has 16 bytes");
    (u128::from_le_bytes(tag) ^ tag_mask).to_le_bytes()
}

pub(super) fn has_zero_header(cell: &[u8]) -> bool {
    cell[..CellLayout::HEADER_BYTES] == [0; CellLayout::HEADER_BYTES]
}

fn get_kind(counter: CellCounter) -> u8 {
    (counter >> KIND_SHIFT) as u8
}

fn peek_counter(header: &[u8; CellLayout::HEADER_BYTES]) -> CellCounter {
    CellCounter::from_le_bytes(header[CellLayout::COUNTER].try_into().expect("the range has 8 bytes"))
}

/// Does not check the tag.
pub(super) fn peek_version(cell: &[u8]) -> Version {
    Version(u64::from_le_bytes(cell[CellLayout::VERSION].try_into().expect("the range has 8 bytes")))
}
