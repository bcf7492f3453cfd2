//! The state that a cluster must reach by itself once the faults and commands of a round have ended.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ramvault_host::{ClusterStatus, Layout};

use super::OperationsTestbed;
use crate::chaos::retry_until_ok;
use crate::fleet::Machine;

/// Above a host's longest delay between restarts, and generous enough for two loaded cores.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(120);

impl OperationsTestbed {
    pub(super) fn wait_until_converged(&self) -> Result<()> {
        let result = retry_until_ok(CONVERGENCE_TIMEOUT, || {
            let status = self.cluster().get_status();
            let layout = self.cluster().get_layout();
            check_status(&status, &layout)?;
            self.fleet.machines.iter().try_for_each(|machine| check_enclave_count(machine, &layout))
        });
        if result.is_err() {
            fs::write(self.directory.join("status.json"), serde_json::to_vec(&self.cluster().get_status())?)?;
        }
        result.with_context(|| format!("no convergence within {CONVERGENCE_TIMEOUT:?}"))
    }
}

fn check_status(status: &ClusterStatus, layout: &Layout) -> Result<()> {
    for host in &status.hosts {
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
    for (member, (id, expected)) in status.iter_members().zip(layout.iter_members()) {
        let (host, report) = (&member.host, &member.report);
        ensure!(
            member.is_voter(),
            "{id} on {host} is {:?}; start failure: {:?}",
            report.state,
            member.crash_loop_cause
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

/// Finds an enclave that its host has forgotten, which `status` cannot show.
fn check_enclave_count(machine: &Machine, layout: &Layout) -> Result<()> {
    let (count, expected_count) = (machine.count_enclaves()?, layout.get_host_slots(&machine.name).len());
    ensure!(
        count == expected_count,
        "{} runs {count} enclaves; the layout has {expected_count}",
        machine.name
    );
    Ok(())
}
