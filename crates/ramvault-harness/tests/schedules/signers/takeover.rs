//! What a standby checks before it fences a connected signer.

use std::time::Duration;

use ramvault_harness::simulator::{Cluster, MessageKind};
use ramvault_protocol::message::Body;
use ramvault_protocol::volume::{Operation, VolumeConfig, VolumeStatus, WriteRouting};
use ramvault_protocol::{ArrayId, Lifecycle, Role, Segment, VolumeId};

use crate::old_sessions::deliver_held_in_version;
use crate::script::{SETTLING_TIME, SLOT_COUNT, match_kind};
use crate::scripted_signer::{CACHE_ARRAY, Signer, start_volume_cluster};

const STEP: Duration = Duration::from_millis(1);

fn run_signers(cluster: &mut Cluster, mut signers: [&mut Signer; 2], duration: Duration) {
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

/// Open: such members report no partition while the owner uses them
/// (`journal/bugs/standby-fenced-the-user-of-a-partitioned-home.md`).
#[test]
#[should_panic(expected = "the owner was fenced")]
fn a_standby_does_not_fence_the_user_of_a_partitioned_home_of_version_4() {
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let (members, home_writer) = (cluster.get_members(0), standby.get_writers()[0]);
    cluster.drop_messages(move |envelope| members.contains(&envelope.from) && members.contains(&envelope.to));
    cluster.hold_messages(move |envelope| envelope.to == home_writer);
    for _ in 0..2_000 {
        run_signers(&mut cluster, [&mut owner, &mut standby], STEP);
        deliver_held_in_version(&mut cluster, 4, |_| true);
    }
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 1, "the owner was fenced");
}

/// The home's first member has the current protocol version and answers last. The others have `version`.
/// Returns the epoch after a standby's attempt, while the first `cut_off_count` members reach no peer.
fn run_takeover_of_mixed_home(version: u16, cut_off_count: usize, is_owner_hung: bool) -> u32 {
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let (members, home_writer) = (cluster.get_members(0), standby.get_writers()[0]);
    let newer_member = members[0];
    cluster.drop_messages(move |envelope| {
        members.contains(&envelope.from)
            && members.contains(&envelope.to)
            && envelope.involves_any(&members[..cut_off_count])
    });
    let owner_writers = owner.get_writers();
    cluster.drop_messages(move |envelope| is_owner_hung && owner_writers.contains(&envelope.from));
    cluster.hold_messages(move |envelope| envelope.to == home_writer);
    for step in 0..4_000 {
        run_signers(&mut cluster, [&mut owner, &mut standby], STEP);
        // Version 2 reports a partition although the owner uses the home.
        let is_reporting = version == 2 && cut_off_count == SLOT_COUNT && step > 500;
        for mut envelope in cluster.take_held(|envelope| is_reporting && envelope.from != newer_member) {
            if let Body::Presence(presence) = &mut envelope.message.body {
                (presence.lacks_quorum, presence.answers_label_checks, presence.has_peer_quorum) =
                    (true, false, None);
                cluster.deliver(envelope);
            }
        }
        deliver_held_in_version(&mut cluster, version, |envelope| envelope.from != newer_member);
        deliver_held_in_version(&mut cluster, ramvault_protocol::PROTOCOL_VERSION, |_| step > 10);
    }
    cluster.get_record(CACHE_ARRAY).get_epoch()
}

#[test]
fn one_member_of_version_5_keeps_a_standby_from_fencing_the_user_of_a_partitioned_home() {
    for version in 1..=4 {
        assert_eq!(run_takeover_of_mixed_home(version, SLOT_COUNT, false), 1, "version {version}");
        assert_eq!(run_takeover_of_mixed_home(version, 0, false), 2, "version {version}");
    }
}

#[test]
fn a_cut_off_member_of_version_5_does_not_block_the_successor_of_a_hung_signer() {
    for (version, cut_off_count) in [(2, 1), (2, SLOT_COUNT), (4, 1), (4, SLOT_COUNT)] {
        let epoch = run_takeover_of_mixed_home(version, cut_off_count, true);
        assert_eq!(epoch, 2, "version {version}, cut_off_count {cut_off_count}");
    }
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

/// Partitions the home of an idle owner of protocol version 2. The first `older_member_count` members ignore that
/// version, as earlier releases do.
fn start_partition_with_version_2_owner(older_member_count: usize) -> (Cluster, Signer, Signer) {
    let (mut cluster, owner, standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let members = cluster.get_members(0);
    members[older_member_count..].iter().for_each(|&member| cluster.set_owner_version(member, 2));
    cluster.drop_messages(move |envelope| {
        (members.contains(&envelope.from) && members.contains(&envelope.to))
            // Such an owner ignores the request for a report of its quorum.
            || (matches!(envelope.message.body, Body::GetRecord) && envelope.message.segment == Segment(1))
    });
    (cluster, owner, standby)
}

fn assert_version_2_owner_is_not_fenced(older_member_count: usize) {
    let (mut cluster, mut owner, mut standby) = start_partition_with_version_2_owner(older_member_count);
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(4));
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 1, "the owner was fenced");
}

#[test]
fn a_standby_does_not_fence_a_signer_of_version_2_that_uses_a_partitioned_home() {
    [0, 3].into_iter().for_each(assert_version_2_owner_is_not_fenced);
}

/// Open: journal/bugs/standby-fenced-the-user-of-a-partitioned-home.md.
#[test]
#[should_panic(expected = "the owner was fenced")]
fn four_older_members_do_not_let_a_standby_fence_a_signer_of_version_2() {
    assert_version_2_owner_is_not_fenced(4);
}

#[test]
fn a_partitioned_home_does_not_block_the_successor_of_a_hung_signer_of_version_2() {
    let (mut cluster, mut owner, mut standby) = start_partition_with_version_2_owner(0);
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(1));
    cluster.isolate(&owner.get_writers());
    standby.run_until(&mut cluster, Duration::from_secs(5), |_| false);
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 2);
}

/// Open: journal/bugs/standby-fenced-the-user-of-a-partitioned-home.md.
#[test]
#[should_panic(expected = "the standby did not attach")]
fn four_silent_members_do_not_block_the_successor_of_a_running_signer_of_version_2() {
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(VolumeConfig::default());
    let members = cluster.get_members(0);
    members.iter().for_each(|&member| cluster.set_owner_version(member, 2));
    cluster.isolate(&members[..4]);
    run_signers(&mut cluster, [&mut owner, &mut standby], Duration::from_secs(4));
    assert_eq!(cluster.get_record(CACHE_ARRAY).get_epoch(), 2, "the standby did not attach");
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
    for version in 1..=ramvault_protocol::PROTOCOL_VERSION {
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
fn an_attach_that_may_not_fence_spares_a_signer_beside_a_member_of_version_1() {
    let config = VolumeConfig { may_fence_signer: false, ..VolumeConfig::default() };
    let (mut cluster, mut owner, mut standby) = start_idle_owner_and_standby(config);
    let (member, writer) = (cluster.get_members(CACHE_ARRAY)[0], standby.get_writers()[CACHE_ARRAY]);
    cluster.hold_messages(move |envelope| envelope.from == member && envelope.to == writer);
    for _ in 0..2_000 {
        standby.run_until(&mut cluster, STEP, |_| false);
        deliver_held_in_version(&mut cluster, 1, |_| true);
    }
    owner.update_counter(&mut cluster, 2);
}

#[test]
fn a_standby_that_found_the_volume_importing_does_not_fence_a_signer_that_activates_it() {
    let mut cluster = start_volume_cluster();
    let mut owner = Signer::attach(&mut cluster);
    let importing = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    let import = owner.submit(Operation::ChangeLifecycle(importing));
    assert!(matches!(owner.wait_for_result(&mut cluster, import, SETTLING_TIME), Some(Ok(_))));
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
