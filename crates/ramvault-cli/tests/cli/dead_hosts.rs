//! Deployments in which the hosts with most votes on the layout are gone.

use std::time::Instant;

use ramvault::block_on;
use ramvault_host::{ArrayState, Cluster, MemberLayout};

use crate::concurrent_operators::copy_directory;
use crate::support::deployment::{TestDeployment, TestHost, allocate_loopback_ip};
use crate::support::{TIMEOUT, TestCluster, assert_refusal, assert_success, create_command, wait_until};

/// Each host has its own domain and IP address, so that none takes a port that the layout lists for a dead one.
fn start_hosts(count: usize) -> TestDeployment {
    let domains = Vec::from_iter((0..count).map(|index| format!("d{index}")));
    let ips = Vec::from_iter(domains.iter().map(|_| allocate_loopback_ip()));
    TestDeployment::start_with(&Vec::from_iter(domains.iter().map(String::as_str)), |index| {
        (ips[index], String::new())
    })
}

fn join_names(hosts: &[TestHost]) -> String {
    Vec::from_iter(hosts.iter().map(|host| host.name.as_str())).join(",")
}

/// Kills the hosts of the first `count` of `members`, and takes them out of `hosts`.
fn kill_hosts<'a>(
    hosts: &mut Vec<TestHost>,
    members: impl IntoIterator<Item = &'a MemberLayout>,
    count: usize,
) -> Vec<TestHost> {
    let names = Vec::from_iter(members.into_iter().take(count).map(|member| &member.host));
    let mut dead_hosts = Vec::from_iter(hosts.extract_if(.., |host| names.contains(&&host.name)));
    dead_hosts.iter_mut().for_each(TestHost::kill);
    assert_eq!(dead_hosts.len(), count);
    dead_hosts
}

#[test]
fn a_declaration_lets_a_minority_decide_and_replaces_what_the_declared_hosts_decide() {
    let (cluster, mut survivors) =
        start_hosts(13).create_volume(&["--arrays=1", "--sectors=1000", "--standbys=0"]);
    let (outdated, base) = (copy_directory(cluster.directory()), cluster.cluster().get_layout());
    let mut dead_hosts = kill_hosts(&mut survivors, &base.arrays[0].members, 7);
    // Without the dead hosts, this one can never recover its votes.
    survivors[0].kill_daemon();
    std::fs::remove_file(survivors[0].directory().get_host_path(&survivors[0].name).join("votes.json"))
        .unwrap();
    survivors[0].start();
    let declare_dead = |names: &str| cluster.run(&["declare-dead", "--yes", "--hosts", names]);
    assert_refusal(declare_dead("h99"), "h99");
    assert_refusal(declare_dead(&survivors[1].name), "answers, so it is not dead");
    survivors[1].kill_daemon();
    assert_refusal(declare_dead(&survivors[1].name), "answers its peers");
    survivors[1].start();
    assert_refusal(declare_dead(&join_names(&dead_hosts[1..])), "every other host with a slot of array 0");
    let names = join_names(&dead_hosts);
    assert_refusal(cluster.run(&["declare-dead", "--hosts", &names]), "pass --yes");
    assert_success(declare_dead(&names));
    assert_success(declare_dead(&names));
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds=77"]));

    // The declared hosts return while the others are silent.
    survivors.iter_mut().for_each(TestHost::kill_daemon);
    dead_hosts.iter_mut().for_each(TestHost::start);
    let change_grace_period =
        |directory| create_command("assign-standbys", directory).arg("--grace-seconds=88").output().unwrap();
    assert_success(change_grace_period(outdated.path()));
    assert_eq!(Cluster::open(outdated.path()).unwrap().get_layout().generation, base.generation + 1);
    assert_refusal(change_grace_period(cluster.directory()), "must agree to layout generation");

    survivors.iter_mut().for_each(TestHost::start);
    let outdated = Cluster::open(outdated.path()).unwrap();
    wait_until("all hosts have the survivors' layout", || {
        let (status, layout) = (outdated.get_status(), outdated.get_layout());
        layout.standby_policy.grace_seconds == 77
            && status.hosts.iter().all(|host| host.layout_generation == Some(layout.generation))
    });
}

#[test]
fn a_second_volume_recovers_and_moves_after_the_hosts_of_the_first_have_died() {
    let (first, mut hosts) = start_hosts(26).create_volume(&["--arrays=1", "--sectors=1000"]);
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("create", directory.path());
    assert_success(command.args(["--sectors=1000", "--hosts-from"]).arg(first.directory()).output().unwrap());
    let second = TestCluster::adopt(directory);
    let volume = second.attach();
    volume.write(1, &[7; 4096]).wait().unwrap();
    block_on(volume.close()).unwrap();
    let layout = second.cluster().get_layout();
    let cache = layout.arrays.len() - 1;

    let keeps_standby =
        |member: &&MemberLayout| layout.arrays[2..].iter().any(|array| array.standbys[0].host == member.host);
    let first_members = layout.arrays[0].members.iter().filter(|member| !keeps_standby(member));
    let mut dead_hosts = kill_hosts(&mut hosts, first_members, 7);
    let mut lost_hosts = kill_hosts(&mut hosts, &layout.arrays[cache].members, 4);
    // Candidates on standbys give the arrays a quorum, so the layout need not change.
    wait_until("the second volume is recovered", || {
        second.run(&["recover", "--all", "--yes"]).status.success()
            && second.cluster().get_status().arrays[cache].state <= ArrayState::Degraded
    });
    assert_eq!(second.attach().read(1).wait().unwrap().data().unwrap()[..], [7; 4096]);

    let source = lost_hosts[0].name.clone();
    dead_hosts.append(&mut lost_hosts);
    assert_success(second.run(&["declare-dead", "--yes", "--hosts", &join_names(&dead_hosts)]));
    // The dead hosts cannot confirm the erasure.
    assert_refusal(first.run(&["down", "--force", "--yes"]), "the volume is removed from the layout");
    assert_success(second.run(&["move", "--dead", "--from", &source]));
}

#[test]
fn down_wipes_nothing_if_only_slots_on_dead_hosts_would_remain() {
    let (first, mut hosts) = start_hosts(26).create_volume(&["--arrays=1", "--sectors=64", "--standbys=0"]);
    let second = crate::volumes::add_volume(&first, &["--arrays=1", "--sectors=64"]);
    let volume = first.attach();
    volume.write(1, &[7; 4096]).wait().unwrap();
    block_on(volume.close()).unwrap();
    let layout = second.cluster().get_layout();
    let dead_hosts = kill_hosts(&mut hosts, &layout.arrays[2].members, 13);
    assert_success(first.run(&["declare-dead", "--yes", "--hosts", &join_names(&dead_hosts)]));
    assert_refusal(first.run(&["down", "--force", "--yes"]), "nothing was erased");
    assert_eq!(first.attach().read(1).wait().unwrap().data().unwrap()[..], [7; 4096]);

    // The dead hosts cannot confirm an erasure.
    for cluster in [&second, &first] {
        let output = cluster.run(&["down", "--force", "--yes"]);
        assert_refusal(output, "not every host was erased");
    }
}

/// Open: no fix is possible (`journal/layout-takeover.md`).
#[test]
#[should_panic(expected = "the declared hosts have decided a layout")]
fn hosts_that_were_declared_dead_decide_no_layout_behind_a_partition() {
    let (cluster, mut survivors) =
        start_hosts(5).create_volume(&["--arrays=1", "--sectors=64", "--standbys=0"]);
    let (outdated, base) = (copy_directory(cluster.directory()), cluster.cluster().get_layout());
    let mut dead_hosts = kill_hosts(&mut survivors, &base.arrays[0].members, 3);
    assert_success(cluster.run(&["declare-dead", "--yes", "--hosts", &join_names(&dead_hosts)]));
    survivors.iter_mut().for_each(TestHost::kill_daemon);
    dead_hosts.iter_mut().for_each(TestHost::start);
    // Hosts that have just started can be late.
    let (start, mut is_changed) = (Instant::now(), false);
    wait_until("the layout has changed or the attempts have ended", || {
        let output = create_command("assign-standbys", outdated.path()).arg("--grace-seconds=88").output();
        is_changed = output.unwrap().status.success();
        is_changed || start.elapsed() > TIMEOUT / 2
    });
    assert!(!is_changed, "the declared hosts have decided a layout");
}
