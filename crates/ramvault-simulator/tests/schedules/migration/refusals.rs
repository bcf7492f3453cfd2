//! What a migration refuses, what it does about unreadable sectors, and a retirement without a successor.

use std::time::Duration;

use ramvault_protocol::message::{Body, ChangeLifecycle};
use ramvault_protocol::migration::{Attachment, MigrationError, Side, Step};
use ramvault_protocol::volume::{InvalidArgument, VolumeError, WriteRouting};
use ramvault_protocol::{Lifecycle, Message};
use ramvault_simulator::{ClusterConfig, Envelope, MessageKind, NodeId};

use super::lost_sectors::{assert_lost_in_target, corrupt_sector};
use super::signer::spend_all;
use super::simulation::VolumeShape;
use super::testbed::{CAPACITY, SOURCE, Testbed};
use super::{TARGET, start_testbed};
use crate::script::SETTLING_TIME;

pub const RETIRED: Lifecycle = Lifecycle::Retired { successor: None };
pub const RETIRED_ERROR: VolumeError =
    VolumeError::InvalidArgument(InvalidArgument::InactiveVolume { lifecycle: RETIRED });

pub(super) fn list_epochs(testbed: &Testbed, volume: usize) -> Vec<u32> {
    let simulation = testbed.simulation.borrow();
    simulation.arrays[volume].iter().map(|&array| simulation.cluster.get_record(array).get_epoch()).collect()
}

pub fn list_members(testbed: &Testbed, volume: usize, array: usize) -> Vec<NodeId> {
    let simulation = testbed.simulation.borrow();
    simulation.cluster.get_members(simulation.arrays[volume][array])
}

#[track_caller]
fn assert_refusal(testbed: &mut Testbed, target: usize, expected: MigrationError<VolumeError>) {
    let epochs = [SOURCE, target].map(|volume| list_epochs(testbed, volume));
    assert_eq!(testbed.migrate(target), Err(expected));
    assert_eq!([SOURCE, target].map(|volume| list_epochs(testbed, volume)), epochs, "a signer was fenced");
}

#[test]
fn an_unsuitable_target_is_refused_before_any_signer_is_fenced() {
    let shapes =
        [0, 0, 1].map(|missing_count| VolumeShape { capacity: CAPACITY - missing_count, home_count: 1 });
    let mut testbed = Testbed::start(ClusterConfig::new(10, 3), &shapes);
    assert_refusal(&mut testbed, SOURCE, MigrationError::SameVolume);
    assert_refusal(
        &mut testbed,
        2,
        MigrationError::TargetTooSmall { expected: CAPACITY, actual: CAPACITY - 1 },
    );
    let active_volume = testbed.simulation.borrow_mut().create_volume(shapes[0], None);
    assert_refusal(&mut testbed, active_volume, MigrationError::TargetNotImporting);
}

#[test]
fn a_signer_that_attaches_after_the_probe_stops_a_migration_to_a_target_with_a_higher_epoch() {
    let mut testbed = start_testbed(1, 1, 0);
    for _ in 0..3 {
        let migration = testbed.run_migration_until(TARGET, Step::Attach(Side::Source));
        testbed.kill(migration.process);
    }
    let migration = testbed.run_migration_until(TARGET, Step::Attach(Side::Target));
    testbed.pause_during(migration.process, |testbed| testbed.spend_all(SOURCE)).unwrap();
    let epochs = list_epochs(&testbed, SOURCE);
    let result = testbed.wait_for_result(&migration.result);
    assert!(matches!(result, Err(MigrationError::OutdatedProbe { side: Side::Source, .. })), "{result:?}");
    assert_eq!(list_epochs(&testbed, SOURCE), epochs);
}

#[test]
fn a_retirement_is_permanent_and_survives_the_replacement_of_every_member() {
    let mut testbed = start_testbed(1, 1, 0);
    let result = testbed.run_signer(SOURCE, async |signer| {
        signer.connection.change_lifecycle(RETIRED).await?;
        Ok(signer.spend(0).await)
    });
    assert_eq!(result, Ok(Err(RETIRED_ERROR)));
    let arrays = testbed.simulation.borrow().arrays[SOURCE].clone();
    for (array, slot) in arrays.into_iter().flat_map(|array| (0..5).map(move |slot| (array, slot))) {
        testbed.simulation.borrow_mut().cluster.restart_member(array, slot);
        testbed.wait_until("the slot refills", |testbed| {
            testbed.simulation.borrow().cluster.get_down_slots(array).is_empty()
        });
    }
    assert_eq!(testbed.spend_all(SOURCE), Err(RETIRED_ERROR));
    assert_refusal(
        &mut testbed,
        TARGET,
        MigrationError::WrongLifecycle { side: Side::Source, lifecycle: RETIRED },
    );
}

#[test]
fn the_owner_of_a_retired_array_cannot_activate_it() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    testbed.kill(migration.process);
    let cluster = &mut testbed.simulation.borrow_mut().cluster;
    let record = cluster.get_record(0).clone();
    for member in cluster.get_members(0) {
        let request = ChangeLifecycle { lifecycle: Lifecycle::Active, challenge: Some(cluster.get_time()) };
        let message = Message { segment: record.segment, body: Body::ChangeLifecycle(request) };
        cluster.deliver(Envelope { from: NodeId::from_key(record.owner.unwrap().key), to: member, message });
    }
    cluster.run_for(SETTLING_TIME);
    assert_eq!(*cluster.get_record(0), record);
    assert!(cluster.get_members(0).into_iter().all(|member| !cluster.get_status(member).is_sealed));
}

/// The signer would attach to a retired volume, or the retirement would commit after its writes.
#[test]
fn an_attach_that_shares_a_seal_with_a_retirement_cancels_it() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Retire);
    let probes = testbed
        .simulation
        .borrow_mut()
        .cluster
        .hold_messages(|envelope| envelope.get_kind() == MessageKind::Probe);
    let (_, result) = testbed.start_signer(SOURCE, spend_all);
    testbed.run_for(Duration::from_millis(500));
    testbed.simulation.borrow_mut().cluster.release(probes);
    assert_eq!(testbed.wait_for_result(&result), Ok(()));
    let result = testbed.wait_for_result(&migration.result);
    assert!(matches!(result, Err(MigrationError::Interrupted { step: Step::Retire, .. })), "{result:?}");
    testbed.run_for(SETTLING_TIME);
    assert_eq!(testbed.get_lifecycles(SOURCE), [Lifecycle::Active; 3]);
}

/// A signer gives up for good when it is told that the volume is importing.
#[test]
fn a_member_that_missed_the_activation_does_not_turn_a_signer_away() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Activate);
    let late_member = list_members(&testbed, TARGET, 1)[4];
    let is_attach = |envelope: &Envelope| envelope.get_kind() == MessageKind::Attach;
    let attaches = testbed.simulation.borrow_mut().cluster.hold_messages(is_attach);
    let result = testbed.pause_during(migration.process, |testbed| {
        let (_, result) = testbed.start_signer(TARGET, spend_all);
        testbed.wait_until("the signer asks the late member", |testbed| {
            testbed
                .simulation
                .borrow()
                .cluster
                .iter_held()
                .any(|held| is_attach(held) && held.to == late_member)
        });
        testbed.simulation.borrow_mut().cluster.drop_messages(move |envelope| envelope.to == late_member);
        result
    });
    testbed.wait_for_result(&migration.result).unwrap();
    assert_ne!(
        testbed.simulation.borrow().cluster.get_status(late_member).record.lifecycle,
        Lifecycle::Active
    );
    testbed.simulation.borrow_mut().cluster.deliver_held(|envelope| envelope.to == late_member);
    testbed.run_for(Duration::from_millis(100));
    testbed.simulation.borrow_mut().cluster.release(attaches);
    assert_eq!(testbed.wait_for_result(&result), Ok(()));
}

#[track_caller]
fn assert_discard_is_explicit(testbed: &mut Testbed, expected_sectors: &[u64]) {
    let result = testbed.migrate(TARGET);
    let is_expected = matches!(&result, Err(MigrationError::UnreadableSectors { sectors, .. }) if sectors == expected_sectors);
    assert!(is_expected, "{result:?}");
    assert_eq!(testbed.get_lifecycles(SOURCE), [Lifecycle::Active; 3]);

    let migration = testbed.start_migration(TARGET, expected_sectors);
    testbed.wait_for_result(&migration.result).unwrap();
    assert_lost_in_target(testbed, expected_sectors);
    assert!(matches!(testbed.spend_all(SOURCE), Err(VolumeError::InvalidArgument(_))));
}

/// Leaves no line in the source's cache array, and no spare.
pub fn write_back(testbed: &mut Testbed) {
    testbed.write_routing = WriteRouting::AlwaysDirect;
    let result = testbed.run_signer(SOURCE, async |signer| {
        spend_all(signer).await?;
        signer.connection.wait_for(|state| state.is_idle().then_some(())).await;
        Ok(())
    });
    result.unwrap();
    testbed.write_routing = WriteRouting::Automatic;
    testbed.run_for(SETTLING_TIME);
}

#[test]
fn a_silent_home_is_not_reported_as_corrupt_beside_a_corrupt_sector() {
    let mut testbed = start_testbed(1, 1, 0);
    write_back(&mut testbed);
    let location = testbed.simulation.borrow().volumes[SOURCE].layout.locate_sector(0).unwrap();
    corrupt_sector(&mut testbed, SOURCE, 0);
    let members = list_members(&testbed, SOURCE, 1 - location.home);
    testbed.simulation.borrow_mut().cluster.isolate(&members);
    let result = testbed.migrate(TARGET);
    assert!(
        matches!(result, Err(MigrationError::UnreadableSectors { cause: VolumeError::Unavailable(_), .. })),
        "{result:?}"
    );
}

#[test]
fn the_sectors_of_a_lost_home_are_named_and_stop_the_migration_until_they_are_given_up() {
    let mut testbed = start_testbed(1, 1, 0);
    write_back(&mut testbed);
    list_members(&testbed, SOURCE, 1)
        .into_iter()
        .for_each(|member| testbed.simulation.borrow_mut().cluster.kill(member));
    let layout = testbed.simulation.borrow().volumes[SOURCE].layout.clone();
    let sectors: Vec<_> =
        (0..CAPACITY).filter(|&sector| layout.locate_sector(sector).unwrap().home == 1).collect();
    assert_discard_is_explicit(&mut testbed, &sectors);
}
