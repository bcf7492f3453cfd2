//! Encrypted backups of a [`Volume`](ramvault::Volume), and restores that never roll back silently.
//! `docs/guides/backup.md` is the guide.
//!
//! ```
//! use ramvault_backup::{BackupLoop, BackupOptions, BackupReader, Identities, Recipients};
//!
//! # let cluster = ramvault::testing::TestVolume::start(100);
//! # let (volume, credential, directory) = (cluster.attach(), &cluster.credential, tempfile::tempdir()?);
//! # let [identity_path, recipient_path, backup_directory] = ["key", "key.pub", "backups"].map(|name| directory.path().join(name));
//! # Identities::generate(&identity_path, &recipient_path)?;
//! # let recipient = recipient_path.to_str().unwrap();
//! let backups = BackupLoop::start(&volume, BackupOptions::new(&backup_directory, Recipients::load(&[recipient])?))?;
//! volume.write(7, b"private key").wait()?;
//! backups.stop()?;
//!
//! // The auditor's test, on another machine.
//! let key = credential.get_manifest_key().get_verifying_key();
//! let reader = BackupReader::open(&backup_directory, key, Identities::load(&[identity_path])?, None)?;
//! assert_eq!(reader.count_sectors(|_| ())?.written_count, 1);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![warn(missing_docs)]
#![forbid(unsafe_code)]

mod backup_loop;
mod catalog;
mod error;
mod export;
mod fallback;
mod keys;
mod loop_state;
mod manifest;
mod mount_table;
mod options;
mod part;
mod reader;
mod recipient_history;
mod record;
mod restore;
mod retention;
mod sector_stream;
mod signer_setup;
mod staging;
mod status;
mod version_file;
mod writer;

pub use backup_loop::BackupLoop;
pub use catalog::{Backup, Catalog, Chain};
pub use error::{BackupError, Defect};
pub use export::{export_backup, export_salvage, export_snapshot};
pub use fallback::Fallback;
pub use keys::{Identities, Recipients};
pub use manifest::{BackupName, Coverage, Digest, Manifest, PartSummary, sign_manifest_body};
pub use options::{BackupArguments, BackupOptions};
pub use part::Part;
pub use reader::BackupReader;
pub use record::{AsRecord, Content, Record, SectorCounts};
pub use restore::InPlaceReport;
pub use sector_stream::SectorStream;
pub use signer_setup::{SignerBackupArguments, SignerSetup};
pub use status::BackupStatus;
pub use writer::{BackupWriter, Position};
