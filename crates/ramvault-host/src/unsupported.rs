//! Refuses what only release 0.3.0 can convert. Its files have the same `format_version` as this release's.

use anyhow::{Result, bail, ensure};
use ramvault_protocol::RecoverError;

use crate::{ArrayRole, ClusterDirectory, ClusterStatus, HostStatus, Layout};

const UPGRADE_STEP: &str =
    "is older than protocol version 5; with release 0.3.0, run `ramvault upgrade` first";

impl Layout {
    pub(crate) fn check_geometry(&self) -> Result<()> {
        let cache = self.arrays.iter().find(|array| array.role == ArrayRole::Cache);
        Ok(ramvault::check_cache_geometry(cache.map(|array| array.genesis.geometry))?)
    }
}

impl ClusterDirectory {
    /// Checks `layout.json` and the state file of `host_name`. Their readers handle a missing or damaged file.
    pub(crate) fn check_geometry(&self, host_name: &str) -> Result<()> {
        let paths = [self.get_layout_path(), self.get_host_state_path(host_name)];
        paths.iter().flat_map(|path| Layout::load(path)).try_for_each(|layout| layout.check_geometry())
    }

    /// Checks the enclaves that a daemon would adopt. It only asks them for their status.
    pub(crate) fn check_enclave_releases(&self, host_name: &str) -> Result<()> {
        // The adoption reports an enclave to which no connection can be opened, and tries again.
        for enclave in self.query_dedicated_enclaves(host_name).unwrap_or_default() {
            let (Some(id), Some(statuses)) = (enclave.id, enclave.statuses) else { continue };
            ensure!(statuses.iter().all(|status| status.has_tag_check), "the enclave of {id} {UPGRADE_STEP}");
        }
        Ok(())
    }
}

impl ClusterStatus {
    /// Fails, and names the cause, unless `array` can take a `RecoverOrder`.
    pub(crate) fn check_majority_seal(&self, array: usize) -> Result<()> {
        if self.arrays[array].supports_majority_seal() {
            return Ok(());
        }
        // Such a daemon neither reports the members' support nor passes an order on.
        let is_old =
            |host: &&HostStatus| host.version.as_ref().is_some_and(|version| version.starts_with("0.3."));
        match self.hosts.iter().find(is_old) {
            Some(HostStatus { name, .. }) => bail!(
                "the daemon of host {name} is of release 0.3.0; install this release on every host, and run \
                 `ramvault restart-host` for each"
            ),
            None => bail!(RecoverError::Unsupported),
        }
    }

    /// Fails for a daemon or an enclave before release 0.3.0, which could end a member without this release's checks.
    pub fn check_releases(&self) -> Result<()> {
        for host in &self.hosts {
            if let Some(version) = host.version.as_ref().filter(|version| version.starts_with("0.2.")) {
                let name = &host.name;
                bail!(
                    "host {name} runs release {version}; install release 0.3.0 there, and run its `ramvault restart-host {name}` first"
                );
            }
        }
        match self.iter_members().find(|member| member.has_answered() && !member.report.has_tag_check) {
            Some(member) => bail!("the enclave of {} {UPGRADE_STEP}", member.get_id()),
            None => Ok(()),
        }
    }
}

#[test]
fn a_missing_majority_seal_names_an_old_daemon_before_the_members() {
    let text = r#"{"capacity": 1, "hosts": [], "arrays": [{"role": "home", "state": "unavailable", "loss_tolerance": -1,
        "members": [{"array": 0, "slot": 0, "host": "h0", "address": "127.0.0.1:1", "release": 2, "restart_count": 0,
        "resident_bytes": 0, "state": "voter", "join_segments": [0]}]}]}"#;
    let mut status: ClusterStatus = serde_json::from_str(text).unwrap();
    for (version, expected) in [("0.3.0", "the daemon of host h0"), ("0.4.0", "replaced every member")] {
        status.hosts =
            vec![HostStatus { name: "h0".into(), version: Some(version.into()), ..Default::default() }];
        let message = status.check_majority_seal(0).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
