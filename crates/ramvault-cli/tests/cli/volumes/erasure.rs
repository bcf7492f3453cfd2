//! `down` of one volume, and additions that meet other commands, old files and silent hosts.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use ramvault_host::Cluster;
use tempfile::TempDir;

use super::{
    SIZE, add_volume, create_addition, get_name, run_addition, run_for_text, start_deployment,
    wait_for_healthy_volume,
};
use crate::support::deployment::TestHost;
use crate::support::updates::UpdateLoad;
use crate::support::{
    Signal, TestCluster, assert_refusal, assert_success, create_command, run_together, send_signal,
    wait_until,
};

/// The copy has files in place of links, and so a lock of its own, as on another operator's machine.
fn copy_directory(path: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    assert_success(Command::new("cp").arg("-rpLT").args([path, copy.path()]).output().unwrap());
    copy
}

/// Counts the members that the host's enclaves have published for `array_ids`.
fn count_members(host: &TestHost, array_ids: &[String]) -> usize {
    let pids = host.directory().find_enclaves(&host.name).unwrap();
    let inodes = pids.iter().flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/fd"))).flatten().flatten();
    let inodes = Vec::from_iter(
        inodes.filter_map(|entry| Some(std::fs::read_link(entry.path()).ok()?.to_str()?.to_owned())),
    );
    let listing = std::fs::read_to_string("/proc/net/unix").unwrap();
    let is_member = |line: &&str| {
        array_ids.iter().any(|id| line.ends_with(id))
            && inodes.contains(&format!("socket:[{}]", line.split_whitespace().nth(6).unwrap()))
    };
    listing.lines().filter(is_member).count()
}

fn list_array_ids(cluster: &TestCluster) -> Vec<String> {
    let arrays = cluster.cluster().get_volume_layout().unwrap().arrays;
    arrays.iter().map(|array| hex::encode(array.genesis.compute_id().0)).collect()
}

#[test]
fn down_erases_one_volume_also_on_a_host_that_returns_with_its_old_layout() {
    let (first, mut hosts) = start_deployment(&[]);
    let second = add_volume(&first, &SIZE);
    let (load, signer, array_ids) =
        (UpdateLoad::start(first.attach()), second.attach(), list_array_ids(&second));
    assert_refusal(second.run(&["down", "--yes"]), "a signer is connected");
    ramvault::block_on(signer.close()).unwrap();
    let stale = copy_directory(second.directory());

    hosts[0].kill_daemon();
    assert!(count_members(&hosts[0], &array_ids) > 0 && count_members(&hosts[1], &array_ids) > 0);
    assert_refusal(second.run(&["down", "--yes"]), "each host wipes its members when it learns that");
    assert!(hosts[1..].iter().all(|host| count_members(host, &array_ids) == 0));
    hosts[0].start();
    wait_until("h0 wipes its members", || count_members(&hosts[0], &array_ids) == 0);
    assert_success(second.run(&["down", "--yes"]));
    assert!(!second.directory().join("credential").exists());

    // Neither a restored directory nor the emptied one revives its volume, or comes to stand for the other.
    for directory in [stale.path(), second.directory()] {
        assert_success(create_command("assign-standbys", directory).output().unwrap());
        assert_refusal(create_command("status", directory).output().unwrap(), "is erased");
        assert_success(create_command("down", directory).args(["--yes", "--force"]).output().unwrap());
    }
    assert!(hosts.iter().all(|host| count_members(host, &array_ids) == 0));
    load.verify_with(|| first.attach());
}

/// Kills the last host, which `down` cannot tell from a partition, and removes it from `hosts.toml`.
fn remove_last_host(cluster: &TestCluster, hosts: &mut [TestHost]) {
    hosts.last_mut().unwrap().kill();
    let path = cluster.directory().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.rsplit_once("[[host]]").unwrap().0).unwrap();
}

#[test]
fn down_of_the_last_volume_names_the_hosts_that_it_has_not_erased() {
    let (first, mut hosts) = start_deployment(&[]);
    assert_success(add_volume(&first, &SIZE).run(&["down", "--yes", "--force"]));
    remove_last_host(&first, &mut hosts);
    let run_down = || first.run(&["down", "--yes", "--force"]);
    assert_refusal(run_down(), "were not erased");
    assert_refusal(run_down(), "were not erased");
    assert!(first.directory().join("credential").exists());
    std::fs::remove_file(first.directory().join("layout.json")).unwrap();
    assert_success(run_down());
}

/// Open: `journal/bugs/down-succeeded-without-omitted-hosts.md`.
#[test]
#[should_panic(expected = "`down` has reported an erasure that a host has not confirmed")]
fn down_of_one_of_two_volumes_names_the_hosts_that_it_has_not_erased() {
    let (first, mut hosts) = start_deployment(&[]);
    let second = add_volume(&first, &SIZE);
    assert!(count_members(hosts.last().unwrap(), &list_array_ids(&second)) > 0);
    remove_last_host(&first, &mut hosts);
    let mut message = String::new();
    wait_until("`down` has ended for good", || {
        let output = second.run(&["down", "--yes", "--force"]);
        message = String::from_utf8_lossy(&output.stderr).into();
        output.status.success() || message.contains("were not erased")
    });
    assert!(
        message.contains("were not erased"),
        "`down` has reported an erasure that a host has not confirmed"
    );
}

#[test]
fn a_host_without_a_layout_does_not_prove_that_silent_hosts_are_erased() {
    let (first, mut hosts) = start_deployment(&[]);
    let second = add_volume(&first, &SIZE);
    let (stale, load) = (copy_directory(second.directory()), UpdateLoad::start(first.attach()));
    assert_success(second.run(&["down", "--yes"]));
    // It saves the layout with both volumes.
    assert_success(first.run(&["assign-standbys"]));

    hosts[1..].iter().for_each(|host| send_signal(host.pid(), Signal::STOP));
    hosts[0].kill();
    hosts[0].remove_state();
    hosts[0].start();
    let start_down = |directory| create_command("down", directory).arg("--yes").spawn().unwrap();
    let mut children = [stale.path(), first.directory()].map(start_down);
    // A command that has not ended by then is past its status, and waits for the paused hosts.
    let deadline = Instant::now() + Duration::from_secs(8);
    wait_until("each `down` ends or blocks", || {
        children.iter_mut().all(|child| child.try_wait().unwrap().is_some()) || Instant::now() >= deadline
    });
    hosts[1..].iter().for_each(|host| send_signal(host.pid(), Signal::CONT));
    let [_, has_erased_first] = children.map(|mut child| child.wait().unwrap().success());

    assert!(!has_erased_first, "`down` erased a volume with a signer");
    assert!(hosts[1..].iter().all(|host| host.count_enclaves() > 0), "`down` erased the other volume");
    wait_for_healthy_volume(&first);
    load.verify_with(|| first.attach());
}

#[test]
fn a_directory_from_before_an_addition_erases_only_its_own_volume() {
    let (first, hosts) = start_deployment(&[]);
    let (stale, unnamed) = (copy_directory(first.directory()), copy_directory(first.directory()));
    std::fs::remove_file(unnamed.path().join("credential")).unwrap();
    let (second, third) = (add_volume(&first, &SIZE), add_volume(&first, &SIZE));
    assert_success(second.write_sector(1, b"second"));
    let run_down = |directory: &TempDir, arguments: &[&str]| {
        create_command("down", directory.path()).arg("--yes").args(arguments).output().unwrap()
    };
    assert_refusal(run_down(&unnamed, &["--force"]), "Pass --volume");
    assert_refusal(run_down(&unnamed, &["--volume=0123"]), "has no volume 0123");
    assert_success(run_down(&stale, &[]));
    assert_success(run_down(&unnamed, &["--volume", &get_name(&third)]));
    assert!(assert_success(second.read_sector(1)).starts_with(b"second"));
    assert_eq!(second.get_status().volumes.len(), 1);

    assert!(run_for_text(&second, &["down", "--yes"]).starts_with("stopped"));
    assert!(hosts.iter().all(|host| host.directory().find_enclaves(&host.name).unwrap().is_empty()));
    assert_success(third.run(&["down", "--yes"]));
    assert_success(create_command("create", third.directory()).args(SIZE).output().unwrap());
    assert_success(third.write_sector(1, b"new"));
}

#[test]
fn simultaneous_additions_and_erasures_keep_each_volume_that_they_report() {
    let (first, _hosts) = start_deployment(&[]);
    let (second, load) = (add_volume(&first, &SIZE), UpdateLoad::start(first.attach()));
    let sources = [(); 3].map(|()| copy_directory(second.directory()));
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let run_command = |index: usize| match directories.get(index) {
        Some(directory) => {
            let mut command = create_command("create", directory.path());
            command.arg("--hosts-from").arg(sources[index].path()).args(SIZE).output().unwrap()
        }
        None => create_command("down", sources[index].path()).arg("--yes").output().unwrap(),
    };
    let outputs = run_together([0, 1, 2], run_command);
    for (index, output) in outputs.iter().enumerate().filter(|(_, output)| !output.status.success()) {
        eprintln!("{}", String::from_utf8_lossy(&output.stderr));
        // A `create` that lost only its last generation, that of the standbys, has made its volume.
        let has_volume =
            directories.get(index).is_some_and(|directory| directory.path().join("credential").exists());
        if !has_volume {
            wait_until("the command succeeds by itself", || run_command(index).status.success());
        }
    }
    let added = directories.map(TestCluster::adopt);
    for cluster in &added {
        wait_for_healthy_volume(cluster);
        assert_success(cluster.write_sector(1, b"added"));
    }
    assert_eq!(first.get_status().volumes.len(), 3);
    load.verify_with(|| first.attach());
}

#[test]
fn down_removes_what_an_interrupted_addition_has_left() {
    let (first, hosts) = start_deployment(&[]);
    let (load, directory) = (UpdateLoad::start(first.attach()), tempfile::tempdir().unwrap());
    let mut command = create_addition(&first, directory.path());
    let mut child = command.args(SIZE).stderr(Stdio::null()).stdout(Stdio::null()).spawn().unwrap();
    // The initial members run by then, and the layout may or may not have them.
    while !directory.path().join("credential").exists() {
        assert!(child.try_wait().unwrap().is_none() || directory.path().join("credential").exists());
        std::thread::yield_now();
    }
    child.kill().unwrap();
    child.wait().unwrap();
    assert_refusal(run_addition(&first, directory.path(), &SIZE), "has a volume or its credential");
    assert_success(create_command("down", directory.path()).args(["--yes", "--force"]).output().unwrap());
    assert_eq!(first.get_status().volumes.len(), 1);
    assert_success(run_addition(&first, directory.path(), &SIZE));
    assert!(Cluster::open(directory.path()).unwrap().get_volume().is_ok());
    assert!(hosts.iter().all(|host| host.count_enclaves() <= 3));
    load.verify_with(|| first.attach());
}

#[test]
fn down_does_not_follow_a_credential_that_was_delivered_to_the_first_directory() {
    let (first, _hosts) = start_deployment(&[]);
    let second = add_volume(&first, &SIZE);
    std::fs::copy(second.directory().join("credential"), first.directory().join("credential")).unwrap();
    assert_refusal(first.run(&["down", "--yes"]), "Pass --volume");
    assert_success(second.write_sector(1, b"second"));
}

#[test]
fn the_key_of_one_volume_does_not_permit_the_erasure_of_all() {
    let directory = tempfile::tempdir().unwrap();
    let output =
        create_command("down", directory.path()).args(["--lost=volume.pub", "--all"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot be used with"), "{output:?}");
}
