//! A whole signer beside real members, of which 4 to 6 crash at once.

use std::ops::Range;
use std::time::Duration;

use ramvault_codec::{Geometry, SecretBytes};
use ramvault_protocol::volume::{
    AttachCondition, Corruption, LostSector, Operation, Outcome, SectorWrite, VolumeConfig, VolumeError,
    VolumeState, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{Lifecycle, RecordFormat, Timestamp, Version};
use ramvault_simulator::{Cluster, ClusterConfig, FIRST_RELEASE, MessageKind};

use crate::old_sessions::deliver_held_in_version;
use crate::script::{SECTOR, SETTLING_TIME, carries_entry, match_kind};
use crate::scripted_signer::{CACHE_ARRAY, Signer, create_volume_config};

const HOME: usize = 0;
const INTACT_SECTOR: u64 = SECTOR as u64 + 1;

fn start_cluster() -> Cluster {
    let cache_geometry = Some(Geometry::new(7, 6, 64).unwrap());
    Cluster::new(ClusterConfig { cache_geometry, ..create_volume_config() })
}

fn restart_members(cluster: &mut Cluster, array: usize, slots: Range<usize>) {
    slots.for_each(|slot| _ = cluster.restart_member(array, slot));
}

/// Commits the counters 1 and 2, the second without slots 10 to 12. Then it kills the first `loss_count` cache members,
/// which leaves 2 undecodable. Returns the signer and that version.
fn lose_last_write(cluster: &mut Cluster, loss_count: usize) -> (Signer, VolumeVersion) {
    let mut signer = Signer::attach(cluster);
    signer.update_counter(cluster, 1);
    let members = cluster.get_members(CACHE_ARRAY);
    let rule = cluster.isolate(&members[10..]);
    let version = signer.update_counter(cluster, 2);
    members[..loss_count].iter().for_each(|&member| cluster.kill(member));
    cluster.remove_rule(rule);
    (signer, version)
}

fn run_signer(cluster: &mut Cluster, signer: &mut Signer) {
    signer.run_until(cluster, SETTLING_TIME, |_| false);
}

fn crash_signer(cluster: &mut Cluster, signer: &Signer) {
    signer.get_writers().into_iter().for_each(|writer| cluster.kill(writer));
}

fn recover_home(cluster: &mut Cluster) {
    let members = cluster.get_members(HOME);
    restart_members(cluster, HOME, 0..6);
    cluster.order_recovery(HOME, &members[..6]);
}

#[track_caller]
fn assert_only_one_sector_is_lost(cluster: &mut Cluster, version: impl Into<Option<VolumeVersion>>) {
    let mut signer = Signer::attach(cluster);
    let errors = (0..signer.volume.get_layout().capacity()).filter_map(|sector| {
        let read = signer.submit(Operation::Read { sector });
        signer.wait_for_result(cluster, read, SETTLING_TIME).expect("the read ends").err()
    });
    let expected = LostSector { sector: SECTOR.into(), version: version.into() };
    assert_eq!(Vec::from_iter(errors), [VolumeError::Corrupt(Corruption::LostSector(expected))]);
}

#[test]
fn a_live_signer_restores_an_acknowledged_write_that_the_cache_array_has_lost() {
    for loss_count in 4..=6 {
        let mut cluster = start_cluster();
        let (mut signer, version) = lose_last_write(&mut cluster, loss_count);
        restart_members(&mut cluster, CACHE_ARRAY, 0..loss_count);
        run_signer(&mut cluster, &mut signer);
        crash_signer(&mut cluster, &signer);
        assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster), (version, 2));
    }
}

#[test]
fn a_write_that_is_open_at_the_seal_has_an_unknown_outcome_and_the_next_one_commits() {
    let mut cluster = start_cluster();
    let (mut signer, version) = lose_last_write(&mut cluster, 6);
    let write = signer.submit_write(version, 3);
    restart_members(&mut cluster, CACHE_ARRAY, 0..6);
    let result = signer.wait_for_result(&mut cluster, write, SETTLING_TIME);
    assert!(matches!(result, Some(Err(VolumeError::OutcomeUnknown(_)))), "{result:?}");
    let version = signer.update_counter(&mut cluster, 4);
    assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster), (version, 4));
}

#[test]
fn a_standby_does_not_fence_a_signer_before_that_has_restored_its_writes() {
    let mut cluster = start_cluster();
    let mut owner = Signer::attach(&mut cluster);
    let version = owner.update_counter(&mut cluster, 1);
    owner.submit(Operation::WaitErased { sector: SECTOR.into(), version });
    run_signer(&mut cluster, &mut owner);
    let (writer, next_version) = (owner.get_writers()[HOME], Version(cluster.get_commit(HOME).0 + 1));
    cluster.hold_messages(move |envelope| envelope.from == writer && carries_entry(envelope, next_version));
    recover_home(&mut cluster);
    assert!(
        owner.run_until(&mut cluster, SETTLING_TIME, |owner| owner.volume.get_counters().rewrite_count > 0)
    );
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    for round in 0..2_000 {
        for signer in [&mut owner, &mut standby] {
            signer.run_until(
                &mut cluster,
                Duration::from_micros(if round < 1_000 { 20 } else { 2_000 }),
                |_| false,
            );
        }
        if round == 1_000 {
            cluster.heal();
        }
    }
    assert_eq!(standby.read_counter(&mut cluster), (version, 1));
}

#[test]
fn only_an_undecodable_write_refuses_if_the_signer_crashes_too() {
    let mut cluster = start_cluster();
    let (signer, version) = lose_last_write(&mut cluster, 4);
    crash_signer(&mut cluster, &signer);
    restart_members(&mut cluster, CACHE_ARRAY, 0..4);
    assert_only_one_sector_is_lost(&mut cluster, version);
}

#[test]
fn a_successor_proves_the_copy_that_a_signer_sent_home_before_the_seal() {
    let mut cluster = start_cluster();
    let (mut signer, version) = lose_last_write(&mut cluster, 6);
    // The simulated network reports no disconnect, so only a request shows the loss.
    signer.submit(Operation::Read { sector: SECTOR.into() });
    run_signer(&mut cluster, &mut signer);
    crash_signer(&mut cluster, &signer);
    restart_members(&mut cluster, CACHE_ARRAY, 0..6);
    assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster), (version, 2));
}

#[test]
fn a_recovered_home_gets_back_only_what_a_live_signer_has() {
    for is_signer_live in [true, false] {
        let mut cluster = start_cluster();
        let mut signer = Signer::attach(&mut cluster);
        let version = signer.update_counter(&mut cluster, 1);
        // Both reach the home, and leave no line.
        signer.submit(Operation::WaitErased { sector: SECTOR.into(), version });
        signer.submit(Operation::Write(SectorWrite {
            sector: (SECTOR + 1).into(),
            body: None,
            expected_version: None,
        }));
        run_signer(&mut cluster, &mut signer);
        if !is_signer_live {
            crash_signer(&mut cluster, &signer);
            recover_home(&mut cluster);
            cluster.run_for(SETTLING_TIME);
            assert_only_one_sector_is_lost(&mut cluster, version);
            continue;
        }
        recover_home(&mut cluster);
        run_signer(&mut cluster, &mut signer);
        assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster), (version, 1));
    }
}

#[test]
fn a_new_signer_gives_a_line_without_a_header_its_header_once() {
    let mut cluster = start_cluster();
    let mut predecessor = Signer::attach(&mut cluster);
    let writes = cluster.hold_messages(match_kind(MessageKind::Write));
    predecessor.submit_write(VolumeVersion::UNWRITTEN, 1);
    predecessor.run_until(&mut cluster, Duration::from_millis(100), |_| false);
    deliver_held_in_version(&mut cluster, 5, |_| true);
    cluster.remove_rule(writes);
    let (version, _) = predecessor.read_counter(&mut cluster);
    for expected_count in [1, 0] {
        let mut signer = Signer::attach(&mut cluster);
        run_signer(&mut cluster, &mut signer);
        assert_eq!(signer.volume.get_counters().rewrite_count, expected_count);
        assert_eq!(signer.read_counter(&mut cluster), (version, 1));
    }
}

/// The dead member could have the missing shard, so each load of the first sector times out.
#[test]
fn a_restore_passes_a_lost_body_while_a_further_member_is_dead() {
    let mut cluster = start_cluster();
    let mut predecessor = Signer::attach(&mut cluster);
    let (kept_sector, body_bytes) = (u64::from(SECTOR) + 5, predecessor.volume.get_layout().body_bytes());
    for sector in [SECTOR.into(), kept_sector] {
        let body = Some(std::sync::Arc::new(SecretBytes::zeroed(body_bytes).into()));
        let write =
            predecessor.submit(Operation::Write(SectorWrite { sector, body, expected_version: None }));
        let Some(Ok(Outcome::Written(version))) =
            predecessor.wait_for_result(&mut cluster, write, SETTLING_TIME)
        else {
            panic!("the write of sector {sector} failed");
        };
        predecessor.submit(Operation::WaitErased { sector, version });
        run_signer(&mut cluster, &mut predecessor);
    }
    let mut config = VolumeConfig { keep_volume_in_memory: false, ..VolumeConfig::default() };
    config.limits.preload_sectors = 1;
    let mut signer = Signer::attach_with_config(&mut cluster, config);
    signer.submit(Operation::Read { sector: kept_sector });
    run_signer(&mut cluster, &mut signer);

    let members = cluster.get_members(HOME);
    let joiners = Vec::from_iter((0..4).map(|slot| cluster.restart_member(HOME, slot)));
    let receivers = joiners.clone();
    cluster.drop_messages(move |envelope| {
        receivers.contains(&envelope.to) && envelope.get_kind() == MessageKind::FetchReply
    });
    cluster.order_recovery(HOME, &members[..4]);
    cluster.run_for(SETTLING_TIME);
    cluster.kill(joiners[0]);
    signer.submit(Operation::Read { sector: SECTOR.into() });
    run_signer(&mut cluster, &mut signer);
    assert_eq!((signer.volume.get_unrestored_count(), signer.volume.get_counters().rewrite_count), (0, 1));
}

/// The schedule of seed 4105122558 on d18e6e69. A signer of protocol version 5 writes no headers.
#[test]
fn a_standby_repeats_its_label_check_after_a_majority_seal() {
    let (mut cluster, config) = (start_cluster(), VolumeConfig::default());
    cluster.admit_version_5_writes();
    let mut owner =
        Signer::begin_attach_with(&mut cluster, config.clone(), Cluster::start_writer_in_version_5);
    owner.update_counter(&mut cluster, 1);
    let members = cluster.get_members(CACHE_ARRAY);
    let late_members = members[10..].to_vec();
    cluster.drop_messages(move |envelope| {
        late_members.contains(&envelope.to) && carries_entry(envelope, Version(2))
    });
    let member_isolation = cluster.isolate(&members[10..]);
    owner.update_counter(&mut cluster, 2);

    // The label check passes, and the attach then waits for the home.
    let mut standby = Signer::begin_attach(&mut cluster, config);
    let home_isolation = cluster.isolate(&[standby.get_writers()[HOME]]);
    standby.run_until(&mut cluster, Duration::from_millis(100), |_| false);
    restart_members(&mut cluster, CACHE_ARRAY, 0..6);
    cluster.remove_rule(member_isolation);
    standby.run_until(&mut cluster, SETTLING_TIME, |_| false);
    let record = cluster.get_record(CACHE_ARRAY);
    assert!(record.majority_segment.0 > 0, "the cache array has had no majority seal");
    let expected = record.owner;

    cluster.remove_rule(home_isolation);
    standby.run_until(&mut cluster, SETTLING_TIME, |_| false);
    assert_eq!(cluster.get_record(CACHE_ARRAY).owner, expected, "the signer with the only copy was fenced");
    assert_eq!(owner.read_counter(&mut cluster).1, 2);
    owner.update_counter(&mut cluster, 3);
    assert_eq!(standby.read_counter(&mut cluster).1, 3);
}

/// The schedules of seeds 4102005884 and 4103006051 on 5bf34ebc.
#[test]
fn an_upgrade_and_a_majority_seal_keep_the_writes_of_a_version_5_signer() {
    for (array, write_routing) in
        [(HOME, WriteRouting::AlwaysDirect), (CACHE_ARRAY, WriteRouting::AlwaysCache)]
    {
        let (cache_geometry, release) = (Some(Geometry::new(7, 6, 64).unwrap()), FIRST_RELEASE + 1);
        let mut cluster = Cluster::new(ClusterConfig {
            cache_geometry,
            initial_release: release,
            ..create_volume_config()
        });
        let config = VolumeConfig { write_routing, ..VolumeConfig::default() };
        let mut owner = Signer::begin_attach_with(&mut cluster, config, Cluster::start_writer_in_version_5);
        let version = owner.update_counter(&mut cluster, 1);
        run_signer(&mut cluster, &mut owner);
        crash_signer(&mut cluster, &owner);
        for array in [HOME, CACHE_ARRAY] {
            assert_eq!(cluster.get_record(array).format, RecordFormat::V5);
            cluster.request_min_release(cluster.get_members(array)[0], release);
            cluster.wait_until("the format rises", |cluster| {
                cluster.get_record(array).format == RecordFormat::V6
            });
        }
        cluster.run_for(SETTLING_TIME);

        let members = cluster.get_members(array);
        // A home keeps a stable sector only through three losses, and a cache array through six.
        restart_members(&mut cluster, array, 0..4);
        cluster.order_recovery(array, &members[..4]);
        cluster.run_for(SETTLING_TIME);
        assert!(cluster.get_record(array).majority_segment.0 > 0, "array {array} has had no majority seal");
        if array == HOME {
            // No header names its version.
            assert_only_one_sector_is_lost(&mut cluster, None);
        } else {
            assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster), (version, 1));
        }
    }
}

/// Members of release 0.4.0 stored the line of a signer of protocol version 5, and that signer has crashed.
fn lose_headerless_line(cluster: &mut Cluster) {
    cluster.admit_version_5_writes();
    let mut owner =
        Signer::begin_attach_with(cluster, VolumeConfig::default(), Cluster::start_writer_in_version_5);
    let body = Some(std::sync::Arc::new(SecretBytes::zeroed(owner.volume.get_layout().body_bytes()).into()));
    run_signer(cluster, &mut owner);
    owner.submit(Operation::Write(SectorWrite { sector: INTACT_SECTOR, body, expected_version: None }));
    run_signer(cluster, &mut owner);
    let members = cluster.get_members(CACHE_ARRAY);
    let late_members = members[10..].to_vec();
    cluster.drop_messages(move |envelope| {
        late_members.contains(&envelope.to) && carries_entry(envelope, Version(2))
    });
    let isolation = cluster.isolate(&members[10..]);
    owner.update_counter(cluster, 1);
    run_signer(cluster, &mut owner);
    restart_members(cluster, CACHE_ARRAY, 0..6);
    cluster.remove_rule(isolation);
    run_signer(cluster, &mut owner);
    crash_signer(cluster, &owner);
    cluster
        .get_members(CACHE_ARRAY)
        .into_iter()
        .for_each(|member| cluster.set_owner_connected(member, false));
    assert!(
        cluster.get_record(CACHE_ARRAY).majority_segment.0 > 0,
        "the cache array has had no majority seal"
    );
}

/// No survivor knows the line's sector, so no sector is provably current (journal/upgrade-window.md).
#[test]
#[should_panic(expected = "progress: the signer did not attach")]
fn a_signer_attaches_after_release_4_has_lost_a_line_without_a_header() {
    let mut cluster = start_cluster();
    lose_headerless_line(&mut cluster);
    Signer::attach(&mut cluster);
}

#[test]
fn a_salvage_reads_the_other_lines_beside_a_lost_line_without_a_header() {
    let mut cluster = start_cluster();
    lose_headerless_line(&mut cluster);
    let mut signer = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let condition = AttachCondition { epoch: 2, lifecycles: vec![Some(Lifecycle::Active); 2] };
    let layout = signer.volume.get_layout().clone();
    signer.volume = VolumeState::for_salvage(layout, VolumeConfig::default(), condition, Timestamp::ZERO);
    run_signer(&mut cluster, &mut signer);
    let read = signer.submit(Operation::Read { sector: INTACT_SECTOR });
    let result = signer.wait_for_result(&mut cluster, read, SETTLING_TIME);
    assert!(matches!(&result, Some(Ok(Outcome::Read(value))) if value.version.epoch == 1), "{result:?}");
    assert_eq!(signer.read_counter(&mut cluster), (VolumeVersion::UNWRITTEN, 0));
}

/// `status` reports each damaged cell as a lost sector.
#[test]
fn a_tombstone_is_not_reported_as_lost_after_a_recovery_without_a_signer() {
    let mut cluster = start_cluster();
    let mut predecessor = Signer::attach(&mut cluster);
    predecessor.update_counter(&mut cluster, 1);
    predecessor.submit(Operation::Write(SectorWrite {
        sector: SECTOR.into(),
        body: None,
        expected_version: None,
    }));
    run_signer(&mut cluster, &mut predecessor);
    crash_signer(&mut cluster, &predecessor);
    recover_home(&mut cluster);
    cluster.run_for(SETTLING_TIME);

    let mut signer = Signer::attach(&mut cluster);
    for sector in 0..signer.volume.get_layout().capacity() {
        let read = signer.submit(Operation::Read { sector });
        let result = signer.wait_for_result(&mut cluster, read, SETTLING_TIME);
        assert!(matches!(result, Some(Ok(_))), "sector {sector}: {result:?}");
    }
    run_signer(&mut cluster, &mut signer);
    let members = cluster.get_members(HOME).into_iter();
    let damaged_count: u64 = members.map(|member| cluster.get_status(member).damaged_count).sum();
    assert_eq!(damaged_count, 0, "members report a lost sector, although every sector is readable");
}

/// The schedule of seed 27021189821 on 5397e833.
#[test]
fn a_write_after_a_seal_that_the_signer_has_missed_succeeds() {
    let mut cluster = start_cluster();
    let mut signer = Signer::attach(&mut cluster);
    let version = signer.update_counter(&mut cluster, 1);
    run_signer(&mut cluster, &mut signer);
    let isolation = cluster.isolate(&signer.get_writers());
    restart_members(&mut cluster, CACHE_ARRAY, 0..6);
    cluster.wait_until_healthy(CACHE_ARRAY);
    assert!(cluster.get_record(CACHE_ARRAY).majority_segment.0 > 0);
    cluster.remove_rule(isolation);

    let write = signer.submit_write(version, 2);
    let result = signer.wait_for_result(&mut cluster, write, SETTLING_TIME);
    let Some(Ok(Outcome::Written(version))) = result else { panic!("the write gave {result:?}") };
    crash_signer(&mut cluster, &signer);
    assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster), (version, 2));
}
