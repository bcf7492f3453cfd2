//! Retires hosts, and readmits them. `commit_generation` enforces the retirement.

use std::collections::BTreeSet;

use anyhow::Result;

use super::Cluster;
use crate::{ClusterStatus, Layout};

impl Cluster {
    /// Lets later commands give the hosts of `names` members and standbys again. Returns whether each was retired.
    pub fn readmit_hosts(&self, names: &[String]) -> Result<Vec<bool>> {
        let get_name = |name: &String| Ok(self.deployment().get_host(name)?.name.clone());
        let (names, _lock) =
            (names.iter().map(get_name).collect::<Result<Vec<_>>>()?, self.hosts.lock_directory()?);
        let (status, base) = (self.settle_layout()?, self.get_layout());
        let mut layout = Layout::clone(&base);
        let retired_hosts = self.edit_retired_hosts(&mut layout);
        let results = Vec::from_iter(names.iter().map(|name| retired_hosts.remove(name)));
        if results.contains(&true) {
            self.commit_generation(&base, layout, &status)?;
        }
        Ok(results)
    }

    /// `layout` is an edited copy of the current one, from which it gets its retired hosts if it records none.
    pub(super) fn edit_retired_hosts<'a>(&self, layout: &'a mut Layout) -> &'a mut BTreeSet<String> {
        layout
            .retired_hosts
            .get_or_insert_with(|| self.get_layout().list_retired_hosts(&self.deployment().hosts))
    }
}

pub(super) fn is_retired(status: &ClusterStatus, host_name: &str) -> bool {
    status.hosts.iter().any(|host| host.name == host_name && host.is_retired)
}

/// Adds the retired hosts that answer to the `error` of a placement.
pub(super) fn explain_retired_hosts(error: anyhow::Error, status: &ClusterStatus) -> anyhow::Error {
    match status.list_running_retired_hosts().as_slice() {
        [] => error,
        names => error
            .context(format!("the retired hosts {names:?} take no slots without `ramvault readmit-host`")),
    }
}

impl ClusterStatus {
    /// Returns the names of the retired hosts that answer.
    pub fn list_running_retired_hosts(&self) -> Vec<&str> {
        let hosts = self.hosts.iter().filter(|host| host.is_retired && host.error.is_none());
        hosts.map(|host| host.name.as_str()).collect()
    }
}
