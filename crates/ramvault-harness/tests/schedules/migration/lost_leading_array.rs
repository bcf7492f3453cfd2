//! The homes beside a target's lost home 0 activate only if that home has provably activated.

use ramvault_harness::simulator::RuleId;
use ramvault_protocol::Lifecycle;
use ramvault_protocol::migration::Step;

use super::lost_home::{assert_other_sectors_serve, list_home_sectors, lose_home};
use super::refusals::list_members;
use super::replacement::{assert_only_serving_volume, crash_before_activation};
use super::testbed::Testbed;
use super::{OTHER_TARGET, TARGET, start_testbed};
use crate::script::SETTLING_TIME;

fn hide_arrays(testbed: &Testbed, volume: usize, arrays: &[usize]) -> RuleId {
    let members = Vec::from_iter(arrays.iter().flat_map(|&array| list_members(testbed, volume, array)));
    testbed.world.borrow_mut().cluster.drop_messages(move |envelope| members.contains(&envelope.to))
}

fn remove_rule(testbed: &Testbed, rule: RuleId) {
    testbed.world.borrow_mut().cluster.remove_rule(rule);
}

/// Leaves `TARGET` with only `importing_arrays` still importing.
fn crash_in_activation(testbed: &mut Testbed, importing_arrays: &[usize]) {
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    let rule = hide_arrays(testbed, TARGET, importing_arrays);
    testbed.wait_until("the other arrays are active", |testbed| {
        let lifecycles = testbed.get_lifecycles(TARGET).into_iter();
        lifecycles.filter(|&lifecycle| lifecycle != Lifecycle::Active).count() == importing_arrays.len()
    });
    testbed.kill(migration.process);
    remove_rule(testbed, rule);
}

#[test]
fn the_homes_of_a_replaced_target_do_not_activate_after_the_loss_of_home_0() {
    let mut testbed = start_testbed(false, 2, 0);
    crash_before_activation(&mut testbed);
    let rule = hide_arrays(&testbed, TARGET, &[1, 2]);
    testbed.failed_targets = vec![TARGET];
    testbed.migrate(OTHER_TARGET).unwrap();
    remove_rule(&testbed, rule);
    lose_home(&mut testbed, TARGET, 0);
    testbed.run_for(SETTLING_TIME);
    testbed.failed_targets.clear();
    assert!(testbed.migrate(TARGET).is_err());
    assert!(!testbed.get_lifecycles(TARGET).contains(&Lifecycle::Active));
    assert_only_serving_volume(&mut testbed, OTHER_TARGET);
}

#[test]
fn an_active_home_proves_the_activation_of_a_home_0_without_survivors() {
    let mut testbed = start_testbed(false, 1, 0);
    crash_in_activation(&mut testbed, &[2]);
    let array = testbed.world.borrow().arrays[TARGET][0];
    (0..5).for_each(|slot| _ = testbed.world.borrow_mut().cluster.restart_member(array, slot));
    testbed.run_for(SETTLING_TIME);
    // Success would permit the erasure of the source.
    assert!(testbed.migrate(TARGET).is_err());
    let sectors = list_home_sectors(&testbed, TARGET, 0);
    assert_other_sectors_serve(&mut testbed, TARGET, sectors);
}

/// Open: home 0 may have served (`journal/bugs/target-lost-its-leading-array.md`).
#[test]
#[should_panic(expected = "sectors of the intact source are lost")]
fn a_target_that_loses_home_0_before_its_activation_is_replaced_with_every_sector() {
    let mut testbed = start_testbed(false, 2, 0);
    crash_before_activation(&mut testbed);
    let array = testbed.world.borrow().arrays[TARGET][0];
    (0..5).for_each(|slot| _ = testbed.world.borrow_mut().cluster.restart_member(array, slot));
    testbed.failed_targets = vec![TARGET];
    assert!(testbed.migrate(OTHER_TARGET).is_ok(), "sectors of the intact source are lost");
}

#[test]
fn a_replacement_changes_no_home_of_a_target_whose_cache_array_is_silent() {
    let mut testbed = start_testbed(true, 2, 0);
    crash_in_activation(&mut testbed, &[0]);
    let rule = hide_arrays(&testbed, TARGET, &[1]);
    testbed.failed_targets = vec![TARGET];
    assert!(testbed.migrate(OTHER_TARGET).is_err());
    remove_rule(&testbed, rule);
    testbed.failed_targets.clear();
    testbed.migrate(TARGET).unwrap();
    testbed.assert_migrated(TARGET);
}
