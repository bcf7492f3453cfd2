//! Members end and start at random in shared enclaves, while the host damages frames and connections.

use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ramvault_channel::{BootKey, LocalNode};
use ramvault_protocol::{Destination, Slot};
use ramvault_transport::{EndpointSetup, MemberEndpoint};
use rand::{RngExt, SeedableRng};

use crate::network::{Array, Network, SLOT_COUNT, create_transmit};
use crate::proxy::Proxy;

fn replace_member(network: &mut Network, array: &mut Array, slot: usize) {
    let (now, key, addresses) = (network.get_time(), BootKey::generate(), network.addresses.clone());
    let (transport, advertised_address) =
        (&mut network.get_node(slot).transport, addresses[slot].clone().unwrap());
    transport.remove_endpoint(now, array.ids[slot]);
    array.keys[slot] = key.get_public_key();
    let member = Some(MemberEndpoint { key, slot: Slot(slot as u8), advertised_address, evidence: None });
    array.ids[slot] =
        transport.add_endpoint(EndpointSetup { genesis: &array.genesis, addresses, member }).unwrap();
}

fn run_seed(seed: u64) {
    let (mut random, proxy) = (rand_chacha::ChaCha8Rng::seed_from_u64(seed), Proxy::new(0.1));
    let mut network = Network::start_behind(&proxy);
    let mut arrays = [(); 3].map(|()| network.add_array());
    let client = network.add_node(LocalNode::client(&network.keys.credential_key), None, Vec::new());
    let client_ids = arrays.each_ref().map(|array| network.add_client_endpoint(client, array));
    // The sender's and the receiver's key, by message id.
    let mut messages = HashMap::new();
    let mut send_message = |network: &mut Network, arrays: &[Array], array: usize, from: usize, to: usize| {
        let Array { ids, keys, .. } = &arrays[array];
        let (node, id, key) = match from {
            SLOT_COUNT => (client, client_ids[array], network.get_node(client).key),
            _ => (from, ids[from], keys[from]),
        };
        let message_id = messages.len() as u32;
        messages.insert(message_id, (key, keys[to]));
        network.send_from(
            node,
            id,
            &create_transmit(Destination::Member(Slot(to as u8), keys[to]), message_id, 0),
        );
        network.run_iteration();
        let mut has_arrived = false;
        for slot in 0..SLOT_COUNT {
            let node = network.get_node(slot);
            for ((sender, message_id), receiver) in node.received.drain(..).zip(node.receivers.drain(..)) {
                let receiver = arrays.iter().find(|array| array.ids[slot] == receiver).unwrap().keys[slot];
                assert_eq!((sender, receiver), messages[&message_id], "seed {seed}");
                has_arrived |= (sender, receiver) == (key, keys[to]);
            }
        }
        has_arrived
    };
    for _ in 0..2000 {
        let (array, slot) = (random.random_range(0..arrays.len()), random.random_range(0..SLOT_COUNT));
        match random.random_range(0..1000) {
            0..30 => replace_member(&mut network, &mut arrays[array], slot),
            30 => proxy.black_hole_open_connections(),
            31..100 => network.skip_time(Duration::from_millis(100)),
            _ => _ = send_message(&mut network, &arrays, array, random.random_range(0..=SLOT_COUNT), slot),
        }
    }
    for (array, from, to) in
        (0..arrays.len() * 30).map(|index| (index / 30, index % 30 / SLOT_COUNT, index % SLOT_COUNT))
    {
        network.wait_until(|network| {
            network.skip_time(Duration::from_millis(5));
            from == to || send_message(network, &arrays, array, from, to)
        });
    }
}

#[test]
fn every_message_has_its_own_sender_and_receiver_and_all_members_reconnect() {
    let seed_count = std::env::var("RAMVAULT_FUZZ_SEEDS").map_or(3, |text| text.parse().unwrap());
    (0..seed_count).for_each(run_seed);
}

/// The member ends before the client's `ACCEPT` of its offer arrives, and the host drops the one `CLOSE` that answers.
#[test]
fn a_client_reaches_the_next_member_although_it_has_a_channel_to_one_that_has_ended() {
    let proxy = Proxy::new(0.0);
    let mut network = Network::start_behind(&proxy);
    let [mut array, other_array] = [(); 2].map(|()| network.add_array());
    network.advance_time(Duration::from_secs(1));
    let client = network.add_node(LocalNode::client(&network.keys.credential_key), None, Vec::new());
    let [id, other_id] = [&array, &other_array].map(|array| network.add_client_endpoint(client, array));
    let get_status = |network: &mut Network| network.get_node(0).get_endpoint().get_status();
    let sent_bytes = get_status(&mut network).counters.sent_bytes;
    network.run_iteration();
    network.get_node(client).is_paused = true;
    network.wait_until(|network| get_status(network).counters.sent_bytes > sent_bytes);
    (network.get_node(0).is_paused, network.get_node(client).is_paused) = (true, false);
    network.wait_until(|network| network.count_channels(client, id) == SLOT_COUNT);

    proxy.is_dropping.store(true, Ordering::SeqCst);
    replace_member(&mut network, &mut array, 0);
    network.get_node(0).is_paused = false;
    network.advance_time(Duration::from_millis(500));
    proxy.is_dropping.store(false, Ordering::SeqCst);
    network.wait_until(|network| network.count_channels(client, other_id) == SLOT_COUNT);
    network.advance_time(Duration::from_secs(2));
    let transmit = create_transmit(Destination::Member(Slot(0), array.keys[0]), 1, 0);
    network.wait_with_description("the client reaches the next member", |network| {
        network.send_from(client, id, &transmit)
    });
}
