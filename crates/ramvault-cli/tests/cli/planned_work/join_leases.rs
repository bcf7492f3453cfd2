//! A candidate can wait on a machine that still runs after `move --dead`, where the layout has no room for it.

use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::Path;
use std::time::{Duration, Instant};

use ramvault_host::{ClusterStatus, PortReservation};

use super::dropped_standbys::{DOMAINS, assign_standbys, start_with_refused_standby};
use super::voter_locations::start_with_spare_host;
use crate::support::deployment::TestHost;
use crate::support::{Signal, TIMEOUT, TestCluster, assert_success, send_signal, wait_until};

/// A standby that may join does so within about 2 s.
const OBSERVATION_TIME: Duration = Duration::from_secs(8);
const LEASE_DURATION: Duration = Duration::from_secs(8);

/// Returns the join segments of a healthy array.
fn wait_for_join_segments(cluster: &TestCluster) -> Vec<Option<u64>> {
    let status = cluster.wait_for_status(|status| {
        status.is_healthy() && status.iter_members().all(|member| member.has_answered())
    });
    let newest = status.iter_members().max_by_key(|member| member.report.segment).unwrap();
    newest.report.join_segments.clone()
}

fn has_new_member(status: &ClusterStatus, join_segments: &[Option<u64>]) -> bool {
    status
        .iter_members()
        .any(|member| member.report.join_segments.iter().zip(join_segments).any(|(new, old)| new > old))
}

#[track_caller]
fn assert_no_join(cluster: &TestCluster, join_segments: &[Option<u64>]) {
    let start_time = Instant::now();
    let status = cluster.wait_for_status(|status| {
        status.arrays[0].members[0].has_answered() && start_time.elapsed() >= OBSERVATION_TIME
    });
    assert!(
        !has_new_member(&status, join_segments),
        "a candidate has joined on a host that the layout omits"
    );
}

/// Replaces the addresses of `hosts` in the `hosts.toml` of `directory` with the returned closed ports.
fn disconnect_hosts(directory: &Path, hosts: &[TestHost]) -> Vec<PortReservation> {
    let path = directory.join("hosts.toml");
    let mut text = fs::read_to_string(&path).unwrap();
    let closed_ports = Vec::from_iter(hosts.iter().map(|host| {
        let address = host.address.address();
        let port = PortReservation::reserve_address(SocketAddr::new(address.ip(), 0)).unwrap();
        text = text.replace(&format!("\"{address}\""), &format!("\"{}\"", port.address()));
        port
    }));
    fs::write(path.with_extension("new"), text).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
    closed_ports
}

#[test]
fn a_candidate_on_a_host_that_was_moved_as_dead_does_not_join() {
    let (cluster, mut hosts, pid) = start_with_refused_standby(None);
    hosts[13].kill_daemon();
    send_signal(pid, Signal::CONT);
    hosts[3].start();
    let join_segments = wait_for_join_segments(&cluster);
    assert_success(cluster.run(&["move", "--from=h13", "--dead"]));
    assign_standbys(&cluster, &[]);
    hosts[3].kill();
    assert_no_join(&cluster, &join_segments);
    hosts[13].start();
    wait_until("h13 has ended its candidate", || {
        hosts[13].directory().find_enclaves("h13").unwrap().is_empty()
    });
}

#[test]
fn a_candidate_does_not_join_while_its_daemon_cannot_confirm_the_layout() {
    let (cluster, mut hosts, pid) = start_with_refused_standby(None);
    let _closed_ports = [
        disconnect_hosts(hosts[13].directory().path(), &hosts[..13]),
        disconnect_hosts(cluster.directory(), &hosts[13..]),
    ];
    // A round that has read the previous file could still cancel the candidate.
    hosts[13].kill_daemon();
    hosts[13].start();
    send_signal(pid, Signal::CONT);
    hosts[3].start();
    let join_segments = wait_for_join_segments(&cluster);
    assert_success(cluster.run(&["move", "--from=h13", "--dead"]));
    assign_standbys(&cluster, &[]);
    hosts[3].kill();
    assert_no_join(&cluster, &join_segments);
    assert_eq!(hosts[13].directory().find_enclaves("h13").unwrap().len(), 1);
}

#[test]
fn a_standby_without_a_lease_does_not_block_the_next_standby() {
    // At this rate, h13 is disconnected several seconds before it has filled.
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, NonZeroU32::new(4096));
    assign_standbys(&cluster, &["h13", "h12"]);
    hosts[3].kill();
    wait_until("h13 runs a candidate", || !hosts[13].directory().find_enclaves("h13").unwrap().is_empty());
    let _closed_ports = disconnect_hosts(hosts[13].directory().path(), &hosts[..13]);
    wait_until("the slot of h3 has healed", || cluster.get_status().is_healthy());
}

/// Returns while h3 is dead, and its slot votes on the standby of h13.
fn start_with_healed_slot() -> (TestCluster, Vec<TestHost>) {
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, None);
    assign_standbys(&cluster, &["h13"]);
    hosts[3].kill();
    wait_for_join_segments(&cluster);
    (cluster, hosts)
}

fn retire_host(cluster: &TestCluster) -> Vec<Option<u64>> {
    let join_segments = wait_for_join_segments(cluster);
    assert_success(cluster.run(&["move", "--from=h3", "--dead"]));
    assign_standbys(cluster, &[]);
    join_segments
}

#[test]
fn a_successor_on_a_host_that_was_moved_as_dead_does_not_join() {
    let (cluster, mut hosts) = start_with_healed_slot();
    // h13 does not see the successor, so its member does not hand over.
    let _closed_ports = disconnect_hosts(hosts[13].directory().path(), &hosts[3..4]);
    hosts[3].start();
    cluster.wait_for_status(|status| {
        status.iter_members().any(|member| member.report.counters.contains_key("copied_ranges"))
    });
    hosts[3].kill_daemon();
    let join_segments = retire_host(&cluster);
    std::thread::sleep(LEASE_DURATION);
    hosts[13].kill();
    assert_no_join(&cluster, &join_segments);
    assert_eq!(hosts[3].directory().find_enclaves("h3").unwrap().len(), 1);
}

/// See journal/bugs/waiting-candidate-joined-on-a-retired-host.md.
#[test]
#[should_panic(expected = "h3 has refilled its former slot")]
fn a_retired_host_that_reaches_no_daemon_does_not_refill_its_former_slot() {
    let (cluster, mut hosts) = start_with_healed_slot();
    retire_host(&cluster);
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    hosts[13].kill();
    let log_path = hosts[3].directory().get_log_path("h3");
    fs::remove_file(&log_path).unwrap();
    hosts[3].start();
    let start_time = Instant::now();
    while start_time.elapsed() < TIMEOUT {
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        assert!(!log.contains("role=Voter"), "h3 has refilled its former slot");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// See journal/bugs/retired-host-renewed-its-own-lease.md.
#[test]
#[should_panic(expected = "the successor on h3 has joined")]
fn a_retired_host_that_reaches_no_daemon_renews_no_lease() {
    let (cluster, mut hosts) = start_with_healed_slot();
    retire_host(&cluster);
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    let log_path = hosts[3].directory().get_log_path("h3");
    fs::remove_file(&log_path).unwrap();
    let has_voter = || fs::read_to_string(&log_path).unwrap_or_default().contains("role=Voter");
    hosts[3].start();
    wait_until("h3 runs a candidate", || !hosts[3].directory().find_enclaves("h3").unwrap().is_empty());
    std::thread::sleep(2 * LEASE_DURATION);
    assert!(!has_voter(), "h3 has replaced a live member");
    hosts[13].kill();
    let start_time = Instant::now();
    while start_time.elapsed() < TIMEOUT {
        assert!(!has_voter(), "the successor on h3 has joined");
        std::thread::sleep(Duration::from_millis(100));
    }
}
