//! A host comes back after standbys have taken its slots.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use ramvault::{Options, Volume, block_on};
use ramvault_harness::fleet::{Fleet, Machine, OPERATOR_ADDRESS, run_ip, run_program};
use ramvault_host::{Cluster, ClusterStatus, SlotStatus};
use ramvault_transport::MAX_SESSION_SILENCE;

use super::fixture::create_distinct_build;
use super::silent_members::start_deployment;
use crate::support::privileges::{create_fleet, run_expected_failure_in_namespaces, run_in_namespaces};
use crate::support::{Signal, TIMEOUT, is_running, send_signal, wait_until, wait_with_timeout};

fn create_volume() -> (Fleet, Cluster) {
    let fleet = create_fleet(&["a", "b", "c", "d", "e", "f", "g"]);
    fleet.start_daemons().unwrap();
    // Only slot 0 has a range to scrub, so the member of h6 sends nothing by itself.
    let arguments = ["--arrays=1", "--sectors=64", "--grace-seconds=1"];
    run_program(fleet.create_command("create").args(arguments)).unwrap();
    let cluster = Cluster::open(&fleet.operator_directory).unwrap();
    (fleet, cluster)
}

fn has_returned(status: &ClusterStatus) -> bool {
    status.iter_members().any(|member| member.host == "h6")
}

#[track_caller]
fn wait_for_healthy_array(cluster: &Cluster, is_returned: bool) -> ClusterStatus {
    let mut result = None;
    wait_until(if is_returned { "the slot has returned" } else { "a standby has the slot" }, || {
        let status = result.insert(cluster.get_status());
        status.is_healthy() && has_returned(status) == is_returned
    });
    result.unwrap()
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
fn a_replaced_member_that_resumes_with_its_sessions_does_not_get_the_hung_voter_killed() {
    run_in_namespaces(|| {
        let (fleet, cluster) = create_volume();
        let status = wait_for_healthy_array(&cluster, true);
        let slot = status.iter_members().position(|member| member.host == "h6").unwrap();
        // The daemon pauses too, so it sees no pause of its member. That one sees no end of its sessions.
        let pids = run_ip("netns pids h6").unwrap();
        let signal_host = |signal| pids.lines().for_each(|pid| send_signal(pid.parse().unwrap(), signal));
        signal_host(Signal::STOP);
        for field in ["sport", "dport"] {
            fleet.machines[6].add_input_rule(&format!("tcp {field} 27401-27500 drop")).unwrap();
        }
        let status = wait_for_healthy_array(&cluster, false);
        let voter = &status.arrays[0].members[slot];
        // Without three further members, no candidate can replace the voter.
        let others = status.iter_members().filter(|member| member.host != voter.host).take(3);
        let paused_pids = Vec::from_iter(others.chain([voter]).map(|member| member.pid.unwrap()));
        paused_pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
        let machine = fleet.machines.iter().find(|machine| machine.name == voter.host).unwrap();
        machine.kill_daemon().unwrap();
        machine.start_daemon().unwrap();
        // Longer than an enclave takes to count as hung, and than an idle session lasts.
        thread::sleep(MAX_SESSION_SILENCE);
        signal_host(Signal::CONT);
        thread::sleep(OBSERVATION_TIME);
        assert!(is_running(voter.pid.unwrap()), "the host has killed the slot's current voter");
        paused_pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
        wait_for_healthy_array(&cluster, false);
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
        let status = wait_for_healthy_array(&cluster, true);
        let members = Vec::from_iter(status.iter_members().filter(|member| member.host == "h6"));
        assert!(members.iter().all(|member| member.pid == members[0].pid));
        let signal_members =
            |signal| members.iter().for_each(|member| send_signal(member.pid.unwrap(), signal));
        replace_member_behind_partition(&fleet, &cluster);
        run_upgrade(&fleet, &["--keep-min-release"]);
        // The host gets the layout before the member learns the record. A member that stayed paused would be killed.
        signal_members(Signal::STOP);
        fleet.machines[6].remove_input_rules().unwrap();
        for field in ["sport", "dport"] {
            let rule = format!("tcp {field} 27401-27500 reject with tcp reset");
            fleet.machines[6].add_input_rule(&rule).unwrap();
        }
        signal_members(Signal::CONT);
        wait_until("their successors start", || fleet.machines[6].count_enclaves().unwrap() == 2);
        fleet.machines[6].remove_input_rules().unwrap();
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
        wait_until("the slot stays away from the closed ports", || {
            let status = cluster.get_status();
            status.is_healthy() && !has_returned(&status)
        });
        machine.remove_input_rules().unwrap();
        wait_for_healthy_array(&cluster, true);
    });
}

/// Three times the delay of a return, and longer than a dial test takes to fail.
const OBSERVATION_TIME: Duration = Duration::from_secs(6);
const FIREWALLED_HOSTS: [&str; 2] = ["h1", "h2"];

fn attach_signer(cluster: &Cluster) -> Volume {
    let options = Options { attach_timeout: TIMEOUT, operation_timeout: TIMEOUT, ..Options::default() };
    let (credential, addresses) = (cluster.load_credential().unwrap(), cluster.get_addresses());
    block_on(Volume::attach_with_options(&credential, &addresses, options)).unwrap()
}

fn wait_for_standbys(cluster: &Cluster, count: usize) {
    wait_until("that many slots are on standbys, and the signer reaches those", || {
        let status = cluster.get_status();
        let mut members = status.iter_members().filter(|member| !FIREWALLED_HOSTS.contains(&&*member.host));
        status.is_healthy()
            && status.arrays[0].count_occupied_standbys() == count
            && members.all(|member| member.report.is_signer_connected)
    });
}

fn block_signer(machine: &Machine) {
    machine.add_input_rule(&format!("ip saddr {OPERATOR_ADDRESS} tcp dport 27401-27500 drop")).unwrap();
}

/// Returns the members that wait for the signer's dial test. Fails if a slot votes on a firewalled host.
fn list_waiting_members(cluster: &Cluster) -> Vec<SlotStatus> {
    let mut members = cluster.get_status().arrays[0].members.clone();
    let has_returned = |member: &SlotStatus| member.is_voter() && FIREWALLED_HOSTS.contains(&&*member.host);
    assert!(!members.iter().any(has_returned), "a slot has returned beyond the signer's reach");
    members.retain(|member| {
        let refusal_reason = member.pending_leave.as_ref().and_then(|leave| leave.refusal_reason.as_ref());
        refusal_reason.is_some_and(|refusal_reason| refusal_reason.contains("signer cannot reach"))
    });
    members
}

/// Reboots two hosts behind a firewall that drops the returned signer, so that four slots wait on standbys.
fn return_hosts_behind_firewall() -> (Fleet, Cluster, Volume) {
    let (fleet, cluster) = create_volume();
    let volume = attach_signer(&cluster);
    for (machine, count) in fleet.machines[1..].iter().zip([2, 4]) {
        machine.power_off().unwrap();
        wait_for_standbys(&cluster, count);
    }
    for machine in &fleet.machines[1..3] {
        block_signer(machine);
        machine.start_daemon().unwrap();
    }
    wait_until("the four members name the cause", || list_waiting_members(&cluster).len() == 4);
    thread::sleep(OBSERVATION_TIME);
    list_waiting_members(&cluster);
    (fleet, cluster, volume)
}

#[test]
fn no_slot_returns_to_a_host_that_the_signer_cannot_reach() {
    run_in_namespaces(|| {
        let (fleet, cluster, volume) = return_hosts_behind_firewall();
        volume.write(1, b"value").wait().unwrap();
        fleet.machines[1..3].iter().for_each(|machine| machine.remove_input_rules().unwrap());
        wait_for_standbys(&cluster, 0);
    });
}

#[test]
fn no_slot_returns_to_a_firewalled_host_while_the_signer_restarts() {
    run_in_namespaces(|| {
        let (fleet, cluster, volume) = return_hosts_behind_firewall();
        // The tests fail 5 s after they began, if each enclave gets to run.
        thread::sleep(OBSERVATION_TIME);
        drop(volume);
        thread::sleep(OBSERVATION_TIME);
        list_waiting_members(&cluster);
        let volume = attach_signer(&cluster);
        volume.write(1, b"value").wait().unwrap();
        fleet.machines[1..3].iter().for_each(|machine| machine.remove_input_rules().unwrap());
        wait_for_standbys(&cluster, 0);
    });
}

/// See journal/bugs/slots-returned-beyond-the-signers-reach.md.
#[test]
#[should_panic(expected = "a slot has returned beyond the signer's reach")]
fn no_slot_returns_to_a_firewalled_host_while_its_member_is_paused() {
    run_expected_failure_in_namespaces("a slot has returned beyond the signer's reach", || {
        let (_fleet, cluster, _volume) = return_hosts_behind_firewall();
        let members = list_waiting_members(&cluster);
        members.iter().flat_map(|member| member.pid).take(1).for_each(|pid| send_signal(pid, Signal::STOP));
        let start_time = Instant::now();
        while start_time.elapsed() < 5 * OBSERVATION_TIME {
            list_waiting_members(&cluster);
        }
    });
}

#[test]
fn status_names_the_hosts_that_the_connected_signer_does_not_reach() {
    run_in_namespaces(|| {
        let (fleet, cluster) = create_volume();
        block_signer(&fleet.machines[1]);
        let _volume = attach_signer(&cluster);
        wait_until("status names only h1", || {
            let output = fleet.create_command("status").output().unwrap();
            String::from_utf8_lossy(&output.stdout).contains("the signer has no session with 4 voters on h1;")
        });
    });
}

#[test]
fn a_member_behind_a_firewall_does_not_block_erasure_although_its_host_answers() {
    run_in_namespaces(|| {
        let (fleet, cluster) = create_volume();
        let volume = attach_signer(&cluster);
        // After the first rule it can still dial its peers.
        for rule in ["tcp dport 27401-27500 drop", "tcp sport 27401-27500 drop"] {
            fleet.machines[6].add_input_rule(rule).unwrap();
            volume.write(1, b"value").wait().unwrap();
            volume.wait_erased(1, volume.discard(1).wait().unwrap()).wait().unwrap();
        }
        wait_for_healthy_array(&cluster, false);
        fleet.machines[6].remove_input_rules().unwrap();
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

/// Returns an address that forwards to `target`, and holds each connection for 1.5 s first.
fn start_slow_link(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind((crate::support::deployment::allocate_loopback_ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    let forward_connection = move |mut client: TcpStream| {
        thread::sleep(Duration::from_millis(1500));
        let mut server = TcpStream::connect(target)?;
        let (mut client_copy, mut server_copy) = (client.try_clone()?, server.try_clone()?);
        thread::spawn(move || io::copy(&mut client_copy, &mut server_copy));
        io::copy(&mut server, &mut client)
    };
    thread::spawn(move || {
        listener
            .incoming()
            .flatten()
            .for_each(|client| drop(thread::spawn(move || forward_connection(client))))
    });
    address
}

#[test]
fn a_reinstalled_host_downloads_the_layout_over_a_slow_link() {
    let (cluster, mut hosts) = start_deployment(5, &["--standbys=0"]);
    hosts[0].kill();
    hosts[0].remove_state();
    let path = hosts[0].directory().get_deployment_path();
    let mut text = fs::read_to_string(&path).unwrap();
    for address in hosts[1..].iter().map(|host| host.address.address()) {
        text = text.replace(&format!("\"{address}\""), &format!("\"{}\"", start_slow_link(address)));
    }
    fs::write(&path, text).unwrap();
    hosts[0].start();
    wait_until("the host has the layout", || {
        hosts[0].directory().get_host_path("h0").join("state.json").exists()
    });
    cluster.wait_until_healthy();
}

#[test]
fn a_dead_host_heals_although_each_connection_takes_over_a_second() {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=1"]);
    let links = Vec::from_iter(
        hosts.iter().map(|host| (host.address.address(), start_slow_link(host.address.address()))),
    );
    for host in &mut hosts[..6] {
        let path = host.directory().get_deployment_path();
        let mut text = fs::read_to_string(&path).unwrap();
        for (address, link) in links.iter().filter(|(address, _)| *address != host.address.address()) {
            text = text.replace(&format!("\"{address}\""), &format!("\"{link}\""));
        }
        fs::write(path.with_extension("new"), text).unwrap();
        fs::rename(path.with_extension("new"), path).unwrap();
        // Its sessions would otherwise keep their direct links.
        host.kill_daemon();
        host.start();
    }
    hosts[6].kill();
    wait_with_timeout("a standby has the slot", Duration::from_secs(20), || {
        let status = cluster.get_status();
        status.is_healthy() && !has_returned(&status)
    });
}
