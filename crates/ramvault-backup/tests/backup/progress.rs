//! Backups continue, or their status says that they do not.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ramvault::testing::TestVolume;
use ramvault::{SECTOR_BYTES, Volume, block_on};
use ramvault_backup::{BackupLoop, BackupOptions, BackupWriter, Content, Position, export_backup};

use crate::backup_loop::*;
use crate::support::*;

/// A tmpfs in the private mount namespace of a child process, which exits when its input closes.
struct SmallDisk(Child);

impl SmallDisk {
    fn mount(store: &Store, bytes: u64) -> Self {
        let script = r#"mount -t tmpfs -o "size=$1" tmpfs "$2" && echo mounted && cat"#;
        let mut child = Command::new("unshare")
            .args(["--map-root-user", "--mount", "sh", "-c", script, "sh", &bytes.to_string()])
            .arg(store.directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next();
        assert_eq!(line.expect("the mount failed").unwrap(), "mounted");
        Self(child)
    }

    /// Makes the store's root a link to the disk.
    fn link_root(&self, store: &Store) {
        let path = PathBuf::from(format!("/proc/{}/root{}", self.0.id(), store.directory.path().display()));
        std::os::unix::fs::symlink(path, store.get_root()).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        self.0.wait().ok();
    }
}

fn overwrite_sectors(volume: &Volume, sector_count: u64) {
    let writes = Vec::from_iter((0..sector_count).map(|sector| volume.write(sector, b"new")));
    writes.into_iter().for_each(|write| _ = write.wait().unwrap());
}

#[test]
fn a_small_volume_gets_a_full_backup_before_its_increments_outgrow_the_planned_disk() {
    const SECTOR_COUNT: u64 = 512;
    let cluster = TestVolume::start(SECTOR_COUNT);
    let (volume, store) = (attach_volume(&cluster), Store::with_key(cluster.credential.get_manifest_key()));
    overwrite_sectors(&volume, SECTOR_COUNT);
    let backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    wait_for_backups(&backups, 1);
    overwrite_sectors(&volume, SECTOR_COUNT);
    overwrite_sectors(&volume, SECTOR_COUNT / 8);
    wait_until(|| backups.get_status().full_count >= 2);
    backups.stop().unwrap();
}

#[test]
fn a_full_disk_gives_up_the_older_chain_and_backups_continue() {
    let (_cluster, volume, store) = start_volume();
    let disk = SmallDisk::mount(&store, 16 << 20);
    disk.link_root(&store);
    let options = create_options(&store);
    for _ in 0..2 {
        export_backup(&volume, &options, true, drop).unwrap();
    }
    fs::write(store.get_root().join("filler"), vec![1; 16 << 20]).unwrap_err();
    volume.write(1, &[7; SECTOR_BYTES]).wait().unwrap();

    let backups =
        BackupLoop::start(&volume, BackupOptions { interval: Duration::from_millis(200), ..options });
    let backups = backups.unwrap();
    wait_until(|| {
        let status = backups.get_status();
        assert!(status.failure_count < 5, "the loop has freed no space: {status:?}");
        status.backup_count > 0
    });
    assert!(backups.get_status().last_error.unwrap().contains("No space left"));
    fs::remove_file(store.get_root().join("filler")).unwrap();
    backups.stop().unwrap();
    assert_eq!(list_full_names(&store), ["2-full"]);
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn a_vanished_directory_fails_the_backups_until_it_returns() {
    let (_cluster, volume, store) = start_volume();
    let backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    wait_for_backups(&backups, 2);
    let disk_path = store.directory.path().join("unmounted");
    fs::rename(store.get_root(), &disk_path).unwrap();
    volume.write(1, b"later").wait().unwrap();
    wait_until(|| backups.get_status().failure_count >= 3 || store.get_root().exists());
    assert!(!store.get_root().exists(), "the loop has created the directory again");
    assert!(!backups.get_status().is_restorable);

    fs::rename(&disk_path, store.get_root()).unwrap();
    wait_until(|| backups.get_status().is_restorable);
    backups.stop().unwrap();
    assert_eq!(list_full_names(&store), ["1-full"]);
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn a_directory_that_has_lost_its_newest_backups_counts_as_a_failure() {
    let (_cluster, volume, store) = start_volume();
    export_backup(&volume, &create_options(&store), true, drop).unwrap();
    let [current_path, outdated_path, link_path] =
        ["current", "outdated", "link"].map(|name| store.directory.path().join(name));
    assert!(
        Command::new("cp").arg("-r").args([&store.get_root(), &outdated_path]).status().unwrap().success()
    );
    fs::rename(store.get_root(), &current_path).unwrap();
    std::os::unix::fs::symlink(&current_path, store.get_root()).unwrap();
    let backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    wait_for_backups(&backups, 3);
    std::os::unix::fs::symlink(&outdated_path, &link_path).unwrap();
    fs::rename(&link_path, store.get_root()).unwrap();
    wait_for_backups(&backups, 3);
    assert_ne!(backups.get_status().failure_count, 0);
    backups.stop().unwrap();
}

#[test]
fn a_backup_from_the_future_has_no_known_age() {
    let (_cluster, volume, store) = start_volume();
    let mut backup = export_backup(&volume, &create_options(&store), true, drop).unwrap();
    backup.manifest.unix_time_ms += 86_400_000;
    fs::write(backup.path.join("manifest"), backup.manifest.encode(&store.key)).unwrap();
    // No backup starts while the volume has its most snapshots.
    let snapshots = Vec::from_iter(std::iter::from_fn(|| block_on(volume.snapshot()).ok()));
    let backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    wait_until(|| backups.get_status().failure_count >= 2);
    let status = backups.get_status();
    assert_eq!((status.age, status.full_age), (Duration::MAX, Duration::MAX));

    drop(snapshots);
    wait_until(|| backups.get_status().full_age < Duration::from_secs(3_600));
    backups.stop().unwrap();
}

#[test]
fn an_altered_part_ends_the_restorable_status_until_the_next_full_backup() {
    let (_cluster, volume, store) = start_volume();
    let backup = export_backup(&volume, &create_options(&store), true, drop).unwrap();
    edit_file(&backup.path.join("part-000000.age"), |bytes| bytes[9_000] ^= 1);
    let backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    wait_until(|| backups.get_status().full_count == 1);
    assert!(backups.get_status().last_error.unwrap().contains("SHA-256"));
    backups.stop().unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn the_loop_never_returns_to_a_replaced_recipient() {
    let (_cluster, volume, store) = start_volume();
    let old_options = BackupOptions { recipients: Store::new().recipients, ..create_options(&store) };
    let old_backup = export_backup(&volume, &old_options, false, drop).unwrap();
    for is_full in [false, false, true, false] {
        export_backup(&volume, &create_options(&store), is_full, drop).unwrap();
    }
    fs::remove_dir_all(old_backup.path).unwrap();
    let entries = store.list_entries();
    let backups = BackupLoop::start(&volume, old_options.clone()).unwrap();
    wait_until(|| backups.get_status().failure_count >= 2 || backups.get_status().backup_count > 0);
    assert_eq!(store.list_entries(), entries);
    assert!(backups.stop().unwrap_err().to_string().contains("has replaced the recipient"));

    // An export is the operator's own decision.
    export_backup(&volume, &old_options, false, drop).unwrap();
    BackupLoop::start(&volume, old_options).unwrap().stop().unwrap();
}

#[test]
fn an_archive_that_has_dropped_a_later_backup_with_the_same_name_is_refused() {
    let (store, other) = (Store::new(), Store::new());
    let full = store.write_backup(Position::NewChain, 10, &[create_write(1, 1)]);
    store.write_backup(Position::IncrementOf(&full), 20, &[]);
    other.write_backup(Position::NewChain, 30, &[create_write(1, 25)]);
    copy_new_files(&other, &store);
    let error = store.read_state().map(drop).unwrap_err();
    assert!(error.to_string().contains("version 1.30"), "{error}");
    assert_eq!(
        read_state(&store.open_reader(Some(2)).unwrap()).unwrap(),
        create_state(&[create_write(1, 1)])
    );
}

/// Copies as an archive does that never replaces a file.
fn copy_new_files(source: &Store, archive: &Store) {
    for backup in fs::read_dir(source.get_path("")).unwrap().map(Result::unwrap) {
        let directory = archive.get_path("").join(backup.file_name());
        fs::create_dir_all(&directory).unwrap();
        for file in fs::read_dir(backup.path()).unwrap().map(Result::unwrap) {
            if !directory.join(file.file_name()).exists() {
                fs::copy(file.path(), directory.join(file.file_name())).unwrap();
            }
        }
    }
}

/// Another attachment has restored the sectors under their old versions.
#[test]
fn a_successors_first_increment_reads_every_lost_sector_again() {
    const SECTOR_COUNT: u64 = 66_000;
    let cluster = TestVolume::start(SECTOR_COUNT);
    let (volume, store) = (attach_volume(&cluster), Store::with_key(cluster.credential.get_manifest_key()));
    volume.write(1, b"restored").wait().unwrap();
    let description = (SECTOR_COUNT, block_on(volume.snapshot()).unwrap().version());
    let writer = BackupWriter::new(
        &store.open_catalog(),
        Position::NewChain,
        description,
        &store.key,
        &store.recipients,
    );
    let records = (0..SECTOR_COUNT as u32).map(|sector| Ok(create_record(sector, 1, Content::Lost)));
    writer.write_backup(records).unwrap();
    export_backup(&volume, &create_options(&store), false, drop).unwrap();

    export_backup(&attach_volume(&cluster), &create_options(&store), false, drop).unwrap();
    let counts = store.open_reader(None).unwrap().count_sectors(drop).unwrap();
    assert_eq!((counts.lost_count, counts.written_count), (0, 1));
}

#[test]
fn a_successor_with_its_own_directory_reuses_no_name() {
    let (cluster, volume, store) = start_volume();
    BackupLoop::start(&volume, create_options(&store)).unwrap().stop().unwrap();
    let (volume, other) = (attach_volume(&cluster), Store::with_key(store.key.clone()));
    volume.write(1, b"later").wait().unwrap();
    let options =
        BackupOptions { directory: other.get_root(), has_predecessor: true, ..create_options(&store) };
    BackupLoop::start(&volume, options).unwrap().stop().unwrap();
    copy_new_files(&other, &store);
    assert!(store.read_state().unwrap() == read_volume(&volume));
}

#[test]
fn one_read_error_starts_no_new_chain() {
    let (_cluster, volume, store) = start_volume();
    let path = export_backup(&volume, &create_options(&store), true, drop).unwrap().path.join("manifest");
    let moved_path = store.get_path("manifest");
    fs::rename(&path, &moved_path).unwrap();
    // Its metadata fails with ELOOP, also for root.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let options = BackupOptions { interval: Duration::from_secs(3_600), ..create_options(&store) };
    let backups = BackupLoop::start(&volume, options).unwrap();
    wait_until(|| backups.get_status().failure_count == 1);
    fs::rename(&moved_path, &path).unwrap();
    backups.stop().unwrap();
    assert_eq!(store.list_entries(), ["1-full", "2-incremental"]);
}

/// The references of a new chain would skip the unfinished full backup, and retention would then delete it.
#[test]
fn no_new_chain_starts_beside_an_unfinished_full_backup() {
    const SECTOR_COUNT: u64 = 8_192;
    let cluster = TestVolume::start(SECTOR_COUNT);
    let (volume, store) = (attach_volume(&cluster), Store::with_key(cluster.credential.get_manifest_key()));
    overwrite_sectors(&volume, SECTOR_COUNT);
    let mut old_full = export_backup(&volume, &create_options(&store), true, drop).unwrap();
    old_full.manifest.unix_time_ms = 0;
    fs::write(old_full.path.join("manifest"), old_full.manifest.encode(&store.key)).unwrap();
    let options = BackupOptions { interval: Duration::from_millis(1), ..create_options(&store) };
    let backups = BackupLoop::start(&volume, options).unwrap();
    // The full backup is due after the first increment.
    wait_until(|| backups.get_status().backup_count > 0);
    fs::rename(&old_full.path, store.directory.path().join("removed")).unwrap();
    wait_until(|| backups.get_status().full_count > 0);
    wait_for_backups(&backups, 2);
    backups.stop().unwrap();
    assert_eq!(list_full_names(&store), ["2-full"]);
}
