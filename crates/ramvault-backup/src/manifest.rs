//! The signed description of one backup.
//!
//! The file is [`MAGIC`], the format and the length of the body (each a little-endian `u32`), the volume's id, the body,
//! and the Ed25519 signature of all that. The body is the postcard encoding of [`Manifest`], followed since format 2 by
//! that of its `coverage` and `replaced_recipients`, and in a salvage by `true`. Only `decode_source` parses an unverified body.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, SystemTime};

use ramvault::{ManifestSigningKey, ManifestVerifyingKey, Version, VolumeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Defect, Fallback, SectorCounts};

const MAGIC: &[u8; 16] = b"ramvault backup\n";
const FORMAT: u32 = 2;
/// It has no [`Coverage`].
const FIRST_FORMAT: u32 = 1;
const PREFIX_BYTES: usize = MAGIC.len() + 4 + 4 + 32;
const SIGNATURE_BYTES: usize = 64;
/// Enough for the parts and the lost sectors of 400 million sectors.
pub(crate) const MAX_MANIFEST_BYTES: u64 = 192 << 20;

/// How far the clock of a signer may be ahead of the clock that reads its backup.
const MAX_CLOCK_SKEW_MS: u64 = 10_000;

/// A SHA-256 hash.
pub type Digest = [u8; 32];

/// Identifies a backup among those of its volume, and names its directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupName {
    /// Counts from 1. A full backup that was written beside the increments shares the number of the one before it.
    pub sequence: u64,
    /// Whether it has every sector, and not only those that changed since its parent.
    pub is_full: bool,
}

impl BackupName {
    /// Leaves room to count on from any name that the host makes up.
    const MAX_SEQUENCE: u64 = u64::MAX / 2;

    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (digits, kind) = text.split_once('-')?;
        let name = Self { sequence: digits.parse().ok()?, is_full: kind == "full" };
        (name.sequence <= Self::MAX_SEQUENCE && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for BackupName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:010}-{}", self.sequence, if self.is_full { "full" } else { "incremental" })
    }
}

/// What the signer asserts about one backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// The volume's number of sectors.
    pub capacity: u64,
    /// See [`BackupName`].
    pub sequence: u64,
    /// An increment has the sectors that were written at this version or later. `None` in a full backup.
    pub since: Option<Version>,
    /// The snapshot's version: the backup has every write below it, and no other.
    pub version: Version,
    /// The hash of the manifest that an increment continues, or of the increment that a full backup follows.
    pub parent: Option<Digest>,
    /// The time of the snapshot by the signer's clock, which the host can set. A salvage has the time of the newest
    /// complete backup before it, or 0.
    pub unix_time_ms: u64,
    /// The public keys to which the parts are encrypted.
    pub recipients: Vec<String>,
    /// The states of its sectors.
    pub counts: SectorCounts,
    /// The sectors that it has as lost.
    pub lost_sectors: RoaringBitmap,
    /// The highest known version of those.
    pub newest_lost_version: Version,
    /// The sectors that it has as missing or erased. The next increment reads them again.
    pub unread_sectors: RoaringBitmap,
    /// The encrypted files, by index.
    pub parts: Vec<PartSummary>,
    /// `None` in format 1.
    #[serde(skip)]
    pub coverage: Option<Coverage>,
    /// The hashes of the keys that earlier backups had as recipients, and this one has not. Empty in format 1.
    #[serde(skip)]
    pub replaced_recipients: BTreeSet<Digest>,
    /// Whether it may lack writes below `version` that were only in the cache array. False in format 1.
    #[serde(skip)]
    pub is_salvage: bool,
}

/// What a backup asserts about the sectors of which it has no state, so that a search for them can skip it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coverage {
    /// Of a full backup: its lost and missing sectors. Of an increment: those of the newest full backup for
    /// which it has no state either.
    pub absent_sectors: RoaringBitmap,
    /// Of a full backup: where the search for `absent_sectors` continues. Of an increment: the newest full backup,
    /// with no sectors, so that its removal is detected.
    pub fallbacks: Vec<Fallback>,
}

/// The size and the hash of an encrypted file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct PartSummary {
    pub bytes: u64,
    pub digest: Digest,
}

impl Manifest {
    /// Returns the name under which it was published.
    pub fn get_name(&self) -> BackupName {
        BackupName { sequence: self.sequence, is_full: self.since.is_none() }
    }

    /// Returns the size of all parts.
    pub fn get_bytes(&self) -> u64 {
        self.parts.iter().fold(0, |sum, part| part.bytes.saturating_add(sum))
    }

    /// Returns the sectors for which a full backup may leave the state to an earlier one.
    pub(crate) fn list_unknown_sectors(&self) -> RoaringBitmap {
        match &self.coverage {
            Some(coverage) => coverage.absent_sectors.clone(),
            None => &self.lost_sectors | &self.unread_sectors,
        }
    }

    /// Returns the time since the snapshot, by this machine's clock. It is `Duration::MAX` if the snapshot's time is in
    /// the future: one of the clocks is wrong, so the backup may be of any age. So may one without a time.
    pub fn get_age(&self) -> Duration {
        match get_unix_time_ms() {
            _ if self.unix_time_ms == 0 => Duration::MAX,
            now_ms if self.unix_time_ms > now_ms + MAX_CLOCK_SKEW_MS => Duration::MAX,
            now_ms => Duration::from_millis(now_ms.saturating_sub(self.unix_time_ms)),
        }
    }

    /// Returns the signed file.
    pub fn encode(&self, key: &ManifestSigningKey) -> Vec<u8> {
        let (format, body) = match &self.coverage {
            Some(coverage) if self.is_salvage => {
                (FORMAT, postcard::to_vec(&(self, coverage, &self.replaced_recipients, true)))
            }
            Some(coverage) => (FORMAT, postcard::to_vec(&(self, coverage, &self.replaced_recipients))),
            None => (FIRST_FORMAT, postcard::to_vec(self)),
        };
        sign_body(format, &body.expect("a vector accepts any manifest"), key)
    }

    /// Verifies and parses the output of [`encode`](Self::encode).
    pub fn decode(bytes: &[u8], key: &ManifestVerifyingKey) -> Result<Self, Defect> {
        if !bytes.starts_with(&MAGIC[..MAGIC.len().min(bytes.len())]) {
            return Err(Defect::NotAManifest);
        }
        let Some((prefix, _)) = bytes.split_first_chunk::<PREFIX_BYTES>() else {
            let expected_bytes = (PREFIX_BYTES + SIGNATURE_BYTES) as u64;
            return Err(Defect::Truncated { expected_bytes, actual_bytes: bytes.len() as u64 });
        };
        let read_field = |index: usize| u32::from_le_bytes(prefix[MAGIC.len()..].as_chunks().0[index]);
        if !(FIRST_FORMAT..=FORMAT).contains(&read_field(0)) {
            return Err(Defect::UnsupportedFormat { expected: FORMAT, actual: read_field(0) });
        }
        check_size(u64::from(read_field(1)) + (PREFIX_BYTES + SIGNATURE_BYTES) as u64, bytes.len() as u64)?;
        let mut volume_id = key.volume_id;
        volume_id.0.0.copy_from_slice(&prefix[PREFIX_BYTES - 32..]);
        if volume_id != key.volume_id {
            return Err(Defect::Foreign {
                expected: key.volume_id.to_string(),
                actual: volume_id.to_string(),
            });
        }
        let (signed_bytes, signature) = bytes.split_last_chunk().expect("the size is checked");
        if !key.verify_manifest(signed_bytes, signature) {
            return Err(Defect::WrongSignature);
        }
        Self::parse_body(read_field(0), &signed_bytes[PREFIX_BYTES..])
    }

    /// Parses a manifest of the volume that `import_source` identifies, whose key a signer does not have. The result is
    /// unverified, so it may only cause a refusal.
    pub(crate) fn decode_source(bytes: &[u8], import_source: VolumeId) -> Option<Self> {
        let (prefix, rest) = bytes.split_first_chunk::<PREFIX_BYTES>()?;
        let mut volume_id = import_source;
        volume_id.0.0.copy_from_slice(&prefix[PREFIX_BYTES - 32..]);
        if ![volume_id, volume_id.derive_restore_id()].contains(&import_source) {
            return None;
        }
        let format = u32::from_le_bytes(prefix[MAGIC.len()..].as_chunks().0[0]);
        Self::parse_body(format, rest.split_last_chunk::<SIGNATURE_BYTES>()?.0).ok()
    }

    fn parse_body(format: u32, body: &[u8]) -> Result<Self, Defect> {
        let result = match format {
            FIRST_FORMAT => postcard::from_bytes_exact(body),
            _ => postcard::from_bytes_exact(body)
                .map(|(manifest, coverage, replaced_recipients)| {
                    (manifest, coverage, replaced_recipients, false)
                })
                .or_else(|_| postcard::from_bytes_exact(body))
                .map(|(manifest, coverage, replaced_recipients, is_salvage)| Self {
                    coverage: Some(coverage),
                    replaced_recipients,
                    is_salvage,
                    ..manifest
                }),
        };
        result.map_err(|error| Defect::Malformed(error.to_string()))
    }
}

/// Returns the manifest file around `body`. The fuzzer signs its inputs with it, so that they reach the parser.
pub fn sign_manifest_body(body: &[u8], key: &ManifestSigningKey) -> Vec<u8> {
    sign_body(FORMAT, body, key)
}

fn sign_body(format: u32, body: &[u8], key: &ManifestSigningKey) -> Vec<u8> {
    let (length, volume_id) = ((body.len() as u32).to_le_bytes(), key.get_verifying_key().volume_id);
    let mut bytes = [MAGIC, &format.to_le_bytes()[..], &length, &volume_id.0.0, body].concat();
    bytes.extend(key.sign_manifest(&bytes));
    bytes
}

pub(crate) fn check_size(expected_bytes: u64, actual_bytes: u64) -> Result<(), Defect> {
    match actual_bytes.cmp(&expected_bytes) {
        std::cmp::Ordering::Less => Err(Defect::Truncated { expected_bytes, actual_bytes }),
        std::cmp::Ordering::Equal => Ok(()),
        std::cmp::Ordering::Greater => Err(Defect::Extended { expected_bytes, actual_bytes }),
    }
}

pub(crate) fn get_unix_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as u64)
}
