//! The files that show that a migration has started or finished. The hosts have a copy of the first, for a
//! `down` in another directory.

use std::path::{Path, PathBuf};

use anyhow::Result;
use ramvault_protocol::ArrayId;
use serde::{Deserialize, Serialize};

use crate::ClusterDirectory;
use crate::cluster::Cluster;
use crate::control::{ChangeRequest, Request, query_hosts};
use crate::files::{find_json, save_json};
use crate::status::STATUS_TIMEOUT;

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
        let file = MigrationFile { volume_id: self.get_layout().volume_id };
        // One record is enough, and a host that is down or older must not stop the migration.
        query_hosts(self.hosts.create_clients(|_| true), STATUS_TIMEOUT, |client| {
            client.send_request::<()>(Request::Change(ChangeRequest::RecordMigration))
        });
        save_json(&self.directory().get_started_migration_path(), &file, 0o600)
    }

    /// Notes that this volume's successor serves, after which the volume may be erased.
    pub fn record_finished_migration(&self) -> Result<()> {
        let file = MigrationFile { volume_id: self.get_layout().volume_id };
        save_json(&self.directory().get_migration_path(), &file, 0o600)
    }
}

impl ClusterDirectory {
    fn get_host_migration_path(&self, host_name: &str) -> PathBuf {
        self.get_host_path(host_name).join("migrating.json")
    }

    pub(crate) fn record_host_migration(&self, host_name: &str, volume_id: ArrayId) -> Result<()> {
        save_json(&self.get_host_migration_path(host_name), &MigrationFile { volume_id }, 0o600)
    }

    /// A record that cannot be read counts.
    pub(crate) fn has_host_migration(&self, host_name: &str, volume_ids: &[ArrayId]) -> bool {
        names_volume(&self.get_host_migration_path(host_name), volume_ids).unwrap_or(true)
    }
}
