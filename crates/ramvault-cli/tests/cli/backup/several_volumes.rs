//! Restores into volumes that share their hosts with others.

use ramvault::{Error, block_on};

use super::{BackupStore, assert_sectors, get_directory, write_sectors};
use crate::support::{TestCluster, assert_refusal, assert_success, create_command};
use crate::volumes::{SIZE, add_volume, start_deployment, wait_for_healthy_volume};

const SECTOR_COUNT: u64 = 400;

#[track_caller]
fn assert_restored_sectors(cluster: &TestCluster, generation: u64) {
    let volume = cluster.attach();
    assert_eq!(volume.read(1).wait(), Err(Error::Unverified { sector: 1 }));
    assert_eq!(block_on(volume.accept_sectors(0..SECTOR_COUNT)), Ok(SECTOR_COUNT));
    assert_sectors(&volume, 0..SECTOR_COUNT, generation);
}

#[test]
fn a_restore_refuses_beside_a_live_volume_on_the_targets_hosts() {
    let (first, store) = (TestCluster::start_with(&SIZE), BackupStore::create());
    let second = add_volume(&first, &SIZE);
    for (cluster, generation) in [(&first, 1), (&second, 2)] {
        write_sectors(cluster, 0..SECTOR_COUNT, generation);
        assert_success(store.run_export(cluster));
    }
    let key_path = store.get_path("volume.pub");
    std::fs::write(&key_path, assert_success(second.run(&["volume-key"]))).unwrap();
    let target = add_volume(&first, &[&SIZE[..], &["--restore-from", &key_path]].concat());
    let arguments = ["--volume-key", &key_path, "--to", get_directory(&target), "--yes"];
    wait_for_healthy_volume(&second);
    assert_refusal(store.run_restore(&arguments), "still has its cache array");

    assert_success(second.run(&["down", "--yes"]));
    store.restore(&arguments);
    assert_restored_sectors(&target, 2);
    assert_sectors(&first.attach(), 0..SECTOR_COUNT, 1);
}

/// It follows the runbook, on the same machines and in the same directories.
#[test]
fn after_a_power_cut_every_volume_of_a_deployment_is_restored() {
    let ((first, mut hosts), store) = (start_deployment(&[]), BackupStore::create());
    let second = add_volume(&first, &SIZE);
    let mut key_paths = Vec::new();
    for (cluster, generation) in [(&first, 1), (&second, 2)] {
        write_sectors(cluster, 0..SECTOR_COUNT, generation);
        assert_success(store.run_export(cluster));
        key_paths.push(store.get_path(&format!("{generation}.pub")));
        std::fs::write(key_paths.last().unwrap(), assert_success(cluster.run(&["volume-key"]))).unwrap();
    }
    super::power_loss::reboot_hosts(&mut hosts);

    assert_success(first.run(&["down", "--yes", "--force"]));
    assert_success(second.run(&["down", "--yes", "--force"]));
    let hosts_arguments = [&[][..], &["--hosts-from", get_directory(&first)]];
    for ((cluster, key_path), arguments) in [&first, &second].into_iter().zip(&key_paths).zip(hosts_arguments)
    {
        let mut command = create_command("create", cluster.directory());
        assert_success(
            command.args(SIZE).args(["--restore-from", key_path]).args(arguments).output().unwrap(),
        );
        store.restore(&["--volume-key", key_path, "--to", get_directory(cluster), "--yes"]);
    }
    let clusters = [first, second].map(TestCluster::reopen);
    clusters.iter().zip(1..).for_each(|(cluster, generation)| assert_restored_sectors(cluster, generation));
}

#[test]
fn several_lost_volumes_are_erased_without_a_machine_that_does_not_boot() {
    let ((first, mut hosts), store) = (start_deployment(&[]), BackupStore::create());
    let clusters = [add_volume(&first, &SIZE), first];
    let key_paths = ["second.pub", "first.pub"].map(|name| store.get_path(name));
    for (cluster, path) in clusters.iter().zip(&key_paths) {
        std::fs::write(path, assert_success(cluster.run(&["volume-key"]))).unwrap();
    }
    hosts[8].kill();
    super::power_loss::reboot_hosts(&mut hosts[..8]);
    let path = clusters[1].directory().join("hosts.toml");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().rsplit_once("[[host]]").unwrap().0)
        .unwrap();

    assert_refusal(clusters[0].run(&["down", "--yes", "--lost", &key_paths[1]]), "the directory has volume");
    for index in [0, 0, 1, 1, 0] {
        assert_success(clusters[index].run(&["down", "--yes", "--lost", &key_paths[index]]));
    }
    assert_success(clusters[1].run(&["create", SIZE[0], SIZE[1], "--restore-from", &key_paths[1]]));
}
