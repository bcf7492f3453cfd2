//! What a chain of backups means, and how it is stored.

use std::fs;
use std::path::Path;

use ramvault::{ManifestSigningKey, Version};
use ramvault_backup::{BackupError, BackupReader, Content, Identities, Position, Record};

use crate::support::*;

const UNVERIFIED_UNWRITTEN: Record<'_> = Record {
    sector: 8,
    version: Version::UNWRITTEN,
    content: Content::Unwritten,
    is_unverified: true,
    may_be_outdated: false,
};

/// Writes the chain that the fixture has.
fn write_every_state(store: &Store) {
    let mut records = Vec::from_iter((0..6).map(|sector| create_write(sector, 1)));
    records
        .extend([create_record(6, 2, Content::Lost), Record { is_unverified: true, ..create_write(7, 3) }]);
    records
        .extend([UNVERIFIED_UNWRITTEN, Record { sector: 9, is_unverified: false, ..UNVERIFIED_UNWRITTEN }]);
    let full = store.write_backup(Position::NewChain, 10, &records);
    let records =
        [create_write(1, 10), create_record(2, 11, Content::Discarded), create_record(3, 12, Content::Lost)];
    let increment = store.write_backup(Position::IncrementOf(&full), 20, &records);
    let records = [create_record(4, 0, Content::Missing), create_record(5, 0, Content::Erased)];
    store.write_backup(Position::IncrementOf(&increment), 30, &records);
}

fn create_expected_state() -> State {
    create_state(&[
        create_write(0, 1),
        create_write(1, 10),
        create_record(2, 11, Content::Discarded),
        create_write(3, 1),
        create_write(4, 1),
        create_record(5, 0, Content::Erased),
        create_record(6, 2, Content::Lost),
        Record { is_unverified: true, ..create_write(7, 3) },
        UNVERIFIED_UNWRITTEN,
    ])
}

#[test]
fn the_newest_record_hides_earlier_ones_unless_it_is_lost_or_missing() {
    let store = Store::new();
    write_every_state(&store);
    assert_eq!(store.read_state().unwrap(), create_expected_state());
}

/// Never regenerate a fixture: backups outlive releases. Its identity protects nothing else.
fn assert_fixture_is_read(name: &str, expected: &State) -> BackupReader {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name);
    let identities = Identities::load(&[directory.join("identity")]).unwrap();
    let key = ManifestSigningKey::from_seed([1; 32], [2; 32]);
    let reader =
        BackupReader::open(&directory.join("backups"), key.get_verifying_key(), identities, None).unwrap();
    assert_eq!(&read_state(&reader).unwrap(), expected);
    for backup in reader.get_chain().list_backups() {
        assert_eq!(backup.manifest.encode(&key), fs::read(backup.path.join("manifest")).unwrap());
    }
    reader
}

#[test]
fn a_backup_of_format_1_is_read() {
    assert_fixture_is_read("format-1", &create_expected_state());
}

/// Its newest full backup refers to backups 2 and 3 for sector 1. Retention has deleted the chain between them.
#[test]
fn a_backup_of_format_2_is_read() {
    let tombstone = create_record(2, 35, Content::Discarded);
    let reader = assert_fixture_is_read("format-2", &create_state(&[create_write(1, 15), tombstone]));
    assert_eq!(reader.get_chain().get_newest().manifest.replaced_recipients.len(), 1);
}

#[test]
fn a_lost_sector_does_not_revive_a_body_that_was_deleted_before() {
    let store = Store::new();
    let full = store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    let increment =
        store.write_backup(Position::IncrementOf(&full), 20, &[create_record(1, 10, Content::Discarded)]);
    let lost = create_record(1, 20, Content::Lost);
    store.write_backup(Position::IncrementOf(&increment), 30, &[lost]);
    assert_eq!(store.read_state().unwrap(), create_state(&[lost]));
}

#[test]
fn increments_continue_a_full_backup_that_was_written_beside_them() {
    let store = Store::new();
    let first_full = store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    let second = store.write_backup(Position::IncrementOf(&first_full), 20, &[create_write(2, 10)]);
    store.write_backup(Position::IncrementOf(&second), 30, &[create_write(3, 20), create_write(1, 25)]);
    let expected = create_state(&[create_write(1, 25), create_write(2, 10), create_write(3, 20)]);
    assert_eq!(store.read_state().unwrap(), expected);

    store.write_backup(
        Position::FullAfter(&second),
        22,
        &[create_write(1, 1), create_write(2, 10), create_write(3, 20)],
    );
    fs::remove_dir_all(first_full.path).unwrap();
    assert_eq!(store.open_reader(None).unwrap().get_chain().list_backups().len(), 2);
    assert_eq!(store.read_state().unwrap(), expected);
}

#[test]
fn no_file_has_plaintext_and_a_failed_backup_leaves_no_file() {
    let store = Store::new();
    let records = Vec::from_iter((0..9).map(|sector| create_write(sector, 1)));
    let full = store.write_backup(Position::NewChain, 10, &records);
    assert_eq!(full.manifest.parts.len(), 5);
    for entry in fs::read_dir(&full.path).unwrap() {
        assert!(!fs::read(entry.unwrap().path()).unwrap().windows(16).any(|bytes| bytes == &BODIES[1][..16]));
    }

    let failing_records = records.iter().copied().map(Ok).chain([Err(BackupError::Cancelled)]);
    let result = store.create_writer(Position::IncrementOf(&full), 20).write_backup(failing_records);
    assert!(matches!(result, Err(BackupError::Cancelled)));
    assert_eq!(store.list_entries(), ["1-full"]);
}

#[test]
fn of_two_signers_that_continue_one_backup_only_the_first_publishes() {
    let store = Store::new();
    let full = store.write_backup(Position::NewChain, 10, &[]);
    let late_writer = store.create_writer(Position::IncrementOf(&full), 30);
    store.write_backup(Position::IncrementOf(&full), 20, &[create_write(1, 10)]);
    let result = late_writer.write_backup([Ok(create_write(1, 21))].into_iter());
    assert!(matches!(result, Err(BackupError::Superseded { .. })), "{result:?}");
    assert_eq!(store.list_entries(), ["1-full", "2-incremental"]);
    assert_eq!(store.read_state().unwrap(), create_state(&[create_write(1, 10)]));
}
