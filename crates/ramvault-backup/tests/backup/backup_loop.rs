//! The loop on a volume inside this process.

use std::fs;
use std::num::NonZero;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ramvault::testing::TestVolume;
use ramvault::{OnlineMigrationSpec, Options, SectorState, SectorUpdate, Volume, block_on};
use ramvault_backup::{
    BackupError, BackupLoop, BackupOptions, BackupWriter, Content, Defect, Position, Record, export_backup,
};

use crate::support::*;

const TIMEOUT: Duration = Duration::from_secs(120);

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timed out");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub fn attach_volume(cluster: &TestVolume) -> Volume {
    let options =
        Options { attach_timeout: TIMEOUT, operation_timeout: TIMEOUT, polling: false, ..Options::default() };
    block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)).unwrap()
}

pub fn start_volume() -> (TestVolume, Volume, Store) {
    let cluster = TestVolume::start(CAPACITY);
    let (volume, store) = (attach_volume(&cluster), Store::with_key(cluster.credential.get_manifest_key()));
    (0..CAPACITY / 2).for_each(|sector| _ = volume.write(sector, &[100]).wait().unwrap());
    (cluster, volume, store)
}

pub fn create_options(store: &Store) -> BackupOptions {
    BackupOptions {
        interval: Duration::from_millis(20),
        ..BackupOptions::new(store.get_root(), store.recipients.clone())
    }
}

pub fn wait_for_backups(backups: &BackupLoop, count: u64) {
    let expected_count = backups.get_status().backup_count + count;
    wait_until(|| backups.get_status().backup_count >= expected_count);
}

/// Reads the volume with ordinary calls.
pub fn read_volume(volume: &Volume) -> State {
    let read_record = |index| {
        let sector = volume.read(index).wait().unwrap();
        let content =
            sector.data().map_or(Content::Discarded, |data| Content::Written(data.try_into().unwrap()));
        let record = Record {
            sector: index as u32,
            version: sector.version(),
            content,
            is_unverified: false,
            may_be_outdated: false,
        };
        (sector.state() != SectorState::Unwritten).then(|| (record.sector, encode_record(record)))
    };
    (0..volume.capacity()).filter_map(read_record).collect()
}

pub fn list_full_names(store: &Store) -> Vec<String> {
    store.list_entries().into_iter().filter(|name| name.ends_with("-full")).collect()
}

#[test]
fn every_backup_during_transfers_has_the_exact_total() {
    let (_cluster, volume, store) = start_volume();
    let (full_interval, kept_full_count) = (Duration::from_millis(60), NonZero::<usize>::MAX);
    let backups = BackupLoop::start(
        &volume,
        BackupOptions { full_interval, kept_full_count, ..create_options(&store) },
    )
    .unwrap();
    let transfer = |wallets: &mut [SectorUpdate]| {
        let [payer, payee] = [0, 1].map(|index| wallets[index].current().data().unwrap()[0]);
        wallets[0].write(&[payer.checked_sub(1).ok_or(())?]);
        wallets[1].write(&[payee.checked_add(1).ok_or(())?]);
        Ok::<_, ()>(())
    };
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (1..CAPACITY / 2).cycle().take_while(|_| !is_finished.load(Relaxed)) {
                let submit_transfer =
                    |payer| volume.update_many(&[payer, (payer + round) % (CAPACITY / 2)], transfer);
                Vec::from_iter((0..20).map(submit_transfer))
                    .into_iter()
                    .for_each(|open| _ = block_on(open).unwrap());
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            wait_until(|| backups.get_status().full_count >= 4)
        }));
        is_finished.store(true, Relaxed);
        result.unwrap();
    });
    assert_eq!(backups.get_status().last_error, None);
    backups.stop().unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
    for name in store.open_catalog().list_names() {
        let (reader, mut total) = (store.open_reader(Some(name.sequence)).unwrap(), 0);
        let mut stream = reader.read_sectors().unwrap();
        while stream.read_part(|record| total += u64::from(record.get_data().unwrap()[0])).unwrap() {}
        assert_eq!(total, 100 * CAPACITY / 2, "{name}");
    }
}

#[test]
fn the_increments_bridge_a_damaged_full_backup_that_is_moved_away() {
    let (_cluster, volume, store) = start_volume();
    let options = create_options(&store);
    export_backup(&volume, &options, false, drop).unwrap();
    let increment = export_backup(&volume, &options, false, drop).unwrap();
    volume.discard(1).wait().unwrap();

    // As in the loop, the full backup's snapshot follows the increment. It is published before the next one starts.
    let snapshot = block_on(volume.snapshot()).unwrap();
    let (position, description) = (Position::FullAfter(&increment), (CAPACITY, snapshot.version()));
    let writer =
        BackupWriter::new(&store.open_catalog(), position, description, &store.key, &store.recipients);
    let full = writer.write_backup(snapshot.scan().flat_map(Result::unwrap).map(Ok)).unwrap();
    volume.write(2, b"later").wait().unwrap();
    export_backup(&volume, &options, false, drop).unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));

    fs::remove_dir_all(full.path).unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn successors_and_an_export_continue_one_chain() {
    let (cluster, mut volume, store) = start_volume();
    let mut backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    for sector in 0..4 {
        wait_for_backups(&backups, 2);
        // The successor must find these two writes, whether or not its predecessor has saved them.
        volume.discard(sector).wait().unwrap();
        volume.write(CAPACITY - 1 - sector, b"new").wait().unwrap();
        volume = attach_volume(&cluster);
        let old_backups =
            std::mem::replace(&mut backups, BackupLoop::start(&volume, create_options(&store)).unwrap());
        wait_until(|| old_backups.has_ended());
        assert!(matches!(old_backups.stop(), Err(BackupError::Volume(error)) if error.is_fenced()));
    }
    backups.stop().unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));

    volume.write(7, b"last").wait().unwrap();
    fs::create_dir(store.get_path(".partial-1-crashed")).unwrap();
    let volume = attach_volume(&cluster);
    assert_eq!(
        export_backup(&volume, &create_options(&store), false, drop).unwrap().manifest.counts.written_count,
        1
    );
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
    assert_eq!(list_full_names(&store), ["1-full"]);
    assert_eq!(store.list_entries().len(), store.open_catalog().list_names().len());
}

#[test]
fn the_loop_deletes_old_backups_and_keeps_a_chain() {
    let (_cluster, volume, store) = start_volume();
    let options = BackupOptions { full_interval: Duration::from_millis(40), ..create_options(&store) };
    let backups = BackupLoop::start(&volume, options).unwrap();
    wait_until(|| backups.get_status().full_count >= 5);
    backups.stop().unwrap();
    assert_eq!(list_full_names(&store).len(), 2, "{:?}", store.list_entries());
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn a_damaged_chain_or_another_recipient_starts_a_new_chain() {
    let (_cluster, volume, mut store) = start_volume();
    let backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    wait_for_backups(&backups, 3);
    fs::remove_file(store.get_path("0000000001-full/part-000000.age")).unwrap();
    wait_until(|| backups.get_status().full_count == 2);
    assert!(backups.get_status().last_error.unwrap().contains("part-000000.age is missing"));
    backups.stop().unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));

    let other = Store::new();
    fs::copy(other.directory.path().join("identity"), store.directory.path().join("identity")).unwrap();
    store.recipients = other.recipients;
    assert_eq!(export_backup(&volume, &create_options(&store), false, drop).unwrap().manifest.since, None);
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn a_failing_disk_ages_the_backup_and_delays_no_write() {
    let (_cluster, volume, store) = start_volume();
    fs::write(store.get_root(), "a file is in the way").unwrap();
    let backups = BackupLoop::start(&volume, create_options(&store)).unwrap();
    wait_until(|| backups.get_status().failure_count >= 3);
    volume.write(1, b"committed").wait().unwrap();
    let status = backups.get_status();
    assert!(!status.is_restorable && status.age >= Duration::from_millis(40), "{status:?}");
    assert!(backups.encode_metrics().contains("\nramvault_backup_restorable 0"));

    fs::remove_file(store.get_root()).unwrap();
    wait_until(|| backups.get_status().is_restorable);
    backups.stop().unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

/// The export stops between two batches, as it does while a write to the disk hangs.
#[test]
fn a_stalled_export_delays_no_write_and_keeps_its_snapshot() {
    let (_cluster, volume, store) = start_volume();
    let expected = read_volume(&volume);
    let overwrite_volume =
        |_| (0..CAPACITY).for_each(|sector| _ = volume.write(sector, b"later").wait().unwrap());
    export_backup(&volume, &create_options(&store), true, overwrite_volume).unwrap();
    assert_eq!(store.read_state().unwrap(), expected);
    export_backup(&volume, &create_options(&store), false, drop).unwrap();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn a_last_backup_waits_for_a_cutover() {
    let (cluster, volume, mut store) = start_volume();
    let options = BackupOptions { interval: Duration::from_secs(3600), ..create_options(&store) };
    let backups = BackupLoop::start(&volume, options).unwrap();
    wait_for_backups(&backups, 1);
    volume.write(1, b"last").wait().unwrap();
    let target = cluster.start_migration_target(CAPACITY);
    let (backups, stop) = (std::cell::Cell::new(Some(backups)), std::cell::OnceCell::new());
    let report_progress = |step, _, _| {
        if step == ramvault::MigrationStep::Activate
            && let Some(backups) = backups.take()
        {
            stop.get_or_init(|| std::thread::spawn(|| backups.stop()));
            // The test also passes if the backup starts later.
            std::thread::sleep(Duration::from_millis(300));
        }
    };
    let defaults = OnlineMigrationSpec::new(&target.credential, &target.addresses);
    volume.migrate_to(&OnlineMigrationSpec { report_progress: &report_progress, ..defaults }).unwrap();
    stop.into_inner().unwrap().join().unwrap().expect("the last backup failed at the cutover");
    store.key = target.credential.get_manifest_key();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}

#[test]
fn the_loop_follows_an_online_migration_with_a_chain_of_the_new_volume() {
    let (cluster, volume, mut store) = start_volume();
    // A backup is then open at almost any time.
    let options = BackupOptions { interval: Duration::from_millis(1), ..create_options(&store) };
    let backups = BackupLoop::start(&volume, options).unwrap();
    wait_for_backups(&backups, 2);
    let target = cluster.start_migration_target(CAPACITY);
    volume.migrate_to(&OnlineMigrationSpec::new(&target.credential, &target.addresses)).unwrap();
    volume.write(1, b"migrated").wait().unwrap();
    wait_for_backups(&backups, 2);
    assert_eq!(backups.get_status().failure_count, 0, "{:?}", backups.get_status());
    backups.stop().unwrap();

    // The new volume has kept the source's versions. In any other, they name other writes.
    let (reader, other_cluster) = (store.open_reader(None).unwrap(), TestVolume::start(CAPACITY));
    assert_eq!(reader.restore_in_place(&volume, drop).unwrap().restored_count, 0);
    let error = reader.restore_in_place(&attach_volume(&other_cluster), drop).unwrap_err();
    assert!(matches!(error.get_defect(), Some(Defect::Foreign { .. })), "{error}");
    store.key = target.credential.get_manifest_key();
    assert_eq!(store.read_state().unwrap(), read_volume(&volume));
}
