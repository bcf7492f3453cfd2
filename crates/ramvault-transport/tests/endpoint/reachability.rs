//! A member asks a client whether it can reach the member's successor.

use std::time::Duration;

use ramvault_channel::LocalNode;
use ramvault_protocol::Slot;

use crate::network::{Network, SLOT_COUNT, bind_loopback};

/// Adds an enclave for slot 0 that advertises `address_index`'s address, or else its own. Returns once node 0 has a
/// session with it.
fn add_successor(network: &mut Network, address_index: Option<usize>) -> usize {
    let listener = bind_loopback();
    let address = address_index.and_then(|index| network.addresses[index].clone());
    let address = address.unwrap_or(listener.get_address().clone());
    let successor =
        network.add_node(network.keys.create_member(Slot(0), 1), Some((listener, address)), vec![]);
    let (key, incumbent_address) = (network.get_node(0).key, network.addresses[0].clone());
    network.get_node(successor).get_endpoint().set_incumbent_address(incumbent_address);
    network.deliver_message(successor, ramvault_protocol::Destination::Member(Slot(0), key), 0, 1);
    successor
}

fn is_unreachable(network: &mut Network, client: usize, successor: usize) -> bool {
    let (now, client, key) =
        (network.get_time(), network.get_node(client).key, network.get_node(successor).key);
    network.get_node(0).get_endpoint().is_unreachable_for_client(now, client, key)
}

fn assert_stays_unreachable(network: &mut Network, client: usize, successor: usize) {
    for _ in 0..20 {
        assert!(is_unreachable(network, client, successor));
        network.advance_time(Duration::from_millis(400));
    }
}

#[test]
fn a_successor_is_reachable_only_while_it_answers_the_client() {
    let mut network = Network::start();
    let (client, successor) = (network.connect_client(), add_successor(&mut network, None));
    network.get_node(successor).is_paused = true;
    assert_stays_unreachable(&mut network, client, successor);
    network.get_node(successor).is_paused = false;
    network.wait_until(|network| !is_unreachable(network, client, successor));
    // The test leaves no session, and replaces none.
    assert_eq!(network.get_node(successor).get_endpoint().get_status().client_count, 0);
    assert_eq!(network.get_node(client).get_endpoint().get_counters().handshake_count, SLOT_COUNT as u64);

    network.get_node(successor).is_paused = true;
    network.advance_time(Duration::from_secs(6));
    assert!(is_unreachable(&mut network, client, successor));
}

#[test]
fn a_failed_dial_test_counts_without_a_client_until_one_succeeds() {
    let mut network = Network::start();
    let (client, successor) = (network.connect_client(), add_successor(&mut network, None));
    let absent_client = network.add_node(LocalNode::client(&network.keys.credential_key), None, vec![]);
    network.get_node(successor).is_paused = true;
    assert!(is_unreachable(&mut network, client, successor));
    assert!(!is_unreachable(&mut network, absent_client, successor));
    assert_stays_unreachable(&mut network, client, successor);
    assert!(is_unreachable(&mut network, absent_client, successor));
    network.get_node(successor).is_paused = false;
    network.wait_until(|network| !is_unreachable(network, client, successor));
    assert!(!is_unreachable(&mut network, absent_client, successor));
}

#[test]
fn another_enclave_at_the_successors_address_does_not_pass_its_dial_test() {
    let mut network = Network::start();
    let (client, successor) = (network.connect_client(), add_successor(&mut network, Some(1)));
    assert_stays_unreachable(&mut network, client, successor);
}

#[test]
fn a_dial_test_needs_a_connected_client_and_another_address() {
    let mut network = Network::start();
    let (client, successor) = (network.connect_client(), add_successor(&mut network, Some(0)));
    assert!(!is_unreachable(&mut network, client, successor));

    let successor = add_successor(&mut network, Some(1));
    let absent_client = network.add_node(LocalNode::client(&network.keys.credential_key), None, vec![]);
    assert!(!is_unreachable(&mut network, absent_client, successor));
}
