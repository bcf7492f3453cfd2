//! A second signer arrives while the first has the only copy of a home.

use std::time::Duration;

use ramvault_protocol::Lifecycle;
use ramvault_protocol::volume::{
    AttachCondition, OfferMode, Operation, SectorWrite, UnavailableCause, VolumeConfig, VolumeError,
    VolumeState, VolumeStatus, VolumeVersion, WriteRouting,
};
use ramvault_simulator::Cluster;

use super::takeover::run_signers;
use crate::script::{SECTOR, SETTLING_TIME};
use crate::scripted_signer::{CACHE_ARRAY, Signer, start_volume_cluster};

const HOME: usize = 0;
const OUTAGE_DURATION: Duration = Duration::from_secs(6);

/// Returns a signer that has the counter 1 in memory, after 6 members of its home have crashed.
fn crash_home_of_idle_signer() -> (Cluster, Signer, VolumeVersion) {
    let mut cluster = start_volume_cluster();
    let config = VolumeConfig { write_routing: WriteRouting::AlwaysDirect, ..VolumeConfig::default() };
    let mut owner = Signer::attach_with_config(&mut cluster, config);
    let version = owner.update_counter(&mut cluster, 1);
    owner.submit(Operation::WaitErased { sector: SECTOR.into(), version });
    owner.run_until(&mut cluster, SETTLING_TIME, |_| false);
    cluster.get_members(HOME)[..6].iter().for_each(|&member| cluster.kill(member));
    (cluster, owner, version)
}

fn recover_home(cluster: &mut Cluster) {
    let members = cluster.get_members(HOME);
    (0..6).for_each(|slot| _ = cluster.restart_member(HOME, slot));
    cluster.order_recovery(HOME, &members[..6]);
}

/// The owner looks dead to the cache array for as long as the successor's attach takes, and then learns of it.
fn take_over_during_outage(cluster: &mut Cluster, owner: &mut Signer) -> Signer {
    let members = cluster.get_members(CACHE_ARRAY);
    members.iter().for_each(|&member| cluster.set_owner_connected(member, false));
    let successor = Signer::attach(cluster);
    members.iter().for_each(|&member| cluster.set_owner_connected(member, true));
    let read = owner.submit(Operation::Read { sector: SECTOR.into() });
    assert_eq!(
        owner.wait_for_result(cluster, read, SETTLING_TIME),
        Some(Err(VolumeError::Fenced { epoch: 2 }))
    );
    successor
}

#[test]
fn a_forced_attach_before_the_recovery_fails_and_names_the_only_copy() {
    let (mut cluster, mut owner, version) = crash_home_of_idle_signer();
    let mut second = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    run_signers(&mut cluster, [&mut owner, &mut second], OUTAGE_DURATION);
    second.volume.handle_timeout(VolumeConfig::default().attach_timeout);
    let expected = VolumeStatus::Failed(VolumeError::Unavailable(UnavailableCause::RestoringSigner));
    assert_eq!(second.volume.get_status(), &expected);
    recover_home(&mut cluster);
    run_signers(&mut cluster, [&mut owner, &mut second], OUTAGE_DURATION);
    assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster), (version, 1));
}

#[test]
fn a_successor_attaches_a_recovered_home_after_the_fenced_signer_has_restored_it() {
    let (mut cluster, mut owner, version) = crash_home_of_idle_signer();
    let mut successor = take_over_during_outage(&mut cluster, &mut owner);
    // The rewrite takes longer than a silent owner may.
    let (writer, next_version) = (owner.get_writers()[HOME], cluster.get_commit(HOME).next());
    let rewrites = cluster.drop_messages(move |envelope| {
        envelope.from == writer && crate::script::carries_entry(envelope, next_version)
    });
    recover_home(&mut cluster);
    run_signers(&mut cluster, [&mut owner, &mut successor], OUTAGE_DURATION);
    assert_eq!((cluster.get_record(HOME).get_epoch(), owner.volume.get_only_copy_count()), (1, 1));
    cluster.remove_rule(rewrites);
    run_signers(&mut cluster, [&mut owner, &mut successor], OUTAGE_DURATION);
    assert_eq!(successor.read_counter(&mut cluster), (version, 1));
    assert_eq!(owner.volume.get_only_copy_count(), 0);
}

#[test]
fn a_signer_that_is_cut_off_during_the_recovery_keeps_its_copy_for_the_version_proof() {
    let (mut cluster, mut owner, version) = crash_home_of_idle_signer();
    let mut successor = take_over_during_outage(&mut cluster, &mut owner);
    let outage = cluster.isolate(&owner.get_writers());
    recover_home(&mut cluster);
    run_signers(&mut cluster, [&mut owner, &mut successor], OUTAGE_DURATION);
    assert_eq!(cluster.get_record(HOME).get_epoch(), 2, "a silent owner blocks the home");
    cluster.remove_rule(outage);
    run_signers(&mut cluster, [&mut owner, &mut successor], OUTAGE_DURATION);
    let copies = owner.volume.take_unrestored_copies();
    let offer = successor.submit(Operation::OfferCopies { copies, mode: OfferMode::Restore });
    successor.wait_for_result(&mut cluster, offer, SETTLING_TIME).unwrap().unwrap();
    assert_eq!(successor.read_counter(&mut cluster), (version, 1));
}

#[test]
fn a_quorum_that_flaps_does_not_restart_the_wait_for_a_hung_owner() {
    let (mut cluster, mut owner, _) = crash_home_of_idle_signer();
    let mut successor = take_over_during_outage(&mut cluster, &mut owner);
    cluster.isolate(&owner.get_writers());
    recover_home(&mut cluster);
    let writer = successor.get_writers()[HOME];
    for _ in 0..8 {
        successor.run_until(&mut cluster, Duration::from_secs(1), |_| false);
        (0..4).for_each(|slot| cluster.report_connection(writer, ramvault_protocol::Slot(slot), false));
    }
    assert_eq!(cluster.get_record(HOME).get_epoch(), 2);
}

#[test]
fn a_call_outlasts_the_wait_for_a_hung_owner_after_a_long_outage() {
    let (mut cluster, mut owner, _) = crash_home_of_idle_signer();
    let mut successor = take_over_during_outage(&mut cluster, &mut owner);
    cluster.isolate(&owner.get_writers());
    let attach_timeout = VolumeConfig::default().attach_timeout;
    successor.run_until(&mut cluster, attach_timeout, |_| false);
    successor.volume.handle_timeout(attach_timeout);
    recover_home(&mut cluster);
    successor.run_until(&mut cluster, Duration::from_millis(1_500), |_| false);
    assert_eq!(cluster.get_record(HOME).get_epoch(), 1, "the wait has ended");
    let read = successor.submit(Operation::Read { sector: u64::from(SECTOR) + 1 });
    // A call to a home that has missed its attach is refused after 100 ms.
    successor.volume.handle_timeout(attach_timeout + Duration::from_millis(200));
    let result = successor.wait_for_result(&mut cluster, read, OUTAGE_DURATION);
    assert!(matches!(result, Some(Ok(_))), "{result:?}");
}

fn offer_copies(cluster: &mut Cluster, owner: &mut Signer, successor: &mut Signer) {
    let copies = owner.volume.take_unrestored_copies();
    assert!(!copies.is_empty(), "the fenced signer has dropped the only copy");
    let offer = successor.submit(Operation::OfferCopies { copies, mode: OfferMode::Restore });
    successor.wait_for_result(cluster, offer, SETTLING_TIME).unwrap().unwrap();
}

/// The notices of a takeover wait for a paused signer, and the home then loses its bodies. With `Automatic`, the signer
/// has the sector as a line, which its successor evicts.
#[test]
fn a_notice_from_before_a_majority_seal_drops_no_copy() {
    for write_routing in [WriteRouting::AlwaysDirect, WriteRouting::Automatic] {
        let mut cluster = start_volume_cluster();
        let mut owner = Signer::attach_with_config(
            &mut cluster,
            VolumeConfig { write_routing, ..VolumeConfig::default() },
        );
        let version = owner.update_counter(&mut cluster, 1);
        owner.run_until(&mut cluster, SETTLING_TIME, |_| false);
        let writers = owner.get_writers();
        let pause = cluster.hold_messages(move |envelope| writers.contains(&envelope.to));
        let mut successor = Signer::attach(&mut cluster);
        let read = owner.submit(Operation::Read { sector: u64::from(SECTOR) + 1 });
        owner.volume.poll_permission_to_drop_values(cluster.get_time());
        owner.run_until(&mut cluster, Duration::from_millis(100), |_| false);
        let outage = cluster.drop_messages(move |envelope| writers.contains(&envelope.from));
        for sector in
            (0..successor.volume.get_layout().capacity()).filter(|&sector| sector != u64::from(SECTOR))
        {
            let body = ramvault_codec::SecretBytes::zeroed(successor.volume.get_layout().body_bytes());
            let write = successor.submit(Operation::Write(SectorWrite {
                sector,
                body: Some(std::sync::Arc::new(body.into())),
                expected_version: None,
            }));
            successor.wait_for_result(&mut cluster, write, SETTLING_TIME).unwrap().unwrap();
        }
        successor.run_until(&mut cluster, SETTLING_TIME, |_| false);
        successor.get_writers().into_iter().for_each(|writer| cluster.kill(writer));
        cluster.get_members(HOME)[..6].iter().for_each(|&member| cluster.kill(member));
        recover_home(&mut cluster);
        cluster.run_for(OUTAGE_DURATION);
        let mut successor = Signer::attach(&mut cluster);
        let lost_read = successor.submit(Operation::Read { sector: SECTOR.into() });
        let result = successor.wait_for_result(&mut cluster, lost_read, SETTLING_TIME);
        assert!(matches!(result, Some(Err(VolumeError::Corrupt(_)))), "{write_routing:?}: {result:?}");

        cluster.release(pause);
        owner.wait_for_result(&mut cluster, read, Duration::from_millis(100));
        cluster.remove_rule(outage);
        run_signers(&mut cluster, [&mut owner, &mut successor], OUTAGE_DURATION);
        offer_copies(&mut cluster, &mut owner, &mut successor);
        assert_eq!(successor.read_counter(&mut cluster), (version, 1));
    }
}

#[test]
fn a_survey_learns_of_the_only_copy_and_a_migration_waits_for_its_restore() {
    let (mut cluster, mut owner, version) = crash_home_of_idle_signer();
    let mut survey = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let layout = survey.volume.get_layout().clone();
    survey.volume = VolumeState::new_survey(layout.clone(), VolumeConfig::default(), Duration::ZERO);
    run_signers(&mut cluster, [&mut owner, &mut survey], OUTAGE_DURATION);
    survey.volume.handle_timeout(VolumeConfig::default().attach_timeout);
    let VolumeStatus::Surveyed(arrays) = survey.volume.get_status() else {
        panic!("the survey has not ended")
    };
    assert!(arrays[CACHE_ARRAY].as_ref().unwrap().has_owner_objection, "the survey misses the only copy");

    // A migration whose survey preceded the crash fences the owner, but leaves it the home until that is restored.
    let mut migration = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let condition = AttachCondition { epoch: 2, lifecycles: vec![None, Some(Lifecycle::Active)] };
    migration.volume =
        VolumeState::with_condition(layout, VolumeConfig::default(), condition, Duration::ZERO);
    run_signers(&mut cluster, [&mut owner, &mut migration], Duration::from_secs(1));
    let (writer, next_version) = (owner.get_writers()[HOME], cluster.get_commit(HOME).next());
    let rewrites = cluster.drop_messages(move |envelope| {
        envelope.from == writer && crate::script::carries_entry(envelope, next_version)
    });
    owner.submit(Operation::Read { sector: SECTOR.into() });
    recover_home(&mut cluster);
    run_signers(&mut cluster, [&mut owner, &mut migration], OUTAGE_DURATION);
    assert_eq!(cluster.get_record(HOME).get_epoch(), 1, "the migration took the home during its restore");
    cluster.remove_rule(rewrites);
    run_signers(&mut cluster, [&mut owner, &mut migration], OUTAGE_DURATION);
    assert_eq!(migration.read_counter(&mut cluster), (version, 1));
}
