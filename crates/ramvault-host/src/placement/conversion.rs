//! Plans how the arrays of a running volume come to share enclaves.
//!
//! The first array of each group, its leader, stays, and the others join its enclaves. So the layout itself shows how
//! far an interrupted conversion has come.

use std::collections::BTreeSet;

use super::groups::{compute_enclave_bytes, search_groupings};
use super::{ArrayShape, CandidateHost, GroupingPolicy, PlacementError, Planner, VolumePlan};

#[derive(Clone, Debug)]
pub(crate) struct CurrentArray {
    /// Indexed by slot. Each is among the candidates.
    pub hosts: Vec<String>,
    /// The first array with which it already shares every enclave, if that precedes it.
    pub leader: Option<usize>,
    /// The first array of each of its enclaves. A `rebalance` may have moved the leader out of some.
    pub peers: BTreeSet<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ConversionStep {
    /// The slot moves into its group's enclave.
    Join(u8),
    /// The slot first moves to any domain that is not full, because the pending slots wait for each other's domains.
    Vacate(u8),
}

/// Chooses the groups as [`super::plan_volume`] does, for `candidates` that hold nothing yet.
pub(crate) fn plan_conversion(
    shapes: &[ArrayShape],
    candidates: &[CandidateHost],
    policy: GroupingPolicy,
    arrays: &[CurrentArray],
) -> Result<VolumePlan, PlacementError> {
    let keeps_leaders = |groups: &[Vec<usize>]| {
        groups.iter().all(|group| {
            group.iter().map(|&array| &arrays[array]).all(|CurrentArray { leader, peers, .. }| {
                leader.is_none_or(|leader| leader == group[0])
                    && peers.iter().all(|peer| group.contains(peer))
            })
        })
    };
    let place_groups = |planner: &mut Planner, groups: &[Vec<usize>]| {
        let mut place_enclave = |group: &[usize], (slot, enclave_bytes)| {
            let name = group.iter().find_map(|&array| arrays[array].hosts.get::<usize>(slot));
            let host = planner.candidates.iter_mut().find(|host| Some(&host.name) == name);
            let host = host.expect("each member's host is a candidate");
            host.check_capacity(enclave_bytes)?;
            host.charge_enclave(enclave_bytes);
            Ok(host.get_location())
        };
        let place_group = |group: &Vec<usize>| {
            let enclaves = compute_enclave_bytes(shapes, group).into_iter().enumerate();
            enclaves.map(|enclave| place_enclave(group, enclave)).collect()
        };
        groups.iter().map(place_group).collect()
    };
    search_groupings(shapes, candidates, policy, keeps_leaders, place_groups)
}

/// Returns an array's next step, which takes no domain above `domain_limit`. Both lists of domains are indexed by
/// slot. Returns `None` if no slot is pending, or `has_memory` refuses all that could join.
pub(crate) fn choose_conversion_step(
    current_domains: &[String],
    target_domains: &[String],
    pending_slots: &[u8],
    domain_limit: usize,
    has_memory: impl Fn(u8) -> bool,
) -> Option<ConversionStep> {
    let get_domains = |slot: u8| (&current_domains[usize::from(slot)], &target_domains[usize::from(slot)]);
    let can_join = |&slot: &u8| {
        let (current, target) = get_domains(slot);
        current == target || current_domains.iter().filter(|domain| *domain == target).count() < domain_limit
    };
    let pending = || pending_slots.iter().copied();
    if pending().any(|slot| can_join(&slot)) {
        return pending().filter(can_join).find(|&slot| has_memory(slot)).map(ConversionStep::Join);
    }
    let is_awaited = |&slot: &u8| pending().any(|other| get_domains(other).1 == get_domains(slot).0);
    pending().find(is_awaited).map(ConversionStep::Vacate)
}
