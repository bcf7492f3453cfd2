//! Encryption, erasure coding and shard authentication for one sector. No I/O and no randomness.
//!
//! A sector is encrypted into a [`VerifiedStripe`] by [`SectorCipher`], split into shards by
//! [`ErasureCode`], and each stored shard is authenticated by [`ShardTagger`].

#![forbid(unsafe_code)]

mod cipher;
mod derivation;
mod erasure;
mod geometry;
mod header;
mod label;
mod secret;
mod stripe;
mod tag;

pub use cipher::{DataKey, DecryptError, SectorCipher};
pub use derivation::{KeyPurpose, derive_key};
pub use erasure::{DecodeError, ErasureCode, VerifiedRun};
pub use geometry::{Geometry, GeometryError};
pub use header::{EncryptedHeader, HeaderCipher};
pub use secret::{SecretBytes, rely_on_zeroing_allocator, wipe};
pub use stripe::{StripeId, VerifiedStripe};
pub use tag::{ShardTag, ShardTagger, compute_digest};
