//! Sector bytes that identify their run, sector and write, so that any other byte pattern is detected.

use ramvault::SECTOR_BYTES;

use super::{Content, Wallet};

/// Returns a header of `wallet`'s fields, then words that depend on every field, `run_id` and `sector`.
pub fn encode_wallet(run_id: u64, sector: u64, wallet: Wallet) -> Vec<u8> {
    let header = [wallet.write_id, wallet.spend_count, wallet.balance as u64];
    let seed = [run_id, sector].iter().chain(&header).fold(0, |seed, field| mix_bits(seed ^ field));
    let mut bytes = vec![0; SECTOR_BYTES];
    for (word_index, word) in bytes.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        let filler = || mix_bits(seed.wrapping_add(word_index as u64));
        *word = header.get(word_index).copied().unwrap_or_else(filler).to_le_bytes();
    }
    bytes
}

pub fn decode_wallet(run_id: u64, sector: u64, bytes: &[u8]) -> Content {
    let [write_id, spend_count, balance, ..] = *bytes.as_chunks::<8>().0 else { return Content::Corrupt };
    let wallet = Wallet {
        write_id: u64::from_le_bytes(write_id),
        spend_count: u64::from_le_bytes(spend_count),
        balance: i64::from_le_bytes(balance),
    };
    if encode_wallet(run_id, sector, wallet) == bytes { Content::Wallet(wallet) } else { Content::Corrupt }
}

/// A bijection on 64 bits that spreads each input bit over the output.
fn mix_bits(value: u64) -> u64 {
    let product = (value ^ value >> 32).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ product >> 29
}

#[cfg(test)]
mod tests {
    use super::*;

    const WALLET: Wallet = Wallet { write_id: 7, spend_count: 3, balance: -20 };

    #[test]
    fn detects_every_flipped_byte() {
        let mut bytes = encode_wallet(1, 2, WALLET);
        assert_eq!(decode_wallet(1, 2, &bytes), Content::Wallet(WALLET));
        for byte_index in 0..SECTOR_BYTES {
            bytes[byte_index] ^= 1;
            assert_eq!(decode_wallet(1, 2, &bytes), Content::Corrupt, "byte {byte_index}");
            bytes[byte_index] ^= 1;
        }
    }

    #[test]
    fn detects_torn_misplaced_and_zero_content() {
        let old = encode_wallet(1, 2, WALLET);
        let new = encode_wallet(1, 2, Wallet { write_id: 8, ..WALLET });
        assert_eq!(decode_wallet(1, 2, &[&new[..3744], &old[3744..]].concat()), Content::Corrupt);
        assert_eq!(decode_wallet(1, 3, &old), Content::Corrupt);
        assert_eq!(decode_wallet(9, 2, &old), Content::Corrupt);
        assert_eq!(decode_wallet(0, 0, &[0; SECTOR_BYTES]), Content::Corrupt);
        assert_eq!(decode_wallet(1, 2, &[]), Content::Corrupt);
    }
}
