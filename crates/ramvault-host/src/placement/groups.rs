//! Divides a new volume's arrays into placement groups, and places them (`journal/placement-groups.md`).
//!
//! The arrays of a group share one enclave per slot.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use ramvault_enclave::MAX_TABLE_BYTES;
use ramvault_enclave::control::MAX_MEMBERS;

use super::{CandidateHost, DomainSizes, Location, PlacementError, Planner, StandbyDemand, place_standbys};
use crate::layout::is_zonal_tolerance;
use crate::{SlotId, StandbyPolicy};

/// A Nitro machine runs 4 enclaves, and an upgrade needs one of them.
pub const DEFAULT_ENCLAVE_LIMIT: usize = 3;
/// The planned memory of all members of a shared enclave, with their spares.
pub(super) const MAX_ENCLAVE_BYTES: u64 = MAX_TABLE_BYTES;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ArrayShape {
    pub slot_count: usize,
    /// The most of its members in one failure domain.
    pub domain_limit: usize,
    pub member_bytes: u64,
    /// How many hosts and domains a new array may leave out for lack of capacity. [`super::plan_widest_spread`] sets it.
    pub spread_tolerance: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct GroupingPolicy {
    /// A limit below the volume's array count replaces the limit on a host's enclaves.
    pub members_per_enclave: Option<NonZeroUsize>,
    /// The only host stands for one machine per slot, and has no standbys.
    pub is_local: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct GroupPlan {
    pub arrays: Vec<usize>,
    /// Indexed by slot. An array with fewer slots uses the first ones.
    pub hosts: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct VolumePlan {
    pub groups: Vec<GroupPlan>,
    /// The most enclaves of members and standbys on one host.
    pub enclave_limit: Option<usize>,
}

impl ArrayShape {
    pub fn has_same_geometry(&self, other: &Self) -> bool {
        (self.slot_count, self.domain_limit) == (other.slot_count, other.domain_limit)
    }
}

impl GroupingPolicy {
    /// Returns whether each host needs a spare address.
    pub fn is_shared(self) -> bool {
        self.members_per_enclave != Some(NonZeroUsize::MIN)
    }

    /// Returns whether a new enclave with `member_count` members can take more. A local cluster has no limit on its
    /// enclaves, so a further volume starts its own.
    pub fn is_enclave_shared(self, member_count: usize) -> bool {
        member_count > 1 || (self.is_shared() && !self.is_local)
    }
}

impl GroupPlan {
    /// Returns the arrays that have a member in the enclave of `slot`.
    pub fn iter_arrays(&self, slot: usize, shapes: &[ArrayShape]) -> impl Iterator<Item = usize> {
        self.arrays.iter().copied().filter(move |&array| slot < shapes[array].slot_count)
    }

    /// Returns the host and the slots of each enclave that has any.
    pub fn list_enclaves(&self, shapes: &[ArrayShape]) -> Vec<(String, Vec<SlotId>)> {
        let enclaves = (0..).zip(&self.hosts).map(|(slot, host): (u8, _)| {
            let slots = self.iter_arrays(slot.into(), shapes).map(|array| SlotId { array, slot });
            (host.clone(), Vec::from_iter(slots))
        });
        enclaves.filter(|(_, slots)| !slots.is_empty()).collect()
    }
}

impl VolumePlan {
    pub fn list_enclaves(&self, shapes: &[ArrayShape]) -> Vec<(String, Vec<SlotId>)> {
        self.groups.iter().flat_map(|group| group.list_enclaves(shapes)).collect()
    }
}

#[derive(Clone, Copy)]
struct Grouping {
    home_group_count: usize,
    has_cache_group: bool,
}

impl Grouping {
    fn count_groups(self) -> usize {
        self.home_group_count + usize::from(self.has_cache_group)
    }

    /// Returns the arrays of each group. The cache array has the index `home_count`.
    fn divide_arrays(self, home_count: usize) -> Vec<Vec<usize>> {
        let mut groups = vec![Vec::new(); self.count_groups()];
        (0..home_count).for_each(|array| groups[array % self.home_group_count].push(array));
        groups.last_mut().expect("a volume has a home array").push(home_count);
        groups
    }
}

/// Returns the memory of each enclave of the group of `arrays`, by slot.
pub(super) fn compute_enclave_bytes(shapes: &[ArrayShape], arrays: &[usize]) -> Vec<u64> {
    let mut enclave_bytes = Vec::new();
    for shape in arrays.iter().map(|&array| shapes[array]) {
        enclave_bytes.resize(enclave_bytes.len().max(shape.slot_count), 0);
        enclave_bytes[..shape.slot_count].iter_mut().for_each(|bytes| *bytes += shape.member_bytes);
    }
    enclave_bytes
}

fn get_domain_limit(shapes: &[ArrayShape], arrays: &[usize]) -> usize {
    arrays.iter().map(|&array| shapes[array].domain_limit).min().unwrap_or(0)
}

/// Returns the default limit, or the least higher one with which the hosts can hold one group of all arrays.
fn compute_enclave_limit(shapes: &[ArrayShape], candidates: &[CandidateHost]) -> usize {
    let slot_count = shapes.iter().map(|shape| shape.slot_count).max().unwrap_or(0);
    let domain_limit = shapes.iter().map(|shape| shape.domain_limit).min().unwrap_or(0);
    let sizes = DomainSizes::from_candidates(candidates);
    (DEFAULT_ENCLAVE_LIMIT..=slot_count)
        .find(|&limit| sizes.count_slots(limit, domain_limit) >= slot_count)
        .unwrap_or(slot_count.max(DEFAULT_ENCLAVE_LIMIT))
}

/// Places `groups`, and returns each one's locations. Four failures lose an array only within one of its host sets,
/// so each group after the first `set_count` reuses the hosts of one of those, if `is_set_reused`.
fn place_groups(
    planner: &mut Planner,
    shapes: &[ArrayShape],
    groups: &[Vec<usize>],
    is_set_reused: bool,
) -> Result<Vec<Vec<Location>>, PlacementError> {
    let set_count = (planner.candidates.len() / shapes[0].slot_count).min(groups.len() - 1).max(1);
    let mut placed: Vec<Vec<Location>> = Vec::new();
    for (index, arrays) in groups.iter().enumerate() {
        let set = placed.get(index % set_count).map_or(&[][..], Vec::as_slice);
        let mut preferred_hosts = Vec::from_iter(set.iter().map(|location| location.host.clone()));
        // With too few hosts for a set, the groups must differ in which hosts take several slots.
        if !is_set_reused || BTreeSet::from_iter(&preferred_hosts).len() < set.len() {
            preferred_hosts.clear();
        }
        planner.domain_limit = get_domain_limit(shapes, arrays);
        let enclave_bytes = compute_enclave_bytes(shapes, arrays);
        placed.push(planner.place_group(&enclave_bytes, &preferred_hosts, shapes[0].spread_tolerance)?);
    }
    Ok(placed)
}

/// Returns whether the hosts' enclave limits leave each group all the standbys that its failure domains permit.
fn has_standby_capacity(
    planner: Planner,
    shapes: &[ArrayShape],
    groups: &[Vec<usize>],
    placed: Vec<Vec<Location>>,
) -> bool {
    let create_demand = |(arrays, slots): (&Vec<usize>, Vec<Location>)| StandbyDemand {
        domain_limit: get_domain_limit(shapes, arrays),
        siblings: slots.clone(),
        slots,
        ..StandbyDemand::default()
    };
    let demands = groups.iter().zip(placed).map(create_demand).collect();
    let is_zonal = is_zonal_tolerance(shapes[0].domain_limit);
    !place_standbys(planner, demands, StandbyPolicy::MAX_COUNT, is_zonal).is_incomplete
}

/// Plans a volume whose last array in `shapes` is the cache array.
pub(crate) fn plan_volume(
    shapes: &[ArrayShape],
    candidates: &[CandidateHost],
    policy: GroupingPolicy,
) -> Result<VolumePlan, PlacementError> {
    let place_grouping = |planner: &mut Planner, groups: &[Vec<usize>]| {
        let empty_planner = planner.clone();
        match place_groups(planner, shapes, groups, true) {
            // A full set leaves the last groups only the hosts outside it.
            Err(error @ PlacementError::TooConcentrated { .. }) => {
                *planner = empty_planner;
                place_groups(planner, shapes, groups, false).or(Err(error))
            }
            result => result,
        }
    };
    search_groupings(shapes, candidates, policy, |_| true, place_grouping)
}

/// Prefers one home group per disjoint set of hosts, and a group for the cache array, while all keep their
/// standbys. Otherwise it takes the fewest groups that `is_permitted` accepts and `place_groups` can place.
pub(super) fn search_groupings(
    shapes: &[ArrayShape],
    candidates: &[CandidateHost],
    policy: GroupingPolicy,
    is_permitted: impl Fn(&[Vec<usize>]) -> bool,
    place_groups: impl Fn(&mut Planner, &[Vec<usize>]) -> Result<Vec<Vec<Location>>, PlacementError>,
) -> Result<VolumePlan, PlacementError> {
    let (home_count, slot_count) = (shapes.len() - 1, shapes[0].slot_count);
    let member_limit =
        policy.members_per_enclave.map(NonZeroUsize::get).filter(|&limit| limit < shapes.len());
    let enclave_limit =
        (member_limit.is_none() && !policy.is_local).then(|| compute_enclave_limit(shapes, candidates));
    let candidates = candidates.iter().map(|host| CandidateHost {
        enclave_limit,
        free_port_count: host.free_port_count.saturating_sub(usize::from(policy.is_shared())),
        ..host.clone()
    });
    let empty_planner = Planner { candidates: candidates.collect(), domain_limit: 0 };

    let create_grouping =
        |has_cache_group| move |home_group_count| Grouping { home_group_count, has_cache_group };
    let set_count = (empty_planner.candidates.len() / slot_count).clamp(1, home_count);
    let preferred = (1..=set_count).rev().filter(|_| enclave_limit.is_some()).map(create_grouping(true));
    let fewest =
        (member_limit.map_or(1, |limit| home_count.div_ceil(limit))..=home_count).flat_map(|count| {
            let shared_cache = enclave_limit.map(|_| create_grouping(false)(count));
            shared_cache.into_iter().chain([create_grouping(true)(count)])
        });
    let groupings =
        preferred.map(|grouping| (grouping, true)).chain(fewest.map(|grouping| (grouping, false)));

    let required_bytes: u128 =
        shapes.iter().map(|shape| shape.slot_count as u128 * u128::from(shape.member_bytes)).sum();
    let free_bytes: u128 = empty_planner.candidates.iter().map(|host| u128::from(host.free_bytes)).sum();
    let max_group_count =
        enclave_limit.map_or(usize::MAX, |limit| limit * empty_planner.candidates.len() / slot_count);
    let (mut first_error, mut min_group_count) = (None, 0);
    for (grouping, needs_standbys) in groupings {
        // No further grouping fits, and each would only repeat the first error.
        if first_error.is_some() && grouping.home_group_count > max_group_count {
            break;
        }
        if grouping.count_groups() < min_group_count {
            continue;
        }
        let groups = grouping.divide_arrays(home_count);
        let is_too_large = |arrays: &Vec<usize>| {
            arrays.len() > MAX_MEMBERS
                || (arrays.len() > 1 && compute_enclave_bytes(shapes, arrays)[0] > MAX_ENCLAVE_BYTES)
        };
        if groups.iter().any(is_too_large)
            || !is_permitted(&groups)
            || (needs_standbys && required_bytes > free_bytes)
        {
            continue;
        }
        let mut planner = empty_planner.clone();
        match place_groups(&mut planner, &groups) {
            Ok(placed)
                if !needs_standbys || has_standby_capacity(planner, shapes, &groups, placed.clone()) =>
            {
                let create_plan = |(arrays, locations): (_, Vec<Location>)| GroupPlan {
                    arrays,
                    hosts: locations.into_iter().map(|location| location.host).collect(),
                };
                let groups = groups.into_iter().zip(placed).map(create_plan).collect();
                return Ok(VolumePlan { groups, enclave_limit });
            }
            // More groups mean smaller enclaves, which helps only if the memory is there, but on other hosts.
            Err(error)
                if error.depends_on_enclave_size() && !needs_standbys && required_bytes <= free_bytes =>
            {
                // Trying every count takes minutes for 700 homes, and one more group hardly shrinks the enclaves.
                if matches!(error, PlacementError::TooConcentrated { .. }) {
                    min_group_count = groups.len() + groups.len() / 8;
                }
                first_error.get_or_insert(error);
            }
            Err(error) if !needs_standbys => return Err(first_error.unwrap_or(error)),
            _ => (),
        }
    }
    Err(first_error.unwrap_or(PlacementError::AlreadyGrouped))
}
