//! The volumes that `down` has erased on this host. Other hosts and directories may still have their layouts.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use ramvault_protocol::ArrayId;
use serde::{Deserialize, Serialize};

use crate::files::{find_json, save_json_with_checksum};

const MAX_VOLUME_COUNT: usize = 64;

/// The content of `hosts/NAME/erased.json`.
#[derive(Default, Serialize, Deserialize)]
struct ErasedFile {
    /// Oldest first.
    volume_ids: Vec<ArrayId>,
}

pub(super) struct ErasedVolumes {
    path: PathBuf,
    file: ErasedFile,
    /// How many of the last ids this daemon has added.
    recent_count: usize,
}

impl ErasedVolumes {
    pub fn load(path: PathBuf) -> Self {
        let file = find_json(&path).unwrap_or_else(|error| {
            tracing::error!(error = format!("{error:#}"), "the list of erased volumes is ignored");
            None
        });
        Self { path, file: file.unwrap_or_default(), recent_count: 0 }
    }

    /// A full disk must not prevent an erasure, so a failure to save is only logged.
    pub fn record_erasure(&mut self, volume_id: ArrayId) {
        if self.is_recently_erased(volume_id) {
            return;
        }
        let ids = &mut self.file.volume_ids;
        ids.retain(|id| *id != volume_id);
        ids.push(volume_id);
        ids.drain(..ids.len().saturating_sub(MAX_VOLUME_COUNT));
        self.recent_count += 1;
        if let Err(error) = save_json_with_checksum(&self.path, &self.file, 0o600) {
            tracing::error!(error = format!("{error:#}"), "cannot save the list of erased volumes");
        }
    }

    /// Returns whether this daemon has erased the volume. A later one may take it back from hosts that still serve
    /// it, which undoes a `down` that reached only this host.
    pub fn is_recently_erased(&self, volume_id: ArrayId) -> bool {
        self.file.volume_ids.iter().rev().take(self.recent_count).any(|id| *id == volume_id)
    }

    /// A command's layout may be of any age, so it never undoes an erasure.
    pub fn check_not_erased(&self, volume_id: ArrayId) -> Result<()> {
        ensure!(
            !self.file.volume_ids.contains(&volume_id),
            "`down` has erased this volume on the host; run `down` again, or restart `ramvault host` there if the \
             other hosts still serve the volume"
        );
        Ok(())
    }
}
