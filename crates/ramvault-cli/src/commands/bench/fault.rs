//! Kills or pauses enclaves of a local cluster during a run, and times the recovery.

use std::fs;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ramvault_harness::load::Workload;
use ramvault_host::{Cluster, ClusterStatus, SlotId, SlotStatus};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::arguments::parse_seconds;

/// A status request wakes every enclave, so a shorter interval would disturb the measurement.
const STATUS_INTERVAL: Duration = Duration::from_millis(750);
/// How long a status takes while enclaves are paused.
const PAUSED_STATUS_DURATION: Duration = Duration::from_secs(1);
const SLEEP_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct FaultArguments {
    /// Kill or pause enclaves of every array during the run (local clusters only)
    #[arg(long, value_enum)]
    fault: Option<FaultKind>,

    /// Enclaves per array; at most the parity count
    #[arg(long, value_name = "N", default_value_t = 3, requires = "fault")]
    fault_count: u8,

    /// The second of the run at which the fault occurs
    #[arg(long, value_name = "N", default_value = "2", value_parser = parse_seconds, requires = "fault")]
    fault_at: Duration,

    /// How long a pause lasts
    #[arg(long, value_name = "N", default_value = "5", value_parser = parse_seconds, requires = "fault")]
    pause_seconds: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum FaultKind {
    /// SIGKILL; the supervisor restarts the enclaves blank
    Kill,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// A pause, at whose end as many other enclaves are killed
    PauseThenKill,
}

pub struct Fault {
    kind: FaultKind,
    count: usize,
    start_offset: Duration,
    pause_duration: Duration,
    /// The first array of each placement group.
    first_arrays: Vec<usize>,
}

/// Holds a pidfd, so that a signal cannot reach another process that reuses the pid.
struct Process {
    pid: u32,
    /// Distinguishes this process from a successor in another slot that reuses the pid.
    address: SocketAddr,
    descriptor: OwnedFd,
    was_healthy: bool,
}

impl FaultArguments {
    pub fn create_fault(&self, cluster: &Cluster, workload: &Workload) -> anyhow::Result<Option<Fault>> {
        let Some(kind) = self.fault else { return Ok(None) };
        let (start_offset, pause_duration) = (self.fault_at, self.pause_seconds);
        if let Some(duration) = workload.get_duration() {
            ensure!(
                start_offset < duration,
                "--fault-at {start_offset:?} is not within the run of {duration:?}"
            );
        }
        let (status, layout) = (cluster.get_status(), cluster.get_layout());
        let groups = layout.list_groups();
        // The enclaves of an unfinished conversion belong to several groups, whose losses would add up.
        let own_arrays = cluster.get_volume()?.arrays;
        let find_own_array =
            |arrays: &Vec<usize>| arrays.iter().copied().find(|array| own_arrays.contains(array));
        let first_arrays = Vec::from_iter(groups.iter().filter_map(find_own_array));
        let has_one_group = |slots: &Vec<SlotId>| {
            groups.iter().any(|arrays| slots.iter().all(|id| arrays.contains(&id.array)))
        };
        ensure!(
            layout.list_enclaves().iter().all(has_one_group),
            "--fault requires that `ramvault convert` has finished"
        );
        let fault =
            Fault { kind, count: self.fault_count.into(), start_offset, pause_duration, first_arrays };
        fault.select_victims(&status)?;
        Ok(Some(fault))
    }
}

impl Fault {
    /// Returns the time from the kill, or else the pause, to full redundancy, or `None` if `is_finished` is set first.
    pub fn inject_fault(
        &self,
        cluster: &Cluster,
        start: Instant,
        is_finished: &AtomicBool,
    ) -> anyhow::Result<Option<Duration>> {
        if !sleep_until(start + self.start_offset, is_finished) {
            return Ok(None);
        }
        let (paused, killed) = self.select_victims(&cluster.get_status())?;
        let mut fault_time = Instant::now();
        if self.kind != FaultKind::Kill {
            send_signal(&paused, Signal::STOP);
            let (end, mut result) = (fault_time + self.pause_duration, Ok(()));
            // The check ends with the pause, so that the kill still precedes the paused members' catch-up.
            if self.kind == FaultKind::PauseThenKill {
                sleep_until(end - PAUSED_STATUS_DURATION.min(self.pause_duration), is_finished);
                result = self.check_tolerance(&cluster.get_status(), &paused);
            }
            sleep_until(end, is_finished);
            send_signal(&paused, Signal::CONT);
            result?;
        }
        if self.kind != FaultKind::Pause {
            fault_time = Instant::now();
            send_signal(&killed, Signal::KILL);
        }
        let is_killed = |member: &SlotStatus| {
            killed.iter().any(|process| (member.pid, member.address) == (Some(process.pid), process.address))
        };
        let mut previous_status = cluster.get_status();
        while sleep_until(Instant::now() + STATUS_INTERVAL, is_finished) {
            let status = cluster.get_status();
            if status.is_healthy()
                && has_caught_up(&status, &previous_status)
                && !status.iter_members().any(is_killed)
            {
                return Ok(Some(fault_time.elapsed()));
            }
            previous_status = status;
        }
        eprintln!("warning: the run ended before full redundancy; raise --seconds to measure the recovery");
        Ok(None)
    }

    /// Returns the processes to pause, and those to kill.
    fn select_victims(&self, status: &ClusterStatus) -> anyhow::Result<(Vec<Process>, Vec<Process>)> {
        self.check_tolerance(status, &[])?;
        let first = self.select_processes(status, 0)?;
        Ok(match self.kind {
            FaultKind::Kill => (Vec::new(), first),
            FaultKind::Pause => (first, Vec::new()),
            FaultKind::PauseThenKill => (first, self.select_processes(status, self.count)?),
        })
    }

    /// The processes in `paused` count as they did before their pause.
    fn check_tolerance(&self, status: &ClusterStatus, paused: &[Process]) -> anyhow::Result<()> {
        let will_resume = |member: &&SlotStatus| {
            let is_member =
                |process: &Process| (member.pid, member.address) == (Some(process.pid), process.address);
            !member.is_healthy() && paused.iter().any(|process| process.was_healthy && is_member(process))
        };
        for (index, array) in status.arrays.iter().enumerate() {
            let resuming_count = array.members.iter().filter(will_resume).count();
            let (count, tolerance) = (self.count, array.loss_tolerance + resuming_count as i32);
            ensure!(
                count as i32 <= tolerance,
                "--fault-count {count} could lose data: array {index} tolerates {} more losses",
                tolerance.max(0)
            );
        }
        Ok(())
    }

    /// Selects `count` consecutive enclaves of each placement group, from a different slot in each.
    fn select_processes(&self, status: &ClusterStatus, slot_offset: usize) -> anyhow::Result<Vec<Process>> {
        let mut processes = Vec::new();
        for &index in &self.first_arrays {
            let members = status.arrays[index].members.iter();
            for member in members.cycle().skip(index + slot_offset).take(self.count) {
                let process = open_process(status, member);
                processes.push(
                    process.with_context(|| format!("cannot signal array {index}, slot {}", member.slot))?,
                );
            }
        }
        Ok(processes)
    }
}

fn open_process(status: &ClusterStatus, member: &SlotStatus) -> anyhow::Result<Process> {
    let pid = member.pid.context("the enclave is not running")?;
    ensure!(
        member.address.ip().is_loopback(),
        "--fault requires a local cluster, but {} is remote",
        member.address
    );
    let descriptor = pidfd_open(Pid::from_raw(pid as i32).context("the pid is 0")?, PidfdFlags::empty())?;
    // A host in another pid namespace reports pids that name other processes here.
    let host_pid = status.hosts.iter().find(|host| host.name == member.host).and_then(|host| host.pid);
    let expected_line = format!("PPid:\t{}", host_pid.context("the host does not answer")?);
    let is_child =
        fs::read_to_string(format!("/proc/{pid}/status"))?.lines().any(|line| line == expected_line);
    ensure!(is_child, "process {pid} is not a child of host {}", member.host);
    Ok(Process { pid, address: member.address, descriptor, was_healthy: member.is_healthy() })
}

fn send_signal(processes: &[Process], signal: Signal) {
    for Process { pid, descriptor, .. } in processes {
        match pidfd_send_signal(descriptor, signal) {
            // A paused enclave that was replaced exits by itself.
            Ok(()) | Err(rustix::io::Errno::SRCH) => {}
            Err(error) => eprintln!("warning: cannot send {signal:?} to process {pid}: {error}"),
        }
    }
}

/// Whether every member has each entry that its array had committed at `earlier`. A resumed member
/// reports itself as a voter before that.
fn has_caught_up(status: &ClusterStatus, earlier: &ClusterStatus) -> bool {
    status.arrays.iter().zip(&earlier.arrays).all(|(array, earlier_array)| {
        let earlier_commit = earlier_array.members.iter().map(|member| member.report.commit).max();
        array.members.iter().all(|member| Some(member.report.last) >= earlier_commit)
    })
}

/// Returns false if `is_finished` is set first.
pub fn sleep_until(deadline: Instant, is_finished: &AtomicBool) -> bool {
    while !is_finished.load(Ordering::Relaxed) {
        let Some(remaining) = deadline.checked_duration_since(Instant::now()) else { return true };
        thread::sleep(remaining.min(SLEEP_INTERVAL));
    }
    false
}
