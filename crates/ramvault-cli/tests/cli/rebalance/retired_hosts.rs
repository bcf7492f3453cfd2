//! A host that `move` has emptied stays empty until the operator names it.

use super::{run_for_text, start_with_two_empty_hosts};
use crate::support::deployment::TestDeployment;
use crate::support::{LITERAL, TestCluster, assert_refusal, assert_success};
use crate::volumes::{SIZE, add_volume, run_addition};

/// Counts the host's members and standbys, in all volumes.
fn count_placements(cluster: &TestCluster, host_name: &str) -> usize {
    cluster.get_status();
    let layout = cluster.cluster().get_layout();
    let standbys = layout.iter_standbys().filter(|(_, standby)| standby.host == host_name);
    layout.get_host_slots(host_name).len() + standbys.count()
}

#[test]
fn no_command_refills_a_retired_host_until_it_is_readmitted() {
    let (cluster, mut hosts) = start_with_two_empty_hosts(&[]);
    assert_success(cluster.run(&["move", "--from=h0"]));
    for command in
        [&["move", "--from=h1", "--margin=2"][..], &["rebalance", "--margin=2"], &["assign-standbys"]]
    {
        assert_success(cluster.run(command));
        assert_eq!(count_placements(&cluster, "h0"), 0, "{command:?} refilled a retired host");
    }
    // Only the retired hosts have room for further enclaves.
    let output =
        run_addition(&cluster, tempfile::tempdir().unwrap().path(), &[&SIZE[..], &[LITERAL]].concat());
    assert_refusal(output, r#"the retired hosts ["h0", "h1"]"#);
    let _second = add_volume(&cluster, &SIZE);
    hosts[2].kill();
    assert_success(cluster.run(&["move", "--from=h2", "--dead"]));
    assert_eq!(["h0", "h1"].map(|name| count_placements(&cluster, name)), [0, 0]);
    assert!(run_for_text(&cluster, &["status"]).contains("retired hosts: h0, h1;"));

    assert!(run_for_text(&cluster, &["readmit-host", "H0"]).contains("is readmitted"));
    assert_success(cluster.run(&["rebalance", "--margin=2"]));
    assert!(count_placements(&cluster, "h0") > 0);
    assert_eq!(count_placements(&cluster, "h1"), 0);
}

#[test]
fn a_move_uses_a_retired_host_only_if_it_names_that_target() {
    let (cluster, _hosts) = TestDeployment::start(&["a", "b", "c", "d", "e", "f"], "")
        .create_volume(&["--arrays=1", "--sectors=64"]);
    assert_success(cluster.run(&["move", "--from=h5", "--margin=0"]));
    assert_refusal(cluster.run(&["move", "--from=h4", "--margin=0"]), r#"the retired hosts ["h5"]"#);
    assert_success(cluster.run(&["move", "--from=h4", "--to=h5", "--margin=0"]));
    assert_eq!(cluster.get_status().list_running_retired_hosts(), ["h4"]);
}

#[test]
fn a_drain_in_three_zones_moves_no_slot_to_a_retired_host() {
    let (cluster, _hosts) = TestDeployment::start(&["a", "a", "a", "a", "b", "b", "c", "c"], "")
        .create_volume(&["--arrays=1", "--sectors=64", "--members-per-enclave=8"]);
    assert_success(cluster.run(&["move", "--from=h0"]));
    assert_success(cluster.run(&["restart-host", "h1", "--drain"]));
    assert_eq!(count_placements(&cluster, "h0"), 0);
    assert_eq!(cluster.get_status().list_running_retired_hosts(), ["h0"]);
}

#[test]
fn a_host_stays_retired_for_the_next_volume() {
    let (cluster, _hosts) = TestDeployment::start(&["a", "b", "c", "d", "e", "f"], "")
        .create_volume(&["--arrays=1", "--sectors=64"]);
    assert_success(cluster.run(&["move", "--from=h5", "--margin=0"]));
    assert_success(cluster.run(&["down", "--yes"]));
    assert_success(cluster.run(&["create", "--arrays=1", "--sectors=64"]));
    assert_eq!(count_placements(&cluster.reopen(), "h5"), 0);
}

#[test]
fn down_keeps_a_retirement_that_another_directory_has_made() {
    let (first, _hosts) = TestDeployment::start(&["a", "b", "c", "d", "e", "f"], "").create_volume(&SIZE);
    let second = add_volume(&first, &SIZE);
    assert_success(second.run(&["move", "--from=h5", "--margin=0"]));
    assert_success(second.run(&["down", "--yes"]));
    assert_success(first.run(&["down", "--yes"]));
    assert_success(first.run(&["create", "--arrays=1", "--sectors=64"]));
    assert_eq!(count_placements(&first.reopen(), "h5"), 0);
}
