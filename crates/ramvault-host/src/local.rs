//! A cluster of one host on loopback.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ramvault::Credential;

use crate::control::{ChannelError, HostClient, Keyring, Request};
use crate::files::{create_private_directory, load_json, remove_path, try_lock_directory, try_lock_file};
use crate::supervisor::OrphanedEnclave;
use crate::volume_identity::VolumeIdentity;
use crate::{
    AddressTranslator, Build, Cluster, ClusterDirectory, Deployment, Host, HostConfig, KeyKind, Layout,
    PortReservation, Supervisor, VolumeOptions,
};

pub const LOCAL_HOST_NAME: &str = "local";
/// A loopback port refuses or accepts at once, unless its backlog is full.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// A directory in which the local host can start. Keep it until the host listens.
pub struct LocalPreparation {
    /// The control address.
    pub address: SocketAddr,
    /// The enclaves of a dead host still run, so the host will adopt them, and no volume may be created.
    pub has_volume: bool,
    /// The directory had a volume whose enclaves are all gone.
    pub had_dead_volume: bool,
    _reservations: Vec<PortReservation>,
}

/// Writes the keys and the deployment file of a local cluster, and removes what a dead one left. It changes
/// no file of a volume that may be alive. The caller holds [`ClusterDirectory::lock_local_cluster`].
pub fn prepare_local_directory(directory: &ClusterDirectory) -> Result<LocalPreparation> {
    let (deployment_path, shown_path) = (directory.get_deployment_path(), directory.path().display());
    let deployment = deployment_path.exists().then(|| Deployment::load(&deployment_path)).transpose()?;
    ensure!(
        deployment.as_ref().is_none_or(|deployment| deployment.local),
        "{shown_path} describes a deployment on other machines; use `ramvault create`, or another --dir"
    );
    directory.wait_for_lock_release(LOCAL_HOST_NAME);
    ensure!(
        !directory.is_local_lock_file_held()?,
        "a cluster is already running in {shown_path}; `ramvault down` stops it"
    );
    ensure!(
        !directory.is_local_host_alive()?,
        "a host is already running under the path or the hosts.toml of {shown_path}, and may belong to a directory \
         that was moved or copied; use another --dir, without a hosts.toml"
    );
    directory.wait_for_exiting_enclaves(LOCAL_HOST_NAME)?;
    let has_volume = !directory.find_enclaves(LOCAL_HOST_NAME)?.is_empty();
    let had_dead_volume = !has_volume && directory.get_credential_path().exists();
    if has_volume {
        directory.check_geometry(LOCAL_HOST_NAME)?;
        let layout = directory.find_local_layout().with_context(|| {
            format!(
                "enclaves of {shown_path} are running, but their layout is missing; if their directory was moved, \
                 move it back. `ramvault down --force` erases them"
            )
        })?;
        let array_ids = VolumeIdentity::from_layout(&layout).list_array_ids();
        let enclaves = directory.query_orphaned_enclaves(LOCAL_HOST_NAME)?;
        ensure!(
            enclaves
                .iter()
                .flat_map(|enclave| enclave.statuses.iter().flatten())
                .all(|status| array_ids.contains(&status.array_id)),
            "enclaves of another volume were started from {shown_path}; move their directory back"
        );
    } else {
        let paths = directory.list_volume_paths()?;
        if let Some(path) = paths.iter().find(|path| path.exists() && deployment.is_none()) {
            bail!(
                "{} exists, and without hosts.toml its volume may be running on other machines; use another --dir",
                path.display()
            );
        }
        let volume = directory.identify_local_volume(directory.find_local_layout().as_ref());
        volume.iter().try_for_each(|volume| volume.check_no_member_answers().map(drop))?;
        // Nobody saw the volume erased, so its credential is renamed, not deleted.
        directory.remove_volume_files(None, None)?;
        directory.remove_executables()?;
        remove_path(&directory.get_volume_path())?;
        directory.remove_local_host_state()?;
        KeyKind::ALL.into_iter().try_for_each(|kind| directory.generate_key(kind).map(drop))?;
    }
    create_private_directory(&directory.get_host_path(LOCAL_HOST_NAME))?;
    if let Some(deployment) = deployment.filter(|_| has_volume) {
        let address = deployment.get_host(LOCAL_HOST_NAME)?.resolve_address(None)?;
        return Ok(LocalPreparation { address, has_volume, had_dead_volume, _reservations: Vec::new() });
    }
    let reserve_port = || PortReservation::reserve_address(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    let [control, metrics] = [reserve_port()?, reserve_port()?];
    Deployment::new_local(control.address(), metrics.address()).save(&deployment_path)?;
    Ok(LocalPreparation {
        address: control.address(),
        has_volume,
        had_dead_volume,
        _reservations: vec![control, metrics],
    })
}

impl ClusterDirectory {
    /// Excludes another `up` or `down` until the result is dropped. Deleting a file does not lift it.
    pub fn lock_local_cluster(&self) -> Result<File> {
        let path = self.path().join("hosts");
        create_private_directory(&path)?;
        try_lock_directory(&path)?.with_context(|| {
            format!("`ramvault up` or `down` is already running in {}", self.path().display())
        })
    }

    /// Also finds a host that the locks do not show: one of an older release whose lock file is deleted, or
    /// the host of the directory that this one is a copy of.
    pub(crate) fn is_local_host_alive(&self) -> Result<bool> {
        if self.is_host_running(LOCAL_HOST_NAME)? {
            return Ok(true);
        }
        if !self.get_deployment_path().exists() {
            return Ok(false);
        }
        let host = Deployment::load(&self.get_deployment_path())?.hosts.remove(0);
        let is_listening = |host: &HostConfig| -> Result<bool> {
            Ok(host.resolve_public_addresses()?.iter().any(is_port_open))
        };
        if !is_listening(&host)? {
            return Ok(false);
        }
        // Only a failed handshake shows that another program has taken the port.
        let Ok(keyring) = Keyring::load_for_operator(self) else { return Ok(true) };
        let client = HostClient { host, keyring, volume_id: None };
        match client.send_request::<Option<Layout>>(Request::GetLayout {
            known_generation: u64::MAX,
            is_header_only: false,
        }) {
            Ok(_) => Ok(true),
            Err(error) if matches!(error.downcast_ref(), Some(ChannelError::Handshake)) => Ok(false),
            Err(_) => is_listening(&client.host),
        }
    }

    /// Returns the host's own layout, or else the operator's copy.
    pub(crate) fn find_local_layout(&self) -> Option<Layout> {
        let paths = [self.get_host_state_path(LOCAL_HOST_NAME), self.get_layout_path()];
        paths.iter().find_map(|path| Layout::load(path).ok())
    }

    /// Unlike its path and its `hosts.toml`, the lock follows a moved directory and is not copied.
    pub(crate) fn is_local_lock_file_held(&self) -> Result<bool> {
        let path = self.get_host_lock_path(LOCAL_HOST_NAME);
        Ok(path.exists() && try_lock_file(&path)?.is_none())
    }

    /// Returns the volume of `layout`, or else that of the credential.
    pub(crate) fn identify_local_volume(&self, layout: Option<&Layout>) -> Option<VolumeIdentity> {
        layout.map(VolumeIdentity::from_layout).or_else(|| {
            let credential = Credential::load(self.get_credential_path()).ok()?;
            Some(VolumeIdentity::from_credential(&credential, load_json(&self.get_addresses_path()).ok()))
        })
    }

    /// Returns the enclaves of `volume` that a dead host left. Those of a directory that had this path before are
    /// found under it too.
    pub(crate) fn find_own_enclaves(
        &self,
        volume: &VolumeIdentity,
        layout: Option<&Layout>,
    ) -> Result<Vec<OrphanedEnclave>> {
        let array_ids = volume.list_array_ids();
        let (enclaves, foreign): (Vec<_>, Vec<_>) =
            (self.query_orphaned_enclaves(LOCAL_HOST_NAME)?.into_iter()).partition(|enclave| {
                enclave.statuses.iter().flatten().all(|status| array_ids.contains(&status.array_id))
            });
        OrphanedEnclave::check_shared_enclaves_answer(&enclaves)?;
        let is_own_path = foreign.is_empty() && enclaves.iter().any(|enclave| enclave.statuses.is_some());
        let has_own_port = |enclave: &OrphanedEnclave| {
            let mut members = layout.into_iter().flat_map(Layout::iter_members);
            members.any(|(id, member)| (Some(id), member.address.port()) == (enclave.id, enclave.port))
        };
        let unknown = enclaves
            .iter()
            .filter(|enclave| enclave.statuses.is_none() && !is_own_path && !has_own_port(enclave));
        let pids: Vec<_> = unknown.map(OrphanedEnclave::get_pid).collect();
        ensure!(
            pids.is_empty(),
            "the enclaves with pids {pids:?} do not answer, and may belong to another volume; resume or end them"
        );
        Ok(enclaves)
    }

    /// Removes what the host knows of its volume. Its keys and its log stay.
    pub(crate) fn remove_local_host_state(&self) -> Result<()> {
        let state_path = self.get_host_state_path(LOCAL_HOST_NAME);
        let paths =
            ["votes.json", "votes-stamp.json", "drain.json"].map(|name| state_path.with_file_name(name));
        paths.iter().chain([&state_path]).try_for_each(|path| remove_path(path))
    }
}

fn is_port_open(address: &SocketAddr) -> bool {
    !TcpStream::connect_timeout(address, CONNECT_TIMEOUT)
        .is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionRefused)
}

/// A local cluster whose host runs inside this process. Dropping it kills the enclaves.
pub struct LocalCluster {
    host: Host,
    cluster: Cluster,
}

impl LocalCluster {
    /// Signs `enclave_path` as release 1, creates a volume, and returns once it is healthy.
    pub fn start(
        directory: &Path,
        options: &VolumeOptions,
        enclave_path: &Path,
        translator: Option<Arc<dyn AddressTranslator>>,
    ) -> Result<Self> {
        let directory = ClusterDirectory::new(directory);
        let _lock = directory.lock_local_cluster()?;
        let preparation = prepare_local_directory(&directory)?;
        ensure!(
            !preparation.has_volume,
            "enclaves of {} are running; `ramvault down` erases them",
            directory.path().display()
        );
        let host = Host::start(&directory, LOCAL_HOST_NAME, translator)?;
        let build = Build::sign(enclave_path, 1, &directory.load_release_key()?)?;
        let cluster = Cluster::create(&directory, options, &build, &|_, _, _| ())?;
        Ok(Self { host, cluster })
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn supervisor(&self) -> &Supervisor {
        self.host.supervisor()
    }
}
