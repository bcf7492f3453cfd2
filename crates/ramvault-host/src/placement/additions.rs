//! Places a further volume on hosts that already run groups (`journal/several-volumes.md`).
//!
//! An enclave serves all its members on one thread. So a cache array, which takes every write of its volume, gets
//! enclaves of its own where it can, and the homes take as few groups as they can.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use ramvault_enclave::control::MAX_MEMBERS;

use super::groups::{GroupPlan, MAX_ENCLAVE_BYTES};
use super::spread::count_usable_hosts;
use super::{ArrayShape, CandidateHost, PlacementError, Planner};

#[derive(Clone, Debug, Default)]
pub(crate) struct HostedGroup {
    /// Indexed by slot.
    pub hosts: Vec<String>,
    pub standby_hosts: Vec<String>,
    /// Those of its arrays, the cache arrays included.
    pub shapes: Vec<ArrayShape>,
    pub cache_count: usize,
    /// Each of its enclaves can take a member now.
    pub is_open: bool,
}

impl HostedGroup {
    fn has_homes(&self) -> bool {
        self.shapes.len() > self.cache_count
    }

    fn compute_enclave_bytes(&self) -> u64 {
        self.shapes.iter().map(|shape| shape.member_bytes).sum()
    }

    fn iter_hosts(&self, slot_count: usize) -> impl Iterator<Item = &String> {
        self.hosts.iter().take(slot_count).chain(&self.standby_hosts)
    }
}

/// The new arrays by the index of their group. An index beyond the running groups is a new group.
pub(crate) type AddedArrays = BTreeMap<usize, GroupPlan>;

struct Addition<'a> {
    shapes: &'a [ArrayShape],
    candidates: Vec<CandidateHost>,
    groups: Vec<HostedGroup>,
    member_limit: usize,
    added_arrays: AddedArrays,
    /// The arrays of `shapes` before this one are placed.
    next_array: usize,
}

/// Plans a volume whose last array in `shapes` is the cache array. `candidates` are charged for `groups`. With
/// `members_per_enclave`, the volume shares no enclave with another.
pub(crate) fn plan_added_volume(
    shapes: &[ArrayShape],
    candidates: &[CandidateHost],
    groups: &[HostedGroup],
    members_per_enclave: Option<NonZeroUsize>,
) -> Result<AddedArrays, PlacementError> {
    let mut addition = Addition {
        shapes,
        candidates: candidates.to_vec(),
        groups: groups.to_vec(),
        member_limit: members_per_enclave.map_or(MAX_MEMBERS, |limit| limit.get().min(MAX_MEMBERS)),
        added_arrays: AddedArrays::new(),
        next_array: 0,
    };
    addition.groups.iter_mut().for_each(|group| group.is_open &= members_per_enclave.is_none());
    while let count @ 1.. = shapes.len() - 1 - addition.next_array {
        addition.place_homes(count)?;
    }
    addition.place_cache()?;
    Ok(addition.added_arrays)
}

impl Addition<'_> {
    /// Places at least one of the next `count` arrays.
    fn place_homes(&mut self, count: usize) -> Result<(), PlacementError> {
        if self.start_group_apart(count, |_| true)
            || self.join_group(count, |group| group.has_homes().then(|| group.compute_enclave_bytes()))
        {
            return Ok(());
        }
        let result = self.start_group(count, self.candidates.clone());
        result.or_else(|error| {
            self.join_group(count, |group| Some(group.cache_count)).then_some(()).ok_or(error)
        })
    }

    fn place_cache(&mut self) -> Result<(), PlacementError> {
        let is_unlimited = self.candidates.iter().all(|host| host.enclave_limit.is_none());
        // The homes of a group count as one cache array.
        let get_load = |group: &HostedGroup| {
            Some((group.cache_count + usize::from(group.has_homes()), group.has_homes()))
        };
        if self.start_group_apart(1, |group| group.cache_count > 0)
            || (is_unlimited && self.start_group(1, self.candidates.clone()).is_ok())
            || self.join_group(1, get_load)
        {
            return Ok(());
        }
        self.start_group(1, self.candidates.clone())
    }

    /// Starts a group if it has a host for each slot that runs no group that `is_avoided` accepts.
    fn start_group_apart(&mut self, max_count: usize, is_avoided: impl Fn(&HostedGroup) -> bool) -> bool {
        let shape = self.shapes[self.next_array];
        let avoided_groups = self.groups.iter().filter(|group| is_avoided(group));
        let avoided_hosts = BTreeSet::from_iter(avoided_groups.flat_map(|group| &group.hosts));
        let mut candidates = self.candidates.clone();
        candidates
            .retain(|host| !avoided_hosts.contains(&host.name) && host.has_capacity(shape.member_bytes));
        count_usable_hosts(&candidates, shape.domain_limit) >= shape.slot_count
            && self.start_group(max_count, candidates).is_ok()
    }

    /// Starts a group on `candidates` with as many of the next `max_count` arrays as fit.
    fn start_group(
        &mut self,
        max_count: usize,
        candidates: Vec<CandidateHost>,
    ) -> Result<(), PlacementError> {
        let shape = self.shapes[self.next_array];
        let planner = Planner { candidates, domain_limit: shape.domain_limit };
        let max_count_by_memory = (MAX_ENCLAVE_BYTES / shape.member_bytes).max(1) as usize;
        let mut count = max_count.min(self.member_limit).min(max_count_by_memory);
        let locations = loop {
            let enclave_bytes = vec![count as u64 * shape.member_bytes; shape.slot_count];
            match planner.clone().place_group(&enclave_bytes, &[], shape.spread_tolerance) {
                Err(error) if error.depends_on_enclave_size() && count > 1 => count -= 1,
                result => break result?,
            }
        };
        let hosts = Vec::from_iter(locations.into_iter().map(|location| location.host));
        for host in &mut self.candidates {
            let enclave_count = hosts.iter().filter(|name| **name == host.name).count();
            (0..enclave_count).for_each(|_| host.charge_enclave(0));
        }
        self.groups.push(HostedGroup { hosts, is_open: true, ..HostedGroup::default() });
        self.add_arrays(self.groups.len() - 1, count);
        Ok(())
    }

    /// Adds up to `max_count` arrays to the group with the least `get_rank` that can take one, if there is any.
    fn join_group<R: Ord>(&mut self, max_count: usize, get_rank: impl Fn(&HostedGroup) -> Option<R>) -> bool {
        let choices = self.groups.iter().enumerate().filter_map(|(index, group)| {
            let count = self.count_fitting_arrays(group).min(max_count);
            (count > 0).then_some((count < max_count, get_rank(group)?, index, count))
        });
        choices.min().inspect(|&(_, _, index, count)| self.add_arrays(index, count)).is_some()
    }

    /// Only an array of the same slots and domain limit proves that the group's hosts and standbys suit the next one.
    fn count_fitting_arrays(&self, group: &HostedGroup) -> usize {
        let shape = self.shapes[self.next_array];
        if !group.is_open || !group.shapes.iter().any(|other| other.has_same_geometry(&shape)) {
            return 0;
        }
        let host_bytes = self.candidates.iter().filter_map(|host| {
            let enclave_count = group.iter_hosts(shape.slot_count).filter(|name| **name == host.name).count();
            host.free_bytes.checked_div(enclave_count as u64)
        });
        let free_bytes =
            host_bytes.fold(MAX_ENCLAVE_BYTES.saturating_sub(group.compute_enclave_bytes()), u64::min);
        self.member_limit.saturating_sub(group.shapes.len()).min((free_bytes / shape.member_bytes) as usize)
    }

    fn add_arrays(&mut self, index: usize, count: usize) {
        let (shape, group) = (self.shapes[self.next_array], &mut self.groups[index]);
        for host in &mut self.candidates {
            let enclave_count = group.iter_hosts(shape.slot_count).filter(|name| **name == host.name).count();
            host.free_bytes -= (enclave_count * count) as u64 * shape.member_bytes;
        }
        let plan = GroupPlan { arrays: Vec::new(), hosts: group.hosts.clone() };
        self.added_arrays.entry(index).or_insert(plan).arrays.extend((self.next_array..).take(count));
        self.next_array += count;
        group.shapes.extend(std::iter::repeat_n(shape, count));
        group.cache_count += usize::from(self.next_array == self.shapes.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::{GroupingPolicy, plan_volume};

    const HOME_COUNT: usize = 64;

    /// A fleet in three zones, with the groups of every volume that was added.
    struct Fleet {
        candidates: Vec<CandidateHost>,
        groups: Vec<HostedGroup>,
        shapes: Vec<ArrayShape>,
    }

    impl Fleet {
        /// Each volume has 10 million sectors, and a spare for each.
        fn new(host_count: usize, host_bytes: u64) -> Self {
            let create_host = |index: usize| CandidateHost {
                name: format!("h{index}"),
                domain: format!("zone{}", index % 3),
                free_bytes: host_bytes,
                free_port_count: 100,
                enclave_count: 0,
                enclave_limit: Some(3),
            };
            let create_shape = |member_bytes| ArrayShape {
                slot_count: 15,
                domain_limit: 5,
                member_bytes,
                spread_tolerance: 0,
            };
            let shapes = [vec![create_shape(200 << 20); HOME_COUNT], vec![create_shape(100 << 20)]].concat();
            let mut fleet =
                Self { candidates: (0..host_count).map(create_host).collect(), groups: Vec::new(), shapes };
            let policy = GroupingPolicy { members_per_enclave: None, is_local: false };
            let plan = plan_volume(&fleet.shapes, &fleet.candidates, policy).unwrap();
            fleet.apply_plan(&plan.groups.into_iter().enumerate().collect());
            fleet
        }

        fn apply_plan(&mut self, plan: &AddedArrays) {
            for (&index, GroupPlan { arrays, hosts }) in plan {
                let is_new = index == self.groups.len();
                self.groups.extend(is_new.then(|| HostedGroup {
                    hosts: hosts.clone(),
                    is_open: true,
                    ..Default::default()
                }));
                self.groups[index].shapes.extend(arrays.iter().map(|&array| self.shapes[array]));
                self.groups[index].cache_count += usize::from(arrays.contains(&HOME_COUNT));
                for name in hosts {
                    let host = self.candidates.iter_mut().find(|host| host.name == *name).unwrap();
                    let bytes: u64 = arrays.iter().map(|&array| self.shapes[array].member_bytes).sum();
                    host.free_bytes = host.free_bytes.checked_sub(bytes).expect("the plan fits in memory");
                    host.enclave_count += usize::from(is_new);
                    assert!(host.enclave_count <= 3);
                }
                let group = &self.groups[index];
                assert!(
                    group.shapes.len() <= MAX_MEMBERS && group.compute_enclave_bytes() <= MAX_ENCLAVE_BYTES
                );
            }
        }

        fn add_volume(&mut self) -> Result<AddedArrays, PlacementError> {
            let plan = plan_added_volume(&self.shapes, &self.candidates, &self.groups, None)?;
            assert_eq!(plan.values().map(|group| group.arrays.len()).sum::<usize>(), self.shapes.len());
            self.apply_plan(&plan);
            Ok(plan)
        }

        fn count_max_caches_per_host(&self) -> usize {
            let count_caches = |host: &CandidateHost| {
                let groups = self.groups.iter().filter(|group| group.hosts.contains(&host.name));
                groups.map(|group| group.cache_count).sum()
            };
            self.candidates.iter().map(count_caches).max().unwrap()
        }
    }

    #[test]
    fn ten_volumes_on_ten_sets_of_hosts_share_no_host_between_cache_arrays() {
        let mut fleet = Fleet::new(150, 64 << 30);
        let home_groups = (0..9).map(|_| {
            *fleet.add_volume().inspect(|plan| assert_eq!(plan.len(), 2)).unwrap().keys().next().unwrap()
        });
        assert_eq!(BTreeSet::from_iter(home_groups).len(), 9);
        assert_eq!(fleet.count_max_caches_per_host(), 1);
        assert!(fleet.groups.iter().all(|group| group.cache_count == 0 || !group.has_homes()));
    }

    #[test]
    fn ten_volumes_on_three_sets_of_hosts_spread_their_cache_arrays() {
        let mut fleet = Fleet::new(45, 64 << 30);
        (0..9).for_each(|_| drop(fleet.add_volume().unwrap()));
        assert!(fleet.groups.iter().all(|group| group.cache_count <= 2), "{:?}", fleet.groups);
    }

    #[test]
    fn volumes_fill_the_hosts_up_to_their_memory_or_their_enclaves() {
        for (host_bytes, expected_count) in [(32 << 30, 2), (1 << 40, 7)] {
            let mut fleet = Fleet::new(15, host_bytes);
            assert_eq!(1 + std::iter::from_fn(|| fleet.add_volume().ok()).count(), expected_count);
        }
    }

    #[test]
    fn a_closed_group_or_one_of_another_geometry_takes_no_array() {
        let mut fleet = Fleet::new(15, 64 << 30);
        fleet.groups[0].is_open = false;
        fleet.groups[1].shapes.iter_mut().for_each(|shape| shape.domain_limit = 6);
        assert_eq!(Vec::from_iter(fleet.add_volume().unwrap().into_keys()), [2]);
    }
}
