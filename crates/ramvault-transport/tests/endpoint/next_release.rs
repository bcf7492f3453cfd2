//! What this release must tolerate so that the next one can add a protocol version.

use ramvault_channel::{LocalNode, VersionRange};

use crate::network::Network;
use crate::raw_peer::{MESSAGE, RawPeer, encode_message, encode_record};

#[test]
fn a_peer_with_a_newer_version_keeps_its_session_after_unknown_content() {
    let mut network = Network::start();
    let current_version = VersionRange::SUPPORTED.max;
    let versions = VersionRange { min: current_version, max: current_version + 1 };
    let node = LocalNode::client(&network.keys.credential_key).with_versions(versions);
    let (mut peer, array_id) = (RawPeer::connect(&mut network, &node), network.genesis.compute_id());
    assert_eq!(peer.session.version, current_version);
    let channel = peer.open_channel(&mut network, array_id, 1, None).unwrap();

    let unknown_kind = encode_record(99, channel, 1, &[1, 2]);
    let unknown_variant = encode_record(MESSAGE, channel, 1, &[6, 99, 1, 2]);
    peer.send_frame(&[unknown_kind, unknown_variant, encode_message(channel, 1, 7)].concat());
    network.wait_until(|network| !network.get_node(0).received.is_empty());
    let member = network.get_node(0);
    assert_eq!(member.received, [(node.get_key(), 7)]);
    let counters = member.get_endpoint().get_counters();
    assert_eq!((counters.malformed_count, counters.tampered_count), (2, 0));
    assert!(member.get_endpoint().has_session(node.get_key()));
}
