//! Keeps a restart or a takeover from ending or redirecting a volume's backups (`journal/backup-progress.md`).
//!
//! The file `CREDENTIAL.backups` has a line `VOLUME_ID ORIGIN DIRECTORY` for each directory that a signer has used. It
//! only ever causes a refusal, so the host gains nothing by changing it. The volume's own record also refuses a signer on
//! another machine (`journal/backup-record.md`).

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ramvault::{BackupPolicy, Credential, ManifestVerifyingKey, VolumeId};
use ramvault_codec::compute_digest;

use crate::mount_table::find_unmounted_ancestor;
use crate::staging::create_directory;
use crate::{BackupArguments, BackupError, BackupOptions, Catalog};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The origin of a directory that could not be created.
const NO_ORIGIN: &str = "-";

/// The backup options of a signer, which must state that it writes none if its volume has had some.
#[derive(Clone, Debug, clap::Args)]
#[command(about = None, long_about = None)]
pub struct SignerBackupArguments {
    #[command(flatten)]
    backup: BackupArguments,

    /// Serve without backups, although an earlier signer of the volume had them
    #[arg(long, conflicts_with = "backup_recipients")]
    no_backups: bool,
}

/// A signer's backup options, which agree with those of the volume's other signers.
#[derive(Clone, Debug)]
pub struct SignerSetup {
    /// `None` if the signer writes no backups.
    pub options: Option<BackupOptions>,
    /// Attach with this as `Options::backup_policy`.
    pub policy: BackupPolicy,
    registry: Registry,
    import_source: Option<VolumeId>,
}

#[derive(Clone, Debug)]
struct Registry {
    path: PathBuf,
    key: ManifestVerifyingKey,
}

impl SignerBackupArguments {
    /// Loads and checks the options, prepares the directory, and records it beside `credential_path`. Call it before an
    /// attach, so that a refusal fences nobody.
    pub fn prepare_signer(
        &self,
        (credential, credential_path): (&Credential, &Path),
        is_standby: bool,
    ) -> Result<SignerSetup, BackupError> {
        let (registry, import_source) =
            (Registry::new(credential, credential_path), credential.homes()[0].import_source);
        let mut setup = SignerSetup {
            options: self.backup.parse_options()?,
            policy: if self.no_backups { BackupPolicy::Disabled } else { BackupPolicy::Unconfigured },
            registry,
            import_source,
        };
        setup.check_options()?;
        if let Some(options) = &setup.options {
            let state = setup.open_catalog(options)?.create_backup_state(&options.recipients);
            setup.policy = BackupPolicy::Periodic(state);
        }
        if let Some(options) = &mut setup.options {
            options.has_predecessor = is_standby;
            setup.registry.register_directory(options)?;
        }
        Ok(setup)
    }
}

impl SignerSetup {
    /// Blocks until another signer turns the backups on or replaces a recipient, and returns that conflict. A standby
    /// runs it on a thread, and exits with the error, so that its options are corrected before it is needed.
    pub fn wait_for_conflict(&self, is_waiting: impl Fn() -> bool) -> Option<BackupError> {
        while is_waiting() {
            if let Err(
                error @ (BackupError::BackupsRequired { .. } | BackupError::ReplacedRecipient { .. }),
            ) = self.check_options()
            {
                return Some(error).filter(|_| is_waiting());
            }
            std::thread::sleep(CHECK_INTERVAL);
        }
        None
    }

    fn open_catalog(&self, options: &BackupOptions) -> Result<Catalog, BackupError> {
        let mut catalog = Catalog::open(&options.directory, self.registry.key)?;
        catalog.import_source = self.import_source;
        Ok(catalog)
    }

    fn check_options(&self) -> Result<(), BackupError> {
        match &self.options {
            Some(options) => self.open_catalog(options)?.check_recipients(&options.recipients),
            None if self.policy == BackupPolicy::Disabled => Ok(()),
            None => self.registry.list_entries()?.pop().map_or(Ok(()), |(_, directory)| {
                Err(BackupError::BackupsRequired { directory, registry_path: self.registry.path.clone() })
            }),
        }
    }
}

impl BackupOptions {
    /// Returns the `Options::backup_policy` of an attach for a single export.
    pub fn create_export_policy(&self) -> BackupPolicy {
        BackupPolicy::Export(self.recipients.list_ids())
    }

    /// Like [`prepare_directory`](Self::prepare_directory), but fails if a signer or an export on this machine
    /// has recorded the directory beside `credential_path` and it is gone, or if `/etc/fstab` lists its disk and that is
    /// not mounted. An export's own record refuses no signer.
    pub fn prepare_export(&self, credential: &Credential, credential_path: &Path) -> Result<(), BackupError> {
        let registry = Registry::new(credential, credential_path);
        let directory = registry.check_directory(self)?;
        if let Some(mount_point) = find_unmounted_ancestor(&directory).filter(|_| !directory.is_dir()) {
            return Err(BackupError::UnmountedDisk { mount_point, directory });
        }
        Registry { path: credential_path.with_added_extension("exports"), ..registry }
            .register_directory(&mut self.clone())
    }
}

impl Registry {
    fn new(credential: &Credential, credential_path: &Path) -> Self {
        let key = credential.get_manifest_key().get_verifying_key();
        Self { path: credential_path.with_added_extension("backups"), key }
    }

    /// Returns the origin and the directory of each line for this volume.
    fn list_entries(&self) -> Result<Vec<(String, String)>, BackupError> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.map_err(BackupError::from_io(&self.path))?,
        };
        let (text, prefix) = (String::from_utf8_lossy(&bytes), format!("{} ", self.key.volume_id));
        let lines = text.trim_start_matches('\u{feff}').lines();
        let entries = lines.filter_map(|line| line.strip_prefix(&prefix)?.split_once(' '));
        Ok(entries.map(|(origin, directory)| (origin.into(), directory.into())).collect())
    }

    /// Identifies this file on this machine. The lines of a copy are about the disks of another.
    fn compute_origin(&self) -> io::Result<String> {
        let machine_id = fs::read("/etc/machine-id").unwrap_or_default();
        let digest =
            compute_digest(&[&machine_id[..], &fs::metadata(&self.path)?.ino().to_le_bytes()].concat());
        Ok(format!("{:016x}", u64::from_le_bytes(digest.as_chunks().0[0])))
    }

    /// A directory that this machine has registered is never created again, because its disk may be unmounted.
    /// Returns the volume's subdirectory.
    fn check_directory(&self, options: &BackupOptions) -> Result<PathBuf, BackupError> {
        let root =
            std::path::absolute(&options.directory).map_err(BackupError::from_io(&options.directory))?;
        let (entries, directory) = (self.list_entries()?, root.join(self.key.volume_id.to_string()));
        let is_registered =
            |origin: &str| entries.contains(&(origin.into(), directory.display().to_string()));
        if self.compute_origin().is_ok_and(|origin| is_registered(&origin)) && !directory.is_dir() {
            return Err(BackupError::VanishedDirectory { directory });
        }
        Ok(directory)
    }

    fn register_directory(&self, options: &mut BackupOptions) -> Result<(), BackupError> {
        let (entries, directory) = (self.list_entries()?, self.check_directory(options)?);
        let directory_text = directory.display().to_string();
        let is_registered = |origin: &str| entries.contains(&(origin.into(), directory_text.clone()));
        options.has_predecessor |= !entries.is_empty();
        options.prepare_directory()?;
        // Neither a full disk nor a read-only credential may keep a signer from starting.
        options.may_create_directory = create_directory(&directory).is_err();
        let append_entry = || {
            let mut file = OpenOptions::new().create(true).append(true).open(&self.path)?;
            let origin = if options.may_create_directory { NO_ORIGIN.into() } else { self.compute_origin()? };
            if !is_registered(&origin) {
                // The first line break ends a line that a full disk has cut off.
                file.write_all(format!("\n{} {origin} {directory_text}\n", self.key.volume_id).as_bytes())?;
            }
            file.sync_all()
        };
        if let Err(error) = append_entry() {
            let path = self.path.display();
            tracing::warn!("backup: cannot write {path}, so later backup options may go unchecked: {error}");
        }
        Ok(())
    }
}
