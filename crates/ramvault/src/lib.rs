//! Durable, rollback-proof 4 KiB sectors, stored in the RAM of other enclaves.
//!
//! A [`Volume`] has one writer, the signer. [`Volume::attach`] makes this process that writer and
//! fences the previous one. The futures work on any executor, because the volume does its I/O on
//! threads of its own. `docs/integration.md` is the guide.
//!
//! ```
//! use ramvault::{Error, Volume};
//!
//! # let cluster = ramvault::testing::TestVolume::start(100);
//! # let (credential, addresses) = (&cluster.credential, &cluster.addresses);
//! # ramvault::block_on(async {
//! let volume = Volume::attach(credential, addresses).await?;
//!
//! // Increments a spend counter. Release the signature only after this returns `Ok`.
//! let increment = |sector: &ramvault::Sector| {
//!     let counter = sector.data().map_or(0, |data| u64::from_le_bytes(*data.first_chunk().unwrap()));
//!     Some((counter + 1).to_le_bytes())
//! };
//! volume.update(7, increment).await?;
//! assert_eq!(volume.read(7).await?.data().unwrap()[0], 1);
//!
//! // A successor fences this signer.
//! let successor = Volume::attach(credential, addresses).await?;
//! assert!(volume.update(7, increment).await.unwrap_err().is_fenced());
//! assert_eq!(successor.read(7).await?.data().unwrap()[0], 1);
//! # Ok::<(), Error>(()) }).unwrap();
//! ```

#![warn(missing_docs)]
#![deny(unsafe_code)]

mod addresses;
mod affinity;
mod body_pool;
mod creation;
mod credential;
mod driver;
mod error;
mod fork;
mod heap;
mod lost_sectors;
mod manifest_key;
mod memory;
mod memory_keeper;
mod metrics;
mod migration;
mod online_migration;
mod operation;
mod options;
mod overload;
mod restore;
mod retired_volume;
mod salvage;
mod sector;
mod snapshot;
#[cfg(feature = "testing")]
pub mod testing;
mod tuning;
mod unverified;
mod update;
mod volume;

pub use pollster::block_on;
pub use ramvault_channel::{Evidence, Refusal};
pub use ramvault_codec::Geometry;
pub use ramvault_protocol::migration::{MigrationReport, Side as MigrationSide, Step as MigrationStep};
pub use ramvault_protocol::volume::{
    ArrayName, BackupPolicy, BackupState, CopyOutcome, Corruption, InvalidArgument, LostSector,
    MAX_BATCH_SECTORS, MAX_OFFERED_COPIES, MAX_SNAPSHOTS, OfferMode, Overload, ProbeReport, RecipientId,
    UnavailableCause, UnknownCause, VolumeVersion as Version, WriteRouting,
};
pub use ramvault_protocol::{
    Genesis, Lifecycle, MemberStates, NodeKey, Release, SlotSet, Unavailability, VolumeId,
};
pub use ramvault_transport::Address;

pub use addresses::Addresses;
pub use affinity::set_thread_cpus;
pub use creation::{
    ArraySpec, CreateError, DEFAULT_CACHE_LINE_COUNT, UnsupportedVolume, VolumeSpec, check_cache_geometry,
    create_migration_target, create_volume, get_cache_line_count, get_home_sector_count,
};
pub use credential::{Credential, CredentialError};
pub use error::{ConnectionFailures, Error};
pub use manifest_key::{ManifestSigningKey, ManifestVerifyingKey};
pub use memory::require_memory_protection;
pub use metrics::MetricsSnapshot;
pub use migration::{
    MigrationError, MigrationSpec, force_replace_migration_target, migrate_unused_volume, migrate_volume,
    replace_migration_target,
};
pub use online_migration::{OnlineMigrationReport, OnlineMigrationSpec};
pub use operation::Operation;
pub use options::Options;
pub use restore::{
    BackupItems, RestoreSpec, migrate_with_backup, replace_target_with_backup, restore_volume,
};
pub use retired_volume::RetiredVolume;
pub use salvage::SalvageVolume;
pub use sector::{BatchWrite, Sector, SectorState};
pub use snapshot::{Scan, ScanItem, ScanValue, Snapshot};
pub use tuning::Tuning;
pub use update::{SectorUpdate, Updated};
pub use volume::Volume;

/// Makes the guide's examples documentation tests.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/integration.md")]
struct IntegrationGuide;

/// The size of a sector. A shorter payload is padded with zeros.
pub const SECTOR_BYTES: usize = 4096;
