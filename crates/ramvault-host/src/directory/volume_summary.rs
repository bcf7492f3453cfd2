//! What a restore must know of a volume whose layout is deleted: its public key, its size and its release.

use std::path::PathBuf;

use anyhow::Result;
use ramvault::{Credential, ManifestVerifyingKey};
use ramvault_channel::ReleaseCertificate;
use ramvault_protocol::VolumeId;
use serde::{Deserialize, Serialize};

use super::ClusterDirectory;
use crate::files::{find_json, save_json_with_checksum, write_atomically};
use crate::{Layout, VolumeEntry};

/// The content of `keys/volume-ID.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeSummary {
    pub capacity: u64,
    /// Release numbers of different keys are unrelated.
    pub release_key: [u8; 32],
    /// The newest build of the deployment. No array's `min_release` is above its release.
    pub certificate: ReleaseCertificate,
    /// A migration from it has finished. Only its directory knows that, and no layout.
    #[serde(default)]
    pub is_migrated: bool,
}

impl VolumeSummary {
    /// Keeps the newer release, and any migration.
    pub fn merge(self, other: Self) -> Self {
        let is_migrated = self.is_migrated || other.is_migrated;
        Self { is_migrated, ..std::cmp::max_by_key(self, other, |summary| summary.certificate.release) }
    }
}

impl Layout {
    /// Also finds an erased volume.
    pub fn find_volume_summary(&self, id: VolumeId) -> Option<VolumeSummary> {
        let volume = self.find_volume(id.0)?;
        let certificates = self.iter_members().map(|(_, member)| &member.certificate);
        Some(VolumeSummary {
            capacity: volume.capacity,
            release_key: self.arrays[volume.arrays.start].genesis.release_key,
            certificate: certificates.max_by_key(|certificate| certificate.release)?.clone(),
            is_migrated: false,
        })
    }

    /// Returns the key that verifies the backups of `volume`.
    pub fn get_volume_key(&self, volume: &VolumeEntry) -> ManifestVerifyingKey {
        let public_key = self.arrays[volume.arrays.start].genesis.credential_key;
        ManifestVerifyingKey { volume_id: VolumeId(volume.id), public_key }
    }
}

impl ClusterDirectory {
    /// Returns the files with the public keys of erased volumes, which still verify their backups.
    pub fn list_volume_key_paths(&self) -> Vec<PathBuf> {
        let entries = self.0.join("keys").read_dir().into_iter().flatten().flatten();
        let is_volume_key = |name: &str| name.starts_with("volume-") && name.ends_with(".pub");
        entries
            .filter(|entry| entry.file_name().to_str().is_some_and(is_volume_key))
            .map(|entry| entry.path())
            .collect()
    }

    fn get_summary_path(&self, id: VolumeId) -> PathBuf {
        self.0.join(format!("keys/volume-{id}.json"))
    }

    fn write_volume_key(&self, key: ManifestVerifyingKey) -> Result<()> {
        let path = self.get_summary_path(key.volume_id).with_extension("pub");
        write_atomically(&path, format!("{key}\n").as_bytes(), 0o644)
    }

    pub(super) fn save_volume_key(&self) -> Result<()> {
        self.write_volume_key(
            Credential::load(self.get_credential_path())?.get_manifest_key().get_verifying_key(),
        )
    }

    pub(super) fn find_saved_layout(&self) -> Result<Option<Layout>> {
        let path = self.get_layout_path();
        path.exists().then(|| Layout::load(&path)).transpose()
    }

    /// Saves the key and the summary of the directory's volume, if `layout` has it.
    pub(super) fn save_volume_summary(&self, layout: &Layout) -> Result<()> {
        let id = self.load_volume_selection()?.select_id(layout);
        let Some(volume) = id.and_then(|id| layout.find_volume(id)) else { return Ok(()) };
        self.write_volume_key(layout.get_volume_key(&volume))?;
        let summaries =
            [self.find_volume_summary(VolumeId(volume.id))?, layout.find_volume_summary(VolumeId(volume.id))];
        let summary = summaries.into_iter().flatten().reduce(VolumeSummary::merge);
        summary.iter().try_for_each(|summary| {
            save_json_with_checksum(&self.get_summary_path(VolumeId(volume.id)), summary, 0o644)
        })
    }

    /// Merges what `layout.json`, `migrated.json` and `keys` have of volume `id`. It contacts no host.
    pub fn find_volume_summary(&self, id: VolumeId) -> Result<Option<VolumeSummary>> {
        let selection = self.load_volume_selection()?;
        let current = self.find_saved_layout()?.and_then(|layout| {
            let is_migrated =
                selection.select_id(&layout) == Some(id.0) && self.get_migration_path().exists();
            Some(VolumeSummary { is_migrated, ..layout.find_volume_summary(id)? })
        });
        Ok(current.into_iter().chain(find_json(&self.get_summary_path(id))?).reduce(VolumeSummary::merge))
    }
}
