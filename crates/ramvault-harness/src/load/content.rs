//! Self-describing sector contents: every byte follows from the sector index and a [`Stamp`].

use std::sync::LazyLock;

use ramvault::SECTOR_BYTES;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MAGIC: [u8; 8] = *b"RVBENCH1";
const HEADER_WORDS: usize = 3;
/// The prefix that names the sector and the write.
pub const HEADER_BYTES: usize = HEADER_WORDS * 8;

/// Distinct words, so that a misplaced part of a sector is detected.
static PATTERN: LazyLock<[u64; SECTOR_BYTES / 8 - HEADER_WORDS]> = LazyLock::new(|| {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    std::array::from_fn(|_| random.random())
});

/// Identifies one write of a sector.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// Random for each generator.
    pub run_id: u32,
    /// Counts that generator's writes of the sector, from 1.
    pub sequence: u32,
    /// What transfers have added to the sector in this run.
    pub balance: i64,
    /// The fields of a [`Wallet`](crate::history::Wallet), or 0 if no history is recorded.
    pub write_id: u64,
    pub spend_count: u64,
}

impl Stamp {
    fn to_word(self) -> u64 {
        u64::from(self.run_id) << 32 | u64::from(self.sequence)
    }

    /// Differs between any two stamps of one sector, so that a torn sector is detected.
    fn compute_mask(self, sector: u64) -> u64 {
        const ODD_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let mask = (self.to_word() ^ sector.wrapping_mul(ODD_MULTIPLIER)).wrapping_mul(ODD_MULTIPLIER);
        mask ^ (self.balance as u64).wrapping_mul(ODD_MULTIPLIER).rotate_left(32)
            ^ self.write_id.wrapping_mul(ODD_MULTIPLIER).rotate_left(16)
            ^ self.spend_count.wrapping_mul(ODD_MULTIPLIER).rotate_left(48)
    }
}

/// Returns the bytes that the write `stamp` stores in `sector`.
pub fn build_content(sector: u64, stamp: Stamp) -> [u8; SECTOR_BYTES] {
    let mut content = [0; SECTOR_BYTES];
    let (header, body) = content.as_chunks_mut::<8>().0.split_at_mut(HEADER_WORDS);
    let sector_word = sector ^ stamp.balance as u64;
    header.copy_from_slice(&[MAGIC, sector_word.to_le_bytes(), stamp.to_word().to_le_bytes()]);
    let mask = stamp.compute_mask(sector);
    for (word, pattern) in body.iter_mut().zip(&*PATTERN) {
        *word = (pattern ^ mask).to_le_bytes();
    }
    for (index, field) in [stamp.write_id, stamp.spend_count].into_iter().enumerate() {
        body[index] = (PATTERN[index] ^ mask ^ field).to_le_bytes();
    }
    content
}

/// Returns the stamp if `content` is exactly what [`build_content`] returns for `sector`.
pub fn parse_content(sector: u64, content: &[u8]) -> Option<Stamp> {
    let read_word = |index: usize| Some(u64::from_le_bytes(*content.get(index * 8..)?.first_chunk()?));
    let (balance, stamp_word) = ((read_word(1)? ^ sector) as i64, read_word(2)?);
    let read_body = |index: usize| Some(read_word(HEADER_WORDS + index)? ^ PATTERN[index]);
    // The third word of the body holds only the mask.
    let mask = read_body(2)?;
    let (write_id, spend_count) = (read_body(0)? ^ mask, read_body(1)? ^ mask);
    let (run_id, sequence) = ((stamp_word >> 32) as u32, stamp_word as u32);
    let stamp = Stamp { run_id, sequence, balance, write_id, spend_count };
    (content == build_content(sector, stamp)).then_some(stamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    const STAMP: Stamp = Stamp { run_id: 9, sequence: 4, balance: -7, write_id: 12, spend_count: 2 };

    #[test]
    fn a_change_to_any_byte_is_detected() {
        let mut content = build_content(5, STAMP);
        assert_eq!(parse_content(5, &content), Some(STAMP));
        for index in 0..SECTOR_BYTES {
            content[index] ^= 1;
            assert_eq!(parse_content(5, &content), None, "byte {index}");
            content[index] ^= 1;
        }
    }

    #[test]
    fn misdirected_torn_and_short_sectors_are_detected() {
        let mut content = build_content(5, STAMP);
        assert_eq!(parse_content(6, &content), None);
        assert_eq!(parse_content(5, &content[..4088]), None);
        assert_eq!(parse_content(5, &[]), None);
        content[4088..].copy_from_slice(&build_content(5, Stamp { sequence: 3, ..STAMP })[4088..]);
        assert_eq!(parse_content(5, &content), None);
    }
}
