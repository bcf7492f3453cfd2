//! Peers of protocol version 5.

use std::time::Duration;

use ramvault_channel::testing::TestKeys;
use ramvault_channel::{ArrayPolicy, Initiator, LocalNode, VersionRange, decode_refusal};
use ramvault_protocol::{Destination, Genesis, Slot};
use ramvault_transport::Refusal;

use crate::network::{Network, SLOT_COUNT, bind_loopback};
use crate::raw_peer::{read_frame, send_hello};

const VERSION_5: VersionRange = VersionRange { min: 5, max: 5 };

/// Returns node 0's refusal of a `Hello` of version 5, or `None` for another answer.
fn get_refusal(network: &mut Network, node: &LocalNode, genesis: &Genesis) -> Option<Refusal> {
    let stream = send_hello(network, &Initiator::new(node, &ArrayPolicy::new(genesis), b""));
    decode_refusal(&read_frame(network, &stream))
}

#[test]
fn old_and_new_nodes_dial_each_other_and_keep_one_connection() {
    for has_addresses in [false, true] {
        let mut network = Network::start();
        network.kill_node(0);
        let (listener, node) =
            (bind_loopback(), network.keys.create_member(Slot(0), 1).with_versions(VERSION_5));
        let address = listener.get_address().clone();
        let addresses = if has_addresses { network.addresses.clone() } else { Vec::new() };
        let old_member = network.add_node(node, Some((listener, address.clone())), addresses);
        network.addresses[0] = Some(address.clone());
        (1..SLOT_COUNT).for_each(|index| {
            _ = network.get_node(index).get_endpoint().set_address(Slot(0), address.clone())
        });
        let new_client = network.connect_client();
        let node = LocalNode::client(&network.keys.credential_key).with_versions(VERSION_5);
        let old_client = network.add_node(node, None, network.addresses.clone());
        for (from, slot, to) in
            [(1, 0, old_member), (old_member, 1, 1), (new_client, 0, old_member), (old_client, 1, 1)]
        {
            network.deliver_message(from, Destination::Address(Slot(slot)), to, 1);
        }
        network.advance_time(Duration::from_secs(5));
        assert_eq!(network.get_node(old_member).get_endpoint().get_status().connection_count, SLOT_COUNT + 1);
        let status = network.get_node(1).get_endpoint().get_status();
        assert_eq!((status.client_count, status.version_5_client_count), (2, 1));
    }
}

/// A host that forges `UnsupportedVersion` makes a dialer send this `Hello`.
#[test]
fn a_fallback_to_version_5_is_refused_by_a_listener_with_a_later_version() {
    let mut network = Network::start();
    let (node, genesis) = (LocalNode::client(&network.keys.credential_key), network.genesis.clone());
    assert!(matches!(get_refusal(&mut network, &node, &genesis), Some(Refusal::UnsupportedVersion { .. })));
    assert_eq!(get_refusal(&mut network, &node.with_versions(VERSION_5), &genesis), None);
}

#[test]
fn a_member_without_its_own_evidence_refuses_version_5_after_the_credential() {
    let mut network = Network::start();
    let genesis = network.add_array().genesis;
    let node = LocalNode::client(&network.keys.credential_key).with_versions(VERSION_5);
    assert!(matches!(get_refusal(&mut network, &node, &genesis), Some(Refusal::UnsupportedVersion { .. })));
    let stranger = LocalNode::client(&TestKeys::generate().credential_key);
    assert_eq!(get_refusal(&mut network, &stranger, &genesis), Some(Refusal::WrongCredential));
}
