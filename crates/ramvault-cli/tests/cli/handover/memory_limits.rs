//! A host keeps its daemon, members, standbys and successors within its memory.

use std::fs::{self, File};
use std::num::{NonZeroU32, NonZeroUsize};
use std::process::Command;

use ramvault_harness::fleet::run_program;
use ramvault_host::{ArrayRole, ArrayStatus, Build, Cluster, ClusterDirectory, StandbyPolicy, VolumeOptions};
use ramvault_protocol::MemberConfig;

use super::{SECTOR_COUNT, SEVEN_DOMAINS, stop_command};
use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::enclave::read_process_number;
use crate::support::privileges::run_in_namespaces;
use crate::support::{ENCLAVE, TestCluster, assert_refusal, assert_success, wait_until};

/// A home member has 21.7 MiB of table and counters, 42.7 of spares and 4 of overhead: 68.5 in all. A cache
/// member has only the overhead.
const VOLUME: [&str; 6] = ["--arrays=1", "--cache-lines=1", "--sectors", "50000", "--spare-limit", "50000"];

/// Affects only the calling test's mount namespace. The value does not fall as memory is used.
fn set_available_memory(mib: u64) {
    fs::write("/run/meminfo", format!("MemAvailable: {} kB\n", mib << 10)).unwrap();
    run_program(Command::new("mount").args(["--bind", "/run/meminfo", "/proc/meminfo"])).unwrap();
}

#[test]
fn a_daemon_transfers_verifies_and_restores_a_build_without_holding_it_in_memory() {
    let (cluster, mut hosts) =
        TestDeployment::start(&SEVEN_DOMAINS[..5], "").create_volume(&["--arrays", "1", "--sectors", "64"]);
    let path = cluster.directory().join("padded").to_str().unwrap().to_owned();
    let build_bytes = fs::copy(ENCLAVE, &path).unwrap().max(64 << 20) + 1;
    File::options().write(true).open(&path).unwrap().set_len(build_bytes).unwrap();
    assert_success(cluster.run(&["sign", &path, "--release", "2"]));
    assert_success(cluster.run(&["upgrade", &path, "--margin", "2"]));

    // One host restores the build from its open file, and another downloads it.
    let get_builds_path = |host: &TestHost| host.directory().path().join("builds");
    hosts[1].kill_daemon();
    for host in &hosts[..2] {
        fs::rename(get_builds_path(host), host.directory().path().join("removed")).unwrap();
    }
    hosts[1].start();
    let measurement = Build::load(path.as_ref()).unwrap().certificate().measurement;
    for host in &hosts {
        let stored_path = get_builds_path(host).join(format!("{measurement}/ramvault-enclave"));
        wait_until("the host has the build", || stored_path.exists());
    }
    for host in &hosts {
        let peak_bytes = read_process_number(host.pid(), "status", "VmHWM:").unwrap() << 10;
        assert!(
            peak_bytes < build_bytes,
            "{} used {peak_bytes} bytes for a build of {build_bytes}",
            host.name
        );
    }
}

#[test]
fn placement_reserves_memory_for_the_daemon_and_for_refills() {
    run_in_namespaces(|| {
        // Three members of each array leave 5 MiB.
        set_available_memory(223);
        let deployment = TestDeployment::start(&SEVEN_DOMAINS[..5], "");
        assert_refusal(deployment.run_create(&VOLUME), "does not fit in memory");
    });
}

#[test]
fn the_shared_code_of_members_is_no_room_for_standbys() {
    run_in_namespaces(|| {
        const AVAILABLE_MIB: usize = 132;
        set_available_memory(AVAILABLE_MIB as u64);
        let (cluster, hosts) = TestDeployment::start(&SEVEN_DOMAINS, "").create_volume(&[
            "--arrays=3",
            "--cache-lines=1",
            "--sectors",
            "21000",
            "--spare-limit",
            "7000",
        ]);
        let status = cluster.wait_for_reports();
        for host in &hosts {
            let compute_planned_mib = |array: &ArrayStatus| {
                let members = array.members.iter().map(|member| &member.host);
                let standbys = array.standbys.iter().map(|standby| &standby.host);
                let member_mib = if array.role == ArrayRole::Home { 13 } else { 4 };
                member_mib * members.chain(standbys).filter(|name| **name == host.name).count()
            };
            let planned_mib: usize = status.arrays.iter().map(compute_planned_mib).sum();
            // The fixed value hides the heaps of the members, for which one more standby is allowed.
            assert!(
                planned_mib <= AVAILABLE_MIB - 32 + 13,
                "{} MiB are planned on {}",
                planned_mib,
                host.name
            );
        }
    });
}

#[test]
fn successors_get_neither_the_spares_nor_the_unwritten_tables_of_members() {
    run_in_namespaces(|| {
        // Beyond its reserve and its cache members, a host has 213 MiB: room for three members,
        // or for two and a second table.
        set_available_memory(261);
        let arguments = [&VOLUME[..], &["--standbys", "0"]].concat();
        let (cluster, _hosts) = TestDeployment::start(&SEVEN_DOMAINS[..5], "").create_volume(&arguments);
        assert_success(cluster.run(&["upgrade", &cluster.sign_second_release(), "--margin", "2"]));
        let status = cluster.wait_for_status(|status| status.is_healthy());
        for host in &status.hosts {
            let members =
                Vec::from_iter(status.arrays[0].members.iter().filter(|member| member.host == host.name));
            let has_stopped_first = members.iter().any(|member| member.stop_first_cause.is_some());
            assert_eq!(has_stopped_first, members.len() == 3, "{}", host.name);
        }
    });
}

/// A successor that waits for its margin behind a silent member keeps spares like any voter.
#[test]
fn a_successor_starts_only_with_memory_for_its_spares() {
    run_in_namespaces(|| {
        // Beyond its reserve and its cache members, a host has 180 MiB: room for two members and a table,
        // but not for three members.
        set_available_memory(223);
        let arguments = [&VOLUME[..], &["--standbys", "0"]].concat();
        let (cluster, _hosts) = TestDeployment::start(&SEVEN_DOMAINS, "").create_volume(&arguments);
        assert_success(cluster.run(&["upgrade", &cluster.sign_second_release()]));
        let status = cluster.wait_for_status(|status| status.is_healthy());
        for host in &status.hosts {
            let members =
                Vec::from_iter(status.arrays[0].members.iter().filter(|member| member.host == host.name));
            let has_stopped_first = members.iter().any(|member| member.stop_first_cause.is_some());
            assert_eq!(has_stopped_first, members.len() == 2, "{}", host.name);
        }
    });
}

#[test]
fn a_successor_returns_the_memory_of_a_standby_before_that_starts() {
    // A home enclave takes 5.3 MiB, and a cache enclave 4. Only h0 has room for two of each, and so for standbys.
    let domains = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"];
    let ip = crate::support::deployment::allocate_loopback_ip();
    let configure_host = |index| (ip, format!("memory_mib = {}", if index == 0 { 19 } else { 10 }));
    let TestDeployment { directory, mut hosts } = TestDeployment::start_with(&domains, configure_host);
    let options = VolumeOptions {
        array_count: 1,
        members_per_enclave: Some(NonZeroUsize::MIN),
        sector_count: SECTOR_COUNT.into(),
        cache_line_count: 1,
        // No copy of the home finishes during the test.
        member_config: MemberConfig { max_refill_rate: NonZeroU32::new(1), ..MemberConfig::default() },
        standby_policy: StandbyPolicy { count: 1, grace_seconds: 1 },
        ..VolumeOptions::default()
    };
    let cluster_directory = ClusterDirectory::new(directory.path());
    let build = Build::sign(ENCLAVE.as_ref(), 1, &cluster_directory.load_release_key().unwrap()).unwrap();
    Cluster::create(&cluster_directory, &options, &build, &|_, _, _| ()).unwrap();
    let cluster = TestCluster::adopt(directory);
    let command =
        cluster.command("upgrade").args([&cluster.sign_second_release(), "--margin", "2"]).spawn().unwrap();
    let get_successor_pid = || cluster.get_status().arrays[0].members[0].get_successor()?.pid;
    let mut successor_pid = None;
    wait_until("a successor starts", || {
        successor_pid = get_successor_pid();
        successor_pid.is_some()
    });
    stop_command(command);
    let (incumbent_pid, successor_pid) = (cluster.get_pid(0, 0), successor_pid.unwrap());

    hosts[1].kill();
    wait_until("the standby starts", || {
        let member = &cluster.get_status().arrays[0].members[1];
        member.host == "h0" && member.pid.is_some()
    });
    let pids = hosts[0].directory().find_enclaves("h0").unwrap();
    assert!(pids.contains(&incumbent_pid) && !pids.contains(&successor_pid), "{pids:?}");
    wait_until("the slot occupies it", || cluster.get_status().arrays[0].count_occupied_standbys() == 1);
}
