//! Many arrays in the same enclaves.

use std::time::Duration;

use ramvault_channel::LocalNode;
use ramvault_protocol::message::Body;
use ramvault_protocol::{Destination, Message, Segment, Slot, Transmit};
use ramvault_transport::{Address, EndpointId, Listener, TransportCounters};

use crate::network::{Array, Network, SLOT_COUNT, bind_loopback, bind_unix_socket, create_transmit};
use crate::proxy::Proxy;

const FIRST_SLOT: Destination = Destination::Address(Slot(0));

/// Returns the arrays, a client, and its endpoint in each array, once all are connected.
fn add_arrays(network: &mut Network, array_count: usize) -> (Vec<Array>, usize, Vec<EndpointId>) {
    let arrays = Vec::from_iter((0..array_count).map(|_| network.add_array()));
    let client =
        network.add_node(LocalNode::client(&network.keys.credential_key), None, network.addresses.clone());
    let ids = Vec::from_iter(arrays.iter().map(|array| network.add_client_endpoint(client, array)));
    for (array, &id) in arrays.iter().zip(&ids) {
        network.wait_until(|network| {
            network.count_channels(client, id) == SLOT_COUNT
                && (0..SLOT_COUNT)
                    .all(|index| network.count_channels(index, array.ids[index]) == SLOT_COUNT - 1)
        });
    }
    network.advance_time(Duration::from_secs(1));
    (arrays, client, ids)
}

fn get_counters(network: &mut Network, index: usize) -> TransportCounters {
    network.get_node(index).get_endpoint().get_counters()
}

fn count_connections(network: &mut Network, index: usize) -> usize {
    network.get_node(index).get_endpoint().get_status().connection_count
}

#[test]
fn all_arrays_share_one_session_one_write_and_one_read_per_peer() {
    let mut network = Network::start();
    let (arrays, client, ids) = add_arrays(&mut network, 64);
    assert_eq!(count_connections(&mut network, client), SLOT_COUNT);
    // Each pair of enclaves also has a bulk connection.
    assert!((0..SLOT_COUNT).all(|index| count_connections(&mut network, index) == 2 * (SLOT_COUNT - 1) + 1));
    let verification_count: u64 =
        (0..=client).map(|index| get_counters(&mut network, index).verification_count).sum();
    assert_eq!(verification_count, SLOT_COUNT as u64);

    let (before, read_count) =
        (get_counters(&mut network, client), get_counters(&mut network, 0).read_call_count);
    for (message_id, &id) in (0..).zip(&ids) {
        assert!(network.send_from(client, id, &create_transmit(FIRST_SLOT, message_id, 0)));
    }
    network.wait_until(|network| network.get_node(0).received.len() == ids.len());
    assert!(network.get_node(0).receivers.iter().eq(arrays.iter().map(|array| &array.ids[0])));
    let after = get_counters(&mut network, client);
    assert_eq!(after.write_call_count, before.write_call_count + 1);
    // One frame's overhead, and for each message a header and 3 bytes.
    assert_eq!(after.sent_bytes, before.sent_bytes + 29 + 64 * (21 + 3));
    assert_eq!(get_counters(&mut network, 0).read_call_count, read_count + 1);
}

#[test]
fn idle_arrays_share_their_sessions_probes() {
    let mut network = Network::start();
    let (_, client, _) = add_arrays(&mut network, 64);
    let sent_bytes = get_counters(&mut network, client).sent_bytes;
    network.advance_time(Duration::from_secs(25));
    // A jump of the clock can cause a second copy.
    let probe_count = (get_counters(&mut network, client).sent_bytes - sent_bytes) as usize / (29 + 21);
    assert!((SLOT_COUNT..=2 * SLOT_COUNT).contains(&probe_count), "probe_count is {probe_count}");
}

#[test]
fn channels_open_and_deliver_at_most_once_through_a_faulty_proxy() {
    let mut network = Network::start_behind(&Proxy::new(0.05));
    let (arrays, client, ids) = add_arrays(&mut network, 16);
    for message_id in 0..3200 {
        network.send_from(
            client,
            ids[message_id as usize % 16],
            &create_transmit(FIRST_SLOT, message_id, 50),
        );
        if message_id % 5 == 0 {
            network.run_iteration();
        }
    }
    network.deliver_message(client, FIRST_SLOT, 0, u32::MAX);
    let node = network.get_node(0);
    let mut deliveries = Vec::from_iter(node.received.iter().map(|(_, id)| *id).zip(&node.receivers));
    deliveries.retain(|(id, _)| *id != u32::MAX);
    deliveries.sort_unstable();
    assert!(deliveries.len() > 2400 && deliveries.windows(2).all(|pair| pair[0].0 < pair[1].0));
    assert!(deliveries.iter().all(|(id, receiver)| **receiver == arrays[*id as usize % 16].ids[0]));
}

/// Fills the socket and then the channel's queue. Returns the number of messages.
fn flood_channel(network: &mut Network, from: usize, id: EndpointId, transmit: &Transmit) -> usize {
    let message_count = (0..1000).take_while(|_| network.send_from(from, id, transmit)).count();
    assert!(message_count < 1000, "the queue has no limit");
    message_count
}

#[test]
fn a_flood_in_one_array_neither_fills_nor_delays_the_queue_of_another() {
    let mut network = Network::start();
    let (_, client, ids) = add_arrays(&mut network, 2);
    let flood_count = flood_channel(&mut network, client, ids[0], &create_transmit(FIRST_SLOT, 0, 100_000));
    assert!(network.send_from(client, ids[1], &create_transmit(FIRST_SLOT, 1, 0)));
    network.wait_until(|network| network.get_node(0).received.len() == flood_count + 1);
    // It passes the 4 MiB that wait in the queue.
    assert!(network.get_node(0).received.iter().rev().position(|(_, id)| *id == 1).unwrap() >= 40);
}

#[test]
fn a_seal_does_not_wait_behind_the_refill_of_another_array() {
    let mut network = Network::start();
    let (arrays, ..) = add_arrays(&mut network, 2);
    let body =
        Body::FetchDeclined { request_id: 0, progress: Default::default(), shards: Default::default() };
    let bulk_transmit = Transmit { destination: FIRST_SLOT, message: Message { segment: Segment(0), body } };
    for _ in 0..30_000 {
        assert!(network.send_from(1, arrays[0].ids[1], &bulk_transmit));
    }
    assert!(network.send_from(1, arrays[1].ids[1], &create_transmit(FIRST_SLOT, 1, 0)));
    network.wait_until(|network| network.get_node(0).received.len() == 30_001);
    // It waits for at most one read of 128 KiB, although the socket had taken the others.
    assert!(network.get_node(0).received.iter().position(|(_, id)| *id == 1).unwrap() < 6_000);
}

/// Checks that `close_channel` wipes a flood's queue, and that other channels stay.
fn check_close_after_flood(close_channel: impl Fn(&mut Network, EndpointId)) {
    let mut network = Network::start();
    let (arrays, ..) = add_arrays(&mut network, 2);
    let [closed_id, open_id] = [0, 1].map(|index| arrays[index].ids[1]);
    let flood_count = flood_channel(&mut network, 1, closed_id, &create_transmit(FIRST_SLOT, 0, 100_000));
    // These wait in the next frame of another session.
    for (id, message_id) in [(closed_id, 2), (open_id, 3)] {
        assert!(network.send_from(1, id, &create_transmit(Destination::Address(Slot(2)), message_id, 0)));
    }
    close_channel(&mut network, closed_id);
    assert!(network.send_from(1, open_id, &create_transmit(FIRST_SLOT, 1, 0)));
    network.wait_until(|network| network.count_channels(0, arrays[0].ids[0]) == SLOT_COUNT - 2);
    network.advance_time(Duration::from_secs(1));
    let node = network.get_node(0);
    assert!(node.received.contains(&(arrays[1].keys[1], 1)));
    assert!(
        node.transport.get_endpoint(arrays[1].ids[0]).get_counters().handshake_count == SLOT_COUNT as u64
    );
    assert_eq!(network.get_node(2).received, [(arrays[1].keys[1], 3)]);
    // The receiver would ignore messages after the close, so only the bytes show that they were wiped.
    assert!(get_counters(&mut network, 0).received_bytes < (flood_count as u64 - 35) * 100_000);
}

#[test]
fn a_removed_endpoint_closes_only_its_channels_and_sends_none_of_its_queue() {
    check_close_after_flood(|network, id| {
        let now = network.get_time();
        network.get_node(1).transport.remove_endpoint(now, id);
    });
}

#[test]
fn a_raised_min_release_closes_only_its_channels_and_sends_none_of_their_queue() {
    check_close_after_flood(|network, id| {
        let now = network.get_time();
        network.get_node(1).transport.get_endpoint_mut(id).raise_min_release(now, 2);
    });
}

#[test]
fn a_message_before_a_close_arrives() {
    let mut network = Network::start();
    let (arrays, client, ids) = add_arrays(&mut network, 1);
    assert!(network.send_from(client, ids[0], &create_transmit(FIRST_SLOT, 7, 0)));
    let (now, node) = (network.get_time(), network.get_node(client));
    node.transport.flush(now);
    node.transport.remove_endpoint(now, ids[0]);
    let key = node.key;
    network
        .wait_until(|network| !network.get_node(0).transport.get_endpoint(arrays[0].ids[0]).has_session(key));
    assert_eq!(network.get_node(0).received, [(key, 7)]);
    assert!(!network.get_node(0).transport.get_endpoint(arrays[0].ids[0]).has_timed_out(key));
}

#[test]
fn two_addresses_of_an_enclave_lead_to_one_session() {
    let mut network = Network::start();
    let (array, listener) = (network.add_array(), bind_loopback());
    let client = network.connect_client();
    network.addresses[0] = Some(listener.get_address().clone());
    network.get_node(0).transport.add_listener(listener).unwrap();
    let id = network.add_client_endpoint(client, &array);
    network.wait_until(|network| network.count_channels(client, id) == SLOT_COUNT);
    assert_eq!(count_connections(&mut network, client), SLOT_COUNT);
}

#[test]
fn a_successor_that_takes_an_address_is_found_while_its_incumbents_session_lives() {
    let directory = tempfile::tempdir().unwrap();
    let mut network = Network::start_with(|index| bind_unix_socket(directory.path(), index), Address::clone);
    let (arrays, client, ids) = add_arrays(&mut network, 1);
    let (now, address) = (network.get_time(), network.addresses[0].clone().unwrap());
    let incumbent = network.get_node(0);
    incumbent.transport.remove_endpoint(now, incumbent.id);
    assert!(incumbent.transport.remove_listener(&address));
    // Without addresses it dials nobody, so no hint leads to it.
    let listener = (Listener::bind(&address).unwrap(), address);
    let successor = network.add_node(network.keys.create_member(Slot(0), 1), Some(listener), Vec::new());
    for from in [1, client] {
        network.deliver_message(from, FIRST_SLOT, successor, 1);
    }
    assert!(network.get_node(client).transport.get_endpoint(ids[0]).has_session(arrays[0].keys[0]));
}

#[test]
fn peers_learn_a_new_advertised_address() {
    let mut network = Network::start();
    let listener = bind_loopback();
    let address = listener.get_address().clone();
    network.get_node(0).get_endpoint().set_advertised_address(address.clone());
    network.wait_until(|network| {
        network.get_node(1).get_endpoint().get_status().slots[0].address == Some(address.clone())
    });
}

#[test]
fn peers_learn_an_address_that_changes_while_their_channels_open() {
    for iteration_count in 0..12 {
        let (mut network, listener) = (Network::start(), bind_loopback());
        let (old_address, new_address) =
            (listener.get_address().clone(), bind_loopback().get_address().clone());
        let (member, addresses) = (network.keys.create_member(Slot(0), 1), network.addresses.clone());
        let (now, incumbent) = (network.get_time(), network.get_node(0));
        incumbent.transport.remove_endpoint(now, incumbent.id);
        let successor = network.add_node(member, Some((listener, old_address)), addresses);
        let mut remaining_counts = 0..iteration_count;
        network.wait_until(|_| remaining_counts.next().is_none());
        network.get_node(successor).get_endpoint().set_advertised_address(new_address.clone());
        network.wait_with_description("the peer has the new address", |network| {
            network.get_node(1).get_endpoint().get_status().slots[0].address == Some(new_address.clone())
        });
    }
}

#[test]
fn the_threads_of_a_client_keep_a_session_each() {
    let mut network = Network::start();
    let (array, node) = (network.add_array(), LocalNode::client(&network.keys.credential_key));
    let first = network.add_node(node.clone(), None, network.addresses.clone());
    let second = network.add_node(node, None, Vec::new());
    let id = network.add_client_endpoint(second, &array);
    network.advance_time(Duration::from_secs(2));
    assert_eq!([network.count_connected(first), network.count_channels(second, id)], [SLOT_COUNT; 2]);
    assert_eq!(get_counters(&mut network, first).handshake_count, SLOT_COUNT as u64);
}
