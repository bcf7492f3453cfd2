//! Commands count a slot wherever it votes or may vote, which the layout alone does not tell.

use std::cell::Cell;
use std::fs;
use std::net::TcpListener;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::time::Duration;

use ramvault_harness::fleet::run_ip;
use ramvault_host::{Build, Cluster, ClusterDirectory, MoveOptions, StandbyPolicy, VolumeOptions};
use ramvault_protocol::MemberConfig;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{
    ENCLAVE, Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, send_signal, wait_until,
};

/// In sectors per second. No enclave finishes its copy during a test.
pub const SLOW_REFILL_RATE: Option<NonZeroU32> = NonZeroU32::new(64);
/// Only domain a has 3 members. h3 has one, and h13 none.
pub const RACKS: [&str; 14] = ["a", "a", "a", "b", "b", "c", "c", "d", "d", "e", "e", "f", "f", "g"];

/// Creates one home and a cache array with no standby, and with no slot on the last host.
pub fn start_with_spare_host(
    domains: &[&str],
    max_refill_rate: Option<NonZeroU32>,
) -> (TestCluster, Vec<TestHost>) {
    let deployment = TestDeployment::start(domains, "");
    create_volume_with_spare_host(deployment.directory.path(), max_refill_rate, None);
    (TestCluster::adopt(deployment.directory), deployment.hosts)
}

pub fn create_volume_with_spare_host(
    directory: &Path,
    max_refill_rate: Option<NonZeroU32>,
    members_per_enclave: Option<NonZeroUsize>,
) {
    let path = directory.join("hosts.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.rsplit_once("[[host]]").unwrap().0).unwrap();
    let options = VolumeOptions {
        array_count: 1,
        members_per_enclave,
        member_config: MemberConfig { max_refill_rate, ..MemberConfig::default() },
        standby_policy: StandbyPolicy { count: 0, grace_seconds: 3600 },
        ..VolumeOptions::default()
    };
    let directory = ClusterDirectory::new(directory);
    let build = Build::sign(ENCLAVE.as_ref(), 1, &directory.load_release_key().unwrap()).unwrap();
    Cluster::create(&directory, &options, &build, &|_, _, _| ()).unwrap();
    fs::write(&path, text).unwrap();
}

/// Returns while slot 0 votes on h0, and the layout gives it to `target`.
pub fn begin_move(cluster: &TestCluster, target: &str) {
    let arguments = ["move", "--from", "h0", "--to", target, "--margin", "2", "--timeout-seconds", "1"];
    wait_until("the handover has begun", || {
        cluster.run(&arguments);
        cluster.get_status().arrays[0].members[0].get_successor().is_some()
    });
}

#[test]
fn a_domain_with_a_moved_voter_gets_neither_a_fourth_slot_nor_a_standby() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f", "g"], SLOW_REFILL_RATE);
    begin_move(&cluster, "h6");
    assert_success(cluster.run(&["assign-standbys", "--standbys", "6"]));
    assert!(cluster.get_status().arrays[0].standbys.iter().all(|standby| standby.host != "h0"));

    hosts[4].kill();
    let arguments = ["move", "--from", "h4", "--to", "h0,h1", "--dead", "--timeout-seconds", "1"];
    assert_refusal(cluster.run(&arguments), "already holds 3 members");
}

#[test]
fn a_drain_counts_a_moved_voter_in_its_old_domain() {
    let (cluster, _hosts) = start_with_spare_host(&RACKS, SLOW_REFILL_RATE);
    begin_move(&cluster, "h13");
    assert_refusal(cluster.run(&["restart-host", "h3", "--drain"]), "the 3 in failure domain a");
}

#[test]
fn a_drain_counts_a_healed_slot_in_the_domain_to_which_it_returns() {
    let (cluster, mut hosts) = start_with_spare_host(&RACKS, None);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "1", "--grace-seconds", "1"]));
    hosts[0].kill();
    wait_until("the slot has healed", || {
        let status = cluster.get_status();
        status.is_healthy() && status.arrays[0].members[0].host == "h13"
    });
    assert_refusal(cluster.run(&["restart-host", "h3", "--drain"]), "the 3 in failure domain a");
}

#[test]
fn a_silent_host_whose_moved_members_vote_is_not_empty() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f"], SLOW_REFILL_RATE);
    hosts[0].kill_daemon();
    let arguments = ["move", "--from", "h0", "--to", "h5", "--dead", "--timeout-seconds", "1"];
    assert_refusal(cluster.run(&arguments), "are voters after");
    assert_refusal(cluster.run(&["check-restart", "h0"]), "unsafe");
    assert_refusal(cluster.run(&arguments), "may still vote on host h0");
}

#[test]
fn members_that_were_given_up_stay_listed_until_their_successors_have_filled() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f"], SLOW_REFILL_RATE);
    let status = cluster.get_status();
    hosts[0].kill_daemon();
    for member in status.iter_members().filter(|member| member.host == "h0") {
        send_signal(member.pid.unwrap(), Signal::STOP);
    }
    cluster.run(&["move", "--from", "h0", "--to", "h5", "--dead", "--timeout-seconds", "1"]);
    let mut successor = None;
    wait_until("a successor fills", || {
        successor.insert(cluster.get_status().arrays[0].members[0].report.clone()).refill_progress > 0.0
    });
    assert_eq!(successor.unwrap().join_segments, [Some(0); 13]);
}

#[test]
fn status_fails_while_a_domain_has_more_members_than_an_array_can_lose() {
    let (cluster, _hosts) = super::start_deployment(5);
    let path = cluster.directory().join("hosts.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("domain = \"b\"", "domain = \"a\"")).unwrap();
    let output = cluster.run(&["status"]);
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stdout).contains("failure domain a has 6 members of array 0"));
}

#[test]
fn a_move_stops_when_healed_slots_have_filled_its_target() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f", "g"], None);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "2", "--grace-seconds", "1"]));
    // The first report of progress follows the plan, and precedes the first generation.
    let failing_host = Cell::new(Some(&mut hosts[4]));
    let kill_host = |_: &str, _, _| {
        let Some(host) = failing_host.take() else { return };
        host.kill();
        wait_until("its slots have healed", || cluster.get_status().is_healthy());
    };
    let (source, targets) = ("h0".to_owned(), vec!["h6".to_owned()]);
    let options = MoveOptions {
        source,
        targets,
        is_dead: false,
        allows_concentration: false,
        margin: Some(2),
        timeout: TIMEOUT,
    };
    let error = cluster.cluster().move_slots(&options, &kill_host).unwrap_err();
    assert!(error.to_string().contains("failure domain g has no room"), "{error:#}");
    assert_eq!(cluster.get_status().arrays[0].count_occupied_standbys(), 2);
}

/// Returns once h4 is dead, and its 2 slots of each array vote on standbys of h6, which has no slot of its own.
pub fn start_with_healed_host() -> (TestCluster, Vec<TestHost>) {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f", "g"], None);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "2", "--grace-seconds", "1"]));
    hosts[4].kill();
    wait_until("the slots of h4 vote on h6", || {
        let status = cluster.get_status();
        status.is_healthy() && status.iter_members().filter(|member| member.host == "h6").count() == 4
    });
    (cluster, hosts)
}

#[test]
fn a_silent_host_with_voters_on_its_standbys_is_not_empty() {
    let (cluster, mut hosts) = start_with_healed_host();
    hosts[6].kill_daemon();
    assert_refusal(cluster.run(&["move", "--from", "h6"]), "host h6 is unreachable");
    let arguments = ["move", "--from", "h6", "--dead", "--timeout-seconds", "1"];
    assert_refusal(cluster.run(&arguments), "may still vote on host h6");
}

#[test]
fn a_silent_host_is_not_empty_although_the_old_addresses_of_its_voters_accept_connections() {
    let (cluster, mut hosts) = start_with_healed_host();
    let _listeners = bind_slot_ports(&cluster, "h4");
    hosts[6].kill_daemon();
    wait_until("only peers report the healed voters", || cluster.get_status().arrays[0].count_voters() == 13);
    let arguments = ["move", "--from", "h6", "--dead", "--timeout-seconds", "1"];
    assert_refusal(cluster.run(&arguments), "may still vote on host h6");
}

#[test]
fn a_silent_standby_host_is_not_given_up_while_its_array_is_unavailable() {
    let (cluster, mut hosts) = start_with_healed_host();
    let status = cluster.wait_until_healthy();
    for index in [2, 6] {
        hosts[index].kill_daemon();
        let members = status.iter_members().filter(|member| member.host == hosts[index].name);
        members.for_each(|member| send_signal(member.pid.unwrap(), Signal::STOP));
    }
    let arguments = ["move", "--from", "h6", "--dead", "--timeout-seconds", "30"];
    assert_refusal(cluster.run(&arguments), "too few to refill from");
}

#[test]
fn a_cut_off_host_with_voters_on_its_standbys_is_not_empty() {
    let (cluster, mut hosts) = start_with_healed_host();
    let status = cluster.wait_until_healthy();
    hosts[6].kill_daemon();
    let occupants = Vec::from_iter(status.iter_members().filter(|member| member.host == "h6"));
    occupants.iter().for_each(|member| send_signal(member.pid.unwrap(), Signal::STOP));
    wait_until("their sessions have ended", || {
        let status = cluster.get_status();
        occupants.iter().all(|member| {
            let mut peers = status.arrays[member.array].members.iter();
            peers.all(|peer| !peer.report.connected_members.contains(&member.slot))
        })
    });
    let move_host = |name| cluster.run(&["move", "--from", name, "--dead"]);
    assert_refusal(move_host("h6"), "move --from h4 --dead");
    assert_success(move_host("h4"));
    assert_success(move_host("h6"));
}

#[test]
fn a_voter_on_a_standby_counts_while_its_daemon_is_stopped() {
    let (cluster, mut hosts) = start_with_healed_host();
    hosts[6].kill_daemon();
    wait_until("the healed voters count", || cluster.get_status().arrays[0].loss_tolerance == 3);
    assert!(cluster.get_status().arrays[0].get_tolerance_without(|host| host == "h6") <= 1);
    hosts[6].kill();
    assert!(cluster.get_status().arrays[0].loss_tolerance <= 1);
}

#[test]
fn a_move_does_not_take_the_room_of_a_silent_hosts_standby() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f", "g", "g"], None);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "6"]));
    let has_standby = || cluster.get_status().arrays[0].standbys.iter().any(|standby| standby.host == "h7");
    assert!(has_standby());
    hosts[7].kill_daemon();
    hosts[4].kill();
    // h6 has 1 member, and gets 2. A slot of h4 may already vote on h7, in the same domain.
    let output = cluster.run(&["move", "--from", "h4", "--dead", "--to", "h6", "--timeout-seconds", "1"]);
    assert!(has_standby(), "the move dropped a standby that may be occupied");
    assert_refusal(output, "already holds 3 members");
}

#[test]
fn a_move_keeps_its_margin_if_a_later_slot_fails_first() {
    let (cluster, mut hosts) = super::start_deployment(7);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "0"]));
    let status = cluster.wait_until_healthy();
    // One target gets a third member, which the default margin permits only as the array's last step.
    let members = Vec::from_iter(status.arrays[0].members.iter().filter(|member| member.host == "h2"));
    let [_, second] = members[..] else { panic!("h2 has {} members of array 0", members.len()) };
    // Array 0 takes no step while this member is paused.
    let blocker_pid = status.arrays[0].members[0].pid.unwrap();
    send_signal(blocker_pid, Signal::STOP);
    let (source_host, listener) = (Cell::new(Some(&mut hosts[2])), Cell::new(None));
    let block_second_slot = |_: &str, _, _| {
        let Some(host) = source_host.take() else { return };
        host.kill_daemon();
        send_signal(second.pid.unwrap(), Signal::KILL);
        wait_until("the port is free", || {
            TcpListener::bind(second.address).map(|bound| listener.set(Some(bound))).is_ok()
        });
        host.start();
        wait_until("the second slot crash-loops", || {
            cluster.get_status().arrays[0].members[usize::from(second.slot)].crash_loop_cause.is_some()
        });
        send_signal(blocker_pid, Signal::CONT);
    };
    let (source, targets) = ("h2".to_owned(), Vec::new());
    let options = MoveOptions {
        source,
        targets,
        is_dead: false,
        allows_concentration: false,
        margin: None,
        timeout: TIMEOUT,
    };
    cluster.cluster().move_slots(&options, &block_second_slot).unwrap();
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.host != "h2"));
}

fn bind_slot_ports(cluster: &TestCluster, host_name: &str) -> Vec<TcpListener> {
    let layout = cluster.cluster().get_layout();
    let members = layout.iter_members().filter(|(_, member)| member.host == host_name);
    let addresses = std::collections::BTreeSet::from_iter(members.map(|(_, member)| member.address));
    addresses.into_iter().map(|address| TcpListener::bind(address).unwrap()).collect()
}

#[test]
fn a_move_includes_a_healed_slot_whose_own_host_cannot_start_it() {
    check_move_of_blocked_slots(&["--to", "h2,h3"]);
}

#[test]
fn a_move_does_not_choose_the_host_that_cannot_start_the_slot() {
    check_move_of_blocked_slots(&[]);
}

fn check_move_of_blocked_slots(target_arguments: &[&str]) {
    let (cluster, mut hosts) = start_with_healed_host();
    let _listeners = bind_slot_ports(&cluster, "h4");
    hosts[4].start();
    wait_until("h4 fails to start its slots", || {
        let standbys = &cluster.get_status().arrays[0].standbys;
        standbys.iter().all(|standby| standby.layout_host_crash_loop_cause.is_some())
    });
    let arguments = ["move", "--from", "h6", "--margin", "2", "--timeout-seconds", "30"];
    assert_success(cluster.run(&[&arguments, target_arguments].concat()));
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.host != "h6"));
}

#[test]
fn a_drain_does_not_count_its_stopped_members_on_a_silent_host() {
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "e", "f", "g", "h", "i"], "");
    let (cluster, mut hosts) =
        deployment.create_volume(&["--arrays=1", "--standbys=6", "--grace-seconds=3600"]);
    let status = cluster.wait_until_healthy();
    let count_members =
        |name: &str| status.arrays[0].members.iter().filter(|member| member.host == name).count();
    let standby = status.arrays[0].standbys.iter().find(|standby| count_members(&standby.host) == 2).unwrap();
    hosts.iter_mut().find(|host| host.name == standby.host).unwrap().kill_daemon();
    assert_eq!(count_members("h8"), 1);
    // The second run has never seen the member.
    for _ in 0..2 {
        assert_success(cluster.run(&["restart-host", "h8", "--drain"]));
        let slot = status.iter_members().find(|member| member.host == "h8").unwrap().slot;
        wait_until("the slot is vacant", || cluster.get_status().arrays[0].find_join_segment(slot).is_none());
    }
}

#[test]
fn a_moved_voter_behind_a_firewall_counts_as_down() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e", "f"]);
        fleet.start_daemons().unwrap();
        create_volume_with_spare_host(&fleet.operator_directory, SLOW_REFILL_RATE, None);
        let cluster = Cluster::open(&fleet.operator_directory).unwrap();
        let get_member = || cluster.get_status().arrays[0].members[0].clone();
        let arguments = ["--from", "h0", "--to", "h5", "--margin", "2", "--timeout-seconds", "1"];
        wait_until("the handover has begun", || {
            fleet.create_command("move").args(arguments).output().unwrap();
            get_member().get_successor().is_some()
        });
        fleet.machines[5].power_off().unwrap();
        wait_until("the incumbent counts as healthy", || get_member().is_healthy());

        // Its sessions stay open, so only a probe shows the firewall.
        let rule = format!("tcp dport {} tcp flags & (syn | ack) == syn drop", get_member().address.port());
        fleet.machines[0].add_input_rule(&rule).unwrap();
        wait_until("the incumbent counts as down", || !get_member().disconnected_hosts.is_empty());
        fleet.machines[0].remove_input_rules().unwrap();
        wait_until("the incumbent counts as healthy again", || get_member().is_healthy());
    });
}

#[test]
fn a_move_includes_a_healed_slot_whose_own_host_is_behind_a_firewall() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e", "f", "g"]);
        fleet.start_daemons().unwrap();
        create_volume_with_spare_host(&fleet.operator_directory, None, None);
        let cluster = Cluster::open(&fleet.operator_directory).unwrap();
        let run_command =
            |name, arguments: &[&str]| fleet.create_command(name).args(arguments).output().unwrap();
        assert_success(run_command("assign-standbys", &["--standbys", "2", "--grace-seconds", "1"]));
        // A frozen host keeps its firewall, and its replaced members exit when they resume.
        let pids = run_ip("netns pids h4").unwrap();
        let signal_host = |signal| pids.lines().for_each(|pid| send_signal(pid.parse().unwrap(), signal));
        signal_host(Signal::STOP);
        wait_until("the slots of h4 vote on h6", || {
            cluster
                .get_status()
                .iter_members()
                .filter(|member| member.host == "h6" && member.is_voter())
                .count()
                == 4
        });
        for (_, member) in cluster.get_layout().iter_members().filter(|(_, member)| member.host == "h4") {
            let rule = format!("tcp dport {} tcp flags & (syn | ack) == syn drop", member.address.port());
            fleet.machines[4].add_input_rule(&rule).unwrap();
        }
        signal_host(Signal::CONT);
        wait_until("h4 answers", || cluster.get_status().hosts[4].error.is_none());
        // h0 is full, so a plan that includes the slots is refused before any change.
        let arguments = ["--from", "h6", "--to", "h0", "--timeout-seconds", "1"];
        assert_refusal(run_command("move", &arguments), "already holds 3 members");
    });
}

#[test]
fn a_slot_that_heals_during_a_move_overfills_no_domain() {
    // Domain b has two members, and the only standby on h13.
    let (cluster, mut hosts) = start_with_spare_host(&[&RACKS[..13], &["b"]].concat(), None);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "1", "--grace-seconds", "1"]));
    assert_eq!(cluster.get_status().arrays[0].standbys[0].host, "h13");
    let options = MoveOptions {
        source: "h0".to_owned(),
        targets: vec!["h13".to_owned()],
        is_dead: false,
        allows_concentration: false,
        margin: Some(1),
        timeout: Duration::from_secs(1),
    };
    let failing_host = Cell::new(Some(&mut hosts[12]));
    // The first report of progress follows the status on which the first step rests.
    let fail_host = |_: &str, _, _| {
        let Some(host) = failing_host.take() else { return };
        host.kill();
        wait_until("its slot has healed", || {
            let array = &cluster.get_status().arrays[0];
            array.members.iter().any(|member| member.is_voter() && member.host == "h13")
        });
    };
    let result = Cluster::open(cluster.directory()).unwrap().move_slots(&options, &fail_host);
    let status = cluster
        .wait_for_status(|status| status.hosts.iter().filter(|host| host.error.is_some()).count() == 1);
    assert_eq!(status.find_deployment_fault(), None);
    let error = result.unwrap_err();
    assert!(error.to_string().contains("failure domain b has no room"), "{error:#}");
}
