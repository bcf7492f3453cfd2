//! Assigns CPUs to the members of a local cluster (`journal/polling-and-affinity.md`).

use ramvault_enclave::control::CpuAffinity;
use rustix::thread::{CpuSet, sched_getaffinity};

use crate::SlotId;

/// With fewer CPUs, none can be set aside for the cache array or the signer.
const MIN_CPU_COUNT: usize = 16;
/// The traffic at which a shared CPU is about half busy.
const SHARED_CPU_BYTES_PER_S: u64 = 200_000_000;

/// The cache array's members share a few CPUs, each home's members share one, and a quarter of the
/// CPUs is left to the signer.
pub(crate) struct CpuPlan {
    cache_cpus: Vec<usize>,
    home_cpus: Vec<usize>,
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
        cpus.truncate(cpu_count - cpu_count / 4);
        let home_cpus = cpus.split_off(cache_cpu_count.min(cpu_count / 2));
        Some(Self { cache_cpus: cpus, home_cpus, home_count })
    }

    pub fn get_affinity(&self, id: SlotId, slot_count: usize) -> CpuAffinity {
        let (shared_cpu, sharing_count) = if id.array < self.home_count {
            (self.home_cpus[id.array % self.home_cpus.len()], slot_count)
        } else {
            let cpu_count = self.cache_cpus.len();
            (self.cache_cpus[usize::from(id.slot) % cpu_count], slot_count.div_ceil(cpu_count))
        };
        let max_shared_bytes_per_s = SHARED_CPU_BYTES_PER_S / sharing_count as u64;
        CpuAffinity { shared_cpu, bulk_cpus: self.home_cpus.clone(), max_shared_bytes_per_s }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_homes_and_signer_get_disjoint_cpus() {
        let plan = CpuPlan::new((0..16).collect(), 2, 64, 15).unwrap();
        let get_cpus = |array| {
            (0..4).map(|slot| plan.get_affinity(SlotId { array, slot }, 13).shared_cpu).collect::<Vec<_>>()
        };
        assert_eq!(get_cpus(64), [15, 0, 15, 0]);
        assert_eq!(get_cpus(12), [3; 4]);
        assert_eq!(plan.home_cpus, (1..=10).collect::<Vec<_>>());
    }

    #[test]
    fn small_machine_and_zero_count_have_no_plan() {
        assert!(CpuPlan::new((0..15).collect(), 2, 64, 0).is_none());
        assert!(CpuPlan::new((0..32).collect(), 0, 64, 0).is_none());
    }
}
