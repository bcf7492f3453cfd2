//! What the handles of a volume see during `Volume::migrate_to`. The simulator's schedules cover the protocol.

use std::cell::{Cell, RefCell};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use ramvault::testing::TestVolume;
use ramvault::{
    Error, MigrationError, MigrationSpec, MigrationStep, OnlineMigrationReport, OnlineMigrationSpec, Options,
    Overload, Sector, SectorState, Volume, block_on, migrate_volume,
};

const CAPACITY: u64 = 100;
const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a source and its target.
fn start_volumes() -> (TestVolume, TestVolume) {
    let source = TestVolume::start(CAPACITY);
    let target = source.start_migration_target(CAPACITY);
    (source, target)
}

fn attach(source: &TestVolume, max_open_operations: usize) -> Volume {
    let options = Options {
        attach_timeout: TIMEOUT,
        operation_timeout: TIMEOUT,
        max_open_operations,
        ..Options::default()
    };
    block_on(Volume::attach_with_options(&source.credential, &source.addresses, options)).unwrap()
}

/// Calls `interrupt` when `step` first begins. From `MigrationStep::Retire` on, the volume holds calls.
fn migrate_with_interruption<T>(
    volume: &Volume,
    target: &TestVolume,
    step: MigrationStep,
    interrupt: impl FnOnce() -> T,
) -> (Result<OnlineMigrationReport, MigrationError>, T) {
    let (interrupt, value) = (Cell::new(Some(interrupt)), RefCell::new(None));
    let report_progress = |current_step, _, _| {
        if current_step == step
            && let Some(interrupt) = interrupt.take()
        {
            value.replace(Some(interrupt()));
        }
    };
    let defaults = OnlineMigrationSpec::new(&target.credential, &target.addresses);
    let result = volume.migrate_to(&OnlineMigrationSpec { report_progress: &report_progress, ..defaults });
    (result, value.take().expect("the migration reaches the step"))
}

#[test]
fn handles_and_versions_continue_through_two_migrations() {
    let mut volumes = vec![TestVolume::start(CAPACITY)];
    for index in 0..2 {
        volumes.push(volumes[index].start_migration_target((index as u64 + 2) * CAPACITY));
    }
    let volume = attach(&volumes[0], 1000);
    let (clone, tombstone) = (volume.clone(), volume.discard(2).wait().unwrap());
    let mut version = volume.write(1, b"first").wait().unwrap();
    for target in &volumes[1..] {
        let (epoch, expected) = (clone.epoch(), clone.read(1).wait().unwrap());
        let (result, write) = migrate_with_interruption(&volume, target, MigrationStep::Retire, || {
            clone.write_if(1, version, b"next")
        });
        assert_eq!(result.unwrap().copied_count, 2);
        version = write.wait().unwrap();
        assert!(version > expected.version() && version.epoch == clone.epoch() && clone.epoch() > epoch);
        assert_eq!(clone.capacity(), target.credential.capacity());
        assert_eq!(clone.read(clone.capacity() - 1).wait().unwrap().state(), SectorState::Unwritten);
        clone.wait_erased(2, tombstone).wait().unwrap();
        // The target no longer writes directly, as it did for the copy.
        let metrics = clone.get_metrics();
        assert_eq!((metrics.commit_count, metrics.cache_write_count, metrics.is_fenced), (1, 1, false));
    }
    block_on(clone.close()).unwrap();
    assert_eq!(volume.read(1).wait(), Err(Error::Closed));
    assert_eq!(volumes[2].attach().read(1).wait().unwrap().version(), version);
}

#[test]
fn a_snapshot_waits_for_a_cutover_and_is_of_the_new_volume() {
    let (source, target) = start_volumes();
    let volume = attach(&source, 1000);
    let version = volume.write(1, b"before").wait().unwrap();
    let (result, snapshot) = migrate_with_interruption(&volume, &target, MigrationStep::Activate, || {
        let mut snapshot = Box::pin(volume.snapshot());
        assert!(snapshot.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        snapshot
    });
    result.unwrap();
    let snapshot = block_on(snapshot).expect("the snapshot failed at the cutover");
    assert!(snapshot.volume_id() == target.credential.compute_volume_id() && snapshot.version() > version);
}

#[test]
fn held_calls_keep_their_limit_their_deadline_and_their_order() {
    const LIMIT: usize = 16;
    let (source, target) = start_volumes();
    let volume = attach(&source, LIMIT);
    let (result, (writes, close)) =
        migrate_with_interruption(&volume, &target, MigrationStep::Activate, || {
            let late_write =
                volume.with_deadline(Instant::now() + Duration::from_millis(20)).write(2, b"late");
            assert!(matches!(late_write.wait(), Err(Error::Unavailable { .. })));
            let writes: Vec<_> = (0..LIMIT).map(|index| volume.write(1, &[index as u8])).collect();
            let refusal = Error::Overloaded { cause: Overload::OpenOperations { limit: LIMIT } };
            assert_eq!(volume.write(2, b"excess").wait(), Err(refusal));
            let volume = volume.clone();
            (writes, std::thread::spawn(move || block_on(volume.close())))
        });
    result.unwrap();
    close.join().unwrap().unwrap();
    assert!(writes.into_iter().map(|write| write.wait().unwrap()).is_sorted());
    let successor = target.attach();
    assert_eq!(successor.read(1).wait().unwrap().data().unwrap()[0], LIMIT as u8 - 1);
    assert_eq!(successor.read(2).wait().unwrap().state(), SectorState::Unwritten);
}

/// The function's own read is held, and the pause waits for the function.
#[test]
fn an_update_that_calls_the_volume_only_postpones_the_cutover() {
    let (source, target) = start_volumes();
    let (volume, (locked_sender, locked)) = (attach(&source, 1000), std::sync::mpsc::channel());
    let (result, update) = migrate_with_interruption(&volume, &target, MigrationStep::Cutover, || {
        let volume = volume.clone();
        let update = std::thread::spawn(move || {
            block_on(volume.update(1, |_: &Sector| {
                locked_sender.send(()).unwrap();
                std::thread::sleep(Duration::from_millis(100));
                volume.read(2).wait().ok().map(|_| b"updated")
            }))
        });
        locked.recv().unwrap();
        update
    });
    result.unwrap();
    assert_eq!(update.join().unwrap().unwrap(), Some(volume.read(1).wait().unwrap().version()));
}

#[test]
fn an_update_that_timed_out_before_the_cutover_has_no_effect() {
    let (source, target) = start_volumes();
    let volume = attach(&source, 1000);
    volume.read(1).wait().unwrap();
    let migrate = |_: &Sector| {
        std::thread::sleep(Duration::from_secs(1));
        volume.migrate_to(&OnlineMigrationSpec::new(&target.credential, &target.addresses)).unwrap();
        Some(b"late")
    };
    let result = block_on(volume.with_deadline(Instant::now() + Duration::from_secs(1)).update(1, migrate));
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
    assert_eq!(volume.read(1).wait().unwrap().state(), SectorState::Unwritten);
}

#[test]
fn close_cancels_a_migration_and_the_next_signer_continues_it() {
    let (source, target) = start_volumes();
    let (volume, spec) =
        (attach(&source, 1000), OnlineMigrationSpec::new(&target.credential, &target.addresses));
    volume.write(1, b"copied once").wait().unwrap();
    let (result, ()) = migrate_with_interruption(&volume, &target, MigrationStep::Cutover, || {
        let error = volume.migrate_to(&spec).unwrap_err();
        assert!(error.to_string().contains("already in progress"), "{error}");
        block_on(volume.close()).unwrap();
    });
    assert!(matches!(result, Err(MigrationError::Interrupted { cause: Error::Closed, .. })), "{result:?}");
    assert_eq!(attach(&source, 1000).migrate_to(&spec).unwrap().copied_count, 0);
}

/// Open: neither volume may serve until the retirement's outcome is known (`journal/promises-and-tests.md`).
#[test]
#[should_panic(expected = "the migration has failed a call")]
fn a_cutover_that_outlasts_the_timeout_of_a_call_causes_no_error() {
    let (source, target) = start_volumes();
    let volume = attach(&source, 1000);
    let (result, write) = migrate_with_interruption(&volume, &target, MigrationStep::Retire, || {
        volume.with_deadline(Instant::now() + Duration::from_secs(1)).write(1, b"held").wait()
    });
    result.unwrap();
    assert!(write.is_ok(), "the migration has failed a call: {write:?}");
}

#[test]
fn a_successor_during_the_cutover_fences_the_held_calls() {
    let (source, target) = start_volumes();
    let volume = attach(&source, 1000);
    let (result, (write, successor)) =
        migrate_with_interruption(&volume, &target, MigrationStep::Retire, || {
            (volume.write(1, b"held"), source.attach())
        });
    assert!(
        matches!(result, Err(MigrationError::Interrupted { step: MigrationStep::Retire, .. })),
        "{result:?}"
    );
    assert!(matches!(write.wait(), Err(Error::Fenced { .. })));
    assert_eq!(successor.read(1).wait().unwrap().state(), SectorState::Unwritten);
}

#[test]
fn close_ends_a_cutover_whose_target_does_not_answer() {
    let cases =
        [(MigrationStep::Retire, false), (MigrationStep::Activate, false), (MigrationStep::Retire, true)];
    for (stalled_step, is_second_migration) in cases {
        let source = TestVolume::start(CAPACITY);
        let first_target = is_second_migration.then(|| source.start_migration_target(CAPACITY));
        let target = first_target.as_ref().unwrap_or(&source).start_migration_target(CAPACITY);
        let credential = ramvault::Credential::from_bytes(&target.credential.to_bytes()).unwrap();
        let (addresses, target) = (target.addresses.clone(), std::cell::Cell::new(Some(target)));
        let options = Options { operation_timeout: Duration::from_secs(5), ..Options::default() };
        let volume =
            block_on(Volume::attach_with_options(&source.credential, &source.addresses, options)).unwrap();
        if let Some(TestVolume { credential, addresses, .. }) = &first_target {
            volume.migrate_to(&OnlineMigrationSpec::new(credential, addresses)).unwrap();
        }
        let close = std::cell::Cell::new(None);
        let report_progress = |step, _, _| {
            if step == stalled_step {
                drop(target.take());
                close.set(Some(volume.close()));
            }
        };
        let spec = OnlineMigrationSpec {
            report_progress: &report_progress,
            ..OnlineMigrationSpec::new(&credential, &addresses)
        };
        let result = volume.migrate_to(&spec);
        assert!(
            matches!(result, Err(MigrationError::Interrupted { cause: Error::Closed, .. })),
            "{result:?}"
        );
        block_on(close.take().unwrap()).unwrap();
    }
}

/// The target has the old value, so the erasure cannot succeed.
#[test]
fn close_ends_a_wait_erased_that_waits_for_the_target() {
    let (source, target) = start_volumes();
    let volume = attach(&source, 1000);
    volume.write(1, b"old key").wait().unwrap();
    let (result, (erasure, close)) =
        migrate_with_interruption(&volume, &target, MigrationStep::Cutover, || {
            let version = volume.discard(1).wait().unwrap();
            (volume.wait_erased(1, version), volume.close())
        });
    assert!(matches!(result, Err(MigrationError::Interrupted { cause: Error::Closed, .. })), "{result:?}");
    assert_eq!(erasure.wait(), Err(Error::Overloaded { cause: Overload::LifecycleChange }));
    block_on(close).unwrap();
}

/// Ends a migration by a panic of its callback, after it has copied every sector.
fn fail_migration_after_copy(volume: &Volume, target: &TestVolume) {
    let report_progress = |step, _, _| assert_ne!(step, MigrationStep::Verify);
    let defaults = OnlineMigrationSpec::new(&target.credential, &target.addresses);
    let spec = OnlineMigrationSpec { report_progress: &report_progress, ..defaults };
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| volume.migrate_to(&spec).is_ok())).unwrap_err();
}

fn create_refusal(target: &TestVolume) -> Result<(), Error> {
    let target = target.credential.compute_volume_id();
    Err(Error::Overloaded { cause: Overload::UnfinishedMigration { target } })
}

#[test]
fn wait_erased_fails_after_a_failed_migration_until_its_target_is_abandoned() {
    let (source, target) = start_volumes();
    let volume = attach(&source, 1000);
    volume.write(1, b"old key").wait().unwrap();
    fail_migration_after_copy(&volume, &target);
    let version = volume.discard(1).wait().unwrap();
    volume.abandon_migration(source.credential.compute_volume_id()).wait().unwrap();
    assert_eq!(volume.wait_erased(1, version).wait(), create_refusal(&target), "the target has the key");
    volume.abandon_migration(target.credential.compute_volume_id()).wait().unwrap();
    assert_eq!(volume.wait_erased(1, version).wait(), Ok(()));
}

#[test]
fn only_a_migration_to_the_same_target_covers_the_copy_of_a_failed_one() {
    for is_same_target in [true, false] {
        let (source, target) = start_volumes();
        let other_target = (!is_same_target).then(|| source.start_migration_target(CAPACITY));
        let volume = attach(&source, 1000);
        volume.write(1, b"old key").wait().unwrap();
        fail_migration_after_copy(&volume, &target);
        let version = volume.discard(1).wait().unwrap();
        let next_target = other_target.as_ref().unwrap_or(&target);
        let (result, erasure) = migrate_with_interruption(&volume, next_target, MigrationStep::Copy, || {
            volume.wait_erased(1, version)
        });
        result.unwrap();
        let expected = if is_same_target { Ok(()) } else { create_refusal(&target) };
        assert_eq!(erasure.wait(), expected);
        assert_eq!(
            volume.wait_erased(1, version).wait(),
            expected,
            "the new volume forgot the failed target"
        );
        volume.abandon_migration(target.credential.compute_volume_id()).wait().unwrap();
        assert_eq!(volume.wait_erased(1, version).wait(), Ok(()));
    }
}

#[test]
fn wait_erased_of_a_later_signer_covers_the_target_of_a_failed_migration() {
    let (source, target) = start_volumes();
    let volume = attach(&source, 1000);
    volume.write(1, b"old key").wait().unwrap();
    fail_migration_after_copy(&volume, &target);
    block_on(volume.close()).unwrap();
    let volume = attach(&source, 1000);
    let version = volume.discard(1).wait().unwrap();
    assert_eq!(volume.wait_erased(1, version).wait(), create_refusal(&target), "the target has the key");
    volume.abandon_migration(target.credential.compute_volume_id()).wait().unwrap();
    block_on(volume.close()).unwrap();
    assert_eq!(attach(&source, 1000).wait_erased(1, version).wait(), Ok(()));
}

#[test]
fn the_target_of_a_failed_offline_migration_is_known_after_a_migration_to_another_one() {
    let (source, failed_target) = start_volumes();
    let target = source.start_migration_target(CAPACITY);
    source.attach().write(1, b"old key").wait().unwrap();
    let run_migration = |target: &TestVolume, should_fail: bool| {
        migrate_volume(&MigrationSpec {
            source: (&source.credential, &source.addresses),
            target: (&target.credential, &target.addresses),
            discarded_sectors: Default::default(),
            attach_timeout: TIMEOUT,
            report_progress: &|step, _, _| assert!(!should_fail || step != MigrationStep::Verify),
        })
    };
    let fail_migration = std::panic::AssertUnwindSafe(|| run_migration(&failed_target, true).is_ok());
    std::panic::catch_unwind(fail_migration).unwrap_err();
    run_migration(&target, false).unwrap();
    let volume = attach(&target, 1000);
    let version = volume.discard(1).wait().unwrap();
    assert_eq!(volume.wait_erased(1, version).wait(), create_refusal(&failed_target), "it has the key");
}

#[test]
fn a_target_that_falls_silent_before_the_copy_ends_the_migration() {
    let (source, target) = start_volumes();
    let credential = ramvault::Credential::from_bytes(&target.credential.to_bytes()).unwrap();
    let (addresses, target) = (target.addresses.clone(), Cell::new(Some(target)));
    let options = Options { attach_timeout: TIMEOUT, ..Options::default() };
    let volume =
        block_on(Volume::attach_with_options(&source.credential, &source.addresses, options)).unwrap();
    let (handle, (sender, receiver)) = (volume.clone(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        let report_progress = |step, _, _| {
            if step == MigrationStep::Copy {
                drop(target.take());
            }
        };
        let defaults = OnlineMigrationSpec::new(&credential, &addresses);
        sender
            .send(handle.migrate_to(&OnlineMigrationSpec { report_progress: &report_progress, ..defaults }))
            .ok();
    });
    let result = receiver.recv_timeout(TIMEOUT / 2).expect("migrate_to has not returned");
    assert!(
        matches!(result, Err(MigrationError::Interrupted { step: MigrationStep::Verify, .. })),
        "{result:?}"
    );
    volume.write(1, b"served").wait().unwrap();
}
