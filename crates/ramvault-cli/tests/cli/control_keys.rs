//! Who may control running hosts: the control and status keys, their rotation, and signed layouts.

use std::fs;
use std::path::Path;
use std::process::{Output, Stdio};
use std::time::Duration;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{TestCluster, assert_refusal, assert_success, create_command, wait_until};
use ramvault_host::Cluster;
use serde_json::{Value, json};
use tempfile::TempDir;

const DOMAINS: [&str; 5] = ["a", "b", "c", "d", "e"];

fn start_cluster() -> (TestCluster, Vec<TestHost>) {
    TestDeployment::start(&DOMAINS, "").create_volume(&["--arrays", "1", "--sectors", "64"])
}

/// Returns a directory with `hosts.toml` and the key `file_name` of `source`.
fn copy_directory(source: &Path, file_name: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("keys")).unwrap();
    for file in ["hosts.toml", &format!("keys/{file_name}")] {
        fs::copy(source.join(file), directory.path().join(file)).unwrap();
    }
    directory
}

fn run_command(directory: &Path, arguments: &[&str]) -> Output {
    create_command(arguments[0], directory).args(&arguments[1..]).output().unwrap()
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Returns the generation of the newest keys that the host has saved.
fn get_key_generation(host: &TestHost) -> u64 {
    let path = host.directory().get_host_path(&host.name).join("keys.json");
    let chain = path.exists().then(|| read_json(&path)["key_chain"].take());
    chain.map_or(0, |chain| chain.as_array().unwrap().last().unwrap()["generation"].as_u64().unwrap())
}

#[test]
fn the_status_key_serves_only_status_until_it_is_rotated() {
    let (cluster, _hosts) = start_cluster();
    let monitor = copy_directory(cluster.directory(), "status.key");
    assert_success(run_command(monitor.path(), &["status"]));
    assert_refusal(run_command(monitor.path(), &["down", "--yes", "--force"]), "read-only");
    assert_refusal(run_command(monitor.path(), &["rotate-key"]), "control.key");

    assert_success(cluster.run(&["rotate-key"]));
    assert_success(run_command(monitor.path(), &["status"]));
    let operator = copy_directory(cluster.directory(), "control.key");
    assert_success(cluster.run(&["rotate-key", "status"]));
    let output = run_command(monitor.path(), &["status"]);
    let report = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success() && report.contains("status.key is retired"), "{report}");
    for directory in [operator, copy_directory(cluster.directory(), "status.key")] {
        assert_success(run_command(directory.path(), &["status"]));
    }
}

#[test]
fn a_host_that_was_down_learns_the_rotations_from_the_others() {
    let (cluster, mut hosts) = start_cluster();
    hosts[0].kill_daemon();
    for _ in 0..2 {
        let output = cluster.run(&["rotate-key"]);
        assert!(String::from_utf8_lossy(&output.stderr).contains("host h0"));
        assert_success(output);
    }
    hosts[0].start();
    wait_until("the host has the keys", || get_key_generation(&hosts[0]) == 2);
    assert_success(cluster.run(&["down", "--yes"]));
}

#[test]
fn a_rotation_without_a_majority_changes_nothing_and_blocks_no_later_one() {
    let TestDeployment { directory, mut hosts } = TestDeployment::start(&DOMAINS, "");
    let (key_path, other) =
        (directory.path().join("keys/control.key"), copy_directory(directory.path(), "control.key"));
    let key = fs::read(&key_path).unwrap();
    hosts[..3].iter_mut().for_each(TestHost::kill);
    assert_refusal(run_command(directory.path(), &["rotate-key"]), "only 2 of 5 hosts");
    assert_eq!(fs::read(&key_path).unwrap(), key);

    // For all that the other directory knows, the first rotation has committed on the host that is down.
    hosts[..2].iter_mut().for_each(TestHost::start);
    assert_refusal(run_command(other.path(), &["rotate-key"]), "another rotation has started");
    hosts[2].start();
    assert_success(run_command(other.path(), &["rotate-key"]));
    assert_refusal(run_command(directory.path(), &["rotate-key"]), "is retired");
    fs::copy(other.path().join("keys/control.key"), &key_path).unwrap();
    assert_success(run_command(directory.path(), &["rotate-key"]));
    // The other directory took two generations, because its first attempt was pending.
    assert!(hosts.iter().all(|host| get_key_generation(host) == 3));
}

/// Keeps the hosts with these indexes in the directory's `hosts.toml`.
fn retain_hosts(directory: &Path, indexes: std::ops::Range<usize>) {
    let path = directory.join("hosts.toml");
    let text = fs::read_to_string(&path).unwrap();
    let sections = Vec::from_iter(text.split("[[host]]"));
    fs::write(path, [&sections[..1], &sections[1..][indexes]].concat().join("[[host]]")).unwrap();
}

#[test]
fn a_majority_of_a_stale_hosts_file_cannot_fork_the_keys() {
    let (cluster, mut hosts) = start_cluster();
    let stale = copy_directory(cluster.directory(), "control.key");
    retain_hosts(stale.path(), 0..3);
    hosts[2..].iter_mut().for_each(TestHost::kill_daemon);
    let stale_output = run_command(stale.path(), &["rotate-key"]);
    hosts[..2].iter_mut().for_each(TestHost::kill_daemon);
    hosts[2..].iter_mut().for_each(TestHost::start);
    assert_success(cluster.run(&["rotate-key"]));
    assert_refusal(stale_output, "more than half of array 0's slots");
    hosts[..2].iter_mut().for_each(TestHost::start);
    assert_success(cluster.run(&["down", "--yes"]));
}

#[test]
fn a_stale_hosts_file_cannot_fork_the_keys_of_hosts_without_a_volume() {
    let TestDeployment { directory, mut hosts } = TestDeployment::start(&DOMAINS, "");
    let stale = copy_directory(directory.path(), "control.key");
    retain_hosts(stale.path(), 0..3);
    hosts[2..].iter_mut().for_each(TestHost::kill_daemon);
    let stale_output = run_command(stale.path(), &["rotate-key"]);
    hosts[..2].iter_mut().for_each(TestHost::kill_daemon);
    hosts[2..].iter_mut().for_each(TestHost::start);
    assert_success(run_command(directory.path(), &["rotate-key"]));
    assert!(!stale_output.status.success(), "both rotations succeeded");
}

#[test]
fn a_contested_rotation_needs_the_hosts_that_a_stale_hosts_file_lacks() {
    let (cluster, mut hosts) = start_cluster();
    let stale = copy_directory(cluster.directory(), "control.key");
    retain_hosts(stale.path(), 0..4);
    // For all that the stale directory knows, this rotation has committed on the host that it lacks.
    hosts[..3].iter_mut().for_each(TestHost::kill_daemon);
    assert_refusal(cluster.run(&["rotate-key"]), "only 2 of 5 hosts");
    hosts[..3].iter_mut().for_each(TestHost::start);
    assert_refusal(run_command(stale.path(), &["rotate-key"]), "[\"h4\"]");
    assert_success(cluster.run(&["rotate-key"]));
}

#[test]
fn the_key_of_a_refused_rotation_is_retired_by_the_next_one() {
    let TestDeployment { directory, mut hosts } = TestDeployment::start(&DOMAINS, "");
    hosts[..3].iter_mut().for_each(TestHost::kill);
    assert_refusal(run_command(directory.path(), &["rotate-key"]), "only 2 of 5 hosts");
    hosts[..3].iter_mut().for_each(TestHost::start);
    let copy = copy_directory(directory.path(), "control.key");
    fs::copy(directory.path().join("keys/rotation.json"), copy.path().join("keys/rotation.json")).unwrap();
    assert_success(run_command(directory.path(), &["rotate-key"]));
    assert_refusal(run_command(copy.path(), &["down", "--yes", "--force"]), "is retired");
}

#[test]
fn a_killed_rotation_never_locks_its_directory_out() {
    let (cluster, hosts) = start_cluster();
    let pending_path = cluster.directory().join("keys/rotation.json");
    for delay_us in (0..12).map(|step| step * step * 250) {
        let mut rotation = cluster.command("rotate-key").stdout(Stdio::null()).spawn().unwrap();
        while !pending_path.exists() && rotation.try_wait().unwrap().is_none() {
            std::thread::yield_now();
        }
        std::thread::sleep(Duration::from_micros(delay_us));
        rotation.kill().unwrap();
        rotation.wait().unwrap();
        Cluster::open(cluster.directory()).unwrap().wait_until_healthy(crate::support::TIMEOUT).unwrap();
    }
    assert_success(cluster.run(&["rotate-key"]));
    assert!(!pending_path.exists());
    assert!(hosts.iter().all(|host| get_key_generation(host) == get_key_generation(&hosts[0])));
    assert_success(run_command(copy_directory(cluster.directory(), "control.key").path(), &["status"]));
}

#[test]
fn of_concurrent_rotations_one_key_controls_every_host() {
    let TestDeployment { directory: mut winner, hosts } = TestDeployment::start(&DOMAINS, "");
    let mut generation = 0;
    for _ in 0..8 {
        let mut directories = vec![
            copy_directory(winner.path(), "control.key"),
            copy_directory(winner.path(), "control.key"),
            winner,
        ];
        let outputs: Vec<_> = std::thread::scope(|scope| {
            let spawn_rotation = |directory: &TempDir| {
                let path = directory.path().to_owned();
                scope.spawn(move || run_command(&path, &["rotate-key"]))
            };
            Vec::from_iter(directories.iter().map(spawn_rotation))
                .into_iter()
                .map(|thread| thread.join().unwrap())
                .collect()
        });
        let winners: Vec<_> = (0..outputs.len()).filter(|&index| outputs[index].status.success()).collect();
        assert!(winners.len() <= 1, "{outputs:?}");
        winner = directories.swap_remove(winners.first().copied().unwrap_or(0));
        generation += 1;
        if winners.is_empty() {
            // A pending rotation takes a generation of its own.
            generation += u64::from(winner.path().join("keys/rotation.json").exists());
            assert_success(run_command(winner.path(), &["rotate-key"]));
        }
        // It asks every host with the winner's key.
        assert_success(run_command(winner.path(), &["down", "--yes"]));
        assert!(hosts.iter().all(|host| get_key_generation(host) == generation));
    }
}

#[test]
fn neither_a_host_nor_a_command_adopts_a_layout_that_a_host_made() {
    let (cluster, mut hosts) = start_cluster();
    let state_path = |host: &TestHost| host.directory().get_host_path(&host.name).join("state.json");
    let generation = read_json(&state_path(&hosts[0]))["generation"].take();
    hosts[0].kill_daemon();
    let mut state = read_json(&state_path(&hosts[0]));
    // The forged file is consistent in itself, so that its own host loads it.
    let mut signed: Value = serde_json::from_str(state["signature"]["json"].as_str().unwrap()).unwrap();
    (state["generation"], signed["generation"]) = (json!(100), json!(100));
    state["signature"]["json"] = signed.to_string().into();
    state.as_object_mut().unwrap().remove("checksum");
    fs::write(state_path(&hosts[0]), state.to_string()).unwrap();
    hosts[0].start();

    // A starting host asks all others for their layouts.
    hosts[1].kill_daemon();
    hosts[1].start();
    let log_path = hosts[1].directory().get_log_path("h1");
    wait_until("the layout is refused", || {
        fs::read_to_string(&log_path).unwrap().contains("generation 100 is refused")
    });
    assert_eq!(read_json(&state_path(&hosts[1]))["generation"], generation);
    let new_directory = copy_directory(cluster.directory(), "control.key");
    for directory in [cluster.directory(), new_directory.path()] {
        run_command(directory, &["status"]);
        assert_eq!(read_json(&directory.join("layout.json"))["generation"], generation);
    }
}

#[test]
fn a_rotation_keeps_a_layout_that_may_be_decided_but_not_one_of_a_single_host() {
    for (holder_count, is_endorsed) in [(1, false), (3, true)] {
        // Without standbys, the move makes one generation.
        let (cluster, mut hosts) = TestDeployment::start(&["a", "b", "c", "d", "e", "f"], "")
            .create_volume(&["--arrays", "1", "--sectors", "64", "--standbys", "0"]);
        let layout_path = cluster.directory().join("layout.json");
        let (first_layout, generation) =
            (fs::read(&layout_path).unwrap(), cluster.cluster().get_layout().generation);
        hosts[5].kill();
        assert_success(cluster.run(&["move", "--from", "h5", "--dead"]));
        let proposal = read_json(&layout_path);

        // This is the state of a command that was interrupted after these hosts had accepted its layout.
        fs::write(&layout_path, &first_layout).unwrap();
        hosts.iter_mut().for_each(TestHost::kill);
        for (index, host) in hosts.iter().enumerate() {
            let ballot = json!({"round": 1, "proposer_id": 1});
            let accepted = (index < holder_count).then(|| json!({"ballot": ballot, "layout": proposal}));
            let votes = json!({
                "format_version": 1, "base_generation": generation, "promised": ballot, "accepted": accepted,
                "is_recovering": false,
            });
            let path = host.directory().get_host_path(&host.name);
            fs::write(path.join("state.json"), &first_layout).unwrap();
            fs::write(path.join("votes.json"), votes.to_string()).unwrap();
            // Otherwise each host would take the file for a restored one, and recover the others' proposal.
            fs::remove_file(path.join("votes-stamp.json")).unwrap();
        }
        hosts.iter_mut().for_each(TestHost::start);
        assert_success(cluster.run(&["rotate-key"]));
        // An endorsement is a key generation of its own.
        assert_eq!(get_key_generation(&hosts[0]), 1 + u64::from(is_endorsed));

        hosts[0].kill();
        fs::write(hosts[0].directory().get_host_path("h0").join("state.json"), proposal.to_string()).unwrap();
        hosts[0].start();
        cluster.run(&["status"]);
        assert_eq!(read_json(&layout_path)["generation"] == proposal["generation"], is_endorsed);
    }
}

#[test]
fn the_log_names_who_asked() {
    let (cluster, hosts) = start_cluster();
    let mut command = cluster.command("down");
    assert_success(
        command.arg("--yes").env_remove("SUDO_USER").env("USER", "operator\n\"1").output().unwrap(),
    );
    let log_path = hosts[0].directory().get_log_path("h0");
    let find_entry = || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.lines().find(|line| line.contains("EraseVolume")).map(str::to_owned)
    };
    wait_until("the request is logged", || find_entry().is_some());
    let chain = read_json(&cluster.directory().join("keys/control.pub"));
    let fingerprint = &chain["key_chain"][0]["control_key"].as_str().unwrap()[..16];
    let entry = find_entry().unwrap();
    assert!(
        [r#""operator\n\"1@"#, fingerprint, "127.0.0.1:"].iter().all(|text| entry.contains(text)),
        "{entry}"
    );
}

#[test]
fn a_lost_key_is_replaced_also_from_a_directory_with_an_older_layout() {
    replace_lost_key(|path, old_layout| fs::write(path, old_layout));
}

#[test]
fn a_lost_key_is_replaced_also_from_a_directory_without_a_layout() {
    replace_lost_key(|path, _| fs::remove_file(path));
}

fn replace_lost_key(change_layout_file: fn(&std::path::Path, Vec<u8>) -> std::io::Result<()>) {
    let (cluster, mut hosts) = start_cluster();
    let layout_path = cluster.directory().join("layout.json");
    let old_layout = fs::read(&layout_path).unwrap();
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "60"]));
    change_layout_file(&layout_path, old_layout).unwrap();
    run_lost_key_runbook(&cluster, &mut hosts);
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "90"]));
}

#[test]
fn a_lost_key_is_replaced_also_with_a_layout_from_before_array_0_moved() {
    let deployment = TestDeployment::start(&[&DOMAINS[..], &DOMAINS[..4]].concat(), "");
    let hosts_path = deployment.directory.path().join("hosts.toml");
    let all_hosts = fs::read(&hosts_path).unwrap();
    retain_hosts(deployment.directory.path(), 0..5);
    let (cluster, mut hosts) =
        deployment.create_volume(&["--arrays", "1", "--sectors", "64", "--standbys", "0"]);
    let layout_path = cluster.directory().join("layout.json");
    let old_layout = fs::read(&layout_path).unwrap();
    fs::write(hosts_path, all_hosts).unwrap();
    for index in 0..4 {
        let (source, target) = (format!("h{index}"), format!("h{}", index + 5));
        assert_success(cluster.run(&["move", "--from", &source, "--to", &target, "--margin", "0"]));
    }
    hosts.drain(..4);
    retain_hosts(cluster.directory(), 4..9);
    fs::write(layout_path, old_layout).unwrap();
    run_lost_key_runbook(&cluster, &mut hosts);
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "90"]));
}

#[test]
fn a_lost_key_is_replaced_also_with_the_layout_of_an_erased_volume() {
    let (cluster, mut hosts) = start_cluster();
    let layout_path = cluster.directory().join("layout.json");
    let erased_layout = fs::read(&layout_path).unwrap();
    assert_success(cluster.run(&["down", "--yes"]));
    assert_success(cluster.run(&["create", "--arrays", "1", "--sectors", "64"]));
    fs::write(&layout_path, erased_layout).unwrap();
    run_lost_key_runbook(&cluster, &mut hosts);
    fs::remove_file(layout_path).unwrap();
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds", "90"]));
}

fn run_lost_key_runbook(cluster: &TestCluster, hosts: &mut [TestHost]) {
    let keys_path = cluster.directory().join("keys");
    for name in ["control.key", "control.pub", "status.key"] {
        fs::remove_file(keys_path.join(name)).unwrap();
    }
    assert_success(cluster.run(&["keygen", "control"]));
    for host in hosts.iter_mut() {
        host.kill_daemon();
        fs::copy(keys_path.join("control.pub"), host.directory().path().join("keys/control.pub")).unwrap();
    }
    hosts.iter_mut().for_each(TestHost::start);
    assert_success(cluster.run(&["rotate-key"]));
}

#[test]
#[should_panic(expected = "a retired key erased the host")]
fn an_isolated_host_that_missed_a_rotation_refuses_the_old_key() {
    let (cluster, mut hosts) = start_cluster();
    let copy = copy_directory(cluster.directory(), "control.key");
    assert_success(run_command(copy.path(), &["status"]));
    hosts[0].kill_daemon();
    assert_success(cluster.run(&["rotate-key"]));
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    hosts[0].start();
    run_command(copy.path(), &["down", "--yes", "--force", "--all"]);
    assert!(!hosts[0].directory().find_enclaves("h0").unwrap().is_empty(), "a retired key erased the host");
}

#[test]
fn a_rotation_names_a_host_of_the_layout_that_hosts_toml_lacks() {
    let (cluster, mut hosts) = start_cluster();
    hosts[4].kill_daemon();
    retain_hosts(cluster.directory(), 0..4);
    let output = cluster.run(&["rotate-key"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("host h4"), "{output:?}");
    assert_success(output);
}

#[test]
fn a_rotation_names_a_host_whose_restart_would_restore_the_old_key() {
    let (cluster, hosts) = start_cluster();
    let path = hosts[0].directory().get_host_path("h0").join("keys.json");
    // No file can be renamed to the path of a directory.
    fs::create_dir(&path).unwrap();
    let output = cluster.run(&["rotate-key"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("host h0"), "{output:?}");
    assert_success(output);
    fs::remove_dir(path).unwrap();
    wait_until("the host saves the keys", || get_key_generation(&hosts[0]) == 1);
}

#[test]
fn a_rotation_does_not_wait_for_a_silent_host_in_every_step() {
    /// The first query, and the last, which may begin before this test sees the commit.
    const MAX_CONNECTION_COUNT: usize = 2;
    let mut deployment = TestDeployment::start(&DOMAINS, "");
    deployment.hosts[0].kill_daemon();
    // Only the command gets this address, because the other daemons ask that host for a layout.
    let (address, path) =
        (deployment.hosts[0].address.address(), deployment.directory.path().join("hosts.toml"));
    let listener = std::net::TcpListener::bind((address.ip(), 0)).unwrap();
    let [old, new] = [address, listener.local_addr().unwrap()].map(|address| format!("\"{address}\""));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(&old, &new)).unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut rotation = create_command("rotate-key", deployment.directory.path()).spawn().unwrap();
    let mut connections = Vec::new();
    crate::support::wait_with_timeout("the rotation commits", Duration::from_secs(120), || {
        connections.extend(listener.incoming().map_while(Result::ok));
        connections.len() > MAX_CONNECTION_COUNT || get_key_generation(&deployment.hosts[1]) == 1
    });
    rotation.kill().unwrap();
    rotation.wait().unwrap();
    assert!(
        connections.len() <= MAX_CONNECTION_COUNT,
        "{} connections to the silent host",
        connections.len()
    );
}

#[test]
fn a_host_with_a_new_key_is_refused_until_the_operator_trusts_it() {
    let (cluster, mut hosts) = start_cluster();
    let monitor = copy_directory(cluster.directory(), "status.key");
    assert_success(run_command(monitor.path(), &["status"]));
    hosts[0].kill();
    hosts[0].remove_state();
    fs::remove_file(hosts[0].directory().get_host_key_path("h0")).unwrap();
    assert_refusal(cluster.run(&["trust-host", "h0"]), "does not answer");
    hosts[0].start();
    for directory in [cluster.directory(), monitor.path()] {
        wait_until("status names the remedy", || {
            String::from_utf8_lossy(&run_command(directory, &["status"]).stdout)
                .contains("`ramvault trust-host h0`")
        });
    }
    assert_refusal(cluster.run(&["restart-host", "h0", "--undrain"]), "trust-host h0");
    let output = String::from_utf8(assert_success(cluster.run(&["trust-host", "H0"]))).unwrap();
    let fingerprint = output.split([' ', ';']).nth(5).unwrap();
    assert!(
        fs::read_to_string(hosts[0].directory().get_log_path("h0")).unwrap().contains(fingerprint),
        "{output}"
    );
    cluster.wait_until_healthy();
    assert_success(run_command(monitor.path(), &["status"]));
}

/// Open: `journal/bugs/open-limits-of-host-authentication.md`.
#[test]
#[should_panic(expected = "an impostor has joined the volume")]
fn an_impostor_with_the_platform_key_is_refused_at_the_first_contact() {
    let mut deployment = TestDeployment::start(&DOMAINS, "");
    let host = &mut deployment.hosts[0];
    host.kill_daemon();
    // The next daemon lacks the key that was generated at the installation.
    fs::remove_file(host.directory().get_host_key_path("h0")).unwrap();
    host.start();
    let output = deployment.run_create(&["--arrays", "1", "--sectors", "64"]);
    assert!(!output.status.success(), "an impostor has joined the volume");
}

/// Open: `journal/bugs/open-limits-of-host-authentication.md`.
#[test]
#[should_panic(expected = "the leaked key has locked the operator out")]
fn the_operator_can_rotate_after_a_leaked_key_has() {
    let deployment = TestDeployment::start(&DOMAINS, "");
    let copy = copy_directory(deployment.directory.path(), "control.key");
    assert_success(run_command(copy.path(), &["rotate-key"]));
    let output = run_command(deployment.directory.path(), &["rotate-key"]);
    assert!(output.status.success(), "the leaked key has locked the operator out");
}
