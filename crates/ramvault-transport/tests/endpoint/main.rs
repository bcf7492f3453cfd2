//! Endpoints on real sockets.

mod channels;
mod churn;
mod evidence;
mod limits;
mod network;
mod next_release;
mod proxy;
mod raw_peer;
mod reachability;
mod shared_sessions;
mod slow_peers;
mod successors;
mod version_5;

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ramvault_channel::testing::TestKeys;
use ramvault_channel::{LocalNode, VersionRange, decode_refusal};
use ramvault_protocol::message::Body;
use ramvault_protocol::{Destination, Message, Segment, Slot, Transmit};
use ramvault_transport::{Address, Refusal, SendJob};

use crate::network::{Network, SLOT_COUNT, bind_loopback, bind_unix_socket, create_transmit};
use crate::proxy::Proxy;

fn count_handshakes(network: &mut Network, index: usize) -> u64 {
    network.get_node(index).get_endpoint().get_counters().handshake_count
}

#[test]
fn members_keep_one_connection_per_pair_while_idle() {
    let mut network = Network::start();
    network.advance_time(Duration::from_secs(5));
    let handshake_count = count_handshakes(&mut network, 0);
    network.advance_time(Duration::from_secs(60));
    assert_eq!(count_handshakes(&mut network, 0), handshake_count);
    for index in 0..SLOT_COUNT {
        assert_eq!(network.get_node(index).get_endpoint().get_status().connection_count, SLOT_COUNT - 1);
    }
}

#[test]
fn carries_messages_of_all_sizes_in_order_over_tcp_and_unix_sockets() {
    let directory = tempfile::tempdir().unwrap();
    let bind_unix = |index| bind_unix_socket(directory.path(), index);
    for mut network in [Network::start(), Network::start_with(bind_unix, Address::clone)] {
        let client = network.connect_client();
        let (client_key, member_key) = (network.get_node(client).key, network.get_node(1).key);
        for id in 0..19 {
            assert!(network.send_message(
                client,
                Destination::Member(Slot(1), member_key),
                id,
                (1 << id).min(260_000)
            ));
        }
        assert!(
            !network.send_message(client, Destination::Address(Slot(1)), 99, 300_000),
            "oversized message"
        );
        network.wait_until(|network| network.get_node(1).received.len() == 19);
        assert_eq!(network.get_node(1).received, (0..19).map(|id| (client_key, id)).collect::<Vec<_>>());
        network.deliver_message(1, Destination::Node(client_key), client, 7);
    }
}

#[test]
fn a_batch_costs_one_write_and_one_read() {
    let mut network = Network::start();
    let client = network.connect_client();
    network.advance_time(Duration::from_secs(4));
    let get_call_counts = |network: &mut Network| {
        (
            network.get_node(client).get_endpoint().get_counters().write_call_count,
            network.get_node(0).get_endpoint().get_counters().read_call_count,
        )
    };
    let (write_count, read_count) = get_call_counts(&mut network);
    for id in 0..10 {
        network.send_message(client, Destination::Address(Slot(0)), id, 900);
    }
    network.wait_until(|network| network.get_node(0).received.len() == 10);
    assert_eq!(get_call_counts(&mut network), (write_count + 1, read_count + 1));
}

#[test]
fn damaged_frames_cost_no_handshake() {
    let mut network = Network::start_behind(&Proxy::new(0.05));
    let client = network.connect_client();
    for id in 0..500 {
        let slot = id as usize % SLOT_COUNT;
        network.deliver_message(client, Destination::Address(Slot(slot as u8)), slot, id);
    }
    let counters = network.get_node(client).get_endpoint().get_counters();
    assert_eq!((counters.handshake_count, counters.refusal_count), (SLOT_COUNT as u64, 0));
    let members: Vec<_> =
        (0..SLOT_COUNT).map(|index| network.get_node(index).get_endpoint().get_counters()).collect();
    assert!(members.iter().any(|counters| counters.tampered_count > 0 && counters.replayed_count > 0));
    assert!(members.iter().all(|counters| counters.refusal_count == 0));
}

#[test]
fn delivers_each_message_at_most_once() {
    let mut network = Network::start_behind(&Proxy::new(0.05));
    let client = network.connect_client();
    for id in 0..2000 {
        network.send_message(client, Destination::Address(Slot(0)), id, 50);
    }
    network.deliver_message(client, Destination::Address(Slot(0)), 0, 2000);
    let mut ids: Vec<_> =
        network.get_node(0).received.iter().map(|(_, id)| *id).filter(|id| *id < 2000).collect();
    ids.sort_unstable();
    assert!(ids.len() > 1600 && ids.windows(2).all(|pair| pair[0] < pair[1]), "received {ids:?}");
}

#[test]
fn replaces_idle_black_holed_connections() {
    let proxy = Proxy::new(0.0);
    let mut network = Network::start_behind(&proxy);
    let client = network.connect_client();
    proxy.black_hole_open_connections();
    network.advance_time(Duration::from_secs(30));
    assert!(network.get_node(client).get_endpoint().get_counters().dial_count >= 2 * SLOT_COUNT as u64);
    network.deliver_message(client, Destination::Address(Slot(3)), 3, 1);
    network.deliver_message(0, Destination::Address(Slot(4)), 4, 2);
    network.deliver_message(4, Destination::Address(Slot(0)), 0, 3);
}

/// Returns whether a member that tests its session with a paused client, as for a standby, has it after a minute.
fn keeps_paused_client(mut network: Network) -> bool {
    let client = network.connect_client();
    network.deliver_message(client, Destination::Address(Slot(0)), 0, 1);
    let (key, id) = (network.get_node(client).key, network.get_node(0).id);
    let message = Message { segment: Segment(7), body: Body::GetRecord };
    let transmit = Transmit { destination: Destination::Node(key), message };
    network.get_node(client).is_paused = true;
    let mut sent_count = 0;
    for _ in 0..60 {
        sent_count += usize::from(network.send_from(0, id, &transmit));
        network.advance_time(Duration::from_secs(1));
    }
    let is_kept = network.get_node(0).get_endpoint().has_session(key);
    assert_eq!(network.get_node(0).get_endpoint().has_timed_out(key), !is_kept);
    assert!(!is_kept || sent_count <= 2, "{sent_count} tests went to the paused client's receive buffer");
    network.get_node(client).is_paused = false;
    network.wait_until(|network| network.send_from(0, id, &transmit));
    is_kept
}

#[test]
fn a_paused_client_keeps_its_session_only_without_a_proxy() {
    assert!(keeps_paused_client(Network::start()), "the member closed a direct connection");
    let is_kept = keeps_paused_client(Network::start_behind(&Proxy::new(0.0)));
    assert!(!is_kept, "the member took a proxy's acknowledgments for the client's");
}

#[test]
fn replaces_a_black_holed_connection_with_traffic_before_its_keepalive() {
    let proxy = Proxy::new(0.0);
    let mut network = Network::start_behind(&proxy);
    let client = network.connect_client();
    network.deliver_message(client, Destination::Address(Slot(0)), 0, 1);
    let client_key = network.get_node(client).key;
    network.deliver_message(0, Destination::Node(client_key), client, 2);
    let dial_count = network.get_node(client).get_endpoint().get_counters().dial_count;
    proxy.black_hole_open_connections();
    for _ in 0..16 {
        network.send_message(client, Destination::Address(Slot(0)), 3, 0);
        network.advance_time(Duration::from_millis(500));
    }
    assert!(network.get_node(client).get_endpoint().get_counters().dial_count > dial_count);
    network.deliver_message(client, Destination::Address(Slot(0)), 0, 4);
}

#[test]
fn a_restart_ends_the_backoff_of_peers_and_clients() {
    let directory = tempfile::tempdir().unwrap();
    let bind_unix = |index| bind_unix_socket(directory.path(), index);
    let mut network = Network::start_with(bind_unix, Address::clone);
    let client = network.connect_client();
    network.kill_node(2);
    network.advance_time(Duration::from_secs(60));
    assert_eq!(network.count_connected(client), SLOT_COUNT - 1);
    let dial_count = network.get_node(0).get_endpoint().get_counters().dial_count;
    assert!(dial_count < 30, "{dial_count} dials in 60 s");

    let restarted = network.add_member(Slot(2), 1, bind_unix(2));
    network.advance_time(Duration::from_millis(1));
    let key = network.get_node(restarted).key;
    assert!(
        [0, 1, 3, 4, client].into_iter().all(|index| network.get_node(index).get_endpoint().has_session(key))
    );
}

#[test]
fn a_refused_connection_is_not_retried_early() {
    let mut network = Network::start();
    network.advance_time(Duration::from_secs(2));
    let count_dials = |network: &mut Network| network.get_node(0).get_endpoint().get_counters().dial_count;
    let initial_count = count_dials(&mut network);
    network.kill_node(2);
    network.advance_time(Duration::from_millis(400));
    assert_eq!(count_dials(&mut network), initial_count + 1);
    network.advance_time(Duration::from_millis(400));
    assert_eq!(count_dials(&mut network), initial_count + 2);
}

#[test]
fn finds_members_from_one_address_and_after_a_move() {
    let mut network = Network::start();
    // The only address is listed under the wrong slot.
    let client = network.add_node(
        LocalNode::client(&network.keys.credential_key),
        None,
        vec![network.addresses[3].clone()],
    );
    network.wait_until(|network| network.count_connected(client) == SLOT_COUNT);
    network.kill_node(1);
    let moved = network.add_member(Slot(1), 1, bind_loopback());
    network.deliver_message(client, Destination::Address(Slot(1)), moved, 1);
    network.deliver_message(0, Destination::Address(Slot(1)), moved, 2);
}

#[test]
fn a_busy_client_asks_again_for_an_address_hint_that_was_dropped() {
    let (mut network, proxy) = (Network::start(), Proxy::new(0.0));
    (1..SLOT_COUNT).for_each(|index| network.kill_node(index));
    let addresses = vec![Some(proxy.add_target(network.addresses[0].as_ref().unwrap()))];
    let client = network.add_node(LocalNode::client(&network.keys.credential_key), None, addresses);
    let client_destination = Destination::Node(network.get_node(client).key);
    network.deliver_message(0, client_destination, client, 0);

    proxy.is_dropping.store(true, Ordering::SeqCst);
    let moved = network.add_member(Slot(1), 1, bind_loopback());
    let key = network.get_node(moved).key;
    network.wait_until(|network| network.get_node(0).get_endpoint().has_session(key));
    // This message follows the hint.
    network.send_message(0, client_destination, 0, 100_000);
    network.wait_until(|_| proxy.dropped_bytes.load(Ordering::SeqCst) > 100_000);
    proxy.is_dropping.store(false, Ordering::SeqCst);
    network.wait_until(|network| {
        // Each frame postpones the client's keepalive probe.
        network.send_message(0, client_destination, 1, 0);
        network.send_message(client, Destination::Member(Slot(1), key), 2, 0)
    });
}

#[test]
fn a_client_reaches_the_enclave_at_each_of_six_standbys() {
    let mut network = Network::start();
    let standbys = [(); 6].map(|()| network.add_member(Slot(2), 1, bind_loopback()));
    network.advance_time(Duration::from_secs(1));
    for standby in standbys {
        let client = network.connect_client();
        network.advance_time(Duration::from_secs(1));
        let destination = Destination::Member(Slot(2), network.get_node(standby).key);
        // No member can send another hint.
        (0..SLOT_COUNT).for_each(|index| network.get_node(index).is_paused = true);
        network.deliver_message(client, destination, standby, 1);
        (0..SLOT_COUNT).for_each(|index| network.get_node(index).is_paused = false);
    }
}

#[test]
fn a_second_enclave_of_a_slot_gets_only_messages_for_its_key() {
    let mut network = Network::start();
    let client = network.connect_client();
    let clone = network.add_member(Slot(2), 1, bind_loopback());
    network.advance_time(Duration::from_secs(1));
    let (clone_key, initial_member_key) = (network.get_node(clone).key, network.get_node(2).key);
    for from in [0, 1, 3, 4, client] {
        network.deliver_message(from, Destination::Address(Slot(2)), 2, 1);
        network.deliver_message(from, Destination::Member(Slot(2), clone_key), clone, 2);
        network.deliver_message(from, Destination::Member(Slot(2), initial_member_key), 2, 3);
    }
    assert!(network.get_node(clone).received.iter().all(|(_, id)| *id == 2));
    assert!(network.get_node(2).received.iter().all(|(_, id)| *id != 2));
}

#[test]
fn a_refused_client_learns_the_cause() {
    let mut network = Network::start();
    let client = network.add_node(
        LocalNode::client(&TestKeys::generate().credential_key),
        None,
        network.addresses.clone(),
    );
    network.wait_until(|network| {
        network.get_node(client).get_endpoint().get_last_refusal(Slot(4)) == Some(&Refusal::WrongCredential)
    });

    let actual = network.genesis.compute_id();
    for keys in [None, Some(TestKeys::generate())] {
        let is_foreign = keys.map(|keys| network.keys = keys).is_some();
        network.genesis = network.keys.create_array().0;
        let wrong_array = Refusal::WrongArray { expected: network.genesis.compute_id(), actual };
        let expected = if is_foreign { wrong_array } else { Refusal::NoMember };
        let client = network.add_node(
            LocalNode::client(&network.keys.credential_key),
            None,
            network.addresses.clone(),
        );
        network.wait_until(|network| {
            network.get_node(client).get_endpoint().get_last_refusal(Slot(0)) == Some(&expected)
        });
        assert_eq!(network.count_connected(client), 0);
    }
}

#[test]
fn raising_min_release_disconnects_older_members() {
    let mut network = Network::start();
    network.kill_node(0);
    let upgraded = network.add_member(Slot(0), 2, bind_loopback());
    network.wait_until(|network| network.count_connected(upgraded) == SLOT_COUNT - 1);
    let now = network.get_time();
    network.get_node(upgraded).get_endpoint().raise_min_release(now, 2);
    assert!(!network.send_message(upgraded, Destination::Address(Slot(1)), 1, 0));
    let expected = Refusal::RetiredRelease { release: 1, min_release: 2 };
    network.wait_until(|network| {
        network.get_node(1).get_endpoint().get_last_refusal(Slot(0)) == Some(&expected)
    });
    assert_eq!(network.count_connected(upgraded), 0);
}

#[test]
fn raising_min_member_version_refuses_older_members_and_clients() {
    let mut network = Network::start();
    network.kill_node(0);
    let (offered, listener, addresses) =
        (VersionRange { min: 5, max: 5 }, bind_loopback(), network.addresses.clone());
    let (node, address) =
        (network.keys.create_member(Slot(0), 2).with_versions(offered), listener.get_address().clone());
    let old_member = network.add_node(node, Some((listener, address)), addresses.clone());
    network.wait_until(|network| network.count_connected(old_member) == SLOT_COUNT - 1);
    let now = network.get_time();
    network.get_node(1).get_endpoint().raise_min_member_version(now, 6);
    let old_key = network.get_node(old_member).key;
    let expected = Refusal::UnsupportedVersion {
        offered,
        supported: VersionRange { min: 6, ..VersionRange::SUPPORTED },
    };
    network.wait_until(|network| {
        assert!(
            !network.get_node(1).get_endpoint().has_session(old_key),
            "a member of version 5 has a session"
        );
        network.get_node(old_member).get_endpoint().get_last_refusal(Slot(1)) == Some(&expected)
    });
    let old_client = network.add_node(
        LocalNode::client(&network.keys.credential_key).with_versions(offered),
        None,
        addresses,
    );
    network.wait_until(|network| {
        let endpoint = network.get_node(old_client).get_endpoint();
        assert!(!endpoint.is_connected(Slot(1)), "the member has admitted a client of version 5");
        endpoint.is_connected(Slot(2)) && endpoint.get_last_refusal(Slot(1)) == Some(&expected)
    });
}

#[test]
fn refuses_malformed_frames() {
    let mut network = Network::start();
    for input in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[3, 0, 0, 0, 1, 2, 3].repeat(9), &[0; 36]] {
        let mut stream = TcpStream::connect(network.get_tcp_address(0)).unwrap();
        let refusal_count = network.get_node(0).get_endpoint().get_counters().refusal_count;
        stream.write_all(input).unwrap();
        network.wait_until(|network| {
            network.get_node(0).get_endpoint().get_counters().refusal_count > refusal_count
        });
        let mut response = Vec::new();
        stream.read_to_end(&mut response).unwrap();
        assert_eq!(decode_refusal(&response[4..][..response[0].into()]), Some(Refusal::MalformedFrame));
    }
    assert_eq!(network.count_connected(0), SLOT_COUNT - 1);
}

#[test]
fn limits_unauthenticated_connections() {
    let mut network = Network::start();
    network.advance_time(Duration::from_secs(1));
    let address = network.get_tcp_address(0);
    let _streams: Vec<_> = (0..100).map(|_| TcpStream::connect(address).unwrap()).collect();
    network.connect_client();
    assert!(network.get_node(0).get_endpoint().get_status().connection_count <= SLOT_COUNT + 32);
    network.advance_time(Duration::from_secs(4));
    assert_eq!(network.get_node(0).get_endpoint().get_status().connection_count, SLOT_COUNT);
}

#[test]
fn junk_without_a_session_is_not_counted_as_tampering() {
    let mut network = Network::start();
    network.advance_time(Duration::from_secs(1));
    let address = network.get_tcp_address(0);
    // One frame of each kind and of an unknown kind, then a length above the limit.
    let frames = (1..=5).map(|kind| [&[40, 0, 0, 0, kind][..], &[7; 39]].concat());
    let send_junk = |bytes: Vec<u8>| {
        let mut stream = TcpStream::connect(address).unwrap();
        std::io::Write::write_all(&mut stream, &bytes).unwrap();
        stream
    };
    let _streams: Vec<_> = frames.chain([b"GET / HTTP/1.1\r\n\r\n".to_vec()]).map(send_junk).collect();
    network.wait_until(|network| {
        network.get_node(0).get_endpoint().get_counters().unauthenticated_frame_count == 6
    });
    let counters = network.get_node(0).get_endpoint().get_counters();
    assert_eq!((counters.tampered_count, counters.malformed_count), (0, 0));
}

#[test]
fn drops_whole_messages_at_a_full_queue() {
    let mut network = Network::start();
    let client = network.connect_client();
    network.advance_time(Duration::from_millis(1));
    network.get_node(0).is_paused = true;
    let mut sent_count = 0;
    while network.send_message(client, Destination::Address(Slot(0)), sent_count, 200_000) {
        sent_count += 1;
        assert!(sent_count < 200, "40 MB were queued");
        network.run_iteration();
    }
    assert_eq!(network.get_node(client).get_endpoint().get_counters().dropped_count, 1);
    network.get_node(0).is_paused = false;
    network.wait_until(|network| network.get_node(0).received.len() == sent_count as usize);
    assert!(network.get_node(0).received.iter().map(|(_, id)| *id).eq(0..sent_count));
}

#[test]
fn a_client_overtakes_a_backlog_between_members() {
    let mut network = Network::start();
    let client = network.connect_client();
    network.advance_time(Duration::from_secs(1));
    network.get_node(0).is_paused = true;
    for from in 1..SLOT_COUNT {
        network.send_message(from, Destination::Address(Slot(0)), 1, 20_000);
    }
    network.run_iteration();
    network.send_message(client, Destination::Address(Slot(0)), 2, 0);
    network.advance_time(Duration::from_millis(1));
    network.get_node(0).is_paused = false;
    network.wait_until(|network| network.get_node(0).received.len() == SLOT_COUNT);
    assert!(network.get_node(0).received[..2].iter().any(|(_, id)| *id == 2));
}

#[test]
fn send_jobs_keep_the_order_and_survive_a_closed_link() {
    let mut network = Network::start();
    let client = network.connect_client();
    let (client_key, now) = (network.get_node(client).key, network.get_time());
    let defer_message = |network: &mut Network, slot, id| {
        let message = Message { segment: Segment(id), body: Body::GetRecord };
        let transmit = Transmit { destination: Destination::Address(Slot(slot)), message };
        network.get_node(client).defer_send(now, transmit);
    };
    let take_jobs = |network: &mut Network| {
        std::iter::from_fn(|| network.get_node(client).transport.take_send_job()).collect::<Vec<_>>()
    };
    let finish_jobs = |network: &mut Network, jobs: Vec<SendJob>| {
        for mut job in jobs {
            job.run();
            network.get_node(client).transport.finish_send_job(now, job);
        }
    };
    defer_message(&mut network, 1, 0);
    defer_message(&mut network, 2, 0);
    let jobs = take_jobs(&mut network);
    assert_eq!(jobs.len(), 2);

    // While its link is lent, a message gets no job of its own.
    assert!(network.send_message(client, Destination::Address(Slot(1)), 1, 0));
    assert!(take_jobs(&mut network).is_empty());
    network.kill_node(2);
    network.wait_until(|network| !network.get_node(client).get_endpoint().is_connected(Slot(2)));
    finish_jobs(&mut network, jobs);
    let jobs = take_jobs(&mut network);
    finish_jobs(&mut network, jobs);
    network.deliver_message(client, Destination::Address(Slot(1)), 1, 2);
    assert_eq!(network.get_node(1).received[..3], [0, 1, 2].map(|id| (client_key, id)));
}

#[test]
fn a_message_joins_a_send_job_until_the_job_starts() {
    let mut network = Network::start();
    let client = network.connect_client();
    let (now, destination) = (network.get_time(), Destination::Address(Slot(0)));
    let node = network.get_node(client);
    let client_key = node.key;
    node.defer_send(now, create_transmit(destination, 0, 0));
    let mut job = node.transport.take_send_job().unwrap();
    node.defer_send(now, create_transmit(destination, 1, 0));
    job.run();
    node.defer_send(now, create_transmit(destination, 2, 0));
    network.wait_until(|network| network.get_node(0).received.len() == 2);

    let transport = &mut network.get_node(client).transport;
    transport.finish_send_job(now, job);
    transport.take_send_job().expect("message 2 needs another job").run();
    network.wait_until(|network| network.get_node(0).received.len() == 3);
    assert_eq!(network.get_node(0).received, [0, 1, 2].map(|id| (client_key, id)));
}

#[test]
fn a_session_stays_open_while_its_probes_wait_behind_a_slow_frame() {
    let mut network = Network::start();
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = vec![Some(proxy.local_addr().unwrap().into())];
    let client = network.add_node(LocalNode::client(&network.keys.credential_key), None, addresses);
    network.wait_until(|network| network.get_node(client).get_endpoint().get_counters().dial_count > 0);
    let sockets = [proxy.accept().unwrap().0, TcpStream::connect(network.get_tcp_address(0)).unwrap()];
    for socket in &sockets {
        socket.set_nonblocking(true).unwrap();
        socket.set_nodelay(true).unwrap();
    }
    // 10 KiB per second in each direction.
    let forward_bytes = |network: &mut Network| {
        for (mut input, mut output) in [(&sockets[0], &sockets[1]), (&sockets[1], &sockets[0])] {
            let mut buffer = [0; 1024];
            if let Ok(count) = input.read(&mut buffer) {
                output.write_all(&buffer[..count]).unwrap();
            }
        }
        network.advance_time(Duration::from_millis(100));
    };
    network.wait_until(|network| {
        forward_bytes(network);
        network.count_connected(client) == SLOT_COUNT
    });
    assert!(network.send_message(client, Destination::Address(Slot(0)), 1, 96 << 10));
    network.wait_until(|network| {
        network.send_message(client, Destination::Address(Slot(0)), 2, 0);
        forward_bytes(network);
        assert!(network.get_node(client).get_endpoint().is_connected(Slot(0)), "the session was closed");
        network.get_node(0).received.iter().any(|&(_, id)| id == 1)
    });
}
