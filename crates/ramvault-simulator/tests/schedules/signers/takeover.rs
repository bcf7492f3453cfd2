//! What a standby checks before it fences a connected signer.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::volume::{
    AttachCondition, Operation, VolumeConfig, VolumeState, VolumeStatus, WriteRouting,
};
use ramvault_protocol::{ArrayId, Lifecycle, Role, VolumeId};
use ramvault_simulator::{Cluster, ClusterConfig, MessageKind};

use crate::old_sessions::deliver_held_in_version;
use crate::script::{SETTLING_TIME, SLOT_COUNT, match_kind};
use crate::scripted_signer::{CACHE_ARRAY, Signer, create_volume_config, start_volume_cluster};

const STEP: Duration = Duration::from_millis(1);

pub fn run_signers(cluster: &mut Cluster, mut signers: [&mut Signer; 2], duration: Duration) {
    let end = cluster.get_time() + duration;
    while cluster.get_time() < end {
        signers.iter_mut().for_each(|signer| _ = signer.run_until(cluster, Duration::ZERO, |_| true));
        cluster.run_for(STEP);
    }
}

fn start_idle_owner_and_standby(config: VolumeConfig) -> (Cluster, Signer, Signer) {
    let mut cluster = start_volume_cluster();
    let mut owner = Signer::attach(&mut cluster);
    owner.update_counter(&mut cluster, 1);
    owner.run_until(&mut cluster, SETTLING_TIME, |_| false);
    let standby = Signer::begin_attach(&mut cluster, config);
    (cluster, owner, standby)
}

/// The members of the home have lost their links to each other, and the owner still uses all of them.
fn assert_owner_of_partitioned_home_is_not_fenced(standby_member_count: usize) {
    let mut cluster = start_volume_cluster();
    let config = VolumeConfig { write_routing: WriteRouting::AlwaysDirect, ..VolumeConfig::default() };
    let mut owner = Signer::attach_with_config(&mut cluster, config);
    let version = owner.update_counter(&mut cluster, 1);
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let (members, home_writer) = (cluster.get_members(0), standby.get_writers()[0]);
    cluster.drop_messages(move |envelope| {
        members.contains(&envelope.from) && members.contains(&envelope.to)
            || envelope.from == home_writer && members[standby_member_count..].contains(&envelope.to)
    });
    run_signers(&mut cluster, [&mut owner, &mut standby], VolumeConfig::default().attach_timeout);
    let write = owner.submit_write(version, 2);
    let result = owner.wait_for_result(&mut cluster, write, SETTLING_TIME);
    assert!(matches!(result, Some(Ok(_))), "the owner was fenced: {result:?}");
}

#[test]
fn a_standby_that_misses_a_partitioned_home_does_not_fence_a_signer_that_uses_it() {
    assert_owner_of_partitioned_home_is_not_fenced(9);
}

#[test]
fn a_standby_that_reaches_a_partitioned_home_does_not_fence_a_signer_that_uses_it() {
    assert_owner_of_partitioned_home_is_not_fenced(SLOT_COUNT);
}

/// Drops the messages of each member of the home to the members of higher slots.
fn make_home_links_one_way(cluster: &mut Cluster) {
    let members = cluster.get_members(0);
    cluster.drop_messages(move |envelope| {
        let find_slot = |node| members.iter().position(|&member| member == node);
        find_slot(envelope.from).zip(find_slot(envelope.to)).is_some_and(|(from, to)| from < to)
    });
}

#[test]
fn a_standby_does_not_fence_the_user_of_a_home_with_one_way_links() {
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    make_home_links_one_way(&mut cluster);
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(4));
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 1, "the owner was fenced");
    cluster.heal();
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(3));
    assert_eq!(standby.volume.get_status(), &VolumeStatus::Serving { epoch: 2 });
}

#[test]
fn one_way_links_in_a_home_do_not_block_the_successor_of_a_hung_signer() {
    let (mut cluster, owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    make_home_links_one_way(&mut cluster);
    cluster.isolate(&owner.get_writers());
    standby.run_until(&mut cluster, Duration::from_secs(4), |_| false);
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 2);
}

/// The joiner has slot 0. `is_link_cut` gets the slots of a message's sender and receiver.
fn check_owner_is_not_fenced_beside_a_joiner(is_link_cut: fn(usize, usize) -> bool) {
    let mut cluster = start_volume_cluster();
    let mut owner = Signer::attach(&mut cluster);
    cluster.drop_messages(match_kind(MessageKind::RefillReply));
    let joiner = cluster.restart_member(0, 0);
    assert!(cluster.run_until(SETTLING_TIME, |cluster| cluster.get_status(joiner).role == Role::Refilling));
    owner.run_until(&mut cluster, Duration::from_secs(1), |_| false);
    let members = cluster.get_members(0);
    cluster.drop_messages(move |envelope| {
        let find_slot = |node| members.iter().position(|&member| member == node);
        find_slot(envelope.from).zip(find_slot(envelope.to)).is_some_and(|(from, to)| is_link_cut(from, to))
    });
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(4));
    assert_eq!(cluster.get_status(joiner).role, Role::Refilling);
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 1, "the owner was fenced");
}

#[test]
fn a_standby_does_not_fence_the_user_of_a_home_that_links_only_nine_voters_and_a_joiner() {
    check_owner_is_not_fenced_beside_a_joiner(|from, to| from.max(to) >= 10);
}

#[test]
fn a_standby_does_not_fence_the_user_of_a_home_whose_voters_reach_only_a_joiner() {
    check_owner_is_not_fenced_beside_a_joiner(|from, to| from.min(to) > 0);
}

/// The round trip exceeds the longest interval between two inquiries.
#[test]
fn slow_links_in_a_home_do_not_hold_a_standby_back() {
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let members = cluster.get_members(0);
    cluster.hold_messages(move |envelope| members.contains(&envelope.from) && members.contains(&envelope.to));
    for _ in 0..3 {
        run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_millis(1_200));
        cluster.deliver_held(|_| true);
    }
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 2);
}

#[test]
fn a_home_that_answers_no_signer_does_not_hold_a_standby_back() {
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let members = cluster.get_members(0);
    cluster.drop_messages(move |envelope| members.contains(&envelope.to));
    run_signers(&mut cluster, [&mut owner, &mut standby], VolumeConfig::default().attach_timeout);
    assert_eq!(standby.volume.get_status(), &VolumeStatus::Serving { epoch: 2 });
    assert_eq!(standby.read_counter(&mut cluster).1, 1);
}

/// Open: a healthy owner's report may only be delayed (`journal/bugs/silent-home-blocks-a-takeover.md`).
#[test]
#[should_panic(expected = "the standby did not attach")]
fn a_silent_home_does_not_block_the_successor_of_a_hung_signer() {
    let (mut cluster, _owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let members = cluster.get_members(0);
    cluster.drop_messages(move |envelope| members.contains(&envelope.to));
    standby.run_until(&mut cluster, VolumeConfig::default().attach_timeout, |_| false);
    assert_eq!(
        standby.volume.get_status(),
        &VolumeStatus::Serving { epoch: 2 },
        "the standby did not attach"
    );
}

#[test]
fn a_delayed_report_of_a_silent_home_does_not_fence_a_signer_that_reaches_it_again() {
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let [home_writer, cache_writer] = standby.get_writers();
    cluster.isolate(&[home_writer]);
    let outage = cluster.isolate(&owner.get_writers()[..1]);
    let reports = cluster.hold_messages(move |envelope| {
        envelope.to == cache_writer && matches!(envelope.message.body, Body::OwnerReport { .. })
    });
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(7));
    cluster.remove_rule(outage);
    let old_reports = cluster.take_held(|_| true);
    assert!(!old_reports.is_empty());
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(2));
    old_reports.into_iter().for_each(|envelope| cluster.deliver(envelope));
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_millis(100));
    cluster.remove_rule(reports);
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(3));
    owner.update_counter(&mut cluster, 2);
}

#[test]
fn a_standby_replaces_a_signer_on_members_of_every_protocol_version() {
    for version in ramvault_protocol::MIN_PROTOCOL_VERSION..=ramvault_protocol::PROTOCOL_VERSION {
        let (mut cluster, _owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
        let writers = standby.get_writers();
        cluster.hold_messages(move |envelope| writers.contains(&envelope.to));
        for _ in 0..1_000 {
            standby.run_until(&mut cluster, STEP, |_| false);
            deliver_held_in_version(&mut cluster, version, |_| true);
        }
        assert_eq!(standby.volume.get_status(), &VolumeStatus::Serving { epoch: 2 }, "version {version}");
    }
}

#[test]
fn a_standby_that_found_the_volume_importing_does_not_fence_a_signer_that_activates_it() {
    let source = VolumeId(ArrayId([1; 32]));
    let mut cluster = Cluster::new(ClusterConfig { import_source: Some(source), ..create_volume_config() });
    let mut owner = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let condition = AttachCondition { epoch: 1, lifecycles: vec![Some(Lifecycle::Importing { source }); 2] };
    owner.volume = VolumeState::with_condition(
        owner.volume.get_layout().clone(),
        VolumeConfig::default(),
        condition,
        Duration::ZERO,
    );
    assert!(owner.run_until(&mut cluster, SETTLING_TIME, |owner| owner.volume.get_status()
        == &VolumeStatus::Serving { epoch: 1 }));
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let requests = cluster.hold_messages(match_kind(MessageKind::Attach));
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_millis(500));

    let outage = cluster.isolate(&owner.get_writers()[..1]);
    let activation = owner.submit(Operation::ChangeLifecycle(Lifecycle::Active));
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_millis(500));
    assert_eq!(cluster.get_record(CACHE_ARRAY).lifecycle, Lifecycle::Active);
    let held_requests = cluster.remove_rule(requests);
    assert!(!held_requests.is_empty());
    held_requests.into_iter().for_each(|envelope| cluster.deliver(envelope));
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_millis(500));
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 1, "the signer was fenced");

    cluster.remove_rule(outage);
    // A scripted signer has no timer, and this one renews the request.
    owner.volume.handle_timeout(Duration::from_secs(1));
    assert!(matches!(owner.wait_for_result(&mut cluster, activation, SETTLING_TIME), Some(Ok(_))));
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(2));
    assert_eq!(standby.volume.get_status(), &VolumeStatus::Serving { epoch: 2 });
}
