//! Faults of daemons and of failure domains. Each one but a destruction is reverted before it returns.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Result, bail};
use rustix::process::Signal;

use super::OperationsTestbed;
use super::schedule::{Step, StepKind};
use super::testbed::GRACE_PERIOD;
use crate::fleet::{CONTROL_PORT, ENCLAVE_PORTS, Machine, OPERATOR_ADDRESS};

/// A drained machine stays up for this long, so that other steps meet a drained host.
const REBOOT_DELAY: Duration = Duration::from_secs(3);

/// Keeps concurrent steps on one machine from reverting each other.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct PowerState {
    /// Counts the times that the machine lost its power.
    shutdown_count: u64,
    is_off: bool,
    /// It stays off until it is reinstalled.
    is_destroyed: bool,
}

pub(super) fn get_state_path(machine: &Machine) -> PathBuf {
    machine.directory.join("hosts").join(&machine.name).join("state.json")
}

fn flip_bit(path: &Path, step: &Step) -> io::Result<()> {
    // `delay` is random, and the seed fixes it.
    let (mut bytes, bit_index) = (fs::read(path)?, step.delay.subsec_nanos() as usize);
    if let Some(index) = (bit_index / 8).checked_rem(bytes.len()) {
        bytes[index] ^= 1 << (bit_index % 8);
    }
    match fs::write(path, &bytes) {
        // Running enclaves keep the old file.
        Err(error) if error.kind() == io::ErrorKind::ExecutableFileBusy => {
            let permissions = fs::metadata(path)?.permissions();
            fs::remove_file(path)?;
            fs::write(path, bytes)?;
            fs::set_permissions(path, permissions)
        }
        result => result,
    }
}

/// Returns the number of damaged files. Damaged keys or a damaged drain would need an operator.
fn damage_files(machine: &Machine, step: &Step) -> Result<usize> {
    let builds = fs::read_dir(machine.directory.join("builds")).into_iter().flatten().flatten();
    let host_paths = ["state.json", "votes.json", "standbys.json"]
        .map(|name| get_state_path(machine).with_file_name(name));
    let mut file_count = 0;
    for path in builds.map(|build| build.path().join("ramvault-enclave")).chain(host_paths) {
        match flip_bit(&path, step) {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {}
            Err(error) if error.kind() != io::ErrorKind::StorageFull => return Err(error.into()),
            _ => file_count += 1,
        }
    }
    Ok(file_count)
}

impl OperationsTestbed {
    /// Returns the fault's description.
    pub(super) fn inject_fault(&self, step: &Step) -> Result<String> {
        let (machine, mut duration) =
            (&self.fleet.machines[step.host_index], step.duration.unwrap_or_default());
        if step.kind == StepKind::DomainLongPartition {
            duration += GRACE_PERIOD;
        }
        let wait = || thread::sleep(duration);
        let mut target = machine.name.clone();
        match step.kind {
            StepKind::DaemonPause => {
                machine.signal_daemon(Signal::STOP)?;
                wait();
                machine.signal_daemon(Signal::CONT)?;
            }
            StepKind::DaemonKill | StepKind::FileDamage => {
                machine.kill_daemon()?;
                match step.kind {
                    StepKind::DaemonKill => target += self.change_state_file(step)?,
                    _ => target += &format!(" with {} damaged files", damage_files(machine, step)?),
                }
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
                self.exit_causes.lock().full_hosts.insert(machine.name.clone());
                machine.fill_disk()?;
                wait();
                machine.free_disk()?;
            }
            StepKind::DomainPowerLoss => {
                self.cut_domain_power(step, duration)?;
                target = self.describe_domain(step);
            }
            StepKind::DomainPartition | StepKind::DomainLongPartition => {
                let direction = self.partition_domain(step, duration)?;
                target = format!("{direction} {}", self.describe_domain(step));
            }
            StepKind::DomainDestruction => {
                self.destroy_domain(step)?;
                return Ok(self.describe_domain(step));
            }
            kind => bail!("{kind:?} is not a fault"),
        }
        Ok(format!("{target} for {duration:.1?}"))
    }

    /// Returns a suffix for the fault's description.
    fn change_state_file(&self, step: &Step) -> Result<&'static str> {
        let path = get_state_path(&self.fleet.machines[step.host_index]);
        let (suffix, result) = match step.operator_index {
            0 => return Ok(""),
            1 => (" with its first state file", fs::write(&path, &self.first_states[step.host_index])),
            _ => (" with a flipped bit in its state file", flip_bit(&path, step)),
        };
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(" without a state file"),
            Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(" with a truncated state file"),
            result => Ok(result.map(|()| suffix)?),
        }
    }

    fn describe_domain(&self, step: &Step) -> String {
        let names =
            self.fleet.machines[step.get_domain_hosts(self.topology)].iter().map(|machine| &*machine.name);
        Vec::from_iter(names).join(" and ")
    }

    /// Returns what it drops.
    fn partition_domain(&self, step: &Step, duration: Duration) -> Result<&'static str> {
        let ports = format!("{CONTROL_PORT}-{}", ENCLAVE_PORTS[1]);
        let (direction, rule) = match (step.kind, step.operator_index) {
            (StepKind::DomainLongPartition, 1) => ("connections from", format!("tcp sport {ports} drop")),
            (StepKind::DomainLongPartition, 2) => ("connections to", format!("tcp dport {ports} drop")),
            _ => ("all packets to", "drop".to_owned()),
        };
        let machines = &self.fleet.machines[step.get_domain_hosts(self.topology)];
        self.exit_causes.lock().partitioned_hosts.extend(machines.iter().map(|machine| machine.name.clone()));
        machines.iter().try_for_each(|machine| machine.add_input_rule(&rule))?;
        thread::sleep(duration);
        machines.iter().try_for_each(|machine| machine.remove_input_rules())?;
        Ok(direction)
    }

    fn cut_domain_power(&self, step: &Step, duration: Duration) -> Result<()> {
        step.get_domain_hosts(self.topology).try_for_each(|index| self.power_off_machine(index, false))?;
        thread::sleep(duration);
        for index in step.get_domain_hosts(self.topology) {
            let mut power_state = self.power_states[index].lock();
            if !power_state.is_destroyed {
                power_state.is_off = false;
                self.fleet.machines[index].start_daemon()?;
            }
        }
        Ok(())
    }

    /// The previous domain returns at the same moment, so that the fleet does not run out of machines.
    fn destroy_domain(&self, step: &Step) -> Result<()> {
        self.reinstall_machines()?;
        step.get_domain_hosts(self.topology).try_for_each(|index| self.power_off_machine(index, true))
    }

    fn power_off_machine(&self, index: usize, is_destroyed: bool) -> Result<()> {
        let mut power_state = self.power_states[index].lock();
        power_state.shutdown_count += 1;
        power_state.is_off = true;
        power_state.is_destroyed |= is_destroyed;
        self.exit_causes.lock().emptied_hosts.insert(self.fleet.machines[index].name.clone());
        self.fleet.machines[index].power_off()
    }

    /// Starts the destroyed machines again, without a layout or a build.
    pub(super) fn reinstall_machines(&self) -> Result<()> {
        for (machine, power_state) in self.fleet.machines.iter().zip(&self.power_states) {
            let mut power_state = power_state.lock();
            if std::mem::take(&mut power_state.is_destroyed) {
                power_state.is_off = false;
                machine.remove_volume_state()?;
                machine.start_daemon()?;
            }
        }
        Ok(())
    }

    pub(super) fn list_destroyed_hosts(&self) -> Vec<&String> {
        let machines = self.fleet.machines.iter().zip(&self.power_states);
        machines.filter(|(_, state)| state.lock().is_destroyed).map(|(machine, _)| &machine.name).collect()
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
