//! At no time do a volume and its copy both serve, and the copy has every acknowledged write.

mod interruptions;
mod lost_home;
mod lost_sectors;
mod online;
mod recovery;
mod refusals;
mod replacement;
mod restore;
mod retirement;
mod signer;
mod simulation;
mod testbed;

use ramvault_simulator::ClusterConfig;

use self::simulation::VolumeShape;
use self::testbed::{CAPACITY, Testbed};

const TARGET: usize = 1;
const OTHER_TARGET: usize = 2;

/// Starts a source and `target_count` larger targets. 4 + 1 arrays keep the runs short enough to repeat
/// for every step.
fn start_testbed(target_home_count: usize, target_count: usize, seed: u64) -> Testbed {
    let source = VolumeShape { capacity: CAPACITY, home_count: 2 };
    let target = VolumeShape { capacity: CAPACITY + 1, home_count: target_home_count };
    let shapes: Vec<_> = [source].into_iter().chain(std::iter::repeat_n(target, target_count)).collect();
    Testbed::start(ClusterConfig { seed, ..ClusterConfig::new(4, 1) }, &shapes)
}
