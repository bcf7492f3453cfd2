//! Shard authentication and digests.

use aegis::aegis128l::Aegis128L;
use aegis::aegis128x4::Aegis128X4;
use aws_lc_rs::digest;

use crate::{KeyPurpose, derive_key, wipe};

/// The first half of an AEGIS tag. Only its member can test a guess, and repairs the cell after each wrong one
/// (`journal/cell-counters.md`).
pub type ShardTag = [u8; 8];

/// Authenticates stored shards under a member-local key.
///
/// A tag is AEGIS over an empty plaintext with the message as associated data, which takes half
/// the time of GMAC at shard lengths (`journal/codec.md`). Tags never leave the process, so the variant
/// can depend on the CPU.
pub struct ShardTagger {
    key: [u8; 16],
    /// With 512-bit AES, AEGIS-128X4 takes two thirds of the time of AEGIS-128L (`journal/refill.md`).
    is_wide: bool,
}

impl ShardTagger {
    pub fn new(mut seed: [u8; 32]) -> Self {
        let tagger = Self { key: derive_key(&seed, KeyPurpose::ShardTags), is_wide: has_wide_aes() };
        wipe(&mut seed);
        tagger
    }

    /// The caller must never use one `nonce` for two different messages.
    #[inline]
    pub fn compute_tag(&self, nonce: [u8; 16], message: &[u8]) -> ShardTag {
        let tag: [u8; 16] = if self.is_wide {
            Aegis128X4::new(&self.key, &nonce).encrypt_in_place(&mut [], message)
        } else {
            Aegis128L::new(&self.key, &nonce).encrypt_in_place(&mut [], message)
        };
        *tag.first_chunk().expect("a ShardTag is shorter than an AEGIS tag")
    }

    /// Compares in constant time, because a tag is one machine word.
    #[must_use]
    #[inline]
    pub fn verify_tag(&self, nonce: [u8; 16], message: &[u8], tag: &ShardTag) -> bool {
        u64::from_ne_bytes(self.compute_tag(nonce, message)) == u64::from_ne_bytes(*tag)
    }
}

#[cfg(target_arch = "x86_64")]
fn has_wide_aes() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("vaes")
}

#[cfg(not(target_arch = "x86_64"))]
fn has_wide_aes() -> bool {
    false
}

impl Drop for ShardTagger {
    fn drop(&mut self) {
        wipe(&mut self.key);
    }
}

/// Returns the SHA-256 digest of `bytes`.
pub fn compute_digest(bytes: &[u8]) -> [u8; 32] {
    let mut output = [0; 32];
    output.copy_from_slice(digest::digest(&digest::SHA256, bytes).as_ref());
    output
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_variant_accepts_only_its_own_nonce_and_message() {
        for is_wide in [false, true] {
            let tagger = ShardTagger { key: [1; 16], is_wide };
            let tag = tagger.compute_tag([2; 16], &[3; 432]);
            assert!(tagger.verify_tag([2; 16], &[3; 432], &tag));
            assert!(!tagger.verify_tag([4; 16], &[3; 432], &tag));
            assert!(!tagger.verify_tag([2; 16], &[4; 432], &tag));
        }
    }
}
