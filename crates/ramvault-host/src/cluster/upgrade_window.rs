//! The limit per failure domain in an array whose voters cannot check it, as during an upgrade from release 0.3.0.
//!
//! A host with an outdated layout can retake the slots that it had. So its domain gains no slot and no standby until
//! the host has the current layout (`journal/upgrade-window.md`).

use std::collections::BTreeSet;

use anyhow::{Result, bail};

use super::Cluster;
use crate::{ClusterStatus, HostStatus, Layout, SlotStatus, StandbyLayout};

impl Cluster {
    /// Fails if `layout` gives a slot or a standby to a domain in which a host may lack `base`. Returns a newer status if
    /// `status` predates `base`, because a host may have retaken a slot until it got that layout.
    pub(super) fn check_domain_gains(
        &self,
        base: &Layout,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> Result<Option<ClusterStatus>> {
        let gains = list_domain_gains(base, layout, status);
        let find_refusal = |status: &ClusterStatus| {
            gains.iter().filter(|(array, _)| !checks_domains(status, *array)).find_map(|(array, domain)| {
                let retired_hosts = base.list_retired_hosts(&self.deployment().hosts);
                let is_outdated = |host: &HostStatus| {
                    host.error.is_some() || host.layout_generation.is_some_and(|own| own < base.generation)
                };
                Some((array, domain, find_blocking_host(&status.hosts, &retired_hosts, domain, is_outdated)?))
            })
        };
        if find_refusal(status).is_none() {
            return Ok(None);
        }
        self.publish_layout(base.clone().into(), status);
        let scope = self.reports.lock().scope.take();
        let status = self.get_status();
        self.reports.lock().scope = scope;
        if let Some((array, domain, host)) = find_refusal(&status) {
            let remedy = match self.deployment().get_host(&host) {
                Ok(_) => "start its daemon, or choose a host of another domain",
                Err(_) => "list it in hosts.toml with its domain",
            };
            bail!(
                "failure domain {domain} can gain no slot or standby of array {array} until `ramvault upgrade` has \
                 finished, because host {host} has not confirmed layout generation {} and could retake its former \
                 slots; {remedy}",
                base.generation
            );
        }
        Ok(Some(status))
    }

    /// Tells a planner whether [`Self::check_domain_gains`] would refuse `domain` a slot of `array` because of a host
    /// that does not answer.
    pub(super) fn is_domain_frozen(&self, status: &ClusterStatus, array: usize, domain: &str) -> bool {
        // A retired host that `hosts.toml` omits blocks every domain, which the refusal must name.
        let is_silent = |host: &HostStatus| host.error.is_some();
        !checks_domains(status, array)
            && find_blocking_host(&status.hosts, &BTreeSet::new(), domain, is_silent).is_some()
    }
}

/// Returns whether a member has shown that the voters of `array` enforce the limit themselves. If none answers, those of
/// the other arrays stand in, because one command upgrades them all.
fn checks_domains(status: &ClusterStatus, array: usize) -> bool {
    let is_listed = |member: &&SlotStatus| member.has_answered() && !member.report.is_blank;
    let is_checking =
        |member: &SlotStatus| member.report.supports_majority_seal && !member.report.lacks_domains;
    let mut members = status.arrays[array].members.iter().filter(is_listed).peekable();
    match members.peek() {
        Some(_) => members.any(is_checking),
        None => status.iter_members().filter(is_listed).any(is_checking),
    }
}

/// Returns each array with each domain to which `layout` gives a slot of another domain, or a standby for one.
fn list_domain_gains(base: &Layout, layout: &Layout, status: &ClusterStatus) -> BTreeSet<(usize, String)> {
    let get_domain = |host: &str| status.locate_host(host).domain;
    let moved = layout.iter_members().filter(|(id, member)| {
        let previous_host = &base.get_member(*id).host;
        member.host != *previous_host && get_domain(&member.host) != get_domain(previous_host)
    });
    let added = layout.iter_standbys().filter(|(array, standby)| {
        let count_standbys =
            |layout: &Layout| count_general_standbys(&layout.arrays[*array].standbys, &standby.host);
        count_standbys(layout) > count_standbys(base)
    });
    let hosts = moved.map(|(id, member)| (id.array, &member.host));
    let hosts = hosts.chain(added.map(|(array, standby)| (array, &standby.host)));
    hosts.map(|(array, host)| (array, get_domain(host))).collect()
}

/// Counts the standbys of `host` that any slot can occupy. A domain-local one takes only the slots that its domain has.
pub(super) fn count_general_standbys(standbys: &[StandbyLayout], host: &str) -> usize {
    standbys.iter().filter(|standby| standby.host == host && !standby.is_domain_local).count()
}

/// Returns a host that may be in `domain` with an outdated layout. One that `hosts` omits may be in any domain.
fn find_blocking_host(
    hosts: &[HostStatus],
    retired_hosts: &BTreeSet<String>,
    domain: &str,
    is_outdated: impl Fn(&HostStatus) -> bool,
) -> Option<String> {
    let is_listed = |name: &String| hosts.iter().any(|host| host.name == *name && !host.domain.is_empty());
    let outdated_host = hosts.iter().find(|host| host.domain == domain && is_outdated(host));
    outdated_host
        .map(|host| &host.name)
        .or_else(|| retired_hosts.iter().find(|name| !is_listed(name)))
        .cloned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_host_blocks_its_own_domain_and_an_unlisted_retired_one_blocks_all() {
        let hosts =
            [("a1", "a", true), ("a2", "a", false), ("b1", "b", false)].map(|(name, domain, is_silent)| {
                let error = is_silent.then(|| "timeout".to_owned());
                HostStatus {
                    name: name.to_owned(),
                    domain: domain.to_owned(),
                    error,
                    ..HostStatus::default()
                }
            });
        for (retired_host, domain, expected) in
            [("a1", "a", Some("a1")), ("a1", "b", None), ("removed", "b", Some("removed"))]
        {
            let retired_hosts = BTreeSet::from([retired_host.to_owned()]);
            let host = find_blocking_host(&hosts, &retired_hosts, domain, |host| host.error.is_some());
            assert_eq!(host.as_deref(), expected, "retired_host {retired_host}, domain {domain}");
        }
    }
}
