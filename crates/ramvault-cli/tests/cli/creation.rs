//! What `create` reserves.

use std::num::NonZeroUsize;
use std::sync::{Mutex, OnceLock};

use ramvault_host::{Build, Cluster, ClusterDirectory, VolumeOptions};

use crate::support::deployment::{TestDeployment, allocate_loopback_ip};
use crate::support::{ENCLAVE, Signal, assert_success, create_command, send_signal};

const DOMAINS: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Paused daemons stand in for those whose report of 700 homes is late (`journal/bugs/status-of-700-homes-fed-itself.md`).
#[test]
#[should_panic(expected = "an array has no standby")]
fn create_assigns_standbys_on_hosts_whose_last_report_is_late() {
    let TestDeployment { directory, hosts } = TestDeployment::start(&DOMAINS, "");
    let cluster_directory = ClusterDirectory::new(directory.path());
    let build = Build::sign(ENCLAVE.as_ref(), 1, &cluster_directory.load_release_key().unwrap()).unwrap();
    let paused_pids = OnceLock::new();
    // Only the two domains with two slots have room for a standby.
    let pause_standby_hosts = || {
        let layout = Cluster::open(directory.path()).unwrap().get_layout();
        let count_slots =
            |name| layout.arrays[0].members.iter().filter(|member| &member.host == name).count();
        let pids =
            Vec::from_iter(hosts.iter().filter(|host| count_slots(&host.name) < 3).map(|host| host.pid()));
        pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
        pids
    };
    let report_progress = |step: &str, ready_count, member_count| {
        if step == "waiting for voters" && ready_count == member_count {
            paused_pids.get_or_init(pause_standby_hosts);
        }
    };
    let options = VolumeOptions { array_count: 1, sector_count: 64, ..VolumeOptions::default() };
    let result = Cluster::create(&cluster_directory, &options, &build, &report_progress);
    paused_pids.get().into_iter().flatten().for_each(|&pid| send_signal(pid, Signal::CONT));
    let layout = result.unwrap().get_layout();
    assert!(layout.arrays.iter().all(|array| !array.standbys.is_empty()), "an array has no standby");
}

/// A home member has 21.7 MiB of table and counters, and by default 42.7 more for spares (`journal/scaling.md`).
#[test]
#[should_panic(expected = "the first volume's reserve for spares has taken the memory")]
fn the_default_reserve_for_spares_leaves_room_for_a_second_volume() {
    const VOLUME: [&str; 4] = ["--arrays=1", "--cache-lines=1", "--sectors=50000", "--standbys=0"];
    let create_two_volumes = |arguments: &[&str]| {
        let deployment = TestDeployment::start(&DOMAINS, "memory_mib = 230");
        let (cluster, _hosts) = deployment.create_volume(&[&VOLUME, arguments].concat());
        let directory = tempfile::tempdir().unwrap();
        let mut command = create_command("create", directory.path());
        command.arg("--hosts-from").arg(cluster.directory()).args(VOLUME).output().unwrap()
    };
    assert_success(create_two_volumes(&["--spare-limit=1563"]));
    let output = create_two_volumes(&[]);
    assert!(
        output.status.success(),
        "the first volume's reserve for spares has taken the memory: {output:?}"
    );
}

#[test]
fn a_reboot_during_create_leaves_no_volume_with_two_uses_of_one_port() {
    let ips = DOMAINS.map(|_| allocate_loopback_ip());
    let TestDeployment { directory, hosts } =
        TestDeployment::start_with(&DOMAINS, |index| (ips[index], "ports = [17401, 17440]".to_owned()));
    let cluster_directory = ClusterDirectory::new(directory.path());
    let build = Build::sign(ENCLAVE.as_ref(), 1, &cluster_directory.load_release_key().unwrap()).unwrap();
    let hosts = Mutex::new(hosts);
    // The 65 enclaves start in two batches. The rebooted host has forgotten the ports of the first one.
    let reboot_host = |step: &str, started_count, _| {
        if step == "starting enclaves" && started_count > 0 {
            let host = &mut hosts.lock().unwrap()[1];
            host.kill();
            host.start();
        }
    };
    let options = VolumeOptions {
        array_count: 9,
        sector_count: 64,
        members_per_enclave: NonZeroUsize::new(2),
        ..VolumeOptions::default()
    };
    let error = Cluster::create(&cluster_directory, &options, &build, &reboot_host).err().unwrap();
    assert!(!cluster_directory.get_layout_path().exists(), "the layout is saved: {error:#}");
    assert!(format!("{error:#}").contains("restarted"), "{error:#}");
    Cluster::create(&cluster_directory, &options, &build, &|_, _, _| ()).unwrap();
}
