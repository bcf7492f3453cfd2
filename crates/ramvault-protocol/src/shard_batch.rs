//! One slot's shards of several sectors, as they travel in entries, fetches, catch-up and refill.

use std::fmt;

use ramvault_codec::{Geometry, SecretBytes, wipe};
use serde::{Deserialize, Serialize};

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
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct SectorShards<'a> {
    pub sector: SectorIndex,
    pub version: Version,
    pub content: Content<'a>,
}

/// [`Content`] with offsets into the batch's bytes. An offset out of bounds reads as an erasure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Location {
    Unknown,
    Empty,
    Data { primary: Option<u32>, spare: Option<u32> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Item {
    sector: SectorIndex,
    version: Version,
    location: Location,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardBatch {
    items: Vec<Item>,
    bytes: SecretBytes,
}

impl ShardBatch {
    pub fn with_capacity(sector_count: usize, byte_count: usize) -> Self {
        Self { items: Vec::with_capacity(sector_count), bytes: SecretBytes::with_capacity(byte_count) }
    }

    pub fn len(&self) -> usize {
        self.items.len()
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns an upper bound on the encoded size.
    pub(crate) fn estimate_encoded_bytes(&self) -> usize {
        self.bytes.len() + 32 * (self.items.len() + 1)
    }

    pub fn push(&mut self, SectorShards { sector, version, content }: SectorShards<'_>) {
        let mut append_shard = |shard: &[u8]| {
            let offset = self.bytes.len() as u32;
            self.bytes.extend_from_slice(shard);
            offset
        };
        let location = match content {
            Content::Unknown => Location::Unknown,
            Content::Empty => Location::Empty,
            Content::Data { primary, spare } => Location::Data {
                primary: primary.map(&mut append_shard),
                spare: spare.map(&mut append_shard),
            },
        };
        self.items.push(Item { sector, version, location });
    }

    /// Appends a write and returns the space for its primary shard and, with `has_spare`, its spare.
    pub(crate) fn reserve_shards(
        &mut self,
        geometry: Geometry,
        sector: SectorIndex,
        version: Version,
        has_spare: bool,
    ) -> &mut [u8] {
        let (offset, shard_bytes) = (self.bytes.len() as u32, geometry.shard_bytes());
        let spare = has_spare.then_some(offset + shard_bytes as u32);
        self.items.push(Item { sector, version, location: Location::Data { primary: Some(offset), spare } });
        self.bytes.append_zeroed(shard_bytes * (1 + usize::from(has_spare)))
    }

    /// Panics unless `index < self.len()`.
    pub fn get(&self, geometry: Geometry, index: usize) -> SectorShards<'_> {
        let Item { sector, version, location } = self.items[index];
        let get_shard =
            |offset: Option<u32>| self.bytes.get(offset? as usize..)?.get(..geometry.shard_bytes());
        let content = match location {
            Location::Unknown => Content::Unknown,
            Location::Empty => Content::Empty,
            Location::Data { primary, spare } => {
                Content::Data { primary: get_shard(primary), spare: get_shard(spare) }
            }
        };
        SectorShards { sector, version, content }
    }

    pub fn iter(&self, geometry: Geometry) -> impl Iterator<Item = SectorShards<'_>> {
        (0..self.len()).map(move |index| self.get(geometry, index))
    }

    pub(crate) fn lacks_spares(&self) -> bool {
        self.items.iter().any(|item| matches!(item.location, Location::Data { spare: None, .. }))
    }

    pub(crate) fn iter_sectors(&self) -> impl Iterator<Item = SectorIndex> {
        self.items.iter().map(|item| item.sector)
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
        if self.items[index].version < version && self.erase_shards(geometry, index) && version > position {
            self.items[index].version = version;
        }
    }

    /// Erases the shards of each write whose sector and version satisfy `predicate`.
    pub(crate) fn erase_writes(
        &mut self,
        geometry: Geometry,
        predicate: impl Fn(SectorIndex, Version) -> bool,
    ) {
        for index in 0..self.len() {
            if predicate(self.items[index].sector, self.items[index].version) {
                self.erase_shards(geometry, index);
            }
        }
    }

    /// Returns false for a discard or an unknown version, which have no shards.
    fn erase_shards(&mut self, geometry: Geometry, index: usize) -> bool {
        let Location::Data { primary, spare } = &mut self.items[index].location else { return false };
        for offset in [primary.take(), spare.take()].into_iter().flatten() {
            let tail = self.bytes.get_mut(offset as usize..).unwrap_or_default();
            wipe(tail.get_mut(..geometry.shard_bytes()).unwrap_or_default());
        }
        true
    }
}

impl fmt::Debug for ShardBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.items.iter().map(|item| (item.sector, item.version))).finish()
    }
}
