//! Each test overflows one cap of an endpoint, and checks that it still serves.

use std::io::{self, Write};
use std::net::TcpStream;

use ramvault_channel::LocalNode;
use ramvault_protocol::message::Body;
use ramvault_protocol::{Destination, Message, Segment, Slot, Transmit};

use crate::network::{Network, SLOT_COUNT};
use crate::raw_peer::create_initiator;

#[test]
fn drops_deferred_messages_beyond_the_limit() {
    const MAX_DEFERRED_MESSAGES: u32 = 256;
    let mut network = Network::start();
    let client = network.connect_client();
    let (now, destination) = (network.get_time(), Destination::Address(Slot(0)));
    let node = network.get_node(client);
    for id in 0..MAX_DEFERRED_MESSAGES + 10 {
        let message = Message { segment: Segment(id.into()), body: Body::GetRecord };
        node.defer_send(now, Transmit { destination, message });
    }
    assert_eq!(node.get_endpoint().get_counters().dropped_count, 10);
    for mut job in Vec::from_iter(std::iter::from_fn(|| node.transport.take_send_job())) {
        job.run();
        node.transport.finish_send_job(now, job);
    }
    network.deliver_message(client, destination, 0, u32::MAX);
    let ids = network.get_node(0).received.iter().map(|&(_, id)| id).filter(|&id| id != u32::MAX);
    assert!(ids.eq(0..MAX_DEFERRED_MESSAGES));
}

#[test]
fn closes_connections_beyond_the_limit_and_accepts_one_when_another_ends() {
    const MAX_LINKS: usize = 256;
    let mut network = Network::start();
    // The other initial members would each take as many descriptors.
    (1..SLOT_COUNT).for_each(|index| network.kill_node(index));
    let count_links =
        |network: &mut Network| network.get_node(0).get_endpoint().get_status().connection_count;
    network.wait_until(|network| count_links(network) == 0);
    let add_client = |network: &mut Network| {
        let addresses = network.addresses[..1].to_vec();
        network.add_node(LocalNode::client(&network.keys.credential_key), None, addresses)
    };
    let connect_client = |_| {
        let client = add_client(&mut network);
        network.wait_until(|network| network.count_connected(client) == 1);
        client
    };
    let clients = Vec::from_iter((0..MAX_LINKS).map(connect_client));

    let excess_client = add_client(&mut network);
    network.advance_time(std::time::Duration::from_secs(1));
    assert_eq!(network.count_connected(excess_client), 0);
    network.deliver_message(clients[0], Destination::Address(Slot(0)), 0, 1);
    network.kill_node(clients[0]);
    network.deliver_message(excess_client, Destination::Address(Slot(0)), 0, 2);
}

/// The whole flood is in the accept queue before the member has read the client's `Hello`.
#[test]
fn a_handshake_outlasts_a_flood_of_junk_and_of_another_nodes_hellos() {
    const MAX_UNAUTHENTICATED_LINKS: usize = 32;
    let mut network = Network::start();
    (1..SLOT_COUNT).for_each(|index| network.kill_node(index));
    network.wait_until(|network| network.get_node(0).get_endpoint().get_status().connection_count == 0);
    let [own_hello, recorded_hello] = [(); 2].map(|()| {
        let node = LocalNode::client(&network.keys.credential_key);
        let initiator = create_initiator(&node, network.genesis.compute_id());
        [&(initiator.get_hello().len() as u32).to_le_bytes(), initiator.get_hello()].concat()
    });
    let address = network.get_tcp_address(0);
    let open_stream = |bytes: &[u8]| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(bytes).unwrap();
        stream.set_nonblocking(true).unwrap();
        stream
    };
    let is_open = |mut stream: &TcpStream| {
        io::copy(&mut stream, &mut io::sink()).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    };
    let client = open_stream(&own_hello);
    let flood = Vec::from_iter(
        [&[][..], &[40], &recorded_hello]
            .iter()
            .flat_map(|bytes| [bytes; 50])
            .map(|bytes| open_stream(bytes)),
    );
    // A fixed time keeps the handshakes from timing out.
    network.freeze_time();
    network
        .wait_until(|_| flood.iter().filter(|stream| is_open(stream)).count() <= MAX_UNAUTHENTICATED_LINKS);
    assert!(is_open(&client), "the flood evicted the client's handshake");
}

#[test]
fn answers_only_a_few_copies_of_a_replayed_hello() {
    const MAX_ANSWER_BYTES: u64 = 16 << 10;
    let mut network = Network::start();
    (1..SLOT_COUNT).for_each(|index| network.kill_node(index));
    let node = LocalNode::client(&network.keys.credential_key);
    let initiator = create_initiator(&node, network.genesis.compute_id());
    let hello = initiator.get_hello();
    let copies = [&(hello.len() as u32).to_le_bytes(), hello].concat().repeat(128);
    network.wait_until(|network| network.get_node(0).get_endpoint().get_status().connection_count == 0);
    let initial = network.get_node(0).get_endpoint().get_status().counters;

    let mut stream = TcpStream::connect(network.get_tcp_address(0)).unwrap();
    stream.write_all(&copies).unwrap();
    network.wait_until(|network| {
        network.get_node(0).get_endpoint().get_counters().received_bytes
            >= initial.received_bytes + copies.len() as u64
    });
    let answer_bytes = network.get_node(0).get_endpoint().get_counters().sent_bytes - initial.sent_bytes;
    assert!((1..=MAX_ANSWER_BYTES).contains(&answer_bytes), "a peer without a key got {answer_bytes} bytes");

    let addresses = network.addresses[..1].to_vec();
    let client = network.add_node(node, None, addresses);
    network.deliver_message(client, Destination::Address(Slot(0)), 0, 1);
}
