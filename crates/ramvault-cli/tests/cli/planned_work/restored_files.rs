//! No file from a backup ends a voter.

use std::process::Command;

use super::{list_pids, start_deployment};
use crate::support::assert_success;

#[test]
fn a_directory_that_was_backed_up_during_a_drain_ends_no_voter() {
    let (cluster, mut hosts) = start_deployment(5);
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    let (host_path, backup_path) =
        (hosts[0].directory().get_host_path("h0"), cluster.directory().join("backup"));
    assert_success(Command::new("cp").arg("-a").args([&host_path, &backup_path]).output().unwrap());
    assert_success(cluster.run(&["restart-host", "h0", "--undrain"]));
    let expected_pids = list_pids(&cluster.wait_until_healthy());

    hosts[0].kill_daemon();
    std::fs::remove_dir_all(&host_path).unwrap();
    std::fs::rename(backup_path, host_path).unwrap();
    hosts[0].start();
    let status = cluster.wait_for_status(|status| status.hosts[0].layout_generation.is_some());
    assert!(!status.hosts[0].is_drained, "the restored directory has drained a serving host");
    assert_eq!(list_pids(&cluster.wait_until_healthy()), expected_pids);
}

#[test]
fn status_names_a_drained_host() {
    let (cluster, _hosts) = start_deployment(5);
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    let text = String::from_utf8(cluster.run(&["status"]).stdout).unwrap();
    assert!(text.contains("host h0 is drained") && !text.contains("host h1 is drained"), "{text}");
}
