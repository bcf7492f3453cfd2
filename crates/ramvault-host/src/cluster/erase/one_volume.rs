//! Erases one of a deployment's volumes, and spares the others (`journal/several-volumes.md`).
//!
//! The members are wiped before the layout says so. Any later command may complete an interrupted proposal, long after
//! the check for a signer.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use ramvault_protocol::{ArrayId, Epoch};

use super::{
    EraseScope, Erasure, check_every_host_is_erased, check_unlisted_hosts, check_volume_is_unused,
    confirm_erasure, record_erased_volume, stop_local_host,
};
use crate::cluster::commit::{CONFLICT_MESSAGE, has_volume_on_hosts};
use crate::cluster::{Cluster, HostSet, is_reachable, load_layout};
use crate::control::{Access, ChangeRequest, HostClient, Request};
use crate::status::STATUS_TIMEOUT;
use crate::volume_identity::VolumeIdentity;
use crate::{ClusterDirectory, ClusterStatus, LOCAL_HOST_NAME, Layout, VolumeEntry};

impl Cluster {
    /// Returns `None` unless a volume was added to the directory's deployment, or the directory was made for one.
    /// It changes no file, and leaves unusable ones to the erasure of a whole deployment.
    pub(super) fn open_shared_deployment(directory: &ClusterDirectory) -> Result<Option<Self>> {
        let selection = directory.load_volume_selection()?;
        let mut hosts = match HostSet::load(directory, None) {
            Err(_) if selection.file.is_none() => return Ok(None),
            result => result?,
        };
        let local_layout = hosts.deployment.local.then(|| directory.find_local_layout()).flatten();
        let saved = local_layout.or_else(|| load_layout(directory).ok().flatten()).map(Arc::new);
        let layout = match saved {
            Some(saved) => hosts.fetch_newer_layout(&saved, STATUS_TIMEOUT).or(Some(saved)),
            None => {
                let layouts = hosts.query_verified_layouts(STATUS_TIMEOUT);
                let named = selection.get_named_id().and_then(|id| layouts.find_deployment(id));
                named.or_else(|| layouts.select_served_volume())
            }
        };
        Ok(layout.filter(|layout| layout.has_added_volumes() || selection.file.is_some()).map(|layout| {
            hosts.volume_id = Some(layout.volume_id);
            Self::new(hosts, layout)
        }))
    }

    pub(super) fn erase_in_deployment(&self, scope: &EraseScope, is_forced: bool) -> Result<Erasure> {
        self.hosts.keyring.select_key(Access::Change)?;
        let _lock = self.hosts.lock_directory()?;
        let status = self.get_status();
        let errors = Vec::from_iter(status.hosts.iter().filter_map(|host| host.error.as_ref()));
        ensure!(
            self.deployment().local || errors.len() < status.hosts.len(),
            "no host answers, so nothing was erased: {}",
            errors[0]
        );
        let erased_id = match scope {
            EraseScope::AllVolumes => {
                ensure!(is_forced, "--all checks no volume for a signer or a migration, so it needs --force");
                return self.erase_deployment(scope, |_| true, None);
            }
            EraseScope::DirectoryVolume => self.find_own_volume()?,
            // The caller has compared it with the volume's key, so it needs no credential.
            EraseScope::LostVolume => {
                let id = self.get_volume()?.id;
                self.hosts.save_volume_id(Some(id))?;
                Some(id)
            }
            EraseScope::Volume(name) => {
                let volume =
                    self.get_layout().list_volumes().into_iter().find(|volume| volume.get_name() == *name);
                Some(
                    volume
                        .with_context(|| {
                            format!("the deployment has no volume {name}; see `ramvault status`")
                        })?
                        .id,
                )
            }
        };
        let Some(id) = erased_id else {
            // Any new generation ends the initial members of an interrupted `create`.
            if has_volume_on_hosts(&status) && !self.is_local_cluster_gone()? {
                self.retry_on_conflict(|| self.commit_erasure(None))?;
            }
            return Ok(Erasure::NoVolume);
        };
        let is_dispensable = |volume: &VolumeEntry| volume.is_erased || volume.id == id;
        if !has_volume_on_hosts(&status) || self.is_local_cluster_gone()? {
            // This erasure checks for no signer, and a silent host may still serve one.
            ensure!(
                self.deployment().local || errors.is_empty(),
                "only hosts without a layout answer, so nothing was erased. If a host is gone for good, remove it \
                 from hosts.toml: {}",
                errors[0]
            );
            // The deployment was erased from another directory. A host that still has another volume refuses.
            return self.erase_deployment(scope, is_dispensable, None);
        }
        let has_other_volume = || !self.get_layout().list_volumes().iter().all(is_dispensable);
        let has_volume = || self.get_layout().find_volume(id).is_some();
        if !has_volume() {
            // The next generation completes or voids the proposal of its `create`. The checks below come after that.
            self.retry_on_conflict(|| self.commit_erasure(None))?;
        }
        let mut max_epoch = None;
        if let Some(volume) = self.get_layout().find_volume(id).filter(|volume| !volume.is_erased) {
            max_epoch = (!is_forced).then(|| check_volume_is_unused(self, &volume)).transpose()?;
            check_unlisted_hosts(self, is_forced)?;
            // No member is wiped unless the layout can change.
            let status = has_other_volume().then(|| self.settle_layout()).transpose()?;
            self.check_remaining_acceptors(id)?;
            max_epoch.map_or(Ok(()), |epoch| self.wipe_unused_cache(&volume, epoch))?;
            if let Some(status) = status {
                self.wipe_volume(id, max_epoch.take(), &status)?;
            }
        }
        let commit_erasure =
            || if has_volume() && has_other_volume() { self.commit_erasure(Some(id)) } else { Ok(()) };
        self.retry_on_conflict(commit_erasure)
            .context("the volume's members may be wiped, but the layout still has it; run `down` again")?;
        if has_other_volume() {
            self.finish_erasure(id)
        } else {
            self.erase_deployment(scope, is_dispensable, max_epoch)
        }
    }

    /// Fails if other volumes would remain after the erasure of `id`, but no host that could decide their layout.
    fn check_remaining_acceptors(&self, id: ArrayId) -> Result<()> {
        let mut layout = Layout::clone(&self.get_layout());
        layout.erase_volume(id);
        ensure!(
            layout.list_live_volumes().is_empty() || layout.has_acceptors(),
            "every slot of the other volumes is on a host that is declared dead; nothing was erased. First erase those \
             volumes with --volume and --force, or pass --all --force"
        );
        Ok(())
    }

    /// Returns `None` if no `create` in the directory got as far as a credential.
    fn find_own_volume(&self) -> Result<Option<ArrayId>> {
        let (selection, path) = (*self.hosts.selection.lock(), self.directory().path().display());
        let id = selection.get_named_id();
        ensure!(
            // An added volume's directory has `volume.json`, so its credential is only a delivered copy here.
            selection.file.is_some() || id == Some(self.get_layout().volume_id),
            "the deployment has had several volumes, and {path} has neither volume.json nor the credential of the \
             first; nothing was erased. Pass --volume with a name from `ramvault status`"
        );
        ensure!(
            selection.credential_id.is_none() || selection.credential_id == id,
            "volume.json and the credential in {path} name different volumes; nothing was erased. Pass --volume with \
             a name from `ramvault status`"
        );
        Ok(id)
    }

    fn is_local_cluster_gone(&self) -> Result<bool> {
        if !self.deployment().local || self.directory().is_local_host_alive()? {
            return Ok(false);
        }
        let host_directory = self.directory().resolve_deployment_directory()?;
        ensure!(
            host_directory.find_enclaves(LOCAL_HOST_NAME)?.is_empty(),
            "the host is not running, and its enclaves may serve several volumes; restart it with `ramvault up --dir \
             {}`, or pass --all --force",
            host_directory.path().display()
        );
        Ok(true)
    }

    fn wipe_volume(&self, id: ArrayId, max_epoch: Option<Epoch>, status: &ClusterStatus) -> Result<()> {
        let array_ids = self.get_layout().list_array_ids(|volume| volume.id == id);
        let request = ChangeRequest::WipeArrays { array_ids, max_epoch };
        let send_request =
            move |client: &HostClient| client.send_request::<()>(Request::Change(request.clone()));
        let result = self.hosts.run_on_hosts(|host| is_reachable(status, &host.name), send_request);
        result.map(drop).context("not every host has wiped the volume, so the credential is kept")
    }

    /// Without `id`, the new generation changes nothing.
    fn commit_erasure(&self, id: Option<ArrayId>) -> Result<()> {
        let generation = self.get_layout().generation;
        let (status, base) = (self.settle_layout()?, self.get_layout());
        if id.and_then(|id| base.find_volume(id)).is_some_and(|volume| volume.is_erased) {
            self.publish_layout(base, &status);
            return Ok(());
        }
        // The caller's check for another volume is outdated then.
        ensure!(base.generation == generation, CONFLICT_MESSAGE);
        let mut layout = Layout::clone(&base);
        id.into_iter().for_each(|id| layout.erase_volume(id));
        self.commit_generation(&base, layout, &status)
    }

    fn finish_erasure(&self, id: ArrayId) -> Result<Erasure> {
        let (layout, selection) = (self.get_layout(), *self.hosts.selection.lock());
        let is_own = selection.get_named_id() == Some(id);
        if is_own {
            self.hosts.save_volume_id(Some(id))?;
        }
        let request =
            ChangeRequest::ConfirmErasure { array_ids: layout.list_array_ids(|volume| volume.id == id) };
        let has_existed = layout.find_volume(id).is_some();
        if has_existed {
            self.hosts
                .run_on_every_host(move |client| client.send_request(Request::Change(request.clone())))
                .context("the volume is removed from the layout, and each host wipes its members when it learns that")?;
        }
        // The volume is erased whether or not the others can use its room.
        self.refresh_standbys(None, None).ok();
        if is_own {
            self.directory().remove_volume_files(has_existed.then_some(id), Some(&layout))?;
        }
        let remaining_count = self.get_layout().list_live_volumes().len();
        Ok(if has_existed { Erasure::Volume { remaining_count } } else { Erasure::NoVolume })
    }

    /// A host refuses if it serves a volume that `is_erased` does not accept.
    fn erase_deployment(
        &self,
        scope: &EraseScope,
        is_erased: impl Fn(&VolumeEntry) -> bool,
        max_epoch: Option<Epoch>,
    ) -> Result<Erasure> {
        let (layout, directory) = (self.get_layout(), self.directory());
        if !self.deployment().local || directory.is_local_host_alive()? {
            self.hosts.erase_hosts(layout.list_array_ids(&is_erased), max_epoch)?;
        }
        if self.deployment().local {
            stop_local_host(&directory.resolve_deployment_directory()?, &layout)?;
        }
        let unlisted_hosts = &check_unlisted_hosts(self, true)? - &layout.dead_hosts;
        if !unlisted_hosts.is_empty() {
            check_every_host_is_erased(self, scope, &unlisted_hosts)?;
        }
        confirm_erasure(&VolumeIdentity::from_layout(&layout), directory)?;
        let mut erased_ids = layout.list_volumes().into_iter().filter(is_erased).map(|volume| volume.id);
        let selection = *self.hosts.selection.lock();
        if selection.file.is_none() && !self.deployment().local {
            selection.select_id(&layout).into_iter().for_each(|id| record_erased_volume(directory, id));
        }
        let credential_id = selection.credential_id;
        directory.remove_executables()?;
        directory.remove_volume_files(erased_ids.find(|&id| Some(id) == credential_id), Some(&layout))?;
        Ok(Erasure::Deployment)
    }
}
