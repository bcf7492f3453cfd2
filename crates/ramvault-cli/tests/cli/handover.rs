//! `upgrade` and `move` fill a successor before its incumbent leaves.

mod memory_limits;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::process::{Child, Stdio};

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{ENCLAVE, Signal, TestCluster, assert_success, send_signal, wait_until};
use ramvault_host::{Build, Cluster, ClusterDirectory, ClusterStatus, SlotStatus, VolumeOptions};
use ramvault_protocol::MemberConfig;

const SEVEN_DOMAINS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const SECTOR_COUNT: u32 = 1000;

/// A home's copy takes `copy_seconds`, or at 0 has no fixed rate.
fn start_deployment(copy_seconds: u32) -> (TestCluster, Vec<TestHost>) {
    start_deployment_with(copy_seconds, None)
}

fn start_deployment_with(
    copy_seconds: u32,
    members_per_enclave: Option<NonZeroUsize>,
) -> (TestCluster, Vec<TestHost>) {
    let TestDeployment { directory, hosts } = TestDeployment::start(&SEVEN_DOMAINS, "");
    let max_refill_rate = SECTOR_COUNT.checked_div(copy_seconds).and_then(NonZeroU32::new);
    let options = VolumeOptions {
        array_count: 1,
        members_per_enclave,
        sector_count: SECTOR_COUNT.into(),
        member_config: MemberConfig { max_refill_rate, ..MemberConfig::default() },
        ..VolumeOptions::default()
    };
    let cluster_directory = ClusterDirectory::new(directory.path());
    let build = Build::sign(Path::new(ENCLAVE), 1, &cluster_directory.load_release_key().unwrap()).unwrap();
    Cluster::create(&cluster_directory, &options, &build, &|_, _, _| ()).unwrap();
    (TestCluster::adopt(directory), hosts)
}

fn count_events(status: &ClusterStatus, name: &str) -> u64 {
    status.iter_members().filter_map(|member| member.report.counters.get(name)).sum()
}

/// Returns array 0's member of `slot` and the pid of its successor, once that has some ranges and lacks others.
fn wait_for_partial_copy(cluster: &TestCluster, slot: usize) -> (SlotStatus, u32) {
    let mut result = None;
    wait_until("a successor fills", || {
        let member = cluster.get_status().arrays[0].members[slot].clone();
        let successor =
            member.get_successor().filter(|successor| (0.01..0.7).contains(&successor.refill_progress));
        result = successor
            .filter(|_| member.has_answered())
            .and_then(|successor| successor.pid)
            .map(|pid| (member.clone(), pid));
        result.is_some()
    });
    result.unwrap()
}

/// Starts a copy of 8 s, and ends the command, so that only array 0 slot 0 and the cache array's are replaced.
fn start_slow_upgrade() -> (TestCluster, Vec<TestHost>, UpdateLoad, (SlotStatus, u32)) {
    let (cluster, hosts) = start_deployment(8);
    let load = UpdateLoad::start(cluster.attach());
    let command = cluster.command("upgrade").arg(cluster.sign_second_release()).spawn().unwrap();
    let copy = wait_for_partial_copy(&cluster, 0);
    stop_command(command);
    (cluster, hosts, load, copy)
}

fn stop_command(mut command: Child) {
    command.kill().unwrap();
    command.wait().unwrap();
}

/// Returns the pid of array 0 slot 0, once that runs release 2 and the signer reaches it.
fn wait_for_swap(cluster: &TestCluster) -> u32 {
    wait_until("the successor votes", || {
        let member = &cluster.get_status().arrays[0].members[0];
        member.release == 2 && member.is_healthy() && member.report.is_signer_connected
    });
    cluster.get_pid(0, 0)
}

#[test]
fn an_upgrade_under_load_decodes_no_range_and_keeps_every_address() {
    let (cluster, _hosts) = start_deployment(0);
    let (load, addresses) = (UpdateLoad::start(cluster.attach()), cluster.cluster().get_addresses());
    let output = cluster.run(&["upgrade", &cluster.sign_second_release()]);
    assert!(!String::from_utf8_lossy(&output.stderr).contains("stopped before"));
    assert_success(output);
    let status = cluster.wait_for_status(ClusterStatus::is_healthy);
    // A vacancy and a join would be two records for each slot.
    for array in &status.arrays {
        assert!(array.members[0].report.segment < 2 * 13, "segment {}", array.members[0].report.segment);
    }
    assert!(status.iter_members().all(|member| member.release == 2));
    assert!(count_events(&status, "copied_log_writes") > 0);
    assert_eq!(cluster.cluster().get_addresses(), addresses);
    load.verify_with(|| cluster.attach());
}

#[test]
fn an_array_is_healthy_while_a_moved_slot_fills() {
    let (cluster, _hosts) = start_deployment(5);
    let load = UpdateLoad::start(cluster.attach());
    let source = cluster.wait_for_reports().arrays[0].members[0].host.clone();
    let command = cluster.command("move").args(["--from", &source]).stdout(Stdio::piped()).spawn().unwrap();
    let (incumbent, successor_pid) = wait_for_partial_copy(&cluster, 0);
    assert!(incumbent.is_healthy() && incumbent.host == source);
    assert_success(command.wait_with_output().unwrap());
    assert!(
        cluster.wait_for_status(ClusterStatus::is_healthy).iter_members().all(|member| member.host != source)
    );
    assert_eq!(cluster.get_pid(0, 0), successor_pid);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_restarted_daemon_adopts_the_incumbent_and_its_successor() {
    let (cluster, mut hosts, load, (incumbent, successor_pid)) = start_slow_upgrade();
    let host = hosts.iter_mut().find(|host| host.name == incumbent.host).unwrap();
    host.kill_daemon();
    host.start();
    assert_eq!(wait_for_swap(&cluster), successor_pid);
    wait_until("the incumbent has exited", || {
        !host.directory().find_enclaves(&host.name).unwrap().contains(&incumbent.pid.unwrap())
    });
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_successor_that_dies_is_started_again_and_its_incumbent_votes_meanwhile() {
    let (cluster, _hosts, load, (incumbent, first_pid)) = start_slow_upgrade();
    send_signal(first_pid, Signal::KILL);
    wait_until("another successor fills", || wait_for_partial_copy(&cluster, 0).1 != first_pid);
    let (member, second_pid) = wait_for_partial_copy(&cluster, 0);
    assert!(member.is_healthy() && member.pid == incumbent.pid);
    assert_eq!(wait_for_swap(&cluster), second_pid);
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_successor_whose_incumbent_dies_takes_the_slot_and_its_port() {
    let (cluster, _hosts, load, (incumbent, successor_pid)) = start_slow_upgrade();
    send_signal(incumbent.pid.unwrap(), Signal::KILL);
    assert_eq!(wait_for_swap(&cluster), successor_pid);
    load.verify_with(|| cluster.attach());
}

#[test]
fn the_cache_array_recovers_from_four_crashes_beside_a_successor() {
    let (cluster, _hosts) = start_deployment_with(8, Some(NonZeroUsize::MIN));
    assert_success(cluster.write_sector(1, b"kept"));
    let command = cluster.command("upgrade").arg(cluster.sign_second_release()).spawn().unwrap();
    cluster.wait_for_status(|status| {
        status.arrays[1].members[0].get_successor().is_some_and(|successor| successor.refill_progress > 0.0)
    });
    stop_command(command);
    cluster.kill_members(&[(1, 0), (1, 1), (1, 2), (1, 3)]);
    cluster.wait_for_status(|status| count_events(status, "majority_seals") > 0 && status.is_healthy());
    assert!(assert_success(cluster.read_sector(1)).starts_with(b"kept"));
}

#[test]
fn a_host_without_memory_for_a_second_table_stops_its_members_first_and_says_so() {
    let (cluster, mut hosts) = start_deployment(0);
    let load = UpdateLoad::start(cluster.attach());
    let path = hosts[0].directory().get_deployment_path();
    let text =
        std::fs::read_to_string(&path).unwrap().replace("name = \"h0\"", "name = \"h0\"\nmemory_mib = 1");
    std::fs::write(&path, text).unwrap();
    hosts[0].kill_daemon();
    hosts[0].start();
    let output = cluster.run(&["upgrade", &cluster.sign_second_release()]);
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_success(output);
    assert!(message.contains("on host h0: a second table needs"), "{message}");
    for member in cluster.wait_for_status(ClusterStatus::is_healthy).iter_members() {
        assert_eq!((member.release, member.stop_first_cause.is_some()), (2, member.host == "h0"));
    }
    load.verify_with(|| cluster.attach());
}

/// Open: the host cannot hold both enclaves (`journal/prefill.md`).
#[test]
#[should_panic(expected = "the slot was down for a refill")]
fn a_host_without_memory_for_a_second_table_keeps_its_slots_up_during_an_upgrade() {
    let (cluster, mut hosts) = start_deployment(0);
    for host in &mut hosts {
        let path = host.directory().get_deployment_path();
        let text = std::fs::read_to_string(&path).unwrap().replace("[[host]]", "[[host]]\nmemory_mib = 1");
        std::fs::write(&path, text).unwrap();
        host.kill_daemon();
        host.start();
    }
    cluster.wait_until_healthy();
    crate::planned_work::begin_upgrade(&cluster, &cluster.sign_second_release(), None, |_| ());
    let mut successor = None;
    wait_until("a voter runs release 2", || {
        let status = cluster.get_status();
        successor = status.iter_members().find(|member| member.release == 2 && member.is_voter()).cloned();
        successor.is_some()
    });
    assert_eq!(successor.unwrap().stop_first_cause, None, "the slot was down for a refill");
}
