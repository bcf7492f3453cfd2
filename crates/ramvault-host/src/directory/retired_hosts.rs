//! The retired hosts of an erased deployment, which the next `create` must leave empty too.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::ClusterDirectory;
use crate::Layout;
use crate::files::{find_json, remove_path, save_json_with_checksum};

#[derive(Serialize, Deserialize)]
struct RetiredHosts {
    names: BTreeSet<String>,
}

impl ClusterDirectory {
    /// It is in `keys`, which a new directory for the same hosts copies or links.
    pub(crate) fn get_retired_hosts_path(&self) -> PathBuf {
        self.0.join("keys/retired-hosts.json")
    }

    pub(super) fn save_retired_hosts(&self, layout: &Layout) -> Result<()> {
        let path = self.get_retired_hosts_path();
        match layout.list_retired_hosts([]) {
            names if names.is_empty() => remove_path(&path),
            names => save_json_with_checksum(&path, &RetiredHosts { names }, 0o644),
        }
    }

    pub(crate) fn load_retired_hosts(&self) -> Result<BTreeSet<String>> {
        Ok(find_json::<RetiredHosts>(&self.get_retired_hosts_path())?
            .map(|file| file.names)
            .unwrap_or_default())
    }
}
