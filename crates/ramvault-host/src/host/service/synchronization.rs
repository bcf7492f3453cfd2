//! Keeps a host's layout equal to the cluster's newest, without an operator's command.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;

use super::Service;
use crate::control::{HostClient, Request, query_hosts};
use crate::files::load_json;
use crate::{HostConfig, Layout};

const PEER_TIMEOUT: Duration = Duration::from_secs(1);
/// Hosts asked per round, so that the cost of a round does not grow with the cluster.
const PEERS_PER_ROUND: usize = 3;

impl Service {
    /// Starts the slots of the state file, except those that have moved while this host was down.
    /// Without the file, it takes the layout and the builds from the other hosts.
    pub fn resume_slots(&self) -> Result<()> {
        let path = self.directory.get_host_state_path(&self.config.name);
        let saved: Option<Arc<Layout>> = path.exists().then(|| load_json(&path)).transpose()?;
        let newest = self.fetch_newer_layout(saved.as_deref(), self.deployment.hosts.len()).or(saved);
        let _guard = self.change_lock.lock();
        newest.map_or(Ok(()), |layout| self.apply_layout(layout))
    }

    /// Catches up with changes that this host missed behind a partition.
    pub fn synchronize_layout(&self) {
        let current = self.get_layout();
        let peer_count = match &current {
            Some(_) => PEERS_PER_ROUND,
            None if self.is_bootstrapping.load(Relaxed) => self.deployment.hosts.len(),
            // An erased host must not take the volume back from one that `down` has yet to reach.
            None => return,
        };
        let Some(newer) = self.fetch_newer_layout(current.as_deref(), peer_count) else { return };
        let _guard = self.change_lock.lock();
        let is_unchanged = match (&current, self.get_layout()) {
            (Some(current), Some(layout)) => Arc::ptr_eq(current, &layout),
            _ => self.is_bootstrapping.load(Relaxed),
        };
        if is_unchanged && let Err(error) = self.apply_layout(newer) {
            tracing::error!(error = format!("{error:#}"), "cannot apply another host's layout");
        }
    }

    /// Asks the next `peer_count` hosts, and downloads the builds that their newest layout needs here.
    fn fetch_newer_layout(&self, current: Option<&Layout>, peer_count: usize) -> Option<Arc<Layout>> {
        let mut peers: Vec<_> =
            self.deployment.hosts.iter().filter(|host| host.name != self.config.name).collect();
        let first_index = self.next_peer_index.fetch_add(peer_count, Relaxed).checked_rem(peers.len())?;
        peers.rotate_left(first_index);
        let create_client = |host: &HostConfig| HostClient {
            host: host.clone(),
            keyring: self.keyring.clone(),
            volume_id: current.map(|layout| layout.volume_id),
        };
        let clients = peers.into_iter().take(peer_count).map(create_client).collect();
        let known_generation = current.map_or(0, |layout| layout.generation);
        let results = query_hosts(clients, PEER_TIMEOUT, move |client| {
            let layout: Option<Arc<Layout>> = client.send_request(Request::GetLayout { known_generation })?;
            if let Some(Err(error)) = layout.as_ref().map(|layout| client.keyring.verify_layout(layout)) {
                tracing::warn!(peer = client.host.name, error = format!("{error:#}"), "invalid layout");
                return Err(error);
            }
            Ok(layout
                .map(|layout| (HostClient { volume_id: Some(layout.volume_id), ..client.clone() }, layout)))
        });
        if results.iter().all(|result| matches!(result, Ok(None))) {
            self.is_bootstrapping.store(false, Relaxed);
        }
        let answers: Vec<_> = results.into_iter().flatten().flatten().collect();
        let newest = answers.iter().map(|(_, layout)| layout).max_by_key(|layout| layout.generation)?;
        let has_builds = answers.iter().any(|(client, _)| {
            let result = self.download_builds(client, newest);
            result
                .inspect_err(|error| tracing::warn!(error = format!("{error:#}"), "cannot download a build"))
                .is_ok()
        });
        has_builds.then(|| newest.clone())
    }

    fn download_builds(&self, peer: &HostClient, layout: &Layout) -> Result<()> {
        let own_members = layout.iter_members().filter(|(_, member)| member.host == self.config.name);
        let measurements: HashSet<_> =
            own_members.map(|(_, member)| member.certificate.measurement).collect();
        for measurement in measurements {
            if !self.directory.get_executable_path(measurement).exists() {
                self.directory.store_executable(&peer.download_build(measurement)?)?;
            }
        }
        Ok(())
    }
}
