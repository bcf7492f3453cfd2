//! The copy of a sector's header that every member holds whole (`journal/sector-headers.md`).

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::stripe::{HEADER_BYTES, TAG_BYTES};
use crate::{DataKey, DecryptError, KeyPurpose, StripeId, derive_key, wipe};

/// The ciphertext of a header, and then its tag.
pub type EncryptedHeader = [u8; HEADER_BYTES + TAG_BYTES];

/// Encrypts and decrypts the headers of one array.
///
/// The nonce is the [`StripeId`], which a rollback lets another write reuse. AES-GCM-SIV then reveals only
/// whether the two headers are equal.
pub struct HeaderCipher {
    key: LessSafeKey,
    array_id: [u8; 32],
}

impl HeaderCipher {
    pub fn new(data_key: &DataKey, array_id: [u8; 32]) -> Self {
        let mut key_bytes = derive_key::<32>(data_key.expose_bytes(), KeyPurpose::SectorHeaders);
        let key = UnboundKey::new(&AES_256_GCM_SIV, &key_bytes).expect("AES-256 has a key of 32 bytes");
        wipe(&mut key_bytes);
        Self { key: LessSafeKey::new(key), array_id }
    }

    pub fn encrypt(&self, id: StripeId, header: &[u8; HEADER_BYTES]) -> EncryptedHeader {
        let mut encrypted = EncryptedHeader::default();
        let (message, tag_bytes) = encrypted.split_at_mut(HEADER_BYTES);
        message.copy_from_slice(header);
        let tag = self.key.seal_in_place_separate_tag(create_nonce(id), Aad::from(&self.array_id), message);
        tag_bytes.copy_from_slice(tag.expect("a header is below the length limit").as_ref());
        encrypted
    }

    pub fn decrypt(
        &self,
        id: StripeId,
        mut encrypted: EncryptedHeader,
    ) -> Result<[u8; HEADER_BYTES], DecryptError> {
        let header = self.key.open_in_place(create_nonce(id), Aad::from(&self.array_id), &mut encrypted);
        header.ok().and_then(|header| header.first_chunk().copied()).ok_or(DecryptError { id })
    }
}

fn create_nonce(id: StripeId) -> Nonce {
    Nonce::assume_unique_for_key(id.to_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: StripeId = StripeId { sector: 3, version: 4 };
    const HEADER: [u8; HEADER_BYTES] = [5; _];

    fn create_cipher(key_byte: u8, array_byte: u8) -> HeaderCipher {
        HeaderCipher::new(&DataKey::from_bytes([key_byte; 32]), [array_byte; 32])
    }

    /// The expected value is from `HKDF` and `AESGCMSIV` of Python's `cryptography` package.
    #[test]
    fn the_format_of_an_encrypted_header_is_stable() {
        let encrypted = create_cipher(1, 2).encrypt(ID, &HEADER);
        let expected =
            [0xcb4b6ef5b46ee4db7bb47bafa03966c4, 0x89c84f7bb8f7aac2185f65a8b4415648].map(u128::to_be_bytes);
        assert_eq!(encrypted, expected.as_flattened());
        assert_eq!(create_cipher(1, 2).decrypt(ID, encrypted), Ok(HEADER));
    }

    #[test]
    fn a_header_is_valid_only_unchanged_and_for_its_key_array_sector_and_version() {
        let cipher = create_cipher(1, 2);
        let encrypted = cipher.encrypt(ID, &HEADER);
        assert!(create_cipher(0, 2).decrypt(ID, encrypted).is_err());
        assert!(create_cipher(1, 0).decrypt(ID, encrypted).is_err());
        assert!(cipher.decrypt(StripeId { sector: 0, ..ID }, encrypted).is_err());
        assert!(cipher.decrypt(StripeId { version: 0, ..ID }, encrypted).is_err());
        for bit in 0..8 * encrypted.len() {
            let mut modified = encrypted;
            modified[bit / 8] ^= 1 << (bit % 8);
            assert!(cipher.decrypt(ID, modified).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn two_headers_of_one_version_share_no_keystream() {
        let encrypt = |byte| create_cipher(1, 2).encrypt(ID, &[byte; _]).map(|output| output ^ byte);
        assert_ne!(encrypt(5)[..HEADER_BYTES], encrypt(6)[..HEADER_BYTES]);
    }
}
