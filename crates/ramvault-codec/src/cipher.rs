//! Sector encryption with AEGIS-256X2. See `journal/codec.md` for the alternatives.

use std::fmt;

use aegis::aegis256x2::Aegis256X2;

use crate::label::{insert_label, remove_label};
use crate::stripe::{CHECKSUM_BYTES, HEADER_BYTES, NONCE_BYTES, TAG_BYTES};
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
        self.encrypt_stripe(self.geometry, id, nonce, header, body)
    }

    fn encrypt_stripe(
        &self,
        geometry: Geometry,
        id: StripeId,
        nonce: [u8; NONCE_BYTES],
        header: &[u8; HEADER_BYTES],
        body: &[u8],
    ) -> VerifiedStripe {
        let mut bytes = SecretBytes::with_capacity(geometry.stripe_bytes());
        bytes.extend_from_slice(body);
        bytes.append_zeroed(geometry.padding_bytes());
        bytes.extend_from_slice(header);
        let tag =
            self.create_aead(geometry, &nonce).encrypt_in_place(&mut bytes, &self.build_associated_data(id));
        bytes.extend_from_slice(&tag);
        bytes.extend_from_slice(&nonce);
        if let Some(label_geometry) = geometry.get_label_geometry() {
            insert_label(geometry, &mut bytes, &self.encrypt_stripe(label_geometry, id, nonce, header, &[]));
        }
        VerifiedStripe::append_checksum(id, bytes)
    }

    /// Returns the header and the body.
    pub fn decrypt(
        &self,
        id: StripeId,
        stripe: VerifiedStripe,
    ) -> Result<([u8; HEADER_BYTES], SecretBytes), DecryptError> {
        self.decrypt_stripe(self.geometry, id, stripe).ok_or(DecryptError { id })
    }

    /// Returns the header. `label` is a stripe of [`Geometry::get_label_geometry`].
    pub fn decrypt_label(
        &self,
        id: StripeId,
        label: VerifiedStripe,
    ) -> Result<[u8; HEADER_BYTES], DecryptError> {
        let decrypted =
            self.geometry.get_label_geometry().and_then(|geometry| self.decrypt_stripe(geometry, id, label));
        decrypted.map(|(header, _)| header).ok_or(DecryptError { id })
    }

    fn decrypt_stripe(
        &self,
        geometry: Geometry,
        id: StripeId,
        stripe: VerifiedStripe,
    ) -> Option<([u8; HEADER_BYTES], SecretBytes)> {
        let mut bytes = stripe.into_bytes();
        if geometry.get_label_geometry().is_some() {
            remove_label(geometry, &mut bytes)?;
        }
        let (rest, _) = bytes.split_last_chunk_mut::<CHECKSUM_BYTES>()?;
        let (rest, nonce) = rest.split_last_chunk_mut::<NONCE_BYTES>()?;
        let (message, tag) = rest.split_last_chunk_mut::<TAG_BYTES>()?;
        self.create_aead(geometry, nonce)
            .decrypt_in_place(message, tag, &self.build_associated_data(id))
            .ok()?;
        let (padded_body, &header) = message.split_last_chunk()?;
        let body_bytes = padded_body.len().checked_sub(geometry.padding_bytes())?;
        bytes.truncate(body_bytes);
        Some((header, bytes))
    }

    /// The byte after the random ones gives a stripe and its label different nonces.
    fn create_aead(&self, geometry: Geometry, nonce: &[u8; NONCE_BYTES]) -> Aegis256X2<TAG_BYTES> {
        let mut padded_nonce = [0; 32];
        padded_nonce[..NONCE_BYTES].copy_from_slice(nonce);
        padded_nonce[NONCE_BYTES] = geometry.is_label().into();
        Aegis256X2::new(&self.key.0, &padded_nonce)
    }

    fn build_associated_data(&self, id: StripeId) -> [u8; 44] {
        let mut associated_data = [0; 44];
        associated_data[..32].copy_from_slice(&self.array_id);
        associated_data[32..].copy_from_slice(&id.to_bytes());
        associated_data
    }
}
