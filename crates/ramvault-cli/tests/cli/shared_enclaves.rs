//! Placement groups: the number of enclaves per host, through each kind of operation.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;

use ramvault_host::{ClusterStatus, Layout};

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{Signal, TestCluster, assert_refusal, assert_success, send_signal};

const DOMAINS: [&str; 13] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"];
const VOLUME: [&str; 3] = ["--arrays=4", "--sectors=1000", "--grace-seconds=1"];

fn start_deployment(host_count: usize) -> (TestCluster, Vec<TestHost>) {
    TestDeployment::start(&DOMAINS[..host_count], "").create_volume(&VOLUME)
}

/// Asserts that the layout has `groups`, and gives no host more than 3 enclaves and one spare address.
#[track_caller]
pub fn assert_groups(layout: &Layout, groups: &[&[usize]]) {
    assert_eq!(layout.list_groups(), groups);
    let members = layout.iter_members().map(|(_, member)| (&member.host, member.address));
    let standbys = layout.iter_standbys().map(|(_, standby)| (&standby.host, standby.address));
    let mut addresses = BTreeMap::<_, BTreeSet<_>>::new();
    members
        .chain(standbys)
        .for_each(|(host, address)| _ = addresses.entry(host).or_default().insert(address));
    assert!(addresses.values().all(|addresses| addresses.len() <= 3), "{addresses:?}");
    assert!(layout.spare_addresses.keys().eq(addresses.into_keys()), "{:?}", layout.spare_addresses);
}

pub fn count_processes(status: &ClusterStatus) -> usize {
    BTreeSet::from_iter(status.iter_members().map(|member| member.pid.unwrap())).len()
}

#[test]
fn a_local_cluster_has_26_enclaves_and_refills_every_member_of_three() {
    let cluster = TestCluster::start(8, 2000);
    let load = UpdateLoad::start(cluster.attach());
    assert_eq!(count_processes(&cluster.wait_for_reports()), 26);
    cluster.kill_members(&[(0, 0), (3, 5), (7, 12)]);
    let status = cluster.wait_for_status(ClusterStatus::is_healthy);
    for member in status.iter_members() {
        let is_killed = member.array < 8 && [0, 5, 12].contains(&member.slot);
        assert_eq!(member.restart_count, u64::from(is_killed), "{}", member.get_id());
    }
    assert_eq!(count_processes(&status), 26);
    load.verify_with(|| cluster.attach());
}

#[test]
fn members_per_enclave_limits_the_size_of_the_groups() {
    let cluster = TestCluster::start_with(&["--arrays=3", "--sectors=300", "--members-per-enclave=2"]);
    assert_eq!(cluster.cluster().get_layout().list_groups(), [vec![0, 2], vec![1], vec![3]]);
    assert_eq!(count_processes(&cluster.wait_for_reports()), 39);
    let output = cluster.command("up").arg("--members-per-enclave=0").output().unwrap();
    assert_eq!(output.status.code(), Some(2));
}

#[test]
fn a_cache_array_with_more_slots_shares_the_homes_enclaves_and_moves_with_them() {
    let deployment = TestDeployment::start(&DOMAINS[..8], "");
    let (cluster, hosts) = deployment.create_volume(&[&VOLUME[..], &["--cache-parity=5"]].concat());
    let load = UpdateLoad::start(cluster.attach());
    // It has slot 5, and slot 13 of the cache array alone.
    assert_success(cluster.run(&["move", "--from", "h5", "--margin", "1"]));
    assert_eq!(count_processes(&cluster.wait_for_status(ClusterStatus::is_healthy)), 15);
    assert_groups(&cluster.cluster().get_layout(), &[&[0, 1, 2, 3, 4]]);
    assert_eq!(hosts[5].count_enclaves(), 0);
    load.verify_with(|| cluster.attach());
}

#[test]
fn hosts_that_take_the_slots_of_three_dead_ones_run_at_most_three_enclaves() {
    let (cluster, mut hosts) = start_deployment(13);
    let groups: [&[usize]; 2] = [&[0, 1, 2, 3], &[4]];
    assert_groups(&cluster.cluster().get_layout(), &groups);
    let load = UpdateLoad::start(cluster.attach());
    assert!(cluster.wait_for_reports().arrays.iter().all(|array| array.count_free_standbys() == 6));
    hosts[..3].iter_mut().for_each(TestHost::kill);
    let is_healed = |status: &ClusterStatus| {
        status.is_healthy() && status.arrays.iter().all(|array| array.count_occupied_standbys() == 3)
    };
    assert_eq!(count_processes(&cluster.wait_for_status(is_healed)), 26);
    assert!(hosts[3..].iter().all(|host| host.count_enclaves() <= 3));

    for name in ["h0", "h1", "h2"] {
        assert_success(cluster.run(&["move", "--from", name, "--dead"]));
    }
    assert_eq!(count_processes(&cluster.wait_for_status(ClusterStatus::is_healthy)), 26);
    assert_groups(&cluster.cluster().get_layout(), &groups);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_move_keeps_each_group_together_and_within_the_enclave_limit() {
    let (cluster, hosts) = start_deployment(13);
    let load = UpdateLoad::start(cluster.attach());
    assert_refusal(
        cluster.run(&["move", "--from", "h0", "--to", "h1"]),
        "already has the limit of 3 enclaves",
    );
    assert_success(cluster.run(&["move", "--from", "h0", "--to", "h1,h2"]));
    assert_eq!(count_processes(&cluster.wait_for_status(ClusterStatus::is_healthy)), 26);
    assert_groups(&cluster.cluster().get_layout(), &[&[0, 1, 2, 3], &[4]]);
    assert_eq!([0, 1, 2, 3].map(|index| hosts[index].count_enclaves()), [0, 3, 3, 2]);
    load.verify_with(|| cluster.attach());
}

#[test]
fn an_upgrade_on_five_hosts_runs_at_most_four_enclaves_on_each_and_keeps_the_addresses() {
    let (cluster, hosts) = start_deployment(5);
    assert_groups(&cluster.cluster().get_layout(), &[&[0, 1, 2, 3, 4]]);
    let (load, addresses) = (UpdateLoad::start(cluster.attach()), cluster.cluster().get_addresses());
    let mut command = cluster.command("upgrade");
    command.args([&cluster.sign_second_release(), "--margin=2"]).stdout(Stdio::null());
    let (mut process, mut max_enclave_count) = (command.spawn().unwrap(), 0);
    while process.try_wait().unwrap().is_none() {
        max_enclave_count = hosts.iter().map(TestHost::count_enclaves).fold(max_enclave_count, usize::max);
    }
    assert!(process.wait().unwrap().success());
    assert_eq!(max_enclave_count, 4);
    let status = cluster.wait_for_status(ClusterStatus::is_healthy);
    assert!(status.iter_members().all(|member| member.release == 2 && member.stop_first_cause.is_none()));
    assert_eq!((count_processes(&status), cluster.cluster().get_addresses()), (13, addresses));
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_drain_ends_a_hosts_enclaves_and_an_undrain_shares_them_again() {
    let (cluster, hosts) = start_deployment(13);
    let load = UpdateLoad::start(cluster.attach());
    assert_success(cluster.run(&["restart-host", "h4", "--drain"]));
    assert_eq!(hosts[4].count_enclaves(), 0);
    assert_refusal(cluster.run(&["check-restart", "h5", "h6"]), "unsafe");
    assert_success(cluster.run(&["restart-host", "h4", "--undrain"]));
    assert_eq!(count_processes(&cluster.wait_for_status(ClusterStatus::is_healthy)), 26);
    load.verify_with(|| cluster.attach());
}

#[test]
fn recover_moves_the_enclaves_of_dead_machines_with_all_their_members() {
    let deployment = TestDeployment::start(&DOMAINS[..7], "");
    let (cluster, mut hosts) = deployment.create_volume(&["--arrays=3", "--sectors=300", "--standbys=0"]);
    assert_success(cluster.write_sector(7, b"kept"));
    hosts[..2].iter_mut().for_each(TestHost::kill);
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
    assert_eq!(count_processes(&cluster.wait_for_status(ClusterStatus::is_healthy)), 13);
    assert_eq!(cluster.cluster().get_layout().list_groups(), [[0, 1, 2, 3]]);
    assert!(assert_success(cluster.read_sector(7)).starts_with(b"kept"));
}

/// Returns the hosts that `recover --all` tells the operator to power off.
fn list_possible_hosts(cluster: &TestCluster) -> BTreeSet<String> {
    let (plan, refusals) = cluster.cluster().plan_recovery(None).unwrap();
    assert_eq!((plan.arrays.len(), refusals), (cluster.get_array_count(), Vec::new()));
    let members = plan.arrays.into_values().flat_map(|array| array.dead_members);
    members.flat_map(|member| member.possible_hosts).collect()
}

#[test]
fn recover_does_not_ask_to_power_off_the_hosts_of_its_joiners() {
    let deployment = TestDeployment::start(&DOMAINS[..7], "");
    let (cluster, mut hosts) = deployment.create_volume(&["--arrays=2", "--sectors=300", "--standbys=0"]);
    hosts[..2].iter_mut().for_each(TestHost::kill);
    assert_eq!(Vec::from_iter(list_possible_hosts(&cluster)), ["h0", "h1"]);
}

#[test]
fn recover_does_not_ask_to_power_off_a_host_with_a_surviving_voter() {
    let deployment = TestDeployment::start(&DOMAINS[..5], "");
    let (cluster, mut hosts) = deployment.create_volume(&["--arrays=2", "--sectors=300", "--standbys=0"]);
    let members = cluster.wait_for_reports().arrays.remove(0).members;
    hosts[0].kill();
    hosts[1].kill_daemon();
    send_signal(members.iter().find(|member| member.host == "h1").unwrap().pid.unwrap(), Signal::KILL);
    hosts[1].start();
    cluster.wait_for_status(|status| {
        status.iter_members().all(|member| member.host == "h0" || member.has_answered())
    });
    assert_eq!(Vec::from_iter(list_possible_hosts(&cluster)), ["h0"]);
}
