//! A retirement commits only while it is asked for and safe, and nothing is served after it.

use std::time::Duration;

use ramvault_protocol::migration::{Attachment, MigrationError, Step};
use ramvault_protocol::volume::VolumeError;
use ramvault_simulator::{MessageKind, RuleId};

use super::refusals::{RETIRED, list_members};
use super::signer::{Signer, spend_all};
use super::testbed::{CAPACITY, SOURCE, Testbed};
use super::{TARGET, start_testbed};
use crate::script::SETTLING_TIME;

fn hold_messages(testbed: &Testbed, kind: MessageKind) -> RuleId {
    testbed.simulation.borrow_mut().cluster.hold_messages(move |envelope| envelope.get_kind() == kind)
}

/// Cuts every signer off from the source's `array`.
fn hide_array(testbed: &Testbed, array: usize) -> RuleId {
    let members = list_members(testbed, SOURCE, array);
    (testbed.simulation.borrow_mut().cluster)
        .drop_messages(move |envelope| members.contains(&envelope.to) != members.contains(&envelope.from))
}

async fn count_served_sectors(signer: &Signer) -> Result<usize, VolumeError> {
    let mut count = 0;
    for sector in 0..CAPACITY {
        count += usize::from(signer.spend(sector).await.is_ok());
    }
    Ok(count)
}

/// Either the members have the request and cannot seal, or they get it late.
#[test]
fn the_request_of_a_migration_that_gave_up_retires_nothing() {
    for kind in [MessageKind::Probe, MessageKind::ChangeLifecycle] {
        let mut testbed = start_testbed(1, 1, 0);
        let migration = testbed.run_migration_until(TARGET, Step::Verify);
        let rule = hold_messages(&testbed, kind);
        let result = testbed.wait_for_result(&migration.result);
        assert!(matches!(result, Err(MigrationError::Interrupted { step: Step::Retire, .. })), "{result:?}");
        testbed.run_for(Duration::from_secs(3));
        testbed.simulation.borrow_mut().cluster.release(rule);
        testbed.run_for(SETTLING_TIME);
        assert_eq!(testbed.spend_all(SOURCE), Ok(()), "{kind:?}");
    }
}

#[test]
fn a_signer_stops_asking_for_a_retirement_that_has_timed_out() {
    let mut testbed = start_testbed(1, 1, 0);
    let (rule, simulation) =
        (hold_messages(&testbed, MessageKind::ChangeLifecycle), testbed.simulation.clone());
    let result = testbed.run_signer(SOURCE, async move |signer| {
        assert!(signer.connection.change_lifecycle(RETIRED).await.is_err());
        signer.sleep(Duration::from_secs(4)).await;
        simulation.borrow_mut().cluster.release(rule);
        signer.sleep(SETTLING_TIME).await;
        spend_all(signer).await?;
        signer.connection.change_lifecycle(RETIRED).await
    });
    assert_eq!(result, Ok(()));
}

#[test]
fn a_home_that_the_target_loses_after_its_verification_stops_the_retirement() {
    let mut testbed = start_testbed(3, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Verify);
    let layout = testbed.simulation.borrow().volumes[TARGET].layout.clone();
    // The answers for the last copied sector wait until another home is lost.
    let last = layout.locate_sector(super::testbed::DISCARDED_SECTOR).unwrap();
    let members = list_members(&testbed, TARGET, last.home);
    let rule = testbed.simulation.borrow_mut().cluster.hold_messages(move |envelope| {
        members.contains(&envelope.to)
            && matches!(&envelope.message.body, ramvault_protocol::message::Body::Fetch(fetch) if fetch.sectors.contains(&last.index))
    });
    testbed.run_for(Duration::from_millis(200));
    for member in list_members(&testbed, TARGET, (last.home + 1) % layout.home_count()) {
        testbed.simulation.borrow_mut().cluster.kill(member);
    }
    testbed.simulation.borrow_mut().cluster.release(rule);
    assert!(testbed.wait_for_result(&migration.result).is_err());
    assert_eq!(testbed.spend_all(SOURCE), Ok(()));
}

#[test]
fn a_target_that_fails_during_a_stalled_retirement_ends_the_request() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = super::online::start_migration(&mut testbed, TARGET);
    testbed.wait_until("the copy begins", |_| *migration.step.borrow() == Some(Step::Copy));
    let rule = hold_messages(&testbed, MessageKind::ChangeLifecycle);
    testbed.wait_until("the retirement begins", |_| *migration.step.borrow() == Some(Step::Retire));
    for member in list_members(&testbed, TARGET, 0) {
        testbed.simulation.borrow_mut().cluster.kill(member);
    }
    // The retirement is repeated for 15 s.
    testbed.run_for(Duration::from_secs(12));
    testbed.simulation.borrow_mut().cluster.release(rule);
    testbed.run_for(SETTLING_TIME);
    assert_eq!(testbed.spend_all(SOURCE), Ok(()));
}

#[test]
fn the_members_of_a_source_know_of_an_offline_migration_before_its_retirement() {
    let mut testbed = start_testbed(1, 1, 0);
    testbed.run_migration_until(TARGET, Step::Verify);
    for member in list_members(&testbed, SOURCE, 2) {
        assert!(testbed.simulation.borrow().cluster.get_status(member).is_migration_source);
    }
}

/// No message can make the retirement of one volume conditional on the state of another.
#[test]
#[should_panic(expected = "neither volume serves every sector")]
fn a_target_that_is_lost_just_before_the_retirement_leaves_the_source_active() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Retire);
    for member in list_members(&testbed, TARGET, 0) {
        testbed.simulation.borrow_mut().cluster.kill(member);
    }
    let _ = testbed.wait_for_result(&migration.result);
    assert!(
        [SOURCE, TARGET].iter().any(|&volume| testbed.spend_all(volume).is_ok()),
        "neither volume serves every sector"
    );
}

#[test]
fn a_cutover_resumes_after_an_outage_of_the_signers_network() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = super::online::start_migration(&mut testbed, TARGET);
    testbed.wait_until("the retirement begins", |_| *migration.step.borrow() == Some(Step::Retire));
    let writers = testbed.simulation.borrow().writer_processes.clone();
    let rule = (testbed.simulation.borrow_mut().cluster)
        .drop_messages(move |envelope| writers.borrow().contains_key(&envelope.from));
    testbed.run_for(Duration::from_secs(8));
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    testbed.wait_for_result(&migration.result).unwrap().0.unwrap();
    testbed.assert_migrated(TARGET);
}

/// The cache array commits while the call waits for a hidden home, or just after its timeout.
#[test]
fn a_signer_serves_nothing_once_the_cache_array_has_retired() {
    for is_late in [false, true] {
        let mut testbed = start_testbed(1, 1, 0);
        let (rule, simulation) =
            (hold_messages(&testbed, MessageKind::ChangeLifecycle), testbed.simulation.clone());
        hide_array(&testbed, 0);
        let result = testbed.run_signer(SOURCE, async move |signer| {
            let retirement = signer.connection.change_lifecycle(RETIRED);
            if is_late {
                assert!(retirement.await.is_err());
            }
            simulation.borrow_mut().cluster.release(rule);
            signer.sleep(Duration::from_secs(1)).await;
            assert_eq!(simulation.borrow().get_lifecycles(SOURCE)[2], RETIRED);
            count_served_sectors(signer).await
        });
        assert_eq!(result, Ok(0), "is_late: {is_late}");
    }
}

#[test]
fn a_migration_that_waits_for_its_target_after_the_retirement_reports_the_activation() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Retire);
    let members = list_members(&testbed, TARGET, 0);
    let rule =
        testbed.simulation.borrow_mut().cluster.drop_messages(move |envelope| members.contains(&envelope.to));
    testbed.wait_until("the activation is reported", |_| *migration.step.borrow() == Some(Step::Activate));
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    testbed.wait_for_result(&migration.result).unwrap();
    testbed.assert_migrated(TARGET);
}
