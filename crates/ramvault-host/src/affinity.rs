//! Assigns CPUs to the members of a local cluster (`journal/polling-and-affinity.md`).

use ramvault::{Geometry, Options};
use ramvault_enclave::control::CpuAffinity;
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};

use crate::SlotId;

/// With fewer CPUs, none can be set aside for the cache array or the signer.
const MIN_CPU_COUNT: usize = 16;
/// The traffic at which a shared CPU is about half busy.
const SHARED_CPU_BYTES_PER_S: u64 = 200_000_000;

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
            cache_thread_cpus: self.cache_thread.clone(),
            home_thread_cpus: self.home_threads.clone(),
            sender_thread_cpus: self.sender_threads.clone(),
            ..Options::default()
        }
    }
}

/// The cache array's members share a few CPUs, and about a third of the CPUs is left to the signer. The last
/// cache CPU takes the slots that a commit does not wait for.
pub(crate) struct CpuPlan {
    cache_cpus: Vec<usize>,
    /// The cache array's members add these under bulk traffic.
    overflow_cpus: Vec<usize>,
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
        let mut overflow_cpus = cpus.split_off(cache_cpu_count.min(cpu_count / 2));
        let home_cpus = overflow_cpus.split_off(cpu_count / 8);
        Some(Self { cache_cpus: cpus, overflow_cpus, home_cpus, signer_cpus, home_count })
    }

    pub fn get_signer_cpus(&self) -> SignerCpus {
        let (callers, sender_threads) = self.signer_cpus[1..].split_at(self.signer_cpus.len() / 3);
        SignerCpus {
            cache_thread: vec![self.signer_cpus[0]],
            callers: callers.to_vec(),
            sender_threads: sender_threads.to_vec(),
            home_threads: [sender_threads, &self.overflow_cpus, &self.home_cpus].concat(),
        }
    }

    pub fn get_affinity(&self, id: SlotId, geometry: Geometry) -> CpuAffinity {
        let (slot, slot_count, eager_count) =
            (usize::from(id.slot), geometry.slot_count(), geometry.write_quorum());
        // A read wakes each of these CPUs, and can do without any one of them.
        let home_spread = slot_count.div_ceil(geometry.loss_tolerance());
        // Some of an array's CPUs get fewer members. Each pass over the CPUs changes which ones.
        let first_index = id.array * home_spread;
        let home_index = first_index + (slot + first_index / self.home_cpus.len()) % home_spread;
        let (shared_cpu, sharing_count) = match self.cache_cpus.split_last() {
            _ if id.array < self.home_count => {
                (self.home_cpus[home_index % self.home_cpus.len()], slot_count)
            }
            Some((_, eager_cpus @ [_, ..])) if slot < eager_count => {
                (eager_cpus[slot % eager_cpus.len()], eager_count.div_ceil(eager_cpus.len()))
            }
            Some((&lazy_cpu, [_, ..])) => (lazy_cpu, slot_count - eager_count),
            _ => (self.cache_cpus[0], slot_count),
        };
        // A mass refill of the homes must not delay the cache array's own.
        let mut bulk_cpus = match id.array < self.home_count {
            true => self.home_cpus.clone(),
            false => [&self.cache_cpus[..], &self.overflow_cpus].concat(),
        };
        bulk_cpus.retain(|&cpu| cpu != shared_cpu);
        CpuAffinity {
            shared_cpu,
            bulk_cpus,
            max_shared_bytes_per_s: SHARED_CPU_BYTES_PER_S / sharing_count as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_homes_and_signer_get_disjoint_cpus() {
        let plan = CpuPlan::new((0..16).collect(), 3, 64, 15).unwrap();
        let get_cpus = |array| {
            [0, 1, 7, 8, 12]
                .map(|slot| plan.get_affinity(SlotId { array, slot }, Geometry::STANDARD).shared_cpu)
        };
        assert_eq!(get_cpus(64), [15, 0, 0, 1, 1]);
        assert_eq!(get_cpus(12), [4, 5, 6, 7, 6]);
        let signer = plan.get_signer_cpus();
        assert_eq!(
            [&signer.cache_thread[..], &signer.callers, &signer.sender_threads].concat(),
            [10, 11, 12, 13, 14]
        );
        assert_eq!(plan.home_cpus, (4..=9).collect::<Vec<_>>());
    }

    #[test]
    fn home_cpus_get_equal_member_counts() {
        let plan = CpuPlan::new((0..32).collect(), 3, 60, 0).unwrap();
        let mut member_counts = [0; 32];
        for id in (0..60).flat_map(|array| (0..13).map(move |slot| SlotId { array, slot })) {
            member_counts[plan.get_affinity(id, Geometry::STANDARD).shared_cpu] += 1;
        }
        assert_eq!(member_counts[7..22], [52; 15]);
    }

    #[test]
    fn small_machine_and_zero_count_have_no_plan() {
        assert!(CpuPlan::new((0..15).collect(), 2, 64, 0).is_none());
        assert!(CpuPlan::new((0..32).collect(), 0, 64, 0).is_none());
    }
}
