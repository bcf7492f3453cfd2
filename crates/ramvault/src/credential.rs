//! The secret that identifies a volume and admits its signer, and its file format.
//!
//! The format is [`MAGIC`], a little-endian `u32` format version, the postcard encoding of
//! [`Contents`], the data key, the signing key, and the SHA-256 of all that, which detects
//! truncation and accidental damage. In version 2, the `import_source` of every genesis follows the version.

use std::fmt;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use ramvault_channel::CredentialKey;
use ramvault_codec::{DataKey, SecretBytes, compute_digest};
use ramvault_protocol::ArrayId;
use ramvault_protocol::volume::{LayoutError, VolumeLayout, compute_home_sector_count};
use serde::{Deserialize, Serialize};

use crate::memory::protect_process_memory;
use crate::{Genesis, SECTOR_BYTES, UnsupportedVolume, VolumeId, check_cache_geometry};

const MAGIC: &[u8; 20] = b"ramvault credential\n";
const FORMAT_VERSION: u32 = 1;
/// Only the target of a migration has it, so that release 0.3.0 reads every other credential.
const TARGET_FORMAT_VERSION: u32 = 2;
const DIGEST_BYTES: usize = 32;
const KEY_BYTES: usize = 32;

/// The most home arrays, with 16 slots each, need under 3 MiB.
const MAX_FILE_BYTES: u64 = 4 << 20;

/// A volume's data key, its signer's signing key, and the genesis of each array.
///
/// Whoever holds it can read, write and fence. It pins the array ids, so a host cannot substitute
/// blank arrays. The keys are wiped on drop, and `Debug` omits them.
///
/// Loading or creating one disables core dumps of the whole process, and locks its memory if `RLIMIT_MEMLOCK` is
/// unlimited or the process has `CAP_IPC_LOCK`.
#[derive(Clone)]
pub struct Credential {
    pub(crate) data_key: DataKey,
    pub(crate) credential_key: CredentialKey,
    pub(crate) capacity: u64,
    pub(crate) homes: Vec<Genesis>,
    pub(crate) cache: Genesis,
}

/// The public part. The two keys follow it as raw bytes, so that no serializer copies them.
#[derive(Serialize, Deserialize)]
struct Contents {
    capacity: u64,
    homes: Vec<Genesis>,
    /// `None` only in a file of an earlier release.
    cache: Option<Genesis>,
}

/// Why a credential could not be loaded or saved.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum CredentialError {
    #[error("cannot access the credential {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("the credential {} has mode {mode:04o}, expected access by its owner only (chmod 600)", path.display())]
    Permissions { path: PathBuf, mode: u32 },
    #[error("not a ramvault credential")]
    NotACredential,
    #[error(
        "the credential has format version {actual}, and this build reads versions {FORMAT_VERSION} and {TARGET_FORMAT_VERSION}"
    )]
    UnsupportedVersion { actual: u32 },
    #[error("the credential is damaged: {cause}")]
    Damaged { cause: String },
    #[error(transparent)]
    Unsupported(#[from] UnsupportedVolume),
}

impl CredentialError {
    fn from_damage(cause: impl fmt::Display) -> Self {
        Self::Damaged { cause: cause.to_string() }
    }
}

impl Credential {
    /// Reads a file that [`save`](Self::save) wrote. Refuses one that its group or others can access.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, CredentialError> {
        let path = path.as_ref();
        let convert_error = |cause| CredentialError::Io { path: path.to_owned(), cause };
        let mut file = File::open(path).map_err(convert_error)?;
        let metadata = file.metadata().map_err(convert_error)?;
        if !metadata.is_file() || metadata.len() > MAX_FILE_BYTES {
            return Err(CredentialError::NotACredential);
        }
        let mode = metadata.permissions().mode() & 0o7777;
        if mode & 0o077 != 0 {
            return Err(CredentialError::Permissions { path: path.to_owned(), mode });
        }
        protect_process_memory();
        let mut bytes = SecretBytes::zeroed(metadata.len() as usize);
        file.read_exact(&mut bytes).map_err(convert_error)?;
        Self::from_bytes(&bytes)
    }

    /// Durably writes a new file with mode 0600. Refuses to overwrite, because a volume is lost
    /// with its credential.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), CredentialError> {
        let path = path.as_ref();
        let directory =
            path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let write_file = || {
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            file.write_all(&self.to_bytes())?;
            file.as_file().sync_all()?;
            file.persist_noclobber(path)?;
            File::open(directory)?.sync_all()
        };
        write_file().map_err(|cause| CredentialError::Io { path: path.to_owned(), cause })
    }

    /// Returns the file's contents, for delivery over an attested channel.
    pub fn to_bytes(&self) -> SecretBytes {
        let contents =
            Contents { capacity: self.capacity, homes: self.homes.clone(), cache: Some(self.cache.clone()) };
        let mut bytes = SecretBytes::from_slice(MAGIC);
        let import_source = self.homes[0].import_source;
        bytes.extend_from_slice(
            &import_source.map_or(FORMAT_VERSION, |_| TARGET_FORMAT_VERSION).to_le_bytes(),
        );
        import_source.iter().for_each(|source| bytes.extend_from_slice(&source.0.0));
        bytes.extend_from_slice(&postcard::to_vec(&contents).expect("a vector accepts any credential"));
        bytes.extend_from_slice(self.data_key.expose_bytes());
        bytes.extend_from_slice(self.credential_key.expose_bytes());
        let digest = compute_digest(&bytes);
        bytes.extend_from_slice(&digest);
        bytes
    }

    /// Parses the output of [`to_bytes`](Self::to_bytes).
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, CredentialError> {
        protect_process_memory();
        let create_truncation_error = || CredentialError::from_damage("it is truncated");
        let rest = bytes.strip_prefix(MAGIC).ok_or(CredentialError::NotACredential)?;
        let (version, rest) = rest.split_first_chunk().ok_or_else(create_truncation_error)?;
        let actual = u32::from_le_bytes(*version);
        if ![FORMAT_VERSION, TARGET_FORMAT_VERSION].contains(&actual) {
            return Err(CredentialError::UnsupportedVersion { actual });
        }
        let (rest, digest) = rest.split_last_chunk::<DIGEST_BYTES>().ok_or_else(create_truncation_error)?;
        if compute_digest(&bytes[..bytes.len() - DIGEST_BYTES]) != *digest {
            return Err(CredentialError::from_damage("its checksum does not match"));
        }
        let (rest, credential_key) =
            rest.split_last_chunk::<KEY_BYTES>().ok_or_else(create_truncation_error)?;
        let (rest, data_key) = rest.split_last_chunk::<KEY_BYTES>().ok_or_else(create_truncation_error)?;
        let (import_source, rest) = match rest.split_first_chunk().filter(|_| actual == TARGET_FORMAT_VERSION)
        {
            Some((source, rest)) => (Some(VolumeId(ArrayId(*source))), rest),
            None => (None, rest),
        };
        let Contents { capacity, mut homes, mut cache } =
            postcard::from_bytes_exact(rest).map_err(CredentialError::from_damage)?;
        homes.iter_mut().chain(&mut cache).for_each(|genesis| genesis.import_source = import_source);
        let cache = cache.ok_or(UnsupportedVolume::NoCacheArray)?;
        check_cache_geometry(Some(cache.geometry))?;
        let (data_key, credential_key) =
            (DataKey::from_bytes(*data_key), CredentialKey::from_bytes(*credential_key));
        let credential = Self { data_key, credential_key, capacity, homes, cache };
        credential.validate()?;
        Ok(credential)
    }

    fn validate(&self) -> Result<(), CredentialError> {
        let home_sector_count = compute_home_sector_count(self.capacity, self.homes.len())
            .map_err(CredentialError::from_damage)?;
        self.iter_arrays().try_for_each(Genesis::validate).map_err(CredentialError::from_damage)?;
        if self.homes.iter().any(|home| home.sector_count != home_sector_count)
            || self.iter_arrays().any(|genesis| genesis.geometry.body_bytes() != SECTOR_BYTES)
        {
            return Err(CredentialError::from_damage("its arrays do not match its capacity and sector size"));
        }
        Ok(())
    }

    /// Returns the number of sectors.
    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    /// Returns the public name of the volume, which a [`Lifecycle`](crate::Lifecycle) refers to.
    pub fn compute_volume_id(&self) -> VolumeId {
        VolumeId(self.homes[0].compute_id())
    }

    /// Returns the genesis of each home array. A genesis is public.
    pub fn homes(&self) -> &[Genesis] {
        &self.homes
    }

    /// Returns the genesis of the cache array, which every supported volume has.
    pub fn cache(&self) -> Option<&Genesis> {
        Some(&self.cache)
    }

    /// Returns the arrays in the order of their indexes in [`VolumeLayout`].
    pub(crate) fn iter_arrays(&self) -> impl Iterator<Item = &Genesis> {
        self.homes.iter().chain([&self.cache])
    }

    /// Returns the mapping from sectors to home arrays. It is public.
    pub fn create_layout(&self) -> VolumeLayout {
        let create_layout = || -> Result<_, LayoutError> {
            let array_id = self.homes[0].compute_id();
            let placement_key = *array_id.0.first_chunk().expect("an array id has 32 bytes");
            let line_count = self.cache.sector_count;
            VolumeLayout::new(self.capacity, self.homes.len(), line_count, SECTOR_BYTES, placement_key)
        };
        let layout = create_layout().expect("creation and parsing validate the shape");
        layout.with_imports(self.cache.import_source.is_some())
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Credential"))
            .field("capacity", &self.capacity)
            .field("home_count", &self.homes.len())
            .finish_non_exhaustive()
    }
}
