//! `ramvault bench`: a verified load on the cluster's volume.

mod arguments;
mod backup;
mod fault;
mod interruption;
mod migration;
mod preparation;
mod report;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ramvault::{Options, Volume, block_on};
use ramvault_harness::history::HistoryFile;
use ramvault_harness::load::{
    HistoryRecorder, OperationKind, Verifier, VolumeTarget, Workload, get_process_cpu_time, run_load,
};
use ramvault_host::Cluster;

pub use self::arguments::Arguments;
use self::backup::BackupPlan;
use self::fault::Fault;
use self::migration::Migration;
use self::report::BenchReport;
use crate::progress::create_progress_bar;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // Attaching fences the previous signer, so every argument is checked first.
    let cluster = arguments.attach.cluster.open()?;
    let credential = cluster.load_credential()?;
    let workload = arguments.create_workload(credential.capacity())?;
    let fault = arguments.fault.create_fault(&cluster, &workload)?;
    let migration = arguments.migration.create_migration(arguments.attach.force)?;
    let backup = arguments.backup.create_plan()?;
    if !arguments.standby {
        arguments.attach.check_signer(&cluster)?;
    }
    let history_file = arguments.history.as_deref().map(HistoryFile::open).transpose()?.map(Arc::new);

    let options = arguments.create_volume_options();
    let attach_with_options =
        |options| block_on(arguments.attach.attach_after_check(&cluster, &credential, options));
    let attach_volume = || attach_with_options(options.clone());
    // Allocating it after the attach would let the signer warm up before the first second.
    let verifier = Arc::new(Verifier::new(credential.capacity(), rand::random()));
    let attach_start = Instant::now();
    let volume = match arguments.standby {
        true => block_on(Volume::wait_for_takeover(&credential, &cluster.get_addresses(), options.clone()))
            .context("cannot take over")?,
        false => attach_volume()?,
    };
    let recorder = HistoryRecorder::record_attach(history_file.clone(), volume.epoch());
    let has_committed =
        VolumeTarget::rewrite_first_sector(&volume, &recorder).context("cannot access sector 0")?;
    // A standby's time would include its wait for the other signer.
    let attach_to_first_commit = (has_committed && !arguments.standby).then(|| attach_start.elapsed());

    let target = VolumeTarget::with_verifier(volume, recorder, verifier);
    let target = preparation::prepare_volume(target, attach_volume, &credential, &arguments, &workload)?;
    let has_migration = migration.is_some();
    let (mut report, fault_result) =
        measure_load(&arguments, &cluster, &target, &workload, fault, migration, backup)?;
    report.attach_to_first_commit_ms = attach_to_first_commit.map(|time| 1e3 * time.as_secs_f64());
    // The signer would answer from its memory. A migration's target has loaded what it has from its members.
    let successor = match arguments.verify && !has_migration && target.permanent_error().is_none() {
        true => {
            crate::arguments::close_command_volume(target.volume())?;
            let volume = attach_with_options(Options {
                read_cache_sectors: 0,
                keep_volume_in_memory: false,
                ..options.clone()
            });
            Some(preparation::replace_signer(&target, volume?, &credential, &arguments, &workload)?)
        }
        false => None,
    };
    let checker = successor.as_ref().unwrap_or(&target);
    let verification_result = if arguments.verify { verify_volume(checker, &mut report) } else { Ok(()) };
    let balance_result = if workload.has_kind(OperationKind::Transfer) {
        check_balances(checker, &mut report)
    } else {
        Ok(())
    };
    let history_result =
        history_file.map_or(Ok(()), |file| check_history(&file, credential.capacity(), &mut report));

    let text = if arguments.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    crate::output::write_output(text.as_bytes())?;
    if let Some(error) = target.first_error() {
        eprintln!("warning: {} operations failed; the first: {error}", report.load.error_count);
    }
    if let Some(mismatch) = target.first_mismatch().or(checker.first_mismatch()) {
        bail!("{} wrong answers; the first: {mismatch}", report.load.mismatch_count);
    }
    history_result?;
    if let Some(error) = target.permanent_error() {
        bail!("the run ended early: {error}");
    }
    // Otherwise the next run would begin with this one's write-back.
    crate::arguments::close_command_volume(checker.volume())?;
    fault_result.and(verification_result).and(balance_result)
}

/// Returns the report, and whether the run went as requested.
fn measure_load(
    arguments: &Arguments,
    cluster: &Cluster,
    target: &VolumeTarget,
    workload: &Workload,
    fault: Option<Fault>,
    migration: Option<Migration>,
    backup: Option<BackupPlan>,
) -> anyhow::Result<(BenchReport, anyhow::Result<()>)> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    // A second signal exits at once, unless that could leave enclaves paused.
    let may_exit = if fault.is_some() { Arc::default() } else { Arc::clone(&is_interrupted) };
    interruption::register_handlers(&is_interrupted, &may_exit)?;
    let is_finished = &AtomicBool::new(false);
    let options = arguments.create_load_options();

    // Only its wrong answers count in the report.
    let warm_up = arguments
        .create_warm_up(workload)
        .map(|warm_up| run_load(target, &warm_up, &options, &is_interrupted));

    let initial_cluster_cpu_s = cluster.get_status().get_cpu_seconds();
    let initial_signer_cpu_time = get_process_cpu_time();
    let start = Instant::now();
    thread::scope(|scope| {
        let fault_thread =
            fault.map(|fault| scope.spawn(move || fault.inject_fault(cluster, start, is_finished)));
        let migration_thread = migration.map(|migration| {
            scope.spawn(move || migration.migrate_volume(target.volume(), cluster, start, is_finished))
        });
        let backup_thread =
            backup.map(|plan| scope.spawn(move || plan.run_beside_load(target.volume(), start, is_finished)));
        scope.spawn(move || show_progress(workload.get_duration(), start, is_finished));
        let mut load = run_load(target, workload, &options, &is_interrupted);
        load.mismatch_count += warm_up.map_or(0, |warm_up| warm_up.mismatch_count);
        let elapsed_s = start.elapsed().as_secs_f64();
        let signer_cpu_cores = (get_process_cpu_time() - initial_signer_cpu_time).as_secs_f64() / elapsed_s;
        is_finished.store(true, Ordering::Relaxed);
        // A host that has stopped answering no longer counts, which could make the difference negative.
        let enclave_cpu_cores =
            (cluster.get_status().get_cpu_seconds() - initial_cluster_cpu_s).max(0.0) / elapsed_s;

        let recovery_time =
            fault_thread.map_or(Ok(None), |thread| thread.join().expect("the fault thread panicked"));
        // From here on, one signal exits.
        let was_interrupted = is_interrupted.load(Ordering::Relaxed);
        may_exit.store(true, Ordering::Relaxed);
        if was_interrupted && (migration_thread.is_some() || backup_thread.is_some()) {
            crate::arguments::close_command_volume(target.volume())?;
        }
        ensure!(!was_interrupted, "interrupted after {elapsed_s:.1} s");
        let migration =
            migration_thread.map(|thread| thread.join().expect("the migration thread panicked")).transpose();
        let backup =
            backup_thread.map(|thread| thread.join().expect("the backup thread panicked")).transpose();
        let report = BenchReport {
            load,
            cpu_cores: signer_cpu_cores + enclave_cpu_cores,
            signer_cpu_cores,
            enclave_cpu_cores,
            attach_to_first_commit_ms: None,
            recovery_s: recovery_time.as_ref().ok().copied().flatten().map(|time| time.as_secs_f64()),
            migration: migration.as_ref().ok().copied().flatten(),
            backup: backup.as_ref().ok().copied().flatten(),
            verified_sector_count: 0,
            balance_sum: None,
            history: None,
            tuning: arguments.list_tuning(&cluster.get_layout()),
        };
        Ok((report, recovery_time.and(migration).and(backup).map(drop)))
    })
}

fn show_progress(duration: Option<Duration>, start: Instant, is_finished: &AtomicBool) {
    let Some(duration) = duration else { return };
    let bar = create_progress_bar("Measuring (seconds)", duration.as_secs());
    while !bar.is_hidden() && !is_finished.load(Ordering::Relaxed) {
        bar.set_position(start.elapsed().min(duration).as_secs());
        thread::sleep(PROGRESS_INTERVAL);
    }
}

fn check_balances(target: &VolumeTarget, report: &mut BenchReport) -> anyhow::Result<()> {
    let sum = *report.balance_sum.insert(target.sum_balances().context("cannot read the balances")?);
    ensure!(sum == 0, "the balances sum to {sum}, expected 0");
    Ok(())
}

fn check_history(file: &HistoryFile, capacity: u64, report: &mut BenchReport) -> anyhow::Result<()> {
    let history = report.history.insert(file.check_events(capacity).context("cannot check the history")?);
    let Some(first) = history.violations.first() else { return Ok(()) };
    let sector = first.sector.map(|sector| format!(" in sector {sector}")).unwrap_or_default();
    bail!(
        "{} violations; the first is {:?}{sector}: {}",
        history.violation_count,
        first.kind,
        first.description
    )
}

fn verify_volume(target: &VolumeTarget, report: &mut BenchReport) -> anyhow::Result<()> {
    let capacity = target.get_sector_count();
    let bar = create_progress_bar("Verifying sectors", capacity);
    report.load.mismatch_count +=
        target.verify_all(|count| bar.inc(count)).context("cannot verify the volume")?;
    report.verified_sector_count = capacity;
    Ok(())
}
