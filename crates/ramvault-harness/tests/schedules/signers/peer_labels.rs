//! A standby's check of the labels, beside cache members that answer only the owner and their peers.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_harness::simulator::{Cluster, ClusterConfig, Corruption};
use ramvault_protocol::message::{Body, Fetch};
use ramvault_protocol::volume::VolumeConfig;
use ramvault_protocol::{Content, PROTOCOL_VERSION, SectorIndex, Slot, Version};

use crate::old_sessions::deliver_held_in_version;
use crate::script::{SETTLING_TIME, SHARD_BIT, SLOT_COUNT};
use crate::scripted_signer::{CACHE_ARRAY, LINE_COUNT, Signer, create_volume_config};

/// The first write takes the last line.
const LINE: u32 = LINE_COUNT - 1;

/// Returns a cluster with a connected signer, whose line is damaged on the first `damaged_count` members.
fn start_with_damage(config: ClusterConfig, damaged_count: usize) -> Cluster {
    let mut cluster = Cluster::new(config);
    Signer::attach(&mut cluster).update_counter(&mut cluster, 1);
    cluster.run_for(SETTLING_TIME);
    cluster.declare_sector_lost(CACHE_ARRAY, LINE);
    for member in cluster.get_members(CACHE_ARRAY).into_iter().take(damaged_count) {
        cluster.corrupt(member, LINE, Corruption::FlipBit(SHARD_BIT));
        cluster.drop_label(member, LINE);
    }
    cluster
}

/// Returns whether a standby fences the signer. The first `older_count` members have version 2, and answer first.
fn try_takeover(cluster: &mut Cluster, older_count: usize) -> bool {
    try_takeover_in_version(cluster, older_count, 2)
}

fn try_takeover_in_version(cluster: &mut Cluster, older_count: usize, version: u16) -> bool {
    let older_members = cluster.get_members(CACHE_ARRAY)[..older_count].to_vec();
    let mut standby = Signer::begin_attach(cluster, VolumeConfig::default());
    let writer = standby.get_writers()[CACHE_ARRAY];
    cluster.hold_messages(move |envelope| envelope.to == writer);
    for step in 0..4_000 {
        standby.run_until(cluster, Duration::from_millis(1), |_| false);
        deliver_held_in_version(cluster, version, |envelope| older_members.contains(&envelope.from));
        deliver_held_in_version(cluster, PROTOCOL_VERSION, |_| step > 10);
    }
    cluster.get_record(CACHE_ARRAY).get_epoch() > 1
}

#[test]
fn one_member_of_version_5_shows_a_standby_the_damage_of_its_older_peers() {
    for geometry in [create_volume_config().geometry, Geometry::CACHE] {
        for older_count in [7, 12] {
            let mut cluster = start_with_damage(ClusterConfig { geometry, ..create_volume_config() }, 7);
            assert!(!try_takeover(&mut cluster, older_count), "the signer with the only copy was fenced");
        }
    }
}

/// Open: no member tells a standby of any cell (`journal/bugs/damaged-line-blocked-every-home.md`).
#[test]
#[should_panic(expected = "the signer with the only copy was fenced")]
fn an_attach_finds_damage_in_a_cache_array_without_a_member_of_version_5() {
    let mut cluster = start_with_damage(create_volume_config(), 7);
    assert!(!try_takeover(&mut cluster, SLOT_COUNT), "the signer with the only copy was fenced");
}

#[test]
fn neither_tolerable_damage_nor_a_cut_off_forwarder_blocks_a_takeover() {
    for geometry in [Geometry::STANDARD, Geometry::CACHE] {
        let create_config = || ClusterConfig { geometry, ..create_volume_config() };
        assert!(try_takeover(&mut start_with_damage(create_config(), 3), 12));

        let mut cluster = start_with_damage(create_config(), 0);
        let members = cluster.get_members(CACHE_ARRAY);
        cluster.drop_messages(move |envelope| envelope.from == members[11] && members.contains(&envelope.to));
        assert!(try_takeover(&mut cluster, 11));
    }
}

/// Returns an undamaged cluster whose last cache member reaches the signers, but no peer.
fn start_with_cut_off_forwarder() -> Cluster {
    let mut cluster = start_with_damage(create_volume_config(), 0);
    let members = cluster.get_members(CACHE_ARRAY);
    cluster.drop_messages(move |envelope| envelope.from == members[12] && members.contains(&envelope.to));
    cluster
}

#[test]
fn a_cut_off_forwarder_beside_version_1_does_not_block_the_successor_of_a_dead_signer() {
    let mut cluster = start_with_cut_off_forwarder();
    cluster.set_owner_connected(cluster.get_members(CACHE_ARRAY)[12], false);
    assert!(try_takeover_in_version(&mut cluster, 12, 1), "no signer can attach");
}

#[test]
fn a_forwarder_beside_version_1_protects_a_signer_whose_session_it_has() {
    let mut cluster = start_with_damage(create_volume_config(), 7);
    assert!(!try_takeover_in_version(&mut cluster, 12, 1), "the signer with the only copy was fenced");
}

/// Open: journal/bugs/forwarder-blocked-takeovers.md.
#[test]
#[should_panic(expected = "the signer with the only copy was fenced")]
fn an_attach_spares_a_signer_that_is_connected_only_to_members_of_version_1() {
    let mut cluster = start_with_damage(create_volume_config(), 7);
    cluster.set_owner_connected(cluster.get_members(CACHE_ARRAY)[12], false);
    assert!(!try_takeover_in_version(&mut cluster, 12, 1), "the signer with the only copy was fenced");
}

/// Open: journal/bugs/forwarder-blocked-takeovers.md.
#[test]
#[should_panic(expected = "one member blocks the takeover")]
fn a_standby_replaces_a_connected_signer_although_the_only_forwarder_is_cut_off() {
    assert!(try_takeover(&mut start_with_cut_off_forwarder(), 12), "one member blocks the takeover");
}

#[test]
fn a_forwarded_check_commits_nothing_and_returns_no_body() {
    let geometry = Geometry::CACHE;
    let mut cluster = start_with_damage(ClusterConfig { geometry, ..create_volume_config() }, 0);
    let mut standby = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let (writer, forwarder) = (standby.get_writers()[CACHE_ARRAY], cluster.get_members(CACHE_ARRAY)[0]);
    let inquiries = cluster.hold_messages(move |envelope| envelope.from == writer);
    standby.run_until(&mut cluster, Duration::from_millis(5), |_| false);
    let mut request =
        cluster.remove_rule(inquiries).into_iter().find(|envelope| envelope.to == forwarder).unwrap();
    request.message.segment = cluster.get_record(CACHE_ARRAY).segment;
    let copies = cluster.copy_messages(move |envelope| {
        envelope.from == forwarder
            && matches!(envelope.message.body, Body::Fetch(_) | Body::PeerLabels { .. })
    });
    // Only slot 1 is a peer.
    for slot in [0, 1, u8::MAX].map(Slot) {
        let fetch = Fetch { request_id: 7, position: Version(99), sectors: [SectorIndex(LINE)].into() };
        request.message.body = Body::FetchPeerLabels { slot, fetch };
        cluster.deliver(request.clone());
    }
    cluster.run_for(Duration::from_millis(10));
    let bodies =
        Vec::from_iter(cluster.remove_rule(copies).into_iter().map(|envelope| envelope.message.body));
    let [Body::Fetch(fetch), Body::PeerLabels { slot: Slot(1), request_id: 7, shards }] = &bodies[..] else {
        panic!("the forwarder sent {bodies:?}")
    };
    assert_eq!(fetch.position, Version(0));
    assert!(shards.get(geometry.get_label_geometry().unwrap(), 0).content != Content::MISSING);
    assert!(shards.get(geometry, 0).content == Content::MISSING, "the reply has a whole shard");
}
