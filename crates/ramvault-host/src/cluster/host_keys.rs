//! Lists each host's own key in the layout: when a command first sees it, and after a reinstallation.

use anyhow::{Context, Result, bail, ensure};

use super::{Cluster, HostSet};
use crate::Layout;
use crate::control::HostKeys;

impl HostSet {
    /// Returns `listed_keys`, and the keys that the other hosts have proved to this command.
    pub(super) fn collect_host_keys(&self, listed_keys: &HostKeys) -> HostKeys {
        let unlisted = self
            .deployment
            .hosts
            .iter()
            .filter(|host| !self.deployment.local && !listed_keys.contains_key(&host.name));
        let proved =
            unlisted.filter_map(|host| Some((host.name.clone(), self.keyring.get_proved_key(&host.name)?)));
        listed_keys.clone().into_iter().chain(proved).collect()
    }
}

impl Cluster {
    /// Lists the keys with which the hosts of `names` answer now. Returns their fingerprints, in the order of `names`.
    pub fn trust_hosts(&self, names: &[String]) -> Result<Vec<Option<String>>> {
        ensure!(!self.deployment().local, "the host of a local cluster needs no key of its own");
        let get_name = |name: &String| Ok(self.deployment().get_host(name)?.name.clone());
        let (names, _lock) =
            (names.iter().map(get_name).collect::<Result<Vec<_>>>()?, self.hosts.lock_directory()?);
        let remove_keys = |layout: &Layout| {
            let mut layout = layout.clone();
            layout.host_keys.retain(|name, _| !names.contains(name));
            self.hosts.keyring.set_host_keys(&layout.host_keys);
            layout
        };
        // The directory's layout may be outdated, and the layout's majority may need the votes of `names`.
        self.get_status();
        remove_keys(&self.get_layout());
        self.settle_layout()
            .context("the layout cannot change; if the volume is erased or lost, delete layout.json")?;
        let base = self.get_layout();
        let (mut layout, status) = (remove_keys(&base), self.get_status());
        for host in status.hosts.iter().filter(|host| names.contains(&host.name)) {
            if let Some(error) = &host.error {
                bail!("cannot learn the key of a host that does not answer: {error}");
            }
        }
        layout.host_keys = self.hosts.collect_host_keys(&layout.host_keys);
        let fingerprints =
            names.iter().map(|name| Some(layout.host_keys.get(name)?.get_fingerprint())).collect();
        if !layout.has_same_plan(&base) {
            self.commit_layout(&base, layout, &status)?;
        }
        Ok(fingerprints)
    }
}
