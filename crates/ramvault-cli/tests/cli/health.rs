//! What `status`, the metrics and the commands say when members cannot reach each other, or are lost.

use std::net::ToSocketAddrs;
use std::process::Output;
use std::time::Duration;

use crate::support::alerts::{is_alert_firing, scrape_address};
use crate::support::deployment::TestDeployment;
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{Signal, TestCluster, assert_refusal, assert_success, send_signal, wait_until};
use ramvault::{ArrayName, Error, Options, UnavailableCause};
use ramvault_harness::fleet::{CONTROL_PORT, Fleet, METRICS_PORT, Machine, run_ip, run_program};
use ramvault_host::{ArrayState, Cluster, ClusterStatus, MemberState};

const DOMAINS: [&str; 5] = ["a", "b", "c", "d", "e"];
const VOLUME_ARGUMENTS: [&str; 4] = ["--arrays", "1", "--sectors", "100"];
const INBOUND_RULE: &str = "tcp dport 27401-27500 drop";
const OUTBOUND_RULE: &str = "tcp sport 27401-27500 drop";

fn run_command(fleet: &Fleet, subcommand: &str, arguments: &[&str]) -> Output {
    fleet.create_command(subcommand).args(arguments).output().unwrap()
}

fn create_volume(fleet: &Fleet) -> Cluster {
    fleet.start_daemons().unwrap();
    assert_success(run_command(fleet, "create", &VOLUME_ARGUMENTS));
    Cluster::open(&fleet.operator_directory).unwrap()
}

#[track_caller]
fn wait_for_status(cluster: &Cluster, condition: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
    let mut status = None;
    wait_until("the status is as expected", || condition(status.insert(cluster.get_status())));
    status.unwrap()
}

/// Returns whether exactly the members of `hosts` count as down.
fn has_only_down(status: &ClusterStatus, hosts: &[&str]) -> bool {
    status.iter_members().all(|member| member.is_healthy() != hosts.contains(&member.host.as_str()))
}

fn sum_metric(address: impl ToSocketAddrs, name: &str) -> f64 {
    let response = scrape_address(address);
    let samples = response.lines().filter(|line| line.starts_with(&format!("ramvault_{name}{{")));
    samples.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
}

fn sum_machine_metric(machine: &Machine, name: &str) -> f64 {
    sum_metric((machine.address, METRICS_PORT), name)
}

fn count_enclaves(machine: &Machine) -> usize {
    let pids = run_ip(&format!("netns pids {}", machine.name)).unwrap();
    let read_name = |pid| std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
    pids.lines().filter(|pid| read_name(*pid).starts_with("ramvault-encl")).count()
}

fn edit_deployment(directory: &std::path::Path, edit: impl FnOnce(String) -> String) {
    let path = directory.join("hosts.toml");
    std::fs::write(&path, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
}

#[test]
fn firewalled_enclave_ports() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&DOMAINS);
        let cluster = create_volume(&fleet);
        for machine in &fleet.machines[..2] {
            [INBOUND_RULE, OUTBOUND_RULE].iter().for_each(|rule| machine.add_input_rule(rule).unwrap());
        }
        let status = wait_for_status(&cluster, |status| has_only_down(status, &["h0", "h1"]));
        assert_eq!(status.get_state(), ArrayState::Unavailable);
        assert_refusal(run_command(&fleet, "check-restart", &["h4", "--margin", "0"]), "unsafe");
        let voter_count = status.iter_members().filter(|member| member.is_voter()).count() as f64;
        wait_until("the metrics agree with the status", || {
            let sum_all =
                |name| fleet.machines.iter().map(|machine| sum_machine_metric(machine, name)).sum::<f64>();
            (sum_all("member_voter"), sum_all("member_isolated")) == (voter_count, 26.0 - voter_count)
        });

        fleet.machines[..2].iter().for_each(|machine| machine.remove_input_rules().unwrap());
        wait_for_status(&cluster, ClusterStatus::is_healthy);
    });
}

#[test]
fn a_host_that_reaches_no_other_host_reports_its_members_as_isolated() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&DOMAINS);
        let member_count = create_volume(&fleet).get_layout().get_host_slots("h0").len();
        for peer in &fleet.machines[1..] {
            fleet.machines[0].add_input_rule(&format!("ip saddr {} drop", peer.address)).unwrap();
        }
        wait_until("h0 reports its members as isolated", || {
            sum_machine_metric(&fleet.machines[0], "member_isolated") == member_count as f64
        });
        wait_until("only h0 raises the alert", || {
            let has_alert = |machine: &Machine| {
                let metrics = scrape_address((machine.address, METRICS_PORT));
                is_alert_firing(&metrics, &metrics, "RamvaultMembersIsolated")
            };
            has_alert(&fleet.machines[0]) && !has_alert(&fleet.machines[1])
        });
    });
}

#[test]
fn a_firewall_that_keeps_sessions_and_refuses_new_connections_counts_its_members_as_down() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&DOMAINS);
        let cluster = create_volume(&fleet);
        for action in ["drop", "reject"] {
            let rule = format!("tcp dport 27401-27500 tcp flags & (syn | ack) == syn {action}");
            fleet.machines[0].add_input_rule(&rule).unwrap();
            wait_for_status(&cluster, |status| has_only_down(status, &["h0"]));
            wait_until("status names the host", || {
                let text = String::from_utf8(run_command(&fleet, "status", &[]).stdout).unwrap();
                text.contains("warning: host h0 has") && text.contains("to or from h1, h2, h3, h4")
            });
            fleet.machines[0].remove_input_rules().unwrap();
            wait_for_status(&cluster, ClusterStatus::is_healthy);
        }
    });
}

#[test]
fn members_of_a_silent_host_count_only_while_they_answer_their_peers() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&DOMAINS);
        let cluster = create_volume(&fleet);
        let status = wait_for_status(&cluster, ClusterStatus::is_healthy);
        let pids: Vec<_> = status
            .iter_members()
            .filter(|member| member.host == "h0")
            .flat_map(|member| member.pid)
            .collect();
        fleet.machines[0].signal_daemon(Signal::STOP).unwrap();
        let status = wait_for_status(&cluster, |status| has_only_down(status, &[]));
        assert!(status.hosts[0].error.is_some() && !status.is_healthy());
        wait_until("another host counts all voters", || {
            sum_machine_metric(&fleet.machines[1], "array_voters") == 26.0
        });

        pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
        let status = wait_for_status(&cluster, |status| has_only_down(status, &["h0"]));
        assert_eq!(status.get_state(), ArrayState::Degraded);
    });
}

#[test]
fn members_of_a_stopped_daemon_count_beside_a_machine_that_drops_packets() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&DOMAINS);
        let cluster = create_volume(&fleet);
        fleet.machines[0].add_input_rule("drop").unwrap();
        fleet.machines[0].power_off().unwrap();
        fleet.machines[1].kill_daemon().unwrap();
        // A status within 1 s of the last one gets cached probes, so no host waits for h0.
        wait_until("a status without cached probes counts the members of h1", || {
            std::thread::sleep(Duration::from_millis(1100));
            let status = cluster.get_status();
            has_only_down(&status, &["h0"])
        });
    });
}

#[test]
fn unreachable_advertised_address() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&DOMAINS);
        let machine = &fleet.machines[0];
        fleet.start_daemons().unwrap();
        // The machine gets a private address, to which its kernel translates the public one.
        run_ip("-n h0 addr add 172.30.0.2/32 dev lo").unwrap();
        let translation = format!(
            "add table ip nat; add chain ip nat input {{ type nat hook prerouting priority -100; }}; \
             add rule ip nat input ip daddr {} dnat to 172.30.0.2",
            machine.address
        );
        run_program(machine.create_command("nft").arg(translation)).unwrap();
        let restart_with_address = |replacement: &str| {
            machine.kill_daemon().unwrap();
            let text = std::fs::read_to_string(fleet.operator_directory.join("hosts.toml")).unwrap();
            let original = format!("\naddress = \"{}:{CONTROL_PORT}\"", machine.address);
            edit_deployment(&machine.directory, |_| text.replace(&original, replacement));
            machine.start_daemon().unwrap();
            machine.wait_until_listening().unwrap();
        };

        let private = format!("\naddress = \"172.30.0.2:{CONTROL_PORT}\"");
        restart_with_address(&private);
        assert_refusal(
            run_command(&fleet, "create", &VOLUME_ARGUMENTS),
            "cannot reach host h0 at 172.30.0.2:",
        );
        assert_eq!(fleet.machines.iter().map(count_enclaves).sum::<usize>(), 0);

        let advertised = format!("{private}\nadvertised_address = \"{}:{CONTROL_PORT}\"", machine.address);
        restart_with_address(&advertised);
        assert_success(run_command(&fleet, "create", &VOLUME_ARGUMENTS));
        let cluster = Cluster::open(&fleet.operator_directory).unwrap();
        // After a reboot, the enclaves listen at the private address again.
        machine.power_off().unwrap();
        machine.start_daemon().unwrap();
        let status = wait_for_status(&cluster, ClusterStatus::is_healthy);
        let mut members = status.iter_members().filter(|member| member.host == "h0");
        assert!(members.all(|member| member.address.ip() == machine.address));
    });
}

#[test]
fn move_refuses_a_target_that_is_cut_off_in_either_direction() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e", "f"]);
        let cluster = create_volume(&fleet);
        assert_success(run_command(&fleet, "move", &["--from", "h5", "--margin", "2"]));
        let list_pids =
            |status: ClusterStatus| Vec::from_iter(status.iter_members().map(|member| member.pid));
        let pids = list_pids(wait_for_status(&cluster, ClusterStatus::is_healthy));
        let move_slots = || {
            run_command(
                &fleet,
                "move",
                &["--from", "h0", "--to", "h5", "--margin", "2", "--timeout-seconds", "30"],
            )
        };
        for (rule, cause) in [(INBOUND_RULE, "cannot reach host h5"), (OUTBOUND_RULE, "host h5 cannot reach")]
        {
            fleet.machines[5].add_input_rule(rule).unwrap();
            assert_refusal(move_slots(), cause);
            fleet.machines[5].remove_input_rules().unwrap();
        }
        assert_eq!(list_pids(wait_for_status(&cluster, ClusterStatus::is_healthy)), pids);
        fleet.machines[0]
            .add_input_rule("tcp dport 27401-27500 tcp flags & (syn | ack) == syn drop")
            .unwrap();
        // The three members are cut off but alive, so giving them up leaves no margin.
        wait_for_status(&cluster, |status| status.arrays[0].loss_tolerance == 0);
        assert_refusal(move_slots(), "pass --margin 0");
        assert_success(run_command(
            &fleet,
            "move",
            &["--from", "h0", "--to", "h5", "--margin", "0", "--timeout-seconds", "60"],
        ));
    });
}

#[test]
fn status_omits_unlisted_host() {
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&VOLUME_ARGUMENTS);
    let status = cluster.wait_until_healthy();
    for host in &status.hosts {
        assert_eq!(host.version.as_deref(), Some(env!("CARGO_PKG_VERSION")));
        assert_eq!(host.layout_generation, Some(cluster.cluster().get_layout().generation));
    }
    let original = std::fs::read_to_string(cluster.directory().join("hosts.toml")).unwrap();
    edit_deployment(cluster.directory(), |text| text.rsplit_once("[[host]]").unwrap().0.to_owned());
    let output = cluster.run(&["status"]);
    edit_deployment(cluster.directory(), |_| original);
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("host h4 holds slots, but hosts.toml does not list it"), "{text}");
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn a_fourth_loss_is_permanent_in_every_tool_and_a_pause_is_not() {
    let cluster = TestCluster::start(1, 64);
    let options = Options { operation_timeout: Duration::from_secs(4), ..Options::default() };
    let volume = cluster.attach_with_options(options).unwrap();
    volume.read(1).wait().unwrap();
    let metrics_address = cluster.cluster().deployment().hosts[0].metrics_address.clone().unwrap();
    let read_log = || std::fs::read_to_string(cluster.directory().join("hosts/local/host.log")).unwrap();

    // Six blank enclaves cannot join while a seventh member is paused.
    let pids = [0, 1, 2, 3, 4, 5, 6].map(|slot| cluster.get_pid(0, slot));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    pids[..6].iter().for_each(|&pid| send_signal(pid, Signal::KILL));
    wait_until("the signer sees six blank enclaves", || {
        let error = volume.read(2).wait().unwrap_err();
        assert!(error.is_retryable(), "{error}");
        error.to_string().contains("slots [0, 1, 2, 3, 4, 5] restarted blank, slots [6] unreachable")
    });
    assert_eq!(cluster.get_status().get_state(), ArrayState::Unavailable);
    assert_eq!(sum_metric(&metrics_address, "array_lost"), 0.0);
    assert!(!read_log().contains("array lost"));

    send_signal(pids[6], Signal::KILL);
    wait_until("the host logs the loss", || {
        read_log().lines().any(|line| line.contains("array lost") && line.contains(r#""ERROR""#))
    });
    wait_until("the signer sees the loss", || matches!(volume.read(2).wait(), Err(Error::Lost { .. })));
    assert!(!volume.read(2).wait().unwrap_err().is_retryable());
    wait_for_status(cluster.cluster(), |status| status.arrays[0].state == ArrayState::Lost);
    assert!(
        String::from_utf8(cluster.run(&["status", "--json"]).stdout).unwrap().contains(r#""state":"lost""#)
    );
    assert_eq!(sum_metric(&metrics_address, "array_lost"), 1.0);
    drop(volume);
    assert_refusal(cluster.read_sector(2), "lost, and permanently unavailable: home array 0");
}

#[test]
fn wait_erased_names_the_array_and_the_member_that_holds_it_back() {
    let cluster = TestCluster::start(2, 64);
    let options = Options { operation_timeout: Duration::from_secs(4), ..Options::default() };
    let volume = cluster.attach_with_options(options).unwrap();
    let version = volume.write(1, b"value").wait().unwrap();
    let pids = [0, 1].map(|home| cluster.get_pid(home, 7));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let result = volume.wait_erased(1, version).wait();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    let Err(Error::Unavailable { cause: cause @ UnavailableCause::Timeout { array, .. }, .. }) = &result
    else {
        panic!("{result:?}")
    };
    assert!(matches!(array, ArrayName::Home(_)), "{cause}");
    assert!(cause.to_string().contains("slots [7] unreachable"), "{cause}");
}

#[test]
fn a_one_way_partition_heals_on_standbys_and_shows_in_their_metrics() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e", "f", "g"]);
        let cluster = create_volume(&fleet);
        assert_success(run_command(&fleet, "assign-standbys", &["--grace-seconds", "1"]));
        assert_success(crate::support::run_with_input(fleet.create_command("write").arg("7"), b"marker"));
        fleet.machines[0].add_input_rule("drop").unwrap();
        let status = wait_for_status(&cluster, |status| {
            status.is_healthy() && status.iter_members().all(|member| member.host != "h0")
        });
        let host = &status.arrays[0].members[0].host;
        let machine = fleet.machines.iter().find(|machine| machine.name == *host).unwrap();
        let member_count = status.iter_members().filter(|member| member.host == *host).count() as f64;
        wait_until("the host reports its members", || {
            sum_machine_metric(machine, "member_voter") == member_count
        });
        // h0 has 2 slots of each array.
        wait_until("it reports the standbys", || {
            sum_machine_metric(machine, "array_occupied_standbys") == 4.0
        });

        // The replaced members return just as a host with healed ones dies.
        machine.power_off().unwrap();
        fleet.machines[0].remove_input_rules().unwrap();
        wait_for_status(&cluster, |status| status.is_healthy() && status.arrays[0].members[0].host == "h0");
        assert!(assert_success(run_command(&fleet, "read", &["7"])).starts_with(b"marker"));
    });
}

#[test]
fn a_member_behind_a_firewall_on_a_standby_counts_as_down() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e", "f"]);
        let cluster = create_volume(&fleet);
        assert_success(run_command(&fleet, "assign-standbys", &["--grace-seconds", "1"]));
        fleet.machines[0].power_off().unwrap();
        let status = wait_for_status(&cluster, |status| {
            status.is_healthy() && status.iter_members().all(|member| member.host != "h0")
        });
        assert_success(run_command(&fleet, "assign-standbys", &["--grace-seconds", "86400"]));
        let member = &status.arrays[0].members[0];
        let rule = format!("tcp dport {} tcp flags & (syn | ack) == syn drop", member.address.port());
        fleet
            .machines
            .iter()
            .find(|machine| machine.name == member.host)
            .unwrap()
            .add_input_rule(&rule)
            .unwrap();
        wait_for_status(&cluster, |status| !status.arrays[0].members[0].disconnected_hosts.is_empty());
    });
}

#[test]
fn status_fails_until_the_hosts_have_a_layout_again() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&VOLUME_ARGUMENTS);
    for host in &mut hosts {
        host.kill_daemon();
        std::fs::remove_file(host.directory().get_host_path(&host.name).join("state.json")).unwrap();
    }
    hosts.iter_mut().for_each(|host| host.start());
    let status = wait_for_status(cluster.cluster(), ClusterStatus::is_healthy);
    assert_eq!(status.arrays[0].count_free_standbys(), 0);
    let output = cluster.run(&["status"]);
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains("has no layout"));
    assert_success(cluster.run(&["assign-standbys"]));
    wait_until("status succeeds", || cluster.run(&["status"]).status.success());
}

#[test]
fn a_standby_whose_port_is_taken_is_not_free_and_can_be_replaced() {
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&VOLUME_ARGUMENTS);
    let address = cluster.get_status().arrays[0].standbys[0].address;
    let _listener = std::net::TcpListener::bind(address).unwrap();
    assert!(!cluster.get_status().arrays[0].standbys[0].is_free);
    assert_success(cluster.run(&["assign-standbys"]));
    wait_for_status(cluster.cluster(), |status| {
        status.arrays.iter().all(|array| array.count_free_standbys() == 2)
    });
}

#[test]
fn a_move_is_refused_if_its_target_cannot_reach_its_source() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e", "f"]);
        let cluster = create_volume(&fleet);
        assert_success(run_command(&fleet, "move", &["--from", "h5", "--margin", "2"]));
        let generation = wait_for_status(&cluster, ClusterStatus::is_healthy).hosts[0].layout_generation;
        fleet.machines[0].add_input_rule(&format!("ip saddr {} drop", fleet.machines[5].address)).unwrap();
        let arguments = ["--from", "h0", "--to", "h5", "--margin", "2", "--timeout-seconds", "1"];
        assert_refusal(run_command(&fleet, "move", &arguments), "host h0 cannot reach host h5");
        assert_eq!(
            wait_for_status(&cluster, ClusterStatus::is_healthy).hosts[0].layout_generation,
            generation
        );
    });
}

#[test]
fn the_status_of_a_lost_array_with_a_paused_member_takes_at_most_2_s() {
    let cluster = TestCluster::start(1, 64);
    cluster.kill_members(&[0, 1, 2, 3, 4, 5, 6].map(|slot| (0, slot)));
    send_signal(cluster.get_pid(1, 0), Signal::STOP);
    wait_until("the array is lost", || {
        let (start, state) = (std::time::Instant::now(), cluster.get_status().get_state());
        assert!(state != ArrayState::Lost || start.elapsed().as_secs() < 2, "the status took more than 2 s");
        state == ArrayState::Lost
    });
}

#[test]
fn a_member_that_died_after_the_last_survey_counts_as_down() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&VOLUME_ARGUMENTS);
    let pid = cluster.get_pid(0, 0);
    hosts[0].kill_daemon();
    wait_for_status(cluster.cluster(), |status| has_only_down(status, &[]));
    // Its sessions stay open, like those of a dead machine.
    send_signal(pid, Signal::STOP);
    assert!(!cluster.get_status().arrays[0].members[0].is_voter());
}

#[test]
fn a_silent_cache_member_pauses_no_write_at_the_spare_limit_of_the_homes() {
    let cluster = TestCluster::start_with(&[
        "--arrays=1",
        "--sectors=64",
        "--spare-limit=1",
        "--members-per-enclave=1",
    ]);
    let options = Options { write_routing: ramvault::WriteRouting::AlwaysCache, ..Default::default() };
    let volume = cluster.attach_with_options(options).unwrap();
    let pid = cluster.get_pid(1, 0);
    send_signal(pid, Signal::STOP);
    let result = (0..64).try_for_each(|sector| volume.write(sector, b"value").wait().map(drop));
    send_signal(pid, Signal::CONT);
    result.unwrap();
}

#[test]
fn status_names_the_spare_limit_only_while_writes_pause() {
    let arguments = ["--arrays=1", "--sectors=64", "--spare-limit=1"];
    let cluster = TestCluster::start_with(&arguments);
    let has_warning = || {
        String::from_utf8_lossy(&cluster.run(&["status"]).stdout)
            .contains("array 0 pauses writes at its spare limit of 1; resume")
    };
    let (volume, pid) = (cluster.attach_for_direct_writes(), cluster.get_pid(0, 0));
    assert!(!has_warning());
    send_signal(pid, Signal::STOP);
    volume.write(0, b"value").wait().unwrap();
    wait_until("status names the spare limit", has_warning);
    send_signal(pid, Signal::CONT);
    wait_until("the warning ends", || !has_warning());
}

#[test]
fn recover_ends_a_reboot_that_blocks_a_joiners_refill() {
    let arguments = ["--arrays=1", "--sectors=160000", "--refill-seconds=10"];
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&arguments);
    cluster.attach_for_direct_writes().write(0, b"value").wait().unwrap();
    let members = cluster.wait_until_healthy().arrays.remove(0).members;
    let count_members =
        |index: &usize| members.iter().filter(|member| member.host == format!("h{index}")).count();
    let host_index = (0..hosts.len()).find(|index| count_members(index) == 3).unwrap();
    let slot = members.iter().position(|member| member.host != format!("h{host_index}")).unwrap();
    send_signal(cluster.get_pid(0, slot), Signal::KILL);
    wait_until("the joiner refills", || {
        let report = &cluster.get_status().arrays[0].members[slot].report;
        report.state == MemberState::Refilling && !report.is_blank
    });
    hosts[host_index].kill();
    hosts[host_index].start();
    assert_eq!(cluster.wait_for_reports().get_state(), ArrayState::Unavailable);
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
    cluster.wait_until_healthy();
}
