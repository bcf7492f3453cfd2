//! Shard authentication and digests.

use aegis::aegis128l::Aegis128L;
use aws_lc_rs::digest;

use crate::wipe;

/// Authenticates stored shards under a member-local key.
///
/// A tag is AEGIS-128L over an empty plaintext with the message as associated data, which takes half
/// the time of GMAC at shard lengths (`journal/codec.md`).
pub struct ShardTagger {
    key: [u8; 16],
}

impl ShardTagger {
    pub fn new(mut key: [u8; 32]) -> Self {
        // AEGIS-128L takes 128 bits; hashing makes them depend on every byte of `key`.
        let mut key_digest = compute_digest(&key);
        let tagger = Self { key: std::array::from_fn(|index| key_digest[index]) };
        wipe(&mut key_digest);
        wipe(&mut key);
        tagger
    }

    /// The caller must never use one `nonce` for two different messages.
    pub fn compute_tag(&self, nonce: [u8; 12], message: &[u8]) -> [u8; 16] {
        self.create_aead(nonce).encrypt_in_place(&mut [], message)
    }

    /// Compares in constant time.
    #[must_use]
    pub fn verify_tag(&self, nonce: [u8; 12], message: &[u8], tag: &[u8; 16]) -> bool {
        self.create_aead(nonce).decrypt_in_place(&mut [], tag, message).is_ok()
    }

    fn create_aead(&self, nonce: [u8; 12]) -> Aegis128L<16> {
        let mut padded_nonce = [0; 16];
        padded_nonce[..12].copy_from_slice(&nonce);
        Aegis128L::new(&self.key, &padded_nonce)
    }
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
