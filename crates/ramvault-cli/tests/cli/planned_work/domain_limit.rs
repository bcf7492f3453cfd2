//! Whatever layout a host has, the arrays give its failure domain no fourth voter.

use std::fs;
use std::time::Duration;

use ramvault_host::ArrayState;

use super::dropped_standbys::{DOMAINS, assign_standbys, start_with_refused_standby};
use super::voter_locations::{create_volume_with_spare_host, start_with_spare_host};
use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{Signal, TestCluster, assert_success, send_signal, wait_until};

/// An enclave that may join does so within about 2 s.
const OBSERVATION_TIME: Duration = Duration::from_secs(8);

fn move_slots(cluster: &TestCluster, source: &str, target: &str) {
    assert_success(cluster.run(&["move", "--from", source, "--to", target, "--margin=0"]));
}

fn wait_for_warning(cluster: &TestCluster, warning: &str) {
    wait_until(warning, || String::from_utf8_lossy(&cluster.run(&["status"]).stdout).contains(warning));
}

fn has_voted(host: &TestHost) -> bool {
    fs::read_to_string(host.directory().get_log_path(&host.name)).unwrap().contains("role=Voter")
}

/// Returns while only the daemon of `hosts[index]` runs, with an empty log.
fn boot_without_peers(hosts: &mut [TestHost], index: usize) {
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    fs::write(hosts[index].directory().get_log_path(&hosts[index].name), "").unwrap();
    hosts[index].start();
}

#[track_caller]
fn assert_no_voter(cluster: &TestCluster, host: &TestHost) {
    std::thread::sleep(OBSERVATION_TIME);
    assert!(!has_voted(host), "{} has the fourth voter of its domain", host.name);
    wait_for_warning(cluster, &format!("cannot join on host {}, whose failure domain", host.name));
}

/// Returns once h3 is dead, and the layout gives its slots to h13. Domain b then has 2 members of each array.
fn start_with_retired_host() -> (TestCluster, Vec<TestHost>) {
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, None);
    hosts[3].kill();
    assert_success(cluster.run(&["move", "--from=h3", "--dead", "--to=h13"]));
    (cluster, hosts)
}

#[test]
fn a_retired_host_that_reaches_no_daemon_does_not_refill_its_former_slot_in_a_full_domain() {
    let (cluster, mut hosts) = start_with_retired_host();
    move_slots(&cluster, "h6", "h4");
    hosts[13].kill();
    boot_without_peers(&mut hosts, 3);
    assert_no_voter(&cluster, &hosts[3]);
}

#[test]
fn a_retired_host_that_reaches_no_daemon_does_not_replace_a_member_that_dies_later() {
    let (cluster, mut hosts) = start_with_retired_host();
    move_slots(&cluster, "h6", "h4");
    let group_count = cluster.cluster().get_layout().list_groups().len();
    boot_without_peers(&mut hosts, 3);
    wait_until("h3 runs its successors", || {
        hosts[3].directory().find_enclaves("h3").unwrap().len() == group_count
    });
    std::thread::sleep(OBSERVATION_TIME);
    hosts[13].kill();
    assert_no_voter(&cluster, &hosts[3]);
}

#[test]
fn a_retired_host_that_reaches_no_daemon_refills_its_former_slot_if_its_domain_has_capacity() {
    let (_cluster, mut hosts) = start_with_retired_host();
    hosts[13].kill();
    boot_without_peers(&mut hosts, 3);
    wait_until("h3 has a voter", || has_voted(&hosts[3]));
}

/// Gives the capacity of the standbys on h13 to members on h12.
fn retire_standby_host(cluster: &TestCluster) {
    cluster.wait_for_status(|status| status.is_healthy());
    assert_success(cluster.run(&["move", "--from=h13", "--dead"]));
    assign_standbys(cluster, &[]);
    ["h6", "h9"].into_iter().for_each(|source| move_slots(cluster, source, "h12"));
}

#[test]
fn a_candidate_that_waits_without_its_daemon_becomes_no_fourth_voter() {
    let (cluster, mut hosts, pid) = start_with_refused_standby(None);
    hosts[13].kill_daemon();
    send_signal(pid, Signal::CONT);
    hosts[3].start();
    retire_standby_host(&cluster);
    let get_join_segments = || {
        let status = cluster.wait_for_status(|status| status.arrays[0].members[0].has_answered());
        status.arrays[0].members[0].report.join_segments.clone()
    };
    let join_segments = get_join_segments();
    hosts[3].kill();
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(get_join_segments(), join_segments, "the candidate on h13 has joined");
    assert!(!hosts[13].directory().find_enclaves("h13").unwrap().is_empty());
}

#[test]
fn a_rebooted_host_gets_no_fourth_voter_on_its_dropped_standby() {
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, None);
    assign_standbys(&cluster, &["h13"]);
    hosts[3].kill();
    cluster.wait_for_status(|status| status.is_healthy());
    hosts[13].kill();
    hosts[3].start();
    retire_standby_host(&cluster);
    hosts[3].kill();
    boot_without_peers(&mut hosts, 13);
    assert_no_voter(&cluster, &hosts[13]);
}

#[test]
fn a_standby_in_a_full_domain_does_not_block_the_next_standby() {
    // The home has only refused standbys, so the warning lasts.
    let deployment = TestDeployment::start(&DOMAINS, "");
    create_volume_with_spare_host(deployment.directory.path(), None, std::num::NonZeroUsize::new(1));
    let (cluster, mut hosts) = (TestCluster::adopt(deployment.directory), deployment.hosts);
    assign_standbys(&cluster, &["h13", "h12"]);
    let path = hosts[13].directory().get_deployment_path();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"e\"", "\"a\"")).unwrap();
    assert_success(cluster.run(&["restart-host", "h13"]));
    hosts[3].kill();
    cluster.wait_for_status(|status| status.arrays[1].state == ArrayState::Healthy);
    assert_no_voter(&cluster, &hosts[13]);
    wait_for_warning(&cluster, "the daemon of host h13 has another failure domain than e");
}

/// Renames domain b in the files of `hosts` and of the operator.
fn rename_domain<'a>(cluster: &TestCluster, hosts: impl Iterator<Item = &'a TestHost>) {
    let host_paths = hosts.map(|host| host.directory().get_deployment_path());
    for path in host_paths.chain([cluster.directory().join("hosts.toml")]) {
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"b\"", "\"x\"")).unwrap();
    }
    ["h4", "h5"].into_iter().for_each(|name| _ = assert_success(cluster.run(&["restart-host", name])));
}

#[test]
fn a_renamed_domain_keeps_its_members_and_its_limit() {
    let (cluster, mut hosts) = start_with_retired_host();
    move_slots(&cluster, "h6", "h4");
    let pids = cluster.list_member_pids();
    rename_domain(&cluster, hosts.iter());
    assert_eq!(cluster.list_member_pids(), pids);
    hosts[13].kill();
    boot_without_peers(&mut hosts, 3);
    assert_no_voter(&cluster, &hosts[3]);
}

#[test]
fn a_retired_host_with_the_former_name_of_its_domain_becomes_no_fourth_voter() {
    let (cluster, mut hosts) = start_with_retired_host();
    move_slots(&cluster, "h6", "h4");
    rename_domain(&cluster, hosts.iter().filter(|host| host.name != "h3"));
    hosts[13].kill();
    boot_without_peers(&mut hosts, 3);
    assert_no_voter(&cluster, &hosts[3]);
}
