//! A slot can vote on a standby that the layout has dropped, so its room is free only once a status shows that.

use std::cell::Cell;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::process::Command;
use std::thread;
use std::time::Duration;

use ramvault_harness::fleet::run_program;
use ramvault_host::{Cluster, ClusterStatus, MoveOptions, PortReservation};
use ramvault_protocol::MemoryPlan;

use super::voter_locations::{SLOW_REFILL_RATE, start_with_spare_host};
use crate::support::deployment::TestHost;
use crate::support::{
    Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, send_signal, wait_until, wait_with_timeout,
};

/// Only domain e has room for standbys. h12 has one member, and h13 none.
pub const DOMAINS: [&str; 14] = ["a", "a", "a", "b", "b", "b", "c", "c", "c", "d", "d", "d", "e", "e"];

pub fn assign_standbys(cluster: &TestCluster, expected_hosts: &[&str]) {
    let count = expected_hosts.len().to_string();
    assert_success(cluster.run(&["assign-standbys", "--standbys", &count, "--grace-seconds=1"]));
    assert_eq!(list_standby_hosts(cluster), expected_hosts);
}

/// Returns those of the cache array, whose standbys are placed first.
fn list_standby_hosts(cluster: &TestCluster) -> Vec<String> {
    cluster.get_status().arrays[1].standbys.iter().map(|standby| standby.host.clone()).collect()
}

fn kill_host_and_wait_for_healing(cluster: &TestCluster, host: &mut TestHost) {
    host.kill();
    cluster.wait_for_status(|status| status.is_healthy());
}

fn create_move_options(source: &str, target: &str) -> MoveOptions {
    let (source, targets) = (source.to_owned(), vec![target.to_owned()]);
    MoveOptions {
        source,
        targets,
        is_dead: false,
        allows_concentration: false,
        margin: Some(0),
        timeout: TIMEOUT,
    }
}

#[track_caller]
fn assert_domain_limit(cluster: &TestCluster) {
    assert_eq!(cluster.wait_for_status(|status| status.is_healthy()).find_deployment_fault(), None);
}

/// Returns with two members on h12, the only standby on h13, and no member on h0.
fn start_with_full_domain() -> (TestCluster, Vec<TestHost>) {
    let (cluster, hosts) = start_with_spare_host(&DOMAINS, None);
    assign_standbys(&cluster, &["h13"]);
    assert_success(cluster.run(&["move", "--from=h0", "--to=h12", "--margin=0"]));
    assert_eq!(list_standby_hosts(&cluster), ["h13"]);
    (cluster, hosts)
}

#[test]
fn slots_that_heal_while_a_standby_changes_its_host_overfill_no_domain() {
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, None);
    hosts[13].kill();
    assign_standbys(&cluster, &["h12", "h12"]);
    hosts[13].start();
    // The command opens the build for h13 after its status, and blocks there until the FIFO is closed.
    let measurement = cluster.cluster().get_layout().arrays[0].members[0].certificate.measurement;
    let path = cluster.directory().join(format!("builds/{measurement}/ramvault-enclave"));
    fs::remove_file(&path).unwrap();
    run_program(Command::new("mkfifo").arg("--mode=700").arg(&path)).unwrap();
    let mut command = cluster.command("assign-standbys").spawn().unwrap();
    let opener = thread::spawn(move || {
        let file = File::options().write(true).open(&path).unwrap();
        fs::remove_file(path).unwrap();
        file
    });
    wait_until("the command reads the build", || opener.is_finished());
    for index in [0, 3] {
        kill_host_and_wait_for_healing(&cluster, &mut hosts[index]);
    }
    drop(opener.join().unwrap());
    // It fails at its end, because the dead hosts confirm no build.
    command.wait().unwrap();
    assert_domain_limit(&cluster);
    assert_eq!(list_standby_hosts(&cluster), ["h12"]);
}

#[test]
fn a_slot_that_moves_within_its_domain_gives_up_its_own_standby() {
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, None);
    assign_standbys(&cluster, &["h13", "h12"]);
    for index in [0, 3] {
        kill_host_and_wait_for_healing(&cluster, &mut hosts[index]);
    }
    assert_success(cluster.run(&["move", "--from=h13", "--to=h12", "--margin=0"]));
    let standby_hosts = list_standby_hosts(&cluster);
    assert!(standby_hosts.contains(&"h12".to_owned()), "the move has dropped another slot's standby");
    assert_domain_limit(&cluster);
}

/// Moves the slot of h6 to `target` while that of `failing_host` heals, and returns the command's error.
fn race_move_with_healing(cluster: &TestCluster, failing_host: &mut TestHost, target: &str) -> String {
    let failing_host = Cell::new(Some(failing_host));
    // The first report of progress follows the status on which the first step rests.
    let fail_host = |_: &str, _, _| {
        failing_host.take().into_iter().for_each(|host| kill_host_and_wait_for_healing(cluster, host));
    };
    let options = create_move_options("h6", target);
    let result = Cluster::open(cluster.directory()).unwrap().move_slots(&options, &fail_host);
    format!("{:#}", result.expect_err("the move has taken the room of the healed slot"))
}

/// Returns while the slot of the dead h3 votes on the standby of h13, which a `move` has dropped.
fn start_with_voter_on_dropped_standby() -> (TestCluster, Vec<TestHost>) {
    let (cluster, mut hosts) = start_with_full_domain();
    race_move_with_healing(&cluster, &mut hosts[3], "h12");
    assert!(list_standby_hosts(&cluster).is_empty());
    (cluster, hosts)
}

/// Like `start_with_voter_on_dropped_standby`, but h13 has no memory for a second member.
fn start_with_voter_on_full_host() -> (TestCluster, Vec<TestHost>) {
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, None);
    // The last entry is that of h13. It gets the memory for one member.
    let array = &cluster.cluster().get_layout().arrays[0];
    let plan = MemoryPlan::new(array.genesis.geometry, array.genesis.sector_count, &array.member_config);
    let (path, memory_mib) = (cluster.directory().join("hosts.toml"), 2 * (plan.get_total_bytes() >> 20));
    fs::write(&path, format!("{}memory_mib = {memory_mib}\n", fs::read_to_string(&path).unwrap())).unwrap();
    assign_standbys(&cluster, &["h13"]);
    let error = race_move_with_healing(&cluster, &mut hosts[3], "h13");
    assert!(error.contains("host h13 has no memory"), "{error}");
    (cluster, hosts)
}

#[test]
fn a_move_keeps_a_voter_on_its_dropped_standby() {
    let (cluster, _hosts) = start_with_voter_on_full_host();
    let find_pid = |status: &ClusterStatus| status.iter_members().find(|member| member.host == "h13")?.pid;
    let pid = find_pid(&cluster.wait_until_healthy());
    assert_success(cluster.run(&["move", "--from=h3", "--dead", "--to=h13"]));
    assert_eq!(find_pid(&cluster.wait_until_healthy()), pid);
    let layout = cluster.cluster().get_layout();
    let member = layout.arrays[0].members.iter().find(|member| member.host == "h13").unwrap();
    assert_eq!(member.abandoned_join_segment, None);
    send_signal(pid.unwrap(), Signal::KILL);
    cluster.wait_for_status(|status| status.is_healthy() && ![None, pid].contains(&find_pid(status)));
}

/// See journal/bugs/voter-on-a-dropped-standby-is-not-restarted.md.
#[test]
#[should_panic(expected = "timed out waiting until h13 has restarted the enclave")]
fn a_voter_that_crashes_on_a_dropped_standby_is_restarted() {
    let (cluster, hosts) = start_with_voter_on_dropped_standby();
    assert_restart_after_crash(&cluster, &hosts[13]);
}

#[test]
fn a_voter_that_crashes_on_a_listed_standby_is_restarted() {
    let (cluster, mut hosts) = start_with_full_domain();
    kill_host_and_wait_for_healing(&cluster, &mut hosts[3]);
    assert_restart_after_crash(&cluster, &hosts[13]);
}

/// Kills the voter of `host` once that host has the current layout.
fn assert_restart_after_crash(cluster: &TestCluster, host: &TestHost) {
    let generation = Some(cluster.cluster().get_layout().generation);
    let status = cluster.wait_for_status(|status| {
        status.is_healthy()
            && status
                .hosts
                .iter()
                .any(|other| other.name == host.name && other.layout_generation == generation)
    });
    let pid = status.iter_members().find(|member| member.host == host.name).unwrap().pid.unwrap();
    let log_path = host.directory().get_log_path(&host.name);
    let count_starts = || fs::read_to_string(&log_path).unwrap().matches("enclave started").count();
    let start_count = count_starts();
    send_signal(pid, Signal::KILL);
    let description = format!("{} has restarted the enclave", host.name);
    wait_with_timeout(&description, Duration::from_secs(20), || count_starts() > start_count);
}

#[test]
fn a_voter_on_a_dropped_standby_keeps_its_memory() {
    let (cluster, _hosts) = start_with_voter_on_full_host();
    assert_refusal(cluster.run(&["move", "--from=h6", "--to=h13", "--margin=0"]), "does not fit in memory");
}

#[test]
fn a_voter_on_a_dropped_standby_counts_while_its_daemon_is_stopped() {
    let (cluster, mut hosts) = start_with_voter_on_dropped_standby();
    hosts[13].kill_daemon();
    assert_success(cluster.run(&["assign-standbys", "--standbys=6"]));
    let output = cluster.run(&["move", "--from=h13"]);
    hosts[13].start();
    assert_domain_limit(&cluster);
    assert_refusal(output, "host h13 is unreachable");
}

#[test]
fn a_move_keeps_no_voter_on_a_dropped_standby_in_a_full_domain() {
    let (cluster, _hosts) = start_with_voter_on_dropped_standby();
    assert_move_out_of_full_domain(&cluster);
}

#[test]
fn a_move_keeps_no_voter_on_a_listed_standby_in_a_full_domain() {
    let (cluster, mut hosts) = start_with_full_domain();
    kill_host_and_wait_for_healing(&cluster, &mut hosts[3]);
    assert_move_out_of_full_domain(&cluster);
}

#[test]
fn a_slot_that_stays_on_its_standby_needs_no_free_port() {
    let (cluster, mut hosts) = start_with_full_domain();
    kill_host_and_wait_for_healing(&cluster, &mut hosts[3]);
    let address = cluster.cluster().get_layout().arrays[0].standbys[0].address;
    // The last entry is that of h13.
    let (path, port) = (hosts[13].directory().get_deployment_path(), address.port());
    hosts[13].kill_daemon();
    fs::write(&path, format!("{}ports = [{port}, {port}]\n", fs::read_to_string(&path).unwrap())).unwrap();
    hosts[13].start();
    cluster.wait_for_status(|status| {
        status.is_healthy() && status.iter_members().all(|member| member.has_answered())
    });
    assert_success(cluster.run(&["move", "--from=h3", "--dead"]));
    cluster.wait_until_healthy();
    assert!(cluster.cluster().get_layout().iter_members().any(|(_, member)| member.address == address));
}

fn assert_move_out_of_full_domain(cluster: &TestCluster) {
    // The last entry is that of h13, and domain c has 3 members.
    let path = cluster.directory().join("hosts.toml");
    let text = fs::read_to_string(&path).unwrap();
    let (prefix, suffix) = text.rsplit_once("\"e\"").unwrap();
    fs::write(&path, format!("{prefix}\"c\"{suffix}")).unwrap();
    assert_success(cluster.run(&["move", "--from=h3", "--dead", "--margin=0"]));
    let status = cluster.wait_for_status(|status| status.is_healthy());
    assert!(status.iter_members().all(|member| member.host != "h13"), "domain c has a fourth member");
}

#[test]
fn a_move_includes_a_voter_on_a_dropped_standby_whose_own_host_is_dead() {
    let (cluster, _hosts) = start_with_voter_on_dropped_standby();
    assert_success(cluster.run(&["move", "--from=h13", "--margin=0", "--timeout-seconds=60"]));
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.host != "h13"));
}

#[test]
fn a_host_that_has_missed_a_layout_starts_no_enclave_on_its_dropped_standby() {
    let (cluster, mut hosts) = start_with_full_domain();
    let address = hosts[13].address.address();
    let reserve_port = |_| PortReservation::reserve_address(SocketAddr::new(address.ip(), 0)).unwrap();
    let closed_ports = Vec::from_iter((0..120).map(reserve_port));
    // A host asks 3 of its peers for the layout every 5 s, in the file's order, so these entries delay h13.
    let entries = String::from_iter(closed_ports.iter().enumerate().map(|(index, port)| {
        format!("[[host]]\nname = \"x{index}\"\ndomain = \"x\"\naddress = \"{}\"\n", port.address())
    }));
    let (host_path, operator_path) =
        (hosts[13].directory().path().join("hosts.toml"), cluster.directory().join("hosts.toml"));
    let text = fs::read_to_string(&operator_path).unwrap();
    fs::write(host_path, text.replacen("[[host]]", &format!("{entries}[[host]]"), 1)).unwrap();
    // Only the command is cut off from h13.
    let closed_address = format!("\"{}\"", closed_ports[0].address());
    fs::write(&operator_path, text.replace(&format!("\"{address}\""), &closed_address)).unwrap();
    assert_success(cluster.run(&["move", "--from=h13", "--dead"]));
    assert_success(cluster.run(&["move", "--from=h6", "--to=h12", "--margin=0"]));
    assign_standbys(&cluster, &[]);
    fs::write(&operator_path, text).unwrap();

    hosts[3].kill();
    let has_enclave = || !hosts[13].directory().find_enclaves("h13").unwrap().is_empty();
    let generation = Some(cluster.cluster().get_layout().generation);
    cluster.wait_for_status(|status| has_enclave() || status.hosts[13].layout_generation == generation);
    assert!(!has_enclave(), "h13 runs an enclave beside the 3 members of h12");
}

/// Returns while the member of h3 votes without its daemon, and h13 has a candidate for its slot. The pid is that of
/// the paused member of slot 0.
pub fn start_with_refused_standby(max_refill_rate: Option<NonZeroU32>) -> (TestCluster, Vec<TestHost>, u32) {
    let (cluster, mut hosts) = start_with_spare_host(&DOMAINS, max_refill_rate);
    assign_standbys(&cluster, &["h13"]);
    // h13 surveys through the member of slot 0, so it cannot tell that the member of h3 is alive.
    let pid = cluster.get_pid(0, 0);
    send_signal(pid, Signal::STOP);
    hosts[3].kill_daemon();
    cluster.wait_for_status(|status| {
        status.arrays[0].members.iter().any(|member| member.host == "h13" && member.has_answered())
    });
    (cluster, hosts, pid)
}

/// Returns while the member of h3 votes without its daemon, and the layout gives its slot to a blank enclave on h13.
fn begin_move_onto_refused_standby(max_refill_rate: Option<NonZeroU32>) -> (TestCluster, Vec<TestHost>) {
    let (cluster, hosts, pid) = start_with_refused_standby(max_refill_rate);
    cluster.run(&["move", "--from=h3", "--dead", "--to=h13", "--timeout-seconds=1"]);
    send_signal(pid, Signal::CONT);
    (cluster, hosts)
}

#[test]
fn the_source_of_a_move_onto_a_refused_standby_is_not_empty() {
    let (cluster, mut hosts) = begin_move_onto_refused_standby(SLOW_REFILL_RATE);
    hosts[13].kill_daemon();
    let output = cluster.run(&["move", "--from=h3", "--dead", "--timeout-seconds=1"]);
    assert_refusal(output, "may still vote on host h3");
}

#[test]
fn a_move_onto_a_standby_that_the_voters_refuse_finishes() {
    let (cluster, mut hosts) = begin_move_onto_refused_standby(None);
    hosts[3].start();
    cluster.wait_for_reports();
    assert_success(cluster.run(&["move", "--from=h3", "--margin=0", "--timeout-seconds=60"]));
}
