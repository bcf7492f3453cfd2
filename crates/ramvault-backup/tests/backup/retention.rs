//! Retention deletes only what no restore needs.

use std::fs;
use std::num::NonZero;

use ramvault_backup::{BackupError, Content, Position, Record};

use crate::support::*;

/// Adds an empty increment, and beside it a full backup of `records` at version `counter`.
fn add_full(store: &Store, counter: u64, records: &[Record<'_>]) {
    let chain = store.open_catalog().load_chain().unwrap();
    let increment = store.write_backup(Position::IncrementOf(chain.get_newest()), counter, &[]);
    store.write_backup(Position::FullAfter(&increment), counter, records);
}

fn delete_old_backups(store: &Store, kept_full_count: usize) -> Result<(), BackupError> {
    store.open_catalog().delete_old_backups(NonZero::new(kept_full_count).unwrap())
}

fn write_three_fulls() -> Store {
    let store = Store::new();
    store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    [20, 30].into_iter().for_each(|counter| add_full(&store, counter, &[create_write(1, 1)]));
    store
}

#[test]
fn retention_keeps_the_newest_full_backups_and_foreign_files() {
    let store = write_three_fulls();
    fs::write(store.get_path("notes.txt"), "kept").unwrap();
    delete_old_backups(&store, 4).unwrap();
    assert_eq!(store.list_entries().len(), 6);
    delete_old_backups(&store, 2).unwrap();
    assert_eq!(store.list_entries(), ["2-full", "3-full", "3-incremental", "notes.txt"]);
    delete_old_backups(&store, 1).unwrap();
    assert_eq!(store.list_entries(), ["3-full", "notes.txt"]);
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 1)]));
}

#[test]
fn retention_never_deletes_the_last_restorable_chain() {
    let store = write_three_fulls();
    fs::remove_file(store.get_path("0000000003-full/part-000000.age")).unwrap();
    delete_old_backups(&store, 1).unwrap_err();
    assert_eq!(store.list_entries().len(), 5);

    // A damaged full backup does not count as a kept one.
    store.write_backup(Position::NewChain, 40, &[create_write(1, 1)]);
    delete_old_backups(&store, 2).unwrap();
    assert_eq!(store.list_entries(), ["2-full", "3-full", "3-incremental", "4-full"]);
}

#[test]
fn retention_keeps_the_only_copy_of_a_lost_sector_until_it_is_written() {
    let store = write_three_fulls();
    for counter in [40, 50, 60, 70] {
        add_full(&store, counter, &[create_record(1, 1, Content::Lost)]);
        delete_old_backups(&store, 1).unwrap();
        assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 1)]));
    }
    assert_eq!(store.list_entries(), ["3-full", "4-full", "4-incremental", "5-incremental", "7-full"]);
    add_full(&store, 80, &[create_write(1, 75)]);
    delete_old_backups(&store, 1).unwrap();
    assert_eq!(store.list_entries(), ["8-full"]);
}

#[test]
fn retention_keeps_the_copy_of_a_sector_that_was_lost_again() {
    let store = Store::new();
    let full = store.write_backup(Position::NewChain, 10, &[create_record(1, 1, Content::Lost)]);
    store.write_backup(Position::IncrementOf(&full), 20, &[create_write(1, 15)]);
    add_full(&store, 30, &[create_record(1, 15, Content::Lost)]);
    delete_old_backups(&store, 1).unwrap();
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 15)]));
}
