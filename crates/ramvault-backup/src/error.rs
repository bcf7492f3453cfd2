//! Why a backup could not be written or restored.

use std::io;
use std::path::{Path, PathBuf};

use ramvault::{InvalidArgument, Lifecycle, Version, VolumeId};

/// Why a backup could not be written, read or restored.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum BackupError {
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error("invalid key: {0}")]
    InvalidKey(String),
    #[error("invalid backup options: {0}")]
    InvalidOptions(String),
    #[error("{} has no full backup of volume {volume_id}", directory.display())]
    NoFullBackup { directory: PathBuf, volume_id: VolumeId },
    /// The files do not prove to be what the signer wrote. `sequence` is the first backup that cannot be used.
    #[error("{} is {defect}", path.display())]
    Refused { path: PathBuf, sequence: Option<u64>, defect: Defect },
    #[error("no given identity decrypts {}, which is encrypted to {}", path.display(), recipients.join(", "))]
    WrongIdentity { path: PathBuf, recipients: Vec<String> },
    /// `cause` concerns a backup before the newest chain. An even earlier one may have outdated states of the sectors.
    #[error("{sector_count} lost or missing sectors need an earlier backup, but {cause}")]
    BrokenFallback { sector_count: u64, cause: Box<Self> },
    #[error(
        "this volume has backups in {directory}. Pass the same backup options as its other signers, or --no-backups. \
         To turn them off for good, attach once with that option and delete {}",
        registry_path.display()
    )]
    BackupsRequired { directory: String, registry_path: PathBuf },
    #[error(
        "a backup in {} has replaced the recipient {recipient}, whose identity may be destroyed. Restart this signer \
         with the current recipients. To return to that one, write a backup for it with `ramvault export`",
        directory.display()
    )]
    ReplacedRecipient { directory: PathBuf, recipient: String },
    #[error(
        "the backup directory {} is gone. Mount its disk, or create the directory to start a new chain",
        directory.display()
    )]
    VanishedDirectory { directory: PathBuf },
    #[error(
        "{} is a mount point in /etc/fstab, and is not mounted. Mount it, or create the directory {} to export below it",
        mount_point.display(),
        directory.display()
    )]
    UnmountedDisk { mount_point: PathBuf, directory: PathBuf },
    #[error("it is published, but lacks {missing_count} sectors whose home arrays did not answer")]
    Incomplete { missing_count: u64 },
    #[error("another process has published {} first", path.display())]
    Superseded { path: PathBuf },
    #[error("an online migration has changed the volume; export again")]
    Migrated,
    #[error("the newest backup is a salvage, which only another salvage may continue")]
    SalvagedChain,
    #[error("the backup was cancelled")]
    Cancelled,
    #[error("system error: {0}")]
    System(String),
    #[error(transparent)]
    Volume(#[from] ramvault::Error),
}

/// What is wrong with a backup's files.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Defect {
    #[error("missing: it was deleted or withheld")]
    Missing,
    #[error("truncated: it has {actual_bytes} bytes, expected {expected_bytes}")]
    Truncated { expected_bytes: u64, actual_bytes: u64 },
    #[error("altered: it has {actual_bytes} bytes, expected {expected_bytes}")]
    Extended { expected_bytes: u64, actual_bytes: u64 },
    #[error("altered: it does not start like a manifest")]
    NotAManifest,
    #[error(
        "altered, or from a later release: it has format {actual}, and this build reads up to format {expected}"
    )]
    UnsupportedFormat { expected: u32, actual: u32 },
    #[error("altered: its signature does not match the volume's credential")]
    WrongSignature,
    #[error("altered: its SHA-256 does not match the manifest")]
    WrongDigest,
    #[error("reordered: it has the contents of {actual_name}")]
    Reordered { actual_name: String },
    #[error("forked: it does not continue {other_name}")]
    Forked { other_name: String },
    #[error(
        "forked: another directory had a later backup of this name, with version {version}, which this copy lacks. \
         Restore from that directory, or pass --until {last_sequence} for the older state"
    )]
    Shadowed { version: Version, last_sequence: u64 },
    #[error("foreign: it belongs to volume {actual}, and the credential to volume {expected}")]
    Foreign { expected: String, actual: String },
    #[error("malformed, although the signer wrote it: {0}")]
    Malformed(String),
}

impl BackupError {
    /// Returns a function for `map_err`.
    pub(crate) fn from_io(path: &Path) -> impl Fn(io::Error) -> Self + '_ {
        |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub(crate) fn from_thread_failure(cause: io::Error) -> Self {
        Self::System(format!("cannot start a thread: {cause}"))
    }

    /// Returns whether the volume has retired for a successor, to which an online migration then hands over.
    pub(crate) fn is_cutover(&self) -> bool {
        matches!(
            self,
            Self::Volume(
                ramvault::Error::InvalidArgument(InvalidArgument::InactiveVolume {
                    lifecycle: Lifecycle::Retired { successor: Some(_) }
                }) | ramvault::Error::Overloaded { cause: ramvault::Overload::LifecycleChange }
            )
        )
    }

    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }

    /// Returns the defect of a refused backup.
    pub fn get_defect(&self) -> Option<&Defect> {
        match self {
            Self::Refused { defect, .. } => Some(defect),
            Self::BrokenFallback { cause, .. } => cause.get_defect(),
            _ => None,
        }
    }
}
