//! Prints the median time of each library call, one call at a time and with default options.
//!
//! Usage: `time_library CLUSTER_DIRECTORY`. It overwrites sectors, and fences a connected signer.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ramvault::{BatchWrite, MAX_BATCH_SECTORS, SECTOR_BYTES, Volume, block_on};
use ramvault_host::Cluster;

const CALL_COUNT: u64 = 1000;
const DATA: &[u8] = &[7; SECTOR_BYTES];
/// Lets the previous calls' write-back finish, and the members return to their shared CPUs.
const SETTLE_TIME: Duration = Duration::from_millis(1200);

fn print_median(name: &str, mut times: Vec<Duration>) {
    times.sort();
    println!("{name}: {:.3} ms", 1e3 * times[times.len() / 2].as_secs_f64());
}

/// Passes `call` the index of each of its `count` runs.
fn time_calls<T, E>(name: &str, count: u64, mut call: impl FnMut(u64) -> Result<T, E>) -> Result<(), E> {
    let time_call = |index| {
        let start = Instant::now();
        call(index).map(|_| start.elapsed())
    };
    print_median(name, (0..count).map(time_call).collect::<Result<_, E>>()?);
    Ok(())
}

fn time_operations(volume: &Volume) -> Result<(), ramvault::Error> {
    // Each range of `CALL_COUNT` sectors is cold at its first use.
    let update = |sector| block_on(volume.update(sector, |_| Some(DATA)));
    std::thread::sleep(SETTLE_TIME);
    time_calls("read, cold", CALL_COUNT, |index| volume.read(index).wait())?;
    time_calls("read, cached", CALL_COUNT, |index| volume.read(index).wait())?;
    time_calls("update, cold", CALL_COUNT, |index| update(CALL_COUNT + index))?;
    time_calls("update, cached", CALL_COUNT, update)?;
    time_calls("write", CALL_COUNT, |index| volume.write(index, DATA).wait())?;
    let mut version = volume.read(0).wait()?.version();
    time_calls("write_if", CALL_COUNT, |_| {
        volume.write_if(0, version, DATA).wait().map(|new| version = new)
    })?;
    let batch: Vec<_> = (0..MAX_BATCH_SECTORS as u64)
        .map(|sector| BatchWrite { sector, expected: None, data: Some(DATA) })
        .collect();
    time_calls("write_batch of 64", 50, |_| volume.write_batch(&batch).wait())?;
    std::thread::sleep(SETTLE_TIME);
    time_calls("discard", 200, |index| volume.discard(index).wait())?;
    time_calls("discard and wait_erased", 200, |index| {
        let sector = CALL_COUNT + index;
        volume.wait_erased(sector, volume.discard(sector).wait()?).wait()
    })?;
    time_calls("encode_metrics", 20, |_| Ok(volume.encode_metrics()))
}

fn main() -> Result<()> {
    let directory = std::env::args_os().nth(1).context("usage: time_library CLUSTER_DIRECTORY")?;
    let cluster = Cluster::open(directory.as_ref())?;
    time_calls("Credential::load", 5, |_| cluster.load_credential())?;
    let (credential, addresses) = (cluster.load_credential()?, cluster.get_addresses());
    let attach = || block_on(Volume::attach(&credential, &addresses));

    let (mut attach_times, mut close_times) = (Vec::new(), Vec::new());
    for _ in 0..5 {
        let start = Instant::now();
        let volume = attach()?;
        attach_times.push(start.elapsed());
        volume.write(0, DATA).wait()?;
        let start = Instant::now();
        block_on(volume.close())?;
        close_times.push(start.elapsed());
    }
    print_median("attach", attach_times);
    print_median("close, after a write", close_times);

    let volume = attach()?;
    time_operations(&volume)?;
    Ok(block_on(volume.close())?)
}
