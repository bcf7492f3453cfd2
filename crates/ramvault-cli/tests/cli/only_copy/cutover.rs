//! The only copy of a signer whose volume is migrated.

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ramvault::{MigrationError, MigrationStep};

use super::*;
use crate::backup::get_directory;

/// Calls `interrupt` at the start of `interrupted_step`.
fn migrate_with_interruption(
    volume: &Volume,
    target: &TestCluster,
    interrupted_step: MigrationStep,
    is_retired: &AtomicBool,
    interrupt: impl FnOnce(),
) -> Result<(), MigrationError> {
    let (credential, addresses) =
        (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
    let interrupt = Cell::new(Some(interrupt));
    let report_progress = |step, _, _| {
        is_retired.store(step == MigrationStep::Activate, Relaxed);
        if step == interrupted_step {
            interrupt.take().into_iter().for_each(|interrupt| interrupt());
        }
    };
    let spec = OnlineMigrationSpec {
        report_progress: &report_progress,
        ..OnlineMigrationSpec::new(&credential, &addresses)
    };
    volume.migrate_to(&spec).map(drop)
}

/// With the default timeout, after which a retirement no longer waits for a silent home.
fn start_loaded_signer(cluster: &TestCluster) -> Volume {
    block_on(fill_home(cluster).close()).unwrap();
    let volume =
        cluster.attach_with_options(Options { attach_timeout: TIMEOUT, ..Options::default() }).unwrap();
    wait_until("the volume is loaded", || (0..SECTOR_COUNT).all(|sector| volume.read(sector).wait().is_ok()));
    volume
}

#[test]
fn a_fourth_loss_of_both_volumes_in_a_cutover_loses_no_sector() {
    // Unless the source's cache array is paused, it commits the retirement before the migration fails.
    for (step, is_cache_paused) in
        [(MigrationStep::Retire, false), (MigrationStep::Retire, true), (MigrationStep::Activate, false)]
    {
        let source = TestCluster::start(1, SECTOR_COUNT);
        let (target, volume) = (source.start_target(1, SECTOR_COUNT), start_loaded_signer(&source));
        let ((sender, receiver), is_retired) = (mpsc::channel(), AtomicBool::new(false));
        std::thread::scope(|scope| {
            let migration = scope.spawn(|| {
                migrate_with_interruption(&volume, &target, step, &is_retired, || {
                    [&source, &target].into_iter().for_each(crash_home);
                    sender.send(is_cache_paused.then(|| pause_cache_array(&source))).unwrap();
                })
            });
            let paused_pids = receiver.recv_timeout(TIMEOUT).unwrap();
            wait_until("the source is retired", || is_cache_paused || is_retired.load(Relaxed));
            recover_home(&target);
            migration.join().unwrap().expect_err("the target has lost its copy");
            paused_pids.into_iter().flatten().for_each(|pid| send_signal(pid, Signal::CONT));
        });
        recover_home(&source);
        block_on(volume.close()).unwrap();
        assert_success(source.run(&["migrate", "--to", get_directory(&target)]));
        let successor = target.attach();
        assert!(successor.read(0).wait().is_ok(), "the cutover dropped the only copy");
        assert_no_sector_is_lost(&successor);
    }
}

#[test]
fn a_fourth_loss_of_the_target_after_the_cutover_loses_no_sector() {
    for (keep_volume_if_it_fits, is_source_lost) in [(false, false), (true, false), (false, true)] {
        let source = TestCluster::start(1, SECTOR_COUNT);
        let target = source.start_target(1, SECTOR_COUNT);
        block_on(fill_home(&source).close()).unwrap();
        let options = Options { attach_timeout: TIMEOUT, keep_volume_if_it_fits, ..Options::default() };
        let volume = source.attach_with_options(options).unwrap();
        wait_until("the volume is loaded", || {
            (0..SECTOR_COUNT).all(|sector| volume.read(sector).wait().is_ok())
        });
        if is_source_lost {
            source.kill_members(&Vec::from_iter((0..7).map(|slot| (HOME, slot))));
            wait_until("the signer knows of the loss", || {
                matches!(volume.wait_erased(0, ramvault::Version::UNWRITTEN).wait(), Err(Error::Lost { .. }))
            });
        }
        migrate_with_interruption(&volume, &target, MigrationStep::Copy, &AtomicBool::new(false), || ())
            .unwrap();
        target.wait_until_spares_are_freed();
        crash_home(&target);
        recover_home(&target);
        block_on(volume.close()).unwrap();
        let successor = target.attach();
        assert!(successor.read(0).wait().is_ok(), "the signer had no copy after the cutover");
        assert_no_sector_is_lost(&successor);
    }
}

#[test]
fn a_source_home_without_a_quorum_holds_neither_the_cutover_nor_the_close_back() {
    let source = TestCluster::start(1, SECTOR_COUNT);
    let (target, volume) = (source.start_target(1, SECTOR_COUNT), start_loaded_signer(&source));
    migrate_with_interruption(&volume, &target, MigrationStep::Retire, &AtomicBool::new(false), || {
        crash_home(&source)
    })
    .unwrap();
    block_on(volume.close()).unwrap();
    assert_no_sector_is_lost(&target.attach());
}

#[test]
fn a_forced_migration_spares_a_signer_with_the_only_copy() {
    let source = TestCluster::start(1, SECTOR_COUNT);
    let (target, volume) = (source.start_target(1, SECTOR_COUNT), fill_home(&source));
    let arguments = ["migrate", "--force", "--to", get_directory(&target)];
    crash_home(&source);
    crate::support::assert_refusal(source.run(&arguments), "may have the only copy");
    recover_home(&source);
    assert_no_sector_is_lost(&volume);
    block_on(volume.close()).unwrap();
    assert_success(source.run(&arguments));
    assert_no_sector_is_lost(&target.attach());
}
