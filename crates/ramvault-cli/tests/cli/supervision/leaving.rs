//! When a host asks a member to leave, and when it stops asking.

use std::fs;
use std::time::Duration;

use ramvault_host::{LeaveCause, PendingLeave};

use super::fixture::create_distinct_build;
use crate::support::{ENCLAVE, Signal, TestCluster, assert_refusal, assert_success, send_signal, wait_until};

/// Longer than a request to leave is valid, and than the interval at which a host repeats it.
const LEAVE_EXPIRY: Duration = Duration::from_secs(4);

fn get_pending_leave(cluster: &TestCluster) -> Option<PendingLeave> {
    // A host that answers late reports no leave.
    let status = cluster.wait_for_status(|status| status.hosts[0].error.is_none());
    status.arrays[0].members[0].pending_leave.clone()
}

#[track_caller]
fn wait_for_refusal_reason(cluster: &TestCluster, expected: &str) {
    wait_until(expected, || {
        get_pending_leave(cluster)
            .and_then(|leave| leave.refusal_reason)
            .is_some_and(|text| text.contains(expected))
    });
}

/// Pauses array 0 slot 0, has the layout replace it with `build`, and returns its pid.
fn start_leave(cluster: &TestCluster, build: &str) -> u32 {
    let pid = cluster.get_pid(0, 0);
    send_signal(pid, Signal::STOP);
    assert_refusal(cluster.run(&["upgrade", build, "--timeout-seconds", "1"]), "array 0 slot 0");
    wait_for_refusal_reason(cluster, "does not answer");
    assert_eq!(get_pending_leave(cluster).unwrap().cause, LeaveCause::Replaced);
    pid
}

/// Resumes `paused_pid`, which gives array 0 its margin, and asserts that slot 0 still keeps `pid`.
fn assert_member_stays(cluster: &TestCluster, paused_pid: u32, pid: u32) {
    send_signal(paused_pid, Signal::CONT);
    wait_until("array 0 has all voters", || cluster.get_status().arrays[0].count_voters() == 13);
    std::thread::sleep(LEAVE_EXPIRY);
    assert_eq!(cluster.get_pid(0, 0), pid);
}

#[test]
fn a_layout_that_needs_the_member_again_ends_its_leave() {
    let cluster = TestCluster::start(1, 64);
    let pid = start_leave(&cluster, &create_distinct_build(cluster.directory(), "2"));
    let first_path = cluster.directory().join("first");
    fs::copy(ENCLAVE, &first_path).unwrap();
    assert_success(cluster.command("sign").arg(&first_path).args(["--release", "1"]).output().unwrap());
    // It reverts the layout, and then times out on the paused slot.
    cluster.command("upgrade").arg(&first_path).args(["--timeout-seconds", "1"]).output().unwrap();
    wait_until("the leave has ended", || get_pending_leave(&cluster).is_none());
    assert_member_stays(&cluster, pid, pid);
}

#[test]
fn a_member_is_not_asked_to_leave_without_the_build_of_its_successor() {
    let cluster = TestCluster::start(1, 64);
    let build = create_distinct_build(cluster.directory(), "2");
    let (other_pid, pid) = (cluster.get_pid(0, 1), start_leave(&cluster, &build));
    send_signal(other_pid, Signal::STOP);
    send_signal(pid, Signal::CONT);
    wait_for_refusal_reason(&cluster, "the array would keep 11 voters, and needs 12");

    let measurement = cluster.cluster().get_layout().arrays[0].members[0].certificate.measurement;
    let build_directory = cluster.directory().join("builds").join(measurement.to_string());
    // A running host would restore the file.
    cluster.stop_daemon(Signal::KILL);
    fs::remove_dir_all(&build_directory).unwrap();
    let _daemon = cluster.start_daemon();
    wait_for_refusal_reason(&cluster, "its successor cannot start");
    std::thread::sleep(LEAVE_EXPIRY);
    assert_member_stays(&cluster, other_pid, pid);

    // An upload of the build is all that the leave needs.
    assert_success(cluster.run(&["upgrade", &build]));
    assert!(cluster.wait_for_reports().iter_members().all(|member| member.release == 2));
}
