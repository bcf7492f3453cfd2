//! `up` and `down` lose no volume by accident.

mod new_signers;

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Output};

use crate::support::deployment::TestDeployment;
use crate::support::{
    Signal, TestCluster, assert_refusal, assert_success, create_command, send_signal, wait_until,
};
use ramvault::{Volume, block_on};
use ramvault_host::{ArrayState, ClusterDirectory, LOCAL_HOST_NAME};

const DOMAINS: [&str; 5] = ["a", "b", "c", "d", "e"];
const SMALL_VOLUME: [&str; 4] = ["--arrays", "1", "--sectors", "64"];

fn start_with_marker() -> TestCluster {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(7, b"marker"));
    cluster
}

#[track_caller]
fn assert_marker(cluster: &TestCluster) {
    assert!(assert_success(cluster.read_sector(7)).starts_with(b"marker"));
}

fn count_enclaves(cluster: &TestCluster) -> usize {
    cluster.cluster().directory().find_enclaves(LOCAL_HOST_NAME).unwrap().len()
}

fn kill_host(cluster: &TestCluster) {
    send_signal(cluster.get_status().hosts[0].pid.unwrap(), Signal::KILL);
    wait_until("the host exits", || !cluster.cluster().directory().is_host_running(LOCAL_HOST_NAME).unwrap());
}

fn run_up(directory: &Path) -> Output {
    create_command("up", directory).args(SMALL_VOLUME).output().unwrap()
}

/// Runs `task` while `files` of the cluster's directory are missing, and then restores those that still are.
fn hide_files(cluster: &TestCluster, files: &[&str], task: impl FnOnce()) {
    let hidden = tempfile::tempdir().unwrap();
    let get_paths = |(index, file): (usize, &&str)| {
        (cluster.directory().join(file), hidden.path().join(index.to_string()))
    };
    let paths: Vec<_> = files.iter().enumerate().map(get_paths).collect();
    paths.iter().for_each(|(path, hidden_path)| fs::rename(path, hidden_path).unwrap());
    task();
    for (path, hidden_path) in paths.iter().filter(|(path, _)| !path.exists()) {
        fs::rename(hidden_path, path).unwrap();
    }
}

/// It must not, whichever files are missing.
#[test]
fn up_deletes_live_credential() {
    let cluster = start_with_marker();
    let files =
        ["hosts/local/lock", "hosts/local/state.json", "hosts.toml", "layout.json", "addresses.json", "keys"];
    for files in files.chunks(1).chain([&files[..]]) {
        hide_files(&cluster, files, || assert_refusal(run_up(cluster.directory()), "already running"));
        assert_marker(&cluster);
    }
}

#[test]
fn up_keeps_the_volume_of_a_dead_host() {
    let cluster = start_with_marker();
    let pids: Vec<_> = cluster.get_status().iter_members().map(|member| member.pid).collect();
    kill_host(&cluster);
    hide_files(&cluster, &["layout.json", "hosts/local/state.json"], || {
        assert_refusal(run_up(cluster.directory()), "their layout is missing");
    });
    for file in ["hosts/local/state.json", "layout.json", "hosts.toml"] {
        hide_files(&cluster, &[file], || {
            let output = String::from_utf8(assert_success(run_up(cluster.directory()))).unwrap();
            assert!(output.contains("restarted"), "{output}");
        });
        assert_marker(&cluster);
        let status = ramvault_host::Cluster::open(cluster.directory()).unwrap().get_status();
        assert_eq!(Vec::from_iter(status.iter_members().map(|member| member.pid)), pids);
        if file != "hosts.toml" {
            kill_host(&cluster);
        }
    }
}

#[test]
fn up_and_down_leave_the_credential_of_a_copied_or_a_signers_directory() {
    let cluster = start_with_marker();
    let copy = tempfile::tempdir().unwrap();
    let copy_file = |name| fs::copy(cluster.directory().join(name), copy.path().join(name)).unwrap();
    copy_file("credential");
    assert_refusal(run_up(copy.path()), "may be running on other machines");
    copy_file("hosts.toml");
    copy_file("addresses.json");
    assert_refusal(run_up(copy.path()), "already running");
    kill_host(&cluster);
    assert_refusal(run_up(copy.path()), "is alive");
    assert_refusal(create_command("down", copy.path()).arg("--force").output().unwrap(), "is alive");
    assert!(copy.path().join("credential").exists());
}

#[test]
fn up_renames_the_credential_of_a_volume_that_it_did_not_see_erased() {
    let cluster = TestCluster::start(1, 64);
    let credential = fs::read(cluster.directory().join("credential")).unwrap();
    kill_host(&cluster);
    cluster.cluster().directory().erase_enclaves(LOCAL_HOST_NAME).unwrap();
    let output = run_up(cluster.directory());
    assert!(String::from_utf8_lossy(&output.stderr).contains("new and empty"), "{output:?}");
    assert_success(output);
    assert_eq!(fs::read(cluster.directory().join("credential.old.1")).unwrap(), credential);
}

#[test]
fn of_two_concurrent_ups_one_creates_the_volume() {
    let directory = tempfile::tempdir().unwrap();
    let outputs = std::thread::scope(|scope| {
        [(); 2].map(|()| scope.spawn(|| run_up(directory.path()))).map(|thread| thread.join().unwrap())
    });
    let cluster = TestCluster::adopt(directory);
    assert_eq!(outputs.iter().filter(|output| output.status.success()).count(), 1, "{outputs:?}");
    assert_success(cluster.write_sector(1, b"data"));
}

#[test]
fn local_layout_deleted() {
    for files in [&["layout.json"][..], &["layout.json", "hosts/local/state.json", "credential"]] {
        let cluster = TestCluster::start(1, 64);
        files.iter().for_each(|file| fs::remove_file(cluster.directory().join(file)).unwrap());
        assert_success(cluster.run(&["down"]));
        assert_eq!(count_enclaves(&cluster), 0);
        assert!(!cluster.directory().join("credential").exists());
    }
}

#[test]
fn down_refuses_under_a_signer_with_or_without_the_host() {
    for is_host_dead in [false, true] {
        let cluster = TestCluster::start(1, 64);
        let volume = cluster.attach();
        if is_host_dead {
            kill_host(&cluster);
        }
        assert_refusal(cluster.run(&["down", "--yes"]), "a signer is connected");
        volume.write(7, b"marker").wait().unwrap();
        assert_success(cluster.run(&["down", "--force"]));
        assert_eq!(count_enclaves(&cluster), 0);
    }
}

#[test]
fn down_erases_the_enclaves_of_a_dead_host() {
    let cluster = TestCluster::start(1, 64);
    block_on(cluster.attach().close()).unwrap();
    kill_host(&cluster);
    assert_success(cluster.run(&["down"]));
    assert_eq!(count_enclaves(&cluster), 0);
    assert!(!cluster.directory().join("credential").exists());
}

#[test]
fn down_refuses_when_it_cannot_rule_out_a_signer() {
    let cluster = start_with_marker();
    let pids: Vec<_> = cluster.get_status().iter_members().filter_map(|member| member.pid).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let output = cluster.run(&["down", "--yes"]);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_refusal(output, "too few members answer");
    assert_marker(&cluster);
}

#[test]
fn down_keeps_the_credential_until_it_has_seen_every_host_erased() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let count_enclaves = |directory: ClusterDirectory| directory.find_enclaves("h4").unwrap().len();
    let (credential_path, deployment_path) =
        (cluster.directory().join("credential"), cluster.directory().join("hosts.toml"));
    let deployment = fs::read_to_string(&deployment_path).unwrap();
    fs::write(&deployment_path, deployment.rsplit_once("[[host]]").unwrap().0).unwrap();
    assert_refusal(cluster.run(&["down", "--yes"]), "nothing was erased");
    assert!(cluster.get_status().is_healthy());

    fs::write(&deployment_path, &deployment).unwrap();
    hosts[4].kill_daemon();
    assert_refusal(cluster.run(&["down", "--yes"]), "host h4");
    fs::write(&deployment_path, deployment.rsplit_once("[[host]]").unwrap().0).unwrap();
    assert_refusal(cluster.run(&["down", "--yes", "--force"]), "were not erased");
    assert!(credential_path.exists() && count_enclaves(hosts[4].directory()) > 0);

    // The credential names the volume, so the layout can come from the host.
    fs::write(&deployment_path, &deployment).unwrap();
    fs::remove_file(cluster.directory().join("layout.json")).unwrap();
    hosts[4].start();
    assert_success(cluster.run(&["down", "--yes"]));
    assert!(!credential_path.exists() && count_enclaves(hosts[4].directory()) == 0);
}

fn run_down(directory: &Path) -> Output {
    create_command("down", directory).arg("--yes").output().unwrap()
}

fn copy_files(cluster: &TestCluster, files: &[&str]) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    fs::create_dir(copy.path().join("keys")).unwrap();
    for file in files {
        fs::copy(cluster.directory().join(file), copy.path().join(file)).unwrap();
    }
    copy
}

#[test]
fn down_in_a_copy_that_does_not_name_one_volume_erases_nothing() {
    let (cluster, other) = (start_with_marker(), TestCluster::start(1, 64));
    let copy = copy_files(&cluster, &["hosts.toml", "keys/control.key", "keys/control.pub"]);
    assert_refusal(run_down(copy.path()), "another volume");
    fs::copy(cluster.directory().join("layout.json"), copy.path().join("layout.json")).unwrap();
    fs::copy(other.directory().join("credential"), copy.path().join("credential")).unwrap();
    assert_refusal(run_down(copy.path()), "and its credential volume");
    assert_marker(&cluster);
}

#[test]
fn down_in_the_directory_of_an_erased_volume_leaves_the_next_one() {
    let (old, _hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let directory = tempfile::tempdir().unwrap();
    assert_success(old.run(&["down", "--yes"]));
    assert_success(
        Command::new("cp").arg("-rpT").args([old.directory(), directory.path()]).output().unwrap(),
    );
    assert_success(create_command("create", directory.path()).args(SMALL_VOLUME).output().unwrap());
    let new = TestCluster::adopt(directory);
    assert_success(new.write_sector(7, b"marker"));
    assert_refusal(old.run(&["status"]), "has no volume");
    assert_success(old.run(&["down", "--yes", "--force"]));
    assert_marker(&new);

    // Release 0.4.0 leaves no such file, so `status` saves the layout of the next volume.
    fs::remove_file(old.directory().join("volume.json")).unwrap();
    old.run(&["status"]);
    let name = new.get_status().volume;
    assert_refusal(old.run(&["down", "--yes", "--force"]), &format!("Pass --volume {name}"));
    assert_marker(&new);
    assert_success(old.run(&["down", "--yes", "--volume", &name]));
}

#[test]
fn down_leaves_the_enclaves_and_files_of_a_directory_that_had_its_path() {
    let (erased, serving) = (TestCluster::start(1, 64), start_with_marker());
    let exchange_directories = || {
        let (cwd, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        rustix::fs::renameat_with(cwd, erased.directory(), cwd, serving.directory(), flags).unwrap();
    };
    kill_host(&serving);
    exchange_directories();
    let output = run_down(serving.directory());
    exchange_directories();
    assert_success(output);
    assert_eq!([&erased, &serving].map(count_enclaves), [0, 26]);
    assert!(serving.directory().join("hosts/local/state.json").exists());
    assert_success(run_up(serving.directory()));
    assert_marker(&serving);
}

#[test]
fn down_keeps_the_credential_of_enclaves_that_their_hosts_do_not_find() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let volume = cluster.attach();
    hosts.iter_mut().for_each(|host| host.kill_daemon());
    let old_directories: Vec<_> =
        hosts.iter_mut().map(|host| host.restart_from_another_directory()).collect();
    let [output, forced_output] =
        [&["down", "--yes"][..], &["down", "--yes", "--force"]].map(|command| cluster.run(command));
    let result = volume.write(7, b"marker").wait();
    for (directory, host) in old_directories.iter().zip(&hosts) {
        directory.erase_enclaves(&host.name).unwrap();
    }
    assert_refusal(output, "nothing was erased");
    assert_refusal(forced_output, "is alive");
    assert!(result.is_ok() && cluster.directory().join("credential").exists());
}

/// A proxy before the host holds the second connection of `down`, which follows its only status request.
#[test]
fn down_erases_nothing_if_a_signer_attaches_after_its_check() {
    let cluster = TestCluster::start(1, 64);
    let copy = copy_files(&cluster, &["keys/control.key", "keys/control.pub", "layout.json", "credential"]);
    let host_address = cluster.cluster().deployment().hosts[0].address.clone();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let deployment = fs::read_to_string(cluster.directory().join("hosts.toml")).unwrap();
    let deployment = deployment.replace(&host_address, &listener.local_addr().unwrap().to_string());
    fs::write(copy.path().join("hosts.toml"), deployment.replace("local = true", "")).unwrap();
    let forward_connection = move |client: TcpStream| {
        let host = TcpStream::connect(&host_address).unwrap();
        for pair in [[&client, &host], [&host, &client]] {
            let [mut source, mut destination] = pair.map(|stream| stream.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut source, &mut destination));
        }
    };

    let down = std::thread::spawn(move || run_down(copy.path()));
    forward_connection(listener.accept().unwrap().0);
    let held_connection = listener.accept().unwrap().0;
    let volume = cluster.attach();
    volume.write(7, b"marker").wait().unwrap();
    forward_connection(held_connection);
    std::thread::spawn(move || listener.incoming().map_while(Result::ok).for_each(forward_connection));
    let output = down.join().unwrap();
    assert_eq!((count_enclaves(&cluster), output.status.code()), (26, Some(1)), "{output:?}");
    volume.write(7, b"marker").wait().unwrap();
}

#[test]
fn down_refuses_under_a_paused_signer_whose_sessions_have_timed_out() {
    let cluster = TestCluster::start_behind_proxies(1, 64);
    let mut signer = cluster.command("bench").args(["--seconds=600", "--rate=10"]).spawn().unwrap();
    wait_until("the signer runs its load", || cluster.directory().join("bench-filled").exists());
    wait_until("every member has its session", || {
        cluster.get_status().iter_members().all(|member| member.report.is_signer_connected)
    });
    send_signal(signer.id(), Signal::STOP);
    // A probe makes the members test their sessions, which otherwise last 28 s.
    let (credential, addresses) =
        (cluster.cluster().load_credential().unwrap(), cluster.cluster().get_addresses());
    wait_until("the sessions time out", || {
        std::thread::sleep(std::time::Duration::from_millis(200));
        block_on(Volume::probe(&credential, &addresses)).is_ok()
            && !cluster.get_status().is_signer_connected()
    });
    let (down_output, read_output) = (run_down(cluster.directory()), cluster.read_sector(7));
    // The joiners have never had a session with the signer.
    for slots in [[0, 1], [2, 3]] {
        cluster.kill_members(&slots.map(|slot| (1, slot)));
        cluster.wait_until_healthy();
    }
    let later_read_output = cluster.read_sector(7);
    signer.kill().unwrap();
    signer.wait().unwrap();
    assert_refusal(down_output, "may be paused or cut off");
    assert_refusal(read_output, "paused or cut off");
    assert_refusal(later_read_output, "paused or cut off");
    assert_success(cluster.run(&["read", "--force", "7"]));
    assert_success(run_down(cluster.directory()));
}

/// Members cannot tell a killed signer from one whose connections the network has closed.
fn start_and_kill_signer(cluster: &TestCluster) {
    let mut signer = cluster.command("bench").args(["--seconds=600", "--rate=10"]).spawn().unwrap();
    wait_until("the signer runs its load", || cluster.directory().join("bench-filled").exists());
    signer.kill().unwrap();
    signer.wait().unwrap();
    wait_until("the sessions end", || !cluster.get_status().is_signer_connected());
}

#[test]
#[should_panic(expected = "read fenced a signer that may be cut off")]
fn read_does_not_fence_a_signer_that_has_not_closed_the_volume() {
    let cluster = TestCluster::start(1, 64);
    start_and_kill_signer(&cluster);
    assert!(!cluster.read_sector(7).status.success(), "read fenced a signer that may be cut off");
}

#[test]
fn down_refuses_in_a_deployment_until_a_signer_has_closed_the_volume() {
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    start_and_kill_signer(&cluster);
    assert_refusal(run_down(cluster.directory()), "may be paused or cut off");
    assert_success(cluster.read_sector(7));
    assert_success(run_down(cluster.directory()));
}

/// The hosts would report the same on machines that replace two cut-off ones, whose members still run.
#[test]
fn down_refuses_after_a_killed_signer_and_two_reboots() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    start_and_kill_signer(&cluster);
    hosts[..2].iter_mut().for_each(|host| host.kill());
    hosts[..2].iter_mut().for_each(|host| host.start());
    assert_eq!(cluster.wait_for_reports().get_state(), ArrayState::Unavailable);
    assert_refusal(run_down(cluster.directory()), "may be paused or cut off");
}

#[test]
fn down_keeps_a_copy_of_the_credential_if_a_members_address_is_silent() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let path = cluster.directory().join("credential");
    let expected = fs::read(&path).unwrap();
    let pids = Vec::from_iter(cluster.get_status().iter_members().filter_map(|member| member.pid));
    hosts.iter_mut().for_each(|host| host.kill_daemon());
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    let old_directories: Vec<_> =
        hosts.iter_mut().map(|host| host.restart_from_another_directory()).collect();
    let output = cluster.run(&["down", "--yes", "--force"]);
    for (directory, host) in old_directories.iter().zip(&hosts) {
        directory.erase_enclaves(&host.name).unwrap();
    }
    let paths = [path.with_extension("old.1"), path];
    assert!(paths.iter().any(|path| fs::read(path).is_ok_and(|actual| actual == expected)), "{output:?}");
}

#[test]
fn up_and_down_remove_no_file_of_the_user() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir_all(directory.path().join("builds/signer")).unwrap();
    let paths = ["addresses.json", "lock", "builds/notes", "builds/signer/ramvault-enclave"];
    let paths = paths.map(|name| directory.path().join(name));
    paths.iter().for_each(|path| fs::write(path, "unrelated").unwrap());
    let first_output = run_up(directory.path());
    let addresses = fs::read_to_string(&paths[0]).unwrap();
    fs::remove_file(&paths[0]).unwrap();
    let outputs = [run_up(directory.path()), run_down(directory.path())];
    for path in paths[1..].iter().rev() {
        assert_eq!(fs::read_to_string(path).ok().as_deref(), Some("unrelated"), "{}", path.display());
    }
    assert_eq!(addresses, "unrelated");
    assert_refusal(first_output, "addresses.json exists");
    outputs.into_iter().for_each(|output| drop(assert_success(output)));
    assert_eq!(fs::read_dir(directory.path().join("builds")).unwrap().count(), 2);
}

#[test]
fn a_stale_layout_file_does_not_restart_an_erased_volume() {
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let path = cluster.directory().join("layout.json");
    let layout = fs::read(&path).unwrap();
    assert_success(cluster.run(&["down", "--yes", "--force"]));
    fs::write(&path, layout).unwrap();
    for arguments in [&["assign-standbys"][..], &["move", "--from", "h0"]] {
        assert_refusal(cluster.run(arguments), "it may be erased");
    }
    assert!(cluster.get_status().iter_members().all(|member| member.pid.is_none()));
}

#[test]
fn status_restores_a_deleted_addresses_file() {
    let cluster = TestCluster::start(1, 64);
    let path = cluster.directory().join("addresses.json");
    let expected = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    cluster.run(&["status"]);
    assert_eq!(fs::read(&path).unwrap(), expected);
}
