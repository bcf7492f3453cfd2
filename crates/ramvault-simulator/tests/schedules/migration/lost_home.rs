//! A home that is lost at any step of a migration costs at most its own sectors.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ramvault_protocol::Lifecycle;
use ramvault_protocol::message::Body;
use ramvault_protocol::migration::{Attachment, MigrationError, Side, Step};
use ramvault_protocol::volume::{InvalidArgument, VolumeError, WriteRouting};
use ramvault_simulator::ClusterConfig;

use super::refusals::list_members;
use super::signer::spend_all;
use super::simulation::VolumeShape;
use super::testbed::{CAPACITY, SOURCE, Testbed};
use super::{TARGET, start_testbed};
use crate::script::SETTLING_TIME;

/// Kills the fewest members that lose `array`, and lets blank ones take their addresses.
pub fn lose_array(testbed: &mut Testbed, volume: usize, array: usize) {
    let simulation = &mut *testbed.simulation.borrow_mut();
    for slot in 0..simulation.cluster.get_config().geometry.blocking_quorum() {
        simulation.cluster.restart_member(simulation.arrays[volume][array], slot);
    }
}

pub fn list_home_sectors(testbed: &Testbed, volume: usize, home: usize) -> Vec<u64> {
    let layout = &testbed.simulation.borrow().volumes[volume].layout;
    (0..CAPACITY).filter(|&sector| layout.locate_sector(sector).unwrap().home == home).collect()
}

/// Requires that a new signer can spend from every sector but `lost_sectors`, also after it has tried those.
#[track_caller]
pub fn assert_other_sectors_serve(testbed: &mut Testbed, volume: usize, lost_sectors: Vec<u64>) {
    let result = testbed.run_signer(volume, async move |signer| {
        for &sector in &lost_sectors {
            assert!(signer.connection.read(sector).await.is_err(), "sector {sector}");
        }
        for sector in (0..CAPACITY).filter(|sector| !lost_sectors.contains(sector)) {
            signer.spend(sector).await?;
        }
        Ok(())
    });
    assert_eq!(result, Ok(()), "the intact homes do not serve");
}

#[test]
fn only_the_unreadable_sectors_of_a_lost_home_are_given_up() {
    let mut testbed = start_testbed(1, 1, 0);
    let layout = testbed.simulation.borrow().volumes[SOURCE].layout.clone();
    let home = layout.locate_sector(0).unwrap().home;
    let home_sectors =
        Vec::from_iter((0..CAPACITY).filter(|&sector| layout.locate_sector(sector).unwrap().home == home));
    testbed.write_routing = WriteRouting::AlwaysCache;
    testbed.run_signer(SOURCE, async |signer| signer.spend(0).await).unwrap();
    for member in list_members(&testbed, SOURCE, home) {
        testbed.simulation.borrow_mut().cluster.kill(member);
    }
    let result = testbed.run_signer(SOURCE, async move |signer| {
        let mut sectors = Vec::new();
        for sector in home_sectors {
            sectors.extend(signer.connection.read(sector).await.is_err().then_some(sector));
        }
        Ok(sectors)
    });
    let expected = result.unwrap();
    assert!(!expected.is_empty() && !expected.contains(&0), "{expected:?}");

    let result = testbed.migrate(TARGET);
    let Err(MigrationError::UnreadableSectors { sectors, .. }) = result else { panic!("{result:?}") };
    assert_eq!(sectors, expected);
    let migration = testbed.start_migration(TARGET, &sectors);
    testbed.wait_for_result(&migration.result).unwrap();
    assert_eq!(testbed.run_signer(TARGET, async |signer| signer.spend(0).await), Ok(()));
}

#[test]
fn a_target_that_loses_a_home_in_its_activation_serves_the_others() {
    for has_blank_members in [true, false] {
        let shapes = [2, 3].map(|home_count| VolumeShape { capacity: CAPACITY, home_count });
        let mut testbed = Testbed::start(ClusterConfig::new(4, 1), &shapes);
        let migration = testbed.run_migration_until(TARGET, Step::Activate);
        let members = [1, 2].map(|home| list_members(&testbed, TARGET, home)).concat();
        let rule = testbed
            .simulation
            .borrow_mut()
            .cluster
            .drop_messages(move |envelope| members.contains(&envelope.to));
        testbed.wait_until("an array is active", |testbed| {
            testbed.get_lifecycles(TARGET).contains(&Lifecycle::Active)
        });
        testbed.kill(migration.process);
        testbed.simulation.borrow_mut().cluster.remove_rule(rule);
        match has_blank_members {
            true => lose_array(&mut testbed, TARGET, 1),
            false => list_members(&testbed, TARGET, 1)[..2]
                .iter()
                .for_each(|&member| testbed.simulation.borrow_mut().cluster.kill(member)),
        }
        testbed.run_for(SETTLING_TIME);
        // Success would permit the erasure of the source, although the host may only have faked the loss.
        assert!(testbed.migrate(TARGET).is_err());
        let lost_sectors = list_home_sectors(&testbed, TARGET, 1);
        assert_other_sectors_serve(&mut testbed, TARGET, lost_sectors);
    }
}

#[test]
fn a_home_that_is_still_importing_fails_only_its_own_sectors() {
    let shapes = [VolumeShape { capacity: CAPACITY, home_count: 2 }; 2];
    let mut testbed = Testbed::start(ClusterConfig::new(4, 1), &shapes);
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    let members = list_members(&testbed, TARGET, 1);
    let rule =
        testbed.simulation.borrow_mut().cluster.drop_messages(move |envelope| members.contains(&envelope.to));
    testbed.wait_until("home 0 is active", |testbed| testbed.get_lifecycles(TARGET)[0] == Lifecycle::Active);
    testbed.kill(migration.process);
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    testbed.run_for(SETTLING_TIME);
    let sectors = list_home_sectors(&testbed, TARGET, 1);
    let (sector, lifecycle) = (sectors[0], testbed.get_lifecycles(TARGET)[1]);
    assert_other_sectors_serve(&mut testbed, TARGET, sectors);

    let (_, errors) = testbed.start_signer(TARGET, async move |signer| {
        let first_error = signer.connection.read(sector).await.err();
        signer.sleep(4 * SETTLING_TIME).await;
        Ok([first_error, signer.connection.read(sector).await.err()])
    });
    testbed.run_for(SETTLING_TIME);
    testbed.migrate(TARGET).unwrap();
    let [first_error, last_error] = testbed.wait_for_result(&errors).unwrap();
    assert_eq!(first_error, Some(InvalidArgument::InactiveVolume { lifecycle }.into()));
    assert!(matches!(last_error, Some(VolumeError::Fenced { .. })), "{last_error:?}");
    testbed.assert_migrated(TARGET);
}

#[test]
fn a_silent_home_is_not_reported_as_lost_beside_a_lost_one() {
    for (lost_home, silent_home) in [(1, 2), (2, 1)] {
        let shapes = [VolumeShape { capacity: CAPACITY, home_count: 3 }; 2];
        let mut testbed = Testbed::start(ClusterConfig::new(4, 1), &shapes);
        super::refusals::write_back(&mut testbed);
        lose_array(&mut testbed, SOURCE, lost_home);
        let members = list_members(&testbed, SOURCE, silent_home);
        testbed.simulation.borrow_mut().cluster.isolate(&members);
        testbed.run_for(SETTLING_TIME);
        // The list also offers the sectors of a home that never answers again.
        let cause = match testbed.migrate(TARGET) {
            Err(MigrationError::UnreadableSectors { cause, .. }) => cause,
            result => panic!("{result:?}"),
        };
        assert!(matches!(&cause, VolumeError::Unavailable(cause) if !cause.is_lost()), "{cause:?}");
    }
}

#[test]
fn a_signer_serves_a_home_that_the_fenced_migration_activates_later() {
    let shapes = [VolumeShape { capacity: CAPACITY, home_count: 2 }; 2];
    let mut testbed = Testbed::start(ClusterConfig::new(4, 1), &shapes);
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    let members = list_members(&testbed, TARGET, 1);
    let rule = testbed.simulation.borrow_mut().cluster.hold_messages(move |envelope| {
        members.contains(&envelope.to) && matches!(envelope.message.body, Body::ChangeLifecycle(_))
    });
    testbed.wait_until("home 0 is active", |testbed| testbed.get_lifecycles(TARGET)[0] == Lifecycle::Active);
    testbed.run_for(Duration::from_millis(100));
    testbed.kill(migration.process);
    let (sector, is_refused) = (list_home_sectors(&testbed, TARGET, 1)[0], Rc::new(Cell::new(false)));
    let is_signer_refused = is_refused.clone();
    let (_, result) = testbed.start_signer(TARGET, async move |signer| {
        assert!(signer.connection.read(sector).await.is_err());
        is_signer_refused.set(true);
        signer.sleep(SETTLING_TIME).await;
        spend_all(signer).await
    });
    testbed.wait_until("the home refuses the signer", |_| is_refused.get());
    testbed.simulation.borrow_mut().cluster.release(rule);
    let result = testbed.wait_for_result(&result);
    assert_eq!(testbed.get_lifecycles(TARGET), [Lifecycle::Active; 3]);
    assert_eq!(result, Ok(()));
}

#[test]
fn the_loss_of_an_array_in_any_step_is_reported_as_permanent() {
    let steps =
        [Side::Source, Side::Target].into_iter().flat_map(|side| [Step::Probe(side), Step::Attach(side)]);
    for step in steps.chain([Step::Copy, Step::Verify, Step::Retire]) {
        for (volume, array) in [(SOURCE, 2), (TARGET, 0), (TARGET, 1)] {
            let mut testbed = start_testbed(1, 1, 0);
            let migration = testbed.run_migration_until(TARGET, step);
            lose_array(&mut testbed, volume, array);
            let description = testbed.simulation.borrow().volumes[volume].clone();
            let expected = (description.id, description.layout.get_array_name(array));
            for result in [testbed.wait_for_result(&migration.result), testbed.migrate(TARGET)] {
                assert!(
                    matches!(result, Err(MigrationError::LostArray { volume, array, .. }) if (volume, array) == expected),
                    "{step}, {expected:?}: {result:?}"
                );
            }
        }
    }
}

#[test]
fn a_silent_cache_array_offers_no_sector_to_be_given_up() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Copy);
    let members = list_members(&testbed, SOURCE, 2);
    testbed.simulation.borrow_mut().cluster.isolate(&members);
    let result = testbed.wait_for_result(&migration.result);
    assert!(matches!(result, Err(MigrationError::Interrupted { .. })), "{result:?}");
}
