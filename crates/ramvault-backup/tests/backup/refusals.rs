//! A host that truncates, alters, reorders, withholds or replays files gets a refusal that names the cause.

use std::fs;

use ramvault::ManifestSigningKey;
use ramvault_backup::{Backup, BackupError, BackupReader, Defect, Position};

use crate::support::*;

const FULL: &str = "0000000001-full";
const SECOND: &str = "0000000002-incremental";
const THIRD: &str = "0000000003-incremental";

fn write_chain(store: &Store) -> Backup {
    let full = store.write_backup(
        Position::NewChain,
        10,
        &Vec::from_iter((0..4).map(|sector| create_write(sector, 1))),
    );
    let second = store.write_backup(Position::IncrementOf(&full), 20, &[create_write(1, 10)]);
    store.write_backup(Position::IncrementOf(&second), 30, &[create_write(1, 21)]);
    full
}

/// Applies `change` to a new chain. Both the check before a restore and the read itself must refuse it.
fn get_defect(change: impl FnOnce(&Store, &Backup)) -> Defect {
    let store = Store::new();
    change(&store, &write_chain(&store));
    let error = store.open_reader(None).and_then(|reader| reader.verify_parts(drop)).unwrap_err();
    assert_eq!(store.read_state().unwrap_err().get_defect(), error.get_defect());
    error.get_defect().unwrap_or_else(|| panic!("{error}")).clone()
}

fn edit_backup_file(name: &str, file_name: &str, edit: impl FnOnce(&mut Vec<u8>)) -> Defect {
    get_defect(|store, _| edit_file(&store.get_path(name).join(file_name), edit))
}

fn swap_entries(store: &Store, first: &str, second: &str) {
    for (from, to) in [(first, "temporary"), (second, first), ("temporary", second)] {
        fs::rename(store.get_path(from), store.get_path(to)).unwrap();
    }
}

#[test]
fn a_truncated_file_is_refused() {
    for (name, file_name) in [(FULL, "part-000001.age"), (THIRD, "part-000000.age"), (THIRD, "manifest")] {
        for length in [0, 10, 100] {
            let defect = edit_backup_file(name, file_name, |bytes| bytes.truncate(length));
            assert!(matches!(defect, Defect::Truncated { .. }), "{name} {file_name} {length}: {defect}");
        }
    }
}

#[test]
fn an_altered_file_is_refused() {
    assert_eq!(edit_backup_file(FULL, "part-000001.age", |bytes| bytes[5_000] ^= 1), Defect::WrongDigest);
    assert_eq!(edit_backup_file(SECOND, "manifest", |bytes| bytes[60] ^= 1), Defect::WrongSignature);
    assert_eq!(edit_backup_file(SECOND, "manifest", |bytes| bytes[0] ^= 1), Defect::NotAManifest);
    let defect = edit_backup_file(SECOND, "manifest", |bytes| bytes[16] = 3);
    assert_eq!(defect, Defect::UnsupportedFormat { expected: 2, actual: 3 });
    assert!(matches!(
        edit_backup_file(FULL, "part-000000.age", |bytes| bytes.push(0)),
        Defect::Extended { .. }
    ));
}

/// The recipient is public, so the host can encrypt records of its own.
#[test]
fn a_part_that_the_host_encrypted_is_refused_also_after_the_check() {
    let store = Store::new();
    write_chain(&store);
    let reader = store.open_reader(None).unwrap();
    reader.verify_parts(drop).unwrap();
    let forged = store.write_backup(Position::NewChain, 40, &[create_write(1, 39)]);
    fs::rename(forged.path.join("part-000000.age"), store.get_path(THIRD).join("part-000000.age")).unwrap();
    let defect = read_state(&reader).unwrap_err().get_defect().cloned();
    // `age` pads its header by a random length.
    assert!(matches!(defect, Some(Defect::WrongDigest | Defect::Truncated { .. } | Defect::Extended { .. })));
}

#[test]
fn reordered_files_are_refused() {
    let defect = get_defect(|store, _| swap_entries(store, SECOND, THIRD));
    assert_eq!(defect, Defect::Reordered { actual_name: THIRD.into() });
    let defect =
        get_defect(|store, _| fs::rename(store.get_path(SECOND), store.get_path("0000000004-full")).unwrap());
    assert_eq!(defect, Defect::Reordered { actual_name: SECOND.into() });
    get_defect(|store, _| {
        swap_entries(store, &format!("{FULL}/part-000000.age"), &format!("{FULL}/part-000001.age"))
    });
}

#[test]
fn a_withheld_file_is_refused_and_the_backups_before_it_can_be_chosen() {
    for file_name in ["manifest", "part-000000.age"] {
        let defect = get_defect(|store, _| fs::remove_file(store.get_path(THIRD).join(file_name)).unwrap());
        assert_eq!(defect, Defect::Missing);
    }
    let store = Store::new();
    write_chain(&store);
    fs::remove_dir_all(store.get_path(SECOND)).unwrap();
    let error = store.read_state().unwrap_err();
    assert!(
        matches!(error, BackupError::Refused { sequence: Some(2), defect: Defect::Missing, .. }),
        "{error}"
    );
    assert_eq!(
        read_state(&store.open_reader(Some(1)).unwrap()).unwrap()[&1],
        encode_record(create_write(1, 1))
    );
    fs::remove_dir_all(store.get_path(FULL)).unwrap();
    assert!(matches!(store.read_state(), Err(BackupError::NoFullBackup { .. })));
}

#[test]
fn a_forked_chain_is_refused() {
    let defect = get_defect(|store, full| {
        fs::remove_dir_all(store.get_path(SECOND)).unwrap();
        store.write_backup(Position::IncrementOf(full), 20, &[create_write(1, 10)]);
    });
    assert_eq!(defect, Defect::Forked { other_name: SECOND.into() });
}

#[test]
fn an_old_full_backup_with_a_higher_number_is_refused() {
    let defect = get_defect(|store, _| drop(store.write_backup(Position::NewChain, 5, &[])));
    assert!(matches!(defect, Defect::Forked { .. }), "{defect}");
}

#[test]
fn a_foreign_backup_is_refused_wherever_it_is() {
    let (store, other) = (Store::new(), Store::with_key(ManifestSigningKey::from_seed([3; 32], [4; 32])));
    write_chain(&other);
    fs::create_dir(store.get_root()).unwrap();
    let open_reader = |path: &std::path::Path| {
        let error =
            BackupReader::open(path, store.key.get_verifying_key(), other.load_identities(), None).err();
        assert!(matches!(error.unwrap().get_defect(), Some(Defect::Foreign { .. })));
    };
    open_reader(&other.get_root());
    open_reader(&other.get_path(""));
    fs::rename(other.get_path(""), store.get_path("")).unwrap();
    open_reader(&store.get_root());
}

#[test]
fn a_manifest_with_the_volumes_id_and_another_key_is_refused() {
    let (store, forger) = (Store::new(), Store::with_key(ManifestSigningKey::from_seed([1; 32], [4; 32])));
    write_chain(&forger);
    fs::rename(forger.get_root(), store.get_root()).unwrap();
    assert_eq!(store.read_state().unwrap_err().get_defect(), Some(&Defect::WrongSignature));
}

#[test]
fn another_identity_is_refused_before_any_part_is_read() {
    let store = Store::new();
    write_chain(&store);
    let key = store.key.get_verifying_key();
    let result = BackupReader::open(&store.get_root(), key, Store::new().load_identities(), None);
    assert!(matches!(result, Err(BackupError::WrongIdentity { .. })));
}
