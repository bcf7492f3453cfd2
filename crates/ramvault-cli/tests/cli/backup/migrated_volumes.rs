//! Backups and restores of a volume that a migration has retired.

use ramvault::{Error, block_on};
use ramvault_host::ArrayState;

use super::{BackupStore, assert_sectors, get_directory, write_sectors};
use crate::support::{LITERAL, Signal, TestCluster, assert_refusal, assert_success, send_signal};
use crate::volumes::{SIZE, add_volume, wait_for_healthy_volume};

const SECTOR_COUNT: u64 = 400;

fn migrate_volume(source: &TestCluster, target: &TestCluster) {
    assert_success(source.run(&["migrate", "--to", get_directory(target)]));
}

#[test]
fn sectors_that_were_migrated_as_lost_are_restored_from_the_sources_backups() {
    let (source, store) = (TestCluster::start(1, SECTOR_COUNT), BackupStore::create());
    write_sectors(&source, 0..SECTOR_COUNT, 1);
    assert_success(store.run_export(&source));
    write_sectors(&source, 0..1, 2);
    source.wait_until_spares_are_freed();
    source.kill_members(&Vec::from_iter((0..5).map(|slot| (0, slot))));
    source.wait_for_status(|status| status.arrays[0].state == ArrayState::Recoverable);
    assert_success(source.run(&["recover", "--all", "--yes"]));
    source.wait_until_healthy();
    let target = source.start_target(1, SECTOR_COUNT);
    migrate_volume(&source, &target);

    let [source_path, target_path] = [&source, &target].map(get_directory);
    assert_refusal(store.run_restore(&["--dir", source_path, "--to", target_path]), "restore them in place");
    let report = store.restore(&["--dir", target_path, "--volume-key", source_path]);
    assert_eq!((&report["restored_count"], &report["lost_count"]), (&(SECTOR_COUNT - 1).into(), &1.into()));
    assert_eq!(assert_success(target.run(&["list-lost"])), b"0\n");
    assert_sectors(&target.attach(), 1..SECTOR_COUNT, 1);
}

#[test]
fn a_restore_refuses_beside_a_migrated_or_restored_copy_of_its_volume() {
    let (first, store) = (TestCluster::start_with(&SIZE), BackupStore::create());
    assert_success(store.run_export(&first));
    let key_path = store.get_path("volume.pub");
    std::fs::write(&key_path, assert_success(first.run(&["volume-key"]))).unwrap();
    let add_copy = |option, path| add_volume(&first, &[&SIZE[..], &[option, path]].concat());
    let successor = add_copy("--import-from", get_directory(&first));
    let target = add_copy("--restore-from", &key_path);
    let run_restore = |target: &TestCluster| {
        store.run_restore(&["--volume-key", &key_path, "--to", get_directory(target), "--yes"])
    };
    migrate_volume(&first, &successor);
    assert_refusal(run_restore(&target), "is a copy of volume");
    assert_success(first.run(&["down", "--yes"]));
    assert_refusal(run_restore(&target), "is a copy of volume");

    assert_success(successor.run(&["down", "--yes", "--force"]));
    // Two concurrent restores would both pass a check for active copies.
    let sibling = add_volume(&target, &[SIZE[0], SIZE[1], "--restore-from", &key_path]);
    assert_refusal(run_restore(&target), "another command could activate it");
    assert_refusal(run_restore(&sibling), "another command could activate it");
    assert_success(sibling.run(&["down", "--yes", "--force"]));
    assert_success(run_restore(&target));
    wait_for_healthy_volume(&target);
    let sibling = add_volume(&target, &[SIZE[0], SIZE[1], "--restore-from", &key_path]);
    assert_refusal(run_restore(&sibling), "is a copy of volume");
}

#[test]
fn a_restore_refuses_an_erased_source_whose_successor_runs_on_other_hosts() {
    let (source, store) = (TestCluster::start_with(&SIZE), BackupStore::create());
    assert_success(store.run_export(&source));
    let successor = source.start_target_with(&SIZE);
    migrate_volume(&source, &successor);
    assert_success(source.run(&["down", "--yes"]));
    let target = TestCluster::start_with(&[SIZE[0], SIZE[1], "--restore-from", get_directory(&source)]);
    let arguments = ["--dir", get_directory(&source), "--to", get_directory(&target), "--yes"];
    assert_refusal(store.run_restore(&arguments), "was migrated to a volume on other hosts");
}

#[test]
fn a_retired_source_is_exported_and_restored_once_its_successor_is_lost() {
    let (source, store) = (TestCluster::start(2, SECTOR_COUNT), BackupStore::create());
    let successor = source.start_target_with(&["--arrays=1", "--sectors=400", LITERAL]);
    let (recipient, output) = (store.get_path("identity.pub"), store.get_path("backups"));
    let run_export = || source.run(&["export", "--retired", "--recipient", &recipient, "--output", &output]);
    write_sectors(&source, 0..SECTOR_COUNT, 1);
    // This sector is only in a cache line.
    let volume = source.attach();
    volume.write(0, &super::create_body(0, 2)).wait().unwrap();
    assert_refusal(run_export(), "needs a volume that a migration has retired");
    volume.read(0).wait().unwrap();
    block_on(volume.close()).unwrap();
    migrate_volume(&source, &successor);
    successor.kill_slots(&[0, 1, 2, 3, 4, 5, 6]);

    assert_success(run_export());
    assert_refusal(source.read_sector(0), "retired");
    let target = TestCluster::start_with(&["--sectors=400", "--restore-from", get_directory(&source)]);
    let arguments = ["--dir", get_directory(&source), "--to", get_directory(&target), "--yes", "--force"];
    assert_refusal(store.run_restore(&arguments[..5]), "runs on other hosts and may serve");
    assert_eq!(store.restore(&arguments)["unverified_count"], SECTOR_COUNT);
    let volume = target.attach();
    assert_eq!(volume.read(0).wait(), Err(Error::Unverified { sector: 0 }));
    assert_eq!(block_on(volume.accept_sectors(0..SECTOR_COUNT)), Ok(SECTOR_COUNT));
    assert_sectors(&volume, 0..1, 2);
    assert_sectors(&volume, 1..SECTOR_COUNT, 1);
}

#[test]
fn sectors_that_a_migration_gave_up_return_as_unverified_although_a_target_fails() {
    let (first, store) = (TestCluster::start_with(&[SIZE[0], SIZE[1], LITERAL]), BackupStore::create());
    write_sectors(&first, 0..SECTOR_COUNT, 1);
    assert_success(store.run_export(&first));
    first.kill_members(&Vec::from_iter((0..7).map(|slot| (0, slot))));
    first.wait_for_status(|status| status.arrays[0].state == ArrayState::Lost);
    let second = first.start_target(1, SECTOR_COUNT);
    let list_path = store.get_path("sectors.txt");
    std::fs::write(&list_path, String::from_iter((0..SECTOR_COUNT).map(|sector| format!("{sector}\n"))))
        .unwrap();
    assert_success(first.run(&["migrate", "--to", get_directory(&second), "--discard-sectors", &list_path]));

    let [failed, third] = [(); 2].map(|()| second.start_target(1, SECTOR_COUNT));
    crate::migration::crash_before_activation(second.attach(), &failed);
    let [first_path, second_path, failed_path, third_path] =
        [&first, &second, &failed, &third].map(get_directory);
    let arguments = [
        "--dir",
        second_path,
        "--volume-key",
        first_path,
        "--to",
        third_path,
        "--force",
        "--failed-target",
        failed_path,
    ];
    assert_refusal(store.run_restore(&arguments[..7]), "the source is retired");
    assert_eq!(store.restore(&arguments)["unverified_count"], SECTOR_COUNT / 2);
    let volume = third.attach();
    assert_eq!(block_on(volume.accept_sectors(0..SECTOR_COUNT)), Ok(SECTOR_COUNT / 2));
    assert_sectors(&volume, 0..SECTOR_COUNT, 1);
}

#[test]
fn the_listed_sectors_of_a_silent_home_come_from_the_backup() {
    let (source, store) = (TestCluster::start_with(&[SIZE[0], SIZE[1], LITERAL]), BackupStore::create());
    write_sectors(&source, 0..SECTOR_COUNT, 1);
    assert_success(store.run_export(&source));
    let target = source.start_target(1, SECTOR_COUNT);
    let pids = Vec::from_iter((0..7).map(|slot| source.get_pid(0, slot)));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let list_path = format!("{}/uncopied-sectors.txt", get_directory(&target));
    let arguments =
        ["--dir", get_directory(&source), "--to", get_directory(&target), "--discard-sectors", &list_path];
    assert_refusal(store.run_restore(&arguments[..4]), "--discard-sectors, which takes them from the backup");
    for was_complete in [false, true] {
        let report = store.restore(&arguments);
        assert_eq!(report["unverified_count"], SECTOR_COUNT / 2);
        assert_eq!(report["was_complete"], was_complete);
    }
    let volume = target.attach();
    assert_eq!(block_on(volume.accept_sectors(0..SECTOR_COUNT)), Ok(SECTOR_COUNT / 2));
    assert_sectors(&volume, 0..SECTOR_COUNT, 1);
}
