//! A signer that migrates its own volume while its callers spend.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::Pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use ramvault_protocol::Lifecycle;
use ramvault_protocol::migration::{Attachment, MigrationError, Side, Step};
use ramvault_protocol::volume::{
    ExportCommand, InvalidArgument, Operation, Outcome, Overload, SectorContent, SectorWrite, VolumeError,
    WriteRouting,
};
use ramvault_simulator::{ClusterConfig, MessageKind, NodeId};

use super::lost_home::{list_home_sectors, lose_array};
use super::refusals::{list_epochs, list_members, write_back};
use super::signer::{OnlineSettings, Signer, spend_all};
use super::simulation::VolumeShape;
use super::testbed::{CAPACITY, DISCARDED_SECTOR, RunningMigration, SOURCE, Testbed};
use super::{TARGET, interruptions, start_testbed};
use crate::script::SETTLING_TIME;

/// The migration's result, and the errors of the callers.
pub type OnlineResult = Result<(Result<u64, MigrationError<VolumeError>>, Vec<VolumeError>), VolumeError>;

pub const SETTINGS: OnlineSettings =
    OnlineSettings { target: TARGET, batch_size: 3, batch_delay: Duration::from_millis(20) };
/// Leaves time for a test's calls between two batches.
const SLOW_SETTINGS: OnlineSettings =
    OnlineSettings { batch_size: 2, batch_delay: Duration::from_secs(1), ..SETTINGS };

async fn join_futures(mut futures: Vec<Pin<Box<dyn Future<Output = ()> + '_>>>) {
    std::future::poll_fn(|context| {
        futures.retain_mut(|future| future.as_mut().poll(context).is_pending());
        if futures.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
}

/// Runs a migration, and `run_caller` beside it.
pub fn start_with_caller(
    testbed: &mut Testbed,
    settings: OnlineSettings,
    run_caller: impl AsyncFnOnce(&Signer, &Cell<bool>) -> Vec<VolumeError> + 'static,
) -> RunningMigration<OnlineResult> {
    let step = Rc::new(RefCell::new(None));
    let signer_step = step.clone();
    let (process, result) = testbed.start_signer(SOURCE, async move |signer| {
        let (has_ended, mut result, mut errors) = (Cell::new(false), None, Vec::new());
        let migration = async {
            result = Some(signer.migrate_online(settings, signer_step).await);
            has_ended.set(true);
        };
        join_futures(vec![
            Box::pin(migration),
            Box::pin(async { errors = run_caller(signer, &has_ended).await }),
        ])
        .await;
        Ok((result.unwrap(), errors))
    });
    RunningMigration { process, result, step }
}

/// One caller per counter spends until after the migration's end. That of sector `s` waits `s * interval` in between.
pub fn start_under_load(
    testbed: &mut Testbed,
    settings: OnlineSettings,
    interval: Duration,
) -> RunningMigration<OnlineResult> {
    start_with_caller(testbed, settings, async move |signer, has_ended| {
        let errors = RefCell::new(Vec::new());
        let run_caller = async |sector: u64| {
            let mut is_last = false;
            while !is_last {
                is_last = has_ended.get();
                let error = signer.spend(sector).await.err();
                signer
                    .sleep(if error.is_some() { Duration::from_secs(1) } else { interval * sector as u32 })
                    .await;
                errors.borrow_mut().extend(error);
            }
        };
        join_futures((0..DISCARDED_SECTOR).map(|sector| Box::pin(run_caller(sector)) as _).collect()).await;
        errors.take()
    })
}

pub fn start_migration(testbed: &mut Testbed, target: usize) -> RunningMigration<OnlineResult> {
    start_under_load(testbed, OnlineSettings { target, ..SETTINGS }, Duration::from_millis(15))
}

pub fn wait_for_step(testbed: &mut Testbed, migration: &RunningMigration<OnlineResult>, step: Step) {
    testbed.wait_until("the migration reaches the step", |_| *migration.step.borrow() == Some(step));
}

fn list_home_members(testbed: &Testbed, volume: usize, sector: u64) -> Vec<NodeId> {
    let simulation = testbed.simulation.borrow();
    let home = simulation.volumes[volume].layout.locate_sector(sector).unwrap().home;
    simulation.cluster.get_members(simulation.arrays[volume][home])
}

/// Returns once the target has the sector's copy, and the migration sleeps.
async fn wait_for_copy(signer: &Signer, sector: u64) -> Vec<Vec<u8>> {
    let process = &signer.connection.process;
    let copy_cells = || {
        let simulation = &mut *process.simulation.borrow_mut();
        let location = simulation.volumes[TARGET].layout.locate_sector(sector).unwrap();
        let members = simulation.cluster.get_members(simulation.arrays[TARGET][location.home]);
        Vec::from_iter(
            members.into_iter().map(|member| simulation.cluster.copy_cell(member, location.index.0)),
        )
    };
    let initial_cells = copy_cells();
    while copy_cells().iter().zip(&initial_cells).any(|(cell, initial)| cell == initial) {
        signer.sleep(Duration::from_millis(20)).await;
    }
    signer.sleep(Duration::from_millis(200)).await;
    copy_cells()
}

/// Each `spend` is a read and a conditional write, so a changed version would be a `Conflict`.
#[test]
fn callers_get_no_error_from_an_online_migration() {
    for seed in 0..40 {
        let mut testbed = start_testbed([1, 3][seed as usize % 2], 1, seed);
        testbed.write_routing = [WriteRouting::Automatic, WriteRouting::AlwaysDirect][seed as usize / 2 % 2];
        let migration = start_under_load(&mut testbed, SETTINGS, Duration::from_millis(seed));
        let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
        assert!(result.unwrap() > DISCARDED_SECTOR + 1, "no sector was written during the copy");
        assert_eq!(errors, []);
        testbed.assert_migrated(TARGET);
    }
}

/// Calls `interrupt` on a new cluster after every `STRIDE` messages of the signer.
fn interrupt_throughout(mut interrupt: impl FnMut(&mut Testbed, RunningMigration<OnlineResult>)) {
    const STRIDE: usize = 23;
    let steps = interruptions::interrupt_at_messages(
        1,
        STRIDE,
        |testbed| start_migration(testbed, TARGET),
        &mut interrupt,
    );
    for step in [Step::Copy, Step::CatchUp, Step::Cutover, Step::Retire, Step::Activate] {
        assert!(steps.iter().all(|steps| steps.contains(&format!("{:?}", Some(step)))), "{step}: {steps:?}");
    }
}

#[test]
fn the_offline_migration_finishes_an_online_one_that_crashed() {
    let mut outcomes = BTreeSet::new();
    interrupt_throughout(|testbed, migration| {
        testbed.kill(migration.process);
        outcomes.insert(interruptions::spend_everywhere(testbed));
        testbed.migrate(TARGET).unwrap();
        testbed.assert_migrated(TARGET);
    });
    assert_eq!(outcomes, BTreeSet::from([vec![true, false], vec![false, false], vec![false, true]]));
}

#[test]
fn a_successor_on_the_source_either_stops_an_online_migration_or_is_refused() {
    let mut outcomes = BTreeSet::new();
    interrupt_throughout(|testbed, migration| {
        let has_spent = testbed.pause_during(migration.process, |testbed| testbed.spend_all(SOURCE).is_ok());
        let result = testbed.wait_for_result(&migration.result);
        let has_migrated = result.is_ok_and(|(result, _)| result.is_ok());
        outcomes.insert((has_spent, has_migrated));
        if !has_migrated
            && !testbed.get_lifecycles(SOURCE).iter().any(|lifecycle| *lifecycle != Lifecycle::Active)
        {
            let migration = start_migration(testbed, TARGET);
            testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
        } else {
            testbed.migrate(TARGET).unwrap();
        }
        testbed.assert_migrated(TARGET);
    });
    assert!(outcomes.contains(&(true, false)) && outcomes.contains(&(false, true)), "{outcomes:?}");
}

#[test]
fn a_hidden_retirement_stops_the_signer_and_activates_nothing() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = start_migration(&mut testbed, TARGET);
    wait_for_step(&mut testbed, &migration, Step::Copy);
    let requests = testbed
        .simulation
        .borrow_mut()
        .cluster
        .hold_messages(|envelope| envelope.get_kind() == MessageKind::ChangeLifecycle);
    let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert!(matches!(result, Err(MigrationError::Interrupted { step: Step::Retire, .. })), "{result:?}");
    assert!(
        !errors.is_empty() && errors.iter().all(|error| *error == InvalidArgument::UnfinishedCutover.into())
    );
    assert_eq!(interruptions::spend_everywhere(&mut testbed), [true, false]);
    testbed.simulation.borrow_mut().cluster.release(requests);
    testbed.run_for(SETTLING_TIME);
    testbed.migrate(TARGET).unwrap();
    testbed.assert_migrated(TARGET);
}

#[test]
fn a_retirement_that_outlasts_one_timeout_is_repeated() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = start_migration(&mut testbed, TARGET);
    wait_for_step(&mut testbed, &migration, Step::Retire);
    let requests = testbed
        .simulation
        .borrow_mut()
        .cluster
        .hold_messages(|envelope| envelope.get_kind() == MessageKind::ChangeLifecycle);
    testbed.run_for(Duration::from_secs(7));
    testbed.simulation.borrow_mut().cluster.release(requests);
    testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
    testbed.assert_migrated(TARGET);
}

#[test]
fn a_timed_out_write_holds_the_cutover_back_and_is_copied() {
    let mut testbed = start_testbed(1, 1, 0);
    let members = list_home_members(&testbed, SOURCE, DISCARDED_SECTOR);
    let migration = start_with_caller(&mut testbed, SLOW_SETTINGS, async move |signer, has_ended| {
        let (sector, simulation) = (DISCARDED_SECTOR, &signer.connection.process.simulation);
        wait_for_copy(signer, sector).await;
        let previous = signer.connection.read(sector).await.unwrap();
        let writes = simulation.borrow_mut().cluster.drop_messages(move |envelope| {
            envelope.get_kind() == MessageKind::Write && members.contains(&envelope.to)
        });
        let discard = Operation::Write(SectorWrite { sector, body: None, expected_version: None });
        let result = signer.connection.submit_with_timeout(discard, Some(Duration::from_millis(100))).await;
        assert!(matches!(result, Err(VolumeError::OutcomeUnknown(_))), "{result:?}");
        signer.sleep(Duration::from_secs(3)).await;
        assert_eq!(simulation.borrow().get_lifecycles(SOURCE), [Lifecycle::Active; 3]);
        simulation.borrow_mut().cluster.remove_rule(writes);
        signer.connection.wait_for(|_| has_ended.get().then_some(())).await;
        let result = signer.call(Operation::Read { sector }).await;
        assert!(matches!(result, Ok(Outcome::Read(value)) if value.version > previous.version));
        Vec::new()
    });
    testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
    testbed.assert_migrated(TARGET);
}

#[test]
fn writes_just_before_the_pause_are_copied_even_if_they_exceed_one_batch() {
    let (mut testbed, is_due) = (start_testbed(3, 1, 0), Rc::new(Cell::new(false)));
    let (settings, caller_is_due) = (OnlineSettings { batch_size: 1, ..SETTINGS }, is_due.clone());
    let migration = start_with_caller(&mut testbed, settings, async move |signer, _| {
        let mut writes = Vec::new();
        for sector in 0..DISCARDED_SECTOR {
            let expected = signer.connection.read(sector).await.unwrap().version;
            writes.push(
                Box::pin(async move { signer.write_counter(sector, expected, 100).await.unwrap() }) as _
            );
        }
        signer
            .connection
            .wait_for(|state| caller_is_due.get().then(|| assert!(!state.is_holding_calls())))
            .await;
        join_futures(writes).await;
        Vec::new()
    });
    wait_for_step(&mut testbed, &migration, Step::Verify);
    is_due.set(true);
    testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
    testbed.assert_migrated(TARGET);
}

#[test]
fn wait_erased_covers_the_copy_in_the_target() {
    let mut testbed = start_testbed(1, 1, 0);
    let member = list_home_members(&testbed, TARGET, 0)[0];
    let migration = start_with_caller(&mut testbed, SLOW_SETTINGS, async move |signer, has_ended| {
        let secret_cells = wait_for_copy(signer, 0).await;
        let simulation = &signer.connection.process.simulation;
        let partition = simulation.borrow_mut().cluster.isolate(&[member]);
        let Ok(Outcome::Written(version)) = signer.connection.discard(0).await else { panic!() };
        let wait_erased = || signer.connection.submit(Operation::WaitErased { sector: 0, version });
        let result = wait_erased().await;
        assert!(matches!(result, Err(VolumeError::Unavailable(_))), "a member has the secret: {result:?}");
        simulation.borrow_mut().cluster.remove_rule(partition);
        assert_eq!(wait_erased().await, Ok(Outcome::Erased));
        assert!(!has_ended.get());
        let simulation = &mut *simulation.borrow_mut();
        let index = simulation.volumes[TARGET].layout.locate_sector(0).unwrap().index.0;
        for member in simulation.cluster.get_members(simulation.arrays[TARGET][0]) {
            assert!(!secret_cells.contains(&simulation.cluster.copy_cell(member, index)));
        }
        Vec::new()
    });
    testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
    let value = testbed.run_signer(TARGET, async |signer| signer.connection.read(0).await);
    assert_eq!(value.unwrap().content, SectorContent::Discarded);
}

#[test]
fn the_end_of_an_export_fails_a_wait_erased_behind_an_open_write() {
    let mut testbed = start_testbed(3, 1, 0);
    let migration = start_with_caller(&mut testbed, SLOW_SETTINGS, async |signer, _| {
        wait_for_copy(signer, 0).await;
        let Ok(Outcome::Written(version)) = signer.connection.discard(0).await else { panic!() };
        let discard = Operation::Write(SectorWrite { sector: 0, body: None, expected_version: None });
        let write = signer.connection.submit(discard);
        signer.connection.wait_for(|state| state.has_uncommitted_write(0).then_some(())).await;
        let erasure = signer.connection.submit(Operation::WaitErased { sector: 0, version });
        signer.connection.submit(Operation::Export(ExportCommand::End)).await.unwrap();
        write.await.unwrap();
        Vec::from_iter(erasure.await.err())
    });
    let (_, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert!(
        matches!(errors[..], [VolumeError::Overloaded(Overload::LifecycleChange)]),
        "the target has the secret: {errors:?}"
    );
}

#[test]
fn wait_erased_does_not_wait_for_the_batches_of_a_throttled_copy() {
    let mut testbed = start_testbed(1, 1, 0);
    let settings = OnlineSettings { batch_size: 1, batch_delay: Duration::from_secs(20), ..SETTINGS };
    let migration = start_with_caller(&mut testbed, settings, async |signer, _| {
        wait_for_copy(signer, 0).await;
        let erasures =
            Vec::from_iter((0..DISCARDED_SECTOR).map(|sector| signer.connection.wait_erased(sector)));
        let mut errors = Vec::new();
        for erasure in erasures {
            errors.extend(erasure.await.err());
        }
        errors
    });
    let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert_eq!((result.err(), errors), (None, Vec::new()));
}

#[test]
fn wait_erased_covers_an_earlier_attempts_copy_from_the_start() {
    let mut testbed = start_testbed(1, 1, 0);
    let earlier = testbed.run_migration_until(TARGET, Step::Verify);
    testbed.kill(earlier.process);
    let member = list_home_members(&testbed, TARGET, 0)[0];
    testbed.simulation.borrow_mut().cluster.isolate(&[member]);
    let migration = start_with_caller(&mut testbed, SLOW_SETTINGS, async |signer, _| {
        signer.connection.discard(0).await.unwrap();
        let result = signer.connection.wait_erased(0).await;
        assert!(matches!(result, Err(VolumeError::Unavailable(_))), "a member has the secret: {result:?}");
        Vec::new()
    });
    testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
}

#[test]
fn the_end_of_an_export_fails_a_wait_erased_that_waits_for_an_earlier_attempts_copy() {
    let mut testbed = start_testbed(1, 1, 0);
    let earlier = testbed.run_migration_until(TARGET, Step::Verify);
    testbed.kill(earlier.process);
    let result = testbed.run_signer(SOURCE, async |signer| {
        signer.connection.export(ExportCommand::Start).await?;
        let Outcome::Written(version) = signer.connection.discard(0).await? else { panic!() };
        let erasure = signer.connection.submit(Operation::WaitErased { sector: 0, version });
        signer.sleep(Duration::from_secs(1)).await;
        signer.connection.submit(Operation::Export(ExportCommand::End)).await?;
        Ok(erasure.await)
    });
    let expected = Err(VolumeError::Overloaded(Overload::LifecycleChange));
    assert_eq!(result.unwrap(), expected, "the target has the secret");
}

#[test]
fn wait_erased_outlasts_a_timeout_of_the_target() {
    let mut testbed = start_testbed(1, 1, 0);
    let member = list_home_members(&testbed, TARGET, 0)[0];
    let migration = start_with_caller(&mut testbed, SLOW_SETTINGS, async move |signer, _| {
        wait_for_copy(signer, 0).await;
        let simulation = &signer.connection.process.simulation;
        let partition = simulation.borrow_mut().cluster.isolate(&[member]);
        let Ok(Outcome::Written(version)) = signer.connection.discard(0).await else { panic!() };
        let operation = Operation::WaitErased { sector: 0, version };
        let erasure = signer.connection.submit_with_timeout(operation, Some(Duration::from_secs(120)));
        signer.sleep(Duration::from_secs(8)).await;
        simulation.borrow_mut().cluster.remove_rule(partition);
        Vec::from_iter(erasure.await.err())
    });
    let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert_eq!((result.err(), errors), (None, Vec::new()));
}

#[test]
fn a_home_that_the_target_loses_after_its_copy_leaves_the_source_serving() {
    let mut testbed = start_testbed(1, 1, 0);
    // Only the check before the cutover follows the last batch of an idle volume.
    let migration = start_with_caller(&mut testbed, SETTINGS, async |signer, has_ended| {
        signer.connection.wait_for(|_| has_ended.get().then_some(())).await;
        Vec::from_iter(spend_all(signer).await.err())
    });
    wait_for_step(&mut testbed, &migration, Step::Verify);
    let members = list_home_members(&testbed, TARGET, 0);
    members.into_iter().for_each(|member| testbed.simulation.borrow_mut().cluster.kill(member));
    let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert!(matches!(result, Err(MigrationError::Interrupted { step: Step::Verify, .. })), "{result:?}");
    assert_eq!(errors, []);
}

#[test]
fn an_operation_that_outlasts_every_pause_leaves_the_source_serving() {
    let mut testbed = start_testbed(1, 1, 0);
    let member = list_home_members(&testbed, SOURCE, 0)[0];
    testbed.simulation.borrow_mut().cluster.isolate(&[member]);
    let migration = start_with_caller(&mut testbed, SETTINGS, async |signer, has_ended| {
        let mut errors = Vec::new();
        while !has_ended.get() {
            signer.wait_until_admitted().await;
            if !has_ended.get() {
                drop(signer.connection.wait_erased(0));
            }
            errors.extend(signer.spend(1).await.err());
            signer.sleep(Duration::from_millis(100)).await;
        }
        errors
    });
    let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert!(matches!(result, Err(MigrationError::CutoverTimeout { .. })), "{result:?}");
    assert_eq!((errors, testbed.spend_all(SOURCE)), (Vec::new(), Ok(())));
}

#[test]
fn writes_that_outpace_the_copy_leave_the_source_serving() {
    let mut testbed = start_testbed(3, 1, 0);
    let migration =
        start_under_load(&mut testbed, OnlineSettings { batch_size: 1, ..SETTINGS }, Duration::ZERO);
    let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert_eq!(
        (result, errors),
        (Err(MigrationError::WritesOutpaceCopy { pending_count: 5, limit: 2 }), Vec::new())
    );
}

#[test]
fn an_online_migration_refuses_an_unsuitable_target_and_a_second_call() {
    let shapes = [CAPACITY, CAPACITY, CAPACITY - 1].map(|capacity| VolumeShape { capacity, home_count: 1 });
    let mut testbed = Testbed::start(ClusterConfig::new(4, 1), &shapes);
    let migration = start_migration(&mut testbed, 2);
    let result = testbed.wait_for_result(&migration.result);
    assert_eq!(
        result,
        Ok((Err(MigrationError::TargetTooSmall { expected: CAPACITY, actual: CAPACITY - 1 }), Vec::new()))
    );

    let active_volume = testbed.simulation.borrow_mut().create_volume(shapes[0], None);
    let migration = start_migration(&mut testbed, active_volume);
    assert_eq!(
        testbed.wait_for_result(&migration.result),
        Ok((Err(MigrationError::TargetNotImporting), Vec::new()))
    );

    let migration = start_with_caller(&mut testbed, SETTINGS, async |signer, _| {
        Vec::from_iter(signer.connection.export(ExportCommand::Start).await.err())
    });
    let (result, errors) = testbed.wait_for_result(&migration.result).unwrap();
    assert_eq!((result.err(), errors), (None, vec![VolumeError::Overloaded(Overload::LifecycleChange)]));
}

#[test]
fn an_online_migration_lists_the_unreadable_sectors_of_every_batch() {
    for (home, is_silent) in [(0, false), (1, false), (1, true)] {
        let mut testbed = start_testbed(3, 1, 0);
        write_back(&mut testbed);
        // Counted from the home of sector 0, which the migration reads first.
        let home =
            (home + testbed.simulation.borrow().volumes[SOURCE].layout.locate_sector(0).unwrap().home) % 2;
        if is_silent {
            let members = list_members(&testbed, SOURCE, home);
            testbed.simulation.borrow_mut().cluster.isolate(&members);
        } else {
            lose_array(&mut testbed, SOURCE, home);
        }
        testbed.run_for(SETTLING_TIME);
        let migration =
            start_with_caller(&mut testbed, OnlineSettings { batch_size: 1, ..SETTINGS }, async |_, _| {
                Vec::new()
            });
        let result = testbed.wait_for_result(&migration.result).unwrap().0;
        let Err(MigrationError::UnreadableSectors { sectors, .. }) = result else { panic!("{result:?}") };
        assert_eq!(sectors, list_home_sectors(&testbed, SOURCE, home));
    }
}

#[test]
fn a_fenced_signer_does_not_attach_the_target() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = start_with_caller(&mut testbed, SETTINGS, async |_, _| Vec::new());
    wait_for_step(&mut testbed, &migration, Step::Probe(Side::Target));
    testbed.pause_during(migration.process, |testbed| testbed.spend_all(SOURCE)).unwrap();
    assert!(testbed.wait_for_result(&migration.result).unwrap().0.is_err());
    assert_eq!(list_epochs(&testbed, TARGET), [0; 2], "the target was attached");
}

#[test]
fn a_signer_that_has_not_heard_of_its_fencing_does_not_attach_the_target() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = start_with_caller(&mut testbed, SETTINGS, async |_, _| Vec::new());
    wait_for_step(&mut testbed, &migration, Step::Probe(Side::Target));
    testbed.pause_during(migration.process, |testbed| {
        testbed.spend_all(SOURCE).unwrap();
        let simulation = &mut *testbed.simulation.borrow_mut();
        let members = Vec::from_iter(
            simulation.arrays[SOURCE].iter().flat_map(|&array| simulation.cluster.get_members(array)),
        );
        simulation.cluster.isolate(&members);
        simulation.cluster.take_held(|envelope| envelope.involves_any(&members));
    });
    assert!(testbed.wait_for_result(&migration.result).unwrap().0.is_err());
    assert_eq!(list_epochs(&testbed, TARGET), [0; 2], "the target was attached");
}
