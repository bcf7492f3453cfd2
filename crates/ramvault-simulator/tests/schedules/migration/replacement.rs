//! A retired source is migrated again if its target has lost an array, and only if that target never serves.

use ramvault_protocol::Lifecycle;
use ramvault_protocol::migration::{Attachment, MigrationError, Step};
use ramvault_simulator::RuleId;

use super::refusals::list_members;
use super::simulation::VolumeShape;
use super::testbed::{CAPACITY, SOURCE, Testbed};
use super::{OTHER_TARGET, TARGET, start_testbed};
use crate::script::SETTLING_TIME;

const THIRD_TARGET: usize = 3;

/// Migrates to `target`, which loses `array` after its last check before the retirement.
fn lose_array_before_retirement(testbed: &mut Testbed, target: usize, array: usize) {
    let migration = testbed.run_migration_until(target, Step::Retire);
    for member in list_members(testbed, target, array) {
        testbed.simulation.borrow_mut().cluster.kill(member);
    }
    assert!(testbed.wait_for_result(&migration.result).is_err());
}

/// Leaves the source retired, and an intact `TARGET` importing.
pub fn crash_before_activation(testbed: &mut Testbed) {
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    testbed.kill(migration.process);
}

#[track_caller]
pub fn assert_only_serving_volume(testbed: &mut Testbed, expected: usize) {
    let volume_count = testbed.simulation.borrow().volumes.len();
    for volume in 0..volume_count {
        let result = testbed.spend_all(volume);
        assert_eq!(result.is_ok(), volume == expected, "volume {volume}: {result:?}");
    }
}

#[test]
fn a_target_that_loses_an_array_just_before_the_retirement_is_replaced() {
    for (home_count, array) in [(1, 0), (3, 1), (1, 1), (3, 3)] {
        let mut testbed = start_testbed(home_count, 2, 0);
        lose_array_before_retirement(&mut testbed, TARGET, array);
        assert!(testbed.migrate(OTHER_TARGET).is_err());
        testbed.failed_targets = vec![TARGET];
        testbed.migrate(OTHER_TARGET).unwrap();
        assert_only_serving_volume(&mut testbed, OTHER_TARGET);
        assert!(testbed.migrate(OTHER_TARGET).unwrap().was_complete);
        assert_only_serving_volume(&mut testbed, OTHER_TARGET);
    }
}

#[test]
fn a_replacement_that_loses_a_home_is_replaced_in_turn() {
    let mut testbed = start_testbed(1, 3, 0);
    lose_array_before_retirement(&mut testbed, TARGET, 0);
    testbed.failed_targets = vec![TARGET];
    lose_array_before_retirement(&mut testbed, OTHER_TARGET, 0);
    let result = testbed.migrate(THIRD_TARGET);
    assert!(matches!(result, Err(MigrationError::WrongLifecycle { .. })), "{result:?}");
    testbed.failed_targets = vec![TARGET, OTHER_TARGET];
    testbed.migrate(THIRD_TARGET).unwrap();
    assert_only_serving_volume(&mut testbed, THIRD_TARGET);
}

#[test]
fn a_migration_to_a_replaced_target_is_not_complete() {
    let mut testbed = start_testbed(1, 2, 0);
    crash_before_activation(&mut testbed);
    testbed.failed_targets = vec![TARGET];
    let replacement = testbed.run_migration_until(OTHER_TARGET, Step::Activate);
    testbed.kill(replacement.process);
    testbed.failed_targets.clear();
    let result = testbed.migrate(TARGET);
    assert!(matches!(result, Err(MigrationError::WrongLifecycle { .. })), "{result:?}");
    testbed.failed_targets = vec![TARGET];
    testbed.migrate(OTHER_TARGET).unwrap();
    assert_only_serving_volume(&mut testbed, OTHER_TARGET);
}

/// Success would let `down` erase that volume.
#[test]
fn an_unrelated_volume_does_not_pass_for_a_failed_target() {
    let mut testbed = start_testbed(1, 2, 0);
    testbed.simulation.borrow_mut().volumes[OTHER_TARGET].import_source = None;
    testbed.migrate(TARGET).unwrap();
    testbed.failed_targets = vec![OTHER_TARGET];
    let result = testbed.migrate(TARGET);
    assert!(matches!(result, Err(MigrationError::ForeignTarget { .. })), "{result:?}");
}

#[test]
fn a_replacement_is_complete_although_a_home_of_the_source_missed_it() {
    let mut testbed = start_testbed(1, 2, 0);
    crash_before_activation(&mut testbed);
    testbed.failed_targets = vec![TARGET];
    let replacement = testbed.run_migration_until(OTHER_TARGET, Step::Retire);
    let rule = hide_array(&testbed, SOURCE, 0);
    testbed.wait_for_result(&replacement.result).unwrap();
    testbed.run_for(SETTLING_TIME);
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    let lifecycles = testbed.get_lifecycles(SOURCE);
    assert_ne!(lifecycles[0], lifecycles[2]);
    testbed.failed_targets.clear();
    assert!(testbed.migrate(TARGET).is_err());
    assert!(testbed.migrate(OTHER_TARGET).unwrap().was_complete);
    assert_only_serving_volume(&mut testbed, OTHER_TARGET);
}

#[test]
fn a_target_that_has_served_is_not_replaced() {
    let mut testbed = start_testbed(1, 2, 0);
    crash_before_activation(&mut testbed);
    testbed.failed_targets = vec![TARGET];
    let replacement = testbed.run_migration_until(OTHER_TARGET, Step::Retire);
    testbed.pause_during(replacement.process, |testbed| {
        testbed.failed_targets.clear();
        testbed.migrate(TARGET).unwrap();
        testbed.spend_all(TARGET).unwrap();
    });
    assert!(testbed.wait_for_result(&replacement.result).is_err());
    testbed.failed_targets = vec![TARGET];
    let result = testbed.migrate(OTHER_TARGET);
    assert!(matches!(result, Err(MigrationError::IrreplaceableTarget { .. })), "{result:?}");
    assert_only_serving_volume(&mut testbed, TARGET);
}

/// The first migration attached the source earlier, and needs that attachment no more.
#[test]
fn a_target_that_activates_during_the_copy_is_not_replaced() {
    let mut testbed = start_testbed(1, 2, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    let rule = testbed.pause(migration.process);
    testbed.failed_targets = vec![TARGET];
    let replacement = testbed.run_migration_until(OTHER_TARGET, Step::Copy);
    testbed.pause_during(replacement.process, |testbed| {
        testbed.resume(migration.process, rule);
        testbed.wait_for_result(&migration.result).unwrap();
        testbed.spend_all(TARGET).unwrap();
    });
    let result = testbed.wait_for_result(&replacement.result);
    assert!(matches!(result, Err(MigrationError::IrreplaceableTarget { .. })), "{result:?}");
    assert_only_serving_volume(&mut testbed, TARGET);
}

/// A target that release 0.3.0 has replaced names a volume that imports from another one.
#[test]
fn a_named_target_that_imports_from_another_volume_completes_no_migration() {
    let mut testbed = start_testbed(1, 1, 0);
    let other_source = testbed.simulation.borrow().volumes[TARGET].id;
    let shape = VolumeShape { capacity: CAPACITY, home_count: 1 };
    let target = testbed.simulation.borrow_mut().create_volume(shape, Some(other_source));
    let retired = Lifecycle::Retired { successor: Some(testbed.simulation.borrow().volumes[target].id) };
    testbed
        .run_signer(SOURCE, async move |signer| signer.connection.change_lifecycle(retired).await)
        .unwrap();
    let result = testbed.migrate(target);
    assert!(matches!(result, Err(MigrationError::WrongLifecycle { .. })), "{result:?}");
}

/// Pauses or kills the replacement ever later, and meanwhile continues the first migration.
#[test]
fn of_a_target_and_its_replacement_exactly_one_activates() {
    for (home_count, is_killed) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut winners = std::collections::BTreeSet::new();
        for step_count in (0..).step_by(23) {
            let mut testbed = start_testbed(home_count, 2, 0);
            crash_before_activation(&mut testbed);
            testbed.failed_targets = vec![TARGET];
            let replacement = testbed.run_migration_until(OTHER_TARGET, Step::Retire);
            (0..step_count).for_each(|_| testbed.run_step());
            let has_finished = replacement.result.borrow().is_some();
            if is_killed {
                testbed.kill(replacement.process);
            }
            testbed.pause_during(replacement.process, |testbed| {
                testbed.failed_targets.clear();
                let _ = testbed.migrate(TARGET);
            });
            testbed.run_for(SETTLING_TIME);
            testbed.failed_targets = vec![TARGET];
            let winner = if testbed.migrate(OTHER_TARGET).is_ok() { OTHER_TARGET } else { TARGET };
            assert_only_serving_volume(&mut testbed, winner);
            winners.insert(winner);
            if has_finished {
                break;
            }
        }
        assert_eq!(winners.len(), 2);
    }
}

/// The two replacements reach different arrays of the failed target, so only the source can refuse the second.
#[test]
fn a_replaced_target_whose_home_is_still_importing_is_not_replaced_again() {
    let mut testbed = start_testbed(1, 3, 0);
    crash_before_activation(&mut testbed);
    let members = list_members(&testbed, TARGET, 0);
    let rule =
        testbed.simulation.borrow_mut().cluster.drop_messages(move |envelope| members.contains(&envelope.to));
    testbed.failed_targets = vec![TARGET];
    testbed.migrate(OTHER_TARGET).unwrap();
    testbed.spend_all(OTHER_TARGET).unwrap();
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    for member in list_members(&testbed, TARGET, 1) {
        testbed.simulation.borrow_mut().cluster.kill(member);
    }
    assert!(matches!(testbed.get_lifecycles(TARGET)[0], Lifecycle::Importing { .. }));
    assert!(testbed.migrate(THIRD_TARGET).is_err(), "two copies of the source serve");
    testbed.spend_all(OTHER_TARGET).unwrap();
}

pub fn hide_target_array(testbed: &Testbed, array: usize) -> RuleId {
    hide_array(testbed, TARGET, array)
}

fn hide_array(testbed: &Testbed, volume: usize, array: usize) -> RuleId {
    let members = list_members(testbed, volume, array);
    testbed.simulation.borrow_mut().cluster.drop_messages(move |envelope| members.contains(&envelope.to))
}

/// Pauses the first migration ever later in its activation. Meanwhile a replacement runs, from which the host hides
/// some arrays of that target.
#[test]
fn a_paused_migration_and_a_replacement_that_reaches_some_arrays_leave_one_volume_serving() {
    for hidden_arrays in [&[2][..], &[0], &[0, 1], &[1, 2]] {
        let mut winners = std::collections::BTreeSet::new();
        for step_count in (0..).step_by(61) {
            let mut testbed = start_testbed(2, 2, 0);
            let migration = testbed.run_migration_until(TARGET, Step::Activate);
            (0..step_count).for_each(|_| testbed.run_step());
            let has_finished = migration.result.borrow().is_some();
            let is_replaced = testbed.pause_during(migration.process, |testbed| {
                let rules =
                    Vec::from_iter(hidden_arrays.iter().map(|&array| hide_target_array(testbed, array)));
                testbed.failed_targets = vec![TARGET];
                let result = testbed.migrate(OTHER_TARGET);
                rules
                    .into_iter()
                    .for_each(|rule| _ = testbed.simulation.borrow_mut().cluster.remove_rule(rule));
                result.is_ok()
            });
            let _ = testbed.wait_for_result(&migration.result);
            testbed.run_for(SETTLING_TIME);
            testbed.failed_targets.clear();
            let result = testbed.migrate(TARGET);
            assert_eq!(result.is_err(), is_replaced, "{hidden_arrays:?}, step {step_count}: {result:?}");
            assert_only_serving_volume(&mut testbed, if is_replaced { OTHER_TARGET } else { TARGET });
            winners.insert(is_replaced);
            if has_finished {
                break;
            }
        }
        assert_eq!(winners.len(), if hidden_arrays == [1, 2] { 1 } else { 2 });
    }
}
