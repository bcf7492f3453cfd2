//! One run: fill, load under faults, then a read of every touched sector by a fresh signer.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use ramvault_host::{ArrayStatus, Cluster};

use super::PausedProcess;
use super::backups::BackupStore;
use super::faults::FaultScript;
use super::recorder::{LoadPlan, Recorder, SignerProcess};
use super::report::{ChaosReport, FaultRecord, RedundancySample};
use super::schedule::{Fault, FaultKind, Schedule};
use super::testbed::Testbed;
use super::workload::BLOCK_SECTORS;
use crate::history::{ACCOUNT_GROUP_SIZE, HistoryFile, ViolationKind};
use crate::operations::{OperationsTestbed, SignerControl};

/// Fault-free time before each round, so that the report shows the baseline.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// The first restore follows the second round, and so a fork and a crash of the signer.
const ROUNDS_PER_RESTORE: usize = 3;

#[derive(Clone, Debug)]
pub struct ChaosOptions {
    pub load: LoadPlan,
    /// The `ramvault` executable, which also runs the signers.
    pub executable: PathBuf,
    /// The workload uses the first this many sectors, rounded down to a multiple of 32.
    pub sector_count: u64,
    /// Writes every sector first. Required unless the volume is unwritten.
    pub fill: bool,
    /// Receives every event as a line of JSON.
    pub history_path: Option<PathBuf>,
    /// Every signer runs the backup loop. On a testbed, a restore follows some rounds.
    pub has_backups: bool,
}

/// What a run is applied to.
#[derive(Clone, Copy)]
pub enum Target<'a> {
    Testbed(&'a Testbed, &'a [FaultKind]),
    Operations(&'a OperationsTestbed),
    /// The run injects nothing, and records what faults from outside do.
    Existing(&'a Cluster),
}

/// Gets a phase's name, its finished steps and its total. Returns false to cancel the run.
pub type ProgressCallback<'a> = &'a (dyn Fn(&str, u64, u64) -> bool + Sync);

struct Run<'a> {
    recorder: Recorder,
    signer: Mutex<Option<SignerProcess>>,
    start_time: Instant,
    /// No new round starts.
    is_ending: AtomicBool,
    /// The last round has ended, and so does the load.
    is_finished: AtomicBool,
    has_migrated: AtomicBool,
    cluster: &'a Cluster,
}

/// Returns an error if the run could not start or was cancelled. Failed checks are in the report.
pub fn run_chaos(target: Target, options: &ChaosOptions, progress: ProgressCallback) -> Result<ChaosReport> {
    let (cluster, testbed) = match target {
        Target::Testbed(testbed, _) => (testbed.cluster(), Some(testbed)),
        Target::Operations(testbed) => (testbed.cluster(), None),
        Target::Existing(cluster) => (cluster, None),
    };
    let layout = cluster.get_layout();
    ensure!(
        (BLOCK_SECTORS..=layout.capacity).contains(&options.sector_count),
        "sector_count is {}, expected {BLOCK_SECTORS} to the volume's capacity of {}",
        options.sector_count,
        layout.capacity
    );
    let sector_count = options.sector_count - options.sector_count % BLOCK_SECTORS;
    let history_file = options.history_path.as_deref().map(HistoryFile::create).transpose()?;
    // It outlives the signers.
    let backup_directory = options.has_backups.then(tempfile::tempdir).transpose()?;
    let mut recorder =
        Recorder::new(&options.executable, cluster.directory().path(), sector_count, history_file);
    if let Some(directory) = &backup_directory {
        recorder.enable_backups(BackupStore::create(directory.path())?);
    }
    let signer = recorder.start_signer()?;
    signer.wait_until_attached()?;
    if options.fill {
        let operations = recorder.list_fill_operations();
        recorder.run_sweep(&signer, operations, |count| progress("filling", count, sector_count))?;
    }

    let run = Run {
        recorder,
        signer: Mutex::new(Some(signer)),
        start_time: Instant::now(),
        is_ending: AtomicBool::new(false),
        is_finished: AtomicBool::new(false),
        has_migrated: AtomicBool::new(false),
        cluster,
    };
    let (faults, redundancy) = run.run_load_phase(target, options.load, progress);
    let seconds = run.start_time.elapsed().as_secs_f64();
    if let Target::Operations(testbed) = target
        && run.has_migrated.load(Ordering::Relaxed)
        && let Err(error) = testbed.erase_migrated_volume()
    {
        run.report_no_progress(format!("{error:#}"));
    }
    let verified_sector_count = run.verify_sectors(progress).unwrap_or_else(|error| {
        run.report_no_progress(format!("final read: {error:#}"));
        0
    });
    testbed.inspect(|testbed| run.report_exits(testbed.take_unexpected_exits()));
    ensure!(progress("finishing", 1, 1), "the run was cancelled");

    *run.signer.lock() = None;
    let ledger = run.recorder.lock_ledger();
    ledger.history_file.iter().try_for_each(HistoryFile::check_writes)?;
    Ok(ChaosReport {
        seed: options.load.seed,
        rate: options.load.rate,
        seconds,
        enclave_count: layout.list_enclaves().len(),
        sector_count,
        verified_sector_count,
        load: ledger.statistics.summarize_load(),
        proxy: testbed.map(|testbed| testbed.proxy().get_counters()),
        violation_count: ledger.checker.get_violation_count(),
        violations: ledger.checker.get_violations().to_vec(),
        faults,
        redundancy,
    })
}

impl Run<'_> {
    fn run_load_phase(
        &self,
        target: Target,
        plan: LoadPlan,
        progress: ProgressCallback,
    ) -> (Vec<FaultRecord>, Vec<RedundancySample>) {
        thread::scope(|scope| {
            scope.spawn(|| {
                self.recorder.run_load(plan, self.start_time, || self.is_finished.load(Ordering::Relaxed))
            });
            let sampler = scope.spawn(|| self.sample_redundancy());
            let injector = match target {
                Target::Testbed(testbed, kinds) => {
                    Some(scope.spawn(move || self.run_rounds(testbed, kinds, plan)))
                }
                Target::Operations(testbed) => Some(scope.spawn(move || self.run_operations(testbed, plan))),
                Target::Existing(_) => None,
            };
            while self.start_time.elapsed() < plan.duration
                && self.recorder.lock_ledger().checker.get_violation_count() == 0
                && progress("running", self.start_time.elapsed().as_secs(), plan.duration.as_secs())
            {
                thread::sleep(Duration::from_millis(50));
            }
            self.is_ending.store(true, Ordering::Relaxed);
            let faults = injector.map(|injector| injector.join());
            self.is_finished.store(true, Ordering::Relaxed);
            let faults = faults.transpose().expect("the fault thread panicked").unwrap_or_default();
            (faults, sampler.join().expect("the status thread panicked"))
        })
    }

    fn run_rounds(&self, testbed: &Testbed, kinds: &[FaultKind], plan: LoadPlan) -> Vec<FaultRecord> {
        let mut schedule = Schedule::new(plan.seed, kinds, &self.cluster.get_layout().list_groups());
        let (mut records, mut round_count) = (Vec::new(), 0);
        loop {
            thread::sleep(ROUND_INTERVAL);
            if self.is_ending.load(Ordering::Relaxed) {
                return records;
            }
            let round = schedule.draw_round();
            thread::scope(|scope| {
                let threads: Vec<_> =
                    round.iter().map(|fault| scope.spawn(|| self.run_fault(testbed, fault, None))).collect();
                records.extend(
                    threads.into_iter().map(|thread| thread.join().expect("a fault script panicked")),
                );
            });
            if !round.is_empty() {
                self.finish_round(testbed.take_unexpected_exits());
            }
            round_count += 1;
            if let Some(store) = &self.recorder.backup_store
                && round_count % ROUNDS_PER_RESTORE == 2
                && self.recorder.lock_ledger().checker.get_violation_count() == 0
            {
                records.push(self.run_fault(testbed, &schedule.draw_home_loss(), Some(store)));
                self.finish_round(testbed.take_unexpected_exits());
            }
            // A failed script may have left slots down, so another round could exceed the budget.
            if self.recorder.lock_ledger().checker.get_violation_count() > 0 {
                return records;
            }
        }
    }

    fn run_operations(&self, testbed: &OperationsTestbed, plan: LoadPlan) -> Vec<FaultRecord> {
        let mut records = Vec::new();
        match testbed.run_rounds(plan.seed, self.start_time, &self.is_ending, &mut records, self) {
            Ok(has_migrated) => self.has_migrated.store(has_migrated, Ordering::Relaxed),
            Err(error) => self.report_no_progress(format!("{error:#}")),
        }
        records
    }

    /// The signer that met the faults must recover by itself. The final read cannot show that.
    fn finish_round(&self, unexpected_exits: Vec<String>) {
        self.report_exits(unexpected_exits);
        let has_failed = self.recorder.lock_ledger().checker.get_violation_count() > 0;
        if let Some(signer) = self.signer.lock().as_ref().filter(|_| !has_failed)
            && let Err(error) = self.recorder.repeat_refused_operations(signer)
        {
            self.report_no_progress(format!("{error:#}"));
        }
    }

    fn report_exits(&self, descriptions: Vec<String>) {
        for description in descriptions {
            self.recorder.lock_ledger().checker.add_violation(
                ViolationKind::UnexpectedExit,
                None,
                description,
            );
        }
    }

    /// With `backup_store`, the fault's home loses its signer too, and is restored from that.
    fn run_fault(&self, testbed: &Testbed, fault: &Fault, backup_store: Option<&BackupStore>) -> FaultRecord {
        thread::sleep(fault.delay);
        let start_s = self.start_time.elapsed().as_secs_f64();
        let mut script = FaultScript::new(testbed, &self.recorder, &self.signer, fault);
        let (name, result) = match backup_store.zip(fault.array) {
            Some((store, array)) => ("restore".to_owned(), script.restore_home(array, store)),
            None => (fault.kind.get_name(), script.inject_fault(fault)),
        };
        if let Err(error) = result {
            let description = &script.description;
            self.report_no_progress(format!("after {name} at {start_s:.1} s ({description}): {error:#}"));
        }
        let end_s = self.start_time.elapsed().as_secs_f64();
        FaultRecord { kind: name, array: fault.array, start_s, end_s, description: script.description }
    }

    fn sample_redundancy(&self) -> Vec<RedundancySample> {
        // A status wakes every enclave, so a larger cluster is asked less often.
        let interval = Duration::from_millis(50 + 8 * self.cluster.get_layout().arrays.len() as u64);
        let mut samples = Vec::new();
        while !self.is_finished.load(Ordering::Relaxed) {
            let time = self.start_time.elapsed();
            let arrays = self.cluster.get_status().arrays;
            let voter_counts = arrays.iter().map(ArrayStatus::count_voters);
            samples.push(RedundancySample { time, min_voter_count: voter_counts.min().unwrap_or(0) });
            thread::sleep(interval);
        }
        samples
    }

    /// A fresh signer has nothing cached, so its answers come from the enclaves.
    fn verify_sectors(&self, progress: ProgressCallback) -> Result<u64> {
        let mut signer = self.signer.lock();
        if let Some(old_signer) = signer.take() {
            self.recorder.run_sweep(&old_signer, std::iter::empty(), |_| progress("draining", 0, 1))?;
        }
        let signer = signer.insert(self.recorder.start_signer()?);
        signer.wait_until_attached()?;
        let audits = self.recorder.list_final_audits();
        let sector_count = audits.len() as u64 * ACCOUNT_GROUP_SIZE;
        let report_progress = |count| progress("verifying", count * ACCOUNT_GROUP_SIZE, sector_count);
        self.recorder.run_sweep(signer, audits.into_iter(), report_progress)?;
        Ok(sector_count)
    }

    fn report_no_progress(&self, description: String) {
        self.recorder.lock_ledger().checker.add_violation(ViolationKind::NoProgress, None, description);
    }
}

impl SignerControl for Run<'_> {
    fn crash_signer(&self, delay: Duration) -> Result<()> {
        let mut signer = self.signer.lock();
        *signer = None;
        thread::sleep(delay);
        signer.insert(self.recorder.start_signer()?).wait_until_attached()
    }

    fn fork_signer(&self, is_paused: bool, overlap: Duration) -> Result<()> {
        let mut signer = self.signer.lock();
        let old_signer = signer.take();
        let paused_signer = old_signer.as_ref().filter(|_| is_paused);
        let paused_process = paused_signer.map(|signer| PausedProcess::pause(signer.pid())).transpose()?;
        signer.insert(self.recorder.start_signer()?).wait_until_attached()?;
        drop(paused_process);
        thread::sleep(overlap);
        Ok(())
    }

    fn set_volume_directory(&self, directory: &Path) {
        self.recorder.set_directory(directory);
    }

    fn check_round(&self, unexpected_exits: Vec<String>, is_fenced: bool) {
        if is_fenced { self.report_exits(unexpected_exits) } else { self.finish_round(unexpected_exits) }
    }
}
