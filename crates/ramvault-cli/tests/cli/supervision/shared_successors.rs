//! The successor of a shared enclave starts at its host's spare address, and ends up at the primary one.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use ramvault_host::{
    Build, Cluster, ClusterDirectory, ClusterStatus, SlotStatus, StandbyPolicy, VolumeOptions,
};
use ramvault_protocol::MemberConfig;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{
    ENCLAVE, Signal, TestCluster, assert_success, is_running, send_signal, wait_until, wait_with_timeout,
};

const HOME_SECTOR_COUNT: u32 = 1000;
const CACHE: usize = 2;
const MAX_ENCLAVE_COUNT: usize = 4;

/// On five hosts, each enclave has a member of both homes and of the cache array. A home's copy takes `copy_seconds`.
struct Fixture {
    load: UpdateLoad,
    cluster: TestCluster,
    hosts: Vec<TestHost>,
}

impl Fixture {
    /// With `copy_seconds` 0, a copy has no fixed rate.
    fn start(copy_seconds: u32) -> Self {
        let TestDeployment { directory, hosts } = TestDeployment::start(&["a", "b", "c", "d", "e"], "");
        let max_refill_rate = HOME_SECTOR_COUNT.checked_div(copy_seconds).and_then(NonZeroU32::new);
        let options = VolumeOptions {
            array_count: CACHE,
            sector_count: CACHE as u64 * u64::from(HOME_SECTOR_COUNT),
            members_per_enclave: None,
            member_config: MemberConfig { max_refill_rate, ..MemberConfig::default() },
            standby_policy: StandbyPolicy { count: 0, grace_seconds: 1 },
            ..VolumeOptions::default()
        };
        let cluster_directory = ClusterDirectory::new(directory.path());
        let build =
            Build::sign(Path::new(ENCLAVE), 1, &cluster_directory.load_release_key().unwrap()).unwrap();
        Cluster::create(&cluster_directory, &options, &build, &|_, _, _| ()).unwrap();
        let cluster = TestCluster::adopt(directory);
        assert_eq!(BTreeSet::from_iter(cluster.list_member_pids()).len(), 13);
        Self { load: UpdateLoad::start(cluster.attach()), cluster, hosts }
    }

    fn spawn_upgrade(&self, release: u32) -> std::process::Child {
        let path = self.cluster.directory().join(format!("release-{release}")).to_str().unwrap().to_owned();
        std::fs::write(&path, [std::fs::read(ENCLAVE).unwrap(), release.to_le_bytes().into()].concat())
            .unwrap();
        assert_success(self.cluster.run(&["sign", &path, "--release", &release.to_string()]));
        let mut command = self.cluster.command("upgrade");
        command.args([&path, "--margin=0"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    /// Runs `upgrade` until `condition` holds.
    fn upgrade_until(&self, release: u32, condition: impl Fn(&ClusterStatus) -> bool) -> ClusterStatus {
        let mut command = self.spawn_upgrade(release);
        let status = self.cluster.wait_for_status(condition);
        command.kill().and_then(|()| command.wait()).unwrap();
        status
    }

    /// Returns the pids of slot 0's two enclaves, when the cache array has swapped and the homes have not.
    fn upgrade_midway(&self) -> (u32, u32) {
        let status = self.upgrade_until(2, |status| find_split_pids(status).is_some());
        find_split_pids(&status).unwrap()
    }

    fn get_host(&mut self) -> &mut TestHost {
        let name = self.cluster.cluster().get_layout().arrays[0].members[0].host.clone();
        self.hosts.iter_mut().find(|host| host.name == name).unwrap()
    }

    /// Returns the pid of slot 0's enclave, once it is the only one, runs `release`, and has left the spare address.
    fn wait_for_one_enclave(&mut self, release: u32) -> u32 {
        let status = self.cluster.wait_for_status(|status| {
            let pid = status.arrays[0].members[0].pid;
            let is_settled = |member: &SlotStatus| {
                (member.pid, member.release) == (pid, release)
                    && member.has_answered()
                    && member.pending_leave.is_none()
            };
            status.is_healthy() && status.arrays.iter().all(|array| is_settled(&array.members[0]))
        });
        let (layout, host) = (self.cluster.cluster().get_layout(), self.get_host());
        let enclave_count = layout.arrays[0].members.iter().filter(|member| member.host == host.name).count();
        wait_until("the spare address is free", || {
            host.directory().find_enclaves(&host.name).unwrap().len() == enclave_count
                && TcpStream::connect(layout.spare_addresses[&host.name]).is_err()
        });
        TcpStream::connect(layout.arrays[0].members[0].address).unwrap();
        status.arrays[0].members[0].pid.unwrap()
    }

    /// Verifies every counter with as few members as can serve, which include those of slot 0.
    fn verify_counters(self) {
        let Self { load, cluster, mut hosts } = self;
        let layout = cluster.cluster().get_layout();
        let count_slots =
            |name: &str| layout.arrays[0].members.iter().filter(|member| member.host == name).count();
        let is_victim = |host: &&mut TestHost| {
            host.name != layout.arrays[0].members[0].host && count_slots(&host.name) == 3
        };
        cluster.wait_until_healthy();
        hosts.iter_mut().find(is_victim).unwrap().kill();
        load.verify_with(|| cluster.attach());
    }
}

/// Returns the pids of the homes' and of the cache array's voters in slot 0, if they differ.
fn find_split_pids(status: &ClusterStatus) -> Option<(u32, u32)> {
    let [home, cache] = [0, CACHE].map(|array| &status.arrays[array].members[0]);
    home.pid
        .zip(cache.pid)
        .filter(|(first, second)| first != second && cache.has_answered() && cache.is_voter())
}

#[test]
fn an_upgrade_swaps_every_member_with_at_most_four_enclaves_on_a_host() {
    let mut fixture = Fixture::start(0);
    let addresses = fixture.cluster.cluster().get_addresses();
    let (mut command, mut max_count) = (fixture.spawn_upgrade(2), 0);
    while command.try_wait().unwrap().is_none() {
        let counts = fixture.hosts.iter().map(|host| list_children(host.pid()).len());
        max_count = counts.fold(max_count, usize::max);
        std::thread::sleep(Duration::from_millis(2));
    }
    assert_success(command.wait_with_output().unwrap());
    assert_eq!(max_count, MAX_ENCLAVE_COUNT);
    fixture.wait_for_one_enclave(2);
    // A vacancy and a join would be two records for each slot.
    for array in &fixture.cluster.wait_for_reports().arrays {
        assert!(array.members[0].report.segment < 2 * 13, "segment {}", array.members[0].report.segment);
    }
    assert_eq!(fixture.cluster.cluster().get_addresses(), addresses);
    fixture.verify_counters();
}

/// Unlike `find_enclaves`, it takes none of an enclave's few control connections.
fn list_children(pid: u32) -> Vec<String> {
    let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let lists = tasks.filter_map(|task| std::fs::read_to_string(task.path().join("children")).ok());
    let pids = BTreeSet::from_iter(
        lists.flat_map(|list| Vec::from_iter(list.split_whitespace().map(str::to_owned))),
    );
    pids.into_iter().filter(|pid| is_running(pid.parse().unwrap())).collect()
}

#[test]
fn a_restarted_daemon_finishes_the_replacement() {
    let mut fixture = Fixture::start(8);
    let (old_pid, new_pid) = fixture.upgrade_midway();
    fixture.get_host().kill_daemon();
    fixture.get_host().start();
    assert_eq!(fixture.wait_for_one_enclave(2), new_pid);
    wait_until("the enclave has exited", || !is_running(old_pid));
    fixture.verify_counters();
}

#[test]
fn the_successor_takes_the_port_of_an_enclave_that_dies_midway() {
    let mut fixture = Fixture::start(8);
    let (old_pid, new_pid) = fixture.upgrade_midway();
    send_signal(old_pid, Signal::KILL);
    assert_eq!(fixture.wait_for_one_enclave(2), new_pid);
    fixture.verify_counters();
}

#[test]
fn a_successor_that_dies_midway_starts_again_while_the_old_members_vote() {
    let mut fixture = Fixture::start(8);
    let (old_pid, new_pid) = fixture.upgrade_midway();
    send_signal(new_pid, Signal::KILL);
    fixture.cluster.wait_for_status(|status| {
        find_split_pids(status)
            .is_some_and(|(home_pid, cache_pid)| home_pid == old_pid && cache_pid != new_pid)
            && status.is_healthy()
    });
    assert!(![old_pid, new_pid].contains(&fixture.wait_for_one_enclave(2)));
    fixture.verify_counters();
}

#[test]
fn a_successor_that_hangs_midway_loses_its_voters_to_the_old_enclave_and_starts_again() {
    let mut fixture = Fixture::start(8);
    let (old_pid, new_pid) = fixture.upgrade_midway();
    send_signal(new_pid, Signal::STOP);
    assert!(![old_pid, new_pid].contains(&fixture.wait_for_one_enclave(2)));
    wait_until("the enclave has exited", || !is_running(new_pid));
    fixture.verify_counters();
}

#[test]
#[should_panic(expected = "timed out waiting until one of the hung enclaves is killed")]
fn a_hung_shared_enclave_is_replaced_although_its_successor_hangs_too() {
    let fixture = Fixture::start(60);
    let (hung_pid, new_pid) = pause_enclave(&fixture);
    send_signal(new_pid, Signal::STOP);
    // With a grace period of 1 s, an enclave counts as hung after 12 s.
    wait_with_timeout("one of the hung enclaves is killed", Duration::from_secs(30), || {
        !is_running(hung_pid) || !is_running(new_pid)
    });
}

/// The daemon cannot ask it where it listens.
#[test]
fn an_adopted_successor_that_hangs_alone_at_the_spare_address_is_replaced() {
    let mut fixture = Fixture::start(8);
    let (old_pid, new_pid) = fixture.upgrade_midway();
    fixture.get_host().kill_daemon();
    send_signal(new_pid, Signal::STOP);
    send_signal(old_pid, Signal::KILL);
    fixture.get_host().start();
    wait_until("the hung successor is killed", || !is_running(new_pid));
    fixture.wait_for_one_enclave(2);
    fixture.verify_counters();
}

#[test]
fn a_third_build_starts_once_one_of_two_enclaves_has_taken_all_members() {
    let mut fixture = Fixture::start(8);
    let (old_pid, new_pid) = fixture.upgrade_midway();
    let cluster = fixture.cluster.cluster();
    fixture.upgrade_until(3, |_| cluster.get_layout().arrays[CACHE].members[0].certificate.release == 3);
    assert!(![old_pid, new_pid].contains(&fixture.wait_for_one_enclave(3)));
    fixture.verify_counters();
}

/// Pauses the enclave of slot 0. Returns its pid and its successor's, once only the cache array has replaced its member.
fn pause_enclave(fixture: &Fixture) -> (u32, u32) {
    send_signal(fixture.cluster.get_pid(0, 0), Signal::STOP);
    find_split_pids(&fixture.cluster.wait_for_status(|status| find_split_pids(status).is_some())).unwrap()
}

#[test]
fn a_hung_enclave_is_killed_once_all_its_members_are_replaced() {
    let mut fixture = Fixture::start(5);
    let (hung_pid, new_pid) = pause_enclave(&fixture);
    assert_eq!(fixture.wait_for_one_enclave(1), new_pid);
    wait_until("the enclave has exited", || !is_running(hung_pid));
    fixture.verify_counters();
}

#[test]
fn a_hung_enclave_with_one_replaced_member_survives_and_takes_it_back() {
    let mut fixture = Fixture::start(60);
    let (hung_pid, new_pid) = pause_enclave(&fixture);
    let host = fixture.get_host();
    let log_path = host.directory().get_log_path(&host.name);
    wait_until("the host has a proof for the cache array's member", || {
        std::fs::read_to_string(&log_path).unwrap().contains("ending a replaced member")
    });
    std::thread::sleep(Duration::from_secs(2));
    assert!(is_running(hung_pid), "the host has killed the voters of the homes");
    send_signal(hung_pid, Signal::CONT);
    assert_eq!(fixture.wait_for_one_enclave(1), hung_pid);
    wait_until("the enclave has exited", || !is_running(new_pid));
    fixture.verify_counters();
}

#[test]
fn a_new_signer_finds_the_members_at_the_spare_address() {
    let fixture = Fixture::start(60);
    let pids = fixture.upgrade_midway();
    let Fixture { load, cluster, hosts: _hosts } = fixture;
    load.verify_with(|| cluster.attach());
    let _volume = cluster.attach();
    let status = cluster
        .wait_for_status(|status| status.iter_members().all(|member| member.report.is_signer_connected));
    assert_eq!(find_split_pids(&status), Some(pids));
}
