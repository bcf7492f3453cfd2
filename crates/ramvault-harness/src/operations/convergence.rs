//! The state that a cluster must reach by itself once the faults and commands of a round have ended.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ramvault::Geometry;
use ramvault_host::{ClusterStatus, Layout};

use super::{OperationsTestbed, Topology};
use crate::chaos::retry_until_ok;
use crate::fleet::Machine;

/// Above a host's longest delay between restarts, and generous enough for two loaded cores.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

impl OperationsTestbed {
    pub(super) fn wait_until_converged(&self) -> Result<ClusterStatus> {
        let mut has_assigned_standbys = false;
        let result = retry_until_ok(CONVERGENCE_TIMEOUT, || {
            let status = self.cluster().get_status();
            let layout = self.cluster().get_layout();
            let destroyed_hosts = self.list_destroyed_hosts();
            check_hosts(&status, &layout, &destroyed_hosts)?;
            // The fleet has no new machines, so later rounds need those that `move` has emptied.
            if let names @ [_, ..] = status.list_running_retired_hosts().as_slice() {
                self.share_control_key()?;
                let command_line = format!("readmit-host {}", names.join(" "));
                let outcome = self.run_operator_command(0, &command_line, None)?;
                self.write_log(&format!("`{command_line}` {outcome}"));
                bail!("the hosts {names:?} are retired, and `{command_line}` {outcome}");
            }
            // Five large domains have room for only 2 standbys, and reinstalled hosts get theirs from an operator.
            if self.topology == Topology::LARGE_DOMAINS
                && lacks_standbys(&layout, &destroyed_hosts)
                && !std::mem::replace(&mut has_assigned_standbys, true)
            {
                self.share_control_key()?;
                let outcome = self.run_operator_command(0, "assign-standbys", None)?;
                self.write_log(&format!("an array has too few standbys, and `assign-standbys` {outcome}"));
            }
            check_members(&status, &layout, &destroyed_hosts)?;
            check_domain_limit(&status)?;
            self.fleet
                .machines
                .iter()
                .try_for_each(|machine| check_enclave_count(machine, &status, &layout))?;
            Ok(status)
        });
        if result.is_err() {
            fs::write(self.directory.join("status.json"), serde_json::to_vec(&self.cluster().get_status())?)?;
        }
        result.with_context(|| format!("no convergence within {CONVERGENCE_TIMEOUT:?}"))
    }
}

/// Returns whether an array has more members on destroyed hosts than standbys on the others.
fn lacks_standbys(layout: &Layout, destroyed_hosts: &[&String]) -> bool {
    layout.arrays.iter().any(|array| {
        let members = array.members.iter().filter(|member| destroyed_hosts.contains(&&member.host));
        members.count()
            > array.standbys.iter().filter(|standby| !destroyed_hosts.contains(&&standby.host)).count()
    })
}

fn check_hosts(status: &ClusterStatus, layout: &Layout, destroyed_hosts: &[&String]) -> Result<()> {
    for host in status.hosts.iter().filter(|host| !destroyed_hosts.contains(&&host.name)) {
        if let Some(error) = &host.error {
            bail!("host {} does not answer: {error}", host.name);
        }
        ensure!(!host.is_drained, "host {} is drained", host.name);
        let (name, generation, expected_generation) = (&host.name, host.layout_generation, layout.generation);
        ensure!(
            generation == Some(expected_generation),
            "host {name} has layout generation {generation:?}; expected {expected_generation}"
        );
    }
    Ok(())
}

fn check_members(status: &ClusterStatus, layout: &Layout, destroyed_hosts: &[&String]) -> Result<()> {
    for (member, (id, expected)) in status.iter_members().zip(layout.iter_members()) {
        let (host, report) = (&member.host, &member.report);
        ensure!(
            member.is_voter(),
            "{id} on {host} is {:?}; start failure: {:?}",
            report.state,
            member.crash_loop_cause
        );
        ensure!(
            (*host == expected.host) != destroyed_hosts.contains(&&expected.host),
            "{id} runs on {host}; the layout has {}, and {destroyed_hosts:?} are destroyed",
            expected.host
        );
        ensure!(report.damaged_count == 0, "{id} on {host} has {} damaged sectors", report.damaged_count);
        let (release, expected_release) = (member.release, expected.certificate.release);
        ensure!(
            release == expected_release,
            "{id} on {host} runs release {release}; expected {expected_release}"
        );
    }
    Ok(())
}

fn check_domain_limit(status: &ClusterStatus) -> Result<()> {
    let get_domain =
        |name: &String| status.hosts.iter().find(|host| host.name == *name).map(|host| &host.domain);
    for (index, array) in status.arrays.iter().enumerate() {
        let standbys =
            array.standbys.iter().filter(|standby| standby.slot.is_none() && !standby.is_domain_local);
        let standby_hosts = standbys.map(|standby| &standby.host);
        let domains: Vec<_> =
            array.members.iter().map(|member| &member.host).chain(standby_hosts).map(get_domain).collect();
        for domain in &domains {
            let count = domains.iter().filter(|other| *other == domain).count();
            ensure!(
                count + Geometry::STANDARD.data_count() <= array.members.len(),
                "array {index} has {count} members and standbys in {domain:?}"
            );
        }
    }
    Ok(())
}

/// Finds an enclave that its host has forgotten, which `status` cannot show.
fn check_enclave_count(machine: &Machine, status: &ClusterStatus, layout: &Layout) -> Result<()> {
    let members = status.iter_members().filter(|member| member.host == machine.name);
    let addresses = BTreeSet::from_iter(members.map(|member| member.address));
    let (count, expected_count) = (machine.count_enclaves()?, addresses.len());
    ensure!(count == expected_count, "{} runs {count} enclaves; expected {expected_count}", machine.name);
    let limit = layout.enclave_limit.unwrap_or(usize::MAX);
    ensure!(count <= limit, "{} runs {count} enclaves; the limit is {limit}", machine.name);
    Ok(())
}
