//! Gives each host of a shared layout the address at which its enclaves' successors start.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use anyhow::{Context, Result};

use super::{Cluster, HostSet, is_reachable};
use crate::control::{ChangeRequest, HostClient, Request};
use crate::{ClusterStatus, HostConfig, Layout};

impl HostSet {
    /// Returns a new address of each selected host, which keeps the port until the next layout.
    pub(super) fn reserve_spare_addresses(
        &self,
        is_selected: impl Fn(&HostConfig) -> bool,
    ) -> Result<BTreeMap<String, SocketAddr>> {
        let reserve_address = |client: &HostClient| {
            let request = Request::Change(ChangeRequest::ReserveStandbys { count: 1 });
            let address = client.send_request::<Vec<SocketAddr>>(request)?.pop();
            let name = client.host.name.clone();
            Ok((
                name.clone(),
                address.with_context(|| format!("host {name} has no port for a spare address"))?,
            ))
        };
        Ok(self.run_on_hosts(is_selected, reserve_address)?.into_iter().collect())
    }
}

impl Layout {
    pub(super) fn remove_unused_spare_addresses(&mut self) {
        let used_hosts = BTreeSet::from_iter(self.arrays.iter().flat_map(|array| array.iter_hosts()));
        self.spare_addresses.retain(|host, _| used_hosts.contains(host.as_str()));
    }
}

impl Cluster {
    /// Returns the hosts with members or standbys that `status` reached, and that have no spare address.
    pub(super) fn list_hosts_without_spare(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> BTreeSet<String> {
        let hosts = layout.arrays.iter().flat_map(|array| array.iter_hosts());
        let hosts =
            hosts.filter(|&host| !layout.spare_addresses.contains_key(host) && is_reachable(status, host));
        hosts.map(str::to_owned).collect()
    }

    /// Commits a generation in which the hosts with members or standbys, and no others, have spare addresses,
    /// unless the layout needs no change. A host that `status` did not reach gets its address later.
    pub(super) fn assign_spare_addresses(&self, status: &ClusterStatus) -> Result<()> {
        let base = self.get_layout();
        let (names, mut layout) = (self.list_hosts_without_spare(&base, status), Layout::clone(&base));
        layout.remove_unused_spare_addresses();
        layout.spare_addresses.extend(self.hosts.reserve_spare_addresses(|host| names.contains(&host.name))?);
        if layout.has_same_plan(&base) { Ok(()) } else { self.commit_layout(&base, layout, status) }
    }

    /// Like [`Self::assign_spare_addresses`], but a literal layout stays literal.
    pub(super) fn update_spare_addresses(&self, status: &ClusterStatus) -> Result<()> {
        if self.get_layout().is_shared() { self.assign_spare_addresses(status) } else { Ok(()) }
    }
}
