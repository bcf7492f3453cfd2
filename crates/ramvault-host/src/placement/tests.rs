use std::collections::BTreeMap;
use std::num::NonZeroUsize;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const GIB: u64 = 1 << 30;
pub(super) const SHARED: GroupingPolicy = GroupingPolicy { members_per_enclave: None, is_local: false };
pub(super) const LITERAL: GroupingPolicy =
    GroupingPolicy { members_per_enclave: Some(NonZeroUsize::MIN), ..SHARED };

/// Creates one host per (domain index, free bytes) pair, named by its index.
pub(super) fn create_hosts(hosts: impl IntoIterator<Item = (usize, u64)>) -> Vec<CandidateHost> {
    let candidates = hosts.into_iter().enumerate().map(|(index, (domain, free_bytes))| CandidateHost {
        name: index.to_string(),
        domain: domain.to_string(),
        free_bytes,
        free_port_count: 1000,
        enclave_count: 0,
        enclave_limit: None,
    });
    candidates.collect()
}

fn create_separate_hosts(host_count: usize) -> Vec<CandidateHost> {
    create_hosts((0..host_count).map(|domain| (domain, 1000 * GIB)))
}

/// Returns `home_count` homes and a cache array, all of 10+3.
pub(super) fn create_shapes(home_count: usize, member_bytes: u64) -> Vec<ArrayShape> {
    vec![ArrayShape { slot_count: 13, domain_limit: 3, member_bytes, spread_tolerance: 0 }; home_count + 1]
}

/// Plans as `create` does with a given `--spare-limit`.
fn plan_volume(
    shapes: &[ArrayShape],
    hosts: &[CandidateHost],
    policy: GroupingPolicy,
) -> Result<VolumePlan, PlacementError> {
    let result = plan_widest_spread(&[shapes.to_vec()], |shapes| super::plan_volume(shapes, hosts, policy));
    result.map(|(_, plan)| plan)
}

fn count_host_enclaves(plan: &VolumePlan) -> BTreeMap<&str, usize> {
    let mut counts = BTreeMap::new();
    plan.groups
        .iter()
        .flat_map(|group| &group.hosts)
        .for_each(|host| *counts.entry(&**host).or_default() += 1);
    counts
}

fn list_group_sizes(plan: &VolumePlan) -> Vec<usize> {
    plan.groups.iter().map(|group| group.arrays.len()).collect()
}

#[test]
fn four_domains_are_refused_however_many_hosts_they_have() {
    let hosts = create_hosts((0..40).map(|index| (index % 4, 1000)));
    for policy in [SHARED, LITERAL] {
        assert_eq!(
            plan_volume(&create_shapes(1, 1), &hosts, policy).unwrap_err(),
            PlacementError::TooFewDomains { slot_count: 13, domain_limit: 3, domain_count: 4 }
        );
    }
}

#[test]
fn equal_hosts_get_equal_shares() {
    for (host_count, domain_count) in [(5, 5), (7, 7), (13, 5), (13, 13), (26, 13)] {
        let hosts = create_hosts((0..host_count).map(|index| (index % domain_count, 1000)));
        let plan = plan_volume(&create_shapes(64, 1), &hosts, LITERAL).unwrap();
        let counts = count_host_enclaves(&plan);
        assert_eq!(counts.len(), host_count);
        assert!(counts.values().max().unwrap() - counts.values().min().unwrap() <= 1, "{counts:?}");
    }
}

#[test]
fn exhausted_memory_ports_and_enclaves_are_told_apart() {
    let hosts = create_hosts((0..5).map(|domain| (domain, 25)));
    let error = plan_volume(&create_shapes(1, 10), &hosts, LITERAL).unwrap_err();
    assert!(matches!(error, PlacementError::OutOfMemory { free_bytes: 5, enclave_count: 2, .. }), "{error}");

    let mut hosts = create_separate_hosts(5);
    let error = plan_volume(&create_shapes(64, GIB), &hosts, SHARED).unwrap_err();
    assert!(matches!(error, PlacementError::TooManyEnclaves { enclave_count: 3, .. }), "{error}");

    hosts.iter_mut().for_each(|host| host.free_port_count = 2);
    let error = plan_volume(&create_shapes(1, 10), &hosts, LITERAL).unwrap_err();
    assert!(matches!(error, PlacementError::OutOfPorts { enclave_count: 2, .. }), "{error}");
}

#[test]
fn the_cache_array_gets_its_own_enclaves_only_beside_all_standbys() {
    for (host_count, expected) in
        [(5, vec![65]), (12, vec![65]), (13, vec![64, 1]), (26, vec![32, 32, 1]), (50, vec![22, 21, 21, 1])]
    {
        let plan = plan_volume(&create_shapes(64, 1), &create_separate_hosts(host_count), SHARED).unwrap();
        assert_eq!((list_group_sizes(&plan), plan.enclave_limit), (expected, Some(3)), "{host_count} hosts");
    }
}

#[test]
fn every_host_of_three_or_four_zones_gets_standbys_in_its_zone() {
    for (zone_count, parity, hosts_per_zone, expected) in [
        (3, 5, 3, vec![65]),
        (3, 5, 4, vec![65]),
        (3, 5, 5, vec![64, 1]),
        (4, 4, 2, vec![65]),
        (4, 4, 3, vec![64, 1]),
    ] {
        let mut hosts = create_hosts((0..zone_count * hosts_per_zone).map(|index| (index % zone_count, GIB)));
        let shapes = vec![
            ArrayShape {
                slot_count: 10 + parity,
                domain_limit: parity,
                member_bytes: 1,
                spread_tolerance: 0
            };
            65
        ];
        let plan = plan_volume(&shapes, &hosts, SHARED).unwrap();
        assert_eq!(list_group_sizes(&plan), expected, "{zone_count} zones of {hosts_per_zone}");
        for host in &mut hosts {
            host.enclave_limit = plan.enclave_limit;
            host.enclave_count = count_host_enclaves(&plan).get(&*host.name).copied().unwrap_or(0);
        }
        let locate_host = |name: &String| hosts[name.parse::<usize>().unwrap()].get_location();
        let demands = Vec::from_iter(plan.groups.iter().map(|group| {
            let slots = Vec::from_iter(group.hosts.iter().map(locate_host));
            StandbyDemand { domain_limit: parity, siblings: slots.clone(), slots, ..StandbyDemand::default() }
        }));
        let planner = Planner { candidates: hosts.clone(), domain_limit: 0 };
        let placed = place_standbys(planner, demands.clone(), 6, true);
        assert!(!placed.is_incomplete);
        for (group, demand) in demands.iter().enumerate() {
            let charged =
                placed.standbys.iter().filter(|standby| standby.group == group && !standby.is_domain_local);
            let locations = charged.map(|standby| locate_host(&standby.host)).chain(demand.slots.clone());
            let locations = Vec::from_iter(locations);
            assert!(hosts.iter().all(|host| count_in_domain(&locations, host) <= parity));
        }
    }
}

#[test]
fn a_local_cluster_has_the_groups_of_13_machines() {
    let shapes =
        vec![ArrayShape { slot_count: 13, domain_limit: 13, member_bytes: 1, spread_tolerance: 0 }; 65];
    let plan = plan_volume(&shapes, &create_separate_hosts(1), GroupingPolicy { is_local: true, ..SHARED });
    assert_eq!(list_group_sizes(&plan.unwrap()), [64, 1]);
}

#[test]
fn a_volume_beyond_one_enclave_or_one_set_of_hosts_gets_more_groups() {
    let plan = plan_volume(&create_shapes(64, GIB), &create_separate_hosts(13), SHARED).unwrap();
    assert_eq!(list_group_sizes(&plan), [32, 32, 1]);

    let plan = plan_volume(&create_shapes(300, 1), &create_separate_hosts(13), SHARED).unwrap();
    assert_eq!(list_group_sizes(&plan), [150, 151]);

    let hosts = create_hosts((0..20).map(|domain| (domain, 46)));
    let plan = plan_volume(&create_shapes(64, 1), &hosts, SHARED).unwrap();
    assert_eq!((list_group_sizes(&plan), count_host_enclaves(&plan).len()), (vec![22, 21, 22], 20));
}

#[test]
fn three_machines_get_the_least_enclave_limit_that_holds_a_group() {
    let shapes =
        vec![ArrayShape { slot_count: 15, domain_limit: 5, member_bytes: 1, spread_tolerance: 0 }; 3];
    assert_eq!(plan_volume(&shapes, &create_separate_hosts(3), SHARED).unwrap().enclave_limit, Some(5));
    let hosts = create_hosts((0..6).map(|index| (index % 3, GIB)));
    assert_eq!(plan_volume(&shapes, &hosts, SHARED).unwrap().enclave_limit, Some(3));
}

#[test]
fn fifty_hosts_form_three_disjoint_sets_in_both_layouts() {
    for (policy, domain_count) in [(SHARED, 50), (SHARED, 5), (LITERAL, 50), (LITERAL, 10)] {
        let hosts = create_hosts((0..50).map(|index| (index % domain_count, GIB)));
        let plan = plan_volume(&create_shapes(64, 1), &hosts, policy).unwrap();
        let sets = BTreeSet::from_iter(plan.groups.iter().map(|group| BTreeSet::from_iter(&group.hosts)));
        assert_eq!((sets.len(), count_host_enclaves(&plan).len()), (3, 39), "{policy:?} {domain_count}");
    }
}

fn list_current_arrays(plan: &VolumePlan) -> Vec<CurrentArray> {
    let create_array = |group: &groups::GroupPlan| CurrentArray {
        hosts: group.hosts.clone(),
        leader: None,
        peers: BTreeSet::new(),
    };
    plan.groups.iter().map(create_array).collect()
}

#[test]
fn a_conversion_keeps_the_first_arrays_hosts_and_the_groups_that_it_has_begun() {
    let (shapes, hosts) = (create_shapes(8, 1), create_separate_hosts(26));
    let mut arrays = list_current_arrays(&plan_volume(&shapes, &hosts, LITERAL).unwrap());
    let plan = plan_conversion(&shapes, &hosts, SHARED, &arrays).unwrap();
    assert_eq!(list_group_sizes(&plan), [4, 4, 1]);
    assert!(plan.groups.iter().all(|group| group.hosts == arrays[group.arrays[0]].hosts));

    arrays[1].leader = Some(0);
    assert_eq!(list_group_sizes(&plan_conversion(&shapes, &hosts, SHARED, &arrays).unwrap()), [8, 1]);
    let pairs = GroupingPolicy { members_per_enclave: NonZeroUsize::new(2), ..SHARED };
    assert_eq!(plan_conversion(&shapes, &hosts, pairs, &arrays), Err(PlacementError::AlreadyGrouped));
}

#[test]
fn a_conversion_continues_after_its_leader_has_moved_out_of_an_enclave() {
    let (shapes, hosts) = (create_shapes(3, 1), create_separate_hosts(13));
    let mut arrays = list_current_arrays(&plan_volume(&shapes, &hosts, LITERAL).unwrap());
    arrays[1].peers = [0].into();
    arrays[2].peers = [0, 1].into();
    assert_eq!(list_group_sizes(&plan_conversion(&shapes, &hosts, SHARED, &arrays).unwrap()), [3, 1]);
    let pairs = GroupingPolicy { members_per_enclave: NonZeroUsize::new(2), ..SHARED };
    assert_eq!(plan_conversion(&shapes, &hosts, pairs, &arrays), Err(PlacementError::AlreadyGrouped));
}

#[test]
fn a_conversion_is_refused_if_the_first_arrays_hosts_cannot_hold_its_group() {
    let (shapes, hosts) = (create_shapes(9, 1), create_hosts((0..5).map(|domain| (domain, 28))));
    let arrays = list_current_arrays(&plan_volume(&shapes, &hosts, LITERAL).unwrap());
    let error = plan_conversion(&shapes, &hosts, SHARED, &arrays).unwrap_err();
    assert!(matches!(error, PlacementError::OutOfMemory { enclave_bytes: 10, .. }), "{error}");
}

/// Returns the enclaves of `plan`, and charges `hosts` for them.
fn list_placed_enclaves(
    plan: &VolumePlan,
    shapes: &[ArrayShape],
    hosts: &mut [CandidateHost],
) -> Vec<PlacedEnclave> {
    let place_enclave = |(name, slots): (String, Vec<crate::SlotId>)| {
        let host: usize = name.parse().unwrap();
        let bytes = slots.iter().map(|id| shapes[id.array].member_bytes).sum();
        hosts[host].charge_enclave(bytes);
        PlacedEnclave { host, bytes, arrays: slots.iter().map(|id| id.array).collect() }
    };
    plan.list_enclaves(shapes).into_iter().map(place_enclave).collect()
}

#[test]
fn three_added_hosts_get_equal_shares_by_the_fewest_moves() {
    // 845 members on 16 hosts are 52.8 each. Shared enclaves allow only the cache array's to move.
    for (policy, move_count, bytes) in [(LITERAL, 3 * 52, 1), (SHARED, 3, 1)] {
        let (shapes, mut hosts) = (create_shapes(64, 1), create_separate_hosts(16));
        let plan = plan_volume(&shapes, &hosts[..13], policy).unwrap();
        let enclaves = list_placed_enclaves(&plan, &shapes, &mut hosts);
        let moves = plan_rebalance(hosts, enclaves.clone(), &[3; 65]);
        assert_eq!(moves.len(), move_count);
        assert!(moves.iter().all(|&(index, host)| host >= 13 && enclaves[index].bytes == bytes));
    }
}

/// Returns the domain of each of 13 slots, with at most `domain_limit` in one.
fn generate_slot_domains(domain_count: usize, domain_limit: usize) -> impl Strategy<Value = Vec<String>> {
    let positions = (0..domain_count * domain_limit).map(|index| (index % domain_count).to_string());
    Just(Vec::from_iter(positions)).prop_shuffle().prop_map(|domains| domains[..13].to_vec())
}

prop_compose! {
    fn generate_shapes()(
        home_count in 1..20usize,
        parity_counts in [3..6usize, 3..6usize],
        member_bytes in [1..8 * GIB, 1..GIB],
    ) -> Vec<ArrayShape> {
        let create_shape = |index: usize| ArrayShape {
            slot_count: 10 + parity_counts[index],
            domain_limit: parity_counts[index],
            member_bytes: member_bytes[index],
            spread_tolerance: 0,
        };
        [vec![create_shape(0); home_count], vec![create_shape(1)]].concat()
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn no_domain_host_or_enclave_exceeds_its_limit(
        hosts in prop::collection::vec((0..8usize, 0..300 * GIB), 1..60),
        shapes in generate_shapes(),
        members_per_enclave in 0..5usize,
    ) {
        let policy = GroupingPolicy { members_per_enclave: NonZeroUsize::new(members_per_enclave), ..SHARED };
        let Ok(plan) = plan_volume(&shapes, &create_hosts(hosts.clone()), policy) else { return Ok(()) };
        let mut arrays = Vec::from_iter(plan.groups.iter().flat_map(|group| group.arrays.clone()));
        arrays.sort_unstable();
        prop_assert_eq!(arrays, Vec::from_iter(0..shapes.len()));
        let (mut used_bytes, mut domain_counts) = (vec![0; hosts.len()], vec![[0; 8]; shapes.len()]);
        for group in &plan.groups {
            prop_assert!(members_per_enclave == 0 || group.arrays.len() <= members_per_enclave);
            for (slot, host) in group.hosts.iter().map(|name| name.parse::<usize>().unwrap()).enumerate() {
                let bytes: u64 = group.iter_arrays(slot, &shapes).map(|array| shapes[array].member_bytes).sum();
                prop_assert!(0 < bytes && bytes <= 32 * GIB);
                used_bytes[host] += bytes;
                prop_assert!(used_bytes[host] <= hosts[host].1);
                group.iter_arrays(slot, &shapes).for_each(|array| domain_counts[array][hosts[host].0] += 1);
            }
        }
        for (shape, counts) in shapes.iter().zip(domain_counts) {
            prop_assert_eq!(counts.iter().sum::<usize>(), shape.slot_count);
            prop_assert!(counts.iter().all(|&count| count <= shape.domain_limit));
        }
        prop_assert!(members_per_enclave != 0 || plan.enclave_limit.is_some());
        let limit = plan.enclave_limit.unwrap_or(usize::MAX);
        prop_assert!(count_host_enclaves(&plan).values().all(|&count| count <= limit));
    }

    #[test]
    fn conversion_steps_reach_the_target_and_overfill_no_domain(
        (domain_count, domain_limit, mut current, target) in (5..16usize).prop_flat_map(|count| {
            let limit = 13 / count + 1;
            (Just(count), Just(limit), generate_slot_domains(count, limit), generate_slot_domains(count, limit))
        }),
    ) {
        let count_slots = |domains: &[String], domain: &String| domains.iter().filter(|other| *other == domain).count();
        let (mut pending, mut step_count) = (Vec::from_iter(0..13), 0);
        while let Some(step) = choose_conversion_step(&current, &target, &pending, domain_limit, |_| true) {
            let (slot, domain) = match step {
                ConversionStep::Join(slot) => {
                    pending.retain(|&other| other != slot);
                    (slot, target[usize::from(slot)].clone())
                }
                ConversionStep::Vacate(slot) => {
                    let mut domains = (0..domain_count).map(|domain| domain.to_string());
                    (slot, domains.find(|domain| count_slots(&current, domain) < domain_limit).unwrap())
                }
            };
            current[usize::from(slot)] = domain.clone();
            step_count += 1;
            prop_assert!(count_slots(&current, &domain) <= domain_limit && step_count <= 20);
        }
        prop_assert_eq!((current, pending), (target, Vec::new()));
    }

    #[test]
    fn no_move_of_a_rebalance_exceeds_a_limit_or_enlarges_the_largest_domain_without_gain(
        added_hosts in prop::collection::vec((0..9usize, 0..100u64), 1..12),
        domains in prop::collection::vec(0..7usize, 0..12),
        home_count in 1..12usize,
        is_shared: bool,
    ) {
        let old_hosts = Vec::from_iter((0..5).chain(domains).map(|domain| (domain, GIB)));
        let (shapes, mut hosts) = (create_shapes(home_count, 10), create_hosts([&old_hosts[..], &added_hosts].concat()));
        let plan = plan_volume(&shapes, &hosts[..old_hosts.len()], if is_shared { SHARED } else { LITERAL }).unwrap();
        hosts.iter_mut().for_each(|host| host.enclave_limit = plan.enclave_limit);
        let mut enclaves = list_placed_enclaves(&plan, &shapes, &mut hosts);
        let domains = Vec::from_iter(hosts.iter().map(|host| host.domain.parse::<usize>().unwrap()));
        let count_largest_domain = |enclaves: &[PlacedEnclave], array: usize| {
            let mut counts = [0; 9];
            let own = enclaves.iter().filter(|enclave| enclave.arrays.contains(&array));
            own.for_each(|enclave| counts[domains[enclave.host]] += 1);
            counts.into_iter().max()
        };
        let (mut moved_indexes, mut enlarged_arrays, initial) = (BTreeSet::new(), BTreeSet::new(), enclaves.clone());
        for (index, host) in plan_rebalance(hosts.clone(), enclaves.clone(), &vec![3; shapes.len()]) {
            prop_assert!(moved_indexes.insert(index) && hosts[host].has_capacity(enclaves[index].bytes));
            hosts[host].charge_enclave(enclaves[index].bytes);
            let previous = enclaves.clone();
            enclaves[index].host = host;
            for &array in &enclaves[index].arrays {
                let count = count_largest_domain(&enclaves, array);
                prop_assert!(count <= Some(3));
                enlarged_arrays.extend((count > count_largest_domain(&previous, array)).then_some(array));
            }
        }
        for array in 0..shapes.len() {
            let [before, after] = [&initial, &enclaves].map(|enclaves| {
                let own = enclaves.iter().filter(|enclave| enclave.arrays.contains(&array));
                compute_host_tolerance(own.map(|enclave| enclave.host), 3)
            });
            prop_assert!(after >= before + usize::from(enlarged_arrays.contains(&array)));
        }
    }

    #[test]
    fn a_small_volume_fits_in_3_enclaves_per_host_of_any_5_domains(
        domains in prop::collection::vec(0..12usize, 0..100),
        home_count in 1..70usize,
    ) {
        let hosts = create_hosts((0..5).chain(domains).map(|domain| (domain, GIB)));
        let plan = plan_volume(&create_shapes(home_count, 1), &hosts, SHARED).unwrap();
        prop_assert!(count_host_enclaves(&plan).values().all(|&count| count <= 3));
    }
}
