//! The immutable descriptions of an array: its genesis, and one record per segment.

use ramvault_codec::{Geometry, compute_digest};
use serde::{Deserialize, Serialize};

use crate::message::{MAX_MESSAGE_BYTES, estimate_largest_message_bytes};
use crate::{
    ArrayId, Destination, Epoch, Identity, Lifecycle, LifecycleHistory, NodeKey, Release, Segment, Slot,
    SlotDomains, SlotSet, Version, VolumeId,
};

/// No array reaches this. It leaves a writer 2^63 sequence numbers, so that a peer's record cannot overflow them.
const MAX_START: Version = Version(1 << 63);

/// What an array is created with. Its hash is the array id, so a new blank array has a different id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub geometry: Geometry,
    pub sector_count: u32,
    /// Ed25519 key that signs (measurement, boot key).
    pub platform_key: [u8; 32],
    /// Ed25519 key that signs (measurement, release).
    pub release_key: [u8; 32],
    /// Ed25519 key that signs a signer's boot key.
    pub credential_key: [u8; 32],
    pub min_release: Release,
    /// The first member of each slot.
    pub founders: Vec<Identity>,
    /// The array starts as `Lifecycle::Importing` from this volume. A program that drops the field computes another id.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "text_only")]
    pub import_source: Option<VolumeId>,
}

/// Omits a field from the binary encoding, which the ids and credentials of existing volumes pin.
mod text_only {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &impl Serialize, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { value.serialize(serializer) } else { serializer.serialize_unit() }
    }

    pub fn deserialize<'de, T: Default + Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        if deserializer.is_human_readable() { T::deserialize(deserializer) } else { Ok(T::default()) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis lists {actual} founders, expected {expected}")]
    FounderCount { expected: usize, actual: usize },
    #[error("genesis lists key {key} twice")]
    DuplicateKey { key: NodeKey },
    #[error("founder release {release} is below min_release {min_release}")]
    RetiredRelease { release: Release, min_release: Release },
    #[error("sector_count is 0, expected at least 1")]
    NoSectors,
    #[error(
        "shard_bytes is {shard_bytes}, so a message can have {message_bytes} bytes, above {MAX_MESSAGE_BYTES}"
    )]
    ShardTooLarge { shard_bytes: usize, message_bytes: usize },
}

impl Genesis {
    pub fn compute_id(&self) -> ArrayId {
        let mut encoded =
            postcard::to_vec(&("ramvault genesis 1", self)).expect("a vector accepts any genesis");
        encoded.extend(self.import_source.iter().flat_map(|source| source.0.0));
        ArrayId(compute_digest(&encoded))
    }

    pub fn validate(&self) -> Result<(), GenesisError> {
        let (expected, actual) = (self.geometry.slot_count(), self.founders.len());
        if actual != expected {
            return Err(GenesisError::FounderCount { expected, actual });
        }
        if self.sector_count == 0 {
            return Err(GenesisError::NoSectors);
        }
        let shard_bytes = self.geometry.shard_bytes();
        let message_bytes = estimate_largest_message_bytes(shard_bytes, self.sector_count);
        if message_bytes > MAX_MESSAGE_BYTES {
            return Err(GenesisError::ShardTooLarge { shard_bytes, message_bytes });
        }
        for (index, &Identity { key, release }) in self.founders.iter().enumerate() {
            if self.founders[..index].iter().any(|other| other.key == key) {
                return Err(GenesisError::DuplicateKey { key });
            }
            if release < self.min_release {
                return Err(GenesisError::RetiredRelease { release, min_release: self.min_release });
            }
        }
        Ok(())
    }

    /// Returns the record of segment 0.
    pub fn create_first_record(&self) -> Record {
        let create_occupancy =
            |&founder| Occupancy { member: Some(founder), join_segment: Segment(0), join_start: Version(0) };
        Record {
            segment: Segment(0),
            start: Version(0),
            slots: self.founders.iter().map(create_occupancy).collect(),
            owner: None,
            min_release: self.min_release,
            lifecycle: self.import_source.map_or(Lifecycle::Active, |source| Lifecycle::Importing { source }),
            swapped_slot: None,
            history: LifecycleHistory::Unknown,
            format: RecordFormat::V5,
            majority_segment: Segment(0),
            domains: SlotDomains::default(),
        }
    }
}

/// One period in the life of a slot. `join_segment` identifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupancy {
    /// `None` is a vacant slot.
    pub member: Option<Identity>,
    pub join_segment: Segment,
    /// The `start` of `join_segment`. A joiner gets older versions by refill.
    pub join_start: Version,
}

/// The only writer of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub key: NodeKey,
    pub epoch: Epoch,
    /// Only members of protocol version 5 read it. Every new owner has it set.
    #[serde(default)]
    pub is_version_2: bool,
}

/// The oldest protocol version that a member of a record may have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecordFormat {
    /// Version 5 decodes every record so, and drops the later fields.
    #[default]
    V5,
    /// Permits a majority seal.
    V6,
}

/// Describes one segment. The voters of the previous segment decide it by Paxos.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub segment: Segment,
    /// The last sequence number of the previous segment.
    pub start: Version,
    pub slots: Vec<Occupancy>,
    pub owner: Option<Owner>,
    pub min_release: Release,
    #[serde(default)]
    pub lifecycle: Lifecycle,
    /// The first slot that this record gives to a candidate. See [`Self::may_swap_slot`].
    #[serde(default)]
    pub swapped_slot: Option<Slot>,
    /// It is encoded after the rest of the message.
    #[serde(skip)]
    pub history: LifecycleHistory,
    #[serde(default, with = "crate::message::since_version_6")]
    pub format: RecordFormat,
    /// The newest segment whose record a majority seal proposed, or 0.
    #[serde(default, with = "crate::message::since_version_6")]
    pub majority_segment: Segment,
    /// In format 5, empty while the members have different releases.
    #[serde(default, with = "crate::message::since_version_6")]
    pub domains: SlotDomains,
}

impl Record {
    /// Returns the slots that are not vacant, with their members.
    pub fn iter_members(&self) -> impl Iterator<Item = (Slot, Identity)> {
        (0..=u8::MAX).zip(&self.slots).filter_map(|(index, occupancy)| Some((Slot(index), occupancy.member?)))
    }

    pub fn get_occupied_slots(&self) -> SlotSet {
        self.iter_members().map(|(slot, _)| slot).collect()
    }

    pub fn find_slot(&self, key: NodeKey) -> Option<Slot> {
        self.iter_members().find(|(_, member)| member.key == key).map(|(slot, _)| slot)
    }

    /// Returns `None` for a vacant slot.
    pub fn get_destination(&self, slot: Slot) -> Option<Destination> {
        Some(Destination::Member(slot, self.slots.get(slot.index())?.member?.key))
    }

    /// Returns 0 before the first attach.
    pub fn get_epoch(&self) -> Epoch {
        self.owner.map_or(0, |owner| owner.epoch)
    }

    pub fn is_owner(&self, key: NodeKey) -> bool {
        self.owner.is_some_and(|owner| owner.key == key)
    }

    /// Returns whether a majority seal proposed this record, so that it may have fewer than a read quorum of voters.
    pub fn is_from_majority_seal(&self) -> bool {
        self.majority_segment == self.segment && self.segment > Segment(0)
    }

    /// Returns whether this record may give `slot` to a candidate. Beside `swapped_slot`, the encoding does not tell a
    /// further candidate from a joiner.
    pub fn may_swap_slot(&self, slot: Slot) -> bool {
        let Occupancy { member, join_segment, .. } = self.slots[slot.index()];
        self.swapped_slot.is_some() && member.is_some() && join_segment == self.segment
    }

    /// Begins a new occupancy of `slot` in this segment. Without `member` the slot is vacant.
    pub(crate) fn replace_member(&mut self, slot: Slot, member: Option<Identity>) {
        self.slots[slot.index()] = Occupancy { member, join_segment: self.segment, join_start: self.start };
    }

    /// Checks what every later record of the same array satisfies.
    pub(crate) fn can_follow(&self, earlier: &Self) -> bool {
        self.segment > earlier.segment
            && (earlier.start..=MAX_START).contains(&self.start)
            && self.slots.len() == earlier.slots.len()
            && self.min_release >= earlier.min_release
            && self.format >= earlier.format
            && self.get_epoch() >= earlier.get_epoch()
            && (self.lifecycle.is_retired() || !earlier.lifecycle.is_retired())
            && self.slots.iter().all(|occupancy| occupancy.join_start <= self.start)
    }
}
