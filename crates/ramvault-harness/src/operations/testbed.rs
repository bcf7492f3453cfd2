//! The deployment of a run, and its rounds.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use ramvault_host::{Cluster, ClusterDirectory, ClusterStatus, KeyKind};

use super::commands::CommandOutcome;
use super::exits::{ExitCauses, ExitChecker};
use super::faults::{PowerState, get_state_path};
use super::other_volume::OtherVolume;
use super::schedule::{Schedule, Step, StepKind};
use crate::chaos::FaultRecord;
use crate::fleet::{Fleet, run_program};

pub(super) const OPERATOR_COUNT: usize = 3;
/// Shorter than many faults, so that standbys start during all kinds of them.
pub(super) const GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long a fenced signer gets operations beside its successor.
const SIGNER_OVERLAP: Duration = Duration::from_millis(400);

/// Each host starts with at most one member of an array. The others are the targets of moves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Topology {
    pub(super) host_count: usize,
    pub(super) domain_host_count: usize,
}

impl Topology {
    /// The default margins allow an upgrade, a move and a drain.
    pub const SMALL_DOMAINS: Self = Self { host_count: 16, domain_host_count: 2 };
    /// Each array has a domain with 3 members.
    pub const LARGE_DOMAINS: Self = Self { host_count: 18, domain_host_count: 3 };
    /// Arrays of 10+5, which fill every domain.
    pub const THREE_ZONES: Self = Self { host_count: 18, domain_host_count: 6 };
}

/// The load's side of a run.
pub(crate) trait SignerControl: Sync {
    /// Kills the signer, and returns once a successor that starts after `delay` has attached.
    fn crash_signer(&self, delay: Duration) -> Result<()>;
    /// Attaches a successor. The old signer still gets operations for `overlap`.
    fn fork_signer(&self, is_paused: bool, overlap: Duration) -> Result<()>;
    /// Makes later signers use the volume of `directory`.
    fn set_volume_directory(&self, directory: &Path);
    /// Unless `is_fenced`, the signer must now succeed in what it refused during the round.
    fn check_round(&self, unexpected_exits: Vec<String>, is_fenced: bool);
}

pub struct OperationsTestbed {
    pub(super) topology: Topology,
    /// By machine, its state file after `create`.
    pub(super) first_states: Vec<Vec<u8>>,
    pub(super) fleet: Fleet,
    /// Copies of the cluster directory. Only their own commands update their layouts.
    pub(super) operator_directories: Vec<PathBuf>,
    pub(super) power_states: Vec<Mutex<PowerState>>,
    pub(super) exit_causes: Mutex<ExitCauses>,
    /// Held while the signer is replaced, and while a step needs it to stay.
    pub(super) signer_lock: Mutex<()>,
    pub(super) other_volume: Mutex<Option<OtherVolume>>,
    pub(super) enclave_path: PathBuf,
    pub(super) last_release: AtomicU32,
    pub(super) directory: PathBuf,
    /// Has only the read-only key, so it cannot help the cluster to converge.
    cluster: Cluster,
    kinds: Vec<StepKind>,
    log: Mutex<File>,
}

impl OperationsTestbed {
    /// Starts the hosts under `directory`, and runs `ramvault create` with `create_arguments`.
    pub fn start(
        executable: &Path,
        enclave_path: &Path,
        directory: &Path,
        create_arguments: &[String],
        kinds: &[StepKind],
        topology: Topology,
    ) -> Result<Self> {
        let domains: Vec<_> = (0..topology.host_count)
            .map(|index| format!("d{}", index / topology.domain_host_count))
            .collect();
        let fleet =
            Fleet::create(executable, directory, &Vec::from_iter(domains.iter().map(String::as_str)))?;
        fleet.start_daemons()?;
        let grace_argument = format!("--grace-seconds={}", GRACE_PERIOD.as_secs());
        run_program(fleet.create_command("create").args(create_arguments).arg(grace_argument))?;
        let operator_directories: Vec<_> =
            (0..OPERATOR_COUNT).map(|index| directory.join(format!("operator{index}"))).collect();
        for copy in &operator_directories {
            run_program(Command::new("cp").arg("--archive").arg(&fleet.operator_directory).arg(copy))?;
        }
        fs::remove_file(ClusterDirectory::new(&fleet.operator_directory).get_key_path(KeyKind::Control))?;
        let first_states = fleet.machines.iter().map(|machine| fs::read(get_state_path(machine)));
        Ok(Self {
            topology,
            first_states: first_states.collect::<Result<_, _>>().context("a host has no state file")?,
            cluster: Cluster::open(&fleet.operator_directory)?,
            fleet,
            operator_directories,
            power_states: (0..topology.host_count).map(|_| Mutex::default()).collect(),
            exit_causes: Mutex::default(),
            signer_lock: Mutex::default(),
            other_volume: Mutex::default(),
            enclave_path: enclave_path.to_owned(),
            last_release: AtomicU32::new(1),
            directory: directory.to_owned(),
            // The other zones have no capacity for the slots of a destroyed one.
            kinds: (kinds.iter().copied())
                .filter(|&kind| topology != Topology::THREE_ZONES || kind != StepKind::DomainDestruction)
                .collect(),
            log: Mutex::new(File::create(directory.join("steps.log"))?),
        })
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Runs rounds until `is_ending`, then each command once without faults. Every step is added to `records`,
    /// with times since `start_time`. Returns whether the volume has migrated. An error describes a broken promise.
    pub(crate) fn run_rounds(
        &self,
        seed: u64,
        start_time: Instant,
        is_ending: &AtomicBool,
        records: &mut Vec<FaultRecord>,
        signers: &dyn SignerControl,
    ) -> Result<bool> {
        let mut exit_checker = ExitChecker::new(self, self.wait_until_converged()?)?;
        let mut run_round = |steps: &[Step], is_final| -> Result<()> {
            let status = self.run_round(steps, start_time, is_final, records, signers)?;
            let is_fenced = steps.iter().any(|step| step.kind == StepKind::Migrate);
            signers.check_round(exit_checker.check_round(status)?, is_fenced);
            Ok(())
        };
        let mut schedule = Schedule::new(seed, &self.kinds, self.topology);
        while !is_ending.load(Ordering::Relaxed) {
            run_round(&schedule.draw_round(), false)?;
        }
        self.reinstall_machines()?;
        run_round(&[], true)?;
        // Under faults any command may refuse, so this is what shows that none is blocked for good.
        let commands = StepKind::COMMANDS.into_iter().filter(|&kind| kind != StepKind::MoveDead);
        for (index, kind) in commands.filter(|kind| self.kinds.contains(kind)).enumerate() {
            let host_name = &self.cluster.get_layout().arrays[0].members[index].host;
            let host_index = self.fleet.machines.iter().position(|machine| machine.name == *host_name);
            let step = Step {
                kind,
                host_index: host_index.context("the layout names an unknown host")?,
                operator_index: index % OPERATOR_COUNT,
                delay: Duration::ZERO,
                duration: None,
            };
            run_round(&[step], true)?;
        }
        if self.kinds.contains(&StepKind::OtherVolume) {
            run_round(&[Step { kind: StepKind::OtherVolume, host_index: 1, ..Step::FINAL_MIGRATION }], true)?;
        }
        if !self.kinds.contains(&StepKind::Migrate) {
            return Ok(false);
        }
        let target_directory = self.create_migration_target()?;
        run_round(&schedule.draw_migration_round(), false)?;
        self.reinstall_machines()?;
        self.wait_until_converged()?;
        run_round(&[Step::FINAL_MIGRATION], true)?;
        signers.set_volume_directory(&target_directory);
        signers.fork_signer(false, SIGNER_OVERLAP).map(|()| true)
    }

    /// Runs `steps` concurrently, then waits until the cluster has converged. With `is_final`, a command must succeed.
    fn run_round(
        &self,
        steps: &[Step],
        start_time: Instant,
        is_final: bool,
        records: &mut Vec<FaultRecord>,
        signers: &dyn SignerControl,
    ) -> Result<ClusterStatus> {
        let round_start_s = start_time.elapsed().as_secs_f64();
        self.write_log(&format!("round at {round_start_s:.1} s"));
        // A final command may pass `--margin 0`.
        let is_monitor_stopped = AtomicBool::new(is_final);
        let run_step = |step: &Step| {
            thread::sleep(step.delay);
            is_monitor_stopped.fetch_or(StepKind::DOMAIN_FAULTS.contains(&step.kind), Ordering::SeqCst);
            let start_s = start_time.elapsed().as_secs_f64();
            let (kind, description) = (step.kind.get_name(), self.run_step(step, is_final, signers)?);
            let end_s = start_time.elapsed().as_secs_f64();
            self.write_log(&format!("{start_s:.1} s to {end_s:.1} s: {kind}: {description}"));
            Ok(FaultRecord { kind, array: None, start_s, end_s, description })
        };
        let (results, margin_result) = thread::scope(|scope| {
            let monitor = scope.spawn(|| self.monitor_margin(&is_monitor_stopped));
            let threads: Vec<_> = steps.iter().map(|step| scope.spawn(|| run_step(step))).collect();
            let results: Vec<_> = threads.into_iter().map(|thread| thread.join()).collect();
            is_monitor_stopped.store(true, Ordering::SeqCst);
            let results: Vec<Result<_>> =
                results.into_iter().map(|result| result.expect("a step panicked")).collect();
            (results, monitor.join().expect("the margin monitor panicked"))
        });
        records.extend(results.iter().flatten().cloned());
        let result = results.into_iter().try_for_each(|result| result.map(drop)).and(margin_result);
        let result = result.and_then(|()| self.check_daemons()).and_then(|()| self.remove_other_volume());
        let result = result.and_then(|()| self.wait_until_converged());
        result
            .and_then(|status| self.share_control_key().map(|()| status))
            .with_context(|| format!("in the round at {round_start_s:.1} s"))
    }

    fn replace_signer(&self, step: &Step, signers: &dyn SignerControl) -> Result<String> {
        let _guard = self.signer_lock.lock();
        let (delay, is_paused) =
            (step.duration.unwrap_or_default().min(GRACE_PERIOD), step.operator_index == 0);
        if step.kind == StepKind::SignerCrash {
            signers.crash_signer(delay)?;
            return Ok(format!("the successor starts after {delay:.1?}"));
        }
        signers.fork_signer(is_paused, SIGNER_OVERLAP)?;
        Ok(format!("the old signer is {} during the attach", if is_paused { "paused" } else { "running" }))
    }

    fn run_step(&self, step: &Step, is_final: bool, signers: &dyn SignerControl) -> Result<String> {
        if matches!(step.kind, StepKind::SignerCrash | StepKind::SignerFork) {
            return self.replace_signer(step, signers);
        }
        if !step.kind.is_command() {
            return self.inject_fault(step);
        }
        let (command_line, outcome) = self.run_command(step, is_final)?;
        if is_final && outcome != CommandOutcome::Succeeded {
            bail!("without any fault, `{command_line}` {outcome}");
        }
        Ok(format!("operator {}: `{command_line}` {outcome}", step.operator_index))
    }

    fn check_daemons(&self) -> Result<()> {
        let destroyed_hosts = self.list_destroyed_hosts();
        for machine in self.fleet.machines.iter().filter(|machine| !destroyed_hosts.contains(&&machine.name))
        {
            ensure!(!machine.start_daemon()?, "the daemon of {} exited by itself", machine.name);
        }
        Ok(())
    }

    /// The lines start with the time that the hosts' logs use.
    pub(super) fn write_log(&self, line: &str) {
        let time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64() % 86_400.0;
        let (hours, minutes, seconds) = (time as u32 / 3600, time as u32 / 60 % 60, time % 60.0);
        // The log only helps to explain a failure, and the report has the same text.
        writeln!(self.log.lock(), "{hours:02}:{minutes:02}:{seconds:06.3} {line}").ok();
    }
}

impl Drop for OperationsTestbed {
    /// The hosts' disks end with the namespaces, so their logs are copied out.
    fn drop(&mut self) {
        for machine in &self.fleet.machines {
            let log_path = ClusterDirectory::new(&machine.directory).get_log_path(&machine.name);
            fs::copy(log_path, self.directory.join(format!("{}.host.log", machine.name))).ok();
        }
    }
}
