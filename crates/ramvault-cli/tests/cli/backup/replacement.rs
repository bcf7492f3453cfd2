//! The checks of `down --lost`, `create --restore-from` and `restore` around a volume that is replaced.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Command, Output, Stdio};

use ramvault_host::ArrayState;

use super::power_loss::reboot_hosts;
use super::{BackupStore, get_directory, write_sectors};
use crate::support::deployment::TestDeployment;
use crate::support::{
    ENCLAVE, LITERAL, Signal, TestCluster, assert_refusal, assert_success, create_command, send_signal,
};

const SHAPE: [&str; 2] = ["--arrays=1", "--sectors=100"];

/// Returns the store, and the path of the volume's key.
fn back_up_volume(cluster: &TestCluster) -> (BackupStore, String) {
    let store = BackupStore::create();
    write_sectors(cluster, 0..10, 1);
    assert_success(store.run_export(cluster));
    let key_path = store.get_path("volume.pub");
    std::fs::write(&key_path, assert_success(cluster.run(&["volume-key"]))).unwrap();
    (store, key_path)
}

fn run_up(cluster: &TestCluster, arguments: &[&str]) -> Output {
    cluster.run(&[&["up"], &SHAPE[..], arguments].concat())
}

#[test]
fn volume_key_prints_only_the_key_of_the_directorys_current_volume() {
    let cluster = TestCluster::start_with(&SHAPE);
    let erased_key = assert_success(cluster.run(&["volume-key"]));
    assert_success(cluster.run(&["down", "--yes"]));
    assert_refusal(cluster.run(&["volume-key"]), "The keys of erased volumes are in");
    assert_success(run_up(&cluster, &[]));
    let key = assert_success(cluster.run(&["volume-key"]));
    assert_ne!(key, erased_key);
    std::fs::remove_file(cluster.directory().join("credential")).unwrap();
    assert_eq!(assert_success(cluster.run(&["volume-key"])), key);

    assert_success(cluster.run(&["down", "--yes"]));
    let paths = cluster.cluster().directory().list_volume_key_paths();
    assert!(paths.iter().any(|path| std::fs::read(path).unwrap() == key), "{paths:?}");
}

#[test]
fn a_restored_volume_admits_no_retired_release() {
    let cluster = TestCluster::start_with(&SHAPE);
    let (store, key_path) = back_up_volume(&cluster);
    // The backup is older than the upgrade.
    let build_path = cluster.sign_second_release();
    assert_success(cluster.run(&["upgrade", &build_path]));
    assert_success(cluster.run(&["down", "--yes", "--force"]));
    assert_refusal(run_up(&cluster, &["--restore-from", &key_path]), "expected at least the old volume's 2");

    // A new directory with the same release key knows nothing of the old volume.
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("keys")).unwrap();
    for name in ["keys/release.key", "keys/release.pub"] {
        std::fs::copy(cluster.directory().join(name), directory.path().join(name)).unwrap();
    }
    let mut command = create_command("up", directory.path());
    assert_success(command.args(SHAPE).args(["--restore-from", &key_path]).output().unwrap());
    let other = TestCluster::adopt(directory);
    for (arguments, cause) in [
        (&[][..], "no file shows which builds"),
        (&["--min-release=2"], "expected at least --min-release 2"),
        (&["--dir", get_directory(&cluster), "--min-release=1"], "expected at least the old volume's 2"),
    ] {
        let common = ["--volume-key", &key_path, "--to", get_directory(&other), "--yes"];
        assert_refusal(store.run_restore(&[&common, arguments].concat()), cause);
    }

    assert_success(run_up(&cluster, &["--restore-from", &key_path, "--enclave", &build_path]));
    store.restore(&["--volume-key", &key_path, "--to", get_directory(&cluster), "--yes"]);
    let cluster = cluster.reopen();
    assert!(cluster.wait_for_reports().iter_members().all(|member| member.report.min_release == 2));

    assert_success(other.run(&["down", "--yes", "--force"]));
    assert_refusal(run_up(&other, &["--import-from", get_directory(&cluster)]), "the old volume's 2");
}

#[test]
fn a_migration_refuses_a_target_that_missed_an_upgrade() {
    let source = TestCluster::start_with(&SHAPE);
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(source.directory().join("keys"), directory.path().join("keys")).unwrap();
    let mut command = create_command("up", directory.path());
    assert_success(command.args(SHAPE).args(["--import-from", get_directory(&source)]).output().unwrap());
    let (target, build_path) = (TestCluster::adopt(directory), source.sign_second_release());
    assert_success(source.run(&["upgrade", &build_path]));
    assert_refusal(source.run(&["migrate", "--to", get_directory(&target)]), "the old volume's 2");
    assert_success(target.run(&["upgrade", &build_path]));
    assert_success(source.run(&["migrate", "--to", get_directory(&target)]));
}

#[test]
fn the_installed_build_keeps_its_release_in_a_restore() {
    let directory = tempfile::tempdir().unwrap();
    let build_path = directory.path().join("enclave");
    std::fs::copy(ENCLAVE, &build_path).unwrap();
    assert_success(create_command("keygen", directory.path()).output().unwrap());
    assert_success(
        create_command("sign", directory.path()).arg(&build_path).arg("--release=3").output().unwrap(),
    );
    let mut command = create_command("up", directory.path());
    assert_success(command.args(SHAPE).arg("--enclave").arg(&build_path).output().unwrap());
    let cluster = TestCluster::adopt(directory);
    assert_success(cluster.run(&["down", "--yes"]));
    assert_success(run_up(&cluster, &["--restore-from", get_directory(&cluster)]));
    assert_eq!(cluster.cluster().load_credential().unwrap().homes()[0].min_release, 3);
}

#[test]
fn a_paused_volume_and_an_intact_home_do_not_pass_for_lost() {
    let cluster = TestCluster::start_with(&[SHAPE[0], SHAPE[1], LITERAL]);
    let (store, key_path) = back_up_volume(&cluster);
    let run_down = || cluster.run(&["down", "--yes", "--lost", &key_path]);
    assert_refusal(run_down(), "may still have its cache array");

    let target = TestCluster::start_with(&[SHAPE[0], SHAPE[1], "--restore-from", &key_path]);
    let pids = Vec::from_iter((0..7).map(|slot| cluster.get_pid(1, slot)));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let arguments = ["--dir", get_directory(&cluster), "--to", get_directory(&target), "--yes"];
    let (erasure, restore) = std::thread::scope(|scope| {
        let erasure = scope.spawn(run_down);
        let restore = store.run_restore(&arguments);
        (erasure.join().unwrap(), restore)
    });
    pids.iter().for_each(|&pid| send_signal(pid, Signal::KILL));
    assert_refusal(erasure, "may still have its cache array");
    assert_refusal(restore, "still has its cache array");

    cluster.wait_for_status(|status| status.arrays[1].state == ArrayState::Lost);
    assert_refusal(run_down(), "array 0 of volume");
    cluster.kill_members(&Vec::from_iter((0..7).map(|slot| (0, slot))));
    assert_success(run_down());
}

#[test]
fn a_credential_without_a_layout_names_the_interrupted_create() {
    let cluster = TestCluster::start_with(&SHAPE);
    let (_store, key_path) = back_up_volume(&cluster);
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "e"], "");
    let directory = deployment.directory.path();
    std::fs::copy(cluster.directory().join("credential"), directory.join("credential")).unwrap();
    let run_down = |arguments: &[&str]| {
        crate::support::create_command("down", directory).arg("--yes").args(arguments).output().unwrap()
    };
    assert_refusal(run_down(&["--lost", &key_path]), "erase it with `ramvault down --force`");
    assert_success(run_down(&["--force"]));
    assert_success(run_down(&["--lost", &key_path]));
}

#[test]
fn a_volume_that_is_restored_during_the_question_is_not_erased() {
    let cluster = TestCluster::start_with(&SHAPE);
    let (store, key_path) = back_up_volume(&cluster);
    assert_success(cluster.run(&["down", "--yes"]));
    assert_success(run_up(&cluster, &["--restore-from", &key_path]));
    let (program, directory) = (crate::support::get_ramvault_path(), get_directory(&cluster));
    // The command asks only on a terminal.
    let mut down = Command::new("script")
        .args(["--quiet", "--return", "--log-out=/dev/null", "--command"])
        .arg(format!("'{program}' down --dir '{directory}' --lost '{key_path}'"))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut output, mut question) = (BufReader::new(down.stdout.take().unwrap()), Vec::new());
    output.read_until(b']', &mut question).unwrap();
    assert!(question.ends_with(b"[y/N]"), "{}", String::from_utf8_lossy(&question));

    store.restore(&["--volume-key", &key_path, "--to", directory, "--yes"]);
    down.stdin.as_mut().unwrap().write_all(b"y\n").unwrap();
    let mut text = String::new();
    output.read_to_string(&mut text).unwrap();
    assert!(!down.wait().unwrap().success() && text.contains("has already activated"), "{text}");
    assert!(cluster.directory().join("credential").exists());
}

#[test]
fn a_volume_that_recover_can_repair_does_not_pass_for_lost() {
    let (cluster, mut hosts) = TestDeployment::start(&["a", "b", "c", "d", "e"], "").create_volume(&SHAPE);
    let (store, key_path) = back_up_volume(&cluster);
    let target = TestCluster::start_with(&[SHAPE[0], SHAPE[1], "--restore-from", &key_path]);
    reboot_hosts(&mut hosts[..2]);
    cluster.wait_for_status(|status| status.arrays[1].state == ArrayState::Unavailable);
    let arguments = ["--dir", get_directory(&cluster), "--to", get_directory(&target), "--yes"];
    assert_refusal(store.run_restore(&arguments), "still has its cache array");
    assert_refusal(cluster.run(&["down", "--yes", "--lost", &key_path]), "may still have its cache array");
}

#[test]
fn a_volume_is_replaced_without_a_machine_that_does_not_boot() {
    let (cluster, mut hosts) =
        TestDeployment::start(&["a", "b", "c", "d", "e", "f"], "").create_volume(&SHAPE);
    let (store, key_path) = back_up_volume(&cluster);
    hosts[5].kill();
    reboot_hosts(&mut hosts[..5]);
    let run_down = || cluster.run(&["down", "--yes", "--lost", &key_path]);
    assert_refusal(run_down(), "host h5 does not answer");
    let path = cluster.directory().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.rsplit_once("[[host]]").unwrap().0).unwrap();
    assert_success(run_down());
    assert_success(run_down());

    let run_create = |sectors| cluster.run(&["create", SHAPE[0], sectors, "--restore-from", &key_path]);
    assert_refusal(run_create("--sectors=99"), "expected at least the 100");
    assert_success(run_create(SHAPE[1]));
    let arguments = ["--volume-key", &key_path, "--to", get_directory(&cluster), "--yes"];
    assert_eq!(store.restore(&arguments)["unverified_count"], 100);

    std::fs::write(&path, text).unwrap();
    hosts[5].remove_state();
    hosts[5].start();
    assert_success(cluster.run(&["rebalance", "--margin=2"]));
    cluster.reopen().wait_for_status(|status| status.hosts.iter().all(|host| host.error.is_none()));
}

#[test]
fn a_volume_is_replaced_although_most_of_its_machines_do_not_boot() {
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"], "");
    let (cluster, mut hosts) = deployment.create_volume(&SHAPE);
    let (store, key_path) = back_up_volume(&cluster);
    hosts[5..].iter_mut().for_each(|host| host.kill());
    reboot_hosts(&mut hosts[..5]);
    let path = cluster.directory().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, Vec::from_iter(text.split("[[host]]").take(6)).join("[[host]]")).unwrap();
    cluster.wait_for_status(|status| status.hosts.iter().filter(|host| host.error.is_none()).count() == 5);
    assert_refusal(cluster.run(&["down", "--yes", "--lost", &key_path]), "with `down --force`");
    let run_down = || cluster.run(&["down", "--yes", "--force"]);
    assert_refusal(run_down(), "layout.json instead");
    std::fs::remove_file(cluster.directory().join("layout.json")).unwrap();
    assert_success(run_down());

    assert_success(cluster.run(&["create", SHAPE[0], SHAPE[1], "--restore-from", &key_path]));
    let arguments = ["--volume-key", &key_path, "--to", get_directory(&cluster), "--yes"];
    assert_eq!(store.restore(&arguments)["unverified_count"], 100);
}
