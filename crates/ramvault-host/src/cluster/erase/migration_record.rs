//! The files that show that a migration has started or finished. The hosts have a copy of the first, for a
//! `down` in another directory.

use std::path::{Path, PathBuf};

use anyhow::Result;
use ramvault_protocol::{ArrayId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::cluster::Cluster;
use crate::control::{ChangeRequest, Request, query_hosts};
use crate::files::{find_json, save_json};
use crate::status::STATUS_TIMEOUT;
use crate::{ClusterDirectory, VolumeEntry};

/// Names the source of a migration.
#[derive(Serialize, Deserialize)]
struct MigrationFile {
    volume_id: ArrayId,
}

pub(super) fn names_volume(path: &Path, volume_ids: &[ArrayId]) -> Result<bool> {
    Ok(find_json::<MigrationFile>(path)?.is_some_and(|file| volume_ids.contains(&file.volume_id)))
}

impl Cluster {
    /// Notes that this volume is to be migrated. Its members learn that only in the last steps.
    pub fn record_started_migration(&self) -> Result<()> {
        let file = MigrationFile { volume_id: self.get_volume()?.id };
        let request = match file.volume_id == self.get_layout().volume_id {
            true => ChangeRequest::RecordMigration,
            false => ChangeRequest::RecordVolumeMigration { id: file.volume_id },
        };
        // One record is enough, and a host that is down or older must not stop the migration.
        query_hosts(self.hosts.create_clients(|_| true), STATUS_TIMEOUT, move |client| {
            client.send_request::<()>(Request::Change(request.clone()))
        });
        save_json(&self.directory().get_started_migration_path(), &file, 0o600)
    }

    /// Notes that this volume's successor serves, after which the volume may be erased.
    pub fn record_finished_migration(&self) -> Result<()> {
        let file = MigrationFile { volume_id: self.get_volume()?.id };
        save_json(&self.directory().get_migration_path(), &file, 0o600)
    }
}

impl ClusterDirectory {
    /// Returns the file of the deployment's first volume, and the one that `volume_id` has if it was added.
    fn get_host_migration_paths(&self, host_name: &str, volume_id: ArrayId) -> [PathBuf; 2] {
        ["migrating.json".to_owned(), format!("migrating-{}.json", VolumeId(volume_id))]
            .map(|name| self.get_host_path(host_name).join(name))
    }

    pub(crate) fn record_host_migration(&self, host_name: &str, volume: &VolumeEntry) -> Result<()> {
        let [first_path, added_path] = self.get_host_migration_paths(host_name, volume.id);
        let path = if volume.arrays.start == 0 { first_path } else { added_path };
        save_json(&path, &MigrationFile { volume_id: volume.id }, 0o600)
    }

    /// A record that cannot be read counts.
    pub(crate) fn has_host_migration(&self, host_name: &str, volume_id: ArrayId) -> bool {
        let paths = self.get_host_migration_paths(host_name, volume_id);
        paths.iter().any(|path| names_volume(path, &[volume_id]).unwrap_or(true))
    }
}
