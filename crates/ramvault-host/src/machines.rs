//! Hosts on one machine fail together, so they cannot be in two failure domains (`journal/failure-domains.md`).
//!
//! A machine's identity is its kernel's `boot_id`. Containers share it, and machines with a cloned disk do not.

use std::collections::BTreeMap;

use anyhow::{Result, bail};

use crate::HostStatus;

/// Returns two hosts with one machine and two domains, and the number of machines. Only hosts that answer count.
fn find_shared_machine(hosts: &[HostStatus]) -> Option<([&HostStatus; 2], usize)> {
    let (mut first_hosts, mut pair) = (BTreeMap::new(), None);
    for (boot_id, host) in hosts.iter().filter_map(|host| Some((host.boot_id.as_ref()?, host))) {
        let first = *first_hosts.entry(boot_id).or_insert(host);
        pair = pair.or((first.domain != host.domain).then_some([first, host]));
    }
    Some((pair?, first_hosts.len()))
}

/// Fails if two failure domains share a machine, unless all hosts do.
pub(crate) fn check_machines(hosts: &[HostStatus]) -> Result<()> {
    if let Some(([first, second], 2..)) = find_shared_machine(hosts) {
        bail!(
            "hosts {} and {} run on one machine, but have the failure domains {} and {}; give them the same domain in \
             hosts.toml",
            first.name,
            second.name,
            first.domain,
            second.domain
        );
    }
    Ok(())
}

/// Returns whether several failure domains are all on one machine.
pub(crate) fn is_test_deployment(hosts: &[HostStatus]) -> bool {
    matches!(find_shared_machine(hosts), Some((_, 1)))
}
