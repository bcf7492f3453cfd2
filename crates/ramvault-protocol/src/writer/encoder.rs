//! Encrypts and encodes one entry. The work needs none of the writer's state, so any thread can do it.

use std::sync::Arc;

use ramvault_codec::{
    EncryptedHeader, ErasureCode, Geometry, HeaderCipher, SecretBytes, SectorCipher, StripeId, VerifiedStripe,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use smallvec::SmallVec;

use super::log::SectorWrite;
use crate::message::{Body, Entry};
use crate::{Content, Message, Plaintext, SectorIndex, SectorShards, ShardBatch, Slot, SlotSet, Version};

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

/// An entry's stripes, from which each slot's part is computed when it is sent. Clones share them.
#[derive(Clone)]
pub struct EncodedEntry(Arc<EntryStripes>);

struct EntryStripes {
    encoder: Arc<Encoder>,
    version: Version,
    spare_slots: SlotSet,
    /// A discard has no stripe and no header.
    writes: Vec<(SectorIndex, Option<(VerifiedStripe, EncryptedHeader)>)>,
    stripe_count: usize,
}

/// A message that lacks its entries. They are computed by the thread that sends it, so that their buffers never
/// leave that thread's cache and allocator (`journal/commit-path.md`).
pub struct PendingMessage {
    pub(super) head: Message,
    /// Empty unless `head` is a `Write`.
    pub(super) entries: SmallVec<[EncodedEntry; 2]>,
    pub(super) slot: Slot,
}

impl From<Message> for PendingMessage {
    fn from(head: Message) -> Self {
        Self { head, entries: SmallVec::new(), slot: Slot(0) }
    }
}

impl PendingMessage {
    /// Returns the message without its pending entries.
    pub fn get_head(&self) -> &Message {
        &self.head
    }

    pub fn count_pending_bodies(&self) -> usize {
        self.entries.iter().map(|entry| entry.0.stripe_count).sum()
    }

    /// Adds the pending entries. It keeps their stripes, whose wipe can wait until the message is sent.
    pub fn complete_message(&mut self) -> &Message {
        if let Body::Write(write) = &mut self.head.body
            && write.entries.is_empty()
        {
            write.entries.extend(self.entries.iter().map(|entry| Arc::new(entry.encode_part(self.slot))));
        }
        &self.head
    }

    pub fn into_message(mut self) -> Message {
        self.complete_message();
        self.head
    }
}

impl EncodeJob {
    /// Returns the writes that are no discards, which is a measure of the entry's cost.
    pub fn count_bodies(&self) -> usize {
        self.writes.iter().filter(|(_, value)| value.is_some()).count()
    }

    pub fn run(&self) -> EncodedEntry {
        let Encoder { cipher, header_cipher, .. } = &*self.encoder;
        let mut nonces = ChaCha20Rng::from_seed(self.nonce_seed);
        let writes = Vec::from_iter(self.writes.iter().map(|(sector, value)| {
            let id = StripeId { sector: sector.0, version: self.version.0 };
            let encrypt = |Plaintext { header, body }: &Plaintext| {
                (cipher.encrypt(id, nonces.random(), header, body), header_cipher.encrypt(id, header))
            };
            (*sector, value.as_ref().map(encrypt))
        }));
        EncodedEntry(Arc::new(EntryStripes {
            encoder: Arc::clone(&self.encoder),
            version: self.version,
            spare_slots: self.spare_slots,
            stripe_count: self.count_bodies(),
            writes,
        }))
    }
}

impl EncodedEntry {
    pub(super) fn get_version(&self) -> Version {
        self.0.version
    }

    /// Returns at least the `estimate_encoded_bytes` of the part of `slot`.
    pub(super) fn estimate_part_bytes(&self, slot: Slot) -> usize {
        let header_bytes = self.0.writes.len() * size_of::<EncryptedHeader>();
        ShardBatch::estimate_bytes(self.0.writes.len(), self.count_shard_bytes(slot) + header_bytes)
    }

    fn count_shard_bytes(&self, slot: Slot) -> usize {
        let copy_count = 1 + usize::from(self.0.spare_slots.contains(slot));
        self.0.stripe_count * copy_count * self.0.encoder.geometry.shard_bytes()
    }

    pub(super) fn encode_part(&self, slot: Slot) -> Entry {
        let (Encoder { geometry, code, .. }, version) = (&*self.0.encoder, self.0.version);
        let mut shards = ShardBatch::with_capacity(self.0.writes.len(), self.count_shard_bytes(slot));
        for (sector, value) in &self.0.writes {
            let Some((stripe, header)) = value else {
                shards.push(SectorShards { sector: *sector, version, content: Content::Empty, header: None });
                continue;
            };
            shards.set_header(shards.len(), Some(header));
            let output =
                shards.reserve_shards(*geometry, *sector, version, self.0.spare_slots.contains(slot));
            for (copy_index, shard) in output.chunks_mut(geometry.shard_bytes()).enumerate() {
                code.encode_shard(stripe, copy_index * geometry.slot_count() + slot.index(), shard);
            }
        }
        Entry { version, shards }
    }

    /// Returns the spares of `slot` without their primaries.
    pub(super) fn encode_spares(&self, slot: Slot) -> Entry {
        let (Encoder { geometry, code, .. }, version) = (&*self.0.encoder, self.0.version);
        let mut shards = ShardBatch::with_capacity(self.0.writes.len(), self.count_shard_bytes(slot));
        let mut spare = SecretBytes::zeroed(geometry.shard_bytes());
        for (sector, value) in &self.0.writes {
            let content = value.as_ref().map_or(Content::Empty, |(stripe, _)| {
                code.encode_shard(stripe, geometry.slot_count() + slot.index(), &mut spare);
                Content::Data { primary: None, spare: Some(&spare) }
            });
            shards.push(SectorShards { sector: *sector, version, content, header: None });
        }
        Entry { version, shards }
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
            let encode_parts =
                |job: &EncodeJob| Vec::from_iter((0..13).map(|slot| job.run().encode_part(Slot(slot))));
            let parts = encode_parts(&job);
            assert_eq!(parts, encode_parts(&job));
            for (slot, part) in (0..).map(Slot).zip(&parts) {
                assert_eq!(job.run().estimate_part_bytes(slot), part.shards.estimate_encoded_bytes());
            }
            assert_ne!(parts, encode_parts(&EncodeJob { nonce_seed: [7; 32], ..job }));
        }
    }
}
