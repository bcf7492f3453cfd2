//! When a host asks a member to leave, and when it stops asking.

use std::fs;
use std::time::Duration;

use ramvault_host::{LeaveCause, PendingLeave};

use crate::fixture::create_distinct_build;
use crate::support::{ENCLAVE, Signal, TestCluster, assert_refusal, assert_success, send_signal, wait_until};

/// Longer than a request to leave is valid, and than the interval at which a host repeats it.
const LEAVE_EXPIRY: Duration = Duration::from_secs(4);

fn get_pending_leave(cluster: &TestCluster) -> Option<PendingLeave> {
    cluster.get_status().arrays[0].members[0].pending_leave.clone()
}

#[track_caller]
fn wait_for_obstacle(cluster: &TestCluster, expected: &str) {
    wait_until(expected, || {
        get_pending_leave(cluster)
            .and_then(|leave| leave.obstacle)
            .is_some_and(|text| text.contains(expected))
    });
}

/// Has the layout replace array 0 slot 0 with `build` while slot 1 is paused. Returns the pids of both.
fn start_refused_leave(cluster: &TestCluster, build: &str) -> [u32; 2] {
    let pids = [cluster.get_pid(0, 0), cluster.get_pid(0, 1)];
    send_signal(pids[0], Signal::STOP);
    assert_refusal(cluster.run(&["upgrade", build, "--timeout-seconds", "1"]), "array 0 slot 0");
    wait_for_obstacle(cluster, "does not answer");
    send_signal(pids[1], Signal::STOP);
    send_signal(pids[0], Signal::CONT);
    wait_for_obstacle(cluster, "the array would keep 11 voters, and needs 12");
    assert_eq!(get_pending_leave(cluster).unwrap().cause, LeaveCause::Replaced);
    pids
}

/// Resumes slot 1, which gives the array its margin, and asserts that slot 0 still does not leave.
fn assert_member_stays(cluster: &TestCluster, pids: [u32; 2]) {
    std::thread::sleep(LEAVE_EXPIRY);
    send_signal(pids[1], Signal::CONT);
    wait_until("array 0 has all voters", || cluster.get_status().arrays[0].count_voters() == 13);
    std::thread::sleep(LEAVE_EXPIRY);
    assert_eq!(cluster.get_pid(0, 0), pids[0]);
}

#[test]
fn a_layout_that_needs_the_member_again_ends_its_leave() {
    let cluster = TestCluster::start(1, 64);
    let pids = start_refused_leave(&cluster, &create_distinct_build(cluster.directory(), "2"));
    let first_path = cluster.directory().join("first");
    fs::copy(ENCLAVE, &first_path).unwrap();
    assert_success(cluster.command("sign").arg(&first_path).args(["--release", "1"]).output().unwrap());
    // It reverts the layout, and then times out on the paused slot.
    cluster.command("upgrade").arg(&first_path).args(["--timeout-seconds", "1"]).output().unwrap();
    wait_until("the leave has ended", || get_pending_leave(&cluster).is_none());
    assert_member_stays(&cluster, pids);
}

#[test]
fn a_member_is_not_asked_to_leave_without_the_build_of_its_successor() {
    let cluster = TestCluster::start(1, 64);
    let build = create_distinct_build(cluster.directory(), "2");
    let pids = start_refused_leave(&cluster, &build);
    let measurement = cluster.cluster().get_layout().arrays[0].members[0].certificate.measurement;
    let build_directory = cluster.directory().join("builds").join(measurement.to_string());
    // A running host would restore the file.
    cluster.stop_daemon(Signal::KILL);
    fs::remove_dir_all(&build_directory).unwrap();
    let _daemon = cluster.start_daemon();
    wait_for_obstacle(&cluster, "its successor cannot start");
    assert_member_stays(&cluster, pids);

    // An upload of the build is all that the leave needs.
    assert_success(cluster.run(&["upgrade", &build]));
    assert!(cluster.get_status().iter_members().all(|member| member.release == 2));
}
