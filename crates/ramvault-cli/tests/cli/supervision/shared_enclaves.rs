//! A host supervises an enclave's process and its members separately.

use std::collections::BTreeSet;
use std::time::Duration;

use ramvault_enclave::control::Request;
use ramvault_host::{ClusterStatus, SlotStatus};

use super::silent_members::start_deployment;
use crate::support::deployment::TestHost;
use crate::support::{
    Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, is_running, send_signal, wait_until,
};

const HOME_COUNT: usize = 3;
/// More than an array can lose.
const SLOTS: [usize; 4] = [0, 1, 2, 3];

/// Each slot of the homes is one enclave.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start_with(&["--arrays=3", "--sectors=300", "--members-per-enclave=3"]);
    cluster.write_marker();
    cluster
}

fn list_members(status: &ClusterStatus, slot: usize) -> Vec<&SlotStatus> {
    status.arrays[..HOME_COUNT].iter().map(|array| &array.members[slot]).collect()
}

fn count_log_lines(cluster: &TestCluster, message: &str) -> usize {
    std::fs::read_to_string(cluster.get_host_path().join("host.log")).unwrap().matches(message).count()
}

/// Ends array 1's member of `slot`, and returns once its enclave has wiped it.
fn end_member(cluster: &TestCluster, slot: usize) {
    let (mut client, key) = cluster.connect_member(1, slot);
    client.call(&Request::EndMember(key), TIMEOUT).unwrap();
    wait_until("the member is wiped", || {
        client.list_members(TIMEOUT).unwrap().members.iter().all(|member| member.key != key)
    });
}

/// Returns once array 1 has a voter in `slot` that is no initial member.
fn wait_for_replacement(cluster: &TestCluster, slot: usize) -> ClusterStatus {
    cluster.wait_for_status(|status| {
        let member = &status.arrays[1].members[slot];
        status.is_healthy() && member.has_answered() && member.report.join_segments[slot] > Some(0)
    })
}

#[test]
fn a_killed_enclave_is_restarted_once_with_all_its_members() {
    let cluster = start_cluster();
    assert_eq!(BTreeSet::from_iter(cluster.list_member_pids()).len(), 2 * 13);
    for slot in SLOTS {
        cluster.kill_member(0, slot);
        let status = wait_for_replacement(&cluster, slot);
        let members = list_members(&status, slot);
        assert!(members.iter().all(|member| (member.pid, member.restart_count) == (members[0].pid, 1)));
    }
    assert_eq!(count_log_lines(&cluster, "enclave started"), 2 * 13 + SLOTS.len());
    cluster.assert_marker();
}

#[test]
fn a_member_that_ends_is_restarted_in_the_same_enclave() {
    let cluster = start_cluster();
    let pids = cluster.list_member_pids();
    for slot in SLOTS {
        end_member(&cluster, slot);
        let status = wait_for_replacement(&cluster, slot);
        assert_eq!(
            Vec::from_iter(list_members(&status, slot).iter().map(|member| member.restart_count)),
            [0, 1, 0]
        );
    }
    assert_eq!(cluster.list_member_pids(), pids);
    // Only the successor of a member whose end the host has seen joins without a prefill.
    assert_eq!(count_log_lines(&cluster, "role=Prefilling"), 0);
    cluster.assert_marker();
}

#[test]
fn the_next_host_learns_that_a_member_was_wiped() {
    let cluster = start_cluster();
    let pids = cluster.list_member_pids();
    cluster.stop_daemon(Signal::KILL);
    end_member(&cluster, 0);
    let _daemon = cluster.start_daemon();
    wait_for_replacement(&cluster, 0);
    assert_eq!(cluster.list_member_pids(), pids);
    assert_eq!(count_log_lines(&cluster, "role=Prefilling"), 0);
}

#[test]
fn a_paused_shared_enclave_is_adopted_with_its_members() {
    let cluster = start_cluster();
    let pids = cluster.list_member_pids();
    cluster.stop_daemon(Signal::KILL);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let _daemon = cluster.start_daemon();
    wait_until("the host reports the paused members", || {
        cluster.get_status().iter_members().map(|member| member.pid).eq(pids.iter().copied().map(Some))
    });
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_eq!(cluster.list_member_pids(), pids);
    assert!(cluster.wait_for_reports().iter_members().all(|member| member.restart_count == 0));
    cluster.assert_restarts();
}

#[test]
fn hosts_without_a_layout_report_the_members_of_their_shared_enclaves() {
    let (cluster, mut hosts) = start_deployment(5, &["--members-per-enclave=2"]);
    let pids = cluster.list_member_pids();
    assert_eq!(BTreeSet::from_iter(&pids).len(), 13);
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    hosts.iter().for_each(TestHost::remove_state);
    hosts.iter_mut().for_each(TestHost::start);
    assert_eq!(cluster.list_member_pids(), pids);
    assert!(cluster.get_status().hosts.iter().all(|host| host.layout_generation.is_none()));
}

#[test]
fn an_enclave_that_cannot_listen_backs_off_for_all_its_members() {
    let cluster = start_cluster();
    let (pid, address) = (cluster.get_pid(0, 0), cluster.cluster().get_layout().arrays[0].members[0].address);
    cluster.stop_daemon(Signal::KILL);
    send_signal(pid, Signal::KILL);
    let mut listener = None;
    wait_until("the port is free", || listener.insert(std::net::TcpListener::bind(address)).is_ok());
    let _daemon = cluster.start_daemon();
    cluster.wait_for_status(|status| {
        let has_cause = |member: &&SlotStatus| {
            member.crash_loop_cause.as_ref().is_some_and(|cause| cause.contains("cannot listen"))
        };
        list_members(status, 0).iter().all(has_cause)
    });
    drop(listener);
    cluster.wait_until_healthy();
    cluster.assert_marker();
}

fn assert_down_waits_for_a_silent_enclave(has_daemon: bool) {
    let cluster = start_cluster();
    let pids = cluster.list_member_pids();
    if !has_daemon {
        cluster.stop_daemon(Signal::KILL);
    }
    send_signal(pids[0], Signal::STOP);
    let output = cluster.run(&["down", "--yes", "--force"]);
    std::thread::sleep(Duration::from_millis(100));
    let running_count = pids.iter().filter(|&&pid| is_running(pid)).count();
    send_signal(pids[0], Signal::CONT);
    assert_refusal(output, &format!("pids [{}] do not answer", pids[0]));
    assert_eq!(running_count, pids.len());
    cluster.assert_marker();
    assert_success(cluster.run(&["down", "--yes", "--force"]));
    assert!(!pids.into_iter().any(is_running));
}

#[test]
fn down_fails_while_a_shared_enclave_is_silent() {
    assert_down_waits_for_a_silent_enclave(true);
}

#[test]
fn down_without_a_daemon_fails_while_a_shared_enclave_is_silent() {
    assert_down_waits_for_a_silent_enclave(false);
}
