//! `convert`: from an enclave per member to shared ones, under load.

use std::process::Stdio;

use ramvault_host::{ClusterStatus, MemberState};

use crate::shared_enclaves::{assert_groups, count_processes};
use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{LITERAL, TestCluster, assert_refusal, assert_success, wait_until};

const DOMAINS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const VOLUME: [&str; 3] = ["--arrays=3", "--sectors=900", LITERAL];

fn start_deployment(host_count: usize) -> (TestCluster, Vec<TestHost>) {
    TestDeployment::start(&DOMAINS[..host_count], "").create_volume(&VOLUME)
}

/// Runs `convert`, and fails if a record meanwhile has a vacant slot or a member without its shards.
fn convert_with_full_redundancy(cluster: &TestCluster, arguments: &[&str]) -> ClusterStatus {
    let mut process = cluster.command("convert").args(arguments).stdout(Stdio::null()).spawn().unwrap();
    while process.try_wait().unwrap().is_none() {
        for member in cluster.get_status().iter_members().filter(|member| !member.report.is_blank) {
            assert!(member.report.join_segments.iter().all(Option::is_some), "{member:?}");
            assert_ne!(member.report.state, MemberState::Refilling, "{member:?}");
        }
    }
    assert!(process.wait().unwrap().success());
    let status = cluster.wait_for_status(ClusterStatus::is_healthy);
    assert!(status.iter_members().all(|member| member.stop_first_cause.is_none()));
    status
}

#[test]
fn a_local_cluster_converts_under_load() {
    let cluster = TestCluster::start_with(&VOLUME);
    let load = UpdateLoad::start(cluster.attach());
    assert_refusal(cluster.run(&["convert", LITERAL]), "--members-per-enclave is 1, expected at least 2");
    assert_eq!(count_processes(&convert_with_full_redundancy(&cluster, &[])), 26);
    assert!(assert_success(cluster.run(&["convert"])).starts_with(b"moved 0 members"));
    assert_refusal(cluster.run(&["convert", "--members-per-enclave=2"]), "groups of another size");
    load.verify_with(|| cluster.attach());
}

/// Each array has its slots on other hosts, and only two of the 15 positions are free.
#[test]
fn a_volume_on_five_hosts_converts_without_overfilling_a_domain() {
    let (cluster, hosts) = start_deployment(5);
    let load = UpdateLoad::start(cluster.attach());
    assert_refusal(cluster.run(&["convert"]), "pass --margin 2");
    assert!(!cluster.cluster().get_layout().is_shared());
    let status = convert_with_full_redundancy(&cluster, &["--margin=2"]);
    assert_groups(&cluster.cluster().get_layout(), &[&[0, 1, 2, 3]]);
    assert!(status.arrays.iter().all(|array| array.count_free_standbys() == 2));
    wait_until("the old enclaves have exited", || {
        hosts.iter().map(TestHost::count_enclaves).sum::<usize>() == 13
    });
    load.verify_with(|| cluster.attach());
}

/// A member of the home needs 11.6 MiB, and one of the cache array 5.9. A host has up to two of each.
#[test]
fn a_conversion_is_refused_if_the_leader_has_no_room_for_its_successor() {
    let volume = ["--arrays=1", "--sectors=6000", "--cache-lines=1024", LITERAL];
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS, "memory_mib = 43").create_volume(&volume);
    assert_refusal(cluster.run(&["convert", "--timeout-seconds=60"]), "MiB or a port for its successor");
    assert!(cluster.get_status().iter_members().all(|member| member.pending_leave.is_none()));
}

#[test]
fn an_interrupted_conversion_survives_a_hosts_reboot_and_continues() {
    let (cluster, mut hosts) = start_deployment(7);
    let load = UpdateLoad::start(cluster.attach());
    for max_enclave_count in [48, 40, 30] {
        let mut process = cluster.command("convert").spawn().unwrap();
        wait_until("the conversion has advanced", || {
            cluster.get_status();
            cluster.cluster().get_layout().list_enclaves().len() <= max_enclave_count
        });
        process.kill().unwrap();
        process.wait().unwrap();
    }
    hosts[2].kill();
    assert_refusal(cluster.run(&["convert"]), "host h2 is unreachable");
    hosts[2].start();
    cluster.wait_for_status(ClusterStatus::is_healthy);
    assert_success(cluster.run(&["convert"]));
    assert_eq!(count_processes(&cluster.wait_for_status(ClusterStatus::is_healthy)), 13);
    assert_groups(&cluster.cluster().get_layout(), &[&[0, 1, 2, 3]]);
    load.verify_with(|| cluster.attach());
}
