//! A target that has lost its leading array is activated or replaced, and a faked loss lets no second copy serve.

use std::collections::BTreeSet;

use ramvault_harness::simulator::{ClusterConfig, Envelope, MessageKind, NodeId, RuleId};
use ramvault_protocol::message::{Body, ChangeLifecycle};
use ramvault_protocol::migration::{Attachment, MigrationError, Step};
use ramvault_protocol::{Lifecycle, Message};

use super::lost_home::{assert_other_sectors_serve, list_home_sectors, lose_home};
use super::refusals::list_members;
use super::replacement::{THIRD_TARGET, assert_only_serving_volume, crash_before_activation};
use super::testbed::{CAPACITY, SOURCE, Testbed};
use super::world::VolumeShape;
use super::{OTHER_TARGET, TARGET, start_testbed};
use crate::script::SETTLING_TIME;

/// The index of a target's cache array.
const CACHE: usize = 1;

fn hide_arrays(testbed: &Testbed, volume: usize, arrays: &[usize]) -> RuleId {
    let members = Vec::from_iter(arrays.iter().flat_map(|&array| list_members(testbed, volume, array)));
    testbed.world.borrow_mut().cluster.drop_messages(move |envelope| members.contains(&envelope.to))
}

fn remove_rule(testbed: &Testbed, rule: RuleId) {
    testbed.world.borrow_mut().cluster.remove_rule(rule);
}

fn convert_to_version_4(message: Message) -> Option<Message> {
    let mut bytes = ramvault_codec::SecretBytes::default();
    message.encode_head(4, &mut bytes)?;
    Some(Message::decode_version(4, &bytes).unwrap())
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
fn a_replacement_without_the_leading_array_continues_after_a_crash() {
    for has_cache in [true, false] {
        for step_count in (0..).step_by(if has_cache { 23 } else { 59 }) {
            let mut testbed = start_testbed(has_cache, 2, 0);
            crash_before_activation(&mut testbed);
            lose_home(&mut testbed, TARGET, if has_cache { CACHE } else { 0 });
            let sectors = if has_cache { Vec::new() } else { list_home_sectors(&testbed, TARGET, 0) };
            testbed.failed_targets = vec![TARGET];
            let first = testbed.start_migration(OTHER_TARGET, &sectors);
            testbed.wait_until("the copy ends", |_| *first.step.borrow() == Some(Step::Verify));
            (0..step_count).for_each(|_| testbed.run_step());
            testbed.kill(first.process);
            testbed.run_for(SETTLING_TIME);
            let second = testbed.start_migration(OTHER_TARGET, &sectors);
            testbed.wait_for_result(&second.result).unwrap();
            assert_other_sectors_serve(&mut testbed, OTHER_TARGET, sectors);
            assert!(testbed.spend_all(SOURCE).is_err() && testbed.spend_all(TARGET).is_err());
            assert!(testbed.migrate(OTHER_TARGET).unwrap().was_complete);
            if let Some(result) = first.result.take() {
                result.unwrap();
                break;
            }
        }
    }
}

#[test]
fn a_target_that_loses_its_active_cache_array_is_replaced_only_while_its_home_imports() {
    for importing_arrays in [&[0][..], &[]] {
        let mut testbed = start_testbed(true, 2, 0);
        crash_in_activation(&mut testbed, importing_arrays);
        let has_served = testbed.spend_all(TARGET).is_ok();
        assert_eq!(has_served, importing_arrays.is_empty());
        lose_home(&mut testbed, TARGET, CACHE);
        testbed.failed_targets = vec![TARGET];
        match testbed.migrate(OTHER_TARGET) {
            Ok(_) if !has_served => testbed.assert_migrated(OTHER_TARGET),
            Err(MigrationError::Interrupted { .. }) if has_served => {}
            result => panic!("has_served is {has_served}, and the result {result:?}"),
        }
    }
}

#[test]
fn a_replacement_of_a_target_without_its_cache_array_is_replaced_in_turn() {
    for lost_array in [0, CACHE] {
        let mut testbed = start_testbed(true, 3, 0);
        for (target, array) in [(TARGET, CACHE), (OTHER_TARGET, lost_array)] {
            let migration = testbed.run_migration_until(target, Step::Activate);
            testbed.kill(migration.process);
            lose_home(&mut testbed, target, array);
            testbed.failed_targets.push(target);
        }
        testbed.migrate(THIRD_TARGET).unwrap();
        assert_only_serving_volume(&mut testbed, THIRD_TARGET);
    }
}

/// Pauses the replacement ever later. The rival reaches the cache array, and either activates or retires it.
#[test]
fn of_a_replacement_without_the_cache_array_and_a_rival_with_it_exactly_one_serves() {
    for (rival, rival_failed_targets) in [(TARGET, vec![]), (THIRD_TARGET, vec![TARGET])] {
        let mut winners = BTreeSet::new();
        for step_count in (0..).step_by(23) {
            let mut testbed = start_testbed(true, 3, 0);
            // Until it is reserved, the rival's target serves as an empty volume.
            let reservation = testbed.run_migration_until(THIRD_TARGET, Step::Copy);
            testbed.kill(reservation.process);
            crash_before_activation(&mut testbed);
            let rule = hide_arrays(&testbed, TARGET, &[CACHE]);
            testbed.failed_targets = vec![TARGET];
            let replacement = testbed.run_migration_until(OTHER_TARGET, Step::Verify);
            (0..step_count).for_each(|_| testbed.run_step());
            let has_finished = replacement.result.borrow().is_some();
            testbed.pause_during(replacement.process, |testbed| {
                remove_rule(testbed, rule);
                testbed.run_for(SETTLING_TIME);
                // The two replacements then share no array of the failed target.
                let rule = hide_arrays(testbed, TARGET, if rival == TARGET { &[] } else { &[0] });
                testbed.failed_targets = rival_failed_targets.clone();
                let _ = testbed.migrate(rival);
                remove_rule(testbed, rule);
            });
            let _ = testbed.wait_for_result(&replacement.result);
            testbed.failed_targets = vec![TARGET];
            let winner = if testbed.migrate(OTHER_TARGET).is_ok() { OTHER_TARGET } else { rival };
            assert_only_serving_volume(&mut testbed, winner);
            winners.insert(winner);
            if has_finished {
                break;
            }
        }
        assert_eq!(winners.len(), 2);
    }
}

#[test]
fn a_cache_array_that_activates_after_the_abort_serves_nothing_and_does_not_stop_the_replacement() {
    let mut testbed = start_testbed(true, 2, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    let cache = testbed.world.borrow().arrays[TARGET][CACHE];
    testbed.hidden_leading_array = Some(cache);
    let (members, writers) =
        (list_members(&testbed, TARGET, CACHE), testbed.world.borrow().writer_processes.clone());
    let rule = testbed.world.borrow_mut().cluster.hold_messages(move |envelope| {
        let is_other_process =
            writers.borrow().get(&envelope.from).is_some_and(|&process| process != migration.process);
        members.contains(&envelope.to) && (is_other_process || envelope.get_kind() == MessageKind::Accepted)
    });
    testbed.run_for(SETTLING_TIME);
    testbed.kill(migration.process);
    testbed.failed_targets = vec![TARGET];
    let replacement = testbed.start_migration(OTHER_TARGET, &[]);
    testbed.wait_until("the home retires", |testbed| {
        matches!(testbed.get_lifecycles(TARGET)[0], Lifecycle::Retired { .. })
    });
    testbed.kill(replacement.process);
    testbed.world.borrow_mut().cluster.release(rule);
    testbed.wait_until("the cache array is active", |testbed| {
        testbed.get_lifecycles(TARGET)[CACHE] == Lifecycle::Active
    });
    let rule = hide_arrays(&testbed, TARGET, &[0]);
    assert!(testbed.spend_all(TARGET).is_err());
    remove_rule(&testbed, rule);
    testbed.migrate(OTHER_TARGET).unwrap();
    assert_only_serving_volume(&mut testbed, OTHER_TARGET);
}

/// Such a command replaces a target through its leading array, and leaves no other trace.
#[test]
fn an_owner_of_protocol_version_4_makes_the_successor_immutable() {
    for kind in [MessageKind::ChangeLifecycle, MessageKind::Attach] {
        let mut testbed = start_testbed(true, 2, 0);
        let rule =
            testbed.world.borrow_mut().cluster.hold_messages(move |envelope| envelope.get_kind() == kind);
        testbed.convert_held_message = Some(convert_to_version_4);
        // The first retires the source, and the second attaches it afterwards.
        (0..2).for_each(|_| crash_before_activation(&mut testbed));
        remove_rule(&testbed, rule);
        crash_before_activation(&mut testbed);
        let rule = hide_arrays(&testbed, TARGET, &[CACHE]);
        testbed.failed_targets = vec![TARGET];
        let result = testbed.migrate(OTHER_TARGET);
        assert!(matches!(result, Err(MigrationError::ImmutableSuccessor { .. })), "{result:?}");
        request_successor_change(&testbed);
        testbed.run_for(SETTLING_TIME);
        remove_rule(&testbed, rule);
        testbed.failed_targets.clear();
        testbed.migrate(TARGET).unwrap();
        testbed.assert_migrated(TARGET);
    }
}

/// Asks as the owner, like a replacement whose probe was stale.
fn request_successor_change(testbed: &Testbed) {
    let world = &mut *testbed.world.borrow_mut();
    let array = *world.arrays[SOURCE].last().unwrap();
    let record = world.cluster.get_record(array).clone();
    let lifecycle = Lifecycle::Retired { successor: Some(world.volumes[OTHER_TARGET].id) };
    let request = ChangeLifecycle { lifecycle, challenge: None, allows_successor_change: true };
    for member in world.cluster.get_members(array) {
        let message = Message { segment: record.segment, body: Body::ChangeLifecycle(request) };
        world.cluster.deliver(Envelope {
            from: NodeId::from_key(record.owner.unwrap().key),
            to: member,
            message,
        });
    }
}

#[test]
fn a_source_member_of_protocol_version_4_stops_a_change_of_the_successor() {
    let mut testbed = start_testbed(true, 2, 0);
    crash_before_activation(&mut testbed);
    lose_home(&mut testbed, TARGET, CACHE);
    let member = list_members(&testbed, SOURCE, 0)[0];
    (testbed.world.borrow_mut().cluster).hold_messages(move |envelope| {
        envelope.from == member && envelope.get_kind() == MessageKind::Presence
    });
    testbed.convert_held_message = Some(convert_to_version_4);
    testbed.failed_targets = vec![TARGET];
    let result = testbed.migrate(OTHER_TARGET);
    assert!(matches!(result, Err(MigrationError::ImmutableSuccessor { .. })), "{result:?}");
}

/// Success would let `down` erase that volume.
#[test]
fn an_unrelated_volume_does_not_pass_for_an_aborted_target() {
    let mut testbed = start_testbed(true, 2, 0);
    testbed.migrate(TARGET).unwrap();
    testbed.failed_targets = vec![OTHER_TARGET];
    let result = testbed.migrate(TARGET);
    assert!(matches!(result, Err(MigrationError::WrongLifecycle { .. })), "{result:?}");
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
fn no_later_attempt_copies_the_sectors_that_a_lost_home_0_may_have_served() {
    let mut testbed = start_testbed(false, 2, 0);
    crash_before_activation(&mut testbed);
    testbed.failed_targets = vec![TARGET];
    let rule = hide_arrays(&testbed, TARGET, &[0]);
    let result = testbed.migrate(OTHER_TARGET);
    assert!(matches!(result, Err(MigrationError::Interrupted { .. })), "a silent home is listed: {result:?}");
    remove_rule(&testbed, rule);
    lose_home(&mut testbed, TARGET, 0);
    let sectors = list_home_sectors(&testbed, TARGET, 0);
    let expected = MigrationError::PossiblyStaleSectors { sectors: sectors.clone() };
    assert_eq!(testbed.migrate(OTHER_TARGET), Err(expected));
    let replacement = testbed.start_migration(OTHER_TARGET, &sectors);
    testbed.wait_until("the activation begins", |_| *replacement.step.borrow() == Some(Step::Activate));
    testbed.kill(replacement.process);
    testbed.failed_targets.clear();
    testbed.migrate(OTHER_TARGET).unwrap();
    assert_other_sectors_serve(&mut testbed, OTHER_TARGET, sectors);
}

/// A signer that finds one aborted home gives the active ones the same lifecycle.
#[test]
fn a_home_that_has_served_does_not_pass_for_an_aborted_one() {
    let mut testbed = start_testbed(false, 2, 0);
    testbed.migrate(TARGET).unwrap();
    testbed.spend_all(TARGET).unwrap();
    let lifecycle = Lifecycle::Retired { successor: Some(testbed.world.borrow().volumes[SOURCE].id) };
    testbed
        .run_signer(TARGET, async move |signer| signer.connection.change_lifecycle(lifecycle).await)
        .unwrap();
    lose_home(&mut testbed, TARGET, 0);
    testbed.failed_targets = vec![TARGET];
    let sectors = list_home_sectors(&testbed, TARGET, 0);
    let replacement = testbed.start_migration(OTHER_TARGET, &sectors);
    let result = testbed.wait_for_result(&replacement.result);
    assert!(matches!(result, Err(MigrationError::Interrupted { step: Step::Probe(_), .. })), "{result:?}");
}

#[test]
fn without_the_cache_array_only_the_sectors_of_an_active_or_lost_home_are_given_up() {
    for is_home_active in [true, false] {
        let shapes = [VolumeShape { capacity: CAPACITY, home_count: 2, has_cache: true }; 3];
        let mut testbed = Testbed::start(ClusterConfig::new(4, 1), &shapes);
        if is_home_active {
            crash_in_activation(&mut testbed, &[1]);
        } else {
            crash_before_activation(&mut testbed);
            lose_home(&mut testbed, TARGET, 0);
        }
        lose_home(&mut testbed, TARGET, 2);
        testbed.failed_targets = vec![TARGET];
        let sectors = list_home_sectors(&testbed, TARGET, 0);
        let expected = MigrationError::PossiblyStaleSectors { sectors: sectors.clone() };
        assert_eq!(testbed.migrate(OTHER_TARGET), Err(expected));
        let replacement = testbed.start_migration(OTHER_TARGET, &sectors);
        testbed.wait_for_result(&replacement.result).unwrap();
        assert_other_sectors_serve(&mut testbed, OTHER_TARGET, sectors);
    }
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

/// Open: that owner may have replaced the target (`journal/bugs/target-lost-its-leading-array.md`).
#[test]
#[should_panic(expected = "no volume serves")]
fn a_target_without_its_cache_array_is_replaced_after_an_owner_of_protocol_version_4() {
    let mut testbed = start_testbed(true, 2, 0);
    crash_before_activation(&mut testbed);
    let rule = testbed
        .world
        .borrow_mut()
        .cluster
        .hold_messages(|envelope| envelope.get_kind() == MessageKind::Attach);
    testbed.convert_held_message = Some(convert_to_version_4);
    crash_before_activation(&mut testbed);
    remove_rule(&testbed, rule);
    lose_home(&mut testbed, TARGET, CACHE);
    testbed.failed_targets = vec![TARGET];
    assert!(testbed.migrate(OTHER_TARGET).is_ok(), "no volume serves");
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
