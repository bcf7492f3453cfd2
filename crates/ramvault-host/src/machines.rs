//! Hosts on one machine fail together, so they cannot be in two failure domains (`journal/failure-domains.md`).
//!
//! A machine's identity is its kernel's `boot_id`. Containers share it, and machines with a cloned disk do not.

use std::collections::BTreeMap;

use anyhow::{Result, bail};

use crate::{ClusterStatus, HostStatus, SlotStatus};

/// Returns two hosts with one machine and two domains, and the number of machines. Only hosts that answer count.
fn find_shared_machine(hosts: &[HostStatus]) -> Option<([&HostStatus; 2], usize)> {
    let (mut first_hosts, mut pair) = (BTreeMap::new(), None);
    for (boot_id, host) in hosts.iter().filter_map(|host| Some((host.boot_id.as_ref()?, host))) {
        let first = *first_hosts.entry(boot_id).or_insert(host);
        pair = pair.or((first.domain != host.domain).then_some([first, host]));
    }
    Some((pair?, first_hosts.len()))
}

/// Fails if two failure domains share a machine, unless all hosts do. Every host of `hosts` has answered.
pub(crate) fn check_machines(hosts: &[HostStatus]) -> Result<()> {
    check_shared_machine(hosts, matches!(find_shared_machine(hosts), Some((_, 1))))
}

fn check_shared_machine(hosts: &[HostStatus], is_one_machine: bool) -> Result<()> {
    match find_shared_machine(hosts) {
        Some(([first, second], _)) if !is_one_machine => bail!(
            "hosts {} and {} run on one machine, but have the failure domains {} and {}; give them the same domain in \
             hosts.toml",
            first.name,
            second.name,
            first.domain,
            second.domain
        ),
        _ => Ok(()),
    }
}

impl ClusterStatus {
    /// Fails if two failure domains share a machine, unless every live member is on it.
    pub(crate) fn check_machines(&self) -> Result<()> {
        check_shared_machine(&self.hosts, self.is_test_deployment())
    }

    /// Returns whether one machine has several failure domains, every host that answers, and every live member.
    pub fn is_test_deployment(&self) -> bool {
        let has_boot_id =
            |name: &str| self.hosts.iter().any(|host| host.name == name && host.boot_id.is_some());
        let may_be_remote = |member: &SlotStatus| {
            member.holds_slot() && !has_boot_id(&member.host) && !member.address.ip().is_loopback()
        };
        matches!(find_shared_machine(&self.hosts), Some((_, 1))) && !self.iter_members().any(may_be_remote)
    }
}
