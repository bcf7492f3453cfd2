//! Erases a volume. With the last one, every enclave of its cluster stops.

mod cache_wipe;
mod migration_record;
mod one_volume;
mod usage;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use ramvault_protocol::{ArrayId, Epoch, VolumeId};
use usage::{FORCE_HINT, Usage};

use super::{Cluster, HostSet, load_layout};
use crate::control::{Access, ChangeRequest, HostClient, HostReport, REQUEST_TIMEOUT, Request, query_hosts};
use crate::supervisor::OrphanedEnclave;
use crate::volume_identity::VolumeIdentity;
use crate::{ArrayLayout, ClusterDirectory, Deployment, LOCAL_HOST_NAME, Layout, VolumeEntry};

const HOST_EXIT_TIMEOUT: Duration = Duration::from_secs(30);

/// What [`Cluster::erase`] erases in a deployment that has had several volumes.
#[derive(Clone, Debug)]
pub enum EraseScope {
    DirectoryVolume,
    /// The same, once it has lost its data, so that the hosts which `hosts.toml` omits need no erasure.
    LostVolume,
    /// The volume with this name in `status`.
    Volume(String),
    AllVolumes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Erasure {
    NoVolume,
    /// The hosts keep serving the other volumes.
    Volume {
        remaining_count: usize,
    },
    Deployment,
}

impl Cluster {
    /// Erases the volume, even a partly created one, and then removes its credential. Unless `is_forced`,
    /// it erases nothing while a signer may be connected or a migration unfinished.
    ///
    /// If a host does not answer, the others are still erased, and the files stay for another attempt.
    /// In a local cluster, hold [`ClusterDirectory::lock_local_cluster`].
    pub fn erase(directory: &ClusterDirectory, scope: &EraseScope, is_forced: bool) -> Result<Erasure> {
        directory.check_geometry(LOCAL_HOST_NAME)?;
        if let Some(cluster) = Self::open_shared_deployment(directory)? {
            return cluster.erase_in_deployment(scope, is_forced);
        }
        if let EraseScope::Volume(name) = scope {
            let actual = Self::open(directory.path())?.get_volume()?.get_name();
            ensure!(actual == *name, "the deployment has no volume {name}, but only {actual}");
        }
        let path = directory.get_deployment_path();
        let layout = if path.exists() && !Deployment::load(&path)?.local {
            let layout = erase_on_hosts(directory, scope, is_forced)?;
            layout.inspect(|layout| record_erased_volume(directory, layout.volume_id))
        } else {
            erase_local_cluster(directory, scope, is_forced)?
        };
        directory.remove_volume_files(layout.as_ref().map(|layout| layout.volume_id), layout.as_deref())?;
        directory.remove_executables()?;
        Ok(if layout.is_some() { Erasure::Deployment } else { Erasure::NoVolume })
    }
}

/// Keeps the directory from taking the layout of the next volume on its hosts. A full disk must not stop an erasure.
fn record_erased_volume(directory: &ClusterDirectory, id: ArrayId) {
    directory.save_volume_id(Some(id)).ok();
}

/// Returns the layout of the erased volume.
fn erase_local_cluster(
    directory: &ClusterDirectory,
    scope: &EraseScope,
    is_forced: bool,
) -> Result<Option<Arc<Layout>>> {
    let mut layout = directory.find_local_layout().map(Arc::new);
    if directory.is_local_host_alive()? {
        ensure!(
            directory.get_deployment_path().exists(),
            "the host of {} runs, but hosts.toml is missing; end the `ramvault host` process, and run `down` again",
            directory.path().display()
        );
        layout = erase_on_hosts(directory, scope, is_forced)?;
        wait_for_local_host_exit(directory)?;
    }
    let volume = directory.identify_local_volume(layout.as_deref());
    let enclaves = match &volume {
        Some(volume) if is_forced => directory.find_own_enclaves(volume, layout.as_deref())?,
        Some(volume) => {
            let mut enclaves = Vec::new();
            let usage = Usage::wait_for_no_signer(volume, || {
                enclaves.clear();
                enclaves.extend(directory.find_own_enclaves(volume, layout.as_deref())?);
                Ok(Usage::from_enclaves(volume, &enclaves))
            })?;
            if !enclaves.is_empty() {
                usage.check_no_migration(volume, directory, || bail!("too few members answer"))?;
            }
            enclaves
        }
        None => {
            let enclaves = directory.query_orphaned_enclaves(LOCAL_HOST_NAME)?;
            ensure!(
                is_forced || enclaves.is_empty(),
                "{} enclaves were started from {}, but no file there names their volume; {FORCE_HINT}",
                enclaves.len(),
                directory.path().display()
            );
            enclaves
        }
    };
    OrphanedEnclave::kill_all(&enclaves)?;
    volume.iter().try_for_each(|volume| confirm_erasure(volume, directory))?;
    directory.remove_local_host_state()?;
    Ok(layout)
}

fn wait_for_local_host_exit(directory: &ClusterDirectory) -> Result<()> {
    let start = Instant::now();
    while directory.is_local_host_alive()? {
        ensure!(start.elapsed() < HOST_EXIT_TIMEOUT, "the host did not exit within {HOST_EXIT_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
    Ok(())
}

/// Ends what remains of a local cluster whose host, in `directory`, has erased the volumes of `layout` or is dead.
fn stop_local_host(directory: &ClusterDirectory, layout: &Layout) -> Result<()> {
    wait_for_local_host_exit(directory)?;
    OrphanedEnclave::kill_all(
        &directory.find_own_enclaves(&VolumeIdentity::from_layout(layout), Some(layout))?,
    )?;
    directory.remove_local_host_state()
}

/// Returns the layout of the erased volume.
fn erase_on_hosts(
    directory: &ClusterDirectory,
    scope: &EraseScope,
    is_forced: bool,
) -> Result<Option<Arc<Layout>>> {
    let mut hosts = HostSet::load(directory, None)?;
    hosts.keyring.select_key(Access::Change)?;
    let Some(layout) = hosts.find_erased_layout()? else {
        // Without a volume id, only the initial members of an interrupted `create` can be erased.
        hosts.erase_hosts(Vec::new(), None)?;
        return Ok(None);
    };
    // Any command saves the layout of whatever volume the hosts serve, so `layout.json` names none.
    ensure!(
        !matches!(scope, EraseScope::DirectoryVolume) || hosts.is_own_volume(layout.volume_id)?,
        "the hosts serve volume {name}, and {} does not have its credential; nothing was erased. Pass --volume {name} \
         if that is the volume to erase",
        directory.path().display(),
        name = VolumeId(layout.volume_id)
    );
    hosts.volume_id = Some(layout.volume_id);
    let (volume, entry) = (VolumeIdentity::from_layout(&layout), layout.list_volumes().remove(0));
    let cluster = Cluster::new(hosts, Arc::new(layout));
    let max_epoch = if is_forced {
        // The newest layout names the hosts that must be erased.
        cluster.get_status();
        None
    } else {
        Some(check_volume_is_unused(&cluster, &entry)?)
    };
    let layout = cluster.get_layout();
    ensure!(
        !layout.has_added_volumes(),
        "another volume was added meanwhile; nothing was erased. Run `down` again"
    );
    let unlisted_hosts = check_unlisted_hosts(&cluster, is_forced)?;
    max_epoch.map_or(Ok(()), |epoch| cluster.wipe_unused_cache(&entry, epoch))?;
    cluster.hosts.erase_hosts(volume.list_array_ids(), max_epoch)?;
    check_every_host_is_erased(&cluster, scope, &unlisted_hosts)?;
    if !cluster.deployment().local {
        confirm_erasure(&VolumeIdentity::from_layout(&layout), directory)?;
    }
    Ok(Some(layout))
}

/// Call it after the erasure of the listed hosts. The others may still serve the volume, unless that is lost.
fn check_every_host_is_erased(
    cluster: &Cluster,
    scope: &EraseScope,
    unlisted_hosts: &BTreeSet<String>,
) -> Result<()> {
    // The error tells the operator to delete `layout.json`.
    cluster.directory().save_erasure_records(&cluster.get_layout());
    ensure!(
        matches!(scope, EraseScope::LostVolume) || unlisted_hosts.is_empty(),
        "hosts {unlisted_hosts:?} were not erased, because they are not in hosts.toml; list them and run `down` \
         again. If they are gone for good, delete {} instead",
        cluster.directory().get_layout_path().display()
    );
    Ok(())
}

/// Returns the hosts of the layout that `hosts.toml` omits. Only `is_forced` permits any.
fn check_unlisted_hosts(cluster: &Cluster, is_forced: bool) -> Result<BTreeSet<String>> {
    let layout = cluster.get_layout();
    let is_unlisted = |name: &&str| cluster.deployment().get_host(name).is_err();
    let unlisted_hosts: BTreeSet<_> = layout
        .arrays
        .iter()
        .flat_map(ArrayLayout::iter_hosts)
        .filter(is_unlisted)
        .map(str::to_owned)
        .collect();
    ensure!(
        is_forced || unlisted_hosts.is_empty(),
        "hosts {unlisted_hosts:?} have slots or standbys but are not in hosts.toml; nothing was erased. List them, or pass \
         --force to erase the other hosts"
    );
    Ok(unlisted_hosts)
}

/// Renames the credential if an enclave may still run at a silent address.
fn confirm_erasure(volume: &VolumeIdentity, directory: &ClusterDirectory) -> Result<()> {
    if volume.check_no_member_answers()? { Ok(()) } else { directory.remove_volume_files(None, None) }
}

/// Returns the highest epoch, with which each host repeats the check for a signer at the moment at which it erases.
fn check_volume_is_unused(cluster: &Cluster, entry: &VolumeEntry) -> Result<Epoch> {
    let volume = &VolumeIdentity::from_layout(&cluster.get_layout().extract_volume(entry));
    let usage = Usage::wait_for_no_signer(volume, || {
        let status = cluster.get_status();
        status.check_releases().map(|()| Usage::from_status(&status.extract_volume(entry)))
    })?;
    usage.check_no_migration(volume, cluster.directory(), || cluster.probe_lifecycle(entry))?;
    Ok(usage.get_max_epoch())
}

impl HostSet {
    /// Returns whether the directory names the volume, by its credential or by its local host's lock.
    fn is_own_volume(&self, volume_id: ArrayId) -> Result<bool> {
        Ok(self.directory.find_credential_id() == Some(volume_id)
            || (self.deployment.local && self.directory.is_local_lock_file_held()?))
    }

    /// Returns the directory's layout, or else that of its own volume from the hosts.
    fn find_erased_layout(&self) -> Result<Option<Layout>> {
        let is_local = self.deployment.local;
        let saved = if is_local {
            self.directory.find_local_layout()
        } else {
            load_layout(&self.directory).ok().flatten()
        };
        let credential_id = self.directory.find_credential_id();
        let has_own_host = is_local && self.directory.is_local_lock_file_held()?;
        if let Some((layout, credential_id)) = saved.as_ref().zip(credential_id) {
            ensure!(
                has_own_host || layout.volume_id == credential_id,
                "the layout in {} names volume {}, and its credential volume {}; nothing was erased. Move away the \
                 file of the volume that must stay",
                self.directory.path().display(),
                VolumeId(layout.volume_id),
                VolumeId(credential_id)
            );
        }
        let is_own = |volume_id| self.is_own_volume(volume_id).unwrap_or(false);
        Ok(saved.or_else(|| {
            let layouts = self.query_layouts().into_iter();
            layouts
                .filter(|layout| is_own(layout.volume_id) && self.keyring.verify_layout(layout).is_ok())
                .max_by_key(|layout| layout.generation)
        }))
    }

    /// Returns once every host has reported that it erased its slots, and that it runs no enclave.
    fn erase_hosts(&self, array_ids: Vec<ArrayId>, max_epoch: Option<Epoch>) -> Result<()> {
        let has_first_volume = self.volume_id.is_none_or(|id| array_ids.contains(&id));
        self.run_on_every_host(move |client| {
            let create_request = |max_epoch| {
                Request::Change(ChangeRequest::EraseArrays { array_ids: array_ids.clone(), max_epoch })
            };
            if max_epoch.is_some() {
                client.send_request::<()>(create_request(max_epoch))?;
            }
            let request = create_request(None);
            if !has_first_volume {
                return client.send_request(request);
            }
            // Only `EraseVolume` ends a local host of release 0.3.0. It names the first volume alone.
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
            format!(
                "not every host was erased, so the credential is kept: {}. Run `down` again. If a host is gone for \
                 good, remove it from hosts.toml first",
                errors.join("; ")
            )
        })
    }
}
