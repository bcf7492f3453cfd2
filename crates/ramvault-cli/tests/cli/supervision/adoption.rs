//! Enclaves outlive their host, and the next one adopts them.

use std::fs;
use std::os::unix::process::CommandExt;

use ramvault_host::{ClusterDirectory, LOCAL_HOST_NAME};
use rustix::process::{Pid, kill_process_group};

use super::fixture::Daemon;
use crate::support::deployment::TestDeployment;
use crate::support::{
    Signal, TestCluster, assert_refusal, assert_success, is_running, send_signal, wait_until,
};

#[test]
fn a_host_adopts_its_enclaves_however_it_ended() {
    let cluster = TestCluster::start_with_marker();
    let (pids, mut daemons) = (cluster.list_member_pids(), Vec::new());
    for signal in [Signal::KILL, Signal::TERM, Signal::ABORT] {
        cluster.stop_daemon(signal);
        cluster.assert_marker();
        daemons.push(cluster.start_daemon());
        assert_eq!(cluster.list_member_pids(), pids);
    }
    cluster.assert_restarts();
}

#[test]
fn a_signal_to_the_process_group_of_a_host_spares_its_enclaves() {
    let cluster = TestCluster::start_with_marker();
    cluster.stop_daemon(Signal::KILL);
    let mut daemon = Daemon(cluster.create_host_command().process_group(0).spawn().unwrap());
    cluster.assert_restarts();
    let pids = cluster.list_member_pids();
    kill_process_group(Pid::from_child(&daemon.0), Signal::KILL).unwrap();
    daemon.0.wait().unwrap();
    let _daemon = cluster.start_daemon();
    assert_eq!(cluster.list_member_pids(), pids);
}

#[test]
fn sighup_ends_neither_a_host_nor_an_enclave() {
    let cluster = TestCluster::start_with_marker();
    let (host_pid, pids) = (cluster.get_host_pid(), cluster.list_member_pids());
    pids.iter().chain([&host_pid]).for_each(|&pid| send_signal(pid, Signal::HUP));
    cluster.assert_marker();
    assert_eq!((cluster.get_host_pid(), cluster.list_member_pids()), (host_pid, pids));
}

#[test]
fn a_paused_enclave_is_adopted_and_not_duplicated() {
    let cluster = TestCluster::start_with_marker();
    let pids = cluster.list_member_pids();
    cluster.stop_daemon(Signal::KILL);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    // More hosts than an enclave has connections.
    for _ in 0..10 {
        let _daemon = cluster.start_daemon();
        wait_until("the host reports the paused enclaves", || {
            cluster.get_status().iter_members().map(|member| member.pid).eq(pids.iter().copied().map(Some))
        });
    }
    let _daemon = cluster.start_daemon();
    cluster.get_host_pid();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_eq!(cluster.list_member_pids(), pids);
    assert!(cluster.wait_for_reports().iter_members().all(|member| member.restart_count == 0));
}

#[test]
fn a_host_adopts_its_enclaves_without_its_files() {
    let (cluster, mut hosts) = TestDeployment::start(&["a", "b", "c", "d", "e"], "").create_volume(&[
        "--arrays",
        "1",
        "--sectors",
        "64",
    ]);
    cluster.write_marker();
    let pids = cluster.list_member_pids();
    for host in &mut hosts[..4] {
        host.kill_daemon();
        host.remove_state();
    }
    hosts[..4].iter_mut().for_each(|host| host.start());
    assert_eq!(cluster.list_member_pids(), pids);
    cluster.assert_restarts();
}

#[test]
fn an_adopted_enclave_logs_through_its_new_host() {
    let cluster = TestCluster::start_with_marker();
    cluster.stop_daemon(Signal::KILL);
    fs::remove_file(cluster.get_host_path().join("host.log")).unwrap();
    let _daemon = cluster.start_daemon();
    let pid = *cluster.list_member_pids().last().unwrap();
    // An attach starts a segment in the cache array, which each of its members logs.
    cluster.write_marker();
    wait_until("the log has the enclave's output", || {
        let log = fs::read_to_string(cluster.get_host_path().join("host.log")).unwrap();
        log.lines().any(|line| line.contains(&format!("\"pid\":{pid},")) && line.contains("segment changed"))
    });
}

#[test]
fn a_second_host_is_refused_even_without_the_lock_file_and_at_another_address() {
    let cluster = TestCluster::start(1, 64);
    fs::remove_dir_all(cluster.get_host_path()).unwrap();
    let path = cluster.directory().join("hosts.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("127.0.0.1", "127.0.0.2")).unwrap();
    let output = cluster.create_host_command().output().unwrap();
    fs::write(&path, text).unwrap();
    assert_refusal(output, "host local is already running");
}

#[test]
fn down_erases_the_enclaves_of_a_killed_host_even_if_they_are_paused() {
    let cluster = TestCluster::start(1, 64);
    let mut pids = cluster.list_member_pids();
    cluster.stop_daemon(Signal::KILL);
    send_signal(pids[0], Signal::STOP);
    let mut found_pids = ClusterDirectory::new(cluster.directory()).find_enclaves(LOCAL_HOST_NAME).unwrap();
    [&mut pids, &mut found_pids].into_iter().for_each(|pids| pids.sort_unstable());
    assert_eq!(found_pids, pids);
    assert_success(cluster.run(&["down", "--yes"]));
    assert!(!pids.into_iter().any(is_running));
}

#[test]
fn the_oom_killer_prefers_an_enclave_to_its_host() {
    let output = std::process::Command::new("choom").args(["-n", "-999", "true"]).output().unwrap();
    let read_score = |pid| -> i32 {
        fs::read_to_string(format!("/proc/{pid}/oom_score_adj")).unwrap().trim().parse().unwrap()
    };
    let cluster = TestCluster::start(1, 64);
    let host_score = read_score(cluster.get_host_pid());
    // Lowering it needs `CAP_SYS_RESOURCE`.
    assert_eq!(host_score, if output.status.success() { -999 } else { read_score(std::process::id()) });
    let expected = (host_score + 1).clamp(0, 1000);
    assert!(cluster.list_member_pids().into_iter().all(|pid| read_score(pid) == expected));
}
