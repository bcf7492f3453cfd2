//! Files that are damaged, or that belong to an erased volume.

use std::fs;
use std::path::{Path, PathBuf};

use ramvault_host::Cluster;
use serde_json::Value;

use super::{SIX_DOMAINS, get_host_pids};
use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{TestCluster, assert_refusal, assert_success, create_command};

const VOLUME: [&str; 4] = ["--arrays", "1", "--sectors", "64"];

fn start_deployment() -> (TestCluster, Vec<TestHost>) {
    TestDeployment::start(&SIX_DOMAINS[..5], "").create_volume(&VOLUME)
}

fn get_file_path(host: &TestHost, file_name: &str) -> PathBuf {
    host.directory().get_host_path(&host.name).join(file_name)
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Flips the lowest bit of the last digit of the first number after the last `key`.
fn flip_bit(path: &Path, key: &str) {
    let text = fs::read_to_string(path).unwrap();
    let (start, mut bytes) = (text.rfind(&format!("\"{key}\":")).unwrap(), text.into_bytes());
    let index = (start..).find(|&index| bytes[index].is_ascii_digit() && !bytes[index + 1].is_ascii_digit());
    bytes[index.unwrap()] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Returns when the daemon has applied whichever layout it starts with.
fn start_and_wait(host: &mut TestHost) {
    let log_path = host.directory().get_log_path(&host.name);
    fs::remove_file(&log_path).ok();
    host.start();
    super::wait_until("the host has started", || {
        fs::read_to_string(&log_path).is_ok_and(|log| log.contains("host started"))
    });
}

/// Erases the volume, and creates one with a lower generation. Returns the first one's layout file.
fn replace_volume(cluster: &TestCluster) -> Vec<u8> {
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "600"]));
    let erased_layout = fs::read(cluster.directory().join("layout.json")).unwrap();
    assert_success(cluster.run(&["down", "--yes"]));
    assert_success(cluster.command("create").args(VOLUME).output().unwrap());
    erased_layout
}

#[track_caller]
fn assert_current_layout(cluster: &TestCluster, host_index: usize) {
    let current = Cluster::open(cluster.directory()).unwrap();
    let mut host = None;
    super::wait_until("the host has a layout", || {
        let host = host.insert(current.get_status().hosts.remove(host_index));
        host.layout_generation.is_some()
            || host.error.as_ref().is_some_and(|error| error.contains("another volume"))
    });
    assert_eq!(host.as_ref().unwrap().layout_generation, Some(current.get_layout().generation), "{host:?}");
}

#[test]
fn a_damaged_layout_file_reaches_no_host() {
    let (cluster, hosts) = start_deployment();
    let (path, state_path) =
        (cluster.directory().join("layout.json"), get_file_path(&hosts[0], "state.json"));
    let (layout, state) = (read_json(&path), read_json(&state_path));
    // The files of this release and of the two before it.
    for missing_keys in [&[][..], &["checksum"], &["checksum", "signature"]] {
        for damaged_key in ["credential_key", "release"] {
            let mut file = layout.clone();
            file.as_object_mut().unwrap().retain(|key, _| !missing_keys.contains(&key.as_str()));
            fs::write(&path, file.to_string()).unwrap();
            flip_bit(&path, damaged_key);
            assert_refusal(cluster.run(&["assign-standbys", "--grace-seconds", "7"]), "is damaged");
            assert_eq!(read_json(&state_path), state);
        }
    }
    fs::remove_file(&path).unwrap();
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "7"]));
}

#[test]
fn a_host_replaces_a_damaged_state_file_with_the_layout_of_its_peers() {
    let (cluster, mut hosts) = start_deployment();
    let (path, pids) = (get_file_path(&hosts[0], "state.json"), get_host_pids(&cluster, "h0"));
    let expected = read_json(&path);
    for damaged_key in ["credential_key", "address"] {
        hosts[0].kill_daemon();
        flip_bit(&path, damaged_key);
        start_and_wait(&mut hosts[0]);
        super::wait_until("the host has the intact layout", || read_json(&path) == expected);
    }
    cluster.wait_until_healthy();
    assert_eq!(get_host_pids(&cluster, "h0"), pids);
}

#[test]
fn a_host_never_takes_the_layout_of_an_erased_volume() {
    let (cluster, mut hosts) = start_deployment();
    let erased_layout = replace_volume(&cluster);
    let path = get_file_path(&hosts[0], "state.json");
    hosts[0].kill_daemon();
    fs::write(&path, &erased_layout).unwrap();
    start_and_wait(&mut hosts[0]);
    assert_current_layout(&cluster, 0);

    // Like a machine that was off during `down`.
    hosts[4].kill();
    fs::write(get_file_path(&hosts[4], "state.json"), &erased_layout).unwrap();
    start_and_wait(&mut hosts[4]);
    for stop_host in [TestHost::kill_daemon, TestHost::kill] {
        stop_host(&mut hosts[0]);
        fs::remove_file(&path).unwrap();
        start_and_wait(&mut hosts[0]);
        assert_current_layout(&cluster, 0);
    }
    for file_names in [&["layout.json"][..], &["layout.json", "credential"]] {
        file_names.iter().for_each(|name| fs::remove_file(cluster.directory().join(name)).unwrap());
        assert_current_layout(&cluster, 0);
    }
}

/// To its hosts, a command that began before `down` looks the same.
#[test]
fn a_command_does_not_restart_an_erased_volume_that_one_host_still_reports() {
    let (cluster, mut hosts) = start_deployment();
    hosts[4].kill_daemon();
    assert_refusal(cluster.run(&["down", "--yes", "--force"]), "host h4");
    hosts[0].kill_daemon();
    for index in [0, 4] {
        start_and_wait(&mut hosts[index]);
    }
    let output = cluster.run(&["move", "--from", "h4"]);
    for host in &hosts[..4] {
        assert!(!get_file_path(host, "state.json").exists(), "{} took the erased layout", host.name);
    }
    assert_refusal(output, "has erased this volume");
    assert_success(cluster.run(&["down", "--yes"]));
    assert_success(cluster.command("create").args(VOLUME).output().unwrap());
}

#[test]
fn a_host_that_down_erased_alone_rejoins_after_a_restart() {
    let (cluster, mut hosts) = start_deployment();
    hosts[1..].iter_mut().for_each(TestHost::kill_daemon);
    assert_refusal(cluster.run(&["down", "--yes", "--force"]), "host h4");
    assert!(!get_file_path(&hosts[0], "state.json").exists());
    hosts[0].kill_daemon();
    hosts.iter_mut().rev().for_each(start_and_wait);
    cluster.wait_until_healthy();
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "600"]));
    assert_current_layout(&cluster, 0);
}

#[test]
fn down_for_no_volume_or_an_earlier_one_does_not_keep_a_reinstalled_host_from_its_layout() {
    let (cluster, mut hosts) = start_deployment();
    let erased_layout = replace_volume(&cluster);
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    hosts[0].kill();
    hosts[0].remove_state();
    start_and_wait(&mut hosts[0]);
    let stale_directory = tempfile::tempdir().unwrap();
    fs::create_dir(stale_directory.path().join("keys")).unwrap();
    for file in ["hosts.toml", "keys/control.key"] {
        fs::copy(cluster.directory().join(file), stale_directory.path().join(file)).unwrap();
    }
    let run_down =
        || create_command("down", stale_directory.path()).args(["--yes", "--force", "--all"]).output();
    assert_refusal(run_down().unwrap(), "host h4");
    fs::write(stale_directory.path().join("layout.json"), erased_layout).unwrap();
    assert_refusal(run_down().unwrap(), "host h4");
    hosts[1..].iter_mut().for_each(start_and_wait);
    assert_current_layout(&cluster, 0);
}

#[test]
fn migrate_in_the_directory_of_an_erased_volume_does_not_mark_the_running_one() {
    let (cluster, hosts) = start_deployment();
    fs::write(cluster.directory().join("layout.json"), replace_volume(&cluster)).unwrap();
    cluster.cluster().record_started_migration().unwrap();
    assert!(hosts.iter().all(|host| !get_file_path(host, "migrating.json").exists()));
}

#[test]
fn a_rotation_from_the_directory_of_an_erased_volume_keeps_the_running_layout_valid() {
    let (cluster, mut hosts) = start_deployment();
    let (erased_layout, path) = (replace_volume(&cluster), cluster.directory().join("layout.json"));
    let running_layout = fs::read(&path).unwrap();
    fs::write(&path, erased_layout).unwrap();
    assert_success(cluster.run(&["rotate-key"]));
    fs::write(&path, running_layout).unwrap();
    hosts[0].kill();
    hosts[0].remove_state();
    start_and_wait(&mut hosts[0]);
    assert_current_layout(&cluster, 0);
}

#[test]
fn a_flipped_bit_ends_no_drain_and_changes_no_vote_or_key() {
    let (cluster, mut hosts) = start_deployment();
    assert_success(cluster.run(&["rotate-key"]));
    assert_success(cluster.run(&["restart-host", "h0", "--drain", "--margin", "0"]));
    let votes_path = get_file_path(&hosts[0], "votes.json");
    let base_generation = read_json(&votes_path)["base_generation"].take();
    hosts[0].kill_daemon();
    flip_bit(&hosts[0].directory().get_drain_path("h0").unwrap(), "boot_id");
    flip_bit(&votes_path, "base_generation");
    start_and_wait(&mut hosts[0]);
    assert_current_layout(&cluster, 0);
    assert_eq!(
        (
            cluster.wait_for_status(|status| status.hosts[0].error.is_none()).hosts[0].is_drained,
            read_json(&votes_path)["base_generation"].take()
        ),
        (true, base_generation)
    );

    flip_bit(&get_file_path(&hosts[0], "keys.json"), "control_key");
    assert_refusal(cluster.run(&["restart-host", "h0"]), "delete keys.json");
}
