//! The simulated platform, and what else all enclaves of a host share.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use ramvault_channel::{Measurement, PlatformKey};

use super::refill_pacing::RefillPacing;
use super::restart_limiter::RestartLimiter;
use crate::ClusterDirectory;
use crate::system::{count_cores, get_cpu_seconds};

pub(super) struct Launcher {
    pub platform_key: PlatformKey,
    pub refill_pacing: Arc<Mutex<RefillPacing>>,
    pub restart_limiter: RestartLimiter,
    directory: ClusterDirectory,
    measurements: Mutex<HashMap<PathBuf, (FileVersion, Measurement)>>,
    processes: Mutex<Processes>,
}

/// The inode and its change time, in seconds and nanoseconds.
type FileVersion = (u64, i64, i64);

#[derive(Default)]
struct Processes {
    live_pids: BTreeSet<u32>,
    exited_cpu_seconds: f64,
}

impl Launcher {
    pub fn new(directory: ClusterDirectory, platform_key: PlatformKey) -> Self {
        Self {
            platform_key,
            refill_pacing: Arc::default(),
            restart_limiter: RestartLimiter::new(count_cores()),
            directory,
            measurements: Mutex::default(),
            processes: Mutex::default(),
        }
    }

    /// Returns the path of a stored build and the hash of that file, which is what the platform attests.
    /// `/proc/PID/exe` cannot serve, because an enclave makes itself non-dumpable and so unreadable.
    pub fn measure_build(&self, expected: Measurement) -> Result<(PathBuf, Measurement)> {
        let path = self.directory.get_executable_path(expected);
        let metadata = path.metadata().with_context(|| format!("cannot read {}", path.display()))?;
        let version = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        let mut measurements = self.measurements.lock();
        let actual = match measurements.get(&path) {
            Some(&(measured_version, actual)) if measured_version == version => actual,
            _ => Measurement::compute(&self.directory.load_executable(expected)?),
        };
        measurements.insert(path.clone(), (version, actual));
        Ok((path, actual))
    }

    pub fn add_process(&self, pid: u32) {
        self.processes.lock().live_pids.insert(pid);
    }

    pub fn remove_process(&self, pid: u32) {
        let mut processes = self.processes.lock();
        processes.live_pids.remove(&pid);
        processes.exited_cpu_seconds += get_cpu_seconds(pid).unwrap_or(0.0);
    }

    /// Returns the CPU time of this process and of every enclave that it has started.
    pub fn get_cpu_seconds(&self) -> f64 {
        let processes = self.processes.lock();
        let pids = processes.live_pids.iter().copied().chain([std::process::id()]);
        processes.exited_cpu_seconds + pids.filter_map(get_cpu_seconds).sum::<f64>()
    }
}
