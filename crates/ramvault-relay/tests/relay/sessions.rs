//! A client's session with one member, which moves between the relay and a direct connection.

use std::io::Write;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use ramvault_channel::LocalNode;
use ramvault_channel::testing::TestKeys;
use ramvault_protocol::message::Body;
use ramvault_protocol::{Destination, Message, SectorIndex, Segment, Slot, Transmit};
use ramvault_transport::{Endpoint, EndpointEvent, EndpointSetup, Listener, Priority, StreamDialer};

use crate::support::{SEALED_FRAME, TestRelay, bind_listener, wait_until};

struct Pair {
    /// The client, then the member.
    endpoints: [Endpoint; 2],
    member_address: SocketAddr,
    poll: Poll,
    origin: Instant,
    disconnect_count: usize,
    last_id: u64,
}

impl Pair {
    fn start() -> (Self, TestRelay) {
        Self::start_with(|member_address| member_address)
    }

    /// The relay opens streams only to the address that `get_target` returns.
    fn start_with(get_target: impl FnOnce(SocketAddr) -> SocketAddr) -> (Self, TestRelay) {
        let (keys, poll) = (TestKeys::generate(), Poll::new().unwrap());
        let (genesis, founders) = keys.create_array();
        let listener = Listener::bind(&"127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.get_address().clone();
        let create_endpoint = |node, listener, endpoint_index| {
            let (node, registry) = (Arc::new(node), Arc::new(poll.registry().try_clone().unwrap()));
            let addresses = vec![Some(address.clone())];
            Endpoint::new(EndpointSetup {
                node,
                genesis: &genesis,
                addresses,
                listener,
                registry,
                endpoint_index,
            })
            .unwrap()
        };
        let mut client = create_endpoint(LocalNode::client(&keys.credential_key), None, 0);
        let member =
            create_endpoint(founders.into_iter().next().unwrap(), Some((listener, address.clone())), 1);
        let member_address = address.as_tcp().unwrap();
        let relay = TestRelay::start(get_target(member_address));
        client.set_stream_dialer(relay.dialer.clone(), Priority::Commit).unwrap();
        let endpoints = [client, member];
        (
            Self { endpoints, member_address, poll, origin: Instant::now(), disconnect_count: 0, last_id: 0 },
            relay,
        )
    }

    fn send_message(&mut self, body: Body) -> bool {
        let message = Message { segment: Segment(self.last_id), body };
        self.endpoints[0]
            .send(self.origin.elapsed(), &Transmit { destination: Destination::Address(Slot(0)), message })
    }

    /// Returns whether the member got a message with `last_id`.
    fn run_iteration(&mut self) -> bool {
        let (mut events, mut is_delivered) = (Events::with_capacity(16), false);
        self.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        for event in &events {
            self.endpoints[Endpoint::get_endpoint_index(event.token())].handle_event(event);
        }
        let now = self.origin.elapsed();
        for endpoint in &mut self.endpoints {
            while let Some(event) = endpoint.poll_event(now) {
                match event {
                    EndpointEvent::Message { message, .. } => {
                        is_delivered |= message.segment.0 == self.last_id
                    }
                    EndpointEvent::Disconnected(_) => self.disconnect_count += 1,
                    _ => {}
                }
            }
            endpoint.handle_timeout(now);
            endpoint.flush(now);
        }
        is_delivered
    }

    /// Retransmits until a message has arrived over a socket of the client's own, or over none.
    fn deliver_message(&mut self, is_direct: bool) {
        wait_until(|| {
            let previous_bytes = self.endpoints[0].get_counters().sent_bytes;
            self.last_id += 1;
            self.send_message(Body::Blank);
            let is_delivered = (0..10).any(|_| {
                std::thread::sleep(Duration::from_millis(2));
                self.run_iteration()
            });
            is_delivered && is_direct == (self.endpoints[0].get_counters().sent_bytes > previous_bytes)
        });
    }
}

#[test]
fn a_session_leaves_a_paused_relay_and_returns_to_it() {
    let (mut pair, relay) = Pair::start();
    pair.deliver_message(false);
    let guard = relay.pause_lock.write();
    let _stream = relay.dial_address(pair.member_address);
    pair.deliver_message(true);
    drop(guard);
    let disconnect_count = pair.disconnect_count;
    pair.deliver_message(false);
    assert_eq!(pair.disconnect_count, disconnect_count);
    assert_eq!(pair.endpoints[0].get_status().connection_count, 1);
}

#[test]
fn the_first_dial_passes_a_relay_that_does_not_answer() {
    let (mut pair, relay) = Pair::start();
    let _guard = relay.pause_lock.write();
    pair.deliver_message(true);
}

#[test]
fn a_stream_whose_relay_is_paused_drops_messages_beyond_4_mib() {
    let (mut pair, relay) = Pair::start();
    pair.deliver_message(false);
    let _guard = relay.pause_lock.write();
    let _stream = relay.dial_address(pair.member_address);
    let body = Body::RepairHint { sectors: vec![SectorIndex(u32::MAX); (128 << 10) / 5] };
    let accepted_count = (0..100).filter(|_| pair.send_message(body.clone())).count();
    // The window can take three packets of 128 KiB.
    assert!((32..=36).contains(&accepted_count), "{accepted_count}");
}

#[test]
fn a_session_bypasses_a_relay_that_answers_but_opens_no_stream_to_its_member() {
    let (listener, other_address) = bind_listener();
    let (mut pair, relay) = Pair::start_with(|_| other_address);
    // Another member's session keeps the connection to the relay open.
    let _stream = relay.dial_address(other_address);
    let (mut other_member, _) = listener.accept().unwrap();
    other_member.write_all(&SEALED_FRAME).unwrap();
    let start = Instant::now();
    wait_until(|| {
        pair.run_iteration();
        assert!(pair.endpoints[0].get_counters().dial_count < 10, "no direct dial in {:?}", start.elapsed());
        pair.endpoints[0].is_connected(Slot(0))
    });
    pair.deliver_message(true);
}

#[test]
fn a_session_bypasses_a_relay_without_streams_when_the_configured_address_is_dead() {
    let (listener, other_address) = bind_listener();
    let (mut pair, relay) = Pair::start_with(|_| other_address);
    let _stream = relay.dial_address(other_address);
    let (mut other_member, _) = listener.accept().unwrap();
    other_member.write_all(&SEALED_FRAME).unwrap();
    // This session leaves a hint to the member's address.
    pair.deliver_message(true);
    // No relay serves this IP address, so its dials use sockets. Each closes without a session.
    let dead_listener = TcpListener::bind("127.0.0.2:0").unwrap();
    let dead_address = dead_listener.local_addr().unwrap();
    std::thread::spawn(move || dead_listener.incoming().for_each(drop));
    pair.endpoints[0].set_address(Slot(0), dead_address.into());
    // The member is not polled, so the client's probes end the session.
    while pair.endpoints[0].is_connected(Slot(0)) {
        pair.origin -= Duration::from_secs(1);
        pair.endpoints[0].handle_timeout(pair.origin.elapsed());
    }
    let max_dial_count = pair.endpoints[0].get_counters().dial_count + 12;
    wait_until(|| {
        pair.send_message(Body::Blank);
        pair.run_iteration();
        assert!(pair.endpoints[0].get_counters().dial_count < max_dial_count, "no direct dial to the member");
        pair.endpoints[0].is_connected(Slot(0))
    });
    pair.deliver_message(true);
}

#[test]
fn a_session_stays_direct_if_its_relay_times_out_again_after_a_return() {
    let (mut pair, relay) = Pair::start();
    for _ in 0..2 {
        pair.deliver_message(false);
        let _guard = relay.pause_lock.write();
        let _stream = relay.dial_address(pair.member_address);
        pair.deliver_message(true);
    }
    // Without the backoff, the relay is preferred again within 2 s.
    std::thread::sleep(Duration::from_secs(3));
    assert!(!relay.dialer.prefers_stream(&pair.member_address.into()));
}
