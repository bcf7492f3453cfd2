//! A label is a second, small stripe that holds only a sector's header.
//!
//! It occupies the first bytes of each data shard. The erasure code treats every byte offset
//! separately, so the first bytes of all shards are the label's shards, and decode without the rest.

use crate::{Geometry, SecretBytes, VerifiedStripe};

/// Spreads `contents`, a stripe without label and checksum, around the shards of `label`.
pub(crate) fn insert_label(geometry: Geometry, contents: &mut SecretBytes, label: &VerifiedStripe) {
    let label_shard_bytes = geometry.label_shard_bytes();
    let (payload_bytes, end) = (geometry.shard_bytes() - label_shard_bytes, contents.len());
    contents.append_zeroed(label.as_bytes().len());
    for (index, label_shard) in label.as_bytes().chunks(label_shard_bytes).enumerate().rev() {
        let (source, target) = (index * payload_bytes, index * geometry.shard_bytes());
        contents.copy_within(source..end.min(source + payload_bytes), target + label_shard_bytes);
        contents[target..][..label_shard_bytes].copy_from_slice(label_shard);
    }
}

/// The inverse of `insert_label`. Returns `None` unless `stripe` has the geometry's length.
pub(crate) fn remove_label(geometry: Geometry, stripe: &mut SecretBytes) -> Option<()> {
    (stripe.len() == geometry.stripe_bytes()).then_some(())?;
    let label_shard_bytes = geometry.label_shard_bytes();
    let payload_bytes = geometry.shard_bytes() - label_shard_bytes;
    for index in 0..geometry.data_count() {
        let source = index * geometry.shard_bytes() + label_shard_bytes;
        stripe.copy_within(source..source + payload_bytes, index * payload_bytes);
    }
    stripe.truncate(geometry.data_count() * payload_bytes);
    Some(())
}
