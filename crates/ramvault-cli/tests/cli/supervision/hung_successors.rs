//! An enclave that hangs before it votes must block neither an upgrade nor the next start in its slot.

use std::fs;

use super::fixture::create_distinct_build;
use super::silent_members::start_deployment;
use crate::support::deployment::TestHost;
use crate::support::{
    ENCLAVE, LITERAL, Signal, TestCluster, assert_success, is_running, send_signal, wait_until,
};

const SLOW_OPTIONS: [&str; 3] = ["--standbys=0", "--grace-seconds=1", "--refill-seconds=10"];

/// Pauses the first enclave that fills on `host`, and returns its pid.
fn pause_successor(host: &TestHost) -> u32 {
    let mut pid = None;
    wait_until("a successor fills", || {
        let text = fs::read_to_string(host.directory().get_log_path(&host.name)).unwrap();
        let line = text.lines().find(|line| line.contains("role=Prefilling"));
        pid = line.and_then(|line| serde_json::from_str::<serde_json::Value>(line).ok()?["pid"].as_u64());
        pid.is_some()
    });
    send_signal(pid.unwrap() as u32, Signal::STOP);
    pid.unwrap() as u32
}

/// Ends the command once slot 0 has a paused successor, and returns that one's pid.
fn interrupt_upgrade(cluster: &TestCluster, host: &TestHost) -> u32 {
    let build = create_distinct_build(cluster.directory(), "2");
    let mut command = cluster.command("upgrade").args([&build, "--margin=2"]).spawn().unwrap();
    let pid = pause_successor(host);
    command.kill().and_then(|()| command.wait()).unwrap();
    pid
}

fn wait_for_voter(cluster: &TestCluster, release: u32, previous_pid: u32) {
    wait_until("slot 0 has its next voter", || {
        let member = &cluster.get_status().arrays[0].members[0];
        member.is_healthy() && member.release == release && member.pid.is_some_and(|pid| pid != previous_pid)
    });
}

#[test]
fn a_successor_that_hangs_is_started_again() {
    let (cluster, hosts) = start_deployment(5, &SLOW_OPTIONS);
    let (incumbent_pid, hung_pid) = (cluster.get_pid(0, 0), interrupt_upgrade(&cluster, &hosts[0]));
    wait_for_voter(&cluster, 2, incumbent_pid);
    wait_until("the enclave has exited", || !is_running(hung_pid));
    cluster.assert_marker();
}

#[test]
fn a_member_that_crashes_beside_the_hung_successor_of_a_reverted_upgrade_is_restarted() {
    let (cluster, hosts) = start_deployment(5, &SLOW_OPTIONS);
    let (incumbent_pid, hung_pid) = (cluster.get_pid(0, 0), interrupt_upgrade(&cluster, &hosts[0]));
    let path = cluster.directory().join("first").to_str().unwrap().to_owned();
    fs::copy(ENCLAVE, &path).unwrap();
    assert_success(cluster.run(&["sign", &path, "--release=1"]));
    assert_success(cluster.run(&["upgrade", &path, "--margin=2"]));
    send_signal(incumbent_pid, Signal::KILL);
    wait_for_voter(&cluster, 1, incumbent_pid);
    wait_until("the hung successor has exited", || !is_running(hung_pid));
    cluster.assert_marker();
}

/// A host has no address for a third shared enclave of one port.
#[test]
fn the_slot_of_a_hung_member_heals_although_its_first_successor_hangs_too() {
    let (cluster, hosts) = start_deployment(5, &[&SLOW_OPTIONS[..], &[LITERAL]].concat());
    let member_pid = cluster.get_pid(0, 0);
    send_signal(member_pid, Signal::STOP);
    let successor_pid = pause_successor(&hosts[0]);
    wait_for_voter(&cluster, 1, member_pid);
    wait_until("both have exited", || !is_running(member_pid) && !is_running(successor_pid));
    cluster.assert_marker();
}
