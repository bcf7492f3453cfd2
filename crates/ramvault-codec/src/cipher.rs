//! Sector encryption with AEGIS-256X2. See `journal/codec.md` for the alternatives.

use std::fmt;

use aegis::aegis256x2::Aegis256X2;

use crate::stripe::{HEADER_BYTES, NONCE_BYTES, OVERHEAD_BYTES, TAG_BYTES};
use crate::{Geometry, SecretBytes, StripeId, VerifiedStripe, wipe};

/// The key that encrypts a volume's sectors. Members never have it.
#[derive(Clone)]
pub struct DataKey([u8; 32]);

impl DataKey {
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }
}

impl Drop for DataKey {
    fn drop(&mut self) {
        wipe(&mut self.0);
    }
}

impl fmt::Debug for DataKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DataKey(redacted)")
    }
}

/// The AEAD tag does not match the key, the array, the stripe id or the ciphertext.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("authentication failed for sector {} at version {}", .id.sector, .id.version)]
pub struct DecryptError {
    pub id: StripeId,
}

/// Encrypts and decrypts the sectors of one array.
#[derive(Clone, Debug)]
pub struct SectorCipher {
    key: DataKey,
    array_id: [u8; 32],
    geometry: Geometry,
}

impl SectorCipher {
    pub fn new(key: &DataKey, array_id: [u8; 32], geometry: Geometry) -> Self {
        Self { key: key.clone(), array_id, geometry }
    }

    /// `nonce` must be random: versions repeat after a rollback and across arrays.
    pub fn encrypt(
        &self,
        id: StripeId,
        nonce: [u8; NONCE_BYTES],
        header: &[u8; HEADER_BYTES],
        body: &[u8],
    ) -> VerifiedStripe {
        let padding_bytes = self.geometry.padding_bytes();
        let mut bytes = SecretBytes::with_capacity(body.len() + padding_bytes + OVERHEAD_BYTES);
        bytes.extend_from_slice(body);
        bytes.append_zeroed(padding_bytes);
        bytes.extend_from_slice(header);
        let tag = self.create_aead(&nonce).encrypt_in_place(&mut bytes, &self.build_associated_data(id));
        bytes.extend_from_slice(&tag);
        bytes.extend_from_slice(&nonce);
        VerifiedStripe::append_checksum(id, bytes)
    }

    /// Returns the header and the body.
    pub fn decrypt(
        &self,
        id: StripeId,
        stripe: VerifiedStripe,
    ) -> Result<([u8; HEADER_BYTES], SecretBytes), DecryptError> {
        let error = DecryptError { id };
        let mut bytes = stripe.into_bytes();
        let padding_bytes = self.geometry.padding_bytes();
        let body_bytes = bytes.len().checked_sub(padding_bytes + OVERHEAD_BYTES).ok_or(error)?;
        let (message, trailer) = bytes.split_at_mut(body_bytes + padding_bytes + HEADER_BYTES);
        let (tag, trailer) = trailer.split_first_chunk::<TAG_BYTES>().ok_or(error)?;
        let nonce = trailer.first_chunk::<NONCE_BYTES>().ok_or(error)?;
        self.create_aead(nonce)
            .decrypt_in_place(message, tag, &self.build_associated_data(id))
            .map_err(|_| error)?;
        let header = *message.last_chunk().ok_or(error)?;
        bytes.truncate(body_bytes);
        Ok((header, bytes))
    }

    fn create_aead(&self, nonce: &[u8; NONCE_BYTES]) -> Aegis256X2<TAG_BYTES> {
        let mut padded_nonce = [0; 32];
        padded_nonce[..NONCE_BYTES].copy_from_slice(nonce);
        Aegis256X2::new(&self.key.0, &padded_nonce)
    }

    fn build_associated_data(&self, id: StripeId) -> [u8; 44] {
        let mut associated_data = [0; 44];
        associated_data[..32].copy_from_slice(&self.array_id);
        associated_data[32..].copy_from_slice(&id.to_bytes());
        associated_data
    }
}
