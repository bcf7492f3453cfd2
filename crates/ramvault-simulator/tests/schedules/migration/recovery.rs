//! A target that survives by a majority seal gets every sector from its intact source.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::Lifecycle;
use ramvault_protocol::migration::{MigrationError, Step};
use ramvault_simulator::ClusterConfig;

use super::lost_home::list_home_sectors;
use super::online;
use super::replacement::{crash_before_activation, hide_target_array};
use super::simulation::VolumeShape;
use super::testbed::{CAPACITY, Testbed};
use super::{TARGET, start_testbed};
use crate::script::SETTLING_TIME;

/// Restarts one member more than the home tolerates, and permits its majority seal. No body survives that.
fn lose_and_recover_home(testbed: &mut Testbed, volume: usize, home: usize) {
    // Until then, spares could decode the bodies.
    testbed.run_for(Duration::from_millis(500));
    let array = testbed.simulation.borrow().arrays[volume][home];
    let members = testbed.simulation.borrow().cluster.get_members(array);
    (0..2).for_each(|slot| _ = testbed.simulation.borrow_mut().cluster.restart_member(array, slot));
    testbed.simulation.borrow_mut().cluster.order_recovery(array, &members[..2]);
    testbed.wait_until("the home has recovered", |testbed| {
        testbed.simulation.borrow().cluster.get_down_slots(array).is_empty()
    });
}

#[test]
fn a_target_that_loses_4_to_6_cache_members_around_the_retirement_serves_every_sector() {
    for (loss_count, step) in
        (4..=6).flat_map(|count| [Step::Verify, Step::Retire, Step::Activate].map(|step| (count, step)))
    {
        for (is_online, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
            let config = ClusterConfig { geometry: Geometry::CACHE, ..ClusterConfig::new(10, 3) };
            let mut testbed = Testbed::start(config, &[VolumeShape { capacity: CAPACITY, home_count: 1 }; 2]);
            let online_migration = is_online.then(|| online::start_migration(&mut testbed, TARGET));
            let process = match &online_migration {
                Some(migration) => {
                    online::wait_for_step(&mut testbed, migration, step);
                    migration.process
                }
                None => testbed.run_migration_until(TARGET, step).process,
            };
            if is_killed {
                testbed.kill(process);
            }
            let array = testbed.simulation.borrow().arrays[TARGET][1];
            (0..loss_count)
                .for_each(|slot| _ = testbed.simulation.borrow_mut().cluster.restart_member(array, slot));
            match online_migration.filter(|_| !is_killed) {
                Some(migration) => _ = testbed.wait_for_result(&migration.result).unwrap().0.unwrap(),
                None => testbed.run_for(SETTLING_TIME),
            }
            assert_eq!(
                testbed.migrate(TARGET).unwrap().was_complete,
                !is_killed,
                "{loss_count} losses, {step}"
            );
            testbed.assert_migrated(TARGET);
        }
    }
}

#[test]
fn a_target_whose_home_is_recovered_after_its_verification_is_copied_again() {
    for step in [Step::Retire, Step::Activate] {
        let mut testbed = start_testbed(1, 1, 0);
        let migration = testbed.run_migration_until(TARGET, step);
        testbed.pause_during(migration.process, |testbed| lose_and_recover_home(testbed, TARGET, 0));
        let result = testbed.wait_for_result(&migration.result);
        assert!(matches!(result, Err(MigrationError::Interrupted { .. })), "{step}: {result:?}");
        testbed.run_for(SETTLING_TIME);
        testbed.migrate(TARGET).unwrap();
        testbed.assert_migrated(TARGET);
    }
}

/// `status` reports each damaged cell as a lost sector.
#[test]
fn the_signer_of_an_online_migration_repairs_the_tombstones_of_a_recovered_target() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Retire);
    testbed.kill(migration.process);
    lose_and_recover_home(&mut testbed, TARGET, 0);
    let migration = online::start_with_caller(&mut testbed, online::SETTINGS, async |signer, has_ended| {
        while !has_ended.get() {
            signer.sleep(Duration::from_millis(100)).await;
        }
        signer.sleep(SETTLING_TIME).await;
        Vec::new()
    });
    testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
    let simulation = testbed.simulation.borrow();
    let members = simulation.cluster.get_members(simulation.arrays[TARGET][0]).into_iter();
    let damaged_count: u64 = members.map(|member| simulation.cluster.get_status(member).damaged_count).sum();
    assert_eq!(damaged_count, 0, "members report a lost sector, although every sector is readable");
}

#[test]
fn a_retired_source_restores_the_recovered_home_of_its_target() {
    let mut testbed = start_testbed(1, 1, 0);
    crash_before_activation(&mut testbed);
    testbed.run_for(SETTLING_TIME);
    lose_and_recover_home(&mut testbed, TARGET, 0);
    assert!(testbed.migrate(TARGET).unwrap().copied_count > 0);
    testbed.assert_migrated(TARGET);
}

#[test]
fn a_recovered_home_that_missed_the_activation_is_restored_beside_those_that_have_served() {
    let mut testbed = start_testbed(3, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    let rule = hide_target_array(&testbed, 0);
    testbed.wait_until("the others are active", |testbed| {
        testbed.get_lifecycles(TARGET)[1..] == [Lifecycle::Active; 3]
    });
    testbed.kill(migration.process);
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    testbed.run_for(SETTLING_TIME);
    let sector = list_home_sectors(&testbed, TARGET, 0)[0];
    let result = testbed.run_signer(TARGET, async move |signer| Ok(signer.connection.discard(sector).await));
    assert!(result.unwrap().is_err(), "the copy would replace this write");
    assert!(testbed.spend_all(TARGET).is_err());
    lose_and_recover_home(&mut testbed, TARGET, 0);
    assert!(testbed.migrate(TARGET).unwrap().copied_count > 0);
    testbed.assert_migrated(TARGET);
}

#[test]
fn only_the_written_sectors_of_a_recovered_source_are_lost_in_the_target() {
    use super::lost_sectors::{assert_lost_in_target, migrate_in_mode};
    use super::testbed::{DISCARDED_SECTOR, SOURCE};

    for is_online in [false, true] {
        let mut testbed = start_testbed(3, 1, 0);
        super::refusals::write_back(&mut testbed);
        (0..2).for_each(|home| lose_and_recover_home(&mut testbed, SOURCE, home));
        migrate_in_mode(&mut testbed, is_online, &[]).unwrap();
        assert_lost_in_target(&mut testbed, &Vec::from_iter(0..DISCARDED_SECTOR));
    }
}
