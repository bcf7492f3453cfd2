//! Snapshots, restores and unverified sectors, through the library on real members.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use ramvault::testing::TestVolume;
use ramvault::{
    BatchWrite, CopyOutcome, Error, InvalidArgument, MAX_SNAPSHOTS, MigrationError, MigrationReport,
    MigrationSpec, MigrationStep, OfferMode, OnlineMigrationSpec, Options, Overload, RestoreSpec, Scan,
    ScanItem, ScanValue, Sector, SectorState, SectorUpdate, Version, Volume, block_on, migrate_volume,
    restore_volume,
};

const CAPACITY: u64 = 600;
const TIMEOUT: Duration = Duration::from_secs(120);

fn attach(cluster: &TestVolume, options: Options) -> Volume {
    let options = Options { attach_timeout: TIMEOUT, operation_timeout: TIMEOUT, ..options };
    block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)).unwrap()
}

fn create_uncached_options() -> Options {
    Options { read_cache_sectors: 0, ..Options::default() }
}

fn collect_sectors(scan: Scan) -> BTreeMap<u64, Sector> {
    let mut sectors = BTreeMap::new();
    for ScanItem { sector, value } in scan.flat_map(Result::unwrap) {
        let ScanValue::Stored(value) = value else { panic!("sector {sector} is {value:?}") };
        assert_eq!(sectors.insert(sector, value), None, "sector {sector} was returned twice");
    }
    sectors
}

fn get_balance(sector: &Sector) -> i64 {
    sector.data().map_or(0, |data| i64::from_le_bytes(*data.first_chunk().unwrap()))
}

#[test]
fn totals_are_exact_during_transfers() {
    let cluster = TestVolume::start(CAPACITY);
    for options in [Options::default(), create_uncached_options()] {
        let (volume, is_finished) = (attach(&cluster, options), AtomicBool::new(false));
        let transfer = |accounts: &mut [SectorUpdate]| {
            for (account, change) in accounts.iter_mut().zip([-7, 7]) {
                account.write(&(get_balance(account.current()) + change).to_le_bytes());
            }
            Ok::<_, ()>(())
        };
        let submit_transfers = |round: u64| {
            let payers = (round * 16..round * 16 + 16).map(|index| index * 37 % (CAPACITY - 1));
            Vec::from_iter(payers.map(|payer| volume.update_many(&[payer, payer + 1], transfer)))
        };
        let scans = std::thread::scope(|scope| {
            scope.spawn(|| {
                for round in (0..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                    submit_transfers(round).into_iter().for_each(|transfer| _ = block_on(transfer).unwrap());
                }
            });
            let scans = Vec::from_iter((0..5).map(|round| {
                let scan = block_on(volume.snapshot())?.scan();
                submit_transfers(round).into_iter().try_for_each(|transfer| block_on(transfer).map(drop))?;
                scan.collect::<Result<Vec<_>, Error>>()
            }));
            is_finished.store(true, Ordering::Relaxed);
            scans
        });
        for batches in scans {
            let balances =
                Vec::from_iter(batches.unwrap().into_iter().flatten().map(|item| match item.value {
                    ScanValue::Stored(sector) => get_balance(&sector),
                    value => panic!("sector {} is {value:?}", item.sector),
                }));
            assert_eq!((balances.len() as u64, balances.iter().sum::<i64>()), (CAPACITY, 0));
        }
    }
}

#[test]
fn changes_are_listed_within_and_across_attachments() {
    let cluster = TestVolume::start(CAPACITY);
    let volume = attach(&cluster, Options::default());
    volume.write(1, b"old").wait().unwrap();
    let since = block_on(volume.snapshot()).unwrap().version();
    volume.write(2, b"new").wait().unwrap();
    volume.discard(3).wait().unwrap();
    assert_eq!(block_on(volume.list_changed_sectors(since)).unwrap(), [2, 3]);

    let successor = attach(&cluster, create_uncached_options());
    assert!(block_on(volume.snapshot()).unwrap_err().is_fenced());
    successor.write(4, b"newer").wait().unwrap();
    assert_eq!(block_on(successor.list_changed_sectors(since)).unwrap(), [2, 3, 4]);
    assert_eq!(block_on(successor.list_changed_sectors(Version::UNWRITTEN)).unwrap(), [1, 2, 3, 4]);
    let scan = block_on(successor.snapshot()).unwrap().scan_changes(since, &[1, 5]);
    assert!(collect_sectors(scan).into_keys().eq(1..=5));
    let error = block_on(successor.list_changed_sectors(Version { epoch: 99, counter: 1 })).unwrap_err();
    assert!(matches!(error, Error::InvalidArgument(InvalidArgument::FutureVersion { .. })), "{error}");
}

#[test]
fn limits_fail_snapshots_and_no_write() {
    let cluster = TestVolume::start(CAPACITY);
    let volume = attach(&cluster, Options { max_snapshot_sectors: 4, ..Options::default() });
    let mut snapshots = Vec::from_iter((0..MAX_SNAPSHOTS).map(|_| block_on(volume.snapshot()).unwrap()));
    let cause = Overload::Snapshots { limit: MAX_SNAPSHOTS };
    assert_eq!(block_on(volume.snapshot()).unwrap_err(), Error::Overloaded { cause });
    (0..5).for_each(|sector| _ = volume.write(sector, b"new").wait().unwrap());
    let cause = Overload::SnapshotMemory { limit: 4 };
    assert_eq!(snapshots.pop().unwrap().scan().next(), Some(Err(Error::Overloaded { cause })));

    assert_eq!(collect_sectors(block_on(volume.snapshot()).unwrap().scan()).len() as u64, CAPACITY);
    let mut scan = block_on(volume.snapshot()).unwrap().scan();
    block_on(volume.close()).unwrap();
    assert_eq!(scan.next(), Some(Err(Error::Closed)));
}

fn restore(
    source: &TestVolume,
    target: &TestVolume,
    batches: Vec<Result<Vec<ScanItem>, String>>,
) -> Result<MigrationReport, MigrationError> {
    let spec = RestoreSpec {
        source: source.credential.compute_volume_id(),
        source_capacity: CAPACITY,
        backup_version: Version { epoch: 1, counter: 100 },
        backup_state: None,
        target: (&target.credential, &target.addresses),
        attach_timeout: TIMEOUT,
        report_progress: &|_, _, _| (),
    };
    restore_volume(&spec, &mut batches.into_iter())
}

/// Returns a restored volume in which sector 1 has data, 2 is discarded, 3 is lost and the others are unwritten.
fn create_restored_volume() -> TestVolume {
    let source = TestVolume::start(CAPACITY);
    let volume = attach(&source, Options::default());
    let versions = [1, 3].map(|sector| volume.write(sector, b"key").wait().unwrap());
    volume.discard(2).wait().unwrap();
    let mut batches =
        Vec::from_iter(block_on(volume.snapshot()).unwrap().scan().map(|batch| Ok(batch.unwrap())));
    let copies = versions.map(|version| (1, Sector::from_backup(version, Some(b"key")).unwrap()));
    let outcomes = volume.offer_copies(copies.into(), OfferMode::DryRun).wait().unwrap();
    assert_eq!(outcomes, [CopyOutcome::Current, CopyOutcome::Outdated]);
    let newer_items = [(1, ScanValue::Lost(None)), (2, ScanValue::Missing), (3, ScanValue::Erased)];
    batches.insert(0, Ok(newer_items.map(|(sector, value)| ScanItem { sector, value }).into()));

    let error = restore(&source, &source.start_migration_target(CAPACITY), Vec::new()).unwrap_err();
    assert!(matches!(error, MigrationError::NoRestoreTarget { .. }), "{error}");
    let target = TestVolume::start_restore_target(source.credential.compute_volume_id(), CAPACITY);
    let error = restore(&source, &target, vec![batches[1].clone(), Err("truncated".into())]).unwrap_err();
    assert_eq!(error, MigrationError::InvalidBackup("truncated".into()));
    let options = Options { attach_timeout: TIMEOUT, ..Options::default() };
    let error =
        block_on(Volume::attach_with_options(&target.credential, &target.addresses, options)).unwrap_err();
    assert!(matches!(error, Error::InvalidArgument(InvalidArgument::InactiveVolume { .. })), "{error}");
    let report = restore(&source, &target, batches.clone()).unwrap();
    assert_eq!((report.unverified_count, report.lost_count, report.was_complete), (CAPACITY - 1, 1, false));
    assert!(restore(&source, &target, batches).unwrap().was_complete);
    assert_eq!(restore(&source, &target, Vec::new()), Err(MigrationError::DifferentBackup { sector: 1 }));
    target
}

fn assert_refuses_calls(volume: &Volume, sector: u64, version: Version) {
    let (expected, earlier_count) =
        (Err(Error::Unverified { sector }), volume.get_metrics().unverified_count);
    assert_eq!(volume.write(sector, b"new").wait().map(drop), expected);
    assert_eq!(volume.get_metrics().unverified_count, earlier_count + 1);
    assert_eq!(volume.read(sector).wait().map(drop), expected);
    assert_eq!(volume.write_if(sector, version, b"new").wait().map(drop), expected);
    assert_eq!(volume.discard(sector).wait().map(drop), expected);
    assert_eq!(
        volume.write_batch(&[BatchWrite { sector, expected: None, data: None }]).wait().map(drop),
        expected
    );
    assert_eq!(
        block_on(volume.update(sector, |_| -> Option<&[u8]> { panic!("it ran") })).map(drop),
        expected
    );
    assert_eq!(
        block_on(volume.update_many(&[sector], |_| -> Result<(), ()> { panic!("it ran") })).map(drop),
        expected
    );
}

#[test]
fn a_restored_sector_refuses_every_call_until_it_is_accepted() {
    let target = create_restored_volume();
    for options in [create_uncached_options(), Options::default()] {
        let volume = attach(&target, options);
        for (sector, state) in
            [SectorState::Unwritten, SectorState::Written, SectorState::Discarded].into_iter().enumerate()
        {
            let value = volume.inspect(sector as u64).wait().unwrap();
            assert_eq!((value.is_unverified(), value.state()), (true, state));
            assert_refuses_calls(&volume, sector as u64, value.version());
        }
    }
    let volume = attach(&target, create_uncached_options());
    assert_eq!(block_on(volume.list_unverified_sectors(1, 3)).unwrap(), [1, 2, 4]);
    assert!(block_on(volume.list_lost_sectors(0, 10)).unwrap().iter().map(|lost| lost.sector).eq([3]));

    let old_version = volume.inspect(1).wait().unwrap().version();
    for (sector, wrong_version) in [(0, old_version), (1, Version::UNWRITTEN)] {
        assert!(matches!(volume.accept(sector, wrong_version).wait(), Err(Error::Conflict { .. })));
    }
    let version = volume.accept(1, old_version).wait().unwrap();
    assert!(version.epoch > old_version.epoch + 1_000, "{version}");
    assert_eq!(volume.accept(1, version).wait(), Ok(version));
    assert_eq!(volume.accept(0, Version::UNWRITTEN).wait(), Ok(Version::UNWRITTEN));
    volume.accept_as(4, Version::UNWRITTEN, Some(b"corrected")).wait().unwrap();
    volume.write(3, b"replaced").wait().unwrap();
    assert_eq!(block_on(volume.accept_sectors(0..CAPACITY)), Ok(CAPACITY - 4));

    let successor = attach(&target, create_uncached_options());
    assert_eq!(block_on(successor.list_unverified_sectors(0, 10)).unwrap(), []);
    assert!(successor.read(1).wait().unwrap().data().unwrap().starts_with(b"key"));
    assert_eq!(successor.read(2).wait().unwrap().state(), SectorState::Discarded);
    successor.write_if(0, Version::UNWRITTEN, b"new wallet").wait().unwrap();
}

#[test]
fn a_migration_and_a_scan_keep_the_mark() {
    let source = create_restored_volume();
    attach(&source, Options::default()).accept_as(4, Version::UNWRITTEN, Some(b"accepted")).wait().unwrap();
    let target = source.start_migration_target(CAPACITY);
    let report = migrate_volume(&MigrationSpec {
        source: (&source.credential, &source.addresses),
        target: (&target.credential, &target.addresses),
        discarded_sectors: Default::default(),
        attach_timeout: TIMEOUT,
        report_progress: &|_, _, _| (),
    });
    assert_eq!(report.map(|report| (report.unverified_count, report.written_count)), Ok((CAPACITY - 2, 1)));
    let volume = attach(&target, create_uncached_options());
    assert_refuses_calls(&volume, 5, Version::UNWRITTEN);
    for ScanItem { sector, value } in block_on(volume.snapshot()).unwrap().scan().flat_map(Result::unwrap) {
        match value {
            ScanValue::Stored(value) => assert_eq!(value.is_unverified(), sector != 4, "sector {sector}"),
            value => assert_eq!((sector, value), (3, ScanValue::Lost(None))),
        }
    }
}

#[test]
fn an_online_migration_keeps_the_marks_and_the_acceptances_during_its_copy() {
    let source = create_restored_volume();
    let (volume, target) =
        (attach(&source, create_uncached_options()), source.start_migration_target(CAPACITY));
    // The acceptance of an unwritten sector changes no version.
    let (accepted_count, is_cut_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let accept_sector = |step, _, _| {
        if step != MigrationStep::Cutover && !is_cut_over.load(Ordering::Relaxed) {
            let sector = 4 + accepted_count.fetch_add(1, Ordering::Relaxed);
            assert_eq!(volume.accept(sector, Version::UNWRITTEN).wait(), Ok(Version::UNWRITTEN));
        } else {
            is_cut_over.store(true, Ordering::Relaxed);
        }
    };
    let spec = OnlineMigrationSpec::new(&target.credential, &target.addresses);
    volume.migrate_to(&OnlineMigrationSpec { report_progress: &accept_sector, ..spec }).unwrap();

    let expected = Vec::from_iter((0..3).chain(4 + accepted_count.into_inner()..CAPACITY));
    let assert_marks = |volume: &Volume| {
        assert_eq!(block_on(volume.list_unverified_sectors(0, usize::MAX)).unwrap(), expected);
        (0..3).for_each(|sector| assert_refuses_calls(volume, sector, Version::UNWRITTEN));
        assert_eq!(volume.read(4).wait().unwrap().state(), SectorState::Unwritten);
    };
    assert_marks(&volume);
    assert_marks(&attach(&target, create_uncached_options()));
}

#[test]
fn a_cutover_fails_an_open_scan_and_the_next_increment_has_the_writes_to_both_volumes() {
    let source = TestVolume::start(CAPACITY);
    let (volume, target) =
        (attach(&source, create_uncached_options()), source.start_migration_target(CAPACITY));
    volume.write(1, b"unchanged").wait().unwrap();
    let snapshot = block_on(volume.snapshot()).unwrap();
    let (since, mut scan) = (snapshot.version(), snapshot.scan());
    scan.next().unwrap().unwrap();
    volume.write(2, b"before").wait().unwrap();
    volume.migrate_to(&OnlineMigrationSpec::new(&target.credential, &target.addresses)).unwrap();
    volume.discard(3).wait().unwrap();

    for _ in 0..2 {
        let result = scan.next().expect("an incomplete scan has no end");
        assert_eq!(result.err(), Some(Error::Overloaded { cause: ramvault::Overload::LifecycleChange }));
    }
    assert_eq!(block_on(volume.list_changed_sectors(since)).unwrap(), [2, 3]);
}
