//! The array of each enclave, for the next daemon. An enclave of 0.2.0 cannot name its own while it hangs.
//!
//! A socket name is random and an enclave has one array in its life, so an old file is incomplete but never wrong.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use ramvault_protocol::ArrayId;
use serde::{Deserialize, Serialize};

use super::Supervisor;
use crate::ClusterDirectory;
use crate::files::{load_json, save_json_with_checksum};

#[derive(Serialize, Deserialize)]
struct RecordFile {
    /// By the name of the control socket.
    array_ids: BTreeMap<String, ArrayId>,
}

pub(super) struct ArrayRecords {
    path: PathBuf,
}

impl ArrayRecords {
    pub fn new(directory: &ClusterDirectory, host_name: &str) -> Self {
        Self { path: directory.get_host_path(host_name).join("enclaves.json") }
    }

    /// A damaged file counts as empty.
    pub fn load_array_ids(&self) -> BTreeMap<String, ArrayId> {
        load_json(&self.path).map(|file: RecordFile| file.array_ids).unwrap_or_default()
    }
}

impl Supervisor {
    pub(crate) fn save_array_ids(&self) {
        let (records, enclaves) = (&self.shared.array_records, self.shared.monitor.list_enclaves());
        let array_ids: BTreeMap<_, _> = enclaves
            .iter()
            .filter_map(|enclave| Some((enclave.socket_name.clone()?, enclave.get_array_id()?)))
            .collect();
        // A directory that was deleted or renamed must not reappear.
        if !array_ids.is_empty()
            && records.path.parent().is_some_and(Path::exists)
            && array_ids != records.load_array_ids()
            && let Err(error) = save_json_with_checksum(&records.path, &RecordFile { array_ids }, 0o600)
        {
            tracing::warn!(error = format!("{error:#}"), "cannot save the arrays of the enclaves");
        }
    }
}
