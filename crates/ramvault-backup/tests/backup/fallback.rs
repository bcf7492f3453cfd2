//! A sector that a backup has as lost or missing gets its newest backed-up state, also after retention.

use std::fs;
use std::num::NonZero;
use std::sync::Arc;

use ramvault::Version;
use ramvault_backup::{Backup, Content, Position, Record};

use crate::support::*;

const MISSING: Record<'_> = Record {
    sector: 1,
    version: Version::UNWRITTEN,
    content: Content::Missing,
    is_unverified: false,
    may_be_outdated: false,
};
/// A lost home's sectors have no version.
const LOST: Record<'_> = Record { content: Content::Lost, ..MISSING };

fn add_increment(store: &Store, counter: u64, records: &[Record<'_>]) {
    let chain = store.open_catalog().load_chain().unwrap();
    store.write_backup(Position::IncrementOf(chain.get_newest()), counter, records);
}

/// Sector 1 is overwritten in backup 2, and lost in the full backup 3.
fn write_overwritten_and_lost_sector() -> Store {
    let store = Store::new();
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    add_increment(&store, 20, &[create_write(1, 15)]);
    add_full(&store, 30, &[LOST]);
    store
}

#[test]
fn a_missing_sector_keeps_its_last_value_through_retention() {
    let store = Store::new();
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    add_increment(&store, 20, &[MISSING]);
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 1)]));
    for counter in [30, 40, 50, 60] {
        add_full(&store, counter, &[MISSING]);
        delete_old_backups(&store, 1).unwrap();
        assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 1)]));
    }
    assert_eq!(store.list_entries(), ["1-full", "2-incremental", "3-incremental", "6-full"]);
}

#[test]
fn a_sector_without_a_known_version_gets_its_tombstone_or_stays_unwritten() {
    for unknown in [LOST, MISSING] {
        let (store, tombstone) = (Store::new(), create_record(1, 5, Content::Discarded));
        store.write_backup(Position::NewChain, 10, &[tombstone]);
        let records = [unknown, Record { sector: 2, ..unknown }];
        add_increment(&store, 20, &records);
        assert_eq!(store.read_state().unwrap(), create_state(&[tombstone]));
        add_full(&store, 30, &records);
        assert_eq!(store.read_state().unwrap(), create_state(&[tombstone]));
    }
}

#[test]
fn a_full_backup_keeps_the_unwritten_state_beneath_an_open_write() {
    for unknown in [LOST, MISSING] {
        let (store, unwritten) = (Store::new(), Record { content: Content::Unwritten, ..unknown });
        store.write_backup(Position::NewChain, 10, &[unknown, unwritten]);
        assert_eq!(store.read_state().unwrap(), create_state(&[unwritten]));
    }
}

#[test]
fn a_sector_stays_lost_if_a_backup_knows_a_later_write_or_none_has_its_state() {
    let (store, lost_write) = (Store::new(), create_record(1, 15, Content::Lost));
    let imported_as_lost = Record { sector: 2, ..LOST };
    store.write_backup(Position::NewChain, 10, &[imported_as_lost]);
    add_increment(&store, 20, &[lost_write]);
    add_increment(&store, 30, &[MISSING]);
    assert_eq!(store.read_state().unwrap(), create_state(&[lost_write, imported_as_lost]));
}

#[test]
fn an_erasure_hides_earlier_copies_from_a_missing_sector() {
    let store = Store::new();
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    add_increment(&store, 20, &[Record { content: Content::Erased, ..MISSING }]);
    add_full(&store, 30, &[MISSING]);
    assert_eq!(store.read_state().unwrap(), create_state(&[MISSING]));
}

/// Open: the record is the same as for a deleted key (`journal/bugs/erasure-removed-a-live-sector-from-the-backups.md`).
#[test]
#[should_panic(expected = "the overwritten sector has no value")]
fn an_overwritten_sector_that_release_4_recorded_as_erased_has_its_earlier_copy() {
    let store = Store::new();
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    add_increment(&store, 20, &[Record { content: Content::Erased, ..MISSING }]);
    let expected = create_state(&[create_write(1, 1)]);
    assert!(store.read_state().unwrap() == expected, "the overwritten sector has no value");
}

#[test]
fn a_damaged_or_missing_earlier_backup_fails_the_read() {
    let damages: [fn(&Store); 4] = [
        |store| edit_file(&store.get_path("0000000002-incremental/part-000000.age"), |bytes| bytes[900] ^= 1),
        |store| edit_file(&store.get_path("0000000002-incremental/manifest"), |bytes| bytes[60] ^= 1),
        |store| fs::remove_dir_all(store.get_path("0000000002-incremental")).unwrap(),
        |store| {
            for name in ["0000000002-incremental", "0000000003-incremental"] {
                fs::remove_dir_all(store.get_path(name)).unwrap();
            }
        },
    ];
    for damage in damages {
        let store = write_overwritten_and_lost_sector();
        assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 15)]));
        damage(&store);
        let mut reader = store.open_reader(None).unwrap();
        for error in [read_state(&reader).unwrap_err(), reader.verify_parts(drop).unwrap_err()] {
            assert!(error.to_string().contains("-incremental"), "{error}");
        }
        reader.allow_older_copies();
        assert_eq!(read_state(&reader).unwrap(), create_state(&[create_write(1, 1)]));
    }
}

#[test]
fn an_earlier_backup_for_another_recipient_fails_the_read() {
    let (mut store, other) = (Store::new(), Store::new());
    let recipients = std::mem::replace(&mut store.recipients, other.recipients);
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    store.recipients = recipients;
    store.write_backup(Position::NewChain, 20, &[LOST]);
    let error = store.read_state().unwrap_err();
    assert!(error.to_string().contains("no given identity decrypts"), "{error}");
}

#[test]
fn a_damaged_earlier_backup_does_not_matter_once_its_sectors_are_written() {
    let store = write_overwritten_and_lost_sector();
    fs::remove_dir_all(store.get_path("0000000002-incremental")).unwrap();
    add_increment(&store, 40, &[create_write(1, 35)]);
    store.open_reader(None).unwrap().verify_parts(drop).unwrap();
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 35)]));
}

#[test]
fn retention_keeps_a_write_between_two_losses_without_versions() {
    let store = write_overwritten_and_lost_sector();
    add_increment(&store, 40, &[]);
    add_increment(&store, 50, &[create_write(1, 46)]);
    for counter in [60, 70, 80] {
        add_full(&store, counter, &[LOST]);
        delete_old_backups(&store, 1).unwrap();
        assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 46)]));
    }
}

/// The increment's signer cannot know which sectors the unfinished full backup has as lost.
#[test]
fn retention_keeps_a_write_in_an_increment_that_finished_before_its_full_backup() {
    let store = Store::new();
    let full = store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    let second = store.write_backup(Position::IncrementOf(&full), 20, &[]);
    let slow_writer = store.create_writer(Position::FullAfter(&second), 22);
    store.write_backup(Position::IncrementOf(&second), 30, &[create_write(1, 26)]);
    slow_writer.write_backup([Ok(LOST)].into_iter()).unwrap();
    for counter in [40, 50, 60] {
        add_full(&store, counter, &[LOST]);
        delete_old_backups(&store, 1).unwrap();
        assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 26)]));
    }
}

#[test]
fn retention_keeps_an_unreadable_backup_that_may_have_a_lost_sector() {
    let store = write_overwritten_and_lost_sector();
    [40, 50].into_iter().for_each(|counter| add_full(&store, counter, &[LOST]));
    let (path, moved_path) = (store.get_path("0000000001-full/manifest"), store.get_path("manifest"));
    fs::rename(&path, &moved_path).unwrap();
    // Its metadata fails with ELOOP, also for root.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let result = store.open_catalog().delete_old_backups(NonZero::<usize>::MIN);
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(store.list_entries(), ["1-full", "2-incremental", "3-incremental", "5-full"]);
    assert!(result.unwrap_err().to_string().contains("0000000001-full"));
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 15)]));
}

fn write_format_1_backup(
    store: &Store,
    position: Position<'_>,
    counter: u64,
    records: &[Record<'_>],
) -> Arc<Backup> {
    let mut backup = store.write_backup(position, counter, records);
    backup.manifest.coverage = None;
    fs::write(backup.path.join("manifest"), backup.manifest.encode(&store.key)).unwrap();
    store.open_catalog().load_backup(backup.manifest.get_name()).unwrap()
}

/// Writes chains in format 1. Sector 1 is overwritten in backup 2, and lost in the full backups 3 to 5.
fn write_format_1_backups() -> Store {
    let store = Store::new();
    let write_backup = |position: Position<'_>, counter, records: &[Record<'_>]| {
        write_format_1_backup(&store, position, counter, records)
    };
    let full = write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    let mut increment = write_backup(Position::IncrementOf(&full), 20, &[create_write(1, 15)]);
    for counter in [30, 40, 50] {
        increment = write_backup(Position::IncrementOf(&increment), counter, &[]);
        write_backup(Position::FullAfter(&increment), counter, &[LOST]);
    }
    store
}

#[test]
fn format_2_continues_a_directory_with_the_gaps_of_format_1s_retention() {
    let (store, expected) = (write_format_1_backups(), create_state(&[create_write(1, 15)]));
    for name in ["0000000004-full", "0000000005-incremental"] {
        fs::remove_dir_all(store.get_path(name)).unwrap();
    }
    assert_eq!(store.read_state().unwrap(), expected);
    for counter in [60, 70, 80, 90] {
        add_full(&store, counter, &[LOST]);
        delete_old_backups(&store, 1).unwrap();
        assert_eq!(store.read_state().unwrap(), expected);
    }
    assert!(!store.get_path("0000000008-full").exists());
}

#[test]
fn a_withheld_earlier_backup_of_format_1_fails_the_read() {
    for name in ["0000000002-incremental", "0000000003-incremental"] {
        let store = write_format_1_backups();
        fs::remove_dir_all(store.get_path(name)).unwrap();
        let error = store.read_state().unwrap_err();
        assert!(error.to_string().contains(&format!("{name} is missing")), "{error}");
    }
}

#[test]
fn the_committed_value_that_follows_a_missing_record_is_the_sectors_state() {
    let store = Store::new();
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    add_increment(&store, 20, &[MISSING, create_write(1, 14)]);
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 14)]));
    add_full(&store, 30, &[MISSING, create_write(1, 23)]);
    add_full(&store, 40, &[MISSING]);
    delete_old_backups(&store, 1).unwrap();
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 23)]));
    // The open write may still commit below this version, so the next increment must read the sector again.
    let full = store.open_catalog().load_backup(store.open_catalog().list_names()[0]).unwrap();
    assert!(full.manifest.unread_sectors.contains(1));
}

/// Only the full backup 2 has the second write of sector 1. Increment 3 finishes before it, and has `unknown`.
fn write_state_in_parallel_full(unknown: Record<'_>) -> Store {
    let store = Store::new();
    let full = store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    let second = store.write_backup(Position::IncrementOf(&full), 20, &[]);
    let slow_writer = store.create_writer(Position::FullAfter(&second), 24);
    store.write_backup(Position::IncrementOf(&second), 30, &[unknown]);
    slow_writer.write_backup([Ok(create_write(1, 22))].into_iter()).unwrap();
    store
}

#[test]
fn a_removed_parallel_full_backup_fails_the_read_of_a_sector_that_needs_it() {
    let continuations: [fn(&Store, Record<'_>); 3] = [
        |store, unknown| add_increment(store, 40, &[unknown]),
        |store, unknown| add_full(store, 40, &[unknown]),
        |store, unknown| _ = store.write_backup(Position::NewChain, 40, &[unknown]),
    ];
    for (continue_backups, unknown) in continuations.into_iter().flat_map(|add| [(add, LOST), (add, MISSING)])
    {
        let store = write_state_in_parallel_full(unknown);
        continue_backups(&store, unknown);
        assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 22)]));
        fs::remove_dir_all(store.get_path("0000000002-full")).unwrap();
        let mut reader = store.open_reader(None).unwrap();
        for result in [read_state(&reader).map(drop), reader.verify_parts(drop)] {
            let error = result.expect_err("sector 1 has an outdated state");
            assert!(error.to_string().contains("0000000002-full is missing"), "{error}");
        }
        reader.allow_older_copies();
        assert_eq!(read_state(&reader).unwrap(), create_state(&[create_write(1, 1)]));
    }
}

#[test]
fn a_removed_parallel_full_backup_does_not_matter_if_the_increments_have_its_states() {
    let store = write_state_in_parallel_full(MISSING);
    add_increment(&store, 40, &[create_write(1, 22)]);
    add_increment(&store, 50, &[LOST]);
    fs::remove_dir_all(store.get_path("0000000002-full")).unwrap();
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 22)]));
}

/// An open bug: format 1 does not record which chains its retention has deleted (`journal/backup-fallbacks.md`).
#[test]
#[should_panic(expected = "sector 1 has an outdated state")]
fn a_withheld_chain_of_format_1_between_equal_losses_fails_the_read() {
    let store = Store::new();
    write_format_1_backup(&store, Position::NewChain, 10, &[create_write(1, 1)]);
    write_format_1_backup(&store, Position::NewChain, 20, &[LOST]);
    let full = write_format_1_backup(&store, Position::NewChain, 30, &[LOST]);
    write_format_1_backup(&store, Position::IncrementOf(&full), 40, &[create_write(1, 35)]);
    write_format_1_backup(&store, Position::NewChain, 50, &[LOST]);
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 35)]));
    for name in ["0000000003-full", "0000000004-incremental"] {
        fs::remove_dir_all(store.get_path(name)).unwrap();
    }
    assert!(store.read_state().is_err(), "sector 1 has an outdated state");
}
