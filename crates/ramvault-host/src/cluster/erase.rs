//! Stops every enclave of a cluster, which erases its volume.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ramvault_protocol::ArrayId;
use serde::{Deserialize, Serialize};

use super::{Cluster, HostSet, POLL_INTERVAL, load_layout};
use crate::control::{Access, ChangeRequest, HostClient, HostReport, REQUEST_TIMEOUT, Request, query_hosts};
use crate::files::{find_json, save_json};
use crate::{
    ArrayLayout, ArrayRole, ArrayStatus, ClusterDirectory, ClusterStatus, Deployment, LOCAL_HOST_NAME,
    Layout, LifecycleState, SlotStatus,
};

const HOST_EXIT_TIMEOUT: Duration = Duration::from_secs(30);
/// How long members get to notice that a signer's connections have closed.
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const SIGNER_CONNECTED: &str = "a signer is connected to the volume";
const SIGNER_UNKNOWN: &str = "too few members answer to tell whether a signer is connected";

/// Names a volume whose successor has become active.
#[derive(Serialize, Deserialize)]
struct MigrationFile {
    volume_id: ArrayId,
}

impl Cluster {
    /// Erases the volume, even a partly created one, and then removes its credential. Unless `is_forced`,
    /// it erases nothing while a signer is or may be connected.
    ///
    /// If a host does not answer, the others are still erased, and the files stay for another attempt.
    /// Returns whether there was a volume. In a local cluster, hold [`ClusterDirectory::lock_local_cluster`].
    pub fn erase(directory: &ClusterDirectory, is_forced: bool) -> Result<bool> {
        let path = directory.get_deployment_path();
        let layout = if path.exists() && !Deployment::load(&path)?.local {
            erase_on_hosts(directory, is_forced)?
        } else {
            erase_local_cluster(directory, is_forced)?
        };
        directory.remove_volume_files(layout.as_ref().map(|layout| layout.volume_id))?;
        Ok(layout.is_some())
    }

    /// Notes that this volume's successor serves, after which the volume may be erased.
    pub fn record_finished_migration(&self) -> Result<()> {
        let file = MigrationFile { volume_id: self.get_layout().volume_id };
        save_json(&self.hosts.directory.get_migration_path(), &file, 0o600)
    }

    /// The target of an unfinished migration becomes active only by asking its source, so both are needed.
    fn refuse_during_migration(&self) -> Result<()> {
        let file = find_json::<MigrationFile>(&self.hosts.directory.get_migration_path())?;
        let is_finished = file.is_some_and(|file| file.volume_id == self.get_layout().volume_id);
        for lifecycle in self.get_status().arrays.into_iter().filter_map(|array| array.lifecycle) {
            ensure!(
                lifecycle.state != LifecycleState::Importing && (is_finished || !lifecycle.has_successor),
                "the volume is {}, and the migration may be unfinished; nothing was erased. Run `migrate` until it \
                 succeeds, or pass --force to erase the volume anyway",
                lifecycle.description
            );
        }
        Ok(())
    }
}

/// Returns the layout of the erased volume.
fn erase_local_cluster(directory: &ClusterDirectory, is_forced: bool) -> Result<Option<Arc<Layout>>> {
    let layout = if directory.is_local_host_alive()? {
        ensure!(
            directory.get_deployment_path().exists(),
            "the host of {} runs, but hosts.toml is missing; end the `ramvault host` process, and run `down` again",
            directory.path().display()
        );
        let layout = erase_on_hosts(directory, is_forced)?;
        let start = Instant::now();
        while directory.is_local_host_alive()? {
            ensure!(
                start.elapsed() < HOST_EXIT_TIMEOUT,
                "the host did not exit within {HOST_EXIT_TIMEOUT:?}"
            );
            std::thread::sleep(Duration::from_millis(5));
        }
        layout
    } else {
        if !is_forced && !directory.find_enclaves(LOCAL_HOST_NAME)?.is_empty() {
            refuse_under_signer(|| match directory.probe_local_volume() {
                Some(report) => report.is_signer_connected.then_some(SIGNER_CONNECTED),
                None => Some(
                    "the host is not running, and its enclaves do not tell whether a signer is connected",
                ),
            })?;
        }
        directory.find_local_layout().map(Arc::new)
    };
    directory.erase_enclaves(LOCAL_HOST_NAME)?;
    directory.check_local_volume_is_dead()?;
    directory.remove_local_host_state()?;
    Ok(layout)
}

/// Returns the layout of the erased volume.
fn erase_on_hosts(directory: &ClusterDirectory, is_forced: bool) -> Result<Option<Arc<Layout>>> {
    let mut hosts = HostSet::load(directory, None)?;
    hosts.keyring.select_key(Access::Change)?;
    let Some(layout) = hosts.find_erased_layout() else {
        // Without a volume id, only the founders of an interrupted `create` can be erased.
        hosts.erase_hosts(Vec::new())?;
        return Ok(None);
    };
    hosts.volume_id = Some(layout.volume_id);
    let cluster = Cluster::new(hosts, Arc::new(layout));
    let get_obstacle = || find_signer_obstacle(&cluster.get_status(), &cluster.get_layout());
    if is_forced {
        // The newest layout names the hosts that must be erased.
        cluster.get_status();
    } else {
        refuse_under_signer(get_obstacle)?;
        cluster.refuse_during_migration()?;
    }
    let layout = cluster.get_layout();
    let is_unlisted = |name: &&str| cluster.deployment().get_host(name).is_err();
    let unlisted_hosts: BTreeSet<_> =
        layout.arrays.iter().flat_map(ArrayLayout::iter_hosts).filter(is_unlisted).collect();
    ensure!(
        is_forced || unlisted_hosts.is_empty(),
        "hosts {unlisted_hosts:?} have slots or standbys but are not in hosts.toml; nothing was erased. List them, or pass \
         --force to erase the other hosts"
    );
    cluster.hosts.erase_hosts(layout.arrays.iter().map(|array| array.genesis.compute_id()).collect())?;
    ensure!(
        unlisted_hosts.is_empty(),
        "hosts {unlisted_hosts:?} were not erased, because they are not in hosts.toml; list them and run `down` \
         again. If they are gone for good, delete {} instead",
        directory.get_layout_path().display()
    );
    Ok(Some(layout))
}

fn refuse_under_signer(get_obstacle: impl Fn() -> Option<&'static str>) -> Result<()> {
    let start = Instant::now();
    while let Some(obstacle) = get_obstacle() {
        if start.elapsed() >= DISCONNECT_TIMEOUT {
            bail!("{obstacle}; nothing was erased. Pass --force to erase the volume anyway");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

fn find_signer_obstacle(status: &ClusterStatus, layout: &Layout) -> Option<&'static str> {
    if status.is_signer_connected() {
        return Some(SIGNER_CONNECTED);
    }
    // After an incomplete `down`, too few enclaves may be left for any signer to work.
    let has_cache = layout.arrays.iter().any(|array| array.role == ArrayRole::Cache);
    let can_serve = layout.arrays.iter().zip(&status.arrays).any(|(array, ArrayStatus { members, .. })| {
        let may_run =
            |member: &&SlotStatus| member.pid.is_some() || !super::is_reachable(status, &member.host);
        (!has_cache || array.role == ArrayRole::Cache)
            && members.iter().filter(may_run).count() >= array.genesis.geometry.read_quorum()
    });
    (can_serve && !status.can_rule_out_signer()).then_some(SIGNER_UNKNOWN)
}

impl HostSet {
    /// Returns the layout of the volume that the directory stands for. A deployment's directory must name it
    /// by `layout.json` or by its credential, so that a copied `hosts.toml` and key erase nothing by accident.
    fn find_erased_layout(&self) -> Option<Layout> {
        let is_local = self.deployment.local;
        let saved = if is_local {
            self.directory.find_local_layout()
        } else {
            load_layout(&self.directory).ok().flatten()
        };
        let credential_id = self.directory.find_credential_id();
        let is_own = |volume_id: ArrayId| is_local || credential_id == Some(volume_id);
        saved.or_else(|| {
            let layouts = self.query_layouts().into_iter();
            layouts
                .filter(|layout| is_own(layout.volume_id) && self.keyring.verify_layout(layout).is_ok())
                .max_by_key(|layout| layout.generation)
        })
    }

    /// Returns once every host has reported that it erased its slots, and that it runs no enclave.
    fn erase_hosts(&self, array_ids: Vec<ArrayId>) -> Result<()> {
        // Earlier releases know only the first request. A host without a layout needs the second.
        self.run_on_every_host(move |client| {
            let request = Request::Change(ChangeRequest::EraseArrays { array_ids: array_ids.clone() });
            let result = client.send_request::<()>(Request::EraseVolume);
            result.or_else(|error| client.send_request(request).map_err(|_| error))
        })?;
        if self.deployment.local {
            // The host exits now, and the caller looks for its enclaves.
            return Ok(());
        }
        // A host that restarted meanwhile may have taken the layout from one that was erased later.
        self.run_on_every_host(|client| {
            let report: HostReport = client.send_request(Request::GetStatus { known_generation: 0 })?;
            let count = report.slots.iter().filter(|slot| slot.pid.is_some()).count();
            ensure!(
                count == 0 && report.newer_layout.is_none(),
                "host {} runs {count} enclaves again",
                client.host.name
            );
            Ok(())
        })
    }

    fn run_on_every_host(
        &self,
        task: impl Fn(&HostClient) -> Result<()> + Send + Sync + 'static,
    ) -> Result<()> {
        let results = query_hosts(self.create_clients(|_| true), REQUEST_TIMEOUT, task);
        let errors: Vec<_> =
            results.iter().filter_map(|result| Some(format!("{:#}", result.as_ref().err()?))).collect();
        errors.is_empty().then_some(()).with_context(|| {
            format!("not every host was erased, so the credential is kept: {}", errors.join("; "))
        })
    }
}
