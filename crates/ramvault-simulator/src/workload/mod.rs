//! The simulated signers.

mod array;
mod volume;

pub(super) use self::array::ArrayWorkload;
pub(super) use self::volume::VolumeWorkload;
use super::Cluster;
use super::coverage::Coverage;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Redundancy {
    Full,
    /// Some slots are dead, so `stable` need not move and nothing waits for an erasure.
    Degraded,
}

pub(super) trait Workload {
    /// Starts a signer, which begins to attach.
    fn start_signer(&mut self, cluster: &mut Cluster);

    /// Kills one signer, or does nothing if none runs.
    fn crash_signer(&mut self, cluster: &mut Cluster);

    /// Submits some random operations, and starts a signer if none runs.
    fn submit_operations(&mut self, cluster: &mut Cluster);

    /// Consumes the cluster's events. Call it after each step.
    fn process_events(&mut self, cluster: &mut Cluster);

    /// Call it repeatedly after the faults have stopped. It lets the open operations finish, and then
    /// verifies and overwrites every sector. Returns what it still waits for, or `None` at the
    /// end, after which it can start again.
    fn advance_final_check(&mut self, cluster: &mut Cluster, redundancy: Redundancy) -> Option<&'static str>;

    /// Call it while writes pause at `spare_limit`. Returns true once the reads that must finish anyway have.
    fn advance_reads_during_pause(&mut self, cluster: &mut Cluster) -> bool;

    /// Runs the checks that need the whole history, and adds this workload's counters.
    fn finish(&mut self, cluster: &Cluster, coverage: &mut Coverage);
}
