//! Encodes an entry's item as one varint instead of 16 bytes, which is 2% of what a commit sends.

use std::sync::Arc;

use ramvault_codec::SecretBytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Entry;
use super::since_version_6::SinceVersion6;
use crate::{ShardBatch, Version};

struct PackedItems<'a>(&'a ShardBatch);

impl Serialize for PackedItems<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter_packed_items())
    }
}

pub fn serialize<S: Serializer>(entries: &[Arc<Entry>], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(entries.iter().map(|entry| {
        let Entry { version, shards } = &**entry;
        (version, PackedItems(shards), shards.get_shard_bytes(), SinceVersion6(shards.get_header_bytes()))
    }))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Arc<Entry>>, D::Error> {
    let unpack_entry =
        |(version, items, bytes, SinceVersion6(headers)): (Version, Vec<u64>, SecretBytes, _)| {
            let shards = ShardBatch::from_packed_items(version, &items, bytes, headers).ok_or_else(|| {
                D::Error::custom("an entry has an invalid item, or shards of unequal length")
            })?;
            Ok(Arc::new(Entry { version, shards }))
        };
    Vec::deserialize(deserializer)?.into_iter().map(unpack_entry).collect()
}
