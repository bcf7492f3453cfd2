//! Deployments of several hosts: placement, host failures and moves.

mod machines;
mod shared_machine;
mod stored_files;

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{
    Signal, TestCluster, assert_refusal, assert_success, create_command, send_signal, wait_until,
};
use ramvault::{Volume, block_on};
use ramvault_host::{Cluster, ClusterStatus};

const SMALL_VOLUME: [&str; 4] = ["--arrays", "2", "--sectors", "1000"];
const SIX_DOMAINS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

fn assert_domain_limit(status: &ClusterStatus, hosts: &[TestHost]) {
    let get_domain = |name: &str| &hosts.iter().find(|host| host.name == name).unwrap().domain;
    for (array, host) in status.arrays.iter().flat_map(|array| hosts.iter().map(move |host| (array, host))) {
        assert!(array.members.iter().filter(|member| *get_domain(&member.host) == host.domain).count() <= 3);
    }
}

fn get_host_pids(cluster: &TestCluster, name: &str) -> Vec<u32> {
    cluster
        .wait_for_status(|status| status.hosts.iter().any(|host| host.name == name && host.error.is_none()))
        .iter_members()
        .filter(|member| member.host == name)
        .filter_map(|member| member.pid)
        .collect()
}

#[test]
fn too_few_domains_and_too_little_memory_are_refused() {
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "D"], "");
    let arguments = [&SMALL_VOLUME[..], &["--parity=3"]].concat();
    assert_refusal(deployment.run_create(&arguments), "need 5 domains, but the eligible hosts span 4");
    let deployment = TestDeployment::start(&["a", "b", "B"], "");
    assert_refusal(deployment.run_create(&SMALL_VOLUME), "need 3 domains, but the eligible hosts span 2");
    let deployment = TestDeployment::start(&SIX_DOMAINS[..5], "memory_mib = 16");
    assert_refusal(deployment.run_create(&SMALL_VOLUME), "does not fit in memory");
    assert_eq!(deployment.hosts.iter().map(TestHost::count_enclaves).sum::<usize>(), 0);
}

#[test]
fn the_spare_limit_is_lowered_until_the_volume_fits() {
    // Each of a host's 3 home members gets 34 MiB: 4 of overhead, 23.3 of table and counters, and 6.7 for spares.
    // Each of its 3 cache members gets 4.
    let deployment = TestDeployment::start(&SIX_DOMAINS[..5], "memory_mib = 114");
    let arguments = ["--arrays=1", "--cache-lines=1", "--sectors", "50000"];
    assert_refusal(
        deployment.run_create(&[&arguments[..], &["--spare-limit", "12500"]].concat()),
        "does not fit",
    );
    let (cluster, _hosts) = deployment.create_volume(&arguments);
    assert!(
        cluster.wait_for_reports().arrays[0].members.iter().all(|member| member.report.spare_limit == 6250)
    );
}

#[test]
fn the_spare_limit_is_lowered_before_a_small_host_is_left_out() {
    // A home member needs 81 MiB with a spare per sector and 54 with half as many, and a cache member needs 4.
    let domains = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"];
    let ip = crate::support::deployment::allocate_loopback_ip();
    let configure_host = |index: usize| (ip, format!("memory_mib = {}", [180, 64][index % 2]));
    let arguments = ["--arrays=1", "--cache-lines=1", "--sectors", "50000"];
    let (cluster, _hosts) = TestDeployment::start_with(&domains, configure_host).create_volume(&arguments);
    let status = cluster.wait_for_reports();
    for array in &status.arrays {
        assert_eq!(BTreeSet::from_iter(array.members.iter().map(|member| &member.host)).len(), 13);
    }
    assert!(status.arrays[0].members.iter().all(|member| member.report.spare_limit == 25_000));
}

#[test]
fn a_domain_fails_and_its_restarted_hosts_resume_their_slots() {
    let (cluster, mut hosts) =
        TestDeployment::start(&["a", "a", "b", "c", "d", "e"], "").create_volume(&SMALL_VOLUME);
    assert_domain_limit(&cluster.wait_for_reports(), &hosts);
    let load = UpdateLoad::start(cluster.attach());
    assert_success(cluster.run(&["check-restart", "h0", "h1", "--margin", "0"]));
    assert_refusal(cluster.run(&["check-restart", "h0", "h1"]), "--margin is 1");

    hosts[..2].iter_mut().for_each(TestHost::kill);
    load.wait_for_progress();
    assert_refusal(cluster.run(&["check-restart", "h2", "--margin", "0"]), "could lose its data");
    hosts[..2].iter_mut().for_each(TestHost::start);
    cluster.wait_until_healthy();
    load.verify_with(|| cluster.attach());
}

#[test]
fn reinstalled_hosts_take_their_slots_and_builds_from_the_others() {
    let (cluster, mut hosts) = TestDeployment::start(&SIX_DOMAINS[..5], "").create_volume(&SMALL_VOLUME);
    let load = UpdateLoad::start(cluster.attach());
    for host in &mut hosts {
        host.kill();
        host.remove_state();
        host.start();
        cluster.wait_until_healthy();
    }
    load.verify_with(|| cluster.attach());

    assert_success(cluster.run(&["down", "--yes"]));
    assert_eq!(hosts.iter().map(TestHost::count_enclaves).sum::<usize>(), 0);
    assert_success(cluster.run(&["create", "--arrays", "1"]));
}

#[test]
fn a_dead_host_is_replaced_and_starts_nothing_when_it_returns() {
    let (cluster, mut hosts) = TestDeployment::start(&SIX_DOMAINS, "").create_volume(&SMALL_VOLUME);
    let load = UpdateLoad::start(cluster.attach());
    assert_refusal(cluster.run(&["move", "--from", "h0", "--dead"]), "not dead");
    hosts[0].kill();
    assert_refusal(cluster.run(&["move", "--from", "h0"]), "pass --dead");
    assert_refusal(cluster.run(&["move", "--from", "h0", "--dead", "--to", "h1"]), "already holds 3 members");
    assert_success(cluster.run(&["move", "--from", "h0", "--dead"]));
    assert_domain_limit(&cluster.wait_until_healthy(), &hosts);

    hosts[0].start();
    wait_until("the returned host runs no enclave", || hosts[0].count_enclaves() == 0);
    // With three initial members down, a commit needs the moved members, whose addresses the signer was never given.
    assert!(!get_host_pids(&cluster, "h1").is_empty());
    hosts[1].kill();
    load.verify_with(|| cluster.attach());
}

#[test]
fn an_operator_needs_only_the_host_list_and_the_control_key() {
    let (cluster, mut hosts) = TestDeployment::start(&SIX_DOMAINS, "").create_volume(&SMALL_VOLUME);
    let load = UpdateLoad::start(cluster.attach());
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("keys")).unwrap();
    for file in ["hosts.toml", "keys/control.key"] {
        std::fs::copy(cluster.directory().join(file), directory.path().join(file)).unwrap();
    }
    hosts[0].kill();
    let mut command = crate::support::create_command("move", directory.path());
    assert_success(command.args(["--from", "h0", "--dead"]).output().unwrap());
    cluster.wait_until_healthy();
    for file in ["addresses.json", "layout.json"] {
        let read_file = |path: &std::path::Path| std::fs::read(path.join(file)).unwrap();
        assert!(read_file(directory.path()) == read_file(cluster.directory()), "{file} differs");
    }
    assert!(directory.path().join("builds").exists());
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_host_that_missed_a_move_stops_its_old_members() {
    let (cluster, hosts) = TestDeployment::start(&SIX_DOMAINS, "").create_volume(&SMALL_VOLUME);
    let load = UpdateLoad::start(cluster.attach());
    let pids = [get_host_pids(&cluster, "h0"), vec![hosts[0].pid()]].concat();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let output = cluster.run(&["move", "--from", "h0", "--dead"]);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_success(output);
    wait_until("the resumed host runs no enclave", || hosts[0].count_enclaves() == 0);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_retiring_host_gives_up_one_slot_per_array_at_a_time() {
    let (cluster, hosts) = TestDeployment::start(&SIX_DOMAINS, "").create_volume(&SMALL_VOLUME);
    let stale_copy = Cluster::open(cluster.directory()).unwrap();
    let load = UpdateLoad::start(cluster.attach());
    let before = cluster.wait_for_reports();
    assert_success(cluster.run(&["move", "--from", "h2", "--margin", "2"]));
    for (before, after) in
        before.arrays.iter().zip(&cluster.wait_for_status(ClusterStatus::is_healthy).arrays)
    {
        crate::support::assert_separate_joins(
            after,
            before.members.iter().filter(|member| member.host == "h2").count(),
        );
    }
    assert_domain_limit(&cluster.wait_until_healthy(), &hosts);
    assert_eq!(hosts[2].count_enclaves(), 0);
    assert_success(cluster.run(&["check-restart", "h2"]));

    // A signer with the first addresses finds the moved members by itself.
    let credential = stale_copy.load_credential().unwrap();
    load.verify_with(|| block_on(Volume::attach(&credential, &stale_copy.get_addresses())).unwrap());
    wait_until("the stale copy reports a healthy volume", || stale_copy.get_status().is_healthy());
}

#[test]
fn a_retiring_host_keeps_its_slots_while_another_host_is_unreachable() {
    let (cluster, mut hosts) =
        TestDeployment::start(&["a", "b", "c", "d", "e", "f", "g"], "").create_volume(&SMALL_VOLUME);
    let generation = cluster.cluster().get_layout().generation;
    hosts[6].kill();
    assert_refusal(
        cluster.run(&["move", "--from", "h0", "--margin", "2", "--timeout-seconds", "1"]),
        "on host h6 is not a voter",
    );
    assert_eq!(Cluster::open(cluster.directory()).unwrap().get_layout().generation, generation);
}

#[test]
fn a_new_volume_at_the_same_addresses_serves_no_old_credential() {
    // The range is below the ephemeral ports, and starts where this process's pid suggests.
    let is_free = |port: u16| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let candidates = (0..200).map(|index| 10_000 + ((std::process::id() + index) % 200) as u16 * 100);
    let first_port = candidates.into_iter().find(|&first| (first..first + 27).all(is_free)).unwrap();
    let deployment = TestDeployment::start(&["a"], &format!("ports = [{first_port}, {}]", first_port + 26));
    let path = deployment.directory.path().join("hosts.toml");
    std::fs::write(&path, format!("local = true\n{}", std::fs::read_to_string(&path).unwrap())).unwrap();
    let (cluster, mut hosts) = deployment.create_volume(&["--arrays", "1", "--sectors", "64"]);
    assert_success(cluster.write_sector(3, b"old"));
    let (credential, addresses) =
        (cluster.cluster().load_credential().unwrap(), cluster.cluster().get_addresses());
    assert_eq!(addresses.homes[0][0].as_tcp().unwrap().port(), first_port);

    hosts[0].kill();
    wait_until("the enclaves exit", || (first_port..first_port + 27).all(is_free));
    hosts[0].remove_state();
    assert_success(cluster.run(&["down"]));
    hosts[0].start();
    assert_success(cluster.run(&["create", "--arrays", "1", "--sectors", "64"]));
    assert_eq!(Cluster::open(cluster.directory()).unwrap().get_addresses(), addresses);
    let result = block_on(Volume::attach(&credential, &addresses)).and_then(|volume| volume.read(3).wait());
    let message = result.unwrap_err().to_string();
    assert!(message.contains("a new array was created at this address"), "{message}");
}

#[test]
fn a_host_without_a_layout_erases_only_the_volume_of_its_enclaves() {
    let (cluster, mut hosts) = TestDeployment::start(&SIX_DOMAINS[..5], "").create_volume(&SMALL_VOLUME);
    let pids = get_host_pids(&cluster, "h1");
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    hosts.iter().for_each(TestHost::remove_state);
    hosts.iter_mut().for_each(TestHost::start);

    let other = tempfile::tempdir().unwrap();
    std::fs::create_dir(other.path().join("keys")).unwrap();
    for file in ["hosts.toml", "keys/control.key"] {
        std::fs::copy(cluster.directory().join(file), other.path().join(file)).unwrap();
    }
    assert_refusal(create_command("down", other.path()).arg("--yes").output().unwrap(), "another volume");
    assert_eq!(get_host_pids(&cluster, "h1"), pids);
    assert_success(cluster.run(&["down", "--yes"]));
    assert!(hosts.iter().all(|host| host.directory().find_enclaves(&host.name).unwrap().is_empty()));
}

#[test]
fn requests_without_the_control_key_or_for_another_volume_change_nothing() {
    let (cluster, _hosts) = TestDeployment::start(&SIX_DOMAINS[..5], "").create_volume(&SMALL_VOLUME);
    assert_refusal(cluster.run(&["down"]), "pass --yes");
    assert_refusal(cluster.run(&["up"]), "describes a deployment");

    let other = tempfile::tempdir().unwrap();
    let copy_file = |name| std::fs::copy(cluster.directory().join(name), other.path().join(name)).unwrap();
    let run_down = || create_command("down", other.path()).arg("--yes").output().unwrap();
    assert_success(create_command("keygen", other.path()).output().unwrap());
    copy_file("hosts.toml");
    assert_refusal(run_down(), "different platform keys");
    copy_file("keys/control.key");
    assert_refusal(run_down(), "serves another volume");
    assert_refusal(create_command("create", other.path()).output().unwrap(), "serves another volume");
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.restart_count == 0));
}

#[test]
fn the_slots_of_a_dead_host_move_only_where_their_spares_fit() {
    // Three members of each array fit in 98 MiB only without their spares.
    let arguments = ["--arrays=1", "--cache-lines=1", "--sectors", "50000", "--spare-limit", "6250"];
    let domains = ["a", "b", "c", "d", "e", "f", "g"];
    let (cluster, mut hosts) = TestDeployment::start(&domains, "memory_mib = 98").create_volume(&arguments);
    hosts[0].kill();
    assert_refusal(cluster.run(&["move", "--from", "h0", "--dead"]), "does not fit in memory");
}
