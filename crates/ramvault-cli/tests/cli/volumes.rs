//! Several volumes on one deployment: `create --hosts-from`, and the commands that cover all of them.

mod erasure;
mod isolation;

use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Command, Output};

use ramvault::{OnlineMigrationSpec, Options, Volume, block_on};
use ramvault_host::ClusterStatus;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{LITERAL, TestCluster, assert_refusal, assert_success, create_command, wait_until};

const DOMAINS: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
pub const SIZE: [&str; 2] = ["--arrays=2", "--sectors=400"];

pub fn start_deployment(arguments: &[&str]) -> (TestCluster, Vec<TestHost>) {
    TestDeployment::start(&DOMAINS, "").create_volume(&[&SIZE, arguments].concat())
}

fn create_addition(source: &TestCluster, directory: &Path) -> Command {
    let mut command = create_command("create", directory);
    command.arg("--hosts-from").arg(source.directory());
    command
}

pub fn run_addition(source: &TestCluster, directory: &Path, arguments: &[&str]) -> Output {
    create_addition(source, directory).args(arguments).output().unwrap()
}

pub fn add_volume(source: &TestCluster, arguments: &[&str]) -> TestCluster {
    let directory = tempfile::tempdir().unwrap();
    assert_success(run_addition(source, directory.path(), arguments));
    TestCluster::adopt(directory)
}

/// Returns the first status of the directory's volume in which every member votes and has answered.
pub fn wait_for_healthy_volume(cluster: &TestCluster) -> ClusterStatus {
    let mut status = None;
    wait_until("the volume is healthy", || {
        status.insert(cluster.cluster().get_volume_status().unwrap()).is_healthy()
    });
    status.unwrap()
}

fn list_pids(cluster: &TestCluster) -> BTreeSet<u32> {
    wait_for_healthy_volume(cluster).iter_members().map(|member| member.pid.unwrap()).collect()
}

fn get_name(cluster: &TestCluster) -> String {
    cluster.cluster().get_volume().unwrap().get_name()
}

fn run_for_text(cluster: &TestCluster, arguments: &[&str]) -> String {
    String::from_utf8(assert_success(cluster.run(arguments))).unwrap()
}

#[test]
fn volumes_share_enclaves_and_each_credential_opens_only_its_own() {
    let (first, hosts) = start_deployment(&[]);
    let load = UpdateLoad::start(first.attach());
    let second = add_volume(&first, &["--arrays=3", "--sectors=600"]);
    let third = add_volume(&second, &SIZE);
    assert!(
        list_pids(&second).is_subset(&list_pids(&first)) && list_pids(&third).is_subset(&list_pids(&first))
    );
    assert!(hosts.iter().all(|host| host.count_enclaves() <= 3));

    // The first volume's signer is no obstacle for the sector commands of the others.
    assert_success(second.write_sector(5, b"second"));
    assert_success(third.write_sector(5, b"third"));
    assert!(assert_success(second.read_sector(5)).starts_with(b"second"));
    assert_refusal(first.read_sector(5), "a signer is connected");
    let (credential, addresses) =
        (third.cluster().load_credential().unwrap(), first.cluster().get_addresses());
    let volume = block_on(Volume::attach_with_options(&credential, &addresses, Options::default()));
    // Both volumes are at the same addresses, where the credential finds its own arrays or none.
    assert!(volume.iter().all(|volume| volume.read(5).wait().unwrap().data().unwrap().starts_with(b"third")));

    let paths = [&third, &second].map(|cluster| cluster.directory().join("credential"));
    let credential = std::fs::read(&paths[1]).unwrap();
    std::fs::copy(&paths[0], &paths[1]).unwrap();
    assert_refusal(second.read_sector(5), "is the credential of volume");
    assert_refusal(second.run(&["down", "--yes", "--force"]), "name different volumes");
    std::fs::write(&paths[1], credential).unwrap();

    wait_for_healthy_volume(&second);
    let status: ClusterStatus = serde_json::from_slice(&second.run(&["status", "--json"]).stdout).unwrap();
    assert_eq!((&status.volume, status.capacity, status.arrays.len()), (&get_name(&second), 600, 4));
    assert_eq!(status.arrays[3].members[0].array, 3);
    let names = [&first, &second, &third].map(get_name);
    assert_eq!(Vec::from_iter(status.volumes.iter().map(|volume| volume.volume.clone())), names);
    let text = String::from_utf8(first.run(&["status"]).stdout).unwrap();
    assert!(names.iter().all(|name| text.contains(name)), "{text}");
    load.verify_with(|| first.attach());
}

#[test]
fn a_new_volume_changes_no_standby_policy() {
    let (first, _hosts) = start_deployment(&["--grace-seconds=20"]);
    for option in ["--standbys=0", "--grace-seconds=30"] {
        let output =
            run_addition(&first, tempfile::tempdir().unwrap().path(), &[&SIZE[..], &[option]].concat());
        assert_refusal(output, "share --standbys 6 and --grace-seconds 20");
    }
    let _second = add_volume(&first, &[&SIZE[..], &["--grace-seconds=20"]].concat());
    assert!(first.get_status().arrays.iter().all(|array| !array.standbys.is_empty()));
}

#[test]
fn one_drain_and_one_upgrade_cover_every_volume() {
    let (first, _hosts) = start_deployment(&[]);
    let second = add_volume(&first, &SIZE);
    let loads = [&first, &second].map(|cluster| UpdateLoad::start(cluster.attach()));
    assert_refusal(second.run(&["check-restart", "h0"]), "could not lose the 2 in failure domain");
    assert!(run_for_text(&second, &["check-restart", "h0", "--margin=1"]).starts_with("safe"));
    assert_success(second.run(&["restart-host", "h0", "--drain", "--margin=1"]));
    let is_empty = |status: &ClusterStatus| {
        status.iter_members().all(|member| member.host != "h0" || member.pid.is_none())
    };
    assert!(is_empty(&first.get_status()));
    assert_success(first.run(&["restart-host", "h0", "--undrain"]));
    first.wait_until_healthy();

    assert_success(first.run(&["upgrade", &first.sign_second_release(), "--margin=1"]));
    assert!(wait_for_healthy_volume(&second).iter_members().all(|member| member.report.min_release == 2));
    // It needs no --enclave, because the hosts have the build.
    let third = add_volume(&second, &SIZE);
    assert!(wait_for_healthy_volume(&third).iter_members().all(|member| member.release == 2));
    for (load, cluster) in loads.into_iter().zip([&first, &second]) {
        load.verify_with(|| cluster.attach());
    }
}

#[test]
fn a_volume_grows_under_load_and_its_deployment_outlives_the_first_volume() {
    let (old, mut hosts) = start_deployment(&["--grace-seconds=1"]);
    let signer = old.attach();
    let load = UpdateLoad::start(signer.clone());
    let new = add_volume(
        &old,
        &["--arrays=3", "--sectors=800", "--import-from", old.directory().to_str().unwrap()],
    );
    let (credential, addresses) = (new.cluster().load_credential().unwrap(), new.cluster().get_addresses());
    signer.migrate_to(&OnlineMigrationSpec::new(&credential, &addresses)).unwrap();
    assert_refusal(old.run(&["down", "--yes"]), "the migration may be unfinished");
    assert_success(old.run(&["migrate", "--to", new.directory().to_str().unwrap()]));
    assert!(run_for_text(&old, &["down", "--yes"]).contains("still serve 1 volume"));
    assert!(!old.directory().join("credential").exists());
    load.wait_for_progress();

    // The next generations need the votes of another array's hosts, and a reinstalled host finds the layout.
    hosts[0].kill();
    wait_until("standbys have the slots of h0", || new.cluster().get_volume_status().unwrap().is_healthy());
    hosts[0].remove_state();
    hosts[0].start();
    let is_back =
        |status: &ClusterStatus| status.arrays.iter().all(|array| array.count_occupied_standbys() == 0);
    new.wait_for_status(|status| status.is_healthy() && is_back(status));
    assert_success(old.run(&["assign-standbys", "--standbys=1"]));
    assert_refusal(old.run(&["status"]), "is erased");
    load.verify_with(|| new.attach());

    // The first directory can take the next volume.
    assert_success(run_addition(&new, old.directory(), &SIZE));
    assert_success(old.write_sector(1, b"third"));
}

#[test]
fn a_volume_takes_added_hosts_and_a_move_covers_every_volume() {
    let domains = Vec::from_iter(DOMAINS[..7].iter().copied().cycle().take(20));
    let deployment = TestDeployment::start(&domains, "");
    let path = deployment.directory.path().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.split_once("[[host]]\nname = \"h7\"").unwrap().0).unwrap();
    let (first, _hosts) = deployment.create_volume(&SIZE);
    std::fs::write(path, text).unwrap();
    let second = add_volume(&first, &SIZE);
    let list_hosts = |cluster| {
        BTreeSet::from_iter(wait_for_healthy_volume(cluster).iter_members().map(|member| member.host.clone()))
    };
    assert!(list_hosts(&first).is_disjoint(&list_hosts(&second)));

    let third = add_volume(&first, &SIZE);
    let load = UpdateLoad::start(third.attach());
    let host = wait_for_healthy_volume(&third).arrays[0].members[0].host.clone();
    assert_success(second.run(&["move", "--from", &host, "--margin=1"]));
    assert!([&first, &second, &third].iter().all(|cluster| !list_hosts(cluster).contains(&host)));
    load.verify_with(|| third.attach());
}

#[test]
fn a_free_standby_on_a_full_host_does_not_force_a_further_group() {
    // A host has memory for the homes of two volumes. With 5 hosts beyond the slots, the sixth standby is beside a member.
    let domains = Vec::from_iter((0..18).map(|index| format!("d{index}")));
    let deployment =
        TestDeployment::start(&Vec::from_iter(domains.iter().map(String::as_str)), "memory_mib = 230");
    let volume = ["--arrays=2", "--sectors=200000", "--spare-limit=100", "--cache-lines=1000"];
    let (first, _hosts) = deployment.create_volume(&volume);
    let second = add_volume(&first, &volume);

    let list_home_pids = |cluster: &TestCluster| {
        let status = wait_for_healthy_volume(cluster);
        assert_eq!(status.list_slots_without_standby().len(), 0);
        BTreeSet::from_iter(
            status.arrays[..2].iter().flat_map(|array| &array.members).map(|member| member.pid),
        )
    };
    assert_eq!(list_home_pids(&second), list_home_pids(&first));
}

#[test]
fn a_refused_addition_names_its_cause_and_its_directory_erases_nothing() {
    let first = TestCluster::start_with(&[LITERAL, "--arrays=1", "--sectors=64"]);
    assert_success(first.write_sector(1, b"first"));
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = &temporary_directory.path().join("new");
    assert_refusal(run_addition(&first, first.directory(), &[LITERAL]), "has a volume or its credential");
    assert_refusal(run_addition(&first, directory, &[]), "run `ramvault convert` first");
    assert_refusal(
        run_addition(&first, directory, &[LITERAL, "--enclave", &first.sign_second_release()]),
        "--enclave is not release 1",
    );
    assert_refusal(
        run_addition(&first, directory, &[LITERAL, "--arrays=64", "--sectors=3000000000"]),
        "does not fit in memory",
    );
    assert_refusal(create_command("status", directory).output().unwrap(), "has no volume");
    let output = assert_success(create_command("down", directory).arg("--force").output().unwrap());
    assert!(String::from_utf8(output).unwrap().contains("no volume was found"));
    assert!(assert_success(first.read_sector(1)).starts_with(b"first"));

    // The last `down` ends the local host, although that runs in the other directory.
    assert_success(run_addition(&first, directory, &[LITERAL, "--arrays=1", "--sectors=64"]));
    assert_success(first.run(&["down"]));
    assert_success(create_command("down", directory).output().unwrap());
    let host_directory = first.cluster().directory();
    assert!(
        !host_directory.is_host_running("local").unwrap()
            && host_directory.find_enclaves("local").unwrap().is_empty()
    );
}
