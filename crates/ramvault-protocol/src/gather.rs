//! Collects a read quorum's shards and decodes them. Reads, refill, repair and scrub all use it.

mod run;

use std::collections::BTreeMap;
use std::sync::Arc;

use ramvault_codec::{EncryptedHeader, ErasureCode, Geometry, SecretBytes, StripeId, VerifiedStripe};
use smallvec::SmallVec;

use crate::message::Fetch;
use crate::{Content, SectorIndex, SectorShards, ShardBatch, Slot, SlotSet, Version};

/// The newest version of a sector among a read quorum.
pub(crate) enum Resolution {
    /// Too many of the answers had a bad tag to tell which version is newest.
    Unknown,
    /// Discarded, or at version 0 never written.
    Empty(Version),
    Decoded(Version, VerifiedStripe),
    /// The version is known and its shards do not suffice. A lower version is never used instead.
    Undecodable(Version),
}

impl Resolution {
    pub fn get_version(&self) -> Option<Version> {
        match *self {
            Self::Unknown => None,
            Self::Empty(version) | Self::Decoded(version, _) | Self::Undecodable(version) => Some(version),
        }
    }

    pub fn is_complete(&self) -> bool {
        matches!(self, Self::Empty(_) | Self::Decoded(..))
    }
}

/// Decodes one version from what several slots have of it.
pub(crate) fn decode_version<'a>(
    geometry: Geometry,
    code: &mut ErasureCode,
    sector: SectorIndex,
    version: Version,
    answers: impl Iterator<Item = (Slot, SectorShards<'a>)>,
) -> Resolution {
    let mut shards = SmallVec::<[(usize, &[u8]); 32]>::new();
    for (slot, answer) in answers {
        match answer.content {
            _ if answer.version != version => {}
            Content::Unknown => {}
            Content::Empty => return Resolution::Empty(version),
            Content::Data { primary, spare } => {
                if let Some(bytes) = primary {
                    shards.push((slot.index(), bytes));
                }
                if let Some(bytes) = spare {
                    shards.push((geometry.slot_count() + slot.index(), bytes));
                }
            }
        }
    }
    match code.decode(StripeId { sector: sector.0, version: version.0 }, &shards) {
        Ok(stripe) => Resolution::Decoded(version, stripe),
        Err(_) => Resolution::Undecodable(version),
    }
}

/// Only the tag of a primary covers the header.
pub(crate) fn is_header_verified(answer: SectorShards<'_>) -> bool {
    matches!(answer.content, Content::Data { primary: Some(_), .. })
}

/// Returns the header that most of `answers` with a header have, or else any of them. All must be of one write.
/// Release 0.4.0 serves a damaged cell's header unchecked, so this vote (Boyer-Moore) keeps a corrupt one from spreading.
pub(crate) fn choose_header<'a>(
    answers: impl Iterator<Item = (Slot, SectorShards<'a>)>,
) -> Option<&'a EncryptedHeader> {
    let (mut chosen, mut surplus_count) = (None, 0);
    for header in answers.filter_map(|(_, answer)| answer.header) {
        if surplus_count == 0 {
            chosen = Some(header);
        }
        surplus_count += if chosen == Some(header) { 1 } else { -1 };
    }
    chosen
}

/// Appends `slot`'s shards of a resolved sector to `output`, with the spare if the version is above `stable`.
pub(crate) fn encode_resolution(
    geometry: Geometry,
    code: &ErasureCode,
    (slot, stable): (Slot, Version),
    (sector, resolution): (SectorIndex, &Resolution),
    header: Option<&EncryptedHeader>,
    output: &mut ShardBatch,
) {
    let (version, content) = match *resolution {
        Resolution::Unknown => (Version(0), Content::Unknown),
        Resolution::Empty(version) => (version, Content::Empty),
        Resolution::Undecodable(version) => (version, Content::MISSING),
        Resolution::Decoded(version, ref stripe) => {
            let has_spare = geometry.has_spares() && version > stable;
            let shards = output.reserve_shards(geometry, sector, version, has_spare);
            for (copy_index, shard) in shards.chunks_mut(geometry.shard_bytes()).enumerate() {
                code.encode_shard(stripe, copy_index * geometry.slot_count() + slot.index(), shard);
            }
            return output.set_header(output.len() - 1, header);
        }
    };
    output.push(SectorShards { sector, version, content, header });
}

/// One [`Fetch`] and its answers, all from voters of one segment.
pub(crate) struct Gather {
    geometry: Geometry,
    pub request: Fetch,
    pub asked: SlotSet,
    /// The slots that answered this request while they were refilling.
    pub declined: SlotSet,
    /// Set for a refill or a repair, which needs only a majority of answers once all these slots have responded.
    pub occupied_slots: Option<SlotSet>,
    replies: Vec<(Slot, ShardBatch)>,
    /// What slots in `declined` have kept as candidates. It completes a decode, and counts in no quorum.
    retained_shards: Vec<(Slot, ShardBatch)>,
}

impl Gather {
    /// `sectors` must be ascending.
    pub fn new(geometry: Geometry, request_id: u64, position: Version, sectors: Arc<[SectorIndex]>) -> Self {
        Self {
            geometry,
            request: Fetch { request_id, position, sectors },
            asked: SlotSet::default(),
            declined: SlotSet::default(),
            occupied_slots: None,
            replies: Vec::with_capacity(geometry.slot_count()),
            retained_shards: Vec::new(),
        }
    }

    pub fn geometry(&self) -> Geometry {
        self.geometry
    }

    pub fn find_index(&self, sector: SectorIndex) -> Option<usize> {
        self.request.sectors.binary_search(&sector).ok()
    }

    pub fn get_answered_slots(&self) -> SlotSet {
        self.replies.iter().map(|&(slot, _)| slot).collect()
    }

    /// Returns the slots that have answered or declined.
    pub fn get_responding_slots(&self) -> SlotSet {
        self.get_answered_slots().union(self.declined)
    }

    pub fn has_majority(&self) -> bool {
        self.replies.len() >= self.geometry.majority_quorum()
    }

    pub fn has_quorum(&self) -> bool {
        self.replies.len() >= self.geometry.read_quorum()
            || (self.replies.len() >= self.geometry.majority_quorum()
                && self
                    .occupied_slots
                    .is_some_and(|slots| slots.difference(self.get_responding_slots()).is_empty()))
    }

    /// Returns false, and ignores `shards`, for a repeated answer or one that lists other sectors.
    pub fn add_reply(&mut self, slot: Slot, shards: ShardBatch) -> bool {
        let is_usable = self.is_usable(slot, &shards);
        if is_usable {
            self.retained_shards.retain(|&(other, _)| other != slot);
            self.replies.push((slot, shards));
        }
        is_usable
    }

    /// Keeps only those of the retained `shards` whose sector has an intact answer, and no newer one. Returns true if it
    /// has erased one for lack of such an answer, so that a further answer may make it usable.
    pub fn add_decline(&mut self, slot: Slot, mut shards: ShardBatch) -> bool {
        self.declined.insert(slot);
        let mut unproven_sectors = Vec::new();
        if self.is_usable(slot, &shards) {
            for (index, &sector) in self.request.sectors.iter().enumerate() {
                match self.replies.iter().filter_map(|(_, answer)| answer.get_version(index)).max() {
                    Some(version) => shards.supersede(self.geometry, index, version, self.request.position),
                    None => unproven_sectors.push(sector),
                }
            }
            shards.erase_writes(self.geometry, |sector, _| unproven_sectors.binary_search(&sector).is_ok());
            self.retained_shards.retain(|&(other, _)| other != slot);
            self.retained_shards.push((slot, shards));
        }
        !unproven_sectors.is_empty()
    }

    fn is_usable(&self, slot: Slot, shards: &ShardBatch) -> bool {
        !self.get_answered_slots().contains(slot)
            && shards.iter_sectors().eq(self.request.sectors.iter().copied())
    }

    /// Returns the answers, and then the retained shards.
    pub fn iter_shards(&self, index: usize) -> impl Iterator<Item = (Slot, SectorShards<'_>)> {
        self.iter_batches().map(move |(slot, shards)| (*slot, shards.get(self.geometry, index)))
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &(Slot, ShardBatch)> {
        self.replies.iter().chain(&self.retained_shards)
    }

    pub fn iter_answers(&self, index: usize) -> impl Iterator<Item = (Slot, SectorShards<'_>)> {
        self.replies.iter().map(move |(slot, shards)| (*slot, shards.get(self.geometry, index)))
    }

    /// Starts to load the shards at `index`, which may be out of range.
    pub fn prefetch_shards(&self, index: usize) {
        self.replies.iter().for_each(|(_, shards)| shards.prefetch_shard(self.geometry, index));
    }

    /// Returns `None` without a read quorum, or unless the intact answers intersect every write quorum.
    pub fn find_newest_version(&self, index: usize) -> Option<Version> {
        let versions = self.replies.iter().filter_map(|(_, shards)| shards.get_version(index));
        let (intact_count, newest) =
            versions.fold((0, Version(0)), |(count, newest), version| (count + 1, newest.max(version)));
        let has_intersection = intact_count + self.geometry.write_quorum() > self.geometry.slot_count();
        (self.has_quorum() && has_intersection).then_some(newest)
    }

    /// Returns whether a peer that has applied `position` has proven the sector at `index` lost. It has then seen the
    /// now silent slots answer without their shards.
    pub fn has_earlier_loss_proof(&self, index: usize) -> bool {
        self.replies.iter().any(|(_, shards)| shards.is_lost(index))
    }

    pub fn resolve(&self, code: &mut ErasureCode, index: usize) -> Resolution {
        let Some(version) = self.find_newest_version(index) else { return Resolution::Unknown };
        self.decode(code, index, version)
    }

    /// Returns the header of the write of the sector at `index` that `resolution` names.
    pub fn find_header(&self, index: usize, resolution: &Resolution) -> Option<&EncryptedHeader> {
        let version = resolution.get_version()?;
        choose_header(self.iter_answers(index).filter(|(_, answer)| answer.version == version))
    }

    /// Returns the same answers for only the label of the sector at `index`.
    pub fn extract_label(&self, label_geometry: Geometry, index: usize) -> Self {
        let Fetch { request_id, position, ref sectors } = self.request;
        let mut gather = Self::new(label_geometry, request_id, position, [sectors[index]].into());
        (gather.occupied_slots, gather.declined) = (self.occupied_slots, self.declined);
        for (slot, shards) in &self.replies {
            let mut label = ShardBatch::default();
            label.push(shards.get_label(label_geometry, index));
            gather.add_reply(*slot, label);
        }
        gather
    }

    /// `version` must be the result of [`Self::find_newest_version`].
    pub fn decode(&self, code: &mut ErasureCode, index: usize, version: Version) -> Resolution {
        decode_version(self.geometry, code, self.request.sectors[index], version, self.iter_shards(index))
    }

    /// Returns the slots that answered with a valid tag, yet with a stale version or a wrong shard.
    pub fn find_faulty_slots(&self, code: &ErasureCode, index: usize, resolution: &Resolution) -> SlotSet {
        let (version, stripe) = match resolution {
            Resolution::Unknown => return SlotSet::default(),
            Resolution::Empty(version) | Resolution::Undecodable(version) => (*version, None),
            Resolution::Decoded(version, stripe) => (*version, Some(stripe)),
        };
        let mut expected = SecretBytes::zeroed(self.geometry.shard_bytes());
        let mut is_wrong = |shard_index: usize, shard: Option<&[u8]>| {
            stripe.zip(shard).is_some_and(|(stripe, shard)| {
                code.encode_shard(stripe, shard_index, &mut expected);
                *expected != *shard
            })
        };
        self.iter_answers(index)
            .filter(|(slot, answer)| match answer.content {
                Content::Unknown => false,
                // Above `position`, a slot may simply not have applied the version yet.
                _ if answer.version < version => version <= self.request.position,
                Content::Data { primary, spare } => {
                    is_wrong(slot.index(), primary)
                        || is_wrong(self.geometry.slot_count() + slot.index(), spare)
                }
                Content::Empty => false,
            })
            .map(|(slot, _)| slot)
            .collect()
    }

    /// Returns the sectors that each slot should repair, given the resolutions at some indexes.
    pub fn list_faults<'a>(
        &self,
        code: &ErasureCode,
        resolutions: impl Iterator<Item = (usize, &'a Resolution)>,
    ) -> BTreeMap<Slot, Vec<SectorIndex>> {
        let mut faults = BTreeMap::<_, Vec<_>>::new();
        for (index, resolution) in resolutions {
            for slot in self.find_faulty_slots(code, index, resolution).iter() {
                faults.entry(slot).or_default().push(self.request.sectors[index]);
            }
        }
        faults
    }

    /// Erases the collected shards of the sector at `index` that are older than the committed `version`.
    pub fn supersede(&mut self, index: usize, version: Version) {
        for (_, shards) in self.replies.iter_mut().chain(&mut self.retained_shards) {
            shards.supersede(self.geometry, index, version, self.request.position);
        }
    }

    pub fn iter_replies(&self) -> impl Iterator<Item = &(Slot, ShardBatch)> {
        self.replies.iter()
    }
}
