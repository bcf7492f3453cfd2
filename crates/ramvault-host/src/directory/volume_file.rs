//! Which of a deployment's volumes a directory stands for, and the files that it shares with another directory.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use ramvault_protocol::ArrayId;
use serde::{Deserialize, Serialize};

use super::ClusterDirectory;
use crate::Layout;
use crate::files::{create_private_directory, find_json, save_json_with_checksum};

/// The content of `volume.json`. It outlasts `down`, so that the directory never comes to stand for another volume.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VolumeFile {
    /// Absent until `create` has made a credential.
    pub volume_id: Option<ArrayId>,
}

/// What a directory says about its volume.
#[derive(Clone, Copy)]
pub(crate) struct VolumeSelection {
    pub file: Option<VolumeFile>,
    pub credential_id: Option<ArrayId>,
}

impl VolumeSelection {
    /// Returns the volume that `volume.json`, or else the credential, names.
    pub fn get_named_id(&self) -> Option<ArrayId> {
        self.file.map_or(self.credential_id, |file| file.volume_id)
    }

    /// A directory that names none of the volumes of `layout`, and has no `volume.json`, stands for the first.
    pub fn select_id(&self, layout: &Layout) -> Option<ArrayId> {
        let credential_id = self.credential_id.filter(|&id| layout.find_volume(id).is_some());
        self.file.map_or(credential_id.or(Some(layout.volume_id)), |file| file.volume_id)
    }
}

impl ClusterDirectory {
    pub(crate) fn get_volume_path(&self) -> PathBuf {
        self.0.join("volume.json")
    }

    pub(crate) fn load_volume_selection(&self) -> Result<VolumeSelection> {
        Ok(VolumeSelection {
            file: find_json(&self.get_volume_path())?,
            credential_id: self.find_credential_id(),
        })
    }

    pub(crate) fn save_volume_id(&self, volume_id: Option<ArrayId>) -> Result<()> {
        save_json_with_checksum(&self.get_volume_path(), &VolumeFile { volume_id }, 0o644)
    }

    /// Returns the directory to whose `hosts.toml` that of this one links, or else this one.
    pub fn resolve_deployment_directory(&self) -> Result<Self> {
        let path = self.get_deployment_path();
        if !path.is_symlink() {
            return Ok(self.clone());
        }
        let target = path.canonicalize().with_context(|| {
            format!("{} links to a missing file; link it and `keys` to the deployment's", path.display())
        })?;
        Ok(Self::new(target.parent().expect("a file is in a directory")))
    }

    /// Links `name` to that of `source`, unless this directory has its own.
    pub(crate) fn link_path(&self, source: &Self, name: &str) -> Result<()> {
        create_private_directory(&self.0)?;
        let (path, target) = (self.0.join(name), std::path::absolute(source.0.join(name))?);
        // A chain of links would break with the directory in its middle.
        let target = std::fs::read_link(&target).ok().filter(|next| next.is_absolute()).unwrap_or(target);
        let result = std::os::unix::fs::symlink(&target, &path);
        ensure!(
            result.is_ok() || path.symlink_metadata().is_ok(),
            "cannot link {} to {}: {}",
            path.display(),
            target.display(),
            result.unwrap_err()
        );
        Ok(())
    }
}
