//! The fixture of all tests that need real processes.

pub mod alerts;
mod binaries;
pub mod deployment;
pub mod enclave;
pub mod privileges;
pub mod updates;

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use ramvault::{Error, Options, Volume, WriteRouting, block_on};
use ramvault_host::{ArrayStatus, Cluster, ClusterDirectory, ClusterStatus};
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process};
use tempfile::TempDir;

pub use self::binaries::{ENCLAVE, get_ramvault_path};

pub const HOSTILE_RATES: &str = "drop=0.05,delay=0.05,replay=0.05,reorder=0.05,tamper=0.01";
/// For a test whose schedule needs each member in a process of its own.
pub const LITERAL: &str = "--members-per-enclave=1";
/// For a test that needs the sessions of a paused signer to end, which they do only behind a proxy.
pub const PROXIED: &str = "--hostile=drop=0";
/// Generous enough for two loaded cores.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const PRINTED_LOG_LINE_COUNT: usize = 80;

/// Panics if `condition` is still false after [`TIMEOUT`].
#[track_caller]
pub fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    wait_with_timeout(description, TIMEOUT, condition);
}

#[track_caller]
pub fn wait_with_timeout(description: &str, timeout: Duration, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < timeout, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// For SIGSTOP, it returns once no thread runs. The others run on until the one that receives it gets a CPU.
#[track_caller]
pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    if signal == Signal::STOP {
        ramvault_harness::chaos::wait_for_stop(pid).unwrap();
    }
}

/// The main thread can be a zombie while other threads still hold the process's locks and ports.
pub fn is_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|text| !(text.contains("\nState:\tZ") && text.contains("\nThreads:\t1\n")))
}

/// Returns `ramvault SUBCOMMAND --dir DIRECTORY`.
pub fn create_command(subcommand: &str, directory: &Path) -> Command {
    let mut command = Command::new(get_ramvault_path());
    command.arg(subcommand).arg("--dir").arg(directory).stdin(Stdio::null());
    command
}

pub fn run_with_input(command: &mut Command, input: &[u8]) -> Output {
    let result = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut child = result.unwrap_or_else(|error| {
        panic!("cannot run {:?}: {error}; scripts/test installs the test programs", command.get_program())
    });
    // A command that refuses early does not read its input.
    child.stdin.take().unwrap().write_all(input).ok();
    child.wait_with_output().unwrap()
}

/// Returns the standard output.
#[track_caller]
pub fn assert_success(output: Output) -> Vec<u8> {
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    output.stdout
}

/// Asserts a failure whose message contains `cause`, with nothing on standard output.
#[track_caller]
pub fn assert_refusal(output: Output, cause: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{message}");
    assert!(message.contains(cause), "expected {cause:?} in {message:?}");
    assert!(output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stdout));
}

/// A cluster from `ramvault up`. Dropping it runs `ramvault down`.
pub struct TestCluster {
    cluster: Cluster,
    directory: TempDir,
}

impl TestCluster {
    pub fn start(array_count: usize, sector_count: u64) -> Self {
        Self::start_with(&["--arrays", &array_count.to_string(), "--sectors", &sector_count.to_string()])
    }

    pub fn start_behind_proxies(array_count: usize, sector_count: u64) -> Self {
        Self::start_with(&[
            "--arrays",
            &array_count.to_string(),
            "--sectors",
            &sector_count.to_string(),
            PROXIED,
        ])
    }

    /// Starts a volume that imports from this one.
    pub fn start_target(&self, array_count: usize, sector_count: u64) -> Self {
        self.start_target_with(&[
            "--arrays",
            &array_count.to_string(),
            "--sectors",
            &sector_count.to_string(),
        ])
    }

    pub fn start_target_with(&self, arguments: &[&str]) -> Self {
        Self::start_with(&[arguments, &["--import-from", self.directory().to_str().unwrap()]].concat())
    }

    /// Passes `arguments` to `ramvault up`.
    pub fn start_with(arguments: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        assert_success(create_command("up", directory.path()).args(arguments).output().unwrap());
        Self::adopt(directory)
    }

    /// Takes over the directory of a cluster that has a volume.
    pub fn adopt(directory: TempDir) -> Self {
        Self { cluster: Cluster::open(directory.path()).unwrap(), directory }
    }

    /// Reads the layout again, after `create` has made another volume in the directory.
    pub fn reopen(mut self) -> Self {
        self.cluster = Cluster::open(self.directory.path()).unwrap();
        self
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Returns `ramvault SUBCOMMAND --dir DIRECTORY`.
    pub fn command(&self, subcommand: &str) -> Command {
        create_command(subcommand, self.directory())
    }

    /// Runs a subcommand, which is the first argument.
    pub fn run(&self, arguments: &[&str]) -> Output {
        self.command(arguments[0]).args(&arguments[1..]).output().unwrap()
    }

    pub fn write_sector(&self, sector: u64, payload: &[u8]) -> Output {
        run_with_input(self.command("write").arg(sector.to_string()), payload)
    }

    pub fn read_sector(&self, sector: u64) -> Output {
        self.run(&["read", &sector.to_string()])
    }

    /// Returns the path of the enclave with a suffix, which behaves the same and has another measurement.
    pub fn sign_second_release(&self) -> String {
        let path = self.directory().join("second").to_str().unwrap().to_owned();
        std::fs::write(&path, [std::fs::read(ENCLAVE).unwrap(), b"second".into()].concat()).unwrap();
        assert_success(self.run(&["sign", &path, "--release", "2"]));
        path
    }

    pub fn get_status(&self) -> ClusterStatus {
        self.cluster.get_status()
    }

    /// Returns the first status that meets `condition`.
    #[track_caller]
    pub fn wait_for_status(&self, condition: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        let mut status = None;
        wait_until("the status is as expected", || condition(status.insert(self.get_status())));
        status.unwrap()
    }

    /// Returns the first status with every member's own answer. On a loaded machine, some come too late.
    #[track_caller]
    pub fn wait_for_reports(&self) -> ClusterStatus {
        self.wait_for_status(|status| status.iter_members().all(|member| member.has_answered()))
    }

    /// A member whose answer is late has a report of zeros, which proves nothing.
    #[track_caller]
    pub fn wait_until_spares_are_freed(&self) {
        self.wait_for_status(|status| {
            status.iter_members().all(|member| {
                let report = &member.report;
                member.has_answered() && report.stable == report.last && report.spare_count == 0
            })
        });
    }

    /// Counts the cache array too, which is last.
    pub fn get_array_count(&self) -> usize {
        self.cluster.get_layout().arrays.len()
    }

    pub fn get_pid(&self, array: usize, slot: usize) -> u32 {
        let mut pid = None;
        wait_until("the slot has a process", || {
            pid = self.get_status().arrays[array].members[slot].pid;
            pid.is_some()
        });
        pid.unwrap()
    }

    /// Returns once the supervisor has started its successor.
    pub fn kill_member(&self, array: usize, slot: usize) {
        self.kill_members(&[(array, slot)]);
    }

    /// Kills the enclaves of the (array, slot) pairs at once, and returns once the supervisor has started their successors.
    pub fn kill_members(&self, members: &[(usize, usize)]) {
        let get_pids = || -> Option<Vec<u32>> {
            let status = self.get_status();
            members.iter().map(|&(array, slot)| status.arrays[array].members[slot].pid).collect()
        };
        let mut old_pids = None;
        wait_until("each slot has a process", || {
            old_pids = get_pids();
            old_pids.is_some()
        });
        let old_pids = old_pids.unwrap();
        let distinct_pids = std::collections::BTreeSet::from_iter(&old_pids);
        // Stopping all first keeps one from being replaced before the next is killed.
        for signal in [Signal::STOP, Signal::KILL] {
            distinct_pids.iter().for_each(|&&pid| send_signal(pid, signal));
        }
        wait_until("the killed members have restarted", || {
            get_pids().is_some_and(|pids| pids.iter().zip(&old_pids).all(|(new, old)| new != old))
        });
    }

    /// Kills `slots` of every array, as [`Self::kill_members`] does.
    pub fn kill_slots(&self, slots: &[usize]) {
        let arrays = 0..self.get_array_count();
        self.kill_members(&Vec::from_iter(
            arrays.flat_map(|array| slots.iter().map(move |&slot| (array, slot))),
        ));
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) -> ClusterStatus {
        self.cluster.wait_until_healthy(TIMEOUT).unwrap_or_else(|error| {
            panic!("{error:#}\n{}", String::from_utf8_lossy(&self.run(&["status"]).stdout))
        })
    }

    /// Attaches as a signer, fencing any other.
    pub fn attach(&self) -> Volume {
        self.attach_with_routing(WriteRouting::Automatic)
    }

    fn attach_with_routing(&self, write_routing: WriteRouting) -> Volume {
        let options = Options {
            attach_timeout: TIMEOUT,
            operation_timeout: TIMEOUT,
            write_routing,
            ..Options::default()
        };
        self.attach_with_options(options).unwrap()
    }

    /// The signer's writes bypass the cache array.
    pub fn attach_for_direct_writes(&self) -> Volume {
        self.attach_with_routing(WriteRouting::AlwaysDirect)
    }

    pub fn attach_with_options(&self, options: Options) -> Result<Volume, Error> {
        let credential = self.cluster.load_credential().unwrap();
        // Tests expect reads to reach the members.
        let options = Options { keep_volume_if_it_fits: false, ..options };
        block_on(Volume::attach_with_options(&credential, &self.cluster.get_addresses(), options))
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        // A deployment's hosts are dropped first, and print their own logs.
        let log_path = self.cluster.directory().get_log_path(ramvault_host::LOCAL_HOST_NAME);
        if std::thread::panicking() && log_path.exists() {
            eprintln!("{}", String::from_utf8_lossy(&self.run(&["status"]).stdout));
            print_host_log(self.cluster.directory(), ramvault_host::LOCAL_HOST_NAME);
        }
        if !self.run(&["down", "--yes", "--force"]).status.success() {
            // It refuses while a shared enclave is paused.
            let pids =
                self.cluster.directory().find_enclaves(ramvault_host::LOCAL_HOST_NAME).unwrap_or_default();
            for pid in pids.into_iter().filter_map(|pid| Pid::from_raw(pid as i32)) {
                kill_process(pid, Signal::CONT).ok();
            }
            self.run(&["down", "--yes", "--force"]);
        }
    }
}

/// Prints the end of a host's log, which is deleted with a failed test's directory.
fn print_host_log(directory: &ClusterDirectory, host_name: &str) {
    let log = std::fs::read_to_string(directory.get_log_path(host_name)).unwrap_or_default();
    let skipped_count = log.lines().count().saturating_sub(PRINTED_LOG_LINE_COUNT);
    log.lines().skip(skipped_count).for_each(|line| eprintln!("{host_name}: {line}"));
}

/// Asserts that `array` has admitted `expected_count` joiners, each by a record of its own.
#[track_caller]
pub fn assert_separate_joins(array: &ArrayStatus, expected_count: usize) {
    let joins = array.members[0].report.join_segments.iter().flatten().filter(|&&segment| segment > 0);
    assert_eq!(joins.collect::<std::collections::BTreeSet<_>>().len(), expected_count);
}

/// Runs `task` for all `inputs` at once, each on a thread of its own.
pub fn run_together<T: Send, const N: usize>(
    inputs: [T; N],
    task: impl Fn(T) -> Output + Sync,
) -> [Output; N] {
    std::thread::scope(|scope| {
        inputs.map(|input| scope.spawn(|| task(input))).map(|thread| thread.join().unwrap())
    })
}

/// Writes a program that reports these protocol versions, and fails to start as an enclave.
pub fn compile_fake_enclave(path: &Path, min_version: u16, max_version: u16) {
    let source = format!(
        "fn main() {{ assert!(std::env::args().count() > 1); println!(\"{min_version} {max_version}\") }}"
    );
    assert_success(run_with_input(Command::new("rustc").arg("-").arg("-o").arg(path), source.as_bytes()));
}
