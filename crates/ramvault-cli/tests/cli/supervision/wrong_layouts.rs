//! A layout that does not name a voter never makes it give up its shards.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use super::fixture::create_distinct_build;
use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{
    LITERAL, Signal, TestCluster, assert_success, create_command, is_running, send_signal, wait_until,
};

const DOMAINS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const VOLUME: [&str; 4] = ["--arrays", "1", "--sectors", "1000"];
/// A shared enclave outlives a member that leaves, so its process id would not show that.
const DEDICATED_VOLUME: [&str; 3] = ["--arrays=1", "--sectors=1000", LITERAL];
/// A host repeats a request to leave every second.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);

fn get_state_path(host: &TestHost) -> PathBuf {
    host.directory().get_host_path(&host.name).join("state.json")
}

#[track_caller]
fn assert_no_exit(pids: &[u32]) {
    std::thread::sleep(OBSERVATION_TIME);
    assert!(pids.iter().all(|&pid| is_running(pid)), "a voter has exited");
}

/// Starts only the last host, so that no peer corrects its `state`.
fn restart_with_state(hosts: &mut [TestHost], state: &[u8]) {
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    let host = hosts.last_mut().unwrap();
    fs::write(get_state_path(host), state).unwrap();
    host.start();
}

#[test]
fn a_state_file_from_before_a_move_ends_no_voter() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&DEDICATED_VOLUME);
    let state = fs::read(get_state_path(&hosts[6])).unwrap();
    assert_success(cluster.run(&["move", "--from", "h0", "--to", "h5,h6", "--margin", "2"]));
    let pids = cluster.list_member_pids();
    restart_with_state(&mut hosts, &state);
    assert_no_exit(&pids);
}

#[test]
fn a_state_file_from_before_an_upgrade_ends_no_voter() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&DEDICATED_VOLUME);
    let state = fs::read(get_state_path(&hosts[6])).unwrap();
    assert_success(cluster.run(&["upgrade", &create_distinct_build(cluster.directory(), "2")]));
    let pids = cluster.list_member_pids();
    restart_with_state(&mut hosts, &state);
    assert_no_exit(&pids);
}

#[test]
fn a_state_file_of_an_erased_volume_ends_no_voter() {
    let deployment = TestDeployment::start(&DOMAINS, "");
    assert_success(deployment.run_create(&DEDICATED_VOLUME));
    let state = fs::read(get_state_path(&deployment.hosts[6])).unwrap();
    assert_success(create_command("down", deployment.directory.path()).arg("--yes").output().unwrap());
    let (cluster, mut hosts) = deployment.create_volume(&DEDICATED_VOLUME);
    let pids = cluster.list_member_pids();
    restart_with_state(&mut hosts, &state);
    assert_no_exit(&pids);
}

#[test]
fn a_state_file_of_a_reverted_move_ends_no_voter() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&DEDICATED_VOLUME);
    let mut state: serde_json::Value =
        serde_json::from_slice(&fs::read(get_state_path(&hosts[6])).unwrap()).unwrap();
    state.as_object_mut().unwrap().retain(|name, _| name != "checksum" && name != "signature");
    // A move without a successor names the occupancy that may leave.
    let id = cluster.cluster().get_layout().get_host_slots("h6")[0];
    let member = &mut state["arrays"][id.array]["members"][usize::from(id.slot)];
    member["host"] = "h0".into();
    member["abandoned_join_segment"] = 0.into();
    member["leave_margin"] = 0.into();
    let pids = cluster.list_member_pids();
    restart_with_state(&mut hosts, state.to_string().as_bytes());
    assert_no_exit(&pids);
}

fn count_records(cluster: &TestCluster) -> u64 {
    cluster.wait_until_healthy().arrays[0].members.iter().map(|member| member.report.segment).max().unwrap()
}

#[test]
fn a_voter_that_is_adopted_on_a_standby_while_paused_ends_only_by_a_swap() {
    let arguments = [&VOLUME[..3], &["96000", "--grace-seconds", "1", "--refill-seconds", "6"]].concat();
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&arguments);
    let slot = usize::from(cluster.cluster().get_layout().get_host_slots("h6")[0].slot);
    let get_member = || cluster.get_status().arrays[0].members[slot].clone();
    hosts[6].kill();
    let status =
        cluster.wait_for_status(|status| status.is_healthy() && status.arrays[0].members[slot].host != "h6");
    let (member, record_count) = (&status.arrays[0].members[slot], count_records(&cluster));

    send_signal(member.pid.unwrap(), Signal::STOP);
    let host = hosts.iter_mut().find(|host| host.name == member.host).unwrap();
    host.kill_daemon();
    host.start();
    hosts[6].start();
    std::thread::sleep(OBSERVATION_TIME);
    send_signal(member.pid.unwrap(), Signal::CONT);
    wait_until(
        "the slot returns",
        || matches!(get_member(), member if member.is_voter() && member.host == "h6"),
    );
    assert_eq!(count_records(&cluster), record_count + 1, "a record besides the swap vacated the slot");
}
