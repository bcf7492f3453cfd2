//! Faults of daemons and of failure domains. Each one is reverted before it returns.

use std::thread;
use std::time::Duration;

use anyhow::{Result, bail};
use rustix::process::Signal;

use super::OperationsTestbed;
use super::schedule::{Step, StepKind};
use crate::fleet::{CONTROL_PORT, OPERATOR_ADDRESS};

/// A drained machine stays up for this long, so that other steps meet a drained host.
const REBOOT_DELAY: Duration = Duration::from_secs(3);

/// Keeps concurrent steps on one machine from reverting each other.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PowerState {
    /// Counts the times that the machine lost its power.
    shutdown_count: u64,
    is_off: bool,
}

impl OperationsTestbed {
    /// Returns the fault's description.
    pub(super) fn inject_fault(&self, step: &Step) -> Result<String> {
        let (machine, duration) = (&self.fleet.machines[step.host_index], step.duration.unwrap_or_default());
        let wait = || thread::sleep(duration);
        let mut target = machine.name.clone();
        match step.kind {
            StepKind::DaemonPause => {
                machine.signal_daemon(Signal::STOP)?;
                wait();
                machine.signal_daemon(Signal::CONT)?;
            }
            StepKind::DaemonKill => {
                machine.kill_daemon()?;
                wait();
                let power_state = self.power_states[step.host_index].lock();
                if !power_state.is_off {
                    machine.start_daemon()?;
                }
            }
            StepKind::DaemonPartition => {
                let (sources, filter) = match step.operator_index {
                    0 => ("everyone", String::new()),
                    1 => ("the operators", format!("ip saddr {OPERATOR_ADDRESS}")),
                    _ => ("the other hosts", format!("ip saddr != {OPERATOR_ADDRESS}")),
                };
                for field in ["dport", "sport"] {
                    machine.add_input_rule(&format!("{filter} tcp {field} {CONTROL_PORT} drop"))?;
                }
                wait();
                machine.remove_input_rules()?;
                target = format!("{target} from {sources}");
            }
            StepKind::DiskFull => {
                machine.fill_disk()?;
                wait();
                machine.free_disk()?;
            }
            StepKind::DomainPowerLoss | StepKind::DomainPartition => {
                self.fail_domain(step, duration)?;
                let names = self.fleet.machines[step.get_domain_hosts()].iter().map(|machine| &*machine.name);
                target = Vec::from_iter(names).join(" and ");
            }
            kind => bail!("{kind:?} is not a fault"),
        }
        Ok(format!("{target} for {duration:.1?}"))
    }

    fn fail_domain(&self, step: &Step, duration: Duration) -> Result<()> {
        let is_partition = step.kind == StepKind::DomainPartition;
        for index in step.get_domain_hosts() {
            let machine = &self.fleet.machines[index];
            if is_partition {
                machine.add_input_rule("drop")?;
            } else {
                let mut power_state = self.power_states[index].lock();
                *power_state = PowerState { shutdown_count: power_state.shutdown_count + 1, is_off: true };
                machine.power_off()?;
            }
        }
        thread::sleep(duration);
        for index in step.get_domain_hosts() {
            let machine = &self.fleet.machines[index];
            if is_partition {
                machine.remove_input_rules()?;
            } else {
                let mut power_state = self.power_states[index].lock();
                power_state.is_off = false;
                machine.start_daemon()?;
            }
        }
        Ok(())
    }

    /// Reboots a machine that has just been drained, unless it loses its power first, which ends the drain.
    pub(super) fn reboot_machine(&self, host_index: usize) -> Result<()> {
        let drained_state = *self.power_states[host_index].lock();
        thread::sleep(REBOOT_DELAY);
        let (machine, mut power_state) =
            (&self.fleet.machines[host_index], self.power_states[host_index].lock());
        if *power_state == drained_state && !power_state.is_off {
            power_state.shutdown_count += 1;
            machine.power_off()?;
            machine.start_daemon()?;
        }
        Ok(())
    }
}
