//! After a salvage, each sector has the newer of its home's copy and its backed-up state.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use ramvault::{Version, Volume, block_on};
use ramvault_backup::{
    Backup, BackupError, BackupWriter, Content, Position, Record, export_backup, export_salvage,
};

use crate::backup_loop::*;
use crate::support::*;

/// Writes `records` as a backup at the current version of `volume`.
fn write_snapshot_backup(
    volume: &Volume,
    store: &Store,
    position: Position<'_>,
    records: &[Record<'_>],
) -> Backup {
    let description = (CAPACITY, block_on(volume.snapshot()).unwrap().version());
    let writer =
        BackupWriter::new(&store.open_catalog(), position, description, &store.key, &store.recipients);
    writer.write_backup(records.iter().copied().map(Ok)).unwrap()
}

fn create_missing(sector: u32) -> Record<'static> {
    Record { version: Version::UNWRITTEN, ..create_record(sector, 0, Content::Missing) }
}

/// `write_outage_backups` continues a full backup with backups that have no state of sectors 1 and 2. Only the home has
/// the newest value of sector 1, and only that full backup has the newest value of sector 2.
fn check_salvage_after_outage(write_outage_backups: impl FnOnce(&Volume, &Store, Backup)) {
    let (cluster, volume, store) = start_volume();
    let lines = [1, 2]
        .map(|sector| Record { version: volume.write(99, b"").wait().unwrap(), ..create_write(sector, 1) });
    let full = write_snapshot_backup(&volume, &store, Position::NewChain, &lines);
    volume.write(1, b"newer than its backup").wait().unwrap();
    write_outage_backups(&volume, &store, full);

    let volume = attach_volume(&cluster);
    export_salvage(block_on(volume.snapshot()).unwrap(), &store.key, &create_options(&store), drop).unwrap();
    let state = store.read_state().unwrap();
    assert!(state[&1] == read_volume(&volume)[&1], "sector 1 lacks the home's newer copy");
    assert!(state[&2] == encode_record(lines[1]), "sector 2 has the home's older copy");
}

#[test]
fn a_salvage_adds_newer_copies_after_an_outage_that_spans_full_backups() {
    for full_count in 1..=3 {
        check_salvage_after_outage(|volume, store, mut parent| {
            let records = [1, 2].map(create_missing);
            for _ in 0..full_count {
                let increment =
                    write_snapshot_backup(volume, store, Position::IncrementOf(&parent), &records);
                write_snapshot_backup(volume, store, Position::FullAfter(&increment), &records);
                parent = increment;
            }
        });
    }
}

#[test]
fn a_salvage_adds_newer_copies_of_lost_sectors_that_increments_did_not_read_again() {
    check_salvage_after_outage(|volume, store, full| {
        let records = [1, 2].map(|sector| Record { content: Content::Lost, ..create_missing(sector) });
        let mut parent = write_snapshot_backup(volume, store, Position::IncrementOf(&full), &records);
        // Above `MAX_RETRIED_LOST_SECTORS`, an increment has no record of its parent's lost sectors.
        for _ in 0..2 {
            parent = write_snapshot_backup(volume, store, Position::IncrementOf(&parent), &[]);
        }
    });
}

/// A cache array that was declared dead may return.
#[test]
fn the_backup_after_a_salvage_starts_a_new_chain() {
    for is_periodic in [false, true] {
        let (_cluster, volume, store) = start_volume();
        let options = create_options(&store);
        export_backup(&volume, &options, false, drop).unwrap();
        let snapshot = block_on(volume.snapshot()).unwrap();
        let salvage = export_salvage(snapshot, &store.key, &options, drop).unwrap();
        assert!(salvage.manifest.since.is_some());
        match is_periodic {
            true => ramvault_backup::BackupLoop::start(&volume, options).unwrap().stop().unwrap(),
            false => drop(export_backup(&volume, &options, false, drop).unwrap()),
        }
        let chain = store.open_catalog().load_chain().unwrap();
        assert!(chain.get_full().manifest.sequence > salvage.manifest.sequence, "an increment continues it");
    }
}

#[test]
fn a_salvage_hides_no_backed_up_value_and_adds_what_the_backups_lack() {
    let (cluster, volume, store) = start_volume();
    let write_backup = |position: Position<'_>, records: &[Record<'_>]| {
        write_snapshot_backup(&volume, &store, position, records)
    };
    // The volume stands for the homes, which lack these writes to lines.
    let create_line_write =
        |sector| Record { version: volume.write(99, b"").wait().unwrap(), ..create_write(sector, 1) };
    let lines = [1, 2, 3, 4].map(create_line_write);
    write_backup(Position::NewChain, &lines[2..]);
    let full = write_backup(
        Position::NewChain,
        &[create_missing(1), create_missing(2), create_missing(3), lines[3]],
    );
    let increment = write_backup(Position::IncrementOf(&full), &lines[..2]);
    volume.write(4, b"newer than its backup").wait().unwrap();
    write_backup(Position::IncrementOf(&increment), &[2, 4].map(create_missing));

    let volume = attach_volume(&cluster);
    export_salvage(block_on(volume.snapshot()).unwrap(), &store.key, &create_options(&store), drop).unwrap();
    let (state, homes) = (store.read_state().unwrap(), read_volume(&volume));
    for line in &lines[..3] {
        assert!(state[&line.sector] == encode_record(*line), "sector {} has the home's copy", line.sector);
    }
    assert!(state[&4] == homes[&4], "sector 4 lacks the home's newer copy");
}

#[test]
fn a_salvage_has_the_age_of_the_backups_that_it_continues() {
    let (_cluster, volume, store) = start_volume();
    let options = create_options(&store);
    let write_salvage =
        || export_salvage(block_on(volume.snapshot()).unwrap(), &store.key, &options, drop).unwrap();
    let get_age =
        || store.open_reader(None).unwrap().find_newest_complete_backup().unwrap().manifest.get_age();
    let mut full = export_backup(&volume, &options, true, drop).unwrap();
    full.manifest.unix_time_ms -= 3_600_000;
    fs::write(full.path.join("manifest"), full.manifest.encode(&store.key)).unwrap();
    write_salvage();
    assert!((3_600..7_200).contains(&get_age().as_secs()), "the age is {:?}, expected an hour", get_age());

    fs::remove_dir_all(store.get_root()).unwrap();
    write_salvage();
    assert_eq!(get_age(), Duration::MAX, "every backup was withheld");
}

#[test]
fn a_salvage_hides_no_value_that_a_backup_has_beneath_an_open_write() {
    let (cluster, volume, store) = start_volume();
    let full = write_snapshot_backup(&volume, &store, Position::NewChain, &[]);
    volume.write(1, b"older than its line").wait().unwrap();
    let line = Record { version: volume.write(99, b"").wait().unwrap(), ..create_write(1, 1) };
    write_snapshot_backup(&volume, &store, Position::IncrementOf(&full), &[create_missing(1), line]);

    let volume = attach_volume(&cluster);
    for _ in 0..2 {
        export_salvage(block_on(volume.snapshot()).unwrap(), &store.key, &create_options(&store), drop)
            .unwrap();
        assert!(store.read_state().unwrap()[&1] == encode_record(line), "sector 1 has the home's older copy");
    }
}

#[test]
fn a_salvage_adds_newer_copies_beside_a_damaged_earlier_chain() {
    let (cluster, volume, store) = start_volume();
    let line = Record { version: volume.write(99, b"").wait().unwrap(), ..create_write(1, 1) };
    let full = write_snapshot_backup(&volume, &store, Position::NewChain, &[line]);
    volume.write(1, b"newer than its backup").wait().unwrap();
    let records = [create_missing(1)];
    let damaged = write_snapshot_backup(&volume, &store, Position::IncrementOf(&full), &records);
    write_snapshot_backup(&volume, &store, Position::IncrementOf(&damaged), &records);
    write_snapshot_backup(&volume, &store, Position::NewChain, &records);
    fs::remove_dir_all(damaged.path).unwrap();

    let volume = attach_volume(&cluster);
    export_salvage(block_on(volume.snapshot()).unwrap(), &store.key, &create_options(&store), drop).unwrap();
    let mut reader = store.open_reader(None).unwrap();
    let result = read_state(&reader);
    assert!(matches!(result, Err(BackupError::BrokenFallback { .. })), "the removed backup may be newer");
    reader.allow_older_copies();
    assert!(
        read_state(&reader).unwrap()[&1] == read_volume(&volume)[&1],
        "sector 1 lacks the home's newer copy"
    );
}

#[test]
fn a_salvage_needs_no_damaged_chain_that_is_older_than_its_copies() {
    let (cluster, volume, store) = start_volume();
    let damaged = write_snapshot_backup(&volume, &store, Position::NewChain, &[create_write(1, 1)]);
    write_snapshot_backup(&volume, &store, Position::IncrementOf(&damaged), &[]);
    volume.write(1, b"newer than the chain").wait().unwrap();
    write_snapshot_backup(&volume, &store, Position::NewChain, &[create_missing(1)]);
    fs::remove_dir_all(damaged.path).unwrap();

    let volume = attach_volume(&cluster);
    export_salvage(block_on(volume.snapshot()).unwrap(), &store.key, &create_options(&store), drop).unwrap();
    assert!(store.read_state().unwrap()[&1] == read_volume(&volume)[&1]);
}

#[test]
fn a_salvage_adds_newer_copies_of_lost_sectors_that_increments_of_format_1_did_not_read_again() {
    check_salvage_after_outage(|volume, store, full| {
        let mut parent = Arc::new(full);
        let lost = [1, 2].map(|sector| Record { content: Content::Lost, ..create_missing(sector) });
        for records in [&lost[..], &[]] {
            let mut backup = write_snapshot_backup(volume, store, Position::IncrementOf(&parent), records);
            backup.manifest.coverage = None;
            fs::write(backup.path.join("manifest"), backup.manifest.encode(&store.key)).unwrap();
            parent = Arc::clone(store.open_catalog().load_chain().unwrap().get_newest());
        }
    });
}
