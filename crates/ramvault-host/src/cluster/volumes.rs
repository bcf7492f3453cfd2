//! The volume that a cluster's directory stands for, among those of its deployment.

use anyhow::{Context, Result};
use ramvault::Addresses;
use ramvault_protocol::VolumeId;

use super::{Cluster, HostSet};
use crate::{ClusterStatus, Layout, VolumeEntry};

impl HostSet {
    /// Fails if `layout` does not have the directory's volume, or has erased it.
    pub(super) fn select_volume(&self, layout: &Layout) -> Result<VolumeEntry> {
        let id = self.selection.lock().select_id(layout);
        let volume = id.and_then(|id| layout.find_volume(id));
        volume.clone().filter(|volume| !volume.is_erased).with_context(|| {
            let (path, volumes) = (self.directory.path().display(), layout.list_live_volumes());
            let cause = match (id, volume) {
                (Some(id), Some(_)) => format!("the volume of {path}, {}, is erased", VolumeId(id)),
                (Some(id), None) => {
                    format!("no `create` has finished the volume of {path}, {}", VolumeId(id))
                }
                (None, _) => format!("{path} has no volume"),
            };
            let names = Vec::from_iter(volumes.iter().map(VolumeEntry::get_name));
            format!("{cause}; its hosts serve {}", names.join(", "))
        })
    }
}

impl Cluster {
    /// Returns the directory's volume, by the newest layout seen so far.
    pub fn get_volume(&self) -> Result<VolumeEntry> {
        self.hosts.select_volume(&self.get_layout())
    }

    /// Like [`Self::get_layout`], as if the deployment had only the directory's volume.
    pub fn get_volume_layout(&self) -> Result<Layout> {
        Ok(self.get_layout().extract_volume(&self.get_volume()?))
    }

    /// Like [`Self::get_status`], with only the arrays of the directory's volume, numbered from 0.
    pub fn get_volume_status(&self) -> Result<ClusterStatus> {
        let status = self.get_status();
        Ok(status.extract_volume(&self.get_volume()?))
    }

    /// Returns those of the directory's volume, or none if the deployment does not have it.
    pub fn get_addresses(&self) -> Addresses {
        let (layout, empty) = (self.get_layout(), Addresses { cache: Vec::new(), homes: Vec::new() });
        self.hosts.select_volume(&layout).map_or(empty, |volume| layout.get_addresses(&volume))
    }
}
