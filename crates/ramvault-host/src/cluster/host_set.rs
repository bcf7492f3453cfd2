//! Requests to several hosts at once.

use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use ramvault::Geometry;
use ramvault_channel::Measurement;
use ramvault_protocol::ArrayId;

use super::{STATUS_TIMEOUT, save_layout};
use crate::agreement::is_acceptor;
use crate::control::{HostClient, Keyring, LayoutHeader, Request, query_hosts, query_hosts_bounded};
use crate::directory::{VolumeFile, VolumeSelection};
use crate::files::try_lock_file;
use crate::layout::{ReportedLayouts, download_layouts, query_headers};
use crate::{ClusterDirectory, Deployment, HostConfig, Layout};

/// For one host's copy of a layout, which has up to tens of megabytes.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(15);

/// The hosts of a cluster directory, with or without a volume.
pub(super) struct HostSet {
    pub directory: ClusterDirectory,
    pub deployment: Deployment,
    pub keyring: Arc<Keyring>,
    /// That of the layout.
    pub volume_id: Option<ArrayId>,
    pub selection: Mutex<VolumeSelection>,
    /// The hosts that `create_clients` omits, each with the error of the request that it left unanswered.
    pub silent_hosts: BTreeMap<String, String>,
}

pub(crate) struct DirectoryLock(File);

impl DirectoryLock {
    /// Excludes other commands that change the layout from this directory, whose files they would share, or from one
    /// that links to it.
    pub fn acquire(directory: &ClusterDirectory) -> Result<Self> {
        let path = directory.path().join("lock");
        try_lock_file(&path)?
            .map(Self)
            .with_context(|| format!("another `create`, `move` or `upgrade` holds {}", path.display()))
    }
}

impl Drop for DirectoryLock {
    /// A close alone keeps the lock while a child that another thread has forked holds the descriptor.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

impl HostSet {
    pub fn load(directory: &ClusterDirectory, volume_id: Option<ArrayId>) -> Result<Self> {
        let deployment = Deployment::load(&directory.get_deployment_path())?;
        let keyring = Keyring::load_for_operator(directory)?;
        Ok(Self {
            directory: directory.clone(),
            deployment,
            keyring,
            volume_id,
            selection: Mutex::new(directory.load_volume_selection()?),
            silent_hosts: BTreeMap::new(),
        })
    }

    pub fn create_client(&self, host: &HostConfig) -> HostClient {
        HostClient { host: host.clone(), keyring: self.keyring.clone(), volume_id: self.volume_id }
    }

    pub fn create_clients(&self, filter: impl Fn(&HostConfig) -> bool) -> Vec<HostClient> {
        self.deployment
            .hosts
            .iter()
            .filter(|host| filter(host) && !self.silent_hosts.contains_key(&host.name))
            .map(|host| self.create_client(host))
            .collect()
    }

    /// Runs `task` on the selected hosts concurrently, and fails if any of them does.
    pub fn run_on_hosts<T: Send + 'static>(
        &self,
        filter: impl Fn(&HostConfig) -> bool,
        task: impl Fn(&HostClient) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        query_hosts_bounded(self.create_clients(filter), task).into_iter().collect()
    }

    pub fn lock_directory(&self) -> Result<DirectoryLock> {
        DirectoryLock::acquire(&self.directory)
    }

    pub fn save_volume_id(&self, volume_id: Option<ArrayId>) -> Result<()> {
        self.selection.lock().file = Some(VolumeFile { volume_id });
        self.directory.save_volume_id(volume_id)
    }

    /// Returns the hosts' newest layout, so that a volume outlives its operator's directory. It is one with the
    /// volume that the directory names, if it names any.
    /// It fails if it finds none and a host is silent, except in a local cluster, whose host `down` stops.
    pub fn restore_layout(&self) -> Result<Option<Arc<Layout>>> {
        let answers = query_headers(self.create_clients(|_| true), 0, STATUS_TIMEOUT);
        let silent_count = self.deployment.hosts.len() - answers.len();
        let claims =
            Vec::from_iter(answers.into_iter().filter_map(|(client, header)| Some((client, header?))));
        let downloads = download_layouts(claims.clone(), DOWNLOAD_TIMEOUT);
        // Each host counts for the deployment that it names.
        let layouts = claims.iter().filter_map(|(client, header)| {
            Some((client.host.name.clone(), downloads.find_newest(header.volume_id)?))
        });
        let (layouts, volume_id) = (ReportedLayouts(layouts.collect()), self.selection.lock().get_named_id());
        let newest = match volume_id {
            Some(volume_id) => layouts.find_deployment(volume_id),
            None => layouts.select_served_volume().or_else(|| layouts.select_volume(|_| true)),
        };
        ensure!(
            newest.is_some() || silent_count == 0 || self.deployment.local,
            "{} has no volume of its own, and {silent_count} of {} hosts do not answer whether they have one",
            self.directory.path().display(),
            self.deployment.hosts.len()
        );
        // The files are a cache here, and a read-only directory must not fail `status`.
        Ok(newest.inspect(|layout| drop(save_layout(self, layout))))
    }

    /// Returns a later generation than `layout` that a host names within `header_timeout`.
    pub fn fetch_newer_layout(&self, layout: &Layout, header_timeout: Duration) -> Option<Arc<Layout>> {
        download_newer_layout(
            layout,
            query_headers(self.create_clients(|_| true), layout.generation, header_timeout),
        )
    }

    /// Like [`Self::fetch_newer_layout`], but it waits only for a majority of the acceptors of `layout`.
    pub fn fetch_acceptors_layout(&self, layout: &Layout) -> Option<Arc<Layout>> {
        let clients = self.create_clients(|host| is_acceptor(layout, &host.name));
        let (answer_count, generation) = (clients.len() / 2 + 1, layout.generation);
        let (sender, receiver) = channel();
        for client in clients {
            let sender = sender.clone();
            let query = move || {
                query_headers(vec![client], generation, STATUS_TIMEOUT)
                    .pop()
                    .map(|answer| sender.send(answer).ok())
            };
            std::thread::Builder::new().spawn(query).ok();
        }
        drop(sender);
        download_newer_layout(layout, receiver.into_iter().take(answer_count).collect())
    }

    /// Omits the hosts that are silent, or whose layout the current keys do not verify.
    pub fn query_verified_layouts(&self, timeout: Duration) -> ReportedLayouts {
        let results = query_hosts(self.create_clients(|_| true), timeout, |client| {
            let layout: Option<Arc<Layout>> =
                client.send_request(Request::GetLayout { known_generation: 0, is_header_only: false })?;
            let layout = layout.context("the host has no layout")?;
            layout.validate().and_then(|()| client.keyring.verify_layout(&layout))?;
            Ok((client.host.name.clone(), layout))
        });
        ReportedLayouts(results.into_iter().flatten().collect())
    }

    /// Downloads a build that the cluster directory lacks from the first selected host that has it.
    /// It keeps a damaged copy, so the caller must not execute the file.
    pub fn restore_build(
        &self,
        measurement: Measurement,
        filter: impl Fn(&HostConfig) -> bool,
    ) -> Result<()> {
        if self.directory.get_executable_path(measurement).exists() {
            return Ok(());
        }
        self.download_build(measurement, filter)
    }

    pub fn download_build(
        &self,
        measurement: Measurement,
        filter: impl Fn(&HostConfig) -> bool,
    ) -> Result<()> {
        let clients = self.create_clients(filter);
        let download_build = |client: &HostClient| client.download_build(measurement, &self.directory);
        let mut result = Err(anyhow!("no host answers"));
        for client in &clients {
            result = result.or_else(|_| download_build(client));
        }
        result.with_context(|| format!("no reachable host has build {measurement}"))
    }

    /// Uploads a build from the cluster directory to the selected hosts that lack it. For that, it first replaces
    /// a damaged copy in the directory with another host's.
    pub fn distribute_build(
        &self,
        measurement: Measurement,
        filter: impl Fn(&HostConfig) -> bool,
    ) -> Result<()> {
        let answers = self.run_on_hosts(filter, move |client| {
            Ok((client.host.name.clone(), client.send_request(Request::HasBuild { measurement })?))
        })?;
        let lacks_build = |host: &HostConfig| answers.contains(&(host.name.clone(), false));
        if self.deployment.hosts.iter().any(lacks_build) && !self.directory.has_executable(measurement) {
            self.download_build(measurement, |host| !lacks_build(host))?;
        }
        let directory = self.directory.clone();
        self.run_on_hosts(lacks_build, move |client| {
            client.upload_build(directory.open_executable(measurement)?)
        })
        .map(drop)
    }

    pub fn get_domain_limit(&self, geometry: Geometry) -> usize {
        if self.deployment.local { geometry.slot_count() } else { geometry.loss_tolerance() }
    }
}

fn download_newer_layout(
    layout: &Layout,
    answers: Vec<(HostClient, Option<LayoutHeader>)>,
) -> Option<Arc<Layout>> {
    let claims = answers.into_iter().filter_map(|(client, header)| Some((client, header?)));
    let claims = claims.filter(|(_, header)| header.volume_id == layout.volume_id).collect();
    download_layouts(claims, DOWNLOAD_TIMEOUT)
        .find_newest(layout.volume_id)
        .filter(|newer| newer.is_newer_than(layout))
}
