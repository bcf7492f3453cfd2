//! `export --salvage` after the loss of the cache array.

use std::process::Output;

use ramvault::{Error, block_on};
use ramvault_host::ArrayState;

use super::{BackupStore, assert_sectors, create_body, get_directory, write_sectors};
use crate::support::{LITERAL, Signal, TestCluster, assert_refusal, assert_success, send_signal, wait_until};

const SECTOR_COUNT: u64 = 200;
const CACHE_ARRAY: usize = 2;

fn run_salvage(cluster: &TestCluster, recipient_store: &BackupStore, store: &BackupStore) -> Output {
    let (recipient, output) = (recipient_store.get_path("identity.pub"), store.get_path("backups"));
    cluster.run(&["export", "--salvage", "--recipient", &recipient, "--output", &output])
}

#[test]
fn a_salvage_keeps_the_newer_of_each_home_copy_and_its_backup() {
    let source = TestCluster::start_with(&["--arrays=2", "--sectors=200", LITERAL]);
    let (store, empty_store) = (BackupStore::create(), BackupStore::create());
    write_sectors(&source, 0..SECTOR_COUNT, 1);
    // Only a line and the backup have this value.
    let volume = source.attach();
    volume.write(0, &create_body(0, 2)).wait().unwrap();
    block_on(volume.close()).unwrap();
    assert_success(store.run_export(&source));
    // Only the homes have these.
    write_sectors(&source, 100..SECTOR_COUNT, 3);
    source.kill_members(&[0, 1, 2, 3, 4, 5, 6].map(|slot| (CACHE_ARRAY, slot)));
    source.wait_for_status(|status| status.arrays[CACHE_ARRAY].state == ArrayState::Lost);

    assert_refusal(run_salvage(&source, &empty_store, &store), "other recipients");
    for (store, expected_generation) in [(&store, 2), (&empty_store, 1)] {
        assert_success(run_salvage(&source, store, store));
        let target = TestCluster::start_with(&["--sectors=200", "--restore-from", get_directory(&source)]);
        let arguments = ["--dir", get_directory(&source), "--to", get_directory(&target), "--yes"];
        assert_eq!(store.restore(&arguments)["unverified_count"], SECTOR_COUNT);
        let volume = target.attach();
        assert_eq!(volume.read(0).wait(), Err(Error::Unverified { sector: 0 }));
        assert_eq!(block_on(volume.accept_sectors(0..SECTOR_COUNT)), Ok(SECTOR_COUNT));
        assert_sectors(&volume, 0..1, expected_generation);
        assert_sectors(&volume, 1..100, 1);
        assert_sectors(&volume, 100..SECTOR_COUNT, 3);
    }
}

/// Its backup would omit the lines for good, and its attach would fence a signer that the members cannot report.
#[test]
fn a_salvage_skips_no_cache_array_that_is_only_silent() {
    let cluster = TestCluster::start_with(&["--arrays=2", "--sectors=200", LITERAL]);
    let store = BackupStore::create();
    let pids = [0, 1, 2, 3, 4, 5, 6].map(|slot| cluster.get_pid(CACHE_ARRAY, slot));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let output = run_salvage(&cluster, &store, &store);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_refusal(output, "a cache array that answers or is lost");
    assert_eq!(store.list_backups().len(), 0);
}

/// Paused members stand in for machines that stay off: no enclave reports their loss.
#[test]
fn a_salvage_skips_a_silent_cache_array_that_is_declared_dead_and_lacks_a_majority() {
    let source = TestCluster::start_with(&["--arrays=2", "--sectors=200", LITERAL]);
    let store = BackupStore::create();
    write_sectors(&source, 0..SECTOR_COUNT, 1);
    let (recipient, output) = (store.get_path("identity.pub"), store.get_path("backups"));
    let arguments =
        ["export", "--salvage", "--cache-dead", "--force", "--recipient", &recipient, "--output", &output];
    assert_refusal(source.run(&arguments), "--cache-dead is refused");
    let pids =
        [0, CACHE_ARRAY].map(|array| [0, 1, 2, 3, 4, 5, 6].map(|slot| source.get_pid(array, slot))).concat();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    source.wait_for_status(|status| status.arrays[CACHE_ARRAY].count_voters() <= 6);
    let output = source.run(&arguments);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::KILL));
    assert_refusal(output, "published, but lacks 100 sectors");
    source.wait_for_status(|status| status.arrays[CACHE_ARRAY].state == ArrayState::Lost);

    let target = TestCluster::start_with(&["--sectors=200", "--restore-from", get_directory(&source)]);
    let arguments = ["--dir", get_directory(&source), "--to", get_directory(&target), "--yes"];
    assert_eq!(store.restore(&arguments)["unverified_count"], SECTOR_COUNT / 2);
    let volume = target.attach();
    let (intact, lost): (Vec<_>, Vec<_>) = (0..SECTOR_COUNT)
        .partition(|&sector| volume.read(sector).wait() == Err(Error::Unverified { sector }));
    assert_eq!(block_on(volume.accept_sectors(intact.clone())), Ok(SECTOR_COUNT / 2));
    intact.into_iter().for_each(|sector| assert_sectors(&volume, sector..sector + 1, 1));
    assert!(lost.into_iter().all(|sector| matches!(volume.read(sector).wait(), Err(Error::Corrupt { .. }))));
}

#[test]
fn an_export_has_the_lines_of_a_cache_array_that_returns_after_a_salvage() {
    let source = TestCluster::start_with(&["--arrays=2", "--sectors=200", LITERAL]);
    let store = BackupStore::create();
    assert_success(store.run_export(&source));
    let volume = source.attach();
    volume.write(0, &create_body(0, 1)).wait().unwrap();
    block_on(volume.close()).unwrap();
    let pids = [0, 1, 2, 3, 4, 5, 6].map(|slot| source.get_pid(CACHE_ARRAY, slot));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let (recipient, output) = (store.get_path("identity.pub"), store.get_path("backups"));
    let arguments =
        ["export", "--salvage", "--cache-dead", "--force", "--recipient", &recipient, "--output", &output];
    wait_until("the salvage is published", || source.run(&arguments).status.success());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    let count_written =
        || store.restore(&["--dry-run", "--dir", get_directory(&source)])["written_count"].clone();
    assert_eq!(count_written(), 0, "the home has the sector");

    // The first attach has the salvage's epoch.
    let arguments = ["export", "--force", "--recipient", &recipient, "--output", &output];
    wait_until("an export succeeds", || source.run(&arguments).status.success());
    assert_eq!(count_written(), 1);
}
