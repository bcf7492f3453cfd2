//! The files of a cluster directory. `docs/reference.md` says which machine needs which.

mod retired_hosts;
mod volume_file;
mod volume_summary;

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ramvault::Credential;
use ramvault_protocol::ArrayId;

pub(crate) use self::volume_file::{VolumeFile, VolumeSelection};
pub use self::volume_summary::VolumeSummary;
use crate::Layout;
use crate::files::remove_path;

#[derive(Clone, Debug)]
pub struct ClusterDirectory(PathBuf);

impl ClusterDirectory {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn get_deployment_path(&self) -> PathBuf {
        self.0.join("hosts.toml")
    }

    pub(crate) fn get_migration_path(&self) -> PathBuf {
        self.path().join("migrated.json")
    }

    pub(crate) fn get_started_migration_path(&self) -> PathBuf {
        self.path().join("migrating.json")
    }

    /// The sectors that stopped a migration to this volume. The lists are numbered from 1.
    pub fn get_sector_list_path(&self, number: u64) -> PathBuf {
        self.0.join(match number {
            1 => "uncopied-sectors.txt".to_owned(),
            _ => format!("uncopied-sectors.{number}.txt"),
        })
    }

    pub fn list_sector_list_numbers(&self) -> Result<BTreeSet<u64>> {
        let parse_number = |name: &str| match name.strip_prefix("uncopied-sectors.")? {
            "txt" => Some(1),
            rest => rest.strip_suffix(".txt")?.parse::<u32>().ok().map(u64::from),
        };
        let entries = self.0.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let entries = entries.with_context(|| format!("cannot list {}", self.0.display()))?;
        Ok(entries.iter().filter_map(|entry| parse_number(entry.file_name().to_str()?)).collect())
    }

    pub fn get_credential_path(&self) -> PathBuf {
        self.0.join("credential")
    }

    pub fn get_addresses_path(&self) -> PathBuf {
        self.0.join("addresses.json")
    }

    /// The operator's copy of the layout. Each host has its own.
    pub fn get_layout_path(&self) -> PathBuf {
        self.0.join("layout.json")
    }

    pub fn get_host_path(&self, host_name: &str) -> PathBuf {
        self.0.join("hosts").join(host_name)
    }

    pub fn get_log_path(&self, host_name: &str) -> PathBuf {
        self.get_host_path(host_name).join("host.log")
    }

    pub(crate) fn get_host_state_path(&self, host_name: &str) -> PathBuf {
        self.get_host_path(host_name).join("state.json")
    }

    /// Returns the IP address of the host's slots in its state file.
    pub(crate) fn find_enclave_ip(&self, host_name: &str) -> Option<IpAddr> {
        Layout::load(&self.get_host_state_path(host_name)).ok()?.find_host_ip(host_name)
    }

    pub(crate) fn get_host_lock_path(&self, host_name: &str) -> PathBuf {
        self.get_host_path(host_name).join("lock")
    }

    pub(crate) fn get_builds_path(&self) -> PathBuf {
        self.0.join("builds")
    }

    /// Returns the id of the volume that the credential opens.
    pub(crate) fn find_credential_id(&self) -> Option<ArrayId> {
        Some(Credential::load(self.get_credential_path()).ok()?.homes().first()?.compute_id())
    }

    /// Saves what a restore and the next `create` need of `layout`, whose volume is erased.
    pub(crate) fn save_erasure_records(&self, layout: &Layout) {
        // A damaged layout or a full disk must not stop an erasure. A restore then asks for the release.
        self.save_volume_summary(layout).ok();
        self.save_retired_hosts(layout).ok();
    }

    /// Removes the operator's files of a volume that no longer exists. Keys, logs and `volume.json` stay. Nothing can restore
    /// a credential, so any but that of `erased_id` is renamed to `credential.old.N`.
    ///
    /// `layout` is the newest that the caller knows. A command in another directory does not update `layout.json`.
    pub(crate) fn remove_volume_files(
        &self,
        erased_id: Option<ArrayId>,
        layout: Option<&Layout>,
    ) -> Result<()> {
        let saved_layout = self.find_saved_layout().ok().flatten();
        layout.or(saved_layout.as_ref()).inspect(|layout| self.save_erasure_records(layout));
        let credential_path = self.get_credential_path();
        if erased_id.is_some() && self.find_credential_id() == erased_id {
            // On a full disk the credential stays under another name, because the backups need one of them.
            if self.save_volume_key().is_ok() {
                remove_path(&credential_path)?;
            }
        }
        if credential_path.exists() {
            let mut paths = (1u64..).map(|number| credential_path.with_extension(format!("old.{number}")));
            let old_path = paths.find(|path| !path.exists()).expect("a directory has finitely many files");
            std::fs::rename(&credential_path, &old_path).with_context(|| {
                format!("cannot rename {} to {}", credential_path.display(), old_path.display())
            })?;
        }
        self.list_volume_paths()?.iter().try_for_each(|path| remove_path(path))
    }

    /// Returns every file of the operator that belongs to one volume, and that the next one must not inherit.
    pub(crate) fn list_volume_paths(&self) -> Result<Vec<PathBuf>> {
        let mut paths = vec![
            self.get_credential_path(),
            self.get_addresses_path(),
            self.get_layout_path(),
            self.get_started_migration_path(),
            self.get_migration_path(),
        ];
        paths.extend(
            self.list_sector_list_numbers()?.into_iter().map(|number| self.get_sector_list_path(number)),
        );
        Ok(paths)
    }
}
