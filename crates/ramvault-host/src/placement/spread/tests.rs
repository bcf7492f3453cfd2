use std::num::NonZeroUsize;

use super::*;
use crate::placement::groups::GroupPlan;
use crate::placement::tests::{LITERAL, SHARED, create_hosts, create_shapes};
use crate::placement::{
    GroupingPolicy, HostedGroup, PlacedEnclave, Planner, StandbyDemand, check_volume_tolerance,
    place_standbys, plan_added_volume, plan_rebalance, plan_volume,
};

const ARRAY_COUNT: u64 = 65;
/// The memory of a member, from the full reserve for spares to the least.
const MEMBER_BYTES: [u64; 3] = [54, 38, 30];

fn create_alternatives(member_bytes: &[u64]) -> Vec<Vec<ArrayShape>> {
    member_bytes.iter().map(|&bytes| create_shapes(ARRAY_COUNT as usize - 1, bytes)).collect()
}

/// Returns the fewest hosts and the fewest domains that any of `groups` spans.
fn count_min_spread(groups: &[GroupPlan], hosts: &[CandidateHost]) -> (usize, usize) {
    let count_distinct = |get_key: fn(&CandidateHost) -> &String| {
        let count_keys = |group: &GroupPlan| {
            BTreeSet::from_iter(hosts.iter().filter(|host| group.hosts.contains(&host.name)).map(get_key))
                .len()
        };
        groups.iter().map(count_keys).min().unwrap()
    };
    (count_distinct(|host| &host.name), count_distinct(|host| &host.domain))
}

/// Sweeps fleets in which each host can hold one member of every array at the least reserve, or its share of them.
fn assert_full_spread(plan_groups: impl Fn(&[CandidateHost]) -> Vec<GroupPlan>) {
    for (host_count, domain_count) in [(7, 7), (12, 12), (13, 5), (13, 13), (14, 14), (20, 20), (26, 13)] {
        let min_bytes = 13usize.div_ceil(host_count) as u64 * ARRAY_COUNT * MEMBER_BYTES[2];
        for small_bytes in (min_bytes..2 * min_bytes).step_by(min_bytes as usize / 8) {
            for large_percent in [100, 103, 220] {
                let hosts = create_hosts((0..host_count).map(|index| {
                    let domain = index % domain_count;
                    (domain, if domain % 2 == 0 { small_bytes * large_percent / 100 } else { small_bytes })
                }));
                assert_eq!(
                    count_min_spread(&plan_groups(&hosts), &hosts),
                    (host_count.min(13), domain_count.min(13)),
                    "{host_count} hosts in {domain_count} domains, with {small_bytes} bytes or {large_percent}%"
                );
            }
        }
    }
}

#[test]
fn a_new_volume_spans_all_hosts_and_domains_whatever_their_memory() {
    let alternatives = create_alternatives(&MEMBER_BYTES);
    for policy in [SHARED, LITERAL, GroupingPolicy { members_per_enclave: NonZeroUsize::new(32), ..SHARED }] {
        assert_full_spread(|hosts| {
            plan_widest_spread(&alternatives, |shapes| plan_volume(shapes, hosts, policy)).unwrap().1.groups
        });
    }
}

fn plan_addition(hosts: &[CandidateHost], groups: &[HostedGroup]) -> Vec<GroupPlan> {
    let hosts =
        Vec::from_iter(hosts.iter().map(|host| CandidateHost { enclave_limit: Some(3), ..host.clone() }));
    let plan_arrays = |shapes: &[ArrayShape]| plan_added_volume(shapes, &hosts, groups, None);
    plan_widest_spread(&create_alternatives(&MEMBER_BYTES), plan_arrays).unwrap().1.into_values().collect()
}

#[test]
fn an_added_volume_spans_all_hosts_and_domains_whatever_their_memory() {
    assert_full_spread(|hosts| plan_addition(hosts, &[]));
}

#[test]
fn an_added_volume_shares_enclaves_if_the_unused_hosts_are_mostly_in_one_domain() {
    let domains = (0..13).chain([13; 9]).chain(14..18);
    let hosts = create_hosts(domains.map(|domain| (domain, 1 << 30)));
    let group = HostedGroup {
        hosts: hosts[..13].iter().map(|host| host.name.clone()).collect(),
        shapes: create_shapes(1, 1),
        is_open: true,
        ..HostedGroup::default()
    };
    assert_eq!(count_min_spread(&plan_addition(&hosts, &[group]), &hosts).0, 13);
}

/// A group of its own would take the enclaves of the running volume's standbys.
#[test]
fn an_added_volume_is_refused_beside_a_concentrated_group() {
    let hosts = create_hosts((0..13).map(|domain| (domain, 1 << 30)));
    let group = HostedGroup {
        hosts: (0..13).map(|slot| (slot / 2).to_string()).collect(),
        shapes: create_shapes(1, 1),
        is_open: true,
        ..HostedGroup::default()
    };
    let result = check_volume_tolerance(&plan_addition(&hosts, &[group]), &create_shapes(64, 1), &hosts);
    assert_eq!(result, Err(PlacementError::LowHostTolerance { actual: 1, expected: 3 }));
}

/// Returns the index of the chosen alternative, and the fewest hosts of an array.
fn plan_on_separate_hosts(member_bytes: &[u64], host_bytes: &[u64]) -> (usize, usize) {
    let hosts = create_hosts(host_bytes.iter().copied().enumerate());
    let plan_arrays = |shapes: &[ArrayShape]| plan_volume(shapes, &hosts, SHARED);
    let (index, plan) = plan_widest_spread(&create_alternatives(member_bytes), plan_arrays).unwrap();
    (index, count_min_spread(&plan.groups, &hosts).0)
}

#[test]
fn the_reserve_for_spares_shrinks_only_as_far_as_that_widens_the_spread() {
    for (small_bytes, expected) in [(3510, (0, 13)), (3323, (1, 13)), (2000, (2, 13)), (0, (0, 12))] {
        let host_bytes = [vec![small_bytes], vec![7261; 12]].concat();
        assert_eq!(plan_on_separate_hosts(&MEMBER_BYTES, &host_bytes), expected, "{small_bytes} bytes");
    }
    let host_bytes = [vec![0], vec![3323; 6], vec![7261; 6]].concat();
    assert_eq!(plan_on_separate_hosts(&MEMBER_BYTES, &host_bytes), (1, 12));
}

#[test]
fn groups_overlap_before_one_is_concentrated_on_the_hosts_outside_their_set() {
    assert_eq!(plan_on_separate_hosts(&[1], &[46; 20]), (0, 13));
}

/// Returns the moves for two groups on 13 hosts with free memory. `hosts_by_group` has each slot's host.
fn plan_moves(hosts_by_group: [[usize; 13]; 2]) -> Vec<(usize, usize)> {
    let enclaves = hosts_by_group
        .into_iter()
        .enumerate()
        .flat_map(|(array, hosts)| hosts.map(|host| PlacedEnclave { host, bytes: 32, arrays: vec![array] }));
    plan_rebalance(create_hosts((0..13).map(|domain| (domain, 32))), enclaves.collect(), &[3, 3])
}

#[test]
fn a_rebalance_spreads_a_group_whose_hosts_are_the_fullest() {
    let moves = plan_moves([std::array::from_fn(|slot| slot), std::array::from_fn(|slot| slot / 2)]);
    assert_eq!(BTreeSet::from_iter(moves.iter().map(|&(_, host)| host)), BTreeSet::from_iter(7..13));
    let source_hosts = moves.iter().map(|&(index, _)| (index - 13) / 2);
    assert_eq!(BTreeSet::from_iter(source_hosts), BTreeSet::from_iter(0..6));
}

#[test]
fn a_rebalance_spreads_concentrated_groups_on_evenly_loaded_hosts() {
    let mut groups = [std::array::from_fn(|slot| 12 - slot / 2), std::array::from_fn(|slot| slot / 2)];
    plan_moves(groups).into_iter().for_each(|(index, host)| groups[index / 13][index % 13] = host);
    assert_eq!(groups.map(|hosts| compute_host_tolerance(hosts, 3)), [3, 3]);
    assert_eq!(plan_moves(groups), []);
}

#[test]
fn a_rebalance_attains_the_host_tolerance_of_every_grown_fleet() {
    for (domain_count, domain_limit) in [(3, 5), (4, 4), (5, 3), (7, 3), (13, 3), (20, 3)] {
        let shapes = [ArrayShape {
            slot_count: 10 + domain_limit,
            domain_limit,
            member_bytes: 1,
            spread_tolerance: 0,
        }; 4];
        for (old_count, new_count) in (5..20).flat_map(|old| (old..22).map(move |new| (old, new))) {
            let hosts = create_hosts((0..new_count).map(|index| (index % domain_count, 1 << 30)));
            let plan_arrays = |shapes: &[ArrayShape]| plan_volume(shapes, &hosts[..old_count], SHARED);
            let mut groups = plan_widest_spread(&[shapes.to_vec()], plan_arrays).unwrap().1.groups;
            assert_eq!(check_volume_tolerance(&groups, &shapes, &hosts[..old_count]), Ok(()));
            let enclaves = groups.iter().flat_map(|GroupPlan { arrays, hosts }| {
                hosts.iter().map(|name| PlacedEnclave {
                    host: name.parse().unwrap(),
                    bytes: 1,
                    arrays: arrays.clone(),
                })
            });
            for (index, host) in plan_rebalance(hosts.clone(), enclaves.collect(), &[domain_limit; 4]) {
                groups[index / shapes[0].slot_count].hosts[index % shapes[0].slot_count] = host.to_string();
            }
            let result = check_volume_tolerance(&groups, &shapes, &hosts);
            assert_eq!(result, Ok(()), "from {old_count} to {new_count} hosts in {domain_count} domains");
        }
    }
}

/// Plans 66 members of 1 byte per slot on 7 large and 9 small hosts, and returns the number of standbys that fit.
fn count_standbys_beside_small_hosts(small_bytes: u64) -> usize {
    let mut hosts = create_hosts([vec![1000; 7], vec![small_bytes; 9]].concat().into_iter().enumerate());
    let plan_arrays = |shapes: &[ArrayShape]| plan_volume(shapes, &hosts, SHARED);
    let (_, plan) = plan_widest_spread(&[create_shapes(65, 1)], plan_arrays).unwrap();
    assert_eq!(count_min_spread(&plan.groups, &hosts).0, 13);
    hosts.iter_mut().for_each(|host| host.enclave_limit = plan.enclave_limit);
    let create_demand = |group: &GroupPlan| {
        let enclave_bytes = group.arrays.len() as u64;
        let slots = Vec::from_iter(group.hosts.iter().map(|name| {
            let host = hosts.iter_mut().find(|host| host.name == *name).unwrap();
            host.charge_enclave(enclave_bytes);
            host.get_location()
        }));
        StandbyDemand { enclave_bytes, domain_limit: 3, siblings: slots.clone(), slots, ..Default::default() }
    };
    let demands = plan.groups.iter().map(create_demand).collect();
    place_standbys(Planner { candidates: hosts, domain_limit: 3 }, demands, 1, false).standbys.len()
}

/// Open bug without a fix: journal/bugs/small-hosts-concentrated-arrays.md.
#[test]
#[should_panic(expected = "the volume has no standby")]
fn a_volume_that_is_spread_over_small_hosts_has_a_standby() {
    assert!(count_standbys_beside_small_hosts(1000) > 0, "large hosts have no capacity for a standby");
    assert!(count_standbys_beside_small_hosts(44) > 0, "the volume has no standby");
}
