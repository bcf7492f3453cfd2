//! A cluster of one host on loopback.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::files::{create_private_directory, remove_path};
use crate::{
    AddressTranslator, Build, Cluster, ClusterDirectory, Deployment, Host, KeyKind, PortReservation,
    Supervisor, VolumeOptions,
};

pub const LOCAL_HOST_NAME: &str = "local";

/// Writes the keys and the deployment file of a local cluster, and removes what a dead one left.
/// Keep the returned reservations until the host listens.
pub fn prepare_local_directory(directory: &ClusterDirectory) -> Result<[PortReservation; 2]> {
    let (deployment_path, shown_path) = (directory.get_deployment_path(), directory.path().display());
    ensure!(
        !directory.is_host_running(LOCAL_HOST_NAME)? && directory.find_enclaves(LOCAL_HOST_NAME)?.is_empty(),
        "a cluster is already running in {shown_path}; `ramvault down` stops it"
    );
    if deployment_path.exists() {
        ensure!(
            Deployment::load(&deployment_path)?.local,
            "{shown_path} describes a deployment on other machines; use `ramvault create`, or another --dir"
        );
        // No enclave runs, so the old volume cannot be recovered.
        directory.remove_volume_files()?;
        remove_path(&directory.get_host_state_path(LOCAL_HOST_NAME))?;
    }
    create_private_directory(&directory.get_host_path(LOCAL_HOST_NAME))?;
    for kind in KeyKind::ALL {
        directory.generate_key(kind)?;
    }
    let reserve_port = || PortReservation::reserve_address(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)));
    let [control, metrics] = [reserve_port()?, reserve_port()?];
    Deployment::new_local(control.address(), metrics.address()).save(&deployment_path)?;
    Ok([control, metrics])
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
        let _reservations = prepare_local_directory(&directory)?;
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
