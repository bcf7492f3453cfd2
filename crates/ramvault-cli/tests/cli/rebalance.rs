//! `rebalance`, and the dry runs.

mod concentration;
mod retired_hosts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ramvault_host::Layout;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{LITERAL, TestCluster, assert_refusal, assert_success};
use crate::volumes::{SIZE, add_volume, wait_for_healthy_volume};

const DOMAINS: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];

/// Creates a volume on the first 7 of 9 hosts.
fn start_with_two_empty_hosts(layout_arguments: &[&str]) -> (TestCluster, Vec<TestHost>) {
    start_with_empty_hosts(&DOMAINS, 7, &[&["--arrays=3", "--sectors=1200"], layout_arguments].concat())
}

/// Creates a volume on the first `used_count` hosts.
fn start_with_empty_hosts(
    domains: &[&str],
    used_count: usize,
    arguments: &[&str],
) -> (TestCluster, Vec<TestHost>) {
    let deployment = TestDeployment::start(domains, "");
    let path = deployment.directory.path().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.split_once(&format!("[[host]]\nname = \"h{used_count}\"")).unwrap().0)
        .unwrap();
    assert_success(deployment.run_create(arguments));
    std::fs::write(path, text).unwrap();
    (TestCluster::adopt(deployment.directory), deployment.hosts)
}

fn run_for_text(cluster: &TestCluster, arguments: &[&str]) -> String {
    String::from_utf8(assert_success(cluster.run(arguments))).unwrap()
}

/// Returns how many members each host has, in ascending order.
fn count_host_members(cluster: &TestCluster) -> Vec<usize> {
    let mut counts = BTreeMap::new();
    for member in cluster.wait_until_healthy().iter_members() {
        *counts.entry(member.host.clone()).or_default() += 1;
    }
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_unstable();
    counts
}

fn rebalance_under_load(layout_arguments: &[&str], expected_totals: &str, expected_counts: [usize; 9]) {
    let (cluster, _hosts) = start_with_two_empty_hosts(layout_arguments);
    let load = UpdateLoad::start(cluster.attach());
    let generation = cluster.cluster().get_layout().generation;
    let plan = run_for_text(&cluster, &["rebalance", "--dry-run"]);
    assert!(plan.contains(&format!("would move {expected_totals}")), "{plan}");
    assert!(plan.contains("-> h7: slot") && plan.contains("-> h8: slot"), "{plan}");
    cluster.get_status();
    assert_eq!(cluster.cluster().get_layout().generation, generation);

    assert!(run_for_text(&cluster, &["rebalance"]).contains(&format!("moved {expected_totals}")));
    assert_eq!(count_host_members(&cluster), expected_counts);
    assert!(run_for_text(&cluster, &["rebalance"]).contains("moved 0 slots"));
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_rebalance_gives_added_hosts_their_share_of_members() {
    rebalance_under_load(&[LITERAL], "10 slots in 10 enclaves", [5, 5, 6, 6, 6, 6, 6, 6, 6]);
}

#[test]
fn a_rebalance_moves_whole_enclaves_to_added_hosts() {
    rebalance_under_load(&[], "8 slots in 2 enclaves", [4, 4, 4, 4, 4, 8, 8, 8, 8]);
}

/// Adds hosts to 13, and returns the layout after a rebalance with `arguments` under load.
fn divide_group_under_load(host_count: usize, array_count: usize, arguments: &[&str]) -> Arc<Layout> {
    let domains = Vec::from_iter((0..host_count).map(|index| format!("d{index}")));
    let (cluster, _hosts) = start_with_empty_hosts(
        &Vec::from_iter(domains.iter().map(String::as_str)),
        13,
        &[&format!("--arrays={array_count}"), "--sectors=1200"],
    );
    let (load, command) = (UpdateLoad::start(cluster.attach()), [&["rebalance"], arguments].concat());
    assert_success(cluster.run(&command));
    assert!(run_for_text(&cluster, &command).contains("moved 0 slots"));
    assert!(cluster.wait_until_healthy().arrays.iter().all(|array| array.count_free_standbys() == 6));
    load.verify_with(|| cluster.attach());
    cluster.cluster().get_layout()
}

#[test]
fn a_rebalance_divides_a_group_for_a_second_set_of_hosts() {
    let layout = divide_group_under_load(26, 8, &[]);
    assert_eq!(layout.list_groups(), [vec![0, 1, 2, 3], vec![4, 5, 6, 7], vec![8]]);
    let hosts = [0, 4].iter().flat_map(|&array| &layout.arrays[array].members).map(|member| &member.host);
    assert_eq!(BTreeSet::from_iter(hosts).len(), 26);
    assert_eq!(layout.enclave_limit, Some(3));
}

#[test]
fn a_rebalance_in_parts_gives_three_added_hosts_their_share() {
    let layout = divide_group_under_load(16, 15, &["--members-per-enclave=2"]);
    // 16 arrays of 13 slots on 16 hosts.
    let counts = Vec::from_iter((0..16).map(|index| layout.get_host_slots(&format!("h{index}")).len()));
    assert!(counts.iter().all(|count| (12..=14).contains(count)), "{counts:?}");
    assert_eq!(layout.enclave_limit, None);
}

#[test]
fn a_rebalance_moves_the_members_of_every_volume() {
    let (first, _hosts) = start_with_two_empty_hosts(&[]);
    let path = first.directory().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.split_once("[[host]]\nname = \"h7\"").unwrap().0).unwrap();
    let second = add_volume(&first, &SIZE);
    std::fs::write(path, text).unwrap();
    let second = second.reopen();
    let loads = [&first, &second].map(|cluster| UpdateLoad::start(cluster.attach()));

    assert_success(second.run(&["rebalance"]));
    assert!(run_for_text(&first, &["rebalance"]).contains("moved 0 slots"));
    for (load, cluster) in loads.into_iter().zip([&first, &second]) {
        let status = wait_for_healthy_volume(cluster);
        assert!(status.iter_members().any(|member| ["h7", "h8"].contains(&member.host.as_str())));
        load.verify_with(|| cluster.attach());
    }
}

#[test]
fn a_dry_run_of_a_move_prints_its_plan_or_its_refusal_and_changes_nothing() {
    let (cluster, mut hosts) = start_with_two_empty_hosts(&[]);
    let layout = cluster.cluster().get_layout();
    let plan = run_for_text(&cluster, &["move", "--from", "h0", "--to", "h7", "--dry-run"]);
    assert!(plan.starts_with("h0 -> h7: slot 0 of arrays [0"), "{plan}");
    assert!(plan.contains(&format!("would move {} slots", layout.get_host_slots("h0").len())), "{plan}");
    assert_refusal(cluster.run(&["move", "--from", "h0", "--margin", "3", "--dry-run"]), "--margin 2");
    hosts[1].kill();
    assert_refusal(cluster.run(&["rebalance"]), "host h1 is unreachable");
    cluster.get_status();
    assert_eq!(cluster.cluster().get_layout().generation, layout.generation);
}
