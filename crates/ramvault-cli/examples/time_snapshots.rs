//! Times scans beside 20,000 updates/s, and the updates' latency during them.
//!
//! Usage: `time_snapshots CLUSTER_DIRECTORY resident|uncached`. Fill the volume first, with `ramvault bench --seconds 0`.

use std::error::Error;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ramvault::{Credential, Options, Scan, ScanValue, Version, Volume, block_on};
use ramvault_harness::load::{Distribution, LoadOptions, OperationKind, VolumeTarget, Workload, run_load};

const RATE: u64 = 20_000;
const INCREMENT_INTERVAL: Duration = Duration::from_secs(5);

/// Reads every byte, as a backup does. Returns the numbers of stored and of other sectors.
fn consume_scan(scan: Scan) -> Result<(u64, u64), ramvault::Error> {
    let (mut stored_count, mut other_count) = (0, 0);
    for batch in scan {
        for item in batch? {
            let ScanValue::Stored(sector) = item.value else {
                other_count += 1;
                continue;
            };
            std::hint::black_box(sector.data().map(|data| data.iter().fold(0, |sum, byte| sum ^ byte)));
            stored_count += 1;
        }
    }
    Ok((stored_count, other_count))
}

/// Runs updates for as long as `run_scans` takes, and prints one line.
fn measure_phase(
    name: &str,
    target: &VolumeTarget,
    run_scans: impl FnOnce() -> Result<(u64, u64), ramvault::Error>,
) -> Result<(), ramvault::Error> {
    let workload = Workload::Synthetic {
        kind: OperationKind::Update,
        distribution: Distribution::Hot,
        rate: RATE,
        duration: Duration::from_secs(600),
        sector_count: target.volume().capacity(),
        seed: rand::random(),
    };
    let (is_finished, start) = (AtomicBool::new(false), Instant::now());
    std::thread::scope(|scope| {
        let load = scope.spawn(|| run_load(target, &workload, &LoadOptions::default(), &is_finished));
        let (result, seconds) = (run_scans(), start.elapsed().as_secs_f64());
        is_finished.store(true, Ordering::Relaxed);
        let (report, (stored_count, other_count)) = (load.join().expect("the load panicked"), result?);
        println!(
            "{name}: {seconds:.1} s, {stored_count}+{other_count} sectors, p50 {} us, p99 {} us, {} failed",
            report.p50_us,
            report.p99_us,
            report.error_count + report.mismatch_count
        );
        Ok(())
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (directory, keep_volume_in_memory) = match &arguments[..] {
        [directory, mode] if mode == "resident" || mode == "uncached" => {
            (Path::new(directory), mode == "resident")
        }
        _ => return Err("usage: time_snapshots CLUSTER_DIRECTORY resident|uncached".into()),
    };
    let credential = Credential::load(directory.join("credential"))?;
    let addresses = serde_json::from_slice(&std::fs::read(directory.join("addresses.json"))?)?;
    let options = Options { keep_volume_in_memory, keep_volume_if_it_fits: false, ..Options::default() };
    let volume = block_on(Volume::attach_with_options(&credential, &addresses, options))?;
    while volume.get_metrics().unloaded_sector_count > 0 {
        std::thread::sleep(Duration::from_millis(100));
    }
    let target = VolumeTarget::new(volume.clone());
    let sleep = |seconds| {
        std::thread::sleep(Duration::from_secs(seconds));
        Ok((0, 0))
    };
    measure_phase("warm-up", &target, || sleep(4))?;
    measure_phase("steady", &target, || sleep(5))?;
    let mut since = Version { epoch: volume.epoch(), counter: 1 };
    let mut scan_changes = || {
        let snapshot = block_on(volume.snapshot())?;
        let previous = std::mem::replace(&mut since, snapshot.version());
        consume_scan(snapshot.scan_changes(previous, &[]))
    };
    measure_phase("full scan", &target, || consume_scan(block_on(volume.snapshot())?.scan()))?;
    measure_phase("first increment", &target, &mut scan_changes)?;
    measure_phase("increments", &target, || {
        let (start, mut counts) = (Instant::now(), (0, 0));
        for index in 1..=2 {
            std::thread::sleep((index * INCREMENT_INTERVAL).saturating_sub(start.elapsed()));
            counts = scan_changes()?;
        }
        Ok(counts)
    })?;
    Ok(block_on(volume.close())?)
}
