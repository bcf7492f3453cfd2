//! The dimensions of an array's erasure code, and the quorum sizes that follow from them.

use serde::{Deserialize, Serialize};

use crate::stripe::OVERHEAD_BYTES;

/// Bytes past a multiple of this length take a scalar path that is about 50 times slower.
const SHARD_ALIGNMENT: usize = 32;

/// The shard counts and shard length of an array. Every value of this type is valid.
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
    #[error("parity_count {parity_count} must be between 1 and half of data_count {data_count}")]
    InvalidParityCount { data_count: usize, parity_count: usize },
    #[error(
        "shard_bytes {shard_bytes} must be a multiple of {SHARD_ALIGNMENT} and at most {}",
        Geometry::MAX_SHARD_BYTES
    )]
    InvalidShardLength { shard_bytes: usize },
    #[error("a stripe of {stripe_bytes} bytes must be longer than its {OVERHEAD_BYTES} bytes of overhead")]
    StripeTooShort { stripe_bytes: usize },
}

impl Geometry {
    /// 10 data and 3 parity shards, for a 4096-byte body.
    pub const STANDARD: Self = Self { data_count: 10, parity_count: 3, shard_bytes: 416 };
    pub const MAX_SLOTS: usize = 16;
    pub const MAX_SHARD_BYTES: usize = 4096;

    pub fn new(data_count: usize, parity_count: usize, shard_bytes: usize) -> Result<Self, GeometryError> {
        if data_count.saturating_add(parity_count) > Self::MAX_SLOTS {
            return Err(GeometryError::TooManySlots { data_count, parity_count });
        }
        if parity_count == 0 || parity_count > data_count / 2 {
            return Err(GeometryError::InvalidParityCount { data_count, parity_count });
        }
        if !shard_bytes.is_multiple_of(SHARD_ALIGNMENT) || shard_bytes > Self::MAX_SHARD_BYTES {
            return Err(GeometryError::InvalidShardLength { shard_bytes });
        }
        let stripe_bytes = data_count * shard_bytes;
        if stripe_bytes <= OVERHEAD_BYTES {
            return Err(GeometryError::StripeTooShort { stripe_bytes });
        }
        Ok(Self { data_count, parity_count, shard_bytes })
    }

    /// The number of distinct shards that decode a stripe.
    pub const fn data_count(&self) -> usize {
        self.data_count
    }

    /// The number of members that may fail at once.
    pub const fn parity_count(&self) -> usize {
        self.parity_count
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

    /// The length of the caller's data in a stripe.
    pub const fn body_bytes(&self) -> usize {
        self.stripe_bytes() - OVERHEAD_BYTES
    }

    /// The number of slots that decode a stripe from one shard each.
    pub const fn read_quorum(&self) -> usize {
        self.data_count
    }

    /// The number of slots that decode a stripe from two shards each.
    pub const fn decode_quorum(&self) -> usize {
        self.data_count.div_ceil(2)
    }

    /// The smallest number of slots that shares a decode quorum with every read quorum.
    pub const fn write_quorum(&self) -> usize {
        self.decode_quorum() + self.parity_count
    }

    /// The smallest number of slots that intersects every read quorum.
    pub const fn confirm_quorum(&self) -> usize {
        self.parity_count + 1
    }
}
