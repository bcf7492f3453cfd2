//! The encrypted header of each sector's newest applied write. It outlasts the loss of the body.
//!
//! Like the cells' counters, it is in the enclave's own memory. The tag in a table's cell is masked with
//! the header, so a corrupt header is found and repaired as a bad tag. Only a checksum tells it from a corrupt shard.

use ramvault_codec::EncryptedHeader;

use super::cell::COUNTER_BITS;
use crate::SectorIndex;
use crate::message::HeaderCoverage;
use crate::shard_batch::{NO_HEADER, filter_header};

/// Like `NO_HEADER`, for a sector that has a shard.
const OMITTED_HEADER: EncryptedHeader = [u8::MAX; _];

/// 2^64 divided by the golden ratio.
const MASK_FACTOR: u64 = 0x9e37_79b9_7f4a_7c15;

/// The largest prime that fits above a cell's counter.
const CHECKSUM_MODULUS: u64 = 4093;
const _: () = assert!(CHECKSUM_MODULUS <= 1 << (u64::BITS - COUNTER_BITS));

pub(in crate::member) struct HeaderTable {
    /// Only a zeroed vector of bytes needs no resident memory.
    bytes: Vec<u8>,
    omitted_count: usize,
}

impl HeaderTable {
    pub fn new(sector_count: u32) -> Self {
        Self { bytes: vec![0; sector_count as usize * size_of::<EncryptedHeader>()], omitted_count: 0 }
    }

    pub fn as_slice(&self) -> &[EncryptedHeader] {
        self.bytes.as_chunks().0
    }

    pub fn get_coverage(&self) -> HeaderCoverage {
        if self.omitted_count == 0 { HeaderCoverage::Complete } else { HeaderCoverage::Partial }
    }

    /// Does not verify the checksum.
    #[inline]
    pub(super) fn get(&self, sector: SectorIndex) -> Option<&EncryptedHeader> {
        filter_header(&self.as_slice()[sector.0 as usize]).filter(|&header| *header != OMITTED_HEADER)
    }

    /// Returns what is XORed into the tag of the table's cell. A commit thus needs no second tag.
    #[inline]
    pub fn compute_tag_mask(&self, sector: SectorIndex) -> u64 {
        let words = self.as_slice()[sector.0 as usize].as_chunks().0;
        // The product keeps changes of several words from cancelling. Its factor is odd, so it loses no bit.
        words.iter().fold(0, |mask, &word| {
            (mask ^ u64::from_le_bytes(word)).wrapping_mul(MASK_FACTOR).rotate_left(32)
        })
    }

    /// Every flip of one bit changes it. It is 0 for a sector that was never written.
    #[inline]
    pub(super) fn compute_checksum(&self, sector: SectorIndex) -> u64 {
        let words = self.as_slice()[sector.0 as usize].as_chunks().0;
        words.iter().fold(0, |sum: u64, &word| sum.rotate_left(13) ^ u64::from_le_bytes(word))
            % CHECKSUM_MODULUS
    }

    #[inline]
    pub(super) fn set(&mut self, sector: SectorIndex, header: Option<&EncryptedHeader>, has_shard: bool) {
        let stored = &mut self.bytes.as_chunks_mut().0[sector.0 as usize];
        self.omitted_count -= usize::from(*stored == OMITTED_HEADER);
        *stored = *header.unwrap_or(if has_shard { &OMITTED_HEADER } else { &NO_HEADER });
        self.omitted_count += usize::from(*stored == OMITTED_HEADER);
    }
}
