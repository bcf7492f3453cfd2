//! Keeps the signer's threads off each other's CPUs (`journal/polling-and-affinity.md`).

use rustix::thread::{CpuSet, sched_setaffinity};

/// Restricts the calling thread, and the threads that it starts later, to `cpus`.
///
/// It does nothing if this process may use none of them, because affinity only affects latency.
/// See [`Tuning::volume_thread_cpus`](crate::Tuning::volume_thread_cpus).
pub fn set_thread_cpus(cpus: &[usize]) {
    let mut set = CpuSet::new();
    cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
    let _ = sched_setaffinity(None, &set);
}
