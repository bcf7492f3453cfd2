//! The rules of a channel, against a peer that sends records in any order.

use std::sync::Arc;

use ramvault_channel::testing::TestKeys;
use ramvault_channel::{BootKey, LocalNode};
use ramvault_protocol::{NodeKey, Slot};
use ramvault_transport::Refusal;

use crate::network::Network;
use crate::raw_peer::{ACCEPT, CLOSE, OPEN, RawPeer, encode_message, encode_record};

fn create_enclave_node(keys: &TestKeys, release: u32) -> LocalNode {
    let key = Arc::new(BootKey::generate());
    let evidence = keys.create_evidence(key.get_public_key(), release);
    LocalNode::enclave(key, evidence)
}

#[test]
fn only_an_attested_enclave_vouches_for_a_member_and_its_own_key_has_no_rights() {
    let mut network = Network::start();
    let (array_id, member_key) = (network.genesis.compute_id(), Some(NodeKey([1; 32])));
    for (node, claim, expected) in [
        (LocalNode::client(&network.keys.credential_key), member_key, Refusal::MalformedFrame),
        (create_enclave_node(&network.keys, 1), None, Refusal::MalformedFrame),
        (create_enclave_node(&TestKeys::generate(), 1), member_key, Refusal::InvalidQuote),
        (
            create_enclave_node(&network.keys, 0),
            member_key,
            Refusal::RetiredRelease { release: 0, min_release: 1 },
        ),
    ] {
        let mut peer = RawPeer::connect(&mut network, &node);
        assert_eq!(peer.open_channel(&mut network, array_id, 1, claim), Err(expected));
    }
    let node = create_enclave_node(&network.keys, 1);
    let mut peer = RawPeer::connect(&mut network, &node);
    let channel = peer.open_channel(&mut network, array_id, 1, member_key).unwrap();
    peer.send_frame(&encode_message(channel, 1, 7));
    network.wait_until(|network| !network.get_node(0).received.is_empty());
    assert_eq!(network.get_node(0).received, [(NodeKey([1; 32]), 7)]);
    assert!(!network.get_node(0).get_endpoint().has_session(node.get_key()));
}

#[test]
fn a_client_of_one_volume_gets_no_channel_of_another_on_its_session() {
    let mut network = Network::start();
    let node = LocalNode::client(&network.keys.credential_key);
    network.keys.credential_key = TestKeys::generate().credential_key;
    let (own_id, other_id) = (network.genesis.compute_id(), network.add_array().genesis.compute_id());
    let mut peer = RawPeer::connect(&mut network, &node);
    assert!(peer.open_channel(&mut network, own_id, 1, None).is_ok());
    assert_eq!(peer.open_channel(&mut network, other_id, 2, None), Err(Refusal::WrongCredential));
}

#[test]
fn an_enclave_of_one_deployment_gets_no_channel_of_another_on_its_session() {
    let mut network = Network::start();
    let (node, key) = (create_enclave_node(&network.keys, 1), Some(NodeKey([1; 32])));
    let (mut peer, own_id) = (RawPeer::connect(&mut network, &node), network.genesis.compute_id());
    assert!(peer.open_channel(&mut network, own_id, 1, key).is_ok());
    let mut other_keys = TestKeys::generate();
    std::mem::swap(&mut network.keys.release_key, &mut other_keys.release_key);
    let array_id = network.add_array().genesis.compute_id();
    let result = peer.open_channel(&mut network, array_id, 2, key);
    assert!(matches!(result, Err(Refusal::UnsignedBinary { .. })), "{result:?}");
    (network.keys.release_key, network.keys.platform_key) = (other_keys.release_key, other_keys.platform_key);
    let array_id = network.add_array().genesis.compute_id();
    assert_eq!(peer.open_channel(&mut network, array_id, 3, key), Err(Refusal::InvalidQuote));
}

/// A member has ended, and its enclave's next member of that array has answered a late copy of an `OPEN`. The host
/// has dropped the `CLOSE` and the `ACCEPT`, so only the sender's id tells the two apart.
#[test]
fn a_record_of_a_later_member_does_not_count_for_an_earlier_one() {
    let mut network = Network::start();
    let (node, array_id) = (create_enclave_node(&network.keys, 1), network.genesis.compute_id());
    let mut peer = RawPeer::connect(&mut network, &node);
    let channel = peer.open_channel(&mut network, array_id, 1, Some(NodeKey([1; 32]))).unwrap();
    peer.send_frame(&[encode_message(channel, 2, 7), encode_message(channel, 1, 8)].concat());
    network.wait_until(|network| !network.get_node(0).received.is_empty());
    assert_eq!(network.get_node(0).received, [(NodeKey([1; 32]), 8)]);
}

#[test]
fn delayed_records_of_a_closed_channel_do_not_reach_a_later_one() {
    let mut network = Network::start();
    let (node, other_array) = (create_enclave_node(&network.keys, 1), network.add_array());
    let (array_id, [old_key, new_key]) =
        (network.genesis.compute_id(), [1, 2].map(|byte| NodeKey([byte; 32])));
    let mut peer = RawPeer::connect(&mut network, &node);
    // It keeps the session open.
    let other_channel =
        peer.open_channel(&mut network, other_array.genesis.compute_id(), 9, Some(old_key)).unwrap();
    let old_channel = peer.open_channel(&mut network, array_id, 1, Some(old_key)).unwrap();
    peer.send_frame(
        &[encode_message(old_channel, 1, 1), encode_record(CLOSE, old_channel, 1, &[0])].concat(),
    );
    let new_channel = peer.open_channel(&mut network, array_id, 2, Some(new_key)).unwrap();

    peer.send_open(array_id, 1, Some(old_key));
    let late_records = [
        encode_message(old_channel, 1, 2),
        encode_message(old_channel, 2, 3),
        encode_record(CLOSE, old_channel, 1, &[0]),
        encode_record(CLOSE, new_channel, 1, &[0]),
    ];
    peer.send_frame(&[&late_records.concat()[..], &encode_message(new_channel, 2, 4)].concat());
    peer.send_frame(&encode_message(other_channel, 9, 5));
    network.wait_until(|network| network.get_node(0).received.contains(&(old_key, 5)));
    assert_eq!(network.get_node(0).received, [(old_key, 1), (new_key, 4), (old_key, 5)]);
    assert_eq!(network.get_node(0).get_endpoint().find_assigned_slot(new_key), Some(Slot(4)));
    assert!(!network.get_node(0).get_endpoint().has_session(old_key));
}

#[test]
fn a_session_cannot_send_on_the_channel_of_another() {
    let mut network = Network::start();
    let (node, array_id) = (LocalNode::client(&network.keys.credential_key), network.genesis.compute_id());
    let mut owner = RawPeer::connect(&mut network, &node);
    let channel = owner.open_channel(&mut network, array_id, 1, None).unwrap();
    let mut stranger =
        RawPeer::connect(&mut network, &LocalNode::client(&TestKeys::generate().credential_key));
    stranger.send_frame(&[encode_record(CLOSE, channel, 1, &[0]), encode_message(channel, 1, 7)].concat());
    network.advance_time(std::time::Duration::from_millis(100));
    owner.send_frame(&encode_message(channel, 1, 8));
    network.advance_time(std::time::Duration::from_millis(100));
    assert_eq!(network.get_node(0).received, [(node.get_key(), 8)]);
    stranger.read_record(&mut network, &[CLOSE]);
}

#[test]
fn a_client_sends_its_first_message_one_round_trip_after_its_hello_even_if_its_accept_is_lost() {
    for is_accept_lost in [false, true] {
        let mut network = Network::start();
        let node = LocalNode::client(&network.keys.credential_key);
        let mut peer = RawPeer::connect(&mut network, &node);
        let channel = peer.read_record(&mut network, &[OPEN]).sender;
        if is_accept_lost {
            peer.send_frame(&encode_message(channel, 1, 6));
            assert_eq!(peer.read_record(&mut network, &[OPEN]).sender, channel);
        }
        peer.send_frame(&[encode_record(ACCEPT, channel, 1, &[0]), encode_message(channel, 1, 7)].concat());
        network.wait_until(|network| !network.get_node(0).received.is_empty());
        assert_eq!(network.get_node(0).received, [(node.get_key(), 7)]);
    }
}

#[test]
fn a_close_is_repeated_until_it_is_acknowledged() {
    let mut network = Network::start();
    let (node, array) = (LocalNode::client(&network.keys.credential_key), network.add_array());
    let (mut peer, array_id) = (RawPeer::connect(&mut network, &node), network.genesis.compute_id());
    peer.open_channel(&mut network, array_id, 1, None).unwrap();
    let channel = peer.open_channel(&mut network, array.genesis.compute_id(), 2, None).unwrap();
    let now = network.get_time();
    network.get_node(0).transport.remove_endpoint(now, array.ids[0]);
    for _ in 0..3 {
        assert_eq!(peer.read_record(&mut network, &[CLOSE]).sender, channel);
    }
}
