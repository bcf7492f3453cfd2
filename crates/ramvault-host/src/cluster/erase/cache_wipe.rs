//! The first step of an erasure without `--force` (`journal/bugs/down-erased-under-a-new-signer.md`).

use anyhow::{Context, Result};
use ramvault_protocol::Epoch;

use crate::cluster::Cluster;
use crate::cluster::compatibility::check_host_releases;
use crate::control::{ChangeRequest, HostClient, Request};
use crate::{ArrayRole, HostConfig, VolumeEntry};

impl Cluster {
    /// Wipes the volume's cache array, after which no signer can attach or write. A signer that has attached since the
    /// check for `max_epoch` has a quorum of its members, which all stay. This then fails, with the homes intact.
    pub(super) fn wipe_unused_cache(&self, volume: &VolumeEntry, max_epoch: Epoch) -> Result<()> {
        let (status, layout) = (self.get_status(), self.get_layout());
        let caches =
            layout.arrays[volume.arrays.clone()].iter().filter(|array| array.role == ArrayRole::Cache);
        let array_ids = caches.map(|array| array.genesis.compute_id()).collect();
        let request = ChangeRequest::WipeArrays { array_ids, max_epoch: Some(max_epoch) };
        // A daemon of release 0.3.0 lacks the request, and checks for a signer only when it erases.
        let is_selected = |host: &HostConfig| {
            status.hosts.iter().any(|other| {
                other.name == host.name
                    && other.error.is_none()
                    && check_host_releases(std::slice::from_ref(other), "down").is_ok()
            })
        };
        let send_request =
            move |client: &HostClient| client.send_request::<()>(Request::Change(request.clone()));
        let result = self.hosts.run_on_hosts(is_selected, send_request);
        result
            .map(drop)
            .context("not every host has wiped the cache array, so the homes and the credential are kept")
    }
}
