//! A `hosts.toml` that lacks a host, renames one or merges failure domains must not hide a member.

use std::fs;
use std::path::Path;

use ramvault_host::{Cluster, PortReservation};

use super::voter_locations::{RACKS, SLOW_REFILL_RATE, begin_move, start_with_spare_host};
use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{TestCluster, assert_refusal, assert_success, wait_until};

fn edit_deployment(directory: &Path, edit: impl Fn(&str) -> String) {
    let path = directory.join("hosts.toml");
    fs::write(&path, edit(&fs::read_to_string(&path).unwrap())).unwrap();
}

fn unlist_host(cluster: &TestCluster, name: &str) {
    edit_deployment(cluster.directory(), |text| {
        let tables = text.split("[[host]]").filter(|table| !table.contains(&format!("name = {name:?}")));
        Vec::from_iter(tables).join("[[host]]")
    });
}

#[test]
fn a_domain_with_an_unlisted_host_gets_neither_a_fourth_slot_nor_a_standby() {
    // h0 has the 3 members of domain a, and h5 none.
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "a"], None);
    let generation = cluster.cluster().get_layout().generation;
    unlist_host(&cluster, "h0");
    let cause = "host h0, which hosts.toml does not list";
    assert_refusal(cluster.run(&["assign-standbys", "--standbys", "6"]), cause);
    hosts[4].kill();
    assert_refusal(cluster.run(&["move", "--from", "h4", "--to", "h5", "--dead"]), cause);
    assert_eq!(cluster.get_status().hosts[1].layout_generation, Some(generation));
}

#[test]
fn a_domain_gets_no_fourth_slot_beside_a_moved_voter_on_an_unlisted_host() {
    let (cluster, mut hosts) = start_with_spare_host(&RACKS, SLOW_REFILL_RATE);
    begin_move(&cluster, "h13");
    unlist_host(&cluster, "h0");
    hosts[3].kill();
    // h0, h1 and h2 have the 3 voters of domain a.
    let arguments = ["move", "--from", "h3", "--to", "h1,h2", "--dead", "--timeout-seconds", "1"];
    assert_refusal(cluster.run(&arguments), "still votes on the host that it was moved from");
}

#[test]
fn an_unlisted_dead_host_can_be_given_up() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "a"], None);
    hosts[0].kill();
    unlist_host(&cluster, "h0");
    assert_success(cluster.run(&["move", "--from", "h0", "--dead"]));
    wait_until("status succeeds", || cluster.run(&["status"]).status.success());
}

/// Returns with the members of h0 running beside a daemon that is named `renamed`, and does not find them.
fn rename_first_host(cluster: &TestCluster, host: &mut TestHost) {
    host.kill_daemon();
    for directory in [cluster.directory(), host.directory().path()] {
        edit_deployment(directory, |text| text.replace("\"h0\"", "\"renamed\""));
    }
    host.name = "renamed".into();
    host.start();
    // Dropping the host then ends those members.
    host.name = "h0".into();
}

#[test]
fn a_renamed_host_is_neither_drained_nor_empty() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f"], SLOW_REFILL_RATE);
    // The hosts share an IP address, and the renamed daemon no longer keeps this port from h5.
    let spare_address = Cluster::open(cluster.directory()).unwrap().get_layout().spare_addresses["h0"];
    let _spare_port = PortReservation::reserve_address(spare_address).unwrap();
    rename_first_host(&cluster, &mut hosts[0]);
    let assert_refusals = |cause| {
        assert_refusal(cluster.run(&["restart-host", "renamed", "--drain", "--margin", "0"]), cause);
        assert_refusal(cluster.run(&["check-restart", "renamed"]), cause);
        assert_refusal(cluster.run(&["move", "--from", "renamed", "--timeout-seconds", "1"]), cause);
    };
    assert_refusals("host h0, which hosts.toml does not list");
    // The layout then no longer names h0.
    let output = cluster.run(&["move", "--from", "h0", "--to", "h5", "--dead", "--timeout-seconds", "1"]);
    assert_refusal(output, "members are voters after 1s");
    assert_refusals("still votes on the host that it was moved from");
}

#[test]
fn a_moved_voter_on_a_listed_host_prevents_no_check() {
    let (cluster, _hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f", "g"], SLOW_REFILL_RATE);
    begin_move(&cluster, "h6");
    wait_until("h2 may restart", || cluster.run(&["check-restart", "h2", "--margin=1"]).status.success());
}

#[test]
fn status_fails_while_standbys_overfill_a_domain_or_have_an_unlisted_host() {
    // h0 has the 3 members of domain a, and h5 gets 3 standbys.
    let (cluster, _hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f"], None);
    let wait_for_failure = |cause: &str| {
        wait_until(cause, || {
            let output = cluster.run(&["status"]);
            assert!(!output.status.success(), "status has succeeded");
            String::from_utf8_lossy(&output.stderr).contains(cause)
        });
    };
    let assign_standbys = || {
        assert_success(cluster.run(&["assign-standbys", "--standbys", "6"]));
        wait_until("status succeeds", || cluster.run(&["status"]).status.success());
    };
    assign_standbys();
    edit_deployment(cluster.directory(), |text| text.replace("domain = \"f\"", "domain = \"a\""));
    wait_for_failure("failure domain a has 6 members and standbys of array 0");
    assign_standbys();

    edit_deployment(cluster.directory(), |text| text.replacen("domain = \"a\"", "domain = \"f\"", 1));
    assign_standbys();
    unlist_host(&cluster, "h5");
    wait_for_failure("host h5 has standbys, but hosts.toml does not list it");
    assign_standbys();
}

#[test]
fn each_of_two_dead_hosts_is_moved_and_removed_in_turn() {
    let domains = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"];
    let (cluster, mut hosts) = TestDeployment::start(&domains, "").create_volume(&[
        "--arrays=1",
        "--sectors=100",
        "--grace-seconds=3600",
    ]);
    let layout = cluster.cluster().get_layout();
    let first_name = &layout.arrays[0].standbys[0].host;
    let second_slot = layout.arrays[0].members.iter().position(|member| member.host != *first_name).unwrap();
    let names = [first_name, &layout.arrays[0].members[second_slot].host];
    names.iter().for_each(|name| hosts[name[1..].parse::<usize>().unwrap()].kill());
    let path = cluster.directory().join("hosts.toml");
    for name in names {
        assert_success(cluster.run(&["move", "--from", name, "--dead"]));
        let text = std::fs::read_to_string(&path).unwrap();
        let tables = text.split("[[host]]").filter(|table| !table.contains(&format!("name = \"{name}\"")));
        std::fs::write(&path, Vec::from_iter(tables).join("[[host]]")).unwrap();
    }
    wait_until("`status` passes", || cluster.run(&["status"]).status.success());
}
