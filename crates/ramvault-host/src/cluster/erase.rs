//! Stops every enclave of a cluster, which erases its volume.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::{Cluster, HostSet, load_layout};
use crate::control::{REQUEST_TIMEOUT, Request, query_hosts};
use crate::files::remove_path;
use crate::{ClusterDirectory, LOCAL_HOST_NAME};

const HOST_EXIT_TIMEOUT: Duration = Duration::from_secs(30);

impl Cluster {
    /// Erases the volume, even a partly created one, and removes its credential.
    ///
    /// If a host does not answer, the others are still erased, and the files stay for another attempt.
    pub fn erase(directory: &ClusterDirectory) -> Result<()> {
        let hosts = HostSet::load(directory, load_layout(directory)?.map(|layout| layout.volume_id))?;
        let is_local = hosts.deployment.local;
        if !is_local || directory.is_host_running(LOCAL_HOST_NAME)? {
            let results = query_hosts(hosts.create_clients(|_| true), REQUEST_TIMEOUT, |client| {
                client.send_request::<()>(Request::EraseVolume)
            });
            let errors: Vec<_> =
                results.iter().filter_map(|result| Some(format!("{:#}", result.as_ref().err()?))).collect();
            ensure!(errors.is_empty(), "not every host was erased: {}", errors.join("; "));
        }
        if is_local {
            let start = Instant::now();
            while directory.is_host_running(LOCAL_HOST_NAME)? {
                ensure!(
                    start.elapsed() < HOST_EXIT_TIMEOUT,
                    "the host did not exit within {HOST_EXIT_TIMEOUT:?}"
                );
                std::thread::sleep(Duration::from_millis(5));
            }
            // They outlive a host that was killed.
            directory.erase_enclaves(LOCAL_HOST_NAME)?;
            remove_path(&directory.get_host_state_path(LOCAL_HOST_NAME))?;
        }
        directory.remove_volume_files()
    }
}
