//! An enclave that does not answer its host keeps its slot's port, and must not prevent or undo healing.

use std::time::Duration;

use super::silent_members::{
    limit_memory, list_pids, list_slots, start_deployment, start_deployment_without,
};
use crate::support::deployment::TestHost;
use crate::support::{
    Signal, TestCluster, assert_success, is_running, send_signal, wait_until, wait_with_timeout,
};

/// With a grace period of 1 s, a successor starts after 12 s, and its slot would return 2 s after it has filled.
const RETURN_TIME: Duration = Duration::from_secs(20);

/// Its enclaves cannot publish their array, as if another process had taken that socket name.
fn start_unidentified_deployment(host_count: usize, options: &[&str]) -> (TestCluster, Vec<TestHost>) {
    let options = [&["--sectors=1000"], options].concat();
    let (cluster, hosts) = start_deployment_without(b"ramvault-array/", host_count, &options);
    cluster.write_marker();
    (cluster, hosts)
}

/// Reboots `host`, pauses the candidate of its only slot, and returns that process's id.
fn pause_candidate(cluster: &TestCluster, host: &mut TestHost) -> u32 {
    let (slot, mut pid) = (list_slots(cluster, &host.name)[0], None);
    host.kill();
    host.start();
    wait_until("the candidate fills", || {
        let member = &cluster.get_status().arrays[0].members[slot];
        pid = member.pid.filter(|_| member.host == host.name && member.report.refill_progress > 0.0);
        pid.is_some()
    });
    send_signal(pid.unwrap(), Signal::STOP);
    pid.unwrap()
}

/// Returns the id of a paused member of which the new daemon of `host` has no status.
fn adopt_paused_member(cluster: &TestCluster, host: &mut TestHost) -> u32 {
    let pid = list_pids(cluster, &host.name)[0];
    // Otherwise `write_marker` is refused.
    wait_until("no member reports a signer", || !cluster.get_status().is_signer_connected());
    send_signal(pid, Signal::STOP);
    host.kill_daemon();
    host.start();
    cluster.write_marker();
    pid
}

#[test]
fn a_slot_returns_only_once_an_unidentified_enclave_has_freed_its_port() {
    let (cluster, mut hosts) = start_unidentified_deployment(7, &["--grace-seconds=1"]);
    let (slot, pid) = (list_slots(&cluster, "h6")[0], adopt_paused_member(&cluster, &mut hosts[6]));
    std::thread::sleep(RETURN_TIME);
    assert_ne!(cluster.wait_until_healthy().arrays[0].members[slot].host, "h6");
    assert!(is_running(pid), "the host has killed an enclave whose array is unknown");
    send_signal(pid, Signal::CONT);
    wait_until("the slot has returned", || cluster.wait_until_healthy().arrays[0].members[slot].host == "h6");
    cluster.assert_marker();
}

/// The signer must reach the successor before the handover, at the port that the hung process has.
fn assert_return_under_a_signer(is_daemon_restarted: bool) {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=1"]);
    let (volume, slot, pid) = (cluster.attach(), list_slots(&cluster, "h6")[0], list_pids(&cluster, "h6")[0]);
    send_signal(pid, Signal::STOP);
    if is_daemon_restarted {
        hosts[6].kill_daemon();
        hosts[6].start();
    }
    // It finishes once a standby has the slot.
    volume.wait_erased(100, volume.discard(100).wait().unwrap()).wait().unwrap();
    wait_until("the hung enclave has freed its port", || !is_running(pid));
    wait_until("the slot has returned", || cluster.wait_until_healthy().arrays[0].members[slot].host == "h6");
    volume.wait_erased(101, volume.discard(101).wait().unwrap()).wait().unwrap();
    cluster.assert_marker();
}

#[test]
fn the_slot_of_a_hung_member_returns_under_a_signer() {
    assert_return_under_a_signer(false);
}

#[test]
fn the_slot_of_an_adopted_hung_member_returns_under_a_signer() {
    assert_return_under_a_signer(true);
}

fn assert_move_of_a_hung_member(is_daemon_restarted: bool) {
    let (cluster, mut hosts) = start_deployment(7, &["--standbys=0", "--grace-seconds=1"]);
    let pid = list_pids(&cluster, "h6")[0];
    send_signal(pid, Signal::STOP);
    if is_daemon_restarted {
        hosts[6].kill_daemon();
        hosts[6].start();
    }
    cluster.wait_for_status(|status| status.hosts.iter().all(|host| host.error.is_none()));
    assert_success(cluster.run(&["move", "--from=h6", "--margin=1", "--timeout-seconds=100"]));
    assert!(!is_running(pid));
    cluster.assert_marker();
}

#[test]
fn a_move_ends_a_hung_member_once_its_target_votes() {
    assert_move_of_a_hung_member(false);
}

#[test]
fn a_move_ends_an_adopted_hung_member_once_its_target_votes() {
    assert_move_of_a_hung_member(true);
}

#[test]
fn a_standby_takes_the_slot_of_an_unidentified_enclave_in_an_idle_array() {
    let (cluster, mut hosts) = start_unidentified_deployment(7, &["--grace-seconds=2"]);
    let (slot, pid) = (list_slots(&cluster, "h6")[0], list_pids(&cluster, "h6")[0]);
    // A member that has missed a write gets its standby before any successor starts.
    wait_until("the last write is stable on every member", || {
        let status = cluster.get_status();
        let members = &status.arrays[0].members;
        let last = members.iter().map(|member| member.report.last).max();
        !status.is_signer_connected() && members.iter().all(|member| Some(member.report.stable) == last)
    });
    send_signal(pid, Signal::STOP);
    hosts[6].kill_daemon();
    hosts[6].start();
    wait_until("a standby has the slot", || {
        let status = cluster.get_status();
        status.is_healthy() && status.arrays[0].members[slot].host != "h6"
    });
    assert!(is_running(pid), "the host has killed an enclave whose array is unknown");
    cluster.assert_marker();
}

#[test]
fn a_paused_candidate_is_killed_once_its_successor_votes() {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=2", "--refill-seconds=10"]);
    let pid = pause_candidate(&cluster, &mut hosts[6]);
    wait_until("the candidate has freed its port", || !is_running(pid));
    cluster.wait_until_healthy();
    cluster.assert_marker();
}

#[test]
fn a_standby_takes_the_slot_of_a_paused_candidate_without_a_successor() {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=2", "--refill-seconds=10"]);
    limit_memory(&hosts[6]);
    let vote_entry = format!("slot={} role=Voter", list_slots(&cluster, "h6")[0]);
    let pid = pause_candidate(&cluster, &mut hosts[6]);
    let has_voted = |host: &TestHost| {
        std::fs::read_to_string(host.directory().get_log_path(&host.name)).unwrap().contains(&vote_entry)
    };
    wait_until("the standby votes", || {
        // Read first, so that an exit after the vote is no failure.
        let was_running = is_running(pid);
        let has_voter = hosts[..6].iter().any(has_voted);
        assert!(was_running || has_voter, "the candidate was ended before the standby voted");
        has_voter
    });
    assert!(cluster.wait_until_healthy().arrays[0].members.iter().all(|member| member.host != "h6"));
    // Its host may end it from the moment that the standby votes, and for no other cause.
    let read_log = || std::fs::read_to_string(hosts[6].directory().get_log_path("h6")).unwrap();
    if !is_running(pid) {
        let entry =
            format!("\"pid\":{pid},\"cause\":\"it does not answer, and another member is the slot's voter");
        wait_until("the log names the standby's vote as the cause", || read_log().contains(&entry));
    }
}

#[test]
fn a_paused_member_that_was_replaced_does_not_block_the_next_standby() {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=1"]);
    let slot = list_slots(&cluster, "h6")[0];
    limit_memory(&hosts[6]);
    adopt_paused_member(&cluster, &mut hosts[6]);
    let standby_host = cluster.wait_until_healthy().arrays[0].members[slot].host.clone();
    hosts.iter_mut().find(|host| host.name == standby_host).unwrap().kill();
    cluster.wait_until_healthy();
    cluster.assert_marker();
}

/// Asserts that the hung process has ended, and that the slot's next voter has its port and its shards.
fn assert_healing_without_a_standby(cluster: &TestCluster, hosts: &mut [TestHost]) {
    let (slot, pid) = (list_slots(cluster, "h0")[0], adopt_paused_member(cluster, &mut hosts[0]));
    wait_with_timeout("the hung enclave has freed its port", RETURN_TIME, || !is_running(pid));
    wait_until("its successor votes", || {
        let status = cluster.get_status();
        let member = &status.arrays[0].members[slot];
        status.is_healthy() && member.is_voter() && member.pid.is_some_and(|other| other != pid)
    });
    std::net::TcpStream::connect(cluster.cluster().get_layout().arrays[0].members[slot].address).unwrap();
    // Ten members remain only with the successor.
    assert_eq!(list_slots(cluster, "h1").len(), 3);
    hosts[1].kill();
    cluster.assert_marker();
}

#[test]
fn the_slot_of_an_unidentified_enclave_heals_without_a_standby() {
    let (cluster, mut hosts) = start_deployment(5, &["--standbys=0", "--grace-seconds=1"]);
    assert_healing_without_a_standby(&cluster, &mut hosts);
}

#[test]
fn a_hung_enclave_of_an_unknown_array_is_not_killed_for_its_successor() {
    check_hung_enclave_of_unknown_array(&[]);
}

/// Unlike a shared enclave that has published nothing, a dedicated one has an entry in the slot table.
#[test]
fn a_hung_dedicated_enclave_of_an_unknown_array_is_not_killed_for_its_successor() {
    check_hung_enclave_of_unknown_array(&[crate::support::LITERAL]);
}

fn check_hung_enclave_of_unknown_array(options: &[&str]) {
    let options = [&["--standbys=0", "--grace-seconds=1"], options].concat();
    let (cluster, mut hosts) = start_unidentified_deployment(5, &options);
    let pid = adopt_paused_member(&cluster, &mut hosts[0]);
    std::thread::sleep(RETURN_TIME);
    assert!(is_running(pid), "the host has killed an enclave that may vote in another volume");
}

#[test]
fn a_hung_enclave_is_killed_although_its_daemon_restarts_while_its_successor_fills() {
    let (cluster, mut hosts) =
        start_deployment(5, &["--standbys=0", "--grace-seconds=1", "--refill-seconds=10"]);
    let pids = cluster.list_member_pids();
    let hung_pid = list_pids(&cluster, "h0")[0];
    send_signal(hung_pid, Signal::STOP);
    let find_successor = |host: &TestHost| {
        host.directory().find_enclaves("h0").unwrap().into_iter().find(|pid| !pids.contains(pid))
    };
    // An enclave that is not assigned yet would exit with its daemon.
    wait_until("the successor has its array", || {
        let text = std::fs::read_to_string(hosts[0].directory().get_log_path("h0")).unwrap();
        text.contains("role=Prefilling")
    });
    hosts[0].kill_daemon();
    let successor_pid = find_successor(&hosts[0]).expect("the successor outlives its daemon");
    assert!(is_running(hung_pid));
    hosts[0].start();
    wait_until("the hung enclave has freed its port", || !is_running(hung_pid));
    assert!(cluster.list_member_pids().contains(&successor_pid));
    cluster.assert_marker();
}
