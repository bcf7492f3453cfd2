//! The reference copy of an array's sequence, rebuilt from the messages that writers send.
//!
//! It decodes and decrypts each entry when any node first treats it as committed, so it does not
//! depend on what a writer or a member reports about the content.

use std::collections::BTreeMap;

use ramvault_codec::{EncryptedHeader, ErasureCode, Geometry, SectorCipher, StripeId};
use ramvault_protocol::message::Entry;
use ramvault_protocol::{ArrayWriter, Content, Epoch, Plaintext, SectorIndex, Segment, Slot, Version};

/// One sector's part of an entry.
pub(super) struct SectorWrite {
    pub sector: SectorIndex,
    pub version: Version,
    /// Slot `i`'s primary shard and then its spare, for each slot. Empty for a discard.
    shards: Vec<u8>,
    /// Bit `2 * slot` is set if that slot's primary is known, and the next bit for its spare.
    known_shards: u32,
    pub header: Option<EncryptedHeader>,
    /// Set at commit. `None` is a discard.
    pub plaintext: Option<Plaintext>,
}

impl SectorWrite {
    pub fn is_discard(&self) -> bool {
        self.shards.is_empty()
    }

    /// Returns false if `shard` differs from the known bytes at `shard_index`.
    pub fn matches_shard(&self, geometry: Geometry, shard_index: usize, shard: Option<&[u8]>) -> bool {
        let position = 2 * (shard_index % geometry.slot_count()) + shard_index / geometry.slot_count();
        shard.is_none_or(|shard| {
            self.known_shards & (1 << position) == 0
                || self.shards[position * shard.len()..][..shard.len()] == *shard
        })
    }
}

pub(super) struct CommittedEntry {
    pub segment: Segment,
    epoch: Epoch,
    pub writes: Vec<SectorWrite>,
}

pub(super) struct ReferenceLog {
    geometry: Geometry,
    code: ErasureCode,
    cipher: SectorCipher,
    uncommitted: BTreeMap<(Epoch, Version), Vec<SectorWrite>>,
    /// The entry with sequence number `v` is at index `v - 1`.
    committed: Vec<CommittedEntry>,
    /// Each sector's committed versions, ascending.
    versions: Vec<Vec<Version>>,
}

impl ReferenceLog {
    pub fn new(geometry: Geometry, sector_count: u32, cipher: SectorCipher) -> Self {
        Self {
            geometry,
            code: ErasureCode::new(geometry),
            cipher,
            uncommitted: BTreeMap::new(),
            committed: Vec::new(),
            versions: vec![Vec::new(); sector_count as usize],
        }
    }

    pub fn get_commit(&self) -> Version {
        Version(self.committed.len() as u64)
    }

    pub fn iter_plaintexts(&self) -> impl Iterator<Item = &Plaintext> {
        self.committed.iter().flat_map(|entry| &entry.writes).filter_map(|write| write.plaintext.as_ref())
    }

    pub fn get_entry(&self, version: Version) -> Option<&CommittedEntry> {
        self.committed.get((version.0 as usize).checked_sub(1)?)
    }

    pub fn get_write(&self, sector: SectorIndex, version: Version) -> Option<&SectorWrite> {
        self.get_entry(version)?.writes.iter().rfind(|write| write.sector == sector)
    }

    /// Returns what the writer with `epoch` sent as `version`, committed or not.
    pub fn find_sent_write(
        &self,
        epoch: Epoch,
        sector: SectorIndex,
        version: Version,
    ) -> Option<&SectorWrite> {
        let committed =
            self.get_entry(version).filter(|entry| entry.epoch == epoch).map(|entry| &entry.writes);
        committed
            .or_else(|| self.uncommitted.get(&(epoch, version)))?
            .iter()
            .find(|write| write.sector == sector)
    }

    pub fn get_versions(&self, sector: SectorIndex) -> &[Version] {
        &self.versions[sector.0 as usize]
    }

    /// Returns the newest committed version of `sector` at or below `limit`, or 0.
    pub fn find_newest_version(&self, sector: SectorIndex, limit: Version) -> Version {
        self.get_versions(sector).iter().rfind(|&&version| version <= limit).copied().unwrap_or_default()
    }

    /// Records one slot's part of an entry, and checks that a resend has the same bytes.
    pub fn observe_entry(&mut self, epoch: Epoch, slot: Slot, entry: &Entry) {
        let Self { geometry, uncommitted, committed, .. } = self;
        let version = entry.version;
        if committed.get(version.previous().0 as usize).is_some_and(|entry| entry.epoch == epoch) {
            // These are compared with the committed log when a member stores them.
            return;
        }
        let stripe_bytes = 2 * geometry.slot_count() * geometry.shard_bytes();
        let writes = uncommitted.entry((epoch, version)).or_insert_with(|| {
            let create_write = |sent: ramvault_protocol::SectorShards<'_>| SectorWrite {
                sector: sent.sector,
                version,
                shards: vec![0; if sent.content == Content::Empty { 0 } else { stripe_bytes }],
                known_shards: 0,
                header: sent.header.copied(),
                plaintext: None,
            };
            entry.shards.iter(*geometry).map(create_write).collect()
        });
        assert_eq!(writes.len(), entry.shards.len(), "epoch {epoch} sent two entries as version {version}");
        for (write, sent) in writes.iter_mut().zip(entry.shards.iter(*geometry)) {
            let Content::Data { primary, spare } = sent.content else { continue };
            for (copy, shard) in [primary, spare].into_iter().enumerate() {
                let (position, shard_index) =
                    (2 * slot.index() + copy, copy * geometry.slot_count() + slot.index());
                assert!(
                    write.sector == sent.sector && write.matches_shard(*geometry, shard_index, shard),
                    "epoch {epoch} sent different content for version {version} to slot {slot}"
                );
                if let Some(shard) = shard {
                    write.shards[position * shard.len()..][..shard.len()].copy_from_slice(shard);
                    write.known_shards |= 1 << position;
                }
            }
        }
    }

    /// A majority seal can commit an entry of which too few shards were sent, so the rest come from `writer`.
    pub fn complete_entries(&mut self, writer: &ArrayWriter) {
        let (epoch, data_count) = (writer.record().get_epoch(), self.geometry.data_count() as u32);
        let entries = self.uncommitted.range((epoch, Version(0))..=(epoch, Version(u64::MAX)));
        let is_incomplete =
            |write: &SectorWrite| !write.is_discard() && write.known_shards.count_ones() < data_count;
        let entries = entries.filter(|(_, writes)| writes.iter().any(is_incomplete));
        for version in Vec::from_iter(entries.map(|(&(_, version), _)| version)) {
            for slot in (0..self.geometry.slot_count() as u8).map(Slot) {
                if let Some(entry) = writer.get_entry_part(version, slot) {
                    self.observe_entry(epoch, slot, &entry);
                }
            }
        }
    }

    /// Commits the next sequence number with the entry that the writer with `epoch` sent.
    pub fn commit_next_entry(&mut self, segment: Segment, epoch: Epoch) -> &CommittedEntry {
        let version = self.get_commit().next();
        let Some(mut writes) = self.uncommitted.remove(&(epoch, version)) else {
            panic!("version {version} committed in segment {segment}, but epoch {epoch} never sent it");
        };
        for write in &mut writes {
            self.versions[write.sector.0 as usize].push(version);
            if !write.is_discard() {
                self.decode_write(write);
            }
        }
        self.committed.push_mut(CommittedEntry { segment, epoch, writes })
    }

    fn decode_write(&mut self, write: &mut SectorWrite) {
        let (slot_count, shard_bytes) = (self.geometry.slot_count(), self.geometry.shard_bytes());
        let id = StripeId { sector: write.sector.0, version: write.version.0 };
        let shards: Vec<_> = (write.shards.chunks(shard_bytes).enumerate())
            .filter(|(position, _)| write.known_shards & (1 << position) != 0)
            .map(|(position, shard)| (position / 2 + position % 2 * slot_count, shard))
            .collect();
        let stripe = (self.code.decode(id, &shards))
            .unwrap_or_else(|error| panic!("durability: {id:?} committed with too few shards sent: {error}"));
        self.code.encode(&stripe, &mut write.shards.chunks_mut(2 * shard_bytes).collect::<Vec<_>>());
        write.known_shards = u32::MAX;
        let (header, body) = self.cipher.decrypt(id, stripe).expect("a writer's stripe must decrypt");
        write.plaintext = Some(Plaintext { header, body: std::sync::Arc::new(body.into()) });
    }
}
