//! Deployments in three and four failure domains.

use std::collections::BTreeSet;

use ramvault_host::ClusterStatus;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{Signal, TestCluster, assert_refusal, assert_success, create_command, send_signal};

const VOLUME: [&str; 2] = ["--arrays=2", "--sectors=1000"];

fn survive_each_domain(domains: &[&str], parity: usize) {
    let deployment = TestDeployment::start(&[domains, domains].concat(), "");
    let output = deployment.run_create(&VOLUME);
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_success(output);
    assert!(
        message.contains(&format!("with parity {parity}, an array has {} members", 10 + parity)),
        "{message}"
    );
    assert!(message.contains("is down, it can lose no further member"), "{message}");
    let (mut hosts, cluster) = (deployment.hosts, TestCluster::adopt(deployment.directory));
    for array in cluster.wait_for_reports().arrays {
        assert_eq!((array.members.len(), array.loss_tolerance), (10 + parity, parity as i32));
    }

    let load = UpdateLoad::start(cluster.attach());
    for domain in domains {
        hosts.iter_mut().filter(|host| host.domain == *domain).for_each(TestHost::kill);
        load.wait_for_progress();
        hosts.iter_mut().filter(|host| host.domain == *domain).for_each(TestHost::start);
        cluster.wait_for_status(|status| status.is_healthy());
    }
    load.verify_with(|| cluster.attach());
}

/// Host `N` is in the domain `N % zone_count`. Only the grace period differs from the defaults.
fn start_zones(zone_count: usize, hosts_per_zone: usize) -> (TestCluster, Vec<TestHost>) {
    let domains = ["a", "b", "c", "d"][..zone_count].repeat(hosts_per_zone);
    TestDeployment::start(&domains, "").create_volume(&[&VOLUME[..], &["--grace-seconds=1"]].concat())
}

/// Waits for full redundancy and `condition`, and checks that every array survives any domain.
fn wait_for_redundancy(cluster: &TestCluster, condition: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
    let status = cluster.wait_for_status(|status| status.is_healthy() && condition(status));
    assert_eq!(status.find_deployment_fault(), None);
    status
}

fn has_member(status: &ClusterStatus, host: &str) -> bool {
    status.iter_members().any(|member| member.host == host)
}

fn has_occupied_standby(status: &ClusterStatus) -> bool {
    status.arrays.iter().any(|array| array.count_occupied_standbys() > 0)
}

fn wait_for_standbys(cluster: &TestCluster) -> ClusterStatus {
    wait_for_redundancy(cluster, |status| status.list_slots_without_standby().is_empty())
}

/// The first `dead_count` hosts die in turn, and then return.
fn heal_hosts(zone_count: usize, dead_count: usize) {
    let (cluster, mut hosts) = start_zones(zone_count, 3);
    wait_for_standbys(&cluster);
    let (load, generation) = (UpdateLoad::start(cluster.attach()), cluster.cluster().get_layout().generation);
    for host in &mut hosts[..dead_count] {
        host.kill();
        wait_for_redundancy(&cluster, |status| !has_member(status, &host.name));
    }
    load.wait_for_progress();
    hosts[..dead_count].iter_mut().for_each(TestHost::start);
    wait_for_redundancy(&cluster, |status| !has_occupied_standby(status));
    assert_eq!(cluster.cluster().get_layout().generation, generation);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_dead_machine_in_each_of_three_zones_heals() {
    // Together they have more members than an array can lose.
    heal_hosts(3, 3);
}

#[test]
fn a_dead_machine_in_four_zones_heals() {
    heal_hosts(4, 1);
}

#[test]
fn two_volumes_outlast_a_zone_that_is_silent_and_then_reboots() {
    let (first, mut hosts) = start_zones(3, 3);
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("create", directory.path());
    assert_success(command.arg("--hosts-from").arg(first.directory()).args(VOLUME).output().unwrap());
    let second = TestCluster::adopt(directory);
    let loads = [&first, &second].map(|cluster| UpdateLoad::start(cluster.attach()));
    let status = wait_for_standbys(&first);

    let mut zone = Vec::from_iter(hosts.iter_mut().filter(|host| host.domain == "a"));
    let members = status.iter_members().filter(|member| zone.iter().any(|host| host.name == member.host));
    let pids = members.map(|member| member.pid.unwrap()).chain(zone.iter().map(|host| host.pid()));
    BTreeSet::from_iter(pids).into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    first.wait_for_status(|status| status.arrays.iter().all(|array| array.loss_tolerance == 0));
    loads.iter().for_each(UpdateLoad::wait_for_progress);
    zone.iter_mut().for_each(|host| host.kill());
    zone.iter_mut().for_each(|host| host.start());
    wait_for_standbys(&first);
    for (load, cluster) in loads.into_iter().zip([&first, &second]) {
        load.verify_with(|| cluster.attach());
    }
}

#[test]
fn an_upgrade_in_three_zones_needs_no_option() {
    let (cluster, _hosts) = start_zones(3, 3);
    let load = UpdateLoad::start(cluster.attach());
    assert_success(cluster.run(&["upgrade", &cluster.sign_second_release()]));
    wait_for_redundancy(&cluster, |status| status.iter_members().all(|member| member.release == 2));
    load.verify_with(|| cluster.attach());
}

#[test]
fn an_upgrade_in_three_zones_stops_no_member_first_without_a_margin() {
    let (cluster, mut hosts) = start_zones(3, 1);
    let path = hosts[0].directory().get_deployment_path();
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace("name = \"h0\"", "name = \"h0\"\nmemory_mib = 1")).unwrap();
    hosts[0].kill_daemon();
    hosts[0].start();
    let (pid, binary) = (cluster.wait_for_reports().arrays[0].members[0].pid, cluster.sign_second_release());
    assert_refusal(cluster.run(&["upgrade", &binary]), "host h0 has no memory for a successor");
    assert_eq!(cluster.wait_for_reports().arrays[0].members[0].pid, pid);
    assert_success(cluster.run(&["upgrade", &binary, "--margin", "4"]));
    wait_for_redundancy(&cluster, |status| status.iter_members().all(|member| member.release == 2));
}

#[test]
fn a_move_and_a_rebalance_in_three_zones_need_no_option() {
    let (cluster, _hosts) = start_zones(3, 3);
    let load = UpdateLoad::start(cluster.attach());
    assert_success(cluster.run(&["move", "--from", "h0"]));
    wait_for_redundancy(&cluster, |status| !has_member(status, "h0"));
    assert_success(cluster.run(&["readmit-host", "h0"]));
    assert_success(cluster.run(&["rebalance"]));
    assert!(has_member(&wait_for_standbys(&cluster), "h0"));
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_drain_in_three_zones_takes_no_member_out_of_its_array() {
    let (cluster, mut hosts) = start_zones(3, 3);
    let load = UpdateLoad::start(cluster.attach());
    assert_refusal(cluster.run(&["check-restart", "h0"]), "could not lose the 5 in failure domain");
    assert_success(cluster.run(&["check-restart", "h0", "--margin=1"]));
    assert_success(cluster.run(&["restart-host", "h0", "--drain"]));
    assert_success(cluster.run(&["check-restart", "h0"]));
    hosts[0].kill();
    wait_for_redundancy(&cluster, |status| !has_member(status, "h0"));
    hosts[0].start();
    // A test machine keeps its boot id.
    assert_success(cluster.run(&["restart-host", "h0", "--undrain"]));
    wait_for_standbys(&cluster);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_drain_that_would_leave_a_zone_short_is_refused() {
    let (cluster, _hosts) = start_zones(3, 2);
    let generation = cluster.cluster().get_layout().generation;
    let output = cluster.run(&["restart-host", "h0", "--drain"]);
    assert_refusal(output, "pass --margin 2 to accept that risk. No other host can take its slots");
    assert!(has_member(&cluster.wait_until_healthy(), "h0"));
    assert_eq!(cluster.cluster().get_layout().generation, generation);
}

#[test]
fn a_machine_that_has_healed_in_three_zones_can_be_replaced() {
    let (cluster, mut hosts) = start_zones(3, 4);
    let load = UpdateLoad::start(cluster.attach());
    for (index, targets) in [(0, &[][..]), (1, &["--to", "h7,h10"][..])] {
        hosts[index].kill();
        let name = &hosts[index].name;
        wait_for_redundancy(&cluster, |status| !has_member(status, name));
        assert_success(cluster.run(&[&["move", "--from", name, "--dead"], targets].concat()));
        assert!(!has_occupied_standby(&wait_for_standbys(&cluster)));
    }
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_volume_in_three_domains_survives_the_reboot_of_each() {
    survive_each_domain(&["a", "b", "c"], 5);
}

#[test]
fn a_volume_in_four_domains_survives_the_reboot_of_each() {
    survive_each_domain(&["a", "b", "c", "d"], 4);
}

#[test]
fn a_parity_that_a_domain_would_exceed_is_refused() {
    let deployment = TestDeployment::start(&["a", "b", "c"], "");
    for option in ["--parity=4", "--cache-parity=4"] {
        let output = deployment.run_create(&[&VOLUME[..], &[option]].concat());
        assert_refusal(output, "need 4 domains, but the eligible hosts span 3");
    }
}
