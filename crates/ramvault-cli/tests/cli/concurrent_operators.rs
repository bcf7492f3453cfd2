//! Commands that run at once, from one cluster directory or from copies.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Command, Output};

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{TestCluster, assert_refusal, assert_success, create_command, run_together, wait_until};
use ramvault_host::Cluster;
use tempfile::TempDir;

const SMALL_VOLUME: [&str; 4] = ["--arrays", "1", "--sectors", "1000"];
const DOMAINS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];

pub fn copy_directory(source: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    assert_success(Command::new("cp").arg("-a").arg(source.join(".")).arg(copy.path()).output().unwrap());
    copy
}

fn run_command(directory: &Path, arguments: &[&str]) -> Output {
    create_command(arguments[0], directory).args(&arguments[1..]).output().unwrap()
}

#[test]
fn concurrent_create() {
    let deployment = TestDeployment::start(&DOMAINS[..5], "");
    let copy = copy_directory(deployment.directory.path());
    let directories = [deployment.directory.path(), deployment.directory.path(), copy.path(), copy.path()];
    for _ in 0..4 {
        let outputs = run_together(directories, |directory| {
            create_command("create", directory).args(SMALL_VOLUME).output().unwrap()
        });
        let winners = directories.iter().zip(&outputs).filter(|(_, output)| output.status.success());
        let [(directory, _)] = winners.collect::<Vec<_>>()[..] else { panic!("{outputs:?}") };
        assert!(
            Cluster::open(directory)
                .unwrap()
                .get_status()
                .iter_members()
                .all(|member| member.restart_count == 0)
        );
        let has_credential = |directory: &Path| directory.join("credential").exists();
        assert_ne!(has_credential(directories[0]), has_credential(directories[2]));
        assert_success(run_command(directory, &["down", "--yes"]));
    }
}

#[test]
fn an_interrupted_create_does_not_block_the_next() {
    let deployment = TestDeployment::start(&DOMAINS[..5], "");
    let copy = copy_directory(deployment.directory.path());
    // Without this key, the command starts its initial members, but cannot finish before it is killed.
    std::fs::remove_file(copy.path().join("keys/platform.pub")).unwrap();
    let mut process = create_command("create", copy.path()).args(SMALL_VOLUME).spawn().unwrap();
    let has_initial_members = || !deployment.hosts[0].directory().find_enclaves("h0").unwrap().is_empty();
    wait_until("it has started initial members", || {
        has_initial_members() || process.try_wait().unwrap().is_some()
    });
    process.kill().unwrap();
    process.wait().unwrap();
    wait_until("the claim has expired", || {
        let output = deployment.run_create(&SMALL_VOLUME);
        let is_created = output.status.success();
        if !is_created {
            assert_refusal(output, "another `create` is using the host");
        }
        is_created
    });
}

#[test]
fn reinstalled_hosts_vote_again() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    // Together they have 8 of the 13 votes.
    for host in &mut hosts[..4] {
        host.kill();
        host.remove_state();
        host.start();
        cluster.wait_until_healthy();
    }
    hosts[5].kill();
    assert_success(cluster.run(&["move", "--from", "h5", "--dead"]));
}

#[test]
fn concurrent_moves_split_layout() {
    let (cluster, hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let load = UpdateLoad::start(cluster.attach());
    let copy = copy_directory(cluster.directory());
    for sources in [["h2", "h3"], ["h4", "h5"]] {
        let targets = DOMAINS.iter().enumerate().map(|(index, _)| format!("h{index}"));
        let targets = Vec::from_iter(targets.filter(|name| !sources.contains(&name.as_str()))).join(",");
        let moves = [(cluster.directory(), sources[0]), (copy.path(), sources[1])];
        let run_move = |(directory, source)| {
            run_command(directory, &["move", "--from", source, "--to", &targets, "--margin", "2"])
        };
        let outputs = run_together(moves, run_move);
        assert!(outputs.iter().any(|output| output.status.success()), "{outputs:?}");
        for (arguments, output) in
            moves.into_iter().zip(outputs).filter(|(_, output)| !output.status.success())
        {
            assert_refusal(output, "another command changed the layout");
            assert_success(run_move(arguments));
        }
        cluster.wait_until_healthy();
        assert!(
            sources.iter().all(|source| cluster.cluster().get_layout().get_host_slots(source).is_empty())
        );
        let expected = std::fs::read(cluster.directory().join("layout.json")).unwrap();
        wait_until("every host has the same layout", || {
            hosts.iter().all(|host| {
                std::fs::read(host.directory().get_host_path(&host.name).join("state.json")).unwrap()
                    == expected
            })
        });
    }
    load.verify_with(|| cluster.attach());
}

#[test]
fn only_one_of_two_drains_is_told_safe() {
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS[..5], "").create_volume(&SMALL_VOLUME);
    let load = UpdateLoad::start(cluster.attach());
    let drain_host =
        |name| cluster.run(&["restart-host", name, "--drain", "--margin", "0", "--timeout-seconds", "30"]);
    let names = ["h0", "h1"];
    let outputs = run_together(names, drain_host);
    let loser_index = usize::from(outputs[0].status.success());
    let (winner, loser) = (names[1 - loser_index], names[loser_index]);
    assert_success(outputs[1 - loser_index].clone());
    assert_refusal(outputs[loser_index].clone(), "do not reboot it");
    wait_until("exactly the winner's members are out", || {
        cluster.get_status().iter_members().all(|member| member.is_voter() == (member.host != winner))
    });

    assert_success(cluster.run(&["restart-host", winner, "--undrain"]));
    assert_success(cluster.run(&["restart-host", loser, "--drain", "--margin", "0"]));
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_minority_of_hosts_cannot_change_the_layout() {
    let (cluster, hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    // A directory in place of the file fails each write, as a full disk does.
    let paths: Vec<_> =
        hosts[..4].iter().map(|host| host.directory().get_host_path(&host.name).join("votes.json")).collect();
    paths
        .iter()
        .for_each(|path| std::fs::remove_file(path).and_then(|()| std::fs::create_dir(path)).unwrap());
    let move_slots = |cluster: &TestCluster| cluster.run(&["move", "--from", "h5", "--margin", "2"]);
    let generation = cluster.cluster().get_layout().generation;
    assert_refusal(move_slots(&cluster), "more than half of array 0's slots must agree");
    assert!(cluster.get_status().hosts.iter().all(|host| host.layout_generation == Some(generation)));

    std::fs::remove_dir(&paths[0]).unwrap();
    assert_success(move_slots(&cluster));
}

/// Decides a generation that h3 and h4 miss, and then restores the earlier files of h2 and of the operator. No daemon
/// runs afterwards.
fn restore_files_after_vote() -> (TestCluster, Vec<TestHost>) {
    let (cluster, mut hosts) = TestDeployment::start(&["a", "b", "c", "d", "e"], "").create_volume(&[
        "--arrays=1",
        "--sectors=64",
        "--standbys=0",
    ]);
    let host_path = hosts[2].directory().get_host_path("h2");
    let paths = ["state.json", "votes.json", "votes-stamp.json"].map(|name| host_path.join(name));
    let backup = Vec::from_iter(
        paths.into_iter().chain([cluster.directory().join("layout.json")]).filter_map(|path| {
            let content = std::fs::read(&path).ok()?;
            Some((path, content))
        }),
    );
    // The hosts h0 to h2 have a majority of the votes, and so have h2 to h4.
    hosts[3..].iter_mut().for_each(|host| host.kill_daemon());
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds=40"]));
    hosts[..3].iter_mut().for_each(|host| host.kill_daemon());
    backup.iter().for_each(|(path, content)| std::fs::write(path, content).unwrap());
    (cluster, hosts)
}

fn check_vote_after_snapshot(has_rebooted: bool) {
    let (cluster, mut hosts) = restore_files_after_vote();
    // A snapshot restores the inode and its change time too, so the stamp matches.
    let host_path = hosts[2].directory().get_host_path("h2");
    let metadata = host_path.join("votes.json").metadata().unwrap();
    let stamp = serde_json::json!({
        "format_version": 1, "inode": metadata.ino(), "change_time": [metadata.ctime(), metadata.ctime_nsec()],
    });
    std::fs::write(host_path.join("votes-stamp.json"), stamp.to_string()).unwrap();
    if has_rebooted {
        let digest =
            ramvault_codec::compute_digest(host_path.join("votes.json").as_os_str().as_encoded_bytes());
        std::fs::remove_file(format!("/dev/shm/ramvault-votes-{}.json", hex::encode(&digest[..8]))).unwrap();
    }
    hosts[2..].iter_mut().for_each(|host| host.start());
    let output = cluster.run(&["assign-standbys", "--grace-seconds=50"]);
    assert!(!output.status.success(), "one generation has two layouts");
    assert_refusal(output, "has not recovered its votes");
}

#[test]
fn a_host_with_a_rolled_back_file_system_does_not_vote_beside_hosts_that_missed_its_vote() {
    check_vote_after_snapshot(false);
}

/// Open bug: journal/bugs/rolled-back-disk-decides-two-layouts.md.
#[test]
#[should_panic(expected = "one generation has two layouts")]
fn a_host_with_a_rolled_back_disk_does_not_vote_beside_hosts_that_missed_its_vote() {
    check_vote_after_snapshot(true);
}

#[test]
fn hosts_that_miss_the_first_survey_of_a_command_still_vote() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS[..5], "").create_volume(&SMALL_VOLUME);
    hosts[1..].iter_mut().for_each(TestHost::kill_daemon);
    let mut command = cluster.command("assign-standbys");
    let mut child = command.arg("--grace-seconds=50").spawn().unwrap();
    // A survey of closed ports ends at once. The command waits 15 s for a majority.
    std::thread::sleep(std::time::Duration::from_secs(1));
    std::thread::scope(|scope| hosts[1..].iter_mut().for_each(|host| drop(scope.spawn(|| host.start()))));
    assert!(child.wait().unwrap().success(), "the command did not ask the hosts again");
    cluster.wait_for_status(|status| status.standby_policy.grace_seconds == 50);
}

#[test]
fn a_host_with_restored_files_does_not_vote_beside_hosts_that_missed_its_vote() {
    let (cluster, mut hosts) = restore_files_after_vote();
    hosts[2..].iter_mut().for_each(|host| host.start());
    assert_refusal(cluster.run(&["assign-standbys", "--grace-seconds=50"]), "has not recovered its votes");

    hosts[..2].iter_mut().for_each(|host| host.start());
    cluster.wait_for_status(|status| status.standby_policy.grace_seconds == 40);
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds=60"]));
}
