//! Drives signer processes and records every call and return. The record is complete even when a
//! signer is killed, because calls are recorded here before the signer sees them.

use std::io::BufReader;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::{Mutex, MutexGuard};
use ramvault::WriteRouting;

use super::backups::BackupStore;
use super::ledger::Ledger;
use super::pipe::{Request, read_message, write_messages};
use super::statistics::LoadSummary;
use super::workload::{UPDATES_PER_OTHER_OPERATION, Workload};
use crate::history::{ACCOUNT_GROUP_SIZE, HistoryFile, Operation, Violation};

/// The hidden subcommand of `ramvault` that calls [`run_signer`](super::run_signer).
const SIGNER_SUBCOMMAND: &str = "chaos-signer";
const LOAD_TICK: Duration = Duration::from_micros(200);
const POLL_INTERVAL: Duration = Duration::from_millis(2);
/// How long an attach, or a sweep without a success, may take.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(90);
/// An audit has 4 reads open, so this many stay within the library's default limit.
const SWEEP_WINDOW: usize = 4000;
const SAMPLE_COUNT: u32 = 600;
const SAMPLE_INTERVALS: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(60);

pub struct Recorder {
    ledger: Arc<Mutex<Ledger>>,
    executable: PathBuf,
    directory: Mutex<PathBuf>,
    sector_count: u64,
    run_id: u64,
    write_routing: WriteRouting,
    pub(super) backup_store: Option<BackupStore>,
}

/// Dropping it sends SIGKILL, and returns once the signer's open calls are recorded as unknown.
pub struct SignerProcess {
    child: Child,
    reader: Option<JoinHandle<()>>,
    ledger: Arc<Mutex<Ledger>>,
}

impl SignerProcess {
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub fn wait_until_attached(&self) -> Result<()> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        loop {
            let ledger = self.ledger.lock();
            match ledger.signers.get(&self.pid()) {
                None => bail!("the signer exited before it attached"),
                Some(signer) if signer.epoch.is_some() => return Ok(()),
                Some(_) if Instant::now() > deadline => {
                    bail!("no attach within {PROGRESS_TIMEOUT:?}; last error: {}", ledger.last_error)
                }
                Some(_) => drop(ledger),
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Drop for SignerProcess {
    fn drop(&mut self) {
        if let Some(signer) = self.ledger.lock().signers.get_mut(&self.child.id()) {
            signer.is_killed = true;
        }
        let _ = self.child.kill();
        self.reader.take().map(JoinHandle::join);
        let _ = self.child.wait();
    }
}

impl Recorder {
    /// `executable` is `ramvault`, `directory` the cluster's, and `sector_count` a multiple of 32.
    pub fn new(
        executable: &Path,
        directory: &Path,
        sector_count: u64,
        history_file: Option<HistoryFile>,
    ) -> Self {
        Self {
            ledger: Arc::new(Mutex::new(Ledger::new(sector_count, history_file))),
            executable: executable.to_owned(),
            directory: Mutex::new(directory.to_owned()),
            sector_count,
            run_id: rand::random(),
            write_routing: WriteRouting::default(),
            backup_store: None,
        }
    }

    pub fn with_write_routing(self, write_routing: WriteRouting) -> Self {
        Self { write_routing, ..self }
    }

    /// Makes every later signer run the backup loop.
    pub(super) fn enable_backups(&mut self, store: BackupStore) {
        self.ledger.lock().committed_writes = Some(Default::default());
        self.backup_store = Some(store);
    }

    pub(super) fn get_run_id(&self) -> u64 {
        self.run_id
    }

    /// Returns `ramvault SUBCOMMAND --dir DIRECTORY`.
    pub(super) fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.executable);
        command.arg(subcommand).arg("--dir").arg(&*self.directory.lock());
        command
    }

    pub fn sector_count(&self) -> u64 {
        self.sector_count
    }

    /// Running signers keep their volume.
    pub(super) fn set_directory(&self, directory: &Path) {
        *self.directory.lock() = directory.to_owned();
    }

    pub(super) fn lock_ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    /// Starts a signer, which gets a share of the load from its attach until it is dropped.
    pub fn start_signer(&self) -> Result<SignerProcess> {
        self.start_signer_with_memory(false)
    }

    pub(super) fn start_signer_with_memory(&self, keep_volume_in_memory: bool) -> Result<SignerProcess> {
        self.start_signer_with(keep_volume_in_memory, self.write_routing)
    }

    pub(super) fn start_signer_with(
        &self,
        keep_volume_in_memory: bool,
        write_routing: WriteRouting,
    ) -> Result<SignerProcess> {
        let mut command = self.create_command(SIGNER_SUBCOMMAND);
        // A process group of its own keeps a terminal's SIGINT from looking like a crash.
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        let spawn_result = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child =
            spawn_result.with_context(|| format!("cannot start {}", self.executable.display()))?;
        let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let (requests, receiver) = mpsc::channel();
        // The cache holds the same share of any volume as the default does of 3 million sectors.
        // Otherwise it would answer every read of a small volume.
        let read_cache_sectors = self.sector_count as usize / 64;
        requests.send(Request::Attach {
            run_id: self.run_id,
            read_cache_sectors,
            write_routing,
            keep_volume_in_memory,
            backup_store: self.backup_store.clone(),
        })?;
        thread::spawn(move || write_messages(receiver, input));

        let (pid, ledger) = (child.id(), self.ledger.clone());
        ledger.lock().add_signer(pid, requests);
        let reader = thread::spawn(move || {
            let mut output = BufReader::with_capacity(1 << 16, output);
            while let Some(response) = read_message(&mut output) {
                ledger.lock().handle_response(pid, response);
            }
            ledger.lock().remove_signer(pid);
        });
        Ok(SignerProcess { child, reader: Some(reader), ledger: self.ledger.clone() })
    }

    /// Sends `rate` updates per second, open loop, from `start_time` until `is_finished` returns true.
    pub fn run_load(&self, plan: LoadPlan, start_time: Instant, is_finished: impl Fn() -> bool) {
        let mut workload = Workload::new(plan.seed, self.sector_count);
        let sample_interval =
            (plan.duration / SAMPLE_COUNT).clamp(*SAMPLE_INTERVALS.start(), *SAMPLE_INTERVALS.end());
        let mut update_count = 0;
        while !is_finished() {
            thread::sleep(LOAD_TICK);
            let now = Instant::now();
            let mut ledger = self.ledger.lock();
            ledger.statistics.close_interval(now - start_time, sample_interval);
            let pids: Vec<u32> = ledger.iter_attached_signers().collect();
            loop {
                let scheduled_time =
                    start_time + Duration::from_secs_f64(update_count as f64 / plan.rate as f64);
                if scheduled_time > now {
                    break;
                }
                update_count += 1;
                let pid = pids.get(workload.draw_signer_index(pids.len().max(1))).copied();
                ledger.send_operation(pid, workload.draw_update(), Some(scheduled_time));
                if update_count % UPDATES_PER_OTHER_OPERATION == 0 {
                    ledger.send_operation(pid, workload.draw_other_operation(), Some(scheduled_time));
                }
            }
        }
    }

    /// Sends `operations` at once, and neither waits for them nor repeats them.
    pub fn send_operations(&self, signer: &SignerProcess, operations: impl Iterator<Item = Operation>) {
        let mut ledger = self.ledger.lock();
        operations
            .for_each(|operation| ledger.send_operation(Some(signer.pid()), operation, Some(Instant::now())));
    }

    pub fn list_violations(&self) -> Vec<Violation> {
        self.ledger.lock().checker.get_violations().to_vec()
    }

    pub fn summarize_load(&self) -> LoadSummary {
        self.ledger.lock().statistics.summarize_load()
    }

    pub fn list_fill_operations(&self) -> impl ExactSizeIterator<Item = Operation> + use<> {
        (0..self.sector_count as usize).map(|sector| Operation::Write { sector: sector as u64 })
    }

    /// Returns an audit of every account group in which any sector was accessed.
    pub fn list_final_audits(&self) -> Vec<Operation> {
        let ledger = self.ledger.lock();
        let first_sectors = (0..self.sector_count).step_by(ACCOUNT_GROUP_SIZE as usize);
        first_sectors
            .map(|first_sector| Operation::Audit { first_sector })
            .filter(|audit| audit.get_sectors().into_iter().any(|sector| ledger.checker.is_touched(sector)))
            .collect()
    }

    /// Repeats each of `operations` on `signer` until it succeeds, and returns when no call is open.
    /// `report_progress` gets the number of successes, and returns false to cancel.
    pub fn run_sweep(
        &self,
        signer: &SignerProcess,
        operations: impl Iterator<Item = Operation>,
        report_progress: impl Fn(u64) -> bool,
    ) -> Result<()> {
        self.repeat_operations(signer, operations, Ledger::count_open_calls, report_progress)
    }

    /// Repeats the load's failed operations on `signer` until each succeeds. The load may continue.
    pub fn repeat_refused_operations(&self, signer: &SignerProcess) -> Result<()> {
        let operations = std::mem::take(&mut self.ledger.lock().refused_operations).into_values();
        self.repeat_operations(signer, operations, Ledger::count_open_sweep_calls, |_| true)
            .context("the signer still refuses after the faults")
    }

    /// Returns once `signer` has read every sector. The load may continue.
    pub(super) fn read_all_sectors(&self, signer: &SignerProcess) -> Result<()> {
        let reads = (0..self.sector_count).map(|sector| Operation::Read { sector });
        self.repeat_operations(signer, reads, Ledger::count_open_sweep_calls, |_| true)
    }

    fn repeat_operations(
        &self,
        signer: &SignerProcess,
        mut operations: impl Iterator<Item = Operation>,
        count_open_calls: fn(&Ledger) -> usize,
        report_progress: impl Fn(u64) -> bool,
    ) -> Result<()> {
        let (mut started_count, mut succeeded_count) = (0, 0);
        let mut deadline = Instant::now() + PROGRESS_TIMEOUT;
        while report_progress(succeeded_count as u64) {
            thread::sleep(POLL_INTERVAL);
            let mut ledger = self.ledger.lock();
            let retries = std::mem::take(&mut ledger.failed_sweep_operations);
            let unfinished_count = count_open_calls(&ledger) + retries.len();
            if started_count > succeeded_count + unfinished_count {
                succeeded_count = started_count - unfinished_count;
                deadline = Instant::now() + PROGRESS_TIMEOUT;
            } else if Instant::now() > deadline {
                bail!(
                    "{unfinished_count} operations kept failing for {PROGRESS_TIMEOUT:?}: {}",
                    ledger.last_error
                );
            }
            let new_operations = operations.by_ref().take(SWEEP_WINDOW.saturating_sub(unfinished_count));
            for operation in retries.into_iter().chain(new_operations.inspect(|_| started_count += 1)) {
                ledger.send_operation(Some(signer.pid()), operation, None);
            }
            if count_open_calls(&ledger) == 0 && ledger.failed_sweep_operations.is_empty() {
                break;
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct LoadPlan {
    pub seed: u64,
    /// Updates per second, at least 1.
    pub rate: u64,
    pub duration: Duration,
}
