//! One slot's shards of several sectors, as they travel in entries, fetches, catch-up and refill.

use std::fmt;
use std::ops::Range;

use ramvault_codec::{EncryptedHeader, Geometry, SecretBytes, wipe};
use serde::{Deserialize, Serialize};

use crate::prefetch::{Access, prefetch_range};
use crate::{SectorIndex, Version};

/// What a slot has of one version of a sector.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Content<'a> {
    /// The stored cell failed its tag check, so not even its version is known.
    Unknown,
    /// The sector was discarded, or at version 0 never written.
    Empty,
    /// The sector was written. An absent shard is an erasure.
    Data { primary: Option<&'a [u8]>, spare: Option<&'a [u8]> },
}

impl Content<'_> {
    /// A written version of which the slot has no shard.
    pub const MISSING: Self = Self::Data { primary: None, spare: None };

    /// Keeps the first `prefix_bytes` of each shard.
    #[inline]
    pub(crate) fn truncate(self, prefix_bytes: usize) -> Self {
        let Self::Data { primary, spare } = self else { return self };
        let [primary, spare] = [primary, spare].map(|shard| shard.map(|bytes| &bytes[..prefix_bytes]));
        Self::Data { primary, spare }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SectorShards<'a> {
    pub sector: SectorIndex,
    pub version: Version,
    pub content: Content<'a>,
    /// `None` for a discard, and for a write that a node of protocol version 5 has sent or passed on.
    pub header: Option<&'a EncryptedHeader>,
}

/// Stands for an absent header in batches and tables. A tag is zero with probability 2^-128.
pub(crate) const NO_HEADER: EncryptedHeader = [0; _];

#[inline]
pub(crate) fn filter_header(header: &EncryptedHeader) -> Option<&EncryptedHeader> {
    (*header != NO_HEADER).then_some(header)
}

/// A sector's entry in a batch. It has a fixed size, so a batch is two byte strings and needs no parsing.
#[derive(Clone, Copy)]
struct Item {
    sector: SectorIndex,
    version: Version,
    /// The position of the first shard in the batch's bytes. A shard out of bounds reads as an erasure.
    offset: usize,
    kind: u8,
}

const ITEM_BYTES: usize = 16;

// An item's kind is a combination of these bits. Without `EMPTY` or `DATA` it is unknown.
const UNKNOWN: u8 = 0;
const EMPTY: u8 = 1;
const DATA: u8 = 2;
const HAS_PRIMARY: u8 = 4;
/// The spare follows the primary, if there is one.
const HAS_SPARE: u8 = 8;
/// An item without shards has the version and the bytes of its label.
const HAS_LABEL: u8 = 32;
/// Together with `HAS_LABEL`: the version is a discard, so no bytes follow it.
const HAS_EMPTY_LABEL: u8 = 64;
/// The sender has proven the sector lost, and has applied no write of it since.
const IS_LOST: u8 = 128;

impl Item {
    /// Little endian: 8 bytes of version, 4 of sector, 3 of offset, and the kind.
    #[inline]
    fn to_bytes(self) -> [u8; ITEM_BYTES] {
        let location = self.offset as u32 | u32::from(self.kind) << 24;
        (u128::from(self.version.0) | u128::from(self.sector.0) << 64 | u128::from(location) << 96)
            .to_le_bytes()
    }

    #[inline]
    fn from_bytes(bytes: &[u8; ITEM_BYTES]) -> Self {
        let bits = u128::from_le_bytes(*bytes);
        Self {
            version: Version(bits as u64),
            sector: SectorIndex((bits >> 64) as u32),
            offset: (bits >> 96) as usize & 0xff_ffff,
            kind: (bits >> 120) as u8,
        }
    }

    /// Returns the sector and three bits of kind: `DATA` with its two shard bits, or else `EMPTY`.
    fn pack(self) -> u64 {
        let kind = if self.kind & DATA == 0 { self.kind & EMPTY } else { 4 | self.kind >> 2 & 3 };
        u64::from(self.sector.0) << 3 | u64::from(kind)
    }

    fn unpack(bits: u64, version: Version) -> Option<Self> {
        let kind = match bits as u8 & 7 {
            kind @ (UNKNOWN | EMPTY) => kind,
            kind @ 4.. => DATA | (kind & 3) << 2,
            _ => return None,
        };
        Some(Self { sector: SectorIndex((bits >> 3).try_into().ok()?), version, offset: 0, kind })
    }

    fn count_shards(self) -> usize {
        (self.kind & (HAS_PRIMARY | HAS_SPARE)).count_ones() as usize
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardBatch {
    items: SecretBytes,
    bytes: SecretBytes,
    /// The header of each item, through the last item that has one.
    #[serde(default, with = "crate::message::since_version_6")]
    headers: SecretBytes,
    /// In a `FetchReply`: how often the sender has lost a shard again that it may once have
    /// reported as lacking. Otherwise 0.
    #[serde(skip)]
    pub recurrence_count: u64,
}

/// Encodes only the items and headers, for a message whose shards follow its last field.
pub(crate) mod without_shards {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::ShardBatch;
    use crate::message::since_version_6::SinceVersion6;

    pub fn serialize<S: Serializer>(batch: &ShardBatch, serializer: S) -> Result<S::Ok, S::Error> {
        (&batch.items, SinceVersion6(&batch.headers)).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ShardBatch, D::Error> {
        let (items, SinceVersion6(headers)) = Deserialize::deserialize(deserializer)?;
        Ok(ShardBatch { items, headers, ..ShardBatch::default() })
    }
}

impl ShardBatch {
    pub fn with_capacity(sector_count: usize, byte_count: usize) -> Self {
        Self {
            recurrence_count: 0,
            headers: SecretBytes::default(),
            items: SecretBytes::with_capacity(sector_count * ITEM_BYTES),
            bytes: SecretBytes::with_capacity(byte_count),
        }
    }

    /// The inverse of [`Self::iter_packed_items`]. Returns `None` unless `bytes` divides into the items' shards.
    pub(crate) fn from_packed_items(
        version: Version,
        packed_items: &[u64],
        bytes: SecretBytes,
        headers: SecretBytes,
    ) -> Option<Self> {
        let iter_items = || packed_items.iter().map(|&bits| Item::unpack(bits, version));
        let shard_count: usize = iter_items().map(|item| item.map(Item::count_shards)).sum::<Option<_>>()?;
        let shard_bytes = bytes.len().checked_div(shard_count).unwrap_or(0);
        let (mut items, mut offset) = (SecretBytes::with_capacity(packed_items.len() * ITEM_BYTES), 0);
        for item in iter_items().flatten() {
            items.extend_from_slice(&Item { offset, ..item }.to_bytes());
            offset += item.count_shards() * shard_bytes;
        }
        (offset == bytes.len()).then_some(Self { items, bytes, headers, ..Self::default() })
    }

    /// Omits the versions and offsets, so it suits only a batch of one version in which nothing was erased.
    pub(crate) fn iter_packed_items(&self) -> impl Iterator<Item = u64> {
        self.iter_items().map(Item::pack)
    }

    pub fn len(&self) -> usize {
        self.items.len() / ITEM_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub(crate) fn get_shard_bytes(&self) -> &SecretBytes {
        &self.bytes
    }

    pub(crate) fn get_header_bytes(&self) -> &SecretBytes {
        &self.headers
    }

    #[inline]
    fn get_header(&self, index: usize) -> Option<&EncryptedHeader> {
        filter_header(self.headers.as_chunks().0.get(index)?)
    }

    #[inline]
    pub(crate) fn set_header(&mut self, index: usize, header: Option<&EncryptedHeader>) {
        if header.is_some() {
            if self.headers.capacity() == 0 {
                self.headers =
                    SecretBytes::with_capacity(self.items.capacity() / ITEM_BYTES * NO_HEADER.len());
            }
            self.headers.append_zeroed(((index + 1) * NO_HEADER.len()).saturating_sub(self.headers.len()));
        }
        if let Some(stored) = self.headers.as_chunks_mut().0.get_mut(index) {
            *stored = *header.unwrap_or(&NO_HEADER);
        }
    }

    pub(crate) fn set_shard_bytes(&mut self, bytes: &[u8]) {
        self.bytes = SecretBytes::from_slice(bytes);
    }

    /// Returns an upper bound on the encoded size.
    pub(crate) fn estimate_encoded_bytes(&self) -> usize {
        Self::estimate_bytes(self.len(), self.bytes.len() + self.headers.len())
    }

    /// `content_bytes` counts the shards and headers.
    pub(crate) fn estimate_bytes(item_count: usize, content_bytes: usize) -> usize {
        content_bytes + 32 * (item_count + 1)
    }

    #[inline]
    fn get_item(&self, index: usize) -> Item {
        Item::from_bytes(&self.items.as_chunks().0[index])
    }

    fn set_item(&mut self, index: usize, item: Item) {
        self.items.as_chunks_mut().0[index] = item.to_bytes();
    }

    fn iter_items(&self) -> impl Iterator<Item = Item> {
        self.items.as_chunks().0.iter().map(Item::from_bytes)
    }

    /// The caller appends the item's shards next.
    #[inline]
    fn push_item(&mut self, sector: SectorIndex, version: Version, kind: u8) {
        self.items.extend_from_slice(&Item { sector, version, offset: self.bytes.len(), kind }.to_bytes());
    }

    #[inline(always)]
    pub fn push(&mut self, SectorShards { sector, version, content, header }: SectorShards<'_>) {
        self.set_header(self.len(), header);
        match content {
            Content::Unknown => self.push_item(sector, version, UNKNOWN),
            Content::Empty => self.push_item(sector, version, EMPTY),
            Content::Data { primary, spare } => {
                let kind = DATA | primary.map_or(0, |_| HAS_PRIMARY) | spare.map_or(0, |_| HAS_SPARE);
                self.push_item(sector, version, kind);
                if let Some(shard) = primary {
                    self.bytes.extend_from_slice(shard);
                }
                if let Some(shard) = spare {
                    self.bytes.extend_from_slice(shard);
                }
            }
        }
    }

    /// Appends a write and returns the space for its primary shard and, with `has_spare`, its spare.
    pub(crate) fn reserve_shards(
        &mut self,
        geometry: Geometry,
        sector: SectorIndex,
        version: Version,
        has_spare: bool,
    ) -> &mut [u8] {
        self.push_item(sector, version, DATA | HAS_PRIMARY | if has_spare { HAS_SPARE } else { 0 });
        self.bytes.append_zeroed(geometry.shard_bytes() * (1 + usize::from(has_spare)))
    }

    /// Appends the writes of `source` at `indexes`, each with a primary, and returns the space for those.
    pub(crate) fn reserve_primaries(
        &mut self,
        geometry: Geometry,
        source: &Self,
        indexes: Range<usize>,
    ) -> &mut [u8] {
        let offsets = (self.bytes.len()..).step_by(geometry.shard_bytes());
        for (index, offset) in indexes.clone().zip(offsets) {
            self.set_header(self.len(), source.get_header(index));
            let item = Item { offset, kind: DATA | HAS_PRIMARY, ..source.get_item(index) };
            self.items.extend_from_slice(&item.to_bytes());
        }
        self.bytes.append_zeroed(indexes.len() * geometry.shard_bytes())
    }

    /// Counts the first items of `indexes` that have the version and header of `other`'s, and only a primary, which
    /// follows the previous one.
    pub(crate) fn count_matching_primaries(
        &self,
        geometry: Geometry,
        other: &Self,
        indexes: Range<usize>,
    ) -> usize {
        let mut next_offset = None;
        let is_match = |&index: &usize| {
            let Item { version, offset, kind, .. } = self.get_item(index);
            let end = offset + geometry.shard_bytes();
            kind == DATA | HAS_PRIMARY
                && next_offset.replace(end).is_none_or(|expected| offset == expected)
                && end <= self.bytes.len()
                && version == other.get_item(index).version
                && self.get_header(index) == other.get_header(index)
        };
        indexes.take_while(is_match).count()
    }

    /// Panics unless [`Self::count_matching_primaries`] counts all of `indexes`.
    pub(crate) fn get_primaries(&self, geometry: Geometry, indexes: Range<usize>) -> &[u8] {
        &self.bytes[self.get_item(indexes.start).offset..][..indexes.len() * geometry.shard_bytes()]
    }

    /// Panics unless `index < self.len()`.
    #[inline(always)]
    pub fn get(&self, geometry: Geometry, index: usize) -> SectorShards<'_> {
        let Item { sector, version, offset, kind } = self.get_item(index);
        let shard_bytes = geometry.shard_bytes();
        let get_shard = |flag: u8, offset: usize| {
            if kind & flag == 0 { None } else { self.bytes.get(offset..offset + shard_bytes) }
        };
        let content = if kind & DATA != 0 {
            let spare_offset = offset + usize::from(kind & HAS_PRIMARY != 0) * shard_bytes;
            Content::Data {
                primary: get_shard(HAS_PRIMARY, offset),
                spare: get_shard(HAS_SPARE, spare_offset),
            }
        } else if kind & EMPTY != 0 {
            Content::Empty
        } else {
            Content::Unknown
        };
        SectorShards { sector, version, content, header: self.get_header(index) }
    }

    pub fn iter(&self, geometry: Geometry) -> impl Iterator<Item = SectorShards<'_>> {
        (0..self.len()).map(move |index| self.get(geometry, index))
    }

    /// Returns `None` if the version at `index` is unknown. Panics unless `index < self.len()`.
    #[inline]
    pub(crate) fn get_version(&self, index: usize) -> Option<Version> {
        let Item { version, kind, .. } = self.get_item(index);
        (kind & (EMPTY | DATA) != 0).then_some(version)
    }

    /// Whether the sender's cell is empty or has its shard, also in a batch that omits the bytes.
    pub(crate) fn is_intact(&self, index: usize) -> bool {
        self.get_item(index).kind & (EMPTY | HAS_PRIMARY) != 0
    }

    pub(crate) fn mark_lost(&mut self, index: usize) {
        let item = self.get_item(index);
        self.set_item(index, Item { kind: item.kind | IS_LOST, ..item });
    }

    pub(crate) fn is_lost(&self, index: usize) -> bool {
        self.get_item(index).kind & IS_LOST != 0
    }

    /// Gives the item at `index`, which must have no shard, this `version` and `content` without a spare.
    pub(crate) fn replace_item(&mut self, index: usize, version: Version, content: Content<'_>) {
        let (kind, shard) = match content {
            Content::Unknown => (UNKNOWN, None),
            Content::Empty => (EMPTY, None),
            Content::Data { primary, .. } => (DATA | primary.map_or(0, |_| HAS_PRIMARY), primary),
        };
        self.set_item(index, Item { version, offset: self.bytes.len(), kind, ..self.get_item(index) });
        self.bytes.extend_from_slice(shard.unwrap_or_default());
    }

    /// Adds a label to the item at `index`, which must have no shard. `None` is a discard.
    pub(crate) fn attach_label(&mut self, index: usize, version: Version, label: Option<&[u8]>) {
        let item = self.get_item(index);
        let kind = item.kind | HAS_LABEL | if label.is_some() { 0 } else { HAS_EMPTY_LABEL };
        self.set_item(index, Item { offset: self.bytes.len(), kind, ..item });
        self.bytes.extend_from_slice(&version.0.to_le_bytes());
        self.bytes.extend_from_slice(label.unwrap_or_default());
    }

    /// Returns the item at `index` as a batch of labels would have it.
    pub(crate) fn get_label(&self, label_geometry: Geometry, index: usize) -> SectorShards<'_> {
        let Item { sector, offset, kind, .. } = self.get_item(index);
        let attached = self.bytes.get(offset..).filter(|_| kind & HAS_LABEL != 0);
        let Some((version, bytes)) = attached.and_then(|bytes| bytes.split_first_chunk()) else {
            // A geometry with labels has no spares, so the label is a prefix of the item's bytes.
            return self.get(label_geometry, index);
        };
        let content = match kind & HAS_EMPTY_LABEL {
            0 => Content::Data { primary: bytes.get(..label_geometry.shard_bytes()), spare: None },
            _ => Content::Empty,
        };
        SectorShards {
            sector,
            version: Version(u64::from_le_bytes(*version)),
            content,
            header: self.get_header(index),
        }
    }

    /// Accepts any `index`.
    #[inline]
    pub(crate) fn prefetch_shard(&self, geometry: Geometry, index: usize) {
        if index < self.len() {
            prefetch_range(
                self.bytes.as_ptr().wrapping_add(self.get_item(index).offset),
                geometry.shard_bytes(),
                Access::Read,
            );
        }
    }

    pub(crate) fn lacks_spares(&self, geometry: Geometry) -> bool {
        geometry.has_spares() && self.iter_items().any(|item| item.kind & (DATA | HAS_SPARE) == DATA)
    }

    pub(crate) fn lacks_primaries(&self) -> bool {
        self.iter_items().any(|item| item.kind & (DATA | HAS_PRIMARY) == DATA)
    }

    pub(crate) fn iter_sectors(&self) -> impl Iterator<Item = SectorIndex> {
        self.iter_items().map(|item| item.sector)
    }

    /// Erases the shards at `index` if they are older than `version`, and leaves that version in their place.
    /// If the sender had applied `version`, being at `position`, its cell is stale, and its version stays visible.
    pub(crate) fn supersede(
        &mut self,
        geometry: Geometry,
        index: usize,
        version: Version,
        position: Version,
    ) {
        if self.get_item(index).version < version && self.erase_shards(geometry, index) && version > position
        {
            self.set_item(index, Item { version, ..self.get_item(index) });
        }
    }

    /// Erases the shards of each write whose sector and version satisfy `predicate`.
    pub(crate) fn erase_writes(
        &mut self,
        geometry: Geometry,
        predicate: impl Fn(SectorIndex, Version) -> bool,
    ) {
        for index in 0..self.len() {
            let Item { sector, version, .. } = self.get_item(index);
            if predicate(sector, version) {
                self.erase_shards(geometry, index);
            }
        }
    }

    /// Also erases the header. Returns false for a discard or an unknown version, which have no shards.
    fn erase_shards(&mut self, geometry: Geometry, index: usize) -> bool {
        let item = self.get_item(index);
        if item.kind & DATA == 0 {
            return false;
        }
        let tail = self.bytes.get_mut(item.offset..).unwrap_or_default();
        tail.chunks_mut(geometry.shard_bytes()).take(item.count_shards()).for_each(wipe);
        self.set_item(index, Item { kind: DATA, ..item });
        self.set_header(index, None);
        true
    }
}

impl fmt::Debug for ShardBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter_items().map(|item| (item.sector, item.version))).finish()
    }
}
