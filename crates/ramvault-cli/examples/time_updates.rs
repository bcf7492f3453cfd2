//! Times verified updates from a plain Tokio program. It uses only the API that every commit since the
//! first `bench` has, so `benchmarks/compare-commit` builds this one file against any of them.
//!
//! Usage: `time_updates CLUSTER_DIRECTORY SECONDS`. If it is the first to attach, it fills the volume.

use std::error::Error;
use std::num::NonZero;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use ramvault::{Credential, SECTOR_BYTES, Sector, Volume};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

const RATE: f64 = 20_000.0;
const FILL_TASK_COUNT: u64 = 8192;
const HOT_BLOCK_LENGTH: u64 = 100;
/// The latency that a failed update counts as.
const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(PartialEq)]
enum Outcome {
    Success,
    Error,
    Mismatch,
}

/// Every word holds the sector's index and the number of its updates.
fn build_content(sector: u64, count: u32) -> Vec<u8> {
    (sector << 32 | u64::from(count)).to_le_bytes().repeat(SECTOR_BYTES / 8)
}

fn parse_content(sector: u64, current: &Sector) -> Option<u32> {
    let count = u32::from_le_bytes(*current.data()?.first_chunk()?);
    (current.data()?[..] == build_content(sector, count)).then_some(count)
}

async fn fill_volume(volume: Volume) -> Result<(), Box<dyn Error>> {
    let tasks = (0..FILL_TASK_COUNT).map(|first_sector| {
        let volume = volume.clone();
        async move {
            for sector in (first_sector..volume.capacity()).step_by(FILL_TASK_COUNT as usize) {
                volume.write(sector, &build_content(sector, 0)).await?;
            }
            Ok::<_, ramvault::Error>(())
        }
    });
    JoinSet::from_iter(tasks).join_all().await.into_iter().collect::<Result<(), _>>()?;
    Ok(volume.close().await?)
}

/// `acknowledged_count` is the sector's highest count that has committed in this run.
async fn update_sector(volume: &Volume, sector: u64, acknowledged_count: &AtomicU32) -> Outcome {
    let (min_count, mut new_count) = (acknowledged_count.load(Ordering::Relaxed), None);
    let increment = |current: &Sector| {
        new_count = parse_content(sector, current).filter(|&count| count >= min_count).map(|count| count + 1);
        new_count.map(|count| build_content(sector, count))
    };
    if volume.update(sector, increment).await.is_err() {
        return Outcome::Error;
    }
    match new_count {
        Some(count) if acknowledged_count.fetch_max(count, Ordering::Relaxed) != count => Outcome::Success,
        _ => Outcome::Mismatch,
    }
}

/// 90% of the selections hit `bench`'s hot set: one pseudo-random sector of each block.
fn select_sector(capacity: u64) -> u64 {
    if !rand::random_bool(0.9) {
        return rand::random_range(0..capacity);
    }
    let block = rand::random_range(0..capacity.div_ceil(HOT_BLOCK_LENGTH));
    let first_sector = block * HOT_BLOCK_LENGTH;
    let hash = block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    first_sector + hash % HOT_BLOCK_LENGTH.min(capacity - first_sector)
}

/// Poisson arrivals. Latency runs from each scheduled start.
fn measure_updates(runtime: &Runtime, volume: Volume, duration: Duration) -> serde_json::Value {
    let capacity = volume.capacity();
    let counts: Arc<[AtomicU32]> = (0..capacity).map(|_| AtomicU32::new(0)).collect();
    let (sender, receiver) = mpsc::channel();
    let (start, mut offset) = (Instant::now(), Duration::ZERO);
    while offset < duration {
        let sector = select_sector(capacity);
        let (volume, counts, sender) = (volume.clone(), Arc::clone(&counts), sender.clone());
        std::thread::sleep(offset.saturating_sub(start.elapsed()));
        runtime.spawn(async move {
            let outcome = update_sector(&volume, sector, &counts[sector as usize]).await;
            let latency = if outcome == Outcome::Success { start.elapsed() - offset } else { TIMEOUT };
            sender.send((latency.as_micros(), offset.as_secs(), outcome))
        });
        offset += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / RATE);
    }
    drop(sender);
    // Receiving during the run would wake this thread for each update.
    let mut samples = Vec::from_iter(receiver);
    samples.sort_unstable_by_key(|sample| sample.0);
    let get_percentile = |permille: usize| samples[samples.len() * permille / 1000].0;
    let second_p99s = (0..duration.as_secs()).filter_map(|second| {
        let latencies = Vec::from_iter(samples.iter().filter(|sample| sample.1 == second));
        Some(latencies.get(latencies.len() * 99 / 100)?.0)
    });
    let count_outcomes = |outcome| samples.iter().filter(|sample| sample.2 == outcome).count();
    serde_json::json!({
        "operation_count": samples.len(),
        "error_count": count_outcomes(Outcome::Error),
        "mismatch_count": count_outcomes(Outcome::Mismatch),
        "p50_us": get_percentile(500),
        "p99_us": get_percentile(990),
        "p999_us": get_percentile(999),
        "worst_second_p99_us": second_p99s.max(),
    })
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [directory, seconds] = &arguments[..] else {
        return Err("usage: time_updates CLUSTER_DIRECTORY SECONDS".into());
    };
    let seconds: NonZero<u16> =
        seconds.parse().map_err(|error| format!("SECONDS is {seconds:?}: {error}"))?;
    let credential = Credential::load(Path::new(directory).join("credential"))?;
    let addresses = serde_json::from_slice(&std::fs::read(Path::new(directory).join("addresses.json"))?)?;
    let runtime = Runtime::new()?;
    let mut volume = runtime.block_on(Volume::attach(&credential, &addresses))?;
    if volume.epoch() == 1 {
        runtime.block_on(fill_volume(volume))?;
        volume = runtime.block_on(Volume::attach(&credential, &addresses))?;
    }
    println!("{}", measure_updates(&runtime, volume.clone(), Duration::from_secs(seconds.get().into())));
    Ok(runtime.block_on(volume.close())?)
}
