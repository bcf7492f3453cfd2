//! Retention deletes only what no restore needs.

use std::fs;

use ramvault_backup::{Content, Position};

use crate::support::*;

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
    assert_eq!(store.list_entries(), ["3-full", "4-incremental", "7-full"]);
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

#[test]
fn retention_deletes_nothing_beside_an_altered_part_of_the_newest_chain() {
    let store = write_three_fulls();
    edit_file(&store.get_path("0000000003-full/part-000000.age"), |bytes| bytes[900] ^= 1);
    let result = delete_old_backups(&store, 1);
    assert_eq!(store.list_entries().len(), 5);
    assert!(result.unwrap_err().to_string().contains("SHA-256"));
}

#[test]
fn retention_keeps_what_precedes_an_altered_copy_of_a_lost_sector() {
    let store = write_three_fulls();
    add_full(&store, 40, &[create_record(1, 1, Content::Lost)]);
    edit_file(&store.get_path("0000000003-full/part-000000.age"), |bytes| bytes[900] ^= 1);
    let result = delete_old_backups(&store, 1);
    assert_eq!(store.list_entries().len(), 7);
    result.unwrap_err();
}

#[test]
fn retention_keeps_the_newest_chain_of_each_recipient() {
    let mut store = write_three_fulls();
    store.recipients = Store::new().recipients;
    store.write_backup(Position::NewChain, 40, &[create_write(1, 1)]);
    [50, 60].into_iter().for_each(|counter| add_full(&store, counter, &[create_write(1, 1)]));
    delete_old_backups(&store, 1).unwrap();
    assert_eq!(store.list_entries(), ["3-full", "6-full"]);
    assert_eq!(
        read_state(&store.open_reader(Some(3)).unwrap()).unwrap(),
        create_state(&[create_write(1, 1)])
    );
}

#[test]
fn retention_keeps_a_later_version_with_a_lower_number() {
    let store = write_three_fulls();
    store.write_backup(Position::NewChain, 5, &[]);
    let result = delete_old_backups(&store, 1);
    assert_eq!(store.list_entries().len(), 6);
    result.unwrap_err();
}
