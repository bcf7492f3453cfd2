//! A host comes back after standbys have taken its slots.

use std::time::Duration;

use ramvault_harness::fleet::{Fleet, run_program};
use ramvault_host::{Cluster, ClusterStatus};

use crate::fixture::create_distinct_build;
use crate::silent_members::start_deployment;
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{Signal, send_signal, wait_until};

fn create_volume() -> (Fleet, Cluster) {
    let fleet = create_fleet(&["a", "b", "c", "d", "e", "f", "g"]);
    fleet.start_daemons().unwrap();
    // Only slot 0 has a range to scrub, so the member of h6 sends nothing by itself.
    let arguments = ["--arrays=1", "--no-cache", "--sectors=64", "--grace-seconds=1"];
    run_program(fleet.create_command("create").args(arguments)).unwrap();
    let cluster = Cluster::open(&fleet.operator_directory).unwrap();
    (fleet, cluster)
}

fn has_returned(status: &ClusterStatus) -> bool {
    status.iter_members().any(|member| member.host == "h6")
}

#[track_caller]
fn wait_for_healthy_array(cluster: &Cluster, is_returned: bool) {
    wait_until(if is_returned { "the slot has returned" } else { "a standby has the slot" }, || {
        let status = cluster.get_status();
        status.is_healthy() && has_returned(&status) == is_returned
    });
}

/// Closes the sessions of h6 first, so that no message waits in a socket until the partition ends.
fn replace_member_behind_partition(fleet: &Fleet, cluster: &Cluster) {
    fleet.machines[6].add_input_rule("meta l4proto tcp reject with tcp reset").unwrap();
    wait_for_healthy_array(cluster, false);
}

fn run_upgrade(fleet: &Fleet, options: &[&str]) {
    let build = create_distinct_build(&fleet.operator_directory, "2");
    run_program(fleet.create_command("upgrade").args([&build, "--margin=2"]).args(options)).unwrap();
}

#[test]
fn a_replaced_member_exits_in_an_idle_array() {
    run_in_namespaces(|| {
        let (fleet, cluster) = create_volume();
        replace_member_behind_partition(&fleet, &cluster);
        fleet.machines[6].remove_input_rules().unwrap();
        wait_for_healthy_array(&cluster, true);
    });
}

#[test]
fn a_replaced_member_of_a_retired_release_is_killed() {
    run_in_namespaces(|| {
        let (fleet, cluster) = create_volume();
        replace_member_behind_partition(&fleet, &cluster);
        run_upgrade(&fleet, &[]);
        fleet.machines[6].remove_input_rules().unwrap();
        wait_for_healthy_array(&cluster, true);
    });
}

#[test]
fn the_successor_of_a_replaced_member_copies_from_the_standby() {
    run_in_namespaces(|| {
        let (fleet, cluster) = create_volume();
        let pid =
            cluster.get_status().iter_members().find(|member| member.host == "h6").unwrap().pid.unwrap();
        replace_member_behind_partition(&fleet, &cluster);
        run_upgrade(&fleet, &["--keep-min-release"]);
        send_signal(pid, Signal::STOP);
        fleet.machines[6].remove_input_rules().unwrap();
        wait_until("its successor starts", || fleet.machines[6].count_enclaves().unwrap() == 2);
        send_signal(pid, Signal::CONT);
        wait_for_healthy_array(&cluster, true);
    });
}

#[test]
fn a_slot_does_not_return_to_a_host_whose_enclave_ports_are_closed() {
    run_in_namespaces(|| {
        let (fleet, cluster) = create_volume();
        let machine = &fleet.machines[6];
        machine.power_off().unwrap();
        wait_for_healthy_array(&cluster, false);
        machine.add_input_rule("tcp dport 27401-27500 tcp flags & (syn | ack) == syn reject").unwrap();
        machine.start_daemon().unwrap();
        // Three times the delay of a return.
        std::thread::sleep(Duration::from_secs(6));
        wait_for_healthy_array(&cluster, false);
        machine.remove_input_rules().unwrap();
        wait_for_healthy_array(&cluster, true);
    });
}

#[test]
fn a_reinstalled_host_counts_voters_on_standbys_toward_the_majority() {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=1"]);
    for index in [0, 1] {
        hosts[index].kill();
        wait_until("standbys have its slots", || cluster.get_status().is_healthy());
    }
    // The layout gives h2, h3 and h4 only 6 slots. The enclaves of h5 and h6 keep voting.
    hosts[5..].iter_mut().for_each(|host| host.kill_daemon());
    hosts[0].remove_state();
    hosts[0].start();
    wait_until("h0 has a layout", || hosts[0].directory().get_host_path("h0").join("state.json").exists());
    hosts[5..].iter_mut().for_each(|host| host.start());
    wait_until("its slots have returned", || {
        let status = cluster.get_status();
        status.is_healthy() && status.iter_members().any(|member| member.host == "h0")
    });
    cluster.assert_marker();
}
