//! The encrypted form of one sector, which is the input of the erasure code.
//!
//! Layout: `body | padding | header (16) | AEAD tag (16) | nonce (24) | checksum (8)`. The body comes first so
//! that decryption returns it in the stripe's own buffer. A label, if the geometry has one, interrupts this
//! layout at the start of each shard (`label.rs`).

use twox_hash::XxHash3_64;

use crate::SecretBytes;

pub(crate) const HEADER_BYTES: usize = 16;
pub(crate) const TAG_BYTES: usize = 16;
pub(crate) const NONCE_BYTES: usize = 24;
pub(crate) const CHECKSUM_BYTES: usize = 8;
pub(crate) const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES + NONCE_BYTES + CHECKSUM_BYTES;

/// The write that a stripe belongs to. Both the checksum and the AEAD tag cover it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StripeId {
    pub sector: u32,
    pub version: u64,
}

impl StripeId {
    pub(crate) fn to_bytes(self) -> [u8; 12] {
        let mut bytes = [0; 12];
        bytes[..4].copy_from_slice(&self.sector.to_le_bytes());
        bytes[4..].copy_from_slice(&self.version.to_le_bytes());
        bytes
    }
}

/// A stripe with a valid checksum. Shards can only be computed from this type, so the output of a
/// failed decode is never stored.
///
/// The checksum is unkeyed: it detects corruption and shards of different writes, not forgery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedStripe(SecretBytes);

impl VerifiedStripe {
    pub(crate) fn append_checksum(id: StripeId, mut contents: SecretBytes) -> Self {
        let checksum = compute_checksum(id, &contents);
        contents.extend_from_slice(&checksum);
        Self(contents)
    }

    pub(crate) fn verify_checksum(id: StripeId, bytes: SecretBytes) -> Option<Self> {
        has_valid_checksum(id, &bytes).then_some(Self(bytes))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn into_bytes(self) -> SecretBytes {
        self.0
    }
}

pub(crate) fn has_valid_checksum(id: StripeId, stripe: &[u8]) -> bool {
    stripe.split_last_chunk().is_some_and(|(contents, checksum)| compute_checksum(id, contents) == *checksum)
}

fn compute_checksum(id: StripeId, contents: &[u8]) -> [u8; CHECKSUM_BYTES] {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(&id.to_bytes()), contents).to_le_bytes()
}
