//! Encrypts and encodes one entry. The work needs none of the writer's state, so any thread can do it.

use std::sync::Arc;

use ramvault_codec::{
    EncryptedHeader, ErasureCode, Geometry, HeaderCipher, SecretBytes, SectorCipher, StripeId, VerifiedStripe,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use smallvec::SmallVec;

use super::log::SectorWrite;
use crate::gather::{Resolution, encode_resolution};
use crate::message::Entry;
use crate::{Content, Plaintext, SectorIndex, SectorShards, ShardBatch, Slot, SlotSet, Version};

pub(super) struct Encoder {
    pub geometry: Geometry,
    pub cipher: SectorCipher,
    pub header_cipher: HeaderCipher,
    pub code: ErasureCode,
}

/// An entry before encoding. It determines every byte of the shards, so a resend can encode it again.
#[derive(Clone)]
pub struct EncodeJob {
    pub(super) encoder: Arc<Encoder>,
    pub(super) version: Version,
    pub(super) writes: Arc<[SectorWrite]>,
    pub(super) spare_slots: SlotSet,
    /// Secret, and used for this entry only. Versions repeat after a rollback and across arrays, so nonces are random.
    pub(super) nonce_seed: [u8; 32],
}

/// The input of [`ArrayWriter::handle_encoded_entry`](super::ArrayWriter::handle_encoded_entry).
pub struct EncodedEntry {
    pub(super) version: Version,
    /// Indexed by slot.
    pub(super) parts: Vec<Arc<Entry>>,
}

impl EncodeJob {
    pub fn get_sector_count(&self) -> usize {
        self.writes.len()
    }

    pub fn run(&self) -> EncodedEntry {
        let Encoder { geometry, ref code, .. } = *self.encoder;
        let version = self.version;
        let slots = (0..geometry.slot_count() as u8).map(Slot);
        let mut batches: SmallVec<[_; 16]> = slots.clone().map(|slot| self.create_batch(slot)).collect();
        for (sector, stripe, header) in self.encrypt_writes() {
            let Some(stripe) = stripe else {
                for batch in &mut batches {
                    batch.push(SectorShards { sector, version, content: Content::Empty, header: None });
                }
                continue;
            };
            let mut primaries = SmallVec::<[_; 16]>::new();
            for (slot, batch) in slots.clone().zip(&mut batches) {
                let has_spare = self.spare_slots.contains(slot);
                batch.set_header(batch.len(), header.as_ref());
                let shards = batch.reserve_shards(geometry, sector, version, has_spare);
                let (primary, spare) = shards.split_at_mut(geometry.shard_bytes());
                if has_spare {
                    code.encode_shard(&stripe, geometry.slot_count() + slot.index(), spare);
                }
                primaries.push(primary);
            }
            code.encode(&stripe, &mut primaries);
        }
        let parts = batches.into_iter().map(|shards| Arc::new(Entry { version, shards })).collect();
        EncodedEntry { version, parts }
    }

    /// Returns the part that [`run`](Self::run) returns for `slot`.
    pub(super) fn encode_part(&self, slot: Slot) -> Entry {
        let Encoder { geometry, ref code, .. } = *self.encoder;
        let (version, mut shards) = (self.version, self.create_batch(slot));
        let stable = if self.spare_slots.contains(slot) { Version(0) } else { version };
        for (sector, stripe, header) in self.encrypt_writes() {
            let resolution =
                stripe.map_or(Resolution::Empty(version), |stripe| Resolution::Decoded(version, stripe));
            encode_resolution(
                geometry,
                code,
                (slot, stable),
                (sector, &resolution),
                header.as_ref(),
                &mut shards,
            );
        }
        Entry { version, shards }
    }

    /// Returns the spares of `slot` without their primaries.
    pub(super) fn encode_spares(&self, slot: Slot) -> Entry {
        let Encoder { geometry, ref code, .. } = *self.encoder;
        let (version, mut shards) = (self.version, self.create_batch(slot));
        let mut spare = SecretBytes::zeroed(geometry.shard_bytes());
        for (sector, stripe, _) in self.encrypt_writes() {
            let content = stripe.map_or(Content::Empty, |stripe| {
                code.encode_shard(&stripe, geometry.slot_count() + slot.index(), &mut spare);
                Content::Data { primary: None, spare: Some(&spare) }
            });
            shards.push(SectorShards { sector, version, content, header: None });
        }
        Entry { version, shards }
    }

    fn create_batch(&self, slot: Slot) -> ShardBatch {
        let shard_count = self.writes.iter().filter(|(_, value)| value.is_some()).count()
            * (1 + usize::from(self.spare_slots.contains(slot)));
        ShardBatch::with_capacity(self.writes.len(), shard_count * self.encoder.geometry.shard_bytes())
    }

    /// A discard has no stripe and no header.
    fn encrypt_writes(
        &self,
    ) -> impl Iterator<Item = (SectorIndex, Option<VerifiedStripe>, Option<EncryptedHeader>)> {
        let mut nonces = ChaCha20Rng::from_seed(self.nonce_seed);
        self.writes.iter().map(move |(sector, value)| {
            let id = StripeId { sector: sector.0, version: self.version.0 };
            let encrypt = |Plaintext { header, body }: &Plaintext| {
                let Encoder { cipher, header_cipher, .. } = &*self.encoder;
                (cipher.encrypt(id, nonces.random(), header, body), header_cipher.encrypt(id, header))
            };
            let (stripe, header) = value.as_ref().map(encrypt).unzip();
            (*sector, stripe, header)
        })
    }
}

#[cfg(test)]
mod tests {
    use ramvault_codec::DataKey;

    use super::*;

    #[test]
    fn a_resent_part_equals_the_first_one_byte_for_byte() {
        let geometry = Geometry::STANDARD;
        let cipher = SectorCipher::new(&DataKey::from_bytes([1; 32]), [2; 32], geometry);
        let header_cipher = HeaderCipher::new(&DataKey::from_bytes([1; 32]), [2; 32]);
        let encoder = Arc::new(Encoder { geometry, cipher, header_cipher, code: ErasureCode::new(geometry) });
        let value =
            Plaintext { header: [3; 16], body: Arc::new(SecretBytes::zeroed(geometry.body_bytes()).into()) };
        let writes: Arc<[_]> =
            [(SectorIndex(9), Some(value.clone())), (SectorIndex(4), None), (SectorIndex(7), Some(value))]
                .into();
        for spare_count in [0, 7, 13] {
            let spare_slots = (0..spare_count).map(Slot).collect();
            let (encoder, writes) = (Arc::clone(&encoder), Arc::clone(&writes));
            let job = EncodeJob { encoder, version: Version(5), writes, spare_slots, nonce_seed: [6; 32] };
            let parts: Vec<_> = (0..13).map(|slot| Arc::new(job.encode_part(Slot(slot)))).collect();
            assert_eq!(parts, job.run().parts);
            assert_ne!(parts, EncodeJob { nonce_seed: [7; 32], ..job }.run().parts);
        }
    }
}
