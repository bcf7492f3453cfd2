//! Places a further volume on hosts that already run groups (`journal/several-volumes.md`).
//!
//! An enclave serves all its members on one thread. So a cache array, which takes every write of its volume, gets
//! enclaves of its own where it can, and the homes take as few groups as they can.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;

use ramvault_enclave::control::MAX_MEMBERS;

use super::groups::{GroupPlan, MAX_ENCLAVE_BYTES};
use super::{ArrayShape, Candidate, PlacementError, Planner};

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
    candidates: Vec<Candidate>,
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
    candidates: &[Candidate],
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
        candidates.len() >= shape.slot_count && self.start_group(max_count, candidates).is_ok()
    }

    /// Starts a group on `candidates` with as many of the next `max_count` arrays as fit.
    fn start_group(&mut self, max_count: usize, candidates: Vec<Candidate>) -> Result<(), PlacementError> {
        let shape = self.shapes[self.next_array];
        let planner = Planner { candidates, domain_limit: shape.domain_limit };
        let max_count_by_memory = (MAX_ENCLAVE_BYTES / shape.member_bytes).max(1) as usize;
        let mut count = max_count.min(self.member_limit).min(max_count_by_memory);
        let locations = loop {
            match planner.clone().place_group(&vec![count as u64 * shape.member_bytes; shape.slot_count], &[])
            {
                Err(PlacementError::OutOfMemory { .. }) if count > 1 => count -= 1,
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
