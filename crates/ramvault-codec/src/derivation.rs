//! Derives independent keys from one seed, with HKDF-SHA256 and a label for each purpose.

use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};

/// Only the label of `SectorHeaders` is part of a stored format. The other keys die with their process.
#[derive(Clone, Copy, Debug)]
pub enum KeyPurpose {
    /// The tags of a member's cells.
    ShardTags,
    /// A member's timer jitter and scrub position, which the host can observe.
    MemberJitter,
    /// The nonces of a writer's sectors.
    SectorNonces,
    /// The headers that members hold whole. The seed is the data key.
    SectorHeaders,
}

impl KeyPurpose {
    fn get_label(self) -> &'static str {
        match self {
            Self::ShardTags => "ramvault shard tags",
            Self::MemberJitter => "ramvault member jitter",
            Self::SectorNonces => "ramvault sector nonces",
            Self::SectorHeaders => "ramvault sector headers",
        }
    }
}

/// Returns the first `N` bytes of the key for `purpose`. `N` is at most 32.
pub fn derive_key<const N: usize>(seed: &[u8; 32], purpose: KeyPurpose) -> [u8; N] {
    let mut key = [0; 32];
    Salt::new(HKDF_SHA256, &[])
        .extract(seed)
        .expand(&[purpose.get_label().as_bytes()], HKDF_SHA256)
        .and_then(|output| output.fill(&mut key))
        .expect("the key has the length of one SHA-256 digest");
    let prefix = std::array::from_fn(|index| key[index]);
    crate::wipe(&mut key);
    prefix
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::KeyPurpose::*;
    use super::*;

    #[test]
    fn each_seed_and_purpose_has_its_own_key() {
        let keys = [[1; 32], [2; 32]].map(|seed| {
            [ShardTags, MemberJitter, SectorNonces].map(|purpose| derive_key::<16>(&seed, purpose))
        });
        assert_eq!(BTreeSet::from_iter(keys.as_flattened()).len(), 6);
    }

    /// The expected value is from RFC 5869's two HMAC steps, computed with Python's `hmac` module.
    #[test]
    fn a_key_is_the_hkdf_output_for_its_label() {
        let key = derive_key::<16>(&[1; 32], ShardTags);
        assert_eq!(u128::from_be_bytes(key), 0x0352563452e45238c6da00c3b3b3244e);
    }
}
