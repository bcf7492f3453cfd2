//! A signer whose options would end or redirect the volume's backups is refused before it attaches.

use std::fs;
use std::time::{Duration, Instant};

use clap::Parser;
use ramvault::testing::TestVolume;
use ramvault::{
    BackupPolicy, BackupState, Error, InvalidArgument, MigrationSpec, OnlineMigrationSpec, Options,
    RestoreSpec, ScanItem, ScanValue, Version, Volume, block_on, migrate_volume, restore_volume,
};
use ramvault_backup::{BackupError, SignerBackupArguments, SignerSetup, export_backup};

use crate::backup_loop::{create_options, start_volume};
use crate::support::*;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    backup: SignerBackupArguments,
}

fn prepare_signer(cluster: &TestVolume, store: &Store, words: &[String]) -> Result<SignerSetup, BackupError> {
    let arguments = Arguments::parse_from(["signer"].into_iter().chain(words.iter().map(String::as_str)));
    arguments.backup.prepare_signer((&cluster.credential, &store.directory.path().join("credential")), false)
}

/// Returns the options for the directory of `store`, and the recipient of `key_store`.
fn list_words(store: &Store, key_store: &Store) -> Vec<String> {
    let recipient_path = key_store.directory.path().join("identity.pub");
    vec![
        format!("--backup-dir={}", store.get_root().display()),
        format!("--backup-recipient={}", recipient_path.display()),
    ]
}

fn wait_for_conflict(setup: &SignerSetup) -> Option<BackupError> {
    let start = Instant::now();
    setup.wait_for_conflict(|| start.elapsed() < Duration::from_secs(60))
}

#[test]
fn a_signer_without_backups_is_refused_once_the_volume_has_some() {
    let (cluster, _volume, store) = start_volume();
    let early_standby = prepare_signer(&cluster, &store, &[]).unwrap();
    prepare_signer(&cluster, &store, &list_words(&store, &store)).unwrap();
    assert!(matches!(wait_for_conflict(&early_standby), Some(BackupError::BackupsRequired { .. })));
    let registry_path = store.directory.path().join("credential.backups");
    let text = fs::read_to_string(&registry_path).unwrap();
    for text in [text.clone(), format!("\u{feff}{}\r\n\r\n", text.trim())] {
        fs::write(&registry_path, text).unwrap();
        let error = prepare_signer(&cluster, &store, &[]).unwrap_err();
        assert!(
            error
                .to_string()
                .contains(&format!("{}. Pass", store.get_path("").components().as_path().display())),
            "{error}"
        );
    }
    assert!(prepare_signer(&cluster, &store, &["--no-backups".into()]).unwrap().options.is_none());
    prepare_signer(&TestVolume::start(1), &store, &[]).expect("another volume has no backups");
}

#[test]
fn a_signer_with_a_replaced_recipient_is_refused() {
    let ((cluster, volume, store), new_key_store) = (start_volume(), Store::new());
    let setups = [&store, &new_key_store].map(|key_store| {
        let setup = prepare_signer(&cluster, &store, &list_words(&store, key_store)).unwrap();
        export_backup(&volume, setup.options.as_ref().unwrap(), false, drop).unwrap();
        setup
    });
    assert!(matches!(wait_for_conflict(&setups[0]), Some(BackupError::ReplacedRecipient { .. })));
    let result = prepare_signer(&cluster, &store, &list_words(&store, &store));
    assert!(matches!(result, Err(BackupError::ReplacedRecipient { .. })), "{result:?}");
    prepare_signer(&cluster, &store, &list_words(&store, &new_key_store)).unwrap();
}

#[test]
fn a_signer_with_a_copy_of_the_file_and_an_empty_disk_starts() {
    let (cluster, _volume, store) = start_volume();
    let (words, path) = (list_words(&store, &store), store.directory.path().join("credential.backups"));
    prepare_signer(&cluster, &store, &words).unwrap();
    let original_path = store.directory.path().join("original");
    fs::rename(&path, &original_path).unwrap();
    fs::copy(&original_path, &path).unwrap();
    fs::remove_dir_all(store.get_path("")).unwrap();
    assert!(prepare_signer(&cluster, &store, &words).unwrap().options.unwrap().has_predecessor);
}

#[test]
fn a_directory_that_could_not_be_created_is_not_required_at_the_next_start() {
    let (cluster, _volume, store) = start_volume();
    fs::create_dir(store.get_root()).unwrap();
    // A dangling link fails the creation, as a full disk does.
    std::os::unix::fs::symlink("absent", store.get_path("").components().as_path()).unwrap();
    for _ in 0..2 {
        assert!(
            prepare_signer(&cluster, &store, &list_words(&store, &store))
                .unwrap()
                .options
                .unwrap()
                .may_create_directory
        );
    }
    assert!(matches!(prepare_signer(&cluster, &store, &[]), Err(BackupError::BackupsRequired { .. })));
}

#[test]
fn a_signer_that_restarts_without_its_disk_is_refused() {
    let (cluster, _volume, store) = start_volume();
    let words = list_words(&store, &store);
    let options = prepare_signer(&cluster, &store, &words).unwrap().options.unwrap();
    assert!(!options.has_predecessor && !options.may_create_directory);
    fs::remove_dir_all(store.get_root()).unwrap();
    let result = prepare_signer(&cluster, &store, &words);
    assert!(matches!(result, Err(BackupError::VanishedDirectory { .. })), "{result:?}");
    assert!(!store.get_root().exists());
    fs::create_dir_all(store.get_path("")).unwrap();
    assert!(prepare_signer(&cluster, &store, &words).unwrap().options.unwrap().has_predecessor);
}

#[test]
fn a_recipient_stays_replaced_after_a_migration_or_a_restore() {
    let ((cluster, volume, store), new_key_store) = (start_volume(), Store::new());
    let [_, options] = [&store, &new_key_store].map(|key_store| {
        let options =
            prepare_signer(&cluster, &store, &list_words(&store, key_store)).unwrap().options.unwrap();
        export_backup(&volume, &options, false, drop).unwrap();
        options
    });
    let assert_refused = |target: &TestVolume| {
        let result = prepare_signer(target, &store, &list_words(&store, &store));
        assert!(matches!(result, Err(BackupError::ReplacedRecipient { .. })), "{result:?}");
        prepare_signer(target, &store, &list_words(&store, &new_key_store)).unwrap();
    };
    let target = cluster.start_migration_target(CAPACITY);
    volume.migrate_to(&OnlineMigrationSpec::new(&target.credential, &target.addresses)).unwrap();
    assert_refused(&target);
    export_backup(&volume, &options, false, drop).unwrap();
    assert_refused(&target);
    assert_refused(&TestVolume::start_restore_target(target.credential.compute_volume_id(), CAPACITY));
    prepare_signer(&TestVolume::start(1), &store, &list_words(&store, &store))
        .expect("an unrelated volume has its own recipients");
}

/// Starts a signer as `serve --force` does, on the machine of `store`.
fn attach_signer(cluster: &TestVolume, store: &Store, words: &[String]) -> Result<Volume, Error> {
    let options = create_volume_options(cluster, store, words);
    block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options))
}

fn create_volume_options(cluster: &TestVolume, store: &Store, words: &[String]) -> Options {
    Options { backup_policy: prepare_signer(cluster, store, words).unwrap().policy, ..Options::default() }
}

/// Starts a signer that has backups for the recipient of `key_store`, on a new machine.
fn attach_with_own_disk(cluster: &TestVolume, key_store: &Store) -> Result<Volume, Error> {
    let store = Store::new();
    attach_signer(cluster, &store, &list_words(&store, key_store))
}

/// The write follows the signer's record on every session.
fn confirm_signer(result: Result<Volume, Error>) -> Volume {
    let volume = result.unwrap();
    volume.write(0, b"owner").wait().unwrap();
    volume
}

#[test]
fn a_signer_on_another_machine_without_backup_options_is_refused() {
    let (cluster, expected) = (TestVolume::start(CAPACITY), Some(InvalidArgument::BackupsRequired.into()));
    let first = confirm_signer(attach_signer(&cluster, &Store::new(), &[]));
    let options = create_volume_options(&cluster, &Store::new(), &[]);
    let signer = confirm_signer(attach_with_own_disk(&cluster, &Store::new()));
    drop(first);
    assert_eq!(attach_signer(&cluster, &Store::new(), &[]).err(), expected);
    let standby = Volume::wait_for_takeover(&cluster.credential, &cluster.addresses, options);
    assert_eq!(block_on(standby).err(), expected);
    signer.write(0, b"not fenced").wait().unwrap();
    block_on(signer.close()).unwrap();
    block_on(confirm_signer(Ok(cluster.attach())).close()).unwrap();
    assert_eq!(attach_signer(&cluster, &Store::new(), &[]).err(), expected, "a command ends no backups");

    confirm_signer(attach_signer(&cluster, &Store::new(), &["--no-backups".into()]));
    attach_signer(&cluster, &Store::new(), &[]).expect("the operator has ended the backups");
}

#[test]
fn a_standby_with_its_own_disk_and_a_replaced_recipient_is_refused() {
    let (cluster, old_key, new_key) = (TestVolume::start(CAPACITY), Store::new(), Store::new());
    confirm_signer(attach_with_own_disk(&cluster, &old_key));
    let signer = confirm_signer(attach_with_own_disk(&cluster, &new_key));
    let expected = Some(InvalidArgument::ReplacedBackupRecipient.into());
    assert_eq!(attach_with_own_disk(&cluster, &old_key).err(), expected);
    signer.write(0, b"not fenced").wait().unwrap();
    confirm_signer(attach_with_own_disk(&cluster, &new_key));

    let store = Store::new();
    let setup = prepare_signer(&cluster, &store, &list_words(&store, &old_key)).unwrap();
    let options =
        Options { backup_policy: setup.options.unwrap().create_export_policy(), ..Options::default() };
    confirm_signer(block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)));
    attach_with_own_disk(&cluster, &old_key).expect("an export has readmitted the recipient");
}

#[test]
fn a_migration_carries_the_record_of_the_backups_to_its_target() {
    for is_online in [false, true] {
        let (cluster, old_key, new_key) = (TestVolume::start(CAPACITY), Store::new(), Store::new());
        confirm_signer(attach_with_own_disk(&cluster, &old_key));
        let signer = confirm_signer(attach_with_own_disk(&cluster, &new_key));
        let target = cluster.start_migration_target(CAPACITY);
        if is_online {
            signer.migrate_to(&OnlineMigrationSpec::new(&target.credential, &target.addresses)).unwrap();
        } else {
            migrate_volume(&MigrationSpec {
                source: (&cluster.credential, &cluster.addresses),
                target: (&target.credential, &target.addresses),
                discarded_sectors: Default::default(),
                attach_timeout: Duration::from_secs(60),
                report_progress: &|_, _, _| (),
            })
            .unwrap();
        }
        let errors = [attach_signer(&target, &Store::new(), &[]), attach_with_own_disk(&target, &old_key)];
        let expected = [InvalidArgument::BackupsRequired, InvalidArgument::ReplacedBackupRecipient];
        assert_eq!(
            errors.map(Result::err),
            expected.map(|cause| Some(cause.into())),
            "is_online {is_online}"
        );
        attach_with_own_disk(&target, &new_key).unwrap();
    }
}

#[test]
fn a_repeated_restore_keeps_a_recipient_that_was_added_since() {
    let source = TestVolume::start(1).credential.compute_volume_id();
    let target = TestVolume::start_restore_target(source, CAPACITY);
    let create_state = |current| BackupState { current, ..BackupState::default() };
    let spec = RestoreSpec {
        source,
        source_capacity: CAPACITY,
        backup_version: Version { epoch: 1, counter: 1 },
        backup_state: Some(create_state(vec![[1; 8]])),
        target: (&target.credential, &target.addresses),
        attach_timeout: Duration::from_secs(60),
        report_progress: &|_, _, _| (),
    };
    let items = Vec::from_iter((0..CAPACITY).map(|sector| ScanItem { sector, value: ScanValue::Erased }));
    for _ in 0..2 {
        restore_volume(&spec, &mut [Ok(items.clone())].into_iter()).unwrap();
        let backup_policy = BackupPolicy::Periodic(create_state(vec![[1; 8], [2; 8]]));
        let options = Options { backup_policy, ..Options::default() };
        let signer = block_on(Volume::attach_with_options(&target.credential, &target.addresses, options));
        block_on(signer.expect("the signer's recipients are unchanged").close()).unwrap();
    }
}

/// The disk has backups, and is then unmounted. Returns whether an export refuses it.
fn is_unmounted_disk_refused(has_same_machine: bool) -> bool {
    let ((cluster, volume, store), other_machine) = (start_volume(), Store::new());
    let options = create_options(&store);
    let prepare_export = |machine: &Store| {
        options.prepare_export(&cluster.credential, &machine.directory.path().join("credential"))
    };
    prepare_export(&store).unwrap();
    export_backup(&volume, &options, false, drop).unwrap();
    prepare_signer(&cluster, &store, &[]).expect("an export requires no backups of a signer");
    fs::remove_dir_all(store.get_path("")).unwrap();
    let result = prepare_export(if has_same_machine { &store } else { &other_machine });
    matches!(result, Err(BackupError::VanishedDirectory { .. }))
}

#[test]
fn an_export_refuses_the_unmounted_disk_of_an_earlier_export() {
    assert!(is_unmounted_disk_refused(true));
}

/// `journal/bugs/export-wrote-below-an-unmounted-disk.md`.
#[test]
#[should_panic(expected = "the export would write below the mount point")]
fn the_first_export_of_a_machine_refuses_an_unmounted_disk() {
    assert!(is_unmounted_disk_refused(false), "the export would write below the mount point");
}
