//! Enclaves that only release 0.3.0 can upgrade.

use super::silent_members::start_deployment_without;
use crate::support::{LITERAL, assert_refusal, create_command, is_running};

#[test]
fn enclaves_below_protocol_version_5_are_refused_and_keep_serving() {
    // Only this flag in their status tells them apart.
    let (cluster, mut hosts) = start_deployment_without(b"has_tag_check", 5, &["--sectors=1000", LITERAL]);
    cluster.write_marker();
    let pids = cluster.list_member_pids();
    for arguments in [
        &["move", "--from=h0"][..],
        &["restart-host", "h0", "--drain", "--margin=0"],
        &["check-restart", "h0"],
        &["recover", "--all"],
        &["down", "--yes"],
    ] {
        assert_refusal(cluster.run(arguments), "with release 0.3.0, run `ramvault upgrade`");
    }
    hosts[0].kill_daemon();
    let output = create_command("host", hosts[0].directory().path()).arg("--name=h0").output().unwrap();
    assert_refusal(output, "older than protocol version 5");
    assert!(pids.into_iter().all(is_running));
    cluster.assert_marker();
}
