//! A cache line that is damaged beyond parity.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::message::Body;
use ramvault_protocol::volume::{
    Operation, SectorWrite, UnavailableCause, VolumeConfig, VolumeError, VolumeStatus,
};
use ramvault_protocol::{ArrayCommand, CellLayout, Content, Role, SectorIndex, ShardBatch, SlotSet};
use ramvault_simulator::{Cluster, ClusterConfig, Corruption, ReadValue};

use crate::old_sessions::deliver_held_in_version;
use crate::script::*;
use crate::scripted_signer::{CACHE_ARRAY, LINE_COUNT, Signer, create_volume_config};

/// The first write takes the last line.
const LINE: u32 = LINE_COUNT - 1;
const BODY_BIT: usize = SHARD_BIT + 8 * 100;
const DAMAGED_COUNT: usize = 7;

/// Returns the cluster and its signer, which has written 1 to `SECTOR`. Member `i` has `bits[i]` of that line flipped.
fn start_with_damaged_line(geometry: Geometry, bits: [usize; DAMAGED_COUNT]) -> (Cluster, Signer) {
    let mut cluster = Cluster::new(ClusterConfig { geometry, ..create_volume_config() });
    let mut signer = Signer::attach(&mut cluster);
    signer.update_counter(&mut cluster, 1);
    cluster.run_for(SETTLING_TIME);
    cluster.declare_sector_lost(CACHE_ARRAY, LINE);
    for (member, bit) in cluster.get_members(CACHE_ARRAY).into_iter().zip(bits) {
        cluster.corrupt(member, LINE, Corruption::FlipBit(bit));
    }
    (cluster, signer)
}

#[track_caller]
fn assert_only_the_damaged_sector_fails(geometry: Geometry, bits: [usize; DAMAGED_COUNT]) {
    let (mut cluster, mut signer) = start_with_damaged_line(geometry, bits);
    // The members have given the line up before the second attach.
    for _ in 0..2 {
        signer = Signer::begin_attach(&mut cluster, VolumeConfig::default());
        let reads =
            [SECTOR, SECTOR + 1].map(|sector| signer.submit(Operation::Read { sector: sector.into() }));
        let [damaged, intact] = reads.map(|read| signer.wait_for_result(&mut cluster, read, SETTLING_TIME));
        assert!(matches!(intact, Some(Ok(_))), "an intact sector is unreadable: {intact:?}");
        assert!(matches!(damaged, Some(Err(VolumeError::Corrupt(_)))), "{damaged:?}");
        cluster.run_for(SETTLING_TIME);
    }
    let discard = SectorWrite { sector: SECTOR.into(), body: None, expected_version: None };
    signer.submit(Operation::Write(discard));
    signer.update_counter(&mut cluster, 2);
    assert_eq!(Signer::attach(&mut cluster).read_counter(&mut cluster).1, 2);
}

#[test]
fn a_lost_line_fails_only_its_sector_if_enough_cells_have_its_label() {
    let mut bits = [SHARD_BIT; DAMAGED_COUNT];
    bits[4] = BODY_BIT;
    assert_only_the_damaged_sector_fails(Geometry::CACHE, bits);
}

#[test]
fn a_lost_line_fails_only_its_sector_if_its_label_is_lost() {
    assert_only_the_damaged_sector_fails(Geometry::CACHE, [SHARD_BIT; DAMAGED_COUNT]);
}

/// The damaged members also lack their copies of the label, and no member has the header.
fn start_with_unreadable_label(geometry: Geometry) -> (Cluster, Signer) {
    let (mut cluster, signer) = start_with_damaged_line(geometry, [SHARD_BIT; DAMAGED_COUNT]);
    for member in cluster.get_members(CACHE_ARRAY).into_iter().take(DAMAGED_COUNT) {
        cluster.drop_label(member, LINE);
    }
    cluster.get_members(CACHE_ARRAY).into_iter().for_each(|member| cluster.drop_header(member, LINE));
    (cluster, signer)
}

#[test]
fn an_attach_that_cannot_read_a_line_does_not_fence_the_signer_that_has_it() {
    let (mut cluster, mut owner) = start_with_unreadable_label(Geometry::CACHE);
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    standby.run_until(&mut cluster, SETTLING_TIME, |_| false);
    assert_eq!(owner.read_counter(&mut cluster).1, 1);
    standby.volume.handle_timeout(VolumeConfig::default().attach_timeout);
    let expected = VolumeError::Unavailable(UnavailableCause::UnreadableLine { index: LINE });
    assert_eq!(standby.volume.get_status(), &VolumeStatus::Failed(expected));

    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    standby.run_until(&mut cluster, SETTLING_TIME, |_| false);
    owner.update_counter(&mut cluster, 2);
    assert_eq!(standby.read_counter(&mut cluster).1, 2);
}

#[test]
fn an_attach_checks_the_labels_beside_a_member_of_every_version() {
    for version in [5, 6] {
        let (mut cluster, _owner) = start_with_unreadable_label(Geometry::CACHE);
        let (expected, member) =
            (cluster.get_record(CACHE_ARRAY).owner, cluster.get_members(CACHE_ARRAY)[12]);
        cluster.hold_messages(move |envelope| envelope.from == member);
        let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
        for _ in 0..4_000 {
            standby.run_until(&mut cluster, Duration::from_millis(1), |_| false);
            deliver_held_in_version(&mut cluster, version, |_| true);
        }
        let owner = cluster.get_record(CACHE_ARRAY).owner;
        assert_eq!(owner, expected, "version {version}: the signer with the only copy was fenced");
    }
}

#[test]
fn the_label_of_a_rolled_back_write_does_not_replace_that_of_a_lost_sector() {
    let mut script = Script::start_with(|config| config.geometry = Geometry::CACHE);
    let (writer, version) = (script.writer, script.get_next_version());
    let writes = script.hold_messages(move |envelope| carries_entry(envelope, version));
    script.begin_write(writer, SECTOR, V2);
    script.wait_until("every shard is sent", |cluster| cluster.iter_held().count() >= SLOT_COUNT);
    script.kill(writer);
    let rolled_back = script.remove_rule(writes);
    let successor = script.attach(0);
    assert_eq!(script.get_next_version(), version);
    script.write(successor, SECTOR, V3);
    script.wait_until_stable(successor);

    script.declare_sector_lost(0, SECTOR);
    for envelope in &rolled_back[..DAMAGED_COUNT] {
        let Body::Write(write) = &envelope.message.body else { unreachable!() };
        let Content::Data { primary, .. } = write.entries[0].shards.get(Geometry::CACHE, 0).content else {
            unreachable!()
        };
        let cell = [&[0; CellLayout::HEADER_BYTES], primary.unwrap()].concat();
        script.corrupt(envelope.to, SECTOR, Corruption::Replace(cell));
    }
    script.submit(successor, ArrayCommand::ReadLabel { token: u64::MAX, sector: SectorIndex(SECTOR) });
    script.run_for(SETTLING_TIME);
    assert_eq!(script.get_read_value(successor, u64::MAX), Some(ReadValue::Written(V3)));
}

/// A signer's quorum hides one stale copy, so this reads the member's own answer.
#[test]
fn the_label_of_a_write_that_a_damaged_cell_cannot_take_replaces_the_old_one() {
    let mut script = Script::start_with(|config| config.geometry = Geometry::CACHE);
    let (writer, member, expected) = (script.writer, script.initial_members[0], script.get_next_version());
    script.deliver_late_write_over_damage(member);
    script.copy_messages(move |envelope| envelope.from == member && envelope.to == writer);
    script.submit(writer, ArrayCommand::ReadLabel { token: u64::MAX, sector: SectorIndex(SECTOR) });
    script.run_for(Duration::from_millis(10));
    let label_geometry = Geometry::CACHE.get_label_geometry().unwrap();
    let version = script.iter_held().find_map(|envelope| match &envelope.message.body {
        Body::FetchReply { shards, .. } => Some(shards.get(label_geometry, 0).version),
        _ => None,
    });
    assert_eq!(version, Some(expected));
}

#[test]
fn the_label_of_a_line_survives_zeroed_cells_on_all_members_and_their_replacement() {
    let (mut cluster, _) = start_with_damaged_line(Geometry::CACHE, [BODY_BIT; DAMAGED_COUNT]);
    for member in cluster.get_members(CACHE_ARRAY) {
        cluster.corrupt(
            member,
            LINE,
            Corruption::Replace(vec![0; CellLayout::get_cell_bytes(Geometry::CACHE)]),
        );
    }
    for slot in 0..SLOT_COUNT {
        let joiner = cluster.restart_member(CACHE_ARRAY, slot);
        cluster.wait_until("the joiner votes", |cluster| cluster.get_status(joiner).role == Role::Voter);
    }
    let mut signer = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let reads = [SECTOR, SECTOR + 1].map(|sector| signer.submit(Operation::Read { sector: sector.into() }));
    let [damaged, intact] = reads.map(|read| signer.wait_for_result(&mut cluster, read, SETTLING_TIME));
    assert!(matches!(intact, Some(Ok(_))), "an intact sector is unreadable: {intact:?}");
    assert!(matches!(damaged, Some(Err(VolumeError::Corrupt(_)))), "{damaged:?}");
}

#[test]
fn an_attach_learns_the_sector_of_a_line_from_one_header() {
    let (mut cluster, _owner) = start_with_damaged_line(Geometry::CACHE, [SHARD_BIT; DAMAGED_COUNT]);
    for member in cluster.get_members(CACHE_ARRAY).into_iter().take(SLOT_COUNT - 1) {
        cluster.drop_label(member, LINE);
        cluster.drop_header(member, LINE);
    }
    let mut signer = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let reads = [SECTOR, SECTOR + 1].map(|sector| signer.submit(Operation::Read { sector: sector.into() }));
    let [damaged, intact] = reads.map(|read| signer.wait_for_result(&mut cluster, read, SETTLING_TIME));
    assert!(matches!(intact, Some(Ok(_))), "an intact sector is unreadable: {intact:?}");
    assert!(matches!(damaged, Some(Err(VolumeError::Corrupt(_)))), "{damaged:?}");
}

#[test]
fn the_label_of_a_lost_line_survives_refills() {
    let (mut cluster, _) = start_with_damaged_line(Geometry::CACHE, [BODY_BIT; DAMAGED_COUNT]);
    for slot in DAMAGED_COUNT..DAMAGED_COUNT + 4 {
        let joiner = cluster.restart_member(CACHE_ARRAY, slot);
        cluster.wait_until("the joiner votes", |cluster| cluster.get_status(joiner).role == Role::Voter);
    }
    let mut signer = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let read = signer.submit(Operation::Read { sector: (SECTOR + 1).into() });
    let result = signer.wait_for_result(&mut cluster, read, SETTLING_TIME);
    assert!(matches!(result, Some(Ok(_))), "an intact sector is unreadable: {result:?}");
}

#[test]
fn a_voter_without_the_label_of_a_lost_line_adds_no_margin() {
    let (mut cluster, _) = start_with_damaged_line(Geometry::CACHE, [BODY_BIT; DAMAGED_COUNT]);
    // A header would replace the label.
    cluster.get_members(CACHE_ARRAY).into_iter().for_each(|member| cluster.drop_header(member, LINE));
    let joiner = cluster.restart_member(CACHE_ARRAY, 0);
    let replies = cluster.hold_messages(move |envelope| {
        envelope.to == joiner && matches!(envelope.message.body, Body::FetchReply { .. })
    });
    for _ in 0..2_000 {
        cluster.run_for(Duration::from_millis(1));
        for mut envelope in cluster.take_held(|_| true) {
            if let Body::FetchReply { shards, .. } = &mut envelope.message.body {
                let mut without_labels = ShardBatch::default();
                shards.iter(Geometry::CACHE).for_each(|write| without_labels.push(write));
                *shards = without_labels;
            }
            cluster.deliver(envelope);
        }
    }
    cluster.remove_rule(replies);
    let repair_block = cluster.drop_messages(move |envelope| {
        envelope.to == joiner && matches!(envelope.message.body, Body::FetchReply { .. })
    });
    assert_eq!(cluster.get_status(joiner).role, Role::Voter);
    let leaver = cluster.get_members(CACHE_ARRAY)[1];
    let try_leave = |cluster: &mut Cluster| {
        (0..30).any(|_| {
            cluster.request_leave(leaver, 2, SlotSet::default());
            cluster.run_until(Duration::from_secs(1), |cluster| !cluster.is_alive(leaver))
        })
    };
    assert!(!try_leave(&mut cluster), "a member has left although its peers lack the label");
    cluster.remove_rule(repair_block);
    assert!(try_leave(&mut cluster), "the member stays although the joiner can restore the label");
}

/// The schedule of seed 80211922 on 33c294e1. The silent member has the shard that the line lacks.
#[test]
fn the_background_load_keeps_an_undecodable_line_until_its_silent_member_returns() {
    let mut cluster = Cluster::new(ClusterConfig { geometry: Geometry::CACHE, ..create_volume_config() });
    let mut signer = Signer::attach(&mut cluster);
    signer.update_counter(&mut cluster, 1);
    cluster.run_for(SETTLING_TIME);
    signer.get_writers().into_iter().for_each(|writer| cluster.kill(writer));

    let members = cluster.get_members(CACHE_ARRAY);
    let isolation = cluster.isolate(&members[12..]);
    cluster.declare_sector_lost(CACHE_ARRAY, LINE);
    for &member in &members[..DAMAGED_COUNT - 1] {
        cluster.corrupt(member, LINE, Corruption::FlipBit(BODY_BIT));
    }
    let mut signer = Signer::attach(&mut cluster);
    let is_loaded = |signer: &Signer| signer.volume.get_unloaded_count() == 0;
    assert!(!signer.run_until(&mut cluster, 2 * SETTLING_TIME, is_loaded));
    assert_eq!(signer.volume.get_unloaded_count(), 1);
    cluster.remove_rule(isolation);
    assert!(signer.run_until(&mut cluster, SETTLING_TIME, is_loaded));
    assert_eq!(signer.read_counter(&mut cluster).1, 1);
}
