//! Assigns CPUs to the members of a local cluster (`journal/polling-and-affinity.md`).

use ramvault::{Geometry, Options, Tuning};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::SlotId;

/// With fewer CPUs, none can be set aside for the cache array or the signer.
const MIN_CPU_COUNT: usize = 16;

/// The CPUs of one enclave. Its host sets them, so that the measured binary has no such code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CpuAffinity {
    pub cpus: Vec<usize>,
}

impl CpuAffinity {
    /// A failure only affects latency, so it is logged.
    pub(crate) fn pin_process(&self, pid: u32) {
        let Some(pid) = Pid::from_raw(pid as i32) else { return };
        let mut set = CpuSet::new();
        self.cpus.iter().filter(|&&cpu| cpu < CpuSet::MAX_CPU).for_each(|&cpu| set.set(cpu));
        if let Err(error) = sched_setaffinity(Some(pid), &set) {
            tracing::warn!(%error, cpus = ?self.cpus, "cannot set an enclave's CPU affinity");
        }
    }
}

/// CPUs for the threads of a signer on a local cluster's machine. Empty lists mean no affinity.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct SignerCpus {
    pub cache_thread: Vec<usize>,
    /// The threads that submit operations.
    pub callers: Vec<usize>,
    pub sender_threads: Vec<usize>,
    /// Includes the home members' CPUs, which bulk traffic needs.
    pub home_threads: Vec<usize>,
}

impl SignerCpus {
    /// Returns the default options with these CPUs.
    pub fn create_options(&self) -> Options {
        Options {
            tuning: Tuning {
                volume_thread_cpus: self.cache_thread.clone(),
                io_thread_cpus: self.home_threads.clone(),
                ..Tuning::default()
            },
            ..Options::default()
        }
    }
}

/// The cache array's members share a few CPUs, and about a third of the CPUs is left to the signer. The last
/// cache CPU takes the slots that a commit does not wait for.
pub(crate) struct CpuPlan {
    cache_cpus: Vec<usize>,
    home_cpus: Vec<usize>,
    signer_cpus: Vec<usize>,
    home_count: usize,
}

impl CpuPlan {
    /// Returns `None` on a small machine, or if `cache_cpu_count` is 0. `rotation` keeps the clusters of
    /// one machine from all selecting the same CPUs.
    pub fn for_this_machine(cache_cpu_count: usize, home_count: usize, rotation: usize) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let cpus = (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu));
        // This also reflects a CPU quota.
        let usable_count = std::thread::available_parallelism().ok()?.get();
        Self::new(cpus.take(usable_count).collect(), cache_cpu_count, home_count, rotation)
    }

    fn new(mut cpus: Vec<usize>, cache_cpu_count: usize, home_count: usize, rotation: usize) -> Option<Self> {
        let cpu_count = cpus.len();
        if cpu_count < MIN_CPU_COUNT || cache_cpu_count == 0 {
            return None;
        }
        cpus.rotate_left(rotation % cpu_count);
        let signer_cpus = cpus.split_off(cpu_count - cpu_count * 5 / 16);
        let home_cpus = cpus.split_off(cache_cpu_count.min(cpu_count / 2));
        Some(Self { cache_cpus: cpus, home_cpus, signer_cpus, home_count })
    }

    pub fn get_signer_cpus(&self) -> SignerCpus {
        let (callers, sender_threads) = self.signer_cpus[1..].split_at(self.signer_cpus.len() / 3);
        SignerCpus {
            cache_thread: vec![self.signer_cpus[0]],
            callers: callers.to_vec(),
            sender_threads: sender_threads.to_vec(),
            home_threads: [sender_threads, &self.home_cpus].concat(),
        }
    }

    pub fn get_affinity(&self, id: SlotId, geometry: Geometry) -> CpuAffinity {
        let slot = usize::from(id.slot);
        let cpus = match self.cache_cpus.split_last() {
            _ if id.array < self.home_count => self.home_cpus.clone(),
            Some((_, quorum_cpus @ [_, ..])) if slot < geometry.write_quorum() => {
                vec![quorum_cpus[slot % quorum_cpus.len()]]
            }
            _ => Vec::from_iter(self.cache_cpus.last().copied()),
        };
        CpuAffinity { cpus }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_homes_and_signer_get_disjoint_cpus() {
        let plan = CpuPlan::new((0..16).collect(), 3, 64, 15).unwrap();
        let get_cpus = |array, slot| plan.get_affinity(SlotId { array, slot }, Geometry::STANDARD).cpus;
        assert_eq!([0, 1, 7, 8, 12].map(|slot| get_cpus(64, slot)), [[15], [0], [0], [1], [1]]);
        assert_eq!(get_cpus(12, 0), Vec::from_iter(2..=9));
        let signer = plan.get_signer_cpus();
        assert_eq!(
            [&signer.cache_thread[..], &signer.callers, &signer.sender_threads].concat(),
            [10, 11, 12, 13, 14]
        );
    }

    #[test]
    fn pinning_restricts_another_process() {
        let allowed = sched_getaffinity(None).unwrap();
        let cpu = (0..CpuSet::MAX_CPU).find(|&cpu| allowed.is_set(cpu)).unwrap();
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        CpuAffinity { cpus: vec![cpu, usize::MAX] }.pin_process(child.id());
        let pinned = sched_getaffinity(Some(Pid::from_child(&child))).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
        assert!(pinned.count() == 1 && pinned.is_set(cpu));
    }

    #[test]
    fn small_machine_and_zero_count_have_no_plan() {
        assert!(CpuPlan::new((0..15).collect(), 2, 64, 0).is_none());
        assert!(CpuPlan::new((0..32).collect(), 0, 64, 0).is_none());
    }
}
