//! `upgrade`, `move` and `restart-host` end a member only with its array's permission.

mod deployment_edits;
mod domain_limit;
mod dropped_standbys;
mod local_faults;
mod other_volumes;
mod restored_files;
mod voter_locations;

use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::updates::UpdateLoad;
use crate::support::{
    ENCLAVE, Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, send_signal, wait_until,
    wait_with_timeout,
};
use ramvault_host::{Build, Cluster, ClusterStatus, HOLD_DRAIN_STEP, MemberState, UpgradeOptions};
use voter_locations::{SLOW_REFILL_RATE, create_volume_with_spare_host, start_with_spare_host};

/// `create` adds the standbys in a second generation.
const CREATED_GENERATION: u64 = 2;

fn start_deployment(host_count: usize) -> (TestCluster, Vec<TestHost>) {
    let domains = &["a", "b", "c", "d", "e", "f", "g"][..host_count];
    TestDeployment::start(domains, "").create_volume(&["--arrays", "1", "--sectors", "1000"])
}

fn sign_second_release(cluster: &TestCluster, source: &Path) -> String {
    let path = cluster.directory().join("second").to_str().unwrap().to_owned();
    std::fs::write(&path, [std::fs::read(source).unwrap(), b"second".into()].concat()).unwrap();
    assert_success(cluster.run(&["sign", &path, "--release", "2"]));
    path
}

fn list_pids(status: &ClusterStatus) -> Vec<Option<u32>> {
    status.iter_members().map(|member| member.pid).collect()
}

fn count_host_processes(cluster: &TestCluster, name: &str) -> usize {
    let status = cluster.get_status();
    let members = status.iter_members().filter(|member| member.host == name);
    std::collections::BTreeSet::from_iter(members.filter_map(|member| member.pid)).len()
}

#[test]
fn planned_work_on_five_hosts_needs_an_explicit_margin() {
    let (cluster, _hosts) = start_deployment(5);
    let binary = sign_second_release(&cluster, Path::new(ENCLAVE));
    let pids = list_pids(&cluster.get_status());
    assert_refusal(
        cluster.run(&["upgrade", &binary]),
        "array 0 would have 12 of 13 members and needs 10, so it could lose 2 more, but not the 3 in failure \
         domain b; pass --margin 2",
    );
    assert_refusal(cluster.run(&["upgrade", &binary, "--margin", "3"]), "pass --margin 2");
    assert_refusal(cluster.run(&["restart-host", "h0", "--drain"]), "pass --margin 0");
    assert_eq!(list_pids(&cluster.wait_until_healthy()), pids);
    assert_eq!(cluster.cluster().get_layout().generation, CREATED_GENERATION);

    let load = UpdateLoad::start(cluster.attach());
    assert_success(cluster.run(&["upgrade", &binary, "--margin", "2"]));
    assert!(cluster.get_status().iter_members().all(|member| member.release == 2));
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_move_is_refused_if_any_of_its_steps_lacks_the_margin() {
    let (cluster, _hosts) = start_deployment(7);
    // The first slot would make a domain of 3, which the array could not lose while the second slot moves.
    assert_refusal(cluster.run(&["move", "--from", "h2", "--to", "h0,h1"]), "pass --margin 2");
    assert_eq!(Some(CREATED_GENERATION), cluster.get_status().hosts[0].layout_generation);
    assert_success(cluster.run(&["move", "--from", "h2"]));
}

#[test]
fn a_local_cluster_cannot_be_drained() {
    let cluster = TestCluster::start(1, 64);
    assert_refusal(
        cluster.run(&["restart-host", "local", "--drain", "--margin", "0"]),
        "would lose its data",
    );
}

#[test]
fn failed_upgrade_restarts_member_later() {
    resume_failed_upgrade(&[]);
}

#[test]
fn failed_upgrade_restarts_a_dedicated_enclave_later() {
    resume_failed_upgrade(&[crate::support::LITERAL]);
}

fn resume_failed_upgrade(layout_arguments: &[&str]) {
    let arguments = [&["--arrays", "1", "--sectors", "1000"], layout_arguments].concat();
    let (cluster, mut hosts) =
        TestDeployment::start(&["a", "b", "c", "d", "e"], "").create_volume(&arguments);
    assert_success(cluster.write_sector(7, b"marker"));
    let binary = sign_second_release(&cluster, Path::new(ENCLAVE));
    // A directory in place of the file fails each write, as a full disk does.
    let state_path = hosts[0].directory().get_host_path(&hosts[0].name).join("state.json");
    std::fs::remove_file(&state_path).unwrap();
    std::fs::create_dir(&state_path).unwrap();
    let pid = cluster.get_pid(0, 0);
    send_signal(pid, Signal::STOP);
    assert_refusal(
        cluster.run(&["upgrade", &binary, "--margin", "2", "--timeout-seconds", "1"]),
        "array 0 slot 0",
    );
    // A shared enclave has a member of the other array too.
    wait_until("the other array has settled", || {
        cluster.get_status().arrays[1]
            .members
            .iter()
            .all(|member| member.is_voter() || member.pid == Some(pid))
    });

    // The layout now replaces slot 0, which becomes one of the last 10 voters.
    hosts[1].kill();
    send_signal(pid, Signal::CONT);
    std::fs::remove_dir(&state_path).unwrap();
    wait_until("the array has refused, and the host has saved the layout", || {
        let member = &cluster.get_status().arrays[0].members[0];
        let refusal_reason = member.pending_leave.as_ref().and_then(|leave| leave.refusal_reason.as_ref());
        member.is_voter()
            && refusal_reason.is_some_and(|refusal_reason| refusal_reason.contains("12"))
            && state_path.exists()
    });
    assert_eq!(cluster.get_pid(0, 0), pid);

    hosts[1].start();
    wait_until("the slot runs the new release", || cluster.get_status().arrays[0].members[0].release == 2);
    cluster.wait_until_healthy();
    assert!(assert_success(cluster.read_sector(7)).starts_with(b"marker"));
}

#[test]
fn a_host_that_learns_a_layout_late_does_not_cause_a_fourth_loss() {
    let (cluster, mut hosts) = start_deployment(6);
    let volume = cluster.attach();
    volume.write(1, b"before").wait().unwrap();
    let status = cluster.get_status();
    let members = status.iter_members().filter(|member| member.host == "h0");
    let pids: Vec<_> = members.map(|member| member.pid.unwrap()).collect();
    send_signal(hosts[0].pid(), Signal::STOP);
    // The members of h0 still vote, so their successors cannot join.
    assert_refusal(
        cluster.run(&["move", "--from", "h0", "--dead", "--timeout-seconds", "2"]),
        "are voters after",
    );
    hosts[1].kill();
    volume.write(1, b"after the crash").wait().unwrap();

    send_signal(hosts[0].pid(), Signal::CONT);
    // The standbys gave way in a generation of their own.
    wait_until("h0 has the layout", || {
        cluster.get_status().hosts[0].layout_generation == Some(CREATED_GENERATION + 2)
    });
    assert_refusal(cluster.run(&["move", "--from", "h0", "--timeout-seconds", "5"]), "cannot leave host h0");
    assert!(pids.iter().all(|pid| Path::new(&format!("/proc/{pid}")).exists()));
    volume.write(1, b"last").wait().unwrap();

    hosts[1].start();
    cluster.wait_until_healthy();
    assert!(assert_success(cluster.run(&["read", "1", "--force"])).starts_with(b"last"));
}

#[test]
fn move_crash_looping_host() {
    let (cluster, mut hosts) = start_deployment(6);
    assert_success(cluster.write_sector(7, b"marker"));
    hosts[0].kill();
    let (layout, mut listeners) = (cluster.cluster().get_layout(), Vec::new());
    let members = layout.iter_members().filter(|(_, member)| member.host == "h0");
    for address in std::collections::BTreeSet::from_iter(members.map(|(_, member)| member.address)) {
        wait_until("the port is free", || {
            TcpListener::bind(address).map(|listener| listeners.push(listener)).is_ok()
        });
    }
    hosts[0].start();
    wait_until("its slots crash-loop", || {
        cluster
            .get_status()
            .iter_members()
            .all(|member| member.crash_loop_cause.is_some() == (member.host == "h0"))
    });
    assert_success(cluster.run(&["move", "--from", "h0"]));
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.host != "h0"));
    assert!(assert_success(cluster.read_sector(7)).starts_with(b"marker"));
}

#[test]
fn a_restarted_daemon_keeps_its_enclaves() {
    let (cluster, hosts) = start_deployment(5);
    let load = UpdateLoad::start(cluster.attach());
    let pids = list_pids(&cluster.get_status());
    for host in &hosts {
        assert_success(cluster.run(&["restart-host", &host.name]));
    }
    assert_eq!(list_pids(&cluster.wait_until_healthy()), pids);

    std::fs::write(hosts[0].directory().get_deployment_path(), "[[").unwrap();
    assert_refusal(cluster.run(&["restart-host", "h0"]), "invalid deployment file");
    assert_refusal(cluster.run(&["restart-host", "h9"]), "no host named");
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_drain_outlasts_the_daemon_and_ends_with_a_reboot() {
    let (cluster, mut hosts) = start_deployment(6);
    let load = UpdateLoad::start(cluster.attach());
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    hosts[0].kill();
    hosts[0].start();
    assert_refusal(cluster.run(&["move", "--from", "h1", "--to", "h0"]), "is drained");
    assert_refusal(
        cluster.run(&["restart-host", "h1", "--drain", "--margin", "0", "--timeout-seconds", "2"]),
        "on host h0 is down",
    );
    assert_eq!(count_host_processes(&cluster, "h0"), 0);

    hosts[0].kill();
    let path = hosts[0].directory().get_drain_path("h0").unwrap();
    let mut file: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    file["boot_id"] = "that of the previous boot".into();
    file.as_object_mut().unwrap().remove("checksum");
    std::fs::write(&path, file.to_string()).unwrap();
    hosts[0].start();
    cluster.wait_until_healthy();
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_drain_outlasts_the_deletion_of_the_hosts_state() {
    let (cluster, mut hosts) = start_deployment(6);
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    hosts[0].kill();
    hosts[0].remove_state();
    hosts[0].start();
    wait_until("the host answers", || cluster.get_status().hosts[0].error.is_none());
    assert!(cluster.get_status().hosts[0].is_drained);
    assert_success(cluster.run(&["restart-host", "h0", "--undrain"]));
    hosts[0].kill();
    hosts[0].start();
    cluster.wait_until_healthy();
}

#[test]
fn a_move_waits_for_the_sessions_of_members_that_their_host_does_not_know() {
    let (cluster, mut hosts) = start_deployment(7);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "0"]));
    // Like a rebooted machine: its daemon has no member, and the peers still have sessions with the old ones.
    let old_directory = hosts[2].restart_from_another_directory();
    wait_until("its slots crash-loop", || {
        cluster
            .get_status()
            .iter_members()
            .all(|member| member.crash_loop_cause.is_some() == (member.host == "h2"))
    });
    let mut process =
        cluster.command("move").args(["--from", "h2", "--timeout-seconds", "120"]).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    let early_exit = process.try_wait().unwrap();
    old_directory.erase_enclaves("h2").unwrap();
    assert_eq!(early_exit, None, "two members that may vote lack the margin, so the move would be refused");
    assert!(process.wait().unwrap().success());
}

#[test]
fn a_member_that_restarts_during_a_move_still_moves() {
    let (cluster, mut hosts) = start_deployment(7);
    assert_success(cluster.run(&["assign-standbys", "--standbys", "0"]));
    // Array 1 advances, and array 0 waits for its paused member.
    let layout = cluster.cluster().get_layout();
    let second = layout.get_host_slots("h0")[1];
    let blocker = cluster.get_pid(0, 1);
    send_signal(blocker, Signal::STOP);
    let mut process = cluster
        .command("move")
        .args(["--from", "h0", "--margin", "1", "--timeout-seconds", "120"])
        .spawn()
        .unwrap();
    wait_until("the move has begun", || {
        cluster.get_status().hosts[0].layout_generation > Some(layout.generation)
    });
    cluster.kill_member(second.array, second.slot.into());
    wait_until("its successor votes", || {
        cluster.get_status().arrays[0].members[usize::from(second.slot)].is_voter()
    });
    send_signal(blocker, Signal::CONT);
    assert!(process.wait().unwrap().success());
    hosts[0].kill();
    assert!(cluster.get_status().is_healthy());
}

#[test]
fn an_interrupted_drain_restores_the_redundancy() {
    let (cluster, _hosts) = start_deployment(5);
    // A paused member cannot leave, so the drain stays unfinished.
    let pid = cluster.get_pid(0, 0);
    send_signal(pid, Signal::STOP);
    let mut process =
        cluster.command("restart-host").args(["h0", "--drain", "--margin", "0"]).spawn().unwrap();
    wait_until("the other members have left", || count_host_processes(&cluster, "h0") == 1);
    process.kill().unwrap();
    process.wait().unwrap();
    wait_until("the drain has expired", || !cluster.get_status().hosts[0].is_drained);
    send_signal(pid, Signal::CONT);
    cluster.wait_until_healthy();
}

#[test]
fn a_build_without_a_common_protocol_version_stops_no_member() {
    let cluster = TestCluster::start(1, 64);
    let path = cluster.directory().join("future");
    crate::support::compile_fake_enclave(&path, 900, 901);
    let pids = list_pids(&cluster.get_status());
    assert_refusal(
        cluster.run(&["upgrade", &sign_second_release(&cluster, &path)]),
        "release 2 supports protocol versions 900..=901, and the running release 1 supports",
    );
    assert_eq!(list_pids(&cluster.wait_until_healthy()), pids);
}

#[test]
fn paused_voters_move_only_with_a_margin_that_covers_them_all() {
    let (cluster, _hosts) = start_deployment(7);
    let status = cluster.get_status();
    let pids = Vec::from_iter(
        status.iter_members().filter(|member| member.host == "h2").flat_map(|member| member.pid),
    );
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    assert_refusal(cluster.run(&["move", "--from", "h2"]), "may hold its shards");
    assert_eq!(cluster.cluster().get_layout().generation, CREATED_GENERATION);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_eq!(list_pids(&cluster.wait_until_healthy()), list_pids(&status));
}

#[test]
fn a_host_is_not_drained_while_a_process_that_it_does_not_know_has_a_slot_port() {
    let (cluster, mut hosts) = start_deployment(5);
    let address = cluster.get_status().iter_members().find(|member| member.host == "h0").unwrap().address;
    hosts[0].kill();
    let listener = TcpListener::bind(address).unwrap();
    hosts[0].start();
    let drain_host = || cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]);
    let output = drain_host();
    assert!(!String::from_utf8_lossy(&output.stderr).contains("may stay drained"), "{output:?}");
    assert_refusal(output, &format!("another process listens at {address}"));
    drop(listener);
    assert_success(drain_host());
}

#[test]
fn a_drain_whose_last_request_gets_no_answer_says_that_the_host_may_stay_drained() {
    let (cluster, hosts) = start_deployment(5);
    let hosts = std::cell::RefCell::new(hosts);
    let kill_daemon = |step: &str, _, _| {
        if step == HOLD_DRAIN_STEP {
            hosts.borrow_mut()[0].kill_daemon();
        }
    };
    let error = cluster.cluster().drain_host("h0", Some(0), TIMEOUT, &kill_daemon).unwrap_err();
    assert!(error.to_string().contains("may stay drained until `--undrain`"), "{error:#}");
}

/// Open bug without a safe fix: journal/bugs/killed-drain-stays.md.
#[test]
#[should_panic(expected = "timed out waiting until the unreported drain has ended")]
fn a_drain_that_is_killed_after_its_last_request_ends() {
    let (cluster, hosts) = start_deployment(5);
    // A full socket as stdout blocks the command before it reports its success.
    let (mut stdout, _reader) = UnixStream::pair().unwrap();
    stdout.set_nonblocking(true).unwrap();
    while stdout.write(&[0]).is_ok() {}
    stdout.set_nonblocking(false).unwrap();
    let mut command = cluster.command("restart-host");
    let mut process =
        command.args(["h0", "--drain", "--margin", "0"]).stdout(OwnedFd::from(stdout)).spawn().unwrap();
    wait_until("the drain is held", || hosts[0].directory().get_drain_path("h0").unwrap().exists());
    process.kill().unwrap();
    assert!(!process.wait().unwrap().success());
    // The lease of a drain lasts 10 s.
    wait_with_timeout("the unreported drain has ended", Duration::from_secs(15), || {
        !cluster.get_status().hosts[0].is_drained
    });
}

#[test]
fn a_running_daemon_restores_the_deleted_files_of_its_drain() {
    let (cluster, hosts) = start_deployment(5);
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    delete_drain_file(&hosts[0]);
    assert_success(cluster.run(&["restart-host", "h0"]));
    assert_drained(&cluster);
}

#[test]
fn a_drain_outlasts_the_deletion_of_its_file_while_no_daemon_runs() {
    let (cluster, mut hosts) = start_deployment(5);
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    hosts[0].kill_daemon();
    delete_drain_file(&hosts[0]);
    hosts[0].start();
    assert_drained(&cluster);
}

/// Returns with h0 drained and stopped, and with no file of its drain or its layout.
fn start_with_cleared_drained_host() -> (TestCluster, Vec<TestHost>) {
    let (cluster, mut hosts) = start_deployment(5);
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    hosts[0].kill_daemon();
    delete_drain_file(&hosts[0]);
    hosts[0].remove_state();
    (cluster, hosts)
}

fn get_drained_peers_path(host: &TestHost) -> PathBuf {
    host.directory().get_host_path(&host.name).join("drained_peers.json")
}

fn wait_for_restored_drain(host: &TestHost) {
    let path = host.directory().get_drain_path(&host.name).unwrap();
    wait_until("the drain's file is restored", || path.exists());
}

#[test]
fn a_drain_outlasts_all_files_of_its_host_and_the_restart_of_every_daemon() {
    let (cluster, mut hosts) = start_with_cleared_drained_host();
    for host in &mut hosts[1..] {
        host.kill_daemon();
        host.start();
    }
    hosts[0].start();
    wait_for_restored_drain(&hosts[0]);
    assert_drained(&cluster);
    assert_eq!(count_host_processes(&cluster, "h0"), 0);

    // The other hosts need no request to forget the drain.
    assert_success(cluster.run(&["restart-host", "h0", "--undrain"]));
    wait_until("no host has a record", || hosts.iter().all(|host| !get_drained_peers_path(host).exists()));
    hosts[0].kill();
    hosts[0].remove_state();
    hosts[0].start();
    cluster.wait_until_healthy();
}

#[test]
fn a_host_without_a_record_of_its_drain_waits_for_the_other_hosts() {
    let (cluster, mut hosts) = start_deployment(5);
    hosts[1].kill_daemon();
    // h1 misses the drain, and is then the only host that answers h0.
    wait_until("h0 is drained", || {
        cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]).status.success()
    });
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    delete_drain_file(&hosts[0]);
    hosts[1].start();
    wait_until("h1 answers", || cluster.get_status().hosts[1].error.is_none());
    hosts[0].start();
    assert_drained(&cluster);
    hosts[2].start();
    wait_for_restored_drain(&hosts[0]);
    assert_eq!(count_host_processes(&cluster, "h0"), 0);
}

#[test]
fn a_drained_host_that_is_reinstalled_and_rebooted_starts_its_members() {
    let (cluster, mut hosts) = start_with_cleared_drained_host();
    for host in &mut hosts[1..] {
        host.kill_daemon();
        let path = get_drained_peers_path(host);
        let mut file: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        file["boot_ids"]["h0"] = "that of the previous boot".into();
        file.as_object_mut().unwrap().remove("checksum");
        std::fs::write(&path, file.to_string()).unwrap();
        host.start();
    }
    hosts[0].start();
    cluster.wait_until_healthy();
}

#[test]
fn a_drain_that_too_few_hosts_can_record_stops_no_member() {
    let (cluster, mut hosts) = start_deployment(5);
    let pid = cluster.get_pid(0, 0);
    hosts[1..4].iter_mut().for_each(TestHost::kill_daemon);
    let output = cluster.run(&["restart-host", "h0", "--drain", "--margin", "0", "--timeout-seconds", "1"]);
    assert_refusal(output, "must record the drain");
    assert_eq!(cluster.get_pid(0, 0), pid);
}

#[test]
fn a_copy_of_the_drain_file_drains_no_serving_host() {
    let (cluster, mut hosts) = start_deployment(5);
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    let copy_path = hosts[0].directory().get_drain_path("h0").unwrap();
    let content = std::fs::read(&copy_path).unwrap();
    assert_success(cluster.run(&["restart-host", "h0", "--undrain"]));
    cluster.wait_until_healthy();
    hosts[0].kill_daemon();
    std::fs::write(&copy_path, content).unwrap();
    hosts[0].start();
    assert!(!cluster.wait_for_status(|status| status.hosts[0].error.is_none()).hosts[0].is_drained);
}

fn delete_drain_file(host: &TestHost) {
    std::fs::remove_file(host.directory().get_drain_path(&host.name).unwrap()).unwrap();
}

fn assert_drained(cluster: &TestCluster) {
    let mut host = None;
    wait_until("h0 answers", || host.insert(cluster.get_status().hosts.remove(0)).error.is_none());
    assert!(host.unwrap().is_drained, "the drain has ended without a reboot");
}

#[test]
fn the_upgrade_of_a_paused_voter_needs_the_margin() {
    let (cluster, _hosts) = start_deployment(5);
    let binary = sign_second_release(&cluster, Path::new(ENCLAVE));
    // No voter that answers is left to cause the refusal, as when only a paused one is outdated.
    let pids = list_pids(&cluster.get_status());
    pids.iter().flatten().for_each(|&pid| send_signal(pid, Signal::STOP));
    let output = cluster.run(&["upgrade", &binary, "--timeout-seconds", "1"]);
    pids.iter().flatten().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_refusal(output, "pass --margin 2");
}

#[test]
fn a_build_that_no_voter_runs_replaces_one_joiner_per_array() {
    let (cluster, _hosts) =
        start_with_spare_host(&["a", "b", "c", "d", "e", "f", "g", "h"], SLOW_REFILL_RATE);
    let (path, versions) = (cluster.directory().join("broken"), ramvault_channel::VersionRange::SUPPORTED);
    crate::support::compile_fake_enclave(&path, versions.min, versions.max);
    cluster.kill_slots(&[0, 1, 2]);
    let output = cluster.run(&["upgrade", &sign_second_release(&cluster, &path), "--timeout-seconds", "1"]);
    cluster.get_status();
    let layout = cluster.cluster().get_layout();
    for array in &layout.arrays {
        assert_eq!(
            array.members.iter().filter(|member| member.certificate.release == 2).count(),
            1,
            "{output:?}"
        );
    }
}

#[test]
fn a_daemon_is_not_restarted_with_an_address_on_which_it_cannot_listen() {
    let (cluster, hosts) = start_deployment(5);
    let path = hosts[0].directory().get_deployment_path();
    let (text, listener) = (
        std::fs::read_to_string(&path).unwrap(),
        TcpListener::bind((hosts[0].address.address().ip(), 0)).unwrap(),
    );
    let used_address = listener.local_addr().unwrap();
    let setting = format!("metrics_address = \"{used_address}\"");
    std::fs::write(&path, text.replace("\"h0\"\n", &format!("\"h0\"\n{setting}\n"))).unwrap();
    assert_refusal(cluster.run(&["restart-host", "h0", "--timeout-seconds", "5"]), "could not listen on");
}

#[test]
fn a_successor_counts_as_down_until_it_has_the_port_of_its_slot() {
    // The successor of a shared enclave has the spare address meanwhile.
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "e", "f"], "");
    let (max_refill_rate, members_per_enclave) =
        (std::num::NonZeroU32::new(2048), std::num::NonZeroUsize::new(1));
    voter_locations::create_volume_with_spare_host(
        deployment.directory.path(),
        max_refill_rate,
        members_per_enclave,
    );
    let (cluster, _hosts) = (TestCluster::adopt(deployment.directory), deployment.hosts);
    let (binary, incumbent) = (
        sign_second_release(&cluster, Path::new(ENCLAVE)),
        cluster.wait_until_healthy().arrays[0].members[0].clone(),
    );
    let get_member = || cluster.get_status().arrays[0].members[0].clone();
    let mut process = cluster.command("upgrade").args([&binary, "--margin", "2"]).spawn().unwrap();
    let mut successor_pid = None;
    wait_until("the successor runs", || {
        successor_pid = get_member().get_successor().and_then(|successor| successor.pid);
        successor_pid.is_some()
    });
    send_signal(successor_pid.unwrap(), Signal::STOP);
    process.kill().unwrap();
    process.wait().unwrap();
    // This listener stands in for an incumbent that hangs, and that its host cannot kill.
    send_signal(incumbent.pid.unwrap(), Signal::KILL);
    let mut listener = None;
    wait_until("the port is free", || listener.insert(TcpListener::bind(incumbent.address)).is_ok());
    send_signal(successor_pid.unwrap(), Signal::CONT);
    wait_until("the successor counts as down, although its peers reach it", || {
        let member = get_member();
        assert!(!member.is_voter(), "the successor counts as a voter without its port");
        member.report.refill_progress == 1.0
            && member.report.state == MemberState::Unreachable
            && member.disconnected_hosts.is_empty()
    });
    drop(listener);
    cluster.wait_until_healthy();
}

/// Commits the first round of an upgrade. `on_step` gets 0 after the first status, and 1 after that round.
pub fn begin_upgrade(cluster: &TestCluster, binary: &str, margin: Option<u8>, on_step: impl Fn(usize)) {
    let (build, first_step) = (Build::load(binary.as_ref()).unwrap(), std::sync::Once::new());
    let options = UpgradeOptions { keep_min_release: true, margin, timeout: TIMEOUT };
    let report_progress = |step: &str, replaced_count, _| {
        if step == "replacing members" {
            first_step.call_once(|| on_step(0));
            if replaced_count > 0 {
                on_step(1);
                // A timeout would not interrupt a command that is slower than the members.
                std::panic::resume_unwind(Box::new("interrupted"));
            }
        }
    };
    let run_upgrade = || cluster.cluster().upgrade(&build, &options, &report_progress);
    let payload = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_upgrade)).unwrap_err();
    assert_eq!(payload.downcast_ref(), Some(&"interrupted"));
}

#[test]
fn a_build_that_runs_only_on_other_hosts_replaces_one_down_member_per_array() {
    let (cluster, _hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f", "g"], None);
    let binary = sign_second_release(&cluster, Path::new(ENCLAVE));
    cluster.wait_until_healthy();
    begin_upgrade(&cluster, &binary, Some(1), |_| ());
    // A handover that is still open could not end beside the paused members, and the next round would not begin.
    wait_until("every member of the first round votes with release 2", || {
        let (status, layout) = (cluster.get_status(), cluster.cluster().get_layout());
        let planned = layout.iter_members().filter(|(_, member)| member.certificate.release == 2);
        let members = Vec::from_iter(planned.map(|(id, _)| status.get_member(id)));
        !members.is_empty() && members.iter().all(|member| member.release == 2 && member.is_voter())
    });
    let status = cluster.wait_until_healthy();
    let members: Vec<_> = status.arrays[0].members.iter().filter(|member| member.host == "h5").collect();
    assert_eq!(members.len(), 2);
    members.iter().for_each(|member| send_signal(member.pid.unwrap(), Signal::STOP));
    let output = cluster.run(&["upgrade", &binary, "--margin", "1", "--timeout-seconds", "1"]);
    members.iter().for_each(|member| send_signal(member.pid.unwrap(), Signal::CONT));
    cluster.get_status();
    let layout = cluster.cluster().get_layout();
    let upgraded = members
        .iter()
        .filter(|member| layout.arrays[0].members[usize::from(member.slot)].certificate.release == 2);
    assert_eq!(upgraded.count(), 1, "{output:?}");
}

#[test]
fn a_voter_that_resumes_during_an_upgrade_waits_for_its_successor() {
    let (cluster, _hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f"], SLOW_REFILL_RATE);
    let (binary, pid) = (sign_second_release(&cluster, Path::new(ENCLAVE)), cluster.get_pid(0, 12));
    send_signal(pid, Signal::STOP);
    cluster.run(&["upgrade", &binary, "--margin", "2", "--timeout-seconds", "1"]);
    send_signal(pid, Signal::CONT);
    wait_until("the successor fills", || {
        let member = &cluster.get_status().arrays[0].members[12];
        assert_eq!(member.pid, Some(pid), "the voter left without a successor");
        member.is_voter() && member.get_successor().is_some_and(|successor| successor.refill_progress > 0.0)
    });
}

#[test]
fn a_voter_that_a_probe_has_missed_waits_for_its_successor() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e", "f"]);
        fleet.start_daemons().unwrap();
        create_volume_with_spare_host(&fleet.operator_directory, SLOW_REFILL_RATE, None);
        let cluster = Cluster::open(&fleet.operator_directory).unwrap();
        let get_member = || cluster.get_status().arrays[0].members[0].clone();
        let (pid, port) = (
            cluster.wait_until_healthy(TIMEOUT).unwrap().arrays[0].members[0].pid,
            get_member().address.port(),
        );
        fleet.machines[0]
            .add_input_rule(&format!("tcp dport {port} tcp flags & (syn | ack) == syn drop"))
            .unwrap();
        let build =
            Build::sign(ENCLAVE.as_ref(), 2, &cluster.directory().load_release_key().unwrap()).unwrap();
        let options = UpgradeOptions { keep_min_release: true, margin: Some(2), timeout: Duration::ZERO };
        wait_until("the member counts as cut off", || !get_member().disconnected_hosts.is_empty());
        wait_until("the slot is planned", || {
            cluster.upgrade(&build, &options, &|_, _, _| ()).unwrap_err();
            cluster.get_layout().arrays[0].members[0].certificate.release == 2
        });
        fleet.machines[0].remove_input_rules().unwrap();
        wait_until("the successor fills", || {
            let member = get_member();
            assert!(member.pid == pid || !member.has_answered(), "the voter left without a successor");
            member.get_successor().is_some_and(|successor| successor.refill_progress > 0.0)
        });
    });
}

#[test]
fn a_host_that_keeps_an_unnamed_voter_asks_for_the_upgrade_again() {
    let (cluster, mut hosts) = start_with_spare_host(&["a", "b", "c", "d", "e", "f"], None);
    let path = hosts[0].directory().get_deployment_path();
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace("name = \"h0\"", "name = \"h0\"\nmemory_mib = 1")).unwrap();
    hosts[0].kill_daemon();
    hosts[0].start();
    cluster.wait_until_healthy();
    let get_refusal_reason =
        || cluster.get_status().arrays[0].members[0].pending_leave.clone()?.refusal_reason;
    begin_upgrade(&cluster, &sign_second_release(&cluster, Path::new(ENCLAVE)), Some(1), |index| {
        if index == 0 {
            // As after an older command, the layout does not name the occupancy that votes.
            cluster.kill_slots(&[0]);
            cluster.wait_until_healthy();
        } else if index == 1 {
            let mut refusal_reason = String::new();
            wait_until("the host keeps the voter", || {
                refusal_reason = get_refusal_reason().unwrap_or_default();
                refusal_reason.contains("no command has named it")
            });
            assert!(refusal_reason.contains("run `upgrade` again"), "{refusal_reason}");
        }
    });
}
