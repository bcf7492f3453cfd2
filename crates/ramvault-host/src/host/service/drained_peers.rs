//! Remembers which other hosts are drained, so that a drain outlasts every file on the drained machine.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Service;
use super::synchronization::MAX_SAMPLE_SIZE;
use crate::control::{DrainedHost, HostClient, HostReport, Request, query_hosts};
use crate::files::{load_json, remove_path, save_json_with_checksum};
use crate::status::STATUS_TIMEOUT;
use crate::{Layout, SlotStatus};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct DrainedPeers {
    /// By host, the boot in which it was drained.
    boot_ids: BTreeMap<String, String>,
    /// A report that was requested before the last announcement must not end it.
    #[serde(skip)]
    announcement_count: u64,
}

/// Returns the hosts that answered, with their reports.
fn collect_reports(clients: Vec<HostClient>) -> BTreeMap<String, HostReport> {
    let results = query_hosts(clients, STATUS_TIMEOUT, |client| {
        let report = client.send_request(Request::GetStatus { known_generation: u64::MAX })?;
        Ok((client.host.name.clone(), report))
    });
    results.into_iter().flatten().collect()
}

impl Service {
    fn get_drained_peers_path(&self) -> PathBuf {
        self.directory.get_host_path(&self.config.name).join("drained_peers.json")
    }

    pub(super) fn load_drained_peers(&self) {
        *self.drained_peers.lock() = load_json(&self.get_drained_peers_path()).unwrap_or_default();
    }

    /// It does not hold `drained_peers` meanwhile, so that a slow disk delays no report.
    fn save_drained_peers(&self) -> Result<()> {
        let _guard = self.drained_peers_save_lock.lock();
        let peers = self.drained_peers.lock().clone();
        match peers.boot_ids.is_empty() {
            true => remove_path(&self.get_drained_peers_path()),
            false => save_json_with_checksum(&self.get_drained_peers_path(), &peers, 0o600),
        }
    }

    pub(super) fn get_drained_peers(&self) -> BTreeMap<String, String> {
        self.drained_peers.lock().boot_ids.clone()
    }

    pub(super) fn record_drained_peer(&self, host: DrainedHost) -> Result<()> {
        if host.name == self.config.name {
            return Ok(());
        }
        let mut peers = self.drained_peers.lock();
        peers.boot_ids.insert(host.name, host.boot_id);
        peers.announcement_count += 1;
        drop(peers);
        self.save_drained_peers()
    }

    /// Removes the records of the hosts that report the end of their drain.
    pub fn expire_drained_peers(&self) {
        let (boot_ids, announcement_count) = {
            let peers = self.drained_peers.lock();
            (peers.boot_ids.clone(), peers.announcement_count)
        };
        if boot_ids.is_empty() {
            return;
        }
        let mut reports = collect_reports(self.create_peer_clients(|name| boot_ids.contains_key(name)));
        // A host without a layout has not asked about its drain yet.
        reports.retain(|_, report| report.layout_generation.is_some() && !report.is_drained);
        let mut peers = self.drained_peers.lock();
        if !reports.is_empty() && peers.announcement_count == announcement_count {
            peers.boot_ids.retain(|name, _| !reports.contains_key(name));
            drop(peers);
            if let Err(error) = self.save_drained_peers() {
                tracing::warn!(error = format!("{error:#}"), "cannot save the drained hosts");
            }
        }
    }

    /// Returns whether this host was drained in the boot `boot_id`, or `None` if too few hosts answer to tell.
    /// It asks the hosts of the deciding array, of which a quorum has recorded any drain, and a sample of the others.
    pub(super) fn query_own_drain(&self, layout: &Layout, boot_id: &str) -> Option<bool> {
        let quorum_hosts = BTreeSet::from_iter(layout.get_deciding_array().1.iter_hosts());
        let (mut clients, _) = self
            .sample_peer_clients(quorum_hosts.len() + MAX_SAMPLE_SIZE, |name| quorum_hosts.contains(name));
        clients.iter_mut().for_each(|client| client.volume_id = Some(layout.volume_id));
        let reports = collect_reports(clients);
        let has_record =
            |report: &HostReport| report.drained_peers.get(&self.config.name).is_some_and(|id| id == boot_id);
        if reports.values().any(has_record) {
            return Some(true);
        }
        let members: Vec<&SlotStatus> = reports.values().flat_map(|report| &report.slots).collect();
        layout.has_drain_quorum(members, |name| reports.contains_key(name)).then_some(false)
    }
}
