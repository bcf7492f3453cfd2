//! Commands and drains beside an output, a directory or a disk that takes no writes.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use super::{assert_drained, start_deployment};
use crate::support::deployment::TestHost;
use crate::support::{TestCluster, assert_refusal, assert_success, run_with_input, wait_until};

#[test]
fn a_full_standard_output_fails_only_a_command_whose_result_is_its_output() {
    let (cluster, _hosts) = start_deployment(5);
    let run_command = |subcommand, arguments: &[&str]| {
        let full_device = File::options().write(true).open("/dev/full").unwrap();
        cluster.command(subcommand).args(arguments).stdout(full_device).output().unwrap()
    };
    assert_refusal(run_command("status", &[]), "cannot write standard output");
    assert_refusal(run_command("bench", &["--seconds", "0", "--json"]), "cannot write standard output");
    // After a failure, the operator would expect the members to rejoin.
    assert_success(run_command("restart-host", &["h0", "--drain", "--margin", "0"]));
    assert_drained(&cluster);
}

#[test]
fn status_needs_no_writable_directory_to_take_the_layout_from_the_hosts() {
    let (cluster, _hosts) = start_deployment(5);
    let directory = cluster.cluster().directory();
    fs::remove_file(directory.get_layout_path()).unwrap();
    // A directory in place of the file fails each write, also for root.
    fs::remove_file(directory.get_addresses_path()).unwrap();
    fs::create_dir(directory.get_addresses_path()).unwrap();
    wait_until("status succeeds", || {
        let output = cluster.run(&["status"]);
        assert!(!String::from_utf8_lossy(&output.stderr).contains("cannot write"), "{output:?}");
        output.status.success()
    });
    assert!(!directory.get_layout_path().exists());
}

#[test]
fn assign_standbys_restores_lost_and_damaged_builds() {
    let (cluster, hosts) = start_deployment(5);
    let measurement = cluster.cluster().get_layout().arrays[0].members[0].certificate.measurement;
    let relative_path = format!("builds/{measurement}/ramvault-enclave");
    let get_host_path = |index: usize| hosts[index].directory().path().join(&relative_path);
    let operator_path = cluster.directory().join(&relative_path);
    let expected = fs::read(&operator_path).unwrap();
    fs::remove_file(&operator_path).unwrap();
    fs::write(&operator_path, "damaged").unwrap();
    (0..4).for_each(|index| fs::remove_file(get_host_path(index)).unwrap());
    assert_success(cluster.run(&["assign-standbys"]));
    assert!((0..5).all(|index| fs::read(get_host_path(index)).is_ok_and(|content| content == expected)));
}

#[test]
fn upgrade_replaces_a_damaged_copy_of_the_running_build_and_does_not_execute_it() {
    let (cluster, _hosts) = start_deployment(5);
    let measurement = cluster.cluster().get_layout().arrays[0].members[0].certificate.measurement;
    let operator_path = cluster.directory().join(format!("builds/{measurement}/ramvault-enclave"));
    let expected = fs::read(&operator_path).unwrap();
    fs::set_permissions(&operator_path, Permissions::from_mode(0o700)).unwrap();
    fs::write(&operator_path, "#!/bin/sh\n: >\"$0.executed\"\nexit 1\n").unwrap();
    let build_path = cluster.directory().join("release-2");
    fs::write(&build_path, [&expected[..], b"2"].concat()).unwrap();
    let build_path = build_path.to_str().unwrap();
    assert_success(cluster.run(&["sign", build_path, "--release=2"]));

    let output = cluster.run(&["upgrade", build_path, "--margin=2"]);
    assert!(!operator_path.with_extension("executed").exists(), "upgrade executed the damaged build");
    assert_success(output);
    assert!(fs::read(&operator_path).unwrap() == expected);
}

/// A library for `LD_PRELOAD`. Its `fsync` blocks or fails while the file `FAULT_PATH` says so.
const FAULTY_FSYNC_SOURCE: &str = r#"
#[no_mangle]
pub extern "C" fn fsync(_descriptor: i32) -> i32 {
    loop {
        match std::fs::read_to_string(env!("FAULT_PATH")).as_deref() {
            Ok("block") => std::thread::sleep(std::time::Duration::from_millis(20)),
            Ok("fail") => return -1,
            _ => return 0,
        }
    }
}
"#;

/// Also returns the path of the file that selects the fault of h0's disk.
fn start_with_faulty_disk() -> (TestCluster, Vec<TestHost>, PathBuf) {
    let (cluster, mut hosts) = start_deployment(5);
    let [fault_path, library_path] = ["fault", "fsync.so"].map(|name| cluster.directory().join(name));
    let mut command = Command::new("rustc");
    command.args(["-", "--crate-type=cdylib", "-o"]).arg(&library_path).env("FAULT_PATH", &fault_path);
    assert_success(run_with_input(&mut command, FAULTY_FSYNC_SOURCE.as_bytes()));
    hosts[0].kill_daemon();
    hosts[0].start_with_environment(&[("LD_PRELOAD", &library_path)]);
    cluster.wait_for_reports();
    (cluster, hosts, fault_path)
}

#[test]
fn the_other_hosts_records_of_a_failed_drain_do_not_drain_the_next_daemon() {
    let (cluster, mut hosts, fault_path) = start_with_faulty_disk();
    fs::write(&fault_path, "fail").unwrap();
    assert_refusal(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]), "drain.json");
    // With no enclave left, only the files tell that the drain has failed.
    hosts[0].kill();
    hosts[0].start();
    let status = cluster.wait_for_status(|status| status.hosts[0].error.is_none());
    assert!(!status.hosts[0].is_drained, "the failed drain has become permanent");
    cluster.wait_until_healthy();
}

#[test]
fn a_drain_that_the_other_hosts_cannot_save_ends_with_their_errors() {
    let (cluster, hosts) = start_deployment(5);
    for host in &hosts[1..4] {
        fs::create_dir(super::get_drained_peers_path(host)).unwrap();
    }
    let output = cluster.run(&["restart-host", "h0", "--drain", "--margin", "0", "--timeout-seconds", "100"]);
    assert_refusal(output, "drained_peers.json");
    cluster.wait_until_healthy();
}

#[test]
fn a_drain_that_a_blocked_disk_cannot_save_ends() {
    let (cluster, _hosts, fault_path) = start_with_faulty_disk();
    fs::write(&fault_path, "block").unwrap();
    let output = cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]);
    let status = cluster.wait_for_status(|status| status.is_healthy() && !status.hosts[0].is_drained);
    assert_refusal(output, "check the disk");
    // `execve` would wait for the blocked thread, with no daemon left.
    assert_refusal(cluster.run(&["restart-host", "h0"]), "check the disk");

    // The late write of the drain's file must not drain the next daemon.
    fs::remove_file(&fault_path).unwrap();
    wait_until("the daemon restarts", || cluster.run(&["restart-host", "h0"]).status.success());
    let new_status = cluster.wait_for_reports();
    assert!(!new_status.hosts[0].is_drained);
    assert_eq!(super::list_pids(&new_status), super::list_pids(&status));
}
