//! The dimensions of an array's erasure code, and the quorum sizes that follow from them.

use serde::{Deserialize, Serialize};

use crate::stripe::OVERHEAD_BYTES;

/// Bytes past a multiple of this length take a scalar path that is about 50 times slower.
const SHARD_ALIGNMENT: usize = 32;

/// The shard counts and shard length of an array. Every value of this type is valid.
///
/// A commit leaves out `loss_tolerance` slots and must then survive as many losses. With `parity_count` up to
/// half of `data_count`, a second shard per slot, the spare, covers the slots that it leaves out. With more
/// parity there are no spares, and half of the parity covers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "UncheckedGeometry")]
pub struct Geometry {
    data_count: usize,
    parity_count: usize,
    shard_bytes: usize,
}

#[derive(Deserialize)]
struct UncheckedGeometry {
    data_count: usize,
    parity_count: usize,
    shard_bytes: usize,
}

impl TryFrom<UncheckedGeometry> for Geometry {
    type Error = GeometryError;

    fn try_from(unchecked: UncheckedGeometry) -> Result<Self, GeometryError> {
        Self::new(unchecked.data_count, unchecked.parity_count, unchecked.shard_bytes)
    }
}

/// Why [`Geometry::new`] rejected its arguments.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GeometryError {
    #[error("data_count {data_count} + parity_count {parity_count} exceeds {} slots", Geometry::MAX_SLOTS)]
    TooManySlots { data_count: usize, parity_count: usize },
    #[error(
        "parity_count {parity_count} must be at least 1, and even if above half of data_count {data_count}"
    )]
    InvalidParityCount { data_count: usize, parity_count: usize },
    #[error(
        "shard_bytes {shard_bytes} must be a multiple of {SHARD_ALIGNMENT} and at most {}",
        Geometry::MAX_SHARD_BYTES
    )]
    InvalidShardLength { shard_bytes: usize },
    #[error("a stripe of {stripe_bytes} bytes must be longer than its {overhead_bytes} bytes of overhead")]
    StripeTooShort { stripe_bytes: usize, overhead_bytes: usize },
}

impl Geometry {
    /// 10 data and 3 parity shards, for a 4096-byte body.
    pub const STANDARD: Self = Self { data_count: 10, parity_count: 3, shard_bytes: 416 };
    /// The same slots, loss tolerance and body without spares: 46% more memory, and 27% fewer bytes than
    /// [`Self::STANDARD`] with all of its spares (`journal/commit-bytes.md`).
    pub const CACHE: Self = Self { data_count: 7, parity_count: 6, shard_bytes: 608 };
    pub const MAX_SLOTS: usize = 16;
    pub const MAX_SHARD_BYTES: usize = 4096;

    pub fn new(data_count: usize, parity_count: usize, shard_bytes: usize) -> Result<Self, GeometryError> {
        if data_count.saturating_add(parity_count) > Self::MAX_SLOTS {
            return Err(GeometryError::TooManySlots { data_count, parity_count });
        }
        let geometry = Self { data_count, parity_count, shard_bytes };
        if parity_count == 0 || !(geometry.has_spares() || parity_count.is_multiple_of(2)) {
            return Err(GeometryError::InvalidParityCount { data_count, parity_count });
        }
        if !shard_bytes.is_multiple_of(SHARD_ALIGNMENT) || shard_bytes > Self::MAX_SHARD_BYTES {
            return Err(GeometryError::InvalidShardLength { shard_bytes });
        }
        let (stripe_bytes, overhead_bytes) = (geometry.stripe_bytes(), geometry.min_overhead_bytes());
        if stripe_bytes <= overhead_bytes {
            return Err(GeometryError::StripeTooShort { stripe_bytes, overhead_bytes });
        }
        Ok(geometry)
    }

    /// Returns the smallest geometry without spares that has the body and the read quorum of
    /// [`Self::STANDARD`], and survives `loss_tolerance` losses. For 3, that is [`Self::CACHE`].
    pub fn for_cache(loss_tolerance: usize) -> Result<Self, GeometryError> {
        let data_count = Self::STANDARD.read_quorum().saturating_sub(loss_tolerance).max(1);
        let stripe_bytes = Self::STANDARD.body_bytes() + 2 * OVERHEAD_BYTES + data_count;
        let shard_bytes = stripe_bytes.div_ceil(data_count).next_multiple_of(SHARD_ALIGNMENT);
        Self::new(data_count, loss_tolerance.saturating_mul(2), shard_bytes)
    }

    /// The number of distinct shards that decode a stripe.
    pub const fn data_count(&self) -> usize {
        self.data_count
    }

    pub const fn has_spares(&self) -> bool {
        self.parity_count <= self.data_count / 2
    }

    /// The most shards of one stripe that a slot holds.
    pub const fn shards_per_slot(&self) -> usize {
        if self.has_spares() { 2 } else { 1 }
    }

    /// The number of members that may fail at once.
    pub const fn loss_tolerance(&self) -> usize {
        if self.has_spares() { self.parity_count } else { self.parity_count / 2 }
    }

    pub const fn slot_count(&self) -> usize {
        self.data_count + self.parity_count
    }

    pub const fn shard_bytes(&self) -> usize {
        self.shard_bytes
    }

    pub const fn stripe_bytes(&self) -> usize {
        self.data_count * self.shard_bytes
    }

    /// A stripe without spares also has room for its label, rounded up to whole columns.
    const fn min_overhead_bytes(&self) -> usize {
        if self.has_spares() { OVERHEAD_BYTES } else { 2 * OVERHEAD_BYTES + self.data_count }
    }

    /// The length of the caller's data in a stripe. Without spares it is a power of two, so that both kinds of
    /// geometry can hold the same sectors.
    pub const fn body_bytes(&self) -> usize {
        let free_bytes = self.stripe_bytes().saturating_sub(self.min_overhead_bytes());
        if self.has_spares() || free_bytes == 0 { free_bytes } else { 1 << free_bytes.ilog2() }
    }

    /// The bytes of a stripe that are neither body, label nor overhead.
    pub const fn padding_bytes(&self) -> usize {
        self.stripe_bytes() - OVERHEAD_BYTES - self.body_bytes() - self.data_count * self.label_shard_bytes()
    }

    /// Whether this is the result of [`Self::get_label_geometry`].
    pub const fn is_label(&self) -> bool {
        self.body_bytes() == 0
    }

    pub(crate) const fn label_shard_bytes(&self) -> usize {
        if self.has_spares() || self.is_label() { 0 } else { OVERHEAD_BYTES.div_ceil(self.data_count) }
    }

    /// The geometry of the stripe without a body that the first bytes of each shard form, if there is one.
    pub fn get_label_geometry(&self) -> Option<Self> {
        (self.label_shard_bytes() > 0).then_some(Self { shard_bytes: self.label_shard_bytes(), ..*self })
    }

    /// The number of voters that prove freshness. One shard from each decodes a stripe.
    pub const fn read_quorum(&self) -> usize {
        self.slot_count() - self.loss_tolerance()
    }

    /// The number of slots that decode a stripe from all of their shards.
    pub const fn decode_quorum(&self) -> usize {
        self.data_count.div_ceil(self.shards_per_slot())
    }

    /// The smallest number of slots that shares a decode quorum with every read quorum.
    pub const fn write_quorum(&self) -> usize {
        self.decode_quorum() + self.loss_tolerance()
    }

    /// The fewest voters that can seal. Any two majorities intersect, and every write quorum is one.
    pub const fn majority_quorum(&self) -> usize {
        self.slot_count() / 2 + 1
    }

    /// The smallest number of slots that intersects every majority, and so takes part in every seal.
    pub const fn blocking_quorum(&self) -> usize {
        self.slot_count() - self.majority_quorum() + 1
    }
}
