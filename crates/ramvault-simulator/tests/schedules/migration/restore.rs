//! A backup's sector serves only after a version proof or an acceptance, and a restored volume only when it is whole.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use ramvault_protocol::Lifecycle;
use ramvault_protocol::migration::{Attachment, MigrationError, Restore, Step};
use ramvault_protocol::volume::{
    Acceptance, CopyOutcome, Corruption, InvalidArgument, LostSector, OfferMode, Operation, Outcome,
    ScanItem, ScanValue, SectorContent, SectorValue, SnapshotCommand, UpdateDecision, VolumeConfig,
    VolumeError, VolumeVersion,
};

use super::lost_home::{list_home_sectors, lose_array};
use super::lost_sectors::corrupt_sector;
use super::refusals::{list_members, write_back};
use super::simulation::{ProcessId, ResultCell, VolumeShape};
use super::testbed::{
    CAPACITY, MigrationResult, RunningMigration, SOURCE, SimulatedEnvironment, Testbed, create_migration,
};
use super::{TARGET, start_testbed};
use crate::script::SETTLING_TIME;

#[derive(Clone)]
struct Backup {
    version: VolumeVersion,
    /// By sector.
    items: Vec<ScanItem>,
}

impl Backup {
    fn get_value(&self, sector: u64) -> SectorValue {
        let ScanValue::Stored(value) = self.items[sector as usize].value.clone() else {
            panic!("sector {sector}")
        };
        value
    }
}

fn take_backup(testbed: &mut Testbed) -> Backup {
    let result = testbed.run_signer(SOURCE, async |signer| {
        let submit =
            |command: SnapshotCommand| signer.connection.submit(Operation::Snapshot(0, command.into()));
        let Outcome::Snapshot(version) = submit(SnapshotCommand::Start).await? else { panic!("no snapshot") };
        let mut items = Vec::new();
        while let Outcome::ScanBatch(Some(batch)) = submit(SnapshotCommand::ReadBatch).await? {
            items.extend(batch);
        }
        items.sort_by_key(|item| item.sector);
        Ok(Backup { version, items })
    });
    result.unwrap()
}

fn create_restore_target(testbed: &mut Testbed) -> usize {
    let simulation = &mut *testbed.simulation.borrow_mut();
    let import_source = simulation.volumes[SOURCE].id.derive_restore_id();
    simulation.create_volume(VolumeShape { capacity: CAPACITY + 1, home_count: 2 }, Some(import_source))
}

fn start_restore(
    testbed: &mut Testbed,
    target: usize,
    backup: &Backup,
) -> (ProcessId, ResultCell<MigrationResult>) {
    let Backup { version, items } = backup.clone();
    let volumes = testbed.simulation.borrow().volumes.clone();
    let restore = Restore {
        source: volumes[SOURCE].id,
        source_capacity: CAPACITY,
        backup_version: version,
        target: volumes[target].clone(),
        window: 3,
        retry_delay: Duration::from_secs(1),
    };
    testbed.spawn(async move |process| {
        let environment = SimulatedEnvironment { process, target, step: Default::default() };
        restore.run(&environment, &mut items.chunks(3).map(|batch| Ok(batch.to_vec()))).await
    })
}

fn run_restore(testbed: &mut Testbed, target: usize, backup: &Backup) -> MigrationResult {
    let (_, result) = start_restore(testbed, target, backup);
    testbed.wait_for_result(&result)
}

fn run_operation(testbed: &mut Testbed, volume: usize, operation: Operation) -> Result<Outcome, VolumeError> {
    testbed.run_signer(volume, async |signer| signer.connection.submit(operation).await)
}

/// Returns each sector's value, and requires that an ordinary read refuses exactly the unverified ones.
fn inspect_sectors(
    testbed: &mut Testbed,
    volume: usize,
) -> Result<Vec<Result<SectorValue, VolumeError>>, VolumeError> {
    testbed.run_signer(volume, async |signer| {
        let mut values = Vec::new();
        for sector in 0..CAPACITY {
            let read = signer.connection.submit(Operation::Read { sector }).await;
            let value = signer.connection.read(sector).await;
            let is_unverified =
                matches!(value, Ok(SectorValue { content: SectorContent::Unverified(_), .. }));
            assert_eq!(read == Err(VolumeError::Unverified { sector }), is_unverified, "{read:?}");
            values.push(value);
        }
        Ok(values)
    })
}

fn list_unverified_values(backup: &Backup) -> Vec<Result<SectorValue, VolumeError>> {
    (0..CAPACITY).map(|sector| Ok(backup.get_value(sector).into_unverified())).collect()
}

fn offer_copy(testbed: &mut Testbed, volume: usize, sector: u64, copy: SectorValue) -> CopyOutcome {
    let operation = Operation::OfferCopies { copies: vec![(sector, copy)], mode: OfferMode::Restore };
    match run_operation(testbed, volume, operation) {
        Ok(Outcome::Offered(outcomes)) => outcomes[0],
        result => panic!("expected outcomes, got {result:?}"),
    }
}

fn create_loss(sector: u64, version: Option<VolumeVersion>) -> Result<SectorValue, VolumeError> {
    Err(VolumeError::Corrupt(Corruption::LostSector(LostSector { sector, version })))
}

/// Returns the `was_complete` of a restore with a newer backup, after one that has or has not activated the target.
fn get_second_result(was_activated: bool) -> Result<bool, MigrationError<VolumeError>> {
    if was_activated { Err(MigrationError::DifferentBackup { sector: 0 }) } else { Ok(false) }
}

/// The second restore has a newer backup, so a mixture of both would show.
#[test]
fn a_restore_that_is_interrupted_at_any_step_serves_nothing_or_one_whole_backup() {
    for step_count in (0..).step_by(7) {
        let mut testbed = start_testbed(1, 0, step_count);
        let old_backup = take_backup(&mut testbed);
        testbed.spend_all(SOURCE).unwrap();
        let (new_backup, target) = (take_backup(&mut testbed), create_restore_target(&mut testbed));
        let (process, result) = start_restore(&mut testbed, target, &old_backup);
        (0..step_count).for_each(|_| testbed.run_step());
        testbed.kill(process);
        testbed.run_for(SETTLING_TIME);

        let was_complete = testbed.get_lifecycles(target).last() == Some(&Lifecycle::Active);
        if !was_complete {
            let result = inspect_sectors(&mut testbed, target);
            assert!(matches!(
                result,
                Err(VolumeError::InvalidArgument(InvalidArgument::InactiveVolume { .. }))
            ));
        }
        let report = run_restore(&mut testbed, target, &new_backup);
        assert_eq!(report.map(|report| report.was_complete), get_second_result(was_complete));
        if was_complete {
            let report = run_restore(&mut testbed, target, &old_backup).unwrap();
            assert_eq!((report.was_complete, report.unverified_count), (true, CAPACITY + 1));
        }
        let expected = list_unverified_values(if was_complete { &old_backup } else { &new_backup });
        assert_eq!(inspect_sectors(&mut testbed, target), Ok(expected), "after {step_count} steps");
        if result.borrow().is_some() {
            return assert!(step_count > 100);
        }
    }
}

#[test]
fn a_paused_restore_changes_nothing_after_a_later_one() {
    for step_count in (0..).step_by(23) {
        let mut testbed = start_testbed(1, 0, step_count);
        let old_backup = take_backup(&mut testbed);
        testbed.spend_all(SOURCE).unwrap();
        let (new_backup, target) = (take_backup(&mut testbed), create_restore_target(&mut testbed));
        let (process, result) = start_restore(&mut testbed, target, &old_backup);
        (0..step_count).for_each(|_| testbed.run_step());
        let was_complete = testbed.pause_during(process, |testbed| {
            testbed.run_for(SETTLING_TIME);
            let was_complete = testbed.get_lifecycles(target).last() == Some(&Lifecycle::Active);
            let report = run_restore(testbed, target, &new_backup);
            assert_eq!(report.map(|report| report.was_complete), get_second_result(was_complete));
            was_complete
        });
        testbed.wait_for_result(&result).ok();
        let expected = list_unverified_values(if was_complete { &old_backup } else { &new_backup });
        assert_eq!(inspect_sectors(&mut testbed, target), Ok(expected), "after {step_count} steps");
        if was_complete {
            return;
        }
    }
}

#[test]
fn a_restore_and_a_migration_refuse_each_others_target() {
    let mut testbed = start_testbed(1, 1, 0);
    let (backup, target) = (take_backup(&mut testbed), create_restore_target(&mut testbed));
    assert!(matches!(
        run_restore(&mut testbed, TARGET, &backup),
        Err(MigrationError::NoRestoreTarget { .. })
    ));
    assert!(matches!(testbed.migrate(target), Err(MigrationError::WrongLifecycle { .. })));
}

#[test]
fn an_accepted_sector_has_a_version_above_every_one_of_the_old_volume() {
    let mut testbed = start_testbed(1, 0, 0);
    let (backup, target) = (take_backup(&mut testbed), create_restore_target(&mut testbed));
    (0..3).for_each(|_| testbed.spend_all(SOURCE).unwrap());
    run_restore(&mut testbed, target, &backup).unwrap();
    let acceptance = Acceptance { sector: 0, expected_version: None, decision: UpdateDecision::Keep };
    let Ok(Outcome::Written(version)) =
        run_operation(&mut testbed, target, Operation::Accept(acceptance.into()))
    else {
        panic!("the acceptance failed");
    };
    assert!(version.epoch > take_backup(&mut testbed).version.epoch, "{version}");
    let mut expected = list_unverified_values(&backup);
    expected[0] = Ok(SectorValue { version, ..backup.get_value(0) });
    assert_eq!(inspect_sectors(&mut testbed, target), Ok(expected));
}

#[test]
fn no_version_proof_removes_the_mark() {
    let mut testbed = start_testbed(1, 0, 0);
    let (backup, target) = (take_backup(&mut testbed), create_restore_target(&mut testbed));
    let mut newer_backup = backup.clone();
    newer_backup.items[1].value = ScanValue::Lost(Some(backup.get_value(1).version));
    run_restore(&mut testbed, target, &newer_backup).unwrap();
    corrupt_sector(&mut testbed, target, 0);
    let mut expected = list_unverified_values(&backup);
    expected.splice(..2, [create_loss(0, None), create_loss(1, None)]);
    assert_eq!(inspect_sectors(&mut testbed, target), Ok(expected.clone()));

    assert_eq!(offer_copy(&mut testbed, target, 1, backup.get_value(1)), CopyOutcome::Unproven);
    assert_eq!(offer_copy(&mut testbed, target, 1, SectorValue::UNWRITTEN), CopyOutcome::Unproven);
    assert_eq!(offer_copy(&mut testbed, target, 0, backup.get_value(0)), CopyOutcome::Restored);
    expected[0] = Ok(backup.get_value(0).into_unverified());
    assert_eq!(inspect_sectors(&mut testbed, target), Ok(expected));
}

#[test]
fn a_sector_that_was_migrated_as_lost_is_restored_in_place() {
    let mut testbed = start_testbed(1, 1, 0);
    let old_backup = take_backup(&mut testbed);
    write_back(&mut testbed);
    let backup = take_backup(&mut testbed);
    corrupt_sector(&mut testbed, SOURCE, 0);
    testbed.migrate(TARGET).unwrap();
    assert_eq!(offer_copy(&mut testbed, TARGET, 0, old_backup.get_value(0)), CopyOutcome::Unproven);
    assert_eq!(offer_copy(&mut testbed, TARGET, 0, backup.get_value(0)), CopyOutcome::Restored);
    testbed.assert_migrated(TARGET);
}

#[test]
fn a_migration_takes_from_a_backup_only_what_the_source_has_lost() {
    let mut testbed = start_testbed(3, 1, 0);
    let backup = take_backup(&mut testbed);
    write_back(&mut testbed);
    let current = take_backup(&mut testbed);
    lose_array(&mut testbed, SOURCE, 0);
    testbed.run_for(SETTLING_TIME);
    let mut migrate = |batch| {
        let migration = create_migration(&testbed.simulation.borrow(), TARGET);
        let (_, result) = testbed.spawn(async move |process| {
            let environment = SimulatedEnvironment { process, target: TARGET, step: Default::default() };
            migration.run_with_backup(&environment, &[], Some(&mut std::iter::once(batch))).await
        });
        (testbed.wait_for_result(&result), testbed.get_lifecycles(SOURCE).pop())
    };
    let error = MigrationError::InvalidBackup("truncated".into());
    assert_eq!(migrate(Err("truncated".into())), (Err(error), Some(Lifecycle::Active)));
    let report = migrate(Ok(backup.items.clone())).0.unwrap();

    let lost_sectors = list_home_sectors(&testbed, SOURCE, 0);
    assert_eq!((report.unverified_count, report.lost_count), (lost_sectors.len() as u64, 0));
    let expected = (0..CAPACITY).map(|sector| match lost_sectors.contains(&sector) {
        true => Ok(backup.get_value(sector).into_unverified()),
        false => Ok(current.get_value(sector)),
    });
    assert_eq!(inspect_sectors(&mut testbed, TARGET), Ok(expected.collect()));
}

fn start_migration_with_backup(testbed: &mut Testbed, backup: &Backup) -> RunningMigration {
    let (migration, items) = (create_migration(&testbed.simulation.borrow(), TARGET), backup.items.clone());
    let step = Rc::<RefCell<_>>::default();
    let environment_step = step.clone();
    let (process, result) = testbed.spawn(async move |process| {
        let environment = SimulatedEnvironment { process, target: TARGET, step: environment_step };
        migration.run_with_backup(&environment, &[], Some(&mut std::iter::once(Ok(items)))).await
    });
    RunningMigration { process, result, step }
}

#[test]
fn a_repeated_migration_imports_its_own_backup_or_fails() {
    let mut testbed = start_testbed(1, 1, 0);
    let old_backup = take_backup(&mut testbed);
    write_back(&mut testbed);
    let new_backup = take_backup(&mut testbed);
    lose_array(&mut testbed, SOURCE, 0);
    testbed.run_for(SETTLING_TIME);
    let first = start_migration_with_backup(&mut testbed, &old_backup);
    testbed.wait_until("the source has retired", |_| *first.step.borrow() == Some(Step::Activate));
    testbed.kill(first.process);

    let second = start_migration_with_backup(&mut testbed, &new_backup);
    testbed.wait_for_result(&second.result).unwrap();
    let third = start_migration_with_backup(&mut testbed, &old_backup);
    assert_eq!(
        testbed.wait_for_result(&third.result),
        Err(MigrationError::DifferentBackup { sector: list_home_sectors(&testbed, SOURCE, 0)[0] })
    );
    let fourth = start_migration_with_backup(&mut testbed, &new_backup);
    assert!(testbed.wait_for_result(&fourth.result).unwrap().was_complete);
    let values = inspect_sectors(&mut testbed, TARGET).unwrap();
    for sector in list_home_sectors(&testbed, SOURCE, 0) {
        assert_eq!(values[sector as usize], Ok(new_backup.get_value(sector).into_unverified()));
    }
}

#[test]
fn a_migration_with_a_backup_can_be_repeated_after_any_step_of_its_activation() {
    for step_count in (0..).step_by(11) {
        let mut testbed = start_testbed(3, 1, step_count);
        let backup = take_backup(&mut testbed);
        write_back(&mut testbed);
        lose_array(&mut testbed, SOURCE, 0);
        testbed.run_for(SETTLING_TIME);
        let first = start_migration_with_backup(&mut testbed, &backup);
        testbed.wait_until("the source has retired", |_| *first.step.borrow() == Some(Step::Activate));
        (0..step_count).for_each(|_| testbed.run_step());
        testbed.kill(first.process);
        testbed.run_for(SETTLING_TIME);

        let second = start_migration_with_backup(&mut testbed, &backup);
        let report = testbed.wait_for_result(&second.result).unwrap();
        let lost_sectors = list_home_sectors(&testbed, SOURCE, 0);
        assert_eq!(report.unverified_count, lost_sectors.len() as u64, "after {step_count} steps");
        let values = inspect_sectors(&mut testbed, TARGET).unwrap();
        for sector in lost_sectors {
            assert_eq!(values[sector as usize], Ok(backup.get_value(sector).into_unverified()));
        }
        if first.result.borrow().is_some() {
            return assert!(step_count > 0);
        }
    }
}

#[test]
fn a_retirement_does_not_wait_for_a_lost_home() {
    let mut testbed = start_testbed(1, 1, 0);
    let backup = take_backup(&mut testbed);
    lose_array(&mut testbed, SOURCE, 0);
    testbed.run_for(SETTLING_TIME);
    let migration = start_migration_with_backup(&mut testbed, &backup);
    testbed.wait_until("the retirement starts", |_| *migration.step.borrow() == Some(Step::Retire));
    let timeout_end = testbed.get_time() + VolumeConfig::default().operation_timeout;
    testbed.wait_for_result(&migration.result).unwrap();
    assert!(testbed.get_time() < timeout_end, "the retirement ended by its timeout");
    assert!(matches!(
        testbed.get_lifecycles(SOURCE)[1..],
        [Lifecycle::Retired { .. }, Lifecycle::Retired { .. }]
    ));
}

#[test]
fn two_restores_of_one_backup_give_no_version_two_values() {
    let mut testbed = start_testbed(1, 0, 0);
    let backup = take_backup(&mut testbed);
    let versions = [(); 2].map(|()| {
        let target = create_restore_target(&mut testbed);
        run_restore(&mut testbed, target, &backup).unwrap();
        let acceptance = Acceptance { sector: 0, expected_version: None, decision: UpdateDecision::Keep };
        run_operation(&mut testbed, target, Operation::Accept(acceptance.into())).unwrap()
    });
    assert_ne!(versions[0], versions[1]);
}

#[test]
fn a_restore_fails_once_a_signer_has_changed_its_target() {
    let mut testbed = start_testbed(1, 0, 0);
    let (backup, target) = (take_backup(&mut testbed), create_restore_target(&mut testbed));
    run_restore(&mut testbed, target, &backup).unwrap();
    let acceptance = Acceptance { sector: 2, expected_version: None, decision: UpdateDecision::Keep };
    run_operation(&mut testbed, target, Operation::Accept(acceptance.into())).unwrap();
    let expected = inspect_sectors(&mut testbed, target);
    assert_eq!(
        run_restore(&mut testbed, target, &backup),
        Err(MigrationError::DifferentBackup { sector: 2 })
    );
    assert_eq!(inspect_sectors(&mut testbed, target), expected);
}

/// No fix is possible (`journal/bugs/hidden-volume-serves-beside-its-restored-copy.md`).
#[test]
#[should_panic(expected = "the old volume serves beside its restored copy")]
fn a_volume_that_was_hidden_during_its_restore_serves_no_more() {
    let mut testbed = start_testbed(1, 0, 0);
    let (backup, target) = (take_backup(&mut testbed), create_restore_target(&mut testbed));
    let members = Vec::from_iter((0..3).flat_map(|array| list_members(&testbed, SOURCE, array)));
    let rule =
        testbed.simulation.borrow_mut().cluster.drop_messages(move |envelope| {
            members.contains(&envelope.to) != members.contains(&envelope.from)
        });
    run_restore(&mut testbed, target, &backup).unwrap();
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    assert!(testbed.spend_all(SOURCE).is_err(), "the old volume serves beside its restored copy");
}
