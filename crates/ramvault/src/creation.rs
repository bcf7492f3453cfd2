//! Creates a volume from blank enclaves. It does no I/O.

use std::collections::HashSet;

use ramvault_channel::{CredentialKey, EvidenceVerifier, Refusal, generate_random_bytes};
use ramvault_codec::DataKey;
use ramvault_protocol::volume::{LayoutError, compute_default_line_count, compute_home_sector_count};
use ramvault_protocol::{GenesisError, NodeKey};

use crate::memory::protect_process_memory;
use crate::{ArrayName, Credential, Evidence, Genesis, Geometry, Release, SECTOR_BYTES, VolumeId};

/// The default of [`VolumeSpec::cache_line_count`].
pub const DEFAULT_CACHE_LINE_COUNT: u32 = 65_536;

/// What a volume is created from. None of it is secret.
#[derive(Clone, Debug)]
pub struct VolumeSpec {
    /// The number of sectors.
    pub capacity: u64,
    /// The public key of the attestation platform. It must come from a trusted source, not the host.
    pub platform_key: [u8; 32],
    /// The public key that signs enclave builds. It must come from a trusted source, not the host.
    pub release_key: [u8; 32],
    /// The oldest enclave release that may hold shards.
    pub min_release: Release,
    /// The arrays that hold the sectors.
    pub homes: Vec<ArraySpec>,
    /// The array that commits recent writes. Its geometry must have no spares, like [`Geometry::CACHE`].
    pub cache: ArraySpec,
    /// The most lines in the cache array. See [`get_cache_line_count`].
    pub cache_line_count: u32,
}

/// The blank enclaves of one array.
#[derive(Clone, Debug)]
pub struct ArraySpec {
    /// The numbers of data and parity slots. Its body size must be [`SECTOR_BYTES`].
    pub geometry: Geometry,
    /// The boot key and evidence of each slot's first member.
    pub founders: Vec<(NodeKey, Evidence)>,
}

/// Why [`create_volume`] refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum CreateError {
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error("the geometry of {array} holds {actual} bytes per sector, expected {SECTOR_BYTES}")]
    SectorSize { array: ArrayName, actual: usize },
    #[error("the geometry of the cache array has spares, expected one of Geometry::for_cache")]
    CacheGeometry,
    #[error("the enclave for slot {slot} of {array} is refused: {refusal}")]
    Evidence { array: ArrayName, slot: usize, refusal: Refusal },
    #[error("the enclave for slot {slot} of {array} is already listed for another slot")]
    DuplicateEnclave { array: ArrayName, slot: usize },
    #[error("{array}: {cause}")]
    Genesis { array: ArrayName, cause: GenesisError },
}

/// A volume of an earlier release that this one cannot serve. That release can still migrate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum UnsupportedVolume {
    #[error(
        "the volume has no cache array, which this release requires; with release 0.3.0, run `ramvault upgrade`, then `ramvault migrate` to a new volume that has one"
    )]
    NoCacheArray,
    #[error(
        "the volume's cache array has spares and no labels, which this release does not support; with release 0.3.0, run `ramvault upgrade`, then `ramvault migrate` to a new volume"
    )]
    CacheArrayWithoutLabels,
}

/// Checks that this release serves a volume whose cache array, if any, has `geometry`. No file's format version shows that.
pub fn check_cache_geometry(geometry: Option<Geometry>) -> Result<(), UnsupportedVolume> {
    let label_geometry = geometry.ok_or(UnsupportedVolume::NoCacheArray)?.get_label_geometry();
    label_geometry.map(drop).ok_or(UnsupportedVolume::CacheArrayWithoutLabels)
}

/// Verifies every enclave's evidence and generates the volume's keys.
///
/// The host must then hand each array's [`Genesis`], from [`Credential::homes`] and
/// [`Credential::cache`], to that array's enclaves. The credential itself goes only to signers.
pub fn create_volume(spec: &VolumeSpec) -> Result<Credential, CreateError> {
    create_credential(spec, None)
}

/// Like [`create_volume`], but the volume refuses every signer until a migration from `source` has activated it.
/// Its hosts, enclaves and signers need release 0.4.0 or later.
pub fn create_migration_target(spec: &VolumeSpec, source: VolumeId) -> Result<Credential, CreateError> {
    create_credential(spec, Some(source))
}

fn create_credential(spec: &VolumeSpec, import_source: Option<VolumeId>) -> Result<Credential, CreateError> {
    let home_sector_count = compute_home_sector_count(spec.capacity, spec.homes.len())?;
    check_cache_geometry(Some(spec.cache.geometry)).map_err(|_| CreateError::CacheGeometry)?;
    let line_count = get_cache_line_count(spec.capacity, spec.cache_line_count);
    protect_process_memory();
    let credential_key = CredentialKey::generate();
    let mut verifier = EvidenceVerifier::simulated(spec.platform_key, spec.release_key, spec.min_release);
    let mut boot_keys = HashSet::new();

    let mut create_genesis = |array, ArraySpec { geometry, founders }: &ArraySpec, sector_count| {
        if geometry.body_bytes() != SECTOR_BYTES {
            return Err(CreateError::SectorSize { array, actual: geometry.body_bytes() });
        }
        let identities = founders.iter().enumerate().map(|(slot, (boot_key, evidence))| {
            if !boot_keys.insert(*boot_key) {
                return Err(CreateError::DuplicateEnclave { array, slot });
            }
            let result = verifier.verify_evidence(*boot_key, evidence);
            result.map_err(|refusal| CreateError::Evidence { array, slot, refusal })
        });
        let genesis = Genesis {
            geometry: *geometry,
            sector_count,
            platform_key: spec.platform_key,
            release_key: spec.release_key,
            credential_key: credential_key.get_public_key(),
            min_release: spec.min_release,
            founders: identities.collect::<Result<_, _>>()?,
            import_source,
        };
        genesis.validate().map_err(|cause| CreateError::Genesis { array, cause })?;
        Ok(genesis)
    };

    let homes = (spec.homes.iter().enumerate())
        .map(|(index, home)| create_genesis(ArrayName::Home(index), home, home_sector_count))
        .collect::<Result<_, _>>()?;
    let cache = create_genesis(ArrayName::Cache, &spec.cache, line_count)?;
    let data_key = DataKey::from_bytes(generate_random_bytes());
    Ok(Credential { data_key, credential_key, capacity: spec.capacity, homes, cache })
}

/// Returns the number of sectors in each home array, for a memory check before creation.
pub fn get_home_sector_count(capacity: u64, home_count: usize) -> u64 {
    capacity.div_ceil(home_count.max(1) as u64)
}

/// Returns the number of lines in the cache array: `cache_line_count`, or fewer for a small volume.
pub fn get_cache_line_count(capacity: u64, cache_line_count: u32) -> u32 {
    cache_line_count.min(compute_default_line_count(capacity))
}
