//! A dead host's slots move to standbys, and back, with no command.

use std::time::Duration;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::updates::UpdateLoad;
use crate::support::{LITERAL, Signal, TestCluster, assert_refusal, assert_success, send_signal, wait_until};
use ramvault_harness::fleet::run_program;
use ramvault_host::{ArrayStatus, Cluster, ClusterStatus};

const DOMAINS: [&str; 13] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"];
const VOLUME: [&str; 6] = ["--arrays", "1", "--sectors", "1000", "--grace-seconds", "1"];
/// Several grace periods, in which a standby would start if it were going to.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

fn start_deployment(host_count: usize) -> (TestCluster, Vec<TestHost>) {
    TestDeployment::start(&DOMAINS[..host_count], "").create_volume(&VOLUME)
}

/// Waits for full redundancy with no member on `dead_hosts`, and checks the domain limit.
#[track_caller]
fn wait_until_healed(cluster: &TestCluster, dead_hosts: &[&str]) -> ClusterStatus {
    let mut status = cluster.get_status();
    wait_until("the arrays have healed", || {
        status = cluster.get_status();
        status.is_healthy() && status.iter_members().all(|member| !dead_hosts.contains(&member.host.as_str()))
    });
    for (array, host) in
        status.arrays.iter().flat_map(|array| status.hosts.iter().map(move |host| (array, host)))
    {
        assert!(array.members.iter().filter(|member| member.host == host.name).count() <= 3);
    }
    status
}

#[track_caller]
fn wait_until_returned(cluster: &TestCluster) {
    wait_until("every slot runs on its own host", || {
        let status = cluster.get_status();
        status.is_healthy() && count_occupied_standbys(&status) == 0
    });
}

fn count_occupied_standbys(status: &ClusterStatus) -> usize {
    status.arrays.iter().map(ArrayStatus::count_occupied_standbys).sum()
}

fn list_pids(status: &ClusterStatus) -> Vec<Option<u32>> {
    status.iter_members().map(|member| member.pid).collect()
}

fn get_status_text(cluster: &TestCluster) -> String {
    String::from_utf8(cluster.run(&["status"]).stdout).unwrap()
}

/// Returns the host of array 0's slot 0, which `create` gives to h0.
fn find_standby_host<'a>(status: &ClusterStatus, hosts: &'a mut [TestHost]) -> &'a mut TestHost {
    hosts.iter_mut().find(|host| host.name == status.arrays[0].members[0].host).unwrap()
}

#[test]
fn three_dead_hosts_and_then_a_fourth_heal_without_a_key() {
    let (cluster, mut hosts) = start_deployment(13);
    let (key_path, volume) = (cluster.directory().join("keys/control.key"), cluster.attach());
    std::fs::rename(&key_path, key_path.with_extension("offline")).unwrap();
    let load = UpdateLoad::start(volume.clone());
    let generation = cluster.cluster().get_layout().generation;
    // Two of them have standbys that the others' slots would have used first.
    let standbys = &cluster.wait_for_reports().arrays[0].standbys;
    let mut dead_hosts = vec![standbys[0].host.as_str(), &standbys[1].host, &standbys[5].host];
    hosts.iter_mut().filter(|host| dead_hosts.contains(&host.name.as_str())).for_each(TestHost::kill);
    let written = volume.read(999).wait().unwrap();
    let version = volume.discard(999).wait().unwrap();
    let status = wait_until_healed(&cluster, &dead_hosts);
    volume.wait_erased(999, version).wait().unwrap();
    volume.write(999, written.data().unwrap()).wait().unwrap();
    assert_eq!(
        (count_occupied_standbys(&status), cluster.cluster().get_layout().generation),
        (6, generation)
    );
    assert_success(cluster.run(&["status"]));
    assert!(
        get_status_text(&cluster).contains(&format!("host {} has 2 slots on standbys of", dead_hosts[0]))
    );

    // With two hosts back, there is room again for the slots of a standby's host.
    for name in dead_hosts.drain(..2) {
        hosts.iter_mut().find(|host| host.name == name).unwrap().start();
    }
    wait_until("their slots have returned", || count_occupied_standbys(&cluster.get_status()) == 2);
    let status = wait_until_healed(&cluster, &dead_hosts);
    let standby = status.arrays[0].standbys.iter().find(|standby| standby.slot.is_some()).unwrap();
    hosts.iter_mut().find(|host| host.name == standby.host).unwrap().kill();
    dead_hosts.push(&standby.host);
    wait_until_healed(&cluster, &dead_hosts);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_healed_member_outlasts_its_daemon_its_crash_and_its_machines_reboot() {
    let (cluster, mut hosts) = start_deployment(7);
    let load = UpdateLoad::start(cluster.attach());
    hosts[0].kill();
    let status = wait_until_healed(&cluster, &["h0"]);
    // From here on, a slot that had to wait for another grace period would not come back.
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "86400"]));
    let host = find_standby_host(&status, &mut hosts);
    host.kill_daemon();
    let path = host.directory().get_host_path(&host.name).join("standbys.json");
    let saved = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    host.start();
    assert_success(cluster.run(&["restart-host", &host.name]));
    assert_eq!(list_pids(&wait_until_healed(&cluster, &["h0"])), list_pids(&status));

    cluster.kill_member(0, 0);
    assert_eq!(wait_until_healed(&cluster, &["h0"]).arrays[0].members[0].host, host.name);
    assert_eq!(std::fs::read(&path).unwrap(), saved);
    host.kill();
    host.start();
    assert_eq!(wait_until_healed(&cluster, &["h0"]).arrays[0].members[0].host, host.name);

    hosts[0].remove_state();
    hosts[0].start();
    wait_until_returned(&cluster);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_host_that_resumes_with_replaced_members_takes_its_slots_back() {
    resume_host_with_replaced_members(&[]);
    resume_host_with_replaced_members(&[LITERAL]);
}

fn resume_host_with_replaced_members(layout_arguments: &[&str]) {
    let deployment = TestDeployment::start(&DOMAINS[..7], "");
    let (cluster, hosts) = deployment.create_volume(&[&VOLUME[..], layout_arguments].concat());
    let load = UpdateLoad::start(cluster.attach());
    let status = cluster.wait_for_reports();
    let members = status.iter_members().filter(|member| member.host == "h0");
    let pids: Vec<_> = members.flat_map(|member| member.pid).chain([hosts[0].pid()]).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    wait_until_healed(&cluster, &["h0"]);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    wait_until_returned(&cluster);
    for member in cluster.wait_for_reports().iter_members().filter(|member| member.host == "h0") {
        assert!(member.report.join_segments[usize::from(member.slot)] > Some(0));
        // A shared enclave outlives its members.
        assert!(layout_arguments.is_empty() || !pids.contains(&member.pid.unwrap()));
    }
    load.verify_with(|| cluster.attach());
}

#[test]
fn neither_a_dead_daemon_nor_a_drained_host_loses_its_slots() {
    let (cluster, mut hosts) = start_deployment(7);
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "2"]));
    let pids = list_pids(&cluster.wait_for_reports());
    hosts[0].kill_daemon();
    std::thread::sleep(OBSERVATION_TIME);
    hosts[0].start();
    wait_until_returned(&cluster);
    assert_eq!(list_pids(&cluster.wait_for_reports()), pids);

    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "1"]));
    hosts[0].kill();
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(count_occupied_standbys(&cluster.get_status()), 0);
}

#[test]
fn commands_work_while_slots_run_on_standbys() {
    let (cluster, mut hosts) = start_deployment(8);
    let load = UpdateLoad::start(cluster.attach());
    hosts[0].kill();
    let status = wait_until_healed(&cluster, &["h0"]);
    assert_success(cluster.run(&["upgrade", &cluster.sign_second_release(), "--margin", "2"]));
    assert!(cluster.wait_for_reports().iter_members().all(|member| member.release == 2));

    let host = find_standby_host(&status, &mut hosts);
    assert_success(cluster.run(&["restart-host", &host.name, "--drain", "--margin", "0"]));
    assert!(host.directory().find_enclaves(&host.name).unwrap().is_empty());
    assert_success(cluster.run(&["restart-host", &host.name, "--undrain"]));
    wait_until_healed(&cluster, &["h0"]);
    assert_success(cluster.run(&["move", "--from", &host.name, "--margin", "2"]));
    assert!(host.directory().find_enclaves(&host.name).unwrap().is_empty());

    // The dead host's remaining slots stay where they run.
    let (retired_host, pids) = (host.name.clone(), list_pids(&wait_until_healed(&cluster, &["h0"])));
    assert!(cluster.cluster().get_layout().iter_standbys().all(|(_, standby)| standby.host != retired_host));
    assert_success(cluster.run(&["move", "--from", "h0", "--dead"]));
    wait_until_returned(&cluster);
    assert_eq!(list_pids(&cluster.wait_for_reports()), pids);
    assert_eq!(cluster.cluster().get_layout().get_host_slots("h0"), []);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_dead_hosts_slots_move_from_their_standbys_to_a_named_target() {
    let (cluster, mut hosts) = start_deployment(8);
    let load = UpdateLoad::start(cluster.attach());
    assert_success(cluster.run(&["move", "--from", "h7", "--margin", "2"]));
    hosts[0].kill();
    wait_until_healed(&cluster, &["h0", "h7"]);
    assert_success(cluster.run(&["move", "--from", "h0", "--dead", "--to", "h7"]));
    assert_eq!(cluster.wait_for_reports().arrays[0].members[0].host, "h7");
    wait_until_returned(&cluster);
    load.verify_with(|| cluster.attach());
}

#[test]
fn down_erases_the_members_on_standbys() {
    let (cluster, mut hosts) = start_deployment(7);
    hosts[0].kill();
    wait_until_healed(&cluster, &["h0"]);
    assert_refusal(cluster.run(&["down", "--yes"]), "host h0");
    assert!(hosts.iter().all(|host| host.directory().find_enclaves(&host.name).unwrap().is_empty()));
}

#[test]
fn slots_without_a_standby_are_named_and_a_spare_machine_covers_them() {
    // Each host has room for its home members of 5 MiB and its cache members of 4, and no more.
    // The last one is not listed yet.
    let memory_mib = [27, 23, 23, 22, 22, 27];
    let ip = crate::support::deployment::allocate_loopback_ip();
    let configure_host = |index: usize| (ip, format!("memory_mib = {}", memory_mib[index]));
    let deployment = TestDeployment::start_with(&DOMAINS[..6], configure_host);
    let path = deployment.directory.path().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.rsplit_once("[[host]]").unwrap().0).unwrap();
    let output = deployment.run_create(&[&VOLUME[..], &["--cache-lines=1", LITERAL]].concat());
    let warning = "no standby for 26 of 26 slots";
    assert!(String::from_utf8_lossy(&output.stderr).contains(warning), "{output:?}");
    let (cluster, mut hosts) = (TestCluster::adopt(deployment.directory), deployment.hosts);
    assert!(get_status_text(&cluster).contains(warning));

    std::fs::write(&path, text).unwrap();
    let output = assert_success(cluster.run(&["assign-standbys"]));
    assert_eq!(String::from_utf8(output).unwrap(), "free standbys per array: 3; grace period: 1 s\n");
    assert!(!get_status_text(&cluster).contains("no standby"));
    let load = UpdateLoad::start(cluster.attach());
    hosts[0].kill();
    wait_until("the spare machine has the slots", || cluster.run(&["status"]).status.success());
    // A commit now needs the healed members.
    hosts[1].kill();
    load.verify_with(|| cluster.attach());
}

#[test]
fn invalid_settings_are_refused_and_standbys_can_be_turned_off() {
    let (cluster, _hosts) = start_deployment(6);
    for arguments in [["--grace-seconds", "0"], ["--grace-seconds", "86401"], ["--standbys", "7"]] {
        assert_eq!(
            cluster.command("assign-standbys").args(arguments).output().unwrap().status.code(),
            Some(2)
        );
    }
    let generation = cluster.cluster().get_layout().generation;
    assert_success(cluster.run(&["assign-standbys"]));
    assert_eq!(cluster.wait_for_reports().hosts[0].layout_generation, Some(generation));
    assert_success(cluster.run(&["assign-standbys", "--standbys", "0"]));
    assert_eq!(cluster.wait_for_reports().list_slots_without_standby().len(), 26);
    assert_refusal(TestCluster::start(1, 64).run(&["assign-standbys"]), "no standbys");
}

#[test]
fn the_successors_of_two_dead_incumbents_do_not_wait_for_each_other() {
    let arguments = ["--arrays", "1", "--sectors", "100", "--standbys", "0"];
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&arguments);
    assert_success(cluster.write_sector(7, b"marker"));
    [0, 1].map(|slot| cluster.get_pid(0, slot)).into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    for (source, target) in [("h0", "h2,h4"), ("h1", "h3,h5")] {
        // It may time out, after it has changed the layout.
        cluster.run(&["move", "--from", source, "--to", target, "--margin", "2", "--timeout-seconds", "1"]);
    }
    hosts[..2].iter_mut().for_each(TestHost::kill);
    wait_until_healed(&cluster, &["h0", "h1"]);
    assert!(assert_success(cluster.read_sector(7)).starts_with(b"marker"));
}

#[test]
fn standbys_give_their_ports_to_a_move() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&DOMAINS[..8]);
        let path = fleet.operator_directory.join("hosts.toml");
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("27500", "27404")).unwrap();
        fleet.start_daemons().unwrap();
        run_program(fleet.create_command("create").args(VOLUME).arg(LITERAL)).unwrap();
        let cluster = Cluster::open(&fleet.operator_directory).unwrap();
        let wait_for_hosts = || {
            let mut status = None;
            wait_until("every host and member answers", || {
                let status = status.insert(cluster.get_status());
                status.hosts.iter().all(|host| host.error.is_none())
                    && status.iter_members().all(|member| member.has_answered())
            });
            status.unwrap()
        };
        let list_standby_hosts = || {
            let standbys = wait_for_hosts().arrays.into_iter().flat_map(|array| array.standbys);
            let mut names = Vec::from_iter(standbys.map(|standby| standby.host));
            names.sort();
            names
        };
        // The other hosts have four members, and no port to spare.
        assert_eq!(list_standby_hosts(), ["h2", "h3", "h4", "h5", "h6", "h7"]);

        run_program(fleet.create_command("move").args(["--from", "h0", "--to", "h2,h3,h5,h6"])).unwrap();
        assert_eq!(list_standby_hosts(), ["h4", "h7"]);
        wait_until("the array is healthy", || cluster.get_status().is_healthy());
    });
}

#[test]
fn a_member_whose_standby_was_removed_votes_until_a_successor_has_filled() {
    let (cluster, mut hosts) = start_deployment(8);
    // The layout then names a successor as the method of each slot.
    assert_success(cluster.run(&["upgrade", &cluster.sign_second_release(), "--margin", "2"]));
    hosts[0].kill();
    let status = wait_until_healed(&cluster, &["h0"]);
    let name = &status.arrays[0].members[0].host;
    let path = cluster.directory().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    let tables = text.split("[[host]]").filter(|table| !table.contains(&format!("name = {name:?}")));
    std::fs::write(&path, Vec::from_iter(tables).join("[[host]]")).unwrap();
    assert_refusal(cluster.run(&["assign-standbys"]), "but hosts.toml does not list that host");
    // Members fill the domain of h0, so a command that finds the host there drops its standbys.
    let get_fields = |domain: &str| format!("name = {name:?}\ndomain = {domain:?}");
    let domain = &hosts.iter().find(|host| host.name == *name).unwrap().domain;
    std::fs::write(&path, text.replace(&get_fields(domain), &get_fields(&hosts[0].domain))).unwrap();
    assert_success(cluster.run(&["assign-standbys"]));
    std::fs::write(&path, text).unwrap();
    wait_until("status shows that it waits", || {
        get_status_text(&cluster).contains("array 0 slot 0 waits to leave")
    });
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(list_pids(&wait_until_healed(&cluster, &["h0"])), list_pids(&status));
    hosts[0].start();
    wait_until("the slot has returned", || {
        let status = cluster.get_status();
        status.is_healthy() && status.arrays[0].members[0].host == "h0"
    });
    let (host, pid) =
        (hosts.iter().find(|host| host.name == *name).unwrap(), status.arrays[0].members[0].pid.unwrap());
    wait_until("the member has left", || !host.directory().find_enclaves(name).unwrap().contains(&pid));
}
